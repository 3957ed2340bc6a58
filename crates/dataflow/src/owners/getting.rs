//! Gets a heavy key that its owner lacks, in one [flight](super::flights).
//!
//! A flight is a task of its own, so a few can go on when their askers have given up. It first looks for a [copy](super::copying), at the
//! other replicas and in this worker's [checkpoint](super::restore). So a worker that is new or has restarted computes nothing that another
//! still has. A flight waits only for those that are computing, and those wait only for the keys beneath theirs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};
use weir_plan::Range;

use super::flights::{Audience, Flight, KeyKind};
use super::limits::{
    COMPUTED_AT_ONCE, CROWDED_ATTEMPTS, CROWDED_PAUSE, FLIGHT_BYTES, MAX_FLIGHTS, RECHECK_INTERVAL,
    RECHECK_REST,
};
use super::messages::{Head, Purpose, Reply, Seek};
use super::owner::{Computes, Owner};
use crate::cells::{Basis, CellId, Hole};

impl Owner {
    /// The flight for a key. It is started if there is none, and there is room.
    pub(super) fn flight(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        id: &CellId,
        seek: &Seek,
    ) -> Option<Arc<Flight>> {
        let mut flights = self.flights.by_key.lock();
        if flights.contains_key(id) || flights.len() >= MAX_FLIGHTS {
            return flights.get(id).cloned();
        }
        let lease = self.flights.budget.charge(FLIGHT_BYTES).ok()?;
        let flight = Arc::new(Flight::new(seek.range.rows, lease));
        flights.insert(id.clone(), flight.clone());
        let (owner, id, seek, flown) = (self.clone(), id.clone(), seek.clone(), flight.clone());
        let filler = filler.clone();
        let fly = async move {
            let is_dropped = || !owner.directory.can_own(&seek.range, &owner.peers.stream.head());
            let outcome = tokio::select! {
                biased;
                outcome = owner.copy_or_compute(&filler, &seek, &flown) => outcome,
                () = flown.unwanted(&owner.flights.unasked, is_dropped) => None,
            };
            owner.flights.by_key.lock().remove(&id);
            flown.outcome.send_replace(Some(outcome.unwrap_or(Reply::Absent)));
        };
        tokio::spawn(self.blocking.movable(None, Box::pin(fly)));
        Some(flight)
    }

    async fn copy_or_compute(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        seek: &Seek,
        flight: &Flight,
    ) -> Option<Reply> {
        let copy = match self.copy(filler, seek).await {
            None => self.restore_one(filler, seek, flight).await,
            copy => copy,
        };
        let reply = match copy {
            None if seek.purpose == Purpose::Read => {
                let (index, key, asker) =
                    (seek.range.index.0, seek.range.key.digest().0, seek.asker);
                tracing::debug!(index, key, ?asker, "nobody has a heavy key");
                flight.is_computing.store(true, Relaxed);
                let kind = self.kind_of(&seek.range, Audience::Cluster);
                let compute = || self.compute_latest(filler, seek);
                self.flights.turns.run(kind, || flight.has_reader.notified(), compute).await?
            }
            copy => Reply::Head(copy?),
        };
        reply.head().inspect(|head| self.hold(seek, head.cost));
        Some(reply)
    }

    /// The kind of key among which that of `range` takes [turns](super::turns), and how many places that has.
    pub(super) fn kind_of(&self, range: &Range, audience: Audience) -> (KeyKind, usize) {
        // The owners of a window lead all its computations, and all workers help with those.
        let catalog = &self.cells.reached().state.catalog.clone();
        let is_windowed =
            catalog.index(range.index).is_some_and(|it| catalog.is_windowed(it.table));
        let count = COMPUTED_AT_ONCE * if is_windowed { self.shards.cores() } else { 1 };
        ((range.index, range.key.columns().count(), audience), count)
    }

    /// Computes a key, and begins again whenever one of its tables is replaced.
    async fn compute_latest(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        seek: &Seek,
    ) -> Option<Reply> {
        loop {
            let step = self.cells.reached();
            let table = step.state.catalog.index(seek.range.index)?.table;
            let is_replaced = Basis::until_replaced(table, &step.state, || self.cells.reached());
            tokio::select! {
                biased;
                reply = self.compute_and_keep(filler, seek) => return reply,
                () = is_replaced => {}
            }
        }
    }

    /// Computes a key, and makes a cell of it.
    async fn compute_and_keep(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        seek: &Seek,
    ) -> Option<Reply> {
        let range = &seek.range;
        if let Some(head) = self.head_of(range, seek.least_rows) {
            return Some(Reply::Head(head));
        }
        let mut hole = self.admission.open_ahead(range)?.worth(self.directory.known_cost(range));
        let (mut attempts, mut may_repeat) = (1..CROWDED_ATTEMPTS, !hole.is_told_extremes());
        loop {
            let step = self.cells.reach(hole.start()).await;
            let pin =
                self.directory.can_own(range, &step).then(|| self.cells.pin(step.position))?;
            let head = tokio::select! {
                biased;
                head = self.compute_here(filler, &step, range) => head,
                head = Box::pin(self.once_light(filler, range, &hole)) => Ok(Some(head)),
            };
            let head = match head {
                // If it gave up, each of its askers would compute the key.
                Err(error) if error.is_crowded_out() && attempts.next().is_some() => {
                    sleep(CROWDED_PAUSE).await;
                    continue;
                }
                head => head.ok()?,
            };
            drop(pin);
            let Some(head) = head else { return Some(Reply::Failed) };
            let followed = hole.interest.followed.clone();
            hole.fill(&self.cells, head.prefix.clone(), head.at, head.cost);
            // It has lost its extreme meanwhile. That would befall each later computation that began as this one did.
            let is_spoiled = followed.holes.was_spoiled(range.key.digest())
                && self.cells.latest_unread(range).is_none();
            if !(is_spoiled && std::mem::take(&mut may_repeat)) {
                return Some(Reply::Computed(head));
            }
            hole = self.admission.open_ahead(range)?.worth(head.cost);
        }
    }

    /// The key of a `hole`, once its changes have made it light. Its readers then need not wait for rows that are gone.
    async fn once_light(&self, filler: &Arc<impl Computes>, range: &Range, hole: &Hole) -> Head {
        let mut rest = RECHECK_INTERVAL;
        loop {
            sleep(rest).await;
            let (step, began) = (self.cells.reached(), Instant::now());
            if hole.may_have_changed()
                && step.position >= hole.start()
                && self.directory.can_own(range, &step)
                && let Some((prefix, cost)) = filler.compute_light(&step, range).await
            {
                return Head { prefix, at: step.position, cost };
            }
            rest = RECHECK_INTERVAL.max(RECHECK_REST * began.elapsed());
        }
    }
}
