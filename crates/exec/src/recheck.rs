//! Checks rows that are written already against a constraint which their statement did not know.
//!
//! That is a constraint which is still being added.
//! Only what the writes changed is looked at, since the migration answers for all other rows.
//!
//! An index that is still being filled is used for what it has. A row that it lacks is found by the
//! migration's own check, and the log refuses a writer who looked before the index was complete and
//! commits after.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_expr::Context;
use weir_plan::{Constraint, ForeignKey, Index, Lookup, Read, Table, Target};
use weir_types::{Error, Key, Result, Row, ShardId, TableId, Value};

use crate::overlay::Version;
use crate::slices::pace;
use crate::{Transaction, violation};

/// Whether some writes meet a constraint.
pub enum Recheck {
    /// They do, for as long as none of these reads changes.
    Holds(Vec<Read>),
    /// They do not, and this is the error that their statement would have had.
    Broken(Error),
}

/// Some keys, each with the written row that takes it on or gives it up.
type Keys<'a> = BTreeMap<Key, &'a Row>;

impl Transaction {
    /// Checks the writes against a constraint on tables of the snapshot. What this reads is not added
    /// to the transaction's reads. `now` is the time that a check sees.
    pub async fn recheck(&self, constraint: &Constraint, now: i64) -> Result<Recheck> {
        let Some(table) = self.scope.catalog.table(constraint.table()) else {
            return Ok(Recheck::Holds(Vec::new()));
        };
        // A row that an update left as it was in these columns is still one of the old rows.
        let columns = constraint.columns();
        let changed = self.scope.overlay.versions(table.id).filter_map(|version| {
            let after = version.after.as_ref()?;
            let is_same = |before: &Row| columns.iter().all(|&c| before[c] == after[c]);
            (!version.before.as_ref().is_some_and(is_same)).then_some(after)
        });
        let changed: Vec<&Row> = changed.collect();
        let mut reads = Vec::new();
        let failure = match constraint {
            Constraint::NotNull(_, column) => {
                let offender = changed.iter().find(|row| row[*column].is_null());
                offender.map(|row| violation::null(table, *column, row))
            }
            Constraint::Check(_, check) => {
                let context = Context { effects: Some(&self.scope), ..Context::at(now) };
                let mut failure = None;
                for (at, row) in changed.iter().enumerate() {
                    let shared = &self.scope.shared;
                    shared.yield_if_due().await;
                    failure = match shared.compute(|| Ok(check.expr.eval(row, &context))).await?.0 {
                        Ok(Value::Bool(false)) => Some(violation::check(table, check, row)),
                        outcome => outcome.err(),
                    };
                    if failure.is_some() {
                        break;
                    }
                    pace(at).await;
                }
                failure
            }
            Constraint::Unique(index) => self.duplicate(table, index, &changed, &mut reads).await?,
            Constraint::ForeignKey(_, key) => {
                match self.orphan(table, key, &changed, &mut reads).await? {
                    None => self.lost_referent(table, key, &mut reads).await?,
                    orphan => orphan,
                }
            }
        };
        Ok(failure.map_or(Recheck::Holds(reads), Recheck::Broken))
    }

    /// The error for a `changed` row whose key some other row has.
    async fn duplicate(
        &self,
        table: &Table,
        index: &Index,
        changed: &[&Row],
        reads: &mut Vec<Read>,
    ) -> Result<Option<Error>> {
        if let Some(error) = changed.iter().find_map(|row| index.covers(row).err()) {
            return Ok(Some(error));
        }
        let is_covered = |row: &&Row| index.covers(row) == Ok(true);
        let taken =
            changed.iter().copied().filter(is_covered).map(|row| (row.key(&index.columns), row));
        let taken: Keys = taken.filter(|(key, _)| index.constrains(key)).collect();
        if taken.is_empty() {
            return Ok(None);
        }
        // Each key is in the written rows once already, for the row that took it.
        let mut unseen = taken.clone();
        let mut repeated = self.written(table.id).filter(is_covered).find_map(|row| {
            let key = row.key(&index.columns);
            taken.get(&key).copied().filter(|_| unseen.remove(&key).is_none())
        });
        if repeated.is_none() {
            let rival = self.search(index, &taken, |row| is_covered(&row)).await?;
            repeated = rival.map(|row| taken[&row.key(&index.columns)]);
        }
        reads.extend(taken.keys().map(|key| Read::Key(index.id, key.clone())));
        Ok(repeated.map(|row| violation::duplicate(table, index, row)))
    }

    /// The error for a `changed` row of `child` that refers to no row.
    async fn orphan(
        &self,
        child: &Table,
        key: &ForeignKey,
        changed: &[&Row],
        reads: &mut Vec<Read>,
    ) -> Result<Option<Error>> {
        let (parent, index) = self.referent(key)?;
        let mut missing = keys(changed.iter().copied(), &key.columns);
        // A written row must keep its key too: the leader may redo its update on a row that has another.
        reads.extend(missing.keys().map(|key| Read::Presence(index.id, key.clone())));
        self.strike_written(index, &mut missing);
        let wanted = missing.clone();
        let strike = |row: &Row| {
            missing.remove(&row.key(&index.columns));
            false
        };
        self.search(index, &wanted, strike).await?;
        Ok(missing.values().next().map(|row| violation::orphan(child, key, (parent, index), row)))
    }

    /// The error for a key that the writes took from the parent, and that a row of `child` refers to.
    async fn lost_referent(
        &self,
        child: &Table,
        key: &ForeignKey,
        reads: &mut Vec<Read>,
    ) -> Result<Option<Error>> {
        let (parent, index) = self.referent(key)?;
        let olds = self.scope.overlay.versions(parent.id).filter_map(|v| v.before.as_ref());
        let mut lost = keys(olds, &index.columns);
        self.strike_written(index, &mut lost);
        if lost.is_empty() {
            return Ok(None);
        }
        let refers = |row: &&Row| lost.contains_key(&row.key(&key.columns));
        let mut referrer = self.written(child.id).find(refers).cloned();
        let indexes = self.scope.shared.stored.indexes_of(child.id).iter();
        let mut fitting = Vec::from_iter(indexes.filter(|other| other.leads_with(&key.columns)));
        // Every key is given an index. Should one lack it, that costs a scan and nothing else.
        if fitting.is_empty() && referrer.is_none() {
            let count = self.scope.shared.snapshot.shard_count();
            let shards = (0..count).map(ShardId).map(Target::Shard).collect();
            let primary = self.scope.catalog.primary_key(child);
            referrer = self.find(primary, shards, |row| refers(&row)).await?;
            reads.push(Read::Table(child.id));
        }
        // If none is ready then all are searched. The key's own migration waits for only one of them
        // to be complete, and the others belong to migrations that may be far behind.
        if let Some(&ready) = fitting.iter().find(|other| other.ready) {
            fitting = vec![ready];
        }
        for by_reference in fitting {
            if referrer.is_some() {
                break;
            }
            // That index may have the referring columns in another order.
            let referred = |column: &usize| {
                index.columns[key.columns.iter().position(|c| c == column).expect("it leads")]
            };
            let order =
                Vec::from_iter(by_reference.columns[..key.columns.len()].iter().map(referred));
            let wanted = keys(lost.values().copied(), &order);
            referrer = self.search(by_reference, &wanted, |_| true).await?;
            reads.extend(wanted.into_keys().map(|key| Read::Key(by_reference.id, key)));
        }
        let old = referrer.map(|row| lost[&row.key(&key.columns)]);
        Ok(old.map(|old| violation::still_referenced((parent, index), (child, key), old)))
    }

    fn referent(&self, key: &ForeignKey) -> Result<(&Table, &Index)> {
        let index = self.scope.shared.stored.index(key.references).expect("a key has a referent");
        Ok((self.scope.table(index.table)?, index))
    }

    /// The rows of `table` that the transaction would leave there, of those that it wrote.
    fn written(&self, table: TableId) -> impl Iterator<Item = &Row> {
        self.scope.overlay.versions(table).filter_map(|version: &Version| version.after.as_ref())
    }

    /// Removes the `keys` that a written row has in `index`.
    fn strike_written(&self, index: &Index, keys: &mut Keys) {
        if !keys.is_empty() {
            for row in self.written(index.table) {
                keys.remove(&row.key(&index.columns));
            }
        }
    }

    /// The first row that is `sought` among those of the snapshot that have one of `keys` in `index`,
    /// and that the transaction has left alone.
    async fn search(
        &self,
        index: &Index,
        keys: &Keys<'_>,
        sought: impl FnMut(&Row) -> bool,
    ) -> Result<Option<Row>> {
        self.find(index, Vec::from_iter(keys.keys().cloned().map(Target::Key)), sought).await
    }

    /// The same, among any `targets` of `index`.
    async fn find(
        &self,
        index: &Index,
        targets: Vec<Target>,
        mut sought: impl FnMut(&Row) -> bool,
    ) -> Result<Option<Row>> {
        let scope = &self.scope;
        let table = scope.table(index.table)?;
        let (primary, selection) = (scope.catalog.primary_key(table), Arc::default());
        let lookup = |target| Lookup { index: index.id, target, selection: Arc::clone(&selection) };
        let lookups = targets.into_iter().map(lookup).collect();
        let mut answers = scope.shared.pager(lookups);
        while let Some(found) = answers.next().await? {
            for mut row in found.rows {
                scope.fit(&mut row, table);
                if !scope.overlay.hides(primary, &row) && sought(&row) {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    }
}

/// The keys that `rows` have in `columns`, but for those with a NULL.
fn keys<'a>(rows: impl Iterator<Item = &'a Row>, columns: &[usize]) -> Keys<'a> {
    rows.map(|row| (row.key(columns), row)).filter(|(key, _)| !key.has_null()).collect()
}
