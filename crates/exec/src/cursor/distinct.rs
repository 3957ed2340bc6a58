//! Drops repeated rows as they come, and holds only their keys.
//!
//! That will do only for values that have one spelling. A group shows the least of `1.0` and `1.00`, so it must see them
//! all first. A row that has such a value is therefore held back to the end.

use weir_types::{HashMap, HashSet, Key, Lease, Result, Row};

use super::batch::Datum;
use super::{Batch, Cursor, Input, Next, Run, give};
use crate::limits::PASSED_ROW_FUEL;

pub(super) struct Distinct<'a> {
    input: Input<'a>,
    columns: &'a [usize],
    given: HashSet<Key>,
    /// The least spelling of each row that is held back, and where that is.
    held: Vec<Row>,
    places: HashMap<Key, usize>,
    taken: usize,
    /// The bytes of all those, and a lease once they matter.
    bytes: usize,
    lease: Option<Lease>,
}

fn has_one_spelling(datum: Datum) -> bool {
    datum.as_number().is_some() || super::groups::has_one_spelling(&datum.to_value())
}

impl<'a> Distinct<'a> {
    pub fn new(input: Input<'a>, columns: &'a [usize]) -> Self {
        let (given, held, places, taken, bytes, lease) = Default::default();
        Distinct { input, columns, given, held, places, taken, bytes, lease }
    }

    /// Takes in the input's first row, and says whether that has been pushed on `out`.
    fn take_row(&mut self, run: &Run, out: &mut Batch) -> Result<bool> {
        let row = self.input.get(0);
        let (key, values) =
            (row.key(self.columns.iter().copied()), self.columns.iter().map(|&it| row.get(it)));
        if self.given.contains(&key) {
            return Ok(false);
        }
        // A table that grows is there twice for a moment.
        let (is_given, mut bytes) =
            (values.clone().all(has_one_spelling), 3 * size_of::<Key>() + key.heap_size());
        if is_given {
            self.columns.iter().for_each(|&column| out.push_tuple(row.only(column)));
            self.given.insert(key);
        } else {
            let spelled = Row::from_iter(values.map(Datum::to_value));
            let place = *self.places.entry(key).or_insert(self.held.len());
            if let Some(least) = self.held.get_mut(place) {
                *least = spelled.min(least.clone());
                return Ok(false);
            }
            bytes += 4 * size_of::<Row>() + self.held.push_mut(spelled).heap_size();
        }
        self.bytes += bytes;
        match &mut self.lease {
            Some(lease) => lease.grow(bytes)?,
            None => self.lease = run.charge(self.bytes)?,
        }
        Ok(is_given)
    }
}

impl Cursor for Distinct<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        while !run.must_yield_after(2 * PASSED_ROW_FUEL) {
            match self.input.peek(run, run.ahead(most, self.taken))? {
                Next::Row(_) => {}
                Next::Pending => break,
                Next::End => return Ok(self.held.pop().map_or(Next::End, |row| give(&row, out))),
            }
            if self.taken == 0 {
                self.given.reserve(self.input.queued());
            }
            let is_given = self.take_row(run, out)?;
            self.input.pop();
            self.taken += 1;
            if is_given {
                return Ok(Next::Row(1));
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
