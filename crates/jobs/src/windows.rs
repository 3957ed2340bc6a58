//! Moves the window time, which is the `now()` of every materialized window.
//!
//! A move is a bare entry with the new time. It reads nothing, so it meets no write. A worker that keeps keys of a
//! window finds for itself the rows that the move takes out of it.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use weir_cluster::Command;
use weir_types::Result;

use crate::Migrations;

/// Windows move four times within the cluster's staleness bound, but no more or less often than this.
const INTERVALS: std::ops::Range<Duration> = Duration::from_millis(25)..Duration::from_millis(250);

impl Migrations {
    /// Goes on until it fails.
    pub(crate) async fn move_windows(&self) -> Result<()> {
        loop {
            let step = self.until(|step| step.entry.time != step.state.window_time).await?;
            let (started, mut submission) = (Instant::now(), self.empty_submission(step.position));
            submission.commands.push(Command::MoveWindows(step.entry.time));
            self.reach(self.0.stream.submit(submission).await?).await?;
            let interval = step.state.settings.max_staleness / 4;
            sleep_until(started + interval.clamp(INTERVALS.start, INTERVALS.end)).await;
        }
    }
}
