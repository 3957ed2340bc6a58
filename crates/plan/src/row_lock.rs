//! Row locks: their strengths, and which of them a change or a query takes.
//!
//! A row is locked by its primary key. But the leader sees only the changes of an autocommit write, so it knows a
//! referent only by the key that refers to it. A lock `FOR UPDATE` therefore takes the row's other unique keys too.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{Key, Row, TableId, Value, fuel};

use crate::{Catalog, ForeignKey, Index, Query, Read, Table};

/// How much a lock excludes, weakest first. These are PostgreSQL's four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockStrength {
    /// The row keeps its key.
    KeyShare,
    /// The row does not change.
    Share,
    /// Only the holder changes the row.
    NoKeyUpdate,
    /// Likewise, and the holder may also delete the row or change its key.
    Update,
}

impl LockStrength {
    /// All of them.
    pub const ALL: [LockStrength; 4] =
        [Self::KeyShare, Self::Share, Self::NoKeyUpdate, Self::Update];

    /// This conflicts with that strength and all above it.
    pub fn weakest_conflict(self) -> LockStrength {
        Self::ALL[Self::ALL.len() - 1 - self as usize]
    }

    /// That of an update of `table` which `changes` some columns. As in PostgreSQL, only the columns that a foreign key
    /// could refer to count as keys: those of a unique index with no predicate and no expression.
    pub fn of_update(
        (table, catalog): (&Table, &Catalog),
        changes: impl Fn(usize) -> bool,
    ) -> LockStrength {
        let is_plain = |index: &Index| index.columns.iter().all(|&c| !table.columns[c].hidden);
        let mut keys = catalog
            .indexes_of(table.id)
            .iter()
            .filter(|it| (it.unique || it.is_deferrable()) && is_plain(it));
        match keys.any(|index| index.columns.iter().any(|&column| changes(column))) {
            true => LockStrength::Update,
            false => LockStrength::NoKeyUpdate,
        }
    }

    /// That of the lock on a row of `table` which is changed so.
    pub fn of_change(
        table: (&Table, &Catalog),
        (before, after): (Option<&Row>, Option<&Row>),
    ) -> LockStrength {
        before.zip(after).map_or(LockStrength::Update, |(old, new)| {
            LockStrength::of_update(table, |c| old[c].sql_cmp(&new[c]).is_ne())
        })
    }

    /// The clause that asks for it.
    pub fn clause(self) -> &'static str {
        ["FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR UPDATE"][self as usize]
    }
}

/// What a query does about a row that another transaction has locked. Of two clauses, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitPolicy {
    /// It waits.
    Wait,
    /// `SKIP LOCKED`.
    Skip,
    /// `NOWAIT`.
    NoWait,
}

/// A lock on one key of a primary or unique index, whether or not a row has that key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyLock {
    /// The index.
    pub index: Arc<Index>,
    /// The values of all its columns.
    pub key: Key,
    /// How much it excludes.
    pub strength: LockStrength,
    /// What it stands for.
    pub kind: KeyLockKind,
}

/// What a [`KeyLock`] stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyLockKind {
    /// A row that is changed or selected.
    Row,
    /// A key that a constraint has looked up.
    Constraint,
    /// That a row is giving the key up. A write that finds the key taken waits for this, and so, as in PostgreSQL, not
    /// for a transaction that has only locked the row.
    Vacancy,
}

impl KeyLock {
    /// A constraint's lock on `key` of `index`.
    pub fn new(index: &Arc<Index>, key: Key, strength: LockStrength) -> KeyLock {
        KeyLock { index: index.clone(), key, strength, kind: KeyLockKind::Constraint }
    }

    /// A lock on the row with this `key` of its `primary` index.
    pub fn on_row(primary: &Arc<Index>, key: Key, strength: LockStrength) -> KeyLock {
        KeyLock { kind: KeyLockKind::Row, ..KeyLock::new(primary, key, strength) }
    }

    /// A lock on the [vacancy](KeyLockKind::Vacancy) of `key`.
    pub fn on_vacancy(index: &Arc<Index>, mut key: Key, strength: LockStrength) -> KeyLock {
        // With a column too many, it is no row's key.
        key.extend(&Key::of([Value::Null]));
        KeyLock { kind: KeyLockKind::Vacancy, ..KeyLock::new(index, key, strength) }
    }

    /// Whether it only keeps the parent of a foreign key from going.
    pub fn is_on_referent(&self) -> bool {
        (self.kind, self.strength) == (KeyLockKind::Constraint, LockStrength::KeyShare)
    }

    /// The read that stays true for as long as the lock is held.
    pub fn read(&self) -> Option<Read> {
        (self.kind != KeyLockKind::Vacancy).then(|| match self.strength {
            LockStrength::KeyShare => Read::Presence(self.index.id, self.key.clone()),
            _ => Read::Key(self.index.id, self.key.clone()),
        })
    }

    /// Adds to `locks` those that it takes to change a row of `table`: on the row, on each unique key that it
    /// loses or gains, and on each row that it comes to refer to. The row comes first, or a transaction that waits for
    /// it would hold a key which its holder may yet need.
    ///
    /// Transactions take these, and the leader holds back a commit that needs one which another has. Both must
    /// use this function, or a lock would not protect its row.
    pub fn of_change(
        (table, catalog): (&Table, &Catalog),
        (before, after): (Option<&Row>, Option<&Row>),
        locks: &mut Vec<KeyLock>,
    ) {
        KeyLock::of_row((table, catalog), (before, after), locks);
        let keys = table.foreign_keys.iter();
        locks.extend(keys.filter_map(|key| KeyLock::of_parent((key, catalog), (before, after))));
    }

    /// Those of them that are in `table` itself.
    pub fn of_row(
        (table, catalog): (&Table, &Catalog),
        (before, after): (Option<&Row>, Option<&Row>),
        locks: &mut Vec<KeyLock>,
    ) {
        let strength = LockStrength::of_change((table, catalog), (before, after));
        if let Some(before) = before {
            let primary = catalog.primary_key(table);
            locks.push(KeyLock::on_row(primary, before.key(&primary.columns), strength));
        }
        for index in catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive()) {
            let [old, new] = [before, after].map(|row| {
                Some(row.filter(|row| may_cover(index, row))?.key(&index.columns))
                    .filter(|key| index.constrains(key))
            });
            let is_kept = old == new;
            // Nothing refers to a deferrable key, and a transaction that has repeated it may be counting on this change.
            if index.id != table.primary
                && !index.is_deferrable()
                && (!is_kept || strength == LockStrength::Update)
            {
                locks.extend(old.clone().map(|key| KeyLock::new(index, key, LockStrength::Update)));
            }
            let lost = old.filter(|_| !is_kept);
            locks.extend(lost.map(|key| KeyLock::on_vacancy(index, key, LockStrength::Update)));
            let gained = new.filter(|_| !is_kept);
            locks.extend(gained.map(|key| KeyLock::new(index, key, LockStrength::NoKeyUpdate)));
        }
    }

    /// The one for a `foreign` key, if the row comes to refer to a parent by that.
    pub fn of_parent(
        (foreign, catalog): (&ForeignKey, &Catalog),
        (before, after): (Option<&Row>, Option<&Row>),
    ) -> Option<KeyLock> {
        let (old, new) =
            (before.map(|row| row.key(&foreign.columns)), after?.key(&foreign.columns));
        (!new.has_null() && old.as_ref() != Some(&new)).then_some(())?;
        Some(KeyLock::new(catalog.index(foreign.references)?, new, LockStrength::KeyShare))
    }
}

/// A row counts as covered by a partial index if its predicate is too costly for the leader to evaluate.
fn may_cover(index: &Index, row: &Row) -> bool {
    const PREDICATE_FUEL: u64 = 1 << 14;
    index.partial.is_none()
        || fuel::attempt(PREDICATE_FUEL, || index.covers(row)) != Some(Ok(false))
}

/// A `SELECT` with `FOR UPDATE` or the like.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockingQuery {
    /// Its rows before any limit, with the keys to lock among their columns.
    pub query: Query,
    /// What each of those rows locks.
    pub targets: Vec<LockTarget>,
    /// How many rows to lock but not return: a `bigint` that names no columns.
    pub offset: Option<Expr>,
    /// Likewise, how many to return. Rows that are skipped count toward neither.
    pub limit: Option<Expr>,
    /// Why its rows have their order.
    pub sorting: crate::Sorting,
}

/// One table of a [`LockingQuery`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockTarget {
    /// The table.
    pub table: TableId,
    /// The view that the query names in its place, if any.
    pub view: Option<weir_types::ViewId>,
    /// The columns of the query that have its primary key.
    pub key: Vec<usize>,
    /// How strongly its rows are locked.
    pub strength: LockStrength,
    /// What to do if one is locked already.
    pub wait: WaitPolicy,
}
