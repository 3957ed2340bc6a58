//! The text format, as under `DateStyle = ISO` and `IntervalStyle = postgres`, and in UTC unless a
//! zone is given.

use std::fmt::{self, Display, LowerExp, Write};
use std::str::FromStr;

use bytes::BytesMut;
use num_traits::Float;

use super::digits::{PLAIN_TIMESTAMPS, put_int, put_timestamp};
use super::{array, bits, hstore, is_space, range, utf8};
use crate::datetime::{
    Zone, parse_date, parse_time, parse_timestamp, write_date, write_time, write_timestamp,
};
use crate::{Error, Inet, Interval, Json, JsonText, Numeric, Result, SqlState, Type, Value};

impl Value {
    /// Reads the text format, applying the type's modifier.
    pub fn parse_text(ty: &Type, text: &str) -> Result<Value> {
        let invalid = || Error::invalid_input(ty, text);
        let value = match ty {
            Type::Bool => Self::Bool(parse_bool(text).ok_or_else(invalid)?),
            Type::RegType if text == "-" => Self::Int(0),
            Type::RegType
                if !text.starts_with(|c: char| c.is_ascii_digit())
                    || text.parse::<u64>().is_err() =>
            {
                Self::Int(Type::spelled(text)?.oid().into())
            }
            Type::Int2
            | Type::Int4
            | Type::Int8
            | Type::Oid
            | Type::RegClass
            | Type::RegNamespace
            | Type::RegType => parse_int(ty, text)?,
            Type::Float4 | Type::Float8 => Self::Float(parse_float(ty, text)?),
            Type::Numeric(_) => Self::Numeric(text.parse()?),
            Type::Unknown
            | Type::Text
            | Type::Varchar(_)
            | Type::Bpchar(_)
            | Type::Name
            | Type::Char
            | Type::Label(_)
            | Type::Void => utf8(text.as_bytes())?.into(),
            Type::Citext => Self::Caseless(utf8(text.as_bytes())?.into()),
            Type::Hstore => hstore::parse(utf8(text.as_bytes())?)?,
            Type::Range(of) => range::parse(text, of, &|text| Self::parse_text(of, text))?,
            Type::Bit(_) | Type::Varbit(_) => bits::parse(text)?,
            Type::Bytea => parse_bytea(text)?.into(),
            Type::Uuid => Self::Uuid(parse_uuid(text).ok_or_else(invalid)?),
            Type::Date => Self::Date(parse_date(text)?),
            Type::Time => Self::Int(parse_time(text)?),
            Type::Timestamp | Type::TimestampTz => {
                Self::Timestamp(parse_timestamp(ty, text, None)?)
            }
            Type::Interval => Self::Interval(text.parse()?),
            Type::IntervalOf(modifier) => Interval::parse_as(text, *modifier)?.into(),
            Type::Inet | Type::Cidr => Inet::parse(ty, text)?.into(),
            Type::Enum(of) => Self::Int(of.rank_of(text)?),
            Type::Json => JsonText::new(text).map(|_| text.into())?,
            Type::Jsonb => parse_jsonb(text)?.into(),
            Type::Array(element) => array::parse(text, &|text| Self::parse_text(element, text))?,
            Type::Int2Vector => {
                crate::check_size(text.len() * size_of::<Value>())?;
                let words = text.split(' ').map(|word| word.trim_start_matches(is_space));
                let words = words.filter(|word| !word.is_empty());
                if words.clone().any(|word| {
                    word[word.ceil_char_boundary(1)..].contains(|c: char| !c.is_ascii_digit())
                }) {
                    return Err(Error::unsupported(
                        "an int2vector of other than numbers and spaces",
                    ));
                }
                Self::Array(words.map(|word| parse_int(&Type::Int2, word)).collect::<Result<_>>()?)
            }
            Type::Numbered(_) | Type::Record(_) => {
                return Err(Error::unsupported("input of a record"));
            }
        };
        value.fit(ty, false)
    }

    /// Like [`parse_text`](Self::parse_text), and reads what Weir prints but takes from no client, such as a record.
    pub fn parse_backed_up(ty: &Type, text: &str) -> Result<Value> {
        match ty {
            Type::Array(element) => array::parse(text, &|it| Self::parse_backed_up(element, it)),
            _ if let Some(fields) = ty.fields() => array::parse_record(text, &fields),
            // It may be of a type that only PostgreSQL has a name for.
            Type::RegType if let Ok(oid) = text.parse::<u32>() => Ok(Self::Int(oid.into())),
            _ => Self::parse_text(ty, text),
        }
    }

    /// Like [`parse_text`](Self::parse_text), for a session in `zone`.
    pub fn parse_text_in(ty: &Type, text: &str, zone: &Zone) -> Result<Value> {
        let read =
            |text: &str| parse_timestamp(&Type::TimestampTz, text, Some(zone)).map(Self::Timestamp);
        match ty {
            _ if zone.is_utc() || !ty.has_zone() => Self::parse_text(ty, text),
            Type::TimestampTz => read(text),
            Type::Range(subtype) => range::parse(text, subtype, &read),
            Type::Array(element) => {
                array::parse(text, &|it| Self::parse_text_in(element, it, zone))
            }
            _ => Self::parse_text(ty, text),
        }
    }

    /// Like [`write_text`](Self::write_text), for a session in `zone`.
    #[inline]
    pub fn write_text_in(&self, ty: &Type, zone: &Zone, out: &mut BytesMut) {
        if !zone.is_utc() && ty.has_zone() {
            self.shown_in(ty, zone, false).write_text(&ty.as_shown(), out);
        } else {
            self.write_text(ty, out);
        }
    }

    /// The value with each `timestamptz` as [`Zone::show`] has it. Its type is then [`Type::as_shown`].
    #[must_use]
    pub fn shown_in(&self, ty: &Type, zone: &Zone, iso: bool) -> Value {
        let ty = ty.element().unwrap_or(ty);
        match self {
            Self::Timestamp(utc) if *ty == Type::TimestampTz => zone.show(*utc, iso).into(),
            Self::Array(all) => {
                Self::Array(all.iter().map(|one| one.shown_in(ty, zone, iso)).collect())
            }
            Self::Record(all) => {
                let iso = iso && !matches!(ty, Type::Range(_));
                let show = |(place, one): (usize, &Value)| one.shown_in(ty.field(place), zone, iso);
                Self::Record(all.iter().enumerate().map(show).collect())
            }
            _ => self.clone(),
        }
    }

    /// Appends the text format, with no length before it. NULL writes nothing.
    #[inline]
    pub fn write_text(&self, ty: &Type, out: &mut BytesMut) {
        match (self, ty) {
            (&Self::Int(int), Type::Int2 | Type::Int4 | Type::Int8) => put_int(out, int),
            (Self::Text(text), Type::Text | Type::Varchar(_)) => {
                out.extend_from_slice(text.as_bytes())
            }
            (Self::Timestamp(micros), _) if PLAIN_TIMESTAMPS.contains(micros) => {
                put_timestamp(out, *micros);
                if matches!(ty, Type::TimestampTz) {
                    out.extend_from_slice(b"+00");
                }
            }
            _ => self.print(ty, out).expect("buffers grow"),
        }
    }

    /// The text format as a string. NULL gives an empty one.
    pub fn to_text(&self, ty: &Type) -> String {
        let mut text = String::new();
        self.print(ty, &mut text).expect("strings grow");
        text
    }

    fn print(&self, ty: &Type, out: &mut impl Write) -> fmt::Result {
        match (self, ty) {
            (Self::Null, _) => Ok(()),
            (Self::Bool(bool), _) => out.write_str(if *bool { "t" } else { "f" }),
            (Self::Int(micros), Type::Time) => write_time(out, micros.unsigned_abs()),
            (Self::Int(oid), Type::RegType) if let Some(named) = Type::from_oid(*oid as u32) => {
                write!(out, "{named}")
            }
            (Self::Int(rank), Type::Enum(of)) if let Ok(label) = of.text_of(*rank) => {
                out.write_str(label)
            }
            (Self::Int(0), Type::RegType) => out.write_char('-'),
            (Self::Int(int), _) => out.write_str(itoa::Buffer::new().format(*int)),
            (Self::Float(float), _) if float.is_infinite() => {
                out.write_str(if *float < 0.0 { "-Infinity" } else { "Infinity" })
            }
            (Self::Float(float), Type::Float4) => write_float(out, *float as f32, f32::DIGITS),
            (Self::Float(float), _) => write_float(out, *float, f64::DIGITS),
            (Self::Numeric(number), _) => write!(out, "{number}"),
            (Self::Text(text), Type::Bpchar(Some(length))) => {
                out.write_str(text)?;
                out.write_str(&" ".repeat((*length as usize).saturating_sub(text.chars().count())))
            }
            (Self::Text(text), _) => out.write_str(text),
            (Self::Caseless(text), _) => out.write_str(text),
            (Self::Bytes(bytes), Type::Inet) => write!(out, "{}", Inet::of(bytes)),
            (Self::Bytes(bytes), Type::Cidr) => write!(out, "{:#}", Inet::of(bytes)),
            (Self::Bytes(bytes), _) => write!(out, "\\x{}", hex::encode(bytes)),
            (Self::Uuid(uuid), _) => {
                let mut text = [b'-'; 36];
                for (nth, part) in [0..4, 4..6, 6..8, 8..10, 10..16].into_iter().enumerate() {
                    let digits = &mut text[2 * part.start + nth..2 * part.end + nth];
                    hex::encode_to_slice(&uuid[part], digits).expect("a byte takes two digits");
                }
                out.write_str(std::str::from_utf8(&text).expect("digits are ASCII"))
            }
            (Self::Date(date), _) => write_date(out, *date),
            (Self::Timestamp(micros), _) => write_timestamp(
                out,
                *micros,
                " ",
                if *ty == Type::TimestampTz { "+00" } else { "" },
            ),
            (Self::Interval(interval), _) => write!(out, "{interval}"),
            (Self::Json(store), Type::Hstore) => hstore::write(out, store),
            (Self::Json(json), _) => write!(out, "{json}"),
            (Self::Array(all), Type::Int2Vector) => {
                out.write_str(&all.iter().map(Value::to_string).collect::<Vec<_>>().join(" "))
            }
            (Self::Record(fields), Type::Range(subtype)) => range::write(out, subtype, fields),
            (Self::Record(fields), _) => array::write_record(out, ty, fields),
            (Self::Array(elements), _) => array::write(out, ty.element().unwrap_or(ty), elements),
        }
    }
}

impl Type {
    /// The type of what [`Value::shown_in`] gives.
    #[must_use]
    pub fn as_shown(&self) -> Type {
        self.map_scalars(&mut |ty| if *ty == Type::TimestampTz { Type::Text } else { ty.clone() })
    }
}

/// Shows a value as a SQL literal, as well as can be done without its type.
impl Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Bool(bool) => bool.fmt(f),
            Self::Int(_) | Self::Float(_) | Self::Numeric(_) => self.print(&Type::Unknown, f),
            _ => write!(f, "'{}'", self.to_text(&Type::Unknown).replace('\'', "''")),
        }
    }
}

/// Writes the fewest digits that read back as the same float. They come from Ryū, as PostgreSQL's
/// do: the standard library breaks ties the other way.
fn write_float<F>(out: &mut impl Write, float: F, plain_digits: u32) -> fmt::Result
where
    F: ryu::Float + Float + FromStr + LowerExp,
{
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format(float);
    // Most floats are far from where either the library or PostgreSQL turns to exponents.
    if float.abs().to_f64().is_some_and(|size| (1e-3..1e5).contains(&size)) {
        return out.write_str(shortest.strip_suffix(".0").unwrap_or(shortest));
    }
    let longer = (float.abs() * F::epsilon() >= F::one()).then(|| unambiguous(float, shortest));
    let shortest = longer.as_deref().unwrap_or(shortest);
    let (mantissa, exponent) = shortest.split_once('e').unwrap_or((shortest, "0"));
    let unsigned = mantissa.trim_start_matches('-');
    let (Some(first), Ok(exponent)) =
        (unsigned.find(|c| matches!(c, '1'..='9')), exponent.parse::<i32>())
    else {
        return out.write_str(shortest.trim_end_matches(".0"));
    };
    let point = unsigned.find('.').unwrap_or(unsigned.len());
    let exponent = exponent + point as i32 - first as i32 - i32::from(first < point);
    if (-4..plain_digits as i32).contains(&exponent) {
        return out.write_str(shortest.trim_end_matches(".0"));
    }
    let digits = unsigned[first..].replace('.', "");
    let (head, tail) = digits.trim_end_matches('0').split_at(1);
    let (sign, point) =
        (if mantissa.starts_with('-') { "-" } else { "" }, if tail.is_empty() { "" } else { "." });
    write!(out, "{sign}{head}{point}{tail}e{exponent:+03}")
}

/// Among large floats the shortest digits may lie exactly halfway to a neighbour, as `1e23` does.
/// PostgreSQL then takes more digits, so that no reader has to break a tie.
fn unambiguous<F: Float + FromStr + LowerExp>(float: F, shortest: &str) -> String {
    let is_inside = |text: &String| {
        let nudged =
            |by| Some(text.parse::<Numeric>().ok()?.plus(&Numeric::new(by, 1)).to_string());
        [-1, 1].into_iter().all(|by| nudged(by).and_then(|text| text.parse().ok()) == Some(float))
    };
    let longer = (1..17).map(|digits| format!("{float:.digits$e}"));
    let mut candidates = [shortest.to_owned()].into_iter().chain(longer);
    candidates.find(is_inside).expect("seventeen digits are enough")
}

fn parse_jsonb(text: &str) -> Result<Json> {
    text.parse().map_err(|error: Error| {
        // Which of two faults PostgreSQL reports depends on how far ahead its parser has looked.
        let has_bad_value =
            error.code == SqlState::NUMERIC_VALUE_OUT_OF_RANGE || text.contains("\\u0000");
        match JsonText::new(text) {
            Err(_) if has_bad_value => {
                Error::unsupported("malformed JSON with a value that jsonb cannot hold")
            }
            _ => error,
        }
    })
}

fn parse_bool(text: &str) -> Option<bool> {
    let text = text.trim_matches(is_space).to_ascii_lowercase();
    let abbreviates = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    let (yes, no) =
        (abbreviates(["true", "yes", "on", "1"]), abbreviates(["false", "no", "off", "0"]));
    (yes != no).then_some(yes)
}

fn parse_int(ty: &Type, text: &str) -> Result<Value> {
    let trimmed = text.trim_matches(is_space);
    let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
    let junk = unsigned.trim_start_matches(|c: char| c.is_ascii_digit());
    let int = trimmed[..trimmed.len() - junk.len()].parse::<i64>().ok();
    // An oid may be written as the signed integer with the same bits.
    let int = int.map(|int| match i32::try_from(int) {
        Ok(int) if !ty.is_integer() => int.cast_unsigned().into(),
        _ => int,
    });
    match Value::int(int, ty) {
        _ if junk.len() == unsigned.len() => Err(Error::invalid_input(ty, text)),
        Ok(value) if junk.is_empty() => Ok(value),
        // Digits that overflow are noticed before what follows them.
        Err(error)
            if junk.is_empty()
                || ty.is_integer() && Value::int(int.and_then(i64::checked_neg), ty).is_err() =>
        {
            Err(Error::new(error.code, format!("value \"{text}\" is out of range for type {ty}")))
        }
        _ => Err(Error::invalid_input(ty, text)),
    }
}

fn parse_float(ty: &Type, text: &str) -> Result<f64> {
    let trimmed = text.trim_matches(is_space);
    let float =
        if *ty == Type::Float4 { trimmed.parse::<f32>().map(f64::from) } else { trimmed.parse() };
    let float = float.map_err(|_| {
        let unsigned = trimmed.trim_start_matches(['-', '+']).to_ascii_lowercase();
        if unsigned.starts_with("0x") || unsigned.starts_with("nan(") {
            return Error::unsupported("a float in hexadecimal, or a NaN with a payload,");
        }
        // A number that is out of range is noticed before what follows it.
        let numbers = (1..trimmed.len().min(400)).rev().filter_map(|end| trimmed.get(..end));
        let number = numbers.into_iter().find(|number| number.parse::<f64>().is_ok());
        number
            .and_then(|number| parse_float(ty, number).err())
            .unwrap_or_else(|| Error::invalid_input(ty, text))
    })?;
    let mut mantissa = trimmed.chars().take_while(|c| !matches!(c, 'e' | 'E'));
    if (float == 0.0 || float.is_infinite()) && mantissa.any(|c| matches!(c, '1'..='9')) {
        return Err(Error::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("\"{text}\" is out of range for type {ty}"),
        ));
    }
    Ok(float)
}

fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        // Space may stand between bytes, but not between the two digits of one.
        let groups = digits.split([' ', '\t', '\n', '\r']).map(hex::decode);
        return groups.collect::<Result<Vec<_>, _>>().map(|groups| groups.concat()).map_err(|_| {
            Error::new(SqlState::INVALID_PARAMETER_VALUE, "invalid hexadecimal data")
        });
    }
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a - b'0') << 6 | (b - b'0') << 3 | (c - b'0'), 4)
            }
            [b'\\', ..] => {
                return Err(Error::new(
                    SqlState::INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type bytea",
                ));
            }
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let text = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    let grouped = text.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0);
    hex::decode(text.replace('-', "")).ok().filter(|_| grouped)?.try_into().ok()
}
