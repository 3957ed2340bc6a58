//! A base table: where changes enter the graph.
//!
//! An entry has each changed row before and after, so a table's cells are patched with no lookup. A row is tested
//! by the digest of a key's first column, and one that no cell wants is never decoded.

use std::collections::BTreeSet;

use weir_plan::{ChangedRows, Table};
use weir_types::{Key, PackedRow, Position, Row, TableId, Value};

use super::Kept;
use super::work::{History, Stop, Task, Work};
use crate::limits::{ROWS_PER_TASK, TASK_COST};
use crate::shape::{Delta, Patch, Shape};

/// Unpacks some columns of a table's rows, and leaves the others NULL.
pub(super) struct Picker {
    columns: Vec<usize>,
    missing: Vec<Value>,
}

impl Picker {
    pub fn new(table: &Table, columns: impl IntoIterator<Item = usize>) -> Picker {
        Picker {
            columns: Vec::from_iter(BTreeSet::from_iter(columns)),
            missing: table.columns.iter().map(|column| column.missing.clone()).collect(),
        }
    }

    pub fn unpack(&self, packed: &[u8], row: &mut Vec<Value>) {
        row.clear();
        PackedRow::pick(packed, &self.columns, &self.missing, row);
        row.resize(self.columns.last().map_or(0, |last| last + 1), Value::Null);
        self.columns.iter().enumerate().rev().for_each(|(nth, &column)| row.swap(nth, column));
    }

    pub fn row(&self, packed: &[u8]) -> Row {
        let mut row = Vec::with_capacity(self.columns.last().map_or(0, |last| last + 1));
        self.unpack(packed, &mut row);
        row.into()
    }
}

/// Adds the patches that some of the `rows` which changed `at` a position make for the cells of `shape`.
pub fn patches_of(
    shape: &Shape,
    (rows, numbers): (ChangedRows, std::ops::Range<usize>),
    at: Position,
    kept: &(impl Kept + ?Sized),
    patches: &mut Vec<Patch>,
) {
    let (digests, of_no_key) =
        (shape.first_column().map(|it| rows.digests(it)), Key::EMPTY.digest());
    for number in numbers {
        if kept.may_have(shape, digests.map_or(of_no_key, |digests| digests[number]), at) {
            let (row, sign) = rows.row(number);
            let (key, row) = (shape.key_of_packed(row.as_bytes()), shape.narrowed(row));
            // An update of other columns than a narrow index holds is no change to its cells.
            let is_undone = |last: &mut Patch| {
                last.at == at && matches!(&last.delta, Delta::Rows(Some(old), None) if *old == row)
            };
            if sign > 0 && patches.pop_if(is_undone).is_some() {
                continue;
            }
            let delta =
                if sign < 0 { Delta::Rows(Some(row), None) } else { Delta::Rows(None, Some(row)) };
            patches.push(Patch { key, at, delta });
        }
    }
}

impl<'a> Work<'a> {
    /// The rows of `table` that the step with this number changes, if any.
    pub(super) fn changed_rows(&self, step: usize, table: TableId) -> Option<ChangedRows<'a>> {
        let step = &self.steps[step];
        step.entry.changes.by_table(&step.state.catalog, |id| id == table).next()
    }

    /// As many of those as make a task, from the `first`. The rest become the next task of node `number`.
    pub(super) fn some_rows(
        &mut self,
        number: usize,
        table: TableId,
        (step, first): (usize, usize),
    ) -> (ChangedRows<'a>, std::ops::Range<usize>) {
        let rows = self.changed_rows(step, table).expect("it has a task");
        let end = rows.numbers().end.min(first + ROWS_PER_TASK);
        if end < rows.numbers().end {
            self.states[number].tasks.push_front(Task::Rows(step, end));
        }
        (rows, first..end)
    }

    pub(super) fn gather_rows(
        &mut self,
        number: usize,
        step: usize,
        first: usize,
    ) -> Result<(), Stop> {
        let (node, at) = (self.graph.node(number), self.steps[step].position);
        let (rows, numbers) = self.some_rows(number, node.table.id, (step, first));
        for (shape, patches) in
            self.graph.shapes(number).iter().zip(&mut self.states[number].patches)
        {
            let count = patches.len();
            patches_of(shape, (rows, numbers.clone()), at, self.kept, patches);
            self.cost += (patches.len() - count) as u64;
            self.bytes += (patches.len() - count) * size_of::<Patch>();
        }
        let is_consumed = self.graph.uses[number].is_consumed;
        for nth in numbers.filter(|_| is_consumed) {
            let (row, is_added) = (node.picker.row(rows.bytes(nth)), rows.sign(nth) > 0);
            let key = row.key(&node.primary);
            self.hold(&key, [&row]);
            self.cost += TASK_COST / 2;
            let state = &mut self.states[number];
            // A row that is added before it is taken away was not there.
            let first = || History::new(Ok((!is_added).then(|| row.clone())));
            let later = &mut state.rows.entry(key.clone()).or_insert_with(first).later;
            match later.last() {
                Some((last, _)) if *last == at => _ = later.pop(),
                _ => state.touched.push((at, key)),
            }
            later.push((at, Ok(is_added.then_some(row))));
        }
        Ok(())
    }
}
