//! Windows of time: stored groups that count a row only while it is above an edge which moves with the time.
//!
//! To its groups, a row that leaves a window is a row that is deleted. So a move of the window time changes
//! them by a difference, as a write does, and the error in a table that is being built stays the same.

use weir_plan::{Catalog, Window};
use weir_types::{Change, PackedRow, Result, TableId, Value};

/// Where the edges of a window are at two times.
pub(crate) struct Edges<'a> {
    window: &'a Window,
    from: Vec<Value>,
    to: Vec<Value>,
}

impl<'a> Edges<'a> {
    pub fn of(window: &'a Window, (from, to): (i64, i64)) -> Result<Edges<'a>> {
        Ok(Edges { window, from: window.edges_at(from)?, to: window.edges_at(to)? })
    }

    pub fn column(&self) -> usize {
        self.window.column
    }

    /// Whether a row with `value` is within the window at the second time.
    pub fn ends_within(&self, value: &Value) -> bool {
        self.window.contains(value, &self.to)
    }

    /// -1 if a row with `value` leaves the window between the two times, 1 if it enters, and otherwise 0.
    pub fn gain(&self, value: &Value) -> i64 {
        i64::from(self.ends_within(value)) - i64::from(self.window.contains(value, &self.from))
    }
}

/// Tells whether a change has a row that is within some window at only one of two `times`. Any other means the
/// same for the stored tables at both. Suspended windows do not count, nor do those to `skip`.
pub fn crossing<'a>(
    catalog: &'a Catalog,
    times: (i64, i64),
    skip: &[TableId],
) -> impl Fn(&Change) -> bool + use<'a> {
    let kept =
        catalog.windows().filter(|(id, ..)| catalog.is_maintained(*id) && !skip.contains(id));
    let windows =
        Vec::from_iter(kept.map(|(_, source, window)| (source, Edges::of(window, times))));
    move |change| {
        windows.iter().filter(|(source, _)| *source == change.table).any(|(source, edges)| {
            // Nothing is known of an edge that fails.
            let Ok(edges) = edges else { return true };
            let column = &catalog.table(*source).expect("a source exists").columns[edges.column()];
            change.before.iter().chain(&change.after).any(|row| {
                let value = PackedRow::value_of(row.as_bytes(), edges.column());
                edges.gain(value.as_ref().unwrap_or(&column.missing)) != 0
            })
        })
    }
}
