//! How far the build of a whole view has come, judged by this worker's shards.
//!
//! Shards are about equal, and all workers build at once, so that takes no message.

use std::time::Duration;

/// An estimate for the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Build {
    /// The rows of its driving tables that have been scanned.
    pub rows_done: u64,
    /// All that are to be, once a whole shard has been.
    pub rows_expected: Option<u64>,
    /// The rate since it began.
    pub rows_per_second: u64,
}

/// What one feed has scanned.
#[derive(Clone, Copy, Default)]
pub struct Scanned {
    pub rows: u64,
    /// How many scans of a shard have ended, and the rows that those had.
    pub ended: (u64, u64),
    /// How many there are to be, and of how many shards.
    pub scans: u64,
    pub shards: u64,
    pub took: Duration,
}

impl Scanned {
    pub fn estimate(&self, shard_count: u16) -> Option<Build> {
        let scale = |rows: u64| (rows * u64::from(shard_count)).checked_div(self.shards);
        let (rows_done, (ended, their_rows)) = (scale(self.rows)?, self.ended);
        let expected = (their_rows * self.scans).checked_div(ended).and_then(scale);
        let rows_per_second = (rows_done as f64 / self.took.as_secs_f64().max(1e-3)) as u64;
        let rows_expected = expected.map(|expected| expected.max(rows_done));
        Some(Build { rows_done, rows_expected, rows_per_second })
    }
}

#[test]
fn a_feeds_scans_stand_for_the_whole_table() {
    let took = Duration::from_secs(2);
    let mut scanned = Scanned { rows: 50, ended: (0, 0), scans: 4, shards: 4, took };
    let early = Build { rows_done: 400, rows_expected: None, rows_per_second: 200 };
    assert_eq!(scanned.estimate(32), Some(early));
    (scanned.rows, scanned.ended) = (150, (1, 100));
    let later = Build { rows_done: 1200, rows_expected: Some(3200), rows_per_second: 600 };
    assert_eq!(scanned.estimate(32), Some(later));
}
