//! Voters whose processes restart, and voters that come back to a machine which they have left.
//!
//! In all but the first two scenes, a voter that went on by its receipt would lose a write that has been acknowledged.

use anyhow::{Context, Result, ensure};

use super::execute;
use crate::convergence::{await_equal_replicas, await_health};
use crate::network::{Millis, Name};
use crate::node::Machine;
use crate::rollback::{SYNCING, forget, has_only, insert_through, waiting_for};
use crate::world::World;

/// How soon writes go on after a process has restarted.
const PROMPTLY: Millis = 2000;
const A: Name = Name::Voter(0);
const B: Name = Name::Voter(1);
const C: Name = Name::Voter(2);

fn restart(world: &mut World, names: &[Name]) {
    names.iter().for_each(|&name| world.node(name).kill());
    names.iter().for_each(|&name| world.start(name));
}

/// Starts a voter on a new machine, with its disk. Gives the machine that it has left.
fn move_on(world: &mut World, voter: Name) -> Machine {
    let left = world.node(voter).leave();
    world.start(voter);
    left
}

fn move_back(world: &mut World, voter: Name, machine: Machine) {
    world.node(voter).return_to(machine);
    world.start(voter);
}

/// Cuts `voter` off from the other voters.
fn isolate(world: &mut World, voter: Name) {
    world
        .voters()
        .into_iter()
        .filter(|&other| other != voter)
        .for_each(|other| cut(world, voter, other));
}

fn cut(world: &mut World, a: Name, b: Name) {
    [(a, b), (b, a)].into_iter().for_each(|link| world.network.cut(link));
}

fn until_it_takes_part(world: &mut World, voter: Name) -> Result<()> {
    world.until(10, |world| world.nodes[&voter].is_ready().then_some(()).context("it is not ready"))
}

/// Adds the rows of `batch`, once the log has a leader again.
fn write(world: &mut World, batch: usize) -> Result<()> {
    world.until(10, |world| execute(world, 0, "UPDATE busy SET n = n + 1 WHERE id = 1"))?;
    insert_through(world, 0, batch)
}

fn write_promptly(world: &mut World, batch: usize) -> Result<Millis> {
    let began = world.now();
    insert_through(world, 0, batch)?;
    let took = world.now() - began;
    ensure!(took < PROMPTLY, "the write took {took} ms");
    Ok(took)
}

/// Starts whatever is down, and checks that every worker has these batches.
fn end_with(world: &mut World, batches: &[usize]) -> Result<String> {
    world.network.mend_all();
    Vec::from_iter(world.nodes.keys().copied()).into_iter().for_each(|name| world.start(name));
    await_health(world)?;
    let workers = world.roster.borrow().clone();
    workers.into_iter().try_for_each(|worker| execute(world, worker, &has_only(batches)))?;
    await_equal_replicas(world).map(|()| "nothing was lost".to_owned())
}

/// `voter` lacks the first batch, and all that have it are down.
fn expect_it_to_wait(world: &mut World, voter: Name) -> Result<String> {
    world.network.mend_all();
    world.run_for(5000);
    ensure!(world.nodes[&voter].is_recovering_voter(), "{voter} has gone on without a write");
    end_with(world, &[1])
}

pub fn crash_with_one_away(world: &mut World) -> Result<String> {
    world.node(A).power_off();
    let mut longest = 0;
    for (batch, voter) in (1..).step_by(2).zip([B, C, C, B]) {
        write(world, batch)?;
        restart(world, &[voter]);
        longest = longest.max(write_promptly(world, batch + 1)?);
    }
    end_with(world, &Vec::from_iter(1..=8)).map(|_| format!("writes paused for {longest} ms"))
}

pub fn restart_with_a_worker_away(world: &mut World) -> Result<String> {
    let (away, voters) = (Name::Worker(3), world.voters());
    world.remove_worker(away).power_off();
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1h'")?;
    let mut longest = 0;
    for batch in 1..=2 {
        restart(world, &voters);
        longest = longest.max(write_promptly(world, batch)?);
    }

    // After a reboot their disks may be snapshots, and that worker the only one with the last writes.
    voters.iter().for_each(|&voter| world.node(voter).power_off());
    restart(world, &voters);
    world.run_for(20_000);
    ensure!(waiting_for(world, away) == voters, "{:?}", world.status_since(0));
    ensure!(forget(world, Name::Worker(0))?.is_err(), "a running worker was forgotten");
    forget(world, away)??;
    write(world, 3)?;
    // The leader need not wait for the hour either.
    world.run_for(3000);
    forget(world, away)??;
    end_with(world, &[1, 2, 3]).map(|_| format!("writes paused for {longest} ms"))
}

pub fn old_disk_with_a_receipt(world: &mut World) -> Result<String> {
    isolate(world, C);
    let old = world.nodes[&B].disk.backup();
    write(world, 1)?;
    [A, B].into_iter().for_each(|voter| world.node(voter).kill());
    world.node(B).disk = old;
    // The life in between has left a receipt that does fit this disk.
    world.start(B);
    world.run_for(500);
    restart(world, &[B]);
    expect_it_to_wait(world, B)
}

pub fn back_on_a_former_machine(world: &mut World) -> Result<String> {
    let former = move_on(world, B);
    until_it_takes_part(world, B)?;
    isolate(world, C);
    write(world, 1)?;
    world.node(A).power_off();
    move_back(world, B, former);
    expect_it_to_wait(world, B)
}

/// Only the workers have seen the lives in between, and in the second round they have forgotten them.
pub fn all_back_on_former_machines(world: &mut World) -> Result<String> {
    for batch in 1..=2 {
        let former = Vec::from_iter(world.voters().into_iter().map(|it| (it, move_on(world, it))));
        write(world, batch)?;
        world.run_for(SYNCING);
        world.voters().into_iter().for_each(|voter| world.node(voter).kill());
        if batch == 2 {
            restart(world, &world.workers());
        }
        former.into_iter().for_each(|(voter, machine)| move_back(world, voter, machine));
        end_with(world, &[1, 2][..batch])?;
    }
    Ok("nothing was lost".to_owned())
}

/// Of five voters, one has not been asked by the life in between, and another has rebooted since it was.
pub fn witness_that_has_rebooted(world: &mut World) -> Result<String> {
    let (rebooted, unasked) = (Name::Voter(3), Name::Voter(4));
    isolate(world, unasked);
    world.run_for(1000);
    let former = move_on(world, B);
    until_it_takes_part(world, B)?;
    world.node(rebooted).power_off();
    world.start(rebooted);
    until_it_takes_part(world, rebooted)?;
    isolate(world, rebooted);
    write(world, 1)?;
    [A, C].into_iter().for_each(|voter| world.node(voter).power_off());
    move_back(world, B, former);
    expect_it_to_wait(world, B)
}

/// The life in between has asked only the witness of the farewell.
pub fn back_after_a_farewell(world: &mut World) -> Result<String> {
    isolate(world, A);
    world.run_for(1000);
    world.node(B).hand_over();
    world.run_for(2000);
    let former = move_on(world, B);
    write(world, 1)?;
    world.node(C).power_off();
    move_back(world, B, former);
    expect_it_to_wait(world, B)
}

/// The life in between was forced past the only voter that is left.
pub fn back_after_force(world: &mut World) -> Result<String> {
    isolate(world, A);
    world.run_for(1000);
    let former = move_on(world, B);
    world.run_for(1500);
    let endpoint = world.endpoint.clone();
    world.perform("it is forced", async move {
        weir_log::force_recovery(&endpoint, &B.address()).await
    })??;
    write(world, 1)?;
    world.node(C).power_off();
    move_back(world, B, former);
    expect_it_to_wait(world, B)
}
