//! Whose session it is, and whether that role may run a statement.
//!
//! A session takes a binding only after checking its needs against the binding's own catalog. Grants
//! are part of the catalog, so a `REVOKE` outdates every binding, and a read of a cached answer, which
//! compares catalogs anyway, need check nothing more. A binding is also for one role, so `SET ROLE` outdates it.

use std::sync::Arc;
use std::time::Duration;

use weir_plan::{Catalog, ObjectId, Privilege, Role, RoleId, SearchPath};
use weir_sql::{Needs, Statement};
use weir_txn::statement::Binding;
use weir_types::{Error, Notice, Result, SqlState};

use super::Session;
use crate::Worker;
use crate::settings::{ROLE, USER};

impl Worker {
    /// A catalog within the cluster's staleness bound, so that no old password lets anyone in.
    pub async fn fresh_catalog(&self) -> Result<Arc<Catalog>> {
        let fresh = self.await_proof(self.stream().head().state.settings.max_staleness).await?;
        Ok(self.reach(fresh).await?.state.catalog.clone())
    }
}

impl Session {
    /// Gives the session to `role`, which its client has shown itself to be, and connects it to
    /// `database`. Until then it may do only what everyone may.
    pub async fn log_in(&mut self, role: &Role, database: &str) -> Result<()> {
        let mut catalog = self.catalog();
        if catalog.namespaces().named(None, database).is_none() {
            self.await_news().await?;
            catalog = self.catalog();
        }
        let Some(database) = catalog.namespaces().named(None, database) else {
            let message = format!("database \"{database}\" does not exist");
            return Err(Error::new(SqlState::INVALID_CATALOG_NAME, message));
        };
        if !catalog.allows_in(role, database, Privilege::Connect) {
            let message = format!("permission denied for database \"{}\"", database.name);
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_detail("User does not have CONNECT privilege."));
        }
        let asked = self.settings.current.clone();
        if asked.is_assigned(USER) && asked.get(USER) != Some(&role.name) {
            return Err(Error::unsupported("session_authorization in the startup packet"));
        }
        // What the client has asked for prevails.
        for (name, value) in catalog.roles().settings_of(role, database.id) {
            if !self.settings.current.is_assigned(name)
                && let Err(error) = self.configure(name, value)
            {
                self.notices.push(Notice::warning(error.code, error.message.clone()));
            }
        }
        let assumed = self.settings.current.get(ROLE).map(str::to_owned);
        self.settings.log_in(role, database.id);
        match self.assume(ROLE, assumed.as_deref(), false) {
            // A stored setting must not lock anybody out.
            Err(error) if !asked.is_assigned(ROLE) => {
                self.notices.push(Notice::warning(error.code, error.message.clone()))
            }
            result => result?,
        }
        self.settings.keep_as_initial();
        Ok(())
    }

    /// The role whose rights the session has now.
    pub(crate) fn role(&self) -> RoleId {
        self.path().role
    }

    /// What decides the meaning of names in the session's statements.
    pub(crate) fn path(&self) -> &SearchPath {
        &self.settings.current.path
    }

    /// `SET ROLE` or `SET SESSION AUTHORIZATION`, which is the `setting`.
    pub(super) fn assume(&mut self, setting: &str, name: Option<&str>, local: bool) -> Result<()> {
        let (own, latest) = (self.catalog(), self.worker.stream().head().state.catalog.clone());
        let (initial, current) = (self.settings.initial(), &self.settings.current);
        let asker = if setting == USER { initial.user() } else { current.user() };
        let name = name.or(initial.get(setting)).unwrap_or_default();
        // A role that its transaction has made is only in the session's own catalog.
        let wanted = match (setting, name) {
            (ROLE, "none") => latest.roles().get(asker),
            _ => latest.roles().named(name).or(own.roles().named(name)),
        };
        let Some(wanted) = wanted else {
            let message = format!("role \"{name}\" does not exist");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        };
        let may = |asker: &Arc<Role>| match setting {
            USER => asker.superuser || asker.id == wanted.id,
            _ => latest.roles().acts_for(asker, wanted.id),
        };
        if !latest.roles().get(asker).is_some_and(may) {
            let message =
                format!("permission denied to set {} \"{name}\"", setting.replace('_', " "));
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        let name = name.to_owned();
        self.settings.assume((setting, &name), wanted, local);
        Ok(())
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
        // The error does not say which schema it is in.
        let (catalog, readable) = (self.catalog(), self.readable());
        let schemas = catalog.namespaces().within(Some(self.path().database));
        let mut tables =
            Vec::from_iter(schemas.filter_map(|it| Some(Some(catalog.named(it.id, name)?.id()))));
        tables.resize(tables.len().max(1), None);
        if !tables.into_iter().all(readable) {
            error.detail = None;
        }
    }

    /// A test of whether the role may read a relation, by the latest grants. Only a superuser may read
    /// one that is not known.
    pub(super) fn readable(&self) -> impl Fn(Option<ObjectId>) -> bool + use<> {
        let (latest, role) = (self.worker.stream().head().state.catalog.clone(), self.role());
        move |relation| {
            latest.roles().get(role).is_some_and(|role| {
                let is_granted = |id| latest.allows(role, id, Privilege::Select);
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
        self.check_not_dropped()
    }

    fn check_not_dropped(&self) -> Result<()> {
        let (head, first) = (self.worker.stream().head(), self.settings.initial().user());
        let roles = [self.role()].into_iter().chain((first != self.role()).then_some(first));
        let before = self.snapshot_catalog().filter(|_| self.has_changed_catalog());
        let is_committed = |&role: &RoleId| before.is_none_or(|it| it.roles().get(role).is_some());
        roles
            .filter(is_committed)
            .try_for_each(|role| Needs::default().check(role, &head.state.catalog))
    }

    async fn await_news_of_role(&mut self) -> Result<()> {
        // Nothing can be taken from that one.
        if [self.role(), self.settings.initial().user()] == [RoleId::ROOT; 2] {
            Ok(())
        } else {
            self.await_news_for_read().await
        }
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
        self.check_not_dropped()
    }

    /// Checks `binding` against the latest grants, for where its own catalog may be behind them.
    pub(super) fn check_still_allowed(&self, binding: &Binding) -> Result<()> {
        let (role, head) = (self.role(), self.worker.stream().head());
        let check = |needs: &Needs| needs.check_since(role, &binding.catalog, &head.state.catalog);
        match self.snapshot_catalog().filter(|_| self.has_changed_catalog()) {
            // The latest catalog lacks what the transaction has made or granted, and nobody else can have revoked that.
            Some(before) => match before.roles().get(role) {
                Some(role) => check(&binding.needs.met_in(role, before)),
                None => binding.needs.check(role, &self.catalog()),
            },
            None => check(&binding.needs),
        }
    }
}
