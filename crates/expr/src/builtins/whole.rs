//! Functions of numbers that give whole ones: common divisors and multiples, and the buckets of a histogram.

use weir_types::{Error, Result, SqlState, Type, Value};

use super::{Args, ok};
use crate::function::{Builtin, refused, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("gcd(int4, int4) -> int4", |a| fit(gcd(a), &Type::Int4)),
    strict("gcd(int8, int8) -> int8", |a| fit(gcd(a), &Type::Int8)),
    strict("lcm(int4, int4) -> int4", |a| fit(lcm(a), &Type::Int4)),
    strict("lcm(int8, int8) -> int8", |a| fit(lcm(a), &Type::Int8)),
    strict("width_bucket(float8, float8, float8, int4) -> int4", width_bucket),
    strict("width_bucket(numeric, numeric, numeric, int4) -> int4", width_bucket),
    refused("gcd(numeric, numeric) -> numeric"),
    refused("lcm(numeric, numeric) -> numeric"),
    refused("width_bucket(T, T[]) -> int4"),
];

fn fit(int: i128, ty: &Type) -> Result<Value> {
    Value::int(int.try_into().ok(), ty)
}

fn gcd(a: Args) -> i128 {
    let (mut first, mut second) = (i128::from(a.int(0)), i128::from(a.int(1)));
    while second != 0 {
        (first, second) = (second, first % second);
    }
    first.abs()
}

fn lcm(a: Args) -> i128 {
    (i128::from(a.int(0)) * i128::from(a.int(1))).abs() / gcd(a).max(1)
}

fn width_bucket(a: Args) -> Result<Value> {
    let ([value, start, end], count) = ([0, 1, 2].map(|at| &a.values[at]), a.int(3));
    let kind = |number: &Value| match number {
        Value::Numeric(it) => (it.is_nan(), it.is_finite()),
        Value::Float(it) => (it.is_nan(), it.is_finite()),
        other => unreachable!("{other:?} was passed as a number"),
    };
    let direction = start.sql_cmp(end);
    let faults = [
        (count <= 0, "count must be greater than zero"),
        (kind(value).0, "operand, lower bound, and upper bound cannot be NaN"),
        (!kind(start).1 || !kind(end).1, "lower and upper bounds must be finite"),
        (direction.is_eq(), "lower bound cannot equal upper bound"),
    ];
    if let Some((_, message)) = faults.into_iter().find(|(applies, _)| *applies) {
        return Err(Error::new(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, message));
    } else if value.sql_cmp(start) == direction {
        return ok(0);
    }
    let before = if value.sql_cmp(end) != direction {
        count
    } else if let Value::Float(value) = value {
        let (scaled, width) = (count as f64 * (value - a.float(1)), a.float(2) - a.float(1));
        if scaled.is_infinite() || width.is_infinite() {
            return Err(super::wraps_around());
        }
        (scaled / width + 1.0) as i64 - 1
    } else {
        let from_start = |it: &Value| a.call("-(numeric, numeric)", &[it.clone(), start.clone()]);
        let scaled =
            a.call("*(numeric, numeric)", &[from_start(value)?, Value::Numeric(count.into())])?;
        let share = a.call("/(numeric, numeric)", &[scaled, from_start(end)?])?;
        let whole = [a.call("floor(numeric)", &[share])?];
        Args { values: &whole, ..a }.numeric(0).to_i64().unwrap_or(count)
    };
    Value::int(Some(before + 1), &Type::Int4)
}
