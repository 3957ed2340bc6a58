//! Bounds the memory of a call's pages.
//!
//! A page has at least one row, however large, and a call may be for hundreds of pages. Those that it has gathered
//! are on a lease. If they are many bytes, or have no room, it ends early if the rest are scans, which are asked for again.
//! Any other call that has no room drops its pages, and begins again in its turn. Only the one whose turn it is may do without a lease.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, timeout, timeout_at};
use weir_plan::Target;
use weir_types::{Error, Result, SqlState};

use super::{Fetch, Item};
use crate::Priority;

/// How long a read waits in line for room for a large page. A write waits for as long as that takes.
pub(super) const ROOM_PATIENCE: Duration = Duration::from_secs(20);

/// A call gathers one part in this many of the memory for reads, or the least, before it stops or can fail.
const GATHERED_DIVISOR: usize = 16;
const MIN_GATHERED_BYTES: usize = 1 << 20;
/// So few are never a reason to stop.
const FEW_BYTES: usize = 64 << 10;

/// What a call does about the pages that have yet to come.
pub(super) enum Next {
    GoOn,
    Stop,
    BeginAgain,
}

impl Fetch<'_> {
    /// Drops all that it has, since calls that kept their pages while they waited could wait for each other. In its turn it
    /// begins again, on a lease for as much as it expects, or else with the overdraft. A read gives up at the `deadline`.
    pub(super) async fn begin_again(mut self, deadline: Instant) -> Result<Self> {
        let (shared, at, priority) = (self.shared, self.at, self.priority);
        let answered = (self.items.len() - self.unfinished).max(1);
        let expected_bytes =
            (self.gathered_bytes / answered * self.items.len()).max(2 * self.gathered_bytes);
        let questions = Vec::from_iter(self.items.drain(..).map(|it| (it.lookup, it.resume)));
        drop(self);
        let turn = shared.keep_during(at, shared.overdraft.lock());
        let turn = match is_patient(priority) {
            true => turn.await,
            false => timeout_at(deadline, turn).await.map_err(|_| crowded())?,
        };
        let mut fetch = Fetch::new(shared, at, priority, questions);
        fetch.overdraft = fetch.lease.resize(expected_bytes).is_err().then_some(turn);
        Ok(fetch)
    }

    /// Gets in line for room, if a reply has been withheld for want of it. The call then keeps that for all its pages.
    ///
    /// Its other requests must still be attended to meanwhile. One of them may be handed a thread of this worker's
    /// store, which the calls that have the room are waiting for.
    pub(super) fn ask_for_room(&mut self) {
        if self.withheld_bytes <= self.room_bytes || self.awaited_room.is_some() {
            return;
        }
        // Calls that kept their room while they waited for more could wait for each other.
        (self.room, self.room_bytes) = (None, self.withheld_bytes);
        let room = self.shared.large_pages.room_for(self.room_bytes);
        self.awaited_room = Some(match is_patient(self.priority) {
            true => room.map(Some).boxed(),
            false => timeout(ROOM_PATIENCE, room).map(Result::ok).boxed(),
        });
    }

    /// Leases the pages that it has, and says what to do about the rest. Fails if it must have all, and they could never fit.
    pub(super) fn lease_pages(&mut self) -> Result<Next> {
        let bytes = self.gathered_bytes;
        let share_bytes = (self.lease.limit() / GATHERED_DIVISOR).max(MIN_GATHERED_BYTES);
        let is_modest = bytes <= share_bytes;
        // Hundreds of scans, each waiting for its second page, would else take all the room.
        let is_busy = bytes > FEW_BYTES && self.shared.local.memory.leased() > 2 * share_bytes;
        let can_wait = |item: &Item| match &item.lookup.target {
            Target::Shard(_) | Target::Within(..) => true,
            Target::Range(_, range) => range.key.is_empty(),
            Target::Key(_) => false,
        };
        let may_stop = || self.items.iter().all(|item| item.is_answered || can_wait(item));
        if (is_busy || !is_modest) && may_stop() {
            return Ok(Next::Stop);
        }
        match self.lease.resize(bytes.max(self.lease.used())) {
            Ok(()) => Ok(Next::GoOn),
            Err(_) if may_stop() => Ok(Next::Stop),
            Err(error) if !is_modest && bytes > self.lease.limit() / 2 => Err(error),
            Err(_) if self.overdraft.is_some() => Ok(Next::GoOn),
            Err(_) => Ok(Next::BeginAgain),
        }
    }
}

/// Whether a call waits for room for as long as that takes.
fn is_patient(priority: Priority) -> bool {
    matches!(priority, Priority::Write | Priority::Backfill)
}

pub(super) fn crowded() -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, "this worker has no room for the rows of a read")
        .with_hint("Other reads are holding large rows, or very many. Try again.")
}
