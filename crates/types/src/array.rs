//! The shape of an array.
//!
//! An array of several dimensions is an array of arrays, all of one shape and none empty or NULL.
//! Its type is that of a plain array, as in PostgreSQL. Every dimension is indexed from one.

use std::borrow::Cow;

use smallvec::SmallVec;

use crate::{Error, Result, SqlState, Value};

/// The most dimensions that an array may have.
pub const MAX_DIMENSIONS: usize = 6;

/// The length of each dimension.
pub type Dimensions = SmallVec<[usize; MAX_DIMENSIONS]>;

/// Whether `array` has more than one dimension.
#[inline]
pub fn is_nested(array: &[Value]) -> bool {
    matches!(array.first(), Some(Value::Array(_)))
}

/// The dimensions of `array`. An empty one has none.
pub fn dimensions(array: &[Value]) -> Dimensions {
    let levels = std::iter::successors(Some(array), |level| level.first()?.as_array());
    levels.map(<[Value]>::len).filter(|&length| length > 0).collect()
}

/// All the elements of `array`, with the last subscript changing fastest.
#[inline]
pub fn flattened(array: &[Value]) -> Cow<'_, [Value]> {
    fn gather(array: &[Value], all: &mut Vec<Value>) {
        for item in array {
            match item {
                Value::Array(inner) => gather(inner, all),
                element => all.push(element.clone()),
            }
        }
    }
    if !is_nested(array) {
        return Cow::Borrowed(array);
    }
    let mut all = Vec::new();
    gather(array, &mut all);
    crate::fuel::count(crate::value::ELEMENT_FUEL * all.len() as u64);
    Cow::Owned(all)
}

/// `value` with only one dimension, if it is an array.
pub fn flatten(value: Value) -> Value {
    match value.as_array() {
        Some(items) if is_nested(items) => flattened(items).into_owned().into(),
        _ => value,
    }
}

/// The array of these `dimensions` that has these `elements`.
pub fn shaped(mut elements: Vec<Value>, dimensions: &[usize]) -> Vec<Value> {
    for &length in dimensions.iter().skip(1).rev() {
        elements = elements.chunks(length.max(1)).map(|part| Value::Array(part.into())).collect();
    }
    elements
}

/// Fails if an array cannot have so many dimensions.
pub fn check_dimensions(count: usize) -> Result<()> {
    if count <= MAX_DIMENSIONS {
        return Ok(());
    }
    let message = format!(
        "number of array dimensions ({count}) exceeds the maximum allowed ({MAX_DIMENSIONS})"
    );
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}
