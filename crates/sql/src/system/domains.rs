//! The rows that domains have in the system catalogs.

use weir_plan::{Check, Domain};
use weir_types::Value;

use super::objects::{FIRST_PART_OID, PartOids};
use super::postgres::{category, collation_of, storage};
use super::{Rows, definitions, row};
use crate::viewpoint::Viewpoint;

/// Above those of all the constraints of tables.
const FIRST_CHECK_OID: u32 = FIRST_PART_OID + PartOids::COUNT;

/// Each check of a domain, with its oid.
pub(crate) fn checks<'a>(at: &Viewpoint<'a>) -> impl Iterator<Item = (u32, &'a Domain, &'a Check)> {
    let all = at.domains().flat_map(|domain| domain.checks.iter().map(move |it| (&**domain, it)));
    let mut oids = PartOids::default();
    all.map(move |(domain, check)| {
        (oids.of(FIRST_CHECK_OID, domain.id.0, &check.name), domain, check)
    })
}

/// Those of `pg_constraint`.
pub(super) fn constraints(at: &Viewpoint) -> impl Iterator<Item = Vec<Value>> {
    checks(at).map(|(oid, domain, check)| {
        let condition = definitions::domain_condition(check, domain, at, false).ok();
        let mut row = row![oid, &*check.name, domain.belongs.schema.0, "c", false, false];
        row.extend(row![!check.not_valid, 0, domain.id.0, 0, 0, " ", " ", " "]);
        row.extend(row![Value::Null, Value::Null, condition]);
        row
    })
}

/// Those of `pg_type`.
pub(super) fn types(at: &Viewpoint) -> impl Iterator<Item = Vec<Value>> {
    at.domains().map(|domain| {
        let Domain { id, name, belongs, base, .. } = &**domain;
        let (ty, default) = (&base.ty, definitions::default(base, at));
        let mut row = row![id.0, &**name, belongs.schema.0, at.shown_role(belongs.owner).0];
        row.extend(row![i32::from(ty.len()), "d", category(&ty.base()), 0, 0, "domain_in"]);
        row.extend(row![storage(ty), collation_of(base), base.not_null, ty.oid()]);
        row.extend(row![base.precision.map_or(ty.typmod(), i32::from), default.clone(), default]);
        row
    })
}

/// Those of `information_schema.domains`.
pub(super) fn standard(at: &Viewpoint) -> Rows {
    let kind = |it: &Domain| super::standard::type_names(&it.base.ty).0;
    at.domains().map(|it| row![at.name_of(it.belongs.schema), &*it.name, kind(it)]).collect()
}
