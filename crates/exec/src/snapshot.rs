//! All that the executor needs from the rest of the system.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use weir_plan::{Catalog, Found, Heads, Lent, Lookup, Prefix, Range};
use weir_types::{Error, Position, Result, Row, SequenceId};

/// The database at one position, and the sources of values that belong to no position.
#[async_trait]
pub trait Snapshot: Send + Sync {
    /// How many shards each index has.
    fn shard_count(&self) -> u16;

    /// The `now()` for which its stored windows are exact.
    fn window_time(&self) -> i64;

    /// The first rows of a range, if they can be had without waiting.
    fn at_hand(&self, _range: &Range) -> Option<Prefix> {
        None
    }

    /// Says that `heads` will soon be asked for. It changes no result.
    fn prefetch(&self, _heads: Heads) {}

    /// Shows `take` each of `heads` that is [at hand](Self::at_hand), with its number, in any order. That may be under
    /// a lock, so `take` must be quick.
    fn lend(&self, heads: Heads, take: &mut dyn FnMut(usize, Lent)) {
        self.prefetch(heads);
        for nth in 0..heads.keys.len() {
            self.at_hand(&heads.range(nth)).inspect(|head| take(nth, head.lent()));
        }
    }

    /// The first rows of each range.
    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>>;

    /// For each lookup, the answer for one bounded stretch of its rows: the first, or the one that begins where an
    /// earlier page said. Rows that share any leading columns of the index come together, but not always in its order.
    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>>;

    /// What computes its materializations, if it has any.
    fn materializations(&self) -> Option<&dyn crate::Materializations> {
        None
    }

    /// What a transaction's `changes` would make of the first rows of a materialization's range, if that can be told
    /// from the changes.
    async fn amend(
        &self,
        _head: (&Range, Prefix),
        _changes: Vec<weir_types::Change>,
    ) -> Option<Prefix> {
        None
    }

    /// Takes note that a program which has not ended has given so many rows.
    fn note_given(&self, _rows: usize) {}

    /// Lets other work run, between two slices of a query's.
    async fn pause(&self) -> Result<()> {
        tokio::task::yield_now().await;
        Ok(())
    }

    /// The rows of a system table, for a statement that sees `catalog`. Only a worker has any.
    async fn system_rows(
        &self,
        _read: &weir_plan::SystemRead,
        _catalog: &Catalog,
    ) -> Result<Vec<Row>> {
        Err(Error::unsupported("a system table in this place"))
    }

    /// The next `count` values of a sequence. Those after its last are `None`.
    async fn draw(&self, _sequence: SequenceId, _count: usize) -> Result<Vec<Option<i64>>> {
        Err(Error::unsupported("nextval in this place"))
    }

    /// Tells `rows` what has become of them by its position, and gives that. If they have yet to begin, they were read here.
    async fn trace(&self, _rows: &Arc<crate::Whereabouts>) -> Result<Position> {
        Err(crate::needs_locks())
    }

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
    /// How many rows were read for it.
    pub scanned: u64,
}
