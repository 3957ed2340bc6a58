//! Through any failure, every read is a prefix of the upstream's commits, and the tables are equal in the end.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::error::SqlState;
use rustix::process::{Pid, Signal, kill_process};
use weir_harness::{Options, connect, text_rows, wait_for};

use crate::{Pair, WEIR, answer, small};

/// Each transaction takes the next number, records it, and moves money. Some also touch every account, in several entries.
const BANK: &str = "
    CREATE TABLE clock (id int PRIMARY KEY, n int8); INSERT INTO clock VALUES (1, 0);
    CREATE TABLE history (n int8);
    CREATE TABLE accounts (id int PRIMARY KEY, balance int8, era int8, filler text);
    INSERT INTO accounts SELECT n, 0, 0, repeat('x', 300) FROM generate_series(0, 4999) n;
    CREATE FUNCTION step() RETURNS int8 LANGUAGE plpgsql AS $$ DECLARE now int8; BEGIN
        UPDATE clock SET n = n + 1 RETURNING n INTO now;
        UPDATE accounts SET balance = balance + now WHERE id = now * 7 % 5000;
        IF now % 200 = 0 THEN UPDATE accounts SET era = era + 1; END IF;
        UPDATE accounts SET balance = balance - now WHERE id = now * 13 % 5000;
        INSERT INTO history VALUES (now);
        PERFORM pg_sleep(0.004);
        RETURN now;
    END $$";

const AUDIT: &str = "SELECT n, (SELECT count(*) FROM history), (SELECT coalesce(sum(n), 0) FROM history), total, eras
    FROM clock, (SELECT sum(balance) AS total, sum(era) AS eras FROM accounts) sums";

/// What [`AUDIT`] gives after `n` transactions.
fn audit_after(n: i64) -> [i64; 5] {
    [n, n, n * (n + 1) / 2, 0, n / 200 * 5000]
}

/// A writer at the upstream, and readers of Weir that check every answer.
#[derive(Default)]
struct Traffic {
    acknowledged: AtomicI64,
    seen: AtomicI64,
    is_over: AtomicBool,
}

/// Ends the traffic when it is dropped, even by a panic.
struct Ending<'a>(&'a Traffic);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

impl Traffic {
    /// Repeats `act`, on one connection after another.
    fn persist(
        &self,
        address: SocketAddr,
        setup: &str,
        mut act: impl FnMut(&mut postgres::Client) -> Result<()>,
    ) {
        let _ending = Ending(self);
        while !self.is_over.load(SeqCst) {
            if let Ok(mut client) = connect(address)
                && client.batch_execute(setup).is_ok()
            {
                while act(&mut client).is_ok() {
                    if self.is_over.load(SeqCst) {
                        return;
                    }
                }
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn write(&self, address: SocketAddr) {
        self.persist(address, "", |client| {
            self.acknowledged.store(client.query_one("SELECT step()", &[])?.get(0), SeqCst);
            Ok(())
        });
    }

    fn read(&self, address: SocketAddr, (consistency, sql): (&str, &str)) {
        self.persist(address, &format!("SET weir.consistency = {consistency}"), |client| {
            let (before, rows) = (self.acknowledged.load(SeqCst), text_rows(client, sql)?);
            let found = Vec::from_iter(
                rows.concat().into_iter().map(|it| it.unwrap().parse::<i64>().unwrap()),
            );
            let n = found[0];
            assert_eq!(found, audit_after(n), "{sql} is no prefix");
            assert!(consistency != "strict" || n >= before, "{n} is older than {before}");
            self.seen.fetch_max(n, SeqCst);
            std::thread::sleep(Duration::from_millis(2));
            Ok(())
        });
    }

    /// Waits until a read has seen a large transaction that is yet to be made.
    fn await_progress(&self, after: &str) {
        let goal = (self.acknowledged.load(SeqCst) / 200 + 1) * 200;
        let has_come = || self.seen.load(SeqCst) >= goal || self.is_over.load(SeqCst);
        wait_for(after, || has_come().then_some(()).context("no read has seen it")).unwrap();
    }
}

/// Runs `faults` under traffic, and compares the tables afterwards.
fn under_traffic(options: Options, faults: impl FnOnce(&mut Pair, &Traffic)) -> Pair {
    let (mut pair, traffic) = (Pair::following(options, BANK), &Traffic::default());
    pair.here(&format!("CREATE MATERIALIZED VIEW audit (n, count, sum, total, eras) AS {AUDIT}"));
    std::thread::scope(|scope| {
        let (_ending, upstream) = (Ending(traffic), pair.postgres.sql());
        scope.spawn(move || traffic.write(upstream));
        let ways = [
            ("bounded", "TABLE audit"),
            ("strict", AUDIT),
            ("strict", "BEGIN; TABLE audit; COMMIT"),
        ];
        for (address, way) in
            pair.cluster.workers.iter().map(|worker| worker.sql()).cycle().zip(ways)
        {
            scope.spawn(move || traffic.read(address, way));
        }
        traffic.await_progress("the start");
        faults(&mut pair, traffic);
    });
    pair.upstream = pair.postgres.connect().unwrap();
    pair.weir = wait_for("a worker", || pair.cluster.workers[0].connect()).unwrap();
    pair.assert_same(&["clock", "history", "accounts"]);
    pair.cluster.check_alive().unwrap();
    pair
}

#[test]
fn reads_are_prefixes_while_nodes_and_the_upstream_die() {
    let mut pair = under_traffic(Options::new(WEIR), |pair, traffic| {
        let address = pair.here("SELECT address FROM weir_workers ORDER BY id LIMIT 1");
        let applier =
            pair.cluster.workers.iter().position(|it| it.listen().to_string() == address).unwrap();
        pair.cluster.workers[applier].kill().unwrap();
        traffic.await_progress("the applier's death");
        pair.cluster.workers[applier].start().unwrap();
        pair.cluster.wait_healthy().unwrap();
        traffic.await_progress("its return");

        // It wakes up believing that it is still the applier.
        pair.cluster.workers[applier].pause().unwrap();
        traffic.await_progress("the applier's pause");
        pair.cluster.workers[applier].resume().unwrap();

        let leader = wait_for("a leader", || pair.cluster.leader()).unwrap();
        pair.cluster.voters[leader].kill().unwrap();
        traffic.await_progress("the leader's death");
        pair.postgres.crash();
        pair.postgres.restart().unwrap();
        traffic.await_progress("the upstream's crash");
    });
    assert_eq!(pair.recopies(), 0);
    assert_eq!(pair.here("SELECT rows_copied FROM weir_subscriptions"), "5001");
}

#[test]
fn a_table_that_is_copied_again_rejoins_the_others_exactly() {
    let pair = under_traffic(small(), |pair, traffic| {
        for table in ["history", "accounts"] {
            pair.there(&format!("VACUUM FULL {table}"));
            traffic.await_progress(table);
        }
    });
    assert!(pair.recopies() >= 2);
}

/// Crashes the upstream, runs a shell `script` on its folder, and starts it again.
fn restart_after(pair: &mut Pair, script: &str) {
    pair.postgres.crash();
    let status = Command::new("sh").args(["-ec", script]).arg(pair.postgres.data_folder()).status();
    assert!(status.unwrap().success());
    pair.postgres.restart().unwrap();
    pair.upstream = pair.postgres.connect().unwrap();
}

const SAVE_DISK: &str = r#"cp -a "$0" "$0.old""#;

/// Puts the upstream back on its saved disk, has it run `first` and then write more of its log than it has lost, and starts the worker.
fn resume_on_the_old_disk(pair: &mut Pair, first: &str) {
    restart_after(pair, r#"rm -r "$0"; mv "$0.old" "$0""#);
    pair.there(first);
    pair.there("SELECT pg_switch_wal()");
    pair.there("INSERT INTO t VALUES (4)");
    pair.cluster.workers[0].start().unwrap();
    pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
}

#[test]
fn an_old_disk_without_the_slot_is_not_copied_once_it_has_written_on() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    let write_on = |pair: &mut Pair, ids: std::ops::Range<i32>| {
        for id in ids {
            pair.there("SELECT pg_switch_wal()");
            pair.there(&format!("INSERT INTO t VALUES ({id})"));
        }
    };
    restart_after(&mut pair, SAVE_DISK);
    write_on(&mut pair, 1..3);
    pair.assert_same(&["t"]);
    pair.cluster.workers[0].kill().unwrap();
    restart_after(&mut pair, r#"rm -r "$0"; mv "$0.old" "$0"; rm -rf "$0"/pg_replslot/*"#);
    pair.cluster.workers[0].start().unwrap();
    pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
    pair.await_error("has gone back in time");
    write_on(&mut pair, 11..15);
    pair.await_error("has written on");
    assert_eq!(pair.recopies(), 0);
    pair.accept_loss();
    pair.assert_same(&["t"]);
}

#[test]
fn a_copy_that_is_ahead_of_the_other_tables_does_not_outlive_the_upstreams_disk() {
    let mut pair =
        Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    pair.cluster.workers[0].kill().unwrap();
    pair.there("VACUUM FULL t");
    restart_after(&mut pair, SAVE_DISK);

    // The copy's slot waits for this transaction. The subscription's own slot is kept from sending it.
    let mut writer = pair.postgres.connect().unwrap();
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (2)").unwrap();
    pair.cluster.workers[0].start().unwrap();
    pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
    let sender = "SELECT active_pid FROM pg_replication_slots
        WHERE NOT temporary AND EXISTS (SELECT FROM pg_replication_slots WHERE temporary)";
    let sender = wait_for("the copy's slot", || {
        Pid::from_raw(pair.there(sender).parse()?).context("it is no pid")
    })
    .unwrap();
    kill_process(sender, Signal::STOP).unwrap();
    writer.batch_execute("COMMIT").unwrap();
    // On a slow machine the applier may give up on the silent slot first.
    let is_over = "SELECT t.state = 'catching up' OR s.last_error IS NOT NULL
        FROM weir_subscription_tables t, weir_subscriptions s";
    let copied =
        wait_for("the copy", || (pair.here(is_over) == "t").then_some(()).context("not yet"));
    pair.cluster.workers[0].kill().unwrap();
    kill_process(sender, Signal::CONT).unwrap();
    copied.unwrap();

    // A commit before the subscription's position would give the loss away.
    resume_on_the_old_disk(&mut pair, "SELECT");
    // Unless the applier gave up, the copy has a row that is lost.
    if pair.here("SELECT state FROM weir_subscription_tables") == "catching up" {
        pair.accept_loss();
    }
    pair.assert_same(&["t"]);
}

#[test]
fn a_backup_under_writes_is_a_prefix() {
    under_traffic(small(), |pair, traffic| {
        for _ in 0..2 {
            let seen = traffic.seen.load(SeqCst);
            let (restored, _) = pair.backed_up_and_restored();
            let found = answer(&mut restored.workers[0].connect().unwrap(), "TABLE audit").unwrap();
            let found = Vec::from_iter(found.split('|').map(|it| it.parse::<i64>().unwrap()));
            assert_eq!(found, audit_after(found[0]));
            assert!(found[0] >= seen, "{found:?} is older than {seen}");
        }
    });
}

#[test]
fn a_backup_has_the_upstreams_commits_or_says_that_it_may_not() {
    let mut pair = Pair::apart(
        small(),
        "CREATE ROLE app LOGIN SUPERUSER; CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION site FOR TABLE t",
    );
    pair.here(&pair.subscription().replace("weir@", "app@"));
    pair.there("ALTER ROLE app NOLOGIN");
    pair.while_away(|pair| drop(pair.there("INSERT INTO t VALUES (1)")));
    let (dir, url) = (
        tempfile::tempdir().unwrap(),
        format!("--url=postgresql://weir@{}/weir", pair.cluster.workers[0].sql()),
    );
    let mut backup = std::process::Command::new(crate::WEIR);
    let output = backup.args(["backup", &url]).arg(dir.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("--allow-partial"), "{output:?}");
    pair.there("ALTER ROLE app LOGIN");
    let (restored, _) = pair.backed_up_and_restored();
    assert_eq!(answer(&mut restored.workers[0].connect().unwrap(), "TABLE t").unwrap(), "1");
}

#[test]
fn an_upstream_that_comes_back_on_an_old_disk_is_copied_again_once_that_is_asked_for() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    pair.there("INSERT INTO t VALUES (1)");
    pair.assert_same(&["t"]);
    restart_after(&mut pair, SAVE_DISK);
    pair.there("INSERT INTO t VALUES (2)");
    pair.assert_same(&["t"]);
    assert!(!pair.cluster.workers[0].log().contains("gone back"), "a crash loses nothing");

    pair.cluster.workers[0].kill().unwrap();
    resume_on_the_old_disk(&mut pair, "INSERT INTO t VALUES (3)");
    pair.await_error("gone back in time");
    assert_eq!(pair.here("SET weir.max_staleness = '1h'; TABLE t"), "1\n2");
    pair.here("RESET weir.max_staleness");
    pair.accept_loss();
    pair.assert_same(&["t"]);
}

#[test]
fn everything_is_copied_again_when_the_slot_cannot_be_trusted() {
    let mut pair = Pair::following(small(), BANK);
    let faults: [(_, fn(&mut Pair)); 3] = [
        ("lost", |pair| {
            drop(pair.there("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"))
        }),
        ("skipped", |pair| {
            pair.there("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots");
        }),
        ("timeline", |pair| {
            pair.postgres.crash();
            pair.postgres.write_file("standby.signal", "").unwrap();
            pair.postgres.restart().unwrap();
            pair.upstream = pair.postgres.connect().unwrap();
            assert_eq!(pair.there("SELECT pg_promote(true, 120)"), "t");
        }),
    ];
    for (word, fault) in faults {
        pair.cluster.workers[0].kill().unwrap();
        wait_for("the slot to be free", || {
            ensure!(answer(&mut pair.upstream, "SELECT active FROM pg_replication_slots")? == "f");
            Ok(())
        })
        .unwrap();
        pair.there("SELECT step()");
        fault(&mut pair);
        pair.there("SELECT step()");
        pair.cluster.workers[0].start().unwrap();
        pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
        pair.assert_same(&["clock", "history", "accounts"]);
        assert!(
            pair.cluster.workers[0]
                .log()
                .lines()
                .any(|line| line.contains("copied again") && line.contains(word))
        );
    }
}

impl Pair {
    /// Kills the only worker, and starts it again.
    fn crash_worker(&mut self) {
        let worker = &mut self.cluster.workers[0];
        worker.kill().and_then(|()| worker.start()).unwrap();
        self.weir = wait_for("the worker", || worker.connect()).unwrap();
    }

    /// Sends `sql` on a connection of its own, whose reply is of no interest.
    fn launch(&self, sql: String) {
        let mut client = self.cluster.workers[0].connect().unwrap();
        std::thread::spawn(move || {
            let is_refused =
                |error: postgres::Error| error.code() == Some(&SqlState::CANNOT_CONNECT_NOW);
            while client.batch_execute(&sql).is_err_and(is_refused) {}
        });
    }
}

#[test]
fn a_copy_a_large_transaction_and_a_cutover_each_go_on_after_a_crash() {
    const TOTALS: &str = "SELECT count(*), count(DISTINCT id), sum(id) FROM events";
    const MANY: &str =
        "INSERT INTO events (body) SELECT repeat('x', 500) FROM generate_series(1, 30000)";
    let sql = format!(
        "CREATE TABLE events (id serial UNIQUE, body text); {MANY}; CREATE PUBLICATION site FOR ALL TABLES"
    );
    let mut pair = Pair::apart(Options { memory: "256MiB".to_owned(), ..small() }, &sql);
    pair.launch(pair.subscription());
    pair.await_answer("SELECT count(*) FROM pg_tables WHERE tablename = 'events'", "1");
    pair.crash_worker();
    assert_eq!(pair.here(TOTALS), pair.there(TOTALS));

    // The table has no key, so nothing would hide a row that came twice.
    let middle = pair.there(&format!("{MANY}; SELECT pg_current_wal_insert_lsn()"));
    wait_for("the start of the transaction", || {
        let lsn = pair.here("SELECT lsn FROM weir_subscriptions");
        ensure!(pair.there(&format!("SELECT '{lsn}'::pg_lsn >= '{middle}'")) == "t");
        Ok(())
    })
    .unwrap();
    pair.crash_worker();
    assert_eq!(pair.here(TOTALS), pair.there(TOTALS));

    pair.launch("DROP SUBSCRIPTION site".to_owned());
    pair.await_answer("SELECT count(*) FROM weir_subscriptions WHERE state <> 'ending'", "0");
    pair.crash_worker();
    pair.await_answer("TABLE weir_subscriptions", "");
    assert_eq!(pair.here("INSERT INTO events DEFAULT VALUES RETURNING id"), "60001");
    pair.refused("INSERT INTO events VALUES (1)", "23505");
}

#[test]
fn a_slot_that_cannot_get_past_a_change_is_replaced() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY);
         CREATE PUBLICATION site FOR TABLE a WHERE (10 / id > 0), b",
    );
    pair.subscribe();
    pair.there("INSERT INTO a VALUES (0); INSERT INTO b VALUES (1)");
    pair.assert_same(&["b"]);
    pair.refused("TABLE a", "55000");
}

#[test]
fn a_stream_that_is_cancelled_again_and_again_keeps_its_slot() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    let slot = pair.here("SELECT slot FROM weir_subscriptions");
    for _ in 0..4 {
        pair.there(
            "DO $$DECLARE pid int; BEGIN
                 WHILE pid IS NULL LOOP SELECT active_pid INTO pid FROM pg_replication_slots, pg_sleep(0.001); END LOOP;
                 PERFORM pg_cancel_backend(pid), pg_sleep(0.05);
             END$$",
        );
    }
    pair.there("INSERT INTO t VALUES (1)");
    pair.assert_same(&["t"]);
    assert_eq!(pair.here("SELECT slot FROM weir_subscriptions"), slot);
}

#[test]
fn a_byte_that_is_not_utf8_stops_only_its_own_table() {
    let mut pair = Pair::apart(
        small(),
        "CREATE DATABASE raw TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'",
    );
    let url = format!("postgres://weir@{}/raw", pair.postgres.sql());
    pair.upstream = postgres::Client::connect(&url, postgres::NoTls).unwrap();
    pair.there("CREATE TABLE a (id int PRIMARY KEY, v text); CREATE TABLE b (id int); CREATE PUBLICATION site FOR ALL TABLES");
    pair.here(&format!("CREATE SUBSCRIPTION site CONNECTION '{url}' PUBLICATION site"));
    pair.there(r"INSERT INTO a VALUES (1, E'caf\xe9'); INSERT INTO b VALUES (1)");
    pair.assert_same(&["b"]);
    pair.refused("TABLE a", "55000");
    pair.there(r"ALTER TABLE b ADD v text DEFAULT E'caf\xe9'");
    pair.refused("TABLE b", "55000");
    assert!(!pair.cluster.workers[0].log().contains("all tables are to be copied again"));
}

#[test]
fn a_definition_that_is_not_utf8_stops_only_its_own_table() {
    let mut pair = Pair::apart(
        small(),
        "CREATE DATABASE raw TEMPLATE template0 ENCODING 'WIN1252' LOCALE 'C'",
    );
    let url = format!("postgres://weir@{}/raw", pair.postgres.sql());
    pair.upstream = postgres::Client::connect(&url, postgres::NoTls).unwrap();
    pair.there("CREATE TYPE e AS ENUM ('x'); CREATE TABLE d (id int, v e)");
    pair.there(&["a", "b", "c"].map(|it| format!("CREATE TABLE {it} AS SELECT 1 id;")).concat());
    pair.here(&format!(
        "CREATE SUBSCRIPTION site CONNECTION '{url}' PUBLICATION site WITH (manage_publication)"
    ));
    pair.there(
        r"ALTER TABLE a ADD note text DEFAULT E'\x81'; ALTER TABLE b ADD note text DEFAULT 'é';
          DO $$BEGIN EXECUTE E'ALTER TABLE c ADD n\x81 int; ALTER TYPE e ADD VALUE ''\x8d''; CREATE TABLE t\x90 (n int)'; END$$;
          INSERT INTO b VALUES (2)",
    );
    pair.assert_same(&["b"]);
    for table in ["a", "c", "d"] {
        pair.refused(&format!("TABLE {table}"), "55000");
    }
    pair.there("ALTER TABLE a DROP note");
    pair.await_answer("TABLE a", "1");
}

#[test]
fn the_time_of_a_commit_proves_nothing_fresh() {
    let mut pair = Pair::following(
        Options { memory: "128MiB".to_owned(), ..small() },
        "CREATE TABLE counter (n int PRIMARY KEY); INSERT INTO counter VALUES (0); CREATE TABLE events (id serial PRIMARY KEY)",
    );
    pair.here("CREATE MATERIALIZED VIEW latest AS TABLE counter");
    pair.there(
        "SELECT pg_replication_origin_create('o'); SELECT pg_replication_origin_session_setup('o')",
    );
    pair.cluster.workers[0].kill().unwrap();
    for _ in 0..100 {
        pair.there(
            "SELECT pg_replication_origin_xact_setup('0/1', now() + '1h');
             INSERT INTO events SELECT FROM generate_series(1, 2000); UPDATE counter SET n = n + 1",
        );
    }
    // All of that is then older than the bound.
    pair.there("SELECT pg_sleep(2)");
    pair.cluster.workers[0].start().unwrap();
    pair.weir = wait_for("the worker", || pair.cluster.workers[0].connect()).unwrap();
    pair.here("SET weir.max_staleness = '1s'");
    assert_eq!(pair.here("TABLE latest"), "100");
}

#[test]
fn a_migration_that_the_upstream_has_lost_is_lost_here_too() {
    for migration in ["ADD n int DEFAULT ?", "ALTER id TYPE int USING id * 10 + ?"] {
        let mut pair = Pair::following(
            small(),
            "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
        );
        let [lost, second] =
            ["1", "2"].map(|it| format!("ALTER TABLE t {}", migration.replace('?', it)));
        restart_after(&mut pair, SAVE_DISK);
        pair.there(&lost);
        pair.assert_same(&["t"]);
        pair.cluster.workers[0].kill().unwrap();
        resume_on_the_old_disk(&mut pair, &second);
        // Weir has copied the rows that this one wrote.
        if migration.contains("USING") {
            pair.accept_loss();
        }
        pair.assert_same(&["t"]);
    }
}

#[test]
fn a_role_must_be_able_to_emit_logical_messages_and_then_keeps_no_lost_migration() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION site FOR TABLE t;
         CREATE ROLE app LOGIN REPLICATION; GRANT SELECT ON t TO app",
    );
    let functions = pair
        .there("SELECT oid::regprocedure FROM pg_proc WHERE proname = 'pg_logical_emit_message'");
    pair.there(&format!(
        "REVOKE EXECUTE ON FUNCTION {} FROM PUBLIC",
        functions.replace('\n', ", ")
    ));
    pair.here(&format!("SET statement_timeout = {}", weir_harness::PATIENCE.as_millis()));
    let create = pair.subscription().replace("weir@", "app@");
    let refusal = answer(&mut pair.weir, &create).unwrap_err();
    assert_eq!(refusal.code().code(), "55000");
    pair.there(refusal.hint().unwrap().trim_start_matches("Run ").trim_end_matches(" there."));
    pair.here(&create);
    pair.there("INSERT INTO t VALUES (1)");
    // The log then ends in what no commit has flushed.
    pair.there("BEGIN; INSERT INTO t VALUES (2)");
    assert_eq!(pair.here("TABLE t"), "1");
    pair.there("COMMIT");
    restart_after(&mut pair, SAVE_DISK);
    pair.there("ALTER TABLE t ADD n int DEFAULT 1");
    pair.assert_same(&["t"]);
    pair.cluster.workers[0].kill().unwrap();
    resume_on_the_old_disk(&mut pair, "ALTER TABLE t ADD n int DEFAULT 2");
    pair.assert_same(&["t"]);
}

#[test]
fn a_new_connection_string_does_not_wait_for_a_server_that_hangs() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    let prober = "FROM pg_stat_activity WHERE query LIKE 'EXECUTE log%' AND state = 'idle'";
    pair.cluster.workers[0].pause().unwrap();
    pair.await_there(&format!("SELECT count(*) {prober}"), "1");
    let prober =
        Pid::from_raw(pair.there(&format!("SELECT pid {prober}")).parse().unwrap()).unwrap();
    kill_process(prober, Signal::STOP).unwrap();
    pair.cluster.workers[0].resume().unwrap();
    let url = format!("postgres://weir@{}/weir?application_name=anew", pair.postgres.sql());
    pair.here("SELECT pg_sleep(1)");
    pair.here(&format!("ALTER SUBSCRIPTION site CONNECTION '{url}'"));
    pair.there("INSERT INTO t VALUES (1)");
    pair.assert_same(&["t"]);
    kill_process(prober, Signal::CONT).unwrap();
    assert_eq!(pair.here("SELECT last_error FROM weir_subscriptions"), "NULL");
}
