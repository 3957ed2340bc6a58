//! One statement's changes to rows, and the constraints that concern a single table.
//!
//! All the keys that a batch of edits must look for, in every unique index and every table referred
//! to, are fetched in one round. Unless the statement is kept, its writes are undone.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use weir_expr::Context;
use weir_plan::{Index, KeyLock, LockStrength, Plan, Range, RowOrder, Table, WaitPolicy};
use weir_types::{HashMap, HashSet, IndexId, Key, Lease, Result, Row, Value, fuel};

use crate::limits::{BATCH_ROWS, FIRST_ROWS};
use crate::scope::Shared;
use crate::slices::pace;
use crate::{Savepoint, Transaction, Written, violation};

/// How many new rows have their keys fetched together.
const ADDED_ROWS: usize = 8 * BATCH_ROWS;

/// About what `key` takes while it is fetched, with its copies in the lists on the way.
fn fetched_bytes(key: &Key) -> usize {
    5 * size_of::<(IndexId, Key, Vec<Row>)>() + 2 * key.heap_size()
}

/// What happens to one row.
#[derive(Clone)]
pub(super) struct Edit {
    pub old: Option<Row>,
    pub new: Option<Row>,
    /// Which of the transaction's own writes made `old`, if one did. It is known once the edit is stored.
    pub rewrites: Option<usize>,
}

impl Edit {
    /// A column that SQL cannot see may be one that a migration is adding, so it keeps the value
    /// that every other row has.
    pub fn new(table: &Table, old: Option<Row>, mut new: Row) -> Edit {
        if table.columns.iter().any(|column| column.is_vacant() && !column.missing.is_null()) {
            let values = table.columns.iter().zip(new.iter());
            new = values
                .map(|(c, value)| if c.is_vacant() { &c.missing } else { value })
                .cloned()
                .collect();
        }
        Edit { old, new: Some(new), rewrites: None }
    }

    pub fn delete(old: Row) -> Edit {
        Edit { old: Some(old), new: None, rewrites: None }
    }

    /// The key in `columns` that the row takes on, unless it has a NULL.
    pub fn gains(&self, columns: &[usize]) -> Option<Key> {
        only_in(self.new.as_ref()?, self.old.as_ref(), columns)
    }

    /// The key in `columns` that rows which refer to this one must follow, unless it has a NULL. As
    /// in PostgreSQL, another spelling of the same key counts, such as `1.00` for `1.0`.
    pub fn disturbs(&self, columns: &[usize]) -> Option<Key> {
        let old = self.old.as_ref()?;
        let is_same = |new: &Row| columns.iter().all(|&column| old[column] == new[column]);
        if self.new.as_ref().is_some_and(is_same) { None } else { only_in(old, None, columns) }
    }

    /// The key that the row takes on among the rows that `index` covers.
    fn enters(&self, index: &Index) -> Result<Option<Key>> {
        let Some(new) = covered(index, &self.new)? else { return Ok(None) };
        Ok(key_only_in(new, covered(index, &self.old)?, index))
    }

    /// Whether the row gives up a key among the rows that `index` covers.
    fn leaves(&self, index: &Index) -> Result<bool> {
        let (old, new) = (covered(index, &self.old)?, covered(index, &self.new)?);
        Ok(old.is_some_and(|old| key_only_in(old, new, index).is_some()))
    }
}

/// A row for which the predicate fails is never stored. But an attempt that has run out of fuel knows nothing
/// about the row, so it fails.
fn covered<'a>(index: &Index, row: &'a Option<Row>) -> Result<Option<&'a Row>> {
    let row = row.as_ref().filter(|row| index.covers(row) == Ok(true));
    fuel::spend(0).map(|()| row)
}

fn only_in(row: &Row, other: Option<&Row>, columns: &[usize]) -> Option<Key> {
    let has_null = columns.iter().any(|&column| row[column].is_null());
    if has_null { None } else { changed_key(row, other, columns) }
}

/// Likewise for the key of `index`, which may count a NULL as a value.
fn key_only_in(row: &Row, other: Option<&Row>, index: &Index) -> Option<Key> {
    match index.clauses.equates_nulls {
        true => changed_key(row, other, &index.columns),
        false => only_in(row, other, &index.columns),
    }
}

fn changed_key(row: &Row, other: Option<&Row>, columns: &[usize]) -> Option<Key> {
    let same = |other: &Row| columns.iter().all(|&c| row[c].sql_cmp(&other[c]).is_eq());
    (!other.is_some_and(same)).then(|| row.key(columns))
}

/// What a key is fetched for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    Row,
    /// A reference needs only that some row has the key, so updates of that row do not conflict with it.
    Presence,
}

/// Keys that are to be fetched. Many rows may share one long value, but each key has a copy of it, so each is charged.
pub(super) struct WantedKeys<'a> {
    keys: Vec<(&'a Index, Key, Need)>,
    lease: Lease,
}

impl<'a> WantedKeys<'a> {
    pub fn add(&mut self, index: &'a Index, key: Option<Key>, need: Need) -> Result<()> {
        let Some(key) = key else { return Ok(()) };
        fuel::count(key.heap_size() as u64);
        self.lease.grow(key.heap_size())?;
        self.keys.push((index, key, need));
        Ok(())
    }
}

pub(super) struct Writer<'a> {
    pub transaction: &'a mut Transaction,
    pub context: &'a Context<'a>,
    pub lease: Lease,
    /// Whether even a deferrable constraint is checked at once.
    pub defers_nothing: bool,
    /// The snapshot's rows for the keys fetched so far.
    fetched: HashMap<(IndexId, Key), Vec<Row>>,
    /// Those of them that were only needed for their presence.
    referents: HashSet<(IndexId, Key)>,
    /// Where to go back to, until the statement has succeeded.
    start: Option<Savepoint>,
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        if let Some(start) = &self.start {
            self.transaction.roll_back(start);
        }
    }
}

impl<'a> Writer<'a> {
    pub fn new(transaction: &'a mut Transaction, context: &'a Context<'a>) -> Writer<'a> {
        transaction.scope.drop_spare_draws();
        let (lease, start) = (transaction.scope.shared.budget.lease(), transaction.savepoint());
        let (fetched, referents) = Default::default();
        Writer {
            transaction,
            context,
            lease,
            defers_nothing: false,
            fetched,
            referents,
            start: Some(start),
        }
    }

    pub fn keep(mut self, written: Written) -> Written {
        self.start = None;
        written
    }

    pub fn primary(&self, table: &Table) -> Arc<Index> {
        self.transaction.scope.catalog.primary_key(table).clone()
    }

    /// Makes the edits, and hands them back. Keys must be unique once all are made, not in between.
    pub async fn store(&mut self, table: &Table, mut edits: Vec<Edit>) -> Result<Vec<Edit>> {
        self.fetch_for(table, &edits).await?;
        let (catalog, primary) = (self.transaction.scope.catalog.clone(), self.primary(table));
        let unique = || catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive());
        let id = |row: &Row| (table.id, row.key(&primary.columns));
        let leaves = |edit: &Edit| {
            // The index on a row id is not among those that are kept unique.
            unique().try_fold(
                edit.new.is_none(),
                |left, index| if left { Ok(true) } else { edit.leaves(index) },
            )
        };
        let loses_key = |edit: &Edit| {
            let rows = (edit.old.as_ref(), edit.new.as_ref());
            edit.old.is_some()
                && LockStrength::of_change((table, &catalog), rows) == LockStrength::Update
        };
        let overlay = &self.transaction.scope.overlay;
        if overlay.touches(table.id) {
            for (at, edit) in edits.iter_mut().enumerate() {
                edit.rewrites =
                    edit.old.as_ref().and_then(|old| Some(overlay.get(&id(old))?.nth as usize));
                pace(at).await;
            }
            // PostgreSQL puts a row that it writes behind the others, and that is the order of their events.
            edits.sort_by_key(|edit| edit.rewrites);
        }
        let (shared, mut origins) = (self.transaction.scope.shared.clone(), Vec::new());
        if edits.iter().any(|edit| edit.old.is_some()) {
            for (at, edit) in edits.iter().enumerate() {
                let old = edit.old.as_ref().filter(|_| edit.new.is_some());
                origins.push(old.and_then(|old| self.transaction.scope.overlay.origin(id(old))));
                pace(at).await;
            }
            let vacate = |at: usize| {
                let Some(old) = &edits[at].old else { return Ok(()) };
                match leaves(&edits[at])? {
                    true => self.transaction.put(
                        id(old),
                        Some(old),
                        (None, None),
                        loses_key(&edits[at]),
                    ),
                    false => Ok(()),
                }
            };
            shared.for_each(0..edits.len(), vacate).await?;
        }
        let occupy = |at: usize| {
            let edit = &edits[at];
            let Some(new) = &edit.new else { return Ok(()) };
            self.check_row(table, new)?;
            let is_vacated = leaves(edit)?;
            for index in unique() {
                let is_covered = index.covers(new)?;
                let is_taken = match edit.enters(index)? {
                    Some(key) => self.holder(index, &key).is_some(),
                    // A row that was taken out for one key left all of them free, and an earlier edit may have taken this.
                    None if is_vacated && is_covered => key_only_in(new, None, index)
                        .is_some_and(|key| self.own_holder(index, &key).is_some()),
                    None => false,
                };
                if is_taken {
                    self.transaction.note_taken(index, new.key(&index.columns))?;
                    if !index.is_deferrable() || self.defers_nothing {
                        return Err(violation::duplicate(table, index, new));
                    }
                    self.transaction.note_duplicate(index);
                }
            }
            let current = if is_vacated { None } else { edit.old.as_ref() };
            // The search for a holder may have been cut short.
            fuel::spend(0)?;
            let origin = origins.get_mut(at).and_then(Option::take);
            self.transaction.put(id(new), current, (Some(new.clone()), origin), loses_key(edit))
        };
        shared.for_each(0..edits.len(), occupy).await?;
        Ok(edits)
    }

    /// Like [`store`](Self::store), for new rows. They give up no key that another could take, so
    /// they can be stored a part at a time, and the keys fetched for one part forgotten before the next.
    pub async fn add(&mut self, table: &Table, edits: Vec<Edit>) -> Result<Vec<Edit>> {
        if edits.len() <= ADDED_ROWS {
            return self.store(table, edits).await;
        }
        let is_referred_to = |id| table.foreign_keys.iter().any(|key| key.references == id);
        let (mut added, mut rest) = (Vec::with_capacity(edits.len()), edits.into_iter());
        while rest.len() > 0 {
            added.extend(self.store(table, rest.by_ref().take(ADDED_ROWS).collect()).await?);
            // The keys that the rows refer to are needed until the statement settles.
            let forgotten = self.fetched.extract_if(|(index, _), _| !is_referred_to(*index));
            let bytes: usize = forgotten.map(|((_, key), _)| fetched_bytes(&key)).sum();
            self.lease.resize(self.lease.used() - bytes)?;
        }
        Ok(added)
    }

    pub fn check_row(&self, table: &Table, row: &Row) -> Result<()> {
        let context = Context { effects: Some(&self.transaction.scope), ..*self.context };
        let test = |of_domains: bool| {
            for check in table.checks.iter().filter(|it| it.domain.is_some() == of_domains) {
                if check.expr.eval(row, &context)? == Value::Bool(false) {
                    return Err(violation::check(table, check, row));
                }
            }
            Ok(())
        };
        // PostgreSQL tests a domain when it converts the value, before there is a row.
        test(true)?;
        let mut values = table.columns.iter().zip(row.iter());
        if let Some(column) = values.position(|(column, value)| column.not_null && value.is_null())
        {
            return Err(violation::null(table, column, row));
        }
        test(false)?;
        let values = row.iter().zip(&table.columns);
        weir_types::check_stored_row(values.map(|(value, it)| (value, &it.missing, &it.ty)))
    }

    /// The row that now has `key` in an exclusive index. If the index constrains it, it must have been fetched.
    pub fn holder(&self, index: &Index, key: &Key) -> Option<Row> {
        if !index.constrains(key) {
            return None;
        }
        let scope = &self.transaction.scope;
        let table = scope.catalog.table(index.table).expect("an index has a table");
        let primary = scope.catalog.primary_key(table);
        let stored = self.fetched[&(index.id, key.clone())].iter();
        let holds = |row: &Row| index.covers(row) == Ok(true);
        let mut stored = stored.filter(|row| !scope.overlay.hides(primary, row)).map(|row| {
            let mut row = row.clone();
            scope.fit(&mut row, table);
            row
        });
        stored.find(holds).or_else(|| self.own_holder(index, key))
    }

    /// Whether several rows of the snapshot have a `key` that has been fetched, and one still does.
    pub fn has_twin(&self, index: &Index, key: &Key) -> bool {
        self.fetched[&(index.id, key.clone())].len() > 1 && self.holder(index, key).is_some()
    }

    /// The [holder](Self::holder) among the rows that the transaction has written.
    fn own_holder(&self, index: &Index, key: &Key) -> Option<Row> {
        let scope = &self.transaction.scope;
        let mut rows = scope.overlay.rows(&scope.catalog, index, key);
        rows.find(|row| index.covers(row) == Ok(true)).cloned()
    }

    /// Fetches each key that `edits` take on, in a unique index or as a reference.
    pub async fn fetch_for(&mut self, table: &Table, edits: &[Edit]) -> Result<()> {
        let catalog = self.transaction.scope.catalog.clone();
        let shared = self.transaction.scope.shared.clone();
        let mut wanted = self.no_keys();
        for index in catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive()) {
            // A partial index has a predicate to evaluate.
            let take = |at: usize| wanted.add(index, edits[at].enters(index)?, Need::Row);
            shared.for_each(0..edits.len(), take).await?;
        }
        for key in &table.foreign_keys {
            let index = &**catalog.index(key.references).expect("a foreign key has a referent");
            let take = |at: usize| wanted.add(index, edits[at].gains(&key.columns), Need::Presence);
            shared.for_each(0..edits.len(), take).await?;
        }
        self.fetch(wanted).await
    }

    pub fn no_keys<'i>(&self) -> WantedKeys<'i> {
        WantedKeys { keys: Vec::new(), lease: self.transaction.scope.shared.budget.lease() }
    }

    /// Fetches some keys that have been made already.
    pub async fn fetch_all(&mut self, keys: Vec<(&Index, Key, Need)>) -> Result<()> {
        self.fetch(WantedKeys { keys, ..self.no_keys() }).await
    }

    /// Fetches these keys, but for those that it already has.
    pub async fn fetch(&mut self, wanted: WantedKeys<'_>) -> Result<()> {
        let shared = self.transaction.scope.shared.clone();
        let (mut lookups, mut unbuilt) = (Vec::new(), Vec::new());
        for (at, (index, key, need)) in wanted.keys.into_iter().enumerate() {
            let name = (index.id, key.clone());
            if need == Need::Row && self.referents.remove(&name) {
                shared.reads.lock().key(index, &key);
            }
            let Entry::Vacant(entry) = self.fetched.entry(name) else { continue };
            entry.insert(Vec::new());
            self.lease.grow(fetched_bytes(&key))?;
            if let Some(stored) = shared.stored.index(index.id) {
                match need {
                    Need::Presence if stored.unique => {
                        self.referents.insert((index.id, key.clone()));
                    }
                    _ => shared.reads.lock().key(index, &key),
                }
                lookups.push((index, key));
            } else if shared.stored.table(index.table).is_some() && !unbuilt.contains(&index) {
                unbuilt.push(index);
            }
            pace(at).await;
        }
        for batch in lookups.chunks(BATCH_ROWS) {
            for ((index, key), rows) in batch.iter().zip(self.rows_of(batch).await?) {
                let name = (index.id, key.clone());
                match self.referents.contains(&name) {
                    true if rows.is_empty() => shared.reads.lock().key(index, key),
                    true => {
                        shared.reads.lock().presence(index.id, key);
                        self.lock_referent(index, &rows[0])?;
                    }
                    false => {}
                }
                self.lease.hold(&rows)?;
                self.fetched.insert(name, rows);
            }
        }
        for index in unbuilt {
            self.fetch_by_scanning(index).await?;
        }
        Ok(())
    }

    /// A change locks the key that it refers to. If that is not the primary one, this locks the `row` too.
    fn lock_referent(&mut self, index: &Index, row: &Row) -> Result<()> {
        let stored = &self.transaction.scope.shared.stored;
        let primary = stored.primary_key(stored.table(index.table).expect("an index has a table"));
        let is_put_off = || {
            let keys = self.transaction.scope.catalog.foreign_keys().map(|(_, key)| key);
            keys.filter(|key| key.references == index.id)
                .all(|key| self.transaction.puts_off_lock(key))
        };
        if primary.id != index.id && (self.defers_nothing || !is_put_off()) {
            let lock = KeyLock::new(primary, row.key(&primary.columns), LockStrength::KeyShare);
            self.transaction.want(lock, WaitPolicy::Wait)?;
        }
        Ok(())
    }

    /// All the snapshot's rows for each key.
    async fn rows_of(&self, keys: &[(&Index, Key)]) -> Result<Vec<Vec<Row>>> {
        let Shared { snapshot, stored, budget, .. } = &*self.transaction.scope.shared;
        let (mut all, mut lease) = (vec![Vec::new(); keys.len()], budget.lease());
        let head = |(index, key): &(&Index, Key)| Range::head(index.id, key.clone(), FIRST_ROWS);
        let mut unread = Vec::from_iter(keys.iter().map(head).enumerate());
        while !unread.is_empty() {
            let mut prefixes =
                Vec::from_iter(unread.iter().map(|(_, range)| snapshot.at_hand(range)));
            let missing = unread.iter().zip(&prefixes).filter(|(_, prefix)| prefix.is_none());
            let missing = Vec::from_iter(missing.map(|((_, range), _)| range.clone()));
            if !missing.is_empty() {
                let holes = prefixes.iter_mut().filter(|prefix| prefix.is_none());
                holes
                    .zip(snapshot.ranges(missing).await?)
                    .for_each(|(hole, prefix)| *hole = Some(prefix));
            }
            for ((at, range), prefix) in
                std::mem::take(&mut unread).into_iter().zip(prefixes.into_iter().flatten())
            {
                let index = stored.index(range.index).expect("it is the snapshot's");
                let table = stored.table(index.table).expect("an index has a table");
                lease.grow(2 * prefix.rows.heap_size())?;
                all[at].extend(prefix.rows.iter().map(|row| table.unpack(row)));
                if let Some(last) = prefix.rows.iter().last().filter(|_| !prefix.is_complete) {
                    let rest = range.after(&RowOrder::of(index, stored).key(last));
                    unread.push((at, Range { rows: BATCH_ROWS, ..rest }));
                }
            }
        }
        Ok(all)
    }

    /// An index that this transaction declared on an older table has no rows in the store yet.
    async fn fetch_by_scanning(&mut self, index: &Index) -> Result<()> {
        let scope = &self.transaction.scope;
        let plan = Plan::Table { id: index.table, width: scope.table(index.table)?.columns.len() };
        let planned = scope.plan(&plan, &[], self.context).await?;
        let mut batches = planned.evaluate();
        while let Some(rows) = batches.next_batch().await? {
            for row in rows {
                let known = self.fetched.get_mut(&(index.id, row.key(&index.columns)));
                if let Some(known) = known.filter(|known| !known.contains(&row)) {
                    self.lease.hold(std::slice::from_ref(&row))?;
                    known.push(row);
                }
            }
        }
        Ok(())
    }
}
