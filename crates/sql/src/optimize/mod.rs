//! Rewrites that make a plan cheaper without changing its rows.
//!
//! There are no statistics and no costs: each rule is one that always helps. Choosing indexes, and
//! the direction in which to run a join, is left to whoever knows which keys are given.

mod facts;
mod join;
mod prune;
mod pushdown;

use weir_expr::SortKey;
use weir_plan::{Catalog, Numbering, Plan};
use weir_types::{Error, HashSet, Result, SqlState};

pub(crate) use self::facts::{has_at_most_one_row, is_never_null};
pub(crate) use self::join::key_condition;
use self::prune::Ties;
use crate::algebra::truncate;
use crate::limits::{self, Budget};

/// A plan fresh from the binder, optimized.
pub(crate) fn optimize(mut plan: Plan, budget: &Budget) -> Result<Plan> {
    limits::check(&plan)?;
    if budget.repeats_top_k() {
        spell_out_ties(&mut plan);
    }
    run(plan, Ties::Open)
}

/// Sorts each top-k by all of its columns, so that copies keep the same rows however they are pruned.
fn spell_out_ties(plan: &mut Plan) {
    if let Plan::TopK { input, top } = plan
        && !top.with_ties
        && matches!(top.numbering, None | Some(Numbering::RowNumber))
    {
        let decided: HashSet<usize> =
            top.order.iter().map(|key| key.column).chain(top.partition.clone()).collect();
        let rest = (0..input.width()).filter(|column| !decided.contains(column));
        top.order.extend(rest.map(SortKey::ascending));
    }
    plan.children_mut().into_iter().for_each(spell_out_ties);
}

/// `plan` with each materialized view replaced by its definition, optimized as a whole.
pub fn inline_views(plan: &Plan, catalog: &Catalog) -> Result<Plan> {
    let mut plan = plan.clone();
    if !has_views(&plan) {
        return Ok(plan);
    }
    let mut budget = Budget::default();
    // A layer at a time, so that the depth is checked before anything recurses further.
    while has_views(&plan) {
        expand_layer(&mut plan, catalog, &mut budget)?;
        limits::check(&plan)?;
    }
    run(plan, Ties::Settled)
}

fn has_views(plan: &Plan) -> bool {
    plan.operators().any(|operator| matches!(operator, Plan::View { .. }))
}

fn expand_layer(plan: &mut Plan, catalog: &Catalog, budget: &mut Budget) -> Result<()> {
    if let Plan::View { id, width } = *plan {
        let gone = || Error::new(SqlState::UNDEFINED_TABLE, "a view of the query was dropped");
        *plan = truncate(budget.copy(&catalog.view(id).ok_or_else(gone)?.query.plan)?, width);
        return Ok(());
    }
    plan.children_mut().into_iter().try_for_each(|input| expand_layer(input, catalog, budget))
}

fn run(mut plan: Plan, ties: Ties) -> Result<Plan> {
    fold(&mut plan);
    let plan = pushdown::push(plan, Vec::new());
    let mut plan = prune::prune(plan, ties);
    fold(&mut plan);
    limits::check(&plan)?;
    Ok(plan)
}

fn fold(plan: &mut Plan) {
    plan.exprs_mut().into_iter().for_each(|expr| expr.fold());
    plan.children_mut().into_iter().for_each(fold);
}
