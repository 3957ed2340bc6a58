//! What each index takes on this worker.

use weir_types::IndexId;

use crate::{Shards, keys};

/// The bytes of each index at one worker.
pub struct Sizes {
    /// How many shards its disk has.
    pub shards: usize,
    /// On that disk, by [storage](weir_plan::Index::storage).
    pub stored: Vec<(IndexId, u64)>,
    /// In segments.
    pub resident: Vec<(IndexId, u64)>,
}

impl Shards {
    /// Measures them, which takes some milliseconds of a blocking thread.
    pub async fn sizes(&self) -> Sizes {
        let shards = self.clone();
        let measure = move || {
            let replica = shards.backfills().replica();
            let version = replica.history.latest().1;
            let indexes = version.schema.ids();
            let prefixes = Vec::from_iter(indexes.iter().copied().map(keys::index_prefix));
            let bytes = replica.engine.sizes(&Vec::from_iter(prefixes.iter().map(|it| &it[..])));
            let stored = indexes.iter().copied().zip(bytes).collect();
            Sizes { shards: version.shards.len(), stored, resident: shards.segments().sizes() }
        };
        self.backfills().replica().host.blocking(measure).await
    }

    /// All that its store takes of the disk.
    pub fn stored_bytes(&self) -> u64 {
        self.backfills().replica().engine.stored_bytes()
    }
}
