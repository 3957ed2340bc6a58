//! Arithmetic and rounding. Only division and very long products round, and they do so half away
//! from zero.

use num_bigint::BigInt;
use num_traits::{Signed, Zero};

use super::{MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, Repr, ten_to};
use crate::{Error, Precision, Result, SqlState};

/// An inexact result has at least this many significant digits.
pub(super) const SIGNIFICANT_DIGITS: i32 = 16;
/// And at most this many after the point.
pub(super) const MAX_INEXACT_SCALE: i32 = 1000;

/// Which way to go when digits are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// To the nearest, and from a half away from zero.
    Nearest,
    /// Toward zero.
    Truncate,
    /// Up.
    Ceiling,
    /// Down.
    Floor,
}

impl Rounding {
    /// A quotient, rounded.
    pub(super) fn divide<T: Signed + PartialOrd + Clone>(self, dividend: T, divisor: T) -> T {
        let quotient = dividend.clone() / divisor.clone();
        let rest = dividend - quotient.clone() * divisor.clone();
        let direction = rest.signum() * divisor.signum();
        let away = match self {
            Self::Nearest => rest.abs() >= divisor.abs() - rest.abs(),
            Self::Truncate => false,
            Self::Ceiling => direction.is_positive(),
            Self::Floor => direction.is_negative(),
        };
        if away { quotient + direction } else { quotient }
    }
}

impl Numeric {
    /// The sum, which may be [out of bounds](Self::bounded).
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        if let Some((a, b, scale)) = self.aligned_small(other) {
            Self::from_i128(a + b, scale)
        } else if self.is_finite() && other.is_finite() {
            let (a, b, scale) = self.aligned(other);
            Self::from_big(a + b, scale)
        } else {
            Self::from_limit(self.limit() + other.limit())
        }
    }

    /// The product, which may be [out of bounds](Self::bounded).
    #[must_use]
    pub fn times(&self, other: &Self) -> Self {
        let scale = self.scale() + other.scale();
        let exact = match (&self.0, &other.0) {
            (Repr::Small { digits: a, .. }, Repr::Small { digits: b, .. }) => {
                Self::from_i128(i128::from(*a) * i128::from(*b), scale)
            }
            _ if self.is_finite() && other.is_finite() => {
                Self::from_big(self.digits() * other.digits(), scale)
            }
            _ => return Self::from_limit(self.limit() * other.limit()),
        };
        exact.round(scale.into(), Rounding::Nearest)
    }

    /// The quotient, at PostgreSQL's choice of scale.
    pub fn divide(&self, other: &Self) -> Result<Self> {
        let ((weight, first), (other_weight, other_first)) =
            (self.leading_group(), other.leading_group());
        let weight = weight - other_weight - i32::from(first <= other_first);
        let scale = (SIGNIFICANT_DIGITS - 4 * weight).max(self.scale().max(other.scale()).into());
        self.divide_at(other, scale.min(MAX_INEXACT_SCALE) as u16, Rounding::Nearest)
    }

    /// The quotient, at a given scale.
    pub fn divide_at(&self, other: &Self, scale: u16, rounding: Rounding) -> Result<Self> {
        if other.signum() == 0 && !self.is_nan() {
            return Err(Error::division_by_zero());
        }
        if !self.is_finite() || !other.is_finite() {
            return Ok(Self::from_limit(self.limit() / other.limit()));
        }
        if let Some((a, b, _)) = self.aligned_small(other)
            && let Some(a) =
                10_i128.checked_pow(scale.into()).and_then(|shift| a.checked_mul(shift))
        {
            return Ok(Self::from_i128(rounding.divide(a, b), scale));
        }
        let (a, b, _) = self.aligned(other);
        Self::from_big(rounding.divide(a * ten_to(scale), b), scale).bounded()
    }

    /// What is left by division toward zero.
    pub fn remainder(&self, other: &Self) -> Result<Self> {
        if other.signum() == 0 && !self.is_nan() {
            Err(Error::division_by_zero())
        } else if !self.is_finite() || other.is_nan() {
            Ok(Self::NAN)
        } else if !other.is_finite() {
            Ok(self.clone())
        } else {
            let (a, b, scale) = self.aligned(other);
            Ok(Self::from_big(a % b, scale))
        }
    }

    /// The number with the other sign.
    #[must_use]
    pub fn negated(&self) -> Self {
        self.times(&Self::from(-1))
    }

    /// The number without its sign.
    #[must_use]
    pub fn abs(&self) -> Self {
        self.times(&Self::from(self.signum()))
    }

    /// The number with `scale` digits after the point; if negative, a multiple of a power of ten.
    #[must_use]
    pub fn round(&self, scale: i64, rounding: Rounding) -> Self {
        let scale = scale.clamp((-MAX_WHOLE_DIGITS - 1).into(), MAX_SCALE.into()) as i32;
        let dropped = i32::from(self.scale()) - scale;
        match self.0 {
            _ if dropped == 0 || !self.is_finite() => self.clone(),
            Repr::Small { digits, .. } if scale >= 0 && dropped.abs() <= 18 => {
                let (digits, shift) = (i128::from(digits), 10_i128.pow(dropped.unsigned_abs()));
                Self::from_i128(
                    if dropped < 0 { digits * shift } else { rounding.divide(digits, shift) },
                    scale as u16,
                )
            }
            _ => {
                let shift = ten_to(dropped.unsigned_abs());
                Self::shifted(
                    if dropped < 0 {
                        self.digits() * shift
                    } else {
                        rounding.divide(self.digits(), shift)
                    },
                    scale,
                )
            }
        }
    }

    /// The same number with no zeros at the end of its fraction.
    #[must_use]
    pub fn trimmed(&self) -> Self {
        let (digits, exponent) = self.scientific();
        self.round((digits.len() as i64 - 1 - i64::from(exponent)).max(0), Rounding::Truncate)
    }

    /// The number as a column of type `numeric(precision, scale)` holds it.
    pub fn fit(&self, Precision { precision, scale }: Precision) -> Result<Self> {
        let rounded = self.round(scale.into(), Rounding::Nearest);
        let whole_digits = i32::from(precision) - i32::from(scale);
        if self.is_nan()
            || self.is_finite() && (rounded.signum() == 0 || rounded.scientific().1 < whole_digits)
        {
            return Ok(rounded);
        }
        let bound = if whole_digits == 0 { "1".to_owned() } else { format!("10^{whole_digits}") };
        Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than {bound}."
        )))
    }

    /// As [`new`](Self::new), where the scale may be negative. The caller has bounded it.
    pub(super) fn shifted(digits: BigInt, scale: i32) -> Self {
        match u16::try_from(scale) {
            Ok(scale) => Self::from_big(digits, scale),
            Err(_) if digits.is_zero() => Self::ZERO,
            Err(_) => Self::from_big(digits * ten_to(scale.unsigned_abs()), 0),
        }
    }

    /// The place and value of the first group of four digits, from which PostgreSQL, which works
    /// in base 10,000, estimates the size of a result.
    pub(super) fn leading_group(&self) -> (i32, u32) {
        let (digits, exponent) = self.scientific();
        let group = digits.bytes().chain([b'0'; 4]).take(exponent.rem_euclid(4) as usize + 1);
        (exponent.div_euclid(4), group.fold(0, |group, digit| group * 10 + u32::from(digit - b'0')))
    }

    /// A float that behaves as this number does beside an infinity or NaN.
    fn limit(&self) -> f64 {
        if self.is_finite() { self.signum() as f64 } else { self.to_f64() }
    }

    pub(super) fn from_limit(limit: f64) -> Self {
        match limit {
            f64::INFINITY => Self::INFINITY,
            f64::NEG_INFINITY => Self::NEGATIVE_INFINITY,
            _ if limit.is_nan() => Self::NAN,
            _ => Self::from(limit as i64),
        }
    }
}
