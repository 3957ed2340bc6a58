//! No statement leaves a catalog that contradicts itself, and one that release 0.2 has left can be mended.

use weir_harness::random_ddl;
use weir_plan::{ObjectId, View};
use weir_sql::ddl::outdated;
use weir_types::SqlState;

use crate::database::Database;

impl Database {
    /// Runs a statement on each line. It must succeed, unless ` => ` and its error or its count of rows follow.
    fn play(&mut self, script: &str) {
        for line in script.lines() {
            let Some((sql, expected)) = line.split_once(" => ") else {
                self.run(line).expect(line);
                continue;
            };
            let outcome = self.run(sql).map(|(outcome, _)| outcome.count.to_string());
            assert_eq!(outcome.as_deref().unwrap_or_else(|it| it.code.as_str()), expected, "{sql}");
        }
    }

    fn restored(image: &str) -> weir_types::Result<Database> {
        let mut database = Database::default();
        database.run(&format!("CALL weir_begin_restore('{image}', 1, 0)"))?;
        database.run(&format!("CALL weir_finish_restore('{image}', 1)"))?;
        Ok(database)
    }

    /// A backup by release 0.2. The view `plain` of `votes` calls `plain_total()`, which reads that view. A check of
    /// `users` reads a dropped column. The owners of `shop`, `report` and `open.peek` have been dropped.
    fn unsound() -> Database {
        Database::restored(include_str!("images/unsound").trim()).unwrap()
    }
}

#[test]
fn a_plan_is_outdated_only_if_it_differs_in_more_than_the_columns_that_it_does_not_read() {
    let mut database = Database::default();
    database.play(
        "CREATE TABLE t (id int PRIMARY KEY, k int, x float8)
         CREATE TABLE u (id int PRIMARY KEY, t int)
         CREATE VIEW everything AS TABLE t
         CREATE VIEW latest AS SELECT * FROM everything WHERE k > 0 ORDER BY k LIMIT 3
         CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) FROM t GROUP BY k
         CREATE MATERIALIZED VIEW pairs AS SELECT t.*, u.id AS u FROM t JOIN u ON u.t = t.id WHERE x > 0
         CREATE VIEW either AS SELECT id, k FROM t UNION TABLE u
         CREATE VIEW waves AS SELECT sin(x) FROM t
         CREATE VIEW others AS SELECT sin(k) FROM t
         ALTER TABLE t ADD more text
         ALTER TABLE u ADD more text",
    );
    let mut catalog = database.catalog().clone();
    assert_eq!(outdated(catalog.objects(), &catalog).unwrap(), []);

    let view = |name| View::clone(catalog.views().find(|it| it.name == name).unwrap());
    let mut waves = view("waves");
    waves.query.plan = view("others").query.plan;
    let id = ObjectId::View(waves.id);
    catalog.apply(&[waves.into()]);
    assert_eq!(outdated(catalog.objects(), &catalog).unwrap(), [id]);
}

#[test]
fn a_function_cannot_make_a_view_use_itself() {
    for (kind, source) in [("", "shares"), ("", "above"), ("MATERIALIZED", "shares")] {
        let define = "CREATE OR REPLACE FUNCTION total() RETURNS bigint LANGUAGE sql AS";
        Database::default().play(&format!(
            "CREATE TABLE votes (n int PRIMARY KEY)
             {define} 'SELECT sum(n) FROM votes' STABLE
             CREATE {kind} VIEW shares AS SELECT n, n * 100 / total() AS share FROM votes
             CREATE VIEW above AS TABLE shares
             {define} 'SELECT sum(n) FROM {source}' STABLE => 42P17"
        ));
    }
}

#[test]
fn what_names_a_column_goes_with_it_even_if_its_value_is_ignored() {
    Database::default().play(
        "CREATE FUNCTION ignore(text) RETURNS bool IMMUTABLE RETURN true
         CREATE TABLE t (id int PRIMARY KEY, t text CHECK (ignore(t)), CHECK (true OR t = ''), g bool GENERATED ALWAYS AS (ignore(t)) STORED)
         ALTER TABLE t ADD CHECK (ignore('t') AND t.id > 0)
         CREATE INDEX ON t ((ignore(t) AND id > 0))
         CREATE UNIQUE INDEX ON t (id) WHERE ignore(t)
         ALTER TABLE t ALTER t TYPE int USING 1 => 42883
         ALTER TABLE t RENAME t TO fax
         ALTER TABLE t DROP fax => 2BP01
         ALTER TABLE t DROP fax CASCADE
         SELECT FROM pg_constraint WHERE contype = 'c' => 1
         SELECT FROM pg_indexes WHERE tablename = 't' => 1
         SELECT g FROM t => 42703",
    );
}

#[test]
fn a_new_table_is_not_its_own_model() {
    let mut database = Database::default();
    database.path.setting = "s, public".into();
    database.play(
        "CREATE TABLE z (LIKE z) => 42P01
         CREATE TABLE z (id int)
         CREATE SCHEMA s
         CREATE TABLE z (LIKE z)
         SELECT id FROM s.z",
    );
}

#[test]
fn an_old_circle_of_views_is_refused_to_readers_and_can_be_mended() {
    for mending in [
        "DROP VIEW plain",
        "DROP FUNCTION plain_total CASCADE",
        "DROP SCHEMA public CASCADE",
        "ALTER TABLE votes DROP note CASCADE",
        "CREATE OR REPLACE FUNCTION plain_total() RETURNS bigint RETURN 1\nTABLE plain",
        "CREATE OR REPLACE VIEW plain AS SELECT 1 AS n, NULL::date AS day, 1::int8 AS share\nTABLE plain",
    ] {
        Database::unsound().play(&format!(
            "TABLE plain => 42P17
             TABLE pg_views
             CREATE TABLE unrelated (id int)
             {mending}"
        ));
    }
}

#[test]
fn an_old_check_of_a_dropped_column_is_not_copied_and_can_be_dropped() {
    Database::unsound().play(
        "CREATE TABLE copy (LIKE users INCLUDING ALL) => 42703
         ALTER TABLE users DROP CONSTRAINT users_check
         CREATE TABLE copy (LIKE users INCLUDING ALL)",
    );
}

#[test]
fn random_changes_meet_no_internal_error_and_leave_a_schema_that_can_be_restored() {
    let seeds = std::env::var("WEIR_SEEDS").map_or(30, |count| count.parse().unwrap());
    let mut failures = Vec::new();
    for seed in 0..seeds {
        let (mut database, mut succeeded) = (Database::default(), 0);
        database.path.setting = "public, s".into();
        // This database fills no rewritten table, so it is given no rows.
        for sql in random_ddl(seed).filter(|sql| !sql.starts_with("INSERT")).take(1500) {
            match database.run(&sql) {
                Err(error) if error.code == SqlState::INTERNAL_ERROR => {
                    failures.push(format!("seed {seed}: {sql}: {error} {:?}", error.detail));
                }
                outcome => succeeded += usize::from(outcome.is_ok()),
            }
        }
        assert!(succeeded > 200, "seed {seed}: {succeeded}");
        let restored = Database::restored(&weir_sql::ddl::image(database.catalog()).unwrap());
        failures.extend(restored.err().map(|error| format!("seed {seed}: restore: {error}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
