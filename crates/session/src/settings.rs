//! A session's settings. A value is accepted only if Weir then behaves as that value says.

mod definitions;
mod inherited;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_plan::{NamespaceId, Role, RoleId, SearchPath};
use weir_sql::{ALL_DATABASES, BACKUP_SHARE, unknown_setting};
use weir_types::datetime::Zone;
use weir_types::{Budget, Error, Lease, Result, SqlState};

pub use self::definitions::canonical;
use self::definitions::{definition, reported_names};
pub(crate) use self::definitions::{names, spelling};

/// How many settings of its own, and of what size, an application may keep in a session.
const MAX_SETTINGS: usize = 256;
const MAX_SETTING_BYTES: usize = 16 << 10;

/// Settings of up to this size in all are part of what a connection is charged for.
const FREE_BYTES: usize = 1 << 10;
/// What a setting takes besides its name and its value.
const ENTRY_BYTES: usize = 96;

pub(crate) const USER: &str = "session_authorization";
pub(crate) const ROLE: &str = "role";
const IS_SUPERUSER: &str = "is_superuser";
const IDLE_TIMEOUT: &str = "idle_in_transaction_session_timeout";
const SYNCHRONOUS_COMMIT: &str = "synchronous_commit";
/// The name of the staleness bound.
pub const MAX_STALENESS: &str = "weir.max_staleness";
/// The name of the limit on backfills.
pub const MAX_BACKFILL_RATE: &str = "weir.max_backfill_rate";
/// The name of the time after which a worker that is down is replaced.
pub const GIVE_UP_AFTER: &str = "weir.give_up_after";
/// The time that the session reads at, and how far back that can be.
pub(crate) const AS_OF: &str = "weir.as_of";
pub(crate) const HISTORY: &str = "weir.history";
/// A position in the upstream's log, which reads must reflect.
pub(crate) const AFTER_LSN: &str = "weir.after_lsn";
pub(crate) const LOG_MIN_DURATION: &str = weir_sql::ddl::LOG_MIN_DURATION;
pub(crate) const IN_HOT_STANDBY: &str = "in_hot_standby";
const COPY: &str = "weir.copy";
const PREPARE_VIEWS: &str = "weir.prepare_views";
/// The run of a restore that the session's `setval` and `ALTER SYSTEM` are steps of, if any.
pub(crate) const RESTORE_RUN: &str = "weir.restore_run";
/// The level of transactions that name none.
pub const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
pub(crate) const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
/// These two belong to the transaction, which overrides what is held here.
pub(crate) const ISOLATION: &str = "transaction_isolation";
pub(crate) const READ_ONLY: &str = "transaction_read_only";

/// Whether it is one of the settings by which a backup or a restore reaches other databases, and passes locks.
/// Only a superuser may set one, and only for its own session.
pub(crate) fn is_for_backups(name: &str) -> bool {
    [ALL_DATABASES, BACKUP_SHARE, RESTORE_RUN].iter().any(|it| it.eq_ignore_ascii_case(name))
}

/// Whether only a superuser may set it.
pub(crate) fn takes_superuser(name: &str) -> bool {
    is_for_backups(name) || name == LOG_MIN_DURATION
}

/// Whether it is looked up in the catalog whenever it is needed, so that a new value reaches the sessions that are open.
pub(crate) fn is_looked_up(name: &str) -> bool {
    matches!(name, HISTORY | LOG_MIN_DURATION)
}

pub(crate) fn denied(name: &str) -> Error {
    let message = format!("permission denied to set parameter \"{name}\"");
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

/// What a connection's reads promise, on top of bounded staleness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Consistency {
    /// `Strict` for a statement that reads no materialized view, unless the staleness bound is raised. Otherwise `Session`.
    #[default]
    Auto,
    /// It reads its own writes and never goes back in time.
    Session,
    /// It reads everything acknowledged or seen before the read was sent.
    Strict,
    /// Nothing more.
    Bounded,
}

pub(crate) fn on_off(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

/// Each unit, in milliseconds, largest first.
const UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

pub(crate) fn parse_duration(text: &str) -> Option<Duration> {
    let text = text.trim();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit_ms = if unit.is_empty() { 1 } else { UNITS.iter().find(|known| known.0 == unit)?.1 };
    let ms = (number.trim().parse::<f64>().ok()? * unit_ms as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&ms).then(|| Duration::from_millis(ms as u64))
}

/// A duration as `SHOW` prints it.
pub fn show_duration(duration: Duration) -> String {
    let ms = duration.as_millis() as u64;
    match UNITS.iter().find(|(_, unit_ms)| ms >= *unit_ms && ms.is_multiple_of(*unit_ms)) {
        Some((unit, unit_ms)) => format!("{}{unit}", ms / unit_ms),
        None => "0".to_owned(),
    }
}

/// A value for every setting. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Values {
    /// Those that have been set, by their names in lower case.
    assigned: Arc<BTreeMap<String, String>>,
    /// For those, if they are many. Each savepoint can keep a different copy alive.
    lease: Option<Arc<Lease>>,
    pub consistency: Consistency,
    /// `None` defers to the cluster.
    pub max_staleness: Option<Duration>,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    /// The moment of `weir.as_of`, which is not among the `assigned`.
    pub past: Option<Arc<crate::past::Past>>,
    pub after_lsn: Option<weir_cluster::Lsn>,
    pub is_standby: bool,
    pub zone: Zone,
    pub has_iso_intervals: bool,
    pub path: SearchPath,
    /// Keeps the temporary schema that `path` names.
    pub(crate) temporary: Option<Arc<crate::temporary::Claim>>,
    /// The session user, and the database that it connected to, once it has logged in.
    login: Option<(RoleId, NamespaceId)>,
}

impl Values {
    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        let assigned = self.assigned.get(&name.to_ascii_lowercase()).map(String::as_str);
        assigned.or_else(|| Some(definition(name)?.default))
    }

    pub(crate) fn is_assigned(&self, name: &str) -> bool {
        self.assigned.contains_key(name)
    }

    /// The names of those that have been set.
    pub(crate) fn assigned_names(&self) -> impl Iterator<Item = &str> {
        self.assigned.keys().map(String::as_str)
    }

    /// The session user.
    pub(crate) fn user(&self) -> RoleId {
        self.login.map_or(RoleId::PUBLIC, |(user, _)| user)
    }

    /// Takes on the rights of `role`, because the `setting` for that was given this value.
    fn assume(&mut self, (setting, value): (&str, &str), role: &Role) {
        if setting == USER {
            self.login = self.login.map(|(_, database)| (role.id, database));
            self.assign(ROLE, None);
        }
        self.path.role = role.id;
        self.assign(setting, Some(value.to_owned()));
        self.assign(IS_SUPERUSER, Some(on_off(role.superuser).to_owned()));
    }

    /// Whether a statement that makes views waits until their heavy keys have been computed.
    pub(crate) fn prepares_views(&self) -> bool {
        self.assigned.get(PREPARE_VIEWS).is_none_or(|value| value == "on")
    }

    /// Whether every `COPY` is to be staged at the shards, and not only one too large for memory.
    pub(crate) fn stages_copies(&self) -> bool {
        self.assigned.get(COPY).is_some_and(|value| value == "staged")
    }

    /// The value of `name`, which is in lower case, unless the session has left it alone.
    pub(crate) fn assigned(&self, name: &str) -> Option<&str> {
        self.assigned.get(name).map(String::as_str)
    }

    pub(crate) fn default_read_only(&self) -> bool {
        self.assigned.get(DEFAULT_READ_ONLY).is_some_and(|value| value == "on")
    }

    /// A lease for what it will take once `name` has been given `value`.
    fn lease_for(
        &self,
        name: &str,
        value: Option<&str>,
        budget: &Budget,
    ) -> Result<Option<Arc<Lease>>> {
        let others = self.assigned.iter().filter(|(other, _)| *other != name);
        let entries = others.map(|(name, value)| name.len() + value.len());
        let entries = entries.chain(value.map(|value| name.len() + value.len()));
        let bytes: usize = entries.map(|bytes| ENTRY_BYTES + bytes).sum();
        let refusal = |error: Error| {
            error
                .with_detail(
                    "Connections and their settings have taken their share of this worker.",
                )
                .with_hint("Keep less in settings, or raise --memory.")
        };
        (bytes > FREE_BYTES)
            .then(|| budget.charge(bytes).map(Arc::new).map_err(refusal))
            .transpose()
    }

    fn assign(&mut self, name: &str, value: Option<String>) {
        let assigned = Arc::make_mut(&mut self.assigned);
        match value {
            Some(value) => assigned.insert(name.to_owned(), value),
            None => assigned.remove(name),
        };
        let duration = |name| parse_duration(assigned.get(name)?);
        self.max_staleness = duration(MAX_STALENESS);
        let lsn = assigned.get(AFTER_LSN).and_then(|it| weir_expr::parse_lsn(it).ok());
        self.after_lsn = lsn.map(weir_cluster::Lsn);
        self.is_standby = assigned.contains_key(IN_HOT_STANDBY);
        self.lock_timeout = duration("lock_timeout").filter(|limit| !limit.is_zero());
        self.statement_timeout = duration("statement_timeout").filter(|limit| !limit.is_zero());
        self.idle_in_transaction_timeout = duration(IDLE_TIMEOUT).filter(|limit| !limit.is_zero());
        if name == "timezone" {
            let zone = self.get(name).and_then(|zone| Zone::of_session(zone).ok());
            self.zone = zone.expect("it was checked when set");
        }
        if name == "search_path" {
            self.path.setting = self.get(name).unwrap_or_default().into();
        }
        let is_on = |name| self.assigned.get(name).is_some_and(|value| value == "on");
        self.path.crosses_databases = is_on(ALL_DATABASES) && is_on(IS_SUPERUSER);
        let own = self.login.filter(|_| !self.path.crosses_databases);
        self.path.database = own.map_or(NamespaceId::WEIR, |(_, database)| database);
        self.has_iso_intervals =
            self.assigned.get("intervalstyle").is_some_and(|it| it == "iso_8601");
        self.consistency = match self.get("weir.consistency") {
            Some("strict") => Consistency::Strict,
            Some("bounded") => Consistency::Bounded,
            Some("session") => Consistency::Session,
            _ => Consistency::Auto,
        };
    }
}

/// A session's settings, as far as transactions affect them. A clone is what a rollback restores.
#[derive(Clone)]
pub(crate) struct Settings {
    /// What `RESET` goes back to.
    initial: Values,
    /// What outlives the transaction.
    lasting: Values,
    pub current: Values,
    inherited: Option<Arc<inherited::Inherited>>,
}

impl Default for Settings {
    fn default() -> Settings {
        let mut values = Values::default();
        values.path.role = RoleId::PUBLIC;
        Settings {
            initial: values.clone(),
            lasting: values.clone(),
            current: values,
            inherited: None,
        }
    }
}

impl Settings {
    pub(crate) fn initial(&self) -> &Values {
        &self.initial
    }

    /// Sets the setting with this lower-case name; with no value, resets it.
    pub(crate) fn set(
        &mut self,
        name: &str,
        value: Option<&str>,
        local: bool,
        budget: &Budget,
    ) -> Result<()> {
        let value = match value {
            // Drivers send this. It does not choose an order of days and months in place of an upstream's.
            Some(value) if name == "datestyle" && value.trim().eq_ignore_ascii_case("iso") => {
                self.current.assigned.get(name).cloned()
            }
            Some(value) => Some(canonical(name, value)?),
            None if self.current.get(name).is_none() && !name.contains('.') => {
                return Err(unknown_setting(name));
            }
            None => self.initial.assigned.get(name).cloned(),
        };
        if self.current.assigned.len() >= MAX_SETTINGS && self.current.get(name).is_none() {
            let message = format!("a session can have at most {MAX_SETTINGS} settings");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let lease = self.current.lease_for(name, value.as_deref(), budget)?;
        if !local {
            self.lasting.lease = self.lasting.lease_for(name, value.as_deref(), budget)?;
            self.lasting.assign(name, value.clone());
        }
        self.current.lease = lease;
        self.current.assign(name, value);
        Ok(())
    }

    pub(crate) fn log_in(&mut self, user: &Role, database: NamespaceId) {
        self.lasting.login = Some((user.id, database));
        self.lasting.assume((USER, &user.name), user);
        (self.initial, self.current) = (self.lasting.clone(), self.lasting.clone());
    }

    /// Gives [`ROLE`] or [`USER`] a value that stands for `role`, which the session may become.
    pub(crate) fn assume(&mut self, assignment: (&str, &str), role: &Role, local: bool) {
        if !local {
            self.lasting.assume(assignment, role);
        }
        self.current.assume(assignment, role);
    }

    /// Gives the session a schema for temporary relations, or gives that up. Only a rollback undoes either.
    pub(crate) fn set_temporary(&mut self, claim: Option<Arc<crate::temporary::Claim>>) {
        for values in [&mut self.initial, &mut self.lasting, &mut self.current] {
            values.path.temporary = claim.as_ref().map(|it| it.name.clone());
            values.temporary.clone_from(&claim);
        }
    }

    pub(crate) fn set_past(&mut self, past: Option<Arc<crate::past::Past>>, local: bool) {
        if !local {
            self.lasting.past.clone_from(&past);
        }
        self.current.past = past;
    }

    pub(crate) fn set_standby(&mut self, is_standby: bool) {
        for values in [&mut self.initial, &mut self.lasting, &mut self.current] {
            values.assign(IN_HOT_STANDBY, is_standby.then(|| "on".to_owned()));
        }
    }

    /// Makes the present values the ones that `RESET` goes back to.
    pub(crate) fn keep_as_initial(&mut self) {
        self.initial = self.lasting.clone();
    }

    /// As in PostgreSQL, that leaves the session's role alone.
    pub(crate) fn reset_all(&mut self) {
        for values in [&mut self.lasting, &mut self.current] {
            let old = std::mem::replace(values, self.initial.clone());
            (values.login, values.path.role) = (old.login, old.path.role);
            for name in [USER, ROLE, IS_SUPERUSER] {
                if values.get(name) != old.get(name) {
                    values.assign(name, old.assigned.get(name).cloned());
                }
            }
        }
    }

    pub(crate) fn end_transaction(&mut self) {
        self.current = self.lasting.clone();
    }
}

/// The application's own settings that a session has ever named. As in PostgreSQL, one that is reset or rolled
/// back is empty from then on, and not unknown.
#[derive(Default)]
pub(crate) struct Custom {
    pub names: Arc<BTreeSet<String>>,
    bytes: usize,
    lease: Option<Box<Lease>>,
}

impl Custom {
    pub(crate) fn note(&mut self, name: &str, budget: &Budget) -> Result<()> {
        if definition(name).is_none() && !self.names.contains(name) && canonical(name, "").is_ok() {
            let bytes = self.bytes + ENTRY_BYTES + name.len();
            if bytes > FREE_BYTES {
                self.lease.get_or_insert_with(|| Box::new(budget.lease())).resize(bytes)?;
            }
            self.bytes = bytes;
            Arc::make_mut(&mut self.names).insert(name.to_owned());
        }
        Ok(())
    }
}

/// What a client has been told of the settings that drivers track.
#[derive(Default)]
pub(crate) struct Reported(Option<Values>);

impl Reported {
    /// What it must be told to know `values`.
    pub(crate) fn catch_up(&mut self, values: &Values) -> Vec<(&'static str, String)> {
        if self.0.as_ref().is_some_and(|told| Arc::ptr_eq(&told.assigned, &values.assigned)) {
            return Vec::new();
        }
        let told = self.0.replace(values.clone());
        reported_names()
            .filter(|name| told.as_ref().and_then(|told| told.get(name)) != values.get(name))
            .filter_map(|name| Some((name, values.get(name)?.to_owned())))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_spelled_one_way_or_refused() {
        let cases = [
            ("statement_timeout", "1500", Ok("1500ms")),
            (MAX_STALENESS, "0.5 min", Ok("30s")),
            (MAX_STALENESS, "-1", Err("22023")),
            (MAX_STALENESS, "1 fortnight", Err("22023")),
            ("datestyle", "iso,mdy", Ok("ISO, MDY")),
            ("datestyle", "German", Err("0A000")),
            ("weir.consistency", "STRICT", Ok("strict")),
            ("weir.consistency", "eventual", Err("22023")),
            ("weir.typo", "1", Err("42704")),
            ("work_mem", "4MB", Ok("4MB")),
            ("work_mem", "plenty", Err("22023")),
            ("array_nulls", "off", Err("0A000")),
            ("intervalstyle", "sql_standard", Err("0A000")),
            ("search_path", "a b", Err("22023")),
            ("synchronous_commit", "remote_apply", Err("0A000")),
            ("synchronous_commit", "remotely", Err("22023")),
            ("transaction_timeout", "0s", Ok("0")),
            ("transaction_timeout", "5s", Err("0A000")),
            ("createrole_self_grant", "set", Err("0A000")),
            ("io_method", "sync", Err("0A000")),
            ("work_memory", "4MB", Err("42704")),
            ("app.tenant", "7", Ok("7")),
            ("server_version", "9", Err("55P02")),
        ];
        for (name, value, expected) in cases {
            let result = canonical(name, value);
            assert_eq!(result.as_deref().map_err(|error| error.code.as_str()), expected, "{name}");
        }
    }

    #[test]
    fn a_local_value_ends_with_its_transaction_and_reset_goes_back_to_startup() {
        let (mut settings, budget) = (Settings::default(), &Budget::new(0));
        settings.set("weir.consistency", Some("bounded"), false, budget).unwrap();
        settings.keep_as_initial();
        settings.set("weir.consistency", Some("session"), false, budget).unwrap();
        settings.set("weir.consistency", Some("strict"), true, budget).unwrap();
        assert_eq!(settings.current.consistency, Consistency::Strict);
        settings.end_transaction();
        assert_eq!(settings.current.consistency, Consistency::Session);
        settings.set("weir.consistency", None, false, budget).unwrap();
        assert_eq!(settings.current.consistency, Consistency::Bounded);
    }
}
