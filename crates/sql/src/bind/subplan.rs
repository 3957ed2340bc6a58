//! Subqueries that are run only when a row reaches them, as PostgreSQL runs all.
//!
//! A join would run one for every outer row, even if a limit, a condition or a cursor never came to that row. That
//! shows if it has an *effect*: it draws from a sequence, or takes a lock. Such a subquery becomes a *subplan* instead. Its
//! call is a volatile expression like `nextval` itself, so the same rules say when it is evaluated.
//!
//! The catalog holds no subplan. A plain view that has an effect is bound again for each statement that reads it.

use weir_expr::{Aggregate, AggregateFunction, Expr, FIRST_SUBPLAN_ARGUMENT, Resolver, SortKey};
use weir_plan::{JoinKind, ObjectId, Plan, Subplan, TableFunction, TableFunctionKind, Top};
use weir_types::Result;

use super::Binder;
use super::deferred::Kind;
use super::subquery::{Question, Subquery};
use super::volatile::is_plain_join;
use crate::Statement;
use crate::algebra::{columns, distinct, extend, filter};
use crate::symbol::{Level, Symbol, innermost_level};

impl Binder<'_> {
    /// Whether running `plan` draws from a sequence or takes a lock.
    pub(super) fn has_effect(&self, plan: &Plan) -> bool {
        self.has_expr(plan, Expr::has_effect)
    }

    fn has_expr(&self, plan: &Plan, test: fn(&Expr) -> bool) -> bool {
        let is_in = |plan: &Plan| plan.operators().flat_map(Plan::exprs).any(test);
        let is_in_view = |operator: &Plan| matches!(operator, Plan::View { id, .. } if self.plain_views.get(id).is_some_and(|it| is_in(&it.0.plan)));
        is_in(plan) || plan.operators().any(is_in_view)
    }

    /// `plan`, with its effects out of the reach of outer conditions, as for a query that PostgreSQL plans by itself.
    pub(super) fn with_effects_fenced(&self, plan: Plan) -> Plan {
        let needs_fence = self.has_effect(&plan) && innermost_level(&plan).is_none();
        if needs_fence && self.subplans.is_some() { plan.top_k(Top::fence()) } else { plan }
    }

    /// Whether any subquery of `expr` has an effect.
    pub(super) fn has_subquery_with_effect(&self, expr: &Expr) -> bool {
        let has_effect = |part: usize| matches!(&self.deferred[part].kind, Kind::Subquery(it) if self.has_effect(&it.plan));
        self.deferred_in(expr, |_| true).into_iter().any(has_effect)
    }

    /// Whether `subquery` must be a subplan. It `is_guarded` if only some rows may reach it.
    pub(super) fn needs_subplan(&self, subquery: &Subquery, is_guarded: bool) -> bool {
        // A join would come before the draws of its row.
        let sees_draws = || {
            self.uses
                .iter()
                .chain(&self.uses_of_bodies)
                .any(|it| matches!(it, ObjectId::Sequence(_)))
                && self.has_expr(&subquery.plan, Expr::reads_last_draw)
        };
        self.subplans.is_some()
            && (self.has_effect(&subquery.plan) && (is_guarded || subquery.is_run_for_each_row())
                || is_guarded && self.reads_shared_effect(&subquery.plan)
                || sees_draws())
    }

    /// The answer of `subquery`, which takes `args` from the row, as a call of a subplan.
    pub(super) fn subplan_value(
        &mut self,
        subquery: Subquery,
        mut args: Vec<Expr>,
    ) -> Result<Expr> {
        let Subquery { mut plan, level, question, .. } = subquery;
        let width = plan.width();
        match question {
            Question::Value => self.call_subplan(plan, level, args),
            Question::Row => {
                let rows = plan.project(vec![Expr::Array(columns(0..width))]);
                let row = self.call_subplan(rows, level, args)?;
                Ok(Expr::Array(self.fields_of_call(&row, width)?))
            }
            Question::Exists { .. } => Ok(self
                .call_subplan(distinct(plan).project(vec![Expr::TRUE]), level, args)?
                .is_true()),
            Question::Any(test) => {
                if !level.is_in_plan(&plan) {
                    // Its rows are computed once, and only the test is tried for each outer row.
                    let all = |column| Aggregate {
                        // The arrays must line up.
                        order: (0..width).map(SortKey::ascending).collect(),
                        ..Aggregate::new(AggregateFunction::ArrayAgg, vec![column])
                    };
                    let arrays = plan
                        .aggregate(Vec::new(), columns(0..width).into_iter().map(all).collect());
                    let arrays = arrays.project(vec![Expr::Array(columns(0..width))]);
                    let fields = self.fields_of_call(&level.value(args.len()), width)?;
                    args.push(self.call_subplan(arrays, level, Vec::new())?);
                    let function = TableFunction {
                        kind: TableFunctionKind::Columns,
                        args: fields,
                        ordinality: false,
                    };
                    plan = Plan::FlatMap { input: Box::new(Plan::unit()), function };
                }
                // The limit tells the planner that not all rows need be read.
                let some = Top { limit: Some(Expr::literal(i64::MAX)), ..Top::default() };
                let call = self.call_subplan(plan.project(vec![test]).top_k(some), level, args)?;
                self.subplans
                    .iter_mut()
                    .flatten()
                    .next_back()
                    .expect("it has just been added")
                    .is_any = true;
                Ok(call)
            }
        }
    }

    fn fields_of_call(&self, row: &Expr, width: usize) -> Result<Vec<Expr>> {
        let field = |at| self.budget.charge_made(row).map(|()| Resolver::field(row.clone(), at));
        (0..width).map(field).collect()
    }

    /// A call of `plan`, to which `args` are the values of `level`. What it takes from queries further out is passed too.
    fn call_subplan(&mut self, mut plan: Plan, level: Level, mut args: Vec<Expr>) -> Result<Expr> {
        let is_correlated = level.is_in_plan(&plan);
        plan.visit_exprs_mut(&mut |node| {
            if matches!(Symbol::of(node), Some(Symbol::Outer { .. })) {
                let known = level.index_of(node).or_else(|| args.iter().position(|it| it == node));
                let place = known.unwrap_or(args.len());
                let outer = std::mem::replace(node, Expr::Param(FIRST_SUBPLAN_ARGUMENT + place));
                args.extend(known.is_none().then_some(outer));
            }
        });
        let plan = self.optimize(plan)?;
        let subplans = self.subplans.as_mut().expect("only a statement asks for one");
        subplans.push(Subplan { plan, is_correlated, is_any: false });
        Ok(Expr::subplan(subplans.len() - 1, args))
    }

    /// What a lateral join of this `kind` gives, if `right` has an effect, at most one row, and is run for each of `left`'s.
    pub(super) fn join_by_subplan(
        &mut self,
        kind: JoinKind,
        level: Level,
        left: Plan,
        right: Plan,
    ) -> Result<Plan> {
        let (own, width) = (columns(0..left.width()), right.width());
        let rows = right.project(vec![Expr::Array(columns(0..width))]);
        let (left, place) = extend(left, [self.call_subplan(rows, level, own.clone())?]);
        let row = Expr::Column(place[0]);
        let fields = self.fields_of_call(&row, width)?;
        Ok(filter(left, (kind == JoinKind::Inner).then(|| !row.is_null()))
            .project([own, fields].concat()))
    }

    /// Gives `statement` the subplans that it calls.
    pub(super) fn attach_subplans(&self, statement: &mut Statement) {
        let mut called = Vec::new();
        if self.subplans.as_ref().is_some_and(|all| !all.is_empty()) {
            statement.visit_exprs_mut(&mut |node| called.extend(node.as_subplan()));
        }
        statement.plans_mut().into_iter().for_each(|plan| self.attach(plan, called.clone()));
    }

    /// Gives `plan` the subplans that are `called`, and those that they call.
    pub(super) fn attach(&self, plan: &mut Plan, mut called: Vec<usize>) {
        let Some(all) = self.subplans.as_ref().filter(|_| !called.is_empty()) else { return };
        let idle = Subplan { plan: Plan::unit(), is_correlated: false, is_any: false };
        let mut subplans = vec![idle.clone(); all.len()];
        while let Some(number) = called.pop() {
            if subplans[number] == idle {
                subplans[number] = all[number].clone();
                subplans[number].plan.visit_exprs_mut(&mut |node| called.extend(node.as_subplan()));
            }
        }
        *plan =
            Plan::WithSubplans { input: Box::new(std::mem::replace(plan, Plan::unit())), subplans };
        // A view that is named twice has two copies of each call, which must not share a value.
        let (mut unvisited, mut number) = (vec![plan], 0_i64);
        while let Some(operator) = unvisited.pop() {
            number += 1;
            let mut mark = |node: &mut Expr| {
                if node.as_subplan().is_some_and(|it| !all[it].is_correlated) {
                    node.mark_subplan(&[Expr::literal(number)]);
                }
            };
            operator.exprs_mut().into_iter().for_each(|expr| expr.visit_mut(&mut mark));
            unvisited.extend(operator.children_mut());
        }
    }
}

impl Subquery {
    /// Whether PostgreSQL would run it anew for each outer row, and not once or as a join.
    pub fn is_run_for_each_row(&self) -> bool {
        let may_be_join = self.question == Question::Exists { may_be_join: true };
        self.level.is_in_plan(&self.plan) && !(may_be_join && is_plain_join(&self.plan, self.level))
    }
}
