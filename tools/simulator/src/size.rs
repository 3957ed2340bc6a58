//! A cluster of a given size forms, serves, migrates and loses a zone, while its traffic is counted.
//!
//! The clients do the same at every size, so whatever grows from one size to the next is the cost of
//! size itself. The checker's verdict applies as in any other run.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use weir_checker::{Config, Workload};

use crate::convergence::{await_equal_replicas, await_health};
use crate::network::{Millis, Name};
use crate::run::{Gateways, MIN_ROUNDS, await_service};
use crate::shape::Shape;
use crate::world::World;

/// The workers that clients connect to, spread evenly over the cluster.
const GATEWAYS: usize = 10;
const IDLE: Millis = 2000;
const BUSY: Millis = 4000;

pub fn run(seed: u64, workers: usize, zones: usize) -> Result<String> {
    let mut world = World::new(seed, |_| Shape::plain(workers, zones));
    let world = &mut world;
    world.create_cluster()?;
    await_health(world)?;
    println!("{workers} workers in {zones} zones formed in {} ms", world.now());
    // A step of one more than a multiple of the zones visits them all.
    let step = workers / GATEWAYS / zones * zones + 1;
    *world.roster.borrow_mut() = (0..workers).step_by(step).take(GATEWAYS).collect();
    world.configure()?;
    let workload = Rc::new(Workload::new(Gateways::of(world), Config::new(seed)));
    let founder = workload.clone();
    world.perform("the schema is created", async move { founder.set_up().await })??;
    await_health(world)?;
    count(world, "idle", IDLE);

    let stop = Rc::new(Cell::new(false));
    let clients = world.outside.spawn({
        let (workload, stop) = (workload.clone(), stop.clone());
        async move { workload.run(|| stop.get()).await }
    });
    count(world, "busy", BUSY);
    world.until(100, |_| {
        ensure!(workload.report().counts.migrations > 0, "no migration has ended");
        Ok(())
    })?;
    lose_zone(world, &workload)?;

    stop.set(true);
    world.join("the clients stop", clients)?;
    let report = world.perform("all is read again", async move { workload.settle().await })?;
    report.verdict(MIN_ROUNDS)?;
    await_equal_replicas(world)?;
    let counts = report.counts;
    let (reads, writes, migrations) = (counts.reads, counts.writes, counts.migrations);
    Ok(format!("{reads} reads, {writes} writes and {migrations} migrations were checked"))
}

/// Cuts the power of the first zone. Its workers never return, and its voter once the rest serve.
fn lose_zone(world: &mut World, workload: &Workload<Gateways>) -> Result<()> {
    let (lost_at, voter) = (world.now(), Name::Voter(0));
    let mut lost = world.workers();
    lost.retain(|&name| world.shape.zone_of(name) == world.shape.zone_of(voter));
    lost.iter().for_each(|&name| world.remove_worker(name).power_off());
    world.node(voter).power_off();
    await_service(world, workload).context("without a zone")?;
    let served_ms = world.now() - lost_at;
    world.start(voter);
    await_health(world)?;
    await_service(world, workload)?;
    let (lost, healed_ms) = (lost.len(), world.now() - lost_at);
    println!(
        "{lost} workers and a voter lost: serving after {served_ms} ms, whole after {healed_ms}"
    );
    Ok(())
}

/// What one node has sent and received, by metric and by kind of message.
#[derive(Default)]
struct Traffic(BTreeMap<(String, String), f64>);

impl Traffic {
    fn of(world: &World, name: Name) -> Traffic {
        let mut traffic = Traffic::default();
        for line in world.nodes[&name].metrics().lines() {
            let Some(sample) = line.strip_prefix("weir_net_") else { continue };
            let metric = sample.split(['_', ' ']).next().unwrap_or_default();
            let kind = sample.split('"').nth(1).unwrap_or_default();
            let value = sample.rsplit(' ').next().and_then(|value| value.parse::<f64>().ok());
            *traffic.0.entry((metric.into(), kind.into())).or_default() += value.expect("a number");
        }
        traffic
    }

    fn total(&self, metric: &str) -> f64 {
        self.0.iter().filter(|((name, _), _)| name == metric).map(|(_, value)| value).sum()
    }
}

/// Lets the cluster run, and prints each role's traffic per second, both ways together.
fn count(world: &mut World, title: &str, duration: Millis) {
    let before: BTreeMap<_, _> =
        world.nodes.keys().map(|&name| (name, Traffic::of(world, name))).collect();
    world.run_for(duration);
    let rates = |name: Name| {
        let mut traffic = Traffic::of(world, name);
        for (key, value) in traffic.0.iter_mut().filter(|(key, _)| key.0 != "connections") {
            *value = (*value - before[&name].0.get(key).unwrap_or(&0.0)) * 1000.0 / duration as f64;
        }
        traffic
    };
    for (role, names) in [("voter", world.voters()), ("worker", world.workers())] {
        let nodes: Vec<Traffic> = names.into_iter().map(rates).collect();
        let [messages, bytes, connections] = ["messages", "bytes", "connections"].map(|metric| {
            let totals = || nodes.iter().map(|node| node.total(metric));
            let mean = totals().sum::<f64>() / nodes.len() as f64;
            format!("{mean:.0} (most {:.0})", totals().fold(0.0, f64::max))
        });
        let mut kinds = BTreeMap::<&str, f64>::new();
        for ((_, kind), rate) in nodes.iter().flat_map(|n| &n.0).filter(|(k, _)| k.0 == "messages")
        {
            *kinds.entry(kind).or_default() += rate / nodes.len() as f64;
        }
        kinds.retain(|_, rate| *rate >= 0.5);
        println!(
            "{title} {role}: {messages} messages/s, {bytes} bytes/s, {connections} connections\n    {kinds:.0?}"
        );
    }
}
