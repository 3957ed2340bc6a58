//! Gets the rows that no cell had at hand: from the store, from a cell that is elsewhere in time, or by an upquery.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;
use weir_cluster::WorkerId;
use weir_log::Step;
use weir_plan::{Prefix, Range, unfit};
use weir_planted::Bug;
use weir_store::{Priority, is_in_one_shard};
use weir_types::{Position, Result};

use super::Filler;
use super::background::Job;
use super::source::{Source, in_two_kinds};
use crate::asker::{Asker, Had};
use crate::cells::{CellId, Version};
use crate::flows::Replayer;
use crate::limits::{COST_FUEL, HEAVY_KEY_BYTES, HEAVY_KEYS_AT_ONCE, LOOKUP_COST, LOOKUP_WAIT};
use crate::owners::{Computes, Place};
use crate::upquery::{Outcome, by_kind};

impl Filler {
    /// The first rows of each range at `step`. Those that can be are cached. Fails with [`unfit`] if an expression
    /// of a materialization does.
    pub async fn fetch(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
    ) -> Result<Vec<Version>> {
        self.fetch_for(step, ranges, Asker::Snapshot).await
    }

    /// Likewise, for any `asker`.
    pub async fn fetch_for(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Version>> {
        in_two_kinds(
            step,
            ranges,
            async |ranges| {
                let is_late = Bug::RepeatChangeAfterFill.is_planted();
                let at = if is_late { step.position.next() } else { step.position };
                let prefixes = self.read_store(step, at, ranges).await?;
                let keep = |(range, prefix): (_, Prefix)| {
                    let is_spread =
                        |it: &Range| !it.key.is_empty() && !is_in_one_shard(it, &step.state);
                    let shards =
                        if is_spread(range) { step.state.placement.shard_count() } else { 1 };
                    let cost = u64::from(shards) * LOOKUP_COST + prefix.rows.len() as u64;
                    self.keep(range, prefix, step, cost)
                };
                Ok(ranges.iter().zip(prefixes).map(keep).collect())
            },
            async |ranges| {
                let keep = |(range, had)| match had {
                    Had::Cell(version, _) => Ok(version),
                    Had::Upquery(prefix, cost) => Ok(self.keep(range, prefix, step, cost)),
                    Had::Forgone | Had::Failed => Err(unfit()),
                };
                // A key that fails does not keep the others from being kept.
                Vec::from_iter(ranges.iter().zip(self.obtain(step, ranges, asker).await?).map(keep))
                    .into_iter()
                    .collect()
            },
        )
        .await
    }

    /// Likewise, but only heavy keys are cached.
    pub async fn read_through(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Prefix>> {
        in_two_kinds(
            step,
            ranges,
            async |ranges| self.read_store(step, step.position, ranges).await,
            async |ranges| {
                self.recall_or_compute(step, ranges, asker)
                    .await?
                    .into_iter()
                    .map(Outcome::into_result)
                    .collect()
            },
        )
        .await
    }

    pub(super) async fn read_store(
        &self,
        step: &Step,
        at: Position,
        ranges: &[Range],
    ) -> Result<Vec<Prefix>> {
        self.metrics.upqueries.inc_by(ranges.len() as u64);
        self.shards.ranges((at, &step.state), ranges, Priority::Miss).await
    }

    /// The first rows of some ranges of materializations: from cells, by upqueries, or else from their [owners](crate::owners).
    async fn obtain(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Had>> {
        let recalled = self.recall_all(step.position, ranges, asker).await;
        let missing = ranges.iter().zip(&recalled).filter(|(_, version)| version.is_none());
        let missing = Vec::from_iter(missing.map(|(range, _)| (range.clone(), range.rows / 2 + 1)));
        let mut computed = self.compute_for(step, &missing, asker).await?.into_iter();
        let had = |it: Option<(Version, u64)>| it.map(|(version, cost)| Had::Cell(version, cost));
        Ok(recalled.into_iter().filter_map(|it| had(it).or_else(|| computed.next())).collect())
    }

    /// Likewise for ranges that no cell here will do for, and that are to become cells. Each is with the fewest rows for which an
    /// owner's would.
    pub(crate) async fn compute(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[(Range, usize)],
    ) -> Result<Vec<Had>> {
        self.compute_for(step, ranges, Asker::Fill).await
    }

    async fn compute_for(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[(Range, usize)],
        asker: Asker<'_>,
    ) -> Result<Vec<Had>> {
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        asker.spend(0)?;
        self.metrics.keys_computed.inc_by(ranges.len() as u64);
        let source = Source::light(self, step).asked_by(asker);
        let upquerier = &source.upquerier();
        let place = |(range, least_rows): &(Range, usize)| match asker
            .bill_for(range)
            .is_some_and(|bill| bill.is_exhausted())
        {
            true => Place::Heavy,
            false => self.owners.place(range, *least_rows, step, upquerier),
        };
        let placed = Vec::from_iter(ranges.iter().map(|it| (place(it), it.0.clone())));
        let outcomes = by_kind(
            &placed,
            |(place, _)| *place,
            |alike| async move {
                let ranges = Vec::from_iter(alike.iter().map(|(_, range)| range.clone()));
                match alike[0].0 {
                    Place::Here(most) => upquerier.heads(&ranges, most).await,
                    Place::Home(home) => {
                        Box::pin(self.fetch_from(home, step, &ranges, asker)).await
                    }
                    Place::Heavy => Ok(vec![Outcome::Heavy; ranges.len()]),
                }
            },
        )
        .await?;
        let mut heavy = Vec::new();
        for (nth, outcome) in outcomes.iter().enumerate() {
            match outcome {
                // What has been computed is worth having, whatever it cost.
                Outcome::Done { cost, .. } => {
                    _ = asker.spend(*cost);
                    asker.bill_for(&placed[nth].1).inspect(|it| it.charge(*cost));
                }
                Outcome::Heavy => {
                    let (place, range) = &placed[nth];
                    // It has been tried as a light key.
                    if *place != Place::Heavy {
                        _ = asker.spend(self.tuning.max_light_cost());
                        asker.bill_for(range).inspect(|it| it.charge(self.tuning.max_light_cost()));
                    }
                    heavy.push(nth);
                }
                Outcome::Failed => {}
            }
        }
        let mut lease = source.memory.budget().lease();
        lease.grow(HEAVY_KEY_BYTES * heavy.len().min(HEAVY_KEYS_AT_ONCE))?;
        let fetch = |nth: usize| {
            Box::pin(self.owners.fetch_heavy(self, step, &ranges[nth].0, ranges[nth].1, asker))
        };
        let heavy = stream::iter(heavy).map(fetch).buffered(HEAVY_KEYS_AT_ONCE);
        // One that fails does not keep the others from becoming cells.
        let heavy = heavy.collect::<Vec<_>>().await;
        let mut heavy = heavy.into_iter().collect::<Result<Vec<_>>>()?.into_iter();
        let had = |outcome| match outcome {
            Outcome::Done { value, cost } => Had::Upquery(value, cost),
            Outcome::Heavy => heavy.next().expect("each has been fetched"),
            Outcome::Failed => Had::Failed,
        };
        Ok(outcomes.into_iter().map(had).collect())
    }

    /// The outcomes of light upqueries of `ranges`, from their `home` if that answers in time.
    async fn fetch_from(
        self: &Arc<Self>,
        home: WorkerId,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let source = Source::light(self, step).asked_by(asker);
        self.owners.exact.fetch(home, step, ranges, &source.upquerier()).await
    }

    /// The first rows of some ranges of materializations. Those that cells had cost only their replays.
    pub(crate) async fn recall_or_compute(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let outcome = |had| match had {
            Had::Cell(version, cost) => Outcome::Done { value: version.prefix, cost },
            Had::Upquery(value, cost) => Outcome::Done { value, cost },
            Had::Forgone => Outcome::Heavy,
            Had::Failed => Outcome::Failed,
        };
        Ok(self.obtain(step, ranges, asker).await?.into_iter().map(outcome).collect())
    }

    /// [Recalls](Self::recall) some ranges at once.
    pub(crate) async fn recall_all(
        self: &Arc<Self>,
        at: Position,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Vec<Option<(Version, u64)>> {
        let is_kept = |range: &Range| {
            CellId::of(range).is_some_and(|id| self.cells.cache.section(&id).peek(&id).is_some())
        };
        if !ranges.iter().any(is_kept) {
            return ranges.iter().map(|_| None).collect();
        }
        join_all(Vec::from_iter(ranges.iter().map(|range| self.recall(range, at, asker)))).await
    }

    /// The first rows of `range` `at` a position, from a cell that does not have them at hand. Its operator may be
    /// behind, the rows may be in its reserve, or it may have changed since. No fill replays its changes. Gives
    /// what a flow is to pay for that too.
    async fn recall(
        self: &Arc<Self>,
        range: &Range,
        at: Position,
        asker: Asker<'_>,
    ) -> Option<(Version, u64)> {
        let id = CellId::of(range)?;
        let (operator, cost) = {
            let section = self.cells.cache.section(&id);
            let cell = section.peek(&id).filter(|cell| cell.head.depth() > range.rows / 2)?;
            (cell.interest.followed.operator.clone()?, cell.cost())
        };
        // The follower itself looks ahead of the cache, and must not wait for that.
        let reached = self.cells.now().0;
        if at > reached {
            self.cells.hasten(at);
        } else {
            if operator.frontier.get()? < at {
                let _pin = self.cells.pin(at);
                timeout(self.patience_for(cost), operator.reach(at)).await.ok()?;
            }
            let mut section = self.cells.cache.section(&id);
            let mut cell = section.get_mut(&id)?;
            cell.head.widen(range.rows);
            if let Some(version) = cell.read(at, range.rows) {
                return Some((version, 0));
            }
        }
        (self.tuning.is_dear(cost) && !asker.can_move()).then_some(())?;
        let (latest, prefix, _) = self.cells.latest(range)?;
        let bill = asker.bill_for(range);
        let replayer = Replayer::new(self).billed_to(bill.as_ref());
        let prefix = Box::pin(replayer.replay_to((range, prefix), (latest, at), cost)).await?;
        let is_long = prefix.is_complete || prefix.rows.len() > range.rows / 2;
        let version = Version { prefix, since: at, dependency: None };
        is_long.then_some((version, bill.map_or(0, |bill| bill.total())))
    }

    /// How long to wait for an operator that is behind, rather than do its work again for a key that has had this `cost`.
    fn patience_for(&self, cost: u64) -> Duration {
        match cost > self.tuning.max_light_cost() {
            true => Duration::from_nanos(cost * COST_FUEL).max(LOOKUP_WAIT[1]),
            false => self.flows.lookup_patience.lock().rather_than_look_up(),
        }
    }
}

impl Computes for Filler {
    fn hurry(&self, step: &Step, range: &Range) {
        let index = step.state.catalog.index(range.index);
        index.inspect(|it| self.background.hurry(it.table, Some(range.key.digest())));
    }

    async fn compute_heavy(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
    ) -> Result<Outcome<Prefix>> {
        let index = step.state.catalog.index(range.index).expect("a range is of an index");
        let source = Source::heavy(self, step, Job { table: index.table, key: range.key.digest() });
        let upquerier = source.upquerier();
        Ok(Box::pin(upquerier.heads(std::slice::from_ref(range), None)).await?.remove(0))
    }

    async fn compute_light(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
    ) -> Option<(Prefix, u64)> {
        let (source, most) = (Source::light(self, step), Some(self.tuning.max_light_cost()));
        let upquerier = source.upquerier();
        Box::pin(upquerier.heads(std::slice::from_ref(range), most)).await.ok()?.pop()?.done()
    }
}
