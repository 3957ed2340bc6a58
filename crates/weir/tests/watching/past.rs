//! `weir.as_of`: a mistake can be undone, and no read of the past gives any rows but those of its moment.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use postgres::Client;
use weir_harness::{Cluster, Node, Options, wait_for};

use crate::{WEIR, code, connect_as, lines};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, author int, body text);
    INSERT INTO notes SELECT n, n % 10, md5(n::text) FROM generate_series(1, 1000) n;
    CREATE MATERIALIZED VIEW counts WITH (key = 'author') AS SELECT author, count(*) FROM notes GROUP BY author;
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM notes";
const DIGEST: &str = "SELECT count(*), md5(string_agg(notes::text, ',' ORDER BY id)) FROM notes";

fn start(workers: usize, schema: &str) -> (Cluster, Client) {
    let cluster = Cluster::start(Options { voters: 1, workers, ..Options::new(WEIR) }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    schema.split(';').for_each(|sql| client.batch_execute(sql).unwrap());
    (cluster, client)
}

/// Waits until every worker has a moment that is later than all which has been done so far, and gives it.
fn next_moment(cluster: &Cluster) -> String {
    let mut clients = Vec::from_iter(cluster.workers.iter().map(|it| it.connect().unwrap()));
    let next = "SELECT to_timestamp((floor(extract(epoch FROM now()) / 10) + 1) * 10)";
    let moment = lines(&mut clients[0], next).remove(0);
    for client in &mut clients {
        wait_for("a moment", || {
            client.batch_execute(&format!("SET weir.as_of = '{moment}'"))?;
            ensure!(lines(client, "SHOW weir.as_of") == [&*moment]);
            Ok(())
        })
        .unwrap();
    }
    moment
}

fn as_of(worker: &Node, moment: &str) -> Client {
    let mut client = worker.connect().unwrap();
    client.batch_execute(&format!("SET weir.as_of = '{moment}'")).unwrap();
    client
}

#[test]
fn psql_brings_deleted_rows_back() {
    let (cluster, mut client) = start(4, NOTES);
    let (before, moment) = (lines(&mut client, DIGEST), next_moment(&cluster));
    client.batch_execute("DELETE FROM notes").unwrap();
    // By then no store has the position for any other reason.
    (0..4).for_each(|_| drop(next_moment(&cluster)));

    let folder = tempfile::tempdir().unwrap();
    let set = format!("SET weir.as_of = '{moment}'");
    let script = [
        &set,
        r"\copy notes TO 'notes.csv' CSV",
        "RESET weir.as_of",
        r"\copy notes FROM 'notes.csv' CSV",
    ];
    let mut psql = Command::new("psql");
    psql.args([
        "-X",
        "-vON_ERROR_STOP=1",
        &format!("postgres://weir@{}/weir", cluster.workers[3].sql()),
    ]);
    let output =
        psql.args(script.iter().flat_map(|it| ["-c", it])).current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(lines(&mut client, DIGEST), before);
}

#[test]
fn tables_and_views_are_as_they_were_whatever_has_been_done_to_them() {
    let (cluster, mut client) = start(3, &format!("{NOTES}; CREATE TABLE gone AS SELECT 7 AS id"));
    let reads = [
        DIGEST,
        "SELECT count FROM counts WHERE author = 3",
        "TABLE total",
        "SELECT * FROM notes WHERE id = 3",
    ];
    let (before, moment) = (reads.map(|it| lines(&mut client, it)), next_moment(&cluster));
    let changes = [
        "DELETE FROM notes WHERE id < 500",
        "SET weir.copy = staged",
        "UPDATE notes SET body = 'changed'",
        "CREATE INDEX ON notes (body)",
        "ALTER TABLE notes ALTER body TYPE varchar(3) USING 'cut'",
        "TRUNCATE notes",
        "DROP TABLE gone",
    ];
    for change in changes {
        client.batch_execute(change).unwrap();
        for worker in &cluster.workers {
            // The present's answers are cached, and its statements prepared.
            let mut reader = worker.connect().unwrap();
            let count = reader.prepare("SELECT count FROM counts WHERE author = $1").unwrap();
            let present = reads.map(|it| lines(&mut reader, it));
            reader.query(&count, &[&3]).unwrap();
            for consistency in ["auto", "strict", "bounded"] {
                reader
                    .batch_execute(&format!(
                        "SET weir.consistency = {consistency}; SET weir.as_of = '{moment}'"
                    ))
                    .unwrap();
                assert_eq!(reads.map(|it| lines(&mut reader, it)), before, "after {change}");
                assert_eq!(reader.query_one(&count, &[&3]).unwrap().get::<_, i64>(0), 100);
            }
            reader.batch_execute("RESET ALL").unwrap();
            assert_eq!(lines(&mut reader, DIGEST), present[0]);
        }
    }
    let mut past = as_of(&cluster.workers[1], &moment);
    assert_eq!(lines(&mut past, "SELECT id, now() FROM gone"), [format!("7 {moment}")]);
    let mut dump = Command::new("pg_dump");
    dump.args(["-t", "gone", &format!("postgres://weir@{}/weir", cluster.workers[2].sql())]);
    let dump = dump
        .env("PGOPTIONS", format!("-c weir.as_of={}", moment.replace(' ', "T")))
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&dump.stdout).contains("FROM stdin;\n7\n"), "{dump:?}");

    let block =
        format!("BEGIN; SET LOCAL weir.as_of = '{moment}'; DECLARE c CURSOR FOR TABLE total");
    client.batch_execute(&block).unwrap();
    assert_eq!(lines(&mut client, "FETCH c"), ["1000"]);
    assert_eq!(lines(&mut client, "COMMIT; SELECT count(*) FROM notes"), ["0"]);
}

#[test]
fn only_a_superuser_reads_the_past() {
    let (cluster, mut root) = start(
        1,
        "CREATE TABLE people (id int PRIMARY KEY, secret text); INSERT INTO people VALUES (1, 'x'), (2, 'y');
         CREATE VIEW listed AS SELECT id FROM people; CREATE USER guest; GRANT SELECT ON people, listed TO guest;
         CREATE FUNCTION secrets() RETURNS text STABLE LANGUAGE sql AS 'SELECT max(secret) FROM people'",
    );
    let moment = next_moment(&cluster);
    let set = format!("SET weir.as_of = '{moment}'");
    root.batch_execute("DROP FUNCTION secrets; ALTER TABLE people DROP secret").unwrap();
    root.batch_execute("CREATE USER boss SUPERUSER; CREATE USER deputy SUPERUSER").unwrap();
    let mut guest = connect_as(&cluster.workers[0], "guest");
    assert_eq!(code(&mut guest, &set), "42501");
    assert_eq!(code(&mut guest, "SELECT set_config('weir.as_of', '-1s', false)"), "42501");
    let refusal = connect_at(&cluster.workers[0], "guest", &moment).err().unwrap();
    assert_eq!(refusal.code().unwrap().code(), "42501");

    let [mut boss, mut deputy] = ["boss", "deputy"].map(|it| connect_as(&cluster.workers[0], it));
    for client in [&mut boss, &mut deputy] {
        let read = format!("PREPARE p AS TABLE listed; {set}");
        client.batch_execute(&read).unwrap();
        assert_eq!(lines(client, "SELECT secrets()"), ["y"]);
    }
    boss.batch_execute("SET ROLE guest").unwrap();
    root.batch_execute("ALTER USER deputy NOSUPERUSER; GRANT guest TO deputy").unwrap();
    for client in [&mut boss, &mut deputy] {
        for read in [
            "TABLE people",
            "TABLE listed",
            "EXECUTE p",
            "SELECT secrets()",
            "COPY people TO STDOUT",
            "EXPLAIN ANALYZE TABLE people",
            "DECLARE c CURSOR WITH HOLD FOR TABLE people",
            "SELECT set_config('a.b', (SELECT max(secret) FROM people), false)",
        ] {
            assert_eq!(code(client, read), "42501", "{read}");
        }
        assert_eq!(lines(client, "RESET weir.as_of; SELECT count(*) FROM listed"), ["2"]);
    }
}

fn connect_at(worker: &Node, role: &str, moment: &str) -> Result<Client, postgres::Error> {
    let mut config: postgres::Config =
        format!("postgres://{role}@{}/weir", worker.sql()).parse()?;
    config
        .options(&format!("-c weir.as_of={}", moment.replace(' ', "\\ ")))
        .connect(postgres::NoTls)
}

#[test]
fn a_local_time_in_the_startup_packet_is_in_the_zone_of_the_database() {
    let (cluster, mut root) = start(1, "ALTER DATABASE weir SET timezone = 'Asia/Tokyo'");
    let moment = next_moment(&cluster);
    let local =
        lines(&mut root, &format!("SELECT timestamptz '{moment}' AT TIME ZONE 'Asia/Tokyo'"));
    let mut client = connect_at(&cluster.workers[0], "weir", &local[0]).unwrap();
    for reset in ["", "SET weir.as_of = ''; RESET weir.as_of;"] {
        assert_eq!(
            lines(&mut client, &format!("{reset} SHOW weir.as_of")),
            [format!("{}+09", local[0])]
        );
    }
}

#[test]
fn the_past_is_only_read() {
    let (cluster, mut root) =
        start(1, &format!("{NOTES}; CREATE SEQUENCE s; CREATE USER reader SUPERUSER"));
    let set = format!("SET weir.as_of = '{}'", next_moment(&cluster));
    root.batch_execute("DELETE FROM notes").unwrap();
    let mut reader = connect_as(&cluster.workers[0], "reader");
    assert_eq!(lines(&mut reader, &format!("{set}; SELECT count(*) FROM notes")), ["1000"]);

    assert_eq!(code(&mut root, &format!("BEGIN; TABLE notes; {set}")), "25001");
    root.batch_execute("ROLLBACK").unwrap();
    assert_eq!(code(&mut root, &format!("ALTER ROLE reader {set}")), "42501");
    for (value, expected) in [
        ("tomorrow", "22023"),
        ("3000-01-01", "22023"),
        ("-1 fortnight", "22023"),
        ("-10min", "55000"),
        ("-infinity", "22023"),
    ] {
        assert_eq!(code(&mut root, &format!("SET weir.as_of = '{value}'")), expected, "{value}");
    }
    root.batch_execute(&set).unwrap();
    for write in [
        "INSERT INTO notes VALUES (1)",
        "WITH d AS (DELETE FROM notes RETURNING id) TABLE d",
        "SELECT * FROM notes FOR UPDATE",
        "CREATE TABLE copy AS TABLE notes",
        "TRUNCATE notes",
        "SELECT nextval('s')",
        "SELECT weir_watch('c', 'TABLE total')",
    ] {
        assert_eq!(code(&mut root, write), "25006", "{write}");
    }

    let copied = root.copy_in("COPY notes FROM STDIN").and_then(|it| it.finish());
    assert_eq!(copied.unwrap_err().code().unwrap().code(), "25006");

    root.batch_execute("RESET weir.as_of").unwrap();
    assert_eq!(code(&mut root, "SET weir.history = 0"), "55P02");
    assert_eq!(code(&mut root, "ALTER SYSTEM SET weir.history = '2d'"), "22023");
    root.batch_execute("ALTER SYSTEM SET weir.history = 0").unwrap();
    assert_eq!(lines(&mut reader, "SHOW weir.history"), ["0"]);
    wait_for("the history to go", || root.batch_execute(&set).err().context("it is there"))
        .unwrap();
    // A session keeps the moment that it has.
    assert_eq!(lines(&mut reader, "SELECT count(*) FROM notes"), ["1000"]);
}

/// Transfers keep the total, and each adds a row. So rows of two positions would not add up.
#[test]
fn a_moment_under_load_is_one_prefix_through_restarts_or_else_an_error() {
    let schema = "CREATE TABLE accounts AS SELECT n AS id, 0 AS balance, 0 AS moves FROM generate_series(0, 199) n;
        ALTER TABLE accounts ADD PRIMARY KEY (id); CREATE TABLE moves (id int PRIMARY KEY)";
    let (mut cluster, mut writer) = start(4, schema);
    let audit = "SELECT sum(balance), sum(moves) = 2 * (SELECT count(*) FROM moves), md5(string_agg(accounts::text, ',' ORDER BY id)) FROM accounts";
    let stop = AtomicBool::new(false);
    let moment = std::thread::scope(|scope| {
        scope.spawn(|| {
            for n in (0..).take_while(|_| !stop.load(Relaxed)) {
                let (from, to) = (n % 100, 100 + n * 7 % 100);
                let transfer = format!(
                    "UPDATE accounts SET balance = balance + CASE id WHEN {from} THEN -{n} ELSE {n} END, moves = moves + 1
                    WHERE id IN ({from}, {to}); INSERT INTO moves VALUES ({n})"
                );
                writer.batch_execute(&transfer).unwrap();
            }
        });
        let moments = [(); 3].map(|()| next_moment(&cluster));
        stop.store(true, Relaxed);
        moments[1].clone()
    });
    let mut first = as_of(&cluster.workers[0], &moment);
    let expected = lines(&mut first, audit);
    assert!(
        expected[0].starts_with("0 t ") && lines(&mut writer, audit) != expected,
        "{expected:?}"
    );
    assert!(cluster.workers.iter().all(|it| lines(&mut as_of(it, &moment), audit) == expected));

    // Each shard has three replicas, so the third restart takes the last of some.
    for nth in 1..4 {
        cluster.workers[nth].stop().and_then(|_| cluster.workers[nth].start()).unwrap();
        cluster.wait_healthy().unwrap();
        let set = format!("SET weir.as_of = '{moment}'");
        assert_eq!(code(&mut cluster.workers[nth].connect().unwrap(), &set), "55000");
        match nth {
            1 | 2 => assert_eq!(lines(&mut first, audit), expected),
            _ => assert_eq!(code(&mut first, audit), "55000"),
        }
    }
}
