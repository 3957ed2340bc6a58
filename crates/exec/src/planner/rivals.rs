//! Finds the plans that a block's best should [race](crate::step::Race) against.
//!
//! Every key is guessed to lead to a short list, but a tenant's or a status's does not. So the block is planned again as if
//! the first list that the best plan reads were most of its table. A plan that is keyed all the same is a *rival*.

use weir_expr::{Aggregate, Expr};
use weir_plan::{Catalog, JoinKind, Plan, is_system_table};
use weir_types::{Result, TableId, Value};

use super::block::Block;
use super::estimate::{Planned, Want};
use super::facts::has_one_spelling;
use super::{Planner, sorted};
use crate::limits::MAX_RACED_PLANS;
use crate::step::{Access, Limit, Step};

impl Planner<'_> {
    /// The best plan for `block`, in a race with its rivals if it has any.
    pub(super) fn with_rivals(&mut self, block: Block, want: &Want) -> Result<Planned> {
        if !(ways_in(&block) > 1 && self.may_race(&block)) {
            return self.best_variant(block, want);
        }
        let best = self.best_variant(block.clone(), want)?;
        // The rest of the statement is planned as well as it would be without rivals.
        let (tries_left, aggregates_left) = (self.tries_left, self.aggregates_left);
        let rivals = self.rivals(&block, want, &best);
        (self.tries_left, self.aggregates_left) = (tries_left, aggregates_left);
        self.distrusted.clear();
        let rivals = rivals?;
        Ok(best.wrap(|step| Step::race([*step].into_iter().chain(rivals).collect())))
    }

    /// Whether several plans for `block` may be run by turns.
    pub(super) fn may_race(&self, block: &Block) -> bool {
        let is_open =
            self.advisor.is_none() && self.samples.is_none() && self.distrusted.is_empty();
        is_open && self.is_run_once() && is_repeatable(block, &self.catalog)
    }

    fn rivals(&mut self, block: &Block, want: &Want, best: &Planned) -> Result<Vec<Step>> {
        let (mut rivals, usual) = (Vec::new(), best.step.accesses());
        // One request for another key of a materialization could cost a whole table.
        let is_safe = |access: &&Access| {
            let is_same =
                |it: &&Access| (it.index, it.key.len()) == (access.index, access.key.len());
            usual.iter().any(is_same) || !access.is_virtual && !access.key.is_empty()
        };
        while best.is_keyed()
            && self.tries_left > 0
            && rivals.len() + 1 < MAX_RACED_PLANS
            && self.distrust_first_list(block, rivals.last().unwrap_or(&best.step))
        {
            let rival = self.best_variant(block.clone(), want)?;
            let first = self.first_list(&rival.step);
            let is_new = first.is_empty() || first.iter().any(|it| !self.distrusted.contains(it));
            if !(is_new && rival.is_keyed() && rival.step.accesses().iter().all(is_safe)) {
                break;
            }
            let order = want.order.iter().copied().take(best.ordered).collect();
            rivals.push(sorted(rival, Limit { order, ..Limit::default() }).step);
        }
        Ok(rivals)
    }

    /// The columns by which `step` looks up the first list that it reads, if that is of a table.
    fn first_list(&self, step: &Step) -> Vec<(TableId, usize)> {
        let is_list = |step: &&Step| match step {
            Step::Scan(scan) => !scan.is_single,
            _ => matches!(step, Step::Pushdown(_) | Step::Race(_)),
        };
        let Some(first) = step.all().find(is_list) else { return Vec::new() };
        let Some(access) = first.access() else {
            return first.plans().iter().flat_map(|plan| self.first_list(plan)).collect();
        };
        let index = self.catalog.index(access.index).filter(|_| !access.is_virtual);
        let key = index.into_iter().flat_map(|index| &index.columns[..access.key.len()]);
        key.map(|&column| (access.table, column)).collect()
    }

    /// Distrusts those columns, and all that `block` equates with them. Says whether any was trusted.
    fn distrust_first_list(&mut self, block: &Block, step: &Step) -> bool {
        let (mut columns, count) = (self.first_list(step), self.distrusted.len());
        let of_table = |&column: &usize| {
            let source = &block.sources[block.source_of(column)];
            let Plan::Table { id, .. } = *source.plan else { return None };
            Some((id, column - source.columns.start))
        };
        for class in &block.classes {
            let equal = class.columns.iter().filter_map(of_table);
            if equal.clone().any(|it| columns.contains(&it)) {
                columns.extend(equal);
            }
        }
        columns.retain(|it| !self.distrusted.contains(it));
        self.distrusted.extend(columns);
        self.distrusted.len() > count
    }
}

/// About how many of the tests of `block` could lead to its rows.
fn ways_in(block: &Block) -> usize {
    let is_key = |value: &&Expr| !matches!(value, Expr::Literal(Value::Null | Value::Bool(_)));
    let values = block.classes.iter().flat_map(|class| &class.value).filter(is_key);
    let lists = block.tests.iter().filter(|test| matches!(test.expr, Expr::Or(_) | Expr::Any(..)));
    let subqueries = block.sources.iter().filter(|source| source.kind == JoinKind::Semi);
    values.count() + lists.count() + subqueries.count()
}

/// Whether every plan for `block` gives identical rows. An array's order may depend on the plan, and so may the spelling
/// of a `max`, or of a group's key: one plan reads all of a group's rows, and another lets any stand for them.
fn is_repeatable(block: &Block, catalog: &Catalog) -> bool {
    let is_settled = |operator: &Plan| match operator {
        Plan::Aggregate { input, group, aggregates } => {
            aggregates.iter().all(Aggregate::is_linear)
                && group.iter().all(|&column| has_one_spelling(input, column, catalog))
        }
        Plan::Table { id, .. } => !is_system_table(*id),
        _ => !matches!(operator, Plan::Window { .. } | Plan::Recursive { .. }),
    };
    let operators = || block.sources.iter().flat_map(|source| source.plan.operators());
    let own = block.outputs.iter().chain(block.tests.iter().map(|test| &test.expr));
    operators().all(is_settled)
        && !operators().flat_map(Plan::exprs).chain(own).any(Expr::is_volatile)
}
