//! The rows of the system tables that have any.

use weir_plan::{Catalog, Column, Identity, Object};
use weir_types::{Type, Value};

use super::definition::{self, Constraint};
use super::{BTREE, Facts, OWNER, PG_CATALOG, PUBLIC};

/// PostgreSQL's number for the encoding.
const UTF8: i32 = 6;

macro_rules! facts {
    ($($name:ident: $value:expr),* $(,)?) => { vec![$((stringify!($name), Value::from($value))),*] };
}

fn int(number: impl TryInto<i64>) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

/// Columns as PostgreSQL numbers them, from one.
fn numbers(columns: &[usize]) -> Vec<Value> {
    columns.iter().map(|column| Value::Int(int(column + 1))).collect()
}

/// The columns of a relation, each with its number from zero.
fn columns(catalog: &Catalog, object: &Object) -> Vec<(usize, Column)> {
    match object {
        Object::Table(table) => table.visible_columns().map(|(n, c)| (n, c.clone())).collect(),
        Object::View(view) => view
            .query
            .columns
            .iter()
            .map(|c| Column::new(&c.name, c.ty.clone()))
            .enumerate()
            .collect(),
        Object::Index(index) => {
            let table = definition::table_of(catalog, index);
            let columns = index.columns.iter().map(|&column| &table.columns[column]);
            columns.map(|c| Column::new(&c.name, c.ty.clone())).enumerate().collect()
        }
        Object::Sequence(_) => Vec::new(),
    }
}

pub(super) fn classes(catalog: &Catalog) -> Vec<Facts> {
    let class = |object: &Object| {
        let mut facts = match object {
            // PostgreSQL enforces foreign keys by triggers, so psql looks for them only under this flag.
            Object::Table(table) => facts! {
                relkind: "r", relhasindex: true, relhastriggers: true, relchecks: int(table.checks.len()),
            },
            Object::View(view) => facts! { relkind: if view.materialized { "m" } else { "v" } },
            Object::Index(_) => facts! { relkind: "i", relam: int(BTREE) },
            Object::Sequence(_) => facts! { relkind: "S" },
        };
        facts.extend(facts! {
            oid: int(object.id().oid()), relname: object.name(), relnamespace: int(PUBLIC),
            relowner: int(OWNER), relpersistence: "p", relreplident: "d",
            relnatts: int(columns(catalog, object).len()),
        });
        facts
    };
    definition::relations(catalog).map(class).collect()
}

pub(super) fn attributes(catalog: &Catalog) -> Vec<Facts> {
    let mut rows = Vec::new();
    for object in definition::relations(catalog) {
        for (number, column) in columns(catalog, object) {
            let identity = match column.identity {
                Some(Identity::Always) => "a",
                Some(Identity::ByDefault) => "d",
                None => "",
            };
            rows.push(facts! {
                attrelid: int(object.id().oid()), attnum: int(number + 1), attname: column.name,
                atttypid: int(column.ty.oid()), atttypmod: column.ty.typmod(),
                attlen: int(column.ty.len()), attnotnull: column.not_null, attidentity: identity,
                atthasdef: column.default.is_some() && identity.is_empty(),
            });
        }
    }
    rows
}

pub(super) fn defaults(catalog: &Catalog) -> Vec<Facts> {
    let mut rows = Vec::new();
    for table in catalog.tables() {
        for (number, column) in table.visible_columns().filter(|(_, c)| c.identity.is_none()) {
            if let Some(text) = definition::default(catalog, table, column) {
                rows.push(facts! { adrelid: int(table.id.0), adnum: int(number + 1), adbin: text });
            }
        }
    }
    rows
}

pub(super) fn indexes(catalog: &Catalog) -> Vec<Facts> {
    let rows = catalog.indexes().map(|index| {
        let count = index.columns.len();
        facts! {
            indexrelid: int(index.id.0), indrelid: int(index.table.0), indkey: numbers(&index.columns),
            indnatts: int(count), indnkeyatts: int(count), indoption: vec!["0"; count].join(" "),
            indclass: vec![Value::Int(0); count], indisunique: index.unique, indisvalid: index.ready,
            indisprimary: definition::table_of(catalog, index).primary == index.id, indimmediate: true,
        }
    });
    rows.collect()
}

pub(super) fn constraints(catalog: &Catalog) -> Vec<Facts> {
    let rows = definition::constraints(catalog).map(|(oid, table, constraint)| {
        let mut facts = match constraint {
            Constraint::Key(index) => facts! {
                contype: if index.id == table.primary { "p" } else { "u" }, conname: &*index.name,
                conindid: int(index.id.0), conkey: numbers(&index.columns),
            },
            Constraint::Check(check) => facts! { contype: "c", conname: &*check.name },
            Constraint::Reference(key, index) => facts! {
                contype: "f", conname: &*key.name, conindid: int(index.id.0),
                conkey: numbers(&key.columns), confrelid: int(index.table.0),
                confkey: numbers(&index.columns),
            },
        };
        facts.extend(facts! {
            oid: int(oid), conrelid: int(table.id.0), connamespace: int(PUBLIC), convalidated: true,
        });
        facts
    });
    rows.collect()
}

pub(super) fn sequences(catalog: &Catalog) -> Vec<Facts> {
    let rows = catalog.sequences().map(|sequence| {
        facts! {
            seqrelid: int(sequence.id.0), seqtypid: int(Type::Int8.oid()), seqstart: sequence.start,
            seqincrement: sequence.increment, seqmin: sequence.min, seqmax: sequence.max, seqcache: 1,
        }
    });
    rows.collect()
}

pub(super) fn types(_: &Catalog) -> Vec<Facts> {
    let rows = super::types().map(|ty| {
        let (prefix, element, array) = match ty.element() {
            Some(element) => ("_", element.oid(), 0),
            None => ("", 0, Type::array(ty.clone()).oid()),
        };
        facts! {
            oid: int(ty.oid()), typname: format!("{prefix}{}", ty.name()), typlen: int(ty.len()),
            typnamespace: int(PG_CATALOG), typelem: int(element), typarray: int(array),
            typtype: "b", typdelim: ",", typtypmod: -1,
        }
    });
    rows.collect()
}

pub(super) fn namespaces(_: &Catalog) -> Vec<Facts> {
    let schemas = [(PG_CATALOG, "pg_catalog"), (PUBLIC, "public"), (13000, "information_schema")];
    schemas.map(|(oid, name)| facts! { oid: int(oid), nspname: name, nspowner: int(OWNER) }).into()
}

pub(super) fn databases(_: &Catalog) -> Vec<Facts> {
    vec![facts! {
        oid: 1, datname: "weir", datdba: int(OWNER), encoding: UTF8, datallowconn: true,
        datlocprovider: "c", datcollate: "C", datctype: "C",
    }]
}

pub(super) fn roles(_: &Catalog) -> Vec<Facts> {
    vec![facts! { oid: int(OWNER), rolname: "weir", rolsuper: true, rolcanlogin: true }]
}

pub(super) fn access_methods(_: &Catalog) -> Vec<Facts> {
    vec![facts! { oid: int(BTREE), amname: "btree", amtype: "i" }]
}
