//! Window functions.
//!
//! A numbering is a top-k, so that a bound on it becomes a limit. All other calls over one window share
//! one [`Plan::Window`].

use pg_query::Node;
use pg_query::protobuf::{FuncCall, WindowDef};
use prost::Message;
use weir_expr::{Aggregate, CastContext, Expr, SortKey, Typed};
use weir_plan::{Frame, Numbering, Over, Plan, Top, WindowCall};
use weir_types::{Result, Type};

use super::Binder;
use super::call::reject_aggregate_syntax;
use super::deferred::{Deferred, Kind, Stage};
use super::frame;
use super::order::{Order, Origin};
use crate::ast::{bail, cast, refuse};
use crate::limits::{Budget, COMPARED_NAMES_PER_NODE};

/// A call with `OVER`. Column `i` is argument `i`.
#[derive(Clone, PartialEq)]
pub(super) struct WindowFunction {
    function: Function,
    order: Vec<SortKey>,
}

#[derive(Clone, PartialEq)]
enum Function {
    Numbering(Numbering),
    Call(Box<WindowCall>),
}

impl WindowFunction {
    /// Its window's `ORDER BY`.
    pub fn order(&self) -> &[SortKey] {
        &self.order
    }

    /// Whether rows that tie in its order can get different values.
    pub fn tells_place(&self) -> bool {
        match &self.function {
            Function::Numbering(numbering) => *numbering == Numbering::RowNumber,
            Function::Call(call) => match &**call {
                WindowCall::Aggregate(_, frame) | WindowCall::Nth { frame, .. } => {
                    frame::parts_peers(frame)
                }
                WindowCall::Neighbour { .. } | WindowCall::Ntile(_) => true,
                WindowCall::PercentRank | WindowCall::CumeDist => false,
            },
        }
    }

    /// Whether it goes by the order in which rows come, for lack of its own.
    pub fn follows_rows(&self) -> bool {
        self.order.is_empty() && !self.is_total()
    }

    /// Whether it is an aggregate of the whole partition.
    fn is_total(&self) -> bool {
        matches!(&self.function, Function::Call(call) if matches!(&**call, WindowCall::Aggregate(_, frame) if *frame == Frame::WHOLE))
    }
}

pub(super) fn is_window_function(name: &str) -> bool {
    let others = [
        "lag",
        "lead",
        "first_value",
        "last_value",
        "nth_value",
        "ntile",
        "percent_rank",
        "cume_dist",
    ];
    numbering(name).is_some() || others.contains(&name)
}

fn numbering(name: &str) -> Option<Numbering> {
    match name {
        "row_number" => Some(Numbering::RowNumber),
        "rank" => Some(Numbering::Rank),
        "dense_rank" => Some(Numbering::DenseRank),
        _ => None,
    }
}

/// The windows of a `WINDOW` clause, each with what it takes from an earlier one filled in.
pub(super) fn named_windows(clause: &[Node], budget: &Budget) -> Result<Vec<WindowDef>> {
    let mut windows: Vec<WindowDef> = Vec::new();
    for node in clause {
        let window: &WindowDef = cast!(node, WindowDef);
        if windows.iter().any(|earlier| earlier.name == window.name) {
            bail!(WINDOWING_ERROR, "window \"{}\" is already defined", window.name);
        }
        windows.push(inherit(window, &window.refname, &windows, budget)?);
    }
    Ok(windows)
}

/// `window`, with the clauses of the one called `name`, unless that is empty.
fn inherit(
    window: &WindowDef,
    name: &str,
    known: &[WindowDef],
    budget: &Budget,
) -> Result<WindowDef> {
    budget.charge(known.len() / COMPARED_NAMES_PER_NODE)?;
    if name.is_empty() {
        return Ok(window.clone());
    }
    let Some(base) = known.iter().find(|base| base.name == name) else {
        bail!(UNDEFINED_OBJECT, "window \"{name}\" does not exist");
    };
    if !window.partition_clause.is_empty() {
        bail!(WINDOWING_ERROR, "cannot override PARTITION BY clause of window \"{name}\"");
    }
    if !window.order_clause.is_empty() && !base.order_clause.is_empty() {
        bail!(WINDOWING_ERROR, "cannot override ORDER BY clause of window \"{name}\"");
    }
    if window.refname == name && frame::is_given(base) {
        bail!(WINDOWING_ERROR, "cannot copy window \"{name}\" because it has a frame clause");
    }
    // Its tree is copied, and bound again. Each byte of that as it is encoded takes about what a node does.
    budget.charge(base.encoded_len())?;
    if window.refname.is_empty() {
        return Ok(base.clone());
    }
    Ok(WindowDef {
        partition_clause: base.partition_clause.clone(),
        order_clause: [&base.order_clause[..], &window.order_clause].concat(),
        ..window.clone()
    })
}

impl Binder<'_> {
    /// A call, with `OVER`, of a function that is no aggregate.
    pub(super) fn window_call(
        &mut self,
        name: &str,
        call: &FuncCall,
        over: &WindowDef,
    ) -> Result<Typed> {
        if !is_window_function(name) {
            weir_expr::Resolver::refuse_if_absent(name)?;
            bail!(
                WRONG_OBJECT_TYPE,
                "OVER specified, but {name} is not a window function nor an aggregate function"
            );
        }
        reject_aggregate_syntax(name, call)?;
        let (window, operands) = (self.window_named_by(over)?, self.exprs(&call.args)?);
        let (mut args, ty) = self.window_arguments(name, operands)?;
        let order = self.sort_keys(&window.order_clause, &mut args)?;
        let frame = self.frame(&window, &order, &mut args)?;
        let [value, second, default] = [0, 1, 2].map(Expr::Column);
        let is_backward = matches!(name, "lag" | "last_value");
        let call = match name {
            "lag" | "lead" => {
                WindowCall::Neighbour { value, distance: second, is_backward, default }
            }
            "ntile" => WindowCall::Ntile(value),
            "percent_rank" => WindowCall::PercentRank,
            "cume_dist" => WindowCall::CumeDist,
            _ => WindowCall::Nth { value, nth: second, is_backward, frame },
        };
        let function = numbering(name).map_or(Function::Call(Box::new(call)), Function::Numbering);
        Ok((self.defer_window(WindowFunction { function, order }, args, &window)?, ty))
    }

    /// The arguments of a window function, with those that were left out, and its type.
    fn window_arguments(
        &mut self,
        name: &str,
        mut operands: Vec<Typed>,
    ) -> Result<(Vec<Expr>, Type)> {
        let mut count = |operand: Typed| {
            if CastContext::required(&operand.1, &Type::Int4) != Some(CastContext::Implicit) {
                bail!(
                    UNDEFINED_FUNCTION,
                    "function {name} does not take a count of type {}",
                    operand.1
                );
            }
            self.cast(operand, &Type::Int4, CastContext::Implicit)
        };
        let second = match (name, operands.len()) {
            (_, 0) if numbering(name).is_some() => return Ok((Vec::new(), Type::Int8)),
            ("percent_rank" | "cume_dist", 0) => return Ok((Vec::new(), Type::Float8)),
            ("ntile", 1) => return Ok((vec![count(operands.remove(0))?], Type::Int4)),
            ("lag" | "lead", 2 | 3) | ("nth_value", 2) => count(operands.remove(1))?,
            ("lag" | "lead" | "first_value" | "last_value", 1) => Expr::literal(1_i64),
            (_, count) => {
                bail!(UNDEFINED_FUNCTION, "function {name} does not take {count} arguments")
            }
        };
        let (mut args, ty) = match &operands[..] {
            [value] => self.resolver.settle(value.clone()).map(|(e, ty)| {
                // The padding of a `character(n)` is in its type alone.
                let is_padded = matches!(ty.element().unwrap_or(&ty), Type::Bpchar(_));
                (vec![e, Expr::NULL], if is_padded { ty } else { ty.base() })
            })?,
            _ => self.resolver.unify(name, operands)?,
        };
        args.insert(1, second);
        Ok((args, ty))
    }

    pub(super) fn window_aggregate(
        &mut self,
        aggregate: Aggregate,
        mut args: Vec<Expr>,
        over: &WindowDef,
    ) -> Result<Expr> {
        let window = self.window_named_by(over)?;
        refuse(!aggregate.order.is_empty(), "an aggregate's ORDER BY in a window function")?;
        refuse(aggregate.distinct, "DISTINCT in a window function")?;
        let order = self.sort_keys(&window.order_clause, &mut args)?;
        let frame = self.frame(&window, &order, &mut args)?;
        let function = Function::Call(Box::new(WindowCall::Aggregate(aggregate, frame)));
        self.defer_window(WindowFunction { function, order }, args, &window)
    }

    fn window_named_by(&self, over: &WindowDef) -> Result<WindowDef> {
        let name = if over.name.is_empty() { &over.refname } else { &over.name };
        inherit(over, name, &self.windows, &self.budget)
    }

    fn defer_window(
        &mut self,
        function: WindowFunction,
        mut args: Vec<Expr>,
        window: &WindowDef,
    ) -> Result<Expr> {
        super::select::check_count(window.partition_clause.len())?;
        let mut partition = Vec::new();
        for node in &window.partition_clause {
            partition.push(args.len());
            let value = self.compared_value(node)?;
            args.push(self.sortable(value)?);
        }
        for arg in &args {
            self.require_per_group(arg, "window definitions")?;
        }
        self.defer(Kind::Window { partition, function }, args)
    }

    /// PostgreSQL sorts rows for a window, and leaves them so. Of several windows, that of the
    /// first one written is computed last.
    pub(super) fn leave_in_window_order(
        &mut self,
        stage: &mut Stage,
        windows: &[usize],
    ) -> Result<()> {
        for &window in windows.iter().rev() {
            let Deferred { args, kind: Kind::Window { partition, function } } =
                self.deferred[window].clone()
            else {
                unreachable!("only windows were collected")
            };
            let mut keys: Vec<SortKey> = partition.into_iter().map(SortKey::ascending).collect();
            keys.extend(function.order());
            for key in &mut keys {
                let value = self.realize(stage, args[key.column].clone())?;
                key.column = stage.window_key(value);
            }
            stage.order = Order::new(keys, Origin::Position).then(std::mem::take(&mut stage.order));
        }
        Ok(())
    }
}

impl Stage {
    /// Appends the value of `function`, whose window has the arguments at `partition` as its `PARTITION BY`.
    pub fn add_window(
        &mut self,
        partition: &[usize],
        function: WindowFunction,
        mut args: Vec<Expr>,
    ) -> Result<()> {
        let mut place = |at: usize| {
            let column = self.window_key(args[at].clone());
            args[at] = Expr::Column(column);
            column
        };
        let partition = Vec::from_iter(partition.iter().map(|&at| place(at)));
        let own = function.order.iter().map(|key| SortKey { column: place(key.column), ..*key });
        let own = Order::new(own, Origin::Clause).all();
        let order = match &function.function {
            // A rank is about ties, so they are left as they are.
            Function::Numbering(Numbering::Rank | Numbering::DenseRank) => own.clone(),
            _ if function.follows_rows() => self.order.all(),
            _ if function.is_total() => Vec::new(),
            _ => self.order.clone().sorted_by(&own).decisive(),
        };
        let mut call = match function.function {
            Function::Call(call) => *call,
            Function::Numbering(numbering) => {
                let top = Top { partition, order, numbering: Some(numbering), ..Top::default() };
                return self.then(|plan| Ok(plan.top_k(top)));
            }
        };
        // An argument is evaluated whenever its row enters or leaves a frame.
        for arg in args.iter_mut().filter(|arg| arg.is_volatile()) {
            *arg = Expr::Column(self.columns(vec![arg.clone()])[0]);
        }
        call.exprs_mut().into_iter().for_each(|expr| *expr = expr.substitute(&args));
        if let WindowCall::Aggregate(aggregate, _) = &mut call {
            *aggregate =
                self.order.clone().sorted_by(&[&own[..], &order].concat()).feed(aggregate.clone());
        }
        let peer_keys = own.len().min(order.len());
        self.then(|plan| {
            Ok(with_calls(plan, Over { partition, order, peer_keys, calls: vec![call] }))
        })
    }
}

/// `plan` with the calls of `new`. They join those of its top operator, if that has the same window.
fn with_calls(plan: Plan, mut new: Over) -> Plan {
    match plan {
        Plan::Window { input, mut over }
            if (&over.partition, &over.order, over.peer_keys)
                == (&new.partition, &new.order, new.peer_keys)
                && new.columns().range(input.width()..).next().is_none() =>
        {
            over.calls.append(&mut new.calls);
            Plan::Window { input, over }
        }
        plan => plan.window(new),
    }
}
