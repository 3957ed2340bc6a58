//! The calling side of one connection.
//!
//! Every call ends: with its reply, or with an error once the connection fails. A peer that owes
//! replies and says nothing is pinged and then hung up on, because TCP can take minutes to notice
//! a lost peer or a healed partition. An idle connection sends nothing, and wakes no timer.
//!
//! A name may lead to another node for a while, as when machines have swapped their addresses. That
//! node answers, so the connection would never fail. It is *retired* instead: its calls end as they
//! would have, and later ones look the name up again.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use weir_format::Versioned;

use crate::frame::{self, Addressee, Frames, GREETING, Header, MAX_FRAME_BYTES};
use crate::{Address, CallError, Host, Request, Socket};
use crate::{endpoint::method_id, outbox::Outbox, traffic::Traffic};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A handshake takes two more round trips, and work of a peer that may be busy.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Silent intervals before a ping, and before hanging up. Counting intervals rather than time means
/// that a pause of this process is not blamed on the peer.
const PING_AFTER: u32 = 2;
const HANG_UP_AFTER: u32 = 6;
/// How long a connection to a node of another name is used. The name may be only another spelling.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

type Outcome = Result<Bytes, CallError>;
/// The protocol that uses parts bounds how many bytes they have.
pub type PartSender = mpsc::UnboundedSender<Bytes>;

pub struct Caller {
    outbox: Outbox,
    calls: Mutex<Calls>,
    called: Notify,
    misdirected: Notify,
}

#[derive(Default)]
struct Calls {
    next: u64,
    waiting: BTreeMap<u64, Waiter>,
    /// Whether a request has gone out since the peer was last heard.
    unanswered: bool,
    silent_intervals: u32,
    /// How long large frames have been on their way, in either direction.
    transit: Duration,
    is_receiving_bulk: bool,
    is_retired: bool,
    closed: bool,
}

struct Waiter {
    reply: oneshot::Sender<Outcome>,
    /// For the replies that come before the last, if it takes any.
    parts: Option<PartSender>,
}

/// Forgets a call whose caller has stopped waiting.
struct Abandon<'a>(&'a Caller, u64);

impl Drop for Abandon<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().waiting.remove(&self.1);
    }
}

impl Caller {
    /// A connection that takes calls at once. They leave when [`Caller::run`] has connected.
    pub fn new(peer: &Address) -> Self {
        let outbox = Outbox::default();
        outbox.push(GREETING.to_vec().into());
        outbox.push(frame::encode(&Header::Seeking { node: peer.checksum() }, &()));
        Self { outbox, calls: Mutex::default(), called: Notify::new(), misdirected: Notify::new() }
    }

    pub fn takes_calls(&self) -> bool {
        let calls = self.calls.lock();
        !calls.closed && !calls.is_retired
    }

    /// How long large frames have been on their way, since the connection began.
    pub fn transit(&self) -> Duration {
        self.calls.lock().transit
    }

    pub fn is_receiving_bulk(&self) -> bool {
        let calls = self.calls.lock();
        calls.is_receiving_bulk && !calls.closed
    }

    pub async fn call<R: Request>(
        &self,
        to: Addressee,
        (request, parts): (R, Option<PartSender>),
        traffic: &Traffic,
    ) -> Outcome {
        if self.outbox.is_full() {
            return Err(CallError::Unsent("too much is queued for it".into()));
        }
        let (sender, reply) = oneshot::channel();
        let call = self.calls.lock().open(Waiter { reply: sender, parts })?;
        self.called.notify_one();
        let _abandon = Abandon(self, call);
        let header = Header::Request { call, method: method_id::<R>(), to };
        let is_quick = request.is_quick();
        let frame = frame::encode(&header, &Versioned::of(request));
        if frame.len() > MAX_FRAME_BYTES {
            return Err(CallError::Unsent("the request is too large".into()));
        }
        traffic.sent(R::METHOD, frame::body_bytes(&frame));
        self.outbox.push_as(frame, is_quick);
        if self.calls.lock().closed {
            self.outbox.clear();
        }
        let body = reply.await.map_err(|_| CallError::Lost("the node is stopping".into()))??;
        traffic.received(R::METHOD, body.len());
        Ok(body)
    }

    /// Connects and carries calls until the connection fails, then fails those still waiting.
    pub async fn run(&self, host: &Host, peer: &Address) {
        let error = match connect(host, peer).await {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                CallError::NotListening
            }
            Err(error) => CallError::Unsent(error.to_string()),
            Ok(socket) => {
                let (reader, writer) = tokio::io::split(socket);
                tokio::select! {
                    biased;
                    ended = self.receive(reader) => match ended {
                        Ok(reason) => CallError::Refused(reason),
                        Err(error) => CallError::Lost(error.to_string()),
                    },
                    error = self.outbox.drain(writer, host.traffic(), None) => CallError::Lost(error.to_string()),
                    () = self.silence() => CallError::Lost("the peer fell silent".into()),
                    () = self.retirement() => CallError::Lost("the name leads to another node".into()),
                }
            }
        };
        tracing::debug!(%peer, %error, "connection ended");
        let mut calls = self.calls.lock();
        calls.closed = true;
        self.outbox.clear();
        for waiter in std::mem::take(&mut calls.waiting).into_values() {
            let _ = waiter.reply.send(Err(error.clone()));
        }
    }

    /// Hands out replies. Returns the peer's reason if it turns us away.
    async fn receive(&self, mut socket: impl AsyncRead + Unpin) -> io::Result<String> {
        let reason = |body: &[u8]| postcard::from_bytes::<String>(body).unwrap_or_default();
        let (mut frames, mut was_receiving_bulk) = (Frames::default(), false);
        loop {
            frames.fill(&mut socket).await?;
            self.calls.lock().heard(frames.take_transit());
            self.outbox.note_reply();
            while let Some((header, body)) = frames.next()? {
                let (call, outcome) = match header {
                    Header::Reply { call } => (call, Ok(body)),
                    Header::Refused { call } => (call, Err(CallError::Refused(reason(&body)))),
                    Header::Part { call } => {
                        let calls = self.calls.lock();
                        if let Some(parts) =
                            calls.waiting.get(&call).and_then(|it| it.parts.as_ref())
                        {
                            let _ = parts.send(body);
                        }
                        continue;
                    }
                    Header::Unwelcome => return Ok(reason(&body)),
                    Header::Pong => {
                        self.calls.lock().heard(postcard::from_bytes(&body).unwrap_or_default());
                        continue;
                    }
                    Header::Elsewhere => {
                        self.misdirected.notify_one();
                        continue;
                    }
                    Header::Request { .. } | Header::Ping | Header::Seeking { .. } => {
                        return Err(frame::damaged("a server sent a request"));
                    }
                };
                if let Some(waiter) = self.calls.lock().waiting.remove(&call) {
                    let _ = waiter.reply.send(outcome);
                }
            }
            if was_receiving_bulk != frames.awaits_bulk() {
                was_receiving_bulk = !was_receiving_bulk;
                self.calls.lock().is_receiving_bulk = was_receiving_bulk;
            }
        }
    }

    /// Returns once the connection has been retired, and its last call has ended.
    async fn retirement(&self) {
        self.misdirected.notified().await;
        sleep(RETIRE_AFTER).await;
        self.calls.lock().is_retired = true;
        loop {
            sleep(WATCH_INTERVAL).await;
            if self.calls.lock().waiting.is_empty() {
                return;
            }
        }
    }

    /// Returns once the peer has ignored a ping.
    async fn silence(&self) {
        loop {
            while !self.calls.lock().is_owed() {
                self.called.notified().await;
            }
            sleep(WATCH_INTERVAL).await;
            let mut calls = self.calls.lock();
            if calls.is_owed() {
                calls.silent_intervals += 1;
                match calls.silent_intervals {
                    PING_AFTER => self.outbox.push(frame::encode(&Header::Ping, &())),
                    HANG_UP_AFTER => return,
                    _ => {}
                }
            }
        }
    }
}

async fn connect(host: &Host, peer: &Address) -> io::Result<Box<dyn Socket>> {
    let timed_out = |_| io::Error::other("connecting timed out");
    let socket = timeout(CONNECT_TIMEOUT, host.connect(peer)).await.map_err(timed_out)??;
    let Some(tls) = host.tls() else { return Ok(socket) };
    timeout(HANDSHAKE_TIMEOUT, tls.join(socket, peer)).await.map_err(timed_out)?
}

impl Calls {
    fn open(&mut self, waiter: Waiter) -> Result<u64, CallError> {
        if self.closed {
            return Err(CallError::Unsent("the connection has just ended".into()));
        }
        self.next += 1;
        self.unanswered = true;
        self.waiting.insert(self.next, waiter);
        Ok(self.next)
    }

    fn is_owed(&self) -> bool {
        self.unanswered || !self.waiting.is_empty()
    }

    fn heard(&mut self, transit: Duration) {
        self.transit = self.transit.saturating_add(transit);
        self.unanswered = false;
        self.silent_intervals = 0;
    }
}
