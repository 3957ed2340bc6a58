//! The rest of a whole view, computed from the lines that its exchange pays.
//!
//! It is a graph that holds all its rows. If it looks up partners it follows their tables too, and has
//! no answer while one is on its way. One that grows large is [`Stored`] instead, if it can be.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_dataflow::{Delta, Graph, OutputId};
use weir_log::Step;
use weir_plan::{Changes, Cut, Operator, Reader};
use weir_store::{Counted, EngineError, Scratch};
use weir_types::{Key, Position, Result, Row};

use super::exchange::Exchange;
use super::pipeline::Pipeline;
use super::report::{Marks, read_line};
use super::shelf::{MAX_ROWS, Page};
use super::stored::{Stored, Unread, storable};
use crate::{Answer, Paging, combine, context::Context};

/// A graph takes about this many times the memory that a bag does for the same rows.
const GRAPH_EXPANSION: usize = 5;
/// A result is stored once it would take more than one part in this many of the bags' memory.
const GRAPH_SHARE: usize = 4;
/// One answer may take one part in this many of the whole views' memory.
const ANSWER_SHARE: usize = 16;
/// A graph this large is too large to go over on a thread that serves reads.
const LARGE_BYTES: usize = 16 << 20;
/// Answers kept for keys that were read, on top of the view itself.
const CACHE_BYTES: usize = 4 << 20;

pub struct Merged {
    /// It has only a position, once there is `stored`.
    pub graph: Graph,
    /// False from the start of a move to its end, and so for good if one fails halfway.
    pub is_sound: bool,
    stored: Option<Stored>,
    scratch: Scratch,
    /// The memory of all whole views.
    budget_bytes: usize,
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
            is_sound: true,
            stored: None,
            scratch: context.config.scratch.clone(),
            budget_bytes: context.config.whole_views.limit(),
            merge: merge.clone(),
            reader: reader.clone(),
            pages: Vec::new(),
            paid: BTreeMap::new(),
            cached_bytes: 0,
            unbroken_since: Position(0),
        }
    }

    pub fn bytes(&self) -> usize {
        self.graph.stats().bytes + self.stored.as_ref().map_or(0, Stored::bytes)
    }

    pub fn is_stored(&self) -> bool {
        self.stored.is_some()
    }

    pub fn is_large(&self) -> bool {
        self.is_stored() || self.bytes() > LARGE_BYTES
    }

    /// Whether it will be stored, if it is owed so much.
    pub fn outgrows_graph(&self, owed_bytes: usize) -> bool {
        let bytes = self.bytes().saturating_add(owed_bytes.saturating_mul(GRAPH_EXPANSION));
        let room = |all| match Pipeline::bags(all) {
            0 => self.scratch.allowance() / GRAPH_SHARE,
            // Each change would read the bags, so a graph is worth more to such a merge.
            _ => self.scratch.allowance(),
        };
        bytes > self.scratch.allowance() / GRAPH_SHARE
            && storable(&self.reader, &self.merge).is_some_and(|all| bytes > room(all))
    }

    /// Takes what `exchange` has to pay, as part of the next move.
    pub fn collect(&mut self, exchange: &mut Exchange, marks: &Marks) -> Result<(), EngineError> {
        if !self.is_stored() && self.outgrows_graph(exchange.owed_bytes()) {
            let all = storable(&self.reader, &self.merge).expect("it can be stored").clone();
            let stored = self.stored.insert(Stored::new(&self.reader, all, &self.scratch));
            self.pages.drain(..).for_each(|(_, output)| self.graph.remove(output));
            self.graph.remove(self.output);
            exchange.repeat(|lines| stored.take(lines))?;
            self.unbroken_since = exchange.position();
        }
        let position = exchange.position();
        exchange.pay(marks, |lines| match &mut self.stored {
            Some(stored) if !lines.is_empty() => {
                self.unbroken_since = position;
                stored.take(lines)
            }
            _ => {
                self.take(lines);
                Ok(())
            }
        })
    }

    fn take(&mut self, lines: &[Counted]) {
        for (line, diff) in lines {
            let (partition, outcome) = read_line(line);
            self.paid.entry(partition).or_default().push(outcome, *diff);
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

    /// The answer, unless a partner is on its way or the graph has made too many rows to keep. It may
    /// lack rows that `paging` has no use for.
    pub fn read(
        &mut self,
        keys: &[Key],
        paging: Option<&Paging>,
    ) -> Result<Option<Answer>, Unread> {
        if let Some(stored) = &self.stored {
            let rows = stored.read(keys, paging, self.budget_bytes / ANSWER_SHARE)?;
            return Ok(Some(self.now(rows)));
        }
        let before = self.graph.stats().bytes;
        let answers: Option<_> = keys.iter().map(|key| self.answer(self.output, key)).collect();
        self.cached_bytes += self.graph.stats().bytes.saturating_sub(before);
        if self.cached_bytes > CACHE_BYTES && keys != [Key::EMPTY] {
            self.graph.evict_to(0);
            self.cached_bytes = 0;
        }
        Ok(answers.and_then(combine))
    }

    /// All the rows of a view with no key, unless they are known to be too many for an edition.
    pub fn edition(&mut self) -> Option<Answer> {
        self.stored.as_ref().is_none_or(|stored| stored.is_within(MAX_ROWS)).then_some(())?;
        self.read(&[Key::EMPTY], None).ok()?
    }

    fn now(&self, rows: Result<Arc<[Row]>>) -> Answer {
        Answer { rows, since: self.unbroken_since, upto: self.graph.position() }
    }

    /// Likewise for a page, whose rows are kept in its order from now on.
    pub fn read_page(&mut self, page: &Page) -> Result<Option<Answer>, EngineError> {
        if let Some(stored) = &mut self.stored {
            let rows = stored.read_page(page)?;
            return Ok(Some(self.now(rows)));
        }
        let known = self.pages.iter().find(|(known, _)| known == page);
        let output = known.map(|&(_, output)| output).unwrap_or_else(|| {
            let cut = Cut { order: page.order.clone(), limit: Some(page.rows), ..Cut::default() };
            let first = Operator::TopK { input: self.merge.clone(), partition: Vec::new(), cut };
            let output = self.graph.add(&Arc::new(first), &self.reader.order);
            self.pages.push((page.clone(), output));
            output
        });
        Ok(self.answer(output, &Key::EMPTY))
    }

    /// Whether its graph keeps `page`.
    pub fn has_page(&self, page: &Page) -> bool {
        self.pages.iter().any(|(known, _)| known == page)
    }

    /// Whether its graph keeps exactly these pages.
    pub fn has_pages(&self, pages: &[Page]) -> bool {
        self.pages.len() == pages.len() && pages.iter().all(|page| self.has_page(page))
    }

    pub fn retain_pages(&mut self, pages: &[Page]) {
        self.stored.iter_mut().for_each(|stored| stored.retain_pages(pages));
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
