//! Bounds how many statements run at once, by the memory that they hold on no lease: their futures,
//! their trees and plans, and the first step of each lease.
//!
//! Up to an assured amount they just run. Beyond it they start in turn, while the process has room to
//! spare. A statement grows after it starts, so for a while its estimate is taken off that room too.
//!
//! One that waits also takes a place in a small reserve, if that comes first. Each [`Party`] has only a part
//! of it, so a role cannot stop the others, nor can statements stop a transaction that they are waiting for.
//! While the process is past its limit, only that reserve is left.
//!
//! A statement stays counted while it waits for a lock. But the lock's holder may be of its own party, so if it holds locks
//! itself, it [leaves the reserve](ReservedPlace::leave_to_wait).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use weir_plan::RoleId;
use weir_types::{Memory, Result};

use crate::activity::Activity;
use crate::grant::crowded;

/// How long a statement waits to start, and how often the first in line looks for room.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(2);
/// How long a statement takes to show in the size of the process.
const GROWING: Duration = Duration::from_secs(1);
/// While the log takes no entries, the commits that have got no place go on so far apart.
const LATE_COMMIT_SPACING: Duration = Duration::from_millis(250);
/// The reserve is one part in this many of what is assured, on top of that.
const RESERVE_SHARE: usize = 4;
/// So many parties can have their whole part of it at once.
const PARTIES: usize = 6;

/// The sessions of one role whose transactions have come equally far.
pub(crate) type Party = (RoleId, Progress);

/// How far a session's transaction has come. The further, the more others may be waiting for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    /// It has no snapshot and no lock.
    NotBegun,
    /// It has only read.
    HasRead,
    /// It holds writes, or locks that it has asked for.
    HasWritten,
}

/// A worker's running statements, and the line of those that have yet to start.
pub struct RunningStatements {
    pool: Memory,
    assured: usize,
    line: Semaphore,
    /// The line of commits that have got no place, and go on all the same.
    late_commits: Semaphore,
    /// The sum of their estimates.
    bytes: AtomicUsize,
    /// As much of that as is in the size of the process by now.
    grown: AtomicUsize,
    /// The least that it has been since `marked`.
    least: AtomicUsize,
    marked: Mutex<Instant>,
    /// What is free of the reserve, and of each party's part of it, in KiB.
    reserve: Arc<Semaphore>,
    parts: Mutex<BTreeMap<Party, Weak<Semaphore>>>,
}

/// One session's part of the [`RunningStatements`], until it is dropped.
pub struct RunningStatement {
    all: Arc<RunningStatements>,
    bytes: usize,
    reserved: Option<Arc<ReservedPlace>>,
}

/// A statement's place in the reserve.
pub struct ReservedPlace {
    pool: Memory,
    progress: Progress,
    permits: Mutex<Option<[OwnedSemaphorePermit; 2]>>,
}

impl ReservedPlace {
    /// To be called when its statement has waited a while for a lock. Another takes its place, and may come to wait too.
    /// So once the process is past its limit, the statement fails with `57P03` instead.
    pub(crate) fn leave_to_wait(&self) -> Result<()> {
        if self.progress == Progress::NotBegun {
            return Ok(());
        }
        let had_place = self.permits.lock().take().is_some();
        if had_place && self.pool.is_overdrawn() { Err(crowded()) } else { Ok(()) }
    }
}

impl RunningStatements {
    /// Statements of up to `assured` bytes in all run however large the process is.
    pub fn new(pool: &Memory, assured: usize) -> Arc<RunningStatements> {
        let (pool, line, marked) = (pool.clone(), Semaphore::new(1), Mutex::new(Instant::now()));
        let (bytes, grown, least, parts) = Default::default();
        let reserve = Arc::new(Semaphore::new((assured / RESERVE_SHARE) >> 10));
        Arc::new(RunningStatements {
            pool,
            assured,
            line,
            late_commits: Semaphore::new(1),
            bytes,
            grown,
            least,
            marked,
            reserve,
            parts,
        })
    }

    /// Counts a statement of `bytes`, if there is room and nobody is waiting for it.
    pub fn try_start(self: &Arc<Self>, bytes: usize) -> Option<RunningStatement> {
        (self.line.available_permits() > 0 && self.has_room(bytes)).then(|| self.count(bytes, None))
    }

    /// Waits for room for a statement of `bytes`. Fails with `57P03` if there has been none for long.
    pub async fn start(self: &Arc<Self>, bytes: usize, party: Party) -> Result<RunningStatement> {
        let turn = async {
            let _first = self.line.acquire().await;
            while !self.has_room(bytes) {
                sleep(POLL).await;
            }
            self.count(bytes, None)
        };
        let either = async {
            tokio::select! {
                biased;
                running = turn => running,
                reserved = self.enter_reserve(bytes, party) => self.count(bytes, Some(reserved)),
            }
        };
        timeout(PATIENCE, either).await.map_err(|_| crowded())
    }

    /// Holds back a commit that has got no place. Such commits go on one at a time, each when the log has taken another entry, as
    /// `next_entry` tells. So they cannot pile up while the log stalls, and none waits for a statement that is waiting for it.
    pub async fn pace_late_commit(&self, next_entry: impl Future) {
        let _first = self.late_commits.acquire().await;
        let _ = timeout(LATE_COMMIT_SPACING, next_entry).await;
    }

    async fn enter_reserve(&self, bytes: usize, party: Party) -> ReservedPlace {
        let part_kib = (self.assured / RESERVE_SHARE / PARTIES) >> 10;
        let part = {
            let mut parts = self.parts.lock();
            parts.get(&party).and_then(Weak::upgrade).unwrap_or_else(|| {
                let part = Arc::new(Semaphore::new(part_kib));
                parts.retain(|_, other| other.strong_count() > 0);
                parts.insert(party, Arc::downgrade(&part));
                part
            })
        };
        let kib = (bytes >> 10).min(part_kib) as u32;
        let of_part = part.acquire_many_owned(kib).await;
        let of_all = self.reserve.clone().acquire_many_owned(kib).await;
        let permits =
            [of_part, of_all].map(|place| place.expect("the semaphores are never closed"));
        ReservedPlace { pool: self.pool.clone(), progress: party.1, permits: Some(permits).into() }
    }

    fn count(self: &Arc<Self>, bytes: usize, reserved: Option<ReservedPlace>) -> RunningStatement {
        self.bytes.fetch_add(bytes, Relaxed);
        RunningStatement { all: self.clone(), bytes, reserved: reserved.map(Arc::new) }
    }

    fn has_room(&self, bytes: usize) -> bool {
        let running = self.bytes.load(Relaxed);
        if self.pool.is_overdrawn() {
            return false;
        } else if running + bytes <= self.assured {
            return true;
        }
        let mut marked = self.marked.lock();
        if marked.elapsed() >= GROWING {
            self.grown.store(self.least.swap(running, Relaxed), Relaxed);
            *marked = Instant::now();
        }
        running.saturating_sub(self.grown.load(Relaxed)) + bytes <= self.pool.spare()
    }
}

impl RunningStatement {
    /// Lets the waits of the session with this `activity` find its place in the reserve, if it has one.
    pub fn belongs_to(&self, activity: &Activity) {
        self.reserved.iter().for_each(|place| activity.set_reserved_place(Arc::downgrade(place)));
    }

    /// Whether it is counted at `bytes` or more.
    pub fn covers(&self, bytes: usize) -> bool {
        self.bytes >= bytes
    }
}

impl Drop for RunningStatement {
    fn drop(&mut self) {
        let left = self.all.bytes.fetch_sub(self.bytes, Relaxed) - self.bytes;
        for level in [&self.all.grown, &self.all.least] {
            if level.load(Relaxed) > left {
                level.fetch_min(left, Relaxed);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_what_is_assured_statements_start_as_the_process_has_room() {
    const MIB: usize = 1 << 20;
    let pool = Memory::new(64 * MIB);
    let measure = |mebibytes: isize| {
        pool.observe(weir_types::Headroom {
            for_process: 0,
            ..weir_types::Headroom::of(mebibytes << 20)
        });
    };
    let all = RunningStatements::new(&pool, 4 * MIB);
    let burst = || Vec::from_iter(std::iter::from_fn(|| all.try_start(MIB)));
    let party = (RoleId::PUBLIC, Progress::NotBegun);
    let _no_reserve = all.reserve.try_acquire_many(all.reserve.available_permits() as u32).unwrap();
    measure(-5);
    assert_eq!(burst().len(), 4);

    // None of these has grown yet, so the same room is not given out again.
    measure(10);
    let mut running = burst();
    measure(10);
    assert_eq!((running.len(), burst().len()), (10, 0));
    // They turn out to have taken less than was thought.
    measure(3);
    running.push(all.start(MIB, party).await.unwrap());
    running.extend(burst());
    assert_eq!(running.len(), 13);

    measure(0);
    assert_eq!(all.start(MIB, party).await.err(), Some(crowded()));
    let mut next = Box::pin(all.start(MIB, party));
    assert!(futures::poll!(&mut next).is_pending());
    running.clear();
    assert!(all.try_start(MIB).is_none() && next.await.is_ok());
    // Those that have ended say nothing of those that come next.
    measure(6);
    assert_eq!(burst().len(), 6);
}

#[tokio::test(start_paused = true)]
async fn each_party_has_a_part_of_the_reserve_until_that_is_used_up() {
    const MIB: usize = 1 << 20;
    let all = RunningStatements::new(&Memory::new(0), 24 * MIB);
    let _full = all.try_start(24 * MIB).unwrap();
    let start = |role| all.start(MIB, (RoleId(role), Progress::NotBegun));
    let mut running = Vec::new();
    for role in 0..PARTIES as u32 {
        running.push(start(role).await.unwrap());
        assert_eq!(start(role).await.err(), Some(crowded()));
    }
    assert_eq!(start(99).await.err(), Some(crowded()));
    running.clear();
    assert!(start(99).await.is_ok() && start(0).await.is_ok());
    assert_eq!((all.bytes.load(Relaxed), all.parts.lock().len()), (24 * MIB, 1));
}

#[tokio::test(start_paused = true)]
async fn a_process_that_is_past_its_limit_starts_only_the_statements_of_the_reserve() {
    const MIB: usize = 1 << 20;
    let pool = Memory::new(64 * MIB);
    let all = RunningStatements::new(&pool, 24 * MIB);
    let start = || all.start(MIB, (RoleId::PUBLIC, Progress::NotBegun));
    pool.observe(weir_types::Headroom::of(-1));
    let _first = start().await.unwrap();
    assert_eq!(start().await.err(), Some(crowded()));
    pool.observe(weir_types::Headroom::of(0));
    assert!(all.try_start(MIB).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_holder_of_locks_that_waits_for_another_leaves_the_reserve_to_that_one() {
    const MIB: usize = 1 << 20;
    let pool = Memory::new(0);
    let all = RunningStatements::new(&pool, 24 * MIB);
    let _full = all.try_start(24 * MIB).unwrap();
    let wait = async |progress| {
        let (running, guard) =
            (all.start(MIB, (RoleId(1), progress)).await?, crate::interrupt::Guard::default());
        running.belongs_to(&guard.activity);
        let lock = sleep(Duration::from_secs(1));
        guard.wait(Instant::now(), futures::FutureExt::map(lock, Ok)).await.map(|()| running)
    };
    let _first = wait(Progress::NotBegun).await.unwrap();
    assert_eq!(wait(Progress::NotBegun).await.err(), Some(crowded()));
    let _holders =
        [wait(Progress::HasWritten).await.unwrap(), wait(Progress::HasWritten).await.unwrap()];
    assert_eq!(all.bytes.load(Relaxed), 27 * MIB);
    pool.observe(weir_types::Headroom::of(-1));
    assert_eq!(wait(Progress::HasWritten).await.err(), Some(crowded()));
}
