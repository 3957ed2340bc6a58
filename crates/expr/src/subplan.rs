//! Calls of *subplans*: subqueries that are run anew whenever an expression reaches them, and not as joins.
//!
//! An expression knows one only by its number in the statement, and [`Effects`](crate::Effects) runs it.

use crate::{Expr, Function};

/// A subplan takes its arguments as parameters from this number on, which is past all of its statement's.
pub const FIRST_SUBPLAN_ARGUMENT: usize = 1 << 31;

impl Expr {
    /// The value of a subplan for these `arguments`. Copies of the call have one value while one row is computed.
    pub fn subplan(number: usize, arguments: Vec<Expr>) -> Expr {
        let arguments = [Expr::literal(number as i64)].into_iter().chain(arguments);
        Expr::Call(Function::known("run subplan(int4, T?...)"), arguments.collect())
    }

    /// The number of the subplan, if it is just such a call.
    pub fn as_subplan(&self) -> Option<usize> {
        match self {
            Self::Call(function, arguments) if function.name() == "run subplan" => {
                arguments[0].as_literal()?.as_int().map(|number| number as usize)
            }
            _ => None,
        }
    }

    /// Whether it is or holds such a call.
    pub fn runs_subplan(&self) -> bool {
        self.contains(&|expr| expr.as_subplan().is_some())
    }
}
