//! Bounds the bytes of commit requests that wait at the leader, or at a node on their way there, however many workers send them.
//!
//! A request that finds no room gets no verdicts, so its worker keeps it and sends it again. Any request
//! is let in while there is room at all, or a large one would wait for ever behind the small.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use weir_commit::locks::{LOCK_BYTES, Operation};

use crate::protocol::{BATCH_BYTES, CallLocks, Envelope, Submit};

/// About what a commit request takes in a queue, besides its encoding.
const TICKET_BYTES: usize = 256;
/// Commands may be what cures an overload, so requests with some have this many times the room.
const ROOM_FOR_COMMANDS: usize = 2;
const SMALL_LOCK_CALL_BYTES: usize = 256 * LOCK_BYTES;

pub struct Intake {
    limit_bytes: usize,
    waiting_bytes: AtomicUsize,
}

/// A request's bytes, which are counted until this is dropped.
pub struct Stay<'a>(&'a Intake, usize);

impl Intake {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, waiting_bytes: AtomicUsize::new(0) }
    }

    pub fn admit(&self, Submit(envelopes): &Submit) -> Option<Stay<'_>> {
        let size = |envelope: &Envelope| envelope.commit_request.size() + TICKET_BYTES;
        let bytes = envelopes.iter().map(size).sum();
        let has_commands = envelopes.iter().any(|envelope| envelope.has_commands);
        let limit = self.limit_bytes * if has_commands { ROOM_FOR_COMMANDS } else { 1 };
        self.enter(bytes, limit)
    }

    /// Likewise for a call about locks. A small one always gets in, since it may renew a lease or release locks.
    pub fn admit_locks(&self, CallLocks(call): &CallLocks) -> Option<Stay<'_>> {
        let bytes = call.operations.iter().map(Operation::weight).sum::<usize>() * LOCK_BYTES;
        self.enter(
            bytes,
            if bytes <= SMALL_LOCK_CALL_BYTES { usize::MAX } else { self.limit_bytes },
        )
    }

    fn enter(&self, bytes: usize, limit: usize) -> Option<Stay<'_>> {
        let join = |waiting| (waiting < limit).then_some(waiting + bytes);
        self.waiting_bytes.fetch_update(Relaxed, Relaxed, join).ok().map(|_| Stay(self, bytes))
    }

    /// For a node that only passes requests on. It counts none but the large, so that one of those which has
    /// long to wait holds up no small writes here.
    pub fn admit_relayed(&self, request: &Submit) -> Option<Stay<'_>> {
        let is_large =
            request.0.iter().any(|envelope| envelope.commit_request.size() > BATCH_BYTES);
        if is_large { self.admit(request) } else { Some(Stay(self, 0)) }
    }
}

impl Drop for Stay<'_> {
    fn drop(&mut self) {
        self.0.waiting_bytes.fetch_sub(self.1, Relaxed);
    }
}

#[test]
fn a_full_intake_turns_writes_away_until_one_leaves() {
    use weir_cluster::{CommitRequest, CommitRequestId};
    use weir_types::Position;
    let request = |count, has_commands| {
        let empty = CommitRequest::new(CommitRequestId { origin: 1, sequence: 1 }, Position(0));
        Submit(vec![Envelope { has_commands, ..Envelope::new(&empty, Position(0)) }; count])
    };
    let intake = Intake::new(10 * TICKET_BYTES);
    let (_small, large) = (intake.admit(&request(1, false)), intake.admit(&request(12, false)));
    assert!(large.is_some() && intake.admit(&request(1, false)).is_none());
    assert!(intake.admit(&request(1, true)).is_some());
    drop(large);
    assert!(intake.admit(&request(1, false)).is_some());
}
