//! The search for deadlocks, among waits for rows and for relations alike.
//!
//! A waiter's edges lead to *groups*, such as the holders of a lock, and a group's lead to its members. So the graph grows
//! with the number of waiters, and not with the number of pairs. A waiter may be in a group that it waits for, as when it
//! wants a stronger lock. That is no wait for itself, so a deadlock is a cycle with at least two waiters.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use weir_types::{HashMap, HashSet};

/// The search for victims may take so many steps for each edge. After that it finds one more for each knot at most.
const STEPS_PER_EDGE: usize = 8;

/// A node of a [`WaitGraph`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Node<W, G> {
    /// A transaction or a session.
    Waiter(W),
    /// Some of those, or of other groups.
    Group(G),
}

/// Who waits for whom.
pub struct WaitGraph<W, G> {
    nodes: Vec<Node<W, G>>,
    /// For each node, the numbers of those that it has an edge to, and of those that have one to it.
    forward: Vec<Vec<usize>>,
    backward: Vec<Vec<usize>>,
}

impl<W: Copy + Eq + Hash, G: Copy + Eq + Hash> WaitGraph<W, G> {
    /// All that can be reached from `starts`. `successors` is called once for each node.
    pub fn explore(
        starts: impl IntoIterator<Item = Node<W, G>>,
        mut successors: impl FnMut(Node<W, G>) -> Vec<Node<W, G>>,
    ) -> Self {
        let (mut nodes, mut forward) = (Vec::new(), Vec::<Vec<usize>>::new());
        let mut numbers = HashMap::default();
        let mut number = |node, nodes: &mut Vec<_>| match numbers.entry(node) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                nodes.push(node);
                *new.insert(nodes.len() - 1)
            }
        };
        starts.into_iter().for_each(|start| _ = number(start, &mut nodes));
        while let Some(&node) = nodes.get(forward.len()) {
            forward.push(successors(node).into_iter().map(|to| number(to, &mut nodes)).collect());
        }
        let mut backward = vec![Vec::new(); nodes.len()];
        for (from, edges) in forward.iter().enumerate() {
            edges.iter().for_each(|&to| backward[to].push(from));
        }
        WaitGraph { nodes, forward, backward }
    }

    /// Every waiter that was reached.
    pub fn waiters(&self) -> impl Iterator<Item = W> {
        (0..self.nodes.len()).filter_map(|at| self.waiter(at))
    }

    /// How many edges it has.
    pub fn size(&self) -> usize {
        self.forward.iter().map(Vec::len).sum()
    }

    /// Its edges, with a number for each group.
    pub fn edges(&self) -> impl Iterator<Item = [Node<W, usize>; 2]> {
        let node = |at| self.waiter(at).map_or(Node::Group(at), Node::Waiter);
        let all = self.forward.iter().enumerate();
        all.flat_map(move |(from, edges)| edges.iter().map(move |&to| [node(from), node(to)]))
    }

    fn waiter(&self, at: usize) -> Option<W> {
        if let Node::Waiter(waiter) = self.nodes[at] { Some(waiter) } else { None }
    }

    /// The nodes that are in deadlocks, each with the number of its *knot*. All of a knot lead to each other.
    pub fn knots(&self) -> HashMap<Node<W, G>, usize> {
        let knots = self.knot_numbers().into_iter().zip(&self.nodes);
        knots.filter_map(|(knot, &node)| Some((node, knot?))).collect()
    }

    /// Kosaraju's algorithm. It keeps its own stack, since queues can be long.
    fn knot_numbers(&self) -> Vec<Option<usize>> {
        let count = self.nodes.len();
        let (mut is_seen, mut finished) = (vec![false; count], Vec::new());
        for root in 0..count {
            let is_new = !std::mem::replace(&mut is_seen[root], true);
            let mut path = Vec::from_iter(is_new.then(|| (root, self.forward[root].iter())));
            while let Some((_, edges)) = path.last_mut() {
                match edges.find(|&&to| !std::mem::replace(&mut is_seen[to], true)) {
                    Some(&to) => path.push((to, self.forward[to].iter())),
                    None => finished.extend(path.pop().map(|(node, _)| node)),
                }
            }
        }
        let (mut components, mut waiters) = (vec![None; count], vec![0; count]);
        for root in finished.into_iter().rev() {
            let mut unvisited = vec![root];
            while let Some(node) = unvisited.pop() {
                if components[node].is_none() {
                    components[node] = Some(root);
                    waiters[root] += usize::from(self.waiter(node).is_some());
                    unvisited.extend(&self.backward[node]);
                }
            }
        }
        components.into_iter().map(|it| it.filter(|&root| waiters[root] > 1)).collect()
    }

    /// Some cycles of waiters, each of which begins with its victim: the one with the highest `rank`. No victim is in another's
    /// cycle. There is at least one for each knot, and as a rule there are enough to leave no deadlock.
    ///
    /// The waiters are let into the graph by their ranks, and one that would close a cycle is left out.
    pub fn deadlocks<R: Ord>(&self, rank: impl Fn(W) -> R) -> Vec<Vec<W>> {
        let knots = self.knot_numbers();
        let knotted = (0..knots.len()).filter(|&at| knots[at].is_some());
        let mut waiters = Vec::from_iter(knotted.filter_map(|at| Some((at, self.waiter(at)?))));
        if waiters.is_empty() {
            return Vec::new();
        }
        waiters.sort_by_cached_key(|&(_, waiter)| rank(waiter));
        let lasts = HashMap::from_iter(waiters.iter().map(|&(at, _)| (knots[at], at)));
        let mut edges = Vec::from_iter(self.forward.iter().zip(&knots).map(|(edges, knot)| {
            let is_in = |&to: &usize| knots[to] == *knot && self.waiter(to).is_none();
            Vec::from_iter(edges.iter().copied().filter(is_in))
        }));
        let (mut steps, mut cycles) = (0, Vec::new());
        let max_steps = STEPS_PER_EDGE * self.size();
        for (at, _) in waiters {
            let sources = || self.backward[at].iter().filter(|&&from| knots[from] == knots[at]);
            sources().for_each(|&from| edges[from].push(at));
            if (steps < max_steps || lasts[&knots[at]] == at)
                && let Some(cycle) = self.cycle_through(at, &edges, &mut steps)
            {
                sources().for_each(|&from| _ = edges[from].pop());
                cycles.push(cycle);
            }
        }
        cycles
    }

    /// The waiters of a cycle through `start`. An edge to that must be the last of its node's `edges`.
    fn cycle_through(
        &self,
        start: usize,
        edges: &[Vec<usize>],
        steps: &mut usize,
    ) -> Option<Vec<W>> {
        // A group is visited twice at most: before and after the path has met another waiter.
        let mut seen = HashSet::default();
        let mut path = vec![(start, false, edges[start].iter())];
        while let Some((_, has_met, untried)) = path.last_mut() {
            *steps += 1;
            let Some(&to) = untried.next() else {
                path.pop();
                continue;
            };
            let has_met = *has_met || self.waiter(to).is_some();
            if to != start && seen.insert((to, has_met)) {
                path.push((to, has_met, edges[to].iter()));
                if has_met && edges[to].last() == Some(&start) {
                    return Some(path.iter().filter_map(|(at, ..)| self.waiter(*at)).collect());
                }
            }
        }
        None
    }
}
