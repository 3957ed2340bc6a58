//! Which columns tell the rows of a plan apart. A "no" may always be too cautious.

use std::cell::Cell;

use weir_expr::Expr;
use weir_types::Value;

use crate::{Catalog, JoinKey, JoinKind, Numbering, Plan};

/// Joins can make the question take exponential time, so it is given up after this many operators.
const MAX_OPERATORS_TRIED: usize = 5_000;

/// Whether no two rows of `plan` can agree on all of `columns`. Of a table's constraints only the primary
/// key is trusted, since any other can be dropped under a view.
pub fn is_unique(plan: &Plan, columns: &[usize], catalog: &Catalog) -> bool {
    is_unique_within(plan, columns, (catalog, false), &Cell::new(MAX_OPERATORS_TRIED))
}

/// Likewise for a unique index on a view. It also knows the numbers of rows, and the constants that tell a union's branches
/// apart. No plan has a use for those, since no index leads to them.
pub fn is_declared_unique(plan: &Plan, columns: &[usize], catalog: &Catalog) -> bool {
    is_unique_within(plan, columns, (catalog, true), &Cell::new(MAX_OPERATORS_TRIED))
}

/// The value that all the rows of `plan` have in `column`, if that is plain to see.
fn constant(plan: &Plan, column: usize) -> Option<&Value> {
    match plan {
        Plan::Project { input, exprs } => {
            exprs[column].as_literal().or_else(|| constant(input, exprs[column].as_column()?))
        }
        Plan::Filter { input, .. } => constant(input, column),
        _ => None,
    }
}

/// Whether any two `branches` have different constants in one of `columns`.
fn are_apart(branches: &[Plan], columns: &[usize]) -> bool {
    let differ = |a: &Plan, b: &Plan| {
        let pairs = columns.iter().filter_map(|&it| constant(a, it).zip(constant(b, it)));
        { pairs }.any(|(a, b)| a.sql_cmp(b).is_ne())
    };
    branches.iter().enumerate().all(|(nth, a)| branches[..nth].iter().all(|b| differ(a, b)))
}

/// A join may ask twice about its right side, so this gives up after so many `tries`.
fn is_unique_within(
    plan: &Plan,
    columns: &[usize],
    known @ (catalog, is_declared): (&Catalog, bool),
    tries: &Cell<usize>,
) -> bool {
    if tries.replace(tries.get().saturating_sub(1)) == 0 {
        return false;
    }
    let is_unique = |plan: &Plan, columns: &[usize]| is_unique_within(plan, columns, known, tries);
    let covers = |needed: &[usize]| needed.iter().all(|column| columns.contains(column));
    match plan {
        Plan::Table { id, .. } => {
            catalog.table(*id).is_some_and(|table| covers(&catalog.primary_key(table).columns))
        }
        Plan::View { id, .. } => {
            // Bound again for another time zone, a plain view may have more hidden columns.
            let plan = catalog
                .view(*id)
                .filter(|it| !catalog.goes_by_path(it))
                .map(|view| &view.query.plan);
            plan.is_some_and(|plan| is_unique(plan, &split(columns, plan).0))
        }
        Plan::Constant { rows, .. } => rows.len() <= 1,
        Plan::Filter { input, .. } | Plan::WithSubplans { input, .. } => is_unique(input, columns),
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
            let is_numbered = top.numbering == Some(Numbering::RowNumber)
                && is_declared
                && columns.contains(&input.width());
            (keeps_one || is_numbered) && covers(&top.partition)
                || is_unique(input, &split(columns, input).0)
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
        Plan::Union(branches) if is_declared && are_apart(branches, columns) => {
            branches.iter().all(|branch| is_unique(branch, columns))
        }
        Plan::Union(_) => plan.as_barrier().is_some_and(|view| is_unique(view, columns)),
        Plan::Window { input, .. } => is_unique(input, &split(columns, input).0),
        Plan::FlatMap { .. } | Plan::Recursive { .. } | Plan::WorkingTable { .. } => false,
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

/// The columns that belong to `first`, and the rest, counted from where `first` ends.
fn split(columns: &[usize], first: &Plan) -> (Vec<usize>, Vec<usize>) {
    let width = first.width();
    let (own, rest): (Vec<_>, Vec<_>) = columns.iter().partition(|&&column| column < width);
    (own, rest.into_iter().map(|column| column - width).collect())
}
