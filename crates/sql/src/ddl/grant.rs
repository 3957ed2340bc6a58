//! `GRANT` and `REVOKE` of privileges. Only an owner grants, and an owner keeps all of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::sync::Arc;

use pg_query::Node;
use pg_query::protobuf::{
    AlterDefaultPrivilegesStmt, GrantStmt, GrantTargetType, ObjectType, RoleSpecType,
};
use weir_plan::{
    Belonging, Catalog, DefaultGrant, Edit, Namespace, Object, ObjectId, Privilege, Role, RoleId,
};
use weir_types::{Error, Result, fuel};

use super::editor::{Editor, wrong_kind};
use super::sequence::sequences_of_default;
use crate::ast::{self, bail, cast, refuse};
use crate::bind::routine::routine_of;

impl Editor {
    pub(super) fn grant(&mut self, grant: &GrantStmt) -> Result<()> {
        refuse(grant.grant_option, "GRANT OPTION")?;
        refuse(grant.grantor.is_some(), "GRANTED BY")?;
        for grantee in &grant.grantees {
            fuel::check_stop()?;
            let role = self.grantee(grantee);
            match grant.objtype() {
                ObjectType::ObjectTable | ObjectType::ObjectSequence => {
                    let objects = self.granted_objects(grant)?;
                    self.grant_on_relations(grant, &objects, role?)
                }
                ObjectType::ObjectSchema => {
                    self.grant_on_namespaces(grant, Privilege::ON_SCHEMAS, &role?)
                }
                ObjectType::ObjectDatabase => {
                    self.grant_on_namespaces(grant, Privilege::ON_DATABASES, &role?)
                }
                // Every role may call every function.
                ObjectType::ObjectFunction | ObjectType::ObjectRoutine if grant.is_grant => {
                    role.and_then(|_| self.check_granted_routines(grant))
                }
                ObjectType::ObjectFunction | ObjectType::ObjectRoutine => {
                    Err(Error::unsupported("REVOKE on a function"))
                }
                _ => Err(Error::unsupported(
                    "a privilege on other than a relation, a schema or a database",
                )),
            }?;
        }
        Ok(())
    }

    fn check_granted_routines(&self, grant: &GrantStmt) -> Result<()> {
        grant.objects.iter().try_for_each(|object| match ast::constant_text(object) {
            Some(schema) => self.namespace(ObjectType::ObjectSchema, &schema).map(drop),
            None => routine_of(cast!(object, ObjectWithArgs), &self.viewpoint()).map(drop),
        })
    }

    fn grantee(&self, grantee: &Node) -> Result<Role> {
        match cast!(grantee, RoleSpec) {
            all if all.roletype() == RoleSpecType::RolespecPublic => Ok(self.everyone()),
            one => self.role(one),
        }
    }

    pub(super) fn alter_default_privileges(
        &mut self,
        alter: &AlterDefaultPrivilegesStmt,
    ) -> Result<()> {
        let grant = alter.action.as_ref().ok_or_else(ast::malformed)?;
        refuse(grant.grant_option, "GRANT OPTION")?;
        let (on_sequences, privileges) = match grant.objtype() {
            ObjectType::ObjectTable => {
                (false, privileges(grant, Privilege::ON_RELATIONS, "relation")?)
            }
            ObjectType::ObjectSequence => {
                (true, privileges(grant, Privilege::ON_SEQUENCES, "sequence")?)
            }
            _ => {
                return Err(Error::unsupported(
                    "a default privilege on other than tables or sequences",
                ));
            }
        };
        let (mut makers, mut places) = (BTreeSet::new(), BTreeSet::new());
        for option in &alter.options {
            let option = cast!(option, DefElem);
            for item in &cast!(ast::required(&option.arg)?, List).items {
                match ast::constant_text(item) {
                    Some(name) => {
                        places.insert(self.namespace(ObjectType::ObjectSchema, &name)?.id)
                    }
                    None => makers.insert(self.new_owner(&self.role(cast!(item, RoleSpec))?)?),
                };
            }
        }
        makers.extend(makers.is_empty().then_some(self.path.role));
        places.extend(places.is_empty().then_some(self.path.database));
        for id in places {
            let mut place =
                Namespace::clone(self.catalog.namespaces().get(id).expect("it was found"));
            for (&maker, grantee) in makers.iter().flat_map(|it| repeat(it).zip(&grant.grantees)) {
                fuel::check_stop()?;
                let grantee = self.grantee(grantee)?.id;
                for &privilege in &privileges {
                    let default = DefaultGrant { maker, on_sequences, grantee, privilege };
                    change(&mut place.default_grants, default, grant.is_grant);
                }
            }
            self.put_namespace(place);
        }
        Ok(())
    }

    /// Grants what the default privileges say on the relations that were not there `before`. A table's successor has its grants.
    pub(super) fn grant_by_default(&mut self, before: &Catalog) {
        let (namespaces, mut roles) = (self.catalog.namespaces(), BTreeMap::new());
        let schemas = Vec::from_iter(self.viewpoint().schemas().map(|schema| schema.id));
        let defaults_of = |schema| {
            let places =
                [schema, self.path.database].into_iter().filter_map(|id| namespaces.get(id));
            places.flat_map(|place| &place.default_grants)
        };
        let schemas =
            Vec::from_iter(schemas.into_iter().filter(|&id| defaults_of(id).next().is_some()));
        let is_new = |id| {
            before.object(id).is_none()
                && !self.successors.iter().any(|it| ObjectId::Table(it.1) == id)
        };
        for new in self.relations_in(&schemas).iter().filter(|it| is_new(it.id())) {
            let Belonging { schema, owner } = self.catalog.belonging(new);
            let defaults = defaults_of(schema).filter(|it| it.maker == owner);
            for default in defaults.filter(|it| is_of_kind(new, it.on_sequences)) {
                let Some(role) = self.catalog.roles().get(default.grantee) else { continue };
                let role = roles.entry(role.id).or_insert_with(|| role.clone());
                Arc::make_mut(role).grants.insert((new.id(), default.privilege));
            }
        }
        roles.into_values().for_each(|role| self.put(Edit::PutRole(role)));
    }

    fn grant_on_namespaces(
        &mut self,
        grant: &GrantStmt,
        known: &[Privilege],
        role: &Role,
    ) -> Result<()> {
        for name in ast::names(&grant.objects)? {
            fuel::check_stop()?;
            let mut namespace = self.own_namespace(grant.objtype(), name)?;
            namespace.grants.retain(|(role, _)| self.catalog.roles().get(*role).is_some());
            for privilege in privileges(grant, known, namespace.kind())? {
                change(&mut namespace.grants, (role.id, privilege), grant.is_grant);
            }
            self.put_namespace(namespace);
        }
        Ok(())
    }

    fn grant_on_relations(
        &mut self,
        grant: &GrantStmt,
        objects: &[Object],
        mut role: Role,
    ) -> Result<()> {
        role.grants.retain(|(object, _)| self.catalog.object(*object).is_some());
        for object in objects {
            fuel::check_stop()?;
            self.check_owner(object)?;
            let privileges = match object {
                Object::Sequence(_) => privileges(grant, Privilege::ON_SEQUENCES, "sequence")?,
                _ => privileges(grant, Privilege::ON_RELATIONS, "table")?,
            };
            for privilege in privileges {
                change(&mut role.grants, (object.id(), privilege), grant.is_grant);
            }
        }
        self.put(Edit::PutRole(Arc::new(role)));
        Ok(())
    }

    /// Takes away every privilege that a role was granted on an object, where `is_meant` says so of the two.
    pub(super) fn revoke_all(&mut self, is_meant: impl Fn(RoleId, ObjectId) -> bool) {
        let edits = Vec::from_iter(self.catalog.roles().iter().filter_map(|old| {
            old.grants.iter().find(|(object, _)| is_meant(old.id, *object))?;
            let mut role = Role::clone(old);
            role.grants.retain(|(object, _)| !is_meant(old.id, *object));
            Some(Edit::PutRole(Arc::new(role)))
        }));
        self.catalog.apply(&edits);
    }

    /// A default draws from its sequence with no privilege, so whoever has made one since `before` must have that.
    pub(super) fn check_new_defaults(&self, before: &Catalog) -> Result<()> {
        let mut drawn = BTreeSet::new();
        for table in self.catalog.tables() {
            let old = before.table(table.id).map_or(&[][..], |old| &old.columns);
            for (number, column) in table.columns.iter().enumerate() {
                let known = old.get(number).map(sequences_of_default).unwrap_or_default();
                drawn.extend(
                    sequences_of_default(column).into_iter().filter(|it| !known.contains(it)),
                );
            }
        }
        drawn.into_iter().try_for_each(|sequence| self.require(Privilege::Usage, sequence))
    }

    fn granted_objects(&self, grant: &GrantStmt) -> Result<Vec<Object>> {
        let of_sequences = grant.objtype() == ObjectType::ObjectSequence;
        let fits = |object: &Object| is_of_kind(object, of_sequences);
        if grant.targtype() == GrantTargetType::AclTargetAllInSchema {
            let id = |name| Ok(self.namespace(ObjectType::ObjectSchema, name)?.id);
            let schemas: Result<Vec<_>> = ast::names(&grant.objects)?.into_iter().map(id).collect();
            return Ok(self.relations_in(&schemas?).into_iter().filter(fits).collect());
        }
        let named = |relation: &Node| match self.relation(Some(cast!(relation, RangeVar)))? {
            object if fits(&object) || matches!(object, Object::Sequence(_)) => Ok(object),
            other => Err(wrong_kind(
                other.name(),
                if of_sequences { "sequence" } else { "table or view" },
            )),
        };
        grant.objects.iter().map(named).collect()
    }
}

/// Whether `object` is a sequence, if `sequences` are meant, or else a table or a view.
fn is_of_kind(object: &Object, sequences: bool) -> bool {
    match object {
        Object::Table(_) | Object::View(_) => !sequences,
        _ => sequences && matches!(object, Object::Sequence(_)),
    }
}

fn change<T: Ord>(grants: &mut BTreeSet<T>, grant: T, is_granted: bool) {
    match is_granted {
        true => grants.insert(grant),
        false => grants.remove(&grant),
    };
}

/// Those that `grant` lists, of the privileges that are `known` for its `kind` of object.
fn privileges(grant: &GrantStmt, known: &[Privilege], kind: &str) -> Result<Vec<Privilege>> {
    if grant.privileges.is_empty() {
        return Ok(known.to_vec());
    }
    let named = |node: &Node| {
        let given = cast!(node, AccessPriv);
        refuse(!given.cols.is_empty(), "a privilege on columns")?;
        match (Privilege::named(&given.priv_name, known), given.priv_name.to_uppercase()) {
            (Some(privilege), _) => Ok(privilege),
            (None, name) => {
                bail!(INVALID_GRANT_OPERATION, "invalid privilege type {name} for {kind}")
            }
        }
    };
    grant.privileges.iter().map(named).collect()
}
