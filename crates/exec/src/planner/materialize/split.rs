//! Takes apart an aggregate that cannot be materialized as it stands, so that most of it can.

use std::borrow::Cow;

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr};
use weir_plan::{Groups, JoinKey, JoinKind, Plan, Top};

use super::eager::Stages;
use super::groups::through;
use super::padding::without_padding;
use super::{columns, place};
use crate::planner::Planner;
use crate::planner::block::Block;
use crate::planner::facts::{
    as_pin, carry, has_params, is_never_null, is_unique, renumbered, without_nulls,
};

impl Planner<'_> {
    /// A plan for this aggregate that reads materialized groups for as much of it as can be materialized.
    pub(in crate::planner) fn mostly_materialized(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let whole = self.materialized_aggregate(input, group, aggregates);
        // What is left of it may be extremes that have been set apart already.
        let is_done = |operator: &Plan| match operator {
            Plan::Aggregate { aggregates, .. } => {
                matches!(&aggregates[..], [only] if Groups::is_extreme(only))
            }
            _ => true,
        };
        if whole.as_ref().is_some_and(|plan| plan.operators().all(is_done))
            || is_unique(input, group, &self.catalog)
        {
            return whole;
        }
        // These two kinds need not read all of a group's rows, even if they are not materialized.
        let is_filtered = |aggregate: &Aggregate| aggregate.filter.is_some() && !aggregate.distinct;
        let is_either =
            |aggregate: &Aggregate| is_filtered(aggregate) || Groups::is_extreme(aggregate);
        let kinds: [&dyn Fn(&Aggregate) -> bool; 3] =
            [&Groups::is_extreme, &is_filtered, &is_either];
        let choices = kinds.into_iter().map(|kind| aggregates.iter().map(kind).collect_vec());
        let mut choices = choices.filter(|apart| apart.contains(&true)).unique();
        choices.find_map(|apart| self.set_apart(input, group, aggregates, &apart)).or(whole)
    }

    /// The materialized groups with the aggregates that are not set `apart`, joined to each of those that are.
    fn set_apart(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
        apart: &[bool],
    ) -> Option<Plan> {
        let kept = aggregates.iter().zip(apart).filter(|(_, is_apart)| !**is_apart);
        let kept = kept.map(|(aggregate, _)| aggregate.clone()).collect_vec();
        self.may_copy(input, 1 + aggregates.len() - kept.len()).then_some(())?;
        let mut joined = match (group, &kept[..]) {
            ([], []) => Plan::unit(),
            _ => self.materialized_aggregate(input, group, &kept).filter(is_all_materialized)?,
        };
        let (mut outputs, mut next_kept) = (columns(0..group.len()), group.len()..);
        for (aggregate, is_apart) in aggregates.iter().zip(apart) {
            if !is_apart {
                outputs.extend(next_kept.next().map(Expr::Column));
                continue;
            }
            outputs.push(or_of_no_rows(joined.width() + group.len(), aggregate));
            let on = (0..group.len()).map(|c| JoinKey { left: c, right: c, null_safe: true });
            let own = self.on_its_own(input, group, aggregate);
            joined = joined.join(JoinKind::Left, own, on.collect(), None);
        }
        Some(joined.project(outputs))
    }

    /// One aggregate, materialized if it can be. Otherwise it is in a form that reads few rows for one group.
    fn on_its_own(&mut self, input: &Plan, group: &[usize], aggregate: &Aggregate) -> Plan {
        let read = group.iter().copied().chain(aggregate.columns()).collect_vec();
        let is_extreme = Groups::is_extreme(aggregate);
        let input = without_padding(input, &read, &|right, key| {
            is_extreme || is_unique(right, key, &self.catalog)
        });
        let materialized =
            self.materialized_aggregate(&input, group, std::slice::from_ref(aggregate));
        if let Some(materialized) = materialized.filter(is_all_materialized) {
            return materialized;
        }
        // As a test of the rows, its filter can choose an index.
        let rows = aggregate.filter.iter().cloned().fold(input, Plan::filter);
        if !is_extreme {
            let plain = vec![Aggregate { filter: None, ..aggregate.clone() }];
            let materialized = self.range_aggregate(&rows, group, &plain);
            return materialized.unwrap_or_else(|| rows.aggregate(group.to_vec(), plain));
        }
        // The `min` of a column is the first row in its order, which an index or a ranking can give.
        // It passes over NULLs, and without them an outer join is an inner one.
        let rows = match aggregate.args[0].as_column() {
            Some(column) => without_nulls(&rows, column, &self.catalog),
            None => rows,
        };
        let values =
            rows.project([columns(group.iter().copied()), aggregate.args.clone()].concat());
        let first = Aggregate::new(aggregate.function.clone(), columns([group.len()]));
        values.aggregate((0..group.len()).collect(), vec![first])
    }

    /// If `top` keeps one row of each partition, materialized rows with each partition and the value by which
    /// that row came first.
    pub(in crate::planner) fn materialized_firsts(
        &mut self,
        input: &Plan,
        top: &Top,
    ) -> Option<Plan> {
        let (first, keeps_one) = (top.order.first()?, top.limit == Some(Expr::literal(1_i64)));
        // An aggregate passes over NULLs, so those must come last.
        let has_value = !first.nulls_first || is_never_null(input, first.column, &self.catalog);
        (keeps_one && top.offset.is_none() && has_value).then_some(())?;
        let function =
            if first.descending { AggregateFunction::Max } else { AggregateFunction::Min };
        let best = [Aggregate::new(function, columns([first.column]))];
        self.materialized_aggregate(input, &top.partition, &best)
    }

    /// If `block` is ordered by the value that chose a source's row, as threads are by their last post, the
    /// block with that value read from materialized groups instead. It can then be ranked by them.
    pub(in crate::planner) fn with_materialized_firsts<'p>(
        &mut self,
        block: &Block<'p>,
    ) -> Option<Block<'p>> {
        let sorted_by = block.order.iter().flat_map(|(expr, _)| expr.columns());
        sorted_by.unique().find_map(|column| {
            let nth = block.source_of(column);
            let (source, start) = (&block.sources[nth], block.sources[nth].columns.start);
            let (first, origins) = match &*source.plan {
                Plan::Project { input, exprs } => {
                    (&**input, exprs.iter().map(Expr::as_column).collect_vec())
                }
                first => (first, (0..first.width()).map(Some).collect()),
            };
            let Plan::TopK { input, top } = first else { return None };
            (origins[column - start] == Some(top.order.first()?.column)).then_some(())?;
            let in_partition =
                |c: usize| top.partition.iter().position(|&p| origins[c - start] == Some(p));
            let own =
                |&p: &usize| Some(start + origins.iter().position(|&origin| origin == Some(p))?);
            let partition = top.partition.iter().map(own).collect::<Option<Vec<_>>>()?;
            // The groups are joined as the source is, so that they are missing just where it is.
            if source.kind == JoinKind::Left {
                let matched = block.matched_columns(nth)?.into_iter().map(|c| c + start);
                matched.sorted().eq(partition.iter().copied().sorted()).then_some(())?;
            }
            let (mut variant, added) = (block.clone(), block.sources.len());
            let materialized = variant
                .add_source(Cow::Owned(self.materialized_firsts(input, top)?), JoinKind::Left);
            let moved = |c: usize| match source.columns.contains(&c) {
                true => Some(materialized.start + in_partition(c)?),
                false => Some(c),
            };
            let same = |&c: &usize| Some(Expr::Column(moved(c)?).not_distinct(Expr::Column(c)));
            let conditions: Vec<_> = match source.kind {
                JoinKind::Inner => partition.iter().map(same).collect::<Option<_>>()?,
                _ => block
                    .conditions(nth)
                    .map(|test| renumbered(&test.expr, moved))
                    .collect::<Option<_>>()?,
            };
            variant.add_test(Expr::and(conditions), 0, Some(added)).ok()?;
            let value = |c: usize| if c == column { materialized.end - 1 } else { c };
            // A function could tell apart two values that are equal.
            let exprs =
                variant.order.iter_mut().map(|(expr, _)| expr).filter(|expr| !expr.can_fail());
            exprs.for_each(|expr| *expr = expr.map_columns(value));
            Some(variant)
        })
    }

    /// A read's own aggregate of the rows that have its parameters in some columns, such as the count of
    /// a key's rows. It is materialized for all values, with those columns in its groups.
    pub(in crate::planner) fn materialized_for_any_key(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        if let Plan::Project { input, exprs } = input {
            let (group, aggregates) = through(exprs, group, aggregates)?;
            return self.materialized_for_any_key(input, &group, &aggregates);
        }
        let (mut rows, tests) = match input {
            Plan::Filter { input, predicate } => (Plan::clone(input), predicate.conjuncts()),
            _ => (input.clone(), Vec::new()),
        };
        let mut of_groups = Vec::new();
        for test in tests {
            match has_params(test) {
                true if picks_groups(test, group) => of_groups.push(test.clone()),
                // One that can fail must not be tried on the rows of other keys, or on hidden ones.
                false if !test.can_fail() => rows = rows.filter(test.clone()),
                _ => return None,
            }
        }
        let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
        let read = read.chain(of_groups.iter().flat_map(Expr::columns)).collect_vec();
        let rows =
            without_padding(&rows, &read, &|right, key| is_unique(right, key, &self.catalog));
        self.of_picked_groups((&rows, group, aggregates), &of_groups)
    }

    /// An aggregate of the `rows` that pass `tests`, each of which [picks groups](picks_groups). It is read from the groups
    /// by the tested columns too.
    pub(in crate::planner) fn of_picked_groups(
        &mut self,
        (rows, group, aggregates): (&Plan, &[usize], &[Aggregate]),
        tests: &[Expr],
    ) -> Option<Plan> {
        let (pins, others): (Vec<_>, Vec<_>) =
            tests.iter().partition(|test| as_pin(test).is_some());
        let mut by = pins.into_iter().flat_map(Expr::columns).unique().collect_vec();
        let tested = others.into_iter().flat_map(Expr::columns).collect_vec();
        let are_merged = tested.iter().any(|it| !by.contains(it) && !group.contains(it));
        tested.into_iter().for_each(|column| _ = place(&mut by, column));
        let places = group.iter().map(|&column| place(&mut by, column)).collect_vec();
        let (tests, _) = carry(tests.to_vec(), |column| by.iter().position(|&it| it == column));
        if are_merged {
            let stages = Stages::of(aggregates)?;
            let parts =
                self.materialized_aggregate(rows, &by, &stages.partial)?.filter(Expr::and(tests));
            let ((merge, finish), values) = (stages.second(group.len()), by.len()..parts.width());
            let parts = parts.select(places.into_iter().chain(values));
            return Some(parts.aggregate((0..group.len()).collect(), merge).project(finish));
        }
        let materialized =
            self.mostly_materialized(rows, &by, aggregates)?.filter(Expr::and(tests));
        if !group.is_empty() {
            let values = by.len()..materialized.width();
            return Some(materialized.select(places.into_iter().chain(values)));
        }
        let values = aggregates.iter().zip(by.len()..).map(|(of, at)| or_of_no_rows(at, of));
        let padded = Plan::unit().join(JoinKind::Left, materialized, Vec::new(), None);
        Some(padded.project(values.collect()))
    }
}

/// Whether `test` can be put to the groups by its one column, in place of their rows. A range would have about a group for each
/// row, unless the rows are in a `group` by that column anyway.
pub(in crate::planner) fn picks_groups(test: &Expr, group: &[usize]) -> bool {
    let is_range = |node: &Expr| matches!(node, Expr::Compare(by, ..) | Expr::Any(by, ..) if !matches!(by, Comparison::Eq | Comparison::Ne));
    let Ok(column) = test.columns().into_iter().exactly_one() else { return false };
    as_pin(test).is_some()
        || !test.can_fail()
            && !test.tells_equals_apart()
            && (group.contains(&column) || !test.contains(&is_range))
}

pub(in crate::planner) fn is_all_materialized(plan: &Plan) -> bool {
    !plan.operators().any(|operator| matches!(operator, Plan::Aggregate { .. }))
}

/// The value of `aggregate`, which is in `column` unless its group has no rows.
pub(in crate::planner) fn or_of_no_rows(column: usize, aggregate: &Aggregate) -> Expr {
    match aggregate.function {
        AggregateFunction::Count => {
            Expr::Coalesce(vec![Expr::Column(column), Expr::literal(0_i64)])
        }
        _ => Expr::Column(column),
    }
}
