//! What must be true of a catalog as a whole, whichever statement has made it.
//!
//! Release 0.2 could store a catalog with faults. So a change is refused only for a fault that it adds, and an old one
//! can be mended, a statement at a time.

use std::collections::BTreeSet;

use weir_plan::{Catalog, Object, ObjectId, RoleId, Table, is_system_table};
use weir_types::{Error, Result, SqlState, TableId, fuel};

use super::dependents::{CircleSearch, circle};
use super::editor::describe;
use super::orphans::is_missing;
use super::sequence::sequences_of_default;
use crate::optimize::columns_read;

/// What can be wrong with an object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// It is a view that uses itself, or uses one that does.
    Circle,
    /// It refers to this object, which does not exist.
    Dangling(ObjectId),
    /// It reads this column, which does not exist.
    DroppedColumn(TableId, usize),
    NoSchema,
    NoOwner,
    /// Another object has its name.
    Hidden,
}

/// Fails if `after` has a fault that `before` had not.
pub fn check_integrity(before: &Catalog, after: &Catalog) -> Result<()> {
    let (mut old_circles, mut circles) = Default::default();
    for object in after.objects() {
        fuel::check_stop()?;
        let found = faults(object, after, &mut circles);
        let old = before.object(object.id()).filter(|_| !found.is_empty());
        let old = old.map(|old| faults(old, before, &mut old_circles)).unwrap_or_default();
        let outcome = match found.difference(&old).next() {
            None => continue,
            Some(Fault::Circle) => return Err(circle(object.name())),
            Some(Fault::Dangling(id)) => {
                let missing = before.object(*id).map_or(format!("object {}", id.oid()), describe);
                format!("refer to {missing}, which does not exist")
            }
            Some(Fault::DroppedColumn(..)) => "read a column that does not exist".to_owned(),
            Some(Fault::NoSchema) => "be in no schema".to_owned(),
            Some(Fault::NoOwner) => "have no owner".to_owned(),
            Some(Fault::Hidden) => "share its name".to_owned(),
        };
        let message = format!("{} would {outcome}", describe(object));
        return Err(Error::new(SqlState::INTERNAL_ERROR, message).with_hint("Drop that first."));
    }
    let is_orphan = |id, catalog: &Catalog| {
        catalog.namespaces().get(id).is_some_and(|it| is_missing(it.owner, catalog))
    };
    if let Some(it) =
        after.namespaces().all().find(|it| is_orphan(it.id, after) && !is_orphan(it.id, before))
    {
        let message = format!("{} {} would have no owner", it.kind(), it.name);
        return Err(Error::new(SqlState::INTERNAL_ERROR, message));
    }
    let mut changed = after.roles().iter().filter(|&it| before.roles().get(it.id) != Some(it));
    match changed.find(|it| is_own_member(it.id, after) && !is_own_member(it.id, before)) {
        Some(role) => {
            let message = format!("role \"{}\" would be a member of itself", role.name);
            Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message))
        }
        None => Ok(()),
    }
}

fn faults(object: &Object, catalog: &Catalog, circles: &mut CircleSearch) -> BTreeSet<Fault> {
    let (mut found, mut used, mut columns) = (BTreeSet::new(), object.mentions(), BTreeSet::new());
    match object {
        // What Weir has made for itself may outlast its sources until it is swept away.
        Object::Table(table) if !table.is_visible() => return found,
        Object::Index(index) if catalog.table(index.table).is_some_and(|it| !it.is_visible()) => {
            return found;
        }
        Object::Table(table) => {
            let keys = table.foreign_keys.iter().map(|key| key.references);
            used.extend(keys.chain([table.primary]).map(ObjectId::Index));
            used.extend(table.visible_columns().flat_map(|(_, it)| sequences_of_default(it)));
            columns.extend(columns_used_by(table).map(|column| (table.id, column)));
        }
        Object::Index(index) => {
            used.insert(ObjectId::Table(index.table));
            let tested = index.predicate().into_iter().flat_map(|it| it.columns());
            let held = index.columns.iter().chain(&index.clauses.included).copied();
            columns.extend(held.chain(tested).map(|column| (index.table, column)));
        }
        Object::View(view) => {
            used.extend(&view.uses);
            columns = columns_read(&view.query.plan);
            found.extend(circles.finds_one_under(view, catalog).then_some(Fault::Circle));
        }
        Object::Sequence(sequence) => columns.extend(sequence.owner),
        Object::Enum(_) | Object::Routine(_) | Object::Domain(_) => {}
    }
    used.retain(|&id| catalog.object(id).is_none() && !is_system_table(TableId(id.oid())));
    found.extend(used.into_iter().map(Fault::Dangling));
    for (table, number) in columns.into_iter().filter(|&(table, _)| !is_system_table(table)) {
        let column = catalog.table(table).and_then(|table| table.columns.get(number));
        if column.is_none_or(|column| column.is_vacant()) {
            found.insert(Fault::DroppedColumn(table, number));
        }
    }
    let belongs = catalog.belonging(object);
    found.extend(catalog.namespaces().get(belongs.schema).is_none().then_some(Fault::NoSchema));
    found.extend(
        object.belongs().filter(|it| is_missing(it.owner, catalog)).map(|_| Fault::NoOwner),
    );
    let namesake = catalog.named(belongs.schema, object.name()).filter(|it| it.id() != object.id());
    match object {
        Object::Routine(_) => {}
        Object::Index(index) if index.implicit || !index.ready => {}
        _ => found.extend(namesake.map(|_| Fault::Hidden)),
    }
    found
}

/// Fails if a part of `table` has outlived a column that it reads, and so cannot be copied.
pub(super) fn check_reads_no_dropped_column(table: &Table, catalog: &Catalog) -> Result<()> {
    let predicates = catalog.indexes_of(table.id).iter().filter_map(|index| index.predicate());
    let mut read = columns_used_by(table).chain(predicates.flat_map(|it| it.columns()));
    if read.any(|column| table.columns[column].is_vacant()) {
        let message =
            format!("a part of table {} reads a column that has been dropped", table.name);
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, message)
            .with_hint("Drop that check, index or generated column."));
    }
    Ok(())
}

/// The columns that the constraints and the generated columns of `table` read.
fn columns_used_by(table: &Table) -> impl Iterator<Item = usize> {
    let checks = table.checks.iter().map(|check| &check.expr);
    let computed = checks.chain(table.generated_columns().map(|(_, value)| value));
    let referring = table.foreign_keys.iter().flat_map(|key| &key.columns).copied();
    computed.flat_map(|expr| expr.columns()).chain(referring)
}

fn is_own_member(id: RoleId, catalog: &Catalog) -> bool {
    let groups = catalog.roles().get(id).map(|role| catalog.roles().memberships(role));
    groups.into_iter().flatten().any(|group| group.member_of.contains(&id))
}
