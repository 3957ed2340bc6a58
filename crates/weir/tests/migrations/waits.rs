//! A migration waits for the open transactions that have used what it changes, and for no others.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use postgres::NoTls;
use weir_harness::{Cluster, Options, wait_for};

use crate::transactions::{codes, rows};
use crate::{cluster, code, connect, number};

const WAITING: &str = "SELECT count(*) FROM weir_migrations WHERE phase = 'waiting'";

/// Statements on a connection of their own.
pub struct Migrating {
    /// Whether it `waits` for something, or `passes`.
    pub conduct: &'static str,
    outcome: JoinHandle<String>,
}

impl Migrating {
    /// Sends `steps` one at a time. Returns once they have ended, or one of them waits.
    pub fn start(cluster: &Cluster, steps: &[&str]) -> Result<Migrating> {
        let (mut client, mut watcher) = (connect(cluster, 1)?, connect(cluster, 1)?);
        let steps = Vec::from_iter(steps.iter().map(|&step| step.to_owned()));
        let outcome =
            thread::spawn(move || code(steps.iter().try_for_each(|it| client.batch_execute(it))));
        let conduct = wait_for("the migration to end or to wait", || {
            if outcome.is_finished() {
                return Ok("passes");
            }
            ensure!(number(&mut watcher, WAITING)? > 0, "it is running");
            Ok("waits")
        })?;
        Ok(Migrating { conduct, outcome })
    }

    /// The outcome of the first step that failed.
    pub fn end(self) -> String {
        self.outcome.join().unwrap()
    }
}

pub const ORDERS: &str = "DROP TABLE IF EXISTS orders, old, new, archive;
    CREATE TABLE archive (id int PRIMARY KEY, total int);
    CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 10)";
pub const INSERT: &str = "INSERT INTO orders (id, total) VALUES (2, 20)";
pub const TOTALS: &str = "SELECT id, total FROM orders ORDER BY id";
pub const NEW_TABLE: &[&str] = &[
    "ALTER TABLE orders RENAME TO old",
    "CREATE TABLE orders (id int PRIMARY KEY, total bigint)",
    "INSERT INTO orders SELECT * FROM old",
];
pub const NEW_COLUMN: &[&str] = &[
    "ALTER TABLE orders RENAME total TO old",
    "ALTER TABLE orders ADD total bigint",
    "UPDATE orders SET total = old",
];
/// Into a table that is older than the writer, and key by key.
const IN_ADVANCE: &[&str] = &[
    "ALTER TABLE orders RENAME TO old",
    "INSERT INTO archive SELECT * FROM old WHERE id IN (1, 2)",
    "DROP TABLE old; ALTER TABLE archive RENAME TO orders",
];
/// With a backfill, after which it is published.
const INDEXED: &[&str] = &[
    "CREATE INDEX ON archive (total); ALTER TABLE orders RENAME TO old",
    "INSERT INTO archive TABLE old; ALTER TABLE archive RENAME TO orders",
];

/// Gives a successor the default and the foreign key of its original.
const RELINK: &str = "ALTER TABLE orders ALTER total SET DEFAULT 20,
    ADD FOREIGN KEY (total) REFERENCES totals ON UPDATE CASCADE ON DELETE CASCADE";

#[test]
fn an_open_write_is_in_the_table_or_the_column_that_replaces_its_own() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for steps in [NEW_TABLE, NEW_COLUMN, IN_ADVANCE, INDEXED] {
        for (write, expected) in [
            (INSERT, "1,10 2,20"),
            ("INSERT INTO orders VALUES (2, 20)", "1,10 2,20"),
            ("UPDATE orders SET total = 11", "1,11"),
        ] {
            admin.batch_execute(ORDERS)?;
            writer.batch_execute(&format!("BEGIN; {write}"))?;
            let migration = Migrating::start(&cluster, steps)?;
            assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{steps:?}");
            assert_eq!(rows(&mut admin, TOTALS)?, expected, "{write}, then {steps:?}");
        }
    }
    Ok(())
}

#[test]
fn so_are_the_rows_of_a_copy() -> Result<()> {
    let cluster = cluster()?;
    let (mut loader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for steps in [NEW_TABLE, NEW_COLUMN, IN_ADVANCE] {
        for begin in ["", "BEGIN; SELECT FROM orders WHERE id = 7"] {
            for mode in ["auto", "staged"] {
                admin.batch_execute(ORDERS)?;
                loader.batch_execute(&format!("SET weir.copy = '{mode}'"))?;
                loader.batch_execute(begin)?;
                let mut copy = loader.copy_in("COPY orders (id, total) FROM STDIN")?;
                let migration = Migrating::start(&cluster, steps)?;
                writeln!(copy, "2\t20")?;
                let outcomes = [code(copy.finish()), codes(&mut loader, "COMMIT"), migration.end()];
                let case = format!("{mode}: {begin}, then {steps:?}");
                assert_eq!(outcomes, ["ok"; 3], "{case}");
                assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20", "{case}");
            }
        }
    }
    Ok(())
}

#[test]
fn a_transaction_that_comes_to_a_table_after_its_rename_writes_the_new_one() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (drop_table, drop_column) = ("DROP TABLE old", "ALTER TABLE orders DROP old");
    for (steps, last) in
        [(NEW_TABLE, ""), (NEW_COLUMN, ""), (NEW_TABLE, drop_table), (NEW_COLUMN, drop_column)]
    {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute("BEGIN; INSERT INTO archive VALUES (5, 5)")?;
        steps.iter().chain([&last]).try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, &format!("{INSERT}; COMMIT")), "ok ok");
        assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20");
        assert_eq!(rows(&mut admin, "TABLE archive")?, "5,5");
    }
    Ok(())
}

#[test]
fn what_a_default_or_a_foreign_key_wrote_is_not_left_behind_by_a_copy() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let schema = format!(
        "DROP TABLE IF EXISTS totals CASCADE; {ORDERS};
         CREATE TABLE totals (n int PRIMARY KEY); INSERT INTO totals VALUES (10), (20);
         ALTER TABLE orders ALTER total SET DEFAULT 20,
           ADD FOREIGN KEY (total) REFERENCES totals ON UPDATE CASCADE ON DELETE CASCADE"
    );
    for (write, steps, expected) in [
        ("INSERT INTO orders (id) VALUES (2)", NEW_COLUMN, "1,10 2,20"),
        ("UPDATE totals SET n = 11 WHERE n = 10", NEW_COLUMN, "1,11"),
        ("DELETE FROM totals", NEW_TABLE, ""),
        ("TRUNCATE totals CASCADE", NEW_TABLE, ""),
    ] {
        let case = format!("{write}, then {steps:?}");
        admin.batch_execute(&schema)?;
        writer.batch_execute(&format!("BEGIN; {write}"))?;
        let migration = Migrating::start(&cluster, steps)?;
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{case}");
        assert_eq!(rows(&mut admin, TOTALS)?, expected, "{case}");
        // One that comes later moves past the rename.
        admin.batch_execute(&schema)?;
        writer.batch_execute("BEGIN; SAVEPOINT s; TABLE archive")?;
        steps.iter().chain([&RELINK]).try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, &format!("{write}; COMMIT")), "ok ok", "{case}");
        assert_eq!(rows(&mut admin, TOTALS)?, expected, "{case}");
    }
    Ok(())
}

#[test]
fn a_default_is_not_lost_with_a_column_that_has_been_replaced_and_dropped() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let set = "ALTER TABLE orders ALTER total SET DEFAULT 20";
    let steps = [NEW_COLUMN, &[set, "ALTER TABLE orders DROP old"]].concat();
    let insert = "INSERT INTO orders (id) VALUES (2)";
    for begin in ["BEGIN", "BEGIN; SAVEPOINT s"] {
        admin.batch_execute(&format!("{ORDERS}; {set}"))?;
        writer.batch_execute(&format!("{begin}; TABLE archive"))?;
        steps.iter().try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, &format!("{insert}; COMMIT")), "ok ok");
        assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20");
    }
    Ok(())
}

#[test]
fn the_copy_of_a_column_waits_for_the_writers_that_did_not_know_its_successor() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (add, drop) = ("ALTER TABLE orders ADD sum bigint", "ALTER TABLE orders DROP total");
    let copy = "UPDATE orders SET sum = total";
    let looked_up = "UPDATE orders SET sum = (SELECT total FROM orders o WHERE o.id = orders.id)";
    let through_archive = "UPDATE orders SET sum = a.total FROM archive a WHERE a.id = orders.id";
    let (chained, batch) = (format!("WITH u AS ({copy}) SELECT"), [add, copy, drop].join("; "));
    let recipes: [&[&str]; 8] = [
        &[add, copy, drop],
        &[add, "INSERT INTO archive SELECT id, total FROM orders", through_archive, drop],
        &[
            add,
            "UPDATE orders SET sum = total WHERE id = 1",
            "UPDATE orders SET sum = 20 WHERE id = 2",
            drop,
        ],
        &[add, looked_up, drop],
        &[add, &chained, drop],
        &[add, "BEGIN", copy, "COMMIT", drop],
        &["BEGIN", add, copy, drop, "COMMIT"],
        &[&batch],
    ];
    for steps in recipes {
        for (write, expected) in [
            ("INSERT INTO orders (id) VALUES (2)", "1,10 2,20"),
            (INSERT, "1,10 2,20"),
            ("UPDATE orders SET total = total + 1 WHERE id = 1", "1,11"),
        ] {
            let case = format!("{write}, then {steps:?}");
            admin.batch_execute(&format!(
                "{ORDERS}; ALTER TABLE orders ALTER total SET DEFAULT 20"
            ))?;
            writer.batch_execute(&format!("BEGIN; {write}"))?;
            let migration = Migrating::start(&cluster, steps)?;
            assert_eq!(migration.conduct, "waits", "{case}");
            assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{case}");
            assert_eq!(
                rows(&mut admin, "SELECT id, sum FROM orders ORDER BY id")?,
                expected,
                "{case}"
            );
        }
    }
    Ok(())
}

#[test]
fn a_copy_waits_whether_it_goes_by_a_test_an_upsert_or_another_table() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (add, drop) = ("ALTER TABLE orders ADD sum bigint", "ALTER TABLE orders DROP total");
    let tested = "UPDATE orders SET sum = 20 WHERE total = 20";
    let among = "UPDATE orders SET sum = 20 WHERE id IN (SELECT id FROM orders WHERE total = 20)";
    let upsert = "INSERT INTO orders (id, sum) SELECT id, total FROM orders
                  ON CONFLICT (id) DO UPDATE SET sum = excluded.sum";
    let side = "CREATE TABLE new (id int PRIMARY KEY REFERENCES orders, sum bigint)";
    let (apart, moved) =
        (side.replace("REFERENCES orders", ""), "INSERT INTO new SELECT id, total FROM orders");
    let recipes: [(&[&str], &str); 7] = [
        (&[add, tested, drop], "orders"),
        (&["BEGIN", add, tested, drop, "COMMIT"], "orders"),
        (&[add, among, drop], "orders"),
        (&[add, upsert, drop], "orders"),
        (&[side, moved, drop], "new"),
        (&["BEGIN", side, moved, drop, "COMMIT"], "new"),
        (&[&apart, add, moved, drop], "new"),
    ];
    for (steps, table) in recipes {
        admin.batch_execute(&format!("{ORDERS}; ALTER TABLE orders ALTER total SET DEFAULT 20"))?;
        writer.batch_execute("BEGIN; INSERT INTO orders (id) VALUES (2)")?;
        let migration = Migrating::start(&cluster, steps)?;
        assert_eq!(migration.conduct, "waits", "{steps:?}");
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{steps:?}");
        let copy = rows(&mut admin, &format!("SELECT sum FROM {table} WHERE id = 2"))?;
        assert_eq!(copy, "20", "{steps:?}");
    }
    Ok(())
}

#[test]
fn a_default_does_not_commit_once_its_column_has_another_name_and_another_default() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!(
        "{ORDERS}; ALTER TABLE orders ALTER total SET DEFAULT 20, ADD sum int"
    ))?;
    // What it has seen of the catalog keeps it from moving past the changes.
    writer.batch_execute("BEGIN; SELECT count(*) FROM pg_attribute; TABLE archive")?;
    admin.batch_execute("ALTER TABLE orders RENAME total TO old")?;
    admin.batch_execute("ALTER TABLE orders ALTER old DROP DEFAULT")?;
    admin.batch_execute("UPDATE orders SET sum = old")?;
    codes(&mut writer, "INSERT INTO orders (id) VALUES (2); COMMIT");
    assert_eq!(rows(&mut admin, "SELECT id FROM orders WHERE sum IS DISTINCT FROM old")?, "");
    Ok(())
}

#[test]
fn no_row_comes_with_an_old_default_once_its_change_has_returned() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let set = "ALTER TABLE orders ALTER total SET DEFAULT 30";
    let indexed = format!("{set}; CREATE INDEX ON orders (total)");
    for change in [set, "ALTER TABLE orders ALTER total DROP DEFAULT", &indexed] {
        for (write, conduct, expected) in [
            ("INSERT INTO orders (id) VALUES (2)", "waits", "1,10 2,20"),
            ("UPDATE orders SET total = DEFAULT", "waits", "1,20"),
            (INSERT, "waits", "1,10 2,20"),
            ("TABLE archive", "passes", "1,10"),
        ] {
            let case = format!("{write}, then {change}");
            admin.batch_execute(&format!(
                "{ORDERS}; ALTER TABLE orders ALTER total SET DEFAULT 20"
            ))?;
            writer.batch_execute(&format!("BEGIN; {write}"))?;
            let migration = Migrating::start(&cluster, &[change])?;
            assert_eq!(migration.conduct, conduct, "{case}");
            assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{case}");
            assert_eq!(rows(&mut admin, TOTALS)?, expected, "{case}");
        }
    }
    Ok(())
}

#[test]
fn setting_a_column_to_its_default_is_a_write_to_that_column() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    writer.batch_execute("BEGIN; TABLE archive")?;
    NEW_COLUMN.iter().try_for_each(|step| admin.batch_execute(step))?;
    assert_eq!(codes(&mut writer, "UPDATE orders SET total = DEFAULT; COMMIT"), "ok ok");
    assert_eq!(rows(&mut admin, TOTALS)?, "1,null");
    Ok(())
}

#[test]
fn a_transaction_that_cascades_into_a_table_after_its_rename_commits() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    admin.batch_execute(
        "CREATE TABLE lines (id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE);
         INSERT INTO lines VALUES (1)",
    )?;
    writer.batch_execute("BEGIN; TABLE archive")?;
    admin.batch_execute("ALTER TABLE lines RENAME TO items")?;
    assert_eq!(codes(&mut writer, "DELETE FROM orders; COMMIT"), "ok ok");
    assert_eq!(rows(&mut admin, "TABLE items")?, "");
    Ok(())
}

#[test]
fn a_role_holds_up_no_change_by_setting_its_own_password() -> Result<()> {
    let cluster = cluster()?;
    let mut web = as_new_role(&cluster)?;
    let work = format!(
        "BEGIN; ALTER ROLE web PASSWORD 'x'; SAVEPOINT s; SELECT nothing; ROLLBACK TO s; {INSERT}"
    );
    assert_eq!(codes(&mut web, &work), "ok ok ok 42703 ok ok");
    for change in ["CREATE TABLE new (id int PRIMARY KEY)", "REVOKE ALL ON orders FROM web"] {
        let migration = Migrating::start(&cluster, &[change])?;
        assert_eq!(migration.conduct, "passes", "{change}");
        assert_eq!(migration.end(), "ok");
    }
    Ok(())
}

/// A connection of the role `web`, which may use the tables of [`ORDERS`] and is no superuser.
fn as_new_role(cluster: &Cluster) -> Result<postgres::Client> {
    let grant = "CREATE ROLE web LOGIN; GRANT ALL ON orders, archive TO web";
    connect(cluster, 0)?.batch_execute(&format!("{ORDERS}; {grant}"))?;
    let address = cluster.workers[0].sql();
    Ok(postgres::Client::connect(&format!("postgresql://web@{address}/weir"), NoTls)?)
}

#[test]
fn a_transaction_that_has_read_the_catalog_keeps_seeing_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    let old = "SELECT count(*) FROM pg_class WHERE relname = 'old'";
    writer.batch_execute(&format!("BEGIN; {old}"))?;
    NEW_TABLE.iter().try_for_each(|step| admin.batch_execute(step))?;
    writer.batch_execute(INSERT)?;
    assert_eq!(number(&mut writer, old)?, 0);
    writer.batch_execute("CREATE TABLE new (id int PRIMARY KEY)")?;
    assert_eq!(
        rows(&mut writer, "SELECT relname FROM pg_class WHERE relname IN ('old', 'new')")?,
        "new"
    );
    assert_eq!(codes(&mut writer, "COMMIT"), "ok");
    assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20");
    // One that cannot write finds the tables as the catalog has shown them.
    admin.batch_execute(ORDERS)?;
    writer.batch_execute(&format!("BEGIN READ ONLY; {old}"))?;
    NEW_TABLE.iter().chain([&INSERT]).try_for_each(|step| admin.batch_execute(step))?;
    assert_eq!(rows(&mut writer, TOTALS)?, "1,10");
    Ok(())
}

#[test]
fn migrations_end_among_transactions_that_always_overlap_and_fail_none() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute(ORDERS)?;
    let is_over = AtomicBool::new(false);
    let write = |worker: usize| -> Result<i64> {
        let (mut client, mut count) = (connect(&cluster, worker)?, 0);
        while !is_over.load(Ordering::Relaxed) {
            count += 1;
            client.batch_execute("BEGIN")?;
            client.batch_execute(&format!("INSERT INTO orders (id) VALUES ({count}0{worker})"))?;
            client.batch_execute("SELECT pg_sleep(0.05); COMMIT")?;
        }
        Ok(count)
    };
    let written = thread::scope(|scope| {
        let writers = [0, 1, 2].map(|worker| scope.spawn(move || write(worker)));
        let migrated = (0..3).try_for_each(|n| {
            admin.batch_execute(&format!(
                "ALTER TABLE orders ADD c{n} int; UPDATE orders SET c{n} = 1;
                 ALTER TABLE orders ALTER c{n} SET DEFAULT 2"
            ))
        });
        is_over.store(true, Ordering::Relaxed);
        let written: Result<i64> = writers.into_iter().map(|it| it.join().unwrap()).sum();
        migrated.map(|()| written)
    })??;
    assert_eq!(number(&mut admin, "SELECT count(c0 + c1 + c2) FROM orders")?, written + 1);
    Ok(())
}

#[test]
fn a_wait_holds_up_nobody_else_and_can_be_stopped() -> Result<()> {
    let cluster = cluster()?;
    let (mut idle, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    admin.batch_execute(ORDERS)?;
    idle.batch_execute(&format!("BEGIN; {INSERT}"))?;
    for (limit, expected) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
        let rename = format!("SET {limit} = 400; {}; RESET {limit}", NEW_TABLE[0]);
        assert_eq!(codes(&mut admin, &rename), format!("ok {expected} ok"));
    }
    wait_for("them to be gone", || {
        ensure!(number(&mut admin, WAITING)? == 0, "one is left");
        Ok(())
    })?;
    let migration = Migrating::start(&cluster, NEW_TABLE)?;
    let others = "BEGIN; INSERT INTO orders VALUES (3, 30); COMMIT; TABLE orders";
    assert_eq!(codes(&mut admin, others), "ok ok ok ok");
    assert_eq!(rows(&mut admin, "SELECT objects, phase FROM weir_migrations")?, "old,waiting");
    let id = number(&mut admin, "SELECT id FROM weir_migrations")?;
    admin.batch_execute(&format!("CALL weir_cancel_migration({id})"))?;
    assert_eq!([migration.end(), codes(&mut idle, "COMMIT")], ["57014", "ok"]);
    assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20 3,30");
    Ok(())
}

#[test]
fn a_load_queues_behind_a_change_that_waits_for_another() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    first.batch_execute(ORDERS)?;
    let load = |client: &mut postgres::Client, id: u32| {
        client.batch_execute("SET weir.copy = 'staged'").unwrap();
        code(client.copy_in("COPY orders (id) FROM STDIN").and_then(|mut copy| {
            writeln!(copy, "{id}").unwrap();
            copy.finish()
        }))
    };
    first.batch_execute("BEGIN")?;
    assert_eq!(load(&mut first, 2), "ok");
    let add = "ALTER TABLE orders ADD note text";
    assert_eq!(codes(&mut second, &format!("SET lock_timeout = 200; {add}")), "ok 55P03");
    let mut admin = connect(&cluster, 1)?;
    let token = admin.cancel_token();
    let cancelled = thread::spawn(move || codes(&mut admin, add));
    wait_for("the change to wait", || {
        ensure!(number(&mut second, WAITING)? > 0, "it is not declared");
        Ok(())
    })?;
    assert_eq!(load(&mut second, 3), "55P03");
    token.cancel_query(NoTls)?;
    assert_eq!([cancelled.join().unwrap(), codes(&mut first, "COMMIT")], ["57014", "ok"]);
    Ok(())
}

#[test]
fn a_load_that_has_queued_behind_a_rename_goes_by_the_new_names() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let rename = "ALTER TABLE t RENAME x TO y";
    let swap = "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY, x int)";
    for begin in ["BEGIN; TABLE other", "BEGIN", ""] {
        for (change, list, outcome, after) in [
            (rename, "", "ok", "1,1 2,2"),
            (rename, "(id, x)", "42703", "1,1"),
            (swap, "", "ok", "2,2"),
        ] {
            admin.batch_execute(
                "DROP TABLE IF EXISTS t, old, other, busy; CREATE TABLE t (id int PRIMARY KEY, x int);
                 CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE busy (id int PRIMARY KEY)",
            )?;
            // The check makes it a migration that is declared at once, and whose publication waits for the insert.
            first.batch_execute("BEGIN; INSERT INTO t VALUES (1, 1)")?;
            let checked = format!("{change}; ALTER TABLE busy ADD CHECK (id > 0)");
            let migration = Migrating::start(&cluster, &[&checked])?;
            let mut second = connect(&cluster, 2)?;
            second.batch_execute("SET weir.copy = 'staged'")?;
            second.batch_execute(begin)?;
            let loading = thread::spawn(move || {
                let loaded =
                    second.copy_in(&format!("COPY t {list} FROM STDIN")).and_then(|mut copy| {
                        writeln!(copy, "2\t2").unwrap();
                        copy.finish()
                    });
                code(loaded.and_then(|_| second.batch_execute("COMMIT")))
            });
            // A load that comes too late to queue has the same outcome.
            admin.batch_execute("SELECT pg_sleep(0.5)")?;
            first.batch_execute("COMMIT")?;
            let case = format!("{begin}; COPY t {list}, behind {change}");
            assert_eq!(migration.end(), "ok", "{case}");
            assert_eq!(loading.join().unwrap(), outcome, "{case}");
            assert_eq!(rows(&mut admin, "SELECT * FROM t ORDER BY id")?, after, "{case}");
        }
    }
    Ok(())
}

#[test]
fn a_check_has_memory_though_open_transactions_hold_all_that_statements_may() -> Result<()> {
    let options = Options { voters: 1, workers: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(Options { memory: "256MiB".into(), ..options })?;
    let mut admin = connect(&cluster, 0)?;
    admin.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(1, 20000);
         CREATE TABLE c (id int PRIMARY KEY, p int); CREATE INDEX ON c (p);
         CREATE TABLE ballast (id int PRIMARY KEY, body text)",
    )?;
    admin.batch_execute("INSERT INTO c SELECT id, id FROM p")?;
    let mut open = Vec::new();
    for size in [4_000_000, 500_000, 50_000, 5_000] {
        let fill = format!("BEGIN; INSERT INTO ballast VALUES (1, repeat('x', {size}))");
        for _ in 0..25 {
            let writer = open.push_mut(connect(&cluster, 0)?);
            writer.batch_execute("SET statement_timeout = '1s'")?;
            if writer.batch_execute(&fill).is_err() {
                break;
            }
        }
    }
    let add = "SET statement_timeout = '60s'; ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p";
    assert_eq!(codes(&mut admin, add), "ok ok");
    Ok(())
}

#[test]
fn two_additions_to_a_row_commit_whatever_migration_overlaps_them() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{ORDERS}; INSERT INTO orders VALUES (2, 10)"))?;
    let add = "UPDATE orders SET total = total + 1 WHERE id = 1";
    for (change, outcome) in [
        ("ALTER TABLE orders ADD CHECK (total < 0)", "23514"),
        ("ALTER TABLE orders ADD x int DEFAULT 1 UNIQUE", "23505"),
        ("SELECT 1", "ok"),
        ("ALTER TABLE orders ADD x int DEFAULT 1", "ok"),
        ("CREATE TABLE new (id int PRIMARY KEY REFERENCES orders)", "ok"),
    ] {
        writer.batch_execute(&format!("BEGIN; {add}"))?;
        let rival = behind_a_row(&cluster, add)?;
        let migration = Migrating::start(&cluster, &[change])?;
        let ends = [codes(&mut writer, "COMMIT"), rival.join().unwrap(), migration.end()];
        assert_eq!(ends, ["ok", "ok", outcome], "{change}");
    }
    assert_eq!(rows(&mut admin, "SELECT total FROM orders WHERE id = 1")?, "20");
    // A write that has waited keeps the holder's values of other columns, and a new constraint is checked against it.
    for (others, outcome, expected) in [
        ("UPDATE orders SET x = 2 WHERE id = 1; COMMENT ON TABLE new IS ''", "ok ok", "21,2"),
        (
            "UPDATE orders SET total = total - 12 WHERE id = 1; ALTER TABLE orders ADD UNIQUE (total)",
            "ok 23505",
            "10,2",
        ),
    ] {
        writer.batch_execute(&format!("BEGIN; {add}"))?;
        let rival = behind_a_row(&cluster, others)?;
        let ends = [codes(&mut writer, "COMMIT"), rival.join().unwrap()];
        assert_eq!(ends, ["ok", outcome], "{others}");
        assert_eq!(rows(&mut admin, "SELECT total, x FROM orders WHERE id = 1")?, expected);
    }
    Ok(())
}

/// Sends `statements` from a thread, and returns once one of them waits for a row.
fn behind_a_row(cluster: &Cluster, statements: &'static str) -> Result<JoinHandle<String>> {
    let (mut client, mut watcher) = (connect(cluster, 1)?, connect(cluster, 1)?);
    let outcome = thread::spawn(move || codes(&mut client, statements));
    wait_for("it to wait", || {
        ensure!(number(&mut watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted")? > 0);
        Ok(())
    })?;
    Ok(outcome)
}

#[test]
fn a_sequence_that_is_being_dropped_never_starts_over() -> Result<()> {
    let cluster = cluster()?;
    let mut writer = connect(&cluster, 0)?;
    writer.batch_execute(
        "CREATE SEQUENCE s; CREATE TABLE invoices (id int PRIMARY KEY, n bigint DEFAULT nextval('s'));
         INSERT INTO invoices (id) VALUES (1)",
    )?;
    // More have come and gone than the cluster remembers.
    for verb in ["CREATE", "DROP"] {
        writer.batch_execute(&String::from_iter(
            (0..260).map(|n| format!("{verb} SEQUENCE s{n};")),
        ))?;
    }
    writer.batch_execute("BEGIN; INSERT INTO invoices VALUES (2, -1)")?;
    let migration = Migrating::start(&cluster, &["DROP SEQUENCE s CASCADE"])?;
    assert_eq!(migration.conduct, "waits");
    writer.batch_execute("INSERT INTO invoices (id) VALUES (3); COMMIT")?;
    assert_eq!(migration.end(), "ok");
    assert_eq!(rows(&mut writer, "SELECT n FROM invoices ORDER BY id")?, "1 -1 2");
    Ok(())
}

#[test]
fn a_truncate_that_was_rolled_back_lets_no_migration_fail_its_transaction() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    for (level, conduct) in [("SERIALIZABLE", "waits"), ("READ COMMITTED", "passes")] {
        admin.batch_execute(ORDERS)?;
        let undone =
            format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT s; TRUNCATE orders; ROLLBACK TO s");
        writer.batch_execute(&undone)?;
        admin.batch_execute("BEGIN; ALTER TABLE orders ADD x int")?;
        assert_eq!(codes(&mut writer, &format!("{INSERT}; COMMIT")), "ok ok", "{level}");
        admin.batch_execute("COMMIT")?;

        writer.batch_execute(&undone)?;
        let drop = "DROP TABLE IF EXISTS orders";
        if conduct == "passes" {
            admin.batch_execute(drop)?;
        }
        let migration = Migrating::start(&cluster, &[drop])?;
        assert_eq!(migration.conduct, conduct);
        assert_eq!(
            codes(&mut writer, "INSERT INTO archive VALUES (1); COMMIT"),
            "ok ok",
            "{level}"
        );
        assert_eq!(migration.end(), "ok");
    }
    Ok(())
}

#[test]
fn a_copy_is_not_taken_for_the_next_try_of_a_migration_that_has_lost() -> Result<()> {
    let cluster = cluster()?;
    let (mut loader, mut other) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    loader.batch_execute(&format!("{ORDERS}; SET weir.copy = 'staged'"))?;
    loader.batch_execute("BEGIN; TABLE archive; ALTER TABLE orders ADD x int")?;
    other.batch_execute("INSERT INTO archive VALUES (1)")?;
    assert_eq!(codes(&mut loader, "COMMIT"), "40001");
    // It would wait for this reader, and could then be the victim of a deadlock.
    other.batch_execute("BEGIN; TABLE orders")?;
    loader.batch_execute("SET lock_timeout = '30s'")?;
    let mut copy = loader.copy_in("COPY orders FROM STDIN CSV")?;
    copy.write_all(b"2,20\n")?;
    assert_eq!(copy.finish()?, 1);
    Ok(())
}

#[test]
fn a_long_default_does_not_make_an_open_write_too_large() -> Result<()> {
    let cluster = cluster()?;
    let mut writer = connect(&cluster, 0)?;
    writer.batch_execute(ORDERS)?;
    writer.batch_execute("BEGIN; INSERT INTO archive SELECT generate_series(1, 2000)")?;
    let add = format!("ALTER TABLE archive ADD note text DEFAULT '{}'", "x".repeat(40_000));
    let migration = Migrating::start(&cluster, &[&add])?;
    assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"]);
    Ok(())
}

#[test]
fn a_statement_that_is_waiting_outlives_any_worker() -> Result<()> {
    let mut cluster = cluster()?;
    let (mut writer, mut watcher) = (connect(&cluster, 2)?, connect(&cluster, 2)?);
    let added = "ALTER TABLE orders ADD CHECK (id > 0), ADD x int";
    // The second has work to do when its turn has come, and finds the table altered by then.
    for (victim, work, change, query) in [
        (1, INSERT, NEW_TABLE[0], "TABLE old"),
        (0, &format!("{INSERT}; ALTER TABLE orders ADD y int"), added, "SELECT x, y FROM orders"),
    ] {
        watcher.batch_execute(ORDERS)?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        let mut admin = connect(&cluster, victim)?;
        let statement = thread::spawn(move || code(admin.batch_execute(change)));
        wait_for("it to wait", || {
            ensure!(number(&mut watcher, WAITING)? > 0, "it is not declared");
            Ok(())
        })?;
        cluster.workers[victim].kill()?;
        assert_ne!(statement.join().unwrap(), "ok");
        assert_eq!(codes(&mut writer, "COMMIT"), "ok");
        let changed = wait_for("the change", || Ok(watcher.query(query, &[])?))?;
        assert_eq!(changed.len(), 2);
        cluster.workers[victim].start()?;
        cluster.wait_healthy()?;
    }
    Ok(())
}

#[test]
fn so_does_one_that_other_changes_overtook_as_it_began_to_wait() -> Result<()> {
    let mut cluster = cluster()?;
    let (mut writer, mut watcher) = (connect(&cluster, 2)?, connect(&cluster, 2)?);
    watcher.batch_execute(ORDERS)?;
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    let (mut admin, mut count) = (connect(&cluster, 1)?, 0);
    let statement = thread::spawn(move || code(admin.batch_execute(NEW_TABLE[0])));
    wait_for("it to wait", || {
        count += 1;
        watcher.batch_execute(&format!("CREATE SEQUENCE s{count}"))?;
        ensure!(number(&mut watcher, WAITING)? > 0, "it is not declared");
        Ok(())
    })?;
    cluster.workers[1].kill()?;
    assert_ne!(statement.join().unwrap(), "ok");
    assert_eq!(codes(&mut writer, "COMMIT"), "ok");
    assert_eq!(wait_for("the change", || Ok(watcher.query("TABLE old", &[])?))?.len(), 2);
    Ok(())
}

#[test]
fn so_does_one_that_waits_for_another_migration() -> Result<()> {
    let mut cluster = cluster()?;
    let mut watcher = connect(&cluster, 2)?;
    crate::load(&mut watcher, 20_000)?;
    let (_, _, index) = crate::stalled(&cluster, "CREATE INDEX i ON t (a)")?;
    let rename = Migrating::start(&cluster, &["ALTER TABLE t RENAME a TO c"])?;
    assert_eq!(rename.conduct, "waits");
    cluster.workers[1].kill()?;
    assert_ne!(rename.end(), "ok");
    let unlimited = "ALTER SYSTEM SET weir.max_backfill_rate = 0";
    wait_for("the setting", || Ok(watcher.batch_execute(unlimited)?))?;
    assert_eq!(index.join().unwrap(), "ok");
    let count = "SELECT count(*) FROM t WHERE c = 7";
    assert_eq!(wait_for("the rename", || number(&mut watcher, count))?, 400);
    Ok(())
}

#[test]
fn a_publication_that_waits_heeds_the_lock_timeout() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    admin.batch_execute("SET lock_timeout = 100")?;
    assert_eq!(code(admin.batch_execute(INDEXED[0])), "55P03");
    assert_eq!(codes(&mut writer, "COMMIT"), "ok");
    assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20");
    Ok(())
}
