//! Workers that are tens to hundreds of milliseconds apart, and read keys that change with every entry.
//!
//! One writer adds a vote to each of the first stories, again and again. So at any one position they all have as many, which
//! each statement reads through several views.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::execute;
use crate::network::{Name, Network};
use crate::sql;
use crate::world::World;

pub const WORKERS: usize = 9;
/// Each has one of the stories that get votes, and a hundred others. So it is dear, and the ranking of them all is heavy.
const TOPICS: i32 = 8;
const SCHEMA: [&str; 6] = [
    "CREATE TABLE stories (id int PRIMARY KEY, topic int)",
    "CREATE TABLE votes (story int, round int, PRIMARY KEY (story, round))",
    "INSERT INTO stories SELECT g, CASE WHEN g < 800 THEN g % 8 END FROM generate_series(0, 5999) g",
    "CREATE MATERIALIZED VIEW front AS
       SELECT id, (SELECT count(*) FROM votes WHERE story = s.id) AS n FROM stories s ORDER BY n DESC, id LIMIT 3",
    "CREATE MATERIALIZED VIEW best WITH (key = 'topic') AS
       SELECT topic, id, (SELECT count(*) FROM votes WHERE story = s.id) AS n FROM stories s ORDER BY n DESC, id",
    "CREATE MATERIALIZED VIEW lively WITH (key = 'topic') AS
       SELECT topic, count(*) AS n FROM votes JOIN stories s ON s.id = story GROUP BY topic",
];
const READ: &str = "SELECT (SELECT max(n) FROM front), (SELECT n FROM best WHERE topic = $1 ORDER BY n DESC, id LIMIT 1),
    (SELECT n FROM lively WHERE topic = $1), (SELECT max(round)::bigint FROM votes WHERE story = $1)";
const COSTS: [&str; 2] = ["weir_operator_private_cost_total", "weir_heavy_keys_computed_total"];

fn round_of_votes(round: usize) -> String {
    format!("INSERT INTO votes SELECT g, {round} FROM generate_series(0, {TOPICS} - 1) g")
}

async fn write(network: Network, done: Rc<Cell<bool>>) -> Result<usize> {
    let client = sql::connect(&network, Name::Worker(0)).await?;
    for round in (2..).take_while(|_| !done.get()) {
        client.batch_execute(&round_of_votes(round)).await?;
        sleep(Duration::from_millis(5)).await;
    }
    Ok(0)
}

/// Reads so seldom that copies come and go. Says how often it has.
async fn read(network: Network, worker: usize, seed: u64, done: Rc<Cell<bool>>) -> Result<usize> {
    let (client, mut random) =
        (sql::connect(&network, Name::Worker(worker)).await?, StdRng::seed_from_u64(seed));
    let (statement, mut reads) = (client.prepare(READ).await?, 0);
    while !done.get() {
        let topic = random.random_range(0..TOPICS);
        let row = client.query_one(&statement, &[&topic]).await?;
        let counts = [0, 1, 2, 3].map(|nth| row.get::<_, i64>(nth));
        ensure!(counts == [counts[3]; 4], "WrongAnswer: key {topic} has the counts {counts:?}");
        reads += 1;
        sleep(Duration::from_millis(random.random_range(0..600))).await;
    }
    Ok(reads)
}

pub fn workers_apart(world: &mut World) -> Result<String> {
    SCHEMA.iter().try_for_each(|text| execute(world, 0, text))?;
    execute(world, 0, &round_of_votes(1))?;
    execute(world, 0, "SELECT * FROM front")?;
    world.run_for(2000);
    let (done, before) = (Rc::new(Cell::new(false)), COSTS.map(|it| world.total(it)));
    let mut clients = vec![world.outside.spawn(write(world.network.clone(), done.clone()))];
    for worker in 0..WORKERS {
        let reader = read(world.network.clone(), worker, world.random.random(), done.clone());
        clients.push(world.outside.spawn(reader));
    }
    for _ in 0..12 {
        for worker in 1..WORKERS {
            let delay = [0, 0, 10, 40, 120][world.random.random_range(0..5)];
            world.network.congest(Name::Worker(worker), delay);
        }
        world.run_for(700);
    }
    done.set(true);
    let mut reads = 0;
    for client in clients {
        reads += world.join("a client stops", client)??;
    }
    let [replayed, computed] = [0, 1].map(|nth| world.total(COSTS[nth]) - before[nth]);
    let fetched = world.total("weir_keys_fetched_total");
    let summary = format!(
        "{reads} reads fetched {fetched} keys, replayed {replayed} rows and computed {computed} heavy keys"
    );
    ensure!(reads > 50 && fetched > 0 && (replayed, computed) == (0, 0), summary);
    Ok(summary)
}
