//! Binds again the views and defaults that an earlier release has stored, so that they have this one's fixes.
//!
//! Nothing lists those fixes: whatever now binds differently is *outdated*. Checks, generated columns and indexes keep their
//! bound forms, since the stored rows were tested and computed by those. A function is bound anew for each caller.
//! See `journal/mending-what-0.2-stored.md`.

use weir_plan::{Catalog, Object, ObjectId, Plan, Table, View};
use weir_types::{Error, Result, ViewId, fuel, panics};

use super::Advise;
use super::dependents::{CircleSearch, views_above};
use super::editor::Editor;
use super::view::bound_again;
use crate::bind::{self, Text};
use crate::optimize::without_unused_columns;

/// Those of `objects` that are outdated in `catalog`.
pub fn outdated<'a>(
    objects: impl Iterator<Item = &'a Object>,
    catalog: &Catalog,
) -> Result<Vec<ObjectId>> {
    let mut found = Vec::new();
    for object in objects {
        let differs = match object {
            Object::View(view) => !are_alike(view, current_view(view, catalog)?, catalog),
            Object::Table(table) => with_current_defaults(table, catalog)? != **table,
            _ => false,
        };
        found.extend(differs.then(|| object.id()));
    }
    Ok(found)
}

/// `catalog`, in which `id` is not outdated.
pub fn rebind(catalog: &Catalog, id: ObjectId, advise: Advise) -> Result<Catalog> {
    let mut editor = Editor::new(catalog, 0, advise);
    editor.rebind(id, None).map(|()| editor.catalog)
}

/// `catalog`, in which each read of `view` gets `error`, if that is outdated.
pub fn refuse(catalog: &Catalog, view: ViewId, error: Error, advise: Advise) -> Result<Catalog> {
    let mut editor = Editor::new(catalog, 0, advise);
    editor.rebind(ObjectId::View(view), Some(error)).map(|()| editor.catalog)
}

impl Editor {
    pub(super) fn rebind(&mut self, id: ObjectId, mut refusal: Option<Error>) -> Result<()> {
        let object = self.catalog.object(id).cloned();
        if outdated(object.iter(), &self.catalog)?.is_empty() {
            return Ok(());
        }
        match object {
            Some(Object::Table(table)) => self.put(with_current_defaults(&table, &self.catalog)?),
            Some(Object::View(view)) => {
                for old in [view].into_iter().chain(views_above(&self.catalog, id)?) {
                    let new = match refusal.take() {
                        Some(error) => unreadable(&old, error)?,
                        None => current_view(&old, &self.catalog)?,
                    };
                    if let Err(error) = panics::contain(|| self.put_successor(&old, new)) {
                        self.put_successor(&old, unreadable(&old, error)?)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// Whether they differ at most in columns that neither reads. Each column that is added to a table makes new plans wider.
fn are_alike(old: &View, mut new: View, catalog: &Catalog) -> bool {
    let plan = std::mem::replace(&mut new.query.plan, old.query.plan.clone());
    let trim = |plan| without_unused_columns(plan, catalog);
    new == *old && (plan == old.query.plan || trim(plan) == trim(new.query.plan))
}

fn current_view(old: &View, catalog: &Catalog) -> Result<View> {
    // Each round of binding would write a circle out once more.
    if CircleSearch::check(old, catalog).is_err() {
        return Ok(old.clone());
    }
    panics::contain(|| bound_again(old, catalog)).or_else(|error| unreadable(old, error))
}

/// A view that cannot be planned again because of `error`. Its old plan may be what the refusal is there to prevent.
fn unreadable(old: &View, mut error: Error) -> Result<View> {
    fuel::check_stop()?;
    error.position = None;
    let hint = format!("An earlier release made view {}. Replace it.", old.name);
    let mut new = old.clone();
    new.query.plan = Plan::failing(old.query.columns.len(), error.with_hint(hint));
    (new.query.order, new.key_origins) = Default::default();
    Ok(new)
}

fn with_current_defaults(old: &Table, catalog: &Catalog) -> Result<Table> {
    let mut new = old.clone();
    for column in &mut new.columns {
        let Some(kept) = &column.default_definition else { continue };
        if let Ok(default) = panics::contain(|| bind::default(Text::Kept(kept), column, catalog)) {
            column.set_default(Some(default));
        }
    }
    fuel::check_stop().map(|()| new)
}
