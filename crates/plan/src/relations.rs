//! Lock modes on relations, and the mode that each change of the schema takes.
//!
//! The modes and their conflicts are PostgreSQL's. A statement has the same meaning in two catalogs
//! unless the [change](Relations::changed) between them conflicts with the relations that it uses.

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{HashMap, HashSet, IndexId, TableId};

use crate::{
    Catalog, Column, ForeignKey, Object, ObjectId, ReferentialAction, Table, Timing, View,
};

/// A way to lock a table, a view or a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    /// Taken to read it.
    AccessShare,
    /// Taken to check a foreign key against it.
    RowShare,
    /// Taken to write it.
    RowExclusive,
    /// Taken by DDL that is yet to be committed. It excludes only other DDL.
    ShareUpdateExclusive,
    /// Excludes writers.
    Share,
    /// Excludes writers and itself. Taken to change its constraints.
    ShareRowExclusive,
    /// Excludes all but plain readers.
    Exclusive,
    /// Excludes everyone. Taken to change its name, its columns or its query, and to drop it.
    AccessExclusive,
}

use LockMode::*;

impl LockMode {
    /// Every mode, weakest first.
    pub const ALL: [LockMode; 8] = [
        AccessShare,
        RowShare,
        RowExclusive,
        ShareUpdateExclusive,
        Share,
        ShareRowExclusive,
        Exclusive,
        AccessExclusive,
    ];

    const fn bit(self) -> u8 {
        1 << self as u8
    }

    /// The modes that conflict with it.
    pub fn rivals(self) -> impl Iterator<Item = LockMode> {
        LockMode::ALL.into_iter().filter(move |it| self.conflicts() & it.bit() != 0)
    }

    /// The bits of the modes that conflict with it. The strongest is on the left.
    fn conflicts(self) -> u8 {
        match self {
            AccessShare => 0b1000_0000,
            RowShare => 0b1100_0000,
            RowExclusive => 0b1111_0000,
            ShareUpdateExclusive => 0b1111_1000,
            Share => 0b1110_1100,
            ShareRowExclusive => 0b1111_1100,
            Exclusive => 0b1111_1110,
            AccessExclusive => 0b1111_1111,
        }
    }
}

/// The modes of everyday statements, none of which conflicts with another.
const WEAK: u8 = AccessShare.bit() | RowShare.bit() | RowExclusive.bit();

/// Some relations, each with one or more lock modes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relations(Vec<(ObjectId, u8)>);

impl Relations {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds one relation in one mode, and says whether that is new.
    pub fn insert(&mut self, relation: ObjectId, mode: LockMode) -> bool {
        let at = self.0.binary_search_by_key(&relation, |(id, _)| *id).unwrap_or_else(|at| {
            self.0.insert(at, (relation, 0));
            at
        });
        let is_new = self.0[at].1 & mode.bit() == 0;
        self.0[at].1 |= mode.bit();
        is_new
    }

    /// Each relation with each of its modes.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, LockMode)> {
        self.0.iter().flat_map(|&(id, bits)| {
            LockMode::ALL.into_iter().filter(move |it| bits & it.bit() != 0).map(move |it| (id, it))
        })
    }

    /// Each relation once.
    pub fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().map(|(id, _)| *id)
    }

    /// Whether it has `relation`, in any mode.
    pub fn names(&self, relation: ObjectId) -> bool {
        self.bits(relation) != 0
    }

    /// Whether it has every relation of `other`, in each of its modes there.
    pub fn covers(&self, other: &Relations) -> bool {
        other.0.iter().all(|&(id, bits)| bits & !self.bits(id) == 0)
    }

    /// Whether two transactions could not hold these and `other` at once.
    pub fn conflicts_with(&self, other: &Relations) -> bool {
        self.iter().any(|(id, mode)| other.bits(id) & mode.conflicts() != 0)
    }

    /// The relations and modes that both have.
    pub fn intersection(&self, other: &Relations) -> Relations {
        self.iter().filter(|&(id, mode)| other.bits(id) & mode.bit() != 0).collect()
    }

    /// The relations and modes that `other` lacks.
    pub fn without(&self, other: &Relations) -> Relations {
        self.iter().filter(|&(id, mode)| other.bits(id) & mode.bit() == 0).collect()
    }

    /// Those in the modes of everyday reads and writes.
    pub fn weak(&self) -> Relations {
        self.masked(WEAK)
    }

    /// Those in any other mode.
    pub fn strong(&self) -> Relations {
        self.masked(!WEAK)
    }

    /// Those that `catalog` has.
    pub fn existing_in(&self, catalog: &Catalog) -> Relations {
        Relations(self.0.iter().copied().filter(|(id, _)| catalog.object(*id).is_some()).collect())
    }

    fn masked(&self, mask: u8) -> Relations {
        let masked = self.0.iter().map(|&(id, bits)| (id, bits & mask));
        Relations(masked.filter(|(_, bits)| *bits != 0).collect())
    }

    fn bits(&self, relation: ObjectId) -> u8 {
        self.0.binary_search_by_key(&relation, |(id, _)| *id).map_or(0, |at| self.0[at].1)
    }

    /// Adds what it takes to read `relation`: itself, and all that is beneath it if it is a view.
    pub fn add_read(&mut self, relation: ObjectId, catalog: &Catalog) {
        self.add_with_beneath(relation, AccessShare, catalog);
    }

    /// Adds `relation` and all that is beneath it, in one mode. A system table needs no lock.
    pub fn add_with_beneath(&mut self, relation: ObjectId, mode: LockMode, catalog: &Catalog) {
        let mut unvisited = vec![relation];
        while let Some(id) = unvisited.pop() {
            if let Some(object) = catalog.object(id)
                && self.insert(id, mode)
                && let Object::View(view) = object
            {
                unvisited.extend(&view.uses);
            }
        }
    }

    /// Adds what it takes to insert into `table`: itself, and the tables that it refers to.
    pub fn add_insert(&mut self, table: TableId, catalog: &Catalog) {
        self.insert(ObjectId::Table(table), RowExclusive);
        for key in catalog.table(table).into_iter().flat_map(|table| &table.foreign_keys) {
            self.insert(ObjectId::Table(parent_of(key, catalog)), RowShare);
        }
    }

    /// Adds what it takes to keep new rows from referring to one of `table`. A staged write locks no parent's row, and
    /// waits only for those who have locked its own table.
    pub fn add_referrers(&mut self, table: TableId, catalog: &Catalog) {
        let keys = catalog.foreign_keys().filter(|(_, key)| parent_of(key, catalog) == table);
        self.extend(keys.map(|(child, _)| (ObjectId::Table(child.id), RowShare)));
    }

    /// Adds what it takes to update `table` or delete from it. That includes the tables that refer to it,
    /// and whatever their foreign keys' actions can reach.
    pub fn add_change(&mut self, table: TableId, catalog: &Catalog) {
        let acts =
            |action| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        let (mut reached, mut unvisited) = (HashSet::from_iter([table]), vec![table]);
        while let Some(parent) = unvisited.pop() {
            self.add_insert(parent, catalog);
            let keys = catalog.foreign_keys().filter(|(_, key)| parent_of(key, catalog) == parent);
            for (child, key) in keys {
                self.insert(ObjectId::Table(child.id), RowShare);
                if [key.on_delete, key.on_update].contains(&ReferentialAction::SetDefault) {
                    let defaults = key.columns.iter().flat_map(|&it| &child.columns[it].default);
                    defaults.for_each(|default| self.add_draws(default));
                }
                if (acts(key.on_delete) || acts(key.on_update)) && reached.insert(child.id) {
                    unvisited.push(child.id);
                }
            }
        }
    }

    /// Adds the sequences that `expr` draws from.
    fn add_draws(&mut self, expr: &Expr) {
        expr.visit(&mut |node| {
            if let Expr::NextValue(id) = node {
                self.insert(ObjectId::Sequence(*id), AccessShare);
            }
        });
    }

    /// The relations of `old` that `new` defines otherwise, each in the mode that excludes the
    /// transactions which could tell. Comments, plain indexes, readers and materializations do not count.
    pub fn changed(old: &Catalog, new: &Catalog) -> Relations {
        let mut changed = Relations::default();
        for before in old.objects() {
            let mode = match (before, new.object(before.id())) {
                (Object::Index(_), _) => None,
                // `DROP ROLE` must not wait for the transactions of that role.
                (_, Some(after))
                    if let Some((was, is)) = before.belongs().zip(after.belongs())
                        && was.owner != is.owner
                        && was.schema == is.schema
                        && new.roles().get(was.owner).is_none()
                        && before.clone().reassigned(is) == *after =>
                {
                    match after {
                        Object::Table(table) => change_of_table((table, old), (table, new)),
                        _ => None,
                    }
                }
                (Object::Table(table), _) if table.derivation.is_some() => None,
                (Object::Table(before), Some(Object::Table(after))) => {
                    change_of_table((before, old), (after, new))
                }
                (Object::View(before), Some(Object::View(after))) => {
                    (before != after && is_redefined(before, after)).then_some(AccessExclusive)
                }
                (before, after) => (Some(before) != after).then_some(AccessExclusive),
            };
            changed.extend(mode.map(|mode| (before.id(), mode)));
        }
        for reference in references(old).symmetric_difference(&references(new)) {
            let tables = [reference.child, reference.parent].map(ObjectId::Table);
            let existing = tables.into_iter().filter(|&id| old.object(id).is_some());
            changed.extend(existing.map(|id| (id, ShareRowExclusive)));
        }
        changed
    }

    /// The relations of `old` whose names `new` has given to others too. A search path may find those first.
    pub fn namesakes(old: &Catalog, new: &Catalog) -> Relations {
        let named = new
            .objects()
            .filter(|it| old.object(it.id()).is_none_or(|was| !was.is_shared_with(it)));
        let names = HashMap::from_iter(named.map(|it| (it.name(), it.id())));
        let hidden =
            old.objects().filter(|it| names.get(it.name()).is_some_and(|id| *id != it.id()));
        hidden.map(|it| (it.id(), AccessExclusive)).collect()
    }
}

impl Extend<(ObjectId, LockMode)> for Relations {
    fn extend<I: IntoIterator<Item = (ObjectId, LockMode)>>(&mut self, locks: I) {
        locks.into_iter().for_each(|(relation, mode)| _ = self.insert(relation, mode));
    }
}

impl FromIterator<(ObjectId, LockMode)> for Relations {
    fn from_iter<I: IntoIterator<Item = (ObjectId, LockMode)>>(locks: I) -> Relations {
        let mut relations = Relations::default();
        relations.extend(locks);
        relations
    }
}

fn parent_of(key: &ForeignKey, catalog: &Catalog) -> TableId {
    catalog.index(key.references).expect("a foreign key has a referent").table
}

/// Compares every field but the few that are known not to matter, so that a new one is not overlooked.
fn is_redefined(old: &View, new: &View) -> bool {
    // Its plan changes with the relations beneath it, which have locks of their own.
    let View { query, key_origins, readers, comment, column_comments, .. } = old.clone();
    *old != View { query, key_origins, readers, comment, column_comments, ..new.clone() }
}

fn change_of_table(old: (&Table, &Catalog), new: (&Table, &Catalog)) -> Option<LockMode> {
    let [before, after] = [old, new].map(|(table, catalog)| catalog.indexes_of(table.id));
    if std::ptr::eq(old.0, new.0) && before == after {
        None
    } else if shape(old) != shape(new) {
        Some(AccessExclusive)
    } else {
        (rules(old) != rules(new)).then_some(ShareRowExclusive)
    }
}

/// A table without its constraints, its comments and the columns that SQL cannot see.
fn shape((table, catalog): (&Table, &Catalog)) -> (Table, Vec<usize>) {
    let plain = |column: &Column| Column { comment: None, not_null: false, ..column.clone() };
    let (numbers, columns) = table.visible_columns().map(|(n, column)| (n, plain(column))).unzip();
    // A bulk load keeps the storage, and `TRUNCATE` does not.
    let primary = catalog.primary_key(table).storage();
    let (checks, foreign_keys, comment) = Default::default();
    (Table { columns, primary, checks, foreign_keys, comment, ..table.clone() }, numbers)
}

/// A constraint. An index is known by its storage, as the locks on its keys are, since a bulk load changes its id.
#[derive(PartialEq, Eq, Hash)]
enum Rule<'a> {
    NotNull(usize),
    Check(&'a str, &'a Expr),
    Unique(&'a str, IndexId, &'a [usize], Option<&'a Expr>, bool),
}

fn rules<'a>((table, catalog): (&'a Table, &'a Catalog)) -> HashSet<Rule<'a>> {
    let required = table.visible_columns().filter(|(_, column)| column.not_null);
    let unique = catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive());
    (required.map(|(number, _)| Rule::NotNull(number)))
        .chain(table.checks.iter().map(|check| Rule::Check(&check.name, &check.expr)))
        .chain(unique.map(|index| {
            Rule::Unique(
                &index.name,
                index.storage(),
                &index.columns,
                index.predicate(),
                index.clauses.equates_nulls,
            )
        }))
        .collect()
}

/// A foreign key, likewise.
#[derive(PartialEq, Eq, Hash)]
struct Reference<'a> {
    name: &'a str,
    child: TableId,
    parent: TableId,
    referent: IndexId,
    columns: (&'a [usize], &'a [usize]),
    behavior: (ReferentialAction, ReferentialAction, Timing, [bool; 2]),
}

fn references(catalog: &Catalog) -> HashSet<Reference<'_>> {
    let references = catalog.foreign_keys().filter_map(|(child, key)| {
        let index = catalog.index(key.references)?;
        Some(Reference {
            name: &key.name,
            child: child.id,
            parent: index.table,
            referent: index.storage(),
            columns: (&key.columns, &index.columns),
            behavior: (
                key.on_delete,
                key.on_update,
                key.timing,
                [key.skips_checks, key.skips_actions],
            ),
        })
    });
    references.collect()
}

#[test]
fn conflicts_are_mutual_and_spare_the_weak_modes() {
    for (a, b) in LockMode::ALL.into_iter().flat_map(|a| LockMode::ALL.map(|b| (a, b))) {
        assert_eq!(a.conflicts() & b.bit() != 0, b.conflicts() & a.bit() != 0, "{a:?}, {b:?}");
        assert!(a.bit() & WEAK == 0 || a.conflicts() & WEAK == 0, "{a:?}");
    }
}
