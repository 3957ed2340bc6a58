//! Plans the first rows of each partition.

use itertools::Itertools;
use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{JoinKind, Numbering, Plan, Top};
use weir_types::{Result, Value};

use super::estimate::{MOST, PAGE_ROWS, Planned, Want};
use super::facts::{bounds, carry, is_fixed, pins};
use super::{Planner, sorted};
use crate::step::{Join, Limit, Method, Step};

impl Planner<'_> {
    pub(super) fn top(
        &mut self,
        input: &Plan,
        top: &Top,
        tests: Vec<Expr>,
        want: &Want,
    ) -> Result<Planned> {
        let (below, above) = carry(tests.clone(), |c| top.partition.contains(&c).then_some(c));
        let varies = |column: usize| !pins(&below, column) && !is_fixed(input, column);
        let mut limit = Limit {
            partition: top.partition.iter().copied().filter(|&column| varies(column)).collect(),
            order: top.order.iter().copied().filter(|key| varies(key.column)).collect(),
            offset: top.offset.clone(),
            count: top.limit.clone(),
            with_ties: top.with_ties,
            numbering: top.numbering,
        };
        limit.stop_at_bound(&above, input.width());
        let guess = |count: &Expr| {
            count.as_literal().and_then(Value::as_int).map_or(PAGE_ROWS, |n| n.max(0) as f64)
        };
        let (skipped, count) =
            (limit.offset.as_ref().map_or(0.0, guess), limit.count.as_ref().map(guess));

        if !limit.partition.is_empty() {
            let whole = self.plan(input, below, &Want::default())?;
            let whole = sorted(whole, limit.clone());
            let limit = Box::new(limit);
            let whole = Planned { ordered: 0, ..whole.wrap(|input| Step::Limit { input, limit }) };
            let whole = whole.filter(above);
            return Ok(self.by_partition(input, top, tests, &whole)?.unwrap_or(whole));
        }

        let ordered = limit.meets(&want.order, input.width(), varies);
        let lazily = want.rows.filter(|_| ordered > 0 || want.order.is_empty());
        let rows = count.into_iter().chain(lazily).reduce(f64::min).map(|rows| rows + skipped);
        let is_reduced = count.is_some() && !limit.with_ties && !limit.order.is_empty();
        let wanted = Want { order: limit.order.clone(), rows, is_reduced };
        let mut planned = self.plan(input, below, &wanted)?;
        if let Step::Pushdown(pushdown) = &mut planned.step
            && is_reduced
            && self.is_pristine(pushdown.access.table)
        {
            pushdown.first = Some(limit.clone());
        }
        let mut planned = sorted(planned, limit.clone());
        if let Some(count) = count {
            planned.cost = planned.effort(&Want { rows: Some(count + skipped), ..wanted });
            planned.rows = planned.rows.min(count);
        }
        planned.is_single |= limit.count == Some(Expr::literal(1_i64)) && !limit.with_ties;
        let limit = Box::new(limit);
        Ok(Planned { ordered, ..planned.wrap(|input| Step::Limit { input, limit }) }.filter(above))
    }

    /// Lists the partitions that can have wanted rows, and takes the first rows of each in turn, if that
    /// beats the plan that sorts them `whole`.
    fn by_partition(
        &mut self,
        input: &Plan,
        top: &Top,
        mut tests: Vec<Expr>,
        whole: &Planned,
    ) -> Result<Option<Planned>> {
        if self.is_volatile(input) || self.tries_left == 0 {
            return Ok(None);
        }
        let (width, count) = (input.width(), top.partition.len());
        let (of_rows, _) = carry(tests.clone(), |column| (column < width).then_some(column));
        let listing =
            input.clone().filter(Expr::and(of_rows)).aggregate(top.partition.clone(), Vec::new());
        let mut keys = self.plan(&listing, Vec::new(), &Want::default())?;
        if whole.is_keyed() || !keys.is_keyed() {
            let is_plain = top.limit.is_some()
                && !input.operators().any(|plan| matches!(plan, Plan::Join { .. }));
            let stored =
                is_plain.then(|| self.stored_aggregate(input, &top.partition, &[])).flatten();
            let Some(stored) = stored else { return Ok(None) };
            let (of_keys, _) =
                carry(tests.clone(), |column| top.partition.iter().position(|&c| c == column));
            keys = self.plan(&stored, of_keys, &Want::default())?;
        }
        let pin = |(at, &column): (usize, &usize)| {
            Expr::Column(column).not_distinct(Expr::Param(self.params + at))
        };
        tests.extend(top.partition.iter().enumerate().map(pin).collect_vec());
        let each = self.with_params(count, |this| this.top(input, top, tests, &Want::default()))?;
        if !each.is_keyed() {
            return Ok(None);
        }
        let (rows, cost) = (keys.rows * each.rows, keys.cost + keys.rows * each.cost);
        let right_width = width + usize::from(top.numbering.is_some());
        let method = Method::Probe((0..count).map(Expr::Column).collect());
        let (kind, left, right, residual) = (JoinKind::Inner, keys.step, each.step, Vec::new());
        let step = Step::Join(Box::new(Join { kind, left, right, right_width, method, residual }));
        let step = step
            .project(count + right_width, (count..count + right_width).map(Expr::Column).collect());
        let (rows, cost, startup) =
            (rows.min(whole.rows), cost.min(MOST), keys.startup + each.startup);
        Ok(Some(Planned { step, rows, cost, startup, ordered: 0, is_single: false }))
    }
}

impl Limit {
    /// Turns a bound that `tests` put on the rows' numbers, which are in `column`, into a limit.
    fn stop_at_bound(&mut self, tests: &[Expr], column: usize) {
        if matches!(self.numbering, Some(Numbering::RowNumber | Numbering::Rank))
            && self.count.is_none()
            && self.offset.is_none()
            && let Some((most, _)) = bounds(tests, column).and_then(|bounds| bounds.most)
        {
            let is_negative = most.clone().compare(Comparison::Lt, Expr::literal(0_i64));
            self.count = Some(Expr::when(is_negative, Expr::literal(0_i64), most));
            self.with_ties = self.numbering == Some(Numbering::Rank);
        }
    }

    /// How many keys of `wanted` the rows of one partition meet. Their numbers are in column `width`.
    fn meets(&self, wanted: &[SortKey], width: usize, varies: impl Fn(usize) -> bool) -> usize {
        let mut met = 0;
        for (at, key) in wanted.iter().enumerate() {
            if key.column == width && !key.descending {
                let is_total = self.numbering == Some(Numbering::RowNumber);
                return if is_total { wanted.len() } else { at + 1 };
            } else if self.order.get(met) == Some(key) {
                met += 1;
            } else if key.column == width || varies(key.column) {
                return if met == 0 { 0 } else { at };
            }
        }
        wanted.len()
    }
}
