//! What becomes of a session's statements if its worker falls silent, for less than a lease or for more.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use tokio_postgres::Client;

use super::execute;
use crate::convergence::await_health;
use crate::faults::{LEASE, leader};
use crate::network::Name;
use crate::sql;
use crate::world::World;

const SILENT: Name = Name::Worker(3);

/// A session of the worker that is to fall silent, which has run `text`.
fn session_after(world: &mut World, text: String) -> Result<Client> {
    await_health(world)?;
    let network = world.network.clone();
    world.perform("the session is ready", async move {
        let client = sql::connect(&network, SILENT).await?;
        client.batch_execute(&text).await?;
        Ok(client)
    })?
}

fn pause_until_marked_down(world: &mut World) -> Result<()> {
    world.node(SILENT).paused = true;
    world.until(100, |world| {
        let placement = world.placement().context("nobody leads")?;
        let worker = placement.worker_at(&SILENT.address()).context("it is no member")?;
        ensure!(!placement.is_up(worker), "the worker is still up");
        Ok(())
    })
}

pub fn migration_outlives_a_pause(world: &mut World) -> Result<String> {
    let changes = [
        "CREATE TABLE copied AS SELECT * FROM busy WHERE id < 50",
        "ALTER TABLE copied ALTER n TYPE text",
        "CREATE INDEX ON busy (n); INSERT INTO quiet VALUES (1, 0)",
    ];
    for change in changes {
        let client = session_after(world, format!("BEGIN; {change}"))?;
        // The index is still being built when the worker stops. The others have yet to commit.
        let is_built_at_commit = change.starts_with("CREATE INDEX");
        if !is_built_at_commit {
            pause_until_marked_down(world)?;
        } else {
            execute(world, 0, "ALTER SYSTEM SET weir.max_backfill_rate = 1")?;
        }
        let commit = world.outside.spawn(async move { client.batch_execute("COMMIT").await });
        world.run_for(2000);
        if is_built_at_commit {
            pause_until_marked_down(world)?;
            world.run_for(2000);
        }
        world.node(SILENT).paused = false;
        execute(world, 0, "ALTER SYSTEM RESET weir.max_backfill_rate")?;
        world.join("the transaction ends", commit)?.context(change)?;
    }

    // Its migration must not stand in the way for good.
    let _client = session_after(world, "BEGIN; ALTER TABLE copied ALTER id TYPE text".to_owned())?;
    pause_until_marked_down(world)?;
    world.run_for(LEASE + 2000);
    execute(world, 0, "SELECT 1 / (count(*) = 0)::int FROM weir_migrations")?;
    Ok("each migration committed, but for that of a worker which stayed away".to_owned())
}

pub fn change_under_a_lost_lock(world: &mut World) -> Result<String> {
    let rate = "current_setting('weir.max_backfill_rate')";
    // A change, what the lock's next holder does, and what is true unless the change has come after that.
    let cases = [
        (
            "ALTER SYSTEM SET weir.max_backfill_rate = 1",
            "ALTER SYSTEM SET weir.max_backfill_rate = 777",
            &*format!("{rate} = '777'"),
        ),
        ("TRUNCATE quiet", "INSERT INTO quiet VALUES (1, 0)", "EXISTS (TABLE quiet)"),
    ];
    for (change, next, still_holds) in cases {
        let client = session_after(world, "SELECT pg_advisory_lock(1)".to_owned())?;
        let began = world.now();
        world.node(SILENT).paused = true;
        let changed = world.outside.spawn(async move { client.batch_execute(change).await });
        world.run_for(LEASE + 2000);
        execute(world, 0, "SELECT pg_advisory_xact_lock(1)")?;
        execute(world, 0, next)?;
        // Its clocks have stood still, so it takes the lock for its own.
        let slept = world.now() - began;
        world.node(SILENT).wake_from_suspension(slept);
        world.node(SILENT).quirks.skew_ms.fetch_sub(slept as i64, Relaxed);
        ensure!(world.join("the change ends", changed)?.is_err(), "{change} was acknowledged");
        await_health(world)?;
        execute(world, 0, &format!("SELECT 1 / ({still_holds})::int")).context(change)?;
    }
    Ok("no change took effect".to_owned())
}

/// The new leader cannot tell the two runs apart until the worker speaks. See `journal/locks-after-an-election.md`.
pub fn beside_a_dead_leader(world: &mut World) -> Result<String> {
    let mut waits = Vec::new();
    for is_dead in [false, true] {
        let holder = session_after(world, "BEGIN; UPDATE busy SET n = -1 WHERE id = 1".to_owned())?;
        let (old, began) = (leader(world).context("nobody leads")?, world.now());
        world.node(old).power_off();
        if is_dead {
            world.node(SILENT).power_off()
        } else {
            world.node(SILENT).paused = true
        }
        let write = "BEGIN; UPDATE busy SET n = n - 1 WHERE id = 1; COMMIT".to_owned();
        let rival =
            world.outside.spawn(sql::execute(world.network.clone(), Name::Worker(1), write));
        let row = usize::from(is_dead);
        execute(
            world,
            0,
            &format!(
                "BEGIN; INSERT INTO quiet VALUES ({row}, 0); SELECT FROM quiet FOR UPDATE; COMMIT"
            ),
        )?;
        ensure!(world.now() - began <= 3000, "another table waited {} ms", world.now() - began);
        if !is_dead {
            world.run_for(began + 6000 - world.now());
            world.node(SILENT).paused = false;
            world.perform("the holder commits", async move {
                holder.batch_execute("COMMIT").await
            })??;
        }
        world.join("the rival commits", rival)??;
        waits.push(world.now() - began);
        execute(world, 1, &format!("SELECT 1 / (n = -2 - {row})::int FROM busy WHERE id = 1"))?;
        world.start(old);
    }
    ensure!(waits[1] <= LEASE + 2000, "the dead worker's lock lasted {} ms", waits[1]);
    Ok(format!("the rival waited {waits:?} ms"))
}
