//! Functions that yield rows.
//!
//! Each is a pure function of its arguments, so retracting an input row retracts exactly the rows
//! that it once yielded. Rows come lazily: a series can be far longer than memory.

use serde::{Deserialize, Serialize};
use weir_expr::{Context, Expr};
use weir_types::array::flatten;
use weir_types::datetime::{DAY, HOUR, Zone};
use weir_types::{Error, Interval, Result, SqlState, Value};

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

/// The functions that yield rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableFunctionKind {
    /// The integers or timestamps from a start to a stop, by a step, and in a time zone if one follows.
    Series,
    /// The elements of some arrays, side by side, the shorter ones padded with NULLs.
    Unnest,
    /// The same, but of only their first dimension, so that each array can hold a column of any type.
    Columns,
}

impl TableFunctionKind {
    /// The function's name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            TableFunctionKind::Series => "generate_series",
            TableFunctionKind::Unnest | TableFunctionKind::Columns => "unnest",
        }
    }
}

type Rows = Box<dyn Iterator<Item = Vec<Value>> + Send>;

impl TableFunction {
    /// The number of columns that it adds.
    pub fn width(&self) -> usize {
        let values = if self.kind == TableFunctionKind::Series { 1 } else { self.args.len() };
        values + usize::from(self.ordinality)
    }

    /// What it yields for `input`: each item is the columns to append to a copy of `input`.
    pub fn rows(
        &self,
        input: &[Value],
        context: &Context,
    ) -> Result<impl Iterator<Item = Vec<Value>> + Send + use<>> {
        let args = weir_expr::evaluate(&self.args, input, context)?.to_vec();
        let rows: Rows = match (self.kind, args.as_slice()) {
            (TableFunctionKind::Unnest, _) => {
                Box::new(side_by_side(args.into_iter().map(flatten).collect()))
            }
            (TableFunctionKind::Columns, _) => Box::new(side_by_side(args)),
            _ if args.contains(&Value::Null) => Box::new(std::iter::empty()),
            (_, &[Value::Int(start), Value::Int(stop), Value::Int(step)]) => {
                let numbers = series(start, stop, step, move |n| n.checked_add(step))?;
                Box::new(numbers.map(|number| vec![Value::Int(number)]))
            }
            (
                _,
                &[
                    Value::Timestamp(start),
                    Value::Timestamp(stop),
                    Value::Interval(step),
                    ref zone @ ..,
                ],
            ) => {
                let direction = step.span().signum() as i64;
                let zone = Zone::of_session(zone.first().and_then(Value::as_str).unwrap_or("UTC"))?;
                check_step(stop, step, &zone)?;
                let times =
                    series(start, stop, direction, move |time| zone.after(time, step).ok())?;
                Box::new(times.map(|time| vec![Value::Timestamp(time)]))
            }
            (kind, args) => panic!("{} was bound to {args:?}", kind.name()),
        };
        let ordinality = self.ordinality;
        Ok(rows.zip(1..).map(move |(mut row, number)| {
            row.extend(ordinality.then_some(Value::Int(number)));
            row
        }))
    }
}

fn side_by_side(arrays: Vec<Value>) -> impl Iterator<Item = Vec<Value>> {
    let longest = arrays.iter().filter_map(Value::as_array).map(<[Value]>::len).max().unwrap_or(0);
    let element = |array: &Value, index: usize| array.as_array()?.get(index).cloned();
    (0..longest)
        .map(move |i| arrays.iter().map(|array| element(array, i).unwrap_or_default()).collect())
}

/// Refuses the series of times that PostgreSQL would not end by passing `stop`.
fn check_step(stop: i64, step: Interval, zone: &Zone) -> Result<()> {
    // Months and days differ in length, so fields of both signs that nearly cancel may go either way.
    let fields @ [months, days, _] = step.fields();
    let slack = months.abs() * i128::from(3 * DAY) + days.signum().abs() * i128::from(2 * HOUR);
    let has_both_signs =
        fields.iter().any(|&field| field < 0) && fields.iter().any(|&field| field > 0);
    if has_both_signs && step.span() != 0 && step.span().abs() <= slack
        || zone.after(stop, step).is_err()
    {
        return Err(Error::unsupported(
            "a series of times that may turn back, or leave their range,",
        ));
    }
    Ok(())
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
