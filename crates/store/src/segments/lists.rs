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

use crate::chunks;
use crate::keys::KEPT_BYTES;

/// What a page has on average.
const PAGE_BYTES: usize = 224;
/// A list with more is long.
const SHORT_BYTES: usize = 320;
/// A block with more is split, unless it is one entry.
const BLOCK_BYTES: usize = 1024;
/// About what the allocator wastes on a page, and on a block with its counts and its place in the list.
const PAGE_SLACK: usize = 20;
const BLOCK_SLACK: usize = 72;

/// Never empty.
pub type Block = Arc<[u8]>;
type Blocks = SmallVec<[Block; 1]>;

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
}

/// A list, as its page has it.
#[derive(Clone, Copy)]
enum Record<'a> {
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

impl Default for Lists {
    fn default() -> Self {
        Lists { pages: vec![Box::default()], long: Slab::new(), page_bytes: 0, block_bytes: 0 }
    }
}

impl Lists {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.page_bytes
            + self.pages.len() * PAGE_SLACK
            + self.pages.capacity() * size_of::<Box<[u8]>>()
            + self.long.capacity() * (size_of::<Blocks>() + size_of::<usize>())
            + self.block_bytes
    }

    #[inline]
    fn place(&self, digest: Digest) -> usize {
        let (hash, mask) = (hash_of(digest), self.pages.len().next_power_of_two() - 1);
        if hash & mask < self.pages.len() { hash & mask } else { hash & mask >> 1 }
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

    /// The first column and the entries of each list in one of so many `parts`.
    pub fn in_part(&self, part: usize, parts: usize) -> impl Iterator<Item = (&[u8], Entries<'_>)> {
        let pages = self.pages[part..].iter().step_by(parts);
        pages
            .flat_map(|page| chunks::entries(page))
            .map(|(column, body)| (column, self.entries(record_in(body).1)))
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
        let place = self.place(name.digest);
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

    /// Adds a list that it lacks. That has `len` entries: some `blocks`, and then the `last` chunk.
    fn add(&mut self, name: Name, len: usize, mut blocks: Blocks, last: &[u8]) {
        let record = match blocks.is_empty() {
            true => self.record_of(last),
            false => {
                blocks.extend((!last.is_empty()).then(|| last.into()));
                blocks.shrink_to_fit();
                self.block_bytes += weight(&blocks);
                Record::Long(self.long.insert(blocks))
            }
        };
        let place = self.place(name.digest);
        let page = std::mem::take(&mut self.pages[place]);
        self.replace((place, page.len()), [&page, &[]], name, (len, record));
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
        let mut head = SmallVec::<[u8; 32]>::new();
        let mut body: &[u8] = &[];
        if len > 0 {
            let mut numbers = SmallVec::<[u8; 32]>::new();
            chunks::put_length(
                &mut numbers,
                2 * len + usize::from(matches!(record, Record::Long(_))),
            );
            match record {
                Record::Short(chunk) => body = chunk,
                Record::Long(at) => chunks::put_length(&mut numbers, at),
            }
            chunks::put_length(&mut head, name.column.len());
            chunks::put_length(&mut head, numbers.len() + body.len());
            head.extend_from_slice(name.column);
            head.extend_from_slice(&numbers);
        }
        self.pages[place] = [others[0], others[1], &head, body].concat().into();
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
fn hash_of(digest: Digest) -> usize {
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

fn weight(blocks: &[Block]) -> usize {
    blocks.iter().map(|block| block.len() + BLOCK_SLACK).sum()
}

/// Makes [`Lists`] of entries that come a list at a time, each in order.
#[derive(Default)]
pub struct Builder {
    lists: Lists,
    /// The list that is coming: its first column, how many entries it has, its full blocks, their weight, and the rest.
    column: Vec<u8>,
    len: usize,
    blocks: Blocks,
    block_bytes: usize,
    last: Vec<u8>,
}

impl Builder {
    /// The first column of the latest entry, or else nothing.
    pub fn column(&self) -> &[u8] {
        &self.column
    }

    /// Begins the list of another first `column`.
    pub fn begin(&mut self, column: &[u8]) {
        if self.len > 0 {
            let blocks = std::mem::take(&mut self.blocks);
            self.lists.add(Name::of(&self.column), self.len, blocks, &self.last);
        }
        (self.len, self.block_bytes) = (0, 0);
        self.last.clear();
        column.clone_into(&mut self.column);
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        // The two counts of a block come out of the same allocation.
        if self.last.len() + key.len() + value.len() > BLOCK_BYTES - 24 && !self.last.is_empty() {
            self.block_bytes += self.last.len() + BLOCK_SLACK;
            self.blocks.push(self.last[..].into());
            self.last.clear();
        }
        chunks::push(&mut self.last, key, value);
        self.len += 1;
    }

    pub fn bytes(&self) -> usize {
        self.lists.bytes() + self.block_bytes + self.last.len()
    }

    pub fn finish(mut self) -> Lists {
        self.begin(&[]);
        self.lists.pages.shrink_to_fit();
        self.lists.long.shrink_to_fit();
        self.lists
    }
}
