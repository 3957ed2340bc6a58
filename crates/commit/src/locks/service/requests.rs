//! A request, from its arrival to its outcome. One that must wait is charged for all the locks that it wants.

use std::collections::BTreeSet;

use weir_cluster::LockOwner;
use weir_format::Version;
use weir_plan::Read;
use weir_types::{HashSet, Position};

use super::{LockService, LogView};
use crate::locks::postponed::{Asked, Needs};
use crate::locks::protocol::weight_of_read;
use crate::locks::table::Ended;
use crate::locks::{Acquire, Lock, OnConflict, Outcome, Purpose, Request};

/// A request for so few locks may fill the table to twice its capacity, so large transactions cannot fail small ones.
const FEW_LOCKS: usize = 64;
/// Before format 5, the waits are told pair by pair if they are no more than this.
const MAX_PAIRS: usize = 1 << 16;

impl LockService {
    /// Refuses, postpones, answers or begins a request.
    pub(super) fn ask(&mut self, mut asked: Asked, log: &impl LogView) {
        if let Request::Acquire(request) = &asked.request {
            self.other_work += request.locks.len() as u64;
            if !self.has_room(request, log) {
                return self.leases.tell(&asked.worker, (asked.owner, asked.serial, Outcome::Full));
            }
        }
        self.table.enter(asked.owner, &asked.worker, asked.transaction);
        let (owner, needs) = (asked.owner, Needs::of(&asked));
        if !needs.are_met(&mut self.holders, log.committed().position) {
            let charge = match &mut asked.request {
                Request::Acquire(it) => {
                    it.locks.len() + keep_reads(it, self.room_for_reads(log), log)
                }
                _ => 0,
            };
            self.postponed.add(asked, needs, charge);
        } else if let Some(outcome) = self.take_up(owner, asked.serial, asked.request, log) {
            self.leases.tell(&asked.worker, (owner, asked.serial, outcome));
        }
        self.table.tidy(owner);
    }

    /// How many locks' worth of memory is taken or promised.
    fn load(&self) -> usize {
        self.table.load() + self.postponed.load()
    }

    fn has_room(&self, request: &Acquire, log: &impl LogView) -> bool {
        let most = match request.on_conflict {
            OnConflict::Skip { width, count } => {
                request.locks.len().min(width.saturating_mul(count))
            }
            // There is always room for a table's lock, which is what takes the place of too many.
            _ => request.locks.iter().filter(|it| !it.resource.is_table()).count(),
        };
        let room = log.capacity().max(FEW_LOCKS) * if most <= FEW_LOCKS { 2 } else { 1 };
        most == 0 || self.load() + most <= room
    }

    /// The reads of requests that wait leave half of the memory to locks.
    pub(super) fn room_for_reads(&self, log: &impl LogView) -> usize {
        (log.capacity() / 2).saturating_sub(self.load()).max(FEW_LOCKS)
    }

    /// Gives the outcome of a request that takes no locks.
    fn take_up(
        &mut self,
        owner: LockOwner,
        serial: u64,
        request: Request,
        log: &impl LogView,
    ) -> Option<Outcome> {
        let table = &mut self.table;
        let request = match request {
            Request::List => return Some(Outcome::Listed(table.index.list())),
            Request::Waits => {
                let most = (log.format() < Version(5)).then_some(MAX_PAIRS);
                let pairs = most.and_then(|most| table.waits_by_pairs(0..=i32::MAX, most));
                return Some(Outcome::Waits(pairs.unwrap_or_else(|| table.waits_by_groups())));
            }
            Request::WaitsOf(pid) => {
                return table.waits_by_pairs(pid..=pid, usize::MAX).map(Outcome::Waits);
            }
            Request::Acquire(request) => request,
        };
        if let OnConflict::Skip { width, .. } = request.on_conflict {
            let is_changed = |request: &Acquire, number: usize| {
                let reads = request.reads.get(number * width..(number + 1) * width);
                log.changed(reads.unwrap_or_default(), request.snapshot).is_some()
            };
            table.pick(owner, (serial, request), is_changed);
        } else {
            table.ask(owner, serial, request);
            self.uncharged = Some(owner);
        }
        None
    }

    /// Completes the outcome of a request, and tells its worker as soon as that is safe.
    pub(super) fn conclude(&mut self, ended: Ended, log: &impl LogView) {
        let Ended { owner, worker, serial, request, mut outcome } = ended;
        self.other_work += (request.locks.len() + request.reads.len()) as u64;
        let mut rests_on = Position(0);
        if let Outcome::Granted(grant) = &mut outcome {
            let locks = match request.on_conflict {
                OnConflict::Skip { width, .. } => {
                    let taken = grant.taken.iter().map(|at| &request.locks[at * width..][..width]);
                    taken.flatten().copied().collect()
                }
                OnConflict::Wait | OnConflict::Fail => {
                    grant.changed = log.changed(&request.reads, request.snapshot);
                    request.locks
                }
            };
            let floor = locks.iter().map(|lock| self.last_commit(lock)).max();
            grant.position = self.table.position;
            grant.floor = floor.max(grant.changed).unwrap_or_default();
            if log.format() >= Version(5) {
                let handovers = &self.table.handovers;
                let releases = locks.iter().filter_map(|lock| handovers.last_release(lock));
                (grant.last_release, grant.now) =
                    (releases.max().unwrap_or_default(), handovers.now());
            }
            if locks.iter().any(|lock| !lock.purpose.is_brief()) {
                rests_on = grant.floor;
            }
            // Of a key that came with no read, nothing has been checked.
            let checked =
                HashSet::from_iter(request.reads.iter().filter_map(|it| log.resource_of(it)));
            for lock in locks.into_iter().filter(|it| it.purpose == Purpose::Transaction) {
                let mut covering = [lock.resource].into_iter().chain(lock.resource.parent());
                if covering.any(|it| checked.contains(&it)) {
                    self.table.vouch(
                        owner,
                        lock,
                        serial,
                        grant.changed.unwrap_or(request.snapshot),
                    );
                }
            }
        }
        if rests_on <= self.last_safe(log) {
            self.leases.tell(&worker, (owner, serial, outcome));
        } else {
            self.withheld.entry(rests_on).or_default().push((worker, (owner, serial, outcome)));
        }
    }

    /// A position that covers the commits of all who have held a lock that conflicts with `lock`.
    fn last_commit(&self, lock: &Lock) -> Position {
        match lock.purpose.is_brief() || lock.resource.is_table() {
            true => self.table.position,
            false => self.table.handovers.last_commit(lock),
        }
    }
}

/// Gives how many locks' worth of memory the reads of `request` take. If they do not fit in `room`, their tables take their
/// place, so its statement may be run again for nothing.
pub(super) fn keep_reads(request: &mut Acquire, room: usize, log: &impl LogView) -> usize {
    let weight = |request: &Acquire| request.reads.iter().map(weight_of_read).sum();
    // The reads of candidates are known by their places.
    if weight(request) > room && !matches!(request.on_conflict, OnConflict::Skip { .. }) {
        let whole = |read: Read| match read {
            Read::Schema(_) => read,
            _ => log.table_of(&read).map_or(read, Read::Table),
        };
        let mut reads = BTreeSet::new();
        reads.extend(request.reads.drain(..).map(whole));
        request.reads = reads.into_iter().collect();
    }
    weight(request)
}
