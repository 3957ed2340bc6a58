//! Drops the columns that nothing reads, and merges projections.
//!
//! Afterwards the operators that hold rows, joins and top-ks, are given only what is needed. No
//! projection is added anywhere else, so a plain read stays a projection of a filter of its table.

use std::collections::BTreeSet;

use weir_expr::{Aggregate, Expr};
use weir_plan::{JoinKey, Over, Plan};

use crate::algebra::{columns, compose, is_trivial};

/// A top-k breaks the ties that its order leaves by its whole row, so dropping a column can change its choice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ties {
    /// Nobody has seen the plan's rows, so any choice is right.
    Open,
    /// The plan includes views, and must choose the rows that they hold.
    Settled,
}

type Columns = BTreeSet<usize>;

/// A plan that has only some of the columns that it once had.
struct Pruned {
    plan: Plan,
    /// The old number of each column, in order.
    kept: Vec<usize>,
}

impl Pruned {
    fn place(&self, old: usize) -> usize {
        place(&self.kept, old)
    }
}

fn place(kept: &[usize], old: usize) -> usize {
    kept.binary_search(&old).expect("a column that is read is kept")
}

pub(super) fn prune(plan: Plan, ties: Ties) -> Plan {
    let all = (0..plan.width()).collect();
    exactly(plan, &all, ties).plan
}

fn exactly(plan: Plan, needed: &Columns, ties: Ties) -> Pruned {
    let pruned = at_least(plan, needed, ties);
    let exprs = needed.iter().map(|&column| Expr::Column(pruned.place(column))).collect();
    Pruned { plan: project(pruned.plan, exprs), kept: needed.iter().copied().collect() }
}

fn at_least(plan: Plan, needed: &Columns, ties: Ties) -> Pruned {
    let width = plan.width();
    match plan {
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::WorkingTable { .. }
        | Plan::WithSubplans { .. } => Pruned { plan, kept: (0..width).collect() },
        Plan::Constant { rows, .. } => {
            let needed = &rows.iter().fold(needed.clone(), |all, row| with_effects(all, row));
            let rows = rows.into_iter().map(|row| pick(row, needed)).collect();
            let plan = Plan::Constant { rows, width: needed.len() };
            Pruned { plan, kept: needed.iter().copied().collect() }
        }
        Plan::Filter { input, predicate } => {
            let input = at_least(*input, &(needed | &predicate.columns()), ties);
            let predicate = predicate.map_columns(|column| input.place(column));
            Pruned { plan: input.plan.filter(predicate), ..input }
        }
        Plan::Project { input, exprs } => {
            let needed = &with_effects(needed.clone(), &exprs);
            let exprs = pick(exprs, needed);
            let input = at_least(*input, &exprs.iter().flat_map(Expr::columns).collect(), ties);
            let exprs = exprs.iter().map(|expr| expr.map_columns(|c| input.place(c))).collect();
            Pruned { plan: project(input.plan, exprs), kept: needed.iter().copied().collect() }
        }
        Plan::Join { .. } => join(plan, needed, ties),
        Plan::Aggregate { input, group, aggregates } => {
            aggregate(*input, &group, aggregates, needed, ties)
        }
        Plan::TopK { input, mut top } => {
            let input_width = input.width();
            top.numbering = top.numbering.filter(|_| needed.contains(&input_width));
            // Which rows are kept makes no difference to how many.
            if needed.is_empty() && !top.with_ties && !input.has_effect() {
                top.order.clear();
            }
            let mut read: Columns = match ties {
                Ties::Open => needed.range(..input_width).copied().collect(),
                Ties::Settled => (0..input_width).collect(),
            };
            read.extend(top.partition.iter().chain(top.order.iter().map(|key| &key.column)));
            let mut input = exactly(*input, &read, ties);
            top.partition.iter_mut().for_each(|column| *column = input.place(*column));
            top.order.iter_mut().for_each(|key| key.column = input.place(key.column));
            input.kept.extend(top.numbering.map(|_| input_width));
            let idle = top.limit.is_none() && top.offset.is_none() && top.numbering.is_none();
            if idle { input } else { Pruned { plan: input.plan.top_k(top), ..input } }
        }
        Plan::Window { input, over } => window(*input, over, needed, ties),
        Plan::Recursive { seed, step, recursion } => {
            let plan = prune(*seed, ties).recursive(prune(*step, ties), recursion);
            Pruned { plan, kept: (0..width).collect() }
        }
        Plan::Union(inputs) => {
            let inputs = inputs.into_iter().map(|input| exactly(input, needed, ties).plan);
            Pruned { plan: Plan::Union(inputs.collect()), kept: needed.iter().copied().collect() }
        }
        Plan::FlatMap { input, mut function } => {
            let input_width = input.width();
            let mut read: Columns = needed.range(..input_width).copied().collect();
            read.extend(function.args.iter().flat_map(Expr::columns));
            let mut input = exactly(*input, &read, ties);
            function.args.iter_mut().for_each(|arg| *arg = arg.map_columns(|c| input.place(c)));
            function.ordinality &= needed.contains(&(width - 1));
            input.kept.extend(input_width..input_width + function.width());
            Pruned { plan: Plan::FlatMap { input: Box::new(input.plan), function }, ..input }
        }
    }
}

fn window(input: Plan, mut over: Over, needed: &Columns, ties: Ties) -> Pruned {
    let width = input.width();
    over.calls = pick(over.calls, &needed.range(width..).map(|column| column - width).collect());
    if over.calls.is_empty() {
        return at_least(input, needed, ties);
    }
    let read = needed.range(..width).copied().chain(over.columns()).collect();
    let mut input = exactly(input, &read, ties);
    let over = over.map_columns(|column| input.place(column));
    input.kept.extend(needed.range(width..));
    Pruned { plan: input.plan.window(over), ..input }
}

fn join(join: Plan, needed: &Columns, ties: Ties) -> Pruned {
    let Plan::Join { kind, left, right, on, residual } = join else {
        unreachable!("the caller matched a join")
    };
    let width = left.width();
    let mut of_left = needed.clone();
    of_left.extend(residual.iter().flat_map(Expr::columns));
    of_left.extend(on.iter().flat_map(|key| [key.left, width + key.right]));
    let of_right = of_left.split_off(&width).into_iter().map(|column| column - width).collect();
    let (left, right) = (exactly(*left, &of_left, ties), exactly(*right, &of_right, ties));
    let key = |k: &JoinKey| JoinKey { left: left.place(k.left), right: right.place(k.right), ..*k };
    let on = on.iter().map(key).collect();
    let mut kept = left.kept;
    kept.extend(right.kept.iter().map(|column| width + column));
    let residual = residual.map(|residual| residual.map_columns(|column| place(&kept, column)));
    let plan = left.plan.join(kind, right.plan, on, residual);
    kept.truncate(plan.width());
    Pruned { plan, kept }
}

fn aggregate(
    input: Plan,
    group: &[usize],
    aggregates: Vec<Aggregate>,
    needed: &Columns,
    ties: Ties,
) -> Pruned {
    let has_effects = |of: &Aggregate| of.exprs().any(Expr::has_effect);
    let effective = (group.len()..).zip(&aggregates).filter(|(_, of)| has_effects(of));
    let needed = needed | &effective.map(|(column, _)| column).collect();
    let wanted = needed.range(group.len()..).copied();
    let kept: Vec<usize> = (0..group.len()).chain(wanted.clone()).collect();
    if kept.is_empty() && !input.has_effect() {
        return Pruned { plan: Plan::unit(), kept };
    }
    let aggregates = pick(aggregates, &wanted.map(|column| column - group.len()).collect());
    let read = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
    let mut input = at_least(input, &read.collect(), ties);
    // An aggregate can pick its own columns, so a projection that only does that is needless.
    let mut sources: Vec<usize> = (0..input.kept.len()).collect();
    if let Plan::Project { input: below, exprs } = &mut input.plan
        && let Some(picked) = exprs.iter().map(Expr::as_column).collect()
    {
        sources = picked;
        input.plan = std::mem::replace(&mut **below, Plan::unit());
    }
    let source = |column| sources[input.place(column)];
    let group = group.iter().map(|&column| source(column)).collect();
    let aggregates = aggregates.iter().map(|aggregate| aggregate.map_columns(source)).collect();
    Pruned { plan: input.plan.aggregate(group, aggregates), kept }
}

/// A sequence moves on, and a lock is taken, whether or not anything reads the result.
fn with_effects(mut needed: Columns, exprs: &[Expr]) -> Columns {
    needed.extend((0..exprs.len()).filter(|&column| exprs[column].has_effect()));
    needed
}

fn pick<T>(items: Vec<T>, wanted: &Columns) -> Vec<T> {
    items.into_iter().enumerate().filter(|(i, _)| wanted.contains(i)).map(|(_, x)| x).collect()
}

/// `exprs` over `plan`, in as few operators as will do.
fn project(plan: Plan, exprs: Vec<Expr>) -> Plan {
    if exprs == columns(0..plan.width()) {
        return plan;
    }
    match plan {
        Plan::Project { input, exprs: below } if let Some(merged) = merge(&exprs, &below) => {
            project(*input, merged)
        }
        Plan::Constant { ref rows, .. }
            if let [row] = rows.as_slice()
                && let Some(merged) = merge(&exprs, row) =>
        {
            Plan::Constant { width: merged.len(), rows: vec![merged] }
        }
        plan => plan.project(exprs),
    }
}

/// Two projections as one, unless something would be computed twice, or effects would come in another order.
fn merge(above: &[Expr], below: &[Expr]) -> Option<Vec<Expr>> {
    let is_in_turn = |expr: &Expr| expr.has_effect() || expr.reads_last_draw();
    let before = Vec::from_iter((0..below.len()).filter(|&column| is_in_turn(&below[column])));
    let after = above.iter().filter_map(|expr| match expr.as_column() {
        Some(column) => before.contains(&column).then_some(Some(column)),
        None => is_in_turn(expr).then_some(None),
    });
    if !after.take(before.len()).eq(before.iter().copied().map(Some)) {
        return None;
    }
    let mut uses = vec![0; below.len()];
    for expr in above {
        expr.visit(&mut |node| node.as_column().into_iter().for_each(|column| uses[column] += 1));
    }
    if below.iter().zip(uses).any(|(expr, uses)| uses > 1 && !is_trivial(expr)) {
        return None;
    }
    let merged = |expr: &Expr| match expr.as_column() {
        Some(column) => Some(below[column].clone()),
        None => compose(expr, below),
    };
    above.iter().map(merged).collect()
}
