//! One seed from start to finish: a cluster, clients under faults, then calm, and the verdict.

use std::cell::{Cell, RefCell};
use std::{io, rc::Rc};

use anyhow::{Result, ensure};
use rand::Rng;
use weir_checker::{Config, Connect, Counts, Workload};
use weir_net::Socket;

use crate::convergence::{await_equal_replicas, await_health};
use crate::faults::{Fault, Nemesis};
use crate::network::{Millis, Name, Network};
use crate::shape::one_of;
use crate::world::World;

/// Long enough for the log to be truncated, and for a worker to be given up and rebuilt.
const STORM: Millis = 30_000;
/// The least that the clients must get done: in the whole run, and once the cluster has healed.
const MIN_ROUNDS: u64 = 4;
const CALM_WRITES: u64 = 30;

/// Runs a seed, and describes what it did. The description ends in a digest of all that clients saw.
pub fn run(seed: u64, faults: &[Fault]) -> Result<String> {
    let mut world = World::new(seed);
    tracing::info!("{:?}", world.shape);
    world.create_cluster()?;
    let workload = set_up(&mut world)?;

    let stop = Rc::new(Cell::new(false));
    let clients = world.outside.spawn({
        let (workload, stop) = (workload.clone(), stop.clone());
        async move { workload.run(|| stop.get()).await }
    });
    let (mut nemesis, end) = (Nemesis::new(&mut world, faults), world.now() + STORM);
    nemesis.rage(&mut world, |world| world.now() >= end || check(&workload).is_err());
    check(&workload)?;

    let faults = nemesis.faults;
    let calm = nemesis.relent(&mut world).and_then(|()| resume_service(&mut world, &workload));
    // A broken promise stops the clients, and so is the cause of whatever else went wrong.
    check(&workload).and(calm)?;
    stop.set(true);
    world.join("the clients stop", clients)?;
    let report = world.perform("all is read again", async move { workload.settle().await })?;
    report.verdict(MIN_ROUNDS)?;
    await_health(&mut world)?;
    await_equal_replicas(&mut world)?;

    let Counts { reads, writes, transactions, migrations, .. } = report.counts;
    let (shape, seconds, digest) = (&world.shape, world.now() / 1000, world.network.digest());
    Ok(format!(
        "{} voters, {} workers, {seconds} s, {faults} faults, {reads} reads, {writes} writes, \
         {transactions} transactions, {migrations} migrations, digest {digest:016x}",
        shape.voters, shape.workers
    ))
}

fn set_up(world: &mut World) -> Result<Rc<Workload<Gateways>>> {
    let gateways = Gateways::of(world);
    let config = Config {
        groups: one_of(&mut world.random, &[1, 1, 2]),
        kept_rounds: one_of(&mut world.random, &[2, 8]),
        ..Config::new(world.random.random())
    };
    let give_up =
        format!("ALTER SYSTEM SET weir.give_up_after = '{}s'", world.shape.give_up_after_s);
    world.perform("the schema is created", async move {
        let mut login = tokio_postgres::Config::new();
        let socket = gateways.connect(0).await?;
        let login = login.user("weir").dbname("weir").connect_raw(socket, tokio_postgres::NoTls);
        let (client, connection) = login.await?;
        tokio::spawn(connection);
        client.batch_execute(&give_up).await?;

        let workload = Workload::new(gateways, config);
        workload.set_up().await?;
        Ok(Rc::new(workload))
    })?
}

/// Waits until the cluster is healthy, and then until the clients have had some work done.
fn resume_service(world: &mut World, workload: &Workload<Gateways>) -> Result<()> {
    await_health(world)?;
    let writes = workload.report().counts.writes + CALM_WRITES;
    world.until(100, |_| {
        let report = workload.report();
        if report.violations.is_empty() {
            ensure!(report.counts.writes >= writes, "writes do not resume");
            report.verdict(MIN_ROUNDS)?;
        }
        Ok(())
    })
}

/// Fails if a promise has been broken so far.
fn check(workload: &Workload<Gateways>) -> Result<()> {
    workload.report().violations.into_iter().next().map_or(Ok(()), |broken| Err(broken.into()))
}

pub struct Gateways {
    network: Network,
    roster: Rc<RefCell<Vec<usize>>>,
}

impl Gateways {
    pub fn of(world: &World) -> Self {
        Self { network: world.network.clone(), roster: world.roster.clone() }
    }
}

impl Connect for Gateways {
    type Stream = Box<dyn Socket>;

    fn workers(&self) -> Vec<usize> {
        self.roster.borrow().clone()
    }

    async fn connect(&self, worker: usize) -> io::Result<Self::Stream> {
        self.network.connect(Name::Outside, &Name::Worker(worker).sql_address()).await
    }
}
