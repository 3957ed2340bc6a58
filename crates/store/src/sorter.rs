//! Sorts any number of entries in bounded memory, so that they reach the engine once, as sorted files.
//!
//! Entries are piled by index and shard, which their keys start with. When the piles outgrow the memory, the largest are
//! each sorted and [spilled](crate::spill) as a *run*. In the end the runs of each pile are merged.
//! A merge holds a block of each run. A very long entry stays on the disk until it is given.

use std::cmp::{Ordering, Reverse};
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use weir_types::IndexId;

use crate::Bucket;
use crate::chunks::Pair;
use crate::engine::{Engine, EngineError};
use crate::spill::{Block, Spill};
use crate::{chunks, keys};

/// The most runs that are merged at once. A block of each takes half the memory.
const FAN_IN: usize = 128;
const MAX_BLOCK_BYTES: usize = 128 << 10;
/// So little is sorted even if it comes in order, since it may be all, and then needs no file.
const UNSPILLED_BLOCKS: u64 = 64;
/// However many sorters there are, each has this part of the memory.
const MAX_SHARES: usize = 16;

/// Stubs stay in memory, so only an entry that is far longer than its stub has one.
const MIN_STUBBED_BYTES: u64 = 128 << 10;
const STUBS_PER_ENTRY: u64 = 256;

/// What it takes to hold a chunk, besides its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 48;

/// One shard of one index.
pub type Part = (IndexId, Bucket);

/// Makes sorters that share some memory. One that is sorting a pile takes about twice that pile's size more.
#[derive(Clone)]
pub struct Sorters {
    engine: Arc<dyn Engine>,
    /// What they have all been given. Each sorter has a clone, and so has each inspection of a load.
    all_bytes: Arc<AtomicU64>,
}

impl Sorters {
    pub fn new(engine: Arc<dyn Engine>) -> Sorters {
        Sorters { engine, all_bytes: Arc::default() }
    }

    pub fn sorter(&self) -> Sorter {
        let spill = Arc::new(Spill::new(self.engine.clone()));
        Sorter::new(spill, self.engine.bulk_limits().memory_bytes, self.all_bytes.clone())
    }
}

/// Takes entries in any order, and then gives them in that of their keys.
pub struct Sorter {
    piles: BTreeMap<Part, Pile>,
    /// Shared only once it has been split.
    spill: Arc<Spill>,
    memory_bytes: usize,
    all_bytes: Arc<AtomicU64>,
    held_bytes: usize,
    /// What the writer's withheld rows take of the memory.
    pub lent_bytes: usize,
    bytes: u64,
    /// The pile that is being given, and the whole key of the last entry.
    merge: Merge,
    key: Vec<u8>,
    /// The last entry, if that was a long one.
    long_entry: Vec<u8>,
}

/// Some entries of a run.
struct Stretch {
    block: Block,
    /// If the block is one long entry, the same without its value.
    stub: Option<Box<[u8]>>,
}

#[derive(Default)]
struct Pile {
    /// Chunks, and the memory that they take. To keep them in one buffer would copy them each time that it grew.
    unsorted: Vec<Box<[u8]>>,
    held_bytes: usize,
    runs: Vec<Vec<Stretch>>,
    /// One more run, of chunks that came in order.
    in_order: Vec<Block>,
    bytes: u64,
}

impl Sorter {
    fn new(spill: Arc<Spill>, memory_bytes: usize, all_bytes: Arc<AtomicU64>) -> Sorter {
        let (piles, held_bytes, lent_bytes, bytes, merge, key, long_entry) = Default::default();
        Sorter {
            piles,
            spill,
            memory_bytes,
            all_bytes,
            held_bytes,
            lent_bytes,
            bytes,
            merge,
            key,
            long_entry,
        }
    }

    /// The size of all that it has been given.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether all sorters together have been given `bytes`, and this one at least its share of those.
    pub fn exceeds_share_of(&self, bytes: u64) -> bool {
        self.all_bytes.load(Relaxed) >= bytes && self.bytes >= bytes / self.sharers() as u64
    }

    fn sharers(&self) -> usize {
        (Arc::strong_count(&self.all_bytes) - 1).max(1)
    }

    fn count(&mut self, part: Part, chunk: &[u8]) {
        self.piles.entry(part).or_default().bytes += chunk.len() as u64;
        self.bytes += chunk.len() as u64;
        self.all_bytes.fetch_add(chunk.len() as u64, Relaxed);
    }

    /// The parts that it has yet to begin to give, each with its size.
    pub fn parts(&self) -> impl Iterator<Item = (Part, u64)> {
        self.piles.iter().map(|(&part, pile)| (part, pile.bytes))
    }

    /// At most `count` sorters of about equal size, which give its entries one after another. It must have given none.
    pub fn split(mut self, count: usize) -> Vec<Sorter> {
        let (each, mut all) = (self.bytes.div_ceil(count as u64).max(1), Vec::<Sorter>::new());
        let piles = std::mem::take(&mut self.piles).into_iter();
        for (part, pile) in piles.flat_map(|(part, pile)| pile.cut(each).map(move |it| (part, it)))
        {
            if all.last().is_none_or(|last| last.bytes + pile.bytes / 2 > each) && all.len() < count
            {
                all.push(Sorter::new(
                    self.spill.clone(),
                    self.memory_bytes,
                    self.all_bytes.clone(),
                ));
            }
            let last = all.last_mut().expect("there is at least one");
            (self.bytes, last.bytes) = (self.bytes - pile.bytes, last.bytes + pile.bytes);
            match last.piles.get_mut(&part) {
                Some(start) => {
                    start.bytes += pile.bytes;
                    start.in_order.extend(pile.in_order);
                }
                None => drop(last.piles.insert(part, pile)),
            }
        }
        all
    }

    /// The key of the last entry that it gave.
    pub fn last_key(&self) -> &[u8] {
        &self.key
    }

    /// Takes the entries of a [chunk](crate::chunks).
    pub fn add(&mut self, part: Part, chunk: &[u8]) -> Result<(), EngineError> {
        self.count(part, chunk);
        let shares = self.sharers().min(MAX_SHARES);
        let room = self.memory_bytes.saturating_sub(self.lent_bytes) / shares;
        let block_bytes = self.block_bytes();
        let pile = self.piles.entry(part).or_default();
        let spill = Arc::get_mut(&mut self.spill).expect("it has not been split");
        // It may be one very large row.
        if chunk.len() > room {
            return pile.spill(chunk, spill, block_bytes);
        }
        pile.unsorted.push(chunk.into());
        pile.held_bytes += chunk.len() + CHUNK_OVERHEAD_BYTES;
        self.held_bytes += chunk.len() + CHUNK_OVERHEAD_BYTES;
        while self.held_bytes > room {
            let pile =
                self.piles.values_mut().max_by_key(|pile| pile.held_bytes).expect("some are held");
            let unsorted = std::mem::take(&mut pile.unsorted).concat();
            self.held_bytes -= std::mem::take(&mut pile.held_bytes);
            pile.spill(&unsorted, spill, block_bytes)?;
        }
        Ok(())
    }

    /// Likewise, if they are in order, and after all that the part has been given in this way.
    pub fn add_in_order(&mut self, part: Part, chunk: &[u8]) -> Result<(), EngineError> {
        let is_little = chunk.len() < self.block_bytes()
            || self.bytes < self.block_bytes() as u64 * UNSPILLED_BLOCKS;
        if is_little && self.piles.get(&part).is_none_or(|pile| pile.in_order.is_empty()) {
            return self.add(part, chunk);
        }
        self.count(part, chunk);
        let block = Arc::get_mut(&mut self.spill).expect("it has not been split").write(chunk)?;
        self.piles.entry(part).or_default().in_order.push(block);
        Ok(())
    }

    fn block_bytes(&self) -> usize {
        (self.memory_bytes / (2 * FAN_IN)).min(MAX_BLOCK_BYTES)
    }

    /// The next whole key and its value. Equal keys come in any order. Nothing may be added from now on.
    #[inline]
    pub fn next(&mut self) -> Result<Option<Pair<'_>>, EngineError> {
        self.merge.advance(&self.spill)?;
        while self.merge.0.is_empty() {
            let Some(((index, bucket), mut pile)) = self.piles.pop_first() else { return Ok(None) };
            pile.runs.push(Vec::from_iter(
                pile.in_order.into_iter().map(|block| Stretch { block, stub: None }),
            ));
            self.key = keys::shard_prefix(index, bucket).to_vec();
            let unsorted = std::mem::take(&mut pile.unsorted).concat();
            let mut rest = Vec::with_capacity(unsorted.len());
            sorted(&unsorted).for_each(|entry| rest.extend_from_slice(entry));
            self.merge = Merge::of(rest, pile.runs, &self.spill)?;
        }
        let head = &self.merge.0.peek().expect("it is not empty").0;
        self.key.truncate(keys::HEADER);
        self.key.extend_from_slice(head.key());
        let Some(block) = head.unread else { return Ok(Some((&self.key, head.value()))) };
        self.spill.read(block, &mut self.long_entry)?;
        let (_, value) = chunks::take(&mut &self.long_entry[..]).expect("no block is empty");
        Ok(Some((&self.key, value)))
    }
}

impl Drop for Sorter {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Pile {
    /// Piles of about so many `bytes`, as far as it came in order. One long key can make a pile most of what there is.
    fn cut(mut self, bytes: u64) -> impl Iterator<Item = Pile> {
        let (blocks, mut later) = (std::mem::take(&mut self.in_order), Vec::<Pile>::new());
        self.bytes -= blocks.iter().map(Block::bytes).sum::<u64>();
        for block in blocks {
            let last = later.last_mut().unwrap_or(&mut self);
            let pile = if last.bytes < bytes { last } else { later.push_mut(Pile::default()) };
            pile.bytes += block.bytes();
            pile.in_order.push(block);
        }
        [self].into_iter().chain(later)
    }

    /// Adds a run of the entries of `chunk`.
    fn spill(&mut self, chunk: &[u8], spill: &mut Spill, bytes: usize) -> Result<(), EngineError> {
        let mut run = RunWriter::new(bytes);
        sorted(chunk).try_for_each(|entry| run.push(entry, spill))?;
        self.runs.push(run.finish(spill)?);
        if self.runs.len() < FAN_IN {
            return Ok(());
        }
        self.runs.sort_by_key(|run| Reverse(run.len()));
        let mut merge = Merge::of(Vec::new(), self.runs.split_off(FAN_IN / 2), spill)?;
        let mut run = RunWriter::new(bytes);
        while let Some(Reverse(head)) = merge.0.peek() {
            let entry = &head.bytes[head.start..head.end];
            match head.unread {
                Some(block) => run.push_long(block, entry, spill)?,
                None => run.push(entry, spill)?,
            }
            merge.advance(spill)?;
        }
        run.finish(spill).map(|run| self.runs.push(run))
    }
}

/// The first bytes of the `key` in `bytes`, which order it unless they are equal.
#[inline]
fn start_of(bytes: &[u8], key: Range<usize>) -> u128 {
    // Only the last entries need a copy of a varying length, which is a call.
    let start = bytes[key.start..].first_chunk().copied().unwrap_or_else(|| {
        let mut start = [0; 16];
        start[..key.len()].copy_from_slice(&bytes[key.clone()]);
        start
    });
    u128::from_be_bytes(start) & !u128::MAX.unbounded_shr(8 * key.len().min(16) as u32)
}

/// The encoding of each entry of `chunk`, in the order of their keys.
fn sorted(chunk: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (mut entries, mut rest) = (Vec::new(), chunk);
    let offset = |rest: &[u8]| u32::try_from(chunk.len() - rest.len()).expect("it is in memory");
    while let (start, Some((key, value))) = (offset(rest), chunks::take(&mut rest)) {
        // In halves, so that an element takes 24 bytes and not 32.
        let key_end = offset(rest) as usize - value.len();
        let first = start_of(chunk, key_end - key.len()..key_end);
        entries.push(((first >> 64) as u64, first as u64, start, offset(rest)));
    }
    let start = |entry: &(u64, u64, u32, u32)| u128::from(entry.0) << 64 | u128::from(entry.1);
    entries.sort_unstable_by_key(start);
    for ties in entries.chunk_by_mut(|a, b| start(a) == start(b)).filter(|ties| ties.len() > 1) {
        ties.sort_unstable_by_key(|entry| {
            chunks::take(&mut &chunk[entry.2 as usize..]).map(|it| it.0)
        });
    }
    entries.into_iter().map(|(.., start, end)| &chunk[start as usize..end as usize])
}

/// Cuts sorted entries into blocks.
struct RunWriter {
    blocks: Vec<Stretch>,
    open: Vec<u8>,
    block_bytes: usize,
}

impl RunWriter {
    fn new(block_bytes: usize) -> RunWriter {
        RunWriter { blocks: Vec::new(), open: Vec::new(), block_bytes }
    }

    #[inline]
    fn push(&mut self, entry: &[u8], spill: &mut Spill) -> Result<(), EngineError> {
        if self.open.len() + entry.len() > self.block_bytes {
            self.close(spill)?;
        }
        if entry.len() > self.block_bytes {
            return self.push_long(spill.write(entry)?, entry, spill);
        }
        self.open.extend_from_slice(entry);
        Ok(())
    }

    /// Adds a `block` that is one entry, with the key of `entry`.
    fn push_long(
        &mut self,
        block: Block,
        mut entry: &[u8],
        spill: &mut Spill,
    ) -> Result<(), EngineError> {
        self.close(spill)?;
        let ((key, _), mut stub) = (chunks::take(&mut entry).expect("it is an entry"), Vec::new());
        let has_stub = block.bytes() >= MIN_STUBBED_BYTES + STUBS_PER_ENTRY * key.len() as u64;
        chunks::push(&mut stub, key, &[]);
        self.blocks.push(Stretch { block, stub: has_stub.then(|| stub.into()) });
        Ok(())
    }

    fn close(&mut self, spill: &mut Spill) -> Result<(), EngineError> {
        if !self.open.is_empty() {
            self.blocks.push(Stretch { block: spill.write(&self.open)?, stub: None });
            self.open.clear();
        }
        Ok(())
    }

    fn finish(mut self, spill: &mut Spill) -> Result<Vec<Stretch>, EngineError> {
        self.close(spill).map(|()| self.blocks)
    }
}

/// Runs, each at its first entry that has not been passed.
#[derive(Default)]
struct Merge(BinaryHeap<Reverse<Box<Head>>>);

#[derive(Default)]
struct Head {
    start_of_key: u128,
    /// The block that has the entry, and where the entry and its key are in that.
    bytes: Vec<u8>,
    start: usize,
    key: Range<usize>,
    end: usize,
    /// Where the entry is, if those bytes are only its stub.
    unread: Option<Block>,
    later: std::vec::IntoIter<Stretch>,
}

impl Merge {
    fn of(
        in_memory: Vec<u8>,
        runs: Vec<Vec<Stretch>>,
        spill: &Spill,
    ) -> Result<Merge, EngineError> {
        let spilled =
            runs.into_iter().map(|run| Head { later: run.into_iter(), ..Head::default() });
        let mut heads = BinaryHeap::new();
        for mut head in spilled.chain([Head { bytes: in_memory, ..Head::default() }]) {
            if head.advance(spill)? {
                heads.push(Reverse(Box::new(head)));
            }
        }
        Ok(Merge(heads))
    }

    /// Passes the least entry.
    #[inline]
    fn advance(&mut self, spill: &Spill) -> Result<(), EngineError> {
        if let Some(mut least) = self.0.peek_mut()
            && !least.0.advance(spill)?
        {
            PeekMut::pop(least);
        }
        Ok(())
    }
}

impl Head {
    fn key(&self) -> &[u8] {
        &self.bytes[self.key.clone()]
    }

    fn value(&self) -> &[u8] {
        &self.bytes[self.key.end..self.end]
    }

    /// Goes to the next entry, and says whether there is one.
    #[inline]
    fn advance(&mut self, spill: &Spill) -> Result<bool, EngineError> {
        if self.end == self.bytes.len() {
            let Some(Stretch { block, stub }) = self.later.next() else { return Ok(false) };
            self.unread = stub.is_some().then_some(block);
            match stub {
                Some(stub) => self.bytes = stub.into(),
                None => spill.read(block, &mut self.bytes)?,
            }
            self.end = 0;
        }
        let mut rest = &self.bytes[self.end..];
        let (key, value) = chunks::take(&mut rest).expect("no block is empty");
        (self.start, self.end) = (self.end, self.bytes.len() - rest.len());
        self.key = self.end - value.len() - key.len()..self.end - value.len();
        self.start_of_key = start_of(&self.bytes, self.key.clone());
        Ok(true)
    }
}

impl Ord for Head {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.start_of_key.cmp(&other.start_of_key).then_with(|| self.key().cmp(other.key()))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::MemoryEngine;

    #[test]
    fn one_part_that_came_in_order_is_split_too() {
        let mut sorter = Sorters::new(Arc::new(MemoryEngine::default())).sorter();
        for number in 0..1000_u16 {
            let (mut chunk, bytes) = (Vec::new(), usize::from(number % 3) * sorter.block_bytes());
            chunks::push(&mut chunk, &number.to_be_bytes(), &vec![0; bytes]);
            sorter.add_in_order((IndexId(1), Bucket(0)), &chunk).unwrap();
        }
        let mut numbers = 0..1000_u16;
        for mut share in sorter.split(4) {
            let before = numbers.len();
            while let Some((key, _)) = share.next().unwrap() {
                assert_eq!(key[keys::HEADER..], numbers.next().unwrap().to_be_bytes());
            }
            assert!((240..260).contains(&(before - numbers.len())));
        }
        assert!(numbers.is_empty());
    }

    #[test]
    fn any_amount_is_sorted_within_the_memory() {
        for count in [0, 1, 100, 20_000] {
            let mut random = StdRng::seed_from_u64(count);
            let mut sorter = Sorters::new(Arc::new(MemoryEngine::default())).sorter();
            let (mut expected, mut most_runs) = (Vec::new(), 0);
            for _ in 0..count {
                let part = (IndexId(random.random_range(1..3)), Bucket(random.random_range(0..2)));
                // Keys tie in their first bytes, and end in the zeros with which those are padded.
                let length = random.random_range(0..24);
                let key = Vec::from_iter((0..length).map(|_| u8::from(random.random_bool(0.1))));
                let value = vec![length; if random.random_bool(0.02) { 20_000 } else { 200 }];
                let mut chunk = Vec::new();
                chunks::push(&mut chunk, &key, &value);
                sorter.add(part, &chunk).unwrap();
                expected.push(([&keys::shard_prefix(part.0, part.1)[..], &key].concat(), value));
                most_runs = most_runs.max(sorter.piles[&part].runs.len());
                assert!(sorter.held_bytes <= sorter.memory_bytes);
            }
            assert_eq!(most_runs == FAN_IN - 1, count == 20_000);
            let mut found = Vec::new();
            for mut sorter in sorter.split(3) {
                while let Some((key, value)) = sorter.next().unwrap() {
                    found.push((key.to_vec(), value.to_vec()));
                }
            }
            assert!(found.is_sorted_by_key(|(key, _)| key));
            found.sort();
            expected.sort();
            assert!(found == expected);
        }
    }

    #[test]
    fn a_merge_of_long_entries_holds_one_at_a_time() {
        const VALUE_BYTES: usize = 200 << 10;
        let spill = Arc::new(Spill::new(Arc::new(crate::MemoryEngine::default())));
        let mut sorter = Sorter::new(spill, 64 << 10, Arc::default());
        let (count, part) =
            (FAN_IN as u8 + 20, (IndexId(1), Bucket::of(weir_types::ShardId(0), 1)));
        for number in (0..count).rev() {
            let mut chunk = Vec::new();
            chunks::push(&mut chunk, &[number], &vec![number; VALUE_BYTES]);
            sorter.add(part, &chunk).unwrap();
        }
        for number in 0..count {
            let (key, value) = sorter.next().unwrap().unwrap();
            assert!(key[keys::HEADER..] == [number] && value == vec![number; VALUE_BYTES]);
            assert!(sorter.merge.0.iter().map(|it| it.0.bytes.len()).sum::<usize>() < VALUE_BYTES);
        }
        assert!(sorter.next().unwrap().is_none());
    }
}
