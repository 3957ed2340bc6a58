//! `OWNER TO` and `SET SCHEMA`. A table takes its indexes and its columns' sequences with it.

use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterObjectSchemaStmt, AlterOwnerStmt, AlterTableStmt, ObjectType, RangeVar, RoleSpec,
};
use weir_plan::{Belonging, Edit, Index, Namespace, Object, ObjectId, Privilege, Role, RoleId};
use weir_types::{Result, fuel};

use super::drop::kind_named;
use super::editor::{Editor, kind_of, wrong_kind};
use crate::ast::{self, bail};

/// The role that `alter` gives a relation to, if it does nothing else.
pub(super) fn only_new_owner(alter: &AlterTableStmt) -> Option<&RoleSpec> {
    match &alter.cmds[..] {
        [pg_query::Node { node: Some(NodeEnum::AlterTableCmd(command)) }] => {
            command.newowner.as_ref()
        }
        _ => None,
    }
}

impl Editor {
    /// A role may give things only to the roles that it could become.
    pub(super) fn new_owner(&self, role: &Role) -> Result<RoleId> {
        if !self.viewpoint().acts_for(role.id) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", role.name);
        }
        Ok(role.id)
    }

    /// `ALTER SCHEMA` or `ALTER DATABASE ... OWNER TO`.
    pub(super) fn alter_owner(&mut self, alter: &AlterOwnerStmt) -> Result<()> {
        let name = ast::constant_text(ast::required(&alter.object)?).ok_or_else(ast::malformed)?;
        let old = self.own_namespace(alter.object_type(), &name)?;
        let owner = match alter.newowner.as_ref().ok_or_else(ast::malformed)? {
            role if role.rolename == "pg_database_owner" && old.database.is_some() => {
                RoleId::DATABASE_OWNER
            }
            role => self.new_owner(&self.role(role)?)?,
        };
        if owner == old.owner {
            return Ok(());
        }
        let viewpoint = self.viewpoint();
        match old.database {
            Some(database) => _ = viewpoint.require(Privilege::Create, database)?,
            None if viewpoint.role().is_some_and(|it| it.superuser || it.creates_databases) => {}
            None => bail!(INSUFFICIENT_PRIVILEGE, "permission denied to change owner of database"),
        }
        let grants = old.grants.iter().copied().filter(|(role, _)| *role != old.owner).collect();
        self.put_namespace(Namespace { owner, grants, ..old });
        Ok(())
    }

    /// The relation that an `ALTER` of this `kind` changes, unless it is missing and that is `fine`.
    fn altered(
        &mut self,
        kind: ObjectType,
        name: Option<&RangeVar>,
        fine: bool,
    ) -> Result<Option<Object>> {
        match (kind_named(kind)?, self.subject(name)) {
            (kind, Ok(object)) if kind == "table" || kind == kind_of(&object) => Ok(Some(object)),
            (kind, Ok(other)) => Err(wrong_kind(other.name(), kind)),
            (_, Err(missing)) => self.skip(fine, missing).map(|()| None),
        }
    }

    pub(super) fn alter_relation_owner(
        &mut self,
        alter: &AlterTableStmt,
        role: &RoleSpec,
    ) -> Result<()> {
        let object = self.altered(alter.objtype(), alter.relation.as_ref(), alter.missing_ok)?;
        object.map_or(Ok(()), |object| self.give(object, Some(role)))
    }

    pub(super) fn give(&mut self, object: Object, role: Option<&RoleSpec>) -> Result<()> {
        let (role, old) =
            (self.role(role.ok_or_else(ast::malformed)?)?, self.catalog.belonging(&object));
        if role.id == old.owner {
            return Ok(());
        }
        let (owner, mut theirs) = (self.new_owner(&role)?, self.viewpoint());
        if !theirs.is_superuser() {
            theirs.path.role = owner;
            theirs.require(Privilege::Create, old.schema)?;
        }
        if is_part_of_a_table(&object) {
            let (kind, name) = (kind_of(&object), object.name());
            bail!(FEATURE_NOT_SUPPORTED, "cannot change owner of {kind} \"{name}\"");
        }
        // As in PostgreSQL, what was granted to the old owner goes with the ownership.
        let given = Vec::from_iter(self.with_sequences(object.clone()).iter().map(Object::id));
        self.revoke_all(|role, object| role == old.owner && given.contains(&object));
        self.reassign(object, Belonging { owner, ..old });
        Ok(())
    }

    pub(super) fn set_schema(&mut self, alter: &AlterObjectSchemaStmt) -> Result<()> {
        let object =
            self.altered(alter.object_type(), alter.relation.as_ref(), alter.missing_ok)?;
        object.map_or(Ok(()), |object| self.move_to(object, &alter.newschema))
    }

    pub(super) fn move_to(&mut self, object: Object, destination: &str) -> Result<()> {
        match &object {
            Object::Index(index) => {
                bail!(WRONG_OBJECT_TYPE, "cannot change schema of index \"{}\"", index.name)
            }
            _ if is_part_of_a_table(&object) => {
                bail!(FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema")
            }
            _ => {}
        }
        let schema = self.namespace(ObjectType::ObjectSchema, destination)?.id;
        let old = self.catalog.belonging(&object);
        ast::refuse(self.viewpoint().is_temporary(old.schema), "moving out of a temporary schema")?;
        if self.viewpoint().require(Privilege::Create, schema)? == old.schema {
            return Ok(());
        }
        let (indexes, readers) = match &object {
            Object::Table(table) => (self.catalog.indexes_of(table.id).to_vec(), &[][..]),
            Object::View(view) => (Vec::new(), &view.readers[..]),
            _ => Default::default(),
        };
        let moved = self.with_sequences(object.clone());
        let mut names = (moved.iter().map(Object::name))
            .chain(indexes.iter().filter(|index| !index.implicit).map(|index| &*index.name))
            .chain(readers.iter().filter_map(|reader| reader.name.as_deref()));
        if let Some(name) = names.find(|name| self.is_taken(schema, name)) {
            bail!(
                DUPLICATE_TABLE,
                "relation \"{name}\" already exists in schema \"{destination}\""
            );
        }
        let clashes =
            Vec::from_iter(indexes.iter().map(|index| self.is_taken(schema, &index.name)));
        self.reassign(object, Belonging { schema, ..old });
        // Each is put again, so that a change which is made meanwhile cannot take its name.
        for (index, clashes) in indexes.iter().zip(clashes) {
            fuel::check_stop()?;
            let name = if clashes { self.implicit_name(index) } else { index.name.clone() };
            self.put(Index { name, ..Index::clone(index) });
        }
        Ok(())
    }

    fn with_sequences(&self, object: Object) -> Vec<Object> {
        let id = object.id();
        let owned = self
            .catalog
            .sequences()
            .filter(|it| it.owner.is_some_and(|(table, _)| ObjectId::Table(table) == id));
        std::iter::once(object).chain(owned.cloned().map(Object::Sequence)).collect()
    }

    fn reassign(&mut self, object: Object, belongs: Belonging) {
        let edits =
            self.with_sequences(object).into_iter().map(|it| Edit::Put(it.reassigned(belongs)));
        self.catalog.apply(&Vec::from_iter(edits));
    }
}

fn is_part_of_a_table(object: &Object) -> bool {
    object.belongs().is_none() || matches!(object, Object::Sequence(it) if it.owner.is_some())
}
