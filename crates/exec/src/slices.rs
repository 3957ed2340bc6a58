//! Evaluating expressions over many rows, a slice at a time.
//!
//! A slice ends when it has spent its [fuel](weir_types::fuel), however few rows that took. Other
//! tasks run between slices, and that is also where a statement can be cancelled. Within one, large
//! values are built on the statement's budget.

use std::sync::atomic::Ordering::Relaxed;

use weir_types::fuel::{self, Meter};
use weir_types::{Lease, Result};

use crate::limits::BATCH_ROWS;
use crate::scope::Shared;

/// What handling a row costs, apart from its expressions. So a slice has at most a batch of rows.
const ROW_FUEL: u64 = fuel::SLICE / BATCH_ROWS as u64;

impl Shared {
    /// Runs `work` now, on the statement's budget. Gives the lease for the constants that it folds.
    pub fn metered<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, Lease)> {
        let meter = Meter::start();
        let outcome = fuel::on_lease(&self.budget, work);
        self.fuel_since_yield.fetch_add(meter.spent(), Relaxed);
        let (result, lease) = outcome?;
        Ok((result?, lease))
    }

    /// Lets other tasks run, if the statement has spent a slice of fuel since it last did.
    pub async fn yield_if_due(&self) {
        if self.fuel_since_yield.load(Relaxed) >= fuel::SLICE {
            self.fuel_since_yield.store(0, Relaxed);
            tokio::task::yield_now().await;
        }
    }

    /// Does `work` for each item, in as many slices as that takes.
    pub async fn for_each<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut work: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let mut items = items.into_iter().peekable();
        while items.peek().is_some() {
            self.yield_if_due().await;
            self.metered(|| {
                let meter = Meter::start();
                while meter.spent() < fuel::SLICE
                    && let Some(item) = items.next()
                {
                    fuel::count(ROW_FUEL);
                    work(item)?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// Lets other tasks run now and then, in a loop that has come to its row number `at`.
pub(crate) async fn pace(at: usize) {
    if at % BATCH_ROWS == BATCH_ROWS - 1 {
        tokio::task::yield_now().await;
    }
}
