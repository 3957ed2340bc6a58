//! The whole cluster and its clients on one thread, a millisecond at a time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::task::JoinHandle;
use weir_cluster::Placement;
use weir_log::LogStatus;
use weir_net::{Address, Endpoint};

use crate::editions::Editions;
use crate::network::{Millis, Name, Network};
use crate::node::{Disk, Node};
use crate::process::{PANICKED, Process, Quirks};
use crate::shape::Shape;

/// How long a cluster with no fault may take over anything.
const PATIENCE: Millis = 90_000;
const STATUS_INTERVAL: Duration = Duration::from_millis(300);

/// Freshness allows for clocks whose rates differ by one part in a hundred.
const MAX_DRIFT_PPM: i64 = 4000;

pub struct World {
    pub shape: Shape,
    pub random: StdRng,
    pub network: Network,
    /// The machines that have not gone for good.
    pub nodes: BTreeMap<Name, Node>,
    /// Where clients run. Its clock is true, and nothing is ever done to it.
    pub outside: Process,
    /// The operator's way to the voters.
    pub endpoint: Endpoint,
    /// The numbers of the workers among `nodes`, for clients to choose from.
    pub roster: Rc<RefCell<Vec<usize>>>,
    /// Since when the cluster has been healthy, with no fault. The clients then excuse no error.
    pub calm_since: Rc<Cell<Option<Millis>>>,
    /// Fails once the clients have seen a promise broken.
    pub verdict_so_far: Box<dyn Fn() -> Result<()>>,
    pub editions: Option<Editions>,
    /// The newest placement that any worker has ever had, even one that has since forgotten it.
    pub newest_placement: Arc<Placement>,
    /// Whether the faults have started some worker's folder on another machine.
    pub has_crossed_machines: bool,
    workers_added: usize,
    /// The workers that have gone for good, each with its last address.
    removed: BTreeMap<Name, Address>,
    /// The latest `weir status`, and when it was asked for.
    status: Rc<RefCell<Option<(Millis, LogStatus)>>>,
}

impl World {
    /// Draws a cluster, lets the caller `adjust` it, and starts its nodes.
    pub fn new(seed: u64, adjust: impl FnOnce(Shape) -> Shape) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let shape = adjust(Shape::draw(&mut random));
        let network = Network::new(random.random(), shape.max_latency);
        let outside = Process::new(Name::Outside, &network, &Arc::default(), random.random());
        let endpoint = Endpoint::client(outside.host().clone());
        let (nodes, roster, editions, status) = Default::default();
        let mut world = Self {
            shape,
            random,
            network,
            nodes,
            outside,
            endpoint,
            roster,
            calm_since: Rc::default(),
            verdict_so_far: Box::new(|| Ok(())),
            editions,
            newest_placement: Arc::default(),
            has_crossed_machines: false,
            workers_added: 0,
            removed: BTreeMap::new(),
            status,
        };
        (0..world.shape.voters).for_each(|number| world.add(Name::Voter(number)));
        (0..world.shape.workers).for_each(|_| _ = world.add_worker());
        world.watch_status();
        world
    }

    /// Runs `weir init`.
    pub fn create_cluster(&mut self) -> Result<()> {
        let (endpoint, voters) = (self.endpoint.clone(), self.shape.voter_addresses());
        let workers = self.shape.workers as u32;
        let init = async move { weir_log::init(&endpoint, &voters, workers).await };
        Ok(self.perform("the cluster is created", init)??)
    }

    /// Makes the settings that the seed drew.
    pub fn configure(&mut self) -> Result<()> {
        let configured = self.nodes[&Name::Worker(0)].configure(self.shape.settings());
        self.join("the settings are made", configured.context("the worker has not started")?)?
    }

    pub fn add_worker(&mut self) -> Name {
        let name = Name::Worker(self.workers_added);
        self.roster.borrow_mut().push(self.workers_added);
        self.workers_added += 1;
        self.add(name);
        name
    }

    /// Adds a machine, and starts a worker there on `disk`.
    pub fn add_worker_on(&mut self, disk: Disk) -> Name {
        let name = self.add_worker();
        self.node(name).kill();
        self.node(name).disk = disk;
        self.start(name);
        name
    }

    /// The address that a worker has, or last had.
    pub fn address_of(&self, name: Name) -> Address {
        self.nodes.get(&name).map_or_else(|| self.removed[&name].clone(), Node::address)
    }

    /// Has a worker that is down start at `location`, unless another has that.
    pub fn relocate(&mut self, name: Name, location: Address) {
        if self.nodes.values().all(|node| node.address().location() != location) {
            tracing::info!("{name} moves to {location}");
            let address = &mut self.node(name).last_address;
            *address = location.with_id(address.id());
        }
    }

    /// Has two workers that are down start at each other's locations.
    pub fn swap_locations(&mut self, a: Name, b: Name) {
        let [of_a, of_b] = [a, b].map(|name| self.address_of(name));
        tracing::info!("{a} moves to {of_b}, and {b} to {of_a}");
        self.node(a).last_address = of_b.with_id(of_a.id());
        self.node(b).last_address = of_a.with_id(of_b.id());
    }

    /// Has two workers that are down start on each other's folders, and so perhaps in each other's zones.
    pub fn swap_folders(&mut self, a: Name, b: Name) {
        tracing::info!("{a} and {b} swap their folders");
        let [of_a, of_b] = [a, b].map(|it| (self.address_of(it), self.nodes[&it].disk.clone()));
        for (name, (address, disk)) in [(a, of_b), (b, of_a)] {
            let node = self.node(name);
            (node.last_address, node.disk) = (node.last_address.with_id(address.id()), disk);
        }
    }

    pub fn add(&mut self, name: Name) {
        let quirks = Quirks {
            skew_ms: self.random.random_range(-2000..=2000).into(),
            drift_ppm: self.random.random_range(-MAX_DRIFT_PPM..=MAX_DRIFT_PPM),
            suspended_ms: 0.into(),
            blocking_ms: self.shape.max_blocking.into(),
            is_hung: false.into(),
        };
        let node = Node::new(name, &self.network, quirks, self.random.random());
        self.nodes.insert(name, node);
        self.start(name);
    }

    /// Takes a worker away for good.
    pub fn remove_worker(&mut self, name: Name) -> Node {
        self.roster.borrow_mut().retain(|&number| Name::Worker(number) != name);
        self.removed.insert(name, self.address_of(name));
        self.nodes.remove(&name).expect("the worker exists")
    }

    pub fn removed_workers(&self) -> Vec<Name> {
        self.removed.keys().copied().collect()
    }

    /// Starts a node, unless it runs or has gone for good.
    pub fn start(&mut self, name: Name) {
        if let Some(node) = self.nodes.get_mut(&name).filter(|node| !node.is_running()) {
            node.start(&self.shape, self.random.random());
        }
    }

    pub fn node(&mut self, name: Name) -> &mut Node {
        self.nodes.get_mut(&name).expect("the node exists")
    }

    pub fn voters(&self) -> Vec<Name> {
        self.nodes.keys().copied().filter(|name| matches!(name, Name::Voter(_))).collect()
    }

    pub fn workers(&self) -> Vec<Name> {
        self.nodes.keys().copied().filter(|name| matches!(name, Name::Worker(_))).collect()
    }

    /// The newest placement that a running worker knows.
    pub fn placement(&self) -> Option<Arc<Placement>> {
        let workers = self.nodes.values().filter_map(Node::worker);
        let known = workers.map(|worker| worker.stream().head().state.placement.clone());
        known.max_by_key(|placement| placement.version)
    }

    fn watch_status(&self) {
        let (endpoint, voters) = (self.endpoint.clone(), self.shape.voter_addresses());
        let (network, latest) = (self.network.clone(), self.status.clone());
        self.outside.spawn(async move {
            loop {
                let asked = network.now();
                let status = weir_log::status(&endpoint, &voters).await;
                *latest.borrow_mut() = Some((asked, status));
                tokio::time::sleep(STATUS_INTERVAL).await;
            }
        });
    }

    /// The latest `weir status`, if it was asked for at `time` or later.
    pub fn status_since(&self, time: Millis) -> Option<LogStatus> {
        let latest = self.status.borrow();
        latest.as_ref().filter(|(asked, _)| *asked >= time).map(|(_, status)| status.clone())
    }

    pub fn now(&self) -> Millis {
        self.network.now()
    }

    pub fn run_for(&mut self, duration: Millis) {
        for _ in 0..duration {
            let now = self.network.tick();
            for node in self.nodes.values_mut() {
                node.run(now);
                if PANICKED.take() {
                    // This way, nothing that its other tasks have sent since will arrive.
                    node.power_off();
                    node.start(&self.shape, self.random.random());
                }
            }
            self.outside.run(now);
            if now.is_multiple_of(10)
                && let Some(placement) = self.placement()
                && placement.version > self.newest_placement.version
            {
                self.newest_placement = placement;
            }
        }
    }

    /// Fails if anything is known to have gone wrong.
    pub fn check(&mut self) -> Result<()> {
        (self.verdict_so_far)()?;
        let Some(editions) = &mut self.editions else { return Ok(()) };
        let mut workers = self.nodes.values().filter_map(Node::worker);
        workers.try_for_each(|worker| editions.compare(worker))
    }

    /// The sum of a counter over the nodes that run, since each last started.
    pub fn total(&self, metric: &str) -> u64 {
        let value = |line: &str| line.strip_prefix(metric)?.trim().parse::<u64>().ok();
        self.nodes.values().filter_map(|node| node.metrics().lines().find_map(value)).sum()
    }

    /// Runs until `attempt`, which is made every `interval`, succeeds. Fails with its last error.
    pub fn until<T>(
        &mut self,
        interval: Millis,
        mut attempt: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let deadline = self.now() + PATIENCE;
        loop {
            self.check()?;
            let outcome = attempt(self);
            if outcome.is_ok() || self.now() >= deadline {
                return outcome.with_context(|| format!("after {} s", PATIENCE / 1000));
            }
            self.run_for(interval);
        }
    }

    /// Runs a client's task to its end.
    pub fn perform<T: 'static>(
        &mut self,
        goal: &str,
        task: impl Future<Output = T> + 'static,
    ) -> Result<T> {
        let task = self.outside.spawn(task);
        self.join(goal, task)
    }

    pub fn join<T>(&mut self, goal: &str, mut task: JoinHandle<T>) -> Result<T> {
        let ended = |_: &mut Self| {
            (&mut task).now_or_never().with_context(|| format!("waiting until {goal}"))
        };
        Ok(self.until(10, ended)??)
    }
}
