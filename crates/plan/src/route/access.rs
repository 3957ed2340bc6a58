//! Chooses the index at the end of a route, and says which one it would like.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_expr::{Expr, SortKey};
use weir_types::{IndexId, Key, TableId, Type, Value};

use super::{Route, Way};
use crate::{Catalog, Derivation, Groups, Index, Reduce, RowOrder, Selection, Table};

/// The [`selectivity`] of a column that names a row, here or in another table.
pub(super) const IDENTIFIER: u8 = 2;

/// How a [`Route`] reads an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Access {
    /// The index.
    pub index: IndexId,
    /// The values of its leading columns. With none, every shard is read.
    pub key: Vec<Given>,
    /// The pins that are not among those.
    pub untested: Vec<usize>,
    /// If the selection makes groups, and no group has rows in two of the lookups of one probe: the group columns
    /// by which each lookup's rows come in runs.
    pub sorted_by: Option<Vec<usize>>,
}

/// Where the value of a column comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Given {
    /// The probe's value for this pin.
    Pin(usize),
    /// The selection's filter passes no other.
    Literal(Value),
}

/// An index that would spare a route from testing its pins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Need {
    /// The table.
    pub table: TableId,
    /// The columns that it must be keyed by, in any order.
    pub key: Vec<usize>,
    /// A column that must follow those.
    pub next: Option<usize>,
    /// Columns that had best follow, if an index has to be made.
    pub suffix: Vec<usize>,
    /// All the pins, and what is made of the rows.
    pins: Vec<Expr>,
    selection: Selection,
}

impl Access {
    /// The best index on disk, unless `table` is a materialization that is better computed.
    pub(super) fn on_disk(
        catalog: &Catalog,
        table: &Table,
        pins: &[Expr],
        selection: &Selection,
    ) -> Option<Access> {
        let indexes = catalog.indexes_of(table.id).iter();
        let indexes = indexes.filter(|index| index.ready && catalog.is_on_disk(index));
        let indexes = indexes.filter(|index| holds_all(catalog, index, pins, selection));
        let fits = indexes.map(|index| (index, Access::of(index, catalog, pins, selection)));
        let weighed = fits.map(|(index, access)| {
            let weight = |given: &Given| match given {
                Given::Pin(pin) => usize::from(selectivity(catalog, table, &pins[*pin])),
                Given::Literal(_) => 0,
            };
            let next = index.columns.get(access.key.len());
            let is_bounded = next.is_some_and(|next| bounded(selection).contains(next));
            let weight = (
                access.is_single(index),
                access.key.iter().map(weight).sum::<usize>(),
                access.key.len(),
                is_bounded,
                access.sorted_by.as_ref().map(Vec::len),
            );
            (weight, access)
        });
        // The last of equals is taken, and the primary key is the oldest.
        let (_, best) = weighed.rev().max_by_key(|(weight, _)| *weight)?;
        let is_by_primary_key = || {
            catalog.primary_key(table).columns.iter().all(|&it| pins.contains(&Expr::Column(it)))
        };
        let is_computed =
            catalog.is_virtual(table.id) && (best.key.is_empty() || is_by_primary_key());
        (!is_computed).then_some(best)
    }

    /// The index of the table that `leaf` reads which has the values of pin `nth` in order, under most of the others.
    pub(super) fn in_order_of(leaf: &Route, nth: usize, catalog: &Catalog) -> Option<Access> {
        let (next, mut pins) = (SortKey::ascending(leaf.pins[nth].as_column()?), leaf.pins.clone());
        pins[nth] = Expr::NULL;
        let indexes = catalog.indexes_of(leaf.table.id).iter();
        let indexes = indexes.filter(|it| it.ready && !it.is_sparse());
        let fitting = indexes.filter(|it| catalog.is_on_disk(it)).filter_map(|index| {
            let access = Access::of(index, catalog, &pins, &leaf.selection);
            let order = RowOrder::of(index, catalog);
            (order.columns.get(access.key.len()) == Some(&next)).then_some(access)
        });
        fitting.rev().max_by_key(|access| (access.pins_in_key(), access.key.len()))
    }

    /// What `index` can do for these `pins`.
    fn of(index: &Index, catalog: &Catalog, pins: &[Expr], selection: &Selection) -> Access {
        let given = |&column: &usize| {
            let pin = pins.iter().position(|pin| pin.as_column() == Some(column));
            pin.map(Given::Pin).or_else(|| literal_of(column, selection).map(Given::Literal))
        };
        let key = Vec::from_iter(index.key_columns().iter().map_while(given));
        let untested = (0..pins.len()).filter(|&pin| !key.contains(&Given::Pin(pin))).collect();
        let rest = RowOrder::of(index, catalog).columns.split_off(key.len());
        let sorted_by = grouped(selection).map(|grouped| {
            let place = |column| grouped.iter().position(|&it| it == Some(column));
            Vec::from_iter(rest.iter().map_while(|next| place(next.column)))
        });
        let sorted_by = sorted_by.filter(|columns| !columns.is_empty() || !key.is_empty());
        Access { index: index.id, key, untested, sorted_by }
    }

    /// Whether a probe without NULL finds one row at most. That tells its usual cost, and no answer may rest on it.
    fn is_single(&self, index: &Index) -> bool {
        index.unique && self.key.len() == index.columns.len()
    }

    /// Whether every probe does. Any number of rows may share a unique key that has a NULL, unless it is the primary key.
    fn is_always_single(&self, index: &Index, catalog: &Catalog) -> bool {
        let table = catalog.table(index.table).expect("an index has a table");
        let excludes_null = |(given, &column): (&Given, &usize)| {
            matches!(given, Given::Literal(_)) || table.columns[column].not_null
        };
        self.is_single(index)
            && (index.id == table.primary || self.key.iter().zip(&index.columns).all(excludes_null))
    }

    /// See [`is_single`](Self::is_single).
    pub(super) fn is_single_in(&self, catalog: &Catalog) -> bool {
        catalog.index(self.index).is_some_and(|index| self.is_single(index))
    }

    /// How many columns of the key come from the probe.
    pub fn pins_in_key(&self) -> usize {
        self.key.iter().filter(|given| matches!(given, Given::Pin(_))).count()
    }

    /// The key for a probe with these `values`.
    pub fn key_for(&self, values: &[Value]) -> Key {
        Key::of(self.key.iter().map(|given| match given {
            Given::Pin(pin) => &values[*pin],
            Given::Literal(value) => value,
        }))
    }
}

impl Need {
    /// That of a route which reads an index, unless it has no pin that an index would help with.
    pub(super) fn of(leaf: &Route, catalog: &Catalog) -> Option<Need> {
        assert!(matches!(leaf.way, Way::Index(_)));
        let need = Need::new(catalog, &leaf.table, leaf.pins.clone(), &leaf.selection, None);
        (!need.key.is_empty()).then_some(need)
    }

    /// For the rows of `table` with given values of `pins`, in the order of the column `next` if there is one.
    pub fn new(
        catalog: &Catalog,
        table: &Table,
        pins: Vec<Expr>,
        selection: &Selection,
        next: Option<usize>,
    ) -> Need {
        let mut key = Vec::new();
        // An index is sharded by its first column, so that had best have many values.
        for weight in [IDENTIFIER, 1, 0] {
            let is_wanted = weight > 0 || next.is_some() && !key.is_empty();
            let columns = pins.iter().filter(|pin| selectivity(catalog, table, pin) == weight);
            for column in columns.filter_map(Expr::as_column).filter(|_| is_wanted) {
                key.extend((!key.contains(&column)).then_some(column));
            }
        }
        let grouped = grouped(selection).into_iter().flatten().flatten();
        let suffix = grouped.chain(bounded(selection)).collect();
        Need { table: table.id, key, next, suffix, pins, selection: selection.clone() }
    }

    /// The columns that it reads.
    pub fn columns(&self, catalog: &Catalog) -> BTreeSet<usize> {
        let Selection { filter, project: Some(project), .. } = &self.selection else {
            return catalog.table(self.table).iter().flat_map(|it| 0..it.columns.len()).collect();
        };
        self.pins.iter().chain(filter).chain(project).flat_map(Expr::columns).collect()
    }

    /// How it would read `index`, if that meets it.
    pub fn met_by(&self, index: &Index, catalog: &Catalog) -> Option<Access> {
        let access = Access::of(index, catalog, &self.pins, &self.selection);
        let (keyed, order) = (&index.columns[..access.key.len()], RowOrder::of(index, catalog));
        let following = order.columns.get(keyed.len()).map(|next| next.column);
        let is_met = access.is_single(index) && self.next.is_none()
            || access.is_always_single(index, catalog)
            || self.key.iter().all(|column| keyed.contains(column))
                && self.next.is_none_or(|next| following == Some(next) || keyed.contains(&next));
        (is_met && holds_all(catalog, index, &self.pins, &self.selection)).then_some(access)
    }
}

impl Groups {
    /// The index of the source whose head has the value of aggregate `nth`, a `min` or a `max`, for a group.
    pub fn need_of_extreme(&self, nth: usize, catalog: &Catalog) -> Need {
        let source = catalog.table(self.source).expect("a source exists");
        let column = self.aggregates[nth].args[0].as_column();
        Need::new(catalog, source, self.key.clone(), &self.selection(), column)
    }
}

/// How few rows are taken to share a value of `pin`: from 0, for a flag or what leads to no column on disk, to
/// [`IDENTIFIER`].
pub(super) fn selectivity(catalog: &Catalog, table: &Table, pin: &Expr) -> u8 {
    let below = |source: TableId, pin: &Expr| {
        selectivity(catalog, catalog.table(source).expect("a source exists"), pin)
    };
    let Some(column) = pin.as_column() else {
        return u8::from(table.derivation.is_none() && super::computed::is_indexable(pin));
    };
    match table.derivation.as_deref() {
        Some(Derivation::Groups(groups)) => {
            groups.carried(pin).map_or(0, |pin| below(groups.source, &pin))
        }
        Some(Derivation::Join(join)) => {
            let weight =
                join.carried(pin).map_or(0, |(nth, pin)| below(join.parts[nth].table, &pin));
            let is_key = join.parts.iter().any(|part| part.key.contains(&column));
            if weight > 0 && is_key { IDENTIFIER } else { weight }
        }
        Some(Derivation::Pairs(pairs)) => {
            pairs.carried(pin).map_or(0, |(nth, pin)| below(pairs.sides[nth].table, &pin))
        }
        None if matches!(table.columns[column].ty, Type::Bool) => 0,
        None => {
            let is_key = catalog.primary_key(table).columns.contains(&column)
                || table.foreign_keys.iter().any(|key| key.columns.contains(&column));
            if is_key { IDENTIFIER } else { 1 }
        }
    }
}

/// Whether `index` has all the columns that these read.
fn holds_all(catalog: &Catalog, index: &Index, pins: &[Expr], selection: &Selection) -> bool {
    let Selection { filter, project, .. } = selection;
    let exprs = pins.iter().chain(filter).chain(project.iter().flatten());
    let has_columns = index.held.is_none()
        || project.is_some() && exprs.flat_map(Expr::columns).all(|it| catalog.holds(index, it));
    has_columns && !index.is_sparse()
}

/// For each group column of `selection`, the table's column that it is, unless it makes no groups.
fn grouped(selection: &Selection) -> Option<Vec<Option<usize>>> {
    let Reduce::Aggregate { group, .. } = &selection.reduce else { return None };
    let origin = |&at: &usize| selection.project.as_ref().map_or(Some(at), |it| it[at].as_column());
    Some(group.iter().map(origin).collect())
}

/// The columns that the filter compares with a constant, by which the store narrows its scan.
fn bounded(selection: &Selection) -> Vec<usize> {
    let tests = selection.filter.iter().flat_map(Expr::conjuncts);
    let column = |test: &Expr| match test {
        Expr::Compare(_, column, bound) if bound.is_constant() => column.as_column(),
        _ => None,
    };
    tests.filter_map(column).collect()
}

/// The only value of `column` that the filter passes.
fn literal_of(column: usize, selection: &Selection) -> Option<Value> {
    selection.filter.iter().flat_map(Expr::conjuncts).find_map(|test| {
        let (a, b) = test.as_equality()?;
        let (_, value) =
            [(a, b), (b, a)].into_iter().find(|(it, _)| it.as_column() == Some(column))?;
        value.as_literal().filter(|value| !value.is_null()).cloned()
    })
}
