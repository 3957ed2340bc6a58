//! Moves the window time, and with it every stored window.
//!
//! Each move is one entry: the new time, and the changes to stored tables that follow from the rows which have
//! left. It conflicts with no write, since the leader brings it up to date with those that it missed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep_until};
use weir_cluster::{Command, Submission};
use weir_exec::{Page, Snapshot, Transaction};
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, Lookup, Prefix, Range, Upkeep};
use weir_store::Priority;
use weir_types::Result;

use super::Migrations;
use super::build::attach;
use crate::losses::{Losses, NARROW_LOSSES};

/// Windows move four times within the cluster's staleness bound, but no more or less often than this.
const INTERVALS: std::ops::Range<Duration> = Duration::from_millis(25)..Duration::from_millis(250);
/// A move that a stored table cannot follow is shortened, down to this. The table is then suspended.
const MIN_STRIDE_MICROS: i64 = 20_000;
/// So are the tables that a move changes, once the leader has failed this often in a row to derive it again.
const MAX_REFUSALS: u32 = 32;
/// A write that takes this long can be outrun by a move each time that it is tried.
const LONG_RUN: Duration = Duration::from_millis(50);

impl Migrations {
    /// Goes on until it fails.
    pub(super) async fn move_windows(&self) -> Result<()> {
        // The stride is the furthest that one move may go. After an outage, it may take many to catch up.
        let (grant, mut stride, mut refusals) = (self.0.grants.grant(), i64::MAX, 0);
        loop {
            let step = self.until(|step| step.entry.time > step.state.window_time).await?;
            let (started, pin) = (Instant::now(), self.0.pins.pin(step.position));
            let (state, from) = (&step.state, step.state.window_time);
            let to = step.entry.time.min(from.saturating_add(stride));
            let snapshot = Arc::new(Foreground { migrations: self.clone(), step: step.clone() });
            let transaction =
                Transaction::new(snapshot, state.catalog.clone(), grant.budget().clone());
            let mut consequences = transaction.move_windows(to, &state.backfilled()).await?;
            drop(pin);
            let half = MIN_STRIDE_MICROS.max((to - from) / 2);
            if !consequences.unfit.is_empty() && half < to - from {
                stride = half;
                continue;
            }
            if refusals >= MAX_REFUSALS {
                let changed = consequences.derived.changes.iter().map(|change| change.table);
                consequences.unfit.extend(BTreeSet::from_iter(changed));
            }
            let mut submission = self.empty_submission(step.position);
            submission.commands.push(Command::MoveWindows(to));
            let _lease = attach(&mut submission, consequences);
            let at;
            (at, stride, refusals) = match self.0.stream.submit(submission).await {
                Ok(at) => (at, stride.saturating_mul(2), 0),
                Err(Refusal::Conflict { at }) => (at, half, refusals + 1),
                Err(refusal) => return Err(refusal.into()),
            };
            self.reach(at).await?;
            if refusals == 0 && to == step.entry.time {
                let interval =
                    (state.settings.max_staleness / 4).clamp(INTERVALS.start, INTERVALS.end);
                sleep_until(started + interval).await;
            }
        }
    }
}

/// Has `submission` suspend the windows above its writes, if it keeps losing and its `run` is long enough for moves
/// to be why. Its other rivals are being held back by then, but a move never is.
pub(crate) fn suspend_if_outrun(
    submission: &mut Submission,
    (losses, run): (&Losses, Duration),
    catalog: &Catalog,
) {
    if losses.count() <= NARROW_LOSSES || run < LONG_RUN {
        return;
    }
    for (id, ..) in catalog.windows().filter(|(id, ..)| catalog.is_maintained(*id)) {
        let beneath = catalog.beneath(id);
        if submission.changes.iter().any(|change| beneath.contains(&change.table)) {
            submission.commands.push(Command::KeepUp(id, Upkeep::Suspend));
        }
    }
}

/// The store at one position, read as promptly as for a client's write.
struct Foreground {
    migrations: Migrations,
    step: Arc<Step>,
}

#[async_trait]
impl Snapshot for Foreground {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.step.state.window_time
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let Step { position, state, .. } = &*self.step;
        self.migrations.0.shards.ranges((*position, state), &ranges, Priority::Write).await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let shards = &self.migrations.0.shards;
        let pages = shards.pages(self.step.position, lookups, Priority::Write).await?;
        Ok(pages.into_iter().map(|page| Page { found: page.found, resume: page.resume }).collect())
    }

    fn clock(&self) -> i64 {
        unreachable!("no expression of a stored table is volatile")
    }

    fn random(&self) -> u64 {
        unreachable!("no expression of a stored table is volatile")
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::SubmissionId;
    use weir_types::{Change, Position};

    use super::*;
    use crate::migration::tests::statements;

    #[test]
    fn only_a_long_write_that_keeps_losing_suspends_the_windows_above_it() {
        let mut catalog = Catalog::default();
        for ddl in statements(
            "CREATE TABLE votes (id int PRIMARY KEY, at timestamptz); CREATE TABLE other (id int PRIMARY KEY);
             CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM votes WHERE at > now()",
        ) {
            catalog = ddl.apply(&catalog, 0, weir_exec::advise).unwrap().0;
        }
        catalog.assume_built();
        let commands = |table: &str, count: u32, run: Duration| {
            let (table, mut losses) = (catalog.table_named(table).unwrap().id, Losses::default());
            (0..count).for_each(|_| losses.note(&Err(Refusal::Conflict { at: Position(1) })));
            let mut submission =
                Submission::new(SubmissionId { origin: 1, sequence: 1 }, Position(0));
            submission.changes.push(Change { table, before: None, after: None });
            suspend_if_outrun(&mut submission, (&losses, run), &catalog);
            submission.commands
        };
        let (window, many) = (catalog.windows().next().unwrap().0, NARROW_LOSSES + 1);
        assert_eq!(commands("votes", many, LONG_RUN), [Command::KeepUp(window, Upkeep::Suspend)]);
        assert_eq!(commands("votes", many - 1, LONG_RUN), []);
        assert_eq!(commands("votes", many, LONG_RUN / 2), []);
        assert_eq!(commands("other", many, LONG_RUN), []);
    }
}
