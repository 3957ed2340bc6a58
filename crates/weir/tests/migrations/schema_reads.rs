//! A step that is guarded by a look at the schema runs once.

use std::io::Write;

use anyhow::Result;

use crate::transactions::{codes, rows};
use crate::{cluster, connect};

const PRICES: &str = "DROP TABLE IF EXISTS t, done; CREATE TABLE t (id int PRIMARY KEY, price int);
    INSERT INTO t VALUES (1, 7), (2, 7)";
const LOOKS: [&str; 2] = [
    "SELECT count(*) = 0 FROM pg_tables WHERE tablename = 'done'",
    "SELECT to_regclass('done') IS NULL",
];

#[test]
fn a_serializable_writer_has_no_rows_that_are_newer_than_the_schema_that_it_saw() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for look in LOOKS {
        for more in ["", "ALTER TABLE t ADD note text"] {
            for (id, outcome, prices) in [(1, "ok 40001", "700 7"), (2, "ok ok", "700 700")] {
                first.batch_execute(PRICES)?;
                second.batch_execute("BEGIN")?;
                assert_eq!(rows(&mut second, look)?, "t");
                first.batch_execute(&format!(
                    "UPDATE t SET price = 700 WHERE id = 1; CREATE TABLE done (); {more}"
                ))?;
                let step = format!("UPDATE t SET price = price * 100 WHERE id = {id}; COMMIT");
                assert_eq!(codes(&mut second, &step), outcome, "{look}; {more}");
                assert_eq!(rows(&mut second, "SELECT price FROM t ORDER BY id")?, prices);
            }
        }
    }
    Ok(())
}

#[test]
fn at_read_committed_a_query_of_no_table_sees_the_latest_schema() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut reader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{PRICES}; CREATE SEQUENCE s; CREATE DOMAIN d AS int"))?;
    reader.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE t")?;
    admin.batch_execute("CREATE TABLE done ()")?;
    assert_eq!(rows(&mut reader, LOOKS[1])?, "f");
    admin.batch_execute("ALTER SEQUENCE s RENAME TO old; CREATE SEQUENCE s")?;
    reader.batch_execute("SELECT setval('s', 500)")?;
    assert_eq!(rows(&mut admin, "SELECT nextval('s')")?, "501");
    admin.batch_execute("ALTER DOMAIN d ADD CHECK (VALUE > 0)")?;
    assert_eq!(codes(&mut reader, "SELECT (-1)::d"), "23514");
    Ok(())
}

#[test]
fn an_error_a_label_or_a_privilege_is_a_look_too() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    first.batch_execute(
        "CREATE TYPE unit AS ENUM ('dollars'); CREATE ROLE shop; CREATE ROLE paid",
    )?;
    for (look, mark) in [
        ("TABLE done", "CREATE TABLE done ()"),
        ("SELECT enum_range(NULL::unit)", "ALTER TYPE unit ADD VALUE 'cents'"),
        ("SELECT pg_has_role('shop', 'paid', 'MEMBER')", "GRANT paid TO shop"),
    ] {
        first.batch_execute(PRICES)?;
        codes(&mut second, &format!("BEGIN; SAVEPOINT s; {look}; ROLLBACK TO s"));
        first.batch_execute(&format!("UPDATE t SET price = 700; {mark}"))?;
        assert_eq!(
            codes(&mut second, "UPDATE t SET price = price * 100; COMMIT"),
            "ok 40001",
            "{look}"
        );
    }
    Ok(())
}

#[test]
fn no_reader_commits_with_a_migrations_rows_but_without_its_schema() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut reader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for look in LOOKS {
        for (begin, price, outcome) in [("BEGIN", "700", "40001"), ("BEGIN READ ONLY", "7", "ok")] {
            admin.batch_execute(PRICES)?;
            reader.batch_execute(&format!("{begin}; {look}"))?;
            admin.batch_execute(
                "UPDATE t SET price = 700; ALTER TABLE t ADD unit text; CREATE TABLE done ()",
            )?;
            assert_eq!(
                rows(&mut reader, "SELECT price FROM t WHERE id = 1")?,
                price,
                "{begin}; {look}"
            );
            assert_eq!(codes(&mut reader, "COMMIT"), outcome, "{begin}; {look}");
        }
    }
    Ok(())
}

#[test]
fn a_look_fails_no_transaction_for_its_own_rows_or_for_what_it_did_not_ask() -> Result<()> {
    let cluster = cluster()?;
    let (mut own, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (look, rival, step) in [
        (LOOKS[0], "", "ALTER TABLE t ALTER price TYPE text; UPDATE t SET price = '8'"),
        (LOOKS[1], "", "CREATE TABLE u AS TABLE t; TABLE u"),
        ("SELECT current_schema()", "UPDATE t SET price = 8", "UPDATE t SET price = price + 1"),
    ] {
        own.batch_execute(PRICES)?;
        own.batch_execute(&format!("BEGIN; {look}"))?;
        other.batch_execute(&format!("CREATE TABLE done (); {rival}"))?;
        own.batch_execute(step)?;
        assert_eq!(codes(&mut own, "COMMIT"), "ok", "{step}");
    }
    own.batch_execute("CREATE TABLE loaded (id serial); SET weir.copy = 'staged'")?;
    own.batch_execute("BEGIN")?;
    let mut copy = own.copy_in("COPY loaded FROM STDIN")?;
    copy.write_all(b"5\n")?;
    copy.finish()?;
    assert_eq!(
        codes(&mut own, "SELECT setval(pg_get_serial_sequence('loaded', 'id'), 5); COMMIT"),
        "ok ok"
    );
    Ok(())
}

#[test]
fn a_read_only_transaction_finds_new_names_at_read_committed() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut reader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(PRICES)?;
    reader.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; TABLE t")?;
    admin.batch_execute("CREATE TABLE done ()")?;
    assert_eq!(codes(&mut reader, "TABLE done"), "ok");
    Ok(())
}

#[test]
fn the_leader_redoes_no_update_by_an_old_look() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    first.batch_execute(PRICES)?;
    let step = "UPDATE t SET price = price * 100 WHERE id = 1 AND to_regclass('done') IS NULL";
    let batch = std::thread::spawn(move || {
        { second }.batch_execute(&format!("{step}; SELECT pg_sleep(3)"))
    });
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%pg_sleep(3)' AND state = 'active'";
    while !batch.is_finished() && rows(&mut first, sleepers)? == "0" {}
    first.batch_execute("UPDATE t SET price = 1 WHERE id = 1; CREATE TABLE done ()")?;
    batch.join().unwrap()?;
    assert_eq!(rows(&mut first, "SELECT price FROM t WHERE id = 1")?, "1");
    Ok(())
}

#[test]
fn a_look_counts_from_before_its_statement_is_bound() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let slow = format!("ARRAY[{}]", vec!["1 + 1"; 5000].join(", "));
    let look = format!("SELECT {slow}, 'done'::regclass");
    let began = std::time::Instant::now();
    assert_eq!(codes(&mut second, &look), "42P01");
    let duration = began.elapsed();
    // The time only gives the other's commit its chance to fall within the binding.
    for tenths in 0..10 {
        first.batch_execute(PRICES)?;
        second.batch_execute("BEGIN; SAVEPOINT s")?;
        let is_done = std::thread::scope(|scope| {
            let looking = scope.spawn(|| codes(&mut second, &look));
            std::thread::sleep(duration * tenths / 10);
            first.batch_execute("UPDATE t SET price = 700; CREATE TABLE done ()")?;
            anyhow::Ok(looking.join().unwrap() == "ok")
        })?;
        second.batch_execute("ROLLBACK TO s")?;
        let step = if is_done { "COMMIT" } else { "UPDATE t SET price = price * 100; COMMIT" };
        codes(&mut second, step);
        assert_eq!(rows(&mut first, "SELECT price FROM t")?, "700 700", "{tenths}");
    }
    Ok(())
}
