//! Which tables have been read whole by a transaction that also wrote, and so may have been copied.
//!
//! A writer that used a name which has since changed must come before the rename, and so before any later
//! copy of its table. If that has been made already, it lacks the writer's rows.

use weir_cluster::{Submission, Uncopied};
use weir_plan::{Catalog, Read};
use weir_types::{HashMap, TableId};

/// Times here are versions of the catalog.
pub struct Scans {
    /// Reads are not in the log, so any table may have been scanned at this version by an earlier leader.
    start: u64,
    last: HashMap<TableId, u64>,
}

impl Scans {
    pub fn new(catalog: &Catalog) -> Scans {
        Scans { start: catalog.version(), last: HashMap::default() }
    }

    /// Takes note of an accepted submission. `catalog` is the one after it.
    pub fn record(&mut self, submission: &Submission, catalog: &Catalog) {
        if submission.changes.is_empty() {
            return;
        }
        for read in &submission.reads {
            let table = match read {
                Read::Table(table) => Some(*table),
                Read::Key(index, key) if key.is_empty() => catalog.index(*index).map(|it| it.table),
                Read::Key(..) | Read::Presence(..) | Read::Schema(_) => None,
            };
            if let Some(table) = table
                && self.last.insert(table, catalog.version()).is_none()
            {
                self.last.retain(|&table, _| catalog.table(table).is_some());
            }
        }
    }

    pub fn holds(&self, &Uncopied { table, since }: &Uncopied) -> bool {
        self.last.get(&table).copied().unwrap_or(self.start) <= since
    }
}
