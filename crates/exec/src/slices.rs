//! Evaluating expressions over many rows, a slice at a time.
//!
//! A slice ends when it has spent its [fuel](weir_types::fuel), however few rows that took. Other
//! tasks run between slices, and that is also where a statement can be cancelled. Within one, large
//! values are built on the statement's budget.

use std::sync::atomic::Ordering::Relaxed;

use weir_types::fuel::{self, Meter};
use weir_types::{Lease, Result, Row};

use crate::run::BATCH_ROWS;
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

    /// The rows that one slice of `work` makes, unless it has ended. Some of its steps may make none.
    /// The lease covers what was computed, and must be kept until the next batch is asked for.
    pub async fn batch(
        &self,
        work: &mut impl Iterator<Item = Result<Option<Row>>>,
    ) -> Result<Option<(Vec<Row>, Lease)>> {
        self.yield_if_due().await;
        let (meter, mut rows, mut steps) = (Meter::start(), Vec::new(), 0);
        let ((), mut lease) = self.metered(|| {
            while steps < BATCH_ROWS as u64
                && meter.spent() < fuel::SLICE
                && let Some(row) = work.next()
            {
                rows.extend(row?);
                steps += 1;
            }
            Ok(())
        })?;
        self.fuel_since_yield.fetch_add(steps * ROW_FUEL, Relaxed);
        // Rows share values with their input, which has its own lease. A byte that is new cost fuel.
        let bytes: usize = rows.iter().map(Row::heap_size).sum();
        lease.resize(bytes.min(meter.spent() as usize))?;
        Ok((steps > 0).then_some((rows, lease)))
    }
}
