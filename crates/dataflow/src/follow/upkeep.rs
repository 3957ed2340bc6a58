//! Takes operators to the end of a batch, and patches their cells.
//!
//! One that is too slow is left behind. Its frontier is held at the start of the batch *before* the new position is published,
//! and moves only after its cells have been patched. So no reader finds a cell at a position that it has not reached.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use futures::future::join_all;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use weir_net::Host;
use weir_planted::Bug;
use weir_types::{Position, prefetch_all};

use super::eviction::Evictor;
use super::patcher::{Delivery, Patcher};
use crate::cells::{Following, Pin};
use crate::fill::Filler;
use crate::flows::Run;
use crate::limits::{PATCH_COST, SHAPE_COST};
use crate::operators::{Finished, Flow, Patches};
use crate::tasks::{Patience, Quantum};

pub struct Upkeep {
    pub filler: Arc<Filler>,
    pub patcher: Patcher,
    pub evictor: Arc<Evictor>,
    /// Tells the follower that an operator which was left behind can go on.
    pub rested: Notify,
    left_behind: Counter,
}

impl Upkeep {
    pub fn new(host: &Host, filler: Arc<Filler>) -> Upkeep {
        Upkeep {
            patcher: Patcher::new(host, filler.clone()),
            evictor: Arc::new(Evictor::new(host, filler.cells.clone(), filler.admission.clone())),
            filler,
            rested: Notify::new(),
            left_behind: host.metric(
                "operators_left_behind",
                "Times that an operator had to catch up by itself",
            ),
        }
    }

    /// Patches the cells of those operators of some `runs` that reach the `end` in time. Gives each run back, with a pin
    /// of its end if it has others.
    pub async fn follow_lane(
        &self,
        following: &Following,
        mut runs: Vec<Run<Filler>>,
        (end, patience): (Position, Patience),
        quantum: &mut Quantum,
    ) -> Vec<(Run<Filler>, Option<Arc<Pin>>)> {
        runs.iter_mut().for_each(|run| run.quantum = *quantum);
        if runs.iter().any(|run| !run.flow.is_done()) && !self.filler.tuning.churns(end, 0, 4) {
            let patience = async {
                let [least, most] = patience.waits();
                sleep(least).await;
                let _ = timeout(most - least, self.filler.cells.until_awaited()).await;
            };
            tokio::select! {
                biased;
                _ = join_all(runs.iter_mut().map(Run::finish)) => {}
                () = patience => {}
            }
        }
        runs.first().inspect(|run| *quantum = run.quantum);
        // The positions of those that are left behind stay readable: the cells keep the one that is published.
        let mut outcomes = Vec::new();
        for mut run in runs {
            let late = (!run.flow.is_done()).then(|| self.leave_behind(following, &mut run));
            self.conclude(following, &mut run.flow, None, quantum).await;
            outcomes.push((run, late));
        }
        outcomes
    }

    /// Holds the operators that `run` has not finished where it began. Gives a pin of where it ends.
    fn leave_behind(&self, following: &Following, run: &mut Run<Filler>) -> Arc<Pin> {
        run.flow.tell_all();
        let [start, end] = [run.flow.steps().first(), run.flow.steps().last()]
            .map(|step| step.expect("it has a step").position);
        let pin = Arc::new(self.filler.cells.pin(start));
        for table in run.flow.unfinished() {
            let (operator, _) = &following.operators[&table];
            operator.is_busy.store(true, Release);
            *operator.pin.lock() = Some(pin.clone());
            if !Bug::ReadOperatorThatIsBehind.is_planted() {
                operator.frontier.hold(start);
            }
            self.left_behind.inc();
        }
        Arc::new(self.filler.cells.pin(end))
    }

    /// Finishes a run that has been left behind.
    pub async fn catch_up(
        self: Arc<Self>,
        following: Arc<Following>,
        mut run: Run<Filler>,
        end: Arc<Pin>,
    ) {
        let mut quantum = run.quantum;
        if self.filler.tuning.is_churned {
            sleep(Duration::from_millis(end.position().0 % 8 * 3)).await;
        }
        while !run.flow.is_done() {
            run.progress().await;
            self.conclude(&following, &mut run.flow, Some(&end), &mut quantum).await;
        }
        run.keep_learned();
    }

    /// Patches the cells of the operators that a `flow` has finished. They are then in step with the others, unless they are `late` and have reached
    /// only that position.
    async fn conclude(
        &self,
        following: &Following,
        flow: &mut Flow,
        late: Option<&Arc<Pin>>,
        quantum: &mut Quantum,
    ) {
        self.filler.flows.note_tests(flow);
        let all = Vec::from_iter(
            flow.take_finished().into_iter().map(|it| (&following.operators[&it.table], it)),
        );
        for ((operator, shapes), _) in &all {
            prefetch_all(std::slice::from_ref(&**operator));
            prefetch_all(shapes);
        }
        let (mut deliveries, mut followed) = (Vec::new(), Vec::with_capacity(all.len()));
        for ((operator, shapes), Finished { patches, cost, .. }) in all {
            let sum = |of: fn(&Patches) -> u64| patches.iter().flatten().map(of).sum::<u64>();
            let (charged, patching) =
                (sum(Patches::cost), PATCH_COST * sum(|it| it.all.len() as u64));
            operator.recent_cost.fetch_add(cost + patching, Relaxed);
            self.evictor.following_cost.inc_by(cost + patching);
            self.filler.cells.ledger.note(operator.table, cost + patching);
            let Some(patches) = patches else {
                let loss = (!self.filler.tuning.is_churned).then_some(cost.max(SHAPE_COST));
                self.evictor.evict_operator(operator, shapes, loss);
                continue;
            };
            self.evictor.charge(shapes, cost.saturating_sub(charged));
            let some = shapes.iter().zip(patches).filter(|(_, patches)| patches.rows() > 0);
            deliveries.extend(some.map(|(followed, patches)| Delivery { followed, patches }));
            followed.push(operator);
        }
        self.patcher.deliver(deliveries, quantum).await;
        for operator in
            followed.into_iter().filter(|it| late.is_some() || !it.frontier.is_in_step())
        {
            *operator.pin.lock() = late.cloned();
            match late {
                Some(end) => operator.frontier.hold(end.position()),
                None => operator.frontier.release(),
            }
            if operator.frontier.get().is_none() {
                operator.pin.lock().take();
            }
            operator.moved.notify_waiters();
            if late.is_some() {
                operator.is_busy.store(false, Release);
                self.rested.notify_one();
            }
        }
    }
}
