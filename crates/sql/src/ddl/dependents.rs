//! What rests on a relation, or on one column of a table.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Catalog, Definition, Index, Object, ObjectId, Table, View};
use weir_types::{Error, HashMap, Result, SqlState, TableId, ViewId, fuel};

use crate::bind::{self, Text};
use crate::optimize::columns_read;

/// The other views that use `id`, directly or not. Each comes after all that it uses, unless they are in a circle.
pub(super) fn views_above(catalog: &Catalog, id: ObjectId) -> Result<Vec<Arc<View>>> {
    let users_of = |id| catalog.views().filter(move |view| view.uses.contains(&id));
    let (mut views, mut seen) = (Vec::new(), BTreeSet::from([id]));
    // Without recursion, since views can be stacked to any height.
    let mut path = vec![(None, users_of(id))];
    while let Some((_, users)) = path.last_mut() {
        fuel::check_stop()?;
        match users.find(|user| seen.insert(ObjectId::View(user.id))) {
            Some(user) => path.push((Some(user), users_of(ObjectId::View(user.id)))),
            None => views.extend(path.pop().and_then(|(view, _)| view).cloned()),
        }
    }
    views.reverse();
    Ok(views)
}

/// A search of one catalog for views that use themselves. Only release 0.2 could store one.
#[derive(Default)]
pub(crate) struct CircleSearch {
    /// For each view that has been reached, whether it has been found to rest on no circle.
    is_sound: HashMap<ViewId, bool>,
}

impl CircleSearch {
    /// Whether `view` uses itself, or uses a view that does.
    pub fn finds_one_under(&mut self, view: &View, catalog: &Catalog) -> bool {
        let mut path = vec![(view.id, view.uses.iter())];
        self.is_sound.insert(view.id, false);
        while let Some((id, uses)) = path.last_mut() {
            let Some(&used) = uses.next() else {
                self.is_sound.insert(*id, true);
                path.pop();
                continue;
            };
            let Some(Object::View(used)) = catalog.object(used) else { continue };
            match self.is_sound.get(&used.id) {
                Some(true) => {}
                Some(false) => return true,
                None => {
                    self.is_sound.insert(used.id, false);
                    path.push((used.id, used.uses.iter()));
                }
            }
        }
        false
    }

    /// Fails if it does.
    pub fn check(view: &View, catalog: &Catalog) -> Result<()> {
        let is_found = CircleSearch::default().finds_one_under(view, catalog);
        if is_found { Err(circle(&view.name)) } else { Ok(()) }
    }
}

pub(super) fn circle(view: &str) -> Error {
    let message = format!("infinite recursion detected in rules for relation \"{view}\"");
    Error::new(SqlState::INVALID_OBJECT_DEFINITION, message)
        .with_hint("No view may use itself, even through a function.")
}

/// Whether an expression on the rows of `table` names `column`. Its bound form may no longer show that, if it has been
/// folded, or calls a function that ignores the argument for now.
pub(super) fn names_column(
    (expr, definition): (&Expr, &Definition),
    (table, column): (&Table, usize),
    catalog: &Catalog,
) -> bool {
    let needs_the_name = || {
        let own = definition.vocabulary.iter().position(|it| it.of == ObjectId::Table(table.id))?;
        let name = definition.vocabulary[own].columns.get(column)?.as_ref()?;
        definition.sql.contains(&name.replace('"', "\"\"")).then_some(())?;
        let mut without = definition.clone();
        without.vocabulary[own].columns[column] = None;
        let error = |text| bind::computed::indexed(Text::Kept(text), table, catalog).err();
        Some(error(&without) != error(definition))
    };
    expr.columns().contains(&column) || needs_the_name() == Some(true)
}

/// Whether `index` names a `column` of its table, and so goes when that is dropped.
pub(super) fn index_names(index: &Index, column: usize, catalog: &Catalog) -> bool {
    let partial = index.written_condition().zip(catalog.table(index.table));
    index.names(column)
        || partial.is_some_and(|(it, table)| {
            names_column((&it.predicate, &it.definition), (table, column), catalog)
        })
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
            && match bind::view(Text::Kept(&view.definition), view.materialized, after) {
                Ok((bound, _)) => {
                    bound.withheld.is_some_and(|it| columns_read(&it).contains(&(table, column)))
                }
                Err(_) => true,
            }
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
