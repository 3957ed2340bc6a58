//! How far behind the cells a read may be filled, so that it overtakes none behind it in its pipeline.
//!
//! A read that has waited, here or on its way from another worker, is best filled where it began. The cells must then
//! keep their versions for that long, which costs copies. So the *reach* follows the waits: it is nothing on a worker whose
//! reads do not wait, and grows under an overload, when reads that were made twice would hurt most.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use weir_types::Position;

use crate::limits::{LEAST_REACH, MAX_REACH, MISSES_PER_LATE_FILL};

#[derive(Default)]
pub struct Reach {
    positions: AtomicU64,
    /// How many reads have been beyond it since the last review, and how many would have been beyond half of it.
    beyond: AtomicU64,
    beyond_half: AtomicU64,
}

impl Reach {
    /// Whether a read may be filled at its `ceiling`, now that the cells have `reached` a position.
    pub fn covers(&self, ceiling: Position, reached: Position) -> bool {
        let (lag, reach) = (reached.0.saturating_sub(ceiling.0), self.positions.load(Relaxed));
        if lag > half_of(reach) {
            self.beyond_half.fetch_add(1, Relaxed);
        }
        if lag > reach {
            self.beyond.fetch_add(1, Relaxed);
        }
        lag <= reach
    }

    /// Adapts it, after so many `misses`. Gives the trail that the cells are to keep, which must outlast the fills.
    pub fn review(&self, misses: u64) -> u64 {
        let are_many = |reads: &AtomicU64| reads.swap(0, Relaxed) * MISSES_PER_LATE_FILL > misses;
        let reach = self.positions.load(Relaxed);
        let reach = match [&self.beyond, &self.beyond_half].map(are_many) {
            [true, _] => (2 * reach).clamp(LEAST_REACH, MAX_REACH),
            [false, true] => reach,
            [false, false] => half_of(reach),
        };
        self.positions.store(reach, Relaxed);
        reach + reach / 3
    }
}

fn half_of(reach: u64) -> u64 {
    if reach > LEAST_REACH { reach / 2 } else { 0 }
}

#[test]
fn it_grows_until_it_covers_the_waits_and_ends_with_them() {
    let reach = Reach::default();
    let covered = |lags: &[u64]| {
        let is_covered = |&lag: &u64| reach.covers(Position(1000 - lag), Position(1000));
        (lags.iter().filter(|lag| is_covered(lag)).count(), reach.review(lags.len() as u64))
    };
    assert_eq!(covered(&[&[0; 999][..], &[500]].concat()), (999, 0), "one long wait is no reason");
    let waits = [1, 20, 40];
    assert_eq!([waits; 5].map(|it| covered(&it)), [(0, 16), (1, 32), (2, 64), (3, 64), (3, 64)]);
    assert_eq!([[0]; 4].map(|it| covered(&it).1), [32, 16, 0, 0]);
    assert_eq!([[500]; 9].map(|it| covered(&it))[8], (0, 128));
}
