//! Rewrites that make a plan cheaper without changing its rows.
//!
//! There are no statistics and no costs: each rule is one that always helps. Choosing indexes, and
//! the direction in which to run a join, is left to whoever knows which keys are given.
//!
//! A plan is optimized first with its views as leaves, and again once they are inlined. The second
//! time only predicates that cannot fail move past a filter or a join. So no expression of a reader
//! is evaluated on a row that a view hides, and no error can tell of one. PostgreSQL calls such a
//! view a security barrier, and such a predicate leakproof.

mod facts;
mod join;
mod prune;
mod pushdown;
mod sources;

use weir_plan::{Catalog, Plan};
use weir_types::{Error, Result, SqlState, ViewId};

pub(crate) use self::facts::{has_at_most_one_row, is_never_null, with_join_keys};
pub(crate) use self::join::key_condition;
use self::prune::Ties;
use self::pushdown::Movable;
pub(crate) use self::sources::columns_read;
use crate::algebra::truncate;
use crate::limits::{self, Budget};

/// A plan fresh from the binder, optimized.
pub(crate) fn optimize(plan: Plan) -> Result<Plan> {
    limits::check(&plan)?;
    run(plan, Movable::All, Ties::Open)
}

/// `plan` with each materialized view replaced by its definition, optimized as a whole.
pub fn inline_views(plan: &Plan, catalog: &Catalog) -> Result<Plan> {
    let gone = || Error::new(SqlState::UNDEFINED_TABLE, "a view of the query was dropped");
    inline(plan.clone(), &|id| Ok(Some(&catalog.view(id).ok_or_else(gone)?.query.plan)))
}

/// A form of an optimized `plan` that is the same however many columns its tables had beside those that it reads.
/// It is only for comparing plans.
pub(crate) fn without_unused_columns(mut plan: Plan, catalog: &Catalog) -> Plan {
    fn widen(plan: &mut Plan, catalog: &Catalog) {
        match *plan {
            // With one column more than it has, every read of a table needs a projection.
            Plan::Table { id, width } if let Some(table) = catalog.table(id) => {
                *plan = Plan::Table { id, width: table.columns.len() + 1 }.select(0..width);
            }
            _ => plan.children_mut().into_iter().for_each(|input| widen(input, catalog)),
        }
    }
    widen(&mut plan, catalog);
    prune::prune(plan, Ties::Settled)
}

/// Gives the plan to put in a view's place, or `None` if the view is to stay.
type Definitions<'a, 'p> = dyn Fn(ViewId) -> Result<Option<&'p Plan>> + 'a;

/// An optimized `plan`, with views replaced by their `definitions`, and optimized as a whole.
pub(crate) fn inline(mut plan: Plan, definitions: &Definitions) -> Result<Plan> {
    let (mut budget, mut is_changed) = (Budget::default(), false);
    // A layer at a time, so that the depth is checked before anything recurses further.
    while expand_layer(&mut plan, definitions, &mut budget)? {
        limits::check(&plan)?;
        is_changed = true;
    }
    if is_changed { run(plan, Movable::Leakproof, Ties::Settled) } else { Ok(plan) }
}

/// Returns whether it replaced any view.
fn expand_layer(plan: &mut Plan, definitions: &Definitions, budget: &mut Budget) -> Result<bool> {
    if let Plan::View { id, width } = *plan
        && let Some(definition) = definitions(id)?
    {
        *plan = truncate(budget.copy(definition)?, width);
        return Ok(true);
    }
    let mut inputs = plan.children_mut().into_iter();
    inputs.try_fold(false, |any, input| Ok(any | expand_layer(input, definitions, budget)?))
}

fn run(mut plan: Plan, movable: Movable, ties: Ties) -> Result<Plan> {
    fold(&mut plan);
    let plan = pushdown::push(plan, Vec::new(), movable);
    let mut plan = prune::prune(plan, ties);
    fold(&mut plan);
    limits::check(&plan)?;
    Ok(plan)
}

fn fold(plan: &mut Plan) {
    plan.exprs_mut().into_iter().for_each(|expr| expr.fold());
    plan.children_mut().into_iter().for_each(fold);
}
