//! The state of a feed: its shards' shares of each partition.
//!
//! A partition is kept as a [`Summary`] if it can be, whose memory does not depend on the tables' size.
//! Any other is held in full, as a key for each shard.

use std::sync::Arc;

use weir_dataflow::{Delta, Graph, Links, Moment, OutputId, Scan, Slicing, Summary};
use weir_log::Step;
use weir_plan::{Changes, Flow, Operator};
use weir_store::{Bag, Counted, Page, Pairs};
use weir_types::{Key, ShardId};

use super::{desk::Run, exchange::Pages, report::lines};
use crate::context::Context;

/// How many of a shard's first rows can be deleted, beyond those shown, before it is scanned again.
const SPARE_ROWS: usize = 64;

pub struct Shares {
    pub graph: Graph,
    partitions: Vec<Partition>,
    shards: Vec<(ShardId, Key)>,
    /// How many of those the partitions that are held in full have begun to fill.
    begun: usize,
}

/// Where the rows of a group are first brought together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grouping {
    /// In each shard, which takes memory for every group.
    InFeed,
    /// Only in the merge, which takes a line for every slice.
    InMerge,
}

enum Partition {
    Full(OutputId),
    Summary(Box<Summary>),
}

/// A summary's links to partners, and its timeline: windows, values and slices, one after another.
struct OnDisk(Pairs, Bag);

fn encode((window, value): &Moment) -> Vec<u8> {
    [&window.to_be_bytes(), value.as_bytes()].concat()
}

impl Links for OnDisk {
    fn insert(&mut self, partner: u64, slice: &Key) {
        self.0.insert(partner, slice);
    }

    fn remove(&mut self, partner: u64, slice: &Key) {
        self.0.remove(partner, slice);
    }

    fn slices(&mut self, partner: u64, limit: usize) -> Option<Vec<Key>> {
        let slices = self.0.keys(partner, limit);
        slices.inspect_err(|error| tracing::warn!(%error, "building a whole view again")).ok()
    }

    fn schedule(&mut self, moment: &Moment, slice: &Key, diff: i64) {
        self.1.add([&encode(moment), slice.as_bytes()].concat().into(), diff);
    }

    fn due(&mut self, first: &Moment, (_, last): &Moment, limit: usize) -> Option<Vec<Key>> {
        let (mut pages, mut due) = (Pages::of(&first.0.to_be_bytes()), Vec::new());
        pages.skip_to(encode(first));
        while let Some(page) = pages.next(&self.1).inspect_err(|_| self.1.clear()).ok()? {
            for (item, _) in page {
                let pair = Key::from_bytes(&item[size_of::<u16>()..]);
                let value = pair.prefix(1);
                if value > *last || due.len() == limit {
                    return Some(due);
                }
                due.push(Key::from_bytes(&pair.as_bytes()[value.as_bytes().len()..]));
            }
        }
        Some(due)
    }

    fn bytes(&self) -> usize {
        self.1.bytes()
    }
}

impl Shares {
    pub fn new(
        context: &Context,
        step: &Step,
        flow: &[Arc<Operator>],
        shards: Vec<ShardId>,
        grouping: Grouping,
    ) -> Self {
        let mut graph =
            Graph::new(step.position, step.entry.time, step.state.placement.shard_count())
                .with_fuse(context.config.fuse_bytes);
        let slicing = |partition: &Operator| {
            let ungrouped = Slicing::without_groups(partition);
            let ungrouped = ungrouped.filter(|_| grouping == Grouping::InMerge);
            ungrouped.or_else(|| Slicing::of(partition, SPARE_ROWS))
        };
        let start = |partition: &Arc<Operator>| match slicing(partition) {
            Some(slicing) => {
                let scratch = &context.config.scratch;
                let links = Box::new(OnDisk(scratch.pairs(), scratch.bag()));
                Partition::Summary(Box::new(Summary::new(slicing, &shards, links, &mut graph)))
            }
            None => Partition::Full(graph.add(partition, &[])),
        };
        let partitions = flow.iter().map(start).collect();
        let shards = shards.into_iter().map(|shard| (shard, Flow::shard_key(shard))).collect();
        Self { graph, partitions, shards, begun: 0 }
    }

    /// Starts to fill up to `count` more shards of the partitions that are held in full.
    pub fn begin(&mut self, count: usize) {
        for (_, key) in self.shards[self.begun..].iter().take(count) {
            for partition in &self.partitions {
                if let Partition::Full(output) = partition {
                    self.graph.watch(*output, key);
                }
            }
            self.begun += 1;
        }
    }

    /// Whether nothing is left to [begin](Self::begin).
    pub fn is_begun(&self) -> bool {
        self.begun == self.shards.len() || self.summaries().count() == self.partitions.len()
    }

    fn summaries(&self) -> impl Iterator<Item = &Summary> {
        self.partitions.iter().filter_map(|partition| match partition {
            Partition::Full(_) => None,
            Partition::Summary(summary) => Some(&**summary),
        })
    }

    fn each_summary(&mut self, mut work: impl FnMut(&mut Summary, &mut Graph)) {
        for partition in &mut self.partitions {
            if let Partition::Summary(summary) = partition {
                work(summary, &mut self.graph);
            }
        }
    }

    /// Whether it may [advance](Self::advance) over the steps that it was prepared for.
    pub fn is_ready(&self) -> bool {
        self.summaries().all(Summary::is_ready)
    }

    /// Whether it waits for no reply.
    pub fn is_settled(&self) -> bool {
        self.partitions.iter().all(|partition| match partition {
            Partition::Full(output) => self.shards[..self.begun]
                .iter()
                .all(|(_, key)| self.graph.is_complete(*output, key)),
            Partition::Summary(summary) => summary.is_settled(),
        })
    }

    pub fn is_scanned(&self) -> bool {
        self.is_begun() && self.summaries().all(Summary::is_scanned)
    }

    /// Whether the graph made too many rows in one step, and has dropped them all.
    pub fn is_broken(&self) -> bool {
        self.graph.has_overflowed()
    }

    pub fn is_lost(&self) -> bool {
        self.summaries().any(Summary::is_lost)
    }

    pub fn uses_disk(&self) -> bool {
        self.summaries().any(Summary::has_links)
    }

    pub fn bytes(&self) -> usize {
        self.graph.stats().bytes + self.summaries().map(Summary::bytes).sum::<usize>()
    }

    pub fn trim(&mut self, bytes: usize) {
        self.each_summary(|summary, graph| summary.trim(bytes, graph));
    }

    /// How many shards its summaries scan between them.
    pub fn scans(&self) -> usize {
        self.summaries().count() * self.shards.len()
    }

    pub fn scan(&self) -> Option<Scan> {
        self.summaries().find_map(Summary::scan)
    }

    /// Takes the answer to the last [`scan`](Self::scan).
    pub fn scanned(&mut self, page: Page) {
        let mut page = Some(page);
        self.each_summary(|summary, graph| {
            if let Some(page) = page.take_if(|_| summary.scan().is_some()) {
                summary.scanned(&page.found.rows, page.resume.is_none(), graph);
            }
        });
    }

    /// Moves to the start of `run`, and starts to fill what that will touch.
    pub fn prepare(&mut self, run: &Run, room: usize) {
        let (time, catalog) = (self.graph.time(), &*run.step.state.catalog);
        self.graph.advance(run.start, time, &Changes::default(), catalog);
        self.each_summary(|summary, graph| {
            summary.prepare([(&run.changes, catalog, run.step.entry.time)], room, graph);
        });
    }

    pub fn advance(&mut self, run: &Run) {
        let (changes, catalog) = (&run.changes, &run.step.state.catalog);
        self.graph.advance(run.stop, run.step.entry.time, changes, catalog);
        self.each_summary(|summary, graph| summary.advanced(changes, catalog, graph));
    }

    /// Takes in what the graph has completed.
    pub fn settle(&mut self) {
        self.graph.take_completed();
        if !self.is_broken() {
            self.each_summary(Summary::settle);
        }
    }

    /// How its lines have changed since the last call. They are exact if it is settled and scanned.
    pub fn take_changes(&mut self) -> Vec<Counted> {
        let mut changes = Vec::new();
        for (place, (shard, key)) in self.shards.iter().enumerate() {
            for (number, partition) in self.partitions.iter_mut().enumerate() {
                let delta: Delta = match partition {
                    Partition::Full(_) if place >= self.begun => continue,
                    Partition::Full(output) => self.graph.take_delta(*output, key),
                    Partition::Summary(summary) => summary.take_delta(*shard),
                };
                changes.extend(lines(*shard, number, delta));
            }
        }
        changes
    }

    pub fn retire(&mut self, retired: ShardId) {
        let Some(place) = self.shards.iter().position(|(shard, _)| *shard == retired) else {
            return;
        };
        let ((_, key), is_begun) = (self.shards.remove(place), place < self.begun);
        self.begun -= usize::from(is_begun);
        for partition in &mut self.partitions {
            match partition {
                Partition::Full(output) if is_begun => self.graph.unwatch(*output, &key),
                Partition::Full(_) => {}
                Partition::Summary(summary) => summary.retire(retired, &mut self.graph),
            }
        }
    }
}
