//! A voter and some workers under turmoil. Worker 0 writes, and is never harmed; every worker
//! reads all the time, and compares what it gets with the model.

use std::cell::{Cell, RefCell};
use std::num::NonZeroU32;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::{Arc, atomic::AtomicU64};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_cluster::{Adjustment, ClusterState, Command, CommitRequest, Setting, Status};
use weir_log::{SimulatedDisk, Stream, StreamConfig, Voter};
use weir_net::{Address, Endpoint, Host, sim};
use weir_plan::{Found, Lookup, Target};
use weir_store::{Engine, MemoryEngine, Page, Priority, Shards, Store};
use weir_types::{Key, Position, Row, Value};

use crate::model::{Contents, IDS, Model, Writer};

/// The longest that anything is waited for, in simulated time.
const PATIENCE: Duration = Duration::from_secs(180);

pub const GIVE_UP_AFTER: Duration = Duration::from_secs(8);

/// One life of a worker.
#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub endpoint: Endpoint,
    pub stream: Stream,
    pub shards: Shards,
    /// What its reads may take.
    pub memory: weir_types::Budget,
}

impl Node {
    /// The whole answer to each lookup, read a page at a time.
    pub async fn lookup(
        &self,
        at: Position,
        lookups: Vec<Lookup>,
        priority: Priority,
    ) -> weir_types::Result<Vec<Found>> {
        let questions = lookups.iter().map(|lookup| (lookup.clone(), None)).collect();
        let mut answers = Vec::new();
        let state = self.state_at(at);
        let firsts = self.shards.pages((at, &state), questions, priority).await?;
        for (lookup, first) in lookups.iter().zip(firsts) {
            let (mut found, mut resume) = (first.found, first.resume);
            while resume.is_some() {
                let page = self.shards.page((at, &state), lookup.clone(), resume, priority).await?;
                lookup.selection.merge(&mut found, page.found);
                resume = page.resume;
            }
            answers.push(found);
        }
        Ok(answers)
    }

    /// The first page of a scan.
    pub async fn scan(&self, at: Position, lookup: Lookup) -> weir_types::Result<Page> {
        self.shards.page((at, &self.state_at(at)), lookup, None, Priority::Scan).await
    }

    /// Any other state will do for an index that does not spread its NULLs.
    fn state_at(&self, at: Position) -> Arc<ClusterState> {
        self.stream.at(at).unwrap_or_else(|| self.stream.head()).state.clone()
    }

    pub fn counter(&self, name: &str) -> u64 {
        metric(&self.host, &format!("{name}_total"))
    }

    /// Whether it has sent or received any message of `method`.
    pub fn has_used(&self, method: &str) -> bool {
        self.host.metrics_text().contains(&format!("method=\"{method}\""))
    }
}

fn metric(host: &Host, name: &str) -> u64 {
    let (text, prefix) = (host.metrics_text(), format!("weir_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

type Job = Box<dyn FnOnce(Node) -> LocalBoxFuture<'static, ()>>;

/// What outlives a worker's crashes.
#[derive(Default)]
pub struct Machine {
    pub disk: RefCell<MemoryEngine>,
    jobs: RefCell<Vec<Job>>,
    pub thread_delay_ms: Arc<AtomicU64>,
    /// The speed of its links from its next start, if that is limited.
    pub bytes_per_second: Cell<Option<usize>>,
    /// Whether its worker has asked to be started again, and how often that has been done.
    is_stranded: Cell<bool>,
    /// What each of its disks [gathers](MemoryEngine::gather), from its next start.
    pub gathered_bytes: Cell<u64>,
    pub own_restarts: Cell<u64>,
    pub reads_checked: Cell<u64>,
    pub reads_failed: Cell<u64>,
}

pub struct World {
    sim: turmoil::Sim<'static>,
    seed: u64,
    voter: Rc<RefCell<Option<Host>>>,
    pub machines: Vec<Rc<Machine>>,
    pub model: Rc<RefCell<Model>>,
}

impl World {
    /// A healthy cluster whose table is loaded and being written.
    pub fn new(workers: u32, seed: u64) -> Self {
        Self::of(Model::with_text(40), NonZeroU32::new(1000), workers, seed)
    }

    /// Likewise, with a small table and no limit on the rate of backfills.
    pub fn with_small_table(workers: u32, seed: u64) -> Self {
        Self::of(Model::with_text(1), None, workers, seed)
    }

    /// Like [`new`](Self::new), with rows of 2 KB.
    pub fn with_wide_rows(workers: u32, seed: u64) -> Self {
        Self::of(Model::with_text(100), NonZeroU32::new(1000), workers, seed)
    }

    /// Like [`new`](Self::new), but most rows have NULL for their group.
    pub fn with_nulls(workers: u32, seed: u64) -> Self {
        let model = Model { has_nulls: true, ..Model::with_text(40) };
        Self::of(model, NonZeroU32::new(1000), workers, seed)
    }

    fn of(model: Model, backfill_rate: Option<NonZeroU32>, workers: u32, seed: u64) -> Self {
        let mut sim = turmoil::Builder::new()
            .rng_seed(seed)
            .simulation_duration(Duration::MAX)
            .tick_duration(Duration::from_millis(2))
            .max_message_latency(Duration::from_millis(10))
            .tcp_capacity(1 << 16)
            .build();
        let voter: Rc<RefCell<Option<Host>>> = Rc::default();
        let slot = voter.clone();
        sim.host("voter", move || {
            let slot = slot.clone();
            async move {
                let (host, disk) = (sim::host(seed), Box::new(SimulatedDisk::new(seed)));
                slot.replace(Some(host.clone()));
                let endpoint =
                    Endpoint::bind(host.clone(), &voters()[0], voters().remove(0)).await?;
                let _voter =
                    Voter::start(host, endpoint, disk, Default::default(), voters(), 64 << 20)
                        .await?;
                std::future::pending().await
            }
        });
        let model = Rc::new(RefCell::new(model));
        let mut world = Self { sim, seed, voter, machines: Vec::new(), model };
        (0..workers).for_each(|_| world.add_worker());
        world.on(0, async move |node| {
            weir_log::init(&node.endpoint, &voters(), workers).await.unwrap()
        });
        world.command(Command::Set(Setting::GiveUpAfter(GIVE_UP_AFTER)));
        world.command(Command::Set(Setting::MaxBackfillRate(backfill_rate)));
        let model = world.model.clone();
        world.on(0, async move |node| drop(spawn_local(Writer::run(node, model, seed))));
        world.until("the table is loaded", |world| world.model.borrow().history.len() > 1);
        world.until_healthy();
        world
    }

    pub fn add_worker(&mut self) {
        let number = self.machines.len();
        let (machine, model) = (Rc::<Machine>::default(), self.model.clone());
        self.machines.push(machine.clone());
        let seed = self.seed << 8 | (number as u64 + 1);
        self.sim.host(name(number), move || live(number, seed, machine.clone(), model.clone()));
    }

    /// Has every worker sort up to so many `bytes` of pages before it stores them.
    pub fn gather(&mut self, bytes: u64) {
        for machine in &self.machines {
            machine.gathered_bytes.set(bytes);
            machine.disk.borrow().gather(bytes);
        }
    }

    pub fn crash(&mut self, worker: usize) {
        self.sim.crash(name(worker));
        self.machines[worker].disk.borrow().crash();
    }

    pub fn restart(&mut self, worker: usize) {
        self.crash(worker);
        self.sim.bounce(name(worker));
    }

    pub fn restart_with(&mut self, worker: usize, disk: MemoryEngine) {
        self.machines[worker].disk.replace(disk);
        self.restart(worker);
    }

    /// Holds back everything to and from a worker, as if it were paused, or lets it all go.
    pub fn hold(&mut self, worker: usize, held: bool) {
        let others = (0..self.machines.len()).filter(|&other| other != worker).map(name);
        for other in others.chain(["voter".into()]) {
            if held {
                self.sim.hold(name(worker), other)
            } else {
                self.sim.release(name(worker), other)
            }
        }
    }

    pub fn command(&mut self, command: Command) {
        self.on(0, async move |node| {
            let blank = CommitRequest::new(node.stream.next_id(), node.stream.head().position);
            node.stream.submit(CommitRequest { commands: vec![command], ..blank }).await.unwrap();
        });
    }

    /// Splits the shards, as soon as no index is being built.
    pub fn split(&mut self) {
        self.on(0, async |node| {
            let placement = || node.stream.head().state.placement.clone();
            let count = placement().shard_count();
            while placement().shard_count() == count {
                let split = Command::Adjust {
                    base: placement().version,
                    adjustments: vec![Adjustment::Split],
                };
                let blank = CommitRequest::new(node.stream.next_id(), node.stream.head().position);
                let _ = node.stream.submit(CommitRequest { commands: vec![split], ..blank }).await;
            }
        });
    }

    /// Runs `job` on a worker, and everything else meanwhile.
    pub fn on<T: 'static>(
        &mut self,
        worker: usize,
        job: impl AsyncFnOnce(Node) -> T + 'static,
    ) -> T {
        let result = Rc::new(RefCell::new(None));
        let slot = result.clone();
        let job =
            move |node| async move { drop(slot.replace(Some(job(node).await))) }.boxed_local();
        self.machines[worker].jobs.borrow_mut().push(Box::new(job));
        self.until("a job ends", |_| result.borrow().is_some());
        result.take().unwrap()
    }

    pub fn counter(&mut self, worker: usize, name: &'static str) -> u64 {
        self.on(worker, async move |node| node.counter(name))
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.sim.elapsed() + duration;
        while self.sim.elapsed() < end {
            self.sim.step().unwrap();
            while let Some(worker) = self.machines.iter().position(|it| it.is_stranded.take()) {
                self.machines[worker].own_restarts.update(|count| count + 1);
                self.restart(worker);
            }
        }
    }

    pub fn until(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        let deadline = self.sim.elapsed() + PATIENCE;
        while !holds(self) {
            assert!(
                self.sim.elapsed() < deadline,
                "seed {}: waited in vain until {what}",
                self.seed
            );
            self.run_for(Duration::from_millis(10));
        }
    }

    pub fn status(&mut self) -> Option<Status> {
        self.on(0, async |node| weir_log::status(&node.endpoint, &voters()).await.cluster)
    }

    /// Waits for a health that outlasts the reports from before the last fault.
    pub fn until_healthy(&mut self) {
        let mut streak = 0;
        self.until("the cluster is healthy", |world| {
            world.run_for(Duration::from_millis(500));
            let healthy =
                world.status().is_some_and(|status| status.healthy && status.moving_shards == 0);
            streak = if healthy { streak + 1 } else { 0 };
            streak == 5
        });
    }

    /// Waits until the voter has dropped the entry after `position`.
    pub fn until_truncated(&mut self, position: Position) {
        self.until("the log is truncated", |world| {
            world.run_for(Duration::from_secs(1));
            let voter = world.voter.borrow().clone().unwrap();
            metric(&voter, "log_truncated_position") > position.0
        });
    }

    pub fn position(&self) -> Position {
        self.model.borrow().latest().unwrap().0
    }

    /// Stops the writer, and checks that each worker has exactly its shards' rows on its own disk.
    pub fn audit(&mut self) {
        self.until_healthy();
        self.model.borrow_mut().pause = true;
        self.until("the writer rests", |world| world.model.borrow().paused);
        self.run_for(Duration::from_secs(1));
        let (_, mut contents) = self.model.borrow().latest().unwrap();
        contents.shard_count =
            self.on(0, async |node| node.stream.head().state.placement.shard_count());
        for worker in 0..self.machines.len() {
            let is_dividing = async |node: Node| node.shards.backfills().is_dividing();
            self.until("the shards are divided", |world| !world.on(worker, is_dividing));
        }
        // A replica that was away may finish an index only now, and has it from there on.
        let indexes = contents.indexes.clone();
        let at = self.on(0, async move |node| {
            for (index, _) in indexes {
                while !node.shards.backfills().survey(index).await.done {
                    sleep(Duration::from_millis(50)).await;
                }
            }
            node.stream.latest().await.unwrap()
        });
        let mut stored = 0;
        for worker in 0..self.machines.len() {
            let contents = contents.clone();
            let expected = self.on(worker, async move |node| audit(&node, at, &contents).await);
            assert_eq!(
                rows_on(&self.machines[worker].disk.borrow()),
                expected,
                "on worker {worker}"
            );
            stored += expected;
        }
        let copies = self.status().unwrap().workers.iter().filter(|w| !w.draining).count().min(3);
        assert_eq!(stored, contents.rows.len() * contents.indexes.len() * copies);
        self.model.borrow_mut().pause = false;
    }
}

/// Reads every shard that the node should hold, and counts their rows. None may come from a peer, but for NULLs.
async fn audit(node: &Node, at: Position, contents: &Contents) -> usize {
    let placement = node.stream.head().state.placement.clone();
    let me = placement.worker_at(node.endpoint.address()).unwrap();
    let mut rows = 0;
    for shard in placement.shards_of(me) {
        for &(index, _) in &contents.indexes {
            let lookup = Lookup { index, target: Target::Shard(shard), selection: Arc::default() };
            let nulls = Lookup { target: Target::Within(shard, Key::null()), ..lookup.clone() };
            for lookup in [lookup].into_iter().chain(contents.has_nulls.then_some(nulls)) {
                let remote_requests = node.counter("store_remote_requests");
                let found =
                    node.lookup(at, vec![lookup.clone()], Priority::Scan).await.unwrap().remove(0);
                let found = sorted(found);
                assert!(found == contents.expected(&lookup), "{lookup:?} is wrong at {at}");
                // A scan of this shard has the NULLs of all.
                let null_shard = Target::Shard(Key::null().shard(contents.shard_count));
                if contents.has_nulls && lookup.target == null_shard {
                    let all = Lookup { target: Target::Key(Key::null()), ..lookup };
                    rows += found.len() - contents.expected(&all).len();
                } else {
                    rows += found.len();
                    assert_eq!(node.counter("store_remote_requests"), remote_requests);
                }
            }
        }
    }
    rows
}

pub fn rows_on(disk: &MemoryEngine) -> usize {
    let mut rows = 0;
    let mut count = |key: &[u8], _: &[u8]| {
        rows += usize::from(!weir_store::is_record(key));
        ControlFlow::Continue(())
    };
    disk.snapshot().scan(&[], &[], &mut count).unwrap();
    rows
}

async fn live(
    number: usize,
    seed: u64,
    machine: Rc<Machine>,
    model: Rc<RefCell<Model>>,
) -> turmoil::Result {
    let host = match machine.bytes_per_second.get() {
        Some(rate) => sim::narrow_host(seed, rate),
        None => sim::slow_host(seed, machine.thread_delay_ms.clone()),
    };
    let endpoint = Endpoint::bind(host.clone(), &address(number), address(number)).await?;
    machine.disk.borrow().gather(machine.gathered_bytes.get());
    let store = Store::open(Arc::new(machine.disk.borrow().clone()))?;
    let config = StreamConfig {
        voters: voters(),
        zone: String::new(),
        window_bytes: 1 << 20,
        memory_bytes: 64 << 20,
        log_copy: None,
    };
    let stream = Stream::start(host.clone(), endpoint.clone(), config, store.recovered());
    let memory = weir_types::Budget::new(64 << 20);
    let shards = store.start(
        host.clone(),
        endpoint.clone(),
        stream.clone(),
        1,
        (memory.clone(), Default::default()),
    );
    let node = Node { host, endpoint, stream, shards, memory };
    spawn_local(read_for_ever(node.clone(), machine.clone(), model));
    let (shards, own) = (node.shards.clone(), machine.clone());
    spawn_local(async move {
        shards.until_stranded().await;
        own.is_stranded.set(true);
    });
    loop {
        machine.jobs.take().into_iter().for_each(|job| drop(spawn_local(job(node.clone()))));
        sleep(Duration::from_millis(10)).await;
    }
}

async fn read_for_ever(node: Node, machine: Rc<Machine>, model: Rc<RefCell<Model>>) {
    let random = |below: usize| node.host.random() as usize % below;
    loop {
        sleep(Duration::from_millis(100)).await;
        let chosen = {
            let model = model.borrow();
            let recent = model.history.iter().rev().nth(random(20)).filter(|_| !model.pause);
            recent.map(|(at, contents)| (*at, contents.clone()))
        };
        let Some((at, contents)) = chosen else { continue };
        if contents.has_nulls && node.stream.at(at).is_none() {
            continue;
        }
        let lookup = |_| {
            let (index, column) = contents.indexes[random(contents.indexes.len())];
            let value = Value::Int(random(if column == 0 { IDS as usize } else { 50 }) as i64);
            let value = if contents.has_nulls && random(8) == 0 { Value::Null } else { value };
            Lookup { index, target: Target::Key(Key::of([value])), selection: Arc::default() }
        };
        let lookups: Vec<Lookup> = (0..=random(4)).map(lookup).collect();
        let Ok(found) = node.lookup(at, lookups.clone(), Priority::Miss).await else {
            machine.reads_failed.update(|count| count + 1);
            continue;
        };
        assert_eq!(found.len(), lookups.len());
        for (lookup, found) in lookups.iter().zip(found) {
            assert!(sorted(found) == contents.expected(lookup), "{lookup:?} is wrong at {at}");
        }
        machine.reads_checked.update(|count| count + 1);
    }
}

pub fn sorted(mut found: Found) -> Vec<Row> {
    found.rows.sort();
    found.rows
}

fn name(worker: usize) -> String {
    format!("w{worker}")
}

pub fn address(worker: usize) -> Address {
    format!("w{worker}:1").into()
}

fn voters() -> Vec<Address> {
    vec!["voter:1".into()]
}
