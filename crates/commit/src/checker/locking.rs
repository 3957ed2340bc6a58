//! Where the conflict check and the [locks](crate::locks) meet.

use std::collections::BTreeSet;

use weir_cluster::{Command, CommitRequest, CommitRequestId, LockHolder, LockOwner, Stamp};
use weir_format::Version;
use weir_net::Address;
use weir_plan::{Catalog, KeyLock, LockStrength, Read};
use weir_planted::Bug;
use weir_types::{Change, PackedRow, Position, TableId};

use super::{Batch, Checker};
use crate::History;
use crate::locks::{
    Area, Lock, LockCall, LockReply, LockService, LogView, Obstacle, Purpose, Resource,
};
use crate::verdict::Refusal;

/// A refusal names at most so many of the locks that are in the way, since it is written in the log.
const MAX_NAMED_LOCKS: usize = 16;
/// The lock table holds one lock for so many tokens of the history, which makes it a third of the size.
const TOKENS_PER_LOCK: usize = 8;

impl Checker {
    /// Begins to do what a worker asks about locks. A call with operations may be answered once there are
    /// [no calls left](Self::has_lock_calls), and any other at once.
    pub fn receive(&mut self, history: &History, call: LockCall) {
        let has_operations = !call.operations.is_empty();
        self.batch(history, 0).with_locks(|locks, log| {
            locks.receive(call, log);
            if has_operations {
                locks.work(log);
            }
        });
    }

    /// Whether a call has yet to have its full effect.
    pub fn has_lock_calls(&self) -> bool {
        self.locks.has_calls()
    }

    /// Whether [`work_on_locks`](Self::work_on_locks) has anything to do.
    pub fn has_lock_work(&self) -> bool {
        self.locks.has_work()
    }

    /// Goes on reclaiming, granting and releasing locks, for a few milliseconds at most.
    pub fn work_on_locks(&mut self, history: &History) {
        self.batch(history, 0).with_locks(|locks, log| locks.work(log));
    }

    /// All the work that locks have taken.
    #[cfg(test)]
    pub(crate) fn lock_work_done(&self) -> u64 {
        self.locks.work_done()
    }

    /// What to tell the `worker` with this `lease` now.
    pub fn reply(&self, history: &History, worker: &Address, lease: CommitRequestId) -> LockReply {
        self.locks.reply(worker, lease, self.committed(history))
    }

    /// The workers for which [`reply`](Self::reply) has had something new since the last call.
    pub fn take_lock_news(&mut self) -> BTreeSet<Address> {
        self.locks.take_news()
    }

    /// Whether any transaction is waiting for a lock.
    pub fn has_lock_waiters(&self) -> bool {
        self.locks.table.has_waiters()
    }

    /// Stops waiting for the claims of each worker that has said that it `has_no_locks`, after it had the entry at the
    /// given position, with which this leader began.
    pub fn stop_awaiting(&mut self, has_no_locks: impl Fn(&Address, Position) -> bool) {
        self.locks.stop_awaiting(has_no_locks);
    }

    /// Whether a request for locks is waiting for the next entry.
    pub fn needs_entry(&self) -> bool {
        self.locks.holders.needs_entry()
    }

    /// Whether [`resume_locks`](Self::resume_locks) is to be called when an entry has been committed.
    pub fn has_postponed_locks(&self) -> bool {
        self.locks.has_postponed()
    }

    /// Takes up the requests for locks that were waiting for what `history` now has.
    pub fn resume_locks(&mut self, history: &History) {
        self.batch(history, 0).with_locks(|locks, log| {
            locks.resume(log);
            locks.work(log);
        });
    }

    fn committed(&self, history: &History) -> Stamp {
        Stamp { term: self.state.lineage.term(), position: history.last() }
    }
}

impl LogView for Batch<'_> {
    fn committed(&self) -> Stamp {
        self.checker.committed(self.history)
    }

    fn last_proposal(&self) -> Position {
        self.history.last_proposal
    }

    fn has_revoked_nothing_since(&self, worker: &Address, stamp: Stamp) -> bool {
        (self.history.revocations.last_of(worker)..=self.committed().position)
            .contains(&stamp.position)
            && self.checker.state.lineage.has(stamp)
    }

    fn changed(&self, reads: &[Read], snapshot: Position) -> Option<Position> {
        let nobody = CommitRequestId { origin: 0, sequence: 0 };
        let mut validation = CommitRequest::new(nobody, snapshot);
        (validation.reads, validation.reads_any_schema) = (reads.to_vec(), true);
        // If it does not know what was written, it does not know when either.
        let is_known = snapshot >= self.history.writes_known_after();
        self.conflict(&validation).map(|at| if is_known { at } else { self.span.last })
    }

    fn resource_of(&self, read: &Read) -> Option<Resource> {
        match read {
            Read::Key(index, key) | Read::Presence(index, key) => {
                Some(Resource::key(self.checker.state.catalog.index(*index)?, key))
            }
            Read::Table(table) => Some(Resource::table(*table)),
            Read::Schema(_) | Read::Range(..) => None,
        }
    }

    fn table_of(&self, read: &Read) -> Option<TableId> {
        read.table(&self.checker.state.catalog)
    }

    fn format(&self) -> Version {
        self.checker.state.format
    }

    fn capacity(&self) -> usize {
        self.history.max_tokens() / TOKENS_PER_LOCK
    }
}

impl Batch<'_> {
    pub(super) fn with_locks<T>(&mut self, work: impl FnOnce(&mut LockService, &Self) -> T) -> T {
        let mut locks = std::mem::take(&mut self.checker.locks);
        let result = work(&mut locks, self);
        self.checker.locks = locks;
        result
    }

    /// The owner whose locks `commit_request` may use.
    fn owner_of(&self, commit_request: &CommitRequest) -> Option<LockOwner> {
        let LockHolder { owner, transaction, .. } = commit_request.holder?;
        self.checker.locks.table.is_in(owner, transaction).then_some(owner)
    }

    /// Fails unless `commit_request` has the locks that it relies on, and its reads of earlier snapshots still hold.
    /// Takes out the reads that those locks vouch for, which the history may have forgotten.
    pub(super) fn check_own_locks(
        &self,
        commit_request: &mut CommitRequest,
    ) -> Result<(), Refusal> {
        let Checker { locks, state, .. } = &*self.checker;
        if commit_request.weak_locks.as_ref().is_some_and(|weak| state.have_lapsed(weak)) {
            return Err(Refusal::lost_locks());
        }
        // It would release only the locks that are back by now.
        if commit_request.holder.is_some_and(|it| locks.is_reclaiming(it.owner)) {
            return Err(Refusal::Deferred);
        }
        let unless_reclaimed =
            |lost| if locks.holders.is_any_absent() { Refusal::Deferred } else { lost };
        let fence = commit_request.holder.filter(|holder| holder.has_locks);
        if fence.is_some_and(|it| !locks.table.has_locks_of(it.owner, it.transaction))
            && !Bug::CommitWithoutLocks.is_planted()
        {
            return Err(unless_reclaimed(Refusal::lost_locks()));
        }
        for command in &commit_request.commands {
            if let Command::Publish(id) = command
                && let Some(it) = state.migrations.get(id).and_then(|it| it.migration.session_locks)
                && !locks.table.has_locks_of(it.owner, it.transaction)
            {
                return Err(unless_reclaimed(Refusal::lost_session_locks()));
            }
        }
        let CommitRequest { earlier_reads, reads, snapshot, indexes, .. } = commit_request;
        let catalog = &self.checker.state.catalog;
        let doomed = |at| Refusal::Doomed(Refusal::Conflict { at }.into());
        if indexes.iter().any(|&index| catalog.index(index).is_none()) {
            return Err(doomed(self.span.last));
        }
        let is_vouched = |read: &Read, snapshot, is_of_row: bool| {
            let kept = fence.zip(lock_that_keeps(read, is_of_row, catalog));
            kept.is_some_and(|(it, lock)| locks.table.vouches_for(it.owner, lock, snapshot))
        };
        for (snapshot, reads) in earlier_reads {
            if self.changed(reads, *snapshot).is_some() {
                reads.retain(|read| !is_vouched(read, *snapshot, false));
                if let Some(at) = self.changed(reads, *snapshot) {
                    return Err(doomed(at));
                }
            }
        }
        if fence.is_some() && self.changed(reads, *snapshot).is_some() {
            reads.retain(|read| !is_vouched(read, *snapshot, true));
        }
        Ok(())
    }

    /// Fails if `commit_request`, which was first sent after `born`, would change what another has locked.
    pub(super) fn check_others_locks(
        &self,
        commit_request: &CommitRequest,
        born: Position,
    ) -> Result<(), Refusal> {
        let table = &self.checker.locks.table;
        if self.may_meet_absent_locks(commit_request) {
            return Err(Refusal::Deferred);
        } else if table.len() == 0 {
            return Ok(());
        }
        let (owner, mut held, mut is_read) = (self.owner_of(commit_request), Vec::new(), false);
        let mut probe = |lock: Lock, is_lockable: bool| {
            match table.obstacle(lock, owner, born) {
                Some(Obstacle::Held) if is_lockable => held.push(lock),
                Some(Obstacle::Read) => is_read = true,
                Some(Obstacle::Held) | None => {}
            }
            held.len() < MAX_NAMED_LOCKS
        };
        if commit_request.base().is_some() {
            probe(write_lock(Resource::Catalog), false);
        }
        let mut runs = commit_request.changes.chunk_by(|a, b| a.table == b.table);
        let mut unchanged = commit_request.unchanged.iter().filter_map(|(index, key, strength)| {
            let resource = Resource::key(self.checker.state.catalog.index(*index)?, key);
            Some(Lock { resource, strength: *strength, purpose: Purpose::Write })
        });
        let _ = runs.all(|run| self.probe_changes(run, &mut probe))
            && unchanged.all(|lock| probe(lock, true));
        match (held.is_empty(), is_read) {
            (false, _) => Err(Refusal::Locked(held)),
            (true, true) => Err(Refusal::Deferred),
            (true, false) => Ok(()),
        }
    }

    /// Whether `commit_request` needs locks in a table where a worker has yet to reclaim its own.
    fn may_meet_absent_locks(&self, commit_request: &CommitRequest) -> bool {
        let (holders, catalog) = (&self.checker.locks.holders, &self.checker.state.catalog);
        let runs = commit_request.changes.chunk_by(|a, b| a.table == b.table);
        let written = runs.filter_map(|run| catalog.table(run[0].table)).flat_map(|table| {
            table.foreign_keys.iter().map(|key| key.references).chain([table.primary])
        });
        let indexes = written.chain(commit_request.unchanged.iter().map(|(index, ..)| *index));
        let mut areas = indexes.filter_map(|id| Some(Area::Table(catalog.index(id)?.table)));
        holders.is_any_absent() && areas.any(|area| holders.is_reserved(area))
    }

    /// Calls `probe` for each lock that these changes of one table need, until it says to stop. It is also told
    /// whether transactions take that lock, as they do not on the keys of other indexes.
    fn probe_changes(&self, run: &[Change], probe: &mut impl FnMut(Lock, bool) -> bool) -> bool {
        let (locks, catalog) = (&self.checker.locks.table, &*self.checker.state.catalog);
        // Commands may create the tables that come with them.
        let Some(table) = catalog.table(run[0].table) else { return true };
        let has_locks = |table| locks.has_any(Resource::table(table));
        let mut parents = table.foreign_keys.iter().filter_map(|key| catalog.index(key.references));
        if !has_locks(table.id) && !parents.any(|index| has_locks(index.table)) {
            return true;
        }
        let mut needed = Vec::new();
        run.iter().all(|change| {
            let unpack = |row: &Option<PackedRow>| Some(table.unpack(row.as_ref()?.as_bytes()));
            let (before, after) = (unpack(&change.before), unpack(&change.after));
            for index in catalog.indexes_of(table.id).iter().filter(|_| locks.has_read_locks()) {
                for row in before.iter().chain(&after) {
                    for width in 1..=index.columns.len() {
                        let key = row.key(&index.columns[..width]);
                        probe(write_lock(Resource::key(index, &key)), false);
                    }
                }
            }
            KeyLock::of_change((table, catalog), (before.as_ref(), after.as_ref()), &mut needed);
            needed.drain(..).all(|lock| probe(Lock::of_key(&lock, Purpose::Write), true))
        })
    }

    /// Releases the locks of an accepted `commit_request`, if it ends their transaction.
    pub(super) fn release_locks(&mut self, commit_request: &CommitRequest) {
        let ends = commit_request.holder.is_some_and(|holder| holder.ends);
        if let Some(owner) = self.owner_of(commit_request).filter(|_| ends) {
            self.checker.locks.table.commit(owner);
        }
    }
}

fn write_lock(resource: Resource) -> Lock {
    Lock { resource, strength: LockStrength::NoKeyUpdate, purpose: Purpose::Write }
}

/// The weakest lock under which nobody else can change what `read` found, if there is one. Unless it
/// `is_of_row`, it is that of a [`KeyLock`].
fn lock_that_keeps(
    read: &Read,
    is_of_row: bool,
    catalog: &Catalog,
) -> Option<(Resource, LockStrength)> {
    let (id, key, strength) = match read {
        Read::Key(id, key) => (*id, key, LockStrength::Share),
        Read::Presence(id, key) => (*id, key, LockStrength::KeyShare),
        Read::Table(table) if !is_of_row => {
            return Some((Resource::table(*table), LockStrength::Share));
        }
        _ => return None,
    };
    let index = catalog.index(id)?;
    let table = catalog.table(index.table)?;
    // A row is locked by its primary key. A lock on another key says only that no other row gains or loses that.
    (table.primary == id || !is_of_row || strength == LockStrength::KeyShare)
        .then(|| (Resource::key(index, key), strength))
}
