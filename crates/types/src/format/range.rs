//! The text and binary formats of ranges.

use std::fmt::{self, Write};

use bytes::{Buf, BufMut, BytesMut};

use super::array::{take_field, write_field};
use super::binary::{malformed, take_item, write_item};
use super::is_space;
use crate::{Bound, Error, Range, Result, SqlState, Type, Value};

/// The flags that the binary format starts with.
const EMPTY: u8 = 1;
const LOWER_INCLUSIVE: u8 = 2;
const UPPER_INCLUSIVE: u8 = 4;
const NO_LOWER: u8 = 8;
const NO_UPPER: u8 = 16;
/// What ends a bound in the text format.
const ENDS: &[char] = &[',', ')', ']'];

/// Reads a range of `subtype`, whose bounds `read` reads.
pub(super) fn parse(
    text: &str,
    subtype: &Type,
    read: &dyn Fn(&str) -> Result<Value>,
) -> Result<Value> {
    let mut rest = text.trim_matches(is_space);
    if rest.eq_ignore_ascii_case("empty") {
        return Ok(Range::empty());
    }
    let opening = rest.chars().next();
    rest = rest.get(1..).unwrap_or_default();
    let (Some(opening @ ('[' | '(')), Some((lower, ',')), Some((upper, closing @ (']' | ')'))), "") =
        (opening, take_field(&mut rest, ENDS), take_field(&mut rest, ENDS), rest)
    else {
        let message = format!("malformed range literal: \"{text}\"");
        return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
    };
    let read = |bound: Option<String>| bound.map_or(Ok(Value::Null), |text| read(&text));
    let lower = Bound::lower(read(lower)?, opening == '[');
    Range { lower, upper: Bound::upper(read(upper)?, closing == ']') }.checked(subtype)
}

pub(super) fn write(out: &mut impl Write, subtype: &Type, fields: &[Value]) -> fmt::Result {
    let Some(Range { lower, upper }) = Range::of(fields) else { return out.write_str("empty") };
    out.write_char(if lower.is_inclusive { '[' } else { '(' })?;
    write_field(out, subtype, &lower.value)?;
    out.write_char(',')?;
    write_field(out, subtype, &upper.value)?;
    out.write_char(if upper.is_inclusive { ']' } else { ')' })
}

pub(super) fn parse_binary(subtype: &Type, mut bytes: &[u8]) -> Result<Value> {
    let flags = bytes.try_get_u8().map_err(|_| malformed())?;
    let has = |flag: u8| flags & flag != 0;
    let mut bound = |missing| match has(missing | EMPTY) {
        true => Ok(Value::Null),
        false => {
            Some(take_item(subtype, &mut bytes)?).filter(|it| !it.is_null()).ok_or_else(malformed)
        }
    };
    let lower = Bound::lower(bound(NO_LOWER)?, has(LOWER_INCLUSIVE));
    let upper = Bound::upper(bound(NO_UPPER)?, has(UPPER_INCLUSIVE));
    match bytes {
        [] if has(EMPTY) => Ok(Range::empty()),
        [] => Range { lower, upper }.checked(subtype),
        _ => Err(malformed()),
    }
}

pub(super) fn write_binary(subtype: &Type, fields: &[Value], out: &mut BytesMut) {
    let Some(Range { lower, upper }) = Range::of(fields) else { return out.put_u8(EMPTY) };
    let flags = |it: &Bound, inclusive: u8, missing: u8| {
        inclusive * u8::from(it.is_inclusive) + missing * u8::from(it.value.is_null())
    };
    out.put_u8(flags(&lower, LOWER_INCLUSIVE, NO_LOWER) | flags(&upper, UPPER_INCLUSIVE, NO_UPPER));
    for bound in [lower.value, upper.value].iter().filter(|it| !it.is_null()) {
        write_item(subtype, bound, out);
    }
}
