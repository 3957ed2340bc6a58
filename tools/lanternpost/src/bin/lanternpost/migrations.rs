//! `migrations`: how fast schema changes are on an idle cluster, and what a busy one feels of them.
//!
//! Beside the site there is an `archive` of any size. It is written throughout, and at the end its new
//! index and views are compared with a scan of it.

use std::io::{BufWriter, Write};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost::{Group, Load, Record, Target, Trial};
use weir_harness::{Cluster, text_rows};

use crate::faults::wait_settled;
use crate::rig::Rig;

const CALM_S: f64 = 10.0;
/// What follows a change counts too, since that is when a cold view would be felt.
const AFTERMATH_S: f64 = 3.0;
/// What is left of the load after each step down, and how many of those there may be.
const EASING: f64 = 0.7;
const MOST_EASINGS: usize = 6;
const ROWS_PER_STORY: u64 = 100;
/// The pause between two writes to the archive.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);

const INDEX: &str = "CREATE INDEX archive_by_story ON archive (story_id)";
/// A view is computed when it is first read, so that is part of making a whole one.
const WHOLE_VIEW: &str = "CREATE MATERIALIZED VIEW archive_topics AS
    SELECT topic_id, count(*) AS visits, sum(seconds) AS seconds FROM archive GROUP BY topic_id;
    TABLE archive_topics";
const RANKING: &str = "CREATE MATERIALIZED VIEW archive_best AS
    SELECT story_id, seconds FROM archive_stories ORDER BY seconds DESC, story_id LIMIT 20;
    TABLE archive_best";
const KEYED_VIEW: &str = "CREATE MATERIALIZED VIEW archive_stories WITH (key = 'story_id') AS
    SELECT story_id, count(*) AS visits, sum(seconds) AS seconds FROM archive GROUP BY story_id";
/// The view that is read most, with one more column, which changes its operators.
const REPLACEMENT: &str = "CREATE OR REPLACE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
    SELECT s.id, s.title, s.author_id, s.topic_id, count(v.account_id) AS votes,
           sum(v.account_id) AS voters
    FROM stories s LEFT JOIN votes v ON v.story_id = s.id
    GROUP BY s.id, s.title, s.author_id, s.topic_id";

#[derive(clap::Args)]
pub struct Migrations {
    /// The rows of the table that is backfilled. Each takes about 40 bytes in each of 6 copies.
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    /// How long a change is watched under load. The load then stops, and the change goes on.
    #[arg(long, default_value_t = 120.0)]
    watch_s: f64,
    /// Lowers the load from 70% of the peak until, with no change running, read p99 is within this.
    /// That asks less of Weir, so every step is reported.
    #[arg(long)]
    calm_ms: Option<f64>,
    #[command(flatten)]
    rig: Rig,
}

impl Migrations {
    pub fn run(mut self) -> Result<()> {
        let cluster = self.rig.start_weir()?;
        let target = Target::weir(&cluster);
        let (mut load, mut lines) = (self.rig.load(target.clone())?, Vec::new());
        let outcome = self.measure(&cluster, &mut load, &mut lines);
        let verified =
            outcome.and_then(|()| verify_archive(&target)).and_then(|()| self.rig.verify(&load));
        lines.extend(verified.as_ref().inspect_err(|_| cluster.print_logs()).ok().cloned());
        self.rig.conclude(&lines).and(verified.map(drop))
    }

    fn measure(
        &mut self,
        cluster: &Cluster,
        load: &mut Load,
        lines: &mut Vec<String>,
    ) -> Result<()> {
        let (rows, workers, cores) = (self.rows, self.rig.workers, self.rig.core_count());
        let target = &Target::weir(cluster);
        lines.push(format!("{rows} rows, {workers} workers, {cores} cores"));
        lines.push(self.load_archive(target)?);
        for (what, sql) in [("index", INDEX), ("whole view", WHOLE_VIEW)] {
            lines.push(format!("idle, {what}: {} [100000]", self.speed(timed(target, sql)?)));
            println!("{}", lines[lines.len() - 1]);
        }
        timed(target, "DROP MATERIALIZED VIEW archive_topics; DROP INDEX archive_by_story")?;

        // The archive has left compactions to do, and has taken the caches' room. The search for the peak fills those again.
        wait_settled(cluster)?;
        let trial = self.sustained_trial(load, lines)?;
        lines.push(self.rig.describe(&trial));
        let trial =
            Trial { seconds: (CALM_S + self.watch_s + 2.0 * AFTERMATH_S) as usize, ..trial };
        for (what, sql) in [
            ("index", INDEX),
            ("whole view", WHOLE_VIEW),
            ("keyed view [1 s]", KEYED_VIEW),
            ("ranking", RANKING),
            ("hot view replaced", REPLACEMENT),
        ] {
            let (seconds, felt) = self.under_load(target, load, &trial, what, sql)?;
            lines.push(format!("  {what}: {seconds:.2} s; {felt}"));
            println!("{}", lines[lines.len() - 1]);
            load.settle()?;
        }
        Ok(())
    }

    /// The load under which the changes are made.
    fn sustained_trial(&mut self, load: &mut Load, lines: &mut Vec<String>) -> Result<Trial> {
        let mut trial = self.rig.busy_trial(load)?;
        let Some(calm_ms) = self.calm_ms else { return Ok(trial) };
        for _ in 0..MOST_EASINGS {
            let calm = self.rig.run(load, Trial { seconds: CALM_S as usize, ..trial })?.total();
            let (rate, reads, writes) = (trial.rate.unwrap_or_default(), calm.reads, calm.writes);
            let (read_ms, write_ms) = (reads.p99_ms(), writes.p99_ms());
            lines.push(format!("{rate} reads/s, no change: p99 {read_ms:.1}, {write_ms:.1} ms"));
            if read_ms <= calm_ms {
                break;
            }
            trial.rate = Some((rate * EASING).ceil());
        }
        Ok(trial)
    }

    /// How long the statement took, and what the clients felt.
    fn under_load(
        &mut self,
        target: &Target,
        load: &mut Load,
        trial: &Trial,
        what: &str,
        sql: &str,
    ) -> Result<(f64, String)> {
        let Migrations { rows: archived, watch_s, .. } = *self;
        std::thread::scope(|scope| {
            let (record, (statement, time, rows)) = self.rig.play(load, trial, |scene| {
                scene.wait(CALM_S);
                let statement = scope.spawn(|| timed(target, sql));
                let until_s = scene.now_s() + watch_s;
                let is_over = || statement.is_finished() || scene.now_s() > until_s;
                let from_s = scene.act(what, || write_archive(target, archived, is_over))?.start;
                let done = "SELECT rows_done FROM weir_migrations WHERE rows_done IS NOT NULL";
                let rows = text_rows(&mut target.connect()?, done)?.concat().pop().flatten();
                Ok((statement, from_s..scene.wait(AFTERMATH_S).end, rows))
            })?;
            let seconds = statement.join().expect("the statement does not panic")?;
            let caveat = match rows {
                _ if seconds <= watch_s => String::new(),
                Some(rows) => format!("; the load stopped at row {rows}"),
                None => "; the load stopped before it did".to_owned(),
            };
            Ok((seconds, felt(record, time) + &caveat))
        })
    }

    /// Sends one `COPY` through each worker, and says how long that took.
    fn load_archive(&self, target: &Target) -> Result<String> {
        let columns = "id bigint PRIMARY KEY, story_id bigint, topic_id int, seconds int";
        timed(target, &format!("CREATE TABLE archive ({columns})"))?;
        let (began, copies) = (Instant::now(), self.rig.workers as u64);
        let stories = self.rows / ROWS_PER_STORY + 1;
        let copy = |nth: u64| {
            let mut client = target.connect()?;
            client.batch_execute("SET weir.copy = 'staged'")?;
            let mut lines = BufWriter::new(client.copy_in("COPY archive FROM STDIN")?);
            for id in nth * self.rows / copies..(nth + 1) * self.rows / copies {
                writeln!(lines, "{id}\t{}\t{}\t{}", id * 1_000_003 % stories, id % 97, id % 600)?;
            }
            anyhow::Ok(lines.into_inner().map_err(|error| error.into_error())?.finish().map(drop)?)
        };
        std::thread::scope(|scope| {
            let loaders: Vec<_> = (0..copies).map(|nth| scope.spawn(move || copy(nth))).collect();
            loaders.into_iter().try_for_each(|loader| loader.join().expect("no loader panics"))
        })?;
        let line = format!("idle, COPY: {}", self.speed(began.elapsed().as_secs_f64()));
        println!("{line}");
        Ok(line)
    }

    fn speed(&self, seconds: f64) -> String {
        let cores = self.rig.core_count().min(self.rig.workers * self.rig.node_threads) as f64;
        format!("{seconds:.1} s, {:.0} rows/s per worker core", self.rows as f64 / seconds / cores)
    }
}

/// Runs some statements, each by itself and only once, and says how many seconds they took.
fn timed(target: &Target, sql: &str) -> Result<f64> {
    let (mut client, began) = (target.connect()?, Instant::now());
    sql.split(';').try_for_each(|statement| client.batch_execute(statement))?;
    Ok(began.elapsed().as_secs_f64())
}

/// Moves rows from all over the archive into the first few stories. No write may fail.
fn write_archive(target: &Target, rows: u64, stop: impl Fn() -> bool) -> Result<()> {
    let mut client = target.connect()?;
    for n in (0..).take_while(|_| !stop()) {
        let (id, story) = (n * 7_919_003 % rows, n % 20);
        let change = format!("story_id = {story}, seconds = seconds + 1");
        client.batch_execute(&format!("UPDATE archive SET {change} WHERE id = {id}"))?;
        std::thread::sleep(WRITE_INTERVAL);
    }
    Ok(())
}

fn felt(record: &Record, time: Range<f64>) -> String {
    let [normal, then] = [0.0..CALM_S, time.clone()].map(|time| record.during(time, Group::All));
    format!(
        "failed or refused {} [0]; p99 read {:.1}->{:.1}, write {:.1}->{:.1} ms [2x]; writes paused {} ms [250]",
        then.failed + then.retries,
        normal.reads.p99_ms(),
        then.reads.p99_ms(),
        normal.writes.p99_ms(),
        then.writes.p99_ms(),
        record.longest_write_pause_ms(time),
    )
}

fn verify_archive(target: &Target) -> Result<()> {
    let mut client = target.connect()?;
    client.batch_execute("SET weir.consistency = 'strict'")?;
    let stories = "IN (0, 1, 2, 3, 19, 20, 21, 500)";
    let scan = "count(*), sum(seconds) FROM archive";
    for (view, query) in [
        ("archive_topics".to_owned(), format!("topic_id, {scan}")),
        (
            format!("archive_stories WHERE story_id {stories}"),
            format!("story_id, {scan} WHERE story_id + 0 {stories}"),
        ),
    ] {
        let held = text_rows(&mut client, &format!("SELECT * FROM {view} ORDER BY 1"))?;
        let scanned = text_rows(&mut client, &format!("SELECT {query} GROUP BY 1 ORDER BY 1"))?;
        ensure!(held == scanned, "{view} has {held:?}, but a scan gives {scanned:?}");
    }
    let best = "SELECT story_id, seconds FROM archive_best ORDER BY 2 DESC, 1";
    let ranked =
        "SELECT story_id, sum(seconds + 0) FROM archive GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20";
    let (held, ranked) = (text_rows(&mut client, best)?, text_rows(&mut client, ranked)?);
    ensure!(held == ranked, "archive_best has {held:?}, but a scan gives {ranked:?}");
    Ok(())
}
