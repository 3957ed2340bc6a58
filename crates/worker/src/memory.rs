//! How a worker's memory is divided.
//!
//! The stream's window and the cached plans have fixed shares. The rest is one pool, of which each
//! kind of work may lease a part. The parts add up to more than the whole, since they are seldom all
//! wanted at once, and the keys of views have whatever is not leased.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use weir_types::{Budget, Error, Lease, Memory, Result, SqlState};

/// How long a large message waits for its turn.
const PATIENCE: Duration = Duration::from_secs(30);

/// How long a write that found no room waits for others to end, and how often it looks.
const ROOM_PATIENCE: Duration = Duration::from_secs(1);
const ROOM_POLL: Duration = Duration::from_millis(5);

pub(crate) struct Shares {
    pub window_bytes: usize,
    pub script_bytes: usize,
    pub pool: Memory,
    /// For the rows of running statements and open transactions.
    pub statements: Budget,
    /// For the store's replies to upqueries.
    pub replies: Budget,
    /// For what whole views cannot evict. A view that outgrows it is computed on every read, which
    /// costs far more than the keys that it would displace, and a crash adds to each survivor's part.
    pub whole_views: Budget,
    /// For large messages from clients.
    pub messages: Turnstile,
    /// For what long statements are parsed into. It is entered after `messages`, never before.
    pub trees: Turnstile,
    /// Held by the one write that is being run again after it found no room in `statements`.
    second_try: Mutex<()>,
}

impl Shares {
    pub fn of(bytes: usize) -> Shares {
        let (window_bytes, script_bytes) = (bytes / 16, bytes / 32);
        let pool_bytes = bytes - window_bytes - script_bytes;
        let pool = Memory::new(pool_bytes);
        Shares {
            window_bytes,
            script_bytes,
            statements: pool.budget(pool_bytes / 2),
            replies: pool.budget(pool_bytes / 2),
            whole_views: pool.budget(pool_bytes / 2),
            messages: Turnstile::new(&pool, pool_bytes / 4),
            trees: Turnstile::new(&pool, pool_bytes / 4),
            second_try: Mutex::default(),
            pool,
        }
    }

    /// Whether statements have taken so little that one which finds no room has itself to blame.
    pub fn is_roomy(&self) -> bool {
        self.statements.available() >= self.statements.limit() / 4 * 3
    }

    /// Waits for the turn to run a write again, and then a while for room.
    pub async fn second_try(&self) -> MutexGuard<'_, ()> {
        let turn = self.second_try.lock().await;
        self.await_room().await;
        turn
    }

    pub async fn await_room(&self) {
        let deadline = Instant::now() + ROOM_PATIENCE;
        while !self.is_roomy() && Instant::now() < deadline {
            sleep(ROOM_POLL).await;
        }
    }
}

/// A budget for work whose size is known before it starts, and which can therefore wait its turn.
#[derive(Clone)]
pub struct Turnstile {
    budget: Budget,
    bytes: usize,
    kibibytes: Arc<Semaphore>,
}

/// Room behind a [`Turnstile`], until it is dropped.
pub struct Ticket {
    // Dropped first, so that whoever is next finds the bytes free.
    _lease: Lease,
    _turn: OwnedSemaphorePermit,
}

impl Turnstile {
    fn new(pool: &Memory, bytes: usize) -> Turnstile {
        Turnstile {
            budget: pool.budget(bytes),
            bytes,
            kibibytes: Arc::new(Semaphore::new(bytes >> 10)),
        }
    }

    /// Waits for room for `bytes`. Fails with `53200` if there never could be, or is not for long.
    pub async fn enter(&self, bytes: usize) -> Result<Ticket> {
        let refusal = |why: &str| {
            Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .with_detail(format!("The statement needs about {} MiB, {why}.", bytes >> 20))
                .with_hint("Send less at a time, or raise --memory.")
        };
        let kibibytes = u32::try_from(bytes >> 10).ok().filter(|_| bytes <= self.bytes);
        let kibibytes =
            kibibytes.ok_or_else(|| refusal("which is more than this worker has for one"))?;
        let turn = self.kibibytes.clone().acquire_many_owned(kibibytes);
        let turn = tokio::time::timeout(PATIENCE, turn).await;
        let turn = turn.map_err(|_| refusal("and others have had that for too long"))?;
        let mut lease = self.budget.lease();
        lease.resize(bytes)?;
        Ok(Ticket { _lease: lease, _turn: turn.expect("the semaphore is never closed") })
    }
}
