//! The binary format: big-endian, with dates and times counted from the year 2000.

use bytes::{Buf, BufMut, BytesMut};

use super::{NAME_BYTES, dimensions_unsupported, utf8};
use crate::datetime::{self, DAY};
use crate::{Error, Interval, Numeric, Result, SqlState, Type, Value};

/// Days from 1970 to 2000.
const EPOCH: i32 = 10_957;
const JSONB_VERSION: u8 = 1;

fn malformed() -> Error {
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
                Self::Int(u32::from_be_bytes(exactly(bytes)?).into())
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
            Type::Interval => {
                let mut fields = &exactly::<16>(bytes)?[..];
                Interval {
                    micros: fields.get_i64(),
                    days: fields.get_i32(),
                    months: fields.get_i32(),
                }
                .into()
            }
            Type::Jsonb => Self::parse_text(
                ty,
                utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(malformed)?)?,
            )?,
            Type::Array(element) => parse_array(element, bytes)?.into(),
            Type::Int2Vector => parse_array(&Type::Int2, bytes)?.into(),
            Type::Char if exactly(bytes)? == [0] => Self::text(""),
            // Unlike the text format, this one cuts nothing.
            Type::Name if bytes.len() > NAME_BYTES => {
                return Err(Error::new(SqlState::NAME_TOO_LONG, "identifier too long"));
            }
            Type::Unknown
            | Type::Numbered(_)
            | Type::Text
            | Type::Varchar(_)
            | Type::Bpchar(_)
            | Type::Name
            | Type::Char
            | Type::Void
            | Type::Json => Self::parse_text(ty, utf8(bytes)?)?,
        })
    }

    /// Appends the binary format, with no length before it. NULL writes nothing.
    pub fn write_binary(&self, ty: &Type, out: &mut BytesMut) {
        match (self, ty) {
            (Self::Null, _) => {}
            (Self::Bool(bool), _) => out.put_u8((*bool).into()),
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
            (Self::Text(_), _) => self.write_text(ty, out),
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
            (Self::Json(_), _) => {
                out.put_u8(JSONB_VERSION);
                self.write_text(ty, out);
            }
            (Self::Array(elements), Type::Int2Vector) => write_array(&Type::Int2, elements, out),
            (Self::Array(elements), _) => write_array(ty.element().unwrap_or(ty), elements, out),
        }
    }
}

fn write_array(ty: &Type, elements: &[Value], out: &mut BytesMut) {
    out.put_i32((!elements.is_empty()).into());
    out.put_i32(elements.iter().any(Value::is_null).into());
    out.put_u32(ty.oid());
    if !elements.is_empty() {
        out.put_i32(elements.len() as i32);
        out.put_i32(1);
    }
    for element in elements {
        out.put_i32(-1);
        let start = out.len();
        if !element.is_null() {
            element.write_binary(ty, out);
            let length = (out.len() - start) as i32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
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
    let (count, first) =
        if dimensions == 0 { (0, 1) } else { (int(&mut bytes)?, int(&mut bytes)?) };
    if dimensions < 0 || count < 0 {
        return Err(malformed());
    }
    if !(0..=1).contains(&dimensions) || first != 1 && count != 0 {
        return Err(dimensions_unsupported());
    }
    let (mut elements, mut size) = (Vec::new(), 0);
    for _ in 0..count {
        let element = match int(&mut bytes)? {
            -1 => Value::Null,
            length => {
                let length = usize::try_from(length).map_err(|_| malformed())?;
                Value::parse_binary(ty, bytes.split_off(..length).ok_or_else(malformed)?)?
            }
        };
        size += element.size_as_element();
        crate::check_size(size)?;
        elements.push(element);
    }
    if bytes.is_empty() { Ok(elements) } else { Err(malformed()) }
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
