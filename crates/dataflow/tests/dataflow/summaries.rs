//! A summary of a random partition equals the same partition held in full, whatever it has let go of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use weir_dataflow::{Delta, Graph, Links, Moment, Slicing, Summary};
use weir_plan::{Changes, Flow, Operator, Plan};
use weir_types::{Key, Position, ShardId};

use crate::generate::Generator;
use crate::oracle;
use crate::store::{SHARDS, Store};

const ROUNDS: usize = 40;
const MAX_ROWS: usize = 400;
const READS_PER_LOSS: usize = 47;

#[derive(Default)]
struct Pairs {
    sets: BTreeMap<u64, BTreeSet<Key>>,
    timeline: BTreeMap<(Moment, Key), i64>,
    reads: usize,
}

impl Links for Pairs {
    fn insert(&mut self, partner: u64, slice: &Key) {
        self.sets.entry(partner).or_default().insert(slice.clone());
    }

    fn remove(&mut self, partner: u64, slice: &Key) {
        self.sets.entry(partner).or_default().remove(slice);
    }

    fn slices(&mut self, partner: u64, limit: usize) -> Option<Vec<Key>> {
        self.reads += 1;
        if self.reads.is_multiple_of(READS_PER_LOSS) {
            self.sets.clear();
            return None;
        }
        Some(self.sets.get(&partner).into_iter().flatten().take(limit).cloned().collect())
    }

    fn schedule(&mut self, moment: &Moment, slice: &Key, diff: i64) {
        *self.timeline.entry((moment.clone(), slice.clone())).or_default() += diff;
    }

    fn due(&mut self, first: &Moment, last: &Moment, limit: usize) -> Option<Vec<Key>> {
        let pairs = self.timeline.iter().filter(|(_, count)| **count != 0).map(|(pair, _)| pair);
        let due = pairs.filter(|(moment, _)| (first..=last).contains(&moment));
        Some(due.take(limit).map(|(_, slice)| slice.clone()).collect())
    }

    fn bytes(&self) -> usize {
        0
    }
}

struct Run {
    generator: Generator,
    store: Store,
    partition: Arc<Operator>,
    graph: Graph,
    summary: Summary,
    /// The sum of the deltas taken for each shard.
    shown: BTreeMap<ShardId, Delta>,
    rows_compared: usize,
}

pub fn commit(generator: &mut Generator, store: &mut Store, at_most: usize) -> Changes {
    for _ in 0..generator.below(at_most + 1) {
        let (table, row) = generator.row();
        match generator.one_in(4) {
            true => store.delete(table, &row),
            false => store.put(table, row),
        }
    }
    store.commit_unseen()
}

/// Whether no operator of `plan` has so many rows that a run would take long.
pub fn is_small(plan: &Plan, store: &Store) -> bool {
    let is_small = |plan| oracle::evaluate(plan, store.at(store.position())).len() <= MAX_ROWS;
    Vec::from_iter(plan.operators()).into_iter().rev().all(is_small)
}

/// A partition of some random whole view that can be sliced.
fn partition(generator: &mut Generator, store: &mut Store) -> (Arc<Operator>, Slicing) {
    loop {
        let (plan, spare) = (generator.view(), generator.below(4) + 1);
        let Flow::Whole { partitions, .. } = store.compile(&plan, &[]).unwrap().flow else {
            continue;
        };
        let sliced = partitions.iter().find_map(|p| Some((p.clone(), Slicing::of(p, spare)?)));
        if let Some(sliced) = sliced.filter(|_| is_small(&plan, store)) {
            return sliced;
        }
    }
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut store = Store::new();
        let mut generator = Generator::new(StdRng::seed_from_u64(seed), &mut store);
        (0..3).for_each(|_| drop(commit(&mut generator, &mut store, 80)));
        let (partition, slicing) = partition(&mut generator, &mut store);
        let (mut graph, shards) = (store.graph(), Vec::from_iter((0..SHARDS).map(ShardId)));
        let summary = Summary::new(slicing, &shards, Box::<Pairs>::default(), &mut graph);
        let shown = shards.into_iter().map(|shard| (shard, Delta::default())).collect();
        Run { generator, store, partition, graph, summary, shown, rows_compared: 0 }
    }

    fn serve(&mut self) {
        self.store.serve(&mut self.graph);
        self.summary.settle(&mut self.graph);
    }

    /// Moves over a few entries, which are prepared for together.
    fn write(&mut self) {
        let count = self.generator.below(3) + 1;
        let entry = |_| {
            self.store.next.time += i64::from(self.generator.one_in(4));
            (commit(&mut self.generator, &mut self.store, 4), self.store.next.time)
        };
        let entries = Vec::from_iter((0..count).map(entry));
        let room = if self.generator.one_in(20) { 2000 } else { usize::MAX };
        let prepared = entries.iter().map(|(changes, time)| (changes, &self.store.catalog, *time));
        self.summary.prepare(prepared, room, &mut self.graph);
        if !self.summary.is_ready() {
            self.serve();
        }
        for (changes, time) in entries {
            self.graph.advance(
                Position::next(self.graph.position()),
                time,
                &changes,
                &self.store.catalog,
            );
            self.summary.advanced(&changes, &self.store.catalog, &mut self.graph);
            self.summary.settle(&mut self.graph);
        }
    }

    fn scan(&mut self) {
        if let Some(scan) = self.summary.scan() {
            let (rows, are_all) =
                self.store.scan(&scan, self.graph.position(), self.generator.below(12));
            self.summary.scanned(&rows, are_all, &mut self.graph);
            self.serve();
        }
    }

    fn check(&mut self) {
        let mut full = self.store.graph();
        let output = full.add(&self.partition, &[]);
        for (&shard, shown) in &mut self.shown {
            shown.add(self.summary.take_delta(shard));
            shown.consolidate();
            full.watch(output, &Flow::shard_key(shard));
            self.store.serve(&mut full);
            assert_eq!(
                *shown,
                full.take_delta(output, &Flow::shard_key(shard)),
                "{:#?}",
                self.partition
            );
            self.rows_compared += shown.rows.len();
        }
    }

    fn round(&mut self) {
        (0..self.generator.below(4)).for_each(|_| self.scan());
        self.write();
        if self.summary.is_lost() {
            let (slicing, shards) = (Slicing::of(&self.partition, 1).unwrap(), self.shown.keys());
            let (links, shards) = (Box::<Pairs>::default(), Vec::from_iter(shards.copied()));
            self.graph = self.store.graph();
            self.summary = Summary::new(slicing, &shards, links, &mut self.graph);
            self.shown.values_mut().for_each(|shown| *shown = Delta::default());
        }
        if !self.generator.one_in(4) {
            self.serve();
        }
        if self.summary.is_settled() && self.summary.is_scanned() {
            self.check();
        }
        let bytes = self.generator.below(self.graph.stats().bytes + 1);
        self.summary.trim(bytes, &mut self.graph);
    }
}

#[test]
fn random_summaries_equal_their_partitions() {
    let seeds = crate::random::seeds("0..600");
    let mut rows_compared = 0;
    for seed in seeds.clone() {
        let run = std::panic::catch_unwind(|| {
            let mut run = Run::new(seed);
            (0..ROUNDS).for_each(|_| run.round());
            run.serve();
            run.summary.trim(0, &mut run.graph);
            assert_eq!(run.graph.stats().bytes, 0);
            run.rows_compared
        });
        rows_compared += run.unwrap_or_else(|_| panic!("WEIR_SEEDS={seed}..{}", seed + 1));
    }
    println!("{rows_compared} rows compared");
    let runs = seeds.count();
    assert!(runs < 100 || rows_compared > 20 * runs);
}
