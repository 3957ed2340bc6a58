//! A client can harm only itself: its work ends when it is cancelled, and what it keeps is counted.

use std::thread::sleep;
use std::time::{Duration, Instant};

use weir_harness::{Cluster, Options, wait_for};

use crate::client::{Client, Frame, bind, call, execute, frame, parse, query, run, sync};

const MEMORY_MIB: u64 = 256;

/// Takes a few milliseconds a row, in a plan that has no constant part to fold.
const SLOW: &str = "md5(repeat(s, 2000000)) = ''";

fn start(workers: usize) -> (Cluster, Client) {
    let (memory, options) = (format!("{MEMORY_MIB}MiB"), Options::new(env!("CARGO_BIN_EXE_weir")));
    let cluster = Cluster::start(Options { voters: 1, workers, threads: 1, memory, ..options });
    let cluster = cluster.unwrap();
    let client = Client::connect(cluster.workers[0].sql());
    (cluster, client)
}

fn assert_within_memory(cluster: &Cluster, doing: &str) {
    for worker in &cluster.workers {
        let peak_mib = worker.peak_resident_bytes().unwrap() >> 20;
        assert!(peak_mib < MEMORY_MIB, "{peak_mib} MiB after {doing}");
    }
}

fn metric(cluster: &Cluster, name: &str) -> f64 {
    cluster.metrics().unwrap().get(name).unwrap()
}

#[test]
fn a_statement_of_many_slow_rows_times_out_wherever_they_are_computed() {
    let (cluster, mut client) = start(2);
    client.must("CREATE TABLE t (id int PRIMARY KEY, k int, s text)");
    client.must("INSERT INTO t SELECT n, 0, 'a' FROM generate_series(1, 20000) n");
    client.must("CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT k, id, s FROM t");
    client.must(&format!("CREATE TABLE checked (id int PRIMARY KEY, s text CHECK (NOT {SLOW}))"));
    client.must("SELECT count(*) FROM v WHERE k = 0; SET statement_timeout = '100ms'");
    let series = "(SELECT chr(97 + n % 2) AS s FROM generate_series(1, 20000) n OFFSET 0) rows";
    for statement in [
        format!("SELECT count(*) FROM t WHERE {SLOW}"),
        format!("SELECT id FROM v WHERE k = 0 AND {SLOW}"),
        format!("SELECT {SLOW} FROM v WHERE k = 0"),
        format!("SELECT bool_or({SLOW}) FROM {series}"),
        format!("SELECT 1 FROM {series}, generate_series(1, ({SLOW})::int)"),
        format!("SELECT 1 FROM {series} JOIN t u (i, k, x) ON md5(repeat(s || x, 999999)) = ''"),
        format!("UPDATE t SET k = 1 RETURNING {SLOW}"),
        "INSERT INTO checked SELECT id, s FROM t".to_owned(),
    ] {
        let reply = client.ask(&statement);
        assert!(reply.contains("57014"), "{statement}: {reply:.200}");
    }
    // The store has been left with nothing to do: it reads no more than it is now asked to.
    let mut other = Client::connect(cluster.workers[1].sql());
    wait_for("a scan that has the stores to itself", || {
        let before = metric(&cluster, "weir_store_rows_scanned_total");
        other.must("SELECT count(*) FROM t");
        let scanned = metric(&cluster, "weir_store_rows_scanned_total") - before;
        anyhow::ensure!(scanned == 20_000.0, "{scanned} rows were read");
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_write_of_rows_that_are_slow_for_one_view_does_not_stop_the_others() {
    let (cluster, mut client) = start(1);
    client.must("CREATE TABLE t (k int, id int, s text, PRIMARY KEY (k, id))");
    let slow = "SELECT k, id FROM t WHERE md5(repeat(s, 20000000)) <> ''";
    client.must(&format!("CREATE MATERIALIZED VIEW slow WITH (key = 'k') AS {slow}"));
    client.must("CREATE MATERIALIZED VIEW quick WITH (key = 'k') AS SELECT k, id FROM t");
    // A large key that is read is kept up to date, so each new row is evaluated.
    client.must("INSERT INTO t SELECT 0, -n, '' FROM generate_series(100, 3000) n");
    for id in 0..20 {
        client.must(&format!("INSERT INTO t VALUES (0, -{id}, '')"));
        client.must("SELECT count(*) FROM slow WHERE k = 0");
    }
    client.must("INSERT INTO t SELECT 0, n, 'a' FROM generate_series(1, 20000) n");
    wait_for("a write and a read", || {
        let mut client = Client::connect(cluster.workers[0].sql());
        client.ask("INSERT INTO t VALUES (1, 12345, '') ON CONFLICT DO NOTHING");
        let reply = client.ask("SELECT id FROM quick WHERE k = 1");
        anyhow::ensure!(reply.contains("12345"), "{reply}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_query_ends_when_its_client_leaves_and_its_memory_goes() {
    let (cluster, mut leaver) = start(1);
    let hold = |name: &str| {
        let value = "x".repeat(8 << 20);
        Vec::from_iter((0..5).map(|n| bind(&format!("{name}{n}"), "s", &[&value], 0)))
    };
    let mut other = Client::connect(cluster.workers[0].sql());
    for client in [&mut leaver, &mut other] {
        client.exchange(&[parse("s", "SELECT length($1::text)"), sync()], 1);
    }
    leaver.must("BEGIN");
    assert!(!leaver.exchange(&[hold("a").concat(), sync()], 1).contains("53200"));
    let mut has_room = || {
        let reply = other.exchange(&[hold("b").concat(), sync()], 1);
        anyhow::ensure!(!reply.contains("53200") && !reply.contains("57P03"), "{reply}");
        Ok(())
    };
    assert!(has_room().is_err());
    leaver.send(&[query("SELECT count(*) FROM generate_series(1, 1000000000000000)")]);
    drop(leaver);
    wait_for("the memory of a client that has left", has_room).unwrap();
}

#[test]
fn a_query_ends_when_its_client_leaves_before_it_has_begun_to_give_rows() {
    let (cluster, mut other) = start(1);
    let query_text = "WITH endless AS (SELECT count(random()) FROM generate_series(1, 1000000000000000)) SELECT * FROM endless, endless again";
    for text in [
        query_text.to_owned(),
        format!("COPY ({query_text}) TO STDOUT"),
        format!("EXPLAIN ANALYZE {query_text}"),
    ] {
        let mut await_running = |count: usize| {
            let running = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()";
            let has_count = || {
                let reply = other.ask(running);
                anyhow::ensure!(reply.starts_with(&format!("({count})")), "{reply}");
                Ok(())
            };
            wait_for(&text, has_count).unwrap();
        };
        let mut leaver = Client::connect(cluster.workers[0].sql());
        leaver.send(&[query(&text)]);
        await_running(1);
        drop(leaver);
        await_running(0);
    }
}

#[test]
fn endless_reads_in_a_pipeline_neither_shut_their_view_nor_outlive_their_client() {
    let (cluster, mut other) = start(1);
    other.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 99999), 1");
    other.must("CREATE MATERIALIZED VIEW v WITH (key = 'id') AS SELECT * FROM t");
    let mut reader = Client::connect(cluster.workers[0].sql());
    let endless =
        "SELECT sum(g + $1::int) FROM v, generate_series(1, n * 1000000000000) g WHERE id = 1";
    reader.exchange(&[parse("s", endless), sync()], 1);
    let fills = || metric(&cluster, "weir_view_misses_total");
    let before = fills();
    let mut miss = |id: u32| {
        let read = || {
            let reply = other.ask(&format!("SELECT n FROM v WHERE id = {id}"));
            anyhow::ensure!(reply.starts_with("(1)"), "{reply}");
            Ok(())
        };
        wait_for("a miss of the same view", read).unwrap()
    };
    reader.send(&Vec::from_iter((0..260).map(|n| [call("s", &[&n.to_string()]), sync()].concat())));
    // On a slow machine they may be given up before all have begun.
    let sent = Instant::now();
    while fills() < before + 256.0 && sent.elapsed() < Duration::from_secs(5) {
        sleep(Duration::from_millis(50));
    }
    miss(2);
    // Nor do those that are bound behind a read, and never run.
    let idlers = [1, 2].map(|idler| {
        let mut client = Client::connect(cluster.workers[0].sql());
        let read = parse("read", "SELECT n FROM v WHERE id = $1");
        client.exchange(&[parse("s", endless), read, sync()], 1);
        let binds = (0..150).flat_map(|n| bind("", "s", &[&(1000 * idler + n).to_string()], 0));
        client.exchange(&[call("read", &[&(10 * idler).to_string()]), binds.collect(), sync()], 1);
        client
    });
    miss(3);
    drop(idlers);
    drop(reader);
    wait_for("the end of the reader's session", || {
        anyhow::ensure!(metric(&cluster, "weir_connections") == 1.0);
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_large_message_that_stops_halfway_gives_up_its_room() {
    let (cluster, _) = start(1);
    let large = query(&format!("SELECT 1 -- {}", "x".repeat(7 << 20)));
    let (start, rest) = large.split_at(100_000);
    // They are more than there is room for, so some must wait for others that never go on.
    let mut clients = [(); 2].map(|()| Client::connect(cluster.workers[0].sql()));
    clients.iter_mut().for_each(|client| client.send(&[start.to_vec()]));
    let mut other = Client::connect(cluster.workers[0].sql());
    sleep(Duration::from_millis(200));
    let length = parse("", "SELECT length($1::text)");
    let reply = other.exchange(&[length, call("", &[&"x".repeat(7 << 20)]), sync()], 1);
    assert_eq!(reply, "1; 2; (7340032); SELECT 1; ready I");
    // One that has lost its room is refused, and keeps its connection.
    for mut client in clients {
        assert!(client.exchange(&[rest.to_vec()], 1).ends_with("ready I"));
    }
}

#[test]
fn a_large_message_that_trickles_in_is_refused_and_keeps_its_connection() {
    let (cluster, mut other) = start(1);
    let large = query(&format!("SELECT 1 -- {}", "x".repeat(7 << 20)));
    let mut slow = Client::connect(cluster.workers[0].sql());
    let (start, mut rest) = large.split_at(100_000);
    slow.send(&[start.to_vec()]);
    sleep(Duration::from_millis(200));
    let length = [parse("", "SELECT length($1::text)"), call("", &[&"x".repeat(7 << 20)]), sync()];
    let waiting = std::thread::spawn(move || other.exchange(&length, 1));
    while !waiting.is_finished() {
        slow.send(&[rest.split_off(..100).unwrap().to_vec()]);
        sleep(Duration::from_millis(10));
    }
    assert_eq!(waiting.join().unwrap(), "1; 2; (7340032); SELECT 1; ready I");
    assert!(slow.exchange(&[rest.to_vec()], 1).ends_with("ready I"));
}

#[test]
fn a_client_that_does_not_read_gives_up_the_room_for_its_long_text() {
    let (cluster, mut other) = start(1);
    // It is not a large message, but its tree takes most of the room for trees.
    let list = ["1"; 24_000].join(",");
    let mut deaf = Client::connect(cluster.workers[0].sql());
    let endless = "SELECT repeat('x', 9999) FROM generate_series(1, 1000000000)";
    deaf.send(&[query(&format!("{endless} WHERE 1 IN ({list})"))]);
    deaf.receive_until(b"T", 1);
    assert_eq!(other.ask(&format!("SELECT 1 IN ({list})")), "(t); SELECT 1; ready I");
}

#[test]
fn a_write_that_waits_in_a_rows_line_can_time_out() {
    let (cluster, mut first) = start(1);
    let update = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";
    first.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    let mut second = Client::connect(cluster.workers[0].sql());
    for client in [&mut first, &mut second] {
        client.must("SELECT n FROM t FOR UPDATE");
        client.must("SET statement_timeout = '1s'");
    }
    // Whichever claims the row is held at the log, where it must be seen through. The other is answered.
    cluster.voters[0].pause().unwrap();
    let (replies, received) = std::sync::mpsc::channel();
    for mut client in [first, second] {
        let replies = replies.clone();
        std::thread::spawn(move || replies.send(client.ask(update)));
    }
    let reply = received.recv().unwrap();
    cluster.voters[0].resume().unwrap();
    assert_eq!(reply, "ERROR 57014; ready I");
    received.recv().unwrap();
}

#[test]
fn whatever_a_client_piles_up_is_refused_before_the_worker_outgrows_its_memory() {
    let (cluster, mut client) = start(1);
    client.must("CREATE TABLE t (id int PRIMARY KEY, s text); CREATE INDEX ON t (s, id)");
    client.must("INSERT INTO t SELECT n, 'a' FROM generate_series(1, 3) n");
    let (value, setting) = ("x".repeat(4 << 20), "x".repeat(16_000));
    let rows = "FROM generate_series(1, 3) g";
    let piles: [(&str, &dyn Fn(usize) -> Frame); 8] = [
        ("constants of cursors", &|n| {
            query(&format!("DECLARE c{n} CURSOR FOR SELECT repeat('x', 8000000) || g {rows}"))
        }),
        ("rows of cursors", &|n| {
            let select = format!("SELECT repeat('x', 3000000 + g) {rows}");
            query(&format!("DECLARE c{n} CURSOR FOR {select}; MOVE 1 IN c{n}"))
        }),
        ("parameters of portals", &|n| {
            [bind(&format!("p{n}"), "s", &[&value], 0), sync()].concat()
        }),
        ("statements of portals", &|n| {
            let name = format!("p{n}");
            [parse("", &format!("SELECT '{value}'")), bind(&name, "", &[], 0), sync()].concat()
        }),
        ("suspended portals", &|n| {
            let (name, select) =
                (format!("p{n}"), format!("SELECT repeat('x', 3000000 + g) {rows}"));
            [parse("", &select), bind(&name, "", &[], 0), execute(&name, 1), sync()].concat()
        }),
        ("names of statements", &|n| [parse(&format!("{n}{value}"), "SELECT 1"), sync()].concat()),
        ("settings of savepoints", &|n| query(&format!("SET my.s{n} = '{setting}'; SAVEPOINT s"))),
        ("plans of short texts", &|n| {
            let link =
                |i| format!(", c{} AS (SELECT * FROM c{i} UNION ALL SELECT * FROM c{i})", i + 1);
            let (links, sum) = (String::from_iter((0..7).map(link)), "+ id".repeat(100));
            let text = format!("WITH c0 AS (SELECT {n} {sum} FROM t) {links} SELECT * FROM c7");
            [parse(&format!("s{n}"), &text), sync()].concat()
        }),
    ];
    for (what, pile) in piles {
        let mut client = Client::connect(cluster.workers[0].sql());
        client.exchange(&[parse("s", "SELECT length($1::text)"), sync()], 1);
        client.must("BEGIN");
        let is_refused = |n| client.exchange(&[pile(n)], 1).contains("53200");
        assert!((0..200).any(is_refused), "{what} were never refused");
        client.must("ROLLBACK");
        client.must("DISCARD ALL");
        assert_within_memory(&cluster, what);
    }

    // These are kept only as far as they are of use, and so are never refused.
    for n in 0..60 {
        client.must(&format!("SELECT length(repeat('x', 8000000) || g) {rows} LIMIT {n}"));
    }
    assert_within_memory(&cluster, "constants of cached plans");
    client.must("BEGIN");
    for n in 0..100 {
        client.must(&format!("SELECT id FROM t WHERE s = repeat('x', 3000000 + {n})"));
    }
    client.must("ROLLBACK");
    for n in 0..80 {
        client
            .send(&[run(&format!("DELETE FROM t WHERE id = -{n} AND length(s || '{value}') = 0"))]);
    }
    assert!(!client.exchange(&[sync()], 1).contains("53200"));
    assert_within_memory(&cluster, "statements of a batch");
}

#[test]
fn idle_statements_do_not_keep_the_catalogs_that_they_were_prepared_for() {
    let (cluster, mut client) = start(1);
    client.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    client.must("CREATE MATERIALIZED VIEW v WITH (key = 'id') AS TABLE t");
    let padding = "x".repeat(500_000);
    for n in 0..400 {
        client.must(&format!("CREATE OR REPLACE VIEW large AS SELECT '{n}{padding}'::text AS x"));
        client.exchange(&[parse(&format!("s{n}"), &format!("SELECT id + {n} FROM v")), sync()], 1);
    }
    assert_within_memory(&cluster, "a statement for each version of the catalog");
    assert_eq!(client.exchange(&[call("s7", &[]), sync()], 1), "2; (8); SELECT 1; ready I");
}

#[test]
fn a_large_value_is_refused_before_it_is_built() {
    let (cluster, mut client) = start(1);
    client
        .must("CREATE TABLE t (a int, s text, PRIMARY KEY (s, a)); INSERT INTO t VALUES (1, 'x')");
    let huge = "repeat(s, 60000000)";
    let list = Vec::from_iter((0..4000).map(|n| n.to_string())).join(",");
    for statement in [
        format!("SELECT {huge}, {huge} FROM t"),
        format!("SELECT {huge}, {huge} FROM unnest(ARRAY['x']) s"),
        format!("UPDATE t SET a = 2 RETURNING {huge}, {huge}"),
    ] {
        let reply = client.ask(&statement);
        assert!(reply.contains("53200"), "{statement:.100}: {reply:.200}");
        assert_within_memory(&cluster, &statement);
    }
    // This one's keys would be too large all together, so they must not be built that way.
    let many_keys = format!("SELECT * FROM t WHERE s = repeat('x', 500000) AND a IN ({list})");
    assert_eq!(client.ask(&many_keys), "SELECT 0; ready I");
    assert_within_memory(&cluster, "looking up many large keys");
    let numbers = format!("{{{}1}}", "1e-16383,".repeat(100_000));
    let frames = [parse("", "SELECT $1::numeric[]"), bind("", "", &[&numbers], 0), sync()];
    assert!(client.exchange(&frames, 1).contains("53200"));
}

/// As many rows for each byte of the statements' share as 600,000 are at 1 GiB.
#[test]
fn an_insert_of_narrow_rows_holds_little_more_than_the_rows() {
    let (cluster, mut client) = start(1);
    client.must("CREATE TABLE big (n int PRIMARY KEY)");
    client.must("INSERT INTO big SELECT generate_series(1, 135000)");
    assert_within_memory(&cluster, "the insert");
}

#[test]
fn what_is_small_to_hold_and_huge_to_print_is_refused() {
    let (cluster, mut client) = start(1);
    let padded = "string_to_array(repeat('a,', 30), ',')::char(10485760)[]";
    let fractions = "('{' || repeat('1e-16000,', 1000) || '1}')::numeric[]";
    let many = |column: &str| vec![column; 30].join(", ");
    for statement in [
        format!("SELECT {padded}"),
        format!("SELECT {padded}::text IS NULL"),
        format!("SELECT to_jsonb({padded}) IS NULL"),
        format!("COPY (SELECT {padded}) TO STDOUT"),
        format!("SELECT {}", many("'a'::char(10485760)")),
        format!("SELECT {} FROM (SELECT {fractions} AS x OFFSET 0) one", many("x")),
    ] {
        assert!(client.ask(&statement).contains("54000"), "{statement}");
        assert_within_memory(&cluster, &statement);
    }
    let nulls = format!("COPY (SELECT NULL) TO STDOUT (NULL '{}')", "x".repeat(1000));
    assert!(client.ask(&nulls).contains("0A000"));
    client.must("CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0), a char(10485760)[])");
    assert!(client.ask(&format!("INSERT INTO t VALUES (0, {padded})")).contains("23514"));
    assert_within_memory(&cluster, "showing a failing row");
}

#[test]
fn a_refresh_in_the_background_ends_when_its_answer_is_no_longer_read() {
    let (cluster, mut client) = start(1);
    client.must(
        "CREATE TABLE stories (id int PRIMARY KEY, votes int); INSERT INTO stories VALUES (1, 0)",
    );
    client.must("CREATE MATERIALIZED VIEW story WITH (key = 'id') AS SELECT * FROM stories");
    client.must("SET weir.consistency = bounded; SET weir.max_staleness = '1h'");
    // It is costly enough for a long grace, and endless once the story has a vote.
    let read = "SELECT sum(n) FROM story, generate_series(1, 5000000 + votes * 1000000000000000) n WHERE id = 1";
    client.must(read);
    client.must("UPDATE stories SET votes = 1");
    let (misses, cpu_ticks) =
        (|| metric(&cluster, "weir_view_misses_total"), || cluster.workers[0].cpu_ticks());
    let before = misses();
    client.must("SET statement_timeout = '1s'");
    wait_for("a refresh", || {
        client.ask(read);
        anyhow::ensure!(misses() > before);
        Ok(())
    })
    .unwrap();
    wait_for("the worker to be idle", || {
        let before = cpu_ticks()?;
        std::thread::sleep(std::time::Duration::from_secs(1));
        anyhow::ensure!(cpu_ticks()? - before < 5, "it is still computing");
        Ok(())
    })
    .unwrap();
}

#[test]
fn the_types_of_a_parse_are_not_kept_for_each_of_its_statements() {
    let (cluster, mut client) = start(1);
    let (text, types) = ("END;".repeat(1000), [0, 0, 0, 23].repeat(65_535));
    let parse = frame(b'P', &[b"\0", text.as_bytes(), b"\0\xff\xff", &types]);
    assert_eq!(client.exchange(&[parse, sync()], 1), "ERROR 42601; ready I");
    assert_within_memory(&cluster, "a Parse");
}

#[test]
fn a_copy_times_out_while_its_rows_arrive() {
    let (_cluster, mut client) = start(1);
    client.must("CREATE TABLE t (id int PRIMARY KEY)");
    client.must("SET statement_timeout = '3s'");
    client.begin_copy("COPY t FROM STDIN");
    sleep(Duration::from_secs(3));
    assert_eq!(client.end_copy("1\n"), "ERROR 57014; ready I");
}

#[test]
fn a_line_of_a_copy_is_counted_as_its_values_are_made() {
    let (cluster, mut client) = start(1);
    let columns = String::from_iter((0..40).map(|n| format!(", c{n} numeric[]")));
    client.must(&format!("CREATE TABLE t (id int PRIMARY KEY{columns})"));
    client.begin_copy("COPY t FROM STDIN");
    let field = format!("\t{{{}0}}", "1e2000,".repeat(10_000));
    assert_eq!(client.end_copy(&format!("1{}\n", field.repeat(40))), "ERROR 53200; ready I");
    assert_within_memory(&cluster, "a COPY");
}

#[test]
fn a_copy_of_rows_that_are_slow_to_decode_loses_none() {
    let (_cluster, mut client) = start(1);
    client.must("CREATE TABLE t (id int PRIMARY KEY, n numeric)");
    client.begin_copy("COPY t FROM STDIN");
    let lines = String::from_iter((0..40).map(|id| format!("{id}\t1e131000\n")));
    assert_eq!(client.end_copy(&lines), "COPY 40; ready I");
}
