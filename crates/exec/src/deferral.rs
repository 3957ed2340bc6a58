//! Foreign keys and unique constraints whose checks wait for the commit.
//!
//! A statement that may have broken one only notes the key's values as *suspect*. The check asks
//! whether any row refers to a suspect that no row has. That is a fault however it came about, so a
//! suspect need never be withdrawn, not even by a rollback to a savepoint.
//!
//! A write that repeats a deferrable key only notes that there may be duplicates. The check then looks up the keys of
//! all the rows that the transaction has written.

use std::collections::BTreeMap;

use weir_expr::Expr;
use weir_plan::{
    Catalog, Fill, FillSource, ForeignKey, Index, JoinKey, JoinKind, Plan, Table, Timing,
};
use weir_types::{Error, IndexId, Key, Result, Row, SqlState, TableId};

use crate::constraint::{on, orphans, repeated_keys, spread};
use crate::{Savepoint, Transaction, violation};

/// Which deferred checks to make.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Due {
    /// Those of the constraints that are deferred no longer.
    Now,
    /// All.
    AtCommit,
}

/// What `SET CONSTRAINTS` has said: whether all, and then some by name, are deferred.
#[derive(Clone, Debug, Default)]
pub(crate) struct Modes {
    all: Option<bool>,
    /// Each key as it was when it was named.
    named: Vec<(ForeignKey, bool)>,
    /// Each unique constraint, by where its index is stored.
    unique: BTreeMap<IndexId, bool>,
}

/// What a transaction knows of repeated keys in deferrable constraints.
#[derive(Clone, Copy, Default)]
pub(crate) struct Duplicates {
    pub may_exist: bool,
    /// Whether any must be gone when the running statement ends.
    are_due: bool,
}

/// Whether `key` is what `earlier` has become. A new name leaves its ordinal alone, and a wider type its name.
fn is_same_key(earlier: &ForeignKey, key: &ForeignKey) -> bool {
    earlier.columns == key.columns
        && (earlier.name == key.name
            || (earlier.ordinal, earlier.references) == (key.ordinal, key.references))
}

/// For each foreign key, by what a renaming leaves alone: its suspect keys, each with the parent's
/// row that gave it up, if one did.
pub(crate) type Suspects = BTreeMap<(TableId, Vec<usize>, IndexId), BTreeMap<Key, Option<Row>>>;

impl Transaction {
    /// Lets deferred foreign keys wait for [`check_references`](Self::check_references), which must
    /// then be called before the commit. Otherwise each statement checks them at its end.
    pub fn allow_deferral(&mut self) {
        self.modes.get_or_insert_default();
    }

    /// Whether any check is waiting.
    pub fn has_deferred(&self) -> bool {
        !self.suspects.is_empty()
            || self.duplicates.may_exist
            || self.has_unlocked_parents && self.has_writes()
    }

    /// Whether the checks that are waiting at `savepoint` would still be made under `catalog`. A large load gives
    /// a key another index.
    pub fn keeps_deferred_in(&self, savepoint: &Savepoint, catalog: &Catalog) -> bool {
        let was_gone = |index| savepoint.catalog().index(index).is_none();
        self.suspects.keys().all(|&(.., index)| was_gone(index) || catalog.index(index).is_some())
    }

    /// Says whether the constraints with these `names`, or all if there is none, are `deferred`.
    pub fn set_constraints(
        &mut self,
        names: &[(weir_plan::NamespaceId, String)],
        deferred: bool,
    ) -> Result<()> {
        let catalog = &self.scope.catalog;
        for (schema, name) in names {
            let tables = || catalog.tables().filter(|table| table.belongs.schema == *schema);
            let key = tables().flat_map(|table| &table.foreign_keys).find(|key| key.name == *name);
            let index = catalog.index_named(*schema, name).filter(|index| index.constraint);
            let timing = key.map(|it| it.timing).or(index.map(|it| it.clauses.timing));
            let exists = timing.is_some()
                || tables().flat_map(|table| &table.checks).any(|c| c.name == *name);
            if !exists {
                let message = format!("constraint \"{name}\" does not exist");
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
            }
            if deferred && timing.unwrap_or_default() == Timing::NotDeferrable {
                let message = format!("constraint \"{name}\" is not deferrable");
                return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
        }
        let modes = self.modes.get_or_insert_default();
        if names.is_empty() {
            *modes = Modes { all: Some(deferred), ..Modes::default() };
        }
        let indexes = names.iter().filter_map(|(schema, name)| catalog.index_named(*schema, name));
        modes.unique.extend(indexes.map(|index| (index.storage(), deferred)));
        for (_, key) in catalog
            .foreign_keys()
            .filter(|(table, key)| names.contains(&(table.belongs.schema, key.name.clone())))
        {
            modes.named.retain(|(earlier, _)| earlier != key);
            modes.named.push((key.clone(), deferred));
        }
        Ok(())
    }

    pub(crate) fn defers(&self, key: &ForeignKey) -> bool {
        let mode = self.modes.as_ref().and_then(|modes| {
            let named = modes.named.iter().rfind(|(earlier, _)| is_same_key(earlier, key));
            named.map(|&(_, deferred)| deferred).or(modes.all)
        });
        key.timing != Timing::NotDeferrable
            && mode.unwrap_or(key.timing == Timing::InitiallyDeferred)
    }

    fn defers_unique(&self, index: &Index) -> bool {
        self.modes.as_ref().is_some_and(|modes| {
            let mode = modes.unique.get(&index.storage()).copied().or(modes.all);
            mode.unwrap_or(index.clauses.timing == Timing::InitiallyDeferred)
        })
    }

    /// Notes that a row has taken a key of a deferrable `index` which another has.
    pub(crate) fn note_duplicate(&mut self, index: &Index) {
        self.duplicates.may_exist = true;
        self.duplicates.are_due |= !self.defers_unique(index);
    }

    /// Fails if the statement that is ending has left a duplicate whose check is not deferred.
    pub(crate) async fn check_new_duplicates(&mut self) -> Result<()> {
        match std::mem::take(&mut self.duplicates.are_due) {
            true => Box::pin(self.check_duplicates(Due::Now)).await,
            false => Ok(()),
        }
    }

    async fn check_duplicates(&self, due: Due) -> Result<()> {
        let (catalog, overlay) = (&self.scope.catalog, &self.scope.overlay);
        let indexes = overlay.tables().flat_map(|table| catalog.indexes_of(table));
        let indexes = indexes
            .filter(|it| it.is_deferrable() && (due == Due::AtCommit || !self.defers_unique(it)));
        for index in Vec::from_iter(indexes) {
            let (table, width) = (self.scope.table(index.table)?, index.columns.len());
            let written =
                Vec::from_iter(overlay.versions(table.id).filter_map(|it| it.after.as_ref()));
            for batch in written.chunks(crate::limits::BATCH_ROWS) {
                let key = |row: &&Row| {
                    index.columns.iter().map(|&it| Expr::Literal(row[it].clone())).collect()
                };
                let keys = Plan::Constant { rows: batch.iter().map(key).collect(), width };
                let null_safe = index.clauses.equates_nulls;
                let on = index
                    .columns
                    .iter()
                    .zip(0..)
                    .map(|(&left, right)| JoinKey { left, right, null_safe })
                    .collect();
                let rows = Plan::Table { id: table.id, width: table.columns.len() };
                if let Some(key) = self
                    .any(repeated_keys(rows.join(JoinKind::Semi, keys, on, None), index), 0)
                    .await?
                {
                    return Err(violation::duplicate(table, index, &spread(table, index, &key)));
                }
            }
        }
        Ok(())
    }

    /// Notes that rows of `child` may refer to `values` in vain.
    pub(crate) fn suspect(
        &mut self,
        (child, key): (TableId, &ForeignKey),
        values: Key,
        former_holder: Option<Row>,
    ) -> Result<()> {
        let bytes = values.heap_size() + former_holder.as_ref().map_or(0, Row::heap_size);
        self.lease.grow(2 * size_of::<(Key, Option<Row>)>() + bytes)?;
        let suspects = self.suspects.entry((child, key.columns.clone(), key.references));
        suspects.or_default().entry(values).or_insert(former_holder);
        Ok(())
    }

    /// Makes the deferred checks, if no commit will.
    pub(crate) async fn end_statement(&mut self) -> Result<()> {
        if self.modes.is_none() && self.has_deferred() {
            self.check_references(Due::AtCommit).await?;
            self.suspects.clear();
        }
        Ok(())
    }

    /// Fails if a deferred constraint that is `due` is broken.
    pub async fn check_references(&self, due: Due) -> Result<()> {
        if self.duplicates.may_exist {
            Box::pin(self.check_duplicates(due)).await?;
        }
        for (child, key) in self.scope.catalog.foreign_keys() {
            if due == Due::AtCommit || !self.defers(key) {
                self.check_suspects(child, key).await?;
            }
        }
        Ok(())
    }

    /// To be called before the transaction sees the catalog `after`, in which `fill` has replaced a table. The checks that
    /// are waiting pass to the new keys. Those whose values it changes could not be made later, and are made now.
    pub async fn carry_deferred(&mut self, fill: &Fill, after: &Catalog) -> Result<()> {
        let FillSource::Table(old) = fill.source else { return Ok(()) };
        let before = self.scope.catalog.clone();
        for (child, key) in before.foreign_keys() {
            let name = (child.id, key.columns.clone(), key.references);
            let is_replaced = child.id == old || after.index(key.references).is_none();
            let Some(suspects) = self.suspects.get(&name).filter(|_| is_replaced) else { continue };
            let heir = if child.id == old { fill.table } else { child.id };
            let is_unchanged = |new: &&ForeignKey| {
                let referent = after.index(new.references).expect("a foreign key has a referent");
                is_same_key(key, new)
                    && fill.keeps(heir, &new.columns)
                    && fill.keeps(referent.table, &referent.columns)
            };
            match after.table(heir).and_then(|it| it.foreign_keys.iter().find(is_unchanged)) {
                Some(new) => {
                    for (values, former_holder) in suspects.clone() {
                        self.suspect((heir, new), values, former_holder)?;
                    }
                }
                None => self.check_suspects(child, key).await?,
            }
        }
        Ok(())
    }

    /// Fails if a row of `child` refers by `key` to a suspect that no row has.
    async fn check_suspects(&self, child: &Table, key: &ForeignKey) -> Result<()> {
        let name = (child.id, key.columns.clone(), key.references);
        let Some(suspects) = self.suspects.get(&name) else { return Ok(()) };
        let index = self.scope.catalog.index(key.references).expect("a foreign key has a referent");
        let parent = self.scope.table(index.table)?;
        let literals = |key: &Key| key.values().into_iter().map(Expr::Literal).collect();
        let (rows, width) = (suspects.keys().map(literals).collect(), key.columns.len());
        let referrers = Plan::Table { id: child.id, width: child.columns.len() };
        let referrers =
            referrers.join(JoinKind::Semi, Plan::Constant { rows, width }, on(key), None);
        let Some(row) = self.any(orphans(referrers, key, parent, index), 0).await? else {
            return Ok(());
        };
        Err(match &suspects[&row.key(&key.columns)] {
            Some(old) => violation::still_referenced((parent, index), (child, key), old),
            None => violation::orphan(child, key, (parent, index), &row),
        })
    }
}
