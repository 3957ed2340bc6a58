//! Decides which read gets a thread next: the most urgent, and among equals the oldest.
//!
//! Each priority has a bounded queue of its own, so a storm of one kind is refused quickly and
//! leaves room for the others.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

const MAX_WAITING: usize = 1024;

/// One turn in this many goes to whoever has waited longest, so that nothing starves.
const FAIR_TURN: u64 = 16;

/// What a read is for, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// A write statement.
    Write,
    /// A lookup by key, for a read.
    Miss,
    /// A read of whole shards.
    Scan,
    /// Building an index, a replica or a heavy key. It is read in idle time.
    Backfill,
}

impl Priority {
    pub(crate) const COUNT: usize = Self::Backfill as usize + 1;
}

struct Waiter {
    ticket: u64,
    wake: oneshot::Sender<Turn>,
}

#[derive(Default)]
struct Queues {
    idle: usize,
    tickets: u64,
    turns: u64,
    waiting: [VecDeque<Waiter>; Priority::COUNT],
}

impl Queues {
    fn next(&mut self) -> Option<Waiter> {
        self.turns += 1;
        let mut queues = self.waiting.iter_mut().filter(|queue| !queue.is_empty());
        if self.turns.is_multiple_of(FAIR_TURN) {
            queues.min_by_key(|queue| queue[0].ticket)?.pop_front()
        } else {
            queues.next()?.pop_front()
        }
    }
}

pub struct Admission(Arc<Mutex<Queues>>);

/// The right to run, until it is dropped.
pub struct Turn {
    queues: Option<Arc<Mutex<Queues>>>,
}

impl Admission {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Queues { idle: at_once, ..Queues::default() })))
    }

    /// Waits for a turn. `None` means that the queue is full.
    pub async fn turn(&self, priority: Priority) -> Option<Turn> {
        let (wake, woken) = oneshot::channel();
        {
            let mut queues = self.0.lock();
            if queues.idle > 0 {
                queues.idle -= 1;
                return Some(Turn { queues: Some(self.0.clone()) });
            }
            queues.tickets += 1;
            let ticket = queues.tickets;
            let queue = &mut queues.waiting[priority as usize];
            if queue.len() == MAX_WAITING {
                return None;
            }
            queue.push_back(Waiter { ticket, wake });
        }
        woken.await.ok()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(shared) = self.queues.take() else { return };
        let mut queues = shared.lock();
        while let Some(waiter) = queues.next() {
            match waiter.wake.send(Turn { queues: Some(shared.clone()) }) {
                Ok(()) => return,
                // It gave up waiting.
                Err(mut unwanted) => unwanted.queues = None,
            }
        }
        queues.idle += 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_most_urgent_waiter_that_still_waits_goes_first() {
        let admission = Admission::new(1);
        let running = admission.turn(Priority::Scan).now_or_never().unwrap();
        let [mut scan, mut miss, mut write] =
            [Priority::Scan, Priority::Miss, Priority::Write].map(|p| admission.turn(p).boxed());
        assert!([&mut scan, &mut miss, &mut write].iter_mut().all(|w| w.now_or_never().is_none()));
        drop(write);
        drop(running);
        assert!((&mut scan).now_or_never().is_none());
        drop(miss.now_or_never().unwrap().unwrap());
        assert!(scan.now_or_never().unwrap().is_some());
    }

    #[test]
    fn a_full_queue_refuses_its_own_priority_only() {
        let admission = Admission::new(0);
        let mut storm: Vec<_> =
            (0..MAX_WAITING).map(|_| admission.turn(Priority::Scan).boxed()).collect();
        assert!(storm.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        assert!(matches!(admission.turn(Priority::Scan).now_or_never(), Some(None)));
        assert!(admission.turn(Priority::Write).now_or_never().is_none());
    }
}
