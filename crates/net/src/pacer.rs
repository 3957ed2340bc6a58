//! Bounds how often a node sends on its [shared links](crate::links), by making its busy links wait for fuller batches.
//!
//! Where packets pass through a virtual network, one costs both ends far more than the requests in it do. So each link
//! keeps its sends a *gap* apart, which is the longer of two. A link that is seldom used never waits, since no other frame
//! would come to share its packet.
//!
//! - A node has a budget of sends. Beyond it the node runs up a debt of time, which settles where it sends just what it may.
//! - A node that is short of time spends a part of a ping's round trip. That costs little where calls wait anyway, for the
//!   network or for threads, and shrinks as soon as they do not. A call's own time would include the gap, and so prolong it.
//!
//! Packets to clients cost as much, so such a node also lets a reply [wait](Pacer::reply_hold) for the rest of its pipeline.
//!
//! See `journal/links-that-batch.md` and `journal/packets-to-clients.md`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Waits;

/// The sends a second that a node may make, and that it aims for if it is short of time.
const MOST_SENDS: u32 = 16_000;
const SENDS_WHEN_BUSY: u32 = 5_000;
/// A node with more threads than this may send more, in proportion. It aims for no more, since its packets cost as much.
const USUAL_THREADS: usize = 4;
/// As a node goes from the first share of busy time to the second, it comes to spend this part of a round trip. Both ends
/// wait for half a gap on average, so that at most doubles the trip.
const STRAINED: (f32, f32) = (0.25, 0.9);
const SPARE_TRIP: f32 = 0.5;
/// A timer cannot wait less than this.
const LEAST_WAIT: Duration = Duration::from_millis(1);
/// A node that has been quiet may use the budget of this much time at once.
const BURST: Duration = Duration::from_millis(20);
/// The longest gap for the sake of the budget, and of all. A node with very many busy links sends more instead.
const MAX_DEBT: Duration = Duration::from_millis(4);
const MAX_GAP: Duration = Duration::from_millis(16);

/// A reply to a client may wait for a round trip, but no longer than this.
const MAX_REPLY_HOLD: Duration = Duration::from_millis(5);

/// One node's pace of sends.
pub struct Pacer {
    pub waits: Waits,
    budget: Mutex<Budget>,
    reply_hold_micros: AtomicU32,
}

struct Budget {
    /// What one send adds to the debt.
    cost: Duration,
    /// When the budget will be whole again, as in the generic cell rate algorithm.
    repaid: Option<Instant>,
    /// The gap that is kept even with no debt.
    least_gap: Duration,
}

/// What a node's pace goes by.
pub struct Load {
    /// The share of the time for which its threads have work.
    pub busy: f32,
    pub threads: usize,
    pub peers: usize,
    /// That of a ping.
    pub round_trip: Duration,
}

impl Pacer {
    pub fn new(waits: Waits) -> Self {
        let (cost, least_gap) = (Duration::from_secs(1) / MOST_SENDS, Duration::ZERO);
        Pacer {
            waits,
            budget: Mutex::new(Budget { cost, repaid: None, least_gap }),
            reply_hold_micros: AtomicU32::new(0),
        }
    }

    pub fn adapt(&self, Load { busy, threads, peers, round_trip }: Load) {
        let second = Duration::from_secs(USUAL_THREADS as u64) / threads.max(USUAL_THREADS) as u32;
        let strain = ((busy - STRAINED.0) / (STRAINED.1 - STRAINED.0)).clamp(0.0, 1.0);
        let enough = (Duration::from_secs(peers as u64) / SENDS_WHEN_BUSY).min(MAX_GAP);
        let gap = round_trip.mul_f32(SPARE_TRIP * strain).min(enough);
        let hold = round_trip.mul_f32(strain).min(MAX_REPLY_HOLD);
        let hold = if hold < LEAST_WAIT { Duration::ZERO } else { hold };
        self.reply_hold_micros.store(hold.as_micros() as u32, Relaxed);
        let budget = &mut *self.budget.lock();
        budget.cost = second / MOST_SENDS;
        budget.least_gap = if gap < LEAST_WAIT { Duration::ZERO } else { gap };
    }

    /// Counts a send, and says when its link may send again.
    pub fn spend(&self, now: Instant) -> Instant {
        let Budget { cost, repaid, least_gap } = &mut *self.budget.lock();
        let debt = (repaid.map_or(Duration::ZERO, |at| at - now) + *cost).min(BURST + MAX_DEBT);
        *repaid = Some(now + debt);
        now + debt.saturating_sub(BURST).max(*least_gap)
    }

    /// How long a finished reply to a client may wait for those behind it, so that they share a packet.
    pub fn reply_hold(&self) -> Duration {
        Duration::from_micros(self.reply_hold_micros.load(Relaxed).into())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const IDLE: (f32, u64) = (0.1, 50);
    const SATURATED: (f32, u64) = (1.0, 50);

    /// Sends so many `frames` in a second, each on any of some `links`, from a node that is so `busy` and whose pings take so
    /// many milliseconds. Gives the sends, and a frame's mean wait.
    fn play(links: usize, frames: u32, (busy, trip_ms): (f32, u64)) -> (u32, Duration) {
        let (pacer, start, mut random) =
            (Pacer::new(Waits::default()), Instant::now(), StdRng::seed_from_u64(1));
        pacer.adapt(Load {
            busy,
            threads: USUAL_THREADS,
            peers: links,
            round_trip: Duration::from_millis(trip_ms),
        });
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
    fn nothing_waits_within_the_budget_unless_the_node_is_busy_and_its_calls_wait_anyway() {
        for links in [1, 24, 199] {
            for load in [IDLE, (1.0, 1)] {
                assert_eq!(play(links, 15_000, load), (15_000, Duration::ZERO));
            }
        }
    }

    #[test]
    fn a_busy_node_sends_what_it_may_however_many_frames_it_has() {
        for (links, frames, load, budget) in [
            (3, 100_000, SATURATED, 16_000),
            (24, 30_000, IDLE, 16_000),
            (24, 400_000, IDLE, 16_000),
            (24, 400_000, (1.0, 4), 12_000),
            (24, 400_000, (0.575, 12), 8_000),
            (15, 100_000, SATURATED, 5_000),
            (49, 400_000, SATURATED, 5_000),
            (199, 400_000, SATURATED, 12_500),
        ] {
            let (sends, wait) = play(links, frames, load);
            assert!(sends.abs_diff(budget) < budget / 20, "{sends}");
            let gap = Duration::from_secs(links as u64) / budget;
            assert!(wait < gap * 6 / 10, "{wait:?} on {links} links");
        }
    }

    #[test]
    fn replies_to_clients_wait_only_while_the_node_is_busy_and_its_calls_wait_anyway() {
        let hold = |busy, trip_micros| {
            let (pacer, round_trip) =
                (Pacer::new(Waits::default()), Duration::from_micros(trip_micros));
            pacer.adapt(Load { busy, threads: USUAL_THREADS, peers: 39, round_trip });
            (pacer.reply_hold().as_secs_f32() * 1e3).round()
        };
        assert_eq!([0.1, 0.575, 1.0].map(|busy| hold(busy, 4_000)), [0.0, 2.0, 4.0]);
        assert_eq!([400, 1_000_000].map(|trip| hold(1.0, trip)), [0.0, 5.0]);
    }

    #[test]
    fn links_that_could_not_fill_a_batch_hardly_wait() {
        assert!(play(999, 30_000, IDLE).1 < MAX_DEBT / 5);
        assert!(play(999, 10_000, SATURATED).1 < MAX_GAP / 10);
    }
}
