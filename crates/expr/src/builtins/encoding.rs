//! Which calls would give something else in a database with another encoding than UTF-8.
//!
//! A function of text that is not listed here counts as one of its bytes. That costs a needless refusal at worst.

use crate::{Expr, Function};

/// What of its text a call goes by. Each is the same in fewer encodings than those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TextUse {
    /// Only whole strings, or ASCII.
    #[default]
    Strings,
    /// Where each character ends.
    Characters,
    /// The bytes of its characters, or their numbers.
    Bytes,
}

#[rustfmt::skip]
const OF_STRINGS: [&str; 19] = [
    "||", "^@", "concat_ws", "convert_to", "gen_salt", "like_escape", "lower", "lsn number", "name parts", "privileges in",
    "quote_ident", "quote_literal", "quote_nullable", "repeat", "replace", "split_part", "starts_with", "type named", "upper",
];

#[rustfmt::skip]
const OF_CHARACTERS: [&str; 22] = [
    "btrim", "char_length", "character_length", "format", "initcap", "left", "length", "lpad", "ltrim", "overlay", "position",
    "reverse", "right", "rows of string_to_table", "rpad", "rtrim", "similar_to_escape", "string_to_array", "strpos",
    "substr", "substring", "translate",
];

/// What a call of `function` with `args` goes by.
pub(crate) fn text_use(function: Function, args: &[Expr]) -> TextUse {
    let id = function.signature().id.trim_start_matches("ascii ");
    let (name, types) = id.split_once('(').unwrap_or((id, ""));
    // Beside a time or a document, text only names a field or a format.
    let names_a_part =
        ["date", "time", "interval", "json", "hstore"].iter().any(|it| types.contains(it));
    let is_of_text =
        ["text", "citext", "bpchar", "uuid, text"].iter().any(|it| types.starts_with(it));
    let has_no_wildcard =
        || args[1].as_literal().is_some_and(|it| it.as_str().is_some_and(|it| !it.contains('_')));
    match name {
        "chr" => TextUse::Bytes,
        _ if !is_of_text || names_a_part || OF_STRINGS.contains(&name) => TextUse::Strings,
        "btrim" | "ltrim" | "rtrim" if args.len() == 1 => TextUse::Strings,
        _ if name.contains("~~") && has_no_wildcard() => TextUse::Strings,
        _ if name.contains('~') || name.contains("regexp_") || OF_CHARACTERS.contains(&name) => {
            TextUse::Characters
        }
        _ => TextUse::Bytes,
    }
}
