//! Serves reads of views, from two caches.
//!
//! What many reads share is *pushed* to: the stream keeps [cells](weir_dataflow::Cells) exact, each a row or the head of a
//! list. What is personal is *pulled*: an [answer](answers) is computed from cells when it is read, and kept
//! until one of them changes. What would be dear to compute even so is in materializations, and is read
//! through cells like any other.
//!
//! A read names a *floor*, and its [`Answer`] is true at some position at or after that floor.
//! Freshness and session guarantees are the caller's choice of floor: nothing here proves either. That
//! goes for the time too, since an answer goes by [that of its position](ViewQuery::time_at).
//! All that is here can be dropped at any moment. A key that is cold here may be read at its [home], but no worker depends on another's.
//!
//! Both caches evict by S3-FIFO, so a scan spares what is hot. A miss that reads many rows to give a few asks
//! for the index or the materialization that would spare that.

mod admission;
mod advice;
mod answers;
mod config;
mod crowd;
mod failures;
mod fill;
mod forward;
mod grounds;
mod guest_plans;
mod home;
mod keeping;
mod limits;
mod metrics;
mod obstacle;
mod outcome;
mod overload;
mod parts;
mod query;
mod reach;
mod read;
mod recorder;
mod restart;
mod scheduler;
mod storm;
mod trace;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
pub use weir_dataflow::Dependency;
use weir_dataflow::{Asker, Cache, Dataflow, ENTRY_BYTES, Weigh};
pub use weir_dataflow::{BlockingPool, Movable, Preparation};
use weir_log::{Step, Stream};
use weir_net::Host;
use weir_plan::{Prefix, Range};
use weir_store::Shards;
use weir_types::{Position, ReaderId, Result, fuel};

pub use crate::advice::IndexAdvice;
use crate::answers::Name;
pub use crate::config::Config;
use crate::guest_plans::GuestPlans;
use crate::home::Homes;
pub use crate::keeping::Keeping;
pub use crate::limits::MAX_ANSWER_BYTES;
use crate::limits::{
    ANSWERS_SHARE, CACHE_PARTS, COPIED_CELLS_SHARE, MAX_ANSWERS_COUNTED, REGROWTH_DELAY,
    RESIZE_INTERVAL,
};
use crate::metrics::Metrics;
pub use crate::outcome::{Answer, ReadError};
use crate::parts::Parts;
pub use crate::parts::Views;
pub use crate::query::ViewQuery;
pub use crate::read::Wait;
use crate::scheduler::{Scheduler, Work};
pub use crate::trace::Traced;
pub use crate::usage::{Meter, Pace, Sampler, Usage};

impl Views {
    /// Starts following `stream`.
    pub fn start(host: &Host, stream: Stream, shards: Shards, config: Config) -> Views {
        let metrics = Arc::new(Metrics::register(host));
        let homes = Homes::new(host, stream.clone(), &config);
        let of_dataflow = weir_dataflow::Config {
            cache_bytes: config.cell_bytes + config.view_memory,
            budget: config.fills.clone(),
            blocking: config.blocking.clone(),
            checkpoints: config.checkpoints.clone(),
            tuning: config.keeping.tuning(),
        };
        let Dataflow { cells, filler, follower, warmer } =
            Dataflow::new(host, stream, shards.clone(), of_dataflow);
        let views = Views(Arc::new(Parts {
            homes,
            guest_plans: GuestPlans::within(config.view_memory),
            cells,
            filler,
            answers: Cache::new(config.view_memory / ANSWERS_SHARE),
            flights: Mutex::default(),
            scheduler: Scheduler::start(config.threads),
            restarts: restart::Restarts::new(),
            advice: Mutex::default(),
            has_advice: Notify::new(),
            failures: Default::default(),
            shards,
            metrics,
            config,
        }));
        tokio::spawn(follower.follow());
        tokio::spawn(views.clone().serve_as_home());
        let cell_room = Arc::new(AtomicUsize::new(views.0.config.cell_bytes));
        tokio::spawn(views.clone().keep_within_room(cell_room.clone()));
        let for_copies = move || cell_room.load(Relaxed) / COPIED_CELLS_SHARE;
        tokio::spawn(warmer.warm(for_copies));
        views
    }

    /// The first rows of `range` as they are `at` a position, if they can be had without waiting.
    pub fn at_hand(&self, range: &Range, at: Position) -> Option<Prefix> {
        self.0.filler.at_hand.get(range, at).map(|(prefix, _)| prefix)
    }

    /// Starts to load `heads` from memory.
    pub fn prefetch(&self, heads: weir_plan::Heads) {
        self.0.filler.at_hand.prefetch(heads);
    }

    /// What a transaction's `changes` would make of the first rows of a range, which are given as they are at `step`.
    pub async fn amend(
        &self,
        step: &Arc<Step>,
        head: (&Range, Prefix),
        changes: weir_plan::Changes,
    ) -> Option<Prefix> {
        weir_dataflow::amend_head(&self.0.filler, step, head, changes).await
    }

    /// A way of reading a view whose reads keep failing here, if there is any.
    pub fn failing(&self) -> Option<ReaderId> {
        self.0.failures.failing()
    }

    /// The notes of far keys that a write with these `changes` is to carry.
    pub async fn hints_for(&self, changes: &[weir_types::Change]) -> bytes::Bytes {
        weir_dataflow::hints_for(&self.0.filler, changes).await
    }

    /// Has the heaviest of the keys that are `read` computed ahead of their first reads.
    pub async fn prepare(
        &self,
        step: &Arc<Step>,
        read: &[weir_exec::KeysRead],
        progress: &Preparation,
    ) {
        self.0.filler.prepare(step, read, progress).await;
    }

    /// Writes this worker's heavy keys to disk now, as before it stops.
    pub async fn write_checkpoint(&self) {
        self.0.filler.write_checkpoint().await;
    }

    /// What computes the holes of materializations.
    pub fn upqueries(&self) -> &weir_dataflow::Upqueries {
        &self.0.filler.upqueries
    }

    /// The first rows of each range at `step`, from the store or by upqueries. Those that can be become cells.
    pub async fn fetch_cells(&self, step: &Arc<Step>, ranges: &[Range]) -> Result<Vec<Prefix>> {
        // A cell that was ahead of the cache would replace one that can be read.
        if step.position > self.0.cells.now().0 {
            return self.0.filler.read_through(step, ranges, Asker::Snapshot).await;
        }
        let versions = self.0.filler.fetch(step, ranges).await?;
        Ok(versions.into_iter().map(|version| version.prefix).collect())
    }

    /// Waits between two slices of a long computation, which is for `reader` or else a one-off query.
    /// However many of those there are, other tasks get to run after each slice.
    pub async fn pause(&self, reader: Option<ReaderId>) {
        self.0.metrics.slices.inc();
        if let Some(turn) = self.0.scheduler.ask(Work::Slice(reader), fuel::SLICE) {
            let _ = turn.signal.await;
        }
    }

    /// Waits for a read that is worth providing for, and gives the one that has lately wasted most.
    pub async fn take_advice(&self) -> IndexAdvice {
        loop {
            if let Some(advice) = self.0.advice.lock().take() {
                return advice;
            }
            self.0.has_advice.notified().await;
        }
    }

    /// Advice that waits to be taken, and has not been given by this before.
    pub fn preview_advice(&self) -> Option<IndexAdvice> {
        self.0.advice.lock().preview()
    }

    /// Lets advice be taken again, should its read go on being wasteful.
    pub fn release_advice(&self, advice: &IndexAdvice) {
        self.0.advice.lock().release(advice);
    }

    /// How many answers it has computed, for this worker's clients and for others'.
    pub fn misses(&self) -> u64 {
        self.0.metrics.misses.get()
    }

    /// About how long fills have spent, in all, on reading far more rows than they gave.
    pub fn wasted_time(&self) -> Duration {
        Duration::from_nanos(self.0.metrics.wasted_fuel.get())
    }

    /// How keys are kept.
    pub fn keeping(&self) -> Keeping {
        self.0.config.keeping
    }

    /// Where sessions tell of their reads.
    pub fn meter(&self) -> &Meter {
        &self.0.metrics.meter
    }

    /// The use of every view that is read here. Lag is reckoned up to `now` on the log's clock.
    pub async fn usage(&self, now: i64) -> BTreeMap<ReaderId, Usage> {
        let mut all = self.meter().rates();
        // A large cache is judged by a sample of it, since reads wait for a section's lock.
        let most = MAX_ANSWERS_COUNTED / self.0.answers.sections().count();
        for section in self.0.answers.sections() {
            let weight = section.len().div_ceil(most);
            for (name, cached) in section.iter().take(section.len() / weight.max(1)) {
                let usage = all.entry(cached.reader).or_default();
                usage.keys += weight as u64;
                usage.bytes += (weight * (ENTRY_BYTES + name.len() + cached.heap_size())) as u64;
            }
        }
        let lag = Duration::from_micros(now.saturating_sub(self.0.cells.now().1).max(0) as u64);
        all.values_mut().for_each(|usage| usage.lag = lag);
        all
    }

    /// What following each materialization has cost here lately.
    pub fn ledger(&self) -> &weir_dataflow::Ledger {
        &self.0.cells.ledger
    }

    /// About how much memory the cells of each index take.
    pub fn cell_bytes(&self) -> weir_types::HashMap<weir_types::IndexId, u64> {
        weir_dataflow::bytes_by_index(&self.0.cells.cache)
    }

    /// Every cached answer as a read would find it, under a name that means the same on every worker.
    /// Looking changes nothing.
    pub fn cached_answers(&self) -> Vec<(Name, Answer)> {
        let ((position, _), mut all) = (self.0.cells.now(), Vec::new());
        for section in self.0.answers.sections() {
            all.extend(section.iter().filter_map(|(name, cached)| {
                Some((
                    name.clone(),
                    Answer {
                        upto: cached.true_upto(position, self.witnesses()),
                        ..cached.answer()?
                    },
                ))
            }));
        }
        all
    }

    /// Gives the caches the room that running statements leave, for ever. It tells how much the cells have.
    async fn keep_within_room(self, cell_room: Arc<AtomicUsize>) {
        let Parts { cells, answers, guest_plans, metrics, config, .. } = &*self.0;
        let crowded = Arc::new(Notify::new());
        let waker = crowded.clone();
        let mut share = config.pool.cache(CACHE_PARTS, move || waker.notify_one());
        let (mut room, mut grows_at) = (0, Instant::now());
        loop {
            self.0.scheduler.observe_memory(config.pool.is_overdrawn());
            let (offered, now) = (share.room().min(config.view_memory), Instant::now());
            if offered < room {
                (room, grows_at) = (offered, now + REGROWTH_DELAY);
            } else if now >= grows_at {
                room = offered;
            }
            let for_answers = room / ANSWERS_SHARE;
            let plan_bytes = guest_plans.bytes();
            let (keys, answer_bytes) = answers.resize(for_answers.saturating_sub(plan_bytes)).await;
            let for_cells = config.cell_bytes + room - for_answers;
            cell_room.store(for_cells, Relaxed);
            let (cell_count, cell_bytes) = cells.cache.resize(for_cells).await;
            share.report(plan_bytes + answer_bytes + cell_bytes.saturating_sub(config.cell_bytes));
            metrics.keys.set(keys as i64);
            metrics.bytes.set(answer_bytes as i64);
            metrics.cells.set(cell_count as i64);
            metrics.cell_bytes.set(cell_bytes as i64);
            let _ = timeout(RESIZE_INTERVAL, crowded.notified()).await;
        }
    }
}
