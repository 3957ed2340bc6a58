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
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use weir_format::Versioned;
use weir_types::shared;

use crate::calls::{Calls, News, Opened, Outcome, Review, Standards, Terms};
use crate::endpoint::UNREADABLE;
use crate::frame::{self, Header};
use crate::{CallError, Request, outbox::Outbox, period::Period, traffic::Traffic};

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Silent intervals before a ping, and before hanging up. Counting intervals rather than time means
/// that a pause of this process is not blamed on the peer.
const PING_AFTER: u32 = 2;
const HANG_UP_AFTER: u32 = 6;
/// How long a connection is used after it is found wanting. A wrong name may be only another spelling.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

pub struct Caller {
    pub outbox: Arc<Outbox>,
    /// The node's.
    pub traffic: Traffic,
    pub epoch: Period,
    has_dialled: bool,
    state: Mutex<State>,
    called: Notify,
    has_earlier_deadline: Notify,
    takes_calls: AtomicBool,
    retired: Notify,
    is_receiving_bulk: AtomicBool,
}

#[derive(Default)]
struct State {
    calls: Calls,
    /// Whether a request has gone out since the peer was last heard.
    unanswered: bool,
    silent_intervals: u32,
    closed: bool,
}

impl State {
    fn is_owed(&self) -> bool {
        self.unanswered || self.calls.are_waiting()
    }
}

impl Caller {
    /// It takes calls at once. They leave when the connection is [carried](crate::connection).
    pub fn new(outbox: Outbox, has_dialled: bool, traffic: Traffic, epoch: Period) -> Arc<Self> {
        Arc::new(Self {
            outbox: outbox.into(),
            traffic,
            epoch,
            has_dialled,
            state: Mutex::default(),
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

    pub fn open(&self, terms: Terms, now: Instant) -> Result<Opened, CallError> {
        let too_much = || CallError::Unsent("too much is queued for it".into());
        if self.outbox.is_full() {
            return Err(too_much());
        }
        let state = &mut *self.state.lock();
        if state.closed {
            return Err(CallError::Unsent("the connection has just ended".into()));
        }
        if !state.is_owed() {
            self.called.notify_one();
        }
        let opened = state.calls.open(terms, now).ok_or_else(too_much)?;
        if opened.has_earliest_deadline {
            self.has_earlier_deadline.notify_one();
        }
        state.unanswered = true;
        Ok(opened)
    }

    pub fn poll(&self, call: u64, waker: &Waker) -> Poll<News> {
        self.state.lock().calls.poll(call, waker)
    }

    pub fn decode<R: Request>(&self, body: &Bytes) -> Result<R::Reply, CallError> {
        self.traffic.received::<R>(body.len());
        shared::decode(body)
            .map(|reply: Versioned<_>| reply.value)
            .map_err(|error| CallError::Lost(format!("{UNREADABLE}: {error}")))
    }

    pub fn abandon(&self, call: u64) {
        self.state.lock().calls.abandon(call);
    }

    /// Tells the calls that have become slow, and pings the peer if some may be.
    pub fn review(&self, standards: Standards, now: Instant) -> Review {
        let review = self.state.lock().calls.review(standards, now);
        if review.needs_ping {
            self.ping();
        }
        review
    }

    fn ping(&self) {
        self.outbox.push_urgently(frame::encode(&Header::Ping, &()));
    }

    /// Fails each call whose time is up, for ever.
    pub async fn time_out_calls<T>(&self) -> T {
        loop {
            let (next, earlier) =
                (self.state.lock().calls.next_deadline, &self.has_earlier_deadline);
            match next {
                None => earlier.notified().await,
                Some(next) if timeout_at(next, earlier.notified()).await.is_ok() => {}
                Some(_) => self.state.lock().calls.time_out(Instant::now()),
            }
        }
    }

    /// Fails the calls that are still waiting, and takes no more. Gives back the `error`.
    pub fn close(&self, error: CallError) -> CallError {
        let mut state = self.state.lock();
        state.closed = true;
        self.takes_calls.store(false, Relaxed);
        self.note_bulk(false);
        self.outbox.close();
        state.calls.fail_all(&error, Instant::now());
        error
    }

    /// Ends a call with what its peer has said, unless it has been abandoned.
    pub fn answer(&self, call: u64, outcome: Outcome, now: Instant) {
        let waker = self.state.lock().calls.answer(call, outcome, now);
        waker.into_iter().for_each(Waker::wake);
    }

    pub fn give_part(&self, call: u64, body: Bytes) {
        self.state.lock().calls.give_part(call, body);
    }

    /// Notes a sign of life, and that large frames have been on their way for so much longer.
    pub fn note_heard(&self, transit: Duration) {
        let state = &mut *self.state.lock();
        state.calls.transit = state.calls.transit.saturating_add(transit);
        (state.unanswered, state.silent_intervals) = (false, 0);
    }

    pub fn note_pong(&self, transit: Duration, now: Instant) {
        self.note_heard(transit);
        self.state.lock().calls.note_pong(now);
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
            if !self.state.lock().calls.are_waiting() {
                return;
            }
        }
    }

    /// Returns once the peer has ignored a ping.
    pub async fn silence(&self) {
        loop {
            while !self.state.lock().is_owed() {
                self.called.notified().await;
            }
            sleep(WATCH_INTERVAL).await;
            let mut state = self.state.lock();
            if state.is_owed() {
                state.silent_intervals += 1;
                match state.silent_intervals {
                    PING_AFTER => self.ping(),
                    HANG_UP_AFTER => return,
                    _ => {}
                }
            }
        }
    }
}
