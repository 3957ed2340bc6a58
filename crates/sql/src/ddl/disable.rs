//! Makes way for a column that an upstream has dropped. A subscription can neither refuse that nor drop a user's views.
//!
//! So each view that needs the column fails every read from then on, and rests on nothing. It keeps its name, its columns, its
//! grants and its text. A view above it cannot be bound meanwhile, and would be in the way of the table's next change if it
//! named that too, so then it is disabled as well. The others above it answer again as soon as it has been replaced.

use weir_plan::{Definition, ObjectId, Plan, Table, View};
use weir_types::{Error, Result, SqlState, TableId};

use super::dependents::{views_above, views_on_column};
use super::editor::Editor;

impl Editor {
    pub(super) fn disable_views_on(&mut self, id: TableId, number: usize) -> Result<()> {
        let table = self.table(id);
        let mut without = Table::clone(&table);
        without.columns[number] = table.columns[number].placeholder();
        loop {
            let mut after = self.catalog.clone();
            after.apply(&[without.clone().into()]);
            // The lowest comes first.
            let affected = views_on_column(&self.catalog, &after, id, number)?;
            let Some(old) = affected.first() else { return Ok(()) };
            let message = format!(
                "the upstream has dropped column {} of table {}, which view {} uses",
                table.columns[number].name, table.name, old.name
            );
            let error = Error::new(SqlState::UNDEFINED_COLUMN, message)
                .with_hint("Replace that view, or drop it.");
            let above = views_above(&self.catalog, ObjectId::View(old.id))?;
            let mut new = View::clone(old);
            new.query.plan = Plan::failing(old.query.columns.len(), error);
            (new.query.order, new.key_origins, new.uses) = Default::default();
            new.definition = Definition { sql: new.definition.sql, ..Definition::default() };
            self.put_successor(old, new)?;
            above.iter().try_for_each(|view| self.rebind(ObjectId::View(view.id), None))?;
        }
    }
}
