//! A leader that cannot do its job gives it up, and one that can takes no more writes than the disks have room for.
//!
//! Raft replaces only a leader that has fallen silent. One that still sends heartbeats keeps its followers from
//! voting, though it may have no majority, be out of the workers' reach, have a disk that hangs, or be [slow](super::slowness).
//!
//! Giving up is Raft's transfer of leadership, after which it sends no heartbeats even if the heir fails. That is an
//! ordinary election, only sooner. Recovery does not depend on when elections happen. Nor do proofs of
//! freshness: each asks a majority anew, and none rests on a lease that a transfer could cut short.

use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::leadership::Leadership;
use super::standing::{Inquire, Standing};
use super::{Member, Shared};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A trouble must last for so many checks. Counting them means that a pause of this process is not taken for one.
const CHECKS: u32 = 12;
/// A leader whose disk has taken this long over one write gives way to a voter whose disk is quick.
const HUNG_DISK: Duration = Duration::from_secs(3);
pub(super) const QUICK_DISK: Duration = Duration::from_millis(500);

impl Shared {
    /// Runs for as long as this voter leads.
    pub(super) async fn watch_fitness(&self, leadership: &Leadership) {
        let member = &leadership.member;
        tokio::join!(biased; self.watch_majority(member), self.watch_others(leadership), self.watch_delay(member));
    }

    async fn watch_majority(&self, member: &Member) {
        let (mut last, mut failed) = (None, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            let acknowledged = member.raft.metrics().borrow_watched().last_quorum_acked;
            failed = if std::mem::replace(&mut last, acknowledged) == acknowledged {
                failed + 1
            } else {
                0
            };
            if let Some(heir) = member.furthest_follower().filter(|_| failed >= CHECKS) {
                failed = 0;
                member.give_up(heir, "it has no majority").await;
            }
        }
    }

    async fn watch_others(&self, leadership: &Leadership) {
        let (mut unheard, mut full) = (0, 0);
        loop {
            let mut others = self.ask_others().await;
            leadership.limit_bytes(self.last_byte_with_room(&others));
            unheard = if leadership.hears_most_workers() { 0 } else { unheard + 1 };
            full = if self.storage.is_full() { full + 1 } else { 0 };
            // An election needs a majority that can write. Without one, a leader at least keeps reads going.
            others.retain(|(_, other)| !other.disk_full && other.disk_stall <= QUICK_DISK);
            let cannot_write = full >= CHECKS || self.storage.stall() > HUNG_DISK;
            let can_elect =
                others.len() + usize::from(!cannot_write) > self.voters().seats().len() / 2;
            // Workers that are merely down are no reason: it takes some that have turned to a follower.
            others.retain(|(_, other)| cannot_write || (unheard >= CHECKS && other.cannot_relay));
            if let Some((heir, _)) =
                others.iter().max_by_key(|(_, other)| other.last).filter(|_| can_elect)
            {
                let reason =
                    if cannot_write { "its disk takes no writes" } else { "it cannot be reached" };
                leadership.member.give_up(*heir, reason).await;
                sleep(CHECK_INTERVAL * CHECKS).await;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// The other voters that take part and answer, by seat.
    async fn ask_others(&self) -> Vec<(u64, Standing)> {
        let voters = self.voters();
        let ask = async |seat| {
            let voter = voters.holder(seat).filter(|voter| *voter != self.endpoint.address())?;
            let answer = self.endpoint.call(voter, Inquire, CHECK_INTERVAL).await.ok()?;
            (answer.address == *voter && answer.applied.is_some()).then_some((seat as u64, answer))
        };
        join_all((0..voters.seats().len()).map(ask)).await.into_iter().flatten().collect()
    }

    /// How far this voter's count of bytes may go before no majority has room outside its reserve.
    fn last_byte_with_room(&self, others: &[(u64, Standing)]) -> u64 {
        let (queued, _) = self.storage.bytes_queued();
        let room_of = |other: &Standing| {
            let (next, contents) =
                (other.last.map_or(0, |last| last.index + 1), self.storage.contents());
            let owed: u64 = contents.slots(next..u64::MAX).map(|slot| u64::from(slot.length)).sum();
            other.disk_room.map(|room| room.saturating_sub(owed))
        };
        let rooms = others.iter().map(|(_, other)| room_of(other)).chain([self.storage.room()]);
        let mut rooms = Vec::from_iter(rooms.map(|room| room.unwrap_or(u64::MAX)));
        rooms.sort_unstable();
        let of_majority = rooms.iter().rev().nth(self.voters().seats().len() / 2).or(rooms.first());
        queued.saturating_add(*of_majority.expect("its own is among them"))
    }
}

impl Member {
    /// The seat of the follower that has most of this voter's log, if it leads any.
    pub(super) fn furthest_follower(&self) -> Option<u64> {
        let replication = self.raft.metrics().borrow_watched().replication.clone()?;
        let others = replication.into_iter().filter(|(id, _)| *id != self.seat);
        others.max_by_key(|(_, matched)| *matched).map(|(heir, _)| heir)
    }

    pub(super) async fn give_up(&self, heir: u64, reason: &str) {
        tracing::warn!("this voter gives up leading: {reason}");
        let _ = self.raft.trigger().transfer_leader(heir).await;
    }
}
