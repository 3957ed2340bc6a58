//! Bounds on what one statement can make of itself.
//!
//! Short text can ask for a huge plan: each CTE that names the last one twice doubles it. So
//! whatever is used twice is copied through a [`Budget`], and whatever stacks operators calls
//! [`check`]. Every later pass, in this crate or another, may then recurse over a plan freely.

use std::cell::Cell;
use std::collections::BTreeSet;

use weir_expr::Expr;
use weir_plan::Plan;
use weir_types::{Error, Result, SqlState, ViewId};

const MAX_PLAN_DEPTH: usize = 256;
const MAX_INLINED_DEPTH: usize = 500;
const MAX_OPERATORS: usize = 5000;
const MAX_COPIED_NODES: usize = 1_000_000;
/// About what each of those costs, from its copying to its optimizing.
const COPIED_NODE_FUEL: u64 = 1024;

/// A column that `*` stands for has a name and a type as well, and a whole row has those as constants.
pub(crate) const STAR_FIELD_NODES: usize = 2;
pub(crate) const ROW_FIELD_NODES: usize = 8;
/// So many names are compared, or copied, in the time that a node takes.
pub(crate) const COMPARED_NAMES_PER_NODE: usize = 256;
pub(crate) const COPIED_NAMES_PER_NODE: usize = 8;
/// About the memory that a node takes.
const NODE_BYTES: usize = 64;

/// What the scanner may [read again](crate::rescan) of one text: a run of about 8,000 operator characters.
pub(crate) const MAX_RESCANNED_BYTES: u64 = 1 << 25;
pub(crate) const RESCANNED_BYTE_FUEL: u64 = 8;
/// So much of each run is not counted.
pub(crate) const SHORT_OPERATOR_BYTES: usize = 8;

/// What the parser's [copies](crate::footprint) of the right side of `SET (a, b) = ...` may take: enough for 400 columns.
pub(crate) const MAX_COPIED_TREE_BYTES: usize = 256 << 20;
/// More `SET` lists within each other than a tree can be deep.
pub(crate) const MAX_NESTED_SET_LISTS: usize = 10_000;

/// PostgreSQL's limit on the columns of a join.
const MAX_WIDTH: usize = 32767;

/// The size beyond which an expression is neither inlined into nor duplicated by the optimizer.
pub(crate) const SMALL_EXPR_NODES: usize = 128;

/// The longest text of a query.
pub(crate) const MAX_TEXT_BYTES: usize = 8 << 20;
/// Room in the statement of a restore for all but the schema.
pub(crate) const RESTORE_CALL_BYTES: usize = 64 << 10;
/// How many times larger than the schema the catalog may be, with what Weir has made for views.
pub(crate) const MAX_CATALOG_GROWTH: usize = 2;

/// How much more a statement may copy.
pub(crate) struct Budget {
    nodes: Cell<usize>,
    /// The plain views that call a volatile function, which a plan does not show until they are inlined.
    volatile_views: BTreeSet<ViewId>,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { nodes: Cell::new(MAX_COPIED_NODES), volatile_views: BTreeSet::new() }
    }
}

impl Budget {
    /// Once this has failed it always does, so a caller that only tries something cannot hide that.
    pub fn charge(&self, nodes: usize) -> Result<()> {
        self.nodes.set(self.nodes.get().saturating_sub(nodes));
        if self.nodes.get() == 0 {
            return Err(too_complex());
        }
        weir_types::fuel::foresee(nodes as u64 * COPIED_NODE_FUEL)
    }

    /// Pays for an expression that was not written out in the statement, with the memory of its constants.
    pub fn charge_made(&self, expr: &Expr) -> Result<()> {
        self.charge(weight(expr))
    }

    /// A copy that is sure to have the same value as `expr`.
    pub fn repeat_expr(&mut self, expr: &Expr) -> Result<Expr> {
        if expr.is_volatile() {
            return Err(volatile_twice());
        }
        self.charge(size(expr))?;
        Ok(expr.clone())
    }

    /// `formula`, with a [copy](Self::repeat_expr) of `value` for each mention of a column. All are paid for before any is made.
    pub fn applied(&mut self, formula: &Expr, value: &Expr) -> Result<Expr> {
        let value = self.repeat_expr(value)?;
        let mut mentions = 0_usize;
        formula.visit(&mut |node| mentions += usize::from(node.as_column().is_some()));
        self.charge_made(formula)?;
        self.charge(mentions.saturating_mul(weight(&value)))?;
        Ok(formula.replace_columns(|_| value.clone()))
    }

    /// A copy that is sure to have the same rows as `plan`.
    pub fn repeat(&mut self, plan: &Plan) -> Result<Plan> {
        if self.is_volatile(plan) {
            return Err(volatile_twice());
        }
        self.copy(plan)
    }

    /// Takes note that the plain view `id` stands for `plan`.
    pub fn note_view(&mut self, id: ViewId, plan: &Plan) {
        if self.is_volatile(plan) {
            self.volatile_views.insert(id);
        }
    }

    /// Whether running `plan` twice may give other rows.
    pub fn is_volatile(&self, plan: &Plan) -> bool {
        plan.operators().any(|operator| match operator {
            Plan::View { id, .. } => self.volatile_views.contains(id),
            _ => operator.exprs().into_iter().any(Expr::is_volatile),
        })
    }

    /// A copy of `plan`, whose volatile expressions will be evaluated afresh.
    pub fn copy(&mut self, plan: &Plan) -> Result<Plan> {
        for operator in plan.operators() {
            self.charge(1 + operator.exprs().into_iter().map(size).sum::<usize>())?;
        }
        Ok(plan.clone())
    }
}

/// Refuses a plan that is too deep, too wide or too large.
pub(crate) fn check(plan: &Plan) -> Result<()> {
    let mut stack = vec![(plan, 1)];
    let mut operators = 0;
    while let Some((plan, depth)) = stack.pop() {
        operators += 1;
        if depth > MAX_PLAN_DEPTH || operators > MAX_OPERATORS {
            return Err(too_complex());
        }
        stack.extend(plan.children().into_iter().map(|input| (input, depth + 1)));
    }
    if plan.width() > MAX_WIDTH { Err(too_complex()) } else { Ok(()) }
}

/// Refuses an expression that inlining has made too deep.
pub(crate) fn check_expr(expr: &Expr) -> Result<()> {
    let mut level = vec![expr];
    for _ in 0..MAX_INLINED_DEPTH {
        level = level.into_iter().flat_map(Expr::children).collect();
        if level.is_empty() {
            return Ok(());
        }
    }
    Err(too_complex())
}

/// The number of nodes in `expr`.
pub(crate) fn size(expr: &Expr) -> usize {
    let mut nodes = 0;
    expr.visit(&mut |_| nodes += 1);
    nodes
}

/// Likewise, with the memory of its constants counted as more nodes.
fn weight(expr: &Expr) -> usize {
    let mut bytes = 0;
    expr.visit(&mut |node| bytes += node.as_literal().map_or(0, |value| value.heap_size()));
    size(expr) + bytes / NODE_BYTES
}

pub(crate) fn too_complex() -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .with_hint("Use fewer joins, subqueries or layers of views.")
}

pub(crate) fn volatile_twice() -> Error {
    Error::unsupported("a volatile function whose result is needed in two places")
}
