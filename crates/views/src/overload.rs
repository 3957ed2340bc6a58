//! Tells when a whole worker is asked for more fills than it can start, whichever views they are of.
//!
//! It goes by how long a newcomer would wait: all the reads that are waiting, over how fast they have lately been served. Once
//! that has been long for a while, each view may have only its share of a short queue. So those that ask most lose their excess, and
//! a quiet view loses nothing. One view's queue is cut sooner by its own [storm](crate::storm).

use tokio::time::Instant;

use crate::limits::{
    LEAST_OVERLOAD_QUEUE, LONG_QUEUE, OVERLOAD_LULL, OVERLOAD_PERIOD, OVERLOAD_QUEUE_AGE,
    OVERLOAD_STANDING, OVERLOAD_WAIT,
};

/// What the queues of all views have been like lately.
#[derive(Default)]
pub struct Overload {
    /// When they were last looked at, and what was seen.
    last: Option<(Instant, Queues)>,
    /// Since when a newcomer's wait has been long.
    long_since: Option<Instant>,
    refuses_until: Option<Instant>,
    /// The most reads that one view may have waiting, if there is an overload.
    share: Option<usize>,
}

/// The reads that wait only for the processor.
#[derive(Clone, Copy)]
pub struct Queues {
    pub waiters: usize,
    /// How many views they are of.
    pub views: usize,
    /// How many have ever been served, and how often fills have been held up by a large write.
    pub served: u64,
    pub holds: u64,
}

impl Overload {
    /// Whether to refuse a read that finds so many `waiters` of its own view. Now and then it looks at `all`.
    pub fn refuses(&mut self, now: Instant, waiters: usize, all: impl FnOnce() -> Queues) -> bool {
        if self.last.is_none_or(|(at, _)| now >= at + OVERLOAD_PERIOD) {
            self.observe(now, all());
        }
        let refuses = self.share.is_some_and(|share| waiters >= share);
        if refuses {
            self.refuses_until = Some(now + OVERLOAD_LULL);
        }
        refuses
    }

    fn observe(&mut self, now: Instant, all: Queues) {
        let is_recent =
            |(at, last): &(_, Queues)| now < *at + OVERLOAD_LULL && last.holds == all.holds;
        let Some((at, last)) = self.last.replace((now, all)).filter(is_recent) else {
            return *self = Overload { last: self.last, ..Overload::default() };
        };
        let per_second = (all.served - last.served) as f64 / (now - at).as_secs_f64();
        let served_in = |time: std::time::Duration| (per_second * time.as_secs_f64()) as usize;
        let is_long = all.waiters > LONG_QUEUE.max(served_in(OVERLOAD_WAIT));
        self.long_since = is_long.then(|| self.long_since.unwrap_or(now));
        let is_standing = self.long_since.is_some_and(|since| now >= since + OVERLOAD_STANDING);
        self.share = (is_standing || self.refuses_until > Some(now))
            .then(|| LEAST_OVERLOAD_QUEUE.max(served_in(OVERLOAD_QUEUE_AGE) / all.views.max(1)));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const VIEWS: usize = 64;
    const QUIET: usize = VIEWS - 1;

    /// Serves two reads in each millisecond for a minute, of each view in turn. So many are `offered` in each, for all but
    /// one view, which gets five at once each second. Gives when each read was refused, with its view, and how many were served.
    fn play(offered: impl Fn(u64) -> usize) -> (Vec<(u64, usize)>, u64) {
        let (began, mut overload, mut refused) = (Instant::now(), Overload::default(), Vec::new());
        let (mut queues, mut served, mut arrivals, mut turn) = ([0; VIEWS], 0, 0.., 0);
        for ms in 0..60_000 {
            let quiet = std::iter::repeat_n(QUIET, if ms % 1000 == 0 { 5 } else { 0 });
            for view in arrivals.by_ref().take(offered(ms)).map(|it| it % QUIET).chain(quiet) {
                let views = queues.iter().filter(|it| **it > 0).count();
                let all = || Queues { waiters: queues.iter().sum(), views, served, holds: 0 };
                match overload.refuses(began + Duration::from_millis(ms), queues[view], all) {
                    true => refused.push((ms, view)),
                    false => queues[view] += 1,
                }
            }
            for _ in 0..2 {
                if let Some(next) = (turn + 1..=turn + VIEWS).find(|it| queues[it % VIEWS] > 0) {
                    (turn, served) = (next, served + 1);
                    queues[next % VIEWS] -= 1;
                }
            }
        }
        (refused, served)
    }

    #[test]
    fn at_twice_its_peak_a_worker_serves_that_and_refuses_the_rest_of_the_busy_views() {
        let (refused, served) = play(|ms| if ms < 30_000 { 4 } else { 1 });
        let ([(first, _), ..], [.., (last, _)]) = (&refused[..], &refused[..]) else {
            panic!("none is refused")
        };
        assert!(*first < 3000 && *last < 31_000, "from {first} to {last} ms");
        assert!(refused.iter().all(|(_, view)| *view != QUIET));
        assert!((90_000..92_000).contains(&served), "{served}");
    }

    #[test]
    fn neither_a_burst_nor_a_queue_that_is_long_but_quick_is_refused() {
        assert_eq!(play(|ms| if ms % 10_000 == 0 { 3000 } else { 1 }).0, []);
        assert_eq!(play(|ms| if ms == 0 { 1500 } else { 2 }).0, []);
    }
}
