//! Splits the text of a date, a time or an interval into tokens, where PostgreSQL would.
//!
//! Where the tokens end decides what odd text means, so this is shared by all three parsers.

use smallvec::SmallVec;

use super::{MONTHS, WEEKDAYS};
use crate::{Error, SqlState, Type, is_space};

const MAX_TOKENS: usize = 25;

/// Why text was not read.
pub(super) enum Fault {
    Syntax,
    /// A field is too large or too small.
    Range,
    /// An offset from UTC is too large.
    Offset,
    /// PostgreSQL may read it, and we do not.
    Unsupported,
    Other(Error),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl Fault {
    pub fn error(self, ty: &Type, input: &str) -> Error {
        let name = if *ty == Type::TimestampTz { "timestamp with time zone" } else { ty.name() };
        let (code, what) = match self {
            Self::Syntax => {
                (SqlState::INVALID_DATETIME_FORMAT, format!("invalid input syntax for type {name}"))
            }
            Self::Range if *ty == Type::Interval => {
                (SqlState::INTERVAL_FIELD_OVERFLOW, "interval field value out of range".into())
            }
            Self::Range => {
                (SqlState::DATETIME_FIELD_OVERFLOW, "date/time field value out of range".into())
            }
            Self::Offset => (
                SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range".into(),
            ),
            Self::Unsupported => {
                return Error::unsupported(format_args!("\"{input}\" as input for type {name}"))
                    .with_hint("Write it in the form in which it is printed.");
            }
            Self::Other(error) => return error,
        };
        Error::new(code, format!("{what}: \"{input}\""))
    }
}

#[derive(Clone, Copy)]
pub(super) enum Token<'a> {
    /// `20200131`, `1.5` or `.5`.
    Number(&'a str),
    /// `04:05:06.7`.
    Clock(&'a str),
    /// Parts joined by punctuation: `2020-01-31`, `31-jan-2020` or `europe/oslo`.
    Compound(&'a str),
    /// `+05:30` or `-1.5`: the sign as 1 or -1, and what follows it.
    Signed(i64, &'a str),
    Word(&'a str),
    /// `-infinity`: the sign as 1 or -1, and the word.
    SignedWord(i64, &'a str),
}

/// What a word means in a date, other than a zone.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Keyword {
    Month(i64),
    Weekday,
    /// The hours that `am` or `pm` adds.
    Meridiem(i64),
    /// Whether it is `bc`.
    Era(bool),
    /// The `T` between a date and its time.
    TimeFollows,
    /// `at` and `on`.
    Noise,
    /// The name of a moment, such as `epoch` or `today`.
    Moment,
    /// A label such as the `j` of `j2451187`, or `dst`.
    Label,
}

impl Keyword {
    /// The meaning of a word in lower case.
    pub fn of(word: &str) -> Option<Self> {
        let is =
            |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
        Some(match word {
            "t" => Self::TimeFollows,
            "am" => Self::Meridiem(0),
            "pm" => Self::Meridiem(12),
            "ad" | "bc" => Self::Era(word == "bc"),
            "at" | "on" => Self::Noise,
            "sept" => Self::Month(9),
            "tues" | "weds" | "thur" | "thurs" => Self::Weekday,
            "epoch" | "infinity" | "now" | "today" | "tomorrow" | "yesterday" | "allballs" => {
                Self::Moment
            }
            "y" | "m" | "d" | "h" | "mm" | "s" | "j" | "jd" | "julian" | "dow" | "doy"
            | "isodow" | "isoyear" | "dst" => Self::Label,
            _ if WEEKDAYS.iter().any(is) => Self::Weekday,
            _ => Self::Month(MONTHS.iter().position(is)? as i64 + 1),
        })
    }
}

/// Takes the characters that pass a test from the front of a string.
pub(super) fn take_while<'a>(rest: &mut &'a str, test: impl Fn(char) -> bool) -> &'a str {
    let (taken, left) = rest.split_at(rest.find(|c| !test(c)).unwrap_or(rest.len()));
    *rest = left;
    taken
}

pub(super) fn is_digit(c: char) -> bool {
    c.is_ascii_digit()
}

/// Takes digits from the front of a string. No digits at all count as zero.
pub(super) fn take_number(rest: &mut &str) -> Option<i64> {
    let digits = take_while(rest, is_digit);
    if digits.is_empty() { Some(0) } else { digits.parse().ok() }
}

/// The value of nothing, or of a point and any digits.
pub(super) fn fraction(text: &str) -> Result<f64, Fault> {
    match text.strip_prefix('.') {
        _ if matches!(text, "" | ".") => Ok(0.0),
        Some(digits) if digits.chars().all(is_digit) => text.parse().map_err(|_| Fault::Syntax),
        _ => Err(Fault::Syntax),
    }
}

/// The tokens of text in lower case, which together may take `room` bytes.
pub(super) fn tokens(mut rest: &str, mut room: usize) -> Result<SmallVec<[Token<'_>; 8]>, Fault> {
    let mut tokens = SmallVec::new();
    loop {
        rest = rest.trim_start_matches(is_space);
        let Some(first) = rest.chars().next() else { return Ok(tokens) };
        let token = match first {
            _ if tokens.len() == MAX_TOKENS => return Err(Fault::Syntax),
            '0'..='9' | '.' => starting_with_digit(&mut rest),
            'a'..='z' => starting_with_letter(&mut rest),
            '+' | '-' => {
                let sign = if first == '-' { -1 } else { 1 };
                rest = rest[1..].trim_start_matches(is_space);
                match rest.chars().next() {
                    Some('0'..='9') => Token::Signed(
                        sign,
                        take_while(&mut rest, |c| matches!(c, '0'..='9' | ':' | '.' | '-')),
                    ),
                    Some('a'..='z') => {
                        Token::SignedWord(sign, take_while(&mut rest, |c| c.is_ascii_alphabetic()))
                    }
                    _ => return Err(Fault::Syntax),
                }
            }
            _ if first.is_ascii_punctuation() => {
                rest = &rest[1..];
                continue;
            }
            _ => return Err(Fault::Syntax),
        };
        let size = match token {
            Token::Signed(_, text) | Token::SignedWord(_, text) => text.len() + 2,
            Token::Number(text)
            | Token::Clock(text)
            | Token::Compound(text)
            | Token::Word(text) => text.len() + 1,
        };
        room = room.checked_sub(size).ok_or(Fault::Syntax)?;
        tokens.push(token);
    }
}

fn starting_with_digit<'a>(rest: &mut &'a str) -> Token<'a> {
    let start = *rest;
    let whole = take_while(rest, is_digit);
    let kind = match rest.chars().next() {
        Some(':') => {
            take_while(rest, |c| matches!(c, '0'..='9' | ':' | '.'));
            Token::Clock
        }
        Some(joint @ ('-' | '/' | '.')) => {
            *rest = &rest[1..];
            let second = take_while(rest, is_digit);
            if whole.is_empty() {
                Token::Number
            } else if second.is_empty() {
                // The name of a month may follow.
                take_while(rest, |c| c.is_ascii_alphanumeric() || c == joint);
                Token::Compound
            } else if rest.starts_with(joint) {
                take_while(rest, |c| is_digit(c) || c == joint);
                Token::Compound
            } else if joint == '.' {
                Token::Number
            } else {
                Token::Compound
            }
        }
        _ => Token::Number,
    };
    kind(&start[..start.len() - rest.len()])
}

fn starting_with_letter<'a>(rest: &mut &'a str) -> Token<'a> {
    let start = *rest;
    let word = take_while(rest, |c| c.is_ascii_alphabetic());
    // `utc+3` is one token, but the `t` of `t04:05` stands alone.
    let goes_on = rest.starts_with(['-', '/', '.'])
        || rest.starts_with(|c| c == '+' || is_digit(c)) && Keyword::of(word).is_none();
    if !goes_on {
        return Token::Word(word);
    }
    take_while(rest, |c| c.is_ascii_alphanumeric() || "+-/_.:".contains(c));
    Token::Compound(&start[..start.len() - rest.len()])
}

/// The hours, minutes, seconds and microseconds of `h:m`, `m:s.f` or `h:m:s.f`, with any number of hours.
pub(super) fn clock(mut text: &str) -> Result<[i64; 4], Fault> {
    let mut parts = SmallVec::<[i64; 3]>::new();
    loop {
        let limit = if parts.is_empty() { i64::MAX } else { i32::MAX.into() };
        parts.push(take_number(&mut text).filter(|&part| part <= limit).ok_or(Fault::Range)?);
        match text.strip_prefix(':') {
            Some(rest) if parts.len() < 3 => text = rest,
            _ => break,
        }
    }
    let micros = (fraction(text)? * 1e6).round_ties_even() as i64;
    let (hours, minutes, seconds) = match parts[..] {
        [hours, minutes] if text.is_empty() => (hours, minutes, 0),
        [minutes, seconds] => (0, minutes, seconds),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Fault::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        Err(Fault::Range)
    } else {
        Ok([hours, minutes, seconds, micros])
    }
}
