//! One thread of clients: sends requests when they are due, retries them, and checks every answer.
//!
//! In open loop the times at which requests are due never depend on the server. A request that has to
//! wait for a connection, or is refused and sent again, is still timed from when it was due, and one
//! that never succeeds is counted at [`PATIENCE`]. Reads and writes have connections of their own, so
//! that a read does not queue behind a commit.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Poll};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cache::CacheClient;
use crate::pool::Pool;
use crate::record::Record;
use crate::request::{PATIENCE, Request};
use crate::route::{Destination, Route, Router};
use crate::scene::Surge;
use crate::trial::Stage;
use crate::wire::Protocol;

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(5);
/// The finest timeout that polling offers. Waiting it out counts toward a request's latency.
pub(crate) const TICK: Duration = Duration::from_millis(1);
/// A surge has to reach the server to be shed there, so its connections take far more than others.
const SURGE_DEPTH: usize = 256;

/// The reads, the writes, or a surge.
struct Lane<'a> {
    pool: Pool<'a, Request>,
    /// What waits to be sent, and from when.
    retries: VecDeque<(Instant, Request)>,
    /// In open loop, when the next one is due.
    next_due: Instant,
    /// How many have been drawn, other parts' writes included.
    drawn: u64,
}

const READS: usize = 0;
const WRITES: usize = 1;
const SURGE: usize = 2;

pub(crate) struct Driver<'a> {
    stage: &'a Stage<'a>,
    lanes: [Lane<'a>; 3],
    /// If there is one, only its misses go to the lane of the reads.
    cache: Option<CacheClient<'a>>,
    router: Option<Router<'a>>,
    rng: SmallRng,
}

impl<'a> Driver<'a> {
    pub(crate) fn new(stage: &'a Stage<'a>, thread: usize) -> Driver<'a> {
        let (load, clients) = (stage.load, &stage.trial.clients);
        let mut tokens = 0;
        let mut pool = |servers, protocol, connections: usize, depth| {
            let share = |thread| connections * thread / clients.threads;
            let skip = connections * load.part.index as usize;
            tokens += connections;
            let homes = skip + share(thread)..skip + share(thread + 1);
            Pool::new(servers, protocol, homes, tokens - connections, depth)
        };
        let cache = load.target.cache.as_ref().map(|cache| {
            let pool = pool(&cache.servers, Protocol::Redis, clients.readers, clients.depth);
            CacheClient::new(pool, cache.expires)
        });
        let options = load.mix.bounded.then_some("-c weir.consistency=bounded");
        let protocol = Protocol::Postgres(&load.target.login, options);
        let surgers = if stage.has_scene { clients.readers } else { 0 };
        let sizes = [
            (clients.readers, clients.depth),
            (clients.writers, clients.depth),
            (surgers, SURGE_DEPTH),
        ];
        let mut lanes = sizes.map(|(connections, depth)| {
            let pool = pool(&load.target.sql, protocol, connections, depth);
            Lane { pool, retries: VecDeque::new(), next_due: stage.start, drawn: 0 }
        });
        for lane in [READS, SURGE] {
            lanes[lane].pool.together = clients.together;
        }
        let router = Router::of(stage, thread);
        if let Some(router) = &router {
            let servers = router.servers();
            let each = (clients.readers / clients.threads).div_ceil(servers.len());
            let homes = servers.iter().copied().cycle().take(each * servers.len());
            let pool = Pool::new(&load.target.sql, protocol, homes, tokens, clients.depth);
            lanes[READS].pool = pool;
            lanes[READS].pool.is_loyal = true;
        }
        let stream = [load.age.as_secs(), load.part.index, thread as u64];
        let seed = stream.iter().fold(load.site.seed, |seed, n| seed.rotate_left(20) ^ n);
        let mut driver = Driver { stage, lanes, cache, router, rng: SmallRng::seed_from_u64(seed) };
        driver.advance(WRITES);
        driver
    }

    /// Runs until every request that was due has been answered or given up.
    pub(crate) fn run(mut self, record: &Mutex<Record>) -> Result<()> {
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
        let (stage, mut buffer) = (self.stage, vec![0; 64 << 10]);
        // Waking for every single reply costs more than all else.
        let least_round = Duration::from_micros(stage.trial.clients.round_us);
        let mut round = Instant::now();
        while !self.is_done(Instant::now()) {
            std::thread::sleep(least_round.saturating_sub(round.elapsed()));
            round = Instant::now();
            match poll.poll(&mut events, Some(TICK)) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            let record = &mut *record.lock();
            for event in events.iter().filter(|event| event.is_readable()) {
                self.receive(event, &mut buffer, record);
            }
            for lane in [WRITES, READS] {
                let now = Instant::now();
                self.resend(lane, now, record);
                self.send_new(lane, now, record);
                self.lanes[lane].pool.flush(poll.registry(), now);
            }
            let now = Instant::now();
            self.send_surge(now, record);
            self.lanes[SURGE].pool.flush(poll.registry(), now);
            if let Some(cache) = &mut self.cache {
                cache.flush(poll.registry(), now);
            }
        }
        let record = &mut *record.lock();
        for Lane { pool, retries, .. } in self.lanes {
            let unanswered = pool.abandon().chain(retries.into_iter().map(|(_, request)| request));
            unanswered.for_each(|request| stage.give_up(&request, record));
        }
        self.cache
            .into_iter()
            .flat_map(CacheClient::abandon)
            .for_each(|request| stage.give_up(&request, record));
        Ok(())
    }

    fn receive(&mut self, event: &mio::event::Event, buffer: &mut [u8], record: &mut Record) {
        let Driver { stage, lanes, cache, .. } = self;
        for (lane, Lane { pool, retries, .. }) in lanes.iter_mut().enumerate() {
            pool.receive(event, buffer, |request, reply, now| {
                match stage.answered(&request, reply, now, record) {
                    Ok(()) => cache.iter_mut().for_each(|cache| cache.store(&request, reply, now)),
                    Err(_) if lane == SURGE => {
                        stage.span(&request, record).shed.record(now - request.due)
                    }
                    Err(code) => retries
                        .push_back((now + RETRY_DELAY, stage.refused(request, &code, record))),
                }
            });
            // A cache is given its replies whole.
            if cache.is_none() {
                pool.take_rows(event, |request, rows| {
                    stage.partly_answered(request, rows, record);
                    request.sent.elapsed() < PATIENCE
                });
            }
        }
        if let Some(cache) = cache {
            cache.receive(event, buffer, |request, found, now| {
                if found.is_none_or(|reply| stage.answered(&request, reply, now, record).is_err()) {
                    lanes[READS].retries.push_back((now, request));
                }
            });
        }
    }

    fn is_done(&self, now: Instant) -> bool {
        let (end, trial) = (self.stage.end(), self.stage.trial);
        let all_drawn = |lane: &Lane| trial.rate.is_none() || lane.next_due >= end;
        let idle = || (0..self.lanes.len()).all(|lane| self.outstanding(lane) == 0);
        let finished =
            || self.lanes[..SURGE].iter().all(all_drawn) && (idle() || now > end + PATIENCE);
        self.stage.is_interrupted() || (now >= end && finished())
    }

    fn outstanding(&self, lane: usize) -> usize {
        let Lane { pool, retries, .. } = &self.lanes[lane];
        let cache = self.cache.as_ref().filter(|_| lane == READS);
        pool.in_flight()
            + pool.orphans.len()
            + retries.len()
            + cache.map_or(0, CacheClient::outstanding)
    }

    fn resend(&mut self, lane: usize, now: Instant, record: &mut Record) {
        let Lane { pool, retries, .. } = &mut self.lanes[lane];
        for request in pool.orphans.drain(..) {
            retries.push_front((now, self.stage.refused(request, "disconnected", record)));
        }
        while let Some((at, request)) = retries.front() {
            if request.due + PATIENCE < now {
                self.stage.give_up(request, record);
            } else if let Some((connection, depth)) = pool.least_busy(None).filter(|_| *at <= now) {
                self.stage.execute(request.operation, connection);
                request.finish(connection, depth, now);
            } else {
                break;
            }
            retries.pop_front();
        }
    }

    fn send_new(&mut self, lane: usize, now: Instant, record: &mut Record) {
        let stage = self.stage;
        self.router.iter_mut().for_each(Router::refresh);
        let mut room = self.lanes[lane].pool.capacity().saturating_sub(self.outstanding(lane));
        while let Some(due) = self.due(lane, now) {
            if due + PATIENCE < now {
                let span = record.at(stage.measured(due), false);
                // Whoever draws for others answers for its share of what is never sent.
                if self.lanes[lane].drawn.is_multiple_of(self.drawn_for(lane)) {
                    span.failed += 1;
                    span.failed_writes += u64::from(lane == WRITES);
                    [&mut span.reads, &mut span.writes][lane].record(PATIENCE);
                }
            } else if room == 0 {
                break;
            } else if let Some(cache) = self.cache.as_mut().filter(|_| lane == READS) {
                cache.get(Request::new(stage.draw_read(due, &mut self.rng), due), now);
                room -= 1;
            } else if let Some(router) = self.router.as_mut().filter(|_| lane == READS) {
                let read = stage.draw_read(due, &mut self.rng);
                if let Destination::Ours(server) = router.route(read, &mut self.rng) {
                    let (request, reads) = (Request::new(read, due), &mut self.lanes[READS]);
                    if let Some((connection, depth)) = reads.pool.preferring(server, now) {
                        stage.execute(read, connection);
                        request.finish(connection, depth, now);
                    } else {
                        reads.retries.push_back((now, request));
                    }
                    room -= 1;
                }
            } else if let Some((connection, depth)) = self.lanes[lane].pool.next() {
                let operation = match lane {
                    READS => Some(stage.draw_read(due, &mut self.rng)),
                    _ => stage.draw_write(due, &mut self.rng),
                };
                if let Some(operation) = operation {
                    stage.execute(operation, connection);
                    Request::new(operation, due).finish(connection, depth, now);
                    room -= 1;
                }
            } else {
                break;
            }
            self.advance(lane);
        }
    }

    fn send_surge(&mut self, now: Instant, record: &mut Record) {
        let (stage, Lane { pool, next_due, .. }) = (self.stage, &mut self.lanes[SURGE]);
        pool.orphans.drain(..).for_each(|request| stage.give_up(&request, record));
        let Some(Surge { rate, cold }) = *stage.surge.lock() else {
            *next_due = now;
            return;
        };
        while *next_due <= now {
            let (due, rng) = (*next_due, &mut self.rng);
            if let Some((connection, depth)) = pool.next() {
                let read =
                    if cold { stage.draw_cold_read(due, rng) } else { stage.draw_read(due, rng) };
                stage.execute(read, connection);
                let mut request = Request::new(read, due);
                request.subject = true;
                request.finish(connection, depth, now);
            } else {
                record.at(stage.measured(due), true).unsent += 1;
            }
            let senders = stage.trial.clients.threads as u64 * stage.load.part.count;
            *next_due += gap(rate / senders as f64, rng);
        }
    }

    /// When the lane's next request was due, if that time has come.
    fn due(&self, lane: usize, now: Instant) -> Option<Instant> {
        let Stage { start, trial, load, .. } = *self.stage;
        let due = match trial.rate {
            Some(_) => self.lanes[lane].next_due,
            // In closed loop each lane waits for the other, which keeps the ratio.
            None => {
                let reads = self.lanes[READS].drawn * load.part.count / self.drawn_for(READS);
                let owed = (reads as f64 / load.mix.reads_per_write) as u64;
                let behind = owed.saturating_sub(self.lanes[WRITES].drawn);
                let slack = trial.clients.depth as u64 * load.part.count;
                (if lane == WRITES { behind > 0 } else { behind <= slack }).then_some(now)?
            }
        };
        (start <= due && due <= now && due < self.stage.end()).then_some(due)
    }

    /// For how many drivers the lane draws. It sends only what is its own.
    fn drawn_for(&self, lane: usize) -> u64 {
        let Stage { trial, load, .. } = self.stage;
        match (lane, load.mix.route) {
            (READS, Some(Route::Front)) => load.part.count * trial.clients.threads as u64,
            (READS, _) => 1,
            _ => load.part.count,
        }
    }

    fn advance(&mut self, lane: usize) {
        let Stage { trial, load, .. } = self.stage;
        self.lanes[lane].drawn += 1;
        if let Some(rate) = trial.rate {
            let rate = if lane == READS { rate } else { rate / load.mix.reads_per_write };
            let drivers = load.part.count * trial.clients.threads as u64;
            let rate = rate * self.drawn_for(lane) as f64 / drivers as f64;
            self.lanes[lane].next_due += gap(rate, &mut self.rng);
        }
    }
}

/// Exponential gaps: requests come as those of many independent users would.
pub(crate) fn gap(per_second: f64, rng: &mut SmallRng) -> Duration {
    Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / per_second)
}
