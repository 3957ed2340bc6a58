//! Rows as they travel and rest. Unpacking gives back identical values, and any column can be
//! reached without decoding the others.
//!
//! A row is its width and then its columns. A column is a tag, and then nothing, a varint, or a
//! length and that many bytes. Bytes come only from our own checksummed frames and files, so
//! malformed ones are a broken invariant.

mod codec;
mod value;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::codec::RowCodec;
pub use self::value::PackedValue;
pub(crate) use self::value::Scalar;
use crate::{Key, Row, TableId, Value};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INT: u8 = 3;
const DATE: u8 = 4;
const TIMESTAMP: u8 = 5;
const TEXT: u8 = 6;
/// Any other value, in its serde form.
const OTHER: u8 = 7;

/// A [`Row`] for the wire and the disk.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackedRow(#[serde(with = "crate::shared")] Bytes);

/// What a transaction did to one row: an insert has no `before`, and a delete no `after`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The row's table.
    pub table: TableId,
    /// The row as it was.
    pub before: Option<PackedRow>,
    /// The row as it is now.
    pub after: Option<PackedRow>,
}

impl PackedRow {
    /// Packs a row.
    pub fn pack(values: &[Value]) -> Self {
        let text: usize = values.iter().filter_map(Value::as_str).map(str::len).sum();
        let mut out = Vec::with_capacity(text + 8 * values.len());
        Self::append(values, &mut out);
        Self(out.into())
    }

    /// Adds the encoding of a row to `out`.
    pub fn append(values: &[Value], out: &mut Vec<u8>) {
        put_varint(out, values.len() as u64);
        values.iter().for_each(|value| put_value(out, value));
    }

    /// Takes the first of some rows that were [appended](Self::append), unless there are no more.
    pub fn split_off(bytes: &mut &[u8]) -> Option<Row> {
        let mut columns = (!bytes.is_empty()).then(|| Columns::of(bytes))?;
        let width = columns.len();
        let row =
            (0..width).map(|_| columns.next().expect("the width was counted").decode()).collect();
        *bytes = columns.rest;
        Some(row)
    }

    /// Takes back what [`as_bytes`](Self::as_bytes) gave.
    pub fn from_bytes(bytes: impl Into<Bytes>) -> Self {
        Self(bytes.into())
    }

    /// The encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// How many columns were packed.
    pub fn width(&self) -> usize {
        Columns::of(&self.0).len()
    }

    /// The row that was packed.
    pub fn unpack(&self) -> Row {
        Self::values_of(&self.0).collect()
    }

    /// The values of an encoding that is borrowed, as from a storage engine.
    pub fn values_of(bytes: &[u8]) -> impl ExactSizeIterator<Item = Value> {
        // A mapped range has a length that `collect` trusts, so a `Row` takes one allocation.
        let mut columns = Columns::of(bytes);
        (0..columns.len()).map(move |_| columns.next().expect("the width was counted").decode())
    }

    /// Replaces `values` with those of an encoding that is borrowed, as from a storage engine.
    pub fn unpack_into(bytes: &[u8], values: &mut Vec<Value>) {
        let columns = Columns::of(bytes);
        values.resize_with(columns.len(), || Value::Null);
        columns.zip(values).for_each(|(column, value)| column.decode_into(value));
    }

    /// Pushes some columns of an encoding that is borrowed. They must be `wanted` in ascending order, and
    /// are taken from `missing` if the row is older than they are.
    pub fn pick(bytes: &[u8], wanted: &[usize], missing: &[Value], out: &mut Vec<Value>) {
        let (mut columns, mut passed) = (Columns::of(bytes), 0);
        for &number in wanted {
            match columns.nth(number - std::mem::replace(&mut passed, number + 1)) {
                Some(column) => column.decode_into(out.push_mut(Value::Null)),
                None => out.push(missing[number].clone()),
            }
        }
    }

    /// One column, or `None` if the row is older than it.
    pub fn get(&self, column: usize) -> Option<Value> {
        Self::value_of(&self.0, column)
    }

    /// Like [`get`](Self::get), for an encoding that is borrowed.
    pub fn value_of(bytes: &[u8], column: usize) -> Option<Value> {
        Self::column_of(bytes, column).map(PackedValue::unpack)
    }

    /// The key made of these columns, with NULL for those past the end.
    pub fn key(&self, columns: &[usize]) -> Key {
        self.key_or(columns, |_| Value::Null)
    }

    /// The key made of these columns, asking `missing` for those past the end.
    pub fn key_or(&self, columns: &[usize], missing: impl Fn(usize) -> Value) -> Key {
        let mut key = Key::EMPTY;
        for &column in columns {
            match Self::column_of(self.as_bytes(), column) {
                Some(value) => key.push_packed(value),
                None => key.push(&missing(column)),
            }
        }
        key
    }
}

/// Packed rows, each after its length. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRows {
    /// Its count of references lies beside the first row, so reading that takes one miss of the CPU's cache.
    #[serde(with = "as_bytes")]
    bytes: Option<Arc<[u8]>>,
    count: usize,
}

/// Encodes bytes all at once, rather than as a list of numbers.
mod as_bytes {
    use super::{Arc, Deserialize};

    pub fn serialize<S: serde::Serializer>(
        bytes: &Option<Arc<[u8]>>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytes.as_deref().unwrap_or_default())
    }

    pub fn deserialize<'a, D: serde::Deserializer<'a>>(
        from: D,
    ) -> Result<Option<Arc<[u8]>>, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| (!bytes.is_empty()).then(|| bytes.into()))
    }
}

/// Gathers [`PackedRows`].
#[derive(Default)]
pub struct Packer {
    bytes: Vec<u8>,
    count: usize,
}

impl Packer {
    /// One with room for `bytes`.
    pub fn with_capacity(bytes: usize) -> Packer {
        Packer { bytes: Vec::with_capacity(bytes), count: 0 }
    }

    /// Appends a row that is packed already.
    pub fn push(&mut self, row: &[u8]) {
        put_varint(&mut self.bytes, row.len() as u64);
        self.bytes.extend_from_slice(row);
        self.count += 1;
    }

    /// Packs and appends a row.
    pub fn pack(&mut self, values: &[Value]) {
        self.pack_with(values.len(), |out| {
            values.iter().for_each(|value| put_value(out, value));
        });
    }

    /// Appends a row of `width` columns, which `append` adds to the bytes as [`PackedValue`]s.
    #[inline]
    pub fn pack_with(&mut self, width: usize, append: impl FnOnce(&mut Vec<u8>)) {
        // The length comes first but is known last. Nearly always it takes the one byte left for it.
        let start = self.bytes.len();
        self.bytes.push(0);
        put_varint(&mut self.bytes, width as u64);
        append(&mut self.bytes);
        match self.bytes.len() - start - 1 {
            length @ ..0x80 => self.bytes[start] = length as u8,
            length @ ..0x4000 => {
                self.bytes[start] = length as u8 | 0x80;
                self.bytes.insert(start + 1, (length >> 7) as u8);
            }
            length => {
                let mut varint = Vec::new();
                put_varint(&mut varint, length as u64);
                self.bytes.splice(start..=start, varint);
            }
        }
        self.count += 1;
    }

    /// How many rows it has, and how many bytes.
    #[inline]
    pub fn size(&self) -> (usize, usize) {
        (self.count, self.bytes.len())
    }

    /// Those bytes, as [`PackedRows`] would have them.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Empties it, and keeps its memory.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.count = 0;
    }

    /// The rows, in no more memory than they need.
    pub fn finish(self) -> PackedRows {
        PackedRows { bytes: (self.count > 0).then(|| self.bytes.into()), count: self.count }
    }
}

/// Some [`PackedRows`], or those that a [`Packer`] has so far.
#[derive(Clone, Copy)]
pub struct BorrowedRows<'a> {
    bytes: &'a [u8],
    count: usize,
    owner: Option<&'a PackedRows>,
}

impl<'a> BorrowedRows<'a> {
    /// So many rows, whose `bytes` are laid out as [`PackedRows::as_bytes`] are.
    #[inline]
    pub fn new(bytes: &'a [u8], count: usize) -> Self {
        BorrowedRows { bytes, count, owner: None }
    }

    /// How many rows there are.
    #[inline]
    pub fn len(self) -> usize {
        self.count
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.count == 0
    }

    /// Each row.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.bytes;
        std::iter::from_fn(move || {
            let length = (!rest.is_empty()).then(|| take_varint(&mut rest))?;
            rest.split_off(..length as usize)
        })
    }

    /// The same rows, to keep. They are copied only if they are a packer's.
    #[inline]
    pub fn kept(self) -> PackedRows {
        let BorrowedRows { bytes, count, owner } = self;
        owner.cloned().unwrap_or_else(|| PackedRows::from_bytes(bytes, count))
    }
}

impl<'a> FromIterator<&'a [u8]> for PackedRows {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(rows: I) -> Self {
        let mut packer = Packer::default();
        rows.into_iter().for_each(|row| packer.push(row));
        packer.finish()
    }
}

impl PackedRows {
    /// Takes back what [`as_bytes`](Self::as_bytes) gave of `count` rows.
    pub fn from_bytes(bytes: &[u8], count: usize) -> PackedRows {
        PackedRows { bytes: (count > 0).then(|| bytes.into()), count }
    }

    /// How many rows there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The same rows, with no count of references written.
    #[inline]
    pub fn borrowed(&self) -> BorrowedRows<'_> {
        BorrowedRows { bytes: self.as_bytes(), count: self.count, owner: Some(self) }
    }

    /// The bytes that they take.
    #[inline]
    pub fn heap_size(&self) -> usize {
        self.bytes.as_deref().map_or(0, <[u8]>::len)
    }

    /// All their bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.bytes.as_deref().unwrap_or_default()
    }

    /// The row at `offset`, unless that is the end. Moves `offset`, which starts at zero, to the next.
    #[inline]
    pub fn next_at(&self, offset: &mut usize) -> Option<&[u8]> {
        let bytes = self.bytes.as_deref()?;
        let mut rest = Some(&bytes[*offset..]).filter(|rest| !rest.is_empty())?;
        let length = take_varint(&mut rest) as usize;
        *offset = bytes.len() - rest.len() + length;
        Some(&rest[..length])
    }

    /// The row at `offset`, followed by all later ones. It can be read faster than the row alone.
    #[inline]
    pub fn starting_at(&self, offset: usize) -> &[u8] {
        let mut rest = &self.as_bytes()[offset..];
        take_varint(&mut rest);
        rest
    }

    /// Where each row starts.
    pub fn offsets(&self) -> Vec<usize> {
        let mut next = 0;
        let start = |_| (next, self.next_at(&mut next)).0;
        (0..self.count).map(start).collect()
    }

    /// Each row.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut offset = 0;
        std::iter::from_fn(move || self.next_at(&mut offset))
    }
}

impl std::fmt::Debug for PackedRow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(Self::values_of(&self.0)).finish()
    }
}

#[inline]
fn put_value(out: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => out.push(NULL),
        Value::Bool(bool) => out.push(if *bool { TRUE } else { FALSE }),
        Value::Int(int) => put_signed(out, INT, *int),
        Value::Date(date) => put_signed(out, DATE, i64::from(*date)),
        Value::Timestamp(micros) => put_signed(out, TIMESTAMP, *micros),
        Value::Text(text) => put_bytes(out, TEXT, text.as_bytes()),
        _ => put_bytes(out, OTHER, &postcard::to_stdvec(value).expect("values serialize")),
    }
}

#[inline]
fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
fn put_signed(out: &mut Vec<u8>, tag: u8, number: i64) {
    out.push(tag);
    put_varint(out, (number << 1 ^ number >> 63) as u64);
}

#[inline]
fn put_bytes(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    out.push(tag);
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> u64 {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first().expect("a whole varint");
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    number
}

/// A column that has been found but not decoded.
struct Column<'a> {
    tag: u8,
    number: u64,
    bytes: &'a [u8],
}

impl Column<'_> {
    #[inline]
    fn signed(&self) -> i64 {
        (self.number >> 1) as i64 ^ -((self.number & 1) as i64)
    }

    fn decode(self) -> Value {
        let mut value = Value::Null;
        self.decode_into(&mut value);
        value
    }

    /// Writes in place, because copying a value that has only just been written stalls the processor.
    fn decode_into(self, value: &mut Value) {
        let signed = self.signed();
        match self.tag {
            NULL => *value = Value::Null,
            FALSE | TRUE => *value = Value::Bool(self.tag == TRUE),
            INT => *value = Value::Int(signed),
            DATE => *value = Value::Date(signed as i32),
            TIMESTAMP => *value = Value::Timestamp(signed),
            TEXT => {
                *value =
                    Value::text(std::str::from_utf8(self.bytes).expect("text was packed as UTF-8"))
            }
            _ => *value = postcard::from_bytes(self.bytes).expect("a value was packed"),
        }
    }
}

struct Columns<'a> {
    left: usize,
    rest: &'a [u8],
}

impl<'a> Columns<'a> {
    #[inline]
    fn of(mut rest: &'a [u8]) -> Self {
        Self { left: take_varint(&mut rest) as usize, rest }
    }

    fn len(&self) -> usize {
        self.left
    }
}

impl<'a> Iterator for Columns<'a> {
    type Item = Column<'a>;

    #[inline]
    fn next(&mut self) -> Option<Column<'a>> {
        self.left = self.left.checked_sub(1)?;
        let tag = *self.rest.split_off_first().expect("a tag for each column");
        let number = if tag >= INT { take_varint(&mut self.rest) } else { 0 };
        let length = if tag >= TEXT { number as usize } else { 0 };
        let bytes = self.rest.split_off(..length).expect("a whole column");
        Some(Column { tag, number, bytes })
    }
}
