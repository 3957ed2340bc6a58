//! Reads a system table. All its rows are built at once, and held until the last has been given.

use weir_plan::SystemRead;
use weir_types::{Result, Row};

use super::{Batch, Cursor, Next, Run, Ticket, give};

pub struct System {
    table: SystemRead,
    ticket: Option<Ticket<Vec<Row>>>,
    /// How many rows it has given, and the memory that all take, once it has given any.
    given: usize,
    bytes: Option<usize>,
    has_ended: bool,
}

impl System {
    pub fn new(table: SystemRead) -> System {
        System { table, ticket: None, given: 0, bytes: None, has_ended: false }
    }
}

pub fn bytes_of(rows: &[Row]) -> usize {
    size_of_val(rows) + rows.iter().map(Row::heap_size).sum::<usize>()
}

impl Cursor for System {
    fn next(&mut self, run: &mut Run, out: &mut Batch, _: usize) -> Result<Next> {
        if self.has_ended {
            return Ok(Next::End);
        }
        let ticket = self.ticket.get_or_insert_with(|| run.request_system_rows(self.table.clone()));
        let Some(rows) = ticket.get() else { return Ok(Next::Pending) };
        self.bytes.get_or_insert_with(|| bytes_of(rows));
        if run.must_yield() {
            return Ok(Next::Pending);
        }
        let Some(row) = rows.get(self.given) else {
            (self.ticket, self.bytes, self.has_ended) = (None, None, true);
            return Ok(Next::End);
        };
        self.given += 1;
        Ok(give(row, out))
    }

    fn held_bytes(&self) -> usize {
        let unseen = || Some(bytes_of(self.ticket.as_ref()?.get()?));
        self.bytes.or_else(unseen).unwrap_or(0)
    }
}
