//! `LIKE`, `SIMILAR TO` and regular expressions.
//!
//! Regular expressions have no backreferences or lookaround, which can take exponential time. What
//! can still take a pattern's length times the text's is paid for with fuel.

use std::ops::Range;
use std::rc::Rc;

use weir_types::{Error, Result, SqlState, Value, check_size, fuel};

use super::array::{collect, try_collect};
use super::ctype::{Alphabet, Ctype};
use super::matcher::{Found, Matcher, Wanted};
use super::regexp::translate;
use super::{Args, count, ok};
use crate::function::{Builtin, lenient, strict};
use crate::{Expr, Function};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("~~(text, text) -> bool", |a| ok(like(a.text(0), a.text(1))?)),
    strict("!~~(text, text) -> bool", |a| ok(!like(a.text(0), a.text(1))?)),
    strict("~~*(text, text) -> bool", |a| ok(ilike(a, a.text(0), a.text(1))?)),
    strict("!~~*(text, text) -> bool", |a| ok(!ilike(a, a.text(0), a.text(1))?)),
    lenient("~~ ANY(text, text[]) -> bool", |a| quantified(a, true, like)),
    lenient("~~ ALL(text, text[]) -> bool", |a| quantified(a, false, like)),
    lenient("~~* ANY(text, text[]) -> bool", |a| quantified(a, true, |text, pattern| ilike(a, text, pattern))),
    lenient("~~* ALL(text, text[]) -> bool", |a| quantified(a, false, |text, pattern| ilike(a, text, pattern))),
    lenient("!~~ ALL(text, text[]) -> bool", |a| quantified(a, false, |text, pattern| Ok(!like(text, pattern)?))),
    lenient("!~~* ALL(text, text[]) -> bool", |a| quantified(a, false, |text, pattern| Ok(!ilike(a, text, pattern)?))),
    strict("like_escape(text, text) -> text", like_escape),
    strict("similar_to_escape(text, text?) -> text", similar_to_escape),

    strict("~(text, text) -> bool", |a| ok(regex(a, "")?.is_match(a.text(0))?)),
    strict("!~(text, text) -> bool", |a| ok(!regex(a, "")?.is_match(a.text(0))?)),
    strict("~*(text, text) -> bool", |a| ok(regex(a, "i")?.is_match(a.text(0))?)),
    strict("!~*(text, text) -> bool", |a| ok(!regex(a, "i")?.is_match(a.text(0))?)),
    strict("regexp_like(text, text, text?) -> bool", |a| ok(flagged(a)?.is_match(a.text(0))?)),
    strict("regexp_count(text, text) -> int4", |a| count(regex(a, "")?.all(a.text(0), Wanted::Whole).try_fold(0, |count, found| found.map(|_| count + 1))?)),
    strict("regexp_substr(text, text) -> text", |a| ok(regex(a, "")?.first(a.text(0), Wanted::Whole)?.and_then(|found| found.group(0)))),
    strict("regexp_match(text, text, text?) -> text[]", |a| flagged(a)?.first(a.text(0), Wanted::Groups)?.map_or(Ok(Value::Null), |found| collect(groups(&found)))),
    strict("substring(text, text) -> text", |a| ok(regex(a, "")?.first(a.text(0), Wanted::Groups)?.and_then(|found| groups(&found).next()))),
    strict("regexp_replace(text, text, text, text?) -> text", regexp_replace),
    strict("regexp_split_to_array(text, text, text?) -> text[]", regexp_split),
    strict("rows of regexp_matches(text, text, text?) -> text[]", regexp_matches),
    strict("rows of regexp_split_to_table(text, text, text?) -> text[]", regexp_split),
    strict("plain pattern(T, text) -> T", plain_pattern),
];

/// If `function` takes text by a regular expression, has that among its `args` tested first. This is no part of the function
/// itself, since what release 0.2 has stored must go on working.
pub(crate) fn guard_pattern(function: Function, args: &mut [Expr], fold: fn(Expr) -> Expr) {
    let id = function.signature().id;
    let id = id.trim_start_matches("ascii ").trim_start_matches("rows of ");
    if id.starts_with("regexp_") && !id.starts_with("regexp_like") || id == "substring(text, text)"
    {
        let flags = args.get(if id.starts_with("regexp_replace") { 3 } else { 2 });
        let flags = flags.and_then(|it| it.as_literal()?.as_str()).unwrap_or_default();
        let flags = Expr::literal(flags.replace(|it| !matches!(it, 'q' | 'x'), ""));
        let pattern = std::mem::replace(&mut args[1], Expr::NULL);
        args[1] = fold(Expr::Call(Function::known("plain pattern(T, text)"), vec![pattern, flags]));
    }
}

/// Whether a call of `function` may depend on which characters have a case or a class. One with a constant regular
/// expression does not, unless that names a class or has options.
pub(crate) fn goes_by_cases(function: Function, args: &[Expr]) -> bool {
    let id = function.signature().id.trim_start_matches("ascii ");
    let name = id.split('(').next().unwrap_or_default();
    let takes_regex = matches!(name, "~" | "!~" | "substring") || name.contains("regexp_");
    if !takes_regex || id.contains("(citext") || !Ctype::matters_to(name, id) {
        return Ctype::matters_to(name, id);
    }
    let letter_follows = |text: &str, start: &str| {
        text.split(start).skip(1).any(|rest| rest.starts_with(char::is_alphabetic))
    };
    let is_plain = |arg: &Expr, test: &dyn Fn(&str) -> bool| {
        arg.as_literal().is_some_and(|it| it.as_str().is_none_or(test))
    };
    let flags = args.get(if name == "regexp_replace" { 3 } else { 2 });
    let names_class =
        |it: &str| it.contains("[:") || letter_follows(it, "\\") || letter_follows(it, "(?");
    !is_plain(&args[1], &|it| !names_class(it))
        || flags.is_some_and(|flags| !is_plain(flags, &|it| !it.contains(['i', 'x'])))
}

fn plain_pattern(a: Args) -> Result<Value> {
    let pattern = a.values[0].as_str().unwrap_or_default();
    if pattern.contains('?') && pattern.contains(')') {
        fuel::spend(64 * pattern.len() as u64)?;
        // The function itself reports any other fault.
        if translate(pattern, a.text(1), Alphabet::of("", a.ctype))
            .is_ok_and(|it| it.repeats_lazily)
        {
            let what = "taking text by a non-greedy regular expression that repeats a group";
            return Err(Error::unsupported(what));
        }
    }
    Ok(a.first())
}

fn ilike(a: Args, text: &str, pattern: &str) -> Result<bool> {
    like(&a.ctype.lowercase(text), &a.ctype.lowercase(pattern))
}

/// The pattern is cut at each `%` into segments. The first must match at the start and the last at
/// the end. Each of the others takes its earliest match, which leaves the most for those after it.
fn like(text: &str, pattern: &str) -> Result<bool> {
    let (first, mut rest) = segment(pattern);
    // Whether PostgreSQL notices an escape at the very end then depends on how it backtracks.
    if rest.is_some() && pattern.ends_with('\\') && matched_length(pattern).is_none() {
        return Err(Error::unsupported(
            "a LIKE pattern that has % and ends with its escape character",
        ));
    }
    let Some(mut text) = after_segment(text, first)? else { return Ok(false) };
    while let Some(pattern) = rest {
        let (segment, more) = segment(pattern);
        if more.is_none()
            && let Some(length) = matched_length(segment)
        {
            let start = text.char_indices().map(|(at, _)| at).chain([text.len()]).nth_back(length);
            return start
                .map_or(Ok(false), |at| Ok(after_segment(&text[at..], segment)?.is_some()));
        }
        let Some(after) = after_earliest(text, segment)? else { return Ok(false) };
        (text, rest) = (after, more);
    }
    Ok(text.is_empty())
}

/// What is before the first `%` that is not escaped, and what is after it.
fn segment(pattern: &str) -> (&str, Option<&str>) {
    let mut is_escaped = false;
    let wildcard = pattern.bytes().position(|byte| {
        let was_escaped = is_escaped;
        is_escaped = byte == b'\\' && !was_escaped;
        byte == b'%' && !was_escaped
    });
    wildcard.map_or((pattern, None), |at| (&pattern[..at], Some(&pattern[at + 1..])))
}

/// How many characters a segment matches, unless it ends in the middle of an escape.
fn matched_length(segment: &str) -> Option<usize> {
    let (mut chars, mut length) = (segment.chars(), 0);
    while let Some(c) = chars.next() {
        if c == '\\' {
            chars.next()?;
        }
        length += 1;
    }
    Some(length)
}

/// What follows a match of `segment` at the very start of `text`.
fn after_segment<'a>(text: &'a str, segment: &str) -> Result<Option<&'a str>> {
    let dangling = || {
        let message = "LIKE pattern must not end with escape character";
        Error::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
    };
    let (mut rest, mut wanted, mut matches) = (text.chars(), segment.chars(), true);
    while matches && let Some(c) = wanted.next() {
        matches = match (c, rest.next()) {
            (_, None) => false,
            ('_', _) => true,
            ('\\', Some(found)) => found == wanted.next().ok_or_else(dangling)?,
            (_, Some(found)) => found == c,
        };
    }
    fuel::spend(8 + 2 * (text.len() - rest.as_str().len()) as u64)?;
    Ok(matches.then_some(rest.as_str()))
}

/// What follows the earliest match of `segment` in `text`.
fn after_earliest<'a>(mut text: &'a str, segment: &str) -> Result<Option<&'a str>> {
    // The library finds plain text in linear time, so only what follows a `_` is ever tried twice.
    let (plain, rest) = segment.split_at(segment.find(['_', '\\']).unwrap_or(segment.len()));
    while let Some(at) = text.find(plain) {
        fuel::spend(32 + at as u64 + 4 * plain.len() as u64)?;
        if let Some(after) = after_segment(&text[at + plain.len()..], rest)? {
            return Ok(Some(after));
        }
        let Some(skipped) = text[at..].chars().next() else { break };
        text = &text[at + skipped.len_utf8()..];
    }
    Ok(None)
}

fn quantified(a: Args, any: bool, test: impl Fn(&str, &str) -> Result<bool>) -> Result<Value> {
    let Some(patterns) = a.values[1].as_array() else { return Ok(Value::Null) };
    let mut verdict = Some(!any);
    for pattern in patterns {
        fuel::spend(a.maybe_text(0).map_or(0, str::len) as u64)?;
        match a.maybe_text(0).zip(pattern.as_str()) {
            Some((text, pattern)) if test(text, pattern)? == any => return ok(any),
            Some(_) => {}
            None => verdict = None,
        }
    }
    ok(verdict)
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
    let (mut out, mut chars) = ("^(?:".to_owned(), a.text(0).chars());
    // An escaped quote marks each end of the part that `substring` would take.
    let mut markers = ["){1,1}?(", "){1,1}(?:"].into_iter();
    // How many brackets are open, and where the first was. Just after that, `]` is a character.
    let (mut depth, mut opened) = (0, 0);
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if depth == 0 => {
                    let message = "SQL regular expression may not contain more than two escape-double-quote separators";
                    out += markers.next().ok_or_else(|| {
                        Error::new(SqlState::INVALID_USE_OF_ESCAPE_CHARACTER, message)
                    })?;
                }
                next => out.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '[' => {
                opened = if depth == 0 { out.len() } else { opened };
                depth += 1;
                out.push(c);
            }
            ']' if depth > 0 => {
                depth -= usize::from(!matches!(&out[opened..], "[" | "[^"));
                out.push(c);
            }
            '\\' => out.push_str("\\\\"),
            '%' if depth == 0 => out.push_str(".*"),
            '_' if depth == 0 => out.push('.'),
            '(' if depth == 0 => out.push_str("(?:"),
            '.' | '^' | '$' if depth == 0 => out.extend(['\\', c]),
            _ => out.push(c),
        }
    }
    check_size(out.len())?;
    ok(out + ")$")
}

fn flagged(a: Args) -> Result<Rc<Matcher>> {
    regex(a, a.maybe_text(2).unwrap_or(""))
}

/// The expression in the second argument.
fn regex(a: Args, flags: &str) -> Result<Rc<Matcher>> {
    let pattern = a.text(1);
    let names_class = pattern.contains('\\') || pattern.contains("[:");
    let alphabet = Alphabet::of(if names_class { a.text(0) } else { "" }, a.ctype);
    Matcher::cached(pattern, flags, alphabet, || Matcher::new(translate(pattern, flags, alphabet)?))
}

/// What the groups matched, or the whole match if there are none.
fn groups(found: &Found) -> impl Iterator<Item = Value> {
    let count = found.group_count();
    (count.min(1)..=count).map(|number| found.group(number).into())
}

/// An item for each match, which is the array of its groups.
fn regexp_matches(a: Args) -> Result<Value> {
    let flags = a.maybe_text(2).unwrap_or("");
    let limit = if flags.contains('g') { usize::MAX } else { 1 };
    let regex = regex(a, &flags.replace('g', ""))?;
    let matches = regex.all(a.text(0), Wanted::Groups).take(limit);
    try_collect(matches.map(|found| collect(groups(&found?))))
}

fn regexp_replace(a: Args) -> Result<Value> {
    let (text, flags) = (a.text(0), a.maybe_text(3).unwrap_or(""));
    let limit = if flags.contains('g') { usize::MAX } else { 1 };
    let (mut out, mut copied) = (String::new(), 0);
    let names_group = |pair: &[u8]| matches!(pair, [b'\\', b'1'..=b'9']);
    let wanted = if a.text(2).as_bytes().windows(2).any(names_group) {
        Wanted::Groups
    } else {
        Wanted::Whole
    };
    for found in regex(a, &flags.replace('g', ""))?.all(text, wanted).take(limit) {
        let found = found?;
        fuel::spend(4 * a.text(2).len() as u64)?;
        out.push_str(&text[copied..found.whole.start]);
        copied = found.whole.end;
        let mut template = a.text(2).chars();
        while let Some(c) = template.next() {
            match (c, if c == '\\' { template.next() } else { None }) {
                (_, Some('&')) => out.extend(found.group(0)),
                (_, Some(digit @ '1'..='9')) => {
                    out.extend(found.group(digit as usize - '0' as usize))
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
    let (mut delimiters, mut last_end) = (Vec::new(), 0);
    for found in regex.all(text, Wanted::Whole) {
        let at = found?.whole;
        check_size(delimiters.len() * size_of::<Value>())?;
        // An empty match parts nothing at either end of the text, or just after another match.
        if std::mem::replace(&mut last_end, at.end) < at.end && at.start < text.len() {
            delimiters.push(at);
        }
    }
    delimiters.push(text.len()..text.len());
    let mut start = 0;
    let part = |at: Range<usize>| text[std::mem::replace(&mut start, at.end)..at.start].into();
    collect(delimiters.into_iter().map(part))
}
