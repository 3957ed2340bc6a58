//! Functions of one-dimensional arrays.

use weir_types::{Error, HashSet, Key, Result, SqlState, Value, check_size};

use super::string::join;
use super::{Args, count, ok};
use crate::eval::order;
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("array element(T[], int4) -> T", |a| ok(usize::try_from(a.int(1) - 1).ok().and_then(|index| a.array(0).get(index)).cloned())),
    strict("array slice(T[], int4, int4) -> T[]", |a| collect(a.array(0).iter().take(a.int(2).max(0) as usize).skip(a.int(1).max(1) as usize - 1).cloned())),
    strict("cardinality(T[]) -> int4", |a| count(a.array(0).len())),
    strict("array_length(T[], int4) -> int4", |a| ok(length(a))),
    strict("array_upper(T[], int4) -> int4", |a| ok(length(a))),
    strict("array_lower(T[], int4) -> int4", |a| ok(length(a).map(|_| 1))),
    strict("array_ndims(T[]) -> int4", |a| ok(length(a).map(|_| 1))),
    lenient("||(T[], T[]) -> T[]", concatenate),
    lenient("||(T[], T) -> T[]", append),
    lenient("||(T, T[]) -> T[]", prepend),
    lenient("array_cat(T[], T[]) -> T[]", concatenate),
    lenient("array_append(T[], T) -> T[]", append),
    lenient("array_prepend(T, T[]) -> T[]", prepend),
    lenient("array_remove(T[], T) -> T[]", |a| rewrite(a, |_| None)),
    lenient("array_replace(T[], T, T) -> T[]", |a| rewrite(a, |a| Some(a.values[2].clone()))),
    lenient("array_position(T[], T, int4?) -> int4", position),
    lenient("array_positions(T[], T) -> int4[]", |a| unless_null(a, || collect(positions(a)?.into_iter().map(Value::Int)))),
    strict("@>(T[], T[]) -> bool", |a| ok(a.array(1).iter().all(member_of(a.array(0))))),
    strict("<@(T[], T[]) -> bool", |a| ok(a.array(0).iter().all(member_of(a.array(1))))),
    strict("&&(T[], T[]) -> bool", |a| ok(a.array(0).iter().any(member_of(a.array(1))))),
    strict("trim_array(T[], int4) -> T[]", trim),
    lenient("array_to_string(printed[], text, text?) -> text", to_string),
    lenient("string_to_array(text, text, text?) -> text[]", from_string),
    lenient("rows of string_to_table(text, text, text?) -> text[]", from_string),
    strict("rows of generate_subscripts(T[], int4) -> int4[]", |a| collect((1..=length(a).unwrap_or(0)).map(Value::Int))),
];

/// An array of these elements, unless it grows too large.
pub(super) fn collect(elements: impl IntoIterator<Item = Value>) -> Result<Value> {
    let mut size = 0;
    let checked = elements.into_iter().map(|element| {
        size += size_of::<Value>() + element.heap_size();
        check_size(size).map(|()| element)
    });
    checked.collect::<Result<_>>().map(Value::Array)
}

/// The elements of an argument; none if it is NULL.
fn elements(a: Args, index: usize) -> impl Iterator<Item = Value> {
    a.values[index].as_array().unwrap_or_default().iter().cloned()
}

fn unless_null(a: Args, body: impl FnOnce() -> Result<Value>) -> Result<Value> {
    if a.values[0].is_null() { Ok(Value::Null) } else { body() }
}

/// The length in the dimension asked for. An empty array has no dimensions.
fn length(a: Args) -> Option<i64> {
    (a.maybe_int(1).unwrap_or(1) == 1 && !a.array(0).is_empty()).then(|| a.array(0).len() as i64)
}

fn concatenate(a: Args) -> Result<Value> {
    if a.present().next().is_none() {
        Ok(Value::Null)
    } else {
        collect(elements(a, 0).chain(elements(a, 1)))
    }
}

fn append(a: Args) -> Result<Value> {
    collect(elements(a, 0).chain([a.values[1].clone()]))
}

fn prepend(a: Args) -> Result<Value> {
    collect([a.first()].into_iter().chain(elements(a, 1)))
}

/// Replaces or removes the elements that equal the second argument.
fn rewrite(a: Args, replacement: fn(Args) -> Option<Value>) -> Result<Value> {
    let mut found = positions(a)?.into_iter().peekable();
    let rewrite = |(element, at)| match found.next_if_eq(&at) {
        Some(_) => replacement(a),
        None => Some(element),
    };
    unless_null(a, || collect(elements(a, 0).zip(1..).filter_map(rewrite)))
}

/// Where the elements are that equal the second argument.
fn positions(a: Args) -> Result<Vec<i64>> {
    let mut positions = Vec::new();
    for (element, at) in elements(a, 0).zip(1..) {
        positions.extend(order(&element, &a.values[1])?.is_eq().then_some(at));
    }
    Ok(positions)
}

fn position(a: Args) -> Result<Value> {
    // PostgreSQL looks at the start only if the search could succeed.
    let may_be_there = elements(a, 0).any(|element| element.is_null() || !a.values[1].is_null());
    if a.values.get(2).is_some_and(Value::is_null) && may_be_there {
        return Err(Error::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "initial position must not be null",
        ));
    }
    ok(positions(a)?.into_iter().find(|&at| Some(at) >= a.maybe_int(2)))
}

/// A test for being in an array, which NULL never passes.
fn member_of(array: &[Value]) -> impl Fn(&Value) -> bool {
    let members: HashSet<_> = array.iter().map(|element| Key::of([element])).collect();
    move |value| !value.is_null() && members.contains(&Key::of([value]))
}

fn trim(a: Args) -> Result<Value> {
    let length = a.array(0).len();
    match usize::try_from(a.int(1)).ok().and_then(|dropped| length.checked_sub(dropped)) {
        Some(kept) => collect(elements(a, 0).take(kept)),
        None => Err(Error::new(
            SqlState::ARRAY_SUBSCRIPT_ERROR,
            format!("number of elements to trim must be between 0 and {length}"),
        )),
    }
}

fn to_string(a: Args) -> Result<Value> {
    let Some(with) = a.maybe_text(1) else { return Ok(Value::Null) };
    let null = a.values.get(2).cloned().unwrap_or_default();
    let parts: Vec<_> = elements(a, 0)
        .map(|element| if element.is_null() { null.clone() } else { element })
        .collect();
    unless_null(a, || join(&parts, with))
}

fn from_string(a: Args) -> Result<Value> {
    let element = |part: &str| (Some(part) != a.maybe_text(2)).then_some(part).into();
    match (a.maybe_text(0), a.maybe_text(1)) {
        (None, _) => Ok(Value::Null),
        (Some(""), _) => collect([]),
        (Some(text), Some("")) => collect([element(text)]),
        (Some(text), Some(delimiter)) => collect(text.split(delimiter).map(element)),
        (Some(text), None) => collect(text.split_inclusive(|_| true).map(element)),
    }
}
