//! The shared pass: computes some keys of one index in one scan of all shards, each at one of its replicas.
//!
//! Every worker joins the rows of its own shards, so partners that are sharded alike cost no message. It sends back only
//! its first rows of each key, and the leader of the pass merges those.
//!
//! A key that would read every shard anyway is always computed so. A ranking's keys are when several have been cold
//! at once. Its leader then scans one shard as a sample, which tells what a pass would cost and which keys are long. It keeps
//! all of those as its own cells, and their keepers copy them when they are asked for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_plan::Range;
use weir_planted::Bug;
use weir_types::{HashMap, Key, Position, ShardId};

use super::limits::{
    COLD_SPELL, LEAST_COLD_KEYS, LEAST_LONG_SHARE, MAX_PASS_KEYS, MAX_PASS_ROWS, PASS_FACTOR,
    PASS_REST, POSITION_PATIENCE, SAMPLE_FACTOR, SHARE_PATIENCE, SPARE_SHARE_ROWS,
};
use super::messages::{Head, ScanShare};
use crate::cell::CellId;
use crate::cells::Cells;
use crate::live::ShapeId;
use crate::miss::Source;
use crate::upquery::Share;

/// The rankings whose passes this worker leads, while their keys are cold.
#[derive(Default)]
pub struct Passes(Mutex<HashMap<ShapeId, Demand>>);

struct Demand {
    /// How many keys have been cold, about what they cost, and when that is to be forgotten.
    cold_keys: u64,
    cost: u64,
    until: Instant,
    /// The budget of the last sample, which was not enough.
    tried: u64,
    stage: watch::Sender<Stage>,
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Counting,
    Sampling,
    Scanning(BTreeSet<Key>),
    Resting,
}

fn shape_of(id: &CellId) -> ShapeId {
    (id.index, id.key.columns().count(), id.part)
}

impl Passes {
    /// Waits until no pass is under way that may compute a key, and says whether one was.
    pub async fn wait_for(&self, id: &CellId) -> bool {
        let may_have = |stage: &Stage| match stage {
            Stage::Sampling => true,
            Stage::Scanning(keys) => keys.contains(&id.key),
            Stage::Counting | Stage::Resting => false,
        };
        let stage = self.0.lock().get(&shape_of(id)).map(|demand| demand.stage.subscribe());
        let Some(mut stage) = stage.filter(|stage| may_have(&stage.borrow())) else { return false };
        let _ = stage.wait_for(|stage| !may_have(stage)).await;
        true
    }
}

impl Cells {
    /// Counts so many more heavy `keys` like that of `range` which nobody had, and about what they `cost`. Considers a
    /// pass for all like them if there have been enough.
    pub(super) fn note_cold(self: &Arc<Self>, range: &Range, keys: u64, cost: u64) {
        let (shape, now) = (shape_of(&CellId::of(range).expect("it can be kept")), Instant::now());
        let mut passes = self.keeper.passes.0.lock();
        let is_busy =
            |it: &Demand| matches!(*it.stage.borrow(), Stage::Sampling | Stage::Scanning(_));
        passes.retain(|_, demand| now < demand.until || is_busy(demand));
        let until = now + COLD_SPELL;
        let new = || Demand { cold_keys: 0, cost: 0, until, tried: 0, stage: Default::default() };
        let demand = passes.entry(shape).or_insert_with(new);
        (demand.cold_keys, demand.cost) =
            (demand.cold_keys + keys, demand.cost.saturating_add(cost));
        if *demand.stage.borrow() != Stage::Counting {
            return;
        } else if keys == 0 {
            // Readers that wait for the keys so far bring no new ones.
            demand.until = until;
        }
        let shards = self.stream.head().state.placement.shard_count();
        let earned = (demand.cost / u64::from(shards)).saturating_mul(PASS_FACTOR);
        let max_cost = earned.max(demand.cold_keys * SAMPLE_FACTOR * self.max_light_cost());
        if demand.cold_keys < LEAST_COLD_KEYS || max_cost / 2 < demand.tried {
            return;
        }
        demand.tried = max_cost;
        demand.stage.send_replace(Stage::Sampling);
        let (cells, range, stage) = (self.clone(), range.clone(), demand.stage.clone());
        tokio::spawn(async move {
            let enter = |next, lasts| {
                let mut passes = cells.keeper.passes.0.lock();
                passes.entry(shape).and_modify(|demand| demand.until = Instant::now() + lasts);
                stage.send_replace(next);
            };
            let Some(long) = cells.sample(&range, max_cost).await else {
                enter(Stage::Counting, COLD_SPELL);
                // The keys that have come meanwhile may pay for a larger sample.
                return cells.note_cold(&range, 0, 0);
            };
            if !long.is_empty() {
                stage.send_replace(Stage::Scanning(
                    long.iter().map(|(it, _)| it.key.clone()).collect(),
                ));
                cells.compute_long_keys(long).await;
            }
            enter(Stage::Resting, PASS_REST);
        });
    }

    /// The long keys like that of `range` that have no cell here, each with about how many rows it has. There are none if a
    /// pass would not pay for itself. Gives nothing if finding out would take more than `max_cost`.
    async fn sample(self: &Arc<Self>, range: &Range, max_cost: u64) -> Option<Vec<(Range, u64)>> {
        let step = self.reach(Position(0)).await;
        let (placement, source) = (&step.state.placement, Source::heavy(self, &step));
        let me = self.can_keep(range, &step).then(|| self.me(placement))??;
        let (shard, shards) = (placement.shards_of(me).last()?, placement.shard_count());
        let upquerier = source.upquerier();
        let (counts, cost) =
            Box::pin(upquerier.count_keys(range, shard, max_cost)).await.ok()?.done()?;
        let all_rows = counts.iter().map(|(_, rows)| rows).sum::<u64>();
        // Such keys are each in one shard, and their own keepers compute them with no message.
        let are_local = counts.iter().all(|(key, _)| key.shard(shards) == shard);
        let is_long =
            |rows: u64| rows * u64::from(shards) * cost > self.max_light_cost() * all_rows;
        let long = counts
            .into_iter()
            .filter(|(key, rows)| is_long(*rows) && !key.is_empty() && !are_local);
        let long =
            long.map(|(key, rows)| (Range { key, ..range.clone() }, rows * u64::from(shards)));
        let mut long = Vec::from_iter(long.filter(|(it, _)| self.head_of(it, it.rows).is_none()));
        long.sort_by(|a, b| (b.1, &a.0.key).cmp(&(a.1, &b.0.key)));
        let rows_per_key = self.parts(placement).len() * SPARE_SHARE_ROWS;
        long.truncate(MAX_PASS_KEYS.min(MAX_PASS_ROWS / rows_per_key));
        let long_rows = long.iter().map(|(_, rows)| rows).sum::<u64>();
        Some(if long_rows * LEAST_LONG_SHARE >= all_rows * u64::from(shards) {
            long
        } else {
            Vec::new()
        })
    }

    /// Makes cells of some `long` keys, each of which has about so many rows.
    async fn compute_long_keys(self: &Arc<Self>, long: Vec<(Range, u64)>) -> Option<()> {
        let holes =
            long.iter().map(|(range, _)| self.open_ahead(range)).collect::<Option<Vec<_>>>()?;
        let step = self.reach(holes.last()?.start()).await;
        let _pin = self.can_keep(&long[0].0, &step).then(|| self.pin(step.position))?;
        let parts = self.parts(&step.state.placement);
        let most = |(range, rows): (Range, u64)| {
            let depth = range.rows.saturating_mul(2).saturating_add(rows.isqrt() as usize);
            (range, (depth / parts.len().max(1)).saturating_mul(2).saturating_add(SPARE_SHARE_ROWS))
        };
        let heads = self.pass(&step, long.into_iter().map(most).collect(), &parts).await?;
        for (hole, Head { prefix, at, cost }) in holes.into_iter().zip(heads) {
            hole.fill(prefix, at, cost);
            tokio::task::consume_budget().await;
        }
        Some(())
    }

    /// Computes a key by a pass, if it would read every shard anyway, and the pass succeeds.
    pub(super) async fn compute_by_shares(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
    ) -> Option<Head> {
        let source = Source::heavy(self, step);
        source.upquerier().reads_all_shards(range).then_some(())?;
        self.pass(step, vec![(range.clone(), usize::MAX)], &self.parts(&step.state.placement))
            .await?
            .pop()
    }

    /// Deals all shards to their replicas, evenly, and into as many parts for each as this worker has threads.
    fn parts(&self, placement: &Placement) -> Vec<(Option<WorkerId>, Vec<ShardId>)> {
        let mut dealt = BTreeMap::<_, Vec<_>>::new();
        for shard in (0..placement.shard_count()).map(ShardId) {
            let load = |worker: &WorkerId| dealt.get(&Some(*worker)).map_or(0, Vec::len);
            dealt.entry(placement.live_replicas(shard).min_by_key(load)).or_default().push(shard);
        }
        let parts = dealt.iter().flat_map(|(&worker, shards)| {
            shards
                .chunks(shards.len().div_ceil(self.shards.cores()))
                .map(move |it| (worker, it.to_vec()))
        });
        parts.collect()
    }

    /// The head of each range at `step`, of which each of the `parts` sends at most so many rows. A part that its worker
    /// does not send is scanned here.
    async fn pass(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: Vec<(Range, usize)>,
        parts: &[(Option<WorkerId>, Vec<ShardId>)],
    ) -> Option<Vec<Head>> {
        let scan = |(worker, shards): &(Option<WorkerId>, Vec<ShardId>)| {
            let request =
                ScanShare { at: step.position, ranges: ranges.clone(), shards: shards.clone() };
            let (cells, step, worker) = (self.clone(), step.clone(), *worker);
            // A task of its own, so that this worker's parts have a thread each.
            tokio::spawn(async move {
                let placement = &step.state.placement;
                if let Some(peer) = worker.filter(|_| worker != cells.me(placement)) {
                    let sent = cells.shards.endpoint().call(
                        placement.address(peer),
                        request.clone(),
                        SHARE_PATIENCE,
                    );
                    if let Ok(share @ Some(_)) = sent.await {
                        return share;
                    }
                }
                cells.share_at(&step, &request).await
            })
        };
        let shares = join_all(Vec::from_iter(parts.iter().map(scan))).await.into_iter();
        let mut shares = shares.map(|share| share.ok()?).collect::<Option<Vec<_>>>()?;
        if Bug::LoseShareOfPass.is_planted() {
            shares.truncate(shares.len() / 2);
        }
        let source = Source::heavy(self, step);
        let upquerier = source.upquerier();
        let heads = upquerier.merge_shares(&ranges, &shares).await.ok()?;
        self.keeper.passes_made.inc();
        self.keeper.computed.inc_by(heads.len() as u64);
        Some(
            heads
                .into_iter()
                .map(|(prefix, cost)| Head { prefix, at: step.position, cost })
                .collect(),
        )
    }

    pub(super) async fn scan_share(self: Arc<Self>, request: ScanShare) -> Option<Share> {
        // It begins on the task that reads its connection.
        tokio::task::yield_now().await;
        timeout(POSITION_PATIENCE, self.stream.wait_for(request.at)).await.ok()?;
        let step = self.stream.at(request.at)?.outline();
        let _pin =
            self.can_keep(&request.ranges.first()?.0, &step).then(|| self.pin(step.position))?;
        self.share_at(&step, &request).await
    }

    async fn share_at(self: &Arc<Self>, step: &Arc<Step>, request: &ScanShare) -> Option<Share> {
        let source = Source::heavy(self, step);
        let upquerier = source.upquerier();
        Box::pin(upquerier.share(&request.ranges, &request.shards)).await.ok()?
    }
}
