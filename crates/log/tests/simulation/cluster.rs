//! A simulated cluster, and the faults that can be done to it. Voters are `v0`.., workers `w0`...

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use weir_log::{LogStatus, ReceiptFile, SimulatedDisk, Voter};
use weir_net::{Address, Endpoint, sim};

use crate::record::Record;
use crate::worker;

const MEMORY_BYTES: u64 = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

pub fn address(name: &str) -> Address {
    format!("{name}:1").into()
}

pub fn name(address: &Address) -> String {
    address.as_str().trim_end_matches(":1").into()
}

#[derive(Default)]
struct Voters {
    running: BTreeMap<String, (Voter, weir_net::Host)>,
    /// Those that have lost data, and not yet got it back.
    forgetful: BTreeSet<String>,
    stopping: Option<String>,
    /// The memory of each one's machine.
    memories: BTreeMap<String, ReceiptFile>,
    /// What a node that starts is given as `--log`.
    listed: Vec<Address>,
    /// How far ahead the clock of a node that starts is, beyond its usual error.
    lead_micros: i64,
}

pub struct Cluster {
    seed: u64,
    sim: turmoil::Sim<'static>,
    disks: BTreeMap<String, SimulatedDisk>,
    workers: Vec<String>,
    voters: Rc<RefCell<Voters>>,
    record: Rc<RefCell<Record>>,
    crashed: BTreeSet<String>,
    operators: u64,
}

impl Cluster {
    /// A cluster that has been created, and whose workers are all writing.
    pub fn running(seed: u64, voters: usize, workers: usize) -> Self {
        let mut cluster = Self::created(seed, voters, workers);
        cluster.converge();
        cluster.record().start_measuring();
        cluster
    }

    /// A cluster at the moment when `weir init` returns.
    pub fn created(seed: u64, voters: usize, workers: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or("off".into());
        let _ = tracing_subscriber::fmt().with_env_filter(filter).without_time().try_init();
        let mut builder = turmoil::Builder::new();
        builder.rng_seed(seed).simulation_duration(Duration::from_secs(3600)).tcp_capacity(1 << 16);
        builder.min_message_latency(Duration::from_millis(1));
        builder.max_message_latency(Duration::from_millis(10));
        let disk = |index| (format!("v{index}"), SimulatedDisk::new(seed * 16 + index as u64));
        let mut cluster = Self {
            seed,
            sim: builder.build(),
            disks: (0..voters).map(disk).collect(),
            workers: (0..workers).map(|index| format!("w{index}")).collect(),
            voters: Rc::default(),
            record: Rc::default(),
            crashed: BTreeSet::new(),
            operators: 0,
        };
        cluster.nodes().into_iter().zip(0..).for_each(|(name, index)| cluster.add(name, index));
        let init = async move |endpoint, voters: Vec<_>| {
            weir_log::init(&endpoint, &voters, workers as u32).await
        };
        cluster.operate(init).unwrap();
        cluster
    }

    fn add(&mut self, name: String, index: u64) {
        let seed = self.seed << 8 | index;
        self.voters.borrow_mut().listed = self.addresses();
        let (disk, voters, record) =
            (self.disks.get(&name).cloned(), self.voters.clone(), self.record.clone());
        self.sim.host(name.clone(), move || {
            let (name, disk, addresses) =
                (name.clone(), disk.clone(), voters.borrow().listed.clone());
            let (voters, record) = (voters.clone(), record.clone());
            async move {
                let skew = (index as i64 % 3 - 1) * 2_000_000 + voters.borrow().lead_micros;
                let host = sim::skewed_host(seed, skew);
                let endpoint =
                    Endpoint::bind(host.clone(), &address(&name), address(&name)).await?;
                let Some(disk) = disk else {
                    worker::run(host, endpoint, addresses, record).await;
                    return Ok(());
                };
                let receipt = voters.borrow_mut().memories.entry(name.clone()).or_default().clone();
                let voter = Voter::start(
                    host.clone(),
                    endpoint,
                    Box::new(disk),
                    receipt,
                    addresses,
                    MEMORY_BYTES,
                )
                .await?;
                voters.borrow_mut().running.insert(name.clone(), (voter.clone(), host));
                while voters.borrow().stopping.as_ref() != Some(&name) {
                    if voter.is_ready() {
                        voters.borrow_mut().forgetful.remove(&name);
                    }
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                voter.hand_over().await;
                voters.borrow_mut().stopping = None;
                std::future::pending().await
            }
        });
    }

    /// Starts one more worker.
    pub fn add_worker(&mut self) {
        let name = format!("w{}", self.workers.len());
        self.workers.push(name.clone());
        self.add(name, self.nodes().len() as u64);
    }

    /// Has a voter go for good, and a new one take its seat.
    pub fn replace(&mut self, old: &str, heir: &str) {
        self.crash(old);
        self.crashed.remove(old);
        let (from, to) = (address(old), address(heir));
        let replace = async move |endpoint, voters: Vec<_>| {
            weir_log::replace_voter(&endpoint, &voters, from, to).await
        };
        self.operate(replace).unwrap();
        self.disks.remove(old);
        self.disks.insert(heir.into(), SimulatedDisk::new(self.seed));
        self.add(heir.into(), self.operators);
    }

    /// Sets how far ahead the clocks are of the nodes that start from now on.
    pub fn set_clocks_ahead(&mut self, lead: Duration) {
        self.voters.borrow_mut().lead_micros = lead.as_micros() as i64;
    }

    pub fn voters(&self) -> Vec<String> {
        self.disks.keys().cloned().collect()
    }

    pub fn nodes(&self) -> Vec<String> {
        self.disks.keys().chain(&self.workers).cloned().collect()
    }

    fn addresses(&self) -> Vec<Address> {
        self.disks.keys().map(|name| address(name)).collect()
    }

    pub fn disk(&self, voter: &str) -> SimulatedDisk {
        self.disks[voter].clone()
    }

    pub fn record(&self) -> RefMut<'_, Record> {
        self.record.borrow_mut()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.sim.elapsed() + duration;
        while self.sim.elapsed() < end {
            self.sim.step().unwrap();
        }
    }

    pub fn run_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = self.sim.elapsed() + PATIENCE;
        while !holds(self) {
            assert!(self.sim.elapsed() < deadline, "seed {}: never saw {what}", self.seed);
            self.sim.step().unwrap();
        }
    }

    /// Runs a command, as the command line would.
    pub fn operate<T: 'static>(
        &mut self,
        command: impl AsyncFnOnce(Endpoint, Vec<Address>) -> T + 'static,
    ) -> T {
        self.operators += 1;
        let (outcome, voters, seed) = (Rc::new(RefCell::new(None)), self.addresses(), self.seed);
        let slot = outcome.clone();
        self.sim.client(format!("operator{}", self.operators), async move {
            slot.replace(Some(command(Endpoint::client(sim::host(!seed)), voters).await));
            Ok(())
        });
        self.run_until("the command end", |_| outcome.borrow().is_some());
        outcome.take().unwrap()
    }

    pub fn status(&mut self) -> LogStatus {
        self.operate(async |endpoint, voters| weir_log::status(&endpoint, &voters).await)
    }

    pub fn leader(&mut self) -> String {
        name(&self.status().leader.expect("there is a leader"))
    }

    /// A voter that thinks it leads, or else any.
    pub fn last_leader(&self) -> String {
        let voters = self.voters.borrow();
        let leads = |host: &weir_net::Host| host.metrics_text().contains("\nweir_log_leading 1");
        voters
            .running
            .iter()
            .find(|(_, (_, host))| leads(host))
            .map_or("v0", |(name, _)| name)
            .into()
    }

    /// The most workers that any voter feeds.
    pub fn most_fed_by_a_voter(&self) -> usize {
        let fed = |(_, host): &(Voter, weir_net::Host)| {
            let metrics = host.metrics_text();
            metrics
                .lines()
                .find_map(|line| line.strip_prefix("weir_stream_workers_fed ")?.parse().ok())
        };
        self.voters.borrow().running.values().filter_map(fed).max().unwrap_or(0)
    }

    /// Ends a node as a loss of power does, with its machine's memory.
    pub fn crash(&mut self, node: &str) {
        self.kill(node);
        self.voters.borrow_mut().memories.remove(node);
    }

    /// Has a voter that is down start next on the machine with this `memory`. Gives that of the machine which it leaves.
    pub fn move_to(&mut self, voter: &str, memory: ReceiptFile) -> ReceiptFile {
        self.voters.borrow_mut().memories.insert(voter.into(), memory).unwrap_or_default()
    }

    /// Ends a node's process alone.
    pub fn kill(&mut self, node: &str) {
        self.sim.crash(node);
        self.voters.borrow_mut().running.remove(node);
        self.crashed.insert(node.into());
    }

    /// Crashes every voter, before their disks are lost. Only what has reached a worker can outlast that, so the
    /// disks first hang for a moment: writes are still under way, but all that was acknowledged has spread.
    pub fn crash_voters_with_nothing_to_tell(&mut self) {
        self.disks.values().for_each(|disk| disk.set_delay(PATIENCE));
        self.run_for(Duration::from_millis(300));
        self.voters().iter().for_each(|voter| self.crash(voter));
        self.disks.values().for_each(|disk| disk.set_delay(Duration::ZERO));
    }

    /// Likewise, and empties their disks.
    pub fn lose_log(&mut self) {
        self.crash_voters_with_nothing_to_tell();
        self.disks.values().for_each(SimulatedDisk::wipe);
    }

    pub fn stop_gracefully(&mut self, voter: &str) {
        self.terminate(voter);
        self.crash(voter);
    }

    /// Likewise, but its machine runs on.
    pub fn terminate(&mut self, voter: &str) {
        self.voters.borrow_mut().stopping = Some(voter.into());
        self.run_until("the handover", |cluster| cluster.voters.borrow().stopping.is_none());
        self.kill(voter);
    }

    pub fn stop_worker(&mut self, worker: &str) {
        self.record().stopping = Some(worker.into());
        self.run_until("the worker stop", |cluster| cluster.record().stopping.is_none());
        self.crash(worker);
    }

    pub fn restart(&mut self, node: &str) {
        self.crash(node);
        self.restart_process(node);
    }

    /// Likewise, with no reboot.
    pub fn restart_process(&mut self, node: &str) {
        self.kill(node);
        self.sim.bounce(node);
        self.crashed.remove(node);
    }

    /// Restarts a voter on an old or an empty disk, unless that would leave a majority forgetful.
    pub fn restart_on(&mut self, voter: &str, old: Option<&SimulatedDisk>) {
        self.restart(voter);
        let forgetful = &mut self.voters.borrow_mut().forgetful;
        if forgetful.contains(voter) || forgetful.len() < self.disks.len() / 2 {
            forgetful.insert(voter.into());
            old.map_or_else(|| self.disks[voter].wipe(), |old| self.disks[voter].restore(old));
        }
    }

    /// Holds all of a node's messages, to be delivered late.
    pub fn freeze(&mut self, node: &str) {
        self.nodes()
            .iter()
            .filter(|other| *other != node)
            .for_each(|other| self.sim.hold(node, &**other));
    }

    /// Holds the messages between two nodes, or delivers them.
    pub fn hold(&mut self, a: &str, b: &str, is_held: bool) {
        if is_held { self.sim.hold(a, b) } else { self.sim.release(a, b) }
    }

    pub fn cut(&mut self, from: &str, to: &str, one_way: bool) {
        match (from == to, one_way) {
            (true, _) => {}
            (_, true) => self.sim.partition_oneway(from, to),
            (_, false) => self.sim.partition(from, to),
        }
    }

    pub fn heal(&mut self) {
        let nodes = self.nodes();
        for (index, a) in nodes.iter().enumerate() {
            for b in &nodes[..index] {
                self.sim.release(&**a, &**b);
                self.sim.repair(&**a, &**b);
            }
        }
    }

    /// Heals the network, and restarts whatever has crashed.
    pub fn mend(&mut self) {
        self.heal();
        self.crashed.clone().iter().for_each(|node| self.restart(node));
    }

    /// Whether a voter has started, and has ended its recovery.
    pub fn takes_part(&self, voter: &str) -> bool {
        self.voters.borrow().running.get(voter).is_some_and(|(it, _)| !it.is_recovering())
    }

    /// Waits until every worker that runs has had another write acknowledged.
    pub fn wait_for_writes(&mut self) {
        self.record().writers.clear();
        self.run_until("every worker write", |cluster| {
            let mut running = cluster.workers.iter().filter(|it| !cluster.crashed.contains(*it));
            running.all(|it| cluster.record().writers.contains(it))
        });
    }

    /// Ends every fault, waits for full health, and checks the whole record.
    pub fn converge(&mut self) {
        self.mend();
        self.wait_for_writes();
        let deadline = self.sim.elapsed() + PATIENCE;
        while let LogStatus { healthy: false, problems, .. } = self.status() {
            assert!(self.sim.elapsed() < deadline, "seed {}: {problems:#?}", self.seed);
            self.run_for(Duration::from_millis(500));
        }
        let promised = self.record().highest_seen();
        self.run_until("the stream catch up", |cluster| cluster.record().received() >= promised);
        self.record().check_verdicts();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("failed with seed {} at {:?}", self.seed, self.sim.elapsed());
        }
    }
}
