//! System tables, as a plan sees them.

use weir_expr::{Comparison, Expr};
use weir_types::{SequenceId, TableId};

use crate::SequenceState;
use crate::catalog::FIRST_ID;

const SYSTEM_IDS: std::ops::Range<u32> = 800..FIRST_ID;

/// Whether `table` is a system table: one that no catalog holds, and whose rows are not stored.
pub fn is_system_table(table: TableId) -> bool {
    SYSTEM_IDS.contains(&table.0)
}

/// A read of a system table.
#[derive(Clone, Debug, Hash)]
pub struct SystemRead {
    /// The table.
    pub table: TableId,
    /// What its last column is to equal, or NULL. A table that depends on who reads it is told that in this way.
    pub argument: weir_types::Value,
    /// The other columns that its tests give a value. Rows with another need not be made.
    pub given: Vec<(usize, weir_types::Value)>,
    /// Filled in when it runs: the sequences that its transaction has made or restarted, of which the log knows nothing yet.
    pub own_sequences: Vec<(SequenceId, SequenceState)>,
}

impl SystemRead {
    /// A read of `table`, which has `width` columns, for the rows that pass `tests`.
    pub fn new(table: TableId, width: usize, tests: &[Expr]) -> SystemRead {
        let given = tests.iter().flat_map(Expr::conjuncts).filter_map(|test| {
            let Expr::Compare(Comparison::Eq, a, b) = test else { return None };
            let pin = |a: &Expr, b: &Expr| a.as_column().zip(b.as_literal().cloned());
            pin(a, b).or_else(|| pin(b, a))
        });
        let (last, given): (Vec<_>, _) = given.partition(|(column, _)| column + 1 == width);
        let argument = last.into_iter().next().map(|(_, value)| value).unwrap_or_default();
        SystemRead { table, argument, given, own_sequences: Vec::new() }
    }
}
