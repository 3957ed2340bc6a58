//! The leader's policy for members and shards.
//!
//! The controller holds nothing that the next leader needs: its decisions are in the log, and the
//! reports come again. It removes a replica only when the shard is durable on a full set of
//! others. Times are readings of one monotonic clock, from any origin.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_net::Address;
use weir_types::{Position, ShardId};

use crate::ailing::Ailing;
use crate::arrivals::Arrivals;
use crate::layout::Layout;
use crate::news_quorum::{Hearing, QuorumChanges};
use crate::placement::FORMAT_OF_FORGETTING;
use crate::report::{Reports, SILENCE};
use crate::retention::Retention;
use crate::roll::{Roll, heard_by_introduced};
use crate::{
    Adjustment, ClusterState, Command, Connectivity, Member, Placement, Replica, Report, Status,
    WorkerId,
};

/// How long a worker keeps its locks on relations once it is silent, or marked down. It stays a member for as long.
pub const RELATION_LEASE: Duration = Duration::from_secs(10);

/// A worker this far behind the [front](Mark::front) is down, although it reports.
const STRAGGLING: Duration = Duration::from_secs(3);

/// A worker within this of the front has caught up.
const CAUGHT_UP: Duration = Duration::from_millis(750);

/// Writers wait while the front is this far behind the log. Reports are themselves a few
/// hundred milliseconds old.
const LAGGING: Duration = Duration::from_millis(700);

/// A longer pause between ticks means that the leader was stalled, not that the workers were.
const STALL: Duration = Duration::from_millis(500);

/// Every worker copies and stores the whole placement whenever that changes. In a large cluster that could make more of them
/// late, and so cause further changes. So those are this far apart for each member beyond so many.
const SPACING_PER_MEMBER: Duration = Duration::from_millis(1);
const UNSPACED_MEMBERS: usize = 100;

/// Where the log and the workers stood at one tick.
#[derive(Clone, Copy, Debug)]
struct Mark {
    at: Duration,
    committed: Position,
    /// What the median worker has applied, and also some live replica of every shard. The replicas of a
    /// busy shard may all be behind the other workers, and marking them down would only lose the shard.
    front: Position,
}

/// Watches the workers for one term of one leader.
#[derive(Debug)]
pub struct Controller {
    reports: Reports,
    voter_capacities: BTreeMap<Address, u64>,
    /// The workers that an operator has said are gone for good, unless they have reported since. The log comes to say so too.
    forgotten: BTreeSet<Address>,
    retention: Retention,
    roll: Roll,
    quorum: QuorumChanges,
    arrivals: Arrivals,
    ailing: Ailing,
    /// Oldest first, and reaching just past [`STRAGGLING`].
    marks: VecDeque<Mark>,
    /// The placement's version, and the lost and the cramped workers, when the layout last needed no change.
    settled: Option<(u64, BTreeSet<WorkerId>, BTreeSet<WorkerId>)>,
    /// It adjusts nothing before this.
    next_adjustment: Duration,
}

impl Controller {
    /// A controller for a leader elected at `now`. Every worker counts as just heard from.
    pub fn new(now: Duration) -> Self {
        Self {
            reports: Reports::new(now),
            voter_capacities: BTreeMap::new(),
            forgotten: BTreeSet::new(),
            retention: Retention::default(),
            roll: Roll::default(),
            quorum: QuorumChanges::default(),
            arrivals: Arrivals::default(),
            ailing: Ailing::default(),
            marks: VecDeque::new(),
            settled: None,
            next_adjustment: now,
        }
    }

    /// Forgets all that it has seen of the workers, as if the leader had been elected at `now`.
    pub fn restart(&mut self, now: Duration) {
        let voter_capacities = std::mem::take(&mut self.voter_capacities);
        *self = Self { voter_capacities, ..Self::new(now) };
    }

    /// Takes in a worker's report.
    pub fn observe(&mut self, report: Report, now: Duration) {
        self.reports.insert(report, now);
    }

    /// Gives up on a silent `worker` now, and not only after the time that is set.
    pub fn forget(&mut self, worker: Address) {
        self.forgotten.insert(worker);
    }

    /// Takes an operator's word that nothing runs at the addresses which workers have moved away from. Gives those.
    pub fn forget_former_addresses(&mut self, state: &ClusterState) -> Vec<Address> {
        let former = Vec::from_iter(state.former_addresses().cloned());
        self.forgotten.extend(former.iter().cloned());
        former
    }

    /// Takes in the largest commit request that a voter says it can hold.
    pub fn observe_voter(&mut self, voter: Address, capacity_bytes: u64) {
        self.voter_capacities.insert(voter, capacity_bytes);
    }

    /// Takes note that the voters have been allowed to drop the log up to `position`, perhaps by an
    /// earlier leader.
    pub fn observe_cut(&mut self, position: Position) {
        self.retention.note_cut(position);
    }

    /// What to append next, if anything. Call it about every 100 ms. Until the command shows in
    /// `state`, which must be committed, it is given again, and the repeat fails [`ClusterState::check`].
    pub fn tick(
        &mut self,
        state: &ClusterState,
        committed: Position,
        now: Duration,
    ) -> Option<Command> {
        let placement = &*state.placement;
        self.mark(placement, committed, now);
        self.reports.prune(placement, now);
        self.arrivals.observe(placement, now);
        self.recall_forgotten(placement, now);
        state.id?;
        self.retention.observe(placement, &self.reports, state.settings.give_up_after, now);
        let pace = (committed, self.should_slow_writers());
        let ailing = self.ailing.review(state, &self.reports, pace, now);
        if let Some(heir) = state.voters.heir() {
            return Some(Command::Seat(heir.clone()));
        }
        if now < self.next_adjustment {
            return None;
        }

        // Each kind of decision waits for the one before to be in the placement that it sees.
        let mut lost = self.lost(state, now);
        let hearing = Hearing { reports: &self.reports, forgotten: &self.forgotten, now };
        let mut adjustments = match self.quorum.revise(state, &hearing) {
            None if state.news_quorum.is_none() => self.roll.revise(placement, &self.reports, now),
            revised => Vec::from_iter(revised.map(Adjustment::NewsQuorum)),
        };
        adjustments.extend(self.membership(state, &lost, now));
        lost.extend(ailing);
        adjustments.extend(self.arrivals.admit(state, &self.reports, now));
        adjustments.extend(self.capacities(state, now));
        if adjustments.is_empty() {
            adjustments = self.replica_progress(placement, &placement.hosts(&lost), now);
        }
        if adjustments.is_empty() {
            adjustments = self.layout(placement, lost, now);
        }
        if adjustments.is_empty() && self.should_split(state, now) {
            adjustments = vec![Adjustment::Split];
        }
        adjustments.first()?;
        let spaced = placement.workers.len().saturating_sub(UNSPACED_MEMBERS);
        self.next_adjustment = now + SPACING_PER_MEMBER * spaced as u32;
        Some(Command::Adjust { base: placement.version, adjustments })
    }

    /// The last position that the voters may drop from the log. It can go down as well as up.
    pub fn truncation_limit(&self, state: &ClusterState, now: Duration) -> Position {
        self.retention.limit(&state.placement, &self.reports, now)
    }

    /// Whether writers should wait, because most workers are behind, or all the replicas of a shard.
    /// Commands never should.
    pub fn should_slow_writers(&self) -> bool {
        self.marks.back().is_some_and(|last| {
            self.mark_before(LAGGING, last.at).is_some_and(|old| last.front < old.committed)
        })
    }

    /// The state of the workers and shards, for `weir status`.
    pub fn status(&self, state: &ClusterState, committed: Position, now: Duration) -> Status {
        let overdue = self.mark_before(Duration::from_secs(2), now).or(self.marks.front());
        let expected = overdue.map_or(committed, |mark| mark.committed);
        Status::new(state, &self.reports, committed, expected, self.retention.cut(), now)
    }

    /// Takes over those that the log has forgotten. The word counts for no worker that reports.
    fn recall_forgotten(&mut self, placement: &Placement, now: Duration) {
        let logged = placement.workers.values().filter(|it| it.is_forgotten).map(|it| &it.address);
        self.forgotten.extend(logged.cloned());
        self.forgotten.retain(|it| self.reports.recent(it, now).is_none());
    }

    fn mark(&mut self, placement: &Placement, committed: Position, now: Duration) {
        let pause = self.marks.back().map_or(Duration::ZERO, |last| now.saturating_sub(last.at));
        if pause > STALL {
            self.reports.excuse(pause, now);
            self.marks.clear();
        }
        let reporting = |only_up: bool| -> Vec<Position> {
            let members = placement.workers.values().filter(|member| member.up || !only_up);
            let reports = members.filter_map(|member| self.reports.recent(&member.address, now));
            reports.map(|report| report.progress.applied).collect()
        };
        let mut applied =
            Some(reporting(true)).filter(|up| !up.is_empty()).unwrap_or_else(|| reporting(false));
        applied.sort_unstable();
        let median = applied.get(applied.len() / 2).copied().unwrap_or(committed);
        let report = |worker| self.reports.recent(placement.address(worker), now);
        let readable = placement.applied_by(|_| 1, |worker| Some(report(worker)?.progress.applied));
        let front = readable.map_or(median, |readable| readable.min(median));
        self.marks.push_back(Mark { at: now, committed, front });
        while self.marks.get(1).is_some_and(|second| second.at + STRAGGLING <= now) {
            self.marks.pop_front();
        }
    }

    fn mark_before(&self, age: Duration, now: Duration) -> Option<&Mark> {
        self.marks.iter().rev().find(|mark| mark.at + age <= now)
    }

    /// The silent workers whose shards should go to others.
    fn lost(&self, state: &ClusterState, now: Duration) -> BTreeSet<WorkerId> {
        let workers = &state.placement.workers;
        let patience = state.settings.give_up_after.max(SILENCE);
        let is_lost = |member: &Member, patience| {
            !member.up && self.reports.silence(&member.address, now) >= patience
        };
        let (mut forgotten, mut lost) = (BTreeSet::new(), BTreeSet::new());
        for (&worker, member) in workers {
            if member.is_forgotten
                || (self.forgotten.contains(&member.address) && is_lost(member, SILENCE))
            {
                forgotten.insert(worker);
            } else if is_lost(member, patience) {
                lost.insert(worker);
            }
        }
        let members = workers.len() - forgotten.len();
        // When most are away the cause is common and will pass; the rest could not hold it all.
        // Members that died before they held their share are no sign of that, nor are those that are gone for good.
        let placement = &state.placement;
        let has_lost_most_replicas = || {
            let wanted = placement.attained_replication();
            let left = placement.shards().map(|(_, replicas)| {
                let left = replicas.iter().filter(|r| {
                    r.serving && !lost.contains(&r.worker) && !forgotten.contains(&r.worker)
                });
                left.take(wanted).count()
            });
            left.sum::<usize>() * 2 < wanted * usize::from(placement.shard_count())
        };
        let has_lost_most_workers = || {
            let mut served: BTreeMap<WorkerId, usize> = BTreeMap::new();
            let replicas = placement.shards().flat_map(|(_, replicas)| replicas);
            replicas.filter(|r| r.serving).for_each(|r| *served.entry(r.worker).or_default() += 1);
            let all: usize = served.values().sum();
            // Until there are shards, nobody has less than its share.
            let has_share = |worker: &&WorkerId| {
                served.get(worker).copied().unwrap_or(0) * served.len() * 2 >= all
            };
            lost.iter().filter(has_share).count() > members - lost.len()
        };
        // The first test follows from the second, and spares a look at every shard.
        let is_common =
            lost.len() * 2 > members && has_lost_most_workers() && has_lost_most_replicas();
        if is_common { forgotten } else { &forgotten | &lost }
    }

    fn membership(
        &self,
        state: &ClusterState,
        lost: &BTreeSet<WorkerId>,
        now: Duration,
    ) -> Vec<Adjustment> {
        let placement = &*state.placement;
        let front_before = |age| self.mark_before(age, now).map(|mark| mark.front);
        let front = self.marks.back().map_or(Position(0), |mark| mark.front);
        let straggling = front_before(STRAGGLING).unwrap_or_default().min(front);
        let caught_up = front_before(CAUGHT_UP).unwrap_or(front).min(front);
        let is_fit = |report: &Report| report.progress.applied >= caught_up;
        // A worker that reaches few others can do no job and serve few peers. But if many say that they
        // are cut off, the network is at fault, and there is nobody better to turn to.
        let is_cut_off = |report: &Report| report.connectivity == Connectivity::CutOff;
        let members = placement.workers.values();
        let reporting = members.filter_map(|member| self.reports.recent(&member.address, now));
        let few_are_cut_off =
            reporting.clone().filter(|report| is_cut_off(report)).count() * 2 < reporting.count();
        let is_away = |report: &Report| report.stopping || (few_are_cut_off && is_cut_off(report));
        // The last members that are introduced must stay, since only they can introduce others.
        let has_introduced = heard_by_introduced(placement, &self.reports, now).next().is_some();
        // Nor may any leave while it is counted how many have heard of a new epoch.
        let is_in_doubt = placement.is_in_doubt();

        let mut adjustments = Vec::new();
        for (&worker, member) in &placement.workers {
            let report = self.reports.recent(&member.address, now);
            let applied = report.map(|report| report.progress.applied);
            let silent = self.reports.silence(&member.address, now) >= SILENCE;
            let away = silent || report.is_some_and(is_away);
            // Locks, temporary tables and pids go by a member's id, which it loses when it is removed.
            let had_sessions = self.reports.had_sessions(&member.address);
            let has_left = member.draining && !had_sessions;
            let keeps_locks =
                had_sessions && self.reports.silence(&member.address, now) < RELATION_LEASE;
            let is_forgotten = self.forgotten.contains(&member.address);
            if member.is_forgotten && report.is_some() {
                adjustments.push(Adjustment::Forgotten(worker, false));
            } else if is_forgotten
                && silent
                && !(member.up || member.is_forgotten)
                && state.format >= FORMAT_OF_FORGETTING
            {
                adjustments.push(Adjustment::Forgotten(worker, true));
            } else if member.up && (away || applied.is_some_and(|applied| applied < straggling)) {
                adjustments.push(Adjustment::Down(worker));
            } else if !member.up && !away && report.is_some_and(is_fit) {
                adjustments.push(Adjustment::Up(worker));
            } else if silent
                && (has_left || lost.contains(&worker) && !keeps_locks)
                && (has_introduced || !member.attendance.can_introduce())
                && !is_in_doubt
                && !state.news_quorum.as_ref().is_some_and(|it| it.has(&member.address))
                && placement.shards_of(worker).next().is_none()
            {
                adjustments.push(Adjustment::Remove(worker));
            } else if report.is_some_and(|report| report.room.is_full() != member.disk_full) {
                adjustments.push(Adjustment::DiskFull(worker, !member.disk_full));
            }
        }
        adjustments
    }

    /// Records the capacities that have changed. A worker's goes with its joining, so before it is up.
    fn capacities(&self, state: &ClusterState, now: Duration) -> Vec<Adjustment> {
        let placement = &state.placement;
        let is_voter = |node: &Address| state.voters.seat_of(node).is_some();
        let voters = self.voter_capacities.iter().filter(|(voter, _)| is_voter(voter));
        let workers = self.reports.all_recent(now).map(|it| (&it.address, &it.capacity_bytes));
        let said: BTreeMap<_, _> = workers.chain(voters).collect();
        let changed =
            said.iter().filter(|&(&node, &bytes)| placement.capacities.get(node) != Some(bytes));
        let changed =
            changed.map(|(&node, &&bytes)| Adjustment::Capacity(node.clone(), Some(bytes)));
        let has_left = |node: &&Address| {
            !said.contains_key(node) && !is_voter(node) && placement.worker_at(node).is_none()
        };
        let left = placement.capacities.keys().filter(has_left);
        changed.chain(left.map(|node| Adjustment::Capacity(node.clone(), None))).collect()
    }

    /// Records which replicas really serve, and removes those that have been replaced.
    fn replica_progress(
        &self,
        placement: &Placement,
        hosts: &BTreeSet<WorkerId>,
        now: Duration,
    ) -> Vec<Adjustment> {
        let revise = |(shard, old): (ShardId, &[Replica])| {
            let new = self.revise(placement, hosts, shard, now);
            (new != old).then_some(Adjustment::Assign(shard, new))
        };
        placement.shards().filter_map(revise).collect()
    }

    fn revise(
        &self,
        placement: &Placement,
        hosts: &BTreeSet<WorkerId>,
        shard: ShardId,
        now: Duration,
    ) -> Vec<Replica> {
        let mut replicas = placement.replicas(shard).to_vec();
        let (shard, mut durable) = ((shard, placement.shard_count()), 0);
        for replica in &mut replicas {
            let report = self.reports.recent(placement.address(replica.worker), now);
            let Some(report) = report.filter(|r| r.progress.knows(replica)) else { continue };
            let progress = &report.progress;
            if replica.serving && !progress.serves(shard, replica) {
                replica.since = placement.version + 1;
            }
            replica.serving = progress.serves(shard, replica);
            let member = &placement.workers[&replica.worker];
            // The log is not cut past a worker that is up and flushing, so its copy stays good.
            let stays = !replica.leaving
                && member.up
                && hosts.contains(&replica.worker)
                && report.is_flushing();
            durable +=
                usize::from(stays && report.can_stand_in(shard, replica, self.retention.cut()));
        }
        if durable >= placement.replication() {
            replicas.retain(|replica| !replica.leaving);
        }
        replicas
    }

    /// A split is safe whenever no migration runs. But it would waste what is being copied or divided, and it needs room.
    fn should_split(&self, state: &ClusterState, now: Duration) -> bool {
        let placement = &state.placement;
        let is_ready = |report: &Report| {
            let it = &report.progress;
            let is_busy = it.is_dividing || it.unsound || !it.lacking.is_empty();
            it.shard_count == placement.shard_count() && !is_busy && !report.room.is_full()
        };
        let reports =
            placement.workers.values().filter_map(|it| self.reports.recent(&it.address, now));
        placement.is_due_to_split()
            && !state.has_migration_at_work()
            && reports.into_iter().all(is_ready)
    }

    fn layout(
        &mut self,
        placement: &Placement,
        lost: BTreeSet<WorkerId>,
        now: Duration,
    ) -> Vec<Adjustment> {
        if !placement.is_placed() {
            let ready = placement.workers.values().filter(|m| m.up && !m.draining).count();
            let enough = ready >= placement.initial_workers as usize;
            return Vec::from_iter(enough.then(|| Adjustment::Place(Layout::initial(placement))));
        }
        let inputs = (placement.version, lost, self.reports.cramped(placement, now).collect());
        if self.settled.as_ref() == Some(&inputs) {
            return Vec::new();
        }
        let moves = Layout::improve(placement, &inputs.1, &inputs.2);
        self.settled = moves.is_empty().then_some(inputs);
        moves.into_iter().map(|(shard, replicas)| Adjustment::Assign(shard, replicas)).collect()
    }
}
