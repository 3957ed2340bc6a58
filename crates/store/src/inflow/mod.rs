//! Stores rows that were read at earlier positions beneath what the stream has written since.
//!
//! Backfills, and copies and divisions of shards, all end here. Their pages are gathered in a [sorter](crate::sorter), and then
//! [delivered](delivery) as sorted files, so that a row is written once, and not to a memtable and then to each level.
//! Then their cursors move. Until then a crash, or the loss of a shard, costs only the work.
//!
//! The next pages are gathered during a delivery, unless the disk is nearly full. They go on from that
//! delivery's cursors, so they are delivered only after it, and are lost if it fails.
//!
//! # Why the rows are current
//!
//! The writer remembers the [keys that the stream writes](crate::writer::WrittenKeys) wherever rows are yet to come. A page
//! that was read at `q` is taken only if the writer has reached `q`, and has all such keys since. The stream has stored
//! those keys, be they present or absent, so they are left out. Any other is still as the page has it.

mod delivery;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, timeout};
use weir_net::Work;
use weir_types::{HashSet, IndexId, Position, ShardId};
use xxhash_rust::xxh3::xxh3_128;

use crate::Backfills;
use crate::Bucket;
use crate::backfill::{Pass, UnfinishedRow};
use crate::chunks::Chunks;
use crate::sorter::Sorter;
use crate::writer::Writer;

/// The most work that a crash can undo.
const MAX_GATHERING: Duration = Duration::from_secs(300);
/// A copy's rows come in order, so it gains nothing by gathering more than this.
const MAX_COPIED_BYTES: u64 = 512 << 20;
/// How long a shard that has been copied waits for the others' rows.
const MAX_WAIT_OF_SHARD: Duration = Duration::from_secs(5);
/// What is gathered takes its room on the disk twice, and may have this part of what is free. All inflows together may have the next.
const DISK_SHARE: u64 = 8;
const DISK_SHARE_OF_ALL: u64 = 4;
/// How often the progress of a backfill is noted: at most, and for each shard of each pass, since that looks at them all.
const REPORT_INTERVAL: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(1));
/// About what it takes to remember a key.
const HASH_BYTES: usize = 32;

/// What the rows are for.
#[derive(Clone)]
pub enum Purpose {
    /// These passes, which read the same shards of one table.
    Backfill(Arc<[Pass]>),
    Copy,
    /// The halves of shards that have [split](crate::split), in this index.
    Division(IndexId),
}

impl Purpose {
    /// The kind of bulk work that it is to sort and store them.
    fn work(&self) -> Work {
        match self {
            Purpose::Backfill(_) => Work::Packing,
            Purpose::Copy | Purpose::Division(_) => Work::Copy,
        }
    }
}

/// How far some pages have come in one shard.
#[derive(Clone, Default)]
pub struct Cursor {
    /// Where the next starts, unless the shard has no more.
    pub resume: Option<Bytes>,
    /// For a backfill: the rows of the table that they cover.
    pub scanned: u64,
    /// For a copy: the indexes that they passed over.
    pub lacking: Vec<IndexId>,
}

pub type Cursors = BTreeMap<ShardId, Cursor>;

/// The entries for a stretch of `shard` that starts at `from`, as they were `at` one position.
pub struct Page {
    pub at: Position,
    /// It may lack rows that were added after this, which the stream must therefore have stored.
    pub baseline: Position,
    pub shard: ShardId,
    pub from: Bytes,
    pub chunks: Chunks<IndexId>,
    pub unfinished: Option<UnfinishedRow>,
    pub end: Cursor,
}

pub struct Inflow {
    backfills: Backfills,
    purpose: Purpose,
    gathered: Option<Gathered>,
    delivering: Option<Delivering>,
    /// How often what was gathered has lately been lost. Each time halves what is put at risk.
    losses: u32,
}

/// What was gathered before, and is on its way to the disk. Dropping this gives it up.
struct Delivering {
    cursors: Cursors,
    era: u64,
    task: JoinSet<bool>,
}

struct Gathered {
    rows: Sorter,
    cursors: Cursors,
    overtaken: Overtaken,
    most_bytes: u64,
    /// The most that all of this worker's sorters should have.
    most_bytes_of_all: u64,
    due: Instant,
    next_report: Instant,
}

impl Gathered {
    fn is_full(&self) -> bool {
        self.rows.bytes() >= self.most_bytes
            || self.rows.exceeds_share_of(self.most_bytes_of_all)
            || self.overtaken.hashes.len() >= self.overtaken.most
    }
}

/// The keys that the stream has written in a stretch of positions. They are known by a hash of 128 bits, as in the
/// log's check for conflicts.
struct Overtaken {
    era: u64,
    after: Position,
    by: Position,
    hashes: HashSet<u128>,
    /// With this many it is time to deliver.
    most: usize,
}

impl Overtaken {
    #[inline]
    fn has(&self, key: &[u8]) -> bool {
        !self.hashes.is_empty() && self.hashes.contains(&xxh3_128(key))
    }

    /// Comes up to the writer's position, and says whether it could. Keys that `visit` takes are left out.
    fn follow(&mut self, writer: &Writer, mut visit: impl FnMut(&[u8]) -> bool) -> bool {
        let Some((position, written)) = writer.written_keys() else { return false };
        let keys = written.between(self.by, position).filter(|_| written.era() == self.era);
        let Some(keys) = keys else { return false };
        self.hashes.extend(keys.filter(|key| !visit(key)).map(xxh3_128));
        self.by = position;
        self.hashes.len() <= 4 * self.most
    }

    /// One for the keys that are written from now on.
    fn sequel(&self) -> Overtaken {
        Overtaken { after: self.by, hashes: HashSet::default(), ..*self }
    }

    /// Takes in all that has been written since `at`, and says whether it could.
    fn cover(&mut self, writer: &Writer, at: Position) -> bool {
        if at < self.after {
            let keys = writer.written_keys().and_then(|(_, it)| it.between(at, self.after));
            let Some(keys) = keys else { return false };
            self.hashes.extend(keys.map(xxh3_128));
            self.after = at;
        }
        at <= self.by
    }
}

impl Inflow {
    pub fn new(backfills: Backfills, purpose: Purpose) -> Inflow {
        Inflow { backfills, purpose, gathered: None, delivering: None, losses: 0 }
    }

    /// Where the next page of `shard` starts, if one is wanted.
    pub fn next_page(&mut self, writer: &Writer, shard: ShardId) -> Option<Bytes> {
        if let Some(outcome) = self.delivering.as_mut().and_then(|it| it.task.try_join_next()) {
            self.end_delivery(outcome);
        }
        self.follow(writer);
        let stored = writer.cursor(&self.purpose, shard)?;
        // In a later era, what a delivery has stored may be gone again.
        let era = writer.written_keys().map(|(_, written)| written.era());
        let delivering = self.delivering.as_ref().filter(|it| Some(it.era) == era);
        let unstored =
            [self.gathered.as_ref().map(|it| &it.cursors), delivering.map(|it| &it.cursors)];
        match unstored.into_iter().flatten().find_map(|cursors| cursors.get(&shard)) {
            Some(cursor) => cursor.resume.clone(),
            None => Some(stored),
        }
    }

    fn follow(&mut self, writer: &Writer) {
        if self.gathered.as_mut().is_some_and(|it| !it.overtaken.follow(writer, |_| false)) {
            self.lose();
        }
    }

    fn lose(&mut self) {
        (self.gathered, self.losses) = (None, (self.losses + 1).min(u64::BITS - 1));
    }

    /// Takes a page, and says whether it was of use.
    pub async fn add(&mut self, page: Page) -> bool {
        let is_taken = self.gather(page, &[]).await;
        self.deliver_if_due().await;
        is_taken
    }

    /// Likewise, but it is not stored before the next delivery. It also has all the rows of the `whole` shards.
    pub async fn gather(&mut self, mut page: Page, whole: &[ShardId]) -> bool {
        let backfills = self.backfills.clone();
        let replica = backfills.replica();
        let room = if self.gathered.is_none() { replica.space().await.for_rows } else { u64::MAX };
        let mut writer = replica.writer.lock().await;
        let is_next = self.next_page(&writer, page.shard).as_ref() == Some(&page.from)
            && writer
                .followed_since(&self.purpose, page.shard)
                .is_some_and(|it| it <= page.baseline);
        let Some((position, written)) = writer.written_keys().filter(|_| is_next) else {
            return false;
        };
        let limits = replica.engine.bulk_limits();
        let most_bytes = match self.purpose {
            Purpose::Copy => limits.gathered_bytes.min(MAX_COPIED_BYTES),
            Purpose::Backfill(_) | Purpose::Division(_) => limits.gathered_bytes,
        };
        // Otherwise all the replicas of a shard would deliver in the same second.
        let longest =
            || MAX_GATHERING - MAX_GATHERING * (replica.host.random() % 100) as u32 / 1000;
        let gathered = self.gathered.get_or_insert_with(|| Gathered {
            rows: writer.sorter(),
            cursors: Cursors::new(),
            overtaken: Overtaken {
                era: written.era(),
                after: position,
                by: position,
                hashes: HashSet::default(),
                most: limits.memory_bytes.clamp(1 << 20, 64 << 20) / HASH_BYTES / 2,
            },
            most_bytes: most_bytes.min(room / DISK_SHARE) >> self.losses,
            most_bytes_of_all: room / DISK_SHARE_OF_ALL,
            next_report: Instant::now(),
            due: Instant::now() + longest() / (1 << self.losses.min(16)),
        });
        gathered.rows.lent_bytes = writer.withheld().bytes();
        if !gathered.overtaken.cover(&writer, page.at) {
            return false;
        }
        whole.iter().for_each(|&shard| gathered.cursors.entry(shard).or_default().resume = None);
        let cursor = gathered.cursors.entry(page.shard).or_default();
        cursor.scanned += page.end.scanned;
        cursor.lacking.append(&mut page.end.lacking);
        // The reply that it is a slice of is large.
        cursor.resume = page.end.resume.as_deref().map(Bytes::copy_from_slice);
        let mut wanted = Vec::new();
        match &self.purpose {
            Purpose::Backfill(passes) => {
                if Instant::now() >= gathered.next_report && self.delivering.is_none() {
                    let shards = replica.stream.head().state.placement.shard_count();
                    let interval = REPORT_INTERVAL.1 * shards.into() * passes.len() as u32;
                    gathered.next_report = Instant::now() + interval.max(REPORT_INTERVAL.0);
                    writer.expect(passes, &gathered.cursors);
                }
                wanted =
                    passes.iter().find_map(|&it| writer.intake().shards(it)).unwrap_or_default();
                page.chunks = page.chunks.only(&wanted);
            }
            Purpose::Copy if cursor.resume.is_none() => {
                // A little is stored by batches, which gain nothing by waiting.
                let is_little =
                    gathered.rows.bytes() + page.chunks.bytes() as u64 <= limits.batched_bytes;
                let wait = if is_little { Duration::ZERO } else { MAX_WAIT_OF_SHARD };
                gathered.due = gathered.due.min(Instant::now() + wait);
            }
            Purpose::Copy | Purpose::Division(_) => {}
        }
        let count = writer.shard_count();
        drop(writer);
        let is_sorted = page.chunks.is_empty() || self.sort(page.chunks, count).await;
        match page.unfinished {
            Some(row) if is_sorted => self.finish_row(row.into(), (wanted.into(), count)).await,
            _ => is_sorted,
        }
    }

    /// Makes and sorts the entries that a page lacks, one index at a time. Says whether it has.
    async fn finish_row(
        &mut self,
        row: Arc<UnfinishedRow>,
        (shards, count): (Arc<[ShardId]>, u16),
    ) -> bool {
        let backfills = self.backfills.clone();
        let replica = backfills.replica();
        for &index in &row.indexes {
            let writer = replica.writer.lock().await;
            // The writer remembers its keys only for a while.
            self.follow(&writer);
            let layout = writer.layout_of(index).cloned();
            drop(writer);
            if self.gathered.is_none() {
                return false;
            }
            let Some(layout) = layout else { continue };
            let (row, shards) = (row.clone(), shards.clone());
            let make = move || row.entries(&layout, (&shards, count));
            let chunks = replica.host.in_bulk(self.purpose.work(), make).await;
            if !self.sort(chunks, count).await {
                return false;
            }
        }
        true
    }

    /// Gives the sorter some `chunks`, of shards of which there are `count`. Says whether it took them.
    async fn sort(&mut self, chunks: Chunks<IndexId>, count: u16) -> bool {
        let backfills = self.backfills.clone();
        let mut gathered = self.gathered.take().expect("it has been begun");
        let add = match self.purpose {
            Purpose::Backfill(_) => Sorter::add,
            Purpose::Copy | Purpose::Division(_) => Sorter::add_in_order,
        };
        let pile = backfills.replica().host.in_bulk(self.purpose.work(), move || {
            let piled = chunks.iter().try_for_each(|(shard, index, it)| {
                add(&mut gathered.rows, (index, Bucket::of(shard, count)), it)
            });
            piled.map(|()| gathered)
        });
        match pile.await {
            Ok(gathered) => self.gathered = Some(gathered),
            Err(error) => {
                tracing::warn!(%error, "could not sort some rows, which will be read again");
                if matches!(self.purpose, Purpose::Backfill(_)) {
                    backfills.replica().note_failed_backfill(&error);
                }
                self.lose();
            }
        }
        self.gathered.is_some()
    }

    pub async fn deliver_if_due(&mut self) {
        if self.gathered.as_ref().is_some_and(|it| it.is_full() || Instant::now() >= it.due) {
            self.begin_delivery().await;
            // On a disk that is nearly full, the next pages would take the room that this delivery needs.
            if !self.backfills.replica().has_ample_room().await {
                self.await_delivery().await;
            }
        }
    }

    /// Stores all that has been gathered. If that fails, its pages are wanted again.
    pub async fn deliver(&mut self) {
        self.begin_delivery().await;
        self.await_delivery().await;
    }

    async fn begin_delivery(&mut self) {
        self.await_delivery().await;
        let Some(gathered) = self.gathered.take().filter(|it| !it.cursors.is_empty()) else {
            return;
        };
        let (cursors, era) = (gathered.cursors.clone(), gathered.overtaken.era);
        let (purpose, backfills) = (self.purpose.clone(), self.backfills.clone());
        let run = async move { delivery::run(gathered, &purpose, &backfills).await };
        self.delivering = Some(Delivering { cursors, era, task: JoinSet::from_iter([run]) });
    }

    async fn await_delivery(&mut self) {
        while let Some(Delivering { task, .. }) = &mut self.delivering {
            if let Ok(Some(outcome)) = timeout(delivery::FOLLOW_INTERVAL, task.join_next()).await {
                return self.end_delivery(outcome);
            }
            // The writer remembers its keys only for a while.
            let backfills = self.backfills.clone();
            self.follow(&*backfills.replica().writer.lock().await);
        }
    }

    fn end_delivery(&mut self, outcome: Result<bool, JoinError>) {
        self.delivering = None;
        match outcome {
            Ok(true) => self.losses = self.losses.saturating_sub(1),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Ok(false) | Err(_) => self.lose(),
        }
    }
}
