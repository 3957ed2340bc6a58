//! What each index stores for a row of its table: one *entry*, a [key](crate::keys) and a [value](RowCodec).

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_cluster::ClusterState;
use weir_plan::{Index, RowOrder, SharedMap, Sieve, Table};
use weir_planted::Bug;
use weir_types::{Digest, IndexId, Key, PackedRow, RowCodec, ShardId, TableId, Value, fuel};

use crate::Bucket;
use crate::computed::{Computation, Computed, Limit};
use crate::keys::{self, COLUMNS_AT};

const KEY_BYTE_FUEL: u64 = 4;

/// How one index is stored.
#[derive(Clone, PartialEq, Eq)]
pub struct Layout {
    /// The id of its storage.
    pub index: IndexId,
    /// The table that its entries are made from.
    pub source: TableId,
    /// The storage of that table's primary key.
    pub primary: IndexId,
    /// The table whose rows it gives. That is its source, unless it is computed.
    pub table: Arc<Table>,
    /// The columns of its keys.
    pub columns: Vec<usize>,
    /// How they are encoded.
    pub order: RowOrder,
    /// The column of the source that is its first, unless that takes an expression.
    pub shard_column: Option<usize>,
    /// Whether an entry that starts with NULL is in the shard of its [second column](crate::spread).
    pub spreads_nulls: bool,
    /// Whether it keeps each row in the same shard as the source's primary key does.
    pub is_sharded_like_table: bool,
    pub computation: Option<Computation>,
    /// What a row must pass to have an entry, if the index is sparse.
    sieve: Sieve,
    codec: RowCodec,
}

/// An entry, in buffers that serve for one row after another.
#[derive(Default)]
pub struct Entry {
    /// Its key in the first of its shards.
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    shards: std::ops::Range<u16>,
    /// The row of a computed index, and what that was made from. It is empty if the entry records a failure.
    computed: Vec<u8>,
    values: Vec<Value>,
}

impl Entry {
    /// Its shard. Only the record of a [failure](crate::computed) can be in several.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.shards.clone().map(ShardId)
    }

    /// Makes its key the one that it has in `shard`.
    pub fn move_to(&mut self, shard: ShardId) {
        let count = keys::part_of(&self.key).1.count();
        keys::set_bucket(&mut self.key, Bucket::of(shard, count));
    }
}

impl Layout {
    pub fn of(index: &Index, state: &ClusterState) -> Layout {
        let catalog = &state.catalog;
        let table = catalog.table(index.table).expect("an index has a table");
        let order = RowOrder::of(index, catalog);
        let columns = Vec::from_iter(order.columns.iter().map(|by| by.column));
        let projected = catalog.projected(index);
        let source = projected.map_or(table, |(source, _)| source);
        let shard_column = match projected {
            Some((_, join)) => join.parts[0].columns.get(columns[0]).and_then(|it| it.as_column()),
            None => Some(columns[0]),
        };
        let primary = catalog.primary_key(source);
        Layout {
            index: index.storage(),
            source: source.id,
            primary: primary.storage(),
            table: table.clone(),
            is_sharded_like_table: shard_column == Some(primary.columns[0]),
            computation: projected.map(|(_, join)| Computation::new(join, source, primary)),
            sieve: index.sieve().cloned().unwrap_or_default(),
            codec: RowCodec::new(&columns, index.held.as_deref()),
            spreads_nulls: state.spreads_nulls(index),
            shard_column,
            columns,
            order,
        }
    }

    /// Gives `entry` the key and the shards that a packed `row` of the source has here, if it has any.
    pub fn locate(&self, row: &[u8], shard_count: u16, entry: &mut Entry) -> bool {
        self.locate_within(Limit::Usual, row, shard_count, entry)
    }

    /// The limits under which to locate a `row` that is taken away, so as to be sure of the entry that it was given.
    pub fn limits_to_remove(&self, row: &[u8], entry: &mut Entry) -> &'static [Limit] {
        let mut is_unsure = |it: &Computation| {
            matches!(
                it.compute(row, (&self.order, Limit::FarLess), &mut entry.values),
                Computed::Failed(_)
            )
        };
        match self.computation.as_ref().is_some_and(|it| it.can_fail && is_unsure(it)) {
            true => &[Limit::FarLess, Limit::FarMore, Limit::Usual],
            false => &[Limit::Usual],
        }
    }

    /// Like [`locate`](Self::locate), with another `limit` on its expressions.
    #[inline]
    pub fn locate_within(
        &self,
        limit: Limit,
        row: &[u8],
        shard_count: u16,
        entry: &mut Entry,
    ) -> bool {
        let key = match &self.computation {
            None if !self.sieve.passes(|column| self.order.value(row, column)) => return false,
            None => self.order.key(row),
            Some(computation) => {
                entry.computed.clear();
                match computation.compute(row, (&self.order, limit), &mut entry.values) {
                    Computed::Nothing => return false,
                    Computed::Row => PackedRow::append(&entry.values, &mut entry.computed),
                    Computed::Failed(failure) => {
                        entry.shards = failure.shards(shard_count, self.spreads_nulls);
                        entry.key = failure
                            .key(self.index, Bucket::of(ShardId(entry.shards.start), shard_count));
                        return true;
                    }
                }
                self.order.key(&entry.computed)
            }
        };
        self.place(&key, shard_count, entry);
        true
    }

    /// Gives `entry` the stored form of a sort `key`, and its shard.
    #[inline]
    pub fn place(&self, key: &Key, shard_count: u16, entry: &mut Entry) {
        // A long key is copied and hashed whole, though it is stored short, and may be a default that no row stores.
        fuel::count(KEY_BYTE_FUEL * key.heap_size() as u64);
        let digest = Key::shard_digest(key.as_bytes(), self.spreads_nulls);
        let shard = digest.expect("no primary key is NULL").shard(shard_count);
        let length = Key::column_length(key.as_bytes()).expect("a whole key");
        entry.shards = shard.0..shard.0 + 1;
        entry.key.clear();
        entry
            .key
            .extend_from_slice(&keys::shard_prefix(self.index, Bucket::of(shard, shard_count)));
        entry.key.push(length.min(u8::MAX.into()) as u8);
        entry.key.extend_from_slice(&keys::abbreviated(key.as_bytes()));
    }

    /// Whether the entries whose first column has this `digest` may be in any shard.
    #[inline]
    pub fn is_spread(&self, digest: Digest) -> bool {
        digest == Digest::NULL && self.spreads_nulls
    }

    /// The key to go on from, if the entry with the engine's `key` is among the spread NULLs of its shard.
    #[inline]
    pub fn past_spread_nulls(&self, key: &[u8]) -> Option<Vec<u8>> {
        let is_null = || key[keys::HEADER] == 1 && Key::is_null_first(&key[COLUMNS_AT..]);
        (self.spreads_nulls && is_null()).then(|| keys::past(&key[..=COLUMNS_AT]))
    }

    /// Gives its value to the `entry` that has been [located](Self::locate) for `row`.
    pub fn encode(&self, row: &[u8], entry: &mut Entry) {
        let row = if self.computation.is_some() { &entry.computed } else { row };
        entry.value.clear();
        if !row.is_empty() {
            self.codec.encode(row, entry.key.len() - COLUMNS_AT, &mut entry.value);
        }
    }

    /// Gives `write` each entry that a change of a row takes away, and then any that it puts, with whether it does that.
    /// No key comes as both.
    #[inline]
    pub fn edit(
        &self,
        [before, after]: [Option<&[u8]>; 2],
        shard_count: u16,
        [old, new]: &mut [Entry; 2],
        mut write: impl FnMut(&mut Entry, bool),
    ) {
        let after = after.filter(|row| self.locate(row, shard_count, new));
        after.inspect(|row| self.encode(row, new));
        let mut is_same = false;
        if let Some(before) = before {
            let limits = self.limits_to_remove(before, old);
            for &limit in limits {
                if !self.locate_within(limit, before, shard_count, old) {
                    continue;
                } else if after.is_none() || old.key != new.key {
                    write(old, false);
                } else if self.is_narrow() && limits.len() == 1 {
                    self.encode(before, old);
                    is_same = old.value == new.value;
                }
            }
        }
        if after.is_some() && !is_same {
            write(new, true);
        }
    }

    /// Whether a row can change and leave its entry as it was.
    fn is_narrow(&self) -> bool {
        self.codec.is_narrow() || self.computation.is_some()
    }

    /// The packed row that is stored as `value` under the engine's `key`.
    #[inline]
    pub fn row<'a>(&self, key: &[u8], value: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        self.row_of_columns(&key[COLUMNS_AT..], value, buffer)
    }

    /// Likewise, given only the `columns` of that key.
    #[inline]
    pub fn row_of_columns<'a>(
        &self,
        columns: &[u8],
        value: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        self.codec.decode(columns, value, buffer)
    }

    pub fn missing(&self, column: usize) -> Value {
        self.table.columns[column].missing.clone()
    }
}

/// The layout of every index on disk, in one version of the catalog.
#[derive(Clone, Default)]
pub struct Schema {
    by_index: SharedMap<IndexId, Arc<Layout>>,
    by_storage: SharedMap<IndexId, Arc<Layout>>,
    by_source: SharedMap<TableId, Arc<[Layout]>>,
    ids: Arc<[IndexId]>,
}

impl Schema {
    pub fn of(state: &ClusterState) -> Self {
        Self::default().updated(state)
    }

    /// The schema of `state`. It shares with this one what has not changed, as the history keeps both.
    pub fn updated(&self, state: &ClusterState) -> Self {
        let (catalog, mut ids) = (&state.catalog, Vec::new());
        let (mut by_index, mut by_storage) = (BTreeMap::new(), BTreeMap::new());
        let mut by_source: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for index in catalog.indexes().filter(|index| catalog.is_on_disk(index)) {
            let layout = Arc::new(Layout::of(index, state));
            by_source.entry(layout.source).or_default().push(Layout::clone(&layout));
            ids.push(layout.index);
            by_storage.insert(layout.index, layout.clone());
            by_index.insert(index.id, layout);
        }
        by_source.values_mut().for_each(|layouts| layouts.sort_by_key(|layout| layout.index));
        ids.extend(state.loads().map(|(load, _)| keys::staging(load)));
        ids.sort_unstable();

        let mut schema = self.clone();
        schema.by_index.assign(by_index);
        schema.by_storage.assign(by_storage);
        schema.by_source.assign(by_source);
        if *schema.ids != ids {
            schema.ids = ids.into();
        }
        schema
    }

    /// The index that the catalog knows by this id.
    pub fn index(&self, index: IndexId) -> Option<&Layout> {
        self.by_index.get(&index).map(Arc::as_ref)
    }

    /// The index that is stored under this id.
    pub fn stored(&self, storage: IndexId) -> Option<&Layout> {
        self.by_storage.get(&storage).map(Arc::as_ref)
    }

    /// Whether the index that is stored under this id spreads its NULLs.
    pub fn spreads_nulls(&self, storage: IndexId) -> bool {
        self.stored(storage).is_some_and(|it| it.spreads_nulls)
            && !Bug::DivideNullsByFirstColumn.is_planted()
    }

    /// Whether anything is stored under this id.
    pub fn has(&self, storage: IndexId) -> bool {
        self.ids.binary_search(&storage).is_ok()
    }

    /// The indexes that the rows of `table` are written to, in the order of their keys.
    pub fn indexes_of(&self, table: TableId) -> &[Layout] {
        self.by_source.get(&table).map_or(&[], Arc::as_ref)
    }

    /// Every id that something is stored under, in the order of their keys.
    pub fn ids(&self) -> &[IndexId] {
        &self.ids
    }
}
