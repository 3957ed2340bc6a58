//! Groups of a join, in the order of a count from the greatest down. Their cells can [take differences](crate::cells::head).

use std::sync::Arc;

use weir_expr::{AggregateFunction, SortKey};
use weir_plan::{Catalog, Derivation, Groups};
use weir_types::{PackedRow, TableId};

use super::difference::Difference;

#[derive(Debug)]
pub struct CountRanking {
    derivation: Arc<Derivation>,
    /// The column of the count.
    column: usize,
}

impl CountRanking {
    /// That of a `table` whose cells have these `key` columns, and their rows in an order that begins `by` a column, if it is one.
    pub fn new(table: TableId, key: &[usize], by: SortKey, catalog: &Catalog) -> Option<Self> {
        let derivation = catalog.table(table)?.derivation.clone()?;
        let groups = derivation.as_groups()?;
        let aggregate = groups.aggregates.get(by.column.checked_sub(groups.key.len())?)?;
        // A group of a table's rows is a single lookup.
        let is_one = aggregate.function == AggregateFunction::Count
            && !aggregate.distinct
            && by.descending
            && catalog.is_virtual(groups.source)
            && key.iter().all(|&column| column < groups.key.len());
        is_one.then_some(CountRanking { derivation, column: by.column })
    }

    pub fn groups(&self) -> &Groups {
        self.derivation.as_groups().expect("it is of groups")
    }

    /// The count in a group's packed `row`.
    pub fn count(&self, row: &[u8]) -> i64 {
        PackedRow::value_of(row, self.column).and_then(|it| it.as_int()).expect("it is a count")
    }

    /// What a `difference` adds to that.
    pub fn gain(&self, difference: &Difference) -> i64 {
        difference.count(self.groups(), self.column - self.groups().key.len())
    }
}
