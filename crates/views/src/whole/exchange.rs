//! The exchange: lines up the feeds of a view at one position.
//!
//! Law: after [`Exchange::advance`] returns position `p`, the lines that it has ever returned add up
//! to every shard's partitions at `p`.
//!
//! A shard has several feeds, and any that is exact at `p` will do. For each we keep what it is
//! *owed*: its contents less what has been merged for the shard. Copies agree, so that stays near
//! empty and changing feeds costs nothing; and it stays right when they differ in something that SQL
//! leaves open, such as whether `1.0` or `1.00` names a group.

use std::collections::{BTreeMap, VecDeque};

use weir_types::{Position, ShardId};

use super::bulletin::{Bag, Bulletin, Exact, FeedId, Line, Snapshot};

/// How many of a feed's intervals are remembered while another feed lags.
const MAX_INTERVALS: usize = 4096;

pub struct Exchange {
    position: Option<Position>,
    steady_since: Position,
    shards: Vec<Shard>,
    feeds: BTreeMap<FeedId, Feed>,
}

#[derive(Default)]
struct Shard {
    merged: Bag,
    owed: BTreeMap<FeedId, Bag>,
}

struct Feed {
    /// The last bulletin received.
    number: u64,
    /// In order, and never empty. The changes of the first are already among those owed.
    intervals: VecDeque<Exact>,
}

impl Feed {
    /// The greatest position, at most `limit`, at which the feed is known to be exact.
    fn exact_by(&self, limit: Position) -> Option<Position> {
        let started = self.intervals.partition_point(|exact| exact.since <= limit);
        Some(self.intervals[started.checked_sub(1)?].upto.min(limit))
    }
}

impl Exchange {
    pub fn new(shard_count: u16) -> Self {
        let shards = (0..shard_count).map(|_| Shard::default()).collect();
        Self { position: None, steady_since: Position(0), shards, feeds: BTreeMap::new() }
    }

    /// The number of the bulletin that `feed` should send next, if the feed is known.
    pub fn expects(&self, feed: FeedId) -> Option<u64> {
        self.feeds.get(&feed).map(|feed| feed.number + 1)
    }

    /// Starts, or starts again, to follow a feed.
    pub fn adopt(&mut self, id: FeedId, snapshot: Snapshot) {
        self.forget(id);
        for shard in snapshot.shards {
            let shard = &mut self.shards[usize::from(shard.0)];
            let owed = shard.owed.entry(id).or_default();
            shard.merged.iter().for_each(|(line, count)| owed.add(line, -count));
        }
        let mut exact = snapshot.exact;
        owe(&mut self.shards, id, &mut exact);
        self.feeds.insert(id, Feed { number: snapshot.number, intervals: [exact].into() });
    }

    pub fn forget(&mut self, id: FeedId) {
        self.feeds.remove(&id);
        self.shards.iter_mut().for_each(|shard| drop(shard.owed.remove(&id)));
    }

    /// Takes the bulletin that its feed [`expects`](Self::expects).
    pub fn receive(&mut self, bulletin: Bulletin) {
        assert_eq!(self.expects(bulletin.feed), Some(bulletin.number));
        let feed = self.feeds.get_mut(&bulletin.feed).expect("the feed is known");
        feed.number = bulletin.number;
        for ShardId(shard) in bulletin.retired {
            self.shards[usize::from(shard)].owed.remove(&bulletin.feed);
        }
        for exact in bulletin.exacts {
            match feed.intervals.back_mut() {
                Some(last) if exact.changes.is_empty() && last.upto.next() == exact.since => {
                    last.upto = exact.upto
                }
                _ => feed.intervals.push_back(exact),
            }
        }
        while feed.intervals.len() > MAX_INTERVALS {
            feed.intervals.pop_front();
            owe(&mut self.shards, bulletin.feed, &mut feed.intervals[0]);
        }
    }

    /// Moves to the newest position at which every shard has an exact feed, if that is a new one.
    pub fn advance(&mut self) -> Option<(Position, Vec<(Line, i64)>)> {
        let position = self.newest_common_position()?;
        self.position = Some(position);
        for (&id, feed) in &mut self.feeds {
            while feed.intervals.get(1).is_some_and(|next| next.since <= position) {
                feed.intervals.pop_front();
                owe(&mut self.shards, id, &mut feed.intervals[0]);
            }
        }
        let mut lines = Vec::new();
        self.steady_since = Position(0);
        for shard in &mut self.shards {
            let is_exact = |id: &FeedId| self.feeds[id].exact_by(position) == Some(position);
            let (&chosen, owed) =
                shard.owed.iter_mut().find(|(id, _)| is_exact(id)).expect("some feed is exact");
            self.steady_since = self.steady_since.max(self.feeds[&chosen].intervals[0].since);
            let paid = std::mem::take(owed);
            for (line, diff) in paid.iter() {
                for (_, owed) in shard.owed.iter_mut().filter(|(id, _)| **id != chosen) {
                    owed.add(line.clone(), -diff);
                }
                shard.merged.add(line.clone(), diff);
                lines.push((line, diff));
            }
        }
        Some((position, lines))
    }

    /// From here up to the last position returned, every shard is known to have stayed the same.
    /// Before that, the lines say nothing of the positions that were passed over.
    pub fn steady_since(&self) -> Position {
        self.steady_since
    }

    /// The memory that its copies of the partitions take.
    pub fn bytes(&self) -> usize {
        let bags = self.shards.iter().flat_map(|shard| shard.owed.values().chain([&shard.merged]));
        bags.map(Bag::bytes).sum()
    }

    fn newest_common_position(&self) -> Option<Position> {
        let mut candidate = Position(u64::MAX);
        loop {
            let before = candidate;
            for shard in &self.shards {
                candidate =
                    shard.owed.keys().filter_map(|id| self.feeds[id].exact_by(candidate)).max()?;
                if Some(candidate) <= self.position {
                    return None;
                }
            }
            if candidate == before {
                return Some(candidate);
            }
        }
    }
}

/// Moves the changes of `exact` to what `feed` is owed, dropping those of shards that it has retired.
fn owe(shards: &mut [Shard], feed: FeedId, exact: &mut Exact) {
    for (shard, line, diff) in std::mem::take(&mut exact.changes) {
        if let Some(owed) = shards[usize::from(shard.0)].owed.get_mut(&feed) {
            owed.add(line, diff);
        }
    }
}

#[cfg(test)]
mod tests;
