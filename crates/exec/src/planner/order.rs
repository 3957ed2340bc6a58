//! Whether rows that are sorted in one order are also in another. Every rule that spares a sort asks here.
//!
//! The answer rests on facts about the rows: that a column has one value, or no NULL. A fact that a test establishes
//! is true only above that test. So whoever reads beneath a filter must ask again, without the filter's facts.

use itertools::Itertools;
use weir_expr::SortKey;
use weir_plan::Table;

use crate::step::{Scan, Turn};

/// What is known of the order of some rows.
pub(super) struct Sorted<'a> {
    pub by: &'a [SortKey],
    /// Whether they come in the opposite order.
    pub is_reversed: bool,
    /// Whether no two of them tie, so that any further keys are met too.
    pub is_total: bool,
    /// Whether all have the same value in a column.
    pub is_fixed: &'a dyn Fn(usize) -> bool,
    pub may_be_null: &'a dyn Fn(usize) -> bool,
}

impl<'a> Sorted<'a> {
    /// Rows of which nothing else is known.
    pub fn by(by: &'a [SortKey]) -> Self {
        Sorted {
            by,
            is_reversed: false,
            is_total: false,
            is_fixed: &|_| false,
            may_be_null: &|_| true,
        }
    }

    /// By how many keys of `wanted` the rows are sorted. Keys that are all fixed count as none, unless they are all
    /// that is wanted, since they would spare no work.
    pub fn meets(&self, wanted: &[SortKey]) -> usize {
        let mut given = self.by.iter().filter(|key| !(self.is_fixed)(key.column));
        let mut met = Vec::new();
        for (at, wanted) in wanted.iter().enumerate() {
            if (self.is_fixed)(wanted.column) || met.contains(&wanted.column) {
                continue;
            }
            match given.next() {
                Some(key) if self.agrees(key, wanted) => met.push(key.column),
                None if self.is_total => break,
                _ => return if met.is_empty() { 0 } else { at },
            }
        }
        wanted.len()
    }

    /// How a scan with a key of so many columns must turn to come nearest to `wanted`, and how many keys of that it then meets.
    pub fn turns(&self, key: usize, wanted: &[SortKey]) -> (Vec<Turn>, usize) {
        let mut turns = vec![Turn { place: key, reverse: false, moves_nulls: false }];
        let is_free = |by: &SortKey| !(self.is_fixed)(by.column);
        let given = self.by.iter().enumerate().skip(key).filter(|(_, by)| is_free(by));
        let free = wanted.iter().filter(|by| is_free(by)).unique_by(|by| by.column);
        let pairs = given.zip(free).take_while(|((_, by), wanted)| by.column == wanted.column);
        for ((place, by), wanted) in pairs {
            let reverse = by.descending != wanted.descending;
            let moves_nulls =
                (self.may_be_null)(by.column) && (by.nulls_first != reverse) != wanted.nulls_first;
            turns.pop_if(|first| first.place == place);
            if moves_nulls || turns.last().is_none_or(|last| last.reverse != reverse) {
                turns.push(Turn { place, reverse, moves_nulls });
            }
        }
        let met = Sorted { by: &Turn::order(&turns, self.by)[key..], ..*self }.meets(wanted);
        (turns, met)
    }

    fn agrees(&self, key: &SortKey, wanted: &SortKey) -> bool {
        let nulls_agree = (key.nulls_first != self.is_reversed) == wanted.nulls_first;
        key.column == wanted.column
            && (key.descending != self.is_reversed) == wanted.descending
            && (nulls_agree || !(self.may_be_null)(key.column))
    }
}

impl Scan {
    /// Whether its rows come in `order`, which counts the columns that it gives, before any is tested.
    pub(super) fn is_in_order(&self, order: &[SortKey], table: &Table) -> bool {
        let (key, rest) = self.order.columns.split_at(self.access.key.len());
        let bounded = rest.first().filter(|_| self.bounds.is_some()).map(|by| by.column);
        let rows = Sorted {
            by: rest,
            is_reversed: self.reverse,
            is_total: true,
            is_fixed: &|column| key.iter().any(|by| by.column == column),
            may_be_null: &|column| !table.columns[column].not_null && bounded != Some(column),
        };
        // A limit above it may add a column of numbers.
        let of_table =
            |by: &SortKey| Some(SortKey { column: *self.columns.get(by.column)?, ..*by });
        self.turns.is_empty()
            && rows.meets(&Vec::from_iter(order.iter().map_while(of_table))) == order.len()
    }
}
