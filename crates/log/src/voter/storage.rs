//! A voter's durable log.
//!
//! A change shows at once in memory and reaches the disk later, in order. One task writes, and
//! whatever gathers during one fsync shares the next. A full disk delays it. Any other failure
//! stops the node, because what the disk holds is then unknown.
//!
//! To drop old segments it must first append: the entries that allow it, and a base. So part of the disk is a
//! *reserve* for those, and the leader lets writes wait rather than take it.
//!
//! Each append begins with a mark that all before it is durable, by which damage can be told from a
//! write that a crash has torn. A lone voter has nobody to get a record back from, so it calls nothing
//! durable until such a mark follows it on the disk, and its [`Watermark`] covers it. That takes two more fsyncs, side by side.

use std::ops::{Bound, Range, RangeBounds};
use std::{
    collections::VecDeque,
    fmt::Debug,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use openraft::EntryPayload;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use weir_format::Version;
use weir_planted::Bug;
use weir_types::shared::Pieces;

use super::backoff::Backoff;
use super::contents::{Contents, Place, Slot, read_entries};
use super::loans::Loans;
use super::receipt::{Promises, Receipts};
use super::record::{HEADER, Record, damaged};
use super::types::{Checkpoint, LogId, RaftEntry, Types, Vote};
use super::watermark::Watermark;
use crate::LogDisk;
use crate::size::MAX_COMMIT_REQUEST_BYTES;

const CACHE_BYTES: usize = 8 << 20;
const CACHE_ENTRIES: usize = 8192;

/// A leader can commit without its own disk. Once this much waits for it, Raft stalls instead,
/// and another voter takes over.
const MAX_UNWRITTEN_BYTES: usize = 3 * MAX_COMMIT_REQUEST_BYTES;
const FULL_DISK_PAUSE: Duration = Duration::from_millis(500);

/// The reserve is one part in this many of the disk, up to a limit. An idle log takes hours to use that up.
const RESERVE_DIVISOR: u64 = 8;
const MAX_RESERVE_BYTES: u64 = 64 << 20;
const MEASURE_INTERVAL: Duration = Duration::from_millis(200);

/// Clones are the same log.
#[derive(Clone)]
pub struct Storage(Arc<Shared>);

struct Shared {
    disk: Box<dyn LogDisk>,
    acknowledged: Option<LogId>,
    state: Mutex<State>,
    loans: OnceLock<Loans>,
    receipts: OnceLock<Arc<Receipts>>,
    has_work: Notify,
    has_grown: Notify,
}

#[derive(Default)]
struct State {
    contents: Contents,
    /// The newest entries written, by their place: at least all that are not yet on the disk.
    cache: VecDeque<(Slot, RaftEntry)>,
    cache_bytes: usize,
    /// The index of the last entry that has been applied in this life.
    applied: u64,
    jobs: Vec<Job>,
    /// To be called once the jobs are done.
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
    /// The promises after each record of the jobs that may take one back.
    retractions: Vec<Promises>,
    /// Whether the jobs hold any record other than a mark.
    has_records: bool,
    /// Whether an append is waiting for space.
    is_full: bool,
    /// When the disk was given the work that it has not finished.
    busy_since: Option<Instant>,
    /// How long the work before that took.
    last_took: Duration,
    /// The bytes that have been queued in this life, and those of them that are on the disk.
    queued_bytes: u64,
    written_bytes: u64,
    /// At what count of those the disk would be full, and the size of the reserve.
    space: Option<(u64, u64)>,
    backoff: Backoff,
}

enum Job {
    Append(Place, Pieces),
    Remove(u64),
}

impl Storage {
    pub async fn open(disk: Box<dyn LogDisk>) -> io::Result<Self> {
        let contents = Contents::recover(&*disk).await?;
        let watermark = Watermark::read(&*disk).await?;
        let base = contents.base.clone();
        let state = Mutex::new(State { contents, ..State::default() });
        let storage = Self(Arc::new(Shared {
            disk,
            acknowledged: watermark.id,
            state,
            loans: OnceLock::new(),
            receipts: OnceLock::new(),
            has_work: Notify::new(),
            has_grown: Notify::new(),
        }));
        // The last life may have ended between saving a base and dropping what it replaces.
        base.inspect(|base| storage.start_from(base));
        tokio::spawn(storage.clone().write_behind(watermark));
        tokio::spawn(storage.clone().measure_space());
        Ok(storage)
    }

    /// The last entry that an earlier life may have acknowledged as a lone voter. A log that ends before it is damaged.
    pub fn acknowledged(&self) -> Option<LogId> {
        self.0.acknowledged
    }

    /// From now on, the large entries that it is sending take turns to have this much memory.
    pub fn limit_sending(&self, bytes: u64) {
        self.0.loans.get_or_init(|| Loans::new(bytes));
    }

    /// From now on, `receipts` are told of what is durable before anyone else is.
    pub fn report_to(&self, receipts: Arc<Receipts>) {
        self.0.receipts.get_or_init(|| receipts);
    }

    /// Tells the receipts that the log has been `applied` up to an entry, and whether that `is_write`.
    pub fn note_committed(&self, applied: &Checkpoint, is_write: bool) {
        self.0.receipts.get().inspect(|receipts| receipts.note_applied(applied, is_write));
    }

    /// Tells the receipts that the cluster's `format` is committed.
    pub fn note_format(&self, format: Version) {
        self.0.receipts.get().inspect(|receipts| receipts.note_format(format));
    }

    /// Says that the entries up to `index` need not be kept in memory for being applied.
    pub fn note_applied(&self, index: u64) {
        self.0.state.lock().applied = index;
    }

    pub fn contents(&self) -> MappedMutexGuard<'_, Contents> {
        MutexGuard::map(self.0.state.lock(), |state| &mut state.contents)
    }

    /// Whether an append is waiting for space, or only the reserve is left.
    pub fn is_full(&self) -> bool {
        self.room() == Some(0) || self.0.state.lock().is_full
    }

    /// The bytes that it can take without touching the reserve, if that is known.
    pub fn room(&self) -> Option<u64> {
        let state = self.0.state.lock();
        state.space.map(|(end, reserve)| end.saturating_sub(state.queued_bytes + reserve))
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.0.state.lock().space.map_or(MAX_RESERVE_BYTES, |(_, reserve)| reserve)
    }

    /// Whether entries of this size leave it enough for a base. A follower that takes no others can
    /// still be sent one, and so be rid of its log, however far the rest have gone on.
    pub fn can_take(&self, bytes: u64) -> bool {
        let state = self.0.state.lock();
        state.space.is_none_or(|(end, reserve)| {
            state.queued_bytes + bytes + reserve / RESERVE_DIVISOR <= end
        })
    }

    /// The bytes that it has been given in this life, and how many of them still wait for the disk.
    pub fn bytes_queued(&self) -> (u64, u64) {
        let state = self.0.state.lock();
        (state.queued_bytes, state.queued_bytes - state.written_bytes)
    }

    /// How long the disk has been at its present piece of work, or took for the last if that is more.
    pub fn stall(&self) -> Duration {
        let state = self.0.state.lock();
        state.busy_since.map_or(Duration::ZERO, |since| since.elapsed()).max(state.last_took)
    }

    /// Whether the elections that this voter has voted in have had time to end.
    pub fn may_stand(&self) -> bool {
        self.0.state.lock().backoff.is_over(Instant::now())
    }

    /// Keeps this voter from standing for a while.
    pub fn stand_back(&self) {
        self.0.state.lock().backoff.stand_back(Instant::now());
    }

    async fn measure_space(self) {
        let mut had_room = true;
        loop {
            let written = self.0.state.lock().written_bytes;
            let space = self.0.disk.space().await;
            self.0.state.lock().space = space.map(|(free, total)| {
                (written.saturating_add(free), (total / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES))
            });
            let has_room = self.room() != Some(0);
            if std::mem::replace(&mut had_room, has_room) && !has_room {
                tracing::error!("the log's disk is full; waiting for space");
            }
            tokio::time::sleep(MEASURE_INTERVAL).await;
        }
    }

    pub fn write(&self, record: Record) {
        let bytes = record.encode();
        self.0.state.lock().push(record, bytes, self.0.disk.segment_bytes());
        self.0.has_work.notify_one();
        self.0.has_grown.notify_waiters();
    }

    /// Waits until everything written so far is durable.
    pub async fn flush(&self) {
        let (sender, flushed) = oneshot::channel();
        self.when_durable(move || _ = sender.send(()));
        flushed.await.expect("the log's disk has failed");
    }

    fn when_durable(&self, callback: impl FnOnce() + Send + 'static) {
        self.0.state.lock().callbacks.push(Box::new(callback));
        self.0.has_work.notify_one();
    }

    /// Saves `base`, unless there is one as new.
    pub fn save_base(&self, base: &Checkpoint) {
        let bytes = Record::Base(base.clone()).encode();
        let mut state = self.0.state.lock();
        if state.contents.base.as_ref().is_none_or(|old| old.id < base.id) {
            state.push(Record::Base(base.clone()), bytes, self.0.disk.segment_bytes());
            self.0.has_work.notify_one();
        }
    }

    /// Makes the log start at `base`. Later entries stay only if they follow from it.
    pub fn start_from(&self, base: &Checkpoint) {
        self.save_base(base);
        if self.contents().at_most(base.id) != Some(base.id) {
            self.write(Record::Truncate(0));
        }
        self.drop_through(base.id);
    }

    fn drop_through(&self, id: LogId) {
        if self.contents().purged < Some(id) {
            self.write(Record::Purge(id));
            let state = &mut *self.0.state.lock();
            let needed = state.contents.first_needed_segment();
            state.jobs.extend((state.contents.first_segment..needed).map(Job::Remove));
            state.contents.first_segment = needed;
            self.0.has_work.notify_one();
        }
    }

    /// Waits until the log, durable or not, has `id` or something later.
    pub async fn reached(&self, id: Option<LogId>) {
        loop {
            let grown = self.0.has_grown.notified();
            if self.contents().last() >= id {
                return;
            }
            grown.await;
        }
    }

    /// Like [`read`](Self::read), for entries that stay in memory until a peer has taken them.
    pub async fn read_to_send(&self, indexes: Range<u64>) -> io::Result<Vec<RaftEntry>> {
        let large = self.contents().slots(indexes.clone()).next().copied().filter(Slot::is_large);
        match large.zip(self.0.loans.get()) {
            Some((slot, loans)) => loans.lend(slot, self.read(indexes)).await,
            None => self.read(indexes).await,
        }
    }

    /// One batch from the first of the entries that are held among `indexes`.
    pub async fn read(&self, indexes: Range<u64>) -> io::Result<Vec<RaftEntry>> {
        let slots = {
            let state = self.0.state.lock();
            let mut slots = state.contents.batch(indexes);
            if let Some(entries) = slots.iter().map(|slot| state.cached(slot)).collect() {
                return Ok(entries);
            }
            let segment = slots[0].place.segment;
            let on_disk =
                |slot: &Slot| slot.place.segment == segment && state.cached(slot).is_none();
            slots.truncate(slots.partition_point(on_disk));
            slots
        };
        let entries = read_entries(&*self.0.disk, &slots).await?;
        Ok(entries.unwrap_or_else(|| panic!("{}", damaged(slots[0].place.segment))))
    }

    async fn write_behind(self, mut watermark: Watermark) {
        let (mut awaiting_mark, mut durable) = (Vec::new(), None);
        loop {
            self.0.has_work.notified().await;
            let (jobs, callbacks, needs_mark, end, last, retractions, promises) = {
                let state = &mut *self.0.state.lock();
                (
                    std::mem::take(&mut state.jobs),
                    std::mem::take(&mut state.callbacks),
                    std::mem::take(&mut state.has_records) && !state.contents.has_peers(),
                    state.contents.end,
                    state.contents.last(),
                    std::mem::take(&mut state.retractions),
                    Promises::of(&state.contents),
                )
            };
            self.0.receipts.get().inspect(|receipts| receipts.note_retractions(retractions));
            let raise = self.patiently(|| watermark.raise(&*self.0.disk, durable));
            (watermark, ()) = futures::future::join(raise, self.carry_out(jobs)).await;
            self.0.receipts.get().inspect(|receipts| receipts.note_synced(promises));
            // These jobs began with the mark that the last round's callbacks were waiting for.
            let mut due = std::mem::take(&mut awaiting_mark);
            if needs_mark {
                (awaiting_mark, durable) = (callbacks, last);
                self.0.state.lock().begin_append();
                self.0.has_work.notify_one();
            } else {
                due.extend(callbacks);
            }
            due.into_iter().for_each(|callback| callback());
            self.0.state.lock().trim_cache(end);
        }
    }

    async fn carry_out(&self, jobs: Vec<Job>) {
        let disk = &self.0.disk;
        for job in jobs {
            self.0.state.lock().busy_since = Some(Instant::now());
            let bytes = match job {
                Job::Append(Place { segment, offset }, bytes) => {
                    let (length, pieces) = (bytes.len(), bytes.freeze());
                    self.patiently(|| disk.append(segment, offset, pieces.clone())).await;
                    length
                }
                Job::Remove(segment) => {
                    self.patiently(|| disk.remove(segment)).await;
                    0
                }
            };
            let state = &mut *self.0.state.lock();
            state.written_bytes += bytes as u64;
            state.last_took = state.busy_since.take().expect("it was set above").elapsed();
        }
    }

    async fn patiently<T, F: Future<Output = io::Result<T>>>(&self, write: impl Fn() -> F) -> T {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        loop {
            match write().await {
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                    tracing::error!("the log's disk is full; waiting for space");
                    self.0.state.lock().is_full = true;
                    tokio::time::sleep(FULL_DISK_PAUSE).await;
                }
                done => {
                    self.0.state.lock().is_full = false;
                    return done
                        .unwrap_or_else(|error| panic!("the log's disk has failed: {error}"));
                }
            }
        }
    }
}

impl State {
    fn push(&mut self, record: Record, bytes: Pieces, segment_bytes: u64) {
        let end = &mut self.contents.end;
        if end.offset >= segment_bytes {
            *end = Place { segment: end.segment + 1, offset: 0 };
        }
        if end.offset == 0 {
            self.queue(HEADER.to_vec().into());
            self.contents.end.offset = HEADER.len() as u64;
        }
        self.begin_append();
        self.has_records = true;
        let (place, length) = (self.contents.end, bytes.len());
        self.queue(bytes);
        self.contents.apply(&record, length);
        if matches!(record, Record::Truncate(_) | Record::Base(_) | Record::Farewell(None)) {
            self.retractions.push(Promises::of(&self.contents));
        }
        match (record, self.contents.vote) {
            (Record::Entry(entry), _) => {
                self.cache
                    .push_back((Slot { id: entry.log_id, place, length: length as u32 }, entry));
                self.cache_bytes += length;
            }
            // Segments before the base's are removed, and the vote must outlive them.
            (Record::Base(_), Some(vote)) => {
                self.push(Record::Vote(vote), Record::Vote(vote).encode(), segment_bytes);
            }
            _ => {}
        }
    }

    /// Queues a mark, unless the next append has begun. It is written only once the last is durable.
    fn begin_append(&mut self) {
        if !self.jobs.iter().any(|job| matches!(job, Job::Append(..))) {
            let mark = Record::Synced(self.contents.end.offset.to_le_bytes()).encode();
            let length = mark.len() as u64;
            self.queue(mark);
            self.contents.end.offset += length;
        }
    }

    fn queue(&mut self, bytes: Pieces) {
        let end = self.contents.end;
        self.queued_bytes += bytes.len() as u64;
        match self.jobs.last_mut() {
            Some(Job::Append(place, earlier)) if place.segment == end.segment => {
                earlier.append(bytes)
            }
            _ => self.jobs.push(Job::Append(end, bytes)),
        }
    }

    fn cached(&self, slot: &Slot) -> Option<RaftEntry> {
        let found = self.cache.binary_search_by_key(&slot.place, |(cached, _)| cached.place);
        Some(self.cache[found.ok()?].1.clone())
    }

    /// Whether the oldest entry in the cache is all that overfills it, and would only have to be read again.
    fn awaits_applying(&self) -> bool {
        self.cache.front().is_some_and(|(slot, _)| {
            slot.is_large()
                && slot.id.index > self.applied
                && self.cache_bytes - slot.length as usize <= CACHE_BYTES
                && self.cache.len() <= CACHE_ENTRIES
        })
    }

    fn trim_cache(&mut self, durable: Place) {
        // The newest stays whatever its size: followers and workers are about to ask for it.
        while (self.cache_bytes > CACHE_BYTES || self.cache.len() > CACHE_ENTRIES)
            && self.cache.len() > 1
            && !self.awaits_applying()
            && let Some((slot, _)) = self.cache.pop_front_if(|(slot, _)| slot.place < durable)
        {
            self.cache_bytes -= slot.length as usize;
        }
    }
}

fn half_open(range: impl RangeBounds<u64>) -> Range<u64> {
    let bound = |bound: Bound<&u64>, included: u64, unbounded: u64| match bound {
        Bound::Included(index) => index + included,
        Bound::Excluded(index) => index + 1 - included,
        Bound::Unbounded => unbounded,
    };
    bound(range.start_bound(), 0, 0)..bound(range.end_bound(), 1, u64::MAX)
}

impl RaftLogReader<Types> for Storage {
    /// Gives only the entries' ids. Raft asks this for all that it is about to apply, which after a restart is
    /// the whole log, and the [ledger](super::ledger) reads their contents a batch at a time. Otherwise it asks
    /// in search of ids, or of changes to its members, of which there are none.
    ///
    /// That is less than the trait asks for, and holds for the pinned version of openraft, which sends
    /// followers only what `limited_get_log_entries` gives. `journal/bugs/new-blank-payloads.md` lists its callers.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<RaftEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let outline = |slot: &Slot| RaftEntry { log_id: slot.id, payload: EntryPayload::Blank };
        Ok(self.contents().slots(half_open(range)).map(outline).collect())
    }

    /// What is sent to a follower.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        // Commits wait for a follower that keeps up, so it does not wait behind those who are catching up.
        let is_cached = {
            let state = self.0.state.lock();
            state.contents.slots(start..end).next().is_some_and(|slot| state.cached(slot).is_some())
        };
        if is_cached { self.read(start..end).await } else { self.read_to_send(start..end).await }
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: contents.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = Instant::now();
        self.write(Record::Vote(*vote));
        self.flush().await;
        self.0.state.lock().backoff.voted(!vote.committed, began..Instant::now());
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
        I::IntoIter: Send,
    {
        if self.0.state.lock().cache_bytes > MAX_UNWRITTEN_BYTES {
            self.flush().await;
        }
        entries.into_iter().for_each(|entry| self.write(Record::Entry(entry)));
        if Bug::AcknowledgeBeforeSync.is_planted() {
            callback.io_completed(Ok(()));
            return Ok(());
        }
        self.when_durable(move || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Record::Truncate(last.map_or(0, |last| last.index + 1)));
        Ok(())
    }

    async fn purge(&mut self, id: LogId) -> io::Result<()> {
        self.drop_through(id);
        Ok(())
    }
}
