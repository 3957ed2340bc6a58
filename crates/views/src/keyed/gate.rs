//! How far the lanes may follow the stream: as far as the whole views have come.
//!
//! Reading a key that has just changed, or just been filled, raises a session's floor to its lane's
//! position. Were the lanes ahead, that session's next read of a whole view would wait for the
//! exchange, and its pipeline with it. So they run a little behind, all at one position. The gate
//! opens regardless for a read whose floor lies beyond it, and when a whole view is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::watch;
use tokio::time::sleep;
use weir_log::{Gap, Step, Stream};
use weir_types::Position;

use crate::whole::{Tempo, Whole};

pub struct Gate {
    stream: Stream,
    /// This many changes are let through at once, before they can push each other out of the stream's
    /// window.
    bulk: usize,
    open_to: watch::Sender<Position>,
    /// The same, for every read to look at without taking a lock.
    position: AtomicU64,
}

impl Gate {
    pub fn start(stream: Stream, whole: Arc<Whole>, bulk: usize) -> Arc<Self> {
        let open_to = watch::Sender::new(stream.head().position);
        let position = AtomicU64::new(open_to.borrow().0);
        let gate = Arc::new(Self { stream, bulk, open_to, position });
        tokio::spawn(gate.clone().follow(whole));
        gate
    }

    async fn follow(self: Arc<Self>, whole: Arc<Whole>) {
        // A view that has yet to reach this has been waited for in vain, and is not again meanwhile.
        let mut overdue = Position(0);
        loop {
            let from = self.position();
            whole.keep_pace(from);
            let head = self.stream.wait_for(from.next()).await;
            let delay = Tempo::of(&head.state.placement).delay;
            let head = head.position;
            self.open(tokio::select! {
                biased;
                level = whole.pass(overdue, from) => level.unwrap_or(head).min(self.stream.head().position),
                () = self.bulk_after(from) => self.stream.head().position,
                () = sleep(delay) => {
                    overdue = head;
                    head
                }
            });
        }
    }

    async fn bulk_after(&self, mut position: Position) {
        let mut changes = 0;
        while changes < self.bulk {
            let Ok(steps) = self.stream.after(position).await else { return };
            for step in steps {
                changes += step.entry.changes.len();
                position = step.position;
            }
        }
    }

    /// Where the lanes are, or are about to be.
    pub fn position(&self) -> Position {
        Position(self.position.load(Ordering::Acquire))
    }

    /// Lets the lanes go on to `position`, if they may not already.
    pub fn open(&self, position: Position) {
        self.open_to.send_if_modified(|open_to| {
            let is_further = position > *open_to;
            *open_to = position.max(*open_to);
            self.position.store(open_to.0, Ordering::Release);
            is_further
        });
    }

    /// The steps after `position` that have been let through, at least one. Safe to cancel.
    pub async fn after(&self, position: Position) -> Result<Vec<Arc<Step>>, Gap> {
        let _ = self.open_to.subscribe().wait_for(|&open_to| open_to > position).await;
        let (mut steps, open_to) = (self.stream.after(position).await?, self.position());
        steps.retain(|step| step.position <= open_to);
        Ok(steps)
    }
}
