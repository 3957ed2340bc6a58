//! What is left of a role that has been dropped passes to `weir`.
//!
//! `DROP ROLE` of a superuser does that itself. Release 0.2 only left the owner missing, and could do so for a plain
//! role too. Nothing records which kind it was, and a view reads by its owner's rights. So a view that a plain role
//! may have made is *in doubt*: it has only everybody's rights, and loses its grants when it passes to `weir`.

use std::sync::Arc;

use pg_query::NodeEnum;
use weir_plan::{Belonging, Catalog, Edit, Namespace, ObjectId, Privilege, Role, RoleId, View};
use weir_types::{HashSet, Notice, SqlState};

use super::Ddl;
use super::editor::Editor;
use super::restore::marker;
use crate::needs::closed_to_owner;
use crate::viewpoint::Viewpoint;

pub(super) fn is_missing(owner: RoleId, catalog: &Catalog) -> bool {
    owner != RoleId::DATABASE_OWNER && catalog.roles().get(owner).is_none()
}

/// The role by whose rights `view` reads.
pub(crate) fn acting_owner<'a>(view: &View, catalog: &'a Catalog) -> &'a Role {
    let heir = || if is_open(view.belongs.schema, catalog) { RoleId::PUBLIC } else { RoleId::ROOT };
    let owner = catalog.roles().get(view.belongs.owner).or_else(|| catalog.roles().get(heir()));
    owner.expect("those two cannot be dropped")
}

/// Whether a plain role may have had the right to create in a schema or a database.
fn is_open(id: weir_plan::NamespaceId, catalog: &Catalog) -> bool {
    let Some(place) = catalog.namespaces().get(id) else { return true };
    let is_superuser = |role| catalog.roles().get(role).map(|role| role.superuser);
    let mut makers = place.grants.iter().filter(|(_, privilege)| *privilege == Privilege::Create);
    makers.any(|&(role, _)| is_superuser(role) != Some(true))
        || match is_superuser(catalog.namespaces().owner_of(place)) {
            Some(is_superuser) => !is_superuser,
            None => place.database.is_some_and(|database| is_open(database, catalog)),
        }
}

impl Ddl {
    /// The statement that gives everything in `catalog` an owner, if anything lacks one.
    pub fn to_adopt_orphans(catalog: &Catalog) -> Option<Ddl> {
        let of_objects = catalog.objects().filter_map(|it| Some(it.belongs()?.owner));
        let mut owners = of_objects.chain(catalog.namespaces().all().map(|it| it.owner));
        owners.find(|&owner| is_missing(owner, catalog)).filter(|_| !awaits_roles(catalog))?;
        // It drops no role, and then does what follows any drop.
        let node = NodeEnum::DropRoleStmt(Default::default());
        Ddl::new(&node, "", &Default::default(), &Viewpoint::new(catalog, Default::default()))
    }
}

/// A restore brings the roles last.
fn awaits_roles(catalog: &Catalog) -> bool {
    marker(catalog).is_some()
        && catalog.roles().iter().count() == Catalog::default().roles().iter().count()
}

impl Editor {
    /// Gives `weir` all that has no owner. The owners that there were `before` were superusers.
    pub(super) fn adopt_orphans(&mut self, before: &Catalog) {
        if awaits_roles(before) {
            return;
        }
        let orphans = before.views().filter(|view| is_missing(view.belongs.owner, before));
        let mut in_doubt = HashSet::default();
        for view in orphans.filter(|view| closed_to_owner(view, before).is_some()) {
            in_doubt.insert(ObjectId::View(view.id));
            let name = self.viewpoint().full_name(view.belongs.schema, &view.name);
            let message =
                format!("view {name} had no owner, and has passed to weir without its grants");
            self.notices.push(Notice::warning(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        self.revoke_all(|_, object| in_doubt.contains(&object));
        let (catalog, owner) = (&self.catalog, RoleId::ROOT);
        let objects = catalog.objects().filter_map(|object| {
            let old = object.belongs().filter(|it| is_missing(it.owner, catalog))?;
            Some(Edit::Put(object.clone().reassigned(Belonging { owner, ..old })))
        });
        let namespaces = catalog.namespaces().all().filter(|it| is_missing(it.owner, catalog));
        let namespaces = namespaces.map(|it| Arc::new(Namespace { owner, ..Namespace::clone(it) }));
        let edits = Vec::from_iter(objects.chain(namespaces.map(Edit::PutNamespace)));
        self.catalog.apply(&edits);
    }
}
