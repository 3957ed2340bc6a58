//! `pg_proc` and its kin, and the parts of `CREATE FUNCTION` that tools ask for. Built-in functions are not listed.

use itertools::Itertools;
use weir_expr::quote_ident;
use weir_plan::{Parameter, ParameterMode, Returns, Routine, RoutineBody, split_identifiers};
use weir_types::{Type, Value};

use super::{Declaration, Rows, Source, row};
use crate::bind::{Printed, restate_body};
use crate::viewpoint::Viewpoint;

const SQL_LANGUAGE: u32 = 14;
const RECORD_TYPE: u32 = 2249;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(1255, "pg_proc", "oid:oid proname:name pronamespace:oid proowner:oid prolang:oid=14 procost:float4
        prorows:float4 provariadic:oid prosupport:name=- prokind:char=f prosecdef:bool=f proleakproof:bool
        proisstrict:bool proretset:bool provolatile:char proparallel:char pronargs:int2 pronargdefaults:int2
        prorettype:oid proargtypes:int2vector proallargtypes:oid[] proargmodes:char[] proargnames:text[]
        protrftypes:oid[]=NULL prosrc:text probin:text=NULL proconfig:text[] proacl:text[]=NULL", Source::Catalog(procs)),
    Declaration(2612, "pg_language", "oid:oid lanname:name=sql lanowner:oid=10 lanispl:bool=f lanpltrusted:bool=t
        lanplcallfoid:oid=0 laninline:oid=0 lanvalidator:oid=0 lanacl:text[]=NULL", Source::Catalog(|_| vec![row![SQL_LANGUAGE]])),
];

/// A mode's letter in `pg_proc`, and its word in the standard's views.
fn spelling(mode: ParameterMode) -> (&'static str, &'static str) {
    match mode {
        ParameterMode::In => ("i", "IN"),
        ParameterMode::Variadic => ("v", "IN"),
        ParameterMode::InOut => ("b", "INOUT"),
        ParameterMode::Out => ("o", "OUT"),
        ParameterMode::Table => ("t", "OUT"),
    }
}

fn source(routine: &Routine) -> &str {
    if let RoutineBody::Quoted(text) = &routine.body { text } else { "" }
}

/// `proargtypes`.
pub(crate) fn input_oids(routine: &Routine) -> Vec<Value> {
    routine.input_types().map(|ty| ty.oid().into()).collect()
}

fn procs(at: &Viewpoint) -> Rows {
    let rows = at.routines().map(|it| {
        let number = |text: &Option<String>, usual: f64| {
            text.as_ref().and_then(|text| text.parse::<f32>().ok()).map_or(usual, f64::from)
        };
        let each = |is_shown: bool, value: fn(&Parameter) -> Value| {
            is_shown.then(|| it.parameters.iter().map(value).collect_vec())
        };
        let variadic = it.inputs().find(|it| it.mode == ParameterMode::Variadic);
        let has_modes = it.parameters.iter().any(|it| it.mode != ParameterMode::In);
        row![
            it.id.0,
            &*it.name,
            it.belongs.schema.0,
            at.shown_role(it.belongs.owner).0,
            number(&it.cost, 100.0),
            number(&it.rows, if it.returns_set { 1000.0 } else { 0.0 }),
            variadic.and_then(|it| it.ty.element()).map_or(0, Type::oid),
            it.is_leakproof,
            it.is_strict,
            it.returns_set,
            &it.volatility[..1],
            &it.parallel[..1],
            it.inputs().count() as i64,
            it.inputs().filter(|it| it.default.is_some()).count() as i64,
            if let Returns::Value(ty) = &it.returns { ty.oid() } else { RECORD_TYPE },
            input_oids(it),
            each(has_modes, |it| it.ty.oid().into()),
            each(has_modes, |it| spelling(it.mode).0.into()),
            each(it.parameters.iter().any(|it| !it.name.is_empty()), |it| Value::text(&it.name)),
            source(it),
            it.own_path.as_ref().map(|path| vec![Value::from(format!("search_path={path}"))]),
        ]
    });
    rows.collect()
}

/// The schema of a routine, and the name by which the standard's views tell it from its overloads.
fn specific_name(routine: &Routine, at: &Viewpoint) -> Vec<Value> {
    row![at.name_of(routine.belongs.schema), format!("{}_{}", routine.name, routine.id)]
}

/// `information_schema.routines`.
pub(super) fn standard_routines(at: &Viewpoint) -> Rows {
    let rows = at.routines().map(|it| {
        let (name, udt_name) = match &it.returns {
            Returns::Value(ty) => super::standard::type_names(ty),
            _ => ("record".to_owned(), "record".to_owned()),
        };
        let own = row![at.name_of(it.belongs.schema), &*it.name, name, udt_name, source(it)];
        [specific_name(it, at), own].concat()
    });
    rows.collect()
}

/// `information_schema.parameters`.
pub(super) fn standard_parameters(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for routine in at.routines() {
        rows.extend(routine.parameters.iter().zip(1..).map(|(it, nth): (_, i32)| {
            let (ty, udt_name) = super::standard::type_names(&it.ty);
            let name = Some(&*it.name).filter(|name| !name.is_empty());
            let own = row![
                nth,
                spelling(it.mode).1,
                name,
                ty,
                udt_name,
                at.parameter_default(routine, it)
            ];
            [specific_name(routine, at), own].concat()
        }));
    }
    rows
}

fn declared(parameter: &Parameter, at: &Viewpoint) -> String {
    let mode = match parameter.mode {
        ParameterMode::In | ParameterMode::Table => None,
        ParameterMode::Variadic => Some("VARIADIC".to_owned()),
        mode => Some(spelling(mode).1.to_owned()),
    };
    let name = (!parameter.name.is_empty()).then(|| quote_ident(&parameter.name));
    mode.into_iter().chain(name).chain([at.type_name(&parameter.ty)]).join(" ")
}

fn arguments(routine: &Routine, at: &Viewpoint, with_defaults: bool) -> String {
    let listed = routine.parameters.iter().filter(|it| it.mode != ParameterMode::Table);
    let mut listed =
        listed.map(|it| match with_defaults.then(|| at.parameter_default(routine, it)).flatten() {
            Some(default) => format!("{} DEFAULT {default}", declared(it, at)),
            None => declared(it, at),
        });
    listed.join(", ")
}

fn result(routine: &Routine, at: &Viewpoint) -> Option<String> {
    if routine.outputs().any(|it| it.mode == ParameterMode::Table) {
        return Some(format!("TABLE({})", routine.outputs().map(|it| declared(it, at)).join(", ")));
    }
    let ty = match &routine.returns {
        Returns::Value(ty) => at.type_name(ty),
        Returns::Outputs => "record".to_owned(),
        Returns::RowOf(id) => {
            let relation = at.catalog.object(*id)?;
            at.short_name(at.catalog.belonging(relation).schema, relation.name())
        }
    };
    Some(if routine.returns_set { format!("SETOF {ty}") } else { ty })
}

fn standard_body(routine: &Routine, at: &Viewpoint) -> Printed {
    let query = super::definitions::qualify_calls(restate_body(routine, at)?, at);
    Ok(format!("BEGIN ATOMIC\n {query};\nEND"))
}

fn statement(routine: &Routine, at: &Viewpoint) -> Printed {
    let name = at.full_name(routine.belongs.schema, &routine.name);
    let mut lines = vec![
        format!("CREATE OR REPLACE FUNCTION {name}({})", arguments(routine, at, true)),
        format!(" RETURNS {}", result(routine, at).ok_or(None)?),
        " LANGUAGE sql".to_owned(),
    ];
    let options = [
        (routine.volatility != "volatile").then(|| format!(" {}", routine.volatility)),
        (routine.parallel != "unsafe").then(|| format!(" parallel {}", routine.parallel)),
        routine.is_strict.then(|| " strict".to_owned()),
        routine.is_leakproof.then(|| " leakproof".to_owned()),
        routine.cost.as_ref().map(|cost| format!(" cost {cost}")),
        routine.rows.as_ref().map(|rows| format!(" rows {rows}")),
    ];
    lines.push(String::from_iter(options.into_iter().flatten()).to_uppercase());
    if let Some(path) = &routine.own_path {
        let schemas = split_identifiers(path, ',').ok_or(None)?;
        let mut schemas = schemas.iter().map(|it| format!("'{}'", it.replace('\'', "''")));
        lines.push(format!(" SET search_path TO {}", schemas.join(", ")));
    }
    lines.push(match &routine.body {
        RoutineBody::Standard(_) => standard_body(routine, at)?,
        RoutineBody::Quoted(text) => {
            let mut tags = (0..).map(|count| format!("$function{}", "x".repeat(count)));
            let tag = tags.find(|tag| !text.contains(tag)).ok_or(None)?;
            format!("AS {tag}${text}{tag}$")
        }
    });
    Ok(lines.iter().filter(|line| !line.is_empty()).join("\n") + "\n")
}

/// What the catalog function `question`, whose name starts with `pg_get_function`, says of `routine`.
pub(crate) fn describe(question: &str, routine: &Routine, at: &Viewpoint) -> Printed {
    match question {
        "pg_get_function_arguments" => Ok(arguments(routine, at, true)),
        "pg_get_function_identity_arguments" => Ok(arguments(routine, at, false)),
        "pg_get_function_result" => result(routine, at).ok_or(None),
        "pg_get_function_sqlbody" => standard_body(routine, at),
        _ => statement(routine, at),
    }
}
