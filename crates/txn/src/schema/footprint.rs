//! Whether two schema changes, made to the same catalog, can both take effect in either order.

use std::collections::BTreeSet;

use weir_cluster::{ClusterState, MigrationId};
use weir_expr::Expr;
use weir_plan::{
    Catalog, Definition, Edit, ForeignKey, Index, LockMode, NamespaceId, Object, ObjectId, Plan,
    Relations, Role, RoleId, Table, View,
};
use weir_sql::ddl::unused;
use weir_types::{HashMap, IndexId, TableId};

use crate::schema::draft::Draft;
use crate::schema::phases::Phases;

/// What a change does to a catalog, and what it relies on.
#[derive(Clone, Default)]
pub struct Footprint {
    /// What no other change may take as well.
    claims: BTreeSet<Claim>,
    /// The objects that it alters in a way that their users would notice.
    breaks: BTreeSet<ObjectId>,
    /// The objects that it uses.
    needs: BTreeSet<ObjectId>,
    /// The schemas and databases that it puts something in.
    enters: BTreeSet<NamespaceId>,
    /// Those that it drops or renames.
    closes: BTreeSet<NamespaceId>,
    /// The roles that own what it puts, or whose grants it changes.
    owners: BTreeSet<RoleId>,
    /// The roles that it writes whole. Their grants can be merged into a draft, but not into a declared migration.
    put_roles: BTreeSet<RoleId>,
    /// The objects whose grants it changes, and the tables whose grants it may move to a successor.
    grants_on: BTreeSet<ObjectId>,
    replaces: BTreeSet<ObjectId>,
    /// The roles that it drops.
    dropped_roles: BTreeSet<RoleId>,
    /// The names that its statements were resolved by.
    names: BTreeSet<Name>,
    /// The names to which it gives another meaning.
    renames: BTreeSet<Name>,
    /// The lists of columns of the rows that it may take whole. Unlike those of a `*`, they cannot change later either.
    whole_rows: BTreeSet<Name>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Object(ObjectId),
    Name(NamespaceId, String),
    Namespace(NamespaceId),
    NamespaceName(Option<NamespaceId>, String),
    /// The name of a table's constraint. Checks and foreign keys are not objects, and keys are.
    ConstraintName(TableId, String),
    Role(RoleId),
    RoleName(String),
    /// What a role was granted on an object.
    Grants(RoleId, ObjectId),
    /// A new index. Waiting for a twin of it is quicker than building both.
    Columns(TableId, Vec<usize>),
}

/// A name that a DDL statement was resolved by.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    Relation(ObjectId),
    /// Which column of a table has this name, or that none has.
    Column(TableId, String),
    /// The whole list of a table's columns, as for `*`.
    AllColumns(TableId),
}

impl Name {
    fn column(table: TableId, name: &str) -> Name {
        Name::Column(table, name.to_owned())
    }

    /// The names that mean something else once `old` has become `new`.
    fn changed(old: &Object, new: &Object) -> BTreeSet<Name> {
        let mut changed = BTreeSet::new();
        changed.extend(
            ((old.name(), old.belongs()) != (new.name(), new.belongs()))
                .then_some(Name::Relation(old.id())),
        );
        if let (Object::Table(old), Object::Table(new)) = (old, new) {
            for (_, column) in old.visible_columns().chain(new.visible_columns()) {
                if old.column_named(&column.name) != new.column_named(&column.name) {
                    changed.extend([Name::column(old.id, &column.name), Name::AllColumns(old.id)]);
                }
            }
        }
        changed
    }
}

impl Footprint {
    /// The locks by which an open transaction keeps other changes from meeting this one. They stop no read or write.
    pub fn locks(&self, base: &Catalog) -> Relations {
        let relation = |id: ObjectId| {
            let table = match base.object(id)? {
                Object::Index(index) if index.implicit => return None,
                Object::Index(index) => base.table(index.table)?,
                Object::Table(table) => table,
                _ => return Some(id),
            };
            table.derivation.is_none().then_some(ObjectId::Table(table.id))
        };
        let edited = self.claims.iter().filter_map(|claim| match claim {
            Claim::Object(id) => relation(*id),
            Claim::ConstraintName(table, _) => relation(ObjectId::Table(*table)),
            _ => None,
        });
        // A foreign key that it leaves as it is needs an index, but uses no name of that one's table.
        let needed = self.needs.iter().filter(|id| !matches!(id, ObjectId::Index(_)));
        let named = self.names.iter().filter_map(|name| match name {
            Name::Relation(id) => Some(id),
            _ => None,
        });
        let used =
            needed.chain(named).filter_map(|&id| Some((relation(id)?, LockMode::AccessShare)));
        edited.map(|id| (id, LockMode::ShareUpdateExclusive)).chain(used).collect()
    }

    /// A running migration that must end before the draft can be declared.
    pub fn blocker(draft: &Draft, phases: &Phases) -> Option<MigrationId> {
        let mut loads = draft.origin().state.loads();
        let load = loads.find(|&(_, table)| reshapes(phases.result(), draft.base(), table));
        load.map(|(id, _)| id).or_else(|| Footprint::rival(draft, phases.result()))
    }

    /// A running migration that cannot be ordered freely with `edits`. Loads are not considered.
    pub fn rival(draft: &Draft, edits: &[Edit]) -> Option<MigrationId> {
        let ours = Footprint::of(edits, draft.base());
        let mut running = draft.origin().state.migrations.iter();
        let meets = |edits: &[Edit]| {
            let theirs = Footprint::of(edits, draft.base());
            !ours.follows(&theirs)
                || !theirs.follows(&ours)
                || !ours.put_roles.is_disjoint(&theirs.put_roles)
        };
        running.find(|(_, running)| meets(&running.migration.publish)).map(|(id, _)| *id)
    }

    /// Whether `ours` come out the same after `theirs` as before, both being edits to `base`.
    pub fn can_follow(ours: &[Edit], theirs: &[Edit], base: &Catalog) -> bool {
        Footprint::of(ours, base).follows(&Footprint::of(theirs, base))
    }

    /// Whether it comes out the same if `other` takes effect first.
    pub fn follows(&self, other: &Footprint) -> bool {
        self.claims.is_disjoint(&other.claims)
            && self.breaks.is_disjoint(&other.needs)
            && self.needs.is_disjoint(&other.breaks)
            && self.enters.is_disjoint(&other.closes)
            && self.closes.is_disjoint(&other.enters)
            && self.owners.is_disjoint(&other.dropped_roles)
            && self.dropped_roles.is_disjoint(&other.owners)
            && self.names.is_disjoint(&other.renames)
            && self.replaces.is_disjoint(&other.grants_on)
            && self.whole_rows.is_disjoint(&other.renames)
            && self.renames.is_disjoint(&other.whole_rows)
    }

    /// The same, if it could do without `indexes`.
    pub(super) fn without_need_of(mut self, indexes: impl Iterator<Item = IndexId>) -> Footprint {
        indexes.for_each(|index| _ = self.needs.remove(&ObjectId::Index(index)));
        self
    }

    /// Whether it needs a table that has more columns in `base` than in an `older` catalog. A definition knows them all.
    pub fn needs_newer_columns(&self, base: &Catalog, older: &Catalog) -> bool {
        let width = |catalog: &Catalog, id| catalog.table(id).map(|table| table.columns.len());
        self.needs
            .iter()
            .any(|&id| matches!(id, ObjectId::Table(id) if width(base, id) > width(older, id)))
    }

    /// Whether it has all that `other` has. Needs of objects that `base` lacks do not count.
    pub fn covers(&self, other: &Footprint, base: &Catalog) -> bool {
        self.claims.is_superset(&other.claims)
            && self.breaks.is_superset(&other.breaks)
            && self.names.is_superset(&other.names)
            && self.whole_rows.is_superset(&other.whole_rows)
            && other.needs.difference(&self.needs).all(|&id| base.object(id).is_none())
    }

    /// That of `edits` to `base`.
    pub fn of(edits: &[Edit], base: &Catalog) -> Footprint {
        let mut footprint = Footprint::default();
        footprint.add(edits, base);
        footprint
    }

    /// Adds that of `edits` to `base`.
    pub fn add(&mut self, edits: &[Edit], base: &Catalog) {
        self.claim_names(edits, base);
        let is_new = |id| base.table(id).is_none_or(|old| old.is_shadow);
        let makes_table = edits.iter().any(
            |edit| matches!(edit, Edit::Put(Object::Table(it)) if it.is_visible() && is_new(it.id)),
        );
        for edit in edits {
            match edit {
                // The transaction that will name it answers for all that it needs.
                Edit::Put(Object::Table(table)) if table.is_shadow => {}
                Edit::Put(object) => self.put(object, base),
                Edit::PutNamespace(new) => {
                    let name = Claim::NamespaceName(new.database, new.name.clone());
                    self.claims.extend([Claim::Namespace(new.id), name]);
                    self.enters.extend(new.database);
                    self.owners.insert(new.owner);
                    let old = base.namespaces().get(new.id);
                    self.closes.extend(old.filter(|old| old.name != new.name).map(|old| old.id));
                }
                Edit::RemoveNamespace(id) => {
                    self.claims.insert(Claim::Namespace(*id));
                    self.closes.insert(*id);
                }
                Edit::Remove(id) if base.object(*id).is_some() => {
                    self.claims.insert(Claim::Object(*id));
                    self.breaks.insert(*id);
                    self.replaces.extend(makes_table.then_some(*id));
                    self.renames.insert(Name::Relation(*id));
                    if let Some(Object::Index(index)) = base.object(*id) {
                        self.name_columns_of(index, base);
                        // A foreign key that loses this index is left to the others.
                        let keys =
                            base.table(index.table).into_iter().flat_map(|t| &t.foreign_keys);
                        for key in keys.filter(|key| index.leads_with(&key.columns)) {
                            self.need_indexes_for(index.table, key, base);
                        }
                    }
                }
                Edit::PutRole(role) => self.role(role, base),
                Edit::RemoveRole(id) => {
                    self.claims.insert(Claim::Role(*id));
                    self.dropped_roles.insert(*id);
                }
                Edit::Remove(_) | Edit::Take(_) => {}
            }
        }
    }

    fn role(&mut self, role: &Role, base: &Catalog) {
        let (old, none) = (base.roles().get(role.id), BTreeSet::new());
        let before = old.map_or(&none, |old| &old.grants);
        self.put_roles.insert(role.id);
        self.owners.insert(role.id);
        // An edit that changes nothing does not show what it was about.
        if old.is_none_or(|old| !role.has_attributes_of(old)) || role.grants == *before {
            self.claims.extend([Claim::Role(role.id), Claim::RoleName(role.name.clone())]);
        }
        // Grants on objects that have gone are cleared away by whoever comes next.
        let revoked = before.difference(&role.grants).filter(|it| base.object(it.0).is_some());
        for &(object, _) in role.grants.difference(before).chain(revoked) {
            self.claims.insert(Claim::Grants(role.id, object));
            self.grants_on.insert(object);
            self.names.insert(Name::Relation(object));
        }
    }

    fn claim_names(&mut self, edits: &[Edit], base: &Catalog) {
        let put = || {
            edits.iter().filter_map(|edit| if let Edit::Put(it) = edit { Some(it) } else { None })
        };
        let by_id = HashMap::from_iter(put().map(|object| (object.id(), object)));
        for object in put() {
            let holder = if let Object::Index(it) = object {
                ObjectId::Table(it.table)
            } else {
                object.id()
            };
            let Some(holder) = by_id.get(&holder).copied().or(base.object(holder)) else {
                continue;
            };
            let schema = holder.belongs().unwrap_or_default().schema;
            // A shadow has the name of the table that it will replace, but nobody can find it by that.
            if !matches!(object, Object::Table(table) if table.is_shadow) {
                self.claims.insert(Claim::Name(schema, object.name().to_owned()));
            }
            // A materialization is in no schema that a user could drop it with.
            let is_stored = matches!(holder, Object::Table(table) if table.derivation.is_some());
            self.enters.extend((!is_stored).then_some(schema));
        }
    }

    fn put(&mut self, object: &Object, base: &Catalog) {
        self.needs.extend(object.mentions());
        self.owners.extend(object.belongs().map(|it| it.owner));
        match base.object(object.id()) {
            Some(old) => {
                self.claims.insert(Claim::Object(object.id()));
                self.breaks.extend((!extends(object, old)).then(|| object.id()));
                self.renames.append(&mut Name::changed(old, object));
                if let Object::Index(old) = old {
                    self.name_columns_of(old, base);
                }
            }
            None if let Object::Index(index) = object => {
                self.claims.insert(Claim::Columns(index.table, index.columns.clone()));
            }
            None => {}
        }
        match object {
            Object::Table(table) => self.table(table, base),
            Object::View(view) => self.view(view, base),
            Object::Index(index) => {
                self.needs.insert(ObjectId::Table(index.table));
                self.name_columns_of(index, base);
                if index.written_condition().is_some_and(|it| it.definition.may_take_whole_rows()) {
                    self.whole_rows.insert(Name::AllColumns(index.table));
                }
                self.claims.extend(
                    index
                        .constraint
                        .then(|| Claim::ConstraintName(index.table, index.name.clone())),
                );
            }
            Object::Routine(routine) => {
                routine.definition().into_iter().for_each(|it| self.name_all_in(it))
            }
            Object::Sequence(_) | Object::Enum(_) | Object::Domain(_) => {}
        }
    }

    /// Notes the indexes by which the rows that refer by `key` can be found. Any may be the one that remains.
    fn need_indexes_for(&mut self, table: TableId, key: &ForeignKey, base: &Catalog) {
        let fitting = base.indexes_of(table).iter().filter(|index| index.leads_with(&key.columns));
        self.needs.extend(fitting.map(|index| ObjectId::Index(index.id)));
    }

    /// Notes the names of the table and the columns of `index`, unless Weir made that for itself.
    fn name_columns_of(&mut self, index: &Index, base: &Catalog) {
        let Some(table) = base.table(index.table).filter(|_| !index.implicit) else { return };
        let columns = table.visible_columns().filter(|(number, _)| index.names(*number));
        self.names.extend(columns.map(|(_, column)| Name::column(table.id, &column.name)));
        self.names.insert(Name::Relation(ObjectId::Table(table.id)));
    }

    /// Notes the names that a definition may have been resolved by. Any word of it may be a column's.
    fn name_all_in(&mut self, Definition { sql, vocabulary, inlined, .. }: &Definition) {
        for names in inlined.iter().flat_map(|body| &body.vocabulary) {
            self.names.insert(Name::Relation(names.of));
            if let ObjectId::Table(table) = names.of {
                self.names.insert(Name::AllColumns(table));
            }
        }
        let has_star = sql.replace("(*)", "").contains('*') || sql.contains("NATURAL");
        for names in vocabulary {
            self.names.insert(Name::Relation(names.of));
            let ObjectId::Table(table) = names.of else { continue };
            let words = sql.split(|c: char| !c.is_alphanumeric() && c != '_');
            // A quoted name may be more than one word.
            let known = names.columns.iter().flatten().map(String::as_str);
            let columns = words.chain(known.filter(|name| sql.contains(name)));
            self.names.extend(columns.map(|name| Name::column(table, name)));
            self.names.extend(has_star.then_some(Name::AllColumns(table)));
        }
    }

    fn table(&mut self, table: &Table, base: &Catalog) {
        self.needs.extend(table.derivation.iter().flat_map(|d| d.sources()).map(ObjectId::Table));
        let checks = table.checks.iter().map(|check| &check.name);
        let names = checks.chain(table.foreign_keys.iter().map(|key| &key.name));
        self.claims.extend(names.map(|name| Claim::ConstraintName(table.id, name.clone())));
        let old_keys = base.table(table.id).into_iter().flat_map(|old| &old.foreign_keys);
        let old_keys = HashMap::from_iter(old_keys.map(|key| (&key.name, key)));
        for key in &table.foreign_keys {
            let is_new = old_keys.get(&key.name) != Some(&key);
            if let Some(referent) = base.index(key.references).filter(|_| is_new) {
                self.name_columns_of(referent, base);
            }
            // For a key that exists already, a change that removes one of its indexes needs the others.
            let own = base.index_for_key(table.id, key).filter(|_| is_new).map(|index| index.id);
            self.needs.extend(own.into_iter().chain([key.references]).map(ObjectId::Index));
        }
        for (number, column) in table.columns.iter().enumerate() {
            let old = base.table(table.id).and_then(|old| old.columns.get(number));
            if old.is_none_or(|old| old.default_definition != column.default_definition) {
                column.default_definition.iter().for_each(|default| self.name_all_in(default));
            }
        }
        for default in table.columns.iter().filter_map(|column| column.default.as_ref()) {
            default.visit(&mut |expr| {
                if let Expr::NextValue(sequence) = expr {
                    self.needs.insert(ObjectId::Sequence(*sequence));
                }
            });
        }
    }

    fn view(&mut self, view: &View, base: &Catalog) {
        self.needs.extend(&view.uses);
        if base.view(view.id).is_none_or(|old| old.definition != view.definition) {
            self.name_all_in(&view.definition);
            for used in view.uses.iter().filter(|_| view.definition.may_take_whole_rows()) {
                if let ObjectId::Table(table) = used {
                    self.whole_rows.insert(Name::AllColumns(*table));
                }
            }
        }
        // Every view beneath it too, or two changes could each close one half of a circle of views.
        let (mut beneath, mut unvisited) = (BTreeSet::new(), view.uses.clone());
        while let Some(id) = unvisited.pop() {
            if let Some(Object::View(used)) = base.object(id)
                && beneath.insert(id)
            {
                unvisited.extend(&used.uses);
            }
        }
        self.needs.extend(beneath);
        self.needs.extend(view.query.plan.operators().filter_map(|plan| match plan {
            Plan::Table { id, .. } => Some(ObjectId::Table(*id)),
            Plan::View { id, .. } => Some(ObjectId::View(*id)),
            _ => None,
        }));
        for reader in &view.readers {
            self.claims
                .extend(reader.name.clone().map(|name| Claim::Name(view.belongs.schema, name)));
            self.needs.extend(reader.indexes.iter().copied().map(ObjectId::Index));
        }
    }
}

/// Whether `edits` alter `table` or its indexes, which must stay as they are while it is loaded.
pub fn reshapes(edits: &[Edit], base: &Catalog, table: TableId) -> bool {
    let is_its = |object: &Object| match object {
        Object::Table(other) => other.id == table || other.projects(table),
        Object::Index(index) => {
            index.table == table || base.table(index.table).is_some_and(|it| it.projects(table))
        }
        Object::View(_)
        | Object::Sequence(_)
        | Object::Enum(_)
        | Object::Routine(_)
        | Object::Domain(_) => false,
    };
    edits.iter().any(|edit| match edit {
        Edit::Put(object) => is_its(object),
        Edit::Remove(id) => base.object(*id).is_some_and(is_its),
        _ => false,
    })
}

/// Whether all that was bound against `old` is as good against `new`.
fn extends(new: &Object, old: &Object) -> bool {
    match (new, old) {
        (Object::Table(new), Object::Table(old)) => {
            let mut pairs = old.columns[..old.published_width()].iter().zip(&new.columns);
            new.primary == old.primary
                && pairs.all(|(old, new)| {
                    (&old.ty, old.is_ascii, old.domain, old.dropped)
                        == (&new.ty, new.is_ascii, new.domain, new.dropped)
                })
        }
        (Object::View(new), Object::View(old)) => {
            (&new.query, &new.definition) == (&old.query, &old.definition)
                && old.readers.iter().all(|old| new.readers.iter().any(|new| new.id == old.id))
        }
        (Object::Enum(new), Object::Enum(old)) => new == old,
        (Object::Domain(new), Object::Domain(old)) => new == old,
        (Object::Routine(new), Object::Routine(old)) => new == old,
        (Object::Index(new), Object::Index(old)) => new.is_exclusive() == old.is_exclusive(),
        _ => true,
    }
}

/// The edits that remove the materializations, shadows and implicit indexes which neither `catalog` nor a running
/// migration needs.
pub fn sweep(catalog: &Catalog, state: &ClusterState) -> Vec<Edit> {
    let running = state
        .migrations
        .values()
        .map(|running| Footprint::of(&running.migration.publish, &state.catalog));
    let running = Vec::from_iter(running);
    let shadows =
        BTreeSet::from_iter(state.migrations.values().flat_map(|it| it.migration.fills.clone()));
    let is_on_shadow = |index| {
        !shadows.is_empty()
            && catalog
                .index(index)
                .is_some_and(|it| !catalog.beneath(it.table).is_disjoint(&shadows))
    };
    let spare = BTreeSet::from_iter(state.spare_indexes());
    let is_wanted = |index| {
        let id = ObjectId::Index(index);
        is_on_shadow(index)
            || catalog.index(index).is_some_and(|it| spare.contains(&it.storage()))
            || running.iter().any(|Footprint { claims, needs, .. }| {
                needs.contains(&id) || claims.contains(&Claim::Object(id))
            })
    };
    let unused = unused(catalog, is_wanted);
    let is_loading = |edit: &Edit| {
        state.loads().any(|(_, table)| reshapes(std::slice::from_ref(edit), catalog, table))
    };
    unused.into_iter().map(Edit::Remove).filter(|edit| !is_loading(edit)).collect()
}
