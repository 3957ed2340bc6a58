//! A cursor over one table with `SKIP LOCKED`, which locks each row only when it is fetched.
//!
//! `DECLARE` lists its rows, and locks none. Each `FETCH` is a run of its statement that takes the next free ones. As in
//! PostgreSQL, a row is given as it is by then, and is left out if it no longer qualifies or its own transaction has changed it.
//! It is looked up by the primary key that it [has by then](Whereabouts).
//!
//! Any other cursor locks all its rows at once. A join would have to read its other tables at the old snapshot.

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{LockTarget, LockingQuery, Plan};
use weir_types::{Error, HashMap, HashSet, Lease, Position, Result, Row, SqlState};

use crate::scope::Scope;
use crate::skip_locked::{MAX_CANDIDATES, SPARE_CANDIDATES, with_keys_of};
use crate::{Savepoint, Transaction, Whereabouts};

/// How far such a cursor has come.
#[derive(Clone)]
pub struct SkippingCursor {
    list: Arc<List>,
    passed: usize,
}

struct List {
    rows: Vec<Row>,
    whereabouts: Arc<Whereabouts>,
    declared: Savepoint,
    _lease: Lease,
}

impl List {
    /// The values of the primary key that the row in a `place` has `at` a position, unless it is gone.
    fn key(&self, place: usize, at: Position, target: &LockTarget) -> Option<Row> {
        let first = || target.key.iter().map(|&column| self.rows[place][column].clone()).collect();
        self.whereabouts.key(place, at, first)
    }
}

/// The part that the running statement has in a cursor. Each of its runs starts `from` the same place.
pub(crate) struct Fetch {
    from: Option<SkippingCursor>,
    count: usize,
    to: Option<SkippingCursor>,
}

/// Whether each row of `locking` follows from one row of its table, and from nothing else.
pub(crate) fn goes_row_by_row(LockingQuery { query, offset, limit, .. }: &LockingQuery) -> bool {
    let is_plain = |it: &Plan| {
        matches!(it, Plan::Table { .. } | Plan::Filter { .. } | Plan::Project { .. })
            && !it.exprs().into_iter().any(Expr::is_volatile)
    };
    offset.is_none() && limit.is_none() && query.plan.operators().all(is_plain)
}

fn concurrent_update() -> Error {
    let message = "could not serialize access due to concurrent update";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}

impl Transaction {
    /// Has the locking query of the next statement give up to `count` more rows of a cursor, or else declare one if it can.
    pub fn begin_fetch(&mut self, from: Option<SkippingCursor>, count: usize) {
        self.fetch = Some(Box::new(Fetch { from, count, to: None }));
    }

    /// The cursor as that statement has left it, unless it has given all its rows.
    pub fn end_fetch(&mut self) -> Option<SkippingCursor> {
        self.fetch.take()?.to
    }

    /// The rows of the present fetch, which it locks.
    pub(crate) async fn fetch_free(
        &mut self,
        (locking, target): (&LockingQuery, &LockTarget),
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let Fetch { from, count, .. } = self.fetch.as_deref().expect("it has begun");
        let (count, scope, mut picked) = (*count, self.scope_apart(), Vec::new());
        let SkippingCursor { list, mut passed } = match from.clone() {
            Some(cursor) => cursor,
            None => SkippingCursor {
                list: self.list(&scope, (locking, target), context).await?.into(),
                passed: 0,
            },
        };
        let at = self.scope.shared.snapshot.trace(&list.whereabouts).await?;
        let columns = Vec::from_iter(0..target.key.len());
        while picked.len() < count && passed < list.rows.len() {
            let missing = count - picked.len();
            let length = missing.saturating_add(SPARE_CANDIDATES).min(MAX_CANDIDATES);
            let window = passed..list.rows.len().min(passed + length);
            let left = window.clone().filter_map(|it| Some((it, list.key(it, at, target)?)));
            let (places, keys): (Vec<_>, Vec<_>) = left.unzip();
            let plan = with_keys_of(locking.query.plan.clone(), &target.key, (&keys, &columns));
            let mut lease = scope.shared.budget.lease();
            let found =
                scope.plan(&plan, &[], context).await?.evaluate().collect(&mut lease).await?;
            let found = found.into_iter().filter(|row| !self.has_changed(row, target, &list));
            let mut found = HashMap::from_iter(found.map(|row| (row.key(&target.key), row)));
            let current =
                |(place, key): (usize, Row)| Some((place, found.remove(&key.key(&columns))?));
            let (places, rows): (Vec<_>, Vec<_>) =
                places.into_iter().zip(keys).filter_map(current).unzip();
            let taken = self.lock_free(&rows, &[target], missing).await?;
            passed = taken.get(missing - 1).map_or(window.end, |&last| places[last] + 1);
            let has_moved = |&at: &usize| {
                let (listed, row) = (&list.rows[places[at]], &rows[at]);
                locking.query.order.iter().any(|key| listed[key.column] != row[key.column])
            };
            // No one snapshot would give it at this place in the order.
            if self.records_queries && taken.iter().any(has_moved) {
                return Err(concurrent_update());
            }
            picked.extend(taken.into_iter().map(|at| rows[at].clone()));
        }
        self.record_picked(&locking.query.plan, target, &picked, context).await?;
        let has_ended = picked.len() < count;
        if has_ended && self.records_queries {
            self.record_end((&list, at), (locking, target), context).await?;
        }
        let to = (!has_ended).then_some(SkippingCursor { list, passed });
        self.fetch.as_mut().expect("it has begun").to = to;
        self.lease.hold(&picked).map(|()| picked)
    }

    async fn list(
        &self,
        scope: &Scope,
        (locking, target): (&LockingQuery, &LockTarget),
        context: &Context<'_>,
    ) -> Result<List> {
        let (rows, lease) = self.candidates(scope, locking, context).await?;
        let table = scope.catalog.table(target.table).expect("it is locked").clone();
        let primary = scope.catalog.primary_key(&table).columns.clone();
        let keys = rows.iter().map(|row| row.key(&target.key));
        let whereabouts = Whereabouts::new((table, primary), keys, scope.shared.budget.lease())?;
        Ok(List {
            rows,
            whereabouts: whereabouts.into(),
            declared: self.savepoint(),
            _lease: lease,
        })
    }

    async fn candidates(
        &self,
        scope: &Scope,
        locking: &LockingQuery,
        context: &Context<'_>,
    ) -> Result<(Vec<Row>, Lease)> {
        let planned = self.plan_locking(scope, locking, None, context).await?;
        let mut lease = scope.shared.budget.lease();
        Ok((planned.evaluate().collect(&mut lease).await?, lease))
    }

    /// Whether the transaction has itself written `row` since it made `list`.
    fn has_changed(&self, row: &Row, target: &LockTarget, list: &List) -> bool {
        self.has_written_since(&list.declared, &(target.table, row.key(&target.key)))
    }

    /// Records that there are no rows but those of `list`. That must hold at the present snapshot, which may be a later one.
    async fn record_end(
        &self,
        (list, at): (&List, Position),
        (locking, target): (&LockingQuery, &LockTarget),
        context: &Context<'_>,
    ) -> Result<()> {
        let scope = self.scope_apart();
        let columns = Vec::from_iter(0..target.key.len());
        let keys = (0..list.rows.len()).filter_map(|place| list.key(place, at, target));
        let listed = HashSet::from_iter(keys.map(|key| key.key(&columns)));
        let is_new = |row: &Row| {
            !listed.contains(&row.key(&target.key)) && !self.has_changed(row, target, list)
        };
        if self.candidates(&scope, locking, context).await?.0.iter().any(is_new) {
            return Err(concurrent_update());
        }
        self.record_apart(&scope, Some(target.table));
        Ok(())
    }
}
