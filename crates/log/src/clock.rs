//! The cluster's clock: what stamps the entries, and what `now()` gives on every worker.
//!
//! It is the median of the voters' wall clocks, so no minority of them can move it. The leader keeps it
//! ([`ClusterClock`]), and each proof of freshness brings the workers a [`Reading`] of it.
//!
//! It does not go back for a small error, but runs slowly until the voters' clocks have caught up. It is set back
//! only if most of them are far behind it. That is the way back from a time when most were wrong, as a lone one can be.
//!
//! Nothing here reads a clock. Times are in microseconds since 1970, and `uptime` is that of this node's host.

use std::collections::BTreeMap;
use std::time::Duration;

/// One part in this many of a span of time is given up to clocks that run at different rates.
pub const DRIFT_DIVISOR: u32 = 100;

/// A clock that is further ahead than this is set back. One that is less so runs at half speed.
pub const MAX_LEAD_MICROS: i64 = 5_000_000;

/// A voter that has been silent for this long has no say.
const READING_LIFETIME: Duration = Duration::from_secs(10);

/// What another node's clock showed at some moment between two of this node's uptimes.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub time: i64,
    pub after: Duration,
    pub before: Duration,
}

impl Reading {
    /// What that clock shows at `uptime`. Delays leave a range, of which this is the nearest to the node's `own`
    /// time. So where clocks agree, a slow network does not part them.
    pub fn estimate(&self, own: i64, uptime: Duration) -> i64 {
        let (least, most) = (uptime.saturating_sub(self.before), uptime.saturating_sub(self.after));
        let (least, most) = (least - least / DRIFT_DIVISOR, most + most / DRIFT_DIVISOR);
        own.clamp(self.time + least.as_micros() as i64, self.time + most.as_micros() as i64)
    }
}

/// The clock as one leader keeps it.
pub struct ClusterClock {
    majority: usize,
    /// The latest reading of each other voter's wall clock, by its seat.
    others: BTreeMap<usize, Reading>,
    /// The time that it last gave, and at which uptime.
    last: Option<(i64, Duration)>,
}

impl ClusterClock {
    pub fn new(voters: usize) -> Self {
        Self { majority: voters / 2 + 1, others: BTreeMap::new(), last: None }
    }

    pub fn hear(&mut self, seat: usize, reading: Reading) {
        self.others.insert(seat, reading);
    }

    /// Whether it has heard enough voters to be started.
    pub fn has_majority(&self) -> bool {
        self.others.len() + 1 >= self.majority
    }

    /// Goes on from the `time` of the log's last entry, unless it runs already.
    pub fn start(&mut self, time: i64, uptime: Duration) {
        self.last.get_or_insert((time, uptime));
    }

    pub fn is_started(&self) -> bool {
        self.last.is_some()
    }

    /// The time, when the leader's wall clock shows `own`.
    pub fn read(&mut self, own: i64, uptime: Duration) -> i64 {
        let (last, then) = self.last.expect("it has been started");
        let elapsed = (uptime - then).as_micros() as i64;
        let heard = self.others.values().filter(|it| uptime - it.before < READING_LIFETIME);
        let mut times = Vec::from_iter(heard.map(|it| it.estimate(own, uptime)).chain([own]));
        times.sort_unstable();
        let time = match times.len().checked_sub(self.majority) {
            None => last + elapsed,
            Some(spare) => {
                // Any of these could be the median, depending on the voters that are silent. Of two clocks that
                // disagree, the one that has jumped is the further from where the cluster's was.
                let medians = &times[spare..self.majority];
                let nearest = medians.iter().min_by_key(|time| time.abs_diff(last + elapsed));
                let nearest = *nearest.expect("two majorities overlap");
                let is_far_ahead = medians.iter().all(|time| last - time > MAX_LEAD_MICROS);
                if is_far_ahead { nearest } else { nearest.max(last + elapsed / 2) }
            }
        };
        self.last = Some((time, uptime));
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;
    const YEAR: i64 = 365 * 86_400;

    /// How many milliseconds the clock is off after each second. It starts right, and in each second the leader and
    /// those others that answer are off by so many seconds.
    fn errors(voters: usize, seconds: &[&[i64]]) -> Vec<i64> {
        let mut clock = ClusterClock::new(voters);
        clock.start(0, Duration::ZERO);
        let step = |(second, skews): (i64, &&[i64])| {
            let (uptime, wall) =
                (Duration::from_secs(second as u64), |skew| (second + skew) * SECOND);
            for (seat, &skew) in skews.iter().enumerate().skip(1) {
                clock.hear(seat, Reading { time: wall(skew), after: uptime, before: uptime });
            }
            (clock.read(wall(skews[0]), uptime) - wall(0)) / 1000
        };
        (1..).zip(seconds).map(step).collect()
    }

    #[test]
    fn no_minority_moves_the_clock() {
        assert_eq!(errors(3, &[&[YEAR, 0, 0], &[-YEAR, 0, 0], &[0, YEAR, 0]]), [0; 3]);
        assert_eq!(errors(5, &[&[YEAR, YEAR, 0, 0, 0], &[0, -YEAR, -YEAR, 0, 0]]), [0; 2]);
        // Nor while one voter is away, or all the others are.
        assert_eq!(errors(3, &[&[YEAR, 0], &[0, YEAR], &[-YEAR, 0], &[0, -YEAR]]), [0; 4]);
        assert_eq!(errors(3, &[&[YEAR], &[-YEAR]]), [0; 2]);
    }

    #[test]
    fn a_large_error_is_undone_at_once_and_a_small_one_without_going_back() {
        assert_eq!(errors(1, &[&[YEAR], &[0], &[-YEAR], &[0]]), [YEAR * 1000, 0, -YEAR * 1000, 0]);
        assert_eq!(errors(1, &[&[2], &[0], &[0], &[0], &[0], &[0]]), [2000, 1500, 1000, 500, 0, 0]);
    }

    #[test]
    fn a_clock_that_agrees_with_a_reading_is_left_alone() {
        let reading = Reading { time: 0, after: Duration::ZERO, before: Duration::from_secs(1) };
        let estimate = |own| reading.estimate(own, Duration::from_secs(2));
        assert_eq!([-YEAR, 1_234_567, YEAR].map(estimate), [990_000, 1_234_567, 2_020_000]);
    }
}
