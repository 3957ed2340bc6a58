//! What a client is told of a write or a migration is what became of it.

use std::io::Cursor;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, SinkExt};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::sleep;
use weir_cluster::{Command, Entry};
use weir_store::Engine;
use weir_types::{Key, ShardId, Value};

use super::{execute, links_of};
use crate::convergence::await_health;
use crate::network::Name;
use crate::node::{Disk, Node};
use crate::sql;
use crate::world::World;

/// The worker that the client is connected to. It is not the one that drives migrations, as a rule.
const GATEWAY: Name = Name::Worker(3);

/// Starts `steps` on one connection to the gateway. A `COPY` gets one row, and a step that begins
/// with `rival:` is run through another worker a second later, while the next steps go on.
fn start(world: &mut World, steps: &[&str]) -> JoinHandle<Result<()>> {
    let (network, steps) =
        (world.network.clone(), Vec::from_iter(steps.iter().map(|&s| s.to_owned())));
    world.outside.spawn(async move {
        let client = sql::connect(&network, GATEWAY).await?;
        for step in steps {
            if let Some(text) = step.strip_prefix("rival:") {
                let rival = sql::execute(network.clone(), Name::Worker(0), text.to_owned());
                spawn_local(sleep(Duration::from_secs(1)).then(|()| rival));
            } else if step.starts_with("COPY") {
                let mut rows = Box::pin(client.copy_in(&step).await?);
                rows.send(Cursor::new(b"7\t7\n")).await?;
                rows.as_mut().finish().await?;
            } else {
                client.batch_execute(&step).await?;
            }
        }
        Ok(())
    })
}

/// The SQLSTATE that `task` ends with, or `ok`.
fn code_of(world: &mut World, task: JoinHandle<Result<()>>) -> Result<String> {
    let Err(error) = world.join("the statement ends", task)? else { return Ok("ok".to_owned()) };
    let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
    Ok(code.with_context(|| format!("{error:?}"))?.code().to_owned())
}

/// Runs until some worker has been sent a new entry that is `awaited`.
fn await_entry(world: &mut World, mut awaited: impl FnMut(&Entry) -> bool) -> Result<()> {
    let foremost = |world: &World| {
        let streams = world.nodes.values().filter_map(Node::worker).map(|it| it.stream().clone());
        streams.max_by_key(|stream| stream.head().position).expect("there are workers")
    };
    let mut seen = foremost(world).head().position;
    world.until(1, |world| {
        while let Some(step) = foremost(world).at(seen.next()) {
            seen = step.position;
            if awaited(&step.entry) {
                return Ok(());
            }
        }
        anyhow::bail!("the entry has not come")
    })
}

fn while_cut_off<T>(world: &mut World, work: impl FnOnce(&mut World) -> Result<T>) -> Result<T> {
    let links = links_of(world, GATEWAY);
    links.iter().for_each(|&link| world.network.cut(link));
    let outcome = work(world);
    links.iter().for_each(|&link| world.network.mend(link));
    outcome
}

pub fn cut_off_at_commit(world: &mut World) -> Result<String> {
    /// Whether an entry is one by which a client's statement takes effect.
    fn takes_effect(entry: &Entry) -> bool {
        let is_visible = |command: &Command| match command {
            // The one edit of a transaction's first DDL only takes ids.
            Command::Declare { edits, migration: None, .. } => edits.len() > 1,
            Command::Restart { .. } | Command::Publish(_) | Command::Set(_) => true,
            _ => false,
        };
        !entry.changes.is_empty() || entry.commands.iter().any(is_visible)
    }
    // It changes nothing at its snapshot, and is redone on the rival's row.
    let blind = [
        "rival:UPDATE busy SET n = 1 WHERE id = 1",
        "UPDATE busy SET n = 0 WHERE id = 1; SELECT pg_sleep(2)",
    ];
    let writes: [&[&str]; 15] = [
        &["INSERT INTO quiet VALUES (1, 1)"],
        &["INSERT INTO quiet VALUES (2, 2); DELETE FROM quiet WHERE id = 1"],
        &blind,
        &["SELECT setval('numbers', 1000)"],
        &["SET weir.copy = 'staged'", "COPY quiet FROM STDIN"],
        &["TRUNCATE quiet"],
        &["CREATE TABLE another (id int PRIMARY KEY)"],
        &["CREATE INDEX ON quiet (n)"],
        &["BEGIN", "INSERT INTO quiet VALUES (3, 3)", "CREATE INDEX ON quiet (n, id)", "COMMIT"],
        &["ALTER SYSTEM SET weir.max_backfill_rate = 1000000"],
        &["COPY quiet FROM STDIN"],
        &["INSERT INTO quiet VALUES (7, 0) ON CONFLICT (id) DO UPDATE SET n = 8 RETURNING n"],
        &["BEGIN", "SELECT * FROM quiet", "UPDATE quiet SET n = 9", "COMMIT"],
        &["CREATE MATERIALIZED VIEW by_n WITH (key = 'n') AS SELECT n, id FROM busy"],
        &["DROP TABLE another"],
    ];
    let mut codes = Vec::new();
    for steps in writes {
        // The others then hear of the commit well before the gateway does.
        world.network.congest(GATEWAY, 60);
        let task = start(world, steps);
        let mut rivals = 0..steps.iter().filter(|step| step.starts_with("rival:")).count();
        await_entry(world, |entry| takes_effect(entry) && rivals.next().is_none())?;
        codes.push(while_cut_off(world, |world| code_of(world, task))?);
        world.network.congest(GATEWAY, 0);
        await_health(world)?;
    }
    let is_true = |code: &String| code == "ok" || code == "40003";
    ensure!(codes.iter().all(is_true), "all took effect, and were answered {codes:?}");
    ensure!(codes.iter().any(|code| code == "40003"), "every verdict came in time");
    Ok(format!("they were answered {codes:?}"))
}

/// Starts a migration that waits for its backfill until the rate is reset.
fn start_stalled(world: &mut World, steps: &[&str]) -> Result<JoinHandle<Result<()>>> {
    execute(world, 0, "ALTER SYSTEM SET weir.max_backfill_rate = 1")?;
    let task = start(world, steps);
    await_entry(world, |entry| matches!(entry.commands[..], [Command::Declare { .. }]))?;
    world.run_for(500);
    Ok(task)
}

pub fn timeout_while_cut_off(world: &mut World) -> Result<String> {
    let steps = ["SET statement_timeout = '4s'", "CREATE INDEX late ON busy (n)"];
    let task = start_stalled(world, &steps)?;
    let code = while_cut_off(world, |world| code_of(world, task))?;
    ensure!(code == "40003", "it could not be undone, and was answered {code}");
    Ok("its outcome was unknown".to_owned())
}

pub fn locks_across_leaders(world: &mut World) -> Result<String> {
    execute(world, 0, "INSERT INTO quiet SELECT g, g FROM generate_series(1, 200) g")?;
    let migration = start_stalled(world, &["ALTER TABLE quiet ADD UNIQUE (n)"])?;
    let network = world.network.clone();
    let holder = world.perform("a transaction is open", async move {
        let holder = sql::connect(&network, GATEWAY).await?;
        holder.batch_execute("BEGIN; SELECT n FROM busy WHERE id = 1 FOR UPDATE").await?;
        holder.batch_execute("INSERT INTO quiet VALUES (-1, 0), (-2, 0)").await?;
        anyhow::Ok(holder)
    })??;

    let leader = world.voters().into_iter().find(|voter| world.nodes[voter].leads());
    world.node(leader.context("nobody leads")?).kill();
    // It may reach the new leader before the locks have been reclaimed.
    let rival = start(world, &["UPDATE busy SET n = n + 1 WHERE id = 1"]);
    execute(world, 0, "UPDATE busy SET n = 1 WHERE id = 2")?;
    world.run_for(500);
    ensure!(!rival.is_finished(), "a write of the locked row did not wait");
    let commit =
        async move { holder.batch_execute("UPDATE busy SET n = 10 WHERE id = 1; COMMIT").await };
    world.perform("the transaction ends", commit)??;
    world.join("the later write ends", rival)??;
    execute(world, 1, "SELECT 1 / (n = 11)::int FROM busy WHERE id = 1")?;
    let code = code_of(world, migration)?;
    ensure!(code == "23505", "the commit broke its constraint, and it was answered {code}");
    Ok("the commit came before the later write".to_owned())
}

pub fn snapshot_lost(world: &mut World) -> Result<String> {
    execute(world, 0, "INSERT INTO quiet SELECT g, g FROM generate_series(1, 200) g")?;
    // A commit must look its rows up for this.
    let migration = start_stalled(world, &["ALTER TABLE quiet ADD UNIQUE (n)"])?;
    let insert =
        |from| format!("INSERT INTO quiet SELECT g, g FROM generate_series({from}, {from} + 49) g");
    let mut begin = |text: String| {
        let network = world.network.clone();
        world.perform("a transaction is open", async move {
            let client = sql::connect(&network, GATEWAY).await?;
            client.batch_execute(&format!("BEGIN; {text}")).await?;
            anyhow::Ok(client)
        })?
    };
    let reader = begin("SELECT n FROM busy WHERE id = 1".to_owned())?;
    let writers = [begin(insert(1000))?, begin(insert(2000))?];

    execute(world, 0, "UPDATE busy SET n = 1 WHERE id <= 50")?;
    world.run_for(500);
    for name in (0..3).map(Name::Worker) {
        if let Disk::Store(engine, _) = &world.nodes[&name].disk {
            engine.flush()?;
        }
        world.node(name).kill();
        world.start(name);
    }
    world.run_for(3000);
    world.perform("the transactions end", async move {
        let error = reader.batch_execute("SELECT count(*) FROM quiet").await.err();
        let error = format!("{:?}", error.context("some replica has kept the snapshot")?);
        ensure!(error.contains("snapshot too old"), "{error}");
        writers[0].batch_execute("COMMIT").await.context("a commit")?;
        writers[1].batch_execute(&format!("{}; COMMIT", insert(3000))).await.context("a write")
    })??;
    execute(world, 0, "ALTER SYSTEM RESET weir.max_backfill_rate")?;
    world.join("the migration ends", migration)??;
    execute(world, 0, "SELECT 1 / (count(*) = 350)::int FROM quiet")?;
    Ok("both writers committed".to_owned())
}

pub fn failure_among_many(world: &mut World) -> Result<String> {
    execute(world, 0, "INSERT INTO quiet VALUES (1, 1), (2, 1)")?;
    execute(world, 0, "CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1)")?;
    execute(world, 0, "INSERT INTO quiet SELECT g, g FROM generate_series(3, 200) g")?;
    let task = start_stalled(world, &["ALTER TABLE quiet ADD UNIQUE (n)"])?;
    while_cut_off(world, |world| {
        execute(world, 0, "ALTER SYSTEM RESET weir.max_backfill_rate")?;
        world.until(100, |world| {
            execute(world, 0, "SELECT 1 / (count(*) = 0)::int FROM weir_migrations")
        })?;
        for _ in 0..40 {
            ensure!(execute(world, 0, "ALTER TABLE other ADD CHECK (id < 0)").is_err());
        }
        Ok(())
    })?;
    let code = code_of(world, task)?;
    ensure!(code == "23505" || code == "40003", "it failed, and was answered {code}");
    Ok(format!("it was answered {code}"))
}

pub fn setval_while_behind(world: &mut World) -> Result<String> {
    let task = while_cut_off(world, |world| {
        execute(world, 0, "INSERT INTO quiet VALUES (500, 0)")?;
        let task = start(world, &["SELECT setval('numbers', coalesce(max(id), 1)) FROM quiet"]);
        world.run_for(200);
        Ok(task)
    })?;
    let code = code_of(world, task)?;
    if code != "57P03" {
        execute(world, 0, "SELECT 1 / (nextval('numbers') > 500)::int")
            .context("it missed a row")?;
    }
    Ok(format!("it was answered {code}"))
}

pub fn check_while_an_index_goes(world: &mut World) -> Result<String> {
    let check = "ALTER TABLE quiet ADD CONSTRAINT positive CHECK (n > 0)";
    execute(world, 0, "INSERT INTO quiet SELECT g, g FROM generate_series(1, 200) g")?;
    let began = world.now();
    execute(world, 0, check)?;
    let takes = world.now() - began;
    execute(world, 0, "ALTER TABLE quiet DROP CONSTRAINT positive")?;
    // The bad row is in the shard of the primary key that is checked first, and in that of the index that is last.
    let shards = world.placement().context("there is no placement")?.shard_count();
    let in_shard = |shard| {
        (1..).map(|n| -n).find(|&n| Key::of([&Value::Int(n)]).shard(shards) == ShardId(shard))
    };
    let (id, n) = in_shard(0).zip(in_shard(shards - 1)).expect("the search has no end");
    execute(world, 0, &format!("INSERT INTO quiet VALUES ({id}, {n})"))?;
    for delay in (0..takes).step_by(4) {
        execute(world, 0, "CREATE INDEX by_n ON quiet (n)")?;
        let task = start(world, &[check]);
        world.run_for(delay);
        execute(world, 0, "DROP INDEX by_n")?;
        let code = code_of(world, task)?;
        ensure!(code == "23514", "the check of a table with a bad row was answered {code}");
    }
    Ok(format!("a check takes {takes} ms, and each found its row"))
}
