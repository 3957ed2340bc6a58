//! `information_schema`: the standard's views of tables, columns and constraints.
//!
//! As in PostgreSQL, the standard knows nothing of materialized views or indexes.

use weir_plan::{Catalog, Column, Identity};
use weir_types::{Type, Value};

use super::objects::{Rule, constraints, relations};
use super::{Declaration, Schema, Source, definitions, row};

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(13001, "schemata", "catalog_name:name=weir schema_name:name schema_owner:name=weir",
        Source::Catalog(|_| Schema::ALL.iter().map(|schema| row![schema.name()]).collect())),
    Declaration(13002, "tables", "table_catalog:name=weir table_schema:name table_name:name
        table_type:varchar", Source::Catalog(tables)),
    Declaration(13003, "views", "table_catalog:name=weir table_schema:name=public table_name:name
        view_definition:varchar check_option:varchar=NONE is_updatable:varchar=NO", Source::Catalog(views)),
    Declaration(13004, "columns", "table_catalog:name=weir table_schema:name table_name:name column_name:name
        ordinal_position:int4 column_default:varchar is_nullable:varchar data_type:varchar
        character_maximum_length:int4 numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4
        datetime_precision:int4 collation_name:name=NULL domain_name:name=NULL udt_catalog:name=weir
        udt_schema:name=pg_catalog udt_name:name is_identity:varchar identity_generation:varchar
        is_generated:varchar=NEVER generation_expression:varchar=NULL", Source::Catalog(columns)),
    Declaration(13005, "table_constraints", "constraint_catalog:name=weir constraint_schema:name=public
        constraint_name:name table_catalog:name=weir table_schema:name=public table_name:name
        constraint_type:varchar is_deferrable:varchar initially_deferred:varchar enforced:varchar=YES",
        Source::Catalog(table_constraints)),
    Declaration(13006, "key_column_usage", "constraint_catalog:name=weir constraint_schema:name=public
        constraint_name:name table_catalog:name=weir table_schema:name=public table_name:name column_name:name
        ordinal_position:int4 position_in_unique_constraint:int4", Source::Catalog(key_columns)),
    Declaration(13007, "constraint_column_usage", "table_catalog:name=weir table_schema:name=public
        table_name:name column_name:name constraint_catalog:name=weir constraint_schema:name=public
        constraint_name:name", Source::Catalog(used_columns)),
    Declaration(13008, "referential_constraints", "constraint_catalog:name=weir constraint_schema:name=public
        constraint_name:name unique_constraint_catalog:name=weir unique_constraint_schema:name=public
        unique_constraint_name:name match_option:varchar=NONE update_rule:varchar delete_rule:varchar",
        Source::Catalog(references)),
    Declaration(13009, "check_constraints", "constraint_catalog:name=weir constraint_schema:name=public
        constraint_name:name check_clause:varchar", Source::Catalog(checks)),
    Declaration(13010, "sequences", "sequence_catalog:name=weir sequence_schema:name=public sequence_name:name
        data_type:varchar start_value:varchar minimum_value:varchar maximum_value:varchar increment:varchar
        cycle_option:varchar=NO", Source::Catalog(sequences)),
];

fn yes_no(yes: bool) -> &'static str {
    if yes { "YES" } else { "NO" }
}

fn tables(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = relations(catalog).into_iter().filter_map(|relation| {
        let kind = match relation.letter() {
            "r" => "BASE TABLE",
            "v" => "VIEW",
            _ => return None,
        };
        Some(row![relation.schema.name(), relation.name, kind])
    });
    rows.collect()
}

fn views(catalog: &Catalog) -> Vec<Vec<Value>> {
    let plain = catalog.views().filter(|view| !view.materialized);
    plain.map(|view| row![&*view.name, definitions::view(view, catalog)]).collect()
}

fn columns(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for table in relations(catalog).iter().filter(|table| matches!(table.letter(), "r" | "v")) {
        rows.extend(table.columns().map(|(number, column)| {
            let mut row = row![table.schema.name(), table.name, &*column.name, number];
            row.extend(row![definitions::default(&column, catalog), yes_no(!column.not_null)]);
            row.extend(type_description(&column));
            let generation = column.identity.map(|identity| match identity {
                Identity::Always => "ALWAYS",
                Identity::ByDefault => "BY DEFAULT",
            });
            row.extend(row![yes_no(generation.is_some()), generation]);
            row
        }));
    }
    rows
}

/// The columns from `data_type` to `udt_name`.
fn type_description(column: &Column) -> Vec<Value> {
    let ty = &column.ty;
    let (name, catalog_name) = match ty.element() {
        Some(element) => ("ARRAY".to_owned(), format!("_{}", element.name())),
        None if ty.has_enum() => ("USER-DEFINED".to_owned(), ty.name().to_owned()),
        None => (ty.base().to_string(), ty.name().to_owned()),
    };
    let length = if let Type::Varchar(length) | Type::Bpchar(length) = ty { *length } else { None };
    let (digits, radix, scale) = match ty {
        _ if ty.is_integer() => (Some(i32::from(ty.len()) * 8), Some(2), Some(0)),
        Type::Float4 => (Some(24), Some(2), None),
        Type::Float8 => (Some(53), Some(2), None),
        Type::Numeric(size) => {
            (size.map(|size| size.precision.into()), Some(10), size.map(|size| size.scale.into()))
        }
        _ => (None, None, None),
    };
    let fraction = match ty {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            Some(column.precision.map_or(6, i32::from))
        }
        _ => None,
    };
    row![name, length, digits, radix, scale, fraction, catalog_name]
}

fn table_constraints(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = constraints(catalog).into_iter().map(|c| {
        let [deferrable, deferred] = c.deferral().map(|is| if is { "YES" } else { "NO" });
        row![c.name, &*c.table.name, c.kind().1, deferrable, deferred]
    });
    rows.collect()
}

fn key_columns(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for key in constraints(catalog).iter().filter(|c| !matches!(c.rule, Rule::Check(_))) {
        rows.extend(key.columns().into_iter().zip(1..).map(|(column, place): (_, i32)| {
            let theirs = match key.rule {
                Rule::Foreign { key, .. } => Some(key.written_order[place as usize - 1] as i32 + 1),
                _ => None,
            };
            row![key.name, &*key.table.name, &*key.table.columns[column].name, place, theirs]
        }));
    }
    rows
}

/// For a foreign key, these are the columns that it refers to.
fn used_columns(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for constraint in constraints(catalog) {
        let (table, columns) = match constraint.rule {
            Rule::Foreign { parent, index, .. } => (parent, index.columns.clone()),
            _ => (constraint.table, constraint.columns()),
        };
        let names = columns.iter().map(|&column| &*table.columns[column].name);
        rows.extend(names.map(|column| row![&*table.name, column, constraint.name]));
    }
    rows
}

fn references(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = constraints(catalog).into_iter().filter_map(|constraint| {
        let Rule::Foreign { key, index, .. } = constraint.rule else { return None };
        let words = |action| definitions::action(action).1;
        Some(row![constraint.name, &*index.name, words(key.on_update), words(key.on_delete)])
    });
    rows.collect()
}

fn checks(catalog: &Catalog) -> Vec<Vec<Value>> {
    let checks = catalog.tables().flat_map(|table| table.checks.iter().map(move |c| (table, c)));
    let rows = checks.map(|(table, check)| {
        let text = definitions::condition((&check.expr, &check.definition), table, catalog, false);
        row![&*check.name, text]
    });
    rows.collect()
}

fn sequences(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = catalog.sequences().map(|sequence| {
        let numbers = [sequence.start, sequence.min, sequence.max, sequence.increment];
        let mut row = row![&*sequence.name, sequence.ty.to_string()];
        row.extend(numbers.map(|number| number.to_string().into()));
        row
    });
    rows.collect()
}
