//! A query whose rows are read in parts, by a cursor or a driver, draws from sequences and takes locks only for the rows
//! that are read. To the planner that is the same as a limit.

use std::sync::Arc;

use weir_expr::Context;
use weir_sql::Statement;
use weir_txn::statement::{Binding, Prepared};
use weir_types::{Result, Value};

use crate::Session;

impl Session {
    /// Says how many rows are first asked for of the queries that start from now on, if they may be left before their ends.
    #[inline]
    pub fn read_in_parts(&mut self, first_part: Option<usize>) {
        self.first_part = first_part;
    }

    /// Refuses a query that would draw or lock for more rows than are first asked for.
    pub(crate) fn check_read_in_parts(&self, query: &Binding, params: &[Value]) -> Result<()> {
        let Some(count) = self.first_part else { return Ok(()) };
        query.statement.check_read_in_parts(
            count,
            &Context::new(params, self.now()),
            &query.catalog,
        )
    }

    /// The form of `query` for such a reader, if it needs one.
    pub(crate) async fn stoppable(&mut self, query: &Prepared) -> Result<Option<Arc<Prepared>>> {
        let has_effect = match &query.last_binding().statement {
            Statement::Query { query, shared, .. } => {
                shared.iter().chain([query]).any(|it| it.plan.has_effect())
                    && !matches!(&query.plan, weir_plan::Plan::Constant { rows, .. } if rows.len() == 1)
            }
            _ => false,
        };
        let Some(parsed) = has_effect.then(|| query.source.parsed.stoppable()).flatten() else {
            return Ok(None);
        };
        let stoppable = self.bind_part(&parsed, query).await?;
        // In a newer schema it may lock rows, and so have to go the way of a write.
        let is_query = matches!(stoppable.last_binding().statement, Statement::Query { .. });
        if is_query && stoppable.columns() == query.columns() {
            Ok(Some(stoppable))
        } else {
            Err(Prepared::outdated())
        }
    }
}
