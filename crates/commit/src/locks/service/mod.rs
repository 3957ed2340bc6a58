//! The leader's side of the [protocol](super::protocol): the workers' calls, and their claims after an election.
//!
//! Calls are worked through in order, and in [turns](LockService::work) of a few milliseconds, between which the leader makes
//! entries and Raft sends heartbeats. An operation begins only when all that came before it has had its full effect.
//!
//! A new leader has no locks, and waits for their [holders](super::holders) to reclaim them. The entry after a lease has ended
//! revokes its worker's locks, and so does the one after the leader has given up on a holder. A claim is good only if
//! no entry has revoked it since it was last confirmed, so a lock that is reclaimed has been respected all along, whatever any clock has done.

mod calls;
mod requests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_format::Version;
use weir_net::Address;
use weir_plan::Read;
use weir_types::{Position, TableId};

use self::calls::Call;
use self::requests::keep_reads;
use super::leases::{LEASE_MICROS, Leases};
use super::postponed::Postponed;
use super::table::LockTable;
use super::{Area, Holders, LockCall, LockNote, LockReply, Outcome, Release, Resource};

/// A pause of the leader, or a jump of the clock, ages nothing by more than this.
const MAX_STEP_MICROS: i64 = 200_000;
/// The [work](LockService::work_done) of a turn. A unit takes about 0.1 µs, and a lock about ten of them.
const TURN: u64 = 16 << 10;
/// The least time between two searches of all waits for deadlocks, and what each unit of a search's work adds to that.
const SEARCH_MICROS: i64 = 100_000;
const SEARCH_MICROS_PER_WORK: i64 = 4;

/// What the service must know of the log.
pub(crate) trait LogView {
    /// The leader's term, and the last committed position.
    fn committed(&self) -> Stamp;
    /// The last position at which a proposal has been committed. A proposal that is lost leaves its position to a blank.
    fn last_proposal(&self) -> Position;
    /// Whether this log has `stamp`, and no entry after it that revokes the locks of `worker`.
    fn has_revoked_nothing_since(&self, worker: &Address, stamp: Stamp) -> bool;
    /// If any of `reads` has changed since `snapshot`, a position that has the change.
    fn changed(&self, reads: &[Read], snapshot: Position) -> Option<Position>;
    /// How many locks there is memory for.
    fn capacity(&self) -> usize;
    /// The cluster's format.
    fn format(&self) -> Version;
    /// The key or the table of which `read` covers all.
    fn resource_of(&self, read: &Read) -> Option<Resource>;
    /// The table of `read`, unless its index is gone.
    fn table_of(&self, read: &Read) -> Option<TableId>;

    /// Whether an entry may have a [`LockNote`]. In format 2 the next leader may be of release 0.3, which would grant locks
    /// and note nothing.
    fn takes_notes(&self) -> bool {
        self.format() >= Version(3)
    }
}

#[derive(Default)]
pub(crate) struct LockService {
    pub table: LockTable,
    pub holders: Holders,
    leases: Leases,
    /// The calls that have not been worked through. Only the first can have been begun.
    calls: VecDeque<Call>,
    postponed: Postponed,
    /// The owner whose request was begun last, if it has yet to be charged for its reads.
    uncharged: Option<LockOwner>,
    /// By their floors, the grants whose floors have yet to be committed. If the last holder's commit is lost, that one reclaims the
    /// lock and commits again. A worker that knew of its grant could then reclaim the lock too, with what it had read before that commit.
    withheld: BTreeMap<Position, Vec<Withheld>>,
    /// The workers whose locks the next entry must revoke, and whether it must revoke those of all.
    revoked: BTreeSet<Address>,
    revokes_all: bool,
    clock: Option<i64>,
    next_search: i64,
    /// The work that the table's index has not counted.
    other_work: u64,
}

type Withheld = (Address, (LockOwner, u64, Outcome));

impl LockService {
    /// That of a leader whose log ends at `start`.
    pub fn new(start: Position, holders: Holders) -> LockService {
        let mut service = LockService { holders, ..Self::default() };
        (service.table.position, service.table.handovers.start) = (start, start);
        service
    }

    /// Stops waiting for each worker that `has_none` of its locks left, and has said so after the given position.
    pub fn stop_awaiting(&mut self, has_none: impl Fn(&Address, Position) -> bool) {
        let (start, was_guessing) =
            (self.table.handovers.start, self.holders.is_reserved(Area::Anywhere));
        self.holders.stop_awaiting(|worker| has_none(worker, start));
        // Writes go on from here, though a worker that is down may have had rows locked.
        self.revokes_all |= was_guessing && !self.holders.is_reserved(Area::Anywhere);
    }

    /// Whether `owner` may have only a part of its locks back.
    pub fn is_reclaiming(&self, owner: LockOwner) -> bool {
        self.table.owners.get(&owner).is_some_and(|it| self.leases.is_reclaiming(&it.worker))
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty() || !self.withheld.is_empty()
    }

    /// Finds the requests that need be postponed no longer, and tells of the grants that need be withheld no longer.
    pub fn resume(&mut self, log: &impl LogView) {
        let later = self.withheld.split_off(&self.last_safe(log).next());
        for (worker, outcome) in
            std::mem::replace(&mut self.withheld, later).into_values().flatten()
        {
            self.leases.tell(&worker, outcome);
        }
        self.postponed.review(&mut self.holders, log.committed().position);
    }

    /// The last position whose proposal cannot be lost.
    fn last_safe(&self, log: &impl LogView) -> Position {
        log.last_proposal().max(self.table.handovers.start)
    }

    pub fn take_news(&mut self) -> BTreeSet<Address> {
        self.leases.take_news()
    }

    /// What to tell `worker` now.
    pub fn reply(&self, worker: &Address, lease: CommitRequestId, stamp: Stamp) -> LockReply {
        LockReply { stamp, renewal: self.leases.renewal(worker, lease) }
    }

    /// Begins the entry at `position`, and gives its note. Also says whether it revokes every worker's locks.
    pub fn tick(
        &mut self,
        position: Position,
        wall_clock_micros: i64,
        log: &impl LogView,
    ) -> (Option<LockNote>, bool) {
        let before = self.clock.replace(wall_clock_micros).unwrap_or(wall_clock_micros);
        let earlier = self.table.now;
        let now = earlier + (wall_clock_micros - before).clamp(0, MAX_STEP_MICROS);
        (self.table.position, self.table.now) = (position, now);
        // Entries can be a thousand a second, and owners as many.
        if now / MAX_STEP_MICROS != earlier / MAX_STEP_MICROS {
            self.leases.silent(now).iter().for_each(|worker| self.end_lease(worker));
            self.table.expire();
        }
        if now >= LEASE_MICROS && self.holders.is_any_absent() {
            // One that is still sending its claims has renewed its lease with each.
            let was_guessing = self.holders.is_reserved(Area::Anywhere);
            let silent = self.holders.stop_awaiting(|worker| !self.leases.is_reclaiming(worker));
            self.revokes_all |= was_guessing && !silent.is_empty();
            self.revoked.extend(silent);
        }
        if self.holders.is_due(now, log.takes_notes()) {
            self.resume(log);
            for state in self.table.owners.values() {
                for &(_, area) in &state.areas {
                    self.holders.note(&state.worker, area, position);
                }
            }
        }
        let mut note = self.holders.next_note(position, now, log.takes_notes());
        match std::mem::take(&mut self.revoked) {
            workers if workers.is_empty() => {}
            workers if log.takes_notes() => note.get_or_insert_default().revoked = workers,
            _ => self.revokes_all = true,
        }
        (note, std::mem::take(&mut self.revokes_all))
    }

    fn end_lease(&mut self, worker: &Address) {
        self.leases.end(worker);
        self.holders.retire(worker);
        self.postponed.withdraw_all_of(worker);
        self.withheld.values_mut().for_each(|grants| grants.retain(|(of, _)| of != worker));
        let owners = self.table.owners.iter().filter(|(_, state)| state.worker == *worker);
        for owner in Vec::from_iter(owners.map(|(&owner, _)| owner)) {
            self.revoked.insert(worker.clone());
            self.table.release(owner, Release::All);
        }
    }

    /// Takes `call`, to be [worked](Self::work) through. One with no operations is done at once, so that no backlog costs a lease.
    pub fn receive(&mut self, call: LockCall, log: &impl LogView) {
        let (is_poll, mut call) = (call.operations.is_empty(), Call { call, left: None });
        match is_poll {
            true => while self.go_on_with(&mut call, log).is_some() {},
            false => self.calls.push_back(call),
        }
    }

    /// Whether a call has yet to have its full effect.
    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub fn has_work(&self) -> bool {
        self.table.has_ended()
            || self.table.has_chores()
            || self.uncharged.is_some()
            || self.is_search_due()
            || self.postponed.has_ready()
            || self.has_calls()
    }

    fn is_search_due(&self) -> bool {
        self.table.has_waiters() && self.table.now >= self.next_search
    }

    /// All the work so far, in searches of a tree or the like.
    pub fn work_done(&self) -> u64 {
        self.table.index.work() + self.other_work
    }

    /// Does a turn's worth of work. Only a search for deadlocks, and a step that goes through one request, can prolong it.
    pub fn work(&mut self, log: &impl LogView) {
        let end = self.work_done() + TURN;
        while self.work_done() < end && self.has_work() {
            self.other_work += 1;
            if let Some(ended) = self.table.take_ended() {
                self.conclude(ended, log);
            } else if self.table.has_chores() {
                self.table.step();
            } else if let Some(owner) = self.uncharged.take() {
                let room = self.room_for_reads(log);
                self.table.charge(owner, |request| keep_reads(request, room, log));
            } else if self.is_search_due() {
                let before = self.work_done();
                self.table.break_all_deadlocks();
                let pause = (self.work_done() - before) as i64 * SEARCH_MICROS_PER_WORK;
                self.next_search = self.table.now + SEARCH_MICROS + pause;
            } else if let Some(asked) = self.postponed.take_ready() {
                self.ask(asked, log);
            } else if let Some(mut call) = self.calls.pop_front()
                && self.go_on_with(&mut call, log).is_some()
            {
                self.calls.push_front(call);
            }
        }
    }
}
