//! Chooses the order and the methods by which a block's sources are joined.
//!
//! Sources are taken greedily, the cheapest next. If an order is wanted, the source that has its columns
//! is then tried as the *leader*: it is read in that order, its lists are merged if there are many, and
//! the joins after it keep the order. A limit above then stops them all.

mod candidate;
mod joined;

use std::collections::BTreeSet;

use itertools::Itertools;
use weir_expr::{Expr, SortKey};
use weir_plan::{JoinKind, Plan};
use weir_types::Result;

use self::candidate::Candidate;
use self::joined::{Joined, Visit};
use super::block::{Block, Sources};
use super::estimate::{KEY_ROWS, LIST_ROWS, Planned, Want};
use super::facts::is_unique;
use super::sampled::JoinOrder;
use super::seek::whole_reads;
use super::{Planner, sorted};
use crate::limits::MAX_STARTS_TRIED;
use crate::step::{Limit, Step};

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

    /// Whether anything but its own condition reads the columns of source `nth`.
    fn is_read_later(&self, nth: usize) -> bool {
        let block = self.block;
        let tests =
            block.tests.iter().filter(|test| test.owner != Some(nth)).map(|test| &test.expr);
        let mut exprs = tests.chain(&block.outputs).chain(block.order.iter().map(|(expr, _)| expr));
        exprs.any(|expr| block.sources_of(expr) >> nth & 1 == 1)
    }
}

/// Whether source `nth` might fail, and one that was written before it is not among those `joined`.
fn might_fail_early(block: &Block, nth: usize, joined: Sources) -> bool {
    !joined & ((1 << nth) - 1) != 0
        && block.sources[nth].plan.operators().flat_map(Plan::exprs).any(Expr::can_fail)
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
