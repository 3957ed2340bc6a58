//! Keeps work in bulk to its share of the time, by resting after each piece of it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Backfills;
use crate::writer::Writer;

const MIN_REST: Duration = Duration::from_millis(1);
pub const MAX_REST: Duration = Duration::from_millis(200);
/// Each further thread makes further files, and so must have many times the rows that would go by batches.
const BATCHES_PER_THREAD: u64 = 8;
const BACKLOG_POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub struct Rest {
    /// Too short yet to be slept.
    owed: Duration,
    /// The part of the time that the work gets, however much clients suffer.
    least_share: f32,
}

/// How one parcel is to be made.
#[derive(Clone, Copy)]
pub struct Effort {
    /// By how many threads.
    pub threads: usize,
    /// A shard of an index that has so many bytes gets files of its own.
    pub file_bytes: u64,
}

impl Backfills {
    pub(crate) fn cores(&self) -> usize {
        self.0.cores
    }

    /// For a parcel of about `bytes`. Beside clients it takes one core, unless it `is_urgent`. And it then has few files,
    /// since it will lie over their writes, where their reads must look in each.
    pub(crate) fn effort(&self, bytes: u64, is_urgent: bool) -> Effort {
        let (limits, is_idle) = (self.0.replica.engine.bulk_limits(), self.share() >= 1.0);
        let worthwhile = (bytes / (BATCHES_PER_THREAD * limits.batched_bytes)) as usize;
        let cores = if is_idle || is_urgent { self.0.cores.min(limits.threads) } else { 1 };
        Effort {
            threads: worthwhile.min(cores).max(1),
            file_bytes: if is_idle { limits.file_bytes } else { u64::MAX },
        }
    }

    /// Does a piece of work that is to yield to clients as a backfill does, and then rests.
    pub async fn gently<T>(&self, work: impl Future<Output = T>) -> T {
        Rest::default().after(self, work).await
    }

    /// Likewise, for work of which there may be very many pieces at once, and whose `cost` is mostly on other
    /// nodes. The pieces that are waiting have equal parts of the share, so a small one is soon done.
    pub async fn gently_among_others<T>(
        &self,
        mut cost: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let waiting = self.0.turn.clone();
        while self.share() < 1.0 && cost >= MIN_REST / 2 {
            let part = self.share() / (Arc::strong_count(&waiting) - 1) as f32;
            let rest = cost.div_f32(part).min(MAX_REST);
            sleep(rest).await;
            cost = cost.saturating_sub(rest.mul_f32(part));
        }
        // Pieces that began to wait together would otherwise go together.
        let _turn = if self.share() < 1.0 { Some(waiting.lock().await) } else { None };
        work.await
    }
}

impl Rest {
    pub fn with_least(least_share: f32) -> Rest {
        Rest { owed: Duration::ZERO, least_share }
    }

    /// Does `work` with the writer, once the engine has room for it.
    pub async fn write<T: Send + 'static>(
        &mut self,
        pace: &Backfills,
        work: impl FnOnce(&mut Writer) -> T + Send + 'static,
    ) -> T {
        let replica = &pace.0.replica;
        // A write that the engine stalled would hold up the stream as well.
        while replica.engine.is_backlogged() {
            sleep(BACKLOG_POLL).await;
        }
        self.after(pace, replica.write(work)).await
    }

    pub async fn after<T>(&mut self, pace: &Backfills, work: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let result = work.await;
        self.owe(pace, start.elapsed()).await;
        result
    }

    /// Rests for work that took so long.
    pub async fn owe(&mut self, pace: &Backfills, work: Duration) {
        self.owed += work.mul_f32(1.0 / pace.share().max(self.least_share) - 1.0).min(MAX_REST);
        if self.owed >= MIN_REST {
            sleep(std::mem::take(&mut self.owed)).await;
        }
    }
}
