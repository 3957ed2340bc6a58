//! Which views rest on a relation, or on one column of a table.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_plan::{Catalog, ObjectId, View};
use weir_types::{Result, TableId, fuel};

use crate::bind::{self, Text};
use crate::optimize::columns_read;

/// The views that use `id`, directly or not. Each comes after all that it uses.
pub(super) fn views_above(catalog: &Catalog, id: ObjectId) -> Result<Vec<Arc<View>>> {
    fn visit(catalog: &Catalog, id: ObjectId, highest_first: &mut Vec<Arc<View>>) -> Result<()> {
        for view in catalog.views().filter(|view| view.uses.contains(&id)) {
            fuel::check_stop()?;
            if highest_first.iter().all(|seen| seen.id != view.id) {
                visit(catalog, ObjectId::View(view.id), highest_first)?;
                highest_first.push(view.clone());
            }
        }
        Ok(())
    }
    let mut views = Vec::new();
    visit(catalog, id, &mut views)?;
    views.reverse();
    Ok(views)
}

/// The views that a change of a column affects, and those above them. Each comes after all that it uses.
///
/// Those are the views that read it, and those whose text means nothing in the catalog `after` the
/// change. The optimizer may have left the column out, but a reader in another zone binds the text.
pub(super) fn views_on_column(
    catalog: &Catalog,
    after: &Catalog,
    table: TableId,
    column: usize,
) -> Result<Vec<Arc<View>>> {
    let is_broken = |view: &View| {
        view.uses.contains(&ObjectId::Table(table))
            && bind::view(Text::Kept(&view.definition), view.materialized, after).is_err()
    };
    let mut found = BTreeSet::new();
    let mut views = views_above(catalog, ObjectId::Table(table))?;
    views.retain(|view| {
        let affected = view.uses.iter().any(|used| found.contains(used))
            || columns_read(&view.query.plan).contains(&(table, column))
            || is_broken(view);
        affected && found.insert(ObjectId::View(view.id))
    });
    // A view that could not be bound for that reason is not broken.
    fuel::check_stop()?;
    Ok(views)
}
