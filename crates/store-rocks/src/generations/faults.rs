//! Hears of the failures of RocksDB's background work, and keeps a failed compaction from stopping writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use rust_rocksdb::event_listener::{
    BackgroundErrorStatus, DBBackgroundErrorReason, EventListener, MutableStatus, StatusSeverity,
};
use weir_store::engine::EngineError;

use crate::engine_error;

/// What a database's own flushes and compactions have met.
#[derive(Default)]
pub struct Faults {
    pub damage: Mutex<Option<EngineError>>,
    /// A compaction has failed since this was last looked at.
    pub compaction_failed: AtomicBool,
    /// One has met damage, and would again.
    pub is_damaged: AtomicBool,
    /// How many failures have stopped writes, and how many of those came before a write that succeeded. RocksDB's
    /// `background-errors` does not tell: it counts failed compactions too, and never falls.
    pub stops: AtomicU64,
    pub stops_passed: AtomicU64,
    /// It will never take another write.
    pub is_stopped: AtomicBool,
}

pub struct FaultListener(pub Arc<Faults>);

impl EventListener for FaultListener {
    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        use StatusSeverity::{KFatalError, KUnrecoverableError};
        let Err(error) = status.result() else { return };
        if !matches!(reason, DBBackgroundErrorReason::KCompaction) {
            let is_final = matches!(status.severity(), KFatalError | KUnrecoverableError);
            self.0.is_stopped.fetch_or(is_final, Ordering::SeqCst);
            self.0.stops.fetch_add(1, Ordering::SeqCst);
            return;
        }
        // A compaction that fails has changed nothing. After damage RocksDB would stop all writes,
        // though the store may be the last copy of its other rows. After a full disk it would refuse
        // the very compactions that make room.
        status.reset();
        match engine_error(error.clone()) {
            damage @ EngineError::Corrupt(_) => {
                self.0.is_damaged.store(true, Ordering::SeqCst);
                *self.0.damage.lock() = Some(damage);
            }
            error => tracing::warn!(%error, "a compaction failed, and will be tried again"),
        }
        self.0.compaction_failed.store(true, Ordering::SeqCst);
    }

    /// RocksDB would wait for room for a whole memtable, however little it has to flush. So the writes
    /// that are waiting resume it instead.
    fn on_error_recovery_begin(
        &self,
        _: DBBackgroundErrorReason,
        _: &BackgroundErrorStatus,
        recovers_by_itself: &mut bool,
    ) {
        *recovers_by_itself = false;
    }
}
