//! The two levels of isolation.
//!
//! `READ COMMITTED` is the same machinery as `SERIALIZABLE`, with fewer reads. Its queries record none, and a write
//! keeps only those that its [locks](super::row_locks) stand for, each with its position. So nothing stops it from
//! being [refreshed](super::refresh) before each statement.
//!
//! That takes a proof of freshness from a majority of the voters. A write of given keys goes without: it locks all that
//! it reads, and the grant says whether that has changed.

use std::sync::Arc;

use weir_expr::Expr;
use weir_log::Step;
use weir_plan::{Catalog, Insert, Plan, Update};
use weir_sql::{Isolation, Statement};
use weir_txn::statement::Binding;
use weir_txn::workspace::Workspace;
use weir_types::{Error, Position, Result, SqlState};

use super::Transaction;
use crate::Session;
use crate::settings::DEFAULT_ISOLATION;

impl Session {
    /// The level of a transaction that names none.
    pub(crate) fn default_isolation(&self) -> Isolation {
        let own = self.settings.current.assigned(DEFAULT_ISOLATION).and_then(Isolation::from_name);
        own.unwrap_or_else(|| match self.worker.stream().head().state.settings.is_read_committed {
            true => Isolation::ReadCommitted,
            false => Isolation::Serializable,
        })
    }

    /// The level that the open transaction has, or that the next statement would.
    pub(crate) fn isolation(&self) -> Isolation {
        let open = self.transaction.as_ref();
        open.map_or_else(|| self.default_isolation().given(), |open| open.isolation)
    }

    pub(crate) fn is_read_committed(&self) -> bool {
        self.isolation() == Isolation::ReadCommitted
    }

    /// The workspace, ready for a statement to be run on it. One that `is_write` may be run again.
    pub(super) fn begin_statement(&mut self, is_write: bool) -> &mut Workspace {
        let began = self.data().workspace.step().position.max(self.data().skips_from);
        let (mut locks, records_queries) = (self.statement_locks(began), !self.is_read_committed());
        locks.is_write = is_write;
        let workspace = &mut self.data().workspace;
        workspace.transaction.lock_by(locks);
        workspace.transaction.record_queries(records_queries);
        workspace
    }

    /// The earliest snapshot that has all which its locks have waited for.
    pub(super) fn floor_of_locks(&self) -> Position {
        // No commit will check the rows that refer to those which it has locked, so it must miss none.
        if self.is_read_committed() {
            self.locks.locker.full_floor()
        } else {
            self.locks.locker.floor()
        }
    }

    /// Whether a write is likely to read only what it locks, and tells nothing of that but its count of rows.
    pub(super) fn may_go_by_locks(&self, binding: &Binding) -> bool {
        self.is_read_committed()
            && is_by_key(&binding.statement, &binding.catalog)
            && !self.has_changed_catalog()
            && self.worker.stream().has_all_news()
    }

    /// Gives such a write the newest snapshot that this worker has, which may lack acknowledged writes.
    pub(super) async fn ensure_unproved_snapshot(&mut self) -> Result<()> {
        self.promote_batch();
        let floor = self.floor_of_locks().max(self.floor);
        let step = self.guard.run(self.worker.reach(floor)).await?;
        if self.pinned_catalog().is_none() {
            self.pin(step);
        } else {
            self.check_can_go_on().await?;
            self.start_afresh_at(step).await?;
        }
        self.data().may_be_stale = true;
        Ok(())
    }

    /// Moves a transaction at `READ COMMITTED` to `step`. What it has read without a lock may have changed in any way.
    async fn start_afresh_at(&mut self, step: Arc<Step>) -> Result<()> {
        if !self.data().has_written() {
            let (used, locks) = (self.data().workspace.relations(), &self.relation_locks);
            let is_free = |&(id, _): &_| !locks.weak().names(id) && !locks.strong().names(id);
            let unlocked = used.iter().filter(is_free).collect();
            self.data().workspace.stop_using(&unlocked);
        }
        if !self.has_changed_anything() && self.data().load.is_none() {
            // They can only be those of a staged write that has been undone.
            self.data().workspace.transaction.forget_all_reads();
        }
        self.data().workspace.show_latest_schema();
        self.refresh(step).await
    }

    /// Moves the snapshot on for the next statement, as far as its level asks and its reads allow.
    pub(crate) async fn renew_snapshot(&mut self) -> Result<()> {
        let (floor, guard) = (self.floor_of_locks(), self.guard.clone());
        if self.is_read_committed() {
            let latest = guard.run(self.worker.stream().latest()).await?;
            let step = guard.run(self.worker.reach(latest.max(floor))).await?;
            self.start_afresh_at(step).await?;
            self.data().may_be_stale = false;
        } else if floor > self.data().workspace.step().position.max(self.data().floor_tried) {
            self.data().floor_tried = floor;
            let has_moved = self.try_refresh(guard.run(self.worker.reach(floor)).await?).await?;
            // Any other transaction stays at its snapshot, as in PostgreSQL, and cannot commit a write.
            if !has_moved && self.may_start_over() {
                self.locks.is_behind_its_locks = true;
                return Err(crate::lag::outdated_reads());
            }
        }
        Ok(())
    }
}

/// Whether `statement` returns no rows, and inserts given ones or updates the one with a given primary key.
pub(super) fn is_by_key(statement: &Statement, catalog: &Catalog) -> bool {
    let (Statement::Insert(Insert { table, source, returning: None, .. })
    | Statement::Update(Update { table, source, returning: None, .. })) = statement
    else {
        return false;
    };
    let (table, mut source) = (*table, source);
    while let Plan::Project { input, .. } = source {
        source = input;
    }
    if let Statement::Insert(_) = statement {
        return matches!(source, Plan::Constant { .. });
    }
    let Plan::Filter { input, predicate } = source else { return false };
    let is_given = |&column: &usize| {
        let mut sides = predicate.conjuncts().into_iter().filter_map(Expr::as_equality);
        let pins =
            |name: &Expr, value: &Expr| name.as_column() == Some(column) && value.is_constant();
        sides.any(|(a, b)| pins(a, b) || pins(b, a))
    };
    matches!(**input, Plan::Table { id, .. } if id == table)
        && catalog
            .table(table)
            .is_some_and(|it| catalog.primary_key(it).columns.iter().all(is_given))
}

impl Transaction {
    pub(crate) fn set_isolation(&mut self, level: Isolation) -> Result<()> {
        let refuse = |message| Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        if level.given() == self.isolation {
            return Ok(());
        } else if self.data.is_some() || self.has_queried {
            return refuse("SET TRANSACTION ISOLATION LEVEL must be called before any query");
        } else if !self.savepoints.is_empty() {
            return refuse(
                "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction",
            );
        }
        self.isolation = level.given();
        Ok(())
    }
}
