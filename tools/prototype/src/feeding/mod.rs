//! How are a stored count, and the rankings by it, fed?
//!
//! Nine writes in ten like a video, and the tenth uploads one. Every worker is run. What all designs do
//! alike is left out: the table of likes, the check of a write's own key, and the voters' replication.

mod leader;
mod rows;
mod worker;

use std::ops::Range;

use clap::ValueEnum;

use self::leader::Leader;
use self::rows::{Change, Row, Submission, Tables, VIDEOS, columns_of};
use self::worker::Worker;
use crate::Figures;
use crate::cluster::{Cluster, decode, depth, encode, map_bytes, parent, timed};
use crate::site::{Dice, Site, Write};

/// From a gateway to the leader, and from there to a majority and back.
const HOPS_TO_COMMIT: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Design {
    /// Nothing is stored. This shows what a write costs in any case.
    None,
    /// A ranking's replicas follow the stream, with a map from their own videos to their counts.
    Follow,
    /// The counting shard sends its changes up the tree, and they come down with a later entry.
    Tree,
    /// The gateway derives the changes, and they ride in the write's entry. As in Weir, each ranking
    /// has a table, and those are looked up after the count.
    Entry,
    /// The same, but the rankings share one table, which is looked up together with the count.
    LeanEntry,
}

#[derive(Clone, Copy)]
pub struct Trial {
    pub design: Design,
    pub cluster: Cluster,
    pub rankings: usize,
}

struct Run {
    trial: Trial,
    workers: Vec<Worker>,
    leader: Leader,
    nanos: Vec<i64>,
    leader_nanos: i64,
    /// The position that the workers have applied.
    applied: u64,
    stream_bytes: usize,
    submitted_bytes: usize,
    packets: u64,
    /// The sum, over writes, of the messages that pass one after another before it can be read.
    hops: u64,
}

/// A write at its gateway, and the rows that have been looked up for it.
type Pending = (Change<'static>, Vec<Option<Row>>);

impl Trial {
    fn tables(self) -> Tables {
        let count = match self.design {
            Design::Entry => 1 + self.rankings as u8,
            Design::LeanEntry => 2,
            _ => 0,
        };
        Tables { rankings: self.rankings, count }
    }

    pub fn run(self, mut site: Site, writes: usize, seed: u64) -> Figures {
        let mut run = Run {
            trial: self,
            workers: Worker::load(self, &site),
            leader: Leader::default(),
            nanos: vec![0; self.cluster.workers],
            leader_nanos: 0,
            applied: 0,
            stream_bytes: 0,
            submitted_bytes: 0,
            packets: 0,
            hops: 0,
        };
        let (dice, mut left, mut entry) = (&mut Dice::new(!seed), writes, Vec::new());
        while left > 0 {
            let mut pending = vec![Vec::new(); self.cluster.workers];
            for _ in 0..dice.about(self.cluster.writes_per_entry()).min(left) {
                let change = match site.like_or_upload(dice) {
                    Write::Like { viewer, video } => Change::Like { viewer, video },
                    Write::Upload(video, about) => {
                        Change::Upload { video, columns: columns_of(about), title: &[b'-'; 40] }
                    }
                    Write::Subscribe { .. } => unreachable!("none is made"),
                };
                pending[dice.below(self.cluster.workers as u32) as usize]
                    .push((change, Vec::new()));
                left -= 1;
            }
            // The entry before is still on its way, so these writes do not see it.
            let submissions = run.submit(pending);
            entry = run.step(&entry, &submissions);
        }
        for _ in 0..2 {
            entry = run.step(&entry, &[]);
        }
        for (worker, right) in run.workers.iter().zip(Worker::load(self, &site)) {
            assert!(worker.store == right.store, "{:?} left a replica wrong", self.design);
        }
        run.figures(writes as f64)
    }
}

impl Run {
    fn submit(&mut self, mut pending: Vec<Vec<Pending>>) -> Vec<u8> {
        let tables = self.trial.tables();
        match self.trial.design {
            Design::Entry => {
                self.look_up(&mut pending, 0..1);
                self.look_up(&mut pending, 1..tables.count);
            }
            Design::LeanEntry => self.look_up(&mut pending, 0..tables.count),
            _ => {}
        }
        let (mut submissions, deepest) = (Vec::new(), depth(self.workers.len() - 1));
        for (gateway, writes) in pending.into_iter().enumerate().filter(|(_, w)| !w.is_empty()) {
            // A ranking is exact at a position once every counting shard has had it, and has reported.
            let detour = if self.trial.design == Design::Tree { 2 * deepest } else { 0 };
            self.hops += writes.len() as u64 * (HOPS_TO_COMMIT + detour + depth(gateway));
            self.packets += 2 * writes.len() as u64;
            self.nanos[gateway] += timed(|| {
                for (change, facts) in writes {
                    let (snapshot, derived) = (self.applied, tables.derive(&change, &facts));
                    encode(&Submission { snapshot, change, facts, derived }, &mut submissions);
                }
            });
        }
        self.submitted_bytes += submissions.len();
        submissions
    }

    /// One round of lookups. All of a video's rows are in one shard, so a write asks one replica.
    fn look_up(&mut self, pending: &mut [Vec<Pending>], tables: Range<u8>) {
        let mut requests = vec![Vec::new(); self.workers.len()];
        for (gateway, writes) in pending.iter().enumerate().filter(|(_, w)| !w.is_empty()) {
            self.nanos[gateway] += timed(|| {
                for (nth, (change, _)) in writes.iter().enumerate() {
                    let replica = self.trial.cluster.nearest(gateway, change.video());
                    encode(&(gateway, nth, change.video()), &mut requests[replica]);
                    let messages = 2 * u64::from(replica != gateway);
                    (self.packets, self.hops) = (self.packets + messages, self.hops + messages);
                }
            });
        }
        let mut replies = vec![Vec::new(); self.workers.len()];
        for (replica, requests) in requests.iter().enumerate().filter(|(_, r)| !r.is_empty()) {
            self.nanos[replica] += timed(|| {
                for (gateway, nth, video) in decode::<(usize, usize, u32)>(requests) {
                    for table in tables.clone() {
                        encode(
                            &(nth, self.workers[replica].get(table, video)),
                            &mut replies[gateway],
                        );
                    }
                }
            });
        }
        for (gateway, replies) in replies.iter().enumerate().filter(|(_, r)| !r.is_empty()) {
            self.nanos[gateway] += timed(|| {
                for (nth, row) in decode::<(usize, Option<Row>)>(replies) {
                    pending[gateway][nth].1.push(row);
                }
            });
        }
    }

    /// Has every worker apply `entry`, and the leader make the next one.
    fn step(&mut self, entry: &[u8], submissions: &[u8]) -> Vec<u8> {
        let (mut reported, is_tree) = (Vec::new(), self.trial.design == Design::Tree);
        self.applied = self.leader.position;
        self.stream_bytes += entry.len();
        // Children come first, so that a parent sends their reports on with its own, in one packet.
        // A worker with nothing to report must still say so, or no ranking would be known to be exact.
        for nth in (0..self.workers.len()).rev() {
            self.packets += 1 + u64::from(is_tree);
            self.nanos[nth] += timed(|| {
                self.workers[nth].apply(entry);
                let mut report = std::mem::take(&mut self.workers[nth].report);
                parent(nth)
                    .map_or(&mut reported, |up| &mut self.workers[up].report)
                    .append(&mut report);
                self.workers[nth].report = report;
            });
        }
        if is_tree {
            encode(&Change::Stamp(self.applied), &mut reported);
        }
        let (tables, mut next) = (self.trial.tables(), Vec::new());
        self.leader_nanos += timed(|| next = self.leader.sequence(tables, submissions, &reported));
        next
    }

    fn figures(&self, writes: f64) -> Figures {
        let sum = |of: fn(&Worker) -> u64| self.workers.iter().map(of).sum::<u64>() as f64;
        let most = |of: fn(&Worker) -> u64| self.workers.iter().map(of).max().unwrap_or(0) as f64;
        let micros = |nanos: i64| nanos as f64 / 1000.0 / writes;
        let stored = |worker: &Worker| {
            let rows = worker.store.rows.keys().filter(|(table, _)| *table != VIDEOS).count();
            (rows + worker.store.orders.len()) as u64
        };
        vec![
            ("us-busiest", micros(self.nanos.iter().copied().max().unwrap_or(0))),
            ("us-leader", micros(self.leader_nanos)),
            ("us-total", micros(self.nanos.iter().sum::<i64>() + self.leader_nanos)),
            ("stream-bytes", self.stream_bytes as f64 / writes),
            ("submitted-bytes", self.submitted_bytes as f64 / writes),
            ("packets", self.packets as f64 / writes),
            ("lookups", sum(|worker| worker.lookups) / writes),
            ("writes", sum(|worker| worker.writes) / writes),
            ("busiest-writes", most(|worker| worker.writes) / writes),
            ("redone", self.leader.redone as f64 / writes),
            ("hops", self.hops as f64 / writes),
            ("map-mb", sum(|worker| map_bytes(&worker.ranked) as u64) / 1e6),
            ("busiest-map-mb", most(|worker| map_bytes(&worker.ranked) as u64) / 1e6),
            ("leader-mb", self.leader.bytes() as f64 / 1e6),
            ("stored-rows", sum(stored)),
        ]
    }
}
