//! A materialized many-to-many join of two tables.

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{Row, TableId, Value};

/// A row for each two rows, one of each side, that agree on some columns. NULL agrees with nothing.
///
/// Its row is the primary keys of both sides, which together are its own, and then the other columns of each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairs {
    /// They may be of one table.
    pub sides: [PairSide; 2],
}

/// One table of [`Pairs`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairSide {
    /// The table, which is no materialization.
    pub table: TableId,
    /// What must be true of its row.
    pub filter: Option<Expr>,
    /// The columns that are kept of it, each once. They begin with its primary key.
    pub columns: Vec<usize>,
    /// How many that has.
    pub key_columns: usize,
    /// The places among `columns` of those that it is joined on.
    pub on: Vec<usize>,
}

impl Pairs {
    /// How many columns its primary key has.
    pub fn key_columns(&self) -> usize {
        self.sides.iter().map(|side| side.key_columns).sum()
    }

    /// For each column of its row, the number of a side, and a place among the `columns` of that.
    pub fn layout(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let keys = self.sides.each_ref().map(|side| 0..side.key_columns);
        let others = self.sides.each_ref().map(|side| side.key_columns..side.columns.len());
        let parts = keys.into_iter().enumerate().chain(others.into_iter().enumerate());
        parts.flat_map(|(nth, places)| places.map(move |at| (nth, at)))
    }

    /// The row for what is `kept` of a row of each side.
    pub fn row(&self, kept: [&[Value]; 2]) -> Row {
        self.layout().map(|(nth, at)| kept[nth][at].clone()).collect()
    }

    /// If `value` is a column of its row: the number of the side that has it, and that column of the side's table.
    pub fn carried(&self, value: &Expr) -> Option<(usize, Expr)> {
        let (nth, at) = self.layout().nth(value.as_column()?)?;
        Some((nth, Expr::Column(self.sides[nth].columns[at])))
    }
}

impl PairSide {
    /// The table's columns that it is joined on.
    pub fn joined_columns(&self) -> Vec<usize> {
        self.on.iter().map(|&at| self.columns[at]).collect()
    }
}
