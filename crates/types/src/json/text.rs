//! The type `json`, whose values are text that is kept exactly as it was written.
//!
//! Its spacing, its repeated names and the spelling of its numbers all survive, because nothing here
//! builds a tree: a part of a document is a slice of its text.

use super::{Json, too_deep};
use crate::{Error, Result, SqlState, Type, Value, check_size};

/// The text of one valid value, with no space around it.
#[derive(Clone, Copy, Debug)]
pub struct JsonText<'a>(&'a str);

fn invalid() -> Error {
    Error::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
}

impl<'a> JsonText<'a> {
    /// Checks the syntax and the depth. What an escape or a number stands for is not looked at.
    pub fn new(text: &'a str) -> Result<Self> {
        let mut scanner = Scanner(text);
        let value = scanner.value(0)?;
        if scanner.rest().is_empty() { Ok(value) } else { Err(invalid()) }
    }

    /// A document that was put together from others as a value, unless it could not be read back.
    pub fn into_value(text: String) -> Result<Value> {
        check_size(text.len())?;
        JsonText::new(&text)?;
        Ok(text.into())
    }

    /// A SQL value as a document, as `to_json` writes it.
    pub fn of(value: &Value, ty: &Type) -> Result<String> {
        Ok(match (value, ty) {
            (Value::Text(text), Type::Json) => text.to_string(),
            (Value::Float(float), _) if float.is_finite() => value.to_text(ty),
            (Value::Array(elements), _) => {
                let element = ty.element().unwrap_or(&Type::Int2);
                let ty = if crate::array::is_nested(elements) { ty } else { element };
                let mut text = String::from("[");
                for (index, element) in elements.iter().enumerate() {
                    text.push_str(if index == 0 { "" } else { "," });
                    text.push_str(&Self::of(element, ty)?);
                    check_size(text.len())?;
                }
                text + "]"
            }
            (Value::Record(all), _) if let Some(fields) = ty.fields() => {
                let mut text = String::from("{");
                for (field, (name, ty)) in all.iter().zip(&*fields) {
                    text.push_str(if text.len() == 1 { "" } else { "," });
                    text += &format!("{}:{}", Json::String(name.into()), Self::of(field, ty)?);
                    check_size(text.len())?;
                }
                text + "}"
            }
            _ => Json::of(value, ty)?.to_string(),
        })
    }

    /// Its text.
    pub fn as_str(self) -> &'a str {
        self.0
    }

    /// What `json_typeof` calls it.
    pub fn kind(self) -> &'static str {
        match self.0.as_bytes()[0] {
            b'{' => "object",
            b'[' => "array",
            b'"' => "string",
            b't' | b'f' => "boolean",
            b'n' => "null",
            _ => "number",
        }
    }

    /// What `->>` gives: a string without its quotes, NULL for `null`, and otherwise the text.
    pub fn unquoted(self) -> Result<Value> {
        Ok(match self.kind() {
            "null" => Value::Null,
            "string" => self.0.parse::<Json>()?.unquoted(),
            _ => self.0.into(),
        })
    }

    /// Fails if any string in it has an escape that stands for no character that text can hold.
    pub fn check_escapes(self) -> Result<Self> {
        let mut rest = if self.0.contains("\\u") { self.0 } else { "" };
        while let Some(start) = rest.find('"') {
            let mut scanner = Scanner(&rest[start..]);
            scanner.value(0)?.unquoted()?;
            rest = scanner.0;
        }
        Ok(self)
    }

    /// The elements of an array, or nothing if it is not one.
    pub fn elements(self) -> impl Iterator<Item = Self> {
        self.items('[')
    }

    /// The names and values of an object, repeats included, or nothing if it is not one.
    pub fn members(self) -> impl Iterator<Item = (Self, Self)> {
        let mut items = self.items('{');
        std::iter::from_fn(move || items.next().zip(items.next()))
    }

    fn items(self, open: char) -> impl Iterator<Item = Self> {
        let mut scanner = Scanner(self.0.strip_prefix(open).unwrap_or_default());
        std::iter::from_fn(move || {
            let _ = scanner.eat(",") || scanner.eat(":");
            // The text is valid, so only the closing bracket is not a value.
            scanner.value(0).ok()
        })
    }
}

/// The text that is yet to be read.
struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    fn rest(&mut self) -> &'a str {
        self.0 = self.0.trim_start_matches([' ', '\t', '\n', '\r']);
        self.0
    }

    fn eat(&mut self, token: &str) -> bool {
        self.rest().strip_prefix(token).map(|rest| self.0 = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        if self.eat(token) { Ok(()) } else { Err(invalid()) }
    }

    fn value(&mut self, depth: usize) -> Result<JsonText<'a>> {
        let start = self.rest();
        if self.eat("\"") {
            self.string()?;
        } else if self.eat("[") {
            self.list(depth, "]")?;
        } else if self.eat("{") {
            self.list(depth, "}")?;
        } else if !["null", "true", "false"].iter().any(|word| self.eat(word)) {
            self.number()?;
        }
        Ok(JsonText(&start[..start.len() - self.0.len()]))
    }

    fn list(&mut self, depth: usize, close: &str) -> Result<()> {
        if depth == Json::MAX_DEPTH {
            return Err(too_deep());
        }
        let mut is_first = true;
        while !self.eat(close) {
            if !std::mem::take(&mut is_first) {
                self.expect(",")?;
            }
            if close == "}" {
                self.expect("\"")?;
                self.string()?;
                self.expect(":")?;
            }
            self.value(depth + 1)?;
        }
        Ok(())
    }

    /// Passes over what follows an opening quote.
    fn string(&mut self) -> Result<()> {
        loop {
            let plain = self.0.find(|c| matches!(c, '"' | '\\' | ..' ')).ok_or_else(invalid)?;
            let length = match &self.0.as_bytes()[plain..] {
                [b'"', ..] => {
                    self.0 = &self.0[plain + 1..];
                    return Ok(());
                }
                [b'\\', b'u', a, b, c, d, ..]
                    if [a, b, c, d].iter().all(|d| d.is_ascii_hexdigit()) =>
                {
                    6
                }
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                _ => return Err(invalid()),
            };
            self.0 = &self.0[plain + length..];
        }
    }

    fn number(&mut self) -> Result<()> {
        fn digits(text: &str) -> Result<&str> {
            let rest = text.trim_start_matches(|c: char| c.is_ascii_digit());
            if rest.len() < text.len() { Ok(rest) } else { Err(invalid()) }
        }
        let unsigned = self.0.strip_prefix('-').unwrap_or(self.0);
        let mut rest = unsigned.strip_prefix('0').map_or_else(|| digits(unsigned), Ok)?;
        if let Some(fraction) = rest.strip_prefix('.') {
            rest = digits(fraction)?;
        }
        if let Some(exponent) = rest.strip_prefix(['e', 'E']) {
            rest = digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent))?;
        }
        self.0 = rest;
        Ok(())
    }
}
