//! Every kind of row and of change arrives as it is at the upstream.

use weir_harness::{Options, wait_for};

use crate::{Pair, answer, small};

#[test]
fn values_of_every_type_are_copied_and_followed() {
    let insert = |id| {
        format!(
            r#"INSERT INTO "odd ""schema"."Things" VALUES ({id}, true, -3, 1e-7, 'NaN', 12.5, 1.000, E'tab\t\\ é\n', 'ab', 'x',
            '\x00ff', gen_random_uuid(), '0044-03-15 BC', '23:59:59.5', 'infinity', now(), '1 year -2 days', '{{"a":  1}}', '{{"b": [1.0]}}',
            '{{{{1,2}},{{NULL,4}}}}', '10.0.0.1/8', 'low', '{{high,low}}', 7.5, '(1,2)', '[1,5)', 'a:1 b', '(1,"x y")', '$1.50'),
            ({id} + 1{})"#,
            ", NULL".repeat(28)
        )
    };
    let mut pair = Pair::following(
        small(),
        &format!(
            r#"CREATE SCHEMA "odd ""schema"; CREATE TYPE level AS ENUM ('low', 'high'); CREATE TYPE pair AS (a int, b text);
            CREATE DOMAIN price AS numeric(6, 2); CREATE DOMAIN small_price AS price;
            ALTER DATABASE weir SET DateStyle = 'German'; ALTER DATABASE weir SET extra_float_digits = -5;
            CREATE TABLE "odd ""schema"."Things" (id int PRIMARY KEY, "select" bool, a int2, b real, c float8, d numeric(8, 3), e numeric,
                f text, g varchar(5), h char(3), i bytea, j uuid, k date, l time(0), m timestamp, n timestamptz(3), o interval, p json,
                q jsonb, r int[], s inet, t level, u level[], v small_price, w point, x int4range, y tsvector, z pair, money money,
                twice int GENERATED ALWAYS AS (2 * id) STORED); {}"#,
            insert(1)
        ),
    );
    let things = r#""odd ""schema"."Things""#;
    // The upstream's session is older than those defaults.
    pair.here("SET DateStyle = 'ISO, MDY'; SET extra_float_digits = 1");
    pair.assert_same(&[things]);
    pair.there(&format!("{}; UPDATE {things} SET id = id + 10, t = 'high' WHERE id < 3; DELETE FROM {things} WHERE id = 4", insert(3)));
    pair.assert_same(&[things]);
    assert_eq!(
        pair.here(&format!("SELECT max(t), pg_typeof(min(w::text)) FROM {things}")),
        "high|text"
    );
    let held = pair.weir.prepare(&format!("SELECT w FROM {things}")).unwrap();
    assert_eq!(held.columns()[0].type_().name(), "text");
    assert!(pair.refused(&format!("SELECT min(w) FROM {things}"), "0A000").contains("type point"));
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn long_values_that_an_update_leaves_alone_are_kept() {
    let long = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 2000) n)";
    let mut pair = Pair::following(
        small(),
        &format!(
            "CREATE TABLE keyed (id int PRIMARY KEY, n int, body text); CREATE TABLE whole (LIKE keyed);
             ALTER TABLE whole REPLICA IDENTITY FULL; INSERT INTO keyed VALUES (1, 0, {long}); INSERT INTO whole TABLE keyed"
        ),
    );
    for table in ["keyed", "whole"] {
        for change in [
            "UPDATE t SET n = 1",
            "UPDATE t SET id = 2",
            "INSERT INTO t SELECT 5, 0, body || '!' FROM t ; UPDATE t SET id = id + 10",
        ] {
            pair.there(&change.replace(" t ", &format!(" {table} ")));
            pair.assert_same(&[table]);
        }
    }
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn tables_without_a_primary_key_keep_their_duplicates() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE log (line text); INSERT INTO log VALUES ('a'), ('a');
         CREATE TABLE bag (n numeric, doc json); ALTER TABLE bag REPLICA IDENTITY FULL;
         INSERT INTO bag SELECT 1.0, '[]' FROM generate_series(1, 300); INSERT INTO bag VALUES (1.00, '[]'), (1.0, '[ ]'), (NULL, NULL);
         CREATE TABLE named (id int PRIMARY KEY, name text NOT NULL UNIQUE); ALTER TABLE named REPLICA IDENTITY USING INDEX named_name_key;
         INSERT INTO named VALUES (1, 'a'), (2, 'b');
         CREATE TABLE swapped (id int PRIMARY KEY DEFERRABLE, v text); ALTER TABLE swapped REPLICA IDENTITY FULL;
         INSERT INTO swapped TABLE named",
    );
    pair.here("CREATE MATERIALIZED VIEW totals AS SELECT (SELECT count(*) FROM bag) AS n, (SELECT sum(id) FROM named) AS ids");
    for change in [
        "INSERT INTO log VALUES ('a'), ('b')",
        "DELETE FROM bag WHERE n::text = '1.00'",
        "UPDATE bag SET n = 2 WHERE doc::text = '[ ]' OR n IS NULL",
        "DELETE FROM bag WHERE ctid IN (SELECT ctid FROM bag WHERE n = 1 LIMIT 200)",
        "INSERT INTO bag VALUES (3, '1'), (3, '1'); UPDATE bag SET n = n + 1; DELETE FROM bag WHERE n = 3",
        "UPDATE named SET id = 3 WHERE id = 1; UPDATE named SET id = 1, name = 'c' WHERE id = 2; UPDATE named SET id = 2 WHERE id = 3",
        "UPDATE swapped SET id = 3 - id",
    ] {
        pair.there(change);
        pair.assert_same(&["log", "bag", "named", "swapped"]);
        assert_eq!(
            pair.here("TABLE totals"),
            pair.there("SELECT (SELECT count(*) FROM bag), (SELECT sum(id) FROM named)")
        );
    }
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn a_partitioned_table_is_one_table_however_it_is_published() {
    for via_root in [false, true] {
        let mut pair = Pair::apart(
            small(),
            &format!(
                "CREATE TABLE events (id int, day int, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
                 CREATE TABLE first PARTITION OF events FOR VALUES FROM (0) TO (10);
                 CREATE TABLE second (note text, day int NOT NULL, id int NOT NULL);
                 ALTER TABLE events ATTACH PARTITION second FOR VALUES FROM (10) TO (20);
                 INSERT INTO events SELECT n, n % 20, 'old' FROM generate_series(1, 100) n;
                 CREATE TABLE outside (LIKE events); INSERT INTO outside VALUES (1, 35, 'attached');
                 CREATE PUBLICATION site FOR TABLE events WITH (publish_via_partition_root = {via_root})"
            ),
        );
        pair.subscribe();
        let mut follow = |changes: &[&str]| {
            for change in changes {
                pair.there(change);
                pair.assert_same(&["events"]);
            }
            pair.recopies()
        };
        let in_place = follow(&[
            "UPDATE events SET day = 19 - day, note = 'moved' WHERE id < 50; DELETE FROM second WHERE id > 90",
            "CREATE TABLE third PARTITION OF events FOR VALUES FROM (20) TO (30)",
            "ALTER TABLE events ADD kind int DEFAULT 4; INSERT INTO events VALUES (1, 25, 'new', 5)",
        ]);
        assert_eq!(in_place, 0);
        follow(&[
            "ALTER TABLE outside ADD kind int; ALTER TABLE events ATTACH PARTITION outside FOR VALUES FROM (30) TO (40)",
            "TRUNCATE first",
            "DROP TABLE second",
        ]);
    }
}

#[test]
fn truncate_takes_effect_in_its_place_in_a_transaction() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE a (id serial PRIMARY KEY, note text); CREATE TABLE b (id int PRIMARY KEY REFERENCES a, note text);
         INSERT INTO a SELECT generate_series(1, 10); INSERT INTO b TABLE a",
    );
    pair.here("CREATE MATERIALIZED VIEW sizes AS SELECT count(*) FROM a");
    for change in [
        "TRUNCATE b",
        "INSERT INTO a VALUES (20); TRUNCATE a RESTART IDENTITY CASCADE; INSERT INTO a VALUES (1), (20); INSERT INTO b VALUES (1)",
        "TRUNCATE a, b; INSERT INTO a VALUES (1); TRUNCATE a, b; INSERT INTO a VALUES (2)",
    ] {
        pair.there(change);
        pair.assert_same(&["a", "b"]);
        assert_eq!(pair.here("TABLE sizes"), pair.there("SELECT count(*) FROM a"));
    }
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn only_the_published_rows_and_columns_come() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE users (id int PRIMARY KEY, secret text, name text); CREATE TABLE other (id int);
         INSERT INTO users SELECT n, 's', 'user ' || n FROM generate_series(1, 20) n;
         CREATE PUBLICATION site FOR TABLE users (id, name) WHERE (id > 10)",
    );
    pair.subscribe();
    pair.there("UPDATE users SET id = id + 100 WHERE id = 1; UPDATE users SET id = 0 WHERE id = 20; UPDATE users SET name = 'x' WHERE id % 2 = 0");
    assert_eq!(pair.here("TABLE users"), pair.there("SELECT id, name FROM users WHERE id > 10"));
    pair.refused("TABLE other", "42P01");
    pair.there("ALTER PUBLICATION site SET TABLE users");
    pair.assert_same(&["users"]);
}

#[test]
fn a_table_and_a_transaction_that_are_larger_than_memory_come_whole() {
    const TOTALS: &str = "SELECT count(*), min(version), max(version), sum(length(body)), (SELECT n FROM mark) FROM big";
    let mut pair = Pair::following(
        Options { memory: "128MiB".to_owned(), ..small() },
        "CREATE TABLE big (id int PRIMARY KEY, version int, body text); CREATE TABLE mark (n int PRIMARY KEY); INSERT INTO mark VALUES (0);
         INSERT INTO big SELECT n, 0, repeat(md5(n::text), 110) FROM generate_series(1, 40000) n",
    );
    let (before, mut reader) = (pair.there(TOTALS), pair.cluster.workers[0].connect().unwrap());
    assert_eq!(pair.here(TOTALS), before);
    pair.there(
        "UPDATE mark SET n = 1; UPDATE big SET version = 1; DELETE FROM big WHERE id % 100 = 0",
    );
    let after = pair.there(TOTALS);
    reader.batch_execute("SET weir.max_staleness = '1h'").unwrap();
    wait_for("the transaction", || {
        let seen = answer(&mut reader, TOTALS)?;
        assert!(seen == before || seen == after, "{seen} is a part of it");
        anyhow::ensure!(seen == after);
        Ok(())
    })
    .unwrap();
    assert_eq!(pair.recopies(), 0);
    pair.cluster.check_alive().unwrap();
}

#[test]
fn the_slot_moves_on_while_only_other_databases_write() {
    let mut pair = Pair::following(small(), "CREATE TABLE quiet (id int PRIMARY KEY)");
    let parameters =
        format!("host=127.0.0.1 port={} user=weir dbname=postgres", pair.postgres.sql().port());
    let mut other = postgres::Client::connect(&parameters, postgres::NoTls).unwrap();
    other.batch_execute("CREATE TABLE busy AS SELECT generate_series(1, 100000)").unwrap();
    let end = pair.there("SELECT pg_current_wal_lsn()");
    wait_for("the slot to let go of the log", || {
        pair.there("CHECKPOINT");
        anyhow::ensure!(
            pair.there(&format!("SELECT restart_lsn >= '{end}' FROM pg_replication_slots")) == "t"
        );
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_backup_leaves_out_a_table_that_has_stopped() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE good (id int PRIMARY KEY); INSERT INTO good VALUES (1);
         CREATE TABLE bad (id int PRIMARY KEY, list int[]); INSERT INTO bad VALUES (1, '{1}')",
    );
    pair.here("CREATE VIEW lists AS SELECT list FROM bad; CREATE TABLE own AS SELECT 2 AS id");
    pair.there("INSERT INTO bad VALUES (2, '[0:0]={1}')");
    pair.await_state("bad", "stopped");

    let (dir, url) = (
        tempfile::tempdir().unwrap(),
        format!("--url=postgresql://weir@{}/weir", pair.cluster.workers[0].sql()),
    );
    let unasked = std::process::Command::new(crate::WEIR)
        .args(["backup", &url])
        .arg(dir.path())
        .output()
        .unwrap();
    assert!(
        !unasked.status.success()
            && String::from_utf8_lossy(&unasked.stderr).contains("--allow-partial")
    );
    let (restored, printed) = pair.backed_up_with(&["--allow-partial"]);
    assert!(printed.contains("WARNING: subscription"), "{printed}");
    assert!(
        printed.contains("table public.bad") && printed.contains("view public.lists"),
        "{printed}"
    );
    let sql = "TABLE good; TABLE own; SELECT to_regclass('bad'), to_regclass('lists')";
    assert_eq!(
        answer(&mut restored.workers[0].connect().unwrap(), sql).unwrap(),
        "1\n2\nNULL|NULL"
    );
}

#[test]
fn an_index_whose_expression_fails_is_dropped_and_its_table_goes_on() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY, n int, pattern text); INSERT INTO t VALUES (1, 1, 'a');
         CREATE INDEX theirs ON t (('aa' ~ pattern)); CREATE INDEX sound ON t (lower(pattern))",
    );
    pair.here("CREATE INDEX ours ON t ((1 / n))");
    let indexes = "SELECT indexname FROM pg_indexes WHERE tablename = 't'";
    pair.await_answer(indexes, "ours\nsound\nt_pkey\ntheirs");
    // Weir refuses a backreference.
    pair.there(r"INSERT INTO t VALUES (2, 0, 'b'), (3, 1, '(a)\1')");
    pair.assert_same(&["t"]);
    assert_eq!(pair.here(indexes), "sound\nt_pkey");
    assert!(pair.here("SELECT last_error FROM weir_subscriptions").contains("was dropped"));
    pair.there("INSERT INTO t VALUES (4, 0, 'c')");
    pair.assert_same(&["t"]);
}

#[test]
fn a_type_or_a_collation_keeps_its_meaning_or_stops_its_table() {
    let mut pair = Pair::managing(
        "CREATE EXTENSION citext; CREATE SCHEMA x; CREATE EXTENSION hstore SCHEMA x;
         CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
         CREATE TABLE a (id int PRIMARY KEY, e citext UNIQUE, l citext[], h x.hstore); INSERT INTO a VALUES (1, 'Al', '{B}', 'bb=>1,c=>NULL');
         CREATE TABLE bag (e citext); INSERT INTO bag VALUES ('a'), ('A'), ('b'), ('B');
         CREATE TABLE fine (v text, g text GENERATED ALWAYS AS (lower(v)) STORED); INSERT INTO fine VALUES ('É');
         CREATE TABLE loose (e text COLLATE caseless);
         CREATE TABLE debts (paid money, due money, owes bool GENERATED ALWAYS AS (paid < due) STORED);
         CREATE TABLE sorted (v text COLLATE \"und-x-icu\", is_early bool GENERATED ALWAYS AS (v < 'B') STORED)",
    );
    pair.there("DELETE FROM bag WHERE e::text IN ('a', 'B')");
    pair.assert_same(&["a", "bag", "fine"]);
    for table in ["loose", "debts", "sorted"] {
        pair.refused(&format!("TABLE {table}"), "55000");
    }
    pair.assert_alike(&["SELECT id FROM a WHERE e = 'al' AND 'b' = ANY (l)"]);
    pair.here("DROP SUBSCRIPTION site CASCADE");
    pair.assert_alike(&["INSERT INTO a VALUES (2, 'AL')"]);
}

#[test]
fn an_array_keeps_its_collation_and_the_type_beneath_its_domain() {
    let mut pair = Pair::managing(
        r#"CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE DOMAIN work_email AS email; CREATE DOMAIN emails AS email[];
        CREATE DOMAIN price AS numeric(4, 1); CREATE TYPE level AS ENUM ('low', 'high'); CREATE DOMAIN grade AS level;
        CREATE DOMAIN code AS text COLLATE "C";
        CREATE TABLE t (a work_email[] DEFAULT '{Al}', b emails DEFAULT '{Al}', c text[] COLLATE "C" DEFAULT '{É}',
            d price[] DEFAULT '{9.99}', e grade[] DEFAULT '{high}', f code[] DEFAULT '{É}');
        INSERT INTO t DEFAULT VALUES"#,
    );
    let query = "SELECT a = '{al}', b = '{al}', lower(c[1]), d[1] + 1, e[1]::level > 'low', lower(f[1]) FROM t";
    pair.there("INSERT INTO t DEFAULT VALUES");
    assert_eq!(pair.here(query), pair.there(query));
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_alike(&["INSERT INTO t DEFAULT VALUES RETURNING *", query]);
}

#[test]
fn an_update_of_short_rows_and_then_of_long_ones_is_applied() {
    let mut pair = Pair::following(
        weir_harness::Options { memory: "256MiB".into(), ..small() },
        "CREATE TABLE t (id int PRIMARY KEY, body text, n int);
         INSERT INTO t SELECT id, CASE WHEN id > 6000 THEN repeat('a', 1000000) END FROM generate_series(1, 6400) id",
    );
    pair.there("UPDATE t SET n = 1");
    pair.await_answer("SELECT count(n) FROM t", "6400");
}
