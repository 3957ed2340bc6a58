//! Chooses the order and the methods by which a block's sources are joined.
//!
//! Sources are taken greedily, the cheapest next. If an order is wanted, the source that has its columns
//! is then tried as the *leader*: it is read in that order, its lists are merged if there are many, and
//! the joins after it keep the order. A limit above then stops them all.

use std::collections::BTreeSet;

use itertools::Itertools;
use weir_expr::{Expr, SortKey};
use weir_plan::{JoinKey, JoinKind, Plan, is_system_table};
use weir_types::{Result, fuel};

use super::block::{Block, Sources};
use super::estimate::{
    CATEGORY_ROWS, FILTER_SHARE, KEY_ROWS, LIST_ROWS, MOST, Planned, TABLE_ROWS, Want,
};
use super::facts::{as_equality, equality, is_unique, lists};
use super::sampled::JoinOrder;
use super::seek::{listing, scans_all, searches, whole_reads};
use super::{Planner, sorted};
use crate::limits::{MAX_STARTS_TRIED, PLANNED_NODE_FUEL};
use crate::step::{HashKey, Join, Limit, Method, Seek, Step};

/// Some of a block's sources, joined.
#[derive(Default)]
struct Joined {
    /// Absent until there is one.
    planned: Option<Planned>,
    /// Which of the block's columns each of its own is.
    layout: Vec<usize>,
    sources: Sources,
    visits: Vec<Visit>,
}

/// How a source came to be joined.
#[derive(Clone, Copy)]
struct Visit {
    source: usize,
    /// The sources whose values it needed.
    uses: Sources,
    /// Whether it only adds columns, and so is best left until after a limit.
    is_lookup: bool,
    /// Whether it has at most one row, whatever the other sources hold.
    is_value: bool,
}

/// A way to join one more source. Its expressions read the block's columns.
struct Candidate {
    visit: Visit,
    right: Planned,
    layout: Vec<usize>,
    method: Method,
    residual: Vec<Expr>,
    /// The tests that follow the join.
    then: Vec<Expr>,
    /// The rows after it, and what it adds to the cost.
    rows: f64,
    cost: f64,
}

/// The tests that fall due when a source is joined.
#[derive(Default)]
struct Due {
    /// Those that read only its columns: the leakproof ones, and the others.
    own: Vec<Expr>,
    own_risky: Vec<Expr>,
    /// Those that read earlier columns too.
    linking: Vec<Expr>,
    linking_risky: Vec<Expr>,
    /// Those that follow a join that is not inner.
    then: Vec<Expr>,
    then_risky: Vec<Expr>,
    /// What the linking tests imply of its own columns, where they equate those with known values.
    known: Vec<Expr>,
    /// Whether any is more than an equality with an earlier column.
    filters: bool,
}

/// A block that is being planned.
struct Task<'t, 'p> {
    block: &'t Block<'p>,
    want: &'t Want,
    used: BTreeSet<usize>,
    /// The places in the wanted order of the keys that can differ.
    keys: Vec<usize>,
    /// Whether a source that might fail must wait for all those that were written before it.
    is_lazy: bool,
    order: Option<&'t JoinOrder>,
}

impl Planner<'_> {
    /// The best way to join the sources of `block`.
    pub(super) fn arrange(&mut self, block: &Block, want: &Want) -> Result<Planned> {
        self.arrange_in(block, want, None)
    }

    /// Likewise, unless an `order` has been chosen.
    pub(super) fn arrange_in(
        &mut self,
        block: &Block,
        want: &Want,
        order: Option<&JoinOrder>,
    ) -> Result<Planned> {
        let keys = block.order.iter().positions(|(expr, _)| !block.is_fixed(expr)).collect();
        let task = Task { block, want, used: block.columns_used(), keys, is_lazy: false, order };
        if block.sources.len() == 1 {
            return Ok(self.join_all(&task, &[0], Some(0))?.0);
        }
        let (best, visits) = self.cheapest(&task)?;
        let mut joined: Sources = 0;
        let is_eager = visits.iter().any(|visit| {
            joined |= 1 << visit.source;
            // A subquery that a scan starts from is run even if nothing would have asked for it.
            let starts_scan = joined.is_power_of_two()
                && (!self.reads_views || self.is_query)
                && whole_reads(&best.step) > 0;
            (visit.is_value || starts_scan) && might_fail_early(block, visit.source, joined)
        });
        // Nothing is built for a fallback, and what is volatile cannot be run again.
        let is_repeatable = || !block.sources.iter().any(|source| self.is_volatile(&source.plan));
        if !is_eager || self.advisor.is_some() || !is_repeatable() {
            return Ok(best);
        }
        let (lazy, _) = self.join_all(&Task { is_lazy: true, order: None, ..task }, &[], None)?;
        let order = want.order.iter().copied().take(best.ordered).collect();
        let lazy = Box::new(sorted(lazy, Limit { order, ..Limit::default() }).step);
        Ok(best.wrap(|eager| Step::Fallback { eager, lazy }))
    }

    fn cheapest(&mut self, task: &Task) -> Result<(Planned, Vec<Visit>)> {
        let Task { block, want, .. } = *task;
        if let Some(order) = task.order {
            return self.join_all(task, &order.sources, None);
        }
        let (mut best, mut visits) = self.join_all(task, &[], None)?;
        let inner = block.sources.iter().positions(|source| source.kind == JoinKind::Inner);
        // When no source is keyed, what matters is which can then be looked up from which. So it does when a list
        // of lists is read whole, since another keyed source may lead to single rows.
        for start in inner.clone().take(MAX_STARTS_TRIED) {
            let is_nested = want.rows.is_none() && best.cost >= KEY_ROWS * LIST_ROWS;
            if (is_nested || !best.is_keyed()) && self.tries_left > 0 && start != visits[0].source {
                let other = self.join_all(task, &[start], None)?;
                let is_doubtful = best.is_keyed() || self.is_fallible_value(block, start);
                let margin = if is_doubtful { 2.0 } else { 1.0 };
                if margin * other.0.cost < best.cost {
                    (best, visits) = other;
                }
            }
        }
        let mut chosen = visits.clone();
        let may_lead = !best.is_single && self.tries_left > 0;
        let leaders = inner.filter(|&nth| may_lead && !task.order_of(nth).is_empty());
        for leader in leaders.collect_vec() {
            // It may be keyed by the first few sources already, and the others can then wait.
            let needed = needed_before(&visits, leader);
            let counts = (0..needed.len().min(MAX_STARTS_TRIED)).chain([needed.len() - 1]).dedup();
            for start in counts.map(|count| [&needed[..count], &[leader]].concat()) {
                if self.tries_left == 0 {
                    return Ok((best, chosen));
                }
                let (mut led, visits) = self.join_all(task, &start, Some(leader))?;
                // However they are joined, the rows are the same. The least guess has seen every key.
                led.rows = led.rows.min(best.rows);
                if led.ordered > 0 && led.effort(want) < best.effort(want) {
                    (best, chosen) = (led, visits);
                }
            }
        }
        Ok((best, chosen))
    }

    /// Whether source `nth` is like a subquery's one value, which might fail. That comes first only if it
    /// spares reading a table. Otherwise it is computed once there is a row that needs it.
    fn is_fallible_value(&self, block: &Block, nth: usize) -> bool {
        let plan = &block.sources[nth].plan;
        nth > 0
            && is_unique(plan, &[], &self.catalog)
            && plan.operators().flat_map(Plan::exprs).any(Expr::can_fail)
    }

    /// Joins the sources in `start`, and then the others.
    fn join_all(
        &mut self,
        task: &Task,
        start: &[usize],
        leader: Option<usize>,
    ) -> Result<(Planned, Vec<Visit>)> {
        let (block, mut joined) = (task.block, Joined::default());
        for &nth in start {
            let candidate = self.candidate(task, &joined, nth, leader == Some(nth))?;
            joined.add(task, candidate, leader == Some(nth));
        }
        while joined.sources != block.all() {
            let mut best: Option<Candidate> = None;
            for nth in (0..block.sources.len()).filter(|&nth| joined.may_add(block, nth)) {
                if joined.sources == 0 && self.is_fallible_value(block, nth)
                    || task.is_lazy && might_fail_early(block, nth, joined.sources)
                {
                    continue;
                }
                let candidate = self.candidate(task, &joined, nth, false)?;
                let weight = |it: &Candidate| (it.is_product(), it.cost + it.rows);
                best = best.filter(|best| weight(best) <= weight(&candidate)).or(Some(candidate));
                if self.tries_left == 0 {
                    break;
                }
            }
            joined.add(task, best.expect("the order as written is always open"), false);
        }
        let outputs = block.outputs.iter().map(|expr| joined.localized(expr)).collect();
        let mut planned = joined.planned.expect("a block has a source");
        // So far `ordered` has counted only the keys that can differ.
        planned.ordered = match task.keys.get(planned.ordered) {
            _ if planned.is_single => block.order.len(),
            None => block.order.len(),
            Some(_) if planned.ordered == 0 => 0,
            Some(&unmet) => unmet,
        };
        Ok((self.project(planned, joined.layout.len(), outputs), joined.visits))
    }

    /// The best way to join source `nth` next.
    fn candidate(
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
        let is_own = |column: &usize| source.columns.contains(column);
        let linked = due.linking.iter().chain(&due.linking_risky).flat_map(Expr::columns);
        let uses = linked.fold(block.prerequisites(nth), |all, c| all | 1 << block.source_of(c));

        // As a probe, it sees each earlier column that it is tested against as a parameter.
        let is_repeatable = !self.is_volatile(&source.plan);
        let (left_rows, is_left_single) = joined.rows();
        // Each probe of numbered rows would number a whole partition again.
        let is_numbered = !is_left_single && source.plan.operators().any(numbers_all);
        // Planning a subquery in both ways would double the work with each level of nesting. So once the tries
        // are used up it is planned in one, and whole if probes would each cost much, or be very many.
        let is_subquery = !matches!(*source.plan, Plan::Table { .. });
        let prefers_whole = is_numbered || is_subquery && left_rows >= CATEGORY_ROWS;
        let may_probe = is_repeatable && !(prefers_whole && self.tries_left == 0);
        let listing =
            listing(&due.linking_risky, &source.columns).filter(|_| may_probe && !is_subquery);
        let probing = if may_probe { &due.linking[..] } else { &[] };
        let arguments =
            probing.iter().chain(listing).flat_map(Expr::columns).filter(|c| !is_own(c)).unique();
        let (arguments, first_param) = (arguments.collect_vec(), self.params);
        let as_param = |column| match arguments.iter().position(|&known| known == column) {
            Some(at) => Expr::Param(first_param + at),
            None => Expr::Column(column),
        };
        let tests = probing.iter().map(|test| test.replace_columns(as_param));
        let known = due.known.iter().filter(|_| !may_probe);
        let tests = tests.chain(due.own.iter().chain(known).cloned()).collect();
        let (probe, layout) = self.with_params(arguments.len(), |this| {
            let listing = listing.map(|test| test.replace_columns(as_param));
            this.read_by_list(task, nth, (tests, &due.own_risky), listing, &want)
        })?;

        // A left row that has no partner must read to the end to know that.
        let reads_all =
            source.kind.keeps_right() || !arguments.is_empty() && scans_all(&probe.step);
        let each = if reads_all { probe.cost } else { probe.effort(&want) };
        let is_search =
            !is_left_single && !arguments.is_empty() && searches(&probe.step, first_param);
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
            candidate.method =
                Method::Merge(arguments.into_iter().map(Expr::Column).collect(), order);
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
                return Ok(candidate);
            }
            let tests = ([&due.own[..], &due.known].concat(), &due.own_risky[..]);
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

    /// Like [`read`](Self::read), but looks up the values that a test is `listing`, if that spares a scan.
    fn read_by_list(
        &mut self,
        task: &Task,
        nth: usize,
        (tests, risky): (Vec<Expr>, &[Expr]),
        listing: Option<Expr>,
        want: &Want,
    ) -> Result<(Planned, Vec<usize>)> {
        let Some((column, list)) = listing.and_then(|test| lists(&test).pop()) else {
            return self.read(task, nth, (tests, risky), want);
        };
        let (source, plain) =
            (&task.block.sources[nth], self.read(task, nth, (tests.clone(), risky), want)?);
        let start = source.columns.start;
        let local = |tests: &[Expr]| tests.iter().map(|t| t.map_columns(|c| c - start)).collect();
        let on = vec![JoinKey { left: column - start, right: 0, null_safe: false }];
        let rows = Plan::clone(&source.plan).join(JoinKind::Inner, list, on, None);
        let listed = self.plan(&rows.select(0..source.columns.len()), local(&tests), want)?;
        let is_better = listed.is_keyed() && !plain.0.is_keyed();
        Ok(if is_better {
            (listed.filter(local(risky)), source.columns.clone().collect())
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
        (tests, risky): (Vec<Expr>, &[Expr]),
        want: &Want,
    ) -> Result<(Planned, Vec<usize>)> {
        let source = &task.block.sources[nth];
        let start = source.columns.start;
        let local =
            |tests: &[Expr]| tests.iter().map(|t| t.map_columns(|c| c - start)).collect_vec();
        let (tests, risky) =
            if start == 0 { (tests, risky.to_vec()) } else { (local(&tests), local(risky)) };
        match *source.plan {
            Plan::Table { id, .. } if !is_system_table(id) => {
                let used = task.used.range(source.columns.clone()).map(|column| column - start);
                let used = used.chain(want.order.iter().map(|key| key.column)).collect();
                let (planned, columns) = self.access(id, (tests, risky), used, want)?;
                Ok((planned, columns.into_iter().map(|column| column + start).collect()))
            }
            _ => {
                let planned = match &*source.plan {
                    // Beneath a join it was left whole, but on its own it may be flattened.
                    plan @ Plan::Project { .. } if task.block.sources.len() > 1 => {
                        self.plan(plan, tests, want)
                    }
                    plan => self.source(plan, tests, want),
                };
                Ok((planned?.filter(risky), source.columns.clone().collect()))
            }
        }
    }
}

impl Task<'_, '_> {
    /// As much of the wanted order as source `nth` could give, in terms of its own columns.
    fn order_of(&self, nth: usize) -> Vec<SortKey> {
        let columns = &self.block.sources[nth].columns;
        let own = |&at: &usize| {
            let (expr, key) = &self.block.order[at];
            let column = self.block.equals(expr.as_column()?).find(|c| columns.contains(c))?;
            Some(SortKey { column: column - columns.start, ..*key })
        };
        self.keys.iter().map_while(own).collect()
    }

    fn want_of(&self, nth: usize, leads: bool, joined: &Joined) -> Want {
        let order = if leads { self.order_of(nth) } else { Vec::new() };
        let is_first = joined.planned.as_ref().is_none_or(|left| left.is_single);
        let rows = match self.block.sources[nth].kind {
            JoinKind::Semi | JoinKind::Anti => Some(1.0),
            _ => self.want.rows.filter(|_| !order.is_empty() || is_first && self.keys.is_empty()),
        };
        Want { order, rows, is_reduced: self.want.is_reduced && self.block.sources.len() == 1 }
    }
}

impl Candidate {
    /// Whether it pairs each left row with all of a table's.
    fn is_product(&self) -> bool {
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

impl Joined {
    /// How many rows there are taken to be, and whether there is at most one.
    fn rows(&self) -> (f64, bool) {
        match &self.planned {
            Some(left) if !left.is_single => (left.rows.max(2.0), false),
            _ => (1.0, true),
        }
    }

    fn may_add(&self, block: &Block, nth: usize) -> bool {
        let is_inner = block.sources[nth].kind == JoinKind::Inner;
        self.sources >> nth & 1 == 0
            && (is_inner || self.sources != 0 && block.prerequisites(nth) & !self.sources == 0)
    }

    /// An expression over the block's columns, as one over these.
    fn localized(&self, expr: &Expr) -> Expr {
        localized(expr, &self.layout)
    }

    fn due(&self, block: &Block, nth: usize) -> Due {
        let (source, own, mut due) = (&block.sources[nth], 1 << nth, Due::default());
        for class in &block.classes {
            let mut ours = class.columns.iter().copied().filter(|c| source.columns.contains(c));
            let earlier = self.layout.iter().find(|column| class.columns.contains(column));
            let (anchor, tests) = match (&class.value, earlier) {
                (Some(value), _) => (value.clone(), &mut due.own),
                (None, Some(&earlier)) => (Expr::Column(earlier), &mut due.linking),
                (None, None) if let Some(first) = ours.next() => {
                    (Expr::Column(first), &mut due.own)
                }
                (None, None) => continue,
            };
            tests.extend(ours.map(|c| equality(Expr::Column(c), anchor.clone(), class.null_safe)));
        }
        due.filters = !due.own.is_empty() && !due.linking.is_empty();
        for test in &block.tests {
            if test.owner == Some(nth)
                && let Some((&Expr::Column(a), &Expr::Column(b), null_safe)) =
                    as_equality(&test.expr)
                && let (ours, theirs) = if source.columns.contains(&a) { (a, b) } else { (b, a) }
                && let Some(value) = block.class_of(theirs).and_then(|class| class.value.clone())
                && source.columns.contains(&ours)
            {
                let known = equality(Expr::Column(ours), value, null_safe);
                // The lookup then need not wait for the left row.
                if self.rows().1 && test.is_leakproof {
                    due.own.push(known);
                    continue;
                }
                due.known.push(known);
            }
            let is_ready = |sources: Sources| sources != 0 && test.after & !sources == 0;
            let falls_due = is_ready(self.sources | own) && !is_ready(self.sources);
            let list = match test.owner {
                Some(owner) if owner != nth => continue,
                None if !falls_due => continue,
                None if source.kind != JoinKind::Inner && test.is_leakproof => &mut due.then,
                None if source.kind != JoinKind::Inner => &mut due.then_risky,
                _ => match (test.after & !own == 0, test.is_leakproof) {
                    (true, true) => &mut due.own,
                    (true, false) => &mut due.own_risky,
                    (false, true) => &mut due.linking,
                    (false, false) => &mut due.linking_risky,
                },
            };
            list.push(test.expr.clone());
            due.filters |= test.owner.is_none();
        }
        due
    }

    fn add(&mut self, task: &Task, candidate: Candidate, leads: bool) {
        let Candidate { visit, right, layout, mut method, residual, then, rows, cost } = candidate;
        let source = &task.block.sources[visit.source];
        self.sources |= 1 << visit.source;
        self.visits.push(visit);
        let Some(left) = self.planned.take() else {
            (self.planned, self.layout) = (Some(right), layout);
            return;
        };
        let kind = source.kind;
        if kind == JoinKind::Left && visit.is_lookup && !task.is_read_later(visit.source) {
            self.planned = Some(left);
            return;
        }
        let (startup, ordered) = match &mut method {
            Method::Probe(arguments) | Method::Merge(arguments, _) => {
                arguments.iter_mut().for_each(|expr| *expr = self.localized(expr));
                match &method {
                    Method::Merge(_, order) => (left.cost + left.rows * right.startup, order.len()),
                    _ if leads && left.is_single => (left.startup + right.startup, right.ordered),
                    _ => (left.startup + right.startup, left.ordered),
                }
            }
            Method::Hash(keys, seek) => {
                if let Some(seek) = seek {
                    seek.left.iter_mut().flatten().for_each(|expr| *expr = self.localized(expr));
                    seek.right = localized(&seek.right, &layout);
                }
                for key in keys {
                    (key.left, key.right) =
                        (self.localized(&key.left), localized(&key.right, &layout));
                }
                (left.startup + right.cost, left.ordered)
            }
        };
        let (left_width, right_width) = (self.layout.len(), layout.len());
        self.layout.extend(layout);
        let residual = residual.iter().map(|test| self.localized(test)).collect();
        self.layout.truncate(if kind.keeps_right() { self.layout.len() } else { left_width });
        let is_single = left.is_single && (right.is_single || !kind.keeps_right());
        let join = Join { kind, left: left.step, right: right.step, right_width, method, residual };
        let (step, cost) = (Step::Join(Box::new(join)), left.cost + cost);
        let planned = Planned { step, rows, cost, startup, ordered, is_single };
        self.planned = Some(planned.filter(then.iter().map(|test| self.localized(test)).collect()));
    }
}

impl Task<'_, '_> {
    /// Whether anything but its own condition reads the columns of source `nth`.
    fn is_read_later(&self, nth: usize) -> bool {
        let block = self.block;
        let tests =
            block.tests.iter().filter(|test| test.owner != Some(nth)).map(|test| &test.expr);
        let mut exprs = tests.chain(&block.outputs).chain(block.order.iter().map(|(expr, _)| expr));
        exprs.any(|expr| block.sources_of(expr) >> nth & 1 == 1)
    }
}

fn localized(expr: &Expr, layout: &[usize]) -> Expr {
    expr.map_columns(|c| layout.iter().position(|&known| known == c).expect("it has been joined"))
}

/// Whether source `nth` might fail, and one that was written before it is not among those `joined`.
fn might_fail_early(block: &Block, nth: usize, joined: Sources) -> bool {
    !joined & ((1 << nth) - 1) != 0
        && block.sources[nth].plan.operators().flat_map(Plan::exprs).any(Expr::can_fail)
}

/// How many rows a join gives for a left row that has so many `partners`.
fn rows_for_each(kind: JoinKind, partners: f64) -> f64 {
    match kind {
        JoinKind::Inner => partners,
        JoinKind::Left => partners.max(1.0),
        JoinKind::Semi | JoinKind::Anti => FILTER_SHARE,
    }
}

/// The sources up to `leader`, without the lookups that can be left until after it.
fn needed_before(visits: &[Visit], leader: usize) -> Vec<usize> {
    let end = visits.iter().position(|visit| visit.source == leader).expect("all were visited");
    let (mut needed, mut sources): (Sources, _) = (1 << leader, Vec::new());
    for (at, visit) in visits[..=end].iter().enumerate().rev() {
        if needed >> visit.source & 1 == 1 || !visit.is_lookup || at == 0 {
            needed |= visit.uses;
            sources.push(visit.source);
        }
    }
    sources.reverse();
    sources
}

/// Whether `plan` needs every row of its partitions to give any.
fn numbers_all(plan: &Plan) -> bool {
    matches!(plan, Plan::TopK { top, .. } if top.numbering.is_some() && top.limit.is_none())
        || matches!(plan, Plan::Window { .. })
}
