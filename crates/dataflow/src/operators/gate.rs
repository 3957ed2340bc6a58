//! Gates: a change is dropped at the first input where it can be told to reach no cell.
//!
//! The keys of a shape begin with one column, and that is often a copy of a column of a source, or the key by which a
//! partner is found. Otherwise some [hops](super::paths) may lead to it, and the entries [tell where](crate::far). So the test for a cell
//! is pushed down the graph, as a planner pushes down a filter. If that can be done for every shape above an input, the
//! input has a gate. At a table, a gate needs only the digests and the notes that the entry has anyway, and no row is decoded.
//!
//! Groups behind a gate miss changes, and may then give a wrong row. But every row that is derived from it belongs to
//! keys that the gate has refused. Those have no cell, and are [traced](crate::keys::Filter) as changed up to the flow's end.

use weir_plan::{ChangedRows, Derivation};
use weir_planted::Bug;
use weir_types::{Digest, Key, Position};

use super::boundary::Kept;
use super::columns::Sketch;
use super::nodes::Nodes;
use super::paths::Way;
use crate::far::{Ends, Links};
use crate::keys::Probe;
use crate::limits::{MAX_GATE_WAYS, MAX_NOTED_TESTS};
use crate::planted;

/// Each shape that a row may reach, with the way to its keys.
pub(super) type Tests = Vec<(Way, Probe)>;

/// Each of `all` once, unless they are too many to be worth making.
pub(super) fn distinct(mut all: Tests) -> Option<Tests> {
    all.sort_unstable();
    all.dedup();
    (all.chunk_by(|a, b| a.0 == b.0).count() <= MAX_GATE_WAYS).then_some(all)
}

pub(super) struct Gate {
    pub branches: Box<[Branch]>,
    /// What tells each branch's column from the key of an operator's row, if that is cheaper than making the row.
    pub digesters: Option<Box<[Digester]>>,
}

/// The tests that share a way.
pub(super) struct Branch {
    pub way: Way,
    pub families: Box<[FamilyTests]>,
}

/// The tests of one value that share a line of the filter.
pub(super) struct FamilyTests {
    /// The one that fails only if all do.
    pub whole: Probe,
    /// Each is with the number of the input that it lets a row into. They are in the order of those.
    tests: Box<[(u32, Probe)]>,
}

impl Branch {
    /// Those that make some `tests`, each of which is for the input with a number.
    pub fn all(mut tests: Vec<(&Way, u32, Probe)>) -> Box<[Branch]> {
        tests.sort_unstable_by_key(|&(way, input, probe)| (way, probe.family, input, probe));
        tests.dedup();
        let family = |tests: &[(&Way, u32, Probe)]| FamilyTests {
            whole: tests[0].2.of_family(),
            tests: tests.iter().map(|&(_, input, probe)| (input, probe)).collect(),
        };
        let branch = |tests: &[(&Way, u32, Probe)]| Branch {
            way: tests[0].0.clone(),
            families: tests.chunk_by(|a, b| a.2.family == b.2.family).map(family).collect(),
        };
        tests.chunk_by(|a, b| a.0 == b.0).map(branch).collect()
    }
}

impl FamilyTests {
    /// The numbers of their inputs.
    pub fn inputs(&self) -> impl Iterator<Item = u32> {
        self.tests.iter().map(|&(input, _)| input)
    }
}

impl Way {
    /// The digest that it names whatever the row, since a partner may be missing.
    #[inline]
    pub fn null(&self) -> Option<Digest> {
        (self.hops.is_some() && !planted::has(Bug::OverlookMissingPartner)).then_some(Digest::NULL)
    }

    /// The others that it names for a row with this encoded `value`, unless they are unknown.
    #[inline]
    pub fn ends(&self, value: &[u8], links: &Links) -> Option<Ends> {
        match &self.hops {
            None => Some(Ends::from_elem(Digest::of(value), 1)),
            Some(hops) => links.follow(hops, value),
        }
    }
}

/// How to get one column of an operator's row.
pub(super) enum Digester {
    /// It is this column of the primary key.
    Key(usize),
    /// It is a column of the row that has the same primary key in the node with this number.
    Column(usize, usize, Sketch),
}

/// Makes the tests of one flow, and remembers them.
pub(super) struct Tester {
    end: Position,
    pub links: Links,
    /// The fingerprints of those that have failed and of those that have passed, until there are too many.
    noted: [Vec<u32>; 2],
    /// How many of each have been taken.
    taken: [usize; 2],
}

impl Tester {
    /// One for a flow with this last position.
    pub fn new(end: Position) -> Tester {
        Tester { end, links: Links::default(), noted: Default::default(), taken: [0; 2] }
    }

    /// Whether a key with this `digest` may have a cell.
    #[inline]
    pub fn admits(&mut self, kept: &dyn Kept, probe: Probe, digest: Digest) -> bool {
        let is_held = kept.may_have(probe, digest, self.end);
        self.note(is_held, probe, digest);
        is_held
    }

    #[inline]
    fn note(&mut self, is_held: bool, probe: Probe, digest: Digest) {
        let noted = &mut self.noted[usize::from(is_held)];
        if noted.len() < MAX_NOTED_TESTS {
            noted.push(probe.fingerprint(digest));
        }
    }

    /// Shows `pass` each input that a value with this `digest` lets a row into. Most values take one test.
    #[inline]
    pub fn test_family(
        &mut self,
        kept: &dyn Kept,
        FamilyTests { whole, tests }: &FamilyTests,
        digest: Digest,
        mut pass: impl FnMut(u32),
    ) {
        if tests.len() > 1 && !kept.may_have(*whole, digest, self.end) {
            return self.note(false, *whole, digest);
        }
        let mut passed = None;
        for &(input, probe) in tests {
            if passed != Some(input) && self.admits(kept, probe, digest) {
                passed = Some(input);
                pass(input);
            }
        }
    }

    fn admits_digest(&mut self, kept: &dyn Kept, branch: &Branch, digest: Digest) -> bool {
        branch.families.iter().any(|family| {
            let mut is_passed = false;
            self.test_family(kept, family, digest, |_| is_passed = true);
            is_passed
        })
    }

    /// Whether a row with this encoded `value` in the column of a `branch` may reach a cell by that.
    #[inline]
    pub fn admits_value(&mut self, kept: &dyn Kept, branch: &Branch, value: &[u8]) -> bool {
        branch.way.ends(value, &self.links).is_none_or(|ends| {
            let mut named = ends.into_iter().chain(branch.way.null());
            named.any(|digest| self.admits_digest(kept, branch, digest))
        })
    }

    /// Whether one of a table's changed `rows` may reach a cell.
    #[inline]
    pub fn admits_packed(
        &mut self,
        kept: &dyn Kept,
        gate: &Gate,
        (rows, nth): (ChangedRows, usize),
    ) -> bool {
        gate.branches.iter().any(|branch @ Branch { way, .. }| match way.hops {
            None => self.admits_digest(kept, branch, rows.digests(way.column)[nth]),
            Some(_) => self.admits_value(kept, branch, rows.key(nth, way.column).as_bytes()),
        })
    }

    /// The fingerprints of its tests since it was last asked, unless they have been too many.
    pub fn take(&mut self) -> Option<Box<[u32]>> {
        let ([refused, admitted], [first, second]) = (&self.noted, self.taken);
        self.taken = [refused.len(), admitted.len()];
        let first = if Bug::ForgetDroppedChanges.is_planted() { refused.len() } else { first };
        (!self.taken.contains(&MAX_NOTED_TESTS))
            .then(|| [&refused[first..], &admitted[second..]].concat().into())
    }

    /// Whether it is sure to have dropped no change to the group with `key`, whose columns the `tests` are of. To drop one,
    /// it must have refused every key that any of those names.
    pub fn has_admitted_all(&self, tests: &Tests, key: &Key) -> bool {
        let [refused, _] = &self.noted;
        refused.len() < MAX_NOTED_TESTS
            && tests.iter().any(|(way, probe)| {
                let is_refused =
                    |digest| probe.fingerprints(digest).iter().any(|it| refused.contains(it));
                let ends = way.ends(column_in(key, way.column), &self.links);
                ends.is_none_or(|ends| !ends.into_iter().all(is_refused))
            })
    }
}

#[inline]
pub(super) fn column_in(key: &Key, column: usize) -> &[u8] {
    key.columns().nth(column).expect("it is a primary key")
}

impl Nodes {
    /// The gate that makes some `tests` of the rows of a node.
    pub(super) fn gate(&self, number: usize, tests: &Tests) -> Gate {
        let branches = Branch::all(tests.iter().map(|(way, probe)| (way, 0, *probe)).collect());
        let columns = || branches.iter().map(|branch| branch.way.column);
        let spares_lookup = match self.get(number).sketch(&Vec::from_iter(columns())) {
            Sketch::Key => true,
            Sketch::Parts(_, parts) => parts.contains(&false),
            Sketch::Columns(_) | Sketch::Whole => false,
        };
        let digesters =
            spares_lookup.then(|| columns().map(|it| self.digester(number, it)).collect());
        Gate { branches, digesters }
    }

    fn digester(&self, number: usize, column: usize) -> Digester {
        let node = self.get(number);
        match node.table.derivation.as_deref() {
            Some(_) if column < node.primary.len() => Digester::Key(column),
            Some(Derivation::Join(join))
                if let Some(column) =
                    join.parts[0].columns.get(column).and_then(|it| it.as_column()) =>
            {
                self.digester(node.sources[0], column)
            }
            _ => Digester::Column(number, column, node.sketch(&[column])),
        }
    }
}
