//! `DROP SUBSCRIPTION` leaves tables that behave as the upstream's did.

use crate::{Pair, answer, small};

const SHOP: &str = "
    CREATE SEQUENCE invoices START 100 INCREMENT 10; SELECT nextval('invoices');
    CREATE TABLE users (id serial PRIMARY KEY, email text NOT NULL UNIQUE, name text, active bool NOT NULL DEFAULT true);
    CREATE UNIQUE INDEX one_name ON users (lower(name)) WHERE active;
    CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text REFERENCES users (email) ON DELETE CASCADE,
        total numeric(8, 2) CHECK (total >= 0), state varchar(10) DEFAULT 'new' CHECK (state IN ('new', 'paid')), spot point DEFAULT '(0,0)');
    INSERT INTO users (email, name) SELECT n || '@example.com', 'user ' || n FROM generate_series(1, 30) n;
    INSERT INTO orders (email, total) SELECT email, id FROM users";

#[test]
fn the_tables_get_their_constraints_defaults_and_sequences() {
    let mut pair = Pair::following(small(), SHOP);
    pair.there("ALTER TABLE users ADD karma int NOT NULL DEFAULT 1 CHECK (karma > 0); DELETE FROM users WHERE id > 25");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(
        pair.there("TABLE pg_replication_slots") + &pair.here("TABLE weir_subscriptions"),
        ""
    );
    for sql in [
        "INSERT INTO users (email) VALUES ('new@example.com') RETURNING *",
        "INSERT INTO orders (email) VALUES ('new@example.com') RETURNING *",
        "SELECT nextval('invoices')",
        "INSERT INTO users (email) VALUES ('1@example.com')",
        "INSERT INTO users (email, name) VALUES ('other@example.com', 'USER 1')",
        "UPDATE users SET karma = NULL",
        "UPDATE users SET karma = 0",
        "INSERT INTO orders (id) VALUES (1000)",
        "UPDATE orders SET email = 'nobody'",
        "UPDATE orders SET total = -1",
        "UPDATE orders SET state = 'lost'",
        "DELETE FROM users WHERE id < 5",
        // Only from version 18 on is `NOT NULL` in both catalogs.
        "SELECT conname, contype, convalidated FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype <> 'n'",
        "SELECT relname, attname, attnotnull FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
         WHERE relname IN ('users', 'orders') AND attnum > 0 AND NOT attisdropped",
    ] {
        let [ours, theirs] = [&mut pair.weir, &mut pair.upstream]
            .map(|it| answer(it, sql).map_err(|error| error.code().clone()));
        assert_eq!(ours, theirs, "{sql}");
    }
    pair.assert_same(&["users", "orders"]);
    pair.refused("DROP SUBSCRIPTION site", "42704");
    pair.here("DROP SUBSCRIPTION IF EXISTS site");
}

#[test]
fn it_needs_no_upstream_and_leaves_no_table_that_lacks_rows() {
    let mut pair = Pair::following(
        small(),
        &format!("{SHOP}; CREATE TABLE lists AS SELECT '[2:2]={{1}}'::int[] AS items"),
    );
    pair.postgres.crash();
    pair.refused("DROP SUBSCRIPTION site", "55000");
    assert!(pair.refused("DROP SUBSCRIPTION site CASCADE", "55000").contains("commits"));
    pair.here("SET weir.cutover_without = 'upstream'");
    pair.refused("DROP SUBSCRIPTION site", "55000");
    pair.here("DROP SUBSCRIPTION site CASCADE");
    pair.refused("TABLE lists", "42P01");
    assert_eq!(
        pair.here("INSERT INTO users (email) VALUES ('new@example.com') RETURNING id, active"),
        "31|t"
    );
    assert_eq!(pair.here("INSERT INTO orders (total) VALUES (1) RETURNING id"), "31");
    pair.refused("UPDATE orders SET email = 'nobody'", "23503");
}

#[test]
fn it_waits_for_a_table_that_was_made_just_before() {
    for publication in ["PUBLICATION site", "PUBLICATION own WITH (manage_publication)"] {
        let mut pair =
            Pair::apart(small(), &format!("{SHOP}; CREATE PUBLICATION site FOR ALL TABLES"));
        pair.here(&pair.subscription().replace("PUBLICATION site", publication));
        pair.there("CREATE TABLE late AS SELECT generate_series(1, 1000) AS id");
        pair.here("DROP SUBSCRIPTION site");
        assert_eq!(pair.here("SELECT count(*) FROM late"), "1000");
    }
}

#[test]
fn it_is_refused_while_the_applier_cannot_get_the_last_commits() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    pair.there("ALTER PUBLICATION site SET (publish = 'insert')");
    pair.await_answer("SELECT state FROM weir_subscriptions", "retrying");
    pair.there("INSERT INTO t VALUES (1)");
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("leaves out some kinds"));
    pair.there("ALTER PUBLICATION site SET (publish = 'insert, update, delete, truncate')");
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_same(&["t"]);
}

#[test]
fn the_rules_of_partitions_domains_and_expressions_come_too() {
    let mut pair = Pair::managing(
        "CREATE DOMAIN code AS text NOT NULL CHECK (VALUE <> 'VALUE'); CREATE DOMAIN short AS code CHECK (length(VALUE) < 6);
         CREATE TABLE a (id int, k int, n int) PARTITION BY LIST (k); CREATE TABLE rest PARTITION OF a DEFAULT;
         CREATE TABLE a1 PARTITION OF a (PRIMARY KEY (id), CHECK (id > 0), n NOT NULL) FOR VALUES IN (1);
         CREATE TABLE b (x short, y text, size int GENERATED ALWAYS AS (length(y)) STORED); CREATE UNIQUE INDEX one ON b (upper(x))",
    );
    pair.here("CREATE INDEX namesake ON b (lower(x))");
    pair.there("CREATE UNIQUE INDEX namesake ON b (lower(y))");
    pair.here("DROP SUBSCRIPTION site");
    pair.refused("INSERT INTO a VALUES (1, 1, NULL)", "23514");
    pair.assert_alike(&[
        "INSERT INTO a VALUES (1, 1, 0), (1, 1, 0)",
        "INSERT INTO a VALUES (0, 1, 0)",
        "INSERT INTO a VALUES (1, 1, 0), (1, 2, NULL), (1, NULL, 0), (0, 2, 0)",
        "INSERT INTO b VALUES ('p', 'q'), ('r', 'Q')",
        "INSERT INTO b VALUES ('p', 'q'), ('P', 'r')",
        "INSERT INTO b VALUES (NULL)",
        "INSERT INTO b VALUES ('VALUE')",
        "INSERT INTO b VALUES ('longer')",
        "INSERT INTO b VALUES ('x')",
    ]);
}

#[test]
fn so_does_a_key_whose_nulls_are_not_distinct() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE NULLS NOT DISTINCT, b int); INSERT INTO t VALUES (1, NULL, 1)",
    );
    pair.here("CREATE INDEX namesake ON t (b)");
    pair.there("CREATE UNIQUE INDEX namesake ON t (b) NULLS NOT DISTINCT");
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_alike(&[
        "INSERT INTO t VALUES (2, NULL, 2)",
        "INSERT INTO t VALUES (3, 3, NULL)",
        "INSERT INTO t VALUES (4, 4, NULL)",
    ]);
}

#[test]
fn it_is_refused_for_what_it_would_lose_until_that_is_given_up() {
    let mut pair = Pair::apart(
        small(),
        "CREATE SEQUENCE codes; CREATE SEQUENCE numbers; CREATE SEQUENCE lone;
         CREATE TABLE t (id serial PRIMARY KEY, label text DEFAULT 'I' || nextval('numbers'), code text DEFAULT to_hex(nextval('codes')),
             name text COLLATE \"und-x-icu\" CONSTRAINT early CHECK (name < 'M'),
             span int4range, paid money, due money, CONSTRAINT apart EXCLUDE USING gist (span WITH &&), CONSTRAINT owes CHECK (paid < due));
         INSERT INTO t DEFAULT VALUES; CREATE PUBLICATION site FOR TABLE t; CREATE ROLE app LOGIN REPLICATION; GRANT SELECT ON t TO app",
    );
    pair.here(&pair.subscription().replace("weir@", "app@"));
    let refusal = pair.refused("DROP SUBSCRIPTION site CASCADE", "55000");
    assert!(
        ["apart", "early", "owes", "codes", "lone"].iter().all(|it| refusal.contains(it)),
        "{refusal}"
    );
    pair.there("INSERT INTO t DEFAULT VALUES");
    pair.assert_same(&["t"]);
    for (list, code) in [("all", "22023"), ("constraints", "55000"), ("sequences", "55000")] {
        pair.here(&format!("SET weir.cutover_without = '{list}'"));
        pair.refused("DROP SUBSCRIPTION site", code);
    }
    pair.here("SET weir.cutover_without = 'constraints, sequences'");
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.here("INSERT INTO t DEFAULT VALUES RETURNING id, label, code"), "3|I3|NULL");
}

#[test]
fn each_sequence_goes_on_from_the_upstreams_though_its_tables_are_locked() {
    let mut pair = Pair::managing(
        "CREATE SEQUENCE turn MAXVALUE 100 CYCLE; CREATE TABLE tickets (turn int DEFAULT nextval('turn'));
         INSERT INTO tickets SELECT FROM generate_series(1, 140);
         CREATE TABLE people (id serial PRIMARY KEY); INSERT INTO people VALUES (DEFAULT), (2147483647);
         CREATE SCHEMA o; CREATE SEQUENCE o.lone; CREATE SEQUENCE spent START 2 MAXVALUE 2; SELECT nextval('o.lone'), nextval('spent')",
    );
    pair.there("BEGIN; LOCK tickets, people");
    pair.here("DROP SUBSCRIPTION site");
    pair.there("COMMIT");
    pair.assert_alike(&[
        "SELECT nextval('turn'), nextval('people_id_seq'), nextval('o.lone')",
        "SELECT nextval('spent')",
    ]);
}

#[test]
fn it_is_refused_for_an_operator_class_with_an_equality_of_its_own() {
    let mut pair = Pair::managing(
        "CREATE EXTENSION citext; CREATE DOMAIN mail AS citext; CREATE TABLE t (e citext, m mail, v varchar);
         CREATE UNIQUE INDEX by_case ON t (e text_pattern_ops); CREATE UNIQUE INDEX by_domain ON t (v, m text_ops);
         CREATE UNIQUE INDEX by_padding ON t (v bpchar_ops);
         CREATE UNIQUE INDEX harmless ON t (e, m, v varchar_pattern_ops)",
    );
    let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
    let named = ["by_case", "by_domain", "by_padding", "harmless"].map(|it| refusal.contains(it));
    assert_eq!(named, [true, true, true, false], "{refusal}");
    pair.there("DROP INDEX by_case, by_domain, by_padding");
    pair.here("DROP SUBSCRIPTION site");
}

#[test]
fn a_locked_table_loses_nothing_that_was_changed_beside_it() {
    let changes = [
        "ALTER DOMAIN d SET DEFAULT 7",
        "ALTER DOMAIN d SET NOT NULL",
        "ALTER SEQUENCE t_id_seq INCREMENT 5",
        "ALTER SEQUENCE t_id_seq RENAME TO ids",
        "ALTER TYPE level RENAME TO grade",
    ];
    let check = |change: &str| {
        let mut pair = Pair::managing(
            "CREATE DOMAIN d AS int; CREATE TYPE level AS ENUM ('low'); CREATE TABLE other (l level);
             CREATE TABLE t (id serial PRIMARY KEY, v d, l text DEFAULT 'low'::level); INSERT INTO t (v) VALUES (1)",
        );
        pair.while_away(|pair| _ = pair.there(&format!("BEGIN; {change}; COMMIT; BEGIN; LOCK t")));
        let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
        assert!(refusal.contains("the constraints of table public.t cannot be read"), "{refusal}");
        pair.there("COMMIT");
        pair.here("DROP SUBSCRIPTION site");
        pair.assert_alike(&["INSERT INTO t DEFAULT VALUES RETURNING *", "SELECT nextval('ids')"]);
    };
    std::thread::scope(|scope| changes.iter().for_each(|it| _ = scope.spawn(|| check(it))));
}

#[test]
fn partitions_leave_their_bounds_and_their_sequences() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (id int NOT NULL, k int) PARTITION BY LIST (k); CREATE TABLE one (k int, id serial);
         ALTER TABLE t ATTACH PARTITION one FOR VALUES IN (1); INSERT INTO one VALUES (1);
         CREATE TABLE two PARTITION OF t FOR VALUES IN (2) PARTITION BY RANGE ((id + 1));
         CREATE TABLE small PARTITION OF two FOR VALUES FROM (0) TO (10);
         CREATE TABLE three PARTITION OF t FOR VALUES IN (3) PARTITION BY HASH (id);
         CREATE TABLE h0 PARTITION OF three FOR VALUES WITH (MODULUS 3, REMAINDER 0);
         CREATE TABLE h1 PARTITION OF three FOR VALUES WITH (MODULUS 3, REMAINDER 1);
         CREATE TABLE bare (k int) PARTITION BY LIST (k);
         CREATE TABLE names (name text COLLATE \"und-x-icu\") PARTITION BY RANGE (name);
         CREATE TABLE early PARTITION OF names FOR VALUES FROM ('a') TO ('m')",
    );
    let refusal = pair.refused("DROP SUBSCRIPTION site", "55000");
    assert!(refusal.contains("three_") && refusal.contains("names_partition_bounds"), "{refusal}");
    pair.there(
        "CREATE TABLE h2 PARTITION OF three FOR VALUES WITH (MODULUS 3, REMAINDER 2);
         CREATE TABLE late PARTITION OF names DEFAULT",
    );
    pair.here("DROP SUBSCRIPTION site");
    for row in ["5, 1", "5, 99", "5, NULL", "8, 2", "9, 2", "9, 3"] {
        pair.assert_alike(&[&format!("INSERT INTO t VALUES ({row})")]);
    }
    pair.assert_alike(&["SELECT nextval('one_id_seq')", "INSERT INTO bare VALUES (1)"]);
}

#[test]
fn a_cutover_is_refused_if_a_column_has_a_null_that_its_domain_forbids() {
    let mut pair = Pair::managing(
        "CREATE DOMAIN d AS int NOT NULL; CREATE TABLE t (id int PRIMARY KEY, v d);
         INSERT INTO t SELECT n, v FROM generate_series(1, 1) n LEFT JOIN t ON id = n",
    );
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("NOT NULL on column v"));
    pair.there("UPDATE t SET v = 1");
    pair.here("DROP SUBSCRIPTION site");
    pair.refused("INSERT INTO t VALUES (2, NULL)", "23502");
}

#[test]
fn a_cutover_is_refused_for_a_comparison_of_rows_under_a_collation_that_weir_lacks() {
    let mut pair = Pair::managing(
        r#"CREATE TABLE t (id int, a text COLLATE "en-x-icu", b text COLLATE "C",
             CONSTRAINT by_icu CHECK ((id, a) < (9, 'x')), CONSTRAINT by_bytes CHECK ((b, id) < ('x', 9)))"#,
    );
    let said = pair.refused("DROP SUBSCRIPTION site", "55000");
    assert!(said.contains("by_icu") && !said.contains("by_bytes"), "{said}");
}

/// Only the cutover builds the key of a single partition, and the rate keeps that running until it is cancelled.
#[test]
fn a_cutover_whose_migration_is_cancelled_runs_it_again() {
    let mut pair = Pair::managing(
        "CREATE TABLE p (id int, n int) PARTITION BY RANGE (id); CREATE TABLE whole PARTITION OF p (UNIQUE (n)) DEFAULT;
         INSERT INTO p SELECT n, n FROM generate_series(1, 50000) n",
    );
    pair.here("ALTER SYSTEM SET weir.max_backfill_rate = 100");
    let mut client = pair.cluster.workers[0].connect().unwrap();
    let dropping = std::thread::spawn(move || client.batch_execute("DROP SUBSCRIPTION site"));
    pair.await_answer("SELECT count(*) FROM weir_migrations", "1");
    let id = pair.here("SELECT id FROM weir_migrations");
    pair.here(&format!("CALL weir_cancel_migration({id})"));
    pair.here("ALTER SYSTEM SET weir.max_backfill_rate = 0");
    dropping.join().unwrap().unwrap();
    pair.refused("INSERT INTO p VALUES (0, 1)", "23505");
}

#[test]
fn it_is_refused_for_triggers_policies_and_rules_until_each_kind_is_named() {
    let mut pair = Pair::managing(
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF p DEFAULT;
         CREATE TABLE t (id int PRIMARY KEY REFERENCES p); CREATE TABLE closed (id int PRIMARY KEY);
         CREATE TRIGGER of_part BEFORE INSERT ON part FOR EACH ROW EXECUTE FUNCTION f();
         CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f();
         CREATE RULE kept AS ON DELETE TO t DO INSTEAD NOTHING; CREATE POLICY own ON t USING (id = 1)",
    );
    pair.there(
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE closed ENABLE ROW LEVEL SECURITY",
    );
    for (named, left) in [
        ("policies, rules, constraints", &["trigger of_part", "trigger late"][..]),
        ("triggers, rules", &["policy own", "closed goes without row security"]),
        ("triggers, policies", &["rule kept"]),
    ] {
        pair.here(&format!("SET weir.cutover_without = '{named}'"));
        let refusal = pair.refused("DROP SUBSCRIPTION site CASCADE", "55000");
        assert_eq!(refusal.matches("goes without").count(), left.len(), "{refusal}");
        assert!(left.iter().all(|it| refusal.contains(it)), "{refusal}");
    }
    pair.postgres.crash();
    pair.here("SET weir.cutover_without = 'upstream'");
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("trigger late"));
    pair.here("SET weir.cutover_without = 'upstream, triggers, policies, rules'");
    pair.here("DROP SUBSCRIPTION site");
}

#[test]
fn what_is_disabled_is_no_loss_until_it_is_enabled() {
    let mut pair = Pair::managing(
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TABLE t (id int PRIMARY KEY);
         CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f(); CREATE POLICY own ON t USING (id = 1);
         CREATE RULE r AS ON DELETE TO t DO INSTEAD NOTHING; ALTER TABLE t DISABLE TRIGGER g, DISABLE RULE r",
    );
    for what in ["TRIGGER g", "RULE r", "ROW LEVEL SECURITY"] {
        // The lock may keep Weir from reading the definitions again.
        let enable = format!("BEGIN; ALTER TABLE t ENABLE {what}; COMMIT; BEGIN; LOCK t");
        pair.while_away(|pair| _ = pair.there(&enable));
        pair.refused("DROP SUBSCRIPTION site", "55000");
        pair.there(&format!("ALTER TABLE t DISABLE {what}; COMMIT"));
    }
    pair.here("DROP SUBSCRIPTION site");
}
