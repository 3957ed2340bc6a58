//! One graph of keyed views, and the reads that are waiting for it.
//!
//! A waiting read pins its keys, and is answered at the first moment that all of them are complete,
//! before anything can be evicted. So a read gets its answer however little memory there is.
//!
//! A read of one key tries a [`Computation`] first, which whoever started it runs without the lock.
//! That counts among its view's fills until the lane's next round, so a view whose misses never wait
//! for the store must still take turns.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{sync::oneshot, time::Instant};
use weir_dataflow::{Computation, Graph, Holding, OutputId};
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
    /// The reads that wait for each computation. The first started it.
    computing: HashMap<(OutputId, Key), Vec<oneshot::Sender<Outcome>>>,
    /// The views of those that have ended in this round.
    computed: Vec<OutputId>,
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
    /// The channel closes unanswered if the graph is replaced, and may bring an answer that ended
    /// before the read began. The caller must see the computation through, if there is one.
    Miss(oneshot::Receiver<Outcome>, Option<Box<Computation>>),
}

impl Held {
    /// Every keyed view as of `step`, with no key held.
    pub fn new(step: &Step, fuse_bytes: usize) -> Self {
        let shard_count = step.state.placement.shard_count();
        let graph = Graph::new(step.position, step.entry.time, shard_count);
        let mut held = Self::around(graph, shard_count, fuse_bytes);
        held.adopt(&step.state.catalog);
        held
    }

    fn around(graph: Graph, shard_count: u16, fuse_bytes: usize) -> Self {
        Self {
            // It runs on the threads that serve clients. One row that runs out is only an error.
            graph: graph
                .with_fuse(fuse_bytes)
                .with_fuel(weir_types::fuel::ROW + weir_types::fuel::PAGE),
            shard_count,
            fuse_bytes,
            catalog: Arc::default(),
            outputs: HashMap::default(),
            waiters: BTreeMap::new(),
            next_waiter: 0,
            blocked: HashMap::default(),
            lines: Lines::default(),
            computing: HashMap::default(),
            computed: Vec::new(),
        }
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
            self.computing.retain(|(computed_for, _), _| *computed_for != output);
            self.computed.retain(|computed_for| *computed_for != output);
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

    pub fn keys(&self, reader: ReaderId) -> Vec<Key> {
        self.outputs.get(&reader).map_or_else(Vec::new, |&output| self.graph.held_keys(output))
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
            Ok(outcome) => return outcome.map(Begun::Hit),
            Err(_) if self.waiters.len() >= MAX_WAITERS => return Err(ReadError::Shed),
            Err(needs) => needs,
        };
        let (reply, outcome) = oneshot::channel();
        let miss = Miss { output, keys: keys.to_vec(), reply };
        let part = self.part(&miss);
        let computation = match self.lines.judge(output, part) {
            Verdict::Start => self.start(miss, part, needs),
            Verdict::Wait => {
                self.lines.join(output, miss);
                None
            }
            Verdict::Shed => return Err(ReadError::Shed),
        };
        self.recover();
        Ok(Begun::Miss(outcome, computation))
    }

    /// Answers the reads that waited for a computation, or has cells filled for them if it gave up.
    pub fn conclude(&mut self, computation: Computation, is_done: bool) {
        self.recover();
        if !self.graph.owns(&computation) {
            return;
        }
        let (output, key) = (computation.output, computation.key.clone());
        let replies = self.computing.remove(&(output, key.clone())).expect("it was started here");
        (1..replies.len()).for_each(|_| self.lines.finish(output, Part::Follows));
        if is_done {
            let answer = self.graph.conclude(computation);
            replies.into_iter().for_each(|reply| drop(reply.send(Ok(answer.clone()))));
            self.computed.push(output);
            return;
        }
        self.lines.finish(output, Part::Leads);
        for reply in replies {
            let miss = Miss { output, keys: vec![key.clone()], reply };
            let part = self.part(&miss);
            self.pin(miss, part, 0);
        }
        self.recover();
    }

    /// Lets each view have as many computations again.
    pub fn start_round(&mut self) {
        self.computed.drain(..).for_each(|output| self.lines.finish(output, Part::Leads));
    }

    /// Starts the misses in line whose turn has come. Says whether there were any.
    pub fn admit(&mut self, computations: &mut Vec<Computation>) -> bool {
        self.recover();
        let mut any = false;
        while let Some(miss) = self.lines.next() {
            any = true;
            match self.answer(miss.output, &miss.keys, 0) {
                Ok(outcome) => drop(miss.reply.send(outcome)),
                Err(_) if miss.reply.is_closed() => {}
                Err(needs) => {
                    let part = self.part(&miss);
                    computations.extend(self.start(miss, part, needs).map(|boxed| *boxed));
                }
            }
            self.recover();
        }
        any
    }

    fn part(&self, miss: &Miss) -> Part {
        match &miss.keys[..] {
            [key] if self.is_being_filled(&(miss.output, key.clone())) => Part::Follows,
            _ => Part::Leads,
        }
    }

    fn is_being_filled(&self, key: &(OutputId, Key)) -> bool {
        self.blocked.contains_key(key) || self.computing.contains_key(key)
    }

    fn start(&mut self, miss: Miss, part: Part, needs: usize) -> Option<Box<Computation>> {
        if let [key] = &miss.keys[..] {
            let name = (miss.output, key.clone());
            if let Some(replies) = self.computing.get_mut(&name) {
                self.lines.start(miss.output, Part::Follows);
                replies.push(miss.reply);
                return None;
            }
            if let Some(computation) = self.graph.computation(miss.output, key) {
                self.lines.start(miss.output, Part::Leads);
                self.computing.insert(name, vec![miss.reply]);
                return Some(Box::new(computation));
            }
        }
        self.pin(miss, part, needs);
        None
    }

    fn pin(&mut self, Miss { output, keys, reply }: Miss, part: Part, needs: usize) {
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
            // Those in line start again, and those that were being computed.
            self.computing.clear();
            self.computed.clear();
            self.lines = Lines::default();
            self.outputs.clear();
            self.adopt(&self.catalog.clone());
        }
    }

    /// The rows of `keys`, or the first of them that is not complete, looking round from `from`.
    fn answer(&mut self, output: OutputId, keys: &[Key], from: usize) -> Result<Outcome, usize> {
        let mut slots = (from..keys.len()).chain(0..from);
        if let Some(needs) = slots.find(|&slot| !self.graph.is_complete(output, &keys[slot])) {
            return Err(needs);
        }
        let answers =
            keys.iter().map(|key| self.graph.read(output, key).expect("the key is complete"));
        let answers = answers.collect();
        // Reading a hot key starts a fill. If that overflows, all later keys have the graph's error.
        if self.graph.has_overflowed() {
            return Ok(Err(ReadError::TooLarge));
        }
        Ok(Ok(combine(answers).expect("a graph has one position")))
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
                    Ok(outcome) => self.finish(waiter, outcome),
                    Err(needs) => self.block(id, Waiter { needs, ..waiter }),
                }
            }
        }
        self.recover();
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

#[test]
fn a_read_that_overflows_the_graph_is_left_to_a_snapshot() {
    use weir_dataflow::{AtHand, Progress};
    use weir_plan::Operator;
    use weir_types::{Position, Row, Value};

    // It makes a row wider, which is too much for this fuse.
    let input = Arc::new(Operator::Constant(vec![Row::from_iter([Value::Int(1)])]));
    let project = vec![weir_expr::Expr::Column(0); 16];
    let mut graph = Graph::new(Position(0), 0, 1);
    let output = graph.add(&Arc::new(Operator::Map { input, filter: None, project }), &[]);
    let mut computation = graph.computation(output, &Key::EMPTY).unwrap();
    assert!(matches!(computation.run(|_| AtHand::Absent), Progress::Done));
    graph.conclude(computation);
    let mut held = Held::around(graph, 1, 0);
    held.outputs.insert(ReaderId(1), output);

    // The key grows hot, and is then given cells.
    for _ in 0..1000 {
        match held.begin(ReaderId(1), &[Key::EMPTY, Key::EMPTY, Key::EMPTY]) {
            Ok(Begun::Hit(answer)) => assert_eq!(answer.rows.unwrap().len(), 3),
            Ok(Begun::Miss(..)) => panic!("the key is held"),
            Err(error) => return assert_eq!(error, ReadError::TooLarge),
        }
    }
    panic!("the graph never overflowed");
}
