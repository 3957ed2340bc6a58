//! A transaction's reads are what the log checks, so they must meet every change that matters.

use weir_plan::{Catalog, Read};
use weir_types::Change;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE parent (id int PRIMARY KEY, code text UNIQUE, n int);
    CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent, n int);
    INSERT INTO parent VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0);
    INSERT INTO child VALUES (1, 1, 0)";

const STATEMENTS: [&str; 18] = [
    "SELECT * FROM parent WHERE id = 4",
    "SELECT * FROM parent WHERE code = 'd'",
    "SELECT count(*) FROM child WHERE parent_id = 2",
    "SELECT sum(n) FROM parent",
    "SELECT * FROM parent p LEFT JOIN child c ON c.parent_id = p.id WHERE p.id = 2",
    "INSERT INTO parent VALUES (4, 'd', 1)",
    "INSERT INTO parent VALUES (5, 'd', 1)",
    "INSERT INTO parent VALUES (2, 'x', 1) ON CONFLICT DO NOTHING",
    "INSERT INTO parent VALUES (4, 'y', 1) ON CONFLICT (id) DO UPDATE SET n = 9",
    "INSERT INTO child VALUES (2, 2, 0)",
    "INSERT INTO child VALUES (3, 4, 0)",
    "UPDATE parent SET code = 'd' WHERE id = 3",
    "UPDATE parent SET n = n + 1 WHERE code = 'b'",
    "UPDATE child SET parent_id = 2 WHERE id = 1",
    "DELETE FROM parent WHERE id = 1",
    "DELETE FROM parent WHERE id = 2",
    "DELETE FROM parent WHERE id = 4",
    "DELETE FROM child WHERE n = 0",
];

/// The log's test.
fn meets(reads: &[Read], changes: &[Change], catalog: &Catalog) -> bool {
    itertools::iproduct!(reads, changes).any(|(read, change)| match read {
        Read::Table(table) => *table == change.table,
        Read::Schema(_) => false,
        Read::Key(index, key) => {
            let index = catalog.index(*index).unwrap();
            let mut rows = change.before.iter().chain(&change.after);
            index.table == change.table
                && rows.any(|row| row.key(&index.columns).as_bytes().starts_with(key.as_bytes()))
        }
    })
}

/// Runs `sql` without committing it.
fn attempt(database: &Database, sql: &str) -> (String, Vec<Read>, Vec<Change>) {
    let mut open = database.begin();
    let outcome = format!("{:?}", open.run(sql));
    let (reads, changes) = open.transaction.finish();
    (outcome, reads, changes)
}

#[test]
fn a_statement_that_the_log_accepts_would_have_done_the_same_later() {
    let mut accepted = 0;
    for (ours, theirs) in itertools::iproduct!(STATEMENTS, STATEMENTS) {
        let mut database = Database::after(SCHEMA);
        let (outcome, reads, changes) = attempt(&database, ours);
        let (_, _, rival) = attempt(&database, theirs);
        if !rival.is_empty() && !meets(&reads, &rival, database.snapshot.catalog()) {
            database.snapshot.apply(&rival);
            let (later, _, later_changes) = attempt(&database, ours);
            assert_eq!((outcome, changes), (later, later_changes), "{ours} after {theirs}");
            accepted += 1;
        }
    }
    assert!(accepted > 100, "only {accepted} pairs were independent");
}

#[test]
fn a_failed_statement_leaves_no_write_and_changes_are_net() {
    let database = Database::after(SCHEMA);
    let mut open = database.begin();
    for sql in
        ["INSERT INTO parent VALUES (7)", "UPDATE parent SET n = n + 1", "UPDATE parent SET n = 0"]
    {
        open.run(sql).unwrap();
    }
    open.run("INSERT INTO child VALUES (8, 7), (9, 99)").unwrap_err();
    let (_, changes) = open.transaction.finish();
    assert!(matches!(&changes[..], [Change { before: None, after: Some(_), .. }]), "{changes:?}");
}
