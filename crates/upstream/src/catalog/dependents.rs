//! The rest of an upstream table's definition. No answer depends on it, so it may lag behind the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::Followed;
use weir_types::Result;

use super::{documents, literal};
use crate::unfit;
use crate::wire::Connection;

const SEQUENCES: &str = include_str!("sequences.sql");

/// The indexes, constraints, defaults and sequences of one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dependents {
    /// All but that of its primary key.
    pub indexes: Vec<UpstreamIndex>,
    /// Those that no index stands for.
    pub constraints: Vec<UpstreamConstraint>,
    /// The default of each column that has one, or what it is generated from.
    pub expressions: BTreeMap<String, String>,
    pub sequences: Vec<SequenceUse>,
    /// The things of a kind that Weir lacks, such as triggers.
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpstreamConstraint {
    pub name: String,
    pub definition: String,
    pub is_foreign_key: bool,
}

/// A sequence that a column owns or draws from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceUse {
    pub column: String,
    /// As in `pg_attribute`: `a` for `ALWAYS`, `d` for `BY DEFAULT`, and empty if it is no identity column.
    pub identity: String,
    pub is_owned: bool,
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

impl Dependents {
    /// Those of the table with this name.
    pub async fn fetch(connection: &mut Connection, table: &str) -> Result<Dependents> {
        let sql = include_str!("dependents.sql").replace(":sequences", SEQUENCES);
        let found = documents(connection, &sql.replace(":table", &literal(table))).await?.pop();
        found.ok_or_else(|| unfit("it no longer exists at the upstream"))
    }

    /// Those that were last seen.
    pub fn of(mark: &Followed) -> Dependents {
        serde_json::from_str(&mark.dependents).unwrap_or_default()
    }

    /// As a [`Followed`] keeps them.
    pub fn encode(&self) -> Arc<str> {
        serde_json::to_string(self).expect("its keys are strings").into()
    }
}

impl UpstreamIndex {
    /// The statement that makes it, but not unique. Plans would rely on that, and the stream does not say when it ends.
    pub fn plain_definition(&self) -> String {
        let rest = self
            .definition
            .strip_prefix("CREATE UNIQUE ")
            .or(self.definition.strip_prefix("CREATE "));
        let plain = format!("CREATE {}", rest.unwrap_or_default());
        plain.replacen(" ON ONLY ", " ON ", 1).replacen(") NULLS NOT DISTINCT", ")", 1)
    }

    /// Whether it takes two NULLs for duplicates.
    pub fn equates_nulls(&self) -> bool {
        self.definition.contains(") NULLS NOT DISTINCT")
    }
}

impl UpstreamSequence {
    /// Those that no column owns.
    pub async fn fetch_unowned(connection: &mut Connection) -> Result<Vec<UpstreamSequence>> {
        let owners = "SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = s.oid AND deptype <> 'n'";
        documents(
            connection,
            &format!("SELECT sequence FROM ({SEQUENCES}) s WHERE NOT EXISTS ({owners})"),
        )
        .await
    }
}
