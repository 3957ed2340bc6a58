//! The settings that there are, and the values that each takes.

use weir_plan::{SearchPath, split_identifiers};
use weir_sql::unknown_setting;
use weir_types::datetime::{MINUTE, Zone};
use weir_types::{Error, Result, SqlState, Type, Value};

use super::*;

/// The values that a setting takes.
#[derive(Clone, Copy)]
enum Domain {
    /// Only its default.
    Fixed,
    Text,
    Bool,
    Duration,
    /// A duration, or -1 for never.
    Threshold,
    /// A position in PostgreSQL's log, or nothing.
    Lsn,
    /// One of these words.
    Choice(&'static [&'static str]),
    /// PostgreSQL has other values, but Weir only the default, which has these other spellings.
    Only(&'static [&'static str]),
    /// One of these words, though PostgreSQL has others.
    Among(&'static [&'static str]),
    /// A number, perhaps with a unit of memory.
    Amount,
    /// A list of schemas.
    SearchPath,
    Zone,
}

pub(super) struct Definition {
    name: &'static str,
    pub default: &'static str,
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

const ENGLISH: Domain = Domain::Among(&["C", "POSIX", "C.UTF-8", "en_US.UTF-8", "en_US.utf8"]);

#[rustfmt::skip]
static DEFINITIONS: &[Definition] = &[
    reported("application_name", "", Domain::Text),
    quiet("bytea_output", "hex", Domain::Only(&[])),
    quiet("check_function_bodies", "on", Domain::Bool),
    // Under SQL_ASCII, as under UTF8, PostgreSQL converts nothing.
    reported("client_encoding", "UTF8", Domain::Only(&["utf-8", "'utf-8'", "unicode", "sql_ascii"])),
    quiet("client_min_messages", "notice", Domain::Choice(&["debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error"])),
    reported("DateStyle", "ISO, MDY", Domain::Only(&["iso", "mdy", "mdy,iso"])),
    quiet("default_table_access_method", "heap", Domain::Only(&[])),
    quiet(DEFAULT_ISOLATION, "serializable", LEVELS),
    reported(DEFAULT_READ_ONLY, "off", Domain::Bool),
    // Every value above zero asks for the shortest exact form.
    quiet("extra_float_digits", "1", Domain::Only(&["2", "3"])),
    quiet(IDLE_TIMEOUT, "0", Domain::Duration),
    reported(IN_HOT_STANDBY, "off", Domain::Fixed),
    reported("integer_datetimes", "on", Domain::Fixed),
    reported("IntervalStyle", "postgres", Domain::Among(&["postgres", "iso_8601"])),
    reported(IS_SUPERUSER, "on", Domain::Fixed),
    quiet("jit", "off", Domain::Only(&["false"])),
    quiet("lc_collate", "C", Domain::Fixed),
    quiet("lc_ctype", "C.UTF-8", Domain::Fixed),
    quiet("lock_timeout", "0", Domain::Duration),
    quiet(LOG_MIN_DURATION, "-1", Domain::Threshold),
    quiet("max_connections", "0", Domain::Fixed),
    quiet("max_identifier_length", "63", Domain::Fixed),
    quiet("max_index_keys", "32", Domain::Fixed),
    quiet("password_encryption", "scram-sha-256", Domain::Only(&[])),
    quiet("search_path", SearchPath::DEFAULT, Domain::SearchPath),
    reported("server_encoding", "UTF8", Domain::Fixed),
    // The release that Weir is compared with. pg_dump refuses a server that is newer than itself.
    reported("server_version", concat!("15.0 (Weir ", env!("CARGO_PKG_VERSION"), ")"), Domain::Fixed),
    quiet("server_version_num", "150000", Domain::Fixed),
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
    quiet(AFTER_LSN, "", Domain::Lsn),
    quiet(AS_OF, "", Domain::Text),
    quiet(HISTORY, "15min", Domain::Fixed),
    quiet("weir.consistency", "auto", Domain::Choice(&["auto", "session", "strict", "bounded"])),
    quiet(COPY, "auto", Domain::Choice(&["auto", "staged"])),
    quiet(GIVE_UP_AFTER, "1min", Domain::Fixed),
    quiet(MAX_BACKFILL_RATE, "0", Domain::Fixed),
    quiet(MAX_STALENESS, "1s", Domain::Duration),
    quiet(PREPARE_VIEWS, "on", Domain::Bool),
    quiet(RESTORE_RUN, "", Domain::Text),
    quiet(weir_upstream::CUTOVER_WITHOUT, "", Domain::Text),
    quiet(ALL_DATABASES, "off", Domain::Bool),
quiet(weir_sql::BACKUP_SHARE, "", Domain::Text),
    quiet(ROLE, "none", Domain::Text),

    quiet("array_nulls", "on", Domain::Only(&["true"])),
    quiet("backslash_quote", "safe_encoding", Domain::Only(&["on"])),
    quiet("default_tablespace", "", Domain::Among(&["", "pg_default"])),
    quiet("default_with_oids", "off", Domain::Only(&["false"])),
    quiet("idle_session_timeout", "0", Domain::Only(&["0ms", "0s"])),
    quiet("lc_messages", "C", ENGLISH),
    quiet("lc_monetary", "C", Domain::Only(&["posix", "c.utf-8"])),
    quiet("lc_numeric", "C", ENGLISH),
    quiet("lc_time", "C", ENGLISH),
    quiet("max_prepared_transactions", "0", Domain::Fixed),
    quiet("quote_all_identifiers", "off", Domain::Only(&["false"])),
    quiet("session_replication_role", "origin", Domain::Among(&["origin", "local"])),
    quiet("transform_null_equals", "off", Domain::Only(&["false"])),

    // These are about things that Weir has none of, so that every value is obeyed.
    quiet("default_text_search_config", "pg_catalog.simple", Domain::Text),
    quiet("default_toast_compression", "pglz", Domain::Choice(&["pglz", "lz4"])),
    quiet("default_transaction_deferrable", "off", Domain::Bool),
    quiet("escape_string_warning", "on", Domain::Bool),
    quiet("row_security", "on", Domain::Bool),
    quiet("synchronize_seqscans", "on", Domain::Bool),
    quiet("xmlbinary", "base64", Domain::Choice(&["base64", "hex"])),
    quiet("xmloption", "content", Domain::Choice(&["content", "document"])),

    // These tune PostgreSQL's planner and its memory. No value changes a result, there or here.
    quiet("cursor_tuple_fraction", "0.1", Domain::Amount),
    quiet("default_statistics_target", "100", Domain::Amount),
    quiet("effective_cache_size", "4GB", Domain::Amount),
    quiet("enable_bitmapscan", "on", Domain::Bool),
    quiet("enable_hashagg", "on", Domain::Bool),
    quiet("enable_hashjoin", "on", Domain::Bool),
    quiet("enable_indexscan", "on", Domain::Bool),
    quiet("enable_mergejoin", "on", Domain::Bool),
    quiet("enable_nestloop", "on", Domain::Bool),
    quiet("enable_seqscan", "on", Domain::Bool),
    quiet("enable_sort", "on", Domain::Bool),
    quiet("from_collapse_limit", "8", Domain::Amount),
    quiet("join_collapse_limit", "8", Domain::Amount),
    quiet("maintenance_work_mem", "64MB", Domain::Amount),
    quiet("max_parallel_maintenance_workers", "2", Domain::Amount),
    quiet("max_parallel_workers_per_gather", "2", Domain::Amount),
    quiet("plan_cache_mode", "auto", Domain::Choice(&["auto", "force_generic_plan", "force_custom_plan"])),
    quiet("random_page_cost", "4", Domain::Amount),
    quiet("seq_page_cost", "1", Domain::Amount),
    quiet("temp_buffers", "8MB", Domain::Amount),
    quiet("work_mem", "4MB", Domain::Amount),
];

pub(super) fn definition(name: &str) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|definition| definition.name.eq_ignore_ascii_case(name))
}

/// A setting's name as it is displayed.
pub(crate) fn spelling(name: &str) -> &str {
    definition(name).map_or(name, |definition| definition.name)
}

pub(crate) fn names() -> impl Iterator<Item = &'static str> {
    let mut names = Vec::from_iter(DEFINITIONS.iter().map(|definition| definition.name));
    names.sort_by_cached_key(|name| name.to_ascii_lowercase());
    names.into_iter()
}

/// The settings that drivers track.
pub(super) fn reported_names() -> impl Iterator<Item = &'static str> {
    DEFINITIONS.iter().filter(|known| known.reported).map(|known| known.name)
}

/// Checks a value for the setting `name`, and spells it as `SHOW` will.
pub fn canonical(name: &str, value: &str) -> Result<String> {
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
        Domain::Threshold | Domain::Lsn if value.trim() == default => Ok(default.to_owned()),
        Domain::Duration | Domain::Threshold => {
            parse_duration(value).map(show_duration).ok_or_else(invalid)
        }
        Domain::Lsn => weir_expr::parse_lsn(value)
            .map(|it| weir_cluster::Lsn(it).to_string())
            .map_err(|_| invalid()),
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
        Domain::Among(words) => match words.iter().find(|word| word.eq_ignore_ascii_case(value)) {
            Some(word) => Ok((*word).to_owned()),
            None => Err(unsupported().with_hint(format!("Weir has '{}'.", words.join("', '")))),
        },
        Domain::Amount => {
            let mut units = ["kB", "MB", "GB", "TB", "B"].into_iter();
            let number = units.find_map(|unit| value.strip_suffix(unit)).unwrap_or(value);
            let is_valid = number.trim().parse().is_ok_and(|it: f64| (0.0..f64::MAX).contains(&it));
            is_valid.then(|| value.replace(' ', "")).ok_or_else(invalid)
        }
        Domain::SearchPath => {
            split_identifiers(value, ',').map(|_| value.to_owned()).ok_or_else(invalid)
        }
    }
}
