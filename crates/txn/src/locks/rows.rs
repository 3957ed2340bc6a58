//! Locks the rows and keys of a statement that has run.
//!
//! The leader's memory is bounded, so a transaction can have only so many. Beyond that, it locks the whole of a table
//! whose rows it changes or selects. New keys, and the rows that they refer to, go without a lock: the commit checks
//! them all the same, and two large loads need not wait for each other.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use weir_log::locks::{Acquire, Lock, OnConflict, Outcome, Purpose, Resource};
use weir_plan::{Catalog, KeyLock, LockStrength, Read};
use weir_types::{Error, Position, Result, SqlState, TableId};

use super::{Locker, State};
use crate::interrupt::Guard;

const MAX_KEY_LOCKS: usize = 32 << 10;
/// Beside a large statement's many, a table keeps its key locks if they are this few.
const FEW_KEY_LOCKS: usize = 16;

/// What a statement has turned out to need.
pub struct RowRequest<'a> {
    /// The locks, perhaps with repeats, and with some that are held already.
    pub wanted: &'a [KeyLock],
    /// Whether it fails if one is taken.
    pub nowait: bool,
    /// Where it ran, and the catalog there.
    pub snapshot: (Position, &'a Catalog),
    /// What else it read, and must be run again for.
    pub reads: &'a [Read],
    /// Whether to ask about those even if no lock is missing.
    pub insists: bool,
}

/// What it learns with its locks.
pub struct RowsLocked {
    /// If it must be run again, the earliest snapshot for that.
    pub changed: Option<Position>,
    /// What must stay as it is until the commit.
    pub reads: Vec<Read>,
}

impl State {
    fn covers(&self, lock: &Lock) -> bool {
        let mut resources = [lock.resource].into_iter().chain(lock.resource.parent());
        resources.any(|resource| {
            let mut stronger = LockStrength::ALL[lock.strength as usize..].iter();
            stronger.any(|&strength| self.held.contains_key(&Lock { resource, strength, ..*lock }))
        })
    }

    /// The locks that are missing for `wanted`, and the reads that all of those stand for. No table has over `most`.
    fn missing(
        &self,
        wanted: &[KeyLock],
        most: usize,
        catalog: &Catalog,
    ) -> (Vec<Lock>, Vec<Read>) {
        let mut tables = BTreeMap::<TableId, Vec<&KeyLock>>::new();
        wanted.iter().for_each(|lock| tables.entry(lock.index.table).or_default().push(lock));
        let (mut locks, mut reads) = (Vec::new(), Vec::new());
        for (table, wanted) in tables {
            let primary = catalog.table(table).map(|table| table.primary);
            let keys = wanted
                .iter()
                .map(|it| (Some(it.index.id) != primary, Lock::of_key(it, Purpose::Transaction)));
            let mut keys = Vec::from_iter(keys.filter(|(_, it)| !self.covers(it)).take(most + 1));
            let of_rows = wanted.iter().filter(|it| it.is_on_row).map(|it| it.strength).max();
            if keys.len() <= most {
                locks.append(&mut keys);
            } else if let Some(strength) = of_rows {
                let (resource, purpose) = (Resource::table(table), Purpose::Transaction);
                locks.push((false, Lock { resource, strength, purpose }));
                if strength > LockStrength::KeyShare {
                    reads.push(Read::Table(table));
                    continue;
                }
            }
            reads.extend(wanted.into_iter().map(KeyLock::read));
        }
        // Two statements that take their locks in the same order cannot deadlock. Rows come before their other keys,
        // or one that waits for a row would hold a key which that row's holder may yet need.
        locks.sort_unstable_by_key(|(is_other, it)| (*is_other, it.resource, Reverse(it.strength)));
        locks.dedup_by_key(|(_, lock)| lock.resource);
        (locks.into_iter().map(|(_, lock)| lock).filter(|lock| !self.covers(lock)).collect(), reads)
    }
}

impl Locker {
    /// Whether its transaction's locks already keep what the read `lock` would.
    pub fn keeps(&self, lock: &Lock) -> bool {
        self.0.state.lock().covers(&Lock { purpose: Purpose::Transaction, ..*lock })
    }

    /// Takes the locks of `request`, and learns whether its statement still stands.
    pub async fn lock_rows(&self, request: RowRequest<'_>, guard: &Guard) -> Result<RowsLocked> {
        let RowRequest { wanted, nowait, snapshot: (snapshot, catalog), insists, .. } = request;
        let on_conflict = if nowait { OnConflict::Fail } else { OnConflict::Wait };
        let room = MAX_KEY_LOCKS.saturating_sub(self.0.state.lock().held.len());
        for most in [room, FEW_KEY_LOCKS.min(room), 0] {
            let (locks, reads) = self.0.state.lock().missing(wanted, most, catalog);
            if locks.is_empty() && (!insists || request.reads.is_empty()) {
                return Ok(RowsLocked { changed: None, reads });
            }
            let asked = abridged(reads.iter().chain(request.reads), catalog);
            let acquire =
                Acquire { locks, on_conflict, snapshot, reads: asked, ..Acquire::default() };
            match self.acquire(acquire, guard).await? {
                Ok(grant) => return Ok(RowsLocked { changed: grant.changed, reads }),
                Err(Outcome::Busy(lock)) => return Err(not_available(lock.resource, catalog)),
                Err(_) => {}
            }
        }
        unreachable!("the leader always has room for the locks of tables")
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
            reads: candidates.iter().map(KeyLock::read).collect(),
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
    let by_table = reads.chunk_by(|a, b| table(a) == table(b));
    let abridge = |reads: &[&Read]| match table(reads[0]) {
        Some(table) if reads.len() > MAX_KEY_LOCKS => vec![Read::Table(table)],
        _ => reads.iter().copied().cloned().collect(),
    };
    by_table.flat_map(abridge).collect()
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
