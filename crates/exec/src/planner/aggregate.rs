//! Plans an aggregate that is not [materialized](super::materialize).

use std::collections::BTreeSet;

use weir_expr::{Aggregate, AggregateFunction, Expr, SortKey};
use weir_plan::{Groups, Plan};
use weir_types::Result;

use super::estimate::{FILTER_SHARE, Planned, Want};
use super::facts::{carry, is_fixed, listed_values, pins};
use super::{Planner, can_send, union};
use crate::step::{Access, Grouping, Limit, Step};

impl Planner<'_> {
    /// If it `is_existence`, any one row of a group may stand for all.
    pub(super) fn aggregate(
        &mut self,
        (input, group, aggregates): (&Plan, &[usize], &[Aggregate]),
        tests: Vec<Expr>,
        want: &Want,
        is_existence: bool,
    ) -> Result<Planned> {
        let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
        let read = Vec::from_iter(BTreeSet::from_iter(read));
        let is_unpruned =
            matches!(input, Plan::Table { .. } | Plan::Filter { .. } | Plan::Join { .. });
        if is_unpruned && read.len() < input.width() {
            let place = |column: usize| read.partition_point(|&known| known < column);
            let group = Vec::from_iter(group.iter().copied().map(place));
            let aggregates = Vec::from_iter(aggregates.iter().map(|it| it.map_columns(place)));
            let pruned = (&input.clone().select(read), &group[..], &aggregates[..]);
            return self.aggregate(pruned, tests, want, is_existence);
        }
        // With no group columns there is a row even for no input, so no test may move below.
        let (below, above) = match group {
            [] => (Vec::new(), tests),
            _ => carry(tests, |column| group.get(column).copied()),
        };
        let is_single = group.iter().all(|&column| pins(&below, column) || is_fixed(input, column));
        let of_input = |key: &SortKey| Some(SortKey { column: *group.get(key.column)?, ..*key });
        let is_lazy = want.rows.is_some() && !is_single && !self.has_effect(input);
        let mut order = Vec::from_iter(want.order.iter().map_while(of_input).filter(|_| is_lazy));
        // Any few distinct values are soonest found in an index that has them in order.
        if is_lazy && want.order.is_empty() && aggregates.is_empty() && self.is_ad_hoc() {
            order.extend(group.iter().copied().map(SortKey::ascending));
        }
        let is_reduced = aggregates.iter().all(|a| a.is_linear() && a.exprs().all(can_send));

        let extremes = match group {
            _ if is_single && is_existence => self.extremes(input, group, &[], &below)?,
            _ if self.tries_left == 0 => None,
            _ if is_single => self.extremes(input, group, aggregates, &below)?,
            &[column] if !is_lazy => self.extremes_of_listed(input, column, aggregates, &below)?,
            _ => None,
        };
        let rows = want.rows.filter(|_| !order.is_empty());
        let wanted = Want { order, rows, is_reduced };
        let planned = extremes.map_or_else(|| self.plan(input, below, &wanted), Ok)?;

        let ordered = planned.ordered.min(wanted.order.len());
        let is_reducible = |step: &Step| is_reduced && self.as_reducible(step).is_some();
        let is_partial = planned.step.plans().iter().any(is_reducible);
        let is_free = ordered == 0 && !group.is_empty();
        let may_split = is_free
            && self.reads_views
            && !self.has_volatile
            && planned.step.all().any(|it| it.access().is_some());
        let grouping = |step| Grouping {
            is_partial: is_reducible(&step),
            may_split,
            is_streamed: is_free
                && aggregates.is_empty()
                && !(is_partial || may_split || self.is_volatile(input)),
            input: step,
            group: group.to_vec(),
            aggregates: aggregates.to_vec(),
            sorted_by: wanted.order[..ordered].to_vec(),
        };
        let grouped = |step| Step::Aggregate(Box::new(grouping(step)));
        let planned = Planned {
            step: if is_partial { planned.step.map_plans(grouped) } else { grouped(planned.step) },
            rows: if is_single { 1.0 } else { (planned.rows * FILTER_SHARE).max(1.0) },
            startup: if ordered > 0 { planned.startup + 1.0 } else { planned.cost },
            cost: planned.cost,
            ordered: if is_single { want.order.len() } else { ordered.min(want.order.len()) },
            is_single: is_single || planned.is_single,
        };
        Ok(planned.filter(above))
    }

    /// The [extremes](Self::extremes) of each group by `column`, if a test lists its values.
    fn extremes_of_listed(
        &mut self,
        input: &Plan,
        column: usize,
        aggregates: &[Aggregate],
        tests: &[Expr],
    ) -> Result<Option<Planned>> {
        let Some(values) = listed_values(input, tests, column) else { return Ok(None) };
        let tests =
            [tests, &[Expr::Column(column).not_distinct(Expr::Param(self.params))]].concat();
        let each =
            self.with_params(1, |this| this.extremes(input, &[column], aggregates, &tests))?;
        let is_by_value =
            |access: &Access| access.key.iter().any(|(it, _)| *it == Expr::Param(self.params));
        let is_direct =
            |each: &Planned| each.step.all().find_map(Step::access).is_some_and(is_by_value);
        let Some(each) = each.filter(|each| each.is_keyed() && is_direct(each)) else {
            return Ok(None);
        };
        Ok(Some(self.plan(&values, Vec::new(), &Want::default())?.for_each(1, each, input.width())))
    }

    /// If the aggregates of one group are all a `min` or a `max`, a row that has each, if indexes can find
    /// those. If there are no aggregates, any row.
    fn extremes(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
        tests: &[Expr],
    ) -> Result<Option<Planned>> {
        let order_for = |aggregate: &Aggregate| {
            let is_plain = Groups::is_extreme(aggregate) && aggregate.filter.is_none();
            let column = aggregate.args.first()?.as_column().filter(|_| is_plain)?;
            let descending = aggregate.function == AggregateFunction::Max;
            Some(vec![SortKey { column, descending, nulls_first: false }])
        };
        let orders = aggregates.iter().map(order_for).collect::<Option<Vec<_>>>();
        let Some(mut orders) = orders.filter(|_| !self.is_volatile(input)) else { return Ok(None) };
        orders.resize(orders.len().max(1), Vec::new());
        let mut firsts = Vec::new();
        for order in orders {
            // Without its NULLs any index of the column will do, but a group needs a row even if that is NULL.
            let counted = order.iter().filter(|_| group.is_empty());
            let counted = counted.map(|key| !Expr::Column(key.column).is_null());
            let tests = tests.iter().cloned().chain(counted).collect();
            let want = Want { order, rows: Some(1.0), is_reduced: false };
            let planned = self.plan(input, tests, &want)?;
            if planned.ordered < want.order.len() {
                return Ok(None);
            }
            let (cost, count) =
                (self.cost_within_limit(&planned, &want), Some(Expr::literal(1_i64)));
            let limit = Box::new(Limit { count, ..Limit::default() });
            let any_one = |mut step: Step| {
                if want.order.is_empty()
                    && self.as_reducible(&step).is_some()
                    && let Step::Pushdown(pushdown) = &mut step
                {
                    pushdown.first = Some(Limit::clone(&limit));
                }
                step
            };
            let planned = planned.wrap(|step| step.map_plans(any_one));
            firsts.push(Planned {
                cost,
                rows: 1.0,
                ..planned.wrap(|input| Step::Limit { input, limit })
            });
        }
        Ok(Some(union(firsts, &Want::default())))
    }
}
