//! Reading dates and times: ISO 8601 and its usual variants, `1/31/2020`, and `Jan 31, 2020`.

use super::{Civil, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, Zone, date, timestamp};
use crate::{Error, Result, SqlState, Type};

/// What a string said.
#[derive(Default)]
struct Fields {
    /// The numbers of the date, each with how many digits it was written in.
    numbers: Vec<(i64, usize)>,
    named_month: Option<i64>,
    time: Option<i64>,
    /// Microseconds east of Greenwich.
    offset: Option<i64>,
    zone: Option<Zone>,
    before_christ: bool,
}

enum Fault {
    Syntax,
    Range,
}

impl Fault {
    fn error(self, ty: &Type, input: &str) -> Error {
        let name = if *ty == Type::TimestampTz { "timestamp with time zone" } else { ty.name() };
        match self {
            Self::Syntax => Error::new(
                SqlState::INVALID_DATETIME_FORMAT,
                format!("invalid input syntax for type {name}: \"{input}\""),
            ),
            Self::Range => Error::new(
                SqlState::DATETIME_FIELD_OVERFLOW,
                format!("date/time field value out of range: \"{input}\""),
            ),
        }
    }
}

fn take_while<'a>(rest: &mut &'a str, test: impl Fn(char) -> bool) -> &'a str {
    let (taken, left) = rest.split_at(rest.find(|c| !test(c)).unwrap_or(rest.len()));
    *rest = left;
    taken
}

fn number(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse::<u32>().map(i64::from).map_err(|_| Fault::Range)
}

/// The microseconds in `h:m[:s[.f]]`, with any number of hours.
fn long_clock(text: &str) -> Result<i128, Fault> {
    let (text, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let (hours, minutes, seconds) = match text.splitn(4, ':').collect::<Vec<_>>()[..] {
        [hours, minutes] if fraction.is_empty() => (number(hours)?, number(minutes)?, 0),
        [minutes, seconds] => (0, number(minutes)?, number(seconds)?),
        [hours, minutes, seconds] => (number(hours)?, number(minutes)?, number(seconds)?),
        _ => return Err(Fault::Syntax),
    };
    let fraction: f64 =
        if fraction.is_empty() { 0.0 } else { fraction.parse().map_err(|_| Fault::Syntax)? };
    if minutes > 59 || seconds > 60 || fraction > 1.0 {
        return Err(Fault::Range);
    }
    let rest = minutes * MINUTE + seconds * SECOND + (fraction * 1e6).round_ties_even() as i64;
    Ok(i128::from(hours) * i128::from(HOUR) + i128::from(rest))
}

/// A time of day, up to and including `24:00`.
fn clock(text: &str) -> Result<i64, Fault> {
    i64::try_from(long_clock(text)?).ok().filter(|&micros| micros <= DAY).ok_or(Fault::Range)
}

pub(super) fn parse_clock(text: &str) -> Option<i128> {
    long_clock(text).ok()
}

fn position_of_name(names: &[&str], word: &str) -> Option<usize> {
    names
        .iter()
        .position(|name| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word))
}

impl Fields {
    fn read(mut rest: &str) -> Result<Self, Fault> {
        let mut fields = Self::default();
        while let Some(first) = rest.chars().next() {
            let date_is_whole =
                fields.numbers.len() + usize::from(fields.named_month.is_some()) >= 3;
            match first {
                '0'..='9' => fields.read_digits(&mut rest)?,
                '+' | '-' if date_is_whole || fields.time.is_some() => {
                    rest = &rest[1..];
                    let offset = offset(take_while(&mut rest, |c| c.is_ascii_digit() || c == ':'))?;
                    fields.offset = Some(if first == '-' { -offset } else { offset });
                }
                ' ' | '\t' | '\n' | '\r' | ',' | '-' | '/' | '.' => rest = &rest[1..],
                'a'..='z' | 'A'..='Z' => fields.read_word(&mut rest)?,
                _ => return Err(Fault::Syntax),
            }
        }
        Ok(fields)
    }

    fn read_digits(&mut self, rest: &mut &str) -> Result<(), Fault> {
        let is_clock = rest.trim_start_matches(|c: char| c.is_ascii_digit()).starts_with(':');
        let text = take_while(rest, |c| c.is_ascii_digit() || is_clock && matches!(c, ':' | '.'));
        match (text.len(), self.numbers.len()) {
            _ if is_clock && self.time.is_none() => self.time = Some(clock(text)?),
            (8, 0) => {
                self.numbers = vec![
                    (number(&text[..4])?, 4),
                    (number(&text[4..6])?, 2),
                    (number(&text[6..])?, 2),
                ]
            }
            (6, 3) if self.time.is_none() => {
                self.time = Some(clock(&format!("{}:{}:{}", &text[..2], &text[2..4], &text[4..]))?)
            }
            (_, 3..) => return Err(Fault::Syntax),
            (digits, _) => self.numbers.push((number(text)?, digits)),
        }
        Ok(())
    }

    fn read_word(&mut self, rest: &mut &str) -> Result<(), Fault> {
        let start = *rest;
        let word = take_while(rest, |c| c.is_ascii_alphabetic()).to_ascii_lowercase();
        match (word.as_str(), self.time) {
            ("t" | "ad" | "at", _) => {}
            ("bc", _) => self.before_christ = true,
            ("am" | "pm", Some(time)) if time >= 13 * HOUR => return Err(Fault::Range),
            ("am", Some(time)) => self.time = Some(time % (12 * HOUR)),
            ("pm", Some(time)) => self.time = Some(time % (12 * HOUR) + 12 * HOUR),
            ("epoch", None) if self.numbers.is_empty() => {
                (self.numbers, self.offset) = (vec![(1970, 4), (1, 1), (1, 1)], Some(0))
            }
            _ if let Some(month) = position_of_name(&MONTHS, &word) => {
                self.named_month = Some(month as i64 + 1)
            }
            _ if position_of_name(&WEEKDAYS, &word).is_some() => {}
            _ => {
                *rest = start;
                let name = take_while(rest, |c| !c.is_ascii_whitespace());
                self.zone = Some(Zone::named(name).map_err(|_| Fault::Syntax)?);
            }
        }
        Ok(())
    }

    fn days(&self) -> Result<i64, Fault> {
        let ((year, digits), month, day) = match (self.named_month, &self.numbers[..]) {
            (None, &[year @ (_, 3..), (month, _), (day, _)] | &[(month, _), (day, _), year]) => {
                (year, month, day)
            }
            (Some(month), &[year @ (_, 3..), (day, _)] | &[(day, _), year]) => (year, month, day),
            _ => return Err(Fault::Syntax),
        };
        let year = match year {
            1.. if self.before_christ => 1 - year,
            ..70 if digits <= 2 => year + 2000,
            _ if digits <= 2 => year + 1900,
            0 => return Err(Fault::Range),
            _ => year,
        };
        Civil::new(year, month, day).map(Civil::days).ok_or(Fault::Range)
    }
}

/// The microseconds in `h`, `hhmm`, `h:m` or `h:m:s`.
fn offset(text: &str) -> Result<i64, Fault> {
    let offset = match text.len() {
        _ if text.contains(':') => clock(text)?,
        0..=2 => number(text)? * HOUR,
        _ => number(text)? / 100 * HOUR + number(text)? % 100 * MINUTE,
    };
    if offset < 16 * HOUR { Ok(offset) } else { Err(Fault::Range) }
}

/// Whether the text names positive infinity, if it names either.
fn infinity(text: &str) -> Option<bool> {
    let text = text.trim_ascii();
    text.strip_prefix(['-', '+'])
        .unwrap_or(text)
        .eq_ignore_ascii_case("infinity")
        .then(|| !text.starts_with('-'))
}

pub(crate) fn parse_date(text: &str) -> Result<i32> {
    match infinity(text) {
        Some(positive) => Ok(if positive { i32::MAX } else { i32::MIN }),
        None => date(
            Fields::read(text)
                .and_then(|fields| fields.days())
                .map_err(|fault| fault.error(&Type::Date, text))?,
        ),
    }
}

pub(crate) fn parse_time(text: &str) -> Result<i64> {
    let time = Fields::read(text).and_then(|fields| fields.time.ok_or(Fault::Syntax));
    time.map_err(|fault| fault.error(&Type::Time, text))
}

/// A `timestamp` without zone ignores any zone in its text. A `timestamptz` without one is in `local`.
pub(crate) fn parse_timestamp(ty: &Type, text: &str, local: Option<&Zone>) -> Result<i64> {
    if let Some(positive) = infinity(text) {
        return Ok(if positive { i64::MAX } else { i64::MIN });
    }
    let fields = Fields::read(text).map_err(|fault| fault.error(ty, text))?;
    let (days, time) =
        (fields.days().map_err(|fault| fault.error(ty, text))?, fields.time.unwrap_or(0));
    match (ty, fields.offset, fields.zone.as_ref().or(local)) {
        (Type::TimestampTz, Some(offset), _) => timestamp(days, time - offset),
        (Type::TimestampTz, None, Some(zone)) => zone.to_utc(timestamp(days, time)?),
        _ => timestamp(days, time),
    }
}
