//! The workers' calls about locks, at the leader. One that brings operations is answered at once. One that only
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

/// At most one for each worker.
#[derive(Default)]
pub struct LockPolls(BTreeMap<Address, Poll>);

struct Poll {
    lease: CommitRequestId,
    due: Instant,
    reply: oneshot::Sender<LockReply>,
}

impl LockPolls {
    pub fn receive(&mut self, ticket: LockTicket, checker: &mut Checker, history: &History) {
        let LockTicket { call, reply } = ticket;
        let (worker, lease) = (call.worker.clone(), call.lease);
        let is_poll = call.operations.is_empty();
        checker.receive(history, call);
        let answer = checker.reply(history, &worker, lease);
        let mut news = checker.take_lock_news();
        news.remove(&worker);
        if is_poll && answer.renewal.as_ref().is_some_and(|it| it.outcomes.is_empty()) {
            self.0.insert(worker, Poll { lease, due: Instant::now() + LOCK_POLL_HOLD, reply });
        } else {
            let _ = reply.send(answer);
        }
        for (worker, poll) in news.iter().filter_map(|worker| self.0.remove_entry(worker)) {
            let _ = poll.reply.send(checker.reply(history, &worker, poll.lease));
        }
    }

    /// To be called after each proposal.
    pub fn answer(&mut self, checker: &mut Checker, history: &History) {
        let (news, now) = (checker.take_lock_news(), Instant::now());
        let is_due = |worker: &Address, poll: &mut Poll| poll.due <= now || news.contains(worker);
        for (worker, poll) in self.0.extract_if(.., is_due) {
            let _ = poll.reply.send(checker.reply(history, &worker, poll.lease));
        }
    }
}
