//! Which faults happen, and when. A seed decides them, but for who happens to lead.
//!
//! An episode is up to three overlapping faults, which are then all ended. Any number of nodes may
//! crash, pause or be cut off, since that loses nothing. Disks are lost only by an episode's first
//! fault, in a cluster that is whole, and so only ever a minority of any data's copies.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::stage::{Id, Stage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Kind {
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// SIGTERM
    Terminate,
    /// Every node is killed at once
    KillAll,
    /// A zone's nodes are killed at once
    KillZone,
    /// A node is cut off from all the others
    Isolate,
    /// A node hears nobody, or nobody hears it
    OneWay,
    /// Two sides, each with some voters and workers
    Split,
    /// Random links are cut, each in one direction
    Partial,
    /// A node loses some of its packets
    Lossy,
    /// Every voter is killed, and reads with a raised staleness bound must go on
    Outage,
    /// Nodes return with empty disks
    EmptyDisk,
    /// Nodes return with old copies of their disks
    OldDisk,
    /// A zone's nodes return with empty disks
    EraseZone,
    /// A worker joins, and the oldest is drained
    Drain,
    /// The oldest worker never returns, and a new one joins
    Destroy,
    /// Each sync of a node's disk takes up to a second
    SlowDisk,
    /// None ends
    HungDisk,
    /// A node's disk refuses every write
    FullDisk,
    /// No node can connect to one, though its own connections work
    NoWayIn,
    /// A node can make no connection, though others can connect to it
    NoWayOut,
    /// Some or all workers are killed, and return at once on their folders at other addresses
    Move,
}

impl Kind {
    fn needs_namespaces(self) -> bool {
        (Kind::Isolate..=Kind::Lossy).contains(&self)
            || matches!(self, Kind::NoWayIn | Kind::NoWayOut)
    }

    /// These and moves are drawn only on request, so that a seed keeps the faults that it had before there were any.
    fn leaves_half_alive(self) -> bool {
        (Kind::SlowDisk..=Kind::NoWayOut).contains(&self)
    }

    fn needs_whole_cluster(self) -> bool {
        self >= Kind::Outage
    }
}

pub struct Schedule {
    rng: StdRng,
    kinds: Vec<Kind>,
    /// The kinds yet to open an episode, so that even a short run sees most of them.
    deck: Vec<Kind>,
    leader: Option<Id>,
    injected: BTreeMap<Kind, usize>,
}

impl Schedule {
    pub fn new(
        seed: u64,
        (only, half_alive): (&[Kind], bool),
        namespaces: bool,
    ) -> Result<Schedule> {
        let possible = |kind: &Kind| namespaces || !kind.needs_namespaces();
        ensure!(only.iter().all(possible), "partitions need root, iproute2 and nftables");
        let kinds = if only.is_empty() { Kind::value_variants() } else { only };
        let is_wanted = |kind: &Kind| {
            !only.is_empty() || *kind != Kind::Move && (half_alive || !kind.leaves_half_alive())
        };
        Ok(Schedule {
            rng: StdRng::seed_from_u64(seed),
            kinds: kinds.iter().copied().filter(possible).filter(is_wanted).collect(),
            deck: Vec::new(),
            leader: None,
            injected: BTreeMap::new(),
        })
    }

    pub fn harms_disks(&self) -> bool {
        self.kinds.iter().any(|kind| (Kind::SlowDisk..=Kind::FullDisk).contains(kind))
    }

    pub fn injected(&self) -> &BTreeMap<Kind, usize> {
        &self.injected
    }

    pub fn episode(&mut self, stage: &mut Stage, say: &dyn Fn(&str)) -> Result<()> {
        if self.deck.is_empty() {
            self.deck = self.kinds.clone();
            self.deck.shuffle(&mut self.rng);
        }
        let mut kinds = Vec::from_iter(self.deck.pop());
        let harmless: Vec<_> = self.kinds.iter().filter(|k| !k.needs_whole_cluster()).collect();
        let more = *[0, 0, 1, 2].choose(&mut self.rng).expect("there is a choice");
        kinds.extend(harmless.choose_multiple(&mut self.rng, more).copied());

        // Otherwise the faults land on a cluster that is still recovering from the last.
        if self.rng.random_ratio(2, 3) || kinds[0].needs_whole_cluster() {
            stage.wait_until_whole()?;
            say("healthy");
            self.wait(1000..3000);
            // The first answer may have rested on reports from before a short fault.
            stage.wait_until_whole()?;
        }
        self.leader = stage.leader();
        for kind in kinds {
            let victims = self.inject(stage, kind)?;
            if victims.is_empty() {
                continue;
            }
            *self.injected.entry(kind).or_default() += 1;
            let led = self.leader.filter(|leader| victims.contains(leader));
            say(&format!("{kind:?} {victims:?}{}", led.map_or("", |_| ", with the leader")));
            self.wait(0..1500);
            if kind.leaves_half_alive() {
                // Long enough for a leader to give up, and for a worker to have to flush.
                self.wait(6000..16_000);
                stage.serve_without(victims[0])?;
                say("the others serve");
            }
            // Beside other faults, a full store is a reason to refuse writes, which the clients never excuse.
            if kind == Kind::FullDisk && matches!(victims[0], Id::Worker(_)) {
                break;
            }
        }
        // Some outlast every staleness bound, and the cluster's patience with a silent worker.
        let longest_ms =
            *[1, 2000, 2000, 2000, 7000, 14_000].choose(&mut self.rng).expect("there is a choice");
        self.wait(longest_ms / 2..longest_ms);
        stage.mend()?;
        say("mended");
        self.wait(0..1000);
        Ok(())
    }

    fn wait(&mut self, ms: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(ms)));
    }

    /// The running nodes in random order, with the leader first one time in three.
    fn candidates(&mut self, stage: &Stage) -> Vec<Id> {
        let mut nodes = stage.nodes();
        nodes.shuffle(&mut self.rng);
        if self.rng.random_ratio(1, 3) {
            nodes.sort_by_key(|id| Some(*id) != self.leader);
        }
        nodes.retain(|id| stage.is_running(*id));
        nodes
    }

    /// Gives the nodes that it touched, which are none if none was running.
    fn inject(&mut self, stage: &mut Stage, kind: Kind) -> Result<Vec<Id>> {
        let candidates = self.candidates(stage);
        let Some(&victim) = candidates.first() else { return Ok(Vec::new()) };
        let in_zone = |id: &Id| stage.node(*id).zone() == stage.node(victim).zone();
        let victims = match kind {
            Kind::KillAll => stage.nodes(),
            Kind::Outage => {
                stage.nodes().into_iter().filter(|id| matches!(id, Id::Voter(_))).collect()
            }
            Kind::KillZone | Kind::EraseZone => stage.nodes().into_iter().filter(in_zone).collect(),
            Kind::Split | Kind::Partial => candidates[..candidates.len().div_ceil(2)].to_vec(),
            Kind::EmptyDisk | Kind::OldDisk => self.minority(&candidates),
            Kind::Drain | Kind::Destroy => {
                Vec::from_iter(stage.nodes().into_iter().find(|id| matches!(id, Id::Worker(_))))
            }
            Kind::Move => {
                let workers = candidates.iter().filter(|id| matches!(id, Id::Worker(_)));
                let count = *[1, 2, usize::MAX].choose(&mut self.rng).expect("there is a choice");
                workers.copied().take(count).collect()
            }
            _ => vec![victim],
        };
        match kind {
            Kind::Kill | Kind::KillAll | Kind::KillZone => stage.kill(&victims)?,
            Kind::Outage => {
                stage.kill(&victims)?;
                self.wait(1500..2000);
                stage.read_through_outage()?;
            }
            Kind::SlowDisk => stage.harm_disk(victim, "slow")?,
            Kind::HungDisk => stage.harm_disk(victim, "hung")?,
            Kind::FullDisk => stage.harm_disk(victim, "full")?,
            Kind::NoWayIn | Kind::NoWayOut => stage.bar(victim, kind == Kind::NoWayIn)?,
            Kind::Move => stage.relocate(&victims, self.rng.random())?,
            Kind::Pause => stage.pause(victim)?,
            Kind::Terminate => stage.terminate(victim)?,
            Kind::Isolate | Kind::OneWay | Kind::Split | Kind::Partial | Kind::Lossy => {
                self.cut(stage, kind, &victims)?;
            }
            Kind::EmptyDisk | Kind::EraseZone => {
                stage.kill(&victims)?;
                victims.iter().try_for_each(|id| stage.erase(*id))?;
            }
            Kind::OldDisk => self.roll_back(stage, &victims)?,
            Kind::Drain => {
                stage.add_worker()?;
                stage.drain(victims[0])?;
                stage.destroy(victims[0])?;
            }
            Kind::Destroy => {
                stage.destroy(victims[0])?;
                stage.add_worker()?;
            }
        }
        Ok(victims)
    }

    /// The first candidate alone, or as many voters and workers as may lose their disks together.
    fn minority(&mut self, candidates: &[Id]) -> Vec<Id> {
        if self.rng.random() {
            return candidates[..1].to_vec();
        }
        let (mut voters, workers): (Vec<Id>, Vec<Id>) =
            candidates.iter().partition(|id| matches!(id, Id::Voter(_)));
        voters.truncate((voters.len() - 1) / 2);
        voters.extend(workers.first());
        voters
    }

    /// Copies are seconds old, or left over from an earlier episode.
    fn roll_back(&mut self, stage: &mut Stage, victims: &[Id]) -> Result<()> {
        let fresh = self.rng.random();
        for id in stage.nodes() {
            if !stage.has_backup(id) || fresh && victims.contains(&id) {
                stage.back_up(id)?;
            }
        }
        self.wait(500..3000);
        stage.wait_until_whole()?;
        stage.kill(victims)?;
        victims.iter().try_for_each(|id| stage.roll_back(*id))
    }

    fn cut(&mut self, stage: &mut Stage, kind: Kind, side: &[Id]) -> Result<()> {
        let (outward, percent) = (self.rng.random_bool(0.5), self.rng.random_range(5..40));
        let mut links = Vec::new();
        for other in stage.nodes().into_iter().filter(|id| !side.contains(id)) {
            for &inner in side {
                for (from, to) in [(inner, other), (other, inner)] {
                    match kind {
                        Kind::OneWay if (from == inner) != outward => {}
                        Kind::Partial if self.rng.random_ratio(2, 3) => {}
                        _ => links.push((from, to)),
                    }
                }
            }
        }
        stage.cut(&links, if kind == Kind::Lossy { percent } else { 100 })
    }
}
