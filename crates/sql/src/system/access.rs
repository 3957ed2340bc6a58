//! The tables of `pg_catalog` for databases, schemas, extensions and roles, and the lists of who may do what.

use std::collections::BTreeSet;

use weir_expr::quote_ident;
use weir_plan::{DefaultGrant, Namespace, NamespaceId, ObjectId, Privilege, RoleId};
use weir_types::Value;

use super::objects::{FIRST_PART_OID, schema_ids};
use super::{Declaration, PG_CATALOG, Rows, Source, row};
use crate::extension::{EXTENSIONS, Extension, PLPGSQL};
use crate::viewpoint::Viewpoint;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(1262, "pg_database", "oid:oid datname:name datdba:oid encoding:int4=6 datlocprovider:char=c
        datistemplate:bool=f datallowconn:bool=t datconnlimit:int4=-1 datfrozenxid:oid=0 datminmxid:oid=0
        dattablespace:oid=1663 datcollate:text=C datctype:text=C.UTF-8 datlocale:text=NULL daticulocale:text=NULL
        daticurules:text=NULL datcollversion:text=NULL datacl:text[]", Source::Catalog(databases)),
    Declaration(2615, "pg_namespace", "oid:oid nspname:name nspowner:oid nspacl:text[]", Source::Catalog(schemas)),
    Declaration(3079, "pg_extension", "oid:oid extname:name extowner:oid=10 extnamespace:oid extrelocatable:bool
        extversion:text extconfig:oid[]=NULL extcondition:text[]=NULL", Source::Catalog(created)),
    Declaration(12007, "pg_available_extensions", "name:name default_version:text installed_version:text
        comment:text", Source::Catalog(available)),
    Declaration(12000, "pg_roles", "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool=f
        rolcreatedb:bool rolcanlogin:bool rolreplication:bool=f rolconnlimit:int4=-1 rolpassword:text=********
        rolvaliduntil:timestamptz=NULL rolbypassrls:bool=f rolconfig:text[] oid:oid", Source::Catalog(roles)),
    Declaration(12001, "pg_user", "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool=f
        usebypassrls:bool=f passwd:text=******** valuntil:timestamptz=NULL", Source::Catalog(users)),
    Declaration(1261, "pg_auth_members", "roleid:oid member:oid grantor:oid=10 admin_option:bool=f",
        Source::Catalog(members)),
    Declaration(826, "pg_default_acl", "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:text[]",
        Source::Catalog(default_grants)),
    Declaration(2964, "pg_db_role_setting", "setdatabase:oid setrole:oid setconfig:text[]", Source::Catalog(settings)),
];

/// The roles that `pg_roles` lists.
pub(crate) fn role_ids(at: &Viewpoint) -> impl Iterator<Item = RoleId> {
    let real = at.catalog.roles().iter().map(|role| role.id).filter(|&id| id != RoleId::PUBLIC);
    real.chain([RoleId::DATABASE_OWNER]).chain(RoleId::MONITORS.map(|it| it.0))
}

/// A role as a list of privileges names it.
pub(crate) fn listed_name(at: &Viewpoint, id: RoleId) -> String {
    match at.role_name(id) {
        _ if id == RoleId::PUBLIC => String::new(),
        plain if plain.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') => {
            plain.to_owned()
        }
        other => quote_ident(other),
    }
}

/// Items such as `web=ar/weir`: the `owner`'s, with `all` privileges, and one for each role that `holds` some.
fn list(
    at: &Viewpoint,
    owner: RoleId,
    all: &[Privilege],
    holds: impl Fn(RoleId, Privilege) -> bool,
) -> Vec<Value> {
    let owner = at.shown_role(owner);
    let name = |id| listed_name(at, id);
    let item = |id| {
        let held = all.iter().filter(|&&privilege| id == owner || holds(id, privilege));
        let letters = String::from_iter(held.map(|privilege| privilege.spelling().1));
        (!letters.is_empty()).then(|| format!("{}={letters}/{}", name(id), name(owner)).into())
    };
    let others = at.catalog.roles().iter().map(|role| role.id).filter(|&id| id != owner);
    std::iter::once(owner).chain(others).filter_map(item).collect()
}

/// The list of a relation, unless nothing is granted on it.
pub(super) fn relation_list(at: &Viewpoint, id: ObjectId, owner: RoleId) -> Option<Vec<Value>> {
    let all = if let ObjectId::Sequence(_) = id {
        Privilege::ON_SEQUENCES
    } else {
        Privilege::ON_RELATIONS
    };
    let holds = |role, privilege| {
        at.catalog.roles().get(role).is_some_and(|it| it.grants.contains(&(id, privilege)))
    };
    Some(list(at, owner, all, holds)).filter(|items| items.len() > 1)
}

/// The list of a database or a schema, unless it is the one that it started with.
fn namespace_list(at: &Viewpoint, namespace: &Namespace) -> Option<Vec<Value>> {
    let all =
        if namespace.database.is_some() { Privilege::ON_SCHEMAS } else { Privilege::ON_DATABASES };
    let items = list(at, namespace.owner, all, |role, privilege| {
        namespace.grants.contains(&(role, privilege))
    });
    (items != list(at, namespace.owner, all, is_held_from_the_start)).then_some(items)
}

fn is_held_from_the_start(role: RoleId, privilege: Privilege) -> bool {
    role == RoleId::PUBLIC && matches!(privilege, Privilege::Connect | Privilege::Temporary)
}

/// `acldefault`: for the letter of each kind of object and each owner, the list that NULL stands for.
pub(crate) fn default_lists(at: &Viewpoint) -> impl Iterator<Item = (Vec<Value>, Vec<Value>)> {
    let kinds = [
        ("r", Privilege::ON_RELATIONS),
        ("s", Privilege::ON_SEQUENCES),
        ("n", Privilege::ON_SCHEMAS),
        ("d", Privilege::ON_DATABASES),
    ];
    role_ids(at).flat_map(move |owner| {
        kinds.map(|(letter, all)| {
            (row![letter, owner.0], list(at, owner, all, is_held_from_the_start))
        })
    })
}

fn databases(at: &Viewpoint) -> Rows {
    let all = at.catalog.namespaces().within(None);
    all.map(|it| row![it.id.0, &*it.name, at.shown_role(it.owner).0, namespace_list(at, it)])
        .collect()
}

fn schemas(at: &Viewpoint) -> Rows {
    let row = |id: NamespaceId| {
        let own = at.catalog.namespaces().get(id);
        row![id.0, at.name_of(id), owner_of(at, id).0, own.and_then(|it| namespace_list(at, it))]
    };
    schema_ids(at).map(row).collect()
}

pub(super) fn owner_of(at: &Viewpoint, schema: NamespaceId) -> RoleId {
    at.catalog.namespaces().get(schema).map_or(RoleId::ROOT, |it| at.shown_role(it.owner))
}

/// The extensions of the database, each with its schema.
pub(super) fn extensions(
    at: &Viewpoint,
) -> impl Iterator<Item = (&'static Extension, NamespaceId)> {
    EXTENSIONS.iter().filter_map(|it| {
        let schema = at.schemas().find(|schema| schema.extensions.contains(it.name));
        Some((it, if it.name == PLPGSQL { PG_CATALOG } else { schema?.id }))
    })
}

fn created(at: &Viewpoint) -> Rows {
    extensions(at)
        .map(|(it, schema)| row![it.oid, it.name, schema.0, it.name != PLPGSQL, it.version])
        .collect()
}

fn available(at: &Viewpoint) -> Rows {
    let installed = |oid| extensions(at).find(|(it, _)| it.oid == oid).map(|(it, _)| it.version);
    EXTENSIONS.iter().map(|it| row![it.name, it.version, installed(it.oid), it.comment]).collect()
}

fn assignments<'a>(settings: impl IntoIterator<Item = (&'a String, &'a String)>) -> Vec<Value> {
    settings.into_iter().map(|(name, value)| format!("{name}={value}").into()).collect()
}

fn roles(at: &Viewpoint) -> Rows {
    let row = |id: RoleId| match at.catalog.roles().get(id) {
        Some(it) => {
            let settings = it.settings.get(&None).map(assignments);
            row![
                &*it.name,
                it.superuser,
                it.superuser || it.creates_databases,
                it.login,
                settings,
                id.0
            ]
        }
        None => row![at.role_name(id), false, false, false, Value::Null, id.0],
    };
    role_ids(at).map(row).collect()
}

fn users(at: &Viewpoint) -> Rows {
    let users = at.catalog.roles().iter().filter(|role| role.login);
    users
        .map(|it| row![&*it.name, it.id.0, it.superuser || it.creates_databases, it.superuser])
        .collect()
}

fn members(at: &Viewpoint) -> Rows {
    let roles = at.catalog.roles();
    let pairs =
        roles.iter().flat_map(|member| member.member_of.iter().map(|&group| (group, member.id)));
    pairs
        .filter(|(group, _)| roles.get(*group).is_some() || group.monitor_name().is_some())
        .map(|(group, member)| row![group.0, member.0])
        .collect()
}

fn settings(at: &Viewpoint) -> Rows {
    let all =
        at.catalog.roles().iter().flat_map(|role| role.settings.iter().map(|it| (role.id, it)));
    all.map(|(role, (database, settings))| {
        row![database.map_or(0, |it| it.0), role.0, assignments(settings)]
    })
    .collect()
}

fn default_grants(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for place in at.database().into_iter().chain(at.schemas()) {
        let all = &place.default_grants;
        let live = all.iter().filter(|it| {
            [it.maker, it.grantee].iter().all(|&id| at.catalog.roles().get(id).is_some())
        });
        for (maker, on_sequences) in BTreeSet::from_iter(live.map(|it| (it.maker, it.on_sequences)))
        {
            let (letter, known) = if on_sequences {
                ("S", Privilege::ON_SEQUENCES)
            } else {
                ("r", Privilege::ON_RELATIONS)
            };
            let holds = |grantee, privilege| {
                all.contains(&DefaultGrant { maker, on_sequences, grantee, privilege })
            };
            // The list of a schema only adds to that of the database, which has the maker's own.
            let items = list(at, maker, known, holds).split_off(place.database.map_or(0, |_| 1));
            let (oid, schema) =
                (FIRST_PART_OID + rows.len() as u32, place.database.map_or(0, |_| place.id.0));
            rows.push(row![oid, maker.0, schema, letter, items]);
        }
    }
    rows
}
