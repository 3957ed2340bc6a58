//! A node's memory: one pool, in which caches have whatever nothing else needs.
//!
//! What cannot be given up, such as the rows of a running sort, is on a [`Lease`]. Leases of a kind
//! share a [`Budget`], so that no kind starves another, and one that does not fit fails with `53200`.
//! A [`Cache`] asks for nothing: it is told how much room is left, and is woken when that shrinks.
//!
//! Leases are estimates, and much is on none. Whoever can measure the process reports the
//! [`Headroom`] that it really has, and the caches make up the difference.

mod account;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};

use self::account::Tab;
pub use self::account::{Account, Shortfall};
use crate::{Error, Result, Row, SqlState};

/// Caches keep one part in this many though the process is too large, so that a burst spares their hottest keys.
/// They slowly give that up while leases are refused: a few scattered keys keep many of the allocator's pages.
const CACHE_FLOOR_SHARE: usize = 8;
/// They keep one part in this many whatever happens.
const LEAST_CACHE_SHARE: usize = 64;
/// Each measurement moves their floor by one part in this many. At a hundred a second, it is gone in about 20 s.
const CACHE_FLOOR_STEP_SHARE: usize = 1 << 14;
/// Leases can have one part in this many though the process is too large, unless that would take it to its limit.
const LEASE_FLOOR_SHARE: usize = 4;

/// How many bytes a process can still grow by or, if negative, should shrink by.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    /// Before caches must stop growing. What they evict leaves gaps that only they can use again, so they
    /// must not take what something else will soon want back.
    pub for_growth: isize,
    /// Before caches must make room.
    pub for_caches: isize,
    /// Before leases must be refused and the caches' floor sinks, because that was not enough or not quick enough.
    pub for_leases: isize,
    /// Before leases lose their floor too, and only what is [assured](Memory::assured_budget) is granted.
    pub for_floor: isize,
    /// Before the process passes its limit, and the pool is [overdrawn](Memory::is_overdrawn).
    pub for_process: isize,
}

/// The pool. Clones share everything.
#[derive(Clone)]
pub struct Memory(Arc<Pool>);

#[derive(Default)]
struct Pool {
    capacity: usize,
    leased: AtomicUsize,
    /// What leases may grow to. Less than the capacity only while the process is near its limit.
    ceiling: AtomicUsize,
    /// What the process could last grow by, before leases are refused.
    spare: AtomicUsize,
    is_overdrawn: AtomicBool,
    cached: AtomicUsize,
    /// What the process was last seen to use that neither of those accounts for.
    unaccounted: AtomicUsize,
    /// What caches and leases could have had when there was last room for growth.
    most_cached: AtomicUsize,
    /// What caches may have, whatever else is wanted.
    cache_floor: AtomicUsize,
    /// The sum of the caches' parts.
    cache_parts: AtomicUsize,
    caches: RwLock<Vec<Box<dyn Fn() + Send + Sync>>>,
}

impl Memory {
    /// A pool of `bytes`.
    pub fn new(bytes: usize) -> Memory {
        let [ceiling, spare, most_cached] = [bytes; 3].map(AtomicUsize::new);
        let cache_floor = AtomicUsize::new(bytes / CACHE_FLOOR_SHARE);
        let pool =
            Pool { capacity: bytes, ceiling, spare, most_cached, cache_floor, ..Pool::default() };
        Memory(Arc::new(pool))
    }

    /// Lets leases of some kind take up to `bytes` between them.
    pub fn budget(&self, bytes: usize) -> Budget {
        self.assured_budget(bytes, 0)
    }

    /// Like [`budget`](Self::budget), but its first `assured` bytes are granted however full the
    /// pool is, so that other kinds can slow this one down and never stop it.
    pub fn assured_budget(&self, bytes: usize, assured: usize) -> Budget {
        let (memory, free, leased) = (self.clone(), bytes.into(), 0.into());
        let allowance = Arc::new(Allowance { memory, limit: bytes, assured, free, leased });
        Budget { allowance, tab: None }
    }

    /// Adds a cache, for good, which is sure of so many `parts` of the room for caches. `wake` is called, on any thread, when it should look at its room.
    pub fn cache(&self, parts: usize, wake: impl Fn() + Send + Sync + 'static) -> Cache {
        self.0.caches.write().expect("no panic").push(Box::new(wake));
        self.0.cache_parts.fetch_add(parts, Relaxed);
        Cache { memory: self.clone(), parts, bytes: 0 }
    }

    /// Takes in a measurement of the process.
    pub fn observe(&self, headroom: Headroom) {
        let Pool { capacity, leased, cached, unaccounted, ceiling, most_cached, .. } = &*self.0;
        let leases_with = |room| leased.load(Relaxed).saturating_add_signed(room);
        let floor = leases_with(headroom.for_floor).min(capacity / LEASE_FLOOR_SHARE);
        ceiling.store(leases_with(headroom.for_leases).clamp(floor, *capacity), Relaxed);
        self.0.spare.store(usize::try_from(headroom.for_leases).unwrap_or(0), Relaxed);
        self.0.is_overdrawn.store(headroom.for_process < 0, Relaxed);
        let step = headroom.for_leases.signum() * (capacity / CACHE_FLOOR_STEP_SHARE) as isize;
        let spared = self.0.cache_floor.load(Relaxed).saturating_add_signed(step);
        let spared = spared.clamp(capacity / LEAST_CACHE_SHARE, capacity / CACHE_FLOOR_SHARE);
        self.0.cache_floor.store(spared, Relaxed);
        let used = leased.load(Relaxed) + cached.load(Relaxed);
        if let Ok(growth) = usize::try_from(headroom.for_growth) {
            most_cached.store(used + growth, Relaxed);
        }
        let affordable = used.saturating_add_signed(headroom.for_caches);
        unaccounted.store(capacity.saturating_sub(affordable), Relaxed);
        self.wake_caches_if_crowded();
    }

    /// The bytes on lease.
    pub fn leased(&self) -> usize {
        self.0.leased.load(Relaxed)
    }

    /// The bytes that the process could grow by when it was last measured, before leases are refused.
    pub fn spare(&self) -> usize {
        self.0.spare.load(Relaxed)
    }

    /// Whether the process was past its limit when it was last measured. Something has then grown on no lease, so refusing
    /// leases will not help. All work is to be cut to the least that still makes progress.
    pub fn is_overdrawn(&self) -> bool {
        self.0.is_overdrawn.load(Relaxed)
    }

    fn room_for_caches(&self) -> usize {
        let taken = self.leased() + self.0.unaccounted.load(Relaxed);
        let room = self.0.capacity.saturating_sub(taken).min(self.0.most_cached.load(Relaxed));
        room.max(self.0.cache_floor.load(Relaxed))
    }

    fn wake_caches_if_crowded(&self) {
        if self.0.cached.load(Relaxed) > self.room_for_caches() {
            self.0.caches.read().expect("no panic").iter().for_each(|wake| wake());
        }
    }
}

/// State that can be dropped at any time.
pub struct Cache {
    memory: Memory,
    parts: usize,
    bytes: usize,
}

impl Cache {
    /// How much it may hold now: its own parts, or else all that the others do not hold.
    pub fn room(&self) -> usize {
        let (all, Pool { cached, cache_parts, .. }) =
            (self.memory.room_for_caches(), &*self.memory.0);
        let others = cached.load(Relaxed).saturating_sub(self.bytes);
        (all / cache_parts.load(Relaxed) * self.parts).max(all.saturating_sub(others))
    }

    /// Says how much it holds.
    pub fn report(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.memory.0.cached.fetch_add(change, Relaxed);
    }
}

/// What leases of one kind may take of a [`Memory`]. Clones draw on the same allowance.
#[derive(Clone)]
pub struct Budget {
    allowance: Arc<Allowance>,
    /// That of the [`Account`] which its leases are charged to.
    tab: Option<Arc<Mutex<Tab>>>,
}

struct Allowance {
    memory: Memory,
    limit: usize,
    assured: usize,
    /// What is neither leased nor reserved.
    free: AtomicUsize,
    leased: AtomicUsize,
}

impl Allowance {
    /// Leases `bytes`, of which all but `unreserved` have been taken from `free` already.
    fn take(&self, bytes: usize, unreserved: usize) -> Result<()> {
        let Allowance { memory, free, leased, assured, .. } = self;
        free.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(unreserved))
            .map_err(|_| exhausted())?;
        let is_assured = leased.fetch_add(bytes, Relaxed) + bytes <= *assured;
        let in_pool = memory.0.leased.fetch_add(bytes, Relaxed) + bytes;
        if !is_assured && in_pool > memory.0.ceiling.load(Relaxed) {
            self.give_back(bytes, unreserved);
            return Err(exhausted());
        }
        memory.wake_caches_if_crowded();
        Ok(())
    }

    fn give_back(&self, bytes: usize, unreserved: usize) {
        self.free.fetch_add(unreserved, Relaxed);
        self.leased.fetch_sub(bytes, Relaxed);
        self.memory.0.leased.fetch_sub(bytes, Relaxed);
    }
}

impl Budget {
    /// All of a pool of `bytes`.
    pub fn new(bytes: usize) -> Budget {
        Memory::new(bytes).budget(bytes)
    }

    /// The pool that it is a part of.
    pub fn pool(&self) -> &Memory {
        &self.allowance.memory
    }

    /// The most that its leases can ever take.
    pub fn limit(&self) -> usize {
        self.allowance.limit
    }

    /// The bytes that its leases have.
    pub fn leased(&self) -> usize {
        self.allowance.leased.load(Relaxed)
    }

    /// The bytes that anyone could lease at this moment.
    pub fn available(&self) -> usize {
        let Allowance { memory, free, assured, .. } = &*self.allowance;
        let in_pool = memory.0.ceiling.load(Relaxed).saturating_sub(memory.leased());
        free.load(Relaxed).min(in_pool.max(assured.saturating_sub(self.leased())))
    }

    /// A share of it, empty at first.
    pub fn lease(&self) -> Lease {
        Lease { budget: self.clone(), used: 0, taken: 0 }
    }

    /// A share of exactly `bytes`, for things that are too many for their first step to be free.
    pub fn charge(&self, bytes: usize) -> Result<Lease> {
        self.take(bytes)?;
        Ok(Lease { budget: self.clone(), used: bytes, taken: bytes })
    }

    fn take(&self, bytes: usize) -> Result<()> {
        match &self.tab {
            Some(tab) => tab.lock().expect("no panic").take(&self.allowance, bytes),
            None => self.allowance.take(bytes, bytes),
        }
    }

    fn give_back(&self, bytes: usize) {
        match &self.tab {
            Some(tab) => tab.lock().expect("no panic").give_back(&self.allowance, bytes),
            None => self.allowance.give_back(bytes, bytes),
        }
    }
}

fn exhausted() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail("The statement holds more rows than this worker has room for.")
        .with_hint("Work on fewer rows at a time, or raise --memory.")
}

const CROWDED_OUT: &str = "Other work holds the memory that this needs.";

impl Error {
    /// A lack of memory that is not the statement's own, and that will pass. The statement is to wait and run again.
    pub fn crowded_out() -> Error {
        Error::new(SqlState::OUT_OF_MEMORY, "out of memory").with_detail(CROWDED_OUT)
    }

    /// Whether it is [that](Self::crowded_out).
    pub fn is_crowded_out(&self) -> bool {
        self.code == SqlState::OUT_OF_MEMORY && self.detail.as_deref() == Some(CROWDED_OUT)
    }
}

impl Headroom {
    /// The same number of `bytes` for everything.
    pub fn of(bytes: isize) -> Headroom {
        let [for_growth, for_caches, for_leases, for_floor, for_process] = [bytes; 5];
        Headroom { for_growth, for_caches, for_leases, for_floor, for_process }
    }
}

/// One holder's share of a [`Budget`], which goes back when it is dropped.
pub struct Lease {
    budget: Budget,
    used: usize,
    taken: usize,
}

impl Lease {
    /// The pool is drawn on in steps of this size. The first is free, so that small statements
    /// neither contend for the pool nor fail while a large one has emptied it.
    const STEP: usize = 16 << 10;

    /// Makes it cover `bytes` in all, if the budget has them.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let wanted = bytes / Self::STEP * Self::STEP;
        if wanted > self.taken {
            self.budget.take(wanted - self.taken)?;
        } else if wanted < self.taken {
            self.budget.give_back(self.taken - wanted);
        }
        (self.used, self.taken) = (bytes, wanted);
        Ok(())
    }

    /// Takes `bytes` more, if the budget has them.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.resize(self.used + bytes)
    }

    /// Takes enough more for `rows`.
    pub fn hold(&mut self, rows: &[Row]) -> Result<()> {
        self.grow(Self::weight(rows))
    }

    /// The bytes that it takes to [hold](Self::hold) `rows`. Each pointer counts twice, for the slack of whatever collection it is in.
    pub fn weight(rows: &[Row]) -> usize {
        rows.iter().map(|row| 2 * size_of::<Row>() + row.heap_size()).sum()
    }

    /// The most that it could ever cover.
    pub fn limit(&self) -> usize {
        self.budget.limit()
    }

    /// The bytes that it covers.
    pub fn used(&self) -> usize {
        self.used
    }

    /// Makes room for other rows in place of these.
    pub fn release(&mut self, rows: &[Row]) {
        self.used -= Self::weight(rows);
    }

    /// Keeps the lease for as long as the rows that it covers are being read.
    pub fn guard<T>(self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        items.inspect(move |_| {
            let _captured = &self;
        })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.taken > 0 {
            self.budget.give_back(self.taken);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn headroom(mebibytes: [isize; 3]) -> Headroom {
        let [for_growth, for_caches, for_leases] = mebibytes.map(|count| count << 20);
        Headroom {
            for_growth,
            for_caches,
            for_leases,
            for_floor: isize::MAX,
            for_process: isize::MAX,
        }
    }

    /// The process's size is the most that the cache has ever held, and what an engine has at the moment.
    #[test]
    fn a_cache_keeps_its_size_beside_an_engine_whose_buffers_come_and_go() {
        let memory = Memory::new(100 * MIB);
        let (mut cache, mut peak, mut sizes) = (memory.cache(1, || {}), 0, Vec::new());
        for engine in [0, 0, 4, 8, 8, 8, 0, 4, 8, 8] {
            let left = 80 - engine - peak;
            memory.observe(headroom([left - 10, left, left]));
            sizes.push(cache.room() / MIB);
            cache.report(cache.room());
            peak = peak.max((cache.room() / MIB) as isize);
        }
        assert_eq!(sizes, [70; 10]);
    }

    #[test]
    fn a_cache_yields_to_leases_and_to_what_is_measured_but_keeps_a_floor() {
        let (memory, wakes) = (Memory::new(64 * MIB), Arc::new(AtomicUsize::new(0)));
        let counter = wakes.clone();
        let mut cache = memory.cache(1, move || _ = counter.fetch_add(1, Relaxed));
        cache.report(60 * MIB);
        let mut lease = memory.budget(32 * MIB).lease();
        lease.grow(4 * MIB).unwrap();
        assert_eq!((cache.room(), wakes.load(Relaxed)), (60 * MIB, 0));
        lease.grow(16 * MIB).unwrap();
        assert_eq!((cache.room(), wakes.load(Relaxed)), (44 * MIB, 1));

        cache.report(44 * MIB);
        memory.observe(headroom([-20, -10, 1]));
        assert_eq!((cache.room(), wakes.load(Relaxed)), (34 * MIB, 2));
        assert!(lease.grow(2 * MIB).is_err());
        drop(lease);
        assert_eq!(cache.room(), 54 * MIB);
        memory.observe(headroom([-110, -100, 0]));
        assert_eq!(cache.room(), 8 * MIB);
    }

    /// The process stays too large though the cache shrinks, as when the allocator's pages are half empty.
    #[test]
    fn a_cache_loses_its_floor_to_a_lasting_excess_but_not_to_a_burst() {
        let memory = Memory::new(64 * MIB);
        let cache = memory.cache(1, || {});
        for (left, looks, kept_kib) in
            [(1, 100, 8192), (-9, 50, 7992), (-1, 2000, 1024), (1, 256, 2048), (1, 2000, 8192)]
        {
            (0..looks).for_each(|_| memory.observe(headroom([left - 28, left - 12, left])));
            assert_eq!(cache.room(), kept_kib << 10);
        }
    }

    #[test]
    fn what_is_assured_is_granted_though_other_kinds_have_filled_the_pool() {
        let memory = Memory::new(16 * MIB);
        let _others = memory.budget(8 * MIB).charge(8 * MIB).unwrap();
        memory.observe(headroom([-10, 0, 0]));
        let budget = memory.assured_budget(8 * MIB, 2 * MIB);
        assert_eq!(budget.available(), 2 * MIB);
        let mut lease = budget.lease();
        lease.grow(2 * MIB).unwrap();
        assert!(lease.grow(MIB).is_err());
    }

    #[test]
    fn leases_have_only_as_much_of_their_floor_as_the_process_has_left() {
        let memory = Memory::new(64 * MIB);
        let budget = memory.assured_budget(32 * MIB, 2 * MIB);
        for (left, granted) in [(20, 16), (5, 5), (-3, 2)] {
            memory.observe(Headroom { for_floor: left << 20, ..headroom([-30, -20, -10]) });
            assert_eq!(budget.available(), granted * MIB);
        }
    }

    #[test]
    fn a_lease_must_fit_both_its_budget_and_the_pool() {
        let memory = Memory::new(10 * MIB);
        let [mut first, mut second] = [0; 2].map(|_| memory.budget(6 * MIB).lease());
        assert!(first.resize(7 * MIB).is_err());
        first.resize(6 * MIB).unwrap();
        assert!(second.resize(5 * MIB).is_err());
        first.resize(4 * MIB).unwrap();
        second.resize(6 * MIB).unwrap();
        assert_eq!(memory.leased(), 10 * MIB);
    }
}
