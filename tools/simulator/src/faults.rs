//! Does harm at random, within the fault model.
//!
//! Any number of nodes may crash, pause or be cut off at once, and faults overlap freely. Only the
//! loss of what was synced is rationed: to a minority of the voters, and a minority of any shard's
//! replicas, until the cluster has made it good. Each seed draws its own mix, so that some dwell
//! on combinations that an even mix would seldom reach.

mod leases;
mod moves;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::{io, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::JoinHandle;
use tracing::info;
use weir_store::Engine;

use crate::ailments::Ailment;
use crate::network::{Millis, Name};
use crate::node::{Disk, Machine};
use crate::rollback::{back_up, forget_the_awaited};
use crate::shape::one_of;
use crate::sql;
use crate::world::World;

const STEP: Millis = 10;
const MAX_WORKERS: usize = 14;
const MAX_SHARDS: u16 = 128;
const MAX_INDEXES: u64 = 6;
/// With fewer, no shard could be fully replicated.
const MIN_WORKERS: usize = 3;
/// A status asked for this long after a loss owes nothing to reports from before it.
pub const REPORTS_EXPIRE: Millis = 3000;
/// How long a silent worker keeps its locks.
pub const LEASE: Millis = 10_000;

pub type Remedy = Box<dyn FnOnce(&mut World)>;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Fault {
    Crash,
    Terminate,
    LoseAllPower,
    Pause,
    Isolate,
    Split,
    CutLinks,
    Congest,
    DamageConnections,
    SlowADisk,
    SlowTheLog,
    FillADisk,
    StepAClock,
    SwapAVotersDisk,
    ReplaceAVoter,
    SwapAWorkersDisk,
    CorruptAStore,
    LoseAZone,
    DestroyAWorker,
    AddAWorker,
    DrainAWorker,
    OutrunAndRollBack,
    BuildAnIndex,
    OutlastALease,
    ElectWithoutAWorker,
    /// No seed draws it by itself, so that each keeps the faults that it had before there was this one.
    #[value(skip)]
    Ail,
    /// Nor this, which is no fault, and may come at any moment.
    DoubleTheShards,
    /// Nor this, which keeps all other faults away.
    DelayCommits,
    /// Nor the moves, which came later too.
    MoveWorkers,
    RunACopy,
    MoveAVoter,
    /// Nor this.
    SlowTheLeader,
    /// Nor this, which takes the data of every voter.
    LosePowerAndRollBack,
}

pub struct Nemesis {
    mix: Vec<Fault>,
    mean_gap: Millis,
    /// What undoes each fault, and when.
    remedies: Vec<(Millis, Remedy)>,
    backups: BTreeMap<Name, Vec<Disk>>,
    /// The machines that each voter has left, the latest last.
    former_machines: BTreeMap<Name, Vec<Machine>>,
    /// Voters that have lost data, and not yet got it back.
    forgetful: BTreeSet<Name>,
    /// The last moment at which workers lost data, until the cluster has been healthy since.
    replicas_lost_at: Option<Millis>,
    /// The last moment at which workers moved, until the log has recorded that.
    moved_at: Option<Millis>,
    draining: BTreeMap<Name, JoinHandle<()>>,
    /// The voter that is being replaced, or has been, and the operator's command.
    replacing: Option<(Name, JoinHandle<()>)>,
    indexes: u64,
    pub faults: u64,
}

impl Nemesis {
    /// One that does only the `chosen` faults, or with none chosen, a random selection.
    pub fn new(world: &mut World, chosen: &[Fault]) -> Self {
        let (all, _) = Fault::value_variants().split_last_chunk::<7>().expect("there are many");
        let size = world.random.random_range(2..=all.len());
        let drawn = all
            .choose_multiple(&mut world.random, size)
            .copied()
            .chain([Fault::Crash, Fault::BuildAnIndex]);
        Self {
            mix: if chosen.is_empty() { drawn.collect() } else { chosen.to_vec() },
            mean_gap: world.random.random_range(500..2500),
            remedies: Vec::new(),
            backups: BTreeMap::new(),
            former_machines: BTreeMap::new(),
            forgetful: BTreeSet::new(),
            replicas_lost_at: None,
            moved_at: None,
            draining: BTreeMap::new(),
            replacing: None,
            indexes: 0,
            faults: 0,
        }
    }

    /// Makes about a third of the faults [ailments](Ailment).
    pub fn add_ailments(&mut self) {
        self.mix.extend(vec![Fault::Ail; self.mix.len().div_ceil(2)]);
    }

    /// Runs the world under faults, for the length of its storm.
    pub fn rage(&mut self, world: &mut World) -> Result<()> {
        let end = world.now() + world.shape.storm;
        while world.now() < end {
            if world.random.random_range(0..self.mean_gap) < STEP {
                // The likeliest time for a fault to matter is just after another.
                for _ in 0..one_of(&mut world.random, &[1, 1, 1, 2, 3]) {
                    let fault = one_of(&mut world.random, &self.mix);
                    self.inflict(world, fault);
                    let gap = world.random.random_range(0..300);
                    self.wait(world, gap);
                }
            }
            self.wait(world, STEP);
            world.check()?;
        }
        Ok(())
    }

    /// Undoes every fault, and waits for the workers that are being drained.
    pub fn relent(mut self, world: &mut World) -> Result<()> {
        self.remedies.drain(..).for_each(|(_, remedy)| remedy(world));
        info!("every fault is over");
        if let Some((old, command)) = self.replacing.take() {
            world.until(500, |world| {
                // For as long as it leads, the operator finds no leader.
                world.node(old).hand_over();
                forget_the_awaited(world);
                ensure!(command.is_finished(), "{old} is never replaced");
                Ok(())
            })?;
            world.nodes.remove(&old).expect("it ran on").kill();
        }
        world.until(100, |world| {
            forget_the_awaited(world);
            self.retire_the_drained(world);
            let (left, status) = (self.draining.keys(), world.status_since(0));
            ensure!(self.draining.is_empty(), "{left:?} never drains: {status:?}");
            Ok(())
        })
    }

    fn wait(&mut self, world: &mut World, duration: Millis) {
        for _ in 0..duration {
            world.run_for(1);
            let now = world.now();
            self.remedies
                .extract_if(.., |(at, _)| *at <= now)
                .for_each(|(_, remedy)| remedy(world));
            if now.is_multiple_of(100) {
                self.take_stock(world);
            }
        }
    }

    fn take_stock(&mut self, world: &mut World) {
        self.forgetful.retain(|&voter| !world.node(voter).is_ready());
        if world.nodes.values().any(|node| node.disk.is_corrupt()) {
            self.replicas_lost_at = Some(world.now());
        }
        self.replicas_lost_at.take_if(|at| {
            world.status_since(*at + REPORTS_EXPIRE).is_some_and(|status| status.healthy)
        });
        self.settle_moves(world);
        self.retire_the_drained(world);
        for (name, node) in world.nodes.iter().filter(|(_, node)| !node.disk.is_corrupt()) {
            if world.random.random_ratio(1, 30) {
                self.backups.entry(*name).or_default().push(node.disk.backup());
            }
        }
    }

    fn retire_the_drained(&mut self, world: &mut World) {
        for (name, _) in self.draining.extract_if(.., |_, drain| drain.is_finished()) {
            info!("{name} is drained, and is stopped");
            world.remove_worker(name).kill();
        }
    }

    /// Draws how long a fault lasts: from less than a heartbeat to more than anyone's patience.
    fn duration(world: &mut World) -> Millis {
        const SCALES: [Range<Millis>; 6] =
            [1..100, 100..700, 100..700, 700..2500, 700..2500, 2500..12_000];
        let scale = one_of(&mut world.random, &SCALES);
        world.random.random_range(scale)
    }

    fn later(&mut self, world: &World, after: Millis, remedy: impl FnOnce(&mut World) + 'static) {
        self.remedies.push((world.now() + after, Box::new(remedy)));
    }

    fn stop_for(&mut self, world: &mut World, name: Name, duration: Millis) {
        // A real engine also flushes when it likes.
        if let Disk::Store(engine, _) = &world.nodes[&name].disk
            && world.random.random_ratio(1, 4)
        {
            engine.flush().expect("a simulated flush succeeds");
        }
        if world.random.random() {
            info!("{name} is killed for {duration} ms");
            world.node(name).kill();
        } else {
            info!("{name} loses power for {duration} ms");
            world.node(name).power_off();
        }
        self.later(world, duration, move |world| world.start(name));
    }

    fn cut_for(&mut self, world: &World, duration: Millis, links: Vec<(Name, Name)>) {
        links.iter().for_each(|&link| world.network.cut(link));
        let mend = move |world: &mut World| links.iter().for_each(|&link| world.network.mend(link));
        self.later(world, duration, mend);
    }

    /// Parts `side` from the other nodes, in one direction or both. Clients still reach everyone.
    fn part(&mut self, world: &mut World, side: &[Name], duration: Millis) {
        let (mute, deaf) =
            one_of(&mut world.random, &[(true, true), (true, true), (true, false), (false, true)]);
        info!(mute, deaf, "{side:?} are cut off for {duration} ms");
        let mut links = Vec::new();
        for &other in world.nodes.keys().filter(|name| !side.contains(name)) {
            links.extend(side.iter().filter(|_| mute).map(|&name| (name, other)));
            links.extend(side.iter().filter(|_| deaf).map(|&name| (other, name)));
        }
        self.cut_for(world, duration, links);
    }
}

/// The faults.
impl Nemesis {
    fn inflict(&mut self, world: &mut World, fault: Fault) {
        self.faults += 1;
        if !matches!(fault, Fault::BuildAnIndex | Fault::DoubleTheShards) {
            world.calm_since.set(None);
        }
        match fault {
            Fault::Crash => self.crash(world),
            Fault::Terminate => self.terminate(world),
            Fault::LoseAllPower => self.lose_all_power(world),
            Fault::LosePowerAndRollBack => self.lose_power_and_roll_back(world),
            Fault::Pause => self.pause(world),
            Fault::Isolate => self.isolate(world),
            Fault::Split => self.split(world),
            Fault::CutLinks => self.cut_links(world),
            Fault::Congest => self.congest(world),
            Fault::DamageConnections => self.damage_connections(world),
            Fault::SlowADisk => self.slow_a_disk(world),
            Fault::SlowTheLog => self.slow_the_log(world),
            Fault::FillADisk => self.fill_a_disk(world),
            Fault::StepAClock => self.step_a_clock(world),
            Fault::SwapAVotersDisk => self.swap_a_voters_disk(world),
            Fault::ReplaceAVoter => self.replace_a_voter(world),
            Fault::SwapAWorkersDisk => self.swap_a_workers_disk(world),
            Fault::CorruptAStore => self.corrupt_a_store(world),
            Fault::LoseAZone => self.lose_a_zone(world),
            Fault::DestroyAWorker => self.destroy_a_worker(world),
            Fault::AddAWorker => self.add_a_worker(world),
            Fault::DrainAWorker => self.drain_a_worker(world),
            Fault::BuildAnIndex => self.build_an_index(world),
            Fault::OutlastALease => self.outlast_a_lease(world),
            Fault::DelayCommits => self.delay_commits(world),
            Fault::ElectWithoutAWorker => self.elect_without_a_worker(world),
            Fault::MoveWorkers => self.move_workers(world),
            Fault::RunACopy => self.run_a_copy(world),
            Fault::MoveAVoter => self.move_a_voter(world),
            Fault::Ail => self.ail(world),
            Fault::SlowTheLeader => self.slow_the_leader(world),
            Fault::DoubleTheShards => {
                let name = worker(world);
                info!("{name} asks for the shards to be split");
                world.node(name).double_shards(MAX_SHARDS);
            }
            Fault::OutrunAndRollBack => self.outrun_and_roll_back(world),
        }
    }

    fn crash(&mut self, world: &mut World) {
        let (name, duration) = (victim(world), Self::duration(world));
        self.stop_for(world, name, duration);
    }

    fn terminate(&mut self, world: &mut World) {
        let (name, duration) = (victim(world), Self::duration(world));
        info!("{name} hands over");
        world.node(name).hand_over();
        let grace = world.random.random_range(0..500);
        self.wait(world, grace);
        // It may have been drained meanwhile.
        if world.nodes.contains_key(&name) {
            self.stop_for(world, name, duration);
        }
    }

    fn lose_all_power(&mut self, world: &mut World) {
        info!("every machine loses power");
        for name in Vec::from_iter(world.nodes.keys().copied()) {
            world.node(name).power_off();
            let duration = world.random.random_range(1..1500);
            self.later(world, duration, move |world| world.start(name));
        }
    }

    /// Every machine loses power, and the voters return on snapshots from a little earlier. Only the workers have the last writes.
    fn lose_power_and_roll_back(&mut self, world: &mut World) {
        let is_whole = self.replicas_lost_at.is_none() && self.forgetful.is_empty();
        if !is_whole || self.moved_at.is_some() || self.replacing.is_some() {
            return;
        }
        let (snapshots, age) = (back_up(world, world.voters()), Self::duration(world));
        self.wait(world, age);
        self.lose_all_power(world);
        info!("the voters get snapshots from {age} ms ago");
        snapshots.into_iter().for_each(|(voter, disk)| world.node(voter).disk = disk);
        // No worker may lose its data either, until the cluster has been healthy.
        self.replicas_lost_at = Some(world.now());
    }

    fn pause(&mut self, world: &mut World) {
        let (name, duration) = (victim(world), Self::duration(world));
        self.pause_for(world, name, duration);
    }

    fn pause_for(&mut self, world: &mut World, name: Name, duration: Millis) {
        info!("{name} is paused for {duration} ms");
        world.node(name).paused = true;
        self.later(world, duration, move |world| {
            world.nodes.entry(name).and_modify(|node| node.paused = false);
        });
    }

    fn isolate(&mut self, world: &mut World) {
        let (name, duration) = (victim(world), Self::duration(world));
        self.part(world, &[name], duration);
    }

    fn split(&mut self, world: &mut World) {
        let names = world.nodes.keys().copied();
        let side: Vec<Name> = names.filter(|_| world.random.random_ratio(2, 5)).collect();
        let duration = Self::duration(world);
        self.part(world, &side, duration);
    }

    fn cut_links(&mut self, world: &mut World) {
        let count = world.random.random_range(1..=world.nodes.len());
        let links: Vec<_> = (0..count).map(|_| (victim(world), victim(world))).collect();
        let duration = Self::duration(world);
        info!("{links:?} are cut for {duration} ms");
        self.cut_for(world, duration, links);
    }

    fn congest(&mut self, world: &mut World) {
        let (name, duration) = (victim(world), Self::duration(world));
        let extra = world.random.random_range(10..400);
        info!("{name}'s packets take up to {extra} ms more, for {duration} ms");
        world.network.congest(name, extra);
        self.later(world, duration, move |world| world.network.congest(name, 0));
    }

    fn damage_connections(&mut self, world: &mut World) {
        let name = victim(world);
        if world.random.random() {
            info!("{name}'s connections are reset");
            world.network.reset(name);
        } else {
            info!("{name} sends a wrong bit");
            world.network.garble(name);
        }
    }

    fn slow_a_disk(&mut self, world: &mut World) {
        let (name, duration) = (worker(world), Self::duration(world));
        let (quirks, delay) = (world.node(name).quirks.clone(), world.random.random_range(10..300));
        info!("{name}'s disk takes up to {delay} ms, for {duration} ms");
        quirks.blocking_ms.store(delay, Relaxed);
        self.later(world, duration, move |world| {
            quirks.blocking_ms.store(world.shape.max_blocking, Relaxed);
        });
    }

    fn slow_the_log(&mut self, world: &mut World) {
        let (duration, delay) = (Self::duration(world), world.random.random_range(10..200));
        for name in world.voters() {
            if let Disk::Log(disk) = world.node(name).disk.clone()
                && world.random.random_ratio(2, 3)
            {
                info!("{name}'s syncs take {delay} ms more, for {duration} ms");
                disk.set_delay(Duration::from_millis(delay));
                self.later(world, duration, move |_| disk.set_delay(Duration::ZERO));
            }
        }
    }

    fn fill_a_disk(&mut self, world: &mut World) {
        let (name, duration) = (voter(world), Self::duration(world));
        info!("{name}'s disk is full for {duration} ms");
        if let Disk::Log(disk) = world.node(name).disk.clone() {
            disk.set_fault(Some(io::ErrorKind::StorageFull));
            self.later(world, duration, move |_| disk.set_fault(None));
        }
    }

    fn ail(&mut self, world: &mut World) {
        let (name, ailment) = (victim(world), Ailment::draw(world));
        // Beside other faults, a full store is a reason to refuse writes, which the clients never excuse.
        if ailment != Ailment::FullDisk || matches!(name, Name::Voter(_)) {
            let duration = 2 * Self::duration(world);
            info!("{name} has {ailment:?} for {duration} ms");
            let remedy = ailment.inflict(world, name);
            self.later(world, duration, remedy);
        }
    }

    fn slow_the_leader(&mut self, world: &mut World) {
        let Some(name) = leader(world) else { return };
        let (ailment, duration) =
            (one_of(&mut world.random, &Ailment::SLOW), 2 * Self::duration(world));
        info!("{name} has {ailment:?} for {duration} ms");
        let remedy = ailment.inflict(world, name);
        self.later(world, duration, remedy);
    }

    fn step_a_clock(&mut self, world: &mut World) {
        let (name, skew_ms) = (victim(world), world.random.random_range(-600_000..600_000));
        info!("{name}'s wall clock is wrong by {skew_ms} ms");
        world.node(name).quirks.skew_ms.store(skew_ms, Relaxed);
    }

    fn swap_a_voters_disk(&mut self, world: &mut World) {
        let (name, duration) = (voter(world), Self::duration(world));
        if self.may_forget(world, name) {
            self.swap_disk(world, name, duration);
        }
    }

    /// The old voter is out of the operator's reach alone: it runs on, and may even lead. No
    /// other node is ever given the new list.
    fn replace_a_voter(&mut self, world: &mut World) {
        let (old, heir) = (voter(world), Name::Voter(world.shape.voters));
        if self.replacing.is_some() || !self.may_forget(world, heir) {
            return;
        }
        info!("{old} is to be replaced by {heir}");
        world.network.cut((Name::Outside, old));
        world.add(heir);
        let (endpoint, voters) = (world.endpoint.clone(), world.shape.voter_addresses());
        let command = world.outside.spawn(async move {
            let replace =
                || weir_log::replace_voter(&endpoint, &voters, old.address(), heir.address());
            while replace().await.is_err() {}
        });
        self.replacing = Some((old, command));
    }

    fn swap_a_workers_disk(&mut self, world: &mut World) {
        let (name, duration) = (worker(world), Self::duration(world));
        if self.may_lose(world, &[name]) {
            self.swap_disk(world, name, duration);
        }
    }

    /// Restarts a node on an empty disk, or an old copy of its own.
    fn swap_disk(&mut self, world: &mut World, name: Name, duration: Millis) {
        self.stop_for(world, name, duration);
        let backups = self.backups.get(&name).filter(|_| world.random.random_ratio(2, 3));
        let old = backups.and_then(|all| all.choose(&mut world.random));
        info!("{name} gets an {} disk", if old.is_some() { "old" } else { "empty" });
        let empty = Disk::empty(name, world.random.random());
        // The machine may have had another worker's folder then.
        let id = world.address_of(name).id().to_owned();
        let old = old.filter(|old| old.worker_id().is_none_or(|theirs| theirs == id));
        let disk = old.map_or(empty, Disk::backup);
        world.node(name).disk = disk;
    }

    fn corrupt_a_store(&mut self, world: &mut World) {
        let name = worker(world);
        if let Disk::Store(engine, _) = world.node(name).disk.clone()
            && self.may_lose(world, &[name])
        {
            info!("{name}'s store is corrupt");
            engine.corrupt();
        }
    }

    fn lose_a_zone(&mut self, world: &mut World) {
        let (zone, duration) =
            (world.random.random_range(0..world.shape.zones), Self::duration(world));
        let in_zone = |names: Vec<Name>| -> Vec<Name> {
            names.into_iter().filter(|&name| world.shape.zone_of(name) == zone).collect()
        };
        let (voters, workers) = (in_zone(world.voters()), in_zone(world.workers()));
        let with_disks = world.random.random() && self.may_lose(world, &workers);
        info!(with_disks, "zone{zone} is lost");
        for &name in voters.iter().chain(&workers) {
            if with_disks && (workers.contains(&name) || self.may_forget(world, name)) {
                self.swap_disk(world, name, duration);
            } else {
                self.stop_for(world, name, duration);
            }
        }
    }

    fn destroy_a_worker(&mut self, world: &mut World) {
        let name = worker(world);
        if self.can_spare(world, name) && self.may_lose(world, &[name]) {
            info!("{name} is destroyed");
            world.remove_worker(name).power_off();
        }
    }

    fn add_a_worker(&mut self, world: &mut World) {
        if world.workers().len() < MAX_WORKERS {
            let name = world.add_worker();
            info!("{name} is added");
        }
    }

    fn drain_a_worker(&mut self, world: &mut World) {
        let name = worker(world);
        if !self.can_spare(world, name) {
            return;
        }
        info!("{name} is to be drained");
        let (endpoint, voters) = (world.endpoint.clone(), world.shape.voter_addresses());
        let location = world.address_of(name).location();
        let drain = world.outside.spawn(async move {
            while weir_log::drain(&endpoint, &voters, location.clone()).await.is_err() {}
        });
        self.draining.insert(name, drain);
    }

    fn build_an_index(&mut self, world: &mut World) {
        if self.indexes == MAX_INDEXES {
            return;
        }
        self.indexes += 1;
        let (name, text) = (worker(world), sql::create_index(&mut world.random, self.indexes));
        info!("{name} is told: {text}");
        let build = sql::execute(world.network.clone(), name, text);
        world.outside.spawn(async move {
            if let Err(error) = build.await {
                assert!(sql::is_excused(&error), "an index could not be built: {error:?}");
            }
        });
    }

    /// The leader commits with a bare majority, of which one then forgets, and the rest vanish.
    /// Chance alone would seldom line these up.
    fn outrun_and_roll_back(&mut self, world: &mut World) {
        let Some(leader) = leader(world) else { return };
        let others: Vec<Name> = world.voters().into_iter().filter(|&v| v != leader).collect();
        let (behind, ahead) = others.split_at(others.len() / 2);
        let (lead, absence) = (world.random.random_range(50..400), Self::duration(world));
        self.part(world, behind, lead);
        self.wait(world, lead);
        if self.may_forget(world, ahead[0]) {
            self.swap_disk(world, ahead[0], 1);
        }
        for &name in ahead[1..].iter().chain([&leader]) {
            self.stop_for(world, name, 1000 + absence);
        }
    }
}

/// The fault model.
impl Nemesis {
    /// Whether a voter may lose its data now. If so, it is taken to.
    fn may_forget(&mut self, world: &World, voter: Name) -> bool {
        self.forgetful.contains(&voter)
            || (self.forgetful.len() < world.shape.voters / 2 && self.forgetful.insert(voter))
    }

    /// Whether some workers may lose their data now. If so, they are taken to.
    fn may_lose(&mut self, world: &World, workers: &[Name]) -> bool {
        // A worker that has only just started knows of no shard, and so would allow anything.
        let Some(placement) = world.placement().filter(|p| p.is_placed()) else { return false };
        let doomed: Vec<_> = workers
            .iter()
            .filter_map(|&name| placement.worker_at(&world.address_of(name)))
            .collect();
        let survivable = placement.shards().all(|(_, replicas)| {
            replicas.iter().filter(|replica| doomed.contains(&replica.worker)).count() <= 1
        });
        // An empty folder takes a member's place only at the address that the log has.
        let allowed = survivable && self.replicas_lost_at.is_none() && self.moved_at.is_none();
        if allowed {
            self.replicas_lost_at = Some(world.now());
        }
        allowed
    }

    /// Whether enough members would stay if `name` went for good.
    fn can_spare(&self, world: &World, name: Name) -> bool {
        let Some(placement) = world.placement().filter(|_| self.moved_at.is_none()) else {
            return false;
        };
        let mut staying = world.workers();
        staying.retain(|name| {
            !self.draining.contains_key(name)
                && placement.worker_at(&world.address_of(*name)).is_some()
        });
        staying.contains(&name) && staying.len() > MIN_WORKERS
    }
}

pub fn leader(world: &World) -> Option<Name> {
    world.voters().into_iter().find(|voter| world.nodes[voter].leads())
}

/// The leader, more often than the others.
fn voter(world: &mut World) -> Name {
    let voters = world.voters();
    let any = one_of(&mut world.random, &voters);
    leader(world).filter(|_| world.random.random_ratio(1, 3)).unwrap_or(any)
}

/// The one at the top of the tree, more often than the others.
fn worker(world: &mut World) -> Name {
    let workers = world.workers();
    let any = one_of(&mut world.random, &workers);
    let top = world.placement().and_then(|placement| {
        let top = placement.address(*placement.up_workers().first()?);
        workers.iter().copied().find(|&name| world.address_of(name) == *top)
    });
    top.filter(|_| world.random.random_ratio(1, 5)).unwrap_or(any)
}

pub fn victim(world: &mut World) -> Name {
    if world.random.random_ratio(1, 3) { voter(world) } else { worker(world) }
}
