//! The last step of each ordered-set aggregate. It is given the group's values in order, with no NULL.

use weir_types::{Error, Result, SqlState, Value};

use super::array::try_collect;
use super::{Args, ok};
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    lenient("sorted percentile_cont(T[], T) -> T", |a| each(a, &a.values[1], continuous)),
    lenient("sorted percentile_disc(T[], T) -> T", |a| each(a, &a.values[1], discrete)),
    strict("sorted mode(T[]) -> T", mode),
];

type Percentile = fn(&[Value], f64) -> Result<Value>;

/// The percentile at a fraction, or at each of an array of them.
fn each(a: Args, fractions: &Value, percentile: Percentile) -> Result<Value> {
    match (fractions, a.values[0].as_array()) {
        (Value::Float(fraction), _) if !(0.0..=1.0).contains(fraction) => {
            let message = format!("percentile value {fraction} is not between 0 and 1");
            Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
        }
        (Value::Float(fraction), Some(sorted @ [_, ..])) => percentile(sorted, *fraction),
        (Value::Array(all), Some(_)) => try_collect(all.iter().map(|one| each(a, one, percentile))),
        _ => Ok(Value::Null),
    }
}

fn discrete(sorted: &[Value], fraction: f64) -> Result<Value> {
    Ok(sorted[((fraction * sorted.len() as f64).ceil() as usize).max(1) - 1].clone())
}

fn continuous(sorted: &[Value], fraction: f64) -> Result<Value> {
    let place = fraction * (sorted.len() - 1) as f64;
    match (&sorted[place.floor() as usize], &sorted[place.ceil() as usize], place.fract()) {
        (exact, _, 0.0) => Ok(exact.clone()),
        (Value::Float(low), Value::Float(high), part) => ok(low + part * (high - low)),
        (Value::Interval(low), Value::Interval(high), part) => {
            ok(high.minus(*low)?.scaled(|field| field * part)?.plus(*low)?)
        }
        (other, ..) => unreachable!("{other:?} cannot be interpolated"),
    }
}

/// Of values that are equally frequent, the first.
fn mode(a: Args) -> Result<Value> {
    let runs = a.array(0).chunk_by(|a, b| a.sql_cmp(b).is_eq());
    ok(runs.min_by_key(|run| std::cmp::Reverse(run.len())).map(|run| run[0].clone()))
}
