//! A worker's call, one operation at a time, and the claims among those.

use std::collections::{BTreeSet, VecDeque};

use weir_cluster::{LockOwner, Stamp};
use weir_net::Address;
use weir_planted::Bug;

use super::{LockService, LogView};
use crate::locks::postponed::Asked;
use crate::locks::{Action, Area, Held, LockCall, Operation, Outcome, Release};

/// So many locks of a claim are given back in one step.
const CLAIMED_AT_ONCE: usize = 256;

pub(super) struct Call {
    pub call: LockCall,
    /// Once it has been begun, the operations that are left.
    pub left: Option<VecDeque<Operation>>,
}

impl LockService {
    /// Does the next step of a call, unless there is none.
    pub(super) fn go_on_with(
        &mut self,
        Call { call, left }: &mut Call,
        log: &impl LogView,
    ) -> Option<()> {
        let Some(left) = left else {
            *left = Some(self.begin(call, log)?);
            return Some(());
        };
        let lease = self.leases.get(&call.worker, call.lease)?;
        let Some(Operation { owner, transaction, action }) = left.pop_front() else {
            lease.is_reclaiming &= call.is_reclaiming;
            // It has had the answer to its claims, so it believes in no lock that it has not been given back.
            if !call.opens && !call.is_reclaiming && self.holders.is_any_absent() {
                self.stop_awaiting(|absent, _| *absent == call.worker);
                self.resume(log);
            }
            return None;
        };
        match action {
            Action::Ask(serial, request) => {
                let worker = call.worker.clone();
                self.ask(Asked { worker, owner, transaction, serial, request }, log);
            }
            Action::Release(which) => {
                self.postponed.withdraw(owner, which);
                self.table.enter(owner, &call.worker, transaction);
                self.table.release(owner, which);
            }
            Action::Reclaim(..) if lease.lost.contains(&owner) => {}
            Action::Reclaim(confirmed, mut locks) => {
                let part = locks.split_off(locks.len().saturating_sub(CLAIMED_AT_ONCE));
                self.table.enter(owner, &call.worker, transaction);
                if !self.reclaim((&call.worker, owner), confirmed, &part, log) {
                    self.table.release(owner, Release::All);
                    self.leases.get(&call.worker, call.lease)?.lost.insert(owner);
                    self.leases.tell(&call.worker, (owner, 0, Outcome::Lost));
                } else if !locks.is_empty() {
                    let action = Action::Reclaim(confirmed, locks);
                    left.push_front(Operation { owner, transaction, action });
                }
                self.table.tidy(owner);
            }
        }
        Some(())
    }

    /// Opens or renews the lease of `call`, and gives the operations that are new.
    fn begin(&mut self, call: &mut LockCall, log: &impl LogView) -> Option<VecDeque<Operation>> {
        if self.leases.is_opened_by(call) {
            self.end_lease(&call.worker);
            self.leases.open(call, log.committed());
        }
        let Some(repeated) = self.leases.get(&call.worker, call.lease)?.renew(call, self.table.now)
        else {
            self.end_lease(&call.worker);
            return None;
        };
        call.operations.drain(..repeated);
        Some(std::mem::take(&mut call.operations).into())
    }

    /// Gives `owner` its `locks` back, if they have been respected ever since they were `confirmed`.
    fn reclaim(
        &mut self,
        (worker, owner): (&Address, LockOwner),
        confirmed: Stamp,
        locks: &[Held],
        log: &impl LogView,
    ) -> bool {
        let mut areas = BTreeSet::new();
        areas.extend(locks.iter().filter_map(|it| Some(Area::with_purpose(&it.lock)?.1)));
        if !Bug::ReclaimAfterRevocation.is_planted() {
            if !log.has_revoked_nothing_since(worker, confirmed) {
                return false;
            } else if !areas.iter().all(|&area| self.holders.is_reserved_for(worker, area)) {
                // Nor may any later leader give them back.
                self.revoked.insert(worker.clone());
                return false;
            }
        }
        for area in areas {
            self.holders.note(worker, area, confirmed.position);
        }
        locks.iter().all(|&held| self.table.reclaim(owner, held))
    }
}
