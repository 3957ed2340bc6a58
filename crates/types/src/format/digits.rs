//! Prints the commonest values straight into a buffer.
//!
//! A few digits that are made elsewhere and then copied cost a call, and a stall while the processor gathers their
//! bytes. Here room of a fixed size is added, written in place and cut to length.

use bytes::BytesMut;

use crate::datetime::{Civil, DAY, SECOND};

/// The timestamps of the years 1 to 9999.
pub(super) const PLAIN_TIMESTAMPS: std::ops::Range<i64> = -719_162 * DAY..2_932_897 * DAY;

/// The last two digits of `number`.
#[inline(always)]
fn pair(number: u64) -> [u8; 2] {
    let number = (number % 100) as u8;
    [b'0' + number / 10, b'0' + number % 10]
}

/// The digits of `int` and how many they are, if it has at most eight and no sign. It takes no branch on their number,
/// which would be mispredicted whenever two rows differ in it.
#[inline(always)]
pub fn short_digits(int: i64) -> Option<([u8; 8], usize)> {
    let number = u64::try_from(int).ok().filter(|&number| number < 100_000_000)?;
    // Each step divides all the parts of one word at once, by multiplying.
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let high = fours.wrapping_mul(10_486) >> 20 & 0x7f_0000_007f;
    let twos = high | fours.wrapping_sub(high.wrapping_mul(100)) << 16;
    let tens = twos.wrapping_mul(103) >> 10 & 0x000f_000f_000f_000f;
    let ones = tens | twos.wrapping_sub(tens.wrapping_mul(10)) << 8;
    let zeros = (ones | 1 << 56).trailing_zeros() as usize / 8;
    Some((((ones | 0x3030_3030_3030_3030) >> (8 * zeros)).to_le_bytes(), 8 - zeros))
}

#[inline]
pub(super) fn put_int(out: &mut BytesMut, int: i64) {
    if let Some((digits, count)) = short_digits(int) {
        out.extend_from_slice(&digits);
        return out.truncate(out.len() - digits.len() + count);
    }
    let (start, mut rest) = (out.len() + usize::from(int < 0), int.unsigned_abs());
    out.extend_from_slice(&[b'-'; 24]);
    out.truncate(start + 1 + rest.max(1).ilog10() as usize);
    let (first, pairs) = out[start..].as_rchunks_mut();
    for digits in pairs.iter_mut().rev() {
        (*digits, rest) = (pair(rest), rest / 100);
    }
    if let [digit] = first {
        *digit = b'0' + rest as u8;
    }
}

/// Prints one of the [`PLAIN_TIMESTAMPS`], with no zone.
pub(super) fn put_timestamp(out: &mut BytesMut, micros: i64) {
    const FORM: &[u8; 26] = b"0000-00-00 00:00:00.000000";
    let (Civil { year, month, day }, time) =
        (Civil::of(micros.div_euclid(DAY)), micros.rem_euclid(DAY));
    let (seconds, fraction, start) = (time / SECOND, time % SECOND, out.len());
    out.extend_from_slice(FORM);
    let text = &mut out[start..][..FORM.len()];
    let mut put = |at: usize, number: i64| text[at..at + 2].copy_from_slice(&pair(number as u64));
    for (at, number) in [(0, year / 100), (2, year), (5, month), (8, day)] {
        put(at, number);
    }
    for (at, number) in [(11, seconds / 3600), (14, seconds / 60 % 60), (17, seconds % 60)] {
        put(at, number);
    }
    if fraction == 0 {
        return out.truncate(start + FORM.len() - ".000000".len());
    }
    for (at, number) in [(20, fraction / 10_000), (22, fraction / 100), (24, fraction)] {
        put(at, number);
    }
    let zeros = text.iter().rev().take_while(|&&digit| digit == b'0').count();
    out.truncate(start + FORM.len() - zeros);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Type, Value};

    #[test]
    fn short_numbers_have_their_digits() {
        let halves = (0..10_000).flat_map(|n| [n, n * 10_000, n * 10_001, n * 10_000 + 9_999]);
        for number in halves {
            let (digits, count) = short_digits(number).unwrap();
            assert_eq!(&digits[..count], number.to_string().as_bytes());
        }
        assert_eq!([-1, 100_000_000].map(short_digits), [None, None]);
    }

    fn check(number: i64) {
        let typed = [Type::Timestamp, Type::TimestampTz].map(|ty| (Value::Timestamp(number), ty));
        let is_in_range = |_: &_| number.unsigned_abs() < 1 << 59;
        for (value, ty) in
            typed.into_iter().filter(is_in_range).chain([(Value::Int(number), Type::Int8)])
        {
            let mut out = BytesMut::from("before");
            value.write_text(&ty, &mut out);
            assert_eq!(out, format!("before{}", value.to_text(&ty)));
        }
    }

    #[test]
    fn edges_are_printed_as_any_other_value_is() {
        let powers = (0..19).flat_map(|power| [10_i64.pow(power), -10_i64.pow(power)]);
        let edges = powers.chain([
            PLAIN_TIMESTAMPS.start,
            PLAIN_TIMESTAMPS.end,
            i64::MIN + 1,
            i64::MAX - 1,
        ]);
        edges.flat_map(|edge| edge - 1..=edge + 1).for_each(check);
    }

    proptest! {
        #[test]
        fn numbers_of_any_length_are_too(number: i64, shift in 0..64, zeros in 0..8_u32) {
            check((number >> shift) / 10_i64.pow(zeros) * 10_i64.pow(zeros));
        }
    }
}
