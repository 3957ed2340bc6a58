//! A look inside: cached answers to one statement must agree at every position that they both claim.
//!
//! An answer that claims too many positions misleads only the rare read that lands on one of them.
//! Comparing the workers' answers with each other finds it without that luck.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use weir_views::Answer;
use weir_worker::Worker;

/// How many of a statement's different answers are remembered.
const REMEMBERED: usize = 16;

#[derive(Default)]
pub struct Editions(BTreeMap<Box<[u8]>, VecDeque<Answer>>);

impl Editions {
    /// Compares what `worker` has at hand with what any worker has had lately.
    pub fn compare(&mut self, worker: &Worker) -> Result<()> {
        let answers = worker.views().cached_answers();
        answers.into_iter().try_for_each(|(name, answer)| self.add(name, answer))
    }

    fn add(&mut self, name: Box<[u8]>, mut new: Answer) -> Result<()> {
        let known = self.0.entry(name).or_default();
        let overlaps = |old: &Answer, new: &Answer| old.since <= new.upto && new.since <= old.upto;
        while let Some(index) = known.iter().position(|old| overlaps(old, &new)) {
            let old = known.remove(index).expect("it was just found");
            ensure!(
                old.rows == new.rows,
                "two answers to one statement disagree:\n{old:?}\n{new:?}"
            );
            (new.since, new.upto) = (new.since.min(old.since), new.upto.max(old.upto));
        }
        known.push_front(new);
        known.truncate(REMEMBERED);
        Ok(())
    }
}
