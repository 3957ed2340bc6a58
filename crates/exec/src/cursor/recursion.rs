//! Recursion, a depth at a time. It holds the rows of two depths, and with `UNION` the keys of all.
//!
//! A depth is computed only when a row of it is asked for, so a limit above ends an endless recursion.

use weir_types::{HashSet, Key, Lease, Result, Row, Value};

use super::{Batch, Cursor, Input, Next, Run, give, open};
use crate::step::Recursive;

pub(super) struct Recursion<'a> {
    recursive: &'a Recursive,
    params: Row,
    /// The rows of the present depth.
    input: Input<'a>,
    depth: i64,
    /// Those that have been given, each with its depth, so that even a row of no columns takes a place.
    given: Vec<Value>,
    seen: HashSet<Key>,
    /// For the working table, for `given` and for `seen`.
    leases: [Option<Lease>; 3],
}

impl<'a> Recursion<'a> {
    pub fn new(recursive: &'a Recursive, params: &Row, run: &mut Run) -> Self {
        let (input, (given, seen, leases)) =
            (open(&recursive.seed, params, run), Default::default());
        Recursion { recursive, params: params.clone(), input, depth: 0, given, seen, leases }
    }

    /// Whether `row` is to be given.
    fn admits(&mut self, row: &[Value], run: &Run) -> Result<bool> {
        if !self.recursive.is_distinct {
            return Ok(true);
        }
        let key = Key::of(row);
        if self.seen.contains(&key) {
            return Ok(false);
        }
        self.leases[2]
            .get_or_insert_with(|| run.lease())
            .grow(2 * size_of::<Key>() + key.heap_size())?;
        Ok(self.seen.insert(key))
    }
}

impl Cursor for Recursion<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        while !run.must_yield() {
            match self.input.next_row(run, run.ahead(most, 0))? {
                Next::Pending => break,
                Next::Row(row) if self.admits(&row, run)? => {
                    let bytes = 2 * size_of::<Value>() + size_of_val(&row[..]) + row.heap_size();
                    self.leases[1].get_or_insert_with(|| run.lease()).grow(bytes)?;
                    let start = self.given.len();
                    self.given.extend(row.iter().cloned().chain([Value::Int(self.depth)]));
                    return Ok(give(&self.given[start..], out));
                }
                Next::Row(_) => {}
                Next::End if self.given.is_empty() => return Ok(Next::End),
                Next::End => {
                    let table = Value::Array(std::mem::take(&mut self.given).into());
                    let params = self.params.iter().cloned().chain([table]).collect();
                    self.input = open(&self.recursive.step, &params, run);
                    self.leases[0] = self.leases[1].take();
                    self.depth += 1;
                }
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}

pub(super) struct WorkingTable {
    rows: Value,
    width: usize,
    given: usize,
}

impl WorkingTable {
    pub fn new(rows: Value, width: usize) -> Self {
        WorkingTable { rows, width, given: 0 }
    }
}

impl Cursor for WorkingTable {
    fn next(&mut self, run: &mut Run, out: &mut Batch, _: usize) -> Result<Next> {
        if run.must_yield() {
            return Ok(Next::Pending);
        }
        let rows = self.rows.as_array().expect("its recursion passes an array");
        let Some(row) = rows.chunks(self.width + 1).nth(self.given) else { return Ok(Next::End) };
        self.given += 1;
        Ok(give(&row[..self.width], out))
    }

    fn held_bytes(&self) -> usize {
        0
    }
}
