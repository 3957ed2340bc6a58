//! How long the other cells wait for an operator, before they leave it behind.
//!
//! An operator that is behind shares no work with the others, and looks up rows at positions for which cells may have no
//! version. If many were left behind just because the worker is busy, it would become busier still. So the wait goes by
//! how long a usual batch takes, and only an operator that is slow beside the others is left.
//!
//! Likewise a write waits for its far keys, and a read for an operator that is behind, by how long a usual lookup takes. Doing
//! without either takes more lookups.

use std::time::Duration;

use crate::limits::{
    AWAITED_OPERATOR_WAIT, LOOKUP_WAIT, OPERATOR_WAIT, USUAL_BATCHES_WAITED, USUAL_LOOKUPS_WAITED,
};

#[derive(Clone, Copy, Default)]
pub struct Patience {
    /// A running median of the times that batches, or lookups, have taken.
    usual: Duration,
}

impl Patience {
    /// Takes in the time of one more.
    pub fn note(&mut self, taken: Duration) {
        let step = self.usual / 8 + Duration::from_micros(100);
        self.usual = taken.clamp(self.usual.saturating_sub(step), self.usual + step);
    }

    /// The wait for what would otherwise have to be looked up.
    pub fn rather_than_look_up(self) -> Duration {
        (USUAL_LOOKUPS_WAITED * self.usual).clamp(LOOKUP_WAIT[0], LOOKUP_WAIT[1])
    }

    /// The wait for an operator if a read needs the new position, and if none does.
    pub fn waits(self) -> [Duration; 2] {
        let wait =
            |[least, most]: [Duration; 2]| (USUAL_BATCHES_WAITED * self.usual).clamp(least, most);
        [AWAITED_OPERATOR_WAIT, OPERATOR_WAIT].map(wait)
    }
}

#[test]
fn it_grows_when_most_batches_are_slow_and_not_when_a_few_are() {
    let after = |millis: [u64; 3]| {
        let mut patience = Patience::default();
        millis.iter().cycle().take(300).for_each(|&it| patience.note(Duration::from_millis(it)));
        patience.waits().map(|wait| wait.as_millis())
    };
    assert_eq!([[500, 1, 1], [10; 3], [500; 3]].map(after), [[4, 25], [30, 30], [40, 100]]);
}
