//! One graph of keyed views, and the reads that are waiting for it.
//!
//! A waiting read pins its keys, and is answered at the first moment that all of them are complete,
//! before anything can be evicted. So a read gets its answer however little memory there is.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{sync::oneshot, time::Instant};
use weir_dataflow::{Graph, Holding, OutputId};
use weir_log::Step;
use weir_plan::{Catalog, Flow};
use weir_types::{HashMap, Key, ReaderId};

use super::lines::{Lines, Part, Verdict};
use crate::{Answer, ReadError, combine};

/// Beyond this many waiting reads, of all views, more are shed.
const MAX_WAITERS: usize = 32_768;

pub type Outcome = Result<Answer, ReadError>;

pub struct Held {
    pub graph: Graph,
    shard_count: u16,
    fuse_bytes: usize,
    catalog: Arc<Catalog>,
    outputs: HashMap<ReaderId, OutputId>,
    /// Oldest first.
    waiters: BTreeMap<u64, Waiter>,
    next_waiter: u64,
    /// Each waiter, under the one key that it needs next.
    blocked: HashMap<(OutputId, Key), Vec<u64>>,
    /// Misses that have yet to become waiters.
    lines: Lines<OutputId, Miss>,
}

struct Miss {
    output: OutputId,
    keys: Vec<Key>,
    reply: oneshot::Sender<Outcome>,
}

struct Waiter {
    output: OutputId,
    keys: Vec<Key>,
    part: Part,
    /// Which of the keys it is listed under.
    needs: usize,
    arrived: Instant,
    reply: oneshot::Sender<Outcome>,
}

/// How a read began.
pub enum Begun {
    Hit(Answer),
    /// The channel closes unanswered if the graph is replaced.
    Miss(oneshot::Receiver<Outcome>),
}

impl Held {
    /// Every keyed view as of `step`, with no key held.
    pub fn new(step: &Step, fuse_bytes: usize) -> Self {
        let shard_count = step.state.placement.shard_count();
        let mut held = Self {
            graph: Graph::new(step.position, step.entry.time, shard_count).with_fuse(fuse_bytes),
            shard_count,
            fuse_bytes,
            catalog: Arc::default(),
            outputs: HashMap::default(),
            waiters: BTreeMap::new(),
            next_waiter: 0,
            blocked: HashMap::default(),
            lines: Lines::default(),
        };
        held.adopt(&step.state.catalog);
        held
    }

    pub fn advance(&mut self, step: &Step) {
        // The number of shards is settled by the cluster's first entry, before there are views.
        if step.state.placement.shard_count() != self.shard_count {
            *self = Self::new(step, self.fuse_bytes);
            return;
        }
        let catalog = &step.state.catalog;
        self.graph.advance(step.position, step.entry.time, &step.entry.changes, catalog);
        self.recover();
        if catalog.version() != self.catalog.version() {
            self.adopt(catalog);
        }
    }

    /// New readers are added before old ones are removed, so that what they share stays warm.
    /// One that is not yet published holds nothing, and so asks for nothing, until it is warmed.
    fn adopt(&mut self, catalog: &Arc<Catalog>) {
        let mut old = std::mem::take(&mut self.outputs);
        let roots = weir_dataflow::shared_roots(catalog);
        for reader in catalog.views().flat_map(|view| &view.readers) {
            if let Flow::Keyed(operator) = &reader.flow {
                let output = old
                    .remove(&reader.id)
                    .unwrap_or_else(|| self.graph.add(operator, &reader.order));
                self.graph.reroute(output, &roots[&reader.id]);
                self.outputs.insert(reader.id, output);
            }
        }
        for output in old.into_values() {
            self.blocked.retain(|(blocked_on, _), _| *blocked_on != output);
            for (_, waiter) in self.waiters.extract_if(.., |_, waiter| waiter.output == output) {
                let _ = waiter.reply.send(Err(ReadError::Gone));
            }
            for miss in self.lines.remove(output) {
                let _ = miss.reply.send(Err(ReadError::Gone));
            }
            self.graph.remove(output);
        }
        self.catalog = catalog.clone();
    }

    pub fn holdings(&self) -> Vec<(ReaderId, Holding)> {
        self.outputs.iter().map(|(&reader, &output)| (reader, self.graph.holding(output))).collect()
    }

    /// The keys that `old` holds and `new` does not.
    pub fn cold_keys(&self, old: ReaderId, new: ReaderId) -> Vec<Key> {
        let (Some(&old), Some(&new)) = (self.outputs.get(&old), self.outputs.get(&new)) else {
            return Vec::new();
        };
        let mut keys = self.graph.held_keys(old);
        keys.retain(|key| !self.graph.is_complete(new, key));
        keys
    }

    /// The answer for `key`, if it is held and complete.
    pub fn read(&mut self, reader: ReaderId, key: &Key) -> Option<Answer> {
        self.recover();
        self.graph.read(*self.outputs.get(&reader)?, key)
    }

    pub fn is_complete(&self, reader: ReaderId, key: &Key) -> bool {
        self.outputs.get(&reader).is_some_and(|&output| self.graph.is_complete(output, key))
    }

    /// Answers a read, or starts the fills that it needs, or puts it in its view's line.
    pub fn begin(&mut self, reader: ReaderId, keys: &[Key]) -> Result<Begun, ReadError> {
        self.recover();
        let output = *self.outputs.get(&reader).ok_or(ReadError::Gone)?;
        let needs = match self.answer(output, keys, 0) {
            Ok(answer) => return Ok(Begun::Hit(answer)),
            Err(_) if self.waiters.len() >= MAX_WAITERS => return Err(ReadError::Shed),
            Err(needs) => needs,
        };
        let (reply, outcome) = oneshot::channel();
        let miss = Miss { output, keys: keys.to_vec(), reply };
        let part = self.part(&miss);
        match self.lines.judge(output, part) {
            Verdict::Start => self.start(miss, part, needs),
            Verdict::Wait => self.lines.join(output, miss),
            Verdict::Shed => return Err(ReadError::Shed),
        }
        self.recover();
        Ok(Begun::Miss(outcome))
    }

    /// Starts the misses in line whose turn has come. Says whether there were any.
    pub fn admit(&mut self) -> bool {
        let mut any = false;
        while let Some(miss) = self.lines.next() {
            any = true;
            match self.answer(miss.output, &miss.keys, 0) {
                Ok(answer) => drop(miss.reply.send(Ok(answer))),
                Err(_) if miss.reply.is_closed() => {}
                Err(needs) => {
                    let part = self.part(&miss);
                    self.start(miss, part, needs);
                    self.recover();
                }
            }
        }
        any
    }

    fn part(&self, miss: &Miss) -> Part {
        match &miss.keys[..] {
            [key] if self.blocked.contains_key(&(miss.output, key.clone())) => Part::Follows,
            _ => Part::Leads,
        }
    }

    fn start(&mut self, Miss { output, keys, reply }: Miss, part: Part, needs: usize) {
        keys.iter().for_each(|key| self.graph.pin(output, key));
        self.lines.start(output, part);
        self.next_waiter += 1;
        let waiter = Waiter { output, keys, part, needs, arrived: Instant::now(), reply };
        self.block(self.next_waiter, waiter);
    }

    /// If some key was too large for the graph, starts again with no key held. There is no telling
    /// which it was, so all the reads that were waiting are left to be computed from a snapshot.
    fn recover(&mut self) {
        if self.graph.recover() {
            tracing::warn!("a key of some view makes too many rows to hold; evicting every key");
            self.blocked.clear();
            for waiter in std::mem::take(&mut self.waiters).into_values() {
                let _ = waiter.reply.send(Err(ReadError::TooLarge));
            }
            // Those in line start again.
            self.lines = Lines::default();
            self.outputs.clear();
            self.adopt(&self.catalog.clone());
        }
    }

    /// The rows of `keys`, or the first of them that is not complete, looking round from `from`.
    fn answer(&mut self, output: OutputId, keys: &[Key], from: usize) -> Result<Answer, usize> {
        let mut slots = (from..keys.len()).chain(0..from);
        if let Some(needs) = slots.find(|&slot| !self.graph.is_complete(output, &keys[slot])) {
            return Err(needs);
        }
        let answers =
            keys.iter().map(|key| self.graph.read(output, key).expect("the key is complete"));
        Ok(combine(answers.collect()).expect("a graph has one position"))
    }

    fn block(&mut self, id: u64, waiter: Waiter) {
        self.blocked
            .entry((waiter.output, waiter.keys[waiter.needs].clone()))
            .or_default()
            .push(id);
        self.waiters.insert(id, waiter);
    }

    /// Answers every read whose keys have all become complete.
    pub fn answer_waiters(&mut self) {
        self.recover();
        for completed in self.graph.take_completed() {
            for id in self.blocked.remove(&completed).unwrap_or_default() {
                let waiter = self.waiters.remove(&id).expect("only waiters are blocked");
                match self.answer(waiter.output, &waiter.keys, waiter.needs) {
                    Ok(answer) => self.finish(waiter, Ok(answer)),
                    Err(needs) => self.block(id, Waiter { needs, ..waiter }),
                }
            }
        }
    }

    /// How long the oldest read has waited, if any is waiting.
    pub fn longest_wait(&self) -> Option<Duration> {
        self.waiters.values().next().map(|waiter| waiter.arrived.elapsed())
    }

    /// Ends the reads that have waited longer than `patience`.
    pub fn give_up(&mut self, patience: Duration, why: impl Fn() -> ReadError) {
        while self.longest_wait().is_some_and(|wait| wait > patience) {
            let (id, waiter) = self.waiters.pop_first().expect("a read is waiting");
            let key = (waiter.output, waiter.keys[waiter.needs].clone());
            let others = self.blocked.get_mut(&key).expect("a waiter is blocked");
            others.retain(|&other| other != id);
            if others.is_empty() {
                self.blocked.remove(&key);
            }
            self.finish(waiter, Err(why()));
        }
    }

    /// Ends every waiting read, and drops the keys that are not yet filled.
    pub fn abandon_fills(&mut self) {
        self.blocked.clear();
        for waiter in std::mem::take(&mut self.waiters).into_values() {
            self.finish(waiter, Err(ReadError::TooLarge));
        }
        self.graph.evict_incomplete();
    }

    fn finish(&mut self, waiter: Waiter, outcome: Outcome) {
        waiter.keys.iter().for_each(|key| self.graph.unpin(waiter.output, key));
        self.lines.finish(waiter.output, waiter.part);
        let _ = waiter.reply.send(outcome);
    }
}
