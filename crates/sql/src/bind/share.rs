//! Subqueries that must be computed just once, since they call a volatile function.
//!
//! A `WITH` query has one set of rows however often it is named, and so has a subquery that takes nothing
//! from the row around it. Any other is simply copied, since the copies agree. A volatile one is planned
//! where it stands too, so that it streams, unless that would run it twice or for each row of an outer query.
//! The statement is then bound again, with all such subqueries *shared*: each is a [step](super::chain)
//! of its own, whose rows the rest take as parameters.

use weir_expr::Expr;
use weir_plan::Plan;
use weir_types::{Error, Result, Type};

use super::Binder;
use super::query::{Output, Rows};
use crate::Statement;
use crate::limits::volatile_twice;
use crate::symbol::innermost_level;

#[derive(Default)]
pub(super) struct Sharing {
    is_on: bool,
    /// Whether any subquery would have been shared, were it on.
    has_candidate: bool,
    /// The lowest level whose rows must not each have a run of their own of what has been named so far.
    fixed_from: Option<usize>,
}

impl Sharing {
    pub fn on() -> Sharing {
        Sharing { is_on: true, ..Sharing::default() }
    }

    /// Whether the statement that failed with `error` is worth binding again, with sharing on.
    pub fn would_mend(&self, error: &Error) -> bool {
        self.has_candidate && error.message == volatile_twice().message
    }

    /// Takes note of a volatile subquery that is the same for all rows of the queries from `level` inward.
    pub fn fix_from(&mut self, level: Option<usize>) {
        self.fixed_from = self.fixed_from.into_iter().chain(level).min();
    }
}

impl Binder<'_> {
    /// The rows of a subquery that is computed anew only if a value that it takes from outside has changed.
    /// If it is volatile and still stands in their plan, also gives the level to [fix](Sharing::fix_from) it from.
    pub(super) fn once(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Rows>,
    ) -> Result<(Rows, Option<usize>)> {
        let (mut rows, read) = self.reading(bind)?;
        let is_volatile = self.budget.is_volatile(&rows.plan);
        let is_candidate = is_volatile && innermost_level(&rows.plan).is_none();
        self.sharing.has_candidate |= is_candidate;
        if !(is_candidate && self.sharing.is_on) {
            self.steps_read.extend(read);
            let level = if is_candidate { 0 } else { self.scopes.len() };
            return Ok((rows, is_volatile.then_some(level)));
        }
        let columns = rows.columns.clone();
        if columns.is_empty() {
            // Only a column could say how many rows there are.
            let mut exprs = vec![Expr::TRUE];
            rows.order = rows.order.through(&mut exprs);
            rows.plan = rows.plan.project(exprs);
            rows.columns.push(Output {
                name: String::new(),
                ty: Type::Bool,
                open: None,
                domain: None,
                collation: Default::default(),
            });
        }
        let query = self.finish(rows)?;
        let step = Statement::Query { query, shared: Vec::new(), locking: false };
        let rows = self.add_step(step, read).expect("a query has columns");
        Ok((Rows { columns, ..rows }, None))
    }

    /// Binds something that is run for each row of the queries that its plan takes values from. Fails if a
    /// subquery in it must not be.
    pub(super) fn for_outer_rows<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
        plan_of: fn(&T) -> &Plan,
    ) -> Result<T> {
        let earlier = self.sharing.fixed_from.take();
        let bound = bind(self)?;
        if let Some(level) = self.sharing.fixed_from
            && innermost_level(plan_of(&bound)) >= Some(level)
        {
            return Err(volatile_twice());
        }
        self.sharing.fix_from(earlier);
        Ok(bound)
    }
}
