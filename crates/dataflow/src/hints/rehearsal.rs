//! What a gateway notes while it [rehearses](crate::flows) a write.

use parking_lot::Mutex;
use weir_plan::{Catalog, Range};
use weir_types::PackedRows;

use super::marks::Scope;
use crate::operators::Question;

/// The rows that a rehearsal has gone by.
#[derive(Default)]
pub struct Rehearsal(pub Mutex<Vec<(Range, PackedRows)>>);

impl Rehearsal {
    /// Notes all the `rows` of a range.
    pub fn note(&self, range: &Range, rows: &PackedRows) {
        self.0.lock().push((range.clone(), rows.clone()));
    }

    /// Whether the answer to `question` could be a hint.
    pub fn has_use_for(question: &Question, catalog: &Catalog) -> bool {
        matches!(question, Question::Row(range) | Question::List(range, ..) if can_be_hinted(range, catalog))
    }
}

pub fn can_be_hinted(range: &Range, catalog: &Catalog) -> bool {
    range.bounds.is_none()
        && !range.reverse
        && Scope::of(range.index, range.key.columns().count(), catalog).is_some()
}
