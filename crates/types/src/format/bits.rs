//! The formats of bit strings. Each is held as the text of its digits, which sorts as the bits do.

use bytes::{Buf, BufMut, BytesMut};

use super::binary::malformed;
use crate::{Error, Result, SqlState, Type, Value, check_size};

/// Reads binary digits, or hexadecimal ones after an `x`.
pub(super) fn parse(text: &str) -> Result<Value> {
    let (digits, width, kind) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    check_size(width * digits.len())?;
    let mut bits = String::new();
    for digit in digits.chars() {
        let Some(number) = digit.to_digit(1 << width) else {
            let message = format!("\"{digit}\" is not a valid {kind} digit");
            return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
        };
        bits.extend(digits_of(number, width));
    }
    Ok(bits.into())
}

fn digits_of(number: u32, width: usize) -> impl Iterator<Item = char> {
    (0..width).rev().map(move |place| if number >> place & 1 == 1 { '1' } else { '0' })
}

/// `bits` as a `ty`, whose modifier is `length`. Only an explicit cast may `resize` them.
pub(super) fn fit(bits: &str, (ty, length): (&Type, usize), resize: bool) -> Result<Value> {
    let is_fixed = matches!(ty, Type::Bit(_));
    if bits.len() == length || bits.len() < length && !is_fixed {
        Ok(bits.into())
    } else if resize {
        check_size(length)?;
        Ok(String::from_iter(bits.chars().chain(std::iter::repeat('0')).take(length)).into())
    } else if is_fixed {
        let message = format!("bit string length {} does not match type {ty}", bits.len());
        Err(Error::new(SqlState::STRING_DATA_LENGTH_MISMATCH, message))
    } else {
        let message = format!("bit string too long for type {ty}");
        Err(Error::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message))
    }
}

pub(super) fn parse_binary(mut bytes: &[u8]) -> Result<Value> {
    let length = bytes.try_get_u32().map_err(|_| malformed())? as usize;
    if length.div_ceil(8) != bytes.len() {
        return Err(malformed());
    }
    check_size(length)?;
    Ok(String::from_iter(bytes.iter().flat_map(|&it| digits_of(it.into(), 8)).take(length)).into())
}

pub(super) fn write_binary(bits: &str, out: &mut BytesMut) {
    out.put_u32(bits.len() as u32);
    for digits in bits.as_bytes().chunks(8) {
        out.put_u8(
            digits.iter().zip((0..8).rev()).map(|(digit, place)| (digit & 1) << place).sum(),
        );
    }
}
