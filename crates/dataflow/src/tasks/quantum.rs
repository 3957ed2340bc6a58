//! How long the task that patches the cells runs before it yields.
//!
//! A task that yields goes behind every other that is ready. With a fixed quantum, its share of a thread would fall as
//! clients are added, just as the changes to apply grow. Writers do not wait for one slow worker, so its reads would
//! fall behind without end. Here the quantum grows with the last wait, so it can have half of a thread.
//!
//! Once it is behind, it can have most. Every read at an old position costs more, here and at other workers.

use tokio::time::Instant;
use weir_types::fuel;

use crate::limits::{HURRIED_SHARE, MAX_PATCHING_FUEL};

#[derive(Clone, Copy)]
pub struct Quantum {
    /// The fuel that is left until the next yield.
    left: u64,
    /// It runs so many times as long as it has waited.
    share: u64,
}

impl Quantum {
    pub fn new() -> Self {
        Quantum { left: fuel::SLICE, share: 1 }
    }

    /// Takes in whether its worker `is_behind` the stream.
    pub fn hurry(&mut self, is_behind: bool) {
        self.share = if is_behind { HURRIED_SHARE } else { 1 };
    }

    /// Counts work that has been done, and yields if that was the last of the quantum.
    pub async fn spend(&mut self, spent: u64) {
        self.left = self.left.saturating_sub(spent);
        if self.left == 0 {
            let began = Instant::now();
            tokio::task::yield_now().await;
            let waited = (began.elapsed().as_nanos() as u64).min(MAX_PATCHING_FUEL);
            self.left = (self.share * waited).max(fuel::SLICE);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_longer_it_waits_behind_others_the_less_often_it_yields() {
        let cases = [(0, false, 64), (8, false, 8), (1000, false, 4), (0, true, 64), (8, true, 2)];
        for (wait_in_slices, is_behind, expected) in cases {
            let mut work = std::pin::pin!(async {
                let mut quantum = Quantum::new();
                quantum.hurry(is_behind);
                for _ in 0..64 {
                    quantum.spend(fuel::SLICE).await;
                }
            });
            let mut yields = 0;
            while work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                yields += 1;
                tokio::time::advance(Duration::from_nanos(wait_in_slices * fuel::SLICE)).await;
            }
            assert_eq!(yields, expected);
        }
    }
}
