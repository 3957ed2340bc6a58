//! Reads a span from the sorted runs, and gives the newest version of each row.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::slice::Iter;
use std::sync::Arc;

use smallvec::SmallVec;
use weir_store::engine::{Visitor, through_first_column};
use weir_types::prefetch_value;

use super::block::{Cursor, Format, next_of};
use super::fences::{Fences, Sought};
use super::room::Room;
use super::table::{Partition, Table};
use super::{Result, Span, Unread, filter};
use crate::disk_watch::DiskWatch;
use crate::files::is_one_list;

/// After so many old versions and deletions, less so many for each row among them, RocksDB takes over. It seeks past them, ends an
/// attempt, or reads them in [slices](crate::slices).
const MAX_SKIPPED: usize = 2048;
const SKIPPED_PER_ROW: usize = 256;
/// A run that has given so many blocks is being scanned. Further ones are not cached, and the disk is read ahead.
const LOOKUP_BLOCKS: usize = 2;
const MAX_BYTES_AHEAD: usize = 512 << 10;

/// Files in the order of their keys. Where two have a row, the earlier has the newer versions.
#[derive(Default)]
pub struct Run {
    pub firsts: Fences,
    pub lasts: Fences,
    pub tables: Vec<Arc<Table>>,
}

#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub span: Span<'a>,
    pub reverse: bool,
    pub room: &'a Room,
    pub disk: &'a DiskWatch,
}

/// The versions that one run has within a span.
struct Versions<'a> {
    /// A newer run's is less.
    age: usize,
    /// What is yet to be read, at each depth.
    tables: Iter<'a, Arc<Table>>,
    partitions: Option<(&'a Table, Iter<'a, Partition>)>,
    blocks: Option<Cursor<'a>>,
    rows: Option<Cursor<'a>>,
    blocks_read: usize,
}

/// Those of all runs. Forwards, a row's newest version comes first, and backwards it comes last.
struct Merge<'a> {
    read: Read<'a>,
    /// In the order of their next versions.
    #[expect(clippy::vec_box, reason = "they are large, and often change places")]
    runs: Vec<Box<Versions<'a>>>,
}

impl<'a> Read<'a> {
    /// Visits the rows of `runs`, which are given from the newest. If it fails, the keys from `done` on are still to be read,
    /// or backwards those below it. That stays empty if all are.
    pub fn visit(
        self,
        runs: &'a [Run],
        visit: Visitor,
        done: &mut Vec<u8>,
    ) -> Result<ControlFlow<()>> {
        let mut merge = Merge { read: self, runs: Vec::new() };
        for (age, tables) in self.tables_of(runs)?.into_iter().enumerate() {
            let (tables, partitions, blocks, rows) = (tables.iter(), None, None, None);
            let run = Versions { age, tables, partitions, blocks, rows, blocks_read: 0 };
            merge.runs.insert(0, Box::new(run));
            merge.advance()?;
        }
        if self.reverse {
            return merge.backwards(visit, done);
        }
        merge.forwards(visit, done).inspect_err(|_| done.extend((!done.is_empty()).then_some(0)))
    }

    /// The files of each run that may have rows of the span. Each step is taken for all runs before the next, so that their
    /// waits for memory overlap.
    fn tables_of(self, runs: &'a [Run]) -> Result<SmallVec<[&'a [Arc<Table>]; 12]>> {
        let (start, end) = (Sought::new(self.span.0), Sought::new(self.span.1));
        let mut found = SmallVec::<[_; 12]>::new();
        for run in runs {
            let first = run.lasts.count_below(start);
            let count = (first..).take_while(|&nth| run.firsts.is_below(nth, end)).count();
            if count > 0 {
                prefetch_value(&*run.tables[first]);
                found.push(&run.tables[first..][..count]);
            }
        }
        let list = through_first_column(start.1).filter(|_| is_one_list(start.1, end.1));
        for table in found.iter().copied().flatten() {
            let contents = table.open(self.disk)?;
            (!contents.deletes_within(self.span)).then_some(()).ok_or(Unread::Declined)?;
            contents.filter.lasts.prefetch();
        }
        let Some(hash) = list.map(filter::hash) else { return Ok(found) };
        let mut filters = SmallVec::<[_; 12]>::new();
        for tables in &found {
            let filter = &tables[0].open(self.disk)?.filter;
            let partition = filter.all.get(filter.lasts.count_below(start));
            filters.push(partition.filter(|_| tables.len() == 1).inspect(|&it| prefetch_value(it)));
        }
        let kept = filters.iter().flatten().filter_map(|partition| partition.kept.get());
        kept.for_each(|block| filter::prefetch(block, hash));
        let mut passed = SmallVec::new();
        for (tables, partition) in found.into_iter().zip(filters) {
            let may_have = match partition.map(|it| (it, it.kept.get())) {
                Some((_, Some(block))) => filter::may_have(block, hash),
                Some((it, None)) => filter::may_have(&tables[0].load(it, self.disk)?, hash),
                None => true,
            };
            passed.extend(may_have.then_some(tables));
        }
        Ok(passed)
    }
}

impl<'a> Merge<'a> {
    /// `last` is the key of the last row that it has dealt with.
    fn forwards(&mut self, visit: Visitor, last: &mut Vec<u8>) -> Result<ControlFlow<()>> {
        let mut skipped = 0_usize;
        while let Some(version) = self.runs.first().map(|run| run.version()) {
            skipped += 1;
            if version.key() != last {
                let value = version.row()?;
                version.key().clone_into(last);
                if let Some(value) = value {
                    if visit(last, value).is_break() {
                        return Ok(ControlFlow::Break(()));
                    }
                    skipped = skipped.saturating_sub(SKIPPED_PER_ROW);
                }
            }
            (skipped < MAX_SKIPPED).then_some(()).ok_or(Unread::Declined)?;
            self.advance()?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Likewise. A version is known to be the newest only once the next has been seen.
    fn backwards(&mut self, visit: Visitor, last: &mut Vec<u8>) -> Result<ControlFlow<()>> {
        let (mut key, mut value, mut skipped) = (Vec::new(), Vec::new(), 0_usize);
        while let Some(version) = self.runs.first().map(|run| run.version()) {
            skipped += 1;
            version.key().clone_into(&mut key);
            let exists = version.row()?.map(|it| it.clone_into(&mut value)).is_some();
            (skipped < MAX_SKIPPED).then_some(()).ok_or(Unread::Declined)?;
            self.advance()?;
            if self.runs.first().is_none_or(|run| run.version().key() != key) {
                std::mem::swap(last, &mut key);
                if exists && visit(last, &value).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                skipped = skipped.saturating_sub(if exists { SKIPPED_PER_ROW } else { 0 });
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Moves the first run on, and puts it in its place.
    #[inline]
    fn advance(&mut self) -> Result<()> {
        if !self.runs[0].advance(&self.read)? {
            self.runs.remove(0);
            return Ok(());
        }
        let later = if self.read.reverse { Ordering::Less } else { Ordering::Greater };
        for at in 1..self.runs.len() {
            let (moved, next) = (&self.runs[at - 1], &self.runs[at]);
            if (moved.version().key(), moved.age).cmp(&(next.version().key(), next.age)) != later {
                break;
            }
            self.runs.swap(at - 1, at);
        }
        Ok(())
    }
}

impl<'a> Versions<'a> {
    #[inline]
    fn version(&self) -> &Cursor<'a> {
        self.rows.as_ref().expect("it has advanced")
    }

    /// Goes to the next version, and says whether there was one.
    #[inline]
    fn advance(&mut self, read: &Read<'a>) -> Result<bool> {
        while !self.rows.as_mut().map_or(Ok(false), Cursor::advance)? {
            if !self.next_block(read)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn next_block(&mut self, &Read { span, reverse, room, disk }: &Read<'a>) -> Result<bool> {
        self.rows = None;
        loop {
            let Some((table, partitions)) = &mut self.partitions else {
                let Some(table) = next_of(&mut self.tables, reverse) else { return Ok(false) };
                let index = &table.open(disk)?.index;
                let (first, end) =
                    (index.lasts.count_below(Sought::new(span.0)), Sought::new(span.1));
                let last = if index.lasts.is_below(first, end) {
                    index.lasts.count_below(end)
                } else {
                    first
                };
                self.partitions =
                    Some((table, index.all[first..index.all.len().min(last + 1)].iter()));
                continue;
            };
            let contents = table.open(disk)?;
            if let Some(blocks) = &mut self.blocks
                && blocks.advance()?
            {
                let extent = blocks.extent();
                let fetch = |ahead| contents.source.block(extent, ahead, disk);
                self.blocks_read += 1;
                let block = match self.blocks_read {
                    ..=LOOKUP_BLOCKS => room.block((table.id, extent.offset), || fetch(0)),
                    _ if reverse => fetch(0),
                    read => fetch(MAX_BYTES_AHEAD.min(extent.bytes.saturating_mul(2 * read))),
                };
                self.rows = Some(Cursor::new(block?, Format::Rows, span, reverse)?);
                return Ok(true);
            }
            let Some(partition) = next_of(partitions, reverse) else {
                (self.partitions, self.blocks) = (None, None);
                continue;
            };
            let block =
                partition.kept.get().cloned().map_or_else(|| table.load(partition, disk), Ok);
            self.blocks = Some(Cursor::new(block?, contents.index_format, span, reverse)?);
        }
    }
}
