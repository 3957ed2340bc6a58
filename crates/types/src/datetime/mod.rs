//! Dates, times and intervals, on the proleptic Gregorian calendar.
//!
//! A date is a count of days and a timestamp a count of microseconds, both since 1970, and the
//! extremes of each stand for the infinities. A `timestamptz` is held in UTC, and meets a
//! session's [`Zone`] only when it is read, written or converted.

mod interval;
mod modifier;
mod parse;
mod parse_interval;
mod token;
mod zone;

use std::fmt::{self, Write};

use crate::{Error, Result, SqlState};
pub use interval::{Interval, Unit};
pub use modifier::IntervalModifier;
pub(crate) use parse::{parse_date, parse_time, parse_timestamp};
pub use zone::{Zone, offset_text};

/// Microseconds in a second.
pub const SECOND: i64 = 1_000_000;
/// Microseconds in a minute.
pub const MINUTE: i64 = 60 * SECOND;
/// Microseconds in an hour.
pub const HOUR: i64 = 60 * MINUTE;
/// Microseconds in a day.
pub const DAY: i64 = 24 * HOUR;

/// Julian day zero, 24 November 4714 BC, is the first date.
pub const FIRST_DATE: i64 = -2_440_588;
/// The last day of the year 5874897.
const LAST_DATE: i64 = 2_145_042_905;
/// The last day of the year 294276, where PostgreSQL's timestamps end.
const POSTGRES_LAST_DAY: i64 = 106_762_939;

/// The names of the months.
#[rustfmt::skip]
pub const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June",
    "July", "August", "September", "October", "November", "December",
];
/// The names of the days, from Sunday.
pub const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar repeats every 400 years.
const ERA_DAYS: i64 = 146_097;
/// From 1 March of the year 0 to 1970. Starting years in March puts the leap day last.
const ERA_TO_EPOCH: i64 = 719_468;

/// A day of the calendar. The year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Civil {
    /// The year.
    pub year: i64,
    /// The month, from one.
    pub month: i64,
    /// The day of the month, from one.
    pub day: i64,
}

impl Civil {
    /// The day with these fields, if there is one.
    pub fn new(year: i64, month: i64, day: i64) -> Option<Self> {
        let civil = Self { year, month, day };
        let plausible = i32::try_from(year).is_ok() && (1..=12).contains(&month);
        (plausible && (1..=civil.month_length()).contains(&day)).then_some(civil)
    }

    /// The day this many days after 1970-01-01.
    pub fn of(days: i64) -> Self {
        let (era, day_of_era) = (
            (days + ERA_TO_EPOCH).div_euclid(ERA_DAYS),
            (days + ERA_TO_EPOCH).rem_euclid(ERA_DAYS),
        );
        let year = (day_of_era - day_of_era / 1460 + day_of_era / 36_524
            - day_of_era / (ERA_DAYS - 1))
            / 365;
        let day_of_year = day_of_era - (365 * year + year / 4 - year / 100);
        let month = (5 * day_of_year + 2) / 153;
        let day = day_of_year - (153 * month + 2) / 5 + 1;
        Self { year: era * 400 + year + i64::from(month >= 10), month: (month + 2) % 12 + 1, day }
    }

    /// Days since 1970-01-01.
    pub fn days(self) -> i64 {
        let year = self.year - i64::from(self.month <= 2);
        let (era, year) = (year.div_euclid(400), year.rem_euclid(400));
        let day_of_year = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        era * ERA_DAYS + 365 * year + year / 4 - year / 100 + day_of_year - ERA_TO_EPOCH
    }

    /// The number of days in its month.
    pub fn month_length(self) -> i64 {
        match self.month {
            2 => {
                28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0))
            }
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// The day of the week, where Monday is 1 and Sunday 7.
    pub fn weekday(self) -> i64 {
        (self.days() + 3).rem_euclid(7) + 1
    }

    /// The day of the year, from one.
    pub fn day_of_year(self) -> i64 {
        self.days() - Self { month: 1, day: 1, ..self }.days() + 1
    }

    /// The ISO 8601 year and week: those of the week's Thursday.
    pub fn iso_week(self) -> (i64, i64) {
        let thursday = Self::of(self.days() + 4 - self.weekday());
        (thursday.year, (thursday.day_of_year() + 6) / 7)
    }

    /// The year as it is written, before "BC" or not.
    pub fn year_of_era(self) -> i64 {
        if self.year > 0 { self.year } else { 1 - self.year }
    }
}

/// Whether a timestamp is neither of the infinities.
pub fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

/// The day of a finite timestamp, and the microseconds since its midnight.
pub fn split(timestamp: i64) -> (Civil, i64) {
    (Civil::of(timestamp.div_euclid(DAY)), timestamp.rem_euclid(DAY))
}

/// The error for a value of this type that cannot be represented.
pub fn out_of_range(ty: &str) -> Error {
    Error::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{ty} out of range"))
}

/// The finite date this many days after 1970-01-01.
pub fn date(days: i64) -> Result<i32> {
    if (FIRST_DATE..=LAST_DATE).contains(&days) {
        Ok(days as i32)
    } else {
        Err(out_of_range("date"))
    }
}

/// The finite timestamp this many days and microseconds after 1970-01-01.
pub fn timestamp(days: i64, micros: impl Into<i128>) -> Result<i64> {
    let micros = i128::from(days) * i128::from(DAY) + micros.into();
    match i64::try_from(micros) {
        Ok(micros) if (FIRST_DATE * DAY..i64::MAX).contains(&micros) => Ok(micros),
        // PostgreSQL counts from 2000, so its range ends 30 years later. And within a day of either
        // end, it may have a local time for an instant that we do not.
        _ if (FIRST_DATE - 1..=POSTGRES_LAST_DAY + 1)
            .contains(&(micros.div_euclid(DAY.into()) as i64))
            && micros.unsigned_abs() < 1 << 64 =>
        {
            Err(Error::unsupported("a timestamp before 4714-11-24 BC or after 294247-01-10"))
        }
        _ => Err(out_of_range("timestamp")),
    }
}

/// The start of a date.
pub fn midnight(date: i32) -> Result<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => timestamp(date.into(), 0),
    }
}

/// The date of a timestamp.
pub fn date_of(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

/// Writes a date, and then whatever must come before "BC".
fn write_day<W: Write>(
    out: &mut W,
    date: i32,
    rest: impl FnOnce(&mut W) -> fmt::Result,
) -> fmt::Result {
    match date {
        i32::MIN => out.write_str("-infinity"),
        i32::MAX => out.write_str("infinity"),
        _ => {
            let civil = Civil::of(date.into());
            let year = civil.year_of_era() as u64;
            write_leading(out, year / 10_000)?;
            let mut text = *b"0000-00-00";
            put_digits(&mut text[..4], year);
            put_digits(&mut text[5..7], civil.month as u64);
            put_digits(&mut text[8..], civil.day as u64);
            out.write_str(ascii(&text))?;
            rest(out)?;
            out.write_str(if civil.year > 0 { "" } else { " BC" })
        }
    }
}

/// Fills `text` with the last digits of `number`. Timestamps are in most rows that clients read, and `write!` pads slowly.
#[inline]
fn put_digits(text: &mut [u8], mut number: u64) {
    for digit in text.iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
}

/// Writes the digits that come before those of a field's usual width, if there are any.
#[inline]
fn write_leading(out: &mut impl Write, number: u64) -> fmt::Result {
    if number == 0 { Ok(()) } else { write!(out, "{number}") }
}

#[inline]
fn ascii(text: &[u8]) -> &str {
    std::str::from_utf8(text).expect("digits are ASCII")
}

pub(crate) fn write_date(out: &mut impl Write, date: i32) -> fmt::Result {
    write_day(out, date, |_| Ok(()))
}

pub(crate) fn write_timestamp(
    out: &mut impl Write,
    timestamp: i64,
    between: &str,
    zone: &str,
) -> fmt::Result {
    write_local(out, timestamp, 0, between, zone)
}

/// Writes a timestamp as clocks that are `offset` ahead show it, which may be out of its range.
fn write_local(
    out: &mut impl Write,
    timestamp: i64,
    offset: i64,
    between: &str,
    zone: &str,
) -> fmt::Result {
    let time = if is_finite(timestamp) { timestamp.rem_euclid(DAY) + offset } else { 0 };
    write_day(out, date_of(timestamp) + time.div_euclid(DAY) as i32, |out| {
        out.write_str(between)?;
        write_time(out, time.rem_euclid(DAY) as u64)?;
        out.write_str(zone)
    })
}

pub(crate) fn write_time(out: &mut impl Write, micros: u64) -> fmt::Result {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    write_leading(out, seconds / 3600 / 100)?;
    let mut text = *b"00:00:00.000000";
    put_digits(&mut text[..2], seconds / 3600);
    put_digits(&mut text[3..5], seconds / 60 % 60);
    put_digits(&mut text[6..8], seconds % 60);
    if fraction == 0 {
        return out.write_str(ascii(&text[..8]));
    }
    put_digits(&mut text[9..], fraction);
    out.write_str(ascii(&text).trim_end_matches('0'))
}
