//! Databases and schemas, and the search path by which a session finds names in them.
//!
//! All databases share one catalog and one log. They are apart because no name in one leads to another.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Edit, Privilege, RoleId, SharedMap};

/// The identity of a [`Namespace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NamespaceId(pub u32);

impl NamespaceId {
    /// The database that every cluster has, and that can be neither dropped nor renamed.
    pub const WEIR: NamespaceId = NamespaceId(1);
    /// The schema that it starts with.
    pub const PUBLIC: NamespaceId = NamespaceId(2200);
    /// The database that tools connect to in order to make others, and its schema.
    const POSTGRES: [NamespaceId; 2] = [NamespaceId(5), NamespaceId(2201)];
}

/// A database, which holds schemas, or a schema, which holds relations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namespace {
    /// Its identity, which outlives a renaming.
    pub id: NamespaceId,
    /// The database that it is in, if it is a schema.
    pub database: Option<NamespaceId>,
    /// Its name.
    pub name: String,
    /// The role that may alter and drop it.
    pub owner: RoleId,
    /// What others may do in it.
    pub grants: BTreeSet<(RoleId, Privilege)>,
    /// What is granted on each relation that is made in it.
    #[serde(default)]
    pub default_grants: BTreeSet<DefaultGrant>,
    /// The extensions that were created in it.
    pub extensions: BTreeSet<String>,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
    /// For the database `weir`: whether the whole cluster's default collation is `C`, since it comes from release 0.1.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_ascii: bool,
}

/// One effect of `ALTER DEFAULT PRIVILEGES`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DefaultGrant {
    /// The role whose new relations it is for.
    pub maker: RoleId,
    /// Whether it is for sequences, rather than for tables and views.
    pub on_sequences: bool,
    /// Who is given the privilege.
    pub grantee: RoleId,
    /// The privilege.
    pub privilege: Privilege,
}

impl Namespace {
    /// Begins the name of each schema that holds one session's temporary relations. No user can choose such a name.
    pub const TEMPORARY_PREFIX: &str = "pg_temp_";

    /// Whether it is such a schema.
    pub fn is_temporary(&self) -> bool {
        self.database.is_some() && self.name.starts_with(Namespace::TEMPORARY_PREFIX)
    }

    /// A schema that only its owner may use.
    pub fn schema(id: NamespaceId, database: NamespaceId, name: &str, owner: RoleId) -> Namespace {
        let (name, (grants, default_grants, extensions, comment)) =
            (name.to_owned(), Default::default());
        Namespace {
            id,
            database: Some(database),
            name,
            owner,
            grants,
            default_grants,
            extensions,
            comment,
            is_ascii: false,
        }
    }

    /// A new database and its schema `public`, with these `ids`.
    pub fn database(ids: [NamespaceId; 2], name: &str, owner: RoleId) -> [Namespace; 2] {
        let for_all = |all: &[Privilege]| all.iter().map(|&it| (RoleId::PUBLIC, it)).collect();
        let database = Namespace {
            database: None,
            grants: for_all(&[Privilege::Temporary, Privilege::Connect]),
            ..Namespace::schema(ids[0], ids[0], name, owner)
        };
        let public = Namespace {
            grants: for_all(&[Privilege::Usage]),
            comment: Some("standard public schema".to_owned()),
            ..Namespace::schema(ids[1], ids[0], "public", RoleId::DATABASE_OWNER)
        };
        [database, public]
    }

    /// What messages call it.
    pub fn kind(&self) -> &'static str {
        if self.database.is_some() { "schema" } else { "database" }
    }
}

/// The databases and schemas of one catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namespaces(pub(crate) SharedMap<NamespaceId, Arc<Namespace>>);

impl Default for Namespaces {
    fn default() -> Namespaces {
        let first = [NamespaceId::WEIR, NamespaceId::PUBLIC];
        let all = [(first, "weir"), (NamespaceId::POSTGRES, "postgres")].into_iter();
        let all = all.flat_map(|(ids, name)| Namespace::database(ids, name, RoleId::ROOT));
        Namespaces(all.map(|namespace| (namespace.id, Arc::new(namespace))).collect())
    }
}

impl Namespaces {
    /// The one with this id.
    pub fn get(&self, id: NamespaceId) -> Option<&Arc<Namespace>> {
        self.0.get(&id)
    }

    /// Every database and schema.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Namespace>> {
        self.0.values()
    }

    /// The schemas of `database`, or with none the databases, oldest first.
    pub fn within(&self, database: Option<NamespaceId>) -> impl Iterator<Item = &Arc<Namespace>> {
        self.0.values().filter(move |namespace| namespace.database == database)
    }

    /// The one of those that has this name.
    pub fn named(&self, database: Option<NamespaceId>, name: &str) -> Option<&Arc<Namespace>> {
        self.within(database).find(|namespace| namespace.name == name)
    }

    /// The role that owns `namespace`, which for a `public` schema is its database's.
    pub fn owner_of(&self, namespace: &Namespace) -> RoleId {
        match (namespace.owner, namespace.database.and_then(|id| self.get(id))) {
            (RoleId::DATABASE_OWNER, Some(database)) => database.owner,
            (owner, _) => owner,
        }
    }

    /// Whether strings that name no collation know only ASCII's cases and classes.
    pub fn is_ascii(&self) -> bool {
        self.get(NamespaceId::WEIR).is_some_and(|it| it.is_ascii)
    }

    /// The edits that turn these into `other`.
    pub fn edits_to(&self, other: &Namespaces) -> Vec<Edit> {
        let gone = self.0.keys().copied().filter(|&id| other.get(id).is_none());
        let changed = other.0.values().filter(|&new| self.get(new.id) != Some(new));
        gone.map(Edit::RemoveNamespace).chain(changed.cloned().map(Edit::PutNamespace)).collect()
    }
}

/// Where a relation is, and whose it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Belonging {
    /// Its schema.
    pub schema: NamespaceId,
    /// The role that may alter and drop it, and has every privilege on it.
    pub owner: RoleId,
}

impl Default for Belonging {
    fn default() -> Belonging {
        Belonging { schema: NamespaceId::PUBLIC, owner: RoleId::ROOT }
    }
}

/// All of a session that decides what a name means. Sessions may share a binding only if theirs are equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchPath {
    /// The database that it is connected to.
    pub database: NamespaceId,
    /// Its current role, which `$user` stands for, and from which some schemas may be closed.
    pub role: RoleId,
    /// Its `search_path`.
    pub setting: Arc<str>,
    /// Whether it may name relations of other databases, as a backup must.
    pub crosses_databases: bool,
    /// The name of the schema for its temporary relations, once it has asked for one.
    #[serde(default)]
    pub temporary: Option<Arc<str>>,
}

impl Default for SearchPath {
    fn default() -> SearchPath {
        let (database, setting) = (NamespaceId::WEIR, SearchPath::DEFAULT.into());
        SearchPath {
            database,
            role: RoleId::ROOT,
            setting,
            crosses_databases: false,
            temporary: None,
        }
    }
}

impl SearchPath {
    /// The setting that a session starts with.
    pub const DEFAULT: &str = "\"$user\", public";
}

/// The names in a list such as `a, "B"` or `a."B"`, unquoted or folded, unless it is malformed.
pub fn split_identifiers(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim_ascii());
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(separator)?.trim_ascii_start();
        }
        // A doubled quote ends one quoted part and begins the next.
        let mut parts = Vec::new();
        while let Some(quoted) = rest.strip_prefix('"') {
            let (part, after) = quoted.split_once('"')?;
            parts.push(part);
            rest = after;
        }
        if parts.is_empty() {
            let end = rest.find(|it: char| it == separator || it.is_ascii_whitespace());
            let (name, after) = rest.split_at(end.unwrap_or(rest.len()));
            names.push(Some(name.to_ascii_lowercase()).filter(|name| !name.is_empty())?);
            rest = after;
        } else {
            names.push(parts.join("\""));
        }
        rest = rest.trim_ascii_start();
    }
    Some(names)
}

#[test]
fn identifiers_are_folded_unless_they_are_quoted() {
    let split = |text| split_identifiers(text, ',').map(|names| names.join("|"));
    assert_eq!(split(r#" App , "a,""B""","" "#).as_deref(), Some(r#"app|a,"B"|"#));
    assert_eq!(split("").as_deref(), Some(""));
    for malformed in ["a,", ",a", "a b", "\"a", "\"a\"b"] {
        assert_eq!(split(malformed), None, "{malformed}");
    }
}
