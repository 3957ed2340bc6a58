//! Ends a batch early if its rows are wide, or much is computed from them.
//!
//! A thousand rows may share one wide partner, which takes little memory until something is made of each.

use weir_types::Value;
use weir_types::fuel::Meter;

use super::limits::{BATCH_WEIGHT, SLICE_ROWS};

/// What one batch has taken so far.
pub(super) struct Allowance {
    meter: Meter,
    bytes: u64,
    pub rows: usize,
    pub is_spent: bool,
}

impl Allowance {
    pub fn start() -> Allowance {
        Allowance { meter: Meter::start(), bytes: 0, rows: 0, is_spent: false }
    }

    /// Takes in `row`, unless the batch has ended. It always takes the first.
    pub fn admits(&mut self, row: &[Value]) -> bool {
        self.is_spent |= self.rows > 0 && self.bytes + self.meter.spent() >= BATCH_WEIGHT;
        if !self.is_spent {
            self.rows += 1;
            self.bytes += row.iter().map(Value::heap_size).sum::<usize>() as u64;
        }
        !self.is_spent
    }

    /// How many rows the batch counts for, towards the next pause.
    pub fn paced_rows(&self) -> usize {
        if self.is_spent { self.rows.max(SLICE_ROWS) } else { self.rows }
    }
}
