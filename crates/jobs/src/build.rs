//! Builds a stored table while its sources are being written.
//!
//! From the moment that a build begins, every writer keeps the table in step. So whatever is wrong with a
//! row stays wrong by the same amount, and can be measured at any snapshot and corrected at any later one.
//! A build measures each shard at one snapshot, and sends the corrections through the log. A new table, a
//! suspended one and one whose source has been truncated are all built in this way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_cluster::Command;
use weir_exec::Transaction;
use weir_log::{Refusal, Step};
use weir_plan::{Corrections, Staleness, Upkeep};
use weir_txn::contention::{Contention, NARROW_LOSSES, Retry};
use weir_txn::follow::cut_off;
use weir_txn::grant::MemoryGrant;
use weir_txn::interrupt::Guard;
use weir_txn::size::{check_rows, fits};
use weir_txn::upkeep::attach;
use weir_types::{Position, Result, ShardId, SqlState, TableId};

use crate::Migrations;
use crate::check::{Background, Task, passes};
use crate::windows::Foreground;

#[cfg(test)]
mod tests;

/// The most rows that one submission corrects: on an idle worker, and on one whose clients may wait behind it.
const MAX_CORRECTIONS: usize = 1024;
const MAX_CORRECTIONS_AMONG_CLIENTS: usize = 256;
/// About what correcting a row takes here, and at each of its replicas.
const CORRECTION_COST: Duration = Duration::from_micros(20);
/// How often it is tried before its rows are measured again. The `min` or `max` of a busy group can be
/// corrected only once the log holds its writers back.
const MAX_TRIES: u32 = 2 * NARROW_LOSSES;
/// A correction that has lost is halved if it takes longer than this, so that writers wait only for a short one.
const MAX_HOLD: Duration = Duration::from_millis(250);
/// A table that has been suspended is built again after a pause, which doubles for as long as it keeps
/// being suspended.
const PAUSES: std::ops::Range<Duration> = Duration::from_millis(500)..Duration::from_secs(600);
/// The pause halves again for each such time that the table has been of use. Otherwise one that a job
/// suspends every quarter of an hour would come to be out of use for most of it.
const PAUSE_HALF_LIFE: Duration = Duration::from_secs(60);

/// The tables that have been resumed lately.
#[derive(Default)]
pub(crate) struct Rebuilds(BTreeMap<TableId, Rebuild>);

struct Rebuild {
    resumed: Instant,
    pause: Duration,
    built: Option<Instant>,
}

impl Rebuilds {
    /// How long a table that has just been suspended is to wait.
    fn pause(&mut self, table: TableId, now: Instant) -> Duration {
        self.0.retain(|_, last| now - last.resumed < 2 * PAUSES.end);
        let pause = self.0.get(&table).map_or(PAUSES.start, |last| {
            let served = last.built.map_or(Duration::ZERO, |built| now - built);
            let halvings = (served.as_secs() / PAUSE_HALF_LIFE.as_secs()) as u32;
            (2 * last.pause / 2_u32.saturating_pow(halvings)).clamp(PAUSES.start, PAUSES.end)
        });
        self.0.insert(table, Rebuild { resumed: now, pause, built: None });
        pause
    }

    fn note_built(&mut self, table: TableId, now: Instant) {
        self.0.entry(table).and_modify(|last| _ = last.built.get_or_insert(now));
    }
}

/// Whether a stored table is exact at `step`, or cannot be built for now.
pub(crate) fn is_settled(step: &Step, table: TableId) -> bool {
    let catalog = &step.state.catalog;
    let is_suspended = |id: &TableId| catalog.stale().get(id) == Some(&Staleness::Suspended);
    catalog.is_exact(table) || catalog.beneath(table).iter().any(is_suspended)
}

impl Migrations {
    /// Waits until none of `tables` is still to be built, unless that cannot be done. Gives the position.
    pub async fn built(&self, tables: &[TableId]) -> Result<Position> {
        Ok(self.until(|step| tables.iter().all(|&table| is_settled(step, table))).await?.position)
    }

    pub(crate) async fn resume(&self, table: TableId) -> Result<()> {
        let pause = self.0.rebuilds.lock().pause(table, Instant::now());
        tracing::warn!(
            table = table.0,
            ?pause,
            "a stored table is suspended, so its views are computed on each miss until it is built again"
        );
        sleep(pause).await;
        self.begin(table).await
    }

    pub(crate) async fn begin(&self, table: TableId) -> Result<()> {
        // The window time stands still while there is no window. One that was built for that time would have
        // to lose all the rows that have left it since.
        let head = self.0.stream.head();
        if head.state.catalog.windows().any(|(id, ..)| id == table) {
            let is_set_back = |step: &Step| step.entry.time < head.entry.time;
            self.until(|step| step.state.window_time >= head.entry.time || is_set_back(step))
                .await?;
        }
        self.submit(Command::KeepUp(table, Upkeep::Rebuild)).await
    }

    pub(crate) async fn build(&self, table: TableId, began: u64) -> Result<()> {
        let end = match self.for_each_shard(Task::Build(table, began)).await {
            Ok(()) => {
                self.0.rebuilds.lock().note_built(table, Instant::now());
                Upkeep::Built(began)
            }
            Err(error) => {
                tracing::warn!(table = table.0, %error, "a stored table cannot be built, so its views are computed on each miss");
                Upkeep::Suspend
            }
        };
        self.submit(Command::KeepUp(table, end)).await
    }

    pub(crate) async fn build_shard(
        &self,
        (table, began): (TableId, u64),
        shard: ShardId,
        mut since: Position,
    ) -> Result<()> {
        let (task, grant) = (Task::Build(table, began), self.0.grants.grant());
        let (builder, mut turn) = (self.0.endpoint.host().random(), grant.turn_to_write());
        let backfills = self.0.shards.backfills();
        loop {
            // A pass must see the corrections of the one before it, or it would make them again.
            let step = self.reach(since).await.map_err(|_| cut_off())?;
            let (measured_at, _pin) = (step.position, self.0.pins.pin(step.position));
            let pass = async {
                let transaction = self.background(task, &step, &grant)?;
                let mut pass = transaction.pass((table, shard), &step.state.backfilled())?;
                while let Some(rows) = pass.next().await? {
                    let is_idle = backfills.share() == 1.0;
                    let most =
                        if is_idle { MAX_CORRECTIONS } else { MAX_CORRECTIONS_AMONG_CLIENTS };
                    // Parts of equal size, so that the last is not a few rows with a round trip of their own.
                    let size = rows.len().div_ceil(rows.len().div_ceil(most).max(1));
                    for rows in rows.chunks(size.max(1)).map(<[_]>::to_vec) {
                        let cost = CORRECTION_COST * rows.len() as u32;
                        let corrections =
                            Corrections { table, shard, began, builder, measured_at, rows };
                        let correction = self.correct(task, corrections, &grant);
                        since = since.max(backfills.gently_among_others(cost, correction).await?);
                    }
                }
                Result::<_>::Ok(())
            };
            match pass.await {
                Err(error) if error.code == SqlState::OUT_OF_MEMORY => {
                    turn.wait_after(error).await?
                }
                outcome => return outcome,
            }
        }
    }

    /// Gives the position at which the rows are right. If it fails for a reason that passes, they may or
    /// may not have been corrected, and another builder must measure them again.
    async fn correct(
        &self,
        task: Task,
        corrections: Corrections,
        grant: &MemoryGrant,
    ) -> Result<Position> {
        let (mut parts, mut done) = (vec![corrections], Position::default());
        while let Some(mut part) = parts.pop() {
            match self.correct_at_once(task, &part, grant).await? {
                Some(position) => done = done.max(position),
                None => {
                    let rows = part.rows.split_off(part.rows.len() / 2);
                    parts.extend([Corrections { rows, ..part.clone() }, part]);
                }
            }
        }
        Ok(done)
    }

    /// The same by one submission, or `None` if the rows are too many for that. One row never is.
    async fn correct_at_once(
        &self,
        task: Task,
        corrections: &Corrections,
        grant: &MemoryGrant,
    ) -> Result<Option<Position>> {
        let (stream, mut contention) = (&self.0.stream, Contention::default());
        let can_halve = corrections.rows.len() > 1;
        for _ in 0..MAX_TRIES {
            let (step, started, has_lost) = (stream.head(), Instant::now(), contention.count() > 0);
            let mut transaction = self.background(task, &step, grant)?;
            // Writers may come to wait for it, and must not then wait for all that it would give way to.
            if has_lost {
                let snapshot = Foreground { migrations: self.clone(), step: step.clone() };
                let (catalog, budget) = (step.state.catalog.clone(), grant.budget().clone());
                transaction = Transaction::new(Arc::new(snapshot), catalog, budget);
            }
            let backfilled = step.state.backfilled();
            let derived =
                transaction.consequences(&[], Some(corrections.clone()), &backfilled).await;
            let run = if has_lost { started.elapsed() } else { Duration::ZERO };
            let is_too_much = match &derived {
                Ok(all) => {
                    run > MAX_HOLD || !all.unfit.is_empty() || !fits(&[], &[], all, &step.state)
                }
                Err(error) => error.code == SqlState::OUT_OF_MEMORY,
            };
            if is_too_much && can_halve {
                contention.release();
                return Ok(None);
            }
            let mut submission = self.empty_submission(step.position);
            let _lease = attach(&mut submission, derived?);
            check_rows(&submission.derived.changes, &step.state.catalog, &step.state.placement)?;
            if submission.derived.changes.is_empty() && submission.commands.is_empty() {
                contention.release();
                return Ok(Some(step.position));
            }
            let submit = |submission| stream.submit(submission);
            match contention
                .contend(submission, (run, Retry::Ours), (stream, &Guard::default()), submit)
                .await
            {
                Ok(position) => return Ok(Some(position)),
                Err(Refusal::Conflict { .. }) => {}
                Err(Refusal::Rejected(error)) if !passes(&error) => return Err(error),
                Err(_) => break,
            }
        }
        Err(cut_off())
    }

    fn background(&self, task: Task, step: &Arc<Step>, grant: &MemoryGrant) -> Result<Transaction> {
        task.is_running(step).then_some(()).ok_or_else(cut_off)?;
        let snapshot =
            Background { migrations: self.clone(), step: step.clone(), task, part: None };
        Ok(Transaction::new(Arc::new(snapshot), step.state.catalog.clone(), grant.budget().clone()))
    }
}
