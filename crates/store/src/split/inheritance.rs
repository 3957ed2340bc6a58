//! Which shards of which indexes are still read from the bucket of a shard that has split.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_types::{IndexId, ShardId};

use crate::engine::{Batch, Write};
use crate::{Bucket, keys};

/// For each index, its heirs with their parents. It is durable with the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inheritance(BTreeMap<IndexId, Arc<BTreeMap<ShardId, Bucket>>>);

impl Inheritance {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn parent(&self, index: IndexId, heir: ShardId) -> Option<Bucket> {
        self.0.get(&index)?.get(&heir).copied()
    }

    pub fn indexes(&self) -> impl Iterator<Item = IndexId> {
        self.0.keys().copied()
    }

    pub fn heirs(&self, index: IndexId) -> impl Iterator<Item = ShardId> {
        self.0.get(&index).into_iter().flat_map(|heirs| heirs.keys().copied())
    }

    pub fn insert(&mut self, index: IndexId, heir: ShardId, parent: Bucket) {
        Arc::make_mut(self.0.entry(index).or_default()).insert(heir, parent);
    }

    /// Takes away those heirs of an index that are `done`. `batch` deletes each parent that then has none.
    pub fn release(&mut self, index: IndexId, done: impl Fn(ShardId) -> bool, batch: &mut Batch) {
        let Some(heirs) = self.0.get_mut(&index).map(Arc::make_mut) else { return };
        let parents =
            BTreeSet::from_iter(heirs.extract_if(.., |&heir, _| done(heir)).map(|(_, it)| it));
        for parent in parents.into_iter().filter(|parent| heirs.values().all(|it| it != parent)) {
            batch.push(Write::DeletePrefix(&keys::shard_prefix(index, parent)));
        }
        if heirs.is_empty() {
            self.0.remove(&index);
        }
    }
}
