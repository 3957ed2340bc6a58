//! Aggregates rows that a join repeats, as when a post's replies and its votes are both joined to it.
//!
//! Each side is aggregated on its own and materialized, with a count of its rows. The join repeats each row of one
//! side once for each row of the other, so a side's counts and sums are multiplied by the other's count.

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Expr};
use weir_plan::{JoinKey, JoinKind, Plan};
use weir_types::Type;

use super::eager::Stages;
use super::padding::or_over_padding;
use super::{columns, place};
use crate::planner::Planner;
use crate::planner::facts::is_unique;

/// One side of a join, with at most one row for each value of its join keys and group columns.
struct Reduced {
    plan: Plan,
    /// Where those columns are in it.
    keys: Vec<usize>,
    /// Its count of rows, and then its aggregates. It has none if it needed no reducing.
    values: Vec<Expr>,
}

impl Reduced {
    /// The same, with what it computes left until after the join. Its joins can then be reordered with that one.
    fn unprojected(self) -> Reduced {
        if let Plan::Project { input, exprs } = &self.plan
            && !self.values.is_empty()
            && let Some(keys) = self.keys.iter().map(|&key| exprs[key].as_column()).collect()
        {
            let values = self.values.iter().map(|value| value.substitute(exprs)).collect();
            return Reduced { plan: Plan::clone(input), keys, values };
        }
        self
    }
}

impl Planner<'_> {
    /// An aggregate of a join, with both sides aggregated first. No aggregate may read both.
    pub(super) fn aggregate_both_sides(
        &mut self,
        join: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let Plan::Join { kind, left, right, on, residual: None } = join else { return None };
        // A volatile argument would differ from one copy of a row to the next.
        let is_volatile = aggregates.iter().flat_map(Aggregate::exprs).any(Expr::is_volatile);
        (kind.keeps_right() && !on.is_empty() && !is_volatile).then_some(())?;
        let (stages, width) = (Stages::of(aggregates)?, left.width());
        // The side that a column is of, and its place there. The left is side 0.
        let locate = |column: usize| column.checked_sub(width).map_or((0, column), |c| (1, c));

        let (mut by, mut own) = ([Vec::new(), Vec::new()], [Vec::new(), Vec::new()]);
        let on = on.iter().map(|key| {
            let (left, right) = (place(&mut by[0], key.left), place(&mut by[1], key.right));
            JoinKey { left, right, ..*key }
        });
        let on = on.collect_vec();
        let group = group.iter().map(|&column| locate(column));
        let group = group.map(|(side, c)| (side, place(&mut by[side], c))).collect_vec();
        let mut partials = Vec::new();
        for partial in &stages.partial {
            let sides = partial.columns().into_iter().map(|column| locate(column).0);
            let side = sides.dedup().at_most_one().ok()?.unwrap_or(0);
            partials.push((side, place(&mut own[side], partial.map_columns(|c| locate(c).1))));
        }
        let left = self.reduced(left, &by[0], &own[0])?.unprojected();
        let sides = [left, self.reduced(right, &by[1], &own[1])?];
        sides.iter().any(|side| !side.values.is_empty()).then_some(())?;

        let starts = [0, sides[0].plan.width()];
        let value_of = |side: usize, at: usize| {
            Some(sides[side].values.get(at)?.map_columns(|c| starts[side] + c))
        };
        let count_of = |side: usize| value_of(side, 0);
        let is_padded = |side: usize| side == 1 && *kind == JoinKind::Left;
        let one = Expr::literal(1_i64);
        let mut values =
            columns(group.iter().map(|&(side, at)| starts[side] + sides[side].keys[at]));
        for (side, at) in partials {
            let times = match count_of(1 - side) {
                Some(count) if is_padded(1 - side) => Expr::Coalesce(vec![count, one.clone()]),
                count => count.unwrap_or(one.clone()),
            };
            let partial = &own[side][at];
            let Some(mut value) = value_of(side, 1 + at) else {
                values.push(partial.map_columns(|c| starts[side] + c).of_copies(times)?);
                continue;
            };
            if is_padded(side) {
                value = or_over_padding(value, partial, right.width(), count_of(side))?;
            }
            let function = match &partial.function {
                AggregateFunction::Count => AggregateFunction::Sum(Type::Int8),
                same => same.clone(),
            };
            values.push(Aggregate::new(function, vec![value]).of_copies(times)?);
        }

        let on = on.iter().map(|key| JoinKey {
            left: sides[0].keys[key.left],
            right: sides[1].keys[key.right],
            ..*key
        });
        let joined = sides[0].plan.clone().join(*kind, sides[1].plan.clone(), on.collect(), None);
        let (all, (merge, finish)) = ((0..group.len()).collect_vec(), stages.second(group.len()));
        let parts = joined.clone().project(values.clone());
        if group.is_empty() || !is_unique(&parts, &all, &self.catalog) {
            return Some(self.mostly_materialized(&parts, &all, &merge)?.project(finish));
        }
        // Each group has one part. Its values are one projection of the join, so that they can be ranked.
        let mut merged = values[..group.len()].to_vec();
        for aggregate in merge {
            merged.push(aggregate.of_copies(one.clone())?.substitute(&values));
        }
        Some(joined.project(finish.iter().map(|expr| expr.substitute(&merged)).collect()))
    }

    /// `rows` grouped `by` some columns and materialized, unless each group is one row already.
    fn reduced(&mut self, rows: &Plan, by: &[usize], aggregates: &[Aggregate]) -> Option<Reduced> {
        if is_unique(rows, by, &self.catalog) {
            // The read computes these itself, and this join may be below one that hides some of its rows.
            Aggregate::are_leakproof(aggregates).then_some(())?;
            return Some(Reduced { plan: rows.clone(), keys: by.to_vec(), values: Vec::new() });
        }
        let counted = [&[Aggregate::count_rows()], aggregates].concat();
        let plan = self
            .materialized_aggregate(rows, by, &counted)
            .filter(super::split::is_all_materialized)?;
        Some(Reduced {
            plan,
            keys: (0..by.len()).collect(),
            values: columns(by.len()..by.len() + counted.len()),
        })
    }
}
