//! All that the executor needs from the rest of the system.

use async_trait::async_trait;
use bytes::Bytes;
use weir_plan::{Catalog, Found, Lookup};
use weir_types::{Error, Result, Row, SequenceId, TableId};

/// The database at one position, and the two sources of values that belong to no position.
#[async_trait]
pub trait Snapshot: Send + Sync {
    /// How many shards each index has.
    fn shard_count(&self) -> u16;

    /// The whole answer to each lookup, in order.
    async fn lookup(&self, lookups: Vec<Lookup>) -> Result<Vec<Found>>;

    /// For each lookup, the answer for one bounded stretch of its rows in the index's order: the
    /// first, or the one that begins where an earlier page said.
    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>>;

    /// The rows of a system table, for a statement that sees `catalog`. Only a worker has any.
    async fn system_rows(&self, _table: TableId, _catalog: &Catalog) -> Result<Vec<Row>> {
        Err(Error::unsupported("a system table in this place"))
    }

    /// `count` draws of a sequence, numbered from zero, that nobody else ever gets.
    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<u64>>;

    /// Sixty-four random bits.
    fn random(&self) -> u64;

    /// The time at this moment, in microseconds since 1970.
    fn clock(&self) -> i64;
}

/// Part of the answer to a lookup.
#[derive(Debug)]
pub struct Page {
    /// The answer for this stretch.
    pub found: Found,
    /// Where the next stretch begins, unless this was the last.
    pub resume: Option<Bytes>,
}
