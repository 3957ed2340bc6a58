//! The rows that a query has locked, for as long as a cursor or a driver has yet to fetch them.
//!
//! PostgreSQL locks each row when it is fetched, and leaves it out if the transaction has itself updated or deleted it
//! by then. Here all are locked and computed at once, so each fetch looks its rows up among the transaction's writes.
//! Where the loss of a row would change the others, as under a limit or a join, the fetch is refused.

use weir_plan::{LockTarget, LockingQuery, Plan};
use weir_types::{Error, Result, Row};

use crate::{Savepoint, Transaction};

/// What one `FOR UPDATE` or the like has locked.
pub struct LockedRows {
    targets: Vec<LockTarget>,
    /// They include those that its `OFFSET` passes over.
    rows: Vec<Row>,
    offset: usize,
    /// Whether a limit may have left out rows that could take the places of these.
    is_cut: bool,
    start: Savepoint,
}

impl LockedRows {
    /// The `rows` that `transaction` has just found for `query`, up to the `end` that its limit gives.
    pub(crate) fn new(
        query: &LockingQuery,
        rows: Vec<Row>,
        offset: usize,
        end: Option<usize>,
        transaction: &Transaction,
    ) -> LockedRows {
        let has_inner_limit =
            query.query.plan.operators().any(|it| matches!(it, Plan::TopK { .. }));
        LockedRows {
            targets: query.targets.clone(),
            offset: offset.min(rows.len()),
            is_cut: end == Some(rows.len()) || has_inner_limit,
            rows,
            start: transaction.savepoint(),
        }
    }

    /// The rows of its query's result, with their hidden columns.
    pub(crate) fn result(&self) -> &[Row] {
        &self.rows[self.offset..]
    }

    /// Whether to give each row of the result that follows the first `passed`, until `count` have been given.
    pub fn next(
        &self,
        passed: usize,
        count: usize,
        transaction: &Transaction,
    ) -> Result<Vec<bool>> {
        if passed == 0 {
            self.check(&self.rows[..self.offset], transaction)?;
        }
        let (mut are_given, mut missing) = (Vec::new(), count);
        for row in &self.result()[passed..] {
            if missing == 0 {
                break;
            }
            let is_given = !self.has_changed(row, transaction);
            if !is_given && self.is_cut {
                return Err(refusal());
            }
            are_given.push(is_given);
            missing -= usize::from(is_given);
        }
        Ok(are_given)
    }

    /// Fails if `transaction` has changed any of them. This is for a statement that has computed other rows from these.
    pub fn check_unchanged(&self, transaction: &Transaction) -> Result<()> {
        self.check(&self.rows, transaction)
    }

    fn check(&self, rows: &[Row], transaction: &Transaction) -> Result<()> {
        let may_have_changed = self.targets.iter().any(|it| transaction.has_written(it.table));
        match may_have_changed && rows.iter().any(|row| self.has_changed(row, transaction)) {
            true => Err(refusal()),
            false => Ok(()),
        }
    }

    fn has_changed(&self, row: &Row, transaction: &Transaction) -> bool {
        let mut ids = self.targets.iter().map(|it| (it.table, row.key(&it.key)));
        ids.any(|id| transaction.has_written_since(&self.start, &id))
    }
}

fn refusal() -> Error {
    Error::unsupported(
        "fetching from this query after its transaction has changed a row that it locks",
    )
    .with_hint(
        "Fetch all its rows first, or end it with FOR UPDATE and give it no LIMIT or OFFSET.",
    )
}
