//! Where each row lives in the engine.
//!
//! A row's key is `index, shard, length of the first column, columns`. The columns are the index's
//! own, then those of the primary key that it lacks, so that every row has a key to itself. The
//! length lets a bloom filter find the end of the first column without knowing any type. An index
//! goes by the id of its storage here.
//!
//! A *long* column is *abbreviated*, to its first bytes and a digest of them all. The engine keeps
//! keys in memory and repeats them in its indexes, so their size must have a bound, and yet no value
//! may be too long for an index. Equal values stay together, and the order is kept, except among long
//! values that start alike. Those are a *cluster*, which [`crate::ordered`] sorts when it is read.
//!
//! The keys are in this order: the format's number, the indexes from the oldest to the newest, the
//! store's records about itself, and the rows that bulk loads have staged, from the newest load to
//! the oldest. Every batch writes a record, and a compaction rewrites all that lies between the
//! first and the last key that were flushed. So the records are next to what is written in bulk.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use sha2::{Digest, Sha256};
use weir_cluster::{ClusterState, MigrationId};
use weir_plan::{RowOrder, SharedMap, Table};
use weir_types::{IndexId, Key, PackedRow, ShardId, TableId, Value};

/// The key of the format's number, which is the same in every format.
pub const FORMAT: &[u8] = &[0; 5];

/// The start of every other key that is not a row's.
pub const RECORDS: &[u8] = &LAST_ID_BEFORE_LOADS.to_be_bytes();
const LAST_ID_BEFORE_LOADS: u32 = u32::MAX / 2;

/// The bytes of an index and a shard.
const HEADER: usize = 6;

/// A column whose encoding has more bytes than this is long. It keeps this many.
pub const KEPT_BYTES: usize = 1 << 10;
/// The digest stands for the value, so it must be one of which a client cannot make two alike.
pub const DIGEST_BYTES: usize = 32;

/// Where the first long column of `columns` starts, be they abbreviated or not. The last may be
/// incomplete, as in a bound.
pub fn first_long(columns: &[u8]) -> Option<usize> {
    let mut at = 0;
    while columns.len() - at > KEPT_BYTES {
        let Some(length) = Key::column_length(&columns[at..at + KEPT_BYTES]) else {
            return Some(at);
        };
        at += length;
    }
    None
}

/// The length of the first column of `key`, capped, and then all its columns as they are stored.
pub fn stored_form(key: &Key) -> (u8, Cow<'_, [u8]>) {
    let ((length, mut rest), mut stored) = (key.stored_order(), Vec::new());
    while let Some(at) = first_long(rest) {
        let end = at + Key::column_length(&rest[at..]).expect("a key has whole columns");
        stored.extend_from_slice(&rest[..at + KEPT_BYTES]);
        stored.extend_from_slice(&Sha256::digest(&rest[at..end]));
        rest = &rest[end..];
    }
    (length, if stored.is_empty() { rest.into() } else { [&stored, rest].concat().into() })
}

/// What the staged rows of a load are stored under, as if they were an index.
pub fn staging(load: MigrationId) -> IndexId {
    // A prefix of all ones would have no end.
    IndexId(u32::MAX - 1 - load.0 as u32 % LAST_ID_BEFORE_LOADS)
}

/// Whether `key` is of something that the store has recorded about itself, and not of a row.
pub fn is_record(key: &[u8]) -> bool {
    key == FORMAT || key.starts_with(RECORDS)
}

/// The start of every key of an index.
pub fn index_prefix(index: IndexId) -> [u8; 4] {
    index.0.to_be_bytes()
}

/// The start of every key in one shard of an index.
pub fn shard_prefix(index: IndexId, shard: ShardId) -> [u8; HEADER] {
    let ([a, b, c, d], [e, f]) = (index_prefix(index), shard.0.to_be_bytes());
    [a, b, c, d, e, f]
}

/// The start of every key of an index whose leading columns are `key`.
pub fn key_prefix(index: IndexId, shard: ShardId, key: &Key) -> Vec<u8> {
    let (length, bytes) = stored_form(key);
    [&shard_prefix(index, shard)[..], &[length], &bytes].concat()
}

/// Like [`key_prefix`], but of the whole cluster if the last column is long. So the rows before this
/// are less than `key`, and those [past] it are greater.
pub fn cluster_prefix(index: IndexId, shard: ShardId, key: &Key) -> Vec<u8> {
    let mut prefix = key_prefix(index, shard, key);
    if key.columns().last().is_some_and(|column| column.len() > KEPT_BYTES) {
        prefix.truncate(prefix.len() - DIGEST_BYTES);
    }
    prefix
}

/// Sorts after every key that goes on from `prefix` with a column or a digest, and before any other
/// that sorts after `prefix`.
pub fn past(prefix: &[u8]) -> Vec<u8> {
    // No column starts with this byte.
    [prefix, &[u8::MAX; DIGEST_BYTES + 1]].concat()
}

/// `cursor`, which its maker may have given the id of an index, with that of the index's storage.
pub fn stored_under(storage: IndexId, cursor: &[u8]) -> Vec<u8> {
    let prefix = index_prefix(storage);
    [&prefix, &cursor[prefix.len()..]].concat()
}

/// The index of a row's key.
pub fn index_of(key: &[u8]) -> IndexId {
    IndexId(u32::from_be_bytes(*key.first_chunk().expect("a key starts with its index")))
}

/// As much of `key` as bloom filters go by, if it is that long.
pub fn through_first_column(key: &[u8]) -> Option<&[u8]> {
    key.get(..HEADER + 1 + usize::from(*key.get(HEADER)?))
}

/// How one index is stored.
#[derive(Clone, PartialEq, Eq)]
pub struct Layout {
    /// The id of its storage.
    pub index: IndexId,
    /// That of its table's primary key.
    pub primary: IndexId,
    pub table: Arc<Table>,
    /// The columns of its keys.
    pub columns: Vec<usize>,
    /// How they are encoded.
    pub order: RowOrder,
    /// Whether it keeps each row in the same shard as the primary key does.
    pub is_sharded_like_table: bool,
}

impl Layout {
    /// The shard that this index keeps `row` in. Only one column is decoded.
    pub fn shard(&self, row: &PackedRow, shard_count: u16) -> ShardId {
        row.key_or(&self.columns[..1], |column| self.missing(column)).shard(shard_count)
    }

    /// The key that this index keeps `row` under.
    pub fn key(&self, shard: ShardId, row: &PackedRow) -> Vec<u8> {
        key_prefix(self.index, shard, &self.order.key(row.as_bytes()))
    }

    /// The packed row that is stored as `value` under the engine's `key`.
    pub fn row<'a>(&self, _key: &[u8], value: &'a [u8], _buffer: &'a mut Vec<u8>) -> &'a [u8] {
        value
    }

    /// Decodes a stored row into `values`, with every column that the table now has.
    pub fn unpack(&self, stored: &[u8], values: &mut Vec<Value>) {
        PackedRow::unpack_into(stored, values);
        let added = values.len()..self.table.columns.len();
        values.extend(added.map(|column| self.missing(column)));
    }

    pub fn missing(&self, column: usize) -> Value {
        self.table.columns[column].missing.clone()
    }
}

/// The layout of every index in one version of the catalog.
#[derive(Clone, Default)]
pub struct Schema {
    by_index: SharedMap<IndexId, Arc<Layout>>,
    by_storage: SharedMap<IndexId, Arc<Layout>>,
    by_table: SharedMap<TableId, Arc<[Layout]>>,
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
        let mut by_table: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for index in catalog.indexes() {
            let table = catalog.table(index.table).expect("an index has a table").clone();
            let mut columns = index.columns.clone();
            let primary = catalog.primary_key(&table);
            columns.extend(primary.columns.iter().filter(|column| !index.columns.contains(column)));
            let is_sharded_like_table = columns.first() == primary.columns.first();
            let (storage, primary) = (index.storage(), primary.storage());
            let layout = Layout {
                order: RowOrder::of(index, catalog),
                index: storage,
                primary,
                table,
                columns,
                is_sharded_like_table,
            };
            by_table.entry(index.table).or_default().push(layout.clone());
            let layout = Arc::new(layout);
            by_storage.insert(storage, layout.clone());
            by_index.insert(index.id, layout);
            ids.push(storage);
        }
        ids.extend(state.loads().map(|(load, _)| staging(load)));
        ids.sort_unstable();

        let mut schema = self.clone();
        schema.by_index.assign(by_index);
        schema.by_storage.assign(by_storage);
        schema.by_table.assign(by_table);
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

    /// Whether anything is stored under this id.
    pub fn has(&self, storage: IndexId) -> bool {
        self.ids.binary_search(&storage).is_ok()
    }

    pub fn indexes_of(&self, table: TableId) -> &[Layout] {
        self.by_table.get(&table).map_or(&[], Arc::as_ref)
    }

    /// Every id that something is stored under, in the order of their keys.
    pub fn ids(&self) -> &[IndexId] {
        &self.ids
    }
}
