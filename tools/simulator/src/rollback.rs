//! Scenes in which the log loses entries that were committed.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use weir_log::VoterStatus;

use crate::convergence::{await_equal_replicas, await_health};
use crate::network::{Millis, Name};
use crate::node::{Disk, Node};
use crate::scene::log_copies::copy_of;
use crate::scene::{execute, expect_refusal};
use crate::sql;
use crate::world::World;

/// Every store flushes within this time.
pub const FLUSHING: Millis = 16_000;
/// A copy of the log has synced an entry within this time.
pub const SYNCING: Millis = 300;
/// The log is trimmed past a position within this time, if most replicas have saved that.
pub const TRIMMING: Millis = 60_000;
pub const LAST_WRITES: &str = "the last writes may be on no";
/// A flush can take in an entry just before a crash, and before any copy has it. The voters then know of the loss.
pub const UNEVEN: &str = "not every shard has come as far";
const ROWS: usize = 50;

/// Adds rows whose `n` is `batch`.
fn insert(world: &mut World, batch: usize) -> Result<()> {
    insert_through(world, 0, batch)
}

pub fn insert_through(world: &mut World, worker: usize, batch: usize) -> Result<()> {
    execute(world, worker, &insertion(batch))
}

pub fn insertion(batch: usize) -> String {
    format!("INSERT INTO quiet SELECT {batch} * 100 + g, {batch} FROM generate_series(1, {ROWS}) g")
}

/// A statement that fails unless the table has just these batches.
pub fn has_only(batches: &[usize]) -> String {
    let (count, sum) = (batches.len() * ROWS, batches.iter().sum::<usize>() * ROWS);
    let check = format!("SELECT 1 / (count(*) = {count} AND sum(n) = {sum})::int FROM quiet");
    format!("SET weir.consistency = 'strict'; {check}")
}

pub fn back_up(world: &World, names: Vec<Name>) -> Vec<(Name, Disk)> {
    names.into_iter().map(|name| (name, world.nodes[&name].disk.backup())).collect()
}

/// Starts nodes on other disks, and on other machines. So no receipt shows that a voter's disk has gone back.
pub fn restore(world: &mut World, disks: Vec<(Name, Disk)>) {
    disks.iter().for_each(|(name, _)| _ = world.node(*name).leave());
    for (name, disk) in disks {
        world.node(name).disk = disk;
        world.start(name);
    }
}

/// The voters that say that they are waiting to hear from `worker`.
pub fn waiting_for(world: &World, worker: Name) -> Vec<Name> {
    let (status, worker) = (world.status_since(0), world.address_of(worker));
    let awaits =
        |it: &&VoterStatus| it.awaited_workers.iter().any(|it| it.as_str() == worker.as_str());
    let waiting = Vec::from_iter(status.iter().flat_map(|it| &it.voters).filter(awaits));
    let waits = |voter: &Name| waiting.iter().any(|it| it.address == voter.address());
    world.voters().into_iter().filter(waits).collect()
}

/// Does as `weir status` advises, and runs `weir forget` on each destroyed worker that the voters must wait for.
///
/// They must only if most of them are recovering, and no worker has ever heard that its shards had all gone elsewhere.
/// In any other case the cluster has to heal with no operator.
pub fn forget_the_awaited(world: &mut World) {
    for worker in world.removed_workers() {
        let voters = world.status_since(0).map(|status| status.voters).unwrap_or_default();
        // One that is being replaced is out of the operator's reach, so the status does not show that it is recovering.
        let recovering = world.nodes.iter().filter(|(name, node)| {
            node.is_recovering_voter() && voters.iter().any(|it| it.address == name.address())
        });
        let placement = &world.newest_placement;
        let may_be_furthest = placement.worker_at(&world.address_of(worker)).is_some_and(|id| {
            let member = &placement.workers[&id];
            placement.shards_of(id).next().is_some() || (member.up && !member.draining)
        });
        if recovering.count() * 2 > voters.len()
            && may_be_furthest
            && !waiting_for(world, worker).is_empty()
        {
            let forgetting = forgetting(world, worker);
            world.outside.spawn(forgetting);
        }
    }
}

/// Runs `weir forget`, and gives its outcome.
pub fn forget(world: &mut World, worker: Name) -> Result<Result<()>> {
    let forgetting = forgetting(world, worker);
    world.perform("it is forgotten", forgetting)
}

fn forgetting(world: &World, worker: Name) -> impl Future<Output = Result<()>> + use<> {
    tracing::info!("{worker} is to be forgotten");
    let (endpoint, voters) = (world.endpoint.clone(), world.shape.voter_addresses());
    let worker = world.address_of(worker).location();
    async move { Ok(weir_log::forget(&endpoint, &voters, worker).await?) }
}

/// Runs `weir forget --moved`.
pub fn forgetting_moved(world: &World) -> impl Future<Output = Result<()>> + use<> {
    let (endpoint, voters) = (world.endpoint.clone(), world.shape.voter_addresses());
    async move { Ok(weir_log::forget_moved(&endpoint, &voters).await.map(drop)?) }
}

/// Checks that every voter waits for `worker`, and forces them to go on without it.
pub fn force_past(world: &mut World, worker: Name) -> Result<()> {
    ensure!(waiting_for(world, worker) == world.voters(), "some voter does not wait for {worker}");
    force(world);
    Ok(())
}

/// Voters that are forced past a worker first let the receipts of their earlier lives lapse.
pub fn await_leader(world: &mut World) -> Result<()> {
    world.until(100, |world| {
        world.nodes.values().any(Node::leads).then_some(()).context("nobody leads")
    })
}

pub fn force(world: &mut World) {
    for voter in world.voters() {
        let endpoint = world.endpoint.clone();
        world
            .outside
            .spawn(async move { weir_log::force_recovery(&endpoint, &voter.address()).await });
    }
}

/// Crashes the workers one by one, and then the voters, which start again on `old` disks. One that had none then gets an empty one.
pub fn take_voters_back(world: &mut World, old: Vec<(Name, Disk)>) -> Result<()> {
    world.calm_since.set(None);
    let mut workers = world.workers();
    workers.shuffle(&mut world.random);
    for &worker in &workers {
        let pause = world.random.random_range(SYNCING..3000);
        world.run_for(pause);
        world.node(worker).power_off();
    }
    let disk_of = |voter| old.iter().find(|(name, _)| *name == voter).map(|(_, disk)| disk.clone());
    let voters = world.voters().into_iter();
    let disks =
        Vec::from_iter(voters.map(|it| (it, disk_of(it).unwrap_or_else(|| Disk::empty(it, 0)))));
    restore(world, disks);
    workers.into_iter().for_each(|worker| world.start(worker));
    await_health(world)
}

pub fn rolled_back_log(world: &mut World) -> Result<String> {
    world.node(Name::Worker(3)).kill();
    world.run_for(2000);
    let old = back_up(world, world.voters());
    insert(world, 1)?;
    world.run_for(3000);
    restore(world, old);
    world.start(Name::Worker(3));
    await_health(world)?;
    insert(world, 2)?;
    (0..4).try_for_each(|worker| execute(world, worker, &has_only(&[1, 2])))?;
    await_equal_replicas(world).map(|()| "nothing was lost".to_owned())
}

pub fn uneven_workers(world: &mut World) -> Result<String> {
    let old = back_up(world, world.voters());
    let empty = Vec::from_iter(world.voters().into_iter().map(|it| (it, Disk::empty(it, 0))));
    for (batch, disks) in (1..).zip([old, empty]) {
        insert(world, batch)?;
        for worker in world.workers() {
            world.run_for(FLUSHING);
            world.node(worker).kill();
        }
        restore(world, disks);
        world.workers().into_iter().for_each(|worker| world.start(worker));
        await_health(world)?;
        (0..4).try_for_each(|worker| execute(world, worker, &has_only(&[1, 2][..batch])))?;
    }
    await_equal_replicas(world).map(|()| "nothing was lost".to_owned())
}

/// Checks that voters on empty disks wait, since a worker has lost its disk too, and forces them to go on.
pub fn force_past_last_writes(world: &mut World) -> Result<()> {
    expect_wait(world, &[LAST_WRITES]).map(|()| force(world))
}

/// Checks that every voter waits, and gives one of these `reasons`.
pub fn expect_wait(world: &mut World, reasons: &[&str]) -> Result<()> {
    world.run_for(45_000);
    let status = world.status_since(0).context("there is no status")?;
    let waiting =
        status.problems.iter().filter(|it| reasons.iter().any(|reason| it.contains(reason)));
    ensure!(waiting.count() == world.voters().len(), "some voter does not wait: {status:?}");
    Ok(())
}

pub fn voters_on_other_folders(world: &mut World) -> Result<String> {
    let copy = |(name, disk)| match disk {
        Disk::Log(disk) => (name, Disk::Log(disk.copy_of_files())),
        Disk::Store(..) => unreachable!("a voter"),
    };
    let old = Vec::from_iter(back_up(world, world.voters()).into_iter().map(copy));
    let empty = Vec::from_iter(world.voters().into_iter().map(|it| (it, Disk::empty(it, 0))));
    for (batch, disks) in (1..).zip([empty, old]) {
        world.run_for(FLUSHING);
        insert(world, batch)?;
        world.nodes.values_mut().for_each(|node| node.kill());
        let own = back_up(world, world.voters());
        // With every worker's copy of the log, the voters would not need their own.
        copy_of(world, 0).wipe();
        restore(world, disks);
        world.workers().into_iter().for_each(|worker| world.start(worker));
        expect_wait(world, &[LAST_WRITES, UNEVEN])?;
        expect_refusal(world, 0, "SELECT * FROM quiet")?;
        restore(world, own);
        await_health(world)?;
        (0..4).try_for_each(|worker| execute(world, worker, &has_only(&[1, 2][..batch])))?;
    }
    await_equal_replicas(world).map(|()| "the voters waited for their own folders".to_owned())
}

pub fn lone_worker_ahead(world: &mut World) -> Result<String> {
    let ahead = Name::Worker(3);
    insert(world, 1)?;
    world.run_for(FLUSHING);
    let old = back_up(world, world.nodes.keys().copied().filter(|&name| name != ahead).collect());
    insert(world, 2)?;
    world.run_for(FLUSHING);
    world.node(ahead).kill();
    restore(world, old);
    world.start(ahead);
    world.run_for(45_000);
    let status = world.status_since(0).context("there is no status")?;
    let is_named = status.problems.concat().contains(&format!("{} is at", ahead.address()));
    ensure!(status.leader.is_none() && is_named, "its writes were given up unforced: {status:?}");
    force(world);
    world.run_for(20_000);
    (0..3).try_for_each(|worker| execute(world, worker, &has_only(&[1])))?;
    Ok("the voters waited to be forced".to_owned())
}

/// Like [`insert`], by a staged write.
fn stage(world: &mut World, batch: usize) -> Result<()> {
    let ids = batch * 100..batch * 100 + ROWS;
    world.perform("the load", sql::load(world.network.clone(), Name::Worker(3), ids, batch))?
}

/// Each shard of the write has three replicas, so some of its rows are on none of the copies, and not at the worker that runs.
pub fn old_workers_meet_a_load(world: &mut World) -> Result<String> {
    let running = Name::Worker(3);
    insert(world, 1)?;
    world.run_for(FLUSHING);
    let old = back_up(world, world.nodes.keys().copied().filter(|&it| it != running).collect());
    stage(world, 3)?;
    insert(world, 2)?;
    restore(world, old);
    world.run_for(45_000);
    let status = world.status_since(0).context("there is no status")?;
    ensure!(status.leader.is_none(), "its writes were given up unforced: {status:?}");
    force(world);
    world.run_for(20_000);
    (0..3).try_for_each(|worker| execute(world, worker, &has_only(&[1])))?;
    Ok("the copies kept their shards".to_owned())
}

/// Three workers crash when they have staged a write, and have yet to save the entry that applies it.
pub fn staged_rows_outlast_the_log(world: &mut World) -> Result<String> {
    insert(world, 1)?;
    world.run_for(FLUSHING);
    let old = back_up(world, world.voters());
    stage(world, 3)?;
    let [first, crashed] = [(); 2].map(|()| back_up(world, (0..3).map(Name::Worker).collect()));
    insert(world, 2)?;
    world.run_for(500);
    // The voters could take the entry from the last worker themselves, so at first there are none.
    world.voters().into_iter().for_each(|voter| world.node(voter).kill());
    restore(world, first);
    world.until(100, |world| {
        let head = |name| Some(world.nodes[&name].worker()?.stream().head().position);
        let heads = Vec::from_iter(world.workers().into_iter().map(head));
        ensure!(heads.iter().all(|it| *it == heads[3]), "some stop before the load: {heads:?}");
        Ok(())
    })?;
    restore(world, old.into_iter().chain(crashed).collect());
    await_health(world)?;
    (0..4).try_for_each(|worker| execute(world, worker, &has_only(&[1, 2, 3])))?;
    await_equal_replicas(world).map(|()| "nothing was lost".to_owned())
}

/// Every worker goes back to before a staged write, and the disks that have it return only much later.
pub fn last_rows_return(world: &mut World) -> Result<String> {
    let first = Name::Worker(0);
    insert(world, 1)?;
    world.run_for(FLUSHING);
    let left_behind = back_up(world, vec![first]);
    world.run_for(TRIMMING);
    let without = back_up(world, world.workers());
    stage(world, 3)?;
    world.run_for(FLUSHING);
    let with = back_up(world, world.workers());
    restore(world, without);
    world.run_for(TRIMMING);
    expect_refusal(world, 0, "SELECT count(*) FROM quiet")?;

    restore(world, left_behind);
    world.run_for(FLUSHING);
    let is_kept = world.nodes[&first].metrics().contains("store_rebuilds_total 0");
    ensure!(is_kept, "a store was emptied on the word of peers that lack rows");

    restore(world, with);
    await_health(world)?;
    (0..4).try_for_each(|worker| execute(world, worker, &has_only(&[1, 3])))?;
    await_equal_replicas(world).map(|()| "the rows came back".to_owned())
}

pub fn diverged_worker(world: &mut World) -> Result<String> {
    let diverged = Name::Worker(3);
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    let old =
        back_up(world, world.nodes.keys().copied().filter(|&name| name != diverged).collect());
    insert(world, 1)?;
    world.run_for(FLUSHING);
    world.node(diverged).kill();
    restore(world, old);
    world.run_for(5000);
    force_past(world, diverged)?;
    await_leader(world)?;
    world.run_for(5000);
    insert(world, 2)?;
    world.run_for(FLUSHING);

    // At first it reaches only the workers, one of which has every reason to copy from it.
    let links = world.voters().into_iter().flat_map(|voter| [(voter, diverged), (diverged, voter)]);
    let links = Vec::from_iter(links);
    links.iter().for_each(|&link| world.network.cut(link));
    world.start(diverged);
    restore(world, vec![(Name::Worker(2), Disk::empty(Name::Worker(2), 0))]);
    world.run_for(FLUSHING);
    let stream = world.nodes[&diverged].worker().context("it has started")?.stream().clone();
    let head = stream.head().position;
    ensure!(stream.is_cut_off(), "workers of the new epoch still answer it");
    (0..3).try_for_each(|worker| execute(world, worker, &has_only(&[2])))?;
    expect_refusal(world, 3, "SELECT * FROM quiet")?;

    links.iter().for_each(|&link| world.network.mend(link));
    world.run_for(5000);
    expect_refusal(world, 3, "SELECT * FROM quiet")?;
    expect_refusal(world, 3, "INSERT INTO quiet VALUES (0, 0)")?;
    let parting = stream.parting().context("it has not noticed")?;
    ensure!(parting.head == head && parting.may_start_over, "{parting:?}");
    let problems = world.status_since(0).context("there is no status")?.problems;
    ensure!(problems.iter().any(|it| it.contains("the log has lost")), "{problems:?}");
    let metrics = world.nodes[&diverged].metrics();
    ensure!(metrics.contains("store_rebuilds_total 0"), "it has emptied its store");

    // What `weir node` does then.
    drop(stream);
    restore(world, vec![(diverged, Disk::empty(diverged, 0))]);
    await_health(world)?;
    execute(world, 3, &has_only(&[2]))?;
    await_equal_replicas(world).map(|()| format!("it had diverged by position {head}"))
}
