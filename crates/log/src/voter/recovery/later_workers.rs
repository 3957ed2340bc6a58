//! Whether a log that may have [gone back](super::rollback) can have workers that it does not know of.
//!
//! Those may be silent, and have the only copies of acknowledged rows. Only a node that remembers their joining can tell,
//! so the log goes on only if such a node would have spoken. It goes by the [marks](crate::FolderMark) of the folders:
//!
//! - No member may have seen more workers join than the log has.
//! - A voter whose own folder is a copy, or was empty, needs half of the members to have kept theirs.
//!
//! Each voter decides for itself. If most have kept their folders they elect a leader, from which the rest recover.

use super::Obstacle;
use super::heads::Heads;
use super::rollback::Statement;
use crate::folder_mark::Provenance;

/// Checks that the members, which have made these `statements`, are all the workers that there are after so many `joins`.
pub(super) fn rule_out(
    heads: &Heads,
    is_original: bool,
    joins: u32,
    statements: &[Statement],
) -> Result<(), Obstacle> {
    let members = statements.iter().map(|Statement { worker, provenance, .. }| match provenance {
        Ok(provenance) => Ok(*provenance),
        // A member that has been passed over vouches for nothing.
        Err(_) if heads.is_forced || heads.forgotten.contains(worker) => Ok(Provenance::default()),
        Err(error) => Err(Obstacle::NoAnswer(worker.clone(), error.to_string())),
    });
    judge(is_original, joins, &members.collect::<Result<Vec<_>, _>>()?)
}

fn judge(is_original: bool, joins: u32, members: &[Provenance]) -> Result<(), Obstacle> {
    let originals = members.iter().filter(|member| member.is_original).count();
    if members.iter().any(|member| member.joins > joins) {
        Err(Obstacle::LaterWorkers { are_remembered: true })
    } else if !is_original && originals * 2 < members.len() {
        Err(Obstacle::LaterWorkers { are_remembered: false })
    } else {
        Ok(())
    }
}

#[test]
fn a_copy_needs_half_of_the_members_and_no_log_passes_a_join_that_one_remembers() {
    let [kept, copy] = [true, false].map(|is_original| Provenance { is_original, joins: 3 });
    assert!(judge(true, 3, &[copy; 3]).is_ok());
    assert!(judge(false, 3, &[kept, copy]).is_ok());
    assert!(judge(false, 3, &[kept, copy, copy]).is_err());
    assert!(judge(true, 2, &[kept]).is_err());
}
