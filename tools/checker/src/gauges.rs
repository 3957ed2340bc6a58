//! Gauges beside the rounds, whose materializations meet rows that they cannot follow.
//!
//! Each writer has a gauge on every panel, and raises them all in one statement. So the writers never
//! touch each other's rows, but all change the same stored groups. Each has its own digits in a panel's
//! total, which therefore shows how many of everyone's writes have been counted.
//!
//! The views divide by a column. Now and then that is set to zero in a row which nobody reads. No
//! operator can follow such a write, and the keys that are read must stay exact all the same.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::time::Duration;

use itertools::Itertools;
use rand::Rng;

use crate::client::Run;
use crate::connection::{Connect, Failure};
use crate::model::{Reply, Rows};
use crate::report::Kind;

pub const WRITERS: usize = 3;
const PANELS: usize = 4;
/// No gauge is raised this many times.
const BASE: i64 = 1_000_000;
/// What one write adds to each writer's gauges.
const STEPS: [i64; WRITERS] = [1, BASE, BASE * BASE];

/// A row for each panel, from stored groups.
pub const TOTALS: &str = "SELECT n, total, low, high FROM panel_totals WHERE panel IN (0, 1, 2, 3)";
/// The gauges of one panel, from a stored ranking.
pub const RANKING: &str =
    "SELECT worth FROM ranked_gauges WHERE panel = 1 ORDER BY worth DESC LIMIT 3";

/// How many steps each writer's gauges may show.
type Counts = [RangeInclusive<i64>; WRITERS];

pub struct Gauges {
    counts: RefCell<Counts>,
    /// How many writes of the unread row have been made up.
    turns: Cell<i64>,
}

impl Gauges {
    pub fn new() -> Gauges {
        Gauges { counts: RefCell::new([1..=1, 1..=1, 1..=1]), turns: Cell::new(0) }
    }

    /// The statements that create it. Each may be run again.
    pub fn schema() -> [String; 4] {
        let create = "CREATE MATERIALIZED VIEW IF NOT EXISTS";
        let rows = (0..PANELS).cartesian_product(0..WRITERS);
        let rows = rows.map(|(panel, writer)| format!("({panel}, {writer}, {}, 1)", STEPS[writer]));
        [
            "CREATE TABLE IF NOT EXISTS gauges (panel bigint, writer bigint, \
             reading bigint NOT NULL, divisor bigint NOT NULL, PRIMARY KEY (panel, writer))"
                .to_owned(),
            format!(
                "INSERT INTO gauges VALUES (-1, -1, 0, 1), {} ON CONFLICT DO NOTHING",
                rows.format(", ")
            ),
            format!(
                "{create} panel_totals WITH (key = 'panel') AS SELECT panel, count(*) AS n, \
                 sum(reading / divisor)::bigint AS total, min(reading) AS low, \
                 max(reading) AS high FROM gauges GROUP BY panel"
            ),
            format!(
                "{create} ranked_gauges WITH (key = 'panel') AS \
                 SELECT panel, reading / divisor AS worth FROM gauges ORDER BY worth DESC"
            ),
        ]
    }

    /// A statement that sets the unread row's divisor. It does nothing if a later one has overtaken it.
    pub fn set_divisor(&self, divisor: i64) -> String {
        self.turns.update(|turns| turns + 1);
        let turn = self.turns.get();
        format!(
            "UPDATE gauges SET divisor = {divisor}, reading = {turn} \
             WHERE panel = -1 AND writer = -1 AND reading < {turn}"
        )
    }

    /// Raises one writer's gauges, and reads everyone's.
    pub async fn raise<C: Connect>(&self, run: &Run<C>, writer: usize, timeout: Duration) {
        let mut rng = run.fork_rng();
        let Some(connection) = run.connect(None, timeout).await else { return };
        let (low, high) = self.counts.borrow()[writer].clone().into_inner();
        let raise = format!(
            "UPDATE gauges SET reading = reading + {} WHERE panel IN (0, 1, 2, 3) AND writer = {writer}",
            STEPS[writer]
        );
        self.counts.borrow_mut()[writer] = low..=high + 1;
        match connection.command(&raise).await {
            Ok(reply) if reply == Reply::count(PANELS) => {
                self.counts.borrow_mut()[writer] = low + 1..=high + 1
            }
            Err(Failure::Unknown) => return,
            Err(Failure::Refused(_)) => self.counts.borrow_mut()[writer] = low..=high,
            other => run.violated(Kind::Unserializable, format!("{other:?} for {raise}")),
        }
        if connection.command("SET weir.consistency = 'strict'").await.is_err() {
            return;
        }
        let (select, before) = (if rng.random() { TOTALS } else { RANKING }, self.counts());
        match connection.command(select).await {
            Ok(Reply::Rows(rows)) if self.allows(&before, select, &rows) => {}
            Err(Failure::Unknown | Failure::Refused(_)) => {}
            other => {
                let after = self.counts();
                let detail = format!("{other:?} for {select}, between {before:?} and {after:?}");
                run.violated(Kind::WrongAnswer, detail);
            }
        }
    }

    pub fn counts(&self) -> Counts {
        self.counts.borrow().clone()
    }

    /// Whether `rows` are a right answer to a strict `select`, which was sent when the counts were `before`.
    pub fn allows(&self, before: &Counts, select: &str, rows: &Rows) -> bool {
        let total = match select {
            TOTALS => rows.first().map_or(0, |row| row[1]),
            _ => rows.iter().fold(0, |total: i64, row| total.wrapping_add(row[0])),
        };
        let seen = STEPS.map(|step| total / step % BASE);
        let now = self.counts();
        let is_possible =
            (0..WRITERS).all(|w| (before[w].start()..=now[w].end()).contains(&&seen[w]));
        let readings = [0, 1, 2].map(|w| seen[w] * STEPS[w]);
        let expected = match select {
            TOTALS => {
                vec![vec![WRITERS as i64, readings.iter().sum(), readings[0], readings[2]]; PANELS]
            }
            _ => readings.map(|reading| vec![reading]).to_vec(),
        };
        is_possible && *rows == expected
    }
}

#[test]
fn every_panel_counts_each_write_once() {
    let gauges = Gauges { counts: RefCell::new([3..=4, 2..=2, 1..=1]), turns: Cell::new(0) };
    let allows = |select, rows: Rows| gauges.allows(&gauges.counts(), select, &rows);
    let panel = |first: i64| vec![3, first + 2 * STEPS[1] + STEPS[2], first, STEPS[2]];
    let totals = |firsts: [i64; PANELS]| allows(TOTALS, firsts.map(panel).to_vec());
    assert_eq!([[3; 4], [4; 4]].map(totals), [true; 2]);
    assert_eq!([[2; 4], [5; 4], [3, 3, 3, 4]].map(totals), [false; 3]);
    let ranking = |first| allows(RANKING, vec![vec![first], vec![2 * STEPS[1]], vec![STEPS[2]]]);
    assert_eq!([2, 3, 4, 5].map(ranking), [false, true, true, false]);
}
