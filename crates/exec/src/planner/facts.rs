//! What can be told from tests and plans. A "no" may always be too cautious.

use std::borrow::Cow;
use std::cmp::Ordering;

use itertools::{Either, Itertools};
use weir_expr::{Comparison, Expr, SortKey};
pub(super) use weir_plan::is_unique;
use weir_plan::{Catalog, Column, Derivation, JoinKind, Plan, TableFunction, TableFunctionKind};
use weir_types::Value;

use crate::limits::MAX_VARIANTS;
use crate::step::Bounds;

/// A column that must have a known value.
#[derive(Clone)]
pub(super) struct Pin {
    pub column: usize,
    pub value: Expr,
    /// Whether NULL matches NULL.
    pub null_safe: bool,
}

/// Whether `expr` can be computed before any row is read.
pub(super) fn is_known(expr: &Expr) -> bool {
    expr.is_constant() && !expr.can_fail()
}

/// Whether `test` is a comparison with NULL, as it becomes in the padded half of a full join.
pub(super) fn is_never_true(test: &Expr) -> bool {
    matches!(test, Expr::Compare(_, a, b) if **a == Expr::NULL || **b == Expr::NULL)
}

/// A simpler test that is true for the same rows as `test`. The forms that it knows are those of a
/// subquery under `OR`, and of a count that an outer join gives.
pub(super) fn where_true(test: Expr) -> Expr {
    fn cannot_be_true(test: &Expr) -> bool {
        match test {
            Expr::Case { branches, otherwise } => {
                branches.iter().all(|(_, then)| cannot_be_true(then)) && cannot_be_true(otherwise)
            }
            _ => *test == Expr::NULL || *test == Expr::FALSE,
        }
    }
    match &test {
        _ if test.can_fail() => test,
        Expr::Case { branches, otherwise }
            if let [(condition, then)] = &branches[..]
                && *then == Expr::TRUE
                && cannot_be_true(otherwise) =>
        {
            where_true(condition.clone())
        }
        Expr::Compare(comparison, a, b)
            if let (Expr::Coalesce(operands), Expr::Literal(bound)) = (&**a, &**b)
                && let [value, Expr::Literal(default)] = &operands[..]
                && !(default.is_null()
                    || bound.is_null()
                    || comparison.holds(default.sql_cmp(bound))) =>
        {
            value.clone().compare(*comparison, Expr::clone(b))
        }
        _ => test,
    }
}

/// Whether `expr` is the same for all the values of `column` that are above zero.
pub(super) fn reads_only_sign(expr: &Expr, column: usize) -> bool {
    let is_zero = |it: &Expr| it.as_literal().and_then(Value::as_int) == Some(0);
    let is_count = |it: &Expr| match it {
        Expr::Coalesce(all) => all[0] == Expr::Column(column) && all[1..].iter().all(is_zero),
        _ => *it == Expr::Column(column),
    };
    match expr {
        Expr::Compare(_, a, b) if is_count(a) && is_zero(b) => true,
        Expr::Column(read) => *read != column,
        _ => expr.children().all(|child| reads_only_sign(child, column)),
    }
}

pub(super) fn has_params(expr: &Expr) -> bool {
    expr.contains(&|node| matches!(node, Expr::Param(_) | Expr::Now))
}

pub(super) fn nodes(expr: &Expr) -> usize {
    let mut count = 0;
    expr.visit(&mut |_| count += 1);
    count
}

/// The sides of an equality, and whether NULL matches NULL in it.
pub(super) fn as_equality(test: &Expr) -> Option<(&Expr, &Expr, bool)> {
    match test {
        Expr::Compare(Comparison::Eq, a, b) => Some((a, b, false)),
        Expr::NotDistinct(a, b) => Some((a, b, true)),
        _ => None,
    }
}

/// The equalities of two columns that all branches of `test` have, if it is an `OR`.
pub(super) fn shared_equalities(test: &Expr) -> Vec<&Expr> {
    let Expr::Or(branches) = test else { return Vec::new() };
    let mut shared = branches.first().map(Expr::conjuncts).unwrap_or_default();
    shared.retain(|it| matches!(as_equality(it), Some((Expr::Column(_), Expr::Column(_), _))));
    shared.truncate(MAX_VARIANTS);
    shared.retain(|it| branches[1..].iter().all(|branch| branch.conjuncts().contains(it)));
    shared
}

pub(super) fn equality(a: Expr, b: Expr, null_safe: bool) -> Expr {
    if null_safe { a.not_distinct(b) } else { a.equals(b) }
}

/// The pin that says exactly what `test` does, if there is one.
pub(super) fn as_pin(test: &Expr) -> Option<Pin> {
    let pin = |column: &Expr, value: &Expr, null_safe| {
        let column = column.as_column().filter(|_| is_known(value))?;
        Some(Pin { column, value: value.clone(), null_safe })
    };
    match test {
        Expr::Column(_) => pin(test, &Expr::TRUE, false),
        Expr::Not(operand) => pin(operand, &Expr::FALSE, false),
        Expr::IsNull(operand) => pin(operand, &Expr::NULL, true),
        _ => as_equality(test).and_then(|(a, b, safe)| pin(a, b, safe).or_else(|| pin(b, a, safe))),
    }
}

/// The columns that `test` limits to one of a few values, each with a plan that lists those once.
pub(super) fn lists(test: &Expr) -> Vec<(usize, Plan)> {
    let distinct = |values: Plan| values.aggregate(vec![0], Vec::new());
    match test {
        Expr::And(all) => all.iter().flat_map(lists).collect(),
        Expr::Any(Comparison::Eq, value, array) if is_known(array) => {
            let (kind, args) = (TableFunctionKind::Unnest, vec![Expr::clone(array)]);
            let function = TableFunction { kind, args, ordinality: false };
            let values = distinct(Plan::FlatMap { input: Box::new(Plan::unit()), function });
            Vec::from_iter(value.as_column().map(|column| (column, values)))
        }
        Expr::Or(branches) => {
            let pins =
                |branch: &Expr| Vec::from_iter(branch.conjuncts().into_iter().filter_map(as_pin));
            let pinned: Vec<Vec<Pin>> = branches.iter().map(pins).collect();
            let list = |&Pin { column, .. }: &Pin| {
                let row = |pins: &Vec<Pin>| {
                    Some(vec![pins.iter().find(|pin| pin.column == column)?.value.clone()])
                };
                let rows = pinned.iter().map(row).collect::<Option<_>>()?;
                Some((column, distinct(Plan::Constant { rows, width: 1 })))
            };
            pinned.first().into_iter().flatten().filter_map(list).collect()
        }
        _ => Vec::new(),
    }
}

/// If `test` limits several columns to one of a few combinations, those columns, and a plan that lists those once.
pub(super) fn list_of_rows(test: &Expr) -> Option<(Vec<usize>, Plan)> {
    let Expr::Or(branches) = test else { return None };
    let columns = Vec::from_iter(lists(test).into_iter().map(|(column, _)| column).unique());
    let row = |branch: &Expr| {
        let pins = Vec::from_iter(branch.conjuncts().into_iter().filter_map(as_pin));
        let value =
            |&column: &usize| Some(pins.iter().find(|it| it.column == column)?.value.clone());
        columns.iter().map(value).collect()
    };
    let width = Some(columns.len()).filter(|&width| width > 1)?;
    let rows = branches.iter().map(row).collect::<Option<_>>()?;
    Some((columns, Plan::Constant { rows, width }.aggregate((0..width).collect(), Vec::new())))
}

/// A plan that [`lists`] the values which `column` can have in the rows of `plan` that pass `tests`, and perhaps others.
pub(super) fn listed_values(plan: &Plan, tests: &[Expr], column: usize) -> Option<Plan> {
    let listed = tests.iter().flat_map(lists).find(|(listed, _)| *listed == column);
    listed.map(|(_, values)| values).or_else(|| match plan {
        Plan::Filter { input, predicate } => {
            listed_values(input, std::slice::from_ref(predicate), column)
        }
        Plan::Project { input, exprs } => listed_values(input, &[], exprs[column].as_column()?),
        Plan::Join { kind, left, right, .. } => match column.checked_sub(left.width()) {
            None => listed_values(left, &[], column),
            Some(column) => listed_values(right, &[], column).filter(|_| *kind == JoinKind::Inner),
        },
        _ => None,
    })
}

/// What `tests` say of the range of `column`, if they say at least that it is not NULL.
pub(super) fn bounds<'a>(
    tests: impl IntoIterator<Item = &'a Expr>,
    column: usize,
) -> Option<Bounds> {
    tests.into_iter().filter_map(|test| bounds_of_test(test, column)).reduce(Bounds::or)
}

/// The bounds that `test` puts on a column for which `is_own` holds, if it compares that with a value of other columns.
/// Computing the value may fail.
pub(super) fn as_bound(test: &Expr, is_own: impl Fn(usize) -> bool) -> Option<(usize, Bounds)> {
    let Expr::Compare(comparison, a, b) = test else { return None };
    [(a, *comparison, b), (b, comparison.flipped(), a)].into_iter().find_map(|(own, by, value)| {
        let is_apart = !value.is_volatile() && !value.columns().into_iter().any(&is_own);
        let column =
            own.as_column().filter(|&it| is_own(it) && is_apart && by != Comparison::Ne)?;
        Some((column, Bounds::of(by, value)))
    })
}

impl Bounds {
    /// Those of a column that compares so with `value`.
    fn of(comparison: Comparison, value: &Expr) -> Bounds {
        let edge = |is_included| Some((value.clone(), is_included));
        let (least, most) = match comparison {
            Comparison::Eq => (edge(true), edge(true)),
            Comparison::Ne => (None, None),
            Comparison::Gt | Comparison::Ge => (edge(comparison == Comparison::Ge), None),
            Comparison::Lt | Comparison::Le => (None, edge(comparison == Comparison::Le)),
        };
        Bounds { least, most }
    }

    /// Its edges, and those of `other` where it has none.
    pub(super) fn or(self, other: Bounds) -> Bounds {
        Bounds { least: self.least.or(other.least), most: self.most.or(other.most) }
    }
}

fn bounds_of_test(test: &Expr, column: usize) -> Option<Bounds> {
    let is_column = |expr: &Expr| expr.as_column() == Some(column);
    let (comparison, value) = match test {
        Expr::And(all) => return bounds(all, column),
        // This is what `(a, b) < (x, y)` becomes.
        Expr::Or(branches) => {
            let either = |a: Option<Bounds>, b: Option<Bounds>| {
                let (a, b) = a.zip(b)?;
                // A keyset may give `x` twice, as two parameters. A list of values is better looked up.
                let is_keyset = [&a, &b].iter().any(|of| of.least.is_none() || of.most.is_none());
                let wider = |a: Option<(Expr, bool)>, b: Option<(Expr, bool)>, side| {
                    let ((a, has_a), (b, has_b)) =
                        a.zip(b).filter(|(a, b)| is_keyset || a.0 == b.0)?;
                    Some((if a == b { a } else { a.extreme(side, b) }, has_a || has_b))
                };
                let least = wider(a.least, b.least, Ordering::Less);
                Some(Bounds { least, most: wider(a.most, b.most, Ordering::Greater) })
            };
            return branches.iter().map(|branch| bounds_of_test(branch, column)).reduce(either)?;
        }
        Expr::Compare(comparison, a, b) if is_column(a) && is_known(b) => (*comparison, b),
        Expr::Compare(comparison, a, b) if is_column(b) && is_known(a) => (comparison.flipped(), a),
        _ => {
            let rejects = test.is_null_rejecting(&|other| other == column);
            return rejects.then(Bounds::default);
        }
    };
    Some(Bounds::of(comparison, value))
}

/// Where the rows that pass `tests` start in `order`, or end, among those that tie with the bound of its first
/// column. For `(a, b, c) >= (x, y, z)` they start at `y` and `z`, and each of those is included.
pub(super) fn edge_among_ties(
    tests: &[Expr],
    order: &[SortKey],
    is_start: bool,
) -> Vec<(Expr, bool)> {
    let (mut edge, mut tests) = (Vec::new(), Cow::Borrowed(tests));
    for key in order {
        let Some(Bounds { least, most }) = bounds(&*tests, key.column) else { break };
        let bound = if is_start != key.descending { least } else { most };
        let Some((value, is_included)) = bound else { break };
        tests = tests.iter().map(|test| where_equal(test, key.column, &value)).collect();
        edge.push((value, is_included));
        if !is_included {
            break;
        }
    }
    edge.into_iter().skip(1).collect()
}

/// `test` without the branches that cannot be true of a row that has `value` in `column`.
fn where_equal(test: &Expr, column: usize, value: &Expr) -> Expr {
    let is_open = |branch: &&Expr| {
        let Bounds { least, most } = bounds_of_test(branch, column).unwrap_or_default();
        let excludes = |edge: Option<(Expr, bool)>, side| {
            edge.is_some_and(|(edge, is_included)| !is_included && value.reaches(side, &edge))
        };
        !excludes(least, Ordering::Less) && !excludes(most, Ordering::Greater)
    };
    let within = |part: &Expr| where_equal(part, column, value);
    match test {
        Expr::And(all) => Expr::and(all.iter().map(within)),
        Expr::Or(branches) => Expr::or(branches.iter().filter(is_open).map(within)),
        _ => test.clone(),
    }
}

/// The tests whose columns all have an `origin`, rewritten to read those, and then the others.
pub(super) fn carry(
    tests: Vec<Expr>,
    origin: impl Fn(usize) -> Option<usize>,
) -> (Vec<Expr>, Vec<Expr>) {
    tests.into_iter().partition_map(|test| match renumbered(&test, &origin) {
        Some(moved) => Either::Left(moved),
        None => Either::Right(test),
    })
}

/// `expr` with each column in its new `place`, if all have one.
pub(super) fn renumbered(expr: &Expr, place: impl Fn(usize) -> Option<usize>) -> Option<Expr> {
    let has_places = !expr.contains(&|node| node.as_column().is_some_and(|c| place(c).is_none()));
    has_places.then(|| expr.map_columns(|column| place(column).unwrap_or(column)))
}

pub(super) fn pins<'a>(tests: impl IntoIterator<Item = &'a Expr>, column: usize) -> bool {
    tests.into_iter().filter_map(as_pin).any(|pin| pin.column == column)
}

/// Whether all the rows of `plan` agree on `column`.
pub(super) fn is_fixed(plan: &Plan, column: usize) -> bool {
    match plan {
        Plan::Constant { rows, .. } => rows.len() <= 1,
        Plan::Filter { input, predicate } => {
            pins(predicate.conjuncts(), column) || is_fixed(input, column)
        }
        Plan::Project { input, exprs } => {
            exprs[column].as_column().map_or(exprs[column].is_constant(), |c| is_fixed(input, c))
        }
        Plan::Aggregate { input, group, .. } => {
            group.get(column).is_some_and(|&c| is_fixed(input, c))
        }
        Plan::TopK { input, .. } | Plan::Window { input, .. } | Plan::FlatMap { input, .. } => {
            column < input.width() && is_fixed(input, column)
        }
        Plan::Join { kind, left, right, .. } => match column.checked_sub(left.width()) {
            None => is_fixed(left, column),
            Some(column) => *kind == JoinKind::Inner && is_fixed(right, column),
        },
        Plan::Union(_) => plan.as_barrier().is_some_and(|view| is_fixed(view, column)),
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::Recursive { .. }
        | Plan::WorkingTable { .. }
        | Plan::WithSubplans { .. } => false,
    }
}

/// Whether `column` of `plan` is a table's, and cannot be NULL.
pub(super) fn is_never_null(plan: &Plan, column: usize, catalog: &Catalog) -> bool {
    comes_from(plan, column, catalog, |origin| origin.not_null)
}

/// Whether equal values in `column` of `plan` are always the same, as `5` and `5.0` are not.
pub(super) fn has_one_spelling(plan: &Plan, column: usize, catalog: &Catalog) -> bool {
    comes_from(plan, column, catalog, |origin| !origin.ty.has_spellings())
}

/// The rows of `plan` that have a value in `column`.
pub(super) fn without_nulls(plan: &Plan, column: usize, catalog: &Catalog) -> Plan {
    match is_never_null(plan, column, catalog) {
        true => plan.clone(),
        false => plan.clone().filter(!Expr::Column(column).is_null()),
    }
}

/// Whether each value in `column` of `plan` is copied from a table's column that passes `test`.
pub(super) fn comes_from(
    plan: &Plan,
    column: usize,
    catalog: &Catalog,
    test: fn(&Column) -> bool,
) -> bool {
    let within = |plan: &Plan, column| comes_from(plan, column, catalog, test);
    match plan {
        Plan::Table { id, .. } => {
            catalog.table(*id).is_some_and(|table| match table.derivation.as_deref() {
                Some(Derivation::Groups(groups)) => {
                    let source = Plan::Table { id: groups.source, width: 0 };
                    groups
                        .key
                        .get(column)
                        .and_then(Expr::as_column)
                        .is_some_and(|c| within(&source, c))
                }
                _ => test(&table.columns[column]),
            })
        }
        Plan::Filter { input, .. } => within(input, column),
        Plan::Project { input, exprs } => {
            exprs[column].as_column().is_some_and(|c| within(input, c))
        }
        Plan::Join { kind, left, right, .. } => match column.checked_sub(left.width()) {
            None => within(left, column),
            Some(column) => *kind == JoinKind::Inner && within(right, column),
        },
        Plan::Union(branches) => branches.iter().all(|branch| within(branch, column)),
        _ => false,
    }
}
