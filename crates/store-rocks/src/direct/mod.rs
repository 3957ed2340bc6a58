//! Reads rows straight from RocksDB's files, at a fraction of the cost of its iterators. See `journal/direct-reads.md`.
//!
//! A *listing* is the files that the database had at one moment, and they never change. If the last write to a span
//! is in them, and a snapshot has seen it too, then their newest version of each row is what that snapshot has. [`Recent`] tells
//! whether that is so. It hears of a write before RocksDB does, and is asked only after the listing and the snapshot were taken.
//!
//! Anything else is left to RocksDB: keys that have just been written, deleted ranges, large rows, and any byte that is not
//! as expected. So this never reports damage, and a format that it does not know costs only time.

mod block;
mod fences;
mod filter;
mod merge;
mod recent;
mod room;
mod source;
mod table;

use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rust_rocksdb::{DB, properties};
use weir_store::engine::{Batch, Visitor};
use weir_types::HashMap;

use self::merge::{Read, Run};
use self::recent::{KEY_BYTES, Known, Recent};
pub use self::room::Limits;
use self::room::Room;
use self::table::Table;
pub use self::table::{read_counts, share_of_old_versions};
use crate::disk_watch::DiskWatch;
use crate::ticks::{Header, Tick};

/// The most keys whose writes are remembered, which may take one part in so many of the memory.
const MAX_RECENT_KEYS: usize = 1 << 18;
const RECENT_DIVISOR: usize = 8;
/// Writes are remembered for this long after their flush, or twice that, for the snapshots from before them.
const MEMORY: Duration = Duration::from_secs(2);
/// While there is no room, one file in so many is closed in each such time.
const TURNOVER_DIVISOR: u64 = 32;

/// The keys from the first of these on, and below the second.
pub type Span<'a> = (&'a [u8], &'a [u8]);

type Result<T> = std::result::Result<T, Unread>;

/// Why something was not read.
enum Unread {
    /// This is an attempt, and would have to wait for the disk.
    Cold,
    Declined,
}

pub enum Outcome {
    Ended(ControlFlow<()>),
    /// An attempt has given up.
    Cold,
    /// RocksDB is to read these keys. Any further on are yet to be read too.
    Left(Range<Vec<u8>>),
}

#[derive(Default)]
pub struct Direct {
    listing: RwLock<Option<Arc<Listing>>>,
    recent: Recent,
    /// Every change up to this tick is in a file.
    flushed: AtomicU64,
    last_parcel: AtomicU64,
    upkeep: Mutex<Upkeep>,
}

struct Listing {
    /// From the newest to the oldest.
    runs: Vec<Run>,
    known: Known,
    /// RocksDB's count of the changes to its files.
    version: Option<u64>,
    room: Arc<Room>,
}

#[derive(Default)]
struct Upkeep {
    room: Option<Arc<Room>>,
    /// Those of the listing, by their files' names, and how many there have been.
    tables: HashMap<String, Arc<Table>>,
    made: u64,
    /// How many times writes have been forgotten, when that last was, and what had then been flushed.
    rounds: u64,
    last_round: Option<(Instant, Tick)>,
}

impl Direct {
    /// To be called before RocksDB is given a batch, or a parcel with keys of these segments.
    pub fn note(&self, (batch, parcel): (&Batch, &[Header]), tick: Tick) {
        self.recent.note((batch, parcel), tick);
        if !parcel.is_empty() {
            self.last_parcel.fetch_max(tick, SeqCst);
        }
    }

    /// Runs a `flush` of the database, to which all changes up to the tick `settled` have been made.
    pub fn flush(
        &self,
        settled: Tick,
        flush: impl FnOnce() -> std::result::Result<(), rust_rocksdb::Error>,
    ) -> std::result::Result<(), rust_rocksdb::Error> {
        self.recent.cut.fetch_max(settled, Relaxed);
        flush().map(|()| _ = self.flushed.fetch_max(settled, SeqCst))
    }

    /// Visits a span of one segment, as a snapshot of `tick` has it.
    pub fn read(
        &self,
        (span, reverse): (Span, bool),
        tick: Tick,
        disk: &DiskWatch,
        visit: Visitor,
    ) -> Outcome {
        let (start, end) = span;
        let left = |from: &[u8], to: &[u8]| Outcome::Left(from.to_vec()..to.to_vec());
        let Some(listing) = self.listing.read().clone() else { return left(start, end) };
        let Known { batches, parcels } = listing.known;
        let known = Known { batches: batches.min(tick), parcels: parcels.min(tick) };
        let unknown = self.recent.first_unknown(span, known);
        let span = match &unknown {
            Some(_) if reverse => return left(start, end),
            Some(keys) if keys.start == start => return left(start, &keys.end),
            Some(keys) => (start, &keys.start[..]),
            None => span,
        };
        let (read, mut done) = (Read { span, reverse, room: &listing.room, disk }, Vec::new());
        match read.visit(&listing.runs, visit, &mut done) {
            Ok(flow) => {
                unknown.filter(|_| flow.is_continue()).map_or(Outcome::Ended(flow), Outcome::Left)
            }
            Err(Unread::Cold) => Outcome::Cold,
            Err(Unread::Declined) if done.is_empty() => left(start, end),
            Err(Unread::Declined) if reverse => left(start, &done),
            Err(Unread::Declined) => left(&done, end),
        }
    }

    /// Lists the files of `db` again if they have changed. All changes up to the tick `settled` have been made.
    pub fn tend(&self, (db, folder): (&DB, &Path), settled: Tick, mut limits: Limits) {
        let property = |name| db.property_int_value(name).ok().flatten();
        let unflushed =
            [properties::NUM_ENTRIES_ACTIVE_MEM_TABLE, properties::NUM_IMMUTABLE_MEM_TABLE];
        if unflushed.into_iter().all(|name| property(name) == Some(0)) {
            self.recent.cut.fetch_max(settled, Relaxed);
            self.flushed.fetch_max(settled, SeqCst);
        }
        let known = Known { batches: self.flushed.load(SeqCst), parcels: settled };
        let version = property(properties::CURRENT_SUPER_VERSION_NUMBER);

        let max_keys = MAX_RECENT_KEYS.min(limits.bytes / RECENT_DIVISOR / KEY_BYTES);
        self.recent.max_keys.store(max_keys, Relaxed);
        limits.bytes -= max_keys * KEY_BYTES;
        let mut upkeep = self.upkeep.lock();
        let room = upkeep.room.get_or_insert_with(|| Room::new(limits).into()).clone();
        let mut is_current = self.listing.read().as_ref().is_some_and(|it| {
            (it.version, it.known.batches) == (version, known.batches)
                && it.known.parcels >= self.last_parcel.load(SeqCst)
        });
        if upkeep.last_round.is_none_or(|(at, _)| at.elapsed() >= MEMORY) {
            let earlier = upkeep.last_round.replace((Instant::now(), known.batches));
            earlier.inspect(|&(_, flushed)| self.recent.forget(flushed));
            upkeep.rounds += 1;
            if room.has_refused.swap(false, Relaxed) {
                let turn = upkeep.rounds % TURNOVER_DIVISOR;
                upkeep.tables.retain(|_, table| table.id % TURNOVER_DIVISOR != turn);
                is_current = false;
            }
        }
        if !is_current {
            let runs = upkeep.list(db, folder, &room);
            self.publish(runs.map(|runs| Listing { runs, known, version, room }));
        }
    }

    /// Leaves all reads to RocksDB until it is next tended. A file that is open here keeps its room on the disk.
    pub fn close(&self) {
        self.upkeep.lock().tables.clear();
        self.publish(None);
    }

    fn publish(&self, listing: Option<Listing>) {
        let _replaced = std::mem::replace(&mut *self.listing.write(), listing.map(Arc::new));
    }
}

impl Upkeep {
    /// RocksDB gives its files in the order in which it reads them. A level is one run, but for level 0, where a file that overlaps
    /// the run so far begins another.
    fn list(&mut self, db: &DB, folder: &Path, room: &Arc<Room>) -> Option<Vec<Run>> {
        let (mut earlier, mut runs) = (std::mem::take(&mut self.tables), Vec::<Vec<_>>::new());
        let mut last_level = -1;
        for file in db.live_files().ok()? {
            let table = earlier.remove(&file.name).unwrap_or_else(|| {
                let path = folder.join(file.name.trim_start_matches('/'));
                self.made += 1;
                Table::new(self.made, path, file.size as u64, room.clone()).into()
            });
            self.tables.insert(file.name, table.clone());
            let (first, last) = (file.start_key?, file.end_key?);
            let is_apart = |(a, b, _): &(Vec<u8>, Vec<u8>, _)| *b < first || last < *a;
            let run = match runs.last_mut().filter(|_| file.level == last_level) {
                Some(run) if file.level > 0 || run.iter().all(is_apart) => run,
                _ => runs.push_mut(Vec::new()),
            };
            run.insert(run.partition_point(|(it, ..)| *it <= first), (first, last, table));
            last_level = file.level;
        }
        let run_of = |files: Vec<(Vec<u8>, Vec<u8>, _)>| {
            let mut run = Run::default();
            for (first, last, table) in files {
                run.firsts.push(&first);
                run.lasts.push(&last);
                run.tables.push(table);
            }
            run
        };
        Some(runs.into_iter().map(run_of).collect())
    }
}
