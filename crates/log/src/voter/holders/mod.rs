//! The leader's half of the rule that **no write is acknowledged, or shown to anyone, until a worker holds it.**
//!
//! A snapshot of a voter's disk cannot be told from the disk. If most voters return on snapshots after all machines have
//! lost power, only a worker's disk can show what is missing. So a write is *held* once one worker has synced it in its
//! [copy of the log](crate::log_copy), and [recovery](super::recovery::rollback) hears every worker that may have.
//!
//! The rule begins at the entry with [`Command::RequireCopies`]. From there on every voter's [`Gate`] keeps an unheld write out of
//! the stream, and the leader keeps back its verdict. All else that shows a write comes by one of those two: reads, blocks of
//! sequences, backups, and confirmations to an upstream. Locks are handed over sooner, and later entries are proposed and committed meanwhile.
//!
//! The *holders* are the [`copiers`] that the placement names. The leader [feeds](feed) them all each committed entry, and the
//! first to sync it is enough. While none of them keeps up, it also feeds a few *stand-ins*. That takes no entry, which could
//! not reach them through the gate. So any member that a recovery would [wait for](Placement::awaited) may hold a write.
//!
//! If nobody can copy a write, as on full disks, a holder *notes* its stamp in room that it has reserved. A recovery then cannot bring
//! that write back, but knows that it is missing. That lets `DROP` and `TRUNCATE` through. Writes that add rows are soon refused.

mod feed;
mod gate;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use feed::Feed;
pub use gate::Gate;
#[cfg(test)]
pub use gate::tests::after as gate_after;
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};
use weir_cluster::{Command, FORMAT_OF_HOLDERS, Placement};
use weir_net::{Address, Endpoint};
use weir_planted::Bug;
use weir_types::{Error, SqlState};

use super::leadership::Leadership;
use crate::log_copy::policy::{COPIES, copiers};

/// A holder that has not kept up for this long is not counted on. A dead worker takes longer to be marked down.
const PATIENCE: Duration = Duration::from_secs(1);
/// Rows are refused once no holder has kept up for this long, which leaves stand-ins their turn.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

/// How the workers are doing that the leader feeds.
pub struct Holders(Mutex<State>);

struct State {
    fed: BTreeMap<Address, Standing>,
    /// When any last kept up.
    kept_up_at: Instant,
}

#[derive(Clone, Copy)]
enum Standing {
    /// Its copy was the furthest then, or had all that there was. One that has just been named is taken to be so.
    KeptUp(Instant),
    /// It has yet to, since it became a stand-in or was stuck.
    Behind,
    /// Since then it has had no copy that it can add to.
    Stuck(Instant),
}

impl Standing {
    fn keeps_up(self) -> bool {
        matches!(self, Standing::KeptUp(at) if at.elapsed() < PATIENCE)
    }
}

impl Holders {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(State { fed: BTreeMap::new(), kept_up_at: Instant::now() }.into()))
    }

    /// The error for writes that add rows, while nobody can copy them. A holder that is only slow or silent refuses nothing.
    pub fn refusal(&self) -> Option<Error> {
        let state = self.0.lock();
        (state.kept_up_at.elapsed() >= REFUSAL_DELAY).then_some(())?;
        let is_stuck =
            |it| matches!(it, Standing::Stuck(since) if since.elapsed() >= REFUSAL_DELAY);
        let (worker, _) = state.fed.iter().find(|(_, it)| is_stuck(**it))?;
        let error = Error::new(SqlState::DISK_FULL, "no worker can keep a copy of the log")
            .with_detail(format!("The disk of worker {worker} is full, or fails."))
            .with_hint("Drop or truncate a table, grow the disks, or add workers.");
        Some(error)
    }

    /// Whether none has kept up for a while.
    pub fn are_missed(&self) -> bool {
        self.0.lock().kept_up_at.elapsed() >= REFUSAL_DELAY
    }

    /// Takes in what a reply of `holder` shows. One that is behind the others is given its time, and one that is stuck stays so.
    fn observe(&self, holder: &Address, news: Standing) {
        let State { fed, kept_up_at } = &mut *self.0.lock();
        let Some(standing) = fed.get_mut(holder) else { return };
        match (*standing, news) {
            (Standing::KeptUp(_), Standing::Behind) | (Standing::Stuck(_), Standing::Stuck(_)) => {}
            (_, Standing::KeptUp(at)) => (*standing, *kept_up_at) = (news, at),
            _ => *standing = news,
        }
    }

    fn any_keeps_up(&self, is_counted: impl Fn(&Address) -> bool) -> bool {
        self.0.lock().fed.iter().any(|(holder, it)| it.keeps_up() && is_counted(holder))
    }

    /// Makes these the ones that are fed.
    fn appoint(&self, named: &[Address], stand_ins: &[Address]) {
        let fed = &mut self.0.lock().fed;
        fed.retain(|it, _| named.contains(it) || stand_ins.contains(it));
        for holder in named {
            fed.entry(holder.clone()).or_insert(Standing::KeptUp(Instant::now()));
        }
        stand_ins.iter().for_each(|it| _ = fed.entry(it.clone()).or_insert(Standing::Behind));
    }
}

/// The members that are fed besides the named holders. They take turns until one keeps up.
#[derive(Default)]
struct StandIns {
    present: Vec<Address>,
    chosen_at: Option<Instant>,
    turns: usize,
}

impl StandIns {
    fn choose_next(&mut self, mut candidates: Vec<&Address>) {
        let first = (self.turns * COPIES).checked_rem(candidates.len()).unwrap_or(0);
        candidates.rotate_left(first);
        self.present = candidates.into_iter().take(COPIES).cloned().collect();
        self.chosen_at = (!self.present.is_empty()).then(Instant::now);
        self.turns += 1;
    }
}

/// No recovery waits for a worker that has been drained.
fn named_by(placement: &Placement) -> Vec<Address> {
    let named = copiers(placement).into_iter().filter(|&it| placement.awaits(it));
    named.map(|it| placement.address(it).clone()).collect()
}

impl Leadership {
    /// Feeds the holders until it is dropped, and begins the rule once one of them has a copy.
    pub(super) async fn keep_holders(&self, endpoint: &Endpoint) {
        // The rule would make up for these, which it cannot do in a cluster of an earlier format.
        if Bug::AcknowledgeBeforeSync.is_planted() || Bug::FlushPastEveryCopy.is_planted() {
            return std::future::pending().await;
        }
        let ledger = &self.member.ledger;
        // Until it has applied an entry of its own, it cannot tell which copies are of its history.
        loop {
            let applied = ledger.applied();
            if applied.id.leader_id == self.id && applied.state.format >= FORMAT_OF_HOLDERS {
                break;
            }
            ledger.until_past(applied.id.index).await;
        }
        let begin_rule = async {
            ledger.until_gate(|gate| gate.held().0 > 0).await;
            while !ledger.applied().state.requires_copies {
                self.submit_command(Command::RequireCopies).await;
                sleep(REVIEW_INTERVAL).await;
            }
        };
        tokio::join!(biased; self.feed_holders(endpoint), begin_rule);
    }

    async fn feed_holders(&self, endpoint: &Endpoint) {
        let (mut tasks, mut feeds) = (JoinSet::new(), BTreeMap::<Address, AbortHandle>::new());
        let mut stand_ins = StandIns::default();
        loop {
            let placement = self.member.ledger.applied().state.placement.clone();
            let named = named_by(&placement);
            self.review_stand_ins(&mut stand_ins, &named, &placement);
            self.holders.appoint(&named, &stand_ins.present);
            let wanted = Vec::from_iter(named.iter().chain(&stand_ins.present));
            feeds.extract_if(.., |it, _| !wanted.contains(&it)).for_each(|(_, feed)| feed.abort());
            for holder in wanted {
                feeds.entry(holder.clone()).or_insert_with(|| {
                    tasks.spawn(Feed::new(holder.clone(), self, endpoint.clone()).run())
                });
            }
            while tasks.try_join_next().is_some() {}
            sleep(REVIEW_INTERVAL).await;
        }
    }

    fn review_stand_ins(&self, stand_ins: &mut StandIns, named: &[Address], placement: &Placement) {
        let is_awaited =
            |it: &Address| placement.worker_at(it).is_some_and(|it| placement.awaits(it));
        stand_ins.present.retain(is_awaited);
        if self.holders.any_keeps_up(|it| named.contains(it)) {
            *stand_ins = StandIns::default();
        } else if !self.holders.any_keeps_up(|it| stand_ins.present.contains(it))
            && stand_ins.chosen_at.is_none_or(|at| at.elapsed() >= PATIENCE)
            && named.iter().all(|it| self.holders.0.lock().fed.contains_key(it))
        {
            // One that is marked down will do. A worker that is stopping has its last clients to serve.
            let others = placement.awaited().filter(|it| !named.contains(it));
            stand_ins.choose_next(others.filter(|it| self.hears(it)).collect());
        }
    }
}
