//! Stand-ins for values that an expression cannot name yet.
//!
//! To a subquery, a column of the query around it is a parameter: a constant that arrives later.
//! So a symbol is spelled as an [`Expr::Param`] with a number that no client can use, and plans need
//! no second, correlated form. No symbol leaves this crate.

use weir_expr::Expr;
use weir_plan::Plan;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Symbol {
    /// An aggregate, window function, set-returning function or subquery, by the binder's number.
    Deferred(usize),
    /// A value from the row of an enclosing query.
    Outer {
        /// That query's nesting level, counted from the outermost.
        level: usize,
        /// Which value.
        index: usize,
    },
}

const SHIFT: u32 = 32;

impl Symbol {
    pub fn of(expr: &Expr) -> Option<Symbol> {
        let &Expr::Param(number) = expr else { return None };
        let index = number & ((1 << SHIFT) - 1);
        match number >> SHIFT {
            0 => None,
            1 => Some(Symbol::Deferred(index)),
            space => Some(Symbol::Outer { level: space - 2, index }),
        }
    }

    pub fn expr(self) -> Expr {
        Expr::Param(match self {
            Symbol::Deferred(index) => 1 << SHIFT | index,
            Symbol::Outer { level, index } => (level + 2) << SHIFT | index,
        })
    }
}

/// The number of the deferred value that `expr` stands for, if it is just that.
pub(crate) fn as_deferred(expr: &Expr) -> Option<usize> {
    if let Symbol::Deferred(index) = Symbol::of(expr)? { Some(index) } else { None }
}

/// One enclosing query, as its subqueries see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Level(pub usize);

impl Level {
    /// A reference to one of this level's values.
    pub fn value(self, index: usize) -> Expr {
        Symbol::Outer { level: self.0, index }.expr()
    }

    /// Which of this level's values `expr` is, if it is just that.
    pub fn index_of(self, expr: &Expr) -> Option<usize> {
        match Symbol::of(expr)? {
            Symbol::Outer { level, index } if level == self.0 => Some(index),
            _ => None,
        }
    }

    pub fn is_in(self, expr: &Expr) -> bool {
        expr.contains(&|node| self.index_of(node).is_some())
    }

    pub fn is_in_plan(self, plan: &Plan) -> bool {
        plan.operators().flat_map(Plan::exprs).any(|expr| self.is_in(expr))
    }

    /// The values of this level that `plan` refers to, in order.
    pub fn used_by(self, plan: &Plan) -> Vec<usize> {
        let mut used = std::collections::BTreeSet::new();
        for expr in plan.operators().flat_map(Plan::exprs) {
            expr.visit(&mut |node| used.extend(self.index_of(node)));
        }
        used.into_iter().collect()
    }

    /// Puts `f(index)` in place of each reference to this level.
    pub fn replace(self, expr: &mut Expr, f: &impl Fn(usize) -> Expr) {
        expr.visit_mut(&mut |node| {
            if let Some(index) = self.index_of(node) {
                *node = f(index);
            }
        });
    }

    pub fn replace_in_plan(self, plan: &mut Plan, f: &impl Fn(usize) -> Expr) {
        plan.exprs_mut().into_iter().for_each(|expr| self.replace(expr, f));
        plan.children_mut().into_iter().for_each(|input| self.replace_in_plan(input, f));
    }
}

/// The innermost of the enclosing queries that `plan` takes a value from.
pub(crate) fn innermost_level(plan: &Plan) -> Option<usize> {
    let mut innermost = None;
    for expr in plan.operators().flat_map(Plan::exprs) {
        expr.visit(&mut |node| {
            if let Some(Symbol::Outer { level, .. }) = Symbol::of(node) {
                innermost = innermost.max(Some(level));
            }
        });
    }
    innermost
}
