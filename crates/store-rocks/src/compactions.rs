//! Has compactions draw on the worker's [budget for bulk work](Bulk), but never lets that stop writes.
//!
//! RocksDB shows a compaction's rows to a filter, on the compaction's thread and while it holds no lock. This filter keeps
//! them all, and pays for the thread's time as it goes. The floor of compactions rises as the stream's files fill level 0,
//! and there is no limit well before RocksDB would slow writes. Nor is there any if nobody has looked at level 0 lately.

use std::ffi::CStr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::compaction_filter::{CompactionFilter, Decision};
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use weir_net::{Bulk, Work, thread_time};

use crate::BACKLOG_FILES;

/// About half a millisecond's work. A row counts for some bytes beyond its own.
const SLICE_BYTES: usize = 128 << 10;
const ROW_BYTES: usize = 64;
/// From the first of these many files of the stream in level 0, the floor doubles with every two. At the second it is infinite.
const PRESSING_FILES: u64 = 6;
const URGENT_FILES: u64 = 16;
/// How long a look at level 0 holds. A disk that hangs may keep the next from coming.
const LOOK_HOLDS: Duration = Duration::from_secs(2);
/// Each change of the compression writes a file, so a pause between clients is not to cause one.
const LATELY: Duration = Duration::from_secs(5);
const NAME: &CStr = c"weir.budget";

/// How far compactions are behind.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The files in level 0, and how many of them may be parcels', which do not count towards RocksDB's limits.
    pub files: u64,
    pub parcel_files: u64,
    /// Whether a parcel waits for those that are running.
    pub is_awaited: bool,
    /// Whether a write waits for compactions for some other reason, or soon may.
    pub is_urgent: bool,
}

impl Backlog {
    fn floor(self) -> f32 {
        let of_stream = self.files.saturating_sub(self.parcel_files);
        if self.is_urgent || of_stream >= URGENT_FILES {
            return f32::INFINITY;
        }
        let doublings = of_stream.saturating_sub(PRESSING_FILES) as f32 / 2.0;
        // Deliveries wait for such a backlog, so compactions get what a copy would.
        let is_awaited = self.is_awaited || self.files >= BACKLOG_FILES;
        let for_deliveries = if is_awaited { Work::Copy.floor() } else { 0.0 };
        (Work::Compaction.floor() * doublings.exp2()).max(for_deliveries)
    }
}

/// Clones share everything.
#[derive(Clone, Default)]
pub struct Compactions(Arc<Shared>);

#[derive(Default)]
struct Shared {
    bulk: OnceLock<Bulk>,
    looked_at: Mutex<Option<Instant>>,
    had_clients_at: Mutex<Option<Instant>>,
}

impl Compactions {
    pub fn draw_on(&self, bulk: Bulk) {
        self.0.bulk.get_or_init(|| bulk);
    }

    pub fn had_clients_lately(&self) -> bool {
        let mut last = self.0.had_clients_at.lock();
        if self.0.bulk.get().is_some_and(Bulk::has_clients) {
            *last = Some(Instant::now());
        }
        last.is_some_and(|at| at.elapsed() < LATELY)
    }

    /// To be called several times a second.
    pub fn note(&self, backlog: Backlog) {
        self.0.bulk.get().inspect(|bulk| bulk.set_floor(Work::Compaction, backlog.floor()));
        *self.0.looked_at.lock() = Some(Instant::now());
    }

    fn pay(&self, cost: Duration) {
        let Some(bulk) = self.0.bulk.get() else { return };
        if self.0.looked_at.lock().is_none_or(|at| at.elapsed() > LOOK_HOLDS) {
            bulk.set_floor(Work::Compaction, f32::INFINITY);
        }
        bulk.pay(Work::Compaction, cost);
    }
}

impl CompactionFilterFactory for Compactions {
    type Filter = Meter;

    fn create(&mut self, _: CompactionFilterContext) -> Meter {
        Meter { compactions: self.clone(), unpaid_bytes: 0, paid_until: thread_time() }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

/// The filter of one compaction.
pub struct Meter {
    compactions: Compactions,
    unpaid_bytes: usize,
    /// In its thread's processor time.
    paid_until: Duration,
}

impl CompactionFilter for Meter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.unpaid_bytes += ROW_BYTES + key.len() + value.len();
        if self.unpaid_bytes >= SLICE_BYTES {
            let before = std::mem::replace(&mut self.paid_until, thread_time());
            self.compactions.pay(self.paid_until.saturating_sub(before));
            self.unpaid_bytes = 0;
        }
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

#[cfg(test)]
mod tests {
    use weir_net::{Host, Load};
    use weir_store::engine::{Batch, Engine, Write};

    use super::*;
    use crate::{MIB, RocksEngine};

    #[test]
    fn the_floor_rises_with_the_streams_files_and_not_with_a_parcels() {
        let floor =
            |files, parcel_files| Backlog { files, parcel_files, ..Backlog::default() }.floor();
        let by_stream = [4, 8, 12, 14, 16].map(|files| floor(files, 0));
        assert_eq!(by_stream, [0.0625, 0.125, 0.5, 1.0, f32::INFINITY]);
        assert_eq!([104, 116].map(|files| floor(files, 100)), [0.125, f32::INFINITY]);
        assert!(URGENT_FILES < crate::level_zero::SLOWING_FILES as u64);
    }

    /// Compacts so many `files` of level 0 on a saturated worker whose compactions are deep in debt. Gives the microseconds
    /// that this was charged, and that it waited.
    fn compact_in_debt(files: u8, is_tended: bool) -> [u64; 2] {
        let (folder, host) = (tempfile::tempdir().unwrap(), Host::real());
        let engine = RocksEngine::open(folder.path(), 64 * MIB).unwrap();
        let db = &engine.generation().db;
        db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
        engine.draw_on(host.bulk().clone());
        for _ in 0..files {
            let row = Write::Put(&[1], &[0; SLICE_BYTES]);
            engine.write(&Batch::from_iter([row])).and_then(|()| engine.flush()).unwrap();
        }
        host.bulk().set_has_clients(true);
        (0..100).for_each(|_| host.bulk().observe(Load { idle: 0.0, serving: 1.0 }));
        if is_tended {
            engine.compactions.note(engine.backlog(&engine.generation()));
            // However slow this machine is, that look is to hold.
            *engine.compactions.0.looked_at.lock() = Some(Instant::now() + 1000 * LOOK_HOLDS);
        }
        let count = |name| {
            let series = format!("weir_bulk_{name}_total{{kind=\"compaction\"}} ");
            let text = host.metrics_text();
            text.lines().find_map(|line| line.strip_prefix(&series)?.parse::<u64>().ok()).unwrap()
        };
        (0..8).for_each(|_| host.bulk().turn_now(Work::Compaction).settle(Duration::from_secs(1)));
        let before = count("microseconds");
        db.compact_range(None::<&[u8]>, None::<&[u8]>);
        [count("microseconds") - before, count("waited_microseconds")]
    }

    #[tokio::test]
    async fn compactions_wait_for_their_budget_unless_writes_might_wait_for_them() {
        let outcomes = [(2, true), (URGENT_FILES as u8, true), (2, false)]
            .map(|(files, is_tended)| compact_in_debt(files, is_tended).map(|micros| micros > 0));
        assert_eq!(outcomes, [[true, true], [true, false], [true, false]]);
    }
}
