//! Chooses how to run a plan once.
//!
//! There are no statistics. Known values are carried down from filters and joins to the tables, and
//! a lookup is taken to beat a scan, so a query on one key reads about what that key's rows are.
//! Filters stay where they are, so a wrong guess can only cost time.

mod access;
mod join;

use std::sync::Arc;

use weir_expr::{Aggregate, Context, Expr};
use weir_plan::{Cut, Plan, Reduce, Top, is_system_table};
use weir_types::{Error, Lease, Result, Row, SqlState, fuel};

use self::access::{pins, pushable};
use crate::scope::Scope;
use crate::step::{Binding, Step};

/// The most first rows that the store is asked to keep.
const MAX_FIRST: usize = 10_000;
/// The bytes, or the fuel, of all the constants in a filter. It is less than a row may hold or spend.
const MAX_FILTER_CONSTANTS: u64 = 96 << 20;
/// The most that the constants of an expression may take, if it is left to the store.
const MAX_SENT_BYTES: usize = 1 << 20;
/// Comparing ways to join can take exponential time, so it stops after this many operators.
const MAX_OPERATORS_TRIED: usize = 5_000;

pub(crate) struct Planner<'a> {
    scope: &'a Scope,
    context: &'a Context<'a>,
    /// The rows of the view that the plan reads, if it reads one.
    view: Option<Arc<[Row]>>,
    tries_left: usize,
}

/// A step, and a guess at what it takes.
struct Planned {
    step: Step,
    /// Rows read, for each row of the probe if it is used.
    cost: f64,
    /// Whether the step depends on its probe.
    probed: bool,
}

impl Planned {
    fn leaf(step: Step, rows: usize) -> Planned {
        Planned { step, cost: rows as f64 / 2.0, probed: false }
    }

    fn wrap(self, outer: impl FnOnce(Box<Step>) -> Step) -> Planned {
        Planned { step: outer(Box::new(self.step)), ..self }
    }
}

impl<'a> Planner<'a> {
    pub fn new(scope: &'a Scope, context: &'a Context<'a>, view: Option<Arc<[Row]>>) -> Self {
        Planner { scope, context, view, tries_left: MAX_OPERATORS_TRIED }
    }

    /// Plans a whole statement. The lease is for its constants, which share the fuel of one row.
    /// Those that there is none left for are computed with each row instead.
    pub fn root(&mut self, plan: &Plan) -> Result<(Step, Lease)> {
        let shared = &self.scope.shared;
        shared.metered(|| fuel::for_row(|| Ok(self.plan(plan, &[], true)?.step)))
    }

    /// `outermost` says that nothing but projections stands between `plan` and the client.
    fn plan(&mut self, plan: &Plan, wanted: &[Binding], outermost: bool) -> Result<Planned> {
        self.tries_left = self.tries_left.saturating_sub(1);
        match plan {
            Plan::Table { id, .. } if is_system_table(*id) => {
                Ok(Planned::leaf(Step::System(*id), 100))
            }
            Plan::Table { id, width } => access::scan(self.scope, *id, *width, wanted),
            Plan::View { .. } => {
                let rows = self.view.clone().expect("views are inlined, or their rows given");
                Ok(Planned::leaf(Step::Given(rows), 1))
            }
            Plan::Constant { rows, .. } => {
                let exprs = rows.iter().flatten().map(|expr| self.bind(expr)).collect();
                Ok(Planned::leaf(Step::Values { exprs, rows: rows.len() }, rows.len()))
            }
            Plan::Filter { input, predicate } => self.filter(input, predicate, wanted),
            Plan::Project { input, exprs } => self.project(input, exprs, wanted, outermost),
            Plan::Join { kind, left, right, on, residual } => {
                let residual = residual.as_ref().map(|expr| self.bind(expr));
                self.join(*kind, [left, right], on, residual, wanted)
            }
            Plan::Aggregate { input, group, aggregates } => {
                self.aggregate(input, group, aggregates, wanted)
            }
            Plan::TopK { input, top } => self.top(input, top, wanted, outermost),
            Plan::Union(inputs) => self.union(inputs, wanted),
            Plan::FlatMap { input, function } => {
                let wanted = carry(wanted, |column| (column < input.width()).then_some(column));
                let mut function = function.clone();
                function.args.iter_mut().for_each(|arg| *arg = self.bind(arg));
                Ok(self
                    .plan(input, &wanted, false)?
                    .wrap(|input| Step::FlatMap { input, function }))
            }
        }
    }

    fn bind(&self, expr: &Expr) -> Expr {
        expr.bind(self.context)
    }

    fn filter(&mut self, input: &Plan, predicate: &Expr, wanted: &[Binding]) -> Result<Planned> {
        let predicate = self.bind(predicate);
        check_constants(&predicate)?;
        let mut wanted = wanted.to_vec();
        wanted.extend(pins(&predicate));
        let mut planned = self.plan(input, &wanted, false)?;
        // Of two sides that must be scanned, the filtered one makes fewer lookups in the other.
        planned.cost *= 0.99;
        match pushable(&mut planned.step) {
            Some(selection) if can_send(&predicate) => {
                let predicate = match &selection.project {
                    Some(exprs) => predicate.substitute(exprs),
                    None => predicate,
                };
                selection.filter = Some(in_turn(selection.filter.take(), predicate));
                Ok(planned)
            }
            _ => Ok(planned.wrap(|input| Step::Filter { input, predicate })),
        }
    }

    fn project(
        &mut self,
        input: &Plan,
        exprs: &[Expr],
        wanted: &[Binding],
        outermost: bool,
    ) -> Result<Planned> {
        let exprs: Vec<Expr> = exprs.iter().map(|expr| self.bind(expr)).collect();
        let wanted = carry(wanted, |column| exprs[column].as_column());
        let mut planned = self.plan(input, &wanted, outermost)?;
        // A projection that widens rows, as an UPDATE's does, is better done after they are sent.
        let worthwhile = exprs.len() <= input.width() && exprs.iter().all(can_send);
        match pushable(&mut planned.step) {
            Some(selection) if worthwhile && selection.project.is_none() => {
                selection.project = Some(exprs);
                Ok(planned)
            }
            _ => Ok(planned.wrap(|input| Step::Project { input, exprs })),
        }
    }

    fn aggregate(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
        wanted: &[Binding],
    ) -> Result<Planned> {
        let (group, mut aggregates) = (group.to_vec(), aggregates.to_vec());
        for Aggregate { args, filter, .. } in &mut aggregates {
            args.iter_mut().chain(filter).for_each(|expr| *expr = self.bind(expr));
        }
        let wanted = carry(wanted, |column| group.get(column).copied());
        let mut planned = self.plan(input, &wanted, false)?;
        let linear = |call: &Aggregate| call.is_linear() && call.exprs().all(can_send);
        if aggregates.iter().all(linear)
            && let Some(selection) = pushable(&mut planned.step)
        {
            selection.reduce =
                Reduce::Aggregate { group: group.clone(), aggregates: aggregates.clone() };
        }
        Ok(planned.wrap(|input| Step::Aggregate { input, group, aggregates }))
    }

    fn top(
        &mut self,
        input: &Plan,
        top: &Top,
        wanted: &[Binding],
        outermost: bool,
    ) -> Result<Planned> {
        let offset = self.count(&top.offset, "OFFSET")?.unwrap_or(0);
        let limit = self.count(&top.limit, "LIMIT")?;
        let Top { partition, order, with_ties, numbering, .. } = top.clone();
        let wanted = carry(wanted, |column| partition.contains(&column).then_some(column));
        let mut planned = self.plan(input, &wanted, false)?;
        // Deeper down it may be a view's, which must pick the rows that the dataflow picks.
        let any_will_do = order.is_empty() && (outermost || input.width() == 0);
        if any_will_do && partition.is_empty() && !with_ties && numbering.is_none() {
            let limit = limit.unwrap_or(usize::MAX);
            return Ok(planned.wrap(|input| Step::Take { input, offset, limit }));
        }
        if let Some(limit) = limit.map(|limit| limit.saturating_add(offset))
            && limit <= MAX_FIRST
            && !with_ties
            && access::keys_determine(&planned.step, &partition)
            && let Some(selection) = pushable(&mut planned.step)
        {
            selection.reduce = Reduce::First { order: order.clone(), limit };
        }
        let cut = Cut { order, offset, limit, with_ties, numbering };
        Ok(planned.wrap(|input| Step::Top { input, partition, cut }))
    }

    fn count(&self, expr: &Option<Expr>, clause: &str) -> Result<Option<usize>> {
        let Some(expr) = expr else { return Ok(None) };
        let count = self.bind(expr).eval(&[], &self.scope.context())?.as_int();
        count.map(usize::try_from).transpose().map_err(|_| {
            let code = match clause {
                "LIMIT" => SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                _ => SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
            };
            Error::new(code, format!("{clause} must not be negative"))
        })
    }

    /// Branches may use different bindings. Each is cut down to the same rows, or else a group that
    /// nobody wants could come out incomplete, and make an expression fail.
    fn union(&mut self, inputs: &[Plan], wanted: &[Binding]) -> Result<Planned> {
        let branches = inputs.iter().map(|input| self.plan(input, wanted, false));
        let branches: Vec<Planned> = branches.collect::<Result<_>>()?;
        let cost = branches.iter().map(|branch| branch.cost).sum();
        let probed = branches.iter().any(|branch| branch.probed);
        let step = Step::Union(branches.into_iter().map(|branch| branch.step).collect());
        let union = Planned { step, cost, probed };
        let bindings = if probed { wanted.to_vec() } else { join::without_probe(wanted) };
        if bindings.is_empty() {
            return Ok(union);
        }
        Ok(union.wrap(|input| Step::Restrict { input, bindings }))
    }
}

/// A filter that passes what both do. The first may be a view's, so the second must not fail on a row
/// that the first drops, as it could under `AND` if the first were NULL.
fn in_turn(first: Option<Expr>, second: Expr) -> Expr {
    let Some(first) = first else { return second };
    let mut plain = second.clone().into_conjuncts();
    if Expr::keep_leakproof(&mut plain).is_empty() {
        return Expr::and([first, second]);
    }
    // The store narrows its range by the conjuncts that it can see.
    plain.splice(..0, first.conjuncts().into_iter().cloned());
    Expr::keep_leakproof(&mut plain);
    Expr::and(plain.into_iter().chain([Expr::when(first, second, Expr::FALSE)]))
}

/// Refuses a filter whose constants alone could be too much for a row. Which rows it failed on would
/// depend on their values, and it may be tried on rows that a view hides.
fn check_constants(predicate: &Expr) -> Result<()> {
    let mut size = 0;
    predicate.visit(&mut |node| {
        size += node.as_literal().map_or(0, |value| value.fuel().max(value.heap_size() as u64));
    });
    if size > MAX_FILTER_CONSTANTS {
        let message = "the constants of a condition are too large";
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

/// Whether the store may evaluate `expr`. It would be sent a copy with the request for every page.
fn can_send(expr: &Expr) -> bool {
    let mut bytes = 0;
    expr.visit(&mut |node| bytes += node.as_literal().map_or(0, |value| value.heap_size()));
    bytes <= MAX_SENT_BYTES && !expr.is_volatile()
}

/// The bindings of an operator's input, given where each of its output columns comes from.
fn carry(wanted: &[Binding], source: impl Fn(usize) -> Option<usize>) -> Vec<Binding> {
    let carried = |binding: &Binding| {
        Some(Binding { column: source(binding.column)?, wanted: binding.wanted.clone() })
    };
    wanted.iter().filter_map(carried).collect()
}
