//! Roles: who may log in, and what each may do to which object.
//!
//! A superuser owns everything. Any other role may do only what was granted to it or to `PUBLIC`.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_scram::Verifier;

use crate::{ObjectId, SharedMap};

/// The identity of a [`Role`]. A role that is dropped and made again is another role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoleId(pub u32);

impl RoleId {
    /// What every role is a member of. It cannot log in.
    pub const PUBLIC: RoleId = RoleId(0);
    /// The superuser that every cluster has, and that can be neither dropped nor demoted.
    pub const ROOT: RoleId = RoleId(10);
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
    /// Calling `nextval` of a sequence.
    Usage,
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
}

impl Role {
    /// The name of [`RoleId::ROOT`].
    pub const ROOT_NAME: &str = "weir";

    /// A role that may do nothing.
    pub fn new(id: RoleId, name: &str) -> Role {
        let (name, grants) = (name.to_owned(), BTreeSet::new());
        Role { id, name, superuser: false, login: false, password: None, grants }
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

    /// Whether there is any table that the role `id` may write.
    pub fn may_write(&self, id: RoleId) -> bool {
        let writes =
            |(_, it): &(ObjectId, Privilege)| !matches!(it, Privilege::Select | Privilege::Usage);
        let mut roles = [id, RoleId::PUBLIC].into_iter().filter_map(|id| self.get(id));
        roles.any(|role| role.superuser || role.grants.iter().any(writes))
    }

    /// Whether `role` has `privilege` on `object`.
    pub fn allow(&self, role: &Role, object: ObjectId, privilege: Privilege) -> bool {
        let holds = |role: &Role| role.grants.contains(&(object, privilege));
        role.superuser || holds(role) || holds(&self.0[&RoleId::PUBLIC])
    }
}
