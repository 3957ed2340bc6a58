//! Kills one kind of node at one step of one kind of migration. Consecutive seeds try every
//! combination in turn, each on a cluster of its own.

use std::cell::Cell;
use std::rc::Rc;

use anyhow::{Error, Result, ensure};
use rand::Rng;
use weir_checker::{CHANGES, Change, Drill};
use weir_net::Address;

use crate::convergence::{await_equal_replicas, await_health};
use crate::network::{Millis, Name};
use crate::run::Gateways;
use crate::shape::Shape;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// The statement is on its way to the log.
    Sent,
    Declared,
    /// Rows are being moved.
    Midway,
    /// It is being checked, built or warmed. A load has sent all its rows, and those are being checked.
    Backfilled,
    /// One worker has heard of its end, and the client has not.
    Ended,
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Leader,
    /// All of them, while the workers run on.
    Voters,
    /// The worker that runs the statement.
    Gateway,
    /// The worker that sees migrations through.
    Driver,
    /// One that only stores rows and builds views.
    Backfiller,
    All,
}

const STEPS: [Step; 5] = [Step::Sent, Step::Declared, Step::Midway, Step::Backfilled, Step::Ended];
/// A seed is played once for each victim of its group.
const VICTIMS: [&[Victim]; 5] = [
    &[Victim::Leader, Victim::Voters],
    &[Victim::Gateway],
    &[Victim::Driver],
    &[Victim::Backfiller],
    &[Victim::All],
];
const MIDWAY_AFTER: Millis = 150;

pub fn run(seed: u64) -> Result<String> {
    let (rest, change) = (seed as usize / CHANGES.len(), CHANGES[seed as usize % CHANGES.len()]);
    // The step turns with the victim too, so that a short run of seeds has some of each.
    let (victims, step) = (
        VICTIMS[rest % VICTIMS.len()],
        STEPS[(rest / VICTIMS.len() + rest + seed as usize % CHANGES.len()) % STEPS.len()],
    );
    // The large COPY does not fit in the least memory that a seed can draw.
    let roomy = |shape| Shape { worker_memory_bytes: 64 << 20, ..shape };
    let endings = victims.iter().map(|&victim| {
        let title = format!("{}, {victim:?} killed when {step:?}", change.name);
        let ending = play(&mut World::new(seed, roomy), change, step, victim);
        ending.map(|ending| format!("{title}: {ending}")).map_err(|error| error.context(title))
    });
    Ok(endings.collect::<Result<Vec<_>>>()?.join("; "))
}

fn play(world: &mut World, change: Change, step: Step, victim: Victim) -> Result<String> {
    world.create_cluster()?;
    await_health(world)?;
    let set_up = Drill::set_up(Gateways::of(world), change);
    let drill = Rc::new(world.perform("the tables are made", set_up)?.map_err(Error::msg)?);
    let stop = Rc::new(Cell::new(false));
    let writer = world.outside.spawn({
        let (drill, stop) = (drill.clone(), stop.clone());
        async move { drill.write(|| stop.get()).await }
    });
    let [driver, gateway, backfiller] = cast(world);
    let Name::Worker(number) = gateway else { unreachable!("it is a worker") };
    let statement = world.outside.spawn({
        let drill = drill.clone();
        async move { drill.attempt(number).await }
    });

    let reached = await_step(world, step)?;
    let victims = match victim {
        Victim::Leader => {
            world.voters().into_iter().filter(|name| world.nodes[name].leads()).collect()
        }
        Victim::Voters => world.voters(),
        Victim::Gateway => vec![gateway],
        Victim::Driver => vec![driver],
        Victim::Backfiller => vec![backfiller],
        Victim::All => world.nodes.keys().copied().collect(),
    };
    victims.iter().for_each(|&name| world.node(name).kill());
    let away = world.random.random_range(0..5000);
    world.run_for(away);
    victims.iter().for_each(|&name| world.start(name));

    let told = world.join("the statement ends", statement)?;
    await_health(world)?;
    stop.set(true);
    world.join("the writer stops", writer)?;
    await_equal_replicas(world)?;
    let verdict = world.perform("all is read again", {
        let told = told.clone();
        async move { drill.verify(&told).await }
    });
    let ending = if verdict?.map_err(Error::msg)? { "complete" } else { "absent" };
    Ok(format!("reached {reached:?}, told {told:?}, {ending}"))
}

/// Three different workers, of which the first is the driver.
fn cast(world: &World) -> [Name; 3] {
    let placement = world.placement().expect("the cluster is healthy");
    let at =
        |address: &Address| world.workers().into_iter().find(|name| name.address() == *address);
    let mut names = placement.workers.values().filter_map(|member| at(&member.address));
    [(); 3].map(|()| names.next().expect("a cluster has three workers"))
}

/// Runs until the change is at `step`, or at the next one that it has. Says which.
fn await_step(world: &mut World, step: Step) -> Result<Step> {
    let newest = |world: &World| {
        let heads = world.nodes.values().filter_map(|node| Some(node.worker()?.stream().head()));
        heads.max_by_key(|head| head.position).expect("the workers run").state.clone()
    };
    let (version, mut declared_at) = (newest(world).catalog.version(), None);
    let latency = world.shape.max_latency;
    let sending = world.random.random_range(2 * latency..10 * latency);
    let sent_at = world.now() + sending;
    let mut closing_at = None;
    world.until(1, |world| {
        let state = newest(world);
        let reached = match state.migrations.values().next() {
            None if state.catalog.version() == version => Step::Sent,
            None => Step::Ended,
            Some(running) => {
                let age = world.now() - *declared_at.get_or_insert(world.now());
                // A load has no backfill, and stages its rows instead.
                let is_staging = running.backfills.is_empty() && running.migration.holder.is_some();
                // Its check is several round trips, any of which may be the one that is cut short.
                let is_checking = running.loaded.closing
                    && world.now() - *closing_at.get_or_insert(world.now()) + 2 * latency
                        >= sending;
                match age {
                    _ if is_checking => Step::Backfilled,
                    0 => Step::Declared,
                    _ if running.is_backfilled() && !is_staging => Step::Backfilled,
                    1..MIDWAY_AFTER => Step::Declared,
                    _ => Step::Midway,
                }
            }
        };
        ensure!(
            reached >= step && (reached > Step::Sent || world.now() >= sent_at),
            "it is {reached:?}"
        );
        Ok(reached)
    })
}
