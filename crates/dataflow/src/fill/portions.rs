//! Carries the portions of a long upquery to the workers that compute them.
//!
//! A portion may take any time, for as long as its worker is up and answers pings.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_cluster::WorkerId;
use weir_log::Step;
use weir_net::{NewestFormat, Request};
use weir_types::{Key, Position, ShardId, TableId};

use super::Filler;
use super::background::Job;
use super::limits::{
    CHURNED_PORTION_ROWS, CHURNED_REDUCED_BYTES, PING_INTERVAL, PING_PATIENCE, PORTION_PATIENCE,
};
use super::source::Source;
use super::turns::Kind;
use crate::cells::Basis;
use crate::owners::FORMAT;
use crate::tasks::{Movable, on_own_task};
use crate::upquery::{Helpers, Outcome, Reduced, Task};

impl Helpers for Source<'_> {
    fn deal(&self) -> Vec<(Option<WorkerId>, Vec<ShardId>)> {
        self.end_turn();
        let (head, mut dealt) = (self.filler.peers.stream.head(), BTreeMap::<_, Vec<_>>::new());
        let is_same = head.state.placement.shard_count() == self.step.state.placement.shard_count();
        let placement = if is_same { &head.state.placement } else { &self.step.state.placement };
        for shard in (0..placement.shard_count()).map(ShardId) {
            // A home has the shard in memory.
            let rank = |&worker: &WorkerId| {
                (!placement.is_home(shard, worker), dealt.get(&Some(worker)).map_or(0, Vec::len))
            };
            dealt.entry(placement.live_replicas(shard).min_by_key(rank)).or_default().push(shard);
        }
        dealt.into_iter().collect()
    }

    fn send(&self, worker: WorkerId, task: Task) -> BoxFuture<'static, Option<Outcome<Reduced>>> {
        let (filler, step, heavy) = (self.filler.clone(), self.step.clone(), self.heavy);
        Box::pin(async move {
            let (endpoint, at) = (&filler.peers.endpoint, step.position);
            let Job { table, key } = job_of(&task);
            let address =
                filler.peers.stream.head().state.placement.workers.get(&worker)?.address.clone();
            // Whoever computes a light key is waiting for it.
            let is_urgent = || heavy.is_none_or(|it| filler.background.is_urgent(it));
            let (is_here, can_hurry) =
                (address == *endpoint.address(), step.state.format >= FORMAT);
            let is_lost = async {
                loop {
                    sleep(PING_INTERVAL).await;
                    filler.shards.keep(at);
                    let has_answered = match is_urgent() {
                        true if is_here => (filler.background.hurry(table, Some(key)), true).1,
                        _ if is_here => true,
                        _ if !filler.peers.stream.head().state.placement.is_up(worker) => false,
                        true if can_hurry => {
                            endpoint.call(&address, Hurry(table), PING_PATIENCE).await.is_ok()
                        }
                        _ => endpoint.call(&address, NewestFormat, PING_PATIENCE).await.is_ok(),
                    };
                    if !has_answered {
                        return;
                    }
                }
            };
            let reduce = async {
                if is_here {
                    return filler.reduce(step.clone(), task, is_urgent()).await;
                }
                let help = Help { at, task, is_urgent: can_hurry && is_urgent() };
                endpoint.call(&address, help, PORTION_PATIENCE).await.ok()?
            };
            tokio::select! {
                biased;
                reduced = reduce => reduced,
                () = is_lost => None,
            }
        })
    }

    fn max_light_cost(&self) -> u64 {
        self.filler.tuning.max_light_cost()
    }

    fn forced_sizes(&self) -> Option<(usize, usize)> {
        let is_cramped = self.filler.tuning.churns(self.step.position, 0, 3);
        let bytes = CHURNED_REDUCED_BYTES[usize::from(is_cramped)];
        self.filler.tuning.is_churned.then_some((CHURNED_PORTION_ROWS, bytes))
    }
}

impl Filler {
    pub(crate) async fn help(self: Arc<Self>, help: Help) -> Option<Outcome<Reduced>> {
        let Help { at, task, is_urgent } = help;
        on_own_task(async move {
            let (step, table) = (self.peers.step_for_peer(at).await?, task.table());
            // Nothing says that its sender has given it up. One that still wants it, at an old snapshot, computes it itself.
            let is_replaced =
                Basis::until_replaced(table, &step.state, || self.peers.stream.head());
            tokio::select! {
                biased;
                reduced = self.reduce(step.clone(), task, is_urgent) => reduced,
                () = is_replaced => None,
            }
        })
        .await
    }

    fn reduce(
        self: &Arc<Self>,
        step: Arc<Step>,
        task: Task,
        is_urgent: bool,
    ) -> Movable<Option<Outcome<Reduced>>> {
        let (filler, job) = (self.clone(), job_of(&task));
        if is_urgent {
            self.background.hurry(job.table, Some(job.key));
            self.metrics.urgent_portions.inc();
        }
        let reduce = async move {
            let (source, mut lease) = (Source::heavy(&filler, &step, job), filler.budget.lease());
            lease.grow(task.size()).ok()?;
            let kind = Kind { number: task.kind(), is_scan: task.is_scan(), is_urgent };
            let turn = filler.background.turns.take(kind, job.key.0).await;
            *source.turn.lock() = Some(turn);
            filler.metrics.portions.inc();
            source.upquerier().reduce(task).await.ok()
        };
        self.background.blocking.movable(None, Box::pin(reduce))
    }
}

fn job_of(task: &Task) -> Job {
    Job { table: task.table(), key: Key::of(task.values()).digest() }
}

/// Asks for a portion of an upquery.
#[derive(Serialize, Deserialize)]
pub struct Help {
    pub at: Position,
    pub task: Task,
    /// Whether a reader waits for it.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub is_urgent: bool,
}

/// Says that a reader waits for the portions of a materialization that have been asked for.
#[derive(Serialize, Deserialize)]
pub struct Hurry(pub TableId);

impl Request for Hurry {
    const METHOD: &'static str = "owner.hurry";
    type Reply = ();
}

impl Request for Help {
    const METHOD: &'static str = "keeper.help";
    /// Absent if it could not be had there, for whatever reason.
    type Reply = Option<Outcome<Reduced>>;
}
