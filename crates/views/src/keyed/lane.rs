//! A lane: one graph of keyed views, and the task that feeds it the stream and the store's replies.
//!
//! A key that waits for the store lags alone: the stream and the other keys go on. But a key can
//! need a new join partner with every entry, and so never be complete when an entry ends. When a
//! read has waited unusually long, the lane therefore lets the replies catch up before it applies
//! the next entry, for a few milliseconds at most.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout};
use weir_dataflow::{AtHand, Computation, Holding, Progress};
use weir_plan::Lookup;
use weir_store::{Glance, Priority};
use weir_types::{Cache, Key, Position, ReaderId, SqlState};

use super::gate::Gate;
use super::held::{Begun, Held, Outcome};
use crate::upqueries::{Replies, Upqueries};
use crate::{Answer, ReadError, context::Context, metrics::Share};

/// A read that has waited this long makes the lane pause the stream for [`PAUSE`].
const OVERDUE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(8);
/// How long a read waits for a key that will not settle, or a store that keeps failing.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long a read waits for a store that is working on it, or for the stream.
const DEADLINE: Duration = Duration::from_secs(30);
const FLOOR_DEADLINE: Duration = Duration::from_secs(5);

pub struct Lane {
    context: Context,
    gate: Arc<Gate>,
    held: Mutex<Held>,
    position: watch::Sender<Position>,
    missed: Notify,
}

impl Lane {
    pub fn start(context: Context, gate: Arc<Gate>, budget_bytes: usize) -> Arc<Self> {
        let head = context.stream.head();
        let (held, position) = (
            Mutex::new(Held::new(&head, context.config.fuse_bytes)),
            watch::Sender::new(head.position),
        );
        let lane = Arc::new(Self { context, gate, held, position, missed: Notify::new() });
        tokio::spawn(Feeder::new(lane.clone(), budget_bytes).run());
        lane
    }

    pub fn try_read(&self, reader: ReaderId, key: &Key, floor: Position) -> Option<Answer> {
        self.held.lock().read(reader, key).filter(|answer| answer.upto >= floor)
    }

    pub fn holds(&self, reader: ReaderId, key: &Key) -> bool {
        self.held.lock().is_complete(reader, key)
    }

    pub async fn read(
        self: &Arc<Self>,
        reader: ReaderId,
        keys: Vec<Key>,
        mut floor: Position,
    ) -> Outcome {
        let metrics = &self.context.metrics;
        // The caller's catalog is no newer than this, and may be newer than the lane's.
        let bound_at = self.context.stream.head().position;
        loop {
            self.reach(floor).await?;
            let begun = self.held.lock().begin(reader, &keys);
            match begun {
                Ok(Begun::Hit(answer)) => {
                    metrics.hits.inc_by(keys.len() as u64);
                    return Ok(answer);
                }
                Ok(Begun::Miss(outcome, computation)) => {
                    metrics.misses.inc_by(keys.len() as u64);
                    metrics.meter.missed(reader, keys.len());
                    self.pursue(computation.map(|boxed| *boxed), Priority::Miss);
                    match outcome.await {
                        Ok(Ok(answer)) if answer.upto < floor => {}
                        Ok(outcome) => return outcome,
                        Err(_) => {}
                    }
                }
                Err(ReadError::Gone) if floor < bound_at => floor = bound_at,
                Err(error) => {
                    metrics.shed.inc_by(u64::from(error == ReadError::Shed));
                    return Err(error);
                }
            }
        }
    }

    /// Where the lane is, and what each view holds in it.
    pub fn holdings(&self) -> (Position, Vec<(ReaderId, Holding)>) {
        let held = self.held.lock();
        (held.graph.position(), held.holdings())
    }

    /// The keys of `reader` that are in use.
    pub fn keys(&self, reader: ReaderId) -> Vec<Key> {
        self.held.lock().keys(reader)
    }

    /// The keys that `old` holds and `new` does not, at `since` or later.
    pub async fn cold_keys(&self, old: ReaderId, new: ReaderId, since: Position) -> Vec<Key> {
        match self.reach(since).await {
            Ok(()) => self.held.lock().cold_keys(old, new),
            Err(_) => Vec::new(),
        }
    }

    /// Fills `keys` although nobody is reading them. Says whether `reader` is still there.
    pub async fn fill(self: &Arc<Self>, reader: ReaderId, keys: &[Key]) -> bool {
        let begun = self.held.lock().begin(reader, keys);
        let is_gone = matches!(begun, Err(ReadError::Gone));
        if let Ok(Begun::Miss(outcome, computation)) = begun {
            self.pursue(computation.map(|boxed| *boxed), Priority::Cold);
            let _ = outcome.await;
        }
        !is_gone
    }

    /// Sees a miss on its way. A computation that must wait has a task, since others wait for it.
    fn pursue(self: &Arc<Self>, computation: Option<Computation>, priority: Priority) {
        let Some(mut computation) = computation else { return self.missed.notify_one() };
        match self.run(&mut computation, priority) {
            Progress::Needs(lookups) => {
                tokio::spawn(self.clone().see_through(computation, lookups, priority));
            }
            end => self.conclude(computation, &end),
        }
    }

    async fn see_through(
        self: Arc<Self>,
        mut computation: Computation,
        lookups: Vec<Lookup>,
        priority: Priority,
    ) {
        let mut progress = Progress::Needs(lookups);
        while let Progress::Needs(lookups) = progress {
            let found = self.context.shards.lookup_few(computation.at, lookups, priority).await;
            progress = match found.ok().flatten().is_some_and(|found| computation.supply(found)) {
                true => self.run(&mut computation, priority),
                false => Progress::GivenUp,
            };
        }
        self.conclude(computation, &progress);
    }

    fn run(&self, computation: &mut Computation, priority: Priority) -> Progress {
        let at = computation.at;
        computation.run(|lookup| match self.context.shards.glance(at, lookup, priority) {
            Glance::Found(found) => AtHand::Found(found),
            Glance::Many => AtHand::Costly,
            Glance::NotAtHand => AtHand::Absent,
        })
    }

    fn conclude(&self, computation: Computation, end: &Progress) {
        let is_done = matches!(end, Progress::Done);
        self.context.metrics.computed.inc_by(is_done.into());
        self.held.lock().conclude(computation, is_done);
        self.missed.notify_one();
    }

    async fn reach(&self, floor: Position) -> Result<(), ReadError> {
        if *self.position.borrow() >= floor {
            return Ok(());
        }
        self.gate.open(floor);
        match timeout(FLOOR_DEADLINE, self.position.subscribe().wait_for(|&at| at >= floor)).await {
            Ok(_) => Ok(()),
            Err(_) => Err(ReadError::unavailable("this worker is behind the log")),
        }
    }
}

/// The lane's task.
struct Feeder {
    lane: Arc<Lane>,
    budget_bytes: usize,
    cache: Cache,
    upqueries: Upqueries,
    /// When the latest pause of the stream ends, or ended.
    pause_ends: Instant,
    bytes: Share,
    keys: Share,
    operators: Share,
}

impl Feeder {
    fn new(lane: Arc<Lane>, budget_bytes: usize) -> Self {
        let metrics = &lane.context.metrics;
        let crowded = Arc::downgrade(&lane);
        let wake = move || crowded.upgrade().iter().for_each(|lane| lane.missed.notify_one());
        Self {
            budget_bytes,
            cache: lane.context.config.pool.cache(wake),
            upqueries: Upqueries::new(lane.context.clone()),
            pause_ends: Instant::now(),
            bytes: Share::of(&metrics.bytes),
            keys: Share::of(&metrics.keys),
            operators: Share::of(&metrics.operators),
            lane,
        }
    }

    async fn run(mut self) {
        let lane = self.lane.clone();
        let stream = &lane.context.stream;
        loop {
            let mut admitted = Vec::new();
            let longest_wait = self.tend(&mut admitted);
            if !admitted.is_empty() {
                admitted.into_iter().for_each(|each| lane.pursue(Some(each), Priority::Cold));
                yield_now().await;
            }
            let paused = self.pause_for(longest_wait);
            let look_again = if paused { self.pause_ends } else { Instant::now() + PATIENCE };
            let position = *lane.position.borrow();
            tokio::select! {
                biased;
                steps = lane.gate.after(position), if !paused => match steps {
                    Ok(steps) => {
                        for step in steps {
                            let mut held = lane.held.lock();
                            held.advance(&step);
                            held.answer_waiters();
                            lane.position.send_replace(step.position);
                        }
                        // However busy the stream is, replies get their turn.
                        while let Some(replies) = self.upqueries.ready() {
                            self.deliver(replies);
                        }
                        tokio::task::coop::consume_budget().await;
                    }
                    Err(_) => {
                        tracing::warn!(%position, "the views fell behind the stream; evicting every key");
                        let head = stream.head();
                        self.upqueries = Upqueries::new(lane.context.clone());
                        *lane.held.lock() = Held::new(&head, lane.context.config.fuse_bytes);
                        lane.position.send_replace(head.position);
                    }
                },
                replies = self.upqueries.next() => self.deliver(replies),
                () = lane.missed.notified() => {}
                () = sleep_until(look_again), if longest_wait.is_some() => {}
            }
        }
    }

    fn deliver(&mut self, replies: Replies) {
        let (lane, priority) = (self.lane.clone(), replies.priority.min(Priority::Cold));
        let mut held = lane.held.lock();
        self.ask(&mut held, Priority::Miss);
        match replies.deliver(&mut held.graph) {
            Ok(()) => held.answer_waiters(),
            // A one-off query streams the rows that a fill would have had to hold.
            Err(error) if error.code == SqlState::OUT_OF_MEMORY => {
                held.abandon_fills();
            }
            Err(error) => held.give_up(PATIENCE, || ReadError::unavailable(&error.message)),
        }
        self.ask(&mut held, priority);
    }

    /// Sends the upqueries that the graph has come up with since the last call.
    fn ask(&mut self, held: &mut Held, priority: Priority) {
        let upqueries = held.graph.take_upqueries();
        if !upqueries.is_empty() {
            self.lane.context.metrics.upqueries.inc_by(upqueries.len() as u64);
            self.upqueries.send(upqueries, priority);
        }
    }

    /// Answers, evicts and sends upqueries. Returns how long the oldest read has waited.
    fn tend(&mut self, admitted: &mut Vec<Computation>) -> Option<Duration> {
        let lane = self.lane.clone();
        let mut held = lane.held.lock();
        held.answer_waiters();
        if !self.upqueries.is_backlogged(PATIENCE / 4) {
            held.give_up(PATIENCE, || ReadError::Lagging);
        }
        held.give_up(DEADLINE, || ReadError::unavailable("the store is taking too long"));

        self.ask(&mut held, Priority::Miss);
        held.start_round();
        while held.admit(admitted) {
            self.ask(&mut held, Priority::Cold);
            held.answer_waiters();
        }

        let evictions = held.graph.stats().evictions;
        held.graph.evict_to(self.budget_bytes.min(self.cache.room()));
        let (stats, longest_wait) = (held.graph.stats(), held.longest_wait());
        drop(held);

        let metrics = &self.lane.context.metrics;
        metrics.evictions.inc_by(stats.evictions - evictions);
        self.cache.report(stats.bytes);
        self.bytes.set(stats.bytes);
        self.keys.set(stats.held_keys);
        self.operators.set(stats.operators);
        longest_wait
    }

    /// Whether the stream should wait. Pauses are spaced so that it mostly flows.
    fn pause_for(&mut self, longest_wait: Option<Duration>) -> bool {
        if longest_wait.is_none_or(|wait| wait < OVERDUE) {
            return false;
        }
        let now = Instant::now();
        if now > self.pause_ends + OVERDUE {
            self.pause_ends = now + PAUSE;
        }
        now < self.pause_ends
    }
}
