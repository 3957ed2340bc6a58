//! A catalog as one session sees it: which relation a name means, and which name to print for a relation.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use pg_query::protobuf::RangeVar;
use weir_expr::quote_ident;
use weir_plan::{
    Catalog, Domain, Namespace, NamespaceId, Object, Privilege, Reader, Role, RoleId, Routine,
    SearchPath, View, split_identifiers,
};
use weir_types::{Enum, Error, Result, SqlState, Type};

use crate::Needs;
use crate::ast::bail;
use crate::system::{PG_CATALOG, SYSTEM_SCHEMAS, SystemTable};

/// The setting by which a superuser's session stands in the database `weir`, and names the relations
/// of all others. Any server takes such a name, so a backup need not ask which release it talks to.
pub const ALL_DATABASES: &str = "weir_backup.all_databases";
/// The setting that has such a session read one share of a backup: the cluster's id, a position and some shards, with spaces between.
pub const BACKUP_SHARE: &str = "weir_backup.share";

/// The name by which each session knows the schema of its own temporary relations.
pub(crate) const PG_TEMP: &str = "pg_temp";

/// A catalog and a search path.
#[derive(Clone)]
pub(crate) struct Viewpoint<'a> {
    pub catalog: &'a Catalog,
    pub path: SearchPath,
    /// The schemas on the path that exist, and that the role may use.
    listed: Vec<NamespaceId>,
    /// The privileges by which names have been found. A transaction keeps its catalog, so they are checked again by the latest.
    pub needs: Rc<RefCell<Needs>>,
    /// Whether it has looked for a relation along the path.
    pub has_searched: Rc<std::cell::Cell<bool>>,
    /// Whether it reads a text whose author has been found to have the use of every schema that the text names.
    pub is_authorized: bool,
    /// While the rows of a system table are made: the one relation whose parts are asked for, if there is one.
    pub only_relation: Option<i64>,
}

/// What the name of a relation can mean.
#[derive(Clone, Copy)]
pub(crate) enum Named<'a> {
    Object(&'a Object),
    /// An index on a materialized view.
    Reader(&'a View, &'a Reader),
    System(&'static SystemTable),
}

impl Named<'_> {
    pub fn oid(self) -> u32 {
        match self {
            Named::Object(object) => object.oid(),
            Named::Reader(_, reader) => reader.oid(),
            Named::System(table) => table.id.0,
        }
    }
}

impl<'a> Viewpoint<'a> {
    /// Whether the parts of the relation with this `oid` are asked for.
    pub fn asks_for(&self, oid: u32) -> bool {
        self.only_relation.is_none_or(|only| only == i64::from(oid))
    }

    pub fn new(catalog: &'a Catalog, path: SearchPath) -> Viewpoint<'a> {
        let mut viewpoint = Viewpoint {
            catalog,
            path,
            listed: Vec::new(),
            only_relation: None,
            needs: Rc::default(),
            has_searched: Rc::default(),
            is_authorized: false,
        };
        for name in split_identifiers(&viewpoint.path.setting, ',').unwrap_or_default() {
            let name =
                if name == "$user" { viewpoint.role_name(viewpoint.path.role) } else { &name };
            let usable =
                viewpoint.schema_named(name).filter(|&id| viewpoint.may(Privilege::Usage, id));
            viewpoint.listed.extend(usable.filter(|id| !viewpoint.listed.contains(id)));
        }
        viewpoint
    }

    /// The same catalog by another `path`, for a part of the same statement.
    pub fn with_path(&self, path: SearchPath) -> Viewpoint<'a> {
        let (needs, has_searched) = (self.needs.clone(), self.has_searched.clone());
        Viewpoint { needs, has_searched, ..Viewpoint::new(self.catalog, path) }
    }

    /// Notes that a name has been found in `schema`.
    fn rely_on(&self, schema: NamespaceId) {
        self.needs.borrow_mut().add_schema(schema);
    }

    /// The session's role, unless that has been dropped.
    pub fn role(&self) -> Option<&'a Role> {
        self.catalog.roles().get(self.path.role).map(|role| &**role)
    }

    pub fn is_superuser(&self) -> bool {
        self.role().is_some_and(|role| role.superuser)
    }

    /// Whether the session has the rights of `other`.
    pub fn acts_for(&self, other: RoleId) -> bool {
        self.role().is_some_and(|role| self.catalog.roles().acts_for(role, other))
    }

    /// The role that is shown for `id`. What a superuser owned when it was dropped is the first one's.
    pub fn shown_role(&self, id: RoleId) -> RoleId {
        let exists = id == RoleId::DATABASE_OWNER || self.catalog.roles().get(id).is_some();
        if exists { id } else { RoleId::ROOT }
    }

    pub fn role_name(&self, id: RoleId) -> &'a str {
        match self.catalog.roles().get(id) {
            Some(role) => &role.name,
            None if id == RoleId::DATABASE_OWNER => "pg_database_owner",
            None => id.monitor_name().unwrap_or(Role::ROOT_NAME),
        }
    }

    /// The session's database, unless that has been dropped.
    pub fn database(&self) -> Result<&'a Namespace> {
        match self.catalog.namespaces().get(self.path.database) {
            Some(database) => Ok(database),
            None => bail!(INVALID_CATALOG_NAME, "this session's database has been dropped"),
        }
    }

    /// The schemas that users have made in it.
    pub fn schemas(&self) -> impl Iterator<Item = &'a Namespace> + use<'a> {
        self.catalog.namespaces().within(Some(self.path.database)).map(|schema| &**schema)
    }

    /// The one that an extension has been created in.
    pub fn schema_of_extension(&self, name: &str) -> Option<&'a Namespace> {
        self.schemas().find(|schema| schema.extensions.contains(name))
    }

    /// Whether `schema` is in the session's database.
    pub fn has(&self, schema: NamespaceId) -> bool {
        self.catalog
            .namespaces()
            .get(schema)
            .is_some_and(|it| it.database == Some(self.path.database))
    }

    pub fn schema_named(&self, name: &str) -> Option<NamespaceId> {
        let name = if name == PG_TEMP { self.path.temporary.as_deref()? } else { name };
        let system = SYSTEM_SCHEMAS.iter().find(|(_, own)| *own == name).map(|(id, _)| *id);
        system.or_else(|| Some(self.schemas().find(|schema| schema.name == name)?.id))
    }

    /// The schema of the session's temporary relations, if it has made any.
    pub fn temporary_schema(&self) -> Option<NamespaceId> {
        self.schema_named(PG_TEMP)
    }

    /// Whether `schema` holds the temporary relations of any session.
    pub fn is_temporary(&self, schema: NamespaceId) -> bool {
        self.catalog.namespaces().get(schema).is_some_and(|it| it.is_temporary())
    }

    /// Whether it holds those of another session.
    pub fn is_others_temporary(&self, schema: NamespaceId) -> bool {
        self.is_temporary(schema) && self.path.temporary.as_deref() != Some(self.name_of(schema))
    }

    /// The name of a database or a schema.
    pub fn name_of(&self, id: NamespaceId) -> &'a str {
        let system = SYSTEM_SCHEMAS.iter().find(|(own, _)| *own == id).map(|(_, name)| *name);
        system.or_else(|| Some(&self.catalog.namespaces().get(id)?.name)).unwrap_or_default()
    }

    /// Whether the session has `privilege` on a database or a schema. The system's can only be used.
    pub fn may(&self, privilege: Privilege, id: NamespaceId) -> bool {
        match self.catalog.namespaces().get(id) {
            Some(it) if it.is_temporary() => !self.is_others_temporary(id),
            Some(_) if self.is_authorized => privilege == Privilege::Usage,
            Some(it) => {
                // A role that has been dropped is still one of everybody.
                let role = self
                    .role()
                    .or_else(|| self.catalog.roles().get(RoleId::PUBLIC).map(|it| &**it));
                role.is_some_and(|role| self.catalog.allows_in(role, it, privilege))
            }
            None => privilege == Privilege::Usage,
        }
    }

    pub fn require(&self, privilege: Privilege, id: NamespaceId) -> Result<NamespaceId> {
        if self.is_others_temporary(id) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions");
        } else if !self.may(privilege, id) {
            let kind = self.catalog.namespaces().get(id).map_or("schema", |it| it.kind());
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {}", self.name_of(id));
        }
        Ok(id)
    }

    /// The schemas on the path. New relations go in the first.
    pub fn listed(&self) -> &[NamespaceId] {
        &self.listed
    }

    /// Those, after the session's temporary schema and `pg_catalog` unless they include them.
    pub fn searched(&self) -> impl Iterator<Item = NamespaceId> {
        let implicit = self.temporary_schema().into_iter().chain([PG_CATALOG]);
        implicit.filter(|it| !self.listed.contains(it)).chain(self.listed.iter().copied())
    }

    /// The schema that is written before a name, if any.
    pub fn qualifier(&self, name: &RangeVar) -> Result<Option<NamespaceId>> {
        let RangeVar { catalogname: database, schemaname: schema, relname, .. } = name;
        let found = match (&**database, &**schema) {
            (_, "") => return Ok(None),
            _ if database.is_empty() || *database == self.database()?.name => {
                self.schema_named(schema)
            }
            _ if self.path.crosses_databases && self.is_superuser() => {
                let all = self.catalog.namespaces();
                all.named(None, database).and_then(|it| Some(all.named(Some(it.id), schema)?.id))
            }
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "cross-database references are not implemented: \"{database}.{schema}.{relname}\""
            ),
        };
        found.map(Some).ok_or_else(|| no_such_schema(schema))
    }

    /// What `name` means. A schema that does not exist is an error, and a relation is not.
    pub fn find(&self, name: &RangeVar) -> Result<Option<Named<'a>>> {
        let found = match self.qualifier(name)? {
            Some(schema) => Some(self.require(Privilege::Usage, schema)?)
                .zip(self.find_in(schema, &name.relname)),
            None => {
                self.has_searched.set(true);
                self.search(&name.relname)
            }
        };
        Ok(found.inspect(|(schema, _)| self.rely_on(*schema)).map(|(_, found)| found))
    }

    /// What `name` alone means, and where that is.
    fn search(&self, name: &str) -> Option<(NamespaceId, Named<'a>)> {
        let mut found = self.searched().filter_map(|it| Some((it, self.find_in(it, name)?)));
        match found.next()? {
            // Weir's own tables give way, since an application cannot know to avoid their names.
            first @ (PG_CATALOG, _) if !name.starts_with("pg_") => found.next().or(Some(first)),
            first => Some(first),
        }
    }

    pub fn find_in(&self, schema: NamespaceId, name: &str) -> Option<Named<'a>> {
        if SYSTEM_SCHEMAS.iter().any(|(id, _)| *id == schema) {
            return SystemTable::named(schema, name).map(Named::System);
        }
        let reader =
            || reader_named(self.catalog, schema, name).map(|(view, it)| Named::Reader(view, it));
        self.catalog
            .named(schema, name)
            .filter(|it| it.id().is_relation())
            .map(Named::Object)
            .or_else(reader)
    }

    /// Whether `name` alone means the relation of that name in `schema`.
    pub fn is_visible(&self, schema: NamespaceId, name: &str) -> bool {
        self.search(name).is_some_and(|(found, _)| found == schema)
    }

    /// The routines of the database.
    pub fn routines(&self) -> impl Iterator<Item = &'a Arc<Routine>> {
        self.catalog.routines().filter(|it| self.has(it.belongs.schema))
    }

    /// The routines that a name may mean. One hides those with the same inputs that are later on the path.
    pub fn routines_named(&self, parts: &[&str]) -> Result<Vec<&'a Arc<Routine>>> {
        let (mut found, catalog) = (Vec::<&Arc<Routine>>::new(), self.catalog);
        if !catalog.routines().any(|it| parts.last() == Some(&&*it.name)) {
            return Ok(found);
        }
        let name = qualified_name(parts)?;
        let schemas = match self.qualifier(&name)? {
            Some(schema) => vec![self.require(Privilege::Usage, schema)?],
            None => self.listed.clone(),
        };
        for routine in schemas.into_iter().flat_map(|it| catalog.routines_named(it, &name.relname))
        {
            let types = Vec::from_iter(routine.input_types().cloned());
            if !found.iter().any(|earlier| earlier.takes(&types)) {
                self.rely_on(routine.belongs.schema);
                found.push(routine);
            }
        }
        Ok(found)
    }

    /// Whether the name of a routine alone may mean it.
    pub fn is_routine_visible(&self, routine: &Routine) -> bool {
        self.routines_named(&[&routine.name])
            .is_ok_and(|all| all.iter().any(|it| it.id == routine.id))
    }

    /// The enums of the database.
    pub fn enums(&self) -> impl Iterator<Item = &'a Arc<Enum>> {
        self.catalog.enums().filter(|of| self.has(NamespaceId(of.schema)))
    }

    /// The enum or the domain that a name means. A built-in type hides one that is not qualified.
    fn type_named(&self, parts: &[&str]) -> Option<&'a Object> {
        let name = qualified_name(parts).ok()?;
        let within = |schema| {
            let found = self.catalog.named(schema, &name.relname);
            found.filter(|it| !it.id().is_relation()).inspect(|_| self.rely_on(schema))
        };
        match self.qualifier(&name).ok()? {
            Some(schema) => self.may(Privilege::Usage, schema).then(|| within(schema))?,
            None if Type::from_name(&name.relname).is_some_and(|it| it.extension().is_none()) => {
                None
            }
            None => self.searched().find_map(within),
        }
    }

    pub fn enum_named(&self, parts: &[&str]) -> Option<&'a Arc<Enum>> {
        if let Object::Enum(found) = self.type_named(parts)? { Some(found) } else { None }
    }

    pub fn domain_named(&self, parts: &[&str]) -> Option<&'a Arc<Domain>> {
        if let Object::Domain(found) = self.type_named(parts)? { Some(found) } else { None }
    }

    /// The domains of the database.
    pub fn domains(&self) -> impl Iterator<Item = &'a Arc<Domain>> {
        self.catalog.domains().filter(|it| self.has(it.belongs.schema))
    }

    /// Whether the name of a domain alone means it.
    pub fn is_domain_visible(&self, domain: &Domain) -> bool {
        self.domain_named(&[&domain.name]).is_some_and(|found| found.id == domain.id)
    }

    /// A domain as SQL, with its schema only if that is needed.
    pub fn domain_name(&self, domain: &Domain) -> String {
        match self.is_domain_visible(domain) {
            true => quote_ident(&domain.name),
            false => self.full_name(domain.belongs.schema, &domain.name),
        }
    }

    /// Whether the name of an enum alone means it.
    pub fn is_enum_visible(&self, of: &Enum) -> bool {
        self.enum_named(&[&of.name]).is_some_and(|found| found.id == of.id)
    }

    /// The enum that `ty` is, or is an array of.
    pub fn enum_of(&self, ty: &Type) -> Option<&'a Arc<Enum>> {
        let Type::Enum(of) = ty.element().unwrap_or(ty) else { return None };
        self.catalog.enum_type(of.id)
    }

    pub fn schema_of_type(&self, ty: &Type) -> NamespaceId {
        let of_extension = || Some(self.schema_of_extension(ty.extension()?)?.id);
        self.enum_of(ty)
            .map(|of| NamespaceId(of.schema))
            .or_else(of_extension)
            .unwrap_or(PG_CATALOG)
    }

    /// The types that the database's extensions bring.
    pub fn extension_types(&self) -> impl Iterator<Item = Type> {
        Type::scalars().filter(|ty| self.schema_of_type(ty) != PG_CATALOG)
    }

    /// What must be written before a name that belongs to an `extension`.
    pub fn extension_prefix(&self, extension: Option<&str>) -> String {
        let schema = extension.and_then(|it| self.schema_of_extension(it));
        let needed = schema.filter(|schema| !self.listed.contains(&schema.id));
        needed.map(|schema| quote_ident(&schema.name) + ".").unwrap_or_default()
    }

    /// A function or an operator as SQL, where the version of an `extension` is meant.
    pub fn overload_name(&self, name: &str, extension: Option<&str>) -> String {
        match self.extension_prefix(extension) {
            prefix if prefix.is_empty() || name.starts_with(char::is_alphabetic) => prefix + name,
            prefix => format!("OPERATOR({prefix}{name})"),
        }
    }

    /// A type as SQL, with its schema only if that is needed.
    pub fn type_name(&self, ty: &Type) -> String {
        let Some(of) = self.enum_of(ty) else {
            return format!("{}{ty}", self.extension_prefix(ty.extension()));
        };
        let name = match self.is_enum_visible(of) {
            true => quote_ident(&of.name),
            false => self.full_name(NamespaceId(of.schema), &of.name),
        };
        if ty.element().is_some() { name + "[]" } else { name }
    }

    /// The same, as a [cast](Type::in_cast) must have it.
    pub fn type_in_cast(&self, ty: &Type) -> String {
        if ty.has_enum() || ty.extension().is_some() { self.type_name(ty) } else { ty.in_cast() }
    }

    /// A relation as SQL, with its schema.
    pub fn full_name(&self, schema: NamespaceId, name: &str) -> String {
        format!("{}.{}", quote_ident(self.name_of(schema)), quote_ident(name))
    }

    /// A relation as SQL, with its schema only if that is needed.
    pub fn short_name(&self, schema: NamespaceId, name: &str) -> String {
        if self.is_visible(schema, name) { quote_ident(name) } else { self.full_name(schema, name) }
    }
}

/// The reader to which `CREATE INDEX` on a view gave this name.
pub(crate) fn reader_named<'a>(
    catalog: &'a Catalog,
    schema: NamespaceId,
    name: &str,
) -> Option<(&'a View, &'a Reader)> {
    catalog.views().filter(|view| view.belongs.schema == schema).find_map(|view| {
        Some((&**view, view.readers.iter().find(|it| it.name.as_deref() == Some(name))?))
    })
}

/// A relation as a session that [crosses databases](SearchPath::crosses_databases) must write it.
pub fn name_in_cluster(catalog: &Catalog, schema: NamespaceId, name: &str) -> String {
    let viewpoint = Viewpoint::new(catalog, SearchPath::default());
    let name = viewpoint.full_name(schema, name);
    match catalog.namespaces().get(schema).and_then(|schema| schema.database) {
        None | Some(NamespaceId::WEIR) => name,
        Some(database) => format!("{}.{name}", quote_ident(viewpoint.name_of(database))),
    }
}

/// The name that has these parts.
pub(crate) fn qualified_name(parts: &[impl AsRef<str>]) -> Result<RangeVar> {
    let mut backwards = parts.iter().rev().map(|part| part.as_ref().to_owned());
    let [relname, schemaname, catalogname] = [(); 3].map(|()| backwards.next().unwrap_or_default());
    if parts.len() > 3 {
        let name = Vec::from_iter(parts.iter().map(AsRef::as_ref)).join(".");
        bail!(SYNTAX_ERROR, "improper relation name (too many dotted names): {name}");
    }
    Ok(RangeVar { catalogname, schemaname, relname, ..RangeVar::default() })
}

pub(crate) fn no_such_schema(name: &str) -> Error {
    Error::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

pub(crate) fn no_such_relation(name: &RangeVar) -> Error {
    let dot = if name.schemaname.is_empty() { "" } else { "." };
    let message = format!("relation \"{}{dot}{}\" does not exist", name.schemaname, name.relname);
    Error::new(SqlState::UNDEFINED_TABLE, message)
}
