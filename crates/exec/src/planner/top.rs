//! Plans the first rows of each partition.

use itertools::Itertools;
use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{JoinKey, JoinKind, Numbering, Plan, Top};
use weir_types::{Result, Value};

use super::estimate::{LIMITED_LIST_FACTOR, MOST, PAGE_ROWS, Planned, Want};
use super::facts::{as_pin, bounds, carry, is_fixed, is_unique, listed_values, pins};
use super::materialize::{is_all_materialized, place};
use super::order::Sorted;
use super::query::tables_of;
use super::{Planner, sorted};
use crate::step::{Limit, Method, Sort, Step};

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
            sorting: top.sorting,
        };
        limit.stop_at_bound(&above, input.width());
        // If the tests pick one row of each partition, those before it need only be counted.
        let picked = (0..input.width()).filter(|&c| top.partition.contains(&c) || pins(&above, c));
        if top.numbering.is_some()
            && limit.count.is_none()
            && (0..input.width()).any(|column| pins(&above, column))
            && is_unique(input, &picked.collect_vec(), &self.catalog)
            && !self.is_volatile(input)
            && let Some(counted) = self.numbered_by_counting(input, top)
        {
            return self.plan(&counted, tests, want);
        }
        // If only a few rows are wanted, but not the first, it is enough to number the distinct values.
        let is_paged = want.rows.is_some()
            && !want.order.is_empty()
            && limit.meets(&want.order, input.width(), varies) == 0;
        if limit.count.is_none()
            && limit.partition.is_empty()
            && (is_paged || (0..input.width()).any(|column| pins(&above, column)))
            && let Some(joined) = self.numbered_by_values(input, top, &below)
        {
            return self.plan(&joined, tests, want);
        }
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
            // Each partition is a list that the limit cuts short.
            let cost = whole.cost * count.map_or(1.0, |_| LIMITED_LIST_FACTOR);
            let whole = Planned { cost: cost.min(MOST), ..whole }.filter(above);
            return Ok(self.by_partition((input, top), tests, want, &whole)?.unwrap_or(whole));
        }

        let ordered = limit.meets(&want.order, input.width(), varies);
        let lazily = want.rows.filter(|_| ordered > 0 || want.order.is_empty());
        let rows = count.into_iter().chain(lazily).reduce(f64::min).map(|rows| rows + skipped);
        // The rows after a bare offset might not fit in memory, so an index should give their order.
        let streams = limit.offset.is_some() && !limit.order.is_empty() && self.advisor.is_none();
        let rows = rows.or(streams.then_some(skipped + PAGE_ROWS));
        let is_reduced = count.is_some() && !limit.with_ties && !limit.order.is_empty();
        let wanted = Want { order: limit.order.clone(), rows, is_reduced };
        let mut planned = self.plan(input, below, &wanted)?;
        let takes_any = count.is_some() && limit.order.is_empty() && input.width() == 0;
        planned.step = planned.step.map_plans(|mut step| {
            if let Step::Pushdown(pushdown) = &mut step
                && (is_reduced || takes_any && !limit.with_ties)
                && self.is_pristine(pushdown.access.table)
            {
                pushdown.first = Some(limit.clone());
            }
            step
        });
        let mut planned = sorted(planned, limit.clone());
        if count.is_some() && !self.has_volatile {
            planned = planned.wrap(|step| sorted_early(*step));
        }
        if let Some(count) = count {
            planned.cost =
                self.cost_within_limit(&planned, &Want { rows: Some(count + skipped), ..wanted });
            planned.rows = planned.rows.min(count);
        }
        planned.is_single |= limit.count == Some(Expr::literal(1_i64)) && !limit.with_ties;
        let limit = Box::new(limit);
        Ok(Planned { ordered, ..planned.wrap(|input| Step::Limit { input, limit }) }.filter(above))
    }

    /// The rows of `input`, each joined to the `dense_rank` of its value in the partition that passes `tests`.
    fn numbered_by_values(&mut self, input: &Plan, top: &Top, tests: &[Expr]) -> Option<Plan> {
        let is_fit = top.numbering == Some(Numbering::DenseRank) && top.offset.is_none();
        (is_fit && self.is_thorough() && !top.order.is_empty()).then_some(())?;
        let mut by = Vec::new();
        let partition = top.partition.iter().map(|&column| place(&mut by, column)).collect();
        let order =
            top.order.iter().map(|key| SortKey { column: place(&mut by, key.column), ..*key });
        let mut of_values = Top { partition, order: order.collect(), ..top.clone() };
        // No two values tie, so they can be ranked by counting, if an index can find those of one bucket.
        let is_derived = |id| self.table(id).is_ok_and(|table| table.derivation.is_some());
        if !tables_of(input).into_iter().any(is_derived) {
            of_values.numbering = Some(Numbering::Rank);
        }
        let values = self.materialized_aggregate(input, &by, &[]).filter(is_all_materialized)?;
        let (tests, _) = carry(tests.to_vec(), |column| by.iter().position(|&it| it == column));
        let numbered = tests.into_iter().fold(values, Plan::filter).top_k(of_values);
        let on =
            by.iter().enumerate().map(|(right, &left)| JoinKey { left, right, null_safe: true });
        let joined = input.clone().join(JoinKind::Left, numbered, on.collect(), None);
        Some(joined.select((0..input.width()).chain([input.width() + by.len()])))
    }

    /// Lists the partitions that can have wanted rows, and takes the first rows of each in turn, if that
    /// beats the plan that sorts them `whole`.
    fn by_partition(
        &mut self,
        (input, top): (&Plan, &Top),
        mut tests: Vec<Expr>,
        want: &Want,
        whole: &Planned,
    ) -> Result<Option<Planned>> {
        if self.is_volatile(input) || self.tries_left == 0 {
            return Ok(None);
        }
        let (width, count) = (input.width(), top.partition.len());
        let (of_rows, _) = carry(tests.clone(), |column| (column < width).then_some(column));
        let keys = match self.partitions_in_order((input, top), &tests, want)? {
            Some(keys) => Some(keys),
            None if top.limit.is_some() => {
                self.short_listing((input, &top.partition), &of_rows, want)?
            }
            None => None,
        };
        let keys = match keys.filter(|keys| keys.is_keyed() || !whole.is_keyed()) {
            Some(keys) if keys.is_keyed() => keys,
            // The rows that pass the tests tell which partitions are wanted, even if they are many.
            unkeyed => {
                let rows = input.clone().filter(Expr::and(of_rows));
                let listing = rows.aggregate(top.partition.clone(), Vec::new());
                let keys = self.plan(&listing, Vec::new(), &Want::default())?;
                let keys = Some(keys).filter(|keys| keys.is_keyed() && !whole.is_keyed());
                let Some(keys) = keys.or(unkeyed) else { return Ok(None) };
                keys
            }
        };
        let pin = |(at, &column): (usize, &usize)| {
            Expr::Column(column).not_distinct(Expr::Param(self.params + at))
        };
        tests.extend(top.partition.iter().enumerate().map(pin).collect_vec());
        let each = self.with_params(count, |this| this.top(input, top, tests, &Want::default()))?;
        if !each.is_keyed() {
            return Ok(None);
        }
        let all = keys.for_each(count, each, width + usize::from(top.numbering.is_some()));
        Ok(Some(Planned { rows: all.rows.min(whole.rows), ..all }))
    }

    /// If each partition gives one row, and rows are wanted in the order that chose it, the partitions in
    /// that order. It is the order of their materialized `min` or `max`.
    fn partitions_in_order(
        &mut self,
        (input, top): (&Plan, &Top),
        tests: &[Expr],
        want: &Want,
    ) -> Result<Option<Planned>> {
        let is_wanted = |key: &&SortKey| want.order.first() == Some(key) && want.rows.is_some();
        let Some(&first) = top.order.first().filter(is_wanted) else { return Ok(None) };
        let Some(materialized) = self.materialized_firsts(input, top) else { return Ok(None) };
        let (of_keys, _) = carry(tests.to_vec(), |c| top.partition.iter().position(|&p| p == c));
        let count = top.partition.len();
        let want = Want { order: vec![SortKey { column: count, ..first }], ..want.clone() };
        let keys = self.plan(&materialized, of_keys, &want)?;
        let without_value =
            |step: Box<Step>| step.project(count + 1, (0..count).map(Expr::Column).collect());
        Ok((keys.ordered > 0).then(|| keys.wrap(without_value)))
    }

    /// The values of `partition` that the rows of `input` which pass `tests` have, each once, and perhaps
    /// others. They are found without reading those rows.
    fn short_listing(
        &mut self,
        (input, partition): (&Plan, &[usize]),
        tests: &[Expr],
        want: &Want,
    ) -> Result<Option<Planned>> {
        if let &[column] = partition
            && let Some(values) = listed_values(input, tests, column)
        {
            return self.plan(&values, Vec::new(), &Want::default()).map(Some);
        }
        let is_of_partition = |test: &Expr| test.columns().iter().all(|c| partition.contains(c));
        // If the partition's own columns are tested, those lead to it. Otherwise others must.
        let tested = tests.iter().filter_map(as_pin).filter(|_| !tests.iter().any(is_of_partition));
        let columns =
            partition.iter().copied().chain(tested.map(|pin| pin.column).unique()).collect_vec();
        let Some(values) = self.values_of(input, &columns) else { return Ok(None) };
        let (tests, _) = carry(tests.to_vec(), |column| columns.iter().position(|&c| c == column));
        let all = (0..partition.len()).collect_vec();
        let listing = match is_unique(&values, &all, &self.catalog) {
            true => values.filter(Expr::and(tests)).select(all),
            false => values.filter(Expr::and(tests)).aggregate(all, Vec::new()),
        };
        // If the wanted order starts with the partitions', the first few of those may be enough.
        let of_listing = |key: &SortKey| {
            Some(SortKey { column: partition.iter().position(|&c| c == key.column)?, ..*key })
        };
        let order = want.order.iter().map_while(of_listing).collect_vec();
        let want = Want { rows: want.rows.filter(|_| !order.is_empty()), order, is_reduced: false };
        self.plan(&listing, Vec::new(), &want).map(Some)
    }

    /// A plan that has every combination of `columns` that `plan` has, and few rows for each. It leaves out
    /// the joins that give none of them, and so may have other combinations too.
    fn values_of(&mut self, plan: &Plan, columns: &[usize]) -> Option<Plan> {
        let is_joined =
            plan.operators().any(|below| matches!(below, Plan::Join { .. } | Plan::Union(_)));
        let beneath = match plan {
            Plan::Filter { input, .. } if is_joined => self.values_of(input, columns),
            Plan::Project { input, exprs } if is_joined => {
                let columns =
                    columns.iter().map(|&c| exprs[c].as_column()).collect::<Option<Vec<_>>>();
                columns.and_then(|columns| self.values_of(input, &columns))
            }
            Plan::Join { kind, left, right, on, .. } => {
                let (width, is_inner) = (left.width(), *kind == JoinKind::Inner);
                let in_left = |&c: &usize| {
                    let key = on.iter().find(|key| is_inner && key.right + width == c);
                    (c < width).then_some(c).or(key.map(|key| key.left))
                };
                let in_right = |&c: &usize| {
                    let key = on.iter().find(|key| key.left == c);
                    c.checked_sub(width).or(key.map(|key| key.right)).filter(|_| is_inner)
                };
                let sides: [(_, Option<Vec<_>>); 2] = [
                    (left, columns.iter().map(in_left).collect()),
                    (right, columns.iter().map(in_right).collect()),
                ];
                sides.into_iter().find_map(|(side, columns)| self.values_of(side, &columns?))
            }
            // Other combinations would be the values of hidden rows, and be looked up in what can fail.
            Plan::Union(branches) if plan.as_barrier().is_none() => {
                let branches = branches.iter().map(|branch| self.values_of(branch, columns));
                branches.collect::<Option<_>>().map(Plan::Union)
            }
            _ => None,
        };
        beneath.or_else(|| match is_unique(plan, columns, &self.catalog) {
            true => Some(plan.clone().select(columns.iter().copied())),
            false => self.materialized_aggregate(plan, columns, &[]),
        })
    }
}

impl Limit {
    /// Turns a bound that `tests` put on the rows' numbers, which are in `column`, into a limit.
    fn stop_at_bound(&mut self, tests: &[Expr], column: usize) {
        if self.numbering.is_some()
            && self.count.is_none()
            && self.offset.is_none()
            && let Some((most, _)) = bounds(tests, column).and_then(|bounds| bounds.most)
        {
            let is_negative = most.clone().compare(Comparison::Lt, Expr::literal(0_i64));
            self.count = Some(Expr::when(is_negative, Expr::literal(0_i64), most));
            self.with_ties = self.numbering != Some(Numbering::RowNumber);
        }
    }

    /// How many keys of `wanted` the rows of one partition meet. Their numbers are in column `width`.
    fn meets(&self, wanted: &[SortKey], width: usize, varies: impl Fn(usize) -> bool) -> usize {
        let is_fixed = &|column| column != width && !varies(column);
        let rows = Sorted { is_fixed, ..Sorted::by(&self.order) };
        match wanted.iter().position(|key| key.column == width) {
            Some(at) if !wanted[at].descending && rows.meets(&wanted[..at]) == at => {
                let is_total = self.numbering == Some(Numbering::RowNumber);
                if is_total { wanted.len() } else { at + 1 }
            }
            _ => rows.meets(wanted),
        }
    }
}

/// If `step` sorts for a limit, the same with the sort moved beneath the outer joins that give it no key. Those
/// drop no row and keep the order, so they need then look up partners only for the rows within the limit.
fn sorted_early(step: Step) -> Step {
    let Step::Sort(mut sort) = step else { return step };
    if let Step::Race(_) = sort.input {
        let Sort { input, limit, presorted } = *sort;
        let sort = |input| Step::Sort(Box::new(Sort { input, limit: limit.clone(), presorted }));
        return input.map_plans(|plan| sorted_early(sort(plan)));
    }
    let Some(order) = order_beneath(&sort.input, &sort.limit.order) else {
        return Step::Sort(sort);
    };
    let mut above = std::mem::replace(&mut sort.input, Step::Values(Vec::new()));
    let below = match &mut above {
        Step::Project { input, .. } => &mut **input,
        Step::Join(join) => &mut join.left,
        _ => unreachable!("a sort passes no other step"),
    };
    let input = std::mem::replace(below, Step::Values(Vec::new()));
    let sort = Sort { input, limit: Limit { order, ..sort.limit }, presorted: sort.presorted };
    *below = sorted_early(Step::Sort(Box::new(sort)));
    above
}

/// The same `order` for the first input of `step`, if sorting there would spare an outer join some rows.
fn order_beneath(step: &Step, order: &[SortKey]) -> Option<Vec<SortKey>> {
    match step {
        Step::Project { input, exprs } => {
            let carried =
                |key: &SortKey| Some(SortKey { column: exprs[key.column].as_column()?, ..*key });
            let order = order.iter().map(carried).collect::<Option<Vec<_>>>()?;
            order_beneath(input, &order).map(|_| order)
        }
        Step::Join(join)
            if join.kind == JoinKind::Left && !matches!(join.method, Method::Merge(..)) =>
        {
            order.iter().all(|key| key.column < join.left.width()).then(|| order.to_vec())
        }
        _ => None,
    }
}
