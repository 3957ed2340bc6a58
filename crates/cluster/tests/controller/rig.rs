//! A leader and pretend workers, on a pretend clock. Every tick checks the controller's promises.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_cluster::{
    Adjustment, ClusterState, Command, Connectivity, Controller, Placement, Progress, Report, Room,
    Stamp, Status,
};
use weir_net::Address;
use weir_types::{Position, ShardId};

const TICK: Duration = Duration::from_millis(100);
const COPY_TICKS: u32 = 3;
const FLUSH_TICKS: u64 = 10;

#[derive(Clone, Default)]
pub struct Worker {
    zone: String,
    pub silent: bool,
    pub stopping: bool,
    pub drained: bool,
    pub has_sessions: bool,
    /// Its disk has no room, so no copy to it ends.
    pub is_full: bool,
    /// Nor does any if it has room only for writes.
    pub is_cramped: bool,
    /// It has less memory than the others.
    pub is_small: bool,
    /// It reports, but applies nothing.
    pub stuck: bool,
    /// It is this many entries behind.
    pub lag: u64,
    /// It applies, but no flush ends.
    pub stalled: bool,
    pub connectivity: Connectivity,
    /// Each step of this doubles the time between its flushes.
    pub slowness: u32,
    pub log_copied: Option<Position>,
    /// A former address that it finds free.
    pub vacated: Option<Address>,
    incarnation: i64,
    /// How many ticks each of its shards still needs.
    copies: BTreeMap<ShardId, u32>,
    pub progress: Progress,
}

pub struct Rig {
    pub state: ClusterState,
    pub controller: Controller,
    pub workers: BTreeMap<Address, Worker>,
    pub now: Duration,
    pub committed: Position,
    /// How many replicas have been added since the shards were placed.
    pub copies_made: usize,
    events: Vec<String>,
}

impl Rig {
    /// A healthy cluster with a worker `w0`, `w1`, … in each of these zones.
    pub fn new(zones: &[&str]) -> Self {
        let mut rig = Self::waiting_for(zones.len());
        zones.iter().for_each(|zone| rig.start(zone));
        rig.settle();
        rig.transcript();
        rig
    }

    pub fn waiting_for(workers: usize) -> Self {
        let mut rig = Self {
            state: ClusterState::default(),
            controller: Controller::new(Duration::ZERO),
            workers: BTreeMap::new(),
            now: Duration::ZERO,
            committed: Position(0),
            copies_made: 0,
            events: Vec::new(),
        };
        rig.commit(&Command::Init { id: 1, voters: vec![], workers: workers as u32 });
        rig
    }

    pub fn start(&mut self, zone: &str) {
        let worker = Worker { zone: zone.into(), ..Worker::default() };
        self.workers.insert(address(self.workers.len()), worker);
    }

    pub fn worker(&mut self, number: usize) -> &mut Worker {
        self.workers.get_mut(&address(number)).unwrap()
    }

    pub fn restart_empty(&mut self, number: usize) {
        let old = self.worker(number);
        let (zone, incarnation) = (old.zone.clone(), old.incarnation + 1);
        *old = Worker { zone, incarnation, ..Worker::default() };
    }

    pub fn elect(&mut self) {
        self.controller = Controller::new(self.now);
    }

    /// Has the voters restart together.
    pub fn begin_epoch(&mut self) {
        let term = self.state.lineage.term().in_new_epoch(0, 0);
        self.state.apply_command(&Command::Lead(Stamp { term, position: self.committed }));
        self.elect();
    }

    pub fn placement(&self) -> &Placement {
        &self.state.placement
    }

    pub fn status(&self) -> Status {
        self.controller.status(&self.state, self.committed, self.now)
    }

    pub fn truncation_limit(&self) -> Position {
        self.controller.truncation_limit(&self.state, self.now)
    }

    /// How many replicas each member has.
    pub fn loads(&self) -> Vec<usize> {
        let placement = self.placement();
        placement.workers.keys().map(|&worker| placement.shards_of(worker).count()).collect()
    }

    /// The changes of membership since the last call.
    pub fn transcript(&mut self) -> Vec<String> {
        std::mem::take(&mut self.events)
    }

    pub fn run_ms(&mut self, ms: u64) {
        (0..ms / 100).for_each(|_| self.tick());
    }

    /// Runs until the cluster is healthy and its placement has stopped changing.
    pub fn settle(&mut self) {
        for _ in 0..200 {
            let version = self.placement().version;
            self.run_ms(3000);
            if version == self.placement().version && self.status().healthy {
                return;
            }
        }
        panic!("never settled: {:?}", self.status().problems);
    }

    pub fn commit(&mut self, command: &Command) {
        self.state.check(command).unwrap();
        if let Command::Adjust { adjustments, .. } = command {
            adjustments.iter().for_each(|adjustment| self.inspect(adjustment));
        }
        self.state.apply_command(command);
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.committed = self.committed.next();
        for (address, worker) in self.workers.iter_mut().filter(|(_, worker)| !worker.silent) {
            if !worker.stuck {
                worker.follow(
                    address,
                    &self.state.placement,
                    Position(self.committed.0 - worker.lag),
                );
            }
            let (address, zone, progress) =
                (address.clone(), worker.zone.clone(), worker.progress.clone());
            self.controller.observe(
                Report {
                    address,
                    zone,
                    incarnation: worker.incarnation,
                    stopping: worker.stopping,
                    drained: worker.drained,
                    room: Room {
                        for_rows: if worker.is_full { 0 } else { u64::MAX },
                        is_cramped: worker.is_cramped,
                        ..Room::UNLIMITED
                    },
                    capacity_bytes: if worker.is_small { 20 << 20 } else { 64 << 20 },
                    disk_stalled: worker.stalled,
                    failing_reader: None,
                    warming: false,
                    has_sessions: worker.has_sessions,
                    stores_set_aside: 0,
                    log_copied: worker.log_copied,
                    vacated: worker.vacated.clone().map(|it| (it, progress.placement)),
                    connectivity: worker.connectivity.clone(),
                    progress,
                },
                self.now,
            );
        }
        if let Some(command) = self.controller.tick(&self.state, self.committed, self.now) {
            let was_placed = self.placement().is_placed();
            self.commit(&command);
            if !was_placed && self.placement().is_placed() {
                self.create_shards();
            }
        }
    }

    fn create_shards(&mut self) {
        let placement = &self.state.placement;
        for (&id, member) in &placement.workers {
            let copies = placement.shards_of(id).map(|shard| (shard, 0)).collect();
            self.workers.get_mut(&member.address).unwrap().copies = copies;
        }
    }

    fn inspect(&mut self, adjustment: &Adjustment) {
        let placement = self.state.placement.clone();
        match adjustment {
            Adjustment::Join(address, _) | Adjustment::JoinDrained(address, _) => {
                self.events.push(format!("{address} joins"))
            }
            Adjustment::Up(id) => self.events.push(format!("{} is up", placement.address(*id))),
            Adjustment::Down(id) => self.events.push(format!("{} is down", placement.address(*id))),
            Adjustment::Remove(id) => {
                self.events.push(format!("{} leaves", placement.address(*id)))
            }
            Adjustment::DiskFull(..)
            | Adjustment::Forgotten(..)
            | Adjustment::Capacity(..)
            | Adjustment::Attend(..)
            | Adjustment::NewsQuorum(_) => {}
            Adjustment::Split => self.events.push("the shards split".into()),
            Adjustment::Place(shards) => {
                self.events.push(format!("{} shards are placed", shards.len()))
            }
            Adjustment::Assign(shard, new) => {
                let before: BTreeSet<_> =
                    placement.replicas(*shard).iter().map(|r| r.worker).collect();
                let after: BTreeSet<_> = new.iter().map(|r| r.worker).collect();
                assert_eq!(after.len(), new.len(), "a worker has shard {shard} twice");
                self.copies_made += after.difference(&before).count();
                let has_saved =
                    |id: &&_| self.workers[placement.address(**id)].progress.saved.contains(shard);
                assert!(
                    before.is_subset(&after)
                        || after.iter().filter(has_saved).count() >= placement.replication(),
                    "shard {shard} lost a replica before its replacement was durable"
                );
            }
        }
    }
}

impl Worker {
    fn follow(&mut self, address: &Address, placement: &Placement, committed: Position) {
        let (before, count) = (self.progress.shard_count, placement.shard_count());
        if (1..count).contains(&before) {
            let halves = self
                .copies
                .iter()
                .flat_map(|(it, &left)| it.heirs(before, count).map(move |it| (it, left)));
            self.copies = halves.collect();
            self.progress.saved = self.progress.heirs(&self.progress.saved, count).collect();
            self.progress.saved.sort();
        }
        self.progress.shard_count = count;
        let assigned = placement
            .worker_with_id(address.id())
            .into_iter()
            .flat_map(|me| placement.shards_of(me));
        let left = |shard| {
            self.copies.get(&shard).map_or(COPY_TICKS, |left| {
                left.saturating_sub((!self.is_full && !self.is_cramped).into())
            })
        };
        self.copies = assigned.map(|shard| (shard, left(shard))).collect();
        let progress = &mut self.progress;
        (progress.applied, progress.placement) = (committed, placement.version);
        progress.serving =
            self.copies.iter().filter(|(_, left)| **left == 0).map(|(s, _)| *s).collect();
        progress.saved.retain(|shard| progress.serving.contains(shard));
        if committed.0.is_multiple_of(FLUSH_TICKS << self.slowness) && !self.stalled {
            (progress.durable, progress.saved) = (committed, progress.serving.clone());
        }
    }
}

pub fn address(number: usize) -> Address {
    format!("w{number}").into()
}
