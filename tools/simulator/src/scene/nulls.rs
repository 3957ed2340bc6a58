//! Most rows have NULL in the first column of their indexes, which spread those over all shards.
//!
//! Each read is compared with the same read of a copy of the table's rows, which no index can serve.

use anyhow::{Context, Result, ensure};
use futures::SinkExt;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::execute;
use crate::convergence::{await_equal_replicas, await_health};
use crate::network::Name;
use crate::node::Disk;
use crate::sql;
use crate::world::World;

const PLAIN: &str = "(SELECT * FROM notes ORDER BY id LIMIT 1000000) notes";

const SCHEMA: [&str; 5] = [
    "CREATE TABLE notes (id int PRIMARY KEY, parent int, topic int, score int, mail text UNIQUE)",
    "CREATE INDEX ON notes (parent, topic, score)",
    "INSERT INTO notes SELECT g, CASE WHEN g % 5 = 0 THEN g % 7 END, nullif(g % 9, 0), g % 11 + 1,
        CASE WHEN g % 10 = 0 THEN 'm' || g END FROM generate_series(1, 200) g",
    "CREATE INDEX ON notes (parent, id DESC)",
    "CREATE INDEX ON notes (parent) WHERE score > 5",
];

/// Each view's name, key and query.
const VIEWS: [(&str, &str, &str); 5] = [
    ("replies", "parent", "SELECT parent, count(*), sum(score), max(id) FROM notes GROUP BY 1"),
    (
        "topics",
        "parent",
        "SELECT parent, topic, count(*) AS n, min(score) FROM notes GROUP BY 1, 2",
    ),
    ("kinds", "kind", "SELECT parent % 2 AS kind, sum(score) FROM notes GROUP BY 1"),
    // Its index has the expression that can fail, and serves the next view too.
    (
        "by_share",
        "half, third",
        "SELECT parent / 2 AS half, topic / 3 AS third, 60 / score AS share, id FROM notes ORDER BY share, id",
    ),
    (
        "shares",
        "half, third",
        "SELECT parent / 2 AS half, topic / 3 AS third, 60 / score AS share, count(*) FROM notes GROUP BY 1, 2, 3",
    ),
];

const READS: [&str; 17] = [
    "SELECT id FROM notes WHERE parent IS NULL ORDER BY id DESC LIMIT 9",
    "SELECT id, topic FROM notes WHERE parent IS NULL AND id > 90 ORDER BY id LIMIT 30",
    "SELECT id FROM notes WHERE parent IS NULL AND topic = 3 ORDER BY score, id",
    "SELECT count(*) FROM notes WHERE parent IS NULL AND topic IS NULL",
    "SELECT count(*), sum(score), min(topic) FROM notes WHERE parent IS NULL",
    "SELECT topic, count(*) FROM notes WHERE parent IS NULL GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM notes WHERE parent > 3 OR parent IS NULL",
    "SELECT parent, id FROM notes ORDER BY parent DESC, id LIMIT 40",
    "SELECT count(*) FROM notes WHERE mail IS NULL",
    "SELECT * FROM replies WHERE parent IS NULL",
    "SELECT * FROM replies ORDER BY parent",
    "SELECT * FROM topics WHERE parent IS NULL ORDER BY n DESC, topic LIMIT 4",
    "SELECT * FROM topics ORDER BY parent, topic",
    "SELECT * FROM kinds WHERE kind IS NULL",
    "SELECT * FROM shares WHERE half IS NULL AND third = 1 ORDER BY share",
    "SELECT count(*), sum(id) FROM notes WHERE score > 5",
    "SELECT parent, count(*) FROM notes WHERE score > 5 GROUP BY 1 ORDER BY 1",
];

/// The rows of a read, or why it has none.
async fn answer(client: &Client, text: &str) -> Result<Result<Vec<String>, SqlState>> {
    let row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|it| row.get(it).unwrap_or("NULL"))).join("|"))
        }
        _ => None,
    };
    match client.simple_query(text).await {
        Err(error) if error.code() == Some(&SqlState::DIVISION_BY_ZERO) => {
            Ok(Err(SqlState::DIVISION_BY_ZERO))
        }
        messages => Ok(Ok(messages.context(text.to_owned())?.iter().filter_map(row).collect())),
    }
}

/// `read`, with no view and no index.
fn plainly(read: &str) -> String {
    let read = VIEWS.iter().fold(read.to_owned(), |read, (name, _, query)| {
        read.replace(&format!("FROM {name}"), &format!("FROM ({query}) {name}"))
    });
    read.replace("FROM notes", &format!("FROM {PLAIN}"))
}

/// Makes every read through each of some `workers`, and in a transaction that has written.
fn compare(world: &mut World, workers: &[usize], when: &str) -> Result<()> {
    for &worker in workers {
        let network = world.network.clone();
        let reads = async move {
            let client = sql::connect(&network, Name::Worker(worker)).await?;
            client.batch_execute("SET weir.consistency = 'strict'").await?;
            let own = "BEGIN; INSERT INTO notes VALUES (9999, NULL, 3, 1); DELETE FROM notes WHERE id = 3";
            for read in READS {
                for (before, after) in [("", ""), (own, "ROLLBACK")] {
                    let mut answers = Vec::new();
                    for text in [read, &plainly(read)] {
                        client.batch_execute(before).await?;
                        answers.push(answer(&client, text).await?);
                        client.batch_execute(after).await?;
                    }
                    ensure!(answers[0] == answers[1], "{before}; {read} gives {answers:?}");
                }
            }
            Ok(())
        };
        world.perform("the reads end", reads)?.context(format!("{when}, on worker {worker}"))?;
    }
    Ok(())
}

/// Moves rows into the NULL key, out of it, and within it.
fn write(world: &mut World, round: usize) -> Result<()> {
    let writes = format!(
        "UPDATE notes SET parent = CASE WHEN parent IS NULL THEN {round} END WHERE id % 13 = {round};
         UPDATE notes SET topic = nullif(coalesce(topic, 0) + 1, 9) WHERE id % 6 = {round};
         DELETE FROM notes WHERE id % 31 = {round};
         INSERT INTO notes SELECT {round} * 1000 + g, NULL, g % 6, g FROM generate_series(1, 12) g"
    );
    execute(world, 0, &writes)
}

fn load(world: &mut World) -> Result<()> {
    let network = world.network.clone();
    world.perform("the rows are loaded", async move {
        let client = sql::connect(&network, Name::Worker(0)).await?;
        client.batch_execute("SET weir.copy = 'staged'").await?;
        let mut rows = Box::pin(client.copy_in("COPY notes (id, topic, score) FROM STDIN").await?);
        let lines = (300..340).map(|id| format!("{id}\t{}\t3\n", id % 7));
        rows.send(std::io::Cursor::new(String::from_iter(lines))).await?;
        Ok(rows.as_mut().finish().await.map(drop)?)
    })?
}

pub fn mostly_null(world: &mut World) -> Result<String> {
    SCHEMA.iter().try_for_each(|text| execute(world, 0, text))?;
    for (name, key, query) in VIEWS {
        let create = format!("CREATE MATERIALIZED VIEW {name} WITH (key = '{key}') AS {query}");
        execute(world, 0, &create)?;
    }
    let state = world.nodes[&Name::Worker(0)].worker().context("it runs")?.stream().head();
    let spread = state.state.spread_indexes.len();
    ensure!(spread >= 6, "only {spread} indexes spread their NULLs");
    compare(world, &[0, 1], "at first")?;
    write(world, 1)?;
    compare(world, &[0, 1], "after writes")?;
    load(world)?;
    compare(world, &[2], "after a load")?;

    execute(world, 0, "INSERT INTO notes VALUES (500, NULL, 4, 0)")?;
    compare(world, &[3], "with a row that cannot be computed")?;
    let split = world.node(Name::Worker(0)).double_shards(u16::MAX).context("it runs")?;
    world.join("the shards are split", split)?;
    write(world, 2)?;
    compare(world, &[1, 3], "after a split")?;
    execute(world, 0, "DELETE FROM notes WHERE id = 500")?;

    let lost = Name::Worker(3);
    world.node(lost).kill();
    write(world, 3)?;
    compare(world, &[2], "without a worker")?;
    world.node(lost).disk = Disk::empty(lost, 0);
    world.start(lost);
    await_health(world)?;
    compare(world, &[3], "after its shards were copied")?;
    await_equal_replicas(world).map(|()| format!("{spread} indexes were read as single lists"))
}
