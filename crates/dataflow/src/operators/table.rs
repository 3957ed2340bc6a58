//! A base table: where changes enter the graph.
//!
//! An entry has each changed row before and after, so a table's cells are patched with no lookup. A row is tested
//! by the digest of a key's first column, and one that no cell wants is never decoded.

use std::sync::Arc;

use weir_plan::ChangedRows;
use weir_types::{Key, Position, fuel};

use super::arena::{Region, Stop};
use super::boundary::Kept;
use super::nodes::Kind;
use super::sieve::Passed;
use super::state::{Action, History, Task};
use super::work::Work;
use crate::keys::{Delta, Patch, Shape};
use crate::limits::{CHANGES_PER_COST, CHANGES_PER_TASK, ROWS_PER_TASK, TESTS_PER_COST};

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
        if kept.may_have(shape.probe, digests.map_or(of_no_key, |digests| digests[number]), at) {
            let (row, sign) = rows.row(number);
            if !shape.has(row.as_bytes()) {
                continue;
            }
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
    /// The rows of the table with this `number` that a step changes, unless it has been dropped.
    fn changed_rows(&self, step: usize, number: usize) -> Option<ChangedRows<'a>> {
        let (step, table) = (&self.steps[step], &self.graph.node(number).table);
        let is_same = Arc::ptr_eq(&step.state.catalog, &self.graph.nodes.catalog);
        step.entry.changes.of(if is_same { table } else { step.state.catalog.table(table.id)? })
    }

    /// Has a node take in as many changed rows of its source `nth` as make a task. The rest become the next.
    pub(super) fn take_rows(
        &mut self,
        number: usize,
        (nth, step, first): (usize, usize, usize),
    ) -> Result<(), Stop> {
        let (node, at) = (self.graph.node(number), self.steps[step].position);
        let source = node.sources.get(nth).copied().unwrap_or(number);
        let Some(rows) = self.changed_rows(step, source) else { return Ok(()) };
        let some = first..rows.numbers().end.min(first + ROWS_PER_TASK);
        let next = match node.kind {
            Kind::Table => self.gather_rows(number, (rows, some), at),
            _ => self.admit_rows((number, nth), (rows, some), step)?,
        };
        if next < rows.numbers().end {
            self.states[number].tasks.push_front(Task::Rows(nth, step, next));
        }
        Ok(())
    }

    /// Gives an operator those of `some` changed `rows` that pass its gate. Says at which it has stopped.
    fn admit_rows(
        &mut self,
        (number, nth): (usize, usize),
        (rows, some): (ChangedRows, std::ops::Range<usize>),
        step: usize,
    ) -> Result<usize, Stop> {
        let (node, at) = (self.graph.node(number), self.steps[step].position);
        let passed = self.passed((number, nth), step);
        let gate = self.graph.uses[number].gate(nth).filter(|_| matches!(passed, Passed::Untested));
        let (queued, meter) = (self.states[number].tasks.len(), fuel::Meter::start());
        let (end, mut edges, mut last) = (self.cost + 4 * CHANGES_PER_TASK as u64, None, None);
        let (mut next, mut tests) = (some.start, 0);
        while self.cost < end && next < some.end {
            let Some(row) = passed.next_from(next) else {
                next = rows.numbers().end;
                break;
            };
            (next, tests) = (row + 1, tests + 1);
            if gate.is_some_and(|it| !self.tester.admits_packed(self.kept, it, (rows, row))) {
                continue;
            }
            if let Kind::Groups(plan) = &node.kind {
                self.count_packed(
                    number,
                    plan,
                    (rows.bytes(row), rows.sign(row)),
                    (at, &mut edges),
                )?;
            } else {
                let table = self.graph.node(node.sources[nth]);
                let key = table.picker.key(rows.bytes(row), &table.primary);
                // An update is two rows with one key.
                if last.as_ref() != Some(&key) {
                    self.cost += 1;
                    self.act_or_wait(number, Action::Change(nth), (at, last.insert(key).clone()))?;
                }
            }
            if meter.spent() > fuel::SLICE {
                break;
            }
        }
        self.prefetch_referrers(number, queued);
        self.cost += tests / TESTS_PER_COST;
        Ok(next)
    }

    /// Lays `some` changed `rows` over a table. Says at which it has stopped.
    fn gather_rows(
        &mut self,
        number: usize,
        (rows, some): (ChangedRows, std::ops::Range<usize>),
        at: Position,
    ) -> usize {
        let (node, shapes, state) =
            (self.graph.node(number), self.graph.shapes(number), &mut self.states[number]);
        for (nth, shape) in shapes.iter().enumerate() {
            let patches = &mut state.patches_of(nth).all;
            let count = patches.len();
            patches_of(shape, (rows, some.clone()), at, self.kept, patches);
            self.cost += (patches.len() - count) as u64;
            self.bytes += (patches.len() - count) * size_of::<Patch>();
        }
        if !self.graph.uses[number].is_consumed {
            return some.end;
        }
        state.rows.reserve(some.len());
        state.touched.reserve(some.len());
        self.cost += some.len() as u64 / CHANGES_PER_COST;
        for nth in some.clone() {
            let row = node.picker.unpack(rows.bytes(nth), self.arena, Region::Kept);
            let (key, is_added) = (self.arena.key(row, &node.primary), rows.sign(nth) > 0);
            self.hold(&key, Some(row));
            let state = &mut self.states[number];
            // A row that is added before it is taken away was not there.
            let first = || History::new(Ok((!is_added).then_some(row)));
            let later = &mut state.rows.entry(key.clone()).or_insert_with(first).later;
            match later.last() {
                Some((last, _)) if *last == at => _ = later.pop(),
                _ => state.touched.push((at, key)),
            }
            later.push((at, Ok(is_added.then_some(row))));
        }
        some.end
    }
}
