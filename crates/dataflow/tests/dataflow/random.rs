//! Random views agree with recomputation, whatever the store and the cache do to them.
//!
//! A run interleaves transactions, reads, evictions, views coming and going, and upqueries that are
//! answered late, out of order, twice or not at all. `WEIR_SEEDS=a..b` chooses the runs.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_dataflow::{
    Answer, AtHand, Computation, Graph, OutputId, Progress, Upquery, explain, share,
};
use weir_expr::SortKey;
use weir_plan::{Flow, Found, Lookup, Plan, Reduce};
use weir_types::{Key, Position, Row, ShardId};

use crate::generate::Generator;
use crate::oracle;
use crate::store::{SHARDS, Store};

const STEPS: usize = 250;

/// A plan with more rows than this in any operator takes the oracle too long.
const MAX_ROWS: usize = 400;

struct View {
    plan: Plan,
    key: Vec<usize>,
    order: Vec<SortKey>,
    flow: Flow,
    /// What is run for it, which depends on the other views.
    shared: Flow,
    /// The outputs' keys move to a new root only by and by, so they may fail as one of these does.
    formerly_shared: Vec<Flow>,
    expected: BTreeMap<Position, Vec<Row>>,
    running: Running,
}

enum Running {
    Keyed { output: OutputId, pins: Vec<Key> },
    Whole { partitions: Vec<OutputId>, merge: Box<Graph>, output: OutputId },
}

impl Running {
    fn start(flow: &Flow, order: &[SortKey], graph: &mut Graph, store: &Store) -> Running {
        match flow {
            Flow::Keyed(root) => {
                Running::Keyed { output: graph.add(root, order), pins: Vec::new() }
            }
            Flow::Whole { partitions, merge: root } => {
                let partitions: Vec<_> = partitions.iter().map(|p| graph.add(p, &[])).collect();
                shares(&partitions).for_each(|(_, output, key)| graph.watch(output, &key));
                let mut merge = Box::new(store.graph());
                Running::Whole { partitions, output: merge.add(root, order), merge }
            }
        }
    }

    /// Starts to read `key`, and gives its answer if that needs no upquery.
    fn read(&mut self, key: &Key, graph: &mut Graph, store: &Store) -> Option<Answer> {
        match self {
            Running::Keyed { output, pins } => graph.read(*output, key).or_else(|| {
                graph.pin(*output, key);
                pins.push(key.clone());
                graph.read(*output, key)
            }),
            Running::Whole { partitions, merge, output } => {
                if !shares(partitions).all(|(_, output, key)| graph.is_complete(output, &key)) {
                    return None;
                }
                for (exchange, output, key) in shares(partitions) {
                    merge.feed(exchange, graph.take_delta(output, &key));
                }
                merge.advance(
                    store.position(),
                    store.at(store.position()).time,
                    &store.changes_after(merge.position()),
                    &store.catalog,
                );
                merge.pin(*output, key);
                merge.unpin(*output, key);
                store.serve(merge);
                Some(merge.read(*output, key).expect("a merge that has its partners is complete"))
            }
        }
    }

    fn stop(self, graph: &mut Graph) {
        match self {
            Running::Keyed { output, .. } => graph.remove(output),
            Running::Whole { partitions, mut merge, output } => {
                partitions.into_iter().for_each(|partition| graph.remove(partition));
                merge.remove(output);
                assert_eq!((merge.stats().bytes, merge.stats().operators), (0, 0));
            }
        }
    }
}

/// Each shard's share of each partition.
fn shares(partitions: &[OutputId]) -> impl Iterator<Item = (usize, OutputId, Key)> {
    let keys = || (0..SHARDS).map(|shard| Flow::shard_key(ShardId(shard)));
    partitions.iter().enumerate().flat_map(move |(i, &output)| keys().map(move |k| (i, output, k)))
}

impl View {
    fn expected(&mut self, position: Position, store: &Store) -> &[Row] {
        self.expected.entry(position).or_insert_with(|| {
            let mut rows = oracle::evaluate(&self.plan, store.at(position));
            oracle::sort(&mut rows, &self.order);
            rows
        })
    }

    fn check(&mut self, key: &Key, answer: &Answer, store: &Store) {
        let describe = |view: &View| {
            let (plan, flow) =
                (view.plan.display(&store.catalog), explain(&view.shared, &store.catalog));
            format!("key {key:?} on {:?} of\n{plan}{flow}", view.key)
        };
        let Ok(rows) = &answer.rows else {
            // Which failures a key sees depends on its flow, but never on its history.
            let afresh = |flow: &Flow| {
                let mut graph = store.graph();
                let mut fresh = Running::start(flow, &self.order, &mut graph, store);
                fresh.read(key, &mut graph, store);
                store.serve(&mut graph);
                fresh.read(key, &mut graph, store).unwrap().rows
            };
            if !self.formerly_shared.iter().any(|flow| afresh(flow) == answer.rows) {
                assert_eq!(answer.rows, afresh(&self.shared), "{}", describe(self));
            }
            return;
        };
        for position in [answer.since, answer.upto] {
            let mut expected = self.expected(position, store).to_vec();
            expected.retain(|row| row.key(&self.key) == *key);
            assert_eq!(**rows, *expected, "at {position}, {}", describe(self));
        }
    }
}

/// What a run got round to, so that a test that checks nothing does not pass.
#[derive(Debug, Default)]
struct Coverage {
    keyed_answers: usize,
    whole_answers: usize,
    failed_answers: usize,
    frozen_keys: usize,
    reroutings: usize,
    computed_keys: usize,
}

struct Run<'a> {
    generator: Generator,
    store: Store,
    graph: Graph,
    views: Vec<View>,
    in_flight: Vec<Upquery>,
    /// Each with what it needs.
    computations: Vec<(Computation, Vec<Lookup>)>,
    coverage: &'a mut Coverage,
}

impl Run<'_> {
    fn step(&mut self) {
        match self.generator.below(100) {
            0..25 => self.write(4),
            25..55 => self.read(),
            55..70 => self.in_flight.extend(self.graph.take_upqueries()),
            70..88 => self.reply(),
            88..92 => self.wake(),
            92..95 => self.catch_up(),
            95..98 => self.evict(0),
            98 => self.add_view(),
            _ => {
                self.add_view();
                let index = self.generator.below(self.views.len());
                self.views.remove(index).running.stop(&mut self.graph);
                self.share();
            }
        }
    }

    /// Squeezes the graph into a random size, of at least `quarters` of its own.
    fn evict(&mut self, quarters: usize) {
        let bytes = self.graph.stats().bytes;
        self.graph.evict_to(bytes - self.generator.below(bytes * (4 - quarters) / 4 + 1));
        self.coverage.frozen_keys += self.graph.stats().frozen_keys;
    }

    fn add_view(&mut self) {
        let like = self.generator.below(2 * self.views.len() + 1);
        let like = self.views.get(like).map(|view| (view.plan.clone(), view.key.clone()));
        let plan = match &like {
            Some((plan, _)) => self.generator.sibling(plan),
            None => self.generator.view(),
        };
        let data = self.store.at(self.store.position());
        let inputs_first = Vec::from_iter(plan.operators()).into_iter().rev();
        if inputs_first.into_iter().any(|plan| oracle::evaluate(plan, data).len() > MAX_ROWS) {
            return self.add_view();
        }
        let key = if let Some((_, key)) = like {
            key
        } else if self.generator.one_in(3) {
            vec![0]
        } else {
            self.generator.columns(plan.width(), 2)
        };
        let order = self.generator.order(plan.width());
        let flow = self.store.compile(&plan, &key).unwrap().flow;
        let running = Running::start(&flow, &order, &mut self.graph, &self.store);
        let (shared, expected) = (flow.clone(), BTreeMap::new());
        self.views.push(View {
            plan,
            key,
            order,
            flow,
            shared,
            formerly_shared: Vec::new(),
            expected,
            running,
        });
        self.share();
    }

    fn share(&mut self) {
        let root = |view: &View| {
            if let Flow::Keyed(root) = &view.flow { Some(root.clone()) } else { None }
        };
        let mut roots: Vec<_> = self.views.iter().filter_map(root).collect();
        share(&mut roots, &self.store.catalog);
        let keyed = self.views.iter_mut().filter(|view| matches!(view.flow, Flow::Keyed(_)));
        for (view, root) in keyed.zip(roots) {
            let Running::Keyed { output, .. } = view.running else { unreachable!() };
            self.graph.reroute(output, &root);
            let shared = Flow::Keyed(root);
            if view.shared != shared {
                self.coverage.reroutings += 1;
                let former = std::mem::replace(&mut view.shared, shared);
                if !self.graph.held_keys(output).is_empty() {
                    view.formerly_shared.push(former);
                }
            }
        }
    }

    fn write(&mut self, at_most: usize) {
        let is_purge = self.generator.one_in(12);
        for _ in 0..self.generator.below(at_most + 1) * if is_purge { 12 } else { 1 } {
            let (table, row) = self.generator.row();
            match is_purge && at_most < 10 || self.generator.one_in(6) {
                true => self.store.delete(table, &row),
                false => self.store.put(table, row),
            }
        }
        self.store.next.time += i64::from(self.generator.one_in(6));
        self.store.commit(&mut self.graph);
    }

    fn read(&mut self) {
        let index = self.generator.below(self.views.len());
        let view = &mut self.views[index];
        let row = self.generator.random.random::<u32>() as usize;
        let rows = view.expected(self.store.position(), &self.store);
        let key = match rows.get(row % rows.len().max(1)).cloned() {
            Some(row) if !self.generator.one_in(4) && !row.key(&view.key).has_null() => {
                row.key(&view.key)
            }
            _ => Key::of(view.key.iter().map(|_| self.generator.key_value())),
        };
        if let Running::Keyed { output, .. } = view.running
            && !self.graph.is_complete(output, &key)
            && self.generator.one_in(2)
            && let Some(computation) = self.graph.computation(output, &key)
        {
            self.compute(computation);
        } else if let Some(answer) = view.running.read(&key, &mut self.graph, &self.store) {
            assert_eq!(answer.upto, self.store.position());
            self.check(index, &key, &answer);
        }
    }

    /// Takes a computation one round further, with a store that has some rows at hand.
    fn compute(&mut self, mut computation: Computation) {
        let (at, output, key) = (computation.at, computation.output, computation.key.clone());
        let progress = computation.run(|lookup| match self.generator.one_in(4) {
            true => AtHand::Absent,
            false => AtHand::Found(self.store.look_up(lookup, at)),
        });
        match progress {
            Progress::Needs(lookups) => self.computations.push((computation, lookups)),
            Progress::Done if self.graph.owns(&computation) => {
                let answer = self.graph.conclude(computation);
                let is_it = |view: &View| matches!(view.running, Running::Keyed { output: o, .. } if o == output);
                self.check(self.views.iter().position(is_it).unwrap(), &key, &answer);
                self.coverage.computed_keys += 1;
            }
            Progress::Done | Progress::GivenUp => {}
        }
    }

    fn check(&mut self, view: usize, key: &Key, answer: &Answer) {
        self.views[view].check(key, answer, &self.store);
        match (&answer.rows, &self.views[view].running) {
            (Err(_), _) => {
                assert!(self.generator.fallible, "{answer:?}");
                self.coverage.failed_answers += 1;
            }
            (Ok(rows), _) if rows.is_empty() => {}
            (_, Running::Keyed { .. }) => self.coverage.keyed_answers += 1,
            (_, Running::Whole { .. }) => self.coverage.whole_answers += 1,
        }
    }

    fn reply(&mut self) {
        for (mut computation, lookups) in std::mem::take(&mut self.computations) {
            let found = lookups.iter().map(|lookup| self.store.look_up(lookup, computation.at));
            if computation.supply(found.collect()) {
                self.compute(computation);
            }
        }
        let mut replies = Vec::new();
        for _ in 0..self.generator.below(self.in_flight.len() + 1) {
            let upquery = self.in_flight.swap_remove(self.generator.below(self.in_flight.len()));
            match self.generator.below(8) {
                0 => self.graph.retry(upquery.id),
                1 => self.reply_in_parts(&upquery),
                2..4 => self.graph.reply(upquery.id, self.store.answer(&upquery)),
                _ => replies.push((upquery.id, self.store.answer(&upquery))),
            }
            if self.generator.one_in(8) {
                self.in_flight.push(upquery);
            }
        }
        self.graph.reply_all(replies);
    }

    /// Answers a row or a group at a time, while writes go on, and sometimes gives up halfway.
    fn reply_in_parts(&mut self, upquery: &Upquery) {
        let mut rest = self.store.answer(upquery);
        let is_divisible = !matches!(upquery.lookup.selection.reduce, Reduce::First { .. });
        while is_divisible && rest.rows.len() + rest.groups.len() > 1 && !self.generator.one_in(4) {
            let (rows, groups) =
                (Vec::from_iter(rest.rows.pop()), Vec::from_iter(rest.groups.pop()));
            self.graph.reply_in_part(upquery.id, Found { rows, groups, errors: Vec::new() });
            self.write(2);
            if self.generator.one_in(8) {
                return self.graph.retry(upquery.id);
            }
        }
        self.graph.reply(upquery.id, rest);
    }

    /// Serves the reads that were waiting for a fill, and gives up on a few of the others.
    fn wake(&mut self) {
        let completed = self.graph.take_completed();
        for index in 0..self.views.len() {
            let Running::Keyed { output, pins } = &mut self.views[index].running else { continue };
            let (output, mut waiting) = (*output, Vec::new());
            for key in std::mem::take(pins) {
                let answer = self.graph.read(output, &key);
                assert_eq!(answer.is_some(), completed.contains(&(output, key.clone())));
                match answer {
                    Some(answer) => self.check(index, &key, &answer),
                    None if self.generator.one_in(4) => {}
                    None => {
                        waiting.push(key);
                        continue;
                    }
                }
                self.graph.unpin(output, &key);
            }
            if let Running::Keyed { pins, .. } = &mut self.views[index].running {
                *pins = waiting;
            }
        }
    }

    fn catch_up(&mut self) {
        for upquery in self.in_flight.drain(..) {
            self.graph.reply(upquery.id, self.store.answer(&upquery));
        }
        self.store.serve(&mut self.graph);
        self.wake();
        for view in &self.views {
            assert!(!matches!(&view.running, Running::Keyed { pins, .. } if !pins.is_empty()));
        }
        // Mild pressure freezes keys without evicting them.
        if self.generator.one_in(2) {
            self.evict(3);
        }
        (0..4).for_each(|_| self.read());
    }

    /// Nothing is left once every key is evicted, nor of any operator once every view is gone.
    fn finish(mut self) {
        self.catch_up();
        self.store.serve(&mut self.graph);
        self.wake();
        for view in self.views.extract_if(.., |view| matches!(view.running, Running::Whole { .. }))
        {
            view.running.stop(&mut self.graph);
        }
        self.graph.evict_to(0);
        let stats = self.graph.stats();
        assert_eq!((stats.bytes, stats.held_keys, stats.upqueries_outstanding), (0, 0, 0));
        self.views.into_iter().for_each(|view| view.running.stop(&mut self.graph));
        assert_eq!(self.graph.stats().operators, 0);
    }
}

fn run(seed: u64, coverage: &mut Coverage) {
    let mut store = Store::new();
    let generator = Generator::new(StdRng::seed_from_u64(seed), &mut store);
    let graph = store.graph();
    let mut run = Run {
        generator,
        store,
        graph,
        views: Vec::new(),
        in_flight: Vec::new(),
        computations: Vec::new(),
        coverage,
    };
    (0..3).for_each(|_| run.write(80));
    (0..4).for_each(|_| run.add_view());
    (0..STEPS).for_each(|_| run.step());
    run.finish();
}

/// The runs that `WEIR_SEEDS` chooses, or else the `usual` ones.
pub fn seeds(usual: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("WEIR_SEEDS").unwrap_or_else(|_| usual.to_owned());
    let (first, end) = seeds.split_once("..").expect("WEIR_SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_views_agree_with_recomputation() {
    let (seeds, mut coverage) = (seeds("0..1500"), Coverage::default());
    for seed in seeds.clone() {
        let run = std::panic::AssertUnwindSafe(|| run(seed, &mut coverage));
        assert!(std::panic::catch_unwind(run).is_ok(), "WEIR_SEEDS={seed}..{}", seed + 1);
    }
    println!("{coverage:?}");
    let runs = seeds.count();
    let Coverage { keyed_answers, whole_answers, failed_answers, frozen_keys, .. } = coverage;
    assert!(runs < 100 || coverage.reroutings > runs);
    assert!(runs < 100 || frozen_keys.min(coverage.computed_keys) > 5 * runs);
    assert!(runs < 100 || keyed_answers.min(whole_answers) > 5 * runs && failed_answers > runs / 5);
}
