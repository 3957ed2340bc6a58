//! A client's socket and its buffers.
//!
//! Output is held back until the input runs out, so a pipelined batch costs one write. It goes
//! sooner only if there is much of it, or if a finished reply would otherwise wait for a slow one.
//! That of a batch which is still open waits for its Sync, or for a Flush, as far as memory allows.
//!
//! A client may take none of it. So all but a few KiB of what is held for one is counted before it is made. If that is
//! room which others wait for, the client must keep up, or be charged for it as for a statement's rows, or be dropped.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures::future::maybe_done;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};
use weir_net::{Socket, Tls, Trust};
use weir_plan::OutputColumn;
use weir_session::{
    Admission, AdmissionQueue, AnswerRoom, Interrupt, Lease, QUEUED_ROW_BYTES, Rows, Session,
    TransactionStatus, UNCOUNTED_REPLY_BYTES,
};
use weir_types::{Budget, Error, Result, SqlState};

use crate::backend::Output;
use crate::ending::EndingSocket;
use crate::frontend::{announced_length, frame_length, split_copy_data, violation};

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
/// A longer frame waits in the socket until the worker has room for it.
const UNCOUNTED_FRAME_BYTES: usize = 64 << 10;
/// A frame is in memory as it came, as values, and in whatever is made of those.
const FRAME_COPIES: usize = 3;
/// So much of it must have come before it may ask for room, which a header alone would get too cheaply.
const EARNEST_BYTES: usize = 16 << 10;
/// A client that holds room which others are waiting for must keep up this rate, in bytes a second, and
/// may fall behind it by this long.
const LEAST_RATE: f64 = (1 << 20) as f64;
const MAX_STALL: Duration = Duration::from_secs(3);
/// How often that is looked at. No one wait counts for more, since it may be this worker that was slow.
const STALL_CHECK: Duration = Duration::from_millis(250);
/// How long a statement runs before its socket is watched, in case the client has left.
pub(crate) const UNWATCHED: Duration = Duration::from_secs(1);
/// How long a client may take over a result before it is charged for what is held for it.
const SLOW_READER: Duration = Duration::from_secs(2);
/// If there is no room for that, less than this is no reason to drop a client until others want its room.
const SLOW_READER_BYTES: usize = 1 << 20;
/// Output other than rows is counted only once it is made. So much of it may wait for a client with no room.
const UNCOUNTED_OUTPUT_BYTES: usize = 32 << 10;

const _: () = assert!(SLOW_READER.as_millis() < MAX_STALL.as_millis(), "charging comes first");

/// The sending of one result, which its client may be slow to take.
#[derive(Default)]
pub(crate) struct Delivery {
    /// When to look next at what is held for it.
    due: Option<Instant>,
    lease: Option<Lease>,
    /// For a large row, from before it is encoded until it has been sent.
    row: Option<Lease>,
    /// Likewise, for one that has taken its turn for room instead.
    room: Option<Arc<Admission>>,
    /// Whether the rows hold that themselves, as those of a write that has committed do.
    is_secured: bool,
    /// Whether a large row waits for its lease, as a backup's does. Other results are sooner asked for again.
    pub(crate) is_patient: bool,
}

impl Delivery {
    pub(crate) fn of(rows: &Rows, budget: &Budget) -> Delivery {
        // They had that room a moment ago. If it is gone, others cannot build such results either.
        let bytes = rows.listed_bytes();
        let lease = (bytes > UNCOUNTED_REPLY_BYTES).then(|| budget.charge(bytes).ok()).flatten();
        Delivery { is_secured: rows.is_secured(), lease, ..Delivery::default() }
    }

    /// Makes room to encode a row. Gives about the fuel that encoding it will take.
    pub(crate) async fn admit(
        &mut self,
        row: &[weir_types::Value],
        columns: &[OutputColumn],
        session: &mut Session,
    ) -> Result<u64> {
        let bytes = weir_session::encoded_bytes(row, columns)?;
        self.leave_room();
        if bytes > QUEUED_ROW_BYTES && !self.is_secured {
            self.row = Some(match self.is_patient {
                true => Box::pin(session.charge_in_turn(bytes)).await?,
                false => session.budget().charge(bytes)?,
            });
        } else if bytes > UNCOUNTED_REPLY_BYTES && !self.is_secured {
            self.room = session.reply_queue(bytes).try_enter(bytes).map(Arc::new);
            // A turn for each row would hold its client to the pace of the slowest. So that is the last resort.
            let budget = session.budget();
            if self.room.is_none() && budget.available() >= budget.limit() / 2 + bytes {
                self.row = budget.charge(bytes).ok();
            }
            if self.room.is_none() && self.row.is_none() {
                self.room = Some(Arc::new(Box::pin(session.await_reply_room(bytes)).await?));
            }
        }
        Ok(row.iter().zip(columns).map(|(value, column)| value.printing_fuel(&column.ty)).sum())
    }

    /// To be called before any wait for more rows. The last has been sent, or is counted with the buffer.
    pub(crate) fn leave_room(&mut self) {
        (self.room, self.row) = (None, None);
    }
}

/// What a client has been let in for, and others may be waiting for.
#[derive(Default)]
struct Room {
    /// For a large frame, while it arrives and is handled.
    frame: Option<Admission>,
    /// For the syntax trees of a long text, while its session keeps them.
    trees: Weak<Admission>,
    /// For the cached answer that it is being sent, or is about to be.
    answer: AnswerRoom,
    /// For output that `Wire::lease` has no room for.
    reply: Weak<Admission>,
    /// How far the client is behind the least rate.
    lag: Duration,
}

impl Room {
    /// Whether any that it holds passes `test`.
    fn any(&self, test: impl Fn(&Admission) -> bool) -> bool {
        let shared = [self.trees.upgrade(), self.answer.get(), self.reply.upgrade()];
        self.frame.iter().chain(shared.iter().flatten().map(Arc::as_ref)).any(test)
    }

    /// Awaits a `transfer` of some bytes, unless the client is too slow for what others are waiting for.
    async fn pace(
        &mut self,
        transfer: impl Future<Output = io::Result<usize>>,
    ) -> Option<io::Result<usize>> {
        let mut transfer = pin!(transfer);
        loop {
            let began = Instant::now();
            let result = if self.lag < MAX_STALL || !self.any(Admission::is_wanted) {
                timeout(STALL_CHECK, &mut transfer).await
            } else if let Poll::Ready(result) = futures::poll!(&mut transfer) {
                // What takes no wait keeps nobody waiting. A client that was slow to send is still answered.
                Ok(result)
            } else {
                return None;
            };
            let bytes = if let Ok(Ok(bytes)) = result { bytes } else { 0 };
            let earned = Duration::from_secs_f64(bytes as f64 / LEAST_RATE);
            // A client that holds no room may be as slow as it likes.
            let lag = match self.any(|_| true) {
                true => self.lag + began.elapsed().min(STALL_CHECK),
                false => Duration::ZERO,
            };
            self.lag = lag.saturating_sub(earned).min(MAX_STALL);
            if let Ok(result) = result {
                return Some(result);
            }
        }
    }
}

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

    /// Takes the next frame, if it has arrived.
    pub(crate) fn take_frame(&mut self) -> Result<Option<BytesMut>> {
        let length = frame_length(&self.input).inspect_err(|_| self.broken = true)?;
        self.admitted &= length.is_none();
        Ok(match length {
            Some(length) => Some(self.input.split_to(length)),
            // It is split as soon as it would otherwise ask for room.
            None if self.input.len() >= EARNEST_BYTES => split_copy_data(&mut self.input),
            None => None,
        })
    }

    /// Drops whole frames that have been handled where they lay.
    pub(crate) fn consume(&mut self, bytes: usize) {
        self.admitted = false;
        self.input.advance(bytes);
    }

    /// The length of the frame that is arriving, if that is a large one.
    pub(crate) fn large_frame(&self) -> Option<usize> {
        self.frame_over(UNCOUNTED_FRAME_BYTES)
    }

    /// The length of the frame that is arriving, if that is more than `bytes`.
    fn frame_over(&self, bytes: usize) -> Option<usize> {
        let length = announced_length(&self.input).ok()??;
        (length > bytes.max(self.input.len())).then_some(length)
    }

    /// Waits until there is room for the frame that is arriving. If there is none, skips the frame.
    pub(crate) async fn admit(&mut self, admission_queue: &AdmissionQueue) -> Result<()> {
        if self.admitted {
            return Ok(());
        }
        self.leave_room();
        // With no room for buffers, thousands of shorter frames would add up too.
        let frame = if self.cramped { self.frame_over(EARNEST_BYTES) } else { self.large_frame() };
        let Some(length) = frame.filter(|_| self.input.len() >= EARNEST_BYTES) else {
            return Ok(());
        };
        let missing = length - self.input.len();
        match Box::pin(admission_queue.enter(length * FRAME_COPIES)).await {
            Ok(admission) => {
                (self.room.frame, self.room.lag) = (Some(admission), Duration::ZERO);
                self.admitted = true;
                self.input.reserve(missing + READ_BYTES);
                Ok(())
            }
            Err(refusal) => Err(self.skip_frame(refusal).await),
        }
    }

    /// Gives up the room of a frame that has been handled.
    pub(crate) fn leave_room(&mut self) {
        self.room.frame.take_if(|_| !self.admitted);
    }

    /// Notes the room that the client's session has just taken to parse a text, if any.
    pub(crate) fn note_trees(&mut self, trees: Weak<Admission>) {
        (self.room.trees, self.room.lag) = (trees, Duration::ZERO);
    }

    /// Drops the large frame that is arriving, and gives the error to answer it with.
    async fn skip_frame(&mut self, refusal: Error) -> Error {
        let missing = self.frame_over(0).expect("one is arriving") - self.input.len();
        (self.input, self.input_bytes) = (BytesMut::new(), 0);
        (self.room.frame, self.admitted) = (None, false);
        let mut rest = (&mut self.socket).take(missing as u64);
        let skipped = tokio::io::copy(&mut rest, &mut tokio::io::sink()).await;
        if skipped.is_ok_and(|n| n == missing as u64) { refusal } else { self.lose() }
    }

    /// Waits for more input.
    pub(crate) async fn receive(&mut self) -> Result<()> {
        if (self.cramped || self.input_bytes > KEPT_BYTES) && self.input.is_empty() {
            (self.input, self.input_bytes) = (BytesMut::new(), 0);
        }
        self.input.reserve(READ_BYTES);
        self.input_bytes = self.input_bytes.max(self.input.capacity());
        self.count_buffers();
        let read = self.socket.read_buf(&mut self.input);
        let read = match self.admitted {
            true => Box::pin(self.room.pace(read)).await,
            false => Some(read.await),
        };
        match read {
            Some(Ok(1..)) => Ok(()),
            Some(Ok(0) | Err(_)) => Err(self.lose()),
            None => {
                let message =
                    "a large message came too slowly, while others were waiting for its room";
                Err(Box::pin(self.skip_frame(Error::new(SqlState::CANNOT_CONNECT_NOW, message)))
                    .await)
            }
        }
    }

    /// Waits for more input while earlier input is being handled. It waits for ever if enough is at
    /// hand or the client has closed, which [`receive`](Self::receive) finds out in its turn.
    pub(crate) async fn receive_early(&mut self) {
        if !self.cramped && self.input.len() < EARLY_BYTES {
            self.input.reserve(EARLY_BYTES);
            self.input_bytes = self.input_bytes.max(self.input.capacity());
            self.count_buffers();
            if let Ok(1..) = self.socket.read_buf(&mut self.input).await {
                return;
            }
        }
        std::future::pending().await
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
        (self.sent, self.reply_bytes) = (self.sent + bytes, 0);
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

    /// Like [`flush`](Self::flush), for a part of `rows`. A client that is slow to take them is charged
    /// for what it keeps in memory, and loses its connection if there is no room for that.
    pub(crate) async fn flush_part(
        &mut self,
        rows: &mut Rows,
        delivery: &mut Delivery,
        budget: &Budget,
    ) -> Result<()> {
        let (buffered, _row) = (self.output.0.len(), delivery.row.take());
        let mut room = delivery.room.take();
        // A row that has not had a turn is counted with the buffer, or has a lease already.
        let unheld = buffered.saturating_sub(self.held_bytes());
        let counted = if room.is_some() { unheld } else { 0 };
        self.room.reply = room.as_ref().map_or_else(Weak::new, Arc::downgrade);
        let refusal = {
            let mut flush = pin!(self.send(buffered, true));
            loop {
                let due = *delivery.due.get_or_insert_with(|| Instant::now() + SLOW_READER);
                if let Ok(result) = timeout_at(due, &mut flush).await {
                    // The next row may need the room that this one was charged for.
                    if let Some(lease) = delivery.lease.as_mut().filter(|_| counted > 0) {
                        let kept = lease.used().min(rows.uncounted_bytes());
                        lease.resize(kept).expect("a lease can shrink");
                    }
                    return result;
                }
                let bytes = counted + rows.uncounted_bytes();
                match delivery.lease.get_or_insert_with(|| budget.lease()).resize(bytes) {
                    Ok(()) => {
                        drop(room.take());
                        rows.leave_room();
                    }
                    Err(refusal) if bytes > SLOW_READER_BYTES => break refusal,
                    Err(_) => {}
                }
                delivery.due = None;
            }
        };
        // Part of a message may have been sent, so nothing more can be.
        (self.socket, self.output) = (Box::new(tokio::io::empty()), Output::default());
        self.broken = true;
        Err(refusal)
    }

    /// Like [`meanwhile`](Self::meanwhile), for a statement that is cancelled if it runs for long and
    /// its client leaves. Also says whether more input has arrived.
    pub(crate) async fn watching<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
        interrupt: &Interrupt,
    ) -> (Result<T>, bool) {
        self.watching_within(work, interrupt, KEPT_BYTES).await
    }

    /// Likewise, but stops watching once it holds `most_input` bytes of input.
    pub(crate) async fn watching_within<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
        interrupt: &Interrupt,
        most_input: usize,
    ) -> (Result<T>, bool) {
        let (mut work, known) = (pin!(maybe_done(work)), self.input.len());
        if futures::poll!(&mut work).is_pending() {
            let unwatched = Instant::now() + UNWATCHED;
            // The work goes on while a slow client is written to, since others may depend on it.
            let flushed = {
                let mut flush = pin!(self.flush_replies());
                tokio::select! {
                    biased;
                    flushed = &mut flush => flushed,
                    () = &mut work => flush.await,
                }
            };
            if timeout_at(unwatched, &mut work).await.is_err() {
                let has_left = flushed.is_err()
                    || tokio::select! {
                        biased;
                        () = &mut work => false,
                        () = self.departure(most_input) => true,
                    };
                if has_left {
                    interrupt.cancel();
                }
                // A write that has gone to the log must be seen through, so the work is never just dropped.
                work.as_mut().await;
            }
        }
        (work.take_output().expect("it has ended"), self.input.len() > known)
    }

    /// Waits until the client has left, which can be seen only by reading all that it sent before.
    async fn departure(&mut self, most_input: usize) {
        while !self.broken {
            if self.input.len()
                >= if self.cramped { most_input.min(EARLY_BYTES) } else { most_input }
            {
                return std::future::pending().await;
            }
            self.input.reserve(READ_BYTES);
            self.input_bytes = self.input_bytes.max(self.input.capacity());
            self.count_buffers();
            if !matches!(self.socket.read_buf(&mut self.input).await, Ok(1..)) {
                self.lose();
            }
        }
    }

    /// Sends the output that the client could act on. What follows it belongs to a batch that may yet be run again.
    pub(crate) async fn flush_replies(&mut self) -> Result<()> {
        if self.reply_bytes > 0 { self.send(self.reply_bytes, false).await } else { Ok(()) }
    }

    /// Awaits `work`, first sending the finished replies if it turns out not to be instant.
    pub(crate) async fn meanwhile<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut work = pin!(work);
        if self.reply_bytes > 0 {
            if let Poll::Ready(result) = futures::poll!(&mut work) {
                return result;
            }
            // The work goes on while a slow client is written to, since others may depend on it.
            let (result, flushed) = futures::join!(work, self.flush_replies());
            return flushed.and(result);
        }
        work.await
    }

    fn lose(&mut self) -> Error {
        self.broken = true;
        Error::new(SqlState::CONNECTION_FAILURE, "connection to client lost")
    }
}

/// Writes to a client that may hold `room` until it has taken its reply.
async fn write_paced(
    socket: &mut Box<dyn Socket>,
    mut output: &[u8],
    room: &mut Room,
) -> io::Result<()> {
    while !output.is_empty() {
        match room.pace(socket.write(output)).await.ok_or(io::ErrorKind::TimedOut)?? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            bytes => output = &output[bytes..],
        }
    }
    let flush = async { socket.flush().await.map(|()| 0) };
    room.pace(flush).await.ok_or(io::ErrorKind::TimedOut)?.map(drop)
}

/// Others may be waiting in line behind it.
#[tokio::test(start_paused = true)]
async fn work_goes_on_while_its_client_does_not_read() {
    let (socket, _deaf) = tokio::io::duplex(4);
    let mut wire = Wire::new(Box::new(socket), Budget::new(1 << 20).lease());
    wire.output.0.extend_from_slice(b"a reply");
    wire.reply_bytes = wire.output.0.len();
    let mut has_ended = false;
    let work = async {
        tokio::time::sleep(3 * UNWATCHED).await;
        has_ended = true;
        Ok(())
    };
    assert!(timeout(10 * UNWATCHED, wire.watching(work, &Interrupt::default())).await.is_err());
    assert!(has_ended);
}

#[tokio::test]
async fn work_may_end_while_replies_to_a_lost_client_are_being_sent() {
    let (socket, client) = tokio::io::duplex(64);
    drop(client);
    let mut wire = Wire::new(Box::new(socket), Budget::new(1 << 20).lease());
    wire.output.0.extend_from_slice(b"a reply");
    wire.reply_bytes = wire.output.0.len();
    let work = async {
        tokio::task::yield_now().await;
        Ok(7)
    };
    assert_eq!(wire.watching(work, &Interrupt::default()).await, (Ok(7), false));
    assert!(wire.is_broken());
}

#[tokio::test]
async fn buffers_stay_small_until_there_is_room_for_whole_ones() {
    let (budget, (socket, _client)) = (Budget::new(4 * FLUSH_BYTES), tokio::io::duplex(1 << 20));
    let mut wire = Wire::new(Box::new(socket), budget.lease());
    let mut gathered = async || {
        while !wire.is_full() {
            wire.output.0.extend_from_slice(&[0; 64]);
        }
        let bytes = wire.output.0.len();
        wire.flush().await.unwrap();
        bytes
    };
    let others = budget.charge(budget.limit()).unwrap();
    assert!(gathered().await < FLUSH_BYTES / 4);
    assert_eq!([gathered().await, gathered().await], [READ_BYTES; 2]);
    drop(others);
    gathered().await;
    assert_eq!(gathered().await, FLUSH_BYTES);
    assert!(budget.leased() >= FLUSH_BYTES);
}

/// It may be the reply to a batch that has committed.
#[tokio::test(start_paused = true)]
async fn output_that_finds_no_room_is_sent_to_a_client_that_keeps_up() {
    const BYTES: usize = 256 << 10;
    let queue = AdmissionQueue::new(&weir_types::Memory::new(16 * BYTES), BYTES, BYTES);
    let is_sent_after = async |pause: Duration| {
        let (socket, mut client) = tokio::io::duplex(READ_BYTES);
        let mut wire = Wire::new(Box::new(socket), Budget::new(0).lease());
        wire.replies = Some(queue.clone());
        wire.output.0.resize(BYTES, 0);
        let read = async {
            tokio::time::sleep(pause).await;
            client.read_exact(&mut vec![0; BYTES]).await
        };
        let (sent, read) = futures::join!(wire.flush(), read);
        sent.is_ok() && read.is_ok()
    };
    let others = queue.try_enter(BYTES).unwrap();
    assert!(is_sent_after(SLOW_READER).await);
    assert!(!is_sent_after(2 * MAX_STALL).await);
    drop(others);
    assert!(is_sent_after(SLOW_READER).await);
    assert!(queue.try_enter(BYTES).is_some(), "the room has been given back");
}
