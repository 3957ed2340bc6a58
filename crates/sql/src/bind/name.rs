//! The heading of a column that has no `AS`. Applications read results by these, so they are exactly
//! PostgreSQL's.

use pg_query::protobuf::{AExprKind, MinMaxOp, SelectStmt, SqlValueFunctionOp, SubLinkType};
use pg_query::{Node, NodeEnum};

pub(super) fn heading(node: &Node) -> &str {
    own_name(node).or_else(|| fallback(node)).unwrap_or("?column?")
}

/// A name that comes from a column or a function, and so survives a cast.
fn own_name(node: &Node) -> Option<&str> {
    match node.node.as_ref()? {
        NodeEnum::ColumnRef(reference) => last_word(&reference.fields),
        NodeEnum::FuncCall(call) => last_word(&call.funcname),
        NodeEnum::AIndirection(indirection) => {
            last_word(&indirection.indirection).or_else(|| own_name(indirection.arg.as_ref()?))
        }
        NodeEnum::TypeCast(cast) => own_name(cast.arg.as_ref()?),
        NodeEnum::CollateClause(collate) => own_name(collate.arg.as_ref()?),
        NodeEnum::CaseExpr(case) => own_name(case.defresult.as_ref()?),
        NodeEnum::AExpr(operation) if operation.kind() == AExprKind::AexprNullif => Some("nullif"),
        NodeEnum::AArrayExpr(_) => Some("array"),
        NodeEnum::CoalesceExpr(_) => Some("coalesce"),
        NodeEnum::MinMaxExpr(extreme) if extreme.op() == MinMaxOp::IsLeast => Some("least"),
        NodeEnum::MinMaxExpr(_) => Some("greatest"),
        NodeEnum::SqlvalueFunction(function) => keyword(function.op()),
        NodeEnum::SubLink(link) => match (link.sub_link_type(), &link.subselect.as_ref()?.node) {
            (SubLinkType::ExistsSublink, _) => Some("exists"),
            (SubLinkType::ArraySublink, _) => Some("array"),
            (SubLinkType::ExprSublink, Some(NodeEnum::SelectStmt(select))) => first_heading(select),
            _ => None,
        },
        _ => None,
    }
}

fn fallback(node: &Node) -> Option<&str> {
    match node.node.as_ref()? {
        NodeEnum::TypeCast(cast) => last_word(&cast.type_name.as_ref()?.names),
        NodeEnum::AIndirection(indirection) => fallback(indirection.arg.as_ref()?),
        NodeEnum::CollateClause(collate) => fallback(collate.arg.as_ref()?),
        NodeEnum::CaseExpr(_) => Some("case"),
        _ => None,
    }
}

fn first_heading(select: &SelectStmt) -> Option<&str> {
    if let Some(left) = &select.larg {
        return first_heading(left);
    }
    match select.target_list.first().and_then(|target| target.node.as_ref()) {
        Some(NodeEnum::ResTarget(target)) if !target.name.is_empty() => Some(&target.name),
        Some(NodeEnum::ResTarget(target)) => Some(heading(target.val.as_ref()?)),
        _ => Some("column1"),
    }
}

fn last_word(parts: &[Node]) -> Option<&str> {
    if let NodeEnum::String(word) = parts.last()?.node.as_ref()? { Some(&word.sval) } else { None }
}

fn keyword(function: SqlValueFunctionOp) -> Option<&'static str> {
    use SqlValueFunctionOp::*;
    Some(match function {
        SvfopCurrentDate => "current_date",
        SvfopCurrentTimestamp => "current_timestamp",
        SvfopLocaltime => "localtime",
        SvfopLocaltimestamp => "localtimestamp",
        SvfopCurrentRole => "current_role",
        SvfopCurrentUser => "current_user",
        SvfopUser => "user",
        SvfopSessionUser => "session_user",
        SvfopCurrentCatalog => "current_catalog",
        SvfopCurrentSchema => "current_schema",
        _ => return None,
    })
}
