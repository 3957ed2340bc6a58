//! A worker's side of the [lock protocol](weir_commit::locks): what it holds, and what it has yet to send.
//!
//! When the leader does not know its lease, the worker opens another. That one begins by reclaiming all the
//! locks, and then repeats the requests that have had no outcome. No call carries more than a few thousand locks or one request.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;
use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_commit::locks::{
    Action, Held, HeldLocks, LEASE, Lock, LockCall, LockReply, OnConflict, Operation, Outcome,
    Release, Renewal, Request,
};
use weir_format::Version;
use weir_net::Address;
use weir_planted::Bug;
use weir_types::{HashMap, Position};

/// A worker that has not had its lease confirmed for this long gives its locks up, before the leader gives them away.
/// A tenth of a lease is for a leader that has been replaced and does not know it, and a tenth for the clocks.
const PATIENCE: Duration = Duration::from_secs(LEASE.as_secs() * 8 / 10);

/// The most [weight](Operation::weight) of a call that has several operations, and the most locks of one claim.
const MAX_CALL_WEIGHT: usize = 16 << 10;
const MAX_CLAIMED: usize = 4000;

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
    /// The latest of the leader's replies.
    stamp: Stamp,
    /// The latest that has confirmed all the locks. One that came while some were yet to be reclaimed has not.
    confirmed: Stamp,
    /// How many operations of this lease are claims. They come first.
    claims: u64,
    /// Whether the cluster's format lets them be cut up, and spread over calls.
    claims_in_parts: bool,
    /// Since when it has been waiting for a confirmation.
    unconfirmed: Option<Instant>,
    /// The operations that are not acknowledged, and how many of this lease came before them.
    outgoing: VecDeque<Operation>,
    sent: u64,
    received: u64,
    /// How many operations there have been, over all leases.
    queued: u64,
    owners: BTreeMap<LockOwner, Holdings>,
}

struct Holdings {
    transaction: u64,
    /// Each with its [`Held::since`].
    held: HeldLocks<Option<Position>>,
    /// The request that took each of those.
    serials: HashMap<Lock, u64>,
    pending: Option<Pending>,
    on_loss: OnLoss,
}

/// A request that has had no outcome.
struct Pending {
    serial: u64,
    request: Request,
    sender: oneshot::Sender<Outcome>,
    /// How many operations came before it, over all leases.
    place: u64,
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
        let new = || {
            let (held, serials, pending) = Default::default();
            Holdings { transaction, held, serials, pending, on_loss: on_loss.clone() }
        };
        let pending = Pending { serial, request: copy, sender, place: state.queued };
        let holdings = state.owners.entry(owner).or_insert_with(new);
        (holdings.transaction, holdings.pending) = (transaction, Some(pending));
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
        if state.number == number && state.opened.is_some() && !state.is_reclaiming() {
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
        let state = self.state.lock();
        !state.owners.is_empty() || state.is_reclaiming()
    }

    /// As of which the leader last confirmed the locks.
    pub fn confirmed(&self) -> Stamp {
        self.state.lock().confirmed
    }

    /// That of the leader's latest reply.
    pub(super) fn stamp(&self) -> Stamp {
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
        format: Version,
    ) -> Option<LockCall> {
        self.expire();
        let mut state = self.state.lock();
        state.claims_in_parts |= format >= Version(5);
        if state.owners.is_empty() && state.outgoing.is_empty() {
            state.unconfirmed = None;
        }
        let can_poll = state.opened.is_some() && !state.is_reclaiming() && !state.owners.is_empty();
        (if is_poll { can_poll } else { !state.outgoing.is_empty() }).then_some(())?;
        state.unconfirmed.get_or_insert_with(Instant::now);
        let (opens, mut count) = (state.opened.is_none(), if is_poll { 0 } else { state.batch() });
        // An older leader takes any call after the first for the end of the claims.
        if opens && !state.claims_in_parts {
            count = count.max(state.claims as usize);
        }
        Some(LockCall {
            worker: worker.clone(),
            lease: CommitRequestId { origin, sequence: state.number },
            opens,
            sent: state.sent,
            operations: state.outgoing.range(..count).cloned().collect(),
            received: state.received,
            is_reclaiming: if opens {
                (count as u64) < state.claims
            } else {
                state.is_reclaiming()
            },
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
                if !state.is_reclaiming() {
                    state.confirmed = state.confirmed.max(reply.stamp);
                }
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
        self.outgoing.push_back(operation);
    }

    fn is_reclaiming(&self) -> bool {
        self.sent < self.claims
    }

    /// How many of the outgoing operations go in one call.
    fn batch(&self) -> usize {
        let mut weight = 0;
        let fitting = self.outgoing.iter().take_while(|operation| {
            weight += operation.weight();
            weight <= MAX_CALL_WEIGHT
        });
        fitting.count().max(1)
    }

    /// Says whether there was anything to forget.
    fn forget(&mut self, owner: LockOwner, transaction: u64, which: Release) -> bool {
        let Some(holdings) = self.owners.get_mut(&owner) else { return false };
        holdings.transaction = transaction;
        let had_request =
            holdings.pending.take_if(|pending| which.withdraws(pending.serial)).is_some();
        let released = holdings.held.take(which, |lock| holdings.serials.get(&lock).copied());
        if holdings.held.is_empty() && holdings.pending.is_none() {
            self.owners.remove(&owner);
        } else {
            released.iter().for_each(|(lock, ..)| _ = holdings.serials.remove(&lock));
        }
        had_request || !released.is_empty()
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
        let Some(Pending { request, sender, .. }) =
            holdings.pending.take_if(|it| it.serial == serial)
        else {
            return;
        };
        if let (Request::Acquire(request), Outcome::Granted(grant)) = (request, &outcome) {
            let since = grant.changed.unwrap_or(request.snapshot);
            let since = (!request.reads.is_empty()).then_some(since);
            let hold = |&lock| holdings.hold(Held { lock, serial, since });
            match request.on_conflict {
                OnConflict::Skip { width, .. } => {
                    let taken = grant.taken.iter().map(|at| &request.locks[at * width..][..width]);
                    taken.flatten().for_each(hold);
                }
                _ => request.locks.iter().for_each(hold),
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
        if let Some(Pending { sender, .. }) = pending {
            let _ = sender.send(Outcome::Lost);
            self.push(Operation { owner, transaction, action: Action::Release(Release::All) });
        }
    }

    fn give_up(&mut self) {
        for holdings in std::mem::take(&mut self.owners).into_values() {
            if holdings.held.has_lasting() {
                (holdings.on_loss)();
            }
        }
        self.unconfirmed = None;
        self.reopen();
    }

    /// Begins another lease.
    fn reopen(&mut self) {
        // An older leader could refuse one part of an owner's claim, and let it commit with the others.
        let most_claimed = if self.claims_in_parts { MAX_CLAIMED } else { usize::MAX };
        (self.number, self.opened) = (self.number + 1, None);
        (self.outgoing, self.sent, self.received) = Default::default();
        let (mut claims, mut asks) = (Vec::new(), BTreeMap::new());
        for (&owner, Holdings { transaction, held, serials, pending, .. }) in &mut self.owners {
            held.take_for(|it| it.is_brief())
                .iter()
                .for_each(|(lock, ..)| _ = serials.remove(&lock));
            let operation = |action| Operation { owner, transaction: *transaction, action };
            let mut locks = held.iter().map(|(lock, serial, &since)| Held { lock, serial, since });
            while let part = Vec::from_iter(locks.by_ref().take(most_claimed))
                && !part.is_empty()
            {
                claims.push(operation(Action::Reclaim(self.confirmed, part)));
            }
            if let Some(Pending { serial, request, place, .. }) = pending {
                asks.insert(*place, operation(Action::Ask(*serial, request.clone())));
            }
        }
        self.owners.retain(|_, it| !it.held.is_empty() || it.pending.is_some());
        self.claims = claims.len() as u64;
        claims.into_iter().chain(asks.into_values()).for_each(|operation| self.push(operation));
    }
}

impl Holdings {
    /// A lock that is granted again stays that of its first request, as at the leader.
    fn hold(&mut self, Held { lock, serial, since }: Held) {
        if *self.serials.entry(lock).or_insert(serial) == serial {
            self.held.insert(lock, serial, since);
        }
    }
}
