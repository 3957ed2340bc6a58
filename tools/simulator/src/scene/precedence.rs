//! A transaction that keeps losing has its rivals held back, but cannot stop them at will.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::execute;
use crate::network::Name;
use crate::sql;
use crate::world::World;

/// It reads all of `busy`, which takes over ten seconds through a worker that is congested.
const SLOW_COPY: &str = "INSERT INTO quiet SELECT 1, count(*) FROM busy WHERE n >= 0";

/// What a client saw that kept adding to one row of `busy`.
#[derive(Debug, Default)]
struct Increments {
    longest: Duration,
    committed: i32,
    timed_out: i32,
}

/// Has `role` run `slow` through a congested worker, while another client writes with `timeout` for a minute.
fn beside(world: &mut World, (role, slow): (&str, &str), timeout: &str) -> Result<Increments> {
    world.network.congest(Name::Worker(0), 300);
    let (network, role, slow) = (world.network.clone(), role.to_owned(), slow.to_owned());
    let greedy = world.outside.spawn(async move {
        let client = sql::connect_as(&network, Name::Worker(0), &role).await?;
        anyhow::Ok(client.batch_execute(&slow).await?)
    });
    let (network, set) = (world.network.clone(), format!("SET statement_timeout = '{timeout}'"));
    let rival = world.outside.spawn(async move {
        let client = sql::connect(&network, Name::Worker(1)).await?;
        client.batch_execute(&set).await?;
        let (mut seen, end) = (Increments::default(), Instant::now() + Duration::from_secs(60));
        while Instant::now() < end {
            let began = Instant::now();
            match client.batch_execute("UPDATE busy SET n = n + 1 WHERE id = 1").await {
                Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => {
                    seen.timed_out += 1
                }
                outcome => outcome.map(|()| seen.committed += 1)?,
            }
            seen.longest = seen.longest.max(began.elapsed());
            sleep(Duration::from_millis(200)).await;
        }
        anyhow::Ok(seen)
    });
    world.run_for(60_000);
    let seen = world.join("the rival stops", rival)??;
    world.join("the slow statement ends", greedy)??;
    world.network.congest(Name::Worker(0), 0);
    Ok(seen)
}

pub fn greedy(world: &mut World) -> Result<String> {
    let grants = "GRANT SELECT ON busy TO reader; GRANT ALL ON quiet TO reader";
    execute(world, 0, &format!("CREATE ROLE reader LOGIN; {grants}"))?;
    let sleeps = "SELECT n FROM busy WHERE id = 1; SELECT pg_sleep(20); DELETE FROM quiet";
    let mut waits = Vec::new();
    for greedy in [("weir", sleeps), ("reader", SLOW_COPY)] {
        let Increments { longest, .. } = beside(world, greedy, "0")?;
        ensure!(longest < Duration::from_secs(8), "{greedy:?} held a write back for {longest:?}");
        waits.push(longest);
    }
    Ok(format!("the longest writes took {waits:?}"))
}

pub fn by_a_foreign_key(world: &mut World) -> Result<String> {
    for text in [
        "CREATE TABLE child (id int PRIMARY KEY, busy int REFERENCES busy)",
        "CREATE TABLE own (id int PRIMARY KEY, n int)",
        "INSERT INTO own SELECT * FROM busy",
        "CREATE ROLE writer LOGIN; GRANT ALL ON child, own TO writer",
    ] {
        execute(world, 0, text)?;
    }
    // It checks too many keys to reserve each, and loses once to a write of a table that it may write.
    let network = world.network.clone();
    let spoiler = world.outside.spawn(async move {
        let client = sql::connect_as(&network, Name::Worker(1), "writer").await?;
        sleep(Duration::from_secs(8)).await;
        anyhow::Ok(client.batch_execute("UPDATE own SET n = 1 WHERE id = 1").await?)
    });
    let slow = "INSERT INTO child SELECT id, id FROM own WHERE n >= 0";
    let Increments { longest, .. } = beside(world, ("writer", slow), "0")?;
    world.join("the other write ends", spoiler)??;
    ensure!(longest < Duration::from_secs(8), "a write was held back for {longest:?}");
    Ok(format!("the longest write took {longest:?}"))
}

pub fn import_beside_writes(world: &mut World) -> Result<String> {
    for text in [
        "CREATE TABLE child (id int PRIMARY KEY, busy int REFERENCES busy, n int)",
        "INSERT INTO child SELECT id, id, 0 FROM busy",
        "CREATE ROLE importer LOGIN; GRANT ALL ON child TO importer",
    ] {
        execute(world, 0, text)?;
    }
    // It has no right to the parents, and loses only to the writer of its own table.
    let rival = ("UPDATE child SET n = n + 1 WHERE id = 1", Duration::from_millis(500));
    let took = against(world, ("importer", 50), rival, async |client| {
        let import = "INSERT INTO child SELECT -id, busy, n FROM child WHERE n >= 0";
        Ok(client.batch_execute(import).await?)
    })?;
    ensure!(took > Duration::from_secs(6), "it was not slow");
    Ok(format!("it took {took:?}"))
}

pub fn losing_on_purpose(world: &mut World) -> Result<String> {
    let grants = "GRANT SELECT ON busy TO reader; GRANT ALL ON quiet TO reader";
    execute(world, 0, &format!("CREATE ROLE reader LOGIN; {grants}"))?;
    execute(world, 0, "DELETE FROM busy WHERE id > 10")?;
    let network = world.network.clone();
    let longest = world.outside.spawn(async move {
        let loser = sql::connect_as(&network, Name::Worker(0), "reader").await?;
        let winner = sql::connect_as(&network, Name::Worker(0), "reader").await?;
        let writer = sql::connect(&network, Name::Worker(1)).await?;
        // Each block loses to a row that the one before it has not reserved.
        let lose = async {
            for id in 1000..1040 {
                let insert = |id| format!("INSERT INTO quiet VALUES ({id}, 0)");
                let reads = format!("SELECT sum(n) FROM busy; SELECT n FROM quiet WHERE id = {id}");
                loser.batch_execute(&format!("BEGIN; {}; {reads}", insert(-id))).await?;
                winner.batch_execute(&insert(id)).await?;
                sleep(Duration::from_millis(400)).await;
                ensure!(loser.batch_execute("COMMIT").await.is_err(), "it did not lose");
            }
            Ok(())
        };
        let write = async {
            let (mut longest, end) = (Duration::ZERO, Instant::now() + Duration::from_secs(15));
            while Instant::now() < end {
                let began = Instant::now();
                writer.batch_execute(INCREMENTS.0).await?;
                longest = longest.max(began.elapsed());
                sleep(INCREMENTS.1).await;
            }
            anyhow::Ok(longest)
        };
        tokio::try_join!(lose, write).map(|((), longest)| longest)
    });
    world.run_for(20_000);
    let longest = world.join("the clients stop", longest)??;
    ensure!(longest < Duration::from_secs(4), "a write was held back for {longest:?}");
    Ok(format!("the longest write took {longest:?}"))
}

pub fn timeout_while_held_back(world: &mut World) -> Result<String> {
    let seen = beside(world, ("weir", SLOW_COPY), "3s")?;
    ensure!(seen.timed_out > 0 && seen.longest < Duration::from_secs(8), "{seen:?}");
    let is_exact = format!("SELECT 1 / (n = {})::int FROM busy WHERE id = 1", seen.committed);
    execute(world, 1, &format!("SET weir.consistency = 'strict'; {is_exact}"))?;
    Ok(format!("{seen:?}"))
}

pub fn timeout_in_a_line(world: &mut World) -> Result<String> {
    let rows = create_parts(world)?;
    // The leader cannot redo it.
    let quick = "UPDATE parts SET n = (SELECT n + 1 FROM parts WHERE id = 1) WHERE id = 1";
    let slow = format!("UPDATE parts SET m = (SELECT max(n) FROM parts WHERE {rows}) WHERE id = 1");
    execute(world, 0, "ALTER TABLE parts ADD m int")?;
    let seen = Rc::new(RefCell::new(Increments::default()));
    // The slow write is in the line of the first worker, and holds back that of the second.
    for worker in [0, 1] {
        let (network, slow, seen) = (world.network.clone(), slow.clone(), seen.clone());
        against(world, ("weir", 20), (quick, INCREMENTS.1), async move |client| {
            let done = Cell::new(false);
            let neighbour = async |_| {
                let client = sql::connect(&network, Name::Worker(worker)).await?;
                client.batch_execute("SET statement_timeout = '1s'").await?;
                let counted = quick.replace("SET n", "SET batch = batch + 16, n");
                while !done.get() {
                    let began = Instant::now();
                    let outcome = client.batch_execute(&counted).await;
                    let mut seen = seen.borrow_mut();
                    match outcome {
                        Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => {
                            seen.timed_out += 1
                        }
                        outcome => outcome.map(|()| seen.committed += 1)?,
                    }
                    seen.longest = seen.longest.max(began.elapsed());
                }
                anyhow::Ok(())
            };
            let slow = async {
                let outcome = client.batch_execute(&slow).await;
                done.set(true);
                Ok(outcome?)
            };
            tokio::try_join!(slow, try_join_all((0..4).map(neighbour))).map(drop)
        })?;
    }
    let seen = seen.take();
    ensure!(seen.timed_out > 0 && seen.longest < Duration::from_secs(2), "{seen:?}");
    let batch = 1 + 16 * seen.committed;
    let is_exact = format!("SELECT 1 / (batch = {batch})::int FROM parts WHERE id = 1");
    execute(world, 1, &format!("SET weir.consistency = 'strict'; {is_exact}"))?;
    Ok(format!("{seen:?}"))
}

/// Has `role` do `work` through a worker that is congested by `delay`, while another client repeats `rival` until
/// that is done. Gives how long it took.
fn against(
    world: &mut World,
    (role, delay): (&'static str, u64),
    (rival, pause): (&'static str, Duration),
    work: impl AsyncFnOnce(Client) -> Result<()> + 'static,
) -> Result<Duration> {
    world.network.congest(Name::Worker(0), delay);
    let (network, done) = (world.network.clone(), Rc::new(Cell::new(false)));
    let rival = world.outside.spawn({
        let (network, done) = (network.clone(), done.clone());
        async move {
            let client = sql::connect(&network, Name::Worker(1)).await?;
            while !done.get() {
                client.batch_execute(rival).await?;
                sleep(pause).await;
            }
            anyhow::Ok(())
        }
    });
    let is_done = done.clone();
    let work = world.outside.spawn(async move {
        let began = Instant::now();
        let work = async { work(sql::connect_as(&network, Name::Worker(0), role).await?).await };
        let outcome = timeout(Duration::from_secs(150), work).await;
        done.set(true);
        outcome.context("it never ended")?.map(|()| began.elapsed())
    });
    while !is_done.get() {
        world.run_for(1000);
    }
    world.network.congest(Name::Worker(0), 0);
    world.join("the rival stops", rival)?.context("the rival")?;
    world.join("the work ends", work)?
}

const INCREMENTS: (&str, Duration) =
    ("UPDATE busy SET n = n + 1 WHERE id = 1", Duration::from_millis(20));

pub fn hopeless_write(world: &mut World) -> Result<String> {
    let grants = "GRANT SELECT ON busy TO reader; GRANT ALL ON quiet TO reader";
    execute(world, 0, &format!("CREATE ROLE reader LOGIN; {grants}"))?;
    let rival = (INCREMENTS.0, Duration::from_millis(500));
    let took = against(world, ("reader", 50), rival, async |client| {
        for text in [SLOW_COPY, &format!("{SLOW_COPY}; DELETE FROM quiet WHERE id = 2")] {
            let (began, outcome) = (Instant::now(), client.batch_execute(text).await);
            let error = outcome
                .err()
                .with_context(|| format!("{text} committed in {:?}", began.elapsed()))?;
            ensure!(error.code() == Some(&SqlState::CANNOT_CONNECT_NOW), "{error:?}");
        }
        Ok(())
    })?;
    execute(world, 0, "INSERT INTO quiet VALUES (1, 0)")?;
    Ok(format!("both failed within {took:?}"))
}

/// Gives a condition that all its rows meet, and that takes long to find them by.
fn create_parts(world: &mut World) -> Result<&'static str> {
    for text in [
        "CREATE TABLE parts (id int PRIMARY KEY, batch int, n int)",
        "CREATE INDEX ON parts (batch)",
        "INSERT INTO parts SELECT g, g % 16, 0 FROM generate_series(1, 240) g",
    ] {
        execute(world, 0, text)?;
    }
    // Some of these keys are on other workers, and each of their rows is a round trip.
    Ok("batch IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)")
}

pub fn slow_write_by_keys(world: &mut World) -> Result<String> {
    let rows = create_parts(world)?;
    // The second changes so few rows that it claims them.
    let writes = [
        format!("UPDATE parts SET n = n + 1 WHERE {rows}"),
        format!("UPDATE parts SET n = (SELECT max(n) + 1 FROM parts WHERE {rows}) WHERE id = 2"),
    ];
    let mut times = Vec::new();
    // With the one delay a run takes about 4 s, and with the other 8 s.
    for (write, (delay, runs)) in writes.iter().flat_map(|it| [(it, (20, 5)), (it, (40, 3))]) {
        let mut time_beside = |rival| {
            let write = write.clone();
            against(world, ("weir", delay), (rival, INCREMENTS.1), async move |client| {
                Ok(client.batch_execute(&write).await?)
            })
        };
        let alone = time_beside("SELECT 1")?;
        let took = time_beside("UPDATE parts SET n = n + 1 WHERE id = 1")?;
        ensure!(took > alone * 3 / 2, "{write} did not lose");
        ensure!(took < alone * runs, "{write} took {alone:?} alone, and {took:?} beside a rival");
        times.push((alone, took));
    }
    Ok(format!("alone and beside a rival, they took {times:?}"))
}

pub fn migrations_beside_writes(world: &mut World) -> Result<String> {
    execute(world, 0, "DELETE FROM busy WHERE id > 200")?;
    let took = against(world, ("weir", 10), INCREMENTS, async |client| {
        let refer = "BEGIN; CREATE TABLE kinds (id int PRIMARY KEY); ALTER TABLE busy ADD kind int;
            ALTER TABLE busy ADD FOREIGN KEY (kind) REFERENCES kinds; COMMIT";
        client.batch_execute(refer).await.context("a reference")?;
        client.batch_execute("ALTER TABLE busy ADD a int; UPDATE busy SET a = n").await?;
        client
            .batch_execute("UPDATE busy SET a = 0 WHERE a IS NULL; CREATE INDEX ON busy (a)")
            .await?;
        // Its `UPDATE` is run twice, and counts once.
        let fill = "BEGIN; INSERT INTO quiet VALUES (1, 1); ALTER TABLE busy ADD b int DEFAULT 0;
            UPDATE busy SET b = b + 1; CREATE INDEX ON busy (b); COMMIT";
        client.batch_execute(fill).await.context("the first try of a block")?;
        client.batch_execute("SELECT 1 / (sum(b) = 200)::int FROM busy").await?;
        // What it has shown its client cannot be taken back.
        let shown = "BEGIN; SELECT n FROM busy WHERE id = 1; ALTER TABLE busy ADD c int; UPDATE busy SET c = n; COMMIT";
        let mut outcome = client.simple_query(shown).await;
        // Its earlier losses may have given it precedence already.
        if outcome.is_err() {
            client.batch_execute("ROLLBACK").await?;
            outcome = client.simple_query(shown).await;
        }
        let read =
            outcome.context("the second try of a block")?.into_iter().find_map(|it| match it {
                tokio_postgres::SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
                _ => None,
            });
        let copied = client.query_one("SELECT c::text FROM busy WHERE id = 1", &[]).await?.get(0);
        ensure!(read == copied, "it read {read:?}, and then copied {copied:?}");
        Ok(())
    })?;
    Ok(format!("they took {took:?}"))
}

pub fn migrations_at_the_first_try(world: &mut World) -> Result<String> {
    execute(world, 0, "DELETE FROM busy WHERE id > 200; ALTER TABLE busy ADD x int")?;
    let network = world.network.clone();
    let late = world.outside.spawn(async move {
        let rival = sql::connect(&network, Name::Worker(1)).await?;
        // The first rival comes only when the block has read the table. Each is a tool's own connection.
        for (block, end) in [
            (
                "ALTER TABLE busy ADD a int; UPDATE busy SET a = n",
                "CREATE INDEX ON busy (a); COMMIT",
            ),
            (
                "UPDATE busy SET x = 0 WHERE x IS NULL; ALTER TABLE busy ALTER x SET NOT NULL",
                "COMMIT",
            ),
            ("ALTER TABLE busy ADD b int; UPDATE busy SET b = n", "ROLLBACK"),
        ] {
            let client = sql::connect(&network, Name::Worker(0)).await?;
            client.batch_execute(&format!("BEGIN; {block}")).await?;
            let finish = async {
                sleep(Duration::from_millis(500)).await;
                client.batch_execute(end).await.map(|()| Instant::now())
            };
            let (ended, ()) = tokio::try_join!(finish, rival.batch_execute(INCREMENTS.0))
                .with_context(|| block)?;
            ensure!(ended.elapsed() < Duration::from_secs(1), "its rival was held past {end}");
        }
        Ok(())
    });
    world.run_for(10_000);
    world.join("the blocks end", late)??;
    let took = against(world, ("weir", 10), INCREMENTS, async |client| {
        // It moves on to a later snapshot with a constraint that it has checked on the first.
        let fill = "BEGIN; ALTER TABLE busy ADD c int; CREATE UNIQUE INDEX ON busy (c);
            UPDATE busy SET c = id; COMMIT";
        client.batch_execute(fill).await.context("a block with a constraint")
    })?;
    // If that does not hold there, it must not go on and drop the constraint, which no order would allow.
    let network = world.network.clone();
    let broken = world.outside.spawn(async move {
        let client = sql::connect(&network, Name::Worker(0)).await?;
        client.batch_execute("BEGIN; ALTER TABLE busy ADD CONSTRAINT k CHECK (x = 0)").await?;
        let rival = sql::connect(&network, Name::Worker(1)).await?;
        rival.batch_execute("UPDATE busy SET x = 1 WHERE id = 1").await?;
        let rest = "UPDATE busy SET x = 0; ALTER TABLE busy DROP CONSTRAINT k; COMMIT";
        let error = client.batch_execute(rest).await.err().context("it went unchecked")?;
        ensure!(error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE), "{error:?}");
        Ok(())
    });
    world.run_for(5000);
    world.join("the block fails", broken)??;
    Ok(format!("the last took {took:?}"))
}

pub fn beside_changes_of_the_catalog(world: &mut World) -> Result<String> {
    execute(world, 0, "DELETE FROM busy WHERE id > 200; CREATE ROLE nobody")?;
    let view =
        "CREATE MATERIALIZED VIEW sums WITH (key = 'n') AS SELECT n, sum(id) FROM busy GROUP BY n";
    execute(world, 0, view)?;
    let rival = (
        "ALTER ROLE nobody LOGIN; ALTER ROLE nobody NOLOGIN; CREATE TABLE scratch (id int PRIMARY KEY); DROP TABLE scratch",
        Duration::ZERO,
    );
    let took = against(world, ("weir", 200), rival, async |client| {
        client.batch_execute("UPDATE busy SET n = id").await?;
        client
            .batch_execute("BEGIN; ALTER TABLE quiet ADD a int; UPDATE busy SET n = 0; COMMIT")
            .await?;
        Ok(client.batch_execute("CREATE INDEX ON quiet (a)").await?)
    })?;
    Ok(format!("they took {took:?}"))
}

pub fn write_beside_busy_partner(world: &mut World) -> Result<String> {
    let sums = "SELECT s.author, sum(q.id * s.author) AS total FROM quiet q JOIN stories s ON s.id = q.n GROUP BY s.author";
    for text in [
        "CREATE TABLE stories (id int PRIMARY KEY, author int, body text, hits int)",
        // The leader does not keep rows as long as these.
        "INSERT INTO stories SELECT g, 1, repeat('x', 2000), 0 FROM generate_series(0, 9) g",
        &format!("CREATE MATERIALIZED VIEW totals WITH (key = 'author') AS {sums}"),
    ] {
        execute(world, 0, text)?;
    }
    let rival = ("UPDATE stories SET hits = hits + 1 WHERE id = 1", INCREMENTS.1);
    // The second is too slow for the row to be kept for it.
    let mut times = Vec::new();
    for (first, test) in [(1, "true"), (101, "(SELECT count(*) FROM busy WHERE n >= 0) > 0")] {
        times.push(against(world, ("weir", 100), rival, async move |client| {
            let rows = format!("generate_series({first}, {first} + 99) g WHERE {test}");
            Ok(client
                .batch_execute(&format!("INSERT INTO quiet SELECT g, g % 10 FROM {rows}"))
                .await?)
        })?);
    }
    let is_exact = "SELECT 1 / count(*) FROM totals WHERE author = 1 AND total = 20100";
    execute(world, 1, &format!("SET weir.consistency = 'strict'; {is_exact}"))?;
    Ok(format!("they took {times:?}"))
}
