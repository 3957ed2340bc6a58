//! Functions that lay out a document anew: indented, without its nulls, or from arrays of text.

use weir_types::{Error, Json, JsonText, Result, SqlState, Value, check_size};

use super::hstore::{pairs_in, pairs_of};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("jsonb_pretty(jsonb) -> text", |a| written(|out| indent(a.json(0), 0, out))),
    strict("json_strip_nulls(json) -> json", |a| written(|out| strip(JsonText::new(a.text(0))?.check_escapes()?, out))),
    strict("jsonb_object(text[]) -> jsonb", |a| object(pairs_in(a.array(0))?)),
    strict("jsonb_object(text[], text[]) -> jsonb", |a| object(pairs_of(a.array(0), a.array(1))?)),
];

fn written(write: impl FnOnce(&mut String) -> Result<()>) -> Result<Value> {
    let mut out = String::new();
    write(&mut out).map(|()| out.into())
}

fn indent(json: &Json, depth: usize, out: &mut String) -> Result<()> {
    let (opening, closing, elements) = match json {
        Json::Array(elements) => ('[', ']', &elements[..]),
        Json::Object(_) => ('{', '}', &[][..]),
        scalar => {
            *out += &scalar.to_string();
            return check_size(out.len());
        }
    };
    let line = |depth| format!("\n{}", "    ".repeat(depth));
    let members =
        json.members().iter().map(|(name, it)| (format!("{}: ", Json::String(name.clone())), it));
    out.push(opening);
    for (nth, (label, item)) in
        members.chain(elements.iter().map(|it| (String::new(), it))).enumerate()
    {
        out.extend([if nth == 0 { "" } else { "," }, &line(depth + 1), &label]);
        indent(item, depth + 1, out)?;
    }
    *out += &line(depth);
    out.push(closing);
    check_size(out.len())
}

fn strip(json: JsonText, out: &mut String) -> Result<()> {
    let (opening, closing) = match json.kind() {
        "array" => ('[', ']'),
        "object" => ('{', '}'),
        "string" => return json.as_str().parse::<Json>().map(|it| *out += &it.to_string()),
        _ => {
            *out += json.as_str();
            return Ok(());
        }
    };
    // Each level scans all that is within it.
    weir_types::fuel::spend(json.as_str().len() as u64)?;
    let members =
        json.members().filter(|(_, it)| it.kind() != "null").map(|(name, it)| (Some(name), it));
    out.push(opening);
    for (nth, (name, item)) in members.chain(json.elements().map(|it| (None, it))).enumerate() {
        out.extend((nth > 0).then_some(','));
        if let Some(name) = name {
            strip(name, out)?;
            out.push(':');
        }
        strip(item, out)?;
    }
    out.push(closing);
    Ok(())
}

fn object(pairs: Vec<(Value, Value)>) -> Result<Value> {
    let member = |pair| match pair {
        (Value::Text(name), Value::Text(text)) => Ok((name, Json::String(text))),
        (Value::Text(name), _) => Ok((name, Json::Null)),
        _ => Err(Error::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "null value not allowed for object key",
        )),
    };
    Json::object(pairs.into_iter().map(member).collect::<Result<Vec<_>>>()?).into_value()
}
