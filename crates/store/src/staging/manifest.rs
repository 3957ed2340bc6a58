//! The records that a load makes of each row, and what they demand of the tables.
//!
//! A record's key is `load, shard, slot, key, line`. There is a *slot* for each index that the table is written to, whose
//! key and value are the row's there. And there is one for each foreign key, whose key is the one referred to and whose
//! value is the row.

use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, MigrationId};
use weir_plan::Index;
use weir_types::{Change, IndexId, Key, PackedRow, Row, ShardId, TableId};

use crate::engine::{EngineError, Snapshot};
use crate::keys;
use crate::layout::{Layout, Schema};

/// The bytes of a load, a shard and a slot.
pub const HEADER: usize = 8;
pub const LINE_BYTES: usize = size_of::<u64>();

/// A constraint that concerns more than one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// That of the unique index with this [storage](Index::storage).
    Unique(IndexId),
    /// That of the table's foreign key with this number.
    Reference(usize),
}

/// A staged row that breaks a constraint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Breach {
    /// The constraint.
    pub rule: Rule,
    /// The row.
    pub row: PackedRow,
}

pub struct Slot {
    pub number: u16,
    /// The index that its records go into, or refer to.
    pub layout: Layout,
    /// The columns of the loaded row that make a record's key.
    pub columns: Vec<usize>,
    pub rule: Option<Rule>,
    /// How many of those columns the rule is about.
    pub ruled: usize,
    /// The index, if the rule is only about the rows that it covers.
    partial: Option<Arc<Index>>,
}

/// The same on every node for as long as the load runs, since changes to its table wait for it.
pub struct Manifest {
    pub load: MigrationId,
    pub table: TableId,
    pub shard_count: u16,
    /// How many columns its rows are packed with.
    pub width: usize,
    /// The indexes in the order of their keys, and then the foreign keys.
    pub slots: Vec<Slot>,
}

impl Slot {
    pub fn is_reference(&self) -> bool {
        matches!(self.rule, Some(Rule::Reference(_)))
    }

    /// The key of the record that it has for a loaded row.
    pub fn key(&self, row: &Row) -> Key {
        let mut key = Key::EMPTY;
        for (&column, by) in self.columns.iter().zip(&self.layout.order.columns) {
            key.push_sorted(&row[column], by.descending, by.nulls_first);
        }
        key
    }

    /// Whether the rule is about a row like this one.
    pub fn covers(&self, row: &[u8]) -> bool {
        let covers = |index: &Arc<Index>| index.covers(&self.layout.table.unpack(row)) == Ok(true);
        self.partial.as_ref().is_none_or(covers)
    }

    /// The row of a record, given its key from the columns on.
    pub fn row<'a>(&self, key: &[u8], value: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        if self.is_reference() { value } else { self.layout.row_with(key, value, buffer) }
    }

    /// The first row under `prefix` that the rule is about. `row_of` decodes an entry.
    fn first(
        &self,
        disk: &dyn Snapshot,
        prefix: &[u8],
        row_of: impl for<'a> Fn(&[u8], &'a [u8], &'a mut Vec<u8>) -> &'a [u8],
    ) -> Result<Option<PackedRow>, EngineError> {
        let (mut found, mut buffer) = (None, Vec::new());
        disk.scan(prefix, prefix, &mut |key, value| {
            let row = row_of(key, value, &mut buffer);
            found = self.covers(row).then(|| PackedRow::from_bytes(row.to_vec()));
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(found)
    }

    /// The key that `change` adds to a unique index, or takes from one that is referred to.
    pub fn threat(&self, change: &Change) -> Option<Key> {
        self.rule.filter(|_| change.table == self.layout.table.id)?;
        let key = |row: &PackedRow| {
            row.key_or(&self.layout.columns[..self.ruled], |column| self.layout.missing(column))
        };
        let [before, after] = [&change.before, &change.after]
            .map(|row| row.as_ref().filter(|row| self.covers(row.as_bytes())).map(key));
        let (with, without) = if self.is_reference() { (before, after) } else { (after, before) };
        with.filter(|key| !key.has_null() && Some(key) != without.as_ref())
    }
}

impl Manifest {
    pub fn of(state: &ClusterState, schema: &Schema, load: MigrationId) -> Option<Manifest> {
        let catalog = &state.catalog;
        let table = catalog.table(state.migrations.get(&load)?.migration.loads?)?;
        let layout = |index| schema.index(index).expect("the schema is the catalog's").clone();
        let mut indexes = Vec::from_iter(catalog.indexes_fed_by(table.id).cloned());
        indexes.sort_by_key(|index| index.storage());
        let rows = indexes.into_iter().zip(0..).map(|(index, number)| Slot {
            number,
            layout: layout(index.id),
            columns: layout(index.id).columns,
            rule: index.is_exclusive().then_some(Rule::Unique(index.storage())),
            ruled: index.columns.len(),
            partial: index.partial.is_some().then_some(index),
        });
        let mut slots: Vec<Slot> = rows.collect();
        for (nth, key) in table.foreign_keys.iter().enumerate() {
            slots.push(Slot {
                number: slots.len() as u16,
                layout: layout(key.references),
                columns: key.columns.clone(),
                rule: Some(Rule::Reference(nth)),
                ruled: key.columns.len(),
                partial: None,
            });
        }
        let (shard_count, width) = (state.placement.shard_count(), table.published_width());
        Some(Manifest { load, table: table.id, shard_count, width, slots })
    }

    /// The storage of every index that the checks read.
    pub fn indexes(&self) -> impl Iterator<Item = IndexId> {
        self.slots.iter().map(|slot| slot.layout.index)
    }

    /// The start of the key of every record of a slot in a shard.
    pub fn header(&self, slot: &Slot, shard: ShardId) -> [u8; HEADER] {
        let [a, b, c, d, e, f] = keys::shard_prefix(keys::staging(self.load), shard);
        let [g, h] = slot.number.to_be_bytes();
        [a, b, c, d, e, f, g, h]
    }

    /// Whether a record of `slot` with the ruled columns `key` is at odds with the tables in `disk`.
    pub fn objects(
        &self,
        disk: &dyn Snapshot,
        slot: &Slot,
        key: &Key,
    ) -> Result<bool, EngineError> {
        let stored = keys::key_prefix(slot.layout.index, key.shard(self.shard_count), key);
        let is_stored = match slot.ruled == slot.layout.columns.len() {
            true => disk.get(&stored)?.is_some_and(|value| {
                slot.partial.is_none()
                    || slot.covers(slot.layout.row(&stored, &value, &mut Vec::new()))
            }),
            false => {
                slot.first(disk, &stored, |k, v, buffer| slot.layout.row(k, v, buffer))?.is_some()
            }
        };
        if !slot.is_reference() {
            return Ok(is_stored);
        }
        let is_referent = |other: &&Slot| other.rule == Some(Rule::Unique(slot.layout.index));
        match self.slots.iter().find(is_referent) {
            Some(own) if !is_stored => Ok(self.staged(disk, own, key)?.is_none()),
            _ => Ok(!is_stored),
        }
    }

    /// The row of a record of `slot` whose key starts with `key`.
    pub fn staged(
        &self,
        disk: &dyn Snapshot,
        slot: &Slot,
        key: &Key,
    ) -> Result<Option<PackedRow>, EngineError> {
        let (header, (length, bytes)) =
            (self.header(slot, key.shard(self.shard_count)), keys::stored_form(key));
        let prefix = [&header[..], &[length], &bytes].concat();
        slot.first(disk, &prefix, |key, value, buffer| slot.row(&key[HEADER + 1..], value, buffer))
    }
}
