//! Bounds how often a node sends on its [shared links](crate::links), by making its busy links wait for fuller batches.
//!
//! Where packets pass through a virtual network, one costs both ends far more than the requests in it do. So a node has a
//! budget of sends. Within that, every frame leaves at once. Beyond it the node runs up a debt of time, and each link keeps
//! its sends that far apart. The debt settles where the node sends just what it may. A link that is seldom used never
//! waits, since no other frame would come to share its packet.
//!
//! Waiting buys processor time with latency, so the budget shrinks as the node runs out of time. See `journal/links-that-batch.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The sends a second of a node that is at most so busy, and of one that is at least so busy.
const WHEN_IDLE: (f32, f32) = (16_000.0, 0.25);
const WHEN_BUSY: (f32, f32) = (5_000.0, 0.75);
/// A node with more threads than this may send more, in proportion.
const USUAL_THREADS: usize = 4;
/// A node with no more peers keeps the larger budget. A timer's least wait would be longer than its links need.
const FEW_PEERS: usize = 4;
/// A node that has been quiet may use the budget of this much time at once.
const BURST: Duration = Duration::from_millis(20);
/// The furthest apart that a link keeps its sends. A node with very many busy links goes over its budget instead,
/// since a read or a hint may take six hops.
const MAX_GAP: Duration = Duration::from_millis(4);

/// One node's budget of sends.
pub struct Pacer(Mutex<Budget>);

struct Budget {
    /// What one send adds to the debt.
    cost: Duration,
    /// When the budget will be whole again, as in the generic cell rate algorithm.
    repaid: Option<Instant>,
}

impl Default for Pacer {
    fn default() -> Self {
        let cost = Duration::from_secs(1) / WHEN_IDLE.0 as u32;
        Pacer(Mutex::new(Budget { cost, repaid: None }))
    }
}

impl Pacer {
    /// Sets the budget for a node whose `threads` are `busy` for this share of the time.
    pub fn adapt(&self, busy: f32, threads: usize, peers: usize) {
        let ((most, from), (least, to)) = (WHEN_IDLE, WHEN_BUSY);
        let strain = if peers > FEW_PEERS { (busy - from) / (to - from) } else { 0.0 };
        let sends = (most + (least - most) * strain.clamp(0.0, 1.0)).max(least) as usize;
        let sends = sends * threads.max(USUAL_THREADS) / USUAL_THREADS;
        self.0.lock().cost = Duration::from_secs(1) / sends as u32;
    }

    /// Counts a send, and says when its link may send again.
    pub fn spend(&self, now: Instant) -> Instant {
        let Budget { cost, repaid } = &mut *self.0.lock();
        let debt = (repaid.map_or(Duration::ZERO, |at| at - now) + *cost).min(BURST + MAX_GAP);
        *repaid = Some(now + debt);
        now + debt.saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Sends so many `frames` in a second, each on any of some `links`. Gives the sends, and a frame's mean wait.
    fn play(links: usize, frames: u32, busy: f32) -> (u32, Duration) {
        let (pacer, start, mut random) =
            (Pacer::default(), Instant::now(), StdRng::seed_from_u64(1));
        pacer.adapt(busy, USUAL_THREADS, links);
        let (mut links, step) = (vec![(start, 0); links], Duration::from_secs(1) / frames);
        let (mut sends, mut waited) = (0, Duration::ZERO);
        for now in (0..frames).map(|frame| start + step * frame) {
            let link = random.random_range(0..links.len());
            links[link].1 += 1;
            for (due, waiting) in links.iter_mut().filter(|(_, waiting)| *waiting > 0) {
                if *due <= now {
                    (*due, *waiting, sends) = (pacer.spend(now), 0, sends + 1);
                }
                waited += step * *waiting;
            }
        }
        (sends, waited / frames)
    }

    #[test]
    fn nothing_waits_within_the_budget() {
        for links in [1, 24, 199] {
            assert_eq!(play(links, 15_000, 0.1), (15_000, Duration::ZERO));
        }
    }

    #[test]
    fn a_busy_node_sends_what_it_may_however_many_frames_it_has() {
        for (links, frames, busy, budget) in [
            (3, 100_000, 0.9, 16_000),
            (24, 30_000, 0.1, 16_000),
            (24, 400_000, 0.1, 16_000),
            (24, 30_000, 0.5, 10_500),
            (15, 10_000, 0.9, 5_000),
            (15, 400_000, 0.9, 5_000),
            (49, 400_000, 0.9, 12_250),
        ] {
            let (sends, wait) = play(links, frames, busy);
            assert!(sends.abs_diff(budget) < budget / 20, "{sends}");
            let gap = Duration::from_secs(links as u64) / budget;
            assert!(wait < gap * 6 / 10, "{wait:?} on {links} links");
        }
    }

    #[test]
    fn links_that_could_not_fill_a_batch_hardly_wait() {
        assert!(play(999, 30_000, 0.9).1 < MAX_GAP / 5);
    }
}
