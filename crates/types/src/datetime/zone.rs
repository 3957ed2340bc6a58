//! Time zones, from a copy of the IANA database inside the program, so that every node of a version
//! agrees on them whatever its host has installed.

use std::hash::{Hash, Hasher};

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use serde::{Deserialize, Serialize};

use super::{HOUR, Interval, SECOND, is_finite, timestamp, write_timestamp};
use crate::{Error, Result, SqlState, Text};

/// Common abbreviations, with their hours east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i8); 19] = [
    ("z", 0), ("utc", 0), ("gmt", 0), ("est", -5), ("edt", -4), ("cst", -6), ("cdt", -5), ("mst", -7),
    ("mdt", -6), ("pst", -8), ("pdt", -7), ("bst", 1), ("cet", 1), ("cest", 2), ("eet", 2),
    ("eest", 3), ("jst", 9), ("aest", 10), ("aedt", 11),
];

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
        // That notation with a colon between the brackets, which the library does not read.
        if let Some((_, offset)) = name.strip_prefix('<').and_then(|rest| rest.split_once('>'))
            && let Ok(offset) =
                Self::named(offset).map(|zone| zone.rules.to_offset(Timestamp::UNIX_EPOCH))
        {
            return Ok(Self { name: name.into(), rules: TimeZone::fixed(offset) });
        }
        match TimeZone::get(name) {
            Ok(rules) => Ok(Self { name: rules.iana_name().unwrap_or(name).into(), rules }),
            Err(_) => Self::named(name),
        }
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
        self.rules.to_offset_info(nearest_known(utc)).abbreviation().to_owned()
    }

    /// A `timestamptz` as its clocks show it, with their offset. `iso` is the form that JSON has.
    pub fn show(&self, utc: i64, iso: bool) -> String {
        // At the very ends of the range there may be no local time to show.
        let (local, offset) =
            self.to_local(utc).map_or((utc, 0), |local| (local, self.offset(utc)));
        let minutes = if iso && offset % HOUR == 0 { ":00" } else { "" };
        let (mut text, between) = (String::new(), if iso { "T" } else { " " });
        write_timestamp(&mut text, local, between, &(offset_text(offset) + minutes))
            .expect("strings grow");
        text
    }

    /// The zone with a name such as `Europe/Oslo` or `PST`, in any case.
    pub fn named(name: &str) -> Result<Self> {
        let abbreviation = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        let zone = match abbreviation {
            Some(&(_, hours)) => Some(TimeZone::fixed(Offset::constant(hours))),
            None => TimeZone::get(name)
                .or_else(|_| TimeZone::posix(name))
                .or_else(|_| TimeZone::posix(&format!("UTC{name}")))
                .ok(),
        };
        zone.map(|rules| Self { name: name.into(), rules }).ok_or_else(|| {
            Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("time zone \"{name}\" not recognized"),
            )
        })
    }

    /// What the zone's clocks show at an instant.
    pub fn to_local(&self, utc: i64) -> Result<i64> {
        shift(utc, self.rules.to_offset(nearest_known(utc)))
    }

    /// The instant at which the zone's clocks show a time. If that is twice or never, the later one.
    pub fn to_utc(&self, local: i64) -> Result<i64> {
        let civil = Offset::UTC.to_datetime(nearest_known(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.rules.to_ambiguous_timestamp(civil).offset();
        shift(local, offset.negate())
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

fn nearest_known(micros: i64) -> Timestamp {
    let second =
        micros.div_euclid(SECOND).clamp(Timestamp::MIN.as_second(), Timestamp::MAX.as_second());
    Timestamp::from_second(second).expect("the second was clamped")
}

fn shift(micros: i64, offset: Offset) -> Result<i64> {
    if !is_finite(micros) {
        return Ok(micros);
    }
    timestamp(0, i128::from(micros) + i128::from(i64::from(offset.seconds()) * SECOND))
}
