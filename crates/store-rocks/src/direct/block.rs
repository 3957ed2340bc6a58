//! A block of one of RocksDB's files, and a cursor over some of its entries.
//!
//! An entry has only what its key does not share with the key before. But the first of each *group* has its whole key, and
//! the block ends with the offset of each group, and their number. So a cursor decodes one group at a time, whichever way it goes.

use std::ops::Range;
use std::sync::Arc;

use weir_types::prefetch;

use super::{Result, Span, Unread};

/// The bytes of a row's key that say which version it is. The first is the kind of entry.
const VERSION_BYTES: usize = 8;
const DELETION: u8 = 0;
const VALUE: u8 = 1;
/// After each block in its file come the kind of compression and a checksum.
pub const TRAILER_BYTES: usize = 5;

/// Every key that is in use.
pub const EVERYTHING: Span = (&[], &[u8::MAX; 5]);

pub type Block = Arc<[u8]>;

/// Where some bytes are: a block in its file, or a value in its block.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    pub offset: u64,
    pub bytes: usize,
}

#[derive(Clone, Copy)]
pub enum Format {
    /// Versions of rows.
    Rows,
    /// Names, each with a value.
    Names,
    /// For each of some blocks, its extent and a key that is at least its last, and at most the first of the next.
    Index { has_versions: bool },
}

struct Entry {
    key: Range<u32>,
    value: Extent,
}

/// The entries of a block that are within a span. Those of an index are for the blocks that may have such entries.
pub struct Cursor<'a> {
    block: Block,
    format: Format,
    span: Span<'a>,
    reverse: bool,
    /// The groups that the span reaches into, and those of them that are yet to be decoded.
    edges: Range<usize>,
    groups: Range<usize>,
    /// The one that has been: its entries, their keys, and those that are yet to come.
    entries: Vec<Entry>,
    keys: Vec<u8>,
    left: Range<usize>,
    at: usize,
}

impl<'a> Cursor<'a> {
    /// One that is before its first entry.
    pub fn new(block: Block, format: Format, span: Span<'a>, reverse: bool) -> Result<Self> {
        let (body, offsets) = parts(&block).ok_or(Unread::Declined)?;
        let offset = |bytes: &[u8; 4]| u32::from_le_bytes(*bytes) as usize;
        if format.is_index() {
            offsets.iter().for_each(|it| prefetch(body.as_ptr().addr() + offset(it)));
        }
        let mut is_sound = true;
        let mut count_below = |key: &[u8], offsets: &[[u8; 4]]| {
            offsets.partition_point(|it| {
                let first = body.get(offset(it)..).and_then(|group| format.first_key(group));
                is_sound &= first.is_some();
                first < Some(key)
            })
        };
        let before = count_below(span.0, offsets);
        let through = before + count_below(span.1, &offsets[before..]);
        let groups = before.saturating_sub(1)..through.max(1).min(offsets.len());
        is_sound.then_some(()).ok_or(Unread::Declined)?;
        let (entries, keys) = (Vec::with_capacity(32), Vec::with_capacity(1024));
        let edges = groups.clone();
        Ok(Cursor { block, format, span, reverse, edges, groups, entries, keys, left: 0..0, at: 0 })
    }

    /// Goes to the next entry, and says whether there was one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            if let Some(at) = next_of(&mut self.left, self.reverse) {
                self.at = at;
                return Ok(true);
            }
            let Some(group) = next_of(&mut self.groups, self.reverse) else { return Ok(false) };
            self.decode(group).ok_or(Unread::Declined)?;
        }
    }

    /// The entry's key, without any version.
    #[inline]
    pub fn key(&self) -> &[u8] {
        self.key_of(&self.entries[self.at])
    }

    /// The block that an index's entry is for.
    pub fn extent(&self) -> Extent {
        self.entries[self.at].value
    }

    /// The value of any other entry.
    #[inline]
    pub fn value(&self) -> &[u8] {
        let Extent { offset, bytes } = self.extent();
        &self.block[offset as usize..][..bytes]
    }

    /// The value of a row's version, unless that is its deletion.
    #[inline]
    pub fn row(&self) -> Result<Option<&[u8]>> {
        match self.keys[self.entries[self.at].key.end as usize] {
            VALUE => Ok(Some(self.value())),
            DELETION => Ok(None),
            _ => Err(Unread::Declined),
        }
    }

    #[inline]
    fn key_of(&self, entry: &Entry) -> &[u8] {
        &self.keys[entry.key.start as usize..entry.key.end as usize]
    }

    /// An index's group is taken to end with the first entry of the next, which is for the keys between the two.
    fn decode(&mut self, group: usize) -> Option<()> {
        let Cursor { block, format, entries, keys, .. } = self;
        let (body, offsets) = parts(block)?;
        let start_of =
            |nth: usize| offsets.get(nth).map_or(body.len(), |&it| u32::from_le_bytes(it) as usize);
        let mut rest = body.get(start_of(group)..)?;
        let later_bytes = body.len().checked_sub(start_of(group + 1))?;
        let (mut last_key, mut value, mut takes_one_more) =
            (0, Extent::default(), format.is_index());
        entries.clear();
        keys.clear();
        while rest.len() > later_bytes || !rest.is_empty() && std::mem::take(&mut takes_one_more) {
            let (shared, own) = (number(&mut rest)? as usize, number(&mut rest)? as usize);
            let bytes = if format.is_index() { 0 } else { number(&mut rest)? as usize };
            let start = keys.len();
            (shared <= start - last_key).then_some(())?;
            keys.extend_from_within(last_key..last_key + shared);
            keys.extend_from_slice(rest.split_off(..own)?);
            last_key = start;
            value = match (format.is_index(), shared) {
                (false, _) => Extent { offset: (body.len() - rest.len()) as u64, bytes },
                (true, 0) => Extent::decode(&mut rest)?,
                (true, _) => value.decode_next(&mut rest)?,
            };
            rest.split_off(..bytes)?;
            let end = start + (shared + own).checked_sub(format.version_bytes())?;
            entries.push(Entry { key: start as u32..u32::try_from(end).ok()?, value });
        }
        let count_below = |key| self.entries.partition_point(|it| self.key_of(it) < key);
        let first = if group == self.edges.start { count_below(self.span.0) } else { 0 };
        let is_last = group + 1 == self.edges.end;
        let end = if is_last { count_below(self.span.1) } else { self.entries.len() };
        self.left = match self.format.is_index() {
            true => first.max(group.min(1))..self.entries.len().min(end + 1),
            false => first..end,
        };
        Some(())
    }
}

impl Format {
    fn is_index(self) -> bool {
        matches!(self, Format::Index { .. })
    }

    fn version_bytes(self) -> usize {
        match self {
            Format::Rows | Format::Index { has_versions: true } => VERSION_BYTES,
            Format::Names | Format::Index { has_versions: false } => 0,
        }
    }

    #[inline]
    fn first_key(self, mut group: &[u8]) -> Option<&[u8]> {
        let (_shared, own) = (number(&mut group)?, number(&mut group)? as usize);
        if !self.is_index() {
            number(&mut group)?;
        }
        group.get(..own.checked_sub(self.version_bytes())?)
    }
}

impl Extent {
    pub fn decode(bytes: &mut &[u8]) -> Option<Extent> {
        Some(Extent { offset: number(bytes)?, bytes: number(bytes)? as usize })
    }

    /// That of the next block in the file, from the signed difference of their sizes.
    fn decode_next(self, bytes: &mut &[u8]) -> Option<Extent> {
        let zigzag = number(bytes)?;
        let difference = (zigzag >> 1) as isize ^ -((zigzag & 1) as isize);
        let offset = self.offset.checked_add(self.bytes.checked_add(TRAILER_BYTES)? as u64)?;
        Some(Extent { offset, bytes: self.bytes.checked_add_signed(difference)? })
    }
}

/// A block's entries, and the offset of each group. Any feature that sets a high bit of their number makes it too large.
#[inline]
fn parts(block: &[u8]) -> Option<(&[u8], &[[u8; 4]])> {
    let (rest, &groups) = block.split_last_chunk()?;
    let offset_bytes = (u32::from_le_bytes(groups) as usize).checked_mul(4)?;
    let (body, offsets) = rest.split_at(rest.len().checked_sub(offset_bytes)?);
    Some((body, if body.is_empty() { &[] } else { offsets.as_chunks().0 }))
}

/// Takes a number of seven bits a byte.
#[inline(always)]
pub fn number(bytes: &mut &[u8]) -> Option<u64> {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some(u64::from(*byte));
    }
    let (mut number, mut shift) = (0, 0);
    loop {
        let &byte = bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

#[inline]
pub fn next_of<I: DoubleEndedIterator>(items: &mut I, reverse: bool) -> Option<I::Item> {
    if reverse { items.next_back() } else { items.next() }
}
