//! Columns whose values Weir computes: row ids, generated columns, and the expressions of indexes.
//!
//! An index on an expression is an ordinary index on a hidden generated column. So the store, the
//! conflict check and the caches know nothing of expressions.

use pg_query::Node;
use pg_query::protobuf::DropBehavior;
use weir_expr::Expr;
use weir_plan::{Column, Generated, Index, ObjectId, Table};
use weir_types::{Error, IndexId, Result, SqlState, TableId, Type, fuel};

use super::dependents::{names_column, views_above};
use super::editor::Editor;
use super::index::check_key_types;
use super::table::check_width;
use crate::ast::refuse;
use crate::bind::{Text, computed};

impl Editor {
    /// Adds a hidden column, in the place of one that is no longer used if there is any, and gives its number.
    fn add_hidden(&mut self, id: TableId, column: Column) -> Result<usize> {
        let table = self.table(id);
        let vacant = table.columns.iter().position(|it| it.hidden && it.is_vacant());
        let number = vacant.unwrap_or(table.published_width());
        self.place_column((id, number), column);
        self.rewrite_column((id, number), Expr::NULL);
        check_width(&self.table(id)).map(|()| number)
    }

    /// Has the rows of a table identified by a row id, in the new index `primary`.
    pub(super) fn add_row_id(&mut self, id: TableId, primary: IndexId) -> Result<()> {
        let number = self.add_hidden(id, Column::row_id())?;
        let table = self.table(id);
        let name = self.choose_name(table.belongs.schema, &[table.name.as_str()], "rowid");
        self.put(Index { name, implicit: true, ..Index::new(primary, id, vec![number]) });
        self.edit_table(id, |table| table.primary = primary);
        Ok(())
    }

    /// Has the rows of a table that has no primary key identified by `key`.
    pub(super) fn set_primary_key(&mut self, key: &Index) {
        let old = self.table(key.table);
        self.forbid_nulls(old.id, &key.columns);
        if let Some(row_id) = old.row_id() {
            self.edit_table(old.id, |table| {
                table.columns[row_id] = table.columns[row_id].placeholder();
                table.primary = key.id;
            });
            self.remove(ObjectId::Index(old.primary));
            self.rewrite(old.id);
        }
    }

    /// Leaves the primary key of a table as a unique constraint. Views go by the key, so they are typed again.
    pub(super) fn unset_primary_key(&mut self, id: TableId) -> Result<()> {
        let is_second = self.rewrite.as_ref().is_some_and(|it| it.table != id);
        refuse(is_second, "dropping the primary keys of two tables in one statement")?;
        let (views, primary) =
            (views_above(&self.catalog, ObjectId::Table(id))?, IndexId(self.fresh_id()));
        self.remove_stored_above(id, None)?;
        self.change_beneath(&views, true, |editor| editor.add_row_id(id, primary))
    }

    /// Gives their expressions to new generated columns, once all the columns that those may name are there.
    pub(super) fn add_generated(&mut self, id: TableId, all: &[(usize, &Node)]) -> Result<()> {
        for &(number, _) in all {
            let unbound = Generated { expr: Expr::NULL, definition: Default::default() };
            self.edit_table(id, |table| table.columns[number].generated = Some(unbound));
            self.rewrite(id);
        }
        for &(number, node) in all {
            let (table, text) = (self.table(id), Text::New(node, &self.zone, &self.path));
            let generated =
                computed::generated(text, (&table, &table.columns[number]), &self.catalog)?;
            self.edit_table(id, |table| table.columns[number].generated = Some(generated));
        }
        Ok(())
    }

    /// The column that holds an expression of an index with this `predicate`, which is added if need be.
    ///
    /// An expression may fail for the rows that an index leaves out, and is NULL there. So only indexes of the same rows
    /// share a column. Filling a new one is what tests the rows of a new index.
    pub(super) fn column_for(
        &mut self,
        id: TableId,
        (held, ty): (Generated, Type),
        predicate: Option<&Expr>,
    ) -> Result<usize> {
        let has_same_rows = |&column: &usize| {
            let indexes = self.catalog.indexes_of(id).iter();
            let mut users = indexes.filter(|it| !it.implicit && it.reads(column));
            held.expr.takes_any_value()
                || users.all(|it| it.predicate() == predicate && !it.clauses.is_broken)
        };
        let shared = self.table(id).columns_holding(&held.expr).find(has_same_rows);
        held.expr.as_column().or(shared).map_or_else(|| self.add_holder(id, held, ty), Ok)
    }

    /// Adds a column that holds an expression of an index, and gives its number.
    pub(super) fn add_holder(&mut self, id: TableId, held: Generated, ty: Type) -> Result<usize> {
        self.add_hidden(id, Column { generated: Some(held), ..Column::hidden(ty) })
    }

    /// Types again what is computed from or for a column whose type has changed.
    pub(super) fn retype_generated(&mut self, id: TableId, changed: usize) -> Result<()> {
        let table = self.table(id);
        for (number, column) in table.columns.iter().enumerate() {
            let is_affected =
                |it: &&Generated| number == changed || it.expr.columns().contains(&changed);
            let Some(old) = column.generated.as_ref().filter(is_affected) else { continue };
            let text = Text::Kept(&old.definition);
            let (mut new, ty) = if column.hidden {
                computed::indexed(text, &table, &self.catalog)?
            } else if number == changed {
                (computed::generated(text, (&table, column), &self.catalog)?, column.ty.clone())
            } else {
                let message = "cannot alter type of a column used by a generated column";
                return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            };
            check_key_types(column.hidden.then_some(&ty).into_iter())?;
            if !column.hidden {
                new.expr = new.expr.with_math_of(&old.expr);
            }
            if new.expr != old.expr && column.hidden {
                self.rewrite(id);
            } else if new.expr != old.expr {
                self.require_same_values((id, number), &new.expr)?;
            }
            self.place_column((id, number), Column { ty, generated: Some(new), ..column.clone() });
        }
        Ok(())
    }

    /// Drops what is computed from a column that is about to be dropped.
    pub(super) fn drop_generated_from(
        &mut self,
        table: &Table,
        source: usize,
        behavior: DropBehavior,
    ) -> Result<()> {
        for (number, column) in table.columns.iter().enumerate() {
            let Some(Generated { expr, definition }) = &column.generated else { continue };
            // Two generated columns can name each other only in parts that are ignored.
            let is_peer = !column.hidden && table.columns[source].generated.is_some();
            if is_peer || !names_column((expr, definition), (table, source), &self.catalog) {
                continue;
            }
            if !table.columns[number].hidden && behavior != DropBehavior::DropCascade {
                let [source, dependent] = [source, number]
                    .map(|it| format!("column {} of table {}", table.columns[it].name, table.name));
                let message = format!("cannot drop {source} because other objects depend on it");
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_detail(format!("{dependent} depends on {source}")));
            }
            self.drop_column(table.id, number, behavior)?;
        }
        Ok(())
    }

    /// Drops the hidden columns whose indexes have gone.
    pub(super) fn drop_unindexed_expressions(&mut self) -> Result<()> {
        let catalog = self.catalog.clone();
        for table in catalog.tables() {
            for (number, _) in table.generated_columns().filter(|(it, _)| table.columns[*it].hidden)
            {
                fuel::check_stop()?;
                if !catalog.indexes_of(table.id).iter().any(|it| !it.implicit && it.names(number)) {
                    self.drop_column(table.id, number, DropBehavior::DropRestrict)?;
                }
            }
        }
        Ok(())
    }
}
