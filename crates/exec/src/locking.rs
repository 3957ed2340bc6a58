//! Which rows and keys a statement must lock.
//!
//! A statement runs first, and its locks are then taken in one request. If a row has changed meanwhile, the
//! statement is undone and run again. Only [`SKIP LOCKED`](crate::skip_locked) asks while it runs.
//!
//! The locks are in the order in which the statement came to their rows, since applications avoid deadlocks by that.
//! Where SQL gives the rows no order, it is that of their primary keys, whatever the plan.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{
    Index, KeyLock, KeyLockKind, LockStrength, LockTarget, LockingQuery, Plan, Read, Top,
    WaitPolicy,
};
use weir_types::{IndexId, Key, Result, Row};

use crate::lock_calls::{Locks, RecordedLocks};
use crate::reads::Reads;
use crate::scope::Scope;
use crate::skip_locked::CANDIDATE_GROWTH;
use crate::skipping_cursor::goes_row_by_row;
use crate::slices::pace;
use crate::step::Limit;
use crate::{LockedRows, Planned, Savepoint, Transaction, Written};

/// A statement whose client has not been told of it. Until it is kept or undone, the transaction's reads are its own.
pub struct Trial {
    start: Savepoint,
    earlier_reads: Reads,
    leased: usize,
}

/// The locks that a statement has turned out to need.
#[derive(Default)]
pub struct WantedLocks {
    /// Those to wait for.
    pub waiting: Vec<KeyLock>,
    /// Those of `NOWAIT`.
    pub nowait: Vec<KeyLock>,
    /// The [vacancies](KeyLockKind::Vacancy) of the keys that it has found taken. It only waits until nobody has those.
    pub vacancies: Vec<KeyLock>,
}

/// What statements have noted about their locks, beyond the rows that they have written.
#[derive(Default)]
pub(crate) struct NotedLocks {
    /// Each with how many writes of rows came before it.
    waiting: Vec<(usize, KeyLock)>,
    nowait: Vec<KeyLock>,
    vacancies: Vec<KeyLock>,
    /// The runs of writes that SQL gives no order.
    unordered: Vec<Range<usize>>,
}

impl Transaction {
    /// Gives the next statement the means to take locks.
    pub fn lock_by(&mut self, locks: Box<dyn Locks>) {
        self.scope.locks = Some(RecordedLocks::new(locks).into());
    }

    /// Says whether the rows that its queries and writes start from count as read, from now on. What constraints
    /// and materializations look up always does.
    pub fn record_queries(&mut self, records: bool) {
        self.records_queries = records;
    }

    /// Begins a statement that may be undone without a trace.
    pub fn begin_trial(&mut self) -> Trial {
        self.noted_locks = NotedLocks::default();
        let earlier_reads = self.scope.shared.reads.lock().set_aside(&self.scope.shared.budget);
        Trial { start: self.savepoint(), earlier_reads, leased: self.lease.used() }
    }

    /// Keeps the writes of that statement, and perhaps its reads.
    pub fn keep(&mut self, trial: Trial, keeps_reads: bool) {
        let mut reads = self.scope.shared.reads.lock();
        let own = std::mem::replace(&mut *reads, trial.earlier_reads);
        if keeps_reads {
            reads.absorb(own);
        }
    }

    /// Forgets all that it read and wrote.
    pub fn undo(&mut self, trial: Trial) {
        self.roll_back(&trial.start);
        self.lease.resize(trial.leased.min(self.lease.used())).expect("a lease can shrink");
        self.keep(trial, false);
    }

    /// Forgets all that has been read so far.
    pub fn forget_all_reads(&self) {
        self.scope.shared.reads.lock().set_aside(&self.scope.shared.budget);
    }

    /// The locks that the last statement has asked for, and those for all writes since `start`. What the
    /// transaction has itself created needs none.
    pub async fn take_wanted_locks(&mut self, start: &Savepoint) -> WantedLocks {
        let NotedLocks { waiting: noted, nowait, vacancies, unordered } =
            std::mem::take(&mut self.noted_locks);
        let Scope { catalog, overlay, shared, .. } = &self.scope;
        let mut written = Vec::from_iter(self.undo[start.writes..].iter().map(|(id, _)| id));
        for run in unordered.into_iter().filter(|run| run.start >= start.writes) {
            // Those of a statement that has failed are gone.
            let run = written.get_mut(run.start - start.writes..run.end - start.writes);
            run.unwrap_or_default().sort_unstable();
        }
        let (mut noted, mut waiting) = (noted.into_iter().peekable(), Vec::new());
        for (at, id) in (start.writes..).zip(written) {
            while let Some((_, lock)) = noted.next_if(|(writes, _)| *writes <= at) {
                waiting.push(lock);
            }
            if let (Some(table), Some(version)) = (catalog.table(id.0), overlay.get(id)) {
                let (before, after) = (version.before.as_ref(), version.after.as_ref());
                if version.has_lost_key && after.is_some() {
                    KeyLock::of_change((table, catalog), (before, None), &mut waiting);
                }
                KeyLock::of_row((table, catalog), (before, after), &mut waiting);
                for key in &table.foreign_keys {
                    let lock = KeyLock::of_parent((key, catalog), (before, after));
                    match self.puts_off_lock(key) {
                        true => self.has_unlocked_parents |= lock.is_some(),
                        false => waiting.extend(lock),
                    }
                }
            }
            pace(at).await;
        }
        waiting.extend(noted.map(|(_, lock)| lock));
        // Foreign keys are checked when the statement ends.
        waiting.sort_by_key(KeyLock::is_on_referent);
        let mut wanted = WantedLocks { waiting, nowait, vacancies };
        for locks in [&mut wanted.waiting, &mut wanted.nowait, &mut wanted.vacancies] {
            locks.retain(|lock| shared.stored.index(lock.index.id).is_some());
        }
        wanted
    }

    /// All the rows of a query that locks them.
    pub async fn lock_rows(
        &mut self,
        locking: &LockingQuery,
        context: &Context<'_>,
    ) -> Result<(Written, LockedRows)> {
        let LockingQuery { query, targets, offset, limit, .. } = locking;
        if crate::chain::is_shut(query, context) {
            return Ok((Written::default(), LockedRows::new(locking, Vec::new(), 0, None, self)));
        }
        let limit = Limit { offset: offset.clone(), count: limit.clone(), ..Limit::default() };
        let (offset, end) = (limit.offset(context)?, limit.end(context)?);
        let skips =
            |it: &&LockTarget| it.wait == WaitPolicy::Skip && self.scope.is_stored(it.table);
        let skipping = Vec::from_iter(targets.iter().filter(skips));
        let rows = if skipping.is_empty() && self.has_spent_rows() {
            Box::pin(self.first_unspent(locking, end, context)).await?
        } else if skipping.is_empty() {
            let planned = self.plan_locking(&self.source(), locking, end, context).await?;
            planned.evaluate().collect(&mut self.lease).await?
        } else if self.fetch.is_some() && goes_row_by_row(locking) {
            Box::pin(self.fetch_free((locking, skipping[0]), context)).await?
        } else {
            self.pick(locking, &skipping, end, context).await?
        };
        let mut in_order = Vec::from_iter(&rows);
        if query.order.is_empty() {
            in_order.sort_by_cached_key(|row| row.key(&targets[0].key));
        }
        for (at, row) in in_order.into_iter().enumerate() {
            for target in targets {
                self.want(self.lock_of(target, row)?, target.wait)?;
            }
            pace(at).await;
        }
        for target in targets.iter().filter(|target| target.strength == LockStrength::Update) {
            let keys = Vec::from_iter(rows.iter().map(|row| row.key(&target.key)));
            self.lock_referred_keys(target, keys, context).await?;
        }
        let locked = LockedRows::new(locking, rows, offset, end, self);
        let rows =
            Vec::from_iter(locked.result().iter().map(|row| row[..query.columns.len()].into()));
        Ok((Written { count: rows.len() as u64, rows }, locked))
    }

    /// The first `count` rows of `locking`, not counting those that its statement [has written](Self::locks_spent_row).
    async fn first_unspent(
        &mut self,
        locking: &LockingQuery,
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        // What draws or locks must not be run twice.
        let has_effect = locking.query.plan.operators().flat_map(Plan::exprs).any(Expr::has_effect);
        let (mut window, count) = (count.filter(|_| !has_effect), count.unwrap_or(usize::MAX));
        loop {
            let planned = self.plan_locking(&self.source(), locking, window, context).await?;
            let (mut evaluation, mut kept, mut seen) = (planned.evaluate(), Vec::new(), 0);
            while kept.len() < count && !evaluation.has_ended() {
                let (missing, mut rows) = (count - kept.len(), Vec::new());
                let take = evaluation.advance(|row, _| {
                    rows.push(row.unpack());
                    rows.len() < missing
                });
                take.await?;
                seen += rows.len();
                rows.retain(|row| !self.locks_spent_row(locking, row));
                self.lease.hold(&rows)?;
                kept.append(&mut rows);
            }
            if kept.len() >= count || window.is_none_or(|window| seen < window) {
                return Ok(kept);
            }
            window = window.map(|window| window.saturating_mul(CANDIDATE_GROWTH));
        }
    }

    /// Notes a lock that the running statement needs.
    pub(crate) fn want(&mut self, lock: KeyLock, wait: WaitPolicy) -> Result<()> {
        self.lease.grow(bytes_of(&lock))?;
        match wait {
            WaitPolicy::NoWait => self.noted_locks.nowait.push(lock),
            WaitPolicy::Wait | WaitPolicy::Skip => {
                self.noted_locks.waiting.push((self.undo.len(), lock));
            }
        }
        Ok(())
    }

    /// Notes that the running statement has found `key` taken. Another transaction may be about to give it up.
    pub(crate) fn note_taken(&mut self, index: &Arc<Index>, key: Key) -> Result<()> {
        let lock = KeyLock::on_vacancy(index, key, LockStrength::KeyShare);
        self.lease.grow(bytes_of(&lock))?;
        self.noted_locks.vacancies.push(lock);
        Ok(())
    }

    /// Notes that SQL gives no order to the writes after the first `start`.
    pub(crate) fn note_unordered(&mut self, start: usize) {
        let run = start..self.undo.len();
        self.noted_locks.unordered.extend((run.len() > 1).then_some(run));
    }

    /// The locks that its statements need, and that its net changes do not show. The leader works out all the others.
    pub fn locks_without_changes(&self) -> Vec<(IndexId, Key, LockStrength)> {
        let (Scope { overlay, shared, .. }, noted) = (&self.scope, &self.noted_locks);
        let on_rows = noted.waiting.iter().map(|it| &it.1).filter(|it| it.kind == KeyLockKind::Row);
        let noted = on_rows.chain(&noted.vacancies);
        let noted = noted.map(|lock| (lock.index.id, lock.key.clone(), lock.strength));
        let rewritten = overlay.iter().filter_map(|((table, key), version)| {
            let strength = match (&version.before, &version.after) {
                (Some(_), Some(_)) if version.has_lost_key => LockStrength::Update,
                (before, after) if before == after => LockStrength::NoKeyUpdate,
                _ => return None,
            };
            Some((shared.stored.table(*table)?.primary, key.clone(), strength))
        });
        noted.chain(rewritten).chain(self.parents_by_new_keys()).collect()
    }

    /// The locks on the parents of its rows by the foreign keys that it has made itself, which the leader does not know.
    fn parents_by_new_keys(&self) -> BTreeSet<(IndexId, Key, LockStrength)> {
        let (Scope { catalog, overlay, shared, .. }, mut parents) = (&self.scope, BTreeSet::new());
        let written = self.tables_written().take_while(|_| !Arc::ptr_eq(catalog, &shared.stored));
        for table in written.filter_map(|id| catalog.table(id)) {
            let known = shared.stored.table(table.id).map_or(&[][..], |it| &it.foreign_keys);
            let new = table.foreign_keys.iter().filter(|key| !known.contains(key));
            for key in new.filter(|key| shared.stored.index(key.references).is_some()) {
                let locks = overlay.versions(table.id).filter_map(|version| {
                    KeyLock::of_parent((key, catalog), (None, version.after.as_ref()))
                });
                parents.extend(locks.map(|lock| (lock.index.id, lock.key, lock.strength)));
            }
        }
        parents
    }

    pub(crate) fn lock_of(&self, target: &LockTarget, row: &Row) -> Result<KeyLock> {
        let primary = self.scope.catalog.primary_key(self.scope.table(target.table)?);
        Ok(KeyLock::on_row(primary, row.key(&target.key), target.strength))
    }

    /// Plans the first `count` rows of a query that locks them.
    pub(crate) async fn plan_locking(
        &self,
        scope: &Scope,
        &LockingQuery { ref query, sorting, .. }: &LockingQuery,
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Planned> {
        let mut plan = query.plan.clone();
        if let Some(count) = count.and_then(|count| i64::try_from(count).ok()) {
            let (order, limit) = (query.order.clone(), Some(Expr::literal(count)));
            plan = plan.top_k(Top { order, limit, sorting, ..Top::default() });
        }
        scope.plan_cached(self.plans.as_deref(), (&plan, &query.order), context).await
    }
}

fn bytes_of(lock: &KeyLock) -> usize {
    size_of::<(usize, KeyLock)>() + size_of::<Read>() + lock.key.heap_size()
}
