//! Whether a session may run a statement now.
//!
//! Three things must hold: the session's [`Identity`] is still valid, the statement's binding is for the catalog that it
//! will run on, and its role has the rights by the latest grants. [`Session::authorize`] checks the first and the last.
//! The paths that can wait come by [`Session::current_binding`] or [`Session::rebind`], and the fast ones by
//! [`Session::admit_at_hand`].

use std::borrow::Borrow;
use std::sync::Arc;

use weir_plan::{Catalog, RoleId};
use weir_sql::ddl::Ddl;
use weir_sql::{Needs, Statement, usable_schemas};
use weir_txn::statement::{Binding, LastBinding};
use weir_types::{Error, Result, SqlState};

use crate::Session;
use crate::settings::{ROLE, USER};

/// The roles by which a session has come to its rights.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Identity {
    /// The one that logged in.
    login: RoleId,
    /// That of `SET SESSION AUTHORIZATION`.
    user: RoleId,
    /// That of `SET ROLE`.
    role: RoleId,
}

impl Identity {
    /// Fails unless all three exist in `catalog`, and each could become the next.
    pub fn check(self, catalog: &Catalog) -> Result<()> {
        let roles = catalog.roles();
        let message = match [self.login, self.user, self.role].map(|id| roles.get(id)) {
            [Some(login), Some(user), Some(_)] if login.id != user.id && !login.superuser => {
                format!("this session may no longer act as role \"{}\"", user.name)
            }
            [Some(_), Some(user), Some(role)] => {
                if user.id == role.id || roles.acts_for(user, role.id) {
                    return Ok(());
                }
                format!("this session may no longer act as role \"{}\"", role.name)
            }
            _ => "this session's role has been dropped".to_owned(),
        };
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// Whether it could become a superuser.
    fn may_administer(self, catalog: &Catalog) -> bool {
        let groups = catalog.roles().get(self.login).map(|it| catalog.roles().memberships(it));
        groups.into_iter().flatten().any(|group| group.superuser)
    }

    fn at_login(self) -> Identity {
        Identity { user: self.login, role: self.login, ..self }
    }
}

/// A binding that its session may run now. A fast path can use no other.
pub(crate) struct Admitted<B>(B);

impl<B> Admitted<B> {
    pub fn binding(self) -> B {
        self.0
    }
}

/// Whether `statement` uses its role's rights, and reads no row that would show this worker to have missed no `REVOKE`.
fn goes_by_role_alone(statement: &Statement) -> bool {
    use weir_sql::Effect::{CancelBackend, TerminateBackend};
    match statement {
        Statement::Explain(..)
        | Statement::Perform { effect: CancelBackend | TerminateBackend, .. } => true,
        Statement::Set { name, .. } => matches!(&**name, "role" | "session_authorization"),
        _ => false,
    }
}

impl Session {
    /// Checks the role before a statement starts, by its last `binding`.
    pub(crate) async fn admit_role(&mut self, binding: &LastBinding) -> Result<()> {
        if goes_by_role_alone(&binding.statement) {
            self.await_news_of_role().await?;
        }
        self.check_role(&binding.statement)?;
        if binding.needs.is_administrative() {
            self.await_news().await?;
            // The query of such a statement is bound anew, and checked then.
            let has_query = match &binding.statement {
                Statement::Ddl(ddl) => ddl.has_query(),
                other => matches!(other, Statement::Perform { .. }),
            };
            if !has_query {
                self.check_last_allowed(binding)?;
            }
        }
        Ok(())
    }

    pub(crate) fn identity(&self) -> Identity {
        let (login, user) = (self.settings.initial().user(), self.settings.current.user());
        Identity { login, user, role: self.role() }
    }

    /// Fails unless the session is still valid, and has these `needs` by the latest grants. They were found in `bound`.
    pub(crate) fn authorize(&self, needs: &Needs, bound: &Catalog) -> Result<()> {
        let (role, head) = (self.role(), self.worker.stream().head());
        let latest = &head.state.catalog;
        self.check_identity(latest)?;
        if self.catalog_before_own_changes().is_none() {
            return needs.check_since(role, bound, latest);
        }
        // The latest catalog lacks what the transaction has made or granted.
        let own = self.catalog();
        needs.check_since(role, bound, self.with_latest_rights(&own).as_ref().unwrap_or(&own))
    }

    /// Fails if `ddl`, which checks ownership and privileges by the transaction's `own` catalog, relies on any that is gone.
    pub(crate) async fn authorize_ddl(&mut self, ddl: &Ddl, own: &Catalog, now: i64) -> Result<()> {
        let Some(restricted) = self.with_latest_rights(own) else { return Ok(()) };
        // A schema that is closed drops off the path, so its names would no longer be those that were checked.
        if usable_schemas(self.path(), own) != usable_schemas(self.path(), &restricted) {
            return Err(weir_txn::follow::concurrent_change());
        }
        let check = || match ddl.apply(&restricted, now, weir_exec::advise) {
            Err(denied) if denied.code == SqlState::INSUFFICIENT_PRIVILEGE => Err(denied),
            _ => Ok(()),
        };
        self.guard.run_blocking(check).await
    }

    /// The transaction's `own` catalog with the rights as others have changed them since its snapshot, unless none can have.
    fn with_latest_rights(&self, own: &Catalog) -> Option<Catalog> {
        let (before, head) = (self.snapshot_catalog()?, self.worker.stream().head());
        let latest = &head.state.catalog;
        (before.version() != latest.version()).then(|| own.with_latest_rights(before, latest))
    }

    /// Admits a statement outside a transaction, if its `binding` is for `catalog`, which is as fresh as it must be.
    /// Otherwise it must take the general path, which binds it again or gives the error.
    #[inline]
    pub(crate) fn admit_at_hand<B: Borrow<Binding>>(
        &self,
        binding: B,
        catalog: &Arc<Catalog>,
    ) -> Option<Admitted<B>> {
        // Grants are part of the catalog, and a binding is for one role. Its needs were checked when it was made.
        let identity = self.identity();
        let is_admitted = binding.borrow().suits(catalog, self.zone(), self.path())
            && (identity == identity.at_login() || identity.check(catalog).is_ok());
        is_admitted.then_some(Admitted(binding))
    }

    /// Checks `binding` against the latest grants, for where its own catalog may be behind them.
    pub(crate) fn check_still_allowed(&self, binding: &Binding) -> Result<()> {
        self.authorize(&binding.needs, &binding.catalog)
    }

    /// Likewise, but the needs of a binding that has been released are looked up in the session's catalog.
    fn check_last_allowed(&self, binding: &LastBinding) -> Result<()> {
        match binding {
            LastBinding::Whole(binding) => self.check_still_allowed(binding),
            LastBinding::Released(outline) => self.authorize(&outline.needs, &self.catalog()),
        }
    }

    /// The same, for work that goes on at an old snapshot. That has shown nothing to be fresh, and a worker that is cut
    /// off may have missed a `REVOKE`.
    pub(crate) async fn confirm_allowed(&mut self, binding: impl Into<LastBinding>) -> Result<()> {
        self.await_news_of_role().await?;
        self.check_last_allowed(&binding.into())
    }

    /// Fails unless the session's identity is still valid.
    pub(crate) async fn confirm_role(&mut self) -> Result<()> {
        self.await_news_of_role().await?;
        self.check_identity(&self.worker.stream().head().state.catalog)
    }

    /// Likewise, by what this worker knows, and unless `statement` is a way out.
    pub(crate) fn check_role(&self, statement: &Statement) -> Result<()> {
        let latest = &self.worker.stream().head().state.catalog;
        match statement {
            // A `COMMIT` is checked as it is carried out, since it must end its block either way.
            Statement::Commit { .. } | Statement::Rollback { .. } => Ok(()),
            Statement::DiscardAll => self.identity().at_login().check(latest),
            Statement::Set { name, .. } | Statement::Reset(Some(name))
                if name == ROLE || name == USER =>
            {
                self.identity().at_login().check(latest)
            }
            _ => self.check_identity(latest),
        }
    }

    pub(crate) fn check_identity(&self, latest: &Catalog) -> Result<()> {
        let identity = self.identity();
        match self.catalog_before_own_changes().filter(|it| identity.may_administer(it)) {
            // It may have given itself any right, or made a role to go on as.
            Some(_) if !identity.may_administer(latest) => {
                let message = "permission denied: this transaction was begun by a superuser";
                Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
            }
            Some(before) if identity.check(before).is_err() => Ok(()),
            _ => identity.check(latest),
        }
    }

    /// The catalog of the transaction's snapshot, if the transaction has changed that.
    fn catalog_before_own_changes(&self) -> Option<&Arc<Catalog>> {
        self.snapshot_catalog().filter(|_| self.has_changed_catalog())
    }

    /// Waits until this worker has every schema change that has completed. A statement that takes no
    /// snapshot needs this, since the log checks neither its grants nor the views that it reads.
    pub(crate) async fn await_news(&mut self) -> Result<()> {
        if !self.worker.stream().has_all_news() {
            Box::pin(self.guard.run(self.worker.announced())).await?;
        }
        Ok(())
    }

    pub(crate) async fn await_news_of_role(&mut self) -> Result<()> {
        // Nothing can be taken from that one.
        let Identity { login, user, role } = self.identity();
        if [login, user, role] == [RoleId::ROOT; 3] {
            Ok(())
        } else {
            self.await_news_for_read().await
        }
    }

    /// Like [`await_news`](Self::await_news), but it also ends once a read could be served without the log.
    pub(crate) async fn await_news_for_read(&mut self) -> Result<()> {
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
}
