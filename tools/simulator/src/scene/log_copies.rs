//! Scenes in which the voters get their log back from the workers' copies of it.
//!
//! There are four workers. Three keep copies, for as long as they are up. The *spare* does not, and has only some of the shards.

use std::io;

use anyhow::{Context, Result, ensure};
use weir_log::{LogDisk, SimulatedDisk};

use super::execute;
use crate::convergence::{await_equal_replicas, await_health};
use crate::network::{Millis, Name};
use crate::node::Disk;
use crate::rollback::{
    FLUSHING, SYNCING, await_leader, back_up, force_past, has_only, insert_through, restore,
};
use crate::world::World;

/// A new copy reaches back to the voters' cut within this time, even if that stands still.
const BACKFILLING: Millis = 40_000;

pub fn copy_of(world: &World, worker: usize) -> SimulatedDisk {
    let Disk::Store(_, copy) = &world.nodes[&Name::Worker(worker)].disk else { unreachable!() };
    copy.clone()
}

/// The numbers of the workers that keep copies, and that of the spare.
pub fn cast(world: &mut World) -> Result<([usize; 3], usize)> {
    world.run_for(SYNCING);
    let (copiers, spare): (Vec<_>, Vec<_>) = (0..4).partition(|&it| copy_of(world, it).bytes() > 0);
    Ok((copiers.try_into().ok().context("there are not three copies")?, spare[0]))
}

pub fn lose_all_power(world: &mut World) {
    world.nodes.values_mut().for_each(|node| node.power_off());
}

/// Starts every node, and some of them on other `disks`.
pub fn start_with(world: &mut World, disks: Vec<(Name, Disk)>) {
    restore(world, disks);
    world.workers().into_iter().for_each(|worker| world.start(worker));
}

pub fn expect_everywhere(world: &mut World, batches: &[usize]) -> Result<()> {
    await_health(world)?;
    (0..4).try_for_each(|worker| execute(world, worker, &has_only(batches)))?;
    await_equal_replicas(world)
}

pub fn far_apart(world: &mut World) -> Result<String> {
    let (copiers, spare) = cast(world)?;
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    let old = back_up(world, world.voters());
    for (batch, worker) in (1..).zip(copiers) {
        insert_through(world, spare, batch)?;
        world.run_for(BACKFILLING);
        world.node(Name::Worker(worker)).power_off();
    }
    // The spare has only some of the shards.
    let update = |id| format!("UPDATE busy SET n = 7 WHERE id = {id}");
    let id = (1..50).find(|&id| execute(world, spare, &update(id)).is_ok());
    let id = id.context("the spare can write nothing")?;
    world.run_for(SYNCING);
    lose_all_power(world);
    // Its copy was begun when the first worker stopped, and must do alone.
    copiers.into_iter().for_each(|worker| copy_of(world, worker).wipe());
    start_with(world, old);
    expect_everywhere(world, &[1, 2, 3])?;
    execute(world, 0, &format!("SELECT 1 / (n = 7)::int FROM busy WHERE id = {id}"))?;
    Ok("nothing was lost".to_owned())
}

pub fn failed_copiers(world: &mut World) -> Result<String> {
    let (copiers, _) = cast(world)?;
    outlive_copiers(world, copiers, [1, 2], 0)?;
    expect_everywhere(world, &[1, 2])?;
    // If the furthest store has every shard, the others can be filled from it. So now the spare's is the furthest.
    outlive_copiers(world, copiers, [3, 4], FLUSHING)?;
    expect_everywhere(world, &[1, 2, 3, 4]).map(|()| "another worker kept a copy".to_owned())
}

/// Writes two `batches` while the copiers' disks fail, stops every node, and takes the voters back to before that.
/// The spare stops last, after it has been `alone` for so long.
fn outlive_copiers(
    world: &mut World,
    copiers: [usize; 3],
    batches: [usize; 2],
    alone: Millis,
) -> Result<()> {
    let old = back_up(world, world.voters());
    world.run_for(FLUSHING);
    copiers
        .into_iter()
        .for_each(|worker| copy_of(world, worker).set_fault(Some(io::ErrorKind::Other)));
    insert_through(world, 0, batches[0])?;
    world.run_for(FLUSHING);
    insert_through(world, 0, batches[1])?;
    world.run_for(SYNCING);
    // The spare goes on copying after the others have stopped.
    copiers.into_iter().for_each(|worker| world.node(Name::Worker(worker)).power_off());
    world.run_for(SYNCING);
    // A leader would find the copiers down, and make the spare one of them.
    world.voters().into_iter().for_each(|voter| world.node(voter).power_off());
    world.run_for(alone);
    lose_all_power(world);
    copiers.into_iter().for_each(|worker| copy_of(world, worker).set_fault(None));
    start_with(world, old);
    Ok(())
}

pub fn stuck_copies_hold_no_log(world: &mut World) -> Result<String> {
    let (copiers, spare) = cast(world)?;
    let copies = Vec::from_iter(copiers.into_iter().chain([spare]).map(|it| copy_of(world, it)));
    copies[..2].iter().for_each(|copy| copy.set_hung(true));
    copies[2..].iter().for_each(|copy| copy.set_fault(Some(io::ErrorKind::StorageFull)));
    insert_through(world, 0, 1)?;
    let written =
        world.nodes[&Name::Worker(0)].worker().context("it runs")?.stream().head().position;
    world.run_for(45_000);
    let voters = world.voters().len() as u64;
    ensure!(
        world.total("weir_log_truncated_position") >= voters * written.0,
        "the voters have not cut their log"
    );

    for copy in &copies {
        copy.set_hung(false);
        copy.set_fault(None);
    }
    world.run_for(BACKFILLING);
    let sizes = Vec::from_iter(copies.iter().map(SimulatedDisk::bytes));
    ensure!(!sizes[..3].contains(&0), "the copies have not come back: {sizes:?}");
    world.run_for(60_000);
    let later = Vec::from_iter(copies.iter().map(SimulatedDisk::bytes));
    ensure!(later[0] < 2 * sizes[0] && later[3] == 0, "they are not cut: {sizes:?}, {later:?}");
    Ok("the log and its copies stayed short".to_owned())
}

pub fn given_up_copy(world: &mut World) -> Result<String> {
    let ([copier, second_copier, third_copier], spare) = cast(world)?;
    let absent = Name::Worker(copier);
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    insert_through(world, 0, 1)?;
    world.run_for(FLUSHING);
    let others = Vec::from_iter(world.nodes.keys().copied().filter(|&name| name != absent));
    let [first, mut second] = [(); 2].map(|()| back_up(world, others.clone()));
    // With the others' stores as they were, each shard could be brought to the end of either history.
    others.iter().filter(|it| matches!(it, Name::Worker(_))).for_each(|&it| world.node(it).kill());
    world.run_for(FLUSHING * 2);
    world.node(absent).kill();
    let given_up = world.total("weir_log_position") / world.voters().len() as u64;

    restore(world, first);
    world.run_for(5000);
    force_past(world, absent)?;
    await_leader(world)?;
    world.run_for(5000);
    insert_through(world, spare, 2)?;
    world.run_for(SYNCING);
    let head =
        world.nodes[&Name::Worker(spare)].worker().context("it runs")?.stream().head().position;
    ensure!(head.0 < given_up, "the history that was given up is not the longer");

    lose_all_power(world);
    for (name, disk) in &mut second {
        if let (Name::Worker(worker), Disk::Store(_, copy)) = (name, disk) {
            *copy = copy_of(world, *worker);
        }
    }
    start_with(world, second);
    world.run_for(10_000);
    [second_copier, third_copier, spare]
        .into_iter()
        .try_for_each(|worker| execute(world, worker, &has_only(&[1, 2])))?;
    Ok(format!("the log went on from position {head}, and not from {given_up}"))
}

/// A copier crashes with a write that only its copy has, and the log is forced to go on without it.
pub fn last_write_in_a_copy(world: &mut World) -> Result<String> {
    let ([copier, ..], spare) = cast(world)?;
    let absent = Name::Worker(copier);
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    world.run_for(FLUSHING);
    let old_store = back_up(world, vec![absent]);
    world.run_for(SYNCING);
    let others = back_up(world, world.nodes.keys().copied().filter(|&it| it != absent).collect());
    insert_through(world, spare, 1)?;
    world.run_for(SYNCING);
    lose_all_power(world);
    let ([(_, Disk::Store(store, _))], copy) = (&old_store[..], copy_of(world, copier)) else {
        unreachable!()
    };
    restore(world, others);
    world.run_for(5000);
    force_past(world, absent)?;
    await_leader(world)?;

    restore(world, vec![(absent, Disk::Store(store.clone(), copy.clone()))]);
    world.run_for(10_000);
    let parting = world.nodes[&absent].worker().context("it runs")?.stream().parting();
    ensure!(parting.is_some() && copy.logs_set_aside().is_empty(), "its store has gone on");

    // The copy turns up beside a store of the new history.
    restore(world, vec![(absent, Disk::empty(absent, 0))]);
    await_health(world)?;
    insert_through(world, spare, 2)?;
    world.run_for(FLUSHING);
    let Disk::Store(store, _) = world.nodes[&absent].disk.backup() else { unreachable!() };
    restore(world, vec![(absent, Disk::Store(store, copy.clone()))]);
    world.run_for(5000);
    expect_everywhere(world, &[2])?;
    ensure!(copy.logs_set_aside() == [parting.context("it had")?.head], "the copy is gone");
    Ok("the copy was kept".to_owned())
}

/// Leaves only the spare running, with a copy that starts long after the others end. Gives it, and the voters' disks from before.
fn make_gap(world: &mut World) -> Result<(Name, Vec<(Name, Disk)>)> {
    let (copiers, spare) = cast(world)?;
    let last = Name::Worker(spare);
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    let old = back_up(world, world.voters());
    insert_through(world, 0, 1)?;
    copiers.into_iter().for_each(|worker| world.node(Name::Worker(worker)).power_off());
    world.run_for(BACKFILLING);
    world.node(last).power_off();
    let copy = copy_of(world, spare);
    world.perform(
        "a segment is lost",
        async move { copy.remove(copy.list().await?[0].0).await },
    )??;
    // It finds the damage, and begins another copy from where its store is.
    world.start(last);
    world.run_for(5000);
    ensure!(world.total("weir_log_copy_position") > 0, "it has begun no other copy");
    Ok((last, old))
}

pub fn mended_gap(world: &mut World) -> Result<String> {
    let (_, old) = make_gap(world)?;
    world.run_for(BACKFILLING);
    lose_all_power(world);
    start_with(world, old);
    expect_everywhere(world, &[1]).map(|()| "the copy was made again from the cut".to_owned())
}

pub fn gap(world: &mut World) -> Result<String> {
    let (last, old) = make_gap(world)?;
    lose_all_power(world);
    let own = back_up(world, world.voters());
    start_with(world, old);
    world.run_for(45_000);
    let status = world.status_since(0).context("there is no status")?;
    let is_named = status.problems.concat().contains(&format!("{} is at", last.address()));
    ensure!(status.leader.is_none() && is_named, "the log went on past a gap: {status:?}");
    restore(world, own);
    expect_everywhere(world, &[1]).map(|()| "the voters waited for their own disks".to_owned())
}
