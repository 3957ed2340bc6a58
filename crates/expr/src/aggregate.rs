//! Aggregate calls, and how to compute one in two stages.
//!
//! A split aggregate gives exactly the value that the unsplit one would, however the rows are
//! divided, because partial sums are exact.

use serde::{Deserialize, Serialize};
use weir_types::{Type, Value};

use crate::cast::Method;
use crate::{Cast, Comparison, Expr, Function, SortKey};

/// What an aggregate computes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    /// The rows whose argument is not NULL; with no argument, all rows.
    Count,
    /// The exact sum, converted to this type at the end.
    Sum(Type),
    /// The mean, as a `numeric`, a `double precision` or an `interval`.
    Avg(Type),
    /// The least value, of any type.
    Min,
    /// The greatest value, of any type.
    Max,
    /// Whether all are true.
    BoolAnd,
    /// Whether any is true.
    BoolOr,
    /// The strings, each but the first after its separator.
    StringAgg,
    /// The values as an array.
    ArrayAgg,
    /// The documents as a `json` array. A second argument goes before each but the first, unless it is NULL.
    JsonAgg,
    /// The documents as a `jsonb` array.
    JsonbAgg,
    /// The names and documents as a `jsonb` object.
    JsonbObjectAgg,
    /// The names and documents as a `json` object, with any names that repeat.
    JsonObjectAgg,
    /// The arrays as an array of one more dimension.
    ArrayOfArrays,
    /// The bits that all have.
    BitAnd,
    /// The bits that any has.
    BitOr,
    /// The bits that an odd number have.
    BitXor,
}

impl AggregateFunction {
    /// Its name in SQL.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Count => "count",
            Self::Sum(_) => "sum",
            Self::Avg(_) => "avg",
            Self::Min => "min",
            Self::Max => "max",
            Self::BoolAnd => "bool_and",
            Self::BoolOr => "bool_or",
            Self::StringAgg => "string_agg",
            Self::ArrayAgg | Self::ArrayOfArrays => "array_agg",
            Self::BitAnd => "bit_and",
            Self::BitOr => "bit_or",
            Self::BitXor => "bit_xor",
            Self::JsonObjectAgg => "json_object_agg",
            Self::JsonAgg => "json_agg",
            Self::JsonbAgg => "jsonb_agg",
            Self::JsonbObjectAgg => "jsonb_object_agg",
        }
    }

    /// Whether a few large values can give a result that is too large. A `bigint` is the sum of smaller integers.
    pub fn can_overflow(&self) -> bool {
        use AggregateFunction::{BoolAnd, BoolOr, Count, Max, Min, Sum};
        !matches!(self, Count | Sum(Type::Int8) | Min | Max | BoolAnd | BoolOr)
            && !self.is_bitwise()
    }

    pub(crate) fn is_bitwise(&self) -> bool {
        matches!(self, Self::BitAnd | Self::BitOr | Self::BitXor)
    }

    /// Whether it fails for a row whose first argument is NULL.
    pub fn refuses_null(&self) -> bool {
        matches!(self, Self::JsonObjectAgg | Self::JsonbObjectAgg | Self::ArrayOfArrays)
    }

    /// Whether the order of the rows can matter.
    pub fn is_ordered(&self) -> bool {
        matches!(
            self,
            Self::StringAgg
                | Self::ArrayAgg
                | Self::JsonAgg
                | Self::JsonbAgg
                | Self::JsonbObjectAgg
                | Self::JsonObjectAgg
                | Self::ArrayOfArrays
        )
    }
}

/// A call of an aggregate function. Its expressions and sort keys all refer to the input row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// What it computes.
    pub function: AggregateFunction,
    /// Its arguments.
    pub args: Vec<Expr>,
    /// Whether equal arguments count once.
    pub distinct: bool,
    /// Which rows count.
    pub filter: Option<Expr>,
    /// The order in which rows count. Ties break by the arguments.
    pub order: Vec<SortKey>,
}

/// An aggregate in two stages.
#[derive(Clone, Debug)]
pub struct Split {
    /// Computed over each part of the input.
    pub partial: Vec<Aggregate>,
    /// Computed over the parts, where column `i` is `partial[i]`.
    pub merge: Vec<Aggregate>,
    /// The result, where column `i` is `merge[i]`.
    pub finish: Expr,
}

impl Aggregate {
    /// A call with no `DISTINCT`, `FILTER` or `ORDER BY`.
    pub fn new(function: AggregateFunction, args: Vec<Expr>) -> Self {
        Self { function, args, distinct: false, filter: None, order: Vec::new() }
    }

    /// `count(*)`.
    pub fn count_rows() -> Self {
        Self::new(AggregateFunction::Count, Vec::new())
    }

    /// Has `json_agg` start a line for each value, as PostgreSQL's does for arrays and rows.
    pub fn break_lines(&mut self) {
        if self.function == AggregateFunction::JsonAgg {
            self.args.push(Expr::literal("\n "));
        }
    }

    /// The arguments and the filter.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.args.iter().chain(&self.filter)
    }

    /// The arguments and the filter, to change.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.args.iter_mut().chain(&mut self.filter)
    }

    /// The input columns that it reads.
    pub fn columns(&self) -> std::collections::BTreeSet<usize> {
        self.exprs()
            .flat_map(Expr::columns)
            .chain(self.order.iter().map(|key| key.column))
            .collect()
    }

    /// The same call over renumbered columns.
    #[must_use]
    pub fn map_columns(&self, mut f: impl FnMut(usize) -> usize) -> Self {
        let mut copy = self.clone();
        copy.exprs_mut().for_each(|expr| *expr = expr.map_columns(&mut f));
        copy.order.iter_mut().for_each(|key| key.column = f(key.column));
        copy
    }

    /// Whether its state stays the same size however many rows it has seen.
    pub fn is_linear(&self) -> bool {
        use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Sum};
        matches!(self.function, BoolAnd | BoolOr)
            || !self.distinct && matches!(self.function, Count | Sum(_) | Avg(_))
    }

    /// Whether `aggregates` may be computed for a row which their author is not to see: no choice of constants
    /// makes them fail, or use up the row's fuel.
    pub fn are_leakproof(aggregates: &[Aggregate]) -> bool {
        /// Whether `term` is a column or an integer. A sum of any other constant could be made to overflow.
        fn is_modest(term: &Expr) -> bool {
            match term {
                Expr::Column(_) | Expr::Literal(Value::Null | Value::Int(_)) => true,
                Expr::Coalesce(terms) => terms.iter().all(is_modest),
                Expr::Case { branches, otherwise } => {
                    branches.iter().all(|(_, then)| is_modest(then)) && is_modest(otherwise)
                }
                _ => false,
            }
        }
        // This call, which a split adds, cannot fail.
        let computed = |expr: &Expr| match expr {
            Expr::Call(function, args) if *function == is_minus_zero() => args[0].clone(),
            _ => expr.clone(),
        };
        let mut exprs = aggregates.iter().flat_map(Self::exprs).map(computed).collect();
        let adds = |of: &&Self| {
            matches!(of.function, AggregateFunction::Sum(_) | AggregateFunction::Avg(_))
        };
        Expr::keep_leakproof(&mut exprs).is_empty()
            && aggregates.iter().filter(adds).flat_map(|of| &of.args).all(is_modest)
    }

    /// The same result in two stages, unless the second would need every row.
    pub fn split(&self) -> Option<Split> {
        use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
        let exact = |ty: &Type| {
            Sum(if *ty == Type::Interval { Type::Interval } else { Type::Numeric(None) })
        };
        let first = Expr::Column(0);
        let (stages, finish) = match &self.function {
            same @ (Min | Max | BoolAnd | BoolOr) => (vec![(same.clone(), same.clone())], first),
            _ if self.distinct => return None,
            Count => {
                (vec![(Count, Sum(Type::Int8))], Expr::Coalesce(vec![first, Expr::literal(0)]))
            }
            Sum(ty @ (Type::Float4 | Type::Float8)) => return Some(self.split_float_sum(ty)),
            Sum(ty) => (vec![(exact(ty), Sum(ty.clone()))], first),
            Avg(ty) => {
                let (divide, count) = division(ty);
                let finish = Expr::Call(divide, vec![first, Expr::Column(1)]);
                (vec![(exact(ty), Sum(ty.clone())), (Count, Sum(count))], finish)
            }
            _ => return None,
        };
        let (mut partial, mut merge) = (Vec::new(), Vec::new());
        for (column, (below, above)) in stages.into_iter().enumerate() {
            partial.push(Self { function: below, ..self.clone() });
            merge.push(Self::new(above, vec![Expr::Column(column)]));
        }
        Some(Split { partial, merge, finish })
    }

    /// Its value for one row that is repeated so many `times`, which is at least once. This is known of the
    /// stages of a [`split`](Self::split).
    pub fn of_copies(&self, times: Expr) -> Option<Expr> {
        use AggregateFunction::{BoolAnd, BoolOr, Count, Max, Min, Sum};
        let nothing = if self.function == Count { Expr::literal(0_i64) } else { Expr::NULL };
        let value = match (&self.function, &self.args[..]) {
            (Min | Max | BoolAnd | BoolOr, [arg]) => arg.clone(),
            _ if self.distinct => return None,
            (Count, []) => times,
            (Count, [arg]) => Expr::when(arg.clone().is_null(), nothing.clone(), times),
            (Sum(ty), [arg]) => {
                let function = Function::known("sum of copies(T, int8)");
                let exact = Expr::Call(function, vec![arg.clone(), times]);
                let (from, to) = (Type::Numeric(None), ty.clone());
                match ty {
                    Type::Numeric(None) | Type::Interval => exact,
                    _ => Expr::Cast(
                        Box::new(Cast { from, to, method: Method::Assign, zone: None }),
                        Box::new(exact),
                    ),
                }
            }
            _ => return None,
        };
        Some(match self.filter.clone() {
            Some(filter) => Expr::when(filter, value, nothing),
            None => value,
        })
    }

    /// Its value for rows that have these `values` as its argument, if it is of a kind that merges partial
    /// aggregates. There is at least one.
    pub fn of_values(&self, values: Vec<Expr>) -> Option<Expr> {
        use AggregateFunction::{BoolAnd, BoolOr, Max, Min, Sum};
        (self.filter.is_none() && !self.distinct).then_some(())?;
        let mut values = values.into_iter();
        let mut merged = values.next()?;
        for value in values {
            let (a, b) = (merged.clone(), value.clone());
            let of_both = match self.function {
                Min | BoolAnd => Expr::when(a.compare(Comparison::Gt, b.clone()), b, Expr::NULL),
                Max | BoolOr => Expr::when(a.compare(Comparison::Lt, b.clone()), b, Expr::NULL),
                Sum(_) => Expr::Call(Function::known("sum of both(T, T)"), vec![a, b]),
                _ => return None,
            };
            merged = Expr::Coalesce(vec![of_both, merged, value]);
        }
        let is_merging = matches!(self.function, Min | Max | BoolAnd | BoolOr | Sum(_));
        Self::new(self.function.clone(), vec![merged])
            .of_copies(Expr::literal(1_i64))
            .filter(|_| is_merging)
    }

    /// The parts are added up as numerics, which are exact but have no `-0`.
    fn split_float_sum(&self, ty: &Type) -> Split {
        use AggregateFunction::{BoolAnd, Sum};
        // The terms need not be floats: this may be the second stage of a sum or of an average.
        let test = Expr::Call(is_minus_zero(), self.args.clone());
        let [sum, is_minus_zero] = [0, 1].map(Expr::Column);
        Split {
            partial: vec![
                Self { function: Sum(Type::Numeric(None)), ..self.clone() },
                Self { function: BoolAnd, args: vec![test], ..self.clone() },
            ],
            merge: vec![
                Self::new(Sum(ty.clone()), vec![sum.clone()]),
                Self::new(BoolAnd, vec![is_minus_zero.clone()]),
            ],
            finish: Expr::when(is_minus_zero, Expr::literal(-0.0), sum),
        }
    }
}

fn is_minus_zero() -> Function {
    Function::known("is minus zero(T)")
}

/// What divides a sum of this type by a count, and the type that it takes the count in.
pub(crate) fn division(sum: &Type) -> (Function, Type) {
    match sum {
        Type::Interval => (Function::known("/(interval, float8)"), Type::Float8),
        Type::Float8 => (Function::known("/(float8, float8)"), Type::Float8),
        _ => (Function::known("/(numeric, numeric)"), Type::Numeric(None)),
    }
}
