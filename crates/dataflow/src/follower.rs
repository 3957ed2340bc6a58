//! Applies the stream to the cells.
//!
//! For each batch of entries, the live operators first work out their patches, from lookups at the position that
//! the cells still have. Then all cells are patched, and the new position is published for all of them together.
//!
//! An operator that keeps a read waiting for the new position, or takes very long, is left behind. Only its own readers
//! then wait for it. It finishes by itself, and joins the next batch with all the entries that it has missed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use weir_log::Step;
use weir_plan::Range;
use weir_planted::Bug;
use weir_types::{Position, TableId};

use crate::cell::CellId;
use crate::cells::Cells;
use crate::lanes::Lanes;
use crate::limits::{
    CELL_FUEL, CHURNED_LANE_COST, CHURNED_LANES, FILTER_FUEL, FIRST_CREDIT, LANE_COST,
    LEAST_ALLOWANCE, LEAST_OPERATOR_WAIT, MAX_OPERATOR_WAIT, PATCH_COST, PATCHED_ROWS,
    PREFETCHED_CELLS,
};
use crate::live::{Followed, Following, Operator};
use crate::miss::Had;
use crate::operators::{Allowance, Finished, Flow, patches_of};
use crate::pins::Pin;
use crate::quantum::Quantum;
use crate::read::hashes_of;
use crate::run::{Demand, Run};
use crate::shape::{Part, Patch};

impl Cells {
    /// Applies the stream, for ever.
    pub async fn follow(self: Arc<Self>) {
        self.serve_as_keeper();
        tokio::spawn(self.clone().collect_rent());
        let (mut quantum, mut reached) = (Quantum::new(), self.reach(Position(0)).await);
        // The operators that have been left behind, and may still be.
        let mut behind = BTreeSet::new();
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
                    self.apply(steps, (&mut behind, &mut lanes), &mut quantum).await
                }
                Err(gap) => {
                    self.live.write().restart(gap.restart.clone());
                    self.cache.sections().for_each(|mut section| section.clear());
                    self.publish(gap.restart.clone());
                    gap.restart
                }
            };
        }
    }

    /// Waits until someone is waiting for a later position than the cells have.
    async fn until_awaited(&self) {
        let reached = self.now().0;
        let _ = self.awaited.subscribe().wait_for(|&position| position > reached).await;
    }

    /// Applies all `steps` but the first, which the cells have reached. Gives the last.
    async fn apply(
        self: &Arc<Self>,
        steps: Vec<Arc<Step>>,
        (behind, lanes): (&mut BTreeSet<TableId>, &mut Lanes),
        quantum: &mut Quantum,
    ) -> Arc<Step> {
        let last = steps.last().expect("there is the first").outline();
        let (following, has_dropped) = self.live.write().begin(&last);
        if has_dropped {
            self.rent_due.notify_one();
        }
        self.take_in_hints(&following, &steps);
        lanes.review(&following, self.metrics.following_cost.get());
        let (mut tasks, mut outcomes) =
            (self.start_runs(&following, &steps, behind, lanes), Vec::new());
        let own = tasks.pop().unwrap_or_default();
        let start = |runs| {
            let (cells, following, end) = (self.clone(), following.clone(), last.position);
            tokio::spawn(async move {
                cells.follow_lane(&following, runs, end, &mut Quantum::new()).await
            })
        };
        let others = Vec::from_iter(tasks.into_iter().map(start));
        self.prefetch_filter(&following, &steps[1..]);
        outcomes.push(self.follow_lane(&following, own, last.position, quantum).await);
        for step in &steps[1..] {
            self.patch_tables(&following, step, quantum).await;
        }
        for other in others {
            match other.await {
                Ok(outcome) => outcomes.push(outcome),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The node is stopping.
                Err(_) => std::future::pending().await,
            }
        }
        if steps.len() > 1 {
            self.publish(last.clone());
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

    /// Patches the cells of those operators of some `runs` that reach the `end` in time. Gives each run back, with a pin
    /// of its end if it has others.
    async fn follow_lane(
        self: &Arc<Self>,
        following: &Following,
        mut runs: Vec<Run>,
        end: Position,
        quantum: &mut Quantum,
    ) -> Vec<(Run, Option<Arc<Pin>>)> {
        if runs.iter().any(|run| !run.flow.is_done()) && !self.churns(end, 0, 4) {
            let patience = async {
                sleep(LEAST_OPERATOR_WAIT).await;
                let _ =
                    timeout(MAX_OPERATOR_WAIT - LEAST_OPERATOR_WAIT, self.until_awaited()).await;
            };
            tokio::select! {
                biased;
                _ = join_all(runs.iter_mut().map(Run::finish)) => {}
                () = patience => {}
            }
        }
        // The positions of those that are left behind stay readable: the cells keep the one that is published.
        let mut outcomes = Vec::new();
        for mut run in runs {
            let late = (!run.flow.is_done()).then(|| self.leave_behind(following, &mut run));
            for finished in run.flow.take_finished() {
                self.conclude(following, finished, None, quantum).await;
            }
            if late.is_none() {
                run.derive_hints();
            }
            outcomes.push((run, late));
        }
        outcomes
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
                    self.filter.prefetch(family, rows.digests(column));
                }
            }
        }
    }

    /// Takes in the hints of all `steps` but the first, if there is an operator to use them.
    fn take_in_hints(&self, following: &Following, steps: &[Arc<Step>]) {
        let (oldest, mut hints) = (self.pinned()[0].min(steps[0].position), self.hints.write());
        if following.graph().is_none() {
            return hints.clear();
        }
        steps[1..].iter().for_each(|it| hints.take_in(it, oldest, self.churns(it.position, 1, 8)));
    }

    /// Runs up to the last of `steps`, for the operators that are not at work already, by task. The last is the follower's own.
    fn start_runs(
        self: &Arc<Self>,
        following: &Following,
        steps: &[Arc<Step>],
        behind: &mut BTreeSet<TableId>,
        lanes: &Lanes,
    ) -> Vec<Vec<Run>> {
        let (reached, end) = (steps[0].position, steps[steps.len() - 1].position);
        let Some(graph) = following.graph() else { return Vec::new() };
        if self.tuning.is_churned {
            let operators = following.operators.values().map(|(operator, _)| operator);
            operators
                .filter(|it| self.churns(end, it.table.0.into(), 32))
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
        let allowance = Allowance { cost: LEAST_ALLOWANCE, bytes: self.flow_bytes };
        let demand = Demand::new(self.clone(), None);
        let in_step = |lane: usize| {
            let is_ours = |table| !behind.contains(&table) && lanes.of(table) == lane;
            let allowance = Allowance { bytes: allowance.bytes / lanes.count(), ..allowance };
            let flow =
                Flow::of_affected(graph.clone(), steps.to_vec(), is_ours, Some(&demand), allowance);
            (!flow.is_done()).then(|| Run::new(self.clone(), flow, None))
        };
        let start = |(start, operators): (Position, Vec<Arc<Operator>>)| {
            let missed = if start < reached {
                self.steps(start, reached)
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

    /// Holds the operators that `run` has not finished where it began. Gives a pin of where it ends.
    fn leave_behind(&self, following: &Following, run: &mut Run) -> Arc<Pin> {
        run.flow.tell_all();
        let [start, end] = [run.flow.steps().first(), run.flow.steps().last()]
            .map(|step| step.expect("it has a step").position);
        let pin = Arc::new(self.pin(start));
        for table in run.flow.unfinished() {
            let (operator, _) = &following.operators[&table];
            operator.is_busy.store(true, Release);
            *operator.pin.lock() = Some(pin.clone());
            if !Bug::ReadOperatorThatIsBehind.is_planted() {
                operator.frontier.hold(start);
            }
            self.metrics.left_behind.inc();
        }
        Arc::new(self.pin(end))
    }

    /// Finishes a run that has been left behind.
    async fn catch_up(self: Arc<Self>, following: Arc<Following>, mut run: Run, end: Arc<Pin>) {
        let mut quantum = Quantum::new();
        if self.tuning.is_churned {
            sleep(Duration::from_millis(end.position().0 % 8 * 3)).await;
        }
        while !run.flow.is_done() {
            run.progress().await;
            if run.flow.is_done() {
                run.derive_hints();
            }
            for finished in run.flow.take_finished() {
                self.conclude(&following, finished, Some(&end), &mut quantum).await;
            }
        }
        run.keep_learned();
    }

    /// Patches the cells of an operator. It is then in step with the others, unless it is `late` and has reached
    /// only that position.
    async fn conclude(
        self: &Arc<Self>,
        following: &Following,
        Finished { table, patches, cost }: Finished,
        late: Option<&Arc<Pin>>,
        quantum: &mut Quantum,
    ) {
        let (operator, shapes) = &following.operators[&table];
        let cost = cost + PATCH_COST * patches.iter().flatten().map(Vec::len).sum::<usize>() as u64;
        operator.recent_cost.fetch_add(cost, Relaxed);
        // One that keeps giving up without having saved anything runs into debt, and so is seldom tried.
        let is_fined = patches.is_none() && !self.tuning.is_churned;
        self.charge(operator, cost + if is_fined { 2 * FIRST_CREDIT as u64 } else { 0 });
        let Some(patches) = patches else { return self.evict(operator) };
        for (followed, mut patches) in shapes.iter().zip(patches).filter(|(_, it)| !it.is_empty()) {
            self.patch(followed, &mut patches, quantum).await;
        }
        if late.is_some() || !operator.frontier.is_in_step() {
            *operator.pin.lock() = late.cloned();
            match late {
                Some(end) => operator.frontier.hold(end.position()),
                None => operator.frontier.release(),
            }
            if operator.frontier.get().is_none() {
                operator.pin.lock().take();
            }
            operator.moved.notify_waiters();
        }
        if late.is_some() {
            operator.is_busy.store(false, Release);
            self.rested.notify_one();
        }
    }

    /// Patches the cells of the tables that `step` changes.
    async fn patch_tables(
        self: &Arc<Self>,
        following: &Following,
        step: &Step,
        quantum: &mut Quantum,
    ) {
        let (demand, mut patches) = (Demand::new(self.clone(), None), Vec::new());
        let is_followed = |table| following.tables.contains_key(&table);
        for rows in Vec::from_iter(step.entry.changes.by_table(&step.state.catalog, is_followed)) {
            let (shapes, count) = (&following.tables[&rows.table.id], rows.numbers().end);
            self.metrics.cells_sought.inc_by((shapes.len() * count) as u64);
            for first in (0..count).step_by(PATCHED_ROWS) {
                let numbers = first..count.min(first + PATCHED_ROWS);
                for followed in shapes {
                    let some = (rows, numbers.clone());
                    patches_of(&followed.shape, some, step.position, &demand, &mut patches);
                    if !patches.is_empty() {
                        self.patch(followed, &mut patches, quantum).await;
                    }
                }
                quantum.spend(FILTER_FUEL * (shapes.len() * numbers.len()) as u64).await;
            }
        }
    }

    /// Takes some `patches` to the cells and the open holes of one shape. Each cell gets all of its own at once.
    async fn patch(
        self: &Arc<Self>,
        followed: &Arc<Followed>,
        patches: &mut Vec<Patch>,
        quantum: &mut Quantum,
    ) {
        patches.sort_by(|a, b| (&a.key, a.at).cmp(&(&b.key, b.at)));
        let (shape, mut pinned) = (&followed.shape, None);
        let by_key = || patches.chunk_by(|a, b| a.key == b.key);
        let mut ahead = by_key().map(|patches| &patches[0].key);
        for (nth, patches) in by_key().enumerate() {
            if nth % PREFETCHED_CELLS == 0 {
                let keys = ahead.by_ref().take(PREFETCHED_CELLS);
                self.cache.prefetch(&hashes_of(shape.index, keys, shape.part));
            }
            let id = CellId { index: shape.index, key: patches[0].key.clone(), part: shape.part };
            if let Some(rows) =
                self.patch_cell(followed, &id, patches, pinned.get_or_insert_with(|| self.pinned()))
            {
                let range =
                    Range { reverse: id.part == Part::Last, ..Range::head(id.index, id.key, rows) };
                tokio::spawn(self.clone().refill(range));
            }
            quantum.spend(CELL_FUEL * patches.len() as u64).await;
        }
        patches.clear();
    }

    /// Gives how many rows its readers want, if the cell should be computed again before it becomes too short.
    fn patch_cell(
        &self,
        followed: &Arc<Followed>,
        id: &CellId,
        patches: &[Patch],
        pinned: &[Position],
    ) -> Option<usize> {
        let mut holes = followed.holes.lock();
        if let Some(holes) = holes.as_mut().filter(|_| !Bug::GatherNothing.is_planted()) {
            holes.gather(patches);
        }
        let mut section = self.cache.section(id);
        {
            let mut cell = section.peek_mut(id)?;
            // It may be of an operator that has replaced this one, or that this has replaced.
            Arc::ptr_eq(&cell.interest.followed, followed).then_some(())?;
            self.metrics.cells_patched.inc();
            if cell.apply(patches, pinned) && !self.churns(patches[0].at, cell.interest.digest.0, 8)
            {
                return cell.head.take_shortage().then(|| cell.head.wanted());
            }
        }
        section.remove(id);
        None
    }

    /// Computes a cell again, while its readers go on with the old one.
    async fn refill(self: Arc<Self>, range: Range) -> Option<()> {
        let step = self.reach(Position(0)).await;
        let (hole, _pin) = (self.open(&range, &step).await?, self.pin(step.position));
        let least_rows = self.latest(&range).map_or(0, |(_, prefix, _)| prefix.rows.len()) + 1;
        let computed = self.compute(&step, &[(range, least_rows)]).await.ok()?.pop()?;
        let Had::Upquery(prefix, cost) = computed else { return None };
        hole.fill(prefix, step.position, cost).map(drop)
    }
}
