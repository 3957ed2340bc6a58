//! Finds and breaks the cycles of the waits-for graph.
//!
//! A cycle is sought when somebody begins to wait, and from there. Edges also change as others come and go, so the whole
//! graph is searched again each second. If one of a cycle's waits is only for fairness, that waiter overtakes, and nobody
//! fails. Nor does anybody if one is for a lock whose request is not yet granted in full: that request begins again.
//! Otherwise the victim is the last to have begun waiting.

use weir_cluster::LockOwner;
use weir_types::HashMap;

use super::Outcome;
use super::table::{Blocker, LockTable};

impl LockTable {
    /// Breaks every cycle through `start`, which has just joined the back of a queue.
    pub(super) fn break_deadlocks(&mut self, start: LockOwner) {
        if !self.owners[&start].held.is_empty() {
            self.break_cycles_from(&[start]);
        }
    }

    pub(super) fn break_all_deadlocks(&mut self) {
        let waiters = self.owners.iter().filter(|(_, state)| state.waiting.is_some());
        self.break_cycles_from(&Vec::from_iter(waiters.map(|(&owner, _)| owner)));
    }

    fn break_cycles_from(&mut self, starts: &[LockOwner]) {
        while let Some(mut cycle) = self.cycle_from(starts) {
            if let Some(&(waiter, _)) = cycle.iter().find(|(_, blocker)| blocker.is_soft) {
                self.overtake(waiter);
                continue;
            }
            if let Some(&(waiter, blocker)) =
                cycle.iter().find(|(waiter, it)| self.can_give_way(it.owner, *waiter))
            {
                self.give_way(blocker.owner, waiter);
                continue;
            }
            let ticket = |at: &usize| self.owners[&cycle[*at].0].waiting.as_ref()?.ticket;
            let last = (0..cycle.len()).max_by_key(ticket).expect("a cycle has edges");
            cycle.rotate_left(last);
            let pids = cycle.iter().map(|(waiter, _)| waiter.pid).collect();
            self.end(cycle[0].0, Outcome::Deadlock(pids));
        }
    }

    /// The edges of a cycle that one of `starts` leads to. The search keeps its own stack, since queues can be long.
    fn cycle_from(&self, starts: &[LockOwner]) -> Option<Vec<(LockOwner, Blocker)>> {
        // Each owner that has been reached, with its place on the path for as long as it is there.
        let mut seen = HashMap::<LockOwner, Option<usize>>::default();
        for &start in starts {
            if seen.contains_key(&start) {
                continue;
            }
            seen.insert(start, Some(0));
            let (mut path, mut untried) = (Vec::new(), vec![(start, self.blockers(start))]);
            while let Some((waiter, edges)) = untried.last_mut() {
                let Some(blocker) = edges.next() else {
                    seen.insert(*waiter, None);
                    untried.pop();
                    path.pop();
                    continue;
                };
                let place = seen.get(&blocker.owner).copied();
                if place == Some(None) {
                    continue;
                }
                path.push((*waiter, blocker));
                if let Some(place) = place.flatten() {
                    return Some(path.split_off(place));
                }
                seen.insert(blocker.owner, Some(path.len()));
                untried.push((blocker.owner, self.blockers(blocker.owner)));
            }
        }
        None
    }
}
