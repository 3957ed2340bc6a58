//! Materializations stay exact through all that can happen to their sources, while writers go on.
//!
//! Weir computes even a one-off query from materializations when it can, so the answers to compare with
//! come from PostgreSQL, which is given a copy of the tables.

use std::io::{self, Write};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use postgres::Client;
use weir_harness::{Cluster, Postgres, text_rows, wait_for};

use super::{cluster, code, connect, number};
use crate::waits::Migrating;

const TABLES: &str = "
    CREATE TABLE authors (id int PRIMARY KEY, karma int NOT NULL);
    CREATE TABLE posts (id int PRIMARY KEY, spare text, author int, topic int);
    CREATE TABLE votes (id int PRIMARY KEY, spare text, post int, weight int)";

/// Author 0 has 2,000 posts, and the others 10 each.
const ROWS: &str = "
    INSERT INTO authors SELECT g, g FROM generate_series(0, 20) g;
    INSERT INTO posts SELECT g, 'x', CASE WHEN g < 200 THEN 1 + g % 20 ELSE 0 END, g % 7
        FROM generate_series(0, 2199) g;
    INSERT INTO votes SELECT g, 'x', g % 300, 1 + g % 9 FROM generate_series(0, 2999) g";

/// The name, the key and the query of views that have each kind of materialization, and some of those on others.
const VIEWS: [(&str, &str, &str); 7] = [
    (
        "tallies",
        "post",
        "SELECT post, count(*), sum(weight), min(weight), max(weight) FROM votes GROUP BY post",
    ),
    ("shares", "post", "SELECT post, sum(100 / weight) FROM votes GROUP BY post"),
    ("total", "", "SELECT count(*), sum(weight) FROM votes"),
    (
        "most_voted",
        "topic",
        "SELECT topic, id, n FROM (
           SELECT topic, id, n, row_number() OVER (PARTITION BY topic ORDER BY n DESC, id) AS place
           FROM posts JOIN (SELECT post, count(*) AS n FROM votes GROUP BY post) v ON post = id
         ) ranked WHERE place <= 5",
    ),
    (
        "standings",
        "topic",
        "SELECT topic, sum(p.id % 10 * karma) FROM posts p JOIN authors a ON a.id = author GROUP BY topic",
    ),
    (
        "earned",
        "author",
        "SELECT author, sum(weight) FROM votes v JOIN posts p ON p.id = v.post GROUP BY author",
    ),
    ("bands", "band", "SELECT post / 2 AS band, min(id), max(weight) FROM votes GROUP BY 1"),
];

/// The keys that are read: every topic and author, and the posts that the writers vote on.
const KEYS: u64 = 24;

fn create_view(&(name, key, query): &(&str, &str, &str)) -> String {
    let key = if key.is_empty() { String::new() } else { format!("WITH (key = '{key}')") };
    format!("CREATE MATERIALIZED VIEW {name} {key} AS {query};")
}

fn create_views() -> String {
    VIEWS.iter().map(create_view).collect()
}

/// A cluster with the tables and their rows.
fn site() -> Result<(Cluster, Client)> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(TABLES)?;
    client.batch_execute(ROWS)?;
    Ok((cluster, client))
}

/// The `nth` write. Most go to a few posts, so that they change keys that are kept.
fn write(nth: u64) -> String {
    let (new, old, post) = (1_000_000 + nth, nth * 7919 % 3000, nth / 8 % KEYS);
    match nth % 8 {
        0..3 => {
            format!("INSERT INTO votes (id, post, weight) VALUES ({new}, {post}, 1 + {nth} % 13)")
        }
        3 => format!("DELETE FROM votes WHERE id IN ({old}, {new} - 82)"),
        4 => format!("UPDATE votes SET post = {post}, weight = weight + 1 WHERE id = {old}"),
        5 => format!("UPDATE posts SET topic = {nth} % 7 WHERE id = {post}"),
        6 => format!("UPDATE posts SET author = 1 + {old} % 20 WHERE id = {post}"),
        _ => format!("UPDATE authors SET karma = {old} % 47 WHERE id = 1 + {post} % 20"),
    }
}

/// Counts the writes of [`under_writes`].
struct Writes(AtomicU64);

impl Writes {
    /// Waits until every kind of write has been made a few more times.
    fn some_more(&self) -> Result<()> {
        let from = self.0.load(Relaxed);
        wait_for("writes", || {
            ensure!(self.0.load(Relaxed) >= from + 32, "too few");
            Ok(())
        })
    }
}

/// Runs `change` while each of `writers` writes. A write may fail only with one of the codes `allowed`.
fn under_writes(
    writers: Vec<Client>,
    allowed: &[&str],
    change: impl FnOnce(&Writes) -> Result<()>,
) -> Result<()> {
    let (stop, writes) = (&AtomicBool::new(false), &Writes(AtomicU64::new(0)));
    thread::scope(|scope| {
        let start = |mut writer: Client| {
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let sql = write(writes.0.fetch_add(1, Relaxed));
                    let code = code(writer.batch_execute(&sql));
                    ensure!(code == "ok" || allowed.contains(&&*code), "{sql}: {code}");
                }
                Ok(())
            })
        };
        let writers = Vec::from_iter(writers.into_iter().map(start));
        let changed =
            writes.some_more().and_then(|()| change(writes)).and_then(|()| writes.some_more());
        stop.store(true, Relaxed);
        writers.into_iter().try_for_each(|writer| writer.join().unwrap()).and(changed)
    })
}

fn everyone(cluster: &Cluster) -> Result<Vec<Client>> {
    (0..cluster.workers.len()).map(|worker| connect(cluster, worker)).collect()
}

struct Oracle {
    client: Client,
    _server: Postgres,
}

impl Oracle {
    fn start() -> Result<Oracle> {
        let server = Postgres::start()?;
        let mut client = server.connect()?;
        client.batch_execute(&TABLES.replace(" int", " bigint"))?;
        Ok(Oracle { client, _server: server })
    }

    /// Compares the views, but for those that are `failing`, with their queries over the tables.
    fn compare(&mut self, weir: &mut Client, failing: &[&str]) -> Result<()> {
        self.client.batch_execute("TRUNCATE authors, posts, votes")?;
        for table in
            ["authors (id, karma)", "posts (id, author, topic)", "votes (id, post, weight)"]
        {
            let mut copy = self.client.copy_in(&format!("COPY {table} FROM STDIN"))?;
            io::copy(&mut weir.copy_out(&format!("COPY {table} TO STDOUT"))?, &mut copy)?;
            copy.finish()?;
        }
        self.client.batch_execute("ANALYZE authors, posts, votes")?;
        for (name, key, query) in VIEWS.iter().filter(|(name, ..)| !failing.contains(name)) {
            for value in 0..if key.is_empty() { 1 } else { KEYS } {
                let test = if key.is_empty() { "true".into() } else { format!("{key} = {value}") };
                let read = format!("SELECT * FROM {name} WHERE {test}");
                let computed = format!("SELECT * FROM ({query}) q WHERE {test}");
                let mut both = [text_rows(weir, &read)?, text_rows(&mut self.client, &computed)?];
                both.iter_mut().for_each(|rows| rows.sort());
                let [found, expected] = both;
                ensure!(found == expected, "{read} gives {found:?}, and not {expected:?}");
            }
        }
        Ok(())
    }

    /// Compares them at one snapshot, whatever is being written.
    fn check_now(&mut self, weir: &mut Client, failing: &[&str]) -> Result<()> {
        weir.batch_execute("BEGIN READ ONLY")?;
        self.compare(weir, failing)?;
        Ok(weir.batch_execute("COMMIT")?)
    }

    /// Compares them as they are now, and again once the keys that this has filled have followed some writes.
    fn check_twice(&mut self, weir: &mut Client, writes: &Writes) -> Result<()> {
        self.check_now(weir, &[])?;
        check_plans(weir)?;
        fill_keys(weir)?;
        writes.some_more()?;
        self.check_now(weir, &[])
    }

    /// Compares them through every worker's caches. The writers must have stopped.
    fn check_at_rest(&mut self, cluster: &Cluster) -> Result<()> {
        everyone(cluster)?.iter_mut().try_for_each(|weir| {
            check_plans(weir)?;
            self.compare(weir, &[])
        })
    }
}

/// How a key of the view is read.
fn plan(client: &mut Client, view: &str) -> Result<String> {
    let (_, key, _) = VIEWS.iter().find(|(name, ..)| *name == view).unwrap();
    let test = if key.is_empty() { "true".into() } else { format!("{key} = 1") };
    let lines = text_rows(client, &format!("EXPLAIN SELECT * FROM {view} WHERE {test}"))?;
    Ok(Vec::from_iter(lines.into_iter().flatten().flatten()).join("\n"))
}

fn state(client: &mut Client, view: &str) -> Result<String> {
    Ok(client
        .query_one(&format!("SELECT condition FROM weir_views WHERE name = '{view}'"), &[])?
        .get(0))
}

/// Fails unless every view is read from materializations.
fn check_plans(client: &mut Client) -> Result<()> {
    VIEWS.iter().try_for_each(|(view, ..)| {
        let (state, plan) = (state(client, view)?, plan(client, view)?);
        ensure!(
            state == "serving" && plan.contains("Scan materialization_"),
            "{view} is {state}:\n{plan}"
        );
        Ok(())
    })
}

/// Reads every key through the cache, so that the worker follows it from now on.
fn fill_keys(client: &mut Client) -> Result<()> {
    for (name, key, _) in VIEWS {
        for value in 0..if key.is_empty() { 1 } else { KEYS } {
            let test = if key.is_empty() { "true".into() } else { format!("{key} = {value}") };
            client.batch_execute(&format!("SELECT * FROM {name} WHERE {test}"))?;
        }
    }
    Ok(())
}

fn copy_staged(
    client: &mut Client,
    table: &str,
    lines: impl Iterator<Item = String>,
) -> Result<()> {
    client.batch_execute("SET weir.copy = 'staged'")?;
    let mut copy = client.copy_in(&format!("COPY {table} FROM STDIN"))?;
    lines.into_iter().try_for_each(|line| writeln!(copy, "{line}"))?;
    Ok(copy.finish().map(drop)?)
}

#[test]
fn a_staged_copy_and_a_truncate_change_rows_unseen() -> Result<()> {
    let ((cluster, mut client), mut oracle) = (site()?, Oracle::start()?);
    let votes =
        |from: u64| (from..from + 2000).map(|id| format!("{id}\t{}\t{}", id % 31, 1 + id % 17));
    under_writes(everyone(&cluster)?, &[], |writes| {
        client.batch_execute(&create_views())?;
        oracle.check_twice(&mut client, writes)?;
        copy_staged(&mut client, "votes (id, post, weight)", votes(10_000))?;
        copy_staged(&mut client, "votes (id, post, weight)", votes(20_000))?;
        oracle.check_twice(&mut client, writes)?;
        for table in ["votes", "authors"] {
            client.batch_execute(&format!("TRUNCATE {table}"))?;
        }
        oracle.check_twice(&mut client, writes)?;
        copy_staged(&mut client, "authors", (0..=20).map(|id| format!("{id}\t{id}")))?;
        oracle.check_twice(&mut client, writes)
    })?;
    oracle.check_at_rest(&cluster)
}

#[test]
fn a_restore_declares_them_again() -> Result<()> {
    let ((source, mut client), folder) = (site()?, tempfile::tempdir()?);
    let run = |verb: &str, cluster: &Cluster| {
        let url = format!("--url=postgresql://weir@{}/weir", cluster.workers[0].sql());
        let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
        let output = command.arg(verb).arg(folder.path()).arg(url).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    client.batch_execute(&create_views())?;
    under_writes(everyone(&source)?, &[], |_| run("backup", &source))?;
    drop(source);

    let (target, mut oracle) = (cluster()?, Oracle::start()?);
    run("restore", &target)?;
    // The writers repeat the ids that they gave to votes in the source.
    under_writes(everyone(&target)?, &["23505"], |writes| {
        oracle.check_twice(&mut connect(&target, 1)?, writes)
    })?;
    oracle.check_at_rest(&target)
}

#[test]
fn they_outlive_a_worker_and_the_leader() -> Result<()> {
    let ((mut cluster, mut client), mut oracle) = (site()?, Oracle::start()?);
    client.batch_execute(&create_views())?;
    let writers = vec![connect(&cluster, 2)?, connect(&cluster, 2)?];
    let mut watcher = connect(&cluster, 2)?;
    under_writes(writers, &["57P03", "40003"], |writes| {
        for victim in [0, 1] {
            everyone(&cluster)?.iter_mut().try_for_each(fill_keys)?;
            let leader = cluster.leader()?;
            cluster.workers[victim].kill()?;
            cluster.voters[leader].kill()?;
            writes.some_more()?;
            cluster.voters[leader].start()?;
            cluster.workers[victim].start()?;
            cluster.wait_healthy()?;
            oracle.check_twice(&mut watcher, writes)?;
        }
        Ok(())
    })?;
    oracle.check_at_rest(&cluster)?;
    cluster.check_alive()
}

#[test]
fn an_aborted_migration_leaves_none_half_made() -> Result<()> {
    let ((cluster, mut client), mut oracle) = (site()?, Oracle::start()?);
    let (first, rest) =
        (create_view(&VIEWS[0]), String::from_iter(VIEWS[1..].iter().map(create_view)));
    under_writes(everyone(&cluster)?, &[], |writes| {
        client.batch_execute(&first)?;
        // This one fails before it is declared, on rows that keep changing. The next is cancelled midway.
        let broken = format!("{rest} ALTER TABLE votes ADD UNIQUE (spare)");
        ensure!(code(client.batch_execute(&broken)) == "23505");

        client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 10")?;
        let (mut other, sql) = (connect(&cluster, 1)?, create_view(&VIEWS[5]));
        let statement = thread::spawn(move || code(other.batch_execute(&sql)));
        let backfilling = "SELECT id FROM weir_migrations WHERE phase = 'backfilling'";
        let id = wait_for("the backfill", || number(&mut client, backfilling))?;
        writes.some_more()?;
        client.batch_execute(&format!("CALL weir_cancel_migration({id})"))?;
        ensure!(statement.join().unwrap() == "57014");
        client.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
        writes.some_more()?;
        client.batch_execute(&rest)?;
        oracle.check_twice(&mut client, writes)
    })?;
    oracle.check_at_rest(&cluster)
}

#[test]
fn the_columns_of_their_sources_are_dropped_added_and_widened() -> Result<()> {
    let ((cluster, mut client), mut oracle) = (site()?, Oracle::start()?);
    client.batch_execute(&create_views())?;
    under_writes(everyone(&cluster)?, &[], |writes| {
        for change in [
            "ALTER TABLE votes DROP spare; ALTER TABLE posts DROP spare",
            "ALTER TABLE votes ADD bonus int DEFAULT 3;
             CREATE MATERIALIZED VIEW bonuses WITH (key = 'post') AS
             SELECT post, count(*), sum(bonus) FROM votes GROUP BY post",
            // The first column goes from under a materialization, and no other may go with that.
            "ALTER TABLE votes DROP bonus CASCADE",
            "ALTER TABLE votes ALTER weight TYPE bigint, ALTER post TYPE bigint",
            "ALTER TABLE authors ALTER karma TYPE bigint; ALTER TABLE posts ALTER id TYPE bigint",
            "INSERT INTO posts VALUES (1e10, 1, 1); INSERT INTO authors VALUES (21, 1e10);
             INSERT INTO posts VALUES (-1, 21, 2);
             INSERT INTO votes SELECT -g, 1e10, 1e10 FROM generate_series(1, 99) g",
        ] {
            client.batch_execute(change)?;
            oracle.check_twice(&mut client, writes)?;
        }
        // A sum of the old type could not hold these.
        client.batch_execute(
            "INSERT INTO votes SELECT -g, 2, 4e18 FROM generate_series(100, 104) g",
        )?;
        oracle.check_now(&mut client, &[])?;
        client.batch_execute("DELETE FROM votes WHERE id <= -100")?;
        oracle.check_twice(&mut client, writes)
    })?;
    oracle.check_at_rest(&cluster)
}

#[test]
fn a_count_outlasts_the_overflow_of_a_sum_beside_it_whose_column_was_widened() -> Result<()> {
    let (_cluster, mut client) = site()?;
    for (nth, term) in
        ["x", "coalesce(x, 0)", "CASE WHEN id > 0 THEN x ELSE 0 END"].iter().enumerate()
    {
        client.batch_execute(&format!(
            "CREATE TABLE t{nth} (id int PRIMARY KEY, k int, x int);
             CREATE MATERIALIZED VIEW sums{nth} WITH (key = 'k') AS SELECT k, count(*), sum({term}) FROM t{nth} GROUP BY k;
             CREATE MATERIALIZED VIEW counts{nth} WITH (key = 'k') AS SELECT k, count(*) FROM t{nth} GROUP BY k"
        ))?;
        client.batch_execute(&format!("ALTER TABLE t{nth} ALTER x TYPE bigint"))?;
        client.batch_execute(&format!("INSERT INTO t{nth} VALUES (1, 1, 9e18), (2, 1, 9e18)"))?;
        ensure!(number(&mut client, &format!("SELECT count FROM counts{nth} WHERE k = 1"))? == 2);
    }
    Ok(())
}

#[test]
fn a_write_that_they_cannot_follow_succeeds_and_troubles_only_its_keys() -> Result<()> {
    let ((cluster, mut client), mut oracle) = (site()?, Oracle::start()?);
    client.batch_execute(&create_views())?;
    under_writes(everyone(&cluster)?, &[], |writes| {
        fill_keys(&mut client)?;
        client.batch_execute("INSERT INTO votes (id, post, weight) VALUES (-1, 3, 0)")?;
        check_plans(&mut client)?;
        // Only a read that needs the row fails.
        ensure!(code(client.batch_execute("SELECT * FROM shares WHERE post = 3")) == "22012");
        client.batch_execute("SELECT * FROM shares WHERE post = 4")?;
        oracle.check_now(&mut client, &["shares"])?;
        client.batch_execute("DELETE FROM votes WHERE id = -1")?;
        oracle.check_twice(&mut client, writes)?;

        // Each of these changes 2,000 rows of a join.
        for karma in [1000, -1000].repeat(10) {
            client.batch_execute(&format!("UPDATE authors SET karma = {karma} WHERE id = 0"))?;
            client.batch_execute("SELECT * FROM standings WHERE topic = 1")?;
        }
        oracle.check_twice(&mut client, writes)?;

        client.batch_execute(
            "CREATE TABLE parents (id int PRIMARY KEY, name text);
             CREATE TABLE children (id int PRIMARY KEY, parent int, weight int, kind int);
             INSERT INTO parents VALUES (1, 'a');
             INSERT INTO children SELECT g, 1, 1, g FROM generate_series(1, 5000) g",
        )?;
        client.batch_execute(
            "CREATE MATERIALIZED VIEW named WITH (key = 'name') AS
             SELECT name, kind, sum(weight) AS weight FROM children JOIN parents p ON p.id = parent GROUP BY 1, 2",
        )?;
        ensure!(client.query("SELECT * FROM named WHERE name = 'a'", &[])?.len() == 5000);
        ensure!(client.query("SELECT * FROM named WHERE name = 'b'", &[])?.is_empty());
        client.batch_execute("UPDATE parents SET name = 'b'")?;
        ensure!(client.query("SELECT * FROM named WHERE name = 'a'", &[])?.is_empty());
        ensure!(client.query("SELECT * FROM named WHERE name = 'b'", &[])?.len() == 5000);
        Ok(())
    })?;
    oracle.check_at_rest(&cluster)
}

#[test]
fn a_write_that_would_change_too_many_of_their_bytes_succeeds() -> Result<()> {
    let (_cluster, mut client) = site()?;
    client.batch_execute(
        "CREATE TABLE parents (id int PRIMARY KEY, name text);
         CREATE TABLE children (id int PRIMARY KEY, parent int, weight int);
         INSERT INTO parents VALUES (1, 'a');
         INSERT INTO children SELECT g, 1, 1 FROM generate_series(1, 250) g",
    )?;
    client.batch_execute(
        "CREATE MATERIALIZED VIEW letters AS
         SELECT sum(weight * length(name)) FROM children JOIN parents ON parents.id = parent",
    )?;
    client.batch_execute("UPDATE parents SET name = repeat('y', 300000)")?;
    ensure!(number(&mut client, "SELECT * FROM letters")? == 250 * 300_000);
    Ok(())
}

#[test]
fn a_transaction_outlives_a_materialization_that_it_has_read() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut client) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    admin.batch_execute(
        "CREATE TABLE votes (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)",
    )?;
    client.batch_execute("SET weir.copy = 'staged'")?;
    for is_copy in [false, true] {
        admin.batch_execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM votes")?;
        client.batch_execute("BEGIN; SELECT * FROM total")?;
        let dropping = Migrating::start(&cluster, &["DROP MATERIALIZED VIEW total"])?;
        if is_copy {
            let mut copy = client.copy_in("COPY other FROM STDIN")?;
            writeln!(copy, "1")?;
            assert_eq!(code(copy.finish()), "ok");
        } else {
            assert_eq!(code(client.batch_execute("INSERT INTO other VALUES (1), (1)")), "23505");
        }
        client.batch_execute("COMMIT")?;
        assert_eq!(dropping.end(), "ok");
    }
    assert_eq!(number(&mut admin, "SELECT count(*) FROM other")?, 1);
    Ok(())
}

#[test]
fn a_dropped_view_does_not_make_rivals_of_the_writers_of_other_keys() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut client) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    admin.batch_execute(
        "CREATE TABLE votes (id serial PRIMARY KEY, post int); CREATE TABLE other (id serial PRIMARY KEY)",
    )?;
    let view = "CREATE MATERIALIZED VIEW counts WITH (key = 'post') AS SELECT post, count(*) FROM votes GROUP BY post";
    for (post, outcome) in [(2, "ok"), (1, "40001")] {
        admin.batch_execute(view)?;
        client.batch_execute("BEGIN; SELECT * FROM counts WHERE post = 1")?;
        admin.batch_execute("INSERT INTO votes (post) VALUES (3)")?;
        let dropping = Migrating::start(&cluster, &["DROP MATERIALIZED VIEW counts"])?;
        client.batch_execute("INSERT INTO other DEFAULT VALUES")?;
        admin.batch_execute(&format!("INSERT INTO votes (post) VALUES ({post})"))?;
        assert_eq!(code(client.batch_execute("COMMIT")), outcome);
        assert_eq!(dropping.end(), "ok");
    }
    Ok(())
}

#[test]
fn a_dropped_join_makes_rivals_only_of_the_writers_beneath_the_key_that_was_read() -> Result<()> {
    let (cluster, mut admin) = site()?;
    let mut client = connect(&cluster, 2)?;
    admin.batch_execute("CREATE TABLE other (id serial PRIMARY KEY)")?;
    let vote = |post| format!("INSERT INTO votes VALUES (9000, 'x', {post}, 1)");
    let (elsewhere, beneath) = (vote(2), vote(1));
    let (plain, amendable) =
        ("INSERT INTO other DEFAULT VALUES", "UPDATE authors SET karma = karma + 1 WHERE id = 2");
    // Post 1 is by author 2 and of topic 1. Post 2 is by author 3 and of topic 2.
    for (name, read, rival, write, outcome) in [
        ("earned", "author = 2", &*elsewhere, plain, "ok"),
        ("earned", "author = 2", "UPDATE posts SET author = 4 WHERE id = 2", plain, "ok"),
        ("earned", "author = 2", &beneath, plain, "40001"),
        ("earned", "author = 2", "UPDATE posts SET author = 2 WHERE id = 2", plain, "40001"),
        ("earned", "author = 77", "UPDATE posts SET author = 77 WHERE id = 3", plain, "40001"),
        ("most_voted", "topic = 1", &elsewhere, plain, "ok"),
        ("most_voted", "topic = 1", &beneath, plain, "40001"),
        ("standings", "topic = 1", "INSERT INTO authors VALUES (50, 1)", plain, "ok"),
        ("standings", "topic = 1", "DELETE FROM authors WHERE id = 9", plain, "40001"),
        ("standings", "topic = 1", amendable, amendable, "40001"),
    ] {
        admin.batch_execute("DELETE FROM votes WHERE id = 9000")?;
        admin.batch_execute(&create_view(VIEWS.iter().find(|it| it.0 == name).unwrap()))?;
        client.batch_execute(&format!("BEGIN; SELECT * FROM {name} WHERE {read}"))?;
        let dropping = Migrating::start(&cluster, &[&format!("DROP MATERIALIZED VIEW {name}")])?;
        admin.batch_execute(rival)?;
        let end = client.batch_execute(&format!("{write}; COMMIT"));
        assert_eq!(code(end), outcome, "{name}, then {rival}");
        client.batch_execute("ROLLBACK")?;
        assert_eq!(dropping.end(), "ok");
    }
    Ok(())
}

#[test]
fn a_key_is_computed_from_more_rows_than_fit() -> Result<()> {
    let options = weir_harness::Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster = Cluster::start(weir_harness::Options { voters: 1, workers: 1, ..options })?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE stories (id int PRIMARY KEY, author int, body text);
         CREATE TABLE comments (site int, id int, story int, PRIMARY KEY (site, id));
         INSERT INTO comments SELECT 1, g, g FROM generate_series(1, 400) g",
    )?;
    for first in (1..400).step_by(40) {
        let ids = format!("generate_series({first}, {first} + 39) g");
        client.batch_execute(&format!(
            "INSERT INTO stories SELECT g, 1, repeat('x', 200000) FROM {ids}"
        ))?;
    }
    client.batch_execute(
        "CREATE MATERIALIZED VIEW totals WITH (key = 'author') AS SELECT author, sum(c.id * author) AS total
         FROM comments c JOIN stories s ON s.id = story GROUP BY author",
    )?;
    let condition = text_rows(&mut client, "SELECT condition FROM weir_views")?;
    assert_eq!(condition, [[Some("serving".to_owned())]]);
    assert_eq!(number(&mut client, "SELECT total FROM totals WHERE author = 1")?, 80_200);
    Ok(())
}
