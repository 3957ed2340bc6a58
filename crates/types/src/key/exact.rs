//! Reads back the columns of a sort key whose values it holds exactly, in either direction.
//!
//! Of a number with a point, an interval, a document or an array, a key holds only a value that is equal in SQL.

use smallvec::SmallVec;

use super::{DATE, END, ESCAPE, FALSE, Key, NULL, Reader, TEXT, TIMESTAMP, TRUE, UUID, ZERO};

/// One column of a sort key.
#[derive(Clone, Copy)]
pub enum Exact<'a> {
    Null,
    Bool(bool),
    Int(i64),
    Date(i32),
    Timestamp(i64),
    Uuid([u8; 16]),
    /// The UTF-8 of a string.
    Text(&'a [u8]),
    /// The whole column, for [`text_of`].
    EncodedText(&'a [u8]),
    /// The key does not have its value exactly.
    Inexact,
}

/// Takes the first column of `key`.
#[inline]
pub fn take<'a>(key: &mut &'a [u8]) -> Exact<'a> {
    let mask = if key[0] > u8::MAX / 2 { u8::MAX } else { 0 };
    let (tag, rest) = (key[0] ^ mask, &key[1..]);
    let number = |fill: i64, length: usize| {
        rest[..length].iter().fold(fill, |bits, &byte| bits << 8 | i64::from(byte ^ mask))
    };
    let (value, length) = match tag {
        _ if tag.abs_diff(ZERO) <= 8 => {
            let (fill, length) = (if tag < ZERO { -1 } else { 0 }, tag.abs_diff(ZERO).into());
            (Exact::Int(number(fill, length).wrapping_sub(fill)), length)
        }
        TIMESTAMP => (Exact::Timestamp(number(0, 8) ^ i64::MIN), 8),
        DATE => (Exact::Date(number(0, 4) as i32 ^ i32::MIN), 4),
        UUID => (Exact::Uuid(std::array::from_fn(|at| rest[at] ^ mask)), 16),
        FALSE | TRUE => (Exact::Bool(tag == TRUE), 0),
        _ if tag == !NULL => (Exact::Null, 0),
        TEXT if mask == 0
            && let Some(end) = rest.iter().position(|&byte| byte <= ESCAPE)
            && rest[end] == END =>
        {
            (Exact::Text(&rest[..end]), end + 1)
        }
        _ => {
            let length = Key::column_length(key).expect("a whole column");
            (
                if tag == TEXT { Exact::EncodedText(&key[..length]) } else { Exact::Inexact },
                length - 1,
            )
        }
    };
    *key = &rest[length..];
    value
}

/// The UTF-8 of a column of text that has escapes or is descending.
pub fn text_of(column: &[u8]) -> Vec<u8> {
    let mask = column[0] ^ TEXT;
    let ascending = SmallVec::<[u8; 64]>::from_iter(column[1..].iter().map(|byte| byte ^ mask));
    Reader(&ascending).string()
}
