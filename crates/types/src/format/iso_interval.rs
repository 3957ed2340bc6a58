//! Intervals as `IntervalStyle = iso_8601` has them printed.

use crate::datetime::{HOUR, MINUTE, SECOND};
use crate::{Interval, Type, Value};

impl Type {
    /// Whether it is an interval, or has one among its elements or fields.
    pub fn has_interval(&self) -> bool {
        self.any_scalar(&|it| matches!(it, Type::Interval | Type::IntervalOf(_)))
    }
}

impl Value {
    /// The same value, with a string in place of each interval in it.
    #[must_use]
    pub fn with_iso_intervals(&self) -> Value {
        match self {
            Value::Interval(interval) => iso(interval).into(),
            Value::Array(all) => Value::Array(all.iter().map(Value::with_iso_intervals).collect()),
            Value::Record(all) => {
                Value::Record(all.iter().map(Value::with_iso_intervals).collect())
            }
            other => other.clone(),
        }
    }
}

fn iso(&Interval { months, days, micros }: &Interval) -> String {
    let part = |count: i64, unit| if count == 0 { String::new() } else { format!("{count}{unit}") };
    let (months, rest) = (i64::from(months), micros % MINUTE);
    let date = [part(months / 12, 'Y'), part(months % 12, 'M'), part(days.into(), 'D')].concat();
    let mut time = part(micros / HOUR, 'H') + &part(micros % HOUR / MINUTE, 'M');
    if rest != 0 {
        time += &format!("{}S", rest as f64 / SECOND as f64);
    }
    match (&*date, &*time) {
        ("", "") => "PT0S".to_owned(),
        (_, "") => format!("P{date}"),
        _ => format!("P{date}T{time}"),
    }
}
