//! Powers, logarithms and trigonometry of floats.
//!
//! Each function comes twice. The *rounded* one gives the float that is nearest to the true result, and so the same on
//! every machine. The other comes from the host's C library. That is for what release 0.2 has stored.
//! See `journal/correct-rounding.md`.

use pxfm::{
    f_acos, f_asin, f_atan, f_atan2, f_cos, f_cosh, f_exp, f_log, f_log10, f_pow, f_sin, f_sinh,
    f_tan, f_tanh,
};
use weir_types::{Error, Result, SqlState, Value};

use super::{Args, checked_float, ok};
use crate::function::{Builtin, strict};
use crate::{Expr, Function};

macro_rules! twins {
    ($($signature:literal: $call:ident($of_host:expr, $rounded:expr),)*) => {
        &[$(
            strict(concat!($signature, " -> float8"), |a| $call(a, $of_host)),
            strict(concat!("rounded ", $signature, " -> float8"), |a| $call(a, $rounded)),
        )*]
    };
}

pub(super) static TABLE: &[Builtin] = twins! {
    "^(float8, float8)": power(f64::powf, f_pow),
    "pow(float8, float8)": power(f64::powf, f_pow),
    "power(float8, float8)": power(f64::powf, f_pow),
    "exp(float8)": exponential(f64::exp, f_exp),
    "ln(float8)": logarithm(f64::ln, f_log),
    "log(float8)": logarithm(f64::log10, f_log10),
    "log10(float8)": logarithm(f64::log10, f_log10),
    "sin(float8)": trigonometric(f64::sin, f_sin),
    "cos(float8)": trigonometric(f64::cos, f_cos),
    "tan(float8)": trigonometric(f64::tan, f_tan),
    "cot(float8)": trigonometric(|x| 1.0 / x.tan(), |x| 1.0 / f_tan(x)),
    "asin(float8)": trigonometric(f64::asin, f_asin),
    "acos(float8)": trigonometric(f64::acos, f_acos),
    "atan(float8)": trigonometric(f64::atan, f_atan),
    "sinh(float8)": trigonometric(f64::sinh, f_sinh),
    "cosh(float8)": trigonometric(f64::cosh, f_cosh),
    "tanh(float8)": trigonometric(f64::tanh, f_tanh),
    "atan2(float8, float8)": angle(f64::atan2, f_atan2),
};

impl Function {
    /// If it comes from the host's C library, its twin that is correctly rounded.
    pub(crate) fn rounded(self) -> Option<Self> {
        let id = self.signature().id;
        id.ends_with("float8)").then(|| Self::find(&format!("rounded {id}")))?
    }
}

impl Expr {
    /// Has it call the host's C library in place of each rounded function.
    pub fn use_host_math(&mut self) {
        self.visit_mut(&mut |node| {
            if let Expr::Call(function, _) = node
                && let Some(twin) = function.signature().id.strip_prefix("rounded ")
            {
                *function = Function::known(twin);
            }
        });
    }

    /// The same expression, with the host's functions if `stored` has those. Rows have been computed or tested by them.
    pub fn with_math_of(mut self, stored: &Expr) -> Expr {
        if stored.calls_host_math() {
            self.use_host_math();
        }
        self
    }

    /// Whether it calls the host's C library.
    pub fn calls_host_math(&self) -> bool {
        self.contains(&|it| matches!(it, Expr::Call(function, _) if function.rounded().is_some()))
    }
}

fn exponential(a: Args, function: fn(f64) -> f64) -> Result<Value> {
    checked_float(function(a.float(0)), &[a.float(0)], false)
}

fn angle(a: Args, function: fn(f64, f64) -> f64) -> Result<Value> {
    ok(function(a.float(0), a.float(1)))
}

fn power(a: Args, function: fn(f64, f64) -> f64) -> Result<Value> {
    let (base, exponent) = (a.float(0), a.float(1));
    let message = if base == 0.0 && exponent < 0.0 {
        "zero raised to a negative power is undefined"
    } else if base < 0.0 && exponent.fract().abs() > 0.0 {
        "a negative number raised to a non-integer power yields a complex result"
    } else {
        return checked_float(function(base, exponent), &[base, exponent], base == 0.0);
    };
    Err(Error::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message))
}

fn logarithm(a: Args, function: fn(f64) -> f64) -> Result<Value> {
    let of = match a.float(0) {
        0.0 => "zero",
        ..0.0 => "a negative number",
        positive => return ok(function(positive)),
    };
    Err(Error::new(
        SqlState::INVALID_ARGUMENT_FOR_LOGARITHM,
        format!("cannot take logarithm of {of}"),
    ))
}

fn trigonometric(a: Args, function: fn(f64) -> f64) -> Result<Value> {
    let result = function(a.float(0));
    if result.is_nan() && !a.float(0).is_nan() {
        return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range"));
    }
    ok(result)
}

/// The comparison with PostgreSQL covers the host's functions, so this covers their twins.
#[test]
fn a_rounded_function_differs_from_its_twin_only_in_the_last_bits() {
    let edges = [0.0, 0.5, 1.0, 2.0, 3.0, 710.0, 746.0, 5e-324, f64::MAX, f64::INFINITY, f64::NAN];
    let sizes = edges.into_iter().chain((1..60).map(|n| f64::from(n) / 7.0));
    let numbers = Vec::from_iter(sizes.flat_map(|size| [size, -size]).map(Value::Float));
    let twins = Vec::from_iter(Function::all().filter_map(|it| Some([it, it.rounded()?])));
    assert_eq!(2 * twins.len(), TABLE.len());
    for twins in twins {
        for pair in numbers.iter().flat_map(|x| numbers.iter().map(|y| [x.clone(), y.clone()])) {
            let args = &pair[..twins[0].signature().id.split(',').count()];
            match twins.map(|it| it.call(args, &crate::Context::default())) {
                [Ok(Value::Float(a)), Ok(Value::Float(b))] => {
                    let is_near =
                        a.to_bits().abs_diff(b.to_bits()) <= 2 || a.is_nan() && b.is_nan();
                    assert!(is_near, "{twins:?} of {args:?}: {a} and {b}");
                }
                [a, b] => assert_eq!(a, b, "{twins:?} of {args:?}"),
            }
        }
    }
}
