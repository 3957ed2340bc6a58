//! A migration fails no write that it has not made invalid, whatever else the write's transaction does.

use std::thread;

use anyhow::{Result, ensure};
use weir_harness::wait_for;

use crate::transactions::{codes, rows};
use crate::waits::{INSERT, Migrating, NEW_COLUMN, NEW_TABLE, ORDERS, TOTALS, unheard};
use crate::{cluster, connect, load, number, stalled};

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
        (&*format!("{add}; SAVEPOINT s"), &*format!("ROLLBACK TO s; {INSERT}"), "ok", "3"),
        (&format!("SAVEPOINT s; {add}"), &format!("ROLLBACK TO s; {INSERT}"), "ok", "2"),
        (&format!("{add}; SAVEPOINT s; {add}"), &format!("ROLLBACK TO s; {INSERT}"), "40001", "2"),
        ("DECLARE c CURSOR FOR TABLE archive", "FETCH c", "40001", "2"),
        (undone, "ALTER TABLE archive DROP CONSTRAINT k", "40001", "2"),
    ] {
        admin.batch_execute(&format!("{ORDERS}; INSERT INTO archive VALUES (1, 1)"))?;
        writer.batch_execute(&format!("BEGIN; {before}"))?;
        NEW_TABLE.iter().chain([&add]).try_for_each(|step| admin.batch_execute(step))?;
        writer.batch_execute(&format!("{INSERT}; {after}"))?;
        assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{before}");
        assert_eq!(rows(&mut admin, "SELECT total FROM archive")?, total, "{before}");
    }
    // A rollback can bring back a row that breaks a new constraint.
    admin.batch_execute(ORDERS)?;
    writer.batch_execute(
        "BEGIN; INSERT INTO archive VALUES (1, 9); SAVEPOINT s; UPDATE archive SET total = 1",
    )?;
    [undone].iter().chain(NEW_TABLE).try_for_each(|step| admin.batch_execute(step))?;
    assert_eq!(codes(&mut writer, &format!("{INSERT}; ROLLBACK TO s; COMMIT")), "ok ok 23514");
    Ok(())
}

#[test]
fn a_transaction_moves_on_before_it_uses_what_would_hold_it_back() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for read in ["TABLE orders", "TABLE archive"] {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute("BEGIN; SELECT FROM archive")?;
        admin.batch_execute("ALTER TABLE archive ADD z int")?;
        NEW_TABLE.iter().try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, &format!("{read}; {INSERT}; COMMIT")), "ok ok ok", "{read}");
        assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20");
    }
    Ok(())
}

#[test]
fn a_transaction_may_mend_the_rows_that_break_a_new_constraint() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (mend, outcome) in [("DELETE FROM c WHERE id = 3", "ok"), ("TABLE c", "23503")] {
        admin.batch_execute(FAMILY)?;
        writer.batch_execute("BEGIN; INSERT INTO c VALUES (3, 9)")?;
        admin.batch_execute("ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p INITIALLY DEFERRED")?;
        let rest = format!("UPDATE p SET x = 1; {mend}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), format!("ok ok {outcome}"));
    }
    Ok(())
}

#[test]
fn a_commit_meets_a_constraint_that_any_of_its_snapshots_lacked() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (key, required) = (
        "ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (p) REFERENCES p",
        "ALTER TABLE p ALTER x SET NOT NULL",
    );
    let (optional, null) = ("ALTER TABLE p ALTER x DROP NOT NULL", "UPDATE p SET x = NULL");
    let (notes, twins) = (
        "CREATE TABLE notes (id int PRIMARY KEY, x int)",
        "INSERT INTO notes VALUES (1, 1), (2, 1)",
    );
    // Each new default has the next insert move the snapshot on.
    let moving = |table| format!("ALTER TABLE {table} ALTER id SET DEFAULT 7");
    let insert = |table| format!("INSERT INTO {table} DEFAULT VALUES RETURNING id");
    for (first, laxer, write, stricter, outcome) in [
        (key, "ALTER TABLE c DROP CONSTRAINT k", "DELETE FROM p", key, "23503"),
        (required, optional, null, required, "23502"),
        ("", notes, twins, "ALTER TABLE notes ADD UNIQUE (x)", "23505"),
    ] {
        for is_hidden in [false, true] {
            admin.batch_execute(&format!("{FAMILY}; {first}"))?;
            writer.batch_execute("BEGIN; TABLE o")?;
            [laxer, &moving("o")].iter().try_for_each(|step| admin.batch_execute(step))?;
            assert_eq!(rows(&mut writer, &insert("o"))?, "7");
            writer.batch_execute(write)?;
            if is_hidden {
                writer.batch_execute("SAVEPOINT s; DELETE FROM c; DELETE FROM p")?;
                writer.batch_execute(if laxer == notes { "DELETE FROM notes" } else { "" })?;
            }
            [stricter, &moving("c")].iter().try_for_each(|step| admin.batch_execute(step))?;
            if is_hidden {
                // What its savepoint hides keeps it from moving on again, so the column has no default yet.
                assert_eq!(codes(&mut writer, &insert("c")), "23502");
                writer.batch_execute("ROLLBACK TO s")?;
            }
            assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{write}, hidden: {is_hidden}");
        }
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
    writer.batch_execute("INSERT INTO p (id) VALUES (3)")?;
    assert_eq!([rows(&mut writer, "FETCH k")?, rows(&mut writer, "TABLE v")?], ["2", "2"]);
    assert_eq!(codes(&mut writer, "COMMIT"), "40001");
    Ok(())
}

#[test]
fn a_migration_waits_for_a_transaction_that_could_not_move_past_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let rival = ["TABLE orders; ALTER TABLE archive ADD z int"];
    for (earlier, steps) in [("ALTER TABLE archive ADD z int", NEW_TABLE), ("", &rival)] {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute("BEGIN; TABLE archive")?;
        admin.batch_execute(earlier)?;
        let migration = Migrating::start(&cluster, steps)?;
        assert_eq!(migration.conduct, "waits", "{steps:?}");
        assert_eq!(codes(&mut writer, &format!("{INSERT}; COMMIT")), "ok ok", "{steps:?}");
        assert_eq!([migration.end(), rows(&mut admin, TOTALS)?], ["ok", "1,10 2,20"]);
    }
    Ok(())
}

#[test]
fn a_block_with_ddl_is_carried_over_a_migration() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let insert = "INSERT INTO p (id) VALUES (3)";
    let ddl = "CREATE TABLE notes (id int PRIMARY KEY); DROP TABLE IF EXISTS old";
    for (change, outcome) in [
        ("ALTER TABLE p ADD CHECK (x >= 0)", "ok"),
        ("ALTER TABLE p ADD CHECK (x = 0)", "23514"),
        ("ALTER TABLE p ADD FOREIGN KEY (x) REFERENCES c NOT DEFERRABLE", "ok"),
        ("CREATE UNIQUE INDEX ON p (x, id)", "ok"),
        ("ALTER TABLE p ALTER x SET DEFAULT 2", "ok"),
        ("ALTER TABLE p ADD y timestamptz DEFAULT now()", "ok"),
        ("ALTER TABLE p DROP x", "ok"),
        ("ALTER TABLE o ADD y int", "ok"),
    ] {
        for (before, after) in [(ddl, "SELECT"), ("SELECT", ddl)] {
            admin.batch_execute(&format!("{FAMILY}; INSERT INTO c VALUES (0, 1)"))?;
            writer.batch_execute(&format!("BEGIN; {insert}; {before}"))?;
            let migration = Migrating::start(&cluster, &[change])?;
            let written = codes(&mut writer, &format!("{after}; COMMIT"));
            let case = format!("{before}, then {change}");
            assert_eq!(
                written.split(' ').find(|it| *it != "ok").unwrap_or("ok"),
                outcome,
                "{case}"
            );
            assert_eq!(migration.end(), "ok", "{case}");
            writer.batch_execute("ROLLBACK")?;
        }
    }
    // It would meet a migration of the table that it alters itself, which therefore waits even to begin.
    admin.batch_execute(FAMILY)?;
    writer.batch_execute(&format!("BEGIN; {insert}; ALTER TABLE p ADD y int"))?;
    let migration = Migrating::start(&cluster, &["ALTER TABLE p ADD CHECK (x >= 0)"])?;
    assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"]);
    Ok(())
}

#[test]
fn two_blocks_cannot_each_change_what_the_other_has_used() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!(
        "{FAMILY}; CREATE VIEW v AS SELECT 1 n; CREATE VIEW w AS SELECT 1 n"
    ))?;
    writer.batch_execute("BEGIN; TABLE v")?;
    admin.batch_execute("TABLE w; DROP VIEW v")?;
    let rest = "INSERT INTO o TABLE v; CREATE OR REPLACE VIEW w AS SELECT 2 n; COMMIT";
    assert_eq!(codes(&mut writer, rest), "ok ok 40001");
    // Nor does its own DDL let a write get past a rename that has missed it.
    admin.batch_execute(ORDERS)?;
    writer.batch_execute(&format!("BEGIN; {INSERT}; CREATE TABLE notes (id int PRIMARY KEY)"))?;
    unheard(&cluster, &mut admin, &NEW_TABLE[..1])?;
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
fn a_new_foreign_key_acts_for_an_open_write() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (write, outcome, expected) in [
        ("DELETE FROM p WHERE id = 1", "ok", "2,2"),
        ("UPDATE p SET x = 5; DELETE FROM p WHERE id = 1", "ok", "2,2"),
        ("UPDATE p SET id = 3 WHERE id = 1", "ok", "1,3 2,2"),
        // It has seen the rows that the action would have changed, or has lost track of the key.
        ("DELETE FROM p WHERE id = 1; TABLE c", "23503", "1,1 2,2"),
        ("UPDATE p SET id = 3 WHERE id = 1; DELETE FROM p WHERE id = 3", "23503", "1,1 2,2"),
        // The action would have taken the first row as well, though its key is back.
        ("DELETE FROM p; INSERT INTO p VALUES (1, 0)", "23503", "1,1 2,2"),
        ("DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (1, 0)", "ok", "1,1 2,2"),
        // This would have been refused, and sets off no action.
        ("TRUNCATE p", "23503", "1,1 2,2"),
    ] {
        admin.batch_execute(FAMILY)?;
        writer.batch_execute(&format!("BEGIN; {write}"))?;
        admin.batch_execute(LINK)?;
        assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{write}");
        assert_eq!(rows(&mut admin, "SELECT * FROM c ORDER BY id")?, expected, "{write}");
    }
    Ok(())
}

#[test]
fn a_new_foreign_key_does_not_act_if_the_transaction_could_tell_that_it_came_late() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let second = |action| format!("ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES p {action}");
    let notes =
        "CREATE TABLE notes (id int PRIMARY KEY REFERENCES c); INSERT INTO notes VALUES (1)";
    for (before, write, meanwhile, outcome) in [
        ("CREATE INDEX i ON c (p, id)", "SELECT FROM c WHERE p = 1", "DROP INDEX i", "23503"),
        ("", "", &second("ON DELETE RESTRICT"), "23503"),
        ("", "", &second("ON DELETE CASCADE"), "ok"),
        (notes, "DELETE FROM notes", "", "23503"),
    ] {
        admin.batch_execute(&format!("{FAMILY}; {before}"))?;
        writer.batch_execute(&format!("BEGIN; DELETE FROM p WHERE id = 1; {write}"))?;
        [meanwhile, LINK].iter().try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{write}{meanwhile}");
    }
    Ok(())
}

#[test]
fn a_dropped_column_fails_the_writes_that_gave_it_a_value_and_no_others() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (write, column, outcome) in [
        ("DELETE FROM p WHERE id = 1; INSERT INTO p (id) VALUES (1)", "x", "ok"),
        ("INSERT INTO p (id, x) VALUES (3, 1)", "x", "42703"),
        ("INSERT INTO p (id) VALUES (3)", "at", "ok"),
        ("INSERT INTO p (id, at) VALUES (3, '2020-01-01')", "at", "42703"),
    ] {
        admin
            .batch_execute(&format!("{FAMILY}; ALTER TABLE p ADD at timestamptz DEFAULT now()"))?;
        writer.batch_execute(&format!("BEGIN; {write}"))?;
        admin.batch_execute(&format!("ALTER TABLE p DROP {column}"))?;
        assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{write}");
    }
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
fn a_commit_that_waits_for_one_migration_is_waited_for_by_another() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut writer) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    load(&mut admin, 20_000)?;
    let (_, token, unique) = stalled(&cluster, "ALTER TABLE t ADD UNIQUE (b)")?;
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (-1, 0, -1), (-2, 0, -1)")?;
    let commit = thread::spawn(move || codes(&mut writer, "COMMIT"));
    wait_for("the commit to wait", || {
        ensure!(cluster.metrics()?.get("weir_commits_waited_total")? > 0.0, "it is on its way");
        Ok(())
    })?;
    let rename = Migrating::start(&cluster, &["BEGIN; ALTER TABLE t RENAME a TO z; COMMIT"])?;
    token.cancel_query(postgres::NoTls)?;
    assert_eq!([unique, commit].map(|it| it.join().unwrap()), ["57014", "ok"]);
    assert_eq!(rename.end(), "ok");
    Ok(())
}

#[test]
fn a_commit_that_waits_for_a_constraint_loses_to_no_later_write() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    load(&mut admin, 20_000)?;
    for (id, ddl) in [(1, "SELECT"), (2, "CREATE TABLE notes (id int PRIMARY KEY)")] {
        admin.batch_execute(&format!("{FAMILY}; DELETE FROM t WHERE id < 0"))?;
        let (_, _, migration) = stalled(&cluster, "ALTER TABLE t ADD UNIQUE (b)")?;
        let mut writer = connect(&cluster, 2)?;
        let duplicates = format!("INSERT INTO t VALUES (-{id}, 0, -1), (-9, 0, -1)");
        writer.batch_execute(&format!("BEGIN; SELECT FROM p WHERE id = 1; {duplicates}; {ddl}"))?;
        let waiting = || cluster.metrics()?.get("weir_commits_waited_total");
        let before = waiting()?;
        let commit = thread::spawn(move || codes(&mut writer, "COMMIT"));
        wait_for("the commit to wait", || {
            ensure!(waiting()? > before, "it is on its way");
            Ok(())
        })?;
        admin.batch_execute("UPDATE p SET x = 8 WHERE id = 1")?;
        // Nothing but that commit ends the migration.
        assert_eq!(commit.join().unwrap(), "ok", "{ddl}");
        assert_eq!(migration.join().unwrap(), "23505", "{ddl}");
        assert_eq!(number(&mut admin, "SELECT count(*) FROM t WHERE b = -1")?, 2);
    }
    Ok(())
}
