//! Making, renaming and dropping databases, schemas and extensions.

use std::sync::Arc;

use pg_query::protobuf::{
    CreateExtensionStmt, CreateSchemaStmt, CreatedbStmt, DropBehavior, DropStmt, DropdbStmt,
    ObjectType, RenameStmt,
};
use weir_plan::{Edit, Namespace, NamespaceId, Object, Privilege, Role};
use weir_types::{Error, Notice, Result, SqlState, fuel};

use super::editor::{Editor, describe};
use crate::ast::{self, bail, cast, refuse};
use crate::extension::{EXTENSIONS, PLPGSQL};
use crate::system::{PG_CATALOG, SYSTEM_SCHEMAS};
use crate::viewpoint::no_such_schema;

/// The names of the empty databases that PostgreSQL copies.
const TEMPLATES: [&str; 2] = ["template0", "template1"];

impl Editor {
    pub(super) fn put_namespace(&mut self, namespace: Namespace) {
        self.put(Edit::PutNamespace(Arc::new(namespace)));
    }

    /// The database or the schema with this name.
    pub(super) fn namespace(&self, kind: ObjectType, name: &str) -> Result<Namespace> {
        let database = (kind == ObjectType::ObjectSchema).then_some(self.path.database);
        match (self.catalog.namespaces().named(database, name), database) {
            (Some(found), _) if found.is_temporary() => {
                Err(Error::unsupported("changing a temporary schema"))
            }
            (Some(found), _) => Ok(Namespace::clone(found)),
            (None, None) => bail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"),
            (None, Some(_)) if is_system(name) => {
                Err(Error::unsupported(format!("changing the schema {name}")))
            }
            (None, Some(_)) => Err(no_such_schema(name)),
        }
    }

    /// The same, which must be the role's.
    pub(super) fn own_namespace(&self, kind: ObjectType, name: &str) -> Result<Namespace> {
        let namespace = self.namespace(kind, name)?;
        self.check_namespace_owner(&namespace).map(|()| namespace)
    }

    pub(super) fn check_namespace_owner(&self, namespace: &Namespace) -> Result<()> {
        if !self.viewpoint().acts_for(self.catalog.namespaces().owner_of(namespace)) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be owner of {} {}",
                namespace.kind(),
                namespace.name
            );
        }
        Ok(())
    }

    /// Fails unless the role may make a schema by this name in `database`, or with none a database.
    fn check_new_namespace(&self, database: Option<NamespaceId>, name: &str) -> Result<()> {
        let (viewpoint, is_taken) =
            (self.viewpoint(), self.catalog.namespaces().named(database, name).is_some());
        if let Some(database) = database {
            viewpoint.require(Privilege::Create, database)?;
            if name.starts_with("pg_") {
                let message = format!("unacceptable schema name \"{name}\"");
                return Err(Error::new(SqlState::RESERVED_NAME, message)
                    .with_detail("The prefix \"pg_\" is reserved for system schemas."));
            } else if is_taken || is_system(name) {
                bail!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists");
            }
        } else if !viewpoint.role().is_some_and(|role| role.superuser || role.creates_databases) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to create database");
        } else if is_taken || TEMPLATES.contains(&name) {
            bail!(DUPLICATE_DATABASE, "database \"{name}\" already exists");
        }
        Ok(())
    }

    pub(super) fn create_schema(&mut self, create: &CreateSchemaStmt) -> Result<()> {
        refuse(!create.schema_elts.is_empty(), "CREATE SCHEMA with statements in it")?;
        let owner = match &create.authrole {
            Some(role) => self.new_owner(&self.role(role)?)?,
            None => self.path.role,
        };
        let name = match &*create.schemaname {
            "" => self.viewpoint().role_name(owner).to_owned(),
            name => name.to_owned(),
        };
        if let Err(error) = self.check_new_namespace(Some(self.path.database), &name) {
            return self
                .skip(create.if_not_exists && error.code == SqlState::DUPLICATE_SCHEMA, error);
        }
        let id = NamespaceId(self.fresh_id());
        self.put_namespace(Namespace::schema(id, self.path.database, &name, owner));
        Ok(())
    }

    pub(super) fn create_database(&mut self, create: &CreatedbStmt) -> Result<()> {
        let mut owner = self.path.role;
        for option in &create.options {
            let option = cast!(option, DefElem);
            // It has no value if it says `DEFAULT`.
            let Some(value) = option.arg.as_deref().and_then(ast::constant_text) else { continue };
            let name = option.defname.as_str();
            match (name, &*value.to_ascii_lowercase().replace('-', "")) {
                ("owner", _) => owner = self.new_owner(&self.role_named(&value)?)?,
                ("template", template) if TEMPLATES.contains(&template) => {}
                // These say what is true of every database.
                ("encoding", "utf8" | "unicode" | "6")
                | ("lc_collate", "c" | "posix" | "c.utf8")
                | ("locale" | "lc_ctype", "c.utf8")
                | ("locale_provider", "libc")
                | ("strategy", "wal_log" | "file_copy")
                | ("tablespace", "pg_default")
                | ("allow_connections", "true" | "on")
                | ("is_template", "false" | "off") => {}
                ("connection_limit", _) if value == "-1" => {}
                _ => {
                    let name = name.to_uppercase();
                    return Err(Error::unsupported(format!("a database with {name} {value}"))
                        .with_hint(
                            "A database starts empty, is in UTF8, and orders text by code point.",
                        ));
                }
            }
        }
        self.check_new_namespace(None, &create.dbname)?;
        let ids = [(); 2].map(|()| NamespaceId(self.fresh_id()));
        Namespace::database(ids, &create.dbname, owner)
            .into_iter()
            .for_each(|made| self.put_namespace(made));
        Ok(())
    }

    pub(super) fn rename_namespace(&mut self, rename: &RenameStmt) -> Result<()> {
        let old = self.own_namespace(rename.rename_type(), &rename.subname)?;
        self.check_new_namespace(old.database, &rename.newname)?;
        if old.id == self.path.database {
            bail!(FEATURE_NOT_SUPPORTED, "current database cannot be renamed");
        }
        refuse(old.id == NamespaceId::WEIR, "renaming the database weir")?;
        self.put_namespace(Namespace { name: rename.newname.clone(), ..old });
        Ok(())
    }

    /// Sessions that are connected to it are not waited for. They find nothing in it from then on.
    pub(super) fn drop_database(&mut self, drop: &DropdbStmt) -> Result<()> {
        let id = match self.own_namespace(ObjectType::ObjectDatabase, &drop.dbname) {
            Ok(database) => database.id,
            Err(missing) => return self.skip(drop.missing_ok, missing),
        };
        if id == self.path.database {
            bail!(OBJECT_IN_USE, "cannot drop the currently open database");
        }
        refuse(id == NamespaceId::WEIR, "dropping the database weir")?;
        let schemas = Vec::from_iter(self.catalog.namespaces().within(Some(id)).map(|it| it.id));
        self.remove_schemas(&schemas)?;
        self.notices.clear();
        let roles =
            self.catalog.roles().iter().filter(|role| role.settings.contains_key(&Some(id)));
        for mut role in Vec::from_iter(roles.map(|role| Role::clone(role))) {
            role.settings.remove(&Some(id));
            self.put(Edit::PutRole(Arc::new(role)));
        }
        self.put(Edit::RemoveNamespace(id));
        Ok(())
    }

    pub(super) fn drop_schemas(&mut self, drop: &DropStmt) -> Result<()> {
        let mut doomed = Vec::new();
        for name in ast::names(&drop.objects)? {
            fuel::check_stop()?;
            let found = self
                .abandoned_schema(name)
                .map_or_else(|| self.own_namespace(ObjectType::ObjectSchema, name), Ok);
            let schema = match found {
                Ok(schema) => schema,
                Err(missing) => {
                    self.skip(drop.missing_ok, missing)?;
                    continue;
                }
            };
            let mut contents = Vec::from_iter(self.relations_in(&[schema.id]).iter().map(describe));
            contents.extend(schema.extensions.iter().map(|name| format!("extension {name}")));
            self.announce_cascade(&format!("schema {name}"), &contents, drop.behavior())?;
            doomed.push(schema.id);
        }
        self.remove_schemas(&doomed)
    }

    /// The relations that users have made in `schemas`, without their indexes.
    pub(super) fn relations_in(&self, schemas: &[NamespaceId]) -> Vec<Object> {
        let all = self.catalog.objects().filter(|object| match object {
            Object::Table(table) if table.derivation.is_some() => false,
            _ => object.belongs().is_some_and(|it| schemas.contains(&it.schema)),
        });
        all.cloned().collect()
    }

    pub(super) fn remove_schemas(&mut self, schemas: &[NamespaceId]) -> Result<()> {
        let mut doomed = self.relations_in(schemas);
        // A column's sequence goes with its table.
        doomed.retain(|object| !matches!(object, Object::Sequence(it) if it.owner.is_some()));
        let used = Vec::from_iter(doomed.extract_if(.., |it| !it.id().is_relation()));
        self.drop_objects(&doomed, DropBehavior::DropCascade)?;
        for object in &used {
            self.drop_used(object, DropBehavior::DropCascade)?;
        }
        self.catalog.apply(&Vec::from_iter(schemas.iter().copied().map(Edit::RemoveNamespace)));
        Ok(())
    }

    /// Says that the things with these `names` go with `what`, or refuses to drop it.
    pub(super) fn announce_cascade(
        &mut self,
        what: &str,
        names: &[String],
        behavior: DropBehavior,
    ) -> Result<()> {
        if behavior != DropBehavior::DropCascade && !names.is_empty() {
            let lines =
                Vec::from_iter(names.iter().map(|name| format!("{name} depends on {what}")));
            let message = format!("cannot drop {what} because other objects depend on it");
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(lines.join("\n"))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        self.notices
            .extend(names.iter().map(|name| Notice::new(format!("drop cascades to {name}"))));
        Ok(())
    }

    /// The schema that an extension was created in.
    fn schema_with(&self, extension: &str) -> Result<Namespace> {
        match self.viewpoint().schema_of_extension(extension) {
            Some(schema) => Ok(schema.clone()),
            None => bail!(UNDEFINED_OBJECT, "extension \"{extension}\" does not exist"),
        }
    }

    pub(super) fn create_extension(&mut self, create: &CreateExtensionStmt) -> Result<()> {
        let name = &create.extname;
        let Some(extension) = EXTENSIONS.iter().find(|known| known.name == name) else {
            return Err(Error::unsupported(format!("the extension {name}"))
                .with_hint("pg_available_extensions lists those that Weir has."));
        };
        if name == PLPGSQL || self.schema_with(name).is_ok() {
            let message = format!("extension \"{name}\" already exists");
            return self
                .skip(create.if_not_exists, Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        let viewpoint = self.viewpoint();
        viewpoint.require(Privilege::Create, self.path.database)?;
        let mut schema = viewpoint.listed().first().map(|&id| viewpoint.name_of(id).to_owned());
        for option in &create.options {
            let option = cast!(option, DefElem);
            match (option.defname.as_str(), ast::option_text(option)?) {
                ("schema", name) => schema = Some(name),
                ("new_version", version) if version != extension.version => {
                    return Err(Error::unsupported(format!("version {version} of {name}")));
                }
                _ => {}
            }
        }
        let Some(schema) = schema else {
            bail!(INVALID_SCHEMA_NAME, "no schema has been selected to create in")
        };
        refuse(schema == viewpoint.name_of(PG_CATALOG), "an extension in pg_catalog")?;
        let mut schema = self.namespace(ObjectType::ObjectSchema, &schema)?;
        schema.extensions.insert(name.clone());
        self.put_namespace(schema);
        Ok(())
    }

    pub(super) fn drop_extensions(&mut self, drop: &DropStmt) -> Result<()> {
        for name in ast::names(&drop.objects)? {
            refuse(name == PLPGSQL, "dropping the extension plpgsql")?;
            match self.schema_with(name) {
                Ok(mut schema) => {
                    self.check_namespace_owner(&schema)?;
                    self.check_type_is_unused(name, drop.behavior())?;
                    schema.extensions.remove(name);
                    self.put_namespace(schema);
                }
                Err(missing) => self.skip(drop.missing_ok, missing)?,
            }
        }
        Ok(())
    }

    /// Fails if a column, a domain or a function's argument has the type of an `extension` that is being dropped.
    fn check_type_is_unused(&self, extension: &str, behavior: DropBehavior) -> Result<()> {
        let (at, is_its) =
            (self.viewpoint(), |ty: &weir_types::Type| ty.extension() == Some(extension));
        let uses_it = |object: &&Object| match object {
            Object::Table(it) => {
                it.is_visible() && it.visible_columns().any(|(_, column)| is_its(&column.ty))
            }
            Object::View(it) => it.query.columns.iter().any(|column| is_its(&column.ty)),
            Object::Domain(it) => is_its(&it.base.ty),
            Object::Routine(it) => it.input_types().any(is_its),
            _ => false,
        };
        let mut own = self.catalog.objects().filter(|it| at.has(self.catalog.belonging(it).schema));
        let Some(user) = own.find(uses_it) else { return Ok(()) };
        refuse(
            behavior == DropBehavior::DropCascade,
            "DROP EXTENSION ... CASCADE of a type that is in use",
        )?;
        let message =
            format!("cannot drop extension {extension} because other objects depend on it");
        Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_detail(format!("{} depends on type {extension}", super::describe(user))))
    }

    /// A dump gives each extension the comment that it has already.
    pub(super) fn comment_on_extension(&self, name: &str, comment: &str) -> Result<()> {
        if name != PLPGSQL {
            self.schema_with(name)?;
        }
        let is_same = EXTENSIONS.iter().any(|it| (it.name, it.comment) == (name, comment));
        refuse(!is_same, "changing the comment of an extension")
    }
}

fn is_system(schema: &str) -> bool {
    SYSTEM_SCHEMAS.iter().any(|(_, name)| *name == schema)
}
