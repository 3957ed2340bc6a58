//! Window functions, as numberings and joins.
//!
//! A partition's aggregate is joined back to its rows. A row's neighbour is the row that the same
//! numbering puts so many places away, and ties break alike on both sides of that join.

use pg_query::Node;
use pg_query::protobuf::{FuncCall, WindowDef};
use prost::Message;
use weir_expr::{Aggregate, CastContext, Expr, SortKey, Typed};
use weir_plan::{JoinKey, JoinKind, Numbering, Plan, Top};
use weir_types::{Error, Result, Type, Value};

use super::Binder;
use super::call::reject_aggregate_syntax;
use super::deferred::{Deferred, Kind, Stage};
use super::order::{Order, Origin};
use crate::algebra::columns;
use crate::ast::{bail, cast, refuse};
use crate::limits::{Budget, COMPARED_NAMES_PER_NODE};

/// The bit of a window's frame options that says that a frame was written.
const FRAME_GIVEN: i32 = 1;

/// Column `i` is argument `i`.
#[derive(Clone, PartialEq)]
pub(super) enum WindowFunction {
    Numbering(Numbering, Vec<SortKey>),
    Aggregate(Aggregate),
    /// Argument 0 of the row so many places later, or if there is none, this row's argument 1.
    Neighbour(i64, Vec<SortKey>),
    /// Argument 0 of the first row.
    First(Vec<SortKey>),
}

impl WindowFunction {
    /// Its window's `ORDER BY`.
    pub fn order(&self) -> &[SortKey] {
        match self {
            Self::Numbering(_, order) | Self::Neighbour(_, order) | Self::First(order) => order,
            Self::Aggregate(_) => &[],
        }
    }

    /// Whether rows that tie in its order can get different values.
    pub fn tells_place(&self) -> bool {
        matches!(self, Self::Numbering(Numbering::RowNumber, _) | Self::Neighbour(..))
    }

    /// Whether it goes by the order in which rows come, for lack of its own.
    pub fn follows_rows(&self) -> bool {
        matches!(self, Self::Numbering(_, order) | Self::Neighbour(_, order) | Self::First(order) if order.is_empty())
    }
}

pub(super) fn is_window_function(name: &str) -> bool {
    numbering(name).is_some() || matches!(name, "lag" | "lead" | "first_value")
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
    refuse(window.frame_options & FRAME_GIVEN != 0, "a window frame")?;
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
    // Its tree is copied, and bound again. Each byte of that as it is encoded takes about what a node does.
    budget.charge(base.encoded_len())?;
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
            return Err(Error::unsupported(format!("the window function {name}")).with_hint(
                "Use row_number, rank, dense_rank, lag, lead, first_value or an aggregate.",
            ));
        }
        reject_aggregate_syntax(name, call)?;
        let window = self.window_named_by(over)?;
        let mut operands = self.exprs(&call.args)?;
        let distance = match (name, operands.len()) {
            ("lag" | "lead", 2 | 3) => self.distance(operands.remove(1))?,
            ("lag" | "lead" | "first_value", 1) => 1,
            (_, 0) if numbering(name).is_some() => 0,
            _ if numbering(name).is_some() => {
                bail!(UNDEFINED_FUNCTION, "function {name} takes no arguments")
            }
            (_, count) => {
                bail!(UNDEFINED_FUNCTION, "function {name} does not take {count} arguments")
            }
        };
        let (mut args, ty) = match &operands[..] {
            [] => (Vec::new(), Type::Int8),
            [value] => self.resolver.settle(value.clone()).map(|(e, ty)| {
                // The padding of a `character(n)` is in its type alone.
                let is_padded = matches!(ty.element().unwrap_or(&ty), Type::Bpchar(_));
                (vec![e, Expr::NULL], if is_padded { ty } else { ty.base() })
            })?,
            _ => self.resolver.unify(name, operands)?,
        };
        let order = self.sort_keys(&window.order_clause, &mut args)?;
        let function = match name {
            _ if let Some(numbering) = numbering(name) => {
                WindowFunction::Numbering(numbering, order)
            }
            "lag" => WindowFunction::Neighbour(-distance, order),
            "lead" => WindowFunction::Neighbour(distance, order),
            _ => WindowFunction::First(order),
        };
        Ok((self.defer_window(function, args, &window)?, ty))
    }

    pub(super) fn window_aggregate(
        &mut self,
        aggregate: Aggregate,
        args: Vec<Expr>,
        over: &WindowDef,
    ) -> Result<Expr> {
        let window = self.window_named_by(over)?;
        refuse(!window.order_clause.is_empty(), "an aggregate over a window with ORDER BY")?;
        refuse(aggregate.distinct, "DISTINCT in a window function")?;
        self.defer_window(WindowFunction::Aggregate(aggregate), args, &window)
    }

    fn window_named_by(&self, over: &WindowDef) -> Result<WindowDef> {
        let name = if over.name.is_empty() { &over.refname } else { &over.name };
        inherit(over, name, &self.windows, &self.budget)
    }

    fn distance(&mut self, offset: Typed) -> Result<i64> {
        match self.cast(offset, &Type::Int4, CastContext::Implicit)? {
            Expr::Literal(Value::Int(distance)) => Ok(distance),
            _ => Err(Error::unsupported("lag or lead by other than a constant")),
        }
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
            let value = self.expr(node)?;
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

    /// `plan` with the function's value as its last column. `args` are the columns of its arguments,
    /// and `given` is the order that the rows come in.
    pub(super) fn window(
        &mut self,
        plan: Plan,
        partition: Vec<usize>,
        function: WindowFunction,
        args: &[usize],
        given: &Order,
    ) -> Result<Plan> {
        let is_rank =
            matches!(function, WindowFunction::Numbering(n, _) if n != Numbering::RowNumber);
        let top = |order: Vec<SortKey>| {
            let own = order.into_iter().map(|key| SortKey { column: args[key.column], ..key });
            let own: Vec<SortKey> = own.collect();
            let order = match own.as_slice() {
                // A rank is about ties, so they are left as they are.
                _ if is_rank => own,
                [] => given.all(),
                _ => given.clone().sorted_by(&own).decisive(),
            };
            Top { partition: partition.clone(), order, ..Top::default() }
        };
        let key = |(right, &left)| JoinKey { left, right, null_safe: true };
        let mut on: Vec<_> = partition.iter().enumerate().map(key).collect();
        let width = plan.width();
        Ok(match function {
            WindowFunction::Numbering(numbering, order) => {
                plan.top_k(Top { numbering: Some(numbering), ..top(order) })
            }
            WindowFunction::Aggregate(aggregate) => {
                let aggregate = given.feed(aggregate.map_columns(|arg| args[arg]));
                let totals = self.budget.repeat(&plan)?.aggregate(partition, vec![aggregate]);
                plan.join(JoinKind::Inner, totals, on, None)
            }
            WindowFunction::First(order) => {
                let firsts = self
                    .budget
                    .repeat(&plan)?
                    .top_k(Top { limit: Some(Expr::literal(1_i64)), ..top(order) });
                plan.join(
                    JoinKind::Inner,
                    firsts.select(partition.into_iter().chain([args[0]])),
                    on,
                    None,
                )
            }
            WindowFunction::Neighbour(distance, order) => {
                let rows = plan.top_k(Top { numbering: Some(Numbering::RowNumber), ..top(order) });
                let mut exprs: Vec<_> = partition.iter().copied().map(Expr::Column).collect();
                exprs.extend([
                    Expr::Column(width).minus(Expr::literal(distance)),
                    Expr::Column(args[0]),
                ]);
                let neighbours = self.budget.repeat(&rows)?.project(exprs);
                on.push(JoinKey { left: width, right: partition.len(), null_safe: false });
                let place = width + 1 + partition.len();
                let [number, value, default] = [place, place + 1, args[1]].map(Expr::Column);
                let value = Expr::when(number.is_null(), default, value);
                rows.join(JoinKind::Left, neighbours, on, None)
                    .project([columns(0..width), vec![value]].concat())
            }
        })
    }
}
