//! What Weir promises when clients meet: serializability, one's own writes, and no needless 40001.

use std::collections::BTreeSet;
use std::thread;

use weir_harness::{Cluster, wait_for};

use crate::client::*;

/// A cluster with three counters at zero, and a client on each worker.
pub fn counters() -> (Cluster, Client, Client) {
    let cluster = crate::cluster();
    let [mut a, b] = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    a.must("CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0))");
    a.must("INSERT INTO counters VALUES (1, 0), (2, 0), (3, 0)");
    a.must("CREATE MATERIALIZED VIEW counter WITH (key = 'id') AS SELECT id, n FROM counters");
    a.must("CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM counters");
    (cluster, a, b)
}

/// What `work` returns on each of `count` connections, which are spread over the workers.
pub fn crowd(
    cluster: &Cluster,
    count: usize,
    work: impl Fn(&mut Client) -> Vec<String> + Sync,
) -> Vec<String> {
    let addresses: Vec<_> = cluster.workers.iter().map(|worker| worker.sql()).collect();
    thread::scope(|scope| {
        let start = |&address| {
            let work = &work;
            scope.spawn(move || work(&mut Client::connect(address)))
        };
        let threads: Vec<_> = addresses.iter().cycle().take(count).map(start).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn every_increment_of_a_hot_row_takes_effect_once() {
    let (cluster, mut a, _) = counters();
    let increment = "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n";
    let replies = crowd(&cluster, 100, |client| (0..10).map(|_| client.ask(increment)).collect());
    let expected: BTreeSet<_> = (1..=1000).map(|n| format!("({n}); UPDATE 1; ready I")).collect();
    assert_eq!(replies.into_iter().collect::<BTreeSet<_>>(), expected);
    assert!(cluster.metrics().unwrap().get("weir_combined_writes_total").unwrap() > 0.0);

    // Statements that share a commit still fail one by one.
    let take = "UPDATE counters SET n = n - 7 WHERE id = 1";
    let replies = crowd(&cluster, 50, |client| (0..4).map(|_| client.ask(take)).collect());
    let count = |reply: &str| replies.iter().filter(|got| *got == reply).count();
    assert_eq!((count("UPDATE 1; ready I"), count("ERROR 23514; ready I")), (142, 58));
    a.must("SET weir.consistency = strict");
    assert_eq!(a.ask("SELECT n FROM counter WHERE id = 1"), "(6); SELECT 1; ready I");
}

#[test]
fn a_batch_that_conflicts_is_run_again_unseen() {
    let (cluster, ..) = counters();
    let step = |id| run(&format!("UPDATE counters SET n = n + 1 WHERE id = {id} RETURNING n"));
    let batch = [step(1), step(2), sync()];
    let replies =
        crowd(&cluster, 4, |client| (0..10).map(|_| client.exchange(&batch, 1)).collect());
    let expected =
        (1..=40).map(|n| format!("1; 2; ({n}); UPDATE 1; 1; 2; ({n}); UPDATE 1; ready I"));
    assert_eq!(replies.into_iter().collect::<BTreeSet<_>>(), expected.collect());
}

#[test]
fn a_batch_with_a_copy_is_run_again_or_keeps_its_rivals_waiting() {
    let (_cluster, mut a, mut b) = counters();
    let increment = "UPDATE counters SET n = n + 1 WHERE id = 1";
    let read = "SELECT id FROM counters WHERE id = 1";
    a.begin_copy(&format!("PREPARE one AS SELECT 1; {read}; COPY counters FROM STDIN"));
    b.must(increment);
    assert_eq!(a.end_copy("4\t10\n"), "COPY 1; ready I");

    // The client has seen a value that a second run would not give.
    a.begin_copy(&format!("{increment} RETURNING n; COPY counters FROM STDIN"));
    assert_eq!(b.ask("TABLE counters FOR SHARE NOWAIT"), "ERROR 55P03; ready I");
    b.send(&[query(increment)]);
    assert_eq!(a.end_copy("5\t100\n"), "COPY 1; ready I");
    assert_eq!(b.receive(1), "UPDATE 1; ready I");
    assert_eq!(b.ask("SELECT n FROM total"), "(113); SELECT 1; ready I");
}

#[test]
fn write_skew_is_refused_even_through_a_view() {
    let (_cluster, mut a, mut b) = counters();
    for read in
        ["SELECT n FROM total", "SELECT n FROM counter WHERE id IN (1, 2)", "TABLE counters"]
    {
        for (client, id) in [(&mut a, 1), (&mut b, 2)] {
            client.must(&format!("BEGIN; {read}; UPDATE counters SET n = n + 1 WHERE id = {id}"));
        }
        assert_eq!(a.ask("COMMIT"), "COMMIT; ready I");
        assert_eq!(b.ask("SELECT 1; COMMIT"), "(1); SELECT 1; ERROR 40001; ready I", "{read}");
    }
}

#[test]
fn a_transaction_reads_one_snapshot_and_reports_no_stale_error() {
    let (_cluster, mut a, mut b) = counters();
    assert_eq!(a.ask("BEGIN; SELECT n FROM counter WHERE id = 1"), "BEGIN; (0); SELECT 1; ready T");
    b.must("UPDATE counters SET n = 5");
    b.must("DELETE FROM counters WHERE id = 3");
    for read in ["counter WHERE id = 1", "counter WHERE id = 3", "total", "counters WHERE id = 2"] {
        assert_eq!(a.ask(&format!("SELECT n FROM {read}")), "(0); SELECT 1; ready T");
    }
    assert_eq!(a.ask("INSERT INTO counters VALUES (3, 0)"), "ERROR 40001; ready E");
}

#[test]
fn reads_and_writes_act_on_what_came_before_them() {
    let (_cluster, mut a, mut b) = counters();
    b.must("SET weir.consistency = strict");
    a.exchange(&[parse("one", "SELECT n FROM counter WHERE id = 1"), sync()], 1);
    for n in 1..=30 {
        let write = run("UPDATE counters SET n = n + 1 WHERE id = 1");
        let pipeline =
            [call("one", &[]), sync(), write, sync(), call("one", &[]), run("TABLE total"), sync()];
        let reply = a.exchange(&pipeline, 3);
        let rows: Vec<_> = reply.split("; ").filter(|line| line.starts_with('(')).collect();
        assert_eq!(rows, [n - 1, n, n].map(|n| format!("({n})")));
        assert_eq!(b.ask("SELECT n FROM total"), format!("({n}); SELECT 1; ready I"));

        a.must("INSERT INTO counters VALUES (9, 0)");
        assert_eq!(b.ask("DELETE FROM counters WHERE id = 9"), "DELETE 1; ready I");
    }
}

#[test]
fn a_worker_that_cannot_prove_freshness_refuses() {
    let (cluster, mut a, mut b) = counters();
    let read = "SELECT n FROM counter WHERE id = 1";
    a.must("ALTER SYSTEM SET weir.max_staleness = '1h'");
    a.must("SET weir.max_staleness = '1s'");
    b.must(read);
    cluster.voters[0].pause().unwrap();
    wait_for("a refusal", || {
        anyhow::ensure!(a.ask(read) == "ERROR 57P03; ready I");
        Ok(())
    })
    .unwrap();
    assert_eq!(a.ask("UPDATE counters SET n = 1"), "ERROR 57P03; ready I");
    assert_eq!(b.ask(read), "(0); SELECT 1; ready I");
    cluster.voters[0].resume().unwrap();
    cluster.wait_healthy().unwrap();
    assert_eq!(a.ask(read), "(0); SELECT 1; ready I");
}

#[test]
fn a_raised_bound_serves_blocks_without_the_log_and_their_writes_are_still_checked() {
    let (cluster, mut a, mut b) = counters();
    let read = "SELECT n FROM counter WHERE id = 1";
    a.must("CREATE ROLE guest LOGIN; GRANT SELECT ON counter TO guest");
    let mut guest = Client::connect_as(cluster.workers[1].sql(), "guest");
    let mut others = [(); 4].map(|()| Client::connect(cluster.workers[0].sql()));
    for client in [&mut b, &mut guest] {
        client.must("SET weir.max_staleness = '1h'");
        client.must(read);
    }
    cluster.voters[0].pause().unwrap();
    wait_for("a refusal", || {
        anyhow::ensure!(a.ask(read) == "ERROR 57P03; ready I");
        Ok(())
    })
    .unwrap();
    for text in [
        format!("BEGIN READ ONLY; {read}; {read}; COMMIT"),
        format!("BEGIN; DECLARE c CURSOR FOR {read}; FETCH c; COMMIT"),
        format!("{read}; {read}"),
    ] {
        for client in [&mut b, &mut guest] {
            let reply = client.ask(&text);
            assert!(reply.contains("(0)") && !reply.contains("ERROR"), "{text}: {reply}");
        }
    }
    // The default bound, a strict session, a lock and a write all need the log.
    let raise = "SET weir.max_staleness = '1h'";
    let refused = [
        format!("BEGIN; {read}"),
        format!("BEGIN; {raise}; SET weir.consistency = strict; {read}"),
        format!("BEGIN; {raise}; SELECT n FROM counters FOR UPDATE"),
        format!("BEGIN; {raise}; DELETE FROM counters WHERE id = 9"),
    ];
    others.iter_mut().zip(&refused).for_each(|(client, text)| client.send(&[query(text)]));
    for (client, text) in others.iter_mut().zip(&refused) {
        assert!(client.receive(1).ends_with("ERROR 57P03; ready E"), "{text}");
    }

    b.must(&format!("BEGIN; {read}"));
    cluster.voters[0].resume().unwrap();
    cluster.wait_healthy().unwrap();
    a.must("UPDATE counters SET n = 5 WHERE id = 1");
    b.must("UPDATE counters SET n = 1 WHERE id = 2");
    assert_eq!(b.ask("COMMIT"), "ERROR 40001; ready I");
}

#[test]
fn a_worker_that_was_paused_writes_by_no_old_view_and_no_old_grant() {
    let (cluster, mut a, mut b) = counters();
    a.must("CREATE VIEW edition AS SELECT 1 n; CREATE ROLE web LOGIN; CREATE ROLE boss LOGIN SUPERUSER");
    a.must("GRANT INSERT ON counters TO web");
    let [mut web, mut pipelined, mut boss] = ["web", "web", "boss"].map(|role| {
        let mut client = Client::open(cluster.workers[1].sql());
        client.exchange(&[startup(3 << 16, &format!("user\0{role}\0\0"))], 1);
        client
    });
    pipelined.exchange(&[parse("add", "INSERT INTO counters VALUES ($1, 0)"), sync()], 1);
    cluster.workers[1].pause().unwrap();
    a.must(
        "CREATE OR REPLACE VIEW edition AS SELECT 2 n;
         REVOKE INSERT ON counters FROM web; ALTER ROLE boss NOSUPERUSER",
    );
    b.send(&[query("INSERT INTO counters SELECT 4, n FROM edition")]);
    web.send(&[query("INSERT INTO counters VALUES (5, 0)")]);
    pipelined.send(&[call("add", &["6"]), sync(), call("add", &["7"]), sync()]);
    boss.send(&[query("ALTER SYSTEM SET weir.max_staleness = '1h'")]);
    cluster.workers[1].resume().unwrap();
    assert_eq!(b.receive(1), "INSERT 0 1; ready I");
    assert_eq!([web.receive(1), boss.receive(1)], ["ERROR 42501; ready I"; 2]);
    assert_eq!(pipelined.receive(2).matches("ERROR 42501").count(), 2);
    assert_eq!(b.ask("SELECT * FROM counters WHERE id > 3"), "(4, 2); SELECT 1; ready I");
}

#[test]
fn a_constraint_is_not_refused_for_a_row_that_was_deleted_before_it_was_sent() {
    let (_cluster, mut a, mut b) = counters();
    a.step(run("SELECT n FROM counters WHERE id = 1"));
    b.must("DELETE FROM counters WHERE id = 3");
    let reply = a.exchange(&[run("ALTER TABLE counters ADD CHECK (id < 3)"), sync()], 1);
    assert!(reply.ends_with("ALTER TABLE; ready I"), "{reply}");
}

#[test]
fn a_stock_driver_gets_distinct_serials_and_a_large_result() {
    let cluster = crate::cluster();
    let mut driver = cluster.workers[0].connect().unwrap();
    driver.batch_execute("CREATE TABLE t (id bigserial PRIMARY KEY, body text)").unwrap();
    let insert = "INSERT INTO t (body) SELECT repeat('x', 200) FROM generate_series(1, 2500)";
    let replies = crowd(&cluster, 4, |client| vec![client.ask(insert)]);
    assert_eq!(replies, ["INSERT 0 2500; ready I"; 4]);
    let mut transaction = driver.transaction().unwrap();
    let rows = transaction.query("SELECT id, body FROM t WHERE id > $1", &[&0i64]).unwrap();
    assert_eq!(rows.iter().map(|row| row.get(0)).collect::<BTreeSet<i64>>().len(), 10_000);
}

/// No connection is late with a migration, however stale its reads may be.
#[test]
fn a_raised_bound_does_not_delay_a_migration() {
    let (_cluster, mut a, mut b) = counters();
    b.must("SET weir.consistency = bounded; SET weir.max_staleness = '1h'");
    a.must("CREATE TABLE one (id int PRIMARY KEY); INSERT INTO one VALUES (1)");
    for edition in 1000..1020 {
        let key = if edition % 2 == 0 { "WITH (key = 'id')" } else { "" };
        let query = format!("SELECT id, {edition} AS edition FROM one");
        a.must(&format!("CREATE OR REPLACE MATERIALIZED VIEW v {key} AS {query}"));
        let answer = b.ask("SELECT edition FROM v WHERE id = 1");
        assert!(answer.contains(&edition.to_string()), "{answer}");
    }
}

#[test]
fn a_sequence_with_a_cache_of_one_is_drawn_in_order() {
    let (cluster, mut a, mut b) = counters();
    a.must("CREATE SEQUENCE s CACHE 1");
    let (draw, reply) = ("SELECT nextval('s')", |n| format!("({n}); SELECT 1; ready I"));
    for n in 1..=20 {
        assert_eq!(if n % 2 == 0 { a.ask(draw) } else { b.ask(draw) }, reply(n));
    }
    // Those who share a reservation leave nothing of it for anyone who comes later.
    let drawn = crowd(&cluster, 30, |client| (0..10).map(|_| client.ask(draw)).collect());
    assert_eq!(BTreeSet::from_iter(drawn).len(), 300);
    let number = |reply: String| reply[1..reply.find(')').unwrap()].parse::<u32>().unwrap();
    let later = [a.ask(draw), b.ask(draw), a.ask(draw)].map(number);
    assert!(later.is_sorted() && later[0] > 320, "{later:?}");
}

#[test]
fn a_client_deletes_the_batch_that_it_has_read() {
    let (_cluster, mut a, _) = counters();
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, day int, payload text)");
    a.must("INSERT INTO jobs SELECT g, g % 2, md5(g::text) FROM generate_series(1, 400) g");
    a.must("CREATE MATERIALIZED VIEW listed AS SELECT payload, day, id FROM jobs");
    for batch in [
        "jobs WHERE day = 1 LIMIT 20",
        "jobs ORDER BY day LIMIT 20",
        "jobs ORDER BY day DESC LIMIT 20 FOR UPDATE",
        "jobs WHERE day < (SELECT n + 2 FROM total) ORDER BY day LIMIT 20 FOR UPDATE",
        "jobs LIMIT 20 OFFSET 40",
        "jobs, unnest(ARRAY[day]) LIMIT 20",
        "listed LIMIT 20",
        "listed ORDER BY day LIMIT 20",
        "listed WHERE day = 1 LIMIT 20 OFFSET 40",
        "listed, unnest(ARRAY[day]) LIMIT 20",
    ] {
        let mut rows = |sql: String| {
            let reply = a.ask(&sql);
            BTreeSet::from_iter(reply.split('(').skip(1).map(|row| row[..32].to_owned()))
        };
        rows("BEGIN".to_owned());
        let read = rows(format!("SELECT payload, id FROM {batch}"));
        let delete = format!("DELETE FROM jobs WHERE id IN (SELECT id FROM {batch})");
        assert_eq!(rows(format!("{delete} RETURNING payload")), read, "{batch}");
        assert_eq!(read.len(), 20);
        a.must("ROLLBACK");
    }
}

#[test]
fn every_kind_of_transaction_keeps_the_same_tied_rows() {
    let (_cluster, mut a, _) = counters();
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, day int, payload text)");
    a.must("INSERT INTO jobs SELECT g, g % 2, md5(g::text) FROM generate_series(1, 400) g");
    a.must("CREATE MATERIALIZED VIEW listed AS SELECT payload, day, id FROM jobs");
    let rows = |reply: &str| {
        BTreeSet::from_iter(reply.split("; ").filter(|it| it.starts_with('(')).map(str::to_owned))
    };
    for batch in ["listed LIMIT 20", "listed ORDER BY day LIMIT 20 OFFSET 5"] {
        let read = format!("SELECT id FROM {batch}");
        let touch = format!("UPDATE jobs SET day = day WHERE id IN ({read}) RETURNING id");
        let expected = rows(&a.ask(&touch));
        assert_eq!(expected.len(), 20);
        let (open, other) = (parse("", &read), "SELECT n FROM total WHERE n < 0");
        let portal = [open, bind("p", "", &[], 0), execute("p", 7), execute("p", 0)].concat();
        let forms = [
            ("first", vec![run(&read), run(&touch), sync()]),
            ("last", vec![run(other), run(&read), sync()]),
            ("twice", vec![run(&read), run(&read), run(&read), sync()]),
            ("portal", vec![portal, run(&touch), sync()]),
            ("simple after extended", vec![run(other), query(&read)]),
            ("script", vec![query(&format!("{read}; {other}"))]),
            ("read only", vec![query(&format!("BEGIN READ ONLY; {read}; COMMIT"))]),
            (
                "cursor",
                vec![query(&format!("BEGIN; DECLARE c CURSOR FOR {read}; FETCH ALL c; END"))],
            ),
        ];
        // The second time the answers are cached, those of the lone read too.
        for _ in 0..2 {
            for (form, frames) in &forms {
                a.must(&read);
                assert_eq!(rows(&a.exchange(frames, 1)), expected, "{form}: {batch}");
            }
            assert_eq!(rows(&a.step(run(&read))), expected, "flushed: {batch}");
            assert_eq!(rows(&a.exchange(&[run(&touch), sync()], 1)), expected, "{batch}");
        }
    }
}

#[test]
fn the_example_site_shows_comments_in_the_order_of_their_posting() {
    let (_cluster, a, b) = counters();
    let mut clients = [a, b];
    clients[0].must(include_str!("../../../../examples/site/schema.sql"));
    clients[0].must("INSERT INTO stories OVERRIDING SYSTEM VALUE VALUES (1, 'Eels')");
    for n in 0..40 {
        let comment = format!("INSERT INTO comments (story_id, author, body) VALUES (1, '', {n})");
        clients[n % 2].must(&comment);
    }
    let app = include_str!("../../../../examples/site/app.py");
    let read = app.split('"').find(|text| text.starts_with("SELECT * FROM thread")).unwrap();
    let reply = clients[1].ask(&read.replace('*', "body").replace("%s", "1"));
    assert!(reply.starts_with(&String::from_iter((0..40).map(|n| format!("({n}); ")))), "{reply}");
}

#[test]
fn what_would_not_be_honoured_is_refused() {
    let (_cluster, mut a, _) = counters();
    for statement in
        ["VACUUM", "CREATE INDEX CONCURRENTLY i ON counters (n)", "DROP INDEX CONCURRENTLY i"]
    {
        a.must("BEGIN; ANALYZE");
        assert!(a.ask(statement).contains("25001"), "{statement}");
        a.must("ROLLBACK");
        a.must(statement);
    }
    assert!(a.ask("SET session_replication_role = replica").contains("0A000"));
}
