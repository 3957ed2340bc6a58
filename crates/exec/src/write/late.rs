//! The actions of a foreign key that was added after the statements that set them off.
//!
//! They are taken at the commit, as if those statements had come after the key. That is true to what the
//! client saw only if it saw none of the rows that they change, if the net change to each row tells what was
//! done to it, and if no other foreign key could tell that they came last. Otherwise none is taken, and
//! the key's [recheck](crate::recheck) decides.

use std::collections::BTreeSet;

use weir_expr::Context;
use weir_plan::{ForeignKey, Index, ReferentialAction};
use weir_types::{HashMap, HashSet, Result, Row, TableId};

use super::foreign::references_to;
use super::writer::{Edit, Writer};
use crate::overlay::Version;
use crate::{Due, Transaction, Written};

impl Transaction {
    /// Takes the actions of `child`'s `key` for the rows that are written already, unless that would change a
    /// table which its statements have `used`.
    pub async fn act_late(
        &mut self,
        (child, key): (TableId, &ForeignKey),
        used: &BTreeSet<TableId>,
        now: i64,
    ) -> Result<()> {
        let catalog = self.scope.catalog.clone();
        let parent = catalog.index(key.references).and_then(|index| catalog.table(index.table));
        let mut references = parent.into_iter().flat_map(|it| references_to(&catalog, it));
        let Some(reference) = references.find(|it| (it.child.id, it.key) == (child, key)) else {
            return Ok(());
        };
        let edits = self.losses(reference.index).unwrap_or_default();
        if edits.is_empty() {
            return Ok(());
        }
        let (context, start) = (Context::at(now), self.undo.len());
        let mut writer = Writer::new(self, &context);
        writer.settle_key(reference, &edits).await?;
        let changed = writer.transaction.undo[start..].iter().map(|((table, _), _)| *table);
        let changed = BTreeSet::from_iter(changed);
        if !changed.is_disjoint(used)
            || writer.transaction.needs_order((child, key), &changed, used)
        {
            return Ok(());
        }
        writer.keep(Written::default());
        self.check_references(Due::AtCommit).await
    }

    /// Whether a foreign key besides the one that has `acted` might have refused its statements, had the tables
    /// been `changed` in their turn. It would if it links one of those to a table that they wrote.
    fn needs_order(
        &self,
        acted: (TableId, &ForeignKey),
        changed: &BTreeSet<TableId>,
        used: &BTreeSet<TableId>,
    ) -> bool {
        let catalog = &self.scope.catalog;
        let mut others = catalog.foreign_keys().filter(|&(child, key)| (child.id, key) != acted);
        others.any(|(child, key)| {
            let index = catalog.index(key.references).expect("a foreign key has a referent");
            let refuses = |edit: &Edit| {
                let action = if edit.new.is_some() { key.on_update } else { key.on_delete };
                matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict)
            };
            let has_refused = || self.losses(index).is_none_or(|edits| edits.iter().any(refuses));
            let is_written = |table| used.contains(&table) && self.has_written(table);
            (changed.contains(&child.id) && is_written(index.table) && has_refused())
                || (changed.contains(&index.table) && is_written(child.id))
        })
    }

    /// The edits by which rows have given up their keys in `index`. `None` if a row was written again after
    /// that, if another has taken its key, or if the table was truncated, which sets off no action.
    fn losses(&self, index: &Index) -> Option<Vec<Edit>> {
        let table = self.scope.catalog.table(index.table)?;
        let id = |row: &Row| row.key(&self.scope.catalog.primary_key(table).columns);
        let keeps_key = |version: &Version| match (&version.before, &version.after) {
            (Some(old), Some(new)) if version.moved_from.is_none() => {
                index.columns.iter().all(|&column| old.get(column) == new.get(column))
            }
            _ => false,
        };
        let replaced = self.undo.iter().filter(|((of, _), _)| *of == table.id);
        let mut replaced = replaced.filter_map(|(_, it)| it.as_ref()).filter(|it| !keeps_key(it));
        // That goes for a row that has its key back too: acting only for the others would fit neither order.
        if self.truncated.contains(&table.id)
            || replaced.any(|it| it.before.is_some() || it.moved_from.is_some())
        {
            return None;
        }

        let versions = || self.scope.overlay.versions(table.id);
        let moved = versions().filter_map(|it| Some((id(it.moved_from.as_ref()?), &it.after)));
        let moved = HashMap::from_iter(moved);
        let kept = versions().filter_map(|it| Some(it.after.as_ref()?.key(&index.columns)));
        let kept = HashSet::from_iter(kept);
        let mut edits = Vec::new();
        for version in versions() {
            let Some(old) = &version.before else { continue };
            let in_place = if version.moved_from.is_none() { &version.after } else { &None };
            let new = moved.get(&id(old)).copied().unwrap_or(in_place).clone();
            let edit = Edit { old: Some(old.clone()), new, rewrites: None };
            if let Some(key) = edit.disturbs(&index.columns) {
                if kept.contains(&key) {
                    return None;
                }
                edits.push(edit);
            }
        }
        Some(edits)
    }
}
