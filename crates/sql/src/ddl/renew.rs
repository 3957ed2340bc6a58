//! Gives tables new indexes in place of their own: empty ones, which empties them without touching a
//! row, or heirs to the old rows, to which a bulk load adds its own.
//!
//! Whatever named an old index is made to name the new one. So nothing that was cached for the old
//! rows can be served again. The catalog has the stored tables above them built anew.

use std::collections::{BTreeMap, BTreeSet};

use weir_plan::{Catalog, Index, ObjectId, Table, View};
use weir_types::{IndexId, TableId};

use super::editor::Editor;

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
    let mut editor =
        Editor::new(catalog, 0, |_, _, _, _| unreachable!("no view needs anything new"));
    for &table in &BTreeSet::from_iter(tables.iter().copied()) {
        editor.replace_indexes(table, rows);
    }
    editor.finish().0
}

impl Editor {
    fn replace_indexes(&mut self, table: TableId, rows: OldRows) {
        let mut successors = BTreeMap::new();
        for old in self.catalog.indexes_of(table).to_vec() {
            let id = IndexId(self.fresh_id());
            successors.insert(old.id, id);
            self.remove(ObjectId::Index(old.id));
            let heir_of = (rows == OldRows::Kept).then(|| old.storage());
            self.put(Index { id, heir_of, ..Index::clone(&old) });
        }
        for old in self.catalog.clone().tables() {
            let mut new = Table::clone(old);
            let references = new.foreign_keys.iter_mut().map(|key| &mut key.references);
            for index in references.chain([&mut new.primary]) {
                *index = successors.get(index).copied().unwrap_or(*index);
            }
            if new != **old {
                self.put(new);
            }
        }
        for old in self.catalog.clone().views() {
            let mut new = View::clone(old);
            for index in new.readers.iter_mut().flat_map(|reader| &mut reader.indexes) {
                *index = successors.get(index).copied().unwrap_or(*index);
            }
            if new != **old {
                self.put(new);
            }
        }
    }
}
