//! The text format of arrays: `{1,NULL,"a b"}`.

use std::fmt::{self, Write};

use super::{dimensions_unsupported, is_space};
use crate::{Error, Result, SqlState, Type, Value};

pub(super) fn write(out: &mut impl Write, ty: &Type, elements: &[Value]) -> fmt::Result {
    let is_special = |c: char| is_space(c) || matches!(c, '{' | '}' | ',' | '"' | '\\');
    out.write_char('{')?;
    for (index, element) in elements.iter().enumerate() {
        out.write_str(if index == 0 { "" } else { "," })?;
        let text = element.to_text(ty);
        if element.is_null() {
            out.write_str("NULL")?;
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special)
        {
            write!(out, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))?;
        } else {
            out.write_str(&text)?;
        }
    }
    out.write_char('}')
}

pub(super) fn parse(ty: &Type, text: &str) -> Result<Vec<Value>> {
    let malformed = || {
        Error::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("malformed array literal: \"{text}\""),
        )
    };
    let trimmed = text.trim_matches(is_space);
    let is_bound = |c| matches!(c, '0'..='9' | ':' | '-' | '+');
    if trimmed.strip_prefix('[').is_some_and(|rest| {
        rest.starts_with(is_bound) && rest.trim_start_matches(is_bound).starts_with(']')
    }) {
        return Err(dimensions_unsupported());
    }
    let inside =
        trimmed.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?;
    let mut rest = inside.trim_start_matches(is_space);
    if rest.starts_with('{') {
        return Err(dimensions_unsupported());
    }
    let (mut elements, mut size) = (Vec::new(), 0);
    // A bad element is reported only if the array around it is well formed.
    let mut failure = None;
    while !rest.is_empty() {
        if !elements.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?.trim_start_matches(is_space);
        }
        if rest.starts_with('{') {
            return Err(dimensions_unsupported());
        }
        let element = match take_element(&mut rest).ok_or_else(malformed)? {
            Some(text) if failure.is_none() => {
                Value::parse_text(ty, &text).unwrap_or_else(|error| {
                    failure = Some(error);
                    Value::Null
                })
            }
            _ => Value::Null,
        };
        size += element.size_as_element();
        crate::check_size(size)?;
        elements.push(element);
    }
    failure.map_or(Ok(elements), Err)
}

/// Takes an element and the space after it: its text, or none for NULL. Fails if it is malformed.
fn take_element(rest: &mut &str) -> Option<Option<String>> {
    let quoted = rest.starts_with('"');
    let mut chars = rest[usize::from(quoted)..].chars();
    // Space at the end is dropped, unless it is quoted or escaped.
    let (mut text, mut kept, mut literal) = (String::new(), 0, quoted);
    loop {
        let before = chars.clone();
        match chars.next() {
            Some('\\') => {
                text.push(chars.next()?);
                (kept, literal) = (text.len(), true);
            }
            Some('"') if quoted => break,
            Some(',') | None if !quoted && kept > 0 => {
                chars = before;
                break;
            }
            Some('"' | '{' | '}' | ',') if !quoted => return None,
            next => {
                text.push(next?);
                kept = if quoted || !is_space(next?) { text.len() } else { kept };
            }
        }
    }
    *rest = chars.as_str().trim_start_matches(is_space);
    text.truncate(kept);
    Some((literal || !text.eq_ignore_ascii_case("null")).then_some(text))
}
