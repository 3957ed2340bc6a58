//! Plans window functions.
//!
//! The operator sorts its input and holds a partition. Three kinds of call can do with less, as joins: an
//! aggregate of the whole partition, which a view may have materialized; the partition's first value; and the
//! neighbours of the few rows of a page.

use itertools::Itertools;
use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{Frame, FrameEdge, JoinKey, JoinKind, Over, Plan, Top, WindowCall};
use weir_types::Result;

use super::estimate::{Planned, Want};
use super::facts::{carry, is_fixed, is_never_null, is_unique, pins};
use super::materialize::{columns, without_padding};
use super::order::Sorted;
use super::{Planner, sorted};
use crate::limits::{MAX_JOINED_WINDOW_CALLS, MAX_NEIGHBOUR_DISTANCE, MAX_REPEATED_OPERATORS};
use crate::step::{Limit, Step};

impl Planner<'_> {
    pub(super) fn window(
        &mut self,
        input: &Plan,
        over: &Over,
        tests: Vec<Expr>,
        want: &Want,
    ) -> Result<Planned> {
        let (below, above) = carry(tests, |c| over.partition.contains(&c).then_some(c));
        let mut over = Box::new(over.clone());
        over.partition.retain(|&column| !pins(&below, column) && !is_fixed(input, column));
        let order = if over.partition.is_empty() { over.order.clone() } else { Vec::new() };
        let ordered = Sorted::by(&order).meets(&want.order);
        let rows = self.plan(input, below, &Want { order, ..Want::default() })?;
        let by = Limit {
            partition: over.partition.clone(),
            order: over.order.clone(),
            ..Limit::default()
        };
        let rows = sorted(rows, by).wrap(|input| Step::Window { input, over });
        Ok(Planned { ordered, startup: rows.cost, ..rows }.filter(above))
    }

    /// Turns each window whose calls have one value for a whole partition into a join to those values.
    pub(super) fn join_totals(&self, plan: &mut Plan) {
        if let Plan::Window { input, over } = plan
            && !self.is_volatile(input)
            && let Some(totals) = totals(input, over)
        {
            let (width, keys, calls) = (input.width(), over.partition.len(), over.calls.len());
            let rows = std::mem::replace(&mut **input, Plan::unit());
            let joined = rows.join(JoinKind::Inner, totals, matched(&over.partition), None);
            *plan = joined.select((0..width).chain(width + keys..width + keys + calls));
        }
        plan.children_mut().into_iter().for_each(|input| self.join_totals(input));
    }

    /// A window of `lag` and `lead`, in a form in which each row looks its neighbour up as the nearest row on
    /// one side of it.
    pub(super) fn with_neighbours_looked_up(&mut self, plan: &Plan) -> Option<Plan> {
        let Plan::Window { input: rows, over } = plan else { return None };
        (over.calls.len() <= MAX_JOINED_WINDOW_CALLS).then_some(())?;
        // The keys of the order that tell a row from the others. A NULL in one would leave a scan without bounds.
        let key_of = |order: &[SortKey]| {
            over.partition.iter().copied().chain(order.iter().map(|key| key.column)).collect_vec()
        };
        let tells = |order: &[SortKey]| is_unique(rows, &key_of(order), &self.catalog);
        // A longer start of the order tells no less, so the shortest can be found by bisection.
        let orders = (1..=over.order.len()).map(|count| &over.order[..count]).collect_vec();
        let order = *orders
            .get(orders.partition_point(|order| !tells(order)))
            .filter(|order| tells(order))?;
        order.iter().all(|key| is_never_null(rows, key.column, &self.catalog)).then_some(())?;
        let key = key_of(order);

        let (mut joined, mut outputs) = (Plan::clone(rows), columns(0..rows.width()));
        for call in &over.calls {
            let WindowCall::Neighbour { value, distance, is_backward, default } = call else {
                return None;
            };
            let distance = distance.as_literal()?.as_int()?;
            (1..=MAX_NEIGHBOUR_DISTANCE).contains(&distance.unsigned_abs()).then_some(())?;
            let read = key.iter().copied().chain(value.columns()).collect_vec();
            let plain =
                without_padding(rows, &read, &|right, key| is_unique(right, key, &self.catalog));
            (plain.operators().count() <= MAX_REPEATED_OPERATORS).then_some(())?;
            let nearest =
                nearest(plain, (&key, order), if *is_backward { -distance } else { distance });
            let start = joined.width() + key.len();
            joined = joined.join(JoinKind::Left, nearest, matched(&key), None);
            let is_missing = Expr::Column(start + order[0].column).is_null();
            outputs.push(Expr::when(is_missing, default.clone(), value.map_columns(|c| start + c)));
        }
        Some(joined.project(outputs))
    }
}

/// The keys that match these `columns` of a left row to the first of a right row.
fn matched(columns: &[usize]) -> Vec<JoinKey> {
    columns
        .iter()
        .enumerate()
        .map(|(right, &left)| JoinKey { left, right, null_safe: true })
        .collect()
}

/// The columns of each partition of `input`, and then the values of the calls, if all its rows have the same.
fn totals(input: &Plan, over: &Over) -> Option<Plan> {
    let rows = beneath_windows(input, &Vec::from_iter(over.columns()))?;
    let total = |call: &WindowCall| match call {
        WindowCall::Aggregate(aggregate, frame) if *frame == Frame::WHOLE => {
            Some(aggregate.clone())
        }
        _ => None,
    };
    if let Some(aggregates) = over.calls.iter().map(total).collect() {
        return Some(rows.aggregate(over.partition.clone(), aggregates));
    }
    let mut outputs = columns(over.partition.iter().copied());
    for call in &over.calls {
        let WindowCall::Nth { value, nth, is_backward: false, frame } = call else { return None };
        let has_first = !matches!(frame.end, FrameEdge::Offset(_))
            && *frame == Frame { end: frame.end.clone(), ..Frame::WHOLE };
        (has_first && *nth == Expr::literal(1_i64)).then_some(())?;
        outputs.push(value.clone());
    }
    let (partition, order, limit) =
        (over.partition.clone(), over.order.clone(), Some(Expr::literal(1_i64)));
    Some(rows.top_k(Top { partition, order, limit, ..Top::default() }).project(outputs))
}

/// A copy of `plan` that has the columns `read` and no window, so that copying never multiplies windows.
fn beneath_windows(plan: &Plan, read: &[usize]) -> Option<Plan> {
    match plan {
        _ if !plan.operators().any(|it| matches!(it, Plan::Window { .. })) => Some(plan.clone()),
        Plan::Window { input, over } if read.iter().all(|&column| column < input.width()) => {
            let exprs = [columns(0..input.width()), vec![Expr::NULL; over.calls.len()]].concat();
            Some(beneath_windows(input, read)?.project(exprs))
        }
        Plan::Project { input, exprs } => {
            let kept = |(column, expr): (usize, &Expr)| {
                if read.contains(&column) { expr.clone() } else { Expr::NULL }
            };
            let exprs = exprs.iter().enumerate().map(kept).collect_vec();
            Some(
                beneath_windows(input, &exprs.iter().flat_map(Expr::columns).collect_vec())?
                    .project(exprs),
            )
        }
        _ => None,
    }
}

/// The `key` of each of `rows`, and then the row that is `distance` later in `order`, whose columns end that key.
fn nearest(rows: Plan, (key, order): (&[usize], &[SortKey]), distance: i64) -> Plan {
    let outwards = order.iter().map(|by| SortKey {
        column: key.len() + by.column,
        descending: by.descending != (distance < 0),
        nulls_first: by.descending != (distance < 0),
    });
    let (outwards, partition) = (outwards.collect_vec(), &key[..key.len() - order.len()]);
    let same = |(left, &right): (usize, &usize)| JoinKey { left, right, null_safe: true };
    let on = partition.iter().enumerate().map(same).collect();
    let test = is_beyond(&outwards, partition.len());
    let pairs =
        rows.clone().select(key.iter().copied()).join(JoinKind::Inner, rows, on, Some(test));
    let skipped = distance.abs() - 1;
    pairs.top_k(Top {
        partition: (0..key.len()).collect(),
        order: outwards,
        offset: (skipped > 0).then(|| Expr::literal(skipped)),
        limit: Some(Expr::literal(1_i64)),
        ..Top::default()
    })
}

/// Whether a row comes later in `order` than the values in its columns from `first` on. None is NULL.
fn is_beyond(order: &[SortKey], first: usize) -> Expr {
    let (key, others) = order.split_first().expect("an order has a key");
    let (value, edge) = (Expr::Column(key.column), Expr::Column(first));
    let comparison = if key.descending { Comparison::Lt } else { Comparison::Gt };
    let beyond = value.clone().compare(comparison, edge.clone());
    match others {
        [] => beyond,
        _ => Expr::or([beyond, Expr::and([value.equals(edge), is_beyond(others, first + 1)])]),
    }
}
