//! Functions of the elements of arrays. Those of their shapes are in [`super::dimensions`].

use weir_types::array::{dimensions, flattened, is_nested, shaped};
use weir_types::{Error, HashSet, Key, Result, SqlState, Value, check_size};

use super::string::join;
use super::{Args, ok};
use crate::eval::order;
use crate::function::{Builtin, Function, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    lenient("||(T[], T[]) -> T[]", concatenate),
    lenient("||(T[], T) -> T[]", append),
    lenient("||(T, T[]) -> T[]", prepend),
    lenient("array_cat(T[], T[]) -> T[]", concatenate),
    lenient("array_append(T[], T) -> T[]", append),
    lenient("array_prepend(T, T[]) -> T[]", prepend),
    lenient("array_remove(T[], T) -> T[]", |a| refuse_nested(a, "removing elements from").and_then(|()| rewrite(a, |_| None))),
    lenient("array_replace(T[], T, T) -> T[]", replace),
    lenient("array_position(T[], T, int4?) -> int4", position),
    lenient("array_positions(T[], T) -> int4[]", |a| unless_null(a, || collect(search(a)?.into_iter().map(Value::Int)))),
    strict("@>(T[], T[]) -> bool", |a| ok(flattened(a.array(1)).iter().all(member_of(a.array(0))))),
    strict("<@(T[], T[]) -> bool", |a| ok(flattened(a.array(0)).iter().all(member_of(a.array(1))))),
    strict("&&(T[], T[]) -> bool", |a| ok(flattened(a.array(0)).iter().any(member_of(a.array(1))))),
    lenient("for elements(T, T[], text, bool) -> bool", for_elements),
    strict("trim_array(T[], int4) -> T[]", trim),
    lenient("array_to_string(printed[], text, text?) -> text", to_string),
    lenient("string_to_array(text, text, text?) -> text[]", from_string),
    lenient("rows of string_to_table(text, text, text?) -> text[]", from_string),
];

/// An array of these elements, unless it grows too large.
pub(super) fn collect(elements: impl IntoIterator<Item = Value>) -> Result<Value> {
    try_collect(elements.into_iter().map(Ok))
}

/// The same, for elements that may fail.
pub(super) fn try_collect(elements: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let mut size = 0;
    let checked = elements.map(|element| {
        let element = element?;
        size += size_of::<Value>() + element.heap_size();
        check_size(size).map(|()| element)
    });
    checked.collect::<Result<_>>().map(Value::Array)
}

/// The elements of an argument; none if it is NULL.
fn elements(a: Args, index: usize) -> impl Iterator<Item = Value> {
    let all = flattened(items(a, index));
    (0..all.len()).map(move |at| all[at].clone())
}

/// The items in the first dimension of an argument; none if it is NULL.
fn items(a: Args<'_>, index: usize) -> &[Value] {
    a.values[index].as_array().unwrap_or_default()
}

fn unless_null(a: Args, body: impl FnOnce() -> Result<Value>) -> Result<Value> {
    if a.values[0].is_null() { Ok(Value::Null) } else { body() }
}

fn refuse_nested(a: Args, action: &str) -> Result<()> {
    match is_nested(items(a, 0)) {
        true => Err(Error::unsupported(format_args!("{action} multidimensional arrays"))),
        false => Ok(()),
    }
}

/// An array that has one dimension less than the other becomes one of its items.
fn concatenate(a: Args) -> Result<Value> {
    let (left, right) = (items(a, 0), items(a, 1));
    let (left, right) = match (&dimensions(left)[..], &dimensions(right)[..]) {
        _ if a.present().next().is_none() => return Ok(Value::Null),
        ([], _) | (_, []) => (left, right),
        ([_, inner @ ..], [_, other @ ..]) if inner == other => (left, right),
        ([_, inner @ ..], other) if inner == other => (left, &a.values[1..]),
        (other, [_, inner @ ..]) if inner == other => (&a.values[..1], right),
        _ => {
            let message = "cannot concatenate incompatible arrays";
            return Err(Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
        }
    };
    collect(left.iter().chain(right).cloned())
}

fn append(a: Args) -> Result<Value> {
    collect(flat(items(a, 0))?.iter().chain(&a.values[1..]).cloned())
}

fn prepend(a: Args) -> Result<Value> {
    collect(a.values[..1].iter().chain(flat(items(a, 1))?).cloned())
}

fn flat(array: &[Value]) -> Result<&[Value]> {
    let message = "argument must be empty or one-dimensional array";
    if is_nested(array) { Err(Error::new(SqlState::DATA_EXCEPTION, message)) } else { Ok(array) }
}

fn replace(a: Args) -> Result<Value> {
    let replaced = rewrite(a, |a| Some(a.values[2].clone()))?;
    ok(replaced.as_array().map(|all| shaped(all.to_vec(), &dimensions(items(a, 0)))))
}

fn search(a: Args) -> Result<Vec<i64>> {
    refuse_nested(a, "searching for elements in").and_then(|()| positions(a))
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
    let found = search(a)?;
    // PostgreSQL looks at the start only if the search could succeed.
    let may_be_there = elements(a, 0).any(|element| element.is_null() || !a.values[1].is_null());
    if a.values.get(2).is_some_and(Value::is_null) && may_be_there {
        return Err(Error::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "initial position must not be null",
        ));
    }
    ok(found.into_iter().find(|&at| Some(at) >= a.maybe_int(2)))
}

/// Applies the operator with the signature in the third argument. The fourth is the outcome that decides.
fn for_elements(a: Args) -> Result<Value> {
    let (operator, decisive) = (Function::known(a.text(2)), a.values[3].is_true());
    let mut verdict = (!a.values[1].is_null()).then_some(!decisive);
    for element in elements(a, 1) {
        match operator.call(&[a.first(), element], a.context)? {
            Value::Bool(outcome) if outcome == decisive => return ok(decisive),
            Value::Null => verdict = None,
            _ => {}
        }
    }
    ok(verdict)
}

/// A test for being in an array, which NULL never passes.
fn member_of(array: &[Value]) -> impl Fn(&Value) -> bool {
    let members: HashSet<_> = flattened(array).iter().map(|element| Key::of([element])).collect();
    move |value| !value.is_null() && members.contains(&Key::of([value]))
}

fn trim(a: Args) -> Result<Value> {
    let length = a.array(0).len();
    match usize::try_from(a.int(1)).ok().and_then(|dropped| length.checked_sub(dropped)) {
        Some(kept) => collect(a.array(0)[..kept].iter().cloned()),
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
