//! Gives views their turns at something scarce: one after another, and never all of it to one.
//!
//! [`FairQueue`] decides, and knows nothing of tasks or time. A [`Scheduler`] makes tasks wait on it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use weir_types::{HashMap, ReaderId};

struct FairQueue<W> {
    free: usize,
    most_per_view: usize,
    running: HashMap<ReaderId, usize>,
    waiting: BTreeMap<ReaderId, VecDeque<W>>,
    /// The view that was last taken from the queue.
    last: ReaderId,
}

impl<W> FairQueue<W> {
    fn new(free: usize, most_per_view: usize) -> Self {
        FairQueue {
            free,
            most_per_view,
            running: HashMap::default(),
            waiting: BTreeMap::new(),
            last: ReaderId(0),
        }
    }

    fn has_room_for(&self, view: ReaderId) -> bool {
        self.free > 0 && self.running.get(&view).is_none_or(|&count| count < self.most_per_view)
    }

    /// Starts a turn of `view`, if it need not wait.
    fn try_start(&mut self, view: ReaderId) -> bool {
        let has_room = self.has_room_for(view);
        if has_room {
            self.free -= 1;
            *self.running.entry(view).or_default() += 1;
        }
        has_room
    }

    fn wait(&mut self, view: ReaderId, waiter: W) {
        assert!(!self.has_room_for(view), "nobody waits while there is room");
        self.waiting.entry(view).or_default().push_back(waiter);
    }

    /// Ends a turn of `view`. Gives the waiter whose turn has started in its place, if any.
    fn finish(&mut self, view: ReaderId) -> Option<(ReaderId, W)> {
        self.free += 1;
        let count = self.running.get_mut(&view).expect("it had a turn");
        *count -= 1;
        if *count == 0 {
            self.running.remove(&view);
        }
        let in_rotation = self
            .waiting
            .range((Excluded(self.last), Unbounded))
            .chain(self.waiting.range(..=self.last));
        let next = in_rotation.map(|(&view, _)| view).find(|&view| self.has_room_for(view))?;
        let queue = self.waiting.get_mut(&next)?;
        let waiter = queue.pop_front()?;
        if queue.is_empty() {
            self.waiting.remove(&next);
        }
        self.last = next;
        self.try_start(next).then_some((next, waiter))
    }
}

/// Clones share everything.
#[derive(Clone)]
pub struct Scheduler(Arc<Mutex<FairQueue<oneshot::Sender<Turn>>>>);

/// Lasts until it is dropped.
pub struct Turn(Option<(Scheduler, ReaderId)>);

impl Scheduler {
    pub fn new(turns: usize, most_per_view: usize) -> Scheduler {
        Scheduler(Arc::new(Mutex::new(FairQueue::new(turns, most_per_view))))
    }

    /// A turn for `view`, or else where it will come.
    pub fn ask(&self, view: ReaderId) -> Result<Turn, oneshot::Receiver<Turn>> {
        let mut queue = self.0.lock();
        if queue.try_start(view) {
            return Ok(Turn(Some((self.clone(), view))));
        }
        let (sender, receiver) = oneshot::channel();
        queue.wait(view, sender);
        Err(receiver)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        while let Some((scheduler, view)) = self.0.take() {
            let next = scheduler.0.lock().finish(view);
            // A waiter that has given up has its turn ended here.
            if let Some(Err(mut unwanted)) =
                next.map(|(view, waiter)| waiter.send(Turn(Some((scheduler, view)))))
            {
                self.0 = unwanted.0.take();
            }
        }
    }
}

/// Law 12: however many reads of one view are waiting, another's is next.
#[test]
fn a_view_waits_for_one_turn_of_each_other_and_not_for_their_queues() {
    let ([busy, quiet], mut queue) = ([1, 2].map(ReaderId), FairQueue::new(3, 2));
    assert_eq!([busy; 3].map(|view| queue.try_start(view)), [true, true, false]);
    (0..1000).for_each(|read| queue.wait(busy, read));
    assert_eq!([quiet; 2].map(|view| queue.try_start(view)), [true, false]);
    queue.wait(quiet, -1);
    assert_eq!(queue.finish(busy), Some((busy, 0)));
    assert_eq!(queue.finish(busy), Some((quiet, -1)));
    assert_eq!([quiet; 2].map(|view| queue.finish(view)), [Some((busy, 1)), None]);
}
