//! Functions of `json`. What they extract or nest keeps its text, and what they build is spaced as
//! PostgreSQL spaces it, which differs from one function to the next.

use weir_types::{Json, JsonText, Result, Value, check_size, fuel};

use super::{Args, count, invalid, ok};
use crate::function::{Builtin, USUAL_RATE, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("->(json, text) -> json", |a| ok(member(a)?.map(JsonText::as_str))),
    strict("->(json, int4) -> json", |a| ok(element(document(a)?, a.int(1)).map(JsonText::as_str))),
    strict("->>(json, text) -> text", |a| unquoted(member(a)?)),
    strict("->>(json, int4) -> text", |a| unquoted(element(document(a)?, a.int(1)))),
    strict("#>(json, text[]) -> json", |a| ok(at_path(a)?.map(|part| spelled(a, part)))),
    strict("#>>(json, text[]) -> text", text_at_path),
    strict("json_extract_path(json, text...) -> json", |a| ok(descend(document(a)?, &a.values[1..])?.map(JsonText::as_str))),
    strict("json_extract_path_text(json, text...) -> text", |a| unquoted(descend(document(a)?, &a.values[1..])?)),
    strict("json_typeof(json) -> text", |a| ok(JsonText::new(a.text(0))?.kind())),
    strict("json_array_length(json) -> int4", array_length),
    strict("to_json(document) -> json", |a| Ok(a.first())),
    lenient("json_build_array(document?...) -> json", |a| JsonText::into_value(format!("[{}]", texts(a)?.join(", ")))),
    lenient("json_build_object(document?...) -> json", |a| object(a, " : ", ", ")),
    lenient("json of row(document?...) -> json", |a| object(a, ":", ",")),
];

/// The first argument. PostgreSQL reads every string in it, whichever part is wanted.
fn document(a: Args<'_>) -> Result<JsonText<'_>> {
    JsonText::new(a.text(0))?.check_escapes()
}

fn unquoted(part: Option<JsonText>) -> Result<Value> {
    part.map_or(Ok(Value::Null), JsonText::unquoted)
}

/// The values that have this name, in order.
pub(super) fn named<'a>(json: JsonText<'a>, name: &str) -> impl Iterator<Item = JsonText<'a>> {
    let is_wanted = move |own: JsonText| own.unquoted().is_ok_and(|own| own.as_str() == Some(name));
    json.members().filter(move |(own, _)| is_wanted(*own)).map(|(_, value)| value)
}

fn member(a: Args<'_>) -> Result<Option<JsonText<'_>>> {
    Ok(named(document(a)?, a.text(1)).last())
}

/// A negative index counts from the end.
fn element(json: JsonText<'_>, index: i64) -> Option<JsonText<'_>> {
    let index = if index < 0 { index + json.elements().count() as i64 } else { index };
    json.elements().nth(usize::try_from(index).ok()?)
}

fn at_path(a: Args<'_>) -> Result<Option<JsonText<'_>>> {
    if a.array(1).iter().any(Value::is_null) {
        return Ok(None);
    }
    descend(document(a)?, a.array(1))
}

fn text_at_path(a: Args) -> Result<Value> {
    match at_path(a)? {
        Some(part) if !matches!(part.kind(), "string" | "null") => ok(spelled(a, part)),
        part => unquoted(part),
    }
}

/// The text of what a path led to. A lone scalar keeps the space before it, in PostgreSQL too.
fn spelled<'a>(a: Args<'a>, part: JsonText<'a>) -> &'a str {
    let is_lone_scalar = a.array(1).is_empty() && !matches!(part.kind(), "array" | "object");
    if is_lone_scalar { a.text(0).trim_ascii_end() } else { part.as_str() }
}

/// Where names repeat, several values may lie at the end of a path. The last counts.
fn descend<'a>(json: JsonText<'a>, path: &[Value]) -> Result<Option<JsonText<'a>>> {
    let Some((step, rest)) = path.split_first() else { return Ok(Some(json)) };
    let Some(step) = step.as_str() else { return Ok(None) };
    // Each step scans what is left of the text, twice if it counts from the end.
    fuel::spend(2 * USUAL_RATE * json.as_str().len() as u64)?;
    if json.kind() == "array" {
        let found = super::json::index(step).and_then(|index| element(json, index.into()));
        return found.map_or(Ok(None), |found| descend(found, rest));
    }
    named(json, step).try_fold(None, |last, value| Ok(descend(value, rest)?.or(last)))
}

fn array_length(a: Args) -> Result<Value> {
    let json = JsonText::new(a.text(0))?;
    match json.kind() {
        "array" => count(json.elements().count()),
        "object" => Err(invalid("cannot get array length of a non-array")),
        _ => Err(invalid("cannot get array length of a scalar")),
    }
}

fn texts(a: Args<'_>) -> Result<Vec<&str>> {
    check_size(a.values.iter().map(Value::heap_size).sum())?;
    Ok(a.values.iter().map(|value| value.as_str().unwrap_or("null")).collect())
}

/// An object of arguments that are names and values by turns.
fn object(a: Args, colon: &str, comma: &str) -> Result<Value> {
    let pairs = super::json::names(a)?.into_iter().zip(texts(a)?.into_iter().skip(1).step_by(2));
    let members: Vec<String> =
        pairs.map(|(name, value)| format!("{}{colon}{value}", Json::String(name))).collect();
    JsonText::into_value(format!("{{{}}}", members.join(comma)))
}
