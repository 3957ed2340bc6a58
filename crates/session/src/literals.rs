//! Lifts the keys out of a SELECT's text, so that reads which differ only in them share one plan.
//!
//! Only a plain integer or string that is the whole right side of a comparison is lifted. It becomes
//! a parameter of the type that the literal has, so the statement means the same. Text with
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

pub(crate) fn is_select(text: &str) -> bool {
    text.trim_start().get(..6).is_some_and(|word| word.eq_ignore_ascii_case("select"))
}

pub(crate) fn lift(text: &str) -> Option<Template<'_>> {
    if !is_select(text)
        || ['$', '\\'].iter().any(|&mark| text.contains(mark))
        || text.contains("--")
        || text.contains("/*")
    {
        return None;
    }
    let mut template =
        Template { text: String::with_capacity(text.len() + 8), ..Template::default() };
    let mut rest = text;
    while let Some(at) = rest.bytes().position(|byte| matches!(byte, b'=' | b'\'' | b'"')) {
        let mark = rest.as_bytes()[at] as char;
        // A doubled quote reads as two quoted stretches in a row, which comes to the same.
        let end = if mark == '=' { at + 1 } else { at + 2 + rest[at + 1..].find(mark)? };
        template.text.push_str(rest.get(..end)?);
        rest = &rest[end..];
        if mark == '='
            && let Some((literal, ty, after)) = literal(rest.trim_ascii_start())
        {
            template.literals.push(literal);
            template.types.push(ty);
            write!(template.text, " ${}", template.types.len()).expect("strings grow");
            rest = after;
        }
    }
    template.text.push_str(rest);
    (!template.literals.is_empty()).then_some(template)
}

/// The literal that `text` starts with, its type, and what follows, unless that could extend it.
fn literal(text: &str) -> Option<(&str, Type, &str)> {
    let (literal, ty, after) = if let Some(quoted) = text.strip_prefix('\'') {
        let (literal, after) = quoted.split_once('\'')?;
        (literal, Type::Unknown, after)
    } else {
        let (digits, after) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
        let is_small = i32::try_from(digits.parse::<i64>().ok()?).is_ok();
        (digits, if is_small { Type::Int4 } else { Type::Int8 }, after)
    };
    let next = after.trim_ascii_start();
    let ends = match next.bytes().next() {
        None | Some(b')' | b';') => true,
        Some(byte) => byte.is_ascii_alphabetic() && next.len() < after.len(),
    };
    ends.then_some((literal, ty, after))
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
        ];
        for condition in conditions {
            assert_eq!(lift(&format!("SELECT * FROM v WHERE {condition}")), None, "{condition}");
        }
        assert_eq!(lift("UPDATE t SET a = 1"), None);
    }
}
