//! What a gateway asks of a home.

use serde::{Deserialize, Serialize};
use weir_net::Request;
use weir_plan::Query;
use weir_types::{PackedRows, Position, Value};

/// Asks for an answer that is true somewhere from `floor` to `ceiling`, or later if the home has left that far behind.
#[derive(Serialize, Deserialize)]
pub struct ForwardedRead {
    /// That of its program.
    pub fingerprint: [u8; 16],
    /// What that was planned from, if the home has asked for it.
    pub query: Option<std::sync::Arc<Query>>,
    /// The version of the catalog that it was planned for, which is in force at `ceiling`.
    pub catalog_version: u64,
    pub params: Vec<Value>,
    pub floor: Position,
    pub ceiling: Position,
}

impl Request for ForwardedRead {
    const METHOD: &'static str = "home.read";
    type Reply = Result<HostedAnswer, Unhosted>;

    fn is_quick(&self) -> bool {
        true
    }
}

#[derive(Serialize, Deserialize)]
pub struct HostedAnswer {
    pub rows: PackedRows,
    pub since: Position,
    pub upto: Position,
    /// How many fills the home has made of the program since it last said, and how many rows those have read.
    pub fills: (u64, u64),
    /// Whether its fills there mostly read all shards.
    pub reads_all_shards: bool,
}

/// Why a home gives no answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Unhosted {
    /// It needs the query.
    Unplanned,
    /// It has no room for the plan, or makes another of the query, as another release may.
    NotThisStatement,
    /// The answer is too large, or is an error.
    NotThisKey,
    /// It is overloaded, behind the log or cut off.
    NotNow,
}
