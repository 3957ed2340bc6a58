//! `LIKE`, `SIMILAR TO` and regular expressions.
//!
//! No pattern takes more time than its length times the text's, so regular expressions have no
//! backreferences or lookaround.

use std::cell::RefCell;
use std::rc::Rc;

use regex::{Captures, Regex, RegexBuilder};
use weir_types::{Error, HashMap, Result, SqlState, Value, check_size};

use super::array::collect;
use super::{Args, count, invalid, ok};
use crate::eval::decide;
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("~~(text, text) -> bool", |a| ok(like(a.text(0), a.text(1))?)),
    strict("!~~(text, text) -> bool", |a| ok(!like(a.text(0), a.text(1))?)),
    strict("~~*(text, text) -> bool", |a| ok(ilike(a.text(0), a.text(1))?)),
    strict("!~~*(text, text) -> bool", |a| ok(!ilike(a.text(0), a.text(1))?)),
    lenient("~~ ANY(text, text[]) -> bool", |a| quantified(a, true, like)),
    lenient("~~ ALL(text, text[]) -> bool", |a| quantified(a, false, like)),
    lenient("~~* ANY(text, text[]) -> bool", |a| quantified(a, true, ilike)),
    lenient("~~* ALL(text, text[]) -> bool", |a| quantified(a, false, ilike)),
    lenient("!~~ ALL(text, text[]) -> bool", |a| quantified(a, false, |text, pattern| Ok(!like(text, pattern)?))),
    lenient("!~~* ALL(text, text[]) -> bool", |a| quantified(a, false, |text, pattern| Ok(!ilike(text, pattern)?))),
    strict("like_escape(text, text) -> text", like_escape),
    strict("similar_to_escape(text, text?) -> text", similar_to_escape),

    strict("~(text, text) -> bool", |a| ok(regex(a, "")?.is_match(a.text(0)))),
    strict("!~(text, text) -> bool", |a| ok(!regex(a, "")?.is_match(a.text(0)))),
    strict("~*(text, text) -> bool", |a| ok(regex(a, "i")?.is_match(a.text(0)))),
    strict("!~*(text, text) -> bool", |a| ok(!regex(a, "i")?.is_match(a.text(0)))),
    strict("regexp_like(text, text, text?) -> bool", |a| ok(flagged(a)?.is_match(a.text(0)))),
    strict("regexp_count(text, text) -> int4", |a| count(regex(a, "")?.find_iter(a.text(0)).count())),
    strict("regexp_substr(text, text) -> text", |a| ok(regex(a, "")?.find(a.text(0)).map(|found| found.as_str()))),
    strict("regexp_match(text, text, text?) -> text[]", |a| flagged(a)?.captures(a.text(0)).map_or(Ok(Value::Null), |found| collect(groups(&found)))),
    strict("substring(text, text) -> text", |a| ok(regex(a, "")?.captures(a.text(0)).and_then(|found| groups(&found).next()))),
    strict("regexp_replace(text, text, text, text?) -> text", regexp_replace),
    strict("regexp_split_to_array(text, text, text?) -> text[]", regexp_split),
    strict("rows of regexp_split_to_table(text, text, text?) -> text[]", regexp_split),
];

fn ilike(text: &str, pattern: &str) -> Result<bool> {
    like(&text.to_ascii_lowercase(), &pattern.to_ascii_lowercase())
}

fn like(text: &str, pattern: &str) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    // Only the latest `%` ever needs to be given more of the text.
    let mut latest_wildcard = None;
    loop {
        let matched = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                latest_wildcard = Some((text.clone(), pattern.clone()));
                true
            }
            next if text.as_str().is_empty() => return Ok(next.is_none()),
            None => false,
            Some('_') => text.next().is_some(),
            Some('\\') => {
                let dangling = || {
                    Error::new(
                        SqlState::INVALID_ESCAPE_SEQUENCE,
                        "LIKE pattern must not end with escape character",
                    )
                };
                text.next() == Some(pattern.next().ok_or_else(dangling)?)
            }
            literal => text.next() == literal,
        };
        if !matched {
            let Some((from, after)) = &mut latest_wildcard else { return Ok(false) };
            from.next();
            (text, pattern) = (from.clone(), after.clone());
        }
    }
}

fn quantified(a: Args, any: bool, test: fn(&str, &str) -> Result<bool>) -> Result<Value> {
    let Some(patterns) = a.values[1].as_array() else { return Ok(Value::Null) };
    let pairs = patterns.iter().map(|pattern| a.maybe_text(0).zip(pattern.as_str()));
    decide(any, pairs.map(|pair| ok(pair.map(|(text, pattern)| test(text, pattern)).transpose()?)))
}

fn escape_character(a: Args) -> Result<Option<char>> {
    let mut chars = a.maybe_text(1).unwrap_or("\\").chars();
    match (chars.next(), chars.next()) {
        (only, None) => Ok(only),
        _ => Err(Error::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string")),
    }
}

/// Rewrites a `LIKE` pattern so that its escape character is the backslash.
fn like_escape(a: Args) -> Result<Value> {
    let escape = escape_character(a)?;
    let (mut out, mut chars) = (String::new(), a.text(0).chars());
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => out.extend(['\\'].into_iter().chain(chars.next())),
            '\\' => out.push_str("\\\\"),
            _ => out.push(c),
        }
    }
    check_size(out.len())?;
    ok(out)
}

/// Rewrites a `SIMILAR TO` pattern as a regular expression.
fn similar_to_escape(a: Args) -> Result<Value> {
    let escape = escape_character(a)?;
    let (mut out, mut chars, mut in_class) = ("^(?:".to_owned(), a.text(0).chars(), false);
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => {
                out.extend(chars.next().into_iter().flat_map(|next| ['\\', next]))
            }
            '%' if !in_class => out.push_str(".*"),
            '_' if !in_class => out.push('.'),
            '(' if !in_class => out.push_str("(?:"),
            '.' | '^' | '$' | '\\' if !in_class => out.extend(['\\', c]),
            _ => {
                in_class = c == '[' || in_class && c != ']';
                out.push(c);
            }
        }
    }
    check_size(out.len())?;
    ok(out + ")$")
}

/// How many compiled expressions a thread remembers, and how large each may be.
const REMEMBERED: usize = 32;
const MAX_COMPILED_BYTES: usize = 1 << 20;

thread_local! {
    /// Compiling costs far more than matching one row. What is remembered never changes a result.
    static COMPILED: RefCell<HashMap<(String, String), Rc<Regex>>> = RefCell::default();
}

fn flagged(a: Args) -> Result<Rc<Regex>> {
    regex(a, a.maybe_text(2).unwrap_or(""))
}

/// The expression in the second argument.
fn regex(a: Args, flags: &str) -> Result<Rc<Regex>> {
    COMPILED.with_borrow_mut(|compiled| {
        let key = (a.text(1).to_owned(), flags.to_owned());
        if let Some(regex) = compiled.get(&key) {
            return Ok(regex.clone());
        }
        let regex = Rc::new(compile(a.text(1), flags)?);
        if compiled.len() == REMEMBERED {
            compiled.clear();
        }
        compiled.insert(key, regex.clone());
        Ok(regex)
    })
}

fn compile(pattern: &str, flags: &str) -> Result<Regex> {
    let malformed = |why: &str| {
        Error::new(
            SqlState::INVALID_REGULAR_EXPRESSION,
            format!("invalid regular expression: {why}"),
        )
    };
    if pattern.len() > MAX_COMPILED_BYTES / 16 {
        return Err(malformed("regular expression is too complex"));
    }
    let mut builder = RegexBuilder::new(&translate(pattern));
    builder.size_limit(MAX_COMPILED_BYTES).dot_matches_new_line(true).nest_limit(64);
    for flag in flags.chars() {
        match flag {
            'i' | 'c' => builder.case_insensitive(flag == 'i'),
            'n' | 'm' | 's' => builder.multi_line(flag != 's').dot_matches_new_line(flag == 's'),
            'x' => builder.ignore_whitespace(true),
            _ => return Err(invalid(format!("invalid regular expression option: \"{flag}\""))),
        };
    }
    builder.build().map_err(|error| {
        let error = error.to_string();
        let why = error.rsplit_once("error: ").map_or(error.as_str(), |(_, why)| why);
        if why.contains("not supported") {
            Error::new(SqlState::FEATURE_NOT_SUPPORTED, why)
        } else {
            malformed(why)
        }
    })
}

/// Respells the escapes that mean something else to the regex library.
fn translate(pattern: &str) -> String {
    let (mut out, mut chars) = (String::new(), pattern.chars());
    while let Some(c) = chars.next() {
        match (c, if c == '\\' { chars.next() } else { None }) {
            (_, Some('d')) => out.push_str("[0-9]"),
            (_, Some('D')) => out.push_str("[^0-9]"),
            (_, Some('w')) => out.push_str("[[:word:]]"),
            (_, Some('W')) => out.push_str("[^[:word:]]"),
            (_, Some('y')) => out.push_str(r"\b"),
            (_, Some('Y')) => out.push_str(r"\B"),
            (_, Some('m')) => out.push_str(r"\b{start}"),
            (_, Some('M')) => out.push_str(r"\b{end}"),
            (_, Some('Z')) => out.push_str(r"\z"),
            (_, Some('b')) => out.push('\u{8}'),
            (_, Some(angle @ ('<' | '>'))) => out.push(angle),
            ('{', _) if !chars.as_str().starts_with(|c: char| c.is_ascii_digit()) => {
                out.push_str(r"\{")
            }
            (c, escaped) => out.extend([c].into_iter().chain(escaped)),
        }
    }
    out
}

/// What the groups matched, or the whole match if there are none.
fn groups(found: &Captures) -> impl Iterator<Item = Value> {
    found
        .iter()
        .skip(usize::from(found.len() > 1))
        .map(|group| group.map(|group| group.as_str()).into())
}

fn regexp_replace(a: Args) -> Result<Value> {
    let (text, flags) = (a.text(0), a.maybe_text(3).unwrap_or(""));
    let limit = if flags.contains('g') { usize::MAX } else { 1 };
    let (mut out, mut copied) = (String::new(), 0);
    for found in regex(a, &flags.replace('g', ""))?.captures_iter(text).take(limit) {
        out.push_str(&text[copied..found.get_match().start()]);
        copied = found.get_match().end();
        let mut template = a.text(2).chars();
        while let Some(c) = template.next() {
            match (c, if c == '\\' { template.next() } else { None }) {
                (_, Some('&')) => out.push_str(&found[0]),
                (_, Some(digit @ '1'..='9')) => {
                    out.extend(found.get(digit as usize - '0' as usize).map(|group| group.as_str()))
                }
                (_, Some('\\')) => out.push('\\'),
                (c, other) => out.extend([c].into_iter().chain(other)),
            }
            check_size(out.len())?;
        }
    }
    ok(out + &text[copied..])
}

fn regexp_split(a: Args) -> Result<Value> {
    let (text, regex) = (a.text(0), flagged(a)?);
    let delimiters = regex
        .find_iter(text)
        .map(|found| found.range())
        .filter(|at| at.start < text.len() && at.end > 0);
    let mut start = 0;
    collect(
        delimiters
            .chain(std::iter::once(text.len()..text.len()))
            .map(|at| text[std::mem::replace(&mut start, at.end)..at.start].into()),
    )
}
