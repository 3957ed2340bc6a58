//! Several writes, and perhaps a query, that are one statement.
//!
//! All read the tables as they were before the first. A row that one has written is passed over by
//! the rest, and foreign keys act and are checked once all are done. Unless that succeeds, all are undone.

use std::ops::{Deref, DerefMut};

use weir_expr::Context;
use weir_plan::{LockingQuery, Query};
use weir_types::{Result, Row};

use crate::overlay::RowId;
use crate::scope::Scope;
use crate::{Savepoint, Transaction, Written};

/// A transaction whose statements, until [`Chain::end`], count as one.
pub struct Chain<'a> {
    transaction: &'a mut Transaction,
    /// Where to go back to, until it has succeeded.
    start: Option<Savepoint>,
}

impl Transaction {
    /// Begins a chain.
    pub fn chain(&mut self) -> Chain<'_> {
        self.before_chain = Some((self.scope.clone(), self.savepoint()));
        Chain { start: Some(self.savepoint()), transaction: self }
    }

    /// What a statement takes its rows from.
    pub(crate) fn source(&self) -> Scope {
        let scope = self.before_chain.as_ref().map_or(&self.scope, |(scope, _)| scope);
        Scope { records_reads: self.records_queries, ..scope.clone() }
    }

    /// Whether an earlier write of the chain has written a row, if only to leave it as it was.
    pub(crate) fn is_spent(&self, id: &RowId) -> bool {
        self.before_chain.as_ref().is_some_and(|(_, start)| self.has_written_since(start, id))
    }

    /// Whether that is so of a row which a `row` of `locking` would lock. As in PostgreSQL, it is then left out.
    pub(crate) fn locks_spent_row(&self, locking: &LockingQuery, row: &Row) -> bool {
        self.has_spent_rows()
            && locking.targets.iter().any(|it| self.is_spent(&(it.table, row.key(&it.key))))
    }

    /// Whether that is so of any row.
    pub(crate) fn has_spent_rows(&self) -> bool {
        self.before_chain.as_ref().is_some_and(|(_, start)| self.undo.len() > start.writes)
    }
}

impl Chain<'_> {
    /// All the rows of a query, which must be known before the writes can be kept.
    pub async fn collect(&mut self, query: &Query, context: &Context<'_>) -> Result<Written> {
        if is_shut(query, context) {
            return Ok(Written::default());
        }
        let planned = self.plan_cached(query, self.plans.as_deref(), context).await?;
        let rows = planned.evaluate().collect(&mut self.transaction.lease).await?;
        let rows = Vec::from_iter(rows.iter().map(|row| row[..query.columns.len()].into()));
        Ok(Written { count: rows.len() as u64, rows })
    }

    /// Keeps its writes, unless they leave a foreign key broken that is not deferred.
    pub async fn end(mut self, context: &Context<'_>) -> Result<()> {
        self.transaction.act_after_chain(context).await?;
        self.transaction.before_chain = None;
        // Redone one after another, its writes would see each other.
        self.transaction.scope.shared.reads.lock().forget_revisions();
        self.start = None;
        Ok(())
    }
}

impl Drop for Chain<'_> {
    fn drop(&mut self) {
        self.transaction.before_chain = None;
        self.transaction.queue_of_chain = Default::default();
        if let Some(start) = &self.start {
            self.transaction.roll_back(start);
        }
    }
}

impl Deref for Chain<'_> {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        self.transaction
    }
}

impl DerefMut for Chain<'_> {
    fn deref_mut(&mut self) -> &mut Transaction {
        self.transaction
    }
}

/// Whether `query` ends with a filter that takes nothing from its rows, and is false. Such a *gate* spares all the draws and
/// locks beneath it.
pub(crate) fn is_shut(query: &Query, context: &Context<'_>) -> bool {
    matches!(&query.plan, weir_plan::Plan::Filter { predicate, .. } if predicate.is_constant()
        && predicate.eval(&[], context).is_ok_and(|it| !it.is_true()))
}
