//! Rows on their way from one cursor to another.
//!
//! A row is a run of [`Field`]s, each of which only says where its value is. Most values are still packed, as they
//! were in the cache or the store. So a join or a projection moves eight bytes for each column, an expression unpacks
//! only what it reads, and an answer is made by copying bytes.

use std::cmp::Ordering;

use weir_expr::SortKey;
use weir_types::{Key, PackedRow, PackedValue, Packer, Row, Value};

use super::order::compare;
use crate::limits::MAX_COPIED_BYTES;

/// Where one value of a row is, within its batch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Field {
    /// A place among the packed bytes, or among the unpacked values.
    start: u32,
    /// The bytes of a packed value. For any other it is `UNPACKED`, plus the bytes that the value points to.
    size: u32,
}

const UNPACKED: u32 = 1 << 31;

impl Field {
    pub const NULL: Field = Field { start: u32::MAX, size: UNPACKED };

    #[inline]
    fn is_packed(self) -> bool {
        self.size < UNPACKED
    }

    /// About the bytes of its value.
    #[inline]
    pub fn weight(self) -> usize {
        (self.size & !UNPACKED) as usize
    }
}

/// The value of a field.
#[derive(Clone, Copy)]
pub(crate) enum Datum<'b> {
    Packed(PackedValue<'b>),
    Unpacked(&'b Value),
}

impl Datum<'_> {
    #[inline]
    pub fn is_null(self) -> bool {
        match self {
            Datum::Packed(value) => value.is_null(),
            Datum::Unpacked(value) => value.is_null(),
        }
    }

    /// See [`PackedValue::as_number`].
    #[inline]
    pub fn as_number(self) -> Option<i64> {
        match self {
            Datum::Packed(value) => value.as_number(),
            Datum::Unpacked(Value::Int(number) | Value::Timestamp(number)) => Some(*number),
            Datum::Unpacked(_) => None,
        }
    }

    #[inline]
    pub fn to_value(self) -> Value {
        match self {
            Datum::Packed(value) => value.unpack(),
            Datum::Unpacked(value) => value.clone(),
        }
    }

    #[inline]
    pub fn push_to(self, key: &mut Key) {
        match self {
            Datum::Packed(value) => key.push_packed(value),
            Datum::Unpacked(value) => key.push(value),
        }
    }

    /// As [`SortKey::compare`].
    pub fn compare(self, other: Datum, by: &SortKey) -> Ordering {
        let (a, b) = match (self, other) {
            (Datum::Packed(a), Datum::Packed(b)) => (a, b),
            (Datum::Unpacked(a), Datum::Unpacked(b)) => return by.compare(a, b),
            _ => return by.compare(&self.to_value(), &other.to_value()),
        };
        let reverse = if a.is_null() || b.is_null() { by.nulls_first } else { by.descending };
        if reverse { b.sql_cmp(a) } else { a.sql_cmp(b) }
    }

    fn identity_cmp(self, other: Datum) -> Ordering {
        match (self, other) {
            (Datum::Packed(a), Datum::Packed(b)) => a.identity_cmp(b),
            (Datum::Unpacked(a), Datum::Unpacked(b)) => a.cmp(b),
            _ => self.to_value().cmp(&other.to_value()),
        }
    }
}

/// Some rows that lie one after another among the fields of a batch.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rows {
    pub start: usize,
    pub width: usize,
    pub count: usize,
}

impl Rows {
    /// Where a row starts.
    #[inline]
    pub fn at(self, nth: usize) -> usize {
        self.start + nth * self.width
    }

    #[inline]
    pub fn end(self) -> usize {
        self.at(self.count)
    }

    /// All but the first `count`.
    #[inline]
    pub fn after(self, count: usize) -> Rows {
        Rows { start: self.at(count), count: self.count - count, ..self }
    }
}

/// A stack of fields, and the values that they refer to.
#[derive(Default)]
pub(crate) struct Batch {
    pub fields: Vec<Field>,
    pub values: Values,
}

/// The values of a batch. Nothing is taken out of them but from the end, so a field that is dropped leaves its
/// value behind until the batch is cleared.
#[derive(Default)]
pub(crate) struct Values {
    packed: Vec<u8>,
    unpacked: Vec<Value>,
    /// The bytes that those point to.
    weight: usize,
}

/// A state of a batch, which it can go back to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    pub fields: usize,
    packed: usize,
    unpacked: usize,
    weight: usize,
}

impl Values {
    #[inline(always)]
    pub fn get(&self, field: Field) -> Datum<'_> {
        static NULL: Value = Value::Null;
        match field.is_packed() {
            true => Datum::Packed(PackedValue::at(&self.packed[field.start as usize..])),
            false => Datum::Unpacked(self.unpacked.get(field.start as usize).unwrap_or(&NULL)),
        }
    }

    #[inline]
    pub fn add(&mut self, value: Value) -> Field {
        let start = self.packed.len();
        match &value {
            Value::Null => Field::NULL,
            Value::Int(_) | Value::Bool(_) | Value::Timestamp(_) if start < UNPACKED as usize => {
                PackedValue::append(&value, &mut self.packed);
                Field { start: start as u32, size: (self.packed.len() - start) as u32 }
            }
            _ => self.add_unpacked(value.heap_size(), value),
        }
    }

    fn add_unpacked(&mut self, weight: usize, value: Value) -> Field {
        let start = u32::try_from(self.unpacked.len()).expect("memory bounds a batch");
        self.unpacked.push(value);
        self.weight += weight;
        Field { start, size: UNPACKED | weight.min(!UNPACKED as usize) as u32 }
    }

    #[inline(always)]
    fn add_packed(&mut self, value: PackedValue, size: usize) -> Field {
        let start = self.packed.len();
        if size > MAX_COPIED_BYTES || start >= UNPACKED as usize {
            return self.add(value.unpack());
        }
        value.copy_to(size, &mut self.packed);
        Field { start: start as u32, size: size as u32 }
    }

    /// Adds the `wanted` columns of a packed row, and hands `take` their fields. It has `missing` values if it is
    /// older than they are.
    #[inline]
    pub fn pick(
        &mut self,
        row: &[u8],
        (wanted, missing): (&[usize], &[Value]),
        mut take: impl FnMut(Field),
    ) {
        PackedRow::locate(row, wanted, |column, value| {
            take(match value {
                Some((value, size)) => self.add_packed(value, size),
                None => self.add(missing[column].clone()),
            });
        });
    }
}

impl Batch {
    #[inline]
    pub fn with_capacity(fields: usize, bytes: usize) -> Batch {
        let values = Values {
            packed: Vec::with_capacity(bytes + PackedValue::COPY_SLACK),
            ..Values::default()
        };
        Batch { fields: Vec::with_capacity(fields), values }
    }

    /// One that can grow to `mark` with no allocation.
    pub fn with_room_for(mark: Mark) -> Batch {
        let mut batch = Batch::with_capacity(mark.fields, mark.packed);
        batch.values.unpacked.reserve_exact(mark.unpacked);
        batch
    }

    /// The `width` fields from `at` on.
    #[inline]
    pub fn tuple(&self, at: usize, width: usize) -> Tuple<'_> {
        Tuple { fields: &self.fields[at..at + width], values: &self.values }
    }

    #[inline]
    pub fn row(&self, rows: Rows, nth: usize) -> Tuple<'_> {
        self.tuple(rows.at(nth), rows.width)
    }

    #[inline]
    pub fn push(&mut self, value: Value) {
        self.fields.push(self.values.add(value));
    }

    #[inline]
    pub fn push_nulls(&mut self, count: usize) {
        self.fields.resize(self.fields.len() + count, Field::NULL);
    }

    /// Pushes fields of another batch.
    #[inline]
    pub fn push_tuple(&mut self, tuple: Tuple) {
        self.fields.reserve(tuple.width());
        for &field in tuple.fields {
            self.fields.push(match tuple.values.get(field) {
                Datum::Packed(value) => self.values.add_packed(value, field.weight()),
                _ if field == Field::NULL => field,
                Datum::Unpacked(value) => self.values.add_unpacked(field.weight(), value.clone()),
            });
        }
    }

    /// Pushes `width` of its own fields again. Rows are short, so a loop beats a call.
    #[inline]
    pub fn repeat(&mut self, at: usize, width: usize) {
        self.fields.reserve(width);
        for at in at..at + width {
            self.fields.push(self.fields[at]);
        }
    }

    /// Moves row `from` of `rows` to the place of row `to`, which is no later.
    #[inline]
    pub fn move_row(&mut self, rows: Rows, from: usize, to: usize) {
        if from != to {
            self.fields.copy_within(rows.at(from)..rows.at(from + 1), rows.at(to));
        }
    }

    /// Drops the fields in `range`, so that the later ones take their place.
    #[inline]
    pub fn remove(&mut self, range: std::ops::Range<usize>) {
        if !range.is_empty() {
            self.fields.copy_within(range.end.., range.start);
            self.fields.truncate(self.fields.len() - range.len());
        }
    }

    #[inline]
    pub fn mark(&self) -> Mark {
        let Values { packed, unpacked, weight } = &self.values;
        let fields = self.fields.len();
        Mark { fields, packed: packed.len(), unpacked: unpacked.len(), weight: *weight }
    }

    #[inline]
    pub fn truncate(&mut self, mark: Mark) {
        self.fields.truncate(mark.fields);
        self.values.packed.truncate(mark.packed);
        self.values.unpacked.truncate(mark.unpacked);
        self.values.weight = mark.weight;
    }

    /// The bytes that it has in use.
    #[inline]
    pub fn size(&self) -> usize {
        let Values { packed, unpacked, weight } = &self.values;
        size_of_val(&self.fields[..]) + packed.len() + size_of_val(&unpacked[..]) + weight
    }

    /// Whether any of its values may be large.
    #[inline]
    pub fn is_heavy(&self) -> bool {
        self.values.weight > MAX_COPIED_BYTES
    }

    pub fn heap_size(&self) -> usize {
        let Values { packed, unpacked, weight } = &self.values;
        self.fields.capacity() * size_of::<Field>()
            + packed.capacity()
            + unpacked.capacity() * size_of::<Value>()
            + weight
    }

    pub fn shrink_to_fit(&mut self) {
        self.fields.shrink_to_fit();
        self.values.packed.shrink_to_fit();
        self.values.unpacked.shrink_to_fit();
    }
}

/// A row of a batch, or a part of one.
#[derive(Clone, Copy)]
pub(crate) struct Tuple<'b> {
    fields: &'b [Field],
    values: &'b Values,
}

impl<'b> Tuple<'b> {
    #[inline]
    pub fn width(self) -> usize {
        self.fields.len()
    }

    #[inline]
    pub fn get(self, column: usize) -> Datum<'b> {
        self.values.get(self.fields[column])
    }

    /// It, as the functions of [`order`](super::order) take a row.
    #[inline]
    pub fn columns(self) -> impl Fn(usize) -> Datum<'b> + Copy {
        move |column| self.get(column)
    }

    /// One of its columns, as a row.
    #[inline]
    pub fn only(self, column: usize) -> Tuple<'b> {
        Tuple { fields: &self.fields[column..=column], ..self }
    }

    /// Starts to load its values.
    #[inline]
    pub fn prefetch(self) {
        let first = self.fields.iter().find(|field| field.is_packed());
        first.inspect(|it| {
            weir_types::prefetch(self.values.packed.as_ptr().addr() + it.start as usize)
        });
    }

    pub fn unpack(self) -> Row {
        self.fields.iter().map(|&field| self.values.get(field).to_value()).collect()
    }

    /// Appends its first `width` columns as a row.
    #[inline]
    pub fn pack(self, width: usize, packer: &mut Packer) {
        packer.pack_with(width, |out| {
            for &field in &self.fields[..width] {
                match self.values.get(field) {
                    Datum::Packed(value) => value.copy_to(field.weight(), out),
                    Datum::Unpacked(value) => PackedValue::append(value, out),
                }
            }
        });
    }

    /// The key made of these columns.
    #[inline]
    pub fn key(self, columns: impl IntoIterator<Item = usize>) -> Key {
        let mut key = Key::EMPTY;
        columns.into_iter().for_each(|column| self.get(column).push_to(&mut key));
        key
    }

    /// As [`weir_plan::total_order`].
    pub fn total_order(self, other: Tuple, order: &[SortKey]) -> Ordering {
        compare(order, self.columns(), other.columns()).then_with(|| {
            let mut orders = (0..self.width()).map(|c| self.get(c).identity_cmp(other.get(c)));
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        })
    }
}

/// Rows that wait their turn.
#[derive(Default)]
pub(crate) struct Queue {
    pub batch: Batch,
    pub rows: Rows,
}

impl Queue {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.count
    }

    #[inline]
    pub fn get(&self, nth: usize) -> Tuple<'_> {
        self.batch.row(self.rows, nth)
    }

    /// Adds copies of some rows at the back.
    pub fn extend(&mut self, from: &Batch, rows: Rows) {
        self.batch.push_tuple(from.tuple(rows.start, rows.width * rows.count));
        self.grow(rows);
    }

    /// Takes in the rows that have been pushed on its batch.
    #[inline]
    pub fn grow(&mut self, rows: Rows) {
        self.rows = Rows { width: rows.width, count: self.rows.count + rows.count, ..self.rows };
    }

    /// Drops the first `count` rows.
    #[inline]
    pub fn pop(&mut self, count: usize) {
        self.rows = self.rows.after(count);
        if self.rows.count == 0 {
            self.batch.truncate(Mark::default());
            self.rows.start = 0;
        }
    }

    /// Frees the values of the rows that have been popped, once those are the most.
    pub fn compact(&mut self) {
        if self.rows.start > self.rows.width * self.rows.count {
            let old = std::mem::take(self);
            self.extend(&old.batch, old.rows);
        }
    }
}
