//! `information_schema`: the standard's views of tables, columns and constraints.
//!
//! As in PostgreSQL, the standard knows nothing of materialized views or indexes.

use weir_plan::{Column, Identity, ObjectId, Privilege, RoleId, Table};
use weir_types::{Type, Value};

use super::objects::{self, Kind, Rule};
use super::{Declaration, Rows, Source, access, definitions, routines, row};
use crate::viewpoint::Viewpoint;

const GRANTS: &str =
    "grantor:name grantee:name table_catalog:name=@ table_schema:name table_name:name
    privilege_type:varchar is_grantable:varchar";

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(13001, "schemata", "catalog_name:name=@ schema_name:name schema_owner:name",
        Source::Catalog(schemata)),
    Declaration(13002, "tables", "table_catalog:name=@ table_schema:name table_name:name
        table_type:varchar is_insertable_into:varchar is_typed:varchar=NO
        user_defined_type_name:name=NULL commit_action:varchar=NULL", Source::Catalog(tables)),
    Declaration(13003, "views", "table_catalog:name=@ table_schema:name table_name:name
        view_definition:varchar check_option:varchar=NONE is_updatable:varchar=NO
        is_insertable_into:varchar=NO", Source::Catalog(views)),
    Declaration(13004, "columns", "table_catalog:name=@ table_schema:name table_name:name column_name:name
        ordinal_position:int4 column_default:varchar is_nullable:varchar data_type:varchar
        character_maximum_length:int4 numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4
        datetime_precision:int4 character_octet_length:int4=NULL maximum_cardinality:int4=NULL
        dtd_identifier:name=NULL is_self_referencing:varchar=NO interval_type:varchar=NULL interval_precision:int4=NULL character_set_catalog:name=NULL
        character_set_schema:name=NULL collation_catalog:name=NULL character_set_name:name=NULL collation_schema:name=NULL
        udt_catalog:name=@
        udt_schema:name udt_name:name is_identity:varchar identity_generation:varchar
        identity_start:varchar identity_increment:varchar identity_maximum:varchar identity_minimum:varchar
        identity_cycle:varchar is_updatable:varchar=YES
        is_generated:varchar generation_expression:varchar collation_name:name
        domain_catalog:name domain_schema:name domain_name:name", Source::Catalog(columns)),
    Declaration(13005, "table_constraints", "constraint_catalog:name=@ constraint_schema:name
        constraint_name:name table_catalog:name=@ table_schema:name table_name:name
        constraint_type:varchar is_deferrable:varchar initially_deferred:varchar enforced:varchar=YES",
        Source::Catalog(table_constraints)),
    Declaration(13006, "key_column_usage", "constraint_catalog:name=@ constraint_schema:name
        constraint_name:name table_catalog:name=@ table_schema:name table_name:name column_name:name
        ordinal_position:int4 position_in_unique_constraint:int4", Source::Catalog(key_columns)),
    Declaration(13007, "constraint_column_usage", "table_catalog:name=@ table_schema:name
        table_name:name column_name:name constraint_catalog:name=@ constraint_schema:name
        constraint_name:name", Source::Catalog(used_columns)),
    Declaration(13008, "referential_constraints", "constraint_catalog:name=@ constraint_schema:name
        constraint_name:name unique_constraint_catalog:name=@ unique_constraint_schema:name
        unique_constraint_name:name match_option:varchar=NONE update_rule:varchar delete_rule:varchar",
        Source::Catalog(references)),
    Declaration(13009, "check_constraints", "constraint_catalog:name=@ constraint_schema:name
        constraint_name:name check_clause:varchar", Source::Catalog(checks)),
    Declaration(13010, "sequences", "sequence_catalog:name=@ sequence_schema:name sequence_name:name
        data_type:varchar start_value:varchar minimum_value:varchar maximum_value:varchar increment:varchar
        cycle_option:varchar", Source::Catalog(sequences)),
    Declaration(13011, "table_privileges", GRANTS, Source::Catalog(grants)),
    Declaration(13012, "role_table_grants", GRANTS, Source::Catalog(grants)),
    Declaration(13016, "view_table_usage", "view_catalog:name=@ view_schema:name view_name:name table_catalog:name=@
        table_schema:name table_name:name", Source::Catalog(used_tables)),
    Declaration(13013, "routines", "specific_catalog:name=@ specific_schema:name specific_name:name routine_catalog:name=@
        routine_schema:name routine_name:name routine_type:varchar=FUNCTION data_type:varchar type_udt_name:name
        routine_body:varchar=SQL routine_definition:varchar external_language:varchar=SQL security_type:varchar=INVOKER",
        Source::Catalog(routines::standard_routines)),
    Declaration(13017, "parameters", "specific_catalog:name=@ specific_schema:name specific_name:name ordinal_position:int4
        parameter_mode:varchar parameter_name:name data_type:varchar udt_name:name parameter_default:varchar",
        Source::Catalog(routines::standard_parameters)),
    Declaration(13014, "triggers", "trigger_catalog:name trigger_schema:name trigger_name:name
        event_manipulation:varchar event_object_catalog:name event_object_schema:name event_object_table:name
        action_statement:varchar action_timing:varchar", Source::Empty),
    Declaration(13015, "domains", "domain_catalog:name=@ domain_schema:name domain_name:name data_type:varchar",
        Source::Catalog(super::domains::standard)),
];

/// The standard shows a role only what it has some privilege on.
fn is_shown(at: &Viewpoint, id: ObjectId) -> bool {
    let mut privileges = Privilege::ON_RELATIONS.iter().chain([&Privilege::Usage]);
    privileges.any(|&it| crate::needs::allows(at.path.role, id, it, at.catalog))
}

fn relations<'a>(at: &Viewpoint<'a>) -> Vec<objects::Relation<'a>> {
    let mut all = objects::relations(at);
    all.retain(|it| it.id().is_none_or(|id| is_shown(at, id)));
    all
}

fn constraints<'a>(at: &Viewpoint<'a>) -> Vec<objects::Constraint<'a>> {
    let mut all = objects::constraints(at);
    all.retain(|it| is_shown(at, ObjectId::Table(it.table.id)));
    all
}

fn yes_no(yes: bool) -> &'static str {
    if yes { "YES" } else { "NO" }
}

/// A name in the schema of `table`, after the name of that.
fn beside(at: &Viewpoint, table: &Table, name: &str) -> Vec<Value> {
    row![at.name_of(table.belongs.schema), name]
}

fn schemata(at: &Viewpoint) -> Rows {
    objects::schema_ids(at)
        .map(|id| row![at.name_of(id), at.role_name(access::owner_of(at, id))])
        .collect()
}

fn grants(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for it in relations(at).iter().filter(|it| matches!(it.letter(), "r" | "v")) {
        let (Some(id), owner) = (it.id(), at.shown_role(it.belongs.owner)) else { continue };
        for role in at.catalog.roles().iter() {
            let grantee = if role.id == RoleId::PUBLIC { "PUBLIC" } else { &role.name };
            let names = row![at.role_name(owner), grantee, at.name_of(it.belongs.schema), it.name];
            let is_owner = role.id == owner;
            let held = Privilege::ON_RELATIONS
                .iter()
                .filter(|&&it| is_owner || role.grants.contains(&(id, it)));
            rows.extend(
                held.map(|it| [names.clone(), row![it.spelling().0, yes_no(is_owner)]].concat()),
            );
        }
    }
    rows
}

fn tables(at: &Viewpoint) -> Rows {
    let rows = relations(at).into_iter().filter_map(|relation| {
        let kind = match relation.letter() {
            _ if at.is_others_temporary(relation.belongs.schema) => return None,
            "r" if at.is_temporary(relation.belongs.schema) => "LOCAL TEMPORARY",
            "r" => "BASE TABLE",
            "v" => "VIEW",
            _ => return None,
        };
        let is_written = yes_no(matches!(relation.kind, Kind::Table(_)));
        Some(row![at.name_of(relation.belongs.schema), relation.name, kind, is_written])
    });
    rows.collect()
}

fn views(at: &Viewpoint) -> Rows {
    let plain = objects::views(at)
        .filter(|view| !view.materialized && is_shown(at, ObjectId::View(view.id)));
    plain
        .map(|view| {
            row![at.name_of(view.belongs.schema), &*view.name, definitions::view(view, at).ok()]
        })
        .collect()
}

fn columns(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for table in relations(at)
        .iter()
        .filter(|it| matches!(it.letter(), "r" | "v") && !at.is_others_temporary(it.belongs.schema))
    {
        rows.extend(table.columns().map(|(number, column)| {
            let mut row = row![at.name_of(table.belongs.schema), table.name, &*column.name, number];
            let domain = column.domain.and_then(|id| at.catalog.domain(id));
            let not_null = column.not_null || domain.is_some_and(|it| it.base.not_null);
            row.extend(row![definitions::default(&column, at), yes_no(!not_null)]);
            row.extend(type_description(&column, at));
            let generation = column.identity.map(|identity| match identity {
                Identity::Always => "ALWAYS",
                Identity::ByDefault => "BY DEFAULT",
            });
            row.extend(row![yes_no(generation.is_some()), generation]);
            let own = if let Kind::Table(own) = table.kind { Some(own) } else { None };
            let sequence = own.filter(|_| generation.is_some()).and_then(|own| {
                at.catalog.sequences().find(|it| {
                    it.owner == own.column_named(&column.name).map(|number| (own.id, number))
                })
            });
            let numbers = sequence.map(|it| [it.start, it.increment, it.max, it.min]);
            row.extend((0..4).map(|nth| Value::from(numbers.map(|all| all[nth].to_string()))));
            let expression =
                own.and_then(|own| definitions::generated(&column, own, at, false).ok());
            let generated = if column.generated.is_some() { "ALWAYS" } else { "NEVER" };
            row.extend(row![yes_no(sequence.is_some_and(|it| it.cycle)), generated, expression]);
            row.extend(row![
                column.is_ascii.then_some("C"),
                domain.map(|_| at.name_of(at.path.database))
            ]);
            row.extend(row![
                domain.map(|it| at.name_of(it.belongs.schema)),
                domain.map(|it| &*it.name)
            ]);
            row
        }));
    }
    rows
}

/// A type's `data_type` and `udt_name`.
pub(super) fn type_names(ty: &Type) -> (String, String) {
    match ty.element() {
        Some(element) => ("ARRAY".to_owned(), format!("_{}", element.name())),
        None if ty.has_enum() || ty.extension().is_some() => {
            ("USER-DEFINED".to_owned(), ty.name().to_owned())
        }
        None => (ty.base().to_string(), ty.name().to_owned()),
    }
}

/// The columns from `data_type` to `udt_name`.
fn type_description(column: &Column, at: &Viewpoint) -> Vec<Value> {
    let ty = &column.ty;
    let (name, catalog_name) = type_names(ty);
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
        Type::IntervalOf(_) => Some((ty.typmod() & 0xffff).min(6)),
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            Some(column.precision.map_or(6, i32::from))
        }
        _ => None,
    };
    row![
        name,
        length,
        digits,
        radix,
        scale,
        fraction,
        at.name_of(at.schema_of_type(ty)),
        catalog_name
    ]
}

fn table_constraints(at: &Viewpoint) -> Rows {
    let rows = constraints(at).into_iter().map(|c| {
        let [deferrable, deferred] = c.deferral().map(|is| if is { "YES" } else { "NO" });
        let names = [c.name, &c.table.name].map(|name| beside(at, c.table, name)).concat();
        [names, row![c.kind().1, deferrable, deferred]].concat()
    });
    rows.collect()
}

fn key_columns(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for key in constraints(at).iter().filter(|c| !matches!(c.rule, Rule::Check(_))) {
        rows.extend(key.columns().into_iter().zip(1..).map(|(column, place): (_, i32)| {
            let theirs = match key.rule {
                Rule::Foreign { key, .. } => Some(key.written_order[place as usize - 1] as i32 + 1),
                _ => None,
            };
            let names =
                [key.name, &key.table.name].map(|name| beside(at, key.table, name)).concat();
            [names, row![&*key.table.columns[column].name, place, theirs]].concat()
        }));
    }
    rows
}

/// For a foreign key, these are the columns that it refers to.
fn used_columns(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for constraint in constraints(at) {
        let (table, columns) = match constraint.rule {
            Rule::Foreign { parent, index, .. } => (parent, index.columns.clone()),
            _ => (constraint.table, constraint.columns()),
        };
        let names = columns.iter().map(|&column| &*table.columns[column].name);
        let (of, by) =
            (beside(at, table, &table.name), beside(at, constraint.table, constraint.name));
        rows.extend(names.map(|column| [&of[..], &[column.into()], &by].concat()));
    }
    rows
}

fn references(at: &Viewpoint) -> Rows {
    let rows = constraints(at).into_iter().filter_map(|constraint| {
        let Rule::Foreign { key, index, parent } = constraint.rule else { return None };
        let words = |action| definitions::action(action).1;
        let (own, theirs) =
            (beside(at, constraint.table, constraint.name), beside(at, parent, &index.name));
        Some([own, theirs, row![words(key.on_update), words(key.on_delete)]].concat())
    });
    rows.collect()
}

fn checks(at: &Viewpoint) -> Rows {
    let checks = objects::tables(at)
        .filter(|it| is_shown(at, ObjectId::Table(it.id)))
        .flat_map(|table| table.own_checks().map(move |c| (table, c)));
    let rows = checks.map(|(table, check)| {
        let text = definitions::condition((&check.expr, &check.definition), table, at, false).ok();
        [beside(at, table, &check.name), row![text]].concat()
    });
    rows.collect()
}

fn sequences(at: &Viewpoint) -> Rows {
    let rows = objects::sequences(at).filter(|it| is_shown(at, ObjectId::Sequence(it.id))).map(
        |sequence| {
            let numbers = [sequence.start, sequence.min, sequence.max, sequence.increment];
            let mut row =
                row![at.name_of(sequence.belongs.schema), &*sequence.name, sequence.ty.to_string()];
            row.extend(numbers.map(|number| number.to_string().into()));
            row.push(yes_no(sequence.cycle).into());
            row
        },
    );
    rows.collect()
}

fn used_tables(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for view in objects::views(at)
        .filter(|view| !view.materialized && is_shown(at, ObjectId::View(view.id)))
    {
        let used =
            view.uses.iter().filter(|id| matches!(id, ObjectId::Table(_) | ObjectId::View(_)));
        rows.extend(used.filter_map(|&id| at.catalog.object(id)).map(|it| {
            row![
                at.name_of(view.belongs.schema),
                &*view.name,
                at.name_of(at.catalog.belonging(it).schema),
                it.name()
            ]
        }));
    }
    rows
}
