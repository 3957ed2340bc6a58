//! Rewrites an aggregate so that it reads stored groups.
//!
//! Only an aggregate of one table can be stored. One of a join is moved below the join where that is
//! possible (Yan and Larson's *eager aggregation*), which turns `stories LEFT JOIN votes GROUP BY
//! stories.id` into a join with one counted row for each story. Otherwise the join is stored first, if
//! each of its rows is one row of some table with what that refers to.
//!
//! Below a join, an aggregate meets rows that the join hides. If it fails there in a materialization, the
//! read only does without that. But an error of a read would tell of the row, so a read computes only what is
//! [leakproof](Aggregate::are_leakproof).

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Expr};
use weir_plan::{Column, Derivation, Group, Groups, JoinKey, JoinKind, Part, Plan, StoredJoin};
use weir_types::{Row, TableId, Value, fuel};

use super::split::{is_all_stored, or_of_no_rows};
use super::{Mapped, columns, is_storable, place};
use crate::limits::{
    MAX_JOINED_BRANCHES, MAX_JOINS_BELOW_AGGREGATE, MAX_PADDING_FUEL, MAX_STORED_NODES,
};
use crate::planner::Planner;
use crate::planner::block::{Block, members};
use crate::planner::facts::{
    as_equality, carry, equality, has_params, is_unique, nodes, renumbered,
};
use weir_plan::in_turn;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left,
    Right,
}

impl Planner<'_> {
    /// A plan for this aggregate that reads stored groups, if there is one.
    pub(in crate::planner) fn stored_aggregate(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let joins = input.operators().filter(|plan| matches!(plan, Plan::Join { .. })).count();
        let is_worthwhile = self.reads_views
            && self.uses_stored
            && joins <= MAX_JOINS_BELOW_AGGREGATE
            && !self.is_volatile(input);
        self.aggregates_left = self.aggregates_left.saturating_sub(1);
        if !is_worthwhile || self.aggregates_left == 0 || is_unique(input, group, &self.catalog) {
            return None;
        }
        if let Plan::Project { input, exprs } = input
            && let Some((group, aggregates)) = through(exprs, group, aggregates)
        {
            return self.stored_aggregate(input, &group, &aggregates);
        }
        if let Some(view) = input.as_barrier() {
            return self.stored_aggregate(view, group, aggregates).map(Plan::behind_barrier);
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
            return self.stored_groups(mapped, group, aggregates);
        }
        if let Some(disjoint) = self.disjoint_branches(input) {
            return self.stored_aggregate(&disjoint, group, aggregates);
        }
        if let Plan::Union(branches) = input {
            let stages = Stages::of(aggregates)?;
            let is_plain = aggregates.iter().flat_map(Aggregate::exprs).all(is_storable)
                && Aggregate::are_leakproof(aggregates);
            let partial = branches.iter().map(|branch| {
                if !(is_plain && is_unique(branch, group, &self.catalog)) {
                    return self.stored_aggregate(branch, group, &stages.partial);
                }
                // Each of its groups is one row, so it needs nothing stored.
                let values = stages.partial.iter().map(|of| of.of_copies(Expr::literal(1_i64)));
                let keys = columns(group.iter().copied()).into_iter().map(Some);
                Some(branch.clone().project(keys.chain(values).collect::<Option<_>>()?))
            });
            let (merge, finish) = stages.second(group.len());
            let all = Plan::Union(partial.collect::<Option<_>>()?);
            return Some(all.aggregate((0..group.len()).collect(), merge).project(finish));
        }
        if let Some(stored) = self.range_aggregate(input, group, aggregates) {
            return Some(stored);
        }
        let nested = nested_to_the_right(
            input,
            &aggregates.iter().flat_map(Aggregate::columns).collect_vec(),
        );
        if let Some(stored) =
            nested.and_then(|join| self.stored_aggregate(&join, group, aggregates))
        {
            return Some(stored);
        }
        let early = self.aggregate_early(input, group, aggregates);
        // A view with further aggregates may have had to store the join, which then has these too.
        let is_final = !self.is_query || early.as_ref().is_some_and(is_all_stored);
        let stored = early.clone().filter(|_| is_final).or_else(|| {
            let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
            let join = self.with_distinct_partner(input);
            let joins = self.stored_joins(join.as_ref().unwrap_or(input), &read.collect_vec());
            joins.into_iter().find_map(|mapped| self.stored_groups(mapped, group, aggregates))
        });
        let stored = stored.or(early);
        if stored.as_ref().is_some_and(is_all_stored) {
            return stored;
        }
        self.aggregate_both_sides(input, group, aggregates).filter(is_all_stored).or(stored)
    }

    /// A `UNION` of branches that each have no repeats, as a `UNION ALL` in which each lacks the rows of those before it.
    fn disjoint_branches(&self, union: &Plan) -> Option<Plan> {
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

    /// A semi or an anti `join`, with the stored distinct keys of its right side in place of that. A left
    /// row then refers to one row at most.
    fn with_distinct_partner(&mut self, join: &Plan) -> Option<Plan> {
        let Plan::Join { kind, left, right, on, residual: None } = join else { return None };
        (!kind.keeps_right() && !on.is_empty()).then_some(())?;
        let (mut on, mut by) = (on.clone(), Vec::new());
        on.iter_mut().for_each(|key| key.right = place(&mut by, key.right));
        Some(Plan::clone(left).join(*kind, self.stored_aggregate(right, &by, &[])?, on, None))
    }

    /// Each aggregate with `DISTINCT` on its own, and the other aggregates together, joined by their groups.
    fn by_class(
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
            let plan = self.stored_aggregate(input, group, &own)?;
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
    fn of_distinct(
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
            return self.stored_aggregate(&input, group, &plain.collect_vec());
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
                let passing = self.stored_aggregate(&passing, group, &plain)?;
                if group.is_empty() {
                    return Some(passing);
                }
                let on = all.iter().map(|&c| JoinKey { left: c, right: c, null_safe: true });
                let groups = self.stored_aggregate(&input, group, &[])?;
                let values = (2 * x..).zip(aggregates).map(|(at, of)| or_of_no_rows(at, of));
                let joined = groups.join(JoinKind::Left, passing, on.collect(), None);
                return Some(joined.project(columns(0..x).into_iter().chain(values).collect()));
            }
            let value = counted_value(first);
            let pairs =
                input.clone().project([columns(group.iter().copied()), vec![value]].concat());
            let pairs = self.stored_aggregate(&pairs, &(0..=x).collect_vec(), &[])?;
            if function.is_ordered() {
                let mut of_pairs = first.map_columns(|_| x);
                of_pairs.args[0] = Expr::Column(x);
                return computed_by_read(pairs, &all, vec![of_pairs; aggregates.len()]);
            }
            let of_pairs = Aggregate::new(function.clone(), columns([x]));
            self.stored_aggregate(&pairs, &all, &vec![of_pairs; aggregates.len()])
        })
    }

    /// An aggregate of one table's rows, read from stored groups.
    pub(super) fn stored_groups(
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
            return self.with_stored_extremes(mapped, group, aggregates);
        }
        let wanted = self.as_stored(aggregates, &mapped)?;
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
        let (id, places) = self.find_stored(source, fits).or_else(|| {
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
            Some((self.add_stored(groups)?, places))
        })?;
        let rows = self.stored_rows(id);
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
    fn with_stored_extremes(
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
        let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
        let mapped = self.stored_columns(mapped, &read.collect_vec())?;
        self.stored_groups(mapped, group, &aggregates)
    }

    /// `aggregates` of the `mapped` rows as ones of their table, if all are of a kind that can be stored.
    fn as_stored(&self, aggregates: &[Aggregate], mapped: &Mapped) -> Option<Vec<Aggregate>> {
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

    /// The columns of `mapped` that are `read`, from a stored join that has only a root.
    fn stored_columns(&mut self, mapped: Mapped, read: &[usize]) -> Option<Mapped> {
        let root = self.catalog.table(mapped.table)?;
        let mut kept = columns(self.catalog.primary_key(root).columns.iter().copied());
        let mut outputs = vec![Expr::NULL; mapped.columns.len()];
        for &column in read {
            outputs[column] = Expr::Column(place(&mut kept, mapped.columns[column].clone()));
        }
        let filter = in_turn(mapped.tests);
        kept.iter().chain(&filter).all(is_storable).then_some(())?;
        let part =
            Part { table: mapped.table, key: Vec::new(), null_safe: false, filter, columns: kept };
        let table =
            self.find_or_add_join(StoredJoin { parts: vec![part], computed: Vec::new() })?;
        Some(Mapped { table, tests: Vec::new(), columns: outputs })
    }

    /// A materialization with just the rows of `join`, if that joins the rows of one table to what they refer to.
    pub(in crate::planner) fn stored_whole(&mut self, join: &Plan) -> Option<Plan> {
        let all = (0..join.width()).collect_vec();
        let joined = self.stored_join(join, &all)?;
        let passing = self.stored_columns(joined, &all)?;
        Some(self.stored_rows(passing.table).project(passing.columns))
    }

    pub(in crate::planner) fn find_or_add_join(&mut self, join: StoredJoin) -> Option<TableId> {
        let found = self.find_join(join.parts[0].table, |known| *known == join);
        found.or_else(|| self.add_stored(Derivation::Join(join)))
    }

    /// An aggregate of a join, with one side of that aggregated first and stored.
    fn aggregate_early(
        &mut self,
        join: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let all = (0..group.len()).collect_vec();
        [Side::Right, Side::Left].into_iter().find_map(|side| {
            // First without storing anything, to see whether a second stage is needed.
            let unstored = &mut |input: &Plan, by: &[usize], of: &[Aggregate]| {
                Some(input.clone().aggregate(by.to_vec(), of.to_vec()))
            };
            let shape = aggregate_side(join, side, (group, aggregates), unstored);
            let is_final = !group.is_empty()
                && shape.is_some_and(|plan| is_unique(&plan, &all, &self.catalog));
            let stored = &mut |input: &Plan, by: &[usize], of: &[Aggregate]| {
                self.stored_aggregate(input, by, of)
            };
            if is_final {
                return aggregate_side(join, side, (group, aggregates), stored);
            }
            let stages = Stages::of(aggregates)?;
            let (merge, finish) = stages.second(group.len());
            let joined = aggregate_side(join, side, (group, &stages.partial), stored)?;
            let merged = self.mostly_stored(&joined, &all, &merge);
            Some(merged.unwrap_or_else(|| joined.aggregate(all.clone(), merge)).project(finish))
        })
    }

    /// The columns of `join` that are `read`, from a stored join, if it joins the rows of one table to
    /// what they refer to.
    pub(super) fn stored_join(&mut self, join: &Plan, read: &[usize]) -> Option<Mapped> {
        self.stored_joins(join, read).into_iter().next()
    }

    /// Likewise, from each stored join that will do.
    fn stored_joins(&mut self, join: &Plan, read: &[usize]) -> Vec<Mapped> {
        let Some((join, tests, columns)) = self.join_for(join, read) else { return Vec::new() };
        if self.is_query {
            return self.covering(&join, &tests, &columns);
        }
        Vec::from_iter(self.find_or_add_join(join).map(|table| Mapped { table, tests, columns }))
    }

    fn join_for(&self, join: &Plan, read: &[usize]) -> Option<(StoredJoin, Vec<Expr>, Vec<Expr>)> {
        let mut block = Block::of(join, &[], &[], &self.catalog).ok()??;
        block.keep_outputs(read);
        let sources = block
            .sources
            .iter()
            .map(|source| Mapped::of(&source.plan))
            .collect::<Option<Vec<_>>>()?;
        let mut roots =
            members(block.all()).filter(|&nth| block.sources[nth].kind == JoinKind::Inner);
        roots.find_map(|root| self.join_from(&block, &sources, root))
    }

    /// A stored join with this `root`, and the block's tests and outputs in terms of its rows.
    fn join_from(
        &self,
        block: &Block,
        sources: &[Mapped],
        root: usize,
    ) -> Option<(StoredJoin, Vec<Expr>, Vec<Expr>)> {
        let key_of = |nth: usize| {
            let table = self.catalog.table(sources[nth].table)?;
            let key = self.catalog.primary_key(table).columns.iter();
            key.map(|&c| Some(block.sources[nth].columns.start + sources[nth].place_of(c)?))
                .collect::<Option<Vec<_>>>()
        };
        let used = block.columns_named();
        // Which of the block's columns each stored one is. A partner's marker is none.
        let (mut layout, mut parts, mut tests) =
            (Vec::<Option<usize>>::new(), Vec::new(), Vec::new());
        let (root_key, mut left) = (key_of(root)?, block.all());
        while left != 0 {
            let at = |column: usize| {
                layout.iter().position(|known| {
                    known.is_some_and(|known| block.equals(column).contains(&known))
                })
            };
            let link = |nth: usize| Some((nth, links(block, nth, &key_of(nth)?, &at)?));
            let (nth, (key, null_safe)) = if parts.is_empty() {
                (root, Default::default())
            } else {
                members(left).find_map(link)?
            };
            let (source, mapped) = (&block.sources[nth], &sources[nth]);
            // A count that many rows refer to changes them all, with every write beneath it. That is risked
            // only for a read whose misses are very long, and only if the root tells which rows those are.
            let is_stored = self.catalog.table(mapped.table)?.derivation.is_some();
            let is_shared =
                nth != root && is_stored && !key.iter().copied().sorted().eq(0..root_key.len());
            let is_of_root = |&at: &usize| layout[at].is_some_and(|c| block.source_of(c) == root);
            if is_shared && !(self.may_fan_out() && key.iter().all(is_of_root)) {
                return None;
            }
            let marker = Expr::Column(layout.len());
            tests.extend(match source.kind {
                JoinKind::Inner | JoinKind::Semi if nth != root => Some(marker),
                JoinKind::Anti => Some(marker.is_null()),
                _ => None,
            });
            let mut own =
                if nth == root { root_key.iter().copied().map(Some).collect() } else { vec![None] };
            used.range(source.columns.clone())
                .for_each(|&column| _ = place(&mut own, Some(column)));
            let expr = |c: &Option<usize>| {
                c.map_or(Expr::TRUE, |c| mapped.columns[c - source.columns.start].clone())
            };
            let (columns, filter) =
                (own.iter().map(expr).collect_vec(), in_turn(mapped.tests.clone()));
            columns.iter().chain(&filter).all(is_storable).then_some(())?;
            parts.push(Part { table: mapped.table, key, null_safe, filter, columns });
            layout.extend(own);
            left &= !(1 << nth);
        }
        let placed = |expr: &Expr| renumbered(expr, |c| layout.iter().position(|&k| k == Some(c)));
        for class in &block.classes {
            let first = Expr::Column(class.columns[0]);
            for other in
                columns(class.columns[1..].iter().copied()).into_iter().chain(class.value.clone())
            {
                tests.push(placed(&equality(first.clone(), other, class.null_safe))?);
            }
        }
        for test in block.tests.iter().filter(|test| test.owner.is_none()) {
            tests.push(placed(&test.expr)?);
        }
        let outputs = block.outputs.iter().map(placed).collect::<Option<_>>()?;
        Some((StoredJoin { parts, computed: Vec::new() }, tests, outputs))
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

/// Where the primary `key` of source `nth` is found among the columns that `at` places, and whether NULL
/// matches there. If the source is not inner, it must be joined on nothing else.
pub(super) fn links(
    block: &Block,
    nth: usize,
    key: &[usize],
    at: &impl Fn(usize) -> Option<usize>,
) -> Option<(Vec<usize>, bool)> {
    let link = |&column: &usize| match block.sources[nth].kind {
        JoinKind::Inner => {
            Some((block.equals(column).find_map(at)?, block.class_of(column)?.null_safe))
        }
        _ => block.conditions(nth).find_map(|test| {
            let (a, b, null_safe) = as_equality(&test.expr)?;
            let other =
                [(a, b), (b, a)].into_iter().find(|(own, _)| own.as_column() == Some(column))?.1;
            Some((block.equals(other.as_column()?).find_map(at)?, null_safe))
        }),
    };
    let (places, null_safe): (Vec<_>, Vec<_>) = key.iter().map(link).collect::<Option<_>>()?;
    let is_exact = block.sources[nth].kind == JoinKind::Inner
        || block.conditions(nth).count() == key.len() && null_safe.iter().all_equal();
    is_exact.then(|| (places, null_safe.contains(&true)))
}

/// An aggregate that is left to the read, if that is safe below a join which hides some of its `rows`.
fn computed_by_read(rows: Plan, group: &[usize], aggregates: Vec<Aggregate>) -> Option<Plan> {
    Aggregate::are_leakproof(&aggregates).then(|| rows.aggregate(group.to_vec(), aggregates))
}

fn is_distinct(aggregate: &Aggregate) -> bool {
    aggregate.distinct && !aggregate.is_linear() && !Groups::is_extreme(aggregate)
}

/// The argument of `aggregate`, or NULL for a row that its filter drops.
fn counted_value(aggregate: &Aggregate) -> Expr {
    let value = aggregate.args[0].clone();
    aggregate.filter.iter().fold(value, |value, test| Expr::when(test.clone(), value, Expr::NULL))
}

/// The aggregates of one class can be stored together.
fn class_of(aggregate: &Aggregate) -> Option<&Aggregate> {
    is_distinct(aggregate).then_some(aggregate)
}

/// `(a LEFT JOIN b) LEFT JOIN c` as `a LEFT JOIN (b LEFT JOIN c)`, if `c` is joined to `b` alone and the
/// columns that are `read` are not of `a`. Aggregates of those can then be moved below the join with `a`.
fn nested_to_the_right(join: &Plan, read: &[usize]) -> Option<Plan> {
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

/// An aggregate of a projection as one of its input, if it is grouped by plain columns of that.
pub(super) fn through(
    exprs: &[Expr],
    group: &[usize],
    aggregates: &[Aggregate],
) -> Option<(Vec<usize>, Vec<Aggregate>)> {
    let group = group.iter().map(|&column| exprs[column].as_column()).collect::<Option<_>>()?;
    let may_move = |expr: &Expr| !expr.is_volatile() && nodes(expr) <= MAX_STORED_NODES;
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

/// `plan` without the outer joins that give none of the columns `read`, and so at most repeat rows.
/// `may_go` is asked of each, with its right side and the columns on which that is joined.
pub(in crate::planner) fn without_padding(
    plan: &Plan,
    read: &[usize],
    may_go: &dyn Fn(&Plan, &[usize]) -> bool,
) -> Plan {
    let also = |exprs: Vec<&Expr>| {
        read.iter().copied().chain(exprs.into_iter().flat_map(Expr::columns)).collect_vec()
    };
    match plan {
        Plan::Project { input, exprs } => {
            let exprs = exprs
                .iter()
                .enumerate()
                .map(|(c, expr)| if read.contains(&c) { expr.clone() } else { Expr::NULL });
            let exprs = exprs.collect_vec();
            without_padding(input, &exprs.iter().flat_map(Expr::columns).collect_vec(), may_go)
                .project(exprs)
        }
        Plan::Filter { input, predicate } => {
            without_padding(input, &also(vec![predicate]), may_go).filter(predicate.clone())
        }
        Plan::Join { kind: JoinKind::Left, left, right, on, .. }
            if read.iter().all(|&c| c < left.width())
                && may_go(right, &on.iter().map(|key| key.right).collect_vec()) =>
        {
            let exprs = [columns(0..left.width()), vec![Expr::NULL; right.width()]].concat();
            without_padding(left, read, may_go).project(exprs)
        }
        Plan::Join { kind, left, right, on, residual } => {
            let mut read = also(residual.iter().collect());
            read.retain(|&column| column < left.width());
            read.extend(on.iter().map(|key| key.left));
            without_padding(left, &read, may_go).join(
                *kind,
                Plan::clone(right),
                on.clone(),
                residual.clone(),
            )
        }
        _ if let Some(view) = plan.as_barrier() => {
            without_padding(view, read, may_go).behind_barrier()
        }
        _ => plan.clone(),
    }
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

/// `value`, or for an unmatched left row, what `aggregate` would have made of one row of NULLs. The `marker` is
/// NULL in just those rows.
pub(super) fn or_over_padding(
    value: Expr,
    aggregate: &Aggregate,
    width: usize,
    marker: Option<Expr>,
) -> Option<Expr> {
    Some(match (over_nulls(aggregate, width)?, &aggregate.function) {
        (Value::Null, _) => value,
        (count, AggregateFunction::Count) => Expr::Coalesce(vec![value, Expr::Literal(count)]),
        (other, _) => Expr::when(marker?.is_null(), Expr::Literal(other), value),
    })
}

/// What `aggregate` makes of one row of `width` NULLs, unless that depends on the time or a parameter,
/// or is costly.
pub(super) fn over_nulls(aggregate: &Aggregate, width: usize) -> Option<Value> {
    let mut aggregates = [aggregate.clone()];
    for expr in aggregates[0].exprs_mut() {
        expr.visit_mut(&mut |node| {
            if matches!(node, Expr::Compare(..)) && node.propagates_null(&|_| true) {
                *node = Expr::NULL;
            }
        });
        (!has_params(expr)).then_some(())?;
    }
    let mut group = Group::new(Row::default(), &aggregates);
    // A reader may have written the aggregate, and planning can be neither cancelled nor refused memory.
    let values = fuel::attempt(MAX_PADDING_FUEL, || {
        group.update(&[], &aggregates, &vec![Value::Null; width], 1)?;
        group.finish(&aggregates)
    });
    Some(values?.ok()?[0].clone())
}
