//! Operators and functions of dates, times and intervals.
//!
//! These work in UTC, where most functions of `timestamp` and `timestamptz` share a body. For a
//! session in another zone, see [`zoned`](super::zoned).

use weir_types::datetime::{
    self, Civil, DAY, HOUR, MINUTE, SECOND, Zone, is_finite, midnight, out_of_range,
};
use weir_types::{Error, Interval, Result, SqlState, Value};

use super::calendar::{age, date_part, extract, truncate, truncate_interval};
use super::zoned::truncate_in;
use super::{Args, ok, template};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("+(date, int4) -> date", |a| add_days(a.date(0), a.int(1))),
    strict("+(int4, date) -> date", |a| add_days(a.date(1), a.int(0))),
    strict("-(date, int4) -> date", |a| add_days(a.date(0), -a.int(1))),
    strict("-(date, date) -> int4", subtract_dates),
    strict("+(date, interval) -> timestamp", |a| moment(a.interval(1).after(midnight(a.date(0))?))),
    strict("+(interval, date) -> timestamp", |a| moment(a.interval(0).after(midnight(a.date(1))?))),
    strict("-(date, interval) -> timestamp", |a| moment(backward(a.interval(1))?.after(midnight(a.date(0))?))),
    strict("+(date, time) -> timestamp", |a| moment(Interval::new(0, 0, a.int(1))?.after(midnight(a.date(0))?))),
    strict("+(time, interval) -> time", |a| time_of_day(a.int(0).checked_add(a.interval(1).micros))),
    strict("+(interval, time) -> time", |a| time_of_day(a.int(1).checked_add(a.interval(0).micros))),
    strict("-(time, interval) -> time", |a| time_of_day(a.int(0).checked_sub(a.interval(1).micros))),
    strict("-(time, time) -> interval", |a| ok(Interval::new(0, 0, a.int(0) - a.int(1))?)),
    strict("+(timestamp, interval) -> timestamp", |a| moment(a.interval(1).after(a.timestamp(0)))),
    strict("+(timestamptz, interval) -> timestamptz", |a| moment(a.interval(1).after(a.timestamp(0)))),
    strict("+(interval, timestamp) -> timestamp", |a| moment(a.interval(0).after(a.timestamp(1)))),
    strict("+(interval, timestamptz) -> timestamptz", |a| moment(a.interval(0).after(a.timestamp(1)))),
    strict("-(timestamp, interval) -> timestamp", |a| moment(backward(a.interval(1))?.after(a.timestamp(0)))),
    strict("-(timestamptz, interval) -> timestamptz", |a| moment(backward(a.interval(1))?.after(a.timestamp(0)))),
    strict("-(timestamp, timestamp) -> interval", subtract_timestamps),
    strict("-(timestamptz, timestamptz) -> interval", subtract_timestamps),
    strict("+(interval, interval) -> interval", |a| ok(a.interval(0).plus(a.interval(1))?)),
    strict("-(interval, interval) -> interval", |a| ok(a.interval(0).minus(a.interval(1))?)),
    strict("-(interval) -> interval", |a| ok(a.interval(0).negated()?)),
    strict("*(interval, float8) -> interval", |a| ok(a.interval(0).scaled(|field| field * a.float(1))?)),
    strict("*(float8, interval) -> interval", |a| ok(a.interval(1).scaled(|field| field * a.float(0))?)),
    strict("/(interval, float8) -> interval", divide_interval),

    strict("extract(text, date) -> numeric", |a| ok(extract(a.text(0), &a.values[1], false)?)),
    strict("extract(text, time) -> numeric", |a| ok(extract(a.text(0), &a.values[1], false)?)),
    strict("extract(text, timestamp) -> numeric", |a| ok(extract(a.text(0), &a.values[1], false)?)),
    strict("extract(text, timestamptz) -> numeric", |a| ok(extract(a.text(0), &a.values[1], true)?)),
    strict("extract(text, interval) -> numeric", |a| ok(extract(a.text(0), &a.values[1], false)?)),
    strict("date_part(text, date) -> float8", |a| ok(date_part(a.text(0), &Value::Timestamp(midnight(a.date(1))?), false)?)),
    strict("date_part(text, time) -> float8", |a| ok(date_part(a.text(0), &a.values[1], false)?)),
    strict("date_part(text, timestamp) -> float8", |a| ok(date_part(a.text(0), &a.values[1], false)?)),
    strict("date_part(text, timestamptz) -> float8", |a| ok(date_part(a.text(0), &a.values[1], true)?)),
    strict("date_part(text, interval) -> float8", |a| ok(date_part(a.text(0), &a.values[1], false)?)),
    strict("date_trunc(text, timestamp) -> timestamp", |a| moment(truncate(a.text(0), a.timestamp(1)))),
    strict("date_trunc(text, timestamptz) -> timestamptz", |a| moment(truncate(a.text(0), a.timestamp(1)))),
    strict("date_trunc(text, timestamptz, text) -> timestamptz", |a| if is_finite(a.timestamp(1)) { truncate_in(a.text(0), a.timestamp(1), &Zone::named(a.text(2))?) } else { moment(Ok(a.timestamp(1))) }),
    strict("date_trunc(text, interval) -> interval", |a| ok(truncate_interval(a.text(0), a.interval(1))?)),
    strict("date_bin(interval, timestamp, timestamp) -> timestamp", date_bin),
    strict("date_bin(interval, timestamptz, timestamptz) -> timestamptz", date_bin),
    strict("age(timestamp, timestamp) -> interval", |a| ok(age(a.timestamp(0), a.timestamp(1))?)),
    strict("age(timestamptz, timestamptz) -> interval", |a| ok(age(a.timestamp(0), a.timestamp(1))?)),
    strict("timezone(text, timestamptz) -> timestamp", |a| at_time_zone(a, Zone::to_local)),
    strict("timezone(text, timestamp) -> timestamptz", |a| at_time_zone(a, Zone::to_utc)),
    strict("time rounded(T, int4) -> T", round_time),
    strict("iso intervals(T) -> T", |a| Ok(a.values[0].with_iso_intervals())),
    strict("isfinite(date) -> bool", |a| ok(is_finite_date(a.date(0)))),
    strict("isfinite(timestamp) -> bool", |a| ok(is_finite(a.timestamp(0)))),
    strict("isfinite(timestamptz) -> bool", |a| ok(is_finite(a.timestamp(0)))),
    strict("isfinite(interval) -> bool", |_| ok(true)),
    strict("justify_hours(interval) -> interval", justify_hours),
    strict("justify_days(interval) -> interval", justify_days),
    strict("justify_interval(interval) -> interval", |a| ok(Interval::from_span(a.interval(0).span()))),
    strict("make_date(int4, int4, int4) -> date", |a| Ok(Value::Date(datetime::date(make_days(a)?)?))),
    strict("make_time(int4, int4, float8) -> time", |a| ok(make_time(a, 0)?)),
    strict("make_timestamp(int4, int4, int4, int4, int4, float8) -> timestamp", make_timestamp),
    strict("make_timestamptz(int4, int4, int4, int4, int4, float8, text?) -> timestamptz", make_timestamp),
    strict("make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) -> interval", make_interval),
    strict("to_timestamp(float8) -> timestamptz", from_epoch),
    strict("to_timestamp(text, text) -> timestamptz", |a| moment(template::read_timestamp(a.text(0), a.text(1), &Zone::default()))),
    strict("to_date(text, text) -> date", |a| Ok(Value::Date(template::read_date(a.text(0), a.text(1))?))),
    strict("to_char(timestamp, text) -> text", |a| ok(template::write(a.timestamp(0), a.text(1), "", 0)?)),
    strict("to_char(timestamptz, text) -> text", |a| ok(template::write(a.timestamp(0), a.text(1), "UTC", 0)?)),
];

pub(super) fn moment(micros: Result<i64>) -> Result<Value> {
    micros.map(Value::Timestamp)
}

/// The day from which PostgreSQL counts, which shows in how it rounds.
const YEAR_2000: i64 = 10_957;

/// To some digits after the point, with halves away from zero.
fn round_micros(micros: i128, digits: u32) -> i128 {
    let unit = 10_i128.pow(6 - digits);
    (micros + micros.signum() * (unit / 2)) / unit * unit
}

pub(super) fn round_timestamp(micros: i64, digits: u32) -> Result<i64> {
    datetime::timestamp(
        YEAR_2000,
        round_micros(i128::from(micros) - i128::from(YEAR_2000 * DAY), digits),
    )
}

fn round_time(a: Args) -> Result<Value> {
    let digits = a.int(1).clamp(0, 6) as u32;
    match a.first() {
        Value::Timestamp(micros) if is_finite(micros) => moment(round_timestamp(micros, digits)),
        Value::Int(micros) => ok(round_micros(micros.into(), digits) as i64),
        other => Ok(other),
    }
}

/// The refusal of a result that PostgreSQL 15 computes by letting an integer wrap around.
pub(crate) fn wraps_around() -> Error {
    Error::unsupported("an interval of this size")
}

/// What is added to a time in order to subtract an interval.
pub(super) fn backward(interval: Interval) -> Result<Interval> {
    interval.negated().map_err(|_| wraps_around())
}

fn time_of_day(micros: Option<i64>) -> Result<Value> {
    ok(micros.ok_or_else(wraps_around)?.rem_euclid(DAY))
}

fn at_time_zone(a: Args, convert: fn(&Zone, i64) -> Result<i64>) -> Result<Value> {
    let time = a.timestamp(1);
    moment(if is_finite(time) { convert(&Zone::named(a.text(0))?, time) } else { Ok(time) })
}

fn overflow(message: &str) -> Error {
    Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
}

fn is_finite_date(date: i32) -> bool {
    date != i32::MIN && date != i32::MAX
}

fn add_days(date: i32, days: i64) -> Result<Value> {
    Ok(Value::Date(if is_finite_date(date) {
        datetime::date(i64::from(date).saturating_add(days))?
    } else {
        date
    }))
}

fn subtract_dates(a: Args) -> Result<Value> {
    if !is_finite_date(a.date(0)) || !is_finite_date(a.date(1)) {
        return Err(overflow("cannot subtract infinite dates"));
    }
    ok(a.date(0) - a.date(1))
}

fn subtract_timestamps(a: Args) -> Result<Value> {
    if !is_finite(a.timestamp(0)) || !is_finite(a.timestamp(1)) {
        return Err(overflow("cannot subtract infinite timestamps"));
    }
    let micros = a.timestamp(0).checked_sub(a.timestamp(1)).ok_or_else(wraps_around)?;
    ok(Interval::new(0, micros / DAY, micros % DAY)?)
}

fn divide_interval(a: Args) -> Result<Value> {
    if a.float(1) == 0.0 {
        return Err(Error::division_by_zero());
    }
    ok(a.interval(0).scaled(|field| field / a.float(1))?)
}

fn date_bin(a: Args) -> Result<Value> {
    let (stride, source, origin) = (a.interval(0), a.timestamp(1), a.timestamp(2));
    if !is_finite(source) {
        moment(Ok(source))
    } else if !is_finite(origin) {
        Err(overflow("origin out of range"))
    } else if stride.months != 0 {
        Err(Error::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "timestamps cannot be binned into intervals containing months or years",
        ))
    } else if i64::try_from(stride.span()).is_err()
        || i64::from(stride.days).checked_mul(DAY).is_none()
    {
        Err(out_of_range("interval"))
    } else if stride.span() <= 0 {
        Err(overflow("stride must be greater than zero"))
    } else if source.checked_sub(origin).is_none() {
        Err(out_of_range("interval"))
    } else {
        let into_bin = (i128::from(source) - i128::from(origin)).rem_euclid(stride.span());
        moment(datetime::timestamp(0, i128::from(source) - into_bin))
    }
}

fn justify_hours(a: Args) -> Result<Value> {
    let ([months, days, micros], day) = (a.interval(0).fields(), i128::from(DAY));
    let micros = days * day + micros;
    ok(Interval::new(months, micros / day, micros % day)?)
}

fn justify_days(a: Args) -> Result<Value> {
    let [months, days, micros] = a.interval(0).fields();
    let days = months * 30 + days;
    ok(Interval::new(days / 30, days % 30, micros)?)
}

/// The date in the first three arguments, where a negative year is BC.
fn make_days(a: Args) -> Result<i64> {
    let (year, month, day) = (a.int(0), a.int(1), a.int(2));
    let civil = Civil::new(year + i64::from(year < 0), month, day).filter(|_| year != 0);
    civil.map(Civil::days).ok_or_else(|| {
        overflow(&format!("date field value out of range: {year}-{month:02}-{day:02}"))
    })
}

/// The time in the three arguments from `first`.
fn make_time(a: Args, first: usize) -> Result<i64> {
    let (hour, minute, second) = (a.int(first), a.int(first + 1), a.float(first + 2));
    let micros = (second * 1e6).round_ties_even();
    let valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60e6).contains(&micros);
    let micros = valid.then(|| hour * HOUR + minute * MINUTE + micros as i64);
    micros.filter(|&micros| micros <= DAY).ok_or_else(|| {
        overflow(&format!("time field value out of range: {hour}:{minute:02}:{second:02}"))
    })
}

/// The timestamp in the first six arguments.
pub(super) fn local_timestamp(a: Args) -> Result<i64> {
    datetime::timestamp(make_days(a)?, make_time(a, 3)?)
}

fn make_timestamp(a: Args) -> Result<Value> {
    let local = local_timestamp(a)?;
    moment(a.maybe_text(6).map_or(Ok(local), |zone| Zone::named_or_offset(zone)?.to_utc(local)))
}

fn make_interval(a: Args) -> Result<Value> {
    let [years, months, weeks, days, hours, minutes] =
        std::array::from_fn(|index| a.maybe_int(index).unwrap_or(0));
    let seconds = if a.values.len() > 6 { a.float(6) } else { 0.0 };
    if !seconds.is_finite() {
        return Err(out_of_range("interval"));
    }
    let micros = (seconds * 1e6).round_ties_even().clamp(-1e30, 1e30) as i128;
    let clock = i128::from(hours * HOUR + minutes * MINUTE);
    let interval =
        Interval::new((years * 12 + months).into(), (weeks * 7 + days).into(), clock + micros);
    ok(interval.ok().filter(|_| i64::try_from(micros).is_ok()).ok_or_else(wraps_around)?)
}

fn from_epoch(a: Args) -> Result<Value> {
    moment(match a.float(0) {
        f64::INFINITY => Ok(i64::MAX),
        f64::NEG_INFINITY => Ok(i64::MIN),
        seconds if seconds.is_nan() => Err(overflow("timestamp cannot be NaN")),
        seconds => {
            let since_2000 = seconds.clamp(-1e20, 1e20) - (YEAR_2000 * (DAY / SECOND)) as f64;
            datetime::timestamp(YEAR_2000, (since_2000 * 1e6).round_ties_even() as i128)
        }
    })
}
