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
    /// The elements of an array.
    Unnest,
}

impl TableFunctionKind {
    /// The function's name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            TableFunctionKind::Series => "generate_series",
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
            ) => integer_series(start, stop, step)?,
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

fn integer_series(start: i64, stop: i64, step: i64) -> Result<Values> {
    if step == 0 {
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let series = std::iter::successors(Some(start), move |n| n.checked_add(step));
    let within = move |n: &i64| if step > 0 { *n <= stop } else { *n >= stop };
    Ok(Box::new(series.take_while(within).map(Value::Int)))
}
