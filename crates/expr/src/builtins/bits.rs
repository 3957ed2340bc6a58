//! The functions of bit strings, which are held as the text of their digits, and those of single bytes.

use weir_types::{Error, Result, SqlState, Type, Value, check_size};

use super::string::join;
use super::{Args, count, ok};
use crate::function::{Builtin, refused, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("&(bit, bit) -> bit", |a| combine(a, "AND", |a, b| a & b)),
    strict("|(bit, bit) -> bit", |a| combine(a, "OR", |a, b| a | b)),
    strict("#(bit, bit) -> bit", |a| combine(a, "XOR", |a, b| a ^ b)),
    strict("~(bit) -> bit", |a| spell(bits(a.text(0)).map(|it| !it))),
    strict("<<(bit, int4) -> bit", |a| shift(a.text(0), a.int(1))),
    strict(">>(bit, int4) -> bit", |a| shift(a.text(0), -a.int(1))),
    strict("||(varbit, varbit) -> varbit", |a| join(a.values, "")),
    strict("length(bit) -> int4", |a| count(a.text(0).len())),
    strict("bit_length(bit) -> int4", |a| count(a.text(0).len())),
    strict("octet_length(bit) -> int4", |a| count(a.text(0).len().div_ceil(8))),
    strict("bit_count(bit) -> int8", |a| count(a.text(0).matches('1').count())),
    strict("substring(bit, int4, int4?) -> bit", |a| a.call("substring(text, int4, int4?)", a.values)),
    strict("get_bit(bit, int4) -> int4", |a| ok(i64::from(a.text(0).as_bytes()[index(a, a.text(0).len())?] & 1))),
    strict("set_bit(bit, int4, int4) -> bit", set_bit),
    refused("position(bit, bit) -> int4"),
    refused("overlay(bit, bit, int4, int4?) -> bit"),

    strict("bit_length(text) -> int4", |a| count(8 * a.text(0).len())),
    strict("bit_length(bytea) -> int4", |a| count(8 * a.bytes(0).len())),
    strict("bit_count(bytea) -> int8", |a| count(a.bytes(0).iter().map(|it| it.count_ones() as usize).sum())),
    strict("get_byte(bytea, int4) -> int4", |a| ok(i64::from(a.bytes(0)[index(a, a.bytes(0).len())?]))),
    strict("set_byte(bytea, int4, int4) -> bytea", set_byte),
    refused("get_bit(bytea, int8) -> int4"),
    refused("set_bit(bytea, int8, int4) -> bytea"),
];

fn bits(digits: &str) -> impl Iterator<Item = bool> {
    digits.bytes().map(|digit| digit == b'1')
}

fn spell(bits: impl Iterator<Item = bool>) -> Result<Value> {
    ok(String::from_iter(bits.map(|bit| if bit { '1' } else { '0' })))
}

/// The last `length` bits of an integer.
pub(crate) fn of_int(int: i64, length: u32) -> Result<Value> {
    check_size(length as usize)?;
    spell((0..length).rev().map(|place| int >> place.min(63) & 1 == 1))
}

/// The integer of type `ty` that has these bits.
pub(crate) fn to_int(digits: &str, ty: &Type) -> Result<Value> {
    let int = bits(digits).fold(0, |int: i64, bit| int << 1 | i64::from(bit));
    let int = if *ty == Type::Int4 { (int as i32).into() } else { int };
    Value::int((digits.len() <= 8 * ty.len() as usize).then_some(int), ty)
}

fn combine(a: Args, verb: &str, of_two: fn(bool, bool) -> bool) -> Result<Value> {
    if a.text(0).len() != a.text(1).len() {
        let message = format!("cannot {verb} bit strings of different sizes");
        return Err(Error::new(SqlState::STRING_DATA_LENGTH_MISMATCH, message));
    }
    spell(bits(a.text(0)).zip(bits(a.text(1))).map(|(a, b)| of_two(a, b)))
}

fn shift(digits: &str, leftward: i64) -> Result<Value> {
    let digit = |place: i64| digits.as_bytes().get(usize::try_from(place).ok()?);
    spell((leftward..).take(digits.len()).map(|place| digit(place) == Some(&b'1')))
}

/// The second argument, if it is less than `length`.
fn index(a: Args, length: usize) -> Result<usize> {
    usize::try_from(a.int(1)).ok().filter(|&it| it < length).ok_or_else(|| {
        let message = format!("index {} out of valid range, 0..{}", a.int(1), length as i64 - 1);
        Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn set_bit(a: Args) -> Result<Value> {
    let place = index(a, a.text(0).len())?;
    let new @ (0 | 1) = a.int(2) else { return Err(super::invalid("new bit must be 0 or 1")) };
    spell(bits(a.text(0)).enumerate().map(|(at, bit)| if at == place { new == 1 } else { bit }))
}

fn set_byte(a: Args) -> Result<Value> {
    let mut bytes = a.bytes(0).to_vec();
    bytes[index(a, a.bytes(0).len())?] = a.int(2) as u8;
    ok(bytes)
}
