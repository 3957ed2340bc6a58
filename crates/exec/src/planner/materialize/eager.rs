//! Moves an aggregate below a join: Yan and Larson's *eager aggregation*.
//!
//! That turns `stories LEFT JOIN votes GROUP BY stories.id` into a join with one counted row for each story. If a group
//! can still have several rows after the join, a second stage merges them.

use itertools::Itertools;
use weir_expr::{Aggregate, Expr};
use weir_plan::{JoinKey, JoinKind, Plan};

use super::padding::or_over_padding;
use super::{columns, place};
use crate::planner::Planner;
use crate::planner::facts::is_unique;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left,
    Right,
}

impl Planner<'_> {
    /// An aggregate of a join, with one side of that aggregated first and materialized.
    pub(super) fn aggregate_early(
        &mut self,
        join: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let all = (0..group.len()).collect_vec();
        [Side::Right, Side::Left].into_iter().find_map(|side| {
            // First without storing anything, to see whether a second stage is needed.
            let unmaterialized = &mut |input: &Plan, by: &[usize], of: &[Aggregate]| {
                Some(input.clone().aggregate(by.to_vec(), of.to_vec()))
            };
            let shape = aggregate_side(join, side, (group, aggregates), unmaterialized);
            let is_final = !group.is_empty()
                && shape.is_some_and(|plan| is_unique(&plan, &all, &self.catalog));
            let materialized = &mut |input: &Plan, by: &[usize], of: &[Aggregate]| {
                self.materialized_aggregate(input, by, of)
            };
            if is_final {
                return aggregate_side(join, side, (group, aggregates), materialized);
            }
            let stages = Stages::of(aggregates)?;
            let (merge, finish) = stages.second(group.len());
            let joined = aggregate_side(join, side, (group, &stages.partial), materialized)?;
            let merged = self.mostly_materialized(&joined, &all, &merge);
            Some(merged.unwrap_or_else(|| joined.aggregate(all.clone(), merge)).project(finish))
        })
    }
}

/// `(a LEFT JOIN b) LEFT JOIN c` as `a LEFT JOIN (b LEFT JOIN c)`, if `c` is joined to `b` alone and the
/// columns that are `read` are not of `a`. Aggregates of those can then be moved below the join with `a`.
pub(super) fn nested_to_the_right(join: &Plan, read: &[usize]) -> Option<Plan> {
    let Plan::Join { kind: JoinKind::Left, left, right: c, on: of_c, residual: None } = join else {
        return None;
    };
    let nested = |left: &Plan| {
        let (mut first, mut kept) = (left, (0..left.width()).collect_vec());
        while let Plan::Project { input, exprs } = first {
            kept = kept.iter().map(|&column| exprs[column].as_column()).collect::<Option<_>>()?;
            first = input;
        }
        let Plan::Join { kind: JoinKind::Left, left: a, right: b, on, residual: None } = first
        else {
            return None;
        };
        kept.extend(first.width()..first.width() + c.width());
        // The padding of `b` must find no partner in `c`, so no key may match NULL.
        let moved = |key: &JoinKey| {
            let left = kept[key.left].checked_sub(a.width()).filter(|_| !key.null_safe)?;
            Some(JoinKey { left, ..*key })
        };
        let of_c =
            of_c.iter().map(moved).collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty())?;
        read.iter().all(|&column| kept[column] >= a.width()).then_some(())?;
        let rest = Plan::clone(b).join(JoinKind::Left, Plan::clone(c), of_c, None);
        Some(Plan::clone(a).join(JoinKind::Left, rest, on.clone(), None).select(kept))
    };
    // If `c` is joined to an earlier table, the joins since that one are nested first.
    nested(left).or_else(|| match &**left {
        Plan::Project { input, exprs } => {
            nested(&nested_to_the_right(input, &[])?.project(exprs.clone()))
        }
        left => nested(&nested_to_the_right(left, &[])?),
    })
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

    /// The second stage, for rows of `groups` group columns and then the partial aggregates: what to
    /// aggregate, and what to project from that.
    pub fn second(&self, groups: usize) -> (Vec<Aggregate>, Vec<Expr>) {
        let merge = self.merge.iter().map(|merge| merge.map_columns(|column| column + groups));
        let finish = self.finish.iter().map(|finish| finish.map_columns(|column| column + groups));
        (merge.collect(), columns(0..groups).into_iter().chain(finish).collect())
    }
}

/// Gives a plan for an aggregate: of this input, by these columns.
type Reduce<'a> = dyn FnMut(&Plan, &[usize], &[Aggregate]) -> Option<Plan> + 'a;

/// `join` with one side aggregated first. Each row has the columns of `group`, and then the aggregates
/// over some of that group's rows.
fn aggregate_side(
    join: &Plan,
    side: Side,
    (group, aggregates): (&[usize], &[Aggregate]),
    reduce: &mut Reduce,
) -> Option<Plan> {
    let Plan::Join { kind, left, right, on, residual: None } = join else { return None };
    let (input, own) = match side {
        Side::Left => (left, 0..left.width()),
        Side::Right => (right, left.width()..join.width()),
    };
    // A comparison with the other side's key says the same of this side's, and of padding it is NULL either way.
    let mut aggregates = aggregates.to_vec();
    for key in on.iter().filter(|_| side == Side::Right || *kind == JoinKind::Inner) {
        let mut pair = [key.left, left.width() + key.right];
        pair.rotate_left(usize::from(side == Side::Right));
        let [ours, theirs] = pair.map(Expr::Column);
        let mut exchange = |node: &mut Expr| {
            let is_own = |side: &Expr| side.as_column().is_some_and(|it| own.contains(&it));
            if matches!(node, Expr::Compare(_, a, b) if is_own(a) || is_own(b)) {
                node.children_mut().filter(|it| **it == theirs).for_each(|it| *it = ours.clone());
            }
        };
        aggregates
            .iter_mut()
            .flat_map(Aggregate::exprs_mut)
            .for_each(|it| it.visit_mut(&mut exchange));
    }
    let reads_own = aggregates.iter().flat_map(Aggregate::columns).all(|c| own.contains(&c));
    if !kind.keeps_right() || on.is_empty() || !reads_own {
        return None;
    }
    let (mut on, mut by) = (on.clone(), Vec::new());
    for JoinKey { left, right, .. } in &mut on {
        let column = if side == Side::Left { left } else { right };
        *column = place(&mut by, *column);
    }
    let places =
        group.iter().map(|c| own.contains(c).then(|| place(&mut by, c - own.start))).collect_vec();
    let aggregates = aggregates.iter().map(|a| a.map_columns(|c| c - own.start)).collect_vec();
    let reduced = reduce(input, &by, &aggregates)?;

    let (end, mut exprs) = (own.start + reduced.width(), Vec::new());
    for (&column, place) in group.iter().zip(places) {
        exprs.push(Expr::Column(match place {
            Some(place) => own.start + place,
            None if column < own.start => column,
            None => column - own.end + end,
        }));
    }
    let marker =
        on.iter().find(|key| !key.null_safe).map(|key| Expr::Column(own.start + key.right));
    for (aggregate, value) in aggregates.iter().zip(columns(own.start + by.len()..end)) {
        exprs.push(match (*kind, side) {
            (JoinKind::Left, Side::Right) => {
                or_over_padding(value, aggregate, own.len(), marker.clone())?
            }
            _ => value,
        });
    }
    let joined = match side {
        Side::Left => reduced.join(*kind, Plan::clone(right), on, None),
        Side::Right => Plan::clone(left).join(*kind, reduced, on, None),
    };
    Some(joined.project(exprs))
}
