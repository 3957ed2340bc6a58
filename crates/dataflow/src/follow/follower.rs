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

use tokio::time::Instant;
use weir_log::Step;
use weir_types::{Position, TableId};

use super::lanes::Lanes;
use crate::cells::{Following, Operator};
use crate::fill::Filler;
use crate::flows::{Mode, Run};
use crate::limits::{CHURNED_LANE_COST, CHURNED_LANES, LANE_COST, LEAST_ALLOWANCE, PATCHED_ROWS};
use crate::operators::{Allowance, Flow};
use crate::tasks::{Patience, Quantum};

impl Filler {
    /// Applies the stream, for ever.
    pub async fn follow(self: Arc<Self>) {
        self.serve_as_keeper();
        tokio::spawn(self.clone().collect_rent());
        let (mut quantum, mut reached) = (Quantum::new(), self.cells.reach(Position(0)).await);
        // The operators that have been left behind, and may still be.
        let (mut behind, mut patience) = (BTreeSet::new(), Patience::default());
        let mut lanes = match self.tuning.is_churned {
            true => Lanes::new(CHURNED_LANES, CHURNED_LANE_COST),
            false => Lanes::new(self.shards.cores(), LANE_COST),
        };
        loop {
            let steps = tokio::select! {
                biased;
                steps = self.stream.after(reached.position) => steps,
                () = self.rested.notified() => Ok(Vec::new()),
            };
            reached = match steps {
                Ok(mut steps) => {
                    steps.insert(0, reached);
                    self.apply(steps, (&mut behind, &mut lanes, &mut patience), &mut quantum).await
                }
                Err(gap) => {
                    self.cells.live.write().restart(gap.restart.clone());
                    self.cells.cache.sections().for_each(|mut section| section.clear());
                    self.stream.report_views(gap.restart.position);
                    self.cells.publish(gap.restart.clone());
                    gap.restart
                }
            };
        }
    }

    /// Applies all `steps` but the first, which the cells have reached. Gives the last.
    async fn apply(
        self: &Arc<Self>,
        steps: Vec<Arc<Step>>,
        (behind, lanes, patience): (&mut BTreeSet<TableId>, &mut Lanes, &mut Patience),
        quantum: &mut Quantum,
    ) -> Arc<Step> {
        let last = steps.last().expect("there is the first").outline();
        let (following, has_dropped) = self.cells.live.write().begin(&last);
        if has_dropped {
            self.rent_due.notify_one();
        }
        self.prefetch_filter(&following, &steps[1..]);
        self.flows.take_in_hints(&following, &steps);
        steps[1..].iter().for_each(|step| self.admission.tolls.take_in(step));
        lanes.review(&following, self.metrics.following_cost.get(), last.entry.time);
        let (began, end) = (Instant::now(), (last.position, *patience));
        let (mut tasks, mut outcomes) =
            (self.start_runs(&following, &steps, behind, lanes), Vec::new());
        let own = tasks.pop().unwrap_or_default();
        let start = |runs| {
            let (filler, following) = (self.clone(), following.clone());
            tokio::spawn(async move {
                filler.follow_lane(&following, runs, end, &mut Quantum::new()).await
            })
        };
        let others = Vec::from_iter(tasks.into_iter().map(start));

        outcomes.push(self.follow_lane(&following, own, end, quantum).await);
        self.patch_tables(&following, &steps[1..], quantum).await;
        for other in others {
            match other.await {
                Ok(outcome) => outcomes.push(outcome),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The node is stopping.
                Err(_) => std::future::pending().await,
            }
        }
        if steps[1..].iter().any(|step| !step.entry.changes.is_empty()) {
            patience.note(began.elapsed());
        }
        if steps.len() > 1 {
            self.stream.report_views(last.position);
            self.cells.publish(last.clone());
        }
        for (run, end) in outcomes.into_iter().flatten() {
            behind.extend(run.flow.unfinished());
            match end {
                Some(end) => _ = tokio::spawn(self.clone().catch_up(following.clone(), run, end)),
                // Freeing a large flow takes a tenth as long as making it.
                None if lanes.count() > 1 => _ = tokio::spawn(async { run.keep_learned() }),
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
                    self.cells.filter.prefetch(family, rows.digests(column));
                }
            }
        }
    }

    /// Runs up to the last of `steps`, for the operators that are not at work already, by task. The last is the follower's own.
    fn start_runs(
        self: &Arc<Self>,
        following: &Following,
        steps: &[Arc<Step>],
        behind: &mut BTreeSet<TableId>,
        lanes: &Lanes,
    ) -> Vec<Vec<Run<Filler>>> {
        let (reached, end) = (steps[0].position, steps[steps.len() - 1].position);
        let Some(graph) = following.graph() else { return Vec::new() };
        if self.tuning.is_churned {
            let operators = following.operators.values().map(|(operator, _)| operator);
            operators
                .filter(|it| self.tuning.churns(end, it.table.0.into(), 32))
                .for_each(|it| self.evict(it));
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
        let allowance = Allowance { cost: LEAST_ALLOWANCE, bytes: self.flows.max_bytes };
        let mode = Mode::new(None);
        let demand = self.flows.demand(&mode);
        let in_step = |lane: usize| {
            let is_ours = |table| !behind.contains(&table) && lanes.of(table) == lane;
            let allowance = Allowance { bytes: allowance.bytes / lanes.count(), ..allowance };
            let mut flow =
                Flow::of_affected(graph.clone(), steps.to_vec(), is_ours, Some(&demand), allowance);
            if flow.is_done() {
                self.flows.note_tests(&mut flow);
            }
            (!flow.is_done()).then(|| Run::new(self.clone(), flow, None))
        };
        let start = |(start, operators): (Position, Vec<Arc<Operator>>)| {
            let missed = if start < reached {
                self.flows.steps(start, reached)
            } else {
                Some(steps[..1].to_vec())
            };
            let Some(mut all) = missed else {
                operators.iter().for_each(|operator| self.evict(operator));
                return None;
            };
            all.extend_from_slice(&steps[1..]);
            let graph = following.graph_for(&all[0].state.catalog, &operators);
            let outputs = Vec::from_iter(operators.iter().map(|operator| operator.table));
            let flow = Flow::new(graph, all, &outputs, allowance);
            Some(Run::new(self.clone(), flow, None))
        };
        let rejoining = starts.into_iter().filter_map(start);
        let runs = (0..lanes.count()).filter_map(in_step).chain(rejoining);
        match lanes.count() {
            1 => vec![runs.collect()],
            _ => runs.map(|run| vec![run]).chain([Vec::new()]).collect(),
        }
    }
}
