//! Divides the operators among threads, when they are too much for half of one.
//!
//! Each *lane* is a flow of its own, through its own part of the graph, so lanes share nothing and wait for nothing of each other's. A source that two of
//! them need is worked out twice. Operators over the same tables therefore go together, as far as an even split allows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_types::{HashMap, TableId};

use crate::cells::Following;
use crate::limits::{PLANNED_BATCHES, PLANNED_COST};
use crate::operators::Graph;

pub struct Lanes {
    /// There are at most so many, and about one for each so much that a millisecond of the log costs.
    threads: usize,
    lane_cost: u64,
    count: usize,
    /// An operator that is absent is in the first.
    by_operator: HashMap<TableId, usize>,
    /// The whole graph, and the part of it that each lane has.
    graphs: Option<(Arc<Graph>, Vec<Arc<Graph>>)>,
    /// The batches since they were divided, what all following had cost by then, and the log's time.
    batches: u64,
    cost_before: u64,
    time_before: i64,
}

impl Lanes {
    pub fn new(threads: usize, lane_cost: u64) -> Lanes {
        Lanes {
            threads,
            lane_cost,
            count: 1,
            by_operator: HashMap::default(),
            graphs: None,
            batches: 0,
            cost_before: 0,
            time_before: 0,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The graph of a `lane` in the batch that was last reviewed, which must have had operators.
    pub fn graph(&self, lane: usize) -> &Arc<Graph> {
        &self.graphs.as_ref().expect("there are operators").1[lane]
    }

    /// Counts a batch that ends at a `time`, by which all following has had this `cost`, and gives each lane its graph for that.
    pub fn review(&mut self, following: &Following, cost: u64, time: i64) {
        self.divide_if_due(following, cost, time);
        let Some(whole) = following.graph() else { return self.graphs = None };
        if self.graphs.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, whole)) {
            let lane_of = |table: &TableId| self.by_operator.get(table).copied().unwrap_or(0);
            let part = |lane| {
                let tables = following.operators.keys().copied().filter(|it| lane_of(it) == lane);
                if self.count == 1 { whole.clone() } else { Arc::new(whole.part_for(tables)) }
            };
            self.graphs = Some((whole.clone(), (0..self.count).map(part).collect()));
        }
    }

    fn divide_if_due(&mut self, following: &Following, cost: u64, time: i64) {
        self.batches += 1;
        let spent = cost - self.cost_before;
        if self.threads == 1 || self.batches < PLANNED_BATCHES && spent < PLANNED_COST {
            return;
        }
        let operators = following.operators.iter();
        let mut costs = Vec::from_iter(
            operators.map(|(&table, (it, _))| (table, it.recent_cost.swap(0, Relaxed))),
        );
        let millis = time.abs_diff(self.time_before) / 1000 + 1;
        self.count = (spent.div_ceil(millis * self.lane_cost) as usize).clamp(1, self.threads);
        (self.batches, self.cost_before, self.time_before) = (0, cost, time);
        self.by_operator.clear();
        self.graphs = None;
        if let Some(graph) = following.graph().filter(|_| self.count > 1) {
            costs.sort_by_cached_key(|&(table, _)| graph.kinship(table));
            self.by_operator.extend(split(&costs, self.count));
        }
    }
}

fn split(costs: &[(TableId, u64)], count: usize) -> impl Iterator<Item = (TableId, usize)> {
    let (share, mut sum) = (costs.iter().map(|(_, cost)| cost).sum::<u64>() / count as u64 + 1, 0);
    costs.iter().map(move |&(table, cost)| {
        sum += cost;
        (table, ((sum - cost / 2) / share) as usize)
    })
}

#[test]
fn lanes_cost_about_the_same_and_neighbours_stay_together() {
    let costs = Vec::from_iter((0..).map(TableId).zip([40, 0, 10, 30, 20, 0]));
    assert!(split(&costs, 2).map(|(_, lane)| lane).eq([0, 0, 0, 1, 1, 1]));
}
