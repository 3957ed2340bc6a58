//! The tasks that keep the segments as the [rule](super::rule) would have them, within their share of the worker's memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use weir_cluster::ClusterState;
use weir_log::Stream;
use weir_net::{Address, Host};
use weir_types::{HashMap, IndexId, Key, Position, ShardId};

use super::changes::Sets;
use super::pace::{Pace, Paces};
use super::rule::{self, Plan, Role, Room, Stage, Standing, Usual, Wanted};
use super::{Residency, Segment, Segments, State};
use crate::client::Shared;
use crate::history::Version;

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// A review takes about half a millisecond for so many segments, whether resident or not. With more, they are further apart.
const SEGMENTS_PER_INTERVAL: usize = 8 << 10;
/// They are so many times as close while loads are under way, since those tell what to load next.
const HASTE: usize = 3;
/// How often the debugging log has a line for each index.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A segment can be read at the positions that the views have had in so long, however far they lag.
const PAST_TIME: Duration = Duration::from_millis(1200);
/// Or in so long, and for so long, after some reader has found them too short. An operator that is late must not be slowed further.
const LONG_PAST_TIME: Duration = Duration::from_secs(20);

/// Segments are sure of this many parts of the room for caches, beside the views' three. `journal/segments.md` has what a byte saves each.
const CACHE_PARTS: usize = 9;
/// A large entry may take them beyond their room by one part in so many. If it would take more, the indexes that it changes are dropped.
const OVERDRAFT_SHARE: usize = 16;
/// They leave this much of their room alone, so a small worker keeps all for statements, which they yield to only slowly.
const UNCACHED_BYTES: usize = 64 << 20;

/// Once the room has shrunk from under them, they do not grow for so long. Its cause mostly returns, and each load would be in vain.
const REGROWTH_DELAY: Duration = Duration::from_secs(20);

/// The table of changes starts with this, and grows by this factor when it is crowded, up to one part in so many of the room.
const FIRST_TABLE_BYTES: usize = 64 << 10;
const TABLE_GROWTH: usize = 4;
const TABLE_SHARE: usize = 24;
/// How long the table before the last is kept.
const EARLIER_TABLE_TIME: Duration = Duration::from_secs(120);

/// A worker has filled its memory once it awaits no more than one segment for so many that it has.
const RESIDENT_PER_AWAITED: usize = 8;

/// How many loads are under way for each core that they may take.
const LOADS_PER_THREAD: usize = 6;

/// The loads that the last review has called for.
#[derive(Default)]
struct Queue {
    wanted: Mutex<VecDeque<Wanted>>,
    filled: Notify,
}

/// What the reviews remember.
struct Reviewer {
    segments: Arc<Segments>,
    host: Host,
    address: Address,
    stream: Stream,
    residency: Residency,
    /// When the last was, and how many segments it saw.
    last: Instant,
    surveyed: usize,
    /// When each of the last few was, and the views' position then.
    past: VecDeque<(Instant, Position)>,
    /// How many lookups had passed a segment by, and when that was last seen to rise.
    passed_over: (u64, Option<Instant>),
    table_replaced: Instant,
    reported: Instant,
    /// The cores that misses have cost between the last two.
    lost: f32,
    /// The room that was last too small, and when.
    shrunk: Option<(usize, Instant)>,
    own_bytes: Gauge,
    mirror_bytes: Gauge,
    table_bytes: Gauge,
    resident: Gauge,
    awaited: Gauge,
}

impl Shared {
    /// Loads and drops segments, for ever.
    pub(crate) async fn keep_segments(self: Arc<Self>, residency: Residency) {
        let (replica, queue) = (self.backfills.replica(), Arc::<Queue>::default());
        let mut reviewer = Reviewer::new(&self, residency);
        let mut paces = Paces::new(&replica.host, self.local.cores);
        for pace in &paces.all {
            for _ in 0..LOADS_PER_THREAD {
                tokio::spawn(self.clone().load_wanted(queue.clone(), pace.clone()));
            }
        }
        let crowded = Arc::new(Notify::new());
        let waker = crowded.clone();
        let mut share = self.local.memory.pool().cache(CACHE_PARTS, move || waker.notify_one());
        let (mut due, mut taken) = (Instant::now() + REVIEW_INTERVAL, 0);
        let mut placed = 0;
        loop {
            sleep(REVIEW_INTERVAL / 10).await;
            let _ = timeout_at(due.min(Instant::now() + REVIEW_INTERVAL), crowded.notified()).await;
            // It may have inherited the shards of a worker that is lost.
            let version = self.stream.head().state.placement.version;
            if std::mem::replace(&mut placed, version) != version {
                due = Instant::now();
            }
            let room = match residency {
                Residency::ByUse => {
                    share.room().saturating_sub(UNCACHED_BYTES.min(share.room() / 4 * 3))
                }
                Residency::Everything | Residency::Churned => share.room(),
                Residency::Nothing => 0,
            };
            // The pool is crowded all the time once the views have filled it, and mostly it is they that must yield.
            if Instant::now() < due && (taken <= room || !reviewer.has_any()) {
                continue;
            }
            paces.adjust(&replica.host, reviewer.lost);
            let (disk, mut outcome) = (replica.history.latest().1, Default::default());
            if !reviewer.is_idle() {
                let state = self.stream.head().state.clone();
                let review = move || (reviewer.review(room, (&disk, &state)), reviewer);
                (outcome, reviewer) = replica.host.blocking(review).await;
            }
            let (plan, bytes): (Plan, usize) = outcome;
            let haste = if reviewer.awaited.get() > 0 { HASTE } else { 1 };
            let intervals = reviewer.surveyed.div_ceil(haste * SEGMENTS_PER_INTERVAL).max(1);
            (due, taken) = (Instant::now() + REVIEW_INTERVAL * intervals as u32, bytes);
            share.report(bytes);
            *queue.wanted.lock() = plan.loads.into();
            queue.filled.notify_waiters();
        }
    }

    async fn load_wanted(self: Arc<Self>, queue: Arc<Queue>, pace: Arc<Pace>) {
        loop {
            let (filled, wanted) = (queue.filled.notified(), queue.wanted.lock().pop_front());
            match wanted {
                Some(wanted) => self.load(wanted, &pace).await,
                None => filled.await,
            }
        }
    }
}

impl Reviewer {
    fn new(shared: &Shared, residency: Residency) -> Reviewer {
        let host = &shared.backfills.replica().host;
        Reviewer {
            segments: shared.local.segments.clone(),
            host: host.clone(),
            stream: shared.stream.clone(),
            address: shared.endpoint.address().clone(),
            residency,
            last: Instant::now(),
            surveyed: 0,
            past: VecDeque::new(),
            passed_over: (0, None),
            table_replaced: Instant::now(),
            reported: Instant::now(),
            lost: 0.0,
            shrunk: None,
            own_bytes: host.metric(
                "store_resident_bytes",
                "Memory of the segments of this worker's own shards",
            ),
            mirror_bytes: host
                .metric("store_mirrored_bytes", "Memory of its segments of other shards"),
            table_bytes: host.metric("store_changes_bytes", "Memory of the table of changes"),
            resident: host.metric("store_segments", "Shards of indexes that are in memory"),
            awaited: host.metric(
                "store_segments_awaited",
                "Those that are being loaded, or are about to be",
            ),
        }
    }

    /// Whether the last review left any segment that the next could drop.
    fn has_any(&self) -> bool {
        self.resident.get() + self.awaited.get() > 0
    }

    /// Whether a review would find nothing, and the last one found nothing either.
    fn is_idle(&self) -> bool {
        let segments = &self.segments;
        segments.directory.load().is_empty()
            && segments.asked.lock().is_empty()
            && segments.forecast.expected.lock().is_empty()
            && self.table_bytes.get() == 0
    }

    /// Drops what should go. Gives the rest of the plan, and the memory that is then taken.
    fn review(&mut self, room: usize, (disk, state): (&Version, &ClusterState)) -> (Plan, usize) {
        let segments = self.segments.clone();
        let mut asked = std::mem::take(&mut *segments.asked.lock());
        let expected = segments.forecast.expected.lock().clone();
        let expected = HashMap::from_iter(expected.into_iter().map(|it| (it.index, it)));
        asked.extend(expected.keys());
        if room > 0 && !asked.is_empty() {
            segments.write().add_indexes(asked);
        }
        let all = self.survey(&self.roles(disk, state), &expected);
        if self.reported.elapsed() >= REPORT_INTERVAL && tracing::enabled!(tracing::Level::DEBUG) {
            self.reported = Instant::now();
            all.chunk_by(|a, b| a.index == b.index).for_each(|shards| report(shards, state));
        }
        self.surveyed = all.len();
        let overhead = self.size_table(room, !all.is_empty()) + all.len() * size_of::<Segment>();
        let for_segments = self.steady(room.saturating_sub(overhead), &all);
        let mut plan = rule::plan(&all, for_segments);
        if self.residency != Residency::ByUse {
            self.force(&all, room, &mut plan);
        }
        let is_unused = |shards: &&[Standing]| {
            shards.iter().all(|it| it.stage == Stage::Absent && it.tally.is_blank())
        };
        let unused = Vec::from_iter(
            all.chunk_by(|a, b| a.index == b.index).filter(is_unused).map(|it| it[0].index),
        );
        let (mut writing, directory) = (segments.write(), segments.directory.load_full());
        for (index, shard) in &plan.drops {
            let segment = directory.get(index).and_then(|it| it.segments.get(usize::from(shard.0)));
            segment.inspect(|segment| writing.drop_segment(segment));
        }
        if !unused.is_empty() {
            writing.keep_indexes(|id, index| (!unused.contains(&id)).then(|| index.clone()));
        }
        let dropped = std::mem::take(&mut writing.follower.dropped);
        drop(writing);
        drop(dropped);

        plan.drops.sort_unstable();
        let kept = all.iter().filter(|it| {
            it.stage != Stage::Absent && plan.drops.binary_search(&(it.index, it.shard)).is_err()
        });
        let bytes = |is_own| {
            kept.clone()
                .filter(|it| disk.holds(it.shard) == is_own)
                .map(|it| it.bytes)
                .sum::<usize>()
        };
        let (own, mirrored) = (bytes(true), bytes(false));
        let resident = kept.clone().filter(|it| it.stage == Stage::Resident).count();
        self.own_bytes.set(own as i64);
        self.mirror_bytes.set(mirrored as i64);
        self.resident.set(resident as i64);
        let awaited = kept.count() - resident + plan.loads.len();
        self.awaited.set(awaited as i64);
        segments.is_filling.store(awaited * RESIDENT_PER_AWAITED > resident, Relaxed);
        *segments.forecast.latest.lock() = Some(std::mem::take(&mut plan.usuals).into());
        if !expected.is_empty() {
            segments.forecast.expected.lock().clear();
        }
        segments.spare_bytes.store(room.saturating_sub(own + mirrored + overhead), Relaxed);
        segments.overdraft_bytes.store(room / OVERDRAFT_SHARE, Relaxed);
        (plan, own + mirrored + overhead)
    }

    /// The part of `room` that `all` the segments may count on.
    fn steady(&mut self, room: usize, all: &[Standing]) -> Room {
        if all.iter().map(|it| it.bytes).sum::<usize>() > room {
            self.shrunk = Some((room, Instant::now()));
        }
        self.shrunk.take_if(|(_, when)| when.elapsed() >= REGROWTH_DELAY);
        Room { to_keep: room, to_load: self.shrunk.map_or(room, |(least, _)| least.min(room)) }
    }

    /// What this worker is to each shard.
    fn roles(&self, disk: &Version, state: &ClusterState) -> Vec<Role> {
        let (placement, me) = (&state.placement, state.placement.worker_at(&self.address));
        // One that is not up yet is about to be the home that it was.
        let is_home =
            |shard, me| placement.is_home(shard, me) || placement.claim((shard, &Key::EMPTY), me).0;
        let role = |shard| match disk.holds(shard) {
            true if me.is_some_and(|me| is_home(shard, me)) => Role::Home,
            true => Role::Replica,
            false => Role::Mirror,
        };
        (0..placement.shard_count()).map(ShardId).map(role).collect()
    }

    /// Brings every tally up to date, and lets go of old edits.
    fn survey(&mut self, roles: &[Role], expected: &HashMap<IndexId, Usual>) -> Vec<Standing> {
        let seconds = std::mem::replace(&mut self.last, Instant::now()).elapsed().as_secs_f32();
        self.past.push_back((self.last, self.segments.applied().min(self.stream.views_applied())));
        if self.segments.passed_over.get() > self.passed_over.0 {
            self.passed_over = (self.segments.passed_over.get(), Some(self.last));
        }
        let is_short = self.passed_over.1.is_some_and(|when| when.elapsed() < LONG_PAST_TIME);
        let time = if is_short { LONG_PAST_TIME } else { PAST_TIME };
        let past = std::iter::from_fn(|| self.past.pop_front_if(|it| it.0.elapsed() >= time));
        let oldest = past.last().map(|(_, position)| position);
        let (mut all, mut missed) = (Vec::with_capacity(self.surveyed), 0.0);
        for (&id, index) in &*self.segments.directory.load_full() {
            let expected = expected.get(&id);
            for (segment, shard) in index.segments.iter().zip((0..).map(ShardId)) {
                let (stage, bytes) = segment.look(oldest);
                // Most are zero, and reading is far cheaper than swapping.
                let take =
                    |it: &AtomicU32| if it.load(Relaxed) > 0 { it.swap(0, Relaxed) } else { 0 };
                let counts = (take(&segment.uses), take(&segment.edits));
                missed += if stage == Stage::Resident { 0.0 } else { counts.0 as f32 };
                let mut tally = segment.tally.lock();
                tally.advance(seconds, counts, (stage, bytes));
                let role = match roles.get(usize::from(shard.0)) {
                    Some(Role::Home) if index.grouping.is_some() => Role::HomeOfGroups,
                    role => role.copied().unwrap_or(Role::Mirror),
                };
                expected.inspect(|usual| tally.expect(usual, role));
                all.push(Standing { index: id, shard, role, stage, bytes, tally: *tally });
            }
        }
        self.lost = missed * rule::SAVING / 1e6 / seconds.max(f32::EPSILON);
        all
    }

    /// Gives the table of changes the size that it needs and may have, and says what it takes.
    fn size_table(&mut self, room: usize, is_needed: bool) -> usize {
        let (segments, changes) = (&self.segments, self.segments.changes.load_full());
        let (bytes, most) = (changes.latest.bytes(), room / TABLE_SHARE);
        let wanted = match changes.latest.is_crowded() {
            _ if !is_needed || self.residency == Residency::Churned => 0,
            true if bytes * 2 <= most => {
                (bytes * TABLE_GROWTH).clamp(FIRST_TABLE_BYTES.min(most), most)
            }
            _ if bytes > 4 * most => most,
            _ => bytes.max(FIRST_TABLE_BYTES.min(most)),
        };
        let wanted = Sets::bytes_within(wanted);
        let is_churned =
            self.residency == Residency::Churned && self.host.random().is_multiple_of(8);
        if wanted != bytes || is_churned || changes.latest.is_old_at(segments.applied()) {
            let sets = Sets::within(wanted);
            let _old = segments.write().replace_table(sets);
            self.table_replaced = Instant::now();
        }
        if changes.earlier.is_some() && self.table_replaced.elapsed() > EARLIER_TABLE_TIME
            || wanted < bytes
        {
            let _old = segments.write().forget_earlier_table();
        }
        let bytes = if is_needed { segments.changes.load().bytes() } else { 0 };
        self.table_bytes.set(bytes as i64);
        bytes
    }

    /// Makes `plan` what a test has asked for.
    fn force(&self, all: &[Standing], room: usize, plan: &mut Plan) {
        let taken: usize = all.iter().map(|it| it.bytes).sum();
        if taken < room {
            let absent = all.iter().filter(|it| it.stage == Stage::Absent);
            let max_bytes = room - taken;
            plan.loads = absent
                .map(|it| Wanted {
                    index: it.index,
                    shard: it.shard,
                    role: it.role,
                    max_bytes,
                    max_rows: usize::MAX,
                    is_large: self.host.random().is_multiple_of(8),
                })
                .collect();
            plan.loads.sort_by_cached_key(|_| self.host.random());
            plan.drops.clear();
        }
        let is_unlucky = |_: &&Standing| {
            self.residency == Residency::Churned && self.host.random().is_multiple_of(8)
        };
        plan.drops.extend(all.iter().filter(is_unlucky).map(|it| (it.index, it.shard)));
    }
}

/// Logs how much the `shards` of one index are used, and how many of them are resident.
fn report(shards: &[Standing], state: &ClusterState) {
    let index = state.catalog.index(shards[0].index);
    let Some((index, table)) = index.and_then(|it| Some((it, state.catalog.table(it.table)?)))
    else {
        return;
    };
    let [others, homes] = [false, true].map(|is_home| {
        let these = shards.iter().filter(|it| it.role.is_home() == is_home);
        let (held, absent): (Vec<&Standing>, _) = these.partition(|it| it.stage == Stage::Resident);
        let rate = |these: &[&Standing]| these.iter().fold(0.0, |sum, it| sum + it.tally.rate());
        let (bytes, all) =
            (held.iter().map(|it| it.bytes).sum::<usize>(), held.len() + absent.len());
        let (found, missed) = (rate(&held), rate(&absent));
        format!("{}/{all} {}kB {found:.0}/s, missed {missed:.0}/s", held.len(), bytes / 1000)
    });
    tracing::debug!(index = %index.id, table = ?table.name, columns = ?index.columns, homes, others, "segments");
}

impl Segment {
    /// Its stage and its size, once it has forgotten what came before the `oldest` position.
    pub(super) fn look(&self, oldest: Option<Position>) -> (Stage, usize) {
        if !self.is_followed.load(Relaxed) {
            return (Stage::Absent, 0);
        }
        let has_undos = matches!(&*self.state.read(), State::Resident(held) if held.has_undos());
        if let Some(oldest) = oldest.filter(|_| has_undos)
            && let State::Resident(held) = &mut *self.state.write()
        {
            held.forget_before(oldest);
        }
        let state = self.state.read();
        let stage = match *state {
            State::Absent => Stage::Absent,
            State::Loading(_) => Stage::Loading,
            State::Resident(_) => Stage::Resident,
        };
        (stage, state.bytes())
    }
}
