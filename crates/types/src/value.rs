//! One SQL value, and its two orders.
//!
//! [`Value::sql_cmp`] is the order that SQL sees. `Eq`, `Ord` and `Hash` are identity, which
//! refines it: `1.0` and `1.00` compare equal in SQL but print differently, so a retraction of one
//! must not cancel the other.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Error, Interval, Json, Numeric, Result, SqlState, array, fuel};

/// An immutable string that is cheap to clone, and needs no allocation up to 23 bytes.
pub type Text = smol_str::SmolStr;

/// The two counts at the head of an `Arc`'s allocation.
pub(crate) const ARC_HEADER: usize = 2 * size_of::<usize>();

/// The fuel for going over an element of an array or a document, apart from what it points to.
pub(crate) const ELEMENT_FUEL: u64 = 16;

/// The most that an expression may build, so that no statement can exhaust a node's memory with one.
const MAX_VALUE_BYTES: usize = 64 << 20;

/// Refuses to build a value of this many bytes if that is too many, or if the row at hand has no
/// [fuel](crate::fuel) or memory left for it.
pub fn check_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_VALUE_BYTES {
        return crate::fuel::build(bytes);
    }
    Err(Error::new(
        SqlState::PROGRAM_LIMIT_EXCEEDED,
        format!("a value may be at most {} MiB", MAX_VALUE_BYTES >> 20),
    ))
}

/// A SQL value, cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    /// NULL, of any type.
    #[default]
    Null,
    /// A boolean.
    Bool(bool),
    /// An integer of any width, an oid, a time of day or the rank of an enum's label.
    Int(i64),
    /// A `double precision`, or a `real` widened to one.
    Float(f64),
    /// An exact decimal.
    Numeric(Numeric),
    /// A string of any character type.
    Text(Text),
    /// A `bytea`, or a network address.
    Bytes(Arc<[u8]>),
    /// A `uuid`.
    Uuid([u8; 16]),
    /// Days since 1970-01-01. The extremes are the infinities.
    Date(i32),
    /// Microseconds since 1970-01-01 00:00, with or without zone. The extremes are the infinities.
    Timestamp(i64),
    /// An interval.
    Interval(Interval),
    /// A `jsonb`.
    Json(Arc<Json>),
    /// An [array].
    Array(Arc<[Value]>),
    /// The fields of a row that is taken as one value, or a [range](crate::Range).
    Record(Arc<[Value]>),
    /// A `citext`, which compares as its lower case does.
    Caseless(Arc<str>),
}

const _: () = assert!(size_of::<Value>() <= 24);

impl Value {
    /// A string.
    pub fn text(text: impl AsRef<str>) -> Self {
        Self::Text(Text::new(text))
    }

    /// Whether this is NULL.
    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Whether this is TRUE, rather than FALSE or NULL.
    pub fn is_true(&self) -> bool {
        matches!(self, Self::Bool(true))
    }

    /// The integer, if this is one.
    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(int) = self { Some(*int) } else { None }
    }

    /// The string, if this is one.
    pub fn as_str(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Caseless(text) => Some(text),
            _ => None,
        }
    }

    /// The document, if this is a `jsonb`.
    pub fn as_json(&self) -> Option<&Json> {
        if let Self::Json(json) = self { Some(json) } else { None }
    }

    /// The elements, if this is an array.
    pub fn as_array(&self) -> Option<&[Value]> {
        if let Self::Array(elements) = self { Some(elements) } else { None }
    }

    /// SQL's order under collation C. NULL equals NULL and follows everything else.
    ///
    /// It counts [fuel] as it goes, so it costs what the smaller value does, or less.
    pub fn sql_cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) | (Self::Timestamp(a), Self::Timestamp(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => fuel::compare_bytes(a.as_bytes(), b.as_bytes()),
            (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
            (Self::Float(a), Self::Float(b)) => canonical(*a).total_cmp(&canonical(*b)),
            (Self::Numeric(a), Self::Numeric(b)) => a.sql_cmp(b),
            (Self::Bytes(a), Self::Bytes(b)) => fuel::compare_bytes(a, b),
            (Self::Uuid(a), Self::Uuid(b)) => a.cmp(b),
            (Self::Date(a), Self::Date(b)) => a.cmp(b),
            (Self::Interval(a), Self::Interval(b)) => a.span().cmp(&b.span()),
            (Self::Json(a), Self::Json(b)) => a.sql_cmp(b),
            (Self::Array(a), Self::Array(b)) if array::is_nested(a) || array::is_nested(b) => {
                let (of_a, of_b) = (array::dimensions(a), array::dimensions(b));
                let by_elements = compare_items(&array::flattened(a), &array::flattened(b));
                by_elements.then((of_a.len(), &of_a).cmp(&(of_b.len(), &of_b)))
            }
            (Self::Array(a), Self::Array(b)) | (Self::Record(a), Self::Record(b)) => {
                compare_items(a, b)
            }
            (Self::Caseless(a), Self::Caseless(b)) => compare_caseless(a, b),
            _ => self.rank().cmp(&other.rank()),
        }
    }

    /// The bytes that this value holds beyond its own size, counting shared ones in full.
    pub fn heap_size(&self) -> usize {
        match self {
            Self::Text(text) if text.is_heap_allocated() => ARC_HEADER + text.len(),
            Self::Numeric(numeric) => numeric.heap_size(),
            Self::Bytes(bytes) => ARC_HEADER + bytes.len(),
            Self::Caseless(text) => ARC_HEADER + text.len(),
            Self::Json(json) => ARC_HEADER + size_of::<Json>() + json.heap_size(),
            Self::Array(elements) | Self::Record(elements) => shared_slice_size(elements),
            _ => 0,
        }
    }

    /// The [fuel](crate::fuel) for going over this value once, as to copy or to print it.
    #[inline]
    pub fn fuel(&self) -> u64 {
        match self {
            Self::Text(text) => text.len() as u64,
            Self::Caseless(text) => text.len() as u64,
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::Numeric(number) => number.fuel(),
            Self::Json(json) => json.fuel(),
            Self::Array(elements) | Self::Record(elements) => {
                elements.iter().map(|e| ELEMENT_FUEL + e.fuel()).sum()
            }
            _ => 0,
        }
    }

    /// What it counts for against the limit on an array's size. A number as short as `1e-16383`
    /// counts for the digits that it is printed with.
    pub(crate) fn size_as_element(&self) -> usize {
        let digits = if let Self::Numeric(number) = self { number.scale().into() } else { 0 };
        size_of::<Value>() + self.heap_size() + digits
    }

    fn rank(&self) -> u8 {
        match self {
            Self::Bool(_) => 0,
            Self::Int(_) => 1,
            Self::Float(_) => 2,
            Self::Numeric(_) => 3,
            Self::Text(_) => 4,
            Self::Bytes(_) => 5,
            Self::Uuid(_) => 6,
            Self::Date(_) => 7,
            Self::Timestamp(_) => 8,
            Self::Interval(_) => 9,
            Self::Json(_) => 10,
            Self::Array(_) => 11,
            Self::Record(_) => 12,
            Self::Caseless(_) => 13,
            Self::Null => 14,
        }
    }
}

/// The lower case of a character, which as in PostgreSQL is one character whatever surrounds it.
pub fn lower_case(c: char) -> char {
    // Only `İ` becomes two characters, and the second is its dot.
    c.to_lowercase().next().unwrap_or(c)
}

#[inline(never)]
fn compare_caseless(a: &str, b: &str) -> Ordering {
    fuel::count(4 * a.len().min(b.len()) as u64);
    a.chars().map(lower_case).cmp(b.chars().map(lower_case))
}

fn compare_items(a: &[Value], b: &[Value]) -> Ordering {
    let pairs = a.iter().zip(b).inspect(|_| fuel::count(fuel::COMPARED_ELEMENT));
    let mut orders = pairs.map(|(a, b)| a.sql_cmp(b));
    orders.find(|order| order.is_ne()).unwrap_or(a.len().cmp(&b.len()))
}

pub(crate) fn shared_slice_size(values: &[Value]) -> usize {
    ARC_HEADER + size_of_val(values) + values.iter().map(Value::heap_size).sum::<usize>()
}

/// The one float that stands for all those equal to this one in SQL, where NaN is the greatest.
pub(crate) fn canonical(float: f64) -> f64 {
    if float == 0.0 { 0.0 } else { f64::from_bits(identity(float)) }
}

/// The bits of a float, but the same for every NaN, whose payload depends on the processor.
fn identity(float: f64) -> u64 {
    if float.is_nan() { 0x7ff8 << 48 } else { float.to_bits() }
}

impl Ord for Value {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sql_cmp(other).then_with(|| match (self, other) {
            (Self::Float(a), Self::Float(b)) => identity(*a).cmp(&identity(*b)),
            (Self::Numeric(a), Self::Numeric(b)) => a.cmp(b),
            (Self::Interval(a), Self::Interval(b)) => a.cmp(b),
            (Self::Json(a), Self::Json(b)) => a.cmp(b),
            (Self::Caseless(a), Self::Caseless(b)) => a.cmp(b),
            (Self::Array(a), Self::Array(b)) | (Self::Record(a), Self::Record(b)) => a.cmp(b),
            _ => Ordering::Equal,
        })
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => a == b,
            (Self::Text(a), Self::Text(b)) => a == b,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for Value {}

/// What it writes for one value is never a prefix of what it writes for another. Cached answers are named by a
/// digest of that, so two constants that wrote the same would have their statements share an answer.
impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u8(self.rank());
        match self {
            Self::Null => {}
            Self::Bool(bool) => bool.hash(state),
            Self::Int(int) | Self::Timestamp(int) => int.hash(state),
            Self::Float(float) => identity(*float).hash(state),
            Self::Numeric(numeric) => numeric.hash(state),
            Self::Text(text) => text.hash(state),
            Self::Caseless(text) => text.hash(state),
            Self::Bytes(bytes) => bytes.hash(state),
            Self::Uuid(uuid) => uuid.hash(state),
            Self::Date(date) => date.hash(state),
            Self::Interval(interval) => interval.hash(state),
            Self::Json(json) => json.hash(state),
            Self::Array(elements) | Self::Record(elements) => elements.hash(state),
        }
    }
}

macro_rules! conversions {
    ($($from:ty => $variant:ident,)*) => {$(
        impl From<$from> for Value {
            fn from(value: $from) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

conversions! {
    bool => Bool,
    i32 => Int,
    u32 => Int,
    i64 => Int,
    f64 => Float,
    Numeric => Numeric,
    &str => Text,
    String => Text,
    Vec<u8> => Bytes,
    Interval => Interval,
    Json => Json,
    Vec<Value> => Array,
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}
