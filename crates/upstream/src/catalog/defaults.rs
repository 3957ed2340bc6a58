//! The settings that the upstream's sessions start with, as far as they change what statements mean.
//!
//! The log keeps them, since the upstream may be gone by the cutover, which gives them to Weir's sessions.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_cluster::{ApplierCommand, ClusterState, FORMAT_AFTER_0_3};
use weir_plan::SubscriptionId;
use weir_types::Result;

use super::{documents, literal};
use crate::term::Term;
use crate::wire::Connection;

pub const ISOLATION: &str = "default_transaction_isolation";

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
    ("timezone", "UTC"),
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

#[derive(Deserialize)]
struct Stored {
    role: Option<String>,
    assignments: Vec<String>,
    uses_tables: bool,
}

/// Values by their names, in lower case.
pub type Values = BTreeMap<String, String>;

#[derive(Default, Serialize, Deserialize)]
pub struct Defaults {
    /// Those of a role that has none of its own. Any of [`SERVER_SETTINGS`] that is missing could not be read.
    pub database: Values,
    pub roles: BTreeMap<String, RoleDefaults>,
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
        let hidden = names.iter().filter(|it| !defaults.database.contains_key(**it)).collect_vec();
        if !hidden.is_empty()
            && let Ok(mut physical) = server.connect_to_no_database(&term.gateway, &names).await
        {
            for name in hidden {
                let [value] = physical.values(&format!("SHOW {name}")).await?;
                defaults.database.insert((*name).to_owned(), value);
            }
        }
        Ok(defaults)
    }
}
