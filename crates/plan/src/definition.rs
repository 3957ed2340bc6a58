//! SQL text that the catalog keeps, with what its names meant.

use serde::{Deserialize, Serialize};
use weir_types::datetime::Zone;

use crate::{Inlined, ObjectId};

/// The SQL of a view, a default, a check or an index's predicate, and what it meant when it was
/// written. It can be typed again, and no name in it will have another meaning.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// The query, or for an expression the query that selects it.
    pub sql: String,
    /// Every relation that it names, under the names of that day.
    pub vocabulary: Vec<Names>,
    /// The time zone of the session that wrote it, which its literals are in.
    pub zone: Zone,
    /// Whether it computes anything that depends on the zone, such as the date of a `timestamptz`.
    pub uses_zone: bool,
    /// Whether it takes the row of a relation as one value. Release 0.1 did not record this.
    #[serde(default)]
    pub takes_whole_rows: bool,
    /// Whether it asks about the session, and so must be bound for each statement that uses it.
    #[serde(default)]
    pub uses_session: bool,
    /// The routines that it calls, itself or through others.
    #[serde(default)]
    pub inlined: Vec<Inlined>,
}

impl Definition {
    /// The text of an expression, without the query around it.
    pub fn expression(&self) -> &str {
        self.sql.strip_prefix("SELECT ").unwrap_or(&self.sql)
    }

    /// Whether its bound form no longer shows some functions that it calls.
    pub fn hides_calls(&self) -> bool {
        self.uses_session || !self.inlined.is_empty()
    }

    /// Whether it may take a row whole, as `to_jsonb(t)` does. In 0.1, only functions with this word in their names could.
    pub fn may_take_whole_rows(&self) -> bool {
        self.takes_whole_rows || self.sql.contains("json")
    }
}

/// What a relation and its columns were called when a [`Definition`] was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// The relation.
    pub of: ObjectId,
    /// Its name.
    pub relation: String,
    /// That of its schema.
    #[serde(default = "public")]
    pub schema: String,
    /// Whether its name alone meant something else, or nothing.
    #[serde(default)]
    pub is_off_path: bool,
    /// The columns that it had, and `None` for a dropped one. A table's are identified by their
    /// place here. A view's are identified by name, since replacing it can move them.
    pub columns: Vec<Option<String>>,
}

impl Names {
    /// Whether it is what the definition means by a name with these `parts`.
    pub fn is_written(&self, parts: &[&str]) -> bool {
        match *parts {
            [.., schema, name] => self.schema == schema && self.relation == name,
            [name] => !self.is_off_path && self.relation == name,
            [] => false,
        }
    }
}

fn public() -> String {
    "public".to_owned()
}
