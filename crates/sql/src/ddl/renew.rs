//! Gives tables new indexes in place of their own: empty ones, which empties them without touching a
//! row, or heirs to the old rows, to which a bulk load adds its own.
//!
//! Whatever named an old index is made to name the new one. So nothing that was cached for the old
//! rows can be served again. That goes for the materializations above them too.

use std::collections::{BTreeMap, BTreeSet};

use weir_plan::{Catalog, Edit, Index, ObjectId, Table, View};
use weir_types::{IndexId, TableId};

/// What becomes of the rows of a table that is renewed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OldRows {
    /// They go with the old indexes.
    Dropped,
    /// The new indexes take them over.
    Kept,
}

/// `catalog`, with new indexes for `tables`.
pub fn renew(catalog: &Catalog, tables: &[TableId], rows: OldRows) -> Catalog {
    let indexes = tables.iter().flat_map(|&id| catalog.indexes_fed_by(id));
    renew_indexes(catalog, &indexes.map(|index| index.id).collect(), rows)
}

/// `catalog`, with new indexes in place of these.
pub fn renew_indexes(catalog: &Catalog, indexes: &BTreeSet<IndexId>, rows: OldRows) -> Catalog {
    let (mut ids, mut successors, mut edits) = (catalog.ids(), BTreeMap::new(), Vec::new());
    for old in indexes.iter().filter_map(|&id| catalog.index(id)) {
        let id = IndexId(ids.allocate());
        successors.insert(old.id, id);
        let heir_of = (rows == OldRows::Kept).then(|| old.storage());
        edits.push(Edit::Remove(ObjectId::Index(old.id)));
        let replaces = old.replaces.iter().map(|it| *successors.get(it).unwrap_or(it)).collect();
        edits.push(Index { heir_of, replaces, ..old.with_id(id) }.into());
    }
    let replace = |index: &mut IndexId| *index = successors.get(index).copied().unwrap_or(*index);
    for old in catalog.tables() {
        let mut new = Table::clone(old);
        let references = new.foreign_keys.iter_mut().map(|key| &mut key.references);
        references.chain([&mut new.primary]).for_each(replace);
        edits.extend((new != **old).then(|| new.into()));
    }
    for old in catalog.views() {
        let mut new = View::clone(old);
        new.readers.iter_mut().flat_map(|reader| &mut reader.indexes).for_each(replace);
        edits.extend((new != **old).then(|| new.into()));
    }
    // This cannot be stopped, and each `apply` goes through the whole catalog. So there is only one.
    let mut renewed = catalog.clone();
    renewed.apply(&edits);
    renewed
}
