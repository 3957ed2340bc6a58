//! Reduces a read of a view to its *pattern*: what it tests, sorts by and counts, without its values.
//!
//! Patterns are kept in the catalog, and what is built for them is kept up by every writer. Anybody who
//! may read a view can cause that, so a pattern has no constant of theirs, and nothing that computes.

use itertools::Itertools;
use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{Frame, Over, Plan, Top, WindowCall};
use weir_types::Value;

use super::estimate::PAGE_ROWS;
use super::facts::nodes;
use crate::limits::{MAX_ORDER_COLUMNS, MAX_PATTERN_NODES};

/// The pattern of the first part of `plan` that reads a view.
pub fn pattern_of(plan: &Plan) -> Option<Plan> {
    let (pattern, _) = plan.operators().find_map(|part| reduce(part, &mut 0))?;
    let exprs = pattern.operators().flat_map(Plan::exprs).map(nodes).sum::<usize>();
    (exprs + pattern.operators().count() <= MAX_PATTERN_NODES).then_some(pattern)
}

/// The pattern of `plan`, and where that has each column of `plan`. It has no computed column.
fn reduce(plan: &Plan, params: &mut usize) -> Option<(Plan, Vec<Option<usize>>)> {
    let every = |plan: Plan| {
        let places = (0..plan.width()).map(Some).collect();
        (plan, places)
    };
    let (input, mut places) = match (plan, &plan.children()[..]) {
        (Plan::View { .. }, _) => return Some(every(plan.clone())),
        (_, [input]) => reduce(input, params)?,
        // What the read joins to the view's rows does not change the order in which it wants them.
        (Plan::Join { .. }, [left, _]) => {
            let (input, mut places) = reduce(left, params)?;
            places.resize(plan.width(), None);
            return Some((input, places));
        }
        _ => return None,
    };
    let place = |expr: &Expr| places[expr.as_column()?];
    // A count without some of the read's tests or joins would be of no use to it.
    let has_all_rows = || {
        let is_joined = plan.operators().any(|below| matches!(below, Plan::Join { .. }));
        count_tests(plan) == count_tests(&input) && !is_joined
    };
    let plain_aggregate = |aggregate: &Aggregate| {
        (aggregate.filter.is_none() && !aggregate.function.is_ordered()).then_some(())?;
        let args = aggregate.args.iter().map(|arg| place(arg).map(Expr::Column));
        let args = args.collect::<Option<_>>()?;
        Some(Aggregate { args, order: Vec::new(), ..aggregate.clone() })
    };
    match plan {
        Plan::Project { exprs, .. } => Some((input, exprs.iter().map(place).collect())),
        Plan::Filter { predicate, .. } => {
            let plain = |test| {
                let mut values = Vec::new();
                let test = without_values(test, &places, (*params, &mut values))?;
                *params += values.len();
                Some(test)
            };
            let tests = predicate.conjuncts().into_iter().filter_map(plain).collect_vec();
            Some((input.filter(Expr::and(tests)), places))
        }
        Plan::TopK { top, .. } if top.partition.is_empty() && top.limit.is_some() => {
            let key = |key: &SortKey| Some(SortKey { column: places[key.column]?, ..*key });
            let order = top.order.iter().take(MAX_ORDER_COLUMNS).map(key).collect::<Option<_>>()?;
            let limit = Some(Expr::literal(PAGE_ROWS as i64));
            places.resize(plan.width(), None);
            Some((input.top_k(Top { order, limit, ..Top::default() }), places))
        }
        Plan::Aggregate { group, aggregates, .. } => {
            has_all_rows().then_some(())?;
            let group = group.iter().map(|&column| places[column]).collect::<Option<_>>()?;
            Some(every(
                input.aggregate(
                    group,
                    aggregates.iter().map(plain_aggregate).collect::<Option<_>>()?,
                ),
            ))
        }
        // A page may come with the total, as `count(*) OVER ()`.
        Plan::Window { over, .. } if over.partition.is_empty() && has_all_rows() => {
            let total = |call: &WindowCall| match call {
                WindowCall::Aggregate(aggregate, frame) if *frame == Frame::WHOLE => {
                    Some(WindowCall::Aggregate(plain_aggregate(aggregate)?, Frame::WHOLE))
                }
                _ => None,
            };
            let calls = over.calls.iter().map(total).collect::<Option<Vec<_>>>()?;
            places.extend((input.width()..).take(calls.len()).map(Some));
            Some((
                input.window(Over {
                    partition: Vec::new(),
                    order: Vec::new(),
                    peer_keys: 0,
                    calls,
                }),
                places,
            ))
        }
        _ => None,
    }
}

fn count_tests(plan: &Plan) -> usize {
    let filters = plan.operators().filter(|below| matches!(below, Plan::Filter { .. }));
    let tests = filters.flat_map(Plan::exprs).flat_map(Expr::conjuncts);
    tests.filter(|&test| *test != Expr::TRUE).count()
}

/// `test`, if it only compares columns with values. Each different value is added to `values`, and
/// becomes a parameter, numbered from `first`.
fn without_values<'t>(
    test: &'t Expr,
    places: &[Option<usize>],
    (first, values): (usize, &mut Vec<&'t Expr>),
) -> Option<Expr> {
    match test {
        Expr::Column(column) => places[*column].map(Expr::Column),
        Expr::Literal(Value::Null | Value::Bool(_)) => Some(test.clone()),
        _ if test.is_constant() => {
            Some(Expr::Param(first + super::materialize::place(values, test)))
        }
        Expr::Compare(..)
        | Expr::NotDistinct(..)
        | Expr::Any(..)
        | Expr::IsNull(_)
        | Expr::Not(_)
        | Expr::And(_)
        | Expr::Or(_) => {
            let mut plain = test.clone();
            for (operand, original) in plain.children_mut().zip(test.children()) {
                *operand = without_values(original, places, (first, values))?;
            }
            Some(plain)
        }
        _ => None,
    }
}
