//! Which indexes *spread* their NULLs: an entry that starts with NULL is in the shard of its second column.
//!
//! That says where stored rows are, so it belongs to an index's storage, and never changes. It is decided here, when
//! the log first has the storage. No statement, migration or backup carries it, so none can lose it or make it up.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_format::Version;
use weir_plan::{Catalog, Edit, Index, Object};

use crate::ClusterState;

const FORMAT: Version = Version(5);

impl ClusterState {
    /// Whether the entries of `index` that start with NULL are in all shards.
    pub fn spreads_nulls(&self, index: &Index) -> bool {
        self.spread_indexes.contains(&index.storage())
    }

    /// Applies `edits` to the catalog, and decides for each storage that is new.
    pub(crate) fn edit_catalog(&mut self, edits: &[Edit]) {
        let put = edits.iter().filter_map(|edit| match edit {
            Edit::Put(Object::Index(index)) if self.format >= FORMAT => Some(index.storage()),
            _ => None,
        });
        let mut new = BTreeSet::from_iter(put);
        if !new.is_empty() {
            self.catalog.indexes().for_each(|index| _ = new.remove(&index.storage()));
        }
        Arc::make_mut(&mut self.catalog).apply(edits);
        if new.is_empty() && self.spread_indexes.is_empty() {
            return;
        }
        let spread = self.catalog.indexes().filter(|index| match new.contains(&index.storage()) {
            true => is_to_spread(index, &self.catalog),
            false => self.spreads_nulls(index),
        });
        let spread = BTreeSet::from_iter(spread.map(|index| index.storage()));
        if *self.spread_indexes != spread {
            self.spread_indexes = Arc::new(spread);
        }
    }
}

/// If NULLs are duplicates of each other, a load has to find them in one shard. Few rows can then have one.
fn is_to_spread(index: &Index, catalog: &Catalog) -> bool {
    let Some(table) = catalog.table(index.table) else { return false };
    let may_be_null = |&column: &usize| table.columns.get(column).is_some_and(|it| !it.not_null);
    index.id != table.primary
        && catalog.is_on_disk(index)
        && index.columns.first().is_some_and(may_be_null)
        && !index.clauses.equates_nulls
}
