//! A cutover or a backup names all that the upstream has and Weir lacks.

use std::process::Command;

use crate::{Pair, WEIR, small};

const CUT_OVER: &str = "DROP SUBSCRIPTION site";

#[test]
fn a_cutover_is_refused_for_data_that_is_not_followed() {
    let mut pair = Pair::managing("CREATE TABLE t (id int PRIMARY KEY, body oid)");
    pair.there(
        "INSERT INTO t VALUES (1, lo_from_bytea(0, 'signed')); CREATE UNLOGGED TABLE sessions (id int); CREATE EXTENSION hstore;
         CREATE TABLE outbox (id int); ALTER EXTENSION hstore ADD TABLE outbox",
    );
    let things = ["large objects", "public.sessions", "public.outbox"];
    for (waived, named) in
        [("", [true; 3]), ("tables", [true, false, false]), ("large_objects", [false, true, true])]
    {
        pair.here(&format!("SET weir.cutover_without = '{waived}'"));
        let refusal = pair.refused(CUT_OVER, "55000");
        assert_eq!(things.map(|it| refusal.contains(it)), named, "{refusal}");
    }
    pair.here("SET weir.cutover_without = 'tables, large_objects'");
    pair.there("BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'late'");
    assert!(pair.refused(CUT_OVER, "55000").contains("'late'"));
    pair.there("COMMIT PREPARED 'late'");
    pair.here(CUT_OVER);
    pair.assert_same(&["t"]);
}

#[test]
fn a_cutover_is_refused_while_a_foreign_key_is_suspended() {
    let mut pair = Pair::managing(
        "CREATE TABLE members (id int PRIMARY KEY); CREATE TABLE invoices (member int REFERENCES members ON DELETE CASCADE)",
    );
    for table in ["members", "invoices"] {
        pair.there(&format!("ALTER TABLE {table} DISABLE TRIGGER ALL"));
        let refusal = pair.refused(CUT_OVER, "55000");
        assert!(
            refusal.contains(&format!(
                "{table} goes without suspension of constraint invoices_member_fkey"
            )),
            "{refusal}"
        );
        pair.there(&format!("ALTER TABLE {table} ENABLE TRIGGER ALL"));
    }
    pair.here(CUT_OVER);
}

#[test]
fn a_sequence_goes_on_from_the_upstreams_and_not_from_its_rows() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT FROM generate_series(1, 10); DELETE FROM t WHERE id > 7;
         INSERT INTO t VALUES (2147483600); CREATE PUBLICATION site FOR TABLE t; CREATE ROLE app LOGIN REPLICATION; GRANT SELECT ON t TO app",
    );
    pair.here(&pair.subscription().replace("weir@", "app@"));
    assert!(pair.refused(CUT_OVER, "55000").contains("t_id_seq cannot be read"));
    pair.there("GRANT SELECT ON t_id_seq TO app");
    pair.here(CUT_OVER);
    assert_eq!(pair.here("INSERT INTO t DEFAULT VALUES RETURNING id"), "11");
}

#[test]
fn a_backup_names_a_table_that_weir_could_not_even_make() {
    let mut pair = Pair::managing("CREATE TABLE t (id int PRIMARY KEY)");
    pair.there("CREATE TABLE odd (); INSERT INTO odd DEFAULT VALUES");
    pair.await_state("odd", "stopped");
    pair.refused("TABLE odd", "55000");
    let (dir, url) = (
        tempfile::tempdir().unwrap(),
        format!("--url=postgresql://weir@{}/weir", pair.cluster.workers[0].sql()),
    );
    let output = Command::new(WEIR).args(["backup", &url]).arg(dir.path()).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("public.odd is left out"),
        "{output:?}"
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("--allow-partial"), "{output:?}");
}
