//! Intervals, which keep months, days and time apart because the calendar does.
//!
//! Where they must be compared or a fraction must be carried down, a month is 30 days and a day 24
//! hours.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::parse::parse_clock;
use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, is_finite, out_of_range, split, timestamp, write_time,
};
use crate::{Error, Result, SqlState};

/// A length of time. `Ord` is identity: SQL's order is that of [`span`](Self::span).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Interval {
    /// Calendar months.
    pub months: i32,
    /// Calendar days.
    pub days: i32,
    /// Microseconds.
    pub micros: i64,
}

/// A unit of time, as a multiple of one of an interval's fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    /// This many microseconds.
    Micros(i64),
    /// This many days.
    Days(i64),
    /// This many months.
    Months(i64),
}

impl Unit {
    /// The unit with a name or abbreviation, in lower case.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "us" | "usec" | "usecs" | "microsecond" | "microseconds" => Self::Micros(1),
            "ms" | "msec" | "msecs" | "millisecond" | "milliseconds" => Self::Micros(1000),
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Micros(SECOND),
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Micros(MINUTE),
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Micros(HOUR),
            "d" | "day" | "days" => Self::Days(1),
            "w" | "week" | "weeks" => Self::Days(7),
            "mon" | "mons" | "month" | "months" => Self::Months(1),
            "qtr" | "quarter" => Self::Months(3),
            "y" | "yr" | "yrs" | "year" | "years" => Self::Months(12),
            "decade" | "decades" => Self::Months(120),
            "century" | "centuries" => Self::Months(1200),
            "millennium" | "millennia" => Self::Months(12_000),
            _ => return None,
        })
    }
}

impl Interval {
    /// The interval with these fields, if they fit.
    pub fn new<T: TryInto<i32> + TryInto<i64>>(months: T, days: T, micros: T) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    /// The months, days and microseconds, wide enough for any arithmetic on them.
    pub fn fields(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    /// Its length in microseconds.
    pub fn span(self) -> i128 {
        let [months, days, micros] = self.fields();
        (months * 30 + days) * i128::from(DAY) + micros
    }

    /// An interval whose [`span`](Self::span) is this, which must be some interval's.
    pub fn from_span(span: i128) -> Self {
        let mut rest = span;
        let [months, days] = [30 * DAY, DAY].map(|unit| {
            let count = (rest / i128::from(unit)).clamp(i32::MIN.into(), i32::MAX.into());
            rest -= count * i128::from(unit);
            count as i32
        });
        Self { months, days, micros: rest as i64 }
    }

    /// The sum.
    pub fn plus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.fields(), other.fields());
        Self::new(a[0] + b[0], a[1] + b[1], a[2] + b[2])
    }

    /// The same length, backward.
    pub fn negated(self) -> Result<Self> {
        let [months, days, micros] = self.fields();
        Self::new(-months, -days, -micros)
    }

    /// The interval with each field multiplied or divided by `scale`, and fractions carried down.
    pub fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_micro = |float: f64| (float * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let carried_days = to_micro(months.fract() * 30.0);
        let seconds = to_micro((days.fract() + carried_days.fract()) * 86_400.0);
        let days = days.trunc() + carried_days.trunc() + (seconds / 86_400.0).trunc();
        let micros = (scale(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        if (months + days + micros).is_nan() {
            return Err(out_of_range("interval"));
        }
        Self::new(months as i128, days as i128, micros as i128)
    }

    /// The timestamp this long after another. A day that its month lacks becomes the month's last.
    pub fn after(self, start: i64) -> Result<i64> {
        if !is_finite(start) {
            return Ok(start);
        }
        let mut days = start.div_euclid(DAY);
        if self.months != 0 {
            let (civil, _) = split(start);
            let months = civil.year * 12 + civil.month - 1 + i64::from(self.months);
            let moved =
                Civil { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, day: 1 };
            days = Civil { day: civil.day.min(moved.month_length()), ..moved }.days();
        }
        timestamp(
            days + i64::from(self.days),
            i128::from(start.rem_euclid(DAY)) + i128::from(self.micros),
        )
    }

    /// A number, as it is written, of a unit.
    fn of(number: &str, unit: Unit) -> Option<Result<Self>> {
        let (whole, fraction) = number.split_at(number.find('.').unwrap_or(number.len()));
        let fraction: f64 =
            if fraction.len() <= 1 && !whole.is_empty() { 0.0 } else { fraction.parse().ok()? };
        let fraction = if whole.starts_with('-') { -fraction } else { fraction };
        let whole: i64 = if matches!(whole, "" | "-" | "+") && number.contains('.') {
            0
        } else {
            whole.parse().ok()?
        };
        let rounded = |float: f64| float.round_ties_even() as i128;
        let with_days = |months: i128, days: i128, more: f64| {
            Self::new(months, days + more as i128, rounded(more.fract() * DAY as f64))
        };
        let (Unit::Micros(size) | Unit::Days(size) | Unit::Months(size)) = unit;
        let (whole, fraction) = (i128::from(whole) * i128::from(size), fraction * size as f64);
        Some(match unit {
            Unit::Micros(_) => Self::new(0, 0, whole + rounded(fraction)),
            Unit::Days(_) => with_days(0, whole, fraction),
            Unit::Months(1) => with_days(whole, 0, fraction * 30.0),
            Unit::Months(_) => Self::new(whole + rounded(fraction), 0, 0),
        })
    }
}

/// Splits text into numbers, which may be signed or be clock times, and words.
fn tokens(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches([' ', '\t', '\n', '\r', ',', '@']);
        let is_word = rest.chars().next()?.is_alphabetic();
        let end = rest.find(|c: char| {
            c.is_alphabetic() != is_word || matches!(c, ' ' | '\t' | '\n' | '\r' | ',')
        });
        let (token, left) = rest.split_at(end.unwrap_or(rest.len()));
        rest = left;
        Some(token)
    })
}

/// The terms of `P1Y2M3DT4H5M6S`, after the `P`.
fn iso_terms(text: &str) -> Option<Vec<Result<Interval>>> {
    let (date, time) = text.split_once('t').unwrap_or((text, ""));
    let mut terms = Vec::new();
    for (part, m) in [(date, "month"), (time, "minute")] {
        let mut tokens = tokens(part);
        while let Some(number) = tokens.next() {
            let unit = tokens.next()?;
            terms.push(Interval::of(number, Unit::named(if unit == "m" { m } else { unit })?)?);
        }
    }
    Some(terms)
}

/// The terms of `1 year 2 mons 04:05:06` or `1-2 3 4:05:06`.
fn terms(text: &str) -> Option<Vec<Result<Interval>>> {
    let mut tokens = tokens(text).peekable();
    let mut terms = Vec::new();
    while let Some(token) = tokens.next() {
        let sign = if token.starts_with('-') { -1 } else { 1 };
        let unsigned = token.strip_prefix(['-', '+']).unwrap_or(token);
        terms.push(if token.contains(':') {
            Interval::new(0, 0, i128::from(sign) * parse_clock(unsigned)?)
        } else if let Some((years, months)) = unsigned.split_once('-') {
            let months = months.parse::<u8>().ok().filter(|&months| months < 12)?;
            Interval::new(
                sign * (i64::from(years.parse::<u32>().ok()?) * 12 + i64::from(months)),
                0,
                0,
            )
        } else {
            let unit = match tokens.peek() {
                None => Unit::Micros(SECOND),
                Some(next) if next.contains(':') => Unit::Days(1),
                Some(_) => Unit::named(tokens.next()?)?,
            };
            Interval::of(token, unit)?
        });
    }
    Some(terms)
}

impl FromStr for Interval {
    type Err = Error;

    fn from_str(input: &str) -> Result<Self> {
        let text = input.trim_ascii().to_ascii_lowercase();
        let ago = text.strip_suffix(" ago");
        let terms = text.strip_prefix('p').map_or_else(|| terms(ago.unwrap_or(&text)), iso_terms);
        let terms = terms.filter(|terms| !terms.is_empty()).ok_or_else(|| {
            Error::new(
                SqlState::INVALID_DATETIME_FORMAT,
                format!("invalid input syntax for type interval: \"{input}\""),
            )
        })?;
        let sum = terms.into_iter().try_fold(Self::default(), |sum, term| sum.plus(term?))?;
        if ago.is_some() { sum.negated() } else { Ok(sum) }
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A positive field shows its sign only after a negative one.
        let (mut space, mut plus) = ("", "");
        for (count, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if count != 0 {
                write!(
                    f,
                    "{space}{}{count} {unit}{}",
                    if count > 0 { plus } else { "" },
                    if count == 1 { "" } else { "s" }
                )?;
                (space, plus) = (" ", if count < 0 { "+" } else { "" });
            }
        }
        if self.micros != 0 || space.is_empty() {
            write!(f, "{space}{}", if self.micros < 0 { "-" } else { plus })?;
            write_time(f, self.micros.unsigned_abs())?;
        }
        Ok(())
    }
}
