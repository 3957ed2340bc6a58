//! Entries in bulk, on their way to many replicas.
//!
//! A *chunk* has entries of one shard of one index, in any order. Each is two lengths, its key from after the index and
//! the shard, and its value.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_types::ShardId;

/// A key and its value.
pub type Pair<'a> = (&'a [u8], &'a [u8]);

/// Appends an entry to a chunk.
#[inline]
pub fn push(chunk: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    put_length(chunk, key.len());
    put_length(chunk, value.len());
    chunk.extend_from_slice(key);
    chunk.extend_from_slice(value);
}

#[inline]
pub fn put_length(out: &mut impl Extend<u8>, mut length: usize) {
    while length >= 0x80 {
        out.extend([length as u8 | 0x80]);
        length >>= 7;
    }
    out.extend([length as u8]);
}

/// The bytes that [`put_length`] takes for it.
#[inline]
pub fn size_of_length(length: usize) -> usize {
    (length | 1).ilog2() as usize / 7 + 1
}

#[inline]
pub fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    let (mut length, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(length);
        }
        shift += 7;
    }
}

/// Takes the key and the value that `chunk` starts with, unless it is empty.
#[inline]
pub fn take<'a>(chunk: &mut &'a [u8]) -> Option<Pair<'a>> {
    let (key, value) = match **chunk {
        [key @ ..0x80, value @ ..0x80, ref rest @ ..] => {
            *chunk = rest;
            (usize::from(key), usize::from(value))
        }
        _ => (take_length(chunk)?, take_length(chunk)?),
    };
    Some(chunk.split_off(..key + value).expect("a whole entry").split_at(key))
}

/// The keys and the values of a chunk.
pub fn entries(mut chunk: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || take(&mut chunk))
}

/// Chunks in the order of their shards, each with a label that says what it is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "L: Serialize + DeserializeOwned")]
pub struct Chunks<L>(#[serde(with = "weir_types::shared::seconds")] Vec<((ShardId, L), Bytes)>);

impl<L> Default for Chunks<L> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<L: Copy + Ord> FromIterator<(ShardId, L, Vec<u8>)> for Chunks<L> {
    /// Leaves out those that are empty.
    fn from_iter<I: IntoIterator<Item = (ShardId, L, Vec<u8>)>>(chunks: I) -> Self {
        let chunks = chunks.into_iter().filter(|(.., chunk)| !chunk.is_empty());
        let mut chunks =
            Vec::from_iter(chunks.map(|(shard, label, it)| ((shard, label), it.into())));
        chunks.sort_unstable_by_key(|(name, _)| *name);
        Self(chunks)
    }
}

impl<L: Copy + Ord> Chunks<L> {
    /// The entries of all `parts`, with one chunk for each shard and label.
    pub fn joined<'a>(parts: impl Iterator<Item = &'a Self>) -> Self
    where
        L: 'a,
    {
        let mut piles = BTreeMap::<_, Vec<u8>>::new();
        for (shard, label, chunk) in parts.flat_map(Self::iter) {
            piles.entry((shard, label)).or_default().extend_from_slice(chunk);
        }
        piles.into_iter().map(|((shard, label), chunk)| (shard, label, chunk)).collect()
    }
}

impl<L: Copy> Chunks<L> {
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, L, &[u8])> {
        self.0.iter().map(|((shard, label), chunk)| (*shard, *label, &chunk[..]))
    }

    /// The shards that they are for, each once.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.chunk_by(|a, b| a.0.0 == b.0.0).map(|of_shard| of_shard[0].0.0)
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, chunk)| chunk.len()).sum()
    }

    /// About the memory that they take.
    pub fn heap_size(&self) -> usize {
        2 * size_of_val(&self.0[..]) + self.bytes()
    }

    /// Those that are for `shards`, which are in order.
    pub fn only(&self, shards: &[ShardId]) -> Self {
        let of_shard = |&shard: &ShardId| {
            let start = self.0.partition_point(|((other, _), _)| *other < shard);
            self.0[start..].iter().take_while(move |((other, _), _)| *other == shard)
        };
        Self(shards.iter().flat_map(of_shard).cloned().collect())
    }

    pub fn retain(&mut self, is_kept: impl Fn(L) -> bool) {
        self.0.retain(|((_, label), _)| is_kept(*label));
    }

    /// Takes out the first of them, up to about so many bytes.
    pub fn take_first(&mut self, bytes: usize) -> Self {
        let mut taken = 0;
        let fits = |(_, chunk): &&(_, Bytes)| {
            taken += chunk.len();
            taken - chunk.len() < bytes
        };
        let count = self.0.iter().take_while(fits).count();
        Self(self.0.drain(..count).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
