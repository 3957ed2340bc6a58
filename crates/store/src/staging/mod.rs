//! Bulk loads: rows that go straight to their shards' replicas, and never through the log.
//!
//! The log declares a load. Its gateway turns each row into *records*, one for each index and each
//! foreign key, and [ships](Shipment) them to the replicas, which store them out of every reader's
//! sight. Then each replica [inspects](Inspection) what it has: it counts the records, checks them
//! against the table, writes the rows aside as they are to be stored, and flushes. One entry makes
//! every replica add those rows to the table.
//!
//! # Why the table is then exact
//!
//! - *Complete means counted.* A record's key ends in its line's number, so the records of a shard
//!   are a set that only grows. A replica has them all just when it has as many as the gateway made,
//!   however they came: from the gateway, with a copy of the shard, or from a peer afterwards.
//! - *No replica pretends.* The entry carries the counts. A replica that is short there stops
//!   serving the shard, in the same batch, until it has copied it from a peer.
//! - *Durable.* The entry is refused unless the placement is still the one in which a majority of
//!   each shard's replicas had flushed it all, and it voids the reports of the others.
//! - *Constraints.* A record is in the shard of the key that it takes or refers to, so each check is
//!   local. A replica checks against the table at one position, and then every later write against
//!   the records. The entry conflicts with any write after the position that the replicas vouched for.

mod depot;
mod inspection;
mod manifest;
mod shipment;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_cluster::MigrationId;
use weir_net::Request;
use weir_types::{Position, ShardId};

pub use self::depot::Depot;
pub use self::inspection::{Inspection, Inspections, Packed};
pub use self::manifest::{Breach, Manifest, Rule};
pub use self::shipment::Shipment;
use crate::runs::Runs;

/// Gives a replica some records. The reply says whether it has stored them, which is not yet durable.
#[derive(Serialize, Deserialize)]
struct Stage {
    load: MigrationId,
    not_before: Position,
    runs: Runs,
}

impl Request for Stage {
    const METHOD: &'static str = "store.stage";
    type Reply = Result<(), Unstaged>;
}

/// Why a replica has not stored some records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unstaged {
    /// It does not know the load, or does not hold their shard.
    Unwanted,
    /// Its disk would be too full.
    NoRoom,
}

/// Asks a peer for a page of the records that it has in a shard, and where the next starts.
#[derive(Serialize, Deserialize)]
struct Gather {
    load: MigrationId,
    shard: ShardId,
    from: Bytes,
}

impl Request for Gather {
    const METHOD: &'static str = "store.gather";
    type Reply = Option<(Runs, Option<Bytes>)>;
}

/// Asks a replica whether a load could be added to its table at the position `at`.
#[derive(Serialize, Deserialize)]
struct Inspect {
    load: MigrationId,
    at: Position,
    /// How many records there are in each shard.
    records: Vec<u64>,
    /// A replica that could not vouch for all its shards in an earlier attempt tries again.
    attempt: u32,
}

impl Request for Inspect {
    const METHOD: &'static str = "store.inspect";
    type Reply = Finding;
}

#[derive(Serialize, Deserialize)]
enum Finding {
    /// Ask again.
    Pending,
    Broken(Breach),
    /// These shards, in order, are whole, have every record durably, and break no constraint.
    Vouched(Vec<ShardId>),
}
