//! Calls of functions: scalar, aggregate, window and set-returning, and those that ask about the
//! session or the catalog, which are answered here and now.

use pg_query::Node;
use pg_query::protobuf::{
    FuncCall, SortBy, SortByDir, SortByNulls, SqlValueFunction, SqlValueFunctionOp,
};
use weir_expr::{Aggregate, CastContext, Expr, Resolver, SortKey, Typed};
use weir_plan::ObjectId;
use weir_plan::TableFunctionKind;
use weir_types::{Error, Result, SequenceId, Type, Value};

use super::arguments::{by_position, no_such_function};
use super::deferred::{Deferred, Kind};
use super::introspect::{internal, search};
use super::ordered_set::is_ordered_set;
use super::select::require_groupable;
use super::session::unknown_setting;
use super::spread::Spread;
use super::window::is_window_function;
use super::{AnySession, Binder, Environment};
use crate::ast::{self, bail, cast, refuse};
use crate::symbol::{Symbol, innermost_level};
use crate::viewpoint::qualified_name;

/// Set-returning functions whose rows the resolver can compute as an array.
const ARRAY_BACKED: [&str; 17] = [
    "each",
    "skeys",
    "svals",
    "json_array_elements",
    "json_array_elements_text",
    "json_each",
    "json_each_text",
    "json_object_keys",
    "jsonb_each",
    "jsonb_each_text",
    "regexp_matches",
    "generate_subscripts",
    "jsonb_array_elements",
    "jsonb_array_elements_text",
    "jsonb_object_keys",
    "regexp_split_to_table",
    "string_to_table",
];

/// The functions to which it makes no difference that an `int2vector` is indexed from zero.
const IGNORE_SUBSCRIPTS: [&str; 7] = [
    "unnest",
    "_pg_expandarray",
    "cardinality",
    "array_length",
    "array_to_string",
    "to_json",
    "to_jsonb",
];

/// The functions that a session performs, and that no expression can call.
const EFFECTS: [&str; 9] = [
    "pg_stat_statements_reset",
    "setval",
    "set_config",
    "pg_sleep",
    "pg_cancel_backend",
    "pg_terminate_backend",
    "pg_notify",
    "weir_watch",
    "weir_unwatch",
];

/// The functions that write any value as text, besides those of JSON.
const PRINTING: [&str; 6] =
    ["array_to_string", "concat", "concat_ws", "format", "quote_literal", "quote_nullable"];

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &FuncCall) -> Result<Typed> {
        let (routines, built_in) = (self.routines_called(call)?, ast::builtin_name(&call.funcname));
        let is_over_rows =
            |name: &&str| Resolver::is_aggregate(name) || Spread::named(name).is_some();
        let is_plain = call.over.is_none()
            && !call.agg_within_group
            && !built_in.as_ref().is_ok_and(is_over_rows);
        if built_in.is_err() || is_plain && !routines.is_empty() {
            let (name, args) = (ast::names(&call.funcname)?, self.arguments(call)?);
            reject_aggregate_syntax(&name.join("."), call)?;
            return match (self.choose_routine(&routines, call, &args)?, built_in) {
                (Some(_), _) if !is_plain => bail!(
                    WRONG_OBJECT_TYPE,
                    "{} is not a window function nor an aggregate function",
                    name.join(".")
                ),
                (Some(chosen), _) => self.routine_value(chosen),
                (None, Ok(name)) => {
                    self.called_built_in(name, call, by_position(name, call, args)?)
                }
                (None, Err(refusal)) if name[0] == "information_schema" => Err(refusal),
                (None, Err(_)) => {
                    self.viewpoint.qualifier(&qualified_name(&name)?)?;
                    Err(no_such_function(&name.join("."), &args))
                }
            };
        }
        let name = built_in?;
        refuse(call.func_variadic && !is_plain, "VARIADIC in an aggregate or a window function")?;
        if call.agg_within_group || is_ordered_set(name) {
            return self.ordered_set(name, call);
        }
        if let Some(spread) = Spread::named(name) {
            return self.spread(spread, name, call);
        }
        if Resolver::is_aggregate(name) {
            let operands = self.exprs(&call.args)?;
            return self.aggregate_call(name, operands, call);
        }
        if let Some(window) = &call.over {
            return self.window_call(name, call, window);
        }
        if is_window_function(name) {
            bail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause");
        }
        if super::json_record::takes(name).is_some() {
            refuse(name.contains("_populate_"), &format!("{name} outside FROM"))?;
            bail!(
                SYNTAX_ERROR,
                "a column definition list is required for functions returning \"record\""
            );
        }
        if let Some(subquery) = super::system::subquery_for(name, &call.args)? {
            reject_aggregate_syntax(name, call)?;
            self.may_introspect(name)?;
            return self.expr(&subquery);
        }
        if super::standby::FUNCTIONS.contains(&name) {
            reject_aggregate_syntax(name, call)?;
            let args = by_position(name, call, self.arguments(call)?)?;
            return self.of_session(|binder| binder.standby_function(name, args));
        }
        Resolver::refuse_if_absent(name)?;
        reject_aggregate_syntax(name, call)?;
        let args = by_position(name, call, self.arguments(call)?)?;
        self.note_call(call.location, &call.funcname, &args);
        self.called_built_in(name, call, args)
    }

    fn called_built_in(&mut self, name: &str, call: &FuncCall, args: Vec<Typed>) -> Result<Typed> {
        if let ("pg_typeof", [syntax], [(_, ty)]) = (name, &call.args[..], &args[..]) {
            // PostgreSQL names the table of a whole row. Only `ROW(...)` is surely a `record`.
            let is_anonymous = matches!(syntax.node, Some(pg_query::NodeEnum::RowExpr(_)));
            refuse(ty.has_record() && !is_anonymous, "pg_typeof of a row")?;
        }
        self.built_in(name, args)
    }

    /// A call of a built-in function of one row.
    pub(super) fn built_in(&mut self, name: &str, mut args: Vec<Typed>) -> Result<Typed> {
        // Built-ins with such names trust the binder for their arguments.
        if name.contains(' ') {
            bail!(UNDEFINED_FUNCTION, "function \"{name}\" does not exist");
        }
        if IGNORE_SUBSCRIPTS.contains(&name) {
            args = args.into_iter().map(Resolver::only_elements).collect();
        }
        if let Some(value) = self.catalog_function(name, &args)? {
            return self.with_own_types(name, &args, value);
        }
        if let Some((kind, args, ty)) = self.table_function(name, &args)? {
            return Ok((self.defer(Kind::SetFunction(kind), args)?, ty));
        }
        if name.contains("json") || PRINTING.contains(&name) {
            args = self.as_printed(args)?;
        }
        self.of_session(|binder| match binder.session_function(name, &args)? {
            Some(value) => Ok(value),
            None => binder.resolved_call(name, args),
        })
    }

    /// The aggregate `name` of `operands`, with the clauses that `call` has.
    pub(super) fn aggregate_call(
        &mut self,
        name: &str,
        operands: Vec<Typed>,
        call: &FuncCall,
    ) -> Result<Typed> {
        let (aggregate, args, ty) = self.aggregate(name, operands, call)?;
        if let Some(window) = &call.over {
            return Ok((self.window_aggregate(aggregate, args, window)?, ty));
        }
        for arg in &args {
            if self.has(arg, Kind::is_aggregate) {
                bail!(GROUPING_ERROR, "aggregate function calls cannot be nested");
            }
            if self.has(arg, Kind::is_window) {
                bail!(
                    GROUPING_ERROR,
                    "aggregate function calls cannot contain window function calls"
                );
            }
            self.require_per_group(arg, "aggregate function calls")?;
        }
        let outer = |node: &Expr| matches!(Symbol::of(node), Some(Symbol::Outer { .. }));
        // What its subqueries take counts too.
        let parts = args.iter().flat_map(|arg| self.deferred_in(arg, |_| true));
        let parts = Vec::from_iter(parts.map(|part| &self.deferred[part]));
        let taken = || args.iter().chain(parts.iter().flat_map(|part| &part.args));
        let is_above = |level: Option<usize>| level.is_some_and(|level| level < self.level().0);
        let reaches_out = |part: &&Deferred| matches!(&part.kind, Kind::Subquery(query) if is_above(innermost_level(&query.plan)));
        let outer_only = taken().all(|arg| arg.columns().is_empty())
            && (taken().any(|arg| arg.contains(&outer)) || parts.iter().any(reaches_out));
        refuse(outer_only, "an aggregate over the columns of an outer query")?;
        Ok((self.defer(Kind::Aggregate(aggregate), args)?, ty))
    }

    /// An aggregate over the columns of a row of arguments, those arguments, and the result's type.
    fn aggregate(
        &mut self,
        name: &str,
        operands: Vec<Typed>,
        call: &FuncCall,
    ) -> Result<(Aggregate, Vec<Expr>, Type)> {
        if name == "count" && call.args.is_empty() && !call.agg_star {
            bail!(
                WRONG_OBJECT_TYPE,
                "count(*) must be used to call a parameterless aggregate function"
            );
        }
        let written = operands.clone();
        let operands = if name.contains("json") { self.as_printed(operands)? } else { operands };
        self.note_call(call.location, &call.funcname, &operands);
        let (mut aggregate, ty) = self.resolver.aggregate(name, operands)?;
        aggregate.distinct = call.agg_distinct;
        if let Some(filter) = &call.agg_filter {
            aggregate.filter = Some(self.condition(filter, "FILTER")?);
        }
        let mut args = Vec::new();
        for expr in aggregate.exprs_mut() {
            // A constant stays in place, so that `string_agg(x, ',')` needs no projection.
            if expr.as_literal().is_none() {
                args.push(std::mem::replace(expr, Expr::Column(args.len())));
            }
        }
        let mut order = self.sort_keys(&call.agg_order, &mut args)?;
        if aggregate.distinct {
            written.iter().try_for_each(|(_, ty)| require_groupable(ty))?;
            if order.iter().any(|key| written.iter().all(|(expr, _)| *expr != args[key.column])) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                );
            }
            // Distinct values come in their own order, which is not that of their documents.
            for (expr, _) in written.into_iter().filter(|_| name.starts_with("json")) {
                order.push(SortKey::ascending(args.len()));
                args.push(expr);
            }
        }
        if aggregate.function.is_ordered() {
            aggregate.order = order;
        }
        self.guard_by_filter(&aggregate, &mut args, call.over.is_some())?;
        Ok((aggregate, args, ty))
    }

    /// An `ORDER BY` whose expressions are appended to `args`, and are its columns.
    pub(super) fn sort_keys(
        &mut self,
        nodes: &[Node],
        args: &mut Vec<Expr>,
    ) -> Result<Vec<SortKey>> {
        super::select::check_count(nodes.len())?;
        let mut keys = Vec::new();
        for node in nodes {
            let by = cast!(node, SortBy);
            keys.push(sort_key(by, args.len())?);
            let (value, collation) = self.column_value(ast::required(&by.node)?)?;
            super::select::require_order(&value.1)?;
            args.push(self.sort_value(value, &collation)?);
        }
        Ok(keys)
    }

    /// If `name` yields rows: the function, its arguments, and the type of its values.
    pub(super) fn table_function(
        &mut self,
        name: &str,
        args: &[Typed],
    ) -> Result<Option<(TableFunctionKind, Vec<Expr>, Type)>> {
        use TableFunctionKind::*;
        let types: Vec<Type> = args.iter().map(|(_, ty)| ty.base()).collect();
        let moment = |ty: &Type| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
        let (kind, takes, yields) = match (name, types.as_slice()) {
            ("generate_series" | "unnest", [_, ..])
                if types.iter().all(|ty| *ty == Type::Unknown) =>
            {
                bail!(
                    AMBIGUOUS_FUNCTION,
                    "function {name}({}) is not unique",
                    vec!["unknown"; types.len()].join(", ")
                )
            }
            ("generate_series", [a, b, _]) if moment(a) || moment(b) => {
                let zoned =
                    [a, b].contains(&&Type::TimestampTz) || ![a, b].contains(&&Type::Timestamp);
                let ty = if zoned { Type::TimestampTz } else { Type::Timestamp };
                (Series, vec![ty.clone(), ty.clone(), Type::Interval], ty)
            }
            ("generate_series", [_, _] | [_, _, _]) => {
                let integers = types.iter().all(|ty| ty.is_integer() || *ty == Type::Unknown);
                refuse(!integers, "generate_series of other than integers and timestamps")?;
                let ty = if types.contains(&Type::Int8) { Type::Int8 } else { Type::Int4 };
                (Series, vec![ty.clone(); types.len()], ty)
            }
            ("unnest", [_]) if let Some(element @ Type::Bpchar(_)) = args[0].1.element() => {
                (Unnest, vec![args[0].1.clone()], element.clone())
            }
            ("unnest", [Type::Array(element)]) => (Unnest, types.clone(), (**element).clone()),
            ("generate_subscripts", [Type::Int2Vector, _]) => {
                let (subscripts, _) = self.resolver.function("vector subscripts", args.to_vec())?;
                return Ok(Some((Unnest, vec![subscripts], Type::Int4)));
            }
            ("_pg_expandarray", [Type::Array(element)]) => {
                let pairs = internal("numbered elements(T[])", [args[0].0.clone()]);
                return Ok(Some((Unnest, vec![pairs], Type::Numbered(element.clone()))));
            }
            ("aclexplode", [_]) => {
                let (rows, ty) = self.exploded_privileges(args[0].clone())?;
                return Ok(Some((Unnest, vec![rows], ty)));
            }
            ("pg_get_keywords", []) => {
                let (rows, ty) = super::system::keywords();
                return Ok(Some((Unnest, vec![rows], ty)));
            }
            // No table is partitioned.
            ("pg_partition_ancestors", [_]) => {
                return Ok(Some((Unnest, vec![Expr::NULL], Type::RegClass)));
            }
            _ if ARRAY_BACKED.contains(&name) => {
                let (array, ty) =
                    self.resolver.function(&format!("rows of {name}"), args.to_vec())?;
                let element = ty.element().expect("its rows are an array").clone();
                let (kind, ty) = match name {
                    "regexp_matches" => (Columns, ty),
                    _ if name.contains("each") => (
                        Unnest,
                        Type::Record(
                            [("key".into(), Type::Text), ("value".into(), element)].into(),
                        ),
                    ),
                    _ => (Unnest, element),
                };
                return Ok(Some((kind, vec![array], ty)));
            }
            _ => return Ok(None),
        };
        let mut exprs = Vec::new();
        for (arg, ty) in args.iter().zip(&takes) {
            exprs.push(self.resolver.cast(arg.clone(), ty, CastContext::Implicit)?);
        }
        if kind == Series && exprs.len() == 2 {
            exprs.push(Expr::literal(1));
        }
        if kind == Series && yields.has_zone() {
            exprs.extend(self.resolver.zone_unless_utc().map(|zone| Expr::literal(zone.name())));
        }
        Ok(Some((kind, exprs, yields)))
    }

    /// `CURRENT_DATE` and the like.
    pub(super) fn keyword_function(&mut self, function: &SqlValueFunction) -> Result<Typed> {
        use SqlValueFunctionOp::*;
        let ty = match function.op() {
            SvfopCurrentTimestamp => Type::TimestampTz,
            SvfopLocaltimestamp => Type::Timestamp,
            SvfopCurrentDate => Type::Date,
            SvfopLocaltime => Type::Time,
            SvfopCurrentTimestampN => Type::TimestampTz,
            SvfopLocaltimestampN => Type::Timestamp,
            SvfopLocaltimeN => Type::Time,
            SvfopCurrentRole | SvfopCurrentUser | SvfopUser => {
                self.setting("role")?;
                let role = self.session()?.path().role;
                return Ok((Expr::literal(self.viewpoint.role_name(role)), Type::Name));
            }
            SvfopSessionUser => {
                return Ok((Expr::literal(self.setting("session_authorization")?), Type::Name));
            }
            SvfopCurrentCatalog => return self.current_database(),
            SvfopCurrentSchema => {
                return self.setting("search_path").and_then(|_| self.current_schema());
            }
            SvfopCurrentTime | SvfopCurrentTimeN => return Err(Error::unsupported("CURRENT_TIME")),
            SqlvalueFunctionOpUndefined => return Err(ast::malformed()),
        };
        let now = self.resolver.cast((Expr::Now, Type::TimestampTz), &ty, CastContext::Explicit)?;
        let digits = u8::try_from(function.typmod).ok().filter(|_| ty != Type::Date);
        Ok((digits.into_iter().fold(now, Expr::rounded_time), ty))
    }

    /// Notes a draw from `sequence`. That may have been given by its oid, which can reach what no name can.
    fn use_sequence(&mut self, sequence: &weir_plan::Sequence) -> Result<()> {
        let (id, schema, at) =
            (ObjectId::Sequence(sequence.id), sequence.belongs.schema, &self.viewpoint);
        let is_in_reach =
            at.path.crosses_databases || at.has(schema) && !at.is_others_temporary(schema);
        refuse(
            !is_in_reach && self.known_names(id).is_none(),
            "a sequence of another session or database",
        )?;
        self.uses.insert(id);
        Ok(())
    }

    fn session_function(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        let constants: Vec<_> = args.iter().map(|(expr, _)| expr.as_literal()).collect();
        if name.starts_with("current_schema") {
            // The session learns by this what a `set_config` of the same query must not change.
            self.setting("search_path")?;
        }
        Ok(Some(match (name, constants.as_slice()) {
            ("version", []) => {
                let compatible = self.setting("server_version")?.unwrap_or_default();
                let number = compatible.split(' ').next().unwrap_or_default();
                let version = format!("PostgreSQL {number} (Weir {})", env!("CARGO_PKG_VERSION"));
                (Expr::literal(version), Type::Text)
            }
            ("statement_timestamp", []) => {
                let time = self.session()?.statement_time().map(Value::Timestamp);
                (time.map_or(Expr::Now, Expr::Literal), Type::TimestampTz)
            }
            (_, []) if let Some(answer) = fixed_answer(name) => answer,
            ("pg_my_temp_schema", []) => {
                (Expr::literal(self.viewpoint.temporary_schema().map_or(0, |it| it.0)), Type::Oid)
            }
            ("pg_backend_pid", []) => (Expr::literal(self.session()?.process_id()), Type::Int4),
            ("current_database", []) => self.current_database()?,
            ("current_schema", []) => self.current_schema()?,
            ("current_schemas", [Some(Value::Bool(implicit))]) => {
                (Expr::literal(self.current_schemas(*implicit)?), Type::array(Type::Name))
            }
            ("current_setting", [Some(Value::Text(setting)), lenient @ ..])
                if lenient.len() < 2 =>
            {
                let value = self.setting(&setting.to_lowercase())?;
                if value.is_none() && lenient != [Some(&Value::Bool(true))] {
                    return match unknown_setting(setting) {
                        // It may yet be set before the statement is run, and bound again.
                        error if setting.contains('.') => Ok(Some((Expr::Fail(error), Type::Text))),
                        error => Err(error),
                    };
                }
                (Expr::literal(value), Type::Text)
            }
            ("current_setting", [None]) => {
                let name = self.cast(args[0].clone(), &Type::Text, CastContext::Implicit)?;
                let all = self.session()?.settings().into_iter();
                let known = search(
                    internal("lower(text)", [name]),
                    all.map(|(n, value)| (n.to_lowercase(), value)),
                );
                self.budget.charge_made(&known)?;
                let refusal =
                    Error::unsupported("current_setting of a computed name that SHOW ALL lacks");
                (Expr::Coalesce(vec![known, Expr::Fail(refusal)]), Type::Text)
            }
            ("nextval" | "currval", [_]) => {
                let oid = self.cast(args[0].clone(), &Type::RegClass, CastContext::Implicit)?;
                let Some(&Value::Int(constant)) = oid.as_literal() else {
                    return Err(Error::unsupported(format!("{name} of other than a constant")));
                };
                let Some(sequence) = self.catalog.sequence(SequenceId(constant as u32)) else {
                    bail!(WRONG_OBJECT_TYPE, "the argument of {name} is not a sequence");
                };
                match name {
                    "nextval" => {
                        self.use_sequence(sequence)?;
                        (Expr::NextValue(sequence.id), Type::Int8)
                    }
                    _ => self.resolver.function("current value", vec![(oid, Type::RegClass)])?,
                }
            }
            ("current_setting", [None, _] | [_, None]) => {
                return Err(Error::unsupported(
                    "current_setting of two arguments that are not constants",
                ));
            }
            _ if EFFECTS.contains(&name) => {
                return Err(Error::unsupported(format!("{name} in this place"))
                    .with_hint("It must be the last item of a plain SELECT."));
            }
            _ => return Ok(None),
        }))
    }

    fn setting(&mut self, name: &str) -> Result<Option<String>> {
        let value = self.session()?.setting(name);
        let own_path = self.path_of_routine().filter(|_| name == "search_path");
        Ok(own_path.map(str::to_owned).or(value))
    }

    /// The session, for a statement that is then bound anew for each execution.
    pub(super) fn session(&mut self) -> Result<&dyn Environment> {
        refuse(
            self.session.is_none() && !self.may_lack_session,
            "a function of the session in a materialized view, an index or a constraint",
        )?;
        self.reads_settings = true;
        Ok(self.session.unwrap_or(&AnySession))
    }

    /// What `bind` gives, but with no made-up value in place of one that only a session has.
    pub(super) fn of_session(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let earlier = std::mem::take(&mut self.reads_settings);
        let bound = bind(self);
        let is_made_up = self.reads_settings && self.session.is_none();
        self.reads_settings |= earlier;
        match bound? {
            (value, ty) if is_made_up && value != Expr::Now => Ok((
                Expr::Fail(Error::unsupported(
                    "giving existing rows a default that asks about the session",
                )),
                ty,
            )),
            value => Ok(value),
        }
    }
}

/// A function of the server that has one answer in every session of Weir.
fn fixed_answer(name: &str) -> Option<Typed> {
    Some(match name {
        "pg_client_encoding" | "getdatabaseencoding" => (Expr::literal("UTF8"), Type::Name),
        "pg_trigger_depth" => (Expr::literal(0), Type::Int4),
        _ => return None,
    })
}

/// The direction that `by` asks for, on `column`.
pub(super) fn sort_key(by: &SortBy, column: usize) -> Result<SortKey> {
    refuse(by.sortby_dir() == SortByDir::SortbyUsing, "ORDER BY ... USING")?;
    let descending = by.sortby_dir() == SortByDir::SortbyDesc;
    let nulls_first = match by.sortby_nulls() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    Ok(SortKey { column, descending, nulls_first })
}

pub(super) fn reject_aggregate_syntax(name: &str, call: &FuncCall) -> Result<()> {
    let clauses = [
        (call.agg_star, "(*)"),
        (call.agg_distinct, "DISTINCT"),
        (!call.agg_order.is_empty(), "ORDER BY"),
        (call.agg_filter.is_some(), "FILTER"),
    ];
    if let Some((_, clause)) = clauses.iter().find(|(present, _)| *present) {
        bail!(WRONG_OBJECT_TYPE, "{clause} specified, but {name} is not an aggregate function");
    }
    Ok(())
}
