//! Chooses a replica for each of a call's lookups, and sends them in batches.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;
use weir_plan::Target;
use weir_types::{Error, Position, Result, SqlState};

use super::{Batch, Fetch, Flight, Hedge, Item, Lane, Round, Token};
use crate::Priority;
use crate::asking::Terms;

/// A large page is slow by nature, and a second copy would have no room.
const LARGE_HEDGE_DELAY: Duration = Duration::from_millis(500);

/// How long each question of a request may add to its time, before that counts as slow.
const TIME_PER_QUESTION: Duration = Duration::from_micros(50);

/// The wait before the replicas of a shard are all tried again. It grows with the time for which no page has come.
const LEAST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(400);

/// Larger batches are split, so that none is sent again and again as budgets run out.
const MAX_BATCH: usize = 512;

impl Fetch<'_> {
    /// Queues each ready token for a replica, or rests it if all have been tried.
    pub(super) fn route(&mut self) -> Result<()> {
        if self.ready.is_empty() {
            return Ok(());
        }
        let head = self.shared.stream.head();
        let placement = &head.state.placement;
        let (shared, routing) = (self.shared, &self.shared.routing);
        let mut chooser = routing.chooser(placement, shared.endpoint.address());
        // A replica that is passed over is sent a copy of the last lookup, so that it can clear its name.
        if let Some(Item { lookup, .. }) = self.items.last()
            && self.lanes.is_empty()
            && self.priority <= Priority::Miss
            && let Some(worker) =
                routing.next_probe(&chooser, lookup.target.shard(placement.shard_count()))
        {
            let replica = (worker, placement.address(worker).clone());
            shared.hedges.inc();
            shared.clone().probe(replica, (self.at, self.priority), (lookup.clone(), None));
        }
        let (mut resting, mut last_choice) = (Vec::new(), None);
        for token in self.ready.drain(..) {
            let Item { lookup, is_answered, round, .. } = &mut self.items[token.item];
            if *is_answered {
                continue;
            }
            let shard = lookup.target.shard(placement.shard_count());
            let is_bulk = self.bulk_batch.is_some() && matches!(lookup.target, Target::Shard(_));
            let queued = |worker| {
                self.lanes
                    .get(&worker)
                    .map_or(0, |lane| lane.queue.len() + usize::from(is_bulk) * lane.busy)
            };
            // A build asks for thousands of rows of one shard, which need only one choice.
            let is_new = round.tried.is_empty() && self.priority > Priority::Miss;
            let worker = match last_choice {
                Some((known, worker)) if is_new && known == shard => worker,
                _ => chooser.choose((shard, &lookup.target), &round.tried, (is_bulk, queued)),
            };
            last_choice = (is_new && !is_bulk).then_some((shard, worker));
            let former = || {
                let then = shared.local.history.at(self.at).ok()?;
                chooser.former(&then.placement, &lookup.target, &round.tried)
            };
            if let Some(worker) = worker.or_else(former) {
                let address = placement.address(worker);
                let new = || Lane { address: address.clone(), queue: VecDeque::new(), busy: 0 };
                let lane = self.lanes.entry(worker).or_insert_with(new);
                // The worker may have moved while this call was waiting for it.
                if lane.address != *address {
                    lane.address = address.clone();
                }
                lane.queue.push_back(token);
            } else if round.too_large {
                return Err(too_large());
            } else if round.forgotten
                && !round.hopeful
                && !round.awaited.iter().any(|&w| placement.is_up(w))
            {
                let are_all_up = round.tried.iter().all(|&w| placement.is_up(w));
                return Err(too_old(self.at, are_all_up));
            } else {
                let awaited = std::mem::take(&mut round.awaited);
                *round = Round { tried: awaited.clone(), awaited, ..Round::default() };
                resting.push(token);
            }
        }
        if !resting.is_empty() {
            let backoff = (self.last_progress.elapsed() / 4).clamp(LEAST_BACKOFF, MAX_BACKOFF);
            let until = Instant::now() + backoff;
            self.resting.push((until, resting));
            self.alarm = self.alarm.min(until);
        }
        Ok(())
    }

    /// Gives each worker that is wanted as many batches as it may have at once. Large pages come one at a time.
    pub(super) fn send(&mut self) {
        let (at_once, most) = match self.bulk_batch {
            Some(lookups) => (self.shared.local.cores + 1, lookups.min(MAX_BATCH)),
            None => (1, MAX_BATCH),
        };
        let (shared, has_room, mut now) = (self.shared, self.room.is_some(), None);
        if has_room && self.lanes.values().any(|lane| lane.busy > 0) {
            return;
        }
        for (&worker, lane) in &mut self.lanes {
            while lane.busy < at_once && !lane.queue.is_empty() {
                let queued = std::iter::from_fn(|| lane.queue.pop_front());
                let live = queued.filter(|token| !self.items[token.item].is_answered);
                let tokens = SmallVec::from_iter(live.take(most));
                if tokens.is_empty() {
                    break;
                }
                lane.busy += 1;
                let questions = tokens.iter().map(|token: &Token| {
                    let item = &mut self.items[token.item];
                    item.round.tried.push(worker);
                    item.round.awaited.push(worker);
                    (item.lookup.clone(), item.resume.clone())
                });
                let (allowance, _under_way) = shared.large_pages.allow(self.room_bytes);
                let slack = TIME_PER_QUESTION * tokens.len() as u32
                    + if has_room { LARGE_HEDGE_DELAY } else { Duration::ZERO };
                let terms = Terms { at: self.at, priority: self.priority, allowance, slack };
                let reply = shared.ask((worker, &lane.address), questions, terms);
                let (sent, mut hedge) = (*now.get_or_insert_with(Instant::now), Hedge::ByLink);
                if !reply.is_watched() {
                    let delay = shared.routing.hedging(self.priority, |it| it.delay()) + slack;
                    hedge = Hedge::ByTimer { at: sent + delay, delay };
                    (self.alarm, self.needs_timer) = (self.alarm.min(sent + delay), true);
                }
                let batch = Batch { worker, tokens, sent, hedge, _under_way };
                self.flights.push(Flight(Some((batch, reply))));
                if has_room {
                    return;
                }
            }
        }
    }
}

fn too_large() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail("A row is too large for the worker that computes it.")
        .with_hint("Work on shorter values, or raise --memory.")
}

/// A replica that is down may still have the position, but a newer snapshot need not wait for it.
fn too_old(at: Position, are_all_up: bool) -> Error {
    let detail = match are_all_up {
        true => format!("No replica of a shard has position {at} any more."),
        false => {
            format!("Replicas of a shard are down, and the others no longer have position {at}.")
        }
    };
    Error::new(SqlState::SNAPSHOT_TOO_OLD, "snapshot too old").with_detail(detail)
}
