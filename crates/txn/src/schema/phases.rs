//! Splits the way from one catalog to another into what is declared and what is published.
//!
//! Nothing that is declared can be seen from SQL: new columns are hidden, new indexes are not
//! ready, materializations have no name, and new constraints are not in the catalog at all. So a draft of any number of
//! statements appears at one position, or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_cluster::{Command, Migration};
use weir_plan::{Catalog, Column, Constraint, Edit, Index, Object, ObjectId, Table};
use weir_types::{Error, Result, TableId, panics};

use crate::schema::draft::Draft;
use crate::schema::footprint;

/// A change, divided into what is declared first and what is published last.
pub struct Phases {
    /// What takes effect at once.
    pub edits: Vec<Edit>,
    /// The work in between, if there is any.
    pub migration: Option<Migration>,
}

impl Phases {
    /// Divides `draft`, if its catalog is sound.
    pub fn of(draft: &Draft) -> Result<Phases> {
        panics::contain(|| draft.check_integrity().and_then(|()| Phases::divide(draft)))
    }

    fn divide(draft: &Draft) -> Result<Phases> {
        let (base, mut target) = (draft.base(), Catalog::clone(draft.catalog()));
        // A learned read takes no lock on its view, so open transactions may be using what it replaces.
        if !draft.is_learned() {
            target.apply(&footprint::sweep(&target, &draft.origin().state));
        }
        let publish = written(base, &target);
        let mut declared = Declared::new(base, &target);
        declared.indexes();
        declared.stored_tables();
        declared.constraints(draft.unchecked_constraints())?;
        let Migration { undo, constraints, .. } = &declared.migration;
        if undo.is_empty() && constraints.is_empty() {
            return Ok(Phases { edits: publish, migration: None });
        }
        Ok(declared.finish(publish))
    }

    /// The edits that the change comes to in the end.
    pub fn result(&self) -> &[Edit] {
        self.migration.as_ref().map_or(&self.edits, |migration| &migration.publish)
    }

    /// The command that begins it.
    pub fn declaration(self, draft: &Draft) -> Command {
        let base = draft.origin().state.catalog.version();
        Command::Declare { base, edits: self.edits, migration: self.migration }
    }
}

/// A declaration being put together.
struct Declared<'a> {
    base: &'a Catalog,
    target: &'a Catalog,
    edits: Vec<Edit>,
    migration: Migration,
    /// The old tables, as they are to be meanwhile.
    tables: BTreeMap<TableId, Table>,
}

impl<'a> Declared<'a> {
    /// Columns that are being added are there from the start, hidden, for the rest to refer to.
    fn new(base: &'a Catalog, target: &'a Catalog) -> Declared<'a> {
        let mut tables = BTreeMap::new();
        // A table that the same transaction has rewritten is a shadow so far.
        let stored = base.all_tables().filter(|table| table.derivation.is_none());
        for (old, new) in stored.filter_map(|old| Some((old, target.table(old.id)?))) {
            let mut table = Table::clone(old);
            // They take the places of any that failed.
            let added = old.published_width()..new.published_width();
            let taken = added.start..added.end.min(old.columns.len());
            table.columns.splice(taken, new.columns[added].iter().map(Column::unpublished));
            tables.insert(table.id, table);
        }
        let (edits, migration) = (vec![Edit::Take(target.ids())], Migration::default());
        Declared { base, target, edits, migration, tables }
    }

    fn indexes(&mut self) {
        for index in self.target.indexes() {
            let filled_from = self.target.projected(index).map_or(index.table, |it| it.0.id);
            if self.base.index(index.id).is_none()
                && self.base.table(filled_from).is_some()
                && self.target.is_on_disk(index)
            {
                let (unique, partial) = (false, index.partial_as_stored());
                let mut hidden = Index { ready: false, unique, partial, ..Index::clone(index) };
                hidden.clauses.timing = weir_plan::Timing::NotDeferrable;
                self.edits.push(hidden.into());
                self.migration.backfill.push(index.id);
                self.migration.undo.push(Edit::Remove(ObjectId::Index(index.id)));
            }
        }
    }

    fn constraints(&mut self, constraints: Vec<Constraint>) -> Result<()> {
        let refers_to_new_key = |constraint: &Constraint| {
            matches!(constraint, Constraint::ForeignKey(_, key)
                if self.base.index(key.references).is_none())
        };
        if constraints.iter().any(refers_to_new_key) {
            let what = "adding a key and a reference to it from existing rows in one statement";
            return Err(Error::unsupported(what).with_hint("Add the key first."));
        }
        self.migration.constraints = constraints;
        Ok(())
    }

    /// Those that are derived from new tables have little to be built from, and come with the publication.
    fn stored_tables(&mut self) {
        let is_new = |table: &&Arc<Table>| self.base.table(table.id).is_none();
        for table in self.target.stored_tables().filter(is_new) {
            let mut beneath =
                self.target.beneath(table.id).into_iter().filter_map(|id| self.target.table(id));
            let is_on_disk =
                self.target.indexes_of(table.id).iter().any(|it| self.target.is_on_disk(it));
            if is_on_disk && !beneath.any(|source| source.derivation.is_none() && is_new(&source)) {
                // The computed ones are backfilled.
                let indexes = self.target.indexes_of(table.id).iter();
                let indexes = indexes.filter(|index| self.target.projected(index).is_none());
                let indexes = indexes.cloned().map(Object::Index);
                for object in [Object::Table(table.clone())].into_iter().chain(indexes) {
                    self.migration.undo.push(Edit::Remove(object.id()));
                    self.edits.push(Edit::Put(object));
                }
            }
        }
    }

    /// Whether anything that is declared may refer to a column that `table` has yet to have a place for.
    fn needs_new_places(&self, table: &Table) -> bool {
        let is_new = |column: usize| column >= table.published_width();
        let constraints = self.migration.constraints.iter().filter(|it| it.table() == table.id);
        constraints.flat_map(Constraint::columns).any(is_new)
            || self.edits.iter().any(|edit| match edit {
                Edit::Put(Object::Index(index)) => {
                    let named = index.columns.iter().chain(&index.clauses.included);
                    let named = named.chain(index.held.iter().flatten());
                    let tested = index.predicate().into_iter().flat_map(|it| it.columns());
                    index.table == table.id && named.copied().chain(tested).any(is_new)
                }
                Edit::Put(Object::Table(stored)) => {
                    self.target.beneath(stored.id).contains(&table.id)
                }
                _ => false,
            })
    }

    fn finish(mut self, publish: Vec<Edit>) -> Phases {
        for table in std::mem::take(&mut self.tables).into_values() {
            let old = self.base.table(table.id).expect("the table is old");
            // Places that nothing refers to can come with the publication. The others need no undoing,
            // since no row is packed with them.
            if **old != table && self.needs_new_places(old) {
                self.edits.push(table.into());
            }
        }
        self.migration.publish.extend(publish);
        Phases { edits: self.edits, migration: Some(self.migration) }
    }
}

/// The edits that turn one catalog into another. Places that are unpublished do not count.
pub fn difference(from: &Catalog, to: &Catalog) -> Vec<Edit> {
    edits(from, to, |old, new| match (old, new) {
        (Edit::Put(Object::Table(old)), Edit::Put(Object::Table(new))) if old != new => {
            with_places_of(old, new) == **new
        }
        _ => old == new,
    })
}

/// `table`, with those of the unpublished places of `other` that it has not taken, instead of its own.
pub(crate) fn with_places_of(table: &Table, other: &Table) -> Table {
    let (mut table, width) = (table.clone(), table.published_width());
    let places = other.columns.iter().skip(width.max(other.published_width()));
    table.columns.splice(width.., places.cloned());
    table
}

/// The same, for a catalog that statements have made of `from`. It also has what they put back as it
/// was, as by dropping an index and making it again, since no other change may come between.
pub fn written(from: &Catalog, to: &Catalog) -> Vec<Edit> {
    edits(from, to, |old, new| match (old, new) {
        (Edit::Put(old), Edit::Put(new)) => old.is_shared_with(new),
        (Edit::PutRole(old), Edit::PutRole(new)) => Arc::ptr_eq(old, new),
        _ => false,
    })
}

fn edits(from: &Catalog, to: &Catalog, is_same: impl Fn(&Edit, &Edit) -> bool) -> Vec<Edit> {
    let unless_same =
        |old: Option<Edit>, new| old.is_none_or(|old| !is_same(&old, &new)).then_some(new);
    let gone = from.objects().map(Object::id).filter(|&id| to.object(id).is_none());
    let changed = to.objects().filter_map(|object| {
        unless_same(from.object(object.id()).cloned().map(Edit::Put), Edit::Put(object.clone()))
    });
    let objects =
        gone.map(Edit::Remove).chain(changed).chain(from.namespaces().edits_to(to.namespaces()));
    let (from, to) = (from.roles(), to.roles());
    let gone = from.iter().map(|role| role.id).filter(|&id| to.get(id).is_none());
    let changed = to.iter().filter_map(|role| {
        unless_same(from.get(role.id).cloned().map(Edit::PutRole), Edit::PutRole(role.clone()))
    });
    objects.chain(gone.map(Edit::RemoveRole)).chain(changed).collect()
}
