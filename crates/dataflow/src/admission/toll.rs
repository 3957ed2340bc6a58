//! Decides whether a worker should begin to follow an operator, by what that would have cost and saved lately.
//!
//! Most operators drop a change to a hole at a gate, for a probe of the filter. Others must first work out its key, as a
//! topic's ranking must for a vote. So they cost a worker the same for every write beneath them, however few keys it
//! holds. That is their *toll*.
//!
//! A cell saves nothing until its key is wanted again. So a worker remembers the keys that it has had, and follows such an
//! operator only once those that came again have cost more than its toll. Until then a write costs it nothing. From then
//! on the operator is under the [rule of upkeep](crate::follow). See `journal/who-follows-an-operator.md`.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_log::Step;
use weir_plan::{Catalog, Index};
use weir_types::{HashMap, IndexId, TableId};

use crate::cache::hash_of;
use crate::cells::CellId;
use crate::keys::{Part, Shape};
use crate::limits::{
    CACHE_BYTES_PER_SEEN_KEY, FREE_TOLL, LEAST_SEEN_KEYS, ROW_COST, TOLL_MEMORY_SECONDS,
};
use crate::operators::Graph;
use crate::tuning::Tuning;

pub struct Tolls {
    ledger: Mutex<Ledger>,
    tuning: Tuning,
}

struct Ledger {
    /// By index, and by whether its keys are empty: the tables whose changes pass no gate on their way there.
    ungated: HashMap<(IndexId, bool), Arc<[TableId]>>,
    /// The recent writes to each table, and what holding the keys of each materialization would have saved. Both fade.
    written: HashMap<TableId, u64>,
    savings: HashMap<TableId, u64>,
    /// The log's time when they last did, in seconds.
    second: i64,
    /// Part of the hash of each key that has been had lately.
    seen: Box<[u16]>,
}

impl Ledger {
    /// For a cache of so many `bytes`.
    fn new(bytes: usize) -> Ledger {
        let (ungated, written, savings, second) = Default::default();
        let seen = vec![0; (bytes / CACHE_BYTES_PER_SEEN_KEY).max(LEAST_SEEN_KEYS)].into();
        Ledger { ungated, written, savings, second, seen }
    }

    /// Counts the writes of a `step`. One large commit says little of those to come, so it counts as one row.
    fn take_in(&mut self, step: &Step) {
        let second = step.entry.time / 1_000_000;
        if second != self.second {
            self.fade(second.abs_diff(self.second));
            self.second = second;
            self.ungated.retain(|(index, _), _| step.state.catalog.index(*index).is_some());
        }
        for (table, rows) in step.entry.changes.counts() {
            *self.written.entry(table).or_default() += rows.min(step.entry.ids.len()) as u64;
        }
    }

    fn fade(&mut self, seconds: u64) {
        for sums in [&mut self.written, &mut self.savings] {
            sums.retain(|_, sum| {
                *sum -= (*sum * seconds.min(TOLL_MEMORY_SECONDS)).div_ceil(TOLL_MEMORY_SECONDS);
                *sum > 0
            });
        }
    }

    /// Notes that the key with this `hash` of a `table` has been had, and what that costs without a cell.
    fn note(&mut self, table: TableId, hash: u64, cost: u64) {
        if std::mem::replace(&mut self.seen[self.place_of(hash)], hash as u16) == hash as u16 {
            self.save(table, cost);
        }
    }

    fn save(&mut self, table: TableId, cost: u64) {
        *self.savings.entry(table).or_default() += cost.min(u32::MAX.into());
    }

    /// Whether the key of a cell has been had lately.
    fn has_seen(&self, id: &CellId) -> bool {
        let hash = hash_of(id);
        self.seen[self.place_of(hash)] == hash as u16
    }

    fn place_of(&self, hash: u64) -> usize {
        (((hash >> 32) * self.seen.len() as u64) >> 32) as usize
    }

    /// Whether following a `table` would have paid, if the changes of some others reach it `ungated`.
    fn is_paid(&self, table: TableId, ungated: &[TableId]) -> bool {
        let writes: u64 = ungated.iter().filter_map(|it| self.written.get(it)).sum();
        ROW_COST * writes <= FREE_TOLL + self.savings.get(&table).copied().unwrap_or(0)
    }
}

impl Tolls {
    /// For a cache of so many `bytes`.
    pub fn new(bytes: usize, tuning: Tuning) -> Tolls {
        Tolls { ledger: Mutex::new(Ledger::new(bytes)), tuning }
    }

    /// Counts the writes of a `step`.
    pub fn take_in(&self, step: &Step) {
        self.ledger.lock().take_in(step);
    }

    /// Whether the key of a cell has been had lately.
    pub fn has_seen(&self, id: &CellId) -> bool {
        self.ledger.lock().has_seen(id)
    }

    /// The tables whose every change costs something, if some keys of `index` are held. They may be its one `is_empty` key.
    pub fn ungated(&self, index: &Index, is_empty: bool, catalog: &Arc<Catalog>) -> Arc<[TableId]> {
        let known = self.ledger.lock().ungated.get(&(index.id, is_empty)).cloned();
        known.unwrap_or_else(|| {
            let shape = Shape::new(index, (!is_empty).into(), Part::First, catalog);
            let tables: Arc<[_]> = Graph::new(catalog, [Arc::new(shape)]).ungated().collect();
            self.ledger.lock().ungated.insert((index.id, is_empty), tables.clone());
            tables
        })
    }

    /// Whether holding keys like that of a materialization's cell would have paid their toll. If it has just been had, that is
    /// worth this `cost`.
    pub fn pays_toll(&self, id: &CellId, step: &Step, cost: u64) -> bool {
        let catalog = &step.state.catalog;
        let Some(index) = catalog.index(id.index) else { return false };
        let ungated = self.ungated(index, id.key.is_empty(), catalog);
        if ungated.is_empty() {
            return true;
        }
        let mut tolls = self.ledger.lock();
        if cost > 0 {
            tolls.note(index.table, hash_of(id), cost);
        }
        match self.tuning.is_churned {
            true => !self.tuning.churns(step.position, hash_of(id), 4),
            false => tolls.is_paid(index.table, &ungated),
        }
    }

    /// Notes that another worker has had to compute a key at this `cost`, which a cell here may have spared it.
    pub fn note_computed_elsewhere(&self, id: &CellId, step: &Step, cost: u64) {
        let mut tolls = self.ledger.lock();
        if let Some(index) = step.state.catalog.index(id.index).filter(|_| tolls.has_seen(id)) {
            tolls.save(index.table, cost);
        }
    }
}

#[test]
fn only_keys_that_come_again_pay_a_toll_and_it_goes_by_recent_writes() {
    let (mut tolls, votes, ranking) = (Ledger::new(0), TableId(1), TableId(2));
    let is_paid = |tolls: &Ledger| tolls.is_paid(ranking, &[votes]);
    let read =
        |tolls: &mut Ledger| (0..100).for_each(|key| tolls.note(ranking, hash_of(&key), 500));
    assert!(is_paid(&tolls));
    tolls.written.insert(votes, 10_000);
    read(&mut tolls);
    assert!(!is_paid(&tolls) && tolls.is_paid(ranking, &[TableId(3)]));
    read(&mut tolls);
    assert!(is_paid(&tolls));
    tolls.written.insert(votes, 100_000);
    assert!(!is_paid(&tolls));
    (0..60).for_each(|_| tolls.fade(1));
    assert!(is_paid(&tolls));
}
