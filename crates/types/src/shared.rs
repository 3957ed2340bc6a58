//! Long strings of bytes that are encoded and decoded without being copied.
//!
//! An entry of the log lies inside a record, a request or a reply, and a node may be sending it to many others at
//! once. A field that is marked `#[serde(with = "shared")]` has the same encoding as any other bytes. But if it is long,
//! [`Pieces`] only refer to it, and [`decode`] makes it a slice of its input, all of which it then keeps alive.
//!
//! Serde passes nothing but a slice between a field and the format, so the two meet in a variable of the thread.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Fewer bytes than this are copied, which is cheaper than a write of their own.
pub const MIN_BYTES: usize = 64 << 10;

thread_local! {
    /// The field that is being encoded.
    static OFFERED: Cell<Option<Bytes>> = const { Cell::new(None) };
    /// The input that is being decoded.
    static SOURCE: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Encodes a marked field.
pub fn serialize<S: Serializer>(bytes: &Bytes, to: S) -> Result<S::Ok, S::Error> {
    if bytes.len() < MIN_BYTES {
        return to.serialize_bytes(bytes);
    }
    OFFERED.set(Some(bytes.clone()));
    let outcome = to.serialize_bytes(bytes);
    OFFERED.set(None);
    outcome
}

/// Decodes a marked field.
pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Bytes, D::Error> {
    from.deserialize_bytes(Slicer)
}

/// For a list of pairs, of which the second are marked.
pub mod seconds {
    use super::{Bytes, Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct Marked(#[serde(with = "super")] Bytes);

    /// Encodes such a list.
    pub fn serialize<S: Serializer>(
        pairs: &[(impl Serialize, Bytes)],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_seq(pairs.iter().map(|(first, bytes)| (first, Marked(bytes.clone()))))
    }

    /// Decodes such a list.
    pub fn deserialize<'a, T: Deserialize<'a>, D: Deserializer<'a>>(
        from: D,
    ) -> Result<Vec<(T, Bytes)>, D::Error> {
        let pairs = Vec::<(T, Marked)>::deserialize(from)?;
        Ok(pairs.into_iter().map(|(first, Marked(bytes))| (first, bytes)).collect())
    }
}

struct Slicer;

impl Visitor<'_> for Slicer {
    type Value = Bytes;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Bytes, E> {
        let slice = |source: &Option<Bytes>| {
            let source = source.as_ref()?;
            source.as_ptr_range().contains(&bytes.as_ptr()).then(|| source.slice_ref(bytes))
        };
        let shared = (bytes.len() >= MIN_BYTES).then(|| SOURCE.with_borrow(slice)).flatten();
        Ok(shared.unwrap_or_else(|| Bytes::copy_from_slice(bytes)))
    }
}

/// Like [`decode`](crate::decode), but the value's long marked fields share the memory of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &Bytes) -> postcard::Result<T> {
    if bytes.len() < MIN_BYTES {
        return crate::decode(bytes);
    }
    let outer = SOURCE.replace(Some(bytes.clone()));
    let value = crate::decode(bytes);
    SOURCE.set(outer);
    value
}

/// A string of bytes, of which long stretches may belong to others.
#[derive(Default)]
pub struct Pieces {
    own: Vec<u8>,
    /// In order, each with the offset in `own` before which it comes.
    shared: Vec<(usize, Bytes)>,
}

impl From<Vec<u8>> for Pieces {
    fn from(own: Vec<u8>) -> Self {
        Self { own, shared: Vec::new() }
    }
}

impl Pieces {
    /// `prefix`, and then `value` in postcard's encoding.
    pub fn encode(prefix: Vec<u8>, value: &impl Serialize) -> Self {
        postcard::serialize_with_flavor(value, Self::from(prefix)).expect("it can be encoded")
    }

    /// How many bytes there are.
    pub fn len(&self) -> usize {
        self.own.len() + self.shared.iter().map(|(_, bytes)| bytes.len()).sum::<usize>()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.shared.is_empty()
    }

    /// Whether it keeps alive any memory of others.
    pub fn is_sharing(&self) -> bool {
        !self.shared.is_empty()
    }

    /// The bytes before the first shared stretch.
    pub fn head(&mut self) -> &mut [u8] {
        let end = self.shared.first().map_or(self.own.len(), |&(offset, _)| offset);
        &mut self.own[..end]
    }

    /// The stretches from `start` on, which must be within the [`head`](Self::head).
    pub fn after(&self, mut start: usize) -> impl Iterator<Item = &[u8]> {
        let last = self.shared.last().map_or(start, |&(offset, _)| offset);
        let pairs = self.shared.iter().flat_map(move |(offset, bytes)| {
            [&self.own[std::mem::replace(&mut start, *offset)..*offset], &bytes[..]]
        });
        pairs.chain([&self.own[last..]]).filter(|stretch| !stretch.is_empty())
    }

    /// Adds `other` at the end.
    pub fn append(&mut self, other: Self) {
        if self.is_empty() {
            return *self = other;
        }
        let base = self.own.len();
        self.shared.extend(other.shared.into_iter().map(|(offset, bytes)| (base + offset, bytes)));
        self.own.extend_from_slice(&other.own);
    }

    /// All its stretches.
    pub fn freeze(self) -> Vec<Bytes> {
        let (own, mut start, mut all) = (Bytes::from(self.own), 0, Vec::new());
        for (offset, bytes) in self.shared {
            all.extend([own.slice(std::mem::replace(&mut start, offset)..offset), bytes]);
        }
        all.push(own.slice(start..));
        all
    }

    /// A copy in one piece.
    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.after(0)).concat()
    }
}

impl Flavor for Pieces {
    type Output = Self;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.own.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let offered = (bytes.len() >= MIN_BYTES).then(|| OFFERED.take()).flatten();
        match offered.filter(|offered| std::ptr::eq(&offered[..], bytes)) {
            Some(offered) => self.shared.push((self.own.len(), offered)),
            None => self.own.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Marked(#[serde(with = "super")] Bytes);

    #[test]
    fn long_fields_are_shared_both_ways_and_encoded_like_any_others() {
        let sizes = [MIN_BYTES, 3, 0, MIN_BYTES + 1, MIN_BYTES - 1];
        let plain = sizes.map(|size| Bytes::from_iter((0..size).map(|n| (n % 251) as u8)));
        let marked = plain.clone().map(Marked);
        let expected = postcard::to_stdvec(&plain).unwrap();

        let mut pieces = Pieces::encode(vec![7], &marked);
        assert_eq!(Vec::from_iter(pieces.after(1)).concat(), expected);
        let is_lent = |field: &Bytes| pieces.after(0).any(|it| std::ptr::eq(it, &field[..]));
        assert_eq!(plain.each_ref().map(is_lent), sizes.map(|size| size >= MIN_BYTES));
        pieces.append(Pieces::encode(Vec::new(), &marked));
        assert_eq!(pieces.len(), 1 + 2 * expected.len());
        assert_eq!(pieces.freeze().concat(), [&[7], &expected[..], &expected[..]].concat());

        let source = Bytes::from(expected);
        let decoded: [Marked; 5] = decode(&source).unwrap();
        let is_slice = |field: &Marked| source.as_ptr_range().contains(&field.0.as_ptr());
        assert_eq!(decoded.each_ref().map(is_slice), sizes.map(|size| size >= MIN_BYTES));
        assert!(decoded == marked);
        drop(decoded);
        assert!(source.is_unique(), "the thread keeps nothing");
    }
}
