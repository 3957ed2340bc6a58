//! How far the log may run ahead of the workers.
//!
//! The voters can commit many times what a store can apply, so a bulk load left alone would put
//! seconds of work between the workers and freshness before any of them looked late. Writes are
//! therefore admitted only while the [work](weir_cluster::Entry::work) not yet applied is less than
//! was applied in the last [`HORIZON`]. While the workers keep up, that allowance grows with each
//! report. When they cannot, it holds their backlog near the horizon, whatever their speed.
//!
//! An entry counts as applied once most workers have it, and enough live replicas of every shard: a load
//! that falls on one shard is nothing to all the other workers. A worker has an entry once both its store and its views do.
//!
//! There are two backlogs. That of all writes leaves out each shard's slowest replica, so no one worker holds up every writer.
//! That of [bulk](weir_commit::Envelope::is_bulk) writes goes by most replicas, even if only two are left, since those writes
//! can outrun any worker. They also leave those that are down [`Headroom`] to catch up in.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;
use weir_cluster::{Placement, WorkerId};
use weir_types::Position;

use super::headroom::Headroom;

/// Half the default staleness bound. It must exceed the time that a report takes to arrive.
const HORIZON: Duration = Duration::from_millis(500);

/// The allowance of a quiet cluster.
const MIN_BYTES: u64 = 2 << 20;
const MIN_BYTES_PER_WORKER: u64 = 64 << 10;

/// Why writes wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Closure {
    pub is_for_bulk_only: bool,
    /// The one that sets the pace. There is none if many are behind, or writers leave headroom.
    pub worker: Option<WorkerId>,
}

#[derive(Default)]
pub struct Admission {
    all: Backlog,
    bulk: Backlog,
    workers: u64,
    headroom: Headroom,
}

impl Admission {
    /// Notes an entry's `work`, of which `bulk_work` is that of bulk writes.
    pub fn propose(&mut self, position: Position, work: u64, bulk_work: u64, now: Instant) {
        self.all.propose(position, work);
        self.bulk.propose(position, bulk_work);
        self.headroom.propose(position, bulk_work, now);
    }

    /// Takes in the `positions` applied by the workers that are reporting. A lone straggler holds no one
    /// back, and nor do the slowest quarter, unless they are too many of some shard's live replicas.
    pub fn observe(
        &mut self,
        placement: &Placement,
        positions: impl Fn(WorkerId) -> Option<Position>,
        now: Instant,
    ) {
        let progress = |worker| Some((positions(worker)?, worker));
        let mut up = Vec::from_iter(placement.up_workers().iter().copied().filter_map(progress));
        up.sort_unstable();
        self.workers = up.len() as u64;
        let of_workers = up.get((up.len() / 4).max(1)).or(up.first()).copied();
        let most = placement.replication() / 2 + 1;
        let pace = |spared| {
            let count = |live: usize| most.min(live.saturating_sub(spared));
            of_workers.into_iter().chain(placement.applied_by(count, progress)).min()
        };
        self.all.observe(pace(1), now);
        self.bulk.observe(pace(0), now);

        // One may be down for another reason. If it keeps up, its rate is only that of the writers.
        let (.., earlier_pace) = self.bulk.applied[0];
        let down = placement.down_workers().filter_map(|worker| Some((worker, positions(worker)?)));
        let behind = down.filter(|&(_, position)| position < earlier_pace);
        self.headroom.observe(behind, self.least_allowance() as f64 / HORIZON.as_secs_f64(), now);
    }

    /// `None` if any write may be proposed.
    pub fn closure(&self, now: Instant) -> Option<Closure> {
        let of = |backlog: &Backlog, is_for_bulk_only| {
            let is_full = !backlog.has_room(self.least_allowance());
            is_full.then_some(Closure { is_for_bulk_only, worker: backlog.pacer })
        };
        let headroom = Closure { is_for_bulk_only: true, worker: None };
        of(&self.all, false)
            .or_else(|| of(&self.bulk, true))
            .or_else(|| (!self.headroom.has_room(now)).then_some(headroom))
    }

    fn least_allowance(&self) -> u64 {
        MIN_BYTES + MIN_BYTES_PER_WORKER * self.workers
    }
}

/// Work is counted from the start of the term.
#[derive(Default)]
struct Backlog {
    proposed: u64,
    /// The count after each entry that the workers have not applied, oldest first.
    entries: VecDeque<(Position, u64)>,
    /// The count and the position that they had applied, at times reaching just past the horizon.
    applied: VecDeque<(Instant, u64, Position)>,
    pacer: Option<WorkerId>,
}

impl Backlog {
    fn propose(&mut self, position: Position, work: u64) {
        self.proposed += work;
        self.entries.push_back((position, self.proposed));
    }

    fn observe(&mut self, pace: Option<(Position, WorkerId)>, now: Instant) {
        let (pace, pacer) = pace.unzip();
        self.pacer = pacer;
        let mut applied = self.applied.back().map_or(0, |&(_, count, _)| count);
        while let Some((_, count)) =
            self.entries.pop_front_if(|(at, _)| pace.is_none_or(|p| *at <= p))
        {
            applied = count;
        }
        self.applied.push_back((now, applied, pace.unwrap_or_default()));
        while self.applied.get(1).is_some_and(|&(at, ..)| at + HORIZON <= now) {
            self.applied.pop_front();
        }
    }

    fn has_room(&self, least_allowance: u64) -> bool {
        let count = |sample: Option<&(Instant, u64, _)>| sample.map_or(0, |&(_, count, _)| count);
        let (earlier, applied) = (count(self.applied.front()), count(self.applied.back()));
        self.proposed - applied < (applied - earlier).max(least_allowance)
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::{Adjustment, ClusterState, Command, Replica};

    use super::*;

    const ENTRY_BYTES: u64 = 100_000;
    const TICK: Duration = Duration::from_millis(10);

    /// Workers that are offered unlimited load, and report 200 ms late. One shard is on the last three.
    struct Load {
        state: ClusterState,
        admission: Admission,
        now: Instant,
        head: u64,
        history: VecDeque<Vec<Position>>,
        is_bulk: bool,
    }

    impl Load {
        fn new(workers: usize) -> Self {
            let mut state = ClusterState::default();
            state.apply_command(&Command::Init { id: 1, voters: vec![], workers: workers as u32 });
            let history = vec![vec![Position(0); workers]; 20].into();
            let (admission, now) = (Admission::default(), Instant::now());
            let mut load = Self { state, admission, now, head: 0, history, is_bulk: true };
            (0..workers)
                .for_each(|n| load.adjust(Adjustment::Join(format!("w{n}").into(), "".into())));
            let ids = Vec::from_iter(load.state.placement.workers.keys().copied());
            ids.iter().for_each(|&id| load.adjust(Adjustment::Up(id)));
            let replica = |n: usize| Replica {
                worker: ids[n % workers],
                serving: true,
                leaving: false,
                since: 0,
            };
            let shard = |n| Vec::from_iter((n..n + 3).map(replica));
            let count = usize::from(load.state.placement.shard_count());
            load.adjust(Adjustment::Place((0..count).map(shard).collect()));
            load
        }

        fn adjust(&mut self, adjustment: Adjustment) {
            let (base, adjustments) = (self.state.placement.version, vec![adjustment]);
            self.state.apply_command(&Command::Adjust { base, adjustments });
        }

        fn last_worker(&self) -> WorkerId {
            *self.state.placement.workers.keys().next_back().unwrap()
        }

        /// Runs for 10 s, in which the workers apply so many entries a tick. Gives the entries that the
        /// last worker applied, and its longest backlog in ticks.
        fn run(&mut self, speeds: &[u64]) -> (u64, u64) {
            let (first, mut longest) = (self.last_applied(), 0);
            let ids = Vec::from_iter(self.state.placement.workers.keys().copied());
            for _ in 0..1000 {
                self.now += TICK;
                let reported = self.history.pop_front().unwrap();
                let position = |id| Some(reported[ids.binary_search(&id).unwrap()]);
                self.admission.observe(&self.state.placement, position, self.now);
                let passes = |it: Closure| it.is_for_bulk_only && !self.is_bulk;
                let bulk_work = ENTRY_BYTES * u64::from(self.is_bulk);
                while self.admission.closure(self.now).is_none_or(passes) {
                    self.head += 1;
                    self.admission.propose(Position(self.head), ENTRY_BYTES, bulk_work, self.now);
                }
                let applied = self.history.back().unwrap().iter().zip(speeds);
                let applied = applied.map(|(at, speed)| Position(self.head.min(at.0 + speed)));
                self.history.push_back(applied.collect());
                let speed = speeds[speeds.len() - 1].max(1);
                longest = longest.max((self.head - self.last_applied()) / speed);
            }
            (self.last_applied() - first, longest)
        }

        fn last_applied(&self) -> u64 {
            self.history.back().unwrap().last().unwrap().0
        }
    }

    fn saturate(speeds: &[u64]) -> (u64, u64) {
        Load::new(speeds.len()).run(speeds)
    }

    #[test]
    fn workers_of_any_speed_stay_busy_and_fresh() {
        for speed in [1, 5, 30] {
            let (applied, longest_backlog) = saturate(&[speed; 3]);
            assert!(applied > speed * 850, "{applied} entries at speed {speed}");
            assert!(TICK * longest_backlog as u32 <= HORIZON, "{longest_backlog} at speed {speed}");
        }
    }

    #[test]
    fn one_straggler_does_not_count_but_two_do() {
        assert_eq!(saturate(&[1, 30, 30]), saturate(&[30; 3]));
        assert!(saturate(&[1, 1, 30]).0 < 1100);
    }

    #[test]
    fn the_replicas_of_one_busy_shard_set_the_pace_among_many_idle_workers() {
        let mut speeds = [30; 16];
        speeds[13..].fill(2);
        assert_eq!(saturate(&speeds), saturate(&[2; 16]));
    }

    #[test]
    fn the_slower_of_two_live_replicas_paces_only_bulk_writes() {
        let written = |is_bulk, slower| {
            let mut load = Load { is_bulk, ..Load::new(16) };
            load.adjust(Adjustment::Down(load.last_worker()));
            let mut speeds = [30; 16];
            (speeds[14], speeds[15]) = (slower, 0);
            load.run(&speeds);
            (load.head, load.admission.closure(load.now).unwrap().worker)
        };
        assert_eq!(written(false, 1).0, written(false, 30).0);
        let (bulk, pacer) = written(true, 1);
        assert!(bulk < 1100, "{bulk}");
        assert_eq!(pacer, Load::new(16).state.placement.workers.keys().nth(14).copied());
    }

    #[test]
    fn small_writes_wait_for_the_only_live_replica_that_keeps_up() {
        let mut load = Load { is_bulk: false, ..Load::new(16) };
        load.adjust(Adjustment::Down(load.last_worker()));
        let mut speeds = [30; 16];
        speeds[13..].copy_from_slice(&[2, 1, 0]);
        load.run(&speeds);
        assert!((1700..2100).contains(&load.head), "{}", load.head);
    }

    #[test]
    fn a_worker_that_returns_catches_up_even_under_a_new_leader() {
        for is_new_leader in [false, true] {
            let mut load = Load::new(3);
            load.adjust(Adjustment::Down(load.last_worker()));
            load.run(&[10, 10, 0]);
            if is_new_leader {
                load.admission = Admission::default();
            }
            let before = load.head;
            (0..3).for_each(|_| _ = load.run(&[10; 3]));
            assert!(
                load.head - load.last_applied() < 500,
                "{} of {}",
                load.last_applied(),
                load.head
            );
            assert!(load.head - before > 12_000, "only {} were written", load.head - before);
            load.adjust(Adjustment::Up(load.last_worker()));
            load.run(&[10; 3]);
            assert!(load.run(&[10; 3]).0 > 9000);
        }
    }

    #[test]
    fn a_worker_that_is_stuck_or_crawls_or_keeps_up_is_left_no_headroom() {
        for speed in [0, 1, 10] {
            let mut load = Load::new(3);
            load.adjust(Adjustment::Down(load.last_worker()));
            (0..3).for_each(|_| _ = load.run(&[10, 10, speed]));
            assert!(load.head > 28_000, "{} at speed {speed}", load.head);
        }
    }
}
