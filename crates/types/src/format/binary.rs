//! The binary format: big-endian, with dates and times counted from the year 2000.

use bytes::{Buf, BufMut, BytesMut};

use super::{NAME_BYTES, bits, bounds_unsupported, hstore, range, utf8};
use crate::array::{check_dimensions, dimensions, flattened, shaped};
use crate::datetime::{self, DAY};
use crate::{Error, Inet, Interval, Numeric, Result, SqlState, Type, Value};

/// Days from 1970 to 2000.
const EPOCH: i32 = 10_957;
const JSONB_VERSION: u8 = 1;

pub(super) fn malformed() -> Error {
    Error::new(SqlState::INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| malformed())
}

impl Value {
    /// Reads the binary format, applying the type's modifier.
    pub fn parse_binary(ty: &Type, bytes: &[u8]) -> Result<Value> {
        Ok(match ty {
            Type::Bool => Self::Bool(exactly(bytes)? != [0]),
            Type::Int2 => Self::Int(i16::from_be_bytes(exactly(bytes)?).into()),
            Type::Int4 => Self::Int(i32::from_be_bytes(exactly(bytes)?).into()),
            Type::Int8 => Self::Int(i64::from_be_bytes(exactly(bytes)?)),
            Type::Oid | Type::RegClass | Type::RegNamespace | Type::RegType => {
                Self::int(Some(u32::from_be_bytes(exactly(bytes)?).into()), ty)?
            }
            Type::Float4 => Self::Float(f32::from_be_bytes(exactly(bytes)?).into()),
            Type::Float8 => Self::Float(f64::from_be_bytes(exactly(bytes)?)),
            Type::Numeric(_) => {
                Self::Numeric(Numeric::parse_binary(bytes).ok_or_else(malformed)?).fit(ty, false)?
            }
            Type::Bytea => Self::Bytes(bytes.into()),
            Type::Uuid => Self::Uuid(exactly(bytes)?),
            Type::Date => Self::Date(match i32::from_be_bytes(exactly(bytes)?) {
                infinite @ (i32::MIN | i32::MAX) => infinite,
                days => datetime::date(i64::from(days) + i64::from(EPOCH))?,
            }),
            Type::Time => match i64::from_be_bytes(exactly(bytes)?) {
                micros @ 0..=DAY => Self::Int(micros),
                _ => return Err(datetime::out_of_range("time")),
            },
            Type::Timestamp | Type::TimestampTz => {
                Self::Timestamp(match i64::from_be_bytes(exactly(bytes)?) {
                    infinite @ (i64::MIN | i64::MAX) => infinite,
                    micros => datetime::timestamp(EPOCH.into(), micros)?,
                })
            }
            Type::Inet | Type::Cidr => Inet::parse_binary(ty, bytes).ok_or_else(malformed)?.into(),
            Type::Interval | Type::IntervalOf(_) => {
                let mut fields = &exactly::<16>(bytes)?[..];
                let (micros, days, months) = (fields.get_i64(), fields.get_i32(), fields.get_i32());
                Self::Interval(Interval { months, days, micros }).fit(ty, false)?
            }
            Type::Jsonb => Self::parse_text(
                ty,
                utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(malformed)?)?,
            )?,
            Type::Array(element) => parse_array(element, bytes)?.into(),
            Type::Hstore => hstore::parse_binary(bytes)?,
            Type::Range(subtype) => range::parse_binary(subtype, bytes)?,
            Type::Bit(_) | Type::Varbit(_) => bits::parse_binary(bytes)?.fit(ty, false)?,
            Type::Int2Vector => parse_array(&Type::Int2, bytes)?.into(),
            Type::Char if exactly(bytes)? == [0] => Self::text(""),
            // Unlike the text format, this one cuts nothing.
            Type::Name if bytes.len() > NAME_BYTES => {
                return Err(Error::new(SqlState::NAME_TOO_LONG, "identifier too long"));
            }
            Type::Unknown
            | Type::Numbered(_)
            | Type::Record(_)
            | Type::Enum(_)
            | Type::Label(_)
            | Type::Text
            | Type::Varchar(_)
            | Type::Bpchar(_)
            | Type::Name
            | Type::Char
            | Type::Citext
            | Type::Void
            | Type::Json => Self::parse_text(ty, utf8(bytes)?)?,
        })
    }

    /// Appends the binary format, with no length before it. NULL writes nothing.
    pub fn write_binary(&self, ty: &Type, out: &mut BytesMut) {
        match (self, ty) {
            (Self::Null, _) => {}
            (Self::Bool(bool), _) => out.put_u8((*bool).into()),
            (Self::Int(_), Type::Enum(_)) => self.write_text(ty, out),
            (Self::Int(int), Type::Int2) => out.put_i16(*int as i16),
            (
                Self::Int(int),
                Type::Int4 | Type::Oid | Type::RegClass | Type::RegNamespace | Type::RegType,
            ) => out.put_i32(*int as i32),
            (Self::Int(int), _) => out.put_i64(*int),
            (Self::Float(float), Type::Float4) => out.put_f32(*float as f32),
            (Self::Float(float), _) => out.put_f64(*float),
            (Self::Numeric(number), _) => number.write_binary(out),
            (Self::Text(text), Type::Char) => out.put_u8(text.bytes().next().unwrap_or(0)),
            (Self::Text(text), Type::Bit(_) | Type::Varbit(_)) => bits::write_binary(text, out),
            (Self::Text(_) | Self::Caseless(_), _) => self.write_text(ty, out),
            (Self::Bytes(bytes), Type::Inet | Type::Cidr) => {
                out.put_slice(&Inet::of(bytes).to_binary(ty))
            }
            (Self::Bytes(bytes), _) => out.put_slice(bytes),
            (Self::Uuid(uuid), _) => out.put_slice(uuid),
            (Self::Date(infinite @ (i32::MIN | i32::MAX)), _) => out.put_i32(*infinite),
            (Self::Date(days), _) => out.put_i32(days - EPOCH),
            (Self::Timestamp(infinite @ (i64::MIN | i64::MAX)), _) => out.put_i64(*infinite),
            (Self::Timestamp(micros), _) => out.put_i64(micros - i64::from(EPOCH) * DAY),
            (Self::Interval(interval), _) => {
                out.put_i64(interval.micros);
                out.put_i32(interval.days);
                out.put_i32(interval.months);
            }
            (Self::Json(store), Type::Hstore) => hstore::write_binary(store, out),
            (Self::Json(_), _) => {
                out.put_u8(JSONB_VERSION);
                self.write_text(ty, out);
            }
            (Self::Array(elements), Type::Int2Vector) => write_array(&Type::Int2, elements, out),
            (Self::Array(elements), _) => write_array(ty.element().unwrap_or(ty), elements, out),
            (Self::Record(fields), Type::Range(subtype)) => {
                range::write_binary(subtype, fields, out)
            }
            (Self::Record(fields), _) => {
                out.put_i32(fields.len() as i32);
                for (place, field) in fields.iter().enumerate() {
                    out.put_u32(ty.field(place).oid());
                    write_item(ty.field(place), field, out);
                }
            }
        }
    }
}

fn write_array(ty: &Type, array: &[Value], out: &mut BytesMut) {
    let (mut lengths, mut elements) = (dimensions(array), flattened(array));
    // Each `int2vector` is held as an array, but is one element.
    if *ty == Type::Int2Vector {
        lengths.truncate(1);
        elements = array.into();
    }
    out.put_i32(lengths.len() as i32);
    out.put_i32(elements.iter().any(Value::is_null).into());
    out.put_u32(ty.oid());
    for length in lengths {
        out.put_i32(length as i32);
        out.put_i32(1);
    }
    elements.iter().for_each(|element| write_item(ty, element, out));
}

/// Writes an element or a field after its length.
pub(super) fn write_item(ty: &Type, item: &Value, out: &mut BytesMut) {
    out.put_i32(-1);
    let start = out.len();
    if !item.is_null() {
        item.write_binary(ty, out);
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

/// Reads what [`write_item`] wrote.
pub(super) fn take_item(ty: &Type, bytes: &mut &[u8]) -> Result<Value> {
    match bytes.try_get_i32().map_err(|_| malformed())? {
        -1 => Ok(Value::Null),
        length => {
            let length = usize::try_from(length).map_err(|_| malformed())?;
            Value::parse_binary(ty, bytes.split_off(..length).ok_or_else(malformed)?)
        }
    }
}

fn parse_array(ty: &Type, mut bytes: &[u8]) -> Result<Vec<Value>> {
    let int = |bytes: &mut &[u8]| bytes.try_get_i32().map_err(|_| malformed());
    let (dimensions, _has_null, oid) =
        (int(&mut bytes)?, int(&mut bytes)?, int(&mut bytes)? as u32);
    if oid != ty.oid()
        && !(ty.is_string() && Type::from_oid(oid).is_some_and(|sent| sent.is_string()))
    {
        return Err(Error::new(
            SqlState::DATATYPE_MISMATCH,
            format!("binary data has array element type {oid} instead of expected {}", ty.oid()),
        ));
    }
    let dimensions = usize::try_from(dimensions).map_err(|_| malformed())?;
    check_dimensions(dimensions)?;
    let (mut lengths, mut count) = (Vec::new(), dimensions.min(1));
    for _ in 0..dimensions {
        let length = usize::try_from(int(&mut bytes)?).map_err(|_| malformed())?;
        if int(&mut bytes)? != 1 && length != 0 {
            return Err(bounds_unsupported());
        }
        count = count.saturating_mul(length);
        lengths.push(length);
    }
    let (mut elements, mut size) = (Vec::new(), 0);
    for _ in 0..count {
        let element = take_item(ty, &mut bytes)?;
        size += element.size_as_element() + 2 * size_of::<Value>() * (dimensions - 1);
        crate::check_size(size)?;
        elements.push(element);
    }
    if bytes.is_empty() { Ok(shaped(elements, &lengths)) } else { Err(malformed()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_or_a_char_that_is_too_long_is_refused_and_not_cut() {
        let code =
            |ty, length| Value::parse_binary(&ty, &vec![b'x'; length]).err().map(|it| it.code);
        assert_eq!([code(Type::Name, NAME_BYTES), code(Type::Char, 1)], [None, None]);
        assert_eq!(code(Type::Name, NAME_BYTES + 1), Some(SqlState::NAME_TOO_LONG));
        assert_eq!(code(Type::Char, 2), Some(SqlState::INVALID_BINARY_REPRESENTATION));
    }
}
