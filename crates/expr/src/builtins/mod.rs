//! The built-in functions and operators, in one table for each family.
//!
//! A body is called only with arguments of its declared types. It must not panic on any of them,
//! and must check the size of a result that can be much larger than its arguments before building it.
//! Its call pays [fuel](weir_types::fuel) for one pass over the arguments and the result. A body that
//! can do more than that must spend the rest as it goes.

mod array;
mod assign;
pub use ctype::small_letters;
pub(crate) mod bits;
mod calendar;
mod catalog;
mod citext;
mod crypto;
mod ctype;
mod datetime;
mod dimensions;
mod dissection;
mod encoding;
mod hash;
mod hstore;
mod inet;
mod json;
mod json_layout;
mod json_rows;
mod json_text;
mod lacking;
mod locks;
mod matcher;
mod math;
mod pattern;
mod percentile;
mod picture;
mod range;
mod record;
mod regexp;
mod string;
mod template;
mod transcendental;
mod trigram;
mod uuid;
mod whole;
mod word_edges;
mod zoned;

pub(crate) use self::pattern::{goes_by_cases, guard_pattern};
use weir_types::{Error, Inet, Interval, Json, Numeric, Result, SequenceId, SqlState, Value};

use crate::Context;
use crate::function::{Builtin, lenient, volatile};
pub(crate) use ctype::Ctype;
pub(crate) use datetime::wraps_around;
pub(crate) use dimensions::{accumulate_arrays, as_lists};
pub use encoding::TextUse;
pub(crate) use encoding::text_use;
pub(crate) use hstore::pairs_in;
pub use locks::LockFunction;
pub(crate) use math::checked_float;
pub use string::quote_ident;

#[rustfmt::skip]
static GENERAL: &[Builtin] = &[
    lenient("nullif(T, T) -> T", |a| Ok(if a.values[0].sql_cmp(&a.values[1]).is_eq() { Value::Null } else { a.first() })),
    // Of equal values that print differently, both give the first.
    lenient("greatest(T...) -> T", |a| ok(a.present().min_by(|a, b| b.sql_cmp(a)).cloned())),
    lenient("least(T...) -> T", |a| ok(a.present().min_by(|a, b| a.sql_cmp(b)).cloned())),
    lenient("num_nonnulls(printed...) -> int4", |a| count(a.present().count())),
    lenient("num_nulls(printed...) -> int4", |a| count(a.values.len() - a.present().count())),
    lenient("overlaps(timestamptz, timestamptz, timestamptz, timestamptz) -> bool", overlaps),
    lenient("overlaps(timestamp, timestamp, timestamp, timestamp) -> bool", overlaps),
    lenient("overlaps(time, time, time, time) -> bool", overlaps),
    volatile("random() -> float8", |a| ok((a.context.effects()?.random() >> 11) as f64 / (1_u64 << 53) as f64)),
    volatile("current value(regclass) -> int8", |a| a.maybe_int(0).map_or(Ok(Value::Null), |oid| ok(a.context.effects()?.last_value(Some(SequenceId(oid as u32)))?))),
    volatile("run subplan(int4, T?...) -> T", |a| a.context.effects()?.subplan(a.int(0) as usize, &a.values[1..])),
    volatile("lastval() -> int8", |a| ok(a.context.effects()?.last_value(None)?)),
    volatile("clock_timestamp() -> timestamptz", |a| Ok(Value::Timestamp(a.context.effects()?.clock()))),
];

pub(crate) fn all() -> impl Iterator<Item = &'static Builtin> {
    let tables = [
        GENERAL,
        array::TABLE,
        assign::TABLE,
        bits::TABLE,
        catalog::TABLE,
        citext::TABLE,
        crypto::TABLE,
        datetime::TABLE,
        dimensions::TABLE,
        hash::TABLE,
        hstore::TABLE,
        inet::TABLE,
        json::TABLE,
        json_layout::TABLE,
        json_rows::TABLE,
        json_text::TABLE,
        lacking::TABLE,
        locks::TABLE,
        math::TABLE,
        transcendental::TABLE,
        pattern::TABLE,
        percentile::TABLE,
        record::TABLE,
        string::TABLE,
        trigram::TABLE,
        uuid::TABLE,
        whole::TABLE,
        zoned::TABLE,
    ];
    tables.into_iter().chain(range::TABLES).flatten()
}

/// The arguments of a call.
#[derive(Clone, Copy)]
pub(crate) struct Args<'a> {
    pub values: &'a [Value],
    pub context: &'a Context<'a>,
    pub ctype: Ctype,
}

macro_rules! accessors {
    ($($name:ident -> $ty:ty: $pattern:pat => $result:expr;)*) => {$(
        fn $name(self, index: usize) -> $ty {
            match &self.values[index] {
                $pattern => $result,
                other => unreachable!("{other:?} was passed as {}", stringify!($name)),
            }
        }
    )*};
}

impl<'a> Args<'a> {
    accessors! {
        int -> i64: Value::Int(int) => *int;
        float -> f64: Value::Float(float) => *float;
        numeric -> &'a Numeric: Value::Numeric(number) => number;
        text -> &'a str: Value::Text(text) => text;
        bytes -> &'a [u8]: Value::Bytes(bytes) => bytes;
        inet -> Inet: Value::Bytes(bytes) => Inet::of(bytes);
        uuid -> [u8; 16]: Value::Uuid(uuid) => *uuid;
        date -> i32: Value::Date(date) => *date;
        timestamp -> i64: Value::Timestamp(micros) => *micros;
        interval -> Interval: Value::Interval(interval) => *interval;
        json -> &'a Json: Value::Json(json) => json;
        array -> &'a [Value]: Value::Array(elements) | Value::Record(elements) => elements;
    }

    /// Calls the function with this `signature`, under the same collation.
    fn call(self, signature: &str, values: &[Value]) -> Result<Value> {
        let function = crate::Function::known(signature);
        let twin = (self.ctype == Ctype::Ascii).then(|| function.ascii()).flatten();
        twin.unwrap_or(function).call(values, self.context)
    }

    fn first(self) -> Value {
        self.values[0].clone()
    }

    /// An optional integer, unless it was left out or is NULL.
    fn maybe_int(self, index: usize) -> Option<i64> {
        self.values.get(index)?.as_int()
    }

    /// An optional string, unless it was left out or is NULL.
    fn maybe_text(self, index: usize) -> Option<&'a str> {
        self.values.get(index)?.as_str()
    }

    /// Those that are not NULL.
    fn present(self) -> impl Iterator<Item = &'a Value> {
        self.values.iter().filter(|value| !value.is_null())
    }
}

fn ok(value: impl Into<Value>) -> Result<Value> {
    Ok(value.into())
}

fn count(count: usize) -> Result<Value> {
    ok(count as i64)
}

/// `(a, b) OVERLAPS (c, d)`. A period's ends may come in either order, and one that is NULL is taken for the later.
fn overlaps(a: Args) -> Result<Value> {
    let [first, second] = [0, 2].map(|at| match (&a.values[at], &a.values[at + 1]) {
        (start, end) if start.is_null() || !end.is_null() && start.sql_cmp(end).is_gt() => {
            (end, start)
        }
        period => period,
    });
    if first.0.is_null() || second.0.is_null() {
        return Ok(Value::Null);
    }
    let order = first.0.sql_cmp(second.0);
    let ((_, end), (start, later_end)) =
        if order.is_le() { (first, second) } else { (second, first) };
    let is_within = order.is_ne() && !end.is_null() && start.sql_cmp(end).is_lt();
    ok((is_within || !end.is_null() && !later_end.is_null()).then_some(is_within || order.is_eq()))
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
