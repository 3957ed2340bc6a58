//! When keys were last used in some way, in bounded memory. It may give a later position than the truth, never an earlier one.

use std::collections::BTreeMap;

use weir_plan::Catalog;
use weir_types::{HashMap, Position, TableId};

use crate::span::Token;

/// Some rows of a table, or with no token all of them.
pub(crate) type Rows = (TableId, Option<Token>);

#[derive(Default)]
pub(crate) struct Marks {
    tables: BTreeMap<TableId, TableMarks>,
    key_count: usize,
}

#[derive(Default)]
struct TableMarks {
    of_any: Position,
    of_all: Position,
    of_keys: HashMap<Token, Position>,
}

impl Marks {
    /// Marks `rows` at `position`, which is not before any earlier mark.
    pub fn add(&mut self, (table, token): Rows, position: Position) {
        let marks = self.tables.entry(table).or_default();
        marks.of_any = position;
        match token {
            Some(it) => self.key_count += usize::from(marks.of_keys.insert(it, position).is_none()),
            None => marks.of_all = position,
        }
    }

    /// When any of `rows` was last marked.
    pub fn last(&self, (table, token): Rows) -> Position {
        let Some(marks) = self.tables.get(&table) else { return Position::default() };
        let of_key = |token| marks.of_keys.get(&token).copied().unwrap_or_default();
        token.map_or(marks.of_any, |token| of_key(token).max(marks.of_all))
    }

    /// Leaves at most `capacity` keys. The table with the most gives up its older half, for a mark on all its rows.
    pub fn trim(&mut self, capacity: usize, catalog: &Catalog) {
        if self.key_count + self.tables.len() > capacity {
            let dropped = self.tables.extract_if(.., |&id, _| catalog.table(id).is_none());
            self.key_count -= dropped.map(|(_, marks)| marks.of_keys.len()).sum::<usize>();
        }
        while self.key_count > capacity {
            let largest = self.tables.values_mut().max_by_key(|marks| marks.of_keys.len());
            let TableMarks { of_all, of_keys, .. } = largest.expect("some table has them");
            let mut positions = Vec::from_iter(of_keys.values().copied());
            *of_all = *positions.select_nth_unstable(of_keys.len() / 2).1.max(of_all);
            of_keys.retain(|_, at| at > of_all);
            of_keys.shrink_to_fit();
            self.key_count -= positions.len() - of_keys.len();
        }
    }
}

#[test]
fn a_mark_that_is_trimmed_still_counts() {
    let rows = |n: u8| (TableId(1), Some(Token::new(weir_types::IndexId(2), &[n])));
    let (mut marks, mut catalog) = (Marks::default(), Catalog::default());
    catalog.apply(&[crate::tests::table(TableId(1), weir_types::IndexId(2)).into()]);
    (1..=100).for_each(|n| marks.add(rows(n), Position(n.into())));
    marks.trim(30, &catalog);
    assert!((1..=100).all(|n| marks.last(rows(n)) >= Position(n.into())));
    assert!(marks.key_count <= 30 && marks.last(rows(0)) < Position(90));
}
