//! SQL types, with the oids, names and modifiers that PostgreSQL gives them.

use std::fmt;
use std::mem::discriminant;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::datetime::IntervalModifier;
use crate::{EnumId, EnumType};

/// A SQL type, including its modifier.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    /// A string literal, NULL or parameter whose type is still open.
    Unknown,
    /// `boolean`.
    Bool,
    /// `smallint`.
    Int2,
    /// `integer`.
    Int4,
    /// `bigint`.
    Int8,
    /// `real`.
    Float4,
    /// `double precision`.
    Float8,
    /// `numeric`.
    Numeric(Option<Precision>),
    /// `text`.
    Text,
    /// `character varying`.
    Varchar(Option<u32>),
    /// `character(n)`. Values are held without trailing spaces, and padded on output.
    Bpchar(Option<u32>),
    /// `bytea`.
    Bytea,
    /// `uuid`.
    Uuid,
    /// `date`.
    Date,
    /// `time`, held as a [`Value::Int`](crate::Value::Int) of microseconds since midnight.
    Time,
    /// `timestamp without time zone`.
    Timestamp,
    /// `timestamp with time zone`.
    TimestampTz,
    /// `interval`.
    Interval,
    /// `json`, held as its text.
    Json,
    /// `jsonb`.
    Jsonb,
    /// `oid`.
    Oid,
    /// `name`.
    Name,
    /// `"char"`, the one-byte type of the system catalogs, held as text.
    Char,
    /// `regclass`, held as an oid.
    RegClass,
    /// `regnamespace`, held as an oid.
    RegNamespace,
    /// `int2vector`, an array of the system catalogs that is indexed from zero.
    Int2Vector,
    /// An array's element and its place, as a record with the fields `x` and `n`.
    Numbered(Box<Type>),
    /// `regtype`, held as an oid.
    RegType,
    /// The result of a function that returns nothing, held as empty text.
    Void,
    /// An [array](crate::array) of any number of dimensions.
    Array(Box<Type>),
    /// `inet`, held as an [`Inet`](crate::Inet)'s bytes.
    Inet,
    /// `cidr`, held likewise.
    Cidr,
    /// An `interval` with fields or a precision.
    IntervalOf(IntervalModifier),
    /// An enum, held as the rank of its label.
    Enum(EnumType),
    /// An enum in a parameter or a result, held as the text of its label. So a prepared statement
    /// outlives a change of the labels.
    Label(EnumId),
    /// `record`: a row as a value, with the name and the type of each field.
    Record(Arc<[(String, Type)]>),
    /// `citext`, held as a [`Value::Caseless`](crate::Value::Caseless).
    Citext,
    /// `hstore`, held as a `jsonb` object of strings and nulls.
    Hstore,
    /// A [range](crate::Range) of this type.
    Range(Box<Type>),
    /// `bit(n)`, held as the text of its digits.
    Bit(Option<u32>),
    /// `bit varying`, held likewise.
    Varbit(Option<u32>),
}

/// The modifier of `numeric(precision, scale)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Precision {
    /// Significant digits.
    pub precision: u16,
    /// Digits after the point.
    pub scale: i16,
}

/// A type, its oid, its array's oid, its length, its catalog name and its SQL name.
struct Entry(Type, u32, u32, i16, &'static str, &'static str);

#[rustfmt::skip]
static SCALARS: [Entry; 34] = [
    Entry(Type::Unknown, 705, 0, -2, "unknown", "unknown"),
    Entry(Type::Bool, 16, 1000, 1, "bool", "boolean"),
    Entry(Type::Int2, 21, 1005, 2, "int2", "smallint"),
    Entry(Type::Int4, 23, 1007, 4, "int4", "integer"),
    Entry(Type::Int8, 20, 1016, 8, "int8", "bigint"),
    Entry(Type::Float4, 700, 1021, 4, "float4", "real"),
    Entry(Type::Float8, 701, 1022, 8, "float8", "double precision"),
    Entry(Type::Numeric(None), 1700, 1231, -1, "numeric", "numeric"),
    Entry(Type::Text, 25, 1009, -1, "text", "text"),
    Entry(Type::Varchar(None), 1043, 1015, -1, "varchar", "character varying"),
    Entry(Type::Bpchar(None), 1042, 1014, -1, "bpchar", "character"),
    Entry(Type::Bytea, 17, 1001, -1, "bytea", "bytea"),
    Entry(Type::Uuid, 2950, 2951, 16, "uuid", "uuid"),
    Entry(Type::Date, 1082, 1182, 4, "date", "date"),
    Entry(Type::Time, 1083, 1183, 8, "time", "time without time zone"),
    Entry(Type::Timestamp, 1114, 1115, 8, "timestamp", "timestamp without time zone"),
    Entry(Type::TimestampTz, 1184, 1185, 8, "timestamptz", "timestamp with time zone"),
    Entry(Type::Interval, 1186, 1187, 16, "interval", "interval"),
    Entry(Type::Json, 114, 199, -1, "json", "json"),
    Entry(Type::Jsonb, 3802, 3807, -1, "jsonb", "jsonb"),
    Entry(Type::Inet, 869, 1041, -1, "inet", "inet"),
    Entry(Type::Cidr, 650, 651, -1, "cidr", "cidr"),
    Entry(Type::Oid, 26, 1028, 4, "oid", "oid"),
    Entry(Type::Name, 19, 1003, 64, "name", "name"),
    Entry(Type::Char, 18, 1002, 1, "char", "\"char\""),
    Entry(Type::RegClass, 2205, 2210, 4, "regclass", "regclass"),
    Entry(Type::RegType, 2206, 2211, 4, "regtype", "regtype"),
    Entry(Type::RegNamespace, 4089, 4090, 4, "regnamespace", "regnamespace"),
    Entry(Type::Int2Vector, 22, 1006, -1, "int2vector", "int2vector"),
    Entry(Type::Void, 2278, 0, 4, "void", "void"),
    Entry(Type::Bit(None), 1560, 1561, -1, "bit", "bit"),
    Entry(Type::Varbit(None), 1562, 1563, -1, "varbit", "bit varying"),
    Entry(Type::Citext, EXTENSION_OID, EXTENSION_OID + 1, -1, "citext", "citext"),
    Entry(Type::Hstore, EXTENSION_OID + 2, EXTENSION_OID + 3, -1, "hstore", "hstore"),
];

/// The first oid for the types of extensions. It is above any that a catalog hands out.
const EXTENSION_OID: u32 = (3 << 29) + 256;

/// The range types, each under the type of its bounds.
#[rustfmt::skip]
static RANGES: [Entry; 6] = [
    Entry(Type::Int4, 3904, 3905, -1, "int4range", "int4range"),
    Entry(Type::Int8, 3926, 3927, -1, "int8range", "int8range"),
    Entry(Type::Numeric(None), 3906, 3907, -1, "numrange", "numrange"),
    Entry(Type::Timestamp, 3908, 3909, -1, "tsrange", "tsrange"),
    Entry(Type::TimestampTz, 3910, 3911, -1, "tstzrange", "tstzrange"),
    Entry(Type::Date, 3912, 3913, -1, "daterange", "daterange"),
];

/// The first type whose entry passes `test`.
fn find(test: impl Fn(&&Entry) -> bool) -> Option<Type> {
    let range = || RANGES.iter().find(&test).map(|entry| Type::range(entry.0.clone()));
    SCALARS.iter().find(&test).map(|entry| entry.0.clone()).or_else(range)
}

static ENUM: Entry = Entry(Type::Unknown, 3500, 0, 4, "anyenum", "anyenum");
static RECORD: Entry = Entry(Type::Unknown, 2249, 2287, -1, "record", "record");

/// PostgreSQL counts the header of a variable-length value into most modifiers.
const HEADER: i32 = 4;

impl Type {
    /// An array of `element`.
    pub fn array(element: Type) -> Self {
        Self::Array(Box::new(element))
    }

    /// A range of `subtype`.
    pub fn range(subtype: Type) -> Self {
        Self::Range(Box::new(subtype))
    }

    /// The extension that it, or its element, comes from.
    pub fn extension(&self) -> Option<&'static str> {
        matches!(self.element().unwrap_or(self), Self::Citext | Self::Hstore)
            .then(|| self.entry().4)
    }

    /// Every type that has a name and is not an array.
    pub fn scalars() -> impl Iterator<Item = Self> {
        let ranges = RANGES.iter().map(|entry| Self::range(entry.0.clone()));
        SCALARS.iter().map(|entry| entry.0.clone()).chain(ranges)
    }

    /// Whether its values are oids that only a catalog can put names to.
    pub fn names_object(&self) -> bool {
        matches!(self, Self::RegClass | Self::RegNamespace)
    }

    /// Whether this is `timestamptz`, or has one among its elements or fields.
    pub fn has_zone(&self) -> bool {
        self.any_scalar(&|ty| matches!(ty, Self::TimestampTz))
    }

    /// Whether its values can be compared.
    pub fn has_equality(&self) -> bool {
        !self.any_scalar(&|ty| matches!(ty, Self::Json | Self::Void))
    }

    /// Whether this is a record or an array of them.
    pub fn has_record(&self) -> bool {
        matches!(self.element().unwrap_or(self), Self::Record(_) | Self::Numbered(_))
    }

    /// Whether it passes `test`, or any of its elements or fields does.
    pub fn any_scalar(&self, test: &impl Fn(&Type) -> bool) -> bool {
        match self {
            Self::Array(element) | Self::Range(element) => element.any_scalar(test),
            Self::Record(fields) => fields.iter().any(|(_, ty)| ty.any_scalar(test)),
            _ => test(self),
        }
    }

    /// The type with `f` applied to it, or to each of its elements and fields.
    #[must_use]
    pub fn map_scalars(&self, f: &mut impl FnMut(&Type) -> Type) -> Type {
        match self {
            Self::Array(element) => Self::array(element.map_scalars(f)),
            Self::Range(subtype) => Self::range(subtype.map_scalars(f)),
            Self::Record(fields) => Self::Record(
                fields.iter().map(|(name, ty)| (name.clone(), ty.map_scalars(f))).collect(),
            ),
            _ => f(self),
        }
    }

    /// The names and types of the fields, if this is a record.
    pub fn fields(&self) -> Option<Arc<[(String, Type)]>> {
        match self {
            Self::Record(fields) => Some(fields.clone()),
            Self::Numbered(element) => {
                Some([("x".into(), (**element).clone()), ("n".into(), Self::Int4)].into())
            }
            _ => None,
        }
    }

    /// The type of a record's field, counted from zero. It is unknown if this is no record.
    pub(crate) fn field(&self, place: usize) -> &Type {
        match (self, place) {
            (Self::Record(fields), _) => &fields[place].1,
            (Self::Numbered(element), 0) | (Self::Range(element), _) => element,
            (Self::Numbered(_), _) => &Self::Int4,
            _ => &Self::Unknown,
        }
    }

    /// Whether two of its values may be equal and yet not the same, as `1.0` and `1.00` are. A type
    /// that is not known may be such a one.
    pub fn has_spellings(&self) -> bool {
        match self {
            Self::Array(element) | Self::Numbered(element) | Self::Range(element) => {
                element.has_spellings()
            }
            Self::Record(fields) => fields.iter().any(|(_, ty)| ty.has_spellings()),
            Self::IntervalOf(_) | Self::Citext => true,
            Self::Numeric(_) | Self::Float4 | Self::Float8 | Self::Interval | Self::Jsonb => true,
            _ => *self == Self::Unknown,
        }
    }

    /// The element type, if this is an array.
    pub fn element(&self) -> Option<&Type> {
        match self {
            Self::Array(element) => Some(element),
            _ => None,
        }
    }

    /// The type with this oid, without a modifier.
    pub fn from_oid(oid: u32) -> Option<Self> {
        find(|it| it.1 == oid).or_else(|| find(|it| it.2 == oid && oid != 0).map(Self::array))
    }

    /// The type with this catalog name (`int4`, `_int4`) or SQL name (`integer`).
    pub fn from_name(name: &str) -> Option<Self> {
        let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
        let scalar = |name| find(|it| it.4 == name || it.5 == name);
        match name.strip_prefix('_').or(name.strip_suffix("[]")) {
            Some(element) => scalar(element).map(Self::array),
            None => scalar(name),
        }
    }

    /// The type that the text of a `regtype` names. Only plain names are read, and their modifiers are left out.
    pub fn spelled(text: &str) -> crate::Result<Self> {
        const TAKE_MODIFIERS: &[&str] = &[
            "numeric",
            "decimal",
            "varchar",
            "character varying",
            "character",
            "char",
            "time",
            "timestamp",
            "timestamptz",
            "interval",
        ];
        let text = text.trim_ascii();
        let mut schemas = ["\"pg_catalog\".", "pg_catalog."].into_iter();
        let last = schemas.find_map(|schema| text.strip_prefix(schema)).unwrap_or(text);
        // In quotes, only the name in `pg_type` will do.
        if let Some(quoted) = last.strip_prefix('"').and_then(|it| it.strip_suffix('"'))
            && let Some(ty) = Self::from_name(quoted)
            && ty.name() == quoted.strip_prefix('_').unwrap_or(quoted)
        {
            return Ok(ty);
        }
        let mut name = text.to_ascii_lowercase();
        if let Some((before, rest)) = name.split_once('(')
            && let Some((modifiers, after)) = rest.split_once(')')
            && modifiers.split(',').all(|it| it.trim_ascii().parse::<u32>().is_ok())
            && TAKE_MODIFIERS.contains(&before.trim_ascii())
        {
            name = format!("{}{after}", before.trim_ascii());
        }
        let (element, brackets) = name.split_at(name.strip_suffix("[]").unwrap_or(&name).len());
        let element = match element {
            "int" => "int4",
            "char" | "nchar" => "bpchar",
            "decimal" | "dec" => "numeric",
            "float" => "float8",
            "\"char\"" if !text.contains(element) => "",
            other => other,
        };
        Self::from_name(&format!("{element}{brackets}"))
            .ok_or_else(|| crate::Error::unsupported(format_args!("\"{text}\" as a regtype")))
    }

    /// PostgreSQL's oid.
    pub fn oid(&self) -> u32 {
        let (scalar, array) = match self.element().unwrap_or(self) {
            Self::Enum(of) => (of.id.0, of.id.array_oid()),
            Self::Label(id) => (id.0, id.array_oid()),
            other => (other.entry().1, other.entry().2),
        };
        if self.element().is_some() { array } else { scalar }
    }

    /// The modifier as the protocol encodes it; -1 for none.
    pub fn typmod(&self) -> i32 {
        match self {
            Self::Numeric(Some(p)) => {
                (i32::from(p.precision) << 16 | i32::from(p.scale) & 0x7ff) + HEADER
            }
            Self::Varchar(Some(length)) | Self::Bpchar(Some(length)) => *length as i32 + HEADER,
            Self::IntervalOf(modifier) => modifier.typmod(),
            Self::Bit(Some(length)) | Self::Varbit(Some(length)) => *length as i32,
            Self::Array(element) => element.typmod(),
            _ => -1,
        }
    }

    /// The size in bytes; negative if it varies.
    #[expect(clippy::len_without_is_empty, reason = "a type is not a collection")]
    pub fn len(&self) -> i16 {
        if self.element().is_some() { -1 } else { self.entry().3 }
    }

    /// The catalog name, such as `int4`; for an array, its element's. `Display` gives the SQL name.
    pub fn name(&self) -> &str {
        match self.element().unwrap_or(self) {
            Self::Enum(of) => &of.name,
            other => other.entry().4,
        }
    }

    /// The same type without its modifier.
    #[must_use]
    pub fn base(&self) -> Self {
        match self {
            Self::Array(element) => Self::array(element.base()),
            Self::Numbered(_)
            | Self::Record(_)
            | Self::Enum(_)
            | Self::Label(_)
            | Self::Range(_) => self.clone(),
            _ => self.entry().0.clone(),
        }
    }

    /// Whether this is `smallint`, `integer` or `bigint`.
    pub fn is_integer(&self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    /// Whether this is one of the character types.
    pub fn is_string(&self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_) | Self::Bpchar(_) | Self::Name | Self::Char)
    }

    /// Whether this is one of those, or `citext`.
    pub fn is_collatable(&self) -> bool {
        self.is_string() || *self == Self::Citext
    }

    /// Its name in a cast. There, a bare `character` or `bit` would have a length of one.
    pub fn in_cast(&self) -> String {
        match self {
            Self::Array(element) => element.in_cast() + "[]",
            Self::Bpchar(None) => "bpchar".to_owned(),
            Self::Bit(None) => "\"bit\"".to_owned(),
            _ => self.to_string(),
        }
    }

    fn entry(&self) -> &'static Entry {
        match self {
            Self::Array(element) => element.entry(),
            Self::Numbered(_) | Self::Record(_) => &RECORD,
            Self::Enum(_) | Self::Label(_) => &ENUM,
            Self::IntervalOf(_) => Self::Interval.entry(),
            Self::Range(subtype) => RANGES.iter().find(|it| it.0 == **subtype).unwrap_or(&RECORD),
            _ => SCALARS
                .iter()
                .find(|e| discriminant(&e.0) == discriminant(self))
                .expect("every scalar is listed"),
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.entry().5;
        match self {
            Self::Array(element) => write!(f, "{element}[]"),
            Self::Numeric(Some(p)) => write!(f, "{name}({},{})", p.precision, p.scale),
            Self::Varchar(Some(length))
            | Self::Bpchar(Some(length))
            | Self::Bit(Some(length))
            | Self::Varbit(Some(length)) => {
                write!(f, "{name}({length})")
            }
            Self::IntervalOf(modifier) => write!(f, "{name}{modifier}"),
            Self::Enum(of) => f.write_str(&of.name),
            _ => f.write_str(name),
        }
    }
}
