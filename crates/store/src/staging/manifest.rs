//! The records that a load makes of each row, and what they demand of the tables.
//!
//! There is a *slot* for each index that the table is written to, whose record is the row's entry there. And there is one
//! for each foreign key, whose record has the key that is referred to. A chunk of a slot's records is stored under
//! `load, shard, slot, number`.
//!
//! An *edit* is a load that changes and removes rows. Its gateway has checked each part of it against the tables, so it
//! has no slots for foreign keys, and replicas look only for two of its rows with one unique key.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, Migration, MigrationId};
use weir_plan::{Index, Table};
use weir_types::{Change, IndexId, Key, PackedRow, RowCodec, ShardId, Value};

use crate::Bucket;
use crate::keys;
use crate::layout::{Entry, Layout, Schema};

/// The value of a record that removes its key. No row is stored so.
pub const REMOVAL: &[u8] = &[0];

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
    /// The row. It has at least the columns that the constraint is about.
    pub row: PackedRow,
}

pub struct Slot {
    pub number: u16,
    /// The index that its records go into, or refer to.
    pub layout: Layout,
    pub rule: Option<Rule>,
    /// The columns of the loaded row that the rule is about. A record's key starts with them.
    pub ruled: Vec<usize>,
    /// Whether the rule holds for keys with a NULL too.
    pub equates_nulls: bool,
    /// The index, if the rule is only about the rows that it covers.
    partial: Option<Arc<Index>>,
    /// How the record of a foreign key holds those columns.
    reference: Option<RowCodec>,
}

/// The same on every node for as long as the load runs, since changes to its table wait for it.
pub struct Manifest {
    pub load: MigrationId,
    pub table: Arc<Table>,
    pub is_edit: bool,
    pub shard_count: u16,
    /// The indexes in the order of their keys, and then the foreign keys.
    pub slots: Vec<Slot>,
}

/// The start of the key of every chunk of a load's slot in a shard.
pub fn chunk_prefix(load: MigrationId, bucket: Bucket, slot: u16) -> Vec<u8> {
    [&keys::shard_prefix(keys::staging(load), bucket)[..], &slot.to_be_bytes()].concat()
}

/// The key of a chunk.
pub fn chunk_key(load: MigrationId, bucket: Bucket, (slot, number): (u16, u64)) -> Vec<u8> {
    [&chunk_prefix(load, bucket, slot)[..], &number.to_be_bytes()].concat()
}

/// The slot and the number in the key of a chunk.
pub fn chunk_label(key: &[u8]) -> (u16, u64) {
    let (slot, number) = key[keys::HEADER..].split_first_chunk().expect("it has a slot");
    (u16::from_be_bytes(*slot), u64::from_be_bytes(number.try_into().expect("it has a number")))
}

impl Slot {
    pub fn is_reference(&self) -> bool {
        self.reference.is_some()
    }

    /// Whether its records are the table's rows, from which a backfill can make those of any other index.
    pub fn has_rows(&self) -> bool {
        !self.is_reference() && self.layout.index == self.layout.primary
    }

    /// Gives `entry` the key and the shards of its record for a loaded row, if it has one.
    pub fn locate(&self, (row, packed): (&[Value], &[u8]), count: u16, entry: &mut Entry) -> bool {
        if !self.is_reference() {
            return self.layout.locate(packed, count, entry);
        }
        let values = self.ruled.iter().map(|&column| &row[column]);
        let refers = !values.clone().any(Value::is_null);
        refers.then(|| self.layout.place(&Key::of(values), count, entry)).is_some()
    }

    /// Gives its value to the record that has been located.
    pub fn encode(&self, packed: &[u8], entry: &mut Entry) {
        let Some(codec) = &self.reference else { return self.layout.encode(packed, entry) };
        entry.value.clear();
        codec.encode(packed, entry.key.len() - keys::COLUMNS_AT, &mut entry.value);
    }

    /// The row of a record, or what that has of it.
    pub fn row_of(&self, key: &[u8], value: &[u8]) -> PackedRow {
        let buffer = &mut Vec::new();
        let row = match &self.reference {
            Some(codec) => codec.decode(&key[keys::COLUMNS_AT..], value, buffer),
            None => self.layout.row(key, value, buffer),
        };
        PackedRow::from_bytes(row.to_vec())
    }

    fn covers(&self, row: &[u8]) -> bool {
        let covers = |index: &Arc<Index>| index.covers(&self.layout.table.unpack(row)) == Ok(true);
        self.partial.as_ref().is_none_or(covers)
    }

    /// Whether the rule is about the row of this entry of its index.
    #[inline]
    pub fn covers_entry(&self, key: &[u8], value: &[u8]) -> bool {
        self.partial.is_none() || self.covers(self.layout.row(key, value, &mut Vec::new()))
    }

    /// The key that `change` adds to a unique index, or takes from one that is referred to.
    pub fn threat(&self, change: &Change) -> Option<Key> {
        self.rule.filter(|_| change.table == self.layout.table.id)?;
        let columns = &self.layout.columns[..self.ruled.len()];
        let key = |row: &PackedRow| row.key_or(columns, |column| self.layout.missing(column));
        let [before, after] = [&change.before, &change.after]
            .map(|row| row.as_ref().filter(|row| self.covers(row.as_bytes())).map(key));
        let (with, without) = if self.is_reference() { (before, after) } else { (after, before) };
        with.filter(|key| (self.equates_nulls || !key.has_null()) && Some(key) != without.as_ref())
    }

    /// The breach of its rule by a loaded row with `key`.
    pub fn breach_by(&self, key: &Key) -> Option<Breach> {
        let mut row = vec![Value::Null; self.ruled.iter().max()? + 1];
        self.ruled.iter().zip(key.values()).for_each(|(&column, value)| row[column] = value);
        Some(Breach { rule: self.rule?, row: PackedRow::pack(&row) })
    }
}

impl Manifest {
    pub fn of(state: &ClusterState, schema: &Schema, load: MigrationId) -> Option<Manifest> {
        let catalog = &state.catalog;
        let Migration { loads, is_edit, .. } = state.migrations.get(&load)?.migration;
        let table = catalog.table(loads?)?.clone();
        let layout = |index| schema.index(index).expect("the schema is the catalog's").clone();
        let mut indexes = Vec::from_iter(catalog.indexes_fed_by(table.id).cloned());
        indexes.sort_by_key(|index| index.storage());
        let rows = indexes.into_iter().zip(0..).map(|(index, number)| Slot {
            number,
            layout: layout(index.id),
            rule: index.is_exclusive().then_some(Rule::Unique(index.storage())),
            ruled: index.columns.clone(),
            equates_nulls: index.clauses.equates_nulls,
            partial: index.partial.is_some().then_some(index),
            reference: None,
        });
        let mut slots: Vec<Slot> = rows.collect();
        for (nth, key) in
            table.foreign_keys.iter().enumerate().filter(|(_, key)| !is_edit && !key.skips_checks)
        {
            slots.push(Slot {
                number: slots.len() as u16,
                layout: layout(key.references),
                rule: Some(Rule::Reference(nth)),
                ruled: key.columns.clone(),
                equates_nulls: false,
                partial: None,
                reference: Some(RowCodec::new(&key.columns, Some(&[]))),
            });
        }
        Some(Manifest { load, table, is_edit, shard_count: state.placement.shard_count(), slots })
    }

    pub fn bucket(&self, shard: ShardId) -> Bucket {
        Bucket::of(shard, self.shard_count)
    }

    /// The storage of every index that the load writes, or that its checks read.
    pub fn indexes(&self) -> impl Iterator<Item = IndexId> {
        self.slots.iter().map(|slot| slot.layout.index)
    }

    /// Whether its rows could break a rule of `other`. Any load can take a unique key, and an edit can remove a referent.
    pub fn may_break(&self, other: &Manifest) -> bool {
        let mut slots = other.slots.iter().filter(|slot| self.is_edit || !slot.is_reference());
        slots.any(|slot| slot.layout.table.id == self.table.id)
    }

    /// The slot whose records may be what those of `slot` refer to.
    pub fn referent_of(&self, slot: &Slot) -> Option<&Slot> {
        self.slots.iter().find(|other| other.rule == Some(Rule::Unique(slot.layout.index)))
    }
}
