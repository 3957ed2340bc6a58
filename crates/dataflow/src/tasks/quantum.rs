//! How long the task that patches the cells runs before it yields.
//!
//! A task that yields goes behind every other that is ready. With a fixed quantum, its share of a thread would fall as
//! clients are added, just as the changes to apply grow. Writers do not wait for one slow worker, so its reads would
//! fall behind without end. Here the quantum grows with the last wait, so it can have half of a thread.

use tokio::time::Instant;
use weir_types::fuel;

use crate::limits::MAX_PATCHING_FUEL;

/// The fuel that is left until the next yield.
pub struct Quantum(u64);

impl Quantum {
    pub fn new() -> Self {
        Self(fuel::SLICE)
    }

    /// Counts work that has been done, and yields if that was the last of the quantum.
    pub async fn spend(&mut self, spent: u64) {
        self.0 = self.0.saturating_sub(spent);
        if self.0 == 0 {
            let began = Instant::now();
            tokio::task::yield_now().await;
            let earned = began.elapsed().as_nanos() as u64;
            self.0 = earned.clamp(fuel::SLICE, MAX_PATCHING_FUEL);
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
        for (wait_in_slices, expected) in [(0, 64), (8, 8), (1000, 4)] {
            let mut work = std::pin::pin!(async {
                let mut quantum = Quantum::new();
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
