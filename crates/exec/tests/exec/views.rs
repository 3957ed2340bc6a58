//! DDL that PostgreSQL does not have: keys, replacement, and the indexes that views need.

use itertools::Itertools;
use weir_types::{ReaderId, SqlState};

use crate::database::Database;

fn tallies() -> Database {
    Database::after(
        "CREATE TABLE votes (voter int, story int, weight int, note text, PRIMARY KEY (voter, story));
         INSERT INTO votes VALUES (1, 1, 5), (2, 1, 6), (1, 2, 7);
         CREATE MATERIALIZED VIEW tally WITH (key = 'story') AS
           SELECT story, count(*) AS n, max(weight) AS top FROM votes GROUP BY story;
         CREATE MATERIALIZED VIEW best AS SELECT story, n FROM tally ORDER BY n DESC LIMIT 1",
    )
}

fn indexes(database: &Database) -> String {
    database.snapshot.catalog().indexes().map(|index| &index.name).join(" ")
}

fn readers(database: &Database, view: &str) -> Vec<ReaderId> {
    database.snapshot.catalog().view_named(view).unwrap().readers.iter().map(|r| r.id).collect()
}

#[test]
fn an_index_changes_hands_and_goes_with_its_last_user() {
    let mut database = tallies();
    assert_eq!(indexes(&database), "votes_pkey votes_story_auto");
    database.run("CREATE INDEX mine ON votes (story)").unwrap();
    assert_eq!(indexes(&database), "votes_pkey mine");
    database.run("DROP INDEX mine").unwrap();
    assert_eq!(indexes(&database), "votes_pkey votes_story_auto");
    database.run("DROP INDEX votes_story_auto").unwrap_err();
    database.run("DROP MATERIALIZED VIEW tally CASCADE").unwrap();
    assert_eq!(indexes(&database), "votes_pkey");
}

#[test]
fn a_view_gets_another_index_when_its_own_loses_a_column() {
    let mut database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a, b);
         CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, id FROM t",
    );
    database.run("ALTER TABLE t DROP b").unwrap();
    assert_eq!(indexes(&database), "t_pkey t_a_auto");
}

#[test]
fn replacing_a_view_rebuilds_those_above_it() {
    let mut database = tallies();
    database.run("CREATE INDEX by_top ON tally (top)").unwrap();
    let before = readers(&database, "best");
    database
        .run(
            "CREATE OR /* sic */ REPLACE MATERIALIZED VIEW tally WITH (key = 'STORY') AS
             SELECT 0 AS top, sum(-weight) AS n, story FROM votes GROUP BY story",
        )
        .unwrap();
    assert_eq!(database.run("SELECT * FROM best").unwrap(), ["2|-7"]);
    assert_ne!(readers(&database, "best"), before);
    assert_eq!(readers(&database, "tally").len(), 2);
    database.run("DROP INDEX by_top").unwrap();
    assert_eq!(readers(&database, "tally").len(), 1);
}

#[test]
fn a_reader_that_would_come_out_the_same_is_kept() {
    let mut database = tallies();
    let before = [readers(&database, "tally"), readers(&database, "best")];
    for sql in [
        "CREATE OR REPLACE MATERIALIZED VIEW tally WITH (key = story) AS
         SELECT story, count(*) AS n, max(weight) AS top FROM votes GROUP BY story",
        "ALTER TABLE votes DROP note, ADD extra int",
        "ALTER TABLE votes RENAME TO ballots",
    ] {
        database.run(sql).unwrap();
        assert_eq!([readers(&database, "tally"), readers(&database, "best")], before, "{sql}");
    }
}

#[test]
fn widening_a_column_widens_the_views_of_it() {
    let mut database = tallies();
    database.run("ALTER TABLE votes ALTER story TYPE bigint").unwrap();
    let best = database.snapshot.catalog().view_named("best").unwrap();
    assert_eq!(best.query.columns[0].ty, weir_types::Type::Int8);
}

#[test]
fn a_change_that_would_break_a_view_names_it() {
    let mut database = tallies();
    for (sql, view) in [
        ("CREATE OR REPLACE MATERIALIZED VIEW tally AS SELECT story FROM votes", "view best"),
        ("ALTER TABLE votes DROP weight", "view tally"),
        ("DROP TABLE votes", "view tally"),
    ] {
        let error = database.run(sql).unwrap_err();
        assert_eq!(error.code, SqlState::DEPENDENT_OBJECTS_STILL_EXIST, "{sql}");
        assert!(format!("{error} {:?}", error.detail).contains(view), "{sql}: {error:?}");
    }
}

#[test]
fn a_view_is_never_bound_again_to_a_column_that_has_taken_a_name_over() {
    let mut database = tallies();
    database.run("ALTER TABLE votes RENAME weight TO old_weight").unwrap();
    database.run("ALTER TABLE votes ADD weight int").unwrap();
    database.run("ALTER TABLE votes RENAME TO ballots").unwrap();
    database.run("ALTER MATERIALIZED VIEW tally RENAME TO votes").unwrap();
    database.run("ALTER TABLE ballots ALTER story TYPE bigint").unwrap();
    let best = database.snapshot.catalog().view_named("best").unwrap();
    assert_eq!(best.query.columns[0].ty, weir_types::Type::Int8);
    database.run("ALTER TABLE ballots DROP weight").unwrap();
    let error = database.run("ALTER TABLE ballots DROP old_weight").unwrap_err();
    assert_eq!(error.code, SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
}

#[test]
fn what_cannot_be_done_is_refused() {
    let mut database = tallies();
    for (sql, code) in [
        ("CREATE TABLE t (a int)", "0A000"),
        ("CREATE TEMP TABLE t (a int PRIMARY KEY)", "0A000"),
        ("CREATE TABLE t (a int PRIMARY KEY, b int UNIQUE DEFERRABLE)", "0A000"),
        ("CREATE TABLE t AS SELECT 1", "0A000"),
        ("CREATE INDEX ON votes (abs(story))", "0A000"),
        ("CREATE UNIQUE INDEX ON tally (story)", "0A000"),
        ("ALTER TABLE votes ADD id serial", "0A000"),
        ("ALTER TABLE votes ALTER weight TYPE smallint", "0A000"),
        ("ALTER TABLE votes DROP voter", "0A000"),
        ("CREATE MATERIALIZED VIEW v WITH (key = 'nothing') AS SELECT 1", "42703"),
        ("CREATE MATERIALIZED VIEW v WITH (fillfactor = 10) AS SELECT 1", "22023"),
        ("CREATE OR REPLACE MATERIALIZED VIEW tally AS SELECT * FROM best", "42P17"),
        ("CREATE OR REPLACE MATERIALIZED VIEW votes AS SELECT 1", "42809"),
    ] {
        assert_eq!(database.run(sql).unwrap_err().code.as_str(), code, "{sql}");
    }
}
