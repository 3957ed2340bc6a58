//! A transaction that is open during a migration has a place before it or after it.

use anyhow::Result;

use crate::transactions::{codes, rows};
use crate::{cluster, connect};

const SCHEMA: &str = "DROP TABLE IF EXISTS t, u, o CASCADE; DROP VIEW IF EXISTS one;
    CREATE TABLE t (id int PRIMARY KEY, x int DEFAULT 1); CREATE TABLE o (id int PRIMARY KEY);
    CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 1);
    CREATE VIEW v AS SELECT n FROM u; CREATE VIEW next AS SELECT n + 1 AS n FROM u;
    CREATE MATERIALIZED VIEW m AS SELECT n FROM v; CREATE VIEW one AS SELECT 1 AS n";
const SET_DEFAULT: &str = "ALTER TABLE t ALTER x SET DEFAULT 2";
const BY_DEFAULT: &str = "INSERT INTO t (id) VALUES (1)";

#[test]
fn a_transaction_does_not_move_past_a_constraint_that_a_savepoint_would_break() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (unique, refers) = ("ADD UNIQUE (n)", "ADD FOREIGN KEY (n) REFERENCES u");
    for (value, constraint, default) in [
        ("1", unique, "1"),
        ("NULL", "ALTER n SET NOT NULL", "1"),
        ("9", "ADD CHECK (n < 9)", "1"),
        ("9", refers, "1"),
        ("9", &format!("{refers} INITIALLY DEFERRED"), "1"),
        ("2", unique, "2"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!(
            "BEGIN; SAVEPOINT r; INSERT INTO u VALUES (2, {value}); SAVEPOINT s;
             INSERT INTO o VALUES (1); SAVEPOINT t; DELETE FROM u WHERE id = 2; SAVEPOINT u"
        ))?;
        admin.batch_execute(&format!("ALTER TABLE u {constraint}"))?;
        admin.batch_execute(SET_DEFAULT)?;
        let taken = rows(&mut writer, &format!("{BY_DEFAULT} RETURNING x"))?;
        assert_eq!(taken, default, "{value}, then {constraint}");
        assert_eq!(codes(&mut writer, "COMMIT"), "ok");
    }
    Ok(())
}

#[test]
fn a_key_stays_deferred_under_a_new_name() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let rename = "ALTER TABLE o RENAME CONSTRAINT k TO l";
    for (own, others) in [(rename, ""), ("", rename)] {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute(
            "ALTER TABLE o ADD CONSTRAINT k FOREIGN KEY (id) REFERENCES t DEFERRABLE",
        )?;
        writer.batch_execute(&format!("BEGIN; SET CONSTRAINTS k DEFERRED; {own}"))?;
        admin.batch_execute(others)?;
        // That has it move on.
        admin.batch_execute(SET_DEFAULT)?;
        let rest =
            format!("INSERT INTO t VALUES (2); INSERT INTO o VALUES (1); {BY_DEFAULT}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), "ok ok ok ok", "{own}");
    }
    Ok(())
}
