//! Intervals, which keep months, days and time apart because the calendar does.
//!
//! Where they must be compared or a fraction must be carried down, a month is 30 days and a day 24
//! hours.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, is_finite, out_of_range, split, timestamp, write_time,
};
use crate::Result;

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
    /// The unit with a name or abbreviation, in lower case. Only its first ten letters count.
    pub fn named(name: &str) -> Option<Self> {
        Some(match significant(name) {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Self::Micros(1),
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Self::Micros(1000),
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Micros(SECOND),
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Micros(MINUTE),
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Micros(HOUR),
            "d" | "day" | "days" => Self::Days(1),
            "w" | "week" | "weeks" => Self::Days(7),
            "mon" | "mons" | "month" | "months" => Self::Months(1),
            "qtr" | "quarter" => Self::Months(3),
            "y" | "yr" | "yrs" | "year" | "years" => Self::Months(12),
            "dec" | "decs" | "decade" | "decades" => Self::Months(120),
            "c" | "cent" | "century" | "centuries" => Self::Months(1200),
            "mil" | "mils" | "millennium" | "millennia" => Self::Months(12_000),
            _ => return None,
        })
    }

    /// The unit in which a field such as `timezone_hour` counts a zone's offset, in microseconds.
    pub fn of_zone(name: &str) -> Option<i64> {
        match significant(name) {
            "timezone" => Some(SECOND),
            "timezone_h" => Some(HOUR),
            "timezone_m" => Some(MINUTE),
            _ => None,
        }
    }
}

fn significant(name: &str) -> &str {
    name.get(..10).unwrap_or(name)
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

    /// The difference.
    pub fn minus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.fields(), other.fields());
        Self::new(a[0] - b[0], a[1] - b[1], a[2] - b[2])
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
        // Each must fit before its fraction is dropped.
        if ![months, days]
            .iter()
            .all(|field| (f64::from(i32::MIN)..-f64::from(i32::MIN)).contains(field))
        {
            return Err(out_of_range("interval"));
        }
        let carried_days = to_micro(months.fract() * 30.0);
        let seconds = to_micro((days.fract() + carried_days.fract()) * 86_400.0);
        let days = days.trunc() + carried_days.trunc() + (seconds / 86_400.0).trunc();
        let micros = (scale(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        if micros.is_nan() {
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
        // The time must be in range after each field is added.
        let moved = timestamp(days, start.rem_euclid(DAY))?;
        timestamp(0, i128::from(timestamp(self.days.into(), moved)?) + i128::from(self.micros))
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
