//! The writes that wait for the next entry, and when that is due.
//!
//! An entry costs the same however little it holds. Clients that each wait for their last write would fall into two
//! groups, of which one always waits for the other's entry. So after a commit, the next entry waits a moment for as many
//! writes as that one has answered. A lone client never waits, and nor does a commit whose locks others may be waiting for.

use std::time::Duration;

use tokio::time::Instant;

use crate::pace::MIN_INTERVAL;
use crate::protocol::{BATCH_BYTES, Ticket};

/// How long after a commit its clients are waited for. A timer may add a millisecond.
const RETURN_TIME: Duration = Duration::from_micros(500);
/// An entry follows one that has yet to commit only after this long.
const OVERLAP_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct NextEntry {
    tickets: Vec<Ticket>,
    bytes: usize,
    has_bulk: bool,
    /// Whether others may be waiting for the locks of one of its writes.
    is_urgent: bool,
    /// How many more writes are expected, and until when.
    expected: Option<(usize, Instant)>,
}

impl NextEntry {
    pub fn is_full(&self) -> bool {
        self.bytes >= BATCH_BYTES
    }

    /// One bulk write always fits, so that small ones cannot starve it.
    pub fn takes_bulk(&self) -> bool {
        !self.has_bulk || !self.is_full()
    }

    pub fn add(&mut self, ticket: Ticket, has_lock_waiters: bool) {
        self.bytes += ticket.envelope.commit_request.size();
        self.has_bulk |= ticket.envelope.is_bulk();
        self.is_urgent |= has_lock_waiters && ticket.envelope.releases_locks;
        self.tickets.push(ticket);
        self.expected =
            self.expected.map(|(count, until)| (count - 1, until)).filter(|it| it.0 > 0);
    }

    /// Notes that so many `verdicts` are being given `now`.
    pub fn expect(&mut self, verdicts: usize, now: Instant) {
        if verdicts > 0 {
            self.expected = Some((verdicts, now + RETURN_TIME));
        }
    }

    /// The least time since the last entry, if the [pace](crate::pace) asks for `interval`.
    pub fn interval(&self, interval: Duration) -> Duration {
        if self.is_urgent { MIN_INTERVAL } else { interval.max(MIN_INTERVAL) }
    }

    /// When it is due, unless it is empty. The `last` entry was proposed then, and may not have committed.
    pub fn due(
        &self,
        interval: Duration,
        (last, has_committed): (Instant, bool),
    ) -> Option<Instant> {
        let may_wait = !self.is_urgent && !self.is_full();
        let gap = match self.interval(interval) {
            // A timer cannot wait less than this, which would slow a lone client.
            MIN_INTERVAL if has_committed => Duration::ZERO,
            interval if may_wait && !has_committed => interval.max(OVERLAP_INTERVAL),
            interval => interval,
        };
        let awaited = self.expected.filter(|_| may_wait && has_committed).map(|(_, until)| until);
        Some(last + gap).max(awaited).filter(|_| !self.tickets.is_empty())
    }

    pub fn take(&mut self) -> Vec<Ticket> {
        std::mem::take(self).tickets
    }
}

#[test]
fn an_entry_waits_for_the_clients_of_the_last_unless_it_is_urgent() {
    use weir_cluster::{CommitRequest, CommitRequestId};
    use weir_types::Position;

    use crate::protocol::Envelope;
    let ticket = |releases_locks| {
        let empty = CommitRequest::new(CommitRequestId { origin: 1, sequence: 1 }, Position(0));
        let envelope = Envelope { releases_locks, ..Envelope::new(&empty, Position(0)) };
        Ticket { envelope, verdict: tokio::sync::oneshot::channel().0 }
    };
    let (now, busy) = (Instant::now(), 8 * MIN_INTERVAL);
    let wait = |(answered, arrived), is_urgent, interval, has_committed| {
        let mut next = NextEntry::default();
        next.expect(answered, now);
        (0..arrived).for_each(|_| next.add(ticket(is_urgent), true));
        next.due(interval, (now, has_committed)).map(|due| due - now)
    };
    assert_eq!(wait((1, 0), false, MIN_INTERVAL, true), None);
    assert_eq!(wait((1, 1), false, MIN_INTERVAL, true), Some(Duration::ZERO));
    assert_eq!(wait((4, 3), false, MIN_INTERVAL, true), Some(RETURN_TIME));
    assert_eq!(wait((4, 4), false, MIN_INTERVAL, true), Some(Duration::ZERO));
    assert_eq!(wait((0, 1), false, MIN_INTERVAL, false), Some(OVERLAP_INTERVAL));
    assert_eq!(wait((4, 4), false, busy, true), Some(busy));
    assert_eq!(wait((4, 1), true, busy, true), Some(Duration::ZERO));
}
