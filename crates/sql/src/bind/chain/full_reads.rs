//! A [shared](crate::bind::share) query is run to its end before anything reads it, where PostgreSQL runs it only as far
//! as it is read. So if it draws from a sequence or takes a lock, some reader must be sure to read it all.

use std::ops::Range;

use weir_expr::Expr;
use weir_plan::{JoinKind, Plan, Sorting};
use weir_types::{Error, Result, SequenceId};

use super::MAX_PARAMS;
use crate::Statement;
use crate::ast::refuse;
use crate::bind::Binder;
use crate::optimize::has_at_most_one_row;

impl Binder<'_> {
    /// Each shared query that has an effect: its place among the steps, its plan, and the parameters for its columns.
    fn shared_effects(&self) -> impl Iterator<Item = (usize, &Plan, Range<usize>)> {
        let mut end = MAX_PARAMS;
        self.steps.iter().enumerate().filter_map(move |(at, step)| {
            end += step.width();
            let Statement::Query { query, .. } = &step.statement else { return None };
            self.has_effect(&query.plan).then(|| (at, &query.plan, end - step.width()..end))
        })
    }

    /// Whether `plan` reads such a query.
    pub(in crate::bind) fn reads_shared_effect(&self, plan: &Plan) -> bool {
        self.shared_effects().any(|(.., params)| plan.operators().any(|it| reads(it, &params)))
    }

    /// Refuses the statement that ends with `main`, unless each such query has the effects that it would in PostgreSQL.
    pub(super) fn check_shared_effects(&self, main: &Statement) -> Result<()> {
        for (at, plan, params) in self.shared_effects() {
            let later = self.steps[at + 1..].iter().map(|it| (&it.statement, &it.reads));
            let readers = later.chain([(main, &self.steps_read)]).filter(|it| it.1.contains(&at));
            let is_one_row = has_at_most_one_row(plan, self.catalog);
            let drawn = sequences_of(&mut self.steps[at].statement.clone());
            let (mut is_run, mut is_read_in_full) = (false, false);
            for mut reader in readers.map(|(statement, _)| statement.clone()) {
                refuse(
                    !is_one_row && sequences_of(&mut reader).iter().any(|it| drawn.contains(it)),
                    "nextval beside the rows of a WITH query that is read twice and draws from that sequence",
                )?;
                is_run = true;
                is_read_in_full |=
                    reader.plans_mut().iter().any(|it| reads_all(it, &params, is_one_row, false));
            }
            if is_run && !is_read_in_full {
                return Err(Error::effect_read_ahead());
            }
        }
        Ok(())
    }
}

fn sequences_of(statement: &mut Statement) -> Vec<SequenceId> {
    let mut sequences = Vec::new();
    statement.visit_exprs_mut(&mut |node| {
        if let Expr::NextValue(id) = node {
            sequences.push(*id);
        }
    });
    sequences
}

pub(super) fn reads(operator: &Plan, params: &Range<usize>) -> bool {
    let is_own = |expr: &Expr| matches!(expr, Expr::Param(number) if params.contains(number));
    operator.exprs().iter().any(|expr| expr.contains(&is_own))
}

fn has_a_row(plan: &Plan) -> bool {
    match plan {
        Plan::Constant { rows, .. } => !rows.is_empty(),
        Plan::Aggregate { group, aggregates, .. } => group.is_empty() && !aggregates.is_empty(),
        Plan::Project { input, .. } | Plan::Join { kind: JoinKind::Left, left: input, .. } => {
            has_a_row(input)
        }
        _ => false,
    }
}

/// Whether `plan` reads all the rows in `params`. It `is_stoppable` if only its first row is sure to be asked for.
fn reads_all(plan: &Plan, params: &Range<usize>, is_one_row: bool, is_stoppable: bool) -> bool {
    let of = |input: &Plan, is_stoppable| reads_all(input, params, is_one_row, is_stoppable);
    match plan {
        Plan::FlatMap { .. } if reads(plan, params) => is_one_row || !is_stoppable,
        Plan::Filter { input, .. }
        | Plan::Project { input, .. }
        | Plan::FlatMap { input, .. }
        | Plan::Window { input, .. }
        | Plan::Recursive { seed: input, .. }
        | Plan::WithSubplans { input, .. } => of(input, is_stoppable),
        Plan::Aggregate { input, group, aggregates } => {
            of(input, aggregates.is_empty() && (is_stoppable || group.is_empty()))
        }
        Plan::TopK { top, .. } if top.limit == Some(Expr::literal(0_i64)) => false,
        Plan::TopK { input, top } => {
            let sorts = top.sorting == Sorting::Written || !top.partition.is_empty();
            of(input, !sorts && (is_stoppable || top.limit.is_some()))
        }
        Plan::Union(inputs) if is_stoppable => of(&inputs[0], true),
        Plan::Union(inputs) => inputs.iter().any(|input| of(input, false)),
        Plan::Join { kind, left, right, on, .. } => {
            let needs_one = matches!(kind, JoinKind::Semi | JoinKind::Anti) && on.is_empty();
            // A subquery for a value is not run unless some row comes to it.
            let is_reached = *kind != JoinKind::Left || has_a_row(left);
            of(left, is_stoppable) || is_reached && of(right, is_stoppable || needs_one)
        }
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::Constant { .. }
        | Plan::WorkingTable { .. } => false,
    }
}
