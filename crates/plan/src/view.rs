//! Views, and the ways to read a materialized one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_types::datetime::Zone;
use weir_types::{IndexId, ReaderId, ViewId};

use crate::{Belonging, Definition, IndexClauses, LearnedRead, ObjectId, Query};

/// A named query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Its identity.
    pub id: ViewId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    #[serde(default)]
    pub belongs: Belonging,
    /// The query, as it was written.
    pub definition: Definition,
    /// The query, bound in the zone of its definition.
    pub query: Query,
    /// A plain view hands on the whole order of its rows, asked for or not. This explains each key.
    pub key_origins: Vec<crate::KeyOrigin>,
    /// The tables and views that its text names, which the optimized query may no longer show.
    pub uses: Vec<ObjectId>,
    /// Whether its rows are maintained. A plain view is only shorthand, and has no readers.
    pub materialized: bool,
    /// Whether it may not be read until it is refreshed, as `WITH NO DATA` asks.
    #[serde(default)]
    pub is_unpopulated: bool,
    /// What `COMMENT ON` said of its columns, by their names.
    #[serde(default)]
    pub column_comments: BTreeMap<String, String>,
    /// The ways to read it.
    pub readers: Vec<Reader>,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
}

impl View {
    /// The zone that a materialized view computes in, unless it is UTC and makes no difference.
    pub fn fixed_zone(&self) -> Option<&Zone> {
        let Definition { zone, uses_zone, .. } = &self.definition;
        (self.materialized && (*uses_zone || !zone.is_utc())).then_some(zone)
    }
}

/// One way to read a materialized view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    /// Its identity. A view that is replaced gets new readers.
    pub id: ReaderId,
    /// The name of the index that asked for it, if one did.
    pub name: Option<String>,
    /// The columns whose values a read must give.
    pub key: Vec<usize>,
    /// The reads that have been seen to take far more rows than they give, and are now provided for.
    pub learned: Vec<LearnedRead>,
    /// The indexes that its reads use, and those of the materializations that they use.
    pub indexes: Vec<IndexId>,
    /// The other clauses of the index that asked for it.
    pub clauses: IndexClauses,
}

impl Reader {
    /// The most reads that one reader learns. Each may cost every write an index.
    pub const MAX_LEARNED: usize = 64;

    /// What SQL knows its index by, whichever id it has now.
    pub fn oid(&self) -> u32 {
        self.clauses.first_oid.unwrap_or(self.id.0)
    }

    /// What there is yet to learn from a wasteful read with this `pattern`, if anything.
    pub fn to_learn(&self, pattern: crate::Plan, may_fan_out: bool) -> Option<LearnedRead> {
        let known = || self.learned.iter().filter(|known| known.pattern == pattern);
        let is_thorough = known().next().is_some();
        let is_done = known().any(|known| known.is_thorough && known.may_fan_out >= may_fan_out);
        (!is_done && self.learned.len() < Self::MAX_LEARNED).then_some(LearnedRead {
            pattern,
            is_thorough,
            may_fan_out,
        })
    }
}
