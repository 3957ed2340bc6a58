//! A session's settings. A value is accepted only if Weir then behaves as that value says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_sql::unknown_setting;
use weir_types::datetime::{MINUTE, Zone};
use weir_types::{Budget, Error, Lease, Result, SqlState, Type, Value};

/// How many settings of its own, and of what size, an application may keep in a session.
const MAX_SETTINGS: usize = 256;
const MAX_SETTING_BYTES: usize = 16 << 10;

/// Settings of up to this size in all are part of what a connection is charged for.
const FREE_BYTES: usize = 1 << 10;
/// What a setting takes besides its name and its value.
const ENTRY_BYTES: usize = 96;

const USER: &str = "session_authorization";
const IS_SUPERUSER: &str = "is_superuser";
const IDLE_TIMEOUT: &str = "idle_in_transaction_session_timeout";
const SYNCHRONOUS_COMMIT: &str = "synchronous_commit";
/// The name of the staleness bound.
pub const MAX_STALENESS: &str = "weir.max_staleness";
/// The name of the limit on backfills.
pub const MAX_BACKFILL_RATE: &str = "weir.max_backfill_rate";
/// The name of the time after which a worker that is down is replaced.
pub const GIVE_UP_AFTER: &str = "weir.give_up_after";
const COPY: &str = "weir.copy";
/// The run of a restore that the session's `setval` and `ALTER SYSTEM` are steps of, if any.
pub(crate) const RESTORE_RUN: &str = "weir.restore_run";
pub(crate) const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
pub(crate) const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
/// These two belong to the transaction, which overrides what is held here.
pub(crate) const ISOLATION: &str = "transaction_isolation";
pub(crate) const READ_ONLY: &str = "transaction_read_only";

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

/// The values that a setting takes.
#[derive(Clone, Copy)]
enum Domain {
    /// Only its default.
    Fixed,
    Text,
    Bool,
    Duration,
    /// One of these words.
    Choice(&'static [&'static str]),
    /// PostgreSQL has other values, but Weir only the default, which has these other spellings.
    Only(&'static [&'static str]),
    /// A list of schemas that reaches `public`.
    SearchPath,
    Zone,
}

struct Definition {
    name: &'static str,
    default: &'static str,
    domain: Domain,
    /// Whether the client is told of every change.
    reported: bool,
}

const fn reported(name: &'static str, default: &'static str, domain: Domain) -> Definition {
    Definition { name, default, domain, reported: true }
}

const fn quiet(name: &'static str, default: &'static str, domain: Domain) -> Definition {
    Definition { name, default, domain, reported: false }
}

const LEVELS: Domain =
    Domain::Choice(&["serializable", "repeatable read", "read committed", "read uncommitted"]);

#[rustfmt::skip]
static DEFINITIONS: &[Definition] = &[
    reported("application_name", "", Domain::Text),
    quiet("bytea_output", "hex", Domain::Only(&[])),
    // Under SQL_ASCII, as under UTF8, PostgreSQL converts nothing.
    reported("client_encoding", "UTF8", Domain::Only(&["utf-8", "'utf-8'", "unicode", "sql_ascii"])),
    quiet("client_min_messages", "notice", Domain::Choice(&["debug", "log", "notice", "warning", "error"])),
    reported("DateStyle", "ISO, MDY", Domain::Only(&["iso", "mdy", "mdy,iso"])),
    quiet("default_table_access_method", "heap", Domain::Only(&[])),
    quiet(DEFAULT_ISOLATION, "serializable", LEVELS),
    reported(DEFAULT_READ_ONLY, "off", Domain::Bool),
    // Every value above zero asks for the shortest exact form.
    quiet("extra_float_digits", "1", Domain::Only(&["2", "3"])),
    quiet(IDLE_TIMEOUT, "0", Domain::Duration),
    reported("in_hot_standby", "off", Domain::Fixed),
    reported("integer_datetimes", "on", Domain::Fixed),
    reported("IntervalStyle", "postgres", Domain::Only(&[])),
    reported(IS_SUPERUSER, "on", Domain::Fixed),
    quiet("jit", "off", Domain::Only(&["false"])),
    quiet("lc_collate", "C", Domain::Fixed),
    quiet("lc_ctype", "C", Domain::Fixed),
    quiet("lock_timeout", "0", Domain::Duration),
    quiet("max_identifier_length", "63", Domain::Fixed),
    quiet("max_index_keys", "32", Domain::Fixed),
    quiet("password_encryption", "scram-sha-256", Domain::Only(&[])),
    quiet("search_path", "\"$user\", public", Domain::SearchPath),
    reported("server_encoding", "UTF8", Domain::Fixed),
    reported("server_version", concat!("18.0 (Weir ", env!("CARGO_PKG_VERSION"), ")"), Domain::Fixed),
    quiet("server_version_num", "180000", Domain::Fixed),
    reported(USER, "weir", Domain::Text),
    reported("standard_conforming_strings", "on", Domain::Only(&["true"])),
    quiet("statement_timeout", "0", Domain::Duration),
    // Each value permits more than it demands, and every commit is durable on a majority.
    quiet(SYNCHRONOUS_COMMIT, "on", Domain::Choice(&["on", "off", "local", "remote_write"])),
    reported("TimeZone", "UTC", Domain::Zone),
    quiet(ISOLATION, "serializable", LEVELS),
    quiet(READ_ONLY, "off", Domain::Bool),
    // Every script of pg_dump 17 and later begins by turning it off.
    quiet("transaction_timeout", "0", Domain::Only(&["0ms", "0s", "0min", "0h", "0d"])),
    quiet("weir.consistency", "auto", Domain::Choice(&["auto", "session", "strict", "bounded"])),
    quiet(COPY, "auto", Domain::Choice(&["auto", "staged"])),
    quiet(GIVE_UP_AFTER, "1min", Domain::Fixed),
    quiet(MAX_BACKFILL_RATE, "0", Domain::Fixed),
    quiet(MAX_STALENESS, "1s", Domain::Duration),
    quiet(RESTORE_RUN, "", Domain::Text),
];

fn definition(name: &str) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|definition| definition.name.eq_ignore_ascii_case(name))
}

/// A setting's name as it is displayed.
pub(crate) fn spelling(name: &str) -> &str {
    definition(name).map_or(name, |definition| definition.name)
}

pub(crate) fn names() -> impl Iterator<Item = &'static str> {
    DEFINITIONS.iter().map(|definition| definition.name)
}

/// Checks a value for the setting `name`, and spells it as `SHOW` will.
pub(crate) fn canonical(name: &str, value: &str) -> Result<String> {
    let domain = match definition(name) {
        Some(definition) => definition.domain,
        None if name.contains('.') && !name.starts_with("weir.") => Domain::Text,
        None => return Err(unknown_setting(name)),
    };
    let default = definition(name).map_or("", |definition| definition.default);
    let invalid = || {
        let message = format!("invalid value for parameter \"{}\": \"{value}\"", spelling(name));
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
    };
    let unsupported = || Error::unsupported(format_args!("{} = '{value}'", spelling(name)));
    let squeeze = |text: &str| text.to_ascii_lowercase().replace(' ', "");
    match domain {
        _ if name.len() + value.len() > MAX_SETTING_BYTES => Err(invalid()),
        Domain::Fixed => {
            let message = format!("parameter \"{name}\" cannot be changed");
            Err(Error::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message))
        }
        Domain::Text => Ok(value.to_owned()),
        Domain::Zone => match Zone::of_session(value) {
            // PostgreSQL takes an offset with seconds for a sign of leap seconds.
            Ok(zone) if value.contains(':') && zone.offset(0) % MINUTE != 0 => Err(invalid()),
            Ok(zone) => Ok(zone.name().to_owned()),
            Err(error) if error.code == SqlState::FEATURE_NOT_SUPPORTED => Err(error),
            Err(_) => Err(invalid()),
        },
        Domain::Bool => {
            let value = Value::parse_text(&Type::Bool, value).map_err(|_| invalid())?;
            Ok(on_off(value.is_true()).to_owned())
        }
        Domain::Duration => parse_duration(value).map(show_duration).ok_or_else(invalid),
        // PostgreSQL's one value that demands more than a commit here gives.
        Domain::Choice(_) if name == SYNCHRONOUS_COMMIT && squeeze(value) == "remote_apply" => {
            Err(unsupported().with_hint("Readers can set weir.consistency to 'strict' instead."))
        }
        Domain::Choice(words) => match words.iter().find(|word| word.eq_ignore_ascii_case(value)) {
            Some(word) => Ok((*word).to_owned()),
            None => Err(invalid().with_hint(format!("Available values: {}.", words.join(", ")))),
        },
        Domain::Only(others)
            if squeeze(value) == squeeze(default) || others.contains(&&*squeeze(value)) =>
        {
            Ok(default.to_owned())
        }
        Domain::Only(_) => Err(unsupported().with_hint(format!("It is always '{default}'."))),
        Domain::SearchPath if names_schema(value, "information_schema") => {
            Err(unsupported().with_hint("Write information_schema before the names of its views."))
        }
        Domain::SearchPath if names_schema(value, "public") => Ok(value.to_owned()),
        Domain::SearchPath => Err(unsupported().with_hint("The only schema is public.")),
    }
}

fn names_schema(path: &str, schema: &str) -> bool {
    path.split(',').any(|name| name.trim().trim_matches('"') == schema)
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
    pub zone: Zone,
}

impl Values {
    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        let assigned = self.assigned.get(&name.to_ascii_lowercase()).map(String::as_str);
        assigned.or_else(|| Some(definition(name)?.default))
    }

    /// Whether every `COPY` is to be staged at the shards, and not only one too large for memory.
    pub(crate) fn stages_copies(&self) -> bool {
        self.assigned.get(COPY).is_some_and(|value| value == "staged")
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
        self.lock_timeout = duration("lock_timeout").filter(|limit| !limit.is_zero());
        self.statement_timeout = duration("statement_timeout").filter(|limit| !limit.is_zero());
        self.idle_in_transaction_timeout = duration(IDLE_TIMEOUT).filter(|limit| !limit.is_zero());
        if name == "timezone" {
            let zone = self.get(name).and_then(|zone| Zone::of_session(zone).ok());
            self.zone = zone.expect("it was checked when set");
        }
        self.consistency = match self.get("weir.consistency") {
            Some("strict") => Consistency::Strict,
            Some("bounded") => Consistency::Bounded,
            Some("session") => Consistency::Session,
            _ => Consistency::Auto,
        };
    }
}

/// A session's settings, as far as transactions affect them. A clone is what a rollback restores.
#[derive(Clone, Default)]
pub(crate) struct Settings {
    /// What `RESET` goes back to.
    initial: Values,
    /// What outlives the transaction.
    lasting: Values,
    pub current: Values,
}

impl Settings {
    /// Sets the setting with this lower-case name; with no value, resets it.
    pub(crate) fn set(
        &mut self,
        name: &str,
        value: Option<&str>,
        local: bool,
        budget: &Budget,
    ) -> Result<()> {
        let value = match value {
            Some(user) if name == USER && self.initial.get(USER) != Some(user) => {
                return Err(Error::unsupported("changing a session's role"));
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

    /// Shows the session to be this role's, whatever is set or reset later.
    pub(crate) fn identify(&mut self, user: &str, is_superuser: bool) {
        for values in [&mut self.initial, &mut self.lasting, &mut self.current] {
            values.assign(USER, Some(user.to_owned()));
            values.assign(IS_SUPERUSER, Some(on_off(is_superuser).to_owned()));
        }
    }

    /// Makes the present values the ones that `RESET` goes back to.
    pub(crate) fn keep_as_initial(&mut self) {
        self.initial = self.lasting.clone();
    }

    pub(crate) fn reset_all(&mut self) {
        (self.lasting, self.current) = (self.initial.clone(), self.initial.clone());
    }

    pub(crate) fn end_transaction(&mut self) {
        self.current = self.lasting.clone();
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
        let names = DEFINITIONS.iter().filter(|known| known.reported).map(|known| known.name);
        names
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
            ("work_mem", "4MB", Err("0A000")),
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
