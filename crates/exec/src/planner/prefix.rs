//! Turns a test of how a string starts into bounds, which an index can use.
//!
//! Strings are ordered by code point, so those with a prefix are one range. The test itself stays.

use weir_expr::{Comparison, Expr};
use weir_plan::Table;
use weir_types::Type;

/// Tests that every row of `table` passes if it passes `test`, which may be a `LIKE`, a `starts_with` or an anchored
/// regular expression.
pub(super) fn bounds_of_prefix(test: &Expr, table: &Table) -> Vec<Expr> {
    let Expr::Call(function, args) = test else { return Vec::new() };
    let [column @ Expr::Column(number), Expr::Literal(pattern)] = &args[..] else {
        return Vec::new();
    };
    let is_text = matches!(table.columns[*number].ty, Type::Text | Type::Varchar(_));
    let reader = reader_of(function.name()).zip(pattern.as_str().filter(|_| is_text));
    let prefix = reader.map(|(read, pattern)| read(pattern)).unwrap_or_default();
    let prefix = String::from_iter(prefix.chars().take(MAX_PREFIX_CHARS));
    if prefix.is_empty() {
        return Vec::new();
    }
    let bound = |comparison, edge: &str| column.clone().compare(comparison, Expr::literal(edge));
    let below = after(&prefix).map(|edge| bound(Comparison::Lt, &edge));
    [bound(Comparison::Ge, &prefix)].into_iter().chain(below).collect()
}

/// What finds the prefix in a pattern of that function.
pub(super) fn reader_of(function: &str) -> Option<fn(&str) -> String> {
    match function {
        "~~" => Some(of_like),
        "~" | "ascii ~" => Some(of_regular_expression),
        "starts_with" | "^@" => Some(str::to_owned),
        _ => None,
    }
}

/// More would hardly narrow the range.
const MAX_PREFIX_CHARS: usize = 200;

fn of_like(pattern: &str) -> String {
    let (mut chars, mut prefix) = (pattern.chars(), String::new());
    loop {
        match chars.next() {
            None | Some('%' | '_') => return prefix,
            Some('\\') => prefix.extend(chars.next()),
            Some(plain) => prefix.push(plain),
        }
    }
}

fn of_regular_expression(pattern: &str) -> String {
    let Some(rest) = pattern.strip_prefix('^').filter(|rest| !rest.contains('|')) else {
        return String::new();
    };
    let is_special = |c| r"\.[](){}*+?^$".contains(c);
    let (plain, rest) = rest.split_at(rest.find(is_special).unwrap_or(rest.len()));
    let mut prefix = plain.to_owned();
    // The last character may be optional. A comment may stand between it and what says so.
    if rest.starts_with(['*', '?', '{', '(']) {
        prefix.pop();
    }
    prefix
}

/// The least string that is greater than all which start with `prefix`, if there is one.
fn after(prefix: &str) -> Option<String> {
    let mut edge = prefix.to_owned();
    loop {
        if let Some(next) = (edge.pop()?..=char::MAX).nth(1) {
            edge.push(next);
            return Some(edge);
        }
    }
}

#[test]
fn a_prefix_is_only_what_every_match_starts_with() {
    assert_eq!([r"a\%b%c", "a_b", "%a", r"a\"].map(of_like), ["a%b", "a", "", "a"]);
    let patterns = ["^ab.c", "^ab*", "^ab{0,2}", "^ab+", "^a|b", "ab", r"^a\d"];
    assert_eq!(patterns.map(of_regular_expression), ["ab", "a", "a", "ab", "", "", "a"]);
    let edges = ["az", "a\u{d7ff}", "a\u{10ffff}", "\u{10ffff}"].map(after);
    assert_eq!(edges, [Some("a{".into()), Some("a\u{e000}".into()), Some("b".into()), None]);
}
