//! Whose session it is: logging in, and taking on other roles.

use std::sync::Arc;
use std::time::Duration;

use weir_plan::{Catalog, ObjectId, Privilege, Role, RoleId, SearchPath};
use weir_types::{Error, Notice, Result, SqlState};

use super::Session;
use crate::Worker;
use crate::settings::{AS_OF, ROLE, USER, denied, is_for_backups, is_looked_up, takes_superuser};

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
        if let Some(name) = asked.assigned_names().find(|it| takes_superuser(it) && !role.superuser)
        {
            return Err(denied(name));
        }
        // What the client has asked for prevails. Release 0.2 let the settings of backups be stored.
        for (name, value) in catalog.roles().settings_of(role, database.id) {
            if !self.settings.current.is_assigned(name)
                && !is_for_backups(name)
                && !is_looked_up(name)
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
        // Only now are its role and its time zone known.
        self.set_as_of(asked.get(AS_OF), false)?;
        self.note_standby();
        self.settings.keep_as_initial();
        Ok(())
    }

    /// Whether its role is a superuser, by the latest catalog.
    pub(crate) fn is_superuser(&self) -> bool {
        let latest = &self.worker.stream().head().state.catalog;
        latest.roles().get(self.role()).is_some_and(|role| role.superuser)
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

    /// How long the client may keep the session waiting for its next batch.
    pub fn idle_limit(&self) -> Option<Duration> {
        self.settings.current.idle_in_transaction_timeout.filter(|_| self.in_block())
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
}
