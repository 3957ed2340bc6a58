//! `numeric`: exact decimals that remember their scale.
//!
//! Results have the digits and the scale that PostgreSQL's have. A number is an integer and a power
//! of ten; while the integer fits in 64 bits nothing is allocated. Every operation is bounded by
//! PostgreSQL's limits on the digits before and after the point.

mod arithmetic;
mod convert;
mod long;
mod transcendental;

use std::cmp::Ordering;
use std::sync::Arc;

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;
use serde::{Deserialize, Serialize};

use self::long::{LongFraction, MAX_SHORT_SCALE};
use crate::value::ARC_HEADER;
use crate::{Error, Result, SqlState};
pub use arithmetic::Rounding;

const MAX_SCALE: i32 = 16_383;
const MAX_WHOLE_DIGITS: i32 = 131_072;

/// An exact decimal, an infinity or NaN. Equal numbers of different scale are not identical.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Repr")]
pub struct Numeric(Repr);

/// A number is `Small` if it can be, and otherwise its scale says whether it is `Long`. So identity is structural.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Repr {
    Small { digits: i64, scale: u16 },
    Big { digits: Arc<BigInt>, scale: u16 },
    NegativeInfinity,
    Infinity,
    NaN,
    Long(Arc<LongFraction>),
}

impl From<Repr> for Numeric {
    fn from(repr: Repr) -> Self {
        match repr {
            // The schema in an older backup may have one.
            Repr::Big { digits, scale } if scale > MAX_SHORT_SCALE => {
                Self::from_big(Arc::unwrap_or_clone(digits), scale)
            }
            repr => Self(repr),
        }
    }
}

impl Numeric {
    /// Zero, with no digits after the point.
    pub const ZERO: Self = Self::new(0, 0);
    /// Not a number: equal to itself, and greater than all else.
    pub const NAN: Self = Self(Repr::NaN);
    /// Positive infinity.
    pub const INFINITY: Self = Self(Repr::Infinity);
    /// Negative infinity.
    pub const NEGATIVE_INFINITY: Self = Self(Repr::NegativeInfinity);

    /// `digits` divided by ten to the power of `scale`.
    pub const fn new(digits: i64, scale: u16) -> Self {
        Self(Repr::Small { digits, scale })
    }

    /// As [`new`](Self::new), with wider digits.
    pub fn from_i128(digits: i128, scale: u16) -> Self {
        match i64::try_from(digits) {
            Ok(digits) => Self::new(digits, scale),
            Err(_) => Self::from_big(digits.into(), scale),
        }
    }

    fn from_big(digits: BigInt, scale: u16) -> Self {
        match digits.to_i64() {
            Some(digits) => Self::new(digits, scale),
            None if scale > MAX_SHORT_SCALE => {
                Self(Repr::Long(Arc::new(LongFraction::new(digits, scale))))
            }
            None => Self(Repr::Big { digits: Arc::new(digits), scale }),
        }
    }

    /// This number, unless it has more digits than a `numeric` may.
    pub fn bounded(self) -> Result<Self> {
        let Some(bits) = self.big_bits() else { return Ok(self) };
        let whole = bits as f64 * std::f64::consts::LOG10_2 - f64::from(self.scale());
        // The bits tell to within a digit, so only a number at the very limit is looked at closely.
        let excess = whole - f64::from(MAX_WHOLE_DIGITS);
        let is_over = excess > 1.0
            || excess > -1.0 && i64::from(self.scientific().1) >= i64::from(MAX_WHOLE_DIGITS);
        if is_over { Err(overflow()) } else { Ok(self) }
    }

    /// The number of digits after the point.
    pub fn scale(&self) -> u16 {
        match self.0 {
            Repr::Small { scale, .. } | Repr::Big { scale, .. } => scale,
            Repr::Long(ref long) => long.scale,
            _ => 0,
        }
    }

    /// Whether this is neither infinite nor NaN.
    pub fn is_finite(&self) -> bool {
        matches!(self.0, Repr::Small { .. } | Repr::Big { .. } | Repr::Long(_))
    }

    /// Whether this is NaN.
    pub fn is_nan(&self) -> bool {
        self.0 == Repr::NaN
    }

    /// Minus one, zero or one. NaN counts as positive.
    pub fn signum(&self) -> i64 {
        match &self.0 {
            Repr::Small { digits, .. } => digits.signum(),
            Repr::Big { digits, .. } if digits.sign() == Sign::Minus => -1,
            Repr::Long(long) if long.is_negative => -1,
            Repr::NegativeInfinity => -1,
            _ => 1,
        }
    }

    /// The order of the numbers, whatever their scales.
    pub fn sql_cmp(&self, other: &Self) -> Ordering {
        if let Some((a, b, _)) = self.aligned_small(other) {
            return a.cmp(&b);
        }
        self.class().cmp(&other.class()).then_with(|| {
            crate::fuel::count(self.fuel() + other.fuel());
            let (a, b, _) = self.aligned(other);
            a.cmp(&b)
        })
    }

    /// The bytes held beyond its own size.
    pub fn heap_size(&self) -> usize {
        match &self.0 {
            Repr::Big { digits, .. } => {
                ARC_HEADER + size_of::<BigInt>() + digits.bits().div_ceil(8) as usize
            }
            // It may come to have both of its forms.
            Repr::Long(long) => {
                ARC_HEADER + size_of::<LongFraction>() + long.bits as usize * 9 / 32
            }
            _ => 0,
        }
    }

    /// The [fuel](crate::fuel) for printing it, or for arithmetic on it.
    #[inline]
    pub(crate) fn fuel(&self) -> u64 {
        self.big_bits().map_or(0, |bits| fuel_for_digits(bits / 3)) + u64::from(self.scale())
    }

    /// About how many digits it prints, beyond those of a short number.
    pub(crate) fn printed_size(&self) -> usize {
        (self.big_bits().unwrap_or(0) as usize / 3).max(self.scale().into())
    }

    /// The length of its digits, if they do not fit in 64 bits.
    #[inline]
    fn big_bits(&self) -> Option<u64> {
        match &self.0 {
            Repr::Big { digits, .. } => Some(digits.bits()),
            Repr::Long(long) => Some(long.bits),
            _ => None,
        }
    }

    /// Orders the kinds of number: -∞, negative, zero, positive, ∞, NaN.
    fn class(&self) -> i64 {
        match self.0 {
            Repr::NegativeInfinity => -2,
            Repr::Infinity => 2,
            Repr::NaN => 3,
            _ => self.signum(),
        }
    }

    /// The digits without the point; zero if the number is not finite.
    fn digits(&self) -> BigInt {
        match &self.0 {
            Repr::Small { digits, .. } => (*digits).into(),
            Repr::Big { digits, .. } => (**digits).clone(),
            Repr::Long(long) => {
                // Fuel must not depend on who has used it before.
                crate::fuel::count(if long.is_decoded { self.fuel() } else { 0 });
                long.digits().clone()
            }
            _ => BigInt::ZERO,
        }
    }

    /// The digits of two numbers at the greater of their scales.
    fn aligned(&self, other: &Self) -> (BigInt, BigInt, u16) {
        let scale = self.scale().max(other.scale());
        let widen = |number: &Self| number.digits() * ten_to(scale - number.scale());
        (widen(self), widen(other), scale)
    }

    /// As [`aligned`](Self::aligned), if the digits and their sum fit in 128 bits.
    fn aligned_small(&self, other: &Self) -> Option<(i128, i128, u16)> {
        let scale = self.scale().max(other.scale());
        let widen = |number: &Self| match number.0 {
            Repr::Small { digits, scale: own } => {
                Some(i128::from(digits) * i128::from(10_i64.checked_pow((scale - own).into())?))
            }
            _ => None,
        };
        Some((widen(self)?, widen(other)?, scale))
    }

    /// The significant digits, and the power of ten of the first. None for zero.
    fn scientific(&self) -> (String, i32) {
        let digits = match &self.0 {
            Repr::Small { digits, .. } => digits.unsigned_abs().to_string(),
            _ => self.digits().magnitude().to_string(),
        };
        scientific(digits, self.scale())
    }
}

/// As [`Numeric::scientific`], given all the `digits` without the point.
fn scientific(mut digits: String, scale: u16) -> (String, i32) {
    let exponent = digits.len() as i32 - 1 - i32::from(scale);
    digits.truncate(digits.trim_end_matches('0').len());
    let exponent = if digits.is_empty() { 0 } else { exponent };
    (digits, exponent)
}

fn ten_to(exponent: impl Into<u32>) -> BigInt {
    let exponent = exponent.into();
    crate::fuel::count(fuel_for_digits(exponent.into()));
    BigInt::from(10).pow(exponent)
}

/// The fuel for multiplying numbers of so many digits, which grows faster than they do.
fn fuel_for_digits(digits: u64) -> u64 {
    32 + digits + digits * digits.isqrt() / 8
}

fn overflow() -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

impl From<i64> for Numeric {
    fn from(int: i64) -> Self {
        Self::new(int, 0)
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sql_cmp(other).then(self.scale().cmp(&other.scale()))
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl std::fmt::Debug for Numeric {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, f)
    }
}

impl Default for Numeric {
    fn default() -> Self {
        Self::ZERO
    }
}
