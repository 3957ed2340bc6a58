//! Arithmetic and mathematical functions. A result that its type cannot hold is an error.

use std::f64::consts::PI;

use weir_types::Type::{Int2, Int4, Int8};
use weir_types::{Error, Numeric, Result, Rounding, SqlState, Type, Value};

use super::{Args, ok, picture};
use crate::cast::{Method, convert};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("bucket of(T, int4) -> int8", bucket),
    strict("sum of copies(T, int8) -> T", |a| crate::sum::exact(&[a.first()], a.int(1))),
    strict("sum of both(T, T) -> T", |a| crate::sum::exact(a.values, 1)),

    strict("+(int2, int2) -> int2", |a| Value::int(a.int(0).checked_add(a.int(1)), &Int2)),
    strict("-(int2, int2) -> int2", |a| Value::int(a.int(0).checked_sub(a.int(1)), &Int2)),
    strict("*(int2, int2) -> int2", |a| Value::int(a.int(0).checked_mul(a.int(1)), &Int2)),
    strict("/(int2, int2) -> int2", |a| Value::int(a.int(0).checked_div(divisor(a)?), &Int2)),
    strict("%(int2, int2) -> int2", remainder),
    strict("mod(int2, int2) -> int2", remainder),
    strict("+(int2) -> int2", |a| Ok(a.first())),
    strict("-(int2) -> int2", |a| Value::int(a.int(0).checked_neg(), &Int2)),
    strict("abs(int2) -> int2", |a| Value::int(a.int(0).checked_abs(), &Int2)),
    strict("&(int2, int2) -> int2", |a| ok(a.int(0) & a.int(1))),
    strict("|(int2, int2) -> int2", |a| ok(a.int(0) | a.int(1))),
    strict("#(int2, int2) -> int2", |a| ok(a.int(0) ^ a.int(1))),
    strict("~(int2) -> int2", |a| ok(!a.int(0))),
    strict("<<(int2, int4) -> int2", |a| ok(i32::from((a.int(0) << (a.int(1) & 31)) as i16))),
    strict(">>(int2, int4) -> int2", |a| ok(a.int(0) >> (a.int(1) & 31))),

    strict("+(int4, int4) -> int4", |a| Value::int(a.int(0).checked_add(a.int(1)), &Int4)),
    strict("-(int4, int4) -> int4", |a| Value::int(a.int(0).checked_sub(a.int(1)), &Int4)),
    strict("*(int4, int4) -> int4", |a| Value::int(a.int(0).checked_mul(a.int(1)), &Int4)),
    strict("/(int4, int4) -> int4", |a| Value::int(a.int(0).checked_div(divisor(a)?), &Int4)),
    strict("%(int4, int4) -> int4", remainder),
    strict("mod(int4, int4) -> int4", remainder),
    strict("+(int4) -> int4", |a| Ok(a.first())),
    strict("-(int4) -> int4", |a| Value::int(a.int(0).checked_neg(), &Int4)),
    strict("abs(int4) -> int4", |a| Value::int(a.int(0).checked_abs(), &Int4)),
    strict("&(int4, int4) -> int4", |a| ok(a.int(0) & a.int(1))),
    strict("|(int4, int4) -> int4", |a| ok(a.int(0) | a.int(1))),
    strict("#(int4, int4) -> int4", |a| ok(a.int(0) ^ a.int(1))),
    strict("~(int4) -> int4", |a| ok(!a.int(0))),
    strict("<<(int4, int4) -> int4", |a| ok((a.int(0) << (a.int(1) & 31)) as i32)),
    strict(">>(int4, int4) -> int4", |a| ok(a.int(0) >> (a.int(1) & 31))),

    strict("+(int8, int8) -> int8", |a| Value::int(a.int(0).checked_add(a.int(1)), &Int8)),
    strict("-(int8, int8) -> int8", |a| Value::int(a.int(0).checked_sub(a.int(1)), &Int8)),
    strict("*(int8, int8) -> int8", |a| Value::int(a.int(0).checked_mul(a.int(1)), &Int8)),
    strict("/(int8, int8) -> int8", |a| Value::int(a.int(0).checked_div(divisor(a)?), &Int8)),
    strict("%(int8, int8) -> int8", remainder),
    strict("mod(int8, int8) -> int8", remainder),
    strict("+(int8) -> int8", |a| Ok(a.first())),
    strict("-(int8) -> int8", |a| Value::int(a.int(0).checked_neg(), &Int8)),
    strict("abs(int8) -> int8", |a| Value::int(a.int(0).checked_abs(), &Int8)),
    strict("&(int8, int8) -> int8", |a| ok(a.int(0) & a.int(1))),
    strict("|(int8, int8) -> int8", |a| ok(a.int(0) | a.int(1))),
    strict("#(int8, int8) -> int8", |a| ok(a.int(0) ^ a.int(1))),
    strict("~(int8) -> int8", |a| ok(!a.int(0))),
    strict("<<(int8, int4) -> int8", |a| ok(a.int(0) << (a.int(1) & 63))),
    strict(">>(int8, int4) -> int8", |a| ok(a.int(0) >> (a.int(1) & 63))),

    strict("+(float4, float4) -> float4", |a| narrow(add(a)?)),
    strict("-(float4, float4) -> float4", |a| narrow(subtract(a)?)),
    strict("*(float4, float4) -> float4", |a| narrow(multiply(a)?)),
    strict("/(float4, float4) -> float4", |a| narrow(divide(a)?)),
    strict("+(float4, float8) -> float8", add),
    strict("-(float4, float8) -> float8", subtract),
    strict("*(float4, float8) -> float8", multiply),
    strict("/(float4, float8) -> float8", divide),
    strict("+(float8, float4) -> float8", add),
    strict("-(float8, float4) -> float8", subtract),
    strict("*(float8, float4) -> float8", multiply),
    strict("/(float8, float4) -> float8", divide),
    strict("+(float8, float8) -> float8", add),
    strict("-(float8, float8) -> float8", subtract),
    strict("*(float8, float8) -> float8", multiply),
    strict("/(float8, float8) -> float8", divide),
    strict("+(float4) -> float4", |a| Ok(a.first())),
    strict("-(float4) -> float4", |a| ok(-a.float(0))),
    strict("abs(float4) -> float4", |a| ok(a.float(0).abs())),
    strict("+(float8) -> float8", |a| Ok(a.first())),
    strict("-(float8) -> float8", |a| ok(-a.float(0))),
    strict("abs(float8) -> float8", |a| ok(a.float(0).abs())),
    strict("round(float8) -> float8", |a| ok(a.float(0).round_ties_even())),
    strict("trunc(float8) -> float8", |a| ok(a.float(0).trunc())),
    strict("floor(float8) -> float8", |a| ok(a.float(0).floor())),
    strict("ceil(float8) -> float8", |a| ok(a.float(0).ceil())),
    strict("ceiling(float8) -> float8", |a| ok(a.float(0).ceil())),
    strict("sign(float8) -> float8", |a| ok(f64::from(a.float(0) > 0.0) - f64::from(a.float(0) < 0.0))),
    strict("sqrt(float8) -> float8", sqrt),
    strict("pi() -> float8", |_| ok(PI)),
    strict("degrees(float8) -> float8", |a| checked_float(a.float(0) / (PI / 180.0), &[a.float(0)], true)),
    strict("radians(float8) -> float8", |a| checked_float(a.float(0) * (PI / 180.0), &[a.float(0)], a.float(0) == 0.0)),

    strict("+(numeric, numeric) -> numeric", |a| ok(a.numeric(0).plus(a.numeric(1)).bounded()?)),
    strict("-(numeric, numeric) -> numeric", |a| ok(a.numeric(0).plus(&a.numeric(1).negated()).bounded()?)),
    strict("*(numeric, numeric) -> numeric", |a| ok(a.numeric(0).times(a.numeric(1)).bounded()?)),
    strict("/(numeric, numeric) -> numeric", |a| ok(a.numeric(0).divide(a.numeric(1))?)),
    strict("%(numeric, numeric) -> numeric", |a| ok(a.numeric(0).remainder(a.numeric(1))?)),
    strict("mod(numeric, numeric) -> numeric", |a| ok(a.numeric(0).remainder(a.numeric(1))?)),
    strict("div(numeric, numeric) -> numeric", |a| ok(a.numeric(0).divide_at(a.numeric(1), 0, Rounding::Truncate)?)),
    strict("+(numeric) -> numeric", |a| Ok(a.first())),
    strict("-(numeric) -> numeric", |a| ok(a.numeric(0).negated())),
    strict("abs(numeric) -> numeric", |a| ok(a.numeric(0).abs())),
    strict("round(numeric, int4?) -> numeric", |a| round(a, Rounding::Nearest)),
    strict("trunc(numeric, int4?) -> numeric", |a| round(a, Rounding::Truncate)),
    strict("floor(numeric) -> numeric", |a| round(a, Rounding::Floor)),
    strict("ceil(numeric) -> numeric", |a| round(a, Rounding::Ceiling)),
    strict("ceiling(numeric) -> numeric", |a| round(a, Rounding::Ceiling)),
    strict("sign(numeric) -> numeric", |a| ok(if a.numeric(0).is_nan() { Numeric::NAN } else { a.numeric(0).signum().into() })),
    strict("scale(numeric) -> int4", |a| ok(a.numeric(0).is_finite().then(|| i32::from(a.numeric(0).scale())))),
    strict("exact value(float8) -> numeric", |a| ok(Numeric::from_f64_exact(a.float(0)))),
    strict("trim_scale(numeric) -> numeric", |a| ok(a.numeric(0).trimmed())),
    strict("is minus zero(T) -> boolean", |a| ok(matches!(a.values[0], Value::Float(x) if crate::sum::is_minus_zero(x)))),
    strict("^(numeric, numeric) -> numeric", |a| ok(a.numeric(0).power(a.numeric(1))?)),
    strict("pow(numeric, numeric) -> numeric", |a| ok(a.numeric(0).power(a.numeric(1))?)),
    strict("power(numeric, numeric) -> numeric", |a| ok(a.numeric(0).power(a.numeric(1))?)),
    strict("sqrt(numeric) -> numeric", |a| ok(a.numeric(0).sqrt()?)),
    strict("exp(numeric) -> numeric", |a| ok(a.numeric(0).exp()?)),
    strict("ln(numeric) -> numeric", |a| ok(a.numeric(0).ln()?)),
    strict("log(numeric) -> numeric", |a| ok(a.numeric(0).log(&10.into())?)),
    strict("log10(numeric) -> numeric", |a| ok(a.numeric(0).log(&10.into())?)),
    strict("log(numeric, numeric) -> numeric", |a| ok(a.numeric(1).log(a.numeric(0))?)),

    strict("to_char(int4, text) -> text", |a| picture::format(&a.int(0).into(), a.text(1))),
    strict("to_char(int8, text) -> text", |a| picture::format(&a.int(0).into(), a.text(1))),
    strict("to_char(numeric, text) -> text", |a| picture::format(a.numeric(0), a.text(1))),
    strict("to_char(float4, text) -> text", |a| picture::format_float(a.float(0), f32::DIGITS, a.text(1))),
    strict("to_char(float8, text) -> text", |a| picture::format_float(a.float(0), f64::DIGITS, a.text(1))),
];

fn divisor(a: Args) -> Result<i64> {
    if a.int(1) == 0 { Err(Error::division_by_zero()) } else { Ok(a.int(1)) }
}

fn remainder(a: Args) -> Result<Value> {
    ok(a.int(0).wrapping_rem(divisor(a)?))
}

fn round(a: Args, rounding: Rounding) -> Result<Value> {
    ok(a.numeric(0).round(a.maybe_int(1).unwrap_or(0), rounding).bounded()?)
}

/// A result, unless finite operands made it infinite, or zero when it should not be.
pub(crate) fn checked_float(result: f64, operands: &[f64], may_be_zero: bool) -> Result<Value> {
    let fault = match result {
        _ if !operands.iter().all(|operand| operand.is_finite()) => return ok(result),
        0.0 if !may_be_zero => "underflow",
        f64::INFINITY | f64::NEG_INFINITY => "overflow",
        _ => return ok(result),
    };
    Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {fault}")))
}

/// Rounds a result computed in double precision, which for the four operations is the same as
/// computing it in single precision.
fn narrow(double: Value) -> Result<Value> {
    convert(double, &Type::Float8, &Type::Float4, Method::Assign)
}

fn add(a: Args) -> Result<Value> {
    checked_float(a.float(0) + a.float(1), &[a.float(0), a.float(1)], true)
}

fn subtract(a: Args) -> Result<Value> {
    checked_float(a.float(0) - a.float(1), &[a.float(0), a.float(1)], true)
}

fn multiply(a: Args) -> Result<Value> {
    let (x, y) = (a.float(0), a.float(1));
    checked_float(x * y, &[x, y], x == 0.0 || y == 0.0)
}

fn divide(a: Args) -> Result<Value> {
    let (x, y) = (a.float(0), a.float(1));
    if y == 0.0 && !x.is_nan() {
        Err(Error::division_by_zero())
    } else {
        checked_float(x / y, &[x, y], x == 0.0)
    }
}

fn sqrt(a: Args) -> Result<Value> {
    if a.float(0) < 0.0 {
        return Err(Error::new(
            SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "cannot take square root of a negative number",
        ));
    }
    ok(a.float(0).sqrt())
}

/// See [`Expr::bucket`](crate::Expr::bucket).
fn bucket(args: Args) -> Result<Value> {
    let whole = |float: f64| if float.is_nan() { i64::MAX } else { float.floor() as i64 };
    let units = match args.first() {
        Value::Int(int) => int,
        Value::Float(float) => whole(float),
        Value::Numeric(number) => whole(number.to_f64()),
        Value::Date(days) => days.into(),
        // This is about a second.
        Value::Timestamp(micros) => micros >> 20,
        _ => 0,
    };
    ok(units.checked_shr(args.int(1) as u32).unwrap_or(0))
}
