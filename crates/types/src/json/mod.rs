//! `jsonb` documents.
//!
//! An object's members are unique and in PostgreSQL's order, shorter names first. No stored
//! document is deeper than [`Json::MAX_DEPTH`], so every walk over one may recurse.

mod parse;
mod text;

use std::cmp::Ordering;
use std::fmt::{self, Write};

use serde::{Deserialize, Serialize};

pub use self::text::JsonText;
use crate::value::{ARC_HEADER, ELEMENT_FUEL};
use crate::{Error, Numeric, Result, SqlState, Text, Type, Value, check_size, datetime, fuel};

/// A document. `Ord` is identity: SQL's order is [`sql_cmp`](Self::sql_cmp).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Json {
    /// `null`, which is not SQL's NULL.
    Null,
    /// A string.
    String(Text),
    /// A finite number.
    Number(Numeric),
    /// `true` or `false`.
    Bool(bool),
    /// An array.
    Array(Vec<Json>),
    /// An object. Make one with [`Json::object`].
    Object(Vec<(Text, Json)>),
}

fn name_order(a: &str, b: &str) -> Ordering {
    (a.len(), a).cmp(&(b.len(), b))
}

fn too_deep() -> Error {
    Error::new(
        SqlState::STATEMENT_TOO_COMPLEX,
        format!("a document may be at most {} levels deep", Json::MAX_DEPTH),
    )
}

impl Json {
    /// How deeply arrays and objects may nest.
    pub const MAX_DEPTH: usize = 128;

    /// An object. Of members with the same name, the last counts.
    pub fn object(members: impl IntoIterator<Item = (Text, Json)>) -> Self {
        let mut members: Vec<_> = members.into_iter().collect();
        members.reverse();
        members.sort_by(|a, b| name_order(&a.0, &b.0));
        members.dedup_by(|a, b| a.0 == b.0);
        members.shrink_to_fit();
        Self::Object(members)
    }

    /// A SQL value as a document, as `to_jsonb` makes it.
    pub fn of(value: &Value, ty: &Type) -> Result<Self> {
        Ok(match (value, ty) {
            (Value::Null, _) => Self::Null,
            (Value::Bool(bool), _) => Self::Bool(*bool),
            (Value::Json(json), _) => (**json).clone(),
            (Value::Text(text), Type::Json) => text.parse()?,
            (Value::Int(int), _) if ty.is_integer() => Self::Number((*int).into()),
            (Value::Numeric(number), _) if number.is_finite() => Self::Number(number.clone()),
            (Value::Float(float), _) if float.is_finite() => {
                Self::Number(value.to_text(ty).parse()?)
            }
            (Value::Timestamp(micros), _) => {
                let (mut text, zone) =
                    (String::new(), if *ty == Type::TimestampTz { "+00:00" } else { "" });
                datetime::write_timestamp(&mut text, *micros, "T", zone)
                    .expect("strings accept all text");
                Self::String(text.into())
            }
            (Value::Array(all), Type::Array(element)) => {
                let ty = if crate::array::is_nested(all) { ty } else { element };
                Self::Array(all.iter().map(|item| Self::of(item, ty)).collect::<Result<_>>()?)
            }
            (Value::Record(all), _) if let Some(fields) = ty.fields() => {
                let members = all.iter().zip(&*fields);
                let members =
                    members.map(|(field, (name, ty))| Ok((name.into(), Self::of(field, ty)?)));
                Self::object(members.collect::<Result<Vec<_>>>()?)
            }
            _ => Self::String(value.to_text(ty).into()),
        })
    }

    /// A document that was built from others as a value, unless it has grown too deep or large
    /// for its text to be read back.
    pub fn into_value(self) -> Result<Value> {
        check_size(self.heap_size().max(self.digits()))?;
        if self.depth() > Self::MAX_DEPTH { Err(too_deep()) } else { Ok(self.into()) }
    }

    /// The members of an object, or none if this is not one.
    pub fn members(&self) -> &[(Text, Json)] {
        if let Self::Object(members) = self { members } else { &[] }
    }

    /// The member with this name, if this is an object that has one.
    pub fn member(&self, name: &str) -> Option<&Json> {
        let Self::Object(members) = self else { return None };
        members
            .binary_search_by(|member| name_order(&member.0, name))
            .ok()
            .map(|index| &members[index].1)
    }

    /// What `->>` gives: a string without its quotes, NULL for `null`, and otherwise the text.
    pub fn unquoted(&self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::String(text) => Value::Text(text.clone()),
            _ => self.to_string().into(),
        }
    }

    /// What `jsonb_typeof` calls it.
    pub fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank())]
    }

    /// SQL's order: by kind, then by the number of elements or members, then by each in turn. But
    /// PostgreSQL stores a scalar as an array of one, so a document that is just `[]` comes first.
    pub fn sql_cmp(&self, other: &Self) -> Ordering {
        other.is_empty_array().cmp(&self.is_empty_array()).then_with(|| self.nested_cmp(other))
    }

    pub(crate) fn is_empty_array(&self) -> bool {
        matches!(self, Self::Array(elements) if elements.is_empty())
    }

    fn nested_cmp(&self, other: &Self) -> Ordering {
        fn containers<T>(a: &[T], b: &[T], compare: impl Fn(&T, &T) -> Ordering) -> Ordering {
            let first_difference =
                || a.iter().zip(b).map(|(a, b)| compare(a, b)).find(|order| order.is_ne());
            a.len().cmp(&b.len()).then_with(|| first_difference().unwrap_or(Ordering::Equal))
        }
        let strings = |a: &Text, b: &Text| fuel::compare_bytes(a.as_bytes(), b.as_bytes());
        fuel::count(fuel::COMPARED_ELEMENT);
        match (self, other) {
            (Self::String(a), Self::String(b)) => strings(a, b),
            (Self::Number(a), Self::Number(b)) => a.sql_cmp(b),
            (Self::Array(a), Self::Array(b)) => containers(a, b, Self::nested_cmp),
            (Self::Object(a), Self::Object(b)) => {
                containers(a, b, |a, b| strings(&a.0, &b.0).then_with(|| a.1.nested_cmp(&b.1)))
            }
            _ => self.cmp(other),
        }
    }

    /// The bytes held beyond its own size.
    pub fn heap_size(&self) -> usize {
        let text_size =
            |text: &Text| if text.is_heap_allocated() { ARC_HEADER + text.len() } else { 0 };
        match self {
            Self::Null | Self::Bool(_) => 0,
            Self::String(text) => text_size(text),
            Self::Number(number) => number.heap_size(),
            Self::Array(elements) => {
                elements.iter().map(|element| size_of_val(element) + element.heap_size()).sum()
            }
            Self::Object(members) => {
                members.iter().map(|m| size_of_val(m) + text_size(&m.0) + m.1.heap_size()).sum()
            }
        }
    }

    /// The [fuel](crate::fuel) for going over it once.
    pub fn fuel(&self) -> u64 {
        let inside = match self {
            Self::Null | Self::Bool(_) => 0,
            Self::String(text) => text.len() as u64,
            Self::Number(number) => number.fuel(),
            Self::Array(elements) => elements.iter().map(Self::fuel).sum(),
            Self::Object(members) => members.iter().map(|m| m.0.len() as u64 + m.1.fuel()).sum(),
        };
        ELEMENT_FUEL + inside
    }

    /// About how many bytes its text takes.
    pub(crate) fn printed_size(&self) -> usize {
        let inside = match self {
            Self::Null | Self::Bool(_) => 0,
            Self::String(text) => text.len(),
            Self::Number(number) => number.printed_size(),
            Self::Array(elements) => elements.iter().map(Self::printed_size).sum(),
            Self::Object(members) => members.iter().map(|m| m.0.len() + m.1.printed_size()).sum(),
        };
        crate::format::ELEMENT_BYTES + inside
    }

    pub(crate) fn rank(&self) -> u8 {
        match self {
            Self::Null => 0,
            Self::String(_) => 1,
            Self::Number(_) => 2,
            Self::Bool(_) => 3,
            Self::Array(_) => 4,
            Self::Object(_) => 5,
        }
    }

    /// About how many digits its numbers print.
    fn digits(&self) -> usize {
        match self {
            Self::Number(number) => 3 * number.heap_size() + usize::from(number.scale()),
            Self::Array(elements) => elements.iter().map(Self::digits).sum(),
            Self::Object(members) => members.iter().map(|(_, member)| member.digits()).sum(),
            _ => 0,
        }
    }

    pub(crate) fn depth(&self) -> usize {
        match self {
            Self::Array(elements) => 1 + elements.iter().map(Self::depth).max().unwrap_or(0),
            Self::Object(members) => {
                1 + members.iter().map(|(_, member)| member.depth()).max().unwrap_or(0)
            }
            _ => 0,
        }
    }
}

fn write_string(f: &mut fmt::Formatter<'_>, text: &str) -> fmt::Result {
    f.write_char('"')?;
    for c in text.chars() {
        match c {
            '"' | '\\' => write!(f, "\\{c}")?,
            '\n' => f.write_str("\\n")?,
            '\r' => f.write_str("\\r")?,
            '\t' => f.write_str("\\t")?,
            '\u{8}' => f.write_str("\\b")?,
            '\u{c}' => f.write_str("\\f")?,
            ..' ' => write!(f, "\\u{:04x}", u32::from(c))?,
            _ => f.write_char(c)?,
        }
    }
    f.write_char('"')
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let comma = |index| if index == 0 { "" } else { ", " };
        match self {
            Self::Null => f.write_str("null"),
            Self::String(text) => write_string(f, text),
            Self::Number(number) => number.fmt(f),
            Self::Bool(bool) => bool.fmt(f),
            Self::Array(elements) => {
                f.write_char('[')?;
                elements
                    .iter()
                    .enumerate()
                    .try_for_each(|(index, element)| write!(f, "{}{element}", comma(index)))?;
                f.write_char(']')
            }
            Self::Object(members) => {
                f.write_char('{')?;
                for (index, (name, member)) in members.iter().enumerate() {
                    f.write_str(comma(index))?;
                    write_string(f, name)?;
                    write!(f, ": {member}")?;
                }
                f.write_char('}')
            }
        }
    }
}
