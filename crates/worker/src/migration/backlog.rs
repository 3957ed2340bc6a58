//! What others have written to a table while it is being loaded, until the load has copied that.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinHandle;
use weir_exec::Lease;
use weir_plan::Index;
use weir_types::{Change, Key, PackedRow, Position};

use crate::Worker;

/// What a row costs in the map, besides its bytes.
const ROW_BYTES: usize = 160;

/// Follows the stream for as long as it lives.
pub(super) struct Backlog {
    /// `None` once some change has been missed, for lack of memory or of the stream.
    kept: Arc<watch::Sender<Option<Kept>>>,
    task: JoinHandle<()>,
}

struct Kept {
    upto: Position,
    /// The net change to each primary key.
    rows: BTreeMap<Key, Change>,
    lease: Lease,
}

impl Kept {
    fn add(&mut self, change: &Change, primary: &Index) -> Option<()> {
        let rows = || change.before.iter().chain(&change.after);
        let bytes = rows().map(|row| 2 * row.as_bytes().len()).sum::<usize>();
        self.lease.grow(ROW_BYTES + bytes).ok()?;
        // A copy, since the original keeps its whole entry alive.
        let own = |row: &PackedRow| PackedRow::from_bytes(row.as_bytes().to_vec());
        let first = || Change { before: change.before.as_ref().map(own), ..change.clone() };
        let net = self.rows.entry(rows().next()?.key(&primary.columns)).or_insert_with(first);
        net.after = change.after.as_ref().map(own);
        Some(())
    }
}

impl Backlog {
    /// Keeps the changes after `from` to the table whose primary key is `primary`.
    pub fn start(worker: &Worker, primary: Arc<Index>, from: Position) -> Backlog {
        let empty = Kept { upto: from, rows: BTreeMap::new(), lease: worker.budget().lease() };
        let kept = Arc::new(watch::Sender::new(Some(empty)));
        let (stream, shared) = (worker.stream().clone(), kept.clone());
        let task = tokio::spawn(async move {
            let upto = || shared.borrow().as_ref().map(|kept| kept.upto);
            while let Some(upto) = upto() {
                let steps = stream.after(upto).await;
                let extend = |mut kept: Kept| {
                    for step in steps.ok()? {
                        let changes = step.entry.changes.iter();
                        let mut changes = changes.filter(|change| change.table == primary.table);
                        changes.try_for_each(|change| kept.add(&change, &primary))?;
                        kept.upto = step.position;
                    }
                    Some(kept)
                };
                shared.send_modify(|kept| *kept = kept.take().and_then(extend));
            }
        });
        Backlog { kept, task }
    }

    /// Takes out the net changes up to `position`, which this worker has received, or further.
    pub async fn take(&self, position: Position) -> Option<Vec<Change>> {
        let is_ready = |kept: &Option<Kept>| kept.as_ref().is_none_or(|kept| kept.upto >= position);
        drop(self.kept.subscribe().wait_for(is_ready).await);
        let mut changes = None;
        self.kept.send_modify(|kept| {
            changes = kept.as_mut().and_then(|kept| {
                kept.lease.resize(0).ok()?;
                Some(std::mem::take(&mut kept.rows).into_values().collect())
            });
        });
        changes
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.task.abort();
    }
}
