//! The expression tree, and how to build one by hand.
//!
//! Whatever a planner must recognise has a variant of its own; the rest is a [`Expr::Call`].

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use weir_types::{Error, SequenceId, Value};

use crate::{Cast, Function};

/// A scalar expression over the columns of one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    /// A column of the row.
    Column(usize),
    /// A constant.
    Literal(Value),
    /// A parameter of the statement, counted from zero.
    Param(usize),
    /// The transaction's time, or in a view the log's, as a `timestamptz`.
    Now,
    /// The next value of a sequence, as a `bigint`.
    NextValue(SequenceId),
    /// Fails if it is evaluated.
    Fail(Error),
    /// Compares two values by [`Value::sql_cmp`]; NULL if either is.
    Compare(Comparison, Box<Expr>, Box<Expr>),
    /// `IS NOT DISTINCT FROM`: equality under which NULL equals NULL.
    NotDistinct(Box<Expr>, Box<Expr>),
    /// `value op ANY (array)`. `ALL` is the negation of the opposite comparison.
    Any(Comparison, Box<Expr>, Box<Expr>),
    /// `IS NULL`.
    IsNull(Box<Expr>),
    /// `NOT`.
    Not(Box<Expr>),
    /// `AND`. A false operand outweighs a failing one, so the order of operands does not matter.
    And(Vec<Expr>),
    /// `OR`. A true operand outweighs a failing one.
    Or(Vec<Expr>),
    /// `CASE`, which evaluates only what it needs.
    Case {
        /// Conditions and their results.
        branches: Vec<(Expr, Expr)>,
        /// The result if no condition is true.
        otherwise: Box<Expr>,
    },
    /// The first operand that is not NULL; later ones are not evaluated.
    Coalesce(Vec<Expr>),
    /// `ARRAY[..]`.
    Array(Vec<Expr>),
    /// A conversion that may change or refuse the value. Those that cannot are left out.
    Cast(Box<Cast>, Box<Expr>),
    /// A built-in function or operator.
    Call(Function, Vec<Expr>),
}

/// A comparison operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    /// `=`
    Eq,
    /// `<>`
    Ne,
    /// `<`
    Lt,
    /// `<=`
    Le,
    /// `>`
    Gt,
    /// `>=`
    Ge,
}

impl Comparison {
    /// The comparison with this symbol.
    pub fn from_symbol(symbol: &str) -> Option<Self> {
        let all = [Self::Eq, Self::Ne, Self::Lt, Self::Le, Self::Gt, Self::Ge];
        all.into_iter().find(|comparison| comparison.symbol() == symbol)
    }

    /// How SQL spells it.
    pub fn symbol(self) -> &'static str {
        match self {
            Self::Eq => "=",
            Self::Ne => "<>",
            Self::Lt => "<",
            Self::Le => "<=",
            Self::Gt => ">",
            Self::Ge => ">=",
        }
    }

    /// Whether it holds for operands in this order.
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Self::Eq => order.is_eq(),
            Self::Ne => order.is_ne(),
            Self::Lt => order.is_lt(),
            Self::Le => order.is_le(),
            Self::Gt => order.is_gt(),
            Self::Ge => order.is_ge(),
        }
    }

    /// The comparison that holds with the operands swapped.
    #[must_use]
    pub fn flipped(self) -> Self {
        match self {
            Self::Eq | Self::Ne => self,
            Self::Lt => Self::Gt,
            Self::Le => Self::Ge,
            Self::Gt => Self::Lt,
            Self::Ge => Self::Le,
        }
    }

    /// The comparison that holds when this one does not.
    #[must_use]
    pub fn negated(self) -> Self {
        match self {
            Self::Eq => Self::Ne,
            Self::Ne => Self::Eq,
            Self::Lt => Self::Ge,
            Self::Le => Self::Gt,
            Self::Gt => Self::Le,
            Self::Ge => Self::Lt,
        }
    }
}

impl Expr {
    /// `NULL`.
    pub const NULL: Self = Self::Literal(Value::Null);
    /// `TRUE`.
    pub const TRUE: Self = Self::Literal(Value::Bool(true));
    /// `FALSE`.
    pub const FALSE: Self = Self::Literal(Value::Bool(false));

    /// A constant.
    pub fn literal(value: impl Into<Value>) -> Self {
        Self::Literal(value.into())
    }

    /// `self op other`.
    #[must_use]
    pub fn compare(self, comparison: Comparison, other: Self) -> Self {
        Self::Compare(comparison, Box::new(self), Box::new(other))
    }

    /// `self = other`.
    #[must_use]
    pub fn equals(self, other: Self) -> Self {
        self.compare(Comparison::Eq, other)
    }

    /// `self = ANY (array)`.
    #[must_use]
    pub fn equals_any(self, array: Self) -> Self {
        Self::Any(Comparison::Eq, Box::new(self), Box::new(array))
    }

    /// `self IS NOT DISTINCT FROM other`.
    #[must_use]
    pub fn not_distinct(self, other: Self) -> Self {
        Self::NotDistinct(Box::new(self), Box::new(other))
    }

    /// `self IS NULL`.
    #[must_use]
    pub fn is_null(self) -> Self {
        Self::IsNull(Box::new(self))
    }

    /// `self IS TRUE`.
    #[must_use]
    pub fn is_true(self) -> Self {
        Self::Coalesce(vec![self, Self::FALSE])
    }

    /// The conjunction of any number of operands, flattened.
    pub fn and(operands: impl IntoIterator<Item = Self>) -> Self {
        let operands: Vec<_> = operands.into_iter().flat_map(Self::into_conjuncts).collect();
        match <[Self; 1]>::try_from(operands) {
            Ok([only]) => only,
            Err(none) if none.is_empty() => Self::TRUE,
            Err(several) => Self::And(several),
        }
    }

    /// The disjunction of any number of operands.
    pub fn or(operands: impl IntoIterator<Item = Self>) -> Self {
        let operands: Vec<_> = operands.into_iter().filter(|e| *e != Self::FALSE).collect();
        match <[Self; 1]>::try_from(operands) {
            Ok([only]) => only,
            Err(none) if none.is_empty() => Self::FALSE,
            Err(several) => Self::Or(several),
        }
    }

    /// `CASE WHEN condition THEN then ELSE otherwise END`.
    pub fn when(condition: Self, then: Self, otherwise: Self) -> Self {
        Self::Case { branches: vec![(condition, then)], otherwise: Box::new(otherwise) }
    }

    /// `self + other`, for integers, as a `bigint`.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self::Call(Function::known("+(int8, int8)"), vec![self, other])
    }

    /// A time or a timestamp, rounded to this many digits after the point.
    #[must_use]
    pub fn rounded_time(self, digits: u8) -> Self {
        let digits = Self::literal(i32::from(digits));
        let mut call = Self::Call(Function::known("time rounded(T, int4)"), vec![self, digits]);
        call.fold_node();
        call
    }

    /// Which stretch of `2^bits` units a number or a time lies in. A greater value is never in a lesser
    /// one. With 64 bits, and for other types, there is only one.
    #[must_use]
    pub fn bucket(self, bits: u8) -> Self {
        Self::Call(
            Function::known("bucket of(T, int4)"),
            vec![self, Self::literal(i32::from(bits))],
        )
    }

    /// Whether it is a [`bucket`](Self::bucket).
    pub fn is_bucket(&self) -> bool {
        matches!(self, Self::Call(function, _) if function.name() == "bucket of")
    }

    /// `least` or `greatest` of the two, as `side` says. It passes over a NULL.
    #[must_use]
    pub fn extreme(self, side: Ordering, other: Self) -> Self {
        Self::Call(Self::extreme_function(side), vec![self, other])
    }

    /// Whether it is `other`, or an [`extreme`](Self::extreme) of that and more.
    pub fn reaches(&self, side: Ordering, other: &Self) -> bool {
        self == other
            || matches!(self, Self::Call(function, operands) if *function == Self::extreme_function(side)
                && operands.iter().any(|operand| operand.reaches(side, other)))
    }

    fn extreme_function(side: Ordering) -> Function {
        let name = if side.is_lt() { "least" } else { "greatest" };
        Function::named(name).next().expect("it is built in")
    }

    /// `self - other`, for integers, as a `bigint`.
    #[must_use]
    pub fn minus(self, other: Self) -> Self {
        Self::Call(Function::known("-(int8, int8)"), vec![self, other])
    }
}

impl std::ops::Not for Expr {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Not(operand) => *operand,
            Self::Compare(comparison, left, right) => {
                Self::Compare(comparison.negated(), left, right)
            }
            Self::Literal(Value::Bool(bool)) => Self::literal(!bool),
            _ => Self::Not(Box::new(self)),
        }
    }
}
