//! `pg_opclass`. Tools join an index's columns to it, and lose the index if a class is missing.

use weir_plan::IndexClauses;
use weir_types::Type;

use super::postgres::{METHODS, method_oid};
use super::{Declaration, Rows, Source, row};
use crate::viewpoint::Viewpoint;

const FIRST_OID: u32 = 10_000;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(2616, "pg_opclass", "oid:oid opcmethod:oid opcname:name opcnamespace:oid=11 opcowner:oid=10 opcfamily:oid=0
        opcintype:oid opcdefault:bool", Source::Catalog(rows)),
];

/// The classes that are no type's default, without their `_ops`.
const OTHERS: [&str; 5] =
    ["citext_pattern", "varchar", "text_pattern", "varchar_pattern", "bpchar_pattern"];
/// Likewise, those that only one method has.
const OF_ONE_METHOD: [(&str, &str); 3] =
    [("gin", "jsonb_path"), ("gin", "gin_trgm"), ("gist", "gist_trgm")];

fn default_of(ty: &Type) -> &str {
    match ty {
        Type::Array(_) => "array",
        Type::Enum(_) => "enum",
        Type::Range(_) => "range",
        Type::Varchar(_) => "text",
        Type::Cidr => "inet",
        _ => ty.name(),
    }
}

/// Each class with its oid and its method.
fn all() -> impl Iterator<Item = (u32, (&'static str, String))> {
    let own = Type::scalars().filter(|ty| ty.has_equality() && default_of(ty) == ty.name());
    let mut names = Vec::from_iter(own.map(|ty| ty.name().to_owned()));
    names.extend(["array", "enum", "range"].iter().chain(&OTHERS).map(ToString::to_string));
    let common =
        METHODS.into_iter().flat_map(move |(_, it)| std::iter::repeat(it).zip(names.clone()));
    (FIRST_OID..).zip(common.chain(OF_ONE_METHOD.map(|(method, name)| (method, name.to_owned()))))
}

fn rows(_: &Viewpoint) -> Rows {
    let rows = all().map(|(oid, (method, name))| {
        let ty = name.split('_').next().and_then(Type::from_name).map_or(0, |ty| ty.oid());
        let suffix = if method == "brin" { "_minmax_ops" } else { "_ops" };
        let is_other = OTHERS.contains(&&*name)
            || OF_ONE_METHOD.contains(&(method, &name))
            || (method, &*name) == ("gist", "inet");
        row![oid, method_oid(method), format!("{name}{suffix}"), ty, !is_other]
    });
    rows.collect()
}

/// The oid of the class by which an index with these `clauses` holds a `column` of type `ty`.
pub(super) fn oid_of(clauses: &IndexClauses, column: usize, ty: &Type) -> u32 {
    let written = clauses.classes.iter().find(|(of, _)| *of == column);
    let wanted = written.map_or(default_of(ty), |(_, class)| class.trim_end_matches("_ops"));
    all()
        .find(|(_, (method, name))| *method == clauses.method() && name == wanted)
        .map_or(0, |it| it.0)
}
