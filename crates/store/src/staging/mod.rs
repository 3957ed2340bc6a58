//! Bulk loads: rows that go straight to their shards' replicas, and never through the log.
//!
//! The log declares a load. Its gateway turns each row into *records*, one for each index and each
//! foreign key, and [ships](Shipment) chunks of them to the replicas, which store each chunk as one value, out of every
//! reader's sight. Then each replica [inspects](Inspection) what it has: it counts the chunks, sorts their records, checks
//! those against the table, writes the rows aside as they are to be stored, and flushes. One entry makes
//! every replica add those rows to the table.
//!
//! # Why the table is then exact
//!
//! - *Complete means counted.* A chunk's key ends in its number, so the chunks of a shard
//!   are a set that only grows. A replica has them all just when it has as many as the gateway made,
//!   however they came: from the gateway, with a copy of the shard, or from a peer afterwards.
//! - *No replica pretends.* The entry carries the counts. A replica that is short there stops
//!   serving the shard, in the same batch, until it has copied it from a peer.
//! - *Durable.* The entry is refused unless the placement is still the one in which a majority of
//!   each shard's replicas had flushed it all, and it voids the reports of the others.
//! - *Constraints.* A record is in the shard of the key that it takes or refers to, so each check is
//!   local. A replica checks against the table at one position, and then every later write against
//!   the records. The entry conflicts with any write after the position that the replicas vouched for.

mod checks;
mod compression;
mod depot;
mod inspection;
mod manifest;
mod shipment;
mod watch;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_cluster::MigrationId;
use weir_net::Request;
use weir_types::{Position, ShardId};

pub use self::compression::decompress;
pub use self::depot::Depot;
pub use self::inspection::{Inspection, Packed};
pub use self::manifest::{
    Breach, Manifest, REMOVAL, Rule, Slot, chunk_key, chunk_label, chunk_prefix,
};
pub use self::shipment::Shipment;
pub use self::watch::Inspections;
use crate::Bucket;
use crate::chunks::Chunks;

/// Chunks of records, each with its slot and its number.
pub type Records = Chunks<(u16, u64)>;

/// Gives a replica some records. The reply says whether it has stored them, which is not yet durable.
#[derive(Serialize, Deserialize)]
struct Stage {
    load: MigrationId,
    not_before: Position,
    records: Records,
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
    bucket: Bucket,
    from: Bytes,
}

impl Request for Gather {
    const METHOD: &'static str = "store.gather";
    type Reply = Option<(Records, Option<Bytes>)>;
}

/// Asks a replica whether a load could be added to its table at the position `at`.
#[derive(Serialize, Deserialize)]
struct Inspect {
    load: MigrationId,
    at: Position,
    /// How many chunks there are in each shard.
    chunks: Vec<u64>,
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
