//! Makes way for a column that an upstream has dropped. A subscription can neither refuse that nor drop a user's views.
//!
//! If another column has taken its place, the views [pass](pass_columns) to that. Otherwise each view that needs it fails
//! every read from then on, and rests on nothing. It keeps its name, its columns, its grants and its text. A view above it
//! cannot be bound meanwhile, and is disabled as well if it names the same table. The others above it answer again as soon
//! as it has been replaced.

use weir_plan::{Catalog, Definition, ObjectId, Plan, Table, View};
use weir_types::{Error, Result, SqlState, TableId, panics};

use super::Advise;
use super::dependents::{views_above, views_on_column};
use super::editor::Editor;
use crate::optimize::columns_read;

/// `catalog`, in which each view that can do so reads the second of each pair of `heirs` in place of the first.
/// Those are columns of the table `id`.
pub fn pass_columns(
    catalog: &Catalog,
    id: TableId,
    heirs: &[(usize, usize)],
    advise: Advise,
) -> Result<Catalog> {
    let mut passed = catalog.clone();
    for listed in views_above(catalog, ObjectId::Table(id))? {
        let Some(view) = passed.view(listed.id).and_then(|it| with_heirs(it, id, heirs)) else {
            continue;
        };
        let mut editor = Editor::new(&passed, 0, advise);
        editor.is_subscriptions = true;
        let mut stale = views_above(&passed, ObjectId::View(view.id))?;
        stale.insert(0, view.into());
        if panics::contain(|| editor.change_beneath(&stale, true, |_| Ok(()))).is_ok() {
            passed = editor.catalog;
        }
    }
    Ok(passed)
}

/// `view`, whose names for some columns of the table `id` stand for their `heirs`. None if that could change its meaning.
fn with_heirs(view: &View, id: TableId, heirs: &[(usize, usize)]) -> Option<View> {
    let read = columns_read(&view.query.plan);
    let is_read = |column| read.contains(&(id, column));
    // Only a `*` or a list of aliases goes by the order of a table's columns. No walk of the tree reaches every node.
    let tree = format!("{:?}", crate::parse::query(&view.definition.sql).ok()?);
    let goes_by_order = view.definition.takes_whole_rows
        || tree.contains("AStar")
        || tree.contains("colnames: [Node");
    if goes_by_order || heirs.iter().any(|&(_, heir)| is_read(heir)) {
        return None;
    }
    let mut view = view.clone();
    let names =
        &mut view.definition.vocabulary.iter_mut().find(|it| it.of == ObjectId::Table(id))?.columns;
    for &(old, heir) in heirs {
        if let Some(name) = names.get_mut(old).and_then(Option::take) {
            names.resize(names.len().max(heir + 1), None);
            names[heir] = Some(name);
        }
    }
    Some(view)
}

impl Editor {
    pub(super) fn disable_views_on(&mut self, id: TableId, number: usize) -> Result<()> {
        let table = self.table(id);
        let mut without = Table::clone(&table);
        without.columns[number] = table.columns[number].placeholder();
        loop {
            let mut after = self.catalog.clone();
            after.apply(&[without.clone().into()]);
            // The lowest comes first.
            let affected = views_on_column(&self.catalog, &after, id, number)?;
            let Some(old) = affected.first() else { return Ok(()) };
            let message = format!(
                "the upstream has dropped column {} of table {}, which view {} uses",
                table.columns[number].name, table.name, old.name
            );
            let error = Error::new(SqlState::UNDEFINED_COLUMN, message)
                .with_hint("Replace that view, or drop it.");
            let above = views_above(&self.catalog, ObjectId::View(old.id))?;
            let mut new = View::clone(old);
            new.query.plan = Plan::failing(old.query.columns.len(), error);
            (new.query.order, new.key_origins, new.uses) = Default::default();
            new.definition = Definition { sql: new.definition.sql, ..Definition::default() };
            self.put_successor(old, new)?;
            above.iter().try_for_each(|view| self.rebind(ObjectId::View(view.id), None))?;
        }
    }
}
