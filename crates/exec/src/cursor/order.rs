//! The order of rows that are still packed. A row is given as a function from the number of a column to its value.

use std::cmp::Ordering;

use weir_expr::SortKey;
use weir_types::{Error, Key, Result, SqlState, fuel};

use super::batch::Datum;

/// A number for a row, which never sorts otherwise than the row does. It is in halves, which need no padding.
pub(super) type Abbreviation = [u64; 2];

/// As [`weir_expr::compare_rows`].
pub(super) fn compare<'a, 'b>(
    order: &[SortKey],
    a: impl Fn(usize) -> Datum<'a>,
    b: impl Fn(usize) -> Datum<'b>,
) -> Ordering {
    let mut orders = order.iter().map(|by| a(by.column).compare(b(by.column), by));
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// A key that sorts as `row` does, but stops at the first column that ends at or after `enough` bytes.
#[inline]
pub(super) fn sort_key<'a>(
    order: &[SortKey],
    row: impl Fn(usize) -> Datum<'a>,
    enough: usize,
) -> Key {
    let mut key = Key::EMPTY;
    for by in order {
        let start = key.as_bytes().len();
        if start >= enough {
            break;
        }
        row(by.column).push_to(&mut key);
        key.sort_last(start, by.descending, by.nulls_first);
    }
    fuel::count(key.heap_size() as u64);
    key
}

/// An integer or a timestamp takes a half. Any other value leaves the rest to the start of the [`sort_key`].
#[inline]
pub(super) fn abbreviate<'a>(order: &[SortKey], row: impl Fn(usize) -> Datum<'a>) -> Abbreviation {
    let mut halves = [0; 2];
    for (nth, by) in order.iter().take(2).enumerate() {
        let value = row(by.column);
        if let Some(number) = value.as_number() {
            let bits = (number ^ i64::MIN) as u64;
            halves[nth] = if by.descending { !bits } else { bits };
            continue;
        }
        let rest = match value.is_null() {
            true if by.nulls_first => 0,
            true => u128::MAX,
            false => sort_key(&order[nth..], row, 16 - 8 * nth).abbreviation(),
        };
        return if nth == 0 {
            [(rest >> 64) as u64, rest as u64]
        } else {
            [halves[0], (rest >> 64) as u64]
        };
    }
    halves
}

/// Fails unless a row with the key `next` may follow one with the key `last`. Each cursor that relies on the order of
/// its input checks this, so that a mistake of the planner gives an error and not wrong rows.
#[inline]
pub(super) fn check_order<K: Ord>(last: &K, next: &K) -> Result<()> {
    if next < last { Err(out_of_order()) } else { Ok(()) }
}

#[cold]
pub(super) fn out_of_order() -> Error {
    Error::new(SqlState::INTERNAL_ERROR, "rows are not in the order that their plan relies on")
}

/// Makes a binary heap of `items`, with the first on top.
pub(super) fn heapify<T>(items: &mut [T], is_before: impl Fn(&T, &T) -> bool) {
    (0..items.len() / 2).rev().for_each(|at| sink(items, at, &is_before));
}

/// Moves the item `at` a place of a heap down to where it belongs.
#[inline]
pub(super) fn sink<T>(heap: &mut [T], mut at: usize, is_before: &impl Fn(&T, &T) -> bool) {
    while let Some(left) = heap.get(2 * at + 1) {
        let is_right = heap.get(2 * at + 2).is_some_and(|right| is_before(right, left));
        let child = 2 * at + 1 + usize::from(is_right);
        if !is_before(&heap[child], &heap[at]) {
            return;
        }
        heap.swap(at, child);
        at = child;
    }
}

#[test]
fn abbreviations_and_packed_values_sort_as_rows_do() {
    use itertools::iproduct;
    use weir_types::{PackedRow, Value};

    let ints = [i64::MIN, -1 << 40, -1, 0, 63, 64, 1 << 54, 1 << 55, i64::MAX].map(Value::Int);
    let texts = ["", "a", "a\0", "abcdefghijklmnop", "abcdefghijklmnopq", "é"].map(Value::from);
    let floats = [f64::NAN, -0.0, 0.0, 1.5].map(Value::from);
    let kinds = [&ints[..], &texts, &floats].map(|values| [values, &[Value::Null]].concat());
    let ways = || iproduct!([false, true], [false, true]);
    for (first, second, one, other) in iproduct!(&kinds, &kinds, ways(), ways()) {
        let by = |column, (descending, nulls_first)| SortKey { column, descending, nulls_first };
        let (order, rows) = ([by(0, one), by(1, other)], iproduct!(first, second));
        let rows = Vec::from_iter(
            rows.map(|(a, b)| [a.clone(), b.clone()]).map(|row| (PackedRow::pack(&row), row)),
        );
        for (a, b) in iproduct!(&rows, &rows) {
            let packed =
                |column| Datum::Packed(PackedRow::column_of(a.0.as_bytes(), column).unwrap());
            let unpacked = |column: usize| Datum::Unpacked(&b.1[column]);
            let expected = weir_expr::compare_rows(&order, &a.1, &b.1);
            let both =
                |column| Datum::Packed(PackedRow::column_of(b.0.as_bytes(), column).unwrap());
            assert_eq!(
                [compare(&order, packed, unpacked), compare(&order, packed, both)],
                [expected; 2]
            );
            assert_eq!(
                sort_key(&order, packed, usize::MAX).cmp(&sort_key(&order, unpacked, usize::MAX)),
                expected
            );
            let abbreviated = abbreviate(&order, packed).cmp(&abbreviate(&order, unpacked));
            assert!(
                abbreviated.is_eq() || abbreviated == expected,
                "{:?} {:?} {order:?}",
                a.1,
                b.1
            );
        }
    }
}
