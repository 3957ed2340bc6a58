//! `SKIP LOCKED`, which locks while its statement runs, since the answer chooses its rows.

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{JoinKey, JoinKind, KeyLock, LockTarget, LockingQuery, Plan, Read};
use weir_types::{Key, Result, Row, TableId};

use crate::Transaction;
use crate::lock_calls::needs_locks;
use crate::reads::Reads;
use crate::scope::Scope;

/// How many more candidates than it needs `SKIP LOCKED` first offers, and how that grows if all are taken.
pub(crate) const SPARE_CANDIDATES: usize = 48;
pub(crate) const CANDIDATE_GROWTH: usize = 4;
/// The most that it offers in one request.
pub(crate) const MAX_CANDIDATES: usize = 4096;

impl Transaction {
    /// The first `count` rows that are free in the `skipping` tables, which it locks there.
    ///
    /// If it finds that many, any others would have done as well, so those that it passes over do not count as read.
    /// Otherwise the workers of a queue would all conflict. But if it comes up short, it has seen that there are no more,
    /// which is recorded as a [search](Self::searches).
    pub(crate) async fn pick(
        &mut self,
        locking: &LockingQuery,
        skipping: &[&LockTarget],
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let (scope, plan, table) = (self.scope_apart(), &locking.query.plan, skipping[0].table);
        let picked = self.lock_first_free(&scope, (locking, skipping), count, context).await;
        let picked = picked.inspect_err(|_| self.record_apart(&scope, None))?;
        self.record_picked(plan, skipping[0], &picked, context).await?;
        if Some(picked.len()) != count {
            self.record_apart(&scope, grows_with(plan, table).then_some(table));
        }
        Ok(picked)
    }

    /// A scope whose reads do not count, unless they are [recorded](Self::record_apart) afterwards.
    pub(crate) fn scope_apart(&self) -> Scope {
        let (source, reads) = (self.source(), Reads::new(&self.scope.shared.budget));
        source.reading(source.shared.snapshot.clone(), Arc::new(reads.into()))
    }

    /// Records what such a `scope` has read. Of one table, it may only have `searched` for more rows.
    pub(crate) fn record_apart(&self, scope: &Scope, searched: Option<TableId>) {
        let shared = &self.scope.shared;
        let mut reads = scope.shared.reads.lock().set_aside(&shared.budget);
        searched.inspect(|&table| reads.only_search(table, &shared.stored));
        shared.reads.lock().add_all(reads);
    }

    /// Where `SKIP LOCKED` has found no more rows. These are not among its [reads](Self::reads).
    pub fn searches(&self) -> Vec<Read> {
        self.scope.shared.reads.lock().searches()
    }

    /// Whether `SKIP LOCKED` has given it any row.
    pub fn has_picked(&self) -> bool {
        self.scope.shared.reads.lock().has_picked
    }

    async fn lock_first_free(
        &mut self,
        scope: &Scope,
        (locking, skipping): (&LockingQuery, &[&LockTarget]),
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let (mut picked, mut offered) = (Vec::new(), weir_types::HashSet::<Vec<_>>::default());
        let mut window = count.map(|count| count.saturating_add(SPARE_CANDIDATES));
        let count = count.unwrap_or(usize::MAX);
        // A spare row must not take an advisory lock.
        let has_effect = locking.query.plan.operators().flat_map(Plan::exprs).any(Expr::has_effect);
        while picked.len() < count {
            let planned = self.plan_locking(scope, locking, window, context).await?;
            let (mut evaluation, mut seen) = (planned.evaluate(), Vec::new());
            while picked.len() < count && !evaluation.has_ended() {
                let (missing, mut rows) = (count - picked.len(), Vec::new());
                let most = if has_effect { missing.min(MAX_CANDIDATES) } else { MAX_CANDIDATES };
                while rows.len() < most && !evaluation.has_ended() {
                    evaluation
                        .advance(|row, _| {
                            rows.push(row.unpack());
                            rows.len() < most
                        })
                        .await?;
                }
                self.lease.hold(&rows)?;
                // They are known by their keys, since `ORDER BY random()` gives each window another order.
                rows.retain(|row| !offered.contains(seen.push_mut(keys_of(row, &locking.targets))));
                rows.retain(|row| !self.locks_spent_row(locking, row));
                let taken = self.lock_free(&rows, skipping, missing).await?;
                picked.extend(taken.into_iter().map(|at| rows[at].clone()));
            }
            if window.is_none_or(|window| seen.len() < window) {
                break;
            }
            offered.extend(seen);
            window = window.map(|window| window.saturating_mul(CANDIDATE_GROWTH));
        }
        Ok(picked)
    }

    /// Locks the first `count` of `rows` that are free in the `skipping` tables, and gives their places.
    pub(crate) async fn lock_free(
        &self,
        rows: &[Row],
        skipping: &[&LockTarget],
        count: usize,
    ) -> Result<Vec<usize>> {
        let table = &self.scope.locks.as_ref().ok_or_else(needs_locks)?.locks;
        let locks = rows.iter().flat_map(|row| skipping.iter().map(|it| self.lock_of(it, row)));
        let locks = locks.collect::<Result<Vec<_>>>()?;
        if locks.is_empty() {
            Ok(Vec::new())
        } else {
            table.pick(&locks, skipping.len(), count).await
        }
    }

    /// Records what it takes for the `picked` rows of `target` to be among those of `plan`.
    pub(crate) async fn record_picked(
        &mut self,
        plan: &Plan,
        target: &LockTarget,
        picked: &[Row],
        context: &Context<'_>,
    ) -> Result<()> {
        if !self.records_queries || picked.is_empty() {
            return Ok(());
        }
        self.scope.shared.reads.lock().has_picked = true;
        let is_relation = |it: &&Plan| matches!(it, Plan::Table { .. } | Plan::View { .. });
        let mut others = Vec::from_iter(plan.operators().filter(is_relation));
        let own = others
            .iter()
            .position(|it| matches!(it, Plan::Table { id, .. } if *id == target.table));
        own.into_iter().for_each(|at| _ = others.remove(at));
        // What draws or locks must not be run again, so all that it may have read counts.
        if others.is_empty() || plan.operators().flat_map(Plan::exprs).any(Expr::has_effect) {
            let tables =
                crate::open_queries::tables_beneath(others.into_iter(), &self.scope.shared.stored);
            tables
                .into_iter()
                .filter(|&id| self.scope.shared.stored.table(id).is_some())
                .for_each(|id| self.assume_read(id));
            for row in picked {
                let KeyLock { index, key, .. } = self.lock_of(target, row)?;
                self.scope.shared.reads.lock().key(&index, &key);
            }
            return Ok(());
        }
        let (scope, plan) =
            (self.source(), with_keys_of(plan.clone(), &target.key, (picked, &target.key)));
        let mut lease = scope.shared.budget.lease();
        scope.plan(&plan, &[], context).await?.evaluate().collect(&mut lease).await.map(drop)
    }
}

/// Whether no row can enter `plan` because one has left the `table` that it locks.
fn grows_with(plan: &Plan, table: TableId) -> bool {
    let uses = |plan: &Plan| {
        plan.operators().filter(|it| matches!(it, Plan::Table { id, .. } if *id == table)).count()
    };
    let is_plain = |operator: &Plan| match operator {
        Plan::View { .. } => false,
        Plan::Table { .. } | Plan::Filter { .. } | Plan::Project { .. } | Plan::Join { .. } => true,
        _ => uses(operator) == 0,
    };
    uses(plan) == 1 && plan.operators().all(is_plain)
}

/// The keys of the rows that a `row` of a locking query locks.
fn keys_of(row: &Row, targets: &[LockTarget]) -> Vec<Key> {
    targets.iter().map(|target| row.key(&target.key)).collect()
}

/// The rows of `plan` that have in these `columns` what one of `rows` has in those of its `key`.
pub(crate) fn with_keys_of(plan: Plan, columns: &[usize], (rows, key): (&[Row], &[usize])) -> Plan {
    let literals = |row: &Row| key.iter().map(|&c| Expr::Literal(row[c].clone())).collect();
    let keys = Plan::Constant { rows: rows.iter().map(literals).collect(), width: key.len() };
    let pair = |(right, &left)| JoinKey { left, right, null_safe: false };
    plan.join(JoinKind::Semi, keys, columns.iter().enumerate().map(pair).collect(), None)
}
