//! `DROP`. Nothing is left referring to what is gone: a dependent either stops the statement, which
//! names it, or goes too under `CASCADE`.

use std::sync::Arc;

use itertools::Itertools;
use pg_query::protobuf::{DropBehavior, DropStmt, ObjectType};
use weir_plan::{Index, Object, ObjectId, View};
use weir_types::{Error, HashSet, ReaderId, Result, SequenceId, SqlState, TableId, ViewId, fuel};

use super::dependents::{index_names, views_above};
use super::editor::{Editor, describe, kind_of, wrong_kind};
use super::sequence::sequences_of_default;
use crate::ast::{self, cast};
use crate::viewpoint::{Named, qualified_name};

/// Something that cannot outlive what is being dropped.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Dependent {
    View(ViewId),
    ForeignKey(TableId, String),
    Default(TableId, usize),
}

impl Editor {
    pub(super) fn drop(&mut self, drop: &DropStmt) -> Result<()> {
        let kind = kind_named(drop.remove_type())?;
        let mut doomed: Vec<Object> = Vec::new();
        for parts in &drop.objects {
            fuel::check_stop()?;
            let written = qualified_name(&ast::names(&cast!(parts, List).items)?)?;
            let (name, viewpoint) = (&written.relname, self.viewpoint());
            let error = match viewpoint.find(&written) {
                Ok(Some(Named::Object(object))) if kind_of(object) == kind => {
                    // The owner of a schema may drop what others have made in it.
                    let schema =
                        self.catalog.namespaces().get(self.catalog.belonging(object).schema);
                    if schema.is_none_or(|schema| self.check_namespace_owner(schema).is_err()) {
                        self.check_owner(object)?;
                    }
                    doomed.extend((!doomed.contains(object)).then(|| object.clone()));
                    continue;
                }
                Ok(Some(Named::Reader(view, reader))) if kind == "index" => {
                    self.drop_reader(view.clone(), reader.id)?;
                    continue;
                }
                Ok(Some(Named::System(table))) => return Err(table.is_read_only()),
                Ok(Some(_)) => return Err(wrong_kind(name, kind)),
                Ok(None) => {
                    let code = match kind {
                        "index" => SqlState::UNDEFINED_OBJECT,
                        _ => SqlState::UNDEFINED_TABLE,
                    };
                    Error::new(code, format!("{kind} \"{name}\" does not exist"))
                }
                Err(error) => error,
            };
            self.skip(drop.missing_ok, error)?;
        }
        self.drop_objects(&doomed, drop.behavior())
    }

    pub(super) fn drop_objects(&mut self, doomed: &[Object], behavior: DropBehavior) -> Result<()> {
        let ids = HashSet::from_iter(doomed.iter().map(Object::id));
        let goes_anyway = |dependent: &Dependent| {
            let holder = match *dependent {
                Dependent::View(view) => ObjectId::View(view),
                Dependent::ForeignKey(table, _) | Dependent::Default(table, _) => {
                    ObjectId::Table(table)
                }
            };
            ids.contains(&holder)
        };
        for object in doomed {
            let mut dependents = self.dependents(object)?;
            dependents.retain(|dependent| !goes_anyway(dependent));
            self.cascade(&describe(object), dependents, behavior)?;
        }
        for object in doomed {
            fuel::check_stop()?;
            match object {
                Object::Index(index) => self.disown(index),
                _ => self.remove(object.id()),
            }
            if let Object::Table(table) = object {
                self.remove_parts(table.id, None)?;
            }
        }
        Ok(())
    }

    /// Removes the indexes and sequences of a table, or those that involve one of its columns.
    pub(super) fn remove_parts(&mut self, table: TableId, column: Option<usize>) -> Result<()> {
        self.remove_stored_above(table, column)?;
        for part in self.parts(table, column) {
            fuel::check_stop()?;
            self.remove(part.id());
        }
        Ok(())
    }

    /// Removes the [materializations above](Self::stored_above) a table, or one of its columns.
    pub(super) fn remove_stored_above(
        &mut self,
        table: TableId,
        column: Option<usize>,
    ) -> Result<()> {
        let stored = self.stored_above(table, column);
        let parts = Vec::from_iter(stored.iter().flat_map(|&id| self.parts(id, None)));
        for id in parts.iter().map(Object::id).chain(stored.into_iter().map(ObjectId::Table)) {
            fuel::check_stop()?;
            self.remove(id);
        }
        Ok(())
    }

    /// The materializations that are derived from a table, or from one of its columns.
    pub(super) fn stored_above(&self, table: TableId, column: Option<usize>) -> Vec<TableId> {
        let mut above = Vec::new();
        // A materialization is younger than its sources.
        for stored in self.catalog.stored_tables() {
            let derivation = stored.derivation.as_deref().expect("it is stored");
            let reads = |source: &TableId| {
                above.contains(source)
                    || *source == table
                        && column.is_none_or(|c| derivation.columns_of(table).contains(&c))
            };
            if derivation.sources().iter().any(reads) {
                above.push(stored.id);
            }
        }
        above
    }

    fn parts(&self, table: TableId, column: Option<usize>) -> Vec<Object> {
        let involved = |number: &usize| column.is_none_or(|column| column == *number);
        let indexes = self.catalog.indexes_of(table).iter();
        let indexes = indexes
            .filter(|index| column.is_none_or(|column| index_names(index, column, &self.catalog)));
        let sequences = self.catalog.sequences().filter(|sequence| {
            sequence.owner.is_some_and(|(owner, number)| owner == table && involved(&number))
        });
        indexes
            .cloned()
            .map(Object::Index)
            .chain(sequences.cloned().map(Object::Sequence))
            .collect()
    }

    /// What refers to the indexes and sequences that [`Editor::remove_parts`] would remove.
    pub(super) fn dependents_of_parts(
        &self,
        id: TableId,
        column: Option<usize>,
    ) -> Result<Vec<Dependent>> {
        let mut dependents = Vec::new();
        for part in self.parts(id, column) {
            fuel::check_stop()?;
            dependents.extend(match part {
                Object::Index(index) => self.foreign_keys_to(&index),
                Object::Sequence(sequence) => {
                    let views = views_above(&self.catalog, ObjectId::Sequence(sequence.id))?;
                    let views = views.iter().map(|view| Dependent::View(view.id));
                    views.chain(self.defaults_from(sequence.id)).collect()
                }
                _ => Vec::new(),
            });
        }
        Ok(dependents)
    }

    fn dependents(&self, object: &Object) -> Result<Vec<Dependent>> {
        let views = views_above(&self.catalog, object.id())?;
        let mut dependents: Vec<_> = views.iter().map(|view| Dependent::View(view.id)).collect();
        dependents.extend(match object {
            Object::Table(table) => self.dependents_of_parts(table.id, None)?,
            Object::Index(index)
                if index.implicit || self.table(index.table).primary == index.id =>
            {
                let user = if index.implicit { "a view or a foreign key" } else { "its table" };
                let message =
                    format!("cannot drop index {} because {user} requires it", index.name);
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message));
            }
            Object::Index(index) if index.constraint => {
                let (name, table) = (&index.name, &self.table(index.table).name);
                let message = format!(
                    "cannot drop index {name} because constraint {name} on table {table} requires it"
                );
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_hint("Use ALTER TABLE ... DROP CONSTRAINT instead."));
            }
            Object::Index(index) => self.foreign_keys_to(index),
            Object::Sequence(sequence) => {
                let defaults = self.defaults_from(sequence.id);
                let is_identity = |dependent: &&Dependent| {
                    matches!(**dependent, Dependent::Default(table, column)
                        if self.table(table).columns[column].identity.is_some())
                };
                if let Some(&Dependent::Default(table, column)) = defaults.iter().find(is_identity)
                {
                    let table = self.table(table);
                    let message = format!(
                        "cannot drop sequence {} because column {} of table {} requires it",
                        sequence.name, table.columns[column].name, table.name
                    );
                    return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message));
                }
                defaults
            }
            Object::View(_) | Object::Enum(_) | Object::Routine(_) | Object::Domain(_) => Vec::new(),
        });
        Ok(dependents)
    }

    pub(super) fn foreign_keys_to(&self, index: &Index) -> Vec<Dependent> {
        let keys = self.catalog.foreign_keys().filter(|(_, key)| key.references == index.id);
        keys.map(|(table, key)| Dependent::ForeignKey(table.id, key.name.clone())).collect()
    }

    fn defaults_from(&self, sequence: SequenceId) -> Vec<Dependent> {
        let mut dependents = Vec::new();
        for table in self.catalog.tables() {
            for (number, column) in table.visible_columns() {
                if sequences_of_default(column).contains(&ObjectId::Sequence(sequence)) {
                    dependents.push(Dependent::Default(table.id, number));
                }
            }
        }
        dependents
    }

    /// Drops the `dependents` of `what`, or refuses to.
    pub(super) fn cascade(
        &mut self,
        what: &str,
        dependents: Vec<Dependent>,
        behavior: DropBehavior,
    ) -> Result<()> {
        let dependents = Vec::from_iter(dependents.into_iter().unique());
        let names: Vec<String> = dependents.iter().map(|d| self.describe_dependent(d)).collect();
        self.announce_cascade(what, &names, behavior)?;
        for dependent in dependents {
            fuel::check_stop()?;
            match dependent {
                Dependent::View(view) => self.remove(ObjectId::View(view)),
                Dependent::ForeignKey(table, name) => {
                    self.edit_table(table, |table| table.foreign_keys.retain(|k| k.name != name));
                }
                Dependent::Default(table, column) => self.edit_table(table, |table| {
                    table.columns[column].set_default(None);
                    table.columns[column].identity = None;
                }),
            }
        }
        Ok(())
    }

    fn describe_dependent(&self, dependent: &Dependent) -> String {
        match dependent {
            Dependent::View(view) => {
                describe(self.catalog.object(ObjectId::View(*view)).expect("a dependent exists"))
            }
            Dependent::ForeignKey(table, name) => {
                format!("constraint {name} on table {}", self.table(*table).name)
            }
            Dependent::Default(table, column) => {
                let table = self.table(*table);
                let column = &table.columns[*column].name;
                format!("default value for column {column} of table {}", table.name)
            }
        }
    }

    /// Drops an index on a view.
    fn drop_reader(&mut self, mut view: View, id: ReaderId) -> Result<()> {
        self.check_owner(&Object::View(Arc::new(view.clone())))?;
        view.readers.retain(|reader| reader.id != id);
        self.put_view(view)
    }
}

/// What PostgreSQL's messages call the kind of relation that a statement names.
pub(super) fn kind_named(kind: ObjectType) -> Result<&'static str> {
    match kind {
        ObjectType::ObjectTable => Ok("table"),
        ObjectType::ObjectIndex => Ok("index"),
        ObjectType::ObjectView => Ok("view"),
        ObjectType::ObjectMatview => Ok("materialized view"),
        ObjectType::ObjectSequence => Ok("sequence"),
        other => {
            let words = other.as_str_name().trim_start_matches("OBJECT_").replace('_', " ");
            Err(Error::unsupported(format!("ALTER {words}")))
        }
    }
}
