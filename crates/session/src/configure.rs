//! `SET` and `SHOW`, and what a client is told without asking.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use weir_cluster::{Command, CommitRequest, Setting};
use weir_log::Step;
use weir_plan::{Object, OutputColumn, Read, SearchPath};
use weir_sql::ddl::{fence_of, restore_object, superseded};
use weir_sql::{Environment, Isolation, Recovery, TransactionModes};
use weir_txn::outcome::{Rows, Tag};
use weir_types::datetime::Zone;
use weir_types::{Error, Notice, Result, Row, Severity, SqlState, Type, Value};

use super::Session;
use crate::settings::{
    self, AFTER_LSN, AS_OF, DEFAULT_ISOLATION, GIVE_UP_AFTER, HISTORY, IN_HOT_STANDBY, ISOLATION,
    LOG_MIN_DURATION, MAX_BACKFILL_RATE, MAX_STALENESS, READ_ONLY, RESTORE_RUN, Values, on_off,
};

/// With less, one election would refuse reads or give up on healthy workers.
const LEAST_FOR_CLUSTER: Duration = Duration::from_secs(1);

/// The settings as a statement sees them, with what the transaction and the cluster contribute.
pub(super) struct VisibleSettings {
    pub values: Values,
    custom: Arc<BTreeSet<String>>,
    read_only: bool,
    isolation: Isolation,
    default_isolation: Isolation,
    max_staleness: Duration,
    give_up_after: Duration,
    max_backfill_rate: u32,
    process_id: i32,
    max_connections: u32,
    history: Duration,
    log_threshold: Option<Duration>,
    recovery: Recovery,
    pub(crate) statement_time: Option<i64>,
    pub literal_zone: Option<Zone>,
}

impl VisibleSettings {
    fn is_standby(&self) -> bool {
        matches!(self.recovery, Recovery::Standby { .. })
    }
}

impl Environment for VisibleSettings {
    fn recovery(&self) -> Recovery {
        self.recovery
    }

    fn setting(&self, name: &str) -> Option<String> {
        Some(match name.to_ascii_lowercase().as_str() {
            ISOLATION => self.isolation.name().to_owned(),
            DEFAULT_ISOLATION => self.default_isolation.name().to_owned(),
            READ_ONLY => on_off(self.read_only || self.is_standby()).to_owned(),
            IN_HOT_STANDBY => on_off(self.is_standby()).to_owned(),
            HISTORY => settings::show_duration(self.history),
            LOG_MIN_DURATION => self.log_threshold.map_or("-1".to_owned(), settings::show_duration),
            AS_OF => {
                self.values.past.as_ref().map(|it| it.shown(&self.values.zone)).unwrap_or_default()
            }
            MAX_STALENESS => settings::show_duration(self.max_staleness),
            GIVE_UP_AFTER => settings::show_duration(self.give_up_after),
            MAX_BACKFILL_RATE => self.max_backfill_rate.to_string(),
            "max_connections" => self.max_connections.to_string(),
            name => self.values.get(name).or(self.custom.contains(name).then_some(""))?.to_owned(),
        })
    }

    fn path(&self) -> SearchPath {
        self.values.path.clone()
    }

    fn process_id(&self) -> i32 {
        self.process_id
    }

    fn statement_time(&self) -> Option<i64> {
        self.statement_time
    }

    fn zone(&self) -> Zone {
        self.values.zone.clone()
    }

    fn literal_zone(&self) -> Option<Zone> {
        self.literal_zone.clone()
    }

    fn settings(&self) -> Vec<(&'static str, String)> {
        settings::names().filter_map(|name| Some((name, self.setting(name)?))).collect()
    }
}

pub(super) fn show_columns(name: Option<&str>) -> Vec<OutputColumn> {
    let names = name.map_or(vec!["name", "setting"], |name| vec![settings::spelling(name)]);
    names.into_iter().map(|name| OutputColumn::new(name, Type::Text)).collect()
}

impl Session {
    /// Applies a setting that the client gave on connecting.
    pub fn configure(&mut self, name: &str, value: &str) -> Result<()> {
        let name = name.to_ascii_lowercase();
        self.settings.set(&name, Some(value), false, self.worker.session_budget())?;
        self.settings.keep_as_initial();
        Ok(())
    }

    /// The time zone in which the client reads and writes times as text.
    pub fn zone(&self) -> &Zone {
        &self.settings.current.zone
    }

    /// Whether the client reads intervals in the form of ISO 8601.
    pub fn has_iso_intervals(&self) -> bool {
        self.settings.current.has_iso_intervals
    }

    /// The settings that drivers track, if they have changed since the last call.
    pub fn take_reports(&mut self) -> Vec<(&'static str, String)> {
        let reports = self.reported.catch_up(&self.settings.current);
        if let Some((_, name)) = reports.iter().find(|(name, _)| *name == "application_name") {
            self.guard.activity.set_application(name);
        }
        reports
    }

    /// The notices that the client wants, of those raised since the last call.
    pub fn take_notices(&mut self) -> Vec<Notice> {
        if !self.notices.is_empty() {
            match self.settings.current.get("client_min_messages") {
                Some("error") => self.notices.clear(),
                Some("warning") => {
                    self.notices.retain(|notice| notice.severity == Severity::Warning)
                }
                _ => {}
            }
        }
        std::mem::take(&mut self.notices)
    }

    pub(super) fn max_staleness(&self, step: &Step) -> Duration {
        self.settings.current.max_staleness.unwrap_or(step.state.settings.max_staleness)
    }

    pub(super) fn visible_settings(&self) -> VisibleSettings {
        let mut values = self.settings.current.clone();
        // A watch keeps these, and must not keep the session's temporary tables.
        values.temporary = None;
        let (transaction, head) = (self.transaction.as_ref(), self.worker.stream().head());
        VisibleSettings {
            read_only: self.is_read_only(),
            isolation: self.isolation(),
            default_isolation: self.default_isolation(),
            max_staleness: self.max_staleness(&head),
            give_up_after: head.state.settings.give_up_after,
            max_backfill_rate: head.state.settings.max_backfill_rate.map_or(0, NonZeroU32::get),
            process_id: self.guard.activity.pid(),
            max_connections: self.max_connections,
            history: crate::past::history(&head.state.catalog),
            log_threshold: self.log_threshold(),
            recovery: self.recovery(&head),
            statement_time: transaction.map(|_| self.worker.now()),
            literal_zone: None,
            custom: self.custom_settings.names.clone(),
            values,
        }
    }

    pub(super) fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        if let ISOLATION | READ_ONLY = name {
            let value = value.map(|value| settings::canonical(name, value)).transpose()?;
            let defaults = &self.settings.current;
            let mut modes = TransactionModes::default();
            if name == READ_ONLY {
                modes.read_only = Some(value.map_or(defaults.default_read_only(), |on| on == "on"));
            } else {
                let level = value.and_then(|name| Isolation::from_name(&name));
                modes.isolation = Some(level.unwrap_or(self.default_isolation()));
            }
            return self.set_modes(modes);
        }
        match name {
            settings::ROLE | settings::USER => self.assume(name, value, local)?,
            AS_OF => self.set_as_of(value, local)?,
            _ => {
                if value.is_some() && settings::takes_superuser(name) && !self.is_superuser() {
                    return Err(settings::denied(name));
                } else if name == AFTER_LSN && value.is_some_and(|it| !it.is_empty()) {
                    self.expect_lsn()?;
                }
                self.custom_settings.note(name, self.worker.session_budget())?;
                self.settings.set(name, value, local, self.worker.session_budget())?;
            }
        }
        if local && self.transaction.is_none() {
            self.warn_outside_block("SET LOCAL");
            self.settings.end_transaction();
        }
        Ok(())
    }

    /// Changes a setting of the whole cluster, and returns once every worker follows it.
    pub(super) async fn alter_system(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        if self.transaction.is_some() {
            let message = "ALTER SYSTEM cannot run inside a transaction block";
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let duration = |default| match value.map_or(Some(default), settings::parse_duration) {
            Some(duration) if duration >= LEAST_FOR_CLUSTER => Ok(duration),
            _ => {
                let message = format!("{name} must be a duration of at least one second");
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
            }
        };
        let defaults = weir_cluster::Settings::default();
        let setting = match name {
            HISTORY => {
                let history = value.map(crate::past::parse_history).transpose()?;
                return Box::pin(self.store_setting(name, history)).await;
            }
            LOG_MIN_DURATION => {
                let value = value.map(|it| settings::canonical(name, it)).transpose()?;
                let threshold = value.as_deref().and_then(settings::parse_duration);
                return Box::pin(self.store_setting(name, threshold)).await;
            }
            MAX_STALENESS => Setting::MaxStaleness(duration(defaults.max_staleness)?),
            GIVE_UP_AFTER => Setting::GiveUpAfter(duration(defaults.give_up_after)?),
            DEFAULT_ISOLATION => {
                let level = value.map(|value| settings::canonical(name, value)).transpose()?;
                let level = level.and_then(|name| Isolation::from_name(&name));
                Setting::ReadCommitted(
                    level.is_some_and(|it| it.given() == Isolation::ReadCommitted),
                )
            }
            MAX_BACKFILL_RATE => {
                let rate = value.map_or(Ok(0), str::parse).map_err(|_| {
                    let message =
                        format!("{name} must be a number of rows a second, or 0 for no limit");
                    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                })?;
                Setting::MaxBackfillRate(NonZeroU32::new(rate))
            }
            _ => return Err(Error::unsupported(format_args!("ALTER SYSTEM for {name}"))),
        };
        let commit_request = self.command(Command::Set(setting)).await?;
        let stream = self.worker.stream();
        stream.everywhere(stream.submit(commit_request).await?).await?;
        Ok(())
    }

    /// A commit request of `command` alone, which relies on the session's locks. If the session works for a run of a
    /// restore, the log refuses it unless that run is still the current one.
    pub(super) async fn command(&mut self, command: Command) -> Result<CommitRequest> {
        let stream = self.worker.stream();
        let mut commit_request = CommitRequest::new(stream.next_id(), stream.head().position);
        commit_request.commands.push(command);
        commit_request.holder = self.locks.contention.lasting_locks();
        self.relation_locks.go_on_with(&mut commit_request)?;
        if let Some(run) = self.settings.current.get(RESTORE_RUN).filter(|run| !run.is_empty()) {
            let step = self.guard.run(self.worker.latest()).await?;
            let fence = run.parse().ok().map(fence_of);
            let fence = fence.and_then(|name| restore_object(&step.state.catalog, &name));
            let Some(Object::Table(fence)) = fence else { return Err(superseded()) };
            commit_request.reads.push(Read::Schema(fence.id));
            commit_request.snapshot = step.position;
        }
        Ok(commit_request)
    }

    pub(super) fn set_default_modes(&mut self, modes: TransactionModes) -> Result<()> {
        if let Some(level) = modes.isolation {
            self.set(DEFAULT_ISOLATION, Some(level.name()), false)?;
        }
        if let Some(read_only) = modes.read_only {
            self.set(settings::DEFAULT_READ_ONLY, Some(on_off(read_only)), false)?;
        }
        Ok(())
    }

    pub(super) fn show(&self, name: Option<&str>) -> Result<Rows> {
        let visible = self.visible_settings();
        let value = |name| {
            visible.setting(name).map(Value::text).ok_or_else(|| weir_sql::unknown_setting(name))
        };
        let rows: Vec<Row> = match name {
            Some(name) => vec![[value(name)?].into()],
            None => settings::names()
                .map(|name| Ok([Value::text(name), value(name)?].into()))
                .collect::<Result<_>>()?,
        };
        Ok(Rows::selected(rows).tagged(Tag { verb: "SHOW", count: None }))
    }
}
