//! The fields and the precision of a type such as `interval day to second(3)`.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{HOUR, Interval, MINUTE, SECOND, Unit};
use crate::Result;

/// The mask of a type that names no fields.
const ALL_FIELDS: u16 = 0x7fff;
const MINUTE_TO_SECOND: u16 = 0x1800;

/// Each range of fields: PostgreSQL's mask for it, its words, and its smallest unit.
const RANGES: [(u16, &str, Unit); 14] = [
    (ALL_FIELDS, "", Unit::Micros(SECOND)),
    (0x0004, " year", Unit::Months(12)),
    (0x0002, " month", Unit::Months(1)),
    (0x0006, " year to month", Unit::Months(1)),
    (0x0008, " day", Unit::Days(1)),
    (0x0400, " hour", Unit::Micros(HOUR)),
    (0x0408, " day to hour", Unit::Micros(HOUR)),
    (0x0800, " minute", Unit::Micros(MINUTE)),
    (0x0c00, " hour to minute", Unit::Micros(MINUTE)),
    (0x0c08, " day to minute", Unit::Micros(MINUTE)),
    (0x1000, " second", Unit::Micros(SECOND)),
    (MINUTE_TO_SECOND, " minute to second", Unit::Micros(SECOND)),
    (0x1c00, " hour to second", Unit::Micros(SECOND)),
    (0x1c08, " day to second", Unit::Micros(SECOND)),
];

/// The modifier of an `interval`. The default changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntervalModifier {
    fields: u16,
    digits: Option<u8>,
}

impl Default for IntervalModifier {
    fn default() -> Self {
        Self { fields: ALL_FIELDS, digits: None }
    }
}

impl IntervalModifier {
    /// The modifier with a mask of fields as the parser gives it, and perhaps a precision, if those are valid.
    pub fn new(fields: i32, digits: Option<i32>) -> Option<Self> {
        let &(fields, ..) = RANGES.iter().find(|range| i32::from(range.0) == fields)?;
        let digits = digits.map(|digits| u8::try_from(digits.min(6))).transpose().ok()?;
        Some(Self { fields, digits })
    }

    /// The modifier that the protocol encodes so.
    pub fn of_typmod(typmod: i32) -> Option<Self> {
        Self::new(typmod >> 16, Some(typmod & 0xffff).filter(|&digits| digits != 0xffff))
            .filter(|modifier| modifier.typmod() == typmod)
    }

    pub(crate) fn typmod(self) -> i32 {
        i32::from(self.fields) << 16 | self.digits.map_or(0xffff, i32::from)
    }

    fn range(self) -> (u16, &'static str, Unit) {
        RANGES.into_iter().find(|range| range.0 == self.fields).unwrap_or(RANGES[0])
    }

    /// Its smallest field, which is also the unit of a number that is written without one.
    pub(super) fn unit(self) -> Unit {
        self.range().2
    }

    /// Whether `1:30` means a minute and a half.
    pub(super) fn starts_at_minutes(self) -> bool {
        self.fields == MINUTE_TO_SECOND
    }

    /// `interval` without what is smaller than the last field, and rounded to the precision.
    pub(crate) fn apply(self, interval: Interval) -> Result<Interval> {
        let [months, days, micros] = interval.fields();
        let cut = |count: i128, unit: i64| count - count % i128::from(unit);
        match self.unit() {
            Unit::Months(unit) => Interval::new(cut(months, unit), 0, 0),
            Unit::Days(_) => Interval::new(months, days, 0),
            Unit::Micros(SECOND) => {
                let unit = SECOND / 10_i64.pow(self.digits.unwrap_or(6).min(6).into());
                Interval::new(
                    months,
                    days,
                    cut(micros + micros.signum() * i128::from(unit / 2), unit),
                )
                .map_err(|_| crate::Error::unsupported("rounding an interval beyond its range"))
            }
            Unit::Micros(unit) => Interval::new(months, days, cut(micros, unit)),
        }
    }
}

impl fmt::Display for IntervalModifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.range().1)?;
        self.digits.map_or(Ok(()), |digits| write!(f, "({digits})"))
    }
}
