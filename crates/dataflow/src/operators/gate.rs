//! Gates: a change is dropped at the first input where it can be told to reach no cell.
//!
//! The keys of a shape begin with one column, and that is often a copy of a column of a source, or the key by which a
//! partner is found. So the test for a cell is pushed down the graph, as a planner pushes down a filter. If that can be
//! done for every shape above an input, the input has a gate. At a table, a gate needs only the digests that the entry
//! has anyway, and no row is decoded.
//!
//! Groups behind a gate miss changes, and may then give a wrong row. But every row that is derived from it belongs to
//! keys that the gate has refused. Those have no cell, and are [traced](crate::keys::Filter) as changed up to the flow's end.

use smallvec::SmallVec;
use weir_expr::Expr;
use weir_plan::{ChangedRows, Derivation};
use weir_planted::Bug;
use weir_types::{Digest, Key, Position, Value};

use super::boundary::Kept;
use super::columns::Sketch;
use super::nodes::Nodes;
use crate::keys::Probe;
use crate::limits::{MAX_GATE_TESTS, MAX_NOTED_TESTS};

/// Each shape that a row may reach, with the row's column that its keys begin with.
pub(super) type Tests = SmallVec<[(Probe, usize); 2]>;

/// The tests of both, unless either wants every row, or they are too many to be worth making.
pub(super) fn union(ours: Option<Tests>, theirs: Option<&Tests>) -> Option<Tests> {
    let mut all = ours?;
    for test in theirs? {
        all.extend((!all.contains(test)).then_some(*test));
    }
    (all.len() <= MAX_GATE_TESTS).then_some(all)
}

pub(super) struct Gate {
    pub tests: Tests,
    /// What tells each test's digest from the key of an operator's row, if that is cheaper than making the row.
    pub digesters: Option<Box<[Digester]>>,
}

/// How to get the digest of one column of an operator's row.
pub(super) enum Digester {
    /// It is this column of the primary key.
    Key(usize),
    /// It is a column of the row that has the same primary key in the node with this number.
    Column(usize, usize, Sketch),
}

/// Makes the tests of one flow, and remembers them.
pub(super) struct Tester {
    end: Position,
    /// The fingerprints of those that have failed and of those that have passed, until there are too many.
    noted: [Vec<u32>; 2],
    /// How many of each have been taken.
    taken: [usize; 2],
}

impl Tester {
    /// One for a flow with this last position.
    pub fn new(end: Position) -> Tester {
        Tester { end, noted: Default::default(), taken: [0; 2] }
    }

    /// Whether a key with this `digest` may have a cell.
    #[inline]
    pub fn admits(&mut self, kept: &dyn Kept, probe: Probe, digest: Digest) -> bool {
        let is_held = kept.may_have(probe, digest, self.end);
        let noted = &mut self.noted[usize::from(is_held)];
        if noted.len() < MAX_NOTED_TESTS {
            noted.push(probe.fingerprint(digest));
        }
        is_held
    }

    /// Whether one of a table's changed `rows` may reach a cell.
    #[inline]
    pub fn admits_packed(
        &mut self,
        kept: &dyn Kept,
        tests: &Tests,
        (rows, nth): (ChangedRows, usize),
    ) -> bool {
        tests.iter().any(|&(probe, column)| self.admits(kept, probe, rows.digests(column)[nth]))
    }

    /// The fingerprints of its tests since it was last asked, unless they have been too many.
    pub fn take(&mut self) -> Option<Box<[u32]>> {
        let ([refused, admitted], [first, second]) = (&self.noted, self.taken);
        self.taken = [refused.len(), admitted.len()];
        let first = if Bug::ForgetDroppedChanges.is_planted() { refused.len() } else { first };
        (!self.taken.contains(&MAX_NOTED_TESTS))
            .then(|| [&refused[first..], &admitted[second..]].concat().into())
    }

    /// Whether it is sure to have dropped no change to the group with `key`, whose columns the `tests` are of.
    pub fn has_admitted_all(&self, tests: &Tests, key: &Key) -> bool {
        let [refused, _] = &self.noted;
        refused.len() < MAX_NOTED_TESTS
            && tests.iter().any(|&(probe, column)| {
                !refused.contains(&probe.fingerprint(digest_in(key, column)))
            })
    }
}

#[inline]
pub(super) fn digest_of(value: &Value) -> Digest {
    Digest::of(Key::of([value]).as_bytes())
}

#[inline]
pub(super) fn digest_in(key: &Key, column: usize) -> Digest {
    Digest::of(key.columns().nth(column).expect("it is a primary key"))
}

impl Nodes {
    /// The gate that makes some `tests` of the rows of a node.
    pub(super) fn gate(&self, number: usize, tests: Tests) -> Gate {
        let columns = || tests.iter().map(|&(_, column)| column);
        let spares_lookup = match self.get(number).sketch(&Vec::from_iter(columns())) {
            Sketch::Key => true,
            Sketch::Parts(_, parts) => parts.contains(&false),
            Sketch::Columns(_) | Sketch::Whole => false,
        };
        let digesters =
            spares_lookup.then(|| columns().map(|it| self.digester(number, it)).collect());
        Gate { tests, digesters }
    }

    /// The column of source `nth` that a `column` of a node's row is equal to, in any row that bears on that one.
    pub(super) fn lower(&self, number: usize, nth: usize, column: usize) -> Option<usize> {
        let node = self.get(number);
        match node.derivation() {
            Derivation::Groups(groups) => groups.key.get(column)?.as_column(),
            Derivation::Join(join) if nth == 0 => join.parts[0].columns.get(column)?.as_column(),
            Derivation::Join(join) => {
                let place = join.parts[nth].key.iter().position(|&it| it == column);
                let place = place.or(Bug::GatePartnerByAnyKey.is_planted().then_some(0));
                Some(self.get(node.sources[nth]).primary[place?])
            }
            Derivation::Pairs(pairs) => {
                let (side, carried) = pairs.carried(&Expr::Column(column))?;
                if side == nth {
                    return carried.as_column();
                }
                let [theirs, ours] = [side, nth].map(|it| pairs.sides[it].joined_columns());
                Some(ours[theirs.iter().position(|&it| Some(it) == carried.as_column())?])
            }
        }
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
