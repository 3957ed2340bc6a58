//! Real voters and workers on one thread, on disks in memory that are cheap to copy.
//!
//! Their clock gains a millisecond for each turn of the scheduler. So waiting is quick, a statement
//! that computes for ever can still be cancelled, and a busy machine changes no outcome.

use std::{io, sync::Arc, time::Duration};

use tokio::runtime::{Builder, RngSeed, Runtime, UnhandledPanic};
use tokio::time::{advance, sleep, timeout};
use weir_log::{FolderMark, LogCopy, MarkFiles, SimulatedDisk, Voter};
use weir_net::{Address, Endpoint};
use weir_store::{Engine, MemoryEngine};
use weir_types::Position;
use weir_worker::{Config, Worker};

use crate::network::Network;
use crate::session::Session;

const MEMORY_BYTES: u64 = 64 << 20;
/// Longer than any wait or retry of a node.
const HANG: Duration = Duration::from_secs(300);

/// The disks of a cluster.
pub struct Image {
    pub logs: Vec<SimulatedDisk>,
    pub stores: Vec<MemoryEngine>,
}

impl Image {
    pub fn blank(voters: usize, workers: usize) -> Self {
        let logs = (0..voters as u64).map(SimulatedDisk::new).collect();
        Self { logs, stores: (0..workers).map(|_| MemoryEngine::default()).collect() }
    }

    /// What these statements leave of a cluster with one voter and one worker. They may fail.
    pub fn after(statements: &[String]) -> Self {
        Cluster::found(Self::blank(1, 1), Machines::new()).play(statements).stop()
    }

    pub fn copy(&self) -> Self {
        let logs = self.logs.iter().map(SimulatedDisk::copy).collect();
        Self { logs, stores: self.stores.iter().map(MemoryEngine::copy_of_disk).collect() }
    }
}

/// A runtime and its network.
pub struct Machines {
    runtime: Runtime,
    pub network: Network,
}

impl Machines {
    pub fn new() -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true).unhandled_panic(UnhandledPanic::ShutdownRuntime);
        builder.rng_seed(RngSeed::from_bytes(&[]));
        let runtime = builder.build().expect("it needs no I/O");
        runtime.spawn(async {
            loop {
                advance(Duration::from_millis(1)).await;
            }
        });
        let network = runtime.block_on(async { Network::new() });
        Self { runtime, network }
    }

    /// Panics if any task does, or if `work` hangs.
    pub fn run<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(async { timeout(HANG, work).await.expect("it hangs") })
    }

    async fn bind(&self, address: Address) -> io::Result<Endpoint> {
        let host = self.network.host(crc32fast::hash(address.as_str().as_bytes()).into());
        let endpoint = Endpoint::bind(host, &address, address.clone()).await?;
        // A node is freed with its runtime only if its listener has run.
        tokio::task::yield_now().await;
        Ok(endpoint)
    }
}

pub struct Cluster {
    /// The voters', and then the workers'.
    pub endpoints: Vec<Endpoint>,
    workers: Vec<Worker>,
    image: Image,
    pub machines: Machines,
}

impl Cluster {
    /// Starts a node on each disk, and lets none of them run yet. Fails if one refuses its disk.
    pub fn start(image: Image, machines: Machines) -> io::Result<Self> {
        let voters = voter_addresses(&image);
        let (mut endpoints, mut workers) = (Vec::new(), Vec::new());
        machines.run(async {
            for (address, disk) in voters.iter().zip(&image.logs) {
                let endpoint = machines.bind(address.clone()).await?;
                let (host, disk) = (endpoint.host().clone(), Box::new(disk.clone()));
                Voter::start(
                    host,
                    endpoint.clone(),
                    disk,
                    Default::default(),
                    voters.clone(),
                    MEMORY_BYTES,
                )
                .await?;
                endpoints.push(endpoint);
            }
            for (number, engine) in image.stores.iter().enumerate() {
                let endpoint = machines.bind(format!("worker{number}:1").into()).await?;
                workers.push(start_worker(number, &endpoint, engine, &voters).await?);
                endpoints.push(endpoint);
            }
            io::Result::Ok(())
        })?;
        Ok(Self { endpoints, workers, image, machines })
    }

    /// A new cluster on blank disks.
    pub fn found(image: Image, machines: Machines) -> Self {
        let (voters, workers) = (voter_addresses(&image), image.stores.len() as u32);
        let cluster = Self::start(image, machines).expect("the disks are blank");
        cluster.machines.run(async {
            let operator = Endpoint::client(cluster.machines.network.host(0));
            weir_log::init(&operator, &voters, workers).await.expect("the cluster is founded");
            cluster.ready().await;
        });
        cluster
    }

    /// A cluster that serves what is on a copy of `image`.
    pub fn resume(image: &Image) -> Self {
        let cluster = Self::start(image.copy(), Machines::new()).expect("the disks are sound");
        cluster.machines.run(cluster.ready());
        cluster
    }

    pub async fn ready(&self) {
        while !self.workers.iter().all(|worker| worker.is_ready()) {
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Runs statements that may fail, on each worker in turn.
    pub fn play(self, statements: &[String]) -> Self {
        for (statement, worker) in statements.iter().zip((0..self.workers.len()).cycle()) {
            self.machines
                .run(async { self.session(worker).await.query(statement.as_bytes()).await });
        }
        self
    }

    pub async fn session(&self, worker: usize) -> Session {
        Session::open(&self.machines.network, sql_address(worker)).await
    }

    pub fn stop(self) -> Image {
        self.image.stores.iter().for_each(|store| store.flush().expect("memory does not fail"));
        self.image.copy()
    }

    fn position(&self) -> Position {
        self.workers[0].stream().head().position
    }
}

fn voter_addresses(image: &Image) -> Vec<Address> {
    (0..image.logs.len()).map(|number| format!("voter{number}:1").into()).collect()
}

pub fn sql_address(worker: usize) -> Address {
    format!("worker{worker}:2").into()
}

async fn start_worker(
    number: usize,
    endpoint: &Endpoint,
    engine: &MemoryEngine,
    voters: &[Address],
) -> io::Result<Worker> {
    let config = Config {
        voters: voters.to_vec(),
        zone: String::new(),
        memory_bytes: MEMORY_BYTES,
        view_memory_bytes: MEMORY_BYTES / 4,
        row_cache_bytes: MEMORY_BYTES / 16,
        threads: 1,
        keeping: Default::default(),
        log_copy: LogCopy::new(endpoint.host().clone(), Box::new(SimulatedDisk::new(0))),
        checkpoints: Arc::new(SimulatedDisk::new(0)),
    };
    let host = endpoint.host().clone();
    let clients = host.listen(&sql_address(number)).await?;
    // A voter that restarts asks for this. Every disk passes for the original.
    FolderMark::open_in(MarkFiles::simulated(), true)?.serve(endpoint);
    let engine = Arc::new(engine.clone());
    let worker = weir_worker::start(host, endpoint.clone(), engine, config)
        .await
        .map_err(io::Error::other)?;
    tokio::spawn(weir_postgres::serve(clients, worker.clone(), weir_postgres::MAX_CONNECTIONS));
    Ok(worker)
}

/// A cluster that every input finds with the same data. It is kept until one writes to its log.
pub struct Fixture {
    image: Image,
    running: Option<Cluster>,
}

impl Fixture {
    pub fn new(image: Image) -> Self {
        Self { image, running: None }
    }

    /// Runs `work`, after which the cluster must still serve a new client.
    pub fn with<T>(&mut self, work: impl AsyncFnOnce(&Cluster) -> T) -> T {
        let cluster = self.running.take().unwrap_or_else(|| Cluster::resume(&self.image));
        let before = cluster.position();
        let outcome = cluster.machines.run(async {
            let outcome = work(&cluster).await;
            let answer = cluster.session(0).await.query(b"SELECT 1").await;
            assert!(answer.is_some(), "the cluster no longer serves");
            outcome
        });
        self.running = (cluster.position() == before).then_some(cluster);
        outcome
    }
}
