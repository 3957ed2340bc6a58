//! Makes the [`Lists`] of a segment that is being loaded.
//!
//! Adding lists one by one would wait for memory and allocate for each. So their records are first dealt into *bins* by their hash.
//! Once all have come, the size of the table is known, and each page is allocated once. A bin's pages fit the processor's cache.

use std::sync::Arc;

use slab::Slab;

use super::lists::{
    BLOCK_BYTES, BLOCK_SLACK, Blocks, Lists, Name, PAGE_BYTES, Record, SHORT_BYTES, hash_of,
    place_among, push_record, size_of_record, weight,
};
use super::pace::Pace;
use super::symbols::Symbols;
use crate::chunks;

const BINS: usize = 64;
/// A bin grows by a quarter at a time, within these sizes.
const LEAST_GROWTH: usize = 128;
const MOST_GROWTH: usize = 64 << 10;

/// Takes entries that come a list at a time, each in order.
pub struct Builder {
    /// Those with which all its values have been compressed.
    pub symbols: Option<Arc<Symbols>>,
    bins: Box<[Bin; BINS]>,
    page_bytes: usize,
    long: Slab<Blocks>,
    block_bytes: usize,
    /// The list that is coming: its first column, how many entries it has, its full blocks, and the rest.
    column: Vec<u8>,
    len: usize,
    blocks: Blocks,
    last: Vec<u8>,
}

/// Records as a page has them, in pieces that are never moved.
#[derive(Default)]
struct Bin {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    bytes: usize,
}

impl Default for Builder {
    fn default() -> Self {
        let bins = Box::new(std::array::from_fn(|_| Bin::default()));
        let (page_bytes, long, block_bytes, column, len, blocks, last) = Default::default();
        Builder { symbols: None, bins, page_bytes, long, block_bytes, column, len, blocks, last }
    }
}

impl Builder {
    /// The first column of the latest entry, or else nothing.
    pub fn column(&self) -> &[u8] {
        &self.column
    }

    /// Begins the list of another first `column`.
    #[inline]
    pub fn begin(&mut self, column: &[u8]) {
        if self.len > 0 {
            let record = match self.blocks.is_empty() && self.last.len() <= SHORT_BYTES {
                true => Record::Short(&self.last),
                false => {
                    self.close_block();
                    self.blocks.shrink_to_fit();
                    Record::Long(self.long.insert(std::mem::take(&mut self.blocks)))
                }
            };
            self.page_bytes += deal(&mut self.bins, &self.column, (self.len, record));
        }
        self.len = 0;
        self.last.clear();
        column.clone_into(&mut self.column);
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        // The two counts of a block come out of the same allocation.
        if self.last.len() + key.len() + value.len() > BLOCK_BYTES - 24 && !self.last.is_empty() {
            self.close_block();
        }
        chunks::push(&mut self.last, key, value);
        self.len += 1;
    }

    /// Adds a whole list, which has `len` `entries`.
    #[inline]
    pub fn add(&mut self, column: &[u8], len: usize, entries: &[u8]) {
        if entries.len() <= SHORT_BYTES {
            self.page_bytes += deal(&mut self.bins, column, (len, Record::Short(entries)));
        } else {
            self.begin(column);
            chunks::entries(entries).for_each(|(key, value)| self.push(key, value));
        }
    }

    fn close_block(&mut self) {
        self.blocks.push(self.last[..].into());
        self.block_bytes += weight(&self.blocks[self.blocks.len() - 1..]);
        self.last.clear();
    }

    /// About what its lists will take. The bins' free space is about as much as the table will add.
    pub fn bytes(&self) -> usize {
        let pages = self.page_bytes / PAGE_BYTES;
        Lists::bytes_of((pages, self.page_bytes), (self.long.len(), self.block_bytes))
            + self.last.len()
            + BLOCK_SLACK
    }

    /// It blocks.
    pub fn finish(mut self, pace: &Pace) -> Lists {
        self.begin(&[]);
        let count = self.page_bytes.div_ceil(PAGE_BYTES).max(1);
        let mut pages = vec![Box::<[u8]>::default(); count];
        // In a smaller table, a page has records of several bins.
        let step = if count < BINS { 1 } else { BINS };
        for (first, bins) in self.bins.chunks_mut(BINS / step).enumerate() {
            pace.work(|| {
                let pieces = |bin: &mut Bin| {
                    let Bin { full, open, .. } = std::mem::take(bin);
                    full.into_iter().chain([open])
                };
                let pieces = Vec::from_iter(bins.iter_mut().flat_map(pieces));
                let made = pages_of(&pieces, count, step.ilog2());
                pages[first..].iter_mut().step_by(step).zip(made).for_each(|(to, it)| *to = it);
            });
        }
        self.long.shrink_to_fit();
        let mut lists = Lists::of((pages, self.page_bytes), (self.long, self.block_bytes));
        lists.symbols = self.symbols;
        lists
    }
}

/// Puts the record of a list in its bin, and gives its size.
#[inline]
fn deal(bins: &mut [Bin; BINS], column: &[u8], (len, record): (usize, Record)) -> usize {
    let bin = &mut bins[hash_of(Name::of(column).digest) % BINS];
    let bytes = size_of_record(column, (len, record));
    if bin.open.capacity() - bin.open.len() < bytes {
        let next = Vec::with_capacity((bin.bytes / 4).clamp(LEAST_GROWTH, MOST_GROWTH).max(bytes));
        bin.full.push(std::mem::replace(&mut bin.open, next));
    }
    push_record(&mut bin.open, column, (len, record));
    bin.bytes += bytes;
    bytes
}

/// The pages, of a table of `count`, that the records in `pieces` belong to. Their places all agree in so many low `bits`.
fn pages_of(pieces: &[Vec<u8>], count: usize, bits: u32) -> impl Iterator<Item = Box<[u8]>> {
    let (mut sizes, mut records) = (vec![0; (count >> bits) + 1], Vec::new());
    for mut rest in pieces.iter().map(Vec::as_slice) {
        while let (from, Some((column, _))) = (rest, chunks::take(&mut rest)) {
            let nth = place_among(count, Name::of(column).digest) >> bits;
            sizes[nth] += from.len() - rest.len();
            records.push((nth, &from[..from.len() - rest.len()]));
        }
    }
    let mut pages = Vec::from_iter(sizes.into_iter().map(Vec::with_capacity));
    records.into_iter().for_each(|(nth, record)| pages[nth].extend_from_slice(record));
    pages.into_iter().map(Vec::into_boxed_slice)
}
