//! The folders of a cluster that followed under release 0.2 are opened.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::mpsc::{self, TryRecvError};

use postgres::error::SqlState;
use weir_harness::{Cluster, Options, wait_for};

use crate::{Pair, WEIR, answer, small};

static RELEASE_0_2: LazyLock<PathBuf> = LazyLock::new(|| crate::build::build("7dcebcae").unwrap());

const TABLES: [&str; 5] = ["typed", "keyless", "indexed", "parted", "people"];
const SCHEMA: &str = r#"
    CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE TYPE level AS ENUM ('low', 'high');
    CREATE TABLE typed (id serial PRIMARY KEY, n int DEFAULT 0, a numeric DEFAULT 1.50, b float8 DEFAULT '-0', c level[] DEFAULT '{high}',
        d jsonb DEFAULT '{"b": [1.0]}', e point DEFAULT '(1,2)', f regclass DEFAULT 'pg_class', g char(3) DEFAULT 'x',
        h timestamptz DEFAULT now(), twice int GENERATED ALWAYS AS (2 * id) STORED);
    INSERT INTO typed DEFAULT VALUES; ALTER TABLE typed ADD later level DEFAULT 'low';
    CREATE TABLE keyless (id serial, n int DEFAULT 0);
    CREATE TABLE indexed (id serial CONSTRAINT once UNIQUE, n int DEFAULT 0); ALTER TABLE indexed REPLICA IDENTITY USING INDEX once;
    CREATE TABLE parted (id serial PRIMARY KEY, n int DEFAULT 0) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF parted FOR VALUES FROM (0) TO (3); CREATE TABLE late PARTITION OF parted DEFAULT;
    CREATE TABLE people (id serial PRIMARY KEY, n int DEFAULT 0, name citext DEFAULT 'Al', mails email[] DEFAULT '{Al}',
        code text COLLATE ucs_basic DEFAULT 'É');
    CREATE INDEX ON people (name)"#;

fn followed_by_0_2(sql: &str) -> Pair {
    let mut pair = Pair::apart(Options { binary: RELEASE_0_2.clone(), ..small() }, sql);
    // A new subscription is refused this option.
    let create = pair.subscription().replace("/weir'", "/weir?keepalives_idle=5'");
    pair.here(&format!("{create} WITH (manage_publication)"));
    pair
}

fn writes() -> String {
    let write = |table| {
        format!(
            "INSERT INTO {table} DEFAULT VALUES; UPDATE {table} SET n = n + 1 WHERE id > lastval() - 2;
             DELETE FROM {table} WHERE id BETWEEN 2 AND lastval() - 50;"
        )
    };
    TABLES.map(write).concat()
}

impl Pair {
    /// No node of 0.2 can share a cluster with this release.
    fn upgrade_all(&mut self) {
        self.cluster.workers[0].kill().unwrap();
        self.cluster.voters[0].stop().unwrap();
        self.cluster.voters[0].start_as(WEIR.as_ref()).unwrap();
        self.cluster.workers[0].start_as(WEIR.as_ref()).unwrap();
        self.weir = wait_for("the worker", || self.cluster.workers[0].connect()).unwrap();
        self.await_answer("SELECT count(*) FROM weir_subscriptions", "1");
    }
}

/// Asserts that `sql` gets `code`, whatever staleness its session accepts.
#[track_caller]
fn assert_never_served(cluster: &Cluster, sql: &str, code: &str) {
    std::thread::scope(|scope| {
        for (consistency, bound) in [("auto", "1s"), ("auto", "1h"), ("bounded", "1h")] {
            let mut client = cluster.workers[0].connect().unwrap();
            scope.spawn(move || {
                let set = format!(
                    "SET weir.consistency = {consistency}; SET weir.max_staleness = '{bound}'"
                );
                client.batch_execute(&set).unwrap();
                let refusal = client.simple_query(sql).expect_err("unverified rows are served");
                assert_eq!(refusal.code().map(SqlState::code), Some(code), "{sql}: {refusal:?}");
            });
        }
    });
}

#[test]
fn no_table_is_copied_again_or_compared_twice() {
    let mut pair = followed_by_0_2(&format!("{SCHEMA}; {}", writes()));
    pair.here(
        "CREATE MATERIALIZED VIEW namesakes AS SELECT name, count(*) FROM people GROUP BY name",
    );
    let slot = pair.here("SELECT slot FROM weir_subscriptions");
    // Either release commits such a transaction now and then, and only the later is sent it.
    pair.there("SELECT pg_logical_emit_message(true, 'weir', '')");
    pair.here("TABLE keyless");
    std::thread::scope(|scope| {
        let ((_writing, stop), mut writer) =
            (mpsc::channel::<()>(), pair.postgres.connect().unwrap());
        scope.spawn(move || {
            while stop.try_recv() == Err(TryRecvError::Empty) {
                answer(&mut writer, &(writes() + "SELECT pg_sleep(0.005)")).unwrap();
            }
        });
        pair.upgrade_all();
        pair.await_answer("SELECT DISTINCT pg_typeof(mails)::text FROM people", "citext[]");
        pair.await_there(
            "SELECT count(*) FROM pg_publication_rel WHERE prrelid = 'parted'::regclass",
            "0",
        );
    });
    pair.assert_same(&TABLES);
    pair.while_away(|_| {});
    pair.assert_same(&TABLES);
    let comparisons = pair.cluster.workers[0].log().matches("equals the upstream's").count();
    assert_eq!(comparisons, TABLES.len());
    assert_eq!(pair.here("SELECT slot FROM weir_subscriptions"), slot);
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_same(&TABLES);
    pair.assert_alike(&["SELECT id, lower(code) FROM people WHERE name = 'al' AND mails = '{al}'"]);
    let count = pair.there("SELECT count(*) FROM people");
    assert_eq!(pair.here("SELECT count FROM namesakes WHERE name = 'AL'"), count);
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn no_row_is_lost_if_the_upstream_dies_before_it_could_be_read_again() {
    let mut pair = followed_by_0_2("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    pair.there("BEGIN; LOCK t");
    pair.upgrade_all();
    pair.postgres.crash();
    assert_never_served(&pair.cluster, "TABLE t", "57P03");
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("has not been compared"));
    pair.here("SET weir.cutover_without = 'upstream'");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.here("TABLE t"), "1");
}

#[test]
fn a_table_that_0_2_has_got_wrong_is_copied_again_before_the_cutover() {
    let mut pair = followed_by_0_2("CREATE TABLE t (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id); CREATE TABLE whole PARTITION OF t DEFAULT;
         CREATE TABLE sound (id int PRIMARY KEY); INSERT INTO sound VALUES (1)",
    );
    let swap =
        "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b";
    pair.there(&format!("{swap}; INSERT INTO t VALUES (3, 1, 2); {swap}"));
    assert_eq!(pair.here("TABLE t"), "3|2|1");
    pair.upgrade_all();
    pair.here("TABLE sound");
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_same(&["t", "sound"]);
    let log = pair.cluster.workers[0].log();
    assert!(!log.lines().any(|it| it.contains("to be copied") && it.contains("sound")), "{log}");
}

#[test]
fn a_column_stays_text_for_as_long_as_a_view_relies_on_that() {
    let mut pair = followed_by_0_2(
        "CREATE DOMAIN tag AS text; CREATE TABLE t (id int PRIMARY KEY, tags tag[]); INSERT INTO t VALUES (1, '{a}')",
    );
    pair.here("CREATE VIEW tagged AS SELECT id FROM t WHERE tags LIKE '%a%'");
    pair.upgrade_all();
    pair.there("INSERT INTO t VALUES (2, '{b,a}')");
    let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
    assert!(refusal.contains("type text[] of column tags"), "{refusal}");
    assert_eq!(pair.here("TABLE tagged"), "1\n2");
    pair.here("DROP VIEW tagged");
    pair.await_answer("SELECT tags[1] FROM t", "a\nb");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn a_column_that_a_generated_one_reads_gets_its_type_by_a_copy() {
    let mut pair = followed_by_0_2(
        "CREATE EXTENSION citext; CREATE TABLE t (id int PRIMARY KEY, name citext, n int GENERATED ALWAYS AS (length(name::text)) STORED);
         INSERT INTO t VALUES (1, 'Al')",
    );
    pair.here("CREATE VIEW lengths AS SELECT n FROM t");
    pair.upgrade_all();
    pair.assert_same(&["t"]);
    pair.there("VACUUM FULL t");
    assert_eq!(pair.here("TABLE lengths"), "2");
    pair.here("DROP VIEW lengths");
    pair.await_answer("SELECT n FROM t WHERE name = 'al'", "2");
}

#[test]
fn a_table_is_compared_although_a_value_does_not_fit_its_own_type() {
    let mut pair = followed_by_0_2(
        "CREATE DOMAIN score AS int; CREATE TABLE t (id int PRIMARY KEY, scores score[]); INSERT INTO t VALUES (1, '[0:0]={7}')",
    );
    pair.upgrade_all();
    pair.there("INSERT INTO t VALUES (2, '[0:0]={8}')");
    wait_for("the comparison", || {
        let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
        anyhow::ensure!(refusal.contains("of column scores"), "{refusal}");
        Ok(())
    })
    .unwrap();
    pair.assert_same(&["t"]);
    pair.there("UPDATE t SET scores = scores[:]");
    pair.await_answer("SELECT scores[1] FROM t", "7\n8");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.recopies(), 0);
}

/// The upstream's lock keeps the table from being compared.
fn upgraded_with_a_wrong_row() -> Pair {
    let mut pair = followed_by_0_2(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id); CREATE TABLE whole PARTITION OF t DEFAULT;
         CREATE TABLE u AS SELECT 1 id",
    );
    pair.here("CREATE MATERIALIZED VIEW sums AS SELECT sum(a) FROM t");
    let swap =
        "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b";
    pair.there(&format!("{swap}; INSERT INTO t VALUES (3, 1, 2); {swap}"));
    assert_eq!(pair.here("TABLE t"), "3|2|1");
    pair.there("BEGIN; LOCK t");
    pair.upgrade_all();
    pair
}

#[test]
fn a_row_that_0_2_has_got_wrong_is_not_served_before_its_table_is_compared() {
    let mut pair = upgraded_with_a_wrong_row();
    pair.assert_same(&["u"]);
    pair.await_state("t", "verifying");
    assert!(pair.problems().contains("public.t is yet to be compared"));
    std::thread::scope(|scope| {
        for sql in ["TABLE t", "TABLE sums", "BEGIN; TABLE t", "CREATE TABLE c AS TABLE t"] {
            let cluster = &pair.cluster;
            scope.spawn(move || assert_never_served(cluster, sql, "57P03"));
        }
    });
    pair.there("COMMIT");
    pair.here("SET weir.max_staleness = '1h'");
    assert_eq!([pair.here("TABLE t"), pair.here("TABLE sums")], ["3|1|2", "1"]);
}

/// Its role may read the tables `a` and `b` until the upstream runs `revoke`, just before the upgrade.
fn upgraded_after(revoke: &str) -> Pair {
    let mut pair = Pair::apart(
        Options { binary: RELEASE_0_2.clone(), ..small() },
        "CREATE ROLE app LOGIN REPLICATION; CREATE TABLE a AS SELECT 1 id; CREATE TABLE b AS SELECT 2 id;
         GRANT SELECT ON a, b TO app; CREATE PUBLICATION site FOR TABLE a, b",
    );
    pair.here(&pair.subscription().replace("weir@", "app@"));
    pair.there(revoke);
    pair.upgrade_all();
    pair
}

#[test]
fn a_table_that_cannot_be_compared_stops_alone_and_keeps_its_rows() {
    let mut pair = upgraded_after("REVOKE SELECT ON a FROM app");
    pair.assert_same(&["b"]);
    pair.await_state("a", "stopped");
    pair.there("INSERT INTO a VALUES (2)");
    pair.while_away(|_| {});
    assert_never_served(&pair.cluster, "TABLE a", "55000");
    assert!(pair.problems().contains("permission denied"));
    assert!(pair.backed_up_with(&["--allow-partial"]).1.contains("public.a is left out"));
    assert!(
        pair.refused("DROP SUBSCRIPTION site CASCADE", "55000")
            .contains("public.a has not been compared")
    );
    pair.here("SET weir.cutover_without = 'upstream'");
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_same(&["a", "b"]);
}

#[test]
fn tables_are_served_again_once_they_can_be_compared() {
    let mut pair = upgraded_after("REVOKE EXECUTE ON FUNCTION pg_export_snapshot FROM PUBLIC");
    pair.there("INSERT INTO a VALUES (2)");
    assert_never_served(&pair.cluster, "TABLE a", "55000");
    pair.there("GRANT EXECUTE ON FUNCTION pg_export_snapshot TO PUBLIC");
    pair.await_answer("SELECT DISTINCT state FROM weir_subscription_tables", "following");
    pair.assert_same(&["a", "b"]);
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn a_worker_of_0_2_can_be_backed_up() {
    let pair = followed_by_0_2("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let (restored, _) = pair.backed_up_and_restored();
    assert_eq!(answer(&mut restored.workers[0].connect().unwrap(), "TABLE t").unwrap(), "1");
}

#[test]
fn reads_go_on_while_a_transaction_keeps_a_column_from_getting_its_type() {
    let mut pair = followed_by_0_2(
        "CREATE EXTENSION citext; CREATE TABLE t (id int PRIMARY KEY, name citext); CREATE TABLE u (id int PRIMARY KEY)",
    );
    pair.there("ALTER ROLE weir NOLOGIN");
    pair.upgrade_all();
    let mut holder = pair.cluster.workers[0].connect().unwrap();
    answer(&mut holder, "BEGIN; LOCK t IN ACCESS SHARE MODE").unwrap();
    pair.there("ALTER ROLE weir LOGIN; INSERT INTO u VALUES (1)");
    pair.assert_same(&["u"]);
    answer(&mut holder, "COMMIT").unwrap();
    pair.assert_same(&["t"]);
}
