//! Evaluating expressions over many rows, a slice at a time.
//!
//! A slice ends when it has spent its [fuel](weir_types::fuel), however few rows that took. Other
//! tasks run between slices, and that is also where a statement can be cancelled. Within one, large
//! values are built on the statement's budget. A row that needs more than a slice is computed [on the blocking pool](blocking).

use std::sync::atomic::Ordering::Relaxed;

use weir_types::fuel::{self, Meter};
use weir_types::{Lease, Result, blocking, panics};

use crate::limits::BATCH_ROWS;
use crate::scope::Shared;

/// What handling a row costs, apart from its expressions. So a slice has at most a batch of rows.
const ROW_FUEL: u64 = fuel::SLICE / BATCH_ROWS as u64;

impl Shared {
    /// Runs `work` now, on the statement's budget. Gives the lease for the constants that it folds.
    pub fn metered<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, Lease)> {
        let meter = Meter::start();
        let outcome = fuel::on_lease(&self.budget, || panics::contain_reader(work));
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

    /// Like [`metered`](Self::metered), but `work` is done again on the blocking pool if it proves long. It must change nothing.
    pub async fn compute<T>(&self, mut work: impl FnMut() -> Result<T>) -> Result<(T, Lease)> {
        if let Some(outcome) =
            self.attempt(|| fuel::attempt(fuel::SLICE, || self.metered(&mut work)))
        {
            return outcome;
        }
        blocking::run(|| self.metered(work)).await
    }

    /// Does `work` for each item, in as many slices as that takes.
    ///
    /// An item that proves costly is begun again, on the blocking pool. So `work` must change nothing until it has evaluated
    /// all its expressions. If it overlooks their errors, `fuel::spend(0)` must confirm that none was cut short.
    pub async fn for_each<T: Copy>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut work: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let (mut items, mut is_blocking) = (items.into_iter().peekable(), false);
        while items.peek().is_some() {
            self.yield_if_due().await;
            // It says whether it has stopped at a costly item.
            let slice = || {
                let meter = Meter::start();
                while meter.spent() < fuel::SLICE
                    && let Some(&item) = items.peek()
                {
                    fuel::count(ROW_FUEL);
                    let outcome = match is_blocking {
                        true => Some(work(item)),
                        false => self.attempt(|| fuel::attempt_change(fuel::SLICE, || work(item))),
                    };
                    let Some(outcome) = outcome else { return Ok(true) };
                    outcome?;
                    items.next();
                }
                Ok(false)
            };
            (is_blocking, _) = match is_blocking {
                true => blocking::run(|| self.metered(slice)).await?,
                false => self.metered(slice)?,
            };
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
