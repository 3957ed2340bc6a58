//! Lifts the keys out of a SELECT's text, so that reads which differ only in them share one plan.
//!
//! Only a plain integer or string is lifted that is the whole right side of a comparison, or is in a list of `IN`.
//! It becomes a parameter of the type that the literal has, so the statement means the same. Text with
//! anything that this scan could misread is left alone.

use std::fmt::Write;

use weir_types::datetime::Zone;
use weir_types::{Type, Value};

/// A text with parameters where another had literals.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Template<'a> {
    pub text: String,
    pub types: Vec<Type>,
    pub literals: Vec<&'a str>,
}

impl Template<'_> {
    /// The literals as values of the `types` that their parameters were bound to.
    pub fn values(&self, types: &[Type], zone: &Zone) -> Option<Vec<Value>> {
        let typed = types.iter().zip(&self.literals);
        typed.map(|(ty, literal)| Value::parse_text_in(ty, literal, zone).ok()).collect()
    }
}

/// The longest list of `IN` that is lifted. Each length is a statement of its own.
const MAX_LISTED: usize = 64;
/// The types that drivers cast strings to, for which a parameter is sure to be read as the literal would be.
const PLAIN_CASTS: [&str; 4] = ["uuid", "timestamptz", "timestamp", "date"];

/// Whether `text` may be a query.
pub(crate) fn is_select(text: &str) -> bool {
    let text = text.trim_start();
    let text = after_comment(text).unwrap_or(text).trim_start();
    ["select", "with"].iter().any(|word| strip_word(text, word).is_some())
}

fn strip_word<'t>(text: &'t str, word: &str) -> Option<&'t str> {
    let (start, rest) = text.split_at_checked(word.len())?;
    start.eq_ignore_ascii_case(word).then_some(rest)
}

/// What follows the comment that `text` starts with, unless that has another within it.
fn after_comment(text: &str) -> Option<&str> {
    let text = text.strip_prefix("/*")?;
    let end = text.find("*/")?;
    (!text[..=end].contains("/*")).then(|| &text[end + 2..])
}

fn is_of_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

pub(crate) fn lift(text: &str) -> Option<Template<'_>> {
    if !is_select(text) || text.contains(['$', '\\']) || text.contains("--") {
        return None;
    }
    let mut template =
        Template { text: String::with_capacity(text.len() + 8), ..Template::default() };
    let mut rest = text;
    let is_mark = |byte| matches!(byte, b'=' | b'<' | b'>' | b'(' | b'/' | b'\'' | b'"');
    while let Some(at) = rest.bytes().position(is_mark) {
        let (before, marked) = rest.split_at(at);
        template.text.push_str(before);
        let mark = marked.as_bytes()[0] as char;
        let last = template.text.trim_ascii_end();
        let word = &last[last.len() - last.bytes().rev().take_while(|&b| is_of_word(b)).count()..];
        // Two like expressions are one key of a grouping set, and would not be with a parameter each.
        if ["rollup", "cube", "sets"].iter().any(|it| word.eq_ignore_ascii_case(it)) {
            return None;
        }
        let length = match mark {
            '/' if marked.starts_with("/*") => {
                // A comment often has the id of a request. One between two strings must keep them apart.
                rest = after_comment(marked)?;
                template.text.push_str("/**/");
                continue;
            }
            // A doubled quote reads as two quoted stretches in a row, which comes to the same.
            '\'' | '"' => 2 + marked[1..].find(mark)?,
            '=' | '<' | '>' => marked.bytes().take_while(|byte| b"=<>".contains(byte)).count(),
            _ => 1,
        };
        let (token, after) = marked.split_at(length);
        // As in `->`, or in `1=1`, which is better folded.
        let is_other = template.text.ends_with(['-', '@', '#', '|', '&', '~', '*'])
            || word.starts_with(|c: char| c.is_ascii_digit());
        let is_list = token == "(" && word.eq_ignore_ascii_case("in");
        template.text.push_str(token);
        rest = match token {
            "=" | "<" | ">" | "<=" | ">=" | "<>" if !is_other => template.lift_one(after),
            _ if is_list => template.lift_list(after),
            _ => None,
        }
        .unwrap_or(after);
    }
    template.text.push_str(rest);
    (!template.literals.is_empty()).then_some(template)
}

impl<'a> Template<'a> {
    /// Lifts the literal that `text` starts with, unless what follows could extend it. Gives what follows.
    fn lift_one(&mut self, text: &'a str) -> Option<&'a str> {
        let (literal, ty, after) = literal(text)?;
        let cast = after.strip_prefix("::").filter(|_| ty == Type::Unknown);
        let cast = cast.and_then(|name| PLAIN_CASTS.iter().find_map(|ty| strip_word(name, ty)));
        let last = cast.unwrap_or(after);
        let next = last.trim_ascii_start();
        let ends = match next.bytes().next() {
            None | Some(b')' | b';') => true,
            Some(b'/') => {
                after_comment(next).is_some_and(|end| matches!(end.trim_ascii(), "" | ";"))
            }
            Some(byte) => byte.is_ascii_alphabetic() && next.len() < last.len(),
        };
        ends.then(|| self.push(literal, ty)).map(|()| after)
    }

    /// Likewise for a list of literals, up to its closing parenthesis.
    fn lift_list(&mut self, mut text: &'a str) -> Option<&'a str> {
        let mut items = Vec::new();
        let after = loop {
            let (literal, ty, after) = literal(text).filter(|_| items.len() < MAX_LISTED)?;
            items.push((literal, ty));
            match after.trim_ascii_start().strip_prefix(',') {
                Some(next) => text = next,
                None => break after.trim_ascii_start(),
            }
        };
        after.starts_with(')').then_some(())?;
        for (nth, (literal, ty)) in items.into_iter().enumerate() {
            self.text.extend((nth > 0).then_some(','));
            self.push(literal, ty);
        }
        Some(after)
    }

    fn push(&mut self, literal: &'a str, ty: Type) {
        self.literals.push(literal);
        self.types.push(ty);
        write!(self.text, " ${}", self.types.len()).expect("strings grow");
    }
}

/// The integer or the string that `text` starts with, its type, and what follows.
fn literal(text: &str) -> Option<(&str, Type, &str)> {
    let text = text.trim_ascii_start();
    if let Some(quoted) = text.strip_prefix('\'') {
        let (literal, after) = quoted.split_once('\'')?;
        return Some((literal, Type::Unknown, after));
    }
    let (digits, after) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    let is_small = i32::try_from(digits.parse::<i64>().ok()?).is_ok();
    Some((digits, if is_small { Type::Int4 } else { Type::Int8 }, after))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compared_literals_become_parameters_of_their_own_type() {
        let template = lift(
            "SELECT '=1 ', \"a=2 \" FROM v WHERE a=7 AND (b >= 'x y') AND c = 3000000000 LIMIT 5;",
        );
        let text = "SELECT '=1 ', \"a=2 \" FROM v WHERE a= $1 AND (b >= $2) AND c = $3 LIMIT 5;";
        let types = vec![Type::Int4, Type::Unknown, Type::Int8];
        let literals = vec!["7", "x y", "3000000000"];
        assert_eq!(template, Some(Template { text: text.to_owned(), types, literals }));
    }

    #[test]
    fn what_drivers_write_in_is_lifted_too() {
        let template = lift(
            "/* id=1 */ SELECT j->'a' FROM t WHERE 1=1 AND a IN (1, 'x') AND b > '2020-01-01'::date AND c<3 /* 'x' */",
        );
        let text = "/**/ SELECT j->'a' FROM t WHERE 1=1 AND a IN ( $1, $2) AND b > $3::date AND c< $4 /**/";
        let types = vec![Type::Int4, Type::Unknown, Type::Unknown, Type::Int4];
        let literals = vec!["1", "x", "2020-01-01", "3"];
        assert_eq!(template, Some(Template { text: text.to_owned(), types, literals }));
    }

    #[test]
    fn anything_doubtful_is_left_alone() {
        let conditions = [
            "a = 1.5",
            "a = 1e5",
            "a = 0x1f",
            "a = 1 + 1",
            "a = 99999999999999999999",
            "a = 'it''s'",
            "a = 'x'\n'y'",
            "a = 'x'::char",
            "a = E'\\' = 1 '",
            "a = $$ = 1 $$",
            "a -- = 1",
            "a = 'open",
            "a IN (1, 2.5)",
            "a IN (1, b)",
            "min(1) = b",
            "a = 1 /* */ + 1",
            "a /* /* */ = 1 */",
            "f(a => 1)",
            "a @> '{}'",
        ];
        for condition in conditions {
            assert_eq!(lift(&format!("SELECT * FROM v WHERE {condition}")), None, "{condition}");
        }
        assert_eq!(lift("UPDATE t SET a = 1"), None);
    }
}
