//! Statements that touch no rows: transaction control, settings, prepared statements and `EXPLAIN`.

use pg_query::protobuf::{
    DiscardMode, ExplainStmt, ObjectType, RangeVar, TransactionStmt, TransactionStmtKind,
    VacuumStmt, VariableSetKind, VariableSetStmt,
};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, quote_ident};
use weir_plan::{Catalog, Column, NamespaceId, Object, SearchPath};
use weir_types::{Error, Interval, Result, Type, datetime};

use super::scope::Scope;
use super::{Binder, type_name};
use crate::ast::{self, bail, cast, refuse};
use crate::system::objects::constraints;
use crate::viewpoint::Viewpoint;
use crate::{ExplainFormat, Isolation, Parsed, Statement, SubscriptionStatement, TransactionModes};

/// The options that only `VACUUM` has, and that are on or off.
const VACUUM_FLAGS: [&str; 8] = [
    "disable_page_skipping",
    "freeze",
    "full",
    "only_database_stats",
    "process_main",
    "process_toast",
    "skip_database_stats",
    "truncate",
];

pub(super) fn bind(node: &NodeEnum, text: &str, viewpoint: &Viewpoint) -> Result<Statement> {
    Ok(match node {
        _ if let Some(statement) = SubscriptionStatement::of(node) => {
            Statement::Subscription(statement?)
        }
        NodeEnum::TransactionStmt(statement) => transaction(statement)?,
        NodeEnum::VariableSetStmt(statement) => set(statement)?,
        NodeEnum::AlterSystemStmt(alter) => match alter.setstmt.as_ref().map(set).transpose()? {
            Some(Statement::Set { name, value, .. }) => Statement::AlterSystem { name, value },
            Some(Statement::Reset(Some(name))) => Statement::AlterSystem { name, value: None },
            _ => return Err(Error::unsupported("ALTER SYSTEM RESET ALL")),
        },
        NodeEnum::CallStmt(call)
            if let Some(call) = &call.funccall
                && ast::names(&call.funcname)? == ["weir_cancel_migration"] =>
        {
            let id = match &call.args[..] {
                [id] => ast::constant_text(id).and_then(|id| id.parse().ok()),
                _ => None,
            };
            let Some(id) = id else {
                bail!(INVALID_PARAMETER_VALUE, "weir_cancel_migration takes an id, as a constant")
            };
            Statement::CancelMigration(id)
        }
        NodeEnum::VariableShowStmt(show) => {
            Statement::Show(Some(show.name.to_lowercase()).filter(|name| name != "all"))
        }
        NodeEnum::DiscardStmt(discard) => match discard.target() {
            DiscardMode::DiscardPlans => Statement::Nothing("DISCARD PLANS"),
            DiscardMode::DiscardSequences => Statement::DiscardSequences,
            DiscardMode::DiscardTemp => Statement::DiscardTemporary,
            _ => Statement::DiscardAll,
        },
        NodeEnum::ClosePortalStmt(close) => {
            Statement::Close(Some(close.portalname.clone()).filter(|name| !name.is_empty()))
        }
        NodeEnum::ConstraintsSetStmt(set) => {
            let name = |node: &Node| constraint_name(node, viewpoint);
            let names = set.constraints.iter().map(name).collect::<Result<_>>()?;
            Statement::SetConstraints { names, deferred: set.deferred }
        }
        NodeEnum::ListenStmt(listen) => Statement::Listen(listen.conditionname.clone()),
        NodeEnum::UnlistenStmt(unlisten) => {
            Statement::Unlisten(Some(unlisten.conditionname.clone()).filter(|it| !it.is_empty()))
        }
        NodeEnum::NotifyStmt(notify) => Statement::Notify {
            channel: notify.conditionname.clone(),
            payload: notify.payload.clone(),
        },
        NodeEnum::PrepareStmt(prepare) => {
            let params = prepare.argtypes.iter().map(|ty| {
                // A parameter has no length or scale, and so is neither padded nor rounded.
                Ok(type_name(cast!(ty, TypeName), viewpoint)?.base())
            });
            Statement::Prepare {
                name: prepare.name.clone(),
                statement: Parsed::new(ast::node(ast::required(&prepare.query)?)?.clone(), text),
                params: params.collect::<Result<_>>()?,
            }
        }
        NodeEnum::ExecuteStmt(execute) => Statement::Execute {
            name: execute.name.clone(),
            arguments: Arguments(execute.params.clone()),
        },
        NodeEnum::DeallocateStmt(deallocate) => {
            Statement::Deallocate((!deallocate.isall).then(|| deallocate.name.clone()))
        }
        NodeEnum::DropStmt(drop)
            if drop.missing_ok
                && let Some(tag) = drop_of_absent(drop.remove_type()) =>
        {
            Statement::Nothing(tag)
        }
        NodeEnum::CompositeTypeStmt(_) => return Err(Error::unsupported("a composite type")),
        NodeEnum::CreateRangeStmt(_) => return Err(Error::unsupported("a range type of your own")),
        _ => return Err(Error::unsupported(command_name(text))),
    })
}

/// The tag for dropping a kind of object that cannot exist in Weir.
fn drop_of_absent(kind: ObjectType) -> Option<&'static str> {
    Some(match kind {
        ObjectType::ObjectAggregate => "DROP AGGREGATE",
        ObjectType::ObjectPolicy => "DROP POLICY",
        ObjectType::ObjectProcedure => "DROP PROCEDURE",
        ObjectType::ObjectRule => "DROP RULE",
        ObjectType::ObjectStatisticExt => "DROP STATISTICS",
        ObjectType::ObjectTrigger => "DROP TRIGGER",
        _ => return None,
    })
}

/// The name of some constraints, with the first schema on the path that has any by that name.
fn constraint_name(node: &Node, viewpoint: &Viewpoint) -> Result<(NamespaceId, String)> {
    let (written, all) = (cast!(node, RangeVar), constraints(viewpoint));
    let name = &written.relname;
    let has_it = |id: &_| all.iter().any(|it| it.name == name && it.table.belongs.schema == *id);
    match viewpoint.qualifier(written)?.or_else(|| viewpoint.searched().find(has_it)) {
        Some(schema) => Ok((schema, name.clone())),
        None => bail!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist"),
    }
}

/// The keywords that a statement starts with.
fn command_name(text: &str) -> String {
    const MAX_WORDS: usize = 4;
    let tokens = pg_query::scan_tokens(text).unwrap_or_default();
    let is_word = |token: &pg_query::protobuf::ScanToken| token.keyword_kind > 0;
    let words =
        tokens.iter().skip_while(|token| !is_word(token)).take_while(|token| is_word(token));
    let words = words.take(MAX_WORDS).map(|token| &text[token.start as usize..token.end as usize]);
    words.collect::<Vec<_>>().join(" ").to_uppercase()
}

fn transaction(statement: &TransactionStmt) -> Result<Statement> {
    use TransactionStmtKind::*;
    let savepoint = statement.savepoint_name.clone();
    Ok(match statement.kind() {
        TransStmtBegin => Statement::Begin(modes(&statement.options)?),
        TransStmtStart => Statement::StartTransaction(modes(&statement.options)?),
        TransStmtCommit => Statement::Commit { chain: statement.chain },
        TransStmtRollback => Statement::Rollback { chain: statement.chain },
        TransStmtSavepoint => Statement::Savepoint(savepoint),
        TransStmtRelease => Statement::Release(savepoint),
        TransStmtRollbackTo => Statement::RollbackTo(savepoint),
        _ => return Err(Error::unsupported("two-phase commit")),
    })
}

fn modes(options: &[Node]) -> Result<TransactionModes> {
    let mut modes = TransactionModes::default();
    for option in options {
        let option = cast!(option, DefElem);
        match option.defname.as_str() {
            "transaction_isolation" => {
                modes.isolation = Isolation::from_name(&ast::option_text(option)?);
            }
            "transaction_read_only" => modes.read_only = Some(ast::option_flag(option)?),
            // DEFERRABLE asks for a snapshot that is safe to read without conflicts. All are.
            _ => {}
        }
    }
    Ok(modes)
}

pub(crate) fn set(set: &VariableSetStmt) -> Result<Statement> {
    let (name, local) = (set.name.to_lowercase(), set.is_local);
    Ok(match (set.kind(), name.as_str()) {
        // As a string, the same offset would be westward.
        (VariableSetKind::VarSetValue, "timezone")
            if let [offset @ Node { node: Some(NodeEnum::TypeCast(_)) }] = &set.args[..] =>
        {
            let offset: Interval = ast::constant_text(offset).unwrap_or_default().parse()?;
            let hours = offset.span() as f64 / datetime::HOUR as f64;
            Statement::Set { name, value: Some(hours.to_string()), local }
        }
        (VariableSetKind::VarSetValue, _) => {
            let values = set.args.iter().map(ast::constant_text).collect::<Option<Vec<_>>>();
            let Some(mut values) = values else {
                bail!(SYNTAX_ERROR, "SET {name} takes constants")
            };
            if name == "search_path" {
                values = values.iter().map(|schema| quote_ident(schema)).collect();
            }
            Statement::Set { name, value: Some(values.join(", ")), local }
        }
        (VariableSetKind::VarSetDefault, _) => Statement::Set { name, value: None, local },
        (VariableSetKind::VarReset, _) => Statement::Reset(Some(name)),
        (VariableSetKind::VarResetAll, _) => Statement::Reset(None),
        (VariableSetKind::VarSetMulti, "transaction") => {
            Statement::SetTransaction(modes(&set.args)?)
        }
        (VariableSetKind::VarSetMulti, "session characteristics") => {
            Statement::SetSessionCharacteristics(modes(&set.args)?)
        }
        (VariableSetKind::VarSetMulti, _) => {
            return Err(Error::unsupported(format!("SET {}", set.name)));
        }
        _ => return Err(Error::unsupported("SET ... FROM CURRENT")),
    })
}

impl Binder<'_> {
    /// A command with this `tag` that has nothing to do to its `relation`.
    pub(super) fn upkeep(
        &self,
        tag: &'static str,
        relation: Option<&RangeVar>,
    ) -> Result<Statement> {
        relation.map(|it| self.object(it)).transpose().map(|_| Statement::Nothing(tag))
    }

    /// Weir keeps no dead rows and no statistics, so there are only the names to check.
    pub(super) fn vacuum(&self, vacuum: &VacuumStmt) -> Result<Statement> {
        let verb = if vacuum.is_vacuumcmd { "VACUUM" } else { "ANALYZE" };
        let mut analyzes = !vacuum.is_vacuumcmd;
        for option in &vacuum.options {
            let option = cast!(option, DefElem);
            match (verb, option.defname.as_str()) {
                (_, "verbose" | "skip_locked") => _ = ast::option_flag(option)?,
                ("VACUUM", "analyze") => analyzes = ast::option_flag(option)?,
                ("VACUUM", name) if VACUUM_FLAGS.contains(&name) => _ = ast::option_flag(option)?,
                (_, "buffer_usage_limit") | ("VACUUM", "index_cleanup" | "parallel") => {}
                (_, name) => bail!(SYNTAX_ERROR, "unrecognized {verb} option \"{name}\""),
            }
        }
        for relation in &vacuum.rels {
            let relation = cast!(relation, VacuumRelation);
            let object = self.object(relation.relation.as_ref().ok_or_else(ast::malformed)?)?;
            for name in ast::names(&relation.va_cols)? {
                refuse(!analyzes, "a list of columns without ANALYZE")?;
                let exists = match object {
                    Object::Table(table) => table.column_named(name).is_some(),
                    Object::View(view) => view.query.columns.iter().any(|it| it.name == name),
                    _ => true,
                };
                if !exists {
                    let of = object.name();
                    bail!(
                        UNDEFINED_COLUMN,
                        "column \"{name}\" of relation \"{of}\" does not exist"
                    );
                }
            }
        }
        Ok(Statement::Nothing(verb))
    }

    pub(super) fn explain(&mut self, explain: &ExplainStmt, parsed: &Parsed) -> Result<Statement> {
        let (mut analyzes, mut format) = (false, ExplainFormat::Text);
        for option in &explain.options {
            let option = cast!(option, DefElem);
            // All that there is to show is always shown, and that includes no costs.
            let differs = match option.defname.as_str() {
                "format" if ast::option_text(option)? == "json" => {
                    format = ExplainFormat::Json;
                    false
                }
                "format" => ast::option_text(option)? != "text",
                "verbose" => ast::option_flag(option).map(|_| false)?,
                "analyze" => {
                    analyzes = ast::option_flag(option)?;
                    false
                }
                _ => ast::option_flag(option)?,
            };
            refuse(differs, &format!("EXPLAIN ({})", option.defname.to_uppercase()))?;
        }
        let subject = ast::node(ast::required(&explain.query)?)?;
        let statement = self.statement(subject, parsed)?;

        let is_query = matches!(statement, Statement::Query { .. });
        refuse(analyzes && !is_query, "EXPLAIN ANALYZE of anything but a plain query")?;
        let analyzed = analyzes.then(|| Parsed::new(subject.clone(), parsed.text()));
        Ok(Statement::Explain(Box::new(statement), analyzed, format))
    }
}

/// The arguments of an `EXECUTE`, which cannot be bound until the parameters' types are known.
#[derive(Clone, Debug)]
pub struct Arguments(Vec<Node>);

impl Arguments {
    /// An expression, naming no columns, for each of the prepared statement's `params`, and what could give them another meaning.
    pub fn bind(
        &self,
        params: &[Type],
        catalog: &Catalog,
        zone: &datetime::Zone,
        path: &SearchPath,
        has_iso_intervals: bool,
    ) -> Result<(Vec<Expr>, weir_expr::Styles)> {
        if self.0.len() != params.len() {
            bail!(SYNTAX_ERROR, "wrong number of parameters for prepared statement");
        }
        let mut binder = Binder::new(catalog, None);
        (binder.resolver.zone, binder.resolver.has_iso_intervals) =
            (zone.clone(), has_iso_intervals);
        binder.viewpoint = Viewpoint::new(catalog, path.clone());
        let exprs: Result<_> = binder.within(Scope::default(), |binder| {
            let argument = |(index, (node, ty)): (usize, (&Node, &Type))| {
                let value = binder.expr(node)?;
                binder.require_simple(&value.0, "EXECUTE parameters")?;
                binder.assign(value, &Column::new(format!("${}", index + 1), ty.clone()))
            };
            self.0.iter().zip(params).enumerate().map(argument).collect()
        });
        Ok((exprs?, binder.resolver.used_styles))
    }
}
