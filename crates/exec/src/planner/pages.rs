//! Other forms of a plan, which cost more for each row but need not compute all rows to give the first.
//!
//! One is used if only a page is wanted, and indexes then give that in order.

use itertools::Itertools;
use weir_expr::Expr;
use weir_plan::{JoinKey, JoinKind, Plan};
use weir_types::Result;

use super::Planner;
use super::estimate::{KEY_ROWS, Planned, Want};
use super::facts::is_unique;
use super::materialize::columns;
use crate::caveat::sorts_for_limit;
use crate::limits::{MAX_JOINED_BRANCHES, MAX_OPERATORS_TRIED, MAX_REPEATED_OPERATORS};

/// Gives another form of an operator.
type Rule<'a> = fn(&mut Planner<'a>, &Plan) -> Option<Plan>;

impl<'a> Planner<'a> {
    /// Plans a whole statement, in the form that suits the number of rows that it wants.
    pub(super) fn in_best_form(&mut self, mut plan: Plan, want: &Want) -> Result<Planned> {
        let mut best = self.plan(&plan, Vec::new(), want)?;
        if !self.reads_views || self.has_volatile {
            return Ok(best);
        }
        let is_cut = |plan: &Plan| matches!(plan, Plan::TopK { top, .. } if top.limit.is_some() && top.partition.is_empty());
        let has_limit = plan.operators().any(is_cut);
        let sorts = |planned: &Planned| planned.step.all().any(sorts_for_limit);
        let rules: [(Rule<'a>, bool); 2] =
            [(Self::with_neighbours_looked_up, true), (Self::with_branches_joined, sorts(&best))];
        for (rule, _) in rules.into_iter().filter(|(_, may_help)| *may_help) {
            if !self.rewrite(&mut plan, rule) {
                continue;
            }
            self.tries_left = MAX_OPERATORS_TRIED;
            let other = self.plan(&plan, Vec::new(), want)?;
            // An aggregate has a single row too, but wants all of its input.
            let is_lookup = other.is_single && other.cost < KEY_ROWS;
            if (has_limit || is_lookup) && !sorts(&other) {
                best = other;
            }
        }
        if self.rewrite(&mut plan, Self::as_last_rows) {
            self.tries_left = MAX_OPERATORS_TRIED;
            let other = self.plan(&plan, Vec::new(), want)?;
            best = if other.is_keyed() && other.cost < best.cost { other } else { best };
        }
        Ok(best)
    }

    /// Applies `rule` wherever it can be, from the leaves up. Says whether it could be anywhere.
    fn rewrite(&mut self, plan: &mut Plan, rule: Rule<'a>) -> bool {
        let mut has_changed = false;
        for input in plan.children_mut() {
            has_changed |= self.rewrite(input, rule);
        }
        let Some(other) = rule(self, plan) else { return has_changed };
        *plan = other;
        true
    }

    /// An aggregate of a union whose branches are grouped already. In this form, each group comes from the
    /// first branch that has it, joined to the later ones. Those joins are materialized, and their indexes merged.
    fn with_branches_joined(&mut self, plan: &Plan) -> Option<Plan> {
        let Plan::Project { input: aggregate, exprs: outputs } = plan else { return None };
        let Plan::Aggregate { input, group, aggregates } = &**aggregate else { return None };
        let Plan::Union(branches) = &**input else { return None };
        let is_grouped = |branch| is_unique(branch, group, &self.catalog);
        let is_fit = self.uses_materialized
            && !group.is_empty()
            && branches.len() <= MAX_JOINED_BRANCHES
            && input.operators().count() <= MAX_REPEATED_OPERATORS;
        (is_fit && branches.iter().all(is_grouped)).then_some(())?;
        let on =
            group.iter().map(|&c| JoinKey { left: c, right: c, null_safe: true }).collect_vec();
        let from = |nth: usize| {
            let mut joined = branches[nth].clone();
            for (other, branch) in branches.iter().enumerate().filter(|&(other, _)| other != nth) {
                let kind = if other < nth { JoinKind::Anti } else { JoinKind::Left };
                joined = joined.join(kind, branch.clone(), on.clone(), None);
            }
            let mut values = columns(group.iter().copied());
            for aggregate in aggregates {
                // It passes over NULLs, and so over the branches that lack the group.
                let [Expr::Column(column)] = aggregate.args[..] else { return None };
                let parts = columns((column..joined.width()).step_by(input.width()));
                values.push(aggregate.of_values(parts)?);
            }
            let rows =
                joined.project(outputs.iter().map(|expr| expr.substitute(&values)).collect());
            // Earlier branches may have nearly all of this one's groups, so only those that are left are kept.
            self.materialized_whole(&rows)
        };
        (0..branches.len()).map(from).collect::<Option<_>>().map(Plan::Union)
    }
}
