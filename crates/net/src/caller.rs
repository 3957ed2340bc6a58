//! The calling side of one connection.
//!
//! Every call ends: with its reply, or with an error once the connection fails. A peer that owes
//! replies and says nothing is pinged and then hung up on, because TCP can take minutes to notice
//! a lost peer or a healed partition. An idle connection sends nothing, and wakes no timer.
//!
//! A name may lead to another node for a while, as when machines have swapped their addresses. That
//! node answers, so the connection would never fail. It is *retired* instead: its calls end as they
//! would have, and later ones look the name up again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;
use weir_format::Versioned;

use crate::frame::{self, Addressee, Header, MAX_FRAME_BYTES};
use crate::{CallError, Request, endpoint::method_id, outbox::Outbox, traffic::Traffic};

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Silent intervals before a ping, and before hanging up. Counting intervals rather than time means
/// that a pause of this process is not blamed on the peer.
const PING_AFTER: u32 = 2;
const HANG_UP_AFTER: u32 = 6;
/// How long a connection is used after it is found wanting. A wrong name may be only another spelling.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

type Outcome = Result<Bytes, CallError>;
/// The protocol that uses parts bounds how many bytes they have.
pub type PartSender = mpsc::UnboundedSender<Bytes>;

pub struct Caller {
    pub outbox: Arc<Outbox>,
    has_dialled: bool,
    calls: Mutex<Calls>,
    called: Notify,
    retired: Notify,
    is_receiving_bulk: AtomicBool,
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
    /// It takes calls at once. They leave when the connection is [carried](crate::connection).
    pub fn new(outbox: Outbox, has_dialled: bool) -> Arc<Self> {
        let (outbox, (calls, called, retired, is_receiving_bulk)) =
            (outbox.into(), Default::default());
        Arc::new(Self { outbox, has_dialled, calls, called, retired, is_receiving_bulk })
    }

    /// Whether it is this end that opened the connection.
    pub fn has_dialled(&self) -> bool {
        self.has_dialled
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
        self.is_receiving_bulk.load(Relaxed)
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
        let frame = frame::encode(&header, &Versioned::of(request));
        if frame.len() > MAX_FRAME_BYTES {
            return Err(CallError::Unsent("the request is too large".into()));
        }
        traffic.sent(R::METHOD, frame::body_bytes(&frame));
        self.outbox.push(frame);
        let body = reply.await.map_err(|_| CallError::Lost("the node is stopping".into()))??;
        traffic.received(R::METHOD, body.len());
        Ok(body)
    }

    /// Fails the calls that are still waiting, and takes no more. Gives back the `error`.
    pub fn close(&self, error: CallError) -> CallError {
        let mut calls = self.calls.lock();
        calls.closed = true;
        self.note_bulk(false);
        self.outbox.close();
        for waiter in std::mem::take(&mut calls.waiting).into_values() {
            let _ = waiter.reply.send(Err(error.clone()));
        }
        error
    }

    /// Ends a call, unless it has been abandoned.
    pub fn end(&self, call: u64, outcome: Outcome) {
        let waiter = self.calls.lock().waiting.remove(&call);
        if let Some(waiter) = waiter {
            let _ = waiter.reply.send(outcome);
        }
    }

    pub fn give_part(&self, call: u64, body: Bytes) {
        if let Some(parts) = self.calls.lock().waiting.get(&call).and_then(|it| it.parts.as_ref()) {
            let _ = parts.send(body);
        }
    }

    /// Notes a sign of life, and that large frames have been on their way for so much longer.
    pub fn note_heard(&self, transit: Duration) {
        let mut calls = self.calls.lock();
        calls.transit = calls.transit.saturating_add(transit);
        (calls.unanswered, calls.silent_intervals) = (false, 0);
    }

    pub fn note_bulk(&self, is_arriving: bool) {
        self.is_receiving_bulk.store(is_arriving, Relaxed);
    }

    pub fn retire(&self) {
        self.retired.notify_one();
    }

    /// Returns once the connection has been retired, and its last call has ended.
    pub async fn retirement(&self) {
        self.retired.notified().await;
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
    pub async fn silence(&self) {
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
}
