//! One column of a packed row, which can be copied, compared and made a key without being unpacked.

use std::cmp::Ordering;

use super::{Columns, INT, NULL, PackedRow, TEXT, TIMESTAMP, put_value, take_varint};
use crate::{Value, fuel};

/// The top bit of each byte. In a varint it says that another byte follows.
const MORE: u64 = 0x8080_8080_8080_8080;

/// The encoding of one value. It may be followed by other bytes, which let it be read a word at a time.
#[derive(Clone, Copy)]
pub struct PackedValue<'a>(&'a [u8]);

/// The commonest kinds of value.
pub(crate) enum Scalar<'a> {
    Int(i64),
    Timestamp(i64),
    Text(&'a [u8]),
}

impl<'a> PackedValue<'a> {
    /// The room that [`copy_to`](Self::copy_to) uses for a short value.
    pub const COPY_SLACK: usize = 32;

    /// The value that `bytes` start with.
    #[inline]
    pub fn at(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Adds the encoding of `value` to `out`.
    #[inline]
    pub fn append(value: &Value, out: &mut Vec<u8>) {
        put_value(out, value);
    }

    /// Adds its own encoding to `out`. That has `size` bytes.
    #[inline(always)]
    pub fn copy_to(self, size: usize, out: &mut Vec<u8>) {
        debug_assert_eq!(size, self.size());
        // A copy of a fixed size needs no call, and no branch on the length.
        match self.0.first_chunk::<{ PackedValue::COPY_SLACK }>() {
            Some(chunk) if size <= chunk.len() => {
                out.extend_from_slice(chunk);
                out.truncate(out.len() - (chunk.len() - size));
            }
            _ => out.extend_from_slice(&self.0[..size]),
        }
    }

    /// How many bytes its encoding has.
    #[inline(always)]
    pub fn size(self) -> usize {
        match self.0[0] {
            ..INT => 1,
            INT..TEXT => match self.word() {
                Some((_, bytes)) => 1 + bytes,
                None => self.0.len() - self.number().1.len(),
            },
            _ => {
                let (length, rest) = self.length();
                self.0.len() - rest.len() + length
            }
        }
    }

    /// Whether it is NULL.
    #[inline]
    pub fn is_null(self) -> bool {
        self.0[0] == NULL
    }

    /// The number of an integer or a timestamp. Two of one kind sort as their numbers do.
    #[inline]
    pub fn as_number(self) -> Option<i64> {
        matches!(self.0[0], INT | TIMESTAMP).then(|| self.signed())
    }

    /// The number of a [`Value::Int`].
    #[inline(always)]
    pub fn as_int(self) -> Option<i64> {
        (self.0[0] == INT).then(|| self.signed())
    }

    /// The length of a [`Value::Text`], and bytes that start with its UTF-8.
    #[inline(always)]
    pub fn as_text(self) -> Option<(usize, &'a [u8])> {
        (self.0[0] == TEXT).then(|| self.length())
    }

    /// The value.
    #[inline]
    pub fn unpack(self) -> Value {
        let mut value = Value::Null;
        self.unpack_into(&mut value);
        value
    }

    /// Replaces `value` with this one.
    #[inline]
    pub fn unpack_into(self, value: &mut Value) {
        match self.0[0] {
            INT => *value = Value::Int(self.signed()),
            _ => Columns { left: 1, rest: self.0 }.next().expect("one is left").decode_into(value),
        }
    }

    /// As [`Value::sql_cmp`].
    #[inline]
    pub fn sql_cmp(self, other: PackedValue) -> Ordering {
        self.compare(other, Value::sql_cmp)
    }

    /// As the `Ord` of [`Value`].
    #[inline]
    pub fn identity_cmp(self, other: PackedValue) -> Ordering {
        self.compare(other, Value::cmp)
    }

    #[inline]
    fn compare(self, other: PackedValue, unpacked: fn(&Value, &Value) -> Ordering) -> Ordering {
        match (self.scalar(), other.scalar()) {
            (Some(Scalar::Int(a)), Some(Scalar::Int(b)))
            | (Some(Scalar::Timestamp(a)), Some(Scalar::Timestamp(b))) => a.cmp(&b),
            (Some(Scalar::Text(a)), Some(Scalar::Text(b))) => fuel::compare_bytes(a, b),
            _ if self.0[..self.size()] == other.0[..other.size()] => Ordering::Equal,
            _ => {
                fuel::count((self.size() + other.size()) as u64);
                unpacked(&self.unpack(), &other.unpack())
            }
        }
    }

    #[inline]
    pub(crate) fn scalar(self) -> Option<Scalar<'a>> {
        match self.0[0] {
            INT => Some(Scalar::Int(self.signed())),
            TIMESTAMP => Some(Scalar::Timestamp(self.signed())),
            TEXT => {
                let (length, rest) = self.length();
                Some(Scalar::Text(&rest[..length]))
            }
            _ => None,
        }
    }

    /// The eight bytes after the tag and how many of them are its varint, if that is all there.
    #[inline(always)]
    fn word(self) -> Option<(u64, usize)> {
        let word = u64::from_le_bytes(*self.0[1..].first_chunk()?);
        let bytes = (!word & MORE).trailing_zeros() as usize / 8 + 1;
        (bytes <= 8).then_some((word, bytes))
    }

    #[inline]
    fn signed(self) -> i64 {
        // A loop over the bytes would mispredict its end whenever two numbers differ in length.
        let number = match self.word() {
            Some((word, bytes)) => {
                let bits = word & !MORE & u64::MAX >> (64 - 8 * bytes);
                let bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
                let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
                bits & 0x0fff_ffff | bits >> 32 << 28
            }
            None => self.number().0,
        };
        (number >> 1) as i64 ^ -((number & 1) as i64)
    }

    /// The varint after the tag, and what follows that.
    #[inline]
    fn number(self) -> (u64, &'a [u8]) {
        let mut rest = &self.0[1..];
        (take_varint(&mut rest), rest)
    }

    #[inline]
    fn length(self) -> (usize, &'a [u8]) {
        let (length, rest) = self.number();
        (length as usize, rest)
    }
}

impl PackedRow {
    /// The columns of an encoding that is borrowed. Other bytes may follow the row's.
    #[inline(always)]
    pub fn columns_of(bytes: &[u8]) -> impl Iterator<Item = PackedValue<'_>> {
        let Columns { left: width, mut rest } = Columns::of(bytes);
        (0..width).map(move |_| {
            let value = PackedValue(rest);
            rest = &rest[value.size()..];
            value
        })
    }

    /// One column of an encoding that is borrowed, or `None` if the row is older than it.
    #[inline]
    pub fn column_of(bytes: &[u8], column: usize) -> Option<PackedValue<'_>> {
        let Columns { left: width, mut rest } = Columns::of(bytes);
        (column < width).then(|| {
            (0..column).for_each(|_| rest = &rest[PackedValue(rest).size()..]);
            PackedValue(rest)
        })
    }

    /// Calls `take` for each of the columns that are `wanted`, in ascending order, with its number. It is given the
    /// value and its size too, unless the row is older than the column. Other bytes may follow the row's.
    #[inline(always)]
    pub fn locate(
        bytes: &[u8],
        wanted: &[usize],
        mut take: impl FnMut(usize, Option<(PackedValue, usize)>),
    ) {
        let (Columns { left: width, mut rest }, mut passed) = (Columns::of(bytes), 0);
        for &column in wanted {
            let value = (column < width).then(|| {
                (passed..column).for_each(|_| rest = &rest[PackedValue(rest).size()..]);
                let (value, size) = (PackedValue(rest), PackedValue(rest).size());
                (rest, passed) = (&rest[size..], column + 1);
                (value, size)
            });
            take(column, value);
        }
    }
}
