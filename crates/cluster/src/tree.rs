//! The fan-out tree: who feeds whom the stream.
//!
//! Every worker has a parent in its own zone, except for the zone's few *heads*. So the stream crosses
//! between zones about once for each, however many workers they have. The heads are fed by the voters,
//! or by other zones' heads if there are more zones than [`FANOUT`]. When a worker leaves, the last of
//! its zone takes its place, so that the rest of the tree stays as it is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::WorkerId;

/// The most children that the voters have, or that a worker has in its own zone or in all others.
pub const FANOUT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tree {
    /// Each zone's name and workers, in the order of their places. The rest follows from this.
    zones: Vec<(String, Vec<WorkerId>)>,
    parents: BTreeMap<WorkerId, WorkerId>,
    children: BTreeMap<WorkerId, Vec<WorkerId>>,
    top_down: Vec<WorkerId>,
    top_count: usize,
}

impl Tree {
    /// The links are out of date from this until [`rewire`](Self::rewire).
    pub(crate) fn insert(&mut self, worker: WorkerId, zone: &str) {
        match self.zones.iter_mut().find(|(name, _)| name == zone) {
            Some((_, workers)) => workers.push(worker),
            None => self.zones.push((zone.to_owned(), vec![worker])),
        }
    }

    /// Likewise.
    pub(crate) fn remove(&mut self, worker: WorkerId, zone: &str) {
        const IS_IN: &str = "only a worker that is in the tree leaves it";
        let nth = self.zones.iter().position(|(name, _)| name == zone).expect(IS_IN);
        let workers = &mut self.zones[nth].1;
        workers.swap_remove(workers.iter().position(|&other| other == worker).expect(IS_IN));
        if workers.is_empty() {
            self.zones.swap_remove(nth);
        }
    }

    pub(crate) fn rewire(&mut self) {
        let zones: Vec<&[WorkerId]> = self.zones.iter().map(|(_, workers)| &workers[..]).collect();
        // A hop costs a small cluster more than a crossing does.
        let is_small = zones.iter().map(|zone| zone.len()).sum::<usize>() <= FANOUT;
        let heads_each = if is_small { FANOUT } else { (FANOUT / zones.len()).max(1) };
        // Neighbours at the top are in different zones, since chores go to the first few.
        let nth_heads = |nth| zones.iter().filter_map(move |zone| zone.get(nth).copied());
        let heads: Vec<WorkerId> = (0..heads_each).flat_map(nth_heads).collect();

        let within_zones = zones.iter().flat_map(|zone| links(zone, heads_each));
        self.parents = links(&heads, FANOUT).chain(within_zones).collect();
        self.children.clear();
        for (&child, &parent) in &self.parents {
            self.children.entry(parent).or_default().push(child);
        }
        self.top_down = heads.into_iter().take(FANOUT).collect();
        self.top_count = self.top_down.len();
        for next in 0.. {
            let Some(worker) = self.top_down.get(next) else { break };
            self.top_down.extend(self.children.get(worker).into_iter().flatten());
        }
    }

    pub(crate) fn top_down(&self) -> &[WorkerId] {
        &self.top_down
    }

    pub(crate) fn top(&self) -> &[WorkerId] {
        &self.top_down[..self.top_count]
    }

    pub(crate) fn parent(&self, worker: WorkerId) -> Option<WorkerId> {
        self.parents.get(&worker).copied()
    }

    pub(crate) fn children(&self, worker: WorkerId) -> &[WorkerId] {
        self.children.get(&worker).map_or(&[], Vec::as_slice)
    }
}

/// Hangs all of `workers` below the first `roots`, as pairs of a child and its parent. Each level is
/// dealt out evenly over the one above, so that no relay is full while its neighbour has no child.
fn links(workers: &[WorkerId], roots: usize) -> impl Iterator<Item = (WorkerId, WorkerId)> {
    let first = workers.split_at(roots.min(workers.len()));
    let levels = std::iter::successors(Some(first), |(level, rest)| {
        (!rest.is_empty()).then(|| rest.split_at(rest.len().min(level.len() * FANOUT)))
    });
    levels.flat_map(|(level, rest)| {
        rest.iter().copied().zip(level.iter().copied().cycle()).take(level.len() * FANOUT)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(workers: u32, zones: u32) -> Tree {
        let mut tree = Tree::default();
        (0..workers).for_each(|n| tree.insert(WorkerId(n), &(n % zones).to_string()));
        tree.rewire();
        tree
    }

    #[test]
    fn the_stream_enters_each_zone_about_once_and_the_tree_stays_shallow() {
        for (workers, zones, depth) in [(8, 3, 1), (200, 25, 3), (1000, 125, 4), (1000, 3, 4)] {
            let tree = grown(workers, zones);
            assert_eq!(tree.top_down().len(), workers as usize);
            let crosses =
                |w: &&WorkerId| tree.parent(**w).is_none_or(|p| p.0 % zones != w.0 % zones);
            assert!(tree.top_down().iter().filter(crosses).count() <= FANOUT.max(zones as usize));
            assert!(tree.top().len() <= FANOUT);
            assert!(tree.children.values().all(|children| children.len() <= 2 * FANOUT));
            let lineage =
                std::iter::successors(tree.top_down().last().copied(), |&w| tree.parent(w));
            assert_eq!(lineage.count(), depth, "{workers} workers in {zones} zones");
        }
    }

    #[test]
    fn the_loss_of_a_zone_moves_only_its_neighbours() {
        let before = grown(1000, 125);
        let mut after = before.clone();
        (3..1000).step_by(125).for_each(|n| after.remove(WorkerId(n), "3"));
        after.rewire();
        let moved = after.top_down().iter().filter(|&&w| before.parent(w) != after.parent(w));
        assert_eq!(moved.count(), FANOUT + 1);
    }
}
