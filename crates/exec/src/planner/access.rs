//! Chooses the index by which to read a table, and what to leave to the store.
//!
//! Guesses cannot tell `org_id = $1` from `assignee_id = $2`. So indexes that are keyed or bounded by different columns are all used, in a
//! [race](crate::step::Race).

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use weir_expr::{Expr, SortKey};
use weir_plan::{Derivation, Index, Route, RowOrder, Sieve, StoredJoin, Table};
use weir_types::{Error, Result, SqlState, TableId, Type, Value, fuel};

use super::estimate::{
    CATEGORY_ROWS, FILTER_SHARE, FLAG_ROWS, KEY_ROWS, LOOKED_UP_ROW_COST, MATERIALIZED_SHARE,
    MERGED_ROW_COST, PART_OF_KEY_ROWS, Planned, RANGE_ROWS, TABLE_ROWS, Want, effort,
};
use super::facts::{Pin, as_bound, as_pin, bounds, edge_among_ties};
use super::order::Sorted;
use super::{Constant, Planner, can_send, sorted};
use crate::limits::{
    FIRST_ROWS, MAX_HEAD_ROWS, MAX_ORDER_COLUMNS, PLANNED_OPERATOR_FUEL, SPARE_ROWS,
};
use crate::step::{Access, Bounds, Edges, Limit, Pushdown, Scan, Step, Turn};

/// What the rows of a source must pass.
#[derive(Clone, Default)]
pub(super) struct Tests {
    pub leakproof: Vec<Expr>,
    /// These are tried after those.
    pub risky: Vec<Expr>,
    /// Comparisons that can fail, and that a join will make. They only bound a scan.
    pub bounding: Vec<Expr>,
}

/// What is asked of a table.
struct Request<'r> {
    table: &'r Table,
    tests: &'r [Expr],
    bounding: &'r [Expr],
    /// One for each pinned column, with the rows that it leaves. The fewest come first.
    pins: Vec<(Pin, f64)>,
    want: &'r Want,
    /// The columns that it needs, for its tests too.
    read: BTreeSet<usize>,
}

/// What an index can do for a [`Request`].
struct Fit {
    index: Arc<Index>,
    /// How many of its columns are pinned, and what is known of the next.
    key: usize,
    bounds: Option<Bounds>,
    /// That column, if its bounds have an edge.
    ranged: Option<usize>,
    ties: [Vec<(Expr, bool)>; 2],
    /// How many keys of the wanted order it gives, if it is read in this direction.
    ordered: usize,
    reverse: bool,
    turns: Vec<Turn>,
    is_single: bool,
    /// Whether it is taken to find one row. Under a key that is yet to be verified, no answer rests on that.
    seems_single: bool,
    /// Whether it holds all the columns that are read.
    covers: bool,
    cost: f64,
}

impl Planner<'_> {
    /// The rows of a table that pass some tests. They have at least the columns that are `used`, and it says which.
    pub(super) fn access(
        &mut self,
        id: TableId,
        Tests { leakproof: mut tests, risky, bounding }: Tests,
        used: BTreeSet<usize>,
        want: &Want,
    ) -> Result<(Planned, Vec<usize>)> {
        self.count_try(tests.len())?;
        fuel::foresee(PLANNED_OPERATOR_FUEL)?;
        let table = self.table(id)?.clone();
        // No index is made for a view's constant pattern.
        if self.advisor.is_none() || self.is_query {
            tests.extend(
                risky.iter().flat_map(|test| super::prefix::bounds_of_prefix(test, &table)),
            );
        }
        let pins = self.pins(&table, &tests);
        let read = tests.iter().chain(&risky).flat_map(Expr::columns).chain(used.iter().copied());
        let request = Request {
            table: &table,
            tests: &tests,
            bounding: &bounding,
            pins,
            want,
            read: read.collect(),
        };
        let (fit, rows) = self.best_fit(&request)?;
        let rows = rows * if risky.is_empty() { 1.0 } else { FILTER_SHARE };
        let Fit { cost, ordered, is_single, .. } = fit;
        let mut rivals = self.rival_fits(&request, &fit);
        rivals.retain(|_| !risky.iter().any(Expr::is_volatile));
        // A range between two edges is mostly narrow, so it has the first turn against a walk of everything.
        let is_between =
            |fit: &Fit| fit.bounds.iter().any(|it| it.least.is_some() && it.most.is_some());
        let first =
            rivals.iter().position(is_between).filter(|_| fit.key == 0 && fit.ranged.is_none());
        let (step, columns) = self.step_for((&request, &risky), fit, used.clone());
        let planned = Planned { step, rows, cost, startup: 1.0, ordered, is_single };
        if rivals.is_empty() {
            return Ok((planned, columns));
        }
        // Each index may leave other columns to be tested.
        let only_used = |(step, columns): (Step, Vec<usize>)| {
            let place = |column| Expr::Column(columns.partition_point(|known| known < column));
            step.project(columns.len(), used.iter().map(place).collect())
        };
        let placed = |key: &SortKey| SortKey { column: used.range(..key.column).count(), ..*key };
        let order = want.order[..ordered].iter().map(placed).collect_vec();
        let rival = |fit: Fit| {
            let (ordered, by) = (fit.ordered, Limit { order: order.clone(), ..Limit::default() });
            let step = only_used(self.step_for((&request, &risky), fit, used.clone()));
            sorted(Planned { ordered, ..Planned::leaf(step, rows) }, by).step
        };
        let rivals = rivals.into_iter().map(rival).collect();
        let race = |step: Box<Step>| {
            let mut plans = [vec![only_used((*step, columns))], rivals].concat();
            plans.swap(0, first.map_or(0, |at| at + 1));
            Step::race(plans)
        };
        Ok((planned.wrap(race), Vec::from_iter(used)))
    }

    /// The other indexes whose keys or ranges may have far fewer rows than that of the `best`.
    fn rival_fits(&self, request: &Request, best: &Fit) -> Vec<Fit> {
        let is_open = self.advisor.is_none() && request.table.derivation.is_none();
        if !is_open || best.seems_single || request.tests.len() <= best.key {
            return Vec::new();
        }
        // A walk of a whole index only hopes to end soon, so anything that narrows the rows may beat it.
        let most_rows = if best.key == 0 { TABLE_ROWS } else { CATEGORY_ROWS };
        // A range of all shards is not tried for each row of a join, or in a view, whose answer would depend on it.
        let may_scatter = self.is_run_once() && self.is_ad_hoc();
        let narrowing = |fit: &Fit| {
            let is_selective = |column: &usize| {
                request.pins.iter().any(|(pin, rows)| pin.column == *column && *rows < most_rows)
            };
            let key = fit.index.columns[..fit.key].iter().copied().filter(is_selective);
            let others = fit.index.sieve().into_iter().flat_map(Sieve::columns).chain(fit.ranged);
            BTreeSet::from_iter(key.chain(others.filter(|_| fit.key > 0 || may_scatter)))
        };
        let indexes = self.catalog.indexes_of(request.table.id).iter();
        let fits = indexes.filter(|it| self.has_rows(it, request)).map(|it| self.fit(request, it));
        let (mut known, mut rivals) = (vec![narrowing(best)], Vec::new());
        for fit in fits.sorted_by_key(|fit| Reverse((fit.key, fit.ordered, fit.covers))) {
            let columns = narrowing(&fit);
            if !known.iter().any(|known| columns.is_subset(known)) {
                known.push(columns);
                rivals.push(fit);
            }
        }
        rivals
    }

    /// The step that reads by `fit`, and applies the request's tests and then some `risky` ones. Also gives its columns.
    fn step_for(
        &self,
        (request, risky): (&Request, &[Expr]),
        fit: Fit,
        mut used: BTreeSet<usize>,
    ) -> (Step, Vec<usize>) {
        let (Request { table, want, .. }, id) = (request, request.table.id);
        let mut tests = request.tests.to_vec();
        let key = fit.index.columns[..fit.key].iter().filter_map(|&column| request.pin(column));
        let key = key.cloned().collect_vec();
        let is_in_key = |pin: Pin| {
            key.iter().any(|k| {
                (k.column, &k.value, k.null_safe) == (pin.column, &pin.value, pin.null_safe)
            })
        };
        tests.retain(|test| !as_pin(test).is_some_and(is_in_key));
        tests.extend_from_slice(risky);
        let mut tests = super::long_lists::halved(tests);
        let key = key.into_iter().map(|pin| (pin.value, pin.null_safe)).collect();
        let is_virtual = self.catalog.is_virtual(id);
        let access = Access { table: id, index: fit.index.id, is_virtual, key };

        // A view's lists are read whole rather than reduced, because then they can be cached.
        let is_reduced = want.is_reduced
            && (self.is_query || !self.reads_views)
            && self.is_pristine(id)
            && !fit.seems_single;
        // A materialization has pages only for reads of all its rows, which do not see a transaction's writes.
        let has_pages = !is_virtual
            || fit.key == 0
                && want.rows.is_none()
                && fit.bounds.is_none()
                && self.scope.is_none_or(|scope| !scope.has_written_beneath(id));
        // The store finds its range from the tests that it is sent.
        let is_bounded_apart =
            |column| request.bounding.iter().any(|it| it.columns().contains(&column));
        let is_pushed = has_pages
            && fit.covers
            && fit.ordered == 0
            && (fit.key == 0 || is_reduced)
            && !fit.ranged.is_some_and(is_bounded_apart);
        let sent =
            tests.iter().take_while(|test| is_pushed && self.is_pristine(id) && can_send(test));
        let left = tests.split_off(sent.count());
        used.extend(left.iter().flat_map(Expr::columns));
        let columns = Vec::from_iter(used);
        let step = if is_pushed {
            let project = columns.iter().copied().map(Expr::Column).collect();
            let edges = fit.bounds.map(|bounds| {
                let columns = RowOrder::of(&fit.index, &self.catalog).columns.split_off(fit.key);
                Edges { columns, bounds, ties: fit.ties }
            });
            Step::Pushdown(Box::new(Pushdown { access, tests, project, first: None, edges }))
        } else {
            let first_rows = match want.rows.map(|rows| rows as usize) {
                _ if fit.is_single => 1,
                Some(rows) => MAX_HEAD_ROWS.min(rows.saturating_add(SPARE_ROWS.min(rows))).max(1),
                None => FIRST_ROWS,
            };
            let (order, columns) = (RowOrder::of(&fit.index, &self.catalog), columns.clone());
            let is_computed_whole = want.rows.is_some() && self.is_computed_whole(&fit, &order);
            let (reverse, bounds, ties) = (fit.reverse, fit.bounds, fit.ties);
            Step::Scan(Box::new(Scan {
                access,
                order,
                reverse,
                turns: fit.turns,
                bounds,
                ties,
                columns,
                first_rows,
                is_single: fit.is_single,
                is_limited: want.rows.is_some() && !fit.is_single,
                is_computed_whole,
                is_too_narrow: false,
            }))
        };
        let placed =
            |test: &Expr| test.map_columns(|c| columns.partition_point(|&known| known < c));
        let step = match step {
            Step::Scan(scan) if !fit.covers => {
                self.through_primary_key(*scan, left, (table, &fit.index))
            }
            step => step.filter(left.iter().map(placed).collect()),
        };
        (step, columns)
    }

    /// See [`Scan::is_computed_whole`]. The index of `fit` has this `order`.
    fn is_computed_whole(&self, fit: &Fit, order: &RowOrder) -> bool {
        let can_walk = |next: &SortKey| {
            let route = Route::new(&self.catalog, fit.index.table, &fit.index.columns[..fit.key]);
            route.walk(*next, &self.catalog).is_some()
        };
        self.advisor.is_none()
            && fit.ordered > 0
            && !self.catalog.is_on_disk(&fit.index)
            && order.columns.get(fit.key).is_some_and(|next| !can_walk(next))
    }

    /// A pin for each column that `tests` give a value, with the rows that it leaves. The fewest come first.
    fn pins(&self, table: &Table, tests: &[Expr]) -> Vec<(Pin, f64)> {
        let sample = self.samples.and_then(|samples| samples.get(&table.id));
        let rows_with = |pin: &Pin| match table.columns[pin.column].ty {
            Type::Bool if self.is_query => FLAG_ROWS,
            _ if self.distrusted.contains(&(table.id, pin.column)) => FLAG_ROWS,
            _ if sample.is_some_and(|it| it.has_few_values(pin.column, KEY_ROWS)) => RANGE_ROWS,
            _ => self.rows_with(&pin.value),
        };
        let pins = tests.iter().filter_map(as_pin).map(|pin| (rows_with(&pin), pin));
        let mut pins = pins.collect_vec();
        // A part of a key leads to a short list if the table is laid out by it, or has another part too. A rival may hope so.
        let first = self.catalog.primary_key(table).columns[0];
        let parts = pins.iter_mut().filter(|(rows, _)| *rows == PART_OF_KEY_ROWS).collect_vec();
        let is_short = parts.len() > 1 || parts.iter().any(|(_, pin)| pin.column == first);
        if is_short || !self.distrusted.is_empty() {
            parts.into_iter().for_each(|(rows, _)| *rows = KEY_ROWS);
        }
        let pins =
            pins.into_iter().sorted_by(|a, b| a.0.total_cmp(&b.0)).unique_by(|(_, pin)| pin.column);
        pins.map(|(rows, pin)| (pin, rows)).collect()
    }

    /// How many rows are taken to have `value` in a column.
    fn rows_with(&self, value: &Expr) -> f64 {
        match value {
            Expr::Literal(Value::Null | Value::Bool(_)) => FLAG_ROWS,
            // A statement that reads a view has its own constants as parameters, so this is the view's.
            Expr::Literal(_) if self.reads_views => CATEGORY_ROWS,
            Expr::Param(number) if let Some(&rows) = self.param_rows.get(number) => rows,
            _ => KEY_ROWS,
        }
    }

    /// Whether `index` has all the rows that `request` is for. A view rests on no sparse one, which its owner may drop.
    fn has_rows(&self, index: &Index, request: &Request) -> bool {
        let written_in = |test: &Expr| {
            let mut test = test.clone();
            test.visit_mut(&mut |node| {
                if let Expr::Param(number) = *node
                    && let Some(nth) = number.checked_sub(self.first_constant)
                    && let Some(Constant { expr: value @ Expr::Literal(_), .. }) =
                        self.constants.get(nth)
                {
                    *node = value.clone();
                }
            });
            test
        };
        let is_implied = |sieve: &Sieve| {
            sieve.is_implied_by(&request.tests.iter().map(written_in).collect_vec())
        };
        self.is_complete(index)
            && index.sieve().is_none_or(|sieve| self.advisor.is_none() && is_implied(sieve))
    }

    /// The best index, which is made if that is allowed and none will do. Also guesses the rows.
    fn best_fit(&mut self, request: &Request) -> Result<(Fit, f64)> {
        let table = request.table;
        let indexes =
            self.catalog.indexes_of(table.id).iter().filter(|it| self.has_rows(it, request));
        let mut fits = indexes.map(|index| self.fit(request, index)).collect_vec();
        let rows =
            if fits.iter().any(|fit| fit.seems_single) { 1.0 } else { request.rows(&request.pins) };
        let pinned = request.tests.iter().filter(|test| as_pin(test).is_some()).count();
        let rows = rows * if pinned < request.tests.len() { FILTER_SHARE } else { 1.0 };
        if let Some(advisor) = &self.advisor {
            let is_ordered = advisor.advises_orders && request.want.rows.is_some();
            if let Some(ideal) = request.ideal(is_ordered, advisor.is_thorough)
                && !fits.iter().any(|fit| request.is_met(fit, &ideal))
            {
                let index = self.add_index(table.id, &ideal.columns);
                fits.push(self.fit(request, &index));
            }
        }
        // An index is not widened for a small gain over one that has the columns, until a miss has been wasteful.
        let widening = |fit: &Fit| match &self.advisor {
            Some(advisor) if advisor.would_widen(fit.index.id, &request.read) => {
                if advisor.is_thorough { 1.05 } else { LOOKED_UP_ROW_COST }
            }
            _ => 1.0,
        };
        let weight =
            |fit: &Fit| effort((rows, fit.cost * widening(fit), 1.0), fit.ordered, request.want);
        let best = fits.into_iter().min_by(|a, b| weight(a).total_cmp(&weight(b)));
        // `EXPLAIN` plans by its transaction's catalog, on a later snapshot that may have none of those indexes.
        let outdated =
            || Error::new(SqlState::SERIALIZATION_FAILURE, "the table has been rewritten");
        Ok((best.ok_or_else(outdated)?, rows))
    }

    fn fit(&self, request: &Request, index: &Arc<Index>) -> Fit {
        let key = index.own_key_columns().iter().take_while(|&&c| request.pin(c).is_some()).count();
        let pins =
            request.pins.iter().filter(|(pin, _)| index.columns[..key].contains(&pin.column));
        let pins = pins.cloned().collect_vec();
        let is_primary = index.id == request.table.primary;
        let is_unique = index.unique && !index.clauses.is_broken;
        let seems_single = key == index.columns.len()
            && (is_primary || is_unique && pins.iter().all(|(pin, _)| !pin.null_safe));
        let is_single = seems_single && !self.catalog.may_be_broken(index);
        let (index, ordered) = (index.clone(), request.want.order.len());
        let covers = request.read.iter().all(|&column| self.catalog.holds(&index, column));
        if is_single {
            let cost = if is_primary { 1.0 } else { 1.01 };
            let (bounds, ties) = Default::default();
            return Fit {
                index,
                key,
                bounds,
                ranged: None,
                ties,
                ordered,
                reverse: false,
                turns: Vec::new(),
                is_single,
                seems_single,
                covers,
                cost,
            };
        }
        let sort_key = RowOrder::of(&index, &self.catalog).columns;
        let rest = &sort_key[key..];
        let bounds = rest.first().and_then(|next| request.bounds(next.column));
        let has_edge = bounds.as_ref().is_some_and(|b| b.least.is_some() || b.most.is_some());
        let ((mut ordered, mut reverse), mut turns) = (request.order_by(rest), Vec::new());
        // A view gets an index in its own order, and a join merges its lists faster than it could turn them.
        let may_turn = self.is_ad_hoc()
            && request.table.derivation.is_none()
            && request.want.rows.is_some()
            && self.is_run_once();
        if may_turn && ordered < request.want.order.len() {
            let (turned, met) =
                request.with_facts(&sort_key, |it| it.turns(key, &request.want.order));
            if met > ordered {
                (ordered, reverse, turns) = (met, turned[0].reverse, turned);
            }
        }
        let mut cost = match key {
            _ if seems_single => 1.02,
            0 if has_edge => RANGE_ROWS,
            0 => TABLE_ROWS,
            _ => request.rows(&pins) * if has_edge { FILTER_SHARE } else { 1.0 },
        };
        if key == 0 && request.want.rows.is_none() {
            ordered = 0;
        }
        cost *= if key == 0 && ordered > 0 { MERGED_ROW_COST } else { 1.0 };
        cost *= if covers { 1.0 } else { LOOKED_UP_ROW_COST };
        cost *= if index.is_sparse() { FILTER_SHARE } else { 1.0 };
        cost *= if turns.is_empty() { 1.0 } else { 1.05 };
        // Other things being equal, no new index is made.
        cost *= if self.advisor.as_ref().is_some_and(|a| a.has_made(index.id)) { 1.1 } else { 1.0 };
        if ordered == 0 {
            // Only the ends of a materialization's key are kept, so it is read from the one that passes.
            reverse = !self.catalog.is_on_disk(&index)
                && bounds.as_ref().is_some_and(|it| it.are_threshold(rest[0].descending));
        }
        let ties = [true, false].map(|is_start| edge_among_ties(request.tests, rest, is_start));
        Fit {
            index,
            key,
            bounds,
            ranged: has_edge.then(|| rest[0].column),
            ties,
            ordered,
            reverse,
            turns,
            is_single,
            seems_single,
            covers,
            cost,
        }
    }
}

/// The index that would serve a request best.
struct Ideal {
    columns: Vec<SortKey>,
    /// The pinned columns that an index must be keyed by to do instead, and the keys of the order that
    /// it must give.
    key: Vec<usize>,
    ordered: usize,
}

impl Request<'_> {
    fn pin(&self, column: usize) -> Option<&Pin> {
        self.pins.iter().map(|(pin, _)| pin).find(|pin| pin.column == column)
    }

    fn bounds(&self, column: usize) -> Option<Bounds> {
        let has_use = |bounds: &Bounds| {
            bounds.least.is_some() || bounds.most.is_some() || !self.table.columns[column].not_null
        };
        let others =
            self.bounding.iter().filter_map(|test| Some(as_bound(test, |it| it == column)?.1));
        bounds(self.tests, column).into_iter().chain(others).reduce(Bounds::or).filter(has_use)
    }

    /// The first column that is not pinned but has a bound.
    fn ranged(&self) -> Option<usize> {
        let has_edge = |&column: &usize| {
            self.pin(column).is_none()
                && self.bounds(column).is_some_and(|b| b.least.is_some() || b.most.is_some())
        };
        self.tests.iter().chain(self.bounding).flat_map(Expr::columns).find(has_edge)
    }

    /// How many rows have `pins`, or with none, lie in the range.
    fn rows(&self, pins: &[(Pin, f64)]) -> f64 {
        match pins {
            [(_, rows), others @ ..] => {
                (rows * FILTER_SHARE.powi(others.len() as i32) * self.materialized_share(others))
                    .max(2.0)
            }
            [] if self.ranged().is_some() => RANGE_ROWS,
            [] => TABLE_ROWS,
        }
    }

    /// How much shorter a list of this table is than one of its source, given the `pins` beyond the first.
    fn materialized_share(&self, pins: &[(Pin, f64)]) -> f64 {
        let is_narrowed = |join: &StoredJoin| {
            let is_computed = |pin: &Pin| pin.column >= join.start_of(join.parts.len());
            join.parts[0].filter.is_some()
                || pins.iter().any(|(pin, rows)| *rows == FLAG_ROWS || is_computed(pin))
        };
        match self.table.derivation.as_deref() {
            Some(Derivation::Groups(_)) => FILTER_SHARE,
            Some(Derivation::Join(join)) if is_narrowed(join) => MATERIALIZED_SHARE,
            _ => 1.0,
        }
    }

    fn may_be_null(&self, column: usize) -> bool {
        !self.table.columns[column].not_null && bounds(self.tests, column).is_none()
    }

    /// How many keys of the wanted order are met by rows sorted by `given` that have passed the tests, and whether in reverse.
    fn order_by(&self, given: &[SortKey]) -> (usize, bool) {
        let [forward, backward] = [false, true].map(|is_reversed| {
            self.with_facts(given, |it| Sorted { is_reversed, ..it }.meets(&self.want.order))
        });
        (forward.max(backward), backward > forward)
    }

    /// Lends out what is known of an index's rows that are sorted `by` some keys, and have passed the tests.
    fn with_facts<T>(&self, by: &[SortKey], ask: impl FnOnce(Sorted) -> T) -> T {
        let is_fixed = &|column| self.pin(column).is_some();
        let may_be_null = &|column| self.may_be_null(column);
        ask(Sorted { by, is_reversed: false, is_total: true, is_fixed, may_be_null })
    }

    /// The pinned columns, and then those of the order if it `is_ordered`, or else one with a range.
    /// An index without the pinned flags will do instead, unless the advice `is_thorough`.
    fn ideal(&self, is_ordered: bool, is_thorough: bool) -> Option<Ideal> {
        // An index on disk is sharded by its first column, so that must not be a flag.
        let is_in_memory = self.table.derivation.is_some() && self.table.projection().is_none();
        let takes_flags = is_in_memory && is_ordered && is_thorough;
        let key = self
            .pins
            .iter()
            .filter(|(_, rows)| *rows < FLAG_ROWS || takes_flags)
            .map(|(pin, _)| pin.column);
        let key = key.collect_vec();
        let pinned = self.pins.iter().filter(|_| !key.is_empty());
        let mut columns = pinned.map(|(pin, _)| SortKey::ascending(pin.column)).collect_vec();
        let key = if is_thorough { columns.iter().map(|key| key.column).collect() } else { key };
        let order = &self.want.order[..self.want.order.len().min(MAX_ORDER_COLUMNS)];
        let free = order.iter().filter(|key| is_ordered && self.pin(key.column).is_none());
        // The first is made ascending, and read backwards if need be, so that more readers can share it.
        let reverse = free.clone().next().is_some_and(|first| first.descending);
        for key in free.unique_by(|key| key.column) {
            let descending = key.descending != reverse;
            let nulls_first = self.may_be_null(key.column) && key.nulls_first != reverse;
            columns.push(SortKey { column: key.column, descending, nulls_first });
        }
        let ordered = if is_ordered { order.len() } else { 0 };
        if ordered == 0 {
            columns.extend(self.ranged().map(SortKey::ascending));
        }
        let is_usual = *columns.first()? == SortKey::ascending(columns[0].column);
        is_usual.then_some(Ideal { columns, key, ordered })
    }

    fn is_met(&self, fit: &Fit, ideal: &Ideal) -> bool {
        let has_range = || self.ranged().is_none() || fit.bounds.is_some();
        fit.seems_single
            || ideal.key.iter().all(|column| fit.index.columns[..fit.key].contains(column))
                && fit.ordered >= ideal.ordered
                && (ideal.ordered > 0 || has_range())
    }
}
