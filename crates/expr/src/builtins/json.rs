//! Functions of `jsonb`.

use weir_types::{Error, HashSet, Json, Result, SqlState, Text, Value, check_size, fuel};

use super::array::collect;
use super::{Args, count, invalid, ok};
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("->(jsonb, text) -> jsonb", |a| ok(child(a.json(0), a).cloned())),
    strict("->(jsonb, int4) -> jsonb", |a| ok(child(a.json(0), a).cloned())),
    strict("->>(jsonb, text) -> text", |a| ok(child(a.json(0), a).map(Json::unquoted))),
    strict("->>(jsonb, int4) -> text", |a| ok(child(a.json(0), a).map(Json::unquoted))),
    strict("#>(jsonb, text[]) -> jsonb", |a| ok(descend(a.json(0), a.array(1)).cloned())),
    strict("#>>(jsonb, text[]) -> text", |a| ok(descend(a.json(0), a.array(1)).map(Json::unquoted))),
    strict("jsonb_extract_path(jsonb, text...) -> jsonb", |a| ok(descend(a.json(0), &a.values[1..]).cloned())),
    strict("jsonb_extract_path_text(jsonb, text...) -> text", |a| ok(descend(a.json(0), &a.values[1..]).map(Json::unquoted))),
    strict("@>(jsonb, jsonb) -> bool", |a| ok(contains_at_top(a.json(0), a.json(1)))),
    strict("<@(jsonb, jsonb) -> bool", |a| ok(contains_at_top(a.json(1), a.json(0)))),
    strict("?(jsonb, text) -> bool", |a| ok(has(a.json(0), a.text(1)))),
    strict("?|(jsonb, text[]) -> bool", has_any),
    strict("?&(jsonb, text[]) -> bool", has_all),
    // To JDBC and PDO a question mark is a parameter, so their users call these.
    strict("jsonb_exists(jsonb, text) -> bool", |a| ok(has(a.json(0), a.text(1)))),
    strict("jsonb_exists_any(jsonb, text[]) -> bool", has_any),
    strict("jsonb_exists_all(jsonb, text[]) -> bool", has_all),
    strict("||(jsonb, jsonb) -> jsonb", concatenate),
    strict("-(jsonb, text) -> jsonb", |a| without(a.json(0), &a.values[1..])),
    strict("-(jsonb, text[]) -> jsonb", |a| without(a.json(0), a.array(1))),
    strict("-(jsonb, int4) -> jsonb", without_index),
    strict("#-(jsonb, text[]) -> jsonb", |a| edit(a, Edit::Remove)),
    strict("jsonb_set(jsonb, text[], jsonb, bool?) -> jsonb", |a| edit(a, Edit::Set { new: a.json(2), create: a.values.get(3).is_none_or(Value::is_true) })),
    strict("jsonb_insert(jsonb, text[], jsonb, bool?) -> jsonb", |a| edit(a, Edit::Insert { new: a.json(2), after: a.values.get(3).is_some_and(Value::is_true) })),
    strict("jsonb_strip_nulls(jsonb) -> jsonb", |a| ok(strip_nulls(a.json(0)))),
    strict("jsonb_typeof(jsonb) -> text", |a| ok(a.json(0).kind())),
    strict("jsonb_array_length(jsonb) -> int4", |a| count(elements(a.json(0), "get array length of")?.len())),
    strict("to_jsonb(document) -> jsonb", |a| Ok(a.first())),
    lenient("jsonb_build_array(document?...) -> jsonb", |a| Json::Array(documents(a)?).into_value()),
    lenient("jsonb_build_object(document?...) -> jsonb", |a| Json::object(members(a)?).into_value()),
    strict("rows of jsonb_array_elements(jsonb) -> jsonb[]", |a| collect(elements(a.json(0), "extract elements from")?.iter().cloned().map(Value::from))),
    strict("rows of jsonb_array_elements_text(jsonb) -> text[]", |a| collect(elements(a.json(0), "extract elements from")?.iter().map(Json::unquoted))),
    strict("rows of jsonb_object_keys(jsonb) -> text[]", object_keys),
];

/// The position of an element, where a negative index counts from the end.
fn position(elements: &[Json], index: i64) -> Option<usize> {
    let index = if index < 0 { index + elements.len() as i64 } else { index };
    usize::try_from(index).ok().filter(|&index| index < elements.len())
}

/// The member or element that the second argument names.
fn child<'a>(json: &'a Json, a: Args) -> Option<&'a Json> {
    match (json, &a.values[1]) {
        (Json::Array(elements), Value::Int(index)) => Some(&elements[position(elements, *index)?]),
        // PostgreSQL holds a lone scalar as an array of one.
        (_, Value::Int(0 | -1)) if is_scalar(json) => Some(json),
        (_, name) => json.member(name.as_str()?),
    }
}

fn descend<'a>(json: &'a Json, path: &[Value]) -> Option<&'a Json> {
    path.iter().try_fold(json, |json, step| match json {
        Json::Array(elements) => {
            Some(&elements[position(elements, index(step.as_str()?)?.into())?])
        }
        _ => json.member(step.as_str()?),
    })
}

/// A step of a path as an index, which may have space before it.
pub(super) fn index(step: &str) -> Option<i32> {
    step.trim_start_matches(weir_types::is_space).parse().ok()
}

fn is_scalar(json: &Json) -> bool {
    !matches!(json, Json::Array(_) | Json::Object(_))
}

/// Only at the top does an array contain a bare scalar.
fn contains_at_top(whole: &Json, part: &Json) -> bool {
    match whole {
        Json::Array(elements) if is_scalar(part) => {
            elements.iter().any(|element| contains(element, part))
        }
        _ => contains(whole, part),
    }
}

/// Each element of an array may be tried against each of another. If that uses up the row's fuel the
/// answer is false, and the call fails before anyone sees it.
fn contains(whole: &Json, part: &Json) -> bool {
    let size = match part {
        Json::Object(wanted) => wanted.iter().map(|(name, _)| 16 + name.len() as u64).sum(),
        Json::Array(_) => 16,
        _ => part.fuel() + if let Json::Number(_) = whole { whole.fuel() } else { 0 },
    };
    if fuel::spend(size.max(16)).is_err() {
        return false;
    }
    match (whole, part) {
        (Json::Object(_), Json::Object(wanted)) => wanted
            .iter()
            .all(|(name, part)| whole.member(name).is_some_and(|member| contains(member, part))),
        (Json::Array(elements), Json::Array(wanted)) => {
            wanted.iter().all(|part| elements.iter().any(|e| contains(e, part)))
        }
        _ => whole.sql_cmp(part).is_eq(),
    }
}

fn is_string(json: &Json, text: &str) -> bool {
    as_str(json) == Some(text)
}

fn has(json: &Json, name: &str) -> bool {
    match json {
        Json::Array(elements) => elements.iter().any(|element| is_string(element, name)),
        _ => json.member(name).is_some() || is_string(json, name),
    }
}

/// Like [`has`], for many names.
fn has_each(json: &Json) -> impl Fn(&str) -> bool {
    let elements = if let Json::Array(elements) = json { Some(elements) } else { None };
    let strings: Option<HashSet<_>> = elements.map(|all| all.iter().filter_map(as_str).collect());
    move |name| strings.as_ref().map_or_else(|| has(json, name), |strings| strings.contains(name))
}

fn has_any(a: Args) -> Result<Value> {
    ok(a.array(1).iter().filter_map(Value::as_str).any(has_each(a.json(0))))
}

fn has_all(a: Args) -> Result<Value> {
    ok(a.array(1).iter().filter_map(Value::as_str).all(has_each(a.json(0))))
}

fn as_str(json: &Json) -> Option<&str> {
    if let Json::String(string) = json { Some(string) } else { None }
}

fn concatenate(a: Args) -> Result<Value> {
    let spread = |json: &Json| {
        if let Json::Array(elements) = json { elements.clone() } else { vec![json.clone()] }
    };
    match (a.json(0), a.json(1)) {
        (Json::Object(left), Json::Object(right)) => {
            Json::object(left.iter().chain(right).cloned()).into_value()
        }
        (left, right) => Json::Array([spread(left), spread(right)].concat()).into_value(),
    }
}

fn without(json: &Json, names: &[Value]) -> Result<Value> {
    let names: HashSet<_> = names.iter().filter_map(Value::as_str).collect();
    let mut json = json.clone();
    match &mut json {
        Json::Object(members) => members.retain(|(own, _)| !names.contains(own.as_str())),
        Json::Array(elements) => {
            elements.retain(|element| !as_str(element).is_some_and(|name| names.contains(name)))
        }
        _ => return Err(invalid("cannot delete from scalar")),
    }
    ok(json)
}

fn without_index(a: Args) -> Result<Value> {
    let mut elements = match a.json(0) {
        Json::Array(elements) => elements.clone(),
        Json::Object(_) => return Err(invalid("cannot delete from object using integer index")),
        _ => return Err(invalid("cannot delete from scalar")),
    };
    if let Some(index) = position(&elements, a.int(1)) {
        elements.remove(index);
    }
    ok(Json::Array(elements))
}

/// What to do at the end of a path.
#[derive(Clone, Copy)]
enum Edit<'a> {
    Remove,
    Set { new: &'a Json, create: bool },
    Insert { new: &'a Json, after: bool },
}

fn edit(a: Args, edit: Edit) -> Result<Value> {
    let mut json = a.json(0).clone();
    if is_scalar(&json) {
        return Err(invalid(if let Edit::Remove = edit {
            "cannot delete path in scalar"
        } else {
            "cannot set path in scalar"
        }));
    }
    // With nothing to remove or replace, the path is not even checked.
    let is_empty = [Json::Array(Vec::new()), Json::Object(Vec::new())].contains(&json);
    if !(is_empty && matches!(edit, Edit::Remove | Edit::Set { create: false, .. })) {
        edit_at(&mut json, a.array(1), 1, edit)?;
    }
    json.into_value()
}

/// Follows a path from its `step`th element, counting from one. One that leads nowhere changes nothing.
fn edit_at(json: &mut Json, path: &[Value], step: usize, edit: Edit) -> Result<()> {
    let Some(name) = path.get(step - 1) else { return Ok(()) };
    let fault =
        |code, what: &str| Error::new(code, format!("path element at position {step} is {what}"));
    let name = name.as_str().ok_or_else(|| fault(SqlState::NULL_VALUE_NOT_ALLOWED, "null"))?;
    let last = step == path.len();
    match json {
        Json::Object(members) => match (members.iter().position(|(own, _)| own == name), edit) {
            (Some(at), _) if !last => edit_at(&mut members[at].1, path, step + 1, edit)?,
            (Some(at), Edit::Remove) => drop(members.remove(at)),
            (Some(at), Edit::Set { new, .. }) => members[at].1 = new.clone(),
            (Some(_), Edit::Insert { .. }) => return Err(invalid("cannot replace existing key")),
            (None, Edit::Set { new, create: true } | Edit::Insert { new, .. }) if last => {
                *json = Json::object(members.drain(..).chain([(name.into(), new.clone())]));
            }
            (None, _) => {}
        },
        Json::Array(elements) => {
            let not_integer = || {
                fault(SqlState::INVALID_TEXT_REPRESENTATION, &format!("not an integer: \"{name}\""))
            };
            let index = index(name).ok_or_else(not_integer)?;
            match (position(elements, index.into()), edit) {
                (Some(at), _) if !last => edit_at(&mut elements[at], path, step + 1, edit)?,
                (Some(at), Edit::Remove) => drop(elements.remove(at)),
                (Some(at), Edit::Set { new, .. }) => elements[at] = new.clone(),
                (Some(at), Edit::Insert { new, after }) => {
                    elements.insert(at + usize::from(after), new.clone())
                }
                (None, Edit::Set { new, create: true } | Edit::Insert { new, .. }) if last => {
                    elements.insert(if index < 0 { 0 } else { elements.len() }, new.clone());
                }
                (None, _) => {}
            }
        }
        _ => {}
    }
    Ok(())
}

fn strip_nulls(json: &Json) -> Json {
    match json {
        Json::Array(elements) => Json::Array(elements.iter().map(strip_nulls).collect()),
        Json::Object(members) => {
            let kept = members.iter().filter(|(_, member)| *member != Json::Null);
            Json::Object(kept.map(|(name, member)| (name.clone(), strip_nulls(member))).collect())
        }
        _ => json.clone(),
    }
}

fn elements<'a>(json: &'a Json, purpose: &str) -> Result<&'a [Json]> {
    match json {
        Json::Array(elements) => Ok(elements),
        Json::Object(_) => Err(invalid(format!("cannot {purpose} an object"))),
        _ => Err(invalid(format!("cannot {purpose} a scalar"))),
    }
}

fn object_keys(a: Args) -> Result<Value> {
    match a.json(0) {
        Json::Object(members) => collect(members.iter().map(|(name, _)| Value::Text(name.clone()))),
        Json::Array(_) => Err(invalid("cannot call jsonb_object_keys on an array")),
        _ => Err(invalid("cannot call jsonb_object_keys on a scalar")),
    }
}

fn documents(a: Args) -> Result<Vec<Json>> {
    check_size(a.values.iter().map(Value::heap_size).sum())?;
    Ok(a.values.iter().map(|value| value.as_json().cloned().unwrap_or(Json::Null)).collect())
}

/// The names among arguments that are names and values by turns.
pub(super) fn names(a: Args) -> Result<Vec<Text>> {
    if a.values.len() % 2 == 1 {
        return Err(invalid("argument list must have even number of elements"));
    }
    let name =
        |name: &Value| name.as_str().map(Text::from).ok_or_else(|| invalid("key must not be null"));
    a.values.iter().step_by(2).map(name).collect()
}

fn members(a: Args) -> Result<Vec<(Text, Json)>> {
    Ok(names(a)?.into_iter().zip(documents(a)?.into_iter().skip(1).step_by(2)).collect())
}
