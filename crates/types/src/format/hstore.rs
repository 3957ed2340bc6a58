//! The text and binary formats of `hstore`. Its keys are in the order of a `jsonb` object's, which is how it is held.

use std::fmt::{self, Write};

use bytes::{Buf, BufMut, BytesMut};

use super::binary::{malformed, take_item, write_item};

use crate::{Error, Json, Result, SqlState, Text, Type, Value, check_size};

impl Value {
    /// The `hstore` of these keys and values, which are strings or NULL. Of equal keys, the first counts.
    pub fn hstore(pairs: impl IntoIterator<Item = Result<(Value, Value)>>) -> Result<Value> {
        let (mut members, mut size) = (Vec::new(), 0);
        for pair in pairs {
            let (Value::Text(key), value) = pair? else {
                return Err(Error::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "null value not allowed for hstore key",
                ));
            };
            size += size_of::<(Text, Json)>() + key.len() + value.heap_size();
            check_size(size)?;
            members.push((
                key,
                if let Value::Text(text) = value { Json::String(text) } else { Json::Null },
            ));
        }
        Json::object(members.into_iter().rev()).into_value()
    }
}

/// To this type alone, the vertical tab is a letter.
fn is_space(c: char) -> bool {
    c.is_ascii_whitespace()
}

pub(super) fn parse(mut rest: &str) -> Result<Value> {
    Value::hstore(std::iter::from_fn(|| {
        rest = rest.trim_start_matches(is_space);
        let invalid = || Error::new(SqlState::SYNTAX_ERROR, "syntax error in hstore");
        (!rest.is_empty()).then(|| take_pair(&mut rest).ok_or_else(invalid))
    }))
}

/// Takes `key => value`, and the comma after it.
fn take_pair(rest: &mut &str) -> Option<(Value, Value)> {
    let key = take_word(rest, '=').filter(|(text, is_quoted)| *is_quoted || !text.is_empty())?.0;
    *rest = rest.strip_prefix("=>")?.trim_start_matches(is_space);
    let (value, is_quoted) = take_word(rest, ',')?;
    if !rest.is_empty() {
        *rest = rest.strip_prefix(',')?;
    }
    Some((
        key.into(),
        Some(value).filter(|it| is_quoted || !it.eq_ignore_ascii_case("null")).into(),
    ))
}

/// Takes a word and the space after it, and says whether it was quoted. If not, it stops at `end`.
fn take_word(rest: &mut &str, end: char) -> Option<(String, bool)> {
    let (is_quoted, mut text) = (rest.chars().next()? == '"', String::new());
    let mut chars = rest[usize::from(is_quoted)..].chars();
    let after = loop {
        let here = chars.as_str();
        match chars.next() {
            Some('\\') => text.push(chars.next()?),
            Some('"') if is_quoted => break chars.as_str(),
            // A value may begin with a comma.
            Some(c) if is_quoted || c != end && !is_space(c) || c == ',' && text.is_empty() => {
                text.push(c)
            }
            _ if is_quoted => return None,
            _ => break here,
        }
    };
    *rest = after.trim_start_matches(is_space);
    Some((text, is_quoted))
}

pub(super) fn write(out: &mut impl Write, store: &Json) -> fmt::Result {
    let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    store.members().iter().enumerate().try_for_each(|(nth, (key, value))| {
        let value = value.unquoted().as_str().map_or("NULL".to_owned(), quoted);
        write!(out, "{}{}=>{value}", if nth == 0 { "" } else { ", " }, quoted(key))
    })
}

pub(super) fn parse_binary(mut bytes: &[u8]) -> Result<Value> {
    let count = bytes.try_get_u32().map_err(|_| malformed())?;
    let mut item = || take_item(&Type::Text, &mut bytes);
    let store = Value::hstore((0..count).map(|_| Ok((item()?, item()?))))?;
    if bytes.is_empty() { Ok(store) } else { Err(malformed()) }
}

pub(super) fn write_binary(store: &Json, out: &mut BytesMut) {
    out.put_i32(store.members().len() as i32);
    for (key, value) in store.members() {
        write_item(&Type::Text, &Value::Text(key.clone()), out);
        write_item(&Type::Text, &value.unquoted(), out);
    }
}
