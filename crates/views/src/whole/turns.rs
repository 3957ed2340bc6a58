//! Builds take turns, unless readers are waiting for them.
//!
//! After a crash, every whole view has a copy to replace while the other one serves. A worker runs one
//! such build for each thread, and all its builds together rest for as long as its clients need. A view
//! that stands still may have no copy left, and is built out of turn; if it was being read, without rest.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use weir_types::Position;

/// A view that is behind, and does not move for this long, stands still.
const STILL_FOR: Duration = Duration::from_secs(1);
/// A build that takes longer goes on beside the next, so that one which never ends stops no other.
const LONGEST_TURN: Duration = Duration::from_secs(30);

/// The longest rest after one piece of work, which may have been mostly waiting.
const LONGEST_REST: Duration = Duration::from_millis(250);

/// A wave of shards should take from this long to twice as long.
const WAVE: Duration = Duration::from_millis(40);

#[derive(Clone)]
pub struct Turns {
    permits: Arc<Semaphore>,
    rest_until: Arc<Mutex<Instant>>,
}

/// Leave to build.
pub struct Turn {
    /// Keeps another build waiting. There is none for a build out of turn.
    permit: Option<OwnedSemaphorePermit>,
    began: Instant,
    rest_until: Arc<Mutex<Instant>>,
    progress: Box<dyn Fn() -> Progress + Send + Sync>,
    /// How far the view has come, and when it was seen to get there.
    moved: (Option<Position>, Instant),
}

/// How far a view has come, by whichever copies, and how far it could have.
pub struct Progress {
    pub view: Option<Position>,
    pub log: Position,
}

impl Turns {
    pub fn new(threads: usize) -> Self {
        let (permits, rest_until) = (Semaphore::new(threads), Mutex::new(Instant::now()));
        Self { permits: permits.into(), rest_until: rest_until.into() }
    }

    /// Waits until a build may begin: for a turn, or else for its view to stand still.
    pub async fn wait(&self, progress: impl Fn() -> Progress + Send + Sync + 'static) -> Turn {
        let moved = (progress().view, Instant::now());
        let permit = tokio::select! {
            biased;
            Ok(permit) = self.permits.clone().acquire_owned() => Some(permit),
            () = standstill(&progress) => None,
        };
        let (began, rest_until) = (Instant::now(), self.rest_until.clone());
        Turn { permit, began, rest_until, progress: Box::new(progress), moved }
    }
}

impl Turn {
    /// Lets the next build begin, if this one `is_done` or has had long enough.
    pub fn yield_if(&mut self, is_done: bool) {
        self.permit.take_if(|_| is_done || self.began.elapsed() > LONGEST_TURN);
        if !is_done
            && let view = (self.progress)().view
            && view != self.moved.0
        {
            self.moved = (view, Instant::now());
        }
    }

    /// Whether its view has been read, and stands still.
    pub fn is_urgent(&self) -> bool {
        self.moved.0.is_some() && self.moved.1.elapsed() > STILL_FOR
    }

    /// When builds may go on, if they are resting.
    pub fn rest_until(&self) -> Option<Instant> {
        Some(*self.rest_until.lock()).filter(|&until| until > Instant::now())
    }

    /// Has builds rest, so that work which `took` so long is only that `share` of the time.
    pub fn worked(&self, took: Duration, share: f32) {
        let (rest, mut until) = (took.mul_f32(1.0 / share - 1.0), self.rest_until.lock());
        *until = Instant::now().max(*until) + rest.min(LONGEST_REST);
    }
}

/// How many shards a build has the store scan at once. All of a large table's would keep every other
/// scan waiting for seconds, and a small table's one by one would be mostly rest.
#[derive(Default)]
pub struct Waves {
    doublings: u32,
    began: Option<Instant>,
}

impl Waves {
    /// The number of shards in the next wave.
    pub fn begin(&mut self) -> usize {
        self.began = Some(Instant::now());
        1 << self.doublings
    }

    /// How long the wave took, if there was one.
    pub fn end(&mut self) -> Option<Duration> {
        let took = self.began.take()?.elapsed();
        if took < WAVE {
            self.doublings = (self.doublings + 1).min(u16::BITS);
        } else if took > 2 * WAVE {
            self.doublings = self.doublings.saturating_sub(1);
        }
        Some(took)
    }
}

async fn standstill(progress: impl Fn() -> Progress) {
    loop {
        let before = progress();
        sleep(STILL_FOR).await;
        if before.view < Some(before.log) && progress().view == before.view {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    fn progress(view: Option<u64>, log: u64) -> Progress {
        Progress { view: view.map(Position), log: Position(log) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_that_is_being_served_waits_for_its_turn() {
        let (turns, began) = (Turns::new(1), Instant::now());
        let idle = || progress(Some(5), 5);
        let trailing = move || {
            let now = began.elapsed().as_secs();
            progress(Some(now), now + 3)
        };
        let first = turns.wait(idle).await;
        assert!(timeout(STILL_FOR * 10, turns.wait(idle)).await.is_err());
        assert!(timeout(STILL_FOR * 10, turns.wait(trailing)).await.is_err());
        drop(first);
        assert!(turns.wait(trailing).await.permit.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_that_has_no_copy_is_built_out_of_turn() {
        let turns = Turns::new(1);
        let _first = turns.wait(|| progress(None, 5)).await;
        for view in [None, Some(4)] {
            let turn = timeout(STILL_FOR * 2, turns.wait(move || progress(view, 5))).await;
            sleep(Duration::from_millis(1)).await;
            let turn = turn.unwrap();
            assert_eq!((turn.permit.is_none(), turn.is_urgent()), (true, view.is_some()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waves_are_as_large_as_is_quick() {
        let (mut waves, mut sizes) = (Waves::default(), Vec::new());
        for shard_ms in [12, 12, 12, 12, 100, 100, 100, 100] {
            let size = waves.begin();
            sleep(Duration::from_millis(shard_ms * size as u64)).await;
            waves.end();
            sizes.push(size);
        }
        assert_eq!(sizes, [1, 2, 4, 4, 4, 2, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn builds_rest_for_each_others_work() {
        let (turns, idle) = (Turns::new(2), || progress(Some(5), 5));
        let (first, second) = (turns.wait(idle).await, turns.wait(idle).await);
        first.worked(Duration::from_millis(10), 1.0);
        assert_eq!(second.rest_until(), None);
        [&first, &second].into_iter().for_each(|turn| turn.worked(Duration::from_millis(10), 0.25));
        let rest = second.rest_until().unwrap() - Instant::now();
        assert_eq!((rest.as_secs_f32() * 1000.0).round(), 60.0);
    }
}
