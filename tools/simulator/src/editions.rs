//! A look inside: copies of a whole view must agree at every position that they both claim.
//!
//! An answer that claims too many positions misleads only the rare read that lands on one of them.
//! Comparing the workers' answers with each other finds it without that luck.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use weir_plan::Flow;
use weir_types::{Key, Position, ReaderId};
use weir_views::Answer;
use weir_worker::Worker;

/// How many of a view's different answers are remembered.
const REMEMBERED: usize = 16;

#[derive(Default)]
pub struct Editions(BTreeMap<ReaderId, VecDeque<Answer>>);

impl Editions {
    /// Compares what `worker` has at hand with what any worker has had lately.
    pub fn compare(&mut self, worker: &Worker) -> Result<()> {
        let head = worker.stream().head();
        let readers = head.state.catalog.views().flat_map(|view| &view.readers);
        for reader in readers.filter(|reader| matches!(reader.flow, Flow::Whole { .. })) {
            if let Some(answer) = worker.views().try_read(reader.id, &Key::EMPTY, Position(0)) {
                self.add(reader.id, answer)?;
            }
        }
        Ok(())
    }

    fn add(&mut self, reader: ReaderId, mut new: Answer) -> Result<()> {
        let known = self.0.entry(reader).or_default();
        let overlaps = |old: &Answer, new: &Answer| old.since <= new.upto && new.since <= old.upto;
        while let Some(index) = known.iter().position(|old| overlaps(old, &new)) {
            let old = known.remove(index).expect("it was just found");
            ensure!(old.rows == new.rows, "copies of {reader:?} disagree:\n{old:?}\n{new:?}");
            (new.since, new.upto) = (new.since.min(old.since), new.upto.max(old.upto));
        }
        known.push_front(new);
        known.truncate(REMEMBERED);
        Ok(())
    }
}
