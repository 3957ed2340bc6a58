//! The rows that a DDL statement gives to a table which it makes.
//!
//! A table is *rewritten* by making another, with a new id, and dropping the first.

use weir_expr::Expr;
use weir_types::TableId;

use crate::{Constraint, Query};

/// A new table that does not start empty.
#[derive(Clone, Debug)]
pub struct Fill {
    /// The table.
    pub table: TableId,
    /// What its rows are made from.
    pub source: FillSource,
    /// A whole row of the table, from one of the source. Generated columns and new row ids are left NULL.
    pub row: Vec<Expr>,
    /// The checks and foreign keys that hold of the new rows if they held of the source's.
    pub inherited: Vec<Constraint>,
}

impl Fill {
    /// Whether these `columns` of `table`, which may be any table, have the values that they had before.
    pub fn keeps(&self, table: TableId, columns: &[usize]) -> bool {
        table != self.table || columns.iter().all(|&it| self.row[it] == Expr::Column(it))
    }
}

/// Where the rows of a [`Fill`] come from.
#[derive(Clone, Debug)]
pub enum FillSource {
    /// The table that is being rewritten.
    Table(TableId),
    /// The query of `CREATE TABLE AS`.
    Query(Box<Query>),
}
