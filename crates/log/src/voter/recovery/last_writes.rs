//! Whether the last writes can be missing from every node, when most voters' folders are empty or copies.
//!
//! A worker saves its store only every few seconds, and its copy of the log ten times a second. So after a crash it lacks entries that it had received, and cannot say which.
//! If the voters' folders lack them too, they are nowhere, and nothing shows that they ever were. So such a log goes on by
//! itself only on the word of workers that have kept running or stopped cleanly, and know their [last contact](LastContact):
//!
//! - If all the members do, no entry that a worker has received is missing.
//! - If only some do, those may have missed the last entries. The log goes on, and `weir status` warns until an operator accepts that.
//! - If none does, it waits to be forced. So it does if the log is known to have gone on after they all lost contact.
//!
//! A verdict can also outrun its entry, so a write may be acknowledged before any worker has it. Its gateway then knows
//! that a log which ends earlier has lost it, whatever the voters' folders seem to be. Such a log waits to be forced too.

use weir_cluster::Stamp;
use weir_net::CallError;

use super::Obstacle;
use super::heads::Heads;
use super::rollback::Statement;
use crate::folder_mark::LastContact;
use crate::voter::types::{Checkpoint, stamp};

/// A worker that lost contact this long before the log's last known entry says nothing of later ones.
const OUTLIVED_MICROS: i64 = 3_000_000;

/// How many of the members vouch for the end of the log.
#[derive(Debug, PartialEq)]
enum Vouching {
    All,
    Some,
    None,
}

/// Checks that the log may go on from `start`, whose members have made these `statements`. Gives the time after which
/// writes may then be lost, if any may.
pub(super) fn vouch(
    heads: &mut Heads,
    start: &Checkpoint,
    has_sound_folders: bool,
    statements: &[Statement],
) -> Result<Option<i64>, Obstacle> {
    if heads.is_forced {
        return Ok(None);
    }
    let contacts = statements.iter().map(|Statement { worker, contact, .. }| match contact {
        Ok(contact) => Ok(*contact),
        // A worker of release 0.3 cannot tell.
        Err(CallError::Refused(_)) => Ok(None),
        Err(_) if heads.forgotten.contains(worker) => Ok(None),
        Err(error) => Err(Obstacle::NoAnswer(worker.clone(), error.to_string())),
    });
    let contacts = contacts.collect::<Result<Vec<_>, _>>()?;
    let acknowledged = statements.iter().zip(&contacts);
    let last = acknowledged.filter_map(|(by, it)| Some(((*it)?.acknowledged, &by.worker))).max();
    if let Some((commit, worker)) = last.filter(|(it, _)| it.is_beyond(stamp(start.id))) {
        heads.is_stuck = true;
        return Err(Obstacle::UnreceivedWrite {
            position: commit.position.0,
            worker: worker.clone(),
        });
    }
    match judge(stamp(start.id), start.time, &contacts) {
        _ if has_sound_folders => Ok(None),
        Vouching::All => Ok(None),
        Vouching::Some => Ok(Some(start.time)),
        Vouching::None => {
            heads.is_stuck = true;
            Err(Obstacle::LastWrites)
        }
    }
}

/// For a log that is to go on from `start`, which was written at `time`.
fn judge(start: Stamp, time: i64, contacts: &[Option<LastContact>]) -> Vouching {
    // One that is further than that has failed to save what it had.
    let kept = || contacts.iter().flatten().filter(|contact| contact.head <= start);
    if kept().count() == contacts.len() {
        Vouching::All
    } else if kept().any(|contact| contact.time >= time - OUTLIVED_MICROS) {
        Vouching::Some
    } else {
        Vouching::None
    }
}

#[test]
fn a_worker_vouches_only_for_entries_that_are_kept_and_that_did_not_outlive_it() {
    let at = |position| Stamp { position: weir_types::Position(position), ..Stamp::default() };
    let contact = |position| {
        let time = position as i64 * 100_000;
        Some(LastContact { head: at(position), time, acknowledged: Default::default() })
    };
    let vouching = |contacts: &[_]| judge(at(100), 10_000_000, contacts);
    assert_eq!(vouching(&[contact(100), contact(20)]), Vouching::All);
    assert_eq!(vouching(&[contact(99), None]), Vouching::Some);
    assert_eq!(vouching(&[contact(100), contact(101)]), Vouching::Some);
    for last in [None, contact(20), contact(101)] {
        assert_eq!(vouching(&[last, None]), Vouching::None);
    }
}
