//! Roots, logarithms and powers of decimals, rounded at the scale that PostgreSQL 15 chooses.
//!
//! They are computed in binary fixed point with guard bits. Floats only estimate how large a result
//! will be, which bounds the work before it starts.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::{One, Signed, Zero};

use super::arithmetic::{MAX_INEXACT_SCALE, SIGNIFICANT_DIGITS};
use super::{MAX_WHOLE_DIGITS, Numeric, Rounding, fuel_for_digits, overflow, ten_to};
use crate::{Error, Result, SqlState, fuel};

/// The greatest natural logarithm of a result.
const MAX_LN: f64 = 6000.0;

/// Arithmetic on integers that have this many bits after the point.
#[derive(Clone, Copy)]
struct FixedPoint(u32);

impl FixedPoint {
    fn for_digits(digits: i32) -> Self {
        let bits = digits.max(0) as u32 * 10 / 3 + 128;
        // Its series take about one product for each bit.
        fuel::count(u64::from(bits) * fuel_for_digits(u64::from(bits) / 3));
        Self(bits)
    }

    fn of(self, number: &Numeric) -> BigInt {
        (number.digits() << self.0) / ten_to(number.scale())
    }

    fn round(self, fixed: BigInt, scale: u16) -> Numeric {
        Numeric::from_big(
            Rounding::Nearest.divide(fixed * ten_to(scale), BigInt::one() << self.0),
            scale,
        )
    }

    /// `ln(a / b)` for a ratio from one to two, by the series of `2 atanh((a - b) / (a + b))`.
    fn ln_ratio(self, a: &BigInt, b: &BigInt) -> BigInt {
        let mut power = ((a - b) << self.0) / (a + b);
        let square = (&power * &power) >> self.0;
        let (mut sum, mut divisor) = (BigInt::ZERO, 1_u32);
        while !power.is_zero() {
            sum += &power / divisor;
            power = (power * &square) >> self.0;
            divisor += 2;
        }
        sum * 2
    }

    fn ln(self, positive: &Numeric) -> BigInt {
        let ln_2 = self.ln_ratio(&2.into(), &1.into());
        let ln_integer = |n: BigInt| {
            self.ln_ratio(&n, &(BigInt::one() << (n.bits() - 1))) + &ln_2 * (n.bits() - 1)
        };
        ln_integer(positive.digits()) - ln_integer(ten_to(positive.scale()))
    }

    /// Taylor's series for a small fraction of the exponent, squared back up.
    fn exp(self, exponent: &BigInt) -> BigInt {
        let halvings = (exponent.bits() + 8).saturating_sub(self.0.into());
        let fraction = exponent.abs() >> halvings;
        let (mut sum, mut term, mut index) = (BigInt::ZERO, BigInt::one() << self.0, 1_u32);
        while !term.is_zero() {
            sum += &term;
            term = ((term * &fraction) >> self.0) / index;
            index += 1;
        }
        let power = (0..halvings).fold(sum, |power, _| (&power * &power) >> self.0);
        if exponent.is_negative() { (BigInt::one() << (2 * self.0)) / power } else { power }
    }
}

/// The scale that gives enough significant digits to a result near ten to the power of `size`.
fn scale_for(size: i32, operands: &[&Numeric]) -> u16 {
    let scales = operands.iter().map(|operand| i32::from(operand.scale()));
    scales.fold(SIGNIFICANT_DIGITS - size, i32::max).clamp(0, MAX_INEXACT_SCALE) as u16
}

impl Numeric {
    /// The square root.
    pub fn sqrt(&self) -> Result<Self> {
        if self.signum() < 0 {
            return Err(Error::new(
                SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                "cannot take square root of a negative number",
            ));
        } else if !self.is_finite() {
            return Ok(self.clone());
        }
        let scale = scale_for(2 * self.leading_group().0 + 1, &[self]);
        let root = self.round(2 * i64::from(scale + 1), Rounding::Truncate).digits().sqrt();
        Ok(Self::from_big(Rounding::Nearest.divide(root, 10.into()), scale))
    }

    /// `e` to this power.
    pub fn exp(&self) -> Result<Self> {
        let estimate = self.to_f64();
        if !self.is_finite() {
            return Ok(Self::from_limit(estimate.exp()));
        }
        Self::exp_of(estimate, |size| scale_for(size, &[self]), 0, |fixed| fixed.of(self))
    }

    /// The natural logarithm.
    pub fn ln(&self) -> Result<Self> {
        let scale = scale_for(self.size_of_ln()?, &[self]);
        let fixed = FixedPoint::for_digits(scale.into());
        Ok(if self.is_finite() { fixed.round(fixed.ln(self), scale) } else { self.clone() })
    }

    /// The logarithm to a base.
    pub fn log(&self, base: &Self) -> Result<Self> {
        if self.is_nan() || base.is_nan() {
            return Ok(Self::NAN);
        }
        let (base_size, size) = (base.size_of_ln()?, self.size_of_ln()?);
        if base.sql_cmp(&1.into()).is_eq() {
            return Err(Error::division_by_zero());
        } else if !self.is_finite() || !base.is_finite() {
            return Ok(Self::from_limit(self.ln_estimate() / base.ln_estimate().abs()));
        } else if base_size < -MAX_INEXACT_SCALE {
            return Err(overflow());
        }
        let scale = scale_for(size - base_size, &[self, base]);
        let fixed = FixedPoint::for_digits(i32::from(scale) + 2 * base_size.abs());
        Ok(fixed.round((fixed.ln(self) << fixed.0) / fixed.ln(base), scale))
    }

    /// This number to a power.
    pub fn power(&self, exponent: &Self) -> Result<Self> {
        let undefined =
            |message| Err(Error::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message));
        let whole = exponent.trimmed().scale() == 0;
        if self.signum() == 0 && exponent.signum() < 0 {
            return undefined("zero raised to a negative power is undefined");
        } else if self.signum() < 0 && !whole {
            return undefined(
                "a negative number raised to a non-integer power yields a complex result",
            );
        } else if !self.is_finite() || !exponent.is_finite() {
            // Beside an infinity only a number's sign, its side of one and its parity matter, and a
            // float can lose all three.
            let stand_in = |number: &Self, is_base: bool| match number.abs().sql_cmp(&1.into()) {
                _ if !number.is_finite() => number.to_f64(),
                side if is_base => number.signum() as f64 * 2_f64.powi(side as i32),
                _ => {
                    number.signum() as f64
                        * if whole && number.trimmed().digits().bit(0) { 1.0 } else { 2.0 }
                }
            };
            return Ok(Self::from_limit(stand_in(self, true).powf(stand_in(exponent, false))));
        }
        let exponent_size = exponent.scientific().1;
        if exponent_size > 300 {
            return Err(Error::unsupported("an exponent of more than 300 digits"));
        }
        // The result's scale follows from its logarithm to eight digits, as in PostgreSQL. That
        // matters where the result is a power of ten.
        let estimate = || {
            let places = (8 - self.abs().size_of_ln()?).clamp(0, MAX_INEXACT_SCALE) as u16;
            let fixed = FixedPoint::for_digits(places.into());
            let ln = fixed.round(fixed.ln(&self.abs()), places).times(exponent);
            Ok::<_, Error>(ln.round(places.into(), Rounding::Nearest).to_f64())
        };
        // The scale of a power by an `integer` does not depend on the result's size.
        let count = exponent.to_i64().filter(|&count| whole && i32::try_from(count).is_ok());
        let scale = |size| {
            if count.is_some() { scale_for(0, &[self]) } else { scale_for(size, &[self, exponent]) }
        };
        match count {
            None if self.signum() == 0 => Ok(Self::new(0, SIGNIFICANT_DIGITS as u16)),
            Some(1..) if self.signum() == 0 => Ok(Self::new(0, scale(0))),
            // Exact, unless that would take too many digits.
            Some(count)
                if self
                    .digits()
                    .bits()
                    .max(4 * u64::from(self.scale()))
                    .saturating_mul(count.unsigned_abs())
                    < 1 << 19 =>
            {
                let times = count.unsigned_abs() as u32;
                let (above, below) = (self.digits().pow(times), ten_to(self.scale()).pow(times));
                fuel::count(4 * fuel_for_digits(above.bits().max(below.bits()) / 3));
                let (above, below) = if count < 0 { (below, above) } else { (above, below) };
                let scale = scale(0);
                Self::from_big(Rounding::Nearest.divide(above * ten_to(scale), below), scale)
                    .bounded()
            }
            _ => {
                let estimate = estimate()?;
                if count.is_some()
                    && (MAX_LN - 1.0..f64::from(MAX_WHOLE_DIGITS + 1) * LN_10).contains(&estimate)
                {
                    return Err(Error::unsupported("a power with so many digits"));
                }
                let ln =
                    |fixed: FixedPoint| (fixed.ln(&self.abs()) * fixed.of(exponent)) >> fixed.0;
                let power = Self::exp_of(estimate, scale, exponent_size.max(0), ln)?;
                Ok(if self.signum() < 0 && exponent.trimmed().digits().bit(0) {
                    power.negated()
                } else {
                    power
                })
            }
        }
    }

    /// `e` to a power that is about `estimate`, and that loses `lost` digits as it is computed.
    fn exp_of(
        estimate: f64,
        scale: impl Fn(i32) -> u16,
        lost: i32,
        power: impl Fn(FixedPoint) -> BigInt,
    ) -> Result<Self> {
        if estimate < -MAX_LN {
            return Ok(Self::new(0, scale(-MAX_INEXACT_SCALE)));
        } else if estimate > MAX_LN + 1.0 {
            return Err(overflow());
        }
        let size = (estimate.min(MAX_LN) * LOG10_E) as i32;
        let scale = scale(size);
        let fixed = FixedPoint::for_digits(i32::from(scale) + size.max(0) + lost);
        // The estimate is too coarse to be trusted with a base near one.
        let power = power(fixed);
        let limit = BigInt::from(MAX_LN as i32) << fixed.0;
        if power >= limit {
            Err(overflow())
        } else {
            Ok(fixed.round(fixed.exp(&power.max(-limit)), scale))
        }
    }

    fn ln_estimate(&self) -> f64 {
        if !self.is_finite() {
            return self.to_f64();
        }
        let (digits, exponent) = self.scientific();
        let fraction: f64 = format!("0.{digits:.17}").parse().expect("digits read as a float");
        pxfm::f_log(fraction * 10.0) + f64::from(exponent) * LN_10
    }

    /// About which power of ten the natural logarithm is; an error if there is no logarithm.
    fn size_of_ln(&self) -> Result<i32> {
        let undefined = |of| {
            Err(Error::new(
                SqlState::INVALID_ARGUMENT_FOR_LOGARITHM,
                format!("cannot take logarithm of {of}"),
            ))
        };
        let beyond_one = self.plus(&Self::from(-1));
        match self.signum() {
            0 => undefined("zero"),
            -1 => undefined("a negative number"),
            _ if !self.is_finite() => Ok(0),
            _ if beyond_one.abs().sql_cmp(&Self::new(1, 1)).is_le() => {
                Ok(beyond_one.scientific().1)
            }
            _ => Ok(pxfm::f_log10(self.ln_estimate().abs()) as i32),
        }
    }
}
