//! When is a key pushed to, and when is it pulled?
//!
//! No design here lets one worker's memory depend on another's. So only a sample of the workers need be
//! run: each follows the whole cluster's stream, and takes its own share of the reads. Nothing is evicted.

mod cells;
mod store;
mod truth;
mod worker;

use clap::ValueEnum;

use self::cells::Cells;
pub use self::store::Store;
use self::worker::Worker;
use crate::Figures;
use crate::cluster::{Cluster, Set, timed};
use crate::site::{Dice, LANGS, Site, TOPICS, Write};

const PAGE: usize = 20;
/// Each worker's sessions. One never reads at an earlier position than it has read or written at.
const SESSIONS: u32 = 32;
/// Pushing to every key can be so slow that its measurement ends after this many pushes.
const MOST_PUSHES: u64 = 60_000_000;

/// A video, a viewer, or a topic with a language.
type Key = (u32, u8);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Shape {
    Count,
    Ranked,
    Merge,
    RankedMerge,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Design {
    /// Every change is pushed to every held answer that it may alter.
    Push,
    /// No answer is held. Each read merges cells.
    Pull,
    /// An answer is held, and its cells' versions are checked when it is read.
    Check,
    /// The same, with grace. This is Weir.
    Grace,
    /// A grace of 50 ms, for sessions that have no floor: about the most that grace could give.
    LongGrace,
    /// Each key is checked or pushed to, by what the two would have cost it.
    Choose,
}

#[derive(Clone, Copy)]
pub struct Trial {
    pub shape: Shape,
    pub design: Design,
    pub cluster: Cluster,
    /// Whether the reads of a key all go to one of its replicas.
    pub has_homes: bool,
    pub most_unread: u32,
    pub copies_titles: bool,
    /// On the log's clock. The last quarter is measured.
    pub seconds: f64,
    /// How many workers are run.
    pub sample: usize,
    /// One read of each worker is compared with a recomputation in each so many entries.
    pub check_every: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    computed: u64,
    stale: u64,
    patches: u64,
    pushes: u64,
    rounds: u64,
    lookups: u64,
    packets: u64,
    /// Lookups of other workers: all, those of a dropped cell, of a viewer's own list, and of texts.
    remote: u64,
    remote_again: u64,
    remote_follows: u64,
    remote_texts: u64,
}

/// A worker, and its clients.
struct Node {
    worker: Worker,
    floors: [u64; SESSIONS as usize],
    due: Vec<(Key, usize)>,
    keys: Set<Key>,
}

#[derive(Default)]
struct Totals {
    reads: usize,
    writes: usize,
    stream_bytes: usize,
    read_nanos: i64,
    stream_nanos: i64,
    checked: usize,
    /// The reads that each worker was sent, whether or not it is in the sample.
    sent: Vec<usize>,
}

impl Shape {
    fn key(self, site: &Site, dice: &mut Dice) -> Key {
        match self {
            Shape::Count => (site.popular_video(dice), 0),
            Shape::Ranked => (dice.zipf(TOPICS), dice.below(LANGS) as u8),
            Shape::Merge | Shape::RankedMerge => (dice.skewed(site.viewers), 0),
        }
    }

    fn write(self, site: &mut Site, dice: &mut Dice) -> Write {
        match self {
            Shape::Count => site.like(dice),
            Shape::Merge if dice.below(2) == 0 => site.upload(dice),
            Shape::Merge => site.subscribe(dice),
            Shape::Ranked | Shape::RankedMerge => site.like_or_upload(dice),
        }
    }
}

impl Trial {
    pub fn run(self, mut site: Site, mut store: Store, seed: u64) -> Figures {
        let Trial { shape, cluster, .. } = self;
        store.copies_titles = self.copies_titles;
        let first = seed as usize * self.sample % cluster.workers;
        let node = |nth| {
            let cells = Cells::new(cluster, (first + nth) % cluster.workers, self.most_unread);
            // A pushed answer is always exact, so it does not matter how it was kept while warming up.
            let design = if self.design == Design::Push { Design::Check } else { self.design };
            let (floors, due, keys) = Default::default();
            Node { worker: Worker::new(cells, design, shape), floors, due, keys }
        };
        let mut nodes = Vec::from_iter((0..self.sample.min(cluster.workers)).map(node));
        let entries = (self.seconds * 1e6) as usize / cluster.interval_micros() as usize;
        let (dice, mut log) = (&mut Dice::new(!seed), Vec::new());
        let fresh = || Totals { sent: vec![0; cluster.workers], ..Totals::default() };
        let (mut totals, start) = (fresh(), entries * 3 / 4);
        for nth in 0..entries {
            if nth == start {
                totals = fresh();
                for Node { worker, .. } in &mut nodes {
                    if self.design == Design::Push {
                        worker.start_pushing(&store);
                    }
                    worker.cells.counts = Counts::default();
                }
            }
            let count = dice.about(cluster.writes_per_entry());
            let writes = Vec::from_iter((0..count).map(|_| shape.write(&mut site, dice)));
            let entry = store.commit(&site, shape, &writes);
            totals.writes += count;
            totals.stream_bytes += entry.len();
            log.push(writes);
            for _ in 0..count {
                let (worker, session) = (dice.below(cluster.workers as u32), dice.below(SESSIONS));
                if let Some(node) = nodes.get_mut(worker as usize) {
                    node.floors[session as usize] = log.len() as u64;
                }
            }
            for _ in 0..dice.about(cluster.writes_per_entry() * f64::from(cluster.reads_per_write))
            {
                let (key, any) = (shape.key(&site, dice), dice.below(cluster.workers as u32));
                let worker = if self.has_homes { cluster.home(key.0) } else { any as usize };
                totals.sent[worker] += 1;
                if let Some(node) =
                    nodes.get_mut((worker + cluster.workers - first) % cluster.workers)
                {
                    node.due.push((key, dice.below(SESSIONS) as usize));
                }
            }
            for node in &mut nodes {
                let micros = log.len() as u64 * cluster.interval_micros();
                totals.stream_nanos += timed(|| node.worker.follow(&store, &entry, micros));
                let last = self.serve(node, &store, &mut totals);
                if let Some((key, at)) =
                    last.filter(|_| nth >= start && nth % self.check_every == 0)
                {
                    let right = truth::reply(&site, shape, key, &log[at as usize..]);
                    assert!(node.worker.reply == right, "{:?} is wrong at {at}", self.design);
                    totals.checked += 1;
                }
            }
            let pushes: u64 = nodes.iter().map(|node| node.worker.cells.counts.pushes).sum();
            if self.design == Design::Push && pushes > MOST_PUSHES && totals.checked > 0 {
                break;
            }
        }
        self.figures(&nodes, &totals)
    }

    /// Answers the reads that are due. Gives the last one's key, and the position that it was read at.
    fn serve(self, node: &mut Node, store: &Store, totals: &mut Totals) -> Option<(Key, u64)> {
        let mut last = None;
        totals.read_nanos += timed(|| {
            for &(key, session) in &node.due {
                let floor = if self.design == Design::LongGrace { 0 } else { node.floors[session] };
                let (since, upto) = node.worker.read(store, key, floor);
                assert!(floor <= upto, "an answer meets its floor");
                std::hint::black_box(&node.worker.reply);
                node.floors[session] = floor.max(since);
                last = Some((key, upto));
            }
        });
        totals.reads += node.due.len();
        node.keys.extend(node.due.drain(..).map(|(key, _)| key));
        last
    }

    fn figures(self, nodes: &[Node], totals: &Totals) -> Figures {
        let sum = |of: &dyn Fn(&Node) -> usize| nodes.iter().map(of).sum::<usize>() as f64;
        let count = |of: fn(Counts) -> u64| sum(&|node| of(node.worker.cells.counts) as usize);
        let (reads, ratio) = (totals.reads as f64, f64::from(self.cluster.reads_per_write));
        // A write costs the whole cluster this many times what it costs the sample.
        let per_write = self.cluster.workers as f64 / nodes.len() as f64 / totals.writes as f64;
        let read = totals.read_nanos as f64 / reads / 1000.0;
        let write = totals.stream_nanos as f64 * per_write / 1000.0;
        let keys = sum(&|node| node.keys.len());
        let (sent, most) = (totals.sent.iter().sum::<usize>(), totals.sent.iter().max());
        vec![
            ("us/statement", (ratio * read + write) / (ratio + 1.0)),
            ("us/read", read),
            ("us/write", write),
            ("bytes/write", totals.stream_bytes as f64 / totals.writes as f64),
            ("computed/read", count(|c| c.computed) / reads),
            ("stale/read", count(|c| c.stale) / reads),
            ("patches/write", count(|c| c.patches) * per_write),
            ("pushes/write", count(|c| c.pushes) * per_write),
            ("lookups/read", count(|c| c.lookups) / reads),
            ("remote/read", count(|c| c.remote) / reads),
            ("again/read", count(|c| c.remote_again) / reads),
            ("follows/read", count(|c| c.remote_follows) / reads),
            ("texts/read", count(|c| c.remote_texts) / reads),
            ("packets/read", count(|c| c.packets) / reads),
            ("answer-bytes/key", sum(&|node| node.worker.bytes().0) / keys),
            ("cell-bytes/key", sum(&|node| node.worker.bytes().1) / keys),
            ("keys/worker", keys / nodes.len() as f64),
            ("busiest/mean", (most.unwrap_or(&0) * self.cluster.workers) as f64 / sent as f64),
            ("checked", totals.checked as f64),
        ]
    }
}
