//! State pays for itself: an operator is followed only while that is cheaper than its upqueries would be.
//!
//! This is ski rental, both ways. An operator's *credit* is what its cells have saved their readers, less what
//! following has cost it. It is evicted once it has lost more than computing those cells again would cost, and its upqueries
//! must then cost as much as it had lost before it is tried again. So neither mistake costs more than about as much as
//! the right choice would have. That *debt* doubles each time that it has been tried in vain.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use weir_net::Host;
use weir_types::TableId;

use crate::cells::{Cells, Operator};
use crate::limits::{FIRST_CREDIT, LEAST_RENT_INTERVAL, MAX_CREDIT, RENT_INTERVAL_PER_CELL};

/// Charges operators for what following costs, and evicts them.
pub struct Rent {
    cells: Arc<Cells>,
    /// Tells that some operator is out of credit, or has been evicted.
    pub due: Notify,
    pub following_cost: Counter,
    operators_evicted: Counter,
}

impl Rent {
    pub fn new(host: &Host, cells: Arc<Cells>) -> Rent {
        Rent {
            cells,
            due: Notify::new(),
            following_cost: host
                .metric("operator_cost", "What following changes has cost operators, in rows"),
            operators_evicted: host
                .metric("operators_evicted", "Times that all the keys of an operator were evicted"),
        }
    }

    /// Counts what following has cost an operator.
    pub fn charge(&self, operator: &Arc<Operator>, cost: u64) {
        if cost > 0 {
            self.following_cost.inc_by(cost);
            operator.credit.fetch_sub(cost as i64, Relaxed);
            match operator.worth.load(Relaxed) {
                _ if operator.balance() >= 0 || operator.is_awaited() => {}
                // It has no cell that could have saved anything.
                0 => self.evict(operator),
                _ => self.due.notify_one(),
            }
        }
    }

    /// Makes holes of all the keys of an operator.
    pub fn evict(&self, operator: &Arc<Operator>) {
        self.cells.live.write().evict(operator);
        self.operators_evicted.inc();
        self.due.notify_one();
    }

    /// Whenever some operators are out of credit, adds up what their cells have saved, and evicts those for which that
    /// is not enough. The same pass frees the cells that are no longer followed.
    pub async fn collect(self: Arc<Self>) {
        loop {
            self.due.notified().await;
            let is_due =
                |operator: &&Arc<Operator>| operator.balance() < 0 && !operator.is_awaited();
            let due =
                Vec::from_iter(self.cells.live.read().operators.values().filter(is_due).cloned());
            let mut savings = BTreeMap::from_iter(due.iter().map(|operator| (operator.table, 0)));
            let mut cells = 0;
            for nth in 0..self.cells.cache.sections().count() {
                cells += self.visit_section(nth, &mut savings);
                tokio::task::yield_now().await;
            }
            for operator in due {
                let saved = savings[&operator.table] as i64;
                let add =
                    |credit: i64| Some((credit + saved).min(MAX_CREDIT.max(4 * i64::from(cells))));
                let _ = operator.credit.fetch_update(Relaxed, Relaxed, add);
                if operator.credit.load(Relaxed) > FIRST_CREDIT {
                    self.cells.live.write().vain_tries.remove(&operator.table);
                } else if operator.balance() < 0 {
                    self.evict(&operator);
                }
            }
            self.rest_after(cells).await;
        }
    }

    /// Waits after a pass over so many `cells`: for long, unless some operator is losing more than another would cost.
    async fn rest_after(&self, cells: u32) {
        let end = Instant::now() + RENT_INTERVAL_PER_CELL * cells;
        loop {
            sleep(LEAST_RENT_INTERVAL).await;
            let is_urgent = |it: &Arc<Operator>| it.balance() < -4 * i64::from(cells);
            if Instant::now() >= end || self.cells.live.read().operators.values().any(is_urgent) {
                return;
            }
        }
    }

    /// Adds to the `savings` of some operators those of their cells in one section. Says how many cells that has.
    fn visit_section(&self, nth: usize, savings: &mut BTreeMap<TableId, u64>) -> u32 {
        let (mut section, mut dropped) =
            (self.cells.cache.sections().nth(nth).expect("it was counted"), Vec::new());
        for (id, cell) in section.iter() {
            let followed = &cell.interest.followed;
            if !followed.is_live() {
                dropped.push(id.clone());
            } else if let Some(saved) =
                followed.operator.as_ref().and_then(|it| savings.get_mut(&it.table))
            {
                *saved += cell.take_savings();
            }
        }
        dropped.iter().for_each(|id| _ = section.remove(id));
        section.len() as u32
    }
}
