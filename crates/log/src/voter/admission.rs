//! How far the log may run ahead of the workers.
//!
//! The voters can commit many times what a store can apply, so a bulk load left alone would put
//! seconds of work between the workers and freshness before any of them looked late. Writes are
//! therefore admitted only while the bytes not yet applied are fewer than were applied in the last
//! [`HORIZON`]. While the workers keep up, that allowance grows with each report. When they cannot,
//! it holds their backlog near the horizon, whatever their speed.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;
use weir_types::Position;

/// Half the default staleness bound. It must exceed the time that a report takes to arrive.
const HORIZON: Duration = Duration::from_millis(500);

/// The allowance of a quiet cluster.
const MIN_BYTES: u64 = 2 << 20;
const MIN_BYTES_PER_WORKER: u64 = 64 << 10;

/// Bytes are counted from the start of the term.
#[derive(Default)]
pub struct Admission {
    proposed: u64,
    /// The count after each entry that the workers have not applied, oldest first.
    backlog: VecDeque<(Position, u64)>,
    /// The count that they had applied, at times reaching just past the horizon.
    applied: VecDeque<(Instant, u64)>,
    workers: u64,
}

impl Admission {
    pub fn propose(&mut self, position: Position, bytes: usize) {
        self.proposed += bytes as u64;
        self.backlog.push_back((position, self.proposed));
    }

    /// Takes in the positions applied by the workers that are up and reporting. The slowest quarter,
    /// and so a lone straggler, hold no one back.
    pub fn observe(&mut self, mut positions: Vec<Position>, now: Instant) {
        positions.sort_unstable();
        self.workers = positions.len() as u64;
        let pace = positions.get((positions.len() / 4).max(1)).or(positions.first());
        let mut applied = self.applied.back().map_or(0, |&(_, count)| count);
        while let Some((_, count)) =
            self.backlog.pop_front_if(|(at, _)| pace.is_none_or(|p| *at <= *p))
        {
            applied = count;
        }
        self.applied.push_back((now, applied));
        while self.applied.get(1).is_some_and(|&(at, _)| at + HORIZON <= now) {
            self.applied.pop_front();
        }
    }

    pub fn has_room(&self) -> bool {
        let count = |sample: Option<&(Instant, u64)>| sample.map_or(0, |&(_, count)| count);
        let (earlier, applied) = (count(self.applied.front()), count(self.applied.back()));
        let allowance = (applied - earlier).max(MIN_BYTES + MIN_BYTES_PER_WORKER * self.workers);
        self.proposed - applied < allowance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_BYTES: usize = 100_000;
    const TICK: Duration = Duration::from_millis(10);

    /// Offers unlimited load to workers that apply so many entries a tick, and report 200 ms late.
    /// Gives the entries that the last worker applied in 10 s, and its longest backlog in ticks.
    fn saturate(speeds: &[u64]) -> (u64, u64) {
        let (mut admission, mut now) = (Admission::default(), Instant::now());
        let (mut head, mut longest) = (0, 0);
        let mut history = VecDeque::from(vec![vec![Position(0); speeds.len()]; 20]);
        for _ in 0..1000 {
            now += TICK;
            admission.observe(history.pop_front().unwrap(), now);
            while admission.has_room() {
                head += 1;
                admission.propose(Position(head), ENTRY_BYTES);
            }
            let applied = history.back().unwrap().iter().zip(speeds);
            let applied: Vec<_> =
                applied.map(|(at, speed)| Position(head.min(at.0 + speed))).collect();
            longest = longest.max((head - applied.last().unwrap().0) / speeds.last().unwrap());
            history.push_back(applied);
        }
        (history.back().unwrap().last().unwrap().0, longest)
    }

    #[test]
    fn workers_of_any_speed_stay_busy_and_fresh() {
        for speed in [1, 5, 30] {
            let (applied, longest_backlog) = saturate(&[speed; 3]);
            assert!(applied > speed * 850, "{applied} entries at speed {speed}");
            assert!(TICK * longest_backlog as u32 <= HORIZON, "{longest_backlog} at speed {speed}");
        }
    }

    #[test]
    fn one_straggler_does_not_count_but_two_do() {
        assert_eq!(saturate(&[1, 30, 30]), saturate(&[30; 3]));
        assert!(saturate(&[1, 1, 30]).0 < 1100);
    }
}
