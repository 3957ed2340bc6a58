//! Applies the stream to the cells.
//!
//! For each batch of entries, the live operators first work out their patches, from lookups at the position that
//! the cells still have. Then all cells are patched, and the new position is published for all of them together.
//!
//! An operator that keeps a read waiting for the new position, or takes very long, is left behind. Only its own readers
//! then wait for it. It finishes by itself, and joins the next batch with all the entries that it has missed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use tokio::time::{Instant, timeout};
use weir_log::Step;
use weir_net::Host;
use weir_types::{Position, TableId};

use super::lanes::Lanes;
use super::upkeep::Upkeep;
use crate::cells::{Following, Operator};
use crate::fill::Filler;
use crate::flows::{Mode, Run};
use crate::limits::{
    CHURNED_LANE_COST, CHURNED_LANES, HURRYING_LAG_MICROS, LANE_COST, LEAST_ALLOWANCE,
    MAX_SIEVED_ROWS, PATCHED_ROWS, SEGMENTS_WAIT,
};
use crate::operators::{Allowance, Flow};
use crate::tasks::{Patience, Quantum};

/// The one task of a worker that moves its cells from one position to the next.
pub struct Follower {
    filler: Arc<Filler>,
    upkeep: Arc<Upkeep>,
    /// The operators that have been left behind, and may still be.
    behind: BTreeSet<TableId>,
    lanes: Lanes,
    patience: Patience,
    quantum: Quantum,
}

/// How many of some `steps` to apply together. A longer batch would lose its far keys, and so a follower that is behind would
/// fall further behind.
fn batch_length(steps: &[Arc<Step>]) -> usize {
    let mut rows = 0;
    let overflows = |step: &Arc<Step>| {
        rows += step.entry.changes.len();
        rows > MAX_SIEVED_ROWS
    };
    steps.iter().position(overflows).map_or(steps.len(), |length| length.max(1))
}

impl Follower {
    pub(crate) fn new(host: &Host, filler: Arc<Filler>) -> Follower {
        let lanes = match filler.tuning.is_churned {
            true => Lanes::new(CHURNED_LANES, CHURNED_LANE_COST),
            false => Lanes::new(filler.shards.cores(), LANE_COST),
        };
        let (upkeep, (behind, patience)) =
            (Arc::new(Upkeep::new(host, filler.clone())), Default::default());
        Follower { filler, upkeep, behind, lanes, patience, quantum: Quantum::new() }
    }

    /// Applies the stream, for ever.
    pub async fn follow(mut self) {
        tokio::spawn(self.upkeep.evictor.clone().sweep());
        let mut reached = self.filler.cells.reached();
        loop {
            let steps = tokio::select! {
                biased;
                steps = self.filler.peers.stream.after(reached.position) => steps,
                () = self.upkeep.rested.notified() => Ok(Vec::new()),
            };
            reached = match steps {
                Ok(mut steps) => {
                    steps.truncate(batch_length(&steps));
                    steps.insert(0, reached);
                    self.await_segments(steps[steps.len() - 1].position).await;
                    self.apply(steps).await
                }
                Err(gap) => {
                    self.filler.cells.live.write().restart(gap.restart.clone());
                    self.filler.cells.cache.sections().for_each(|mut section| section.clear());
                    self.publish(gap.restart.clone());
                    gap.restart
                }
            };
        }
    }

    /// Takes the segments to a position before any flow or fill reads there. Each lookup would otherwise go to a replica.
    async fn await_segments(&self, at: Position) {
        let _ = timeout(SEGMENTS_WAIT, self.filler.shards.segments().reach(at)).await;
    }

    fn publish(&self, step: Arc<Step>) {
        self.filler.peers.stream.report_views(step.position);
        self.filler.cells.publish(step);
    }

    /// Applies all `steps` but the first, which the cells have reached. Gives the last.
    async fn apply(&mut self, steps: Vec<Arc<Step>>) -> Arc<Step> {
        let last = steps.last().expect("there is the first").outline();
        let (following, has_dropped) = self.filler.cells.live.write().begin(&last);
        if has_dropped {
            self.upkeep.evictor.has_dead_cells.notify_one();
        }
        let lag = self.filler.peers.stream.head().entry.time - steps[0].entry.time;
        self.quantum.hurry(lag > HURRYING_LAG_MICROS);
        self.prefetch_filter(&following, &steps[1..]);
        self.filler.flows.take_in_hints(&following, &steps);
        self.lanes.review(&following, self.upkeep.evictor.following_cost.get(), last.entry.time);
        let (began, end) = (Instant::now(), (last.position, self.patience));
        let (mut tasks, mut outcomes) = (self.start_runs(&following, &steps), Vec::new());
        let own = tasks.pop().unwrap_or_default();
        let start = |runs| {
            let (upkeep, following, mut quantum) =
                (self.upkeep.clone(), following.clone(), self.quantum);
            tokio::spawn(
                async move { upkeep.follow_lane(&following, runs, end, &mut quantum).await },
            )
        };
        let others = Vec::from_iter(tasks.into_iter().map(start));

        outcomes.push(self.upkeep.follow_lane(&following, own, end, &mut self.quantum).await);
        self.upkeep.patcher.patch_tables(&following, &steps[1..], &mut self.quantum).await;
        for other in others {
            match other.await {
                Ok(outcome) => outcomes.push(outcome),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The node is stopping.
                Err(_) => std::future::pending().await,
            }
        }
        if steps[1..].iter().any(|step| !step.entry.changes.is_empty()) {
            self.patience.note(began.elapsed());
        }
        if steps.len() > 1 {
            self.publish(last.clone());
        }
        for (run, end) in outcomes.into_iter().flatten() {
            self.behind.extend(run.flow.unfinished());
            match end {
                Some(end) => {
                    _ = tokio::spawn(self.upkeep.clone().catch_up(following.clone(), run, end))
                }
                // Freeing a large flow takes a tenth as long as making it.
                None if self.lanes.count() > 1 => _ = tokio::spawn(async { run.keep_learned() }),
                None => run.keep_learned(),
            }
        }
        last
    }

    /// Starts to load the parts of the filter that the first changes of `steps` will be tested against.
    fn prefetch_filter(&self, following: &Following, steps: &[Arc<Step>]) {
        let mut room = PATCHED_ROWS;
        for step in steps {
            let Some(left) = room.checked_sub(step.entry.changes.len()) else { return };
            room = left;
            for rows in step
                .entry
                .changes
                .by_table(&step.state.catalog, |it| following.tested.contains_key(&it))
            {
                for &(column, family) in &following.tested[&rows.table.id] {
                    self.filler.cells.filter.prefetch(family, rows.digests(column));
                }
            }
        }
    }

    /// Runs up to the last of `steps`, for the operators that are not at work already, by task. The last is the follower's own.
    fn start_runs(&mut self, following: &Following, steps: &[Arc<Step>]) -> Vec<Vec<Run<Filler>>> {
        let Follower { filler, upkeep, behind, lanes, .. } = self;
        let (reached, end) = (steps[0].position, steps[steps.len() - 1].position);
        if following.graph().is_none() {
            return Vec::new();
        }
        if filler.tuning.is_churned {
            let operators = following.operators.values().map(|(operator, _)| operator);
            operators
                .filter(|it| filler.tuning.churns(end, it.table.0.into(), 32))
                .for_each(|it| upkeep.evictor.evict_operator(it, &[], None));
        }
        let mut starts = BTreeMap::<Position, Vec<Arc<Operator>>>::new();
        behind.retain(|table| {
            let Some((operator, _)) = following.operators.get(table) else { return false };
            let is_busy = operator.is_busy.load(Acquire);
            let start = operator.frontier.get().filter(|&start| start <= reached);
            if let Some(start) = start.filter(|_| !is_busy) {
                starts.entry(start).or_default().push(operator.clone());
            }
            is_busy || start.is_some()
        });
        let allowance = Allowance { cost: LEAST_ALLOWANCE, bytes: filler.flows.max_bytes };
        let mode = Mode::new(None);
        let demand = filler.flows.demand(&mode);
        let in_step = |lane: usize| {
            let (graph, is_ours) = (lanes.graph(lane), |table| !behind.contains(&table));
            let allowance = Allowance { bytes: allowance.bytes / lanes.count(), ..allowance };
            let mut flow =
                Flow::of_affected(graph.clone(), steps.to_vec(), is_ours, Some(&demand), allowance);
            if flow.is_done() {
                filler.flows.note_tests(&mut flow);
            }
            (!flow.is_done()).then(|| Run::new(filler.clone(), flow, None))
        };
        let start = |(start, operators): (Position, Vec<Arc<Operator>>)| {
            let missed = if start < reached {
                filler.flows.steps(start, reached)
            } else {
                Some(steps[..1].to_vec())
            };
            let Some(mut all) = missed else {
                operators
                    .iter()
                    .for_each(|operator| upkeep.evictor.evict_operator(operator, &[], None));
                return None;
            };
            all.extend_from_slice(&steps[1..]);
            let graph = following.graph_for(&all[0].state.catalog, &operators);
            let outputs = Vec::from_iter(operators.iter().map(|operator| operator.table));
            let flow = Flow::sieved(graph, all, &outputs, Some(&demand), allowance);
            Some(Run::new(filler.clone(), flow, None))
        };
        let rejoining = starts.into_iter().filter_map(start);
        let runs = (0..lanes.count()).filter_map(in_step).chain(rejoining);
        match lanes.count() {
            1 => vec![runs.collect()],
            _ => runs.map(|run| vec![run]).chain([Vec::new()]).collect(),
        }
    }
}
