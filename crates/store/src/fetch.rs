//! Drives one call's lookups to their answers, across replicas.
//!
//! Lookups for one worker travel together. One that a replica declines, or is slow with, goes to
//! the next replica, and the first page to come wins: at one position they are all the same. So a
//! dead, paused or lagging replica costs a little time and nothing else.
//!
//! Once lookups prove to be more work than a request may do, the call is *in bulk*. It then keeps each replica's threads
//! busy, and spreads scans of shards over all their replicas.
//!
//! A call has one timer, for whichever comes first of a hedge, a retry and giving up.
//!
//! Each unfinished lookup has exactly one live [`Token`], which is ready, resting, queued for a
//! worker, or in a request that has not been hedged. No replica is asked twice at once for a page.
//!
//! A page has at least one row, however large, and a call may be for hundreds of pages. Those that it has gathered
//! are on a lease. If they are many bytes, or have no room, it ends early if the rest are scans, which are asked for again.
//! Any other call that has no room drops its pages, and begins again in its turn. Only the one whose turn it is may do without a lease.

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
use tokio::time::{Instant, Sleep, sleep_until, timeout, timeout_at};
use weir_cluster::WorkerId;
use weir_net::{Address, MAX_TRANSIT};
use weir_plan::{Lookup, Target};
use weir_types::{Error, Lease, Position, Result, SqlState};

use crate::asking::Reply;
use crate::client::Shared;
use crate::large_pages::UnderWay;
use crate::messages::{Answers, Declined, Question};
use crate::{Page, Priority};

/// How long a call goes on with no page coming. A write is delayed rather than refused.
/// The time does not run while a live replica is applying the entries that the call waits for: a large
/// write makes reads slow, and must not make them fail. Nor does it end while a large page is arriving.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const WRITE_PATIENCE: Duration = Duration::from_secs(10);

/// How much longer it is given each time that it finds one arriving.
const ARRIVAL_POLL: Duration = Duration::from_secs(1);

/// How long a read waits in line for room for a large page. A write waits for as long as that takes.
const ROOM_PATIENCE: Duration = Duration::from_secs(20);
/// A large page is slow by nature, and a second copy would have no room.
const LARGE_HEDGE_DELAY: Duration = Duration::from_millis(500);

/// How long each question of a request may add to its time, before that counts as slow.
const TIME_PER_QUESTION: Duration = Duration::from_micros(50);

/// The wait before the replicas of a shard are all tried again. It grows with the time for which no page has come.
const LEAST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(400);

/// Larger batches are split, so that none is sent again and again as budgets run out.
const MAX_BATCH: usize = 512;

/// The replicas for up to so many lookups are chosen together. More need most workers anyway.
const MAX_COVERED: usize = 255;

/// A request that reads so many rows is far more work than sending it is.
const BULK_ROWS: u64 = 4096;

/// A call gathers one part in this many of the memory for reads, or the least, before it stops or can fail.
const GATHERED_DIVISOR: usize = 16;
const MIN_GATHERED_BYTES: usize = 1 << 20;
/// So few are never a reason to stop.
const FEW_BYTES: usize = 64 << 10;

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
    /// When to consider a hedge, unless there has been one, and how soon again.
    hedge_at: Option<Instant>,
    hedge_delay: Duration,
    _under_way: UnderWay,
}

/// A batch, until its reply has come.
struct Flight<'a> {
    batch: Option<Batch>,
    reply: Reply<'a>,
}

impl Future for Flight<'_> {
    type Output = (Batch, Option<Answers>);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let answers = ready!(self.reply.poll_unpin(context));
        Poll::Ready((self.batch.take().expect("a flight ends once"), answers))
    }
}

enum Event<'a> {
    /// `None` means that a read has waited too long for it.
    Room(Option<SemaphorePermit<'a>>),
    Replied((Batch, Option<Answers>)),
    Alarm,
}

/// What a call does about the pages that have yet to come.
enum Next {
    GoOn,
    Stop,
    BeginAgain,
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
                Event::Replied((batch, answers)) => self.receive(batch, answers)?,
                Event::Alarm => self.do_what_is_due()?,
            }
        }
        for item in self.items.iter_mut().filter(|item| !item.is_answered) {
            item.answer.resume = Some(item.resume.take().unwrap_or_default());
        }
        Ok(self.items.into_iter().map(|item| item.answer).collect())
    }

    /// Drops all that it has, since calls that kept their pages while they waited could wait for each other. In its turn it
    /// begins again, on a lease for as much as it expects, or else with the overdraft. A read gives up at the `deadline`.
    async fn begin_again(mut self, deadline: Instant) -> Result<Self> {
        let (shared, at, priority) = (self.shared, self.at, self.priority);
        let answered = (self.items.len() - self.unfinished).max(1);
        let expected_bytes =
            (self.gathered_bytes / answered * self.items.len()).max(2 * self.gathered_bytes);
        let questions = Vec::from_iter(self.items.drain(..).map(|it| (it.lookup, it.resume)));
        drop(self);
        let turn = shared.keep_during(at, shared.overdraft.lock());
        let turn = match is_patient(priority) {
            true => turn.await,
            false => timeout_at(deadline, turn).await.map_err(|_| crowded())?,
        };
        let mut fetch = Fetch::new(shared, at, priority, questions);
        fetch.overdraft = fetch.lease.resize(expected_bytes).is_err().then_some(turn);
        Ok(fetch)
    }

    fn poll_event(
        &mut self,
        mut timer: Pin<&mut Option<Sleep>>,
        context: &mut Context,
    ) -> Poll<Event<'a>> {
        if let Poll::Ready(Some(replied)) = self.flights.poll_next_unpin(context) {
            return Poll::Ready(Event::Replied(replied));
        }
        if let Some(Poll::Ready(room)) = self.awaited_room.as_mut().map(|it| it.poll_unpin(context))
        {
            return Poll::Ready(Event::Room(room));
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
        for Flight { batch, reply } in &mut self.flights {
            let Some(batch) = batch else { continue };
            if batch.hedge_at.is_some_and(|at| at <= now) {
                let is_due = routing.hedging(self.priority, |it| it.is_due(now - batch.sent));
                batch.hedge_at = (!is_due).then_some(now + batch.hedge_delay);
                if is_due {
                    self.ready.extend(&batch.tokens);
                    slow.push((batch.worker, reply.is_timed().then_some(batch.hedge_delay)));
                }
            }
            alarm = batch.hedge_at.map_or(alarm, |at| at.min(alarm));
        }
        self.alarm = self.resting.iter().fold(alarm, |alarm, (until, _)| alarm.min(*until));
        for (worker, timed_for) in slow {
            self.shared.hedges.inc();
            self.lane(worker).busy -= 1;
            // One that answers other requests keeps its keys, which no other replica has in memory.
            match timed_for {
                Some(long) => _ = routing.is_silent(worker, long),
                None => routing.suspect(worker),
            }
            self.requeue(worker);
        }
        Ok(())
    }

    /// Gets in line for room, if a reply has been withheld for want of it. The call then keeps that for all its pages.
    ///
    /// Its other requests must still be attended to meanwhile. One of them may be handed a thread of this worker's
    /// store, which the calls that have the room are waiting for.
    fn ask_for_room(&mut self) {
        if self.withheld_bytes <= self.room_bytes || self.awaited_room.is_some() {
            return;
        }
        // Calls that kept their room while they waited for more could wait for each other.
        (self.room, self.room_bytes) = (None, self.withheld_bytes);
        let room = self.shared.large_pages.room_for(self.room_bytes);
        self.awaited_room = Some(match is_patient(self.priority) {
            true => room.map(Some).boxed(),
            false => timeout(ROOM_PATIENCE, room).map(Result::ok).boxed(),
        });
    }

    /// Leases the pages that it has, and says what to do about the rest. Fails if it must have all, and they could never fit.
    fn lease_pages(&mut self) -> Result<Next> {
        let bytes = self.gathered_bytes;
        let share_bytes = (self.lease.limit() / GATHERED_DIVISOR).max(MIN_GATHERED_BYTES);
        let is_modest = bytes <= share_bytes;
        // Hundreds of scans, each waiting for its second page, would else take all the room.
        let is_busy = bytes > FEW_BYTES && self.shared.local.memory.leased() > 2 * share_bytes;
        let can_wait = |item: &Item| match &item.lookup.target {
            Target::Shard(_) => true,
            Target::Range(_, range) => range.key.is_empty(),
            Target::Key(_) => false,
        };
        let may_stop = || self.items.iter().all(|item| item.is_answered || can_wait(item));
        if (is_busy || !is_modest) && may_stop() {
            return Ok(Next::Stop);
        }
        match self.lease.resize(bytes.max(self.lease.used())) {
            Ok(()) => Ok(Next::GoOn),
            Err(_) if may_stop() => Ok(Next::Stop),
            Err(error) if !is_modest && bytes > self.lease.limit() / 2 => Err(error),
            Err(_) if self.overdraft.is_some() => Ok(Next::GoOn),
            Err(_) => Ok(Next::BeginAgain),
        }
    }

    /// Queues each ready token for a replica, or rests it if all have been tried.
    fn route(&mut self) -> Result<()> {
        if self.ready.is_empty() {
            return Ok(());
        }
        let head = self.shared.stream.head();
        let placement = &head.state.placement;
        let (shared, routing) = (self.shared, &self.shared.routing);
        let mut chooser = routing.chooser(placement, shared.endpoint.address());
        // A replica that is passed over is sent a copy of the last lookup, so that it can clear its name.
        if let Some(Item { lookup, .. }) = self.items.last()
            && self.lanes.is_empty()
            && self.priority <= Priority::Miss
            && let Some(worker) =
                routing.next_probe(&chooser, lookup.target.shard(placement.shard_count()))
        {
            let replica = (worker, placement.address(worker).clone());
            shared.clone().probe(replica, (self.at, self.priority), (lookup.clone(), None));
        }
        if self.priority <= Priority::Miss && (2..=MAX_COVERED).contains(&self.ready.len()) {
            let targets = self.ready.iter().map(|token| &self.items[token.item].lookup.target);
            targets.for_each(|target| chooser.expect(target.shard(placement.shard_count())));
        }
        let (mut resting, mut last_choice) = (Vec::new(), None);
        for token in self.ready.drain(..) {
            let Item { lookup, is_answered, round, .. } = &mut self.items[token.item];
            if *is_answered {
                continue;
            }
            let shard = lookup.target.shard(placement.shard_count());
            let is_bulk = self.bulk_batch.is_some() && matches!(lookup.target, Target::Shard(_));
            let queued = |worker| {
                self.lanes
                    .get(&worker)
                    .map_or(0, |lane| lane.queue.len() + usize::from(is_bulk) * lane.busy)
            };
            // A build asks for thousands of rows of one shard, which need only one choice.
            let is_new = round.tried.is_empty()
                && (self.priority > Priority::Miss || !chooser.keeps_to_homes());
            let worker = match last_choice {
                Some((known, worker)) if is_new && known == shard => worker,
                _ => chooser.choose((shard, &lookup.target), &round.tried, (is_bulk, queued)),
            };
            last_choice = (is_new && !is_bulk).then_some((shard, worker));
            let former = || {
                let then = shared.local.history.at(self.at).ok()?;
                chooser.former(&then.placement, &lookup.target, &round.tried)
            };
            if let Some(worker) = worker.or_else(former) {
                let new = || Lane {
                    address: placement.address(worker).clone(),
                    queue: VecDeque::new(),
                    busy: 0,
                };
                self.lanes.entry(worker).or_insert_with(new).queue.push_back(token);
            } else if round.too_large {
                return Err(too_large());
            } else if round.forgotten
                && !round.hopeful
                && !round.awaited.iter().any(|&w| placement.is_up(w))
            {
                let are_all_up = round.tried.iter().all(|&w| placement.is_up(w));
                return Err(too_old(self.at, are_all_up));
            } else {
                let awaited = std::mem::take(&mut round.awaited);
                *round = Round { tried: awaited.clone(), awaited, ..Round::default() };
                resting.push(token);
            }
        }
        if !resting.is_empty() {
            let backoff = (self.last_progress.elapsed() / 4).clamp(LEAST_BACKOFF, MAX_BACKOFF);
            let until = Instant::now() + backoff;
            self.resting.push((until, resting));
            self.alarm = self.alarm.min(until);
        }
        Ok(())
    }

    /// Gives each worker that is wanted as many batches as it may have at once. Large pages come one at a time.
    fn send(&mut self) {
        let (at_once, most) = match self.bulk_batch {
            Some(lookups) => (self.shared.local.cores + 1, lookups.min(MAX_BATCH)),
            None => (1, MAX_BATCH),
        };
        let (shared, has_room, mut timing) = (self.shared, self.room.is_some(), None);
        if has_room && self.lanes.values().any(|lane| lane.busy > 0) {
            return;
        }
        for (&worker, lane) in &mut self.lanes {
            while lane.busy < at_once && !lane.queue.is_empty() {
                let queued = std::iter::from_fn(|| lane.queue.pop_front());
                let live = queued.filter(|token| !self.items[token.item].is_answered);
                let tokens = SmallVec::from_iter(live.take(most));
                if tokens.is_empty() {
                    break;
                }
                lane.busy += 1;
                let questions = tokens.iter().map(|token: &Token| {
                    let item = &mut self.items[token.item];
                    item.round.tried.push(worker);
                    item.round.awaited.push(worker);
                    (item.lookup.clone(), item.resume.clone())
                });
                let (allowance, _under_way) = shared.large_pages.allow(self.room_bytes);
                let (replica, when) = ((worker, &lane.address), (self.at, self.priority));
                let reply = shared.ask(replica, when, questions, allowance);
                let (sent, usual) = *timing.get_or_insert_with(|| {
                    (Instant::now(), shared.routing.hedging(self.priority, |it| it.delay()))
                });
                let least = if has_room { LARGE_HEDGE_DELAY } else { Duration::ZERO };
                let hedge_delay = least.max(usual + TIME_PER_QUESTION * tokens.len() as u32);
                self.alarm = self.alarm.min(sent + hedge_delay);
                let hedge_at = Some(sent + hedge_delay);
                let batch = Batch { worker, tokens, sent, hedge_at, hedge_delay, _under_way };
                self.flights.push(Flight { batch: Some(batch), reply });
                if has_room {
                    return;
                }
            }
        }
    }

    fn receive(&mut self, batch: Batch, answers: Option<Answers>) -> Result<()> {
        let Batch { worker, tokens, sent, hedge_at, .. } = batch;
        let (now, hedged) = (Instant::now(), hedge_at.is_none());
        if !hedged {
            self.lane(worker).busy -= 1;
        }
        let (answers, for_all) = match answers {
            Some(Ok(answers)) => {
                self.shared.routing.hedging(self.priority, |it| it.answered(now - sent));
                (answers, None)
            }
            Some(Err(declined)) => (Vec::new(), Some(declined)),
            // One that is still called up may only have lost its connection.
            None if self.shared.stream.head().state.placement.is_up(worker) => {
                (Vec::new(), Some(Declined::Behind))
            }
            None => (Vec::new(), Some(Declined::NotHeld)),
        };
        if matches!(for_all, Some(Declined::Behind | Declined::Applying | Declined::Overloaded)) {
            self.shared.routing.suspect(worker);
            self.requeue(worker);
        }
        if for_all == Some(Declined::Applying) && self.waits_for(worker, &tokens) {
            self.last_progress = now;
            self.shared.held_by_writes.inc();
        }
        if self.priority != Priority::Backfill && answers.first().is_some_and(Result::is_ok) {
            self.adapt(worker, tokens.len(), &answers);
        }
        let mut answers = answers.into_iter();
        for token in tokens {
            let answer = answers.next().or(for_all.map(Err));
            let Item { is_answered, round, .. } = &mut self.items[token.item];
            if *is_answered {
                continue;
            }
            round.awaited.retain(|other| *other != worker);
            match answer {
                Some(Ok(page)) => {
                    self.accept(token.item, page);
                    self.last_progress = now;
                    continue;
                }
                // The budget ran out before its turn.
                None => round.tried.retain(|other| *other != worker),
                Some(Err(Declined::NeedsRoom(bytes))) => {
                    round.tried.retain(|other| *other != worker);
                    self.shared.pages_withheld.inc();
                    self.withheld_bytes = self.withheld_bytes.max(bytes);
                }
                Some(Err(Declined::NoSuchIndex(index))) => {
                    let message = format!("index {index} does not exist at position {}", self.at);
                    return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
                }
                Some(Err(Declined::TooLarge)) => round.too_large = true,
                Some(Err(Declined::Forgotten)) => round.forgotten = true,
                Some(Err(Declined::Behind | Declined::Applying | Declined::Overloaded)) => {
                    round.hopeful = true
                }
                Some(Err(Declined::NotHeld | Declined::Unreadable)) => {}
            }
            if !hedged {
                self.ready.push(token);
            }
        }
        Ok(())
    }

    /// Learns how much work its lookups are, from the `answers` of `worker` to a batch of so many. In bulk, what is
    /// queued is dealt again whenever a worker runs out, so one that is slow or far away is left with little.
    fn adapt(&mut self, worker: WorkerId, asked: usize, answers: &[Result<Page, Declined>]) {
        let is_long = answers.iter().flatten().map(|page| page.scanned).sum::<u64>() >= BULK_ROWS;
        let was_bulk = self.bulk_batch.is_some();
        self.bulk_batch = match self.bulk_batch {
            _ if is_long && answers.len() < asked => Some(answers.len()),
            Some(lookups) if !is_long => Some(lookups.max(4 * asked)),
            same => same,
        };
        if self.bulk_batch.is_some() && (!was_bulk || self.lane(worker).queue.is_empty()) {
            self.ready.extend(self.lanes.values_mut().flat_map(|lane| lane.queue.drain(..)));
        }
    }

    /// Whether `worker` is a live replica for one of `tokens` that still has no page.
    fn waits_for(&self, worker: WorkerId, tokens: &[Token]) -> bool {
        let head = self.shared.stream.head();
        let placement = &head.state.placement;
        let items = tokens.iter().map(|token| &self.items[token.item]);
        items.filter(|item| !item.is_answered).any(|item| {
            let shard = item.lookup.target.shard(placement.shard_count());
            placement.live_replicas(shard).any(|replica| replica == worker)
        })
    }

    fn accept(&mut self, number: usize, page: Page) {
        if self.unfinished > 1 {
            self.gathered_bytes += page.heap_size();
        }
        let item = &mut self.items[number];
        (item.answer, item.is_answered) = (page, true);
        self.unfinished -= 1;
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

/// Whether a call waits for room for as long as that takes.
fn is_patient(priority: Priority) -> bool {
    matches!(priority, Priority::Write | Priority::Backfill)
}

fn too_large() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail("A row is too large for the worker that computes it.")
        .with_hint("Work on shorter values, or raise --memory.")
}

fn crowded() -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, "this worker has no room for the rows of a read")
        .with_hint("Other reads are holding large rows, or very many. Try again.")
}

fn unavailable() -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, "no replica of a shard is answering")
        .with_hint("The cluster is recovering or overloaded. Try again.")
}

/// A replica that is down may still have the position, but a newer snapshot need not wait for it.
fn too_old(at: Position, are_all_up: bool) -> Error {
    let detail = match are_all_up {
        true => format!("No replica of a shard has position {at} any more."),
        false => {
            format!("Replicas of a shard are down, and the others no longer have position {at}.")
        }
    };
    Error::new(SqlState::SNAPSHOT_TOO_OLD, "snapshot too old").with_detail(detail)
}
