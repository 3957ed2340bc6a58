//! Takes the changed rows of tables through all their [gates](super::gate) at once, before a flow begins.
//!
//! A table has many consumers, but their tests share a few ways. So each value that a row names is worked out once, and
//! tested once for each family of shapes. A write that names no held key costs no more than that, and visits no operator.

use std::sync::Arc;

use weir_log::Step;
use weir_plan::ChangedRows;
use weir_types::Digest;

use super::boundary::Kept;
use super::gate::{Branch, FamilyTests, Tester};
use super::graph::Graph;
use crate::limits::MAX_SIEVED_ROWS;

/// Stands for the number of every row of a table.
const ALL: u32 = u32::MAX;

/// The rows that have passed.
#[derive(Default)]
pub(super) struct Sieved {
    /// The number of the last step that has been sieved. The rows of later ones are tested at each gate, in turns.
    steps: usize,
    /// The numbers of an input, a step and a row, in order.
    passed: Vec<[u32; 3]>,
    /// How many times a row has passed because its far keys were unknown.
    pub unknown: u64,
}

/// Which of the changed rows of one table and step an input gets.
pub(super) enum Passed<'s> {
    /// Those that pass its gate, if it has one.
    Untested,
    All,
    /// Those with the last of each of these numbers.
    Some(&'s [[u32; 3]]),
}

/// A value that a row names.
struct Named<'g> {
    family: &'g FamilyTests,
    digest: Digest,
    step: u32,
    row: u32,
}

impl Sieved {
    /// Sieves the entries of all `steps` but the first, or as many as take a short time.
    pub fn of(graph: &Graph, steps: &[Arc<Step>], kept: &dyn Kept, tester: &mut Tester) -> Sieved {
        let (mut sieved, mut named, mut room) = (Sieved::default(), Vec::new(), MAX_SIEVED_ROWS);
        for (nth, step) in steps.iter().enumerate().skip(1) {
            let Some(left) = room.checked_sub(step.entry.changes.len()) else { break };
            (room, sieved.steps) = (left, nth);
            for (number, rows) in graph.changed_tables(step) {
                for branch in &graph.outlets[number].branches {
                    sieved.name((branch, rows), (kept, tester), &mut named);
                }
            }
        }
        // Their lines of the filter have been loaded meanwhile.
        for Named { family, digest, step, row } in named {
            tester
                .test_family(kept, family, digest, |input| sieved.passed.push([input, step, row]));
        }
        sieved.passed.sort_unstable();
        sieved.passed.dedup();
        sieved
    }

    /// Lists what some `rows` of the latest step name by a `branch`. A row whose far keys are unknown passes.
    fn name<'g>(
        &mut self,
        (Branch { way, families }, rows): (&'g Branch, ChangedRows),
        (kept, tester): (&dyn Kept, &Tester),
        named: &mut Vec<Named<'g>>,
    ) {
        let step = self.steps as u32;
        let mut name = |row: u32, digest: Digest| {
            for family in families {
                kept.prefetch_test(family.whole, digest);
                named.push(Named { family, digest, step, row });
            }
        };
        if way.hops.is_none() {
            return (0..)
                .zip(rows.digests(way.column))
                .for_each(|(row, &digest)| name(row, digest));
        }
        way.null().into_iter().for_each(|digest| name(ALL, digest));
        for row in rows.numbers() {
            match way.ends(rows.key(row, way.column).as_bytes(), &tester.links) {
                Some(ends) => ends.into_iter().for_each(|digest| name(row as u32, digest)),
                None => {
                    self.unknown += 1;
                    let inputs = families.iter().flat_map(FamilyTests::inputs);
                    self.passed.extend(inputs.map(|input| [input, step, row as u32]));
                }
            }
        }
    }

    /// Whether the step with this number has been sieved.
    pub fn has(&self, step: usize) -> bool {
        step <= self.steps
    }

    /// The numbers of the inputs that any row has passed.
    pub fn inputs(&self) -> impl Iterator<Item = u32> {
        self.passed.chunk_by(|a, b| a[0] == b[0]).map(|rows| rows[0][0])
    }

    /// What the gate of an `input` has passed of the step with a number.
    pub fn passed(&self, input: u32, step: usize) -> Passed<'_> {
        if !self.has(step) {
            return Passed::Untested;
        }
        let rest = &self.passed[self.passed.partition_point(|it| *it < [input, step as u32, 0])..];
        match &rest[..rest.partition_point(|it| *it <= [input, step as u32, ALL])] {
            [.., [.., ALL]] => Passed::All,
            rows => Passed::Some(rows),
        }
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        size_of_val(&self.passed[..])
    }
}

impl Passed<'_> {
    /// The least number of a row that may have passed, from `first` on.
    #[inline]
    pub fn next_from(&self, first: usize) -> Option<usize> {
        let Passed::Some(rows) = self else { return Some(first) };
        rows.get(rows.partition_point(|&[.., row]| (row as usize) < first))
            .map(|&[.., row]| row as usize)
    }
}
