//! Scenes of the rule that a write waits until some worker holds it. The cast is that of the [copies' scenes](super::log_copies).

use std::io;

use anyhow::{Context, Result, ensure};
use tokio_postgres::error::SqlState;

use super::execute;
use super::log_copies::{cast, copy_of, expect_everywhere, lose_all_power, start_with};
use crate::convergence::await_health;
use crate::faults::leader;
use crate::network::{Millis, Name};
use crate::node::Disk;
use crate::rollback::{
    FLUSHING, LAST_WRITES, SYNCING, TRIMMING, UNEVEN, back_up, expect_wait, force, has_only,
    insert_through, insertion, restore,
};
use crate::sql;
use crate::world::World;

/// Long enough for the leader to turn to a stand-in, and too short for a write to be in doubt.
const HANGING: Millis = 2500;
/// A worker that dies is marked down within this time.
const NOTICING: Millis = 2000;

fn set_hung(world: &World, workers: impl IntoIterator<Item = usize>, is_hung: bool) {
    workers.into_iter().for_each(|worker| copy_of(world, worker).set_hung(is_hung));
}

fn empty_voters(world: &World) -> Vec<(Name, Disk)> {
    world.voters().into_iter().map(|voter| (voter, Disk::empty(voter, 0))).collect()
}

/// Writes the last of `batches` while every copy hangs, and then lets only `holder` sync it. All machines lose power as soon as it is acknowledged.
fn crash_with_one_holder(world: &mut World, batches: &[usize], holder: usize) -> Result<()> {
    let (&batch, earlier) = batches.split_last().context("there is no batch")?;
    set_hung(world, 0..4, true);
    world.run_for(SYNCING);
    let write = sql::execute(world.network.clone(), Name::Worker(0), insertion(batch));
    let write = world.outside.spawn(write);
    world.run_for(HANGING);
    ensure!(!write.is_finished(), "a write was answered that no worker holds");
    (0..4)
        .try_for_each(|worker| execute(world, worker, &has_only(earlier)))
        .context("reads must go on, and not show it")?;
    set_hung(world, [holder], false);
    world.join("the write is acknowledged", write)??;
    lose_all_power(world);
    set_hung(world, 0..4, false);
    Ok(())
}

pub fn last_write_is_held(world: &mut World) -> Result<String> {
    let ([.., holder], spare) = cast(world)?;
    insert_through(world, 0, 1)?;
    let snapshots = back_up(world, world.voters());
    crash_with_one_holder(world, &[1, 2], holder)?;
    start_with(world, snapshots);
    expect_everywhere(world, &[1, 2])?;

    crash_with_one_holder(world, &[1, 2, 3], spare)?;
    start_with(world, empty_voters(world));
    expect_everywhere(world, &[1, 2, 3]).map(|()| "nothing was lost".to_owned())
}

pub fn holder_loses_its_copy(world: &mut World) -> Result<String> {
    let ([.., holder], _) = cast(world)?;
    insert_through(world, 0, 1)?;
    crash_with_one_holder(world, &[1, 2], holder)?;
    let own = back_up(world, world.voters());
    copy_of(world, holder).wipe();
    start_with(world, empty_voters(world));
    expect_wait(world, &[LAST_WRITES, UNEVEN])?;
    restore(world, own);
    expect_everywhere(world, &[1, 2]).map(|()| "the voters waited for their own disks".to_owned())
}

pub fn no_room_for_copies(world: &mut World) -> Result<String> {
    let set_fault =
        |world: &World, fault| (0..4).for_each(|it| copy_of(world, it).set_fault(fault));
    insert_through(world, 0, 1)?;
    insert_through(world, 0, 2)?;
    set_fault(world, Some(io::ErrorKind::StorageFull));
    world.run_for(2 * HANGING);
    let error = insert_through(world, 0, 3).err().context("rows were added")?;
    let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
    ensure!(code == Some(&SqlState::DISK_FULL), "{error:?}");
    execute(world, 0, "TRUNCATE busy; CREATE TABLE doomed (id int PRIMARY KEY)")?;
    execute(world, 0, "DROP TABLE doomed")?;

    let snapshots = back_up(world, world.voters());
    execute(world, 0, "DELETE FROM quiet WHERE n = 2")?;
    lose_all_power(world);
    set_fault(world, None);
    let own = back_up(world, world.voters());
    start_with(world, snapshots);
    expect_wait(world, &["an acknowledged write that no worker has received", UNEVEN])?;
    restore(world, own);
    await_health(world)?;
    insert_through(world, 0, 3)?;
    expect_everywhere(world, &[1, 3]).map(|()| "the voters waited for their own disks".to_owned())
}

/// Only the copies have the last write, and they start after all the stores, as when they have been shortened.
pub fn copies_beyond_the_stores(world: &mut World) -> Result<String> {
    let (holders, _) = cast(world)?;
    insert_through(world, 0, 1)?;
    world.run_for(FLUSHING);
    let mut old = back_up(world, world.nodes.keys().copied().collect());
    world.run_for(TRIMMING);
    insert_through(world, 0, 2)?;
    lose_all_power(world);
    for (name, disk) in &mut old {
        if let (Name::Worker(worker), Disk::Store(_, copy)) = (name, disk) {
            *copy = copy_of(world, *worker);
        }
    }
    restore(world, old);
    expect_wait(world, &[UNEVEN])?;
    force(world);
    expect_everywhere(world, &[1])?;
    let are_kept = holders.iter().all(|&it| copy_of(world, it).logs_set_aside().len() == 1);
    ensure!(are_kept, "a copy with the last write is gone");
    Ok("the stores went on, and the copies were set aside".to_owned())
}

/// How long it takes to write `batch`.
fn time(world: &mut World, gateway: usize, batch: usize) -> Result<Millis> {
    let began = world.now();
    insert_through(world, gateway, batch).map(|()| world.now() - began)
}

pub fn failing_holders(world: &mut World) -> Result<String> {
    let (holders, spare) = cast(world)?;
    let usual = time(world, spare, 1)?;
    set_hung(world, holders[..2].to_vec(), true);
    let with_one = time(world, spare, 2)?;
    ensure!(with_one < usual + 100, "a write took {with_one} ms, and usually {usual}");
    set_hung(world, holders, true);
    let with_none = time(world, spare, 3)?;
    ensure!(with_none < usual + NOTICING, "with no holder a write took {with_none} ms");
    set_hung(world, holders, false);
    world.run_for(NOTICING);

    let leader = leader(world).context("nobody leads")?;
    for worker in world.workers() {
        [(leader, worker), (worker, leader)].into_iter().for_each(|link| world.network.cut(link));
    }
    let by_detour = time(world, spare, 4)?;
    world.network.mend_all();
    ensure!(by_detour < usual + NOTICING, "a write by another voter took {by_detour} ms");
    expect_everywhere(world, &[1, 2, 3, 4])?;
    Ok(format!("writes took {usual}, {with_one}, {with_none} and {by_detour} ms"))
}
