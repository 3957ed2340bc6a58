//! How a worker's memory is divided.
//!
//! The stream's window and the cached plans have fixed shares. The rest is one pool, of which each
//! kind of work may lease a part. The parts add up to more than the whole, since they are seldom all
//! wanted at once, and the caches of views have whatever is not leased.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use weir_types::{Budget, Error, Lease, Memory, Result, SqlState};

use crate::grant::{MemoryGrants, crowded};
use crate::outcome::QUEUED_ROW_BYTES;
use crate::running::RunningStatements;

/// How long a large message, or a large reply, waits for its turn.
const PATIENCE: Duration = Duration::from_secs(30);
/// How often it then looks whether the process has shrunk enough.
const POLL: Duration = Duration::from_millis(10);

/// Only a simulated worker is so small that this is more than its share.
const MIN_SESSION_BYTES: usize = 8 << 20;
/// Likewise for running statements. It is enough for about 250 short ones.
const MIN_RUNNING_BYTES: usize = 24 << 20;
/// The largest answer that is cached, which must get its turn however full the pool is.
const LARGEST_ANSWER_BYTES: usize = weir_views::MAX_ANSWER_BYTES;

/// An answer of up to this size is short.
const SHORT_ANSWER_BYTES: usize = 128 << 10;
/// Likewise for a row.
const SHORT_ROW_BYTES: usize = 64 << 10;

/// How a worker's memory is divided.
pub struct Shares {
    pub(crate) window_bytes: usize,
    pub(crate) script_bytes: usize,
    pub(crate) pool: Memory,
    /// For the rows of running statements and open transactions.
    pub statements: MemoryGrants,
    /// For all else that a running statement holds. It is entered after `messages`, and before all the rest.
    pub running: Arc<RunningStatements>,
    /// For the checks and builds of migrations. Commits that wait for those may have filled `statements`.
    pub migrations: MemoryGrants,
    /// For connections and their prepared statements.
    pub sessions: Budget,
    /// For the unnamed statements of idle connections, apart from the large ones.
    pub small_unnamed_statements: Budget,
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
    /// For cached answers while they are being sent. The cache may let go of one meanwhile.
    pub answers: AdmissionQueue,
    /// Likewise for short ones, which must not wait behind a few slow readers of long ones.
    pub short_answers: AdmissionQueue,
    /// For long rows, from when they are encoded until they have been sent. It is entered after those two.
    pub replies: AdmissionQueue,
    /// Likewise for shorter ones, which must not wait behind a few slow readers of the longest.
    pub short_replies: AdmissionQueue,
    /// For reads that a pipeline has started before their turn, and their answers.
    pub reads_ahead: Budget,
}

impl Shares {
    pub(crate) fn of(bytes: usize) -> Shares {
        let (window_bytes, script_bytes) = (bytes / 16, bytes / 32);
        let pool_bytes = bytes - window_bytes - script_bytes;
        let pool = Memory::new(pool_bytes);
        let session_bytes = (pool_bytes / 4).max(MIN_SESSION_BYTES);
        Shares {
            window_bytes,
            script_bytes,
            statements: MemoryGrants::new(pool.assured_budget(pool_bytes / 2, pool_bytes / 8)),
            running: RunningStatements::new(&pool, (pool_bytes / 4).max(MIN_RUNNING_BYTES)),
            migrations: MemoryGrants::new(pool.assured_budget(pool_bytes / 2, pool_bytes / 16)),
            sessions: pool.assured_budget(session_bytes, session_bytes),
            small_unnamed_statements: pool.assured_budget(session_bytes, session_bytes / 4),
            unnamed_statements: pool.assured_budget(pool_bytes / 4, pool_bytes / 32),
            buffers: pool.assured_budget(pool_bytes / 8, pool_bytes / 32),
            fills: pool.assured_budget(pool_bytes / 2, pool_bytes / 16),
            selections: pool.assured_budget(pool_bytes / 2, pool_bytes / 16),
            messages: AdmissionQueue::new(&pool, pool_bytes / 4, 0),
            trees: AdmissionQueue::new(&pool, pool_bytes / 4, 0),
            answers: AdmissionQueue::new(&pool, pool_bytes / 4, LARGEST_ANSWER_BYTES),
            short_answers: AdmissionQueue::new(&pool, pool_bytes / 8, SHORT_ANSWER_BYTES),
            replies: AdmissionQueue::new(&pool, pool_bytes / 8, QUEUED_ROW_BYTES),
            short_replies: AdmissionQueue::new(&pool, pool_bytes / 16, SHORT_ROW_BYTES),
            reads_ahead: pool.assured_budget(pool_bytes / 8, pool_bytes / 64),
            pool,
        }
    }

    /// Where a cached answer of `bytes` gets its room.
    pub fn queue_for_answer(&self, bytes: usize) -> &AdmissionQueue {
        if bytes <= SHORT_ANSWER_BYTES { &self.short_answers } else { &self.answers }
    }

    /// Likewise for a row.
    pub fn queue_for_row(&self, bytes: usize) -> &AdmissionQueue {
        if bytes <= SHORT_ROW_BYTES { &self.short_replies } else { &self.replies }
    }
}

/// A budget for work whose size is known before it starts, and which can therefore wait its turn.
#[derive(Clone)]
pub struct AdmissionQueue {
    budget: Budget,
    bytes: usize,
    kibibytes: Arc<Semaphore>,
    /// Each that has had its turn, and waits for the process to shrink, has a clone.
    starved: Arc<()>,
}

/// Room behind an [`AdmissionQueue`], until it is dropped.
pub struct Admission {
    // Dropped first, so that whoever is next finds the bytes free.
    lease: Lease,
    turn: OwnedSemaphorePermit,
    starved: Weak<()>,
}

impl Admission {
    /// How much room it is.
    pub fn bytes(&self) -> usize {
        self.lease.used()
    }

    /// Whether others are waiting for room.
    pub fn is_wanted(&self) -> bool {
        // Whoever is first in line takes all that is free, until it has enough.
        self.turn.semaphore().available_permits() == 0 || self.starved.strong_count() > 1
    }
}

impl AdmissionQueue {
    /// A queue for `bytes` of `pool`, in which something of `assured` bytes waits only for those before it.
    pub fn new(pool: &Memory, bytes: usize, assured: usize) -> AdmissionQueue {
        let bytes = bytes.max(assured);
        AdmissionQueue {
            budget: pool.assured_budget(bytes, assured.max(bytes / 8)),
            bytes,
            kibibytes: Arc::new(Semaphore::new(bytes >> 10)),
            starved: Arc::default(),
        }
    }

    /// The most bytes that can enter at once.
    pub fn capacity(&self) -> usize {
        self.bytes
    }

    /// Room for `bytes`, if that is free and nobody is waiting for it.
    pub fn try_enter(&self, bytes: usize) -> Option<Admission> {
        let kibibytes = u32::try_from(bytes >> 10).ok()?;
        let turn = self.kibibytes.clone().try_acquire_many_owned(kibibytes).ok()?;
        let lease = self.budget.charge(bytes).ok()?;
        Some(Admission { lease, turn, starved: Arc::downgrade(&self.starved) })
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
                let _counted = self.starved.clone();
                sleep(POLL).await;
            }
            let turn = turn.expect("the semaphore is never closed");
            Admission { lease, turn, starved: Arc::downgrade(&self.starved) }
        };
        timeout(PATIENCE, admission).await.map_err(|_| crowded())
    }
}

#[tokio::test(start_paused = true)]
async fn room_is_wanted_by_one_who_has_its_turn_but_finds_the_pool_full() {
    const MIB: usize = 1 << 20;
    let pool = Memory::new(16 * MIB);
    let queue = AdmissionQueue::new(&pool, 8 * MIB, MIB);
    let _others = pool.budget(16 * MIB).charge(16 * MIB).unwrap();
    let held = queue.try_enter(MIB).expect("so much is assured");
    assert!(queue.try_enter(MIB).is_none() && !held.is_wanted());
    let mut next = Box::pin(queue.enter(MIB));
    assert!(futures::poll!(&mut next).is_pending() && held.is_wanted());
    drop(held);
    assert!(!next.await.unwrap().is_wanted());
}
