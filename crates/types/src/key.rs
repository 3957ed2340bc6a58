//! Keys of indexes, groups and joins, as bytes.
//!
//! Keys compare as their values do under [`Value::sql_cmp`], column by column, so values that are
//! equal in SQL give equal bytes. No column's encoding is a prefix of another's, so a prefix of the
//! columns is a prefix of the bytes, and nothing else is. The encoding and [`Key::shard`] decide
//! where rows are stored, and must never change.

pub(crate) mod exact;

use std::borrow::Borrow;
use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::packed::Scalar;
use crate::value::canonical;
use crate::{Interval, Json, Numeric, PackedValue, ShardId, Text, Value, array};

/// Ends a string or an array, and so sorts below anything that could continue one.
const END: u8 = 0;
/// Stands before the bytes `END` and `ESCAPE` in a string.
const ESCAPE: u8 = 1;
/// Stands between the elements of an array of several dimensions and its shape, which only breaks ties.
const SHAPE: u8 = 1;

const FALSE: u8 = 0x02;
const TRUE: u8 = 0x03;
/// Integers take the eight tags on either side, by sign and length.
const ZERO: u8 = 0x20;
const FLOAT: u8 = 0x30;
const NUMERIC: u8 = 0x31;
const TEXT: u8 = 0x32;
const BYTES: u8 = 0x33;
const UUID: u8 = 0x34;
const DATE: u8 = 0x35;
const TIMESTAMP: u8 = 0x36;
const INTERVAL: u8 = 0x37;
/// The document `[]`, which sorts below every other.
const LEAST_JSON: u8 = 0x38;
const JSON: u8 = 0x39;
const ARRAY: u8 = 0x3a;
const RECORD: u8 = 0x3b;
const CASELESS: u8 = 0x3c;
const NULL: u8 = 0xfe;

type Buffer = SmallVec<[u8; 24]>;

/// The canonical, order-preserving encoding of some values. NULL equals NULL, and sorts last.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(Buffer);

/// A hash of one column of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest(pub u64);

impl Digest {
    /// That of NULL.
    pub const NULL: Digest = Digest(0x6c19_7e51_b936_4ce3);

    /// The digest of one of [`Key::columns`]. That of a long one is of its SHA-256, which the store keeps in its place.
    pub fn of(column: &[u8]) -> Self {
        if column.len() > crate::RowCodec::MAX_KEY_BYTES {
            return Self(xxhash_rust::xxh3::xxh3_64(&<sha2::Sha256 as sha2::Digest>::digest(
                column,
            )));
        }
        Self(xxhash_rust::xxh3::xxh3_64(column))
    }

    /// The shard, of `count`, that the value belongs to.
    #[inline]
    pub fn shard(self, count: u16) -> ShardId {
        let count = u64::from(count);
        ShardId(if count.is_power_of_two() { self.0 & (count - 1) } else { self.0 % count } as u16)
    }
}

impl Key {
    /// The key of no columns.
    pub const EMPTY: Self = Self(Buffer::new_const());

    /// The key of these values, which may be borrowed or owned.
    pub fn of<V: Borrow<Value>>(values: impl IntoIterator<Item = V>) -> Self {
        let mut key = Self::EMPTY;
        values.into_iter().for_each(|value| key.push(value.borrow()));
        key
    }

    /// Takes back what [`as_bytes`](Self::as_bytes) gave.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(Buffer::from_slice(bytes))
    }

    /// The encoding.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether there are no columns.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Appends the columns of another key.
    pub fn extend(&mut self, other: &Key) {
        self.0.extend_from_slice(&other.0);
    }

    /// The encoding of each column.
    pub fn columns(&self) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader(&self.0);
        std::iter::from_fn(move || (!reader.0.is_empty()).then(|| reader.column()))
    }

    /// The length of the column that `bytes` start with, in either direction, if all of it is there.
    pub fn column_length(bytes: &[u8]) -> Option<usize> {
        let is_inverted = *bytes.first()? > u8::MAX / 2;
        let mut cursor = Skipper { bytes, at: 0, mask: if is_inverted { u8::MAX } else { 0 } };
        cursor.value().map(|()| cursor.at).filter(|&length| length <= bytes.len())
    }

    /// Whether one of [`Key::columns`] is NULL.
    #[inline]
    pub fn is_null(column: &[u8]) -> bool {
        column == [NULL]
    }

    /// The key of one column that is NULL.
    pub fn null() -> Key {
        Key::from_bytes(&[NULL])
    }

    /// Whether the first of some encoded `columns` is NULL.
    #[inline]
    pub fn is_null_first(columns: &[u8]) -> bool {
        columns.first() == Some(&NULL)
    }

    /// Whether its first column is NULL.
    #[inline]
    pub fn starts_with_null(&self) -> bool {
        Key::is_null_first(&self.0)
    }

    /// Whether any column is NULL.
    pub fn has_null(&self) -> bool {
        self.0.contains(&NULL) && self.columns().any(Key::is_null)
    }

    /// Values equal in SQL to those encoded, but not always identical: `1.50` comes back as `1.5`.
    pub fn values(&self) -> Vec<Value> {
        self.columns().map(|column| Reader(column).value()).collect()
    }

    /// The key of the first `count` columns.
    #[must_use]
    pub fn prefix(&self, count: usize) -> Self {
        Self::from_bytes(&self.0[..self.columns().take(count).map(<[u8]>::len).sum()])
    }

    /// The shard, of `count`, that the first column belongs to.
    pub fn shard(&self, count: u16) -> ShardId {
        self.digest().shard(count)
    }

    /// The digest of the first column.
    pub fn digest(&self) -> Digest {
        Digest::of(self.columns().next().unwrap_or_default())
    }

    /// The digest that chooses the shard of an index's rows with these leading `columns`, if they all have one shard. It is
    /// of the first column, or of the second if the first is NULL and the index `spreads_nulls`.
    #[inline]
    pub fn shard_digest(columns: &[u8], spreads_nulls: bool) -> Option<Digest> {
        let rest = &columns[usize::from(spreads_nulls && Key::is_null_first(columns))..];
        Some(Digest::of(&rest[..Key::column_length(rest)?]))
    }

    /// How keys are ordered within a shard of the store: by the length of the first column, capped,
    /// and then by their bytes.
    pub fn stored_order(&self) -> (u8, &[u8]) {
        let first = self.columns().next().map_or(0, <[u8]>::len);
        (first.min(255) as u8, self.as_bytes())
    }

    /// The bytes that this key holds beyond its own size.
    #[inline]
    pub fn heap_size(&self) -> usize {
        if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    /// Appends a column.
    pub fn push(&mut self, value: &Value) {
        match value {
            Value::Null => self.0.push(NULL),
            Value::Bool(bool) => self.0.push(if *bool { TRUE } else { FALSE }),
            Value::Int(int) => self.push_int(*int),
            Value::Float(float) => {
                let bits = canonical(*float).to_bits() as i64;
                self.push_fixed(FLOAT, &(bits ^ (bits >> 63 | i64::MIN)).to_be_bytes());
            }
            Value::Numeric(numeric) => self.push_string(NUMERIC, &numeric.to_ordered()),
            Value::Text(text) => self.push_string(TEXT, text.as_bytes()),
            Value::Caseless(text) => self.push_string(
                CASELESS,
                String::from_iter(text.chars().map(crate::lower_case)).as_bytes(),
            ),
            Value::Bytes(bytes) => self.push_string(BYTES, bytes),
            Value::Uuid(uuid) => self.push_fixed(UUID, uuid),
            Value::Date(date) => self.push_fixed(DATE, &(date ^ i32::MIN).to_be_bytes()),
            Value::Timestamp(micros) => self.push_timestamp(*micros),
            Value::Interval(interval) => {
                self.push_fixed(INTERVAL, &(interval.span() ^ i128::MIN).to_be_bytes())
            }
            Value::Json(json) if json.is_empty_array() => self.0.push(LEAST_JSON),
            Value::Json(json) => {
                self.0.push(JSON);
                self.push_json(json);
            }
            Value::Array(elements) => {
                self.0.push(ARRAY);
                array::flattened(elements).iter().for_each(|element| self.push(element));
                if array::is_nested(elements) {
                    let dimensions = array::dimensions(elements);
                    self.0.push(SHAPE);
                    self.push_int(dimensions.len() as i64);
                    dimensions.iter().for_each(|&length| self.push_int(length as i64));
                }
                self.0.push(END);
            }
            Value::Record(fields) => {
                self.0.push(RECORD);
                fields.iter().for_each(|field| self.push(field));
                self.0.push(END);
            }
        }
    }

    /// Appends a column that is packed.
    #[inline]
    pub fn push_packed(&mut self, value: PackedValue) {
        match value.scalar() {
            Some(Scalar::Int(int)) => self.push_int(int),
            Some(Scalar::Timestamp(micros)) => self.push_timestamp(micros),
            Some(Scalar::Text(text)) => self.push_string(TEXT, text),
            None => self.push(&value.unpack()),
        }
    }

    /// Appends a column that sorts as an `ORDER BY` with these options would have it. Unless that is the
    /// usual order, the key can then be compared but not taken apart.
    pub fn push_sorted(&mut self, value: &Value, descending: bool, nulls_first: bool) {
        let start = self.0.len();
        self.push(value);
        self.sort_last(start, descending, nulls_first);
    }

    /// Turns the last column, which begins at the byte `start`, into one that was [pushed sorted](Self::push_sorted).
    #[inline]
    pub fn sort_last(&mut self, start: usize, descending: bool, nulls_first: bool) {
        let column = &mut self.0[start..];
        // No encoding is a prefix of another, so inverting the bits reverses their order.
        if if column == [NULL] { nulls_first } else { descending } {
            column.iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// Its first sixteen bytes, as a number that never sorts otherwise than the key does.
    #[inline]
    pub fn abbreviation(&self) -> u128 {
        let (mut bytes, length) = ([0; 16], self.0.len().min(16));
        bytes[..length].copy_from_slice(&self.0[..length]);
        u128::from_be_bytes(bytes)
    }

    /// The keys that go on from this one with a value that is not NULL, in whatever order: those from
    /// the first, and below the second.
    pub fn span_of_values(&self) -> (Key, Key) {
        (self.with_byte(FALSE), self.with_byte(NULL))
    }

    /// Sorts after every key that starts with this one's columns, and before any other that does.
    #[must_use]
    pub fn past(&self) -> Key {
        // No column starts with this byte.
        self.with_byte(u8::MAX)
    }

    fn with_byte(&self, byte: u8) -> Key {
        let mut key = self.clone();
        key.0.push(byte);
        key
    }

    #[inline]
    fn push_timestamp(&mut self, micros: i64) {
        self.push_fixed(TIMESTAMP, &(micros ^ i64::MIN).to_be_bytes());
    }

    #[inline]
    fn push_fixed(&mut self, tag: u8, bytes: &[u8]) {
        self.0.push(tag);
        self.0.extend_from_slice(bytes);
    }

    #[inline]
    fn push_int(&mut self, int: i64) {
        let length = 8 - (int.unsigned_abs().leading_zeros() / 8) as u8;
        let tag = if int < 0 { ZERO - length } else { ZERO + length };
        // Ones' complement, so that every negative number of a length fits in that length.
        let bits = if int < 0 { !int.unsigned_abs() } else { int.unsigned_abs() };
        let bytes = bits.unbounded_shl(64 - 8 * u32::from(length)).to_be_bytes();
        let end = self.0.len() + 1 + usize::from(length);
        // A copy of a fixed size is a single store.
        if self.0.is_empty() {
            let mut buffer = [0; 24];
            buffer[..16].copy_from_slice(
                &(u128::from(tag) | u128::from(u64::from_le_bytes(bytes)) << 8).to_le_bytes(),
            );
            self.0 = Buffer::from_buf_and_len(buffer, end);
        } else if self.0.len() + 9 <= self.0.capacity() {
            self.push_fixed(tag, &bytes);
            self.0.truncate(end);
        } else {
            self.push_fixed(tag, &bytes[..usize::from(length)]);
        }
    }

    fn push_string(&mut self, tag: u8, mut bytes: &[u8]) {
        self.0.push(tag);
        while let Some(at) = bytes.iter().position(|&byte| byte <= ESCAPE) {
            self.0.extend_from_slice(&bytes[..at]);
            self.0.extend_from_slice(&[ESCAPE, bytes[at] + 1]);
            bytes = &bytes[at + 1..];
        }
        self.0.extend_from_slice(bytes);
        self.0.push(END);
    }

    fn push_json(&mut self, json: &Json) {
        self.0.push(json.rank());
        match json {
            Json::Null => {}
            Json::String(text) => self.push_string(TEXT, text.as_bytes()),
            Json::Number(number) => self.push_string(NUMERIC, &number.to_ordered()),
            Json::Bool(bool) => self.push(&Value::Bool(*bool)),
            Json::Array(elements) => {
                self.push_int(elements.len() as i64);
                elements.iter().for_each(|element| self.push_json(element));
            }
            Json::Object(members) => {
                self.push_int(members.len() as i64);
                for (name, member) in members {
                    self.push_string(TEXT, name.as_bytes());
                    self.push_json(member);
                }
            }
        }
    }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, count: usize) -> &'a [u8] {
        self.0.split_off(..count).expect("a whole key")
    }

    fn fixed<const N: usize>(&mut self) -> [u8; N] {
        self.take(N).try_into().expect("N bytes were taken")
    }

    fn until_end(&mut self) -> &'a [u8] {
        let length = self.0.iter().position(|&byte| byte == END).expect("a terminated string");
        &self.take(length + 1)[..length]
    }

    fn string(&mut self) -> Vec<u8> {
        let mut escaped = self.until_end().iter().copied();
        std::iter::from_fn(|| match escaped.next()? {
            ESCAPE => Some(escaped.next()? - 1),
            byte => Some(byte),
        })
        .collect()
    }

    fn column(&mut self) -> &'a [u8] {
        let mut skipper = Skipper { bytes: self.0, at: 0, mask: 0 };
        skipper.value().expect("a whole key");
        self.take(skipper.at)
    }

    fn int(&mut self, tag: u8) -> i64 {
        let fill = if tag < ZERO { -1 } else { 0 };
        let bytes = self.take(tag.abs_diff(ZERO).into());
        let bits = bytes.iter().fold(fill, |bits: i64, &byte| bits << 8 | i64::from(byte));
        bits.wrapping_sub(fill)
    }

    fn value(&mut self) -> Value {
        match self.take(1)[0] {
            NULL => Value::Null,
            FALSE => Value::Bool(false),
            TRUE => Value::Bool(true),
            FLOAT => {
                let bits = i64::from_be_bytes(self.fixed());
                Value::Float(f64::from_bits((bits ^ (!bits >> 63 | i64::MIN)) as u64))
            }
            NUMERIC => Numeric::from_ordered(&self.string()).into(),
            TEXT => String::from_utf8(self.string()).expect("text was encoded as UTF-8").into(),
            CASELESS => Value::Caseless(String::from_utf8_lossy(&self.string()).into()),
            BYTES => self.string().into(),
            UUID => Value::Uuid(self.fixed()),
            DATE => Value::Date(i32::from_be_bytes(self.fixed()) ^ i32::MIN),
            TIMESTAMP => Value::Timestamp(i64::from_be_bytes(self.fixed()) ^ i64::MIN),
            INTERVAL => Interval::from_span(i128::from_be_bytes(self.fixed()) ^ i128::MIN).into(),
            LEAST_JSON => Json::Array(Vec::new()).into(),
            JSON => self.json().into(),
            ARRAY => match self.items() {
                (elements, END) => elements.into(),
                (elements, _) => {
                    let (shape, _) = self.items();
                    let lengths = shape[1..].iter().filter_map(Value::as_int);
                    array::shaped(elements, &Vec::from_iter(lengths.map(|n| n as usize))).into()
                }
            },
            RECORD => Value::Record(self.items().0.into()),
            tag => Value::Int(self.int(tag)),
        }
    }

    /// Some values, and the byte that ends them.
    fn items(&mut self) -> (Vec<Value>, u8) {
        let values = std::iter::from_fn(|| (self.0[0] > SHAPE).then(|| self.value())).collect();
        (values, self.take(1)[0])
    }

    fn json(&mut self) -> Json {
        let rank = self.take(1)[0];
        if rank == Json::Null.rank() {
            return Json::Null;
        }
        match self.value() {
            Value::Text(text) => Json::String(text),
            Value::Numeric(number) => Json::Number(number),
            Value::Bool(bool) => Json::Bool(bool),
            Value::Int(count) if rank == Json::Array(Vec::new()).rank() => {
                Json::Array((0..count).map(|_| self.json()).collect())
            }
            Value::Int(count) => {
                Json::Object((0..count).map(|_| (self.name(), self.json())).collect())
            }
            other => unreachable!("{other:?} in the key of a document"),
        }
    }

    fn name(&mut self) -> Text {
        self.value().as_str().expect("members are named by text").into()
    }
}

/// Steps over an encoding that may be inverted or cut short, and builds no value.
struct Skipper<'a> {
    bytes: &'a [u8],
    at: usize,
    mask: u8,
}

impl Skipper<'_> {
    fn peek(&self) -> Option<u8> {
        Some(self.bytes.get(self.at)? ^ self.mask)
    }

    fn byte(&mut self) -> Option<u8> {
        self.peek().inspect(|_| self.at += 1)
    }

    fn value(&mut self) -> Option<()> {
        let width = match self.byte()? {
            tag if tag == NULL || tag == !NULL => 0,
            FALSE | TRUE | LEAST_JSON => 0,
            DATE => 4,
            FLOAT | TIMESTAMP => 8,
            UUID | INTERVAL => 16,
            NUMERIC | TEXT | CASELESS | BYTES => {
                self.bytes[self.at..].iter().position(|&byte| byte == END ^ self.mask)? + 1
            }
            JSON => return self.json(),
            ARRAY | RECORD => {
                while self.peek()? != END {
                    self.at += usize::from(self.peek()? == SHAPE);
                    self.value()?;
                }
                1
            }
            tag => Some(usize::from(tag.abs_diff(ZERO))).filter(|&length| length <= 8)?,
        };
        self.at += width;
        Some(())
    }

    fn json(&mut self) -> Option<()> {
        let rank = self.byte()?;
        let is_object = rank == Json::Object(Vec::new()).rank();
        if !is_object && rank != Json::Array(Vec::new()).rank() {
            return if rank == Json::Null.rank() { Some(()) } else { self.value() };
        }
        let mut count = 0_u64;
        for _ in ZERO..self.byte()? {
            count = count << 8 | u64::from(self.byte()?);
        }
        for _ in 0..count {
            if is_object {
                self.value()?;
            }
            self.json()?;
        }
        Some(())
    }
}

impl Clone for Key {
    #[inline]
    fn clone(&self) -> Self {
        // The derived clone would copy a byte at a time.
        Self::from_bytes(&self.0)
    }
}

impl std::hash::Hash for Key {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key{:?}", self.values())
    }
}

#[test]
fn the_digest_of_null_is_known() {
    assert_eq!(Key::of([Value::Null]).digest(), Digest::NULL);
}
