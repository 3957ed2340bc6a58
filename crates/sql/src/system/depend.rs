//! `pg_depend`, by which a dump puts its statements in order. As in PostgreSQL, a view depends on others through its rule.

use weir_expr::Expr;
use weir_plan::{Object, ObjectId};

use super::objects::{Kind, Rule, constraints, defaults, relations, views};
use super::{Declaration, Rows, Source, access, class, row};
use crate::bind::relies_on_keys;
use crate::viewpoint::Viewpoint;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(2608, "pg_depend", "classid:oid objid:oid objsubid:int4=0 refclassid:oid refobjid:oid
        refobjsubid:int4 deptype:char", Source::Catalog(dependencies)),
    // A view's one rule has the view's own oid.
    Declaration(2618, "pg_rewrite", "oid:oid rulename:name=_RETURN ev_class:oid ev_type:char=1 ev_enabled:char=O
        is_instead:bool=t", Source::Catalog(|at| views(at).map(|view| row![view.id.0, view.id.0]).collect())),
];

/// The dependent stops a `DROP` of the other; goes with it; or is a part of it.
const NORMAL: &str = "n";
const AUTOMATIC: &str = "a";
const INTERNAL: &str = "i";
/// It comes with an extension, so a dump leaves it out.
const MEMBER: &str = "e";

fn class_of(id: ObjectId) -> u32 {
    class(match id {
        ObjectId::Enum(_) | ObjectId::Domain(_) => "pg_type",
        ObjectId::Routine(_) => "pg_proc",
        _ => "pg_class",
    })
}

fn dependencies(at: &Viewpoint) -> Rows {
    let [relation, schema, constraint, default, rule, extension] =
        ["pg_class", "pg_namespace", "pg_constraint", "pg_attrdef", "pg_rewrite", "pg_extension"]
            .map(class);
    let (mut rows, constraints) = (Vec::new(), constraints(at));
    for it in relations(at).into_iter().filter(|it| at.has(it.belongs.schema)) {
        rows.extend(
            it.id().map(|_| row![relation, it.oid, schema, it.belongs.schema.0, 0, NORMAL]),
        );
        let used =
            it.id().and_then(|id| at.catalog.object(id)).into_iter().flat_map(Object::mentions);
        rows.extend(
            used.map(|id| row![relation, it.oid, class_of(id), at.catalog.oid_of(id), 0, NORMAL]),
        );
        match it.kind {
            Kind::Sequence(sequence) if let Some((table, column)) = sequence.owner => {
                let table = at.catalog.table(table).expect("a sequence goes with its table");
                let how =
                    if table.columns[column].identity.is_some() { INTERNAL } else { AUTOMATIC };
                rows.push(row![relation, it.oid, relation, table.oid(), table.attnum(column), how]);
            }
            Kind::View(view) => {
                rows.push(row![rule, it.oid, relation, it.oid, 0, INTERNAL]);
                // Unlike PostgreSQL, Weir needs what a quoted body names as soon as the view is made.
                let in_bodies = at
                    .catalog
                    .object(ObjectId::View(view.id))
                    .into_iter()
                    .flat_map(|it| at.named_by_bodies(it));
                rows.extend(
                    in_bodies.map(|id| {
                        row![rule, it.oid, class_of(id), at.catalog.oid_of(id), 0, NORMAL]
                    }),
                );
                let named = view.definition.vocabulary.iter().filter(|it| it.of.is_relation());
                rows.extend(named.map(|used| {
                    row![rule, it.oid, relation, at.catalog.oid_of(used.of), 0, NORMAL]
                }));
                if at
                    .catalog
                    .object(ObjectId::View(view.id))
                    .is_some_and(|it| relies_on_keys(it, at))
                {
                    let keys = constraints.iter().filter(|key| {
                        matches!(key.rule, Rule::Primary(_))
                            && view.uses.contains(&ObjectId::Table(key.table.id))
                    });
                    rows.extend(keys.map(|key| row![rule, it.oid, constraint, key.oid, 0, NORMAL]));
                }
            }
            _ => {}
        }
    }
    rows.extend(of_types(at));
    rows.extend(of_routines(at));
    rows.extend(of_constraints(&constraints));
    for (oid, table, number, column) in defaults(at) {
        rows.push(row![default, oid, relation, table.oid(), number, AUTOMATIC]);
        column.default.iter().for_each(|expr| {
            expr.visit(&mut |node| {
                if let Expr::NextValue(sequence) = node {
                    rows.push(row![default, oid, relation, sequence.0, 0, NORMAL]);
                }
            });
        });
    }
    rows.extend(
        access::extensions(at).map(|(it, id)| row![extension, it.oid, schema, id.0, 0, NORMAL]),
    );
    rows
}

fn of_constraints(constraints: &[super::objects::Constraint]) -> Rows {
    let ([relation, constraint], mut rows) = (["pg_class", "pg_constraint"].map(class), Vec::new());
    for it in constraints {
        let on = |column: usize| {
            row![constraint, it.oid, relation, it.table.oid(), it.table.attnum(column), AUTOMATIC]
        };
        rows.extend(it.columns().into_iter().map(on));
        rows.extend(match it.rule {
            Rule::Primary(index) | Rule::Unique(index) => {
                Some(row![relation, index.oid(), constraint, it.oid, 0, INTERNAL])
            }
            Rule::Foreign { index, .. } => {
                Some(row![constraint, it.oid, relation, index.oid(), 0, NORMAL])
            }
            Rule::Check(_) => None,
        });
    }
    rows
}

fn of_routines(at: &Viewpoint) -> Rows {
    let [schema, constraint] = ["pg_namespace", "pg_constraint"].map(class);
    let (mut rows, constraints) = (Vec::new(), constraints(at));
    for it in at.routines() {
        let (object, routine) = (Object::Routine(it.clone()), class("pg_proc"));
        rows.push(row![routine, it.id.0, schema, it.belongs.schema.0, 0, NORMAL]);
        let used = object
            .mentions()
            .into_iter()
            .chain(at.named_by_bodies(&object))
            .filter(|&id| id != object.id());
        rows.extend(
            used.map(|id| row![routine, it.id.0, class_of(id), at.catalog.oid_of(id), 0, NORMAL]),
        );
        if relies_on_keys(&object, at) {
            let named = object.mentions();
            let keys = constraints.iter().filter(|key| {
                matches!(key.rule, Rule::Primary(_))
                    && named.contains(&ObjectId::Table(key.table.id))
            });
            rows.extend(keys.map(|key| row![routine, it.id.0, constraint, key.oid, 0, NORMAL]));
        }
    }
    rows
}

fn of_types(at: &Viewpoint) -> Rows {
    let [schema, extension] = ["pg_namespace", "pg_extension"].map(class);
    let mut rows = Vec::new();
    rows.extend(at.enums().map(|of| row![class("pg_type"), of.id.0, schema, of.schema, 0, NORMAL]));
    rows.extend(
        at.domains()
            .map(|it| row![class("pg_type"), it.id.0, schema, it.belongs.schema.0, 0, NORMAL]),
    );
    for ty in at.extension_types() {
        let of = crate::extension::EXTENSIONS.iter().find(|it| Some(it.name) == ty.extension());
        rows.extend(of.map(|of| row![class("pg_type"), ty.oid(), extension, of.oid, 0, MEMBER]));
    }
    rows
}
