//! A feed's place at the desk: the changes that wait for it, and the events that wait for a report.
//!
//! The merge needs positions at which *all* feeds were exact, and they do not talk to each other. So
//! each ends its runs at the roundest position in reach. Feeds that are caught up are exact at every
//! beat, and feeds that are `n` behind still meet at every multiple of `2n`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use tokio::sync::Notify;
use weir_dataflow::Interest;
use weir_log::Step;
use weir_plan::Changes;
use weir_store::Counted;
use weir_types::{Change, Position, ShardId};

use super::Desk;
use crate::whole::report::{Event, FeedId, Note, Source, Span, encode};

/// Everything that a run touches is in memory at once.
const MAX_CHANGES_IN_A_RUN: usize = 2000;

/// The feed's side. Dropping it ends the feed.
pub struct Seat {
    desk: Arc<Desk>,
    pub id: FeedId,
    wake: Arc<Notify>,
}

/// The desk's side.
pub struct Tray {
    source: Source,
    pub interest: Interest,
    pub shards: BTreeSet<ShardId>,
    /// Where the feed started. The desk may not be there yet.
    start: Position,
    touches: VecDeque<Touch>,
    /// `None` until the first build ends.
    span: Option<Span>,
    reported_events: u64,
    unreported: Vec<Event>,
    /// Whether it has opened, or skipped events, since the last report.
    has_opened: bool,
    /// Whether it has been closed since the last report, and is so still.
    is_awaited: bool,
    wake: Arc<Notify>,
}

/// The changes of one step that may touch a feed. They are dropped when the stream's window drops it.
struct Touch {
    position: Position,
    step: Weak<Step>,
    changes: Vec<Change>,
}

/// What takes a feed further along the log.
pub struct Run {
    /// Nothing touches the feed up to here.
    pub start: Position,
    /// All that does between there and `stop`.
    pub changes: Changes,
    pub stop: Position,
    /// The last step that touched it, if any did, and otherwise the one at `stop`.
    pub step: Arc<Step>,
    pub is_touched: bool,
}

/// The stream no longer has changes that the feed needs.
pub struct Evicted;

impl Seat {
    pub(super) fn new(desk: Arc<Desk>, id: FeedId, tray: &Tray) -> Seat {
        Seat { desk, id, wake: tray.wake.clone() }
    }

    /// How far the desk has come.
    pub fn routed(&self) -> Position {
        self.desk.papers.lock().routed.position
    }

    /// Waits until the feed, which is at `position`, has reason to move. Safe to cancel.
    pub async fn next(&self, position: Position) -> Result<Run, Evicted> {
        loop {
            match self.with(|tray, routed| tray.run(position, routed)).ok_or(Evicted)?? {
                Some(run) => return Ok(run),
                None => self.wake.notified().await,
            }
        }
    }

    /// Says that the feed has been exact `since` a position, with these changes to its lines. Without
    /// any, mergers are to ask for all the lines.
    pub fn open(&self, since: Position, changes: Option<Vec<Counted>>) {
        if changes.is_none() {
            self.desk.call_roll();
        }
        self.with(|tray, _| tray.open(since, changes));
        self.desk.spoke.notify_one();
    }

    pub fn retire(&self, shard: ShardId) {
        self.with(|tray, _| {
            tray.shards.remove(&shard);
            tray.record(Event::Retire(shard));
        });
        self.desk.papers.lock().routes = None;
    }

    /// How many events the feed has had, its span after those, and its shards.
    pub fn standing(&self) -> Option<(u64, Span, Vec<ShardId>)> {
        self.with(|tray, _| {
            let events = tray.reported_events + tray.unreported.len() as u64;
            Some((events, tray.span?, tray.shards.iter().copied().collect()))
        })?
    }

    /// The last position at which the feed was exact.
    pub fn reached(&self) -> Option<Position> {
        self.with(|tray, routed| Some(tray.span?.upto.unwrap_or(routed.position)))?
    }

    pub fn leave(&self) {
        self.desk.papers.lock().evict(self.id.1);
    }

    fn with<T>(&self, work: impl FnOnce(&mut Tray, &Arc<Step>) -> T) -> Option<T> {
        let papers = &mut *self.desk.papers.lock();
        Some(work(papers.trays.get_mut(&self.id.1)?, &papers.routed))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}

impl Tray {
    pub fn new(
        source: Source,
        interest: Interest,
        shards: BTreeSet<ShardId>,
        start: Position,
    ) -> Tray {
        Tray {
            source,
            interest,
            shards,
            start,
            touches: VecDeque::new(),
            span: None,
            reported_events: 0,
            unreported: Vec::new(),
            has_opened: false,
            is_awaited: false,
            wake: Arc::default(),
        }
    }

    pub fn touch(&mut self, step: &Arc<Step>, changes: Vec<Change>) {
        if step.position <= self.start {
            return;
        }
        if self.touches.back().is_none_or(|last| last.position != step.position) {
            let (position, step) = (step.position, Arc::downgrade(step));
            self.is_awaited |= self.is_open();
            self.close_before(position);
            self.touches.push_back(Touch { position, step, changes: Vec::new() });
        }
        self.touches.back_mut().expect("there is one now").changes.extend(changes);
    }

    fn run(&mut self, position: Position, routed: &Arc<Step>) -> Result<Option<Run>, Evicted> {
        let Some(first) = self.touches.front() else {
            // A feed that is not exact has questions for the store, which forgets old positions.
            let (stop, step) = (routed.position, routed.clone());
            let run =
                Run { start: stop, changes: Changes::default(), stop, step, is_touched: false };
            return Ok((!self.is_open() && position < stop).then_some(run));
        };
        let (start, mut count) = (Position(first.position.0 - 1), 0);
        let too_many = self.touches.iter().find(|touch| {
            let is_full = count >= MAX_CHANGES_IN_A_RUN;
            count += touch.changes.len();
            is_full
        });
        let reach = too_many.map_or(routed.position, |touch| Position(touch.position.0 - 1));
        let stop = roundest(start, reach);
        let count = self.touches.partition_point(|touch| touch.position <= stop);
        let step = self.touches[count - 1].step.upgrade().ok_or(Evicted)?;
        let changes = self.touches.drain(..count).flat_map(|touch| touch.changes).collect();
        Ok(Some(Run { start, changes, stop, step, is_touched: true }))
    }

    fn open(&mut self, since: Position, changes: Option<Vec<Counted>>) {
        match changes {
            Some(changes) => self.record(Event::Open(since, changes)),
            // A gap in the numbers, which no merger can follow across.
            None => self.reported_events += self.unreported.drain(..).count() as u64 + 1,
        }
        (self.span, self.has_opened) = (Some(Span { since, upto: None }), true);
        match self.touches.front() {
            Some(next) => self.close_before(next.position),
            None => self.is_awaited = false,
        }
    }

    fn close_before(&mut self, position: Position) {
        if let Some(Span { upto: upto @ None, .. }) = &mut self.span {
            let last = *upto.insert(Position(position.0 - 1));
            self.record(Event::Close(last));
        }
    }

    pub fn record(&mut self, event: Event) {
        self.unreported.extend(self.span.map(|_| event));
    }

    /// What the next report is to say of the feed.
    pub fn note(&mut self, feed: u32, is_roll_call: bool) -> Option<Note> {
        self.is_awaited = false;
        let speaks = std::mem::take(&mut self.has_opened) || !self.unreported.is_empty();
        (speaks || is_roll_call && self.span.is_some()).then(|| {
            let (after, events) = (self.reported_events, std::mem::take(&mut self.unreported));
            self.reported_events += events.len() as u64;
            Note { source: self.source, feed, after, events: Some(encode(&events).into()) }
        })
    }

    fn is_open(&self) -> bool {
        self.span.is_some_and(|span| span.upto.is_none())
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn has_opened(&self) -> bool {
        self.has_opened
    }

    pub fn is_outdated_by(&self, step: &Step) -> bool {
        step.position > self.start && !self.interest.holds_in(&step.state.catalog)
    }

    pub fn is_left_behind(&self) -> bool {
        self.touches.front().is_some_and(|touch| touch.step.strong_count() == 0)
    }

    pub fn wake_if_closed(&self) {
        if !self.is_open() {
            self.wake();
        }
    }

    pub fn wake(&self) {
        self.wake.notify_one();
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
