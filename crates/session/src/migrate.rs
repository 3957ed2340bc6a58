//! Statements that change the schema: each is a migration of its own, or is staged in its transaction.

use std::time::Duration;

use weir_sql::Statement;
use weir_txn::contention::Contention;
use weir_txn::schema::draft::Request;
use weir_txn::writes;
use weir_types::{Position, Result};

use crate::{Input, Outcome, Prepared, Session, Tag, settings};

impl Session {
    pub(crate) async fn change_schema(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Outcome> {
        if let Statement::Ddl(ddl) = &statement.last_binding().statement {
            self.provide_for_temporary(ddl)?;
        }
        let is_alone = self.transaction.is_none();
        // Its literals are read in the zone that the session has now.
        let binding = match &statement.last_binding().statement {
            Statement::Ddl(ddl) if ddl.has_query() => {
                self.ensure_snapshot().await?;
                self.admit(statement, None).await?
            }
            _ => self.current_binding(statement).await?,
        };
        let Statement::Ddl(ddl) = &binding.statement else { unreachable!() };
        self.check_writable(ddl.tag())?;
        if let Some((name, value)) = ddl.setting() {
            settings::canonical(&name, &value)?;
            let is_for_session = settings::is_for_backups(&name)
                || [settings::AS_OF, settings::AFTER_LSN].contains(&&*name);
            if is_for_session || settings::takes_superuser(&name) && !self.is_superuser() {
                return Err(settings::denied(&name));
            }
        }
        if let tag @ ("CREATE DATABASE" | "DROP DATABASE") = ddl.tag() {
            self.refuse_in_block(tag)?;
        }
        if ddl.is_concurrent() {
            self.refuse_in_block(&format!("{} CONCURRENTLY", ddl.tag()))?;
        }
        let (role, needs) = (self.role(), binding.needs.clone());
        let mut request = Request { ddl: ddl.clone(), role, needs, statement: None };
        request.ddl.has_iso_intervals = self.has_iso_intervals();
        let text = statement.source.parsed.text();
        let request = request.with_text(text, self.zone(), &binding.catalog);
        if self.transaction.is_some() {
            let query = (&binding.relations, input.params());
            let rows =
                Box::pin(self.stage(request, query, is_alone)).await?.filter(|_| ddl.has_query());
            return Ok(rows.map_or(Outcome::done(ddl.reported_tag()), |it| {
                Outcome::Done(Tag::counted("SELECT", it))
            }));
        }
        Box::pin(self.migrate(request)).await?;
        Ok(Outcome::done(ddl.reported_tag()))
    }

    pub(crate) async fn migrate(&mut self, request: Request) -> Result<()> {
        self.guard.activity.detach();
        let locker = Some(self.locks.locker.clone()).filter(|it| it.has_locks());
        let (position, notices) =
            self.worker.migrations().run_under(locker, request, self.guard.clone()).await?;
        self.floor = self.floor.max(position);
        self.note_present();
        self.notices.extend(notices);
        self.prepare_views(position).await;
        Ok(())
    }

    /// Waits until the views that it has published `at` a position answer at once, unless it is set not to.
    pub(crate) async fn prepare_views(&mut self, at: Position) {
        if self.settings.current.prepares_views() {
            self.notices.extend(self.worker.migrations().prepare_views(at, &self.guard).await);
        }
    }

    /// A `TRUNCATE` that is a transaction of its own, and so need not name any row.
    pub(crate) async fn truncate(&mut self, statement: &Prepared) -> Result<Outcome> {
        loop {
            let step = self.guard.run(self.worker.latest()).await?;
            let binding = self.rebind(statement, &step.state.catalog).await?;
            let Statement::Truncate(tables) = &binding.statement else { unreachable!() };
            let verb = writes::verb(&binding.statement);
            self.check_writable(verb)?;
            let mut contention = Box::new(Contention::new(self.locks.locker.clone()));
            let (migrations, locks) =
                (self.worker.migrations(), (&mut self.relation_locks, &mut *contention));
            if let Some(at) =
                Box::pin(migrations.truncate(tables, &step, locks, &self.guard)).await?
            {
                self.relation_locks.release();
                self.floor = self.floor.max(at);
                return Ok(Outcome::done(verb));
            }
        }
    }

    /// Sets or resets one of the settings that the catalog keeps for the whole cluster, as those of all roles.
    pub(crate) async fn store_setting(
        &mut self,
        name: &str,
        value: Option<Duration>,
    ) -> Result<()> {
        let value =
            value.map_or("DEFAULT".to_owned(), |it| format!("'{}'", settings::show_duration(it)));
        let text = format!("ALTER ROLE ALL SET {name} = {value}");
        let script = self.parse(&text, &[]).await?;
        let catalog = self.worker.stream().head().state.catalog.clone();
        let binding = self.bind_source(&script[0], &catalog).await?;
        let Statement::Ddl(ddl) = &binding.statement else { unreachable!("it changes a role") };
        let (role, needs) = (self.role(), binding.needs.clone());
        let request = Request { ddl: ddl.clone(), role, needs, statement: None };
        self.migrate(request.with_text(&text, self.zone(), &catalog)).await
    }
}
