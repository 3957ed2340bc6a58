//! Roles: who may log in, and what each may do to which object.
//!
//! A superuser may do everything. Any other role may use what it owns, and do what was granted to it
//! or to `PUBLIC`. It also has the rights of the roles that it is a member of, but for being a superuser.

mod merge;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_scram::Verifier;

use crate::{Catalog, Namespace, NamespaceId, Object, ObjectId, SharedMap};

/// The identity of a [`Role`]. A role that is dropped and made again is another role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoleId(pub u32);

impl RoleId {
    /// What every role is a member of. It cannot log in.
    pub const PUBLIC: RoleId = RoleId(0);
    /// The superuser that every cluster has, and that can be neither dropped nor demoted.
    pub const ROOT: RoleId = RoleId(10);
    /// What stands for the owner of a database, as the owner of its schema `public`.
    pub const DATABASE_OWNER: RoleId = RoleId(6171);
    /// The roles of PostgreSQL whose members may [monitor](Roles::monitors), with their names. No catalog holds them.
    pub const MONITORS: [(RoleId, &str); 2] =
        [(RoleId(3373), "pg_monitor"), (RoleId(3375), "pg_read_all_stats")];

    /// Its name, if it is one of those.
    pub fn monitor_name(self) -> Option<&'static str> {
        Some(Self::MONITORS.iter().find(|it| it.0 == self)?.1)
    }
}

/// Something that can be granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    /// Reading a table or a view. Reading a view takes no privilege on what the view reads.
    Select,
    /// `INSERT` and `COPY ... FROM`.
    Insert,
    /// `UPDATE`.
    Update,
    /// `DELETE`.
    Delete,
    /// `TRUNCATE`.
    Truncate,
    /// Calling `nextval` of a sequence, or finding names in a schema.
    Usage,
    /// Making a foreign key to a table.
    References,
    /// Making a trigger on a table, which nobody can.
    Trigger,
    /// Making a relation in a schema, or a schema in a database.
    Create,
    /// Making a temporary table in a database.
    Temporary,
    /// Connecting to a database.
    Connect,
}

impl Privilege {
    /// Those of a table or a view, in the order of PostgreSQL's lists.
    pub const ON_RELATIONS: &[Privilege] = &[
        Self::Insert,
        Self::Select,
        Self::Update,
        Self::Delete,
        Self::Truncate,
        Self::References,
        Self::Trigger,
    ];
    /// Those of a sequence.
    pub const ON_SEQUENCES: &[Privilege] = &[Self::Select, Self::Update, Self::Usage];
    /// Those of a schema.
    pub const ON_SCHEMAS: &[Privilege] = &[Self::Usage, Self::Create];
    /// Those of a database.
    pub const ON_DATABASES: &[Privilege] = &[Self::Create, Self::Temporary, Self::Connect];

    /// Its keyword, and its letter in an access list.
    pub fn spelling(self) -> (&'static str, char) {
        match self {
            Self::Select => ("SELECT", 'r'),
            Self::Insert => ("INSERT", 'a'),
            Self::Update => ("UPDATE", 'w'),
            Self::Delete => ("DELETE", 'd'),
            Self::Truncate => ("TRUNCATE", 'D'),
            Self::Usage => ("USAGE", 'U'),
            Self::References => ("REFERENCES", 'x'),
            Self::Trigger => ("TRIGGER", 't'),
            Self::Create => ("CREATE", 'C'),
            Self::Temporary => ("TEMPORARY", 'T'),
            Self::Connect => ("CONNECT", 'c'),
        }
    }

    /// The one of `among` that `word` names.
    pub fn named(word: &str, among: &[Privilege]) -> Option<Privilege> {
        let word = if word.eq_ignore_ascii_case("temp") { "temporary" } else { word };
        among.iter().copied().find(|it| it.spelling().0.eq_ignore_ascii_case(word))
    }
}

/// A role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// Its identity.
    pub id: RoleId,
    /// Its name.
    pub name: String,
    /// Whether it may do everything.
    pub superuser: bool,
    /// Whether a client may connect as it.
    pub login: bool,
    /// What its password is checked against.
    pub password: Option<Verifier>,
    /// What it was granted. Ids are never reused, so a grant may safely outlive its object.
    pub grants: BTreeSet<(ObjectId, Privilege)>,
    /// Whether it may make databases.
    #[serde(default)]
    pub creates_databases: bool,
    /// The roles that it was made a member of.
    #[serde(default)]
    pub member_of: BTreeSet<RoleId>,
    /// The settings that its sessions start with, in one database or in all. Those of `PUBLIC` are everyone's.
    #[serde(default)]
    pub settings: BTreeMap<Option<NamespaceId>, BTreeMap<String, String>>,
}

impl Role {
    /// The name of [`RoleId::ROOT`].
    pub const ROOT_NAME: &str = "weir";

    /// A role that may do nothing.
    pub fn new(id: RoleId, name: &str) -> Role {
        let (superuser, login, password, grants) = Default::default();
        let (creates_databases, member_of, settings) = Default::default();
        let name = name.to_owned();
        Role {
            id,
            name,
            superuser,
            login,
            password,
            grants,
            creates_databases,
            member_of,
            settings,
        }
    }
}

/// The roles of one catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles(pub(crate) SharedMap<RoleId, Arc<Role>>);

impl Default for Roles {
    fn default() -> Roles {
        let root =
            Role { superuser: true, login: true, ..Role::new(RoleId::ROOT, Role::ROOT_NAME) };
        let roles = [Role::new(RoleId::PUBLIC, "public"), root];
        Roles(roles.map(|role| (role.id, Arc::new(role))).into_iter().collect())
    }
}

impl Roles {
    /// The role with this id.
    pub fn get(&self, id: RoleId) -> Option<&Arc<Role>> {
        self.0.get(&id)
    }

    /// The role with this name. `PUBLIC` is a keyword, and has none.
    pub fn named(&self, name: &str) -> Option<&Arc<Role>> {
        self.iter().find(|role| role.name == name && role.id != RoleId::PUBLIC)
    }

    /// Every role, oldest first, `PUBLIC` included.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Role>> {
        self.0.values()
    }

    /// `role`, `PUBLIC`, and every role that it is a member of, directly or not.
    pub fn memberships<'a>(&'a self, role: &'a Role) -> Vec<&'a Role> {
        let (mut found, mut visited) = (vec![role, &*self.0[&RoleId::PUBLIC]], 0);
        let mut groups = BTreeSet::new();
        while let Some(&member) = found.get(visited) {
            for group in member.member_of.iter().filter_map(|&id| self.get(id)) {
                if group.id != role.id && group.id != RoleId::PUBLIC && groups.insert(group.id) {
                    found.push(group);
                }
            }
            visited += 1;
        }
        found
    }

    /// Whether `role` has the rights of `other`, and may become it.
    pub fn acts_for(&self, role: &Role, other: RoleId) -> bool {
        let has = |it: &&Role| {
            it.id == other || other.monitor_name().is_some() && it.member_of.contains(&other)
        };
        role.superuser || self.memberships(role).iter().any(has)
    }

    /// All those that a `role` which is no superuser [acts for](Self::acts_for).
    pub fn acted_for(&self, role: &Role) -> BTreeSet<RoleId> {
        let mut all = BTreeSet::new();
        for member in self.memberships(role) {
            all.insert(member.id);
            all.extend(member.member_of.iter().filter(|it| it.monitor_name().is_some()));
        }
        all
    }

    /// Whether `role` may see what the cluster and every session are doing, though not the rows that it may not read.
    pub fn monitors(&self, role: &Role) -> bool {
        RoleId::MONITORS.iter().any(|&(id, _)| self.acts_for(role, id))
    }

    /// The settings that a session of `role` starts with in `database`. Of two for one name, the first prevails.
    pub fn settings_of<'a>(
        &'a self,
        role: &'a Role,
        database: NamespaceId,
    ) -> impl Iterator<Item = (&'a String, &'a String)> {
        let scopes = move |role: &'a Role| [Some(database), None].map(|it| role.settings.get(&it));
        [role, &*self.0[&RoleId::PUBLIC]].into_iter().flat_map(scopes).flatten().flatten()
    }
}

impl Catalog {
    /// Whether there is any table that the role `id` may write.
    pub fn may_write(&self, id: RoleId) -> bool {
        let writes =
            |(_, it): &(ObjectId, Privilege)| !matches!(it, Privilege::Select | Privilege::Usage);
        let may = |role: &Role| {
            role.grants.iter().any(writes) || self.tables().any(|it| it.belongs.owner == role.id)
        };
        self.roles().get(id).is_some_and(|role| {
            role.superuser || self.roles().memberships(role).into_iter().any(may)
        })
    }

    /// Whether `role` has `privilege` on `object`. All may call a routine, whose body then has the caller's rights.
    pub fn allows(&self, role: &Role, object: ObjectId, privilege: Privilege) -> bool {
        let owner = || self.object(object).map(|object| self.belonging(object).owner);
        let holds = |it: &Role| it.grants.contains(&(object, privilege)) || owner() == Some(it.id);
        role.superuser
            || matches!(object, ObjectId::Routine(_))
            || self.roles().memberships(role).into_iter().any(holds)
                && !self.hides_rows(role, object)
    }

    /// Whether `object` is a table whose upstream has policies that would bind `role`.
    pub fn hides_rows(&self, role: &Role, object: ObjectId) -> bool {
        matches!(self.object(object), Some(Object::Table(table))
            if !role.superuser && table.keeps_out(|| self.roles().acts_for(role, table.belongs.owner)))
    }

    /// What holds the grants of an object of an `other` catalog: itself, or the same table on the other side of a rewrite.
    pub fn counterpart(&self, id: ObjectId, other: &Catalog) -> ObjectId {
        let (None, Some(Object::Table(old))) = (self.object(id), other.object(id)) else {
            return id;
        };
        let heir = self.tables().find(|it| it.oid() == old.oid());
        heir.map_or(id, |heir| ObjectId::Table(heir.id))
    }

    /// Whether `role` has `privilege` on a database or a schema.
    pub fn allows_in(&self, role: &Role, namespace: &Namespace, privilege: Privilege) -> bool {
        let owner = self.namespaces().owner_of(namespace);
        let holds = |it: &Role| it.id == owner || namespace.grants.contains(&(it.id, privilege));
        role.superuser || self.roles().memberships(role).into_iter().any(holds)
    }
}

#[test]
fn a_member_of_very_many_roles_finds_each_once() {
    let (mut roles, groups) = (Roles::default(), (100_000..300_000).map(RoleId));
    let (member, stranger, monitor) = (RoleId(99_998), RoleId(99_999), RoleId::MONITORS[0].0);
    for id in groups.clone() {
        let member_of = [RoleId(100_000), member, monitor].into();
        roles.0.insert(id, Arc::new(Role { member_of, ..Role::new(id, "group") }));
    }
    let role = Arc::new(Role { member_of: groups.collect(), ..Role::new(member, "member") });
    roles.0.insert(member, role.clone());
    assert_eq!(roles.memberships(&role).len(), 200_002);
    let own = roles.acted_for(&role);
    for id in [member, stranger, monitor, RoleId(200_000), RoleId::PUBLIC, RoleId::ROOT] {
        assert_eq!(own.contains(&id), roles.acts_for(&role, id), "{id:?}");
    }
}
