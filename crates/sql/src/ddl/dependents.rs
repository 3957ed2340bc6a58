//! Which views rest on a relation, or on one column of a table.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_plan::{Catalog, ObjectId, View};
use weir_types::TableId;

use crate::optimize::columns_read;

/// The views that use `id`, directly or not. Each comes after all that it uses.
pub(super) fn views_above(catalog: &Catalog, id: ObjectId) -> Vec<Arc<View>> {
    fn visit(catalog: &Catalog, id: ObjectId, highest_first: &mut Vec<Arc<View>>) {
        for view in catalog.views().filter(|view| view.uses.contains(&id)) {
            if highest_first.iter().all(|seen| seen.id != view.id) {
                visit(catalog, ObjectId::View(view.id), highest_first);
                highest_first.push(view.clone());
            }
        }
    }
    let mut views = Vec::new();
    visit(catalog, id, &mut views);
    views.reverse();
    views
}

/// The views that read a column, and those above them. Each comes after all that it uses.
pub(super) fn views_on_column(catalog: &Catalog, table: TableId, column: usize) -> Vec<Arc<View>> {
    let mut found = BTreeSet::new();
    let mut views = views_above(catalog, ObjectId::Table(table));
    views.retain(|view| {
        let affected = view.uses.iter().any(|used| found.contains(used))
            || columns_read(&view.query.plan).contains(&(table, column));
        affected && found.insert(ObjectId::View(view.id))
    });
    views
}
