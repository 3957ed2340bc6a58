//! `SET column[subscript] = value`, for an array or a `jsonb`.

use weir_types::array::{check_dimensions, dimensions};
use weir_types::{Error, Json, Result, SqlState, Value, check_size};

use super::array::collect;
use super::json::index;
use super::{Args, invalid};
use crate::function::{Builtin, lenient};

pub(super) static TABLE: &[Builtin] = &[
    lenient("with element(T[], T, int4...) -> T[]", with_element),
    lenient("with member(jsonb, jsonb, text...) -> jsonb", with_member),
];

fn subscripts<'a, T>(a: Args<'a>, of: &str, read: fn(&'a Value) -> Option<T>) -> Result<Vec<T>> {
    a.values[2..].iter().map(read).collect::<Option<_>>().ok_or_else(|| {
        let message = format!("{of} subscript in assignment must not be null");
        Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message)
    })
}

/// Only an array of one dimension can grow.
fn with_element(a: Args) -> Result<Value> {
    let places = subscripts(a, "array", Value::as_int)?;
    check_dimensions(places.len())?;
    let array = a.values[0].as_array().unwrap_or_default();
    let fault = |message| Err(Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
    let is_from_one = match &dimensions(array)[..] {
        [] => places.iter().all(|&place| place == 1),
        lengths if lengths.len() != places.len() => {
            return fault("wrong number of array subscripts");
        }
        [_] => places[0] >= 1,
        lengths if places.iter().zip(lengths).all(|(at, &all)| (1..=all as i64).contains(at)) => {
            true
        }
        _ => return fault("array subscript out of range"),
    };
    if !is_from_one {
        return Err(Error::unsupported("an array that is not indexed from one"));
    }
    replaced(array, &places, &a.values[1])
}

fn replaced(array: &[Value], places: &[i64], new: &Value) -> Result<Value> {
    let [place, inner @ ..] = places else { return Ok(new.clone()) };
    let place = *place as usize - 1;
    let item =
        replaced(array.get(place).and_then(Value::as_array).unwrap_or_default(), inner, new)?;
    let item_at = |at| if at == place { &item } else { array.get(at).unwrap_or(&Value::Null) };
    collect((0..array.len().max(place + 1)).map(item_at).cloned())
}

fn with_member(a: Args) -> Result<Value> {
    let path = subscripts(a, "jsonb", Value::as_str)?;
    let [mut whole, new] =
        [0, 1].map(|at| if a.values[at].is_null() { Json::Null } else { a.json(at).clone() });
    let (mut part, mut is_new, mut padding) = (&mut whole, false, 0);
    for (number, step) in (1..).zip(path) {
        if is_new {
            *part = index(step).map_or(Json::Object(Vec::new()), |_| Json::Array(Vec::new()));
        }
        (part, is_new) = match part {
            Json::Array(elements) => {
                let place = match index(step) {
                    Some(..0) if is_new => 0,
                    _ => place_in(elements, step, number)?,
                };
                let lacking = (place + 1).saturating_sub(elements.len());
                padding += lacking * size_of::<Json>();
                check_size(padding)?;
                elements.resize(elements.len() + lacking, Json::Null);
                (&mut elements[place], lacking > 0)
            }
            other => {
                member_of(other, step).ok_or_else(|| invalid("cannot replace existing key"))?
            }
        };
    }
    *part = new;
    whole.into_value()
}

/// Where the step with this `number` in a path leads. That may be past the end.
fn place_in(elements: &[Json], step: &str, number: usize) -> Result<usize> {
    let subject = format!("path element at position {number}");
    let index = index(step).ok_or_else(|| {
        let message = format!("{subject} is not an integer: \"{step}\"");
        Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    })?;
    let origin = if index < 0 { elements.len() } else { 0 };
    let place = origin.checked_add_signed(index as isize);
    place.ok_or_else(|| invalid(format!("{subject} is out of range: {index}")))
}

/// The member of an object, and whether it had to be added.
fn member_of<'a>(json: &'a mut Json, name: &str) -> Option<(&'a mut Json, bool)> {
    let is_new = json.member(name).is_none();
    if is_new && let Json::Object(members) = json {
        *json = Json::object(members.drain(..).chain([(name.into(), Json::Null)]));
    }
    let Json::Object(members) = json else { return None };
    members.iter_mut().find(|(own, _)| own == name).map(|(_, member)| (member, is_new))
}
