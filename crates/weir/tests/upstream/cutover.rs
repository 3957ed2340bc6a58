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
        "SELECT conname, contype, convalidated FROM pg_constraint WHERE connamespace = 'public'::regnamespace",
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
