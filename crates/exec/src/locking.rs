//! Which rows and keys a statement must lock.
//!
//! A statement runs first, and its locks are then taken in one request. If a row has changed meanwhile, the
//! statement is undone and run again. Only `SKIP LOCKED` asks while it runs, since the answer chooses its rows.

use weir_expr::{Context, Expr};
use weir_plan::{
    JoinKey, JoinKind, KeyLock, LockStrength, LockTarget, LockingQuery, Plan, Read, Top, WaitPolicy,
};
use weir_types::{IndexId, Key, Result, Row};

use crate::lock_calls::{LockCalls, Locks, needs_locks};
use crate::reads::Reads;
use crate::scope::Scope;
use crate::slices::pace;
use crate::step::Limit;
use crate::{Savepoint, Transaction, Written};

/// How many more candidates than it needs `SKIP LOCKED` first offers, and how that grows if all are taken.
const SPARE_CANDIDATES: usize = 48;
const CANDIDATE_GROWTH: usize = 4;
/// The most that it offers in one request.
const MAX_CANDIDATES: usize = 4096;
/// A write does not wait for more rows than this that it leaves unchanged. It then comes before their holders.
const MAX_LOCKS_WITHOUT_CHANGES: usize = 1024;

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
}

impl Transaction {
    /// Gives the next statement the means to take locks.
    pub fn lock_by(&mut self, locks: Box<dyn Locks>) {
        self.scope.lock_calls = Some(LockCalls::new(locks));
    }

    /// Says whether the rows that its queries and writes start from count as read, from now on. What constraints
    /// and materializations look up always does.
    pub fn record_queries(&mut self, records: bool) {
        self.records_queries = records;
    }

    /// Begins a statement that may be undone without a trace.
    pub fn begin_trial(&mut self) -> Trial {
        self.wanted_locks = WantedLocks::default();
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
        let mut wanted = std::mem::take(&mut self.wanted_locks);
        let Scope { catalog, overlay, shared, .. } = &self.scope;
        for (at, (id, _)) in self.undo[start.writes..].iter().enumerate() {
            if let (Some(table), Some(version)) = (catalog.table(id.0), overlay.get(id)) {
                let rows = (version.before.as_ref(), version.after.as_ref());
                KeyLock::of_change((table, catalog), rows, &mut wanted.waiting);
            }
            pace(at).await;
        }
        for locks in [&mut wanted.waiting, &mut wanted.nowait] {
            locks.retain(|lock| shared.stored.index(lock.index.id).is_some());
        }
        wanted
    }

    /// All the rows of a query that locks them.
    pub async fn lock_rows(
        &mut self,
        locking: &LockingQuery,
        context: &Context<'_>,
    ) -> Result<Written> {
        let LockingQuery { query, targets, offset, limit } = locking;
        let limit = Limit { offset: offset.clone(), count: limit.clone(), ..Limit::default() };
        let (offset, end) = (limit.offset(context)?, limit.end(context)?);
        let skips =
            |it: &&LockTarget| it.wait == WaitPolicy::Skip && self.scope.is_stored(it.table);
        let skipping = Vec::from_iter(targets.iter().filter(skips));
        let rows = match skipping.is_empty() {
            true => self.first_rows(&self.source(), locking, end, context).await?,
            false => self.pick(locking, &skipping, end, context).await?,
        };
        for target in targets {
            for (at, row) in rows.iter().enumerate() {
                self.want(self.lock_of(target, row)?, target.wait)?;
                pace(at).await;
            }
            if target.strength == LockStrength::Update {
                let keys = Vec::from_iter(rows.iter().map(|row| row.key(&target.key)));
                self.lock_referred_keys(target, keys, context).await?;
            }
        }
        let rows =
            Vec::from_iter(rows.iter().skip(offset).map(|row| row[..query.columns.len()].into()));
        Ok(Written { count: rows.len() as u64, rows })
    }

    /// Notes a lock that the running statement needs.
    pub(crate) fn want(&mut self, lock: KeyLock, wait: WaitPolicy) -> Result<()> {
        self.lease.grow(size_of::<KeyLock>() + size_of::<Read>() + lock.key.heap_size())?;
        match wait {
            WaitPolicy::NoWait => self.wanted_locks.nowait.push(lock),
            WaitPolicy::Wait | WaitPolicy::Skip => self.wanted_locks.waiting.push(lock),
        }
        Ok(())
    }

    /// The locks that its statements need, but have not taken, on rows that they have left as they were. The leader
    /// works out all the others from the changes.
    pub fn locks_without_changes(&self) -> Vec<(IndexId, Key, LockStrength)> {
        let Scope { overlay, shared, .. } = &self.scope;
        let wanted = self.wanted_locks.waiting.iter().filter(|lock| lock.is_on_row);
        let wanted = wanted.map(|lock| (lock.index.id, lock.key.clone(), lock.strength));
        let rewritten = overlay.unchanged().filter_map(|(table, key)| {
            Some((shared.stored.table(*table)?.primary, key.clone(), LockStrength::NoKeyUpdate))
        });
        wanted.chain(rewritten).take(MAX_LOCKS_WITHOUT_CHANGES).collect()
    }

    fn lock_of(&self, target: &LockTarget, row: &Row) -> Result<KeyLock> {
        let primary = self.scope.catalog.primary_key(self.scope.table(target.table)?);
        Ok(KeyLock::on_row(primary, row.key(&target.key), target.strength))
    }

    async fn first_rows(
        &mut self,
        scope: &Scope,
        LockingQuery { query, .. }: &LockingQuery,
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let mut plan = query.plan.clone();
        if let Some(count) = count.and_then(|count| i64::try_from(count).ok()) {
            let (order, limit) = (query.order.clone(), Some(Expr::literal(count)));
            plan = plan.top_k(Top { order, limit, ..Top::default() });
        }
        let planned =
            scope.plan_cached(self.plans.as_deref(), (&plan, &query.order), context).await?;
        planned.evaluate().collect(&mut self.lease).await
    }

    /// The first `count` rows that are free in the `skipping` tables, which it locks there.
    ///
    /// Any of its rows would have done as well, so those that it passes over do not count as read. Otherwise the
    /// workers of a queue would all conflict.
    async fn pick(
        &mut self,
        locking: &LockingQuery,
        skipping: &[&LockTarget],
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let scope = Scope { records_reads: false, ..self.source() };
        let calls = scope.lock_calls.as_ref().ok_or_else(needs_locks)?;
        let (mut picked, mut offered) = (Vec::new(), weir_types::HashSet::default());
        let mut window = count.map(|count| count.saturating_add(SPARE_CANDIDATES));
        let count = count.unwrap_or(usize::MAX);
        while picked.len() < count {
            let mut rows = self.first_rows(&scope, locking, window, context).await?;
            let is_last = window.is_none_or(|window| rows.len() < window);
            // They are known by their keys, since `ORDER BY random()` gives each window another order.
            let keys =
                |row: &Row| Vec::from_iter(locking.targets.iter().map(|it| row.key(&it.key)));
            rows.retain(|row| !offered.contains(&keys(row)));
            for rows in rows.chunks(MAX_CANDIDATES) {
                let locks =
                    rows.iter().flat_map(|row| skipping.iter().map(|it| self.lock_of(it, row)));
                let (locks, missing) = (locks.collect::<Result<Vec<_>>>()?, count - picked.len());
                if missing > 0 {
                    let taken = calls.locks.pick(&locks, skipping.len(), missing).await?;
                    picked.extend(taken.into_iter().map(|at| rows[at].clone()));
                }
            }
            if is_last || picked.len() == count {
                break;
            }
            offered.extend(rows.iter().map(keys));
            window = window.map(|window| window.saturating_mul(CANDIDATE_GROWTH));
        }
        if self.records_queries && !picked.is_empty() {
            self.read_again(&locking.query.plan, skipping[0], &picked, context).await?;
        }
        Ok(picked)
    }

    /// Records what it takes for the `picked` rows of `target` to be among those of `plan`.
    async fn read_again(
        &mut self,
        plan: &Plan,
        target: &LockTarget,
        picked: &[Row],
        context: &Context<'_>,
    ) -> Result<()> {
        let is_relation = |it: &&Plan| matches!(it, Plan::Table { .. } | Plan::View { .. });
        if plan.operators().filter(is_relation).count() == 1 {
            for row in picked {
                let KeyLock { index, key, .. } = self.lock_of(target, row)?;
                self.scope.shared.reads.lock().key(&index, &key);
            }
            return Ok(());
        }
        let literals =
            |row: &Row| target.key.iter().map(|&c| Expr::Literal(row[c].clone())).collect();
        let keys =
            Plan::Constant { rows: picked.iter().map(literals).collect(), width: target.key.len() };
        let pair = |(right, &left)| JoinKey { left, right, null_safe: false };
        let on = target.key.iter().enumerate().map(pair).collect();
        let (scope, plan) = (self.source(), plan.clone().join(JoinKind::Semi, keys, on, None));
        let mut lease = scope.shared.budget.lease();
        scope.plan(&plan, &[], context).await?.evaluate().collect(&mut lease).await.map(drop)
    }
}
