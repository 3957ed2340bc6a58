//! A machine of the cluster: its disk, and the real voter or worker that runs on it.

use std::sync::{Arc, OnceLock};

use tokio::task::JoinHandle;
use weir_cluster::{Command, CommitRequest, Setting};
use weir_log::{FolderMark, LogCopy, MarkFiles, ReceiptFile, SimulatedDisk, Voter};
use weir_net::{Address, Endpoint, Host};
use weir_store::{Engine, MemoryEngine, Store};
use weir_types::Error;
use weir_worker::{Config, Worker};

use crate::network::{Millis, Name, Network};
use crate::process::{Process, Quirks};
use crate::shape::Shape;

/// Clones are the same disk.
#[derive(Clone)]
pub enum Disk {
    Log(SimulatedDisk),
    /// A store, and a copy of the log.
    Store(MemoryEngine, SimulatedDisk),
}

impl Disk {
    pub fn empty(name: Name, seed: u64) -> Self {
        match name {
            Name::Voter(_) => Disk::Log(SimulatedDisk::new(seed)),
            _ => Disk::Store(MemoryEngine::default(), SimulatedDisk::new(seed)),
        }
    }

    /// Another disk, with what a crash would leave on this one.
    pub fn backup(&self) -> Self {
        match self {
            Disk::Log(disk) => Disk::Log(disk.copy()),
            Disk::Store(engine, log) => Disk::Store(engine.copy_of_disk(), log.copy()),
        }
    }

    /// The id that a worker would find here after a crash.
    pub fn worker_id(&self) -> Option<String> {
        let Disk::Store(engine, _) = self else { return None };
        let store = Store::open(Arc::new(engine.copy_of_disk())).ok()?;
        store.recorded_id().map(str::to_owned)
    }

    pub fn is_corrupt(&self) -> bool {
        matches!(self, Disk::Store(engine, _) if engine.snapshot().get(b"any row").is_err())
    }
}

/// A machine that a voter has left, as it was then.
pub struct Machine(Disk, ReceiptFile);

#[derive(Clone)]
enum Role {
    Voter(Voter),
    Worker(Worker),
}

struct Life {
    /// Set once it has started.
    role: Arc<OnceLock<Role>>,
    process: Process,
}

pub struct Node {
    name: Name,
    network: Network,
    pub quirks: Arc<Quirks>,
    pub disk: Disk,
    /// A worker's checkpoints outlast every wipe and rollback of its disk, so it finds those of other stores and histories.
    checkpoints: SimulatedDisk,
    /// What outlasts a process, but not a loss of power.
    memory: ReceiptFile,
    /// Its location, with the id that it had when it last stopped.
    pub last_address: Address,
    life: Option<Life>,
    pub paused: bool,
    /// If it runs for only a tenth of the time: how long its period is.
    pub stutter: Option<Millis>,
}

impl Node {
    /// A machine with an empty disk, on which nothing runs yet.
    pub fn new(name: Name, network: &Network, quirks: Quirks, seed: u64) -> Self {
        let (network, quirks, disk) = (network.clone(), Arc::new(quirks), Disk::empty(name, seed));
        Self {
            name,
            network,
            quirks,
            disk,
            checkpoints: SimulatedDisk::new(seed),
            memory: ReceiptFile::default(),
            last_address: name.address(),
            life: None,
            paused: false,
            stutter: None,
        }
    }

    pub fn address(&self) -> Address {
        self.worker().map_or(&self.last_address, |it| it.endpoint().address()).clone()
    }

    pub fn is_running(&self) -> bool {
        self.life.is_some()
    }

    pub fn start(&mut self, shape: &Shape, seed: u64) {
        assert!(!self.is_running());
        self.network.power_on(self.name);
        let process = Process::new(self.name, &self.network, &self.quirks, seed);
        let (host, location) = (process.host().clone(), self.last_address.location());
        self.network.assign(self.name, &location);
        let started = boot(
            self.name,
            location,
            host,
            self.disk.clone(),
            self.checkpoints.clone(),
            self.memory.clone(),
            shape.clone(),
        );
        let role = Arc::new(OnceLock::new());
        let slot = role.clone();
        process.spawn(async move { _ = slot.set(started.await.expect("the node starts")) });
        self.life = Some(Life { role, process });
    }

    /// Ends the process. What it had not synced is lost.
    pub fn kill(&mut self) {
        self.last_address = self.address();
        self.network.kill(self.name);
        (self.life, self.paused) = (None, false);
        if let Disk::Store(engine, _) = &self.disk {
            engine.crash();
        }
    }

    /// Like [`kill`](Self::kill), but its peers are not told, and the machine's memory is lost.
    pub fn power_off(&mut self) {
        self.network.power_off(self.name);
        self.kill();
        self.memory = ReceiptFile::default();
    }

    /// Ends the process, and takes its disk to a new machine. A snapshot of that stays behind.
    pub fn leave(&mut self) -> Machine {
        self.kill();
        Machine(self.disk.backup(), std::mem::take(&mut self.memory))
    }

    /// Ends the process, and has the next start on a machine that it has left. Gives the one that it leaves now.
    pub fn return_to(&mut self, Machine(disk, memory): Machine) -> Machine {
        let left = self.leave();
        (self.disk, self.memory) = (disk, memory);
        left
    }

    /// Has it do what it does on SIGTERM, before it exits.
    pub fn hand_over(&self) {
        let Some((process, role)) = self.role() else { return };
        let role = role.clone();
        process.spawn(async move {
            match role {
                Role::Voter(voter) => voter.hand_over().await,
                Role::Worker(worker) => worker.hand_over().await,
            }
        });
    }

    /// Has a worker change settings of the cluster.
    pub fn configure(&self, settings: Vec<Setting>) -> Option<JoinHandle<anyhow::Result<()>>> {
        let stream = self.worker()?.stream().clone();
        Some(self.life.as_ref()?.process.spawn(async move {
            let commands = settings.into_iter().map(Command::Set).collect();
            let empty = CommitRequest::new(stream.next_id(), stream.head().position);
            stream.submit(CommitRequest { commands, ..empty }).await.map_err(Error::from)?;
            Ok(())
        }))
    }

    /// Has the shards split, as the leader would in a larger cluster, unless there are `most` already. For some seconds
    /// it looks for a moment with no migration.
    pub fn double_shards(&self, most: u16) -> Option<JoinHandle<()>> {
        let stream = self.worker()?.stream().clone();
        Some(self.life.as_ref()?.process.spawn(async move {
            for _ in 0..100 {
                let head = stream.head();
                let (base, count) =
                    (head.state.placement.version, head.state.placement.shard_count());
                let commands = vec![Command::Adjust {
                    base,
                    adjustments: vec![weir_cluster::Adjustment::Split],
                }];
                let split = CommitRequest {
                    commands,
                    ..CommitRequest::new(stream.next_id(), head.position)
                };
                if count >= most || stream.submit(split).await.is_ok() {
                    return;
                }
                tokio::time::sleep(std::time::Duration::from_millis(30)).await;
            }
        }))
    }

    /// Ends a pause of this `duration` as if the machine had been suspended, so that no timer has run out.
    pub fn wake_from_suspension(&mut self, duration: Millis) {
        self.life.iter_mut().for_each(|life| life.process.hold_back(duration));
        self.paused = false;
    }

    pub fn run(&mut self, now: Millis) {
        let is_stopped =
            self.paused || self.stutter.is_some_and(|period| now % period >= period / 10);
        if let Some(life) = self.life.as_mut().filter(|_| !is_stopped) {
            life.process.run(now);
        }
    }

    /// What its `/ready` would say.
    pub fn is_ready(&self) -> bool {
        self.role().is_some_and(|(process, role)| {
            process.inspect(|| match role {
                Role::Voter(voter) => voter.is_ready(),
                Role::Worker(worker) => worker.is_ready(),
            })
        })
    }

    /// Whether it thinks that it leads the log.
    pub fn leads(&self) -> bool {
        // The line of help starts with the same words.
        self.metrics().lines().any(|line| line == "weir_log_leading 1")
    }

    /// What its `/metrics` would say.
    pub fn metrics(&self) -> String {
        self.role().map(|(process, _)| process.host().metrics_text()).unwrap_or_default()
    }

    pub fn worker(&self) -> Option<&Worker> {
        match self.role()? {
            (_, Role::Worker(worker)) => Some(worker),
            (_, Role::Voter(_)) => None,
        }
    }

    pub fn is_recovering_voter(&self) -> bool {
        matches!(self.role(), Some((_, Role::Voter(voter))) if voter.is_recovering())
    }

    fn role(&self) -> Option<(&Process, &Role)> {
        let life = self.life.as_ref()?;
        Some((&life.process, life.role.get()?))
    }
}

/// What `weir node` does, less the flags and the files.
async fn boot(
    name: Name,
    location: Address,
    host: Host,
    disk: Disk,
    checkpoints: SimulatedDisk,
    receipt: ReceiptFile,
    shape: Shape,
) -> anyhow::Result<Role> {
    let endpoint = Endpoint::bind(host.clone(), &location, location.clone()).await?;
    let mut voters = shape.voter_addresses();
    match disk {
        Disk::Log(disk) => {
            let memory = shape.voter_memory_bytes;
            // An heir is not among the first voters.
            voters.push(name.address());
            let voter = Voter::start(host, endpoint, Box::new(disk), receipt, voters, memory);
            Ok(Role::Voter(voter.await?))
        }
        Disk::Store(engine, log) => {
            let config = Config {
                voters,
                zone: format!("zone{}", shape.zone_of(name)),
                memory_bytes: shape.worker_memory_bytes,
                view_memory_bytes: shape.view_memory_bytes,
                row_cache_bytes: shape.view_memory_bytes,
                threads: shape.lanes,
                keeping: shape.keeping,
                log_copy: LogCopy::new(host.clone(), Box::new(log)),
                checkpoints: Arc::new(checkpoints),
            };
            engine.limit_pages(shape.rows_per_page);
            engine.gather(shape.rows_per_page.map_or(1 << 20, |rows| 1024 * rows as u64));
            let sql = host.listen(&name.sql_address()).await?;
            // Every disk passes for the original, and no worker stops cleanly.
            let mark = FolderMark::open_in(MarkFiles::simulated(), true)?;
            mark.serve(&endpoint);
            let worker =
                weir_worker::start(host.clone(), endpoint, Arc::new(engine), config).await?;
            tokio::spawn(mark.follow(host, worker.stream().clone()));
            tokio::spawn(weir_postgres::serve(sql, worker.clone(), weir_postgres::MAX_CONNECTIONS));
            Ok(Role::Worker(worker))
        }
    }
}
