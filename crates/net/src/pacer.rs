//! Bounds how often a node sends on its [shared links](crate::links), by making its busy links wait for fuller batches.
//!
//! Where packets pass through a virtual network, one costs both ends far more than the requests in it do. So a node has a
//! budget of sends. Within that, every frame leaves at once. Beyond it the node runs up a debt of time, and each link keeps
//! its sends that far apart. The debt settles where the node sends just what it may. A link that is seldom used never
//! waits, since no other frame would come to share its packet. See `journal/links-that-batch.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const SENDS_PER_SECOND: u32 = 16_000;
/// A node that has been quiet may use the budget of this much time at once.
const BURST: Duration = Duration::from_millis(20);
/// The furthest apart that a link keeps its sends. A node with very many busy links goes over its budget instead.
const MAX_GAP: Duration = Duration::from_millis(2);

/// One node's budget of sends.
#[derive(Default)]
pub struct Pacer {
    /// When the budget will be whole again, as in the generic cell rate algorithm.
    repaid: Mutex<Option<Instant>>,
}

impl Pacer {
    /// Counts a send, and says when its link may send again.
    pub fn spend(&self, now: Instant) -> Instant {
        let mut repaid = self.repaid.lock();
        let debt = repaid.map_or(Duration::ZERO, |at| at - now);
        let debt = (debt + Duration::from_secs(1) / SENDS_PER_SECOND).min(BURST + MAX_GAP);
        *repaid = Some(now + debt);
        now + debt.saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Sends so many `frames` in a second, each on any of some `links`. Gives the sends, and a frame's mean wait.
    fn play(links: usize, frames: u32) -> (u32, Duration) {
        let (pacer, start, mut random) =
            (Pacer::default(), Instant::now(), StdRng::seed_from_u64(1));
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
            assert_eq!(play(links, 15_000), (15_000, Duration::ZERO));
        }
    }

    #[test]
    fn a_busy_node_sends_what_it_may_however_many_frames_it_has() {
        for (links, frames) in [(3, 100_000), (24, 30_000), (24, 400_000)] {
            let (sends, wait) = play(links, frames);
            assert!(sends.abs_diff(SENDS_PER_SECOND) < SENDS_PER_SECOND / 20, "{sends}");
            let gap = Duration::from_secs(links as u64) / SENDS_PER_SECOND;
            assert!(wait < gap * 6 / 10, "{wait:?} on {links} links");
        }
    }

    #[test]
    fn links_that_could_not_fill_a_batch_hardly_wait() {
        assert!(play(999, 30_000).1 < MAX_GAP / 20);
    }
}
