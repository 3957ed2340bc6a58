//! Keeps a view that is asked for more costly keys than it can compute from answering none.
//!
//! Its fills share the processor, so with ten times too many they all time out together. A burst or a pool of connections
//! may be as large, but waits for its answers, and so is never refused. A *crowd* keeps coming while most of it goes
//! unanswered. From then on the view has only as many fills as it answers in a second, and other misses are refused at
//! once, until a second passes in which none is. See `journal/bugs/new-costly-storm-is-not-shed.md`.

use tokio::time::Instant;

use crate::limits::{CROWD_PERIOD, CROWD_PERIODS, LEAST_CROWD_MISSES};

/// What has lately become of the misses of one view that found it with several fills under way.
#[derive(Default)]
pub struct Crowd {
    period: Option<Period>,
    /// In how many periods in a row most have gone unanswered.
    losses: u32,
    limit: Option<usize>,
}

struct Period {
    began: Instant,
    last_miss: Instant,
    misses: usize,
    answers: usize,
    has_refused: bool,
    /// The count of holds by writes when it began.
    holds: u64,
}

/// What is to become of the fills that are under way.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Keep,
    /// Those beyond the limit are to be given up, so that the first end in time.
    Shed,
}

impl Crowd {
    /// How many fills the view may have, if there is a crowd.
    pub fn limit(&self) -> Option<usize> {
        self.limit
    }

    pub fn note_answers(&mut self, answers: usize) {
        self.period.iter_mut().for_each(|period| period.answers += answers);
    }

    /// Takes note of a miss. The limit is never below `least`. Fills that wait for a large write, as they have if the
    /// count of `holds` has risen, are no sign of too many reads.
    pub fn arrive(&mut self, now: Instant, least: usize, holds: u64) -> Verdict {
        if self.period.as_ref().is_some_and(|it| now > it.last_miss + 2 * CROWD_PERIOD) {
            *self = Crowd::default();
        }
        let had_limit = self.limit.is_some();
        let is_over =
            |it: &mut Period| now >= it.began + CROWD_PERIOD && it.misses >= LEAST_CROWD_MISSES;
        if let Some(past) = self.period.take_if(is_over) {
            let is_loss = past.misses > 2 * past.answers && past.holds == holds;
            self.losses = if is_loss && !had_limit { self.losses + 1 } else { 0 };
            let answered = past.answers as f64 * CROWD_PERIOD.div_duration_f64(now - past.began);
            let goes_on = past.has_refused || self.losses >= CROWD_PERIODS;
            self.limit = goes_on.then_some(least.max(answered as usize));
        }
        let new =
            Period { began: now, last_miss: now, misses: 0, answers: 0, has_refused: false, holds };
        let period = self.period.get_or_insert(new);
        (period.last_miss, period.misses) = (now, period.misses + 1);
        if self.limit.is_some() && !had_limit { Verdict::Shed } else { Verdict::Keep }
    }

    /// Whether to refuse a miss that finds so many `flights`.
    pub fn refuses(&mut self, flights: usize) -> bool {
        let refuses = self.limit.is_some_and(|limit| flights >= limit);
        self.period.iter_mut().for_each(|period| period.has_refused |= refuses);
        refuses
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const LEAST: usize = 3;
    const TIMEOUT_MS: u64 = 10_000;

    /// Fills of `cost_ms` share a processor for a minute. `offered` gives the misses of a millisecond, from its number and
    /// the fills that are under way. Gives the times of the answers and of the refusals.
    fn play(cost_ms: f64, timeout_ms: u64, offered: impl Fn(u64, usize) -> usize) -> [Vec<u64>; 2] {
        let (start, mut crowd) = (Instant::now(), Crowd::default());
        let (mut fills, mut answers, mut refusals) = (Vec::<(u64, f64)>::new(), vec![], vec![]);
        for ms in 0..60_000 {
            for _ in 0..offered(ms, fills.len()) {
                let now = start + Duration::from_millis(ms);
                if fills.len() >= LEAST && crowd.arrive(now, LEAST, 0) == Verdict::Shed {
                    fills.truncate(crowd.limit().unwrap());
                }
                match crowd.refuses(fills.len()) {
                    true => refusals.push(ms),
                    false => fills.push((ms, cost_ms)),
                }
            }
            let share = 1.0 / fills.len() as f64;
            fills.iter_mut().for_each(|(_, left)| *left -= share);
            let answered = fills.extract_if(.., |(_, left)| *left <= 0.0).count();
            crowd.note_answers(answered);
            answers.extend(vec![ms; answered]);
            fills.retain(|(began, _)| ms - began < timeout_ms);
        }
        [answers, refusals]
    }

    #[test]
    fn at_ten_times_what_it_can_serve_a_view_serves_nearly_that_and_then_all_that_comes() {
        for cost_ms in [20, 140, 1000] {
            let gap = |ms| if ms < 40_000 { cost_ms / 10 } else { 2 * cost_ms };
            let offered = |ms, _| usize::from(ms % gap(ms) == 0);
            let [answers, refusals] = play(cost_ms as f64, TIMEOUT_MS, offered);
            let served = answers.iter().filter(|ms| (10_000..40_000).contains(*ms)).count() as u64;
            assert!(served * cost_ms >= 27_000, "{served} at {cost_ms} ms");
            assert!(refusals[0] < 4000 && refusals[refusals.len() - 1] < 45_000);
        }
    }

    #[test]
    fn neither_a_burst_nor_a_pool_that_waits_for_its_answers_is_refused() {
        let burst = |ms, _| if ms == 0 { 200 } else { 0 };
        assert_eq!(play(140.0, u64::MAX, burst).map(|it| it.len()), [200, 0]);
        assert_eq!(play(140.0, u64::MAX, |_, fills| 100 - fills)[1], [0_u64; 0]);
    }

    #[test]
    fn misses_that_wait_for_a_large_write_are_no_crowd() {
        let (start, mut crowd) = (Instant::now(), Crowd::default());
        for ms in 0..10_000 {
            crowd.arrive(start + Duration::from_millis(ms), LEAST, ms / 500);
            assert!(!crowd.refuses(1000));
        }
    }
}
