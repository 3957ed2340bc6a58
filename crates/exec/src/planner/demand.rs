//! Has a plan draw from sequences and take locks only for the rows that are asked of it, or refuses the plan.
//!
//! PostgreSQL pulls one row at a time, so a limit spares the *effects* of all later rows. A step is *open* if its later
//! rows have effects of their own, and *stoppable* if its reader may not come to them. A step that is both must be of a
//! kind that reads no row ahead, or one that PostgreSQL too runs to its end. Any other gets `0A000`.
//!
//! This looks at the finished plan, so no choice of the planner can get around it.

use weir_expr::{Expr, SortKey};
use weir_plan::{JoinKind, Sorting};
use weir_types::{Error, Result};

use crate::step::{Join, Limit, Method, Sort, Step};

/// Does that for `step` and all beneath it.
pub(super) fn keep_to_demand(step: &mut Step, is_stoppable: bool) -> Result<()> {
    if !step.has_effect() {
        return Ok(());
    }
    // Draws that must take turns ask as much of the rows beneath as a limit does.
    let is_stoppable = (is_stoppable || step.sees_draws_beneath()) && !step.is_single();
    match step {
        Step::Values(rows) => {
            rows.iter_mut().flatten().filter(|_| is_stoppable).for_each(draw_when_reached);
            Ok(())
        }
        Step::Project { input, exprs } => {
            exprs.iter_mut().filter(|_| is_stoppable).for_each(draw_when_reached);
            keep_to_demand(input, is_stoppable)
        }
        Step::Filter { input, .. } | Step::FlatMap { input, .. } => {
            keep_to_demand(input, is_stoppable)
        }
        Step::Limit { input, limit } => {
            let stops = limit.count.is_some() && limit.partition.is_empty();
            let stops = stops && !is_cut_already(input, limit);
            keep_to_demand(input, is_stoppable || stops)
        }
        Step::Union { inputs, order } if order.is_empty() || !is_stoppable => {
            inputs.iter_mut().try_for_each(|input| keep_to_demand(input, is_stoppable))
        }
        Step::Recursive(recursive) => {
            keep_to_demand(&mut recursive.seed, is_stoppable)?;
            keep_to_demand(&mut recursive.step, is_stoppable)
        }
        Step::Join(join) => keep_join_to_demand(join, is_stoppable),
        // This is an `EXISTS`.
        Step::Aggregate(grouping)
            if grouping.group.is_empty() && grouping.aggregates.is_empty() =>
        {
            let limit = Box::new(Limit { count: Some(Expr::literal(1_i64)), ..Limit::default() });
            grouping.input = Step::Limit { input: Box::new(take(&mut grouping.input)), limit };
            keep_to_demand(&mut grouping.input, false)
        }
        Step::Aggregate(grouping) => {
            let reads_all = grouping.sorted_by.is_empty() && !grouping.is_streamed;
            refuse_if(is_stoppable && !reads_all && is_open(&grouping.input))?;
            keep_to_demand(&mut grouping.input, false)
        }
        Step::Window { input, over } => {
            let is_sorted = (over.peer_keys > 0 || !over.partition.is_empty())
                && matches!(&**input, Step::Sort(sort) if sort.presorted == 0);
            refuse_if(is_stoppable && !is_sorted && is_open(input))?;
            keep_to_demand(input, false)
        }
        Step::Sort(sort) if is_stoppable && !sort.is_asked_for() && is_open(&sort.input) => {
            let (order, presorted) = (sort.limit.order.clone(), sort.presorted);
            let may_move = sort.limit.sorting != Sorting::Unknown;
            refuse_if(!may_move || sort_first(&mut sort.input, &order, presorted).is_none())?;
            *step = take(&mut sort.input);
            keep_to_demand(step, true)
        }
        Step::Sort(sort) => keep_to_demand(&mut sort.input, false),
        _ => refuse_if(true),
    }
}

fn keep_join_to_demand(join: &mut Join, is_stoppable: bool) -> Result<()> {
    let needs_one = !join.kind.keeps_right();
    let is_right_stoppable = match &join.method {
        Method::Probe(_) => is_stoppable || needs_one,
        Method::Hash(keys, _) => {
            // PostgreSQL may hash a subquery or the padded side too, but only by a key.
            let may_read_all = !keys.is_empty() && join.kind != JoinKind::Inner;
            refuse_if((is_stoppable || needs_one) && !may_read_all && is_open(&join.right))?;
            false
        }
        Method::Merge(..) => {
            refuse_if(is_stoppable && is_open(&join.left) || join.right.has_effect())?;
            false
        }
    };
    join.is_in_turn = is_stoppable || join.right.has_effect();
    keep_to_demand(&mut join.left, is_stoppable)?;
    keep_to_demand(&mut join.right, is_right_stoppable)
}

fn refuse_if(reads_ahead: bool) -> Result<()> {
    if reads_ahead { Err(Error::effect_read_ahead()) } else { Ok(()) }
}

fn take(step: &mut Step) -> Step {
    std::mem::replace(step, Step::Values(Vec::new()))
}

/// Makes each draw of `expr` conditional, so that none is [made beforehand](crate::effects::draws_of).
fn draw_when_reached(expr: &mut Expr) {
    if expr.draws() {
        *expr = Expr::Coalesce(vec![Expr::NULL, std::mem::replace(expr, Expr::NULL)]);
    }
}

/// Whether the binder has repeated `limit` beneath the select list that is its `input`.
fn is_cut_already(input: &Step, limit: &Limit) -> bool {
    match input {
        Step::Project { input, .. } => is_cut_already(input, limit),
        Step::Limit { limit: below, .. } => {
            below.count == limit.count && below.partition.is_empty() && !below.with_ties
        }
        _ => false,
    }
}

/// Whether some effect of `step` may be yet to come once it has given its first row.
fn is_open(step: &Step) -> bool {
    match step {
        _ if step.is_single() => false,
        Step::Sort(sort) if sort.is_asked_for() => false,
        Step::Aggregate(it) if it.sorted_by.is_empty() && !it.is_streamed => false,
        Step::Union { .. } | Step::Recursive(_) => step.has_effect(),
        Step::Join(join) if !matches!(join.method, Method::Hash(..)) && join.right.has_effect() => {
            true
        }
        _ => {
            step.exprs().into_iter().any(Expr::has_effect) || step.inputs().into_iter().any(is_open)
        }
    }
}

impl Sort {
    /// Whether PostgreSQL would sort these rows too, and so compute them all.
    fn is_asked_for(&self) -> bool {
        let is_written = self.limit.sorting == Sorting::Written || !self.limit.partition.is_empty();
        is_written && self.presorted == 0
    }
}

/// Has `step` give its rows in `order`, by sorting them before their effects. They are in the order of its first
/// `presorted` keys already. If that cannot be done, `step` is of no further use.
fn sort_first(step: &mut Step, order: &[SortKey], presorted: usize) -> Option<()> {
    if presorted >= order.len() || step.is_single() {
        return Some(());
    }
    if !is_open(step) {
        let limit = Limit { order: order.to_vec(), ..Limit::default() };
        *step = Step::Sort(Box::new(Sort { input: take(step), limit, presorted }));
        return Some(());
    }
    let last = SortKey::ascending(step.width().saturating_sub(1));
    match step {
        Step::Filter { input, tests } => {
            if let Some(first) = tests.iter().position(Expr::has_effect) {
                **input = take(input).filter(tests.drain(..first).collect());
            }
            sort_first(input, order, presorted)
        }
        Step::Project { input, exprs } => {
            let varies = |key: &&SortKey| !exprs[key.column].is_constant();
            let below =
                |key: &SortKey| Some(SortKey { column: exprs[key.column].as_column()?, ..*key });
            let keys = order.iter().filter(varies).map(below).collect::<Option<Vec<_>>>()?;
            sort_first(input, &keys, order[..presorted].iter().filter(varies).count())
        }
        Step::FlatMap { input, function } => {
            let keys = order.strip_suffix(&[last]).filter(|_| function.ordinality).unwrap_or(order);
            keys.iter().all(|key| key.column < input.width()).then_some(())?;
            sort_first(input, keys, presorted)
        }
        Step::Join(join) if !matches!(join.method, Method::Merge(..)) => {
            order.iter().all(|key| key.column < join.left.width()).then_some(())?;
            sort_first(&mut join.left, order, presorted)
        }
        Step::Limit { input, limit } if limit.keeps_all() && limit.order.is_empty() => {
            sort_first(input, order, presorted)
        }
        Step::Limit { limit, .. } => {
            (limit.partition.is_empty() && limit.order.starts_with(order)).then_some(())
        }
        Step::Union { inputs, order: merged } if merged.is_empty() => {
            rise(inputs.iter().map(|input| only_number(input, order[0].column)), order[0])?;
            inputs.iter_mut().try_for_each(|input| sort_first(input, &order[1..], 0))
        }
        Step::Values(rows) => {
            rise(rows.iter().map(|row| row[order[0].column].as_literal()?.as_int()), order[0])
        }
        Step::Recursive(_) => (order == [last]).then_some(()),
        _ => None,
    }
}

/// Succeeds if all `numbers` are known, and are in the order of `key` with no tie.
fn rise(numbers: impl Iterator<Item = Option<i64>>, key: SortKey) -> Option<()> {
    let rises = numbers.collect::<Option<Vec<_>>>()?.is_sorted_by(|a, b| a < b);
    (rises && key == SortKey::ascending(key.column)).then_some(())
}

/// The integer that all the rows of `step` have in `column`, if that is plain to see.
fn only_number(step: &Step, column: usize) -> Option<i64> {
    let expr = match step {
        Step::Filter { input, .. } => return only_number(input, column),
        Step::Project { input, exprs } => match exprs[column] {
            Expr::Column(below) => return only_number(input, below),
            _ => &exprs[column],
        },
        Step::Pushdown(pushdown) => &pushdown.project[column],
        Step::Values(rows) if rows.len() == 1 => &rows[0][column],
        _ => return None,
    };
    expr.as_literal()?.as_int()
}
