//! Finds how a join that is not on equal values can still go straight to a row's partners.

use std::ops::Range;

use weir_expr::{Comparison, Expr};

use super::block::{Block, Sources};
use crate::caveat::tests_of;
use crate::limits::MAX_BRANCHES;
use crate::step::{Method, Seek, SeekKind, Step};

impl Seek {
    /// The narrowest that `tests` imply for joining the source `own`.
    pub(super) fn among(tests: &[Expr], block: &Block, own: Sources) -> Option<Seek> {
        let is_right =
            |expr: &Expr| block.sources_of(expr) == own && !expr.can_fail() && !expr.is_volatile();
        let is_left = |expr: &Expr| block.sources_of(expr) & own == 0 && !expr.is_volatile();
        let seek = |kind, left: &Expr, right: &Expr| Seek {
            kind,
            left: vec![Some(left.clone())],
            right: vec![right.clone()],
        };
        let pair = |branch: &Expr| {
            let sides = branch.conjuncts().into_iter().filter_map(|test| match test {
                Expr::Compare(Comparison::Eq, a, b) => Some([(a, b), (b, a)]),
                _ => None,
            });
            let (left, right) =
                sides.flatten().find(|(a, b)| is_left(a) && !a.is_constant() && is_right(b))?;
            (!left.can_fail()).then(|| (Some(Expr::clone(left)), Expr::clone(right)))
        };
        let mut ranges: Vec<Seek> = Vec::new();
        for test in tests.iter().flat_map(Expr::conjuncts) {
            let (right, comparison, left) = match test {
                Expr::Any(Comparison::Eq, value, array) if !test.can_fail() => {
                    if is_right(value) && is_left(array) {
                        return Some(seek(SeekKind::InLeft, array, value));
                    } else if is_left(value) && is_right(array) {
                        return Some(seek(SeekKind::InRight, value, array));
                    }
                    continue;
                }
                Expr::Or(branches)
                    if branches.len() <= MAX_BRANCHES
                        && let Some((left, right)) = branches.iter().map(pair).collect() =>
                {
                    return Some(Seek { kind: SeekKind::AnyPair, left, right });
                }
                Expr::Compare(by, a, b) if is_right(a) && is_left(b) => (a, *by, b),
                Expr::Compare(by, a, b) if is_right(b) && is_left(a) => (b, by.flipped(), a),
                _ => continue,
            };
            let edge = match comparison {
                Comparison::Gt | Comparison::Ge => 0,
                Comparison::Lt | Comparison::Le => 1,
                Comparison::Eq | Comparison::Ne => continue,
            };
            let at =
                ranges.iter().position(|range| range.right[0] == **right).unwrap_or_else(|| {
                    ranges.push(Seek {
                        kind: SeekKind::Range,
                        left: vec![None, None],
                        right: vec![Expr::clone(right)],
                    });
                    ranges.len() - 1
                });
            ranges[at].left[edge].get_or_insert_with(|| Expr::clone(left));
        }
        ranges.into_iter().min_by_key(|range| !range.is_narrow())
    }

    /// Whether a left row is taken to have few partners.
    pub(super) fn is_narrow(&self) -> bool {
        self.kind != SeekKind::Range || self.left.iter().all(Option::is_some)
    }
}

/// Whether `step` reads a whole table, and can only hope to stop early.
pub(super) fn scans_all(step: &Step) -> bool {
    step.all().any(|step| match step {
        Step::Scan(scan) if scan.bounds.is_some() => false,
        _ => step.access().is_some_and(|access| access.key.is_empty()),
    })
}

/// How many times `step` reads an index with no key.
pub(super) fn whole_reads(step: &Step) -> usize {
    step.all().filter_map(Step::access).filter(|access| access.key.is_empty()).count()
}

/// Whether `step` goes through a table for the rows that suit its parameters from `first` on. A limit is then no help, since
/// there may be none.
pub(super) fn searches(step: &Step, first: usize) -> bool {
    let is_given =
        |expr: &Expr| expr.contains(&|node| matches!(node, Expr::Param(it) if *it >= first));
    let is_unaided = |step: &Step| {
        let bounds = match step {
            Step::Scan(scan) => scan.bounds.as_ref(),
            Step::Pushdown(pushdown) => pushdown.edges.as_ref().map(|edges| &edges.bounds),
            _ => return false,
        };
        let mut edges = bounds.into_iter().flat_map(|it| it.least.iter().chain(&it.most));
        step.access().is_some_and(|it| it.key.is_empty()) && !edges.any(|(edge, _)| is_given(edge))
    };
    // A limit beneath the test does bound the rows.
    fn any_unlimited(step: &Step, test: &dyn Fn(&Step) -> bool) -> bool {
        !matches!(step, Step::Limit { limit, .. } if limit.count.is_some() && limit.partition.is_empty())
            && (test(step) || step.inputs().into_iter().any(|input| any_unlimited(input, test)))
    }
    let picks = |step: &Step| {
        tests_of(step).iter().any(is_given)
            || matches!(step, Step::Join(join) if matches!(join.method, Method::Hash(..)))
    };
    step.all().any(|step| picks(step) && any_unlimited(step, &is_unaided))
}

/// One of `tests` that limits one of these `columns` to the elements of an array that others give. A long array
/// can be too costly to test, but cannot fail to lead to keys.
pub(super) fn listing<'t>(tests: &'t [Expr], columns: &Range<usize>) -> Option<&'t Expr> {
    tests.iter().flat_map(Expr::conjuncts).find(|test| {
        let Expr::Any(Comparison::Eq, value, array) = test else { return false };
        value.as_column().is_some_and(|column| columns.contains(&column))
            && array.columns().range(columns.clone()).next().is_none()
            && !(array.can_fail() || array.is_volatile())
    })
}
