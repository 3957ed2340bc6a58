//! Moves the window time, and with it every stored window.
//!
//! Each move is one entry: the new time, and the changes to stored tables that follow from the rows which have
//! left. The leader brings it up to date with the writes that it missed. If it conflicts all the same, as when it has
//! searched for the rows of a ranking, it locks what it has read.
//!
//! All windows share the time, so none may hold it up. One that fails, or keeps the mover from catching up, is
//! suspended by the move that leaves it behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep_until};
use weir_cluster::Command;
use weir_exec::{Consequences, Page, Snapshot, Transaction};
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, Derived, Lookup, Prefix, Question, Range};
use weir_store::Priority;
use weir_txn::contention::{Contention, Retry};
use weir_txn::interrupt::Guard;
use weir_txn::upkeep::attach;
use weir_txn::writes::is_transient;
use weir_types::{Budget, Result, TableId};

use crate::Migrations;

/// Windows move four times within the cluster's staleness bound, but no more or less often than this.
const INTERVALS: std::ops::Range<Duration> = Duration::from_millis(25)..Duration::from_millis(250);
/// A move that a stored table cannot follow is shortened, down to this. The table is then suspended.
const MIN_STRIDE_MICROS: i64 = 20_000;
/// For this long the mover tries to catch up with all the windows. Then it leaves behind those that hold it up.
const MAX_PURSUIT: Duration = Duration::from_secs(2);
/// A window holds it up if so many moves in a row are refused, in spite of their locks.
const MAX_REFUSALS: u32 = 8;
/// Or if so many in a row take this long to derive.
const MAX_SLOW_MOVES: u32 = 3;
const SLOW_MOVE: Duration = Duration::from_secs(1);

/// How the mover has fared since it last caught up with the log's time.
struct Pursuit {
    began: Instant,
    /// The furthest that one move may go. After an outage, it may take many to catch up.
    stride: i64,
    refusals: u32,
    slow_moves: u32,
}

impl Pursuit {
    fn new(began: Instant) -> Pursuit {
        Pursuit { began, stride: i64::MAX, refusals: 0, slow_moves: 0 }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        now - self.began >= MAX_PURSUIT
    }

    /// Where to move `from` a window time. The `goal` is behind that if the cluster's clock has been set back.
    fn next(&self, from: i64, goal: i64, now: Instant) -> i64 {
        let stride = if self.is_overdue(now) { i64::MAX } else { self.stride };
        goal.clamp(from.saturating_sub(stride), from.saturating_add(stride))
    }

    /// Shortens the stride after a move of this `length` did not fit, unless the tables are to be suspended instead.
    fn shorten(&mut self, length: i64, now: Instant) -> bool {
        self.stride = MIN_STRIDE_MICROS.max(length / 2);
        self.stride < length && !self.is_overdue(now)
    }

    /// Whether it is time to suspend a window that could follow, but not promptly.
    fn is_held_up(&self, now: Instant) -> bool {
        self.is_overdue(now) && (self.refusals >= MAX_REFUSALS || self.slow_moves >= MAX_SLOW_MOVES)
    }

    /// Notes the fate of a move that took `run` to derive.
    fn note(&mut self, is_accepted: bool, run: Duration) {
        self.refusals = if is_accepted { 0 } else { self.refusals + 1 };
        self.slow_moves = if run < SLOW_MOVE { 0 } else { self.slow_moves + 1 };
        if is_accepted {
            self.stride = self.stride.saturating_mul(2);
        }
    }
}

impl Migrations {
    /// Goes on until it fails.
    pub(crate) async fn move_windows(&self) -> Result<()> {
        let (grant, stream) = (self.0.grants.grant(), &self.0.stream);
        let (mut pursuit, mut contention) = (Pursuit::new(Instant::now()), Contention::default());
        // The windows that are to be suspended, though they would fit.
        let mut culprits = Vec::new();
        loop {
            let step = self.until(|step| step.entry.time != step.state.window_time).await?;
            let (started, state) = (Instant::now(), &step.state);
            let to = pursuit.next(state.window_time, step.entry.time, started);
            let consequences = self.derive_move(&step, to, &culprits, grant.budget()).await?;
            let length = (to - state.window_time).abs();
            if consequences.unfit.len() > culprits.len() && pursuit.shorten(length, started) {
                continue;
            }
            if !weir_txn::size::fits(&[], &[], &consequences, state) {
                if pursuit.shorten(length, started) {
                    continue;
                }
                if let Some(window) = costliest(&consequences.derived, false, &state.catalog) {
                    culprits.push(window);
                    continue;
                }
            }
            if consequences.unfit.is_empty() && pursuit.is_held_up(started) {
                culprits.extend(costliest(
                    &consequences.derived,
                    pursuit.refusals > 0,
                    &state.catalog,
                ));
                (pursuit.refusals, pursuit.slow_moves) = (0, 0);
                continue;
            }
            let (mut submission, run) = (self.empty_submission(step.position), started.elapsed());
            submission.commands.push(Command::MoveWindows(to));
            let _lease = attach(&mut submission, consequences);
            let submit = |submission| stream.submit(submission);
            let verdict = contention
                .contend(submission, (run, Retry::Urgent), (stream, &Guard::default()), submit)
                .await;
            pursuit.note(verdict.is_ok(), run);
            if pursuit.refusals > 1 {
                // Locks have not helped. The leader gives up on deriving a long move again.
                pursuit.shorten(length, started);
            }
            let (Ok(at) | Err(Refusal::Conflict { at })) = verdict else {
                return verdict.map(drop).map_err(Into::into);
            };
            self.reach(at).await?;
            culprits.retain(|_| verdict.is_err());
            if verdict.is_ok() && to == step.entry.time && run < SLOW_MOVE {
                let interval =
                    (state.settings.max_staleness / 4).clamp(INTERVALS.start, INTERVALS.end);
                sleep_until(started + interval).await;
                pursuit = Pursuit::new(Instant::now());
            }
        }
    }

    /// The consequences of a move from `step`, for all windows but the `unfit`. One that fails is unfit too.
    async fn derive_move(
        &self,
        step: &Arc<Step>,
        to: i64,
        unfit: &[TableId],
        budget: &Budget,
    ) -> Result<Consequences> {
        let (_pin, catalog) = (self.0.pins.pin(step.position), &step.state.catalog);
        let snapshot = Arc::new(Foreground { migrations: self.clone(), step: step.clone() });
        let transaction = Transaction::new(snapshot, catalog.clone(), budget.clone());
        let backfilled = step.state.backfilled();
        let without = |unfit| transaction.move_windows(to, unfit, &backfilled);
        let error = match without(unfit.to_vec()).await {
            Err(error) if !is_transient(&error) => error,
            outcome => return outcome,
        };
        tracing::warn!(%error, "a stored window cannot be moved");
        // An error does not say whose it is. So the windows are taken in one by one, and stay unless it comes back.
        let all = catalog.windows().map(|(id, ..)| id).filter(|&id| catalog.is_maintained(id));
        let suspects = Vec::from_iter(all.filter(|id| !unfit.contains(id)));
        let mut unfit = [unfit, &suspects].concat();
        let mut consequences = without(unfit.clone()).await?;
        for suspect in suspects {
            let others = Vec::from_iter(unfit.iter().copied().filter(|&id| id != suspect));
            match without(others.clone()).await {
                Ok(more) => (consequences, unfit) = (more, others),
                Err(error) if is_transient(&error) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(consequences)
    }
}

/// The window to which most of a move is due, if any is. If moves `are_refused`, searches count first, since they are
/// what can conflict with a write.
fn costliest(derived: &Derived, are_refused: bool, catalog: &Catalog) -> Option<TableId> {
    let mut costs = BTreeMap::<TableId, (usize, usize)>::new();
    derived.changes.iter().for_each(|change| costs.entry(change.table).or_default().1 += 1);
    for (question, _) in derived.facts.iter().filter(|_| are_refused) {
        if let Question::Referrers(table, ..) | Question::Extreme(table, ..) = question {
            costs.entry(*table).or_default().0 += 1;
        }
    }
    let cost_of = |(window, source, _): (TableId, TableId, _)| {
        let above = costs.iter().filter(|(table, _)| catalog.beneath(**table).contains(&window));
        let (searches, rows) =
            above.fold((0, 0), |sum, (_, cost)| (sum.0 + cost.0, sum.1 + cost.1));
        let crossing = derived.time.crossing.iter().filter(|row| row.table == source).count();
        (rows + searches > 0).then_some(((searches, rows + crossing), window))
    };
    Some(catalog.windows().filter_map(cost_of).max()?.1)
}

/// The store at one position, read as promptly as for a client's write.
pub(crate) struct Foreground {
    pub migrations: Migrations,
    pub step: Arc<Step>,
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
        Ok(pages
            .into_iter()
            .map(|page| Page { found: page.found, resume: page.resume, scanned: page.scanned })
            .collect())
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

    use super::*;

    #[test]
    fn moves_are_shortened_only_until_they_are_overdue() {
        let began = Instant::now();
        let (mut pursuit, late) = (Pursuit::new(began), began + MAX_PURSUIT);
        assert!(pursuit.shorten(1_000_000, began));
        assert_eq!(
            [9_000_000, -9_000_000].map(|goal| pursuit.next(0, goal, began)),
            [500_000, -500_000]
        );
        assert!(!pursuit.shorten(MIN_STRIDE_MICROS, began));
        assert_eq!(pursuit.next(0, 9_000_000, late), 9_000_000);
        assert!(!pursuit.shorten(9_000_000, late));
    }

    #[test]
    fn a_window_is_blamed_only_for_many_bad_moves_in_a_row() {
        for (is_accepted, run, count) in
            [(false, Duration::ZERO, MAX_REFUSALS), (true, SLOW_MOVE, MAX_SLOW_MOVES)]
        {
            let began = Instant::now();
            let (mut pursuit, late) = (Pursuit::new(began), began + MAX_PURSUIT);
            for _ in 0..count {
                assert!(!pursuit.is_held_up(late));
                pursuit.note(is_accepted, run);
            }
            assert!(pursuit.is_held_up(late) && !pursuit.is_held_up(began));
            pursuit.note(true, Duration::ZERO);
            assert!(!pursuit.is_held_up(late));
        }
    }
}
