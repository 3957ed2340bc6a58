//! Locks the rows and keys of a statement that has run.
//!
//! The leader's memory is bounded, so a transaction can lock only so many rows of a table. Beyond that, it locks the table.
//! New keys and their parents have a far higher limit, since a load must not stop a table's other writers. Beyond that they
//! go without locks, and only the commit checks them. `READ COMMITTED` must not fail for that, so it locks the table unless
//! that would be a deadlock.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use weir_log::locks::{Acquire, Lock, OnConflict, Outcome, Purpose, Resource};
use weir_plan::{Catalog, KeyLock, KeyLockKind, LockStrength, Read};
use weir_types::{Error, HashMap, Position, Result, SqlState, TableId};

use super::{Locker, State, Withdrawal};
use crate::interrupt::Guard;

const MAX_KEY_LOCKS: usize = 32 << 10;
const MAX_NEW_KEY_LOCKS: usize = 256 << 10;
/// More are asked for in several requests, so that the leader's other work goes on between them.
const MAX_LOCKS_AT_ONCE: usize = 16 << 10;
/// Beside a large statement's many, a table keeps its key locks if they are this few.
const FEW_KEY_LOCKS: usize = 16;

/// What a statement has turned out to need.
pub struct RowRequest<'a> {
    /// The locks in their order, perhaps with repeats, and with some that are held already.
    pub wanted: &'a [KeyLock],
    /// Whether it fails if one is taken.
    pub nowait: bool,
    /// Where it ran, and the catalog there.
    pub snapshot: (Position, &'a Catalog),
    /// What else it read, and must be run again for.
    pub reads: &'a [Read],
    /// Whether to ask about those even if no lock is missing.
    pub insists: bool,
    /// Whether its transaction may fail at the commit for a new key that has no lock.
    pub may_conflict: bool,
}

/// What it learns with its locks.
pub struct RowsLocked {
    /// If it must be run again, the earliest snapshot for that.
    pub changed: Option<Position>,
    /// What must stay as it is until the commit.
    pub reads: Vec<Read>,
}

/// The locks that a request lacks.
#[derive(Default)]
struct Missing {
    /// Each with what it stands for.
    locks: Vec<(Lock, Option<Read>)>,
    /// What all its locks stand for, those that are held included.
    reads: Vec<Read>,
    tables: BTreeMap<TableId, Share>,
}

/// The part of those that is in one table.
#[derive(Default)]
struct Share {
    keys: usize,
    strongest: Option<LockStrength>,
    has_rows: bool,
    is_too_large: bool,
}

impl State {
    fn covers(&self, lock: &Lock) -> bool {
        let mut resources = [lock.resource].into_iter().chain(lock.resource.parent());
        resources.any(|resource| {
            let mut stronger = LockStrength::ALL[lock.strength as usize..].iter();
            stronger.any(|&strength| self.held.contains_key(&Lock { resource, strength, ..*lock }))
        })
    }

    /// What is missing for `wanted`, with at most `most` keys of a table. Unless it `escalates_keys`, it locks a whole
    /// table only for the sake of rows.
    fn missing(&self, wanted: &[KeyLock], most: usize, escalates_keys: bool) -> Missing {
        let (mut missing, mut places) = (Missing::default(), HashMap::<Resource, usize>::default());
        let mut locks = Vec::<(&KeyLock, Lock)>::new();
        for key in wanted {
            let lock = Lock::of_key(key, Purpose::Transaction);
            if self.covers(&lock) {
                continue;
            }
            let share = missing.tables.entry(key.index.table).or_default();
            share.strongest = share.strongest.max(Some(lock.strength));
            share.has_rows |= key.kind == KeyLockKind::Row;
            match places.entry(lock.resource) {
                Entry::Occupied(place) => {
                    let first = &mut locks[*place.get()];
                    if first.1.strength < lock.strength {
                        *first = (key, lock);
                    }
                }
                Entry::Vacant(place) => {
                    place.insert(locks.len());
                    locks.push((key, lock));
                    share.keys += usize::from(key.kind != KeyLockKind::Vacancy);
                }
            }
        }
        for (table, share) in &mut missing.tables {
            let held = self.keys_held.get(table).copied().unwrap_or(0);
            let limit = if share.has_rows && share.keys > FEW_KEY_LOCKS {
                MAX_KEY_LOCKS
            } else {
                MAX_NEW_KEY_LOCKS
            };
            share.is_too_large = most == 0 || share.keys > most || held + share.keys > limit;
        }
        for (key, lock) in locks {
            let table = key.index.table;
            let share = missing.tables.get_mut(&table).expect("it was counted");
            if !share.is_too_large {
                missing.locks.push((lock, key.read()));
            } else if let Some(strength) = share.strongest.take()
                && (share.has_rows || escalates_keys)
            {
                let lock = Lock { resource: Resource::table(table), strength, ..lock };
                missing.locks.push((lock, Some(Read::Table(table))));
            }
        }
        let is_kept = |it: &&Lock| it.resource.is_table() && it.strength > LockStrength::KeyShare;
        let whole = Vec::from_iter(
            missing.locks.iter().map(|it| &it.0).filter(is_kept).map(|it| it.resource),
        );
        missing.reads.extend(wanted.iter().filter_map(|key| {
            let table = key.index.table;
            if whole.contains(&Resource::table(table)) {
                Some(Read::Table(table))
            } else {
                key.read()
            }
        }));
        missing.reads.sort_unstable();
        missing.reads.dedup();
        missing
    }
}

impl Locker {
    /// Whether its transaction's locks already keep what the read `lock` would.
    pub fn keeps(&self, lock: &Lock) -> bool {
        self.0.state.lock().covers(&Lock { purpose: Purpose::Transaction, ..*lock })
    }

    /// Whether a statement at `READ COMMITTED` has gone without the locks of some keys, since the last call.
    pub(crate) fn take_unlocked_keys(&self) -> bool {
        std::mem::take(&mut self.0.state.lock().has_unlocked_keys)
    }

    /// Takes the locks of `request`, and learns whether its statement still stands.
    pub async fn lock_rows(&self, request: RowRequest<'_>, guard: &Guard) -> Result<RowsLocked> {
        let RowRequest { wanted, nowait, snapshot: (snapshot, catalog), insists, .. } = request;
        let on_conflict = if nowait { OnConflict::Fail } else { OnConflict::Wait };
        let mut limits = [MAX_NEW_KEY_LOCKS, FEW_KEY_LOCKS, 0].into_iter().peekable();
        let mut escalates_keys = !request.may_conflict;
        let mut changed = None;
        while let Some(&most) = limits.peek() {
            let Missing { locks, reads, tables } =
                self.0.state.lock().missing(wanted, most, escalates_keys);
            if locks.is_empty() && (!insists || request.reads.is_empty()) {
                return Ok(RowsLocked { changed, reads });
            }
            let ask = async {
                let mut rest = &locks[..];
                loop {
                    let part = rest
                        .split_off(..rest.len().min(MAX_LOCKS_AT_ONCE))
                        .expect("it is in range");
                    // The last request asks about all that the statement has read.
                    let others = reads.iter().chain(request.reads).take_while(|_| rest.is_empty());
                    let reads = abridged(part.iter().flat_map(|it| &it.1).chain(others), catalog);
                    let locks = part.iter().map(|it| it.0).collect();
                    let acquire =
                        Acquire { locks, on_conflict, snapshot, reads, ..Acquire::default() };
                    match self.acquire(acquire, guard).await? {
                        Ok(grant) => changed = changed.max(grant.changed),
                        Err(outcome) => return Ok::<_, Error>(Err(outcome)),
                    }
                    if rest.is_empty() {
                        return Ok(Ok(()));
                    }
                }
            };
            match ask.await {
                Ok(Ok(())) => {
                    let held = &mut self.0.state.lock().keys_held;
                    for (table, share) in tables.into_iter().filter(|(_, it)| !it.is_too_large) {
                        *held.entry(table).or_default() += share.keys;
                    }
                    return Ok(RowsLocked { changed, reads });
                }
                Ok(Err(Outcome::Busy(lock))) => return Err(not_available(lock.resource, catalog)),
                Ok(Err(_)) => _ = limits.next(),
                Err(error)
                    if error.code == SqlState::DEADLOCK_DETECTED
                        && escalates_keys
                        && tables.values().any(|it| it.is_too_large && !it.has_rows) =>
                {
                    (escalates_keys, self.0.state.lock().has_unlocked_keys) = (false, true);
                }
                Err(error) => return Err(error),
            }
        }
        unreachable!("the leader always has room for the locks of tables")
    }

    /// Waits until nobody else has the locks of `request`, and takes none. If its statement must then be run again, gives
    /// the earliest snapshot for that.
    pub async fn outlast(
        &self,
        request: RowRequest<'_>,
        guard: &Guard,
    ) -> Result<Option<Position>> {
        let RowRequest { mut wanted, snapshot: (snapshot, catalog), reads, .. } = request;
        let (mut most, mut changed) = (MAX_KEY_LOCKS, None);
        while !wanted.is_empty() && most > 0 {
            let (part, rest) = wanted.split_at(wanted.len().min(most));
            let locks = part.iter().map(|lock| Lock::of_key(lock, Purpose::Write)).collect();
            let reads = abridged(reads.iter().filter(|_| rest.is_empty()), catalog);
            let acquire = Acquire { locks, snapshot, reads, ..Acquire::default() };
            match self.acquire(acquire, guard).await? {
                Ok(grant) => (wanted, changed) = (rest, grant.changed),
                Err(_) => most = part.len() / 2,
            }
            drop(Withdrawal(self, self.mark().0));
        }
        Ok(changed)
    }

    /// Locks the first `count` of some candidates that nobody has locked, or changed since `snapshot`. Each has
    /// `width` of `candidates`. Gives their numbers.
    pub(super) async fn pick(
        &self,
        (candidates, width): (&[KeyLock], usize),
        (count, snapshot): (usize, Position),
        guard: &Guard,
    ) -> Result<Vec<usize>> {
        let request = Acquire {
            locks: candidates.iter().map(|lock| Lock::of_key(lock, Purpose::Transaction)).collect(),
            on_conflict: OnConflict::Skip { width, count },
            snapshot,
            reads: candidates.iter().filter_map(KeyLock::read).collect(),
            ..Acquire::default()
        };
        self.acquire(request, guard).await?.map(|grant| grant.taken).map_err(|_| too_many_locks())
    }
}

/// `reads` without repeats, and with their tables in their place if they are too many to send.
fn abridged<'a>(reads: impl Iterator<Item = &'a Read>, catalog: &Catalog) -> Vec<Read> {
    let mut reads = Vec::from_iter(reads);
    reads.sort_unstable();
    reads.dedup();
    let table = |read: &Read| read.table(catalog);
    let mut counts = BTreeMap::<TableId, usize>::new();
    reads.iter().filter_map(|it| table(it)).for_each(|it| *counts.entry(it).or_default() += 1);
    counts.retain(|_, count| *count > MAX_KEY_LOCKS);
    reads.retain(|read| table(read).is_none_or(|table| !counts.contains_key(&table)));
    reads.into_iter().cloned().chain(counts.into_keys().map(Read::Table)).collect()
}

fn not_available(resource: Resource, catalog: &Catalog) -> Error {
    let table = if let Resource::Rows(id, _) = resource { catalog.table(id) } else { None };
    let name = table.map_or("", |table| &table.name);
    let message = format!("could not obtain lock on row in relation \"{name}\"");
    Error::new(SqlState::LOCK_NOT_AVAILABLE, message)
}

pub(super) fn too_many_locks() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory for locks")
        .with_hint("Take fewer locks at a time, or raise the voters' --memory.")
}
