//! Learns from a node's own calls which of its peers are failing, or far slower than the rest.
//!
//! This is only advice on whom to ask, among peers that would give the same answer. Peers are
//! compared with each other, so an overload that slows them all alike makes no laggard. A peer that
//! is shunned clears its name by *probes*: copies of real calls, whose answers nobody waits for.
//!
//! A peer that lags only because it has too much to do is best relieved of just the excess, since its keys are cold
//! elsewhere. So a laggard's *share* of its keys is halved while it lags, and grows by steps while it does not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::RetryBudget;

/// A laggard takes twice as long as the median peer, and this much more. It recovers at half of that
/// excess, so that a few lucky probes do not clear it.
const MARGIN: Duration = Duration::from_millis(2);
/// No call counts for longer than this, or than so many times the median, so that a few heavy ones do not make a laggard.
const LONGEST: Duration = Duration::from_millis(30);
const LONGEST_MEDIANS: u32 = 5;
/// How often a shunned peer is probed, and how often the median is worked out.
const INTERVAL: Duration = Duration::from_millis(50);
/// A peer that has not been called for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(10);
/// A whole share has so many steps.
const WHOLE_SHARE: u8 = 16;

/// How promptly each peer answers one kind of call.
pub struct Promptness<P> {
    peers: Mutex<Peers<P>>,
    /// Whether any is out of favour. Otherwise choosing a peer takes no lock.
    has_doubts: AtomicBool,
}

struct Peers<P> {
    paces: BTreeMap<P, Pace>,
    /// Those of them that are failing, lag, or lack some of their share.
    doubted: BTreeSet<P>,
    median: Duration,
    reviewed: Instant,
    /// Among hundreds of peers many may be shunned at once, and each is due a probe many times a second.
    probes: RetryBudget,
}

struct Pace {
    /// A moving average of how long calls take.
    usual: Duration,
    /// When the last call that has been noted was made, and when it was last probed.
    called: Instant,
    probed: Instant,
    lags: bool,
    share: u8,
    /// It has failed or fallen silent, and has answered nothing since.
    is_failing: bool,
}

/// What has come of a call.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    /// It has its answer.
    Answered,
    /// It was refused or lost, or its peer is [silent](crate::Slow::Silent).
    Failed,
    /// It counts for as long as it lasted.
    GivenUp,
}

impl<P> Default for Promptness<P> {
    fn default() -> Self {
        let (paces, doubted, probes) = Default::default();
        let peers = Peers { paces, doubted, median: LONGEST, reviewed: Instant::now(), probes };
        Self { peers: Mutex::new(peers), has_doubts: AtomicBool::new(false) }
    }
}

impl<P: Ord + Clone> Promptness<P> {
    /// Whether `peer` is failing or a laggard, so that nobody should have to wait for it.
    pub fn shuns(&self, peer: &P) -> bool {
        self.is_such(peer, Pace::is_shunned)
    }

    /// Whether `peer` is failing, or has lost the key with this `hash` from its share. Keys go by their low bits, as
    /// shards do, and in the same order at every node. So whoever stands in for it has few shards to keep warm.
    pub fn spares(&self, peer: &P, hash: u64) -> bool {
        self.is_such(peer, |pace| pace.is_failing || hash as u8 % WHOLE_SHARE >= pace.share)
    }

    fn is_such(&self, peer: &P, test: impl FnOnce(&Pace) -> bool) -> bool {
        self.has_doubts.load(Relaxed) && self.peers.lock().paces.get(peer).is_some_and(test)
    }

    /// All the peers that it [shuns](Self::shuns).
    pub fn shunned<C: FromIterator<P> + Default>(&self) -> C {
        if !self.has_doubts.load(Relaxed) {
            return C::default();
        }
        let Peers { paces, doubted, .. } = &*self.peers.lock();
        doubted.iter().filter(|peer| paces[peer].is_shunned()).cloned().collect()
    }

    /// Whether `peer` is shunned, and the caller is to probe it now.
    pub fn claim_probe(&self, peer: &P) -> bool {
        let (Peers { paces, probes, .. }, now) = (&mut *self.peers.lock(), Instant::now());
        let Some(pace) = paces.get_mut(peer) else { return false };
        let is_due =
            pace.is_shunned() && now - pace.called.max(pace.probed) >= INTERVAL && probes.spend();
        if is_due {
            pace.probed = now;
        }
        is_due
    }

    /// Notes what has come of a call to `peer`, which was `sent` then and `took` so long.
    pub fn note(&self, peer: P, sent: Instant, took: Duration, fate: Fate) {
        let peers = &mut *self.peers.lock();
        let new = Pace {
            usual: Duration::ZERO,
            called: sent,
            probed: sent,
            lags: false,
            share: WHOLE_SHARE,
            is_failing: false,
        };
        let pace = peers.paces.entry(peer.clone()).or_insert(new);
        // Rare calls count for more, or a laggard would take many seconds to clear its name.
        let parts = if sent - pace.called < INTERVAL { 32 } else { 8 };
        let (was_doubted, was_lagging) = (pace.is_doubted(), pace.lags);
        pace.called = pace.called.max(sent);
        pace.is_failing = fate == Fate::Failed || fate == Fate::GivenUp && pace.is_failing;
        // A refused connection is quick, and says nothing of how long an answer takes.
        if fate != Fate::Failed {
            let took = took.min(LONGEST.max(peers.median * LONGEST_MEDIANS));
            pace.usual = (pace.usual * (parts - 1) + took) / parts;
            let excess = (peers.median + MARGIN) / if pace.lags { 2 } else { 1 };
            pace.lags = pace.usual > peers.median + excess;
        }
        if pace.lags && !was_lagging {
            pace.share /= 2;
        }
        match (was_doubted, pace.is_doubted()) {
            (false, true) => _ = peers.doubted.insert(peer),
            (true, false) => _ = peers.doubted.remove(&peer),
            _ => {}
        }
        peers.probes.earn(1);
        if sent - peers.reviewed >= INTERVAL {
            peers.review(sent);
        }
        if self.has_doubts.load(Relaxed) == peers.doubted.is_empty() {
            self.has_doubts.store(!peers.doubted.is_empty(), Relaxed);
        }
    }
}

impl Pace {
    fn is_shunned(&self) -> bool {
        self.lags || self.is_failing
    }

    fn is_doubted(&self) -> bool {
        self.is_shunned() || self.share < WHOLE_SHARE
    }
}

impl<P: Ord> Peers<P> {
    /// There is at least the peer that has just been called.
    fn review(&mut self, now: Instant) {
        self.paces.retain(|_, pace| now - pace.called < MEMORY);
        self.doubted.retain(|peer| {
            self.paces.get_mut(peer).is_some_and(|pace| {
                pace.share =
                    if pace.lags { pace.share / 2 } else { WHOLE_SHARE.min(pace.share + 1) };
                pace.is_doubted()
            })
        });
        let mut usual: Vec<Duration> = self.paces.values().map(|pace| pace.usual).collect();
        usual.sort_unstable();
        (self.median, self.reviewed) = (usual[(usual.len() - 1) / 2], now);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::sleep;

    use super::*;

    /// For two seconds calls each peer that is in favour and probes the rest, and counts the calls.
    async fn calls(promptness: &Arc<Promptness<usize>>, millis: [u64; 3]) -> [u32; 3] {
        let (mut counts, start) = ([0; 3], Instant::now());
        while start.elapsed() < Duration::from_secs(2) {
            for peer in
                (0..3).filter(|peer| !promptness.shuns(peer) || promptness.claim_probe(peer))
            {
                counts[peer] += u32::from(!promptness.shuns(&peer));
                let (promptness, sent) = (promptness.clone(), Instant::now());
                tokio::spawn(async move {
                    sleep(Duration::from_millis(millis[peer])).await;
                    promptness.note(peer, sent, sent.elapsed(), Fate::Answered);
                });
            }
            sleep(Duration::from_millis(1)).await;
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_laggard_until_it_recovers() {
        let promptness = Arc::default();
        calls(&promptness, [1, 1, 10]).await;
        let [prompt, _, laggard] = calls(&promptness, [1, 1, 10]).await;
        assert!(laggard == 0 && prompt > 500, "{prompt} and {laggard}");
        calls(&promptness, [1, 1, 1]).await;
        assert_eq!(calls(&promptness, [1, 1, 1]).await, [prompt; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_laggard_is_found_among_peers_that_are_all_far_away() {
        let promptness = Arc::default();
        calls(&promptness, [15, 20, 80]).await;
        let [prompt, _, laggard] = calls(&promptness, [15, 20, 80]).await;
        assert!(laggard == 0 && prompt > 500, "{prompt} and {laggard}");
    }

    /// For ten seconds offers each of three peers ten calls a millisecond, of which the last can answer seven. Gives the
    /// percent of its calls that this one gets, the percent of its keys that never go elsewhere, and their longest wait.
    async fn overload(is_passed_over: fn(&Promptness<usize>, u64) -> bool) -> (u32, u32, Duration) {
        let (promptness, start) = (Arc::new(Promptness::default()), Instant::now());
        let (mut free_at, mut longest, mut taken, mut moved) =
            (start, Duration::ZERO, 0, [false; 16]);
        for hash in 0..100_000_u64 {
            let sent = Instant::now();
            (0..2).for_each(|peer| {
                promptness.note(peer, sent, Duration::from_millis(1), Fate::Answered)
            });
            let is_wanted = !is_passed_over(&promptness, hash);
            moved[hash as usize % 16] |= !is_wanted;
            if is_wanted || promptness.claim_probe(&2) {
                free_at = free_at.max(sent) + Duration::from_millis(1) / 7;
                let (promptness, took) =
                    (promptness.clone(), free_at - sent + Duration::from_millis(1));
                (taken, longest) = (taken + 1, longest.max(took));
                tokio::spawn(async move {
                    sleep(took).await;
                    promptness.note(2, sent, took, Fate::Answered);
                });
            }
            if hash % 10 == 9 {
                sleep(Duration::from_millis(1)).await;
            }
        }
        (taken / 1000, moved.iter().filter(|&&it| !it).count() as u32 * 100 / 16, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_with_too_much_to_do_keeps_a_part_of_its_keys() {
        let by_share = overload(|promptness, hash| promptness.spares(&2, hash)).await;
        let all_or_none = overload(|promptness, _| promptness.shuns(&2)).await;
        assert!(by_share.0 >= 45 && by_share.1 > 0 && by_share.2 < LONGEST, "{by_share:?}");
        assert_eq!(all_or_none.1, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn peers_that_are_slow_alike_stay_in_favour() {
        let promptness = Arc::default();
        calls(&promptness, [15, 20, 25]).await;
        let [first, second, third] = calls(&promptness, [15, 20, 25]).await;
        assert_eq!((first, second), (third, third));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_fails_is_shunned_and_probed_now_and_then_until_it_answers() {
        let promptness = Promptness::default();
        let note = |fate| promptness.note(0, Instant::now(), Duration::ZERO, fate);
        note(Fate::Failed);
        assert!(promptness.shuns(&0) && !promptness.claim_probe(&0));
        sleep(INTERVAL).await;
        assert!(promptness.claim_probe(&0) && !promptness.claim_probe(&0));
        note(Fate::GivenUp);
        assert!(promptness.shuns(&0));
        note(Fate::Answered);
        assert!(!promptness.shuns(&0));
    }
}
