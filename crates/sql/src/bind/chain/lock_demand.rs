//! A subquery `FOR UPDATE` locks only the rows that the rest of its statement asks for.
//!
//! It is a [step](super), and so is run to its end before anything reads it. Its reader's conditions and limit are
//! therefore copied into it, where PostgreSQL would push them down or stop reading.

use std::cmp::Ordering;
use std::ops::Range;

use weir_expr::{Expr, SortKey};
use weir_plan::{LockingQuery, Plan, Top};

use super::MAX_PARAMS;

/// Where a column of the reader comes from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Column(usize),
    /// The row's place among those of the subquery.
    Position,
    Computed,
}

/// Narrows `locking`, whose columns are these `params`, to what `plans` read of it. No condition gets into one that `is_fenced`.
/// Says whether it now stops where the first limit above it does.
pub(super) fn narrow(
    locking: &mut LockingQuery,
    params: Range<usize>,
    is_fenced: bool,
    plans: &[&Plan],
) -> bool {
    let is_own = |expr: &Expr| matches!(expr, Expr::Param(number) if params.contains(number));
    let reads = |plan: &&Plan| plan.exprs().iter().any(|expr| expr.contains(&is_own));
    let operators = || plans.iter().flat_map(|plan| plan.operators());
    let [reader @ Plan::FlatMap { input, function }] =
        Vec::from_iter(operators().filter(reads))[..]
    else {
        return false;
    };
    if **input != Plan::unit() {
        return false;
    }
    let source = |arg: &Expr| match arg {
        Expr::Param(number) if is_own(arg) => Source::Column(number - params.start),
        _ => Source::Computed,
    };
    let mut sources = Vec::from_iter(function.args.iter().map(source).chain([Source::Position]));
    let takes_tests = !is_fenced
        && locking.limit.is_none()
        && locking.offset.is_none()
        && !locking.query.plan.operators().flat_map(Plan::exprs).any(Expr::is_volatile);
    let parent = |child: &&Plan| {
        operators().find(|it| it.children().into_iter().any(|it| std::ptr::eq(it, *child)))
    };
    for operator in std::iter::successors(parent(&reader), parent) {
        match operator {
            Plan::Project { exprs, .. } => {
                let source =
                    |expr: &Expr| expr.as_column().map_or(Source::Computed, |it| sources[it]);
                sources = exprs.iter().map(source).collect();
            }
            Plan::Filter { predicate, .. }
                if takes_tests && add_tests(locking, predicate, &sources) => {}
            Plan::Union(inputs) if inputs.len() == 1 && !takes_tests => {}
            Plan::TopK { top, .. } if *top == Top::fence() && !takes_tests => {}
            Plan::TopK { top, .. } => return add_limit(locking, top, &sources),
            _ => return false,
        }
    }
    false
}

/// Whether `expr` has the same value within the step.
fn can_move(expr: &Expr) -> bool {
    !expr.is_volatile() && !expr.contains(&|it| matches!(it, Expr::Param(MAX_PARAMS..)))
}

/// Says whether all of `predicate` could be added.
fn add_tests(locking: &mut LockingQuery, predicate: &Expr, sources: &[Source]) -> bool {
    let column =
        |at: usize| if let Source::Column(column) = sources[at] { Some(column) } else { None };
    let all = predicate.conjuncts();
    let movable = all
        .iter()
        .filter(|test| can_move(test) && test.columns().into_iter().all(|at| column(at).is_some()));
    let mut tests = Vec::from_iter(
        movable.map(|test| test.map_columns(|at| column(at).expect("it was tested"))),
    );
    let has_all = tests.len() == all.len();
    let risky = Expr::keep_leakproof(&mut tests);
    let plan = tests
        .into_iter()
        .fold(std::mem::replace(&mut locking.query.plan, Plan::unit()), Plan::filter);
    // These must not meet the rows that a view hides.
    locking.query.plan =
        if risky.is_empty() { plan } else { plan.behind_barrier().filter(Expr::and(risky)) };
    has_all
}

/// Has `locking` stop where `top` does, if that takes its first rows, and says whether it does.
fn add_limit(locking: &mut LockingQuery, top: &Top, sources: &[Source]) -> bool {
    let is_position = |key: &SortKey| {
        sources[key.column] == Source::Position && *key == SortKey::ascending(key.column)
    };
    if let Some(limit) = &top.limit
        && top.order.first().is_none_or(is_position)
        && top.partition.is_empty()
        && top.numbering.is_none()
        && !top.with_ties
        && top.offset.iter().chain([limit]).all(can_move)
    {
        let skipped =
            top.offset.iter().map(|it| it.clone().extreme(Ordering::Greater, Expr::literal(0_i64)));
        // Applications write the largest number for no limit.
        let end = skipped.fold(limit.clone(), |limit, skipped| {
            let most = Expr::literal(i64::MAX).minus(skipped.clone());
            limit.extreme(Ordering::Less, most).plus(skipped)
        });
        locking.limit =
            Some(locking.limit.take().into_iter().fold(end, |a, b| a.extreme(Ordering::Less, b)));
        return true;
    }
    false
}
