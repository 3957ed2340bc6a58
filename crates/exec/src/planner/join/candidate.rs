//! Chooses the method by which one more source is joined: lookups, a merge of lists, or hashing.

use itertools::Itertools;
use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{JoinKey, JoinKind, Plan, is_system_table};
use weir_types::{Result, fuel};

use super::Task;
use super::joined::{Due, Joined, Visit};
use crate::limits::PLANNED_NODE_FUEL;
use crate::planner::Planner;
use crate::planner::access::Tests;
use crate::planner::block::{Block, Sources};
use crate::planner::estimate::{
    CATEGORY_ROWS, FILTER_SHARE, KEY_ROWS, MOST, Planned, TABLE_ROWS, Want,
};
use crate::planner::facts::{as_bound, as_equality, lists};
use crate::planner::seek::{listing, scans_all, searches};
use crate::step::{HashKey, Lists, Method, Seek};

/// A way to join one more source. Its expressions read the block's columns.
pub(super) struct Candidate {
    pub visit: Visit,
    pub right: Planned,
    pub layout: Vec<usize>,
    pub method: Method,
    pub residual: Vec<Expr>,
    /// The tests that follow the join.
    pub then: Vec<Expr>,
    /// The rows after it, and what it adds to the cost.
    pub rows: f64,
    pub cost: f64,
}

impl Planner<'_> {
    /// The best way to join source `nth` next.
    pub(super) fn candidate(
        &mut self,
        task: &Task,
        joined: &Joined,
        nth: usize,
        leads: bool,
    ) -> Result<Candidate> {
        // Each condition of the block is looked at, and there is about one for each source.
        fuel::foresee(task.block.sources.len() as u64 * PLANNED_NODE_FUEL)?;
        let (block, source) = (task.block, &task.block.sources[nth]);
        let (due, want) = (joined.due(block, nth), task.want_of(nth, leads, joined));
        let linked = due.linking.iter().chain(&due.linking_risky).flat_map(Expr::columns);
        let uses = linked.fold(block.prerequisites(nth), |all, c| all | 1 << block.source_of(c));

        let is_repeatable = !self.is_volatile(&source.plan);
        let (left_rows, is_left_single) = joined.rows();
        // Each probe of numbered rows would number a whole partition again.
        let is_numbered = !is_left_single && source.plan.operators().any(numbers_all);
        // Planning a subquery in both ways would double the work with each level of nesting. So once the tries
        // are used up it is planned in one, and whole if probes would each cost much, or be very many.
        let is_subquery = !matches!(*source.plan, Plan::Table { .. });
        let prefers_whole = is_numbered || is_subquery && left_rows >= CATEGORY_ROWS;
        let may_probe = is_repeatable && !(prefers_whole && self.tries_left == 0);
        let (probe, layout, arguments) = self.probe((task, nth), &due, may_probe, &want)?;

        // A left row that has no partner must read to the end to know that.
        let reads_all =
            source.kind.keeps_right() || !arguments.is_empty() && scans_all(&probe.step);
        let each = if reads_all { probe.cost } else { probe.effort(&want) };
        let is_search =
            !is_left_single && !arguments.is_empty() && searches(&probe.step, self.params);
        let each = if is_search { each.max(TABLE_ROWS) } else { each };

        let is_lookup = probe.is_single && source.kind.keeps_right() && !due.filters;
        let is_value = probe.is_single && arguments.is_empty() && block.prerequisites(nth) == 0;
        let mut candidate = Candidate {
            visit: Visit { source: nth, uses: uses & !(1 << nth), is_lookup, is_value },
            method: Method::Probe(arguments.iter().copied().map(Expr::Column).collect()),
            residual: due.linking_risky.clone(),
            then: [&due.then[..], &due.then_risky].concat(),
            rows: (left_rows * rows_for_each(source.kind, probe.rows)).min(MOST),
            cost: (left_rows * each).min(MOST),
            right: probe,
            layout,
        };
        if joined.planned.is_none() || is_left_single && is_repeatable {
            return Ok(candidate);
        }
        let is_keyed = each < CATEGORY_ROWS && !arguments.is_empty();
        let order = candidate.order(&want, source.columns.start);
        // Merging lists of one row each would only be a sort, and would hide the need for a ranking.
        if leads && is_keyed && !order.is_empty() && !candidate.right.is_single {
            let are_ordered_untested = match candidate.right.step.as_list() {
                Some((scan, ..)) => scan.is_in_order(&order, self.table(scan.access.table)?),
                None => false,
            };
            let lists = Lists { order, are_ordered_untested };
            candidate.method =
                Method::Merge(arguments.into_iter().map(Expr::Column).collect(), lists);
            return Ok(candidate);
        }
        // Read whole, a subquery's value could fail for a left row that has been dropped, such as one that a view hides.
        if is_keyed
            && source.kind == JoinKind::Left
            && source.plan.operators().any(|it| matches!(it, Plan::Aggregate { .. }))
            && source.plan.can_fail_on_a_row()
            && !is_numbered
        {
            return Ok(candidate);
        }
        let is_hashed = task.order.map(|order| order.hashed >> nth & 1 == 1);
        let is_settled = self.tries_left == 0 && !prefers_whole;
        let is_keyed = is_keyed && is_hashed != Some(true);
        if is_keyed
            && (each <= 2.0 && left_rows < CATEGORY_ROWS || is_settled || is_hashed.is_some())
        {
            return Ok(candidate);
        }
        if !arguments.is_empty() {
            if is_settled && is_subquery {
                let Some(left) = self.rescues_left.checked_sub(1) else { return Ok(candidate) };
                self.rescues_left = left;
            }
            let leakproof = [&due.own[..], &due.known].concat();
            let tests = Tests { leakproof, risky: due.own_risky, ..Tests::default() };
            let (whole, layout) = self.read(task, nth, tests, &Want::default())?;
            // A side that is not keyed might not fit in memory, so it is probed if at all possible.
            // And a view does not read all of a key's list, which may be very long, for a part of it.
            let is_too_much = !whole.is_keyed() || self.reads_views && each < whole.cost;
            if is_keyed && (candidate.cost <= whole.cost || is_too_much && !is_numbered) {
                return Ok(candidate);
            }
            let is_single = candidate.right.is_single;
            (candidate.right, candidate.layout) = (Planned { is_single, ..whole }, layout);
        }
        candidate.hash(due.linking, block, left_rows);
        Ok(candidate)
    }

    /// Source `nth` as it is read for one left row: its rows, their columns, and the earlier columns that are its parameters.
    /// It has none of those unless it `may_probe`.
    fn probe(
        &mut self,
        (task, nth): (&Task, usize),
        due: &Due,
        may_probe: bool,
        want: &Want,
    ) -> Result<(Planned, Vec<usize>, Vec<usize>)> {
        let source = &task.block.sources[nth];
        let is_own = |column: &usize| source.columns.contains(column);
        let is_subquery = !matches!(*source.plan, Plan::Table { .. });
        let listing =
            listing(&due.linking_risky, &source.columns).filter(|_| may_probe && !is_subquery);
        let probing = if may_probe { &due.linking[..] } else { &[] };
        let bounds_scan =
            |test: &&Expr| may_probe && !is_subquery && as_bound(test, |c| is_own(&c)).is_some();
        let bounding =
            due.linking_risky.iter().flat_map(Expr::conjuncts).filter(bounds_scan).collect_vec();
        let given = probing.iter().chain(listing).chain(bounding.iter().copied());
        let arguments = given.flat_map(Expr::columns).filter(|c| !is_own(c)).unique();
        let (arguments, first_param) = (arguments.collect_vec(), self.params);
        let as_param = |column| match arguments.iter().position(|&known| known == column) {
            Some(at) => Expr::Param(first_param + at),
            None => Expr::Column(column),
        };
        let tests = probing.iter().map(|test| test.replace_columns(as_param));
        let known = due.known.iter().filter(|_| !may_probe);
        let tests = Tests {
            leakproof: tests.chain(due.own.iter().chain(known).cloned()).collect(),
            risky: due.own_risky.clone(),
            bounding: bounding.iter().map(|test| test.replace_columns(as_param)).collect(),
        };
        let (probe, layout) = self.with_params(arguments.len(), |this| {
            let listing = listing.map(|test| test.replace_columns(as_param));
            this.read_by_list(task, nth, tests, listing, want)
        })?;
        Ok((probe, layout, arguments))
    }

    /// Like [`read`](Self::read), but looks up the values that a test is `listing`, if that spares a scan.
    fn read_by_list(
        &mut self,
        task: &Task,
        nth: usize,
        tests: Tests,
        listing: Option<Expr>,
        want: &Want,
    ) -> Result<(Planned, Vec<usize>)> {
        let Some((column, list)) = listing.and_then(|test| lists(&test).pop()) else {
            return self.read(task, nth, tests, want);
        };
        let (source, plain) =
            (&task.block.sources[nth], self.read(task, nth, tests.clone(), want)?);
        let start = source.columns.start;
        let local = |tests: &[Expr]| tests.iter().map(|t| t.map_columns(|c| c - start)).collect();
        let on = vec![JoinKey { left: column - start, right: 0, null_safe: false }];
        let rows = Plan::clone(&source.plan).join(JoinKind::Inner, list, on, None);
        let listed =
            self.plan(&rows.select(0..source.columns.len()), local(&tests.leakproof), want)?;
        let is_better = listed.is_keyed() && !plain.0.is_keyed();
        Ok(if is_better {
            (listed.filter(local(&tests.risky)), source.columns.clone().collect())
        } else {
            plain
        })
    }

    /// The rows of source `nth` that pass some leakproof tests and then some others, and which of the
    /// block's columns they have.
    fn read(
        &mut self,
        task: &Task,
        nth: usize,
        mut tests: Tests,
        want: &Want,
    ) -> Result<(Planned, Vec<usize>)> {
        let source = &task.block.sources[nth];
        let start = source.columns.start;
        let Tests { leakproof, risky, bounding } = &mut tests;
        for test in [leakproof, risky, bounding].into_iter().flatten().filter(|_| start > 0) {
            *test = test.map_columns(|column| column - start);
        }
        match *source.plan {
            Plan::Table { id, .. } if !is_system_table(id) => {
                let used = task.used.range(source.columns.clone()).map(|column| column - start);
                let used = used.chain(want.order.iter().map(|key| key.column)).collect();
                let (planned, columns) = self.access(id, tests, used, want)?;
                Ok((planned, columns.into_iter().map(|column| column + start).collect()))
            }
            _ => {
                let planned = match &*source.plan {
                    // Beneath a join it was left whole, but on its own it may be flattened.
                    plan @ Plan::Project { .. } if task.block.sources.len() > 1 => {
                        self.plan(plan, tests.leakproof, want)
                    }
                    Plan::Aggregate { input, group, aggregates }
                        if aggregates[..] == [Aggregate::count_rows()]
                            && task.block.reads_only_sign(start + group.len()) =>
                    {
                        self.aggregate((input, group, aggregates), tests.leakproof, want, true)
                    }
                    plan => self.source(plan, tests.leakproof, want),
                };
                Ok((planned?.filter(tests.risky), source.columns.clone().collect()))
            }
        }
    }
}

impl Candidate {
    /// Whether it pairs each left row with all of a table's.
    pub(super) fn is_product(&self) -> bool {
        matches!(&self.method, Method::Hash(keys, None) if keys.is_empty())
            && self.right.rows >= CATEGORY_ROWS
    }

    /// As much of the wanted order as its right side gives, whose first column is the block's column `start`.
    fn order(&self, want: &Want, start: usize) -> Vec<SortKey> {
        let placed = |key: &SortKey| {
            Some(SortKey {
                column: self.layout.iter().position(|&c| c == key.column + start)?,
                ..*key
            })
        };
        want.order.iter().take(self.right.ordered).map_while(placed).collect()
    }

    /// Makes it a hash join on the `linking` tests. Its right side has no parameters of this join.
    fn hash(&mut self, linking: Vec<Expr>, block: &Block, left_rows: f64) {
        let own: Sources = 1 << self.visit.source;
        let (mut keys, mut others) = (Vec::new(), Vec::new());
        for test in linking {
            let sides = as_equality(&test)
                .into_iter()
                .flat_map(|(a, b, safe)| [(a, b, safe), (b, a, safe)]);
            let is_apart = |(left, right, _): &(&Expr, &Expr, bool)| {
                block.sources_of(left) & own == 0 && block.sources_of(right) == own
            };
            match { sides }.find(is_apart) {
                Some((left, right, null_safe)) => {
                    keys.push(HashKey { left: left.clone(), right: right.clone(), null_safe });
                }
                None => others.push(test.clone()),
            }
        }
        self.residual.splice(..0, others);
        let seek = Seek::among(&self.residual, block, own)
            .filter(|seek| keys.is_empty() || seek.is_narrow());
        let is_narrow = !keys.is_empty() || seek.as_ref().is_some_and(Seek::is_narrow);
        let pairs = if is_narrow { left_rows } else { left_rows * self.right.rows };
        self.cost = (2.0 * self.right.cost + pairs).min(MOST);
        self.rows = if is_narrow { self.rows.min(left_rows * KEY_ROWS) } else { self.rows };
        self.method = Method::Hash(keys, seek.map(Box::new));
    }
}

/// How many rows a join gives for a left row that has so many `partners`.
fn rows_for_each(kind: JoinKind, partners: f64) -> f64 {
    match kind {
        JoinKind::Inner => partners,
        JoinKind::Left => partners.max(1.0),
        JoinKind::Semi | JoinKind::Anti => FILTER_SHARE,
    }
}

/// Whether `plan` needs every row of its partitions to give any.
fn numbers_all(plan: &Plan) -> bool {
    matches!(plan, Plan::TopK { top, .. } if top.numbering.is_some() && top.limit.is_none())
        || matches!(plan, Plan::Window { .. })
}
