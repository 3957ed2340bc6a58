//! Refuses what a view cannot keep up to date, and works out what is constant.
//!
//! In a plan that has been admitted, constant rows and limits are literals, and the clock is read
//! only by conjuncts of filters that [`as_window`] understands. So no later step can fail.

use weir_expr::{Comparison, Context, Expr};
use weir_plan::{JoinKind, Plan};
use weir_types::{Error, Result, SqlState, Value};

pub(super) fn admit(plan: &mut Plan) -> Result<()> {
    if let Plan::Join { kind: JoinKind::Inner, residual, .. } = plan
        && let Some(predicate) = residual.take_if(|residual| residual.uses_now())
    {
        *plan = plan.clone().filter(predicate);
    }
    super::clock::restate(plan);
    match &*plan {
        Plan::View { .. } => panic!("a plan to be compiled has its views inlined"),
        Plan::Filter { predicate, .. } => {
            let conjuncts = predicate.conjuncts().into_iter();
            conjuncts.filter(|test| as_window(test).is_none()).try_for_each(refuse_clock)?;
        }
        _ => plan.exprs().into_iter().try_for_each(refuse_clock)?,
    }
    plan.exprs().into_iter().try_for_each(refuse_unrepeatable)?;

    if matches!(plan, Plan::Constant { .. } | Plan::TopK { .. }) {
        for expr in plan.exprs_mut() {
            *expr = Expr::Literal(expr.eval(&[], &Context::default())?);
        }
    }
    if let Plan::TopK { top, .. } = plan {
        refuse_negative(
            &top.offset,
            "OFFSET",
            SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
        )?;
        refuse_negative(&top.limit, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)?;
    }
    plan.children_mut().into_iter().try_for_each(admit)
}

/// A test as a function of the row, a comparison, and a function of the time.
pub(super) fn as_window(test: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
    let Expr::Compare(comparison, a, b) = test else { return None };
    [(&**a, *comparison, &**b), (&**b, comparison.flipped(), &**a)].into_iter().find(
        |(value, _, bound)| !value.uses_now() && bound.uses_now() && bound.columns().is_empty(),
    )
}

fn refuse_clock(expr: &Expr) -> Result<()> {
    if expr.uses_now() {
        let hint = "A view may only compare a column with the time, as in created_at > now() - interval '2 days'.";
        return Err(Error::unsupported("this use of now() in a materialized view").with_hint(hint));
    }
    Ok(())
}

fn refuse_unrepeatable(expr: &Expr) -> Result<()> {
    if expr.is_volatile() {
        return Err(Error::unsupported("a volatile function in a materialized view"));
    }
    if expr.contains(&|expr| matches!(expr, Expr::Param(_))) {
        return Err(Error::unsupported("a parameter in a materialized view"));
    }
    Ok(())
}

fn refuse_negative(count: &Option<Expr>, clause: &str, code: SqlState) -> Result<()> {
    match count {
        Some(Expr::Literal(Value::Int(..0))) => {
            Err(Error::new(code, format!("{clause} must not be negative")))
        }
        _ => Ok(()),
    }
}
