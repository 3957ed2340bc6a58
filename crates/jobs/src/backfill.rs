//! Records in the log how far the backfill of an index has come, and when it is done.
//!
//! The stores do the work by themselves, and no answer depends on these records being true.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_cluster::{Backfill, Command};
use weir_types::{IndexId, Result};

use crate::Migrations;

/// A survey returns at once when a shard has no live replica.
const SURVEY_PAUSE: Duration = Duration::from_millis(50);
/// Each survey asks every worker, and each record has every store write all the migrations. So hundreds of backfills
/// at once take turns, as long as that delays their end by at most one part in this many.
const MOST_DELAY: u32 = 20;
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// A backfill fails once it has had no room for this long. A flush may yet make some, and each store flushes sooner.
const ROOM_WAIT: Duration = Duration::from_secs(20);
/// A store that runs out of room drops what it has gathered, which makes some until it has gathered that again.
/// So room counts only if it lasts this long, or the backfill gets further than ever.
const LASTING: Duration = Duration::from_secs(5);

impl Migrations {
    pub(crate) async fn watch_backfill(&self, index: IndexId) -> Result<()> {
        let Some(mut last) = self.0.stream.head().state.backfill(index) else { return Ok(()) };
        let (mut recorded, mut had_room) = (Instant::now(), Instant::now());
        let (mut was_full, mut furthest) = (None::<Instant>, last.rows);
        let began = Instant::now();
        while !last.done {
            // It would wait for ever, and with it whatever would drop or truncate its table.
            let state = self.0.stream.head().state.clone();
            let mut running = state.migrations.iter();
            match (state.placement.check_room_for_backfill(), had_room.elapsed() > ROOM_WAIT) {
                (Ok(()), _) => {
                    if last.rows > furthest || was_full.is_none_or(|at| at.elapsed() > LASTING) {
                        (had_room, furthest) = (Instant::now(), furthest.max(last.rows));
                    }
                }
                (Err(_), false) => was_full = Some(Instant::now()),
                (Err(full), true) => {
                    let own = running.find(|(_, running)| running.backfills.contains_key(&index));
                    let Some((&id, _)) = own else { return Ok(()) };
                    return self.submit(Command::Abort(id, full)).await;
                }
            }
            let others = state
                .migrations
                .values()
                .flat_map(|it| &it.backfills)
                .filter(|(other, it)| **other != index && !it.done);
            if let others @ 1.. = others.count() as u32 {
                sleep((SURVEY_PAUSE * others).min(began.elapsed() / MOST_DELAY)).await;
            }
            let survey = self.0.shards.backfills().survey(index).await;
            if !survey.done && recorded.elapsed() < RECORD_INTERVAL {
                sleep(SURVEY_PAUSE).await;
                continue;
            }
            let next = following(last, survey, recorded.elapsed());
            recorded = Instant::now();
            if next != last {
                self.submit(Command::Backfill(index, next)).await?;
            }
            last = next;
        }
        Ok(())
    }
}

/// The record after `last`, given a survey that was made `elapsed` later.
fn following(last: Backfill, survey: Backfill, elapsed: Duration) -> Backfill {
    let expected_rows = survey.expected_rows.or(last.expected_rows);
    // A worker that has finished no longer counts its rows.
    let rows = match survey.rows {
        _ if survey.done => expected_rows.unwrap_or(last.rows),
        0 => last.rows,
        rows => rows,
    };
    let rate = (rows.saturating_sub(last.rows) as f64 / elapsed.as_secs_f64().max(0.001)) as u64;
    let rows_per_second = if last.rows == 0 { rate } else { (3 * last.rows_per_second + rate) / 4 };
    Backfill { rows, expected_rows, rows_per_second, done: survey.done }
}
