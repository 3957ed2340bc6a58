//! Variances and standard deviations, as formulas over a count and two exact sums.
//!
//! Those can be retracted, split and left to the store, so nothing past the binder knows of these.

use pg_query::protobuf::FuncCall;
use weir_expr::{CastContext, Expr, Typed};
use weir_types::{Numeric, Result, Type};

use super::Binder;
use crate::ast::{bail, refuse};

/// The last decimal place whose unit is not too small for a float.
const FLOAT_DECIMALS: i32 = 323;
/// How many more decimals than its sums the variance of floats is computed to.
const SPARE_DECIMALS: u16 = 36;

#[derive(Clone, Copy)]
pub(super) struct Spread {
    is_root: bool,
    is_sample: bool,
}

impl Spread {
    pub fn named(name: &str) -> Option<Spread> {
        let (is_root, is_sample) = match name {
            "stddev" | "stddev_samp" => (true, true),
            "stddev_pop" => (true, false),
            "variance" | "var_samp" => (false, true),
            "var_pop" => (false, false),
            _ => return None,
        };
        Some(Spread { is_root, is_sample })
    }
}

impl Binder<'_> {
    pub(super) fn spread(&mut self, spread: Spread, name: &str, call: &FuncCall) -> Result<Typed> {
        const EXACT: Type = Type::Numeric(None);
        refuse(call.agg_distinct, &format!("DISTINCT in {name}"))?;
        let mut operands = self.exprs(&call.args)?;
        let (value, ty) = match (operands.pop(), operands.is_empty()) {
            // A cast would keep only 15 digits, and those that vary may be the last.
            (Some(value @ (_, Type::Float4 | Type::Float8 | Type::Unknown)), true) => {
                let float = (self.cast(value, &Type::Float8, CastContext::Implicit)?, Type::Float8);
                (self.resolver.function("exact value", vec![float])?, Type::Float8)
            }
            (Some(value), true) if value.1.is_integer() || value.1.base() == EXACT => {
                (value, EXACT)
            }
            (Some((_, ty)), true) => {
                bail!(UNDEFINED_FUNCTION, "function {name}({}) does not exist", ty.base())
            }
            _ => bail!(UNDEFINED_FUNCTION, "function {name} takes one argument"),
        };
        let value = (self.cast(value, &EXACT, CastContext::Explicit)?, EXACT);
        let twice = vec![self.repeat(&value)?, value.clone()];
        let square = self.resolver.operator("*", twice)?;
        let count = self.aggregate_call("count", vec![value.clone()], call)?;
        let count = (self.cast(count, &EXACT, CastContext::Implicit)?, EXACT);
        let sum = self.aggregate_call("sum", vec![value], call)?;
        let squares = self.aggregate_call("sum", vec![square], call)?;

        let number = |n: i32| (Expr::literal(n), Type::Int4);
        let zero = self.cast(number(0), &EXACT, CastContext::Implicit)?;
        let mut apply = |a: &Typed, symbol, b: &Typed| {
            self.resolver.operator(symbol, vec![a.clone(), b.clone()])
        };
        let freedom = apply(&count, "-", &number(spread.is_sample.into()))?;
        let (scaled, squared) = (apply(&count, "*", &squares)?, apply(&sum, "*", &sum)?);
        let (excess, divisor) = (apply(&scaled, "-", &squared)?, apply(&count, "*", &freedom)?);
        let (is_defined, varies) =
            (apply(&freedom, ">", &number(0))?.0, apply(&excess, ">", &number(0))?.0);
        // A quotient has as many decimals as its dividend, which for a float must not limit its digits.
        let is_float = ty == Type::Float8;
        let one = Numeric::from_i128(10_i128.pow(SPARE_DECIMALS.into()), SPARE_DECIMALS);
        let excess =
            if is_float { apply(&excess, "*", &(Expr::literal(one), EXACT))? } else { excess };
        let mut result = apply(&excess, "/", &divisor)?;
        if is_float {
            if spread.is_root {
                result = self.resolver.function("sqrt", vec![result])?;
            }
            // What is too small for a float is zero, where the cast would fail.
            result = self.resolver.function("round", vec![result, number(FLOAT_DECIMALS)])?;
        } else if spread.is_root {
            let scale = self.resolver.function("scale", vec![result.clone()])?;
            // Only a NaN has no scale.
            let scale = (Expr::Coalesce(vec![scale.0, Expr::literal(0)]), scale.1);
            // A root with only a few digits to spare would now and then be rounded up twice.
            let spare = self.resolver.operator("+", vec![scale.clone(), number(40)])?;
            let widened = self.resolver.function("round", vec![result, spare])?;
            let root = self.resolver.function("sqrt", vec![widened])?;
            result = self.resolver.function("round", vec![root, scale])?;
        }
        let result = Expr::when(is_defined, Expr::when(varies, result.0, zero), Expr::NULL);
        Ok((self.cast((result, EXACT), &ty, CastContext::Explicit)?, ty))
    }
}
