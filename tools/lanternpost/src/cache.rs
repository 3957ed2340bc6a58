//! One thread's use of a Redis cache, as a careful application would use it.
//!
//! An entry expires just under [`MAX_STALENESS`] after the query that made it was *sent*, so a cached
//! answer is as fresh as Weir's have to be. While one read fetches a key, others that miss it look
//! again a little later, rather than all ask the database.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use mio::Registry;
use mio::event::Event;

use crate::ledger::MAX_STALENESS;
use crate::pool::Pool;
use crate::request::{Operation, Request};
use crate::site::mix;

/// Redis keeps time in milliseconds, and reads its clock only now and then.
const LIFETIME: Duration = MAX_STALENESS.saturating_sub(Duration::from_millis(20));
const LOOK_AGAIN: Duration = Duration::from_millis(1);

pub(crate) struct CacheClient<'a> {
    pool: Pool<'a, Request>,
    expires: bool,
    /// The keys that the database is being asked for, and since when.
    fetching: HashMap<u64, Instant>,
    /// The reads that are to look again, and when.
    waiting: VecDeque<(Instant, Request)>,
}

impl<'a> CacheClient<'a> {
    pub(crate) fn new(pool: Pool<'a, Request>, expires: bool) -> Self {
        CacheClient { pool, expires, fetching: HashMap::default(), waiting: VecDeque::new() }
    }

    pub(crate) fn get(&mut self, read: Request, now: Instant) {
        let Some(key) = key_of(&read) else { return };
        match self.pool.least_busy(Some(key)) {
            Some((connection, depth)) => {
                connection.command(&[b"GET", &key.to_le_bytes()]);
                read.finish(connection, depth, now);
            }
            None => self.waiting.push_back((now + LOOK_AGAIN, read)),
        }
    }

    /// Keeps the database's reply to `request`, if that is a read.
    pub(crate) fn store(&mut self, request: &Request, reply: &[u8], now: Instant) {
        let Some(key) = key_of(request) else { return };
        self.fetching.remove(&key);
        let Some((connection, depth)) = self.pool.least_busy(Some(key)) else { return };
        let expiry = SystemTime::now() - request.sent.elapsed() + LIFETIME;
        let expiry_ms =
            expiry.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        let (key, mut digits) = (key.to_le_bytes(), itoa::Buffer::new());
        let words: [&[u8]; 5] = [b"SET", &key, reply, b"PXAT", digits.format(expiry_ms).as_bytes()];
        connection.command(&words[..if self.expires { 5 } else { 3 }]);
        Request::new(Operation::Store, now).finish(connection, depth, now);
    }

    /// Calls `looked_up` with each read's cached reply, or with `None` if it is to ask the database.
    pub(crate) fn receive(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        mut looked_up: impl FnMut(Request, Option<&[u8]>, Instant),
    ) {
        self.pool.receive(event, buffer, |request, value, now| {
            let Some(key) = key_of(&request) else { return };
            if !value.is_empty() {
                looked_up(request, Some(value), now);
            } else if self.fetching.get(&key).is_some_and(|&since| now < since + LIFETIME) {
                self.waiting.push_back((now + LOOK_AGAIN, request));
            } else {
                self.fetching.insert(key, now);
                looked_up(request, None, now);
            }
        });
    }

    pub(crate) fn flush(&mut self, registry: &Registry, now: Instant) {
        self.waiting.extend(self.pool.orphans.drain(..).map(|request| (now, request)));
        while let Some((_, read)) = self.waiting.pop_front_if(|(at, _)| *at <= now) {
            self.get(read, now);
        }
        self.pool.flush(registry, now);
    }

    pub(crate) fn outstanding(&self) -> usize {
        self.pool.in_flight() + self.waiting.len()
    }

    /// Closes every connection, and gives back what was unanswered.
    pub(crate) fn abandon(self) -> impl Iterator<Item = Request> {
        self.pool.abandon().chain(self.waiting.into_iter().map(|(_, read)| read))
    }
}

/// A read's key in the cache. Mixing is one to one, and spreads the keys over the servers.
fn key_of(request: &Request) -> Option<u64> {
    let Operation::Read { view, key } = request.operation else { return None };
    Some(mix((view as u64) << 48 | key))
}
