//! The first rows of a key of a materialization's index.
//!
//! No index has them in order, so all the key's rows are computed and the best are kept. A head of `k` of `n` rows
//! gets `2k + √n`, so that it seldom runs short as it is followed (Yi and others, *Efficient maintenance of
//! materialized top-k views*). Where an index on disk does have the order, a long key is [walked](Walk) instead.

use std::sync::Arc;

use futures::future::try_join_all;
use weir_plan::{Prefix, Range, Route, Walk};
use weir_types::{Key, Result};

use super::Upquery;
use super::best::Best;
use super::limits::{
    LEAST_WALKED_COST, LOOKUP_COST, MAX_COST_BEFORE_WALK, MAX_WALKED_ROWS, WALKED_COST_PER_ROW,
};
use super::outcome::Outcome;
use super::replay::{Probe, Replay};
use super::routes::Heads;
use super::scatter::{Gathered, Scatter};

impl Heads {
    pub async fn compute(
        &self,
        upquery: Upquery<'_>,
        ranges: Vec<&Range>,
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        // A walk's reads are not recorded, and it sees no writes.
        let Some(walk) = self.walk.as_ref().filter(|_| upquery.transaction.is_none()) else {
            return self.sort(upquery, &ranges, max_cost).await;
        };
        let may_be_short = |range: &Range| !range.key.is_empty() && range.bounds.is_none();
        let short = Vec::from_iter(ranges.iter().copied().filter(|range| may_be_short(range)));
        let most = MAX_COST_BEFORE_WALK.min(max_cost.unwrap_or(u64::MAX));
        let mut sorted = self.sort(upquery, &short, Some(most)).await?.into_iter();
        let mut outcomes = Vec::new();
        for range in ranges {
            let sorted = may_be_short(range).then(|| sorted.next()).flatten();
            outcomes.push(async move {
                if let Some(outcome) = sorted.filter(|outcome| *outcome != Outcome::Heavy) {
                    return Ok(outcome);
                }
                // If the rows are rare, all workers find them sooner than one walks to them.
                let may_scatter =
                    upquery.helpers.is_some() && max_cost.is_none() && range.bounds.is_none();
                let patience =
                    WALKED_COST_PER_ROW.saturating_mul(range.rows as u64).max(LEAST_WALKED_COST);
                let most = if may_scatter { Some(patience) } else { max_cost };
                match self.walk(walk, upquery, range, most).await? {
                    Outcome::Heavy if may_scatter => {
                        Ok(self.sort(upquery, &[range], None).await?.remove(0))
                    }
                    outcome => Ok(outcome),
                }
            });
        }
        try_join_all(outcomes).await
    }

    async fn sort(
        &self,
        upquery: Upquery<'_>,
        ranges: &[&Range],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let replay = upquery.replay(ranges.len(), max_cost);
        let probes =
            ranges.iter().enumerate().map(|(at, range)| Probe::new(at, range.key.values()));
        let probes = Vec::from_iter(probes);
        let mut heads = Vec::from_iter(ranges.iter().map(|range| Best {
            keeps_all: self.keeps_all,
            ..Best::new(range, replay.sources.budget)
        }));
        if let Some(mut scatter) = Scatter::new(&self.route, &probes, &replay).map(Box::new) {
            let (head, order) = (&mut heads[0], &self.order);
            while let Some(gathered) = Box::pin(scatter.gather(Some(head), &replay)).await? {
                match gathered {
                    Gathered::Reduced(reduced) => head.merge(reduced, order)?,
                    Gathered::Pieces(pieces) => {
                        pieces.iter().try_for_each(|it| head.offer(&it.found.rows, Some(order)))?
                    }
                }
            }
        } else {
            self.gather((&self.route, probes), &mut heads, &replay).await?;
        }
        Ok(heads
            .into_iter()
            .enumerate()
            .map(|(at, it)| replay.outcome(at, it.finish(true)))
            .collect())
    }

    /// Offers the rows of each probe to the head of its owner.
    async fn gather(
        &self,
        (route, probes): (&Arc<Route>, Vec<Probe>),
        heads: &mut [Best<'_>],
        replay: &Replay<'_>,
    ) -> Result<()> {
        let owners = Vec::from_iter(probes.iter().map(|probe| probe.owner));
        let mut found = replay.open_uncached(route, probes);
        while let Some(pieces) = found.next(replay).await? {
            for piece in pieces {
                let head = &mut heads[owners[piece.probe]];
                let order = (!self.is_single || head.range.bounds.is_some()).then_some(&self.order);
                head.offer(&piece.found.rows, order)?;
            }
        }
        Ok(())
    }

    /// Computes the rows of one value after another of the column that follows the key, until it has enough.
    async fn walk(
        &self,
        Walk { access, order, then }: &Walk,
        upquery: Upquery<'_>,
        range: &Range,
        max_cost: Option<u64>,
    ) -> Result<Outcome<Prefix>> {
        let (replay, values) = (upquery.replay(1, max_cost), range.key.values());
        let (key, mut head) = (access.key_for(&values), [Best::new(range, replay.sources.budget)]);
        let bounds = range.bounds.as_deref().map(|(start, end)| {
            let (start, _) = moved(start, (&range.key, &key));
            let (end, is_cut) = moved(end, (&range.key, &key));
            Box::new((start, if is_cut { end.past() } else { end }))
        });
        let wanted = range.rows.saturating_mul(if bounds.is_some() { 1 } else { 2 }).max(1);
        let (columns, rows) = (access.key.len(), wanted.min(MAX_WALKED_ROWS));
        let mut walked = Range { index: access.index, key, reverse: range.reverse, bounds, rows };
        let shards = if columns == 0 { replay.sources.snapshot.shard_count().into() } else { 1 };
        let has_all = loop {
            let prefix = replay.sources.snapshot.ranges(vec![walked.clone()]).await?.swap_remove(0);
            replay.charge(0, shards * LOOKUP_COST + prefix.rows.len() as u64);
            let next =
                prefix.rows.iter().map(|row| order.value(row, order.columns[columns].column));
            let mut next = Vec::from_iter(next);
            next.dedup_by(|a, b| a.sql_cmp(b).is_eq());
            let probe = |value| Probe::new(0, values.iter().cloned().chain([value]).collect());
            self.gather((then, next.into_iter().map(probe).collect()), &mut head, &replay).await?;
            let Some(last) = prefix.rows.iter().last().filter(|_| !prefix.is_complete) else {
                break true;
            };
            if head[0].seen >= wanted || head[0].edge.is_some() || !replay.may_go_on(0) {
                break false;
            }
            walked = walked.after(&order.prefix(last, columns + 1));
            walked.rows = MAX_WALKED_ROWS.min(4 * walked.rows);
        };
        let [head] = head;
        Ok(replay.outcome(0, head.finish(has_all)))
    }
}

/// A bound within the key `from`, as one within the key `to` that goes no further than the next column. Also says
/// whether it has all of that column, and so may have been cut short.
fn moved(bound: &Key, (from, to): (&Key, &Key)) -> (Key, bool) {
    let rest = &bound.as_bytes()[from.as_bytes().len()..];
    let length = Key::column_length(rest);
    (
        Key::from_bytes(&[to.as_bytes(), &rest[..length.unwrap_or(rest.len())]].concat()),
        length.is_some(),
    )
}
