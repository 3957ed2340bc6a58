//! A transaction's reads are what the log checks, so they must meet every change that matters.

use weir_plan::{Catalog, Read, RowOrder};
use weir_types::{Change, PackedRow};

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
        Read::Presence(index, key) => {
            let index = catalog.index(*index).unwrap();
            let has =
                |row: &Option<PackedRow>| row.iter().any(|row| row.key(&index.columns) == *key);
            index.table == change.table && has(&change.before) && !has(&change.after)
        }
        Read::Range(index, _, range) => {
            let index = catalog.index(*index).unwrap();
            let (order, mut rows) =
                (RowOrder::of(index, catalog), change.before.iter().chain(&change.after));
            index.table == change.table
                && rows.any(|row| range.contains(&order.key(row.as_bytes())))
        }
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

/// Whether the log accepts `ours` after the changes of `theirs`. If so, it must have done the same then.
fn is_accepted(schema: &str, ours: &str, theirs: &str) -> bool {
    let mut database = Database::after(schema);
    let (outcome, reads, changes) = attempt(&database, ours);
    let (_, _, rival) = attempt(&database, theirs);
    if rival.is_empty() || meets(&reads, &rival, database.snapshot.catalog()) {
        return false;
    }
    database.snapshot.apply(&rival);
    let (later, _, later_changes) = attempt(&database, ours);
    assert_eq!((outcome, changes), (later, later_changes), "{ours} after {theirs}");
    true
}

#[test]
fn a_statement_that_the_log_accepts_would_have_done_the_same_later() {
    let pairs = itertools::iproduct!(STATEMENTS, STATEMENTS);
    let accepted = pairs.filter(|(ours, theirs)| is_accepted(SCHEMA, ours, theirs)).count();
    assert!(accepted > 100, "only {accepted} pairs were independent");
}

#[test]
fn a_read_of_a_range_meets_just_the_writes_into_the_part_that_it_saw() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, list int, at int, n int);
        CREATE INDEX ON t (list, at);
        INSERT INTO t VALUES (2, 1, 20, 0), (4, 1, 40, 0), (6, 1, 60, 0), (8, 1, 80, 0)";
    for (ours, met) in [
        ("UPDATE t SET n = n + 1 WHERE id BETWEEN 3 AND 6", 3..=6),
        ("DELETE FROM t WHERE id > 4 AND id < 8", 5..=7),
        ("SELECT count(*) FROM t WHERE id >= 7", 7..=9),
        ("SELECT id FROM t WHERE id < 2", 1..=1),
        ("SELECT id FROM t ORDER BY id LIMIT 2", 1..=4),
        ("SELECT id FROM t WHERE id <= 7 ORDER BY id DESC LIMIT 1", 6..=7),
        ("SELECT id FROM t WHERE id > 5 ORDER BY id LIMIT 3", 6..=9),
        ("SELECT max(id) FROM t", 8..=9),
        ("SELECT id FROM t ORDER BY id LIMIT 5", 1..=9),
        ("SELECT id FROM t WHERE list = 1 AND at BETWEEN 30 AND 50", 3..=5),
        ("SELECT sum(n) FROM t WHERE list = 1 AND at > 60", 7..=9),
        ("SELECT id FROM t WHERE list = 1 ORDER BY at, id LIMIT 1", 1..=2),
        ("SELECT id FROM t WHERE list = 1 AND (at, id) > (40, 4) ORDER BY at, id LIMIT 1", 5..=6),
    ] {
        for id in 1..=9 {
            let theirs = match id % 2 {
                0 => format!("DELETE FROM t WHERE id = {id}"),
                _ => format!("INSERT INTO t VALUES ({id}, 1, {id}0, 1)"),
            };
            assert_eq!(
                is_accepted(schema, ours, &theirs),
                !met.contains(&id),
                "{ours} after {theirs}"
            );
        }
    }
}

#[test]
fn a_limit_that_is_met_by_the_transactions_own_row_has_read_up_to_that() {
    let database =
        Database::after("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (9)");
    let mut open = database.begin();
    for sql in ["UPDATE t SET id = 5 WHERE id = 1", "SELECT min(id) FROM t"] {
        open.run(sql).unwrap();
    }
    let conflicts = |id| {
        let rival = attempt(&database, &format!("INSERT INTO t VALUES ({id})")).2;
        meets(&open.transaction.reads(), &rival, database.snapshot.catalog())
    };
    assert_eq!([0, 4, 6].map(conflicts), [true, true, false]);
}

#[test]
fn a_reference_depends_on_its_parents_key_and_not_on_the_rest_of_that_row() {
    let database = Database::after(&format!(
        "{SCHEMA};
        CREATE TABLE node (id int PRIMARY KEY, up int REFERENCES node, n int);
        INSERT INTO node VALUES (1, NULL, 0)"
    ));
    let (child, bump) =
        ("INSERT INTO child VALUES (2, 2, 0)", "UPDATE node SET n = 5 WHERE id = 1");
    let upsert =
        "INSERT INTO node VALUES (2, 1), (1, NULL) ON CONFLICT (id) DO UPDATE SET n = node.n + 1";
    for (ours, theirs, conflicts) in [
        (child, "UPDATE parent SET n = n + 1, code = 'z' WHERE id = 2", false),
        (child, "UPDATE parent SET id = 9 WHERE id = 2", true),
        (child, "DELETE FROM parent WHERE id = 2", true),
        ("INSERT INTO node VALUES (2, 1)", bump, false),
        (upsert, bump, true),
    ] {
        let (reads, rival) = (attempt(&database, ours).1, attempt(&database, theirs).2);
        let met = meets(&reads, &rival, database.snapshot.catalog());
        assert_eq!(met, conflicts, "{ours} after {theirs}");
    }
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

const COUNTERS: &str = "
    CREATE TABLE counter (id int PRIMARY KEY, n int NOT NULL CHECK (n < 20), m int, tag int UNIQUE, open bool);
    CREATE UNIQUE INDEX ON counter (tag) WHERE open;
    CREATE INDEX ON counter (m);
    CREATE TABLE flag (id int PRIMARY KEY);
    INSERT INTO counter VALUES (1, 0, 0, 1);
    INSERT INTO flag VALUES (1)";

/// Each with whether it is a redo when it is alone.
const UPDATES: [(&str, bool); 17] = [
    ("UPDATE counter SET n = n + 1 WHERE id = 1", true),
    ("UPDATE counter SET n = n + 12, m = n WHERE 1 = id", true),
    ("UPDATE counter SET n = 5 WHERE id = 1 AND n < 5", true),
    ("UPDATE counter SET m = m + 1 WHERE id = 1 AND n > 0", true),
    ("UPDATE counter SET n = 10 / (1 - n) WHERE id = 1", true),
    ("UPDATE counter SET n = CASE WHEN n <> 5 THEN n + 2 END WHERE id = 1", true),
    ("UPDATE counter SET m = 2 WHERE id = 1 AND EXISTS (SELECT 1 FROM flag WHERE id = 1)", true),
    (
        "INSERT INTO counter VALUES (1, 3) ON CONFLICT (id) DO UPDATE SET n = counter.n + excluded.n",
        true,
    ),
    ("UPDATE counter SET m = 2 WHERE id = 1 AND EXISTS (SELECT 1 FROM flag WHERE id = 2)", false),
    (
        "UPDATE counter SET m = 3 WHERE id = 1 AND EXISTS (SELECT 1 FROM counter WHERE id = 1 AND n = 0)",
        false,
    ),
    ("UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n", false),
    ("UPDATE counter SET n = n + 1 WHERE m = 1", false),
    ("UPDATE counter SET tag = tag + 1 WHERE id = 1", false),
    ("UPDATE counter SET n = length(repeat('x', n)) WHERE id = 1", false),
    ("UPDATE counter SET open = false WHERE id = 1", false),
    ("SELECT n FROM counter WHERE id = 1", false),
    ("SELECT n FROM counter WHERE m = 2", false),
];

#[test]
fn an_redo_that_is_redone_gives_what_running_it_again_would() {
    let run = |database: &Database, statements: &[&str]| {
        let mut open = database.begin();
        let outcomes = Vec::from_iter(statements.iter().map(|sql| format!("{:?}", open.run(sql))));
        (outcomes, open.transaction.redos(), open.transaction.finish().1)
    };
    let start = Database::after(COUNTERS);
    for (sql, is_redo) in UPDATES {
        assert_eq!(run(&start, &[sql]).1.len(), usize::from(is_redo), "{sql}");
    }
    let (mut redone, mut refused) = (0, 0);
    for (theirs, _) in UPDATES {
        let mut later = Database::after(COUNTERS);
        let rival = run(&later, &[theirs]).2;
        let [Change { table, after: Some(row), .. }] = &rival[..] else { continue };
        later.snapshot.apply(&rival);
        let table = later.snapshot.catalog().table(*table).unwrap();
        for ((first, _), (second, _)) in itertools::iproduct!(UPDATES, UPDATES) {
            let (outcomes, redos, _) = run(&start, &[first, second]);
            let Some(redo) = redos.first() else { continue };
            let Some(amended) = redo.redo(table, &row.unpack()) else {
                refused += 1;
                continue;
            };
            let (again, _, changes) = run(&later, &[first, second]);
            let expected = changes.first().and_then(|change| change.after.as_ref()).unwrap_or(row);
            assert_eq!(
                (outcomes, amended),
                (again, expected.unpack()),
                "{first}; {second} after {theirs}"
            );
            redone += 1;
        }
    }
    assert!(redone > 200 && refused > 50, "{redone} redone, {refused} refused");
}

#[test]
fn a_reader_of_a_ranking_conflicts_with_just_the_writes_beneath_its_key() {
    let database = Database::after(
        "CREATE TABLE taggings (tag int, post int, PRIMARY KEY (tag, post));
         CREATE TABLE votes (voter int, post int, PRIMARY KEY (voter, post));
         INSERT INTO taggings VALUES (1, 7), (2, 7), (2, 8);
         INSERT INTO taggings SELECT 3, g FROM generate_series(100, 2000) g;
         CREATE MATERIALIZED VIEW best WITH (key = 'tag') AS SELECT tag, post, count(voter) AS n
           FROM taggings LEFT JOIN votes USING (post) GROUP BY 1, 2 ORDER BY n DESC",
    );
    let finish = |sql: &str| {
        let mut open = database.begin();
        open.run(sql).unwrap();
        open.transaction.finish()
    };
    assert_eq!(finish("INSERT INTO votes VALUES (1, 7)").1.len(), 1, "a vote changes nothing else");
    let writes = [
        "votes VALUES (1, 7)",
        "votes VALUES (1, 8)",
        "taggings VALUES (1, 9)",
        "taggings VALUES (3, 7)",
    ];
    // The last key is heavy, so any vote is taken to be beneath it.
    for (tag, expected) in [(1, [true, false, true, false]), (3, [true, true, false, true])] {
        let (reads, _) =
            finish(&format!("SELECT * FROM best WHERE tag = {tag} ORDER BY n DESC LIMIT 1"));
        let conflicts = |write| {
            meets(&reads, &finish(&format!("INSERT INTO {write}")).1, database.snapshot.catalog())
        };
        assert_eq!(writes.map(conflicts), expected, "tag {tag}");
    }
}
