//! A follower as drivers and pools see it, and one whose upstream has several hosts.

use std::process::Command;

use crate::{Pair, answer, small, start_postgres};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, body text)";

impl Pair {
    /// Whether libpq takes Weir for that kind of server.
    fn is_taken_for(&self, kind: &str) -> bool {
        let url = format!(
            "postgres://weir@{}/weir?target_session_attrs={kind}",
            self.cluster.workers[0].sql()
        );
        Command::new("psql").args(["-Xc", "SELECT", &url]).output().unwrap().status.success()
    }
}

#[test]
fn a_follower_looks_like_a_standby_until_its_cutover() {
    let mut pair = Pair::following(small(), NOTES);
    let kinds = ["standby", "read-only", "primary", "read-write"];
    let state = "SELECT pg_is_in_recovery(), current_setting('transaction_read_only'), current_setting('in_hot_standby'),
        pg_last_wal_replay_lsn() IS NULL, now() - pg_last_xact_replay_timestamp() < '1 min'";
    assert_eq!(
        (&*pair.here(state), kinds.map(|it| pair.is_taken_for(it))),
        ("t|on|on|f|t", [true, true, false, false])
    );
    pair.refused("SELECT pg_current_wal_lsn()", "55000");
    // As text, 0/9 is the greater.
    for compared in [
        "pg_last_wal_replay_lsn() >= '0/9'",
        "max(it) FROM (SELECT pg_last_wal_replay_lsn() AS it) t",
        "CASE pg_lsn('0/A') WHEN '0/a' THEN 1 END",
    ] {
        assert!(pair.refused(&format!("SELECT {compared}"), "0A000").contains("pg_wal_lsn_diff"));
    }
    pair.assert_alike(&["SELECT pg_wal_lsn_diff('FFFFFFFF/10', '0/9'), pg_wal_lsn_diff(pg_lsn('a/0'), NULL), pg_lsn('0a/0b')", "SELECT pg_wal_lsn_diff('1', '0/0')"]);

    pair.here("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM notes");
    for id in 1..20 {
        pair.there(&format!("INSERT INTO notes VALUES ({id})"));
        let lsn = pair.there("SELECT pg_current_wal_insert_lsn()");
        pair.await_answer(
            &format!("SELECT pg_wal_lsn_diff(pg_last_wal_replay_lsn(), '{lsn}') >= 0"),
            "t",
        );
        assert_eq!(pair.here("TABLE total"), id.to_string());
    }
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(
        (&*pair.here(state), kinds.map(|it| pair.is_taken_for(it))),
        ("f|off|off|t|NULL", [false, false, true, true])
    );
}

#[test]
fn a_read_after_an_lsn_has_that_commit_and_asks_the_upstream_only_once() {
    let mut pair = Pair::following(small(), NOTES);
    pair.here("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM notes");
    pair.refused("SET weir.after_lsn = 'soon'", "22023");
    let reads = [
        "{set}; TABLE total",
        "{set}; SELECT count(*) FROM notes",
        "BEGIN; {set}; TABLE total; COMMIT",
        "{set}|TABLE total",
    ];
    let mut count = 0;
    for consistency in ["auto", "session", "bounded"] {
        pair.here(&format!("SET weir.consistency = {consistency}"));
        for read in reads.iter().cycle().take(40) {
            count += 1;
            pair.there(&format!("INSERT INTO notes VALUES ({count})"));
            let set = format!(
                "SET weir.after_lsn = '{}'",
                pair.there("SELECT pg_current_wal_insert_lsn()")
            );
            let answers =
                Vec::from_iter(read.replace("{set}", &set).split('|').map(|it| pair.here(it)));
            assert_eq!(answers.concat(), count.to_string(), "{consistency}: {read}");
        }
    }
    pair.here("ALTER SYSTEM SET weir.max_staleness = '1h'");
    pair.here("RESET weir.consistency; SET statement_timeout = '1s'");
    let reached = pair.here("SELECT pg_last_wal_replay_lsn()");
    pair.here("SET weir.after_lsn = 'FF/0'");
    for read in ["TABLE total", "TABLE notes", "BEGIN; TABLE notes"] {
        pair.refused(read, "57014");
    }
    pair.here(&format!("ROLLBACK; SET weir.after_lsn = '{reached}'; RESET statement_timeout"));
    pair.here("TABLE total");
    pair.postgres.crash();
    assert_eq!(pair.here("SELECT count(*) FROM notes"), count.to_string());
}

#[test]
fn of_several_hosts_the_primary_is_followed() {
    let schema = format!("{NOTES}; CREATE PUBLICATION site FOR ALL TABLES");
    let mut pair =
        Pair::apart(small(), &format!("{schema}; INSERT INTO notes VALUES (1, 'first')"));
    let mut other = start_postgres();
    answer(
        &mut other.connect().unwrap(),
        &format!("{schema}; INSERT INTO notes VALUES (2, 'second'); CHECKPOINT"),
    )
    .unwrap();
    other.crash();
    other.write_file("standby.signal", "").unwrap();
    other.restart().unwrap();
    let hosts = format!("127.0.0.1:1,{},{}", other.sql(), pair.postgres.sql());
    pair.here(&format!(
        "CREATE SUBSCRIPTION site CONNECTION 'postgres://weir@{hosts}/weir' PUBLICATION site"
    ));
    pair.assert_same(&["notes"]);

    pair.postgres.crash();
    pair.await_answer(
        &format!(
            "SELECT last_error LIKE '%{}: it is a standby%' FROM weir_subscriptions",
            other.sql()
        ),
        "t",
    );
    pair.upstream = other.connect().unwrap();
    assert_eq!(pair.there("SELECT pg_promote(true, 120)"), "t");
    pair.await_error("it is another server");
    pair.accept_loss();
    pair.assert_same(&["notes"]);
}
