//! The store at each recent position.
//!
//! A version is made only when an entry touches this worker, and stands for every position up to
//! the next one. Each knows which shards were whole in it, so a reader cannot be given a shard from
//! before it arrived, and can still be given one that has since moved away.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::Instant;
use weir_cluster::Placement;
use weir_plan::Target;
use weir_types::{IndexId, Key, Position, ShardId};

use crate::Bucket;
use crate::backfill::Debts;
use crate::engine::{EngineError, Snapshot};
use crate::keys;
use crate::layout::{Layout, Schema};

/// How long a position can be read after a later one has replaced it, or after it was last kept.
const RETENTION: Duration = Duration::from_secs(30);
/// The same, while the history has too many schemas. Whoever reads for longer has asked by then to keep its position.
const SHORT_RETENTION: Duration = Duration::from_secs(10);
/// About what a schema does not share with the one before.
const SCHEMA_BYTES: usize = 8 << 10;

/// A follower is taken to be stuck if entries take longer than this, and their work at this rate a second.
/// That is a small part of what a busy machine does.
const LEAST_APPLY_TIME: Duration = Duration::from_secs(1);
const LEAST_APPLY_RATE: f64 = 2e6;

const MAX_VERSIONS: usize = 1 << 16;

/// The most positions that long scans and transactions can keep at once.
const MAX_KEPT: usize = 4096;

/// The store over a stretch of positions.
pub struct Version {
    pub rows: Box<dyn Snapshot>,
    pub schema: Arc<Schema>,
    pub shard_count: u16,
    /// Who else had which shards. It is only a guide to whom to ask.
    pub placement: Arc<Placement>,
    /// The shards that are whole, in order.
    pub shards: Arc<[ShardId]>,
    /// The indexes of those shards that lack older rows.
    pub debts: Arc<Debts>,
    /// Those of them that the log does not call complete yet, so that no reader expects them to be.
    pub backfilling: Vec<IndexId>,
    /// Whether some rows are still in the bucket of a shard that has [split](crate::split).
    pub is_dividing: bool,
}

impl Version {
    pub fn bucket(&self, shard: ShardId) -> Bucket {
        Bucket::of(shard, self.shard_count)
    }

    pub fn holds(&self, shard: ShardId) -> bool {
        self.shards.binary_search(&shard).is_ok()
    }

    /// Whether a reader would miss rows that it has a right to expect.
    pub fn falls_short(&self, index: IndexId, shard: ShardId) -> bool {
        self.debts.lacks(index, shard) && !self.backfilling.contains(&index)
    }

    /// Whether `target` is a whole primary key whose row is here. That row is right even if others have been lost.
    pub fn has_row(&self, layout: &Layout, target: &Target) -> Result<bool, EngineError> {
        let is_whole = |key: &&Key| key.columns().count() == layout.columns.len();
        let Some(key) = target.key().filter(is_whole).filter(|_| layout.index == layout.primary)
        else {
            return Ok(false);
        };
        let bucket = self.bucket(target.shard(self.shard_count));
        Ok(self.rows.get(&keys::key_prefix(layout.index, bucket, key))?.is_some())
    }

    /// Whether it has every row of one shard of an index. No version is known to have all that a load will stage.
    pub fn is_complete(&self, (storage, bucket): (IndexId, Bucket)) -> bool {
        let shard = bucket.shard();
        bucket == self.bucket(shard)
            && self.holds(shard)
            && self.schema.stored(storage).is_some()
            && !self.debts.lacks(storage, shard)
    }

    pub fn holds_target(&self, target: &Target) -> bool {
        self.holds(target.shard(self.shard_count))
    }
}

/// Why there is no version for a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absent {
    Behind,
    Forgotten,
}

struct Span {
    from: Position,
    made: Instant,
    /// How often the schema had changed by then.
    schema_changes: usize,
    version: Arc<Version>,
}

#[derive(Default)]
struct Versions {
    recent: VecDeque<Span>,
    /// Where the last span ends.
    applied: Position,
    /// Positions in long use, each with when it was last kept.
    kept: BTreeMap<Position, (Arc<Version>, Instant)>,
}

impl Versions {
    fn at(&self, position: Position) -> Result<&Arc<Version>, Absent> {
        if position > self.applied {
            return Err(Absent::Behind);
        }
        // Nearly every read is of one of the last few, and a search of them all would miss the cache.
        if let Some(span) = self.recent.iter().rev().take(8).find(|span| span.from <= position) {
            return Ok(&span.version);
        }
        match self.recent.partition_point(|span| span.from <= position) {
            0 => self.kept.get(&position).map(|(version, _)| version).ok_or(Absent::Forgotten),
            after => Ok(&self.recent[after - 1].version),
        }
    }
}

#[derive(Default)]
pub struct History {
    versions: RwLock<Versions>,
    advanced: watch::Sender<Position>,
    /// When the follower should be done with the entries that it has begun.
    due: RwLock<Option<Instant>>,
}

impl History {
    pub fn at(&self, position: Position) -> Result<Arc<Version>, Absent> {
        self.versions.read().at(position).cloned()
    }

    pub fn applied(&self) -> Position {
        self.versions.read().applied
    }

    /// Notes that the follower begins to apply so much [work](weir_cluster::Entry::work).
    pub fn begin_applying(&self, work: u64) {
        let time = LEAST_APPLY_TIME + Duration::from_secs_f64(work as f64 / LEAST_APPLY_RATE);
        *self.due.write() = Some(Instant::now() + time);
    }

    /// Notes that it is still at those entries, and has found so much more `work` in them. An entry does not tell what
    /// its computed indexes will take.
    pub fn go_on_applying(&self, work: usize) {
        if let Some(due) = &mut *self.due.write() {
            let more = Duration::from_secs_f64(work as f64 / LEAST_APPLY_RATE);
            *due = (*due).max(Instant::now() + LEAST_APPLY_TIME) + more;
        }
    }

    pub fn end_applying(&self) {
        *self.due.write() = None;
    }

    /// Whether the follower is busy, and not stuck, as far as can be told.
    pub fn is_applying(&self) -> bool {
        self.due.read().is_some_and(|due| Instant::now() < due)
    }

    /// The last position, and the store there.
    pub fn latest(&self) -> (Position, Arc<Version>) {
        let versions = self.versions.read();
        let span = versions.recent.back().expect("the writer publishes when it starts");
        (versions.applied, span.version.clone())
    }

    /// Like [`at`](Self::at), but gives the follower a while to get there.
    pub async fn wait_for(
        &self,
        position: Position,
        patience: Duration,
    ) -> Result<Arc<Version>, Absent> {
        if self.versions.read().applied < position {
            let mut advanced = self.advanced.subscribe();
            let arrival = advanced.wait_for(|applied| *applied >= position);
            let _ = tokio::time::timeout(patience, arrival).await;
        }
        self.at(position)
    }

    /// Makes `version` the store from `position` on.
    pub fn publish(&self, position: Position, version: Version) {
        let (made, version) = (Instant::now(), Arc::new(version));
        let mut versions = self.versions.write();
        let schema_changes = versions.recent.back().map_or(0, |last| {
            last.schema_changes + usize::from(!Arc::ptr_eq(&last.version.schema, &version.schema))
        });
        versions.recent.push_back(Span { from: position, made, schema_changes, version });
        versions.applied = position;
        let oldest = (versions.recent.len() > MAX_VERSIONS).then(|| versions.recent.pop_front());
        drop(versions);
        drop(oldest);
        self.advanced.send_replace(position);
    }

    /// Extends the last version to `position`.
    pub fn extend(&self, position: Position) {
        self.versions.write().applied = position;
        self.advanced.send_replace(position);
    }

    /// Keeps a position readable for another [`RETENTION`], if there is room.
    pub fn keep(&self, position: Position) {
        let mut versions = self.versions.write();
        let has_room = versions.kept.len() < MAX_KEPT || versions.kept.contains_key(&position);
        if let Some(version) = versions.at(position).ok().filter(|_| has_room).cloned() {
            versions.kept.insert(position, (version, Instant::now()));
        }
    }

    /// The *baseline* of a scan for older rows: the earliest kept version from `since` up to `at` that `is_fit`, which is then
    /// kept for longer. If there is none, `at` is kept for the next page.
    ///
    /// A row that the baseline lacks was written after `since`, so whoever has followed the stream from there has it. A page
    /// may therefore end at the baseline's next row. Otherwise a scan that is slower than the inserts would never end.
    pub fn baseline(
        &self,
        (since, at): (Position, Position),
        is_fit: impl Fn(&Version) -> bool,
    ) -> Option<(Position, Arc<Version>)> {
        let versions = self.versions.read();
        let mut kept = versions.kept.range(since..).take_while(|(position, _)| **position <= at);
        let found = kept.find(|(_, (version, _))| is_fit(version));
        let found = found.map(|(position, (version, _))| (*position, version.clone()));
        drop(versions);
        self.keep(found.as_ref().map_or(at, |(position, _)| *position));
        found
    }

    /// Lets go of the versions whose time is up. That is sooner for those whose schemas do not fit in `schema_bytes`.
    pub fn expire(&self, schema_bytes: usize) {
        let now = Instant::now();
        let mut versions = self.versions.write();
        let latest = versions.recent.back().map_or(0, |last| last.schema_changes);
        let old = versions.recent.partition_point(|span| {
            let fits = latest - span.schema_changes <= schema_bytes / SCHEMA_BYTES;
            span.made + if fits { RETENTION } else { SHORT_RETENTION } <= now
        });
        let expired: Vec<Span> = versions.recent.drain(..old.saturating_sub(1)).collect();
        versions.kept.retain(|_, (_, kept)| *kept + RETENTION > now);
        // Releasing a snapshot takes the engine's lock, which readers should not wait behind.
        drop(versions);
        drop(expired);
    }

    /// Lets go of every version but the last.
    pub fn forget(&self) {
        let mut versions = self.versions.write();
        let old = versions.recent.len().saturating_sub(1);
        let forgotten = (Vec::from_iter(versions.recent.drain(..old)), take(&mut versions.kept));
        // The last snapshot of a store that has been replaced closes it, and deletes its files.
        drop(versions);
        drop(forgotten);
    }

    pub fn len(&self) -> usize {
        self.versions.read().recent.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::{Engine, MemoryEngine};

    /// A history of 100 versions a second for a minute, in which position 1 is kept. The schema changes at `every` so many.
    async fn history_after(every: u64, schema_bytes: usize) -> History {
        let (history, engine, mut schema) =
            (History::default(), MemoryEngine::default(), Arc::<Schema>::default());
        for position in 1..=6000 {
            if position % every == 0 {
                schema = Arc::default();
            }
            let version = Version {
                rows: engine.snapshot(),
                schema: schema.clone(),
                shard_count: 1,
                placement: Arc::default(),
                shards: Arc::default(),
                debts: Arc::default(),
                backfilling: Vec::new(),
                is_dividing: false,
            };
            history.publish(Position(position), version);
            history.keep(Position(1));
            history.expire(schema_bytes);
            tokio::time::advance(Duration::from_millis(10)).await;
        }
        history
    }

    #[tokio::test(start_paused = true)]
    async fn versions_go_sooner_only_if_their_schemas_do_not_fit() {
        for (every, room, seconds) in [(100, 50, 30), (1, 5000, 30), (1, 2000, 20), (1, 50, 10)] {
            let history = history_after(every, room * SCHEMA_BYTES).await;
            assert_eq!(history.len() / 100, seconds, "with room for {room} schemas");
            assert!(history.at(Position(1)).is_ok());
        }
    }
}
