//! Where each row lives in the engine.
//!
//! A row's key is `index, bucket, length of the first column, columns`. The columns are the index's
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

use sha2::{Digest, Sha256};
use weir_cluster::MigrationId;
use weir_types::{IndexId, Key, RowCodec};

use crate::Bucket;

/// The key of the format's number, which is the same in every format.
pub const FORMAT: &[u8] = &[0; 5];

/// The start of every other key that is not a row's.
pub const RECORDS: &[u8] = &LAST_ID_BEFORE_LOADS.to_be_bytes();
const LAST_ID_BEFORE_LOADS: u32 = u32::MAX / 2;

/// The bytes of an index and a bucket.
pub const HEADER: usize = 6;
/// Where the columns of a row's key start.
pub const COLUMNS_AT: usize = HEADER + 1;

/// A column whose encoding has more bytes than this is long. It keeps this many.
pub const KEPT_BYTES: usize = RowCodec::MAX_KEY_BYTES;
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
    (key.stored_order().0, abbreviated(key.as_bytes()))
}

/// Whole `columns`, as they are stored.
#[inline]
pub fn abbreviated(mut rest: &[u8]) -> Cow<'_, [u8]> {
    let mut stored = Vec::new();
    while let Some(at) = first_long(rest) {
        let end = at + Key::column_length(&rest[at..]).expect("a key has whole columns");
        stored.extend_from_slice(&rest[..at + KEPT_BYTES]);
        stored.extend_from_slice(&Sha256::digest(&rest[at..end]));
        rest = &rest[end..];
    }
    if stored.is_empty() { rest.into() } else { [&stored, rest].concat().into() }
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
pub fn shard_prefix(index: IndexId, bucket: Bucket) -> [u8; HEADER] {
    let ([a, b, c, d], [e, f]) = (index_prefix(index), bucket.0.to_be_bytes());
    [a, b, c, d, e, f]
}

/// The start of the keys of the [failures](crate::computed) in one shard of an index. No first column is empty.
pub fn failures(index: IndexId, bucket: Bucket) -> [u8; COLUMNS_AT] {
    let [a, b, c, d, e, f] = shard_prefix(index, bucket);
    [a, b, c, d, e, f, 0]
}

/// Puts a key in another bucket.
pub fn set_bucket(key: &mut [u8], bucket: Bucket) {
    key[HEADER - 2..HEADER].copy_from_slice(&bucket.0.to_be_bytes());
}

/// A copy of a key, in another bucket.
pub fn in_bucket(key: &[u8], bucket: Bucket) -> Vec<u8> {
    stored_under(&shard_prefix(index_of(key), bucket), key)
}

/// The start of every key of an index whose leading columns are `key`.
pub fn key_prefix(index: IndexId, bucket: Bucket, key: &Key) -> Vec<u8> {
    let (length, bytes) = stored_form(key);
    [&shard_prefix(index, bucket)[..], &[length], &bytes].concat()
}

/// Like [`key_prefix`], but of the whole cluster if the last column is long. So the rows before this
/// are less than `key`, and those [past] it are greater.
pub fn cluster_prefix(index: IndexId, bucket: Bucket, key: &Key) -> Vec<u8> {
    let mut prefix = key_prefix(index, bucket, key);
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

/// Sorts after every key in the shard of an index that starts with `header`, and yet starts with that.
pub fn past_part(header: &[u8]) -> Vec<u8> {
    past(&[header, &[u8::MAX]].concat())
}

/// `cursor` with the index and the bucket of `prefix`. Its maker may have given it the id of an index, and not of its storage.
pub fn stored_under(prefix: &[u8], cursor: &[u8]) -> Vec<u8> {
    [&prefix[..HEADER], &cursor[HEADER..]].concat()
}

/// The index of a row's key.
pub fn index_of(key: &[u8]) -> IndexId {
    IndexId(u32::from_be_bytes(*key.first_chunk().expect("a key starts with its index")))
}

/// The index and the bucket of a row's key.
pub fn part_of(key: &[u8]) -> (IndexId, Bucket) {
    (index_of(key), Bucket(u16::from_be_bytes([key[HEADER - 2], key[HEADER - 1]])))
}

/// The start of a row's key, up to the end of the column that says which shard it is in, and the digest of that column.
/// There is none for a [failure](crate::computed) that every shard records.
pub fn sharded_by(key: &[u8], spreads_nulls: bool) -> Option<(&[u8], weir_types::Digest)> {
    let start = match key[HEADER..] {
        _ if spreads_nulls && Key::is_null_first(&key[COLUMNS_AT..]) => match key[HEADER..] {
            // A failure's cause is where its second column would be.
            [0, _, 0 | u8::MAX, ..] => return None,
            _ => COLUMNS_AT + 1,
        },
        [0, 0, ..] => return None,
        // A failure with no known column goes by its primary key, which follows its cause.
        [0, u8::MAX, ..] => COLUMNS_AT + 1,
        _ => COLUMNS_AT,
    };
    let kept = &key[start..key.len().min(start + KEPT_BYTES)];
    let digested = match Key::column_length(kept) {
        Some(length) => start..start + length,
        None => start + KEPT_BYTES..start + KEPT_BYTES + DIGEST_BYTES,
    };
    Some((&key[..digested.end], weir_types::Digest::of(&key[digested])))
}

/// The first `count` of some `columns` as they are stored, unless one of those is NULL and none may be.
pub fn leading(columns: &[u8], count: usize, allows_null: bool) -> Option<&[u8]> {
    let mut end = 0;
    for _ in 0..count {
        let kept = &columns[end..columns.len().min(end + KEPT_BYTES)];
        let length = Key::column_length(kept).unwrap_or(KEPT_BYTES + DIGEST_BYTES);
        if length == 1 && !allows_null && Key::from_bytes(&kept[..1]).has_null() {
            return None;
        }
        end += length;
    }
    Some(&columns[..end])
}

/// The first column, as it is stored, of a row's `key` from after its index and its bucket.
#[inline]
pub fn first_column(key: &[u8]) -> &[u8] {
    match key[0] {
        u8::MAX => leading(&key[1..], 1, true).expect("it may be NULL"),
        length => &key[1..=usize::from(length)],
    }
}

/// As much of `key` as bloom filters go by, if it is that long.
pub fn through_first_column(key: &[u8]) -> Option<&[u8]> {
    key.get(..HEADER + 1 + usize::from(*key.get(HEADER)?))
}
