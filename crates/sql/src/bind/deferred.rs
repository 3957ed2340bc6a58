//! The parts of an expression that need an operator of their own.
//!
//! An aggregate, a window function, a set-returning function or a subquery cannot be computed from
//! one row. So it is set aside, a [symbol](crate::symbol) takes its place, and binding goes on. Once
//! the clause knows which rows the expression is for, a [`Stage`] adds the operator to their plan
//! and puts the resulting column where the symbol was.

use weir_expr::{Aggregate, Expr};
use weir_plan::{Plan, TableFunction, TableFunctionKind};
use weir_types::{Error, HashMap, Result};

use super::Binder;
use super::order::Order;
use super::subquery::Subquery;
use super::window::WindowFunction;
use crate::algebra::extend;
use crate::ast::{bail, refuse};
use crate::limits;
use crate::symbol::{Symbol, as_deferred};

const MAX_DEFERRED: usize = 2048;

/// Something set aside. All that it takes from the current row is in `args`.
#[derive(Clone, PartialEq)]
pub(super) struct Deferred {
    pub args: Vec<Expr>,
    pub kind: Kind,
}

#[derive(Clone, PartialEq)]
pub(super) enum Kind {
    /// An aggregate whose column `i` is argument `i`.
    Aggregate(Aggregate),
    /// `GROUPING`: a bit for each argument, which is set if the grouping set leaves it out.
    Grouping,
    /// A function over the rows that share some arguments.
    Window {
        partition: Vec<usize>,
        function: WindowFunction,
    },
    SetFunction(TableFunctionKind),
    Subquery(Subquery),
    /// One value of the row that its argument, a subquery, gives.
    Field(usize),
    /// Its first argument. The others, which are labels or which a routine ignores, are there only for grouping to see.
    First,
}

impl Kind {
    pub fn is_aggregate(&self) -> bool {
        matches!(self, Kind::Aggregate(_) | Kind::Grouping)
    }

    pub fn is_window(&self) -> bool {
        matches!(self, Kind::Window { .. })
    }

    pub fn is_set_function(&self) -> bool {
        matches!(self, Kind::SetFunction(_))
    }
}

/// A plan being given the columns that some expressions need. Its existing columns stay put.
pub(super) struct Stage {
    pub plan: Plan,
    pub order: Order,
    /// The plan as it was before the first subquery was joined to it.
    pub base: Option<Plan>,
    /// Whether equal rows have been given numbers, which `order` ends with.
    pub is_numbered: bool,
    realized: HashMap<usize, Expr>,
    /// The keys of windows, and the column that holds each.
    window_keys: Vec<(Expr, usize)>,
}

impl Stage {
    pub fn new(plan: Plan) -> Stage {
        Stage::ordered(plan, Order::default())
    }

    pub fn ordered(plan: Plan, order: Order) -> Stage {
        let (realized, window_keys) = Default::default();
        Stage { plan, order, base: None, is_numbered: false, realized, window_keys }
    }

    /// Follows each row by what a function yields for it, in order. Returns the first new column.
    fn expand(&mut self, kind: TableFunctionKind, args: Vec<Expr>) -> Result<usize> {
        let (first, function) = (self.plan.width(), TableFunction { kind, args, ordinality: true });
        self.then(|plan| Ok(Plan::FlatMap { input: Box::new(plan), function }))?;
        self.order = std::mem::take(&mut self.order).then(Order::position(self.plan.width() - 1));
        Ok(first)
    }

    /// Replaces the plan by what `step` makes of it.
    pub fn then(&mut self, step: impl FnOnce(Plan) -> Result<Plan>) -> Result<()> {
        self.plan = step(std::mem::replace(&mut self.plan, Plan::unit()))?;
        limits::check(&self.plan)
    }

    /// The column that holds each of `exprs`, adding those that are missing.
    pub fn columns(&mut self, exprs: Vec<Expr>) -> Vec<usize> {
        let places;
        (self.plan, places) = extend(std::mem::replace(&mut self.plan, Plan::unit()), exprs);
        places
    }

    /// The column that holds a key of a window. As in PostgreSQL, like keys have one value, even if volatile.
    pub fn window_key(&mut self, key: Expr) -> usize {
        if let Some(&(_, column)) = self.window_keys.iter().find(|(known, _)| *known == key) {
            return column;
        }
        let column = self.columns(vec![key.clone()])[0];
        self.window_keys.push((key, column));
        column
    }

    /// Gives the value of each volatile key of a window to the first of `targets` that repeats it.
    pub fn share_window_keys(&self, targets: &mut [Expr]) {
        for (key, column) in self.window_keys.iter().filter(|(key, _)| key.is_volatile()) {
            if let Some(target) = targets.iter_mut().find(|target| *target == key) {
                *target = Expr::Column(*column);
            }
        }
    }
}

impl Binder<'_> {
    /// A symbol for `kind` applied to `args`. The same computation gets the same symbol, unless it is volatile.
    pub(super) fn defer(&mut self, kind: Kind, args: Vec<Expr>) -> Result<Expr> {
        let is_its_own = match &kind {
            Kind::Subquery(query) if self.budget.is_volatile(&query.plan) => true,
            // Like windows are sorted once.
            Kind::Window { .. } => false,
            _ => !self.repeats_targets && args.iter().any(Expr::is_volatile),
        };
        let deferred = Deferred { args, kind };
        if !is_its_own && let Some(index) = self.deferred.iter().rposition(|old| *old == deferred) {
            return Ok(Symbol::Deferred(index).expr());
        }
        if self.deferred.len() == MAX_DEFERRED {
            return Err(limits::too_complex());
        }
        self.deferred.push(deferred);
        Ok(Symbol::Deferred(self.deferred.len() - 1).expr())
    }

    /// The deferred parts of `expr`, and theirs in turn, that pass `test`.
    pub(super) fn deferred_in(&self, expr: &Expr, test: fn(&Kind) -> bool) -> Vec<usize> {
        let mut found = Vec::new();
        let mut waiting = vec![expr];
        while let Some(expr) = waiting.pop() {
            expr.visit(&mut |node| {
                if let Some(index) = as_deferred(node).filter(|index| !found.contains(index)) {
                    found.push(index);
                    waiting.extend(&self.deferred[index].args);
                }
            });
        }
        found.retain(|&index| test(&self.deferred[index].kind));
        found
    }

    pub(super) fn has(&self, expr: &Expr, test: fn(&Kind) -> bool) -> bool {
        !self.deferred_in(expr, test).is_empty()
    }

    /// The function and its arguments, if `expr` is just a call of one that yields rows.
    pub(super) fn as_set_function(&self, expr: &Expr) -> Option<(TableFunctionKind, Vec<Expr>)> {
        let Deferred { args, kind } = &self.deferred[as_deferred(expr)?];
        if let Kind::SetFunction(kind) = kind { Some((*kind, args.clone())) } else { None }
    }

    /// Refuses what needs more than one row, in a clause that sees rows one at a time.
    pub(super) fn require_per_row(&self, expr: &Expr, clause: &str) -> Result<()> {
        if self.has(expr, |kind| *kind == Kind::Grouping) {
            bail!(GROUPING_ERROR, "grouping operations are not allowed in {clause}");
        }
        if self.has(expr, Kind::is_aggregate) {
            bail!(GROUPING_ERROR, "aggregate functions are not allowed in {clause}");
        }
        self.require_per_group(expr, clause)
    }

    /// The same, in a clause that sees groups one at a time.
    pub(super) fn require_per_group(&self, expr: &Expr, clause: &str) -> Result<()> {
        if self.has(expr, Kind::is_window) {
            bail!(WINDOWING_ERROR, "window functions are not allowed in {clause}");
        }
        if self.has(expr, Kind::is_set_function) {
            bail!(FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in {clause}");
        }
        Ok(())
    }

    /// Refuses everything deferred, in a clause that has no plan to add operators to.
    pub(super) fn require_simple(&self, expr: &Expr, clause: &str) -> Result<()> {
        self.require_per_row(expr, clause)?;
        if self.has(expr, |_| true) {
            return Err(Error::unsupported(format!("a subquery in {clause}")));
        }
        Ok(())
    }

    /// `expr` over the columns of `stage`, which gains what that takes.
    pub(super) fn realize(&mut self, stage: &mut Stage, mut expr: Expr) -> Result<Expr> {
        self.realize_if(stage, &mut expr, &mut Vec::new())?;
        Ok(expr)
    }

    /// The same, for an expression that is evaluated only if each of `conditions` in turn is true.
    pub(super) fn realize_if(
        &mut self,
        stage: &mut Stage,
        expr: &mut Expr,
        conditions: &mut Vec<Expr>,
    ) -> Result<()> {
        if let Some(index) = as_deferred(expr) {
            *expr = self.value_of(stage, index, conditions)?;
            return Ok(());
        }
        let is_deferred = |operand: &Expr| operand.contains(&|node| as_deferred(node).is_some());
        let Some(last) = expr.children().rposition(is_deferred) else { return Ok(()) };
        // What an operand's value must be for the next to be evaluated.
        let goes_on: Option<fn(Expr) -> Expr> = match expr {
            Expr::And(_) => Some(|operand| Expr::Coalesce(vec![operand, Expr::TRUE])),
            Expr::Or(_) => Some(|operand| !operand.is_true()),
            Expr::Coalesce(_) => Some(Expr::is_null),
            _ => None,
        };
        let (is_case, inherited) = (matches!(expr, Expr::Case { .. }), conditions.len());
        for (at, operand) in expr.children_mut().enumerate().take(last + 1) {
            self.realize_if(stage, operand, conditions)?;
            if at == last {
                break;
            } else if is_case && at % 2 == 0 {
                conditions.push(operand.clone());
            } else if is_case {
                // The rest of a `CASE` is for when this branch is not taken.
                let when = conditions.pop().expect("the branch's condition was pushed");
                conditions.push(!when.is_true());
            } else {
                conditions.extend(goes_on.map(|test| test(operand.clone())));
            }
        }
        conditions.truncate(inherited);
        Ok(())
    }

    /// The value of a deferred part, which is computed only once unless it needs a guard.
    fn value_of(
        &mut self,
        stage: &mut Stage,
        index: usize,
        conditions: &mut Vec<Expr>,
    ) -> Result<Expr> {
        if let Some(value) = stage.realized.get(&index) {
            // The copies of a subplan's call share its value, but would each compute its arguments.
            let draws_twice = value.contains(&|it| matches!(it, Expr::NextValue(_)));
            return if draws_twice {
                Err(limits::volatile_twice())
            } else {
                self.budget.charge_made(value).map(|()| value.clone())
            };
        }
        let Deferred { mut args, kind } = self.deferred[index].clone();
        if kind == Kind::First {
            self.realize_if(stage, &mut args[0], conditions)?;
            return Ok(args.swap_remove(0));
        } else if let Kind::Field(column) = kind {
            self.realize_if(stage, &mut args[0], conditions)?;
            let Expr::Array(row) = &args[0] else {
                unreachable!("a row is realized as its values")
            };
            return Ok(row[column].clone());
        }
        let Kind::Subquery(mut subquery) = kind else {
            let value = self.compute(stage, kind, args)?;
            stage.realized.insert(index, value.clone());
            return Ok(value);
        };
        let is_nested = args.iter().any(|arg| self.has(arg, |_| true));
        args.iter_mut().try_for_each(|arg| self.realize_if(stage, arg, conditions))?;
        if self.needs_subplan(&subquery, !conditions.is_empty()) {
            self.volatile_calls += usize::from(subquery.is_run_for_each_row());
            let value = self.subplan_value(subquery, args)?;
            stage.realized.insert(index, value.clone());
            return Ok(value);
        }
        let unguarded = args.clone();
        self.guard(stage, &mut subquery, &mut args, conditions)?;
        // A volatile one would give another value if it were joined again.
        let holds_everywhere = conditions.is_empty()
            || !is_nested && args == unguarded
            || self.budget.is_volatile(&subquery.plan);
        let columns = stage.columns(args);
        let value = self.subquery_value(stage, subquery, &columns)?;
        if holds_everywhere {
            stage.realized.insert(index, value.clone());
        }
        Ok(value)
    }

    pub(super) fn realize_all(&mut self, stage: &mut Stage, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.realize(stage, expr)).collect()
    }

    /// Several set-returning functions in a select list advance together, rather than multiply.
    pub(super) fn realize_in_step(&mut self, stage: &mut Stage, expr: &Expr) -> Result<()> {
        let calls = self.deferred_in(expr, Kind::is_set_function);
        if calls.len() < 2 {
            // A volatile subquery beside one is run for each row that it yields.
            let is_volatile = |part: usize| matches!(&self.deferred[part].kind, Kind::Subquery(it) if self.budget.is_volatile(&it.plan));
            if let [call] = calls[..]
                && self.deferred_in(expr, |_| true).into_iter().any(is_volatile)
            {
                self.realize(stage, Symbol::Deferred(call).expr())?;
            }
            return Ok(());
        }
        let mut arrays = Vec::new();
        for &call in &calls {
            let Deferred { args, kind } = self.deferred[call].clone();
            let nested = args.iter().any(|arg| self.has(arg, Kind::is_set_function));
            refuse(nested, "a set-returning function inside another")?;
            let takes_arrays = kind == Kind::SetFunction(TableFunctionKind::Columns);
            refuse(takes_arrays, "regexp_matches beside another set-returning function")?;
            let series = kind != Kind::SetFunction(TableFunctionKind::Unnest);
            refuse(series, "generate_series beside another set-returning function")?;
            arrays.extend(self.realize_all(stage, args)?);
        }
        let first = stage.expand(TableFunctionKind::Unnest, arrays)?;
        stage.realized.extend(calls.into_iter().zip((first..).map(Expr::Column)));
        Ok(())
    }

    fn compute(&mut self, stage: &mut Stage, kind: Kind, args: Vec<Expr>) -> Result<Expr> {
        let args = self.realize_all(stage, args)?;
        match kind {
            Kind::Aggregate(_) | Kind::Grouping => {
                bail!(GROUPING_ERROR, "aggregate functions are not allowed here")
            }
            Kind::Subquery(_) | Kind::Field(_) | Kind::First => unreachable!("it is guarded first"),
            Kind::SetFunction(kind) => stage.expand(kind, args).map(Expr::Column),
            Kind::Window { partition, function } => {
                stage.add_window(&partition, function, args)?;
                Ok(Expr::Column(stage.plan.width() - 1))
            }
        }
    }
}
