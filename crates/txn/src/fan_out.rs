//! Decides whether a stored table should go on following writes that each change many of its rows.
//!
//! When a product moves to another category, every stored row that has its category changes. That is far
//! cheaper than building the table again, as long as it is rare. If it is frequent, the table costs writers more
//! than it saves readers, and is suspended. A token bucket for each table tells the two apart.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use weir_types::{Change, TableId};

/// A write changes this many rows of a stored table free of charge, and so many for each row of its own.
const FREE_ROWS: usize = 32;
const FREE_ROWS_PER_CHANGE: usize = 16;
/// Beyond those, the whole cluster may change so many rows of one table in a second.
const ROWS_PER_SECOND: f64 = 4000.0;
/// And one worker so many at once.
const BURST_ROWS: f64 = 4.0 * weir_derive::MAX_REFERRERS as f64;

/// For each table that this worker's writes have been charged for, when they will have paid that off.
#[derive(Default)]
pub(crate) struct FanOut(BTreeMap<TableId, Instant>);

impl FanOut {
    /// Charges for the changes that were `derived` from so many `own`, in a cluster of so many `workers`.
    /// Gives the tables that have overdrawn.
    pub fn charge(
        &mut self,
        (own, derived): (usize, &[Change]),
        workers: usize,
        now: Instant,
    ) -> Vec<TableId> {
        self.0.retain(|_, paid_at| *paid_at > now);
        let time_for = |rows| Duration::from_secs_f64(rows * workers as f64 / ROWS_PER_SECOND);
        // The changes of one table are together.
        let counts =
            derived.chunk_by(|a, b| a.table == b.table).map(|all| (all.len(), all[0].table));
        let mut overdraws = |&(rows, table): &(usize, TableId)| {
            let Some(rows) = rows.checked_sub(FREE_ROWS + FREE_ROWS_PER_CHANGE * own) else {
                return false;
            };
            let paid_at = self.0.entry(table).or_insert(now);
            *paid_at += time_for(rows as f64);
            *paid_at > now + time_for(BURST_ROWS)
        };
        counts.filter(|count| overdraws(count)).map(|(_, table)| table).collect()
    }
}

#[test]
fn a_table_follows_a_wide_change_now_and_then_but_not_a_stream_of_them() {
    let changes = |rows| vec![Change { table: TableId(7), before: None, after: None }; rows];
    let (mut fan_out, start) = (FanOut::default(), Instant::now());
    let mut follows = |rows, at_ms| {
        fan_out.charge((1, &changes(rows)), 4, start + Duration::from_millis(at_ms)).is_empty()
    };
    assert!((0..10_000).all(|write| follows(40, write / 10)));
    assert!((1..100).all(|write| follows(3000, 4000 * write)));
    assert_eq!((0..100).take_while(|write| follows(3000, 400_000 + write)).count(), 5);
}
