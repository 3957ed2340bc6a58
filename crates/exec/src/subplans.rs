//! Runs a [subplan](Subplan) for the row that has [called](crate::calls) it, as a query of its own on the same snapshot.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use weir_expr::{Context, Expr, FIRST_SUBPLAN_ARGUMENT};
use weir_plan::{Plan, Subplan};
use weir_types::{Error, HashMap, Lease, Result, Row, Value};

use crate::calls::unanswered;
use crate::scope::Scope;

/// The subplans that one plan may call, with the parameters and the time of its statement.
pub(crate) struct Subplans {
    all: Arc<[Subplan]>,
    params: Row,
    now: i64,
    /// What the statement saw when it began.
    source: Scope,
    /// The value of each call that this plan has made of an uncorrelated one.
    kept: Mutex<HashMap<(usize, Row), (Value, Lease)>>,
}

impl Subplans {
    /// Those of `plan`, if it has any. They will read `source`.
    pub fn of(plan: &Plan, source: &Scope, context: &Context) -> Option<Arc<Subplans>> {
        let all = plan.operators().find_map(|operator| match operator {
            Plan::WithSubplans { subplans, .. } => Some(subplans[..].into()),
            _ => None,
        })?;
        let (params, now, source) = (context.params.into(), context.now, source.clone());
        Some(Arc::new(Subplans { all, params, now, source, kept: Mutex::default() }))
    }

    /// Has the next run of the plan call them again, as its first did.
    pub fn forget_values(&self) {
        self.kept.lock().clear();
    }

    pub fn operators(&self) -> impl Iterator<Item = &Plan> {
        self.all.iter().flat_map(|it| it.plan.operators())
    }
}

impl Scope {
    /// The same, with the means to call these `subplans`.
    pub fn calling(&self, subplans: Arc<Subplans>) -> Scope {
        Scope { subplans: Some(subplans), ..self.clone() }
    }

    /// It is boxed because one subplan may call another.
    pub fn run_subplan<'a>(
        &'a self,
        number: usize,
        arguments: &'a [Value],
    ) -> BoxFuture<'a, Result<Value>> {
        let run = async move {
            let subplans = self.subplans.as_ref().ok_or_else(unanswered)?;
            let (subplan, call) = (&subplans.all[number], (number, Row::from(arguments)));
            if let Some((value, _)) = subplans.kept.lock().get(&call) {
                return Ok(value.clone());
            }
            // What is kept within one run is computed again in the next.
            let Subplans { all, params, now, source, .. } = &**subplans;
            let own = Subplans {
                all: all.clone(),
                params: params.clone(),
                now: *now,
                source: source.clone(),
                kept: Mutex::default(),
            };
            let (scope, plan) =
                (source.calling(own.into()), with_arguments(&subplan.plan, arguments));
            let value = scope.value_of(&plan, subplan.is_any, &Context::new(params, *now)).await?;
            if !subplan.is_correlated {
                let memory = self.shared.budget.charge(call.1.heap_size() + value.heap_size())?;
                subplans.kept.lock().insert(call, (value.clone(), memory));
            }
            Ok(value)
        };
        run.boxed()
    }

    async fn value_of(&self, plan: &Plan, is_any: bool, context: &Context<'_>) -> Result<Value> {
        // No run need be long enough to pause by itself, however many there are.
        self.shared.snapshot.pause().await?;
        let planned = self.plan(plan, &[], context).await?;
        let (mut evaluation, mut found) = (planned.evaluate().row_by_row(), None);
        while !evaluation.has_ended() {
            let mut next = None;
            evaluation.advance(|row, _| next.replace(row.unpack()[0].clone()).is_some()).await?;
            match next {
                Some(Value::Bool(true)) if is_any => return Ok(true.into()),
                Some(Value::Bool(false)) if is_any => {}
                Some(_) if found.is_some() && !is_any => return Err(Error::several_rows()),
                next => found = found.or(next),
            }
        }
        Ok(found.unwrap_or(if is_any { false.into() } else { Value::Null }))
    }
}

fn with_arguments(plan: &Plan, arguments: &[Value]) -> Plan {
    let mut plan = plan.clone();
    plan.visit_exprs_mut(&mut |node| {
        if let Expr::Param(number @ FIRST_SUBPLAN_ARGUMENT..) = *node {
            *node = Expr::Literal(arguments[number - FIRST_SUBPLAN_ARGUMENT].clone());
        }
    });
    plan
}
