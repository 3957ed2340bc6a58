//! A load gives its table new indexes, the *heirs* of the old ones, and points every foreign key at those. That edits
//! the referring tables, but changes nothing that their DDL can tell. So it is no conflict with a draft that alters them.
//! Nor is the load with one that makes a view of its table, since the view's readers can name the heirs as well.

use std::sync::Arc;

use weir_plan::{Catalog, Edit, ForeignKey, Object, Table};
use weir_types::{HashMap, IndexId};

/// The heirs that some indexes of one catalog have in a later one.
pub(super) struct Heirs<'a> {
    base: &'a Catalog,
    of: HashMap<IndexId, IndexId>,
}

impl Heirs<'_> {
    pub fn between<'a>(base: &'a Catalog, later: &Catalog) -> Heirs<'a> {
        let replaced = base.indexes().filter(|old| later.index(old.id).is_none());
        let pairs = replaced.filter_map(|old| {
            let heir = later.indexes_of(old.table).iter().find(|it| it.storage() == old.storage());
            Some((old.id, heir?.id))
        });
        Heirs { base, of: pairs.collect() }
    }

    /// The indexes that have one.
    pub fn replaced(&self) -> impl Iterator<Item = IndexId> {
        self.of.keys().copied()
    }

    /// Whether `edit` does nothing but point a table's foreign keys at heirs.
    pub fn explain(&self, edit: &Edit) -> bool {
        let Edit::Put(Object::Table(new)) = edit else { return false };
        let old = self.base.table(new.id);
        old.and_then(|old| self.redirected(old, |_| true)).is_some_and(|old| old == **new)
    }

    /// Whether `edit` does nothing but make an heir the primary index of a table, and point its keys at heirs.
    pub fn renew(&self, edit: &Edit) -> bool {
        let Edit::Put(Object::Table(new)) = edit else { return false };
        let Some(old) = self.base.table(new.id) else { return false };
        let old = self.redirected(old, |_| true).unwrap_or_else(|| Table::clone(old));
        self.of.get(&old.primary).is_some_and(|&primary| Table { primary, ..old } == **new)
    }

    /// Points the readers and the foreign keys of `edits` at heirs. A new key of a table that is `stored` stays as it is, and so
    /// conflicts with the load: its check has seen the parent's old rows.
    pub fn redirect(&self, edits: &mut [Edit], stored: &Catalog) {
        for edit in edits {
            if let Edit::Put(Object::View(view)) = edit {
                let readers = Arc::make_mut(view).readers.iter_mut();
                readers.flat_map(|it| &mut it.indexes).for_each(|it| self.follow(it));
            }
            let Edit::Put(Object::Table(table)) = edit else { continue };
            let old_keys = self.base.table(table.id).map_or(&[][..], |old| &old.foreign_keys);
            let is_new = stored.table(table.id).is_none();
            if let Some(redirected) = self.redirected(table, |key| is_new || old_keys.contains(key))
            {
                *table = redirected.into();
            }
        }
    }

    fn redirected(&self, table: &Table, follows: impl Fn(&ForeignKey) -> bool) -> Option<Table> {
        table.foreign_keys.iter().find(|key| self.of.contains_key(&key.references))?;
        let mut table = table.clone();
        for key in table.foreign_keys.iter_mut().filter(|key| follows(key)) {
            self.follow(&mut key.references);
        }
        Some(table)
    }

    fn follow(&self, index: &mut IndexId) {
        *index = self.of.get(index).copied().unwrap_or(*index);
    }
}
