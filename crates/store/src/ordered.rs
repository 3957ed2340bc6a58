//! Reads the first rows of a part of an index, in its order or the reverse.
//!
//! The rows that share a key are together in one shard. With no key, each shard has some of the first
//! rows, and those are merged. So are the stretches within a shard, which has one for each length of the
//! first column.

use std::ops::ControlFlow;

use weir_plan::{Prefix, Range, RowOrder};
use weir_types::{Packer, ShardId};

use self::scan::Scan;
use crate::engine::EngineError;
use crate::history::Version;
use crate::keys;
use crate::layout::Layout;
use crate::read::Budget;

mod scan;

/// A prefix ends once it has this many bytes.
const MAX_PREFIX_BYTES: usize = 128 << 10;

impl Version {
    /// The first rows of `range` in `shard`. There is at least one whatever the budget, unless there are none.
    pub fn first_rows(
        &self,
        range: &Range,
        layout: &Layout,
        shard: ShardId,
        budget: &mut Budget,
    ) -> Result<Prefix, EngineError> {
        if !range.key.is_empty() {
            return self.first_of_length(
                range,
                (layout, shard, range.key.stored_order().0),
                budget,
            );
        }
        let (header, mut stretches) = (keys::shard_prefix(layout.index, shard), Vec::new());
        let mut least = Some(0);
        while let Some(from) = least.take() {
            let mut next = None;
            self.rows.scan(&header, &[&header[..], &[from]].concat(), &mut |key, _| {
                next = Some(key[header.len()]);
                ControlFlow::Break(())
            })?;
            if let Some(length) = next {
                stretches.push(self.first_of_length(range, (layout, shard, length), budget)?);
                least = length.checked_add(1);
            }
        }
        budget.charge_seek();
        Ok(merge(stretches, range, &layout.order))
    }

    fn first_of_length(
        &self,
        range: &Range,
        (layout, shard, length): (&Layout, ShardId, u8),
        budget: &mut Budget,
    ) -> Result<Prefix, EngineError> {
        let (header, key) =
            (keys::shard_prefix(layout.index, shard), keys::stored_form(&range.key).1);
        let stored = [&header[..], &[length], &key].concat();
        let (mut packer, mut is_complete) = (Packer::default(), true);
        let most = range.rows.min(self.rows.rows_per_page()).max(1);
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
                rows: &*self.rows,
                layout,
                span: (start.as_bytes(), end.as_bytes()),
                reverse: range.reverse,
                visit: &mut visit,
            };
            let _ = scan.list(&stored, range.key.as_bytes())?;
        } else if let Some(value) = self.rows.get(&stored)? {
            let _ = visit(layout.row(&stored, &value, &mut Vec::new()));
        }
        budget.charge_seek();
        Ok(Prefix { rows: packer.finish(), is_complete })
    }
}

/// The first rows of `range`, given the first of each of its parts.
pub fn merge(mut parts: Vec<Prefix>, range: &Range, order: &RowOrder) -> Prefix {
    if parts.len() == 1 {
        return parts.swap_remove(0);
    }
    let mut rows = Vec::new();
    for part in &parts {
        let is_edge = |at: usize| !part.is_complete && at + 1 == part.rows.len();
        rows.extend(
            part.rows.iter().enumerate().map(|(at, row)| (order.key(row), row, is_edge(at))),
        );
    }
    rows.sort_unstable_by(|a, b| if range.reverse { b.0.cmp(&a.0) } else { a.0.cmp(&b.0) });
    let mut packer = Packer::default();
    for (at, &(_, row, is_edge)) in rows.iter().enumerate() {
        packer.push(row);
        // Past the last row that one part has sent, there may be others of that part.
        let is_full = at + 1 >= range.rows || packer.size().1 >= MAX_PREFIX_BYTES;
        if is_edge || is_full && at + 1 < rows.len() {
            return Prefix { rows: packer.finish(), is_complete: false };
        }
    }
    Prefix { rows: packer.finish(), is_complete: true }
}
