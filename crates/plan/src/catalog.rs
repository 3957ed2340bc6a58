//! The catalog: every database, schema, table, index, view, sequence and role, at one version.
//!
//! Its objects change only by [`Catalog::apply`], which is deterministic, so all nodes that apply the
//! same edits hold equal catalogs. Ids come from one counter and are never reused.

mod consulted;
mod derived;
mod doubt;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_types::{
    DomainId, Enum, EnumId, IndexId, ReaderId, RoutineId, SequenceId, TableId, ViewId,
};

pub use self::consulted::Consulted;
use self::consulted::{Noted, Subject};
use crate::{
    Belonging, Domain, ForeignKey, Index, Namespace, NamespaceId, Namespaces, Object, ObjectId,
    Reader, Role, RoleId, Roles, Routine, Sequence, SharedMap, Table, View,
};

/// PostgreSQL's first oid for users' objects, so that ids can serve as oids.
pub(crate) const FIRST_ID: u32 = 16384;

/// One change to a catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Adds an object, or replaces the one with its id.
    Put(Object),
    /// Removes an object, and nothing that depends on it.
    Remove(ObjectId),
    /// Takes every id that this source has handed out, for objects that are to be put later.
    Take(Ids),
    /// Adds a role, or replaces the one with its id.
    PutRole(Arc<Role>),
    /// Removes a role.
    RemoveRole(RoleId),
    /// Adds a database or a schema, or replaces the one with its id.
    PutNamespace(Arc<Namespace>),
    /// Removes one, and nothing that is in it.
    RemoveNamespace(NamespaceId),
}

macro_rules! put_edit_from {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Edit {
            fn from(object: $kind) -> Edit {
                Edit::Put(Object::$kind(Arc::new(object)))
            }
        }
    )*};
}
put_edit_from!(Table, Index, View, Sequence, Enum, Routine, Domain);

/// Hands out ids that a catalog has never used. Applying an edit that uses one is what takes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ids {
    next: u32,
}

impl Ids {
    /// A fresh id, to be wrapped in the type of what it will identify.
    pub fn allocate(&mut self) -> u32 {
        self.next += 1;
        self.next - 1
    }

    /// How many ids were handed out between `earlier` and this.
    pub fn since(&self, earlier: &Ids) -> u32 {
        self.next - earlier.next
    }

    /// The source as it will be after handing out `count` ids.
    pub fn skip(&self, count: u32) -> Ids {
        Ids { next: self.next + count }
    }
}

/// Every object, at one version. Versions share all that the edits between them left alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    version: Noted<u64>,
    greatest_id: Noted<u32>,
    objects: Noted<SharedMap<ObjectId, Object>>,
    directory: Noted<Directory>,
    roles: Roles,
    namespaces: Namespaces,
    /// Only release 0.3 reads this.
    #[serde(default, with = "weir_format::Since::<3>")]
    has_format_3: bool,
    #[serde(skip)]
    doubt: doubt::Doubt,
}

/// Other ways to find objects, derived from the objects alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Directory {
    names: SharedMap<(NamespaceId, Arc<str>), ObjectId>,
    indexes: SharedMap<TableId, Arc<[Arc<Index>]>>,
    readers: SharedMap<ReaderId, ViewId>,
    /// The materializations that read each table, oldest first.
    derived: SharedMap<TableId, Arc<[TableId]>>,
    /// Those that have a window of time.
    windows: Vec<TableId>,
}

impl Directory {
    /// Becomes the directory of `objects`.
    fn update(&mut self, objects: &SharedMap<ObjectId, Object>) {
        let (mut names, mut readers) = (BTreeMap::new(), BTreeMap::new());
        let mut indexes: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut derived: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.windows.clear();
        for object in objects.values() {
            if object.is_visible() {
                names
                    .insert((belonging(object, objects).schema, object.name().into()), object.id());
            }
            match object {
                Object::Index(index) => indexes.entry(index.table).or_default().push(index.clone()),
                Object::View(view) => readers.extend(view.readers.iter().map(|r| (r.id, view.id))),
                Object::Table(table) => {
                    let sources = table.derivation.iter().flat_map(|d| d.sources());
                    for source in BTreeSet::from_iter(sources) {
                        derived.entry(source).or_default().push(table.id);
                    }
                    let window = table.derivation.as_ref().and_then(|d| d.window());
                    self.windows.extend(window.map(|_| table.id));
                }
                Object::Sequence(_) | Object::Enum(_) | Object::Routine(_) | Object::Domain(_) => {}
            }
        }
        self.names.assign(names);
        self.indexes.assign(indexes);
        self.readers.assign(readers);
        self.derived.assign(derived);
    }
}

fn belonging(object: &Object, objects: &SharedMap<ObjectId, Object>) -> Belonging {
    let holder = match object {
        Object::Index(index) => objects.get(&ObjectId::Table(index.table)),
        _ => Some(object),
    };
    // In the middle of a `DROP`, an index may have outlived its table.
    holder.and_then(Object::belongs).unwrap_or_default()
}

impl Catalog {
    /// How many times [`Catalog::apply`] has been called on the way here.
    pub fn version(&self) -> u64 {
        *self.version
    }

    /// Tells the nodes of release 0.3 that the cluster has left format 2. Its objects and its version stay as they are.
    pub fn raise_format(&mut self) {
        self.has_format_3 = true;
    }

    /// Applies `edits` in order, as one new version.
    pub fn apply(&mut self, edits: &[Edit]) {
        let (objects, greatest_id) = (&mut *self.objects, &mut *self.greatest_id);
        for edit in edits {
            match edit {
                Edit::Put(object) => {
                    *greatest_id = object.greatest_id().max(*greatest_id);
                    objects.insert(object.id(), object.clone());
                }
                Edit::Remove(id) => drop(objects.remove(id)),
                Edit::Take(ids) => *greatest_id = (ids.next - 1).max(*greatest_id),
                Edit::PutRole(role) => {
                    *greatest_id = role.id.0.max(*greatest_id);
                    self.roles.0.insert(role.id, role.clone());
                }
                Edit::RemoveRole(id) => drop(self.roles.0.remove(id)),
                Edit::PutNamespace(namespace) => {
                    *greatest_id = namespace.id.0.max(*greatest_id);
                    self.namespaces.0.insert(namespace.id, namespace.clone());
                }
                Edit::RemoveNamespace(id) => drop(self.namespaces.0.remove(id)),
            }
        }
        self.directory.update(objects);
        *self.version += 1;
    }

    /// The domain with this id.
    pub fn domain(&self, id: DomainId) -> Option<&Arc<Domain>> {
        if let Object::Domain(domain) = self.object(ObjectId::Domain(id))? {
            Some(domain)
        } else {
            None
        }
    }

    /// Every domain.
    pub fn domains(&self) -> impl Iterator<Item = &Arc<Domain>> {
        self.all_like(ObjectId::Domain(DomainId(0)))
            .filter_map(|it| if let Object::Domain(domain) = it { Some(domain) } else { None })
    }

    /// The column whose default `column` takes: itself, or else the base of its domain.
    pub fn default_source<'a>(&'a self, column: &'a crate::Column) -> &'a crate::Column {
        let domain =
            column.domain.filter(|_| column.default.is_none() && column.generated.is_none());
        domain.and_then(|id| self.domain(id)).map_or(column, |domain| &domain.base)
    }

    /// Every table that SQL knows of, oldest first.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.all_tables().filter(|table| table.is_visible())
    }

    /// Every materialization, oldest first.
    pub fn stored_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.all_tables().filter(|table| table.derivation.is_some())
    }

    /// Its roles, with their grants.
    pub fn roles(&self) -> &Roles {
        &self.roles
    }

    /// Its databases and schemas.
    pub fn namespaces(&self) -> &Namespaces {
        &self.namespaces
    }

    /// The schema and the owner of one of its objects.
    pub fn belonging(&self, object: &Object) -> Belonging {
        belonging(object, &self.objects)
    }

    /// A source of ids for edits to this version.
    pub fn ids(&self) -> Ids {
        Ids { next: FIRST_ID.max(*self.greatest_id + 1) }
    }

    /// The object with this id, ready or not.
    pub fn object(&self, id: ObjectId) -> Option<&Object> {
        self.objects.about(|| Subject::Object(id)).get(&id)
    }

    /// The [oid](Object::oid) of the object with this id.
    pub fn oid_of(&self, id: ObjectId) -> u32 {
        self.object(id).map_or(id.oid(), Object::oid)
    }

    /// The objects of the same kind as `first`, from that one on.
    fn all_like(&self, first: ObjectId) -> impl Iterator<Item = &Object> {
        let later = self.objects.about(|| Subject::AllLike(first)).range(first..);
        let kind = std::mem::discriminant(&first);
        later.map_while(move |(id, object)| (std::mem::discriminant(id) == kind).then_some(object))
    }

    /// The object that SQL knows by this name. What is not ready has none.
    pub fn named(&self, schema: NamespaceId, name: &str) -> Option<&Object> {
        let name = (schema, Arc::from(name));
        self.object(*self.directory.about(|| Subject::Name(name.clone())).names.get(&name)?)
    }

    /// The indexes of a table, ready or not, oldest first. Its primary key is among them.
    pub fn indexes_of(&self, table: TableId) -> &[Arc<Index>] {
        let directory = self.directory.about(|| Subject::IndexesOf(table));
        directory.indexes.get(&table).map_or(&[], Arc::as_ref)
    }

    /// The primary key of a table of this catalog.
    pub fn primary_key(&self, table: &Table) -> &Arc<Index> {
        self.index(table.primary).expect("a table has a primary key")
    }

    /// The indexes, present or gone, that `index` [replaces](Index::replaces). A copy that has been made of it does not.
    pub fn replaced_by(&self, index: &Index) -> impl Iterator<Item = IndexId> {
        let is_twin = |old: &Arc<Index>| {
            (old.table, &old.columns, &old.reordered)
                == (index.table, &index.columns, &index.reordered)
                && old.held.is_some()
        };
        index.replaces.iter().copied().filter(move |&id| self.index(id).is_none_or(is_twin))
    }

    /// Whether a read of `index` gives the values of `column`.
    pub fn holds(&self, index: &Index, column: usize) -> bool {
        let is_in_primary_key = || {
            self.table(index.table).is_some_and(|it| self.primary_key(it).columns.contains(&column))
        };
        index.held.as_ref().is_none_or(|held| {
            held.contains(&column) || index.columns.contains(&column) || is_in_primary_key()
        })
    }

    /// The oldest ready index of `table` that starts with exactly `columns`, in that order.
    pub fn index_leading_with(&self, table: TableId, columns: &[usize]) -> Option<&Arc<Index>> {
        self.indexes_of(table)
            .iter()
            .find(|index| index.ready && index.key_columns().starts_with(columns))
    }

    /// The one index of `table` that is kept for finding the rows which refer by `key`. A user's own is
    /// preferred, so that Weir's can go.
    pub fn index_for_key(&self, table: TableId, key: &ForeignKey) -> Option<&Arc<Index>> {
        let fitting = self.indexes_of(table).iter().filter(|index| index.leads_with(&key.columns));
        fitting.min_by_key(|index| (!index.ready, index.implicit))
    }

    /// Every foreign key, with the table that has it.
    pub fn foreign_keys(&self) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        self.tables().flat_map(|table| table.foreign_keys.iter().map(move |key| (table, key)))
    }

    /// The [`ordinal`](ForeignKey::ordinal) of a foreign key that is made now.
    pub fn next_key_ordinal(&self) -> u64 {
        self.foreign_keys().map(|(_, key)| key.ordinal + 1).max().unwrap_or(0)
    }

    /// Every object, ready or not.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }

    /// How many objects there are.
    pub fn object_count(&self) -> usize {
        self.objects.len()
    }

    /// The routines of `schema` that have this name.
    pub fn routines_named(
        &self,
        schema: NamespaceId,
        name: &str,
    ) -> impl Iterator<Item = &Arc<Routine>> {
        self.routines().filter(move |it| it.belongs.schema == schema && it.name == name)
    }

    /// The reader with this id, and the view that it reads.
    pub fn reader(&self, id: ReaderId) -> Option<(&Arc<View>, &Reader)> {
        let view = self.view(*self.directory.readers.get(&id)?)?;
        Some((view, view.readers.iter().find(|reader| reader.id == id)?))
    }
}

macro_rules! accessors {
    ($kind:ident, $id:ident, $by_id:ident, $all:ident $(, $by_name:ident)?) => {
        impl Catalog {
            #[doc = concat!("The [`", stringify!($kind), "`] with this id.")]
            pub fn $by_id(&self, id: $id) -> Option<&Arc<$kind>> {
                match self.object(ObjectId::$kind(id))? {
                    Object::$kind(found) => Some(found),
                    _ => None,
                }
            }

            $(#[doc = concat!("The [`", stringify!($kind), "`] that SQL knows by this name.")]
            pub fn $by_name(&self, schema: NamespaceId, name: &str) -> Option<&Arc<$kind>> {
                match self.named(schema, name)? {
                    Object::$kind(found) => Some(found),
                    _ => None,
                }
            })?

            #[doc = concat!("Every [`", stringify!($kind), "`], oldest first.")]
            pub fn $all(&self) -> impl Iterator<Item = &Arc<$kind>> {
                self.all_like(ObjectId::$kind($id(0))).filter_map(|object| match object {
                    Object::$kind(found) => Some(found),
                    _ => None,
                })
            }
        }
    };
}
accessors!(Table, TableId, table, all_tables, table_named);
accessors!(Index, IndexId, index, indexes, index_named);
accessors!(View, ViewId, view, views, view_named);
accessors!(Sequence, SequenceId, sequence, sequences, sequence_named);
accessors!(Enum, EnumId, enum_type, enums, enum_named);
accessors!(Routine, RoutineId, routine, routines);
