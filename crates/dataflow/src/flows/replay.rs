//! Replays the past changes to one key, in order to take its rows from one position to another.
//!
//! A table's changes are in the entries. A materialization's take a *private flow*, which patches no cell. It runs only over the
//! entries in which the follower has [tested](crate::keys::Tested) that key.
//!
//! The busier a cluster is, the further keys are from where they are wanted, and the more such a flow costs. So only one who
//! [cannot move](crate::Asker) to where a dear key is may run one. For a read or a new cell, all that can be found here is that
//! the key has not changed. See `journal/workers-apart.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::future::join_all;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{Key, Position, TableId};

use super::Flows;
use super::demand::Mode;
use super::lookups::Lookups;
use super::run::Run;
use crate::cells::{Basis, Hole, Interest};
use crate::funds::{Bill, HeavyBudget};
use crate::keys::{Delta, Part, Patch, Shape, Span};
use crate::limits::{BRIDGE_ALLOWANCE, LEAST_ALLOWANCE, PRIVATE_FLOWS_AT_ONCE};
use crate::operators::{Allowance, Flow, patches_of};
use crate::planted;

/// What may be spent on moving a key.
#[derive(Clone, Copy)]
pub struct Effort {
    pub cost: u64,
    pub may_flow: bool,
}

impl Effort {
    /// That which runs no operator.
    pub const WITHOUT_FLOW: Effort = Effort { cost: BRIDGE_ALLOWANCE, may_flow: false };

    /// That for a heavy key, which would otherwise be computed again at this `cost`.
    pub fn for_heavy_key(cost: u64) -> Effort {
        Effort { cost: cost.saturating_add(LEAST_ALLOWANCE), may_flow: true }
    }
}

/// Replays past changes, with lookups by an `L`.
pub struct Replayer<'a, L> {
    source: &'a Arc<L>,
    pub flows: &'a Flows,
    /// Present if it works for a flow.
    bill: Option<&'a Bill<'a>>,
}

impl<'a, L: Lookups> Replayer<'a, L> {
    pub fn new(source: &'a Arc<L>) -> Self {
        Replayer { source, flows: source.flows(), bill: None }
    }

    /// The same, but with a `bill` it charges that as it goes, and gives up when its budget is spent. Its own lookups then cause
    /// no heavy work, so no replay for a flow leads to another.
    pub fn billed_to(self, bill: Option<&'a Bill<'a>>) -> Self {
        Replayer { bill, ..self }
    }

    /// Whether it works for a flow that can pay for nothing more.
    pub fn is_spent(&self) -> bool {
        self.bill.is_some_and(|bill| bill.left() == 0)
    }

    /// Gives a `hole` the changes after `position` that it lacks, if that can be done with this `effort`.
    pub async fn replay_into(&self, hole: &Hole, position: Position, effort: Effort) -> Option<()> {
        let (Interest { followed, digest }, backlog) = (&hole.interest, &hole.backlog);
        if hole.start() <= position {
            return Some(());
        }
        // To wait for a lock may yield even if that is free.
        let mut failure = match backlog.flow_turn.try_lock() {
            Ok(turn) => turn,
            Err(_) => backlog.flow_turn.lock().await,
        };
        let start = hole.start();
        // Whatever the follower has yet to test, it will find this hole for.
        let is_unchanged = || self.flows.cells.is_unchanged(followed, *digest, position);
        if start <= position || is_unchanged() && backlog.changes.lock().gather_from(position) {
            return Some(());
        }
        failure.is_none_or(|(at, cost)| position > at || effort.cost > cost).then_some(())?;
        let span = (position, start);
        let patches = self.changes_of(&followed.shape, &hole.id.key, span, effort).await;
        let bridged = patches.and_then(|it| backlog.changes.lock().bridge_from(position, it));
        if bridged.is_none() && effort.may_flow && self.bill.is_none() {
            *failure = Some((position, effort.cost));
        }
        bridged
    }

    /// The changes to one key between two positions, unless they cannot be had with this `effort`.
    async fn changes_of(
        &self,
        shape: &Arc<Shape>,
        key: &Key,
        (from, to): (Position, Position),
        effort: Effort,
    ) -> Option<Vec<Patch>> {
        let cost = self.bill.map_or(effort.cost, |bill| effort.cost.min(bill.left()));
        let effort = Effort { cost, ..effort };
        (to.0 - from.0 <= effort.cost).then_some(())?;
        let steps = self.flows.steps(from, to)?;
        let [first, last] = [steps.first()?, steps.last()?].map(|step| &step.state);
        let is_same = !Basis::may_differ(first, last)
            || Basis::of(shape.table, first) == Basis::of(shape.table, last);
        let [first, last] = [first, last].map(|state| &state.catalog);
        (is_same && first.index(shape.index).is_some()).then_some(())?;
        let mut patches = Vec::new();
        if first.is_virtual(shape.table) {
            let spans = self.spans_that_may_change(shape, key, (from, to));
            let part = |&(start, end): &Span| {
                &steps[(start.0 - from.0) as usize..=(end.0 - from.0) as usize]
            };
            let is_sparse = spans != [(from, to)] && Arc::ptr_eq(first, last);
            let parts = if is_sparse { spans.iter().map(part).collect() } else { vec![&steps[..]] };
            if !effort.may_flow {
                return are_quiet(shape.table, &parts).then(Vec::new);
            }
            let budget = HeavyBudget::of(effort.cost);
            let bill = budget.bill();
            let mut found = self.flow_privately((shape, key), &parts, &bill).await;
            // The store may have kept only the first position.
            let is_known =
                |all: &Vec<Patch>| all.iter().all(|it| !matches!(it.delta, Delta::Unknown));
            if is_sparse && !found.as_ref().is_some_and(is_known) {
                found = self.flow_privately((shape, key), &[&steps[..]], &bill).await;
            }
            patches = found?;
        } else {
            // A table's changes are in the entries, and take no operator.
            let mode = Mode::new(Some(key.digest()));
            let demand = self.flows.demand(&mode);
            for step in &steps[1..] {
                for rows in step.entry.changes.by_table(&step.state.catalog, |it| it == shape.table)
                {
                    let count = if key.is_empty() { rows.numbers().len() } else { 0 };
                    ((patches.len() + count) as u64 <= effort.cost).then_some(())?;
                    patches_of(shape, (rows, rows.numbers()), step.position, &demand, &mut patches);
                }
            }
        }
        patches.retain(|patch| patch.key == *key);
        patches.sort_by_key(|patch| patch.at);
        Some(patches)
    }

    /// The parts of a `span` in which a key of a materialization may have changed.
    fn spans_that_may_change(&self, shape: &Shape, key: &Key, span: Span) -> Vec<Span> {
        let covered = || {
            let followed = self.flows.cells.live.read().shape(shape.id())?;
            // An operator that is left behind has its frontier before the others' position is published.
            let reached = self.flows.cells.now().0;
            let reached = reached.min(followed.operator.as_ref()?.frontier.get()?);
            followed.is_live().then_some((followed.since, reached))
        };
        let Some(covered) = covered() else { return vec![span] };
        self.flows.tested.read().changes_within(
            span,
            covered,
            shape.probe.fingerprints(key.digest()),
        )
    }

    /// The patches for the keys with the digest of one, from a flow for each of some `parts` of the stream. The flows and their
    /// lookups are charged to `bill` as they go, and are given up when that or the replayer's own has nothing left.
    async fn flow_privately(
        &self,
        (shape, key): (&Arc<Shape>, &Key),
        parts: &[&[Arc<Step>]],
        bill: &Bill<'_>,
    ) -> Option<Vec<Patch>> {
        let allowance = bill.left();
        let Some([first, ..]) = parts.first() else { return Some(Vec::new()) };
        let graph = self.flows.cells.live.read().private_graph(shape, &first.state.catalog);
        let least_cost = parts.iter().map(|steps| graph.least_cost(&steps[1..])).sum::<u64>();
        (least_cost <= allowance).then_some(())?;
        let mode = Mode::new(Some(key.digest()));
        let heavy = HeavyBudget::of(if self.bill.is_some() { 0 } else { allowance });
        let light = Arc::new(AtomicU64::new(allowance));
        let start = |steps: &&[Arc<Step>]| {
            let cost =
                (allowance / least_cost.max(1)).saturating_mul(4 * graph.least_cost(&steps[1..]));
            let allowance = Allowance { cost, bytes: self.flows.max_bytes };
            let (steps, demand) = (steps.to_vec(), self.flows.demand(&mode));
            let flow = Flow::sieved(graph.clone(), steps, &[shape.table], Some(&demand), allowance);
            Run::new(self.source.clone(), flow, Some(key.digest()))
                .paid_from(light.clone(), heavy.clone())
        };
        let (mut patches, mut lease) = (Vec::new(), self.flows.private_budget.lease());
        for (nth, some) in parts.chunks(PRIVATE_FLOWS_AT_ONCE).enumerate() {
            if nth > 0 {
                tokio::task::yield_now().await;
            }
            let mut runs = Vec::from_iter(some.iter().map(start));
            join_all(Vec::from_iter(runs.iter_mut().map(|run| self.finish(run, bill)))).await;
            for mut run in runs {
                run.flow.is_done().then_some(())?;
                let found = run.flow.take_finished().pop()?.patches?.pop().unwrap_or_default().all;
                lease.grow(Patch::size_of_all(&found)).ok()?;
                patches.extend(found);
            }
        }
        Some(patches)
    }

    async fn finish(&self, run: &mut Run<L>, bill: &Bill<'_>) {
        while !run.flow.is_done() && bill.left() > 0 && !self.is_spent() {
            run.progress().await;
            let cost = run.take_cost();
            self.bill.into_iter().chain([bill]).for_each(|bill| bill.charge(cost));
        }
    }

    /// Takes the first rows of `range` from how they were at one position to how they are at another, which may be
    /// the earlier. Both must be in the stream's window. It may give fewer rows, or fail to tell.
    /// It gives up if that would cost more than `allowance`.
    pub async fn replay_to(
        &self,
        (range, prefix): (&Range, Prefix),
        (from, to): (Position, Position),
        allowance: u64,
    ) -> Option<Prefix> {
        if from == to {
            return Some(prefix);
        }
        let catalog = self.flows.stream.at(from.min(to))?.state.catalog.clone();
        let (index, columns) = (catalog.index(range.index)?, range.key.columns().count());
        let shape = Arc::new(Shape::new(index, columns, Part::of(range)?, &catalog));
        let effort = Effort { cost: allowance, may_flow: true };
        let mut patches =
            self.changes_of(&shape, &range.key, (from.min(to), from.max(to)), effort).await?;
        if to < from {
            patches.reverse();
            patches = Vec::from_iter(
                patches.into_iter().map(|it| Patch { delta: it.delta.inverse(), ..it }),
            );
        }
        self.flows.cells.patched(&shape, (prefix, range.rows), &patches)
    }
}

/// Whether nothing that the rows of a `table` come from happens in some `parts` of the stream, each of which begins with the step before.
fn are_quiet(table: TableId, parts: &[&[Arc<Step>]]) -> bool {
    let Some([first, ..]) = parts.first() else { return true };
    let catalog = &first.state.catalog;
    let (beneath, is_windowed) = (catalog.beneath(table), catalog.is_windowed(table));
    parts.iter().flat_map(|steps| steps.array_windows()).all(|[before, step]| {
        let is_written = step.entry.changes.tables().any(|it| beneath.contains(&it));
        let has_moved = is_windowed && before.window_time() != step.window_time();
        (!is_written || planted::has(Bug::OverlookChangeBeforeHole))
            && (!has_moved || planted::has(Bug::OverlookTickBeforeHole))
    })
}
