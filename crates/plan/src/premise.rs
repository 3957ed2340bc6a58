//! The parts of the schema that give a transaction's statements their meaning.
//!
//! A transaction that is open during a migration keeps the views and the defaults of its snapshot. If
//! the migration changes one that it has used, the transaction must count as the earlier of the two.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_types::{TableId, ViewId};

use crate::{Catalog, Column, ObjectId, Table, View};

/// A definition that a statement has used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Premise {
    /// The query of a view that it read, directly or through another view.
    View(ViewId),
    /// The default of a column to which it gave no value. Having no default counts as one.
    Default(TableId, usize),
}

/// The definitions that a transaction has used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premises {
    /// The version of the catalog that they were taken from.
    pub version: u64,
    /// The definitions.
    pub used: BTreeSet<Premise>,
}

impl Premise {
    /// The views among `objects`, and all the views beneath those.
    pub fn of_views(objects: &BTreeSet<ObjectId>, catalog: &Catalog) -> BTreeSet<Premise> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(objects));
        while let Some(object) = unvisited.pop() {
            if let ObjectId::View(id) = *object
                && found.insert(Premise::View(id))
            {
                unvisited.extend(catalog.view(id).into_iter().flat_map(|view| &view.uses));
            }
        }
        found
    }

    /// The defaults that a row made for `old` takes, because `catalog` has more columns.
    pub fn of_later_columns(old: &Table, catalog: &Catalog) -> impl Iterator<Item = Premise> {
        let columns = catalog.table(old.id).into_iter().flat_map(|new| new.visible_columns());
        // A column that is still being added is there already, and looks like a dropped one.
        let later =
            columns.filter(|(number, _)| old.columns.get(*number).is_none_or(|c| c.dropped));
        later.map(|(number, _)| Premise::Default(old.id, number))
    }

    /// The definitions that mean something else in `new` than in `old`.
    pub fn altered(old: &Catalog, new: &Catalog) -> BTreeSet<Premise> {
        let views = old.views().filter(|view| is_replaced(view, new));
        let mut altered = BTreeSet::from_iter(views.map(|view| Premise::View(view.id)));
        for (before, after) in old.tables().filter_map(|old| Some((old, new.table(old.id)?))) {
            let columns = after.visible_columns();
            let changed =
                columns.filter(|(n, after)| has_other_default(before.columns.get(*n), after));
            altered.extend(changed.map(|(number, _)| Premise::Default(after.id, number)));
        }
        altered
    }
}

/// Whether `catalog` lacks the view, gives it another query, or gives its name to something else.
fn is_replaced(old: &View, catalog: &Catalog) -> bool {
    let Some(new) = catalog.view(old.id) else { return true };
    // Its plan is no guide, since that changes with the tables beneath it.
    let (was, is) = (&old.definition, &new.definition);
    (&was.sql, &was.vocabulary, &was.zone) != (&is.sql, &is.vocabulary, &is.zone)
        || catalog.named(&old.name).is_some_and(|named| named.id() != ObjectId::View(old.id))
}

/// Whether a row that is inserted now gets another default than one from when the column was `old`.
fn has_other_default(old: Option<&Column>, new: &Column) -> bool {
    match (old, &new.default) {
        // The expression is no guide, since widening the column changes it.
        (Some(old), _) => {
            old.default_definition != new.default_definition
                || old.default.is_some() != new.default.is_some()
        }
        // Older rows get the default that the column was added with, which may have been changed at once.
        (None, None) => !new.missing.is_null(),
        (None, Some(default)) => {
            default.as_literal().map_or(new.missing.is_null(), |value| *value != new.missing)
        }
    }
}
