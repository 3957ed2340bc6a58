//! A tide beside the rounds: rows that the clock carries out of a window of time, with no write.
//!
//! Marks on all shards are due to leave one after another, and now and then one statement sets them all
//! anew. Nobody knows what time it is on the log's clock, but at any one time those left are the last few.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::client::Run;
use crate::connection::{Connect, Failure};
use crate::model::{Reply, Rows};
use crate::report::Kind;

const MARKS: i64 = 60;
const AFLOAT: &str = "FROM marks WHERE due > now() - interval '1 second'";
const RESET: &str = "UPDATE marks SET due = now() + (id - 15) * interval '100 milliseconds'";
/// Each gives runs of marks, as the first, the last and how many.
const READS: [&str; 4] = [
    "SELECT id, id, 1 FROM afloat",
    "SELECT id, id, 1 FROM afloat_by_shore WHERE shore = 0",
    "SELECT first, last, n FROM afloat_in_all WHERE shore = 0",
    // The count is a stored window, and the ends are found in the table.
    "SELECT coalesce(min(id), 61), coalesce(max(id), 60), (SELECT n FROM afloat_count) FROM afloat",
];

/// The statements that create it. Each may be run again.
pub fn schema() -> [String; 6] {
    let create = "CREATE MATERIALIZED VIEW IF NOT EXISTS";
    let totals = "shore, min(id) AS first, max(id) AS last, count(*) AS n";
    [
        "CREATE TABLE IF NOT EXISTS marks (id bigint PRIMARY KEY, shore bigint, due timestamptz)"
            .to_owned(),
        format!(
            "INSERT INTO marks SELECT n, 0, now() FROM generate_series(1, {MARKS}) n \
             ON CONFLICT DO NOTHING"
        ),
        format!("{create} afloat AS SELECT id {AFLOAT}"),
        format!("{create} afloat_by_shore WITH (key = 'shore') AS SELECT shore, id {AFLOAT}"),
        format!("{create} afloat_in_all AS SELECT {totals} {AFLOAT} GROUP BY shore"),
        format!("{create} afloat_count AS SELECT count(*) AS n {AFLOAT}"),
    ]
}

/// Looks at the marks, or less often sets them anew.
pub async fn watch<C: Connect>(run: &Run<C>, timeout: Duration) {
    let mut rng = run.fork_rng();
    let Some(connection) = run.connect(None, timeout).await else { return };
    let is_read = rng.random_ratio(9, 10);
    let statement = if is_read { READS.choose(&mut rng).expect("there are some") } else { RESET };
    match connection.command(statement).await {
        Ok(Reply::Rows(rows)) if is_read && are_the_last_few(&rows) => {
            run.count(|counts| &mut counts.reads);
        }
        Ok(reply) if !is_read && reply == Reply::count(MARKS as usize) => {}
        Err(Failure::Unknown | Failure::Refused(_)) => {}
        other => run.violated(Kind::WrongAnswer, format!("{other:?} for {statement}")),
    }
}

fn are_the_last_few(runs: &Rows) -> bool {
    let precede = |next: i64, run: &Vec<i64>| {
        (run[1] + 1 == next && run[2] == next - run[0]).then_some(run[0])
    };
    runs.iter().try_rfold(MARKS + 1, precede).is_some()
}

#[test]
fn no_mark_leaves_before_an_earlier_one() {
    let passes = |runs: &[[i64; 3]]| are_the_last_few(&runs.iter().map(Vec::from).collect());
    assert!(passes(&[]) && passes(&[[51, 60, 10]]) && passes(&[[59, 59, 1], [60, 60, 1]]));
    assert!(!passes(&[[51, 60, 9]]) && !passes(&[[51, 59, 9]]));
    assert!(!passes(&[[58, 58, 1], [60, 60, 1]]) && !passes(&[[60, 60, 1], [60, 60, 1]]));
}
