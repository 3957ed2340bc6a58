//! Functions that make rows of a document's members and elements. Each gives all its rows as one
//! array, of records if they have several columns.

use weir_types::array::check_dimensions;
use weir_types::{Error, Json, JsonText, Result, SqlState, Type, Value};

use super::array::{collect, try_collect};
use super::{Args, invalid, ok};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("rows of jsonb_each(jsonb) -> jsonb[]", |a| pairs(a, |member| member.clone().into())),
    strict("rows of jsonb_each_text(jsonb) -> text[]", |a| pairs(a, Json::unquoted)),
    strict("rows of json_each(json) -> json[]", |a| written_pairs(a, |member| ok(member.as_str()))),
    strict("rows of json_each_text(json) -> text[]", |a| written_pairs(a, JsonText::unquoted)),
    strict("rows of json_object_keys(json) -> text[]", |a| try_collect(of_kind(a, "object")?.check_escapes()?.members().map(|(name, _)| name.unquoted()))),
    strict("rows of json_array_elements(json) -> json[]", |a| collect(of_kind(a, "array")?.elements().map(|element| element.as_str().into()))),
    strict("rows of json_array_elements_text(json) -> text[]", |a| try_collect(of_kind(a, "array")?.check_escapes()?.elements().map(JsonText::unquoted))),
    // These give the text that a column of `json_to_record` is read from.
    strict("member as scalar(json, text) -> text", |a| member(a)?.map_or(Ok(Value::Null), JsonText::unquoted)),
    strict("member as document(json, text) -> text", |a| ok(member(a)?.map(JsonText::as_str))),
    strict("member as scalars(json, text) -> text", |a| array_text(a, JsonText::unquoted)),
    strict("member as documents(json, text) -> text", |a| array_text(a, |element| ok(element.as_str()))),
];

type Read<'a> = fn(JsonText<'a>) -> Result<Value>;

fn wrong_kind(wanted: &str, found: &str) -> Error {
    invalid(format!("cannot deconstruct a JSON {found} as an {wanted}"))
}

fn of_kind<'a>(a: Args<'a>, wanted: &str) -> Result<JsonText<'a>> {
    let json = JsonText::new(a.text(0))?;
    if json.kind() == wanted { Ok(json) } else { Err(wrong_kind(wanted, json.kind())) }
}

fn pairs(a: Args, read: fn(&Json) -> Value) -> Result<Value> {
    let Json::Object(members) = a.json(0) else {
        return Err(wrong_kind("object", a.json(0).kind()));
    };
    collect(
        members
            .iter()
            .map(|(name, it)| Value::Record([Value::Text(name.clone()), read(it)].into())),
    )
}

fn written_pairs<'a>(a: Args<'a>, read: Read<'a>) -> Result<Value> {
    let members = of_kind(a, "object")?.check_escapes()?.members();
    try_collect(members.map(|(name, it)| Ok(Value::Record([name.unquoted()?, read(it)?].into()))))
}

/// The last member with the name in the second argument, unless it is `null`.
fn member(a: Args<'_>) -> Result<Option<JsonText<'_>>> {
    let found = super::json_text::named(of_kind(a, "object")?.check_escapes()?, a.text(1)).last();
    Ok(found.filter(|member| member.kind() != "null"))
}

/// A member that is an array, in the text format of SQL's arrays.
fn array_text<'a>(a: Args<'a>, read: Read<'a>) -> Result<Value> {
    fn items<'a>(array: JsonText<'a>, read: Read<'a>, depth: usize) -> Result<Value> {
        check_dimensions(depth)?;
        if array.kind() != "array" {
            return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, "expected JSON array"));
        }
        let is_nested = array.elements().next().is_some_and(|first| first.kind() == "array");
        try_collect(array.elements().map(|item| match item.kind() {
            _ if is_nested => items(item, read, depth + 1),
            "null" => Ok(Value::Null),
            _ => read(item),
        }))
    }
    let array = member(a)?.map(|array| items(array, read, 1)).transpose()?;
    ok(array.map(|array| array.to_text(&Type::array(Type::Text))))
}
