//! A `RETURNING` list with subqueries, as a query of the rows that its write returns.
//!
//! Those subqueries see the tables as they were before the write, just as all the steps of a chain do.

use pg_query::protobuf::{Alias, RangeVar, ReturningClause};
use pg_query::{Node, NodeEnum};

/// `WITH returned AS (write RETURNING *) SELECT list FROM returned`, which cannot be bound if the list names an item of `FROM` or `USING`.
pub(super) fn as_query(write: &NodeEnum) -> Option<NodeEnum> {
    let mut select =
        crate::parse::query(r#"WITH "returned rows" AS (SELECT) SELECT * FROM "returned rows""#)
            .ok()?;
    let mut write = write.clone();
    let (table, returning, with, others) = match &mut write {
        NodeEnum::InsertStmt(it) => {
            (&it.relation, &mut it.returning_clause, it.with_clause.take(), 0)
        }
        NodeEnum::UpdateStmt(it) => {
            (&it.relation, &mut it.returning_clause, it.with_clause.take(), it.from_clause.len())
        }
        NodeEnum::DeleteStmt(it) => {
            (&it.relation, &mut it.returning_clause, it.with_clause.take(), it.using_clause.len())
        }
        _ => return None,
    };
    let (RangeVar { relname, alias, .. }, ReturningClause { exprs, .. }) =
        (table.clone()?, returning.as_mut()?);
    if others > 0 && exprs.iter().any(is_bare_star) {
        return None;
    }
    std::mem::swap(exprs, &mut select.target_list);
    let NodeEnum::RangeVar(item) = select.from_clause[0].node.as_mut()? else { return None };
    item.alias = alias.or(Some(Alias { aliasname: relname, colnames: Vec::new() }));
    let NodeEnum::CommonTableExpr(returned) = select.with_clause.as_mut()?.ctes[0].node.as_mut()?
    else {
        return None;
    };
    returned.ctequery = Some(Box::new(Node { node: Some(write) }));
    if let Some(mut with) = with {
        with.ctes.append(&mut select.with_clause.take()?.ctes);
        select.with_clause = Some(with);
    }
    Some(NodeEnum::SelectStmt(Box::new(select)))
}

fn is_bare_star(item: &Node) -> bool {
    let Some(NodeEnum::ResTarget(item)) = &item.node else { return false };
    matches!(item.val.as_ref().and_then(|it| it.node.as_ref()),
        Some(NodeEnum::ColumnRef(it)) if super::expr::star_qualifier(it).is_some_and(<[_]>::is_empty))
}
