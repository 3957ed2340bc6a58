//! Summaries: partitions of a whole view that keep only what they are reduced to, if anything.
//!
//! A partition is right however its driving table is divided, so it is right for *slices*: the rows
//! with one value in the column that shards them. A slice is an ordinary key of a graph. A summary is
//! the sum of its slices, reduced, and needs a slice only while that changes:
//!
//! 1. [`Summary::prepare`] finds the slices that some changes will touch, and fills them *before*
//!    the graph moves, so that what they were is known.
//! 2. The graph moves, and their deltas are added to the sum.
//! 3. They stay, as a cache, until [`Summary::trim`].
//!
//! It is built a [`Scan`] at a time, which brings the slices' driving rows. Slices beyond the scan are
//! left for it to find. A partner that has the slice's own key leads back to it; for any other, and for
//! the passing of time, [`Links`] say who is touched.

mod share;
mod slicing;

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use weir_plan::{Catalog, ChangedRows, Changes, LeafKey, Lookup, Target};
use weir_types::{HashMap, Key, Row, ShardId};

use self::share::{Frontier, Share};
use self::slicing::Reduction;
pub use self::slicing::Slicing;
use crate::delta::Delta;
use crate::eviction::{Clock, Plea, Standing};
use crate::fuse::Fuse;
use crate::graph::Graph;
use crate::map::Weigh;
use crate::operators::bound_at;
use crate::output::OutputId;
use crate::routes::{Fingerprint, key_of, matters};
use crate::sieve::Layers;

/// About the least that a slice takes in a graph.
const SLICE_BYTES: usize = 1500;

/// A window, by its place among those of a slicing, and a value of one column in it.
pub type Moment = (u16, Key);

/// Which slices have consulted which partners, and have rows with which values in each window: sets of
/// pairs, as large as the driving table.
/// A pair too many costs a needless fill. A pair too few is a wrong answer.
pub trait Links: Send {
    /// Adds a pair.
    fn insert(&mut self, partner: u64, slice: &Key);
    /// Removes a pair.
    fn remove(&mut self, partner: u64, slice: &Key);
    /// The slices paired with `partner`, or any `limit` of them. `None` says that the set has been
    /// lost, and is now empty.
    fn slices(&mut self, partner: u64, limit: usize) -> Option<Vec<Key>>;
    /// Adds `diff` times a pair of a moment and a slice.
    fn schedule(&mut self, moment: &Moment, slice: &Key, diff: i64);
    /// Like [`Links::slices`], for the moments of one window from `first` to `last`.
    fn due(&mut self, first: &Moment, last: &Moment, limit: usize) -> Option<Vec<Key>>;
    /// The memory that it takes.
    fn bytes(&self) -> usize;
}

/// Asks for the first rows that an index stores in a shard, after those that start with some value.
pub struct Scan {
    /// What to read, at the graph's position.
    pub lookup: Lookup,
    /// Where the rows have that value.
    pub column: usize,
    /// The value, unless the rows are the shard's very first.
    pub after: Option<Key>,
}

/// One partition, for some shards. Every call must pass the same graph.
pub struct Summary {
    slicing: Slicing,
    output: OutputId,
    shard_count: u16,
    shares: BTreeMap<ShardId, Share>,
    /// The same shards, for asking about each row of the stream.
    shards: FixedBitSet,
    links: Box<dyn Links>,
    /// Every partner that a link has been made to, so that few changes need ask the links.
    partners: Layers,
    /// The leaves that any link has been made to, by their place in the slicing.
    linked: BTreeSet<usize>,
    /// The slices that the graph watches.
    held: HashMap<Key, Slice>,
    clock: Clock<Key>,
    /// Those of them that have yet to be filled. The graph must not move while there are any.
    arriving: Vec<Key>,
    /// Those of them that may have changed since they were last added up.
    touched: BTreeSet<Key>,
    /// The time of the last entry that it has taken note of.
    time: i64,
    is_lost: bool,
}

#[derive(Default)]
struct Slice {
    /// Whether its rows, as last seen, are in the sum.
    is_counted: bool,
    credit: u8,
    /// Its links, in order.
    partners: Box<[u64]>,
    moments: Box<[Moment]>,
}

impl Summary {
    /// Starts on `shards`, of which nothing is scanned yet.
    pub fn new(
        slicing: Slicing,
        shards: &[ShardId],
        links: Box<dyn Links>,
        graph: &mut Graph,
    ) -> Summary {
        Summary {
            output: graph.add(&slicing.slice, &[]),
            shard_count: graph.shard_count(),
            shares: shards.iter().map(|&shard| (shard, Share::new(&slicing.reduction))).collect(),
            shards: shards.iter().map(|shard| usize::from(shard.0)).collect(),
            slicing,
            links,
            partners: Layers::default(),
            linked: BTreeSet::new(),
            held: HashMap::default(),
            clock: Clock::default(),
            arriving: Vec::new(),
            touched: BTreeSet::new(),
            time: graph.time(),
            is_lost: false,
        }
    }

    /// Starts to fill the slices that the graph's next entries will touch, by their changes or their
    /// times. If those would take more than `room` bytes, it forgets everything instead, and must be
    /// scanned again.
    pub fn prepare<'a>(
        &mut self,
        entries: impl IntoIterator<Item = (&'a Changes, &'a Catalog, i64)>,
        room: usize,
        graph: &mut Graph,
    ) {
        let (mut keys, limit) = (BTreeSet::new(), room / SLICE_BYTES + 1);
        let mut time = self.time;
        for (changes, catalog, next) in entries {
            let times = [std::mem::replace(&mut time, next), next];
            if !(self.find_touched(changes, catalog, limit, &mut keys)
                && self.find_due(times, limit, &mut keys))
            {
                return self.start_all_over(graph);
            }
        }
        for key in keys {
            match self.held.get_mut(&key) {
                Some(slice) => Plea::earn(&mut slice.credit),
                None => self.hold(key, true, graph),
            }
        }
    }

    /// Takes note of the prepared changes that the graph has just moved over.
    pub fn advanced(&mut self, changes: &Changes, catalog: &Catalog, graph: &mut Graph) {
        assert!(self.is_ready(), "the graph moved before it knew what its slices were");
        let mut touched = std::mem::take(&mut self.touched);
        let times = [std::mem::replace(&mut self.time, graph.time()), graph.time()];
        match self.find_touched(changes, catalog, usize::MAX, &mut touched)
            && self.find_due(times, usize::MAX, &mut touched)
        {
            true => self.touched = touched,
            false => self.start_all_over(graph),
        }
    }

    /// Adds to `keys` the scanned slices that `changes` may alter, and says whether it found them
    /// all. It stops at `limit`.
    fn find_touched(
        &mut self,
        changes: &Changes,
        catalog: &Catalog,
        limit: usize,
        keys: &mut BTreeSet<Key>,
    ) -> bool {
        let is_read = |table| self.slicing.leaves.iter().any(|leaf| leaf.table == table);
        for rows in changes.by_table(catalog, is_read) {
            let leaves = self.slicing.leaves.iter().enumerate();
            for (place, leaf) in leaves.filter(|(_, leaf)| leaf.table == rows.table.id) {
                for (number, partner) in self.suspects(rows, place) {
                    if !matters(&rows.change(number), rows.table, leaf, self.shard_count) {
                        continue;
                    }
                    let found = partner.map_or(Some(Vec::new()), |p| self.links.slices(p, limit));
                    let Some(mut found) = found.filter(|found| found.len().max(keys.len()) < limit)
                    else {
                        return false;
                    };
                    let key = key_of(rows.table, &rows.row(number).0, &leaf.by, self.shard_count);
                    found.extend((key.columns().count() == 1).then_some(key));
                    keys.extend(found.into_iter().filter(|key| self.has_scanned(key)));
                }
            }
        }
        true
    }

    /// Likewise for the slices that may alter from one time to another.
    fn find_due(&mut self, times: [i64; 2], limit: usize, keys: &mut BTreeSet<Key>) -> bool {
        for (place, window) in (0..).zip(&self.slicing.windows) {
            let due = match times.map(|time| bound_at(window, time)) {
                [old, new] if old == new => continue,
                [Ok(Some(old)), Ok(Some(new))] => {
                    let (first, last) = (Key::min(old.clone(), new.clone()), old.max(new));
                    self.links.due(&(place, first), &(place, last), limit)
                }
                _ => None,
            };
            let Some(due) = due.filter(|due| due.len().max(keys.len()) < limit) else {
                return false;
            };
            keys.extend(due.into_iter().filter(|key| self.has_scanned(key)));
        }
        true
    }

    fn has_scanned(&self, slice: &Key) -> bool {
        let share = self.shares.get(&slice.shard(self.shard_count));
        share.is_some_and(|share| share.frontier.covers(slice))
    }

    /// The rows that may be in a slice here by way of the leaf at `place`, going by digests alone.
    /// Each has its partner, if that may have links.
    fn suspects(&self, rows: ChangedRows, place: usize) -> Vec<(usize, Option<u64>)> {
        let by = &self.slicing.leaves[place].by;
        let slices = match by {
            LeafKey::Columns(columns) if columns.len() == 1 => rows.digests(columns[0]),
            _ => &[],
        };
        let keys = match self.linked.contains(&place) {
            true => Fingerprint::of_rows(rows, by, self.shard_count),
            false => Vec::new(),
        };
        let suspect = |number: usize| {
            let partner = keys.get(number).map(|&key| slicing::partner(place, key));
            let partner = partner.filter(|&partner| self.partners.may_contain(partner as u32));
            let shard = slices.get(number).map(|slice| slice.shard(self.shard_count));
            let is_here = shard.is_some_and(|shard| self.shards.contains(shard.0.into()));
            (is_here || partner.is_some()).then_some((number, partner))
        };
        rows.numbers().filter_map(suspect).collect()
    }

    /// What to scan next, if anything is left and the last scan has been taken in.
    pub fn scan(&self) -> Option<Scan> {
        let unscanned = |(&shard, share): (&ShardId, &Share)| match &share.frontier {
            Frontier::Start => Some((shard, None)),
            Frontier::After(key) => Some((shard, Some(key.clone()))),
            Frontier::End => None,
        };
        let (shard, after) = self.shares.iter().find_map(unscanned).filter(|_| self.is_ready())?;
        let (index, selection) = (self.slicing.driver.index, self.slicing.scan.clone());
        let lookup = Lookup { index, target: Target::Shard(shard), selection };
        Some(Scan { lookup, column: self.slicing.column, after })
    }

    /// Takes the rows for the last [`Summary::scan`], with no other call between, and adds up their
    /// slices or starts to fill them. `are_all` says that the shard has no more.
    pub fn scanned(&mut self, rows: &[Row], are_all: bool, graph: &mut Graph) {
        let mut shares = self.shares.values_mut();
        let share = shares.find(|share| share.frontier != Frontier::End).expect("a scan was out");
        let slice = |row: &Row| row.key(&[self.slicing.column]);
        // The last slice may have more rows, so the next scan starts with it.
        let cut_short = rows.last().map(slice).filter(|_| !are_all);
        let rows = &rows[..rows.partition_point(|row| Some(slice(row)) != cut_short)];
        match (rows.last(), cut_short) {
            _ if are_all => share.frontier = Frontier::End,
            (Some(last), _) => share.frontier = Frontier::After(slice(last)),
            // It is longer than a page, and is left for the store to boil down.
            (None, Some(long)) => {
                share.frontier = Frontier::After(long.clone());
                return self.hold(long, false, graph);
            }
            (None, None) => {}
        }
        // Slices that make more than this are left to be filled like any others, within budgets.
        let fuse = Fuse::rated(16 << 20);
        if let Some(sum) = self.slicing.compute(rows, &fuse) {
            assert!(share.add(&self.slicing.reduction, sum), "only a delete leaves too few rows");
            return;
        }
        let slices = rows.chunk_by(|a, b| slice(a) == slice(b));
        let slices =
            Vec::from_iter(slices.map(|rows| (slice(&rows[0]), self.slicing.found(rows, &fuse))));
        slices.iter().for_each(|(key, _)| self.hold(key.clone(), false, graph));
        if !fuse.is_blown() {
            graph.supply(&self.slicing.driver, slices);
        }
    }

    fn hold(&mut self, key: Key, is_counted: bool, graph: &mut Graph) {
        graph.watch(self.output, &key);
        self.held.insert(key.clone(), Slice { is_counted, ..Slice::default() });
        self.clock.admit(key.clone(), Standing::Probation);
        self.arriving.push(key);
    }

    /// Adds up what the graph has completed. To be called after each of its moves and replies.
    pub fn settle(&mut self, graph: &mut Graph) {
        let mut deltas = BTreeMap::<ShardId, Delta>::new();
        // The last to be asked for is the likeliest to be missing, and ends the search.
        if self.arriving.iter().rev().all(|key| graph.is_complete(self.output, key)) {
            for key in std::mem::take(&mut self.arriving) {
                let rows = graph.take_delta(self.output, &key);
                let (partners, moments) = (self.partners(&key, graph), self.moments(&key, graph));
                let slice = self.held.get_mut(&key).expect("an arriving slice is held");
                if !std::mem::replace(&mut slice.is_counted, true) {
                    partners.iter().for_each(|&partner| self.links.insert(partner, &key));
                    moments.iter().for_each(|moment| self.links.schedule(moment, &key, 1));
                    deltas.entry(key.shard(self.shard_count)).or_default().add(rows);
                }
                (slice.partners, slice.moments) = (partners, moments);
            }
        }
        if self.touched.iter().all(|key| graph.is_complete(self.output, key)) {
            for key in std::mem::take(&mut self.touched) {
                self.relink(&key, graph);
                let delta = graph.take_delta(self.output, &key);
                deltas.entry(key.shard(self.shard_count)).or_default().add(delta);
            }
        }
        for (shard, delta) in deltas {
            let share = self.shares.get_mut(&shard).expect("a held slice has a share");
            if !share.add(&self.slicing.reduction, delta) {
                self.start_over(shard, graph);
            }
        }
    }

    /// The partners of a complete slice that do not lead back to it by their own key.
    fn partners(&mut self, key: &Key, graph: &Graph) -> Box<[u64]> {
        let mut partners = Vec::new();
        for (leaf, partner) in
            graph.leaves_under(self.output, key).filter(|(_, other)| other != key)
        {
            let place = self.slicing.leaves.iter().position(|known| known == leaf);
            let place = place.expect("a leaf of the slicing");
            self.linked.insert(place);
            let partner = slicing::partner(place, Fingerprint::of(leaf.table, &leaf.by, &partner));
            self.partners.insert(partner as u32);
            partners.push(partner);
        }
        partners.sort_unstable();
        partners.into()
    }

    fn moments(&self, key: &Key, graph: &Graph) -> Box<[Moment]> {
        if self.slicing.windows.is_empty() {
            return Box::default();
        }
        let place = |window| self.slicing.windows.iter().position(|known| known == window);
        let moment =
            |(window, value)| (place(window).expect("a window of the slicing") as u16, value);
        graph.moments_under(self.output, key).into_iter().map(moment).collect()
    }

    fn relink(&mut self, key: &Key, graph: &Graph) {
        let (new, moments) = (self.partners(key, graph), self.moments(key, graph));
        let slice = self.held.get_mut(key).expect("a touched slice was prepared");
        if slice.moments != moments {
            moments.iter().for_each(|moment| self.links.schedule(moment, key, 1));
            let old = std::mem::replace(&mut slice.moments, moments);
            old.iter().for_each(|moment| self.links.schedule(moment, key, -1));
        }
        let old = &mut slice.partners;
        for partner in old.iter().filter(|partner| new.binary_search(partner).is_err()) {
            self.links.remove(*partner, key);
        }
        for partner in new.iter().filter(|partner| old.binary_search(partner).is_err()) {
            self.links.insert(*partner, key);
        }
        *old = new;
    }

    /// Whether the graph may move.
    pub fn is_ready(&self) -> bool {
        self.arriving.is_empty()
    }

    /// Whether it waits for no reply.
    pub fn is_settled(&self) -> bool {
        self.is_ready() && self.touched.is_empty()
    }

    /// Whether nothing is left to scan. If it is also settled, its deltas add up to the partition
    /// at the graph's position.
    pub fn is_scanned(&self) -> bool {
        self.shares.values().all(|share| share.frontier == Frontier::End)
    }

    /// Whether it has had to start again, and cannot take back the rows that it let through. It is of
    /// no more use then.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Whether it uses its [`Links`].
    pub fn has_links(&self) -> bool {
        !self.linked.is_empty() || !self.slicing.windows.is_empty()
    }

    /// How the partition's rows for `shard` have changed since the last call.
    pub fn take_delta(&mut self, shard: ShardId) -> Delta {
        self.shares.get_mut(&shard).map(Share::take_delta).unwrap_or_default()
    }

    /// Lets go of slices until the graph weighs at most `bytes`, or has none that can go. Not to be
    /// called between [`Summary::prepare`] and the last move that it prepared for.
    pub fn trim(&mut self, bytes: usize, graph: &mut Graph) {
        while self.is_settled() && graph.stats().bytes > bytes {
            let plea = |key: &Key| Plea::spend(&mut self.held.get_mut(key).expect("held").credit);
            let Some((key, _)) = self.clock.victim(plea) else { break };
            self.held.remove(&key);
            graph.unwatch(self.output, &key);
        }
        self.clock.end_sweep();
        self.held.shrink_to(2 * self.held.len());
    }

    /// Stops keeping `shard`.
    pub fn retire(&mut self, shard: ShardId, graph: &mut Graph) {
        self.release(shard, graph);
        if self.shares.remove(&shard).is_some() {
            self.shards.remove(shard.0.into());
        }
    }

    fn start_all_over(&mut self, graph: &mut Graph) {
        let shards = Vec::from_iter(self.shares.keys().copied());
        shards.into_iter().for_each(|shard| self.start_over(shard, graph));
    }

    fn start_over(&mut self, shard: ShardId, graph: &mut Graph) {
        self.release(shard, graph);
        self.shares.get_mut(&shard).expect("a kept shard").clear(&self.slicing.reduction);
        self.is_lost |= matches!(self.slicing.reduction, Reduction::None);
    }

    fn release(&mut self, shard: ShardId, graph: &mut Graph) {
        for key in self.clock.extract(|key| key.shard(self.shard_count) == shard) {
            self.held.remove(&key);
            self.touched.remove(&key);
            graph.unwatch(self.output, &key);
        }
        self.arriving.retain(|key| self.held.contains_key(key));
    }

    /// The memory that it takes outside the graph.
    pub fn bytes(&self) -> usize {
        let held = self.held.capacity() * size_of::<(Key, Slice)>() + self.clock.weight();
        held + self.links.bytes()
            + self.partners.weight()
            + self.shares.values().map(Share::weight).sum::<usize>()
    }
}
