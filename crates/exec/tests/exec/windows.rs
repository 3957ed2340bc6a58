//! Stored windows of time: which views get one, and what their misses and their moves cost.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::executor::block_on;
use weir_exec::{Budget, Program, Snapshot};
use weir_expr::Context;
use weir_sql::Statement;
use weir_types::{PackedRow, Row};

use crate::database::{Database, bind};

const SECOND: i64 = 1_000_000;
pub const HOUR: i64 = 3600 * SECOND;
const DAY: i64 = 24 * HOUR;

/// Its clock starts at the epoch. In the day before, each of 100 stories has had `votes` times `1 + id % 5` votes.
fn site(votes: usize, view: &str) -> Database {
    Database::after(&format!(
        "CREATE TABLE stories (id int PRIMARY KEY, topic int, title text);
         CREATE TABLE votes (voter int, story int, at timestamptz, day date, PRIMARY KEY (voter, story));
         INSERT INTO stories SELECT g, g % 2, 'title' FROM generate_series(1, 100) g;
         INSERT INTO votes SELECT g, id, now() - interval '1 day' * g / (1 + {votes} * (1 + id % 5)), current_date - 1
           FROM stories, generate_series(1, {votes} * (1 + id % 5)) g;
         CREATE MATERIALIZED VIEW v {view}"
    ))
}

/// The program of a read, and the rows that it reads at the window time, and that a transaction does, which has
/// no use of stored windows. The two must agree.
pub fn miss(database: &Database, sql: &str) -> (Program, [usize; 2]) {
    let (program, costs, _) = miss_with_rows(database, sql);
    (program, costs)
}

fn miss_with_rows(database: &Database, sql: &str) -> (Program, [usize; 2], Vec<Row>) {
    let snapshot = &database.snapshot;
    let Statement::Query { query, .. } = bind(sql, snapshot.catalog()).unwrap() else { panic!() };
    let program = Program::of(&query, snapshot.catalog()).unwrap();
    let (context, budget) = (Context::at(snapshot.window_time()), Budget::new(usize::MAX));
    snapshot.take_cost();
    let rows = block_on(program.run(Arc::new(snapshot.clone()), (&budget, usize::MAX), &context));
    let rows = Vec::<Row>::from_iter(
        rows.unwrap().unwrap().iter().map(|row| PackedRow::values_of(row).collect()),
    );
    let stored = snapshot.take_cost().1;
    let planned = block_on(snapshot.begin().plan(&query, Some(&program), &context)).unwrap();
    assert_eq!(rows, block_on(planned.run().try_concat()).unwrap(), "{sql}");
    assert!(!rows.is_empty(), "{sql}");
    (program, [stored, snapshot.take_cost().1], rows)
}

const RECENT: &str = "at > now() - interval '1 day'";

fn count_where(test: &str) -> String {
    format!("WITH (key = 'story') AS SELECT story, count(*) FROM votes WHERE {test} GROUP BY story")
}

#[test]
fn a_miss_reads_the_same_however_many_stories_and_votes_there_are() {
    let (by_story, by_topic) =
        ("SELECT * FROM v WHERE story = 4", "SELECT * FROM v WHERE topic = 1");
    let trending = format!("{by_topic} ORDER BY n DESC, id LIMIT 5");
    let views = [
        (count_where(RECENT), by_story),
        (count_where("day >= current_date - 7"), by_story),
        (count_where("at >= date_trunc('hour', now()) - interval '12 hours' AND voter > 1"), by_story),
        (format!("AS SELECT count(*) FROM votes WHERE {RECENT}"), "SELECT * FROM v"),
        (
            format!("AS SELECT story, count(*) AS n FROM votes WHERE {RECENT} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5"),
            "SELECT * FROM v",
        ),
        (
            format!(
                "WITH (key = 'topic') AS SELECT topic, id, title, count(*) AS n
                 FROM stories JOIN votes ON story = id WHERE {RECENT} GROUP BY id ORDER BY n DESC, id"
            ),
            &trending,
        ),
        (
            format!(
                "WITH (key = 'topic') AS SELECT topic, id, title, count(voter) AS n
                 FROM stories LEFT JOIN votes ON story = id AND {RECENT} GROUP BY id ORDER BY n DESC, id"
            ),
            &trending,
        ),
        (
            format!(
                "WITH (key = 'topic') AS SELECT topic, id, (SELECT count(*) FROM votes WHERE story = id AND {RECENT}) AS n
                 FROM stories ORDER BY n DESC, id"
            ),
            &trending,
        ),
        (
            format!(
                "WITH (key = 'topic') AS SELECT topic, count(DISTINCT voter)
                 FROM stories JOIN votes ON story = id WHERE {RECENT} GROUP BY topic"
            ),
            by_topic,
        ),
    ];
    for (view, read) in views {
        let [small, large] = [2, 8].map(|votes| {
            let mut database = site(votes, &view);
            for more in
                ["stories SELECT g, g % 2, 'title'", "votes SELECT 1, g, now(), current_date"]
            {
                let sql = format!("INSERT INTO {more} FROM generate_series(101, 200 * {votes}) g");
                database.run(&sql).unwrap();
            }
            database.snapshot.move_windows(6 * HOUR);
            let (program, rows) = miss(&database, read);
            assert!(program.reads_windows() && !program.reads_clock(), "{view}");
            rows
        });
        println!("{small:?} {large:?} {view}");
        assert!(
            small[0] == large[0] && large[1] > 2 * small[1],
            "{small:?}, then {large:?}: {view}"
        );
    }
}

#[test]
fn other_uses_of_the_time_are_not_stored() {
    for view in [
        count_where("at <= now()"),
        count_where(&format!("{RECENT} AND at <= now()")),
        count_where(&format!("{RECENT} OR voter = 1")),
        count_where("now() - at < interval '1 day'"),
    ] {
        let (program, _) = miss(&site(1, &view), "SELECT * FROM v WHERE story = 4");
        assert!(!program.reads_windows() && program.reads_clock(), "{view}");
    }
    for more in ["count(*), now()", "count(*), max(voter)"] {
        let view = count_where(RECENT).replace("count(*)", more);
        let (program, _) = miss(&site(1, &view), "SELECT * FROM v WHERE story = 4");
        assert!(program.reads_windows() && program.reads_clock(), "{view}");
    }
}

#[test]
fn rows_come_back_when_a_month_ago_goes_backwards() {
    let mut database = site(1, &count_where("at > now() - interval '1 month'"));
    database
        .run("INSERT INTO votes VALUES (0, 4, '1970-02-28 12:00'), (0, 5, '1970-03-15')")
        .unwrap();
    let thirtieth_of_march = (31 + 28 + 29) * DAY;
    for (hour, stories) in [(11, 2), (13, 1), (24 + 11, 2), (24 + 13, 1)] {
        database.snapshot.move_windows(thirtieth_of_march + hour * HOUR);
        let (program, _, rows) = miss_with_rows(&database, "SELECT count(*) FROM v");
        assert!(program.reads_windows());
        assert_eq!(rows[0][0].to_string(), stories.to_string());
    }
}

#[test]
fn a_time_that_cannot_be_computed_fails_only_the_rows_that_reach_it() {
    let test = "at < now() + interval '300000 years'";
    for count in [
        format!("count(*) FILTER (WHERE story = 1 AND {test})"),
        format!("count(CASE WHEN story = 1 AND {test} THEN 1 END)"),
    ] {
        let mut database = site(1, &count_where("true").replace("count(*)", &count));
        assert_eq!(database.run("SELECT * FROM v WHERE story = 4").unwrap(), ["4|0"]);
        database.run("SELECT * FROM v WHERE story = 1").unwrap_err();
    }
}

#[test]
fn a_distinct_value_is_not_computed_for_a_row_that_its_window_drops() {
    let count = format!("count(DISTINCT 10 / voter) FILTER (WHERE voter <> 0 AND {RECENT})");
    let mut database = site(1, &count_where("true").replace("count(*)", &count));
    database.run("INSERT INTO votes VALUES (0, 4, now()), (0, 400, now())").unwrap();
    assert!(
        miss(&database, "SELECT * FROM v WHERE story IN (4, 400) ORDER BY 1").0.reads_windows()
    );
}
