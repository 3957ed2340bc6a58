//! Decimals to and from text, machine numbers, PostgreSQL's binary format and key bytes.

use std::borrow::Cow;
use std::fmt;
use std::num::IntErrorKind;
use std::str::FromStr;

use bytes::{Buf, BufMut, BytesMut};
use num_bigint::{BigInt, BigUint, Sign};
use num_traits::{Float, ToPrimitive};

use super::{MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, Repr, Rounding, overflow, scientific};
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
/// A key has so many digits in a byte each, and then two in each.
const UNPAIRED_DIGITS: usize = 40;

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
    pub(crate) fn to_ordered(&self) -> Cow<'_, [u8]> {
        match &self.0 {
            Repr::Long(long) => long.ordered().into(),
            Repr::Big { digits, scale } => ordered(digits, *scale).into(),
            _ if self.class().abs() == 1 => {
                let (digits, exponent) = self.scientific();
                ordered_parts(self.signum() < 0, exponent, &[], &digits).into()
            }
            _ => vec![(self.class() + CLASS_BIAS) as u8].into(),
        }
    }

    pub(crate) fn from_ordered(bytes: &[u8]) -> Self {
        match i64::from(bytes[0]) - CLASS_BIAS {
            -2 => Self::NEGATIVE_INFINITY,
            0 => Self::ZERO,
            2 => Self::INFINITY,
            3 => Self::NAN,
            _ => {
                let (digits, scale) = parse_ordered(bytes).expect("a number was encoded");
                Self::shifted(digits, scale)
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

/// As [`Numeric::to_ordered`], for `digits` that are not zero.
pub(super) fn ordered(digits: &BigInt, scale: u16) -> Vec<u8> {
    let (is_negative, digits) = (digits.sign() == Sign::Minus, digits.magnitude());
    // Each digit of the fraction takes over three bits.
    if digits.bits() > MAX_SPELLED_BITS + 3 * u64::from(scale) {
        let unit = BigUint::from(10_u32).pow(scale.into());
        let whole = digits / &unit;
        if whole.bits() > MAX_SPELLED_BITS {
            let fraction = (digits - &whole * unit).to_string();
            let fraction = format!("{fraction:0>width$}", width = usize::from(scale));
            let whole = whole.to_bytes_be();
            let whole = [&(whole.len() as u32).to_be_bytes(), &whole[..]].concat();
            return ordered_parts(is_negative, UNSPELLED, &whole, fraction.trim_end_matches('0'));
        }
    }
    let (digits, exponent) = scientific(digits.to_string(), scale);
    ordered_parts(is_negative, exponent, &[], &digits)
}

/// `digits` have no trailing zeros, and are those of the fraction if there is a `whole` part with its length.
fn ordered_parts(is_negative: bool, exponent: i32, whole: &[u8], digits: &str) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(6 + whole.len() + digits.len());
    bytes.push((CLASS_BIAS + if is_negative { -1 } else { 1 }) as u8);
    bytes.extend((exponent ^ i32::MIN).to_be_bytes());
    let (single, paired) = digits.as_bytes().split_at(digits.len().min(UNPAIRED_DIGITS));
    bytes.extend(whole.iter().chain(single));
    let pair = |pair: &[u8]| (pair[0] - b'0') * 10 + pair.get(1).unwrap_or(&b'0');
    // The last byte sorts below every digit and every pair.
    bytes.extend(paired.chunks(2).map(pair).chain([b'.']));
    if is_negative {
        bytes[1..].iter_mut().for_each(|byte| *byte = !*byte);
    }
    bytes
}

/// The digits and the least scale of what [`ordered`] gave, unless that is garbled.
fn parse_ordered(bytes: &[u8]) -> Option<(BigInt, i32)> {
    let (sign, mask) = if i64::from(*bytes.first()?) < CLASS_BIAS { (-1, u8::MAX) } else { (1, 0) };
    let magnitude = Vec::from_iter(bytes[1..].iter().map(|byte| byte ^ mask));
    let mut rest = magnitude.strip_suffix(b".")?;
    let exponent = rest.try_get_i32().ok()? ^ i32::MIN;
    let length = if exponent == UNSPELLED { rest.try_get_u32().ok()? } else { 0 };
    let whole = BigUint::from_bytes_be(rest.split_off(..length as usize)?);
    let (single, paired) = rest.split_at(rest.len().min(UNPAIRED_DIGITS));
    let value = |byte: &u8| byte.wrapping_sub(b'0');
    let paired = paired.iter().map(value).flat_map(|pair| [pair / 10, pair % 10]);
    let mut digits = Vec::from_iter(single.iter().map(value).chain(paired));
    digits.pop_if(|last| *last == 0);
    let (number, count) = (BigUint::from_radix_be(&digits, 10)?, digits.len() as i32);
    let (number, scale) = match exponent {
        UNSPELLED => (whole * BigUint::from(10_u32).pow(count as u32) + number, count),
        _ => (number, (count - 1).checked_sub(exponent)?),
    };
    Some((BigInt::from(number) * sign, scale))
}

/// The digits that [`ordered`] was given with `scale`, unless its `bytes` are garbled.
pub(super) fn digits_of_ordered(bytes: &[u8], scale: u16) -> Option<BigInt> {
    let (digits, least) = parse_ordered(bytes)?;
    // Only a whole part that is spelled loses its zeros, and that has fewer digits than bits.
    let most = u32::from(scale) + MAX_SPELLED_BITS as u32;
    let zeros =
        u32::try_from(i32::from(scale).checked_sub(least)?).ok().filter(|&it| it <= most)?;
    Some(digits * BigInt::from(10).pow(zeros))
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
            Repr::Big { .. } | Repr::Long(_) => {
                big = self.digits().magnitude().to_string();
                &big
            }
        };
        let (sign, scale) = (if self.signum() < 0 { "-" } else { "" }, usize::from(self.scale()));
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        f.write_str(sign)?;
        f.write_str(if whole.is_empty() { "0" } else { whole })?;
        if scale > 0 {
            f.write_str(".")?;
            (fraction.len()..scale).try_for_each(|_| f.write_str("0"))?;
        }
        f.write_str(fraction)
    }
}
