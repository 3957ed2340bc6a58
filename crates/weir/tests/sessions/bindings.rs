//! A statement has one binding, whatever migration it meets: its columns, its parameters and its grants
//! are those of the catalog that it runs in.

use std::thread::sleep;
use std::time::Duration;

use weir_harness::{Cluster, Options, wait_for};

use crate::client::*;

fn start() -> (Cluster, Client, Client) {
    let cluster = crate::cluster();
    let [mut admin, mut client] = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    admin.must("CREATE TABLE t (id int PRIMARY KEY, n int, at timestamp)");
    admin.must("INSERT INTO t VALUES (1, 100, '2020-01-01 12:00'), (2, 100, NULL)");
    // A plain read through another worker need not see those rows yet, unless its session has.
    client.must("SELECT id FROM t FOR UPDATE");
    (cluster, admin, client)
}

#[test]
fn a_statement_that_has_let_go_of_its_catalog_runs_as_before() {
    let (_cluster, _admin, mut client) = start();
    let texts = [
        "SELECT n FROM t WHERE id = 1 FOR UPDATE",
        "SELECT n, pg_try_advisory_xact_lock(n) FROM t WHERE id = 1 FOR UPDATE",
        "SELECT set_config('search_path', 'public', true), set_config('app.n', (1::amount)::text, true)",
        "UPDATE t SET n = n WHERE id = 1",
        "SELECT n FROM t ORDER BY id",
    ];
    client.must("CREATE DOMAIN amount AS int");
    for (name, text) in texts.iter().enumerate() {
        client.exchange(&[parse(&name.to_string(), text), sync()], 1);
    }
    let run_each = |client: &mut Client| {
        let run = |name: usize| {
            let frames = [bind("p", &name.to_string(), &[], 0), execute("p", 1), execute("p", 1)];
            client.must("BEGIN ISOLATION LEVEL READ COMMITTED");
            let parts = if texts[name].starts_with("SELECT") { 3 } else { 2 };
            let reply = client.exchange(&[&frames[..parts], &[sync()]].concat(), 1);
            client.must("ROLLBACK");
            reply
        };
        Vec::from_iter((0..texts.len()).map(run))
    };
    let before = run_each(&mut client);
    assert!(before.iter().all(|it| !it.contains("ERROR")), "{before:?}");
    (0..20).for_each(|it| client.must(&format!("CREATE TABLE other{it} (id int PRIMARY KEY)")));
    assert_eq!(run_each(&mut client), before);
}

#[test]
fn a_batch_that_is_run_again_beside_a_new_column_commits_whole() {
    let (_cluster, mut admin, mut client) = start();
    admin.must("CREATE TABLE lock (id int PRIMARY KEY); INSERT INTO lock VALUES (1)");
    client.send(&[query(
        "UPDATE t SET n = n - 10 WHERE id = 1; SELECT * FROM t WHERE id = 1;
         UPDATE t SET n = n + 10 WHERE id = 2; SELECT pg_sleep(2);
         INSERT INTO lock VALUES (1) RETURNING id",
    )]);
    sleep(Duration::from_millis(500));
    admin.must("ALTER TABLE t ADD COLUMN note text; DELETE FROM lock");
    let reply = client.receive(1);
    let balances = client.ask("SELECT n FROM t ORDER BY id FOR UPDATE");
    // On a slow machine the batch may have ended before the lock went.
    if reply.contains("ERROR 23505") {
        assert_eq!(balances, "(100); (100); SELECT 2; ready I");
    } else {
        assert_eq!(balances, "(90); (110); SELECT 2; ready I", "{reply}");
        assert!(reply.contains("note") && reply.contains("12:00:00, NULL)"), "{reply}");
    }
}

#[test]
fn a_portal_is_not_said_to_be_open_if_a_rename_has_come_between_its_bind_and_the_sync() {
    let (_cluster, mut admin, mut client) = start();
    client.must("BEGIN READ ONLY");
    client.send(&[parse("", "SELECT n FROM t"), bind("p", "", &[], 0)]);
    // If the rename comes first after all, the Parse gets the same error.
    sleep(Duration::from_millis(300));
    admin.must("ALTER TABLE t RENAME n TO m");
    client.send(&[sync()]);
    let reply = client.receive(1);
    assert!(reply.contains("ERROR 42703") && reply.ends_with("ready E"), "{reply}");
}

#[test]
fn a_portal_that_is_left_open_has_a_column_that_was_added_between_its_bind_and_the_sync() {
    let (_cluster, mut admin, mut client) = start();
    client.must("BEGIN READ ONLY");
    client.send(&[parse("", "SELECT * FROM t WHERE id = $1"), bind("p", "", &["2"], 0)]);
    sleep(Duration::from_millis(300));
    admin.must("ALTER TABLE t ADD note text DEFAULT 'new'");
    client.send(&[sync()]);
    assert_eq!(client.receive(1), "1; 2; ready T");
    assert_eq!(client.ask("FETCH 1 FROM p"), "(2, 100, NULL, new); FETCH 1; ready T");
}

/// Some drivers read no further than the answer to their Bind, and would take the block for sound.
#[test]
fn a_bind_that_a_sync_follows_gets_the_error_of_its_portal_as_its_answer() {
    let (_cluster, _admin, mut client) = start();
    for (name, text, change, code) in [
        ("a", "SELECT * FROM t", "ALTER TABLE t ADD note text", "0A000"),
        ("b", "SELECT n FROM t", "ALTER TABLE t RENAME n TO m", "42703"),
    ] {
        assert_eq!(client.exchange(&[parse(name, text), sync()], 1), "1; ready I");
        client.must(change);
        client.must("BEGIN");
        let reply = client.exchange(&[bind("p", name, &[], 0), sync()], 1);
        assert_eq!(reply, format!("ERROR {code}; ready E"));
        client.must("ROLLBACK");
    }
}

#[test]
fn so_does_a_bind_whose_sync_comes_late_or_after_other_messages() {
    let (_cluster, _admin, mut client) = start();
    assert_eq!(client.exchange(&[parse("s", "SELECT n FROM t"), sync()], 1), "1; ready I");
    client.must("ALTER TABLE t RENAME n TO m");
    for between in [vec![], describe(b'P', "p"), describe(b'S', "s"), run("SELECT 1"), flush()] {
        client.must("BEGIN");
        client.send(&[bind("p", "s", &[], 0), between]);
        // The answer is the same however the messages are split.
        sleep(Duration::from_millis(50));
        assert_eq!(client.exchange(&[sync()], 1), "ERROR 42703; ready E");
        client.must("ROLLBACK");
    }
}

#[test]
fn a_simple_query_behind_such_a_bind_is_skipped_with_all_up_to_the_sync() {
    let (_cluster, _admin, mut client) = start();
    assert_eq!(client.exchange(&[parse("s", "SELECT n FROM t"), sync()], 1), "1; ready I");
    client.must("ALTER TABLE t RENAME n TO m");
    client.must("BEGIN");
    let messages = [bind("p", "s", &[], 0), query("FETCH p"), query("ROLLBACK"), sync()];
    assert_eq!(client.exchange(&messages, 1), "ERROR 42703; ready E");
    assert_eq!(client.ask("SELECT 1"), "ERROR 25P02; ready E");
}

#[test]
fn two_portals_that_are_left_open_have_the_same_columns_though_one_is_added_before_the_sync() {
    let (_cluster, mut admin, mut client) = start();
    client.must("BEGIN READ ONLY");
    let open = |name| [parse("", "SELECT * FROM t WHERE id = 2"), bind(name, "", &[], 0)].concat();
    client.send(&[open("p"), open("q")]);
    sleep(Duration::from_millis(300));
    admin.must("ALTER TABLE t ADD note text");
    assert_eq!(client.exchange(&[sync()], 1), "1; 2; 1; 2; ready T");
    let first = client.ask("FETCH 1 FROM p");
    assert!(first.starts_with("(2, 100, NULL"), "{first}");
    assert_eq!(client.ask("FETCH 1 FROM q"), first);
}

#[test]
fn a_writer_of_what_a_migration_has_read_takes_its_new_columns_though_it_was_parsed_before() {
    let (_cluster, mut admin, mut client) = start();
    admin.must("CREATE TABLE other (id int PRIMARY KEY)");
    assert_eq!(client.step(run("INSERT INTO other VALUES (1)")), "1; 2; INSERT 0 1");
    client.send(&[parse("", "UPDATE t SET n = 1 WHERE id = 2 RETURNING *"), bind("", "", &[], 0)]);
    sleep(Duration::from_millis(300));
    admin.must("BEGIN; ALTER TABLE t ADD note text; TABLE other; COMMIT");
    client.send(&[execute("", 0), sync()]);
    assert_eq!(client.receive(1), "1; 2; (2, 1, NULL, NULL); UPDATE 1; ready I");
}

#[test]
fn a_worker_that_has_missed_a_migration_prepares_nothing_by_the_old_types() {
    let (cluster, mut admin, mut client) = start();
    admin.must("ALTER TABLE t ADD x real");
    cluster.workers[1].pause().unwrap();
    // It has these rows to apply before it comes to the change of `x`.
    admin.must("INSERT INTO t (id) SELECT generate_series(10, 100000)");
    admin.must("ALTER TABLE t ALTER x TYPE double precision");
    client.send(&[parse("s", "INSERT INTO t (id, x) VALUES (3, $1)"), sync()]);
    cluster.workers[1].resume().unwrap();
    let reply = client.receive(1);
    if reply.contains("57P03") {
        return;
    }
    assert_eq!(reply, "1; ready I");
    wait_for("the insert", || {
        client.send(&[bind("", "s", &["1234567.891"], 0), execute("", 0), sync()]);
        let reply = client.receive(1);
        anyhow::ensure!(!reply.contains("57P03"), "{reply}");
        Ok(())
    })
    .unwrap();
    let stored = admin.ask("SELECT x FROM t WHERE id = 3 FOR UPDATE");
    assert_eq!(stored, "(1234567.891); SELECT 1; ready I");
}

#[test]
fn nor_does_a_block_that_comes_to_the_table_after_the_migration() {
    let (_cluster, mut admin, mut client) = start();
    admin.must("CREATE TABLE other (id int PRIMARY KEY); ALTER TABLE t ADD x real");
    client.must("BEGIN; TABLE other");
    admin.must("ALTER TABLE t ALTER x TYPE double precision");
    client.must("PREPARE s AS INSERT INTO t (id, x) VALUES ($1, $2)");
    client.must("EXECUTE s (3, 1234567.891); COMMIT");
    client.must("EXECUTE s (4, 1234567.891)");
    let stored = client.ask("SELECT x FROM t WHERE id > 2");
    assert_eq!(stored, "(1234567.891); (1234567.891); SELECT 2; ready I");
}

#[test]
fn nor_does_a_block_that_keeps_its_schema() {
    let (_cluster, mut admin, mut client) = start();
    let own = "BEGIN; TABLE other; CREATE TABLE own (id int PRIMARY KEY)";
    for begin in ["BEGIN; TABLE other", "BEGIN READ ONLY; SELECT id FROM other", own] {
        admin.must("DROP TABLE IF EXISTS r, other; CREATE TABLE other (id int PRIMARY KEY)");
        admin.must("CREATE TABLE r (id int PRIMARY KEY, x real)");
        client.must(begin);
        admin.must("ALTER TABLE r ALTER x TYPE double precision");
        client.must("PREPARE w AS INSERT INTO r VALUES ($1, $2)");
        client.must("PREPARE q AS SELECT id FROM r WHERE x = $1");
        client.must("ROLLBACK");
        client.must("EXECUTE w (1, 1234567.891)");
        assert_eq!(client.ask("SELECT x FROM r"), "(1234567.891); SELECT 1; ready I", "{begin}");
        assert_eq!(client.ask("EXECUTE q (1234567.891)"), "(1); SELECT 1; ready I", "{begin}");
        client.must("DEALLOCATE ALL");
    }
}

#[test]
fn a_block_reads_a_column_as_one_type_throughout() {
    let (_cluster, mut admin, mut client) = start();
    let (narrow, wide) = (("1.1", "1234567.875"), ("1.100000023841858", "1234567.891"));
    for (first, (read, written)) in
        [("SELECT x FROM r", narrow), ("TABLE r", narrow), ("TABLE t", wide)]
    {
        admin.must("DROP TABLE IF EXISTS r; CREATE TABLE r (id int PRIMARY KEY, x real)");
        admin.must("INSERT INTO r VALUES (1, 1.1)");
        client.must(&format!("BEGIN; {first}"));
        admin.send(&[query("ALTER TABLE r ALTER x TYPE double precision")]);
        let altered = (first == "TABLE t").then(|| admin.receive(1));
        for next in ["INSERT INTO r VALUES (2, 1234567.891)", "COMMIT"] {
            let shown = client.ask("SELECT x FROM r WHERE id = 1");
            assert_eq!(shown, format!("({read}); SELECT 1; ready T"), "{first}, before {next}");
            client.must(next);
        }
        assert_eq!(altered.unwrap_or_else(|| admin.receive(1)), "ALTER TABLE; ready I");
        let stored = client.ask("SELECT x FROM r WHERE id = 2");
        assert_eq!(stored, format!("({written}); SELECT 1; ready I"), "{first}");
    }
}

#[test]
fn a_cursor_with_a_parameter_outlasts_the_log_under_a_raised_bound() {
    let (mut cluster, _, mut client) = start();
    client.must("SET weir.max_staleness = '1h'; SELECT pg_sleep(1)");
    cluster.voters.iter_mut().for_each(|voter| voter.kill().unwrap());
    // By then its last proof has lapsed.
    sleep(Duration::from_secs(2));
    client.must("BEGIN");
    client.send(&[parse("", "DECLARE c CURSOR FOR SELECT n FROM t WHERE id = $1"), sync()]);
    assert_eq!(client.receive(1), "1; ready T");
}

#[test]
fn a_batch_is_not_run_again_if_that_would_repeat_a_part_of_a_portal() {
    let (_cluster, mut rival, mut client) = start();
    let open = [parse("", "SELECT id FROM t ORDER BY id"), bind("p", "", &[], 0)].concat();
    let update = "UPDATE t SET n = n * 2 WHERE id = 1";
    for (uses, rows) in
        [([execute("p", 0), execute("p", 0)], 2), ([run("MOVE 1 IN p"), run("FETCH 1 FROM p")], 1)]
    {
        // Nothing is sent back until the conflict has been met.
        client.send(&[open.clone(), uses.concat(), run(update), run("SELECT pg_sleep(1)"), sync()]);
        sleep(Duration::from_millis(300));
        rival.must("UPDATE t SET n = n + 1");
        let reply = client.receive(1);
        let ids = reply.matches("(1)").count() + reply.matches("(2)").count();
        assert!(ids == rows && (reply.contains("57P03") || !reply.contains("ERROR")), "{reply}");
    }
}

/// Its first statement loses to a rival, and the replies to the others are still unsent when that is found.
#[test]
fn a_replay_repeats_no_portal_before_a_commit_and_keeps_to_a_limit_of_rows() {
    let (_cluster, mut rival, mut client) = start();
    let open = [parse("", "SELECT id FROM t ORDER BY id"), bind("p", "", &[], 0)].concat();
    let limited = [parse("", "UPDATE t SET n = 0 RETURNING id"), bind("", "", &[], 0)].concat();
    let mut conflict = |change: &str, rest: Frame| {
        client.step(run("UPDATE t SET n = 0 WHERE n < 0"));
        rival.must(&format!("UPDATE t SET n = n + 1; {change}"));
        client.exchange(&[rest, sync()], 1)
    };
    let reply = conflict("", [open, execute("p", 0), execute("p", 0), run("COMMIT")].concat());
    let is_whole = reply.contains("(1); (2); SELECT 2; SELECT 0") || !reply.contains('(');
    assert!(is_whole && reply.ends_with("ERROR 40001; ready I"), "{reply}");

    let reply = conflict("INSERT INTO t VALUES (3), (4)", [limited, execute("", 3)].concat());
    assert!(reply.matches('(').count() == 3 && reply.ends_with("); s; ready I"), "{reply}");
    assert_eq!(client.ask("SELECT count(*) FROM t WHERE n = 0"), "(4); SELECT 1; ready I");
}

#[test]
fn a_prepared_copy_has_the_columns_that_its_table_has_now() {
    let (_cluster, mut admin, mut client) = start();
    let copy = "COPY t TO STDOUT (FORMAT csv, HEADER)";
    client.exchange(&[parse("export", copy), sync()], 1);
    client.must("SET weir.consistency = strict");
    for change in ["ADD city text DEFAULT 'Oslo'", "DROP n", "DROP at"] {
        admin.must(&format!("ALTER TABLE t {change}"));
        let exported = client.exchange(&[call("export", &[]), sync()], 1);
        assert_eq!(exported, format!("2; {}", client.ask(copy)));
    }
}

#[test]
fn a_statement_that_is_parsed_and_run_in_one_go_follows_a_migration_in_between() {
    let (_cluster, mut admin, mut client) = start();
    let view =
        |ty| format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, at::{ty} AS at FROM t");
    admin.must(&view("date"));
    let (portal, statement) = (describe(b'P', ""), describe(b'S', ""));
    let cases = [
        ("INSERT INTO t VALUES ($1) RETURNING *", "3", &portal, "ALTER TABLE t ADD a int"),
        ("INSERT INTO t VALUES ($1) RETURNING *", "4", &statement, "ALTER TABLE t ADD b int"),
        ("SELECT id FROM v WHERE at = $1", "2020-01-01 12:00", &portal, &view("timestamp")),
    ];
    let replies = cases.map(|(text, param, describe, migration)| {
        client.send(&[parse("", text), bind("", "", &[param], 0), describe.clone()]);
        // These come back when the worker runs out of input.
        assert_eq!(client.receive_until(b"2", 1), "1; 2");
        admin.must(migration);
        client.exchange(&[execute("", 0), sync()], 1)
    });
    let ends = [
        (", a [", "(3, NULL, NULL, NULL); INSERT 0 1; ready I"),
        (", b [", "(4, NULL, NULL, NULL, NULL); INSERT 0 1; ready I"),
        ("columns id", "(1); SELECT 1; ready I"),
    ];
    for (reply, (column, end)) in replies.iter().zip(ends) {
        assert!(reply.contains(column) && reply.ends_with(end), "{reply}");
    }

    // So does a cursor, whose columns nobody has been told.
    client.exchange(
        &[parse("declare", "DECLARE c CURSOR FOR SELECT * FROM v WHERE id = 1"), sync()],
        1,
    );
    admin.must(&view("date"));
    client.exchange(&[run("BEGIN"), call("declare", &[]), sync()], 1);
    assert_eq!(client.ask("FETCH ALL FROM c"), "(1, 2020-01-01); FETCH 1; ready T");
}

#[test]
fn so_does_a_statement_that_is_described_before_it_is_bound() {
    let (_cluster, mut admin, mut client) = start();
    let begin = |id| {
        let text = "INSERT INTO t VALUES ($1) RETURNING *";
        [parse("", text), describe(b'S', ""), bind("", "", &[id], 0)]
    };
    let kinds = |reply: &str| {
        Vec::from_iter(reply.split("; ").map(|it| it.split(' ').next().unwrap().to_owned()))
    };
    let usual = client.exchange(&[&begin("3")[..], &[execute("", 0), sync()]].concat(), 1);
    assert_eq!(kinds(&usual)[3], "2", "the Bind is answered out of turn: {usual}");

    client.send(&begin("4"));
    assert_eq!(client.receive_until(b"1", 1), "1");
    admin.must("ALTER TABLE t ADD a int");
    let reply = client.exchange(&[execute("", 0), sync()], 1);
    assert!(reply.contains(", a [") && reply.ends_with("INSERT 0 1; ready I"), "{reply}");
    assert_eq!(kinds(&reply)[..3], kinds(&usual)[1..4], "{reply}");

    // What was put off is still said, and in its order, if the statement is not run.
    let unused = client.exchange(&[&begin("5")[..], &[sync()]].concat(), 1);
    assert_eq!(kinds(&unused)[..4], kinds(&usual)[..4], "{unused}");
    let failed = client.exchange(&[&begin("x")[..], &[execute("", 0), sync()]].concat(), 1);
    assert!(kinds(&failed)[..2] == kinds(&usual)[..2] && failed.contains("22P02"), "{failed}");
}

#[test]
fn so_does_one_whose_portal_is_described_as_well() {
    let (_cluster, mut admin, mut client) = start();
    let begin = |id| {
        let text = "INSERT INTO t VALUES ($1) RETURNING *";
        [parse("s", text), describe(b'S', "s"), bind("", "s", &[id], 0), describe(b'P', "")]
    };
    client.send(&begin("3"));
    assert_eq!(client.receive_until(b"1", 1), "1");
    admin.must("ALTER TABLE t ADD a int");
    let reply = client.exchange(&[execute("", 0), sync()], 1);
    assert!(reply.ends_with("INSERT 0 1; ready I"), "{reply}");

    // These are the answers if none is put off, and if the statement is not run.
    let expected = client.exchange(&[&begin("4")[1..], &[sync()]].concat(), 1);
    assert!(reply.starts_with(expected.trim_end_matches("ready I")), "{reply}\n{expected}");
    client.ask("DEALLOCATE s");
    assert_eq!(
        client.exchange(&[&begin("4")[..], &[sync()]].concat(), 1),
        format!("1; {expected}")
    );
}

#[test]
fn a_block_keeps_the_columns_of_a_statement_from_when_it_is_parsed() {
    let (_cluster, mut admin, mut client) = start();
    admin.must("CREATE TABLE other (id int PRIMARY KEY)");
    client.must("TABLE other FOR UPDATE");
    client.must("BEGIN; INSERT INTO other VALUES (1)");
    assert_eq!(client.exchange(&[parse("", "SELECT * FROM t"), sync()], 1), "1; ready T");
    let anew = "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY, note text)";
    admin.must("SET lock_timeout = 100");
    assert!(admin.ask(anew).contains("ERROR 55P03"));
    let reply = client.exchange(&[bind("", "", &[], 0), execute("", 0), sync()], 1);
    assert!(reply.ends_with("SELECT 2; ready T"), "{reply}");
}

/// The worker is paused so that it gets the statements before it hears of the migration. Should it hear
/// first, the answers are the same.
#[test]
fn literals_and_cursors_go_by_the_view_that_is_read() {
    let options = Options { voters: 1, workers: 3, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let (mut admin, lagging) = (Client::connect(cluster.workers[0].sql()), &cluster.workers[2]);
    let view =
        |ty| format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n::{ty} AS n FROM t");
    admin.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)");
    admin.must(&view("int"));
    for ty in ["numeric", "text"] {
        let texts =
            ["SELECT id FROM v WHERE n = '7'", "BEGIN; DECLARE c CURSOR FOR TABLE v; FETCH c"];
        let connect = |text| (text, Client::connect(lagging.sql()));
        let mut readers = Vec::from_iter(texts.repeat(4).into_iter().map(connect));
        lagging.pause().unwrap();
        admin.must(&view(ty));
        readers.iter_mut().for_each(|(text, reader)| reader.send(&[query(text)]));
        lagging.resume().unwrap();
        for (text, mut reader) in readers {
            let reply = reader.receive(1);
            assert!(reply.contains("; (1") || reply.contains("57P03"), "{text} as {ty}: {reply}");
        }
        cluster.wait_healthy().unwrap();
    }
}

#[test]
fn the_time_between_two_messages_is_no_part_of_a_statements_timeout() {
    let (_cluster, mut writer, mut client) = start();
    client.must("BEGIN; SET statement_timeout = '3s'");
    writer.must("SET statement_timeout = '3s'");
    let series = parse("", "SELECT n FROM generate_series(1, 20000) n");
    client.exchange(&[series, bind("p", "", &[], 0), execute("p", 1), sync()], 1);
    writer.step(run("UPDATE t SET n = 0"));
    sleep(Duration::from_millis(3100));
    assert!(client.exchange(&[execute("p", 0), sync()], 1).ends_with("SELECT 19999; ready T"));
    assert_eq!(writer.exchange(&[sync()], 1), "ready I");
}

#[test]
fn a_transaction_says_which_level_it_has_been_given() {
    let (_cluster, _, mut client) = start();
    for (begin, given) in [
        ("BEGIN", "(serializable)"),
        ("BEGIN ISOLATION LEVEL READ COMMITTED", "(read committed)"),
        ("BEGIN; SET transaction_isolation = 'repeatable read'", "(serializable)"),
        ("SET default_transaction_isolation = 'read uncommitted'", "(read committed)"),
    ] {
        client.must(begin);
        let level = client.ask("SHOW transaction_isolation");
        assert!(level.starts_with(given), "{begin}: {level}");
        client.must("ROLLBACK");
    }
}

#[test]
fn cursors_portals_and_commits_end_with_their_roles_access() {
    let (cluster, mut admin, _) = start();
    admin.must("CREATE ROLE web LOGIN");
    for change in ["REVOKE SELECT ON t FROM web", "DROP ROLE web"] {
        admin.must("GRANT SELECT, INSERT ON t TO web");
        let [mut declared, mut bound, mut fetching, mut writer] = [(); 4].map(|()| {
            let mut client = Client::connect_as(cluster.workers[1].sql(), "web");
            client.must("BEGIN");
            client
        });
        declared.must("DECLARE c CURSOR FOR TABLE t");
        bound.exchange(&[parse("", "TABLE t"), bind("p", "", &[], 0), execute("p", 1), sync()], 1);
        fetching.must("DECLARE c CURSOR FOR TABLE t UNION ALL TABLE t");
        let fetch = [parse("", "FETCH ALL c"), bind("p", "", &[], 0), execute("p", 1), sync()];
        fetching.exchange(&fetch, 1);
        writer.must("INSERT INTO t VALUES (3)");
        admin.must(change);
        assert_eq!(fetching.exchange(&[execute("p", 0), sync()], 1), "ERROR 42501; ready E");
        assert_eq!(declared.ask("FETCH ALL FROM c"), "ERROR 42501; ready E");
        assert_eq!(bound.exchange(&[execute("p", 0), sync()], 1), "ERROR 42501; ready E");
        if change.starts_with("DROP") {
            assert_eq!(writer.ask("COMMIT"), "ERROR 42501; ready I");
        }
    }
}

#[test]
fn a_transaction_does_not_go_on_by_grants_that_its_worker_cannot_vouch_for() {
    let (cluster, mut admin, _) = start();
    admin.must("CREATE ROLE web LOGIN; GRANT SELECT ON t TO web");
    let mut web = Client::connect_as(cluster.workers[1].sql(), "web");
    web.must("BEGIN; TABLE t; SET statement_timeout = '1s'");
    cluster.voters[0].pause().unwrap();
    wait_for("the worker to stop answering", || {
        let reply = web.ask("TABLE t");
        anyhow::ensure!(reply.contains("ERROR 57"), "{reply}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_verifier_with_a_long_salt_is_refused() {
    let (_cluster, mut admin, _) = start();
    let (salt, key) = ("A".repeat(32_000), format!("{}=", "A".repeat(43)));
    let create = format!("CREATE ROLE web PASSWORD 'SCRAM-SHA-256$4096:{salt}${key}:{key}'");
    assert_eq!(admin.ask(&create), "ERROR 22023; ready I");
}

#[test]
fn a_query_of_constants_follows_the_schema_and_the_state_of_its_session() {
    let (_cluster, _, mut client) = start();
    client.must("CREATE TYPE mood AS ENUM ('calm')");
    let mut thrice = |before: &str, text: &str, reply: &str| {
        client.ask(before);
        (0..3).for_each(|_| assert_eq!(client.ask(text), reply));
    };
    thrice("", "SELECT 1", "(1); SELECT 1; ready I");
    thrice("BEGIN; SELECT 1 / 0", "SELECT 1", "ERROR 25P02; ready E");
    thrice("ROLLBACK", "SELECT 'calm'::mood", "(calm); SELECT 1; ready I");
    let rename = "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'";
    thrice(rename, "SELECT 'calm'::mood", "ERROR 22P02; ready I");
}

#[test]
fn a_block_that_has_seen_the_schema_is_shown_its_index_of_a_table_that_has_since_grown() {
    let (_cluster, mut admin, mut client) = start();
    client.must("BEGIN");
    client.must("SELECT count(*) FROM pg_indexes");
    client.must("CREATE TABLE other (id int)");
    admin.must("ALTER TABLE t ADD more int");
    client.must("CREATE INDEX few ON t (n) WHERE id = 1");
    let shown = client.ask("SELECT indexdef FROM pg_indexes WHERE indexname = 'few'");
    assert!(shown.contains("WHERE (id = 1)"), "{shown}");
}

#[test]
fn a_prepared_lock_survives_its_relation_becoming_another_kind() {
    let (mut cluster, _admin, _client) = start();
    let mut client = cluster.workers[0].connect().unwrap();
    let [plain, materialized] = ["VIEW x", "MATERIALIZED VIEW x"];
    client.batch_execute("CREATE MATERIALIZED VIEW x AS SELECT id FROM t").unwrap();
    for (old, new) in [(materialized, plain), (plain, materialized)] {
        let prepared = client.prepare("SELECT id FROM x FOR SHARE").unwrap();
        client.batch_execute(&format!("DROP {old}; CREATE {new} AS SELECT id FROM t")).unwrap();
        match client.query(&prepared, &[]) {
            Ok(rows) => assert_eq!(rows.len(), 2),
            Err(error) => assert_eq!(error.code().map(|it| it.code()), Some("0A000"), "{error}"),
        }
        assert_eq!(client.query("SELECT id FROM x FOR SHARE", &[]).unwrap().len(), 2);
    }
    let shared =
        "WITH r AS (SELECT pg_advisory_xact_lock(1)) SELECT id FROM x, r a, r b FOR UPDATE OF x";
    let prepared = client.prepare(shared).unwrap();
    client.batch_execute("DROP MATERIALIZED VIEW x; CREATE VIEW x AS SELECT id FROM t").unwrap();
    let mut transaction = client.transaction().unwrap();
    let outcome = transaction.bind(&prepared, &[]).and_then(|it| transaction.query_portal(&it, 1));
    assert!(
        outcome.as_ref().err().is_none_or(|it| it.code().is_some_and(|it| it.code() == "0A000")),
        "{outcome:?}"
    );
    transaction.rollback().unwrap();
    cluster.check_alive().unwrap();
}

#[test]
fn a_worker_that_restarts_before_any_change_of_the_schema_binds_as_its_peers_do() {
    let mut cluster = crate::cluster();
    assert!(cluster.workers[0].stop().unwrap().success());
    cluster.workers[0].start().unwrap();
    cluster.wait_healthy().unwrap();
    let sql =
        "SELECT log10(n / 100.0::float8), sinh(n / 100.0::float8) FROM generate_series(1, 500) n";
    let [restarted, peer] = [0, 1].map(|nth| {
        wait_for("rows", || weir_harness::text_rows(&mut cluster.workers[nth].connect()?, sql))
            .unwrap()
    });
    assert!(restarted == peer, "the two workers round differently");
}

#[test]
fn a_prepared_create_table_as_has_the_rights_of_the_day() {
    let (cluster, mut admin, _client) = start();
    admin.must("CREATE ROLE web; GRANT SELECT ON t TO web");
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("SET ROLE web").unwrap();
    let copy = client.prepare("CREATE TEMP TABLE x ON COMMIT DROP AS SELECT id FROM t").unwrap();
    admin.must("DROP TABLE t; CREATE TABLE t AS SELECT 1 id; GRANT SELECT ON t TO web");
    assert_eq!(client.execute(&copy, &[]).unwrap(), 1);
    admin.must("REVOKE SELECT ON t FROM web");
    let error = client.execute(&copy, &[]).unwrap_err();
    assert_eq!(error.code().map(|it| it.code()), Some("42501"));
}
