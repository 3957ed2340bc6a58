//! A step with an effect is not run if no row would [come to read it](super::full_reads).
//!
//! Further steps ask beforehand whether the plans that lead to its readers have a row. Its *gate* is a filter at the top of
//! its plan, which tests their answers. If that is false, the executor runs nothing beneath it.

use weir_expr::{Expr, Resolver};
use weir_plan::{Plan, Top};
use weir_types::{Error, Result, Type};

use super::Step;
use super::full_reads::{Condition, reads_anywhere};
use crate::Statement;
use crate::bind::Binder;
use crate::bind::query::Rows;

impl Binder<'_> {
    /// Whether `plan` gives the same rows if it is run once more, before `step`.
    pub(super) fn can_be_tested_before(&self, plan: &Plan, step: usize) -> bool {
        !self.depend_on(self.steps_named(plan), step) && !self.budget.is_volatile(plan)
    }

    /// Whether any of the `waiting` steps is `step`, or must be run after it.
    fn depend_on(&self, mut waiting: Vec<usize>, step: usize) -> bool {
        let mut seen = vec![false; self.steps.len()];
        while let Some(next) = waiting.pop() {
            if !std::mem::replace(&mut seen[next], true) {
                waiting.extend(&self.steps[next].reads);
            }
        }
        seen[step]
    }

    /// Has `step` run only if all the conditions of one of these `ways` hold. Gives that test.
    pub(super) fn add_gate(&mut self, step: usize, ways: Vec<Vec<Condition>>) -> Result<Expr> {
        let mut tests: Vec<(Condition, Expr)> = Vec::new();
        let mut open = Vec::new();
        for way in ways {
            let mut all = Vec::new();
            for condition in way {
                let test = match (tests.iter().find(|it| it.0 == condition), &condition) {
                    (Some((_, test)), _) | (_, Condition::Gate(test)) => test.clone(),
                    (None, Condition::Rows(plan)) => self.has_a_row(plan.clone())?,
                };
                all.push(test.clone());
                tests.push((condition, test));
            }
            open.push(Expr::and(all));
        }
        let gate = Expr::or(open);
        let gated = |input| Plan::Filter { input: Box::new(input), predicate: gate.clone() };
        let named = self.steps_named(&gated(Plan::unit()));
        // The gate of a reader may itself ask about these rows. No step may come to wait for itself.
        if self.depend_on(named.clone(), step) {
            return Err(Error::effect_read_ahead());
        }
        self.steps[step].reads.splice(0..0, named);
        for plan in self.steps[step].statement.plans_mut() {
            *plan = gated(std::mem::replace(plan, Plan::unit()));
        }
        Ok(gate)
    }

    /// Adds a step that finds out whether `plan` has a row, and gives its answer.
    fn has_a_row(&mut self, plan: Plan) -> Result<Expr> {
        let reads = self.steps_named(&plan);
        let first =
            plan.select([]).top_k(Top { limit: Some(Expr::literal(1_i64)), ..Top::default() });
        let query = self.finish(Rows::new(first.project(vec![Expr::TRUE]), [("", Type::Bool)]))?;
        let statement = Statement::Query { query, shared: Vec::new(), locking: false };
        self.steps.push(Step::new(statement, reads));
        let column = self.params_of(self.steps.len() - 1).start;
        Ok(Resolver::field(Expr::Param(column), 0).is_true())
    }

    fn steps_named(&self, plan: &Plan) -> Vec<usize> {
        (0..self.steps.len()).filter(|&at| reads_anywhere(plan, &self.params_of(at))).collect()
    }
}
