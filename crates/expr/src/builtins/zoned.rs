//! The functions of `timestamptz` whose results depend on the session's time zone.
//!
//! Each is the twin of a function that works in UTC, and takes the zone's name as a last argument.
//! The resolver puts one in the other's place, so no expression needs a session to be evaluated.

use weir_types::datetime::{HOUR, MINUTE, Unit, Zone, is_finite, timestamp};
use weir_types::{Numeric, Result, Value};

use super::calendar::{age, date_part, extract, truncate};
use super::datetime::{backward, local_timestamp, moment};
use super::{Args, ok, template};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("zoned +(timestamptz, interval, text) -> timestamptz", |a| moment(zone(a)?.after(a.timestamp(0), a.interval(1)))),
    strict("zoned +(interval, timestamptz, text) -> timestamptz", |a| moment(zone(a)?.after(a.timestamp(1), a.interval(0)))),
    strict("zoned -(timestamptz, interval, text) -> timestamptz", |a| moment(zone(a)?.after(a.timestamp(0), backward(a.interval(1))?))),
    strict("zoned extract(text, timestamptz, text) -> numeric", |a| ok(field(a, extract, Numeric::from)?)),
    strict("zoned date_part(text, timestamptz, text) -> float8", |a| ok(field(a, date_part, |int| int as f64)?)),
    strict("zoned date_trunc(text, timestamptz, text) -> timestamptz", |a| truncate_in(a.text(0), a.timestamp(1), &zone(a)?)),
    strict("zoned age(timestamptz, timestamptz, text) -> interval", |a| ok(age(local(a, 0)?, local(a, 1)?)?)),
    strict("zoned make_timestamptz(int4, int4, int4, int4, int4, float8, text?, text) -> timestamptz", make),
    strict("zoned to_timestamp(text, text, text) -> timestamptz", |a| moment(template::read_timestamp(a.text(0), a.text(1), &zone(a)?))),
    strict("zoned to_char(timestamptz, text, text) -> text", to_char),
];

fn zone(a: Args) -> Result<Zone> {
    Zone::of_session(a.text(a.values.len() - 1))
}

fn local(a: Args, index: usize) -> Result<i64> {
    zone(a)?.to_local(a.timestamp(index))
}

/// `extract` or `date_part`, which differ in the type of their result.
fn field<T>(
    a: Args,
    extract: fn(&str, &Value, bool) -> Result<Option<T>>,
    of_int: fn(i64) -> T,
) -> Result<Option<T>> {
    let (name, time) = (a.text(0).to_ascii_lowercase(), a.timestamp(1));
    let offset = zone(a)?.offset(time);
    Ok(match Unit::of_zone(&name) {
        _ if name == "epoch" || !is_finite(time) => extract(&name, &a.values[1], true)?,
        Some(MINUTE) => Some(of_int(offset % HOUR / MINUTE)),
        Some(unit) => Some(of_int(offset / unit)),
        None => extract(&name, &Value::Timestamp(local(a, 1)?), true)?,
    })
}

/// A unit shorter than a day stays in its own copy of an hour that the clocks show twice.
pub(super) fn truncate_in(unit: &str, time: i64, zone: &Zone) -> Result<Value> {
    let local = zone.to_local(time)?;
    let start = truncate(unit, local)?;
    match Unit::named(&unit.to_ascii_lowercase()) {
        Some(Unit::Micros(_)) => {
            moment(if is_finite(time) { timestamp(0, time - (local - start)) } else { Ok(time) })
        }
        _ => moment(zone.to_utc(start)),
    }
}

/// A zone that the call names comes before the session's.
fn make(a: Args) -> Result<Value> {
    let local = local_timestamp(a)?;
    let zone = if a.values.len() > 7 { Zone::named_or_offset(a.text(6)) } else { zone(a) };
    moment(zone?.to_utc(local))
}

fn to_char(a: Args) -> Result<Value> {
    let (zone, time) = (zone(a)?, a.timestamp(0));
    ok(template::write(
        zone.to_local(time)?,
        a.text(1),
        &zone.abbreviation(time),
        zone.offset(time),
    )?)
}
