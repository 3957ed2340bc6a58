//! Taking dates and intervals apart by their fields: `extract`, `date_trunc` and `age`.

use weir_types::datetime::{
    self, Civil, DAY, FIRST_DATE, HOUR, MINUTE, SECOND, Unit, is_finite, split,
};
use weir_types::{Error, Interval, Numeric, Result, Value};

use super::invalid;

/// Besides the units. PostgreSQL looks the name up among all the words that it knows in dates.
const OTHER_FIELDS: &str =
    "epoch dow isodow doy isoyear julian now today tomorrow yesterday allballs infinity -infinity";

/// The error for a field that a type lacks, or that no type has.
fn no_field(name: &str, ty: &str) -> Error {
    if OTHER_FIELDS.split(' ').any(|field| field == name) {
        unsupported(name, ty)
    } else {
        no_unit(name, ty)
    }
}

/// The same, where only units of time make sense.
fn no_unit(name: &str, ty: &str) -> Error {
    if Unit::named(name).is_some() || Unit::of_zone(name).is_some() {
        return unsupported(name, ty);
    }
    invalid(format!("unit \"{name}\" not recognized for type {ty}"))
}

fn unsupported(name: &str, ty: &str) -> Error {
    Error::unsupported(format_args!("unit \"{name}\" of type {ty}"))
}

fn field_name(name: &str) -> String {
    let name = name.to_ascii_lowercase();
    match name.as_str() {
        "j" | "jd" => "julian".to_owned(),
        "mm" => "minute".to_owned(),
        _ => name,
    }
}

/// A field as a float. Those with a fraction are summed in floats, and so rounded as PostgreSQL's are.
pub(super) fn date_part(name: &str, value: &Value, zoned: bool) -> Result<Option<f64>> {
    let Some(exact) = extract(name, value, zoned)? else { return Ok(None) };
    let (micros, name) = match *value {
        Value::Int(micros) | Value::Interval(Interval { micros, .. }) => (micros, field_name(name)),
        Value::Timestamp(micros) if is_finite(micros) => (micros.rem_euclid(DAY), field_name(name)),
        _ => return Ok(Some(exact.to_f64())),
    };
    let seconds = |micros: i64, per_second: f64| {
        (micros / SECOND) as f64 * per_second + (micros % SECOND) as f64 / (1e6 / per_second)
    };
    Ok(Some(match (Unit::named(&name), name.as_str(), value) {
        (Some(Unit::Micros(size @ (1000 | SECOND))), ..) => {
            seconds(micros % MINUTE, (SECOND / size) as f64)
        }
        (_, "epoch", Value::Int(micros) | Value::Timestamp(micros)) => *micros as f64 / 1e6,
        (_, "epoch", Value::Interval(interval)) => {
            let days = [
                (interval.months / 12, 365.25),
                (interval.months % 12, 30.0),
                (interval.days, 1.0),
            ];
            days.iter().fold(micros as f64 / 1e6, |sum, &(count, days)| {
                sum + days * 86_400.0 * f64::from(count)
            })
        }
        (_, "julian", Value::Timestamp(time)) => {
            (time.div_euclid(DAY) - FIRST_DATE) as f64 + seconds(micros, 1.0) / 86_400.0
        }
        _ => exact.to_f64(),
    }))
}

/// A field of a date, time, timestamp or interval. The infinities have only the fields that grow.
pub(super) fn extract(name: &str, value: &Value, zoned: bool) -> Result<Option<Numeric>> {
    let name = &*field_name(name);
    let epoch = |micros, scale| (name == "epoch").then(|| Numeric::from_i128(micros, scale));
    let (ty, field, infinite) = match *value {
        Value::Int(micros) => {
            ("time without time zone", of_clock(name, micros).or(epoch(micros.into(), 6)), 0)
        }
        Value::Interval(interval) => ("interval", of_interval(name, interval), 0),
        Value::Date(date) => {
            let infinite =
                if date == i32::MIN || date == i32::MAX { date.signum().into() } else { 0 };
            (
                "date",
                of_day(name, Civil::of(date.into())).or(epoch(i128::from(date) * 86_400, 0)),
                infinite,
            )
        }
        Value::Timestamp(micros) => {
            let (civil, time) = split(micros);
            let field = match name {
                _ if Unit::of_zone(name).is_some() && (zoned || !is_finite(micros)) => {
                    Some(Numeric::ZERO)
                }
                "julian" => Some(
                    Numeric::from(time)
                        .divide(&DAY.into())?
                        .plus(&(civil.days() - FIRST_DATE).into()),
                ),
                _ => epoch(micros.into(), 6)
                    .or_else(|| of_clock(name, time))
                    .or_else(|| of_day(name, civil)),
            };
            let ty = if zoned { "timestamp with time zone" } else { "timestamp without time zone" };
            (ty, field, if is_finite(micros) { 0 } else { micros.signum() })
        }
        _ => unreachable!("extract from {value:?}"),
    };
    let field = field.ok_or_else(|| no_field(name, ty))?;
    if infinite == 0 {
        return Ok(Some(field));
    }
    let grows = matches!(Unit::named(name), Some(Unit::Months(12..)))
        || matches!(name, "epoch" | "isoyear" | "julian");
    Ok(grows.then(|| Numeric::INFINITY.times(&infinite.into())))
}

fn of_clock(name: &str, micros: i64) -> Option<Numeric> {
    Some(match Unit::named(name)? {
        Unit::Micros(HOUR) => (micros / HOUR).into(),
        Unit::Micros(MINUTE) => (micros % HOUR / MINUTE).into(),
        Unit::Micros(size) => Numeric::new(micros % MINUTE, size.ilog10() as u16),
        _ => return None,
    })
}

fn of_day(name: &str, civil: Civil) -> Option<Numeric> {
    // There is no year, century or millennium zero.
    let ordinal = |year: i64, size: i64| {
        if year > 0 { (year + size - 1) / size } else { -((size - year) / size) }
    };
    Some(Numeric::from(match (Unit::named(name), name) {
        (Some(Unit::Days(1)), _) => civil.day,
        (Some(Unit::Days(_)), _) => civil.iso_week().1,
        (Some(Unit::Months(size @ ..12)), _) => (civil.month - 1) / size + 1,
        (Some(Unit::Months(120)), _) => civil.year.div_euclid(10),
        (Some(Unit::Months(size)), _) => ordinal(civil.year, size / 12),
        (_, "dow") => civil.weekday() % 7,
        (_, "isodow") => civil.weekday(),
        (_, "doy") => civil.day_of_year(),
        (_, "isoyear") => ordinal(civil.iso_week().0, 1),
        (_, "julian") => civil.days() - FIRST_DATE,
        _ => return None,
    }))
}

fn of_interval(name: &str, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    match Unit::named(name) {
        Some(Unit::Days(1)) => Some(i64::from(interval.days).into()),
        Some(Unit::Months(1)) => Some((months % 12).into()),
        Some(Unit::Months(3)) => Some((months % 12 / 3 + 1).into()),
        Some(Unit::Months(size)) => Some((months / size).into()),
        // Here a whole year is 365¼ days rather than twelve months of 30.
        None if name == "epoch" => Some(Numeric::from_i128(
            interval.span() + i128::from(months / 12) * i128::from(5 * DAY + 6 * HOUR),
            6,
        )),
        _ => of_clock(name, interval.micros),
    }
}

/// The start of the unit of time that a timestamp is in.
pub(super) fn truncate(name: &str, micros: i64) -> Result<i64> {
    let name = &name.to_ascii_lowercase();
    if !is_finite(micros) {
        return Ok(micros);
    }
    let unit = Unit::named(name).ok_or_else(|| no_unit(name, "timestamp"))?;
    let (civil, time) = split(micros);
    let new_year = |year| Civil { year, month: 1, day: 1 }.days();
    let days = match unit {
        Unit::Micros(size) => return Ok(micros - time % size),
        Unit::Days(1) => civil.days(),
        Unit::Days(_) => civil.days() + 1 - civil.weekday(),
        Unit::Months(size @ ..=12) => {
            Civil { month: civil.month - (civil.month - 1) % size, day: 1, ..civil }.days()
        }
        Unit::Months(120) => new_year(civil.year - civil.year.rem_euclid(10)),
        Unit::Months(size) => new_year(civil.year - (civil.year - 1).rem_euclid(size / 12)),
    };
    datetime::timestamp(days, 0)
}

pub(super) fn truncate_interval(name: &str, interval: Interval) -> Result<Interval> {
    let name = &name.to_ascii_lowercase();
    Ok(match Unit::named(name) {
        Some(Unit::Micros(size)) => Interval { micros: interval.micros / size * size, ..interval },
        Some(Unit::Days(1)) => Interval { micros: 0, ..interval },
        Some(Unit::Months(size)) => Interval::new(i64::from(interval.months) / size * size, 0, 0)?,
        _ => return Err(no_unit(name, "interval")),
    })
}

/// The difference of two timestamps in years, months and days, borrowing from the earlier's month.
pub(super) fn age(end: i64, start: i64) -> Result<Interval> {
    if !is_finite(end) || !is_finite(start) {
        return Err(Error::unsupported("the age of an infinite timestamp"));
    } else if end < start {
        return age(start, end)?.negated();
    }
    let ((to, to_time), (from, from_time)) = (split(end), split(start));
    let days = to.day - from.day - i64::from(to_time < from_time);
    let months = (to.year - from.year) * 12 + to.month - from.month - i64::from(days < 0);
    Interval::new(
        months,
        days.rem_euclid(if days < 0 { from.month_length() } else { 31 }),
        (to_time - from_time).rem_euclid(DAY),
    )
}
