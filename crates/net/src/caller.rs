//! The calling side of one connection.
//!
//! Every call ends: with its reply, or with an error once the connection fails. A peer that owes
//! replies and says nothing is pinged and then hung up on, because TCP can take minutes to notice
//! a lost peer or a healed partition. An idle connection sends nothing, and wakes no timer.
//!
//! A call has no timer of its own. The connection has one, which is set for the earliest of their deadlines.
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
use tokio::time::{Instant, sleep, timeout_at};

use crate::frame::{self, Header};
use crate::{CallError, MAX_TRANSIT, outbox::Outbox};

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Silent intervals before a ping, and before hanging up. Counting intervals rather than time means
/// that a pause of this process is not blamed on the peer.
const PING_AFTER: u32 = 2;
const HANG_UP_AFTER: u32 = 6;
/// How long a connection is used after it is found wanting. A wrong name may be only another spelling.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

pub type Outcome = Result<Bytes, CallError>;
/// The protocol that uses parts bounds how many bytes they have.
pub type PartSender = mpsc::UnboundedSender<Bytes>;

pub struct Caller {
    pub outbox: Arc<Outbox>,
    has_dialled: bool,
    calls: Mutex<Calls>,
    called: Notify,
    has_earlier_deadline: Notify,
    takes_calls: AtomicBool,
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
    /// No call has an earlier deadline.
    next_deadline: Option<Instant>,
    closed: bool,
}

struct Waiter {
    reply: oneshot::Sender<Outcome>,
    /// For the replies that come before the last, if it takes any.
    parts: Option<PartSender>,
    deadline: Instant,
    /// The connection's `transit` when the call began. Any more puts off the deadline.
    transit: Duration,
}

impl Caller {
    /// It takes calls at once. They leave when the connection is [carried](crate::connection).
    pub fn new(outbox: Outbox, has_dialled: bool) -> Arc<Self> {
        Arc::new(Self {
            outbox: outbox.into(),
            has_dialled,
            calls: Mutex::default(),
            called: Notify::new(),
            has_earlier_deadline: Notify::new(),
            takes_calls: AtomicBool::new(true),
            retired: Notify::new(),
            is_receiving_bulk: AtomicBool::new(false),
        })
    }

    /// Whether it is this end that opened the connection.
    pub fn has_dialled(&self) -> bool {
        self.has_dialled
    }

    pub fn takes_calls(&self) -> bool {
        self.takes_calls.load(Relaxed)
    }

    pub fn is_receiving_bulk(&self) -> bool {
        self.is_receiving_bulk.load(Relaxed)
    }

    /// Gives a new call its number, and the place where its outcome will be.
    pub fn open(
        &self,
        parts: Option<PartSender>,
        deadline: Instant,
    ) -> Result<(u64, oneshot::Receiver<Outcome>), CallError> {
        if self.outbox.is_full() {
            return Err(CallError::Unsent("too much is queued for it".into()));
        }
        let ((reply, outcome), calls) = (oneshot::channel(), &mut *self.calls.lock());
        if calls.closed {
            return Err(CallError::Unsent("the connection has just ended".into()));
        }
        if !calls.is_owed() {
            self.called.notify_one();
        }
        if calls.next_deadline.is_none_or(|next| deadline < next) {
            calls.next_deadline = Some(deadline);
            self.has_earlier_deadline.notify_one();
        }
        (calls.next, calls.unanswered) = (calls.next + 1, true);
        calls.waiting.insert(calls.next, Waiter { reply, parts, deadline, transit: calls.transit });
        Ok((calls.next, outcome))
    }

    /// Forgets a call whose caller has stopped waiting.
    pub fn abandon(&self, call: u64) {
        self.calls.lock().waiting.remove(&call);
    }

    /// Fails each call whose time is up, for ever.
    pub async fn time_out_calls<T>(&self) -> T {
        loop {
            let (next, earlier) = (self.calls.lock().next_deadline, &self.has_earlier_deadline);
            match next {
                None => earlier.notified().await,
                Some(next) if timeout_at(next, earlier.notified()).await.is_ok() => {}
                Some(_) => self.calls.lock().time_out(Instant::now()),
            }
        }
    }

    /// Fails the calls that are still waiting, and takes no more. Gives back the `error`.
    pub fn close(&self, error: CallError) -> CallError {
        let mut calls = self.calls.lock();
        calls.closed = true;
        self.takes_calls.store(false, Relaxed);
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
        self.takes_calls.store(false, Relaxed);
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
    fn time_out(&mut self, now: Instant) {
        let transit = self.transit;
        let due = |waiter: &Waiter| waiter.deadline + (transit - waiter.transit).min(MAX_TRANSIT);
        let late = self.waiting.iter().filter(|(_, waiter)| due(waiter) <= now);
        for call in Vec::from_iter(late.map(|(&call, _)| call)) {
            let waiter = self.waiting.remove(&call).expect("it was found");
            let _ = waiter.reply.send(Err(CallError::TimedOut));
        }
        self.next_deadline = self.waiting.values().map(due).min();
    }

    fn is_owed(&self) -> bool {
        self.unanswered || !self.waiting.is_empty()
    }
}
