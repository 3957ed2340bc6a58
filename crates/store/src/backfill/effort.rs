//! How hard bulk work is to try, by what its [budget](weir_net::Bulk) allows.

use std::time::Duration;

use tokio::time::sleep;
use weir_net::Work;

use super::Backfills;
use crate::writer::Writer;

/// Each further thread makes further files, and so must have many times the rows that would go by batches.
const BATCHES_PER_THREAD: u64 = 8;
const BACKLOG_POLL: Duration = Duration::from_millis(10);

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

    /// For a parcel of about `bytes`. Beside clients it has few files,
    /// since it may lie over their writes, where their reads must look in each.
    pub(crate) fn effort(&self, bytes: u64) -> Effort {
        let replica = &self.0.replica;
        let (limits, is_idle) = (replica.engine.bulk_limits(), !replica.host.bulk().has_clients());
        let worthwhile = (bytes / (BATCHES_PER_THREAD * limits.batched_bytes)) as usize;
        let cores = self.0.cores.min(limits.threads);
        Effort {
            threads: worthwhile.min(cores).max(1),
            file_bytes: if is_idle { limits.file_bytes } else { u64::MAX },
        }
    }

    /// Does a `piece` of `work` with the writer, once the engine has room for it and the budget allows.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        work: Work,
        piece: impl FnOnce(&mut Writer) -> T + Send + 'static,
    ) -> T {
        let replica = &self.0.replica;
        let turn = replica.host.bulk().turn(work).await;
        // A write that the engine stalled would hold up the stream as well.
        while replica.engine.is_backlogged() {
            sleep(BACKLOG_POLL).await;
        }
        replica.write(move |writer| turn.spend(|| piece(writer))).await
    }
}
