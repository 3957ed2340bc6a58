//! `one-offs`: queries that are not a plain read of one view, sent one at a time to an idle system.
//!
//! Weir's answers must equal PostgreSQL's, where the view is a plain one over an index.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost::{System, Target};
use weir_harness::text_rows;

use crate::rig::{Rig, brief};

/// 200,000 posts, of which the first author wrote a tenth.
const TABLES: &str = "\
    CREATE TABLE authors (id bigint PRIMARY KEY, name text NOT NULL);
    CREATE TABLE posts (id bigint PRIMARY KEY, author_id bigint NOT NULL, title text NOT NULL);
    CREATE TABLE visits (id bigint PRIMARY KEY);
    CREATE INDEX ON posts (author_id)";
const AUTHORS: &str =
    "INSERT INTO authors SELECT n, 'author ' || n FROM generate_series(1, 10000) n";
const POSTS: &str = "INSERT INTO posts \
    SELECT n, CASE WHEN n % 10 = 0 THEN 1 ELSE 1 + n / 10 % 10000 END, 'post ' || n \
    FROM generate_series($1::bigint * 10000 + 1, $1 * 10000 + 10000) n";
const BATCHES_OF_POSTS: i64 = 20;
const VIEW: &str = "SELECT author_id, count(*) AS posts FROM posts GROUP BY author_id";
const READ: &str = "SELECT posts FROM author_posts WHERE author_id = 1";

/// Each query's name, what its connection has done before, and the query. The last two are
/// judged against the plain read of the view, and the others against PostgreSQL.
const QUERIES: [(&str, &str, &str); 6] = [
    ("newest 20", "", "SELECT id, title FROM posts ORDER BY id DESC LIMIT 20"),
    (
        "with authors",
        "",
        "SELECT p.id, p.title, a.name FROM posts p JOIN authors a ON a.id = p.author_id \
         ORDER BY p.id DESC LIMIT 20",
    ),
    ("max(id)", "", "SELECT max(id) FROM posts"),
    ("view", "", READ),
    (
        "view joined",
        "",
        "SELECT a.name, v.posts FROM authors a JOIN author_posts v ON v.author_id = a.id \
         WHERE a.id = 1",
    ),
    ("view after write", "BEGIN; INSERT INTO visits VALUES (1)", READ),
];
const PLAIN_READ: usize = 3;
/// How long a query is repeated. An open transaction must not grow too old meanwhile.
const REPEATING: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct OneOffs {
    #[command(flatten)]
    rig: Rig,
}

/// A query's answer, and its median time in ms when it is sent as text and when it is prepared.
struct Timed {
    answer: Vec<Vec<Option<String>>>,
    ms: [f64; 2],
}

impl OneOffs {
    pub fn run(self) -> Result<()> {
        let peer = time_all(&Target::postgres(&self.rig.start_postgres()?))?;
        let weir = time_all(&Target::weir(&self.rig.start_weir()?))?;
        println!("median ms, as text | prepared, and how many times the yardstick that is [5]");
        for (nth, (name, ..)) in QUERIES.iter().enumerate() {
            ensure!(weir[nth].answer == peer[nth].answer, "the answers to {name} differ");
            let (what, yardstick) =
                if nth > PLAIN_READ { ("view", &weir[PLAIN_READ]) } else { ("pg", &peer[nth]) };
            let [text, prepared] = [0, 1].map(|way| {
                let (own, pg) = (weir[nth].ms[way], peer[nth].ms[way]);
                format!("weir {own:.3}, pg {pg:.3}: {}x {what}", brief(own / yardstick.ms[way]))
            });
            println!("{name:<16} {text} | {prepared}");
        }
        Ok(())
    }
}

fn time_all(target: &Target) -> Result<Vec<Timed>> {
    let mut client = target.connect()?;
    client.batch_execute(TABLES)?;
    client.batch_execute(AUTHORS)?;
    (0..BATCHES_OF_POSTS).try_for_each(|nth| client.execute(POSTS, &[&nth]).map(drop))?;
    if target.system == System::Postgres {
        client.batch_execute("VACUUM ANALYZE")?;
    }
    let view = match target.system {
        System::Weir => "MATERIALIZED VIEW author_posts WITH (key = 'author_id')",
        System::Postgres => "VIEW author_posts",
    };
    client.batch_execute(&format!("CREATE {view} AS {VIEW}"))?;
    let time = |(_, before, query): (_, &str, &str)| {
        let statement = client.prepare(query)?;
        client.batch_execute(before)?;
        let answer = text_rows(&mut client, query)?;
        let text = median_ms(|| client.batch_execute(query))?;
        let prepared = median_ms(|| client.execute(&statement, &[]).map(drop))?;
        Ok(Timed { answer, ms: [text, prepared] })
    };
    QUERIES.into_iter().map(time).collect()
}

fn median_ms(mut query: impl FnMut() -> Result<(), postgres::Error>) -> Result<f64> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.is_empty() || began.elapsed() < REPEATING {
        let sent = Instant::now();
        query()?;
        times.push(sent.elapsed());
    }
    times.sort_unstable();
    Ok(times[times.len() / 2].as_secs_f64() * 1e3)
}
