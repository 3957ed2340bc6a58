//! Finds the windows of time in an aggregate's tests.
//!
//! Materialized groups have one window at most, for all their aggregates. So aggregates that each test the time
//! themselves, in a `FILTER` or a `CASE`, are materialized apart, and joined to the groups of all rows.

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr};
use weir_plan::{Edge, JoinKey, JoinKind, Plan, Window};
use weir_types::Value;

use super::split::or_of_no_rows;
use super::{Mapped, columns, is_storable, place};
use crate::limits::MAX_MATERIALIZED_NODES;
use crate::planner::Planner;
use crate::planner::facts::nodes;

/// An aggregate, with its tests of the time taken out.
struct Timed {
    aggregate: Aggregate,
    tests: Vec<Expr>,
    /// The zero that each row which fails them adds, as in `sum(CASE WHEN ... THEN x ELSE 0 END)`.
    zero: Option<Value>,
}

impl Timed {
    fn of(mut aggregate: Aggregate) -> Option<Timed> {
        let mut tests = aggregate.filter.take().map_or(Vec::new(), Expr::into_conjuncts);
        let mut zero = None;
        if let [arg @ Expr::Case { branches, otherwise }] = &aggregate.args[..]
            && let [(test, then)] = &branches[..]
            && !is_storable(arg)
        {
            if **otherwise != Expr::NULL {
                (tests.is_empty() && is_zero(otherwise.as_literal()?)).then_some(())?;
                let AggregateFunction::Sum(_) = aggregate.function else { return None };
                let sum = Aggregate::new(aggregate.function.clone(), vec![*otherwise.clone()]);
                zero = Some(super::padding::over_nulls(&sum, 0)?);
            }
            // The filter may be what keeps that test from failing.
            (tests.is_empty() || !test.can_fail()).then_some(())?;
            tests.extend(test.clone().into_conjuncts());
            aggregate.args = vec![then.clone()];
        }
        let (steady, tests): (Vec<_>, Vec<_>) = tests.into_iter().partition(is_storable);
        aggregate.filter = (!steady.is_empty()).then(|| Expr::and(steady));
        let is_steady = aggregate.exprs().all(is_storable);
        is_steady.then_some(Timed { aggregate, tests, zero })
    }
}

/// Whether adding `value` to a sum changes neither that nor how it is written.
fn is_zero(value: &Value) -> bool {
    match value {
        Value::Numeric(number) => number.is_finite() && (number.signum(), number.scale()) == (0, 0),
        _ => matches!(value, Value::Int(0)),
    }
}

/// Whether an upper `edge` stays close to the time, as in `at <= now()`. Every new row would then be beyond it
/// until the window time had caught up, and its writer would not see it counted.
///
/// It is told by how the edge moves and where it is, at a time that is in the middle of an hour and a month.
fn hides_new_rows(edge: &Edge) -> bool {
    const SECOND: i64 = 1_000_000;
    const TIME: i64 = 1_700_000_000 * SECOND;
    // A local time may be so far behind the log's.
    const FARTHEST_ZONE: i64 = 12 * 3600 * SECOND;
    match (edge.at(TIME), edge.at(TIME + SECOND)) {
        (Ok(first), Ok(second)) if first == second => false,
        (Ok(Value::Timestamp(first)), _) => first >= TIME - FARTHEST_ZONE,
        (Ok(Value::Int(seconds)), _) => seconds >= (TIME - FARTHEST_ZONE) / SECOND,
        _ => true,
    }
}

impl Planner<'_> {
    /// The window that `tests` are, if each bounds the same column by something that depends on the time.
    pub(super) fn as_window(&self, tests: &[Expr]) -> Option<Window> {
        let edges = tests.iter().map(|test| self.as_edge(test));
        let (columns, edges): (Vec<_>, _) = edges.collect::<Option<_>>()?;
        Some(Window { column: columns.into_iter().all_equal_value().ok()?, edges })
    }

    /// The column that `test` bounds, and how.
    fn as_edge(&self, test: &Expr) -> Option<(usize, Edge)> {
        let Expr::Compare(comparison, a, b) = test else { return None };
        let (column, comparison, number) = match (&**a, &**b) {
            (&Expr::Column(column), &Expr::Param(number)) => (column, *comparison, number),
            (&Expr::Param(number), &Expr::Column(column)) => (column, comparison.flipped(), number),
            _ => return None,
        };
        let constant = self.constants.get(number.checked_sub(self.first_constant)?)?;
        let edge = Edge { comparison, value: constant.is_of_view.then(|| constant.expr.clone())? };
        let is_fit = nodes(&edge.value) <= MAX_MATERIALIZED_NODES
            && match comparison {
                Comparison::Gt | Comparison::Ge => true,
                Comparison::Lt | Comparison::Le => !hides_new_rows(&edge),
                Comparison::Eq | Comparison::Ne => false,
            };
        is_fit.then_some((column, edge))
    }

    /// The `mapped` rows grouped by `keys`, where some `aggregates` have windows of their own. Both are over
    /// the table's row.
    pub(super) fn by_windows(
        &mut self,
        mapped: &Mapped,
        keys: &[Expr],
        aggregates: Vec<Aggregate>,
    ) -> Option<Plan> {
        // The tests and the aggregates of each window. The first has all rows, and so all groups.
        let (mut windows, mut parts) = (vec![None], vec![(Vec::new(), Vec::new())]);
        let mut places = Vec::new();
        for aggregate in aggregates {
            let Timed { aggregate, tests, zero } = Timed::of(aggregate)?;
            let window = if tests.is_empty() { None } else { Some(self.as_window(&tests)?) };
            let nth = place(&mut windows, window);
            parts.extend((nth == parts.len()).then_some((tests, Vec::new())));
            // Zeros are added if the group has more rows than the sum has counted.
            let zeros = zero.map(|zero| {
                let counted =
                    Aggregate { filter: aggregate.filter.clone(), ..Aggregate::count_rows() };
                let all = place(&mut parts[0].1, Aggregate::count_rows());
                (zero, all, place(&mut parts[nth].1, counted))
            });
            places.push((nth, place(&mut parts[nth].1, aggregate), zeros));
        }

        let width = self.catalog.table(mapped.table)?.columns.len();
        let group = (width..width + keys.len()).collect_vec();
        let (mut joined, mut starts) = (None::<Plan>, Vec::new());
        for (tests, aggregates) in &parts {
            let rows = Mapped {
                table: mapped.table,
                tests: [&mapped.tests[..], tests].concat(),
                columns: [&columns(0..width), keys].concat(),
            };
            let materialized = self.materialized_groups(rows, &group, aggregates)?;
            starts.push(joined.as_ref().map_or(0, Plan::width) + keys.len());
            let on = (0..keys.len()).map(|c| JoinKey { left: c, right: c, null_safe: true });
            joined = Some(match joined {
                Some(joined) => joined.join(JoinKind::Left, materialized, on.collect(), None),
                None => materialized,
            });
        }
        let value = |nth: usize, at: usize| or_of_no_rows(starts[nth] + at, &parts[nth].1[at]);
        let values = places.into_iter().map(|(nth, at, zeros)| match zeros {
            None => value(nth, at),
            Some((zero, all, counted)) => {
                let has_zeros = value(0, all).compare(Comparison::Gt, value(nth, counted));
                let zero = Expr::when(has_zeros, Expr::Literal(zero), Expr::NULL);
                Expr::Coalesce(vec![value(nth, at), zero])
            }
        });
        let joined = joined?.project(columns(0..keys.len()).into_iter().chain(values).collect());
        // With the join materialized too, a group is one row of a table, which can be ranked and aggregated again.
        let Some(materialized) =
            self.materialized_join(&joined, &(0..joined.width()).collect_vec())
        else {
            return Some(joined);
        };
        let rows = materialized
            .tests
            .into_iter()
            .fold(self.materialized_rows(materialized.table), Plan::filter);
        Some(rows.project(materialized.columns))
    }
}
