//! Materialized windows of time are exact while they are made, written and moved, and when a worker dies.
//!
//! A statement is answered at one position, and all its views go by one time. So one statement can read a view,
//! ask another what time it is, and compare the first with its query over the tables.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use postgres::{Client, SimpleQueryMessage};
use weir_harness::{Cluster, Options, text_rows, wait_for};

use super::{cluster, connect, number};

const TABLES: &str = "
    CREATE TABLE posts (id int PRIMARY KEY, topic int);
    CREATE TABLE votes (id bigint PRIMARY KEY, post int, weight int, at timestamptz);
    INSERT INTO posts SELECT g, g % 2 FROM generate_series(0, 19) g;
    CREATE MATERIALIZED VIEW clock AS SELECT now() AS t";

/// The name and the query of each view, and the first of its rows that are read.
const VIEWS: [(&str, &str, &str); 3] = [
    ("tallies", "SELECT post, count(*), sum(weight) FROM votes WHERE RECENT GROUP BY post", ""),
    (
        "trending",
        "SELECT topic, p.id, count(v.id) AS n FROM posts p LEFT JOIN votes v ON post = p.id AND RECENT
         GROUP BY p.id ORDER BY n DESC, p.id",
        "WHERE topic = 1 ORDER BY n DESC, id LIMIT 3",
    ),
    (
        "reach",
        "SELECT topic, count(DISTINCT weight) FROM posts p JOIN votes ON post = p.id WHERE RECENT GROUP BY topic",
        "",
    ),
];

fn at(query: &str, now: &str) -> String {
    query.replace("RECENT", &format!("at > {now} - interval '2 seconds'"))
}

fn create_views(client: &mut Client) -> Result<()> {
    for (name, query, page) in VIEWS {
        let key = if page.is_empty() { "" } else { "WITH (key = 'topic')" };
        client.batch_execute(&format!(
            "CREATE MATERIALIZED VIEW {name} {key} AS {}",
            at(query, "now()")
        ))?;
    }
    Ok(())
}

/// The `nth` write. Many are to rows that are about to leave the window, or have just left it.
fn write(nth: u64) -> String {
    let (old, post) = (nth.saturating_sub(nth * 7919 % 400), nth / 8 % 20);
    let near_edge =
        format!("now() - interval '1.7 seconds' - interval '1 ms' * {}", nth * 31 % 600);
    match nth % 8 {
        0..3 => format!("INSERT INTO votes VALUES ({nth}, {post}, {nth} % 97, now())"),
        3 | 4 => format!("INSERT INTO votes VALUES ({nth}, {post}, {nth} % 97, {near_edge})"),
        5 => format!("UPDATE votes SET at = {near_edge}, post = {post} WHERE id = {old}"),
        6 => {
            format!("BEGIN; UPDATE votes SET at = now(), weight = 1 WHERE id = {nth} - 18; COMMIT")
        }
        _ => format!("DELETE FROM votes WHERE id = {old}"),
    }
}

fn one_off_reads(cluster: &Cluster, worker: usize) -> Result<f64> {
    cluster.workers[worker].metrics()?.get("weir_one_off_reads_total")
}

/// Compares the views with their queries, until that has been done with stored windows at `count` times.
fn compare(cluster: &Cluster, worker: usize, count: usize) -> Result<()> {
    let (mut client, mut times) = (connect(cluster, worker)?, std::collections::BTreeSet::new());
    wait_for("the windows to move", || {
        let (before, mut time) = (one_off_reads(cluster, worker)?, None);
        for (name, query, page) in VIEWS {
            let computed = at(query, "(SELECT t FROM clock)");
            let sql = format!(
                "SELECT 'stored', t, * FROM clock, (SELECT * FROM {name} {page}) v UNION ALL
                 SELECT 'computed', t, * FROM clock, (SELECT * FROM ({computed}) q {page}) v"
            );
            let mut rows = text_rows(&mut client, &sql)?;
            rows.sort();
            let (computed, stored) = rows.split_at(rows.len() / 2);
            let is_same = |(a, b): (&Vec<_>, &Vec<_>)| a[0] != b[0] && a[1..] == b[1..];
            assert!(
                rows.len() % 2 == 0 && computed.iter().zip(stored).all(is_same),
                "{name}: {rows:?}"
            );
            time = rows.first().map(|row| row[1].clone());
            let plan = text_rows(&mut client, &format!("EXPLAIN {sql}"))?;
            let is_window = |line: &String| line.starts_with("Kept by") && line.contains("now()");
            ensure!(plan.iter().flatten().flatten().any(is_window), "{plan:?}");
        }
        ensure!(one_off_reads(cluster, worker)? == before, "the windows lag");
        times.extend(time);
        ensure!(times.len() >= count, "only {} times", times.len());
        Ok(())
    })
}

#[test]
fn a_window_equals_its_query_under_writes_and_when_a_worker_is_killed() -> Result<()> {
    let mut cluster = cluster()?;
    let [victim, reader, other] = [0, 1, 2];
    let mut client = connect(&cluster, reader)?;
    client.batch_execute(TABLES)?;
    let (stop, writes) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let writers = [reader, other, reader, other].map(|worker| connect(&cluster, worker));
    thread::scope(|scope| {
        let start = |writer: Result<Client>| {
            scope.spawn(move || {
                let mut writer = writer?;
                while !stop.load(Relaxed) {
                    let sql = write(writes.fetch_add(1, Relaxed));
                    // Only a rival for its own row can fail a write, and only in a block.
                    match &*super::code(writer.batch_execute(&sql)) {
                        "40001" if sql.starts_with("BEGIN") => writer.batch_execute("ROLLBACK")?,
                        code => ensure!(code == "ok", "{sql}: {code}"),
                    }
                }
                Ok(())
            })
        };
        let writers = writers.map(start);
        let check = scope.spawn(|| {
            create_views(&mut client)?;
            compare(&cluster, reader, 10)?;
            cluster.workers[victim].kill()?;
            compare(&cluster, reader, 10)
        });
        let checked = check.join();
        stop.store(true, Relaxed);
        writers.into_iter().try_for_each(|writer| writer.join().unwrap()).and(checked.unwrap())
    })
}

/// Waits until the log's time is `seconds` past that of the last vote.
fn wait_past_votes(client: &mut Client, seconds: f64) -> Result<()> {
    let last =
        text_rows(client, "SELECT max(at) FROM votes")?.remove(0).remove(0).context("a vote")?;
    let sql = format!(
        "SELECT count(*) FROM clock WHERE t > timestamptz '{last}' + interval '{seconds} seconds'"
    );
    wait_for("the time to pass", || {
        ensure!(number(client, &sql)? == 1, "too early");
        Ok(())
    })
}

#[test]
fn a_cached_answer_outlasts_moves_but_not_its_rows() -> Result<()> {
    let cluster = cluster()?;
    let [paused, reader] = [0, 1];
    let mut client = connect(&cluster, reader)?;
    client.batch_execute(TABLES)?;
    client.batch_execute(
        "CREATE MATERIALIZED VIEW ahead WITH (key = 'post') AS
         SELECT post, count(*) AS n FROM votes WHERE at > now() GROUP BY post;
         INSERT INTO votes VALUES (1, 1, 1, now() + interval '1 hour'), (2, 1, 1, now())",
    )?;
    let read = "SELECT n FROM ahead WHERE post = 1";
    let hits = || cluster.workers[reader].metrics()?.get("weir_view_hits_total");
    wait_for("a hit at a later position", || {
        ensure!(number(&mut client, read)? == 1, "the old vote has yet to leave");
        client.batch_execute("UPDATE posts SET topic = topic + 1")?;
        let before = hits()?;
        ensure!(number(&mut client, read)? == 1 && hits()? > before, "a miss");
        Ok(())
    })?;

    client.batch_execute("UPDATE votes SET at = now() + interval '0.1 seconds' WHERE id = 1")?;
    number(&mut client, "SELECT count(*) FROM ahead")?;
    cluster.workers[paused].pause()?;
    wait_past_votes(&mut client, 1.0)?;
    assert_eq!(number(&mut client, "SELECT count(*) FROM ahead")?, 0);
    cluster.workers[paused].resume()
}

#[test]
fn no_read_goes_by_the_time_from_before_an_outage() -> Result<()> {
    let mut cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(TABLES)?;
    client.batch_execute("SET weir.consistency = 'strict'")?;
    let micros = "SELECT (extract(epoch FROM t) * 1e6)::bigint FROM clock";
    for _ in 0..3 {
        cluster.voters.iter_mut().try_for_each(|voter| voter.kill())?;
        let killed_at = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as i64;
        let first_time = thread::scope(|scope| {
            let read = scope.spawn(|| wait_for("an answer", || number(&mut client, micros)));
            cluster.voters.iter_mut().try_for_each(|voter| voter.start())?;
            read.join().expect("it does not panic")
        })?;
        assert!(first_time > killed_at, "{first_time} is before {killed_at}");
    }
    Ok(())
}

/// The leader outlasts this one, so it is no new leader that must set the clock.
#[test]
fn no_read_goes_by_the_time_from_before_a_leader_lost_its_majority() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(TABLES)?;
    client.batch_execute("SET weir.consistency = 'strict'")?;
    let micros = "SELECT (extract(epoch FROM t) * 1e6)::bigint FROM clock";
    for _ in 0..3 {
        let leader = cluster.leader()?;
        let followers = || cluster.voters.iter().enumerate().filter(|(at, _)| *at != leader);
        followers().try_for_each(|(_, voter)| voter.pause())?;
        for _ in 0..2 {
            wait_for("a refusal", || number(&mut client, micros).err().context("it is answered"))?;
        }
        let refused_at = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as i64;
        let first_time = thread::scope(|scope| {
            let read = scope.spawn(|| wait_for("an answer", || number(&mut client, micros)));
            followers().try_for_each(|(_, voter)| voter.resume())?;
            read.join().expect("it does not panic")
        })?;
        assert!(first_time > refused_at, "{first_time} is before {refused_at}");
    }
    Ok(())
}

#[test]
fn a_transaction_has_one_time_and_no_move_fails_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut watcher) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    client.batch_execute(TABLES)?;
    create_views(&mut client)?;
    client.batch_execute("INSERT INTO votes VALUES (1, 1, 1, now() - interval '1.5 seconds')")?;
    let read = "SELECT t FROM clock, (SELECT count(*) AS n FROM tallies) v WHERE n >= 0";
    for batch in [format!("{read}; SELECT now()"), format!("BEGIN; {read}; SELECT now(); COMMIT")] {
        let times = client.simple_query(&batch)?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        });
        assert!(matches!(&Vec::from_iter(times)[..], [a, b] if a == b), "{batch}");
    }

    // Both rows leave the window while the transaction is open, and one of them is put back.
    client.batch_execute(
        "BEGIN; SELECT * FROM tallies; UPDATE votes SET at = now() + interval '1 hour' WHERE id = 1;
         INSERT INTO votes VALUES (2, 2, 1, now() - interval '1.5 seconds')",
    )?;
    let began = text_rows(&mut client, "SELECT now()")?.remove(0).remove(0).context("a time")?;
    let has_moved = format!(
        "SELECT count(*) FROM ({read}) q WHERE t > timestamptz '{began}' + interval '0.6 seconds'"
    );
    wait_for("the windows to move", || {
        ensure!(number(&mut watcher, &has_moved)? == 1, "too early");
        Ok(())
    })?;
    client.batch_execute("COMMIT")?;
    assert_eq!(text_rows(&mut client, "SELECT post FROM tallies")?, [[Some("1".to_owned())]]);
    compare(&cluster, 2, 1)
}

#[test]
fn a_window_that_cannot_be_moved_does_not_hold_up_the_others() -> Result<()> {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster =
        Cluster::start(Options { voters: 1, workers: 1, memory: "128MiB".into(), ..options })?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(TABLES)?;
    create_views(&mut client)?;
    client.batch_execute(
        "CREATE TABLE documents (id int PRIMARY KEY, at timestamptz, body text);
         CREATE MATERIALIZED VIEW words_yesterday AS
         SELECT sum(cardinality(string_to_array(body, ' '))) FROM documents
         WHERE at BETWEEN now() - interval '2 days' AND now() - interval '1 day'",
    )?;
    // There is no memory for its words, once it enters the window.
    client.batch_execute(
        "INSERT INTO documents VALUES (1, now() - interval '1 day' + interval '2 s', repeat('a ', 700000));
         INSERT INTO votes VALUES (1, 1, 1, now() + interval '1 hour'), (2, 1, 1, now() + interval '1 hour')",
    )?;
    client.batch_execute("SELECT * FROM words_yesterday")?;
    wait_past_votes(&mut client, -3597.0)?;
    compare(&cluster, 0, 10)
}

#[test]
fn a_slow_read_of_a_window_ends_though_the_schema_changes_during_each_fill() -> Result<()> {
    let (cluster, stop) = (cluster()?, AtomicBool::new(false));
    let (mut reader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    reader.batch_execute(
        "CREATE TABLE marks (id int PRIMARY KEY, at timestamptz);
         INSERT INTO marks SELECT g, now() FROM generate_series(1, 700) g;
         CREATE MATERIALIZED VIEW recent AS SELECT id FROM marks WHERE at > now() - interval '1 day';
         CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM marks WHERE at > now() - interval '1 day'",
    )?;
    reader.batch_execute("SET weir.consistency = strict; SET statement_timeout = '5min'")?;
    let read =
        "SELECT count(*) + (SELECT n FROM total) FROM recent a, recent b WHERE a.id * b.id > 0";
    let answer = thread::scope(|scope| {
        let changer = scope.spawn(|| {
            let mut rounds = (0..).take_while(|_| !stop.load(Relaxed));
            rounds.try_for_each(|n| {
                admin.batch_execute(&format!("CREATE OR REPLACE VIEW other AS SELECT {n} AS n"))
            })
        });
        let answer =
            (0..3).try_fold(0, |_, _| reader.query_one(read, &[]).map(|row| row.get::<_, i64>(0)));
        stop.store(true, Relaxed);
        changer.join().unwrap().and(answer)
    })?;
    assert_eq!(answer, 700 * 700 + 700);
    // One for each read, and perhaps a few that a learned index has cut short.
    let fills = cluster.workers[0].metrics()?.get("weir_view_misses_total")?;
    assert!(fills <= 9.0, "{fills} fills");
    Ok(())
}
