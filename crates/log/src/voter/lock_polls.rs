//! The workers' calls about locks, at the leader. One that brings operations is answered once those are done. One that only
//! polls is held until its worker has an outcome to fetch, or is due to have its lease confirmed.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_cluster::CommitRequestId;
use weir_commit::locks::{LockCall, LockReply};
use weir_commit::{Checker, History};
use weir_net::Address;

use crate::protocol::LOCK_POLL_HOLD;

/// A call in the sequencer's queue. Dropping it tells its worker to ask again.
pub struct LockTicket {
    pub call: LockCall,
    pub reply: oneshot::Sender<LockReply>,
}

#[derive(Default)]
pub struct LockPolls {
    /// The call that the checker is working through.
    current: Option<(Address, Poll)>,
    /// At most one for each worker.
    held: BTreeMap<Address, Poll>,
}

struct Poll {
    lease: CommitRequestId,
    due: Instant,
    reply: oneshot::Sender<LockReply>,
}

impl LockPolls {
    /// If the call has operations, the checker must have no work on locks left.
    pub fn receive(&mut self, ticket: LockTicket, checker: &mut Checker, history: &History) {
        let LockTicket { call, reply } = ticket;
        let poll = Poll { lease: call.lease, due: Instant::now() + LOCK_POLL_HOLD, reply };
        let (worker, is_poll) = (call.worker.clone(), call.operations.is_empty());
        checker.receive(history, call);
        if !is_poll {
            self.current = Some((worker, poll));
            return;
        }
        let answer = checker.reply(history, &worker, poll.lease);
        if answer.renewal.as_ref().is_some_and(|it| it.outcomes.is_empty()) {
            self.held.insert(worker, poll);
        } else {
            let _ = poll.reply.send(answer);
        }
    }

    /// To be called whenever the checker may have worked on locks.
    pub fn answer(&mut self, checker: &mut Checker, history: &History) {
        let (mut news, now) = (checker.take_lock_news(), Instant::now());
        if let Some((worker, call)) = self.current.take_if(|_| !checker.has_lock_calls())
            && call.reply.send(checker.reply(history, &worker, call.lease)).is_ok()
        {
            news.remove(&worker);
        }
        let is_due = |worker: &Address, poll: &mut Poll| poll.due <= now || news.contains(worker);
        for (worker, poll) in self.held.extract_if(.., is_due) {
            let _ = poll.reply.send(checker.reply(history, &worker, poll.lease));
        }
    }
}
