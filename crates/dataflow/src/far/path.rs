//! The way from a changed row to the keys that it can reach.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use weir_plan::{Catalog, Index};
use weir_types::TableId;

/// From a value to those of column `to`, in the rows of a table that have it in column `from`. NULL leads nowhere, and
/// nothing leads to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hop {
    pub table: TableId,
    pub from: u16,
    pub to: u16,
}

pub type Hops = SmallVec<[Hop; 2]>;

/// Some hops, from a column of a table's changed rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Path {
    pub table: TableId,
    pub column: u16,
    pub hops: Vec<Hop>,
}

impl Hop {
    /// The index that takes it in one lookup, if there is any.
    pub fn index<'c>(&self, catalog: &'c Catalog) -> Option<&'c Index> {
        let table = catalog.table(self.table).filter(|it| it.derivation.is_none())?;
        (usize::from(self.to) < table.columns.len()).then_some(())?;
        let fits = |index: &&Index| {
            index.ready
                && !index.clauses.is_broken
                && index.key_columns().first() == Some(&self.from.into())
                && catalog.holds(index, self.to.into())
        };
        let indexes = catalog.indexes_of(self.table).iter().map(|index| &**index);
        indexes.filter(fits).min_by_key(|index| index.id != table.primary)
    }

    /// Whether it leads to one value at most.
    pub fn is_single(&self, catalog: &Catalog) -> bool {
        self.index(catalog).is_some_and(|index| index.unique && index.columns.len() == 1)
    }
}
