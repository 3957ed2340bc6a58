//! The heads of some keys in two stages: the first rows that come from some shards, and the merger of those.
//!
//! The shares of all shards add up to all rows. A merged head ends where the first share that was cut short does.

use serde::{Deserialize, Serialize};
use weir_plan::{Prefix, Range};
use weir_types::{HashMap, Key, PackedRow, Result, Row, ShardId};

use super::head::Best;
use super::limits::MAX_COUNTED_KEYS;
use super::replay::Probe;
use super::{Outcome, Upquerier};

/// What some shards have of some keys.
#[derive(Serialize, Deserialize)]
pub struct Share {
    /// The first rows of each key, and how many it has.
    heads: Vec<(Prefix, u64)>,
    /// How many rows there were, of any key, and what they have cost.
    rows: u64,
    cost: u64,
}

impl Upquerier<'_> {
    /// Whether the key of `range` is computed from all the rows of an index, since none can look it up.
    pub fn reads_all_shards(&self, range: &Range) -> bool {
        self.routes.heads(range).route.driver().access.key.is_empty()
    }

    /// Whether many keys like that of `range` might cost less together. Those of one list each do not.
    pub fn may_share(&self, range: &Range) -> bool {
        let is_one_list = self.routes.heads(range).route.leaves(false).len() == 1;
        !range.key.is_empty() && (!is_one_list || self.reads_all_shards(range))
    }

    /// The columns that keys like that of `range` have.
    fn key_columns(&self, range: &Range) -> Vec<usize> {
        let order = &self.routes.heads(range).order;
        order.columns[..range.key.columns().count()].iter().map(|by| by.column).collect()
    }

    /// How many rows of one shard's share each key like that of `range` has. If they are very many keys, the later ones
    /// are counted together, under a key of no columns.
    pub async fn count_keys(
        &self,
        range: &Range,
        shard: ShardId,
        max_cost: u64,
    ) -> Result<Outcome<Vec<(Key, u64)>>> {
        let (replay, columns) = (self.upquery().replay(1, Some(max_cost)), self.key_columns(range));
        let route = self.routes.route(self.routes.heads(range).route.table.id, &[]);
        let probe = Probe { shard: Some(shard), ..Probe::new(0, Vec::new()) };
        let mut found = replay.open_uncached(&route, vec![probe]);
        let (mut counts, mut lease) = (HashMap::<Key, u64>::default(), self.sources.budget.lease());
        while let Some(pieces) = found.next(&replay).await? {
            for key in pieces.iter().flat_map(|it| &it.found.rows).map(|row| row.key(&columns)) {
                let is_new = !counts.contains_key(&key);
                let key = if is_new && counts.len() >= MAX_COUNTED_KEYS { Key::EMPTY } else { key };
                if is_new && !key.is_empty() {
                    lease.grow(2 * size_of::<(Key, u64)>() + key.heap_size())?;
                }
                *counts.entry(key).or_default() += 1;
            }
        }
        Ok(replay.outcome(0, counts.into_iter().collect()))
    }

    /// At most so many first rows of each of some `ranges` of one kind, among the shares of `shards`. Gives nothing if
    /// an expression fails, which may be for a row of any key.
    pub async fn share(
        &self,
        ranges: &[(Range, usize)],
        shards: &[ShardId],
    ) -> Result<Option<Share>> {
        let (replay, first) = (self.upquery().replay(1, None), &ranges[0].0);
        let (kind, columns) = (self.routes.heads(first), self.key_columns(first));
        let (route, values) = match ranges {
            [_] if self.reads_all_shards(first) => (kind.route.clone(), first.key.values()),
            _ => (self.routes.route(kind.route.table.id, &[]), Vec::new()),
        };
        let best = |(range, most)| Best::new(range, &replay).at_most(most);
        let mut heads = Vec::from_iter(ranges.iter().map(|(range, most)| best((range, *most))));
        let places = HashMap::from_iter(ranges.iter().map(|(range, _)| &range.key).zip(0..));
        let (mut counts, mut rows) = (vec![0; ranges.len()], 0);
        // One shard at a time, so that the store reads it here.
        for &shard in shards {
            let probe = Probe { shard: Some(shard), ..Probe::new(0, values.clone()) };
            let mut found = replay.open_uncached(&route, vec![probe]);
            while let Some(pieces) = found.next(&replay).await? {
                for row in pieces.iter().flat_map(|piece| &piece.found.rows) {
                    rows += 1;
                    let Some::<&usize>(&at) = places.get(&row.key(&columns)) else { continue };
                    counts[at] += 1;
                    heads[at].offer(std::slice::from_ref(row), Some(&kind.order))?;
                }
            }
        }
        let heads = heads.into_iter().map(|head| head.finish(true)).zip(counts).collect();
        Ok(replay.outcome(0, heads).done().map(|(heads, cost)| Share { heads, rows, cost }))
    }

    /// The head of each of `ranges`, from the `shares` of all shards, and about what computing it alone would cost.
    pub async fn merge_shares(
        &self,
        ranges: &[(Range, usize)],
        shares: &[Share],
    ) -> Result<Vec<(Prefix, u64)>> {
        let (replay, kind) = (self.upquery().replay(1, None), self.routes.heads(&ranges[0].0));
        let (all_rows, all_cost) =
            shares.iter().fold((0, 0), |sum, it| (sum.0 + it.rows, sum.1 + it.cost));
        let mut merged = Vec::with_capacity(ranges.len());
        for (at, (range, _)) in ranges.iter().enumerate() {
            let parts = || shares.iter().map(|share| &share.heads[at]);
            let cut = parts().filter(|(part, _)| !part.is_complete);
            let ends = cut.filter_map(|(part, _)| Some(kind.order.key(part.rows.iter().last()?)));
            let end = if range.reverse { ends.max() } else { ends.min() };
            let is_within = |row: &&[u8]| {
                let order = end.as_ref().map(|end| kind.order.key(row).cmp(end));
                order.is_none_or(|order| if range.reverse { order.is_ge() } else { order.is_le() })
            };
            let (mut head, rows) =
                (Best::new(range, &replay), parts().map(|(_, rows)| rows).sum::<u64>());
            for (part, _) in parts() {
                let within = part.rows.iter().take_while(is_within);
                let within =
                    Vec::from_iter(within.map(|row| Row::from_iter(PackedRow::values_of(row))));
                head.offer(&within, Some(&kind.order))?;
                replay.pace(within.len()).await?;
            }
            head.seen = rows as usize;
            let cost = match self.reads_all_shards(range) {
                true => all_cost,
                false => {
                    (u128::from(all_cost) * u128::from(rows) / u128::from(all_rows.max(1))) as u64
                }
            };
            merged.push((head.finish(end.is_none()), cost));
        }
        Ok(merged)
    }
}
