//! Decimals to and from text, machine numbers, PostgreSQL's binary format and key bytes.

use std::fmt;
use std::num::IntErrorKind;
use std::str::FromStr;

use bytes::{Buf, BufMut, BytesMut};
use num_bigint::{BigInt, BigUint};
use num_traits::{Float, ToPrimitive};

use super::{MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, Repr, Rounding, overflow, ten_to};
use crate::{Error, Result, Type, is_space};

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;

/// Makes [`Numeric::class`] a byte that needs no escape in a key.
const CLASS_BIAS: i64 = 8;
/// A key has a whole part of more bits than this in binary. To spell it in decimal would take time with the square
/// of its length, at the leader and at each replica, for each index, while other writes wait.
const MAX_SPELLED_BITS: u64 = 1 << 9;
/// Stands in such a key for the exponent, and so sorts it after every smaller number.
const UNSPELLED: i32 = i32::MAX;

impl Numeric {
    /// The nearest integer, if it is finite and fits.
    pub fn to_i64(&self) -> Option<i64> {
        if let Repr::Small { digits, .. } = self.round(0, Rounding::Nearest).0 {
            Some(digits)
        } else {
            None
        }
    }

    /// The nearest float, which may be zero or infinite.
    pub fn to_f64(&self) -> f64 {
        match self.0 {
            // Both operands are exact, so the one division rounds correctly.
            Repr::Small { digits, scale: scale @ ..=15 } if digits.unsigned_abs() < 1 << 53 => {
                digits as f64 / 10_i64.pow(scale.into()) as f64
            }
            _ => self.to_string().parse().expect("a decimal reads as a float"),
        }
    }

    /// A float rounded to `significant` digits. It fails only for lack of fuel.
    pub fn from_f64(float: f64, significant: usize) -> Result<Self> {
        Ok(format!("{float:.*e}", significant - 1).parse::<Self>()?.trimmed())
    }

    /// The exact value of a float: every binary fraction is also a decimal one.
    pub fn from_f64_exact(float: f64) -> Self {
        if float == 0.0 || !float.is_finite() {
            return Self::from_limit(float);
        }
        let (mantissa, exponent, sign) = float.integer_decode();
        let exponent = exponent + mantissa.trailing_zeros() as i16;
        let odd = BigInt::from(mantissa >> mantissa.trailing_zeros()) * sign;
        match exponent.unsigned_abs() {
            shift if exponent >= 0 => Self::from_big(odd << shift, 0),
            scale => Self::from_big(odd * BigInt::from(5).pow(scale.into()), scale),
        }
    }

    /// Bytes that sort as the numbers do, and are the same for equal numbers of any scale.
    pub(crate) fn to_ordered(&self) -> Vec<u8> {
        let mut bytes = vec![(self.class() + CLASS_BIAS) as u8];
        if self.class().abs() == 1 {
            let (digits, exponent) = self.unspelled().map_or_else(
                || {
                    let (digits, exponent) = self.scientific();
                    (digits.into_bytes(), exponent)
                },
                |digits| (digits, UNSPELLED),
            );
            let magnitude =
                (exponent ^ i32::MIN).to_be_bytes().into_iter().chain(digits).chain([b'.']);
            bytes.extend(magnitude.map(|byte| if self.signum() < 0 { !byte } else { byte }));
        }
        bytes
    }

    /// If its whole part is too long to spell: the length of that, its bytes, and the significant digits of the fraction.
    fn unspelled(&self) -> Option<Vec<u8>> {
        let Repr::Big { digits, scale } = &self.0 else { return None };
        // Each digit of the fraction takes over three bits.
        (digits.bits() > MAX_SPELLED_BITS + 3 * u64::from(*scale)).then_some(())?;
        let unit = BigUint::from(10_u32).pow((*scale).into());
        let whole = Some(digits.magnitude() / &unit).filter(|it| it.bits() > MAX_SPELLED_BITS)?;
        let fraction = (digits.magnitude() - &whole * unit).to_string();
        let fraction = format!("{fraction:0>width$}", width = usize::from(*scale));
        let whole = whole.to_bytes_be();
        let length = (whole.len() as u32).to_be_bytes();
        Some([&length, &whole[..], fraction.trim_end_matches('0').as_bytes()].concat())
    }

    pub(crate) fn from_ordered(bytes: &[u8]) -> Self {
        match i64::from(bytes[0]) - CLASS_BIAS {
            -2 => Self::NEGATIVE_INFINITY,
            0 => Self::ZERO,
            2 => Self::INFINITY,
            3 => Self::NAN,
            sign => {
                let magnitude: Vec<u8> =
                    bytes[1..].iter().map(|&byte| if sign < 0 { !byte } else { byte }).collect();
                let exponent = magnitude.as_slice().get_i32() ^ i32::MIN;
                let mut digits = &magnitude[4..magnitude.len() - 1];
                if exponent == UNSPELLED {
                    let length = digits.get_u32() as usize;
                    let (whole, fraction) = digits.split_at(length);
                    let scale = fraction.len() as u16;
                    let number = BigInt::from(BigUint::from_bytes_be(whole)) * ten_to(scale)
                        + BigInt::parse_bytes(fraction, 10).unwrap_or_default();
                    return Self::from_big(number * sign, scale);
                }
                let number = BigInt::parse_bytes(digits, 10).expect("digits were encoded");
                Self::shifted(number * sign, digits.len() as i32 - 1 - exponent)
            }
        }
    }

    pub(crate) fn write_binary(&self, out: &mut BytesMut) {
        let (digits, exponent) = self.scientific();
        let padding = if digits.is_empty() { 0 } else { 3 - exponent.rem_euclid(4) as usize };
        let digits: Vec<u16> = std::iter::repeat_n(0, padding)
            .chain(digits.bytes().map(|d| (d - b'0').into()))
            .collect();
        out.put_u16(digits.len().div_ceil(4) as u16);
        out.put_i16(exponent.div_euclid(4) as i16);
        out.put_u16(match self.class() {
            -2 => NEGATIVE_INFINITY,
            -1 => NEGATIVE,
            2 => INFINITY,
            3 => NAN,
            _ => POSITIVE,
        });
        out.put_u16(self.scale());
        for group in digits.chunks(4) {
            out.put_u16(
                group.iter().zip([1000, 100, 10, 1]).map(|(digit, place)| digit * place).sum(),
            );
        }
    }

    pub(crate) fn parse_binary(mut bytes: &[u8]) -> Option<Self> {
        let mut field = || bytes.try_get_u16().ok();
        let (count, weight, sign, scale) = (field()?, field()? as i16, field()?, field()?);
        let groups: Vec<u16> =
            (0..count).map(|_| field().filter(|&group| group < 10_000)).collect::<Option<_>>()?;
        let sign = match sign {
            _ if !bytes.is_empty() || i32::from(scale) > MAX_SCALE => return None,
            NAN => return Some(Self::NAN),
            INFINITY => return Some(Self::INFINITY),
            NEGATIVE_INFINITY => return Some(Self::NEGATIVE_INFINITY),
            POSITIVE => 1,
            NEGATIVE => -1,
            _ => return None,
        };
        // Groups beyond the declared scale are dropped, which also bounds the scale of the rest.
        let kept = (i32::from(weight) + 2 + i32::from(scale) / 4).clamp(0, count.into());
        let digits = groups[..kept as usize]
            .iter()
            .fold(BigInt::ZERO, |digits, &group| digits * 10_000 + group);
        let number = if kept == 0 {
            Self::ZERO
        } else {
            Self::shifted(digits * sign, 4 * (kept - 1 - i32::from(weight)))
        };
        Some(number.round(scale.into(), Rounding::Truncate))
    }
}

impl FromStr for Numeric {
    type Err = Error;

    fn from_str(input: &str) -> Result<Self> {
        let invalid = || Error::invalid_input(&Type::Numeric(None), input);
        let text = input.trim_matches(is_space);
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        if text.eq_ignore_ascii_case("nan") {
            return Ok(Self::NAN);
        } else if unsigned.eq_ignore_ascii_case("inf") || unsigned.eq_ignore_ascii_case("infinity")
        {
            return Ok(Self::from_limit(f64::from(sign) * f64::INFINITY));
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let exponent = exponent.trim_start_matches(is_space);
        let junk = exponent.strip_prefix(['-', '+']).unwrap_or(exponent);
        let junk = junk.trim_start_matches(|c: char| c.is_ascii_digit());
        let exponent = &exponent[..exponent.len() - junk.len()];
        let exponent = match exponent.parse::<i32>().map_err(|error| *error.kind()) {
            Ok(exponent) if exponent.unsigned_abs() < (1 << 30) - 1 => exponent,
            Ok(_) | Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
                return Err(overflow());
            }
            Err(_) => return Err(invalid()),
        };
        let scale = fraction.len() as i128 - i128::from(exponent);
        let significant = digits.trim_start_matches('0');
        if !junk.is_empty() {
            return Err(invalid());
        } else if scale > MAX_SCALE.into()
            || !significant.is_empty()
                && significant.len() as i128 - scale > MAX_WHOLE_DIGITS.into()
        {
            return Err(overflow());
        }
        if let (Ok(digits), Some(scale)) = (digits.parse::<i64>(), scale.to_u16()) {
            return Ok(Self::new(digits * i64::from(sign), scale));
        }
        // `1e131071` is short, and a statement or a message can have thousands.
        crate::fuel::spend(super::fuel_for_digits(significant.len() as u64))?;
        Ok(Self::shifted(
            BigInt::parse_bytes(significant.as_bytes(), 10).unwrap_or_default() * sign,
            scale as i32,
        ))
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut small, big);
        let digits = match &self.0 {
            Repr::NaN => return f.write_str("NaN"),
            Repr::Infinity => return f.write_str("Infinity"),
            Repr::NegativeInfinity => return f.write_str("-Infinity"),
            Repr::Small { digits, .. } => {
                small = itoa::Buffer::new();
                small.format(digits.unsigned_abs())
            }
            Repr::Big { digits, .. } => {
                big = digits.magnitude().to_string();
                &big
            }
        };
        let (sign, scale) = (if self.signum() < 0 { "-" } else { "" }, usize::from(self.scale()));
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        if scale == 0 {
            write!(f, "{sign}{whole}")
        } else {
            write!(f, "{sign}{whole:0>1}.{fraction:0>scale$}")
        }
    }
}
