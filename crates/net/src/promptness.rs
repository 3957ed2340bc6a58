//! Learns from a node's own calls which of its peers have lately been far slower than the rest.
//!
//! This is only advice on whom to ask first, among peers that would give the same answer. Peers are
//! compared with each other, so an overload that slows them all alike makes no laggard, and at least
//! half of them are always in favour. A laggard still gets a call now and then, and so can recover.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// A laggard takes twice as long as the median peer, and this much more.
const MARGIN: Duration = Duration::from_millis(2);
/// No call counts for longer than this, so that a few heavy ones do not make a laggard.
const LONGEST: Duration = Duration::from_millis(30);
/// How often a laggard is tried, and how often the median is worked out.
const INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has not been called for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(10);

/// How promptly each peer answers one kind of call. Clones share everything.
#[derive(Clone)]
pub struct Promptness<P>(Arc<Mutex<Peers<P>>>);

struct Peers<P> {
    paces: BTreeMap<P, Pace>,
    median: Duration,
    reviewed: Instant,
}

struct Pace {
    /// A moving average of how long calls take.
    usual: Duration,
    called: Instant,
}

/// Times one call, until it is dropped.
pub struct Stopwatch<P: Ord> {
    peers: Arc<Mutex<Peers<P>>>,
    peer: P,
    started: Instant,
    /// The call counts for one part in this many of the average.
    parts: u32,
}

impl<P> Default for Promptness<P> {
    fn default() -> Self {
        let peers = Peers { paces: BTreeMap::new(), median: LONGEST, reviewed: Instant::now() };
        Self(Arc::new(Mutex::new(peers)))
    }
}

impl<P: Ord + Clone> Promptness<P> {
    /// Whether `peer` is a laggard, and is not due to be tried again.
    pub fn shuns(&self, peer: &P) -> bool {
        let peers = self.0.lock();
        let lags = |pace: &Pace| pace.usual > peers.median * 2 + MARGIN;
        peers.paces.get(peer).is_some_and(|pace| lags(pace) && pace.called.elapsed() < INTERVAL)
    }

    /// Notes that `peer` is being called. A call that is given up counts for as long as it lasted.
    pub fn time(&self, peer: P) -> Stopwatch<P> {
        let now = Instant::now();
        let mut peers = self.0.lock();
        let pace =
            peers.paces.entry(peer.clone()).or_insert(Pace { usual: Duration::ZERO, called: now });
        // Rare calls count for more, or a laggard would take many seconds to clear its name.
        let parts = if now - pace.called < INTERVAL { 32 } else { 4 };
        pace.called = now;
        if now - peers.reviewed >= INTERVAL {
            peers.review(now);
        }
        Stopwatch { peers: self.0.clone(), peer, started: now, parts }
    }
}

impl<P: Ord> Peers<P> {
    /// There is at least the peer that has just been called.
    fn review(&mut self, now: Instant) {
        self.paces.retain(|_, pace| now - pace.called < MEMORY);
        let mut usual: Vec<Duration> = self.paces.values().map(|pace| pace.usual).collect();
        usual.sort_unstable();
        (self.median, self.reviewed) = (usual[(usual.len() - 1) / 2], now);
    }
}

impl<P: Ord> Drop for Stopwatch<P> {
    fn drop(&mut self) {
        let took = self.started.elapsed().min(LONGEST);
        if let Some(pace) = self.peers.lock().paces.get_mut(&self.peer) {
            pace.usual = (pace.usual * (self.parts - 1) + took) / self.parts;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls each peer that is in favour, over and over for two seconds, and counts the calls.
    async fn calls(promptness: &Promptness<usize>, millis: [u64; 3]) -> [u32; 3] {
        let (mut counts, start) = ([0; 3], Instant::now());
        while start.elapsed() < Duration::from_secs(2) {
            for peer in (0..3).filter(|peer| !promptness.shuns(peer)) {
                counts[peer] += 1;
                let stopwatch = promptness.time(peer);
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(millis[peer])).await;
                    drop(stopwatch);
                });
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn a_laggard_is_only_tried_now_and_then_until_it_recovers() {
        let promptness = Promptness::default();
        calls(&promptness, [1, 1, 10]).await;
        let [prompt, _, laggard] = calls(&promptness, [1, 1, 10]).await;
        assert!((1..=21).contains(&laggard) && prompt > 500, "{prompt} and {laggard}");
        calls(&promptness, [1, 1, 1]).await;
        assert_eq!(calls(&promptness, [1, 1, 1]).await, [prompt; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn peers_that_are_slow_alike_stay_in_favour() {
        let promptness = Promptness::default();
        calls(&promptness, [15, 20, 25]).await;
        let [first, second, third] = calls(&promptness, [15, 20, 25]).await;
        assert_eq!((first, second), (third, third));
    }
}
