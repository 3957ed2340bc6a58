//! The text formats of arrays and records: `{1,NULL,"a b"}`, `{{1,2},{3,4}}` and `(1,,"a b")`.

use std::fmt::{self, Write};

use super::{bounds_unsupported, is_space};
use crate::array::{check_dimensions, dimensions};
use crate::{Error, Result, SqlState, Type, Value};

pub(super) fn write(out: &mut impl Write, ty: &Type, elements: &[Value]) -> fmt::Result {
    let is_special = |c: char| is_space(c) || matches!(c, '{' | '}' | ',' | '"' | '\\');
    out.write_char('{')?;
    for (index, element) in elements.iter().enumerate() {
        out.write_str(if index == 0 { "" } else { "," })?;
        if let Value::Array(inner) = element
            && *ty != Type::Int2Vector
        {
            write(out, ty, inner)?;
            continue;
        }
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

pub(super) fn write_record(out: &mut impl Write, ty: &Type, fields: &[Value]) -> fmt::Result {
    out.write_char('(')?;
    for (place, field) in fields.iter().enumerate() {
        out.write_str(if place == 0 { "" } else { "," })?;
        write_field(out, ty.field(place), field)?;
    }
    out.write_char(')')
}

/// Writes a field of a record, or a bound of a range.
pub(super) fn write_field(out: &mut impl Write, ty: &Type, field: &Value) -> fmt::Result {
    let is_special = |c: char| is_space(c) || matches!(c, '(' | ')' | ',' | '"' | '\\');
    let text = field.to_text(ty);
    if text.is_empty() && !field.is_null() || text.contains(is_special) {
        write!(out, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\""))
    } else {
        out.write_str(&text)
    }
}

/// Takes what [`write_field`] wrote: its text unless it is NULL, and which of the `ends` follows it.
pub(super) fn take_field(rest: &mut &str, ends: &[char]) -> Option<(Option<String>, char)> {
    let (mut chars, mut text, mut is_quoted) =
        (rest.char_indices().peekable(), String::new(), false);
    loop {
        match chars.next()? {
            (at, end) if !is_quoted && ends.contains(&end) => {
                *rest = &rest[at + 1..];
                return Some(((at > 0).then_some(text), end));
            }
            (_, '\\') => text.push(chars.next()?.1),
            (_, '"') if is_quoted && chars.next_if(|it| it.1 == '"').is_some() => text.push('"'),
            (_, '"') => is_quoted = !is_quoted,
            (_, other) => text.push(other),
        }
    }
}

/// Reads a record of a backup.
pub(super) fn parse_record(text: &str, fields: &[(String, Type)]) -> Result<Value> {
    let malformed = || {
        let message = format!("malformed record literal: \"{text}\"");
        Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    };
    let mut rest =
        text.strip_prefix(if fields.is_empty() { "()" } else { "(" }).ok_or_else(malformed)?;
    let read = |(nth, (_, ty)): (usize, &(String, Type))| {
        let field = take_field(&mut rest, &[',', ')']);
        let (field, _) =
            field.filter(|it| (it.1 == ')') == (nth == fields.len())).ok_or_else(malformed)?;
        field.map_or(Ok(Value::Null), |text| Value::parse_backed_up(ty, &text))
    };
    let values = (1..).zip(fields).map(read).collect::<Result<_>>()?;
    if rest.is_empty() { Ok(Value::Record(values)) } else { Err(malformed()) }
}

/// Reads an array, each of whose elements `read` makes of its text.
pub(super) fn parse(text: &str, read: &dyn Fn(&str) -> Result<Value>) -> Result<Value> {
    let mut parser = Parser { text, rest: text, read, size: 0, failure: None };
    let bounds = parser.bounds()?;
    let array = parser.level(1)?;
    let lengths = dimensions(&array).into_iter().map(|length| length as i64);
    let fits = bounds.is_empty() || bounds.iter().map(|(low, high)| high - low + 1).eq(lengths);
    if !fits || !parser.rest.is_empty() {
        return Err(parser.malformed());
    }
    if bounds.iter().any(|&(low, _)| low != 1) {
        return Err(bounds_unsupported());
    }
    parser.failure.map_or(Ok(array.into()), Err)
}

struct Parser<'a> {
    text: &'a str,
    rest: &'a str,
    read: &'a dyn Fn(&str) -> Result<Value>,
    size: usize,
    /// A bad element is reported only if the array around it is well formed.
    failure: Option<Error>,
}

impl Parser<'_> {
    fn malformed(&self) -> Error {
        let message = format!("malformed array literal: \"{}\"", self.text);
        Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    }

    /// Takes `mark`, if it is next, with the space around it.
    fn eat(&mut self, mark: char) -> bool {
        let after = self.rest.trim_start_matches(is_space).strip_prefix(mark);
        after.map(|after| self.rest = after.trim_start_matches(is_space)).is_some()
    }

    fn expect(&mut self, mark: char) -> Result<()> {
        if self.eat(mark) { Ok(()) } else { Err(self.malformed()) }
    }

    /// Reads the `[1:2][1:3]=` that may come first.
    fn bounds(&mut self) -> Result<Vec<(i64, i64)>> {
        let mut bounds = Vec::new();
        while let Some(after) = self.rest.trim_start_matches(is_space).strip_prefix('[') {
            check_dimensions(bounds.len() + 1)?;
            let is_bound = |c| matches!(c, '0'..='9' | ':' | '-' | '+');
            let split = after.split_once(']').filter(|(it, _)| it.chars().all(is_bound));
            let (inside, rest) = split.ok_or_else(|| self.malformed())?;
            let (low, high) = inside.split_once(':').unwrap_or(("1", inside));
            let (Ok(low), Ok(high)) = (low.parse::<i32>(), high.parse::<i32>()) else {
                return Err(if inside.is_empty() {
                    self.malformed()
                } else {
                    bounds_unsupported()
                });
            };
            if high < low {
                let message = "upper bound cannot be less than lower bound";
                return Err(Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
            }
            bounds.push((low.into(), high.into()));
            self.rest = rest;
        }
        if !bounds.is_empty() {
            self.expect('=')?;
        }
        Ok(bounds)
    }

    /// Reads from an opening brace to its closing one.
    fn level(&mut self, depth: usize) -> Result<Vec<Value>> {
        check_dimensions(depth)?;
        self.expect('{')?;
        self.size += 2 * size_of::<Value>();
        let mut items: Vec<Value> = Vec::new();
        while !self.eat('}') {
            if !items.is_empty() {
                self.expect(',')?;
            }
            let item = match self.rest.starts_with('{') {
                true => self.level(depth + 1)?.into(),
                false => self.element()?,
            };
            let shape = |item: &Value| item.as_array().map(dimensions);
            if items.first().is_some_and(|first| shape(first) != shape(&item)) {
                return Err(self.malformed());
            }
            items.push(item);
        }
        if items.is_empty() && depth > 1 { Err(self.malformed()) } else { Ok(items) }
    }

    fn element(&mut self) -> Result<Value> {
        let element = match take_element(&mut self.rest).ok_or_else(|| self.malformed())? {
            Some(text) if self.failure.is_none() => (self.read)(&text).unwrap_or_else(|error| {
                self.failure = Some(error);
                Value::Null
            }),
            _ => Value::Null,
        };
        self.size += element.size_as_element();
        crate::check_size(self.size).map(|()| element)
    }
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
            Some(',' | '}') if !quoted && kept > 0 => {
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
