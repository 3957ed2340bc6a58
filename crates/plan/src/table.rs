//! Tables, with their checks and foreign keys.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{IndexId, PackedRow, Row, TableId, Value};

use crate::{Belonging, Column, DefaultCollation, Definition, Derivation, Followed, RowSecurity};

/// A table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its identity, which outlives a renaming.
    pub id: TableId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    #[serde(default)]
    pub belongs: Belonging,
    /// Its columns. Published ones only ever append, so a column's number is its identity.
    pub columns: Vec<Column>,
    /// The index that identifies its rows: its primary key, or else one on its [row id](Column::row_id).
    pub primary: IndexId,
    /// What must not be false of any row.
    pub checks: Vec<Check>,
    /// Its references to other tables.
    pub foreign_keys: Vec<ForeignKey>,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
    /// How its rows follow from other tables', if it is a materialization. SQL cannot see such a table.
    pub derivation: Option<Arc<Derivation>>,
    /// Its storage parameters, as `name=value`. They tune PostgreSQL's heap, and are kept only for the system catalogs.
    #[serde(default)]
    pub options: Vec<String>,
    /// Whether it is still being [filled](crate::Fill). SQL cannot see such a table either.
    #[serde(default)]
    pub is_shadow: bool,
    /// The subscription that writes it, if one does. No statement then may.
    #[serde(default)]
    pub followed: Option<Arc<Followed>>,
    /// What each commit does to it, if it is temporary.
    #[serde(default)]
    pub on_commit: OnCommit,
    /// The id that it had before a rewrite first gave it another.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub first_id: Option<TableId>,
    /// That of the database which it comes from, if that is an upstream's.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub default_collation: DefaultCollation,
    /// That of the upstream's table which it comes from.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub row_security: RowSecurity,
}

/// The `ON COMMIT` of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    /// Nothing happens.
    #[default]
    PreserveRows,
    /// It is emptied.
    DeleteRows,
    /// It is dropped.
    Drop,
}

impl Table {
    /// The key of one `column` of a packed row.
    #[inline]
    pub fn key_of_column(&self, row: &[u8], column: usize) -> weir_types::Key {
        let mut key = weir_types::Key::EMPTY;
        match weir_types::PackedRow::column_of(row, column) {
            Some(value) => key.push_packed(value),
            None => key.push(&self.columns[column].missing),
        }
        key
    }

    /// A table with no constraints.
    pub fn new(
        id: TableId,
        name: impl Into<String>,
        columns: Vec<Column>,
        primary: IndexId,
    ) -> Table {
        let (checks, foreign_keys, comment, derivation, options, is_shadow) = Default::default();
        let name = name.into();
        Table {
            id,
            name,
            belongs: Belonging::default(),
            columns,
            primary,
            checks,
            foreign_keys,
            comment,
            derivation,
            options,
            is_shadow,
            followed: None,
            on_commit: Default::default(),
            first_id: None,
            default_collation: Default::default(),
            row_security: RowSecurity::Off,
        }
    }

    /// Its checks, without those of its columns' domains.
    pub fn own_checks(&self) -> impl Iterator<Item = &Check> {
        self.checks.iter().filter(|check| check.domain.is_none())
    }

    /// What SQL knows it by, before and after a rewrite.
    pub fn oid(&self) -> u32 {
        self.first_id.unwrap_or(self.id).0
    }

    /// Whether SQL knows of it.
    pub fn is_visible(&self) -> bool {
        self.derivation.is_none() && !self.is_shadow
    }

    /// The number of its [row id](Column::row_id), which it has if it has no primary key.
    pub fn row_id(&self) -> Option<usize> {
        self.columns.iter().position(Column::is_row_id)
    }

    /// The first of some consecutive row ids: 52 bits of the `time` in microseconds, 64 `random` bits, and 12 to count with.
    pub fn first_row_id(time: i64, random: u64) -> u128 {
        const COUNT_BITS: u32 = 12;
        ((time as u128) << u64::BITS | u128::from(random)) << COUNT_BITS
    }

    /// Its generated columns, hidden or not, each with its expression.
    pub fn generated_columns(&self) -> impl Iterator<Item = (usize, &Expr)> {
        let columns = self.columns.iter().enumerate();
        columns.filter_map(|(number, column)| Some((number, &column.generated.as_ref()?.expr)))
    }

    /// The hidden columns that hold `expr` for indexes.
    pub fn columns_holding(&self, expr: &Expr) -> impl Iterator<Item = usize> {
        let holds =
            move |&(number, held): &(usize, &Expr)| self.columns[number].hidden && held == expr;
        self.generated_columns().filter(holds).map(|(number, _)| number)
    }

    /// PostgreSQL's number for a column. Hidden columns are not counted, and have zero.
    pub fn attnum(&self, column: usize) -> i64 {
        let shown = self.columns[..=column].iter().filter(|column| !column.hidden);
        if self.columns[column].hidden { 0 } else { shown.count() as i64 }
    }

    /// A packed row of the table, with a value for every column that it now has.
    pub fn unpack(&self, row: &[u8]) -> Row {
        let mut values = PackedRow::values_of(row);
        let value = |column: &Column| values.next().unwrap_or_else(|| column.missing.clone());
        self.columns.iter().map(value).collect()
    }

    /// How many of its places have been published. It never gets less. No packed row has a value beyond them,
    /// so each of the others reads as its `missing` everywhere, and any new column can take it.
    pub fn published_width(&self) -> usize {
        self.columns.iter().rposition(|column| !column.is_unpublished()).map_or(0, |last| last + 1)
    }

    /// A row with a value for every column, as it is to be stored.
    pub fn pack(&self, row: &[Value]) -> PackedRow {
        PackedRow::pack(&row[..self.published_width()])
    }

    /// The columns that have not been dropped, each with its number.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.dropped)
    }

    /// The number of the visible column called `name`.
    pub fn column_named(&self, name: &str) -> Option<usize> {
        self.visible_columns().find(|(_, column)| column.name == name).map(|(number, _)| number)
    }
}

/// A `CHECK` constraint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// The constraint's name.
    pub name: String,
    /// A condition on the table's row.
    pub expr: Expr,
    /// How that was written.
    pub definition: Definition,
    /// Whether rows that are older than it may break it.
    #[serde(default)]
    pub not_valid: bool,
    /// Whether it is `not_valid` because such rows have been [found](crate::Catalog::warnings).
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_broken: bool,
    /// What `COMMENT ON` said of it.
    #[serde(default)]
    pub comment: Option<String>,
    /// The name of the [domain](crate::Domain) that it is copied from, if it is not the table's own.
    #[serde(default)]
    pub domain: Option<String>,
}

impl Check {
    /// A check of `expr`, with no name and no text.
    pub fn of(expr: Expr) -> Check {
        let (name, definition, not_valid, is_broken, comment, domain) = Default::default();
        Check { name, expr, definition, not_valid, is_broken, comment, domain }
    }
}

/// A `FOREIGN KEY` constraint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    /// The constraint's name.
    pub name: String,
    /// The referring columns, in the order of the columns of `references`.
    pub columns: Vec<usize>,
    /// The places of those columns, in the order in which they were written.
    pub written_order: Vec<usize>,
    /// The unique index of the table referred to.
    pub references: IndexId,
    /// What deleting a row does to those that refer to it.
    pub on_delete: ReferentialAction,
    /// What changing a row's key does to those that refer to it.
    pub on_update: ReferentialAction,
    /// When it is checked.
    pub timing: Timing,
    /// Whether `DISABLE TRIGGER ALL` on its table has stopped its checks of new rows.
    #[serde(default)]
    pub skips_checks: bool,
    /// Whether the same on the table referred to has stopped its actions.
    #[serde(default)]
    pub skips_actions: bool,
    /// Whether either has been so since it was last validated, so that rows may break it.
    #[serde(default)]
    pub has_skipped: bool,
    /// Greater than that of every foreign key that was made before it. Keys act in this order.
    pub ordinal: u64,
    /// Whether rows that are older than it may break it.
    #[serde(default)]
    pub not_valid: bool,
    /// Whether it is `not_valid` because such rows have been [found](crate::Catalog::warnings).
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_broken: bool,
    /// What `COMMENT ON` said of it.
    #[serde(default)]
    pub comment: Option<String>,
}

impl ForeignKey {
    /// Its `columns`, or those of the index that it refers to, in the order in which they were written.
    pub fn as_written(&self, columns: &[usize]) -> Vec<usize> {
        self.written_order.iter().map(|&place| columns[place]).collect()
    }
}

/// When a foreign key or a unique constraint is checked. A foreign key's actions are always taken at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Timing {
    /// After each statement.
    #[default]
    NotDeferrable,
    /// The same, unless `SET CONSTRAINTS` defers it.
    InitiallyImmediate,
    /// At the commit, unless `SET CONSTRAINTS` says otherwise.
    InitiallyDeferred,
}

/// What happens to a row whose referent goes away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReferentialAction {
    /// An error, unless the statement puts things right.
    NoAction,
    /// An error.
    Restrict,
    /// The row is deleted or updated along with it.
    Cascade,
    /// The referring columns become NULL.
    SetNull,
    /// The referring columns take their defaults.
    SetDefault,
}
