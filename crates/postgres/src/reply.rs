//! The reply to one statement, while it is being written.
//!
//! One that is longer than the output may grow leaves it in parts. Those go to the client, unless its batch is
//! being [run again](crate::rerun). Either way a digest of the whole remains.

use weir_session::Lease;
use weir_types::Result;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::connection::Connection;
use crate::implicit::TRANSCRIPT_SHARE;
use crate::wire::Wire;

/// Replacements take memory in pieces of this size, and the first is free.
const PIECE_BYTES: usize = 256 << 10;

/// Tells whether two replies are the same.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Digest {
    pub length: usize,
    hash: u128,
}

pub(crate) struct Reply {
    /// Where it starts, among all the bytes of the connection.
    pub start: usize,
    /// The hash and the length of the parts that have left the output.
    passed: Option<Box<(Xxh3, usize)>>,
    pub destination: Destination,
    /// Whether it was given up before any of it was sent, since its batch could not [catch up](crate::lag).
    pub is_outdated: bool,
}

pub(crate) enum Destination {
    Client,
    /// The client has had some of the first run's reply, so only the digest is of use.
    Nowhere,
    Replacements(Box<Replacements>),
}

/// The bytes that may take the place of unsent ones.
pub(crate) struct Replacements {
    pub bytes: Vec<u8>,
    pub lease: Lease,
}

impl Replacements {
    /// Says whether there was room.
    fn add(&mut self, part: &[u8]) -> bool {
        let length = self.bytes.len() + part.len();
        // They are copied once more, into the output.
        let needed = 2 * (length - length % PIECE_BYTES);
        let has_room = needed <= self.lease.used()
            || needed <= self.lease.limit() / TRANSCRIPT_SHARE && self.lease.resize(needed).is_ok();
        if has_room {
            self.bytes.extend_from_slice(part);
        }
        has_room
    }
}

impl Reply {
    /// One for the client that starts here.
    pub(crate) fn new(wire: &Wire) -> Reply {
        Reply {
            start: wire.written(),
            passed: None,
            destination: Destination::Client,
            is_outdated: false,
        }
    }

    /// That of all of it, once its last part is in the output.
    pub(crate) fn digest(&mut self, wire: &Wire) -> Digest {
        let last = wire.output_since(self.start);
        let Some(mut passed) = self.passed.take() else {
            return Digest { length: last.len(), hash: xxh3_128(last) };
        };
        passed.0.update(last);
        Digest { length: passed.1 + last.len(), hash: passed.0.digest128() }
    }

    /// Notes that the part which is in the output is about to leave it.
    fn pass(&mut self, wire: &Wire) {
        let ((hash, length), part) =
            (&mut **self.passed.get_or_insert_default(), wire.output_since(self.start));
        hash.update(part);
        *length += part.len();
    }
}

impl Connection {
    /// Deals with an output that is full in the middle of `reply`, unless it says that all of that must be sent.
    pub(crate) async fn must_send(&mut self, reply: &mut Reply) -> Result<bool> {
        if !matches!(reply.destination, Destination::Client) {
            reply.pass(&self.wire);
            return self.divert(reply).map(|()| false);
        }
        // One that has been sent in part can no longer be replaced.
        if reply.start >= self.wire.sent() && self.holds_back() {
            return Ok(false);
        }
        if self.session.in_batch() {
            if reply.start >= self.wire.sent() {
                self.catch_up_to_send().await.inspect_err(|_| reply.is_outdated = true)?;
            }
            reply.pass(&self.wire);
        }
        Ok(true)
    }

    /// Takes out of the output what it has of a `reply` that is not for the client.
    pub(crate) fn divert(&mut self, reply: &mut Reply) -> Result<()> {
        let has_room = match &mut reply.destination {
            Destination::Replacements(kept) => kept.add(self.wire.output_since(reply.start)),
            Destination::Client | Destination::Nowhere => true,
        };
        self.wire.take_back(reply.start);
        if has_room { Ok(()) } else { Err(self.transcript.give_up("whose results have grown")) }
    }
}
