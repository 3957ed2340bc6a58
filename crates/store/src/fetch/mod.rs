//! Drives one call's lookups to their answers, across replicas.
//!
//! Lookups for one worker travel together. One that a replica declines, or is slow with, goes to
//! the next replica, and the first page to come wins: at one position they are all the same. So a
//! dead, paused or lagging replica costs a little time and nothing else.
//!
//! The link to a replica says when a quick request is slow, so most calls need no timer. Any other has one, for whichever
//! comes first of a hedge, a retry and giving up.
//!
//! Each unfinished lookup has exactly one live [`Token`], which is ready, resting, queued for a
//! worker, or in a request that has not been hedged. No replica is asked twice at once for a page.
//!
//! [`requests`] sends the lookups, [`replies`] takes in what comes back, and [`memory`] bounds the pages that a call holds.

mod memory;
mod replies;
mod requests;

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use smallvec::SmallVec;
use tokio::sync::{MutexGuard, SemaphorePermit};
use tokio::time::{Instant, Sleep, sleep_until};
use weir_cluster::WorkerId;
use weir_net::{Address, MAX_TRANSIT};
use weir_plan::Lookup;
use weir_types::{Error, Lease, Position, Result, SqlState};

use self::memory::{Next, ROOM_PATIENCE, crowded};
use crate::asking::{News, Reply};
use crate::client::Shared;
use crate::large_pages::UnderWay;
use crate::messages::{Declined, Question};
use crate::{Page, Priority};

/// How long a call goes on with no page coming. A write is delayed rather than refused.
/// The time does not run while a live replica is applying the entries that the call waits for: a large
/// write makes reads slow, and must not make them fail. Nor does it end while a large page is arriving.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const WRITE_PATIENCE: Duration = Duration::from_secs(10);

/// How much longer it is given each time that it finds one arriving.
const ARRIVAL_POLL: Duration = Duration::from_secs(1);

/// One lookup, and the search for its page.
struct Item {
    lookup: Lookup,
    resume: Option<Bytes>,
    answer: Page,
    is_answered: bool,
    round: Round,
}

/// One pass over the replicas of a shard.
#[derive(Default)]
struct Round {
    tried: SmallVec<[WorkerId; 4]>,
    /// Those of them that have yet to reply.
    awaited: SmallVec<[WorkerId; 4]>,
    /// One of them no longer has the position.
    forgotten: bool,
    /// One of them may do better next time.
    hopeful: bool,
    /// One of them has too little memory ever to compute the page.
    too_large: bool,
}

/// Stands for the need for one item's page. It is stale once that has come.
#[derive(Clone, Copy)]
struct Token {
    item: usize,
}

/// What is to be asked of one worker.
struct Lane {
    address: Address,
    queue: VecDeque<Token>,
    /// How many batches it has that have not been hedged.
    busy: usize,
}

struct Batch {
    worker: WorkerId,
    tokens: SmallVec<[Token; 4]>,
    sent: Instant,
    hedge: Hedge,
    _under_way: UnderWay,
}

/// When a batch's lookups are to be asked of other replicas too.
#[derive(Clone, Copy, PartialEq)]
enum Hedge {
    /// When its link says that it is slow.
    ByLink,
    /// That is considered at a time, and again after each further delay.
    ByTimer { at: Instant, delay: Duration },
    /// They have been.
    Made,
}

/// A batch, until there is news of it.
struct Flight<'a>(Option<(Batch, Reply<'a>)>);

impl<'a> Future for Flight<'a> {
    type Output = (Batch, Reply<'a>, News);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let news = ready!(self.0.as_mut().expect("a flight ends once").1.poll_news(context));
        Poll::Ready(self.0.take().map(|(batch, reply)| (batch, reply, news)).expect("it was there"))
    }
}

#[expect(clippy::large_enum_variant, reason = "it is handled at once, and nearly always is news")]
enum Event<'a> {
    /// `None` means that a read has waited too long for it.
    Room(Option<SemaphorePermit<'a>>),
    News((Batch, Reply<'a>, News)),
    Alarm,
}

pub struct Fetch<'a> {
    shared: &'a Arc<Shared>,
    at: Position,
    priority: Priority,
    items: Vec<Item>,
    ready: Vec<Token>,
    lanes: BTreeMap<WorkerId, Lane>,
    flights: FuturesUnordered<Flight<'a>>,
    /// Tokens whose replicas have all been tried, with when to try again.
    resting: Vec<(Instant, Vec<Token>)>,
    /// Nothing is due before this.
    alarm: Instant,
    /// Whether it has had a request that no link was watching.
    needs_timer: bool,
    unfinished: usize,
    /// If it is in bulk, about how many lookups a request can answer.
    bulk_batch: Option<usize>,
    last_progress: Instant,
    gathered_bytes: usize,
    lease: Lease,
    /// Present if it may go on although its lease is refused.
    overdraft: Option<MutexGuard<'a, ()>>,
    /// The size of the largest reply that has been withheld for want of [room](crate::large_pages), that of the
    /// largest which it has room for, and that room.
    withheld_bytes: usize,
    room_bytes: usize,
    room: Option<SemaphorePermit<'a>>,
    awaited_room: Option<BoxFuture<'a, Option<SemaphorePermit<'a>>>>,
}

impl<'a> Fetch<'a> {
    pub fn new(
        shared: &'a Arc<Shared>,
        at: Position,
        priority: Priority,
        questions: Vec<Question>,
    ) -> Self {
        let item = |(lookup, resume)| Item {
            lookup,
            resume,
            answer: Page::default(),
            is_answered: false,
            round: Round::default(),
        };
        let now = Instant::now();
        Self {
            shared,
            bulk_batch: None,
            at,
            priority,
            ready: (0..questions.len()).map(|item| Token { item }).collect(),
            unfinished: questions.len(),
            items: questions.into_iter().map(item).collect(),
            lanes: BTreeMap::new(),
            flights: FuturesUnordered::new(),
            resting: Vec::new(),
            alarm: now + READ_PATIENCE,
            needs_timer: false,
            last_progress: now,
            gathered_bytes: 0,
            withheld_bytes: 0,
            room_bytes: 0,
            room: None,
            awaited_room: None,
            lease: shared.local.memory.lease(),
            overdraft: None,
        }
    }

    /// `inline` holds the answers that the first few questions have had already. A scan of a shard that is left for
    /// later gets an empty page that resumes where it was, or none of the `prefix` that it asked for.
    pub async fn run(mut self, inline: Vec<Result<Page, Declined>>) -> Result<Vec<Page>> {
        for (item, answer) in inline.into_iter().enumerate() {
            answer.into_iter().for_each(|page| self.accept(item, page));
        }
        let (mut timer, mut deadline) = (pin!(None), None);
        while self.unfinished > 0 {
            match self.lease_pages()? {
                Next::GoOn => {}
                Next::Stop => break,
                Next::BeginAgain => {
                    let deadline = *deadline.get_or_insert_with(|| Instant::now() + ROOM_PATIENCE);
                    self = Box::pin(self.begin_again(deadline)).await?;
                }
            }
            self.ask_for_room();
            if self.awaited_room.is_none() {
                self.route()?;
                self.send();
            }
            match poll_fn(|context| self.poll_event(timer.as_mut(), context)).await {
                Event::Room(room) => {
                    (self.room, self.awaited_room) = (Some(room.ok_or_else(crowded)?), None);
                    self.last_progress = Instant::now();
                }
                Event::News((batch, _, News::Ended(answers))) => self.receive(batch, answers)?,
                Event::News((batch, reply, News::Slow)) => {
                    self.hedge(batch.worker, &batch.tokens);
                    self.flights.push(Flight(Some((Batch { hedge: Hedge::Made, ..batch }, reply))));
                    self.needs_timer = true;
                }
                Event::Alarm => self.do_what_is_due()?,
            }
        }
        for item in self.items.iter_mut().filter(|item| !item.is_answered) {
            item.answer.resume = Some(item.resume.take().unwrap_or_default());
        }
        Ok(self.items.into_iter().map(|item| item.answer).collect())
    }

    fn poll_event(
        &mut self,
        mut timer: Pin<&mut Option<Sleep>>,
        context: &mut Context,
    ) -> Poll<Event<'a>> {
        if let Poll::Ready(Some(news)) = self.flights.poll_next_unpin(context) {
            return Poll::Ready(Event::News(news));
        }
        if let Some(Poll::Ready(room)) = self.awaited_room.as_mut().map(|it| it.poll_unpin(context))
        {
            return Poll::Ready(Event::Room(room));
        }
        if !self.needs_timer && self.resting.is_empty() {
            return Poll::Pending;
        }
        if (*timer).as_ref().is_none_or(|timer| timer.deadline() != self.alarm) {
            timer.set(Some(sleep_until(self.alarm)));
        }
        timer.as_pin_mut().expect("it has been set").poll(context).map(|()| Event::Alarm)
    }

    /// Gives up, ends rests and hedges slow requests, as the time calls for, and sets the next alarm.
    fn do_what_is_due(&mut self) -> Result<()> {
        let (now, routing) = (Instant::now(), &self.shared.routing);
        let patience =
            if self.priority == Priority::Write { WRITE_PATIENCE } else { READ_PATIENCE };
        let mut alarm = self.last_progress + patience;
        if alarm <= now {
            let is_arriving = |lane: &Lane| self.shared.endpoint.is_receiving_bulk(&lane.address);
            let has_hope = self.lanes.values().any(is_arriving) && now - alarm <= MAX_TRANSIT;
            if !has_hope && self.awaited_room.is_none() {
                return Err(unavailable());
            }
            alarm = now + ARRIVAL_POLL;
        }
        for (_, tokens) in self.resting.extract_if(.., |(until, _)| *until <= now) {
            self.ready.extend(tokens);
        }
        let mut slow = Vec::new();
        for (batch, _) in self.flights.iter_mut().filter_map(|flight| flight.0.as_mut()) {
            let Hedge::ByTimer { at, delay } = &mut batch.hedge else { continue };
            if *at <= now && routing.hedging(self.priority, |it| it.is_due(now - batch.sent)) {
                batch.hedge = Hedge::Made;
                slow.push((batch.worker, batch.tokens.clone()));
                continue;
            }
            *at = if *at <= now { now + *delay } else { *at };
            alarm = alarm.min(*at);
        }
        self.alarm = self.resting.iter().fold(alarm, |alarm, (until, _)| alarm.min(*until));
        for (worker, tokens) in slow {
            routing.suspect(worker);
            self.hedge(worker, &tokens);
        }
        Ok(())
    }

    /// Has the `tokens` of a batch that `worker` is slow with sent elsewhere too.
    fn hedge(&mut self, worker: WorkerId, tokens: &[Token]) {
        self.shared.hedges.inc();
        self.ready.extend(tokens);
        self.lane(worker).busy -= 1;
        self.requeue(worker);
    }

    /// Chooses again for what was queued for `worker`.
    fn requeue(&mut self, worker: WorkerId) {
        let queued = std::mem::take(&mut self.lane(worker).queue);
        self.ready.extend(queued);
    }

    fn lane(&mut self, worker: WorkerId) -> &mut Lane {
        self.lanes.get_mut(&worker).expect("a worker that was asked has a lane")
    }
}

fn unavailable() -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, "no replica of a shard is answering")
        .with_hint("The cluster is recovering or overloaded. Try again.")
}
