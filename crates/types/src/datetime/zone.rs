//! Time zones, from a copy of the IANA database inside the program, so that every node of a version
//! agrees on them whatever its host has installed.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use serde::{Deserialize, Serialize};

use super::parse::offset_of;
use super::token::{Fault, is_digit, take_number, take_while};
use super::{DAY, ERA_DAYS, HOUR, Interval, SECOND, is_finite, timestamp, write_local};
use crate::{Error, HashMap, Result, SqlState, Text, Type};

/// The abbreviations that PostgreSQL knows by default, with their minutes east of Greenwich. Those
/// whose offset has changed over the years have none.
static ABBREVIATIONS: LazyLock<HashMap<&str, Option<i64>>> = LazyLock::new(|| {
    let lines = include_str!("abbreviations.txt").lines().filter_map(|line| line.split_once(' '));
    lines
        .flat_map(|(minutes, names)| names.split(' ').map(move |name| (name, minutes.parse().ok())))
        .collect()
});

/// A rule for the difference between local time and UTC.
///
/// It is identified by its name. The default is UTC.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Text", try_from = "Text")]
pub struct Zone {
    name: Text,
    rules: TimeZone,
}

impl Default for Zone {
    fn default() -> Self {
        Self { name: Text::new_static("UTC"), rules: TimeZone::UTC }
    }
}

impl Zone {
    /// The zone that `SET TIME ZONE` means. Here `CET` is a place that has summer time, and a
    /// number is hours east of Greenwich.
    pub fn of_session(name: &str) -> Result<Self> {
        if let Ok(hours) = name.parse::<f64>()
            && hours.is_finite()
        {
            let offset = ((hours * 3600.0) as i64).saturating_mul(SECOND);
            // In POSIX's notation the offset is westward.
            let posix =
                format!("<{}>{}", offset_text(offset), offset_text(offset.saturating_neg()));
            return Self::of_session(&posix);
        }
        Self::of_place(name)
    }

    /// The zone with a name such as `Europe/Oslo`, in any case, or a rule in POSIX's notation.
    pub(super) fn of_place(name: &str) -> Result<Self> {
        if let Ok(rules) = TimeZone::get(name)
            && !rules.is_unknown()
        {
            return Ok(Self { name: rules.iana_name().unwrap_or(name).into(), rules });
        }
        let unknown = || {
            Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("time zone \"{name}\" not recognized"),
            )
        };
        let refused = || Error::unsupported(format_args!("the time zone \"{name}\""));
        let (_, mut rest) = split_posix(name).ok_or_else(unknown)?;
        // The offset is westward, as `[-]h[:m[:s]]`.
        let sign = if rest.starts_with('-') { 1 } else { -1 };
        rest = rest.strip_prefix(['-', '+']).unwrap_or(rest);
        let mut seconds = 0;
        for (before, size, most) in [("", 3600, 167), (":", 60, 59), (":", 1, 60)] {
            let Some(after) = rest.strip_prefix(before) else { break };
            rest = after;
            let number = rest.starts_with(is_digit).then(|| take_number(&mut rest)).flatten();
            seconds += size * number.filter(|&number| number <= most).ok_or_else(unknown)?;
        }
        let name = name.to_ascii_uppercase();
        let rules = match rest {
            "" => Offset::from_seconds((sign * seconds) as i32).ok().map(TimeZone::fixed),
            // Summer time, which we take only with a rule for when it starts and ends.
            _ => TimeZone::posix(&name).ok(),
        };
        Ok(Self { rules: rules.ok_or_else(refused)?, name: name.into() })
    }

    /// The zone that is always this many microseconds ahead of UTC, which is under a day.
    pub(super) fn fixed(offset: i64) -> Self {
        let offset =
            Offset::from_seconds((offset / SECOND) as i32).expect("the offset is under a day");
        Self { name: Text::default(), rules: TimeZone::fixed(offset) }
    }

    /// The zone with an abbreviation such as `pst`, in lower case.
    pub(super) fn of_abbreviation(name: &str) -> Result<Option<Self>> {
        match ABBREVIATIONS.get(name) {
            Some(None) => Err(Error::unsupported(format_args!(
                "the time zone abbreviation \"{name}\""
            ))
            .with_hint(
                "Its offset has changed over the years. Name a place, such as Europe/Moscow.",
            )),
            known => Ok(known.copied().flatten().map(|minutes| Self::fixed(minutes * 60 * SECOND))),
        }
    }

    /// The zone that `AT TIME ZONE` means. Here `CET` is an offset, and `+02` is west of Greenwich.
    pub fn named(name: &str) -> Result<Self> {
        Self::of_abbreviation(&name.to_ascii_lowercase())?.map_or_else(|| Self::of_place(name), Ok)
    }

    /// The zone that `make_timestamptz` means. Here `+02` is east of Greenwich, as in a timestamp.
    pub fn named_or_offset(name: &str) -> Result<Self> {
        let sign = if name.starts_with('-') { -1 } else { 1 };
        match name.strip_prefix(['-', '+']).map(offset_of) {
            Some(Ok(offset)) => Ok(Self::fixed(sign * offset)),
            None if !name.starts_with(is_digit) => Self::named(name),
            Some(Err(Fault::Syntax)) => Self::named(name),
            Some(Err(Fault::Unsupported)) => {
                Err(Fault::Unsupported.error(&Type::TimestampTz, name))
            }
            _ => Err(Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid numeric time zone \"{name}\""),
            )),
        }
    }

    /// Whether its offset has always been the same.
    pub(super) fn is_fixed(&self) -> bool {
        self.rules.following(Timestamp::MIN).next().is_none()
    }

    /// Its name, as `SHOW` gives it.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether its clocks always show UTC.
    pub fn is_utc(&self) -> bool {
        self.rules.to_fixed_offset().is_ok_and(Offset::is_zero)
            || matches!(self.name(), "Etc/UTC" | "GMT" | "Etc/GMT")
    }

    /// How many microseconds its clocks are ahead of UTC at an instant.
    pub fn offset(&self, utc: i64) -> i64 {
        i64::from(self.rules.to_offset(nearest_known(utc)).seconds()) * SECOND
    }

    /// The instant `interval` after `utc`. Months and days are its calendar's, so a day may have 23 or 25 hours.
    pub fn after(&self, mut utc: i64, interval: Interval) -> Result<i64> {
        for step in [Interval::new(interval.months, 0, 0)?, Interval::new(0, interval.days, 0)?] {
            if step.span() != 0 {
                utc = self.to_utc(step.after(self.to_local(utc)?)?)?;
            }
        }
        Interval::new(0, 0, interval.micros)?.after(utc)
    }

    /// What it is called at an instant, such as `CEST`.
    pub fn abbreviation(&self, utc: i64) -> String {
        match split_posix(&self.name) {
            Some((abbreviation, _)) if self.rules.iana_name().is_none() && self.is_fixed() => {
                abbreviation.to_owned()
            }
            _ => self.rules.to_offset_info(nearest_known(utc)).abbreviation().to_owned(),
        }
    }

    /// A `timestamptz` as its clocks show it, with their offset. `iso` is the form that JSON has.
    pub fn show(&self, utc: i64, iso: bool) -> String {
        let offset = self.offset(utc);
        let minutes = if iso && offset % HOUR == 0 { ":00" } else { "" };
        let (mut text, between) = (String::new(), if iso { "T" } else { " " });
        write_local(&mut text, utc, offset, between, &(offset_text(offset) + minutes))
            .expect("strings grow");
        text
    }

    /// What the zone's clocks show at an instant.
    pub fn to_local(&self, utc: i64) -> Result<i64> {
        shift(utc, self.rules.to_offset(nearest_known(utc)))
    }

    /// The instant at which the zone's clocks show a time. If that is twice or never, the later one.
    pub fn to_utc(&self, local: i64) -> Result<i64> {
        if is_finite(local) { self.instant(0, local) } else { Ok(local) }
    }

    /// The same for a time after some midnight, which need not itself be in the range of timestamps.
    pub(super) fn instant(&self, days: i64, micros: i64) -> Result<i64> {
        let local = days.saturating_mul(DAY).saturating_add(micros);
        let civil = Offset::UTC.to_datetime(nearest_known(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.rules.to_ambiguous_timestamp(civil).offset();
        timestamp(days, i128::from(micros) - i128::from(i64::from(offset.seconds()) * SECOND))
    }
}

/// The abbreviation at the start of a rule such as `EST5` or `<+03>-3`, and the rest.
fn split_posix(mut rule: &str) -> Option<(&str, &str)> {
    match rule.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>'),
        None => Some((take_while(&mut rule, |c| !matches!(c, '0'..='9' | ',' | '-' | '+')), rule)),
    }
}

impl PartialEq for Zone {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Zone {}

impl Hash for Zone {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl From<Zone> for Text {
    fn from(zone: Zone) -> Text {
        zone.name
    }
}

impl TryFrom<Text> for Zone {
    type Error = Error;

    fn try_from(name: Text) -> Result<Zone> {
        Zone::of_session(&name)
    }
}

/// An offset in microseconds as `+01`, `+05:30` or `-00:25:21`.
pub fn offset_text(offset: i64) -> String {
    let (sign, seconds) = (if offset < 0 { '-' } else { '+' }, (offset / SECOND).unsigned_abs());
    match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
        (hours, 0, 0) => format!("{sign}{hours:02}"),
        (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

/// An instant in the library's range at which every zone has the same offset as at this one.
fn nearest_known(micros: i64) -> Timestamp {
    // The calendar repeats every 400 years, and with it the rules that hold for all the future.
    const ERA: i64 = ERA_DAYS * (DAY / SECOND);
    let second = micros.div_euclid(SECOND).max(Timestamp::MIN.as_second());
    let second = if second > 2 * ERA { ERA + second % ERA } else { second };
    Timestamp::from_second(second).expect("the second is in range")
}

fn shift(micros: i64, offset: Offset) -> Result<i64> {
    if !is_finite(micros) {
        return Ok(micros);
    }
    timestamp(0, i128::from(micros) + i128::from(i64::from(offset.seconds()) * SECOND))
}
