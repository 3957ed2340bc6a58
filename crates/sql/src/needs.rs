//! What a role needs in order to run a statement.
//!
//! Needs depend on no role, so sessions can share a binding. A kind of statement that is not listed
//! here takes a superuser.

use std::collections::{BTreeMap, BTreeSet};

use weir_plan::{
    Catalog, ConflictAction, LockMode, NamespaceId, Object, ObjectId, Privilege, Role, RoleId, View,
};
use weir_types::{Error, Result, SqlState, TableId};

use crate::ast::bail;
use crate::ddl::acting_owner;
use crate::{Effect, Statement, SystemTable};

const ROW_SECURITY: &str = "It has row security at its upstream, which Weir lacks. Read it through a superuser's view, \
    or give up its policies by ALTER TABLE ... DISABLE ROW LEVEL SECURITY.";

/// The privileges that one statement takes.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    privileges: Vec<(ObjectId, Privilege)>,
    /// Each table whose rows it locks through a view, with that view. On the way down, each owner needs `UPDATE` on the next.
    locked_through: Vec<(ObjectId, ObjectId)>,
    /// The schemas that it has found names in.
    schemas: BTreeSet<NamespaceId>,
    /// The relations that it locks. Any one of several privileges will do for each.
    locks: Vec<(ObjectId, LockMode)>,
    superuser: bool,
    /// Whether it changes the schema or a sequence, and is checked against their owners as it runs.
    is_for_owners: bool,
    /// The role that is exempt from `superuser`, since only its own password is changed. No name means the current one.
    exempt: Option<String>,
    /// Whether even a role that has been dropped may run it, as it must be able to roll back.
    is_free: bool,
    /// Whether it asks about the schema, or names a type or a function that a user has made.
    pub(crate) names_schema: bool,
}

impl Needs {
    /// The needs of `statement`, whose text names `uses` as sources of rows or values.
    pub(crate) fn of(statement: &Statement, uses: &BTreeSet<ObjectId>) -> Needs {
        let mut needs = Needs { privileges: uses.iter().map(to_use).collect(), ..Needs::default() };
        needs.add(statement);
        needs
    }

    /// These privileges, and nothing else.
    pub fn only(privileges: Vec<(ObjectId, Privilege)>) -> Needs {
        Needs { is_free: privileges.is_empty(), privileges, ..Needs::default() }
    }

    /// Adds a privilege that only the binder can tell it takes.
    pub(crate) fn add_privilege(&mut self, object: ObjectId, privilege: Privilege) {
        self.privileges.push((object, privilege));
    }

    pub(crate) fn add_schema(&mut self, schema: NamespaceId) {
        self.schemas.insert(schema);
    }

    /// These, and those that have been added to `found`.
    pub(crate) fn and(mut self, found: Needs) -> Needs {
        self.privileges.extend(found.privileges);
        self.schemas.extend(found.schemas);
        self
    }

    fn add(&mut self, statement: &Statement) {
        use Statement::*;
        let mut on = |table: TableId, privileges: &[Privilege]| {
            self.privileges.extend(privileges.iter().map(|&p| (ObjectId::Table(table), p)));
        };
        match statement {
            Insert(insert) => {
                on(insert.table, &[Privilege::Insert]);
                if insert.returning.is_some() {
                    on(insert.table, &[Privilege::Select]);
                }
                let action = insert.on_conflict.as_ref().map(|clause| &clause.action);
                if let Some(ConflictAction::Update { .. }) = action {
                    on(insert.table, &[Privilege::Update, Privilege::Select]);
                }
            }
            // A condition, or a new value, can give away the row that it is computed from.
            Update(update) => on(update.table, &[Privilege::Update, Privilege::Select]),
            Delete(delete) => on(delete.table, &[Privilege::Delete, Privilege::Select]),
            LockRows(query) => {
                for target in &query.targets {
                    let (table, view) =
                        (ObjectId::Table(target.table), target.view.map(ObjectId::View));
                    self.privileges.push((view.unwrap_or(table), Privilege::Update));
                    self.locked_through.extend(view.map(|view| (table, view)));
                }
            }
            CopyIn(copy) if copy.format.compact => self.superuser = true,
            CopyIn(copy) => on(copy.table, &[Privilege::Insert]),
            Truncate(tables) => tables.iter().for_each(|&id| on(id, &[Privilege::Truncate])),
            Lock { relations, mode, .. } => {
                self.locks.extend(relations.iter().map(|&id| (id, *mode)))
            }
            Chain { steps, .. } => steps.iter().for_each(|step| self.add(step)),
            Explain(subject, ..) => self.add(subject),
            Ddl(ddl) if ddl.takes_superuser() => {
                (self.superuser, self.exempt) = (true, ddl.password_of().map(From::from));
            }
            Ddl(_) | Perform { effect: Effect::SetValue, .. } => self.is_for_owners = true,
            Empty | Query { .. } | CopyOut { .. } | Nothing(_) => {}
            Begin(_) | StartTransaction(_) | Commit { .. } => {}
            Rollback { .. } => self.is_free = true,
            Savepoint(_) | Release(_) | RollbackTo(_) | SetConstraints { .. } => {}
            SetTransaction(_) | SetSessionCharacteristics(_) | Set { .. } | Reset(_) | Show(_) => {}
            Perform { effect: Effect::SetConfig | Effect::Sleep, .. }
            | DiscardAll
            | DiscardTemporary
            | DiscardSequences => {}
            Listen(_) | Unlisten(_) | Notify { .. } => {}
            Perform { effect: Effect::Notify | Effect::Watch | Effect::Unwatch, .. } => {}
            // The worker of the other session decides.
            Perform { effect: Effect::CancelBackend | Effect::TerminateBackend, .. } => {}
            // What these run is bound, and so checked, by itself.
            Declare { .. } | Fetch { .. } | Close(_) => {}
            Prepare { .. } | Execute { .. } | Deallocate(_) => {}
            _ => self.superuser = true,
        }
    }

    /// Whether the statement's text names a table or a view.
    pub fn names_a_relation(&self) -> bool {
        !self.locks.is_empty()
            || self.privileges.iter().any(|(object, _)| !matches!(object, ObjectId::Sequence(_)))
    }

    /// Whether a migration could change its answer, even if it names no relation.
    pub fn names_schema(&self) -> bool {
        self.names_schema
    }

    /// Whether the statement administers the cluster, rather than uses it.
    pub fn is_administrative(&self) -> bool {
        self.superuser || self.is_for_owners
    }

    /// Fails unless `catalog` lets `role` run the statement.
    pub fn check(&self, role: RoleId, catalog: &Catalog) -> Result<()> {
        self.check_since(role, catalog, catalog)
    }

    /// The same, for a statement that was `bound` to an earlier catalog.
    pub fn check_since(&self, role: RoleId, bound: &Catalog, catalog: &Catalog) -> Result<()> {
        let roles = catalog.roles();
        let Some(role) = roles.get(role) else {
            if self.is_free {
                return Ok(());
            }
            bail!(INSUFFICIENT_PRIVILEGE, "this session's role has been dropped")
        };
        let is_exempt = self.exempt.as_ref().is_some_and(|it| it.is_empty() || *it == role.name);
        if self.superuser && !role.superuser && !is_exempt {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied: only a superuser may do this");
        }
        let mut schemas = self.schemas.iter().filter_map(|&id| catalog.namespaces().get(id));
        if let Some(closed) = schemas.find(|it| !catalog.allows_in(role, it, Privilege::Usage)) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {}", closed.name);
        }
        for &(object, mode) in &self.locks {
            // Locking a view locks all beneath it, by the rights of each view's owner.
            let beneath = views_beneath([object], catalog)
                .into_iter()
                .flat_map(|view| std::iter::repeat(acting_owner(view, catalog)).zip(&view.uses));
            let mut all = [(&**role, &object)].into_iter().chain(beneath);
            if let Some((_, &closed)) = all.find(|&(role, &it)| {
                !matches!(it, ObjectId::Sequence(_)) && !may_lock(role, (it, mode), catalog)
            }) {
                bail!(INSUFFICIENT_PRIVILEGE, "permission denied for {}", describe(closed, catalog))
            }
        }
        let lacked =
            self.privileges.iter().find(|&&need| !still_allows(role, need, bound, catalog));
        match lacked.map(|(object, _)| *object).or_else(|| self.closed_to_an_owner(bound, catalog))
        {
            // Its grants have been cleared away since, so there is no telling whether this one was revoked.
            Some(object)
                if let Some(gone) = bound.object(object)
                    && catalog.object(catalog.counterpart(object, bound)).is_none() =>
            {
                bail!(UNDEFINED_TABLE, "relation \"{}\" does not exist", gone.name())
            }
            Some(object) => {
                let object = catalog.counterpart(object, bound);
                let message = format!("permission denied for {}", describe(object, catalog));
                let mut error = Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message);
                error.hint = catalog.hides_rows(role, object).then(|| ROW_SECURITY.to_owned());
                Err(error)
            }
            None => Ok(()),
        }
    }

    /// Something that a view of the statement uses, as that was `bound`, and that the view's owner may not.
    fn closed_to_an_owner(&self, bound: &Catalog, catalog: &Catalog) -> Option<ObjectId> {
        // Most clusters have only superusers, and every statement comes this way.
        let mut roles = catalog.roles().iter().chain(bound.roles().iter());
        roles.find(|role| !role.superuser && role.id != RoleId::PUBLIC)?;
        let views = views_beneath(self.privileges.iter().map(|(object, _)| *object), bound);
        let is_met = |view: &View, need| {
            let owner = match catalog.view(view.id) {
                Some(latest) => Some(acting_owner(latest, catalog)),
                None => catalog.roles().get(acting_owner(view, bound).id).map(|it| &**it),
            };
            owner.is_some_and(|it| still_allows(it, need, bound, catalog))
        };
        let may_lock = |(table, top): (ObjectId, ObjectId)| {
            let (mut unvisited, mut reached) = (vec![top], BTreeSet::new());
            while let Some(id) = unvisited.pop() {
                if let (true, Some(Object::View(view))) = (reached.insert(id), bound.object(id)) {
                    let uses = view.uses.iter().copied();
                    unvisited.extend(uses.filter(|&it| is_met(view, (it, Privilege::Update))));
                }
            }
            reached.contains(&table)
        };
        let unread = |view: &View| view.uses.iter().map(to_use).find(|&need| !is_met(view, need));
        let unlocked = || Some(self.locked_through.iter().find(|&&it| !may_lock(it))?.0);
        views.into_iter().find_map(unread).map(|(object, _)| object).or_else(unlocked)
    }
}

/// The schemas on `path` that its role may use.
pub fn usable_schemas(path: &weir_plan::SearchPath, catalog: &Catalog) -> Vec<NamespaceId> {
    crate::viewpoint::Viewpoint::new(catalog, path.clone()).listed().to_vec()
}

/// Whether `catalog` gives `role` a privilege on an object of the `bound` one.
fn still_allows(
    role: &Role,
    (object, privilege): (ObjectId, Privilege),
    bound: &Catalog,
    catalog: &Catalog,
) -> bool {
    meets(role, (object, privilege), catalog)
        || meets(role, (catalog.counterpart(object, bound), privilege), catalog)
}

/// Whether `role` has what a statement needs. One that may set a sequence may draw from it too.
fn meets(role: &Role, need: (ObjectId, Privilege), catalog: &Catalog) -> bool {
    let is_shown = |id| SystemTable::with_id(id).is_some_and(SystemTable::is_for_monitors);
    catalog.allows(role, need.0, need.1)
        || matches!(need, (ObjectId::Table(id), Privilege::Select) if catalog.table(id).is_none() && is_shown(id))
            && catalog.roles().monitors(role)
        || matches!(need, (ObjectId::Sequence(_), Privilege::Usage))
            && catalog.allows(role, need.0, Privilege::Update)
}

pub(crate) fn allows(
    role: RoleId,
    object: ObjectId,
    privilege: Privilege,
    catalog: &Catalog,
) -> bool {
    catalog.roles().get(role).is_some_and(|role| catalog.allows(role, object, privilege))
}

/// The views among `objects`, and all the views beneath those.
fn views_beneath(objects: impl IntoIterator<Item = ObjectId>, catalog: &Catalog) -> Vec<&View> {
    let (mut unvisited, mut found) = (Vec::from_iter(objects), BTreeMap::new());
    while let Some(id) = unvisited.pop() {
        if let Some(Object::View(view)) = catalog.object(id)
            && found.insert(id, &**view).is_none()
        {
            unvisited.extend(&view.uses);
        }
    }
    found.into_values().collect()
}

fn may_lock(role: &Role, (object, mode): (ObjectId, LockMode), catalog: &Catalog) -> bool {
    privileges_to_lock(mode).iter().any(|&any| catalog.allows(role, object, any))
}

/// The privileges of which a role needs one to lock a relation in `mode`.
fn privileges_to_lock(mode: LockMode) -> &'static [Privilege] {
    use Privilege::{Delete, Insert, Select, Truncate, Update};
    match mode {
        LockMode::AccessShare => &[Select, Insert, Update, Delete, Truncate],
        LockMode::RowShare | LockMode::RowExclusive => &[Insert, Update, Delete, Truncate],
        _ => &[Update, Delete, Truncate],
    }
}

/// The privilege for taking rows or values from `object`.
fn to_use(&object: &ObjectId) -> (ObjectId, Privilege) {
    match object {
        ObjectId::Sequence(_) => (object, Privilege::Usage),
        _ => (object, Privilege::Select),
    }
}

/// Something that `view` names, and that its owner may not use.
pub(crate) fn closed_to_owner(view: &View, catalog: &Catalog) -> Option<ObjectId> {
    let owner = acting_owner(view, catalog);
    Some(view.uses.iter().map(to_use).find(|&need| !meets(owner, need, catalog))?.0)
}

pub(crate) fn describe(id: ObjectId, catalog: &Catalog) -> String {
    let system = SystemTable::with_id(TableId(id.oid())).map(|table| table.name());
    let described = catalog.object(id).map(crate::ddl::describe);
    described.unwrap_or_else(|| system.unwrap_or("a dropped relation").to_owned())
}
