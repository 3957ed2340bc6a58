//! Columns and tables that come, go or change, and what cannot be followed.

use weir_harness::wait_for;

use crate::{Pair, small};

const NOTES: &str = "CREATE TYPE mood AS ENUM ('sad', 'glad');
    CREATE TABLE notes (id int PRIMARY KEY, title varchar(10) NOT NULL, n int, mood mood); CREATE TABLE other (id int PRIMARY KEY);
    INSERT INTO notes SELECT n, 'note ' || n, n, 'sad' FROM generate_series(1, 20) n";

#[test]
fn everyday_migrations_need_no_copy() {
    let mut pair = Pair::following(small(), NOTES);
    pair.here("CREATE MATERIALIZED VIEW titles WITH (key = 'id') AS SELECT id, title FROM notes");
    for change in [
        "ALTER TABLE notes ADD plain text",
        "ALTER TABLE notes ADD tags text[] NOT NULL DEFAULT '{a,\"b''c\"}', ADD at timestamptz DEFAULT now()",
        "UPDATE notes SET n = 0; ALTER TABLE notes ADD late int DEFAULT 1; UPDATE notes SET late = 2 WHERE id < 5",
        "INSERT INTO notes VALUES (30, 'before'); ALTER TABLE notes DROP n; INSERT INTO notes VALUES (31, 'after')",
        "UPDATE notes SET plain = 'x'; ALTER TABLE notes RENAME plain TO body; UPDATE notes SET body = 'y' WHERE id = 1",
        "ALTER TABLE notes ALTER title TYPE text, ALTER title DROP NOT NULL; INSERT INTO notes VALUES (40, NULL), (41, repeat('long', 9))",
        "ALTER TYPE mood ADD VALUE 'fine' BEFORE 'glad'",
        "ALTER TABLE notes REPLICA IDENTITY FULL; UPDATE notes SET mood = 'fine' WHERE id = 2",
    ] {
        pair.there(change);
        pair.assert_same(&["notes"]);
    }
    pair.there("DELETE FROM notes WHERE id = 3; ALTER TABLE notes RENAME TO memos; DELETE FROM memos WHERE id = 4");
    pair.await_state("memos", "following");
    pair.assert_same(&["memos"]);
    assert_eq!(pair.here("TABLE titles"), pair.there("SELECT id, title FROM memos"));

    let indexes = "SELECT indexname FROM pg_indexes WHERE tablename = 'memos'";
    pair.there("CREATE INDEX by_title ON memos (lower(title)); CREATE UNIQUE INDEX by_late ON memos (late, id)");
    pair.await_answer(indexes, "by_late\nby_title\nnotes_pkey");
    pair.there("DROP INDEX by_late; UPDATE memos SET title = 'New' WHERE id = 1");
    pair.await_answer(indexes, "by_title\nnotes_pkey");
    assert_eq!(pair.here("SELECT id FROM memos WHERE lower(title) = 'new'"), "1");
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn a_migration_that_changes_rows_without_a_word_is_noticed() {
    let mut pair = Pair::following(small(), NOTES);
    pair.here("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM notes; CREATE ROLE app; GRANT SELECT ON notes TO app");
    // A reader's locks must not be in the way.
    let mut idle = pair.cluster.workers[0].connect().unwrap();
    wait_for("a read", || Ok(idle.batch_execute("ROLLBACK; BEGIN; TABLE notes")?)).unwrap();
    for change in [
        "CREATE INDEX ON notes (n); ALTER TABLE notes ALTER n TYPE int USING n * 2",
        "ALTER TABLE notes ALTER n TYPE numeric USING n / 4.0, ALTER id TYPE bigint",
        "ALTER TABLE notes ADD token uuid DEFAULT gen_random_uuid()",
        "ALTER TABLE notes DROP token; ALTER TABLE notes ADD token uuid",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
        "ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (title); UPDATE notes SET id = 1",
    ] {
        pair.there(change);
        pair.assert_same(&["notes"]);
        assert_eq!(pair.here("TABLE total"), pair.there("SELECT sum(n) FROM notes"));
    }
    assert_eq!(pair.here("SELECT has_table_privilege('app', 'notes', 'SELECT')"), "t");
}

#[test]
fn tables_come_and_go() {
    let mut pair = Pair::following(small(), NOTES);
    pair.there("CREATE SCHEMA app; CREATE TABLE app.fresh AS SELECT generate_series(1, 50) AS id; ALTER TABLE app.fresh ADD PRIMARY KEY (id)");
    pair.here("ALTER SUBSCRIPTION site REFRESH PUBLICATION");
    pair.there("DELETE FROM app.fresh WHERE id > 40; DROP TABLE other; CREATE TABLE other (name text); INSERT INTO other VALUES ('again')");
    pair.assert_same(&["app.fresh", "other"]);

    pair.here("CREATE VIEW needs_it AS TABLE app.fresh");
    pair.there("DROP TABLE app.fresh, other");
    pair.assert_same(&["notes"]);
    pair.refused("TABLE other", "42P01");
    pair.refused("TABLE needs_it", "55000");
    pair.here("DROP VIEW needs_it");
    pair.await_answer("SELECT name FROM weir_subscription_tables", "public.notes");
}

#[test]
fn a_table_that_cannot_be_followed_stops_alone_until_it_can() {
    let mut pair = Pair::following(
        small(),
        &format!(
            "{NOTES}; CREATE TABLE lists (id int PRIMARY KEY, items int[]);
             CREATE TABLE docs (body text, words tsvector GENERATED ALWAYS AS (to_tsvector('simple', body)) STORED);
             CREATE TABLE parent (id int); CREATE TABLE child () INHERITS (parent)"
        ),
    );
    let error_of = |table: &str| {
        format!("SELECT error FROM weir_subscription_tables WHERE name = 'public.{table}'")
    };
    assert!(pair.here(&error_of("docs")).contains("list of columns"));
    assert!(pair.here(&error_of("parent")).contains("inherit"));

    pair.here("CREATE VIEW numbers AS SELECT n + 1 FROM notes");
    pair.there("INSERT INTO lists VALUES (1, '[5:6]={1,2}'); ALTER TABLE notes ALTER n TYPE uuid USING NULL; INSERT INTO other VALUES (1)");
    pair.assert_same(&["other"]);
    for (table, reason) in [("lists", "items"), ("notes", "numbers")] {
        pair.refused(&format!("TABLE {table}"), "55000");
        assert!(pair.here(&error_of(table)).contains(reason));
    }
    assert_eq!(pair.here("SELECT tables_stopped FROM weir_subscriptions"), "4");
    assert!(
        pair.refused("DROP SUBSCRIPTION site", "55000")
            .contains("public.docs, public.lists, public.notes, public.parent")
    );

    pair.here("DROP VIEW numbers");
    pair.there("UPDATE lists SET items = '{1,2}'");
    for table in ["lists", "notes"] {
        pair.await_state(table, "following");
        pair.assert_same(&[table]);
    }
}

#[test]
fn a_dropped_column_fails_only_the_views_that_use_it() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, d int); INSERT INTO t VALUES (1, 2, 3, 4, 5)",
    );
    for view in [
        "VIEW plain AS SELECT id, a FROM t",
        "MATERIALIZED VIEW keyed WITH (key = 'a') AS SELECT a, count(*) FROM t GROUP BY a",
        "MATERIALIZED VIEW above AS SELECT count(*) FROM plain",
        "VIEW beside AS SELECT id, t.b FROM plain JOIN t USING (id)",
        "MATERIALIZED VIEW spared WITH (key = 'b') AS SELECT b, count(*) FROM t GROUP BY b",
        "VIEW later AS SELECT c FROM t",
    ] {
        pair.here(&format!("CREATE {view}"));
    }
    pair.there("ALTER TABLE t DROP a");
    pair.there("INSERT INTO t VALUES (2, 3)");
    pair.assert_same(&["t"]);
    assert_eq!(pair.recopies(), 0);
    for read in ["TABLE plain", "SELECT * FROM keyed WHERE a = 2", "TABLE above", "TABLE beside"] {
        assert!(pair.refused(read, "42703").contains("dropped column a of table t"), "{read}");
    }
    pair.await_answer("SELECT count FROM spared WHERE b = 3", "2");
    assert_eq!(pair.here("SELECT cardinality(warnings) FROM weir_health"), "4");
    pair.here("SET TimeZone = 'Asia/Tokyo'");
    assert!(pair.refused("TABLE plain", "42703").contains("dropped column a"));
    assert!(pair.here("SELECT pg_get_viewdef('plain')").contains("FROM"));

    // Such views are in the way of no later change, even one that takes a copy.
    pair.there("ALTER TABLE t DROP c, ALTER d TYPE text, ADD a text DEFAULT 'new'");
    pair.assert_same(&["t"]);
    pair.refused("TABLE later", "42703");
    pair.refused("TABLE plain", "42703");
    let (restored, _) = pair.backed_up_and_restored();
    let mut client = restored.workers[0].connect().unwrap();
    assert_eq!(crate::answer(&mut client, "TABLE plain").unwrap_err().code().code(), "42703");

    pair.here("CREATE OR REPLACE VIEW plain AS SELECT id, 0 AS a FROM t; DROP VIEW later, beside; DROP MATERIALIZED VIEW keyed");
    assert_eq!(pair.here("TABLE above"), "2");
    assert_eq!(pair.here("SELECT cardinality(warnings) FROM weir_health"), "0");
}

#[test]
fn a_load_that_was_not_logged_is_not_taken_for_its_truncation() {
    let mut pair = Pair::following(small(), NOTES);
    for (table, row) in [("notes", "1, 'loaded'"), ("other", "1")] {
        pair.there(&format!(
            "TRUNCATE {table}; ALTER TABLE {table} SET UNLOGGED; INSERT INTO {table} VALUES ({row}); ALTER TABLE {table} SET LOGGED"
        ));
        pair.assert_same(&[table]);
    }
}

#[test]
fn a_change_within_a_type_is_noticed() {
    let nested = "CREATE TYPE two AS (a int, b mood); CREATE DOMAIN feeling AS mood;
        CREATE TABLE twos AS SELECT '(1,sad)'::two; CREATE TABLE feelings AS SELECT '{sad}'::feeling[]";
    let swap =
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'x'; ALTER TYPE mood RENAME VALUE 'glad' TO 'sad';
        ALTER TYPE mood RENAME VALUE 'x' TO 'glad'";
    let mut pair = Pair::following(small(), &format!("{NOTES}; {nested}"));
    for change in [
        "ALTER TYPE two ADD ATTRIBUTE c int",
        "ALTER TYPE two DROP ATTRIBUTE a",
        &format!("{swap}; UPDATE notes SET mood = 'sad' WHERE id = 1; {swap}"),
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
    ] {
        pair.there(change);
        pair.assert_same(&["notes", "twos", "feelings"]);
    }
}

#[test]
fn a_partition_that_is_locked_before_it_is_published_costs_a_copy_only_if_it_gets_rows() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (k int PRIMARY KEY, n int) PARTITION BY LIST (k);
         CREATE TABLE p0 PARTITION OF t FOR VALUES IN (0); INSERT INTO t VALUES (0, 0); CREATE TABLE other (n int)",
    );
    let add = |pair: &mut Pair, k, locking| {
        pair.there(&format!(
            "BEGIN; CREATE TABLE p{k} PARTITION OF t FOR VALUES IN ({k}); COMMIT; BEGIN; {locking}"
        ));
        pair.here("TABLE other");
    };
    add(&mut pair, 1, "UPDATE t SET n = 1");
    assert_eq!(pair.here("TABLE t"), "0|0");
    pair.there("COMMIT");
    add(&mut pair, 2, "LOCK t");
    pair.there("COMMIT");
    pair.here("ALTER SUBSCRIPTION site REFRESH PUBLICATION");
    pair.there("INSERT INTO t VALUES (1), (2)");
    pair.assert_same(&["t"]);
    assert_eq!(pair.recopies(), 0);
    for (k, locking) in [(3, "UPDATE t SET n = 2"), (4, "LOCK t")] {
        add(&mut pair, k, locking);
        pair.there(&format!("INSERT INTO t VALUES ({k}); COMMIT"));
        pair.assert_same(&["t"]);
    }
}

#[test]
fn a_value_is_not_kept_as_a_type_that_its_new_column_had_for_a_moment() {
    let mut pair = Pair::managing("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    pair.there(
        "ALTER TABLE t ADD r oid; UPDATE t SET r = 1259; ALTER TABLE t ALTER r TYPE regclass",
    );
    pair.assert_same(&["t"]);
}

#[test]
fn a_migration_is_noticed_although_its_transaction_id_is_the_mean_of_those_it_replaces() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 10, 20)",
    );
    let mut migration = pair.postgres.connect().unwrap();
    pair.assert_same(&["t"]);
    pair.while_away(|pair| {
        pair.there("ALTER TABLE t ALTER a SET NOT NULL");
        migration.batch_execute("BEGIN; SELECT pg_current_xact_id()").unwrap();
        pair.there("ALTER TABLE t ALTER b SET NOT NULL");
    });
    pair.assert_same(&["t"]);
    let swap = "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b; COMMIT";
    migration.batch_execute(swap).unwrap();
    pair.assert_alike(&["SELECT a, b FROM t"]);
}

/// Each of Weir's own logical messages changes the schema, and it sends one whenever it has read the schema.
#[test]
fn changes_are_applied_although_the_schema_never_rests() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE UNLOGGED TABLE staging (id int)",
    );
    pair.there(
        "UPDATE pg_proc SET proname = 'emit' WHERE proname = 'pg_logical_emit_message';
         CREATE FUNCTION pg_catalog.pg_logical_emit_message(bool, text, text) RETURNS pg_lsn LANGUAGE sql
             AS 'TRUNCATE public.staging; SELECT emit($1, $2, $3)';
         TRUNCATE staging; INSERT INTO t VALUES (1)",
    );
    pair.assert_same(&["t"]);
}

#[test]
fn the_whole_rows_of_a_view_get_a_new_column_unless_it_would_mean_something_else_there() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 7); CREATE TABLE u (id int PRIMARY KEY, n int);
         INSERT INTO u VALUES (1, 5), (2, 6); CREATE TABLE v (id int PRIMARY KEY)",
    );
    let views = "CREATE VIEW plain AS SELECT id, k, row_to_json(t)::text AS text FROM t;
        CREATE MATERIALIZED VIEW documents AS SELECT k, jsonb_agg(x ORDER BY id) FROM t x GROUP BY k;
        CREATE MATERIALIZED VIEW above AS SELECT u.id, text, to_jsonb(t) FROM u LEFT JOIN plain USING (id) LEFT JOIN t USING (id);
        CREATE VIEW unchanged AS SELECT * FROM t";
    pair.here(views);
    pair.there(&views.replace("MATERIALIZED", ""));
    let names = ["plain", "documents", "above", "unchanged"];
    pair.assert_same(&names);
    for change in [
        "ALTER TABLE t ADD m int DEFAULT 3",
        "ALTER TABLE t ADD s text; INSERT INTO t VALUES (2, 7, 4, 'x')",
    ] {
        pair.there(change);
        pair.assert_same(&["t"]);
        pair.assert_alike(&[
            "SELECT * FROM documents WHERE k = 7",
            "BEGIN; TABLE plain; TABLE above; TABLE unchanged; COMMIT",
        ]);
    }
    let (restored, _) = pair.backed_up_and_restored();
    let sql = "TABLE documents; TABLE above";
    assert_eq!(
        crate::answer(&mut restored.workers[0].connect().unwrap(), sql).unwrap(),
        pair.there(sql)
    );
    pair.here("CREATE VIEW outer_n AS SELECT (SELECT to_jsonb(v) FROM v WHERE id = n) FROM u");
    pair.there("ALTER TABLE v ADD n int");
    pair.await_state("v", "stopped");
}

/// The indexes are looked at now and then, and for some of these tables that comes before the applier's look.
#[test]
fn a_key_can_be_replaced_by_a_deferrable_one_of_its_name() {
    let names = Vec::from_iter((0..40).map(|n| format!("t{n}")));
    let create =
        |t| format!("CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1);");
    let mut pair = Pair::managing(&String::from_iter(names.iter().map(create)));
    for t in &names {
        pair.there(&format!(
            "ALTER TABLE {t} DROP CONSTRAINT {t}_pkey; ALTER TABLE {t} ADD PRIMARY KEY (id) DEFERRABLE; UPDATE {t} SET n = 1"
        ));
        pair.there("SELECT pg_sleep(0.1)");
    }
    names.iter().for_each(|t| pair.await_answer(&format!("TABLE {t}"), "1|1"));
}

#[test]
fn a_view_passes_to_the_column_that_has_taken_the_name_of_its_own() {
    let mut pair = Pair::managing(
        "CREATE TABLE items (id int PRIMARY KEY, price int, name text); INSERT INTO items VALUES (1, 5, 'eel')",
    );
    pair.here("CREATE MATERIALIZED VIEW prices AS SELECT name, price FROM items; CREATE VIEW total AS SELECT sum(price) FROM prices");
    pair.here("CREATE VIEW placed AS SELECT b FROM items i (a, b, c)");
    for (migration, price) in [
        (
            "ALTER TABLE items ADD cents int; UPDATE items SET cents = 500; ALTER TABLE items DROP price; ALTER TABLE items RENAME cents TO price",
            "500",
        ),
        ("ALTER TABLE items DROP name, ADD name text DEFAULT 'eel'", "500"),
        ("DROP TABLE items; CREATE TABLE items AS SELECT 'eel' AS name, 7 AS price, 1 AS id", "7"),
    ] {
        pair.there(migration);
        pair.assert_same(&["items"]);
        assert_eq!(
            pair.here("BEGIN; TABLE prices; TABLE total; COMMIT"),
            format!("{price}\neel|{price}")
        );
        pair.refused("TABLE placed", "42703");
    }
}

#[test]
fn a_view_that_cannot_be_read_stops_no_other_table_beneath_it() {
    let mut pair = Pair::managing(
        "CREATE TABLE stories (id int PRIMARY KEY, title varchar(80)); INSERT INTO stories VALUES (1, 'Eels');
         CREATE TABLE votes (story int PRIMARY KEY, weight int)",
    );
    pair.here("CREATE VIEW scores AS SELECT story, weight FROM votes; CREATE VIEW page AS SELECT id, title, weight FROM stories LEFT JOIN scores ON story = id");
    pair.there("ALTER TABLE votes DROP weight");
    pair.assert_same(&["votes"]);
    for change in
        ["ALTER title TYPE varchar(200)", "ALTER id TYPE int8", "ADD n int", "RENAME title TO name"]
    {
        pair.there(&format!("ALTER TABLE stories {change}"));
        pair.assert_same(&["stories"]);
    }
    pair.refused("TABLE page", "42703");
    pair.here("CREATE OR REPLACE VIEW scores AS SELECT story, 0 AS weight FROM votes");
    assert_eq!(pair.here("TABLE page"), "1|Eels|NULL");
}
