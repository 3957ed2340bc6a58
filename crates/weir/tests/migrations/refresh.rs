//! A transaction that comes to a relation after a migration moves its snapshot past that, with all that it has.

use std::thread;

use anyhow::Result;

use crate::transactions::{codes, rows};
use crate::waits::{INSERT, Migrating, NEW_COLUMN, NEW_TABLE, ORDERS, TOTALS};
use crate::{cluster, code, connect, load};

const FAMILY: &str =
    "DROP TABLE IF EXISTS c, p, o, old, notes CASCADE; CREATE TABLE o (id int PRIMARY KEY);
    CREATE TABLE p (id int PRIMARY KEY, x int DEFAULT 1); INSERT INTO p VALUES (1, 0), (2, 0);
    CREATE TABLE c (id int PRIMARY KEY, p int); INSERT INTO c VALUES (1, 1), (2, 2)";
const LINK: &str =
    "ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE";

#[test]
fn a_transaction_takes_all_that_it_has_along_past_a_rename() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let schema = format!(
        "DROP TABLE IF EXISTS items, notes; {ORDERS}; INSERT INTO archive VALUES (1, 1);
         CREATE TABLE items (id int PRIMARY KEY REFERENCES archive DEFERRABLE INITIALLY DEFERRED)"
    );
    let (five, six) = ("INSERT INTO archive VALUES (5, 5)", "INSERT INTO archive VALUES (6, 6)");
    let (notes, orphan) =
        ("CREATE TABLE notes (id serial PRIMARY KEY)", "INSERT INTO items VALUES (5)");
    for (before, after, outcome, archive) in [
        (
            &*format!("{five}; SAVEPOINT s; {six}"),
            &*format!("ROLLBACK TO s; {INSERT}"),
            "ok",
            "1 5",
        ),
        (&format!("SAVEPOINT s; {five}"), &format!("ROLLBACK TO s; {INSERT}; {six}"), "ok", "1 6"),
        ("DECLARE c CURSOR FOR TABLE archive", "FETCH c", "ok", "1"),
        (orphan, five, "ok", "1 5"),
        (orphan, six, "23503", "1"),
        (notes, "INSERT INTO notes DEFAULT VALUES; CREATE INDEX ON notes (id)", "ok", "1"),
        (
            &format!("{five}; SAVEPOINT s; {notes}"),
            &format!("ROLLBACK TO s; {INSERT}; {notes}"),
            "ok",
            "1 5",
        ),
        (
            "ALTER TABLE archive ADD z int; UPDATE archive SET z = 7",
            "UPDATE archive SET id = z",
            "ok",
            "7",
        ),
    ] {
        for steps in [NEW_TABLE, NEW_COLUMN] {
            let case = format!("{before}, then {steps:?}");
            admin.batch_execute(&schema)?;
            writer.batch_execute(&format!("BEGIN; {before}"))?;
            steps.iter().try_for_each(|step| admin.batch_execute(step))?;
            writer.batch_execute(&format!("{INSERT}; {after}"))?;
            assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{case}");
            let totals = if outcome == "ok" { "1,10 2,20" } else { "1,10" };
            assert_eq!(rows(&mut admin, TOTALS)?, totals, "{case}");
            assert_eq!(rows(&mut admin, "SELECT id FROM archive ORDER BY id")?, archive, "{case}");
        }
    }
    Ok(())
}

#[test]
fn what_a_transaction_takes_along_still_meets_the_writes_of_others() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let add = "UPDATE archive SET total = total + 1 WHERE id = 1";
    let undone = "ALTER TABLE archive ADD CONSTRAINT k CHECK (total < 2)";
    for (before, after, outcome, total) in [
        (&*format!("{add}; SAVEPOINT s"), &*format!("ROLLBACK TO s; {INSERT}"), "ok", "2"),
        (&format!("SAVEPOINT s; {add}"), &format!("ROLLBACK TO s; {INSERT}"), "ok", "1"),
        (&format!("{add}; SAVEPOINT s; {add}"), &format!("ROLLBACK TO s; {INSERT}"), "ok", "2"),
        ("DECLARE c CURSOR FOR TABLE archive", "FETCH c", "40001", "2"),
        (undone, "ALTER TABLE archive DROP CONSTRAINT k", "40001", "2"),
    ] {
        admin.batch_execute(&format!("{ORDERS}; INSERT INTO archive VALUES (1, 1)"))?;
        writer.batch_execute(&format!("BEGIN; {before}"))?;
        NEW_TABLE.iter().try_for_each(|step| admin.batch_execute(step))?;
        // A row that it has written is locked, and one that it has only read is not.
        let rival = admin.batch_execute(&format!("SET LOCAL lock_timeout = 10; {add}"));
        assert_eq!(code(rival), if before.contains(add) { "55P03" } else { "ok" }, "{before}");
        let rest = format!("{INSERT}; {after}; COMMIT");
        assert_eq!(code(writer.batch_execute(&rest)), outcome, "{before}");
        writer.batch_execute("ROLLBACK")?;
        assert_eq!(rows(&mut admin, "SELECT total FROM archive")?, total, "{before}");
    }
    Ok(())
}

#[test]
fn a_cursor_on_its_own_view_keeps_a_transaction_to_one_state() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(FAMILY)?;
    writer.batch_execute("BEGIN; CREATE VIEW v AS SELECT max(p) FROM c")?;
    writer.batch_execute("DECLARE k CURSOR FOR TABLE v; INSERT INTO o VALUES (1)")?;
    admin.batch_execute("UPDATE c SET p = 7; ALTER TABLE p ALTER x SET DEFAULT 3")?;
    let insert = "SAVEPOINT s; INSERT INTO p (id) VALUES (3); ROLLBACK TO s";
    assert_eq!(codes(&mut writer, insert), "ok 40001 ok");
    assert_eq!([rows(&mut writer, "FETCH k")?, rows(&mut writer, "TABLE v")?], ["2", "2"]);
    assert_eq!(codes(&mut writer, "COMMIT"), "40001");
    Ok(())
}

#[test]
fn a_cascade_meets_the_migrations_of_the_table_that_it_reaches() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (delete, schema) = ("DELETE FROM p WHERE id = 1", format!("{FAMILY}; {LINK}"));
    let rebuild = [
        "ALTER TABLE c RENAME TO old",
        "CREATE TABLE c (id int PRIMARY KEY, p int)",
        "INSERT INTO c TABLE old",
        LINK,
        "DROP TABLE old",
    ];
    for steps in [&rebuild[..], &["DROP TABLE c"]] {
        for (before, after) in [("TABLE o", delete), (delete, "TABLE o")] {
            admin.batch_execute(&schema)?;
            writer.batch_execute(&format!("BEGIN; {before}"))?;
            let migration = Migrating::start(&cluster, steps)?;
            assert_eq!(
                codes(&mut writer, &format!("{after}; COMMIT")),
                "ok ok",
                "{before}, then {steps:?}"
            );
            assert_eq!(migration.end(), "ok");
            let table = if steps.len() > 1 { "c" } else { "p" };
            assert_eq!(rows(&mut admin, &format!("SELECT id FROM {table}"))?, "2");
        }
    }
    // A rename must know of it before it has run, or could not stop it in time. This one finds no row to write.
    admin.batch_execute(&schema)?;
    writer.batch_execute("BEGIN; DELETE FROM p WHERE id = 7")?;
    let migration = Migrating::start(&cluster, &rebuild)?;
    assert_eq!(migration.conduct, "waits");
    assert_eq!(
        [codes(&mut writer, &format!("{delete}; COMMIT")), migration.end()],
        ["ok ok", "ok"]
    );
    Ok(())
}

#[test]
fn a_stored_join_outlasts_the_writers_that_have_read_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{FAMILY}; {LINK}; INSERT INTO p VALUES (7, 7)"))?;
    admin.batch_execute(
        "CREATE MATERIALIZED VIEW v WITH (key = 'x') AS SELECT x, count(*) FROM p JOIN c ON c.p = p.id GROUP BY x",
    )?;
    writer.batch_execute("BEGIN; SELECT * FROM v WHERE x = 0; INSERT INTO o VALUES (1)")?;
    let migration = Migrating::start(&cluster, &["DROP MATERIALIZED VIEW v"])?;
    admin.batch_execute("INSERT INTO c VALUES (7, 7)")?;
    assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"]);
    Ok(())
}

#[test]
fn an_open_cursor_conflicts_only_by_the_rows_that_it_reads() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (id, outcome) in [(2, "ok"), (1, "40001")] {
        admin.batch_execute(FAMILY)?;
        writer.batch_execute(
            "BEGIN; INSERT INTO o VALUES (1); DECLARE k CURSOR FOR SELECT x FROM p WHERE id = 1",
        )?;
        admin.batch_execute("ALTER TABLE c ADD y int")?;
        assert_eq!(rows(&mut writer, "SELECT * FROM c WHERE id = 1")?, "1,1,null");
        admin.batch_execute(&format!("UPDATE p SET x = 7 WHERE id = {id}"))?;
        assert_eq!([rows(&mut writer, "FETCH k")?, codes(&mut writer, "COMMIT")], ["0", outcome]);
    }
    Ok(())
}

#[test]
fn a_reader_whose_reads_have_changed_stays_at_its_snapshot_and_cannot_write() -> Result<()> {
    let cluster = cluster()?;
    let (mut reader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(FAMILY)?;
    reader.batch_execute("BEGIN; TABLE o")?;
    admin.batch_execute("INSERT INTO o VALUES (1); ALTER TABLE p ADD y int DEFAULT 5")?;
    assert_eq!(rows(&mut reader, "SELECT * FROM p WHERE id = 1")?, "1,0");
    assert_eq!(codes(&mut reader, "INSERT INTO p VALUES (3)"), "40001");
    Ok(())
}

#[test]
fn a_prepared_write_never_goes_by_a_schema_that_has_been_replaced() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let schema = format!("{FAMILY}; {LINK}; ALTER TABLE p ADD price numeric(10, 2)");
    let insert = "INSERT INTO p (id, price) VALUES ($1 + 2, 1.23456)";
    let (wider, note) = ("ALTER TABLE p ALTER price TYPE numeric", "ALTER TABLE p ADD note text");
    let restrict = "ALTER TABLE c DROP CONSTRAINT c_p_fkey, ADD FOREIGN KEY (p) REFERENCES p";
    for (write, change, outcome, expected) in [
        (&*format!("{insert} RETURNING *"), wider, "0A000", ""),
        (insert, &format!("{wider}, ALTER id TYPE bigint"), "ok", "1,1.23456"),
        (insert, "ALTER TABLE p ALTER x SET DEFAULT 2", "ok", "2,1.23"),
        (&format!("{insert} RETURNING *"), &format!("{note}, ALTER x SET DEFAULT 2"), "0A000", ""),
        ("DELETE FROM p WHERE id = $1 RETURNING *", &format!("{note}; {restrict}"), "0A000", ""),
        ("DELETE FROM p WHERE id = $1", restrict, "23503", ""),
    ] {
        for earlier in ["TABLE o", "INSERT INTO o VALUES (1)"] {
            let case = format!("{earlier}, {change}, {write}");
            admin.batch_execute(&schema)?;
            let prepared = writer.prepare(write)?;
            writer.batch_execute(&format!("BEGIN; {earlier}"))?;
            admin.batch_execute(change)?;
            assert_eq!(code(writer.execute(&prepared, &[&1])), outcome, "{case}");
            writer.batch_execute("COMMIT")?;
            assert_eq!(
                rows(&mut admin, "SELECT x, price FROM p WHERE id = 3")?,
                expected,
                "{case}"
            );
            assert_eq!(rows(&mut admin, "SELECT count(*) FROM c")?, "2", "{case}");
        }
    }
    Ok(())
}

#[test]
fn a_long_transaction_keeps_one_state_though_its_rows_change_and_change_back() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    load(&mut admin, 20_000)?;
    admin.batch_execute(&format!("{FAMILY}; UPDATE c SET p = 0"))?;
    // A refresh computes this again after it has chosen its snapshot, so that the log has moved on by its validation.
    admin.batch_execute("CREATE MATERIALIZED VIEW slow AS SELECT id FROM t WHERE a + b < 0")?;
    let read = |mut client: postgres::Client| {
        client.batch_execute("TABLE slow")?;
        client.batch_execute("BEGIN; TABLE slow")?;
        let first = rows(&mut client, "SELECT x FROM p WHERE id = 1")?;
        // Only an old transaction is validated by comparing its rows.
        client.batch_execute("SELECT pg_sleep(6)")?;
        assert_eq!(rows(&mut client, "SELECT p FROM c WHERE id = 1")?, first);
        anyhow::Ok(())
    };
    let clients = (0..24).map(|nth| connect(&cluster, nth % 3)).collect::<Result<Vec<_>>>()?;
    let readers = Vec::from_iter(clients.into_iter().map(|it| thread::spawn(move || read(it))));
    for round in (0..).take_while(|_| !readers.iter().all(thread::JoinHandle::is_finished)) {
        admin.batch_execute("UPDATE p SET x = 1 - x; UPDATE c SET p = 1 - p")?;
        if round % 50 == 0 {
            admin.batch_execute(&format!("ALTER TABLE c ALTER p SET DEFAULT {round}"))?;
        }
    }
    readers.into_iter().try_for_each(|reader| reader.join().unwrap())
}

#[test]
fn the_writes_before_a_migrations_first_ddl_are_repeated_only_if_its_client_cannot_tell()
-> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (more, rival, outcome, expected) in [
        ("TABLE o", "(3, 7)", "ok", "5 5 7"),
        ("TABLE o", "(3, 0)", "40001", "0 0 0"),
        ("SELECT count(*) FROM p", "(3, 7)", "40001", "0 0 7"),
        ("UPDATE c SET p = (SELECT count(*) FROM p); TABLE c", "(3, 7)", "40001", "0 0 7"),
        ("UPDATE c SET p = (SELECT count(*) FROM p) RETURNING p", "(3, 7)", "40001", "0 0 7"),
    ] {
        admin.batch_execute(FAMILY)?;
        admin.batch_execute(&format!("BEGIN; UPDATE p SET x = 5 WHERE x = 0; {more}"))?;
        other.batch_execute(&format!("INSERT INTO p VALUES {rival}"))?;
        let rest = codes(&mut admin, "ALTER TABLE p ADD CHECK (x > 0); COMMIT");
        assert_eq!(rest, format!("{outcome} ok"), "{more}, {rival}");
        assert_eq!(rows(&mut other, "SELECT x FROM p ORDER BY id")?, expected, "{more}, {rival}");
    }
    Ok(())
}

#[test]
fn a_write_that_a_migration_repeats_means_what_it_first_meant() -> Result<()> {
    let cluster = cluster()?;
    let mut other = connect(&cluster, 1)?;
    other.batch_execute("CREATE SEQUENCE s; CREATE SCHEMA b")?;
    let mend = |value| format!("UPDATE p SET x = x + {value} WHERE x = 0");
    let by_setting = mend("coalesce(current_setting('app.n', true), '5')::int");
    for (before, write, after, outcome) in [
        ("", mend("5"), format!("SET LOCAL search_path = b; {}", mend("1")), "ok"),
        ("SET app.n = 5;", by_setting.clone(), "SET app.n = 6".to_owned(), "ok"),
        ("", by_setting, "SET app.n = 6".to_owned(), "ok"),
        ("SELECT setval('s', 5);", mend("currval('s')"), "SELECT nextval('s')".to_owned(), "ok"),
        ("PREPARE w (int) AS", mend("$1"), "EXECUTE w (5); DEALLOCATE w".to_owned(), "ok"),
        ("", mend("pg_try_advisory_lock(id)::int"), String::new(), "40001"),
    ] {
        let mut admin = connect(&cluster, 0)?;
        admin.batch_execute(&format!("{FAMILY}; DROP TABLE IF EXISTS b.p"))?;
        admin.batch_execute("CREATE TABLE b.p AS TABLE p")?;
        admin.batch_execute(&format!("BEGIN; {before} {write}; {after}"))?;
        other.batch_execute("INSERT INTO p VALUES (3, 7)")?;
        let rest = codes(&mut admin, "ALTER TABLE public.p ADD CHECK (x > 0); COMMIT");
        assert_eq!(rest, format!("{outcome} ok"), "{write}; {after}");
        let expected = if outcome == "ok" { "5 5 7" } else { "0 0 7" };
        assert_eq!(rows(&mut other, "SELECT x FROM p ORDER BY id")?, expected, "{write}; {after}");
    }
    Ok(())
}

#[test]
fn a_transaction_finds_a_new_table_that_is_earlier_on_its_search_path() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{FAMILY}; CREATE SCHEMA first"))?;
    writer.batch_execute("SET search_path = first, public; BEGIN; TABLE p")?;
    admin.batch_execute("CREATE TABLE first.o (id int PRIMARY KEY)")?;
    writer.batch_execute("INSERT INTO o VALUES (1); COMMIT")?;
    assert_eq!(
        [rows(&mut admin, "TABLE first.o")?, rows(&mut admin, "TABLE public.o")?],
        ["1", ""]
    );
    Ok(())
}
