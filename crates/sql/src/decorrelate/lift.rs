//! Detaches a subquery by lifting its correlated predicates to the top.
//!
//! Any predicate rises through filters, projections and the preserved sides of joins. Only
//! `inner = outer` rises through an aggregate or a top-k, which then groups or partitions by `inner`
//! as well: each group is what the subquery would have seen for one outer value.

use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{JoinKind, Over, Plan, Top, WindowCall};

use super::Detached;
use crate::algebra::{columns, compose, conjunction, extend, filter};
use crate::optimize::key_condition;
use crate::symbol::Level;

/// `plan` detached from `level`, if it has one of the usual shapes.
pub(super) fn lift(level: Level, plan: &Plan) -> Option<Detached> {
    if !level.is_in_plan(plan) {
        let exprs = columns(0..plan.width());
        return Some(Detached { plan: plan.clone(), predicates: Vec::new(), exprs });
    }
    match plan {
        Plan::Filter { input, predicate } => restrict(level, lift(level, input)?, predicate),
        Plan::Project { input, exprs } => {
            let below = lift(level, input)?;
            let exprs = exprs.iter().map(|expr| compose(expr, &below.exprs));
            Some(Detached { exprs: exprs.collect::<Option<_>>()?, ..below })
        }
        Plan::Join { kind, left, right, on, residual } => {
            let keys = on.iter().map(|key| key_condition(key, left.width()));
            let condition = Expr::and(keys.chain(residual.clone()));
            join(level, *kind, lift(level, left)?, right, &condition)
        }
        Plan::Aggregate { input, group, aggregates } if !group.is_empty() => {
            groups(level, input, group, aggregates)
        }
        Plan::TopK { input, top } => partitions(level, lift(level, input)?, top),
        Plan::Window { input, over } => window(level, lift(level, input)?, over),
        _ => None,
    }
}

fn restrict(level: Level, mut detached: Detached, predicate: &Expr) -> Option<Detached> {
    let mut local = Vec::new();
    for conjunct in predicate.conjuncts() {
        let conjunct = compose(conjunct, &detached.exprs)?;
        if level.is_in(&conjunct) { &mut detached.predicates } else { &mut local }.push(conjunct);
    }
    Some(Detached { plan: filter(detached.plan, local), ..detached })
}

fn join(
    level: Level,
    kind: JoinKind,
    left: Detached,
    right: &Plan,
    condition: &Expr,
) -> Option<Detached> {
    let Detached { plan, mut predicates, mut exprs } = left;
    let (width, visible) = (plan.width(), exprs.len());
    let shift = |expr: &Expr| expr.map_columns(|column| width + column);
    if kind != JoinKind::Inner && level.is_in_plan(right) {
        return None;
    }
    let right = lift(level, right)?;
    exprs.extend(right.exprs.iter().map(shift));
    // Above the join, it would be called for each pair of rows.
    if exprs.iter().any(Expr::is_volatile) {
        return None;
    }
    if kind == JoinKind::Inner {
        predicates.extend(right.predicates.iter().map(shift));
        let plan = plan.join(kind, right.plan, Vec::new(), None);
        return restrict(level, Detached { plan, predicates, exprs }, condition);
    }
    let condition = local(level, condition, &exprs)?;
    if !kind.keeps_right() {
        exprs.truncate(visible);
    }
    let plan = plan.join(kind, right.plan, Vec::new(), conjunction([condition]));
    Some(Detached { plan, predicates, exprs })
}

/// An aggregate, detached. If `group` is empty, the row for an empty input is missing.
pub(super) fn groups(
    level: Level,
    input: &Plan,
    group: &[usize],
    aggregates: &[Aggregate],
) -> Option<Detached> {
    let below = lift(level, input)?;
    let mut used = vec![Expr::NULL; below.exprs.len()];
    for column in group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns)) {
        used[column] = local(level, &Expr::Column(column), &below.exprs)?;
    }
    if aggregates.iter().flat_map(Aggregate::exprs).any(|expr| level.is_in(expr)) {
        return None;
    }
    let (keys, predicates) = split_equalities(level, below.predicates)?;
    let (first_key, key_count) = (used.len(), keys.len());
    let group_by = (first_key..first_key + key_count).chain(group.iter().copied()).collect();
    used.extend(keys);
    let plan = below.plan.project(used).aggregate(group_by, aggregates.to_vec());
    Some(Detached { exprs: columns(key_count..plan.width()), plan, predicates })
}

fn partitions(level: Level, below: Detached, top: &Top) -> Option<Detached> {
    let Detached { plan, predicates, mut exprs } = below;
    if top.offset.iter().chain(&top.limit).any(|count| level.is_in(count)) {
        return None;
    }
    let (mut needed, predicates) = split_equalities(level, predicates)?;
    let partition_count = needed.len() + top.partition.len();
    for column in top.partition.iter().copied().chain(top.order.iter().map(|key| key.column)) {
        needed.push(local(level, &Expr::Column(column), &exprs)?);
    }
    let (plan, places) = extend(plan, needed);
    let (partition, sorted) = places.split_at(partition_count);
    let order = top.order.iter().zip(sorted).map(|(key, &column)| SortKey { column, ..*key });
    exprs.extend(top.numbering.map(|_| Expr::Column(plan.width())));
    let top = Top { partition: partition.to_vec(), order: order.collect(), ..top.clone() };
    let predicates = predicates.iter().map(|test| test.map_columns(|key| places[key])).collect();
    Some(Detached { plan: plan.top_k(top), predicates, exprs })
}

fn window(level: Level, below: Detached, over: &Over) -> Option<Detached> {
    let Detached { plan, predicates, mut exprs } = below;
    if over.calls.iter().flat_map(WindowCall::exprs).any(|expr| level.is_in(expr)) {
        return None;
    }
    let (mut needed, predicates) = split_equalities(level, predicates)?;
    let (keys, read) = (needed.len(), Vec::from_iter(over.columns()));
    for &column in &read {
        needed.push(local(level, &Expr::Column(column), &exprs)?);
    }
    let (plan, places) = extend(plan, needed);
    let mut over = over.map_columns(|column| places[keys + read.partition_point(|&c| c < column)]);
    over.partition.splice(..0, places[..keys].iter().copied());
    exprs.extend(columns(plan.width()..plan.width() + over.calls.len()));
    let predicates = predicates.iter().map(|test| test.map_columns(|key| places[key])).collect();
    Some(Detached { plan: plan.window(over), predicates, exprs })
}

/// `expr` over the input of `projection`, if that does not make it correlated.
fn local(level: Level, expr: &Expr, projection: &[Expr]) -> Option<Expr> {
    compose(expr, projection).filter(|expr| !level.is_in(expr) && !expr.is_volatile())
}

/// The inner side of each `inner = outer`, and the predicates with column `i` for the `i`th of those.
fn split_equalities(level: Level, mut predicates: Vec<Expr>) -> Option<(Vec<Expr>, Vec<Expr>)> {
    let mut keys = Vec::new();
    for predicate in predicates.iter_mut().filter(|predicate| !predicate.is_constant()) {
        let (Expr::Compare(weir_expr::Comparison::Eq, a, b) | Expr::NotDistinct(a, b)) = predicate
        else {
            return None;
        };
        let (inner, outer) = if a.is_constant() { (b, a) } else { (a, b) };
        if !outer.is_constant() || level.is_in(inner) {
            return None;
        }
        keys.push(std::mem::replace(&mut **inner, Expr::Column(keys.len())));
    }
    Some((keys, predicates))
}
