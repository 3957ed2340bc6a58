//! What all the things in a catalog have in common. Each is plain data, and replaced whole when it changes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_types::{DomainId, Enum, EnumId, IndexId, RoutineId, SequenceId, TableId, ViewId};

use crate::{Belonging, Domain, Index, NamespaceId, RoleId, Routine, Sequence, Table, View};

/// Anything with a name. All kinds but routines share the names of a schema, as in PostgreSQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Object {
    /// A table.
    Table(Arc<Table>),
    /// An index.
    Index(Arc<Index>),
    /// A view.
    View(Arc<View>),
    /// A sequence.
    Sequence(Arc<Sequence>),
    /// An enum type.
    Enum(Arc<Enum>),
    /// A function that is written in SQL.
    Routine(Arc<Routine>),
    /// A domain.
    Domain(Arc<Domain>),
}

/// The identity of an [`Object`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectId {
    /// A table's.
    Table(TableId),
    /// An index's.
    Index(IndexId),
    /// A view's.
    View(ViewId),
    /// A sequence's.
    Sequence(SequenceId),
    /// An enum's.
    Enum(EnumId),
    /// A routine's.
    Routine(RoutineId),
    /// A domain's.
    Domain(DomainId),
}

impl ObjectId {
    /// Whether it is of something that `pg_class` would list.
    pub fn is_relation(self) -> bool {
        !matches!(self, ObjectId::Enum(_) | ObjectId::Routine(_) | ObjectId::Domain(_))
    }

    /// The id as a number. That is its object's [oid](Object::oid), unless that is a table or an index which has been rebuilt.
    pub fn oid(self) -> u32 {
        match self {
            ObjectId::Table(TableId(id))
            | ObjectId::Index(IndexId(id))
            | ObjectId::View(ViewId(id))
            | ObjectId::Enum(EnumId(id))
            | ObjectId::Routine(RoutineId(id))
            | ObjectId::Domain(DomainId(id))
            | ObjectId::Sequence(SequenceId(id)) => id,
        }
    }
}

impl Object {
    /// Its identity.
    pub fn id(&self) -> ObjectId {
        match self {
            Object::Table(table) => ObjectId::Table(table.id),
            Object::Index(index) => ObjectId::Index(index.id),
            Object::View(view) => ObjectId::View(view.id),
            Object::Enum(of) => ObjectId::Enum(of.id),
            Object::Routine(routine) => ObjectId::Routine(routine.id),
            Object::Domain(domain) => ObjectId::Domain(domain.id),
            Object::Sequence(sequence) => ObjectId::Sequence(sequence.id),
        }
    }

    /// Its number in PostgreSQL's catalogs.
    pub fn oid(&self) -> u32 {
        match self {
            Object::Table(table) => table.oid(),
            Object::Index(index) => index.oid(),
            _ => self.id().oid(),
        }
    }

    /// Its name.
    pub fn name(&self) -> &str {
        match self {
            Object::Table(table) => &table.name,
            Object::Index(index) => &index.name,
            Object::View(view) => &view.name,
            Object::Enum(of) => &of.name,
            Object::Routine(routine) => &routine.name,
            Object::Domain(domain) => &domain.name,
            Object::Sequence(sequence) => &sequence.name,
        }
    }

    /// Its schema and its owner, unless it is an index, which [has its table's](Catalog::belonging).
    pub fn belongs(&self) -> Option<Belonging> {
        match self {
            Object::Table(table) => Some(table.belongs),
            Object::Index(_) => None,
            Object::View(view) => Some(view.belongs),
            Object::Routine(routine) => Some(routine.belongs),
            Object::Domain(domain) => Some(domain.belongs),
            Object::Enum(of) => {
                Some(Belonging { schema: NamespaceId(of.schema), owner: RoleId(of.owner) })
            }
            Object::Sequence(sequence) => Some(sequence.belongs),
        }
    }

    /// The same, under another name.
    #[must_use]
    pub fn renamed(mut self, name: String) -> Object {
        match &mut self {
            Object::Table(table) => Arc::make_mut(table).name = name,
            Object::Index(index) => Arc::make_mut(index).name = name,
            Object::View(view) => Arc::make_mut(view).name = name,
            Object::Sequence(sequence) => Arc::make_mut(sequence).name = name,
            Object::Enum(of) => Arc::make_mut(of).name = name,
            Object::Routine(routine) => Arc::make_mut(routine).name = name,
            Object::Domain(domain) => Arc::make_mut(domain).name = name,
        }
        self
    }

    /// The same, with another schema or owner. An index follows its table by itself.
    #[must_use]
    pub fn reassigned(mut self, belongs: Belonging) -> Object {
        match &mut self {
            Object::Table(table) => Arc::make_mut(table).belongs = belongs,
            Object::Index(_) => {}
            Object::View(view) => Arc::make_mut(view).belongs = belongs,
            Object::Sequence(sequence) => Arc::make_mut(sequence).belongs = belongs,
            Object::Routine(routine) => Arc::make_mut(routine).belongs = belongs,
            Object::Domain(domain) => Arc::make_mut(domain).belongs = belongs,
            Object::Enum(of) => {
                let of = Arc::make_mut(of);
                (of.schema, of.owner) = (belongs.schema.0, belongs.owner.0);
            }
        }
        self
    }

    /// Whether the two are clones of one value, which is more than being equal.
    pub fn is_shared_with(&self, other: &Object) -> bool {
        match (self, other) {
            (Object::Table(a), Object::Table(b)) => Arc::ptr_eq(a, b),
            (Object::Index(a), Object::Index(b)) => Arc::ptr_eq(a, b),
            (Object::View(a), Object::View(b)) => Arc::ptr_eq(a, b),
            (Object::Enum(a), Object::Enum(b)) => Arc::ptr_eq(a, b),
            (Object::Routine(a), Object::Routine(b)) => Arc::ptr_eq(a, b),
            (Object::Domain(a), Object::Domain(b)) => Arc::ptr_eq(a, b),
            (Object::Sequence(a), Object::Sequence(b)) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }

    /// Whether SQL knows it by its name alone.
    pub(crate) fn is_visible(&self) -> bool {
        match self {
            Object::Table(table) => table.is_visible(),
            Object::Index(index) => index.ready,
            Object::Routine(_) => false,
            Object::View(_) | Object::Sequence(_) | Object::Enum(_) | Object::Domain(_) => true,
        }
    }

    pub(crate) fn greatest_id(&self) -> u32 {
        if let Object::Sequence(sequence) = self
            && let Some(restart) = sequence.restart
        {
            return restart.id.max(sequence.id.0);
        }
        let readers = if let Object::View(view) = self { &view.readers[..] } else { &[] };
        readers.iter().map(|reader| reader.id.0).fold(self.id().oid(), u32::max)
    }
}
