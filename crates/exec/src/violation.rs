//! The errors for broken constraints, in PostgreSQL's words.

use itertools::Itertools;
use weir_plan::{Check, ForeignKey, Index, Table};
use weir_types::{Error, Row, SqlState, Type, Value};

/// A value in a message is cut short after this many bytes.
const MAX_VALUE_BYTES: usize = 64;

pub(crate) fn null(table: &Table, column: usize, row: &Row) -> Error {
    let (relation, column) = (&table.name, &table.columns[column].name);
    let message = format!(
        "null value in column \"{column}\" of relation \"{relation}\" violates not-null constraint"
    );
    failing_row(Error::new(SqlState::NOT_NULL_VIOLATION, message), table, row).with_column(column)
}

pub(crate) fn existing_null(table: &Table, column: usize) -> Error {
    let (relation, column) = (&table.name, &table.columns[column].name);
    let message = format!("column \"{column}\" of relation \"{relation}\" contains null values");
    Error::new(SqlState::NOT_NULL_VIOLATION, message).with_table(relation).with_column(column)
}

pub(crate) fn check(table: &Table, check: &Check, row: &Row) -> Error {
    if let Some(error) = check.domain_violation() {
        return error.with_table(&table.name);
    }
    let Check { name, .. } = check;
    let message =
        format!("new row for relation \"{}\" violates check constraint \"{name}\"", table.name);
    failing_row(Error::new(SqlState::CHECK_VIOLATION, message), table, row).with_constraint(name)
}

pub(crate) fn existing_check(table: &Table, check: &Check) -> Error {
    let (relation, name) = (&table.name, &check.name);
    if let Some(error) = check.domain_violation() {
        return error
            .with_detail(format!("Table {relation} has such a value."))
            .with_table(relation);
    }
    let message =
        format!("check constraint \"{name}\" of relation \"{relation}\" is violated by some row");
    Error::new(SqlState::CHECK_VIOLATION, message).with_table(relation).with_constraint(name)
}

/// `row` has a key of `index` that another row has.
pub fn duplicate(table: &Table, index: &Index, row: &Row) -> Error {
    let message = format!("duplicate key value violates unique constraint \"{}\"", index.name);
    Error::new(SqlState::UNIQUE_VIOLATION, message)
        .with_detail(format!("{} already exists.", key(table, &index.columns, row)))
        .with_table(&table.name)
        .with_constraint(&index.name)
}

pub(crate) fn existing_duplicate(table: &Table, index: &Index, row: &Row) -> Error {
    let message = format!("could not create unique index \"{}\"", index.name);
    Error::new(SqlState::UNIQUE_VIOLATION, message)
        .with_detail(format!("{} is duplicated.", key(table, &index.columns, row)))
        .with_table(&table.name)
        .with_constraint(&index.name)
}

/// `row` of `child` refers to a row that `parent` does not have.
pub fn orphan(
    child: &Table,
    reference: &ForeignKey,
    (parent, index): (&Table, &Index),
    row: &Row,
) -> Error {
    // Keys are compared by their bytes, and `character` is held without its padding. So the row may be there after all.
    let is_padded = |(&ours, &theirs): (&usize, &usize)| {
        matches!(parent.columns[theirs].ty, Type::Bpchar(_))
            && matches!(&row[ours], Value::Text(text) if text.ends_with(' '))
    };
    if reference.columns.iter().zip(&index.columns).any(is_padded) {
        return Error::unsupported("a trailing space in a reference to a column of type character")
            .with_hint("Trim the value, or give both columns one type.")
            .with_table(&child.name)
            .with_constraint(&reference.name);
    }
    let (name, key) = (&reference.name, key(child, &reference.as_written(&reference.columns), row));
    let message = format!(
        "insert or update on table \"{}\" violates foreign key constraint \"{name}\"",
        child.name
    );
    Error::new(SqlState::FOREIGN_KEY_VIOLATION, message)
        .with_detail(format!("{key} is not present in table \"{}\".", parent.name))
        .with_table(&child.name)
        .with_constraint(name)
}

/// `row` of `parent` is going away, while `child` refers to it through `index`.
pub(crate) fn still_referenced(
    (parent, index): (&Table, &Index),
    (child, reference): (&Table, &ForeignKey),
    row: &Row,
) -> Error {
    let (name, key) = (&reference.name, key(parent, &reference.as_written(&index.columns), row));
    let message = format!(
        "update or delete on table \"{}\" violates foreign key constraint \"{name}\" on table \"{}\"",
        parent.name, child.name
    );
    Error::new(SqlState::FOREIGN_KEY_VIOLATION, message)
        .with_detail(format!("{key} is still referenced from table \"{}\".", child.name))
        .with_table(&child.name)
        .with_constraint(name)
}

pub(crate) fn affected_twice() -> Error {
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    Error::new(SqlState::CARDINALITY_VIOLATION, message)
        .with_hint("Give each key only once in the rows to insert.")
}

fn failing_row(error: Error, table: &Table, row: &Row) -> Error {
    let values = values(table, table.visible_columns().map(|(number, _)| number), row);
    error.with_detail(format!("Failing row contains ({values}).")).with_table(&table.name)
}

fn key(table: &Table, columns: &[usize], row: &Row) -> String {
    let names = columns.iter().map(|&column| table.columns[column].label()).join(", ");
    format!("Key ({names})=({})", values(table, columns.iter().copied(), row))
}

fn values(table: &Table, columns: impl Iterator<Item = usize>, row: &Row) -> String {
    // Only the start of a value is shown, and its padding could take gigabytes.
    let ty = |column: usize| match &table.columns[column].ty {
        ty if row[column].padding(ty) > 1 << 16 => &weir_types::Type::Text,
        ty => ty,
    };
    let show = |column: usize| match row[column].to_text(ty(column)) {
        _ if row[column].is_null() => "null".to_owned(),
        text if text.len() <= MAX_VALUE_BYTES => text,
        text => format!("{}...", &text[..text.floor_char_boundary(MAX_VALUE_BYTES)]),
    };
    columns.map(show).join(", ")
}
