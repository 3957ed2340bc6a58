//! The rest of an upstream table's definition. No answer depends on it, so it may lag behind the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Followed, SequenceState};
use weir_types::{Error, Result};

use super::{Shape, about_locales, documents, fill, is_default, qualified, quoted};
use crate::altered;
use crate::wire::Connection;

const VERSION: &str = include_str!("version.sql");
const EQUATES_NULLS: &str = " NULLS NOT DISTINCT";
const SEQUENCES: &str = include_str!("sequences.sql");

/// The indexes, constraints, defaults and sequences of one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dependents {
    /// Their [version](Self::fetch_version) when they were read.
    #[serde(default)]
    pub version: String,
    /// The unique indexes that single partitions have, each limited to the rows of its own.
    #[serde(default)]
    pub partition_keys: Vec<UpstreamIndex>,
    /// Where all the upstream's sequences stood just before the cutover. One table keeps that for all.
    #[serde(default)]
    pub positions: Vec<(UpstreamSequence, SequenceState)>,
    /// Whether the subscription had all of the upstream's commits when those were read.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_last_commits: bool,
    /// Why its rows could not be compared, as [`weir_cluster::Verification`] reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comparison_failure: Option<Error>,
    /// All but that of its primary key.
    pub indexes: Vec<UpstreamIndex>,
    /// Those that no index stands for, with those of its partitions and its domains.
    pub constraints: Vec<UpstreamConstraint>,
    /// The columns whose domains are `NOT NULL`.
    #[serde(default)]
    pub required: Vec<String>,
    /// The default of each column that has one, or what it is generated from.
    pub expressions: BTreeMap<String, String>,
    pub sequences: Vec<SequenceUse>,
    /// The things of a kind that Weir lacks, such as `trigger NAME`. One that has no effect begins with `disabled`.
    pub left_behind: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpstreamIndex {
    pub name: String,
    definition: String,
    pub is_unique: bool,
    pub is_constraint: bool,
    #[serde(default)]
    pub timing: weir_plan::Timing,
    #[serde(flatten)]
    pub meaning: Meaning,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpstreamConstraint {
    pub name: String,
    /// It is empty if no constraint of one table could say the same.
    pub definition: String,
    pub is_foreign_key: bool,
    #[serde(flatten)]
    pub meaning: Meaning,
}

/// What tells whether an index or a constraint would mean the same in Weir.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meaning {
    /// The names of the columns that it reads.
    #[serde(default)]
    pub columns: Vec<String>,
    /// Whether it goes by a collation, an encoding or an operator class that Weir lacks.
    #[serde(default)]
    pub needs_locale: bool,
    /// The end of a query for the rows that break it, if Weir might judge them otherwise than the upstream.
    pub breach: Option<String>,
}

/// A sequence that a column owns or draws from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceUse {
    pub column: String,
    /// As in `pg_attribute`: `a` for `ALWAYS`, `d` for `BY DEFAULT`, and empty if it is no identity column.
    pub identity: String,
    pub is_owned: bool,
    /// Whether each value that the column has drawn is its only number.
    #[serde(default)]
    pub is_legible: bool,
    pub sequence: UpstreamSequence,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UpstreamSequence {
    pub schema: String,
    pub name: String,
    pub type_name: String,
    /// As SQL.
    pub options: String,
}

/// Fails unless the table of `shape` exists, and its columns have the same names. The upstream prints definitions with
/// the names of today, whatever its snapshot.
pub async fn check_names(connection: &mut Connection, shape: &Shape) -> Result<()> {
    let numbers = shape.columns.iter().map(|it| format!("{},", it.number)).collect::<String>();
    let sql = format!(
        "SELECT coalesce(object_names[3], (object_names IS NOT NULL)::text) FROM unnest(ARRAY[{numbers} 0]) WITH ORDINALITY n (number, place), \
         pg_identify_object_as_address('pg_class'::regclass, {}, number) ORDER BY place",
        shape.oid
    );
    let expected = shape.columns.iter().map(|it| it.name.as_str()).chain(["true"]);
    if connection.query(&sql).await?.concat().iter().eq(expected) { Ok(()) } else { Err(altered()) }
}

impl Dependents {
    /// Those of the table of `shape`.
    pub async fn fetch(connection: &mut Connection, shape: &Shape) -> Result<Dependents> {
        let sql = fill(
            &about_locales(include_str!("dependents.sql")),
            &[
                (":sequences", SEQUENCES),
                (":version", VERSION),
                (":needs_encoding", include_str!("needs_encoding.sql")),
            ],
        );
        let found = documents(connection, &sql.replace(":table", &shape.oid.to_string())).await;
        let found = found?.pop().ok_or_else(altered)?;
        check_names(connection, shape).await.map(|()| found)
    }

    /// A value that changes with those of the table of `shape`, and can be read while that is locked.
    pub async fn fetch_version(connection: &mut Connection, shape: &Shape) -> Result<String> {
        let [version] =
            connection.values(&VERSION.replace(":table", &shape.oid.to_string())).await?;
        Ok(version)
    }

    /// Those that were last seen.
    pub fn of(mark: &Followed) -> Dependents {
        Dependents::decode(&mark.dependents)
    }

    fn decode(text: &str) -> Dependents {
        let mut found: Dependents = serde_json::from_str(text).unwrap_or_default();
        // Release 0.2 recorded neither a version nor which columns are legible.
        for used in found.sequences.iter_mut().filter(|_| found.version.is_empty()) {
            used.is_legible = match found.expressions.get(&used.column) {
                Some(default) => is_nextval(default),
                None => !used.identity.is_empty(),
            };
        }
        found
    }

    /// As a [`Followed`] keeps them.
    pub fn encode(&self) -> Arc<str> {
        serde_json::to_string(self).expect("its keys are strings").into()
    }
}

/// Whether `expression` is the default of a `serial`.
fn is_nextval(expression: &str) -> bool {
    matches!(Vec::from_iter(expression.split('\''))[..], ["nextval(", _, "::regclass)"])
}

impl UpstreamIndex {
    /// The statement that makes it under `name` on the table of `shape`, but not unique. Plans would rely on that, and
    /// the stream does not say when it ends. It keeps `NULLS NOT DISTINCT`, which says how the rows are stored.
    pub fn plain_definition(&self, name: &str, shape: &Shape) -> String {
        let (_, rest) = split_at_words(&self.definition, " USING ").unwrap_or_default();
        format!("CREATE INDEX {} ON {} USING {rest}", quoted(name), shape.name())
    }

    /// Whether it takes two NULLs for duplicates.
    pub fn equates_nulls(&self) -> bool {
        split_at_words(&self.definition, EQUATES_NULLS).is_some()
    }
}

/// What comes before and after the first `words` of `sql` that are not in quotes.
fn split_at_words<'a>(sql: &'a str, words: &str) -> Option<(&'a str, &'a str)> {
    let mut quote = None;
    for (at, next) in sql.char_indices() {
        match quote {
            None if sql[at..].starts_with(words) => {
                return Some((&sql[..at], &sql[at + words.len()..]));
            }
            None => quote = Some(next).filter(|it| matches!(it, '"' | '\'')),
            Some(_) => quote = quote.filter(|it| *it != next),
        }
    }
    None
}

impl UpstreamSequence {
    /// Those that no column owns, each with whether some column's default draws from it.
    pub async fn fetch_unowned(
        connection: &mut Connection,
    ) -> Result<Vec<(UpstreamSequence, bool)>> {
        let sql = format!(
            "SELECT json_build_array(sequence, EXISTS (
                 SELECT FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = s.oid))
             FROM ({SEQUENCES}) s JOIN pg_class c USING (oid)
             WHERE relpersistence <> 't'
               AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = s.oid AND deptype <> 'n')"
        );
        documents(connection, &sql).await
    }

    /// Its name with its schema, as SQL.
    pub fn qualified(&self) -> String {
        qualified(&self.schema, &self.name)
    }
}

#[test]
fn the_serials_and_identities_that_release_0_2_recorded_are_legible() {
    let is_legible = |identity: &str, default: Option<&str>| {
        let recorded = serde_json::json!({
            "indexes": [], "constraints": [], "left_behind": [],
            "expressions": BTreeMap::from_iter(default.map(|it| ("id", it))),
            "sequences": [{"column": "id", "identity": identity, "is_owned": true,
                "sequence": {"schema": "public", "name": "s", "type_name": "integer", "options": ""}}]});
        Dependents::decode(&recorded.to_string()).sequences[0].is_legible
    };
    assert!(is_legible("", Some("nextval('public.s'::regclass)")) && is_legible("a", None));
    assert!(!is_legible("", Some("(nextval('public.s'::regclass) / 2)")) && !is_legible("", None));
}
