//! Runs a [subplan](Subplan) for the row that has [called](crate::calls) it, as a query of its own on the same snapshot.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use weir_expr::{Context, Expr, FIRST_SUBPLAN_ARGUMENT};
use weir_plan::{Plan, Subplan};
use weir_types::{Error, HashMap, Lease, Result, Value};

use crate::calls::unanswered;
use crate::scope::Scope;

/// The subplans of one statement, with its parameters and its time.
pub(crate) struct Subplans {
    all: Vec<Subplan>,
    params: Vec<Value>,
    now: i64,
    /// What the statement saw when it began.
    source: Scope,
    /// The arguments and the value of each uncorrelated one that has been run.
    kept: Mutex<HashMap<usize, Kept>>,
}

struct Kept {
    arguments: Vec<Value>,
    value: Value,
    _memory: Lease,
}

impl Subplans {
    /// Those of `plan`, if it has any. They will read `source`.
    pub fn of(plan: &Plan, source: &Scope, context: &Context) -> Option<Arc<Subplans>> {
        let all = plan.operators().find_map(|operator| match operator {
            Plan::WithSubplans { subplans, .. } => Some(subplans.clone()),
            _ => None,
        })?;
        let (params, now, source) = (context.params.to_vec(), context.now, source.clone());
        Some(Arc::new(Subplans { all, params, now, source, kept: Mutex::default() }))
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
            let Subplan { plan, is_correlated } = &subplans.all[number];
            if let Some(kept) =
                subplans.kept.lock().get(&number).filter(|it| it.arguments == arguments)
            {
                return Ok(kept.value.clone());
            }
            let scope = subplans.source.calling(subplans.clone());
            let context = Context::new(&subplans.params, subplans.now);
            let value = scope.only_value(&with_arguments(plan, arguments), &context).await?;
            if !is_correlated {
                let bytes = arguments.iter().chain([&value]).map(Value::heap_size).sum();
                let (arguments, _memory) = (arguments.to_vec(), self.shared.budget.charge(bytes)?);
                subplans
                    .kept
                    .lock()
                    .insert(number, Kept { arguments, value: value.clone(), _memory });
            }
            Ok(value)
        };
        run.boxed()
    }

    async fn only_value(&self, plan: &Plan, context: &Context<'_>) -> Result<Value> {
        // No run need be long enough to pause by itself, however many there are.
        self.shared.snapshot.pause().await?;
        let planned = self.plan(plan, &[], context).await?;
        let (mut evaluation, mut rows) = (planned.evaluate(), Vec::new());
        while let Some(batch) = evaluation.next_batch().await? {
            rows.extend(batch);
            if rows.len() > 1 {
                return Err(Error::several_rows());
            }
        }
        Ok(rows.first().map_or(Value::Null, |row| row[0].clone()))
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
