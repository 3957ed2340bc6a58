//! Keeps one call on a graph from making more rows than a worker has memory for.
//!
//! Two series of a hundred thousand rows, joined, are a short query and ten billion rows. So an
//! operator that makes more than it is given asks the fuse first. Once that has blown, such
//! operators yield nothing, the round is cut short, and the graph drops all its state.
//!
//! A call that runs on a thread which serves clients is also limited in what its expressions spend.

use std::cell::Cell;

use weir_types::fuel::Meter;
use weir_types::{Error, Result, Row, SqlState, Value};

use crate::map::BLOCK_OVERHEAD;

pub(crate) struct Fuse {
    rating_bytes: usize,
    made_bytes: Cell<usize>,
    rating_fuel: Option<u64>,
    /// Runs only within a call, since between calls the thread does other work.
    meter: Option<Meter>,
}

impl Default for Fuse {
    fn default() -> Fuse {
        Fuse::rated(usize::MAX)
    }
}

impl Fuse {
    pub fn rated(rating_bytes: usize) -> Fuse {
        Fuse { rating_bytes, made_bytes: Cell::new(0), rating_fuel: None, meter: None }
    }

    /// The same fuse, which also blows when a [metered](Self::meter) call has spent `fuel`.
    pub fn with_fuel(self, fuel: u64) -> Fuse {
        Fuse { rating_fuel: Some(fuel), ..self }
    }

    /// Counts fuel from now until the next [`reset`](Self::reset).
    pub fn meter(&mut self) {
        self.meter = Some(Meter::start());
    }

    /// Whether so many more bytes may be made.
    pub fn allows(&self, bytes: usize) -> bool {
        self.made_bytes.update(|made| made.saturating_add(bytes));
        !self.is_blown()
    }

    /// Whether `made` may be kept in place of the row that it was computed from.
    pub fn allows_growth(&self, from: &[Value], made: &Result<Row>) -> bool {
        let bytes =
            |row: &[Value]| size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>();
        self.allows(made.as_ref().map_or(0, |made| bytes(made).saturating_sub(bytes(from))))
    }

    /// Whether so many more rows of `width` columns may be made.
    pub fn allows_rows(&self, rows: u64, width: usize) -> bool {
        let each = size_of::<(Row, i64)>() + BLOCK_OVERHEAD + width * size_of::<Value>();
        self.allows((rows as usize).saturating_mul(each))
    }

    /// Whether so many more pairs of rows may be tried. They take no memory, but they do take time.
    pub fn allows_tries(&self, pairs: u64) -> bool {
        const BYTES_PER_TRY: usize = 16;
        self.allows((pairs as usize).saturating_mul(BYTES_PER_TRY))
    }

    pub fn is_blown(&self) -> bool {
        self.made_bytes.get() > self.rating_bytes
            || self.meter.zip(self.rating_fuel).is_some_and(|(meter, fuel)| meter.spent() > fuel)
    }

    /// Starts to count afresh, and says whether it had blown.
    pub fn reset(&mut self) -> bool {
        let was_blown = self.is_blown();
        (self.made_bytes, self.meter) = (Cell::new(0), None);
        was_blown
    }

    /// What a view whose graph was stopped has for an answer.
    pub fn error() -> Error {
        Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the view makes too many rows to keep")
            .with_hint(
                "Drop it. Give it a key or a narrower join, or give the workers more --memory.",
            )
    }
}
