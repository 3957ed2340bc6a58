//! The entries of one segment: a hash table from a first column to its *list*, which is in the order of the rest of the key.
//!
//! A lookup waits for memory twice: for its place in the table, and for the *page* there. A page has a few short lists whole,
//! and each list's length. A long list lies apart, in *blocks*. Pages, short lists and blocks are all [chunks](crate::chunks).
//!
//! The table grows by linear hashing, one page at a time, so no edit takes long.

use std::ops::Range;
use std::sync::Arc;

use slab::Slab;
use smallvec::SmallVec;
use weir_types::{Digest, prefetch_all, prefetch_value};

use super::symbols::Symbols;
use crate::chunks;
use crate::keys::KEPT_BYTES;

/// What a page has on average.
pub const PAGE_BYTES: usize = 224;
/// A list with more is long.
pub const SHORT_BYTES: usize = 320;
/// A block with more is split, unless it is one entry.
pub const BLOCK_BYTES: usize = 1024;
/// About what the allocator wastes on a page, and on a block with its counts and its place in the list.
const PAGE_SLACK: usize = 20;
pub const BLOCK_SLACK: usize = 72;

/// Never empty.
pub type Block = Arc<[u8]>;
pub type Blocks = SmallVec<[Block; 1]>;

/// A first column as it is stored, with its digest.
#[derive(Clone, Copy)]
pub struct Name<'a> {
    pub column: &'a [u8],
    pub digest: Digest,
}

impl<'a> Name<'a> {
    pub fn of(column: &'a [u8]) -> Name<'a> {
        // An abbreviated column ends with what its digest is of.
        let digested = column.get(KEPT_BYTES..).filter(|it| !it.is_empty()).unwrap_or(column);
        Name { column, digest: Digest::of(digested) }
    }
}

pub struct Lists {
    pages: Vec<Box<[u8]>>,
    long: Slab<Blocks>,
    page_bytes: usize,
    block_bytes: usize,
    /// Present if its values are compressed. All that it gives has them as they are stored.
    pub symbols: Option<Arc<Symbols>>,
}

/// A list, as its page has it.
#[derive(Clone, Copy)]
pub enum Record<'a> {
    Short(&'a [u8]),
    Long(usize),
}

/// One list.
#[derive(Clone, Copy)]
pub struct List<'a> {
    /// How many entries it has.
    pub len: usize,
    pub entries: Entries<'a>,
}

#[derive(Clone, Copy)]
pub enum Entries<'a> {
    Short(&'a [u8]),
    Long(&'a [Block]),
}

impl Record<'_> {
    /// The number that follows the first column of a list of `len` entries, and the bytes from that on.
    #[inline]
    fn head(self, len: usize) -> (usize, usize) {
        let (head, rest_bytes) = match self {
            Record::Short(chunk) => (2 * len, chunk.len()),
            Record::Long(at) => (2 * len + 1, chunks::size_of_length(at)),
        };
        (head, chunks::size_of_length(head) + rest_bytes)
    }
}

impl Lists {
    /// Of `pages` that have each record in its [place](place_among), and of the `long` lists that those name. Each comes with its bytes.
    pub fn of(
        (pages, page_bytes): (Vec<Box<[u8]>>, usize),
        (long, block_bytes): (Slab<Blocks>, usize),
    ) -> Lists {
        Lists { pages, long, page_bytes, block_bytes, symbols: None }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let pages = (self.pages.len(), self.page_bytes);
        Lists::bytes_of(pages, (self.long.capacity(), self.block_bytes))
            + self.symbols.as_ref().map_or(0, |symbols| symbols.bytes())
            + (self.pages.capacity() - self.pages.len()) * size_of::<Box<[u8]>>()
    }

    /// The memory that so many pages and long lists take, given the bytes of each.
    pub fn bytes_of(
        (pages, page_bytes): (usize, usize),
        (long, block_bytes): (usize, usize),
    ) -> usize {
        page_bytes
            + pages * (PAGE_SLACK + size_of::<Box<[u8]>>())
            + long * (size_of::<Blocks>() + size_of::<usize>())
            + block_bytes
    }

    #[inline]
    fn place(&self, digest: Digest) -> usize {
        place_among(self.pages.len(), digest)
    }

    /// Starts to load what [`prefetch_page`](Self::prefetch_page) will read.
    #[inline]
    pub fn prefetch_place(&self, digest: Digest) {
        prefetch_value(&self.pages[self.place(digest)]);
    }

    #[inline]
    pub fn prefetch_page(&self, digest: Digest) {
        let page = &self.pages[self.place(digest)];
        prefetch_all(&page[..page.len().min(3 * PAGE_BYTES)]);
    }

    /// Starts to load the first and the last block of a list, if it is long. Most edits are near an end.
    #[inline]
    pub fn prefetch_blocks(&self, name: Name) {
        if let Entries::Long(blocks) = self.get(name).entries {
            for block in [&blocks[0], &blocks[blocks.len() - 1]] {
                prefetch_all(&block[..block.len().min(BLOCK_BYTES)]);
            }
        }
    }

    /// The list of `name`. Most are empty.
    #[inline]
    pub fn get(&self, name: Name) -> List<'_> {
        let (_, len, record) = find(&self.pages[self.place(name.digest)], name.column);
        List { len, entries: self.entries(record) }
    }

    /// Into how many parts its lists can be divided, however it grows from now on.
    pub fn parts(&self) -> usize {
        1 << self.pages.len().ilog2()
    }

    /// Which of so many `parts` has the list of `name`.
    pub fn part_of(name: Name, parts: usize) -> usize {
        hash_of(name.digest) & (parts - 1)
    }

    /// Each list in one of so many `parts`, with its first column.
    #[inline]
    pub fn in_part(&self, part: usize, parts: usize) -> impl Iterator<Item = (&[u8], List<'_>)> {
        let pages = self.pages[part..].iter().step_by(parts);
        pages.flat_map(|page| chunks::entries(page)).map(|(column, body)| {
            let (len, record) = record_in(body);
            (column, List { len, entries: self.entries(record) })
        })
    }

    /// Starts to load the pages of those.
    #[inline]
    pub fn prefetch_part(&self, part: usize, parts: usize) {
        self.pages[part..].iter().step_by(parts).for_each(|page| prefetch_all(page));
    }

    #[inline]
    fn entries<'a>(&'a self, record: Record<'a>) -> Entries<'a> {
        match record {
            Record::Short(chunk) => Entries::Short(chunk),
            Record::Long(at) => Entries::Long(&self.long[at]),
        }
    }

    /// Puts or deletes the entry of a list that has `key`, and gives the value that it had.
    pub fn edit(&mut self, name: Name, key: &[u8], value: Option<&[u8]>) -> Option<Vec<u8>> {
        let marked = self.symbols.as_ref().and(value).map(Symbols::plain);
        let (place, value) = (self.place(name.digest), marked.as_deref().or(value));
        let page = std::mem::take(&mut self.pages[place]);
        let (span, len, record) = find(&page, name.column);
        let mut chunk = Vec::new();
        let (old, record) = match record {
            Record::Short(short) => {
                let old = edited(short, key, value, &mut chunk).map(<[u8]>::to_vec);
                (old, self.record_of(&chunk))
            }
            Record::Long(at) => (self.edit_long(at, key, value), record),
        };
        let len = len + usize::from(value.is_some()) - usize::from(old.is_some());
        if let (0, Record::Long(at)) = (len, record) {
            self.long.remove(at);
        }
        self.replace(
            (place, page.len()),
            [&page[..span.start], &page[span.end..]],
            name,
            (len, record),
        );
        old
    }

    fn record_of<'a>(&mut self, chunk: &'a [u8]) -> Record<'a> {
        if chunk.len() <= SHORT_BYTES {
            return Record::Short(chunk);
        }
        let blocks = blocks_of(chunk);
        self.block_bytes += weight(&blocks);
        Record::Long(self.long.insert(blocks))
    }

    fn edit_long(&mut self, at: usize, key: &[u8], value: Option<&[u8]>) -> Option<Vec<u8>> {
        let (blocks, mut chunk) = (&mut self.long[at], Vec::new());
        let nth = block_with(blocks, key, false);
        let old = edited(&blocks[nth], key, value, &mut chunk).map(<[u8]>::to_vec);
        let new = blocks_of(&chunk);
        self.block_bytes = self.block_bytes + weight(&new) - weight(&blocks[nth..=nth]);
        let mut new = new.into_iter();
        match new.next() {
            Some(first) => blocks[nth] = first,
            None => _ = blocks.remove(nth),
        }
        new.zip(nth + 1..).for_each(|(block, nth)| blocks.insert(nth, block));
        old
    }

    /// Makes the page at `place`, which had so many bytes, of some `others`' records and that of one list.
    fn replace(
        &mut self,
        (place, bytes): (usize, usize),
        others: [&[u8]; 2],
        name: Name,
        (len, record): (usize, Record),
    ) {
        let own = if len > 0 { size_of_record(name.column, (len, record)) } else { 0 };
        let mut page = Vec::with_capacity(others[0].len() + others[1].len() + own);
        others.iter().for_each(|records| page.extend_from_slice(records));
        if len > 0 {
            push_record(&mut page, name.column, (len, record));
        }
        self.pages[place] = page.into();
        self.page_bytes = self.page_bytes + self.pages[place].len() - bytes;
        while self.page_bytes > self.pages.len() * PAGE_BYTES {
            self.split();
        }
    }

    /// Adds a page, with its part of the one that has stood for it.
    fn split(&mut self) {
        let new = self.pages.len();
        let old = new - (1 << new.ilog2());
        if new == self.pages.capacity() {
            self.pages.reserve_exact(new / 4 + 1);
        }
        self.pages.push(Box::default());
        let page = std::mem::take(&mut self.pages[old]);
        let (mut rest, mut halves) = (&page[..], <[SmallVec<[u8; 4 * PAGE_BYTES]>; 2]>::default());
        while let (from, Some((column, _))) = (rest, chunks::take(&mut rest)) {
            let half = usize::from(self.place(Name::of(column).digest) == new);
            halves[half].extend_from_slice(&from[..from.len() - rest.len()]);
        }
        (self.pages[old], self.pages[new]) = (halves[0][..].into(), halves[1][..].into());
    }
}

/// Which of so many `pages` has the list with `digest`.
#[inline]
pub fn place_among(pages: usize, digest: Digest) -> usize {
    let (hash, mask) = (hash_of(digest), pages.next_power_of_two() - 1);
    if hash & mask < pages { hash & mask } else { hash & mask >> 1 }
}

/// Appends the record of a list of `len` entries, as a page has it.
#[inline]
pub fn push_record(out: &mut Vec<u8>, column: &[u8], (len, record): (usize, Record)) {
    let (head, bytes) = record.head(len);
    chunks::put_length(out, column.len());
    chunks::put_length(out, bytes);
    out.extend_from_slice(column);
    chunks::put_length(out, head);
    match record {
        Record::Short(chunk) => out.extend_from_slice(chunk),
        Record::Long(at) => chunks::put_length(out, at),
    }
}

/// The bytes that this appends.
#[inline]
pub fn size_of_record(column: &[u8], (len, record): (usize, Record)) -> usize {
    [column.len(), record.head(len).1].iter().map(|&it| chunks::size_of_length(it) + it).sum()
}

/// Where the record of `column` is in `page`, how many entries that list has, and the record. One that is missing is empty.
#[inline]
fn find<'a>(page: &'a [u8], column: &[u8]) -> (Range<usize>, usize, Record<'a>) {
    let mut rest = page;
    while let (from, Some((other, body))) = (rest, chunks::take(&mut rest)) {
        // Numbers differ at their ends, and most columns are then not compared.
        if other.last() == column.last() && other == column {
            let (len, record) = record_in(body);
            return (page.len() - from.len()..page.len() - rest.len(), len, record);
        }
    }
    (0..0, 0, Record::Short(&[]))
}

/// The length and the record of a list, from what its page has after its first column.
#[inline]
fn record_in(mut body: &[u8]) -> (usize, Record<'_>) {
    let head = chunks::take_length(&mut body).expect("a record has a length");
    let record = match head % 2 {
        0 => Record::Short(body),
        _ => Record::Long(chunks::take_length(&mut body).expect("and a long one a place")),
    };
    (head / 2, record)
}

/// The bits of a digest that choose a page. The low ones chose the shard.
#[inline]
pub fn hash_of(digest: Digest) -> usize {
    (digest.0 >> 24) as usize
}

/// Appends to `out` a sorted `chunk` in which `key` has `value`, or is gone. Gives the value that it had.
pub fn edited<'a>(
    chunk: &'a [u8],
    key: &[u8],
    value: Option<&[u8]>,
    out: &mut Vec<u8>,
) -> Option<&'a [u8]> {
    let mut rest = chunk;
    let (from, after, old) = loop {
        match (rest, chunks::take(&mut rest)) {
            (_, Some((other, _))) if other < key => {}
            (from, Some((other, old))) if other == key => break (from, rest, Some(old)),
            (from, _) => break (from, from, None),
        }
    };
    out.reserve(chunk.len() + value.map_or(0, |value| key.len() + value.len() + 8));
    out.extend_from_slice(&chunk[..chunk.len() - from.len()]);
    value.inspect(|value| chunks::push(out, key, value));
    out.extend_from_slice(after);
    old
}

/// The key that a block starts with.
pub fn first_key(mut block: &[u8]) -> &[u8] {
    chunks::take(&mut block).expect("no block is empty").0
}

/// Which of `blocks` has the place of `key`, or else the place just `below` it.
pub fn block_with(blocks: &[Block], key: &[u8], below: bool) -> usize {
    blocks[1..].partition_point(|it| if below { first_key(it) < key } else { first_key(it) <= key })
}

/// A sorted chunk in blocks. One that is too large is cut where most of that is filled, since lists grow at their ends.
fn blocks_of(mut chunk: &[u8]) -> Blocks {
    let mut blocks = Blocks::new();
    while chunk.len() > BLOCK_BYTES {
        let mut rest = chunk;
        chunks::take(&mut rest);
        let mut next = rest;
        while chunks::take(&mut next).is_some() && chunk.len() - next.len() <= BLOCK_BYTES / 4 * 3 {
            rest = next;
        }
        blocks.push(chunk[..chunk.len() - rest.len()].into());
        chunk = rest;
    }
    blocks.extend((!chunk.is_empty()).then(|| chunk.into()));
    blocks
}

pub fn weight(blocks: &[Block]) -> usize {
    blocks.iter().map(|block| block.len() + BLOCK_SLACK).sum()
}
