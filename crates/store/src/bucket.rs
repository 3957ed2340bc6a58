//! Names the rows of a shard in a way that outlasts a split.

use serde::{Deserialize, Serialize};
use weir_types::ShardId;

/// One shard of so many. Shard 5 of 32 splits into shards 5 and 37 of 64, and all three are different buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bucket(pub(crate) u16);

impl Bucket {
    /// That of `shard`, while there are `count`.
    #[inline]
    pub fn of(shard: ShardId, count: u16) -> Bucket {
        Bucket(count.next_power_of_two() | shard.0)
    }

    /// How many shards there are in its time.
    pub fn count(self) -> u16 {
        1 << self.0.max(1).ilog2()
    }

    /// Which of them it is.
    pub fn shard(self) -> ShardId {
        ShardId(self.0 & (self.count() - 1))
    }
}
