//! Writes what an inflow has gathered: a little by batches, and more as a parcel.
//!
//! A parcel takes long to make, and the stream goes on meanwhile. A key that it writes after the parcel has passed
//! that key is *late*. The parcel then gets another layer, which has those keys as they now are.
//!
//! Several threads may each pack some of the shards and indexes. Each looks after the late keys of all
//! that it has a share in, and in the end their parcels are delivered as one.
//!
//! Rows that the writer has [withheld](crate::writer) from the parcel's range are written after it, a few at a time.
//!
//! The writer is held only to fix the parcel's place among the stream's batches. Its last layer is made, and its files are
//! synced and ingested, [while the stream goes on](crate::engine::DeferringEngine). The cursors move after that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{OptionFuture, try_join_all};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Gathered, Overtaken, Purpose};
use crate::engine::{Batch, DeferringEngine, Engine, EngineError, Parcel, Snapshot, Write};
use crate::sorter::{Part, Sorter};
use crate::writer::{Condition, Writer};
use crate::{Backfills, keys};

/// The rows in one batch, which holds up the stream for about a millisecond.
const BATCH_ROWS: usize = 1024;
/// A few milliseconds' work on a parcel, which holds up nothing.
const STEP_ROWS: usize = 16 << 10;
const STEP_BYTES: usize = 4 << 20;
/// So many late keys get a layer at once. The stream is held in memory during the last layer, so that is to have few.
const MAX_LATE: usize = 16 << 10;
const FEW_LATE: usize = 256;
const MAX_CLOSING_LAYERS: usize = 4;
/// A large parcel waits for the engine to clear its way: a second for so many bytes, which is a fraction of the time to
/// rewrite them, and at most so long. It first asks when so many bytes are left to pack.
const BYTES_PER_SECOND_OF_PATIENCE: u64 = 16 << 20;
const MAX_PATIENCE: Duration = Duration::from_secs(20);
const LAST_BYTES: u64 = 128 << 20;
const POLL: Duration = Duration::from_millis(10);
/// How often a parcel that waits for its turn takes in the keys that the stream has written.
pub const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);

/// Says whether the rows have been stored, and their cursors moved.
pub async fn run(gathered: Gathered, purpose: &Purpose, pace: &Backfills) -> bool {
    if gathered.rows.bytes() <= pace.replica().engine.bulk_limits().batched_bytes {
        return by_batches(gathered, purpose, pace).await;
    }
    let outcome = by_parcel(gathered, purpose.clone(), pace).await;
    if let Err(Some(error)) = &outcome {
        tracing::warn!(%error, "could not store some rows");
        if matches!(purpose, Purpose::Backfill(_)) {
            pace.replica().note_failed_backfill(error);
        }
    }
    outcome == Ok(true)
}

async fn by_batches(mut gathered: Gathered, purpose: &Purpose, pace: &Backfills) -> bool {
    loop {
        let (work, purpose) = (purpose.work(), purpose.clone());
        let write =
            move |writer: &mut Writer| (write_batch(&mut gathered, &purpose, writer), gathered);
        let outcome;
        (outcome, gathered) = pace.write(work, write).await;
        if let Some(is_done) = outcome {
            return is_done;
        }
    }
}

/// Gives the outcome, unless there are more rows.
fn write_batch(gathered: &mut Gathered, purpose: &Purpose, writer: &mut Writer) -> Option<bool> {
    if !gathered.overtaken.follow(writer, |_| false) {
        return Some(false);
    }
    writer.expect_delivery(purpose, &gathered.cursors);
    if writer.release_some() {
        return None;
    }
    let mut batch = Batch::default();
    while batch.len() < BATCH_ROWS {
        match gathered.rows.next() {
            Ok(Some((key, value))) => {
                if writer.has_index(keys::index_of(key)) && !gathered.overtaken.has(key) {
                    batch.push(Write::Put(key, value));
                }
            }
            Ok(None) => return Some(writer.settle(purpose, &gathered.cursors, batch)),
            Err(_) => return Some(false),
        }
    }
    (!writer.store(batch)).then_some(false)
}

/// Why a parcel was not delivered: the engine's error, if it was not just overtaken or short of room.
type GivenUp = Option<EngineError>;

/// One thread's share of a parcel.
struct Packing {
    rows: Sorter,
    /// The keys that were written before the packing began, and those since.
    overtaken: (Arc<Overtaken>, Overtaken),
    engine: Arc<dyn Engine>,
    parcel: Box<dyn Parcel>,
    /// The layers of late keys. They come after the rows of all shares, which would otherwise have to lie above them.
    layers: Box<dyn Parcel>,
    /// Each with whether it gets files of its own.
    parts: BTreeMap<Part, bool>,
    /// Each with its value if that is withheld. The disk has the others.
    late: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The last key of the rows that it has put in.
    last_put: Vec<u8>,
}

/// What the shares of one parcel have in common.
struct Crew<'a> {
    purpose: &'a Purpose,
    bytes: u64,
    packed_bytes: AtomicU64,
    /// How many have rows left.
    busy: AtomicUsize,
}

async fn by_parcel(
    gathered: Gathered,
    purpose: Purpose,
    pace: &Backfills,
) -> Result<bool, GivenUp> {
    let Gathered { rows, mut overtaken, cursors, .. } = gathered;
    // Only backfills can be many.
    let turn = matches!(purpose, Purpose::Backfill(_)).then(|| pace.turn_to_pack());
    let mut turn = std::pin::pin!(OptionFuture::from(turn));
    let _turn = loop {
        if let Ok(turn) = timeout(FOLLOW_INTERVAL, &mut turn).await {
            break turn;
        } else if !overtaken.follow(&*pace.replica().writer.lock().await, |_| false) {
            return Err(None);
        }
    };
    let overtaken = Arc::new(overtaken);
    let effort = pace.effort(rows.bytes());
    let bytes = rows.bytes();
    let writer = pace.replica().writer.lock().await;
    let shares = rows.split(effort.threads).into_iter();
    let shares =
        Vec::from_iter(shares.map(|it| Packing::new(it, &overtaken, effort.file_bytes, &writer)));
    drop(writer);
    let crew = Crew { purpose: &purpose, bytes, packed_bytes: 0.into(), busy: shares.len().into() };
    let shares = shares.into_iter().map(|share| share.run(pace, &crew));
    let mut packed = try_join_all(shares).await?;
    let replica = pace.replica();
    let mut turn = std::pin::pin!(replica.delivering.lock());
    let _turn = loop {
        if let Ok(turn) = timeout(FOLLOW_INTERVAL, &mut turn).await {
            break turn;
        }
        let writer = replica.writer.lock().await;
        packed.iter_mut().try_for_each(|share| share.follow(&writer))?;
    };
    let (era, (report, outcome)) = (overtaken.era, oneshot::channel());
    let delivery = (purpose.clone(), cursors.clone());
    let begin = move |writer: &mut Writer| {
        defer(packed, report, writer).inspect(|_| writer.expect_delivery(&delivery.0, &delivery.1))
    };
    let engine = pace.write(purpose.work(), begin).await?;
    let caught_up = replica.host.blocking(move || engine.catch_up()).await;
    // There is no outcome only if the engine has been given up.
    let delivered = outcome.await.map_err(|_| None)??.and(caught_up);
    if let Err(error) = delivered {
        replica.write(move |writer| writer.suffer(&error, Condition::Stale)).await;
    }
    while replica.write(Writer::release_some).await {}
    let settle = move |writer: &mut Writer| {
        writer.written_keys().is_some_and(|(_, written)| written.era() == era)
            && writer.settle(&purpose, &cursors, Batch::default())
    };
    Ok(replica.write(settle).await)
}

/// Why the last layers could not be made, or else what the engine said to the parcel.
type Outcome = Result<Result<(), EngineError>, EngineError>;

/// Takes the last look at the late keys, and has the parcel come before all that is written from now on.
fn defer(
    mut shares: Vec<Packing>,
    report: oneshot::Sender<Outcome>,
    writer: &mut Writer,
) -> Result<Arc<DeferringEngine>, GivenUp> {
    shares.iter_mut().try_for_each(|share| share.follow(writer))?;
    let indexes = shares.iter().flat_map(|share| share.parts.keys().map(|(index, _)| *index));
    let mut batch = Batch::default();
    for dropped in BTreeSet::from_iter(indexes.filter(|&index| !writer.has_index(index))) {
        batch.push(Write::DeletePrefix(&keys::index_prefix(dropped)));
    }
    let deliver = move |disk: &dyn Snapshot| {
        _ = report.send(close(shares, disk).map(|parcel| parcel.deliver(&batch)));
    };
    writer.engine().defer(Box::new(deliver))?;
    Ok(writer.engine().clone())
}

/// One parcel of all `shares`, with their late keys as `disk` has them.
fn close(mut shares: Vec<Packing>, disk: &dyn Snapshot) -> Result<Box<dyn Parcel>, EngineError> {
    shares.iter_mut().try_for_each(|share| share.add_layer_from(disk))?;
    let (rows, layers): (Vec<_>, Vec<_>) =
        shares.into_iter().map(|it| (it.parcel, it.layers)).unzip();
    let mut all = rows.into_iter().chain(layers);
    let mut parcel = all.next().expect("there were rows");
    all.try_for_each(|later| parcel.append(later)).map(|()| parcel)
}

impl Packing {
    /// A part of `file_bytes` gets files of its own. So does a smaller one that nothing lies over, to go between the other shards'.
    fn new(rows: Sorter, overtaken: &Arc<Overtaken>, file_bytes: u64, writer: &Writer) -> Self {
        let engine = writer.engine().clone();
        let least = engine.bulk_limits().file_bytes;
        let least = |part| if writer.withheld().keeps_empty(part) { least } else { file_bytes };
        Packing {
            parts: rows.parts().map(|(part, bytes)| (part, bytes >= least(part))).collect(),
            rows,
            overtaken: (overtaken.clone(), overtaken.sequel()),
            parcel: engine.parcel(),
            layers: engine.parcel(),
            engine,
            late: BTreeMap::new(),
            last_put: vec![0; keys::HEADER],
        }
    }

    /// Packs all its rows, and follows the stream until no other share is busy, nor the engine.
    async fn run(mut self, pace: &Backfills, crew: &Crew<'_>) -> Result<Self, GivenUp> {
        let Crew { purpose, bytes, packed_bytes, busy } = crew;
        let (replica, mut step_bytes) = (pace.replica(), Some(0));
        let patience = Duration::from_secs(bytes / BYTES_PER_SECOND_OF_PATIENCE).min(MAX_PATIENCE);
        while let Some(step) = step_bytes {
            let packed = packed_bytes.fetch_add(step, Relaxed) + step;
            if !patience.is_zero() && packed + LAST_BYTES >= *bytes {
                self.parcel.clear_way();
            }
            let mut writer = replica.writer.lock().await;
            if let Purpose::Backfill(passes) = purpose {
                writer.note_packed(passes, packed as f64 / *bytes as f64);
            }
            self.follow(&writer)?;
            drop(writer);
            if replica.is_short_of_room().await {
                return Err(None);
            }
            let step = move || self.advance().map(|bytes| (bytes, self));
            (step_bytes, self) = replica.host.in_bulk(purpose.work(), step).await?;
        }
        busy.fetch_sub(1, Relaxed);
        let mut deadline = Instant::now() + patience;
        loop {
            if busy.load(Relaxed) > 0 || replica.engine.is_backlogged() {
                deadline = Instant::now() + patience;
            } else if Instant::now() >= deadline || self.parcel.clear_way() {
                break;
            }
            sleep(POLL).await;
            self.follow(&*replica.writer.lock().await)?;
            if self.late.len() >= MAX_LATE {
                self = replica.host.blocking(move || self.add_layer().map(|()| self)).await?;
            }
        }
        for _ in 0..MAX_CLOSING_LAYERS {
            self = replica.host.blocking(move || self.prepare().map(|()| self)).await?;
            self.follow(&*replica.writer.lock().await)?;
            if self.late.len() <= FEW_LATE {
                break;
            }
        }
        Ok(self)
    }

    fn follow(&mut self, writer: &Writer) -> Result<(), GivenUp> {
        let Self { overtaken, rows, parts, late, .. } = self;
        let has_followed = overtaken.1.follow(writer, |key| {
            let is_ours = parts.contains_key(&keys::part_of(key));
            let is_late = is_ours && key <= rows.last_key();
            late.extend(is_late.then(|| (key.to_vec(), writer.withheld().get(key).map(Vec::from))));
            is_late || !is_ours
        });
        has_followed.then_some(()).ok_or(None)
    }

    /// Adds some rows to the parcel. Gives about how many of the sorter's bytes those were, unless they were the last.
    fn advance(&mut self) -> Result<Option<u64>, EngineError> {
        if self.late.len() >= MAX_LATE {
            self.add_layer()?;
        }
        let (rows, overtaken, mut bytes) = (&mut self.rows, &self.overtaken, 0);
        let has_own_files = |key: &[u8]| self.parts.get(&keys::part_of(key)) == Some(&true);
        for _ in 0..STEP_ROWS.min(self.engine.bulk_limits().memory_bytes / 1024) {
            let Some((key, value)) = rows.next()? else {
                return self.parcel.seal().map(|()| None);
            };
            // A page that a convoy has kept may start within the one before, so an entry can come twice.
            if !overtaken.0.has(key) && !overtaken.1.has(key) && key != self.last_put {
                let is_new_part = key[..keys::HEADER] != self.last_put[..keys::HEADER];
                if is_new_part && (has_own_files(key) || has_own_files(&self.last_put)) {
                    self.parcel.seal()?;
                }
                self.parcel.put(key, value)?;
                key.clone_into(&mut self.last_put);
            }
            bytes += key.len() - keys::HEADER + value.len() + 2;
            if bytes >= STEP_BYTES {
                break;
            }
        }
        Ok(Some(bytes as u64))
    }

    /// A key that is written after the snapshot here will be late again.
    fn add_layer(&mut self) -> Result<(), EngineError> {
        self.add_layer_from(&*self.engine.snapshot())
    }

    fn add_layer_from(&mut self, disk: &dyn Snapshot) -> Result<(), EngineError> {
        for (key, withheld) in std::mem::take(&mut self.late) {
            match if withheld.is_some() { withheld } else { disk.get(&key)? } {
                Some(value) => self.layers.put(&key, &value)?,
                None => self.layers.delete(&key)?,
            }
        }
        self.layers.seal()
    }

    fn prepare(&mut self) -> Result<(), EngineError> {
        if self.late.len() > FEW_LATE {
            self.add_layer()?;
        }
        self.parcel.prepare()
    }
}
