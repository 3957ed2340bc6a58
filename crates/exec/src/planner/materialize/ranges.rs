//! Counts the rows beyond some value without reading them: a player's rank, or a room's unread messages.
//!
//! The rows are grouped by their value, and again by three ever wider *buckets* of values. The rows beyond
//! `x` are those of the later values in the narrowest bucket of `x`, and of the later buckets in each wider
//! one. So a count reads a few short lists, and a write changes four groups.

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr, SortKey};
use weir_plan::{Column, JoinKey, JoinKind, Numbering, Plan, Top};
use weir_types::Type;

use super::eager::Stages;
use super::{Mapped, columns, is_storable, place};
use crate::limits::{BUCKET_BITS, MAX_REPEATED_OPERATORS};
use crate::planner::Planner;
use crate::planner::facts::{comes_from, is_never_null, is_unique, without_nulls};

/// The pairs of a left and a right row that are equal `on` some columns, and in which `value`, of the right
/// row, compares so with `edge`, of the left.
struct Range<'p> {
    left: &'p Plan,
    right: &'p Plan,
    on: &'p [JoinKey],
    value: usize,
    comparison: Comparison,
    edge: usize,
}

impl Planner<'_> {
    /// An aggregate of the right side of a join on an inequality, for each group of the left side.
    pub(super) fn range_aggregate(
        &mut self,
        join: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let (kind, left, right, on, test) = match join {
            Plan::Join { kind, left, right, on, residual: Some(test) } => {
                (*kind, left, right, on, test)
            }
            Plan::Filter { input, predicate } => match &**input {
                // The comparison drops the padding of an outer join.
                Plan::Join { kind, left, right, on, residual: None } if kind.keeps_right() => {
                    (JoinKind::Inner, left, right, on, predicate)
                }
                _ => return None,
            },
            _ => return None,
        };
        // Each test as a column of the right row, how it compares, and a column of the left row.
        let width = left.width();
        let across = |test: &Expr| {
            let Expr::Compare(comparison, a, b) = test else { return None };
            match (a.as_column()?, b.as_column()?) {
                (a, b) if a >= width && b < width => Some((a - width, *comparison, b)),
                (a, b) if b >= width && a < width => Some((b - width, comparison.flipped(), a)),
                _ => None,
            }
        };
        let mut tests = test.conjuncts().into_iter().map(across).collect::<Option<Vec<_>>>()?;
        let counts = aggregates.iter().all(|of| of.function == AggregateFunction::Count);
        let unequal = tests
            .iter()
            .position(|test| test.1 == Comparison::Ne && counts)
            .map(|at| tests.remove(at));
        let [(value, comparison, edge)] = tests[..] else { return None };
        let ignores_padding =
            |of: &Aggregate| of.args.first().is_some_and(|arg| arg.propagates_null(&|_| true));
        let is_fit = !matches!(comparison, Comparison::Eq | Comparison::Ne)
            && (kind == JoinKind::Inner
                || kind == JoinKind::Left && aggregates.iter().all(ignores_padding))
            && group.iter().all(|&column| column < width)
            && aggregates.iter().flat_map(Aggregate::columns).all(|column| column >= width)
            && !aggregates.is_empty()
            && aggregates.iter().all(Aggregate::is_linear);
        // Within a key the range may well be short, and then reading it is cheaper than four groups.
        (is_fit && (on.is_empty() || self.is_thorough())).then_some(())?;

        let mut of_right = aggregates.iter().map(|of| of.map_columns(|c| c - width)).collect_vec();
        // A group whose rows are all subtracted again does not exist, and only their count can tell.
        let may_cancel = unequal.is_some() && kind == JoinKind::Inner && !group.is_empty();
        let rows = may_cancel.then(|| group.len() + place(&mut of_right, Aggregate::count_rows()));
        let stages = Stages::of(&of_right)?;
        let range = Range { left, right, on, value, comparison, edge };
        let mut parts = match unequal {
            None => self.by_buckets(&range, group, &stages.partial)?,
            Some((theirs, _, ours)) => {
                // As with unread messages but for one's own: all of them, less those that are equal.
                let left = &without_nulls(left, ours, &self.catalog);
                let right = &without_nulls(right, theirs, &self.catalog);
                let mut parts =
                    self.by_buckets(&Range { left, right, ..range }, group, &stages.partial)?;
                let on =
                    &[on, &[JoinKey { left: ours, right: theirs, null_safe: false }][..]].concat();
                let equal =
                    self.by_buckets(&Range { left, right, on, ..range }, group, &stages.partial)?;
                let negated = (0..of_right.len())
                    .map(|at| Expr::literal(0_i64).minus(Expr::Column(group.len() + at)));
                parts.push(
                    Plan::Union(equal)
                        .project([columns(0..group.len()), negated.collect()].concat()),
                );
                parts
            }
        };
        if kind == JoinKind::Left {
            let nothing = vec![Expr::NULL; stages.partial.len()];
            parts.push(
                Plan::clone(left).project([columns(group.iter().copied()), nothing].concat()),
            );
        }
        let (merge, finish) = stages.second(group.len());
        let groups =
            Plan::Union(parts).aggregate((0..group.len()).collect(), merge).project(finish);
        let Some(rows) = rows else { return Some(groups) };
        let has_rows = Expr::Column(rows).compare(Comparison::Gt, Expr::literal(0_i64));
        Some(groups.filter(has_rows).select(0..group.len() + aggregates.len()))
    }

    /// The rows of `input`, each with its number: one more than the count of the rows before it. That
    /// spares reading them, if only a few rows are wanted.
    pub(in crate::planner) fn numbered_by_counting(
        &mut self,
        input: &Plan,
        top: &Top,
    ) -> Option<Plan> {
        let (all, width) = ((0..input.width()).collect_vec(), input.width());
        let is_count =
            matches!(top.numbering?, Numbering::Rank | Numbering::RowNumber) && !top.with_ties;
        let keeps_all = top.limit.is_none() && top.offset.is_none();
        (is_count && keeps_all && is_unique(input, &all, &self.catalog)).then_some(())?;
        let same = |&column: &usize| JoinKey { left: column, right: column, null_safe: true };
        let ((first, others), mut on) =
            (top.order.split_first()?, top.partition.iter().map(same).collect_vec());
        let (count, stages) = ([Aggregate::count_rows()], Stages::of(&[Aggregate::count_rows()])?);

        let (value, comparison) = (first.column, comes_before(first));
        let range = Range { left: input, right: input, on: &on, value, comparison, edge: value };
        let mut parts = self.by_buckets(&range, &all, &count)?;
        parts.push(input.clone().project([columns(0..width), vec![Expr::literal(1_i64)]].concat()));
        if !is_never_null(input, value, &self.catalog) {
            let is_null = Expr::Column(value).is_null();
            let (earlier, later) = if first.nulls_first {
                (is_null.clone(), !is_null)
            } else {
                (!is_null.clone(), is_null)
            };
            let counts = self.counted(&input.clone().filter(earlier), &top.partition, &count)?;
            let on = on.iter().enumerate().map(|(right, key)| JoinKey { right, ..*key }).collect();
            let joined = input.clone().filter(later).join(JoinKind::Inner, counts, on, None);
            parts.push(joined.select((0..width).chain([width + top.partition.len()])));
        }
        if !others.is_empty() {
            on.push(same(&value));
            let test = self.precedes(input, others);
            let ties = input.clone().join(JoinKind::Inner, input.clone(), on, Some(test));
            let materialized = self.range_aggregate(&ties, &all, &count);
            parts.push(materialized.unwrap_or_else(|| ties.aggregate(all.clone(), count.to_vec())));
        }
        let (merge, finish) = stages.second(width);
        Some(Plan::Union(parts).aggregate(all, merge).project(finish))
    }

    /// Whether the right one of two rows of `input` comes before the left one in `order`.
    fn precedes(&self, input: &Plan, order: &[SortKey]) -> Expr {
        let (key, others) = order.split_first().expect("it is asked of some keys");
        let (left, right) = (Expr::Column(key.column), Expr::Column(input.width() + key.column));
        let mut ways = vec![right.clone().compare(comes_before(key), left.clone())];
        if !is_never_null(input, key.column, &self.catalog) {
            let (null, value) = if key.nulls_first { (&right, &left) } else { (&left, &right) };
            ways.push(Expr::and([null.clone().is_null(), !value.clone().is_null()]));
        }
        if !others.is_empty() {
            ways.push(Expr::and([right.not_distinct(left), self.precedes(input, others)]));
        }
        Expr::or(ways)
    }

    /// For each width of bucket, rows that have the `group` columns of a left row, and the `aggregates` of
    /// some of its right rows. Each of those counts exactly once.
    fn by_buckets(
        &mut self,
        range: &Range,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Vec<Plan>> {
        let &Range { left, right, on, value, comparison, edge } = range;
        let is_small = |side: &Plan| side.operators().count() <= MAX_REPEATED_OPERATORS;
        let has_one_bucket = |of: &Column| {
            matches!(of.ty, Type::Text | Type::Varchar(_) | Type::Bpchar(_) | Type::Uuid)
        };
        (!comes_from(right, value, &self.catalog, has_one_bucket)).then_some(())?;
        let is_steady = right.operators().flat_map(Plan::exprs).all(is_storable);
        (self.reads_views
            && self.uses_materialized
            && is_small(left)
            && is_small(right)
            && is_steady)
            .then_some(())?;
        let strictly = match comparison {
            Comparison::Gt | Comparison::Ge => Comparison::Gt,
            _ => Comparison::Lt,
        };
        let (left_width, right_width) = (left.width(), right.width());
        let level = |nth: usize| {
            // Each side gets two more columns: what is compared, and the bucket that it must lie in.
            let extended = |side: &Plan, column| {
                let bucket = |nth: usize| Expr::Column(column).bucket(BUCKET_BITS[nth]);
                let compared = nth.checked_sub(1).map_or(Expr::Column(column), bucket);
                side.clone()
                    .project([columns(0..side.width()), vec![bucket(nth), compared]].concat())
            };
            let (mut on, mut by) = (on.to_vec(), Vec::new());
            on.push(JoinKey { left: left_width, right: right_width, null_safe: false });
            on.iter_mut().for_each(|key| key.right = place(&mut by, key.right));
            let compared = Expr::Column(left_width + 2 + place(&mut by, right_width + 1));
            let test = compared.compare(
                if nth == 0 { comparison } else { strictly },
                Expr::Column(left_width + 1),
            );
            let groups = self.counted(&extended(right, value), &by, aggregates)?;
            let joined = extended(left, edge).join(JoinKind::Inner, groups, on, Some(test));
            let values = joined.width() - aggregates.len()..joined.width();
            Some(joined.select(group.iter().copied().chain(values)))
        };
        (0..BUCKET_BITS.len()).map(level).collect()
    }

    /// Materialized groups, even if each has only one row: their key is what finds the rows of a bucket.
    fn counted(&mut self, rows: &Plan, by: &[usize], aggregates: &[Aggregate]) -> Option<Plan> {
        let read = by.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
        let mapped =
            Mapped::of(rows).or_else(|| self.materialized_join(rows, &read.collect_vec()))?;
        self.materialized_groups(mapped, by, aggregates)
    }
}

/// How a value compares with those that it comes before.
fn comes_before(key: &SortKey) -> Comparison {
    if key.descending { Comparison::Gt } else { Comparison::Lt }
}
