//! Keeps the first of the rows that an upquery finds for a range, in any order.

use weir_plan::{Prefix, Range, RowOrder};
use weir_planted::Bug;
use weir_types::{Budget, Key, Lease, PackedRow, PackedRows, Packer, Result, Row, Value};

use super::helpers::Reduced;
use super::limits::{
    LEAST_PAGE_ROWS, MAX_HEAD_BYTES, MAX_PAGE_BYTES, MAX_SPARE_ROWS, MAX_WHOLE_BYTES,
    MAX_WHOLE_ROWS, PAGE_SHARE,
};

/// The first of the rows that have been offered for a range.
pub(super) struct Best<'r> {
    pub range: &'r Range,
    /// Each with its sort key.
    pub rows: Vec<(Key, PackedRow)>,
    /// The sort key of the first row that has been dropped. None after it may be kept.
    pub edge: Option<Key>,
    pub seen: usize,
    /// Whether it keeps all rows if they fit.
    pub keeps_all: bool,
    pub bytes: usize,
    pub max_rows: usize,
    pub max_bytes: usize,
    pub lease: Lease,
}

impl<'r> Best<'r> {
    pub fn new(range: &'r Range, budget: &Budget) -> Best<'r> {
        let (max_rows, max_bytes) = match (&range.bounds, range.rows) {
            (Some(_), LEAST_PAGE_ROWS..) => {
                (usize::MAX, (budget.limit() / PAGE_SHARE).clamp(MAX_HEAD_BYTES, MAX_PAGE_BYTES))
            }
            (None, MAX_WHOLE_ROWS..) => (MAX_WHOLE_ROWS, MAX_WHOLE_BYTES),
            (_, rows) => (rows.saturating_mul(2).saturating_add(MAX_SPARE_ROWS), MAX_HEAD_BYTES),
        };
        let (rows, edge, seen, keeps_all, bytes) = Default::default();
        Best {
            range,
            rows,
            edge,
            seen,
            keeps_all,
            bytes,
            max_rows,
            max_bytes,
            lease: budget.lease(),
        }
    }

    /// The same, keeping no row from `edge` on, and about so many bytes at most.
    pub fn within(self, edge: Option<Key>, max_bytes: usize) -> Best<'r> {
        Best { edge, max_bytes, ..self }
    }

    /// Whether it is for the first rows of its key.
    pub fn is_first(&self) -> bool {
        self.range.bounds.is_none()
    }

    pub fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Its range, and the sort key from which it has no use for rows.
    pub fn wanted(&self) -> (Range, Option<Key>) {
        (self.range.clone(), self.edge.clone())
    }

    /// Takes in the first rows of a portion. It can then have none past the first that the portion has left out.
    pub fn merge(&mut self, portion: Reduced, order: &RowOrder) -> Result<()> {
        let precedes = |a: &Key, b: &Key| if self.range.reverse { a > b } else { a < b };
        if let Some(edge) = portion.edge.filter(|_| !Bug::OverlookEdgeOfPortion.is_planted())
            && self.edge.as_ref().is_none_or(|own| precedes(&edge, own))
        {
            self.rows.retain(|(key, _)| precedes(key, &edge));
            self.bytes = self.rows.iter().map(|(_, row)| row.as_bytes().len()).sum();
            self.edge = Some(edge);
        }
        let rows = portion.rows.iter().map(|row| PackedRow::values_of(row).collect());
        self.seen += portion.seen.saturating_sub(portion.rows.len());
        self.offer(&Vec::from_iter(rows), Some(order))
    }

    /// There is no `order` if it can be offered only one row.
    pub fn offer(&mut self, rows: &[Row], order: Option<&RowOrder>) -> Result<()> {
        rows.iter().for_each(|row| self.offer_one(row, order));
        // A row's sort key is no larger than itself.
        let bytes = 2 * self.bytes + size_of_val(&self.rows[..]);
        if bytes > self.lease.used() + MAX_HEAD_BYTES / 16 {
            self.lease.resize(bytes)
        } else {
            Ok(())
        }
    }

    /// The same for one row, which it does not charge.
    pub fn offer_one(&mut self, row: &[Value], order: Option<&RowOrder>) {
        let mut key = Key::EMPTY;
        for by in order.iter().flat_map(|order| &order.columns) {
            key.push_sorted(&row[by.column], by.descending, by.nulls_first);
        }
        if self.range.bounds.as_deref().is_some_and(|(start, end)| key < *start || key >= *end) {
            return;
        }
        self.seen += 1;
        if self.edge.as_ref().is_some_and(|edge| (key > *edge) != self.range.reverse) {
            return;
        }
        let row = PackedRow::pack(row);
        self.bytes += row.as_bytes().len();
        self.rows.push((key, row));
        if self.rows.len() / 2 > self.max_rows || self.bytes / 2 > self.max_bytes {
            self.keep_first(self.max_rows);
        }
    }

    fn keep_first(&mut self, most: usize) {
        let reverse = self.range.reverse;
        self.rows.sort_unstable_by(|(a, _), (b, _)| if reverse { b.cmp(a) } else { a.cmp(b) });
        let mut count = 0;
        self.bytes = 0;
        while count < self.rows.len().min(most.max(1)) && self.bytes < self.max_bytes {
            self.bytes += self.rows[count].1.as_bytes().len();
            count += 1;
        }
        if let Some((first_dropped, _)) = self.rows.drain(count..).next() {
            self.edge = Some(first_dropped);
        }
    }

    /// The head, which may be complete if it `has_all` been offered.
    pub fn finish(self, has_all: bool) -> Prefix {
        let (rows, edge) = self.finish_at_edge();
        Prefix { rows, is_complete: has_all && edge.is_none() }
    }

    /// The rows of the head, and the sort key of the first that it leaves out.
    pub fn finish_at_edge(mut self) -> (PackedRows, Option<Key>) {
        let depth = self.range.rows.saturating_mul(2).saturating_add(self.seen.isqrt());
        let is_short = self.keeps_all && self.edge.is_none() && self.rows.len() <= self.max_rows;
        self.keep_first(if is_short || self.max_rows == usize::MAX {
            usize::MAX
        } else {
            depth.min(self.max_rows)
        });
        let mut packer = Packer::with_capacity(self.bytes + 4 * self.rows.len());
        self.rows.iter().for_each(|(_, row)| packer.push(row.as_bytes()));
        (packer.finish(), self.edge)
    }
}
