//! Shards and indexes on disk, readable at an exact position.
//!
//! A worker's [`Store`] is a plain follower of the stream: it applies each entry to the shards
//! that the placement gives it, and keeps a snapshot of each recent position. [`Shards`] reads any
//! shard of the cluster, from whichever replica answers. A replica answers only for the shards and
//! positions that it really holds, whatever the placement says.
//!
//! Entries are applied with no fsync, and one that is too large for a batch is written as sorted files. New,
//! emptied and stale replicas copy from their peers while writes go on, and each pulls the older rows of a
//! new index for itself. Both end in the *inflow*, which sorts rows outside the engine and ingests them as
//! files, less the keys that the stream has written since. So does the division of a shard that has split.
//!
//! The shards of indexes that are read most are also in memory, as [`Segments`], even some that this disk lacks.
//!
//! A `Layout` turns a row into an index's entry. A *narrow* index holds only some columns, and a *computed*
//! one evaluates a filter and expressions. The rows of a bulk load, or of a large `UPDATE` or `DELETE`, are
//! *staged* at their replicas, and join the table at one entry.
//!
//! No copy is destroyed before its replacement exists: a damaged store goes on serving while its *successor*
//! is filled beside it.

mod abandoned;
mod admission;
mod asking;
mod backfill;
mod bucket;
mod chunks;
mod client;
mod computed;
pub mod engine;
mod fetch;
mod history;
mod holdings;
mod inflow;
mod keeping;
mod keys;
mod large_pages;
mod layout;
mod long_lists;
mod messages;
mod ordered;
mod owner;
mod range;
mod raw_page;
mod read;
mod records;
mod repair;
mod routing;
pub mod salvage;
mod segments;
mod server;
mod sizes;
mod sorter;
mod space;
mod spill;
mod split;
mod spread;
mod staging;
mod standby;
mod store;
mod sweep;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod writer;

pub use admission::Priority;
pub use backfill::Backfills;
pub use bucket::Bucket;
pub use client::Shards;
pub use engine::{Engine, EngineError, MemoryEngine};
pub use keys::{is_record, part_of};
pub use long_lists::{ListSearch, LongLists};
pub use read::Page;
pub use segments::{KeyHash, Residency, Resident, Segments};
pub use sizes::Sizes;
pub use spread::is_in_one_shard;
pub use staging::{Breach, Rule, Shipment};
pub use standby::stand_by;
pub use store::Store;
