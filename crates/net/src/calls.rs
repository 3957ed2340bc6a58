//! The calls that are under way on one connection, in one table. A call has no channel, task or timer of its own.
//!
//! An outcome stays in its call's slot until it is taken, and wakes only a task that has asked for it. So whoever needs
//! many replies in order can wait for the first alone.

use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use slab::Slab;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::hedging::Hedging;
use crate::{CallError, MAX_TRANSIT};

/// A call's number has its slot in so many low bits, and above those a count, so a late reply never ends another call.
const SLOT_BITS: u32 = 20;
/// A table that has grown beyond this is dropped once it is empty.
const KEPT_SLOTS: usize = 256;
/// A peer has so many [reviews](Calls::review) to answer a ping. They are counted, so a pause here is not blamed on it.
const REVIEWS_FOR_PONG: u32 = 2;
/// A longer timeout is as good as none.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

pub type Outcome = Result<Bytes, CallError>;
/// The protocol that uses parts bounds how many bytes they have.
pub type PartSender = mpsc::UnboundedSender<Bytes>;

/// How long a call may take before it is slow, and its caller had better ask elsewhere too.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// What it may take beyond an ordinary call's time.
    pub slack: Duration,
    /// It gets so many times as long from a peer that has answered a later call, or a ping. That is for requests which
    /// are mostly slow because they are costly, and would be no quicker elsewhere.
    pub factor: u32,
}

/// Why a call is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slow {
    /// Its peer has answered nothing for a while, not even a ping.
    Silent,
    /// Its peer answers, but this call has taken too long.
    Late,
}

/// What there is to tell of a call.
pub enum News {
    /// With how long it took.
    Ended(Outcome, Duration),
    Slow(Slow),
}

/// What a call is opened with.
pub struct Terms {
    pub timeout: Duration,
    /// Present if its caller wants to be told when it is slow.
    pub patience: Option<Patience>,
    /// For the replies that come before the last, if it takes any.
    pub parts: Option<PartSender>,
}

struct Slot {
    number: u64,
    sent: Instant,
    terms: Terms,
    /// The connection's `transit` when the call began. Any more puts off the deadline.
    transit: Duration,
    has_been_slow: bool,
    news: Option<News>,
    waker: Option<Waker>,
}

impl Slot {
    fn is_waiting(&self) -> bool {
        !matches!(self.news, Some(News::Ended(..)))
    }

    fn end(&mut self, outcome: Outcome, now: Instant) -> Option<Waker> {
        (self.news, self.terms.parts) = (Some(News::Ended(outcome, now - self.sent)), None);
        self.waker.take()
    }
}

/// A ping that a review has asked for.
struct Ping {
    /// The number of the last call before it.
    follows: u64,
    reviews: u32,
    has_heard_reply: bool,
    /// When it was sent, if it is to be timed.
    sent: Option<Instant>,
}

/// What a [review](Calls::review) goes by.
pub struct Standards<'a> {
    pub hedging: &'a mut Hedging,
    /// How long a peer may say nothing. It is no longer than the delay of the hedging.
    pub silence: Duration,
    /// Whether the link is to be pinged in any case, to learn its round trip.
    pub is_to_be_timed: bool,
}

/// What a [review](Calls::review) has found.
#[derive(Default)]
pub struct Review {
    pub needs_ping: bool,
    /// The round trip of a timed ping that has been answered since the last.
    pub ping_took: Option<Duration>,
    /// How many calls with a patience have been answered since the last, and how long they took beyond their slack.
    pub answered: u32,
    pub took: Duration,
    /// Whether it needs another.
    pub is_due_again: bool,
}

#[derive(Default)]
pub struct Calls {
    slots: Slab<Slot>,
    /// The number of the last call.
    last: u64,
    waiting: usize,
    /// The peer has read the calls up to this one, for it has answered that or a ping behind it.
    read_upto: u64,
    /// When it last answered either.
    heard: Option<Instant>,
    ping: Option<Ping>,
    next_review: Review,
    /// How long large frames have been on their way, in either direction.
    pub transit: Duration,
    /// No call has an earlier deadline.
    pub next_deadline: Option<Instant>,
}

/// A call that has been opened.
pub struct Opened {
    pub number: u64,
    pub has_earliest_deadline: bool,
    /// Whether reviews must begin for its sake.
    pub needs_review: bool,
}

fn slot_of(number: u64) -> usize {
    (number % (1 << SLOT_BITS)) as usize
}

impl Calls {
    pub fn are_waiting(&self) -> bool {
        self.waiting > 0
    }

    /// Opens a call, unless there are too many.
    pub fn open(&mut self, mut terms: Terms, now: Instant) -> Option<Opened> {
        let slot = Some(self.slots.vacant_key() as u64).filter(|&slot| slot < 1 << SLOT_BITS)?;
        let number = ((self.last >> SLOT_BITS) + 1) << SLOT_BITS | slot;
        (self.last, self.waiting) = (number, self.waiting + 1);
        terms.timeout = terms.timeout.min(MAX_TIMEOUT);
        let deadline = now + terms.timeout;
        let has_earliest_deadline = self.next_deadline.is_none_or(|next| deadline < next);
        if has_earliest_deadline {
            self.next_deadline = Some(deadline);
        }
        let needs_review = terms.patience.is_some()
            && !std::mem::replace(&mut self.next_review.is_due_again, true);
        let (sent, transit, has_been_slow) = (now, self.transit, false);
        self.slots.insert(Slot {
            number,
            sent,
            terms,
            transit,
            has_been_slow,
            news: None,
            waker: None,
        });
        Some(Opened { number, has_earliest_deadline, needs_review })
    }

    /// Takes a call's news, or else has `waker` told of it. Once that is its end, the call is forgotten.
    pub fn poll(&mut self, number: u64, waker: &Waker) -> Poll<News> {
        let slot = &mut self.slots[slot_of(number)];
        let Some(news) = slot.news.take() else {
            slot.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
            return Poll::Pending;
        };
        if let News::Ended(..) = news {
            self.remove(number);
        }
        Poll::Ready(news)
    }

    /// Forgets a call whose caller has stopped waiting.
    pub fn abandon(&mut self, number: u64) {
        self.waiting -= usize::from(self.remove(number).is_waiting());
    }

    fn remove(&mut self, number: u64) -> Slot {
        let slot = self.slots.remove(slot_of(number));
        if self.slots.is_empty() && self.slots.capacity() > KEPT_SLOTS {
            self.slots = Slab::new();
        }
        slot
    }

    /// Ends a call with what its peer has said, unless it has ended or been abandoned. Gives whom to wake.
    pub fn answer(&mut self, number: u64, outcome: Outcome, now: Instant) -> Option<Waker> {
        (self.read_upto, self.heard) = (self.read_upto.max(number.min(self.last)), Some(now));
        self.ping.take_if(|ping| ping.follows < self.read_upto);
        self.ping.iter_mut().for_each(|ping| ping.has_heard_reply = true);
        let slot = self.slots.get_mut(slot_of(number));
        let slot = slot.filter(|slot| slot.number == number && slot.is_waiting())?;
        if let (Some(patience), Ok(_)) = (slot.terms.patience, &outcome) {
            self.next_review.answered += 1;
            self.next_review.took +=
                Hedging::capped((now - slot.sent).saturating_sub(patience.slack));
        }
        self.waiting -= 1;
        slot.end(outcome, now)
    }

    pub fn give_part(&self, number: u64, body: Bytes) {
        let slot = self.slots.get(slot_of(number)).filter(|slot| slot.number == number);
        if let Some(parts) = slot.and_then(|slot| slot.terms.parts.as_ref()) {
            let _ = parts.send(body);
        }
    }

    pub fn note_pong(&mut self, now: Instant) {
        let Some(Ping { follows, sent, .. }) = self.ping.take() else { return };
        (self.read_upto, self.heard) = (self.read_upto.max(follows), Some(now));
        self.next_review.ping_took = sent.map(|sent| now - sent).or(self.next_review.ping_took);
    }

    /// Ends all calls that are waiting.
    pub fn fail_all(&mut self, error: &CallError, now: Instant) {
        for (_, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.is_waiting()) {
            slot.end(Err(error.clone()), now).into_iter().for_each(Waker::wake);
        }
        self.waiting = 0;
    }

    /// Ends those whose time is up.
    pub fn time_out(&mut self, now: Instant) {
        self.next_deadline = None;
        for (_, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.is_waiting()) {
            let due =
                slot.sent + slot.terms.timeout + (self.transit - slot.transit).min(MAX_TRANSIT);
            if due <= now {
                self.waiting -= 1;
                slot.end(Err(CallError::TimedOut), now).into_iter().for_each(Waker::wake);
            } else if self.next_deadline.is_none_or(|next| due < next) {
                self.next_deadline = Some(due);
            }
        }
    }

    /// Tells the calls that have become slow. It is to be called a few times in each `silence`.
    ///
    /// A call that the peer is not known to have read is followed by a ping, once it has taken half of its time, or half
    /// of the `silence` with no reply to any call. One ping serves all the calls before it.
    pub fn review(&mut self, standards: Standards, now: Instant) -> Review {
        let Standards { hedging, silence, is_to_be_timed } = standards;
        let mut review = Review { is_due_again: false, ..std::mem::take(&mut self.next_review) };
        self.ping.iter_mut().for_each(|ping| ping.reviews += 1);
        let ignored = self.ping.as_ref().filter(|ping| ping.reviews >= REVIEWS_FOR_PONG);
        let (delay, is_quiet) =
            (hedging.delay(), self.heard.is_none_or(|at| now - at >= silence / 2));
        for (_, slot) in
            self.slots.iter_mut().filter(|(_, it)| it.is_waiting() && !it.has_been_slow)
        {
            let Some(Patience { slack, factor }) = slot.terms.patience else { continue };
            let (waited, allowed) = (now - slot.sent, delay + slack);
            let slow = match ignored {
                _ if slot.number <= self.read_upto => {
                    let allowed = (allowed * factor).min(slot.terms.timeout / 2);
                    (waited >= allowed && hedging.is_due(waited)).then_some(Slow::Late)
                }
                None => {
                    let unchecked = if is_quiet { silence + slack } else { allowed };
                    review.needs_ping |= self.ping.is_none() && waited >= unchecked / 2;
                    None
                }
                // These need no budget, since their callers pass the peer over from now on.
                Some(ping) if !ping.has_heard_reply => {
                    (waited >= silence + slack).then_some(Slow::Silent)
                }
                Some(_) => (waited >= allowed && hedging.is_due(waited)).then_some(Slow::Late),
            };
            (slot.news, slot.has_been_slow) = (slow.map(News::Slow), slow.is_some());
            slot.waker.take_if(|_| slow.is_some()).into_iter().for_each(Waker::wake);
            review.is_due_again |= slow.is_none();
        }
        review.needs_ping |= is_to_be_timed && self.ping.is_none();
        if review.needs_ping {
            let sent = is_to_be_timed.then_some(now);
            self.ping = Some(Ping { follows: self.last, reviews: 0, has_heard_reply: false, sent });
        }
        // A link that is in use would otherwise be listed anew for most calls.
        review.is_due_again |= review.answered > 0;
        self.next_review.is_due_again = review.is_due_again;
        review
    }
}
