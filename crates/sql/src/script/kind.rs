//! What a statement does, as far as running a file again is concerned. It is told from the text alone.

use pg_query::protobuf::{DiscardMode, ObjectType, RangeVar, SelectStmt, TransactionStmtKind};
use pg_query::{Node, NodeEnum};

use super::Entry;
use crate::ast;

/// Settings that decide whether a statement succeeds, and not what it does.
const LIMITS: [&str; 10] = [
    "client_min_messages",
    "idle_in_transaction_session_timeout",
    "lock_timeout",
    "maintenance_work_mem",
    "statement_timeout",
    "synchronous_commit",
    "transaction_timeout",
    "weir.copy",
    "weir.prepare_views",
    "work_mem",
];

/// How long the effect of a statement lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Starts a transaction.
    Begin,
    /// Ends one.
    End {
        /// Whether it is a `COMMIT`.
        commits: bool,
        /// Whether it starts the next.
        chains: bool,
    },
    /// `ROLLBACK TO`.
    Undo,
    /// Changes only the session, and with that perhaps the meaning of later statements.
    Session,
    /// Changes only the session's timeouts, advisory locks or the like.
    Limit,
    /// Changes nothing that outlasts its transaction, unless that is a cursor.
    Read,
    /// May change the database.
    Change,
}

/// The object of a statement, by its name without a schema.
#[derive(Debug, PartialEq, Eq)]
pub enum Subject {
    /// None that matters.
    None,
    /// It writes rows of this table.
    Writes(String),
    /// It makes a relation, a function or a cursor, or gives a relation this name.
    Makes {
        /// That name.
        name: String,
        /// Whether it says that this ends with the session.
        is_temporary: bool,
        /// Whether this needs the relations that the statement names, as a view does.
        is_dependent: bool,
    },
    /// It drops the relations that these names find in the search path.
    Drops(Vec<String>),
    /// It prepares this statement.
    Prepares(String),
    /// It deallocates this statement, or all.
    Deallocates(Option<String>),
}

impl Subject {
    pub(super) fn of(node: &NodeEnum) -> Option<Subject> {
        let writes =
            |table: &Option<RangeVar>| Some(Subject::Writes(table.as_ref()?.relname.clone()));
        let named = |name: &str, is_temporary, is_dependent| {
            (!name.is_empty()).then(|| Subject::Makes {
                name: name.to_owned(),
                is_temporary,
                is_dependent,
            })
        };
        let makes = |relation: &Option<RangeVar>, is_dependent| {
            let relation = relation.as_ref()?;
            named(
                &relation.relname,
                relation.relpersistence == "t" || relation.schemaname == "pg_temp",
                is_dependent,
            )
        };
        match node {
            NodeEnum::InsertStmt(it) => writes(&it.relation),
            NodeEnum::UpdateStmt(it) => writes(&it.relation),
            NodeEnum::DeleteStmt(it) => writes(&it.relation),
            NodeEnum::MergeStmt(it) => writes(&it.relation),
            NodeEnum::CopyStmt(it) if it.is_from => writes(&it.relation),
            NodeEnum::CreateStmt(it) => makes(&it.relation, false),
            NodeEnum::CreateSeqStmt(it) => makes(&it.sequence, false),
            NodeEnum::CreateTableAsStmt(it) => makes(&it.into.as_ref()?.rel, false),
            NodeEnum::SelectStmt(it) => makes(&leftmost(it).into_clause.as_ref()?.rel, false),
            NodeEnum::ViewStmt(it) => makes(&it.view, true),
            NodeEnum::IndexStmt(it) => named(&it.idxname, false, true),
            NodeEnum::RenameStmt(it) if it.subname.is_empty() => named(&it.newname, false, true),
            NodeEnum::CreateFunctionStmt(it) => {
                named(ast::names(&it.funcname).ok()?.last()?, false, true)
            }
            NodeEnum::DeclareCursorStmt(it) => named(&it.portalname, true, false),
            NodeEnum::DropStmt(it)
                if matches!(
                    it.remove_type(),
                    ObjectType::ObjectTable | ObjectType::ObjectView | ObjectType::ObjectSequence
                ) =>
            {
                Some(Subject::Drops(it.objects.iter().filter_map(found_by_path).collect()))
            }
            NodeEnum::PrepareStmt(it) => Some(Subject::Prepares(it.name.clone())),
            NodeEnum::DeallocateStmt(it) => {
                Some(Subject::Deallocates(Some(it.name.clone()).filter(|name| !name.is_empty())))
            }
            NodeEnum::DiscardStmt(it) if it.target() == DiscardMode::DiscardAll => {
                Some(Subject::Deallocates(None))
            }
            _ => None,
        }
    }
}

fn found_by_path(name: &Node) -> Option<String> {
    let Some(NodeEnum::List(parts)) = &name.node else { return None };
    match ast::names(&parts.items).ok()?[..] {
        [name] | ["pg_temp", name] => Some(name.to_owned()),
        _ => None,
    }
}

/// The arm of a `UNION` that may have an `INTO`.
fn leftmost(select: &SelectStmt) -> &SelectStmt {
    select.larg.as_deref().map_or(select, leftmost)
}

/// The kind of `entry`, and whether it is idempotent.
pub(super) fn of(node: &NodeEnum, entry: &Entry) -> (Kind, bool) {
    use NodeEnum as N;
    use TransactionStmtKind::*;
    let kind = match node {
        N::TransactionStmt(statement) => match statement.kind() {
            TransStmtBegin | TransStmtStart => Kind::Begin,
            kind @ (TransStmtCommit | TransStmtRollback) => {
                Kind::End { commits: kind == TransStmtCommit, chains: statement.chain }
            }
            TransStmtRollbackTo => Kind::Undo,
            _ => Kind::Session,
        },
        N::VariableSetStmt(set) if LIMITS.contains(&&*set.name.to_ascii_lowercase()) => Kind::Limit,
        N::VariableSetStmt(_) | N::PrepareStmt(_) | N::DeallocateStmt(_) | N::DiscardStmt(_) => {
            Kind::Session
        }
        N::SelectStmt(select) => return of_query(select, entry),
        N::VariableShowStmt(_)
        | N::LockStmt(_)
        | N::ConstraintsSetStmt(_)
        | N::DeclareCursorStmt(_)
        | N::FetchStmt(_)
        | N::ClosePortalStmt(_)
        | N::ListenStmt(_)
        | N::UnlistenStmt(_) => Kind::Read,
        _ => return (Kind::Change, is_idempotent_change(node)),
    };
    (kind, true)
}

fn is_idempotent_change(node: &NodeEnum) -> bool {
    use NodeEnum as N;
    match node {
        N::CreateStmt(it) => it.if_not_exists,
        N::IndexStmt(it) => it.if_not_exists,
        N::CreateSchemaStmt(it) => it.if_not_exists,
        N::CreateExtensionStmt(it) => it.if_not_exists,
        N::DropStmt(it) => it.concurrent && it.missing_ok,
        N::GrantStmt(_)
        | N::CommentStmt(_)
        | N::AlterSystemStmt(_)
        | N::VacuumStmt(_)
        | N::ReindexStmt(_)
        | N::ClusterStmt(_)
        | N::CheckPointStmt(_)
        | N::RefreshMatViewStmt(_) => true,
        _ => false,
    }
}

fn of_query(select: &SelectStmt, entry: &Entry) -> (Kind, bool) {
    let words = Vec::from_iter(entry.tokens().map(|(_, it)| it.to_ascii_lowercase()));
    let calls = |test: &dyn Fn(&str) -> bool| {
        words.windows(2).any(|pair| pair[1] == "(" && test(pair[0].trim_matches('"')))
    };
    // A write in a `WITH` follows its parenthesis, or that of a `WITH` of its own.
    let writes = words.windows(2).any(|pair| {
        matches!(&*pair[0], "(" | ")")
            && matches!(&*pair[1], "insert" | "update" | "delete" | "merge")
    });
    if writes
        || leftmost(select).into_clause.is_some()
        || calls(&|it| matches!(it, "setval" | "nextval" | "pg_notify"))
    {
        (Kind::Change, false)
    } else if calls(&|it| it == "set_config") {
        let is_plain =
            select.from_clause.is_empty() && select.where_clause.is_none() && select.larg.is_none();
        (Kind::Session, is_plain && select.target_list.iter().all(depends_only_on_settings))
    } else if calls(&|it| it.contains("_advisory_")) {
        (Kind::Limit, true)
    } else {
        (Kind::Read, true)
    }
}

fn depends_only_on_settings(node: &Node) -> bool {
    let inner = |node: &Option<Box<Node>>| node.as_deref().is_none_or(depends_only_on_settings);
    match &node.node {
        Some(NodeEnum::AConst(_)) => true,
        Some(NodeEnum::ResTarget(it)) => inner(&it.val),
        Some(NodeEnum::AExpr(it)) => inner(&it.lexpr) && inner(&it.rexpr),
        Some(NodeEnum::FuncCall(it)) => {
            matches!(
                ast::names(&it.funcname).as_deref(),
                Ok([.., "set_config" | "current_setting"])
            ) && it.args.iter().all(depends_only_on_settings)
        }
        _ => false,
    }
}
