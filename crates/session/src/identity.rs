//! Whose session it is, and whether that role may run a statement.
//!
//! A session takes a binding only after checking its needs against the binding's own catalog. Grants
//! are part of the catalog, so a `REVOKE` outdates every binding, and a read of a cached answer, which
//! compares catalogs anyway, need check nothing more.

use std::sync::Arc;
use std::time::Duration;

use weir_plan::{Catalog, Object, ObjectId, Privilege, Role, RoleId};
use weir_sql::{Needs, Statement};
use weir_txn::statement::Binding;
use weir_types::{Error, Result};

use super::Session;
use crate::Worker;

impl Worker {
    /// A catalog within the cluster's staleness bound, so that no old password lets anyone in.
    pub async fn fresh_catalog(&self) -> Result<Arc<Catalog>> {
        let fresh = self.await_proof(self.stream().head().state.settings.max_staleness).await?;
        Ok(self.reach(fresh).await?.state.catalog.clone())
    }
}

impl Session {
    /// Gives the session to `role`, which its client has shown itself to be. Until then it may do
    /// only what everyone may.
    pub fn log_in(&mut self, role: &Role) {
        self.role = role.id;
        self.settings.identify(&role.name, role.superuser);
    }

    /// How long the client may now keep the session waiting.
    pub fn idle_limit(&self) -> Option<Duration> {
        let is_open = self.transaction.is_some() || self.batch.is_some();
        self.settings.current.idle_in_transaction_timeout.filter(|_| is_open)
    }

    /// Takes the values out of an error about a table that the role may not read. A foreign key's
    /// action can break a constraint in such a table, and so can an `INSERT`.
    pub(super) fn conceal_values(&self, error: &mut Error) {
        let Some(name) = &error.table else { return };
        if !self.readable()(self.catalog().named(name).map(Object::id)) {
            error.detail = None;
        }
    }

    /// A test of whether the role may read a relation, by the latest grants. Only a superuser may read
    /// one that is not known.
    pub(super) fn readable(&self) -> impl Fn(Option<ObjectId>) -> bool + use<> {
        let (latest, role) = (self.worker.stream().head().state.catalog.clone(), self.role);
        move |relation| {
            latest.roles().get(role).is_some_and(|role| {
                let is_granted = |id| latest.roles().allow(role, id, Privilege::Select);
                role.superuser || relation.is_some_and(is_granted)
            })
        }
    }

    /// Waits until this worker has every schema change that has completed. A statement that takes no
    /// snapshot needs this, since the log checks neither its grants nor the views that it reads.
    pub(super) async fn await_news(&mut self) -> Result<()> {
        if !self.worker.stream().has_all_news() {
            Box::pin(self.guard.run(self.worker.announced())).await?;
        }
        Ok(())
    }

    /// Like [`check_still_allowed`](Self::check_still_allowed), for work that goes on at an old snapshot. That
    /// has shown nothing to be fresh, and a worker that is cut off may have missed a `REVOKE`.
    pub(super) async fn confirm_allowed(&mut self, binding: &Binding) -> Result<()> {
        self.await_news_of_role().await?;
        self.check_still_allowed(binding)
    }

    /// Fails if the session's role has been dropped.
    pub(super) async fn confirm_role(&mut self) -> Result<()> {
        self.await_news_of_role().await?;
        Needs::default().check(self.role, &self.worker.stream().head().state.catalog)
    }

    async fn await_news_of_role(&mut self) -> Result<()> {
        // Nothing can be taken from that one.
        if self.role == RoleId::ROOT { Ok(()) } else { self.await_news_for_read().await }
    }

    /// Like [`await_news`](Self::await_news), but it also ends once a read could be served without the log.
    pub(super) async fn await_news_for_read(&mut self) -> Result<()> {
        if self.worker.stream().has_all_news() {
            return Ok(());
        }
        let without_log = self.fresh_without_log();
        tokio::select! {
            biased;
            result = self.await_news() => result,
            _ = without_log => Ok(()),
        }
    }

    /// Fails if the session's role is known to have been dropped, unless all that it asks is to roll back.
    /// A `COMMIT` is checked as it is carried out, since it must end its block either way.
    pub(super) fn check_role(&self, binding: &Binding) -> Result<()> {
        if let Statement::Commit { .. } | Statement::Rollback { .. } = binding.statement {
            return Ok(());
        }
        Needs::default().check(self.role, &self.worker.stream().head().state.catalog)
    }

    /// Checks `binding` against the latest grants, for where its own catalog may be behind them.
    pub(super) fn check_still_allowed(&self, binding: &Binding) -> Result<()> {
        binding.needs.check_since(
            self.role,
            &binding.catalog,
            &self.worker.stream().head().state.catalog,
        )
    }
}
