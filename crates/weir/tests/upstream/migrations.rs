//! Random migrations at the upstream, from few names, with backlogs, broken connections and restarts.
//!
//! `SEED` chooses them, and `MIGRATIONS` says how many.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_harness::{PATIENCE, connect};

use crate::{Pair, answer};

const TABLES: [&str; 4] = ["s", "t", "u", "v"];
const COLUMNS: [&str; 4] = ["a", "b", "c", "d"];
const LABELS: [&str; 4] = ["'1'", "'2'", "'3'", "'4'"];
const TYPES: [&str; 5] = ["int", "text", "varchar(5)", "e", "f"];

/// `T` and `U` stand for tables, `C` and `D` for columns, `L` and `M` for values, `Y` for a type, and `N` for a new number.
const STEPS: [&str; 36] = [
    "CREATE TABLE $T (id serial PRIMARY KEY, $C $Y); INSERT INTO $T ($C) VALUES ($L)",
    "CREATE TABLE $T (id serial, $C $Y)",
    "CREATE TABLE $T (id serial, $C $Y) PARTITION BY RANGE (id); CREATE TABLE p$N ($C $Y, id int NOT NULL);
     ALTER TABLE $T ATTACH PARTITION p$N FOR VALUES FROM (0) TO (MAXVALUE)",
    "CREATE TABLE p$N PARTITION OF $T FOR VALUES FROM (-$N) TO (1 - $N)",
    "CREATE TABLE p$N PARTITION OF $T FOR VALUES FROM (-$N) TO (1 - $N); INSERT INTO $T VALUES (-$N)",
    "DROP TABLE $T",
    "ALTER TABLE $T RENAME TO $U",
    "ALTER TABLE $T RENAME TO x; ALTER TABLE $U RENAME TO $T; ALTER TABLE x RENAME TO $U",
    "ALTER TABLE $T RENAME TO $U; CREATE TABLE $T (id serial PRIMARY KEY)",
    "ALTER TABLE $T SET SCHEMA o; INSERT INTO o.$T DEFAULT VALUES; ALTER TABLE o.$T SET SCHEMA public",
    "ALTER TABLE $T ADD $C $Y",
    "ALTER TABLE $T ADD $C $Y DEFAULT $L",
    "ALTER TABLE $T ADD $C $Y NOT NULL DEFAULT $L",
    "ALTER TABLE $T ADD $C $Y; UPDATE $T SET $C = $L",
    "ALTER TABLE $T ADD $C int GENERATED ALWAYS AS (id % 3 + 1) STORED",
    "ALTER TABLE $T DROP $C",
    "ALTER TABLE $T DROP $C, ADD $C $Y",
    "ALTER TABLE $T RENAME $C TO $D",
    "ALTER TABLE $T RENAME $C TO $D; ALTER TABLE $T ADD $C $Y",
    "ALTER TABLE $T RENAME $C TO x; ALTER TABLE $T RENAME $D TO $C; ALTER TABLE $T RENAME x TO $D",
    "ALTER TABLE $T ALTER $C DROP DEFAULT, ALTER $C TYPE text",
    "ALTER TABLE $T ALTER $C DROP DEFAULT, ALTER $C TYPE $Y USING $L",
    "ALTER TABLE $T ALTER $C DROP NOT NULL",
    "ALTER TABLE $T ALTER $C DROP EXPRESSION",
    "ALTER TABLE $T DROP CONSTRAINT $U_pkey",
    "ALTER TABLE $T ADD PRIMARY KEY (id)",
    "ALTER TABLE $T ADD UNIQUE ($C, id)",
    "ALTER TABLE $T ADD CHECK (id <> 0 OR $C IS NULL)",
    "ALTER INDEX $T_pkey RENAME TO $U_pkey",
    "CREATE UNIQUE INDEX $U_$D ON $T ((id + 1), $C)",
    "DROP INDEX $U_$D",
    "TRUNCATE $T",
    "ALTER TYPE $Y ADD VALUE $L BEFORE $M",
    "ALTER TYPE $Y RENAME VALUE $L TO $M",
    "ALTER TYPE e RENAME VALUE $L TO 'x'; ALTER TYPE e RENAME VALUE $M TO $L; ALTER TYPE e RENAME VALUE 'x' TO $M",
    "ALTER TYPE e RENAME TO x; ALTER TYPE f RENAME TO e; ALTER TYPE x RENAME TO f",
];
const WRITES: [&str; 4] = [
    "INSERT INTO $T DEFAULT VALUES",
    "INSERT INTO $T ($C) VALUES ($L), ($M)",
    "UPDATE $T SET $C = $L WHERE id % 2 = $N % 2",
    "DELETE FROM $T WHERE id % 5 = $N % 5",
];
const ROOTS: &str = "FROM pg_class c WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND NOT relispartition";

fn draw(random: &mut StdRng, templates: &[&str], table: &str) -> String {
    let sql = templates.choose(random).unwrap().replace("$T", table);
    let sql = sql.replace("$N", &random.random_range(1..1_000_000).to_string());
    let pools: [(_, &[&str]); 6] = [
        ("$U", &TABLES),
        ("$C", &COLUMNS),
        ("$D", &COLUMNS),
        ("$L", &LABELS),
        ("$M", &LABELS),
        ("$Y", &TYPES),
    ];
    pools.iter().fold(sql, |sql, (name, pool)| sql.replace(name, pool.choose(random).unwrap()))
}

/// Runs `sql`, which may make no sense, but must neither fail nor stall because of Weir. Says whether it has succeeded.
fn attempt(client: &mut postgres::Client, sql: &str) -> bool {
    let Err(error) = answer(client, sql) else { return true };
    let is_harm = error.code().code() == "55P03"
        || error.to_string().to_lowercase().contains("replica identity");
    assert!(!is_harm, "{sql}: {error}");
    false
}

/// Commits one transaction of a few steps, mostly on one table, with writes in between.
fn migrate(pair: &mut Pair, random: &mut StdRng) {
    let (mut table, mut steps) = (TABLES.choose(random).unwrap(), random.random_range(1..=4));
    pair.there("BEGIN");
    while steps > 0 {
        let is_step = random.random_bool(0.6);
        let sql = draw(random, if is_step { &STEPS } else { &WRITES }, table);
        pair.there("SAVEPOINT step");
        if attempt(&mut pair.upstream, &format!("{sql}; RELEASE step")) {
            println!("{sql};");
            steps -= i32::from(is_step);
        } else {
            pair.there("ROLLBACK TO step; RELEASE step");
        }
        if random.random_bool(0.1) {
            table = TABLES.choose(random).unwrap();
        }
    }
    pair.there("COMMIT");
    println!("COMMIT;");
}

/// Writes to the upstream until the other end of `stop` is dropped.
fn write(address: SocketAddr, mut random: StdRng, stop: mpsc::Receiver<()>) {
    let mut client = connect(address).unwrap();
    client
        .batch_execute(&format!(
            "SET lock_timeout = {}; SET deadlock_timeout = 50",
            PATIENCE.as_millis()
        ))
        .unwrap();
    while stop.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
        let table = TABLES.choose(&mut random).unwrap();
        attempt(&mut client, &draw(&mut random, &WRITES, table));
    }
}

/// Compares every table, and the view that was made of it under whichever name it had. `viewed` has their oids.
fn compare(pair: &mut Pair, viewed: &mut BTreeSet<String>) {
    let tables = pair.there(&format!("SELECT oid, relname {ROOTS}"));
    let tables = Vec::from_iter(tables.lines().map(|line| line.split_once('|').unwrap()));
    // A name that Weir has yet to hear of may be refused, but no answer may differ.
    for (oid, name) in &tables {
        for ours in [format!("TABLE of_{oid}"), format!("SELECT id FROM {name}")] {
            if let Ok(first) = answer(&mut pair.weir, &ours) {
                assert_eq!(first, pair.there(&format!("SELECT id FROM {name}")), "{ours}");
            }
        }
    }
    pair.here(&format!("SET statement_timeout = {}", PATIENCE.as_millis()));
    pair.here("ALTER SUBSCRIPTION site REFRESH PUBLICATION");
    for (oid, name) in &tables {
        pair.assert_same(&[name]);
        if viewed.insert(oid.to_string()) {
            pair.here(&format!("CREATE VIEW of_{oid} AS SELECT id FROM {name}"));
        }
        assert_eq!(
            pair.here(&format!("TABLE of_{oid}")),
            pair.there(&format!("SELECT id FROM {name}")),
            "the view of {name}"
        );
    }
    for gone in viewed.extract_if(.., |it| tables.iter().all(|(oid, _)| oid != it)) {
        pair.here(&format!("DROP VIEW of_{gone}"));
    }
    println!("-- compared");
}

#[test]
fn random_migrations_leave_equal_tables_and_lose_nothing_at_the_cutover() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (random, mut left) =
        (&mut StdRng::seed_from_u64(number("SEED", 1)), number("MIGRATIONS", 60));
    let mut pair = Pair::managing(
        "CREATE SCHEMA o; CREATE TYPE e AS ENUM ('1', '2'); CREATE TYPE f AS ENUM ('3', '1')",
    );
    let mut viewed = BTreeSet::new();
    pair.there(&format!("SET lock_timeout = {}", PATIENCE.as_millis()));
    while left > 0 {
        let (count, fault) = (random.random_range(1..=4).min(left), random.random_range(0..10));
        println!("-- fault {fault}");
        std::thread::scope(|scope| {
            let ((_writing, stop), address, own) =
                (mpsc::channel(), pair.postgres.sql(), StdRng::from_rng(random));
            scope.spawn(move || write(address, own, stop));
            let mut some = |pair: &mut Pair| {
                for _ in 0..count {
                    migrate(pair, random);
                    std::thread::sleep(Duration::from_millis(random.random_range(0..150)));
                }
            };
            if fault == 0 { pair.while_away(some) } else { some(&mut pair) }
        });
        if fault == 1 {
            pair.there("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'weir'");
        }
        compare(&mut pair, &mut viewed);
        left -= count;
    }
    let names = pair.there(&format!("SELECT 'public.' || relname {ROOTS}"));
    pair.await_answer("SELECT name FROM weir_subscription_tables", &names);
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_alike(&[
        &format!("SELECT conrelid::regclass::text, conname, contype, convalidated FROM pg_constraint WHERE contype <> 'n' AND conname NOT LIKE '%partition_bounds' AND conrelid IN (SELECT oid {ROOTS})"),
        &format!("SELECT indrelid::regclass::text, indexrelid::regclass::text, indisunique FROM pg_index WHERE indrelid IN (SELECT oid {ROOTS})"),
    ]);
    for name in names.lines() {
        pair.assert_alike(&[&format!("INSERT INTO {name} DEFAULT VALUES RETURNING *")]);
        // No partition takes this.
        pair.assert_alike(&[&format!("INSERT INTO {name} (id) VALUES (-2000000)")]);
    }
    pair.cluster.check_alive().unwrap();
}
