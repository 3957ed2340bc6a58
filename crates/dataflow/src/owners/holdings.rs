//! The heavy keys that a worker holds for the cluster. They are the one exception to the [rule of upkeep](crate::follow).
//!
//! The exception is a reader with a budget. Once a second it pays what following each such key has cost, as a read would, and marks
//! its cell as in use. It does so for the dearest keys first, for a day after their last real read, and only within a share of the
//! processor and of the cache. A key beyond that is under the rule like any other.

use std::cmp::Reverse;

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_plan::Range;
use weir_types::HashMap;

use super::limits::{HOLDINGS_SHARE, MAX_HOLDINGS, MAX_UNREAD_MICROS, UNREAD_UPKEEP_PER_CORE};
use crate::cells::{CellId, Cells};

pub struct Holdings {
    all: Mutex<HashMap<CellId, Holding>>,
    /// Tells that there is a new one.
    pub has_new: Notify,
    /// What following them may cost in a second beyond what their reads pay, and the memory that they may take.
    max_upkeep: u64,
    pub max_bytes: usize,
}

#[derive(Clone)]
pub struct Holding {
    pub range: Range,
    /// What computing it has cost.
    pub cost: u64,
    /// When either owner last saw it read, by the log's clock.
    pub read_at: i64,
    /// Whether its other owner has yet to hear of it from here.
    pub is_new: bool,
}

impl Holdings {
    /// For a worker with so many `cores`, and a cache of so many `bytes`.
    pub fn new(cores: usize, bytes: usize) -> Holdings {
        let (max_upkeep, max_bytes) =
            (UNREAD_UPKEEP_PER_CORE * cores as u64, bytes / HOLDINGS_SHARE);
        Holdings { all: Mutex::default(), has_new: Notify::new(), max_upkeep, max_bytes }
    }

    /// Notes that a cell is held for the cluster, and when it was read. Says whether that is new.
    pub fn add(&self, range: &Range, cost: u64, read_at: i64) -> bool {
        let (id, all) = (CellId::of(range).expect("it is a head"), &mut *self.all.lock());
        if let Some(known) = all.get_mut(&id) {
            (known.cost, known.read_at) = (cost, known.read_at.max(read_at));
            known.range.rows = known.range.rows.max(range.rows);
            return false;
        }
        if all.len() >= MAX_HOLDINGS {
            let cheapest =
                all.iter().min_by_key(|(_, it)| it.cost).filter(|(_, it)| it.cost < cost);
            cheapest.map(|(id, _)| id.clone()).map(|id| all.remove(&id));
        }
        let has_room = all.len() < MAX_HOLDINGS;
        if has_room {
            all.insert(id, Holding { range: range.clone(), cost, read_at, is_new: true });
            self.has_new.notify_one();
        }
        has_room
    }

    pub fn remove(&self, range: &Range) {
        CellId::of(range).map(|id| self.all.lock().remove(&id));
    }

    /// All of them, the dearest first.
    pub fn list(&self) -> Vec<Holding> {
        let mut all = Vec::from_iter(self.all.lock().values().cloned());
        all.sort_by_key(|it| Reverse(it.cost));
        all
    }

    /// The same, after which none is new.
    pub fn take_list(&self) -> Vec<Holding> {
        let mut all = Vec::new();
        for holding in self.all.lock().values_mut() {
            all.push(holding.clone());
            holding.is_new = false;
        }
        all
    }

    /// Pays for the last second, and forgets the keys that have no cell or have long been unread.
    pub fn pay_upkeep(&self, cells: &Cells) {
        let (mut upkeep, mut bytes, (_, now)) = (self.max_upkeep, self.max_bytes, cells.now());
        for Holding { range, cost, read_at, .. } in self.list() {
            let id = CellId::of(&range).expect("it is a head");
            match cells.sustain(&id, cost, (&mut upkeep, &mut bytes)) {
                Some(true) => _ = self.add(&range, cost, now),
                Some(false) if now - read_at < MAX_UNREAD_MICROS => {}
                outcome => {
                    let (index, key) = (range.index.0, range.key.digest().0);
                    let is_lost = outcome.is_none();
                    tracing::debug!(index, key, cost, is_lost, "a heavy key is no longer held");
                    self.remove(&range)
                }
            }
        }
    }
}
