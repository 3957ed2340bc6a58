//! A feed: one worker's copy of some shards of the partitions of a whole view.
//!
//! Its graph is like any other, keyed by shard number, so it is incomplete while a join partner is
//! on its way. After each run of changes it waits for its replies, and then *opens*: it tells how its
//! lines have changed, and sleeps until the [desk](super::desk) has another change for it.

use std::collections::BTreeSet;
use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use weir_dataflow::{Interest, Scan, Slicing};
use weir_plan::Operator;
use weir_store::{Bag, Counted, Priority};
use weir_types::{Position, ReaderId, ShardId, SqlState};

use super::build::Scanned;
use super::desk::{Desk, Evicted, Run, Seat};
use super::footprint::{Footprint, Oversized, note_bytes};
use super::report::{FeedId, Recital, Source, after};
use super::{
    exchange::Pages,
    shares::{Grouping, Shares},
    turns::{Turn, Waves},
};
use crate::context::Context;
use crate::upqueries::{Replies, Upqueries};

/// How long to wait for replies before moving on incomplete. A first build takes far longer, and
/// must not let the stream or the store's snapshots slip away meanwhile.
pub const PATIENCE: Duration = Duration::from_millis(250);
/// How long the store may keep failing while a graph cannot move without its replies.
const STANDSTILL: Duration = Duration::from_secs(5);
/// Rows that are too many to handle on a thread that serves reads.
pub const HEAVY_ROWS: usize = 2000;
/// A scanned row starts a fill, which is about as much work as taking in this many rows.
const ROWS_PER_FILL: usize = 16;
const CACHE_WHILE_BUILDING: usize = 1 << 20;
/// So many pages make up the most that a feed sends unasked.
const PAGES_PER_NOTE: usize = 16;
/// A feed leaves its groups to the merge once it takes one part in this many of the whole views' memory.
const GROUPS_SHARE: usize = 4;

pub struct Feed {
    context: Context,
    /// The shards that it is to keep. They only get fewer.
    shards: watch::Sender<BTreeSet<ShardId>>,
    scanned: Arc<Mutex<Scanned>>,
    /// Present while it runs.
    told: Mutex<Option<Arc<Told>>>,
}

struct Told {
    seat: Seat,
    /// The sum of its events. Whoever adds an event that changes this holds the lock throughout.
    lines: Mutex<Bag>,
}

/// Why a feed or a merger ends.
pub enum End {
    /// The stream, the store or the scratch disk no longer has what it needs. Another takes its place.
    LeftBehind,
    Oversized,
}

impl Feed {
    pub fn new(context: Context, shards: BTreeSet<ShardId>) -> Arc<Self> {
        let (shards, scanned) = (watch::Sender::new(shards), Arc::default());
        Arc::new(Self { context, shards, scanned, told: Mutex::default() })
    }

    pub fn id(&self) -> Option<FeedId> {
        Some(self.told.lock().as_ref()?.seat.id)
    }

    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.shards.borrow().clone()
    }

    /// The last position at which it was exact.
    pub fn reached(&self) -> Option<Position> {
        self.told.lock().as_ref()?.seat.reached()
    }

    pub fn scanned(&self) -> Scanned {
        *self.scanned.lock()
    }

    pub fn retain(&self, wanted: impl Fn(ShardId) -> bool) {
        self.shards.send_if_modified(|shards| shards.extract_if(.., |&s| !wanted(s)).count() > 0);
    }

    /// A page of its lines. It may wait for the disk.
    pub fn recite(&self, from: &[u8]) -> Option<Recital> {
        let told = self.told.lock().clone()?;
        let (bag, max_bytes) = (told.lines.lock(), note_bytes(&self.context) / PAGES_PER_NOTE);
        let (events, span, shards) = told.seat.standing()?;
        let page =
            |from: &[u8], bytes| bag.page(&[], from, bytes).inspect_err(|_| told.seat.leave());
        let lines = page(from, max_bytes).ok()?;
        let is_last = match lines.last() {
            Some((last, _)) => page(&after(last), 0).ok()?.is_empty(),
            None => true,
        };
        Some(Recital { events, span, shards, lines, is_last })
    }

    /// Builds the feed's shards, and keeps them up to date for as long as it can. Its memory is
    /// charged to `reader`.
    pub async fn run<Waiting: Future<Output = Turn>>(
        &self,
        desk: &Arc<Desk>,
        reader: ReaderId,
        partitions: &[Arc<Operator>],
        turn: impl Fn() -> Waiting,
    ) -> End {
        // Partitions that have no groups are kept in the same way by either name.
        if partitions.iter().all(|partition| Slicing::without_groups(partition).is_none()) {
            return self.keep(desk, reader, partitions, turn().await, Grouping::InMerge).await;
        }
        match self.keep(desk, reader, partitions, turn().await, Grouping::InFeed).await {
            End::LeftBehind => End::LeftBehind,
            End::Oversized => {
                self.keep(desk, reader, partitions, turn().await, Grouping::InMerge).await
            }
        }
    }

    async fn keep(
        &self,
        desk: &Arc<Desk>,
        reader: ReaderId,
        partitions: &[Arc<Operator>],
        turn: Turn,
        grouping: Grouping,
    ) -> End {
        let (context, mut wanted) = (self.context.clone(), self.shards.subscribe());
        let shards = wanted.borrow_and_update().clone();
        let interest = Interest::of_partitions(partitions);
        let (seat, step) = desk.seat(Source::of(partitions), interest, shards.clone());
        let told = Arc::new(Told { seat, lines: Mutex::new(context.config.scratch.bag()) });
        *self.told.lock() = Some(told.clone());
        let shares =
            Shares::new(&context, &step, partitions, Vec::from_iter(shards.clone()), grouping);
        let (scans, count) = (shares.scans() as u64, shards.len() as u64);
        *self.scanned.lock() = Scanned { scans, shards: count, ..Scanned::default() };
        let mut keeper = Keeper {
            scanned: self.scanned.clone(),
            began: Instant::now(),
            shares: Arc::new(Mutex::new(shares)),
            upqueries: Upqueries::new(context.clone()),
            footprint: Footprint::new(&context, reader),
            untold_since: Some(step.position),
            is_built: false,
            rows_since_told: 0,
            shards,
            wanted,
            told,
            context,
            turn,
            waves: Waves::default(),
            grouping,
        };
        drop(step);
        let Err(end) = keeper.run().await;
        *self.told.lock() = None;
        end
    }
}

/// A feed's task.
struct Keeper {
    context: Context,
    told: Arc<Told>,
    shares: Arc<Mutex<Shares>>,
    shards: BTreeSet<ShardId>,
    wanted: watch::Receiver<BTreeSet<ShardId>>,
    /// Where it was last touched, unless it has opened since.
    untold_since: Option<Position>,
    rows_since_told: usize,
    is_built: bool,
    scanned: Arc<Mutex<Scanned>>,
    began: Instant,
    upqueries: Upqueries,
    footprint: Footprint,
    turn: Turn,
    waves: Waves,
    grouping: Grouping,
}

impl Keeper {
    async fn run(&mut self) -> Result<Infallible, End> {
        let told = self.told.clone();
        let (mut move_on, mut scan_from) = (Instant::now() + PATIENCE, Position(0));
        loop {
            self.tell().await;
            let next_wave = self.begin_wave();
            self.tidy()?;
            let (position, is_settled, scan) = {
                let shares = self.shares.lock();
                (shares.graph.position(), shares.is_settled(), shares.scan())
            };
            if self.untold_since.is_some() {
                tokio::task::yield_now().await;
            }
            let scan = scan.filter(|_| position >= scan_from);
            let rest_until =
                scan.as_ref().and_then(|_| self.turn.rest_until().filter(|_| self.share() < 1.0));
            if let Some(scan) = scan.filter(|_| rest_until.is_none()) {
                let began = Instant::now();
                // The stream goes first: a scan can wait, and its window cannot.
                scan_from = match self.scan(position, scan).await? {
                    true => told.seat.routed(),
                    false => told.seat.routed().next(),
                };
                self.turn.worked(began.elapsed(), self.share());
                continue;
            }
            let rest_until = rest_until.or(next_wave);
            let is_waiting = !is_settled && Instant::now() < move_on;
            tokio::select! {
                biased;
                Ok(()) = self.wanted.changed() => self.retire().await?,
                run = told.seat.next(position), if !is_waiting => {
                    self.apply(run.map_err(|Evicted| End::LeftBehind)?).await?;
                    move_on = Instant::now() + PATIENCE;
                }
                // A failed upquery is asked again, and nobody is waiting to be told of it.
                replies = self.upqueries.next() => self.deliver(replies).await.map(drop)?,
                () = sleep_until(move_on), if is_waiting => {}
                () = sleep_until(rest_until.unwrap_or(move_on)), if rest_until.is_some() => {}
            }
        }
    }

    /// Starts on more of the shards that the store scans by itself, if the last ones are done. If it
    /// must rest first, it says until when.
    fn begin_wave(&mut self) -> Option<Instant> {
        (!self.is_built).then_some(())?;
        let (share, mut shares) = (self.share(), self.shares.lock());
        (!shares.is_begun() && shares.is_settled()).then_some(())?;
        self.waves.end().into_iter().for_each(|took| self.turn.worked(took, share));
        let rest_until = self.turn.rest_until().filter(|_| share < 1.0);
        if rest_until.is_none() {
            shares.begin(if share < 1.0 { self.waves.begin() } else { usize::MAX });
        }
        rest_until
    }

    /// The part of its time that the worker can spare for builds: all of it, unless it has clients or
    /// readers are waiting for this one.
    fn share(&self) -> f32 {
        let placement = self.context.placement();
        let is_up = placement
            .worker_at(self.context.endpoint.address())
            .is_some_and(|me| placement.is_up(me));
        let is_awaited = self.is_built || self.turn.is_urgent();
        if is_up && !is_awaited { self.context.shards.backfills().share() } else { 1.0 }
    }

    /// Opens, if it is exact and has yet to say so. During its first build it only stores its lines.
    async fn tell(&mut self) {
        let is_exact = |shares: &Shares| shares.is_settled() && shares.is_scanned();
        let since = self.untold_since.take_if(|_| is_exact(&self.shares.lock()));
        let was_built = self.is_built;
        if since.is_none() && (was_built || self.rows_since_told == 0) {
            return;
        }
        self.is_built |= since.is_some();
        let heavy = std::mem::take(&mut self.rows_since_told) > HEAVY_ROWS
            || self.told.lines.try_lock().is_none_or(|lines| lines.may_wait());
        let (shares, told) = (self.shares.clone(), self.told.clone());
        let max_bytes = note_bytes(&self.context);
        let tell = move || {
            let changes: Vec<Counted> = shares.lock().take_changes();
            let bytes: usize = changes.iter().map(|(line, _)| line.len()).sum();
            // No merger follows a feed before it has asked for its lines.
            let sent = (was_built && bytes <= max_bytes).then(|| changes.clone());
            let mut lines = told.lines.lock();
            changes.into_iter().for_each(|(line, diff)| lines.add(line, diff));
            if let Some(since) = since {
                told.seat.open(since, sent);
            }
        };
        self.context.compute(heavy, tell).await;
    }

    /// Sends upqueries, and sees to it that the feed fits in memory.
    fn tidy(&mut self) -> Result<(), End> {
        self.ask();
        self.turn.yield_if(self.is_built);
        let mut shares = self.shares.lock();
        // A slice that was scanned is no likelier to be wanted again than any other.
        let room = self.footprint.room_for_cache();
        shares.trim(if self.is_built { room } else { room.min(CACHE_WHILE_BUILDING) });
        let for_groups = self.context.config.whole_views.limit() / GROUPS_SHARE;
        if self.grouping == Grouping::InFeed && shares.bytes() > for_groups {
            return Err(End::Oversized);
        }
        let Some(lines) = self.told.lines.try_lock() else { return Ok(()) };
        self.footprint.set(shares.bytes() + lines.bytes()).map_err(|Oversized| End::Oversized)
    }

    fn ask(&mut self) {
        let mut shares = self.shares.lock();
        let is_building = !self.is_built || !shares.is_scanned();
        let priority = if is_building { Priority::Scan } else { Priority::Miss };
        self.upqueries.send(shares.graph.take_upqueries(), priority);
    }

    async fn retire(&mut self) -> Result<(), End> {
        let wanted = self.wanted.borrow_and_update().clone();
        for shard in &std::mem::replace(&mut self.shards, wanted.clone()) - &wanted {
            let told = self.told.clone();
            let retire = move |shares: &mut Shares| {
                shares.retire(shard);
                let mut lines = told.lines.lock();
                told.seat.retire(shard);
                let mut pages = Pages::of(&shard.0.to_be_bytes());
                while let Some(page) = pages.next(&lines).ok()? {
                    page.into_iter().for_each(|(line, count)| lines.add(line, -count));
                }
                Some(())
            };
            self.work(HEAVY_ROWS + 1, retire).await?.ok_or(End::LeftBehind)?;
        }
        Ok(())
    }

    /// Reads more of a driving table, and says whether the store would give it.
    async fn scan(&mut self, at: Position, scan: Scan) -> Result<bool, End> {
        let page =
            self.context.shards.page_after(at, scan.lookup, scan.after.as_ref(), Priority::Scan);
        let Ok(page) = page.await else { return Ok(false) };
        if !self.is_built {
            let mut scanned = self.scanned.lock();
            scanned.rows += page.found.rows.len() as u64;
            scanned.took = self.began.elapsed();
            if page.resume.is_none() {
                scanned.ended = (scanned.ended.0 + 1, scanned.rows);
            }
        }
        let rows = 1 + page.found.rows.len() * ROWS_PER_FILL;
        self.work(rows, |shares| shares.scanned(page)).await?;
        self.get_ready().await.map(|()| true)
    }

    async fn apply(&mut self, run: Run) -> Result<(), End> {
        let (run, room) = (Arc::new(run), self.footprint.room_for_work());
        if run.is_touched {
            self.untold_since = Some(run.step.position);
            let run = run.clone();
            self.work(run.changes.len(), move |shares| shares.prepare(&run, room)).await?;
            self.get_ready().await?;
        }
        self.work(run.changes.len(), move |shares| shares.advance(&run)).await
    }

    /// Waits for the replies without which the graph cannot leave its position.
    async fn get_ready(&mut self) -> Result<(), End> {
        let give_up = Instant::now() + STANDSTILL;
        while !self.shares.lock().is_ready() {
            self.ask();
            let replies = self.upqueries.next().await;
            if !self.deliver(replies).await? && Instant::now() > give_up {
                return Err(End::LeftBehind);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// Says whether the replies were answers.
    async fn deliver(&mut self, replies: Replies) -> Result<bool, End> {
        match self.work(replies.size(), |shares| replies.deliver(&mut shares.graph)).await? {
            Err(error) if error.code == SqlState::OUT_OF_MEMORY => Err(End::Oversized),
            outcome => Ok(outcome.is_ok()),
        }
    }

    /// Does something with `rows` rows to the shares, and lets them settle.
    async fn work<T: Send + 'static>(
        &mut self,
        rows: usize,
        work: impl FnOnce(&mut Shares) -> T + Send + 'static,
    ) -> Result<T, End> {
        self.rows_since_told += rows;
        let heavy = rows > HEAVY_ROWS || rows > 0 && self.shares.lock().uses_disk();
        let shares = self.shares.clone();
        let work = move || {
            let mut shares = shares.lock();
            let result = work(&mut shares);
            shares.settle();
            result
        };
        let result = self.context.compute(heavy, work).await;
        match &*self.shares.lock() {
            shares if shares.is_broken() => Err(End::Oversized),
            shares if shares.is_lost() => Err(End::LeftBehind),
            _ => Ok(result),
        }
    }
}
