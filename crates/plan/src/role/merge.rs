//! Combines the changes of rights that a transaction has made with those that others have made meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Role, RoleId};
use crate::{Belonging, Catalog, Edit, Namespace, Object};

/// `base`, with what either of two `versions` has added, and without what either has removed.
fn merged<T: Copy + Ord>(base: &BTreeSet<T>, versions @ [a, b]: [&BTreeSet<T>; 2]) -> BTreeSet<T> {
    let is_kept = |it: &T| !base.contains(it) || versions.iter().all(|set| set.contains(it));
    a.union(b).copied().filter(is_kept).collect()
}

impl Role {
    /// Whether it differs from `other` in nothing but its grants.
    pub fn has_attributes_of(&self, other: &Role) -> bool {
        let bare = |role: &Role| Role { grants: BTreeSet::new(), ..role.clone() };
        bare(self) == bare(other)
    }

    /// `base` with the changes of both this and `theirs`. At most one of them may have changed its attributes.
    fn merged(&self, base: &Role, theirs: &Role) -> Role {
        let attributes = if self.has_attributes_of(base) { theirs } else { self };
        Role { grants: merged(&base.grants, [&self.grants, &theirs.grants]), ..attributes.clone() }
    }
}

impl Catalog {
    /// Applies `edits` that were made to `base`. A role keeps what has been granted or revoked since.
    pub fn apply_from(&mut self, base: &Catalog, edits: &[Edit]) {
        let merged = |edit: &Edit| {
            let Edit::PutRole(ours) = edit else { return None };
            let (base, theirs) = base.roles().get(ours.id).zip(self.roles().get(ours.id))?;
            (base != theirs).then(|| Edit::PutRole(Arc::new(ours.merged(base, theirs))))
        };
        self.apply(&Vec::from_iter(
            edits.iter().map(|it| merged(it).unwrap_or_else(|| it.clone())),
        ));
    }

    /// This catalog, which a transaction has made of `before`, with the rights that have come and gone between that and `latest`.
    /// It is only for checking privileges.
    #[must_use]
    pub fn with_latest_rights(&self, before: &Catalog, latest: &Catalog) -> Catalog {
        let since = Since { own: self, before, latest };
        let roles = self.roles().iter().filter_map(|it| since.role(it));
        let new_roles = latest.roles().iter().filter(|it| before.roles().get(it.id).is_none());
        let roles = roles.chain(new_roles.cloned().map(Edit::PutRole));
        let namespaces = self.namespaces().all().filter_map(|it| since.namespace(it));
        let objects = self.objects().filter_map(|it| since.object(it));
        let mut restricted = self.clone();
        restricted.apply(&Vec::from_iter(roles.chain(namespaces).chain(objects)));
        restricted
    }
}

/// Each method gives the edit of the transaction's `own` catalog that does what others have done, if any.
struct Since<'a> {
    own: &'a Catalog,
    before: &'a Catalog,
    latest: &'a Catalog,
}

impl Since<'_> {
    fn role(&self, own: &Role) -> Option<Edit> {
        let (old, dropped) = (self.before.roles().get(own.id)?, Role::new(own.id, ""));
        let new = self.latest.roles().get(own.id).map_or(&dropped, |it| it);
        let mut role = (**old != *new).then(|| own.clone())?;
        let flag = |of: fn(&Role) -> bool| if of(old) == of(new) { of(own) } else { of(new) };
        role.superuser = flag(|it| it.superuser);
        role.creates_databases = flag(|it| it.creates_databases);
        role.member_of = merged(&old.member_of, [&own.member_of, &new.member_of]);
        let theirs = new
            .grants
            .iter()
            .map(|&(object, what)| (self.before.counterpart(object, self.latest), what));
        role.grants = merged(&old.grants, [&own.grants, &theirs.collect()]);
        Some(Edit::PutRole(Arc::new(role)))
    }

    fn namespace(&self, own: &Namespace) -> Option<Edit> {
        let old = self.before.namespaces().get(own.id)?;
        let new = self.latest.namespaces().get(own.id).filter(|&new| new != old)?;
        let mut namespace = own.clone();
        namespace.owner = self.new_owner(old.owner, new.owner).unwrap_or(own.owner);
        namespace.grants = merged(&old.grants, [&own.grants, &new.grants]);
        Some(Edit::PutNamespace(Arc::new(namespace)))
    }

    fn object(&self, own: &Object) -> Option<Edit> {
        let old = self.before.object(own.id())?.belongs()?;
        let new = self.latest.object(self.latest.counterpart(own.id(), self.before))?.belongs()?;
        let owner = self.new_owner(old.owner, new.owner)?;
        Some(Edit::Put(own.clone().reassigned(Belonging { owner, ..own.belongs()? })))
    }

    /// A role that the transaction does not know is none that it could act for.
    fn new_owner(&self, old: RoleId, new: RoleId) -> Option<RoleId> {
        (old != new).then(|| self.own.roles().get(new).map_or(RoleId::ROOT, |role| role.id))
    }
}
