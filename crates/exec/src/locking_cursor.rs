//! A cursor `FOR UPDATE` or the like, which locks each row only when it is fetched.
//!
//! `DECLARE` lists its rows, and locks none. Each `FETCH` is a run of its statement that takes the next of those. As in
//! PostgreSQL, a row that another transaction has changed meanwhile is computed again, and left out if it no longer
//! qualifies. One that its own transaction has changed is left out.

use std::sync::Arc;

use weir_expr::Context;
use weir_plan::{LockTarget, LockingQuery, Plan};
use weir_types::{Error, HashMap, HashSet, Key, Lease, Result, Row};

use crate::locking::{keys_of, with_keys_of};
use crate::scope::Scope;
use crate::skip_locked::{MAX_CANDIDATES, SPARE_CANDIDATES};
use crate::{Savepoint, Transaction};

/// How far such a cursor has come. The default is one that is yet to be declared.
#[derive(Clone, Default)]
pub struct LockingCursor {
    list: Option<Arc<List>>,
    /// How many of the listed rows it has passed, and how many of those it has locked.
    passed: usize,
    locked: usize,
}

struct List {
    /// Each with how many before it lock the same rows, as those of a join may.
    rows: Vec<(Row, usize)>,
    targets: Vec<LockTarget>,
    /// Where they were read.
    scope: Scope,
    declared: Savepoint,
    _lease: Lease,
}

/// The part that the running statement has in a cursor. Each of its runs starts `from` the same place.
pub(crate) struct Fetch {
    from: LockingCursor,
    count: usize,
    to: LockingCursor,
}

impl LockingCursor {
    /// Whether it has no more rows.
    pub fn has_ended(&self) -> bool {
        self.list.as_ref().is_some_and(|list| self.passed == list.rows.len())
    }
}

impl Transaction {
    /// Has the locking query of the next statement give up to `count` more rows of `cursor`.
    pub fn begin_fetch(&mut self, cursor: LockingCursor, count: usize) {
        self.fetch = Some(Box::new(Fetch { to: cursor.clone(), from: cursor, count }));
    }

    /// The cursor, as that statement has left it.
    pub fn end_fetch(&mut self) -> LockingCursor {
        self.fetch.take().expect("it has begun").to
    }

    /// The rows to lock for the present fetch, and how many of the first fall under the `offset`.
    pub(crate) async fn fetch_locking(
        &mut self,
        (locking, skipping): (&LockingQuery, &[&LockTarget]),
        (offset, end): (usize, Option<usize>),
        context: &Context<'_>,
    ) -> Result<(Vec<Row>, usize)> {
        let Fetch { from, count, .. } = self.fetch.as_deref().expect("it has begun");
        let (mut cursor, unshown) = (from.clone(), offset.saturating_sub(from.locked));
        let left = end.map_or(usize::MAX, |end| end - cursor.locked);
        let (count, mut rows) = (count.saturating_add(unshown).min(left), Vec::new());
        let list = cursor.list.clone();
        if list.as_ref().is_some_and(|list| list.targets != locking.targets) {
            return Err(Error::unsupported(
                "FETCH from a locking cursor whose tables have changed",
            ));
        }
        while let Some(list) = list.as_ref().filter(|_| rows.len() < count && !cursor.has_ended()) {
            let (missing, rest) = (count - rows.len(), &list.rows[cursor.passed..]);
            let spare = if skipping.is_empty() { 0 } else { SPARE_CANDIDATES };
            let window = &rest[..rest.len().min(missing.saturating_add(spare)).min(MAX_CANDIDATES)];
            let (places, current): (Vec<_>, Vec<_>) =
                self.as_of_now(list, window, locking, context).await?.into_iter().unzip();
            let taken = match skipping.is_empty() {
                true => Vec::from_iter(0..current.len()),
                false => self.lock_free(&current, skipping, missing).await?,
            };
            cursor.passed += taken.get(missing - 1).map_or(window.len(), |&last| places[last] + 1);
            rows.extend(taken.into_iter().map(|at| current[at].clone()));
        }
        cursor.locked += rows.len();
        match list {
            None => cursor.list = Some(Arc::new(self.list(locking, context).await?)),
            Some(list) if rows.len() == left => cursor.passed = list.rows.len(),
            Some(_) => {}
        }
        self.fetch.as_mut().expect("it has begun").to = cursor;
        Ok((rows, unshown))
    }

    async fn list(&mut self, locking: &LockingQuery, context: &Context<'_>) -> Result<List> {
        let (scope, mut seen) = (self.source(), HashMap::<Vec<Key>, usize>::default());
        // Rows that are left out do not count toward a limit, so it cannot be told how many will be needed.
        let planned = self.plan_locking(&scope, locking, None, context).await?;
        let mut lease = scope.shared.budget.charge(self.bytes_copied_on_write())?;
        let number = |row: Row| {
            let count = seen.entry(keys_of(&row, &locking.targets)).or_default();
            (row, std::mem::replace(count, *count + 1))
        };
        let rows = planned.evaluate().collect(&mut lease).await?.into_iter().map(number).collect();
        let (targets, declared) = (locking.targets.clone(), self.savepoint());
        Ok(List { rows, targets, scope, declared, _lease: lease })
    }

    /// Those of the listed rows in `window` that are still to be given, as they are now, and each with its place there.
    async fn as_of_now(
        &self,
        list: &List,
        window: &[(Row, usize)],
        LockingQuery { query, targets, .. }: &LockingQuery,
        context: &Context<'_>,
    ) -> Result<Vec<(usize, Row)>> {
        let is_own = |row: &Row| {
            targets
                .iter()
                .any(|it| self.has_written_since(&list.declared, &(it.table, row.key(&it.key))))
        };
        let window = Vec::from_iter(window.iter().enumerate().filter(|(_, (row, _))| !is_own(row)));
        let rows = Vec::from_iter(window.iter().map(|(_, (row, _))| row.clone()));
        let stale = self.changed_since(list, &rows, context).await?;
        let mut anew: HashMap<_, _> =
            stale.iter().map(|row| (keys_of(row, targets), Vec::new())).collect();
        let (scope, mut lease) = (self.source(), self.scope.shared.budget.lease());
        if !stale.is_empty() {
            let plan = with_keys_of(query.plan.clone(), &targets[0].key, (&stale, &targets[0].key));
            for row in scope
                .plan(&plan, &query.order, context)
                .await?
                .evaluate()
                .collect(&mut lease)
                .await?
            {
                anew.entry(keys_of(&row, targets)).and_modify(|rows| rows.push(row));
            }
        }
        let current = window.into_iter().filter_map(|(place, (row, nth))| {
            let row = anew.get(&keys_of(row, targets)).map_or(Some(row), |rows| rows.get(*nth))?;
            Some((place, row.clone()))
        });
        Ok(current.collect())
    }

    /// Those of the listed `rows` that lock a row which has changed since.
    async fn changed_since(
        &self,
        list: &List,
        rows: &[Row],
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let (mut stale, mut lease) = (Vec::new(), self.scope.shared.budget.lease());
        if rows.is_empty() || Arc::ptr_eq(&list.scope.shared, &self.scope.shared) {
            return Ok(stale);
        }
        for target in &list.targets {
            let mut versions = Vec::<HashSet<(Key, Row)>>::new();
            for scope in [&list.scope, &self.scope] {
                let scope = Scope { records_reads: false, ..scope.clone() };
                let table = scope.table(target.table)?;
                let key = &scope.catalog.primary_key(table).columns;
                let all = Plan::Table { id: table.id, width: table.columns.len() };
                let planned =
                    scope.plan(&with_keys_of(all, key, (rows, &target.key)), &[], context).await?;
                let found = planned.evaluate().collect(&mut lease).await?;
                versions.push(found.into_iter().map(|row| (row.key(key), row)).collect());
            }
            let same = HashSet::from_iter(versions[0].intersection(&versions[1]).map(|it| &it.0));
            stale.extend(rows.iter().filter(|row| !same.contains(&row.key(&target.key))).cloned());
        }
        Ok(stale)
    }
}
