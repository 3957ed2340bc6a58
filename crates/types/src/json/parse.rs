//! Reading JSON, keeping every digit of its numbers, and refusing what nests too deeply.

use std::str::FromStr;

use super::{Json, too_deep};
use crate::{Error, Result, SqlState, Text, check_size};

const SPACE: [char; 4] = [' ', '\t', '\n', '\r'];

struct Parser<'a> {
    rest: &'a str,
    /// The digits that the numbers so far would print, since `1e100000` is short to write.
    digits: usize,
    /// Of all arrays and objects so far. Each takes many times the two bytes that can spell it.
    items: usize,
}

fn invalid() -> Error {
    Error::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
}

impl FromStr for Json {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parser = Parser { rest: text, digits: 0, items: 0 };
        let json = parser.value(0)?;
        if parser.rest.trim_start_matches(SPACE).is_empty() { Ok(json) } else { Err(invalid()) }
    }
}

impl Parser<'_> {
    fn eat(&mut self, token: &str) -> bool {
        self.rest = self.rest.trim_start_matches(SPACE);
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        if self.eat(token) { Ok(()) } else { Err(invalid()) }
    }

    fn value(&mut self, depth: usize) -> Result<Json> {
        Ok(if self.eat("\"") {
            Json::String(self.string()?)
        } else if self.eat("[") {
            Json::Array(self.list(depth, "]", |parser| parser.value(depth + 1))?)
        } else if self.eat("{") {
            Json::object(self.list(depth, "}", |parser| parser.member(depth + 1))?)
        } else if self.eat("null") {
            Json::Null
        } else if self.eat("true") {
            Json::Bool(true)
        } else if self.eat("false") {
            Json::Bool(false)
        } else {
            self.number()?
        })
    }

    fn list<T>(
        &mut self,
        depth: usize,
        close: &str,
        item: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        if depth == Json::MAX_DEPTH {
            return Err(too_deep());
        }
        let mut items = Vec::new();
        while !self.eat(close) {
            if !items.is_empty() {
                self.expect(",")?;
            }
            self.items += 1;
            check_size(self.items * size_of::<Json>())?;
            items.push(item(self)?);
        }
        // Its memory is counted by its length.
        items.shrink_to_fit();
        Ok(items)
    }

    fn member(&mut self, depth: usize) -> Result<(Text, Json)> {
        self.expect("\"")?;
        let name = self.string()?;
        self.expect(":")?;
        Ok((name, self.value(depth)?))
    }

    fn number(&mut self) -> Result<Json> {
        let end = self.rest.find(|c| !matches!(c, '0'..='9' | 'a'..='z' | 'A'..='Z' | '-' | '+' | '.' | '_' | '\u{80}'..));
        let (text, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        self.rest = rest;
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let mut parts = unsigned.split('.');
        let leading_zero = matches!(unsigned.as_bytes(), [b'0', b'0'..=b'9', ..]);
        if leading_zero || !parts.all(|part| part.starts_with(|c: char| c.is_ascii_digit())) {
            return Err(invalid());
        }
        let number = Json::Number(text.parse()?);
        self.digits += number.digits();
        check_size(self.digits)?;
        Ok(number)
    }

    /// Reads what follows an opening quote.
    fn string(&mut self) -> Result<Text> {
        let mut text = String::new();
        loop {
            let plain = self.rest.find(|c| matches!(c, '"' | '\\' | ..' ')).ok_or_else(invalid)?;
            text.push_str(&self.rest[..plain]);
            self.rest = &self.rest[plain..];
            match self.next()? {
                '"' => return Ok(text.into()),
                '\\' => text.push(self.escape()?),
                _ => return Err(invalid()),
            }
        }
    }

    fn next(&mut self) -> Result<char> {
        let next = self.rest.chars().next().ok_or_else(invalid)?;
        self.rest = &self.rest[next.len_utf8()..];
        Ok(next)
    }

    fn escape(&mut self) -> Result<char> {
        Ok(match self.next()? {
            same @ ('"' | '\\' | '/') => same,
            'b' => '\u{8}',
            'f' => '\u{c}',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'u' => {
                let first = self.code_unit()?;
                if first == 0 {
                    return Err(Error::new(
                        SqlState::UNTRANSLATABLE_CHARACTER,
                        "unsupported Unicode escape sequence",
                    ));
                }
                let paired = (0xd800..0xdc00).contains(&first)
                    && self.next()? == '\\'
                    && self.next()? == 'u';
                let second = if paired { Some(self.code_unit()?) } else { None };
                char::decode_utf16([first].into_iter().chain(second))
                    .next()
                    .and_then(Result::ok)
                    .ok_or_else(invalid)?
            }
            _ => return Err(invalid()),
        })
    }

    fn code_unit(&mut self) -> Result<u16> {
        (0..4).try_fold(0, |unit, _| {
            Ok(unit << 4 | self.next()?.to_digit(16).ok_or_else(invalid)? as u16)
        })
    }
}
