//! Drives one call's lookups to their answers, across replicas.
//!
//! Lookups for one worker travel together. One that a replica declines, or is slow with, goes to
//! the next replica, and the first page to come wins: at one position they are all the same. So a
//! dead, paused or lagging replica costs a little time and nothing else.
//!
//! Once lookups prove to be more work than a request may do, the call is *in bulk*. It then keeps each replica's threads
//! busy, and spreads scans of shards over all their replicas.
//!
//! Each unfinished lookup has exactly one live [`Token`], which is ready, resting, queued for a
//! worker, or in a request that has not been hedged. No replica is asked twice at once for a page.
//!
//! A page has at least one row, however large, and a call may be for hundreds of pages. Those that it has gathered
//! are on a lease. If they are many bytes, or have no room, it ends early if the rest are scans, which are asked for again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use smallvec::SmallVec;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_cluster::WorkerId;
use weir_net::{Address, Endpoint, MAX_TRANSIT, Request};
use weir_plan::{Lookup, Target};
use weir_types::{Error, Lease, Position, Result, SqlState};

use crate::client::Shared;
use crate::large_pages::Allowance;
use crate::messages::{Answers, Ask, Declined, Question, RequestId, Run, Withdraw};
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

/// The wait before the replicas of a shard are all tried again. It grows with the time for which no page has come.
const LEAST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(400);

/// Larger batches are split, so that none is sent again and again as budgets run out.
const MAX_BATCH: usize = 512;

/// A request that reads so many rows is far more work than sending it is.
const BULK_ROWS: u64 = 4096;

/// A call gathers one part in this many of the memory for reads, or the least, before it stops or can be refused.
const GATHERED_DIVISOR: usize = 16;
const MIN_GATHERED_BYTES: usize = 1 << 20;
/// So few are never a reason to stop.
const FEW_BYTES: usize = 64 << 10;

/// One lookup, and the search for its page.
struct Item {
    lookup: Lookup,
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
    tokens: Vec<Token>,
    sent: Instant,
    hedged: bool,
}

/// `None` means that the worker could not be reached.
type Reply = BoxFuture<'static, Option<Answers>>;

enum Event<'a> {
    /// `None` means that a read has waited too long for it.
    Room(Option<SemaphorePermit<'a>>),
    Replied(Batch, Option<Answers>),
    Slow(Batch, Reply),
    Rested(Vec<Token>),
}

pub struct Fetch<'a> {
    shared: &'a Shared,
    at: Position,
    priority: Priority,
    items: Vec<Item>,
    ready: Vec<Token>,
    lanes: BTreeMap<WorkerId, Lane>,
    events: FuturesUnordered<BoxFuture<'a, Event<'a>>>,
    unfinished: usize,
    /// If it is in bulk, about how many lookups a request can answer.
    bulk_batch: Option<usize>,
    last_progress: Instant,
    gathered_bytes: usize,
    lease: Lease,
    /// The size of the largest reply that has been withheld for want of [room](crate::large_pages), that of the
    /// largest which it has room for, and that room.
    withheld_bytes: usize,
    room_bytes: usize,
    room: Option<SemaphorePermit<'a>>,
}

impl<'a> Fetch<'a> {
    pub fn new(
        shared: &'a Shared,
        at: Position,
        priority: Priority,
        questions: Vec<Question>,
    ) -> Self {
        let item = |(lookup, resume)| {
            let answer = Page { resume, ..Page::default() };
            Item { lookup, answer, is_answered: false, round: Round::default() }
        };
        Self {
            shared,
            bulk_batch: None,
            at,
            priority,
            ready: (0..questions.len()).map(|item| Token { item }).collect(),
            unfinished: questions.len(),
            items: questions.into_iter().map(item).collect(),
            lanes: BTreeMap::new(),
            events: FuturesUnordered::new(),
            last_progress: Instant::now(),
            gathered_bytes: 0,
            withheld_bytes: 0,
            room_bytes: 0,
            room: None,
            lease: shared.local.memory.lease(),
        }
    }

    /// `inline` holds the answers that the first few questions have had already. A scan of a shard that is left for
    /// later gets an empty page that resumes where it was, or none of the `prefix` that it asked for.
    pub async fn run(mut self, inline: Vec<Result<Page, Declined>>) -> Result<Vec<Page>> {
        for (item, answer) in inline.into_iter().enumerate() {
            answer.into_iter().for_each(|page| self.accept(item, page));
        }
        self.probe();
        let patience =
            if self.priority == Priority::Write { WRITE_PATIENCE } else { READ_PATIENCE };
        let mut next_look = self.last_progress;
        while self.unfinished > 0 && self.may_gather_more()? {
            self.ask_for_room();
            let deadline = self.last_progress + patience;
            let event = if self.awaits_room() {
                Ok(self.events.next().await)
            } else {
                self.route()?;
                self.send();
                timeout_at(deadline.max(next_look), self.events.next()).await
            };
            let Ok(event) = event else {
                let is_arriving =
                    |lane: &Lane| self.shared.endpoint.is_receiving_bulk(&lane.address);
                if !self.lanes.values().any(is_arriving) || deadline.elapsed() > MAX_TRANSIT {
                    return Err(unavailable());
                }
                next_look = Instant::now() + ARRIVAL_POLL;
                continue;
            };
            match event.expect("a live token leads to an event") {
                Event::Room(room) => {
                    self.room = Some(room.ok_or_else(crowded)?);
                    self.last_progress = Instant::now();
                }
                Event::Rested(tokens) => self.ready.extend(tokens),
                Event::Replied(batch, answers) => self.receive(batch, answers)?,
                Event::Slow(batch, reply) => {
                    self.shared.hedges.inc();
                    self.ready.extend(&batch.tokens);
                    self.avoid(batch.worker);
                    self.lane(batch.worker).busy -= 1;
                    let batch = Batch { hedged: true, ..batch };
                    self.events.push(reply.map(|answers| Event::Replied(batch, answers)).boxed());
                }
            }
        }
        for item in self.items.iter_mut().filter(|item| !item.is_answered) {
            item.answer.resume.get_or_insert_default();
        }
        Ok(self.items.into_iter().map(|item| item.answer).collect())
    }

    /// Gets in line for room, if a reply has been withheld for want of it. The call then keeps that for all its pages.
    ///
    /// Its other requests must still be attended to meanwhile. One of them may be handed a thread of this worker's
    /// store, which the calls that have the room are waiting for.
    fn ask_for_room(&mut self) {
        if self.withheld_bytes <= self.room_bytes || self.awaits_room() {
            return;
        }
        // Calls that kept their room while they waited for more could wait for each other.
        (self.room, self.room_bytes) = (None, self.withheld_bytes);
        let room = self.shared.large_pages.room_for(self.room_bytes);
        self.events.push(match self.priority {
            Priority::Write | Priority::Backfill => room.map(Some).map(Event::Room).boxed(),
            Priority::Miss | Priority::Scan => {
                timeout(ROOM_PATIENCE, room).map(Result::ok).map(Event::Room).boxed()
            }
        });
    }

    fn awaits_room(&self) -> bool {
        self.room_bytes > 0 && self.room.is_none()
    }

    /// Whether to go on to the pages that have yet to come. Fails if it must, and has no room.
    fn may_gather_more(&mut self) -> Result<bool> {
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
            return Ok(false);
        }
        match self.lease.resize(bytes) {
            Ok(()) => Ok(true),
            Err(_) if is_modest => Ok(!may_stop()),
            Err(error) if bytes > self.lease.limit() / 2 => Err(error),
            Err(_) => Err(crowded()),
        }
    }

    /// Copies the last lookup to a replica that is passed over, so that it can clear its name.
    fn probe(&self) {
        let Some(Item { lookup, .. }) = self.items.last() else { return };
        let head = self.shared.stream.head();
        let placement = &head.state.placement;
        let shard = lookup.target.shard(placement.shard_count());
        let worker = self.shared.routing.lock().next_probe(placement, shard);
        if let Some(worker) = worker.filter(|_| self.priority <= Priority::Miss) {
            let (address, questions) = (placement.address(worker), vec![(lookup.clone(), None)]);
            tokio::spawn(ask(
                self.shared,
                (worker, address),
                self.at,
                self.priority,
                questions,
                Allowance::NOTHING,
            ));
        }
    }

    /// Queues each ready token for a replica, or rests it if all have been tried.
    fn route(&mut self) -> Result<()> {
        if self.ready.is_empty() {
            return Ok(());
        }
        let head = self.shared.stream.head();
        let placement = &head.state.placement;
        let me = placement.worker_at(self.shared.endpoint.address());
        let mut routing = self.shared.routing.lock();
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
            let is_new = round.tried.is_empty();
            let worker = match last_choice {
                Some((known, worker)) if is_new && known == shard => worker,
                _ => routing.choose(placement, me, (shard, &round.tried), (is_bulk, queued)),
            };
            last_choice = (is_new && !is_bulk).then_some((shard, worker));
            if let Some(worker) = worker {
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
            self.events.push(sleep(backoff).map(|()| Event::Rested(resting)).boxed());
        }
        Ok(())
    }

    /// Gives each worker that is wanted as many batches as it may have at once. Large pages come one at a time.
    fn send(&mut self) {
        let (at_once, most) = match self.bulk_batch {
            Some(lookups) => (self.shared.local.cores + 1, lookups.min(MAX_BATCH)),
            None => (1, MAX_BATCH),
        };
        while self.room.is_none() || self.lanes.values().all(|lane| lane.busy == 0) {
            let is_ready = |lane: &Lane| lane.busy < at_once && !lane.queue.is_empty();
            let Some((&worker, lane)) = self.lanes.iter_mut().find(|(_, lane)| is_ready(lane))
            else {
                break;
            };
            let queued = std::iter::from_fn(|| lane.queue.pop_front());
            let live = queued.filter(|token| !self.items[token.item].is_answered);
            let tokens: Vec<Token> = live.take(most).collect();
            if !tokens.is_empty() {
                lane.busy += 1;
                self.send_batch(worker, tokens);
            }
        }
    }

    fn send_batch(&mut self, worker: WorkerId, tokens: Vec<Token>) {
        let question = |token: &Token| {
            let item = &mut self.items[token.item];
            item.round.tried.push(worker);
            item.round.awaited.push(worker);
            (item.lookup.clone(), item.answer.resume.clone())
        };
        let questions = tokens.iter().map(question).collect();
        let (allowance, under_way) = self.shared.large_pages.allow(self.room_bytes);
        let reply = ask(
            self.shared,
            (worker, &self.lanes[&worker].address),
            self.at,
            self.priority,
            questions,
            allowance,
        );
        let mut reply: Reply = Box::pin(reply.inspect(move |_| drop(under_way)));
        let delay = self.shared.routing.lock().hedge_delay(self.priority, tokens.len());
        let delay = if self.room.is_some() { delay.max(LARGE_HEDGE_DELAY) } else { delay };
        let batch = Batch { worker, tokens, sent: Instant::now(), hedged: false };
        let (routing, priority) = (&self.shared.routing, self.priority);
        self.events.push(Box::pin(async move {
            loop {
                if let Ok(answers) = timeout(delay, &mut reply).await {
                    return Event::Replied(batch, answers);
                }
                if routing.lock().hedging(priority).is_due(batch.sent.elapsed()) {
                    return Event::Slow(batch, reply);
                }
            }
        }));
    }

    fn receive(&mut self, batch: Batch, answers: Option<Answers>) -> Result<()> {
        let Batch { worker, tokens, sent, hedged } = batch;
        if !hedged {
            self.lane(worker).busy -= 1;
        }
        let (answers, for_all) = match answers {
            Some(Ok(answers)) => {
                self.shared.routing.lock().hedging(self.priority).answered(sent.elapsed());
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
            self.avoid(worker);
        }
        if for_all == Some(Declined::Applying) && self.waits_for(worker, &tokens) {
            self.last_progress = Instant::now();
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
        self.last_progress = Instant::now();
    }

    /// Sends elsewhere what was queued for `worker`, and other calls' lookups too for a while.
    fn avoid(&mut self, worker: WorkerId) {
        self.shared.routing.lock().suspect(worker);
        let queued = std::mem::take(&mut self.lane(worker).queue);
        self.ready.extend(queued);
    }

    fn lane(&mut self, worker: WorkerId) -> &mut Lane {
        self.lanes.get_mut(&worker).expect("a worker that was asked has a lane")
    }
}

fn ask(
    shared: &Shared,
    (worker, address): (WorkerId, &Address),
    at: Position,
    priority: Priority,
    questions: Vec<Question>,
    allowance: Allowance,
) -> Reply {
    if address == shared.endpoint.address() {
        return shared.local.clone().answer(at, priority, questions, allowance).map(Some).boxed();
    }
    shared.remote_requests.inc();
    let (endpoint, address) = (shared.endpoint.clone(), address.clone());
    let id = RequestId(shared.next_request.fetch_add(1, Relaxed));
    let ask = Ask { id, at, priority, runs: Run::pack(questions), allowance };
    let stopwatch = shared.routing.lock().time(worker, priority);
    Box::pin(async move {
        // To withdraw a quick request would be about as much work as to answer it.
        let mut awaited = Awaited { endpoint, address, id: (!ask.is_quick()).then_some(id) };
        let reply = awaited.endpoint.call(&awaited.address, ask, WRITE_PATIENCE).await.ok();
        awaited.id.take_if(|_| reply.is_some());
        if let Some(stopwatch) = stopwatch {
            stopwatch.stop(reply.is_some());
        }
        reply
    })
}

/// A request that has been sent. If it is dropped unanswered, the replica is told not to bother.
struct Awaited {
    endpoint: Endpoint,
    address: Address,
    id: Option<RequestId>,
}

impl Drop for Awaited {
    fn drop(&mut self) {
        // There is no runtime if the node is stopping.
        if let (Some(id), Ok(runtime)) = (self.id, tokio::runtime::Handle::try_current()) {
            let (endpoint, address) = (self.endpoint.clone(), self.address.clone());
            runtime
                .spawn(async move { endpoint.call(&address, Withdraw(id), READ_PATIENCE).await });
        }
    }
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
