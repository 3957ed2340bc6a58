//! Rewrites an aggregate so that it reads materialized groups.
//!
//! Only an aggregate of one table can be materialized. One of a join is [moved below](super::eager) the join where that is
//! possible, and otherwise the [join](super::joins) is materialized first.
//!
//! Below a join, an aggregate meets rows that the join hides. If it fails there in a materialization, the
//! read only does without that. But an error of a read would tell of the row, so a read computes only what is
//! [leakproof](Aggregate::are_leakproof).

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Expr};
use weir_plan::{Column, Derivation, Groups, JoinKind, Plan, in_turn};

use super::distinct::{class_of, is_distinct};
use super::eager::{Stages, nested_to_the_right};
use super::split::{is_all_materialized, or_of_no_rows};
use super::{Mapped, columns, is_storable, place};
use crate::limits::{MAX_JOINS_BELOW_AGGREGATE, MAX_MATERIALIZED_NODES};
use crate::planner::Planner;
use crate::planner::facts::{carry, is_unique, nodes};

impl Planner<'_> {
    /// A plan for this aggregate that reads materialized groups, if there is one.
    pub(in crate::planner) fn materialized_aggregate(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let joins = input.operators().filter(|plan| matches!(plan, Plan::Join { .. })).count();
        let is_worthwhile = self.reads_views
            && self.uses_materialized
            && joins <= MAX_JOINS_BELOW_AGGREGATE
            && !self.is_volatile(input);
        self.aggregates_left = self.aggregates_left.saturating_sub(1);
        if !is_worthwhile || self.aggregates_left == 0 || is_unique(input, group, &self.catalog) {
            return None;
        }
        if let Plan::Project { input, exprs } = input
            && let Some((group, aggregates)) = through(exprs, group, aggregates)
        {
            return self.materialized_aggregate(input, &group, &aggregates);
        }
        if let Some(view) = input.as_barrier() {
            return self.materialized_aggregate(view, group, aggregates).map(Plan::behind_barrier);
        }
        if aggregates.iter().any(is_distinct)
            && aggregates.iter().map(class_of).unique().count() > 1
        {
            return self.by_class(input, group, aggregates);
        }
        if aggregates.iter().any(is_distinct) {
            return self.of_distinct(input, group, aggregates);
        }
        if let Some(mapped) = Mapped::of(input) {
            return self.materialized_groups(mapped, group, aggregates);
        }
        if let Some(disjoint) = self.disjoint_branches(input) {
            return self.materialized_aggregate(&disjoint, group, aggregates);
        }
        if let Some(branches) = branches_of(input) {
            let stages = Stages::of(aggregates)?;
            let is_plain = aggregates.iter().flat_map(Aggregate::exprs).all(is_storable)
                && Aggregate::are_leakproof(aggregates);
            let partial = branches.iter().map(|branch| {
                if !(is_plain && is_unique(branch, group, &self.catalog)) {
                    return self.materialized_aggregate(branch, group, &stages.partial);
                }
                // Each of its groups is one row, so it needs nothing materialized.
                let values = stages.partial.iter().map(|of| of.of_copies(Expr::literal(1_i64)));
                let keys = columns(group.iter().copied()).into_iter().map(Some);
                Some(branch.clone().project(keys.chain(values).collect::<Option<_>>()?))
            });
            let (merge, finish) = stages.second(group.len());
            let all = Plan::Union(partial.collect::<Option<_>>()?);
            return Some(all.aggregate((0..group.len()).collect(), merge).project(finish));
        }
        if let Some(materialized) = self.range_aggregate(input, group, aggregates) {
            return Some(materialized);
        }
        let nested = nested_to_the_right(
            input,
            &aggregates.iter().flat_map(Aggregate::columns).collect_vec(),
        );
        if let Some(materialized) =
            nested.and_then(|join| self.materialized_aggregate(&join, group, aggregates))
        {
            return Some(materialized);
        }
        let early = self.aggregate_early(input, group, aggregates);
        // A view with further aggregates may have had to store the join, which then has these too.
        let is_final = !self.is_query || early.as_ref().is_some_and(is_all_materialized);
        let materialized = early.clone().filter(|_| is_final).or_else(|| {
            let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
            let join = self.with_distinct_partner(input);
            let joins =
                self.materialized_joins(join.as_ref().unwrap_or(input), &read.collect_vec());
            joins.into_iter().find_map(|mapped| self.materialized_groups(mapped, group, aggregates))
        });
        let materialized = materialized.or(early);
        if materialized.as_ref().is_some_and(is_all_materialized) {
            return materialized;
        }
        self.aggregate_both_sides(input, group, aggregates)
            .filter(is_all_materialized)
            .or(materialized)
    }

    /// A semi or an anti `join`, with the materialized distinct keys of its right side in place of that. A left
    /// row then refers to one row at most.
    fn with_distinct_partner(&mut self, join: &Plan) -> Option<Plan> {
        let Plan::Join { kind, left, right, on, residual: None } = join else { return None };
        (!kind.keeps_right() && !on.is_empty()).then_some(())?;
        let (mut on, mut by) = (on.clone(), Vec::new());
        on.iter_mut().for_each(|key| key.right = place(&mut by, key.right));
        Some(Plan::clone(left).join(*kind, self.materialized_aggregate(right, &by, &[])?, on, None))
    }

    /// An aggregate of one table's rows, read from materialized groups.
    pub(super) fn materialized_groups(
        &mut self,
        mapped: Mapped,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        // A materialization is found by its first column, which had best be one of its source's.
        let keys = group.iter().map(|&column| mapped.columns[column].clone()).collect_vec();
        // Constants come last, since an extreme is looked up by the columns that the key starts with.
        let mut key = keys.iter().unique().cloned().sorted_by_key(Expr::is_constant).collect_vec();
        if let Some(at) = key.iter().position(|expr| expr.as_column().is_some()) {
            key[..=at].rotate_right(1);
        }
        key.extend(group.is_empty().then(|| Expr::literal(0_i64)));
        let is_plain = key.iter().all(|expr| expr.as_column().is_some() || expr.is_constant());
        // The next `min` or `max` of a group is found by an index, so its key and its value must be in columns.
        let is_indexable = |aggregate: &Aggregate| {
            let value = mapped.compose(&counted_value(aggregate));
            is_plain && value.is_some_and(|value| value.as_column().is_some())
        };
        if !aggregates.iter().filter(|of| Groups::is_extreme(of)).all(is_indexable) {
            return self.with_materialized_extremes(mapped, group, aggregates);
        }
        let wanted = self.as_materialized(aggregates, &mapped)?;
        if !wanted.iter().flat_map(Aggregate::exprs).all(is_storable) {
            return self.by_windows(&mapped, &keys, wanted);
        }
        // A test of the time is left to the reader, if a group passes or fails as a whole.
        let (mut tests, timed): (Vec<_>, Vec<_>) = mapped.tests.into_iter().partition(is_storable);
        let of_source = &self.catalog.table(mapped.table)?.columns;
        timed.iter().all(|test| treats_equals_alike(test, of_source)).then_some(())?;
        let (timed, stuck) =
            carry(timed, |column| keys.iter().position(|key| key.as_column() == Some(column)));
        // The others may be a window. The next `min` or `max` is a read, so looking for one whenever a row left
        // would conflict with the group's writers.
        let window = match &stuck[..] {
            [] => None,
            tests if !wanted.iter().any(Groups::is_extreme) => Some(self.as_window(tests)?),
            _ => return None,
        };
        if !key.iter().all(is_storable) || group.is_empty() && !timed.is_empty() {
            return None;
        }
        tests.dedup();
        let (source, filter) = (mapped.table, in_turn(tests));
        let fits = |derivation: &Derivation| {
            let Derivation::Groups(groups) = derivation else { return None };
            let has_key =
                groups.key.len() == key.len() && key.iter().all(|expr| groups.key.contains(expr));
            let of_keys = keys.iter().map(|expr| groups.key.iter().position(|known| known == expr));
            let of_values = wanted
                .iter()
                .map(|a| Some(key.len() + groups.aggregates.iter().position(|b| a == b)?));
            of_keys.chain(of_values).collect::<Option<Vec<_>>>().filter(|_| {
                has_key && super::is_same_filter(&groups.filter, &filter) && groups.window == window
            })
        };
        let (id, places) = self.find_materialized(source, fits).or_else(|| {
            let siblings = self.advisor.as_ref()?.siblings.iter().filter(|other| {
                (other.source, &other.filter, &other.window, &other.key)
                    == (source, &filter, &window, &key)
            });
            let theirs = siblings.flat_map(|other| &other.aggregates);
            let aggregates = wanted.iter().chain(theirs).unique().cloned().collect();
            let groups = Derivation::Groups(Groups {
                source,
                filter: filter.clone(),
                window: window.clone(),
                key: key.clone(),
                aggregates,
            });
            let places = fits(&groups)?;
            Some((self.add_materialized(groups)?, places))
        })?;
        let rows = self.materialized_rows(id);
        if !group.is_empty() {
            return Some(timed.into_iter().fold(rows.select(places), Plan::filter));
        }
        // The only group has no row while it is empty.
        let only = rows.filter(Expr::Column(0).equals(key[0].clone()));
        let values =
            places.into_iter().zip(aggregates).map(|(at, of)| or_of_no_rows(at, of)).collect();
        Some(Plan::unit().join(JoinKind::Left, only, Vec::new(), None).project(values))
    }

    /// Likewise, over a materialization that has the groups' key, and the value of each extreme, as columns.
    fn with_materialized_extremes(
        &mut self,
        mut mapped: Mapped,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let mut aggregates = aggregates.to_vec();
        for extreme in aggregates.iter_mut().filter(|of| Groups::is_extreme(of)) {
            let value = mapped.compose(&counted_value(extreme))?;
            let column = place(&mut mapped.columns, value);
            *extreme = Aggregate::new(extreme.function.clone(), columns([column]));
        }
        // Its index is on disk, where the length of a text takes less room than the text.
        for other in aggregates.iter_mut().filter(|of| of.filter.is_none()) {
            for arg in other.args.iter_mut().filter(|arg| arg.as_column().is_none()) {
                let value = mapped.compose(arg)?;
                let held = mapped.columns.iter().position(|known| *known == value);
                held.inspect(|&column| *arg = Expr::Column(column));
            }
        }
        let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
        let mapped = self.materialized_columns(mapped, &read.collect_vec())?;
        self.materialized_groups(mapped, group, &aggregates)
    }

    /// `aggregates` of the `mapped` rows as ones of their table, if all are of a kind that can be materialized.
    fn as_materialized(&self, aggregates: &[Aggregate], mapped: &Mapped) -> Option<Vec<Aggregate>> {
        let mut wanted = aggregates.to_vec();
        for aggregate in &mut wanted {
            aggregate
                .exprs_mut()
                .try_for_each(|expr| mapped.compose(expr).map(|new| *expr = new))?;
            (aggregate.order, aggregate.distinct) =
                (Vec::new(), aggregate.distinct && !aggregate.is_linear());
            // A column of a primary key is never NULL, so its count can share a table with `count(*)`.
            if let (AggregateFunction::Count, [Expr::Column(column)]) =
                (&aggregate.function, &aggregate.args[..])
                && let Some(source) = self.catalog.table(mapped.table)
                && source.derivation.is_none()
                && self.catalog.primary_key(source).columns.contains(column)
            {
                aggregate.args.clear();
            }
            if Groups::is_extreme(aggregate) {
                // The next one is a read, so a move of the window that needed it would conflict with writers.
                (!self.catalog.is_windowed(mapped.table)).then_some(())?;
                aggregate.distinct = false;
            } else if !aggregate.is_linear() {
                return None;
            }
        }
        Some(wanted)
    }
}

/// The branches of a union, each with the filters and projections that are above the union in `plan`.
fn branches_of(plan: &Plan) -> Option<Vec<Plan>> {
    let each = |input: &Plan, above: &dyn Fn(Plan) -> Plan| {
        Some(branches_of(input)?.into_iter().map(above).collect())
    };
    match plan {
        Plan::Union(branches) if plan.as_barrier().is_none() => Some(branches.clone()),
        Plan::Project { input, exprs } => each(input, &|it| it.project(exprs.clone())),
        Plan::Filter { input, predicate } => each(input, &|it| it.filter(predicate.clone())),
        _ => None,
    }
}

/// Whether `test` is sure to say the same of values that are equal but not identical, as `'1 mon'` and
/// `'30 days'` are.
fn treats_equals_alike(test: &Expr, columns: &[Column]) -> bool {
    let is_bare = |side: &Expr| side.as_column().is_some() || side.columns().is_empty();
    test.conjuncts().into_iter().all(|test| {
        matches!(test, Expr::Compare(_, a, b) if is_bare(a) && is_bare(b))
            || test.columns().into_iter().all(|column| !columns[column].ty.has_spellings())
    })
}

/// The argument of `aggregate`, or NULL for a row that its filter drops.
pub(super) fn counted_value(aggregate: &Aggregate) -> Expr {
    let value = aggregate.args[0].clone();
    aggregate.filter.iter().fold(value, |value, test| Expr::when(test.clone(), value, Expr::NULL))
}

/// An aggregate of a projection as one of its input, if it is grouped by plain columns of that.
pub(super) fn through(
    exprs: &[Expr],
    group: &[usize],
    aggregates: &[Aggregate],
) -> Option<(Vec<usize>, Vec<Aggregate>)> {
    let group = group.iter().map(|&column| exprs[column].as_column()).collect::<Option<_>>()?;
    let may_move = |expr: &Expr| !expr.is_volatile() && nodes(expr) <= MAX_MATERIALIZED_NODES;
    let read = aggregates.iter().flat_map(Aggregate::columns);
    read.map(|column| &exprs[column]).all(may_move).then_some(())?;
    let mut aggregates = aggregates.to_vec();
    for aggregate in &mut aggregates {
        (!aggregate.function.is_ordered()).then(|| aggregate.order.clear())?;
        aggregate.exprs_mut().for_each(|expr| *expr = expr.substitute(exprs));
    }
    let have_moved = aggregates.iter().flat_map(Aggregate::exprs).all(may_move);
    have_moved.then_some((group, aggregates))
}
