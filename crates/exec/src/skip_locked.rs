//! `SKIP LOCKED`, which locks while its statement runs, since the answer chooses its rows.

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{JoinKey, JoinKind, KeyLock, LockTarget, LockingQuery, Plan};
use weir_types::{Result, Row};

use crate::Transaction;
use crate::lock_calls::needs_locks;
use crate::reads::Reads;
use crate::scope::Scope;

/// How many more candidates than it needs `SKIP LOCKED` first offers, and how that grows if all are taken.
const SPARE_CANDIDATES: usize = 48;
const CANDIDATE_GROWTH: usize = 4;
/// The most that it offers in one request.
const MAX_CANDIDATES: usize = 4096;

impl Transaction {
    /// The first `count` rows that are free in the `skipping` tables, which it locks there.
    ///
    /// If it finds that many, any others would have done as well, so those that it passes over do not count as read.
    /// Otherwise the workers of a queue would all conflict. But if it comes up short, it has seen that there are no more.
    pub(crate) async fn pick(
        &mut self,
        locking: &LockingQuery,
        skipping: &[&LockTarget],
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let (source, budget) = (self.source(), self.scope.shared.budget.clone());
        let scope =
            source.reading(source.shared.snapshot.clone(), Arc::new(Reads::new(&budget).into()));
        let picked = self.lock_first_free(&scope, (locking, skipping), count, context).await;
        match &picked {
            Ok(rows) if Some(rows.len()) == count => {
                if self.records_queries && !rows.is_empty() {
                    self.read_again(&locking.query.plan, skipping[0], rows, context).await?;
                }
            }
            _ => source.shared.reads.lock().add_all(scope.shared.reads.lock().set_aside(&budget)),
        }
        picked
    }

    async fn lock_first_free(
        &mut self,
        scope: &Scope,
        (locking, skipping): (&LockingQuery, &[&LockTarget]),
        count: Option<usize>,
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let calls = scope.lock_calls.as_ref().ok_or_else(needs_locks)?;
        let (mut picked, mut offered) = (Vec::new(), weir_types::HashSet::default());
        let mut window = count.map(|count| count.saturating_add(SPARE_CANDIDATES));
        let count = count.unwrap_or(usize::MAX);
        while picked.len() < count {
            let mut rows = self.first_rows(scope, locking, window, context).await?;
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
        if let [Plan::Table { .. }] = Vec::from_iter(plan.operators().filter(is_relation))[..] {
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
