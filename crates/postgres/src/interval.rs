//! Intervals as `IntervalStyle = iso_8601` has them sent.

use weir_plan::OutputColumn;
use weir_session::Session;
use weir_types::datetime::{HOUR, MINUTE, SECOND};
use weir_types::{Interval, Type, Value};

/// Whether `session` is to be sent any of `columns` in that style.
pub(crate) fn is_restyled(session: &Session, columns: &[OutputColumn]) -> bool {
    let is_interval = |ty: &Type| *ty.element().unwrap_or(ty) == Type::Interval;
    session.has_iso_intervals() && columns.iter().any(|column| is_interval(&column.ty))
}

/// `row`, with strings for the intervals in the columns that are sent `as_text`.
pub(crate) fn with_iso_intervals(row: &[Value], as_text: impl Fn(usize) -> bool) -> Vec<Value> {
    let value = |(column, value): (usize, &Value)| {
        if as_text(column) { restyled(value) } else { value.clone() }
    };
    row.iter().enumerate().map(value).collect()
}

fn restyled(value: &Value) -> Value {
    match value {
        Value::Interval(interval) => iso(interval).into(),
        Value::Array(all) if all.iter().any(|it| matches!(it, Value::Interval(_))) => {
            Value::Array(all.iter().map(restyled).collect())
        }
        other => other.clone(),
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
