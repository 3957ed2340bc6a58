//! Conversions between types: which are allowed where, and what they do to a value.

use serde::{Deserialize, Serialize};
use weir_types::datetime::{self, DAY, Zone};
use weir_types::{Error, Json, JsonText, Numeric, Result, SqlState, Type, Value, check_size, fuel};

use crate::builtins::{bits, checked_float, pairs_in, wraps_around};
use crate::function::{CALL_FUEL, USUAL_RATE};

/// Where a cast happens. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CastContext {
    /// To fit an argument to a function or operator.
    Implicit,
    /// To store a value in a column.
    Assignment,
    /// Because the statement says so.
    Explicit,
}

impl CastContext {
    /// The least context in which `from` may be cast to `to`.
    pub fn required(from: &Type, to: &Type) -> Option<Self> {
        use Type::*;
        Some(match (from, to) {
            (Unknown, _) => Self::Implicit,
            (Array(from), Array(to)) => Self::required(from, to)?,
            (Numbered(from), Numbered(to)) if from != to => return None,
            (Record(from), Record(to)) if from.len() == to.len() => {
                let mut fields = from.iter().zip(&**to);
                fields.all(|(from, to)| is_alike(&from.1, &to.1)).then_some(Self::Implicit)?
            }
            (Record(_), Record(_) | Numbered(_)) | (Numbered(_), Record(_)) => return None,
            (IntervalOf(_), _) => Self::required(&Interval, to)?,
            (_, IntervalOf(_)) => Self::required(from, &Interval)?,
            (Int2Vector, Array(to)) => Self::required(&Int2, to)?,
            _ if from.oid() == to.oid() => Self::Implicit,
            _ if let (Some(from), Some(to)) = (number_rank(from), number_rank(to)) => {
                if from < to {
                    Self::Implicit
                } else {
                    Self::Assignment
                }
            }
            (Text | Varchar(_) | Bpchar(_), Text | Varchar(_) | Bpchar(_) | Name)
            | (Name | Char, Text)
            | (Citext, Text | Varchar(_))
            | (Bit(_) | Varbit(_), Bit(_) | Varbit(_))
            | (Int2 | Int4 | Int8 | Oid | RegClass | RegNamespace | RegType, Oid)
            | (Int2 | Int4 | Int8 | Oid, RegClass | RegNamespace | RegType)
            | (Date | Timestamp, Timestamp | TimestampTz)
            | (Cidr, Inet)
            | (Time, Interval) => Self::Implicit,
            (Oid | RegClass | RegNamespace | RegType, Int4 | Int8)
            | (Timestamp | TimestampTz, Date | Time | Timestamp)
            | (Interval, Time)
            | (Inet, Cidr)
            | (Json | Jsonb, Json | Jsonb)
            | (Text | Varchar(_) | Bpchar(_), Char)
            | (_, Text | Varchar(_) | Bpchar(_) | Name | Citext) => Self::Assignment,
            (Bool | Char, Int4)
            | (Int4, Char)
            | (Int4 | Jsonb, Bool)
            | (Int4 | Int8, Bit(_))
            | (Bit(_), Int4 | Int8)
            | (Hstore, Json | Jsonb)
            | (Text | Varchar(_) | Bpchar(_) | Name | Citext, _) => Self::Explicit,
            (Array(element), Hstore) if **element == Text => Self::Explicit,
            (Jsonb, _) if number_rank(to).is_some() => Self::Explicit,
            _ => return None,
        })
    }
}

/// Whether two types differ only in their modifiers, and in the names of fields.
pub(crate) fn is_alike(a: &Type, b: &Type) -> bool {
    a.oid() == b.oid() && CastContext::required(a, b).is_some()
}

/// A number converts implicitly to the types of higher rank.
pub(crate) fn number_rank(ty: &Type) -> Option<u8> {
    Some(match ty {
        Type::Int2 => 0,
        Type::Int4 => 1,
        Type::Int8 => 2,
        Type::Numeric(_) => 3,
        Type::Float4 => 4,
        Type::Float8 => 5,
        _ => return None,
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Method {
    /// A string that is too long is an error.
    Assign,
    /// A string that is too long is cut.
    Truncate,
    /// The text format, which for a boolean or a `character(n)` differs from the cast to text.
    Print,
    /// As `to_json` or `to_jsonb` does.
    Document,
    /// To the text that names a member of an object.
    Name,
    /// For a comparison, which in PostgreSQL works even for a date that no timestamp can hold.
    Compare,
}

/// A conversion from one type to another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cast {
    /// The operand's type.
    pub from: Type,
    /// The result's type.
    pub to: Type,
    pub(crate) method: Method,
    /// The session's time zone, if it matters and is not UTC.
    pub(crate) zone: Option<Zone>,
}

/// Whether every value of `from` is, unchanged, the same value of `to`.
pub(crate) fn is_identity(from: &Type, to: &Type) -> bool {
    use Type::*;
    match (from, to) {
        (Array(from), Array(to)) => is_identity(from, to),
        (Record(from), Record(to)) => {
            from.iter().zip(&**to).all(|(from, to)| is_identity(&from.1, &to.1))
        }
        (Varchar(Some(from)), Varchar(Some(to))) => from <= to,
        (_, RegType) => from == to,
        (Int2, Int4 | Int8)
        | (Int4 | Oid | RegClass | RegNamespace | RegType, Int8)
        | (Oid | RegClass | RegNamespace | RegType, Oid | RegClass | RegNamespace)
        | (Float4, Float8)
        | (Cidr, Inet)
        | (IntervalOf(_), Interval)
        | (Numeric(_), Numeric(None))
        | (Bit(_) | Varbit(_), Bit(None) | Varbit(None))
        | (Text | Varchar(_), Bpchar(None))
        | (Timestamp | TimestampTz, Timestamp | TimestampTz) => true,
        (_, Text | Varchar(None)) => from.is_string() && *from != Bpchar(None),
        _ => from == to,
    }
}

impl Cast {
    pub(crate) fn apply(&self, value: Value) -> Result<Value> {
        let rate = if self.from.is_string() && self.to.is_string() { 1 } else { USUAL_RATE };
        let padding = value.padding(&self.from);
        check_size(padding)?;
        fuel::spend(CALL_FUEL + rate * (value.fuel() + padding as u64))?;
        if self.from.has_enum() {
            check_labels(&value, &self.from)?;
        }
        let result = match &self.zone {
            Some(zone) => convert_in(value, &self.from, &self.to, self.method, zone),
            None => convert(value, &self.from, &self.to, self.method),
        };
        let result = result.map_err(|error| match self.method {
            Method::Compare => {
                Error::unsupported("comparing a timestamp with a date beyond its range")
            }
            _ => error,
        })?;
        fuel::spend(result.fuel())?;
        Ok(result)
    }
}

/// Fails if `value` has a label that `ty` lacks, and so could not be printed.
fn check_labels(value: &Value, ty: &Type) -> Result<()> {
    match (value, ty.element().unwrap_or(ty)) {
        (Value::Int(rank), Type::Enum(of)) => of.text_of(*rank).map(drop),
        (Value::Array(all), _) => all.iter().try_for_each(|item| check_labels(item, ty)),
        (Value::Record(all), Type::Record(fields)) => {
            all.iter().zip(&**fields).try_for_each(|(field, (_, ty))| check_labels(field, ty))
        }
        _ => Ok(()),
    }
}

/// The array of the same shape that has `f` of each element.
pub(crate) fn map_elements(array: &[Value], f: &impl Fn(Value) -> Result<Value>) -> Result<Value> {
    let mut size = 0;
    let items = array.iter().map(|item| {
        let item = match item {
            Value::Array(inner) => map_elements(inner, f)?,
            element => f(element.clone())?,
        };
        size += size_of::<Value>() + item.heap_size();
        check_size(size).map(|()| item)
    });
    items.collect::<Result<_>>().map(Value::Array)
}

/// Converts to or from `timestamptz`, by way of the time that the clocks of `zone` show.
fn convert_in(value: Value, from: &Type, to: &Type, method: Method, zone: &Zone) -> Result<Value> {
    use Type::*;
    let is_for_document = matches!(method, Method::Document | Method::Name);
    match (&value, from, to) {
        (Value::Null, ..) => Ok(value),
        (Value::Array(elements), Array(from), Array(to)) => {
            map_elements(elements, &|element| convert_in(element, from, to, method, zone))
        }
        _ if let Some(text) = value.as_str() => Value::parse_text_in(to, text, zone),
        (Value::Timestamp(utc), TimestampTz, Timestamp | Date | Time) => {
            convert(Value::Timestamp(zone.to_local(*utc)?), from, to, method)
        }
        (Value::Timestamp(local), Timestamp, _) => zone.to_utc(*local).map(Value::Timestamp),
        (Value::Date(date), ..) => zone.to_utc(datetime::midnight(*date)?).map(Value::Timestamp),
        _ => convert(value.shown_in(from, zone, is_for_document), &from.as_shown(), to, method),
    }
}

pub(crate) fn convert(value: Value, from: &Type, to: &Type, method: Method) -> Result<Value> {
    use Type::*;
    let converted = match (&value, from, to) {
        (Value::Null, ..) => return Ok(value),
        (Value::Array(_), ..) | (_, Json | Jsonb | Hstore | Record(_) | Numbered(_), _)
            if method == Method::Name =>
        {
            let message = "key value must be scalar, not array, composite, or json";
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        (Value::Float(_), ..) if method == Method::Name => value.to_text(from).into(),
        _ if method == Method::Name => weir_types::Json::of(&value, from)?.unquoted(),
        (.., Json) if method == Method::Document => {
            return JsonText::into_value(JsonText::of(&value, from)?);
        }
        _ if method == Method::Document => return weir_types::Json::of(&value, from)?.into_value(),
        (_, Int2Vector, Array(_)) => {
            return Err(Error::unsupported(
                "an array that is indexed from zero, as an int2vector is,",
            ));
        }
        (Value::Array(elements), Array(from), Array(to)) => {
            map_elements(elements, &|element| convert(element, from, to, method))?
        }
        (Value::Record(fields), Record(from), Record(to)) => {
            let fields = fields.iter().zip(from.iter().zip(&**to));
            let fields = fields.map(|(field, ((_, from), (_, to)))| match is_identity(from, to) {
                true => Ok(field.clone()),
                false => convert(field.clone(), from, to, method),
            });
            Value::Record(fields.collect::<Result<_>>()?)
        }
        (Value::Caseless(text), ..) => return convert(Value::text(text), &Text, to, method),
        (.., Citext) => {
            Value::parse_text(to, &convert(value, from, &Text, method)?.to_text(&Text))?
        }
        (Value::Array(items), _, Hstore) => Value::hstore(pairs_in(items)?.into_iter().map(Ok))?,
        (Value::Json(store), Hstore, Json) => JsonText::into_value(store.to_string())?,
        (_, Hstore, Jsonb) | (_, Bit(_) | Varbit(_), Bit(_) | Varbit(_)) => value,
        (Value::Int(int), _, Bit(length)) => bits::of_int(*int, length.unwrap_or(1))?,
        (Value::Text(digits), Bit(_), Int4 | Int8) => bits::to_int(digits, to)?,
        (Value::Int(rank), Enum(of), _) => Value::Text(of.text_of(*rank)?.clone()),
        _ if method == Method::Print => value.to_text(from).into(),
        (_, Char, Int4 | Bpchar(_)) | (_, Int4, Char) => {
            return Err(Error::unsupported(format_args!("a cast from {from} to {to}")));
        }
        // Without a length in the type, the padding must be in the value.
        (_, Bpchar(Some(_)), Bpchar(None)) => value.to_text(from).into(),
        (Value::Text(text), Bpchar(None), Text | Varchar(_) | Name) => {
            text.trim_end_matches(' ').into()
        }
        (_, Bpchar(Some(_)), _) if *to == Char || !to.is_string() => {
            parse(&value.to_text(from), to, method)?
        }
        (Value::Text(_), ..) if to.is_string() => value,
        (Value::Text(text), ..) => parse(text, to, method)?,
        (Value::Bytes(bytes), Inet, Cidr) => weir_types::Inet::of(bytes).network().into(),
        (Value::Bytes(_), Inet, Text | Varchar(_) | Bpchar(_)) => value.to_text(&Cidr).into(),
        (Value::Bool(bool), _, Text | Varchar(_) | Bpchar(_)) => bool.to_string().into(),
        _ if to.is_string() || *to == Json => {
            let text = value.to_text(from);
            check_size(text.len()).map(|()| text.into())?
        }
        (Value::Json(json), ..) => from_document(json, to)?,
        (Value::Bool(bool), ..) => i64::from(*bool).into(),
        // An integer and an oid with the same bits convert to each other.
        (Value::Int(int), Int2 | Int4, Oid | RegClass | RegNamespace | RegType) => {
            (*int as u32).into()
        }
        (Value::Int(oid), Oid | RegClass | RegNamespace | RegType, Int4) => (*oid as i32).into(),
        (Value::Int(int), _, Bool) => (*int != 0).into(),
        (_, Time | Date | Timestamp | TimestampTz | Interval | IntervalOf(_), _) => {
            convert_time(value, to)?
        }
        _ => convert_number(value, from, to)?,
    };
    converted.fit(to, method == Method::Truncate)
}

/// Reads `text` as `to`. The modifier of an array is applied here, to each element, and by `method`.
fn parse(text: &str, to: &Type, method: Method) -> Result<Value> {
    let base = to.base();
    match Value::parse_text(&base, text)? {
        array @ Value::Array(_) if base != *to => convert(array, &base, to, method),
        value => Ok(value),
    }
}

fn convert_time(value: Value, to: &Type) -> Result<Value> {
    use Type::*;
    Ok(match (&value, to) {
        (Value::Int(micros), Interval | IntervalOf(_)) => {
            weir_types::Interval::new(0, 0, *micros)?.into()
        }
        (Value::Interval(interval), Time) if interval.micros < DAY - i64::MAX => {
            return Err(wraps_around());
        }
        (Value::Interval(interval), Time) => interval.micros.rem_euclid(DAY).into(),
        (Value::Date(date), Timestamp | TimestampTz) => {
            Value::Timestamp(datetime::midnight(*date)?)
        }
        (Value::Timestamp(micros), Date) => Value::Date(datetime::date_of(*micros)),
        (Value::Timestamp(micros), Time) => {
            datetime::is_finite(*micros).then(|| micros.rem_euclid(DAY)).into()
        }
        _ => value,
    })
}

fn convert_number(value: Value, from: &Type, to: &Type) -> Result<Value> {
    match (&value, to) {
        (Value::Int(int), Type::Float4) => Ok(f64::from(*int as f32).into()),
        (Value::Int(int), Type::Float8) => Ok((*int as f64).into()),
        (Value::Int(int), Type::Numeric(_)) => Ok(Numeric::from(*int).into()),
        (Value::Float(float), Type::Float4) => {
            checked_float(f64::from(*float as f32), &[*float], *float == 0.0)
        }
        (Value::Float(float), Type::Numeric(_)) => {
            let significant = if *from == Type::Float4 { f32::DIGITS } else { f64::DIGITS };
            Numeric::from_f64(*float, significant as usize).map(Value::from)
        }
        (Value::Float(float), _) if to.is_integer() => Value::int(
            i64::try_from(float.round_ties_even() as i128).ok().filter(|_| !float.is_nan()),
            to,
        ),
        (Value::Numeric(number), Type::Float8) if number.to_f64().is_normal() => {
            Ok(number.to_f64().into())
        }
        (Value::Numeric(number), Type::Float4 | Type::Float8) => {
            Value::parse_text(to, &number.to_string())
        }
        (Value::Numeric(number), _) if to.is_integer() && !number.is_finite() => {
            let what = if number.is_nan() { "NaN" } else { "infinity" };
            Err(Error::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                format!("cannot convert {what} to {to}"),
            ))
        }
        (Value::Numeric(number), _) if to.is_integer() => Value::int(number.to_i64(), to),
        _ => Ok(value),
    }
}

fn from_document(json: &Json, to: &Type) -> Result<Value> {
    match (json, to) {
        (Json::Bool(bool), Type::Bool) => Ok((*bool).into()),
        (Json::Number(number), _) if *to != Type::Bool => {
            convert_number(number.clone().into(), &Type::Numeric(None), to)
        }
        _ => {
            let kind = if let Json::Number(_) = json { "numeric" } else { json.kind() };
            Err(Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("cannot cast jsonb {kind} to type {}", to.base()),
            ))
        }
    }
}
