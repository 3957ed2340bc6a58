//! The settings that the upstream's sessions start with, as far as they change what statements mean.
//!
//! The log keeps them, for the sessions of a follower and for the cutover, by which time the upstream may be gone.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_cluster::{ApplierCommand, ClusterState, FORMAT_AFTER_0_3, LackingDefault, Subscription};
use weir_plan::SubscriptionId;
use weir_types::datetime::Zone;
use weir_types::{Result, SqlState};

use super::{documents, fill, literal, literals, quoted};
use crate::term::Term;
use crate::wire::Connection;

pub const ISOLATION: &str = "default_transaction_isolation";
const ZONE: &str = "timezone";

/// Each with the value that it has in Weir, unless it is set.
pub const SERVER_SETTINGS: [(&str, &str); 15] = [
    ("array_nulls", "on"),
    ("backslash_quote", "safe_encoding"),
    ("bytea_output", "hex"),
    ("datestyle", "ISO, MDY"),
    (ISOLATION, "serializable"),
    ("extra_float_digits", "1"),
    ("intervalstyle", "postgres"),
    ("lc_numeric", "C"),
    ("lc_time", "C"),
    ("search_path", "\"$user\", public"),
    ("session_replication_role", "origin"),
    ("standard_conforming_strings", "on"),
    (ZONE, "UTC"),
    ("timezone_abbreviations", "Default"),
    ("transform_null_equals", "off"),
];

/// These count only where a role has them. A whole database is made read-only to stop its writers for the cutover.
const ROLE_SETTINGS: [&str; 2] = ["default_transaction_read_only", "role"];

/// Changes whenever they may have.
pub const DEFAULTS_DIGEST: &str =
    "SELECT concat(pg_conf_load_time(), ' ', sum(hashtextextended(concat(s, setrole::regrole), 0)))
    FROM pg_db_role_setting s";

/// What `ALTER DATABASE` and `ALTER ROLE` have stored for this database. A later row prevails.
const STORED: &str = "
    SELECT json_build_object('role', rolname, 'assignments', setconfig, 'uses_tables', EXISTS (
        SELECT FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND has_any_column_privilege(r.oid, c.oid, 'SELECT, INSERT, UPDATE')))
    FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY setdatabase";

/// The application's own settings that the server has, with their values. It lists them only in its files, which take
/// a superuser to read. So besides some `:names`, those that any function has in quotes are tried.
const CUSTOM: &str = r"
    SELECT name, value FROM (
        SELECT lower(found[1]) FROM pg_proc, regexp_matches(prosrc, '''(\w+(?:\.\w+)+)''', 'g') found
        WHERE oid >= 16384 AND prosrc ~* 'current_setting'
        UNION SELECT unnest(ARRAY[:names]::text[])) names (name), current_setting(name, true) value
    WHERE value <> '' AND name ~ '\.' AND name !~ '^weir\.' AND name NOT IN (SELECT lower(name) FROM pg_settings)";

#[derive(Deserialize)]
struct Stored {
    role: Option<String>,
    assignments: Vec<String>,
    uses_tables: bool,
}

/// Values by their names, in lower case.
pub type Values = BTreeMap<String, String>;

/// Checks that sessions would obey a value for a setting, and spells it as they do.
pub type SettingCheck = fn(&str, &str) -> Result<String>;

/// `value` as Weir spells it, or else as it is, if Weir would not obey it.
pub fn spell(check: SettingCheck, name: &str, value: &str) -> Result<String, String> {
    let is_english =
        ["en_", "en-", "English", "C.", "POSIX"].iter().any(|it| value.starts_with(it));
    match name {
        "lc_numeric" | "lc_time" if is_english => Ok("C".to_owned()),
        "timezone_abbreviations" if value == "Default" => Ok(value.to_owned()),
        ZONE if ["Etc/UTC", "GMT"].contains(&value) => Ok("UTC".to_owned()),
        _ => check(name, value).map_err(|_| value.to_owned()),
    }
}

/// What a follower's session is to make of one of its upstream's settings.
#[derive(Clone, PartialEq)]
pub enum SessionDefault {
    /// It has that value already.
    Usual,
    /// It is to be given this.
    Value(String),
    /// Weir lacks this value, or could not read it.
    Lacking(Option<String>),
}

/// The settings of a session of `role` at the upstream of `subscription`, unless they are yet to be read. Those that bear
/// only on writers are left for the cutover, since the session may write tables of Weir's own.
pub fn session_defaults(
    subscription: &Subscription,
    role: &str,
    check: SettingCheck,
) -> Option<Vec<(String, SessionDefault)>> {
    let Defaults { mut database, mut roles, .. } =
        serde_json::from_str(subscription.defaults.as_ref()?).ok()?;
    database.extend(roles.remove(role).unwrap_or_default().values);
    let hidden = SERVER_SETTINGS.iter().filter(|it| !database.contains_key(it.0));
    let mut all = Vec::from_iter(hidden.map(|it| (it.0.to_owned(), SessionDefault::Lacking(None))));
    all.extend(database.into_iter().map(|(name, value)| {
        let default = match spell(check, &name, &value) {
            Ok(value) if SERVER_SETTINGS.contains(&(&name, &value)) => SessionDefault::Usual,
            Ok(value) => SessionDefault::Value(value),
            Err(value) => SessionDefault::Lacking(Some(value)),
        };
        (name, default)
    }));
    all.retain(|(name, _)| bears_on_reads(name));
    Some(all)
}

fn bears_on_reads(name: &str) -> bool {
    ![ISOLATION, "session_replication_role"].contains(&name) && !ROLE_SETTINGS.contains(&name)
}

#[derive(Default, Serialize, Deserialize)]
pub struct Defaults {
    /// Those of a role that has none of its own. Any of [`SERVER_SETTINGS`] that is missing could not be read.
    pub database: Values,
    pub roles: BTreeMap<String, RoleDefaults>,
    /// For the cluster's status, which cannot judge the values.
    #[serde(default)]
    lacking: Vec<LackingDefault>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RoleDefaults {
    pub values: Values,
    /// Whether it has a right to any table of the database. Otherwise it may belong to another application.
    pub uses_tables: bool,
}

impl Defaults {
    /// Those that were last seen, if any were.
    pub fn of(state: &ClusterState, id: SubscriptionId) -> Option<Defaults> {
        serde_json::from_str(state.subscriptions.get(id)?.defaults.as_ref()?).ok()
    }

    /// The time zone of a role that has none of its own.
    pub fn zone(&self) -> Zone {
        self.database.get(ZONE).and_then(|it| Zone::of_session(it).ok()).unwrap_or_default()
    }

    /// The name of a role that uses tables in another.
    pub fn role_in_another_zone(&self) -> Option<&str> {
        let differs = |own: &String| Zone::of_session(own).ok() != Some(self.zone());
        let mut roles = self.roles.iter().filter(|(_, own)| own.uses_tables);
        roles.find(|(_, own)| own.values.get(ZONE).is_some_and(differs)).map(|(name, _)| &**name)
    }

    /// Reads them, and has the log keep them if it can.
    pub async fn refresh(term: &Term, connection: &mut Connection) -> Result<()> {
        let state = term.gateway.latest().await?.state.clone();
        if state.format.0 < FORMAT_AFTER_0_3 {
            return Ok(());
        }
        let text = serde_json::to_string(&Defaults::fetch(term, connection).await?);
        let text = text.expect("its keys are strings");
        if state.subscriptions.get(term.id).and_then(|it| it.defaults.as_deref()) != Some(&text) {
            term.record(ApplierCommand::NoteDefaults(text.into())).await?;
        }
        Ok(())
    }

    async fn fetch(term: &Term, connection: &mut Connection) -> Result<Defaults> {
        let (server, mut defaults) = (term.server()?, Defaults::default());
        let names = SERVER_SETTINGS.map(|(name, _)| name);
        // Its search path is the application's, so nothing is left to that.
        let sql = format!(
            "SELECT pg_catalog.lower(name), setting FROM pg_catalog.pg_settings
             WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY (ARRAY[{}])
               AND source OPERATOR(pg_catalog.<>) ALL ('{{user,database user,client}}')",
            names.iter().map(|it| literal(it)).join(", ")
        );
        let rows = server.connect_keeping(&term.gateway, &names).await?.query(&sql).await?;
        defaults.database.extend(rows.into_iter().flatten().tuples());

        for Stored { role, assignments, uses_tables } in documents(connection, STORED).await? {
            let pairs = assignments.iter().filter_map(|it| it.split_once('='));
            let pairs = pairs.map(|(name, value)| (name.to_ascii_lowercase(), value.to_owned()));
            let values = Values::from_iter(pairs.filter(|(name, _)| {
                names.contains(&&**name)
                    || role.is_some() && ROLE_SETTINGS.contains(&&**name)
                    || name.contains('.') && !name.starts_with("weir.")
            }));
            match role {
                None => defaults.database.extend(values),
                Some(role) => {
                    let own = defaults.roles.entry(role).or_default();
                    own.values.extend(values);
                    own.uses_tables = uses_tables;
                }
            }
        }
        defaults.roles.retain(|_, own| !own.values.is_empty());

        // A setting of Weir's own role hides the server's from all but a connection that has no database.
        let mut hidden = names.iter().map(|it| (*it).to_owned()).collect_vec();
        let [user] = connection.values("SELECT session_user").await?;
        for (name, value) in custom_settings(term, connection).await? {
            match defaults.roles.get(&user).is_some_and(|own| own.values.contains_key(&name)) {
                true => hidden.push(name),
                false => _ = defaults.database.entry(name).or_insert(value),
            }
        }
        hidden.retain(|it| !defaults.database.contains_key(it));
        if !hidden.is_empty()
            && let Ok(mut physical) = server.connect_to_no_database(&term.gateway, &names).await
        {
            for name in hidden {
                match physical.values(&format!("SHOW {}", quoted(&name))).await {
                    // Only the role has it.
                    Err(error) if error.code == SqlState::UNDEFINED_OBJECT => {}
                    shown => _ = defaults.database.insert(name, shown.map(|[value]| value)?),
                }
            }
        }
        defaults.lacking = defaults.find_lacking(term.check_setting);
        Ok(defaults)
    }

    fn find_lacking(&self, check: SettingCheck) -> Vec<LackingDefault> {
        let hidden = SERVER_SETTINGS.iter().filter(|it| !self.database.contains_key(it.0));
        let mut all = Vec::from_iter(hidden.map(|it| LackingDefault {
            role: None,
            name: it.0.to_owned(),
            value: None,
        }));
        let of_roles = self.roles.iter().map(|(role, own)| (Some(role), &own.values));
        for (role, values) in [(None, &self.database)].into_iter().chain(of_roles) {
            all.extend(values.iter().filter_map(|(name, value)| {
                let value = Some(spell(check, name, value).err()?);
                Some(LackingDefault { role: role.cloned(), name: name.clone(), value })
            }));
        }
        all.retain(|it| bears_on_reads(&it.name) && !it.name.contains('.'));
        all
    }
}

/// See [`CUSTOM`]. Reading a check or a default would lock its table, so the names in those come from Weir's own record.
async fn custom_settings(
    term: &Term,
    connection: &mut Connection,
) -> Result<Vec<(String, String)>> {
    let mut names = match connection.query("SELECT lower(name) FROM pg_file_settings").await {
        Err(error) if error.code == SqlState::INSUFFICIENT_PRIVILEGE => Vec::new(),
        rows => rows?.concat(),
    };
    for (_, mark) in term.gateway.stream().head().state.catalog.followed_by(term.id) {
        let calls = mark.dependents.split("current_setting('").skip(1);
        names.extend(calls.filter_map(|it| Some(it.split_once('\'')?.0.to_ascii_lowercase())));
    }
    let rows = connection.query(&fill(CUSTOM, &[(":names", &literals(&names))])).await?;
    Ok(rows.into_iter().flatten().tuples().collect())
}
