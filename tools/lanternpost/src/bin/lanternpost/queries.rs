//! `queries`: a view's query, sent against the tables as an ORM sends it, beside reads of the view itself.
//!
//! Each client has one request in flight. A few stories get most reads, and most of the votes that arrive meanwhile.
//! Every count is checked: it must be no less than before the trial, and no more than the votes that have been sent.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::SimpleQueryMessage;
use weir_harness::{Cluster, Node};

use crate::rig::Rig;

const STORIES: usize = 10_000;
const VOTES_PER_STORY: i64 = 20;
const VIEW: &str = "CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS \
    SELECT s.id, s.title, count(v.id) AS votes FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id";
const READ: &str = "SELECT title, votes FROM story_votes WHERE id = $1";
const QUERY: &str = r#"SELECT "stories"."title", COUNT("votes"."id") AS "n" FROM "stories" LEFT OUTER JOIN "votes"
    ON ("stories"."id" = "votes"."story_id") WHERE "stories"."id" = $1 GROUP BY "stories"."id" LIMIT 21"#;
/// Each way's name, statement, consistency, and goal as a percentage of the first.
const WAYS: [(&str, &str, &str, u8); 3] = [
    ("view", READ, "session", 100),
    ("query, session", QUERY, "session", 90),
    ("query, default", QUERY, "auto", 50),
];
/// The kernel counts processor time in hundredths of a second.
const TICK_US: f64 = 10_000.0;

#[derive(clap::Args)]
pub struct Queries {
    /// How many clients read.
    #[arg(long, default_value_t = 64)]
    connections: usize,
    /// Seconds for each way, in each round.
    #[arg(long, default_value_t = 3.0)]
    trial_seconds: f64,
    /// How often the ways take turns.
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[command(flatten)]
    rig: Rig,
}

/// Stories from 0, of which the first hundredth get nearly a third of the draws.
fn stories(seed: usize) -> impl Iterator<Item = usize> {
    (seed * 1_000_003..)
        .map(|nth| ((nth as f64 * 0.618_033_988_749_895).fract().powi(4) * STORIES as f64) as usize)
}

impl Queries {
    pub fn run(self) -> Result<()> {
        let cluster = self.rig.start_weir()?;
        let mut client = cluster.workers[0].connect()?;
        client.batch_execute(&format!(
            "CREATE TABLE stories (id bigint PRIMARY KEY, title text NOT NULL);
             CREATE TABLE votes (id bigint PRIMARY KEY, story_id bigint NOT NULL);
             INSERT INTO stories SELECT n, 'story ' || n FROM generate_series(0, {STORIES} - 1) n"
        ))?;
        for nth in 0..VOTES_PER_STORY {
            client.batch_execute(&format!(
                "INSERT INTO votes SELECT {nth} * {STORIES} + id, id FROM stories"
            ))?;
        }
        client.batch_execute(VIEW)?;
        let sent = Vec::from_iter((0..STORIES).map(|_| AtomicI64::new(VOTES_PER_STORY)));
        // The first round fills the caches.
        for round in 0..=self.rounds {
            for is_text in [false, true] {
                let mut yardstick = None;
                for (name, statement, consistency, goal) in WAYS {
                    let (rate, cpu_us) =
                        self.trial(&cluster, (statement, consistency, is_text), &sent)?;
                    let percent = 100.0 * rate / *yardstick.get_or_insert(rate);
                    if round > 0 {
                        let form = if is_text { "text" } else { "prepared" };
                        println!(
                            "{form:<9}{name:<15}{rate:>8.0} reads/s, {cpu_us:>6.1} us each: {percent:.0}% [{goal}%]"
                        );
                    }
                }
            }
        }
        Ok(())
    }

    /// Gives the reads in a second, and all nodes' processor time for each.
    fn trial(
        &self,
        cluster: &Cluster,
        (statement, consistency, is_text): (&str, &str, bool),
        sent: &[AtomicI64],
    ) -> Result<(f64, f64)> {
        let before = Vec::from_iter(sent.iter().map(|votes| votes.load(SeqCst)));
        let connect = |nth: usize| {
            let mut client = cluster.workers[nth % cluster.workers.len()].connect()?;
            // It has then seen all earlier votes.
            client.batch_execute("SELECT FROM votes WHERE id = 0")?;
            client.batch_execute(&format!("SET weir.consistency = {consistency}"))?;
            anyhow::Ok(client)
        };
        let clients = (0..self.connections).map(connect).collect::<Result<Vec<_>>>()?;
        let mut voter = connect(0)?;
        let ticks = || {
            cluster.voters.iter().chain(&cluster.workers).map(Node::cpu_ticks).sum::<Result<u64>>()
        };
        let (spent, began) = (ticks()?, Instant::now());
        let is_running = |_: &usize| began.elapsed().as_secs_f64() < self.trial_seconds;
        let read = |nth: usize, mut client: postgres::Client| {
            let (prepared, mut reads) = (client.prepare(statement)?, 0_u64);
            for story in stories(nth).take_while(is_running) {
                let votes: i64 = match is_text {
                    false => client.query_one(&prepared, &[&(story as i64)])?.get(1),
                    true => match &client
                        .simple_query(&statement.replace("$1", &story.to_string()))?[..]
                    {
                        [_, SimpleQueryMessage::Row(row), _] => {
                            row.get(1).unwrap_or_default().parse()?
                        }
                        _ => -1,
                    },
                };
                ensure!(
                    (before[story]..=sent[story].load(SeqCst)).contains(&votes),
                    "story {story} has {votes} votes"
                );
                reads += 1;
            }
            Ok(reads)
        };
        let reads = std::thread::scope(|scope| {
            let readers = clients
                .into_iter()
                .enumerate()
                .map(|(nth, client)| scope.spawn(move || read(nth, client)));
            let readers = Vec::from_iter(readers);
            for story in stories(self.connections).take_while(is_running) {
                let id = sent[story].fetch_add(1, SeqCst) * STORIES as i64 + story as i64;
                voter.batch_execute(&format!("INSERT INTO votes VALUES ({id}, {story})"))?;
                std::thread::sleep(Duration::from_millis(2));
            }
            readers
                .into_iter()
                .map(|reader| reader.join().expect("a client does not panic"))
                .sum::<Result<u64>>()
        })? as f64;
        Ok((reads / began.elapsed().as_secs_f64(), (ticks()? - spent) as f64 * TICK_US / reads))
    }
}
