//! How a worker's memory is divided.
//!
//! The stream's window and the cached plans have fixed shares. The rest is one pool, of which each
//! kind of work may lease a part. The parts add up to more than the whole, since they are seldom all
//! wanted at once, and the caches of views have whatever is not leased.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use weir_types::{Budget, Error, Lease, Memory, Result, SqlState};

use crate::grant::{MemoryGrants, crowded};

/// How long a large message waits for its turn.
const PATIENCE: Duration = Duration::from_secs(30);
/// How often it then looks whether the process has shrunk enough.
const POLL: Duration = Duration::from_millis(10);

/// Only a simulated worker is so small that this is more than its share.
const MIN_SESSION_BYTES: usize = 8 << 20;

pub(crate) struct Shares {
    pub window_bytes: usize,
    pub script_bytes: usize,
    pub pool: Memory,
    /// For the rows of running statements and open transactions.
    pub statements: MemoryGrants,
    /// For the checks and builds of migrations. Commits that wait for those may have filled `statements`.
    pub migrations: MemoryGrants,
    /// For connections and their prepared statements.
    pub sessions: Budget,
    /// For the large unnamed statements of idle connections, which must not shut out new ones.
    pub unnamed_statements: Budget,
    /// For the buffers of connections. One that is refused is only slower, so these must not be able
    /// to take the room of a new connection.
    pub buffers: Budget,
    /// For the rows of answers that are being computed.
    pub fills: Budget,
    /// For the large values that the store computes for a read.
    pub selections: Budget,
    /// For large messages from clients.
    pub messages: AdmissionQueue,
    /// For what long statements are parsed into. It is entered after `messages`, never before.
    pub trees: AdmissionQueue,
}

impl Shares {
    pub fn of(bytes: usize) -> Shares {
        let (window_bytes, script_bytes) = (bytes / 16, bytes / 32);
        let pool_bytes = bytes - window_bytes - script_bytes;
        let pool = Memory::new(pool_bytes);
        let session_bytes = (pool_bytes / 4).max(MIN_SESSION_BYTES);
        Shares {
            window_bytes,
            script_bytes,
            statements: MemoryGrants::new(pool.assured_budget(pool_bytes / 2, pool_bytes / 8)),
            migrations: MemoryGrants::new(pool.assured_budget(pool_bytes / 2, pool_bytes / 16)),
            sessions: pool.assured_budget(session_bytes, session_bytes),
            unnamed_statements: pool.assured_budget(pool_bytes / 4, pool_bytes / 32),
            buffers: pool.assured_budget(pool_bytes / 8, pool_bytes / 32),
            fills: pool.assured_budget(pool_bytes / 2, pool_bytes / 16),
            selections: pool.assured_budget(pool_bytes / 2, pool_bytes / 16),
            messages: AdmissionQueue::new(&pool, pool_bytes / 4),
            trees: AdmissionQueue::new(&pool, pool_bytes / 4),
            pool,
        }
    }
}

/// A budget for work whose size is known before it starts, and which can therefore wait its turn.
#[derive(Clone)]
pub struct AdmissionQueue {
    budget: Budget,
    bytes: usize,
    kibibytes: Arc<Semaphore>,
}

/// Room behind an [`AdmissionQueue`], until it is dropped.
pub struct Admission {
    // Dropped first, so that whoever is next finds the bytes free.
    _lease: Lease,
    turn: OwnedSemaphorePermit,
}

impl Admission {
    /// Whether others are waiting for room.
    pub fn is_wanted(&self) -> bool {
        // Whoever is first in line takes all that is free, until it has enough.
        self.turn.semaphore().available_permits() == 0
    }
}

impl AdmissionQueue {
    fn new(pool: &Memory, bytes: usize) -> AdmissionQueue {
        AdmissionQueue {
            budget: pool.assured_budget(bytes, bytes / 8),
            bytes,
            kibibytes: Arc::new(Semaphore::new(bytes >> 10)),
        }
    }

    /// The most bytes that can enter at once.
    pub fn capacity(&self) -> usize {
        self.bytes
    }

    /// Waits for room for `bytes`. Fails with `53200` if there never could be any, and with `57P03`
    /// if there has been none for long.
    pub async fn enter(&self, bytes: usize) -> Result<Admission> {
        let Some(kibibytes) = u32::try_from(bytes >> 10).ok().filter(|_| bytes <= self.bytes)
        else {
            let detail = format!(
                "The statement needs about {} MiB, which is more than this worker has for one.",
                bytes >> 20
            );
            return Err(Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .with_detail(detail)
                .with_hint("Send less at a time, or raise --memory."));
        };
        let admission = async {
            let turn = self.kibibytes.clone().acquire_many_owned(kibibytes).await;
            let mut lease = self.budget.lease();
            while lease.resize(bytes).is_err() {
                sleep(POLL).await;
            }
            Admission { _lease: lease, turn: turn.expect("the semaphore is never closed") }
        };
        timeout(PATIENCE, admission).await.map_err(|_| crowded())
    }
}
