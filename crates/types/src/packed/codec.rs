//! Rows as an index stores them: without the columns that their keys have, or that it does not hold.
//!
//! A stored value is the row's width and then its other columns, as they are packed. Decoding gives back the very bytes
//! of the [narrowed](RowCodec::narrow) row. A large row, or one with a long key, is a zero and then the whole of that.

use smallvec::SmallVec;

use super::{
    Columns, DATE, FALSE, INT, NULL, OTHER, TEXT, TIMESTAMP, TRUE, put_bytes, put_signed,
    put_varint, take_varint,
};
use crate::key::exact::{self, Exact};

/// A larger row is stored whole, so that a read need not copy it.
const MAX_SPLIT_BYTES: usize = 16 << 10;
/// No row has this width.
const WHOLE: u8 = 0;
/// What a packed UUID has before its bytes: its tag, its length, and its variant of `Value`.
const BEFORE_UUID: [u8; 3] = [OTHER, 17, 7];

/// Where an index has one column of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Place {
    Value,
    /// This column of the sort key, or the value if that is not exact.
    Key(u16),
    Nowhere,
}

/// Turns a packed row into the value that one index stores for it, and back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RowCodec {
    /// Any later column is in the value, unless the index is narrow.
    places: Box<[Place]>,
    key_columns: usize,
    is_narrow: bool,
}

impl RowCodec {
    /// The store may abbreviate a longer key, so nothing is taken from one.
    pub const MAX_KEY_BYTES: usize = 1 << 10;

    /// That of an index whose sort key has the columns `key`, and which holds those `held` too, or else all.
    pub fn new(key: &[usize], held: Option<&[usize]>) -> RowCodec {
        let width = key.iter().chain(held.unwrap_or_default()).max().map_or(0, |last| last + 1);
        let place = |column| match key.iter().position(|&it| it == column) {
            Some(nth) => Place::Key(nth as u16),
            None if held.is_none_or(|held| held.contains(&column)) => Place::Value,
            None => Place::Nowhere,
        };
        let places = (0..width).map(place).collect();
        RowCodec { places, key_columns: key.len(), is_narrow: held.is_some() }
    }

    /// Whether the index leaves out any column.
    pub fn is_narrow(&self) -> bool {
        self.is_narrow
    }

    /// Appends `row` as a read of the index gives it. That ends with the last column that is held, and has NULL for
    /// the others before that.
    pub fn narrow(&self, row: &[u8], out: &mut Vec<u8>) {
        self.rewrite(row, out, |place, column, out| match place {
            Place::Nowhere => out.push(NULL),
            _ => out.extend_from_slice(column),
        });
    }

    /// Appends the value to store for `row`, whose sort key has so many bytes.
    pub fn encode(&self, row: &[u8], key_bytes: usize, out: &mut Vec<u8>) {
        let start = out.len();
        if key_bytes <= Self::MAX_KEY_BYTES && (self.is_narrow || row.len() <= MAX_SPLIT_BYTES) {
            self.rewrite(row, out, |place, column, out| match place {
                Place::Nowhere => {}
                Place::Key(_) if column[0] != OTHER || column.starts_with(&BEFORE_UUID) => {}
                _ => out.extend_from_slice(column),
            });
            if out.len() - start <= MAX_SPLIT_BYTES {
                return;
            }
        }
        out.truncate(start);
        out.push(WHOLE);
        self.narrow(row, out);
    }

    #[inline]
    fn rewrite(&self, row: &[u8], out: &mut Vec<u8>, put: impl Fn(Place, &[u8], &mut Vec<u8>)) {
        let mut columns = Columns::of(row);
        let placed = columns.len().min(self.places.len());
        put_varint(out, if self.is_narrow { placed } else { columns.len() } as u64);
        for &place in &self.places[..placed] {
            put(place, take_packed(&mut columns), out);
        }
        if !self.is_narrow {
            out.extend_from_slice(columns.rest);
        }
    }

    /// The packed row that is stored as `value`, under a sort key that `key` starts with.
    #[inline]
    pub fn decode<'a>(&self, mut key: &[u8], value: &'a [u8], out: &'a mut Vec<u8>) -> &'a [u8] {
        let mut rest = value;
        let width = take_varint(&mut rest) as usize;
        if width == usize::from(WHOLE) {
            return rest;
        }
        let mut in_key = SmallVec::<[Exact; 6]>::new();
        (0..self.key_columns).for_each(|_| in_key.push(exact::take(&mut key)));
        let mut columns = Columns { left: width, rest };
        out.clear();
        put_varint(out, width as u64);
        for &place in &self.places[..width.min(self.places.len())] {
            let exact = match place {
                Place::Key(nth) => in_key[usize::from(nth)],
                Place::Value => Exact::Inexact,
                Place::Nowhere => Exact::Null,
            };
            match exact {
                Exact::Inexact => out.extend_from_slice(take_packed(&mut columns)),
                Exact::Int(int) => put_signed(out, INT, int),
                Exact::Null => out.push(NULL),
                Exact::Bool(bool) => out.push(if bool { TRUE } else { FALSE }),
                Exact::Date(date) => put_signed(out, DATE, date.into()),
                Exact::Timestamp(micros) => put_signed(out, TIMESTAMP, micros),
                Exact::Uuid(uuid) => out.extend(BEFORE_UUID.iter().chain(&uuid)),
                Exact::Text(text) => put_bytes(out, TEXT, text),
                Exact::EncodedText(column) => put_bytes(out, TEXT, &exact::text_of(column)),
            }
        }
        out.extend_from_slice(columns.rest);
        out
    }
}

/// The bytes of the next column.
#[inline]
fn take_packed<'a>(columns: &mut Columns<'a>) -> &'a [u8] {
    let from = columns.rest;
    columns.next();
    &from[..from.len() - columns.rest.len()]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, PackedRow, Type, Value};

    fn values() -> Vec<Value> {
        let parsed = [
            (Type::Numeric(None), "1.50"),
            (Type::Float8, "-0"),
            (Type::Interval, "1 mon"),
            (Type::Jsonb, "[1.0]"),
            (Type::Bytea, "\\x0001"),
            (Type::Uuid, "ff00ff01-0000-0000-0000-0000000000fe"),
            (Type::Date, "1900-01-01"),
            (Type::Timestamp, "2030-01-01 00:00:01"),
        ];
        let texts = ["", "a", "\u{1}b", "é", &"k".repeat(2000), &"v".repeat(MAX_SPLIT_BYTES)];
        let ints = [i64::MIN, -256, -255, -1, 0, 1, 256, i64::MAX];
        let parsed = parsed.iter().map(|(ty, text)| Value::parse_text(ty, text).unwrap());
        let plain = [Value::Null, Value::Bool(false), Value::Bool(true)];
        parsed.chain(texts.map(Value::text)).chain(ints.map(Value::Int)).chain(plain).collect()
    }

    #[test]
    fn every_row_comes_back_as_the_index_holds_it() {
        let values = values();
        for (a, b) in values.iter().flat_map(|a| values.iter().map(move |b| (a, b))) {
            let row = [a.clone(), Value::Int(7), b.clone(), a.clone(), b.clone()];
            // Column 6 is newer than the row.
            let mut key = Key::of([b]);
            for (value, descending) in [(a, true), (&Value::Int(9), false)] {
                key.push_sorted(value, descending, descending);
            }
            let narrow = [a.clone(), Value::Null, b.clone(), a.clone(), Value::Null];
            for (held, expected) in [(None, &row), (Some(&[3][..]), &narrow)] {
                let (codec, row) = (RowCodec::new(&[2, 0, 6], held), PackedRow::pack(&row));
                let [mut value, mut buffer, mut narrowed] = Default::default();
                codec.encode(row.as_bytes(), key.as_bytes().len(), &mut value);
                codec.narrow(row.as_bytes(), &mut narrowed);
                assert_eq!(narrowed, PackedRow::pack(expected).as_bytes());
                assert_eq!(codec.decode(key.as_bytes(), &value, &mut buffer), narrowed);
            }
        }
    }

    #[test]
    fn nothing_is_stored_twice() {
        let row = [Value::Int(1 << 40), Value::text("name"), Value::Uuid([3; 16]), Value::Int(5)];
        let (row, mut value) = (PackedRow::pack(&row), Vec::new());
        RowCodec::new(&[1, 2, 0], Some(&[])).encode(row.as_bytes(), 30, &mut value);
        assert_eq!(value, [3]);
    }
}
