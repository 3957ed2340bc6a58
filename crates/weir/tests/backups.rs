//! A restored backup equals its source at the backup's position, and nothing else is restored.

#[path = "backups/buckets.rs"]
mod buckets;
mod dumps;
#[path = "backups/mishaps.rs"]
mod mishaps;
mod releases;

use std::collections::BTreeMap;
use std::io::{BufRead, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::{fs, io, thread};

use anyhow::{Result, ensure};
use postgres::Client;
use weir_harness::{Cluster, Options, text_rows, wait_for};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// What would not survive being written back as SQL, or being loaded in any one order.
const SITE: &[&str] = &[
    "CREATE TABLE teams (id smallint GENERATED ALWAYS AS IDENTITY (START 7 INCREMENT 3) PRIMARY KEY,
       gone int, name text NOT NULL UNIQUE CHECK (length(name) BETWEEN 1 AND 20), captain int)",
    "CREATE TABLE people (id serial PRIMARY KEY, team text REFERENCES teams (name) ON DELETE CASCADE,
       boss int REFERENCES people, email text, active bool DEFAULT true, at timestamptz(2) DEFAULT now())",
    "ALTER TABLE teams ADD FOREIGN KEY (captain) REFERENCES people DEFERRABLE INITIALLY DEFERRED",
    "CREATE UNIQUE INDEX one_email ON people (email) WHERE active",
    "INSERT INTO teams (name) VALUES ('red'), ('blue')",
    "INSERT INTO people (team, email) SELECT 'red', g || '@x' FROM generate_series(1, 50) g",
    "UPDATE people SET boss = 51 - id, team = CASE WHEN id % 3 = 0 THEN 'blue' ELSE team END",
    "UPDATE teams SET captain = 3",
    "ALTER TABLE teams DROP gone, ADD score numeric(6, 2) NOT NULL DEFAULT 1.5",
    "CREATE VIEW staff (who, side) AS SELECT id, team FROM people WHERE active",
    "CREATE MATERIALIZED VIEW sides WITH (key = 'side') AS
       SELECT who, side, score FROM staff JOIN teams ON name = side ORDER BY who DESC",
    "CREATE INDEX sides_by_who ON sides (who)",
    "CREATE MATERIALIZED VIEW sizes AS SELECT side, count(*) FROM sides GROUP BY side",
    "CREATE MATERIALIZED VIEW everyone WITH (key = 'id') AS SELECT * FROM people",
    "ALTER TABLE people RENAME team TO squad",
    "ALTER TABLE people ADD team int",
    "ALTER TABLE people RENAME TO \"Folk's \"\"list\"\"\"",
    "CREATE TABLE people (id int PRIMARY KEY)",
    "COMMENT ON TABLE teams IS 'it''s a comment'",
    "CREATE TABLE pg_class (id int PRIMARY KEY, f float8, r real, n numeric, t text, c char(3), b bytea,
       u uuid, d date, s timestamp, i interval, j json, k jsonb, a text[])",
    "INSERT INTO public.pg_class VALUES
       (1, 'NaN', 0.1, 1.500, E'a\\tb\\n\\\\.\\n\\r', 'x', '\\x000aff', gen_random_uuid(), 'infinity',
        '2001-02-03 04:05:06.789012', '1 mon -2 days 3.5 s', E'{\"a\":\\n 1}', '[1.0]', ARRAY['', NULL, 'NULL', '\"{']),
       (2, '-0', 'Infinity', 'NaN', '\\N', '', '', NULL, NULL, NULL, NULL, 'null', 'null', '{}')",
    "CREATE SEQUENCE fresh START 5",
    "CREATE SEQUENCE \"it's down\" INCREMENT -2",
    "SELECT setval('\"it''s down\"', -41)",
    "CREATE SEQUENCE spent MAXVALUE 2",
    "SELECT nextval('spent'), nextval('spent')",
    "CREATE ROLE web LOGIN PASSWORD 'correct horse'",
    "GRANT SELECT ON sides TO web",
    "GRANT USAGE ON SEQUENCE fresh TO PUBLIC",
    "ALTER SYSTEM SET weir.give_up_after = '7min'",
    "ALTER SYSTEM SET weir.max_backfill_rate = 900000",
];

const BANK: &[&str] = &[
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)",
    "INSERT INTO accounts SELECT g, 0 FROM generate_series(0, 99) g",
    "CREATE TABLE ballast (id int PRIMARY KEY, filler text)",
    "CREATE TABLE transfers (id bigserial PRIMARY KEY, payer int REFERENCES accounts, payee int)",
    "CREATE MATERIALIZED VIEW paid WITH (key = 'payer') AS
       SELECT payer, count(*) FROM transfers GROUP BY payer",
];

const CHURN: &[&str] = &[
    "CREATE INDEX passing ON transfers (payee)",
    "ALTER TABLE accounts ADD n int CHECK (n > 0)",
    "DROP INDEX passing",
    "ALTER TABLE accounts DROP n",
];

/// More than the sockets between a worker and its client can hold.
const BALLAST_ROWS: usize = 24_000;
const BALLAST_ROW_BYTES: usize = 1000;

const CATALOGS: &[&str] = &[
    "SELECT relname, relkind, relnatts, reloptions, relacl, obj_description(oid, 'pg_class') FROM pg_catalog.pg_class",
    "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint",
    "SELECT * FROM information_schema.columns",
    "SELECT * FROM pg_indexes",
    "SELECT * FROM pg_views",
    "SELECT * FROM pg_matviews",
    "SELECT * FROM pg_sequence",
    "SELECT * FROM pg_roles",
    "SHOW ALL",
];

fn cluster(workers: usize) -> Result<Cluster> {
    Cluster::start(Options { voters: 1, workers, ..Options::new(WEIR) })
}

fn run_all(client: &mut Client, statements: &[&str]) {
    statements.iter().for_each(|sql| client.batch_execute(sql).expect(sql));
}

fn value(client: &mut Client, sql: &str) -> String {
    text_rows(client, sql).unwrap().remove(0).remove(0).unwrap()
}

fn code(client: &mut Client, sql: &str) -> String {
    client.batch_execute(sql).expect_err(sql).code().unwrap().code().to_owned()
}

fn add_ballast(client: &mut Client) -> Result<()> {
    let mut copy = client.copy_in("COPY ballast FROM STDIN")?;
    (0..BALLAST_ROWS).try_for_each(|id| writeln!(copy, "{id}\t{id:x>BALLAST_ROW_BYTES$}"))?;
    Ok(copy.finish().map(drop)?)
}

type Contents = BTreeMap<String, Vec<Vec<Option<String>>>>;

/// The catalogs, and the rows of every table and view.
fn contents(client: &mut Client) -> Result<Contents> {
    let names = "SELECT quote_ident(relname) FROM pg_catalog.pg_class
                 WHERE relkind IN ('r', 'v', 'm') AND relnamespace = 2200";
    let names = text_rows(client, names)?.into_iter().flatten().flatten();
    let queries = names.map(|name| match &*name {
        "ballast" => "SELECT id, md5(filler) FROM ballast".to_owned(),
        name => format!("SELECT * FROM public.{name}"),
    });
    let answer = |sql: String| {
        let mut rows = text_rows(client, &sql)?;
        rows.sort();
        Ok((sql, rows))
    };
    queries.chain(CATALOGS.iter().map(|&sql| sql.to_owned())).map(answer).collect()
}

fn assert_holds(client: &mut Client, expected: &Contents) -> Result<()> {
    let found = contents(client)?;
    assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()));
    expected.iter().for_each(|(sql, rows)| assert_eq!(&found[sql], rows, "{sql}"));
    Ok(())
}

fn weir(verb: &str, dir: &Path, workers: &[SocketAddr]) -> Command {
    let mut command = Command::new(WEIR);
    command.arg(verb).arg(dir).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.args(workers.iter().map(|at| format!("--url=postgresql://weir@{at}/weir")));
    command
}

fn addresses(cluster: &Cluster) -> Vec<SocketAddr> {
    cluster.workers.iter().map(|worker| worker.sql()).collect()
}

#[track_caller]
fn succeeds(output: io::Result<Output>) {
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[track_caller]
fn fails(output: io::Result<Output>, why: &str) {
    let output = output.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(why), "{said}");
}

/// Starts a command whose first connection stops once a megabyte has passed either way, and returns
/// then. It goes on when the sender is dropped.
fn held_midway(verb: &str, dir: &Path, worker: SocketAddr) -> Result<(Child, mpsc::Sender<()>)> {
    held_beside(verb, dir, &[], worker)
}

/// Likewise, if it is first given some `others`, which are not held.
fn held_beside(
    verb: &str,
    dir: &Path,
    others: &[SocketAddr],
    worker: SocketAddr,
) -> Result<(Child, mpsc::Sender<()>)> {
    held_command(|workers| weir(verb, dir, workers), others, worker, 1_000_000)
}

/// Likewise, for any `command` and after so many `bytes`.
fn held_command(
    command: impl Fn(&[SocketAddr]) -> Command,
    others: &[SocketAddr],
    worker: SocketAddr,
    bytes: u64,
) -> Result<(Child, mpsc::Sender<()>)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let child = command(&[others, &[listener.local_addr()?]].concat()).spawn()?;
    let (stopped, stops) = mpsc::channel();
    let relay = move |mut from: TcpStream, mut to: TcpStream, stopped: mpsc::Sender<_>| {
        if io::copy(&mut (&from).take(bytes), &mut to).is_ok_and(|it| it == bytes) {
            let (resume, resumed) = mpsc::channel::<()>();
            let _ = stopped.send(resume);
            let _ = resumed.recv();
            let _ = io::copy(&mut from, &mut to);
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (near, far) = (listener.accept()?.0, TcpStream::connect(worker)?);
            for (from, to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
                let stopped = stopped.clone();
                thread::spawn(move || relay(from, to, stopped));
            }
        }
    });
    Ok((child, stops.recv_timeout(weir_harness::PATIENCE)?))
}

#[test]
fn a_backup_that_release_0_1_wrote_is_restored_whole() -> Result<()> {
    let (target, backup) = (cluster(1)?, Path::new(releases::RELEASE_0_1).join("backup"));
    succeeds(weir("restore", &backup, &addresses(&target)).output());
    releases::assert_answers_like(releases::RELEASE_0_1, target.workers[0].sql());
    Ok(())
}

#[test]
fn a_cluster_that_comes_from_release_0_1_keeps_its_collation() -> Result<()> {
    let (first, backup) = (cluster(1)?, Path::new(releases::RELEASE_0_1).join("backup"));
    succeeds(weir("restore", &backup, &addresses(&first)).output());
    let (second, dir) = (cluster(1)?, tempfile::tempdir()?);
    succeeds(weir("backup", dir.path(), &addresses(&first)).output());
    succeeds(weir("restore", dir.path(), &addresses(&second)).output());
    for cluster in [first, second] {
        let client = &mut cluster.workers[0].connect()?;
        run_all(client, &["UPDATE people SET email = 'ÉA' WHERE id = 2"]);
        assert_eq!(value(client, "SELECT id FROM logins WHERE email = 'Éa'"), "2");
        assert_eq!(
            value(client, "SELECT lower(email) FROM people WHERE lower(email) = lower('ÉA')"),
            "Éa"
        );
        assert_eq!(value(client, r#"SELECT lower('ÉA' COLLATE "C.utf8")"#), "éa");
        run_all(
            client,
            &[
                "INSERT INTO words (id, low, n) VALUES (3, 'école', 1) ON CONFLICT (n) WHERE lower(low) = 'école' DO NOTHING",
            ],
        );
    }
    Ok(())
}

#[test]
fn a_backup_has_every_database_and_schema() -> Result<()> {
    let (source, target, dir) = (cluster(1)?, cluster(1)?, tempfile::tempdir()?);
    let connect = |cluster: &Cluster, database: &str| {
        let url = format!("postgresql://weir@{}/{database}", cluster.workers[0].sql());
        Client::connect(&url, postgres::NoTls)
    };
    let first = [
        "CREATE DATABASE \"Shop\"",
        "ALTER DATABASE \"Shop\" SET search_path = b",
        "DROP SCHEMA public",
    ];
    run_all(&mut connect(&source, "weir")?, &first);
    let places = [("weir", "a"), ("Shop", "a"), ("Shop", "b"), ("postgres", "public")];
    for (database, schema) in places {
        connect(&source, database)?.batch_execute(&format!(
            "CREATE SCHEMA IF NOT EXISTS {schema}; SET search_path = {schema};
             CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (CACHE 1) PRIMARY KEY, up int REFERENCES t, place text);
             CREATE MATERIALIZED VIEW v WITH (key = 'place') AS SELECT place, max(id) FROM t GROUP BY 1;
             INSERT INTO t (up, place) VALUES (1, '{database}.{schema}')"
        ))?;
    }
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    for (database, schema) in places {
        let mut client = connect(&target, database)?;
        client.batch_execute(&format!(
            "INSERT INTO {schema}.t (place) SELECT place FROM {schema}.t"
        ))?;
        let found = value(&mut client, &format!("SELECT place FROM {schema}.v WHERE max > 1"));
        assert_eq!(found, format!("{database}.{schema}"));
        for sql in ["TABLE pg_namespace", "TABLE pg_database", "SHOW search_path"] {
            assert_eq!(
                text_rows(&mut client, sql)?,
                text_rows(&mut connect(&source, database)?, sql)?
            );
        }
    }
    Ok(())
}

#[test]
fn a_backup_is_of_one_position_whatever_happens_while_it_is_read() -> Result<()> {
    let (mut source, dir) = (cluster(3)?, tempfile::tempdir()?);
    let mut client = source.workers[1].connect()?;
    run_all(&mut client, &BANK[..3]);
    run_all(&mut client, SITE);
    add_ballast(&mut client)?;
    let expected = contents(&mut client)?;
    let (backup, resume) = held_midway("backup", dir.path(), source.workers[0].sql())?;
    run_all(
        &mut client,
        &[
            "TRUNCATE ballast",
            "DROP TABLE public.pg_class",
            "UPDATE teams SET score = 9",
            "ALTER TABLE teams RENAME score TO points",
            "ALTER TABLE people RENAME TO nobody",
            "DROP MATERIALIZED VIEW sizes",
            "DROP ROLE web",
            "SELECT nextval('fresh')",
            "SET weir.copy = 'staged'",
        ],
    );
    let mut copy = client.copy_in("COPY nobody FROM STDIN")?;
    copy.write_all(b"1\n")?;
    copy.finish()?;
    source.workers[2].kill()?;
    fails(weir("restore", dir.path(), &[]).arg("--check").output(), "not a complete backup");
    drop(resume);
    succeeds(backup.wait_with_output());
    drop((client, source));

    let target = cluster(2)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[1].connect()?;
    assert_holds(client, &expected)?;
    assert_goes_on(client);
    Ok(())
}

#[test]
fn a_backup_through_several_workers_does_without_a_lost_one_and_a_stranger() -> Result<()> {
    let (mut source, target, dir) = (cluster(3)?, cluster(1)?, tempfile::tempdir()?);
    let mut client = source.workers[0].connect()?;
    run_all(&mut client, &BANK[..4]);
    add_ballast(&mut client)?;
    let expected = contents(&mut client)?;
    let others = [source.workers[0].sql(), target.workers[0].sql()];
    let (backup, resume) = held_beside("backup", dir.path(), &others, source.workers[1].sql())?;
    run_all(&mut client, &["TRUNCATE ballast", "UPDATE accounts SET balance = 7"]);
    source.workers[1].kill()?;
    drop(resume);
    let output = backup.wait_with_output()?;
    let said = String::from_utf8_lossy(&output.stdout).into_owned();
    succeeds(Ok(output));
    assert!(
        said.contains("is of another cluster") && said.contains("will finish for another"),
        "{said}"
    );
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &expected)
}

#[test]
fn a_backup_does_without_a_later_worker_that_falls_silent() -> Result<()> {
    let (source, target, dir) = (cluster(2)?, cluster(1)?, tempfile::tempdir()?);
    let mut client = source.workers[0].connect()?;
    run_all(&mut client, &BANK[..4]);
    add_ballast(&mut client)?;
    let (mut backup, _never) =
        held_beside("backup", dir.path(), &[source.workers[0].sql()], source.workers[1].sql())?;
    wait_for("the backup to end", || {
        backup.try_wait()?.ok_or_else(|| anyhow::anyhow!("it waits"))
    })?;
    succeeds(backup.wait_with_output());
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &contents(&mut client)?)
}

#[test]
fn a_backup_does_without_a_later_worker_that_is_down_when_it_begins() -> Result<()> {
    let (mut source, target, dir) = (cluster(2)?, cluster(1)?, tempfile::tempdir()?);
    let mut client = source.workers[0].connect()?;
    run_all(&mut client, &BANK[..4]);
    source.workers[1].kill()?;
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &contents(&mut client)?)
}

#[test]
fn a_backup_waits_for_a_shard_whose_replicas_are_all_silent() -> Result<()> {
    let (source, dir) = (cluster(4)?, tempfile::tempdir()?);
    let mut client = source.workers[0].connect()?;
    run_all(&mut client, &BANK[..4]);
    add_ballast(&mut client)?;
    run_all(&mut client, &["CREATE TABLE read_last AS SELECT generate_series(1, 1000) id"]);
    let (mut backup, resume) = held_midway("backup", dir.path(), source.workers[0].sql())?;
    source.workers[1..].iter().try_for_each(|worker| worker.pause())?;
    drop(resume);
    let mut said = io::BufReader::new(backup.stdout.take().unwrap()).lines().map_while(Result::ok);
    let has_waited = said.any(|line| line.starts_with("Waiting for the cluster"));
    source.workers[1..].iter().try_for_each(|worker| worker.resume())?;
    said.for_each(drop);
    succeeds(backup.wait_with_output());
    assert!(has_waited);
    source.wait_healthy()?;
    let expected = contents(&mut client)?;
    drop((client, source));

    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &expected)
}

#[test]
fn a_backup_outlasts_a_restart_of_every_other_worker() -> Result<()> {
    let (mut source, dir) = (cluster(5)?, tempfile::tempdir()?);
    let mut client = source.workers[0].connect()?;
    run_all(&mut client, &BANK[..4]);
    add_ballast(&mut client)?;
    let (backup, resume) = held_midway("backup", dir.path(), source.workers[0].sql())?;
    // A worker starts from its last flush, and has no earlier position.
    run_all(&mut client, &["INSERT INTO transfers (payer) VALUES (1)"]);
    let position = source.status()?["cluster"]["position"].as_u64();
    wait_for("the flushes", || {
        let status = source.status()?;
        let mut workers = status["cluster"]["workers"].as_array().into_iter().flatten();
        ensure!(position.is_some() && workers.all(|it| it["durable"].as_u64() >= position));
        Ok(())
    })?;
    for worker in 1..5 {
        source.workers[worker].kill()?;
        source.workers[worker].start()?;
        source.wait_healthy()?;
    }
    drop(resume);
    succeeds(backup.wait_with_output());
    let expected = contents(&mut client)?;
    drop((client, source));

    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &expected)
}

/// What a restored [`SITE`] must do, beyond holding the same.
fn assert_goes_on(client: &mut Client) {
    assert_eq!(value(client, "SELECT nextval('fresh')"), "5");
    assert_eq!(value(client, "SELECT nextval('\"it''s down\"')"), "-43");
    assert_eq!(code(client, "SELECT nextval('spent')"), "2200H");
    let team: i32 =
        value(client, "INSERT INTO teams (name) VALUES ('green') RETURNING id").parse().unwrap();
    assert!(team > 10 && team % 3 == 1, "{team}");
    let hire = "INSERT INTO \"Folk's \"\"list\"\"\" (squad, email) VALUES";
    assert_eq!(code(client, &format!("{hire} ('none', 'new')")), "23503");
    assert_eq!(code(client, &format!("{hire} ('red', '1@x')")), "23505");
    assert_eq!(code(client, "INSERT INTO teams (name) VALUES ('')"), "23514");
    let who = value(client, &format!("{hire} ('green', 'new') RETURNING id"));
    assert_eq!(value(client, "SELECT who FROM sides WHERE side = 'green'"), who);
    assert_eq!(value(client, &format!("SELECT side FROM sides WHERE who = {who}")), "green");
    assert_eq!(value(client, "SELECT count FROM sizes WHERE side = 'green'"), "1");
    // This binds the texts above it again, by the names that they knew.
    let replace = "CREATE OR REPLACE VIEW staff (who, side) AS SELECT id, 'red'::text FROM people";
    run_all(client, &[replace]);
    assert_eq!(value(client, "SELECT count(*) FROM sizes"), "0");
}

#[test]
fn a_backup_under_transfers_and_migrations_balances() -> Result<()> {
    let (source, dir) = (cluster(2)?, tempfile::tempdir()?);
    let mut client = source.workers[0].connect()?;
    run_all(&mut client, BANK);
    add_ballast(&mut client)?;
    let (stop, made) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let transfer = |n: u64| {
        let (payer, payee) = (n * 7 % 100, n * 13 % 97);
        format!(
            "UPDATE accounts SET balance = balance - 1 WHERE id = {payer};
             UPDATE accounts SET balance = balance + 1 WHERE id = {payee};
             INSERT INTO transfers (payer, payee) VALUES ({payer}, {payee})"
        )
    };
    let acknowledged = thread::scope(|scope| -> Result<u64> {
        for worker in &source.workers {
            let mut client = worker.connect()?;
            scope.spawn(move || {
                while !stop.load(SeqCst) {
                    run_all(&mut client, &[&transfer(made.load(SeqCst))]);
                    made.fetch_add(1, SeqCst);
                }
            });
        }
        scope.spawn(move || {
            while !stop.load(SeqCst) {
                run_all(&mut client, CHURN);
            }
        });
        let busy = wait_for("transfers", || {
            Some(made.load(SeqCst)).filter(|&n| n >= 50).ok_or(anyhow::anyhow!("too few"))
        });
        let backup = weir("backup", dir.path(), &addresses(&source)).arg("--jobs=3").output();
        stop.store(true, SeqCst);
        succeeds(backup);
        busy
    })?;
    drop(source);

    let target = cluster(4)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).arg("--jobs=2").output());
    let client = &mut target.workers[3].connect()?;
    let unbalanced = "SELECT count(*) FROM accounts a
        WHERE balance <> (SELECT count(*) FROM transfers WHERE payee = a.id)
                       - coalesce((SELECT count FROM paid WHERE payer = a.id), 0)";
    assert_eq!(value(client, unbalanced), "0");
    assert!(value(client, "SELECT count(*) FROM transfers").parse::<u64>()? >= acknowledged);
    let is_new = "WITH new AS (INSERT INTO transfers DEFAULT VALUES RETURNING id)
                  SELECT id > (SELECT max(id) FROM transfers) FROM new";
    assert_eq!(value(client, is_new), "t");
    Ok(())
}

#[test]
fn only_a_whole_backup_is_restored_and_only_into_a_new_cluster() -> Result<()> {
    let (mut source, dirs) = (cluster(1)?, tempfile::tempdir()?);
    let [dir, lost, partial] = ["whole", "lost", "partial"].map(|name| dirs.path().join(name));
    let (mut client, from) = (source.workers[0].connect()?, addresses(&source));
    run_all(&mut client, BANK);
    add_ballast(&mut client)?;
    let expected = contents(&mut client)?;
    succeeds(weir("backup", &dir, &from).args(["--max-rate=100MiB", "--no-compress"]).output());
    fails(weir("backup", &dir, &from).output(), "is not empty");
    fails(weir("restore", &dir, &from).output(), "the cluster is not new");
    assert_holds(&mut client, &expected)?;

    let (backup, resume) = held_midway("backup", &lost, from[0])?;
    source.workers[0].kill()?;
    drop(resume);
    fails(backup.wait_with_output(), "is not a backup");
    drop((client, source));

    let target = cluster(1)?;
    let (client, to) = (&mut target.workers[0].connect()?, addresses(&target));
    let empty = contents(client)?;
    fails(weir("restore", &lost, &to).output(), "not a complete backup");
    assert_damage_is_found(&dir, &to)?;
    assert_eq!(code(client, "CALL weir_begin_restore('5:0:AAAA', 1, 0)"), "22023");
    assert_holds(client, &empty)?;

    let (mut restore, resume) = held_midway("restore", &dir, to[0])?;
    restore.kill()?;
    restore.wait()?;
    drop(resume);
    assert_eq!(value(client, "SELECT count(*) FROM accounts"), "100");
    fails(weir("backup", &partial, &to).output(), "unfinished restore");
    wait_for("the load to be undone", || {
        ensure!(value(client, "SELECT count(*) FROM weir_migrations") == "0");
        Ok(())
    })?;
    succeeds(weir("restore", &dir, &to).output());
    fails(weir("restore", &dir, &to).output(), "the cluster is not new");
    assert_holds(client, &expected)
}

fn assert_damage_is_found(dir: &Path, to: &[SocketAddr]) -> Result<()> {
    let damage = [
        ("000000.copy", "\t0\n", "\t1\n", "000000.copy, of public.accounts, is damaged"),
        ("000000.copy", "57\t0\n", "", "is damaged"),
        ("manifest.json", "\"rows\": 100", "\"rows\": 101", "manifest.json is damaged"),
        ("manifest.json", "\n}", "", "manifest.json is damaged"),
        ("manifest.json", "\"format\": 1", "\"format\": 99", "is in format 99"),
    ];
    for (file, old, new, why) in damage {
        let intact = fs::read_to_string(dir.join(file))?;
        fs::write(dir.join(file), intact.replacen(old, new, 1))?;
        fails(weir("restore", dir, to).output(), why);
        fs::write(dir.join(file), intact)?;
    }
    fs::rename(dir.join("000001.copy"), dir.join("aside"))?;
    fails(weir("restore", dir, to).output(), "cannot read 000001.copy");
    Ok(fs::rename(dir.join("aside"), dir.join("000001.copy"))?)
}

#[test]
fn no_damage_to_a_compressed_file_passes_the_check() -> Result<()> {
    let (dir, _) = backup_of(ORDERS)?;
    let check = || weir("restore", dir.path(), &[]).arg("--check").output();
    let path = dir.path().join("000000.copy.zst");
    let intact = fs::read(&path)?;
    succeeds(check());
    for at in 0..intact.len() {
        let mut flipped = intact.clone();
        flipped[at] ^= 1 << (at % 8);
        for damaged in [flipped, intact[..at].to_vec(), [&intact, &intact[..=at]].concat()] {
            fs::write(&path, damaged)?;
            fails(check(), "000000.copy.zst, of public.orders, is damaged");
        }
    }
    Ok(())
}

/// Starts a restore that stops just before it sends `word`, and returns then. It goes on when the
/// sender is dropped.
fn held_at(
    word: &'static str,
    dir: &Path,
    worker: SocketAddr,
) -> Result<(Child, mpsc::Sender<()>)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let child = weir("restore", dir, &[listener.local_addr()?]).spawn()?;
    let (stopped, stops) = mpsc::channel();
    let relay = move |mut from: TcpStream, mut to: TcpStream, stopped: Option<mpsc::Sender<_>>| {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let has_word = String::from_utf8_lossy(&buffer[..length]).contains(word);
            if let Some(stopped) = stopped.as_ref().filter(|_| has_word) {
                let (resume, resumed) = mpsc::channel::<()>();
                drop(stopped.send(resume));
                let _ = resumed.recv();
            }
            let _ = to.write_all(&buffer[..length]);
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (near, far) = (listener.accept()?.0, TcpStream::connect(worker)?);
            let (from, to, stopped) = (near.try_clone()?, far.try_clone()?, stopped.clone());
            thread::spawn(move || relay(from, to, Some(stopped)));
            thread::spawn(move || relay(far, near, None));
        }
    });
    Ok((child, stops.recv_timeout(weir_harness::PATIENCE)?))
}

/// A backup of what `statements` make, and its contents.
fn backup_of(statements: &[&str]) -> Result<(tempfile::TempDir, Contents)> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    run_all(client, statements);
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    Ok((dir, contents(client)?))
}

const ORDERS: &[&str] = &[
    "CREATE TABLE orders (id serial PRIMARY KEY, note text)",
    "INSERT INTO orders (note) VALUES ('first order')",
    "CREATE TABLE refunds (id int PRIMARY KEY)",
    "INSERT INTO refunds VALUES (1)",
];

/// Something that is sent in each step of a restore of [`ORDERS`].
const STEPS: [&str; 7] = [
    "weir_begin_restore",
    "TRUNCATE",
    "first order",
    "COPY public.refunds",
    "setval",
    "give_up_after",
    "weir_finish_restore",
];

#[test]
fn a_late_step_of_an_earlier_run_leaves_a_restored_cluster_alone() -> Result<()> {
    let (dir, _) = backup_of(ORDERS)?;
    for step in STEPS {
        let target = cluster(1)?;
        let (client, to) = (&mut target.workers[0].connect()?, addresses(&target));
        let (first, resume) = held_at(step, dir.path(), to[0])?;
        succeeds(weir("restore", dir.path(), &to).output());
        let life = [
            "DELETE FROM orders",
            "SELECT setval('orders_id_seq', 500)",
            "ALTER SYSTEM SET weir.give_up_after = '9min'",
        ];
        run_all(client, &life);
        let expected = contents(client)?;
        drop(resume);
        fails(first.wait_with_output(), "");
        run_all(client, &["SET weir.consistency = 'strict'", "SELECT FROM orders", "RESET ALL"]);
        assert_holds(client, &expected)?;
        assert_eq!(value(client, "SELECT nextval('orders_id_seq')"), "501", "{step}");
    }
    Ok(())
}

#[test]
fn of_two_runs_that_overlap_only_the_later_goes_on() -> Result<()> {
    let (dir, expected) = backup_of(ORDERS)?;
    for step in STEPS {
        let target = cluster(1)?;
        let to = target.workers[0].sql();
        let (first, resume_first) = held_at(step, dir.path(), to)?;
        let (second, resume_second) = held_at("COPY public.refunds", dir.path(), to)?;
        drop(resume_first);
        fails(first.wait_with_output(), "");
        drop(resume_second);
        succeeds(second.wait_with_output());
        assert_holds(&mut target.workers[0].connect()?, &expected)?;
    }
    Ok(())
}

#[test]
fn a_restore_waits_for_a_cluster_that_cannot_answer_its_first_queries() -> Result<()> {
    let ((dir, expected), target) = (backup_of(ORDERS)?, cluster(1)?);
    let (mut restore, resume) = held_at("pg_sequence", dir.path(), target.workers[0].sql())?;
    target.voters[0].pause()?;
    let mut said = io::BufReader::new(restore.stdout.take().unwrap()).lines().map_while(Result::ok);
    let (sender, has_waited) = mpsc::channel();
    thread::spawn(move || {
        let _ = sender.send(said.any(|line| line.starts_with("Waiting for the cluster")));
        said.for_each(drop);
    });
    drop(resume);
    assert!(has_waited.recv_timeout(weir_harness::PATIENCE)?);
    target.voters[0].resume()?;
    succeeds(restore.wait_with_output());
    assert_holds(&mut target.workers[0].connect()?, &expected)
}

#[test]
fn a_restore_loads_nothing_into_another_cluster() -> Result<()> {
    let (dir, _) = backup_of(ORDERS)?;
    let (target, other) = (cluster(1)?, cluster(1)?);
    let client = &mut other.workers[0].connect()?;
    run_all(client, &[ORDERS[0], ORDERS[2]]);
    let expected = contents(client)?;
    let both = [target.workers[0].sql(), other.workers[0].sql()];
    fails(weir("restore", dir.path(), &both).output(), "--url number 2");
    assert_holds(client, &expected)
}

#[test]
fn functions_are_restored_and_so_are_orphans_from_while_triggers_were_disabled() -> Result<()> {
    let (dir, mut expected) = backup_of(&[
        "CREATE FUNCTION twice(n int) RETURNS int RETURN 2 * n",
        "CREATE TABLE parents (id int PRIMARY KEY)",
        "CREATE TABLE children (id int PRIMARY KEY REFERENCES parents)",
        "ALTER TABLE children DISABLE TRIGGER ALL",
        "INSERT INTO children VALUES (1)",
        "ALTER TABLE children ENABLE TRIGGER ALL",
    ])?;
    let values = expected.values_mut().flatten().flatten().flatten();
    values.filter(|it| it.starts_with("FOREIGN KEY")).for_each(|key| *key += " NOT VALID");
    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    assert_holds(client, &expected)?;
    assert_eq!(code(client, "INSERT INTO children VALUES (twice(1))"), "23503");
    Ok(())
}

#[test]
fn a_restore_names_the_foreign_key_of_an_orphan_and_no_other() -> Result<()> {
    let (dir, _) = backup_of(&[
        "CREATE TABLE parents (id int PRIMARY KEY)",
        "CREATE TABLE children (mother int REFERENCES parents, father int REFERENCES parents)",
        "ALTER TABLE children DISABLE TRIGGER ALL",
        "INSERT INTO children VALUES (NULL, 7)",
        "ALTER TABLE children ENABLE TRIGGER ALL",
    ])?;
    let target = cluster(1)?;
    let output = weir("restore", dir.path(), &addresses(&target)).output()?;
    let said = String::from_utf8(output.stderr)?;
    assert!(output.status.success() && said.contains("children_father_fkey"), "{said}");
    let invalid = "SELECT string_agg(conname, ' ') FROM pg_constraint WHERE NOT convalidated";
    assert_eq!(value(&mut target.workers[0].connect()?, invalid), "children_father_fkey");
    Ok(())
}

#[test]
fn rows_that_a_check_on_the_clock_would_now_refuse_are_restored() -> Result<()> {
    let (dir, expected) = backup_of(&[
        "CREATE TABLE tokens (id int PRIMARY KEY CHECK (id > 0),
           made timestamptz CHECK (made = now()))",
        "INSERT INTO tokens VALUES (1, now())",
        "CREATE TABLE few (id int PRIMARY KEY CHECK (clock_timestamp() IS NOT NULL))",
    ])?;
    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    assert_holds(client, &expected)?;
    assert_eq!(code(client, "INSERT INTO tokens VALUES (2, '2001-01-01')"), "23514");
    Ok(())
}

#[test]
fn a_row_is_restored_though_a_load_has_no_room_to_compute_its_check() -> Result<()> {
    let sized = |memory: &str| {
        Cluster::start(Options {
            voters: 1,
            workers: 1,
            memory: memory.into(),
            ..Options::new(WEIR)
        })
    };
    let (source, dir) = (sized("1GiB")?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    run_all(
        client,
        &[
            "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (repeat('x', n) <> ''), name text)",
            "CREATE UNIQUE INDEX ON t (name) WHERE length(name) > 1",
            "INSERT INTO t VALUES (1, 20000000, 'ab'), (2, 1, 'a'), (3, 1, 'a')",
        ],
    );
    let expected = contents(client)?;
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    drop(source);
    let target = sized("128MiB")?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    assert_holds(client, &expected)?;
    assert_eq!(code(client, "INSERT INTO t VALUES (4, 0, NULL)"), "23514");
    assert_eq!(code(client, "INSERT INTO t VALUES (4, 1, 'ab')"), "23505");
    Ok(())
}

#[test]
fn added_columns_do_not_take_rows_past_the_memory_that_a_backup_has() -> Result<()> {
    let source = cluster(1)?;
    let client = &mut source.workers[0].connect()?;
    let elements = vec!["1"; 30_000].join(",");
    let array = |name| format!("ALTER TABLE t ADD {name} int[] DEFAULT '{{{elements}}}'");
    run_all(client, &["CREATE TABLE t (id int PRIMARY KEY)", &array("a")]);
    assert_eq!(code(client, &array("b")), "54000");
    assert_eq!(code(client, &format!("ALTER TABLE t ADD b jsonb DEFAULT '[{elements}]'")), "54000");
    run_all(client, &["ALTER TABLE t DROP a", &array("b")]);
    Ok(())
}

#[test]
fn a_row_whose_copies_in_its_indexes_outgrow_a_message_is_restored() -> Result<()> {
    let roomy = Options { voters: 1, workers: 1, memory: "2GiB".into(), ..Options::new(WEIR) };
    let (source, dir) = (Cluster::start(roomy.clone())?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    run_all(client, &["CREATE TABLE t (id int PRIMARY KEY, n int, body text)"]);
    run_all(client, &["INSERT INTO t VALUES (1, 1, repeat('x', 14000000))"]);
    run_all(client, &["CREATE INDEX ON t (n)"; 19]);
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    drop(source);
    let target = Cluster::start(roomy)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    assert_eq!(value(client, "SELECT length(body) FROM t WHERE n = 1"), "14000000");
    Ok(())
}

#[test]
fn a_row_is_refused_or_can_be_backed_up_and_restored() -> Result<()> {
    let (dir, expected) = backup_of(&[
        "CREATE TABLE events (id int PRIMARY KEY, payload jsonb, wide char(10485760)[])",
        &format!("INSERT INTO events VALUES (1, '[{}]')", ["1e131071"; 24].join(",")),
        "CREATE TABLE weir_backup (id int PRIMARY KEY)",
        "CREATE TABLE weir_migrations (name text PRIMARY KEY)",
        "INSERT INTO weir_migrations VALUES ('first')",
    ])?;
    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    assert_holds(client, &expected)?;
    let padded = format!("UPDATE events SET wide = '{{{}}}'", ["a"; 13].join(","));
    assert_eq!(code(client, &padded), "54000");
    let columns = Vec::from_iter((0..13).map(|n| format!("ADD c{n} char(10485760) DEFAULT ''")));
    assert_eq!(code(client, &format!("ALTER TABLE events {}", columns.join(", "))), "54000");
    Ok(())
}

#[test]
fn a_row_that_an_added_column_has_taken_past_the_limit_is_restored() -> Result<()> {
    let roomy = Options { voters: 1, workers: 1, memory: "4GiB".into(), ..Options::new(WEIR) };
    let (source, dir) = (Cluster::start(roomy.clone())?, tempfile::tempdir()?);
    run_all(
        &mut source.workers[0].connect()?,
        &[
            "CREATE TABLE t (id int PRIMARY KEY, wide char(10485760)[])",
            &format!("INSERT INTO t VALUES (1, '{{{}}}')", ["a"; 12].join(",")),
            "ALTER TABLE t ADD more char(10485760) DEFAULT 'b'",
            "UPDATE t SET id = 2",
        ],
    );
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    let target = Cluster::start(roomy)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let found = "SELECT id || more::text || cardinality(wide) FROM t";
    assert_eq!(value(&mut target.workers[0].connect()?, found), "2b12");
    Ok(())
}

#[test]
fn a_restore_waits_for_the_load_of_an_interrupted_run_to_be_undone() -> Result<()> {
    let (dir, expected) = backup_of(&BANK[..2])?;
    let target = cluster(1)?;
    let (client, to) = (&mut target.workers[0].connect()?, addresses(&target));
    let (mut interrupted, _never) = held_at("weir_finish_restore", dir.path(), to[0])?;
    interrupted.kill()?;
    interrupted.wait()?;
    // As if the worker had yet to read to the end of what that run had sent.
    let mut late = target.workers[0].connect()?;
    late.batch_execute("SET weir.copy = 'staged'; BEGIN")?;
    let mut copy = late.copy_in("COPY accounts FROM STDIN")?;
    writeln!(copy, "100\t0")?;
    copy.finish()?;
    assert_eq!(value(client, "SELECT count(*) FROM weir_migrations"), "1");

    let mut restore = weir("restore", dir.path(), &to).spawn()?;
    let mut said = io::BufReader::new(restore.stdout.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("Waiting")), "it gave up at once");
    drop(late);
    said.for_each(drop);
    succeeds(restore.wait_with_output());
    assert_holds(client, &expected)
}

#[test]
fn the_largest_schema_is_restored_on_the_smallest_nodes() -> Result<()> {
    let least = Options { voters: 1, workers: 1, memory: "128MiB".into(), ..Options::new(WEIR) };
    let (source, dir) = (Cluster::start(least.clone())?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    let (mut tables, mut bytes) = (0, 1 << 19);
    while bytes > 0 && tables < 40 {
        let sql = format!(
            "CREATE TABLE t{tables} (id int PRIMARY KEY); COMMENT ON TABLE t{tables} IS '{}'",
            "x".repeat(bytes)
        );
        match client.batch_execute(&sql) {
            Ok(()) => tables += 1,
            Err(error) if error.code().is_some_and(|code| code.code() == "54000") => bytes /= 4,
            Err(error) => return Err(error.into()),
        }
    }
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    let target = Cluster::start(least)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    let count = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
    assert_eq!(value(client, count), tables.to_string());
    run_all(client, &["DROP TABLE t0"]);
    Ok(())
}

const ODD_TABLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/0.2-odd-tables");

#[test]
fn the_tables_that_release_0_2_could_not_restore_are_restored_from_its_backup() -> Result<()> {
    let target = cluster(1)?;
    succeeds(weir("restore", &Path::new(ODD_TABLES).join("backup"), &addresses(&target)).output());
    releases::assert_answers_like(ODD_TABLES, target.workers[0].sql());
    let (again, dir) = (cluster(1)?, tempfile::tempdir()?);
    succeeds(weir("backup", dir.path(), &addresses(&target)).output());
    succeeds(weir("restore", dir.path(), &addresses(&again)).output());
    releases::assert_answers_like(ODD_TABLES, again.workers[0].sql());
    let client = &mut again.workers[0].connect()?;
    assert_eq!(code(client, "CREATE TABLE more AS SELECT orders FROM orders"), "0A000");
    Ok(())
}

#[test]
fn a_backup_of_0_2_is_restored_with_new_plans_and_its_false_constraints_marked() -> Result<()> {
    let (target, backup) = (cluster(2)?, Path::new(releases::FAULTS_OF_0_2).join("backup"));
    let restored = weir("restore", &backup, &addresses(&target)).output()?;
    let said = String::from_utf8_lossy(&restored.stderr);
    assert!(restored.status.success() && said.matches("warning: ").count() == 4, "{said}");
    let (again, dir) = (cluster(1)?, tempfile::tempdir()?);
    succeeds(weir("backup", dir.path(), &addresses(&target)).output());
    succeeds(weir("restore", dir.path(), &addresses(&again)).output());
    for restored in [target, again] {
        releases::assert_answers_like(releases::FAULTS_OF_0_2, restored.workers[0].sql());
    }
    Ok(())
}

#[test]
fn the_backups_of_0_3_give_the_same_answers() -> Result<()> {
    let release = Path::new(releases::RELEASE_0_1).with_file_name("0.3");
    for (backup, answers) in
        [("backup", releases::RELEASE_0_1), ("backup-of-faults", releases::FAULTS_OF_0_2)]
    {
        let target = cluster(1)?;
        succeeds(weir("restore", &release.join(backup), &addresses(&target)).output());
        releases::assert_answers_like(answers, target.workers[0].sql());
    }
    Ok(())
}

#[test]
fn rows_of_an_old_backup_that_break_checks_and_not_nulls_are_restored_too() -> Result<()> {
    let manifest = fs::read(Path::new(releases::FAULTS_OF_0_2).join("backup/manifest.json"))?;
    let manifest: serde_json::Value = serde_json::from_slice(&manifest)?;
    let (target, image) = (cluster(1)?, manifest["backup"]["image"].as_str().unwrap());
    let client = &mut target.workers[0].connect()?;
    client.batch_execute(&format!("CALL weir_begin_restore('{image}', '1', '0')"))?;
    client.batch_execute(
        "INSERT INTO people VALUES (1, 1, 'a', -1), (2, 1, NULL, 1), (3, 0, 'b', NULL)",
    )?;
    client.batch_execute(&format!("CALL weir_finish_restore('{image}', '1')"))?;
    assert_eq!(value(client, "SELECT id FROM people ORDER BY email NULLS FIRST LIMIT 1"), "2");
    for row in ["0, 'a', 1", "1, NULL, 1", "1, 'a', -1", "1, 'a', NULL"] {
        assert_eq!(code(client, &format!("INSERT INTO people VALUES (4, {row})")), "23514");
    }
    let remedies = "SELECT split_part(it, 'and run ', 2) FROM weir_health, unnest(warnings) it WHERE it ~ 'and run'";
    let statements = Vec::from_iter(text_rows(client, remedies)?.into_iter().flatten().flatten());
    assert_eq!(Vec::from_iter(statements.iter().map(|it| code(client, it))), ["23514"; 4]);
    client.batch_execute("UPDATE people SET karma = 1, email = 'a', age = 1")?;
    statements.iter().try_for_each(|it| client.batch_execute(it))?;
    assert!(text_rows(client, remedies)?.is_empty());
    Ok(())
}

#[test]
fn nothing_that_names_a_temporary_sequence_fails_a_backup_or_another_session() -> Result<()> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let (own, other) = (&mut source.workers[0].connect()?, &mut source.workers[0].connect()?);
    own.batch_execute("CREATE TEMP SEQUENCE s")?;
    let oid = value(own, "SELECT 's'::regclass::oid");
    for user in ["FUNCTION f() RETURNS bigint RETURN", "VIEW v AS SELECT"] {
        assert_eq!(code(other, &format!("CREATE {user} nextval({oid})")), "0A000");
    }
    run_all(
        own,
        &[
            "CREATE TABLE t (id bigint DEFAULT nextval('s'))",
            "CREATE VIEW v AS SELECT 's'::regclass::oid",
        ],
    );
    succeeds(weir("backup", dir.path(), &addresses(&source)).output());
    Ok(())
}

#[test]
fn a_regtype_that_has_no_name_here_is_restored() -> Result<()> {
    let (dir, expected) = backup_of(&[
        "CREATE TABLE kinds AS SELECT pg_typeof(ROW(1)) AS one, ARRAY[pg_typeof(ROW(1))] AS many",
    ])?;
    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    assert_holds(&mut target.workers[0].connect()?, &expected)
}

#[test]
fn no_regtype_stops_the_backups_of_a_database_that_has_types_of_its_own() -> Result<()> {
    let (dir, expected) = backup_of(&[
        "CREATE TYPE mood AS ENUM ('glad')",
        "CREATE TABLE kinds AS SELECT pg_typeof(ROW(1)) AS one, 'mood'::regtype AS own",
    ])?;
    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    // In binary, the oid of PostgreSQL's `point`.
    let mut writer = client.copy_in("COPY kinds (one) FROM STDIN (FORMAT binary)")?;
    std::io::Write::write_all(
        &mut writer,
        b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04\0\0\x02\x58\xff\xff",
    )?;
    assert_eq!(writer.finish().unwrap_err().code().map(|it| it.code()), Some("0A000"));
    assert_holds(client, &expected)
}

#[test]
fn an_array_of_types_is_read_back_from_a_backup_and_from_copy() -> Result<()> {
    let (dir, expected) = backup_of(&[
        "CREATE TYPE mood AS ENUM ('glad')",
        "CREATE TABLE kinds AS SELECT 'mood'::regtype AS one, '{mood,int,NULL}'::regtype[] AS many",
    ])?;
    let target = cluster(1)?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    for format in ["text", "csv", "binary"] {
        let (options, mut data) = (format!("(FORMAT {format})"), Vec::new());
        let mut reader = client.copy_out(&format!("COPY kinds TO STDOUT {options}"))?;
        std::io::Read::read_to_end(&mut reader, &mut data)?;
        drop(reader);
        client.batch_execute("DELETE FROM kinds")?;
        let mut writer = client.copy_in(&format!("COPY kinds FROM STDIN {options}"))?;
        std::io::Write::write_all(&mut writer, &data)?;
        writer.finish()?;
        assert_eq!(value(client, "SELECT many FROM kinds"), "{mood,integer,NULL}");
    }
    assert_holds(client, &expected)
}

#[test]
fn a_check_reads_the_rows_and_the_schema_and_not_only_their_checksums() -> Result<()> {
    use sha2::{Digest, Sha256};
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let statements = ["CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)"];
    run_all(&mut source.workers[0].connect()?, &statements);
    succeeds(weir("backup", dir.path(), &addresses(&source)).arg("--no-compress").output());
    let (path, hash) =
        (dir.path().join("manifest.json"), |text: &str| format!("{:x}", Sha256::digest(text)));
    // No string of this manifest has a colon and a space.
    let whole = String::from_iter(
        fs::read_to_string(&path)?.lines().map(|it| it.trim().replace("\": ", "\":")),
    );
    let backup = whole.split_once("\"backup\":").unwrap().1.strip_suffix('}').unwrap();
    let check = |backup: &str| {
        fs::write(
            &path,
            format!(r#"{{"format":1,"sha256":"{}","backup":{backup}}}"#, hash(backup)),
        )?;
        weir("restore", dir.path(), &[]).arg("--check").output()
    };
    succeeds(check(backup));
    fails(check(&backup.replace("\"image\":\"", "\"image\":\"9")), "the schema cannot be restored");
    fs::write(dir.path().join("000000.copy"), "x\n")?;
    fails(
        check(&backup.replace(&hash("1\n"), &hash("x\n"))),
        "invalid input syntax for type integer",
    );
    Ok(())
}

#[test]
fn a_role_gains_nothing_by_the_name_of_the_marker() -> Result<()> {
    let (dir, expected) = backup_of(&[
        "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app",
        "SET ROLE app",
        "CREATE SEQUENCE weir_unfinished_restore; CREATE TABLE weir_restore_1 (id int8 PRIMARY KEY)",
        "CREATE TABLE weir_unfinished_restore_ AS SELECT 7 AS id",
        "RESET ROLE",
    ])?;
    let target = cluster(1)?;
    let (mut interrupted, _never) =
        held_at("weir_finish_restore", dir.path(), addresses(&target)[0])?;
    interrupted.kill()?;
    interrupted.wait()?;
    succeeds(weir("restore", dir.path(), &addresses(&target)).output());
    let client = &mut target.workers[0].connect()?;
    assert_holds(client, &expected)?;
    run_all(client, &["SET ROLE app", "BEGIN; DROP SEQUENCE weir_unfinished_restore"]);
    for n in 0..8 {
        client.batch_execute(&format!(
            "CREATE TABLE t{n} (a int); COMMENT ON TABLE t{n} IS '{}'",
            "x".repeat(1 << 20)
        ))?;
    }
    assert_eq!(code(client, "COMMIT"), "54000");
    Ok(())
}

#[test]
fn the_settings_that_are_stored_for_applications_do_not_bind_a_backup() -> Result<()> {
    let (source, dir) = (cluster(1)?, tempfile::tempdir()?);
    let client = &mut source.workers[0].connect()?;
    run_all(client, BANK);
    add_ballast(client)?;
    for setting in ["statement_timeout = '1s'", "idle_in_transaction_session_timeout = '1ms'"] {
        client.batch_execute(&format!("ALTER DATABASE weir SET {setting}"))?;
    }
    succeeds(weir("backup", dir.path(), &addresses(&source)).arg("--max-rate=6MiB").output());
    Ok(())
}
