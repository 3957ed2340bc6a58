//! A worker's side of the [lock protocol](weir_commit::locks): what it holds, and what it has yet to send.
//!
//! When the leader does not know its lease, the worker opens another. That one's first call reclaims all the
//! locks, and repeats the requests that have had no outcome.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;
use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_commit::locks::{
    Action, Held, LEASE, LockCall, LockReply, OnConflict, Operation, Outcome, Release, Renewal,
    Request,
};
use weir_net::Address;
use weir_planted::Bug;

/// A worker that has not had its lease confirmed for this long gives its locks up, before the leader gives them away.
/// A tenth of a lease is for a leader that has been replaced and does not know it, and a tenth for the clocks.
const PATIENCE: Duration = Duration::from_secs(LEASE.as_secs() * 8 / 10);

/// Is called when an owner's locks have been lost. It must not use the lease.
pub type OnLoss = Arc<dyn Fn() + Send + Sync>;

/// All the locks of one worker.
#[derive(Default)]
pub struct LockLease {
    state: Mutex<State>,
    /// Wake the task that sends operations, and the one that polls.
    pub(super) to_send: Notify,
    pub(super) to_poll: Notify,
    /// How many operations, over all leases, need not be sent any more.
    settled: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    /// Counts the leases.
    number: u64,
    /// Where the leader opened this one, once it has said so.
    opened: Option<Stamp>,
    /// As of which the leader last confirmed the locks.
    stamp: Stamp,
    /// Since when it has been waiting for a confirmation.
    unconfirmed: Option<Instant>,
    /// The operations that are not acknowledged, and how many of this lease came before them.
    outgoing: Vec<Operation>,
    sent: u64,
    received: u64,
    /// How many operations there have been, over all leases.
    queued: u64,
    owners: BTreeMap<LockOwner, Holdings>,
}

struct Holdings {
    transaction: u64,
    held: Vec<Held>,
    pending: Option<(u64, Request, oneshot::Sender<Outcome>)>,
    on_loss: OnLoss,
}

impl LockLease {
    /// Sends the request with this `serial` number. If no leader can be reached, it gets no outcome.
    pub fn ask(
        &self,
        (owner, transaction): (LockOwner, u64),
        (serial, request): (u64, Request),
        on_loss: &OnLoss,
    ) -> oneshot::Receiver<Outcome> {
        let ((sender, outcome), copy) = (oneshot::channel(), request.clone());
        let mut state = self.state.lock();
        let new =
            || Holdings { transaction, held: vec![], pending: None, on_loss: on_loss.clone() };
        let holdings = state.owners.entry(owner).or_insert_with(new);
        (holdings.transaction, holdings.pending) = (transaction, Some((serial, copy, sender)));
        state.push(Operation { owner, transaction, action: Action::Ask(serial, request) });
        self.to_send.notify_one();
        outcome
    }

    /// Gives up some locks of `owner`, which is now in this `transaction`.
    pub fn release(&self, (owner, transaction): (LockOwner, u64), which: Release) {
        let mut state = self.state.lock();
        if state.forget(owner, transaction, which) {
            state.push(Operation { owner, transaction, action: Action::Release(which) });
            self.to_send.notify_one();
        }
    }

    /// Tells one lease from the next.
    pub fn number(&self) -> u64 {
        self.state.lock().number
    }

    /// Forgets the locks that a commit has released, which was sent under the lease with this `number`.
    pub fn committed(&self, (owner, transaction): (LockOwner, u64), number: u64) {
        let mut state = self.state.lock();
        // Otherwise they may have been reclaimed after the commit.
        if state.number == number && state.opened.is_some() {
            state.forget(owner, transaction, Release::Committed);
        }
        drop(state);
        self.release((owner, transaction), Release::Committed);
    }

    /// Waits until the leader has had all that has been released so far.
    pub async fn flush(&self) {
        let queued = self.state.lock().queued;
        let _ = self.settled.subscribe().wait_for(|&settled| settled >= queued).await;
    }

    /// Ends the lease if it has no locks, and waits until the leader knows. From the next entry on, no later leader
    /// will wait for this worker.
    pub async fn end(&self) {
        {
            let mut state = self.state.lock();
            if !state.owners.is_empty() {
                return;
            }
            // A lease ends when the next one is opened, which takes an operation.
            state.reopen();
            let action = Action::Release(Release::All);
            state.push(Operation { owner: LockOwner::MIN, transaction: 0, action });
        }
        self.to_send.notify_one();
        self.flush().await;
    }

    pub(super) fn has_any(&self) -> bool {
        !self.state.lock().owners.is_empty()
    }

    /// As of which the leader last confirmed the locks.
    pub fn stamp(&self) -> Stamp {
        self.state.lock().stamp
    }

    /// Gives all the locks up if they have gone unconfirmed for too long. Says how much longer they may.
    pub fn expire(&self) -> Duration {
        // Only a worker whose clock has stood still claims locks that others have had since.
        if Bug::ReclaimAfterRevocation.is_planted() {
            return PATIENCE;
        }
        let mut state = self.state.lock();
        let left =
            PATIENCE.saturating_sub(state.unconfirmed.map_or(Duration::ZERO, |it| it.elapsed()));
        if left.is_zero() {
            state.give_up();
            self.note_settled(&state);
        }
        left
    }

    /// The next call that sends operations, or that `is_poll`, if one is needed.
    pub(super) fn next_call(
        &self,
        (worker, origin): (&Address, u64),
        is_poll: bool,
    ) -> Option<LockCall> {
        self.expire();
        let mut state = self.state.lock();
        if state.owners.is_empty() && state.outgoing.is_empty() {
            state.unconfirmed = None;
        }
        let can_poll = state.opened.is_some() && !state.owners.is_empty();
        (if is_poll { can_poll } else { !state.outgoing.is_empty() }).then_some(())?;
        state.unconfirmed.get_or_insert_with(Instant::now);
        Some(LockCall {
            worker: worker.clone(),
            lease: CommitRequestId { origin, sequence: state.number },
            opens: state.opened.is_none(),
            sent: state.sent,
            operations: if is_poll { Vec::new() } else { state.outgoing.clone() },
            received: state.received,
        })
    }

    /// Takes in the `reply` to a call that was made at `began`, under the lease with this `number`, and had its
    /// operations up to `sent`. Says whether it is from the latest leader that has answered.
    pub(super) fn accept(
        &self,
        (number, sent, began): (u64, u64, Instant),
        reply: LockReply,
    ) -> bool {
        let mut state = self.state.lock();
        if reply.stamp.term < state.stamp.term {
            return false;
        } else if number != state.number {
            return true;
        }
        match reply.renewal {
            Some(renewal) if state.opened.is_none_or(|opened| opened == renewal.opened) => {
                state.unconfirmed = state.unconfirmed.max(Some(began));
                (state.opened, state.stamp) = (Some(renewal.opened), state.stamp.max(reply.stamp));
                state.renew(sent, renewal);
                self.to_poll.notify_one();
            }
            _ => state.reopen(),
        }
        if !state.outgoing.is_empty() {
            self.to_send.notify_one();
        }
        self.note_settled(&state);
        true
    }

    fn note_settled(&self, state: &State) {
        let settled = state.queued - state.outgoing.len() as u64;
        self.settled.send_if_modified(|old| std::mem::replace(old, settled) != settled);
    }
}

impl State {
    fn push(&mut self, operation: Operation) {
        self.queued += 1;
        self.outgoing.push(operation);
    }

    /// Says whether there was anything to forget.
    fn forget(&mut self, owner: LockOwner, transaction: u64, which: Release) -> bool {
        let Some(holdings) = self.owners.get_mut(&owner) else { return false };
        holdings.transaction = transaction;
        let had_request = holdings.pending.take_if(|pending| which.withdraws(pending.0)).is_some();
        let released = holdings.held.extract_if(.., |held| which.covers(held)).count();
        if holdings.held.is_empty() && holdings.pending.is_none() {
            self.owners.remove(&owner);
        }
        had_request || released > 0
    }

    fn renew(&mut self, sent: u64, Renewal { first, outcomes, .. }: Renewal) {
        self.outgoing.drain(..sent.saturating_sub(self.sent) as usize);
        self.sent = self.sent.max(sent);
        assert!(first <= self.received, "the leader drops only what has been acknowledged");
        for (owner, serial, outcome) in outcomes.into_iter().skip((self.received - first) as usize)
        {
            self.received += 1;
            match outcome {
                Outcome::Lost => self.lose(owner),
                outcome => self.deliver(owner, serial, outcome),
            }
        }
    }

    fn deliver(&mut self, owner: LockOwner, serial: u64, outcome: Outcome) {
        let Some(holdings) = self.owners.get_mut(&owner) else { return };
        // If it has been withdrawn, the release of its locks is on its way.
        let Some((_, request, sender)) = holdings.pending.take_if(|it| it.0 == serial) else {
            return;
        };
        if let (Request::Acquire(request), Outcome::Granted(grant)) = (request, &outcome) {
            let since = grant.changed.unwrap_or(request.snapshot);
            let since = (!request.reads.is_empty()).then_some(since);
            let held = |&lock| Held { lock, serial, since };
            match request.on_conflict {
                OnConflict::Skip { width, .. } => {
                    let taken = grant.taken.iter().map(|at| &request.locks[at * width..][..width]);
                    holdings.held.extend(taken.flatten().map(held));
                }
                _ => holdings.held.extend(request.locks.iter().map(held)),
            }
        }
        if holdings.held.is_empty() {
            self.owners.remove(&owner);
        }
        let _ = sender.send(outcome);
    }

    fn lose(&mut self, owner: LockOwner) {
        let Some(Holdings { transaction, pending, on_loss, .. }) = self.owners.remove(&owner)
        else {
            return;
        };
        on_loss();
        if let Some((.., sender)) = pending {
            let _ = sender.send(Outcome::Lost);
            self.push(Operation { owner, transaction, action: Action::Release(Release::All) });
        }
    }

    fn give_up(&mut self) {
        for holdings in std::mem::take(&mut self.owners).into_values() {
            if holdings.held.iter().any(|held| !held.lock.purpose.is_brief()) {
                (holdings.on_loss)();
            }
        }
        self.unconfirmed = None;
        self.reopen();
    }

    /// Begins another lease.
    fn reopen(&mut self) {
        (self.number, self.opened) = (self.number + 1, None);
        (self.outgoing, self.sent, self.received) = Default::default();
        let mut operations = Vec::new();
        for (&owner, Holdings { transaction, held, pending, .. }) in &mut self.owners {
            held.retain(|held| !held.lock.purpose.is_brief());
            let claim = (!held.is_empty()).then(|| Action::Reclaim(self.stamp, held.clone()));
            let ask = pending.as_ref().map(|(serial, it, _)| Action::Ask(*serial, it.clone()));
            let operation = |action| Operation { owner, transaction: *transaction, action };
            operations.extend(claim.into_iter().chain(ask).map(operation));
        }
        self.owners.retain(|_, it| !it.held.is_empty() || it.pending.is_some());
        operations.into_iter().for_each(|operation| self.push(operation));
    }
}
