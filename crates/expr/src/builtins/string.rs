//! Functions of strings and of `bytea`. Positions count characters from one.

use base64::engine::general_purpose::{GeneralPurpose, PAD, STANDARD as BASE64};
use base64::{Engine, alphabet};
use md5::Md5;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use weir_types::{Charset, Error, Result, SqlState, Type, Value, check_size};

use super::{Args, count, invalid, ok};
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("||(text, text) -> text", |a| join(a.values, "")),
    strict("||(text, stringified) -> text", |a| join(a.values, "")),
    strict("||(stringified, text) -> text", |a| join(a.values, "")),
    lenient("concat(printed...) -> text", |a| join(a.values, "")),
    lenient("concat_ws(text, printed...) -> text", |a| a.maybe_text(0).map_or(Ok(Value::Null), |with| join(&a.values[1..], with))),
    lenient("format(text, printed?...) -> text", format),
    strict("length(text) -> int4", |a| count(a.text(0).chars().count())),
    strict("char_length(text) -> int4", |a| count(a.text(0).chars().count())),
    strict("character_length(text) -> int4", |a| count(a.text(0).chars().count())),
    strict("octet_length(text) -> int4", |a| count(a.text(0).len())),
    strict("lower(text) -> text", |a| ok(a.ctype.lowercase(a.text(0)))),
    strict("upper(text) -> text", |a| ok(a.ctype.uppercase(a.text(0)))),
    strict("initcap(text) -> text", |a| ok(a.ctype.initcap(a.text(0)))),
    strict("older upper(text, text) -> text", |a| ok(sparing(a, a.ctype.uppercase(a.text(0))))),
    strict("older initcap(text, text) -> text", |a| ok(sparing(a, a.ctype.initcap(a.text(0))))),
    strict("substr(text, int4, int4?) -> text", substring),
    strict("substring(text, int4, int4?) -> text", substring),
    strict("left(text, int4) -> text", |a| ok(split_at(a.text(0), a.int(1), a.int(1) < 0).0)),
    strict("right(text, int4) -> text", right),
    strict("overlay(text, text, int4, int4?) -> text", overlay),
    strict("strpos(text, text) -> int4", position),
    strict("position(text, text) -> int4", position),
    strict("starts_with(text, text) -> bool", |a| ok(a.text(0).starts_with(a.text(1)))),
    strict("^@(text, text) -> bool", |a| ok(a.text(0).starts_with(a.text(1)))),
    strict("btrim(text, text?) -> text", |a| ok(a.text(0).trim_matches(trimmed(a)))),
    strict("ltrim(text, text?) -> text", |a| ok(a.text(0).trim_start_matches(trimmed(a)))),
    strict("rtrim(text, text?) -> text", |a| ok(a.text(0).trim_end_matches(trimmed(a)))),
    strict("lpad(text, int4, text?) -> text", |a| pad(a).map(|(text, padding)| (padding + text).into())),
    strict("rpad(text, int4, text?) -> text", |a| pad(a).map(|(text, padding)| [text, &padding].concat().into())),
    strict("repeat(text, int4) -> text", repeat),
    strict("replace(text, text, text) -> text", replace),
    strict("translate(text, text, text) -> text", translate),
    strict("reverse(text) -> text", |a| ok(a.text(0).chars().rev().collect::<String>())),
    strict("split_part(text, text, int4) -> text", split_part),
    strict("ascii(text) -> int4", |a| ok(a.text(0).chars().next().map_or(0, |c| c as i64))),
    strict("chr(int4) -> text", chr),
    strict("to_hex(int4) -> text", |a| ok(format!("{:x}", a.int(0) as i32))),
    strict("to_hex(int8) -> text", |a| ok(format!("{:x}", a.int(0)))),
    strict("quote_ident(text) -> text", |a| ok(quote_ident(a.text(0)))),
    strict("quote_literal(text) -> text", |a| ok(quote_literal(a.maybe_text(0)))),
    lenient("quote_nullable(text) -> text", |a| ok(quote_literal(a.maybe_text(0)))),
    strict("quote_literal(stringified) -> text", |a| ok(quote_literal(a.maybe_text(0)))),
    lenient("quote_nullable(stringified) -> text", |a| ok(quote_literal(a.maybe_text(0)))),
    strict("md5(text) -> text", |a| ok(hex::encode(Md5::digest(a.text(0))))),

    strict("||(bytea, bytea) -> bytea", |a| check_size(a.bytes(0).len() + a.bytes(1).len()).and_then(|()| ok([a.bytes(0), a.bytes(1)].concat()))),
    strict("length(bytea) -> int4", |a| count(a.bytes(0).len())),
    strict("octet_length(bytea) -> int4", |a| count(a.bytes(0).len())),
    strict("substr(bytea, int4, int4?) -> bytea", sub_bytes),
    strict("substring(bytea, int4, int4?) -> bytea", sub_bytes),
    strict("md5(bytea) -> text", |a| ok(hex::encode(Md5::digest(a.bytes(0))))),
    strict("sha256(bytea) -> bytea", |a| ok(Sha256::digest(a.bytes(0)).to_vec())),
    strict("encode(bytea, text) -> text", encode),
    strict("decode(text, text) -> bytea", decode),
    strict("convert_to(text, name) -> bytea", |a| ok(Charset::named(a.text(1))?.encode(a.text(0))?.into_owned())),
    strict("convert_from(bytea, name) -> text", |a| Charset::named(a.text(1))?.decode(a.bytes(0)).and_then(|text| check_size(text.len()).map(|()| text.into()))),
];

/// Joins the values that are not NULL.
pub(super) fn join(values: &[Value], with: &str) -> Result<Value> {
    let parts: Vec<_> = values.iter().filter_map(Value::as_str).collect();
    check_size(parts.iter().map(|part| part.len() + with.len()).sum())?;
    ok(parts.join(with))
}

/// Splits a string `|count|` characters from its start or its end.
fn split_at(text: &str, count: i64, from_end: bool) -> (&str, &str) {
    let mut boundaries = text.char_indices().map(|(at, _)| at).chain([text.len()]);
    let count = count.unsigned_abs() as usize;
    text.split_at(if from_end {
        boundaries.nth_back(count).unwrap_or(0)
    } else {
        boundaries.nth(count).unwrap_or(text.len())
    })
}

fn right(a: Args) -> Result<Value> {
    if a.int(1) == i64::from(i32::MIN) {
        // PostgreSQL negates the count, which wraps around.
        return Err(Error::unsupported(format_args!("right() of {} characters", i32::MIN)));
    }
    ok(split_at(a.text(0), a.int(1), a.int(1) >= 0).1)
}

/// How much a substring skips, and then how much it takes.
fn extent(a: Args) -> Result<(i64, i64)> {
    let (start, length) = (a.int(1) - 1, a.maybe_int(2).unwrap_or(1 << 40));
    if length < 0 {
        return Err(negative_length());
    }
    Ok((start.max(0), (length + start.min(0)).max(0)))
}

fn negative_length() -> Error {
    Error::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

fn substring(a: Args) -> Result<Value> {
    let (skip, take) = extent(a)?;
    ok(split_at(split_at(a.text(0), skip, false).1, take, false).0)
}

fn sub_bytes(a: Args) -> Result<Value> {
    let (skip, take) = extent(a)?;
    Ok(Value::Bytes(a.bytes(0).iter().skip(skip as usize).take(take as usize).copied().collect()))
}

fn overlay(a: Args) -> Result<Value> {
    let (text, new, start) = (a.text(0), a.text(1), a.int(2) - 1);
    if start < 0 {
        return Err(negative_length());
    }
    let end = start + a.maybe_int(3).unwrap_or_else(|| new.chars().count() as i64);
    Value::int(Some(end + 1), &Type::Int4)?;
    check_size(2 * text.len() + new.len())?;
    ok([split_at(text, start, false).0, new, split_at(text, end.max(0), false).1].concat())
}

fn position(a: Args) -> Result<Value> {
    count(a.text(0).find(a.text(1)).map_or(0, |at| a.text(0)[..at].chars().count() + 1))
}

fn trimmed(a: Args) -> impl Fn(char) -> bool {
    let mut trimmed: SmallVec<[char; 8]> = a.maybe_text(1).unwrap_or(" ").chars().collect();
    trimmed.sort_unstable();
    move |c| trimmed.binary_search(&c).is_ok()
}

/// What is kept of a string, and what pads it.
fn pad(a: Args<'_>) -> Result<(&str, String)> {
    let length = a.int(1).max(0);
    let (text, fill) = (split_at(a.text(0), length, false).0, a.maybe_text(2).unwrap_or(" "));
    check_size(length as usize * fill.chars().map(char::len_utf8).max().unwrap_or(0))?;
    let padding = fill.chars().cycle();
    Ok((text, padding.take(length as usize - text.chars().count()).collect()))
}

fn repeat(a: Args) -> Result<Value> {
    let times = a.int(1).max(0) as usize;
    check_size(a.text(0).len().saturating_mul(times))?;
    ok(a.text(0).repeat(times))
}

fn replace(a: Args) -> Result<Value> {
    let (text, from, to) = (a.text(0), a.text(1), a.text(2));
    if from.is_empty() {
        return Ok(a.first());
    }
    check_size(
        text.len() + text.matches(from).count().saturating_mul(to.len().saturating_sub(from.len())),
    )?;
    ok(text.replace(from, to))
}

fn translate(a: Args) -> Result<Value> {
    let mut replacements = weir_types::HashMap::default();
    for (from, to) in
        a.text(1).chars().zip(a.text(2).chars().map(Some).chain(std::iter::repeat(None)))
    {
        replacements.entry(from).or_insert(to);
    }
    ok(a.text(0)
        .chars()
        .filter_map(|c| *replacements.get(&c).unwrap_or(&Some(c)))
        .collect::<String>())
}

fn split_part(a: Args) -> Result<Value> {
    let (text, delimiter) = (a.text(0), a.text(1));
    let part = match a.int(2) {
        0 => return Err(invalid("field position must not be zero")),
        field if delimiter.is_empty() => (field.abs() == 1).then_some(text),
        field @ 1.. => text.split(delimiter).nth(field as usize - 1),
        field => {
            let index = text.split(delimiter).count().checked_sub(field.unsigned_abs() as usize);
            index.and_then(|index| text.split(delimiter).nth(index))
        }
    };
    ok(part.unwrap_or(""))
}

fn chr(a: Args) -> Result<Value> {
    if a.int(0) < 0 {
        return Err(invalid("character number must be positive"));
    }
    let c = u32::try_from(a.int(0)).ok().and_then(char::from_u32).filter(|&c| c != '\0');
    let refused = || {
        Error::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("requested character not valid for encoding: {}", a.int(0)),
        )
    };
    ok(c.ok_or_else(refused)?.to_string())
}

/// The keywords that cannot stand everywhere as a name.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign \
    freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect \
    interval into is isnull join lateral leading least left like limit localtime localtimestamp national natural \
    nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay \
    placing position precision primary real references returning right row select session_user setof similar \
    smallint some substring symmetric system_user table tablesample then time timestamp to trailing treat trim true \
    union unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement \
    xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

/// An identifier, in quotes if it needs them.
pub fn quote_ident(name: &str) -> String {
    let plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'));
    if plain && !KEYWORDS.split(' ').any(|word| word == name) {
        name.to_owned()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}

fn quote_literal(text: Option<&str>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    format!(
        "{}'{}'",
        if text.contains('\\') { "E" } else { "" },
        text.replace('\'', "''").replace('\\', "\\\\")
    )
}

fn format(a: Args) -> Result<Value> {
    let Some(mut rest) = a.maybe_text(0) else { return Ok(Value::Null) };
    let (mut out, mut next) = (String::new(), 1);
    while let Some((plain, after)) = rest.split_once('%') {
        out.push_str(plain);
        let digits = after.len() - after.trim_start_matches(|c: char| c.is_ascii_digit()).len();
        let mut specifier = after.chars();
        if let (Ok(position @ 1..), Some(after)) =
            (after[..digits].parse::<i32>(), after[digits..].strip_prefix('$'))
        {
            (next, specifier) = (position as usize, after.chars());
        }
        let mut argument = || {
            let value =
                a.values.get(next).ok_or_else(|| invalid("too few arguments for format()"))?;
            next += 1;
            Ok::<_, Error>(value.as_str())
        };
        let unnamed = || {
            Error::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "null values cannot be formatted as an SQL identifier",
            )
        };
        match specifier.next() {
            Some('%') if digits == 0 => out.push('%'),
            Some('s') => out.push_str(argument()?.unwrap_or("")),
            Some('L') => out.push_str(&quote_literal(argument()?)),
            Some('I') => out.push_str(&quote_ident(argument()?.ok_or_else(unnamed)?)),
            Some('-' | '*' | '0'..='9') => return Err(Error::unsupported("a width in format()")),
            Some(other) => {
                return Err(invalid(format!("unrecognized format() type specifier \"{other}\"")));
            }
            None => return Err(invalid("unterminated format() type specifier")),
        }
        check_size(out.len())?;
        rest = specifier.as_str();
    }
    ok(out + rest)
}

fn encode(a: Args) -> Result<Value> {
    let bytes = a.bytes(0);
    check_size(2 * bytes.len())?;
    let escape = |&byte: &u8| match byte {
        b'\\' => "\\\\".to_owned(),
        0 | 128.. => format!("\\{byte:03o}"),
        _ => char::from(byte).to_string(),
    };
    // Fifty-seven bytes fill a line.
    let line = |chunk: &[u8]| BASE64.encode(chunk) + if chunk.len() == 57 { "\n" } else { "" };
    ok(match a.text(1).to_ascii_lowercase().as_str() {
        "hex" => hex::encode(bytes),
        "base64" => bytes.chunks(57).map(line).collect(),
        "escape" => bytes.iter().map(escape).collect(),
        _ => return Err(unknown_encoding(a)),
    })
}

fn decode(a: Args) -> Result<Value> {
    match a.text(1).to_ascii_lowercase().as_str() {
        "hex" => Value::parse_text(&Type::Bytea, &format!("\\x{}", a.text(0))),
        "base64" => decode_base64(a.text(0)),
        // As the text of a `bytea`, but for the prefix of hexadecimal.
        "escape" if a.text(0).starts_with("\\x") => {
            Err(Error::invalid_input(&Type::Bytea, a.text(0)))
        }
        "escape" => Value::parse_text(&Type::Bytea, a.text(0)),
        _ => Err(unknown_encoding(a)),
    }
}

fn decode_base64(text: &str) -> Result<Value> {
    // PostgreSQL ignores the unused bits of the last symbol.
    const LENIENT: GeneralPurpose =
        GeneralPurpose::new(&alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true));
    let symbols = text.replace([' ', '\t', '\n', '\r'], "");
    // It also reads on after padding, and garbles what it finds there.
    let unpadded = symbols.trim_end_matches('=');
    if unpadded.contains('=') || symbols.len() - unpadded.len() > 2 {
        return Err(Error::unsupported("base64 that goes on after its padding"));
    }
    ok(LENIENT.decode(symbols).map_err(|_| invalid("invalid base64 sequence"))?)
}

fn unknown_encoding(a: Args) -> Error {
    invalid(format!("unrecognized encoding: \"{}\"", a.text(1)))
}

/// `changed`, which has a character for each of the first argument's, but with the letters of the second left as they were.
fn sparing(a: Args, changed: String) -> String {
    let (text, letters) = (a.text(0), a.text(1));
    if text.is_ascii() {
        return changed;
    }
    let pairs = text.chars().zip(changed.chars());
    pairs.map(|(old, new)| if letters.contains(old) { old } else { new }).collect()
}
