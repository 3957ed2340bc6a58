//! Indexes in memory. See `journal/segments.md`.
//!
//! A *segment* is one shard of one index, whole. So it also knows which keys are absent. One of a shard that this worker's disk
//! lacks is a *mirror*, and differs only in whom it is copied from. Segments follow the stream by themselves and owe nothing to the
//! disk, so a repair or a move of shards does not concern them. They are only a cache: what they cannot answer is read from a replica.
//!
//! | | |
//! |---|---|
//! | [`lists`], [`held`], [`symbols`] | One segment's entries, now and a moment ago, and how its values are compressed |
//! | [`changes`] | Which keys have changed, and when |
//! | [`read`], [`pages`] | Lookups: heads that are lent, and any other as a replica would answer it |
//! | [`follow`], [`edits`] | The one writer. Only it begins, installs, patches and drops a segment |
//! | [`load`], [`copies`], [`builder`], [`pace`] | Load a segment from the disk or from a home's memory, in a part of the time |
//! | [`grouping`], [`groups`], [`group_scan`] | Segments of a materialization, with an entry for each group of an index's rows |
//! | [`rule`], [`upkeep`], [`forecast`] | Which segments are worth their memory, the task that sees to that, and what it expects at a start |

mod builder;
mod changes;
mod copies;
mod edits;
mod follow;
mod forecast;
mod group_scan;
mod grouping;
mod groups;
mod held;
mod lists;
mod load;
mod pace;
mod pages;
mod read;
mod rule;
mod symbols;
#[cfg(test)]
mod tests;
mod upkeep;

use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, LazyLock};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use weir_log::{Step, Stream};
use weir_net::Host;
use weir_plan::Lookup;
use weir_planted::Bug;
use weir_types::{Digest, HashMap, HashSet, IndexId, Key, Position};

pub use self::changes::KeyHash;
use self::changes::{Changes, Sets, Table};
pub(crate) use self::copies::{CopiedLists, CopyLists};
use self::follow::Follower;
pub(crate) use self::forecast::{AskUses, Forecast};
use self::grouping::Grouping;
use self::held::Held;
pub use self::read::Resident;
pub(crate) use self::rule::{Usual, is_use};
use crate::engine::Batch;
use crate::layout::Layout;

/// Which segments are resident. Tests force the rarer ways, since every one must give the same answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Residency {
    /// Those that save most for their memory.
    #[default]
    ByUse,
    /// Every shard of each index that has been read.
    Everything,
    /// None.
    Nothing,
    /// Every one, but they are dropped at random, and the table of changes is tiny.
    Churned,
}

/// A worker's segments.
pub struct Segments {
    /// Every segment that is resident has had all the entries up to this.
    applied: AtomicU64,
    directory: ArcSwap<Directory>,
    changes: ArcSwap<Changes>,
    /// By its number, the position since which a segment has been resident, or else the greatest.
    resident_since: boxcar::Vec<AtomicU64>,
    follower: Mutex<Follower>,
    /// Tasks wait for this, so that none holds a thread while another applies the same entries.
    turn: Arc<tokio::sync::Mutex<()>>,
    host: Host,
    /// The indexes that have been read, and are not in the directory.
    asked: Mutex<HashSet<IndexId>>,
    pub(crate) forecast: Arc<Forecast>,
    /// Whether the segments that are awaited are more than a few of those that are resident.
    is_filling: AtomicBool,
    /// What they may still grow by.
    spare_bytes: Arc<AtomicUsize>,
    /// What one entry may add even if that is more. The next review makes up for it.
    overdraft_bytes: AtomicUsize,
    /// As the engine's, so that a small simulation turns as many pages here.
    rows_per_page: usize,
    /// Where to find the entries that the store's own task has not come to.
    stream: Option<Stream>,
    lookups: Counter,
    passed_over: Counter,
    loaded_bytes: Counter,
    /// Those of the disk are counted with them.
    pub(crate) rows_scanned: Counter,
}

/// The indexes that have been read lately.
type Directory = HashMap<IndexId, Arc<Index>>;

struct Index {
    layout: Layout,
    /// Present if its entries are not the rows of that layout, but their groups.
    grouping: Option<Arc<Grouping>>,
    /// The position from which it has had that layout, as far as is known.
    since: Position,
    /// By shard.
    segments: Arc<[Segment]>,
}

/// A reader writes to its lock and to its count, so those share a cache line with nothing else.
#[derive(Default)]
#[repr(align(64))]
struct Segment {
    state: RwLock<State>,
    /// Whether that is anything but absent.
    is_followed: AtomicBool,
    /// Since the last review: the lookups that it has answered or could have, and its edits.
    uses: AtomicU32,
    edits: AtomicU32,
    tally: Mutex<rule::Tally>,
}

#[derive(Default)]
enum State {
    #[default]
    Absent,
    Loading(Box<Gathered>),
    Resident(Box<Held>),
}

/// The edits that have come since the position at which a segment is being copied.
#[derive(Default)]
struct Gathered {
    /// Names the load.
    ticket: u64,
    edits: Batch,
    /// That of each edit.
    positions: Vec<Position>,
    /// What the load has made so far.
    copied_bytes: usize,
}

impl Segments {
    /// For a worker that has reached `step`.
    pub(crate) fn new(
        host: &Host,
        stream: Option<Stream>,
        step: &Step,
        rows_per_page: usize,
    ) -> Segments {
        let latest = Table::new(Sets::within(0), step.position);
        Segments {
            applied: step.position.0.into(),
            directory: ArcSwap::default(),
            changes: ArcSwap::from_pointee(Changes { latest, earlier: None }),
            resident_since: boxcar::Vec::new(),
            follower: Mutex::new(Follower::new(step.state.clone())),
            turn: Arc::default(),
            host: host.clone(),
            asked: Mutex::default(),
            forecast: Arc::default(),
            is_filling: false.into(),
            spare_bytes: Arc::default(),
            overdraft_bytes: 0.into(),
            rows_per_page,
            stream,
            rows_scanned: host.metric("store_rows_scanned", "Rows read on this worker for lookups"),
            lookups: host
                .metric("store_lookups_resident", "Lookups that segments answered from memory"),
            passed_over: host.metric(
                "store_lookups_past_segments",
                "Lookups that went to a replica although their segment was in memory",
            ),
            loaded_bytes: host
                .metric("store_segment_bytes_loaded", "What loads of segments have read"),
        }
    }

    /// Those of a worker that has no stream, at the start of the log.
    #[cfg(any(test, feature = "testing"))]
    pub fn of_nothing() -> Segments {
        let step = Step { position: Position(0), entry: Default::default(), state: Arc::default() };
        Segments::new(&Host::real(), None, &step, usize::MAX)
    }

    /// How far they have followed the stream.
    #[inline]
    pub fn applied(&self) -> Position {
        Position(self.applied.load(Acquire))
    }

    /// The memory that each index has here.
    pub(crate) fn sizes(&self) -> Vec<(IndexId, u64)> {
        let bytes = |it: &Index| it.segments.iter().map(|it| it.state.read().bytes() as u64).sum();
        self.directory.load().iter().map(|(&id, index)| (id, bytes(index))).collect()
    }

    /// Whether a lookup of `key` would now be answered from memory.
    pub fn has(&self, index: IndexId, key: &Key) -> bool {
        let is_resident = |index: &Arc<Index>| {
            matches!(*index.segment(key.digest()).state.read(), State::Resident(_))
        };
        !key.is_empty() && self.directory.load().get(&index).is_some_and(is_resident)
    }

    /// Counts a lookup that a replica has had to answer.
    pub(crate) fn note_miss(&self, lookup: &Lookup) {
        let (index, Some(key)) = (lookup.index, lookup.target.key()) else { return };
        match self.directory.load().get(&index) {
            Some(index) => {
                let segment = index.segment(key.digest());
                segment.uses.fetch_add(1, Relaxed);
                segment.if_resident(|_| _ = self.passed_over.inc());
            }
            None => self.ask_for(index),
        }
    }

    fn ask_for(&self, index: IndexId) {
        self.asked.try_lock().map(|mut asked| asked.insert(index));
    }

    /// The last position up to which none of `keys` has changed after `since`, unless one may have. Each must have been
    /// lent at `since`, or be known by this to have lasted until then.
    #[inline]
    pub fn unchanged_upto(&self, keys: &[KeyHash], since: Position) -> Option<Position> {
        // An entry's changes are recorded before its position is published.
        let applied = self.applied();
        let has_stayed = |key: &KeyHash| self.resident_since[key.number()].load(Acquire) <= since.0;
        // A segment is checked last, so that one which is dropped meanwhile is not missed.
        (self.changes.load().spares(keys, since) && keys.iter().all(has_stayed))
            .then_some(applied.max(since))
    }

    /// A position from which all of `keys` have been as they were `at` the one where they were lent.
    pub fn unchanged_since(&self, keys: &[KeyHash], at: Position) -> Position {
        let changed = self.changes.load().latest.last_change(keys);
        let loaded =
            keys.iter().map(|key| Position(self.resident_since[key.number()].load(Acquire)));
        loaded.fold(changed, Position::max).min(at)
    }
}

impl Index {
    /// The one that has the list whose first column has this `digest`. None has all of a [spread](crate::spread) NULL, so
    /// that is given one which is never loaded. Its edits are then dropped, and its readers go to the replicas.
    #[inline]
    fn segment(&self, digest: Digest) -> &Segment {
        static NEVER_LOADED: LazyLock<Segment> = LazyLock::new(Segment::default);
        if self.layout.is_spread(digest) && !Bug::TrustSegmentWithNull.is_planted() {
            return &NEVER_LOADED;
        }
        &self.segments[usize::from(digest.shard(self.segments.len() as u16).0)]
    }
}

impl State {
    fn bytes(&self) -> usize {
        match self {
            State::Absent => 0,
            State::Loading(gathered) => gathered.copied_bytes + 3 * gathered.edits.bytes(),
            State::Resident(held) => held.bytes(),
        }
    }
}
