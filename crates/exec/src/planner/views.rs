//! Gets a plan ready: settles its ties, takes its constants out, and puts views' definitions in.

use std::collections::BTreeSet;

use itertools::Itertools;
use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{Groups, Numbering, Plan, Top};
use weir_types::{Error, Result, SqlState, Value};

use super::estimate::{CATEGORY_ROWS, PART_OF_KEY_ROWS};
use super::facts::{as_pin, has_params, is_unique};
use super::materialize::without_padding;
use super::narrow::{Columns, narrow};
use super::sequence::keeps_sequence;
use super::simplify::simplified;
use super::{Constant, Planner};
use crate::limits::{MAX_PLAN_DEPTH, MAX_PLAN_OPERATORS};

impl Planner<'_> {
    /// Gets `plan` ready. If no order is wanted of it, it `is_in_sequence`.
    pub(super) fn prepare(&mut self, plan: &mut Plan, is_in_sequence: bool) -> Result<()> {
        prune_tests(plan);
        self.join_totals(plan);
        self.join_own_groups(plan);
        // A query's order is cut short as a view's is, so that it finds the same rankings.
        let is_sorted =
            |plan: &Plan| matches!(plan, Plan::TopK { top, .. } if !top.order.is_empty());
        let outermost = plan.operators().find(|plan| !matches!(plan, Plan::Project { .. }));
        let is_like_view = self.is_query && outermost.is_some_and(is_sorted);
        self.settle_ties(plan, !is_like_view);
        if self.reads_views {
            // A parameter cannot fail, whatever it stands for.
            self.hoist(plan, false);
            plan.raise_barriers(&self.catalog, &|_| true);
            let all = (0..plan.width()).collect();
            self.expand(plan, Some(all), Place { is_in_sequence, ..Place::default() }, 0, &mut 0)?;
            self.forget_unread_times(plan);
        }
        Ok(())
    }

    /// Unmarks the views' constants that materialized windows have taken over. An answer that has no others does not
    /// change with the time, but only with its rows.
    fn forget_unread_times(&mut self, plan: &Plan) {
        let mut read = BTreeSet::new();
        for expr in plan.operators().flat_map(Plan::exprs) {
            expr.visit(&mut |node| {
                if let Expr::Param(number) = node {
                    read.insert(*number);
                }
            });
        }
        for (number, constant) in (self.first_constant..).zip(&mut self.constants) {
            constant.is_of_view &= read.contains(&number);
        }
    }

    /// Makes each limit keep the same rows however it is planned. The binder has said which, in an order that
    /// is cut short here where it leaves no more ties. Where that cannot be seen, a column that tells the rows
    /// apart is added, or else all are. A statement's `outermost` limit has no copy to agree with, and is left as it is.
    /// So is a limit of rows that have effects.
    fn settle_ties(&self, plan: &mut Plan, outermost: bool) {
        // An offset skips a fixed number of rows, even where the limit after it keeps ties.
        if let Plan::TopK { input, top } = plan
            && top.with_ties
            && top.numbering.is_none()
            && let Some(offset) = top.offset.take()
        {
            let skip = Top { offset: Some(offset), limit: None, with_ties: false, ..top.clone() };
            **input = std::mem::replace(&mut **input, Plan::unit()).top_k(skip);
        }
        if let Plan::TopK { input, top } = plan
            && !(outermost && top.partition.is_empty() && top.numbering.is_none())
            && !top.with_ties
            && !self.has_effect(input)
            && matches!(top.numbering, None | Some(Numbering::RowNumber))
        {
            let mut decided = top.partition.clone();
            decided.extend(top.order.iter().map(|key| key.column));
            let decides =
                |more: &[usize]| is_unique(input, &[&decided, more].concat(), &self.catalog);
            if decides(&[]) {
                let is_enough = |keys: &usize| {
                    is_unique(input, &decided[..top.partition.len() + keys], &self.catalog)
                };
                let lengths = Vec::from_iter(1..top.order.len());
                top.order.truncate(1 + lengths.partition_point(|keys| !is_enough(keys)));
            } else {
                let rest = (0..input.width()).filter(|column| !decided.contains(column));
                let breakers = rest
                    .clone()
                    .find(|&c| decides(&[c]))
                    .map_or_else(|| rest.collect(), |c| vec![c]);
                top.order.extend(breakers.into_iter().map(SortKey::ascending));
            }
        }
        let outermost = outermost && matches!(plan, Plan::Project { .. });
        plan.children_mut().into_iter().for_each(|input| self.settle_ties(input, outermost));
    }

    /// Makes parameters of the time, and of what columns are compared with. In a view, only of what reads
    /// the time. A test against a parameter cannot fail, so it can be carried down to an index.
    fn hoist(&mut self, plan: &mut Plan, is_of_view: bool) {
        if let (Plan::Aggregate { aggregates, .. }, true) = (&mut *plan, is_of_view) {
            // An aggregate's own tests may be windows of time.
            for aggregate in aggregates {
                let cases = aggregate.args.iter_mut().filter_map(|arg| match arg {
                    Expr::Case { branches, .. } => branches.first_mut().map(|(test, _)| test),
                    _ => None,
                });
                cases
                    .chain(&mut aggregate.filter)
                    .for_each(|test| self.hoist_from(test, true, (true, false)));
            }
        }
        // A system table is told who reads it by a test against a literal.
        let is_system = |below: &Plan| matches!(below, Plan::Table { id, .. } if weir_plan::is_system_table(*id));
        let is_test = match &*plan {
            Plan::Filter { input, .. } => !input.operators().any(is_system),
            other => matches!(other, Plan::Join { .. }),
        };
        // What is beneath may fail for the rows that these tests leave out. Otherwise a large value is better kept out of keys.
        let may_fail = |below: &Plan| {
            matches!(below, Plan::View { .. })
                || !is_of_view && below.exprs().into_iter().any(Expr::can_fail)
        };
        let takes_costly = is_test
            && plan.exprs().into_iter().any(Expr::can_fail)
            && plan.operators().skip(1).any(may_fail);
        for expr in plan.exprs_mut() {
            self.hoist_from(expr, is_test, (is_of_view, takes_costly));
        }
        if let Plan::Filter { input, predicate } = plan
            && let Plan::View { id, .. } = **input
            && let Some(view) = self.catalog.view(id)
        {
            for pin in predicate.conjuncts().into_iter().filter_map(as_pin) {
                let Expr::Param(number) = pin.value else { continue };
                let keys = view.readers.iter().map(|reader| &reader.key);
                match keys.filter(|key| key.contains(&pin.column)).map(Vec::len).min() {
                    None => _ = self.param_rows.insert(number, CATEGORY_ROWS),
                    Some(2..) => _ = self.param_rows.insert(number, PART_OF_KEY_ROWS),
                    Some(_) => {}
                }
            }
        }
        plan.children_mut().into_iter().for_each(|input| self.hoist(input, is_of_view));
    }

    /// A constant with no parameter was too costly to fold, or has failed. It is hoisted if this `takes_costly` ones, and should
    /// it fail again, the statement is planned without that.
    fn hoist_from(
        &mut self,
        expr: &mut Expr,
        is_test: bool,
        place @ (is_of_view, takes_costly): (bool, bool),
    ) {
        if self.kept.contains(expr) {
            return;
        }
        let compares =
            is_test && matches!(expr, Expr::Compare(..) | Expr::NotDistinct(..) | Expr::Any(..));
        let is_test = is_test && matches!(expr, Expr::And(_) | Expr::Or(_));
        if *expr == Expr::Now {
            return self.make_param(expr, None, is_of_view);
        }
        let column = expr.children().find_map(Expr::as_column);
        for operand in expr.children_mut() {
            let is_hoisted = match operand {
                Expr::Param(_) | Expr::Literal(Value::Null | Value::Bool(_)) => false,
                Expr::Literal(_) => !is_of_view,
                _ => {
                    self.computes_constants
                        && operand.is_constant()
                        && (has_params(operand) || takes_costly)
                }
            };
            match compares && is_hoisted {
                true => self.make_param(operand, column, is_of_view && has_params(operand)),
                false => self.hoist_from(operand, is_test, place),
            }
        }
    }

    /// Makes a parameter of `expr`, which is compared with `column`. Copies of a test get the same one, so that
    /// they can still be seen to be copies.
    fn make_param(&mut self, expr: &mut Expr, column: Option<usize>, is_of_view: bool) {
        let number = self.hoisted.entry((expr.clone(), column, is_of_view)).or_insert_with(|| {
            self.constants.push(Constant { expr: expr.clone(), is_of_view });
            self.params += 1;
            self.params - 1
        });
        *expr = Expr::Param(*number);
    }

    /// Whether `plan` has an aggregate that takes all the rows of its group, as `string_agg` does.
    fn gathers_rows(&self, plan: &Plan) -> bool {
        let (mut unvisited, mut seen) = (vec![plan], BTreeSet::new());
        while let Some(plan) = unvisited.pop() {
            for operator in plan.operators() {
                match operator {
                    Plan::Aggregate { aggregates, .. } if aggregates.iter().any(gathers) => {
                        return true;
                    }
                    Plan::View { id, .. } if seen.insert(*id) => {
                        unvisited.extend(self.catalog.view(*id).map(|view| &view.query.plan));
                    }
                    _ => {}
                }
            }
        }
        false
    }

    /// Replaces each view by its definition, and the aggregates in those by materializations.
    ///
    /// Only some columns of `plan` are `read`. A statement is taken to read all of a view's, since what was built for
    /// the view must serve it, unless some are aggregates that nothing can be built for.
    fn expand(
        &mut self,
        plan: &mut Plan,
        read: Option<Columns>,
        place: Place,
        depth: usize,
        operators: &mut usize,
    ) -> Result<()> {
        *operators += 1;
        if depth > MAX_PLAN_DEPTH || *operators > MAX_PLAN_OPERATORS {
            let message = "the statement is too complex, with its views written out";
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        if let Plan::View { id, width } = *plan {
            let gone = || Error::new(SqlState::UNDEFINED_TABLE, "a view of the query was dropped");
            let view = self.catalog.view(id).ok_or_else(gone)?.clone();
            super::foresee(&view.query.plan)?;
            let mut definition = view.query.plan.clone();
            self.join_totals(&mut definition);
            self.join_own_groups(&mut definition);
            self.settle_ties(&mut definition, false);
            self.hoist(&mut definition, true);
            definition.settle_barriers(&view, &self.catalog);
            let read = read.filter(|_| place.in_view || self.gathers_rows(&definition));
            let read = read.unwrap_or_else(|| (0..definition.width()).collect());
            self.expand(
                &mut definition,
                Some(read),
                Place { in_view: true, ..Place::default() },
                depth + 1,
                operators,
            )?;
            *plan =
                if definition.width() == width { definition } else { definition.select(0..width) };
            return Ok(());
        }
        // The statement's own operators are pruned already, but for what has effects.
        let computes = matches!(plan, Plan::Project { .. } | Plan::Aggregate { .. });
        let read =
            if computes && !place.in_view { Some((0..plan.width()).collect()) } else { read };
        let mut reads = read.iter().flat_map(|read| narrow(plan, read)).collect_vec().into_iter();
        let reads_view = matches!(plan, Plan::Aggregate { .. })
            && plan.operators().any(|below| matches!(below, Plan::View { .. }));
        let is_joined = place.is_joined || matches!(plan, Plan::Join { .. });
        let is_in_sequence = place.is_in_sequence && keeps_sequence(plan);
        for input in plan.children_mut() {
            self.expand(
                input,
                reads.next(),
                Place { is_joined, is_in_sequence, ..place },
                depth + 1,
                operators,
            )?;
        }
        if let Some(simpler) = simplified(plan, is_in_sequence, &self.catalog) {
            *plan = simpler;
        }
        if let Plan::Aggregate { input, group, aggregates } = plan {
            // Beneath a join, the distinct rows of another are mostly a subquery's arguments, which are
            // looked up one by one.
            let is_join = |below: &Plan| matches!(below, Plan::Join { .. });
            let are_arguments =
                aggregates.is_empty() && input.operators().any(is_join) && place.is_joined;
            let materialized = match place.in_view {
                true if are_arguments => None,
                true => self.in_any_form((input, group, aggregates), Self::mostly_materialized),
                false if self.is_query && !are_arguments => {
                    self.in_any_form((input, group, aggregates), Self::materialized_for_query)
                }
                false if reads_view => self.materialized_for_any_key(input, group, aggregates),
                false => None,
            };
            match materialized {
                Some(materialized) => *plan = materialized,
                // A view was pruned for all its columns, and this may read only a few.
                None if reads_view && !self.has_volatile => {
                    let read =
                        group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
                    let is_lookup =
                        |right: &Plan, key: &[usize]| is_unique(right, key, &self.catalog);
                    **input = without_padding(input, &Vec::from_iter(read), &is_lookup);
                }
                None => {}
            }
        }
        Ok(())
    }
}

fn gathers(aggregate: &Aggregate) -> bool {
    !(aggregate.is_linear() || aggregate.distinct || Groups::is_extreme(aggregate))
}

/// Leaves out of the filters of `plan` what constants have made idle.
fn prune_tests(plan: &mut Plan) {
    if let Plan::Filter { predicate: test, .. } | Plan::Join { residual: Some(test), .. } = plan {
        test.prune();
    }
    plan.children_mut().into_iter().for_each(prune_tests);
}

/// Where an operator is in a statement.
#[derive(Clone, Copy, Default)]
struct Place {
    in_view: bool,
    /// Whether there is a join above it, in the same view.
    is_joined: bool,
    /// Whether its rows must keep their [sequence](super::sequence).
    is_in_sequence: bool,
}
