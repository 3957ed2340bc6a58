//! Lets the whole rows in a view, as in `to_jsonb(t)`, follow a column that is added to their table.
//!
//! The view's text is told of the column. Nothing else in it may come to mean something new by that, as a `*` or a name would.
//! So it is bound with and without that knowledge, each time with the column left out of whole rows, and the two must agree.

use weir_plan::{Catalog, Definition, ObjectId, Query, Table, View};

use super::{Binder, Text};

/// The definition that `view` is to have now that `table` has a new column `number`, if there is one.
pub(crate) fn following_new_column(
    view: &View,
    (table, number): (&Table, usize),
    catalog: &Catalog,
) -> Option<Definition> {
    let (mut definition, name) = (view.definition.clone(), &table.columns[number].name);
    // `(t).*` is a whole row here, but keeps its columns in PostgreSQL.
    (!definition.sql.replace(' ', "").contains(").*")).then_some(())?;
    let known = definition.vocabulary.iter_mut().find(|it| it.of == ObjectId::Table(table.id))?;
    known.columns.resize(known.columns.len().max(number + 1), None);
    known.columns[number] = Some(name.clone());
    let masked = |definition: &Definition| -> Option<Query> {
        let text = Text::Kept(definition);
        let mut binder = Binder::for_meaning(text, catalog);
        binder.masked_column = Some((table.id, name.clone()));
        Some(binder.define(text, |it, node| it.view_query(node, view.materialized)).ok()?.0.query)
    };
    (masked(&view.definition)? == masked(&definition)?).then_some(definition)
}
