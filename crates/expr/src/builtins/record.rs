//! What the binder makes rows as values from. SQL can call none of these by name.

use weir_types::{Value, check_size};

use super::ok;
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    lenient("row of(T?...) -> T", |a| check_size(a.values.iter().map(Value::heap_size).sum()).map(|()| Value::Record(a.values.into()))),
    strict("field of(T, int4) -> T", |a| ok(usize::try_from(a.int(1)).ok().and_then(|place| a.array(0).get(place)).cloned())),
    strict("null fields(T) -> int4", |a| ok(a.array(0).iter().filter(|field| field.is_null()).count() as i64)),
];
