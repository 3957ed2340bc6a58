//! Plans that change a table, and the reads that a change depends on.
//!
//! Every row here is whole: it has one value for each of the table's columns, already cast to the
//! column's type, with NULL for a dropped one. Checking constraints is left to whoever runs the plan.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{IndexId, Key, TableId};

use crate::{Catalog, OutputColumn, Plan, Sequence, Table};

/// `INSERT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Insert {
    /// The table to add to.
    pub table: TableId,
    /// The rows to add, with defaults applied, each followed by whatever else `RETURNING` needs.
    pub source: Plan,
    /// What to do instead of failing on a duplicate key.
    pub on_conflict: Option<OnConflict>,
    /// What to return, computed from each row as written and what followed it. After those comes 1 if it was updated, or else 0.
    pub returning: Option<Returning>,
}

/// `ON CONFLICT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnConflict {
    /// The unique indexes whose duplicates take the action. A duplicate in any other is an error.
    pub arbiters: Vec<IndexId>,
    /// The action.
    pub action: ConflictAction,
}

/// What an `INSERT` does with a row whose key is taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConflictAction {
    /// Skip it.
    Nothing,
    /// Replace the existing row. The expressions see `existing ++ proposed`.
    Update {
        /// The whole replacement row.
        row: Vec<Expr>,
        /// Unless this is true, the existing row stays and the proposed one is skipped.
        filter: Option<Expr>,
    },
}

/// `UPDATE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The table to change.
    pub table: TableId,
    /// `old row ++ new row ++ whatever else RETURNING needs`. A join can yield an old row several
    /// times; only one of those counts.
    pub source: Plan,
    /// What to return, computed from each source row that counted.
    pub returning: Option<Returning>,
    /// The last of the columns that it sets by other columns: from their values, or in rows that they choose.
    pub filled: Option<usize>,
    /// Unless it looks its rows up by a value: the columns that it computes from other columns, and those of
    /// the others that are the table's too.
    pub copied: Vec<usize>,
}

/// `DELETE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delete {
    /// The table to remove from.
    pub table: TableId,
    /// `old row ++ whatever else RETURNING needs`. A join can yield an old row several times; only
    /// one of those counts.
    pub source: Plan,
    /// What to return, computed from each source row that counted.
    pub returning: Option<Returning>,
}

/// `RETURNING`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Returning {
    /// One expression for each column.
    pub exprs: Vec<Expr>,
    /// The columns' names and types.
    pub columns: Vec<OutputColumn>,
}

/// `COPY ... FROM STDIN`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyIn {
    /// The table to add to.
    pub table: TableId,
    /// That table as it was when the statement was bound. It may change while the lines arrive.
    pub bound: Arc<Table>,
    /// The fields of each line that the client sends.
    pub fields: Vec<OutputColumn>,
    /// The whole row to add, computed from a line's fields and the defaults.
    pub row: Vec<Expr>,
    /// The sequences that those defaults draw from. They too may be dropped while the lines arrive.
    pub sequences: Vec<Arc<Sequence>>,
    /// How the lines are written.
    pub format: CopyFormat,
}

/// How `COPY` writes rows, with every default filled in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyFormat {
    /// Text, CSV or binary.
    pub encoding: CopyEncoding,
    /// The byte between fields.
    pub delimiter: u8,
    /// The field that stands for NULL.
    pub null: String,
    /// Whether the first line holds the columns' names.
    pub header: bool,
    /// Whether those names are checked.
    pub matches_header: bool,
    /// The encoding of its text.
    pub charset: weir_types::Charset,
    /// The fields of CSV that are quoted whatever they hold, counted from zero.
    pub force_quote: Vec<usize>,
    /// Those that are NULL even if `null` is quoted.
    pub force_null: Vec<usize>,
    /// Those that are not NULL, though `null` is not quoted.
    pub force_not_null: Vec<usize>,
    /// Whether a value may be in its [compact form](weir_types::compact_row), as in a backup. Only for text.
    pub compact: bool,
}

/// The `FORMAT` of a `COPY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyEncoding {
    /// Backslash escapes.
    Text,
    /// Quoted fields.
    Csv {
        /// The byte around a quoted field.
        quote: u8,
        /// The byte before a quote inside one.
        escape: u8,
    },
    /// PostgreSQL's binary format.
    Binary,
}

/// Something that a transaction read, and that must be unchanged when it commits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Read {
    /// The rows, present or not, with these values in one or more leading columns of an index.
    Key(IndexId, Key),
    /// Every row of a table, present or not.
    Table(TableId),
    /// A table's definition.
    Schema(TableId),
    /// That some row has this whole key of a unique index, whatever else is in the row.
    Presence(IndexId, Key),
    /// Like `Key`, but only the rows in a range of the index's order. The key may have no columns.
    Range(IndexId, Key, Box<crate::KeyRange>),
}

impl Read {
    /// The table that it is of, unless that is known only by an index which `catalog` lacks.
    pub fn table(&self, catalog: &Catalog) -> Option<TableId> {
        match self {
            Read::Table(table) | Read::Schema(table) => Some(*table),
            Read::Key(index, _) | Read::Presence(index, _) | Read::Range(index, ..) => {
                Some(catalog.index(*index)?.table)
            }
        }
    }
}
