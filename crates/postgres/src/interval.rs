//! Intervals as `IntervalStyle = iso_8601` has them sent.

use weir_plan::OutputColumn;
use weir_session::Session;
use weir_types::Value;

/// Whether `session` is to be sent any of `columns` in that style.
pub(crate) fn is_restyled(session: &Session, columns: &[OutputColumn]) -> bool {
    session.has_iso_intervals() && columns.iter().any(|column| column.ty.has_interval())
}

/// `row`, with strings for the intervals in the columns that are sent `as_text`.
pub(crate) fn with_iso_intervals(row: &[Value], as_text: impl Fn(usize) -> bool) -> Vec<Value> {
    let value = |(column, value): (usize, &Value)| {
        if as_text(column) { value.with_iso_intervals() } else { value.clone() }
    };
    row.iter().enumerate().map(value).collect()
}
