//! `CREATE TABLE AS` and `SELECT INTO`. The query sees the session as any other does, so it is bound here.

use pg_query::protobuf::{CreateTableAsStmt, ObjectType, SelectStmt};
use pg_query::{Node, NodeEnum};
use weir_plan::ObjectId;
use weir_types::{Error, Result};

use super::Binder;
use super::query::Output;
use crate::Statement;
use crate::ast::{self, refuse};
use crate::ddl::{Ddl, TableQuery};

/// The `CREATE TABLE AS` that `node` is, or stands for.
pub(super) fn recognize(node: &NodeEnum) -> Option<CreateTableAsStmt> {
    match node {
        NodeEnum::CreateTableAsStmt(it) if it.objtype() == ObjectType::ObjectTable => {
            Some((**it).clone())
        }
        NodeEnum::SelectStmt(select) => {
            // In a set operation, `INTO` is written in the first query.
            let first = std::iter::successors(Some(&**select), |it| it.larg.as_deref()).last()?;
            let into = Some(first.into_clause.clone()?);
            let query = Node { node: Some(NodeEnum::SelectStmt(without_into(select))) };
            let (query, objtype) = (Some(Box::new(query)), ObjectType::ObjectTable.into());
            Some(CreateTableAsStmt { query, into, objtype, ..CreateTableAsStmt::default() })
        }
        _ => None,
    }
}

fn without_into(select: &SelectStmt) -> Box<SelectStmt> {
    let mut select = Box::new(select.clone());
    let mut part = Some(&mut *select);
    while let Some(query) = part {
        query.into_clause = None;
        part = query.larg.as_deref_mut();
    }
    select
}

impl Binder<'_> {
    pub(super) fn create_table_as(&mut self, create: CreateTableAsStmt) -> Result<Statement> {
        let NodeEnum::SelectStmt(select) = ast::node(ast::required(&create.query)?)? else {
            return Err(Error::unsupported("CREATE TABLE AS EXECUTE"));
        };
        self.follow_domains();
        let rows = self.query(select)?;
        let domain = |column: &Output| {
            let what =
                format!("keeping \"{}\", which may be of a domain, in a new table", column.name);
            self.require_known_domain(column.domain, &column.ty, &what)
        };
        let domains = rows.columns.iter().map(domain).collect::<Result<Vec<_>>>()?;
        self.mentions.extend(domains.iter().flatten().copied().map(ObjectId::Domain));
        let (mut query, mut called) = (self.finish(rows)?, Vec::new());
        query.plan.visit_exprs_mut(&mut |node| called.extend(node.as_subplan()));
        self.attach(&mut query.plan, called);
        refuse(!self.steps.is_empty(), "a volatile subquery that CREATE TABLE AS reads twice")?;
        self.resolver.used_zone = true;
        let node = NodeEnum::CreateTableAsStmt(Box::new(create));
        let ddl =
            Ddl::new(&node, "", &self.resolver.zone, &self.viewpoint).ok_or_else(ast::malformed)?;
        let default_collation = self.collations.of_statement();
        Ok(Statement::Ddl(ddl.with_query(TableQuery { query, domains, default_collation })))
    }
}
