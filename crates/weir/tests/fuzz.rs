//! A sample of `make fuzz`: random views, and random histories, compared with PostgreSQL.

use std::ops::Range;
use std::path::Path;

use weir_fuzzer::history::{self, Level, Tester};
use weir_fuzzer::{FIRST_SEED_OF_NULLS, Pair, Tally, choices, play, ways};

fn agrees(view_memory: &str, seeds: Range<u64>) {
    let mut pair = Pair::start(Path::new(env!("CARGO_BIN_EXE_weir")), view_memory).unwrap();
    let mut tally = Tally::default();
    seeds.for_each(|seed| tally.add(play(&mut pair, seed).unwrap()));
    println!("{tally}");
    assert!(tally.differences.is_empty(), "{}", tally.differences.join("\n\n"));
    assert!(tally.refused() + tally.invalid <= tally.views / 20, "{tally}");
    assert!(tally.cached > tally.keys / 2 && tally.stored > 0, "{tally}");
    assert!(tally.partial > tally.keys / 2 && tally.reads_with_rows > tally.reads / 5, "{tally}");
}

#[test]
fn random_views_agree_with_postgres_while_their_keys_are_held() {
    agrees("16MiB", 0..8);
}

#[test]
fn random_views_agree_with_postgres_while_their_keys_are_evicted() {
    agrees("16KiB", 8..16);
}

#[test]
fn random_views_agree_with_postgres_while_keys_and_operators_come_and_go_at_random() {
    agrees("16MiB/churned", 0..8);
}

#[test]
fn random_views_agree_with_postgres_with_functions_and_extensions() {
    agrees("16MiB", 75..77);
}

#[test]
fn random_views_agree_with_postgres_when_most_values_are_null() {
    let mut pair = Pair::start(Path::new(env!("CARGO_BIN_EXE_weir")), "16MiB").unwrap();
    for seed in FIRST_SEED_OF_NULLS + 1..FIRST_SEED_OF_NULLS + 4 {
        assert_eq!(play(&mut pair, seed).unwrap().differences, [""; 0]);
    }
}

#[test]
fn whichever_rows_a_limit_keeps_are_the_same_wherever_they_are_read() {
    let mut pair = Pair::start(Path::new(env!("CARGO_BIN_EXE_weir")), "16MiB").unwrap();
    let broken = Vec::from_iter((0..4).flat_map(|seed| choices::play(&mut pair, seed).unwrap()));
    assert!(broken.is_empty(), "{}", broken.join("\n\n"));
}

/// A new kind would change all that a seed plays, so these have seeds of their own.
const LATER_KINDS: &[&str] = &["merge", "domains", "alter domain", "gin", "rarer unique keys"];

/// Races can change what a seed plays, so a failure here may not recur. The script that it prints will.
fn keeps_its_promises(view_memory: &str, seeds: Range<u64>, without: &[&str]) {
    keeps_its_promises_at(Level::Serializable, view_memory, seeds, without);
}

fn keeps_its_promises_at(level: Level, view_memory: &str, seeds: Range<u64>, without: &[&str]) {
    let mut tester = Tester::start(Path::new(env!("CARGO_BIN_EXE_weir")), view_memory).unwrap();
    tester.without = without.iter().map(ToString::to_string).collect();
    let mut tally = history::Tally::default();
    seeds.for_each(|seed| tally.add(tester.play(seed, level).unwrap()));
    println!("{tally}");
    assert!(
        tally.failures.is_empty(),
        "{}",
        tally.failures.iter().map(|it| format!("{it}\n")).collect::<String>()
    );
    assert!(tally.undecided.values().sum::<usize>() <= 1, "{tally}");
    assert!(tally.extended > tally.statements / 10, "{tally}");
    match level {
        Level::Serializable => {
            assert!(tally.while_pending > 0 && tally.migrations > 5 * tally.histories, "{tally}")
        }
        Level::ReadCommitted => {
            assert!(tally.waits > 0 && tally.read_committed > 3 * tally.histories, "{tally}")
        }
    }
}

#[test]
fn random_histories_agree_with_postgres_while_keys_are_held() {
    keeps_its_promises("16MiB", 0..6, LATER_KINDS);
}

#[test]
fn random_histories_agree_with_postgres_while_keys_are_evicted() {
    keeps_its_promises("4KiB", 6..12, LATER_KINDS);
}

#[test]
fn random_histories_agree_with_postgres_while_keys_and_operators_come_and_go_at_random() {
    keeps_its_promises("16MiB/churned", 0..6, LATER_KINDS);
}

#[test]
fn random_histories_of_every_kind_of_statement_agree_with_postgres() {
    keeps_its_promises("16MiB", 12..18, &[]);
}

#[test]
fn random_histories_at_read_committed_agree_with_postgres() {
    keeps_its_promises_at(Level::ReadCommitted, "16MiB", 18..24, &[]);
}

#[test]
fn random_histories_at_read_committed_agree_with_postgres_while_keys_are_evicted() {
    keeps_its_promises_at(Level::ReadCommitted, "4KiB", 24..30, &[]);
}

fn no_way_of_sending_shows(server: &ways::Server) {
    let mut tally = ways::Tally::default();
    for (seed, level) in (0..4).zip([Level::Serializable, Level::ReadCommitted].into_iter().cycle())
    {
        tally.add(server.play(seed, level).unwrap());
    }
    assert!(tally.failures.is_empty(), "{}", tally.failures.join("\n"));
    assert!(tally.committed.len() == 9 && tally.committed.values().all(|&it| it >= 5), "{tally}");
}

#[test]
fn rival_transactions_keep_the_rules_however_they_are_sent() {
    let weir = Path::new(env!("CARGO_BIN_EXE_weir"));
    no_way_of_sending_shows(&ways::Server::weir(weir, "16MiB").unwrap());
}

#[test]
fn those_rules_hold_in_postgres() {
    let postgres = weir_harness::Postgres::start().unwrap();
    no_way_of_sending_shows(&ways::Server::Postgres(Box::new(postgres)));
}

fn replay(script: &str) -> history::Tally {
    let mut tester = Tester::start(Path::new(env!("CARGO_BIN_EXE_weir")), "16MiB").unwrap();
    let tally = tester.replay(&script.parse().unwrap()).unwrap();
    tally.failures.iter().for_each(|failure| println!("{failure}"));
    tally
}

/// The history must be judged to its end, and have each of these `errors` once and no other.
fn accepts(errors: &[&str], script: &str) {
    let tally = replay(script);
    assert!(tally.failures.is_empty() && tally.undecided.is_empty(), "{tally}");
    assert_eq!(tally.errors, errors.iter().map(|&code| (code.to_owned(), 1)).collect(), "{script}");
}

#[test]
fn a_staged_copy_checks_a_deferred_unique_key_itself() {
    let script = "a: CREATE TABLE t0 (id int PRIMARY KEY, i1 int UNIQUE INITIALLY DEFERRED)\n\
                  a: INSERT INTO t0 VALUES (1, 1)\n\
                  b: SET weir.copy = 'staged'\n\
                  b: BEGIN\n\
                  b: COPY t0 (id, i1) FROM STDIN CSV -- 2,1";
    accepts(&["23505"], script);
}

/// The update misses the new row, as in PostgreSQL. Its count would also fit after the delete, but the audit would not.
#[test]
fn a_statement_reads_its_rows_before_it_waits() {
    let script = "a: CREATE TABLE t0 (id int, i1 int, PRIMARY KEY (i1, id))\n\
                  a: INSERT INTO t0 VALUES (1, 1), (2, 1)\n\
                  c: BEGIN ISOLATION LEVEL READ COMMITTED\n\
                  c: SELECT * FROM t0 WHERE id = 2 FOR KEY SHARE\n\
                  c: INSERT INTO t0 VALUES (3, 1)\n\
                  a: BEGIN ISOLATION LEVEL READ COMMITTED\n\
                  a: UPDATE t0 SET i1 = 0\n\
                  b: DELETE FROM t0 WHERE id = 1\n\
                  c: COMMIT\n\
                  a: SELECT 1\n\
                  audit on 1";
    assert!(replay(script).failures.is_empty());
}

#[test]
fn the_manner_of_a_statement_shows_only_if_its_columns_have_changed() {
    let script = "a: CREATE TABLE t0 (id int, i1 int, PRIMARY KEY (i1, id))\n\
                  a: [extended] COPY t0 (id, i1) FROM STDIN CSV -- 1,1;2,1;3,1;1,2\n\
                  b: [prepared] SELECT * FROM t0 WHERE i1 = 1\n\
                  b: [prepared] COPY t0 TO STDOUT CSV HEADER\n\
                  c: BEGIN\n\
                  c: [portal] DECLARE p CURSOR FOR SELECT * FROM t0 ORDER BY id, i1\n\
                  c: [portal] FETCH 1 FROM p\n\
                  a: [extended] SELECT * FROM t0; DELETE FROM t0 WHERE id = 2 RETURNING *\n\
                  c: FETCH ALL FROM p\n\
                  c: COMMIT\n\
                  b: ALTER TABLE t0 ADD i2 int\n\
                  b: [prepared] COPY t0 TO STDOUT CSV HEADER\n\
                  b: [prepared] SELECT * FROM t0 WHERE i1 = 2\n\
                  b: [prepared] SELECT * FROM t0 WHERE i1 = 2\n\
                  b: [portal] SELECT * FROM t0";
    accepts(&["0A000"], script);
}

#[test]
fn a_column_is_not_dropped_under_a_transaction_that_goes_on_to_stage_a_copy() {
    let script = "a: CREATE TABLE t1 (id int PRIMARY KEY, i1 int, i2 int)\n\
                  a: CREATE VIEW v0 AS SELECT i2 FROM t1\n\
                  a: SET weir.copy = 'staged'\n\
                  a: BEGIN\n\
                  a: SELECT * FROM v0\n\
                  c: ALTER TABLE t1 DROP i2 CASCADE\n\
                  a: COPY t1 (id, i1, i2) FROM STDIN CSV -- 9,5,2\n\
                  a: COMMIT";
    accepts(&[], script);
}

#[test]
fn a_writer_misses_a_view_that_was_dropped_before_it_came_to_it() {
    accepts(
        &["42P01"],
        "a: CREATE TABLE t0 (id int PRIMARY KEY, i1 int, i2 int)\n\
         a: CREATE VIEW v0 AS SELECT id FROM t0\n\
         b: BEGIN\n\
         b: UPDATE t0 SET i1 = 2 WHERE i2 = 1\n\
         c: BEGIN\n\
         c: SELECT i2 FROM t0\n\
         a: DROP VIEW v0\n\
         a: ALTER TABLE t0 DROP i2\n\
         b: SELECT * FROM v0\n\
         c: INSERT INTO t0 (id) VALUES (1)",
    );
}

#[test]
fn a_copy_is_bound_to_the_schema_that_it_waited_for() {
    accepts(
        &["42703"],
        "a: CREATE TABLE t3 (id int PRIMARY KEY, i1 int)\n\
         a: SET weir.copy = 'staged'\n\
         a: INSERT INTO t3 (id, i1) VALUES (26, 2)\n\
         hold\n\
         b: BEGIN\n\
         b: ALTER TABLE t3 ADD CONSTRAINT c3 UNIQUE (i1)\n\
         b: ALTER TABLE t3 RENAME i1 TO i5\n\
         b: COMMIT\n\
         a: COPY t3 (id, i1) FROM STDIN CSV -- 1,2",
    );
}

#[test]
fn a_key_that_names_no_column_fails_in_postgres_too() {
    accepts(
        &["42703"],
        "a: CREATE TABLE t2 (id int PRIMARY KEY)\n\
         a: CREATE MATERIALIZED VIEW m4 WITH (key = 'id, i2') AS SELECT * FROM t2",
    );
}

#[test]
fn a_migration_that_read_a_writers_table_and_changes_what_it_used_gives_way() {
    for (change, refusals) in [
        ("CREATE OR REPLACE VIEW v1 AS SELECT id + 1 AS id FROM v0", &["40001"][..]),
        ("CREATE OR REPLACE VIEW v0 AS SELECT id + 1 AS id FROM t0", &["40001"]),
        // It had not used the default yet, and so can come second.
        ("ALTER TABLE t1 ALTER i1 SET DEFAULT 2", &[]),
    ] {
        let script = format!(
            "a: CREATE TABLE t0 (id int PRIMARY KEY)\n\
             a: CREATE TABLE t1 (id int PRIMARY KEY, i1 int)\n\
             a: INSERT INTO t0 (id) VALUES (1)\n\
             a: CREATE VIEW v0 AS SELECT id FROM t0\n\
             a: CREATE VIEW v1 AS SELECT id FROM v0\n\
             a: BEGIN\n\
             a: SELECT * FROM v1\n\
             b: BEGIN\n\
             b: SELECT * FROM t1\n\
             b: {change}\n\
             b: COMMIT\n\
             a: INSERT INTO t1 (id) VALUES (1)\n\
             a: COMMIT"
        );
        accepts(refusals, &script);
    }
}

#[test]
fn a_rename_and_a_copy_refuse_no_writer_and_leave_no_history_undecided() {
    let copy = "b: INSERT INTO t1 (id, i1) SELECT 1, count(i2) FROM t0";
    // The rename waits for the writer at its copy, or else at its commit.
    let commits = "b: COMMIT\na: COMMIT";
    for rest in [
        format!("{copy}\na: COMMIT\nb: COMMIT"),
        format!("{commits}\n{copy}"),
        format!("{commits}\n{copy} WHERE id = 1"),
    ] {
        let script = format!(
            "a: CREATE TABLE t0 (id int PRIMARY KEY, i1 int)\n\
             a: CREATE TABLE t1 (id int PRIMARY KEY, i1 int)\n\
             a: BEGIN\n\
             a: INSERT INTO t0 (id, i1) VALUES (1, 1)\n\
             b: BEGIN\n\
             b: ALTER TABLE t0 RENAME i1 TO i2\n\
             {rest}"
        );
        accepts(&[], &script);
    }
}

#[test]
fn a_replacement_leaves_no_history_undecided_for_an_open_writer() {
    accepts(
        &[],
        "a: CREATE TABLE t0 (id int PRIMARY KEY)\n\
         a: CREATE VIEW v0 AS SELECT 1 AS id\n\
         a: BEGIN\n\
         a: INSERT INTO t0 (id) SELECT id FROM v0\n\
         b: CREATE OR REPLACE VIEW v0 AS SELECT 2 AS id\n\
         audit on 2\n\
         a: COMMIT",
    );
}

#[test]
fn a_merge_meets_a_domain_and_a_gin_index() {
    let merge = "MERGE INTO t0 USING (SELECT 1 AS y) source ON id = y WHEN MATCHED THEN UPDATE SET i1 = 4 \
                 WHEN NOT MATCHED THEN INSERT (id) VALUES (y)";
    let script = format!(
        "a: CREATE DOMAIN d0 AS int\n\
         a: CREATE EXTENSION btree_gin\n\
         a: CREATE TABLE t0 (id int PRIMARY KEY, i1 d0)\n\
         a: CREATE INDEX x0 ON t0 USING gin (i1)\n\
         a: ALTER DOMAIN d0 SET DEFAULT 1\n\
         b: [prepared] {merge}\n\
         a: ALTER DOMAIN d0 ADD CONSTRAINT e0 CHECK (VALUE <> 4)\n\
         b: [prepared] {merge}\n\
         a: ALTER DOMAIN d0 DROP CONSTRAINT e0\n\
         b: [prepared] {merge}"
    );
    let tally = replay(&script);
    assert!(tally.failures.is_empty() && tally.undecided.is_empty(), "{tally}");
}

#[test]
fn joins_and_subqueries_that_are_linear_in_postgres_are_so_in_weir() {
    let mut pair = Pair::start(Path::new(env!("CARGO_BIN_EXE_weir")), "16MiB").unwrap();
    let round = weir_fuzzer::growth::play(&mut pair, 0).unwrap();
    assert!(round.failures.is_empty(), "{}", round.failures.join("\n\n"));
    assert!(round.compared >= 20, "{}", round.compared);
}
