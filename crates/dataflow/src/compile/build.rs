//! Makes operators, folding each into its input where that saves work.
//!
//! Whatever can be folded into a leaf is done at the store on a miss, and never held as rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{
    Catalog, Cut, Join, JoinKind, Leaf, LeafKey, Narrow, Operator, Plan, Reduce, Selection,
    Shortcut, Top, Window,
};
use weir_types::{Row, Value};

use super::admit::as_window;

/// The operator for a plan's filter, projection or function, over the one for its input.
pub(super) fn row_by_row(plan: &Plan, input: Arc<Operator>) -> Arc<Operator> {
    match plan {
        Plan::Filter { predicate, .. } => filter(input, plan.width(), predicate),
        Plan::Project { input: source, exprs } => project(input, source.width(), exprs.clone()),
        Plan::FlatMap { function, .. } => {
            Arc::new(Operator::FlatMap { input, function: function.clone() })
        }
        _ => unreachable!("an operator that treats each row by itself"),
    }
}

fn filter(input: Arc<Operator>, width: usize, predicate: &Expr) -> Arc<Operator> {
    let tests = predicate.conjuncts();
    let timeless: Vec<_> = tests.iter().filter(|test| !test.uses_now()).copied().cloned().collect();
    let input = match timeless.is_empty() {
        true => input,
        false => map(input, Some(Expr::and(timeless)), columns(width)),
    };
    tests.into_iter().filter_map(as_window).fold(input, |input, (value, comparison, bound)| {
        let (value, bound) = (value.clone(), bound.clone());
        Arc::new(Operator::Window(Window { input, value, comparison, bound }))
    })
}

pub(super) fn project(input: Arc<Operator>, width: usize, exprs: Vec<Expr>) -> Arc<Operator> {
    if exprs == columns(width) { input } else { map(input, None, exprs) }
}

pub(crate) fn columns(width: usize) -> Vec<Expr> {
    (0..width).map(Expr::Column).collect()
}

/// A filter that passes what both do, in which the second fails only for rows that pass the first.
pub(crate) fn in_turn(first: Option<Expr>, second: Option<Expr>) -> Option<Expr> {
    match (first, second) {
        // `AND` would let the second fail on a row for which the first is NULL.
        (Some(first), Some(second)) if second.can_fail() => {
            Some(Expr::when(first, second, Expr::FALSE))
        }
        (Some(first), Some(second)) => Some(Expr::and([first, second])),
        (first, second) => first.or(second),
    }
}

pub(crate) fn map(input: Arc<Operator>, filter: Option<Expr>, project: Vec<Expr>) -> Arc<Operator> {
    let after = |first: &Option<Expr>, columns: &[Expr]| {
        let second = filter.as_ref().map(|filter| filter.substitute(columns));
        let filter = in_turn(first.clone(), second);
        (filter, project.iter().map(|expr| expr.substitute(columns)).collect())
    };
    if let Some((leaf, columns)) = unreduced(&input).filter(|(_, c)| is_cheap(c, &filter, &project))
    {
        let (filter, project) = after(&leaf.selection.filter, columns);
        return reselect(leaf, Selection { filter, project: Some(project), reduce: Reduce::Rows });
    }
    Arc::new(match &*input {
        Operator::Map { input, filter: first, project: columns }
            if is_cheap(columns, &filter, &project) =>
        {
            let (filter, project) = after(first, columns);
            Operator::Map { input: input.clone(), filter, project }
        }
        _ => Operator::Map { input, filter, project },
    })
}

/// Whether `columns` can be written into what reads them without making it much bigger. A stack of
/// projections that each use a column twice would otherwise double at every step.
pub(super) fn is_cheap(columns: &[Expr], filter: &Option<Expr>, project: &[Expr]) -> bool {
    const MAX_NODES: usize = 1000;
    let mut sizes = vec![0; columns.len()];
    for (size, column) in sizes.iter_mut().zip(columns) {
        column.visit(&mut |_| *size += 1);
    }
    let mut growth = 0;
    for expr in filter.iter().chain(project) {
        expr.visit(&mut |node| growth += node.as_column().map_or(0, |column| sizes[column] - 1));
    }
    growth <= MAX_NODES
}

pub(super) fn aggregate(
    input: Arc<Operator>,
    group: &[usize],
    aggregates: &[Aggregate],
) -> Arc<Operator> {
    let Some((leaf, columns)) = unreduced(&input) else {
        let (group, aggregates) = (group.to_vec(), aggregates.to_vec());
        return Arc::new(Operator::Aggregate { input, group, aggregates });
    };
    // Leaving out the unused columns lets views that select different ones share the leaf.
    let read = aggregates.iter().flat_map(Aggregate::columns);
    let used = Vec::from_iter(group.iter().copied().chain(read).collect::<BTreeSet<_>>());
    let renumber = |column: usize| used.partition_point(|&other| other < column);
    let reduce = Reduce::Aggregate {
        group: group.iter().copied().map(renumber).collect(),
        aggregates: aggregates.iter().map(|aggregate| aggregate.map_columns(renumber)).collect(),
    };
    let project = Some(used.iter().map(|&column| columns[column].clone()).collect());
    reselect(leaf, Selection { filter: leaf.selection.filter.clone(), project, reduce })
}

/// Top-k within each key. `partition` need not name columns that all rows of a key share.
pub(super) fn top_k(
    mut input: Arc<Operator>,
    partition: Vec<usize>,
    cut: Cut,
    catalog: &Catalog,
) -> Arc<Operator> {
    let mut is_limited = cut.limit.is_none();
    if let Some(limit) = cut.limit
        && partition.is_empty()
    {
        let needed = limit.saturating_add(cut.offset);
        if let Some((leaf, _)) = unreduced(&input).filter(|_| !cut.with_ties) {
            (input, is_limited) = (first(leaf, cut.order.clone(), needed), true);
        } else if limit_partners(&mut input, cut.order.clone(), needed, catalog).is_none() {
            input = shortcuts(input, &cut.order, needed);
        }
    }
    match cut {
        Cut { offset: 0, numbering: None, .. } if is_limited => input,
        _ => Arc::new(Operator::TopK { input, partition, cut }),
    }
}

fn first(leaf: &Leaf, order: Vec<SortKey>, limit: usize) -> Arc<Operator> {
    let reduce = Reduce::First { order, limit };
    reselect(leaf, Selection { reduce, ..Selection::clone(&leaf.selection) })
}

/// If rows are ordered by a join's right side, none past a partner's first `needed` can be among the
/// first `needed` of all. A timeline then holds a few stories of each account followed, and not all.
fn limit_partners(
    operator: &mut Arc<Operator>,
    mut order: Vec<SortKey>,
    needed: usize,
    catalog: &Catalog,
) -> Option<()> {
    match Arc::make_mut(operator) {
        Operator::Map { input, filter: None, project } => {
            order_below(&mut order, project)?;
            limit_partners(input, order, needed, catalog)
        }
        Operator::Join(join) if order.iter().all(|key| key.column < join.left_width) => {
            // Only a left join is sure to keep every row that is given to it.
            (join.kind == JoinKind::Left).then_some(())?;
            limit_partners(&mut join.left, order, needed, catalog)
        }
        Operator::Join(Join { right, residual: None, left_width, .. }) => {
            for key in &mut order {
                key.column = key.column.checked_sub(*left_width)?;
            }
            let (leaf, columns) = unreduced(right)?;
            let LeafKey::Columns(key) = &leaf.by else { return None };
            // With ties, the leaf and the top-k would each break them by a row of their own.
            let sorted = order.iter().filter_map(|key| columns[key.column].as_column());
            let known: Vec<_> = sorted.chain(key.iter().copied()).collect();
            let primary = &catalog.primary_key(catalog.table(leaf.table)?).columns;
            let identifies = |columns: &[usize]| primary.iter().all(|c| columns.contains(c));
            *right =
                (identifies(&known) && !identifies(key)).then(|| first(leaf, order, needed))?;
            Some(())
        }
        _ => None,
    }
}

/// Restates `order` for the input of a projection, if it sorts by nothing that is computed.
fn order_below(order: &mut [SortKey], project: &[Expr]) -> Option<()> {
    for key in order {
        key.column = project.get(key.column)?.as_column()?;
    }
    Some(())
}

/// `rows`, tried first on a short prefix of the leaf that orders them and then on a long one. "The
/// newest stories, with their authors" then holds a few stories and not all.
fn shortcuts(rows: Arc<Operator>, order: &[SortKey], needed: usize) -> Arc<Operator> {
    // A shortcut names its rows three times, and so triples with each one that it is nested in.
    const MAX_OPERATORS: usize = 200;
    if rows.operators().nth(MAX_OPERATORS).is_some() {
        return rows;
    }
    let short_length = needed.saturating_add(needed / 4 + 2);
    let mut full = rows.clone();
    for length in [short_length.saturating_mul(16), short_length] {
        let (mut short, mut leaf_order) = (rows.clone(), order.to_vec());
        let Some(prefix) = shorten(&mut short, &mut leaf_order, length) else { return rows };
        let order = leaf_order.into_iter().zip(order.iter().map(|key| key.column)).collect();
        full =
            Arc::new(Operator::Shortcut(Shortcut { prefix, short, full, length, needed, order }));
    }
    full
}

/// Follows `order` down through operators that treat each row by itself, and cuts the leaf that it
/// reaches to `length` rows. Gives the new leaf, and leaves `order` in terms of its columns.
fn shorten(
    operator: &mut Arc<Operator>,
    order: &mut [SortKey],
    length: usize,
) -> Option<Arc<Operator>> {
    if let Some((leaf, columns)) = unreduced(operator) {
        // A column past the leaf's own was added on the way, by a join's other side.
        if order.is_empty() || order.iter().any(|key| key.column >= columns.len()) {
            return None;
        }
        *operator = first(leaf, order.to_vec(), length);
        return Some(operator.clone());
    }
    match Arc::make_mut(operator) {
        Operator::Map { input, project, .. } => {
            order_below(order, project)?;
            shorten(input, order, length)
        }
        Operator::Join(Join { left: input, .. })
        | Operator::FlatMap { input, .. }
        | Operator::Window(Window { input, .. }) => shorten(input, order, length),
        _ => None,
    }
}

pub(super) fn cut(top: &Top) -> Cut {
    let count = |expr: &Option<Expr>| usize::try_from(expr.as_ref()?.as_literal()?.as_int()?).ok();
    Cut {
        order: top.order.clone(),
        offset: count(&top.offset).unwrap_or(0),
        limit: count(&top.limit),
        with_ties: top.with_ties,
        numbering: top.numbering,
    }
}

pub(super) fn constant(rows: &[Vec<Expr>]) -> Arc<Operator> {
    let value = |expr: &Expr| Value::clone(expr.as_literal().expect("an admitted constant"));
    let rows = rows.iter().map(|row| row.iter().map(value).collect::<Row>());
    Arc::new(Operator::Constant(rows.collect()))
}

/// Gives `input` a key of `arity` columns, unless that is the key that it has.
pub(super) fn narrow(
    input: Arc<Operator>,
    arity: usize,
    coarse: Vec<usize>,
    matches: Vec<(usize, usize)>,
) -> Arc<Operator> {
    if matches.is_empty() && coarse.iter().copied().eq(0..arity) {
        return input;
    }
    Arc::new(Operator::Narrow(Narrow { input, coarse, matches }))
}

/// The leaf that `operator` is, and its columns, if it still yields a row for each of the table's.
fn unreduced(operator: &Operator) -> Option<(&Leaf, &[Expr])> {
    match operator {
        Operator::Leaf(leaf) if leaf.selection.reduce == Reduce::Rows => {
            Some((leaf, leaf.selection.project.as_ref()?))
        }
        _ => None,
    }
}

fn reselect(leaf: &Leaf, selection: Selection) -> Arc<Operator> {
    Arc::new(Operator::Leaf(Leaf { selection: Arc::new(selection), ..leaf.clone() }))
}
