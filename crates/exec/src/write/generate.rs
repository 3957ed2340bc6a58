//! The values that no statement gives: row ids, and generated columns.
//!
//! A row id is 52 bits of the clock in microseconds, 64 random bits, and 12 that count the rows of a
//! statement. Two are the same only if they were drawn in one microsecond with the same random number,
//! so none is ever looked up or reserved. They also sort in the order of insertion.

use weir_plan::Table;
use weir_types::{Result, Row, Value, fuel};

use super::writer::Writer;

impl Writer<'_> {
    /// Completes the row of `table` that begins at column `start` of each of `rows`.
    pub(super) async fn generate(
        &mut self,
        table: &Table,
        rows: &mut [Row],
        start: usize,
    ) -> Result<()> {
        let row_id = table.row_id();
        let mut generated = Vec::from_iter(table.generated_columns());
        if row_id.is_none() && generated.is_empty() {
            return Ok(());
        }
        // The expression of an index may read a generated column.
        generated.sort_by_key(|&(column, _)| table.columns[column].hidden);
        let scope = &self.transaction.scope;
        let is_needed = |column: usize, row: &[Value]| {
            let mut indexes = scope.catalog.indexes_of(table.id).iter().filter(|it| !it.implicit);
            !table.columns[column].hidden
                || indexes.any(|it| it.reads(column) && it.covers(row) != Ok(false))
        };
        let (time, random) = (scope.shared.snapshot.clock(), scope.shared.snapshot.random());
        let first_id = Table::first_row_id(time, random);
        let places = 0..rows.len();
        let complete = |at: usize| {
            let (mut values, mut bytes) = (rows[at].to_vec(), 0);
            for &(column, expr) in &generated {
                let row = &values[start..];
                values[start + column] = match expr.eval(row, &scope.context()) {
                    // A partial index may have an expression that fails for the rows which it leaves out.
                    Err(error) if error.code.is_of_a_value() && !is_needed(column, row) => {
                        Value::Null
                    }
                    value => value?,
                };
                bytes += values[start + column].heap_size();
            }
            if let Some(column) = row_id.filter(|column| values[start + column].is_null()) {
                values[start + column] = Value::Uuid((first_id + at as u128).to_be_bytes());
            }
            fuel::spend(0)?;
            self.lease.grow(bytes)?;
            rows[at] = values.into();
            Ok(())
        };
        scope.shared.for_each(places, complete).await
    }
}
