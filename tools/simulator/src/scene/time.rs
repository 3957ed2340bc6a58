//! Scenes of clocks that lag, jump and stand still. Every machine's is a little wrong to begin with.

use std::cell::Cell;
use std::io::ErrorKind;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{execute, expect_refusal, links_of};
use crate::faults::LEASE;
use crate::network::Name;
use crate::node::Disk;
use crate::sql;
use crate::world::World;

const YEAR_MS: i64 = 365 * 86_400_000;

const LOGINS: [&str; 4] = [
    "CREATE TABLE logins (id int PRIMARY KEY, expires timestamptz)",
    "INSERT INTO logins SELECT g, now() + interval '1 day' FROM generate_series(1, 20) g",
    "CREATE MATERIALIZED VIEW listed AS SELECT id FROM logins WHERE expires > now()",
    "CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM logins WHERE expires > now()",
];

/// How many logins are left: by the time of an entry, by the window time, and by the present time.
const COUNTS: [&str; 3] = [
    "SELECT count(*) FROM listed",
    "SELECT n FROM counted",
    "SELECT count(*) FROM logins WHERE expires > now()",
];

fn create_logins(world: &mut World) -> Result<()> {
    LOGINS.iter().try_for_each(|text| execute(world, 0, text))
}

async fn number(client: &Client, text: &str) -> Result<i64> {
    let messages = client.simple_query(text).await.context(text.to_owned())?;
    let value = messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    Ok(value.context("there is no row")?.parse()?)
}

/// Runs `work` on a new connection with this `consistency`.
fn with_client<T: 'static>(
    world: &mut World,
    (worker, consistency): (usize, &'static str),
    work: impl AsyncFnOnce(Client) -> Result<T> + 'static,
) -> Result<T> {
    let network = world.network.clone();
    world.perform("the client is done", async move {
        let client = sql::connect(&network, Name::Worker(worker)).await?;
        client.batch_execute(&format!("SET weir.consistency = '{consistency}'")).await?;
        work(client).await
    })?
}

async fn expect_logins(client: &Client, expected: i64) -> Result<()> {
    for text in COUNTS {
        let count = number(client, text).await?;
        ensure!(count == expected, "{text} gives {count}, and not {expected}");
    }
    Ok(())
}

fn one_off_reads(world: &mut World, worker: usize) -> Option<String> {
    let metrics = world.node(Name::Worker(worker)).metrics();
    metrics.lines().find(|line| line.starts_with("weir_one_off_reads_total")).map(str::to_owned)
}

/// Fails unless the stored window is in use, and has this count.
fn expect_stored(world: &mut World, expected: i64) -> Result<()> {
    let before = one_off_reads(world, 1).context("there is no such metric")?;
    let count = with_client(world, (1, "strict"), async |client| number(&client, COUNTS[1]).await)?;
    ensure!(count == expected, "the window has {count} logins, and not {expected}");
    ensure!(one_off_reads(world, 1) == Some(before), "it was computed from the table");
    Ok(())
}

fn leader(world: &World) -> Result<Name> {
    world.voters().into_iter().find(|voter| world.nodes[voter].leads()).context("there is a leader")
}

pub fn time_floor(world: &mut World) -> Result<String> {
    create_logins(world)?;
    for id in 1..=8 {
        let (end, left) = (format!("UPDATE logins SET expires = now() WHERE id = {id}"), 20 - id);
        let (writer, reader) = (id as usize % 4, (id as usize + 1) % 4);
        if id <= 4 {
            with_client(world, (writer, "session"), async move |client| {
                client.batch_execute(&end).await?;
                expect_logins(&client, left).await
            })?;
        } else {
            execute(world, writer, &end)?;
            with_client(world, (reader, "strict"), async move |it| expect_logins(&it, left).await)?;
        }
    }
    expect_stored(world, 12)?;

    // The rest run out by themselves, and a session that goes from one clock to another sees none come back.
    let run_out = "UPDATE logins SET expires = now() + (id - 8) * interval '330 ms' WHERE id > 8";
    execute(world, 0, run_out)?;
    with_client(world, (2, "session"), async |client| {
        let mut left = 12;
        for nth in [2, 0, 1, 2, 1, 0].into_iter().cycle().take(200) {
            let count = number(&client, COUNTS[nth]).await?;
            ensure!(count <= left, "{} gives {count}, after {left}", COUNTS[nth]);
            left = count;
            sleep(Duration::from_millis(30)).await;
        }
        expect_logins(&client, 0).await
    })?;
    Ok("no read missed an expiry, or went back in time".to_owned())
}

pub fn windows_beside_cut_off_worker(world: &mut World) -> Result<String> {
    create_logins(world)?;
    execute(world, 0, "ALTER SYSTEM SET weir.max_staleness = '1h'")?;
    // One worker still has the log, but not all the shards.
    let links = links_of(world, Name::Worker(0)).into_iter();
    links
        .filter(|link| matches!(link, (Name::Worker(_), Name::Worker(_))))
        .for_each(|link| world.network.cut(link));
    world.run_for(2000);
    with_client(world, (1, "bounded"), async |client| {
        client.batch_execute("SET weir.max_staleness = '1s'").await?;
        client.batch_execute("UPDATE logins SET expires = now() WHERE id = 1").await?;
        sleep(Duration::from_secs(1)).await;
        expect_logins(&client, 19).await
    })?;
    Ok("the connection's own bound was kept".to_owned())
}

pub fn log_stands_still(world: &mut World) -> Result<String> {
    create_logins(world)?;
    execute(world, 0, "UPDATE logins SET expires = now() + interval '8 s' WHERE id = 1")?;
    let leader = leader(world)?;
    for voter in world.voters().into_iter().filter(|&voter| voter != leader) {
        if let Disk::Log(disk) = &world.node(voter).disk {
            disk.set_fault(Some(ErrorKind::StorageFull));
        }
    }
    let head =
        |world: &mut World| Some(world.node(Name::Worker(1)).worker()?.stream().head().position);
    world.run_for(1000);
    let stopped_at = head(world);
    world.run_for(14_000);
    ensure!(head(world) == stopped_at, "the log has gone on");
    for consistency in ["strict", "session", "bounded"] {
        with_client(world, (1, consistency), async |client| expect_logins(&client, 19).await)?;
    }
    Ok("time went on".to_owned())
}

pub fn clock_jumps(world: &mut World) -> Result<String> {
    create_logins(world)?;
    let (leader, is_alone) = (leader(world)?, world.shape.voters == 1);
    let mut left = 20;
    for (node, jump) in [leader, Name::Worker(1)].map(|it| [(it, YEAR_MS), (it, -YEAR_MS)]).concat()
    {
        world.node(node).quirks.skew_ms.fetch_add(jump, Relaxed);
        world.run_for(1000);
        // Nothing contradicts a lone voter, for as long as it is wrong.
        if is_alone && node == leader {
            world.node(node).quirks.skew_ms.fetch_sub(jump, Relaxed);
            world.run_for(1000);
        }
        let end = format!("UPDATE logins SET expires = now() + interval '2 s' WHERE id = {left}");
        execute(world, 1, &end)?;
        world.run_for(5000);
        left -= 1;
        with_client(world, (1, "bounded"), async move |client| expect_logins(&client, left).await)
            .and_then(|()| expect_stored(world, left))
            .with_context(|| format!("after {node}'s clock has jumped by {jump} ms"))?;
        if !is_alone || node != leader {
            world.node(node).quirks.skew_ms.fetch_sub(jump, Relaxed);
        }
    }
    Ok(format!("with {} voters, the time was right after each jump", world.shape.voters))
}

pub fn suspended_worker(world: &mut World) -> Result<String> {
    let sleeper = Name::Worker(3);
    execute(world, 0, "INSERT INTO quiet VALUES (1, 0)")?;
    execute(world, 0, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM quiet")?;
    // A kernel counts the time for which it was suspended. A virtual machine may learn only what time it is now.
    for (round, is_counted) in [true, false].into_iter().enumerate() {
        let read = format!("SELECT 1 / (n = {round})::int FROM total");
        crate::convergence::await_health(world)?;
        world.run_for(2000);
        execute(world, 3, &read)?;
        let (links, began) = (links_of(world, sleeper), world.now());
        links.iter().for_each(|&link| world.network.cut(link));
        world.node(sleeper).paused = true;
        execute(world, 0, "UPDATE quiet SET n = n + 1")?;
        world.run_for(3000);
        let slept = world.now() - began;
        world.node(sleeper).wake_from_suspension(slept);
        if is_counted {
            world.node(sleeper).quirks.suspended_ms.fetch_add(slept, Relaxed);
            world.node(sleeper).quirks.skew_ms.fetch_sub(slept as i64, Relaxed);
        }
        expect_refusal(world, 3, &read)?;
        links.iter().for_each(|&link| world.network.mend(link));
    }
    Ok("it refused on waking".to_owned())
}

/// Its own timer has not ended its lease, so only the leader can refuse it.
pub fn claim_after_suspension(world: &mut World) -> Result<String> {
    let sleeper = Name::Worker(3);
    let locks = ["SELECT pg_advisory_xact_lock(1)", "SELECT FROM busy WHERE id = 1 FOR UPDATE"];
    for (lock, has_election) in locks.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        crate::convergence::await_health(world)?;
        let network = world.network.clone();
        let holder = world.perform("the lock is held", async move {
            let holder = sql::connect(&network, sleeper).await?;
            holder.batch_execute(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; {lock}")).await?;
            anyhow::Ok(holder)
        })??;
        let began = world.now();
        world.node(sleeper).paused = true;
        world.run_for(LEASE + 2000);
        // It writes nothing, so no check of conflicts can stand in for the refusal.
        execute(world, 0, &format!("BEGIN; {lock}; COMMIT"))?;
        if has_election {
            let leader = world.voters().into_iter().find(|voter| world.nodes[voter].leads());
            let leader = leader.context("nobody leads")?;
            world.node(leader).kill();
            world.start(leader);
        }
        let slept = world.now() - began;
        world.node(sleeper).wake_from_suspension(slept);
        world.node(sleeper).quirks.skew_ms.fetch_sub(slept as i64, Relaxed);
        world.run_for(4000);
        let ended = world.perform("the holder ends", async move {
            holder.batch_execute("INSERT INTO quiet VALUES (1, 0); COMMIT").await
        })?;
        let code = ended.as_ref().err().and_then(|it| it.code()).map(|it| it.code());
        ensure!(code == Some("40001"), "{lock}, with election: {has_election}, gave {ended:?}");
    }
    Ok("no holder committed".to_owned())
}

/// Each move searches a table with a row that is written without pause, and so conflicts.
pub fn busy_ranking(world: &mut World) -> Result<String> {
    create_logins(world)?;
    for text in [
        "CREATE TABLE stories (id int PRIMARY KEY, author int, hits int)",
        "CREATE TABLE votes (id int PRIMARY KEY, author int, at timestamptz)",
        "INSERT INTO stories SELECT g, g % 2, 0 FROM generate_series(1, 20) g",
        "CREATE MATERIALIZED VIEW ranking AS SELECT s.id, recent.n FROM stories s JOIN
         (SELECT author, count(*) AS n FROM votes WHERE at > now() GROUP BY author) recent USING (author)
         ORDER BY n DESC, id LIMIT 3",
        "INSERT INTO votes SELECT g, 1, now() + g * interval '15 ms' FROM generate_series(1, 1500) g",
    ] {
        execute(world, 0, text)?;
    }
    let done = Rc::new(Cell::new(false));
    let count_hits = |worker: usize| {
        let (network, done) = (world.network.clone(), done.clone());
        world.outside.spawn(async move {
            let client = sql::connect(&network, Name::Worker(worker % 4)).await?;
            while !done.get() {
                client.batch_execute("UPDATE stories SET hits = hits + 1 WHERE id = 1").await?;
            }
            anyhow::Ok(())
        })
    };
    let writers = Vec::from_iter((0..8).map(count_hits));
    let longest = with_client(world, (1, "session"), async |client| {
        let (began, mut longest) = (Instant::now(), Duration::ZERO);
        while began.elapsed() < Duration::from_secs(10) {
            let sent = Instant::now();
            ensure!(number(&client, COUNTS[1]).await? == 20);
            longest = longest.max(sent.elapsed());
            sleep(Duration::from_millis(100)).await;
        }
        Ok(longest)
    })?;
    ensure!(longest < Duration::from_secs(2), "a read of another window took {longest:?}");
    expect_stored(world, 20)?;
    done.set(true);
    writers.into_iter().try_for_each(|writer| world.join("a writer stops", writer)?)?;
    Ok(format!("no read of another window took over {longest:?}"))
}

/// The write searches a ranking that each move changes, and takes longer than the time between two moves.
pub fn write_beside_moves(world: &mut World) -> Result<String> {
    let hot = "SELECT s.id, u.karma + coalesce(recent.n, 0) AS hot
        FROM stories s JOIN users u ON u.id = s.author LEFT JOIN
        (SELECT story, count(*) AS n FROM votes WHERE at > now() GROUP BY story) recent ON story = s.id";
    for text in [
        "CREATE TABLE users (id int PRIMARY KEY, karma int)",
        "CREATE TABLE stories (id int PRIMARY KEY, author int)",
        "CREATE TABLE votes (id int PRIMARY KEY, story int, at timestamptz)",
        "INSERT INTO users SELECT g, 0 FROM generate_series(1, 20) g",
        "INSERT INTO stories SELECT g, g FROM generate_series(1, 20) g",
        &format!("CREATE MATERIALIZED VIEW trending AS {hot} ORDER BY hot DESC, s.id LIMIT 3"),
        "INSERT INTO votes SELECT g, 1 + g % 10, now() + g * interval '50 ms' FROM generate_series(1, 900) g",
    ] {
        execute(world, 0, text)?;
    }
    let (gateway, began) = (1, world.now());
    world.network.congest(Name::Worker(gateway), 200);
    execute(world, gateway, "UPDATE users SET karma = karma + 1000 * id")?;
    let took = world.now() - began;
    world.network.congest(Name::Worker(gateway), 0);
    // Once at once, and once when many moves have followed.
    for _ in 0..2 {
        let read = async |client| number(&client, "SELECT sum(hot) FROM trending").await;
        let sum = with_client(world, (gateway, "strict"), read)?;
        ensure!(sum == 57_000, "the first three have {sum} in all");
        world.run_for(5000);
    }
    Ok(format!("it took {took} ms"))
}
