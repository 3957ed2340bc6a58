//! The templates of `to_char`, `to_timestamp` and `to_date`, such as `YYYY-MM-DD HH24:MI`.
//!
//! Every pattern that PostgreSQL has is recognized here, so none is ever taken for plain text.

mod read;
mod write;

pub(super) use read::{read_date, read_timestamp};
pub(super) use write::write;

/// Each comes before any that is a prefix of it. All may also be written in lower case.
#[rustfmt::skip]
const PATTERNS: [&str; 54] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2", "FF3", "FF4", "FF5",
    "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON",
    "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY",
    "YYY", "YY", "Y",
];

/// The patterns that may also be capitalized.
const NAMES: [&str; 4] = ["DAY", "DY", "MONTH", "MON"];

const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

#[derive(Clone, Copy)]
enum Piece<'a> {
    Field(Field<'a>),
    /// Space or ASCII punctuation, outside quotes.
    Separator(char),
    Literal(char),
}

#[derive(Clone, Copy)]
struct Field<'a> {
    name: &'static str,
    /// As the template has it: its case is the case of the output.
    spelling: &'a str,
    /// Whether `FM` came before it.
    unpadded: bool,
    /// Whether `TM` did, which asks for the locale's names. Those are the English ones, unpadded.
    translated: bool,
    /// The `TH` or `th` after it.
    ordinal: Option<&'static str>,
}

fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || weir_types::is_space(c)
}

/// Takes the first of these words that a string starts with.
fn take(rest: &mut &str, words: &[&'static str]) -> Option<&'static str> {
    let word = words.iter().find(|word| rest.starts_with(**word))?;
    *rest = &rest[word.len()..];
    Some(word)
}

fn spells(spelling: &str, name: &str) -> bool {
    let is_lower = |text: &str| !text.contains(|c: char| c.is_ascii_uppercase());
    spelling.eq_ignore_ascii_case(name)
        && (spelling == name
            || is_lower(spelling)
            || NAMES.contains(&name) && is_lower(&spelling[1..]))
}

fn pieces(mut rest: &str) -> impl Iterator<Item = Piece<'_>> {
    let mut in_quotes = false;
    std::iter::from_fn(move || {
        loop {
            if !in_quotes {
                // A prefix that no pattern follows is dropped.
                let prefix = take(&mut rest, &["FM", "fm", "TM", "tm"]);
                let is_next =
                    |name: &&str| rest.get(..name.len()).is_some_and(|next| spells(next, name));
                if let Some(name) = PATTERNS.into_iter().find(is_next) {
                    let spelling;
                    (spelling, rest) = rest.split_at(name.len());
                    return Some(Piece::Field(Field {
                        name,
                        spelling,
                        unpadded: matches!(prefix, Some("FM" | "fm")),
                        translated: matches!(prefix, Some("TM" | "tm")),
                        // `SP` is accepted there too, and does nothing.
                        ordinal: take(&mut rest, &["TH", "th", "SP"])
                            .filter(|&suffix| suffix != "SP"),
                    }));
                }
            }
            let mut chars = rest.chars();
            let mut c = chars.next()?;
            let is_quote = c == '"';
            if c == '\\' && (in_quotes || chars.as_str().starts_with('"')) {
                c = chars.next().unwrap_or(c);
            }
            rest = chars.as_str();
            match is_quote {
                true => in_quotes = !in_quotes,
                false if !in_quotes && is_separator(c) => return Some(Piece::Separator(c)),
                false => return Some(Piece::Literal(c)),
            }
        }
    })
}
