//! The overloads of the extension `citext`. Each is a function of `text`, told to ignore case.

use weir_types::{Result, Value};

use super::Args;
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("~~(citext, citext) -> bool", like),
    strict("~~(citext, text) -> bool", like),
    strict("!~~(citext, citext) -> bool", |a| like(a).map(not)),
    strict("!~~(citext, text) -> bool", |a| like(a).map(not)),
    strict("~(citext, citext) -> bool", matches),
    strict("~(citext, text) -> bool", matches),
    strict("!~(citext, citext) -> bool", |a| matches(a).map(not)),
    strict("!~(citext, text) -> bool", |a| matches(a).map(not)),
    strict("regexp_match(citext, citext, text?) -> text[]", |a| flagged(a, 2, "regexp_match(text, text, text?)")),
    strict("regexp_replace(citext, citext, text, text?) -> text", |a| flagged(a, 3, REPLACE)),
    strict("regexp_split_to_array(citext, citext, text?) -> text[]", |a| flagged(a, 2, SPLIT)),
    strict("rows of regexp_matches(citext, citext, text?) -> text[]", |a| flagged(a, 2, "rows of regexp_matches(text, text, text?)")),
    strict("rows of regexp_split_to_table(citext, citext, text?) -> text[]", |a| flagged(a, 2, SPLIT)),
    strict("strpos(citext, citext) -> int4", |a| a.call("strpos(text, text)", &[0, 1].map(|at| a.ctype.lowercase(text(a, at)).into()))),
    strict("replace(citext, citext, citext) -> text", |a| a.call(REPLACE, &[text(a, 0).into(), escaped(a), text(a, 2).into(), "gi".into()])),
    strict("split_part(citext, citext, int4) -> text", split_part),
    strict("translate(citext, citext, text) -> text", translate),
];

const REPLACE: &str = "regexp_replace(text, text, text, text?)";
const SPLIT: &str = "regexp_split_to_array(text, text, text?)";

fn text(a: Args<'_>, index: usize) -> &str {
    a.maybe_text(index).unwrap_or_default()
}

fn not(value: Value) -> Value {
    (!value.is_true()).into()
}

fn like(a: Args) -> Result<Value> {
    a.call("~~*(text, text)", &[0, 1].map(|at| text(a, at).into()))
}

fn matches(a: Args) -> Result<Value> {
    a.call("~*(text, text)", &[0, 1].map(|at| text(a, at).into()))
}

/// Calls a function of regular expressions whose flags come after `count` other arguments.
fn flagged(a: Args, count: usize, signature: &str) -> Result<Value> {
    let flags = text(a, count);
    let flags = format!("{flags}{}", if flags.contains('c') { "" } else { "i" });
    a.call(
        signature,
        &Vec::from_iter((0..count).map(|at| text(a, at).into()).chain([flags.into()])),
    )
}

/// The regular expression that matches just the second argument.
fn escaped(a: Args) -> Value {
    let escape =
        |c: char| (c.is_ascii_punctuation() && c != '_').then_some('\\').into_iter().chain([c]);
    String::from_iter(text(a, 1).chars().flat_map(escape)).into()
}

fn split_part(a: Args) -> Result<Value> {
    let parts = a.call(SPLIT, &[text(a, 0).into(), escaped(a), "i".into()])?;
    let part = usize::try_from(a.int(2) - 1).ok().and_then(|at| parts.as_array()?.get(at));
    Ok(part.cloned().into())
}

fn translate(a: Args) -> Result<Value> {
    let cases = [a.ctype.lowercase(text(a, 1)), a.ctype.uppercase(text(a, 1))];
    cases.into_iter().try_fold(text(a, 0).into(), |subject, from| {
        a.call("translate(text, text, text)", &[subject, from.into(), a.values[2].clone()])
    })
}
