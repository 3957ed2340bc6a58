//! One seed from start to finish: a cluster, clients under faults, then calm, and the verdict.

use std::cell::{Cell, RefCell};
use std::{io, ops::Range, rc::Rc, time::Duration};

use anyhow::{Result, bail, ensure};
use rand::Rng;
use tokio::time::Instant;
use weir_checker::{Config, Connect, Counts, Workload};
use weir_net::Socket;

use crate::convergence::{await_equal_replicas, await_health};
use crate::editions::Editions;
use crate::faults::{Fault, Nemesis, REPORTS_EXPIRE};
use crate::network::{Millis, Name, Network};
use crate::rollback::{back_up, take_voters_back};
use crate::shape::one_of;
use crate::world::World;

/// The least that the clients must get done: in the whole run, and once the cluster has healed.
pub const MIN_ROUNDS: u64 = 4;
const CALM_WRITES: u64 = 30;
/// Long enough for a round to end, unless a fault holds it up.
const ROUND_MS: Millis = 5000;
/// How long the clients go on once the cluster has healed, with no excuse for any error.
const CALM_MS: Millis = 4000;

/// What a run does, besides what its seed draws. The flags of the same names say more.
pub struct Options<'a> {
    pub faults: &'a [Fault],
    pub half_alive: bool,
    pub lose_the_log: bool,
    pub keeping: weir_worker::Keeping,
    pub checker_only: bool,
    pub only_contests: bool,
}

/// Runs a seed, and describes what it did. The description ends in a digest of all that clients saw.
pub fn run(seed: u64, options: &Options) -> Result<String> {
    let &Options { keeping, checker_only, only_contests, .. } = options;
    let mut world = World::new(seed, |shape| crate::shape::Shape { keeping, ..shape });
    world.editions = (!checker_only).then(Editions::default);
    tracing::info!("{:?}", world.shape);
    world.create_cluster()?;
    world.configure()?;
    let workload = set_up(&mut world, only_contests)?;
    let watched = workload.clone();
    world.verdict_so_far = Box::new(move || {
        watched.report().violations.into_iter().next().map_or(Ok(()), |broken| Err(broken.into()))
    });

    let error = match play(&mut world, &workload, options) {
        Err(error) if checker_only => error,
        outcome => return outcome,
    };
    // A quick check beside the rounds often fails first. The rounds under way still get their verdicts.
    world.run_for(ROUND_MS);
    let later = workload.report().violations.into_iter().skip(1);
    bail!("{error:#}{}", String::from_iter(later.map(|violation| format!("\n{violation}"))))
}

fn play(
    world: &mut World,
    workload: &Rc<Workload<Gateways>>,
    &Options { faults, half_alive, lose_the_log, only_contests, .. }: &Options,
) -> Result<String> {
    let first_disks = lose_the_log.then(|| back_up(world, world.voters()));
    let stop = Rc::new(Cell::new(false));
    world.calm_since.set(Some(world.now()));
    let clients = world.outside.spawn({
        let (workload, stop) = (workload.clone(), stop.clone());
        async move { workload.run(|| stop.get()).await }
    });
    let mut nemesis = Nemesis::new(world, faults);
    if half_alive {
        world.calm_since.set(None);
        crate::ailments::one_at_a_time(world)?;
        nemesis.add_ailments();
    }
    nemesis.rage(world)?;
    let faults = nemesis.faults;
    nemesis.relent(world)?;
    // Until then, `healthy` may rest on reports from before the last fault.
    world.run_for(REPORTS_EXPIRE);
    await_health(world)?;
    world.calm_since.update(|since| since.or(Some(world.now())));
    let contested = workload.report().counts.contested + CALM_WRITES;
    world.run_for(CALM_MS);
    if !only_contests {
        await_service(world, workload)?;
    }
    world.until(100, |_| {
        ensure!(workload.report().unanswered == 0, "statements are never answered");
        ensure!(workload.report().counts.contested >= contested, "the contests do not resume");
        Ok(())
    })?;
    stop.set(true);
    let patched = world.total("weir_view_cells_patched_total");
    world.join("the clients stop", clients)?;
    first_disks.map_or(Ok(()), |disks| take_voters_back(world, disks))?;
    let (settler, began) = (workload.clone(), world.now());
    let report = world.perform("all is read again", async move { settler.settle().await })?;
    tracing::info!("the last reading took {} ms", world.now() - began);
    report.verdict(if only_contests { 0 } else { MIN_ROUNDS })?;
    await_health(world)?;
    await_equal_replicas(world)?;

    let Counts { reads, writes, transactions, contested, migrations, .. } = report.counts;
    let shards = world.placement().map_or(0, |placement| placement.shard_count());
    let (shape, seconds, digest) = (&world.shape, world.now() / 1000, world.network.digest());
    Ok(format!(
        "{} voters, {} workers, {shards} shards, {seconds} s, {faults} faults, {reads} reads, {writes} writes, \
         {transactions} transactions, {contested} contested, {migrations} migrations, \
         {patched} cells patched, digest {digest:016x}",
        shape.voters, shape.workers
    ))
}

fn set_up(world: &mut World, only_contests: bool) -> Result<Rc<Workload<Gateways>>> {
    let gateways = Gateways::of(world);
    let config = Config {
        groups: one_of(&mut world.random, &[1, 1, 2]),
        kept_rounds: one_of(&mut world.random, &[2, 8]),
        // Enough rows for a long whole view, and for an index that is built in several pages.
        // At the least rate of backfill, an index on them would take longer than a run.
        ballast: one_of(&mut world.random, &[0, 6]) * usize::from(world.shape.backfill_rate >= 100),
        ballast_padding: 0,
        ballast_pause: Duration::from_millis(700),
        only_contests,
        ..Config::new(world.random.random())
    };
    world.perform("the schema is created", async move {
        let workload = Workload::new(gateways, config);
        workload.set_up().await?;
        Ok(Rc::new(workload))
    })?
}

/// Waits until the clients have had more writes acknowledged, and have done enough in all.
pub fn await_service(world: &mut World, workload: &Workload<Gateways>) -> Result<()> {
    let writes = workload.report().counts.writes + CALM_WRITES;
    world.until(100, |_| {
        let report = workload.report();
        ensure!(report.counts.writes >= writes, "writes do not resume");
        Ok(report.verdict(MIN_ROUNDS)?)
    })
}

pub struct Gateways {
    network: Network,
    roster: Rc<RefCell<Vec<usize>>>,
    calm_since: Rc<Cell<Option<Millis>>>,
}

impl Gateways {
    pub fn of(world: &World) -> Self {
        let (roster, calm_since) = (world.roster.clone(), world.calm_since.clone());
        Self { network: world.network.clone(), roster, calm_since }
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

    fn calm(&self) -> Option<Range<Instant>> {
        let length = Duration::from_millis(self.network.now() - self.calm_since.get()?);
        Some(Instant::now() - length..Instant::now())
    }
}
