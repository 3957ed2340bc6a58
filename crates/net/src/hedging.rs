//! Decides when a slow request is *hedged*: made again elsewhere, while the first is still awaited.
//!
//! Hedges hide a slow peer, but they are more work, and an overload makes every peer slow. So a request counts as slow only
//! beside the others, and hedges have a budget (Dean and Barroso, "The Tail at Scale"). A request that is very much slower
//! than the others needs none: few can be, and a dead peer must not hold its callers for as long as the budget is spent.

use std::time::Duration;

use tokio::time::Instant;

/// A request is slow once it has taken this many times as long as is usual, and very slow after as many times that.
const SLOW_FACTOR: u32 = 4;
/// It is slow after this long, whatever is usual.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// What is usual goes by about so many requests.
const AVERAGED: u32 = 16;

/// A budget allows one more request for so many ordinary ones, and one in each such interval. So many can be saved up.
const REQUESTS_PER_EXTRA: u32 = 16;
const EXTRA_INTERVAL: Duration = Duration::from_millis(25);
const MAX_SAVED: u32 = 64;

/// A budget for the requests that trouble causes, which keeps them a small part of all.
pub struct RetryBudget {
    /// In ordinary requests.
    credit: u32,
    refilled: Instant,
}

impl Default for RetryBudget {
    fn default() -> Self {
        RetryBudget { credit: MAX_SAVED * REQUESTS_PER_EXTRA, refilled: Instant::now() }
    }
}

impl RetryBudget {
    /// Counts so many ordinary requests.
    pub fn earn(&mut self, requests: u32) {
        self.credit = self.credit.saturating_add(requests).min(MAX_SAVED * REQUESTS_PER_EXTRA);
    }

    /// Whether one more may be made, which is then counted.
    pub fn spend(&mut self) -> bool {
        let intervals = self.refilled.elapsed().div_duration_f32(EXTRA_INTERVAL) as u32;
        if intervals > 0 {
            self.earn(intervals.saturating_mul(REQUESTS_PER_EXTRA));
            self.refilled = Instant::now();
        }
        self.credit.checked_sub(REQUESTS_PER_EXTRA).map(|left| self.credit = left).is_some()
    }
}

/// What a node has seen of one kind of request.
pub struct Hedging {
    least_delay: Duration,
    /// A moving average of how long they take.
    usual: Duration,
    budget: RetryBudget,
}

impl Hedging {
    /// For requests that are never hedged before `least_delay`.
    pub fn new(least_delay: Duration) -> Hedging {
        Hedging { least_delay, usual: Duration::ZERO, budget: RetryBudget::default() }
    }

    /// How long to wait before asking whether a hedge [is due](Self::is_due), and before asking again.
    pub fn delay(&self) -> Duration {
        self.slow().min(MAX_DELAY)
    }

    fn slow(&self) -> Duration {
        (self.usual * SLOW_FACTOR).max(self.least_delay)
    }

    /// Notes that a request has been answered.
    pub fn answered(&mut self, took: Duration) {
        self.answered_all(1, Self::capped(took));
    }

    /// Likewise for so many, whose [capped](Self::capped) times add up to `took`.
    pub(crate) fn answered_all(&mut self, requests: u32, took: Duration) {
        let (mean, weight) = (took / requests.max(1), requests.min(AVERAGED / 2));
        self.usual = (self.usual * (AVERAGED - weight) + mean * weight) / AVERAGED;
        self.budget.earn(requests);
    }

    /// What a request that `took` so long counts for.
    pub(crate) fn capped(took: Duration) -> Duration {
        took.min(MAX_DELAY)
    }

    /// Whether to hedge a request that has `waited` so long. If so, the hedge is counted.
    pub fn is_due(&mut self, waited: Duration) -> bool {
        waited >= self.slow() * SLOW_FACTOR || waited >= self.delay() && self.budget.spend()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: Duration = Duration::from_millis(15);

    #[tokio::test(start_paused = true)]
    async fn an_overload_is_made_little_worse() {
        let (mut hedging, took) = (Hedging::new(LEAST), 2 * MAX_DELAY);
        let is_hedged = |_: &u32| (hedging.is_due(took), hedging.answered(took)).0;
        let hedges = (0..16_000).filter(is_hedged).count();
        assert!((1000..1100).contains(&hedges), "{hedges}");
    }

    #[tokio::test(start_paused = true)]
    async fn every_request_of_a_dead_peer_is_soon_hedged() {
        let mut hedging = Hedging::new(LEAST);
        let mut hedged = |waited| (0..1000).filter(|_| hedging.is_due(waited)).count();
        assert_eq!([LEAST / 2, LEAST, 2 * LEAST, 4 * LEAST].map(&mut hedged), [0, 64, 0, 1000]);
        tokio::time::sleep(MAX_DELAY).await;
        assert_eq!(hedged(LEAST), 40);
    }
}
