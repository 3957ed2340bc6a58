//! Finds the materializations that a view can read instead of computing, or has the advisor make them.
//!
//! There are two uses. An [aggregate](groups) is read from its materialized groups. And a [ranking](ranking)
//! by something that no one table has, such as a count, is read from an index of a materialized join.
//!
//! The plan that would be used otherwise gives the same rows.

mod complement;
mod covering;
mod distinct;
mod eager;
mod groups;
mod joins;
mod latest;
mod padding;
mod pairs;
mod ranges;
mod ranking;
mod repeats;
mod split;
mod windows;

use std::sync::Arc;

use weir_expr::{Aggregate, Comparison, Expr};
use weir_plan::{Derivation, Plan, StoredJoin, is_system_table};
use weir_types::TableId;

pub(super) use self::padding::without_padding;
pub(super) use self::split::{is_all_materialized, or_of_no_rows, picks_groups};
use super::Planner;
use super::facts::{has_params, nodes};
use crate::limits::{MAX_COPIED_OPERATORS, MAX_MATERIALIZED_NODES};

/// Rows that are each computed from one row of a table.
#[derive(Clone)]
pub(super) struct Mapped {
    pub table: TableId,
    /// What that row must pass, in turn.
    pub tests: Vec<Expr>,
    pub columns: Vec<Expr>,
}

impl Mapped {
    /// `plan`, if it is only filters and projections of a table.
    pub fn of(plan: &Plan) -> Option<Mapped> {
        match plan {
            &Plan::Table { id, width } if !is_system_table(id) => {
                Some(Mapped { table: id, tests: Vec::new(), columns: columns(0..width) })
            }
            Plan::Filter { input, predicate } => {
                let mut mapped = Mapped::of(input)?;
                let mut leakproof = mapped.compose(predicate)?.into_conjuncts();
                let risky = Expr::keep_leakproof(&mut leakproof);
                mapped.tests.extend(leakproof);
                mapped.tests.extend((!risky.is_empty()).then(|| Expr::and(risky)));
                Some(mapped)
            }
            Plan::Project { input, exprs } => {
                let mapped = Mapped::of(input)?;
                let columns =
                    exprs.iter().map(|expr| mapped.compose(expr)).collect::<Option<_>>()?;
                Some(Mapped { columns, ..mapped })
            }
            _ => None,
        }
    }

    /// An expression over these rows as one over the table's, unless that would be too large.
    fn compose(&self, expr: &Expr) -> Option<Expr> {
        let mut size = 0;
        expr.visit(&mut |node| size += node.as_column().map_or(1, |c| nodes(&self.columns[c])));
        (size <= MAX_MATERIALIZED_NODES).then(|| expr.substitute(&self.columns))
    }

    /// Where the table's `column` is among these.
    fn place_of(&self, column: usize) -> Option<usize> {
        self.columns.iter().position(|expr| expr.as_column() == Some(column))
    }
}

pub(super) fn columns(numbers: impl IntoIterator<Item = usize>) -> Vec<Expr> {
    numbers.into_iter().map(Expr::Column).collect()
}

/// Whether `expr` gives the same for a row whenever it is evaluated.
fn is_storable(expr: &Expr) -> bool {
    !has_params(expr) && !expr.is_volatile() && nodes(expr) <= MAX_MATERIALIZED_NODES
}

/// Whether two filters have the same tests, in whatever order.
fn is_same_filter(a: &Option<Expr>, b: &Option<Expr>) -> bool {
    let [a, b] = [a, b].map(|filter| Vec::from_iter(filter.iter().flat_map(Expr::conjuncts)));
    // The sides of a join's equality come in the order of its tables.
    let is_among = |test: &Expr, tests: &[&Expr]| {
        tests.iter().any(|&other| match (test, other) {
            (Expr::Compare(Comparison::Eq, a, b), Expr::Compare(Comparison::Eq, c, d)) => {
                (a, b) == (c, d) || (a, b) == (d, c)
            }
            _ => test == other,
        })
    };
    a.iter().all(|test| is_among(test, &b)) && b.iter().all(|test| is_among(test, &a))
}

/// The place of `item` in `list`, where it is added if need be.
pub(super) fn place<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

/// Gives a plan for an aggregate, of some rows by some columns, that reads materializations.
pub(super) type Rewrite<'a> = fn(&mut Planner<'a>, &Plan, &[usize], &[Aggregate]) -> Option<Plan>;

impl<'a> Planner<'a> {
    /// What `rewrite` makes of an aggregate, or else of another form of it.
    pub(super) fn in_any_form(
        &mut self,
        aggregate @ (input, group, aggregates): (&Plan, &[usize], &[Aggregate]),
        rewrite: Rewrite<'a>,
    ) -> Option<Plan> {
        match rewrite(self, input, group, aggregates) {
            Some(materialized) if is_all_materialized(&materialized) => Some(materialized),
            Some(partly) => self.by_pairs(aggregate, group, rewrite).or(Some(partly)),
            None => self.by_complement(aggregate, rewrite).or_else(|| {
                let read =
                    group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
                self.by_pairs(aggregate, &Vec::from_iter(read), rewrite)
            }),
        }
    }

    /// The oldest readable table that is derived from `source`, and in which `fits` finds something.
    fn find_materialized<T>(
        &self,
        source: TableId,
        fits: impl Fn(&Derivation) -> Option<T>,
    ) -> Option<(TableId, T)> {
        self.catalog.derived_from(source).iter().find_map(|&id| {
            let found = fits(self.catalog.table(id)?.derivation.as_ref()?)?;
            self.is_readable(id).then_some((id, found))
        })
    }

    /// Likewise, for a materialized join with that root.
    fn find_join(&self, root: TableId, fits: impl Fn(&StoredJoin) -> bool) -> Option<TableId> {
        let fits = |derivation: &Derivation| {
            matches!(derivation, Derivation::Join(join) if join.parts[0].table == root && fits(join)).then_some(())
        };
        self.find_materialized(root, fits).map(|(id, ())| id)
    }

    fn is_readable(&self, id: TableId) -> bool {
        // Upqueries go by the snapshot's catalog, which may not suit the rows of a transaction that has changed it.
        let is_known = |scope: &crate::scope::Scope| {
            scope.shared.stored.table(id).is_some()
                && (Arc::ptr_eq(&scope.catalog, &scope.shared.stored)
                    || !scope.has_written_beneath(id))
        };
        // What is volatile cannot be run again without the materialization.
        !(self.has_volatile && self.catalog.can_raise(id))
            && (self.uses_windows || !self.catalog.is_windowed(id))
            && (self.advisor.is_some() || self.scope.is_none_or(is_known))
    }

    /// Whether `input` may be written out so many `times`. Each copy must have the same rows, and aggregates
    /// of aggregates must not multiply the plan.
    fn may_copy(&self, input: &Plan, times: usize) -> bool {
        self.aggregates_left > 0
            && !self.is_volatile(input)
            && times * input.operators().count() <= MAX_COPIED_OPERATORS
    }

    /// All the rows of a materialization.
    fn materialized_rows(&self, id: TableId) -> Plan {
        Plan::Table { id, width: self.catalog.table(id).expect("it was found").columns.len() }
    }
}
