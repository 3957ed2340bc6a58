//! Reads the first rows of a part of an index, in its order or the reverse.
//!
//! The rows that share a key are together in one shard. With no key, each shard has some of the first
//! rows, and those are merged. So are the stretches within a shard, which has one for each length of the
//! first column.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use weir_plan::{Prefix, Range, RowOrder};
use weir_types::{Digest, Key, Packer};

use self::scan::Scan;
use crate::keys;
use crate::read::{Budget, ReadError, Reader};

mod scan;

/// A prefix ends once it has this many bytes.
pub const MAX_PREFIX_BYTES: usize = 128 << 10;
/// But a merged one may have more, if its reader has room for more than so many rows.
const LONG_PAGE_ROWS: usize = 4096;

impl Reader<'_> {
    /// The first rows of `range` here. There is at least one whatever the budget, unless there are none, or it ends
    /// [among deleted keys](ReadError::AmongDeleted).
    pub fn first_rows(self, range: &Range, budget: &mut Budget) -> Result<Prefix, ReadError> {
        let Reader { layout, bucket, .. } = self;
        if !range.key.is_empty() {
            return self.first_of_length(range, range.key.stored_order().0, budget);
        }
        let (header, mut lengths) = (keys::shard_prefix(layout.index, bucket), Vec::new());
        let mut least = Some(0);
        while let Some(from) = least.take() {
            let mut next = None;
            let from = [&header[..], &[from]].concat();
            let stop = self.rows.scan_page(&header, &from, &mut 0, &mut |key, _| {
                next = Some(key[header.len()]);
                ControlFlow::Break(())
            })?;
            // Deleted keys may lie outside the range, so it is taken that their length has rows too.
            next = next.or(stop.map(|key| key[header.len()]));
            if let Some(length) = next {
                lengths.push(length);
                least = length.checked_add(1);
            }
        }
        // Greater numbers are longer. Once a stretch has filled the page, the others are read only as far as that got.
        if range.reverse {
            lengths.reverse();
        }
        let (mut stretches, mut wanted) = (Vec::new(), range.clone());
        for length in lengths {
            let first = stretches.push_mut(self.first_of_length(&wanted, length, budget)?);
            if let Some(last) = first.rows.iter().last().filter(|_| !first.is_complete) {
                let ((start, end), last) = (wanted.span(), layout.order.key(last));
                let bounds = if range.reverse { (last, end) } else { (start, last) };
                wanted.bounds = Some(Box::new(bounds));
            }
        }
        budget.charge_seek();
        Ok(merge(stretches, range, &layout.order))
    }

    fn first_of_length(
        self,
        range: &Range,
        length: u8,
        budget: &mut Budget,
    ) -> Result<Prefix, ReadError> {
        let Reader { layout, bucket, .. } = self;
        let (header, key) =
            (keys::shard_prefix(layout.index, bucket), keys::stored_form(&range.key).1);
        let stored = [&header[..], &[length], &key].concat();
        let (mut packer, mut is_complete) = (Packer::default(), true);
        let most = range.rows.min(self.rows.rows_per_page()).max(1);
        let (mut skip_bytes, mut has_stopped) = (budget.skip_bytes, false);
        let mut visit = |row: &[u8]| {
            let (rows, bytes) = packer.size();
            if rows == most || bytes >= MAX_PREFIX_BYTES {
                is_complete = false;
                return ControlFlow::Break(());
            }
            budget.charge_row(row.len());
            packer.push(row);
            ControlFlow::Continue(())
        };
        let is_one_row =
            range.bounds.is_none() && range.key.columns().count() == layout.columns.len();
        if !is_one_row {
            let (start, end) = range.span();
            let mut scan = Scan {
                rows: self.rows,
                layout,
                span: (start.as_bytes(), end.as_bytes()),
                reverse: range.reverse,
                visit: &mut visit,
                skip_bytes: &mut skip_bytes,
                has_stopped: &mut has_stopped,
            };
            let _ = scan.list(&stored, range.key.as_bytes())?;
        } else if let Some(value) = self.rows.get(&stored)? {
            let _ = visit(layout.row(&stored, &value, &mut Vec::new()));
        }
        budget.skip_bytes = skip_bytes;
        budget.charge_seek();
        if has_stopped && packer.size().0 == 0 {
            return Err(ReadError::AmongDeleted);
        }
        Ok(Prefix { rows: packer.finish(), is_complete: is_complete && !has_stopped })
    }
}

/// What is left of `range` in the list that its `first` rows end with, if they end with several of that, and leave room for more.
/// A list here is the rows that are bound to share a shard, and the digest says which.
pub fn ties_after(
    first: &Prefix,
    range: &Range,
    (order, spreads_nulls): (&RowOrder, bool),
) -> Option<(Digest, Range)> {
    let mut rows = first.rows.iter().skip(first.rows.len().checked_sub(2)?);
    let (before, last) = rows.next().zip(rows.next())?;
    let key = order.prefix(last, 1);
    let columns = 1 + usize::from(spreads_nulls && key.starts_with_null());
    let list = order.prefix(last, columns);
    let digest = Key::shard_digest(list.as_bytes(), spreads_nulls)?;
    let (start, end) = range.after(&order.key(last)).span();
    let (start, end) = (start.max(list.clone()), end.min(list.past()));
    // A key is read to its end far more often than a whole index is, and each merge reads the other shards in vain.
    let most_bytes = MAX_PREFIX_BYTES / if columns == 1 { 8 } else { 2 };
    let is_due = order.prefix(before, columns) == list && first.rows.heap_size() < most_bytes;
    let (bounds, rows) = (Some(Box::new((start, end))), range.rows - first.rows.len());
    is_due.then_some((digest, Range { key, bounds, rows, ..*range }))
}

/// The first rows of `range`, given the first of each of its parts.
pub fn merge(mut parts: Vec<Prefix>, range: &Range, order: &RowOrder) -> Prefix {
    if parts.len() == 1 {
        return parts.swap_remove(0);
    }
    let directed = |order: Ordering| if range.reverse { order.reverse() } else { order };
    // Past the last row that one part has sent, there may be others of that part.
    let cut = parts.iter().filter(|part| !part.is_complete);
    let edges = cut.filter_map(|part| Some(order.key(part.rows.iter().last()?)));
    let edge = edges.min_by(|a, b| directed(a.cmp(b)));
    let mut rows = Vec::with_capacity(parts.iter().map(|part| part.rows.len()).sum());
    for part in &parts {
        let is_within =
            |(key, _): &(Key, _)| edge.as_ref().is_none_or(|it| directed(key.cmp(it)).is_le());
        rows.extend(part.rows.iter().map(|row| (order.key(row), row)).take_while(is_within));
    }
    // Most comparisons need only the first bytes of the keys.
    let start = |key: &Key| {
        let (mut start, length) = ([0; 12], key.as_bytes().len().min(12));
        start[..length].copy_from_slice(&key.as_bytes()[..length]);
        let (high, low) = start.split_at(8);
        (
            u64::from_be_bytes(high.try_into().expect("eight")),
            u32::from_be_bytes(low.try_into().expect("four")),
        )
    };
    let mut sorted = Vec::from_iter(
        rows.iter()
            .map(|(key, _)| start(key))
            .zip(0_u32..)
            .map(|((high, low), at)| (high, low, at)),
    );
    sorted.sort_unstable_by(|a, b| {
        let in_full = || rows[a.2 as usize].0.cmp(&rows[b.2 as usize].0);
        directed((a.0, a.1).cmp(&(b.0, b.1)).then_with(in_full))
    });
    let max_bytes = match range.bounds.is_some() && range.rows > LONG_PAGE_ROWS {
        true => Range::MAX_MERGED_BYTES,
        false => MAX_PREFIX_BYTES,
    };
    let mut packer = Packer::default();
    for (.., at) in sorted.into_iter().take(range.rows.max(1)) {
        packer.push(rows[at as usize].1);
        if packer.size().1 >= max_bytes {
            break;
        }
    }
    let is_complete = edge.is_none() && packer.size().0 == rows.len();
    Prefix { rows: packer.finish(), is_complete }
}
