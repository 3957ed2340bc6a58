//! How long the other cells wait for an operator, before they leave it behind.
//!
//! An operator that is behind shares no work with the others, and looks up rows at positions for which cells may have no
//! version. If many were left behind just because the worker is busy, it would become busier still. So the wait goes by
//! how long a usual batch takes, and only an operator that is slow beside the others is left. A write waits for
//! its hints in the same way.

use std::time::Duration;

use crate::limits::{AWAITED_OPERATOR_WAIT, OPERATOR_WAIT, USUAL_BATCHES_WAITED};

#[derive(Clone, Copy, Default)]
pub struct Patience {
    /// A running median of the times that batches have taken.
    usual: Duration,
}

impl Patience {
    /// Takes in the time of one more batch.
    pub fn note(&mut self, taken: Duration) {
        let step = self.usual / 8 + Duration::from_micros(100);
        self.usual = taken.clamp(self.usual.saturating_sub(step), self.usual + step);
    }

    /// The wait, within some bounds.
    pub fn wait(self, [least, most]: [Duration; 2]) -> Duration {
        (USUAL_BATCHES_WAITED * self.usual).clamp(least, most)
    }

    /// That for an operator if a read needs the new position, and if none does.
    pub fn waits(self) -> [Duration; 2] {
        [AWAITED_OPERATOR_WAIT, OPERATOR_WAIT].map(|bounds| self.wait(bounds))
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
