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
//! | [`filter`], [`filter_load`] | Which keys a shard lacks, where its segment has no room |
//! | [`rule`], [`upkeep`], [`forecast`] | Which segments are worth their memory, the task that sees to that, and what it expects at a start |

mod builder;
mod changes;
mod copies;
mod edits;
mod filter;
mod filter_load;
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
use std::sync::{Arc, LazyLock, OnceLock};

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
use self::filter::Filter;
pub(crate) use self::filter_load::{CopiedFilter, CopyFilter};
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
    /// Whether one that is worth loading has no room. Otherwise no filter is wanted.
    is_crowded: AtomicBool,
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
    /// Likewise the places of its filters, once some lookup has found nothing.
    filters: Arc<OnceLock<Box<[Segment]>>>,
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
    Filter(Box<Filter>),
}

/// The edits that have come since the position at which a segment is being copied.
#[derive(Default)]
struct Gathered {
    /// Names the load.
    ticket: u64,
    edits: Batch,
    /// That of each edit.
    positions: Vec<Position>,
    /// A filter gathers only the keys of new rows.
    keys: Vec<Digest>,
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
            is_crowded: false.into(),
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
        let bytes = |it: &Index| it.all().map(|it| it.state.read().bytes() as u64).sum();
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

    /// What to [note](Self::note_absent) if a replica finds no row for `lookup`, if a filter could have told that and is wanted.
    pub(crate) fn key_to_filter(&self, lookup: &Lookup) -> Option<(IndexId, Digest)> {
        let key = lookup.target.key().filter(|_| self.is_crowded.load(Relaxed))?;
        (key.columns().count() == 1).then(|| (lookup.index, key.digest()))
    }

    /// Counts a lookup that a replica has had to answer, and that has found nothing.
    pub(crate) fn note_absent(&self, (index, key): (IndexId, Digest)) {
        if let Some(index) = self.directory.load().get(&index)
            && !index.segment(key).is_followed.load(Relaxed)
        {
            index.among(index.open_filters(), key).uses.fetch_add(1, Relaxed);
        }
    }

    /// An index of the directory. Any other is added at the next review.
    fn index_or_ask(&self, id: IndexId) -> Option<Arc<Index>> {
        self.directory.load().get(&id).cloned().or_else(|| {
            self.ask_for(id);
            None
        })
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
    /// The one that has the list whose first column has this `digest`.
    #[inline]
    fn segment(&self, digest: Digest) -> &Segment {
        self.among(&self.segments, digest)
    }

    /// The same, or else the filter of that shard, if either is followed.
    #[inline]
    fn segment_or_filter(&self, digest: Digest) -> Option<&Segment> {
        let followed =
            |these| Some(self.among(these, digest)).filter(|it| it.is_followed.load(Relaxed));
        followed(&self.segments).or_else(|| followed(self.filters()))
    }

    /// The one of its segments, or of its filters, for the shard of `digest`. None has all of a [spread](crate::spread) NULL, so
    /// that is given one which is never loaded. Its edits are then dropped, and its readers go to the replicas.
    #[inline]
    fn among<'a>(&self, these: &'a [Segment], digest: Digest) -> &'a Segment {
        static NEVER_LOADED: LazyLock<Segment> = LazyLock::new(Segment::default);
        if these.is_empty()
            || self.layout.is_spread(digest) && !Bug::TrustSegmentWithNull.is_planted()
        {
            return &NEVER_LOADED;
        }
        &these[usize::from(digest.shard(these.len() as u16).0)]
    }

    #[inline]
    fn filters(&self) -> &[Segment] {
        self.filters.get().map_or(&[], |filters| filters)
    }

    /// Makes the places of its filters. It has none if it is of groups, or if a row's key takes an expression.
    fn open_filters(&self) -> &[Segment] {
        let may_have = self.grouping.is_none() && self.layout.shard_column.is_some();
        let count = if may_have { self.segments.len() } else { 0 };
        self.filters.get_or_init(|| (0..count).map(|_| Segment::default()).collect())
    }

    /// Its filters, or else its segments.
    fn of_kind(&self, is_filter: bool) -> &[Segment] {
        if is_filter { self.filters() } else { &self.segments }
    }

    fn all(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().chain(self.filters())
    }
}

impl State {
    fn bytes(&self) -> usize {
        match self {
            State::Absent => 0,
            State::Loading(it) => {
                it.copied_bytes + 3 * it.edits.bytes() + size_of_val(&it.keys[..])
            }
            State::Resident(held) => held.bytes(),
            State::Filter(filter) => size_of::<Filter>() + filter.bits.bytes(),
        }
    }
}
