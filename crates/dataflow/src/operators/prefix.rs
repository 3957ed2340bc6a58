//! The first `k` rows of a key, for a leaf that does not hold the rest.
//!
//! It keeps a prefix of the rows in order, a little longer than `k`. When deletes shorten the prefix
//! below `k` and more rows may exist, the leaf becomes a hole again: the next row is never guessed.

use weir_expr::SortKey;
use weir_plan::total_order;
use weir_types::Row;

use crate::delta::Delta;
use crate::map::{BLOCK_OVERHEAD, Slot, Weigh};

/// Which rows are wanted.
pub(crate) struct First {
    pub order: Vec<SortKey>,
    pub limit: usize,
    /// How many more are kept, so that deletes ask again only now and then.
    pub spare: usize,
}

/// The first rows of a bag, however many.
#[derive(Default)]
pub(crate) struct Prefix {
    rows: Vec<Row>,
    rows_weight: usize,
    /// Whether the bag may have more.
    truncated: bool,
}

impl Prefix {
    fn truncate(&mut self, length: usize) {
        if self.rows.len() > length {
            self.truncated = true;
            self.rows_weight -= self.rows.drain(length..).map(|row| row.weight()).sum::<usize>();
        }
    }
}

impl First {
    /// How long a prefix may be.
    pub fn capacity(&self) -> usize {
        self.limit.saturating_add(self.spare)
    }

    /// The prefix that is the store's answer to a question for [`First::capacity`] rows.
    pub fn load(&self, mut rows: Vec<Row>) -> Prefix {
        rows.shrink_to_fit();
        let rows_weight = rows.iter().map(Row::weight).sum();
        Prefix { truncated: rows.len() >= self.capacity(), rows, rows_weight }
    }

    /// The wanted rows, one by one and in order.
    pub fn rows(&self, prefix: &Prefix) -> Vec<(Row, i64)> {
        prefix.rows.iter().take(self.limit).map(|row| (row.clone(), 1)).collect()
    }

    /// Whether some of the wanted rows may be missing.
    pub fn is_short(&self, prefix: &Prefix) -> bool {
        prefix.truncated && prefix.rows.len() < self.limit
    }

    /// Applies changes to the bag, and adds to `out` how the wanted rows change.
    pub fn update(&self, prefix: &mut Prefix, mut changes: Vec<(Row, i64)>, out: &mut Delta) {
        // Inserts go first, while the prefix reaches furthest, and in order, so that few are undone.
        changes.sort_by(|a, b| {
            (a.1 < 0).cmp(&(b.1 < 0)).then_with(|| total_order(&self.order, &a.0, &b.0))
        });
        // No delete can draw in a row from beyond here, so a row's further copies cost nothing.
        let reach = self.capacity().saturating_add(prefix.rows.len());
        for (row, diff) in changes {
            let at = prefix.rows.partition_point(|r| total_order(&self.order, r, &row).is_lt());
            for _ in 0..(diff.unsigned_abs() as usize).min(reach.saturating_add(1)) {
                match prefix.rows.get(at) {
                    // Rows that are not known may come before this one.
                    None if prefix.truncated => break,
                    _ if diff > 0 => self.insert(prefix, at, row.clone(), out),
                    next => {
                        assert_eq!(next, Some(&row), "a retracted row is there");
                        self.remove(prefix, at, out);
                    }
                }
            }
            prefix.truncate(reach);
        }
        prefix.truncate(self.capacity());
        prefix.rows.shrink_to(self.capacity().saturating_add(1));
    }

    fn insert(&self, prefix: &mut Prefix, at: usize, row: Row, out: &mut Delta) {
        prefix.rows_weight += row.weight();
        prefix.rows.insert(at, row);
        if at < self.limit {
            out.rows.push((prefix.rows[at].clone(), 1));
            out.rows.extend(prefix.rows.get(self.limit).map(|pushed_out| (pushed_out.clone(), -1)));
        }
    }

    fn remove(&self, prefix: &mut Prefix, at: usize, out: &mut Delta) {
        if at < self.limit {
            out.rows.push((prefix.rows[at].clone(), -1));
            out.rows.extend(prefix.rows.get(self.limit).map(|drawn_in| (drawn_in.clone(), 1)));
        }
        prefix.rows_weight -= prefix.rows.remove(at).weight();
    }
}

/// The first rows of a bag that is kept elsewhere, and of which it is told every change.
pub struct Leaders(First, Prefix);

impl Leaders {
    /// The first `limit` rows of an empty bag, with room for `spare` more.
    pub fn new(order: Vec<SortKey>, limit: usize, spare: usize) -> Leaders {
        Leaders(First { order, limit, spare }, Prefix::default())
    }

    /// Applies consolidated changes, and says whether it still knows enough rows to be right.
    pub fn update(&mut self, changes: Vec<(Row, i64)>) -> bool {
        self.0.update(&mut self.1, changes, &mut Delta::default());
        !self.0.is_short(&self.1)
    }

    /// The rows, in order.
    pub fn rows(&self) -> &[Row] {
        &self.1.rows[..self.0.limit.min(self.1.rows.len())]
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.1.weight()
    }
}

impl Slot for Prefix {
    fn is_vacant(&self) -> bool {
        self.rows.is_empty() && !self.truncated
    }
}

impl Weigh for Prefix {
    fn weight(&self) -> usize {
        self.rows.capacity() * size_of::<Row>() + BLOCK_OVERHEAD + self.rows_weight
    }
}
