//! How far the lanes may follow the stream: as far as the whole views have come.
//!
//! Reading a key that has just changed, or just been filled, raises a session's floor to its lane's
//! position. Were the lanes ahead, that session's next read of a whole view would wait for the
//! exchange, and its pipeline with it. So they run a little behind, all at one position. The gate
//! opens regardless for a read whose floor lies beyond it. A view that is more than [`PATIENCE`]
//! behind is not waited for at all, until it has caught up, and the lanes keep to the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use weir_log::{Gap, Step, Stream};
use weir_types::Position;

use crate::whole::Whole;

/// Waiting makes keyed views staler and no read slower, so this is well above the lag of a busy
/// cluster's whole views, and well within the usual bound on staleness.
const PATIENCE: Duration = Duration::from_millis(400);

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
        let mut arrivals = Arrivals::after(self.position());
        loop {
            let from = self.position();
            whole.keep_pace(from);
            arrivals.forget(PATIENCE);
            let next_overdue = arrivals.first_after(from).map(|arrived| arrived + PATIENCE);
            tokio::select! {
                biased;
                level = whole.pass(arrivals.overdue, from), if from < arrivals.last => {
                    self.open(level.map_or(arrivals.last, |level| level.min(arrivals.last)));
                }
                steps = self.stream.after(arrivals.last) => match steps {
                    Ok(steps) => {
                        steps.iter().for_each(|s| arrivals.note(s.position, s.entry.changes.len()));
                        if arrivals.changes_after(from) >= self.bulk {
                            self.open(arrivals.last);
                        }
                    }
                    Err(gap) => arrivals = Arrivals::after(gap.restart.position),
                },
                () = sleep_until(next_overdue.unwrap_or_else(Instant::now)), if next_overdue.is_some() => {}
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

/// When the latest entries came.
struct Arrivals {
    /// The last entry that came too long ago. A view that has yet to reach it is lagging.
    overdue: Position,
    last: Position,
    /// Those in between, each with its number of changes.
    recent: VecDeque<(Position, Instant, usize)>,
}

impl Arrivals {
    fn after(position: Position) -> Self {
        Self { overdue: position, last: position, recent: VecDeque::new() }
    }

    fn note(&mut self, position: Position, changes: usize) {
        self.last = position;
        self.recent.push_back((position, Instant::now(), changes));
    }

    /// Takes those that came `delay` ago to be overdue.
    fn forget(&mut self, delay: Duration) {
        let now = Instant::now();
        while let Some((position, ..)) = self.recent.pop_front_if(|(_, at, _)| *at + delay <= now) {
            self.overdue = position;
        }
    }

    fn beyond(&self, position: Position) -> impl Iterator<Item = &(Position, Instant, usize)> {
        self.recent.range(self.recent.partition_point(|&(other, ..)| other <= position)..)
    }

    fn first_after(&self, position: Position) -> Option<Instant> {
        self.beyond(position).next().map(|&(_, arrived, _)| arrived)
    }

    fn changes_after(&self, position: Position) -> usize {
        self.beyond(position).map(|(.., changes)| changes).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_that_stays_too_far_behind_is_never_waited_for_again() {
    let (mut arrivals, tick) = (Arrivals::after(Position(0)), Duration::from_millis(10));
    for head in 1..100 {
        arrivals.note(Position(head), 3);
        tokio::time::advance(tick).await;
        arrivals.forget(10 * tick);
        let counts = |lag| Position(head.saturating_sub(lag)) >= arrivals.overdue;
        assert_eq!((counts(5), counts(12)), (true, head < 10), "at {head}");
    }
    assert_eq!(arrivals.changes_after(Position(95)), 12);
    assert_eq!(arrivals.first_after(Position(98)), Some(Instant::now() - tick));
}
