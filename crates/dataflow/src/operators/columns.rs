//! The columns of a row that an operator needs, and how it gets no more than those.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use weir_plan::Table;
use weir_types::{Key, PackedRow, Value};

use super::arena::{Arena, Region, RowRef};

/// A set of a table's columns. The last bit stands for all from the 64th on.
#[derive(Clone, Copy)]
pub(super) struct Columns(u64);

impl Columns {
    pub const ALL: Columns = Columns(u64::MAX);

    /// At least these.
    pub fn of(columns: impl Iterator<Item = usize>) -> Columns {
        Columns(columns.fold(0, |all, column| all | 1 << column.min(63)))
    }

    /// At most all but these.
    pub fn without(columns: impl Iterator<Item = usize>) -> Columns {
        Columns(!Columns::of(columns).0)
    }

    #[inline]
    pub fn cover(self, wanted: Columns) -> bool {
        wanted.0 & !self.0 == 0
    }
}

/// Unpacks some columns of a table's rows, and leaves the others NULL.
pub(super) struct Picker {
    pub columns: SmallVec<[usize; 4]>,
    missing: Vec<Value>,
}

impl Picker {
    pub fn new(table: &Table, columns: impl IntoIterator<Item = usize>) -> Picker {
        Picker {
            columns: SmallVec::from_iter(BTreeSet::from_iter(columns)),
            missing: table.columns.iter().map(|column| column.missing.clone()).collect(),
        }
    }

    pub fn append(&self, packed: &[u8], values: &mut Vec<Value>) {
        let start = values.len();
        values.resize_with(start + self.columns.last().map_or(0, |last| last + 1), || Value::Null);
        let row = &mut values[start..];
        PackedRow::locate(packed, &self.columns, |column, value| match value {
            Some((value, _)) => value.unpack_into(&mut row[column]),
            None => row[column] = self.missing[column].clone(),
        });
    }

    #[inline]
    pub fn unpack(&self, packed: &[u8], arena: &mut Arena, region: Region) -> RowRef {
        arena.add(region, |values| self.append(packed, values))
    }

    /// The key made of any `columns` of a row.
    #[inline]
    pub fn key(&self, packed: &[u8], columns: &[usize]) -> Key {
        let mut key = Key::EMPTY;
        for &column in columns {
            match PackedRow::column_of(packed, column) {
                Some(value) => key.push_packed(value),
                None => key.push(&self.missing[column]),
            }
        }
        key
    }
}

/// How to get some columns of an operator's row, with fewer lookups than all would take. A sketch may be given
/// for a row that is not there.
pub(super) enum Sketch {
    /// They are all in its primary key.
    Key,
    /// These columns of a table.
    Columns(Columns),
    /// These columns of a join, and these parts.
    Parts(Vec<bool>, Vec<bool>),
    Whole,
}
