//! Whether a log that may have [gone back](super::rollback) can have workers that it does not know of.
//!
//! Those may be silent, and have the only copies of acknowledged rows. Only a node that remembers their joining can tell,
//! so the log goes on only if such a node would have spoken. It goes by the [marks](crate::FolderMark) of the folders:
//!
//! - No member may have seen more workers join than the log has.
//! - A voter whose own folder is a copy, or was empty, needs half of the members to have kept theirs.
//!
//! Each voter decides for itself. If most have kept their folders they elect a leader, from which the rest recover.

use std::time::Duration;

use futures::future::join_all;
use weir_cluster::{Placement, SHORT_ROLL_LIFETIME};
use weir_net::Address;

use super::Shared;
use crate::folder_mark::{AskProvenance, Provenance};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);

pub const LATER_WORKERS: &str = "workers that joined later may have rows that its log lacks";

impl Shared {
    /// Checks that the members of `placement`, which have spoken, are all the workers that there are.
    pub(super) async fn rule_out_later_workers(&self, placement: &Placement) -> Result<(), String> {
        let members = self.heads.lock().whereabouts(placement);
        let members = join_all(members.iter().map(|worker| self.provenance_of(worker))).await;
        let is_original = self.mark.provenance().is_original;
        let heads = &mut *self.heads.lock();
        // A member that has been forced past vouches for nothing.
        let or_passed =
            |error| if heads.is_forced { Ok(Provenance::default()) } else { Err(error) };
        let members: Result<Vec<_>, _> =
            members.into_iter().map(|it| it.or_else(or_passed)).collect();
        let verdict = members.and_then(|members| judge(is_original, placement.joins(), &members));
        heads.is_stuck |= verdict.is_err();
        // Later workers may still be serving under a raised staleness bound.
        let may_serve = heads.started.is_some_and(|at| at.elapsed() < SHORT_ROLL_LIFETIME);
        match verdict {
            Err(_) if heads.is_forced && may_serve => {
                Err(format!("it is forced, and goes ahead {SHORT_ROLL_LIFETIME:?} after its start"))
            }
            Err(_) if heads.is_forced => Ok(()),
            verdict => verdict,
        }
    }

    async fn provenance_of(&self, worker: &Address) -> Result<Provenance, String> {
        let reply = self.endpoint.call(worker, AskProvenance, ASK_TIMEOUT).await;
        reply.map_err(|error| format!("{LATER_WORKERS} (worker {worker}: {error})"))
    }
}

fn judge(is_original: bool, joins: u32, members: &[Provenance]) -> Result<(), String> {
    let originals = members.iter().filter(|member| member.is_original).count();
    if members.iter().any(|member| member.joins > joins) {
        Err(format!("{LATER_WORKERS} (a worker remembers that some did join)"))
    } else if !is_original && originals * 2 < members.len() {
        Err(format!("{LATER_WORKERS} (its folder and most workers' are copies, or were empty)"))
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
