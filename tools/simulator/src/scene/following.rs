//! Operators of every kind, whose keys are read while their tables are written, emptied and indexed, and while
//! workers are slowed and killed.
//!
//! Each view has a twin that can use no materialization. One statement reads the same key of both, and so at one
//! position, and gives the rows in which they differ.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::execute;
use crate::network::{Name, Network};
use crate::sql;
use crate::world::World;

const TABLES: [(&str, &str); 4] = [
    ("authors", "id int PRIMARY KEY, region int"),
    ("stories", "id int PRIMARY KEY, author int, topic int"),
    ("votes", "id int PRIMARY KEY, story int, weight int, due timestamptz"),
    ("taggings", "id int PRIMARY KEY, tag int, story int"),
];
const COUNTS: &str = "(SELECT story, count(*) AS n FROM votes GROUP BY story) c";

/// Each has the columns `k`, `a` and `b`, and is read by `k`, in the order of `a` and `b`.
const VIEWS: &[&str] = &[
    "SELECT story AS k, count(*) AS a, max(weight) AS b FROM votes GROUP BY story",
    "SELECT story AS k, sum(60 / weight) AS a, 0 AS b FROM votes GROUP BY story",
    "SELECT story AS k, count(DISTINCT weight) AS a, 0 AS b FROM votes GROUP BY story",
    "SELECT story AS k, count(*) AS a, 0 AS b FROM votes WHERE due > now() GROUP BY story",
    "SELECT s.topic AS k, coalesce(n, 0) AS a, s.id AS b FROM stories s LEFT JOIN COUNTS ON story = s.id",
    "SELECT t.tag AS k, n AS a, t.id AS b FROM taggings t JOIN COUNTS USING (story)",
    "SELECT s.author AS k, sum(n) AS a, max(n) AS b FROM stories s JOIN COUNTS ON story = s.id GROUP BY 1",
    "SELECT s.topic AS k, count(*) AS a, s.author AS b FROM votes v JOIN stories s ON s.id = story GROUP BY 1, 3",
    "SELECT u.region AS k, count(*) AS a, t.tag AS b FROM taggings t JOIN stories s ON s.id = story
     JOIN authors u ON u.id = s.author GROUP BY 1, 3",
    "SELECT t.tag AS k, count(*) FILTER (WHERE s.author > 1) AS a, count(*) AS b FROM taggings t
     JOIN stories s ON s.id = story GROUP BY 1",
    "SELECT t.tag AS k, s.topic AS a, t.id AS b FROM taggings t JOIN stories s ON s.id = story",
    "SELECT 0 AS k, coalesce(n, 0) AS a, s.id AS b FROM stories s LEFT JOIN COUNTS ON story = s.id",
    "SELECT t.tag AS k, count(*) AS a, sum(weight) FILTER (WHERE due > now()) AS b FROM taggings t
     JOIN votes v ON v.id = t.story GROUP BY 1",
    "SELECT s.author AS k, count(*) AS a, 0 AS b FROM stories s
     JOIN (SELECT story, max(due) AS due FROM votes GROUP BY story) m ON story = s.id WHERE due > now() GROUP BY 1",
    "SELECT t.tag AS k, count(*) AS a, weight AS b FROM taggings t JOIN votes v USING (story) WHERE due > now() GROUP BY 1, 3",
    "SELECT story AS k, count(*) AS a, 0 AS b FROM (SELECT story, CASE WHEN weight > 5 THEN due END AS due FROM votes) v
     WHERE due > now() GROUP BY story",
    "SELECT u.region AS k, coalesce(n, 0) AS a, u.id AS b FROM authors u LEFT JOIN
     (SELECT author, count(*) AS n FROM votes v JOIN stories s ON s.id = story GROUP BY 1) m ON author = u.id",
    "SELECT 0 AS k, sum(weight) AS a, id % 50 AS b FROM votes GROUP BY 3",
];

/// Half of the stories that are written are among the keys that are read.
const KEYS: i32 = 4;
const STORIES: i32 = 48;
const ROUNDS: usize = 12;

/// Which keys each worker reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Spread {
    /// All of them.
    Shared,
    /// One of its own. Stories then move among as many topics.
    Apart,
}

fn create_views(world: &mut World) -> Result<()> {
    for (name, columns) in TABLES {
        execute(world, 0, &format!("CREATE TABLE {name} ({columns})"))?;
        let hidden = format!("SELECT * FROM {name} ORDER BY id LIMIT 1000");
        execute(world, 0, &format!("CREATE VIEW plain_{name} AS {hidden}"))?;
    }
    for (nth, view) in VIEWS.iter().enumerate() {
        let view = view.replace("COUNTS", COUNTS);
        let plain =
            |text: String, (name, _): &(&str, _)| text.replace(name, &format!("plain_{name}"));
        let twin = TABLES.iter().fold(view.clone(), plain);
        let create = "CREATE MATERIALIZED VIEW";
        execute(
            world,
            0,
            &format!("{create} kept_{nth} WITH (key = 'k') AS {view} ORDER BY a DESC, b"),
        )?;
        execute(world, 0, &format!("{create} twin_{nth} AS {twin}"))?;
    }
    Ok(())
}

fn write(random: &mut StdRng, spread: Spread) -> String {
    let story = if random.random() { KEYS } else { STORIES };
    let [story, id, a, b] = [story, 60, KEYS, KEYS].map(|end| random.random_range(0..end));
    let weight = if random.random_ratio(1, 60) { 0 } else { random.random_range(1..20) };
    let put = |table: &str, id: i32, columns: &[&str], values: String| {
        let sets =
            Vec::from_iter(columns.iter().map(|it| format!("{it} = excluded.{it}"))).join(", ");
        format!("INSERT INTO {table} VALUES ({id}, {values}) ON CONFLICT (id) DO UPDATE SET {sets}")
    };
    let topic = if spread == Spread::Apart { b } else { b / 3 };
    match random.random_range(0..20) {
        0 => put("authors", a, &["region"], b.to_string()),
        1..5 => put("stories", story, &["author", "topic"], format!("{a}, {topic}")),
        5..9 => put("taggings", id, &["tag", "story"], format!("{a}, {story}")),
        9 => format!("DELETE FROM {} WHERE id = {id}", TABLES.choose(random).expect("some").0),
        10 => format!("UPDATE votes SET weight = weight % 19 + 1 WHERE story = {story}"),
        _ => {
            let due = format!("now() + interval '{} ms'", random.random_range(0..1500));
            put("votes", id, &["story", "weight", "due"], format!("{story}, {weight}, {due}"))
        }
    }
}

/// Reads one key of one view, which may be `given`, and says whether it could.
async fn compare(client: &Client, given: Option<i32>, random: &mut StdRng) -> Result<bool> {
    let (nth, key) = (random.random_range(0..VIEWS.len()), random.random_range(0..KEYS));
    let key = given.unwrap_or(key);
    let [kept, twin] = ["kept", "twin"].map(|kind| {
        format!("(SELECT a, b FROM {kind}_{nth} WHERE k = {key} ORDER BY a DESC, b LIMIT 3)")
    });
    let text = format!("({kept} EXCEPT ALL {twin}) UNION ALL ({twin} EXCEPT ALL {kept})");
    match client.simple_query(&text).await {
        Ok(messages) => {
            let is_same = !messages.iter().any(|it| matches!(it, SimpleQueryMessage::Row(_)));
            ensure!(is_same, "WrongAnswer: key {key} of {} differs: {messages:?}", VIEWS[nth]);
            Ok(true)
        }
        Err(error) if error.code() == Some(&SqlState::DIVISION_BY_ZERO) => Ok(false),
        Err(error) => excuse(error.into()).map(|()| false),
    }
}

fn excuse(error: anyhow::Error) -> Result<()> {
    if sql::is_excused(&error) { Ok(()) } else { Err(error) }
}

/// Writes or reads through one worker until it is `done`. Says how many reads it has compared.
async fn visit(
    network: Network,
    (number, spread): (usize, Spread),
    seed: u64,
    done: Rc<Cell<bool>>,
) -> Result<usize> {
    let (mut random, mut compared) = (StdRng::seed_from_u64(seed), 0);
    let own = (spread == Spread::Apart).then_some(number as i32 % KEYS);
    while !done.get() {
        let client = sql::connect(&network, Name::Worker(number % 4)).await;
        while let Some(client) = client.as_ref().ok().filter(|it| !it.is_closed() && !done.get()) {
            if number < 8 {
                compared += usize::from(compare(client, own, &mut random).await?);
            } else if let Err(error) = client.batch_execute(&write(&mut random, spread)).await {
                excuse(error.into())?;
            }
            sleep(Duration::from_millis(random.random_range(0..20))).await;
        }
        sleep(Duration::from_millis(100)).await;
    }
    Ok(compared)
}

pub fn following(world: &mut World, spread: Spread) -> Result<String> {
    create_views(world)?;
    let done = Rc::new(Cell::new(false));
    let visitors = Vec::from_iter((0..16).map(|number| {
        let (network, seed) = (world.network.clone(), world.random.random());
        world.outside.spawn(visit(network, (number, spread), seed, done.clone()))
    }));
    for round in 0..ROUNDS {
        let victim = Name::Worker(world.random.random_range(1..4));
        match round % 6 {
            0 | 2 => world.network.congest(victim, 15),
            1 => execute(
                world,
                0,
                &format!("CREATE INDEX index_{round} ON stories (topic, author)"),
            )?,
            3 => execute(world, 0, if round < 6 { "TRUNCATE votes" } else { "TRUNCATE stories" })?,
            4 => world.node(victim).kill(),
            _ => execute(world, 0, &format!("ALTER TABLE votes ADD extra_{round} int DEFAULT 1"))?,
        }
        world.run_for(500);
        world.network.congest(victim, 0);
        world.start(victim);
    }
    done.set(true);
    let mut compared = 0;
    for visitor in visitors {
        compared += world.join("a client stops", visitor)??;
    }
    ensure!(compared > 500, "only {compared} reads were compared");
    Ok(format!("{compared} reads were right, with keys kept as {:?}", world.shape.keeping))
}
