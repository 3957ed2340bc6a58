//! Cursors `WITH HOLD`, which outlive a transaction that commits.
//!
//! PostgreSQL computes all their rows at the commit, and keeps them in a file. Here the first rows
//! are computed then, and any others as they are fetched, from the snapshot that the cursor keeps.

use futures::stream::{self, StreamExt};
use weir_txn::outcome::Rows;
use weir_txn::statement::Prepared;
use weir_types::{Result, Row};

use super::{Portal, Portals, Progress};
use crate::Session;

/// How much of a cursor is computed before its transaction commits.
const READ_AHEAD_BYTES: usize = 1 << 20;

/// Whether a portal outlives its transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hold {
    No,
    /// It will if that commits.
    Asked,
    Held,
}

impl Portals {
    pub(crate) fn close_all(&mut self) {
        self.unnamed = None;
        self.named.clear();
    }

    /// Their transaction has been rolled back.
    pub(crate) fn give_up_holding(&mut self) {
        self.named.retain(|_, portal| portal.hold != Hold::Asked);
    }

    /// Closes those that end with their transaction.
    pub(crate) fn close_unheld(&mut self) {
        self.close("");
        self.named.retain(|_, portal| portal.hold != Hold::No);
    }

    pub(super) fn keep_only_held(&mut self) {
        self.close_unheld();
        self.named.values_mut().for_each(|portal| portal.hold = Hold::Held);
    }

    /// Takes back the cursors that were [set aside](Session::set_held_aside), now that their transaction has committed.
    pub(crate) fn take_back(&mut self, held: Vec<(String, Portal)>) {
        self.named.extend(held);
    }
}

impl Session {
    /// Takes out the cursors that are to outlive the transaction, which is about to commit.
    pub(crate) async fn set_held_aside(&mut self) -> Result<Vec<(String, Portal)>> {
        let mut held =
            Vec::from_iter(self.portals.named.extract_if(|_, it| it.hold == Hold::Asked));
        for (_, portal) in &mut held {
            if let Progress::Started(rows, _) = &mut portal.progress {
                let rest = std::mem::replace(&mut **rows, Rows::selected([]));
                **rows = self.compute_first_rows(rest, &portal.statement).await?;
            }
        }
        Ok(held)
    }

    /// The same rows, of which the first have been computed.
    pub(super) async fn compute_first_rows(
        &mut self,
        mut rows: Rows,
        query: &Prepared,
    ) -> Result<Rows> {
        let width = query.columns().map_or(0, <[_]>::len);
        let (mut lease, mut first, mut bytes) = (self.lease(), Vec::new(), 0);
        while bytes < READ_AHEAD_BYTES {
            let Some(row) = self.next_row(&mut rows, width).await? else {
                let mut all = Rows::selected(first);
                drop(lease);
                return all.charge(self.budget(), 0).map(|()| all);
            };
            bytes += size_of::<Row>() + row.heap_size();
            lease.hold(std::slice::from_ref(first.push_mut(row)))?;
        }
        let rest = stream::try_unfold((rows, lease), |(mut rows, lease)| async move {
            while !rows.is_finished() {
                let batch = Vec::from_iter(std::iter::from_fn(|| rows.next_row().map(Row::from)));
                if !batch.is_empty() {
                    return Ok(Some((batch, (rows, lease))));
                }
                rows.fetch().await?;
            }
            Ok(None)
        });
        Ok(Rows::streamed(stream::iter([Ok(first)]).chain(rest).boxed()))
    }
}
