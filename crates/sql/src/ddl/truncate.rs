//! Which tables a `TRUNCATE` empties, and `RESTART IDENTITY`, which makes it a change of the schema.

use pg_query::protobuf::{DropBehavior, TruncateStmt};
use weir_plan::{Catalog, Object, ObjectId, Privilege, Restart, Sequence, Table};
use weir_types::{Error, Result, SqlState, TableId, fuel};

use super::editor::{Editor, wrong_kind};
use crate::ast::cast;

impl Editor {
    /// Each table gives way to an empty successor, so that its rows go at the position where its sequences restart.
    pub(super) fn truncate_and_restart(&mut self, truncate: &TruncateStmt) -> Result<()> {
        let mut tables = Vec::new();
        for relation in &truncate.relations {
            match self.subject(Some(cast!(relation, RangeVar)))? {
                Object::Table(table) if tables.contains(&table.id) => {}
                Object::Table(table) => tables.push(table.id),
                other => return Err(wrong_kind(other.name(), "table")),
            }
        }
        for id in with_referrers(tables, truncate.behavior(), &self.catalog)? {
            fuel::check_stop()?;
            self.require(Privilege::Truncate, ObjectId::Table(id))?;
            for old in self
                .catalog
                .clone()
                .sequences()
                .filter(|it| it.owner.is_some_and(|(table, _)| table == id))
            {
                self.check_owner(&Object::Sequence(old.clone()))?;
                let restart = Some(Restart { id: self.fresh_id(), value: old.start });
                self.put(Sequence { restart, ..Sequence::clone(old) });
            }
            self.replace_table(Table::clone(&self.table(id)))?;
        }
        Ok(())
    }
}

/// `tables`, and under `CASCADE` all that refer to them. Otherwise none may.
pub(crate) fn with_referrers(
    mut tables: Vec<TableId>,
    behavior: DropBehavior,
    catalog: &Catalog,
) -> Result<Vec<TableId>> {
    while let Some(referrer) = referrer(&tables, catalog) {
        if behavior != DropBehavior::DropCascade {
            let message = "cannot truncate a table referenced in a foreign key constraint";
            let hint = format!(
                "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                referrer.name
            );
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint));
        }
        tables.push(referrer.id);
    }
    Ok(tables)
}

/// A table that is not among `tables` but refers to one that is.
fn referrer<'a>(tables: &[TableId], catalog: &'a Catalog) -> Option<&'a Table> {
    let is_among = |index| catalog.index(index).is_some_and(|it| tables.contains(&it.table));
    let mut keys = catalog.foreign_keys();
    keys.find(|(child, key)| !tables.contains(&child.id) && is_among(key.references))
        .map(|(child, _)| &**child)
}
