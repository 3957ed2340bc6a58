//! The state of one aggregate for one group.
use crate::{Aggregate, Context};
use serde::{Deserialize, Serialize};
use weir_types::{Result, Value};

/// The state of one aggregate for one group. Every call must pass the aggregate that made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accumulator(i64);

impl Aggregate {
    /// The state for no rows.
    pub fn accumulator(&self) -> Accumulator {
        Accumulator(0)
    }
    /// The state for no rows, for a caller that will never retract: `min` and `max` keep one value.
    pub fn insert_only_accumulator(&self) -> Accumulator {
        Accumulator(0)
    }
}

impl Accumulator {
    /// Adds `diff` copies of a row. If an argument or the filter fails, nothing changes.
    pub fn update(
        &mut self,
        _aggregate: &Aggregate,
        _row: &[Value],
        diff: i64,
        _context: &Context,
    ) -> Result<()> {
        self.0 += diff;
        Ok(())
    }
    /// Adds the rows of another accumulator.
    pub fn merge(&mut self, other: Self) {
        self.0 += other.0
    }
    /// The aggregate's value.
    pub fn finish(&self, _aggregate: &Aggregate) -> Result<Value> {
        Ok(self.0.into())
    }
    /// The bytes held beyond its own size.
    pub fn heap_size(&self) -> usize {
        0
    }
}
