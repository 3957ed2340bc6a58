//! The parts of the schema that give a transaction's statements their meaning.
//!
//! A transaction's statements are bound to the schema of its snapshot. If a migration changes a part
//! that they relied on, they would not have done the same after it, so the transaction must count as
//! the earlier of the two.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{Digest, HashSet, IndexId, Key, Row, TableId, Type, ViewId};

use crate::{
    Catalog, Column, Index, Object, ObjectId, Privilege, ReferentialAction, RoleId, Table, Timing,
    View,
};

/// Something about the schema that a statement has relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Premise {
    /// The name of a relation or a sequence that it named.
    Name(ObjectId),
    /// The query of a view that it read, directly or through another view.
    View(ViewId),
    /// Which column of a table has some name, or that none has. Made by [`Premise::column_name`].
    ColumnName(TableId, u16),
    /// The whole list of a table's columns, as for `*`.
    Columns(TableId),
    /// That a column exists to which it gave a value, or by which a foreign key acted, and how it rounds.
    Assigned(TableId, usize),
    /// The default of a column to which it gave no value. Having no default counts as one.
    Default(TableId, usize),
    /// A unique index that its `ON CONFLICT` asked for, or found a row in.
    Arbiter(IndexId),
    /// The foreign keys that refer to a table, if one of them acted or the table was truncated.
    Referrers(TableId),
    /// What its role may do to an object.
    Grants(RoleId, ObjectId),
    /// That no constraint is dropped. A statement broke one, and its transaction went on.
    Constraints,
    /// All that SQL can see of the schema, for a statement that left no record of what it looked at.
    Everything,
    /// That nothing has been copied from a table to something that was not there yet when it wrote that table.
    Uncopied(TableId, Novelty),
}

/// What a migration has made, that the values in a table may be copied to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Novelty {
    /// A column of that table.
    Column(usize),
    /// Another definition of one.
    Definition(usize),
    /// Another table. If that does not refer to it, this is new only along with its newest column, which is given.
    Table(TableId, Option<u16>),
    /// Any of these, to a writer that could not be asked because its worker had been removed from the cluster.
    Unasked,
}

impl Novelty {
    /// Whether `catalog` lacks this novelty of `source`. It can tell that only of a column or a table.
    pub fn is_missing_from(self, catalog: &Catalog, source: TableId) -> bool {
        let columns = catalog.table(source).map_or(&[][..], |table| &table.columns);
        let lacks = |number: usize| columns.get(number).is_none_or(|column| column.dropped);
        match self {
            Novelty::Column(number) => lacks(number),
            Novelty::Definition(_) | Novelty::Unasked => false,
            Novelty::Table(table, newest) => {
                catalog.table(table).is_none() && newest.map(usize::from).is_none_or(lacks)
            }
        }
    }
}

/// The premises of a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Premises {
    /// The version of the catalog that they were taken from.
    pub version: u64,
    /// What it relied on.
    pub used: BTreeSet<Premise>,
}

/// The rows of a table that were read. Unlike a [`Read`](crate::Read), it outlives any index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowsRead {
    /// The table.
    pub table: TableId,
    /// The columns that the rows were found by. With none, it is every row.
    pub columns: Vec<usize>,
    /// Their values.
    pub key: Key,
    /// Whether all that was learnt is that there is such a row.
    pub is_presence: bool,
}

impl RowsRead {
    /// Every row of `table`.
    pub fn all(table: TableId) -> RowsRead {
        RowsRead { table, columns: Vec::new(), key: Key::default(), is_presence: false }
    }

    /// Whether the reader would have noticed this change to a row of the table.
    pub fn meets(&self, before: Option<&Row>, after: Option<&Row>) -> bool {
        let has = |row: Option<&Row>| row.is_some_and(|row| row.key(&self.columns) == self.key);
        match self.is_presence {
            true => has(before) && !has(after),
            false => before != after && (has(before) || has(after)),
        }
    }
}

impl Premise {
    /// What `name` means in `table`. A short hash stands for the name, so that a transaction can
    /// have only so many of these.
    pub fn column_name(table: TableId, name: &str) -> Premise {
        Premise::ColumnName(table, Digest::of(name.as_bytes()).0 as u16)
    }

    /// The views among `objects`, and all the views beneath those.
    pub fn of_views(objects: &BTreeSet<ObjectId>, catalog: &Catalog) -> BTreeSet<Premise> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(objects));
        while let Some(object) = unvisited.pop() {
            if let ObjectId::View(id) = *object
                && found.insert(Premise::View(id))
            {
                unvisited.extend(catalog.view(id).into_iter().flat_map(|view| &view.uses));
            }
        }
        found
    }

    /// The defaults that a row made for `old` takes, because `catalog` has more columns.
    pub fn of_later_columns(old: &Table, catalog: &Catalog) -> impl Iterator<Item = Premise> {
        let columns = catalog.table(old.id).into_iter().flat_map(|new| new.visible_columns());
        // A column that is still being added is there already, and looks like a dropped one.
        let later =
            columns.filter(|(number, _)| old.columns.get(*number).is_none_or(|c| c.dropped));
        later.map(|(number, _)| Premise::Default(old.id, number))
    }

    /// What a write to `old` relies on, because `latest` defines its columns otherwise.
    pub fn of_new_definitions(old: &Table, latest: &Catalog) -> impl Iterator<Item = Premise> {
        let columns = latest.table(old.id).into_iter().flat_map(|new| new.visible_columns());
        let other = columns.filter(|(number, new)| {
            !old.columns.get(*number).is_some_and(|it| it.is_filled_like(new))
        });
        other.map(|(number, _)| Premise::Uncopied(old.id, Novelty::Definition(number)))
    }

    /// Those of reading the column `old` of `table`, if it has become `new` and its values show other digits there.
    pub fn of_reading(
        table: TableId,
        old: &Column,
        new: &Column,
    ) -> impl Iterator<Item = Premise> + use<> {
        let reads_otherwise = old.ty == Type::Float4 && new.ty == Type::Float8;
        let premises = || [Premise::column_name(table, &old.name), Premise::Columns(table)];
        reads_otherwise.then(premises).into_iter().flatten()
    }

    /// Whether it is of a view or a column's default that was `known`, and `latest` has replaced that, or has dropped or
    /// renamed the view. A row that was made by the old one must not appear once that change is complete.
    pub fn is_superseded(self, known: &Catalog, latest: &Catalog) -> bool {
        match self {
            Premise::View(id) => is_redefined(ObjectId::View(id), known, latest),
            Premise::Default(table, _) => known
                .table(table)
                .is_some_and(|old| changed_defaults(old, latest).any(|it| it == self)),
            _ => false,
        }
    }

    /// The object whose name this is about.
    pub fn named(self) -> Option<ObjectId> {
        if let Premise::Name(object) = self { Some(object) } else { None }
    }

    /// The names that mean something else once `old` has become `new`.
    pub fn renamed(old: &Object, new: &Object) -> BTreeSet<Premise> {
        let mut renamed = BTreeSet::new();
        renamed.extend((old.name() != new.name()).then_some(Premise::Name(old.id())));
        if let (Object::Table(old), Object::Table(new)) = (old, new) {
            for (_, Column { name, .. }) in old.visible_columns().chain(new.visible_columns()) {
                if old.column_named(name) != new.column_named(name) {
                    renamed.extend([Premise::column_name(old.id, name), Premise::Columns(old.id)]);
                }
            }
        }
        renamed
    }

    /// The premises that hold in `old` and not in `new`.
    pub fn altered(old: &Catalog, new: &Catalog) -> BTreeSet<Premise> {
        let mut altered = BTreeSet::new();
        for before in old.objects().filter(|object| is_users(object)) {
            let after = new.object(before.id()).filter(|object| is_users(object));
            match after {
                Some(after) if after == before => continue,
                Some(after) => altered.append(&mut Premise::renamed(before, after)),
                None => _ = altered.insert(Premise::Name(before.id())),
            }
            match before {
                Object::View(view) if is_replaced(view, new) => {
                    altered.insert(Premise::View(view.id));
                }
                Object::Table(table) if let Some(Object::Table(after)) = after => {
                    altered.extend(altered_columns(table, after));
                }
                Object::Index(index) if index.is_exclusive() => {
                    let is_kept = new.index(index.id).is_some_and(|after| after.is_exclusive());
                    altered.extend((!is_kept).then_some(Premise::Arbiter(index.id)));
                }
                _ => {}
            }
        }
        let (before, after) = (references(old), references(new));
        let unmatched = before.symmetric_difference(&after);
        altered.extend(unmatched.map(|reference| Premise::Referrers(reference.parent)));
        let is_laxer = old.tables().any(|table| loses_a_constraint(table, old, new));
        altered.extend(is_laxer.then_some(Premise::Constraints));
        altered.extend(revoked(old, new));
        let differs = old.roles() != new.roles()
            || names(old) != names(new)
            || old.objects().any(|object| is_redefined(object.id(), old, new));
        altered.extend(differs.then_some(Premise::Everything));
        altered
    }
}

/// The premises of storing a value in `table`, or in a column of it, under a name that `latest` has changed.
///
/// Renaming is how a table or a column is replaced. Its rows are copied next, perhaps by a client, and a
/// writer that came after that would be lost with the original. So such a writer must come before the rename.
pub fn renamed_destinations(table: &Table, latest: &Catalog) -> BTreeSet<Premise> {
    let Some(now) = latest.table(table.id) else { return BTreeSet::new() };
    let (mut premises, has_moved) = (BTreeSet::new(), now.name != table.name);
    if has_moved {
        // A foreign key's action, or `TRUNCATE ... CASCADE`, writes a table without naming it.
        premises.extend([Premise::Name(ObjectId::Table(table.id)), Premise::Referrers(table.id)]);
    }
    for (number, old) in table.visible_columns() {
        let new = now.columns.get(number);
        let is_renamed = has_moved || new.is_some_and(|new| !new.dropped && new.name != old.name);
        premises.extend(is_renamed.then_some(Premise::Assigned(table.id, number)));
        // A writer that took its default did not name it. So it can come second, for as long as it would do
        // the same there: until the column has a successor or another default.
        let has_successor = now.column_named(&old.name).is_some_and(|other| other != number)
            || (is_renamed && Premise::of_later_columns(table, latest).next().is_some());
        let is_changed = is_renamed && new.is_some_and(|new| has_other_default(Some(old), new));
        if old.default.is_some() && (has_successor || is_changed) {
            premises.insert(Premise::Default(table.id, number));
        }
    }
    premises
}

/// The premises of taking those defaults of `table` that `latest` has changed. One that has gone with its
/// sequence is not among them: whoever took it may go on drawing.
pub fn changed_defaults(table: &Table, latest: &Catalog) -> impl Iterator<Item = Premise> {
    let has_sequences = |default: &Expr| {
        let mut has_all = true;
        default.visit(&mut |node| {
            has_all &= !matches!(node, Expr::NextValue(id) if latest.sequence(*id).is_none());
        });
        has_all
    };
    let changed = table.visible_columns().filter(move |&(number, old)| {
        let new = latest.table(table.id).and_then(|now| now.columns.get(number));
        new.is_some_and(|new| !new.dropped && has_other_default(Some(old), new))
            && old.default.as_ref().is_none_or(has_sequences)
    });
    changed.map(|(number, _)| Premise::Default(table.id, number))
}

/// Whether a `table` of `old` has some constraint that it lacks in `new`.
pub fn loses_a_constraint(table: &Table, old: &Catalog, new: &Catalog) -> bool {
    let kept = HashSet::from_iter(new.table(table.id).into_iter().flat_map(|it| rules(it, new)));
    rules(table, old).iter().any(|rule| !kept.contains(rule))
}

/// Whether a table or a view of `old` has another name, other columns, defaults or constraints, or
/// another query in `new`. Its other indexes do not count, and nor do its stored tables.
pub fn is_redefined(id: ObjectId, old: &Catalog, new: &Catalog) -> bool {
    let columns = |table: &Table| {
        let plain = |(n, column): (usize, &Column)| (n, Column { comment: None, ..column.clone() });
        Vec::from_iter(table.visible_columns().map(plain))
    };
    match (old.object(id).filter(|object| is_users(object)), new.object(id)) {
        (Some(Object::Table(before)), Some(Object::Table(after))) => {
            before.name != after.name
                || (before != after && columns(before) != columns(after))
                || rules(before, old) != rules(after, new)
        }
        (Some(Object::View(before)), Some(after)) => {
            before.name != after.name() || is_replaced(before, new)
        }
        (Some(Object::Table(_) | Object::View(_)), None) => true,
        _ => false,
    }
}

/// Whether `object` is published, and is not one that Weir has made for itself.
fn is_users(object: &Object) -> bool {
    match object {
        Object::Table(table) => table.derivation.is_none(),
        Object::Index(index) => index.ready && !index.implicit,
        Object::View(_) | Object::Sequence(_) | Object::Enum(_) => true,
    }
}

fn names(catalog: &Catalog) -> BTreeSet<&str> {
    catalog.objects().filter(|object| is_users(object)).map(Object::name).collect()
}

/// Whether `catalog` lacks the view, or gives it another query.
pub fn is_replaced(old: &View, catalog: &Catalog) -> bool {
    let Some(new) = catalog.view(old.id) else { return true };
    // Its plan is no guide, since that changes with the tables beneath it.
    let (was, is) = (&old.definition, &new.definition);
    (&was.sql, &was.vocabulary, &was.zone) != (&is.sql, &is.vocabulary, &is.zone)
}

/// What a row that is written to `new` gets otherwise than one that was written to `old`, or shows otherwise.
fn altered_columns(old: &Table, new: &Table) -> Vec<Premise> {
    let mut altered = Vec::new();
    for (number, after) in new.columns.iter().enumerate() {
        // One that was still being added is like one that was not there.
        let before = old.columns.get(number).filter(|column| !column.dropped);
        if before.is_some_and(|before| after.dropped || rounds_otherwise(before, after)) {
            altered.push(Premise::Assigned(old.id, number));
        }
        altered.extend(before.into_iter().flat_map(|it| Premise::of_reading(old.id, it, after)));
        if !after.dropped && has_other_default(before, after) {
            altered.push(Premise::Default(old.id, number));
        }
    }
    altered
}

/// Whether a value that fitted `old` is stored with other digits in the wider `new`.
fn rounds_otherwise(old: &Column, new: &Column) -> bool {
    matches!(
        (&old.ty, &new.ty),
        (Type::Float4, Type::Float8) | (Type::Numeric(Some(_)), Type::Numeric(None))
    )
}

/// Whether a row that is inserted now gets another default than one from when the column was `old`.
fn has_other_default(old: Option<&Column>, new: &Column) -> bool {
    match (old, &new.default) {
        // The expression is no guide, since widening the column changes it.
        (Some(old), default) => {
            old.default_definition != new.default_definition
                || old.default.is_some() != default.is_some()
                || (default.is_some() && rounds_otherwise(old, new))
        }
        // Older rows get the default that the column was added with, which may have been changed at once.
        (None, None) => !new.missing.is_null(),
        // One that is not a literal, such as `now()`, is computed again for each new row.
        (None, Some(default)) => default.as_literal() != Some(&new.missing),
    }
}

/// A constraint, without the ids of indexes, which `TRUNCATE` and large loads change.
#[derive(PartialEq, Eq, Hash)]
enum Rule<'a> {
    NotNull(usize),
    Check(&'a str, &'a Expr),
    Unique(&'a str, &'a [usize], Option<&'a Expr>),
    ForeignKey(&'a str, Reference<'a>),
}

/// A foreign key, likewise, and without its name.
#[derive(PartialEq, Eq, Hash)]
struct Reference<'a> {
    child: TableId,
    parent: TableId,
    columns: (&'a [usize], &'a [usize]),
    behavior: (ReferentialAction, ReferentialAction, Timing),
}

fn rules<'a>(table: &'a Table, catalog: &'a Catalog) -> Vec<Rule<'a>> {
    let required = table.visible_columns().filter(|(_, column)| column.not_null);
    let unique = catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive());
    let mut unique = Vec::from_iter(unique);
    unique.sort_by_key(|index| &index.name);
    let keys = table.foreign_keys.iter().zip(references_from(table, catalog));
    (required.map(|(number, _)| Rule::NotNull(number)))
        .chain(table.checks.iter().map(|check| Rule::Check(&check.name, &check.expr)))
        .chain(unique.into_iter().map(|i| Rule::Unique(&i.name, &i.columns, i.predicate())))
        .chain(keys.map(|(key, reference)| Rule::ForeignKey(&key.name, reference)))
        .collect()
}

fn references(catalog: &Catalog) -> HashSet<Reference<'_>> {
    catalog.tables().flat_map(|table| references_from(table, catalog)).collect()
}

fn references_from<'a>(
    table: &'a Table,
    catalog: &'a Catalog,
) -> impl Iterator<Item = Reference<'a>> {
    table.foreign_keys.iter().map(|key| {
        let index: &Index = catalog.index(key.references).expect("a foreign key has a referent");
        Reference {
            child: table.id,
            parent: index.table,
            columns: (&key.columns, &index.columns),
            behavior: (key.on_delete, key.on_update, key.timing),
        }
    })
}

/// The objects on which some role has lost a privilege, each with that role.
fn revoked(old: &Catalog, new: &Catalog) -> Vec<Premise> {
    use Privilege::*;
    let (before, after) = (old.roles(), new.roles());
    let mut revoked = Vec::new();
    for role in before.iter().filter(|_| before != after) {
        let is_lost = |object, privilege| {
            before.allow(role, object, privilege)
                && after.get(role.id).is_none_or(|role| !after.allow(role, object, privilege))
        };
        let privileges = [Select, Insert, Update, Delete, Truncate, Usage];
        let objects = old.objects().filter(|object| is_users(object)).map(Object::id);
        let lost = objects.filter(|&object| privileges.iter().any(|&p| is_lost(object, p)));
        revoked.extend(lost.map(|object| Premise::Grants(role.id, object)));
    }
    revoked
}
