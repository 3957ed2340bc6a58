//! Makes a view's fills take turns at scanning, while one of its stored tables is out of use.
//!
//! A view without its stored table may read a whole table for each miss. Hundreds of such scans at once
//! would all end late, starve the build that is to replace them, and go on long after it. So only a few
//! run, and those that are still waiting when the build ends are planned again instead.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use weir_types::{HashMap, ReaderId};

use crate::limits::MAX_SCAN_TURN;

pub struct Scans {
    per_view: usize,
    turns: Mutex<HashMap<ReaderId, Weak<Semaphore>>>,
}

/// Ends when it is dropped, or after [`MAX_SCAN_TURN`], so that a costly key does not stop the others.
pub struct ScanTurn {
    _end: oneshot::Sender<()>,
}

impl Scans {
    pub fn new(per_view: usize) -> Self {
        Self { per_view, turns: Mutex::default() }
    }

    pub async fn turn(&self, view: ReaderId) -> ScanTurn {
        let permit = self.turns_of(view).acquire_owned().await.expect("it is never closed");
        let (end, ended) = oneshot::channel();
        tokio::spawn(async move {
            let _ = timeout(MAX_SCAN_TURN, ended).await;
            drop(permit);
        });
        ScanTurn { _end: end }
    }

    fn turns_of(&self, view: ReaderId) -> Arc<Semaphore> {
        let mut all = self.turns.lock();
        all.get(&view).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(self.per_view));
            all.retain(|_, turns| turns.strong_count() > 0);
            all.insert(view, Arc::downgrade(&turns));
            turns
        })
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_scan_waits_only_for_those_of_its_own_view_and_not_for_ever() {
    let (scans, began) = (Scans::new(1), tokio::time::Instant::now());
    drop(scans.turn(ReaderId(1)).await);
    let _endless = scans.turn(ReaderId(1)).await;
    let _other = scans.turn(ReaderId(2)).await;
    assert!(began.elapsed().is_zero());
    scans.turn(ReaderId(1)).await;
    assert_eq!(began.elapsed(), MAX_SCAN_TURN);
}
