//! Holds the applier for a moment where its tables are exactly as a snapshot of the upstream has them.
//!
//! A new slot would give such a place too, but the applier would have to stand still while that waits for the upstream's
//! open transactions. A plain snapshot waits for nothing. It is nearly always a prefix of the stream, which shows whether it is.

use weir_cluster::Lsn;
use weir_types::Result;

use super::Applier;
use super::feed::Event;
use super::probe::Visibility;
use crate::snapshot::Snapshot;
use crate::wire::Connection;

/// A snapshot that the applier is not to pass.
pub struct Horizon {
    pub visible: Visibility,
    /// Each of its transactions commits before this.
    end: Lsn,
}

impl Applier {
    /// Takes a snapshot through `holder`. Until the applier is [released](Self::release), it applies nothing which that lacks.
    pub async fn hold(&mut self, holder: Connection) -> Result<Snapshot> {
        // All that has been applied was visible to an earlier probe.
        let (snapshot, xids) = Snapshot::present(&self.term, holder).await?;
        self.horizon = Some(Horizon { visible: Visibility::parse(&xids)?, end: snapshot.end });
        Ok(snapshot)
    }

    /// Lets the applier go on, if it can come no nearer to the snapshot. Says then whether the tables are known to be at it.
    pub fn release(&mut self) -> Option<bool> {
        let Horizon { visible, end } = self.horizon.as_ref()?;
        let mut are_visible = self.feed.events.iter().filter_map(|event| match event {
            Event::Change(change) => Some(visible.covers(change.xid)),
            Event::Reached(_) => None,
        });
        let is_exact = match are_visible.next() {
            Some(true) => return None,
            _ if self.feed.reached >= *end => !are_visible.any(|it| it),
            _ if self.feed.is_full() => false,
            _ => return None,
        };
        self.horizon = None;
        Some(is_exact)
    }
}
