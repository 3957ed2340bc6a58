//! A result that is too large for a graph, kept in a bag that goes to the disk when memory is short.
//!
//! It serves any merge that a [`Pipeline`] can run, which is what most large results have: their joins
//! were done in the partitions. Rows are stored by key, and within a key in the reader's order, so a
//! read costs the rows of its key, or those of its page if it walks forward.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_dataflow::Leaders;
use weir_expr::SortKey;
use weir_plan::{Operator, Reader, total_order};
use weir_store::{Bag, Counted, EngineError, Scratch};
use weir_types::{Error, Key, Result, Row, Value};

use super::{exchange::Pages, pipeline::Pipeline, shelf::Page};
use crate::Paging;

/// How many of a page's rows can go before the result is scanned for more.
const SPARE_ROWS: usize = 256;

pub struct Stored {
    /// The merge, below the operator that picks a key's rows.
    all: Arc<Operator>,
    pipeline: Pipeline,
    key: Vec<usize>,
    order: Vec<SortKey>,
    rows: Bag,
    count: i64,
    /// Every key has an error for as long as there are any.
    errors: BTreeMap<Error, i64>,
    pages: Vec<(Page, Leaders)>,
}

/// Why there is no answer.
pub enum Unread {
    TooLarge,
    Disk(EngineError),
}

impl From<EngineError> for Unread {
    fn from(error: EngineError) -> Self {
        Self::Disk(error)
    }
}

/// The rows of all keys of `merge`, if they can be stored.
pub fn storable<'a>(reader: &Reader, merge: &'a Arc<Operator>) -> Option<&'a Arc<Operator>> {
    let all = if reader.key.is_empty() { merge } else { merge.inputs()[0] };
    Pipeline::can_run(all).then_some(all)
}

impl Stored {
    pub fn new(reader: &Reader, all: Arc<Operator>, scratch: &Scratch) -> Stored {
        let (pipeline, rows) = (Pipeline::new(&all, scratch), scratch.bag());
        let (key, order) = (reader.key.clone(), reader.order.clone());
        Stored {
            all,
            pipeline,
            key,
            order,
            rows,
            count: 0,
            errors: BTreeMap::new(),
            pages: Vec::new(),
        }
    }

    pub fn take(&mut self, lines: &[Counted]) -> Result<(), EngineError> {
        let mut delta = self.pipeline.run(&self.all, lines)?;
        for (error, diff) in delta.errors.drain(..) {
            *self.errors.entry(error).or_default() += diff;
        }
        self.errors.retain(|_, count| *count != 0);
        for (row, diff) in &delta.rows {
            self.rows.add(item(row, &self.key, &self.order), *diff);
            self.count += diff;
        }
        if !self.pages.is_empty() {
            delta.consolidate();
            self.pages.retain_mut(|(_, leaders)| leaders.update(delta.rows.clone()));
        }
        Ok(())
    }

    /// Whether it has no more than so many rows.
    pub fn is_within(&self, rows: usize) -> bool {
        self.count <= rows as i64
    }

    pub fn bytes(&self) -> usize {
        let pages: usize = self.pages.iter().map(|(_, leaders)| leaders.bytes()).sum();
        self.rows.bytes() + self.pipeline.bytes() + pages
    }

    /// The rows of `keys`, less some that `paging` has no use for, unless they take over `max_bytes`.
    pub fn read(
        &self,
        keys: &[Key],
        paging: Option<&Paging>,
        max_bytes: usize,
    ) -> Result<Result<Arc<[Row]>>, Unread> {
        if let Some(error) = self.errors.keys().next() {
            return Ok(Err(error.clone()));
        }
        let (mut all, mut room) = (Vec::new(), max_bytes);
        for key in keys {
            match self.read_key(key, paging, &mut room)? {
                Ok(rows) => all.extend(rows),
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(all.into()))
    }

    fn read_key(
        &self,
        key: &Key,
        paging: Option<&Paging>,
        room: &mut usize,
    ) -> Result<Result<Vec<Row>>, Unread> {
        let (mut pages, mut rows, mut bytes) = (Pages::of(key.as_bytes()), Vec::new(), 0);
        let params = paging.map_or(&[][..], |paging| &paging.params);
        let context = weir_expr::Context::new(params, 0);
        if let Some((lead, least)) = paging.and_then(|paging| paging.excerpt.start(&context)) {
            let mut from = key.as_bytes().to_vec();
            push_sorted(&mut from, &lead, &least);
            pages.skip_to(from);
        }
        while let Some(page) = pages.next(&self.rows)? {
            let known = rows.len();
            for (row, count) in page.iter().map(|(item, count)| (row_of(item), *count as usize)) {
                bytes += (size_of::<Row>() + row.heap_size()).saturating_mul(count);
                if bytes > *room && (paging.is_none() || count > page.len()) {
                    return Err(Unread::TooLarge);
                }
                rows.extend(std::iter::repeat_n(row, count));
            }
            let Some(Paging { excerpt, .. }) = paging else { continue };
            // Trimming goes over all the rows kept, so it waits until the new ones are as many.
            if rows.len() > 2 * known || bytes > *room {
                // A costly filter is left to a one-off query, which can be cancelled.
                let trim = || excerpt.trim(&rows, 1, &context);
                match weir_types::fuel::attempt(weir_types::fuel::PAGE, trim)
                    .ok_or(Unread::TooLarge)?
                {
                    Ok(kept) => rows = kept.to_vec(),
                    Err(error) => return Ok(Err(error)),
                }
                bytes = rows.iter().map(|row| size_of::<Row>() + row.heap_size()).sum();
                if excerpt.is_filled_by(rows.len(), &context) {
                    break;
                }
            }
            if bytes > *room {
                return Err(Unread::TooLarge);
            }
        }
        *room = room.saturating_sub(bytes);
        Ok(Ok(rows))
    }

    /// The rows of a page, in the reader's order. They are kept up to date from now on.
    pub fn read_page(&mut self, page: &Page) -> Result<Result<Arc<[Row]>>, EngineError> {
        if !self.has_page(page) {
            let mut leaders = Leaders::new(page.order.clone(), page.rows, SPARE_ROWS);
            let mut pages = Pages::of(&[]);
            while let Some(items) = pages.next(&self.rows)? {
                leaders.update(items.iter().map(|(item, count)| (row_of(item), *count)).collect());
            }
            self.pages.push((page.clone(), leaders));
        }
        let (_, leaders) = self.pages.iter().find(|(known, _)| known == page).expect("it is kept");
        let mut rows = leaders.rows().to_vec();
        rows.sort_by(|a, b| total_order(&self.order, a, b));
        Ok(self.errors.keys().next().map_or_else(|| Ok(rows.into()), |error| Err(error.clone())))
    }

    fn has_page(&self, page: &Page) -> bool {
        self.pages.iter().any(|(known, _)| known == page)
    }

    pub fn retain_pages(&mut self, pages: &[Page]) {
        self.pages.retain(|(page, _)| pages.contains(page));
    }
}

/// A row's key, then its columns as they sort, then the row itself and where that starts.
pub fn item(row: &Row, key: &[usize], order: &[SortKey]) -> Box<[u8]> {
    let (mut item, mut used) = (row.key(key).as_bytes().to_vec(), key.to_vec());
    for term in order.iter().copied().chain((0..row.len()).map(SortKey::ascending)) {
        if !used.contains(&term.column) {
            used.push(term.column);
            push_sorted(&mut item, &term, &row[term.column]);
        }
    }
    let start = u32::try_from(item.len()).expect("a row is bounded");
    let mut item = postcard::to_extend(row, item).expect("anything can be encoded");
    item.extend(start.to_le_bytes());
    item.into()
}

/// Appends bytes that sort as `value` does under `term`, and are a prefix of no other value's.
fn push_sorted(bytes: &mut Vec<u8>, term: &SortKey, value: &Value) {
    match value.is_null() {
        true => bytes.push(if term.nulls_first { 0 } else { 2 }),
        false => {
            let mask = if term.descending { u8::MAX } else { 0 };
            bytes.push(1);
            bytes.extend(Key::of([value]).as_bytes().iter().map(|byte| byte ^ mask));
        }
    }
}

/// The row that an [`item`] is of.
pub fn row_of(item: &[u8]) -> Row {
    let (item, start) = item.split_last_chunk().expect("an item ends with its row's start");
    postcard::from_bytes(&item[u32::from_le_bytes(*start) as usize..]).expect("it was encoded here")
}
