//! A pool of connections that fails over, as a web application's would.
//!
//! A request goes to the least busy connection. When a connection breaks or falls silent, its requests
//! are handed back and it reconnects to the next server.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Registry, Token};

use crate::wire::{Connection, Protocol};

/// A server that owes an answer and says nothing for this long is given up.
pub(crate) const SILENCE: Duration = Duration::from_secs(5);
/// After this long, it is passed over even for its own keys.
const HICCUP: Duration = Duration::from_millis(200);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);

struct Slot<T> {
    server: usize,
    connection: Option<Connection<T>>,
    connect_at: Instant,
}

pub(crate) struct Pool<'a, T> {
    servers: &'a [SocketAddr],
    protocol: Protocol<'a>,
    slots: Vec<Slot<T>>,
    first_token: usize,
    max_depth: usize,
    turn: usize,
    /// How many requests of one round share a connection, and so a packet, before the next is chosen.
    pub together: usize,
    /// The slot that is being given those, and how many it has had.
    filling: Option<(usize, usize)>,
    /// Whether a lost connection goes back to the same server, which has keys of its own.
    pub is_loyal: bool,
    /// How long a server that owes an answer may say nothing.
    pub silence_limit: Duration,
    /// The requests of connections that were lost, for the owner to take.
    pub orphans: Vec<T>,
}

impl<'a, T> Pool<'a, T> {
    /// A pool with a connection for each of `homes`, which count round and round `servers`.
    pub(crate) fn new(
        servers: &'a [SocketAddr],
        protocol: Protocol<'a>,
        homes: impl Iterator<Item = usize>,
        first_token: usize,
        max_depth: usize,
    ) -> Self {
        let slot = |server| Slot { server, connection: None, connect_at: Instant::now() };
        Pool {
            servers,
            protocol,
            slots: homes.map(slot).collect(),
            first_token,
            max_depth,
            turn: 0,
            together: 1,
            filling: None,
            is_loyal: protocol == Protocol::Redis,
            silence_limit: SILENCE,
            orphans: vec![],
        }
    }

    /// The least busy connection and its depth, unless all are full or down. With a `key`, only those
    /// to the server that holds it are considered, and none counts as full.
    pub(crate) fn least_busy(&mut self, key: Option<u64>) -> Option<(&mut Connection<T>, usize)> {
        let server = key.map(|key| key as usize % self.servers.len());
        let (mut best, mut best_depth) = (None, key.map_or(self.max_depth, |_| usize::MAX));
        // Ties go to each in turn, or a light load would all go to the first server.
        for index in (self.turn..self.slots.len()).chain(0..self.turn) {
            let Some(open) = &self.slots[index].connection else { continue };
            if let Some(depth) = open.depth().filter(|&depth| depth < best_depth)
                && server.is_none_or(|server| server == open.server)
            {
                (best, best_depth) = (Some(index), depth);
                if depth == 0 {
                    break;
                }
            }
        }
        self.turn = best? + 1;
        Some((self.slots[best?].connection.as_mut()?, best_depth))
    }

    /// The connection for the next request: that of the last one, until it has had its share of the round.
    pub(crate) fn next(&mut self) -> Option<(&mut Connection<T>, usize)> {
        let depth_of = |pool: &Self, index: usize| pool.slots[index].connection.as_ref()?.depth();
        let has_room = |index| depth_of(self, index).is_some_and(|depth| depth < self.max_depth);
        let (index, had) = match self.filling {
            Some((index, had)) if had < self.together && has_room(index) => (index, had),
            _ => self.least_busy(None).map(drop).map(|()| (self.turn - 1, 0))?,
        };
        self.filling = Some((index, had + 1));
        let depth = depth_of(self, index)?;
        Some((self.slots[index].connection.as_mut()?, depth))
    }

    /// Like `least_busy`, but to `server` if it is answering, however busy: any other would only
    /// forward the request there.
    pub(crate) fn preferring(
        &mut self,
        server: Option<usize>,
        now: Instant,
    ) -> Option<(&mut Connection<T>, usize)> {
        let open = self.slots.iter().enumerate().filter_map(|(index, slot)| {
            let connection = slot.connection.as_ref().filter(|open| Some(open.server) == server)?;
            let is_answering = connection.silent_since().is_none_or(|since| now < since + HICCUP);
            Some((connection.depth().filter(|_| is_answering)?, index))
        });
        match open.min() {
            Some((depth, index)) => Some((self.slots[index].connection.as_mut()?, depth)),
            None => self.least_busy(None),
        }
    }

    pub(crate) fn in_flight(&self) -> usize {
        self.slots.iter().filter_map(|slot| slot.connection.as_ref()?.depth()).sum()
    }

    /// Whether every connection is open, and can take requests.
    pub(crate) fn is_ready(&self) -> bool {
        self.slots.iter().all(|slot| slot.connection.as_ref().and_then(Connection::depth).is_some())
    }

    pub(crate) fn capacity(&self) -> usize {
        self.slots.len() * self.max_depth
    }

    /// Sends what is queued, and replaces the connections that are of no use.
    pub(crate) fn flush(&mut self, registry: &Registry, now: Instant) {
        self.filling = None;
        for index in 0..self.slots.len() {
            let (slot, limit) = (&mut self.slots[index], self.silence_limit);
            let outcome = match &mut slot.connection {
                Some(open) if open.silent_since().is_some_and(|since| since + limit < now) => {
                    Err(io::ErrorKind::TimedOut.into())
                }
                Some(open) => open.flush(),
                None if now < slot.connect_at => Ok(()),
                None => {
                    let (server, token) =
                        (slot.server % self.servers.len(), self.first_token + index);
                    Connection::open(self.servers, server, self.protocol, registry, Token(token))
                        .map(|connection| slot.connection = Some(connection))
                }
            };
            if outcome.is_err() {
                self.fail_over(index);
            }
        }
    }

    /// Takes in the replies on the connection that `event` is for, if that is one of this pool's.
    pub(crate) fn receive(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        answered: impl FnMut(T, &[u8], Instant),
    ) {
        if let Some((index, open)) = self.connection_of(event)
            && (open.receive(buffer, answered).is_err() || event.is_read_closed())
        {
            self.fail_over(index);
        }
    }

    /// Hands over the rows so far of a large reply on the connection that `event` is for. If `take` says that the rest
    /// is not wanted, the connection is closed.
    pub(crate) fn take_rows(&mut self, event: &Event, take: impl FnOnce(&mut T, &[u8]) -> bool) {
        if let Some((index, open)) = self.connection_of(event)
            && open.take_rows(take) == Some(false)
        {
            self.fail_over(index);
        }
    }

    /// The connection that `event` is for, and its slot, if that is one of this pool's.
    fn connection_of(&mut self, event: &Event) -> Option<(usize, &mut Connection<T>)> {
        let index = event.token().0.wrapping_sub(self.first_token);
        Some((index, self.slots.get_mut(index)?.connection.as_mut()?))
    }

    fn fail_over(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        self.orphans.extend(slot.connection.take().into_iter().flat_map(Connection::abandon));
        // Any other server, so that a dead one's clients do not all land on its neighbour.
        if !self.is_loyal {
            slot.server += rand::random_range(1..self.servers.len().max(2));
        }
        slot.connect_at = Instant::now() + RECONNECT_DELAY;
    }

    /// Closes every connection, and gives back what was unanswered.
    pub(crate) fn abandon(self) -> impl Iterator<Item = T> {
        let connections = self.slots.into_iter().filter_map(|slot| slot.connection);
        connections.flat_map(Connection::abandon).chain(self.orphans)
    }
}

#[test]
fn the_requests_of_a_round_share_connections_as_far_as_those_have_room() {
    use std::io::Write;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (servers, mut poll) = ([listener.local_addr().unwrap()], mio::Poll::new().unwrap());
    let mut pool = Pool::<()>::new(&servers, Protocol::Redis, 0..2, 0, 4);
    pool.together = 3;
    pool.flush(poll.registry(), Instant::now());
    let mut accepted = [0; 2].map(|_| listener.accept().unwrap().0);
    accepted.iter_mut().for_each(|socket| socket.write_all(b"+PONG\r\n").unwrap());
    let mut events = mio::Events::with_capacity(2);
    while !pool.is_ready() {
        poll.poll(&mut events, None).unwrap();
        events.iter().for_each(|event| pool.receive(event, &mut [0; 64], |_, _, _| {}));
    }
    let send = || pool.next().map(|(open, depth)| (open.finish((), Instant::now()), depth).1);
    assert_eq!(Vec::from_iter(std::iter::from_fn(send)), [0, 1, 2, 0, 1, 2, 3, 3]);
}
