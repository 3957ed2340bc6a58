//! Makes way for a split of the shards, which cannot happen while a migration or a load is running.
//!
//! Those may overlap for ever. So once a split is overdue, new ones are held back in *rounds*, which grow until one
//! outlasts all that are running. Each worker counts from when it saw the split fall due, so their rounds coincide.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The first round begins so long after a split fell due. Each of the next begins twice as late, until they are the longest.
const FIRST_ROUND_AFTER: Duration = Duration::from_secs(60);
/// A round lasts one part in this many of the time until the next.
const ROUND_SHARE: u32 = 4;
const LONGEST_ROUND: Duration = Duration::from_secs(8 * 60);
const POLL: Duration = Duration::from_millis(100);

/// Since when the shards have been due to split, if they are.
#[derive(Default)]
pub struct DueSplit(Mutex<Option<(u16, Instant)>>);

impl DueSplit {
    /// Takes note of the number of shards, if that is due to double.
    pub fn observe(&self, due_count: Option<u16>) {
        let mut due = self.0.lock();
        if due.map(|(count, _)| count) != due_count {
            *due = due_count.map(|count| (count, Instant::now()));
        }
    }

    /// Whether a new migration or load should wait.
    pub fn holds_back(&self) -> bool {
        self.0.lock().is_some_and(|(_, since)| is_in_round(since.elapsed()))
    }

    /// Waits for the split, or for the end of the round.
    pub async fn outlast_round(&self) {
        while self.holds_back() {
            sleep(POLL).await;
        }
    }
}

fn is_in_round(due_for: Duration) -> bool {
    let period = |start: Duration| start.min(LONGEST_ROUND * ROUND_SHARE);
    let starts =
        std::iter::successors(Some(FIRST_ROUND_AFTER), |&start| Some(start + period(start)));
    let latest = starts.take_while(|&start| start <= due_for).last();
    latest.is_some_and(|start| due_for < start + period(start) / ROUND_SHARE)
}

#[test]
fn migrations_that_always_overlap_leave_a_gap_in_the_end() {
    // One begins every ten seconds, unless it is held back.
    let first_gap = |lasting: u64| {
        let mut busy_until = lasting;
        (0..2 * 3600).find(|&second| {
            if second % 10 == 0 && !is_in_round(Duration::from_secs(second)) {
                busy_until = second + lasting;
            }
            second > busy_until
        })
    };
    assert_eq!([20, 100, 400, 600].map(first_gap), [Some(71), Some(571), Some(2311), None]);
    let held = (0..7680).filter(|&second| is_in_round(Duration::from_secs(second))).count();
    assert!(held <= 7680 / 4, "{held} s");
}
