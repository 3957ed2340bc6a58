//! Breaks the cycles among those who wait for rows and advisory locks.
//!
//! One who joins a queue takes a short look for a cycle of its own, which finds the usual deadlock at once. All others
//! are found by a search of the whole [graph](super::graph), which the service runs a few times a second.
//!
//! A wait is *soft* if it is only for fairness: behind others in a queue, or for a brief lock. If a cycle has such a wait,
//! that waiter overtakes, and nobody fails. Nor does anybody if one wait is for a lock whose request is not yet granted in full:
//! that request begins again. Otherwise the victim is the last to have begun waiting.

use std::collections::BTreeSet;

use weir_cluster::LockOwner;

use super::groups::Group;
use super::index::{Manner, Spot, Waiter};
use super::table::LockTable;
use super::{Node, Outcome, WaitGraph};

/// The work of a short look, and the most waiters among whom it follows soft waits too.
const SHORT_LOOK: u64 = 256;
const FEW_WAITERS: usize = 32;

/// A group of the graph.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Crowd {
    Holders(Group),
    /// The waiter at this spot of a queue, and those ahead of it in its line.
    UpTo(Group, Spot),
}

type WaitNode = Node<LockOwner, Crowd>;

/// Which waits a graph has.
#[derive(Clone, Copy, PartialEq)]
enum Waits {
    Hard,
    All,
}

impl LockTable {
    /// Takes a short look from `start`, which has just joined the back of a queue.
    pub(super) fn break_deadlocks_of(&mut self, start: LockOwner) {
        let starts = [Node::Waiter(start)];
        if !self.break_hard_cycles(&starts, SHORT_LOOK) && self.index.queues.len() <= FEW_WAITERS {
            self.break_soft_cycles(&starts, SHORT_LOOK);
        }
    }

    pub(super) fn break_all_deadlocks(&mut self) {
        // Tickets fall along a queue, so every cycle has the holder of a lock that is awaited.
        let awaited = self.index.queues.all().map(|group| group.lock.resource);
        let groups = awaited.flat_map(|resource| self.index.holders.meeting(resource));
        let starts = Vec::from_iter(groups.map(|group| Node::Group(Crowd::Holders(group))));
        if !self.break_hard_cycles(&starts, u64::MAX) {
            self.break_soft_cycles(&starts, u64::MAX);
        }
    }

    /// Says whether there were any.
    fn break_hard_cycles(&mut self, starts: &[WaitNode], max_work: u64) -> bool {
        let graph = self.graph(starts, Waits::Hard, max_work);
        let cycles = graph.deadlocks(|owner| self.waiter(owner).map(|it| it.spot.ticket));
        for cycle in &cycles {
            // One of them may have given way in an earlier cycle.
            let waiters = cycle.iter().map(|&owner| self.waiter(owner));
            let Some(waiters) = waiters.collect::<Option<Vec<_>>>() else { continue };
            let mut waits = waiters.iter().zip(cycle.iter().cycle().skip(1));
            match waits.find(|(waiter, holder)| self.can_give_way(**holder, waiter)) {
                Some((waiter, &holder)) => self.give_way(holder, waiter.owner),
                None => {
                    self.end(cycle[0], Outcome::Deadlock(cycle.iter().map(|it| it.pid).collect()))
                }
            }
        }
        !cycles.is_empty()
    }

    fn break_soft_cycles(&mut self, starts: &[WaitNode], max_work: u64) {
        let graph = self.graph(starts, Waits::All, max_work);
        let knots = graph.knots();
        for owner in graph.waiters() {
            if let Some(knot) = knots.get(&Node::Waiter(owner))
                && let Some(waiter) = self.waiter(owner)
                && self.soft_waits(waiter).any(|it| knots.get(&Node::Group(it)) == Some(knot))
            {
                self.overtake(owner);
            }
        }
    }

    /// As much of the graph from `starts` as takes `max_work` to find.
    fn graph(
        &self,
        starts: &[WaitNode],
        waits: Waits,
        max_work: u64,
    ) -> WaitGraph<LockOwner, Crowd> {
        let limit = self.index.work().saturating_add(max_work);
        WaitGraph::explore(starts.iter().copied(), |node| match self.index.work() < limit {
            true => self.successors(node, waits, limit),
            false => Vec::new(),
        })
    }

    fn successors(&self, node: WaitNode, waits: Waits, work_limit: u64) -> Vec<WaitNode> {
        match node {
            Node::Waiter(owner) => {
                let Some(waiter) = self.waiter(owner) else { return Vec::new() };
                let hard = self.held_by(waiter).filter(|group| !group.lock.purpose.is_brief());
                let mut crowds = Vec::from_iter(hard.map(Crowd::Holders));
                if waits == Waits::All {
                    crowds.extend(self.soft_waits(waiter));
                }
                crowds.into_iter().map(Node::Group).collect()
            }
            Node::Group(Crowd::Holders(group)) => {
                let holders = self.index.holders.members(group);
                let holders = holders.take_while(|_| self.index.work() < work_limit);
                holders.map(|(holder, _)| Node::Waiter(holder)).collect()
            }
            Node::Group(Crowd::UpTo(group, spot)) => {
                let last = self.index.queues.get(group, spot).map(|it| Node::Waiter(it.owner));
                last.into_iter().chain(self.ahead(group, spot).map(Node::Group)).collect()
            }
        }
    }

    /// The groups of holders that `waiter` waits for.
    fn held_by(&self, waiter: Waiter) -> impl Iterator<Item = Group> {
        self.index.holders.meeting(waiter.lock.resource).filter(move |&it| waiter.waits_for(it))
    }

    fn soft_waits(&self, waiter: Waiter) -> impl Iterator<Item = Crowd> {
        let brief = self.held_by(waiter).filter(|group| group.lock.purpose.is_brief());
        let queues = self.index.queues.meeting(waiter.lock.resource);
        let ahead =
            queues.filter(move |&group| waiter.queues_behind(group)).flat_map(move |group| {
                let spots =
                    Manner::ALL.into_iter().map(move |manner| Spot { manner, ..waiter.spot });
                spots.filter_map(move |spot| self.ahead(group, spot))
            });
        brief.map(Crowd::Holders).chain(ahead)
    }

    /// Those ahead of `spot` in its line of the queue `group`.
    fn ahead(&self, group: Group, spot: Spot) -> Option<Crowd> {
        let last = self.index.line(group, spot.manner, spot.ticket).next_back()?;
        Some(Crowd::UpTo(group, last.spot))
    }

    /// The edges of the graph, by pids. Each group has a negative number in place of one.
    pub(super) fn waits_by_groups(&self) -> Vec<(i32, i32)> {
        let waiters = self.index.queues.summary().into_iter().map(|it| Node::Waiter(it.2.owner));
        let number = |node: Node<LockOwner, usize>| match node {
            Node::Waiter(owner) => owner.pid,
            Node::Group(number) => -1 - i32::try_from(number).expect("the graph fits in memory"),
        };
        let graph = self.graph(&Vec::from_iter(waiters), Waits::All, u64::MAX);
        graph.edges().map(|[from, to]| (number(from), number(to))).collect()
    }

    /// The pid of each waiter whose pid is among `pids`, with that of each for whom it waits. Gives up beyond `most` pairs.
    pub(super) fn waits_by_pairs(
        &self,
        pids: std::ops::RangeInclusive<i32>,
        most: usize,
    ) -> Option<Vec<(i32, i32)>> {
        let owners = self.owners.range(LockOwner { pid: *pids.start(), ..LockOwner::MIN }..);
        let owners = owners.map(|(&owner, _)| owner).take_while(|it| pids.contains(&it.pid));
        let mut pairs = owners.filter_map(|owner| self.waiter(owner)).flat_map(|waiter| {
            self.index.blockers(waiter).map(move |blocker| (waiter.owner.pid, blocker.pid))
        });
        let distinct = BTreeSet::from_iter(pairs.by_ref().take(most));
        pairs.next().is_none().then(|| distinct.into_iter().collect())
    }
}
