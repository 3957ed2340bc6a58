//! Computed indexes: those that replicas keep of a materialization which has one row for each row of a table.
//!
//! Such a materialization is a *projection*: a filter, some columns, and expressions of those. An upquery could not find
//! its rows by an expression, or in the order of one, without reading the whole table. So its indexes are on disk, all
//! but its primary key. Each replica computes their rows from the table's changes, and the log knows nothing of them.

use std::sync::Arc;

use weir_expr::{Context, Expr, evaluate};
use weir_types::{Result, Row, TableId, Value};

use crate::{Catalog, Derivation, Index, StoredJoin, Table, filter_project};

impl Table {
    /// Its derivation, if that is a join of one part.
    pub fn projection(&self) -> Option<&StoredJoin> {
        let Derivation::Join(join) = self.derivation.as_deref()? else { return None };
        (join.parts.len() == 1).then_some(join)
    }

    /// Whether it has a row for each row of `source` that passes a filter.
    pub fn projects(&self, source: TableId) -> bool {
        self.projection().is_some_and(|it| it.parts[0].table == source)
    }
}

impl StoredJoin {
    /// Whether a replica may give up computing a projection's index. Even a comparison can be too costly.
    pub fn can_be_too_costly(&self) -> bool {
        let root = &self.parts[0];
        let mut exprs = root.filter.iter().chain(&root.columns).chain(&self.computed);
        !exprs.all(|expr| matches!(expr, Expr::Column(_) | Expr::Literal(_)))
    }

    /// The row that a projection has for a `row` of its table, if it has one.
    pub fn project(&self, row: &[Value]) -> Result<Option<Row>> {
        let root = &self.parts[0];
        let Some(kept) = filter_project(root.filter.as_ref(), Some(&root.columns), row)? else {
            return Ok(None);
        };
        let computed = evaluate(&self.computed, &kept, &Context::default())?;
        Ok(Some(kept.iter().chain(computed.iter()).cloned().collect()))
    }
}

impl Catalog {
    /// If `index` is computed: the table that its rows follow from, and how.
    pub fn projected(&self, index: &Index) -> Option<(&Arc<Table>, &StoredJoin)> {
        let table = self.table(index.table).filter(|table| table.primary != index.id)?;
        let join = table.projection().filter(|_| self.is_virtual(table.id))?;
        let source = self.table(join.parts[0].table)?;
        source.derivation.is_none().then_some((source, join))
    }

    /// Whether the store has the rows of `index`.
    pub fn is_on_disk(&self, index: &Index) -> bool {
        !self.is_virtual(index.table) || self.projected(index).is_some()
    }

    /// The indexes on disk that a change to `table` is written to: its own, and then the computed ones.
    pub fn indexes_fed_by(&self, table: TableId) -> impl Iterator<Item = &Arc<Index>> {
        let above = self.derived_from(table).iter().flat_map(|&id| self.indexes_of(id));
        self.indexes_of(table).iter().chain(above.filter(|index| self.projected(index).is_some()))
    }
}
