//! Aggregates of distinct values, and of a `UNION`, as aggregates of groups that each stand for one value.

use itertools::Itertools;
use weir_expr::{Aggregate, Expr};
use weir_plan::{Groups, JoinKey, JoinKind, Plan};

use super::groups::counted_value;
use super::{columns, or_of_no_rows, without_padding};
use crate::limits::MAX_JOINED_BRANCHES;
use crate::planner::Planner;
use crate::planner::facts::{has_params, is_unique};

impl Planner<'_> {
    /// A `UNION` of branches that each have no repeats, as a `UNION ALL` in which each lacks the rows of those before it.
    pub(super) fn disjoint_branches(&self, union: &Plan) -> Option<Plan> {
        if let Plan::Project { input, exprs } = union {
            let Plan::Union(branches) = self.disjoint_branches(input)? else { return None };
            return Some(Plan::Union(
                branches.into_iter().map(|it| it.project(exprs.clone())).collect(),
            ));
        }
        let Plan::Aggregate { input, group, aggregates } = union else { return None };
        let Plan::Union(branches) = &**input else { return None };
        let is_fit = aggregates.is_empty()
            && !group.is_empty()
            && (2..=MAX_JOINED_BRANCHES).contains(&branches.len())
            && self.may_copy(input, branches.len())
            && branches.iter().all(|branch| is_unique(branch, group, &self.catalog));
        let on =
            group.iter().map(|&c| JoinKey { left: c, right: c, null_safe: true }).collect_vec();
        let less = |rows: Plan, earlier: &Plan| {
            rows.join(JoinKind::Anti, earlier.clone(), on.clone(), None)
        };
        let own = |nth: usize| {
            branches[..nth].iter().fold(branches[nth].clone(), less).select(group.iter().copied())
        };
        is_fit.then(|| Plan::Union((0..branches.len()).map(own).collect()))
    }

    /// Each aggregate with `DISTINCT` on its own, and the other aggregates together, joined by their groups.
    pub(super) fn by_class(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        self.may_copy(input, aggregates.iter().map(class_of).unique().count()).then_some(())?;
        let (mut joined, mut outputs) = (None::<Plan>, vec![Expr::NULL; aggregates.len()]);
        for class in aggregates.iter().map(class_of).unique() {
            let places =
                aggregates.iter().positions(|other| class_of(other) == class).collect_vec();
            let own = places.iter().map(|&at| aggregates[at].clone()).collect_vec();
            let plan = self.materialized_aggregate(input, group, &own)?;
            let start = joined.as_ref().map_or(0, Plan::width) + group.len();
            places.iter().zip(start..).for_each(|(&at, column)| outputs[at] = Expr::Column(column));
            let on =
                (0..group.len()).map(|c| JoinKey { left: c, right: c, null_safe: true }).collect();
            joined = Some(match joined {
                Some(joined) => joined.join(JoinKind::Inner, plan, on, None),
                None => plan,
            });
        }
        Some(joined?.project([columns(0..group.len()), outputs].concat()))
    }

    /// Aggregates that are all the same, and have `DISTINCT x`: aggregates of the groups by `x` as well.
    pub(super) fn of_distinct(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let first @ Aggregate { args, filter, function, order, .. } = &aggregates[0];
        let read = [group, &Vec::from_iter(first.columns())].concat();
        let input = without_padding(input, &read, &|_, _| true);
        if let Some(column) = args[0].as_column()
            && is_unique(&input, &[group, &[column]].concat(), &self.catalog)
        {
            if function.is_ordered() {
                return computed_by_read(input, group, aggregates.to_vec());
            }
            let plain = aggregates.iter().map(|a| Aggregate { distinct: false, ..a.clone() });
            return self.materialized_aggregate(&input, group, &plain.collect_vec());
        }
        self.aggregate_early(&input, group, aggregates).or_else(|| {
            let (all, x) = ((0..group.len()).collect_vec(), group.len());
            // An array has its NULLs, so those cannot stand for the rows that a filter drops.
            let is_of_one_value = filter.is_none()
                && args[1..].iter().all(Expr::is_constant)
                && order.iter().all(|key| args[0].as_column() == Some(key.column));
            (!function.is_ordered() || is_of_one_value).then_some(())?;
            if let Some(filter) = filter.as_ref().filter(|filter| has_params(filter)) {
                // The time decides which values count, so they are those of a window, which may lack some groups.
                self.may_copy(&input, 2).then_some(())?;
                let plain = vec![Aggregate { filter: None, ..first.clone() }; aggregates.len()];
                let passing = input.clone().filter(filter.clone());
                let passing = self.materialized_aggregate(&passing, group, &plain)?;
                if group.is_empty() {
                    return Some(passing);
                }
                let on = all.iter().map(|&c| JoinKey { left: c, right: c, null_safe: true });
                let groups = self.materialized_aggregate(&input, group, &[])?;
                let values = (2 * x..).zip(aggregates).map(|(at, of)| or_of_no_rows(at, of));
                let joined = groups.join(JoinKind::Left, passing, on.collect(), None);
                return Some(joined.project(columns(0..x).into_iter().chain(values).collect()));
            }
            let value = counted_value(first);
            let pairs =
                input.clone().project([columns(group.iter().copied()), vec![value]].concat());
            let pairs = self.materialized_aggregate(&pairs, &(0..=x).collect_vec(), &[])?;
            if function.is_ordered() {
                let mut of_pairs = first.map_columns(|_| x);
                of_pairs.args[0] = Expr::Column(x);
                return computed_by_read(pairs, &all, vec![of_pairs; aggregates.len()]);
            }
            let of_pairs = Aggregate::new(function.clone(), columns([x]));
            self.materialized_aggregate(&pairs, &all, &vec![of_pairs; aggregates.len()])
        })
    }
}

/// An aggregate that is left to the read, if that is safe below a join which hides some of its `rows`.
fn computed_by_read(rows: Plan, group: &[usize], aggregates: Vec<Aggregate>) -> Option<Plan> {
    Aggregate::are_leakproof(&aggregates).then(|| rows.aggregate(group.to_vec(), aggregates))
}

pub(super) fn is_distinct(aggregate: &Aggregate) -> bool {
    aggregate.distinct && !aggregate.is_linear() && !Groups::is_extreme(aggregate)
}

/// The aggregates of one class can be materialized together.
pub(super) fn class_of(aggregate: &Aggregate) -> Option<&Aggregate> {
    is_distinct(aggregate).then_some(aggregate)
}
