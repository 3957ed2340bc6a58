//! A feed: one worker's copy of some shards of a whole view.
//!
//! Its graph is like any other, keyed by shard number, so it is incomplete while a join partner is
//! on its way. The merge needs positions at which *all* feeds were complete, and they do not talk to
//! each other. So each, after a run of entries, waits for its replies; and each ends its runs at the
//! roundest position in reach. Feeds that are caught up are exact at every position, and feeds that
//! are `n` behind still meet at every multiple of `2n`.

use std::collections::{BTreeMap, BTreeSet};
use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use weir_dataflow::Scan;
use weir_log::Step;
use weir_plan::Operator;
use weir_store::Priority;
use weir_types::{Position, ReaderId, ShardId, SqlState};

use super::bulletin::{Bag, Bulletin, Exact, FeedId, Snapshot};
use super::courier::Courier;
use super::footprint::{Footprint, Oversized};
use super::turns::{Progress, Turn, Turns};
use super::{shares::Shares, shelf::Shelf};
use crate::context::Context;
use crate::upqueries::{Replies, Upqueries};

/// How long to wait for replies before moving on incomplete. A first build takes far longer, and
/// must not let the stream or the store's snapshots slip away meanwhile.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long the store may keep failing while a graph cannot move without its replies.
const STANDSTILL: Duration = Duration::from_secs(5);
/// Everything that a run of entries touches is in memory at once.
const MAX_CHANGES_IN_A_RUN: usize = 2000;
/// Rows that are too many to handle on a thread that serves reads.
pub const HEAVY_ROWS: usize = 2000;
/// A scanned row starts a fill, which is about as much work as taking in this many rows.
const ROWS_PER_FILL: usize = 16;

pub struct Feed {
    pub id: FeedId,
    reader: ReaderId,
    told: Mutex<Told>,
}

/// The sum of the bulletins so far.
struct Told {
    number: u64,
    /// Where `contents` is exact. `None` until the first build ends.
    exact: Option<(Position, Position)>,
    contents: BTreeMap<ShardId, Bag>,
    /// Shards gone from `contents` since the last bulletin.
    retired: Vec<ShardId>,
}

impl Feed {
    pub fn new(id: FeedId, reader: ReaderId, shards: &BTreeSet<ShardId>) -> Arc<Self> {
        let contents = shards.iter().map(|&shard| (shard, Bag::default())).collect();
        Arc::new(Self {
            id,
            reader,
            told: Mutex::new(Told { number: 0, exact: None, contents, retired: Vec::new() }),
        })
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.told.lock().contents.keys().copied().collect()
    }

    /// The last position at which it was exact.
    pub fn reached(&self) -> Option<Position> {
        self.told.lock().exact.map(|(_, upto)| upto)
    }

    pub fn retire(&self, shard: ShardId) {
        let mut told = self.told.lock();
        told.contents.remove(&shard);
        told.retired.push(shard);
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        let told = self.told.lock();
        let (since, upto) = told.exact?;
        let changes = told
            .contents
            .iter()
            .flat_map(|(&shard, bag)| bag.iter().map(move |(line, n)| (shard, line, n)));
        let exact = Exact { since, upto, changes: changes.collect() };
        Some(Snapshot {
            number: told.number,
            shards: told.contents.keys().copied().collect(),
            exact,
        })
    }

    /// Builds the feed's shards in its turn, and keeps them up to date. Returns if it cannot go on.
    pub async fn run(
        self: Arc<Self>,
        context: Context,
        courier: Arc<Courier>,
        shelf: Arc<Shelf>,
        turns: Turns,
        flow: Vec<Arc<Operator>>,
    ) {
        let progress =
            || Progress { view: shelf.reached(self.reader), log: context.stream.head().position };
        let turn = turns.wait(progress).await;
        let step = context.stream.head();
        let mut keeper = Keeper {
            shares: Arc::new(Mutex::new(Shares::new(&context, &step, &flow, self.shards()))),
            upqueries: Upqueries::new(context.clone()),
            footprint: Footprint::new(&context, self.reader),
            feed: self.clone(),
            context,
            courier,
            turn,
        };
        drop(step);
        if let Err(End::Oversized) = keeper.run().await {
            shelf.give_up(self.reader);
        }
    }

    /// Turns what the shares have noted into the next bulletin.
    fn tell(&self, context: &Context, shares: &mut Shares) -> Option<Bulletin> {
        let last = shares.noted.last().map(|exact| (exact.since, exact.upto))?;
        let mut exacts = std::mem::take(&mut shares.noted);
        let mut told = self.told.lock();
        for (shard, line, diff) in exacts.iter().flat_map(|exact| &exact.changes) {
            if let Some(contents) = told.contents.get_mut(shard) {
                contents.add(line.clone(), *diff);
            }
        }
        // No merger follows a feed before it has had a snapshot, so the first build is not sent twice.
        if told.exact.replace(last).is_none() {
            exacts.clear();
        }
        told.number += 1;
        let retired = std::mem::take(&mut told.retired);
        retired.iter().for_each(|&shard| shares.retire(shard));
        let from = context.endpoint.address().clone();
        Some(Bulletin {
            reader: self.reader,
            feed: self.id,
            from,
            number: told.number,
            retired,
            exacts,
        })
    }
}

/// Why a feed ends.
enum End {
    /// The stream or the store no longer has its position. Another feed takes its place.
    LeftBehind,
    Oversized,
}

/// A feed's task.
struct Keeper {
    feed: Arc<Feed>,
    context: Context,
    courier: Arc<Courier>,
    shares: Arc<Mutex<Shares>>,
    upqueries: Upqueries,
    footprint: Footprint,
    turn: Option<Turn>,
}

impl Keeper {
    async fn run(&mut self) -> Result<Infallible, End> {
        let stream = self.context.stream.clone();
        let (mut move_on, mut scan_from) = (Instant::now() + PATIENCE, Position(0));
        loop {
            tokio::task::yield_now().await;
            self.report()?;
            let (position, is_settled, scan) = {
                let shares = self.shares.lock();
                (shares.graph.position(), shares.is_settled(), shares.scan())
            };
            if let Some(scan) = scan.filter(|_| position >= scan_from) {
                // The stream goes first: a scan can wait, and its window cannot.
                scan_from = match self.scan(position, scan).await? {
                    true => stream.head().position,
                    false => stream.head().position.next(),
                };
                continue;
            }
            let is_waiting = !is_settled && Instant::now() < move_on;
            tokio::select! {
                biased;
                steps = stream.after(position), if !is_waiting => {
                    self.apply(position, steps.map_err(|_| End::LeftBehind)?).await?;
                    move_on = Instant::now() + PATIENCE;
                }
                // A failed upquery is asked again, and nobody is waiting to be told of it.
                replies = self.upqueries.next() => self.deliver(replies).await.map(drop)?,
                () = sleep_until(move_on), if is_waiting => {}
            }
        }
    }

    /// Posts a bulletin, sends upqueries, and sees to it that the feed fits in memory.
    fn report(&mut self) -> Result<(), End> {
        self.ask();
        let mut shares = self.shares.lock();
        self.turn.take_if(|turn| !shares.is_building() || turn.is_over());
        if let Some(bulletin) = self.feed.tell(&self.context, &mut shares) {
            self.courier.post(vec![bulletin]);
        }
        shares.trim(self.footprint.room_for_cache());
        let told: usize = self.feed.told.lock().contents.values().map(Bag::bytes).sum();
        self.footprint.set(shares.bytes() + told).map_err(|Oversized| End::Oversized)
    }

    fn ask(&mut self) {
        let mut shares = self.shares.lock();
        let priority = if shares.is_building() { Priority::Scan } else { Priority::Miss };
        self.upqueries.send(shares.graph.take_upqueries(), priority);
    }

    /// Reads more of a driving table, and says whether the store would give it.
    async fn scan(&mut self, at: Position, scan: Scan) -> Result<bool, End> {
        let page =
            self.context.shards.page_after(at, scan.lookup, scan.after.as_ref(), Priority::Scan);
        let Ok(page) = page.await else { return Ok(false) };
        let rows = 1 + page.found.rows.len() * ROWS_PER_FILL;
        self.work(rows, |shares| shares.scanned(page)).await?;
        self.get_ready().await.map(|()| true)
    }

    /// Moves on from `position`, over the first of `steps` at least.
    async fn apply(&mut self, position: Position, mut steps: Vec<Arc<Step>>) -> Result<(), End> {
        let mut changes = 0;
        let reach = steps.iter().take_while(|step| {
            let fits = changes < MAX_CHANGES_IN_A_RUN;
            changes += step.entry.changes.len();
            fits
        });
        let stop = roundest(position, reach.last().map_or(position, |step| step.position));
        steps.retain(|step| step.position <= stop);
        let changes = steps.iter().map(|step| step.entry.changes.len()).sum();
        if changes > 0 {
            let (steps, room) = (steps.clone(), self.footprint.room_for_work());
            self.work(changes, move |shares| shares.prepare(&steps, room)).await?;
            self.get_ready().await?;
        }
        self.work(changes, move |shares| shares.advance(&steps)).await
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
        &self,
        rows: usize,
        work: impl FnOnce(&mut Shares) -> T + Send + 'static,
    ) -> Result<T, End> {
        let heavy = rows > HEAVY_ROWS || rows > 0 && self.shares.lock().uses_disk();
        let shares = self.shares.clone();
        let work = move || {
            let mut shares = shares.lock();
            let result = work(&mut shares);
            shares.settle();
            result
        };
        let result = self.context.compute(heavy, work).await;
        if self.shares.lock().is_broken() { Err(End::Oversized) } else { Ok(result) }
    }
}

/// The position after `from`, and no later than `to`, that is a multiple of the greatest power of two.
fn roundest(from: Position, to: Position) -> Position {
    match (from.0 ^ to.0).checked_ilog2() {
        Some(first_difference) => Position(to.0 >> first_difference << first_difference),
        None => to,
    }
}

#[test]
fn the_roundest_position_has_the_most_trailing_zeros() {
    for from in 0..70u64 {
        for to in from + 1..70 {
            let expected = (from + 1..=to).max_by_key(|n| n.trailing_zeros()).unwrap();
            assert_eq!(roundest(Position(from), Position(to)), Position(expected));
        }
    }
}
