//! A transaction's own writes, indexed as its tables are.
//!
//! However often a primary key is written, the overlay keeps one version of it: the row that the
//! snapshot has, and the row that the transaction would leave.

use std::collections::BTreeMap;

use itertools::{Either, Itertools};
use weir_plan::{Catalog, Index, Succession, Table};
use weir_types::{Change, IndexId, Key, PackedRow, Row, TableId, Value};

/// A primary key of a table.
pub(crate) type RowId = (TableId, Key);

#[derive(Clone, Debug)]
pub(crate) struct Version {
    pub before: Option<Row>,
    pub after: Option<Row>,
    /// How many writes of rows came before the one that made it.
    pub nth: u32,
    /// Whether a write has deleted the row or changed one of its keys, whatever later ones have put in its place.
    pub has_lost_key: bool,
}

/// The primary key that a row had in the snapshot, unless the transaction has inserted it.
#[derive(Clone, Debug)]
pub(crate) struct Arrival(pub Option<Key>);

impl Version {
    /// Fits its rows, which are of `table`, to the catalog `new`.
    pub fn adapt(&mut self, table: TableId, (old, new): (&Catalog, &Catalog), fit: Fit) {
        let Some(new) = new.table(table) else { return };
        // A rollback brings back a table that the transaction has dropped.
        let old = old.table(table).unwrap_or(new);
        let rows = [&mut self.before, &mut self.after];
        rows.into_iter().flatten().for_each(|row| fit(row, old, new));
    }
}

#[derive(Clone, Default)]
pub(crate) struct Overlay {
    versions: BTreeMap<RowId, Version>,
    /// The `after` rows, under each secondary index's key followed by their primary key.
    secondary: BTreeMap<(IndexId, Key), Row>,
    /// Where the `after` of the [`nth`](Version::nth) write has come from, unless it is `before` updated, or is inserted
    /// where there was no row. Few writes have that, so it takes no room in the others.
    pub arrivals: BTreeMap<u32, Arrival>,
}

impl Overlay {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    pub fn len(&self) -> usize {
        self.versions.len()
    }

    pub fn entries(&self) -> usize {
        self.versions.len() + self.secondary.len()
    }

    pub fn touches(&self, table: TableId) -> bool {
        self.versions(table).next().is_some()
    }

    /// The version of each row of `table` that has been written.
    pub fn versions(&self, table: TableId) -> impl Iterator<Item = &Version> {
        let versions = self.versions.range((table, Key::EMPTY)..);
        versions.take_while(move |((id, _), _)| *id == table).map(|(_, version)| version)
    }

    /// The tables that have been written.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.versions.keys().map(|(table, _)| *table).dedup()
    }

    pub fn get(&self, id: &RowId) -> Option<&Version> {
        self.versions.get(id)
    }

    /// The primary key in the snapshot of the row that now has this one, unless the transaction has inserted it.
    pub fn origin(&self, id: RowId) -> Option<Key> {
        let Some(version) = self.versions.get(&id) else { return Some(id.1) };
        match self.arrivals.get(&version.nth) {
            Some(arrival) => arrival.0.clone(),
            None => version.before.as_ref().map(|_| id.1),
        }
    }

    /// Whether the snapshot's `row` has been replaced or deleted.
    pub fn hides(&self, primary: &Index, row: &Row) -> bool {
        self.versions.contains_key(&(primary.table, row.key(&primary.columns)))
    }

    /// The written rows whose key in `index` starts with `prefix`.
    pub fn rows<'a>(
        &'a self,
        catalog: &Catalog,
        index: &'a Index,
        prefix: &'a Key,
    ) -> impl Iterator<Item = &'a Row> + use<'a> {
        let within = |key: &Key| key.as_bytes().starts_with(prefix.as_bytes());
        if catalog.table(index.table).is_some_and(|table| table.primary == index.id) {
            let versions = self.versions.range((index.table, prefix.clone())..);
            let versions =
                versions.take_while(move |((id, key), _)| *id == index.table && within(key));
            Either::Left(versions.filter_map(|(_, version)| version.after.as_ref()))
        } else {
            let entries = self.secondary.range((index.id, prefix.clone())..);
            let entries = entries.take_while(move |((id, key), _)| *id == index.id && within(key));
            Either::Right(entries.map(|(_, row)| row))
        }
    }

    /// Sets or forgets the version of a row, and returns the one that it had.
    pub fn set(&mut self, catalog: &Catalog, id: RowId, new: Option<Version>) -> Option<Version> {
        let old = self.versions.remove(&id);
        let primary = catalog.table(id.0).map(|table| table.primary);
        for index in catalog.indexes_of(id.0).iter().filter(|index| Some(index.id) != primary) {
            let entry = |row: &Row| {
                let mut key = row.key(&index.columns);
                key.extend(&id.1);
                (index.id, key)
            };
            if let Some(Version { after: Some(row), .. }) = &old {
                self.secondary.remove(&entry(row));
            }
            if let Some(Version { after: Some(row), .. }) = &new {
                self.secondary.insert(entry(row), row.clone());
            }
        }
        self.versions.extend(new.map(|version| (id, version)));
        old
    }

    /// About how many more bytes it takes, and its rows take once they are packed, if it is [adapted](Self::adapt) to `new`.
    pub fn growth(&self, old: &Catalog, new: &Catalog) -> usize {
        let mut bytes = 0;
        for table in new.tables().filter(|it| !std::ptr::eq(old, new) && self.touches(it.id)) {
            let indexes = new.indexes_of(table.id).iter();
            let indexes = Vec::from_iter(indexes.filter(|it| old.index(it.id).is_none()));
            let width = old.table(table.id).map_or(usize::MAX, |it| it.published_width());
            let added = table.columns[..table.published_width()].iter().skip(width);
            let added: usize = added.map(|column| column.missing.heap_size()).sum();
            if indexes.is_empty() && added == 0 {
                continue;
            }
            let versions = self.versions.range((table.id, Key::EMPTY)..);
            for (id, version) in versions.take_while(|(id, _)| id.0 == table.id) {
                let mut row = version.after.clone();
                row.iter_mut().for_each(|row| keep(row, width, table));
                bytes += added * version.before.iter().chain(&row).count();
                bytes +=
                    indexes.iter().map(|it| entry_bytes(id, row.as_deref(), it)).sum::<usize>();
            }
        }
        bytes
    }

    /// Follows a change to the tables' columns and indexes.
    pub fn adapt(&mut self, old: &Catalog, new: &Catalog, fit: Fit) {
        for (id, mut version) in std::mem::take(self).versions {
            version.adapt(id.0, (old, new), fit);
            self.set(new, id, Some(version));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&RowId, &Version)> {
        self.versions.iter()
    }

    /// The net change to each row of the tables that still exist.
    pub fn changes(&self, catalog: &Catalog) -> Vec<Change> {
        let change = |(&(table, _), version): (&RowId, &Version)| {
            let table = catalog.table(table).filter(|_| version.before != version.after)?;
            let pack = |row: &Option<Row>| row.as_deref().map(|row| table.pack(row));
            let (before, after) = (pack(&version.before), pack(&version.after));
            Some(Change { table: table.id, before, after })
        };
        self.versions.iter().filter_map(change).collect()
    }

    /// What those changes do not tell.
    pub fn successions(&self, catalog: &Catalog) -> impl Iterator<Item = Succession> {
        self.versions.iter().filter_map(|(&(table, _), version)| {
            let (arrival, row) = (self.arrivals.get(&version.nth)?, version.after.as_ref()?);
            let columns = catalog.primary_key(catalog.table(table)?).columns.iter();
            let key = PackedRow::pack(&Vec::from_iter(columns.map(|&it| row[it].clone())));
            Some(Succession { table, key, from: arrival.0.clone() })
        })
    }
}

/// About what an overlay takes to have `row` in `index`. Rows may share a long value, but each key has a copy of it.
pub(crate) fn entry_bytes(id: &RowId, row: Option<&[Value]>, index: &Index) -> usize {
    let values = index.columns.iter().filter_map(|&column| row?.get(column));
    size_of::<(RowId, Version)>() + id.1.heap_size() + values.map(Value::heap_size).sum::<usize>()
}

/// Makes a row of the first definition of a table into one of the second.
pub(crate) type Fit = fn(&mut Row, &Table, &Table);

/// The [`Fit`] for a row that passes from one catalog to another. What it has in an unpublished place does not pass
/// to the column that takes that, nor the other way.
pub(crate) fn fit(row: &mut Row, old: &Table, new: &Table) {
    keep(row, old.published_width().min(new.published_width()), new);
}

/// Keeps the first `count` values of `row`. Its other columns of `table` read as those of an older row do.
fn keep(row: &mut Row, count: usize, table: &Table) {
    let kept = row.len().min(count);
    let added = table.columns[kept..].iter().map(|column| &column.missing);
    if !row[kept..].iter().eq(added.clone()) {
        *row = row[..kept].iter().chain(added).cloned().collect();
    }
}
