//! On a worker that is short of memory, what would fit alone takes its turn, and sessions are counted.

use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_harness::{Cluster, Options, wait_for};

use crate::client::*;

fn small_worker() -> (Cluster, Client) {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { voters: 1, workers: 1, memory: "128MiB".into(), ..options };
    let cluster = Cluster::start(options).unwrap();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must("CREATE TABLE t (id int PRIMARY KEY, body text)");
    (cluster, client)
}

#[test]
fn queries_and_transactions_that_fit_one_at_a_time_wait_for_each_other() {
    let (cluster, mut client) = small_worker();
    client.must("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) n");
    let address = cluster.workers[0].sql();
    thread::scope(|scope| {
        for index in 0..16 {
            scope.spawn(move || {
                let mut client = Client::connect(address);
                client.must("SET weir.consistency = strict");
                let groups = "SELECT count(*) FROM (SELECT DISTINCT body || id FROM t) g";
                assert_eq!(client.ask(groups), "(3000); SELECT 1; ready I");
                let copies = format!("SELECT id + 3000 * {index} + 3000, body FROM t");
                client.must(&format!("BEGIN; INSERT INTO t {copies}; ROLLBACK"));
            });
        }
    });
}

/// A connection whose cursors hold what they have sorted. Ever smaller ones leave nothing.
fn hoard(cluster: &Cluster) -> Client {
    let mut hoarder = Client::connect(cluster.workers[0].sql());
    hoarder.must("BEGIN");
    let (mut rows, mut cursors) = (4096, 0..);
    while rows >= 16 {
        let name = format!("c{}", cursors.next().unwrap());
        let query = format!("SELECT n, repeat('x', 1000) FROM generate_series(1, {rows}) n");
        // The last of the room may not even do for a cursor. Then `MOVE` fails too.
        let declare = format!("SAVEPOINT s; DECLARE {name} CURSOR FOR {query} ORDER BY 1 DESC");
        if !hoarder.ask(&declare).contains("ERROR 53200") {
            hoarder.must("SET statement_timeout = '300ms'");
        }
        if hoarder.ask(&format!("MOVE 1 IN {name}")).contains("ERROR") {
            hoarder.must("ROLLBACK TO s");
            rows /= 4;
        }
        hoarder.must("RESET statement_timeout");
    }
    hoarder
}

/// Gives the memory back once a query has taken the advisory lock 2.
fn end_hoarding_after_the_first_run(mut hoarder: Client, watcher: &mut Client) {
    wait_for("its first run", || {
        let locks = watcher.ask("SELECT FROM pg_locks WHERE objid = 2");
        anyhow::ensure!(locks.contains("SELECT 1"), "{locks}");
        Ok(())
    })
    .unwrap();
    // This only gives it the chance to be refused.
    thread::sleep(std::time::Duration::from_millis(500));
    hoarder.must("ROLLBACK");
}

#[test]
fn a_query_that_waits_for_its_memory_calls_each_advisory_lock_once() {
    let (cluster, mut client) = small_worker();
    let mut watcher = Client::connect(cluster.workers[0].sql());
    let work =
        "SELECT count(DISTINCT repeat('x', 1000) || n) FROM generate_series(1, 3000) n WHERE";
    let calls = [
        "(SELECT pg_advisory_unlock(1)) AND (SELECT pg_try_advisory_lock(2))",
        "CASE WHEN n > 0 THEN (SELECT pg_advisory_unlock(1) AND pg_try_advisory_lock(2)) END",
    ];
    for calls in calls {
        client.must("SELECT pg_advisory_unlock_all(), pg_advisory_lock(1), pg_advisory_lock(1)");
        let hoarder = hoard(&cluster);
        client.send(&[query(&format!("{work} {calls}"))]);
        end_hoarding_after_the_first_run(hoarder, &mut watcher);
        assert!(client.receive(1).ends_with("(3000); SELECT 1; ready I"));
        let held = client.ask("SELECT pg_advisory_unlock(n) FROM unnest('{1,1,2,2}'::int[]) n");
        assert!(held.contains("(t); (f); (t); (f)"), "{calls}: {held}");
    }
}

#[test]
fn a_query_that_waits_for_its_memory_keeps_no_lock_that_it_does_not_report() {
    let (cluster, mut client) = small_worker();
    let mut watcher = Client::connect(cluster.workers[0].sql());
    client.must("CREATE SEQUENCE runs");
    let hoarder = hoard(&cluster);
    // Only its first run takes the lock.
    client.send(&[query(
        "SELECT max(got), max(work) FROM (
            SELECT CASE WHEN nextval('runs') = 1 THEN pg_try_advisory_lock(2)::int END AS got, 0 AS work
            UNION ALL SELECT NULL, count(DISTINCT repeat('x', 1000) || n) FROM generate_series(1, 3000) n) parts",
    )]);
    end_hoarding_after_the_first_run(hoarder, &mut watcher);
    let reply = client.receive(1);
    assert!(reply.contains("ERROR 53200") || reply.contains("(1, 3000)"), "{reply}");
}

#[test]
fn a_crowd_that_lists_the_locks_does_not_outgrow_the_leader() {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { voters: 1, workers: 1, memory: "256MiB".into(), ..options };
    let cluster = Cluster::start(options).unwrap();
    let connect = |_| Client::connect(cluster.workers[0].sql());
    let mut holders = Vec::from_iter((0..20).map(connect));
    for (nth, holder) in holders.iter_mut().enumerate() {
        holder.send(&[query(&format!(
            "SELECT count(pg_advisory_lock({nth}, n)) FROM generate_series(1, 900) n"
        ))]);
    }
    holders.iter_mut().for_each(|it| assert!(it.receive(1).contains("(900)")));
    let mut readers = Vec::from_iter((0..100).map(connect));
    readers.iter_mut().for_each(|it| it.send(&[query("SELECT count(*) FROM pg_locks")]));
    let replies = Vec::from_iter(readers.iter_mut().map(|it| it.receive(1)));
    assert!(replies.iter().any(|it| it.contains("(18000)")), "{replies:?}");
    let peak = cluster.voters[0].peak_resident_bytes().unwrap();
    assert!(peak < 256 << 20, "{} MiB", peak >> 20);
}

#[test]
fn a_commit_waits_for_the_memory_of_its_deferred_checks() {
    let (cluster, mut client) = small_worker();
    client.must("INSERT INTO t SELECT n, repeat('x', 300) FROM generate_series(1, 1000) n");
    client.must(
        "CREATE TABLE c (t int REFERENCES t INITIALLY DEFERRED, n int UNIQUE INITIALLY DEFERRED)",
    );
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        client.must(&format!("BEGIN ISOLATION LEVEL {level}; DELETE FROM c"));
        client.must("INSERT INTO c SELECT id, 1 FROM t; UPDATE c SET n = t");
        let mut hoarder = hoard(&cluster);
        client.send(&[query("COMMIT")]);
        // This only gives it the chance to be refused.
        thread::sleep(std::time::Duration::from_millis(500));
        hoarder.must("ROLLBACK");
        assert_eq!(client.receive(1), "COMMIT; ready I", "{level}");
    }
}

#[test]
fn a_staged_copy_waits_for_its_memory() {
    let (cluster, mut client) = small_worker();
    let mut hoarder = hoard(&cluster);
    client.must("SET weir.copy = 'staged'; SET statement_timeout = '1s'");
    client.begin_copy("COPY t FROM STDIN");
    assert_eq!(client.end_copy("1\tone\n"), "ERROR 57014; ready I");
    client.must("RESET statement_timeout");
    client.begin_copy("COPY t FROM STDIN");
    hoarder.send(&[query("ROLLBACK")]);
    assert_eq!(client.end_copy("1\tone\n"), "COPY 1; ready I");
}

#[test]
fn a_small_copy_is_an_ordinary_write_though_all_memory_is_taken() {
    let (cluster, mut client) = small_worker();
    let _hoarder = hoard(&cluster);
    client.begin_copy("BEGIN; COPY t FROM STDIN");
    assert_eq!(client.end_copy("1\tone\n"), "COPY 1; ready T");
    // No statement could follow one that had been staged as a load.
    assert_eq!(client.ask("SELECT body FROM t; COMMIT"), "(one); SELECT 1; COMMIT; ready I");
}

#[test]
fn prepared_statements_and_connections_are_refused_before_they_outgrow_the_worker() {
    let (cluster, mut client) = small_worker();
    let address = cluster.workers[0].sql();
    let prepare = |client: &mut Client, number: usize| {
        let text = format!("SELECT {number}{}", ", body".repeat(200)) + " FROM t";
        client.exchange(&[parse(&format!("s{number}"), &text), sync()], 1)
    };
    let refusal = (0..2000).map(|n| prepare(&mut client, n)).find(|reply| reply != "1; ready I");
    assert_eq!(refusal.as_deref(), Some("ERROR 53200; ready I"));
    let greet = |client: &mut Client| client.exchange(&[startup(3 << 16, "user\0weir\0\0")], 1);
    let mut others: Vec<_> = (0..40).map(|_| Client::open(address)).collect();
    assert!(others.iter_mut().any(|other| greet(other).contains("FATAL 53300")));
    assert!(cluster.workers[0].peak_resident_bytes().unwrap() < 128 << 20);

    client.must("DEALLOCATE ALL");
    wait_for("room for a connection", || {
        anyhow::ensure!(greet(&mut Client::open(address)).ends_with("ready I"));
        Ok(())
    })
    .unwrap();
}

#[test]
fn long_texts_that_a_driver_prepares_and_closes_wait_for_each_other() {
    let (cluster, _) = small_worker();
    thread::scope(|scope| {
        for first in (0..8).map(|index| index * 10_000) {
            let mut driver = cluster.workers[0].connect().unwrap();
            let rows: Vec<_> = (first..first + 10_000).map(|id| format!("({id}, 'x')")).collect();
            let insert = format!("INSERT INTO t VALUES {}", rows.join(", "));
            scope.spawn(move || assert_eq!(driver.execute(&insert, &[]).unwrap(), 10_000));
        }
    });
}

#[test]
fn the_buffers_of_busy_connections_do_not_shut_out_new_ones() {
    let (cluster, _) = small_worker();
    let mut clients = Vec::new();
    for _ in 0..300 {
        let client = clients.push_mut(Client::connect(cluster.workers[0].sql()));
        client.must("SELECT repeat('x', 1000) FROM generate_series(1, 70)");
    }
}

#[test]
fn answers_take_turns_at_their_room_and_clients_that_read_none_do_not_keep_it() {
    let (cluster, mut client) = small_worker();
    client.must("INSERT INTO t SELECT n, repeat('x', 3000) FROM generate_series(1, 300) n");
    client.must("CREATE MATERIALIZED VIEW v AS SELECT body FROM t");
    let answer = client.ask("SELECT * FROM v");
    assert!(answer.ends_with("SELECT 300; ready I"));
    let mut hoarder = hoard(&cluster);
    // Each asks for more than its socket holds, and together for more than the room.
    let mut deaf = Vec::from_iter((0..24).map(|_| Client::connect(cluster.workers[0].sql())));
    deaf.iter_mut().for_each(|deaf| deaf.send(&vec![query("SELECT * FROM v"); 100]));
    wait_for("an answer to be withheld", || {
        let withheld = cluster.metrics()?.get("weir_answers_withheld_total");
        anyhow::ensure!(withheld? > 0.0);
        Ok(())
    })
    .unwrap();
    hoarder.must("ROLLBACK");
    assert!(client.ask("SELECT * FROM v") == answer);
}

#[test]
fn the_unnamed_statements_of_idle_connections_outgrow_neither_the_worker_nor_their_use() {
    let (cluster, mut client) = small_worker();
    client.must("INSERT INTO t VALUES (7, 'seven')");
    let prepared = |text: String| {
        let mut client = Client::connect(cluster.workers[0].sql());
        assert_eq!(client.exchange(&[parse("", &text), sync()], 1), "1; ready I");
        client
    };
    let text = |number| format!("SELECT * FROM t WHERE id IN ($1, -{number}{});", ", 0".repeat(70));
    let mut clients = Vec::from_iter((0..300).map(text).map(prepared));
    let bound = |client: &mut Client| client.exchange(&[call("", &["7"]), sync()], 1);
    let answer = bound(&mut clients[0]);
    assert!(answer.ends_with("seven); SELECT 1; ready I"), "{answer}");
    for index in [298, 299, 299] {
        assert_eq!(bound(&mut clients[index]), answer);
    }

    // Its Describe is answered only at the Sync, which comes after it has been shelved.
    let shelved = || cluster.metrics().unwrap().get("weir_statements_shelved_total").unwrap();
    let (before, last) = (shelved(), &mut clients[296]);
    last.send(&[parse("", &text(999)), describe(b'S', "")]);
    assert_eq!(last.receive_until(b"1", 1), "1");
    assert!(!last.exchange(&[sync()], 1).contains("ERROR"));
    assert_eq!(bound(last), answer);
    assert!(before > 100.0 && shelved() > before);

    // These are too long for even their texts to be kept.
    let text = |number| format!("SELECT {number}, $1::int, length('{}')", "x".repeat(40_000));
    let mut long = Vec::from_iter((0..150).map(text).map(prepared));
    assert!(bound(&mut long[0]).ends_with("SELECT 1; ready I"));
    assert_eq!(bound(&mut long[149]), "ERROR 53200; ready I");
    assert_eq!(long[149].ask("SELECT 1"), "(1); SELECT 1; ready I");

    client.must("ALTER TABLE t ADD more int");
    assert_eq!(bound(&mut clients[297]), "ERROR 0A000; ready I");
}

#[test]
fn a_short_text_with_a_large_tree_takes_its_turn_and_can_time_out() {
    let (cluster, mut client) = small_worker();
    // It is under 16 KiB, but its tree takes most of the room for trees.
    let list = ["1"; 7000].join(",");
    let mut holder = Client::connect(cluster.workers[0].sql());
    holder.send(&[query(&format!("SELECT 1 IN ({list}); SELECT pg_sleep(600)"))]);
    client.must("SET statement_timeout = '1s'");
    let mut tries = 0..;
    wait_for("the room to be taken", || {
        let reply = client.ask(&format!("SELECT {} IN ({list})", tries.next().unwrap()));
        anyhow::ensure!(reply == "ERROR 57014; ready I", "{reply}");
        Ok(())
    })
    .unwrap();
    drop(holder);
    client.must("RESET statement_timeout");
    assert_eq!(client.ask(&format!("SELECT -1 IN ({list})")), "(f); SELECT 1; ready I");
}

#[test]
fn long_rows_take_turns_at_their_room_and_shorter_ones_do_not_wait_behind_them() {
    let (cluster, mut client) = small_worker();
    let padded = |width, rows| format!("SELECT n::char({width}) FROM generate_series(1, {rows}) n");
    let mut deaf = Vec::from_iter((0..200).map(|_| Client::connect(cluster.workers[0].sql())));
    deaf.iter_mut().for_each(|deaf| deaf.send(&[query(&padded(900_000, 100))]));
    wait_for("rows to be withheld", || {
        anyhow::ensure!(cluster.metrics()?.get("weir_rows_withheld_total")? >= 150.0);
        Ok(())
    })
    .unwrap();
    // The line for the longest takes a minute to clear.
    client.must("SET statement_timeout = '5s'");
    client.must(&padded(10_000, 10));
    client.must("RESET statement_timeout");
    drop(deaf);
    client.must(&padded(900_000, 20));
}

#[test]
fn what_keeps_an_unnamed_statement_in_an_idle_transaction_is_counted_for_it() {
    for way in ["run", "bound", "batch"] {
        let (cluster, _) = small_worker();
        let idle = |number| {
            let mut client = Client::connect(cluster.workers[0].sql());
            let text =
                format!("UPDATE t SET body = '' WHERE -{number} IN (id{})", ", id".repeat(300));
            if way == "batch" {
                assert_eq!(client.step(run(&text)), "1; 2; UPDATE 0");
                return client;
            }
            client.must("BEGIN");
            let then = if way == "run" { call("", &[]) } else { bind("", "", &[], 0) };
            assert!(client.exchange(&[parse("", &text), then, sync()], 1).ends_with("ready T"));
            client
        };
        let mut clients = Vec::from_iter((1..200).map(idle));
        let peak_mib = cluster.workers[0].peak_resident_bytes().unwrap() >> 20;
        assert!(peak_mib < 128, "{way}: {peak_mib} MiB");
        if way == "bound" {
            let mut resume = |index: usize| clients[index].exchange(&[execute("", 0), sync()], 1);
            assert_eq!(resume(0), "UPDATE 0; ready T");
            assert_eq!(resume(198), "ERROR 57P03; ready E");
        } else {
            clients[198].must("COMMIT");
        }
    }
}

#[test]
fn an_unnamed_statement_means_the_same_however_often_it_is_prepared_again() {
    let (cluster, mut client) = small_worker();
    let padding = format!("WITH pad AS (SELECT 1{})", ", 1".repeat(70));
    let _crowd = Vec::from_iter((0..300).map(|number| {
        let mut idle = Client::connect(cluster.workers[0].sql());
        idle.exchange(&[parse("", &format!("{padding} SELECT {number}")), sync()], 1);
        idle
    }));
    client.must("INSERT INTO t VALUES (7, 'seven')");
    client.must("CREATE TABLE t\u{a0} (id int PRIMARY KEY)");
    client.exchange(&[parse("", &format!("{padding} DELETE FROM t\u{a0}")), sync()], 1);
    assert_eq!(client.exchange(&[call("", &[]), sync()], 1), "2; DELETE 0; ready I");

    let text = format!("{padding} SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int");
    client.exchange(&[parse("", &text), sync()], 1);
    for (nth, zone) in ["Asia/Tokyo", "Asia/Tokyo", "America/Lima", "UTC"].iter().enumerate() {
        let (name, set) = (format!("s{nth}"), format!("SET TimeZone = '{zone}'"));
        client.exchange(&[parse(&name, &set), call(&name, &[]), sync()], 1);
        assert_eq!(client.exchange(&[call("", &[]), sync()], 1), "2; (0); SELECT 1; ready I");
    }
}

#[test]
fn statements_wait_to_start_once_the_running_ones_fill_the_worker_but_a_commit_does_not() {
    let (cluster, mut client) = small_worker();
    let connect = || Client::connect(cluster.workers[0].sql());
    let (mut writer, mut crowd) = (connect(), Vec::from_iter((0..300).map(|_| connect())));
    writer.must("BEGIN; INSERT INTO t VALUES (1, 'one')");
    client.must("SET statement_timeout = '3s'");
    for (number, sleeper) in crowd.iter_mut().enumerate() {
        let text = format!("SELECT pg_sleep(600) WHERE 1 NOT IN (-{number}{})", ", -1".repeat(300));
        let long = if number % 2 == 0 { query(&text) } else { run(&text) };
        // A short statement that has been let in must not bring a long one in behind it.
        sleeper.send(&[query("SELECT pg_sleep(0.2)"), long, sync()]);
    }
    let mut is_told = |what, expected: &str| {
        wait_for(what, || {
            let peak_mib = cluster.workers[0].peak_resident_bytes().unwrap() >> 20;
            assert!(peak_mib < 128, "{peak_mib} MiB");
            // A read that the cache can answer needs no place among them.
            let reply = client.ask("SELECT body FROM t WHERE random() < 2");
            anyhow::ensure!(reply == expected, "{reply}");
            Ok(())
        })
        .unwrap()
    };
    is_told("the worker to be full", "ERROR 57014; ready I");
    assert_eq!(writer.ask("COMMIT"), "COMMIT; ready I");
    drop(crowd);
    is_told("the crowd to be gone", "(one); SELECT 1; ready I");
}

#[test]
fn commits_that_wait_for_the_log_do_not_outgrow_the_worker() {
    commit_in_a_crowd_while_the_log_stalls(1000, "0");
}

#[test]
fn nor_do_commits_that_have_stopped_waiting_for_a_place() {
    let grown_mib = commit_in_a_crowd_while_the_log_stalls(1300, "300ms");
    println!("it grew by {grown_mib} MiB");
    assert!(grown_mib < 12, "the worker grew by {grown_mib} MiB");
}

/// Says by how many MiB the commits make the worker grow.
fn commit_in_a_crowd_while_the_log_stalls(writers: usize, statement_timeout: &str) -> usize {
    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: usual.maximum, ..usual }).unwrap();
    let (cluster, mut client) = small_worker();
    client.must("CREATE TABLE u (id int PRIMARY KEY, g int, n int, s text); CREATE INDEX ON u (g)");
    client.must("CREATE VIEW v AS SELECT g, id, s FROM u");
    for first in (0..100_000).step_by(5000) {
        let rows = format!("generate_series({first}, {first} + 4999) i");
        client.must(&format!(
            "INSERT INTO u SELECT i, i / 20, 0, repeat(md5(i::text), 25) FROM {rows}"
        ));
    }
    for group in 0..1500 {
        client.must(&format!("SELECT id, s FROM v WHERE g = {group}"));
    }
    let mut crowd = Vec::from_iter((0..writers).map(|_| Client::connect(cluster.workers[0].sql())));
    for (id, writer) in (0..).step_by(97).map(|id| id % 100_000).zip(&mut crowd) {
        writer.must(&format!("BEGIN; UPDATE u SET n = n + 1 WHERE id = {id}"));
        writer.must(&format!("SET statement_timeout = '{statement_timeout}'"));
    }
    let resident_mib = || {
        let statm =
            std::fs::read_to_string(format!("/proc/{}/statm", cluster.workers[0].pid().unwrap()));
        let pages: usize = statm.unwrap().split(' ').nth(1).unwrap().parse().unwrap();
        (pages * rustix::param::page_size()) >> 20
    };
    let before_mib = resident_mib();
    cluster.voters[0].pause().unwrap();
    crowd.iter_mut().for_each(|writer| writer.send(&[query("COMMIT")]));
    thread::sleep(std::time::Duration::from_millis(1500));
    let peak_mib = cluster.workers[0].peak_resident_bytes().unwrap() >> 20;
    println!("{peak_mib} MiB");
    assert!(peak_mib < 128, "{peak_mib} MiB");
    resident_mib().saturating_sub(before_mib)
}

/// Those that wait give up after 30 s, and a short statement may then find room.
const BEFORE_THE_LINE_CLEARS: &str = "SET statement_timeout = '20s'";

/// Fills the worker with statements of `role` that do not end, until no other of that role can start.
fn fill_with_sleepers(cluster: &Cluster, role: &str) -> Vec<Client> {
    fill_with(cluster, role, "SELECT pg_sleep(600) WHERE 1")
}

/// Likewise, with statements that have this `start`, and then a long list.
fn fill_with(cluster: &Cluster, role: &str, start: &str) -> Vec<Client> {
    let connect = || Client::connect_as(cluster.workers[0].sql(), role);
    let (mut probe, mut crowd) = (connect(), Vec::from_iter((0..200).map(|_| connect())));
    probe.must("SET statement_timeout = '3s'");
    for (number, sleeper) in crowd.iter_mut().enumerate() {
        let list = ", -1".repeat(600);
        sleeper.send(&[query(&format!("{start} NOT IN (-{number}{list})"))]);
    }
    wait_for("the worker to be full", || {
        anyhow::ensure!(probe.ask("SELECT 1") == "ERROR 57014; ready I");
        Ok(())
    })
    .unwrap();
    crowd
}

#[test]
fn a_role_that_fills_the_worker_stops_neither_another_role_nor_its_own_open_block() {
    let (cluster, mut admin) = small_worker();
    admin.must("CREATE ROLE web LOGIN; GRANT INSERT ON t TO web");
    let mut writer = Client::connect_as(cluster.workers[0].sql(), "web");
    [&mut admin, &mut writer].into_iter().for_each(|client| client.must(BEFORE_THE_LINE_CLEARS));
    writer.must("BEGIN; INSERT INTO t VALUES (1, 'one')");
    let _crowd = fill_with_sleepers(&cluster, "web");
    assert_eq!(admin.ask("SELECT 1"), "(1); SELECT 1; ready I");
    writer.must("INSERT INTO t VALUES (2, 'two')");
    assert_eq!(writer.ask("COMMIT WORK"), "COMMIT; ready I");
}

/// Statements that wait for the lock which `hold` takes fill the worker, and its holder can still run another.
fn wait_in_a_crowd(hold: &str, start: &str) {
    let (cluster, mut holder) = small_worker();
    holder.must("INSERT INTO t VALUES (1)");
    holder.must(BEFORE_THE_LINE_CLEARS);
    holder.must(hold);
    let _crowd = fill_with(&cluster, "weir", start);
    holder.must("SELECT pg_advisory_unlock_all(), random()");
}

#[test]
fn statements_that_wait_for_a_table_are_counted_and_do_not_stop_its_holder() {
    wait_in_a_crowd("BEGIN; LOCK t", "UPDATE t SET body = '' WHERE id");
}

#[test]
fn nor_do_those_that_wait_for_a_row() {
    wait_in_a_crowd("BEGIN; DELETE FROM t", "UPDATE t SET body = '' WHERE id");
}

#[test]
fn nor_do_those_that_wait_for_an_advisory_lock() {
    wait_in_a_crowd("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_xact_lock(1) WHERE 1");
}

#[test]
fn a_statement_stops_waiting_to_start_once_its_client_has_left() {
    let (cluster, _) = small_worker();
    let mut leaver = Client::connect(cluster.workers[0].sql());
    leaver.must(BEFORE_THE_LINE_CLEARS);
    let _crowd = fill_with_sleepers(&cluster, "weir");
    leaver.send(&[query("SELECT pg_sleep(600)")]);
    let last_words = leaver.hang_up();
    assert!(!last_words.contains("ready"), "{last_words}");
}

/// One client prepares texts of one size and leaves, while another keeps one in every 64 KiB of them. With pages
/// of that size, none would be free for the next size.
#[test]
fn a_few_blocks_that_outlive_each_burst_leave_room_for_a_query() {
    let (cluster, mut client) = small_worker();
    client.must("INSERT INTO t SELECT n, repeat('x', 100) || n FROM generate_series(1, 20000) n");
    let mut keeper = Client::connect(cluster.workers[0].sql());
    let mut numbers = 0..;
    let sizes = std::iter::successors(Some(1000), |size| Some(size + size / 8));
    for size in sizes.take_while(|size| *size < 16_000) {
        let mut prepares = |client: &mut Client, count| {
            let one = |n| parse(&format!("s{n}"), &format!("SELECT '{n:0size$}'"));
            let frames = Vec::from_iter(numbers.by_ref().take(count).map(one).chain([sync()]));
            !client.exchange(&frames, 1).contains("ERROR")
        };
        let mut leaver = Client::connect(cluster.workers[0].sql());
        while prepares(&mut leaver, (64 << 10) / size) && prepares(&mut keeper, 1) {}
        leaver.must("DEALLOCATE ALL");
        let groups = client.ask("SELECT count(*) FROM (SELECT DISTINCT body FROM t) d");
        assert_eq!(groups, "(20000); SELECT 1; ready I", "after texts of {size} bytes");
    }
    let peak_mib = cluster.workers[0].peak_resident_bytes().unwrap() >> 20;
    println!("{peak_mib} MiB");
    assert!(peak_mib < 128, "{peak_mib} MiB");
}
