//! Learns from a node's own calls which of its peers are failing, or far slower than the rest.
//!
//! This is only advice on whom to ask, among peers that would give the same answer. Peers are
//! compared with each other, so an overload that slows them all alike makes no laggard. A peer that
//! is shunned clears its name by *probes*: copies of real calls, whose answers nobody waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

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

/// How promptly each peer answers one kind of call. Clones share everything.
#[derive(Clone)]
pub struct Promptness<P>(Arc<Mutex<Peers<P>>>);

struct Peers<P> {
    paces: BTreeMap<P, Pace>,
    /// Those of them that are failing or lag.
    shunned: BTreeSet<P>,
    median: Duration,
    reviewed: Instant,
}

struct Pace {
    /// A moving average of how long calls take.
    usual: Duration,
    called: Instant,
    lags: bool,
    /// It has failed or fallen silent, and has answered nothing since.
    is_failing: bool,
    answered: Option<Instant>,
}

/// Times one call, until it is dropped.
pub struct Stopwatch<P: Ord + Clone> {
    peers: Arc<Mutex<Peers<P>>>,
    peer: P,
    started: Instant,
    /// The call counts for one part in this many of the average.
    parts: u32,
    /// `None` if the call was given up.
    was_answered: Option<bool>,
}

impl<P> Default for Promptness<P> {
    fn default() -> Self {
        let (paces, shunned) = Default::default();
        let peers = Peers { paces, shunned, median: LONGEST, reviewed: Instant::now() };
        Self(Arc::new(Mutex::new(peers)))
    }
}

impl<P: Ord + Clone> Promptness<P> {
    /// Whether `peer` is failing or a laggard, so that nobody should have to wait for it.
    pub fn shuns(&self, peer: &P) -> bool {
        self.0.lock().shunned.contains(peer)
    }

    /// All such peers.
    pub fn shunned<C: FromIterator<P>>(&self) -> C {
        self.0.lock().shunned.iter().cloned().collect()
    }

    /// How long the median peer takes.
    pub fn usual(&self) -> Duration {
        self.0.lock().median
    }

    /// Whether `peer` is shunned, and it is time to probe it.
    pub fn is_due(&self, peer: &P) -> bool {
        let is_due = |pace: &Pace| pace.is_shunned() && pace.called.elapsed() >= INTERVAL;
        self.0.lock().paces.get(peer).is_some_and(is_due)
    }

    /// Whether `peer`, which owes an answer, has given none for so `long`. If so it is failing.
    pub fn is_silent(&self, peer: &P, long: Duration) -> bool {
        let Peers { paces, shunned, .. } = &mut *self.0.lock();
        paces.get_mut(peer).is_none_or(|pace| {
            pace.is_failing |= pace.answered.is_none_or(|at| at.elapsed() >= long);
            shunned.extend(pace.is_failing.then(|| peer.clone()));
            pace.is_failing
        })
    }

    /// Notes that `peer` is being called. A call that is given up counts for as long as it lasted.
    pub fn time(&self, peer: P) -> Stopwatch<P> {
        let now = Instant::now();
        let mut peers = self.0.lock();
        let pace = peers.paces.entry(peer.clone()).or_insert(Pace {
            usual: Duration::ZERO,
            called: now,
            lags: false,
            is_failing: false,
            answered: None,
        });
        // Rare calls count for more, or a laggard would take many seconds to clear its name.
        let parts = if now - pace.called < INTERVAL { 32 } else { 8 };
        pace.called = now;
        if now - peers.reviewed >= INTERVAL {
            peers.review(now);
        }
        Stopwatch { peers: self.0.clone(), peer, started: now, parts, was_answered: None }
    }
}

impl Pace {
    fn is_shunned(&self) -> bool {
        self.lags || self.is_failing
    }
}

impl<P: Ord> Peers<P> {
    /// There is at least the peer that has just been called.
    fn review(&mut self, now: Instant) {
        self.paces.retain(|_, pace| now - pace.called < MEMORY);
        self.shunned.retain(|peer| self.paces.contains_key(peer));
        let mut usual: Vec<Duration> = self.paces.values().map(|pace| pace.usual).collect();
        usual.sort_unstable();
        (self.median, self.reviewed) = (usual[(usual.len() - 1) / 2], now);
    }
}

impl<P: Ord + Clone> Stopwatch<P> {
    /// Ends the call, with an answer or with a failure.
    pub fn stop(mut self, was_answered: bool) {
        self.was_answered = Some(was_answered);
    }
}

impl<P: Ord + Clone> Drop for Stopwatch<P> {
    fn drop(&mut self) {
        let (now, peers) = (Instant::now(), &mut *self.peers.lock());
        let Some(pace) = peers.paces.get_mut(&self.peer) else { return };
        pace.is_failing = self.was_answered.map_or(pace.is_failing, |answered| !answered);
        if self.was_answered == Some(true) {
            pace.answered = Some(now);
        }
        // A refused connection is quick, and says nothing of how long an answer takes.
        if self.was_answered != Some(false) {
            let took = (now - self.started).min(LONGEST.max(peers.median * LONGEST_MEDIANS));
            pace.usual = (pace.usual * (self.parts - 1) + took) / self.parts;
            let excess = (peers.median + MARGIN) / if pace.lags { 2 } else { 1 };
            pace.lags = pace.usual > peers.median + excess;
        }
        match pace.is_shunned() {
            true => peers.shunned.insert(self.peer.clone()),
            false => peers.shunned.remove(&self.peer),
        };
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// For two seconds calls each peer that is in favour and probes the rest, and counts the calls.
    async fn calls(promptness: &Promptness<usize>, millis: [u64; 3]) -> [u32; 3] {
        let (mut counts, start) = ([0; 3], Instant::now());
        while start.elapsed() < Duration::from_secs(2) {
            for peer in (0..3).filter(|peer| !promptness.shuns(peer) || promptness.is_due(peer)) {
                counts[peer] += u32::from(!promptness.shuns(&peer));
                let stopwatch = promptness.time(peer);
                tokio::spawn(async move {
                    sleep(Duration::from_millis(millis[peer])).await;
                    stopwatch.stop(true);
                });
            }
            sleep(Duration::from_millis(1)).await;
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_laggard_until_it_recovers() {
        let promptness = Promptness::default();
        calls(&promptness, [1, 1, 10]).await;
        let [prompt, _, laggard] = calls(&promptness, [1, 1, 10]).await;
        assert!(laggard == 0 && prompt > 500, "{prompt} and {laggard}");
        calls(&promptness, [1, 1, 1]).await;
        assert_eq!(calls(&promptness, [1, 1, 1]).await, [prompt; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_laggard_is_found_among_peers_that_are_all_far_away() {
        let promptness = Promptness::default();
        calls(&promptness, [15, 20, 80]).await;
        let [prompt, _, laggard] = calls(&promptness, [15, 20, 80]).await;
        assert!(laggard == 0 && prompt > 500, "{prompt} and {laggard}");
    }

    #[tokio::test(start_paused = true)]
    async fn peers_that_are_slow_alike_stay_in_favour() {
        let promptness = Promptness::default();
        calls(&promptness, [15, 20, 25]).await;
        let [first, second, third] = calls(&promptness, [15, 20, 25]).await;
        assert_eq!((first, second), (third, third));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_fails_or_falls_silent_is_shunned_until_it_answers() {
        let promptness = Promptness::default();
        promptness.time(0).stop(false);
        assert!(promptness.shuns(&0) && !promptness.is_due(&0));
        sleep(INTERVAL).await;
        assert!(promptness.shuns(&0) && promptness.is_due(&0));
        promptness.time(0).stop(true);
        assert!(!promptness.is_silent(&0, INTERVAL) && !promptness.shuns(&0));
        sleep(INTERVAL).await;
        assert!(promptness.is_silent(&0, INTERVAL) && promptness.shuns(&0));
    }
}
