//! Chooses which wasteful reads to learn from, and in what order.
//!
//! To learn a read is to make a materialization or an index for it. An index takes a while, and then costs every
//! write beneath it. So the read that has lately wasted most goes first. One that wastes little, both in each
//! miss and beside all the worker's other fills, is left as it is.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use weir_plan::{LearnedRead, Plan, Reader};
use weir_types::{HashMap, HashSet, ReaderId};

use crate::limits::{
    LEAST_MEAN_ROWS_TO_FAN_OUT, MAX_QUEUED_ADVICE, MAX_UNLEARNED_FUEL, MAX_UNLEARNED_PERCENT,
    PRESUMED_SHORT_MISSES, WASTE_HALF_LIFE,
};

/// What a reader could be provided for.
pub type IndexAdvice = (ReaderId, LearnedRead);

/// Counts the misses of one query, and says what advice they call for.
pub struct MissHistory {
    /// Its advice if its usual miss is short, and if that is very long.
    advice: [Option<IndexAdvice>; 2],
    misses: AtomicUsize,
    rows: AtomicUsize,
}

impl MissHistory {
    pub fn new(reader: &Reader, pattern: &Plan) -> MissHistory {
        let advice = |is_long| Some((reader.id, reader.to_learn(pattern.clone(), is_long)?));
        MissHistory {
            advice: [false, true].map(advice),
            misses: PRESUMED_SHORT_MISSES.into(),
            rows: 0.into(),
        }
    }

    /// Counts a miss that has read so many `rows`, and gives the advice, in case that was wasteful.
    pub fn after_miss(&self, rows: usize) -> Option<&IndexAdvice> {
        let mean = (self.rows.fetch_add(rows, Relaxed) + rows) / self.misses.fetch_add(1, Relaxed);
        self.advice[usize::from(mean >= LEAST_MEAN_ROWS_TO_FAN_OUT)].as_ref()
    }
}

/// Its clock is the fuel that the worker's fills have spent.
#[derive(Default)]
pub struct AdviceQueue {
    waiting: HashMap<IndexAdvice, Waste>,
    /// Those that are being learned, and those for which there was nothing to build.
    taken: HashSet<IndexAdvice>,
    /// When the waste was last halved, and what fills had spent before then, halved likewise.
    halved_at: u64,
    spent_before: u64,
}

#[derive(Default)]
struct Waste {
    fuel: u64,
    is_worth_learning: bool,
    is_previewed: bool,
}

impl AdviceQueue {
    /// Notes that a miss which ended `now` has wasted `fuel`. Says whether its advice is worth learning.
    pub fn note(&mut self, advice: &IndexAdvice, fuel: u64, now: u64) -> bool {
        if now > self.halved_at + WASTE_HALF_LIFE {
            self.halve(now);
        }
        if !self.waiting.contains_key(advice) {
            // Any reader can make up new reads faster than they are learned.
            if self.taken.contains(advice) || self.waiting.len() >= MAX_QUEUED_ADVICE {
                return false;
            }
            self.waiting.insert(advice.clone(), Waste::default());
        }
        let waste = self.waiting.get_mut(advice).expect("it is listed");
        let spent = self.spent_before + now.saturating_sub(self.halved_at);
        waste.fuel += fuel;
        waste.is_worth_learning |=
            fuel > MAX_UNLEARNED_FUEL || 100 * waste.fuel > MAX_UNLEARNED_PERCENT * spent;
        waste.is_worth_learning
    }

    fn halve(&mut self, now: u64) {
        self.spent_before = (self.spent_before + now - self.halved_at) / 2;
        self.halved_at = now;
        self.waiting.retain(|_, waste| {
            waste.fuel /= 2;
            waste.is_worth_learning || waste.fuel > MAX_UNLEARNED_FUEL
        });
    }

    /// The advice to learn next, which is not given again unless it is [released](Self::release).
    pub fn take(&mut self) -> Option<IndexAdvice> {
        let worthy = self.waiting.iter().filter(|(_, waste)| waste.is_worth_learning);
        let advice = worthy.max_by_key(|(_, waste)| waste.fuel)?.0.clone();
        self.waiting.remove(&advice);
        if self.taken.len() >= MAX_QUEUED_ADVICE {
            self.taken.clear();
        }
        self.taken.insert(advice.clone());
        Some(advice)
    }

    /// The most wasteful of the advice that waits, which is given once and keeps its place.
    pub fn preview(&mut self) -> Option<IndexAdvice> {
        let new =
            self.waiting.iter_mut().filter(|(_, of)| of.is_worth_learning && !of.is_previewed);
        let (advice, waste) = new.max_by_key(|(_, waste)| waste.fuel)?;
        waste.is_previewed = true;
        Some(advice.clone())
    }

    /// Lets advice be taken again, should its read go on being wasteful.
    pub fn release(&mut self, advice: &IndexAdvice) {
        self.taken.remove(advice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn advice(id: u32) -> IndexAdvice {
        (
            ReaderId(id),
            LearnedRead {
                pattern: weir_plan::Plan::unit(),
                is_thorough: false,
                may_fan_out: false,
            },
        )
    }

    /// The order in which advices are taken after these misses, each of a reader and with its fuel, when
    /// other fills have spent so much already.
    fn order(misses: impl IntoIterator<Item = (u32, u64)>, mut now: u64) -> Vec<u32> {
        let mut queue = AdviceQueue::default();
        for (id, fuel) in misses {
            now += fuel;
            queue.note(&advice(id), fuel, now);
        }
        std::iter::from_fn(|| queue.take()).map(|(reader, _)| reader.0).collect()
    }

    #[test]
    fn a_quiet_worker_learns_from_one_miss_and_the_greatest_waste_first() {
        assert_eq!(order([(1, 100), (2, 300), (3, 200), (1, 150)], 0), [2, 1, 3]);
    }

    /// Law 9: however busy the worker is, no miss stays much dearer than its answer.
    #[test]
    fn a_busy_worker_learns_only_what_wastes_much_in_one_miss_or_in_all() {
        let small = MAX_UNLEARNED_FUEL / 2;
        let misses = [(1, small), (2, 3 * small)].into_iter().chain([(3, small); 1000]);
        assert_eq!(order(misses, WASTE_HALF_LIFE), [3, 2]);
    }

    #[test]
    fn advice_is_bounded_however_much_is_made_up() {
        let misses = (0..10_000).map(|id| (id, 2 * MAX_UNLEARNED_FUEL));
        assert_eq!(order(misses, 0).len(), MAX_QUEUED_ADVICE);
    }

    #[test]
    fn advice_is_previewed_once_and_keeps_its_place() {
        let mut queue = AdviceQueue::default();
        queue.note(&advice(1), 1, 1);
        assert!(queue.preview().is_some() && queue.preview().is_none());
        assert!(queue.take().is_some());
    }

    #[test]
    fn advice_is_not_given_again_until_it_is_released() {
        let mut queue = AdviceQueue::default();
        assert!(queue.note(&advice(1), 1, 1) && queue.take().is_some());
        assert!(!queue.note(&advice(1), 1, 2));
        queue.release(&advice(1));
        assert!(queue.note(&advice(1), 1, 3));
    }
}
