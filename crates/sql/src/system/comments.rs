//! What `COMMENT ON` has said.

use super::objects::{Rule, constraints, relations};
use super::{Declaration, Rows, Source, access, class, row};
use crate::viewpoint::Viewpoint;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(2609, "pg_description", "objoid:oid classoid:oid objsubid:int4 description:text", Source::Catalog(local)),
    Declaration(2396, "pg_shdescription", "objoid:oid classoid:oid description:text", Source::Catalog(shared)),
];

pub(crate) struct Comment {
    pub oid: u32,
    /// The system table that lists what it is about.
    class: &'static str,
    /// An `attnum`, or zero for the whole.
    pub column: i64,
    pub text: String,
}

pub(crate) fn all(at: &Viewpoint) -> Vec<Comment> {
    let mut all = Vec::new();
    let mut add = |oid, class, column, text: Option<&str>| {
        all.extend(text.map(|text| Comment { oid, class, column, text: text.to_owned() }));
    };
    for it in relations(at).into_iter().filter(|it| at.has(it.belongs.schema)) {
        add(it.oid, "pg_class", 0, it.comment);
        it.columns().for_each(|(number, column)| {
            add(it.oid, "pg_class", number, column.comment.as_deref())
        });
    }
    for it in constraints(at) {
        let comment = match it.rule {
            Rule::Primary(index) | Rule::Unique(index) => &index.clauses.constraint_comment,
            Rule::Check(check) => &check.comment,
            Rule::Foreign { key, .. } => &key.comment,
        };
        add(it.oid, "pg_constraint", 0, comment.as_deref());
    }
    for (oid, _, check) in super::domains::checks(at) {
        add(oid, "pg_constraint", 0, check.comment.as_deref());
    }
    at.enums().for_each(|it| add(it.id.0, "pg_type", 0, it.comment.as_deref()));
    at.domains().for_each(|it| add(it.id.0, "pg_type", 0, it.base.comment.as_deref()));
    at.routines().for_each(|it| add(it.id.0, "pg_proc", 0, it.comment.as_deref()));
    at.schemas().for_each(|it| add(it.id.0, "pg_namespace", 0, it.comment.as_deref()));
    let databases = at.catalog.namespaces().within(None);
    databases.for_each(|it| add(it.id.0, "pg_database", 0, it.comment.as_deref()));
    access::extensions(at).for_each(|(it, _)| add(it.oid, "pg_extension", 0, Some(it.comment)));
    all
}

fn local(at: &Viewpoint) -> Rows {
    let local = all(at).into_iter().filter(|it| it.class != "pg_database");
    local.map(|it| row![it.oid, class(it.class), it.column, it.text]).collect()
}

fn shared(at: &Viewpoint) -> Rows {
    let shared = all(at).into_iter().filter(|it| it.class == "pg_database");
    shared.map(|it| row![it.oid, class(it.class), it.text]).collect()
}
