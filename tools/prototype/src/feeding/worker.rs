//! One worker, as a replica of counts and rankings.

use std::collections::{BTreeMap, BTreeSet};

use super::rows::{COUNTS, Change, Columns, Row, Tables, VIDEOS, columns_of, key};
use super::{Design, Trial};
use crate::cluster::{Cluster, Map, SHARDS, decode, encode, shard};
use crate::site::Site;

/// What would be on its disk.
#[derive(Default, PartialEq)]
pub struct Store {
    pub rows: BTreeMap<(u8, u32), Row>,
    /// A ranking, a key, the likes and the video.
    pub orders: BTreeSet<(u8, [u32; 2], u32, u32)>,
}

pub struct Worker {
    me: usize,
    design: Design,
    cluster: Cluster,
    tables: Tables,
    holds: [bool; SHARDS as usize],
    pub store: Store,
    /// For [`Design::Follow`]: the videos that it ranks. All its rankings share this one map.
    pub ranked: Map<u32, (Columns, u32)>,
    /// The likes of the entry that is being applied, so that each video changes once.
    liked: Map<u32, u32>,
    /// For [`Design::Tree`]: what it and its children have to send up.
    pub report: Vec<u8>,
    pub lookups: u64,
    pub writes: u64,
}

impl Worker {
    /// Every worker, with its part of `site`. This is also the recomputation that they are checked against.
    pub fn load(trial: Trial, site: &Site) -> Vec<Worker> {
        let (Trial { design, cluster, rankings }, tables) = (trial, trial.tables());
        let replicas = Vec::from_iter((0..SHARDS as usize).map(|s| cluster.replicas_of_shard(s)));
        let mut parts = vec![(Vec::new(), Vec::new(), Map::default()); cluster.workers];
        for (video, about) in site.videos() {
            let (columns, likes) = (columns_of(about), about.likes);
            for worker in replicas[shard(video)] {
                let mut add = |table, columns, likes| {
                    parts[worker].0.push(((table, video), Row { video, columns, likes }))
                };
                add(VIDEOS, Some(columns), 0);
                if likes > 0 && design != Design::None {
                    add(COUNTS, None, likes);
                }
                (1..tables.count).for_each(|t| add(t, Some(tables.project(t, columns)), likes));
            }
            for ranking in (0..rankings).filter(|_| design != Design::None) {
                let key = key(ranking, columns);
                for worker in replicas[shard(key[0])] {
                    parts[worker].1.push((ranking as u8, key, likes, video));
                    if design == Design::Follow {
                        parts[worker].2.insert(video, (columns, likes));
                    }
                }
            }
        }
        let worker = |(me, (rows, orders, ranked))| {
            let store =
                Store { rows: BTreeMap::from_iter(rows), orders: BTreeSet::from_iter(orders) };
            let holds = std::array::from_fn(|shard| replicas[shard].contains(&me));
            let (liked, report, lookups, writes) = Default::default();
            Worker {
                me,
                design,
                cluster,
                tables,
                holds,
                store,
                ranked,
                liked,
                report,
                lookups,
                writes,
            }
        };
        parts.into_iter().enumerate().map(worker).collect()
    }

    pub fn get(&mut self, table: u8, video: u32) -> Option<Row> {
        self.lookups += 1;
        self.store.rows.get(&(table, video)).copied()
    }

    fn put(&mut self, table: u8, row: Row) {
        self.writes += 1;
        self.store.rows.insert((table, row.video), row);
    }

    /// Moves a video in each of `rankings` that this worker has its key of. Says whether there was one.
    fn rank(
        &mut self,
        rankings: std::ops::Range<usize>,
        (video, columns): (u32, Columns),
        (before, after): (Option<u32>, u32),
    ) -> bool {
        let writes = self.writes;
        for ranking in rankings {
            let key = key(ranking, columns);
            if self.holds[shard(key[0])] {
                if let Some(before) = before {
                    assert!(self.store.orders.remove(&(ranking as u8, key, before, video)));
                }
                self.store.orders.insert((ranking as u8, key, after, video));
                self.writes += 1 + u64::from(before.is_some());
            }
        }
        self.writes > writes
    }

    pub fn apply(&mut self, entry: &[u8]) {
        let (all, counts) =
            (0..self.tables.rankings, matches!(self.design, Design::Follow | Design::Tree));
        for change in decode(entry) {
            match change {
                Change::Like { video, .. } => {
                    if counts && (self.holds[shard(video)] || self.ranked.contains_key(&video)) {
                        *self.liked.entry(video).or_default() += 1;
                    }
                }
                Change::Upload { video, columns, .. } => {
                    if self.holds[shard(video)] {
                        let row = Row { video, columns: Some(columns), likes: 0 };
                        self.store.rows.insert((VIDEOS, video), row);
                    }
                    let is_ranked = counts && self.rank(all.clone(), (video, columns), (None, 0));
                    if is_ranked && self.design == Design::Follow {
                        self.ranked.insert(video, (columns, 0));
                    }
                }
                Change::Stored { table, before, after } => {
                    if self.holds[shard(after.video)] {
                        self.put(table, after);
                    }
                    let (rankings, columns) = (self.tables.rankings_of(table), after.columns);
                    let likes = (before.map(|row| row.likes), after.likes);
                    self.rank(rankings, (after.video, columns.unwrap_or_default()), likes);
                }
                Change::Counted { video, columns, before, after } => {
                    self.rank(all.clone(), (video, columns), (Some(before), after));
                }
                Change::Stamp(_) => {}
            }
        }
        let mut liked = std::mem::take(&mut self.liked);
        liked.drain().for_each(|(video, added)| self.count(video, added));
        self.liked = liked;
    }

    /// Takes in an entry's likes of one video, in the designs where replicas count for themselves.
    fn count(&mut self, video: u32, added: u32) {
        if self.holds[shard(video)] {
            let before = self.get(COUNTS, video).map_or(0, |row| row.likes);
            let after = before + added;
            self.put(COUNTS, Row { video, columns: None, likes: after });
            // One replica speaks for the shard. The video's own row is there too, having the same key.
            if self.design == Design::Tree && self.cluster.home(video) == self.me {
                let columns = self.get(VIDEOS, video).and_then(|row| row.columns);
                let columns = columns.expect("a liked video exists");
                encode(&Change::Counted { video, columns, before, after }, &mut self.report);
            }
        }
        if let Some((columns, likes)) = self.ranked.get_mut(&video) {
            let (columns, before) = (*columns, *likes);
            *likes += added;
            self.rank(0..self.tables.rankings, (video, columns), (Some(before), before + added));
        }
    }
}
