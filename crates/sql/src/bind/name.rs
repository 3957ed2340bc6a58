//! The heading of a column that has no `AS`. Applications read results by these, so they are exactly
//! PostgreSQL's.

use pg_query::protobuf::{AExprKind, MinMaxOp, SqlValueFunctionOp, SubLink, SubLinkType};
use pg_query::{Node, NodeEnum};
use weir_types::HashMap;

/// The headings of the scalar subqueries bound so far, by the address of their syntax. That alone
/// does not say what a `*` stands for.
#[derive(Default)]
pub(super) struct Headings(HashMap<usize, String>);

impl Headings {
    pub fn record(&mut self, link: &SubLink, heading: &str) {
        self.0.insert(address(link), heading.to_owned());
    }

    /// The heading of an expression that has just been bound.
    pub fn of<'a>(&'a self, node: &'a Node) -> &'a str {
        own_name(node, self).or_else(|| fallback(node)).unwrap_or("?column?")
    }
}

fn address(link: &SubLink) -> usize {
    std::ptr::from_ref(link).addr()
}

/// A name that comes from a column or a function, and so survives a cast.
fn own_name<'a>(node: &'a Node, headings: &'a Headings) -> Option<&'a str> {
    let own_name = |node| own_name(node, headings);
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
        NodeEnum::GroupingFunc(_) => Some("grouping"),
        NodeEnum::RowExpr(_) => Some("row"),
        NodeEnum::CoalesceExpr(_) => Some("coalesce"),
        NodeEnum::MinMaxExpr(extreme) if extreme.op() == MinMaxOp::IsLeast => Some("least"),
        NodeEnum::MinMaxExpr(_) => Some("greatest"),
        NodeEnum::SqlvalueFunction(function) => keyword(function.op()),
        NodeEnum::SubLink(link) => match link.sub_link_type() {
            SubLinkType::ExistsSublink => Some("exists"),
            SubLinkType::ArraySublink => Some("array"),
            SubLinkType::ExprSublink => headings.0.get(&address(link)).map(String::as_str),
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
