//! Rewrites of plans that keep their meaning, and let reductions reach the store.

use weir_expr::{Aggregate, AggregateFunction, Expr, SortKey};
use weir_plan::{Catalog, Group, JoinKey, JoinKind, Plan, Top};
use weir_types::{Row, Value};

use super::build::columns;
use super::unique::is_unique;

/// Each join is tried in two ways, so the search doubles with every one.
const MAX_JOINS_TO_AGGREGATE_BELOW: usize = 10;

pub(super) fn rewrite(plan: &mut Plan, catalog: &Catalog) {
    plan.children_mut().into_iter().for_each(|input| rewrite(input, catalog));
    match plan {
        Plan::Project { input, exprs } => {
            if let Some(place) = trim_window(input, exprs.iter().flat_map(Expr::columns).collect())
            {
                exprs.iter_mut().for_each(|expr| *expr = expr.map_columns(&place));
            }
        }
        Plan::Aggregate { input, group, aggregates } => {
            let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
            if let Some(place) = trim_window(input, read.collect()) {
                group.iter_mut().for_each(|column| *column = place(*column));
                aggregates.iter_mut().for_each(|a| *a = a.map_columns(&place));
            }
            let joins = input.operators().filter(|plan| matches!(plan, Plan::Join { .. }));
            if joins.count() <= MAX_JOINS_TO_AGGREGATE_BELOW {
                *plan = aggregate_early(input, group, aggregates, catalog);
            }
        }
        // Only whether there is a match matters, and for that the store can count.
        Plan::Join { kind: JoinKind::Semi | JoinKind::Anti, right, on, residual: None, .. } => {
            let joined: Vec<_> = on.iter().map(|key| key.right).collect();
            if !on.is_empty() && !is_unique(right, &joined, catalog) {
                **right = right.clone().aggregate(joined, Vec::new());
                on.iter_mut().enumerate().for_each(|(column, key)| key.right = column);
            }
        }
        _ => {}
    }
}

/// A filter on the clock holds its input's rows, so they should have only the columns that are read.
/// If `plan` is one, drops the others, and says where each that is left has gone.
fn trim_window(plan: &mut Plan, read: Vec<usize>) -> Option<impl Fn(usize) -> usize + use<>> {
    let Plan::Filter { input, predicate } = plan else { return None };
    let mut kept = predicate.uses_now().then(|| predicate.columns())?;
    kept.extend(read);
    **input = input.clone().select(kept.iter().copied());
    let place = move |column| kept.range(..column).count();
    *predicate = predicate.map_columns(&place);
    Some(place)
}

/// Aggregates in two stages, over rows that start with their group's columns.
pub(super) struct Stages {
    pub partial: Vec<Aggregate>,
    merge: Vec<Aggregate>,
    finish: Vec<Expr>,
}

impl Stages {
    pub fn of(aggregates: &[Aggregate]) -> Option<Stages> {
        let mut stages = Stages { partial: Vec::new(), merge: Vec::new(), finish: Vec::new() };
        for aggregate in aggregates {
            let split = aggregate.split()?;
            let (partials, merges) = (stages.partial.len(), stages.merge.len());
            stages.partial.extend(split.partial);
            stages
                .merge
                .extend(split.merge.iter().map(|merge| merge.map_columns(|c| c + partials)));
            stages.finish.push(split.finish.map_columns(|column| column + merges));
        }
        Some(stages)
    }

    /// The second stage, for rows of `groups` group columns and then the partial aggregates: what
    /// to aggregate, and what to project from that.
    pub fn second(&self, groups: usize) -> (Vec<Aggregate>, Vec<Expr>) {
        let merge = self.merge.iter().map(|merge| merge.map_columns(|column| column + groups));
        let finish = self.finish.iter().map(|finish| finish.map_columns(|column| column + groups));
        (merge.collect(), columns(groups).into_iter().chain(finish).collect())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left,
    Right,
}

/// An aggregate, moved below the joins of its input as far as it will go. This is what turns
/// `stories LEFT JOIN votes GROUP BY stories.id` into a join with one counted row for each story.
fn aggregate_early(
    input: &Plan,
    group: &[usize],
    aggregates: &[Aggregate],
    catalog: &Catalog,
) -> Plan {
    if let Plan::Project { input, exprs } = input
        && let Some(sources) = exprs.iter().map(Expr::as_column).collect::<Option<Vec<_>>>()
    {
        let group: Vec<_> = group.iter().map(|&column| sources[column]).collect();
        let aggregates: Vec<_> = aggregates.iter().map(|a| a.map_columns(|c| sources[c])).collect();
        if matches!(**input, Plan::Join { .. } | Plan::Project { .. }) {
            return aggregate_early(input, &group, &aggregates, catalog);
        }
    }
    let pushed = [Side::Right, Side::Left].into_iter().find_map(|side| {
        let all_groups: Vec<_> = (0..group.len()).collect();
        let joined = aggregate_side(input, side, group, aggregates, catalog)?;
        if !group.is_empty() && is_unique(&joined, &all_groups, catalog) {
            return Some(joined);
        }
        let stages = Stages::of(aggregates)?;
        let (merge, finish) = stages.second(group.len());
        let joined = aggregate_side(input, side, group, &stages.partial, catalog)?;
        Some(joined.aggregate(all_groups, merge).project(finish))
    });
    pushed.unwrap_or_else(|| input.clone().aggregate(group.to_vec(), aggregates.to_vec()))
}

/// `join` with one side aggregated first. Each row has the columns of `group`, and then the
/// aggregates over some of that group's rows.
fn aggregate_side(
    join: &Plan,
    side: Side,
    group: &[usize],
    aggregates: &[Aggregate],
    catalog: &Catalog,
) -> Option<Plan> {
    let Plan::Join { kind, left, right, on, residual: None } = join else { return None };
    let (input, own) = match side {
        Side::Left => (left, 0..left.width()),
        Side::Right => (right, left.width()..join.width()),
    };
    let is_padded = (*kind, side) == (JoinKind::Left, Side::Right);
    // An inner join may drop a row that would make an aggregate fail.
    let could_fail = *kind == JoinKind::Inner
        && aggregates.iter().flat_map(Aggregate::exprs).any(Expr::can_fail);
    let reads_own = aggregates.iter().flat_map(Aggregate::columns).all(|c| own.contains(&c));
    if !kind.keeps_right() || on.is_empty() || could_fail || !reads_own {
        return None;
    }

    let mut on = on.clone();
    let mut by = Vec::new();
    let mut place = |column: usize| {
        by.iter().position(|&known| known == column).unwrap_or_else(|| {
            by.push(column);
            by.len() - 1
        })
    };
    for JoinKey { left, right, .. } in &mut on {
        let column = if side == Side::Left { left } else { right };
        *column = place(*column);
    }
    let places: Vec<_> =
        group.iter().map(|c| own.contains(c).then(|| place(c - own.start))).collect();
    if is_unique(input, &by, catalog) {
        return None;
    }

    let aggregates: Vec<_> = aggregates.iter().map(|a| a.map_columns(|c| c - own.start)).collect();
    let reduced = aggregate_early(input, &by, &aggregates, catalog);
    let end = own.start + reduced.width();
    let mut exprs = Vec::new();
    for (&column, place) in group.iter().zip(places) {
        exprs.push(Expr::Column(match place {
            Some(place) => own.start + place,
            None if column < own.start => column,
            None => column - own.end + end,
        }));
    }
    for (aggregate, column) in aggregates.iter().zip(own.start + by.len()..) {
        let value = Expr::Column(column);
        exprs.push(if is_padded { or_over_padding(value, aggregate, own.len())? } else { value });
    }
    let joined = match side {
        Side::Left => reduced.join(*kind, Plan::clone(right), on, None),
        Side::Right => Plan::clone(left).join(*kind, reduced, on, None),
    };
    Some(joined.project(exprs))
}

/// `value`, or for an unmatched left row, what `aggregate` would have made of one row of NULLs.
fn or_over_padding(value: Expr, aggregate: &Aggregate, width: usize) -> Option<Expr> {
    let aggregates = std::slice::from_ref(aggregate);
    let mut group = Group::new(Row::default(), aggregates);
    group.update(&[], aggregates, &vec![Value::Null; width], 1).ok()?;
    match (&group.finish(aggregates).ok()?[0], &aggregate.function) {
        (Value::Null, _) => Some(value),
        (count, AggregateFunction::Count) => {
            Some(Expr::Coalesce(vec![value, Expr::Literal(count.clone())]))
        }
        _ => None,
    }
}

/// An aggregate over a table, with each `min` and `max` as a join to a group's first row, so that a
/// short prefix is held instead of every value. `None` if there is none, or the input is no table.
pub(super) fn extremes_as_first_rows(
    input: &Plan,
    group: &[usize],
    aggregates: &[Aggregate],
) -> Option<Plan> {
    let is_extreme =
        |a: &&Aggregate| matches!(a.function, AggregateFunction::Min | AggregateFunction::Max);
    let is_scan = input.operators().all(|plan| match plan {
        Plan::Filter { predicate, .. } => !predicate.uses_now(),
        _ => matches!(plan, Plan::Table { .. } | Plan::Project { .. }),
    });
    aggregates.iter().find(is_extreme).filter(|_| is_scan)?;

    let others = aggregates.iter().filter(|a| !is_extreme(a)).cloned().collect();
    let mut plan = input.clone().aggregate(group.to_vec(), others);
    let mut other_columns = group.len()..;
    let mut exprs = columns(group.len());
    for aggregate in aggregates {
        if is_extreme(&aggregate) {
            let on = (0..group.len()).map(|c| JoinKey { left: c, right: c, null_safe: true });
            plan =
                plan.join(JoinKind::Left, first_rows(input, group, aggregate), on.collect(), None);
            exprs.push(Expr::Column(plan.width() - 1));
        } else {
            exprs.extend(other_columns.next().map(Expr::Column));
        }
    }
    Some(plan.project(exprs))
}

/// For each group with any value of a `min` or a `max`, the group's columns and that value.
fn first_rows(input: &Plan, group: &[usize], extreme: &Aggregate) -> Plan {
    let counted = extreme.filter.iter().cloned().fold(input.clone(), Plan::filter);
    let exprs = group.iter().copied().map(Expr::Column).chain([extreme.args[0].clone()]).collect();
    let value = group.len();
    let order = match extreme.function {
        AggregateFunction::Min => SortKey::ascending(value),
        _ => SortKey::descending(value),
    };
    counted.project(exprs).filter(!Expr::Column(value).is_null()).top_k(Top {
        partition: (0..value).collect(),
        order: vec![order],
        limit: Some(Expr::literal(1)),
        ..Top::default()
    })
}
