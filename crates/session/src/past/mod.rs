//! `weir.as_of`: reads of the tables and views as they were at a [moment](moments) of the past.
//!
//! While it is set, the session's catalog is that of the moment, and each query is computed from the store at the
//! moment's position. It uses no cached answer and no lock, and can write nothing. A
//! replica that lacks the position declines, so a read gives the rows of the moment or fails. See `journal/reading-the-past.md`.
//!
//! Only a superuser may read the past. What hides a row from a role may itself be rows, such as those of a team's members.

mod moments;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use weir_expr::Context;
use weir_log::Step;
use weir_plan::{Catalog, LockMode, RoleId};
use weir_sql::{Effect, Statement};
use weir_txn::pins::Pin;
use weir_txn::statement::Binding;
use weir_txn::workspace::Purpose;
use weir_types::datetime::Zone;
use weir_types::{Error, Result, SqlState, Type, Value};

pub(crate) use self::moments::Moments;
use crate::settings::{AS_OF, HISTORY, denied, parse_duration};
use crate::{Prepared, Rows, Session};

const USUAL_HISTORY: Duration = Duration::from_secs(15 * 60);
const MAX_HISTORY: Duration = Duration::from_secs(24 * 3600);

/// The value of `weir.history`.
pub(crate) fn history(catalog: &Catalog) -> Duration {
    let stored =
        catalog.roles().get(RoleId::PUBLIC).and_then(|it| it.settings.get(&None)?.get(HISTORY));
    stored.and_then(|it| parse_duration(it)).unwrap_or(USUAL_HISTORY)
}

/// Reads a new value for it.
pub(crate) fn parse_history(text: &str) -> Result<Duration> {
    parse_duration(text).filter(|it| *it <= MAX_HISTORY).ok_or_else(|| {
        let message = format!("{HISTORY} must be a duration of at most a day");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

/// The moment that a session reads at.
pub(crate) struct Past {
    pub time: i64,
    step: Arc<Step>,
    /// It stays readable after it has left the history, for as long as a transaction's snapshot would.
    _pin: Pin,
    /// Its catalog with the rights of a later one, and that one's version.
    with_rights: Mutex<(u64, Arc<Catalog>)>,
}

impl Past {
    /// Its catalog, with the roles and rights of the `latest`. The session's role may be newer than the moment.
    pub fn catalog(&self, latest: &Catalog) -> Arc<Catalog> {
        let (own, known) = (&self.step.state.catalog, &mut *self.with_rights.lock());
        if known.0 != latest.version() {
            *known = (latest.version(), Arc::new(own.with_latest_rights(own, latest)));
        }
        known.1.clone()
    }

    pub fn shown(&self, zone: &Zone) -> String {
        shown(self.time, zone)
    }

    /// The error for rows that no replica has as they were then.
    pub fn lost(&self) -> Error {
        not_kept(self.time, &Zone::default()).with_detail(
            "The replicas of some shard have restarted or changed since, or have let it go.",
        )
    }
}

fn shown(time: i64, zone: &Zone) -> String {
    let mut text = Default::default();
    Value::Timestamp(time).write_text_in(&Type::TimestampTz, zone, &mut text);
    String::from_utf8_lossy(&text).into_owned()
}

fn not_kept(time: i64, zone: &Zone) -> Error {
    let message = format!("the database cannot be read as of {}", shown(time, zone));
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

impl Session {
    #[inline]
    pub(crate) fn past(&self) -> Option<&Arc<Past>> {
        self.settings.current.past.as_ref()
    }

    /// `SET weir.as_of`, or with no `value` its `RESET`.
    pub(crate) fn set_as_of(&mut self, value: Option<&str>, local: bool) -> Result<()> {
        let past = match value.map(str::trim) {
            None => self.settings.initial().past.clone(),
            Some("") => None,
            Some(_) if !self.is_superuser() => return Err(denied(AS_OF)),
            Some(text) => Some(Arc::new(self.find_past(text)?)),
        };
        if past.is_some() && self.pinned_catalog().is_some() {
            let message = format!("{AS_OF} must be set before any query of its transaction");
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.settings.set_past(past, local);
        Ok(())
    }

    fn find_past(&self, text: &str) -> Result<Past> {
        let (now, zone) = (self.worker.now(), self.zone());
        let time =
            match (text.strip_prefix('-'), Value::parse_text_in(&Type::TimestampTz, text, zone)) {
                (Some(ago), _) => parse_duration(ago).map(|it| now - it.as_micros() as i64),
                (None, Ok(Value::Timestamp(time))) => Some(time),
                _ => None,
            };
        let Some(time) = time.filter(|it| *it <= now) else {
            let message = format!("invalid value for parameter \"{AS_OF}\": \"{text}\"");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint("Give a time in the past, such as '2027-01-10 12:00+00' or '-10min'."));
        };
        let moments = self.worker.moments();
        let Some((time, step)) = moments.at(time) else {
            let reach = moments.earliest().map_or("no history".to_owned(), |it| {
                format!("history from {} on", shown(it, zone))
            });
            return Err(not_kept(time, zone).with_detail(format!("This worker has {reach}.")).with_hint(
                "History lasts for weir.history. A worker has none from before its start, or while its disk is short of room.",
            ));
        };
        let catalog = &step.state.catalog;
        let with_rights = Mutex::new((catalog.version(), catalog.clone()));
        self.worker.shards().keep(step.position);
        Ok(Past { time, _pin: self.worker.pins().pin(step.position), step, with_rights })
    }

    /// Fails if the session is in the past, and `statement` would write, lock or watch.
    pub(crate) fn check_runs_in_past(&self, statement: &Statement) -> Result<()> {
        let is_refused = || match statement {
            Statement::Lock { mode, .. } => *mode != LockMode::AccessShare,
            Statement::Query { locking, .. } => *locking,
            Statement::Perform { effect, .. } => matches!(effect, Effect::Watch | Effect::SetValue),
            Statement::Ddl(_) | Statement::Chain { .. } | Statement::SetConstraints { .. } => true,
            other => other.writes(),
        };
        if self.past().is_some() && is_refused() {
            let message = format!("a session can only read while {AS_OF} is set");
            return Err(Error::new(SqlState::READ_ONLY_SQL_TRANSACTION, message)
                .with_hint(format!("RESET {AS_OF} first.")));
        }
        Ok(())
    }

    /// Fails if `binding` would show the past to a role that the session has taken since, or that is no longer a superuser.
    pub(crate) fn check_may_read_past(&self, binding: &Binding) -> Result<()> {
        if self.past().is_some() && binding.needs.names_a_relation() && !self.is_superuser() {
            let message = format!("only a superuser can read while {AS_OF} is set");
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        Ok(())
    }

    pub(crate) async fn query_past(
        &mut self,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Rows> {
        let past = self.past().expect("it is set").clone();
        self.await_news_of_role().await?;
        let binding = self.current_binding(statement).await?;
        self.check_still_allowed(&binding)?;
        self.check_only_reads(&binding)?;
        if self.worker.stream().head().state.lineage.rules_out(past.step.stamp()) {
            return Err(past.lost());
        }
        self.worker.metrics().one_off_reads.inc();
        let mut workspace = self.workspace(past.step.clone(), Purpose::Reading);
        workspace.transaction.will_not_write();
        workspace
            .query(binding.form(false), &Context::new(params, past.time))
            .await
            .map(Rows::streamed)
    }
}
