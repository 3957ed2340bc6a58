//! A statement that writes or says `FOR UPDATE` runs first, and then locks its rows and keys.
//!
//! The grant says whether they have changed since its snapshot. If so, the statement is undone, the transaction is
//! [refreshed](super::refresh), and the statement is run again, with its locks still held. So only the reads of earlier
//! statements can fail it.
//!
//! A batch whose client has seen nothing can be run again as a whole. So it takes no lock for its writes, until its
//! client asks for their replies, it has lost, or a statement [could tell](crate::shortcut).

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::Instant;
use weir_exec::{SavedValues, Savepoint, WantedLocks};
use weir_log::Step;
use weir_log::locks::{Lock, Purpose, Resource};
use weir_plan::{KeyLock, KeyLockKind, Read, WaitPolicy};
use weir_sql::Statement;
use weir_txn::contention::{MAX_IDLE, are_wide};
use weir_txn::locks::{LockMark, RowRequest, RowsLocked, SessionLocks};
use weir_txn::outcome::{Outcome, Secured};
use weir_txn::refresh::MAX_LOST_SNAPSHOTS;
use weir_txn::statement::{Binding, Outline, Prepared};
use weir_types::{HashSet, Position, Result, SqlState};

use super::isolation::is_by_key;
use super::{depends_on_rows, expired};
use crate::locks::unlocks_before_its_rows;
use crate::view_reads::ViewReads;
use crate::{Input, Session};

/// After so many runs, a serializable statement that reads much locks that too. After so many more it stops asking
/// whether that has changed, and leaves it to the commit.
const RUNS_BEFORE_READ_LOCKS: u32 = 2;
const RUNS_WITH_READ_LOCKS: u32 = 2;

/// Whether a write by key has succeeded on rows that its `wanted` locks all stand for, those of its constraints'
/// `reads` included. It then does the same on any snapshot at which those are unchanged.
fn are_all_locked(
    (binding, result): (&Binding, &Result<Outcome>),
    reads: &[Read],
    wanted: &WantedLocks,
) -> bool {
    let is_insert = matches!(binding.statement, Statement::Insert(_));
    let locked = HashSet::from_iter(wanted.waiting.iter().filter_map(KeyLock::read));
    result.is_ok()
        && is_by_key(&binding.statement, &binding.catalog)
        && (is_insert || wanted.waiting.iter().any(|lock| lock.kind == KeyLockKind::Row))
        && reads.iter().all(|read| locked.contains(read))
}

fn skips_locked(binding: &Binding) -> bool {
    let mut targets = binding.statement.locking_queries().flat_map(|query| &query.targets);
    targets.any(|target| target.wait == WaitPolicy::Skip)
}

impl Session {
    /// Runs a write in the open transaction. It `is_fresh` if that has only just taken its snapshot.
    pub(super) async fn run_bound_write(
        &mut self,
        (statement, mut binding): (&Prepared, Arc<Binding>),
        input: &Input,
        is_fresh: bool,
    ) -> Result<Outcome> {
        let (guard, now) = (self.guard.clone(), self.now());
        let is_fresh = is_fresh && !self.data().may_be_stale;
        if binding.statement.writes() {
            guard.run(self.data().account_for_view_reads(now)).await.map_err(expired)?;
            self.data().writes += 1;
        }
        if self.may_defer_locks(&binding) {
            self.data().has_unlocked_writes = true;
            let result = self.run_once(&binding, input).await;
            return self.confirm(result).await;
        }
        Box::pin(self.lock_earlier_writes()).await?;
        if skips_locked(&binding) && !is_fresh {
            let latest = self.begin_skipping().await?;
            if self.try_refresh(latest).await? {
                binding = self.admit(statement, Some(input)).await?;
            }
        }
        Box::pin(self.run_and_lock((Some(statement), binding), input, is_fresh)).await
    }

    /// Keeps `SKIP LOCKED` from passing over a free row for a change between its snapshot and now. It takes such a row,
    /// and so is run again or fails. Gives the latest step.
    pub(super) async fn begin_skipping(&mut self) -> Result<Arc<Step>> {
        let latest = self.guard.run(self.worker.latest()).await?;
        self.data().skips_from = latest.position;
        Ok(latest)
    }

    /// How far `binding` must be refreshed at least, if it is run again. It would otherwise take the next changed row.
    fn floor_of_skipping(&mut self, binding: &Binding) -> Position {
        if skips_locked(binding) { self.data().skips_from } else { Position::default() }
    }

    pub(crate) fn locks_its_writes(&self) -> bool {
        self.in_block() || self.is_read_committed() || self.locks.is_batch_locking
    }

    async fn run_once(&mut self, binding: &Binding, input: &Input) -> Result<Outcome> {
        let (guard, now) = (self.guard.clone(), self.now());
        let (mut turn, began) = (self.grant.turn_to_write(), Instant::now());
        let (last_values, saved) = (self.last_values.clone(), self.last_values.save());
        let (locker, advisory) = (self.locks.locker.clone(), self.locks.locker.session_locks());
        let workspace = self.begin_statement(true);
        let write = async {
            loop {
                last_values.restore(&saved);
                match workspace.write(binding, input, now).await {
                    Err(error) => Box::pin(turn.wait_after(error)).await?,
                    done => return done,
                }
                locker.rewind(&advisory);
            }
        };
        let result = guard.run(write).await;
        self.note_work(began);
        result
    }

    /// The binding for the next run. A cursor has no `statement`, and keeps the one that it has.
    async fn admit_again(
        &mut self,
        (statement, binding): (Option<&Prepared>, Arc<Binding>),
        input: &Input,
    ) -> Result<Arc<Binding>> {
        let Some(statement) = statement else { return Ok(binding) };
        self.admit(statement, Some(input)).await
    }

    pub(super) async fn run_and_lock(
        &mut self,
        (statement, mut binding): (Option<&Prepared>, Arc<Binding>),
        input: &Input,
        is_fresh: bool,
    ) -> Result<Outcome> {
        let before = (self.last_values.save(), self.locks.locker.session_locks());
        let is_serializable = !self.is_read_committed();
        let (mark, mut of_all_runs) = (self.locks.locker.mark(), BTreeSet::<Lock>::new());
        let is_first_change = !self.has_changed_anything();
        self.prepare_order(&binding).await?;
        for runs in 1.. {
            let transaction = &mut self.data().workspace.transaction;
            let (start, trial, began) =
                (transaction.savepoint(), transaction.begin_trial(), Instant::now());
            self.locks.locker.begin_run();
            let result = self.run_once(&binding, input).await;
            let of_run = self.locks.locker.end_run();
            of_all_runs.extend(&of_run);
            // It will be staged under a lock on its table, which the waiters for its rows would keep it from.
            if is_first_change && let Some(error) = self.excess(&binding.statement, &result) {
                self.data().workspace.transaction.undo(trial);
                return Err(error);
            }
            let (run, transaction) = (began.elapsed(), &mut self.data().workspace.transaction);
            if let Some(error) = result.as_ref().err().filter(|it| !depends_on_rows(it)) {
                transaction.undo(trial);
                if !self.replace_lost_snapshot(error.code, runs).await? {
                    return result.map_err(expired);
                }
                self.rewind(&before);
                binding = self.admit_again((statement, binding), input).await?;
                continue;
            }
            let (wanted, reads) =
                (transaction.take_wanted_locks(&start).await, transaction.reads());
            let is_unproved = !is_serializable && self.data().may_be_stale;
            if is_unproved && !are_all_locked((&binding, &result), &reads, &wanted) {
                drop((result, wanted));
                self.data().workspace.transaction.undo(trial);
                self.rewind(&before);
                Box::pin(self.renew_snapshot()).await?;
                binding = self.admit_again((statement, binding), input).await?;
                continue;
            }
            let is_checked = !is_serializable || runs <= self.most_checked_runs();
            let insists = match runs {
                // A lock keeps what it stands for only from its grant on.
                _ if !is_serializable => self.floor_of_locks() > self.snapshot(),
                1 => !is_fresh && wanted.waiting.is_empty() || !of_run.is_empty(),
                _ => are_wide(&reads) || !of_run.is_empty(),
            };
            if self.locks.locker.has_unlocked() && unlocks_before_its_rows(&binding, &result) {
                self.locks.locker.offer_unlocked();
            }
            let checked = if is_checked { &reads[..] } else { &[] };
            let changed = match self.lock_in_order(&binding, (&wanted, checked), insists).await {
                Ok(RowsLocked { changed: None, reads: of_locks }) => {
                    self.give_back(&of_all_runs - &of_run, &wanted, mark).await;
                    let workspace = &mut self.data().workspace;
                    workspace.transaction.keep(trial, is_serializable);
                    if is_serializable && is_fresh || !is_serializable && result.is_err() {
                        // Any error was true at a moment during the statement.
                        return result;
                    } else if is_serializable {
                        return self.confirm(result).await;
                    }
                    return workspace.rely_on_locks(of_locks, &reads).and(result);
                }
                Ok(RowsLocked { changed: Some(at), .. }) => Ok(at),
                Err(error) => Err(error),
            };
            drop((result, wanted));
            self.data().workspace.transaction.undo(trial);
            let changed = changed?.max(self.floor_of_skipping(&binding));
            self.rewind(&before);
            self.worker.metrics().statements_repeated.inc();
            // A worker of a queue would hold up its producers.
            let is_wide = are_wide(&reads) && !skips_locked(&binding);
            if is_serializable && is_checked && runs >= RUNS_BEFORE_READ_LOCKS && is_wide {
                let to_log = (self.worker.stream(), &self.guard);
                self.locks.contention.lock_reads((&reads, false), run, to_log).await?;
            }
            self.refresh_to(changed).await?;
            binding = self.admit_again((statement, binding), input).await?;
        }
        unreachable!("the runs have no end")
    }

    /// Sees that `binding` is not [run again](Self::lock_in_order) for a holder that has gone by now, if that would leave a gap in a sequence.
    async fn prepare_order(&mut self, binding: &Outline) -> Result<()> {
        if binding.effects.stamps_under_lock && binding.effects.draws {
            Box::pin(self.locks.locker.ask_time(&self.guard)).await?;
        }
        Ok(())
    }

    /// Like [`lock_wanted`](Self::lock_wanted), for a run of `binding`. If that has taken values which its rows' locks must
    /// order, it is run again after any holder, even one that has left the row alone or rolled back, since that may have taken later ones.
    async fn lock_in_order(
        &mut self,
        binding: &Outline,
        (wanted, reads): (&WantedLocks, &[Read]),
        insists: bool,
    ) -> Result<RowsLocked> {
        let is_new = |row| !self.locks.locker.keeps(&Lock::of_key(row, Purpose::Transaction));
        let all = wanted.waiting.iter().chain(&wanted.nowait);
        let mut rows = all.filter(|lock| lock.kind == KeyLockKind::Row);
        let may_be_early = binding.effects.stamps_under_lock && rows.any(is_new);
        let mut locked = self.lock_wanted(wanted, reads, insists).await?;
        let (floor, snapshot) = (self.locks.locker.floor(), self.snapshot());
        if may_be_early && (floor > snapshot || self.locks.locker.has_followed_holder()) {
            locked.changed = locked.changed.or(Some(floor.max(snapshot)));
        }
        Ok(locked)
    }

    /// Replicas that have restarted no longer have its snapshot, but the log can move it to a newer one. Says whether
    /// it has, for a statement that has failed with `code` after so many `runs`.
    async fn replace_lost_snapshot(&mut self, code: SqlState, runs: u32) -> Result<bool> {
        Ok(code == SqlState::SNAPSHOT_TOO_OLD
            && runs <= MAX_LOST_SNAPSHOTS
            && self.try_refresh(self.guard.run(self.worker.latest()).await?).await?)
    }

    pub(crate) fn snapshot(&mut self) -> Position {
        self.data().workspace.step().position
    }

    /// How many runs of a serializable statement ask whether its reads have changed. A batch is run again if its commit
    /// loses, but the client of any other transaction may not do that.
    fn most_checked_runs(&self) -> u32 {
        match self.in_block() || !self.can_run_again() {
            true => RUNS_BEFORE_READ_LOCKS + RUNS_WITH_READ_LOCKS,
            false => 1,
        }
    }

    /// Releases the `locks` that only abandoned runs have taken, since `mark`, unless the last run has `wanted` their rows.
    async fn give_back(&mut self, mut locks: BTreeSet<Lock>, wanted: &WantedLocks, mark: LockMark) {
        if locks.is_empty() {
            return;
        }
        let wanted = wanted.waiting.iter().chain(&wanted.nowait);
        let wanted = HashSet::from_iter(wanted.map(|lock| Resource::key(&lock.index, &lock.key)));
        locks.retain(|lock| !wanted.contains(&lock.resource));
        self.locks.locker.give_back(locks, mark);
        self.locks.locker.flush().await;
    }

    /// Has the next run of a statement start from the same draws and advisory locks as the first.
    fn rewind(&self, (values, advisory): &(SavedValues, SessionLocks)) {
        self.last_values.restore(values);
        self.locks.locker.rewind(advisory);
    }

    /// Takes the `wanted` locks, and learns whether their rows or those of `reads` have changed.
    pub(super) async fn lock_wanted(
        &mut self,
        wanted: &WantedLocks,
        reads: &[Read],
        insists: bool,
    ) -> Result<RowsLocked> {
        let (locker, guard) = (self.locks.locker.clone(), self.guard.clone());
        let step = self.data().workspace.step().clone();
        let snapshot = (step.position, &*step.state.catalog);
        let may_conflict = !self.is_read_committed();
        let request = |wanted, nowait, insists| RowRequest {
            wanted,
            nowait,
            snapshot,
            reads,
            insists,
            may_conflict,
        };
        let mut first = locker.lock_rows(request(&wanted.nowait, true, false), &guard).await?;
        if first.changed.is_none() {
            first.changed =
                locker.outlast(request(&wanted.vacancies, false, false), &guard).await?;
        }
        if first.changed.is_some() {
            return Ok(first);
        }
        let mut all = locker.lock_rows(request(&wanted.waiting, false, insists), &guard).await?;
        all.reads.extend(first.reads);
        Ok(all)
    }

    /// Locks what a batch has written so far without locks. Fails with `40001` if it must be run again for that.
    pub(crate) async fn lock_earlier_writes(&mut self) -> Result<()> {
        let data = self.data();
        if !data.has_unlocked_writes {
            return Ok(());
        }
        let origin: Savepoint = data.origin.clone();
        let wanted = data.workspace.transaction.take_wanted_locks(&origin).await;
        if let Some(changed) = self.lock_wanted(&wanted, &[], false).await?.changed {
            self.refresh_to(changed).await?;
        }
        self.data().has_unlocked_writes = false;
        Ok(())
    }

    /// To be called before the client of a batch is sent its replies so far, which no later run could replace. The
    /// batch locks what it has written, and for a moment the rows that it has looked up and may yet write. That
    /// moment lasts `until` a time that the first call sets. Fails, and stays open, if they have changed already.
    pub async fn lock_before_reply(&mut self, until: &mut Option<Instant>) -> Result<()> {
        self.start_clock();
        if self.lags_behind_tables() {
            self.stop_lagging().await?;
        }
        self.lock_relations_read()?;
        self.lock_for_moment(until).await?;
        self.release_unlocked().await;
        // Another run would let go of that, though its client has been told that it has it.
        self.locks.is_batch_final |= self.locks.locker.has_more_than(&self.locks.before_batch);
        Ok(())
    }

    async fn lock_for_moment(&mut self, until: &mut Option<Instant>) -> Result<()> {
        if self.is_read_committed() {
            self.promote_batch();
            return Ok(());
        }
        self.locks.is_interactive = true;
        // A cached answer does not say which rows were looked up for it.
        if self.view_reads().is_some_and(ViewReads::any_is_of_tables) && !self.is_read_only() {
            self.promote_batch();
            let (guard, now) = (self.guard.clone(), self.now());
            guard.run(self.data().account_for_view_reads(now)).await.map_err(expired)?;
        }
        let Some(transaction) = self.executor().or(self.batch_executor()) else { return Ok(()) };
        let (reads, until) = (transaction.reads(), *until.get_or_insert(Instant::now() + MAX_IDLE));
        let [mut locks, _] = self.locks.contention.read_locks(&reads, true, transaction.catalog());
        if until <= Instant::now()
            || (are_wide(&reads) && !transaction.has_writes())
            || self.is_read_only()
        {
            locks.clear();
        }
        if self.executor().is_some() {
            self.lock_earlier_writes().await?;
        }
        // Another run of all of it would have to let go of those.
        self.locks.is_batch_locking |= self.locks.locker.is_in_transaction();
        let (locker, guard) = (self.locks.locker.clone(), self.guard.clone());
        locks.retain(|lock| !locker.keeps(lock));
        if locks.is_empty() {
            return Ok(());
        }
        self.promote_batch();
        let snapshot = self.data().workspace.step().position;
        let (locks, term) = (locks.into_iter().collect(), until - Instant::now());
        let was_at_floor = locker.floor() <= snapshot;
        match locker.take_brief((locks, term), (reads, snapshot), &guard).await? {
            Some(changed) => self.refresh_to(changed).await?,
            // These locks have come too late for nothing, so they are no reason to move its snapshot.
            None if was_at_floor => self.data().floor_tried = locker.floor(),
            None => {}
        }
        Ok(())
    }

    /// Runs an autocommit statement as a transaction that locks its rows, until it commits.
    pub(crate) async fn write_with_locks(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Outcome> {
        let before = (self.last_values.save(), self.locks.locker.session_locks());
        let is_patient = self.can_outwait_others(input);
        loop {
            self.open_implicit();
            self.locks.is_batch_locking = true;
            let run = async {
                let outcome = self.write_in_transaction(statement, input).await?;
                let outcome =
                    Secured::new(outcome, statement.columns().unwrap_or_default(), self.budget())?;
                self.commit().await.map(|()| outcome.into_outcome())
            };
            match run.await {
                Err(error) if error.code == SqlState::SERIALIZATION_FAILURE => self.roll_back(),
                Err(error) if is_patient && weir_txn::grant::is_crowded(&error) => self.roll_back(),
                result => return result,
            }
            self.rewind(&before);
            self.guard.check().and(self.locks.contention.check_hope())?;
            self.locks.locker.check_held()?;
        }
    }

    /// Refreshes the transaction to a snapshot that has the write at `changed`.
    pub(super) async fn refresh_to(&mut self, changed: Position) -> Result<()> {
        let step = self.guard.run(self.worker.reach(changed.max(self.floor_of_locks()))).await?;
        let refreshed = self.refresh(step).await;
        self.locks.has_lost_in_queue = refreshed.is_err() && !self.is_read_committed();
        refreshed
    }
}
