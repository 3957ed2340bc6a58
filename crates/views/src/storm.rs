//! Tells a storm of misses from a burst, so that the excess of a storm can be refused at once.
//!
//! A burst makes a long queue, which then drains. In a storm it stays long, and each read waits behind all that its
//! clients can send. So once a view's queue has stood for a while, it is kept short until the excess has ended. This is
//! the idea of CoDel (Nichols and Jacobson), with a threshold that a few pipelines cannot reach.
//!
//! It goes by how long a newcomer would wait, and not by the age of the first in the queue. Pipelines send their reads
//! all at once, and would make a long queue again before its first had aged.

use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{
    LEAST_STORM_QUEUE, LONG_QUEUE, MAX_STANDING, STORM_DRAIN_PERIOD, STORM_LULL, STORM_QUEUE_AGE,
};

/// What one view's queue has been like lately.
#[derive(Default)]
pub struct Storm {
    /// Since when it has been long, and when that was last seen.
    long: Option<(Instant, Instant)>,
    refuses_until: Option<Instant>,
    drain: Drain,
}

/// How fast a queue is being served.
#[derive(Default)]
struct Drain {
    /// When the present measurement began, and the reads that were waiting then or have joined since.
    began: Option<Instant>,
    reads: usize,
    /// How many were served in each [`STORM_QUEUE_AGE`] of the last one.
    served: usize,
}

impl Drain {
    /// The longest queue whose last read would be served in time, now that it has so many `waiters`.
    fn longest_queue(&mut self, now: Instant, waiters: usize) -> usize {
        let elapsed = self.began.map_or(Duration::MAX, |began| now - began);
        if elapsed >= STORM_DRAIN_PERIOD {
            let served = self.reads.saturating_sub(waiters) as f64;
            let served = (served * STORM_QUEUE_AGE.div_duration_f64(elapsed)) as usize;
            *self = Drain { began: Some(now), reads: waiters, served };
        }
        self.served.max(LEAST_STORM_QUEUE)
    }
}

impl Storm {
    /// Whether to refuse a read that finds so many `waiters`.
    pub fn refuses(&mut self, now: Instant, waiters: usize) -> bool {
        let since = self.long.filter(|&(_, seen)| now < seen + STORM_LULL).map_or(now, |it| it.0);
        self.long = (waiters > LONG_QUEUE).then_some((since, now));
        let is_standing = self.long.is_some() && now >= since + MAX_STANDING;
        let refuses = waiters >= self.drain.longest_queue(now, waiters)
            && (is_standing || self.refuses_until > Some(now));
        match refuses {
            true => self.refuses_until = Some(now + STORM_LULL),
            false => self.drain.reads += 1,
        }
        refuses
    }

    /// Whether there is nothing to remember.
    pub fn is_calm(&self, now: Instant) -> bool {
        self.long.is_none_or(|(_, seen)| now >= seen + STORM_LULL)
            && self.refuses_until <= Some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a view that fills 50 reads in each millisecond so many as `offered` says for each. Gives the number
    /// refused, and the longest queue at any time in the last second.
    fn play(offered: impl Fn(u64) -> usize) -> (usize, usize) {
        play_within(usize::MAX, offered)
    }

    /// The same for clients who together have at most `window` reads unanswered.
    fn play_within(window: usize, offered: impl Fn(u64) -> usize) -> (usize, usize) {
        const FILLED: usize = 50;
        let (began, mut storm) = (Instant::now(), Storm::default());
        let (mut waiters, mut refused, mut longest) = (0, 0, 0);
        for ms in 0..4000 {
            for _ in 0..offered(ms).min(window - waiters) {
                match storm.refuses(began + Duration::from_millis(ms), waiters) {
                    true => refused += 1,
                    false => waiters += 1,
                }
            }
            longest = if ms < 3000 { 0 } else { longest.max(waiters) };
            waiters = waiters.saturating_sub(FILLED);
        }
        (refused, longest)
    }

    #[test]
    fn bursts_are_not_refused() {
        assert_eq!(play(|ms| if ms % 1000 == 0 { 20 * LONG_QUEUE } else { 1 }).0, 0);
    }

    #[test]
    fn a_storm_loses_its_excess_and_the_rest_wait_little() {
        let (refused, longest) = play(|_| 150);
        assert!((390_000..=400_000).contains(&refused), "{refused}");
        assert!(longest <= 300, "{longest}");
    }

    #[test]
    fn in_a_storm_a_whole_window_of_reads_makes_no_long_queue() {
        let window = 4 * LONG_QUEUE;
        let (_, longest) = play_within(window, |ms| if ms % 4 == 0 { window } else { 0 });
        assert!((200..=300).contains(&longest), "{longest}");
    }

    #[test]
    fn a_burst_after_a_storm_is_not_refused() {
        let storm = |ms| if ms < 1000 { 150 } else { 0 };
        assert_eq!(play(|ms| storm(ms) + usize::from(ms == 3000) * 5000).0, play(storm).0);
    }
}
