//! A raised staleness bound while workers are away: it serves, and yet misses no migration that has completed.

use anyhow::{Result, ensure};
use rand::Rng;
use tokio_postgres::error::SqlState;

use super::{execute, expect_refusal};
use crate::convergence::await_health;
use crate::network::Name;
use crate::node::Disk;
use crate::rollback::{FLUSHING, back_up, force_past, forget, forgetting_moved, restore};
use crate::sql;
use crate::world::World;

/// A view of no table needs nothing from any other worker.
fn define(edition: u32) -> String {
    format!("CREATE OR REPLACE VIEW edition AS SELECT {edition} n")
}

/// Divides by zero if the view is older than that.
fn read(edition: u32) -> String {
    format!("SELECT 1 / (n >= {edition})::int FROM edition")
}

fn raise_bound(world: &mut World) -> Result<()> {
    execute(world, 0, "ALTER SYSTEM SET weir.max_staleness = '1h'")?;
    execute(world, 0, &define(1))
}

/// Has only `workers` reach the voters and each other, and the rest only each other.
pub fn keep_with_the_log(world: &mut World, workers: &[usize]) {
    let is_with_log = |name| !matches!(name, Name::Worker(number) if !workers.contains(&number));
    world.network.mend_all();
    for &a in world.nodes.keys() {
        for &b in world.nodes.keys() {
            if is_with_log(a) != is_with_log(b) {
                world.network.cut((a, b));
            }
        }
    }
}

/// Whether a statement succeeded. It may only fail with one of `codes`.
pub fn succeeds(outcome: Result<()>, codes: &[SqlState]) -> Result<bool> {
    let Err(error) = outcome else { return Ok(true) };
    let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
    ensure!(code.is_some_and(|code| codes.contains(code)), "{error:?}");
    Ok(false)
}

pub fn with_one_away(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    // The first is the one that would call the roll.
    world.node(Name::Worker(0)).kill();
    world.run_for(3000);
    world.voters().into_iter().for_each(|voter| world.node(voter).kill());
    world.run_for(3000);
    let count = "SELECT 1 / (count(*) = 2000)::int FROM busy";
    (1..4).try_for_each(|worker| execute(world, worker, count))?;

    // Half of them may be with the voters, changing the schema.
    world.node(Name::Worker(3)).kill();
    expect_refusal(world, 1, &read(1))?;
    Ok("three workers of four served".to_owned())
}

pub fn with_one_lost_in_it(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    // The first is the one that would call the roll.
    let lost = Vec::from_iter(world.voters().into_iter().chain([Name::Worker(0)]));
    lost.iter().for_each(|&name| world.node(name).power_off());
    world.run_for(2000);
    let count = "SELECT 1 / (count(*) = 2000)::int FROM busy";
    (1..4).try_for_each(|worker| execute(world, worker, count))?;
    Ok("three workers of four served".to_owned())
}

pub fn through_half(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    keep_with_the_log(world, &[0, 1]);
    execute(world, 0, &define(2))?;
    (2..4).try_for_each(|worker| expect_refusal(world, worker, &read(2)))?;
    Ok("the other half refused".to_owned())
}

pub fn in_doubt_while_most_are_away(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    keep_with_the_log(world, &[0]);
    // It has to wait for the silent workers' leases, and so is left to the cluster.
    let in_doubt = [SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN];
    ensure!(!succeeds(execute(world, 0, &define(2)), &in_doubt)?, "one worker was enough");
    world.run_for(10_000);
    execute(world, 0, &read(2))?;

    world.network.mend_all();
    world.until(10, |world| execute(world, 0, &define(3)))?;
    await_health(world)?;
    (0..4).try_for_each(|worker| execute(world, worker, &read(3)))?;
    Ok("it had ended before the next".to_owned())
}

pub fn through_most_being_new(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    (0..5).for_each(|_| _ = world.add_worker());
    keep_with_the_log(world, &[4, 5, 6, 7, 8]);
    world.run_for(5000);
    expect_refusal(world, 4, &define(2))?;
    execute(world, 0, &read(1))?;

    keep_with_the_log(world, &[2, 3, 4, 5, 6, 7, 8]);
    world.run_for(3000);
    keep_with_the_log(world, &[4, 5, 6, 7, 8]);
    execute(world, 4, &define(2))?;
    (0..4).try_for_each(|worker| expect_refusal(world, worker, &read(2)))?;
    Ok("the new workers were enough once half of the old had heard of them".to_owned())
}

pub fn through_copy(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    world.run_for(FLUSHING);
    let disk = world.nodes[&Name::Worker(0)].disk.backup();
    let copy = world.add_worker_on(disk);
    // To the first four, this is an outage of the voters.
    keep_with_the_log(world, &[4]);
    world.run_for(5000);
    let has_moved = world.newest_placement.worker_at(&world.address_of(copy)).is_some();
    ensure!(has_moved, "the copy is no member");
    expect_refusal(world, 4, &define(2))?;
    execute(world, 0, &read(1))?;

    // With the original, the other side is still over half.
    keep_with_the_log(world, &[3, 4]);
    world.run_for(5000);
    expect_refusal(world, 4, &define(2))?;
    execute(world, 0, &read(1))?;

    keep_with_the_log(world, &[2, 3, 4]);
    world.until(500, |world| execute(world, 4, &define(2)))?;
    expect_refusal(world, 0, &read(2))?;
    Ok("the copy changed the schema only once half of the workers had heard of it".to_owned())
}

pub fn through_copies_of_all(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    world.run_for(FLUSHING);
    let originals = world.workers();
    for original in &originals {
        world.add_worker_on(world.nodes[original].disk.backup());
    }
    // To the originals, this is an outage of the voters.
    keep_with_the_log(world, &[4, 5, 6, 7]);
    world.run_for(20_000);
    execute(world, 4, "INSERT INTO quiet VALUES (1, 0)")?;
    expect_refusal(world, 4, &define(2))?;
    execute(world, 0, &read(1))?;

    originals.into_iter().for_each(|original| world.remove_worker(original).kill());
    let forgetting = forgetting_moved(world);
    world.perform("their addresses are forgotten", forgetting)??;
    world.until(500, |world| execute(world, 4, &define(2)))?;
    Ok("the copies took writes, and changed the schema only on an operator's word".to_owned())
}

pub fn through_returning_worker(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    keep_with_the_log(world, &[0, 1, 2]);
    world.run_for(3000);
    // To the others, this is an outage with one worker away.
    keep_with_the_log(world, &[3]);
    world.run_for(5000);
    expect_refusal(world, 3, &define(2))?;
    execute(world, 0, &read(1))?;

    // With one of them it is half, which ends the roll calls of the rest.
    keep_with_the_log(world, &[2, 3]);
    world.run_for(3000);
    execute(world, 3, &define(2))?;
    (0..2).try_for_each(|worker| expect_refusal(world, worker, &read(2)))?;
    keep_with_the_log(world, &[3]);
    world.run_for(3000);
    expect_refusal(world, 3, &define(3))?;
    (0..3).try_for_each(|worker| execute(world, worker, &read(2)))?;
    Ok("it was refused while the others were over half".to_owned())
}

/// The gateway is done without between sending its change and hearing that it has committed.
pub fn completion_at_returning_worker(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    let (mut unknown, mut completed, mut edition) = (0, 0, 1);
    // Some of these pauses fall between its check and its commit request.
    for lead in (0..40).step_by(2).chain(39..100) {
        edition += 1;
        let change = sql::execute(world.network.clone(), Name::Worker(3), define(edition));
        let change = world.outside.spawn(change);
        world.run_for(lead);
        keep_with_the_log(world, &[0, 1, 2]);
        world.run_for(2500);
        keep_with_the_log(world, &[3]);
        let outcome = world.join("the change ends", change)?;
        let in_doubt = SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN;
        unknown += u32::from(outcome.as_ref().is_err_and(|error: &anyhow::Error| {
            error.downcast_ref().and_then(tokio_postgres::Error::code) == Some(&in_doubt)
        }));
        if succeeds(outcome, &[SqlState::CANNOT_CONNECT_NOW, in_doubt])? {
            completed += 1;
            succeeds(execute(world, 0, &read(edition)), &[SqlState::CANNOT_CONNECT_NOW])?;
        }
        keep_with_the_log(world, &[0, 1, 2, 3]);
        await_health(world)?;
        world.run_for(500);
    }
    ensure!(unknown > 0, "no change was under way when its gateway was cut off");
    ensure!(completed > 0, "every cut came before its change was complete");
    Ok(format!("{unknown} changes were left in doubt, and {completed} completed"))
}

pub fn after_lost_excuse(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    keep_with_the_log(world, &[0, 1]);
    world.run_for(200);
    let old = back_up(world, world.voters());
    world.run_for(3000);
    // The voters forget that they excused the third, and hear from no other.
    keep_with_the_log(world, &[2]);
    restore(world, old);
    world.run_for(5000);
    force_past(world, Name::Worker(0))?;
    world.run_for(10_000);
    execute(world, 2, "INSERT INTO quiet VALUES (0, 0)")?;
    let is_changed = succeeds(execute(world, 2, &define(2)), &[SqlState::CANNOT_CONNECT_NOW])?;
    execute(world, 0, &read(if is_changed { 2 } else { 1 }))?;
    let problems = world.status_since(0).map(|it| it.problems.clone()).unwrap_or_default();
    ensure!(problems.iter().any(|it| it.contains("with an empty folder")), "{problems:?}");

    // An operator does as told, with one of the two. The other then gets no answer to its roll calls.
    keep_with_the_log(world, &[1, 2]);
    restore(world, vec![(Name::Worker(1), Disk::empty(Name::Worker(1), 0))]);
    world.run_for(5000);
    execute(world, 2, &define(2))?;
    [(0, 1), (1, 0)]
        .iter()
        .for_each(|&(a, b)| world.network.mend((Name::Worker(a), Name::Worker(b))));
    expect_refusal(world, 0, &read(2))?;
    Ok("it was refused until most workers were with the log".to_owned())
}

pub fn after_lost_removal(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    let (stayed, removed) = (Name::Worker(0), Name::Worker(1));
    let old = back_up(world, world.nodes.keys().copied().filter(|&it| it != stayed).collect());
    let (endpoint, voters) = (world.endpoint.clone(), world.shape.voter_addresses());
    let shrink = async move { weir_log::shrink(&endpoint, &voters, removed.address()).await };
    world.perform("the worker is drained", shrink)??;
    world.node(removed).kill();
    world.until(100, |world| {
        ensure!(world.placement().is_some_and(|it| it.workers.len() == 1), "it is never removed");
        Ok(())
    })?;

    keep_with_the_log(world, &[1]);
    restore(world, old);
    world.run_for(5000);
    execute(world, 0, &read(1))?;
    force_past(world, stayed)?;
    world.until(100, |world| execute(world, 1, "CREATE VIEW another AS SELECT 1 n"))?;
    expect_refusal(world, 0, "TABLE another")?;
    // An unknown name is refused without the log in any case.
    expect_refusal(world, 0, &read(1))?;
    Ok("the change waited until the other worker served no more".to_owned())
}

pub fn after_lost_joins(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    world.run_for(FLUSHING);
    let old = back_up(world, world.nodes.keys().copied().collect());
    (0..5).for_each(|_| _ = world.add_worker());
    await_health(world)?;
    // To the later workers, this is an outage of the voters and of under half of the workers.
    keep_with_the_log(world, &[0, 1, 2, 3]);
    restore(world, old);
    world.until(100, |world| execute(world, 0, &define(2)))?;
    (4..9).try_for_each(|worker| expect_refusal(world, worker, &read(2)))?;
    Ok("the workers that the log has forgotten refused".to_owned())
}

pub fn through_last_worker(world: &mut World) -> Result<String> {
    for worker in 1..3 {
        world.node(Name::Worker(worker)).kill();
        world.run_for(3000);
        execute(world, 0, &define(1))?;
    }
    world.node(Name::Worker(3)).kill();
    world.run_for(3000);
    expect_refusal(world, 0, &define(2))?;
    (1..4).for_each(|worker| world.start(Name::Worker(worker)));
    await_health(world)?;
    (0..4).for_each(|worker| world.node(Name::Worker(worker)).kill());
    world.run_for(3000);
    world.start(Name::Worker(2));
    world.run_for(3000);
    expect_refusal(world, 2, &define(2))?;

    [0, 1].into_iter().try_for_each(|worker| forget(world, Name::Worker(worker))?)?;
    execute(world, 2, &define(2))?;
    Ok("one worker was enough only once two had been forgotten".to_owned())
}

pub fn across_partitions(world: &mut World) -> Result<String> {
    raise_bound(world)?;
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '5s'")?;
    let (mut completed, mut served) = (1, 0);
    let mut with_log = vec![0, 1, 2, 3];
    for edition in 2..30 {
        let workers = world.roster.borrow().clone();
        // Mostly the sides swap, or one worker is left out, since that is when some are done without.
        let one = workers[world.random.random_range(0..workers.len())];
        with_log = match world.random.random_range(0..5) {
            0 | 1 => workers.iter().copied().filter(|it| !with_log.contains(it)).collect(),
            2 | 3 => workers.iter().copied().filter(|&it| it != one).collect(),
            _ => workers.iter().copied().filter(|_| world.random.random()).collect(),
        };
        match world.random.random_range(0..12) {
            0 => {
                world.add_worker();
                with_log.push(workers.len());
            }
            1 => {
                world.node(Name::Worker(one)).kill();
                world.start(Name::Worker(one));
            }
            _ => {}
        }
        keep_with_the_log(world, &with_log);
        let pause = world.random.random_range(500..4000);
        world.run_for(pause);
        let passing = [SqlState::CANNOT_CONNECT_NOW, SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN];
        if let Some(&gateway) = with_log.last()
            && succeeds(execute(world, gateway, &define(edition)), &passing)?
        {
            completed = edition;
        }
        for &worker in workers.iter().filter(|it| !with_log.contains(it)) {
            served += u32::from(succeeds(execute(world, worker, &read(completed)), &passing[..1])?);
        }
    }
    Ok(format!("{served} reads were served without the log, up to edition {completed}"))
}
