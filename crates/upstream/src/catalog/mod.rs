//! What the upstream's system catalogs say of its published tables.

mod defaults;
mod dependents;
mod shape;

use itertools::Itertools;
use serde::de::DeserializeOwned;
use weir_expr::quote_ident;
use weir_types::{Error, Result, SqlState};

pub use self::defaults::{
    DEFAULTS_DIGEST, Defaults, ISOLATION, SERVER_SETTINGS, SessionDefault, SettingCheck,
    session_defaults, spell,
};
pub use self::dependents::{
    Dependents, Meaning, SequenceUse, UpstreamConstraint, UpstreamIndex, UpstreamSequence,
    check_names,
};
pub use self::shape::{ColumnShape, Doubt, EnumShape, Identity, LEAVE_OUT, Locale, Shape};
use crate::unfit;
use crate::wire::{Connection, number};

/// A query for a value that changes whenever any [`Shape`] may have.
pub const DIGEST: &str = concat!(
    "SELECT concat(versions, ' ', (",
    include_str!("object_names.sql"),
    ")) FROM (",
    include_str!("digest.sql"),
    ") digest"
);
/// An expression for whether `synchronous_standby_names` matches this connection's name.
pub const IS_AWAITED: &str = r#"EXISTS (
    SELECT FROM regexp_matches(current_setting('synchronous_standby_names'), '"((?:[^"]|"")*)"|([^\s,()"]+)', 'g') name
    WHERE lower(coalesce(replace(name[1], '""', '"'), name[2])) IN ('*', lower(current_setting('application_name'))))"#;
const OLDEST_VERSION: u32 = 150_000;

/// Whether a field of JSON can be left out.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// `text` as a constant of SQL.
pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// `texts` as a list of constants.
pub fn literals(texts: &[String]) -> String {
    texts.iter().map(|text| literal(text)).join(", ")
}

/// A name as SQL, whichever words the server reserves.
pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// A name with its schema, as SQL.
pub fn qualified(schema: &str, name: &str) -> String {
    format!("{}.{}", quote_ident(schema), quote_ident(name))
}

/// `template` with each `:name` of `arguments` replaced. An argument is never searched in turn, since it may hold a user's text.
pub fn fill(template: &str, arguments: &[(&str, &str)]) -> String {
    match arguments {
        [] => template.to_owned(),
        [(name, value), rest @ ..] => template.split(name).map(|part| fill(part, rest)).join(value),
    }
}

/// `template` with the queries `:needs_locale` and `:locales`.
fn about_locales(template: &str) -> String {
    template
        .replace(":needs_locale", include_str!("needs_locale.sql"))
        .replace(":locales", include_str!("locales.sql"))
}

/// `template` with `:publications`, and with the queries `:wanted` and `:identity`.
pub fn about_publications(template: &str, publications: &[String]) -> String {
    let queries =
        [(":wanted", include_str!("wanted.sql")), (":identity", include_str!("identity.sql"))];
    fill(template, &queries).replace(":publications", &literals(publications))
}

/// The rows of a query that gives one JSON document in each.
pub async fn documents<T: DeserializeOwned>(
    connection: &mut Connection,
    sql: &str,
) -> Result<Vec<T>> {
    let read = |text: &String| {
        serde_json::from_str(text)
            .map_err(|error| unfit(format!("cannot read the upstream's catalog: {error}")))
    };
    connection.query(sql).await?.iter().flatten().map(read).collect()
}

/// Stands for a character that the upstream cannot convert to UTF-8. Unicode keeps it out of all text.
const UNCONVERTIBLE: char = '\u{ffff}';

/// Like [documents], for a query of all tables, which one table's [UNCONVERTIBLE] character must not fail.
pub async fn documents_of_all_tables<T: DeserializeOwned>(
    connection: &mut Connection,
    sql: &str,
) -> Result<Vec<T>> {
    let [encoding] = connection.values("SHOW server_encoding").await?;
    if encoding == "UTF8" || encoding == "SQL_ASCII" {
        return documents(connection, sql).await;
    }
    let sql = format!(
        r"{}; SELECT regexp_replace(document::text, current_setting('weir.unconvertible'), '\\u{:x}', 'g') FROM ({sql}) d (document)",
        include_str!("unconvertible.sql"),
        u32::from(UNCONVERTIBLE)
    );
    documents(connection, &sql).await
}

/// Fails unless the server is set up to be followed.
pub async fn check_server(connection: &mut Connection) -> Result<()> {
    let sql = format!(
        "SHOW server_version_num; SHOW wal_level; SELECT {IS_AWAITED}, bool_or(has_function_privilege(oid, 'EXECUTE')),
             format('GRANT EXECUTE ON FUNCTION %s TO %I', string_agg(oid::regprocedure::text, ', '), current_user)
         FROM pg_proc WHERE proname = 'pg_logical_emit_message' AND prosrc = 'pg_logical_emit_message_text'"
    );
    let [version, level, is_awaited, may_emit, grant] = connection.values(&sql).await?;
    if number::<u32>(&version)? < OLDEST_VERSION {
        Err(Error::unsupported("following a PostgreSQL that is older than 15"))
    } else if level != "logical" {
        Err(unfit(format!("the upstream's wal_level is {level}, and must be logical")).with_hint(
            "Run ALTER SYSTEM SET wal_level = logical there, set max_slot_wal_keep_size too, and restart it.",
        ))
    } else if is_awaited == "t" {
        Err(awaited())
    } else if may_emit == "f" {
        // Only those messages show that a server which was put back has lost some DDL.
        Err(unfit("the upstream's role must be allowed to call pg_logical_emit_message")
            .with_hint(format!("Run {grant} there.")))
    } else {
        Ok(())
    }
}

/// Weir confirms a commit only once it is visible, which it would then not be until Weir had confirmed it.
pub fn awaited() -> Error {
    unfit("the upstream could take Weir for a synchronous standby").with_hint(
        "List the standbys in synchronous_standby_names by name, without * and without Weir.",
    )
}

/// Fails unless each of `publications` exists, and publishes every kind of change.
pub async fn check_publications(
    connection: &mut Connection,
    publications: &[String],
) -> Result<()> {
    let sql =
        "SELECT pubname, pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication";
    let found = connection.query(sql).await?;
    for name in publications {
        match found.iter().find(|row| row.first() == Some(name)).and_then(|row| row.last()) {
            None => {
                let message = format!("publication \"{name}\" does not exist at the upstream");
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
            }
            Some(is_whole) if is_whole != "t" => {
                return Err(unfit(format!(
                    "publication \"{name}\" leaves out some kinds of change"
                ))
                .with_hint("It must publish insert, update, delete and truncate."));
            }
            Some(_) => {}
        }
    }
    Ok(())
}
