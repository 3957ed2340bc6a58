//! Functions that yield rows.
//!
//! Each is a pure function of its arguments, so retracting an input row retracts exactly the rows
//! that it once yielded. Rows come lazily: a series can be far longer than memory.

use serde::{Deserialize, Serialize};
use weir_expr::{Context, Expr};
use weir_types::{Error, Result, SqlState, Value};

/// A call of a function that yields rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableFunction {
    /// The function.
    pub kind: TableFunctionKind,
    /// Its arguments.
    pub args: Vec<Expr>,
    /// Whether each row ends with its number, from 1.
    pub ordinality: bool,
}

/// A function that yields one value to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableFunctionKind {
    /// The integers from a start to a stop, by a step.
    Series,
    /// The timestamps from a start to a stop, by an interval.
    TimeSeries,
    /// The elements of an array.
    Unnest,
}

impl TableFunctionKind {
    /// The function's name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            TableFunctionKind::Series | TableFunctionKind::TimeSeries => "generate_series",
            TableFunctionKind::Unnest => "unnest",
        }
    }
}

type Values = Box<dyn Iterator<Item = Value> + Send>;

impl TableFunction {
    /// The number of columns that it adds.
    pub fn width(&self) -> usize {
        1 + usize::from(self.ordinality)
    }

    /// What it yields for `input`: each item is the columns to append to a copy of `input`.
    pub fn rows(
        &self,
        input: &[Value],
        context: &Context,
    ) -> Result<impl Iterator<Item = Vec<Value>> + Send + use<>> {
        let args: Vec<Value> =
            self.args.iter().map(|arg| arg.eval(input, context)).collect::<Result<_>>()?;
        let values: Values = match (self.kind, args.as_slice()) {
            _ if args.contains(&Value::Null) => Box::new(std::iter::empty()),
            (
                TableFunctionKind::Series,
                &[Value::Int(start), Value::Int(stop), Value::Int(step)],
            ) => Box::new(series(start, stop, step, move |n| n.checked_add(step))?.map(Value::Int)),
            (
                TableFunctionKind::TimeSeries,
                &[Value::Timestamp(start), Value::Timestamp(stop), Value::Interval(step)],
            ) => {
                let next = move |time| step.after(time).ok();
                Box::new(
                    series(start, stop, step.span().signum() as i64, next)?.map(Value::Timestamp),
                )
            }
            (TableFunctionKind::Unnest, [Value::Array(array)]) => {
                let array = array.clone();
                Box::new((0..array.len()).map(move |i| array[i].clone()))
            }
            (kind, args) => panic!("{} was bound to {args:?}", kind.name()),
        };
        let ordinality = self.ordinality;
        Ok(values.zip(1..).map(move |(value, number)| match ordinality {
            true => vec![value, Value::Int(number)],
            false => vec![value],
        }))
    }
}

/// From `start` up to `stop`, or down to it if `direction` is negative.
fn series(
    start: i64,
    stop: i64,
    direction: i64,
    next: impl Fn(i64) -> Option<i64>,
) -> Result<impl Iterator<Item = i64>> {
    if direction == 0 {
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let before = move |a: i64, b: i64| if direction > 0 { a < b } else { a > b };
    // A step that gets nowhere, as from an infinite time, ends the series.
    let steps = std::iter::successors(Some(start), move |&n| next(n).filter(|&m| before(n, m)));
    Ok(steps.take_while(move |&n| !before(stop, n)))
}
