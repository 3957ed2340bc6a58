//! A tide beside the rounds: rows that the clock carries out of a window of time, with no write.
//!
//! Marks on all shards are due to leave one after another, and now and then one statement sets them all
//! anew. At any one time those left are the last few. Faults can move the cluster's clock, but without
//! one, it also tells which: a window that has stopped, or is empty too soon, fails.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::client::Run;
use crate::connection::{Connect, Connection, Failure};
use crate::history::Consistency;
use crate::model::{Reply, Rows};
use crate::report::Kind;

const MARKS: i64 = 60;
const AFLOAT: &str = "FROM marks WHERE due > now() - interval '1 second'";
const RESET: &str = "UPDATE marks SET due = now() + (id - 15) * interval '100 milliseconds'";
const SOUNDING: &str = "SELECT (extract(epoch FROM due) * 1000)::bigint, \
                        (extract(epoch FROM now()) * 1000)::bigint FROM marks WHERE id = 15";
/// How far a worker's reckoning of the cluster's clock may be off, with no fault.
const CLOCK_ERROR_MS: i64 = 200;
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
            "INSERT INTO marks SELECT n, 0, now() + (n - 15) * interval '100 milliseconds' \
             FROM generate_series(1, {MARKS}) n ON CONFLICT DO NOTHING"
        ),
        format!("{create} afloat AS SELECT id {AFLOAT}"),
        format!("{create} afloat_by_shore WITH (key = 'shore') AS SELECT shore, id {AFLOAT}"),
        format!("{create} afloat_in_all AS SELECT {totals} {AFLOAT} GROUP BY shore"),
        format!("{create} afloat_count AS SELECT count(*) AS n {AFLOAT}"),
    ]
}

/// What the cluster's clock and the table say, in milliseconds.
#[derive(Clone, Copy, Debug)]
struct Sounding {
    /// When the marks were last set.
    set_at: i64,
    now: i64,
}

#[derive(Default)]
pub struct Tide {
    /// The last setting of the marks that has been seen, and when it first was.
    seen: Option<(i64, Instant)>,
}

impl Tide {
    /// Looks at the marks, or less often sets them anew.
    pub async fn watch<C: Connect>(&mut self, run: &Run<C>, timeout: Duration) {
        let mut rng = run.fork_rng();
        let Some(connection) = run.connect(None, timeout).await else { return };
        if rng.random_ratio(1, 10) {
            return match connection.command(RESET).await {
                Ok(reply) if reply == Reply::count(MARKS as usize) => {}
                Err(Failure::Unknown | Failure::Refused(_)) => {}
                other => run.violated(Kind::WrongAnswer, format!("{other:?} for {RESET}")),
            };
        }
        // Soundings would raise the reader's own floor, and only count if there is no fault.
        let gauge = match run.cluster.calm() {
            Some(_) => run.connect(None, timeout).await,
            None => None,
        };
        let before = self.sound(gauge.as_ref()).await;
        let (sent, select) = (Instant::now(), READS.choose(&mut rng).expect("there are some"));
        let runs = match connection.command(select).await {
            Ok(Reply::Rows(rows)) if are_the_last_few(&rows) => rows,
            Err(Failure::Unknown | Failure::Refused(_)) => return,
            other => return run.violated(Kind::WrongAnswer, format!("{other:?} for {select}")),
        };
        run.count(|counts| &mut counts.reads);
        let session = connection.session;
        let is_strict = session.consistency == Consistency::Strict;
        let staleness = if is_strict { Duration::ZERO } else { session.max_staleness };
        let after = self.sound(gauge.as_ref()).await;
        // The read must be certain to have seen the setting of the marks that both soundings saw.
        if let Some(((before, after), (_, seen))) = before.zip(after).zip(self.seen)
            && before.set_at == after.set_at
            && seen + staleness <= sent
        {
            let first = runs.first().map_or(MARKS + 1, |run| run[0]);
            if !edge(before, after, staleness).contains(&first) {
                let detail = format!(
                    "{select} starts at {first} between {before:?} and {after:?}, for {session:?}"
                );
                run.mishaps.note(sent - staleness, Kind::Stale, detail);
            }
        }
    }

    async fn sound(&mut self, gauge: Option<&Connection>) -> Option<Sounding> {
        gauge?.command("SET weir.consistency = 'strict'").await.ok()?;
        let Reply::Rows(rows) = gauge?.command(SOUNDING).await.ok()? else { return None };
        let &[set_at, now] = &rows.first()?[..] else { return None };
        if self.seen.is_none_or(|(seen, _)| seen != set_at) {
            self.seen = Some((set_at, Instant::now()));
        }
        Some(Sounding { set_at, now })
    }
}

/// The marks that may be the first afloat, for a read between two soundings.
fn edge(before: Sounding, after: Sounding, staleness: Duration) -> RangeInclusive<i64> {
    // The mark 15 is due when they are set, so that is when the mark 5 leaves.
    let first_at = |time: i64| ((time - before.set_at).div_euclid(100) + 6).clamp(1, MARKS + 1);
    let earliest = before.now - staleness.as_millis() as i64;
    first_at(earliest - CLOCK_ERROR_MS)..=first_at(after.now + CLOCK_ERROR_MS)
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

#[test]
fn a_window_neither_stops_nor_runs_ahead() {
    let at = |now| Sounding { set_at: 10_000, now };
    assert_eq!(edge(at(13_000), at(13_100), Duration::ZERO), 34..=39);
    assert_eq!(edge(at(13_000), at(13_100), Duration::from_secs(1)), 24..=39);
    assert_eq!(edge(at(10_000), at(10_000), Duration::from_secs(4)), 1..=8);
    assert_eq!(edge(at(20_000), at(20_000), Duration::from_secs(1)), 61..=61);
}
