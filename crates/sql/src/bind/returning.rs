//! A `RETURNING` list with subqueries, as a query of the rows that its write returns.
//!
//! Those subqueries see the tables as they were before the write, just as all the steps of a chain do.

use pg_query::protobuf::{Alias, RangeVar, ReturningClause};
use pg_query::{Node, NodeEnum};

/// `WITH returned AS (write RETURNING *) SELECT list FROM returned`, if `write` reads no table but its own by name.
pub(super) fn as_query(write: &NodeEnum) -> Option<NodeEnum> {
    let mut select =
        crate::parse::query(r#"WITH "returned rows" AS (SELECT) SELECT * FROM "returned rows""#)
            .ok()?;
    let mut write = write.clone();
    let (table, returning, with) = match &mut write {
        NodeEnum::InsertStmt(it) => (&it.relation, &mut it.returning_clause, &it.with_clause),
        NodeEnum::UpdateStmt(it) if it.from_clause.is_empty() => {
            (&it.relation, &mut it.returning_clause, &it.with_clause)
        }
        NodeEnum::DeleteStmt(it) if it.using_clause.is_empty() => {
            (&it.relation, &mut it.returning_clause, &it.with_clause)
        }
        _ => return None,
    };
    let (RangeVar { relname, alias, .. }, ReturningClause { exprs, .. }) =
        (table.clone().filter(|_| with.is_none())?, returning.as_mut()?);
    std::mem::swap(exprs, &mut select.target_list);
    let NodeEnum::RangeVar(item) = select.from_clause[0].node.as_mut()? else { return None };
    item.alias = alias.or(Some(Alias { aliasname: relname, colnames: Vec::new() }));
    let NodeEnum::CommonTableExpr(returned) = select.with_clause.as_mut()?.ctes[0].node.as_mut()?
    else {
        return None;
    };
    returned.ctequery = Some(Box::new(Node { node: Some(write) }));
    Some(NodeEnum::SelectStmt(Box::new(select)))
}
