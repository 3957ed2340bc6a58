//! Time zones, from a copy of the IANA database inside the program, so that every node of a version
//! agrees on them whatever its host has installed.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::{SECOND, is_finite, timestamp};
use crate::{Error, Result, SqlState};

/// Common abbreviations, with their hours east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i8); 19] = [
    ("z", 0), ("utc", 0), ("gmt", 0), ("est", -5), ("edt", -4), ("cst", -6), ("cdt", -5), ("mst", -7),
    ("mdt", -6), ("pst", -8), ("pdt", -7), ("bst", 1), ("cet", 1), ("cest", 2), ("eet", 2),
    ("eest", 3), ("jst", 9), ("aest", 10), ("aedt", 11),
];

/// A rule for the difference between local time and UTC.
#[derive(Clone, Debug)]
pub struct Zone(TimeZone);

impl Zone {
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
        zone.map(Self).ok_or_else(|| {
            Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("time zone \"{name}\" not recognized"),
            )
        })
    }

    /// What the zone's clocks show at an instant.
    pub fn to_local(&self, utc: i64) -> Result<i64> {
        shift(utc, self.0.to_offset(nearest_known(utc)))
    }

    /// The instant at which the zone's clocks show a time. If that is twice or never, the later one.
    pub fn to_utc(&self, local: i64) -> Result<i64> {
        let civil = Offset::UTC.to_datetime(nearest_known(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.0.to_ambiguous_timestamp(civil).offset();
        shift(local, offset.negate())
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
