//! Conversions between types: which are allowed where, and what they do to a value.

use serde::{Deserialize, Serialize};
use weir_types::{Result, Type, Value};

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
            | (Int2 | Int4 | Int8 | Oid | RegClass | RegType, Oid)
            | (Int2 | Int4 | Int8 | Oid, RegClass | RegType)
            | (Date | Timestamp, Timestamp | TimestampTz)
            | (Time, Interval) => Self::Implicit,
            (Oid | RegClass | RegType, Int4 | Int8)
            | (Timestamp | TimestampTz, Date | Time | Timestamp)
            | (Interval, Time)
            | (Json | Jsonb, Json | Jsonb)
            | (Text | Varchar(_) | Bpchar(_), Char)
            | (_, Text | Varchar(_) | Bpchar(_) | Name) => Self::Assignment,
            (Bool, Int4) | (Int4 | Jsonb, Bool) | (Text | Varchar(_) | Bpchar(_) | Name, _) => {
                Self::Explicit
            }
            (Jsonb, _) if number_rank(to).is_some() => Self::Explicit,
            _ => return None,
        })
    }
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
    /// As `to_jsonb` does.
    Document,
}

/// A conversion from one type to another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cast {
    /// The operand's type.
    pub from: Type,
    /// The result's type.
    pub to: Type,
    pub(crate) method: Method,
}

/// Whether every value of `from` is, unchanged, the same value of `to`.
pub(crate) fn is_identity(from: &Type, to: &Type) -> bool {
    use Type::*;
    match (from, to) {
        (Array(from), Array(to)) => is_identity(from, to),
        (Varchar(Some(from)), Varchar(Some(to))) => from <= to,
        (Int2, Int4 | Int8)
        | (Int4 | Oid | RegClass | RegType, Int8)
        | (Oid | RegClass | RegType, Oid | RegClass | RegType)
        | (Float4, Float8)
        | (Numeric(_), Numeric(None))
        | (Bpchar(_), Bpchar(None))
        | (Timestamp | TimestampTz, Timestamp | TimestampTz) => true,
        (_, Text | Varchar(None)) => from.is_string(),
        _ => from == to,
    }
}

impl Cast {
    pub(crate) fn apply(&self, _value: Value) -> Result<Value> {
        todo!()
    }
}
