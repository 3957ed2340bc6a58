//! Finds and breaks the cycles of the waits-for graph.
//!
//! A cycle can form only when somebody begins to wait, so it is sought then, and from there. If one of its
//! waits is only for fairness, that waiter overtakes, and nobody fails. Otherwise the victim is the request that
//! closed the cycle.

use weir_cluster::LockOwner;
use weir_types::HashSet;

use super::Outcome;
use super::table::{Blocker, LockTable};

impl LockTable {
    /// Breaks every cycle through `start`, which has just joined the back of a queue.
    pub(super) fn break_deadlocks(&mut self, start: LockOwner) {
        if self.owners[&start].held.is_empty() {
            return;
        }
        while let Some(cycle) = self.cycle_through(start) {
            let Some(&(waiter, _)) = cycle.iter().find(|(_, blocker)| blocker.is_soft) else {
                let pids = cycle.iter().map(|(waiter, _)| waiter.pid).collect();
                return self.end(start, Outcome::Deadlock(pids));
            };
            self.overtake(waiter);
        }
    }

    /// The edges of a path from `start` back to it. The search keeps its own stack, since queues can be long.
    fn cycle_through(&self, start: LockOwner) -> Option<Vec<(LockOwner, Blocker)>> {
        let (mut path, mut seen) = (Vec::new(), HashSet::default());
        let mut untried = vec![(start, self.blockers(start))];
        while let Some((waiter, edges)) = untried.last_mut() {
            let Some(blocker) = edges.next() else {
                untried.pop();
                path.pop();
                continue;
            };
            if seen.insert(blocker.owner) {
                path.push((*waiter, blocker));
                if blocker.owner == start {
                    return Some(path);
                }
                untried.push((blocker.owner, self.blockers(blocker.owner)));
            }
        }
        None
    }
}
