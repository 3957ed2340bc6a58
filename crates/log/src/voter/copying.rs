//! How a recovering voter copies another's log.

use std::time::Duration;

use super::Shared;
use super::record::Record;
use super::recovery::Obstacle;
use super::recovery::survey::BetterLog;
use super::types::stamp;
use crate::protocol::{Copied, CopyLog};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);

impl Shared {
    /// Makes this log a copy of a `better` one, at least up to the entry that was its last.
    ///
    /// The source may restart on an old disk at any moment, so each reply vouches anew that its log has
    /// that entry. The entries taken back on the way then conflict with a more up-to-date log, so they were
    /// never committed, and a crash halfway loses nothing.
    ///
    /// That fails if the log has gone back, when the source may be ahead only by the clock of an epoch that has
    /// ended. So nothing is copied from one that lacks the entry that is to be kept.
    pub(super) async fn copy_in(&self, better: &BetterLog) -> Result<(), Obstacle> {
        let (source, target, kept) = (&better.source, better.last, better.kept);
        let failure = || Obstacle::CopyFailed(source.clone());
        let fork = || Obstacle::ForkedFromVoter(source.clone());
        let mut after = self.storage.contents().last();
        while after < Some(target) {
            let request = CopyLog { after, target };
            let reply = self.endpoint.call(source, request, COPY_TIMEOUT).await;
            after = match reply.ok().flatten().ok_or_else(failure)? {
                Copied::Diverged(theirs) => {
                    let common = self.storage.contents().at_most(theirs);
                    if common < kept {
                        return Err(fork());
                    }
                    // Otherwise the logs differ before this one's base, which was committed.
                    Some(common.ok_or(Obstacle::Diverged { must_start_empty: true })?)
                }
                Copied::Base(base) if kept.is_some_and(|id| !base.state.lineage.has(stamp(id))) => {
                    return Err(fork());
                }
                Copied::Base(base) => {
                    self.storage.start_from(&base);
                    self.storage.contents().last()
                }
                Copied::Entries(mut entries) => {
                    self.recovery.lock().obstacle = Obstacle::Copying(source.clone());
                    let last = entries.last().ok_or_else(failure)?.log_id;
                    entries.retain(|entry| !self.storage.contents().covers(entry.log_id));
                    if let Some(first) = entries.first() {
                        self.storage.write(Record::Truncate(first.log_id.index));
                    }
                    entries.into_iter().for_each(|entry| self.storage.write(Record::Entry(entry)));
                    Some(last)
                }
            };
            self.storage.flush().await;
        }
        Ok(())
    }

    pub(super) async fn copy_out(&self, CopyLog { after, target }: CopyLog) -> Option<Copied> {
        let has_target = || !self.has_diverged() && self.storage.contents().covers(target);
        has_target().then_some(())?;
        let nearest = || after.and_then(|after| self.storage.contents().at_most(after));
        let Some(id) = nearest() else {
            return self.storage.contents().base.clone().map(Copied::Base);
        };
        if Some(id) != after {
            return Some(Copied::Diverged(id));
        }
        let entries = self.storage.read_to_send(id.index + 1..u64::MAX).await.ok()?;
        // The log may have been truncated meanwhile, from either end.
        let last = entries.last()?.log_id;
        let unchanged = nearest() == after && self.storage.contents().at_most(last) == Some(last);
        (unchanged && has_target()).then_some(Copied::Entries(entries))
    }
}
