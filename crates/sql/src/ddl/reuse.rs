//! How a statement that is applied again takes up what an earlier try has built, so that no table is read twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_plan::{Edit, Ids, Index, Object, Sieve};
use weir_types::{IndexId, TableId};

use super::editor::Editor;

/// What earlier tries have built.
#[derive(Clone, Debug, Default)]
pub struct Reuse {
    /// The storage of the nameless indexes that any index with the same rows may take over, even a unique one.
    pub spare_indexes: Vec<IndexId>,
    /// The storage of the indexes that spread their NULLs over all shards. Those cannot find that two are duplicates.
    pub spread_indexes: Arc<BTreeSet<IndexId>>,
    /// The copy that has been made for the statement, if it rewrites a table.
    pub copy: Option<Arc<EarlierCopy>>,
}

/// A copy of a table. It is not in the catalog that its statement is applied to.
#[derive(Debug)]
pub struct EarlierCopy {
    /// The ids that the statement began with. If it does the same again, the table and its indexes get the same ones.
    pub ids: Ids,
    /// What Weir has made on the copy for views and foreign keys.
    pub auxiliary: Vec<Object>,
}

impl Editor {
    pub(super) fn begin_with(&mut self, reuse: Reuse) {
        if let Some(copy) = &reuse.copy {
            self.ids = copy.ids.clone();
        }
        self.reuse = reuse;
    }

    /// Called when a table has given way to its successor. What views ask for from now on may differ from the last
    /// time, so they are offered what there is, and anything else gets new ids.
    pub(super) fn take_up_copy(&mut self) {
        if let Some(copy) = self.reuse.copy.take() {
            self.catalog.apply(&Vec::from_iter(copy.auxiliary.iter().cloned().map(Edit::Put)));
            self.ids = self.catalog.ids().max(self.ids.clone());
        }
    }

    /// Whether an index that [`equates_nulls`](weir_plan::IndexClauses::equates_nulls) or not can have the storage of `other`.
    pub(super) fn may_adopt(&self, other: &Index, equates_nulls: bool) -> bool {
        !(equates_nulls && self.reuse.spread_indexes.contains(&other.storage()))
    }

    /// A spare index of whole rows, by these `columns`, that has the rows which pass `sieve`.
    pub(super) fn spare_index(
        &self,
        table: TableId,
        columns: &[usize],
        sieve: &Sieve,
        equates_nulls: bool,
    ) -> Option<Index> {
        let fits = |it: &&Arc<Index>| {
            it.implicit
                && self.reuse.spare_indexes.contains(&it.storage())
                && self.may_adopt(it, equates_nulls)
                && it.columns == columns
                && it.reordered.is_empty()
                && it.held.is_none()
                && it.sieve().map_or(sieve.is_open(), |it| it == sieve)
        };
        let spare = self.catalog.indexes_of(table).iter().find(fits)?;
        Some(Index { implicit: false, ..Index::clone(spare) })
    }
}
