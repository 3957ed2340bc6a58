//! Whether a log that may have [gone back](super::rollback) has every acknowledged write. It does no I/O, and keeps no state.
//!
//! [`judge`] gives one of two answers, and a part of a proof counts for nothing. To wait needlessly costs an operator a
//! command. To go on wrongly loses writes.
//!
//! First, nothing may show that something is missing:
//!
//! - A lone voter's [watermark](crate::voter::watermark) is beyond the log's end.
//! - Workers may have joined that the log does not know of. They may be silent, and have the only copies of some rows. So no member
//!   may remember more joins than the log has, and a voter without its own folder needs half of the members to have theirs.
//! - A worker has acknowledged a write beyond the end, or [held](crate::voter::holders) one. It may not have the entry: a verdict
//!   can outrun that, and a holder with no room only notes it.
//!
//! Then one [`Basis`] must show that nothing is. Files can be put back from a snapshot, and a process cannot. So if some voter's
//! [receipt](crate::voter::receipt) has seen a write beyond the end, only workers that were running then are believed.

use weir_cluster::Stamp;
use weir_net::Address;
use weir_planted::Bug;

use super::Obstacle;
use crate::folder_mark::{Commit, LastContact, Provenance};
use crate::protocol::Held;

/// All that a voter has found out.
pub struct Evidence {
    /// The entry that the log would go on from.
    pub end: Stamp,
    /// How many workers have joined by then.
    pub joins: u32,
    /// The last position that it has acknowledged as a lone voter, if that is beyond the end and has not been given up.
    pub lost_watermark: Option<u64>,
    /// The last write that any voter's receipt has seen committed.
    pub last_write: Option<Commit>,
    /// How many voters have such a receipt, which has followed the log to about the end.
    pub current_receipts: usize,
    /// Whether its folder is the one that it last ran with, as far as its mark and its receipt show.
    pub has_own_folder: bool,
    /// How many voters have such a folder, itself included.
    pub own_folders: usize,
    pub voters: usize,
    /// One for each member that is awaited at the end.
    pub members: Vec<Account>,
    /// Whether any write after the end has waited until a worker held it, and there is no other member that could have.
    pub are_writes_held: bool,
}

/// What one member says. One that is gone for good has the default provenance and no contact.
pub struct Account {
    pub worker: Address,
    pub provenance: Provenance,
    /// It has none if it has crashed since it last caught up.
    pub contact: Option<LastContact>,
    pub held: Held,
    /// Whether its process is older than the [last write](Evidence::last_write).
    pub ran_at_last_write: bool,
}

impl Account {
    /// The last write that may have been acknowledged through this worker, or on its word.
    fn last_write(&self) -> Commit {
        let Stamp { term, position } = self.held.last;
        let held = Some(Commit { epoch: term.epoch(), position })
            .filter(|_| !Bug::OverlookNotedWrite.is_planted());
        self.contact.map(|it| it.acknowledged).max(held).unwrap_or_default()
    }
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Complete(Basis),
    WaitForForce(Obstacle),
}

/// A proof that no acknowledged write is beyond the end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Basis {
    /// Every member has its own folder, with an unbroken copy or note of all that was acknowledged on its word. The holders that the
    /// log names would not do, since a leader turns to others without an entry. This holds whatever has become of the voters' disks.
    Copies,
    /// Every majority has a voter with its own folder. This is the way back from a loss of power that has also cost a worker its disk.
    Folders,
    /// Every member has kept running or stopped cleanly, and so knows all that it has acknowledged or shown.
    Workers,
    /// No voter has rebooted, so the receipt of each leader has seen all that it acknowledged. One member that has run since
    /// their last write must bear that out, since the voters may have led elsewhere.
    Receipts,
}

pub fn judge(evidence: &Evidence) -> Verdict {
    if let Some(gap) = evidence.gap() {
        return Verdict::WaitForForce(gap);
    }
    let basis = [Basis::Copies, Basis::Folders, Basis::Workers, Basis::Receipts]
        .into_iter()
        .find(|&it| evidence.proves(it));
    basis.map_or(Verdict::WaitForForce(Obstacle::LastWrites), Verdict::Complete)
}

impl Evidence {
    fn gap(&self) -> Option<Obstacle> {
        let members = &self.members;
        let originals = members.iter().filter(|it| it.provenance.is_original).count();
        if let Some(lost) = self.lost_watermark {
            Some(Obstacle::LogIsShort { kept: self.end.position.0, lost })
        } else if members.iter().any(|it| it.provenance.joins > self.joins) {
            Some(Obstacle::LaterWorkers { are_remembered: true })
        } else if !self.has_own_folder && originals * 2 < members.len() {
            Some(Obstacle::LaterWorkers { are_remembered: false })
        } else {
            let writes = members.iter().map(|it| (it.last_write(), &it.worker));
            let (write, worker) = writes.max().filter(|(write, _)| write.is_beyond(self.end))?;
            Some(Obstacle::UnreceivedWrite { position: write.position.0, worker: worker.clone() })
        }
    }

    fn proves(&self, basis: Basis) -> bool {
        let are_files_believed = !self.last_write.is_some_and(|it| it.is_beyond(self.end));
        // One whose head is beyond the end has failed to save what it had.
        let vouches = |it: &Account| {
            it.contact.is_some_and(|contact| contact.head <= self.end)
                && (are_files_believed || it.ran_at_last_write)
        };
        let holds = |it: &Account| {
            it.provenance.is_original
                && (it.held.is_unbroken || Bug::VouchWithBrokenCopy.is_planted())
        };
        match basis {
            Basis::Copies => {
                are_files_believed && self.are_writes_held && self.members.iter().all(holds)
            }
            Basis::Folders => are_files_believed && self.own_folders * 2 >= self.voters,
            Basis::Workers => self.members.iter().all(vouches),
            Basis::Receipts => {
                are_files_believed
                    && self.current_receipts == self.voters
                    && self.members.iter().any(|it| it.ran_at_last_write && vouches(it))
            }
        }
    }
}

#[cfg(test)]
mod tests;
