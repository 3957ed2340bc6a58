//! The floor in time of a read, as [`read`](super::read) has one in position.
//!
//! There is one clock, the cluster's. But a view that reads the time goes by that of the position at which it is
//! answered: the entry's, or for a materialized window the window time. Both lag. So such a view may answer only from the
//! first position whose time meets the read's floor. If there is none, the read is computed from the tables, at the
//! present time. A read of windows first waits for them to move.
//!
//! The floor is the time of the proof that makes the read fresh, or the present if it is `strict`. Unless it is
//! `bounded`, the floor is also no earlier than any time that the session has written at or been shown.

use std::time::Duration;

use tokio::time::timeout;
use weir_expr::Expr;
use weir_log::Step;
use weir_plan::Plan;
use weir_txn::statement::{Binding, plan_of};
use weir_types::Position;
use weir_views::ViewQuery;

use super::Session;
use crate::settings::Consistency;

/// Windows may lag because the cluster is busy, which readers must not make worse by scanning at once. So a read
/// waits for a move until the windows are this far behind. After that they have plainly stopped.
const MAX_WINDOW_LAG: Duration = Duration::from_secs(5);
/// Or else there has been an outage, and they are about to catch up. So it waits this long in any case.
const MIN_WINDOW_WAIT: Duration = Duration::from_millis(500);

impl Session {
    /// The earliest time that a read may go by, if it had been sent by now.
    pub(super) fn time_floor(&mut self) -> i64 {
        let (stream, now) = (self.worker.stream(), self.worker.now());
        // Nothing is after the present, unless the cluster's clock has been set back.
        self.time_seen = self.time_seen.min(now);
        let fresh = || stream.required_time(self.max_staleness(&stream.head())).unwrap_or(now);
        let floor = match self.settings.current.consistency {
            Consistency::Strict => now,
            Consistency::Auto | Consistency::Session => fresh().max(self.time_seen),
            Consistency::Bounded => fresh(),
        };
        // As in any transaction, it is the first read that is fresh.
        floor.min(self.batch.as_ref().map_or(now, |batch| batch.began))
    }

    /// The first position from `floor` on at which the views may answer `read`, if there is one yet.
    pub(super) fn raise_for_time(&mut self, read: &ViewQuery, floor: Position) -> Option<Position> {
        if !read.goes_by_log() || self.batch.as_ref().is_some_and(|batch| batch.has_time()) {
            return Some(floor);
        }
        let earliest = self.time_floor();
        self.worker.stream().first_where(floor, |step| has_reached(read, step, earliest))
    }

    /// Likewise, but waits for windows to move.
    pub(super) async fn await_time(
        &mut self,
        read: &ViewQuery,
        floor: Position,
    ) -> Option<Position> {
        let at_hand = self.raise_for_time(read, floor);
        let is_pinned = self.batch.as_ref().is_some_and(|batch| batch.has_snapshot());
        if at_hand.is_some() || is_pinned || !read.program.reads_windows() {
            return at_hand;
        }
        let (earliest, stream) = (self.time_floor(), self.worker.stream());
        let mut head = stream.head();
        let lag = Duration::from_micros(self.worker.now().abs_diff(head.window_time()));
        let moved = async {
            while !has_reached(read, &head, earliest) {
                head = stream.wait_for(head.position.next()).await;
            }
        };
        let _ = timeout(MAX_WINDOW_LAG.saturating_sub(lag).max(MIN_WINDOW_WAIT), moved).await;
        stream.first_where(floor, |step| has_reached(read, step, earliest))
    }

    /// Notes that the client has been shown the answer that `read` has at `position`.
    pub(super) fn note_time_of(&mut self, read: &ViewQuery, position: Position) {
        if read.goes_by_log() {
            let step = self.worker.stream().at(position);
            let time = step.map_or_else(|| self.worker.now(), |step| read.time_at(&step));
            self.time_seen = self.time_seen.max(time);
        }
    }

    /// Notes that the client may have been shown the present time, or have written it. Any write counts, since a
    /// default or a parameter may hold the time.
    pub(super) fn note_present(&mut self) {
        self.time_seen = self.worker.now();
    }

    /// Likewise for a query that has been given the present time, unless it has no use for it.
    pub(super) fn note_present_of(&mut self, binding: &Binding) {
        let is_timed = |expr: &&Expr| expr.uses_now() || expr.is_volatile();
        let may_read_time =
            |plan: &Plan| matches!(plan, Plan::View { .. }) || plan.exprs().iter().any(is_timed);
        let is_timeless = |read: &ViewQuery| !read.goes_by_log();
        let shared = binding.statement.shared().iter().map(|query| &query.plan);
        let mut operators = shared.chain(plan_of(&binding.statement)).flat_map(Plan::operators);
        if !binding.view_read.as_deref().is_some_and(is_timeless) && operators.any(may_read_time) {
            self.note_present();
        }
    }
}

/// Whether an answer to `read` at `step` goes by a time from `earliest` on. When the clock has been set back, the
/// window time is in the future until the windows have followed.
fn has_reached(read: &ViewQuery, step: &Step, earliest: i64) -> bool {
    (earliest..=step.entry.time).contains(&read.time_at(step))
}
