//! What can be told from tests and plans. A "no" may always be too cautious.

use std::borrow::Cow;
use std::cell::Cell;
use std::cmp::Ordering;

use itertools::{Either, Itertools};
use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{
    Catalog, Column, Derivation, JoinKey, JoinKind, Plan, TableFunction, TableFunctionKind,
};
use weir_types::Value;

use crate::limits::MAX_OPERATORS_TRIED;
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

/// What `tests` say of the range of `column`, if they say at least that it is not NULL.
pub(super) fn bounds<'a>(
    tests: impl IntoIterator<Item = &'a Expr>,
    column: usize,
) -> Option<Bounds> {
    let first =
        |a: Bounds, b: Bounds| Bounds { least: a.least.or(b.least), most: a.most.or(b.most) };
    tests.into_iter().filter_map(|test| bounds_of_test(test, column)).reduce(first)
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
    let edge = |is_included| Some((Expr::clone(value), is_included));
    let (least, most) = match comparison {
        Comparison::Eq => (edge(true), edge(true)),
        Comparison::Ne => (None, None),
        Comparison::Gt | Comparison::Ge => (edge(comparison == Comparison::Ge), None),
        Comparison::Lt | Comparison::Le => (None, edge(comparison == Comparison::Le)),
    };
    Some(Bounds { least, most })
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
        Plan::TopK { input, .. } | Plan::FlatMap { input, .. } => {
            column < input.width() && is_fixed(input, column)
        }
        Plan::Join { kind, left, right, .. } => match column.checked_sub(left.width()) {
            None => is_fixed(left, column),
            Some(column) => *kind == JoinKind::Inner && is_fixed(right, column),
        },
        Plan::Union(_) => plan.as_barrier().is_some_and(|view| is_fixed(view, column)),
        Plan::Table { .. } | Plan::View { .. } => false,
    }
}

/// Whether no two rows of `plan` can agree on all of `columns`. Of a table's constraints only the primary
/// key is trusted, since any other can be dropped under a view.
pub(super) fn is_unique(plan: &Plan, columns: &[usize], catalog: &Catalog) -> bool {
    is_unique_within(plan, columns, catalog, &Cell::new(MAX_OPERATORS_TRIED))
}

/// A join may ask twice about its right side, so this gives up after so many `tries`.
fn is_unique_within(
    plan: &Plan,
    columns: &[usize],
    catalog: &Catalog,
    tries: &Cell<usize>,
) -> bool {
    if tries.replace(tries.get().saturating_sub(1)) == 0 {
        return false;
    }
    let is_unique =
        |plan: &Plan, columns: &[usize]| is_unique_within(plan, columns, catalog, tries);
    let covers = |needed: &[usize]| needed.iter().all(|column| columns.contains(column));
    match plan {
        Plan::Table { id, .. } => {
            catalog.table(*id).is_some_and(|table| covers(&catalog.primary_key(table).columns))
        }
        Plan::View { id, .. } => {
            catalog.view(*id).is_some_and(|view| is_unique(&view.query.plan, columns))
        }
        Plan::Constant { rows, .. } => rows.len() <= 1,
        Plan::Filter { input, .. } => is_unique(input, columns),
        Plan::Project { input, exprs } => {
            let sources: Vec<_> = columns.iter().filter_map(|&c| exprs[c].as_column()).collect();
            is_unique(input, &sources)
        }
        Plan::Aggregate { input, group, .. } => {
            let sources: Vec<_> = columns.iter().filter_map(|&c| group.get(c).copied()).collect();
            group.iter().all(|&column| determines(input, &sources, column, &is_unique))
                || is_unique(input, &sources)
        }
        Plan::TopK { input, top } => {
            let keeps_one = top.limit == Some(Expr::Literal(Value::Int(1))) && !top.with_ties;
            keeps_one && covers(&top.partition) || is_unique(input, &split(columns, input).0)
        }
        Plan::Join { kind: JoinKind::Semi | JoinKind::Anti, left, .. } => is_unique(left, columns),
        Plan::Join { kind, left, right, on, .. } => {
            let (of_left, of_right) = split(columns, left);
            // Once one side's row is known, so are the columns that the other is joined on.
            let joined = |known: &[usize], side: fn(&JoinKey) -> usize| -> Vec<usize> {
                known.iter().copied().chain(on.iter().map(side)).collect()
            };
            if *kind == JoinKind::Inner && is_unique(right, &of_right) {
                return is_unique(left, &joined(&of_left, |key| key.left));
            }
            is_unique(right, &joined(&of_right, |key| key.right)) && is_unique(left, &of_left)
        }
        Plan::Union(_) => plan.as_barrier().is_some_and(|view| is_unique(view, columns)),
        Plan::FlatMap { .. } => false,
    }
}

/// Whether the rows of `plan` that agree on the `known` columns agree on `column` too.
fn determines(
    plan: &Plan,
    known: &[usize],
    column: usize,
    is_unique: &dyn Fn(&Plan, &[usize]) -> bool,
) -> bool {
    let within = |plan: &Plan, known: &[usize], column| determines(plan, known, column, is_unique);
    match plan {
        _ if known.contains(&column) => true,
        // This also counts the try, and there may be none left.
        _ if !is_unique(&Plan::unit(), &[]) => false,
        Plan::Filter { input, .. } => within(input, known, column),
        _ if let Some(view) = plan.as_barrier() => within(view, known, column),
        Plan::Project { input, exprs } if let Some(column) = exprs[column].as_column() => within(
            input,
            &Vec::from_iter(known.iter().filter_map(|&c| exprs[c].as_column())),
            column,
        ),
        Plan::Join { kind, left, right, on, residual } => {
            let (mut of_left, mut of_right) = split(known, left);
            // The padding of an outer join could pass for a row whose key is NULL.
            of_right.retain(|_| *kind == JoinKind::Inner);
            let Some(column) = column.checked_sub(left.width()) else {
                of_left.extend(
                    on.iter().filter(|key| of_right.contains(&key.right)).map(|key| key.left),
                );
                return within(left, &of_left, column);
            };
            let given = Vec::from_iter(on.iter().filter(|key| within(left, &of_left, key.left)));
            // Whether a left row is padded must depend on known columns alone.
            let is_decided =
                *kind == JoinKind::Inner || residual.is_none() && given.len() == on.len();
            of_right.extend(given.iter().map(|key| key.right));
            is_decided && within(right, &of_right, column)
        }
        _ => is_unique(plan, known),
    }
}

/// Whether `column` of `plan` is a table's, and cannot be NULL.
pub(super) fn is_never_null(plan: &Plan, column: usize, catalog: &Catalog) -> bool {
    comes_from(plan, column, catalog, |origin| origin.not_null)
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

/// The columns that belong to `first`, and the rest, counted from where `first` ends.
fn split(columns: &[usize], first: &Plan) -> (Vec<usize>, Vec<usize>) {
    let width = first.width();
    let (own, rest): (Vec<_>, Vec<_>) = columns.iter().partition(|&&column| column < width);
    (own, rest.into_iter().map(|column| column - width).collect())
}
