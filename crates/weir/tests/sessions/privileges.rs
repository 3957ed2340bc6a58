//! No role keeps a right that it has lost, or gets one that it was not given.

use std::collections::BTreeMap;

use anyhow::ensure;
use weir_harness::{Cluster, wait_for};

use crate::client::*;

/// Each line is `session> query`. It must succeed, unless ` => ` and a part of its reply follow. A session is named after
/// its user, with any digits to tell several apart, and `@database` if it needs one. Those of `weir` have a worker to themselves.
pub fn play(cluster: &Cluster, script: &str) {
    let mut sessions = BTreeMap::new();
    for line in script.lines() {
        let (name, step) = line.trim().split_once("> ").unwrap();
        let client = sessions.entry(name).or_insert_with(|| {
            let user = name.replace(char::is_numeric, "").replace('@', "\0database\0");
            Client::connect_as(cluster.workers[usize::from(user == "weir")].sql(), &user)
        });
        match step.split_once(" => ") {
            Some((text, expected)) => {
                let reply = client.ask(text);
                assert!(reply.contains(expected), "{line:.200}: {reply}");
            }
            None => client.must(step),
        }
    }
}

#[test]
fn the_settings_of_backups_are_for_a_superusers_own_session() {
    let cluster = crate::cluster();
    play(
        &cluster,
        "weir> CREATE ROLE tenant LOGIN
        weir> CREATE DATABASE shop OWNER tenant
        tenant@shop> ALTER DATABASE shop SET weir_backup.all_databases = on => 42501
        tenant@shop> ALTER ROLE ALL IN DATABASE shop SET \"Weir_Backup.Share\" = '1' => 42501
        tenant@shop> ALTER ROLE tenant SET weir.restore_run = '1' => 42501
        tenant@shop> SET weir.restore_run = '1' => 42501
        tenant@shop> SELECT set_config('weir_backup.all_databases', 'on', false) => 42501
        weir@shop> SELECT current_database() => (shop)",
    );
    let asked = startup(3 << 16, "user\0tenant\0database\0shop\0weir.restore_run\x001\0\0");
    assert!(Client::open(cluster.workers[0].sql()).exchange(&[asked], 1).contains("FATAL 42501"));
}

#[test]
fn a_role_is_not_dropped_beside_a_change_that_makes_it_an_owner() {
    let cluster = crate::cluster();
    play(
        &cluster,
        "weir> GRANT ALL ON SCHEMA public TO PUBLIC; GRANT ALL ON DATABASE weir TO PUBLIC; CREATE TABLE t (id int)",
    );
    for (role, change) in [
        ("a", "a> CREATE VIEW v AS SELECT 1"),
        ("b", "b> CREATE SCHEMA s"),
        ("c", "c> CREATE TYPE e AS ENUM ()"),
        ("d", "weir2> ALTER TABLE t OWNER TO d"),
    ] {
        play(
            &cluster,
            &format!(
                "weir> CREATE ROLE {role} LOGIN
            weir> BEGIN; DROP ROLE {role}
            {change}
            weir> COMMIT => 40001
            weir> DROP ROLE {role} => 2BP01"
            ),
        );
    }
    play(
        &cluster,
        "weir> BEGIN; GRANT a TO b
        weir2> GRANT b TO a
        weir> COMMIT => 40001",
    );
}

#[test]
fn a_superuser_is_dropped_without_waiting_for_it_and_its_views_go_on() {
    play(&crate::cluster(), "weir> CREATE ROLE admin LOGIN SUPERUSER; CREATE ROLE web LOGIN; GRANT ALL ON SCHEMA public TO PUBLIC
        admin> CREATE TABLE t (id serial); CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO web
        admin> BEGIN; INSERT INTO t DEFAULT VALUES; TABLE v
        weir2> BEGIN; INSERT INTO t VALUES (7)
        weir> DROP ROLE admin
        admin> COMMIT => 42501
        weir2> COMMIT
        web> TABLE v => (7); SELECT 1");
}

/// The schema is described in `sql/tests/sql/integrity.rs`. A superuser made `report`, and a plain role `open.peek`.
#[test]
fn what_the_last_release_left_without_an_owner_gets_one() {
    let (cluster, image) =
        (crate::cluster(), include_str!("../../../sql/tests/sql/images/unsound").trim());
    let reads = "weir> SET ROLE eve
        weir> TABLE report
        weir> TABLE open.peek => 42501";
    play(
        &cluster,
        &format!(
            "weir> CALL weir_begin_restore('{image}', 1, 0)
        weir> CALL weir_finish_restore('{image}', 1)
        {reads}"
        ),
    );
    let mut admin = Client::connect(cluster.workers[0].sql());
    wait_for("the view to pass to weir", || {
        ensure!(!admin.ask("TABLE open.peek").contains("ERROR"));
        Ok(())
    })
    .unwrap();
    play(&cluster, reads);
}

#[test]
fn a_revoke_reaches_every_right_of_an_open_transaction() {
    let cluster = crate::cluster();
    play(&cluster, "weir> CREATE ROLE bob LOGIN; CREATE SCHEMA s; CREATE TABLE s.t (x int); CREATE TABLE other (x int)
        weir> CREATE SEQUENCE s.q; CREATE FUNCTION s.f() RETURNS int RETURN 1; CREATE TYPE s.e AS ENUM ('a')
        weir> CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(x) FROM s.t'; SELECT nextval('s.q')
        weir> GRANT ALL ON s.t, s.q, other TO bob; GRANT USAGE ON SCHEMA s TO bob");
    for beginning in [
        "BEGIN",
        "BEGIN READ ONLY",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "BEGIN; CREATE TEMP TABLE mine (x int)",
    ] {
        for (right, step) in [
            ("USAGE ON SCHEMA s", "TABLE s.t => 42501"),
            ("USAGE ON SCHEMA s", "SELECT s.f() => 42501"),
            ("USAGE ON SCHEMA s", "SELECT total() => 42501"),
            ("SELECT ON s.q", "TABLE s.q => 42501"),
            ("ALL ON s.q", "SELECT last_value FROM pg_sequences => (NULL)"),
            ("USAGE ON SCHEMA s", "DELETE FROM s.t => ERROR"),
            ("UPDATE ON s.q", "SELECT setval('s.q', 7) => ERROR"),
        ] {
            play(
                &cluster,
                &format!(
                    "bob> {beginning}; TABLE other
                weir> REVOKE {right} FROM bob
                bob> /* {beginning} */ {step}
                weir> GRANT {right} TO bob"
                ),
            );
        }
    }
    play(&cluster, "bob> BEGIN; CREATE TEMP VIEW mine AS TABLE other; CREATE TEMP VIEW above AS TABLE mine; TABLE above
        weir> REVOKE SELECT ON other FROM bob; CREATE ROLE admin LOGIN SUPERUSER
        bob> TABLE above => 42501
        admin> BEGIN; CREATE ROLE twin SUPERUSER; SET ROLE twin; TABLE other
        weir> ALTER ROLE admin NOSUPERUSER
        admin> TABLE other => 42501");
}

#[test]
fn a_former_owner_keeps_nothing_and_statements_need_what_they_do_in_postgresql() {
    play(&crate::cluster(), "weir> CREATE ROLE team; CREATE ROLE alice LOGIN IN ROLE team; CREATE ROLE bob
        weir> CREATE SCHEMA s AUTHORIZATION alice; CREATE SCHEMA mine AUTHORIZATION alice
        weir> CREATE DATABASE d OWNER alice
        weir> CREATE TABLE t (id serial); ALTER TABLE t OWNER TO alice; CREATE TABLE inbox (id int PRIMARY KEY)
        weir> GRANT ALL ON t, t_id_seq TO alice; GRANT ALL ON SCHEMA s TO alice; GRANT INSERT ON inbox TO alice
        weir> ALTER TABLE t OWNER TO bob; ALTER SCHEMA s OWNER TO bob
        alice> TABLE t => 42501
        alice> SELECT nextval('t_id_seq') => 42501
        alice> CREATE TABLE s.u (x int) => 42501
        alice> ALTER DATABASE d OWNER TO team => 42501
        alice> ALTER SCHEMA mine OWNER TO team => 42501
        alice> ALTER SCHEMA mine OWNER TO alice
        alice> TABLE pg_locks
        alice> INSERT INTO inbox VALUES (1) ON CONFLICT (id) DO NOTHING => 42501
        alice> INSERT INTO inbox VALUES (1) ON CONFLICT DO NOTHING");
}

#[test]
fn a_truncate_that_restarts_sequences_needs_its_rights_on_all_that_it_reaches() {
    play(&crate::cluster(), "weir> CREATE ROLE eve LOGIN; CREATE TABLE tags (id serial PRIMARY KEY); ALTER TABLE tags OWNER TO eve
        weir> CREATE TABLE orders (id int PRIMARY KEY, tag int REFERENCES tags); CREATE TABLE payments (id int REFERENCES orders)
        weir> INSERT INTO orders VALUES (1); INSERT INTO payments VALUES (1); GRANT TRUNCATE ON orders TO eve
        eve> TRUNCATE tags RESTART IDENTITY CASCADE => 42501
        weir> GRANT TRUNCATE ON payments TO eve; CREATE SEQUENCE receipts OWNED BY payments.id
        eve> TRUNCATE tags RESTART IDENTITY CASCADE => 42501
        weir> TABLE payments => (1)
        weir> DROP SEQUENCE receipts
        eve> TRUNCATE tags RESTART IDENTITY CASCADE
        weir> SELECT count(*) FROM payments => (0)");
}

#[test]
fn the_default_of_a_function_keeps_its_meaning_when_its_owner_loses_a_schema() {
    play(&crate::cluster(), "weir> CREATE ROLE staff; CREATE ROLE ann LOGIN IN ROLE staff; CREATE SCHEMA tax; CREATE SCHEMA vault
        weir> GRANT USAGE ON SCHEMA tax TO staff; GRANT ALL ON SCHEMA public TO ann; CREATE SEQUENCE tax.q
        weir> CREATE FUNCTION tax.rate() RETURNS int RETURN 20; CREATE FUNCTION public.rate() RETURNS int RETURN 0
        ann> SET search_path = tax, public
        ann> CREATE FUNCTION public.due(n int DEFAULT rate(), m bigint DEFAULT nextval('q')) RETURNS bigint LANGUAGE sql AS 'SELECT n + m'
        weir> BEGIN; REVOKE USAGE ON SCHEMA tax FROM staff; SELECT due(); ROLLBACK => (21)
        weir> REVOKE staff FROM ann; SELECT due() => (22)
        weir> ALTER SEQUENCE tax.q SET SCHEMA vault; SELECT due() => (23)
        ann> SET check_function_bodies = off
        ann> CREATE FUNCTION public.peek(n int DEFAULT tax.rate()) RETURNS int LANGUAGE sql AS 'SELECT n' => 42501");
}

#[test]
fn no_definition_draws_from_a_sequence_without_the_right() {
    play(&crate::cluster(), "weir> CREATE SEQUENCE q; CREATE ROLE eve LOGIN
        eve> CREATE TEMP TABLE mine (n int); INSERT INTO mine VALUES (0)
        eve> ALTER TABLE mine ALTER n TYPE bigint USING nextval('q') => 42501
        eve> ALTER TABLE mine ALTER n SET DEFAULT CASE current_setting('a.b') WHEN '' THEN 0 ELSE nextval('q') END => 42501
        eve> CREATE TEMP TABLE checked (n int CHECK (nextval('q') > 0)) => 0A000
        weir> CREATE FUNCTION f() RETURNS bigint RETURN 1; CREATE TABLE checked (n int CHECK (f() > 0))
        weir> CREATE OR REPLACE FUNCTION f() RETURNS bigint RETURN nextval('q') => 0A000
        weir> SELECT nextval('q') => (1)");
}

#[test]
fn temporary_relations_do_not_stop_the_changes_of_others() {
    let (long, setting) = ("x".repeat(1 << 20), "x".repeat(15 << 10));
    let comments =
        String::from_iter((1..=6).map(|n| format!("COMMENT ON COLUMN wide.c{n} IS '{long}';")));
    let settings =
        String::from_iter((1..=5).map(|n| format!("ALTER ROLE web SET a.s{n} = '{setting}';")));
    let cluster = crate::cluster();
    play(&cluster, &format!("weir> CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE web LOGIN; GRANT SELECT ON t TO web
        weir> CREATE FUNCTION f(n int) RETURNS int IMMUTABLE RETURN n
        web> CREATE TEMP VIEW whole AS SELECT id, to_json(t) FROM t; CREATE TEMP VIEW above AS TABLE whole
        web> CREATE TEMP VIEW calls AS SELECT f(1)
        web> CREATE TEMP TABLE checked (n int CHECK (f(n) > 0)); INSERT INTO checked VALUES (1)
        web> CREATE TEMP TABLE indexed (n int); CREATE INDEX ON indexed ((f(n) + 1)) WHERE f(n) > 0; INSERT INTO indexed VALUES (1)
        weir> ALTER TABLE t ADD title text
        weir> CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE RETURN -n
        web> SELECT count(*) FROM above WHERE id = 1 => 55000
        web> TABLE calls => (-1)
        web> INSERT INTO checked VALUES (1) => 23514
        web> INSERT INTO indexed VALUES (1) => 55000
        web> TABLE indexed => (1)
        web> TABLE pg_views; TABLE pg_indexes; DROP VIEW calls
        web> {settings} => 54000"));
    let mut web = Client::connect_as(cluster.workers[0].sql(), "web");
    web.must("CREATE TEMP TABLE wide (c1 int, c2 int, c3 int, c4 int, c5 int, c6 int)");
    assert!(comments.split(';').any(|comment| web.ask(comment).contains("54000")));
    play(&cluster, &format!("weir> COMMENT ON TABLE t IS '{long}' => COMMENT"));
}

#[test]
fn a_change_of_the_schema_gives_its_transaction_no_right_that_it_has_not_granted() {
    play(
        &crate::cluster(),
        "weir> CREATE ROLE bob LOGIN; CREATE SEQUENCE invoices; CREATE TABLE other (n int)
        weir> CREATE TABLE secrets AS SELECT 1 n; GRANT SELECT ON secrets, other TO bob
        bob1> BEGIN; CREATE TEMP TABLE mine ()
        bob1> SELECT setval('invoices', 1) => 42501
        bob2> DECLARE c CURSOR WITH HOLD FOR TABLE secrets
        bob3> BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TEMP TABLE mine (); DECLARE c CURSOR FOR TABLE secrets
        weir> REVOKE SELECT ON secrets FROM bob
        bob2> BEGIN; CREATE TEMP TABLE mine ()
        bob2> FETCH c => 42501
        bob3> TABLE other
        bob3> FETCH c => 42501
        bob4> BEGIN; CREATE TEMP SEQUENCE own
        bob4> SELECT setval('own', 5) => (5)",
    );
}

#[test]
fn a_transaction_can_commit_what_it_did_by_roles_and_grants_of_its_own() {
    play(
        &crate::cluster(),
        "weir> BEGIN; CREATE ROLE made; CREATE SCHEMA own AUTHORIZATION made; SET LOCAL ROLE made
        weir> CREATE TABLE own.t AS SELECT 1 n; COMMIT
        weir> CREATE ROLE old
        weir> BEGIN; GRANT ALL ON SCHEMA own TO old; GRANT SELECT ON own.t TO old; SET LOCAL ROLE old
        weir> CREATE TABLE own.copy AS TABLE own.t; COMMIT
        weir> TABLE own.copy => (1)",
    );
}

#[test]
fn a_transaction_that_stays_at_an_old_schema_loses_its_memberships_and_what_it_owned() {
    let cluster = crate::cluster();
    play(&cluster, "weir> CREATE ROLE staff; CREATE ROLE bob LOGIN; CREATE TABLE secrets AS SELECT 1 n; CREATE SCHEMA s
        weir> CREATE TABLE news AS SELECT generate_series(1, 50000) n; GRANT SELECT ON news TO bob");
    let through_a_view = "CREATE VIEW s.v AS TABLE secrets; ALTER VIEW s.v OWNER TO staff";
    for (before, loss, after) in [
        ("SELECT", "REVOKE staff FROM bob", "GRANT ALL ON secrets TO PUBLIC"),
        ("SELECT", "REVOKE staff FROM bob", through_a_view),
        (through_a_view, "REVOKE staff FROM bob", "TABLE s.v"),
        ("SELECT", "REVOKE CREATE ON SCHEMA s FROM staff", "CREATE TABLE s.t ()"),
    ] {
        play(
            &cluster,
            &format!(
                "weir> GRANT staff TO bob; ALTER TABLE secrets OWNER TO staff; GRANT ALL ON SCHEMA s TO staff
                bob> BEGIN; CREATE TEMP SEQUENCE q; DECLARE c CURSOR FOR TABLE news; {before}
                weir> {loss}
                bob> {after} => 42501"
            ),
        );
    }
}

#[test]
fn an_old_query_of_a_view_needs_the_rights_for_what_it_reads() {
    play(
        &crate::cluster(),
        "weir> CREATE ROLE bob LOGIN; CREATE SCHEMA bob AUTHORIZATION bob
        weir> CREATE TABLE secrets AS SELECT 1 n; GRANT SELECT ON secrets TO bob
        bob1> CREATE VIEW v AS TABLE secrets
        bob1> DECLARE c CURSOR WITH HOLD FOR TABLE v
        weir> REVOKE SELECT ON secrets FROM bob
        bob2> CREATE OR REPLACE VIEW v AS SELECT 0 n
        bob1> FETCH c => 42501",
    );
}

#[test]
fn a_table_keeps_just_its_grants_through_a_rewrite() {
    let cluster = crate::cluster();
    cluster.await_newest_format().unwrap();
    play(
        &cluster,
        "weir> CREATE ROLE bob LOGIN; CREATE ROLE analyst LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst
        weir> CREATE TABLE t (n int); INSERT INTO t VALUES (1); GRANT SELECT ON t TO bob; REVOKE ALL ON t FROM analyst
        bob1> BEGIN READ ONLY; TABLE t
        bob2> DECLARE c CURSOR WITH HOLD FOR TABLE t
        weir> ALTER TABLE t ALTER n TYPE text
        weir> ALTER TABLE t RENAME TO u; ALTER TABLE u ADD id serial
        bob1> TABLE t => (1)
        bob2> FETCH c => (1)
        weir> REVOKE SELECT ON u FROM bob
        bob1> TABLE t => 42501
        weir> TRUNCATE u RESTART IDENTITY
        analyst> TABLE u => 42501",
    );
}

#[test]
fn transactions_that_grant_on_different_tables_to_one_role_both_commit() {
    play(
        &crate::cluster(),
        "weir> CREATE ROLE bob LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob; CREATE TABLE closed ()
        weir1> BEGIN; CREATE TABLE first ()
        weir2> CREATE TABLE second (); REVOKE ALL ON closed FROM bob; ALTER ROLE bob CREATEDB
        weir1> COMMIT
        bob> TABLE first; TABLE second
        bob> TABLE closed => 42501
        bob> CREATE DATABASE his",
    );
}

#[test]
fn a_right_that_moves_to_a_group_stays_with_an_open_transaction() {
    play(
        &crate::cluster(),
        "weir> CREATE ROLE bob LOGIN; CREATE TABLE t AS SELECT 1 n; GRANT SELECT ON t TO bob
        bob> BEGIN; CREATE TEMP TABLE mine (); TABLE t
        weir> INSERT INTO t VALUES (2)
        weir> CREATE ROLE staff; GRANT SELECT ON t TO staff; GRANT staff TO bob; REVOKE SELECT ON t FROM bob
        bob> TABLE t => (1)",
    );
}

#[test]
fn a_former_member_reaches_no_table_by_its_old_path() {
    play(
        &crate::cluster(),
        "weir> CREATE ROLE staff; CREATE ROLE bob LOGIN IN ROLE staff; CREATE SCHEMA s AUTHORIZATION staff
        weir> CREATE TABLE s.secrets (); ALTER TABLE s.secrets OWNER TO staff
        weir> CREATE TABLE news AS SELECT generate_series(1, 50000) n; GRANT SELECT ON news TO bob
        bob> BEGIN; SET search_path = s, public; CREATE TEMP SEQUENCE q; DECLARE c CURSOR FOR TABLE news
        weir> REVOKE staff FROM bob
        bob> GRANT ALL ON secrets TO PUBLIC => 40001",
    );
}

#[test]
fn a_rewrite_keeps_a_grant_that_it_has_waited_for() {
    let cluster = crate::cluster();
    play(&cluster, "weir> CREATE ROLE bob LOGIN; CREATE TABLE t AS SELECT 1 n");
    let [mut granter, mut rewriter, mut other] =
        [(); 3].map(|()| Client::connect(cluster.workers[0].sql()));
    granter.must("BEGIN; GRANT SELECT ON t TO bob");
    rewriter.send(&[query("ALTER TABLE t ALTER n TYPE text")]);
    wait_for("the rewrite to wait", || {
        ensure!(other.ask("SELECT bool_or(NOT granted) FROM pg_locks").contains("(t)"));
        Ok(())
    })
    .unwrap();
    granter.must("COMMIT");
    assert!(rewriter.exchange(&[], 1).starts_with("ALTER TABLE"));
    play(&cluster, "bob> TABLE t => (1)");
}

#[test]
fn a_lock_through_a_view_takes_the_right_to_update_that_and_its_owners_rights_beneath() {
    play(&crate::cluster(), "weir> CREATE ROLE web LOGIN; CREATE ROLE maker; CREATE TABLE t (id int); INSERT INTO t VALUES (1)
        weir> CREATE VIEW low AS TABLE t; CREATE VIEW high AS TABLE low; ALTER VIEW high OWNER TO maker
        weir> GRANT SELECT ON low TO maker; GRANT SELECT, UPDATE ON high TO web; GRANT SELECT ON t TO web
        web> TABLE high FOR UPDATE => 42501
        weir> GRANT UPDATE ON low TO maker
        web> TABLE high FOR UPDATE => (1)
        web> SELECT FROM high, t FOR SHARE OF high
        web> SELECT FROM high, t FOR SHARE OF t => 42501
        web> SELECT FROM high, t FOR SHARE => 42501
        web> BEGIN; TABLE t
        weir> REVOKE UPDATE ON low FROM maker
        web> TABLE high FOR UPDATE => 42501
        weir> GRANT UPDATE ON low TO maker; REVOKE UPDATE ON high FROM web; GRANT UPDATE ON t TO web
        web2> TABLE high FOR UPDATE => 42501");
}

#[test]
fn a_role_may_draw_from_a_sequence_that_it_may_set_and_may_call_itself_current_user() {
    play(&crate::cluster(), "weir> CREATE ROLE web LOGIN; CREATE SEQUENCE q; GRANT UPDATE ON q TO web
        web> SELECT nextval('q') => (1)
        web> CREATE TEMP VIEW v AS SELECT nextval('q'); CREATE TEMP TABLE t (n bigint DEFAULT nextval('q'))
        web> SELECT has_sequence_privilege('q', 'USAGE') => (f)
        web> ALTER ROLE CURRENT_USER PASSWORD NULL
        web> ALTER ROLE CURRENT_USER SUPERUSER => 42501
        web> ALTER ROLE CURRENT_USER PASSWORD NULL SUPERUSER => 42501
        web> ALTER ROLE weir PASSWORD NULL => 42501
        web> ALTER ROLE PUBLIC PASSWORD NULL => 42501");
}

#[test]
fn a_prepared_create_table_as_needs_rights_on_what_it_reads_now() {
    let cluster = crate::cluster();
    let make = "CREATE TABLE t AS SELECT 1 id; GRANT SELECT ON t TO web";
    play(&cluster, &format!("weir> CREATE ROLE web LOGIN; {make}"));
    let mut web = Client::connect_as(cluster.workers[0].sql(), "web");
    let copy = "CREATE TEMP TABLE x ON COMMIT DROP AS TABLE t";
    assert!(!web.exchange(&[parse("p", copy), sync()], 1).contains("ERROR"));
    for (change, expected) in
        [(&*format!("DROP TABLE t; {make}"), "SELECT 1"), ("REVOKE ALL ON t FROM web", "42501")]
    {
        play(&cluster, &format!("weir> {change}"));
        let reply = web.exchange(&[call("p", &[]), sync()], 1);
        assert!(reply.contains(expected), "{change}: {reply}");
    }
}
