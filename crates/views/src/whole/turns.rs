//! Builds take turns, unless readers are waiting for them.
//!
//! After a crash, every whole view has a copy to replace while the other one serves. Each build
//! leaves most of a busy thread to the reads, but dozens at once leave nothing. So a worker runs one
//! for each thread. A view that stands still may have no copy left, and is built out of turn.

use std::{sync::Arc, time::Duration};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use weir_types::Position;

/// A view that is behind, and does not move for this long, stands still.
const STILL_FOR: Duration = Duration::from_secs(1);
/// A build that takes longer goes on beside the next, so that one which never ends stops no other.
const LONGEST_TURN: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Turns(Arc<Semaphore>);

/// Keeps another build waiting until it is dropped.
pub struct Turn {
    _permit: OwnedSemaphorePermit,
    began: Instant,
}

/// How far a view has come, by whichever copies, and how far it could have.
pub struct Progress {
    pub view: Option<Position>,
    pub log: Position,
}

impl Turns {
    pub fn new(threads: usize) -> Self {
        Self(Arc::new(Semaphore::new(threads)))
    }

    /// Waits until a build may begin: for a turn, or else for its view to stand still.
    pub async fn wait(&self, progress: impl Fn() -> Progress) -> Option<Turn> {
        tokio::select! {
            biased;
            Ok(permit) = self.0.clone().acquire_owned() => {
                Some(Turn { _permit: permit, began: Instant::now() })
            }
            () = standstill(progress) => None,
        }
    }
}

impl Turn {
    pub fn is_over(&self) -> bool {
        self.began.elapsed() > LONGEST_TURN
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
        let trailing = || {
            let now = began.elapsed().as_secs();
            progress(Some(now), now + 3)
        };
        let first = turns.wait(idle).await.unwrap();
        assert!(timeout(STILL_FOR * 10, turns.wait(idle)).await.is_err());
        assert!(timeout(STILL_FOR * 10, turns.wait(trailing)).await.is_err());
        drop(first);
        assert!(turns.wait(trailing).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_that_has_no_copy_is_built_out_of_turn() {
        let turns = Turns::new(1);
        let _first = turns.wait(|| progress(None, 5)).await.unwrap();
        for view in [None, Some(4)] {
            let turn = timeout(STILL_FOR * 2, turns.wait(|| progress(view, 5))).await;
            assert!(turn.unwrap().is_none());
        }
    }
}
