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

#[test]
fn a_storage_keeps_what_it_began_with() {
    use weir_plan::{Column, ObjectId, Table};
    use weir_types::{IndexId, TableId, Type};

    let table = |not_null| {
        let columns = ["id", "parent"].map(|it| Column { not_null, ..Column::new(it, Type::Int8) });
        Edit::from(Table::new(TableId(100), "t", columns.into(), IndexId(101)))
    };
    let index = |id| Index::new(IndexId(id), TableId(100), vec![usize::from(id != 101)]);
    let heir = |id, of| Edit::from(Index { heir_of: Some(IndexId(of)), ..index(id) });
    let remove = |id| Edit::Remove(ObjectId::Index(IndexId(id)));
    let mut equating = index(104);
    equating.clauses.equates_nulls = true;
    let mut state = ClusterState::default();
    for (format, edits, spread) in [
        (4, vec![table(false), index(101).into(), index(102).into()], vec![]),
        (5, vec![index(102).into(), index(103).into(), equating.into()], vec![103]),
        (5, vec![table(true), index(105).into()], vec![103]),
        (5, vec![remove(103), heir(106, 103)], vec![103]),
        (5, vec![table(false), remove(102), heir(107, 102), index(105).into()], vec![103]),
        (5, vec![remove(106)], vec![]),
    ] {
        state.format = Version(format);
        state.edit_catalog(&edits);
        assert!(state.spread_indexes.iter().map(|it| it.0).eq(spread), "{edits:?}");
    }
}
