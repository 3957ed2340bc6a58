//! Who waits for whom among the transactions that use relations, and who gives way in a deadlock.

use std::collections::BTreeSet;

use weir_cluster::{ClusterState, CommitRequestId, LockRequest, MigrationId};
use weir_log::locks::{Node, WaitGraph};
use weir_plan::{LockMode, ObjectId, Relations};
use weir_types::{HashMap, Position};

use super::copies::is_for_load;
use super::table::{Awaited, Holder};

/// A lock: a mode on a relation.
type ModeOn = (ObjectId, LockMode);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    /// Those who have this weak lock, and only copy or do not.
    Weak(ModeOn, bool),
    Strong(ModeOn),
    /// The request for this lock which is at this place in the log, and the earlier ones.
    Line(ModeOn, usize),
    /// Whatever works in the name of the session with this pid. A negative one is a group of the leader's.
    Session(i32),
    Publishing(MigrationId),
}

/// A transaction is known by its place among the holders.
type WaitNode = Node<usize, Group>;

/// Who gives way first in a deadlock is last here.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// It does not look for deadlocks.
    Unaware,
    Load(usize),
    AwaitsMigration,
    /// One that the cluster can run again comes before a transaction's migration, and that before a firm lock. Of two
    /// migrations, one that has locks to give up comes before one that could only fail.
    Requests {
        can_be_run_again: bool,
        is_not_firm: bool,
        can_step_back: bool,
        place: usize,
    },
}

pub(super) struct Waits<'a> {
    holders: &'a [Holder],
    state: &'a ClusterState,
    places: HashMap<CommitRequestId, usize>,
    members: HashMap<Group, Vec<WaitNode>>,
    /// For each lock, the places in the log of the requests that want it.
    lines: HashMap<ModeOn, Vec<usize>>,
}

/// What a search has found.
#[derive(Default)]
pub(super) struct Deadlocks {
    pub victims: BTreeSet<CommitRequestId>,
    /// Those who wait for a [seat](super::lines) that will not be free until they have gone on.
    pub stuck: BTreeSet<CommitRequestId>,
    /// How many edges it went through.
    pub size: usize,
}

impl<'a> Waits<'a> {
    /// `groups` are the leader's, each with its members.
    pub fn new(holders: &'a [Holder], groups: &[(i32, i32)], state: &'a ClusterState) -> Self {
        let places = holders.iter().enumerate().map(|(at, it)| (it.id, at)).collect();
        let (members, lines) = Default::default();
        let mut waits = Waits { holders, state, places, members, lines };
        for (at, holder) in holders.iter().enumerate() {
            let weak = holder.weak.iter().map(|lock| Group::Weak(lock, holder.only_copies));
            let groups = weak.chain(holder.strong.iter().map(Group::Strong));
            // Weir's own jobs all have one pid.
            let groups = groups.chain((holder.pid != 0).then_some(Group::Session(holder.pid)));
            let publishes = request_of(holder, state).and_then(|it| it.publishes);
            for group in groups.chain(publishes.map(Group::Publishing)) {
                waits.members.entry(group).or_default().push(Node::Waiter(at));
            }
        }
        for &(group, member) in groups {
            let members = waits.members.entry(Group::Session(group)).or_default();
            members.push(Node::Group(Group::Session(member)));
        }
        for (place, request) in state.locks.all().iter().enumerate() {
            request.wanted.iter().for_each(|lock| waits.lines.entry(lock).or_default().push(place));
        }
        waits
    }

    pub fn deadlocks(&self) -> Deadlocks {
        let all = || (0..self.holders.len()).map(Node::Waiter);
        let graph = WaitGraph::explore(all(), |node| self.successors(node));
        let cycles = graph.deadlocks(|at| self.rank(&self.holders[at]));
        let victims = BTreeSet::from_iter(cycles.iter().map(|cycle| self.holders[cycle[0]].id));
        let with_seats = WaitGraph::explore(all(), |node| match node {
            Node::Waiter(at) if victims.contains(&self.holders[at].id) => Vec::new(),
            _ => self.successors(node).into_iter().chain(self.seated_before(node)).collect(),
        });
        let knots = with_seats.knots();
        let is_stuck = |node: &WaitNode| {
            let knot = knots.get(node);
            knot.is_some() && self.seated_before(*node).any(|it| knots.get(&it) == knot)
        };
        let stuck = (0..self.holders.len()).filter(|&at| is_stuck(&Node::Waiter(at)));
        let stuck = stuck.map(|at| self.holders[at].id).collect();
        Deadlocks { victims, stuck, size: with_seats.size() }
    }

    /// The pids of those for whom the transaction at `start` waits.
    pub fn blockers(&self, start: usize) -> Vec<i32> {
        let graph = WaitGraph::explore([Node::Waiter(start)], |node| match node {
            Node::Waiter(at) if at != start => Vec::new(),
            _ => self.successors(node).into_iter().chain(self.seated_before(node)).collect(),
        });
        graph.waiters().filter(|&at| at != start).map(|at| self.holders[at].pid).collect()
    }

    /// Among equals the youngest gives way.
    fn rank(&self, holder: &Holder) -> (Rank, Position, CommitRequestId) {
        let place = self.state.locks.place_of(holder.id).unwrap_or(usize::MAX);
        let rank = match request_of(holder, self.state) {
            Some(it) if !is_for_load(it, self.state) => Rank::Requests {
                can_be_run_again: it.publishes.is_some() && it.held.is_empty(),
                is_not_firm: !it.is_explicit,
                can_step_back: !it.is_explicit && !it.held.is_empty(),
                place,
            },
            _ if matches!(holder.awaited, Some(Awaited::Migration(_))) => Rank::AwaitsMigration,
            Some(_) => Rank::Load(place),
            None => Rank::Unaware,
        };
        (rank, holder.began, holder.id)
    }

    fn waiter(&self, id: CommitRequestId) -> Option<WaitNode> {
        self.places.get(&id).copied().map(Node::Waiter)
    }

    fn seated_before(&self, node: WaitNode) -> impl Iterator<Item = WaitNode> {
        let seated = match node {
            Node::Waiter(at) if let Some(Awaited::Seat(it)) = &self.holders[at].awaited => {
                &it.seated[..]
            }
            _ => &[],
        };
        seated.iter().filter_map(|&id| self.waiter(id))
    }

    fn successors(&self, node: WaitNode) -> Vec<WaitNode> {
        match node {
            Node::Waiter(at) => {
                self.awaited_by(&self.holders[at]).into_iter().map(Node::Group).collect()
            }
            Node::Group(Group::Line(lock, place)) => {
                let last = self.waiter(self.state.locks.all()[place].owner);
                last.into_iter().chain(self.ahead(lock, place).map(Node::Group)).collect()
            }
            Node::Group(group) => self.members.get(&group).cloned().unwrap_or_default(),
        }
    }

    /// A drain ends by itself, so those whom it holds back do not count as waiting for its owner.
    fn awaited_by(&self, waiter: &Holder) -> Vec<Group> {
        match &waiter.awaited {
            None => Vec::new(),
            Some(Awaited::Weak(wanted)) => rivals(wanted).map(Group::Strong).collect(),
            Some(Awaited::Strong | Awaited::Seat(_)) => {
                let Some(request) = request_of(waiter, self.state) else { return Vec::new() };
                let is_in_line = waiter.weak.is_empty()
                    && waiter.strong.is_empty()
                    && request.publishes.is_none();
                let place = self.state.locks.place_of(waiter.id).filter(|_| is_in_line);
                let groups = rivals(&request.wanted).flat_map(|lock| {
                    let copiers = (!waiter.only_copies).then_some(Group::Weak(lock, true));
                    let ahead = place.and_then(|place| self.ahead(lock, place));
                    [Group::Weak(lock, false), Group::Strong(lock)]
                        .into_iter()
                        .chain(copiers)
                        .chain(ahead)
                });
                groups
                    .filter(|it| matches!(it, Group::Line(..)) || self.members.contains_key(it))
                    .collect()
            }
            // Whatever works for a migration does so in the name of the session that asked for it.
            Some(Awaited::Migration(id)) => {
                let pid = self.state.migrations.get(id).map(|running| running.migration.pid);
                pid.map(Group::Session).into_iter().chain([Group::Publishing(*id)]).collect()
            }
            Some(Awaited::Sessions(pids)) => pids.iter().copied().map(Group::Session).collect(),
        }
    }

    /// The requests for `lock` that are before `place` in the log.
    fn ahead(&self, lock: ModeOn, place: usize) -> Option<Group> {
        let line = self.lines.get(&lock)?;
        Some(Group::Line(lock, *line[..line.partition_point(|&it| it < place)].last()?))
    }
}

/// The request that `holder` is waiting to put in the log, or else the one that it has there.
pub(super) fn request_of<'a>(
    holder: &'a Holder,
    state: &'a ClusterState,
) -> Option<&'a LockRequest> {
    match &holder.awaited {
        Some(Awaited::Seat(standing)) => Some(&standing.request),
        _ => state.locks.of(holder.id),
    }
}

/// The locks that are in the way of `wanted`.
fn rivals(wanted: &Relations) -> impl Iterator<Item = ModeOn> {
    wanted.iter().flat_map(|(id, mode)| mode.rivals().map(move |rival| (id, rival)))
}
