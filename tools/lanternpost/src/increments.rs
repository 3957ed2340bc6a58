//! Many clients add one to one row. The site's writes are idempotent, so only this can tell a write
//! that was applied twice.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use parking_lot::Mutex;
use postgres::error::SqlState;
use weir_harness::wait_for;

use crate::target::Target;

const INCREMENT: &str = "UPDATE increments SET total = total + 1 WHERE id = 1";

/// What the clients were told, and what the row said afterwards.
#[derive(Clone, Copy, Debug, Default)]
pub struct Increments {
    /// Those that succeeded.
    pub acknowledged: u64,
    /// Those that failed, with a promise that they had no effect.
    pub refused: u64,
    /// Those of unknown outcome. None is sent again.
    pub unknown: u64,
    total: u64,
}

impl Increments {
    /// Makes a row that is at zero.
    pub fn prepare(target: &Target) -> Result<()> {
        let statements = [
            "CREATE TABLE IF NOT EXISTS increments (id bigint PRIMARY KEY, total bigint NOT NULL)",
            "INSERT INTO increments VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = 0",
        ];
        target.execute_all(&statements.map(str::to_owned))
    }

    /// Keeps `clients` incrementing the prepared row for as long as `meanwhile` runs.
    pub fn during<T>(
        target: &Target,
        clients: usize,
        meanwhile: impl FnOnce() -> Result<T>,
    ) -> Result<(Increments, T)> {
        let (counts, done) = (Mutex::new(Increments::default()), AtomicBool::new(false));
        let increment = || -> Result<()> {
            let mut client = target.connect()?;
            while !done.load(Ordering::Relaxed) {
                match client.batch_execute(INCREMENT).map_err(|error| error.code().cloned()) {
                    Ok(()) => counts.lock().acknowledged += 1,
                    Err(None | Some(SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN)) => {
                        counts.lock().unknown += 1;
                        client = target.connect()?;
                    }
                    Err(Some(_)) => counts.lock().refused += 1,
                }
            }
            Ok(())
        };
        let outcome = std::thread::scope(|scope| {
            let clients: Vec<_> = (0..clients).map(|_| scope.spawn(increment)).collect();
            let outcome = meanwhile();
            done.store(true, Ordering::Relaxed);
            clients.into_iter().try_for_each(crate::trial::join).and(outcome)
        })?;
        // A write, because it acts on all that was acknowledged before it.
        let read = "UPDATE increments SET total = total WHERE id = 1 RETURNING total";
        let total: i64 =
            wait_for("the total", || Ok(target.connect()?.query_one(read, &[])?.get(0)))?;
        Ok((Increments { total: total as u64, ..counts.into_inner() }, outcome))
    }

    /// How many the row has that no request explains.
    pub fn applied_twice(&self) -> u64 {
        self.total.saturating_sub(self.acknowledged + self.unknown)
    }

    /// How many acknowledged ones the row lacks.
    pub fn lost(&self) -> u64 {
        self.acknowledged.saturating_sub(self.total)
    }
}
