//! A chunk: every row between two keys of one segment, packed into one allocation. It never changes.
//!
//! Its bytes are three lengths, its two bounds, the offset of each row and of the end, and the rows. A row is the
//! length of its key, that key without the segment's header, and its value.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use weir_store::engine::Visitor;

use super::HEADER;

/// A chunk ends at the first row past this size, and is split when writes have doubled it.
pub const CHUNK_BYTES: usize = 2 << 10;
/// A row with a longer key or value is in no chunk.
pub const MAX_KEY_BYTES: usize = HEADER + u8::MAX as usize;
const MAX_VALUE_BYTES: usize = 8 << 10;

const LENGTHS_BYTES: usize = 6;

const _: () = assert!(2 * (2 * CHUNK_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES) < u16::MAX as usize);

#[derive(Clone)]
pub struct Chunk(Arc<[u8]>);

/// The parts of a [`Chunk`].
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    /// It has the keys from `start` on, and below `end`.
    pub start: &'a [u8],
    pub end: &'a [u8],
    offsets: &'a [[u8; 2]],
    bytes: &'a [u8],
}

pub fn fits(key: &[u8], value: &[u8]) -> bool {
    key.len() <= MAX_KEY_BYTES && value.len() <= MAX_VALUE_BYTES
}

impl Chunk {
    #[inline]
    pub fn rows(&self) -> Rows<'_> {
        let length =
            |at: usize| usize::from(u16::from_le_bytes([self.0[2 * at], self.0[2 * at + 1]]));
        let (start, rest) = self.0[LENGTHS_BYTES..].split_at(length(0));
        let (end, rest) = rest.split_at(length(1));
        let (offsets, bytes) = rest.split_at(2 * length(2));
        Rows { start, end, offsets: offsets.as_chunks().0, bytes }
    }

    /// Starts to load it. A search would otherwise wait for one line of memory after another.
    #[inline]
    pub fn prefetch(&self) {
        weir_types::prefetch_all(&self.0[..self.0.len().min(2 * CHUNK_BYTES)]);
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// What takes its place once `key`, which is within it, has a `value` that [`fits`] or has none.
    pub fn patched(&self, key: &[u8], value: Option<&[u8]>) -> (Chunk, Option<Chunk>) {
        self.prefetch();
        let rows = self.rows();
        let at = rows.count_below(key);
        let is_replaced = at < rows.len() && rows.row(at).0 == &key[HEADER..];
        let mut builder = Builder::default();
        builder.bytes.reserve(rows.bytes.len() + key.len() + value.map_or(0, <[u8]>::len));
        builder.offsets.reserve(rows.len() + 2);
        builder.extend(rows, 0..at);
        value.inspect(|value| builder.push(key, value));
        builder.extend(rows, at + usize::from(is_replaced)..rows.len());
        let whole = builder.finish(rows.start, rows.end);
        let rows = whole.rows();
        if rows.bytes.len() <= 2 * CHUNK_BYTES || rows.len() < 2 {
            return (whole, None);
        }
        let middle = (1..rows.len() - 1).find(|&at| rows.offset(at) >= rows.bytes.len() / 2);
        let middle = middle.unwrap_or(rows.len() - 1);
        let bound = [&key[..HEADER], rows.row(middle).0].concat();
        let mut half = |part, start, end| {
            builder.extend(rows, part);
            builder.finish(start, end)
        };
        (half(0..middle, rows.start, &bound), Some(half(middle..rows.len(), &bound, rows.end)))
    }
}

impl<'a> Rows<'a> {
    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    fn offset(&self, at: usize) -> usize {
        u16::from_le_bytes(self.offsets[at]).into()
    }

    /// A key without its header, and its value.
    #[inline]
    fn row(&self, at: usize) -> (&'a [u8], &'a [u8]) {
        let row = &self.bytes[self.offset(at)..self.offset(at + 1)];
        row[1..].split_at(row[0].into())
    }

    /// How many of its rows are below `key`, which may be any.
    pub fn count_below(&self, key: &[u8]) -> usize {
        if key >= self.end {
            return self.len();
        }
        if key <= self.start {
            return 0;
        }
        let starts = &self.offsets[..self.len()];
        starts.partition_point(|&offset| {
            let row = &self.bytes[u16::from_le_bytes(offset).into()..];
            row[1..][..row[0].into()] < key[HEADER..]
        })
    }

    pub fn get(&self, key: &[u8]) -> Option<&'a [u8]> {
        let at = Some(self.count_below(key)).filter(|&at| at < self.len())?;
        Some(self.row(at)).filter(|row| row.0 == &key[HEADER..]).map(|row| row.1)
    }

    /// Visits the rows with these numbers.
    #[inline]
    pub fn visit(
        &self,
        mut numbers: impl Iterator<Item = usize>,
        visit: Visitor,
    ) -> ControlFlow<()> {
        let mut key = [0; MAX_KEY_BYTES];
        key[..HEADER].copy_from_slice(&self.start[..HEADER]);
        numbers.try_for_each(|at| {
            let (rest, value) = self.row(at);
            key[HEADER..][..rest.len()].copy_from_slice(rest);
            visit(&key[..HEADER + rest.len()], value)
        })
    }
}

/// Gathers the rows of a chunk, in order.
#[derive(Default)]
pub struct Builder {
    offsets: Vec<[u8; 2]>,
    bytes: Vec<u8>,
}

impl Builder {
    /// One with room for a chunk of the usual size.
    pub fn new() -> Builder {
        let offsets = Vec::with_capacity(CHUNK_BYTES / 8);
        Builder { offsets, bytes: Vec::with_capacity(2 * CHUNK_BYTES) }
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Adds a row that [`fits`].
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.offsets.push(narrow(self.bytes.len()));
        self.bytes.push(u8::try_from(key.len() - HEADER).expect("the key fits"));
        self.bytes.extend_from_slice(&key[HEADER..]);
        self.bytes.extend_from_slice(value);
    }

    /// Puts in order the rows that were added from the last to the first.
    pub fn reverse(&mut self) {
        let Builder { offsets, bytes } = std::mem::replace(self, Builder::new());
        let mut rest = &bytes[..];
        for &offset in offsets.iter().rev() {
            self.offsets.push(narrow(self.bytes.len()));
            let row = rest.split_off(usize::from(u16::from_le_bytes(offset))..);
            self.bytes.extend_from_slice(row.expect("the offsets rise"));
        }
    }

    fn extend(&mut self, rows: Rows, numbers: Range<usize>) {
        let (from, to) = (rows.offset(numbers.start), rows.offset(numbers.end));
        let base = self.bytes.len();
        self.offsets.extend(numbers.map(|at| narrow(rows.offset(at) - from + base)));
        self.bytes.extend_from_slice(&rows.bytes[from..to]);
    }

    /// The chunk of the rows so far, which are all that lie from `start` on and below `end`. It begins again.
    pub fn finish(&mut self, start: &[u8], end: &[u8]) -> Chunk {
        self.offsets.push(narrow(self.bytes.len()));
        let lengths = [start.len(), end.len(), self.offsets.len()].map(narrow);
        let parts = [lengths.as_flattened(), start, end, self.offsets.as_flattened(), &self.bytes];
        let chunk = Chunk(parts.concat().into());
        self.offsets.clear();
        self.bytes.clear();
        chunk
    }
}

fn narrow(number: usize) -> [u8; 2] {
    u16::try_from(number).expect("a chunk is small").to_le_bytes()
}
