//! `ORDER BY`.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use weir_types::Value;

/// One column of an `ORDER BY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortKey {
    /// The column to compare.
    pub column: usize,
    /// Whether greater values come first.
    pub descending: bool,
    /// Whether NULL comes before the other values, in either direction.
    pub nulls_first: bool,
}

impl SortKey {
    /// `ASC`, with NULL last.
    pub fn ascending(column: usize) -> Self {
        Self { column, descending: false, nulls_first: false }
    }

    /// `DESC`, with NULL first.
    pub fn descending(column: usize) -> Self {
        Self { column, descending: true, nulls_first: true }
    }

    /// The order of two values of the column.
    pub fn compare(&self, a: &Value, b: &Value) -> Ordering {
        let reverse = if a.is_null() || b.is_null() { self.nulls_first } else { self.descending };
        if reverse { b.sql_cmp(a) } else { a.sql_cmp(b) }
    }
}

/// The order of two rows. Ties are left to the caller.
pub fn compare_rows(order: &[SortKey], a: &[Value], b: &[Value]) -> Ordering {
    let mut orders = order.iter().map(|key| key.compare(&a[key.column], &b[key.column]));
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}
