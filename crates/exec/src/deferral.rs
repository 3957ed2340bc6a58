//! Foreign keys whose checks wait for the commit.
//!
//! A statement that may have broken one only notes the key's values as *suspect*. The check asks
//! whether any row refers to a suspect that no row has. That is a fault however it came about, so a
//! suspect need never be withdrawn, not even by a rollback to a savepoint.

use std::collections::BTreeMap;

use weir_expr::Expr;
use weir_plan::{Catalog, ForeignKey, JoinKind, Plan, Timing};
use weir_types::{Error, IndexId, Key, Result, Row, SqlState, TableId};

use crate::constraint::{on, orphans};
use crate::{Savepoint, Transaction, violation};

/// Which deferred checks to make.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Due {
    /// Those of the foreign keys that are deferred no longer.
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
            let exists = key.is_some()
                || catalog.index_named(*schema, name).is_some_and(|index| index.constraint)
                || tables().flat_map(|table| &table.checks).any(|c| c.name == *name);
            if !exists {
                let message = format!("constraint \"{name}\" does not exist");
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
            }
            if deferred && key.is_none_or(|key| key.timing == Timing::NotDeferrable) {
                let message = format!("constraint \"{name}\" is not deferrable");
                return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
        }
        let modes = self.modes.get_or_insert_default();
        if names.is_empty() {
            *modes = Modes { all: Some(deferred), named: Vec::new() };
        }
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

    /// Fails if a deferred foreign key that is `due` is broken.
    pub async fn check_references(&self, due: Due) -> Result<()> {
        let catalog = &self.scope.catalog;
        for (child, key) in catalog.foreign_keys() {
            let suspects = self.suspects.get(&(child.id, key.columns.clone(), key.references));
            let Some(suspects) = suspects.filter(|_| due == Due::AtCommit || !self.defers(key))
            else {
                continue;
            };
            let index = catalog.index(key.references).expect("a foreign key has a referent");
            let parent = self.scope.table(index.table)?;
            let literals = |key: &Key| key.values().into_iter().map(Expr::Literal).collect();
            let (rows, width) = (suspects.keys().map(literals).collect(), key.columns.len());
            let referrers = Plan::Table { id: child.id, width: child.columns.len() };
            let referrers =
                referrers.join(JoinKind::Semi, Plan::Constant { rows, width }, on(key), None);
            if let Some(row) = self.any(orphans(referrers, key, parent, index), 0).await? {
                return Err(match &suspects[&row.key(&key.columns)] {
                    Some(old) => violation::still_referenced((parent, index), (child, key), old),
                    None => violation::orphan(child, key, parent, &row),
                });
            }
        }
        Ok(())
    }
}
