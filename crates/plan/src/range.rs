//! Reading an index in order.
//!
//! A row's *sort key* in an index is the encoding of the index's columns, and then of those of the
//! primary key that it lacks. Sort keys compare as bytes, and no two rows of an index have the same.

use serde::{Deserialize, Serialize};
use weir_expr::SortKey;
use weir_types::{BorrowedRows, IndexId, Key, PackedRow, PackedRows, Value};

use crate::{Catalog, Index};

/// How an index orders its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RowOrder {
    /// The columns of the sort key.
    pub columns: Vec<SortKey>,
    /// What each column of the table is in a row that is older than it.
    pub missing: Vec<Value>,
}

impl RowOrder {
    /// That of an index of `catalog`.
    pub fn of(index: &Index, catalog: &Catalog) -> RowOrder {
        let table = catalog.table(index.table).expect("an index has a table");
        let rest = catalog.primary_key(table).columns.iter().filter(|c| !index.columns.contains(c));
        let columns = index.columns.iter().chain(rest).map(|&column| index.sort_key(column));
        let missing = table.columns.iter().map(|column| column.missing.clone());
        RowOrder { columns: columns.collect(), missing: missing.collect() }
    }

    /// One column of a packed row.
    pub fn value(&self, row: &[u8], column: usize) -> Value {
        PackedRow::value_of(row, column).unwrap_or_else(|| self.missing[column].clone())
    }

    /// The sort key of a packed row.
    pub fn key(&self, row: &[u8]) -> Key {
        self.prefix(row, self.columns.len())
    }

    /// The first `count` columns of the sort key of a packed row.
    pub fn prefix(&self, row: &[u8], count: usize) -> Key {
        let mut key = Key::EMPTY;
        self.columns[..count].iter().for_each(|by| self.push(&mut key, row, by));
        key
    }

    /// Appends to `key` the column of a packed row that is sorted `by`.
    #[inline]
    pub fn push(&self, key: &mut Key, row: &[u8], by: &SortKey) {
        let start = key.as_bytes().len();
        match PackedRow::column_of(row, by.column) {
            Some(value) => key.push_packed(value),
            None => key.push(&self.missing[by.column]),
        }
        key.sort_last(start, by.descending, by.nulls_first);
    }
}

/// The sort keys from `start` on, and below `end`. Neither need be the key of any row.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    /// The least that it has.
    pub start: Key,
    /// The least that is beyond it.
    pub end: Key,
}

impl KeyRange {
    /// All those that start with the columns of `key`.
    pub fn of(key: &Key) -> KeyRange {
        KeyRange { start: key.clone(), end: key.past() }
    }

    /// Whether it has this sort key.
    pub fn contains(&self, key: &Key) -> bool {
        (&self.start..&self.end).contains(&key)
    }

    /// The bytes of its two ends.
    pub fn size(&self) -> usize {
        self.start.as_bytes().len() + self.end.as_bytes().len()
    }
}

impl std::fmt::Debug for KeyRange {
    /// Its ends cannot be taken apart into values.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:02x?}..{:02x?}", self.start.as_bytes(), self.end.as_bytes())
    }
}

/// Asks for the first rows of a part of an index, in its order or the reverse.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Range {
    /// The index.
    pub index: IndexId,
    /// The values of its leading columns. With none, the rows of all shards are merged.
    pub key: Key,
    /// Whether the greatest rows come first.
    pub reverse: bool,
    /// The sort keys that are wanted, if not all: from the first, and below the second. Such a range is
    /// never cached.
    pub bounds: Option<Box<(Key, Key)>>,
    /// How many rows are wanted. More may come, and fewer if they are large or hard to find.
    pub rows: usize,
}

impl Range {
    /// The most bytes of a long page that is merged from all shards.
    pub const MAX_MERGED_BYTES: usize = 2 << 20;

    /// The first `rows` rows with `key`.
    pub fn head(index: IndexId, key: Key, rows: usize) -> Range {
        Range { index, key, reverse: false, bounds: None, rows }
    }

    /// The same as a batch of one, unless it has bounds.
    #[inline]
    pub fn as_heads(&self) -> Option<Heads<'_>> {
        let heads = Heads::new(self.index, std::slice::from_ref(&self.key), self.rows);
        self.bounds.is_none().then_some(Heads { reverse: self.reverse, ..heads })
    }

    /// The sort keys that it covers: from the first, and below the second.
    pub fn span(&self) -> (Key, Key) {
        self.bounds.as_deref().cloned().unwrap_or_else(|| (self.key.clone(), self.key.past()))
    }

    /// What is left of it after the row with the sort key `last`.
    pub fn after(&self, last: &Key) -> Range {
        let (start, end) = self.span();
        let bounds = if self.reverse { (start, last.clone()) } else { (last.past(), end) };
        Range { bounds: Some(Box::new(bounds)), ..self.clone() }
    }
}

/// Several [`Range`]s without bounds, which differ only in their keys.
#[derive(Clone, Copy, Debug)]
pub struct Heads<'a> {
    /// The index.
    pub index: IndexId,
    /// The key of each.
    pub keys: &'a [Key],
    /// Whether the greatest rows come first.
    pub reverse: bool,
    /// How many rows of each are wanted.
    pub rows: usize,
    /// How many will do at first, for a key whose others can be had without waiting. Most lists of a merge give no row.
    pub first_rows: usize,
}

impl<'a> Heads<'a> {
    /// The first `rows` rows with each of `keys`.
    #[inline]
    pub fn new(index: IndexId, keys: &'a [Key], rows: usize) -> Heads<'a> {
        Heads { index, keys, reverse: false, rows, first_rows: rows }
    }

    /// One of them.
    pub fn range(&self, nth: usize) -> Range {
        Range {
            reverse: self.reverse,
            ..Range::head(self.index, self.keys[nth].clone(), self.rows)
        }
    }
}

/// The answer to a [`Range`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    /// Its first rows. There is at least one, unless it has none.
    pub rows: PackedRows,
    /// Whether those are known to be all.
    pub is_complete: bool,
}

impl Prefix {
    /// The same rows, borrowed.
    #[inline]
    pub fn lent(&self) -> Lent<'_> {
        Lent { rows: self.rows.borrowed(), is_complete: self.is_complete }
    }
}

/// A [`Prefix`] that is borrowed: from a cache, or from the buffer that it has just been decoded into.
#[derive(Clone, Copy)]
pub struct Lent<'a> {
    /// Its first rows.
    pub rows: BorrowedRows<'a>,
    /// Whether those are known to be all.
    pub is_complete: bool,
}

impl Lent<'_> {
    /// The same rows, to keep.
    #[inline]
    pub fn kept(self) -> Prefix {
        Prefix { rows: self.rows.kept(), is_complete: self.is_complete }
    }
}
