//! One client's connection: the loop over its messages.
//!
//! Messages are handled one at a time and answered in order. An error aborts the transaction; if
//! it came from the extended protocol, everything up to the next Sync is then dropped.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pgwire::messages::startup::{BackendKeyData, ParameterStatus, SecretKey};
use weir_session::{Outcome, Registration, Session, Worker, pace};
use weir_types::{CACHE_LINE, Error, Lease, Result, SqlState, blocking, panics, prefetch};

use crate::ending::{is_termination, terminated};
use crate::extended::{Header, Unconfirmed};
use crate::frontend::{Message, violation};
use crate::hit::{Hit, Miss};
use crate::implicit::Transcript;
use crate::startup::{self, Arrival, Purpose};
use crate::task_pool::Crowd;
use crate::tentative::Tentative;
use crate::wire::Wire;

/// About what an idle connection takes: its task, its session, and small buffers.
const CONNECTION_BYTES: usize = 12 << 10;
/// How many lines of memory are loaded ahead, of each thing that a connection points to.
const PREFETCHED_LINES: usize = 3;

pub(crate) struct Connection {
    pub wire: Wire,
    pub session: Session,
    pub tentative: Option<Box<Tentative>>,
    pub unconfirmed: Option<Unconfirmed>,
    pub transcript: Transcript,
    /// The results of the next Executes, whose writes are done already.
    pub written_ahead: VecDeque<Result<Outcome>>,
    /// Whether messages are being dropped until a Sync.
    skipping: bool,
    /// Whether the session is to end, now that its last batch has been answered.
    is_ending: bool,
    /// Whether no message has been taken since it last said that it was ready.
    is_ready: bool,
    /// Whether `pg_stat_activity` shows it as idle.
    pub is_idle: bool,
    /// How many reads were ahead when the input was last searched for more.
    pub last_ahead: usize,
    /// The address of the statement that it read by last, which is likely to be in the processor's cache.
    pub last_read: usize,
    crowd: Arc<Crowd>,
}

fn no_room() -> Error {
    Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients already")
        .with_detail("Connections and prepared statements have taken their share of this worker.")
        .with_hint("Use fewer connections, or raise --memory.")
}

/// Whether the code in a source `file` changes nothing that sessions share, and is never called in the middle of such a change.
fn is_sessions_own(file: &str) -> bool {
    let is_in = |folder| file.starts_with(folder);
    ["crates/postgres/", "crates/session/", "crates/sql/"].into_iter().any(is_in)
        && !is_in("crates/session/src/listen/")
        || panics::is_executors(file)
}

impl Connection {
    /// Talks to a client until it leaves.
    pub(crate) async fn serve(wire: Wire, worker: Worker, arrival: Arrival, crowd: Arc<Crowd>) {
        let mut connection = Connection {
            wire,
            session: Session::new(worker.clone()),
            tentative: None,
            unconfirmed: None,
            transcript: Transcript::default(),
            written_ahead: VecDeque::new(),
            skipping: false,
            is_ending: false,
            is_ready: false,
            is_idle: true,
            last_ahead: 0,
            last_read: 0,
            crowd,
        };
        connection.wire.attach(&connection.session);
        // A worker that stops waits for the registration to end, so that outlasts the last message.
        let mut registration = None;
        let outcome = match Box::pin(connection.open(&worker, arrival)).await {
            Ok(Some(opened)) => {
                registration.replace(opened);
                let conversation = pin!(connection.converse());
                // After a panic, the output may have half a message, or replies that were to be taken back.
                let Some(outcome) = panics::contain_task(is_sessions_own, conversation).await
                else {
                    return;
                };
                outcome
            }
            other => other.map(drop),
        };
        if let Err(error) = outcome {
            let is_ended = is_termination(&error, connection.session.interrupt());
            connection.wire.output.fatal(&if is_ended { terminated() } else { error });
        }
        // Its locks go first, so that whoever learns of its end finds them free.
        drop(connection.session);
        // If the client has gone there is nobody left to tell.
        let _ = connection.wire.flush().await;
    }

    /// Lets the client log in, unless it has only come to cancel a statement. Gives what its session must hold.
    async fn open(
        &mut self,
        worker: &Worker,
        arrival: Arrival,
    ) -> Result<Option<(Registration, Lease)>> {
        let Arrival { pending, client, max_connections } = arrival;
        let greeting = startup::greet(&mut self.wire, worker, &mut self.session, &pending);
        let purpose = pending.run(greeting).await;
        drop(pending);
        if let Purpose::Cancel { pid, secret } =
            purpose.ok_or_else(|| violation("startup timed out"))??
        {
            worker.cancel(pid, secret).await;
            return Ok(None);
        }
        let footprint = worker.session_budget().charge(CONNECTION_BYTES).map_err(|_| no_room())?;
        let address = client.as_ref().map(|client| client.address);
        let registration = self.session.register(address, max_connections).await?;
        if let Some(client) = client {
            self.session.interrupt().serve(client);
        }
        self.wire.heed(self.session.interrupt().clone());
        self.wire
            .output
            .message(BackendKeyData::new(registration.pid, SecretKey::I32(registration.secret)));
        self.ready();
        Ok(Some((registration, footprint)))
    }

    async fn converse(&mut self) -> Result<()> {
        'input: loop {
            if self.is_ending {
                return Err(terminated());
            }
            let is_clear = !self.skipping && self.tentative.is_none() && self.unconfirmed.is_none();
            let mut hit = if is_clear { self.take_hit(None) } else { Err(Miss::Other) };
            // A read may wait for a proof, and then for its fill.
            for _ in 0..2 {
                let awaited = match hit {
                    Err(Miss::Waiting(bytes)) => self.await_read(bytes).await,
                    Err(Miss::Unproved) => self.await_proof().await,
                    _ => break,
                };
                self.is_idle = false;
                let stopped = match awaited {
                    Err(error) if self.is_fatal(&error) => return Err(error),
                    awaited => awaited.err(),
                };
                hit = self.take_hit(stopped.as_ref());
                // A change of the schema may have made its messages unknown to that path.
                if let (Err(_), Some(error)) = (&hit, stopped) {
                    let first = self.wire.take_frame()?.expect("the read has arrived");
                    self.refuse(Header::of(&first), error);
                    continue 'input;
                }
            }
            if let Ok(hit) = hit {
                if let Hit::Begun(remainder) = hit {
                    Box::pin(self.send_remainder(*remainder)).await?;
                }
                if self.wire.is_full() && !self.holds_back() {
                    self.send_full_output().boxed().await?;
                }
                continue;
            }
            let Some(frame) = self.wire.take_frame()? else {
                self.await_input(is_clear).await?;
                continue;
            };
            self.is_ready = false;
            let result = match Message::decode(&frame) {
                Ok(Message::Terminate) => return Ok(()),
                _ if self.session.interrupt().end_if_abandoned() => return Ok(()),
                _ if self.skipping && frame[0] != b'S' => continue,
                Ok(message) => blocking::once_long(pin!(self.handle(message, &frame))).await,
                Err(error) => Err(error),
            };
            pace(0).await;
            match result {
                Ok(()) if self.wire.is_full() && !self.holds_back() => {
                    self.send_full_output().boxed().await?
                }
                Ok(()) => {}
                Err(error) if self.is_fatal(&error) => return Err(error),
                Err(error) => {
                    Box::pin(self.session.release_unlocked()).await;
                    self.refuse(Header::of(&frame), error);
                }
            }
        }
    }

    /// Sends what is due and waits for more input. It `is_clear` if no messages are being skipped or put off. An error
    /// ends the connection.
    async fn await_input(&mut self, is_clear: bool) -> Result<()> {
        self.session.rest();
        self.session.show_idle();
        self.is_idle = true;
        self.transcript.rest(&self.session);
        self.wire.leave_room();
        let is_listening = is_clear && self.session.takes_deliveries();
        if is_listening {
            self.deliver()?;
        }
        // A reply that has not been sent can still be replaced, if its batch must be run again or its portal cannot start.
        if self.session.in_batch() || self.unconfirmed.is_some() {
            self.session.await_client(self.wire.flush_replies()).await?;
        } else {
            self.crowd.gather().await;
            self.flush().await?;
        }
        if is_listening && self.wire.input.is_empty() {
            return Box::pin(self.await_input_or_delivery()).await;
        }
        let header = Header::of(&self.wire.input);
        // As in PostgreSQL, a client may take its time in the middle of a batch, such as over the parts of a result.
        let received = match self.session.idle_limit().filter(|_| self.is_ready) {
            None => self.receive().await,
            Some(limit) => Box::pin(self.receive_within(limit)).await?,
        };
        match received {
            Ok(()) => self.session.interrupt().reset(),
            Err(error) if self.is_fatal(&error) => return Err(error),
            // The frame was too large, but would have been ignored in any case.
            Err(_) if self.skipping || header.tag == b'd' => {}
            Err(error) => self.refuse(header, error),
        }
        Ok(())
    }

    pub(crate) fn is_fatal(&self, error: &Error) -> bool {
        self.wire.is_broken() || is_termination(error, self.session.interrupt())
    }

    pub(crate) async fn flush(&mut self) -> Result<()> {
        self.session.await_client(self.wire.flush()).await
    }

    /// Waits for more input. The session must hear of it, because reads are fresh as of sending.
    pub(crate) async fn receive(&mut self) -> Result<()> {
        self.wire.admit(self.session.admission_queue()).await?;
        let known = self.wire.input.len();
        // One of many connections has left the processor's cache by its next turn. It comes back while its socket is read.
        let start = std::ptr::from_ref(self).addr();
        let input = self.wire.input.as_ptr_range().end.addr();
        let own = [input, self.wire.output.0.as_ptr().addr(), self.last_read];
        let parts = [own, self.session.addresses()];
        {
            let (mut receive, mut has_waited) = (pin!(self.wire.receive()), false);
            let interrupt = self.session.interrupt();
            poll_fn(|context| {
                if std::mem::replace(&mut has_waited, true) {
                    interrupt.note_input();
                }
                (start..start + size_of::<Self>()).step_by(CACHE_LINE).for_each(prefetch);
                for &part in parts.as_flattened() {
                    (0..PREFETCHED_LINES).for_each(|line| prefetch(part + line * CACHE_LINE));
                }
                receive.as_mut().poll(context)
            })
            .await?;
        }
        // A long message comes in many reads, none of which need wait.
        if self.wire.large_frame().is_some() {
            pace((self.wire.input.len() - known) as u64).await;
        }
        self.session.input_arrived();
        Ok(())
    }

    /// The outer error is for a client that has left its transaction idle, and ends the connection.
    async fn receive_within(&mut self, limit: Duration) -> Result<Result<()>> {
        tokio::time::timeout(limit, self.receive()).await.map_err(|_| {
            let message = "terminating connection due to idle-in-transaction timeout";
            Error::new(SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message)
        })
    }

    /// Like [`fail`](Self::fail), for a message that may have been refused before it was looked at. What it was
    /// to replace is closed all the same, so that no later message can run that in its place.
    fn refuse(&mut self, Header { tag, is_unnamed }: Header, error: Error) {
        self.fail(tag, error);
        if tag == b'Q' || tag == b'P' && is_unnamed {
            self.session.close_statement("");
        }
        if tag == b'Q' || tag == b'B' && is_unnamed {
            self.session.close_portal("");
        }
    }

    /// Reports the failure of the message with this tag.
    pub(crate) fn fail(&mut self, tag: u8, error: Error) {
        // What came before it had succeeded. If that cannot be said any more, the error will do.
        _ = self.end_tentative();
        self.unconfirmed = None;
        let error = self.session.abort(error);
        self.transcript.clear();
        self.send_notices();
        self.wire.output.error(&error);
        match tag {
            b'Q' | b'S' | b'F' => self.ready(),
            _ => self.skipping = true,
        }
    }

    /// Ends a reply, and with it any implicit transaction.
    pub(crate) async fn sync(&mut self) -> Result<()> {
        if self.session.in_implicit_transaction() {
            Box::pin(self.commit_implicit()).await?;
        }
        self.start_portals().await?;
        self.ready();
        Ok(())
    }

    /// The client is about to learn that its portals are open, so they must see no write that comes later.
    pub(crate) async fn start_portals(&mut self) -> Result<()> {
        if !self.session.in_block() {
            return Ok(());
        }
        Box::pin(self.wire.meanwhile(self.session.start_portals())).await
    }

    pub(crate) fn ready(&mut self) {
        (self.skipping, self.is_ready) = (false, true);
        self.session.end_batch();
        self.transcript.clear();
        self.send_notices();
        for (name, value) in self.session.take_reports() {
            self.wire.output.message(ParameterStatus::new(name.to_owned(), value));
        }
        if self.session.takes_deliveries() {
            // An error comes again once the connection is idle.
            _ = self.deliver();
        }
        self.wire.ready(self.session.status());
        // Writes that are done already are answered first.
        self.is_ending = self.written_ahead.is_empty() && self.session.must_end();
    }

    pub(crate) fn send_notices(&mut self) {
        for notice in self.session.take_notices() {
            self.wire.output.notice(notice);
        }
    }
}
