//! Statements in which the session runs a query on its own behalf: cursors, and calls of the
//! functions that change a setting or a sequence, or wait.

use pg_query::protobuf::{
    self, DeclareCursorStmt, FetchDirection, FetchStmt, FuncCall, ResTarget, SelectStmt, TypeCast,
    TypeName,
};
use pg_query::{Node, NodeEnum};
use weir_plan::OutputColumn;
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use crate::ast::{self, bail, cast, refuse};
use crate::{Effect, Parsed, Statement};

/// Bits of a cursor's options.
const BINARY: i32 = 0x01;
const SCROLL: i32 = 0x02;
const HOLD: i32 = 0x20;

impl Binder<'_> {
    pub(super) fn declare(&mut self, declare: &DeclareCursorStmt, text: &str) -> Result<Statement> {
        refuse(declare.options & BINARY != 0, "a BINARY cursor")?;
        refuse(declare.options & SCROLL != 0, "a SCROLL cursor")?;
        let (query, _) = self.part(cast!(ast::required(&declare.query)?, SelectStmt), text)?;
        Ok(Statement::Declare {
            name: declare.portalname.clone(),
            query,
            hold: declare.options & HOLD != 0,
        })
    }

    /// A query for the session to bind later. Binding it now finds its errors, its parameters and its columns.
    fn part(&mut self, select: &SelectStmt, text: &str) -> Result<(Parsed, Vec<OutputColumn>)> {
        let rows = self.query(select)?;
        let rows = self.with_names_for_oids(rows)?;
        Ok((
            Parsed::new(NodeEnum::SelectStmt(Box::new(select.clone())), text),
            self.finish(rows)?.columns,
        ))
    }

    /// The statement, if the last item of `select` is a call of a function with an [`Effect`].
    pub(super) fn effect(&mut self, select: &SelectStmt, text: &str) -> Result<Option<Statement>> {
        let mut calls = Vec::from_iter(select.target_list.iter().rev().map_while(as_call));
        let Some(&(_, call)) = calls.first() else { return Ok(None) };
        let is_alike = |other: &FuncCall| {
            other.funcname == call.funcname && other.args.len() == call.args.len()
        };
        calls.truncate(calls.iter().take_while(|(_, other)| is_alike(other)).count());
        calls.reverse();
        let before = &select.target_list[..select.target_list.len() - calls.len()];
        let Ok(name) = ast::builtin_name(&call.funcname) else { return Ok(None) };
        let (effect, takes, ty): (_, [&[&str]; 3], _) = match (name, call.args.len()) {
            ("pg_cancel_backend", 1) => (Effect::CancelBackend, [&["int4"], &[], &[]], Type::Bool),
            ("pg_terminate_backend", 1 | 2) => {
                (Effect::TerminateBackend, [&["int4"], &["int8"], &[]], Type::Bool)
            }
            ("setval", 2 | 3) => {
                (Effect::SetValue, [&["regclass", "oid"], &["int8"], &["bool"]], Type::Int8)
            }
            ("set_config", 3) => (Effect::SetConfig, [&["text"], &["text"], &["bool"]], Type::Text),
            ("pg_sleep", 1) => (Effect::Sleep, [&["float8"], &[], &[]], Type::Void),
            ("pg_notify", 2) => (Effect::Notify, [&["text"], &["text"], &[]], Type::Void),
            ("weir_watch", 2) => (Effect::Watch, [&["text"], &["text"], &[]], Type::Int8),
            ("weir_unwatch", 1) => (Effect::Unwatch, [&["int8"], &[], &[]], Type::Bool),
            ("pg_stat_statements_reset", 0..=3) => {
                (Effect::ResetStatements, [&["oid"], &["oid"], &["int8"]], Type::Void)
            }
            _ => return Ok(None),
        };
        let arity = if effect == Effect::ResetStatements { 3 } else { call.args.len() };
        let zero = node(NodeEnum::AConst(protobuf::AConst {
            val: Some(protobuf::a_const::Val::Ival(protobuf::Integer::default())),
            ..Default::default()
        }));
        let given = calls.iter().flat_map(|(_, call)| {
            call.args.iter().chain(std::iter::repeat(&zero)).take(arity).zip(takes)
        });
        // These could name the column, which is about to be replaced.
        if [&select.sort_clause, &select.group_clause, &select.distinct_clause]
            .iter()
            .any(|c| !c.is_empty())
        {
            return Ok(None);
        }
        let target_list = given.map(|(arg, casts)| {
            let val = Some(Box::new(casts.iter().fold(arg.clone(), |arg, ty| cast_to(arg, ty))));
            node(NodeEnum::ResTarget(Box::new(ResTarget { val, ..ResTarget::default() })))
        });
        let target_list = before.iter().cloned().chain(target_list).collect();
        let mut arguments = SelectStmt { target_list, ..select.clone() };
        let has_offset = keep_skipped_rows(&mut arguments)?;
        let results = calls.iter().map(|&(alias, _)| {
            OutputColumn::new(if alias.is_empty() { name } else { alias }.to_owned(), ty.clone())
        });
        let (arguments, mut columns) = if effect.is_deferred() {
            // It shares a transaction with its arguments, so those may write.
            let arguments = NodeEnum::SelectStmt(Box::new(arguments));
            let columns = self.chain(&arguments, &[])?.columns().unwrap_or_default().to_vec();
            (Parsed::new(arguments, text), columns)
        } else {
            // A setting that it reads may be one that an earlier call makes.
            let session = self.session;
            if effect == Effect::SetConfig && calls.len() > 1 {
                self.session = Some(&super::AnySession);
            }
            let part = self.part(&arguments, text);
            self.session = session;
            part?
        };
        let calls = calls.len();
        columns.splice(columns.len() - calls * arity - usize::from(has_offset).., results);
        Ok(Some(Statement::Perform { effect, calls, arity, has_offset, arguments, columns }))
    }
}

/// PostgreSQL makes the calls of the rows that `OFFSET` skips. So this has `select` give those too, and says if it had to.
fn keep_skipped_rows(select: &mut SelectStmt) -> Result<bool> {
    let text = |count: &Node| {
        Ok(super::write(&cast_to(count.clone(), "int8"))?.split_off("SELECT ".len()))
    };
    let Some(offset) = select.limit_offset.as_deref().map(text).transpose()? else {
        return Ok(false);
    };
    let limit: Result<_> = select.limit_count.as_deref().map_or(Ok("NULL::int8".to_owned()), text);
    let (limit, offset, most) = (limit?, format!("coalesce({offset}, 0)"), i64::MAX);
    // A negative count still gets its error.
    let mut counts = crate::parse::query(&format!(
        "SELECT {offset} OFFSET least({offset}, 0)
         LIMIT CASE WHEN {limit} > 0 THEN {limit} + least(greatest({offset}, 0), {most} - {limit}) ELSE {limit} END"
    ))?;
    select.target_list.append(&mut counts.target_list);
    (select.limit_count, select.limit_offset) = (counts.limit_count, counts.limit_offset);
    Ok(true)
}

/// The error for a setting that Weir has not: a refusal, if it is in the `pg_settings` of PostgreSQL 15 to 18.
pub fn unknown_setting(name: &str) -> Error {
    let mut known = include_str!("postgres_settings.txt").split_whitespace();
    if known.any(|known| known.eq_ignore_ascii_case(name)) {
        return Error::unsupported(format!("the setting {name}"))
            .with_hint("SHOW ALL lists the settings that Weir has.");
    }
    let message = format!("unrecognized configuration parameter \"{name}\"");
    Error::new(SqlState::UNDEFINED_OBJECT, message)
}

/// The alias of an item of a select list, and the call that it is.
fn as_call(item: &Node) -> Option<(&str, &FuncCall)> {
    let NodeEnum::ResTarget(target) = item.node.as_ref()? else { return None };
    let NodeEnum::FuncCall(call) = target.val.as_ref()?.node.as_ref()? else { return None };
    Some((&target.name, call))
}

fn node(contents: NodeEnum) -> Node {
    Node { node: Some(contents) }
}

fn cast_to(arg: Node, ty: &str) -> Node {
    let names = vec![node(NodeEnum::String(protobuf::String { sval: ty.to_owned() }))];
    let type_name = Some(TypeName { names, ..TypeName::default() });
    node(NodeEnum::TypeCast(Box::new(TypeCast {
        arg: Some(Box::new(arg)),
        type_name,
        location: 0,
    })))
}

pub(super) fn fetch(fetch: &FetchStmt) -> Result<Statement> {
    let (FetchDirection::FetchForward, Ok(count @ 1..)) =
        (fetch.direction(), u64::try_from(fetch.how_many))
    else {
        bail!(FEATURE_NOT_SUPPORTED, "moving a cursor other than forward is not supported");
    };
    Ok(Statement::Fetch { name: fetch.portalname.clone(), count, returns_rows: !fetch.ismove })
}
