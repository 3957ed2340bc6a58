//! Workers' folders that are started at other addresses, or twice.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tokio_postgres::error::SqlState;
use weir_cluster::WorkerId;
use weir_types::ShardId;

use super::{execute, expect_refusal, links_of};
use crate::convergence::{await_equal_replicas, await_health};
use crate::faults::{LEASE, REPORTS_EXPIRE};
use crate::network::Name;
use crate::node::Disk;
use crate::rollback::{FLUSHING, back_up, force_past_last_writes, restore};
use crate::sql;
use crate::world::World;

/// Divides by zero unless every row is there.
const COUNT: &str =
    "SET weir.consistency = 'strict'; SELECT 1 / (count(*) = 2000)::int FROM busy WHERE n >= 0";

/// Each member's shards.
fn shards(world: &World) -> BTreeMap<WorkerId, Vec<ShardId>> {
    let placement = &world.newest_placement;
    placement.workers.keys().map(|&it| (it, placement.shards_of(it).collect())).collect()
}

fn start_at_port(world: &mut World, port: u16) {
    let workers = world.workers();
    workers.iter().for_each(|&name| world.node(name).kill());
    for name in workers {
        world.relocate(name, name.location(port));
        world.start(name);
    }
}

/// Waits for health, and checks that every worker has every row.
fn check_rows(world: &mut World) -> Result<()> {
    world.run_for(REPORTS_EXPIRE);
    await_health(world)?;
    let numbers = world.roster.borrow().clone();
    numbers.into_iter().try_for_each(|worker| execute(world, worker, COUNT))
}

pub fn there_and_back(world: &mut World) -> Result<String> {
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    world.run_for(FLUSHING);
    let before = shards(world);
    start_at_port(world, 1);
    let began = world.now();
    world.until(50, |world| execute(world, 0, COUNT))?;
    let outage = world.now() - began;
    ensure!(outage < 5000, "the rows were served only after {outage} ms");
    // Each store now replays the moves, and some of them are cut short.
    for port in [0, 2, 1, 0] {
        start_at_port(world, port);
        let stay = world.random.random_range(0..5000);
        world.run_for(stay);
    }
    check_rows(world)?;
    ensure!(shards(world) == before, "shards have moved with the workers");
    execute(world, 1, "CREATE INDEX ON busy (n)")?;
    await_equal_replicas(world).map(|()| format!("all rows were served after {outage} ms"))
}

pub fn swaps(world: &mut World) -> Result<String> {
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    world.run_for(FLUSHING);
    let [a, b, c, d] = [0, 1, 2, 3].map(Name::Worker);
    let (before, old_voters) = (shards(world), back_up(world, world.voters()));
    [a, b].into_iter().for_each(|name| world.node(name).kill());
    world.swap_locations(a, b);
    [a, b].into_iter().for_each(|name| world.start(name));
    check_rows(world)?;
    ensure!(shards(world) == before && world.total("weir_store_rows_copied_total") == 0);

    // An empty folder takes the place of the member that is at its address now.
    restore(world, vec![(a, Disk::empty(a, 0))]);
    check_rows(world)?;
    ensure!(shards(world) == before, "the empty folder is a new member");

    // So it does if the voters' logs are from before the swap, or empty.
    let empty = Vec::from_iter(world.voters().into_iter().map(|it| (it, Disk::empty(it, 0))));
    for (mut disks, are_empty) in [(old_voters, false), (empty, true)] {
        world.run_for(FLUSHING);
        disks.push((a, Disk::empty(a, 0)));
        restore(world, disks);
        if are_empty {
            force_past_last_writes(world)?;
        }
        check_rows(world)?;
        ensure!(shards(world) == before, "the empty folder went by an old log");
    }

    // One at an address that a member has left is a new member.
    world.node(c).kill();
    world.relocate(c, c.location(1));
    world.start(c);
    check_rows(world)?;
    let newcomer = world.add_worker();
    world.node(newcomer).kill();
    world.relocate(newcomer, c.address());
    world.start(newcomer);
    check_rows(world)?;

    // A member whose address another takes is given up on, like any that is silent.
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '4s'")?;
    world.remove_worker(d).kill();
    world.node(b).kill();
    world.relocate(b, d.address());
    world.start(b);
    check_rows(world)?;
    await_equal_replicas(world).map(|()| "each folder was one member".to_owned())
}

pub fn without_the_log(world: &mut World) -> Result<String> {
    let old = back_up(world, world.voters());
    execute(world, 0, "INSERT INTO quiet VALUES (1, 0)")?;
    let empty = Vec::from_iter(world.voters().into_iter().map(|it| (it, Disk::empty(it, 0))));
    for (port, disks) in [(1, None), (2, Some(old)), (1, Some(empty))] {
        world.run_for(FLUSHING);
        let disks = disks.unwrap_or_else(|| back_up(world, world.voters()));
        // The stores stop at one position.
        world.voters().into_iter().for_each(|voter| world.node(voter).kill());
        world.run_for(FLUSHING);
        start_at_port(world, port);
        world.run_for(2000);
        restore(world, disks);
        check_rows(world)?;
        execute(world, 0, "SELECT 1 / count(*) FROM quiet")?;
    }
    await_equal_replicas(world).map(|()| "the voters found the workers each time".to_owned())
}

pub fn copy_beside_original(world: &mut World) -> Result<String> {
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    world.run_for(FLUSHING);
    let (original, network) = (Name::Worker(3), world.network.clone());
    let (holder, end) = world.perform("the session has its lock", async move {
        let (client, end) = sql::connect_with_end(&network, original, "weir").await?;
        // Its temporary table hides a lasting one.
        client
            .batch_execute("CREATE TEMP TABLE quiet (id int); SELECT pg_advisory_lock(1)")
            .await?;
        anyhow::Ok((client, end))
    })??;
    let (before, disk) = (shards(world), world.nodes[&original].disk.backup());
    let copy = world.add_worker_on(disk);
    let is_member = |world: &World, name| {
        let is_there = world.newest_placement.worker_at(&world.address_of(name)).is_some();
        ensure!(is_there && shards(world).keys().eq(before.keys()), "{name} is not the member");
        Ok(())
    };
    let is_locked = "SELECT 1 / (NOT pg_try_advisory_xact_lock(1))::int";
    world.run_for(LEASE + 2000);
    is_member(world, original)?;
    execute(world, 0, is_locked)?;
    expect_refusal(world, 4, is_locked)?;
    execute(world, 0, "SELECT 1 / (count(*) = 2)::int FROM pg_class WHERE relname = 'quiet'")?;
    let status = world.status_since(0).and_then(|it| it.cluster).context("there is no leader")?;
    ensure!(status.warnings.concat().contains("copies of one member"), "{status:?}");
    ensure!(status.healthy && !world.nodes[&copy].is_ready());

    // The copy takes the place of a silent original, but not its locks.
    let links = links_of(world, original);
    links.iter().for_each(|&link| world.network.cut(link));
    world.until(100, |world| is_member(world, copy))?;
    execute(world, 4, is_locked)?;
    world.run_for(4000);
    links.iter().for_each(|&link| world.network.mend(link));
    world.run_for(4000);
    is_member(world, copy)?;
    ensure!(!world.nodes[&original].is_ready());
    let read =
        world.perform("it reads", async move { holder.batch_execute("TABLE quiet").await })?;
    // If its lease has run out before the links were back, it has been ended already.
    let read = match read {
        Err(error) if error.is_closed() => world.join("the connection ends", end)?,
        read => read,
    };
    let code = read.as_ref().err().and_then(tokio_postgres::Error::code);
    ensure!(code == Some(&SqlState::ADMIN_SHUTDOWN), "it outlived its temporary table: {read:?}");

    world.remove_worker(copy).kill();
    check_rows(world)?;
    is_member(world, original)?;
    await_equal_replicas(world).map(|()| "one of the two was the member at a time".to_owned())
}

pub fn writer_loses_its_place(world: &mut World) -> Result<String> {
    world.run_for(FLUSHING);
    let (original, network) = (Name::Worker(3), world.network.clone());
    let copy = world.add_worker_on(world.nodes[&original].disk.backup());
    let writer = world.perform("a block is open", async move {
        let writer = sql::connect(&network, original).await?;
        writer.batch_execute("BEGIN; INSERT INTO quiet (id) VALUES (-1)").await?;
        anyhow::Ok(writer)
    })??;
    let links = links_of(world, original);
    links.iter().for_each(|&link| world.network.cut(link));
    world.until(100, |world| {
        let place = world.newest_placement.worker_at(&world.address_of(copy));
        place.map(drop).context("the copy is not the member")
    })?;
    let change = "ALTER TABLE quiet ALTER n SET DEFAULT 1".to_owned();
    let change = world.outside.spawn(sql::execute(world.network.clone(), Name::Worker(0), change));
    world.run_for(1000);
    links.iter().for_each(|&link| world.network.mend(link));
    world.run_for(2000);
    world.perform("the block ends", async move { writer.batch_execute("COMMIT").await })??;
    world.join("the change ends", change)??;
    Ok("the block committed first".to_owned())
}
