//! A client's socket and its buffers.
//!
//! Output is held back until the input runs out, so a pipelined batch costs one write. It goes
//! sooner only if there is much of it, or if a finished reply would otherwise wait for a slow one.
//! That of a batch which is still open waits for its Sync, or for a Flush, as far as memory allows.
//!
//! A client may take none of it. So all but a few KiB of what is held for one is counted before it is made. If that is
//! room which others wait for, the client must keep up, or be charged for it as for a statement's rows, or be dropped.

mod delivery;
mod input;
mod room;
#[cfg(test)]
mod tests;
mod watching;

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};
use weir_net::{Socket, Timing, Tls, Trust};
use weir_session::{
    AdmissionQueue, Interrupt, Lease, QUEUED_ROW_BYTES, Session, TransactionStatus,
};
use weir_types::{Budget, Error, Result, SqlState};

pub(crate) use self::delivery::Delivery;
use self::room::{LEAST_RATE, MAX_STALL, Room, write_paced};
pub(crate) use self::watching::UNWATCHED;
use crate::backend::Output;
use crate::ending::EndingSocket;
use crate::frontend::violation;

/// The least room offered to a read from the socket.
const READ_BYTES: usize = 4 << 10;
/// Room for about as many reads as a session starts ahead.
const EARLY_BYTES: usize = 16 << 10;
/// How much output may gather before it is sent.
const FLUSH_BYTES: usize = 64 << 10;
/// The most that a batch may hold back so that it can be run again, and as one part in how many of what statements have.
const MAX_HELD_BYTES: usize = 16 << 20;
const HELD_SHARE: usize = 16;
/// A buffer that has grown past this for one large message is not kept.
const KEPT_BYTES: usize = 4 * FLUSH_BYTES;
/// Output other than rows is counted only once it is made. So much of it may wait for a client with no room.
const UNCOUNTED_OUTPUT_BYTES: usize = 32 << 10;

pub(crate) struct Wire {
    socket: Box<dyn Socket>,
    /// What has arrived and is not yet handled.
    pub input: BytesMut,
    /// The most that `input` has grown to.
    input_bytes: usize,
    /// For both buffers, apart from a frame that has room of its own.
    lease: Lease,
    /// Whether the lease was refused, so that the buffers must be kept small.
    cramped: bool,
    /// The capacity of `output` when that was last asked for.
    counted_output_bytes: usize,
    /// Where output gets room that the lease has none for, once the client has a session.
    replies: Option<AdmissionQueue>,
    room: Room,
    /// Whether it has room for the frame that is arriving.
    admitted: bool,
    pub output: Output,
    /// For as much output as may gather, if that is more than usual.
    held: Option<Lease>,
    /// How many bytes came before `output`.
    sent: usize,
    /// How much of `output` is whole replies, which its client could act on.
    reply_bytes: usize,
    /// When the first of those began to wait for a later one.
    held_since: Option<(Instant, Timing)>,
    /// Set once nothing more can be understood or delivered.
    broken: bool,
}

impl Wire {
    pub(crate) fn new(socket: Box<dyn Socket>, lease: Lease) -> Wire {
        Wire {
            socket,
            input: BytesMut::new(),
            input_bytes: 0,
            lease,
            cramped: false,
            counted_output_bytes: 0,
            replies: None,
            room: Room::default(),
            admitted: false,
            output: Output::default(),
            held: None,
            sent: 0,
            reply_bytes: 0,
            held_since: None,
            broken: false,
        }
    }

    /// From now on it sends the replies of `session`.
    pub(crate) fn attach(&mut self, session: &Session) {
        (self.room.answer, self.replies) =
            (session.answer_room(), Some(session.reply_queue(QUEUED_ROW_BYTES).clone()));
    }

    /// From now on it stops waiting for the client when `interrupt` ends the session.
    pub(crate) fn heed(&mut self, interrupt: Interrupt) {
        let socket = std::mem::replace(&mut self.socket, Box::new(tokio::io::empty()));
        self.socket = Box::new(EndingSocket { socket, interrupt });
    }

    /// Agrees to TLS, and goes on under it.
    pub(crate) async fn encrypt(&mut self, tls: &Tls) -> Result<Trust> {
        // These bytes could be anyone's, and would pass for the first of the encrypted ones.
        if !self.input.is_empty() {
            return Err(violation("received unencrypted data after SSL request"));
        }
        self.output.0.extend_from_slice(b"S");
        self.flush().await?;
        let plain = std::mem::replace(&mut self.socket, Box::new(tokio::io::empty()));
        let (socket, trust) = tls.accept(plain).await.map_err(|_| self.lose())?;
        self.socket = socket;
        Ok(trust)
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.broken
    }

    /// How many bytes have been sent.
    pub(crate) fn sent(&self) -> usize {
        self.sent
    }

    /// How many bytes have been sent or are waiting to be.
    pub(crate) fn written(&self) -> usize {
        self.sent + self.output.0.len()
    }

    fn count_buffers(&mut self) {
        self.counted_output_bytes = self.output.0.capacity();
        let output_bytes = self.counted_output_bytes.saturating_sub(self.held_bytes());
        let bytes = self.input_bytes.min(KEPT_BYTES) + output_bytes;
        // Small buffers always have room, which is no reason to let them grow again.
        let least = if self.cramped { 2 * FLUSH_BYTES } else { 0 };
        self.cramped = self.lease.resize(bytes.max(least)).is_err();
        if self.cramped && bytes < self.lease.used() {
            self.lease.resize(bytes).expect("a lease can shrink");
        }
    }

    /// Ends a reply.
    pub(crate) fn ready(&mut self, status: TransactionStatus) {
        self.output.ready(status);
        self.reply_bytes = self.output.0.len();
    }

    /// Whether the output must be sent before more is added. It grows only while its lease does.
    pub(crate) fn is_full(&mut self) -> bool {
        if self.output.0.capacity() > self.counted_output_bytes {
            self.count_buffers();
        }
        let usual = if self.cramped { READ_BYTES } else { FLUSH_BYTES };
        self.output.0.len() >= usual.max(self.held_bytes())
    }

    fn held_bytes(&self) -> usize {
        self.held.as_ref().map_or(0, Lease::used)
    }

    /// Lets more output gather, unless there is no memory to spare. Half of `budget` is left to other work.
    pub(crate) fn hold_more(&mut self, budget: &Budget) -> bool {
        let most = MAX_HELD_BYTES.min(budget.limit() / HELD_SHARE);
        let wanted = most.min(2 * self.output.0.len());
        let has_room = wanted > self.output.0.len()
            && budget.available() + self.held_bytes() >= budget.limit() / 2 + wanted
            && self.held.get_or_insert_with(|| budget.lease()).resize(wanted).is_ok();
        if has_room {
            // Left to itself, the buffer could grow to twice what is counted.
            let mut output = BytesMut::with_capacity(wanted + FLUSH_BYTES);
            output.extend_from_slice(&self.output.0);
            self.output = Output(output);
        }
        has_room
    }

    /// The output from the place `start` on, or all of it if that has been sent.
    pub(crate) fn output_since(&self, start: usize) -> &[u8] {
        &self.output.0[start.saturating_sub(self.sent)..]
    }

    /// Takes back the output from the place `start` on, which has not been sent.
    pub(crate) fn take_back(&mut self, start: usize) {
        self.output.0.truncate(start - self.sent);
    }

    pub(crate) async fn flush(&mut self) -> Result<()> {
        self.send(self.output.0.len(), false).await
    }

    /// Sends the first `bytes` of the output, which include all its whole replies. If it `is_admitted`, a
    /// [`Delivery`] has made room for whatever the lease has none for.
    async fn send(&mut self, bytes: usize, is_admitted: bool) -> Result<()> {
        self.count_buffers();
        let mut output = &self.output.0[..bytes];
        let at_once = async {
            self.socket.write_all_buf(&mut output).await?;
            self.socket.flush().await
        };
        let at_once = futures::poll!(pin!(at_once));
        let result = match at_once {
            Poll::Ready(result) => result,
            Poll::Pending => {
                let rest = bytes - output.len()..bytes;
                Box::pin(self.send_slowly(rest, is_admitted)).await
            }
        };
        if result.is_err() {
            // Part of a message may have been sent, so nothing more can be.
            self.socket = Box::new(tokio::io::empty());
        }
        (self.sent, self.reply_bytes, self.held_since) = (self.sent + bytes, 0, None);
        let rest = self.output.0.len() - bytes;
        self.output.0.copy_within(bytes.., 0);
        self.output.0.truncate(rest);
        self.held.take_if(|_| rest < FLUSH_BYTES);
        if self.cramped || self.output.0.capacity() > KEPT_BYTES {
            self.output = Output(BytesMut::from(&self.output.0[..]));
        }
        result.map_err(|_| self.lose())
    }

    /// Sends a `part` of the output that the socket had no room for.
    async fn send_slowly(&mut self, part: Range<usize>, is_admitted: bool) -> io::Result<()> {
        let uncounted = self.output.0.len().saturating_sub(self.lease.used() + self.held_bytes());
        let replies =
            self.replies.as_ref().filter(|_| !is_admitted && uncounted > UNCOUNTED_OUTPUT_BYTES);
        let room =
            replies.map(|queue| queue.try_enter(uncounted.min(queue.capacity())).map(Arc::new));
        room.iter().flatten().for_each(|room| self.room.reply = Arc::downgrade(room));
        // With no room to be had, its client must keep up as if it held some that others wanted.
        let patience = MAX_STALL + Duration::from_secs_f64(part.len() as f64 / LEAST_RATE);
        let write = write_paced(&mut self.socket, &self.output.0[part], &mut self.room);
        if let Some(None) = room { timeout(patience, write).await? } else { write.await }
    }

    /// Notes that the finished replies are waiting `now`, and says since when the first has been, if there are any.
    pub(crate) fn hold_replies(
        &mut self,
        now: Instant,
        timing: impl FnOnce() -> Timing,
    ) -> Option<Instant> {
        self.has_replies().then(|| self.held_since.get_or_insert_with(|| (now, timing())).0)
    }

    pub(crate) fn has_replies(&self) -> bool {
        self.reply_bytes > 0
    }

    /// Sends the output that the client could act on. What follows it belongs to a batch that may yet be run again.
    pub(crate) async fn flush_replies(&mut self) -> Result<()> {
        if self.has_replies() { self.send(self.reply_bytes, false).await } else { Ok(()) }
    }

    fn lose(&mut self) -> Error {
        self.broken = true;
        Error::new(SqlState::CONNECTION_FAILURE, "connection to client lost")
    }
}
