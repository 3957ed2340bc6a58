//! Storage parameters, tablespaces and access methods.
//!
//! They tune PostgreSQL's heap, its vacuum and its planner's statistics, none of which Weir has, and
//! never change an answer. Parameters are kept, so that the system catalogs and a dump show them.

use pg_query::protobuf::DefElem;
use pg_query::{Node, NodeEnum};
use weir_types::Result;

use crate::ast::{self, bail, cast, refuse};

/// The parameters of a table.
pub(super) const OF_TABLE: &[&str] = &[
    "autovacuum_analyze_scale_factor",
    "autovacuum_analyze_threshold",
    "autovacuum_enabled",
    "autovacuum_freeze_max_age",
    "autovacuum_freeze_min_age",
    "autovacuum_freeze_table_age",
    "autovacuum_multixact_freeze_max_age",
    "autovacuum_multixact_freeze_min_age",
    "autovacuum_multixact_freeze_table_age",
    "autovacuum_vacuum_cost_delay",
    "autovacuum_vacuum_cost_limit",
    "autovacuum_vacuum_insert_scale_factor",
    "autovacuum_vacuum_insert_threshold",
    "autovacuum_vacuum_scale_factor",
    "autovacuum_vacuum_threshold",
    "fillfactor",
    "log_autovacuum_min_duration",
    "parallel_workers",
    "toast_tuple_target",
    "vacuum_index_cleanup",
    "vacuum_truncate",
];

/// The parameters of an index.
pub(super) const OF_INDEX: &[&str] = &[
    "autosummarize",
    "buffering",
    "deduplicate_items",
    "fastupdate",
    "fillfactor",
    "gin_pending_list_limit",
    "pages_per_range",
];

/// The parameters `kept`, with those of `WITH (...)` or `SET (...)`, which must be among the `known`.
pub(super) fn set(kept: &[String], given: &[Node], known: &[&str]) -> Result<Vec<String>> {
    let (mut options, mut names) = (reset(kept, given)?, Vec::new());
    for option in given {
        let option: &DefElem = cast!(option, DefElem);
        let (space, name) = (option.defnamespace.as_str(), option.defname.as_str());
        if name == "oids" {
            refuse(ast::option_flag(option)?, "a table WITH OIDS")?;
            continue;
        }
        if !known.contains(&name) || !matches!(space, "" | "toast") {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\"");
        }
        if names.contains(&(space, name)) {
            bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" specified more than once");
        }
        names.push((space, name));
        let value = match option.arg.as_deref().map(ast::node).transpose()? {
            None => "true".to_owned(),
            Some(NodeEnum::TypeName(word)) => ast::names(&word.names)?.join("."),
            Some(_) => ast::option_text(option)?,
        };
        if name == "fillfactor" && !matches!(value.parse(), Ok(10..=100)) {
            bail!(INVALID_PARAMETER_VALUE, "value {value} out of bounds for option \"{name}\"");
        }
        // PostgreSQL keeps the others with a table's TOAST relation.
        options.extend(space.is_empty().then(|| format!("{name}={value}")));
    }
    Ok(options)
}

/// The parameters `kept`, without those that are `given`.
pub(super) fn reset(kept: &[String], given: &[Node]) -> Result<Vec<String>> {
    let mut options = kept.to_vec();
    for option in given {
        let option: &DefElem = cast!(option, DefElem);
        let start = format!("{}{}=", option.defnamespace, option.defname);
        options.retain(|it| !it.starts_with(&start));
    }
    Ok(options)
}

/// Fails unless a relation is to go where, and be stored as, it would be anyway.
pub(super) fn check_place(tablespace: &str, access_method: &str) -> Result<()> {
    refuse(!matches!(tablespace, "" | "pg_default"), "a tablespace other than pg_default")?;
    refuse(!matches!(access_method, "" | "heap"), "a table access method")
}
