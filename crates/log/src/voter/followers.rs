//! Which followers are sent each entry at once.
//!
//! A commit needs only a majority, and an append costs its follower a wake-up and an fsync however little it holds. So
//! while entries are [spaced](crate::pace) to save time, only the quickest followers that make a majority get each one at
//! once. The others are *spares*, and get a batch every [`SPARE_INTERVAL`]. Otherwise a commit is sooner if all race for it.
//!
//! As soon as an entry is late, all get everything at once for a while, so a voter that stalls or
//! dies costs one short delay. This decides only when entries are sent, and nothing that Raft counts.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::ledger::Ledger;
use super::storage::Storage;
use super::types::LogId;
use crate::pace::MIN_INTERVAL;

const SPARE_INTERVAL: Duration = Duration::from_millis(40);
/// An entry is late after this many times as long as an append usually takes, but not before [`MIN_LATE`].
const LATE_FACTOR: u32 = 3;
const MIN_LATE: Duration = Duration::from_millis(2);
/// For how long there are no spares after an entry has been late.
const ALERT: Duration = Duration::from_millis(40);

/// What a leader knows of its followers, apart from Raft.
pub struct Followers {
    storage: Storage,
    ledger: Ledger,
    told_committed: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By seat, a moving average of how long an append takes.
    usual: BTreeMap<usize, Duration>,
    allows_spares: bool,
    alert_until: Option<Instant>,
}

/// What one stream of appends has sent.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    last: Option<LogId>,
    /// When its present batch was begun, and the entry with which that ends.
    batch: Option<(Instant, Option<LogId>)>,
}

impl Followers {
    pub fn new(storage: Storage, ledger: Ledger) -> Self {
        Self { storage, ledger, told_committed: AtomicU64::new(0), state: Mutex::default() }
    }

    /// To be called before a follower is told that the entries up to `id` are committed.
    pub fn will_tell(&self, id: Option<LogId>) {
        self.told_committed.fetch_max(id.map_or(0, |id| id.index), SeqCst);
    }

    /// The last index that it has told any follower to be committed.
    pub fn told_committed(&self) -> u64 {
        self.told_committed.load(SeqCst)
    }

    /// Says how far apart the entries now are, at least.
    pub fn note_interval(&self, interval: Duration) {
        self.state.lock().allows_spares = interval >= 2 * MIN_INTERVAL;
    }

    /// Notes how long an append `took`, or that it failed.
    pub fn observe(&self, seat: usize, took: Option<Duration>) {
        let took = took.unwrap_or(SPARE_INTERVAL).min(SPARE_INTERVAL);
        let mut state = self.state.lock();
        let usual = state.usual.entry(seat).or_insert(took);
        *usual = (*usual * 7 + took) / 8;
    }

    /// Notes that a stream is sending the entries up to `last`.
    pub fn note_sent(&self, sent: &mut Sent, last: LogId) {
        if sent.batch.is_none_or(|(_, end)| sent.last >= end) {
            sent.batch = Some((Instant::now(), self.storage.contents().last()));
        }
        sent.last = Some(last);
    }

    /// Waits until the follower in `seat` is to be sent more.
    pub async fn until_due(&self, seat: usize, sent: Sent) {
        let Some((began, _)) = sent.batch.filter(|(_, end)| sent.last >= *end) else { return };
        let needed = async {
            while let Some(patience) = self.patience_of_spare(seat) {
                let applied = self.ledger.applied().id;
                self.storage.reached(Some(LogId::new(applied.leader_id, applied.index + 1))).await;
                if self.patience_of_spare(seat).is_some()
                    && timeout(patience, self.ledger.until_past(applied.index)).await.is_err()
                {
                    self.state.lock().alert(seat, patience);
                }
            }
        };
        let _ = timeout_at(began + SPARE_INTERVAL, needed).await;
    }

    /// After how long an entry is late, if the follower in `seat` is a spare.
    fn patience_of_spare(&self, seat: usize) -> Option<Duration> {
        let needed = self.storage.contents().voters()?.seats().len() / 2;
        let state = self.state.lock();
        let own = (*state.usual.get(&seat)?, seat);
        let quicker =
            || state.usual.iter().map(|(&seat, &usual)| (usual, seat)).filter(|it| *it < own);
        let is_calm =
            state.allows_spares && state.alert_until.is_none_or(|until| until <= Instant::now());
        let (slowest, _) = quicker().max().filter(|_| is_calm && quicker().count() >= needed)?;
        Some((slowest * LATE_FACTOR).max(MIN_LATE))
    }
}

impl State {
    /// Calls in the `spare`, which has `waited` in vain. A follower that hangs is never timed, so the others are charged that.
    fn alert(&mut self, spare: usize, waited: Duration) {
        self.alert_until = Some(Instant::now() + ALERT);
        for (_, usual) in self.usual.iter_mut().filter(|(seat, _)| **seat != spare) {
            *usual = (*usual + waited / 8).min(SPARE_INTERVAL);
        }
    }
}
