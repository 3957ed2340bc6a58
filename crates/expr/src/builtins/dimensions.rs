//! Functions of the [shapes](weir_types::array) of arrays: subscripts, slices, bounds and stacking.

use weir_types::array::{check_dimensions, dimensions, flatten, is_nested, shaped};
use weir_types::{Error, Result, SqlState, Value, check_size};

use super::array::collect;
use super::{Args, count, ok};
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("array element(T[], int4) -> T", element),
    strict("array element(T[], int4, int4...) -> T", element),
    strict("array slice(T[], int4, int4) -> T[]", |a| collect(slice(a.array(0), &a.values[1..]))),
    strict("array slice(T[], int4, int4, int4, int4...) -> T[]", |a| collect(slice(a.array(0), &a.values[1..]))),
    lenient("array of arrays(T[]...) -> T[]", stack),
    strict("cardinality(T[]) -> int4", |a| count(dimensions(a.array(0)).into_iter().reduce(|a, b| a * b).unwrap_or(0))),
    strict("array_length(T[], int4) -> int4", |a| ok(length(a))),
    strict("array_upper(T[], int4) -> int4", |a| ok(length(a))),
    strict("array_lower(T[], int4) -> int4", |a| ok(length(a).map(|_| 1))),
    strict("array_ndims(T[]) -> int4", |a| ok(Some(dimensions(a.array(0)).len() as i64).filter(|&count| count > 0))),
    strict("array_dims(T[]) -> text", |a| ok(dimensions(a.array(0)).iter().map(|length| format!("[1:{length}]")).reduce(|a, b| a + &b))),
    lenient("array_fill(T, int4[]) -> T[]", fill),
    strict("rows of generate_subscripts(T[], int4) -> int4[]", |a| collect((1..=length(a).unwrap_or(0)).map(Value::Int))),
];

fn misshapen(message: &str) -> Error {
    Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

/// The arguments of a `function` that knows only flat arrays, if any must be flattened for it.
pub(crate) fn as_lists(function: &str, values: &[Value]) -> Result<Option<Vec<Value>>> {
    if !values.iter().filter_map(Value::as_array).any(is_nested) {
        return Ok(None);
    }
    if matches!(function, "-" | "#-" | "jsonb_set" | "jsonb_insert") {
        return Err(misshapen("wrong number of array subscripts"));
    }
    Ok(Some(values.iter().cloned().map(flatten).collect()))
}

/// The length in the dimension asked for.
fn length(a: Args) -> Option<i64> {
    dimensions(a.array(0)).get(usize::try_from(a.int(1) - 1).ok()?).map(|&length| length as i64)
}

/// NULL, unless there is one subscript for each dimension.
fn element(a: Args) -> Result<Value> {
    let place = |subscript: &Value| usize::try_from(subscript.as_int()? - 1).ok();
    let mut found = place(&a.values[1]).and_then(|at| a.array(0).get(at));
    for subscript in &a.values[2..] {
        found = found.and_then(|item| item.as_array()?.get(place(subscript)?));
    }
    ok(found.filter(|found| found.as_array().is_none()).cloned())
}

/// `bounds` are a first and a last subscript for each of the first dimensions.
fn slice(array: &[Value], bounds: &[Value]) -> Vec<Value> {
    let [Value::Int(first), Value::Int(last), inner @ ..] = bounds else { return array.to_vec() };
    let items = array.iter().take(*last.max(&0) as usize).skip(*first.max(&1) as usize - 1);
    if inner.is_empty() {
        return items.cloned().collect();
    }
    let parts = items.map(|item| slice(item.as_array().unwrap_or_default(), inner));
    parts.filter(|part| !part.is_empty()).map(Value::from).collect()
}

/// `ARRAY[a, b]`, of arrays. A NULL counts as an empty one.
fn stack(a: Args) -> Result<Value> {
    let problem = "multidimensional arrays must have array expressions with matching dimensions";
    stacked(a.values, problem)
}

fn stacked(arrays: &[Value], problem: &str) -> Result<Value> {
    let mut shapes = arrays.iter().map(|array| dimensions(array.as_array().unwrap_or_default()));
    let first = shapes.next().unwrap_or_default();
    check_dimensions(first.len() + 1)?;
    if shapes.any(|shape| shape != first) {
        return Err(misshapen(problem));
    }
    collect(arrays.iter().filter(|_| !first.is_empty()).cloned())
}

/// `array_agg` of arrays.
pub(crate) fn accumulate_arrays(arrays: &[Value]) -> Result<Value> {
    if arrays[0].as_array().is_some_and(<[Value]>::is_empty) {
        return Err(misshapen("cannot accumulate empty arrays"));
    }
    let present = arrays.iter().take_while(|array| !array.is_null()).count();
    let all = stacked(&arrays[..present], "cannot accumulate arrays of different dimensionality")?;
    if present < arrays.len() {
        return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays"));
    }
    Ok(all)
}

fn fill(a: Args) -> Result<Value> {
    let null = || Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null");
    let lengths = a.values[1].as_array().ok_or_else(null)?;
    if is_nested(lengths) {
        return Err(misshapen("wrong number of array subscripts"));
    }
    let lengths: Vec<i64> =
        lengths.iter().map(Value::as_int).collect::<Option<_>>().ok_or_else(null)?;
    check_dimensions(lengths.len())?;
    let lengths: Vec<usize> =
        lengths.into_iter().map(usize::try_from).collect::<Result<_, _>>().map_err(|_| {
            Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "array size exceeds the maximum allowed")
        })?;
    let each = 2 * lengths.len() * size_of::<Value>() + a.values[0].heap_size();
    let mut count = lengths.len().min(1);
    for &length in &lengths {
        count = count.saturating_mul(length);
        check_size(count.saturating_mul(each))?;
    }
    ok(shaped(vec![a.first(); count], &lengths))
}
