//! The rest of a whole view, computed from the lines that its exchange pays.
//!
//! It is a graph that holds all its rows. If it looks up partners it follows their tables too, and has
//! no answer while one is on its way.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_dataflow::{Delta, Graph, OutputId};
use weir_log::Step;
use weir_plan::{Changes, Cut, Operator, Reader};
use weir_store::Counted;
use weir_types::{Key, Position};

use super::{report::read_line, shelf::Page};
use crate::{Answer, combine, context::Context};

/// Answers kept for keys that were read, on top of the view itself.
const CACHE_BYTES: usize = 4 << 20;

pub struct Merged {
    pub graph: Graph,
    merge: Arc<Operator>,
    reader: Reader,
    output: OutputId,
    pages: Vec<(Page, OutputId)>,
    /// What has been paid since it last moved, by partition.
    paid: BTreeMap<usize, Delta>,
    /// What reads have added to the graph since it was last trimmed.
    cached_bytes: usize,
    /// Just before here the graph passed over positions. A row may have changed there and changed
    /// back, so no answer is known to be true any earlier.
    unbroken_since: Position,
}

impl Merged {
    pub fn new(reader: &Reader, merge: &Arc<Operator>, context: &Context) -> Self {
        let shard_count = context.placement().shard_count();
        let mut graph =
            Graph::new(Position(0), 0, shard_count).with_fuse(context.config.fuse_bytes);
        Self {
            output: graph.add(merge, &reader.order),
            graph,
            merge: merge.clone(),
            reader: reader.clone(),
            pages: Vec::new(),
            paid: BTreeMap::new(),
            cached_bytes: 0,
            unbroken_since: Position(0),
        }
    }

    /// Takes lines, as part of the next move.
    pub fn take(&mut self, lines: &[Counted]) {
        for (line, diff) in lines {
            let (partition, outcome) = read_line(line);
            let delta = self.paid.entry(partition).or_default();
            match outcome {
                Ok(row) => delta.rows.push((row, *diff)),
                Err(error) => delta.errors.push((error, *diff)),
            }
        }
    }

    /// Moves to `position`. Its lines and its tables have been as they are there `since` another.
    pub fn advance(&mut self, position: Position, since: Position, step: &Step, changes: &Changes) {
        if since > self.graph.position().next() {
            self.unbroken_since = since;
        }
        for (partition, delta) in std::mem::take(&mut self.paid) {
            self.graph.feed(partition, delta);
        }
        self.graph.advance(position, step.entry.time, changes, &step.state.catalog);
    }

    /// The answer, unless a partner is on its way or the graph has made too many rows to keep.
    pub fn read(&mut self, keys: &[Key]) -> Option<Answer> {
        let before = self.graph.stats().bytes;
        let answers: Option<_> = keys.iter().map(|key| self.answer(self.output, key)).collect();
        self.cached_bytes += self.graph.stats().bytes.saturating_sub(before);
        if self.cached_bytes > CACHE_BYTES && keys != [Key::EMPTY] {
            self.graph.evict_to(0);
            self.cached_bytes = 0;
        }
        combine(answers?)
    }

    /// Likewise for a page, whose rows are kept in its order from now on.
    pub fn read_page(&mut self, page: &Page) -> Option<Answer> {
        let known = self.pages.iter().find(|(known, _)| known == page);
        let output = known.map(|&(_, output)| output).unwrap_or_else(|| {
            let cut = Cut { order: page.order.clone(), limit: Some(page.rows), ..Cut::default() };
            let first = Operator::TopK { input: self.merge.clone(), partition: Vec::new(), cut };
            let output = self.graph.add(&Arc::new(first), &self.reader.order);
            self.pages.push((page.clone(), output));
            output
        });
        self.answer(output, &Key::EMPTY)
    }

    pub fn has_page(&self, page: &Page) -> bool {
        self.pages.iter().any(|(known, _)| known == page)
    }

    /// Whether it keeps exactly these pages.
    pub fn has_pages(&self, pages: &[Page]) -> bool {
        self.pages.len() == pages.len() && pages.iter().all(|page| self.has_page(page))
    }

    pub fn retain_pages(&mut self, pages: &[Page]) {
        let unwanted = self.pages.extract_if(.., |(page, _)| !pages.contains(page));
        unwanted.for_each(|(_, output)| self.graph.remove(output));
    }

    fn answer(&mut self, output: OutputId, key: &Key) -> Option<Answer> {
        let answer = self.graph.read(output, key).or_else(|| {
            self.graph.pin(output, key);
            let answer = self.graph.read(output, key);
            self.graph.unpin(output, key);
            answer
        });
        let answer = answer.filter(|_| !self.graph.has_overflowed())?;
        Some(Answer { since: answer.since.max(self.unbroken_since), ..answer })
    }
}
