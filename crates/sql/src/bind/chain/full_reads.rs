//! A [shared](crate::bind::share) query, or one that locks rows, is run to its end before anything reads it. PostgreSQL runs
//! it only as far as it is read. So if it draws from a sequence or takes an advisory lock, some reader must be sure to read
//! it all. If it is read only for the rows of some other plan, it gets a [gate](super::gates).

use std::ops::Range;

use weir_expr::{Context, Expr};
use weir_plan::{Catalog, JoinKind, LockingQuery, Plan, Sorting, TableFunctionKind};
use weir_types::{Error, Result, SequenceId};

use super::{MAX_PARAMS, Narrowing};
use crate::Statement;
use crate::ast::refuse;
use crate::bind::Binder;
use crate::optimize::has_at_most_one_row;

/// What must be so for a place in a statement to be reached.
#[derive(Clone, PartialEq)]
pub(super) enum Condition {
    /// This plan has a row.
    Rows(Plan),
    /// The gate of the step that it is in is open.
    Gate(Expr),
}

/// A place where the rows of a step are read. It makes no difference to the statement unless all its `conditions` hold.
struct Read {
    conditions: Vec<Condition>,
    /// More that must hold. PostgreSQL might read the rows before it finds that they do not.
    implied: Vec<Condition>,
    /// Whether all the rows are sure to be read if they do.
    is_full: bool,
}

impl Binder<'_> {
    /// The parameters for the columns of a step.
    pub(super) fn params_of(&self, step: usize) -> Range<usize> {
        let start = MAX_PARAMS + self.steps[..step].iter().map(super::Step::width).sum::<usize>();
        start..start + self.steps[step].width()
    }

    /// Whether `plan` reads a shared query that has an effect.
    pub(in crate::bind) fn reads_shared_effect(&self, plan: &Plan) -> bool {
        self.steps.iter().enumerate().any(|(at, step)| {
            matches!(&step.statement, Statement::Query { query, .. } if self.has_effect(&query.plan))
                && reads_anywhere(plan, &self.params_of(at))
        })
    }

    /// Sees that each step but the last, which is the main one, has the effects that it would in PostgreSQL. Or else
    /// refuses the statement.
    pub(super) fn keep_steps_to_demand(&mut self) -> Result<()> {
        let main = self.steps.len() - 1;
        // For each step that may be run, what that depends on.
        let mut runs: Vec<Option<Vec<Condition>>> = vec![None; main + 1];
        for at in (0..=main).rev() {
            let is_reader = |&it: &usize| runs[it].is_some() && self.steps[it].reads.contains(&at);
            let readers = Vec::from_iter((at + 1..=main).filter(is_reader));
            if at < main && readers.is_empty() && !self.steps[at].statement.writes() {
                continue;
            }
            let ways = match at < main {
                true => self.ways_to_read(at, &readers, &runs)?,
                false => None,
            };
            let gate = ways.map(|ways| self.add_gate(at, ways)).transpose()?;
            runs[at] = Some(Vec::from_iter(gate.map(Condition::Gate)));
        }
        Ok(())
    }

    /// If step `at` has an effect and might not be read, the conditions of each of its full reads.
    fn ways_to_read(
        &self,
        at: usize,
        readers: &[usize],
        runs: &[Option<Vec<Condition>>],
    ) -> Result<Option<Vec<Vec<Condition>>>> {
        let step = &self.steps[at];
        let is_one_row = match &step.statement {
            Statement::Query { query, .. } if self.has_effect(&query.plan) => {
                has_at_most_one_row(&query.plan, self.catalog)
            }
            Statement::LockRows(locking) if self.has_effect(&locking.query.plan) => {
                step.narrowing == Narrowing::Exists
                    || is_at_most(&locking.limit, 1, &Context::default())
                    || !has_later_effect(&locking.query.plan, self.catalog)
            }
            _ => return Ok(None),
        };
        let is_shared = matches!(step.statement, Statement::Query { .. });
        let (drawn, params) = (sequences_of(&mut step.statement.clone()), self.params_of(at));
        let mut search = Search {
            params: &params,
            is_one_row,
            is_narrowed: step.narrowing == Narrowing::Limit,
            can_be_tested: &|plan| self.can_be_tested_before(plan, at),
            implied: Vec::new(),
            found: Vec::new(),
            mentions: 0,
        };
        for &reader in readers {
            let mut statement = self.steps[reader].statement.clone();
            refuse(
                is_shared
                    && !is_one_row
                    && sequences_of(&mut statement).iter().any(|it| drawn.contains(it)),
                "nextval beside the rows of a WITH query that is read twice and draws from that sequence",
            )?;
            let conditions = runs[reader].clone().expect("a reader may be run");
            let mut mentions = search.mentions;
            statement.visit_exprs_mut(&mut |node| mentions += usize::from(is_among(node, &params)));
            for plan in statement.plans_mut() {
                search.visit(plan, &conditions, Demand::All);
            }
            // A subplan or an expression may read it too.
            if mentions != search.mentions {
                search.found.push(Read { conditions, implied: Vec::new(), is_full: false });
            }
        }
        let (full, partial): (Vec<_>, Vec<_>) = search.found.into_iter().partition(|it| it.is_full);
        let is_covered = |read: &Read| {
            let holds = |it| read.conditions.contains(it) || read.implied.contains(it);
            full.iter().any(|full| full.conditions.iter().all(holds))
        };
        if full.is_empty() || !partial.iter().all(is_covered) {
            // One row of new ids is drawn anyway. If nothing then reads it, the sequence has a gap.
            let is_one_draw =
                is_shared && is_one_row && !full.is_empty() && !locks(&mut step.statement.clone());
            return if is_one_draw { Ok(None) } else { Err(Error::effect_read_ahead()) };
        }
        let ways = Vec::from_iter(full.into_iter().map(|it| it.conditions));
        Ok(ways.iter().all(|way| !way.is_empty()).then_some(ways))
    }
}

impl Statement {
    /// Refuses a query that locks rows, and so is run to its end at once, if its reader could spare some of its draws or
    /// advisory locks by stopping after `count` rows.
    pub fn check_read_in_parts(
        &self,
        count: usize,
        context: &Context,
        catalog: &Catalog,
    ) -> Result<()> {
        let Statement::Chain { steps, main, .. } = self else { return Ok(()) };
        let Statement::Query { query, .. } = &steps[*main] else { return Ok(()) };
        let has_effect = |step: &Statement| match step {
            Statement::Query { query, .. } | Statement::LockRows(LockingQuery { query, .. }) => {
                has_later_effect(&query.plan, catalog)
            }
            _ => false,
        };
        // PostgreSQL too runs a write to its end.
        if self.writes() || !steps.iter().any(has_effect) {
            return Ok(());
        }
        let mut plan = &query.plan;
        while let Plan::Project { input, .. } | Plan::WithSubplans { input, .. } = plan {
            plan = input;
        }
        let is_read_at_once = match (plan, &steps[..]) {
            _ if has_at_most_one_row(plan, catalog) => true,
            (Plan::TopK { top, .. }, _) if top.partition.is_empty() && !top.with_ties => {
                is_at_most(&top.limit, count, context)
            }
            (Plan::FlatMap { input, function }, [Statement::LockRows(locking), _]) => {
                **input == Plan::unit()
                    && function.kind == TableFunctionKind::Columns
                    && (is_at_most(&locking.limit, count, context)
                        || is_single(&locking.query.plan, catalog))
            }
            _ => false,
        };
        if is_read_at_once { Ok(()) } else { Err(Error::effect_read_ahead()) }
    }
}

/// Whether `limit` is known to be `count` or less. The `context` may lack its parameters.
fn is_at_most(limit: &Option<Expr>, count: usize, context: &Context) -> bool {
    let is_unknown =
        |it: &Expr| matches!(it, Expr::Param(number) if *number >= context.params.len());
    let limit = limit.as_ref().filter(|it| !it.contains(&is_unknown) && !it.uses_now());
    let limit = limit.and_then(|it| it.eval(&[], context).ok()?.as_int());
    limit.is_some_and(|limit| limit as u64 <= count as u64)
}

fn is_single(plan: &Plan, catalog: &Catalog) -> bool {
    match plan {
        _ if has_at_most_one_row(plan, catalog) => true,
        Plan::Project { input, .. } => is_single(input, catalog),
        // A statement, unlike a view, is bound again if a unique key is dropped.
        Plan::Filter { input, predicate } if let Plan::Table { id, .. } = **input => {
            let sides = predicate.conjuncts().into_iter().filter_map(Expr::as_equality);
            let sides = sides.flat_map(|(a, b)| [(a, b), (b, a)]).filter(|it| it.1.is_constant());
            let fixed = Vec::from_iter(sides.filter_map(|it| it.0.as_column()));
            catalog.indexes_of(id).iter().any(|index| {
                index.is_exclusive()
                    && index.partial.is_none()
                    && !catalog.may_be_broken(index)
                    && index.columns.iter().all(|it| fixed.contains(it))
            })
        }
        _ => false,
    }
}

/// Whether `plan` may have an effect after it has given its first row.
fn has_later_effect(plan: &Plan, catalog: &Catalog) -> bool {
    let has_own = |it: &&Plan| it.exprs().into_iter().any(Expr::has_effect);
    let is_once = |it: &Plan| is_single(it, catalog);
    // A later branch of a union may have one row, and yet come after the first.
    let has_branches = plan.operators().any(|it| {
        matches!(it, Plan::Recursive { .. }) || matches!(it, Plan::Union(all) if all.len() > 1)
    });
    !is_once(plan) && plan.operators().filter(has_own).any(|it| has_branches || !is_once(it))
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

fn locks(statement: &mut Statement) -> bool {
    let mut locks = false;
    statement.visit_exprs_mut(&mut |node| {
        locks |= matches!(node, Expr::Call(function, _) if function.name().contains("advisory"));
    });
    locks
}

fn is_among(expr: &Expr, params: &Range<usize>) -> bool {
    matches!(expr, Expr::Param(number) if params.contains(number))
}

pub(super) fn reads(operator: &Plan, params: &Range<usize>) -> bool {
    operator.exprs().iter().any(|expr| expr.contains(&|it| is_among(it, params)))
}

pub(super) fn reads_anywhere(plan: &Plan, params: &Range<usize>) -> bool {
    plan.operators().any(|it| reads(it, params))
}

/// The part of `plan` that has a row just if it has, or none if it always has.
fn deciding_part(plan: &Plan) -> Option<&Plan> {
    match plan {
        Plan::Constant { rows, .. } if !rows.is_empty() => None,
        Plan::Aggregate { group, aggregates, .. } if group.is_empty() && !aggregates.is_empty() => {
            None
        }
        Plan::Project { input, .. }
        | Plan::Window { input, .. }
        | Plan::Join { kind: JoinKind::Left, left: input, .. } => deciding_part(input),
        Plan::Join { left, .. } if joins_a_value(plan) => deciding_part(left),
        _ => Some(plan),
    }
}

/// Whether `plan` adds the value of a subquery to each row of its left side.
fn joins_a_value(plan: &Plan) -> bool {
    matches!(plan, Plan::Join { kind: JoinKind::Inner, right, on, residual: None, .. }
        if on.is_empty() && deciding_part(right).is_none())
}

/// Whether `plan` may be the value of a subquery, with a test of it. `NOT IN` is joined to one that counts NULLs.
fn is_tested_value(plan: &Plan) -> bool {
    match plan {
        Plan::Filter { input, .. } | Plan::Project { input, .. } => is_tested_value(input),
        Plan::Aggregate { group, aggregates, .. } => group.is_empty() && !aggregates.is_empty(),
        Plan::TopK { top, .. } => top.limit == Some(Expr::literal(1_i64)),
        _ => false,
    }
}

/// How many rows of a plan are sure to be asked for.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Demand {
    None,
    First,
    All,
}

impl Demand {
    fn at_most_first(self) -> Demand {
        if self == Demand::All { Demand::First } else { self }
    }

    fn all_if_any(self) -> Demand {
        if self == Demand::None { self } else { Demand::All }
    }
}

/// Finds the reads of one step.
struct Search<'a> {
    params: &'a Range<usize>,
    is_one_row: bool,
    /// Whether it stops where the first limit above it does.
    is_narrowed: bool,
    can_be_tested: &'a dyn Fn(&Plan) -> bool,
    /// What the joins above the operator at hand imply.
    implied: Vec<Condition>,
    found: Vec<Read>,
    /// How often those name its parameters.
    mentions: usize,
}

impl Search<'_> {
    fn visit(&mut self, plan: &Plan, conditions: &[Condition], demand: Demand) {
        let (at_most_first, all_if_any) = (demand.at_most_first(), demand.all_if_any());
        match plan {
            Plan::FlatMap { input, function } => {
                let mentions = function.args.iter().filter(|it| is_among(it, self.params)).count();
                if mentions > 0 {
                    let is_full = demand == Demand::All || self.is_one_row && demand > Demand::None;
                    let (conditions, implied) = (conditions.to_vec(), self.implied.clone());
                    self.found.push(Read { conditions, implied, is_full });
                    self.mentions += mentions;
                }
                self.visit(input, conditions, demand);
            }
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::Window { input, .. }
            | Plan::Recursive { seed: input, .. }
            | Plan::WithSubplans { input, .. } => self.visit(input, conditions, demand),
            Plan::Aggregate { input, group, aggregates } => {
                let demand = match (aggregates.is_empty(), group.is_empty()) {
                    (false, _) => all_if_any,
                    (true, true) => at_most_first,
                    (true, false) => demand,
                };
                self.visit(input, conditions, demand);
            }
            Plan::TopK { input, top } => {
                let has_limit =
                    |it: &Plan| matches!(it, Plan::TopK { top, .. } if top.limit.is_some());
                // The largest limit stands for a cursor, and stops no step.
                let is_taken_over = self.is_narrowed
                    && top.limit != Some(Expr::literal(i64::MAX))
                    && !input.operators().any(has_limit);
                // Within a subquery, partitions may be what has become of a correlated limit.
                let is_in_subquery = conditions.iter().any(|it| matches!(it, Condition::Rows(_)));
                let sorts =
                    top.sorting == Sorting::Written || !top.partition.is_empty() && !is_in_subquery;
                let demand = match &top.limit {
                    Some(_) if is_taken_over => demand,
                    Some(limit) if *limit == Expr::literal(0_i64) => Demand::None,
                    _ if sorts => all_if_any,
                    Some(_) => at_most_first,
                    None => demand,
                };
                self.visit(input, conditions, demand);
            }
            Plan::Union(inputs) => {
                for (at, input) in inputs.iter().enumerate() {
                    let is_reached = at == 0 || demand == Demand::All;
                    self.visit(input, conditions, if is_reached { demand } else { Demand::None });
                }
            }
            Plan::Join { .. } => self.visit_join(plan, conditions, demand),
            Plan::Table { .. }
            | Plan::View { .. }
            | Plan::Constant { .. }
            | Plan::WorkingTable { .. } => {}
        }
    }

    fn visit_join(&mut self, plan: &Plan, conditions: &[Condition], demand: Demand) {
        let Plan::Join { kind, left, right, on, .. } = plan else { unreachable!("it is a join") };
        self.visit(left, conditions, demand);
        if !reads_anywhere(right, self.params) {
            return;
        }
        let needs_one = matches!(kind, JoinKind::Semi | JoinKind::Anti) && on.is_empty();
        let mut demand = match kind {
            _ if needs_one => demand.at_most_first(),
            // PostgreSQL may hash a subquery or the padded side, but only by a key.
            JoinKind::Left | JoinKind::Semi | JoinKind::Anti if !on.is_empty() => {
                demand.all_if_any()
            }
            _ => demand,
        };
        let mut conditions = conditions.to_vec();
        // PostgreSQL may start any other join from its right side.
        let is_second = matches!(kind, JoinKind::Left | JoinKind::Anti)
            || joins_a_value(plan)
            || *kind == JoinKind::Inner && is_tested_value(right);
        match deciding_part(left).filter(|_| is_second) {
            Some(part) if (self.can_be_tested)(part) => {
                conditions.push(Condition::Rows(part.clone()));
            }
            Some(_) => demand = Demand::None,
            None => {}
        }
        let known = self.implied.len();
        let mut part = deciding_part(left);
        while let Some(it) = part {
            self.implied.push(Condition::Rows(it.clone()));
            part = if let Plan::Join { left, .. } = it { deciding_part(left) } else { None };
        }
        self.visit(right, &conditions, demand);
        self.implied.truncate(known);
    }
}
