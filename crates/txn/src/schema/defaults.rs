//! When each column's default was last changed, as this worker's stream has shown it.
//!
//! A writer that such a change has missed must not commit the old default. If the column is newer than the writer's
//! snapshot, its own catalog and the latest cannot tell of that: they look the same if the column was added and given
//! its other default in one migration, which waits for nobody.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_log::{Step, Stream};
use weir_plan::{Catalog, Premise, changed_defaults};
use weir_types::Position;

/// The position of the last change of each default.
pub struct DefaultChanges {
    /// The latest catalog that has been looked at, and a position at which it was in force.
    seen: (Arc<Catalog>, Position),
    changed_at: BTreeMap<Premise, Position>,
}

impl DefaultChanges {
    pub(crate) fn from(step: &Step) -> DefaultChanges {
        let seen = (step.state.catalog.clone(), step.position);
        DefaultChanges { seen, changed_at: BTreeMap::new() }
    }

    /// Looks at each catalog that has come since the last call.
    pub fn follow(&mut self, stream: &Stream) {
        loop {
            let version = self.seen.0.version();
            let is_newer = |step: &Step| step.state.catalog.version() > version;
            let Some(position) = stream.first_where(self.seen.1, is_newer) else { return };
            let has_skipped = stream.at(Position(position.0 - 1)).is_none();
            if let Some(step) = stream.at(position) {
                self.note(step.state.catalog.clone(), position, has_skipped);
            }
        }
    }

    /// Whether the default that is this `premise` has been changed after `position`.
    pub fn is_changed_after(&self, premise: &Premise, position: Position) -> bool {
        self.changed_at.get(premise).is_some_and(|&at| at > position)
    }

    /// If the stream `has_skipped` some steps, any new column whose default is not its first may have had it changed.
    fn note(&mut self, new: Arc<Catalog>, position: Position, has_skipped: bool) {
        let (old, _) = std::mem::replace(&mut self.seen, (new.clone(), position));
        let others =
            old.tables().filter(|&it| new.table(it.id).is_some_and(|now| !std::ptr::eq(it, now)));
        let mut changed = Vec::from_iter(others.flat_map(|table| changed_defaults(table, &new)));
        if has_skipped {
            changed.extend(Premise::altered(&old, &new));
        }
        self.changed_at.extend(changed.into_iter().map(|premise| (premise, position)));
        self.changed_at.retain(
            |it, _| matches!(it, Premise::Default(table, _) if new.table(*table).is_some()),
        );
    }
}

#[test]
fn a_new_column_counts_only_if_its_default_may_have_been_changed_by_itself() {
    use weir_plan::{Column, Edit, Table};
    use weir_types::{Type, Value};

    let old = Arc::new(Catalog::clone(&crate::schema::tests::some_catalog()));
    let mut table = Table::clone(old.tables().next().unwrap());
    let premise = Premise::Default(table.id, table.columns.len());
    table.columns.push(Column { missing: Value::Bool(true), ..Column::new("new", Type::Bool) });
    let mut new = Catalog::clone(&old);
    new.apply(&[Edit::from(table)]);
    for has_skipped in [false, true] {
        let mut changes =
            DefaultChanges { seen: (old.clone(), Position(1)), changed_at: BTreeMap::new() };
        changes.note(Arc::new(new.clone()), Position(5), has_skipped);
        assert_eq!(changes.is_changed_after(&premise, Position(4)), has_skipped);
        assert!(!changes.is_changed_after(&premise, Position(5)));
    }
}
