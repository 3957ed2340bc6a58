//! Takes in a replica's reply to a batch: its pages, or why it has none.
//!
//! Once lookups prove to be more work than a request may do, the call is *in bulk*. It then keeps each replica's threads
//! busy, and spreads scans of shards over all their replicas.

use tokio::time::Instant;
use weir_cluster::WorkerId;
use weir_types::{Error, Result, SqlState};

use super::{Batch, Fetch, Hedge, Item, Token};
use crate::messages::{Answers, Declined};
use crate::{Page, Priority};

/// A request that reads so many rows is far more work than sending it is.
const BULK_ROWS: u64 = 4096;

impl Fetch<'_> {
    pub(super) fn receive(&mut self, batch: Batch, answers: Option<Answers>) -> Result<()> {
        let Batch { worker, tokens, sent, hedge, .. } = batch;
        let (now, hedged) = (Instant::now(), hedge == Hedge::Made);
        if !hedged {
            self.lane(worker).busy -= 1;
        }
        let (answers, for_all) = match answers {
            Some(Ok(answers)) => {
                if hedge != Hedge::ByLink {
                    self.shared.routing.hedging(self.priority, |it| it.answered(now - sent));
                }
                (answers, None)
            }
            Some(Err(declined)) => (Vec::new(), Some(declined)),
            // One that is still called up may only have lost its connection.
            None if self.shared.stream.head().state.placement.is_up(worker) => {
                (Vec::new(), Some(Declined::Behind))
            }
            None => (Vec::new(), Some(Declined::NotHeld)),
        };
        if matches!(for_all, Some(Declined::Behind | Declined::Applying | Declined::Overloaded)) {
            self.shared.routing.suspect(worker);
            self.requeue(worker);
        }
        if for_all == Some(Declined::Applying) && self.waits_for(worker, &tokens) {
            self.last_progress = now;
            self.shared.held_by_writes.inc();
        }
        if self.priority != Priority::Backfill && answers.first().is_some_and(Result::is_ok) {
            self.adapt(worker, tokens.len(), &answers);
        }
        let mut answers = answers.into_iter();
        for token in tokens {
            let answer = answers.next().or(for_all.map(Err));
            let Item { is_answered, round, .. } = &mut self.items[token.item];
            if *is_answered {
                continue;
            }
            round.awaited.retain(|other| *other != worker);
            match answer {
                Some(Ok(page)) => {
                    self.accept(token.item, page);
                    self.last_progress = now;
                    continue;
                }
                // The budget ran out before its turn.
                None => round.tried.retain(|other| *other != worker),
                Some(Err(Declined::NeedsRoom(bytes))) => {
                    round.tried.retain(|other| *other != worker);
                    self.shared.pages_withheld.inc();
                    self.withheld_bytes = self.withheld_bytes.max(bytes);
                }
                Some(Err(Declined::NoSuchIndex(index))) => {
                    let message = format!("index {index} does not exist at position {}", self.at);
                    return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
                }
                Some(Err(Declined::TooLarge)) => round.too_large = true,
                Some(Err(Declined::Forgotten)) => round.forgotten = true,
                Some(Err(Declined::Behind | Declined::Applying | Declined::Overloaded)) => {
                    round.hopeful = true
                }
                Some(Err(Declined::NotHeld | Declined::Unreadable)) => {}
            }
            if !hedged {
                self.ready.push(token);
            }
        }
        Ok(())
    }

    /// Learns how much work its lookups are, from the `answers` of `worker` to a batch of so many. In bulk, what is
    /// queued is dealt again whenever a worker runs out, so one that is slow or far away is left with little.
    fn adapt(&mut self, worker: WorkerId, asked: usize, answers: &[Result<Page, Declined>]) {
        let is_long = answers.iter().flatten().map(|page| page.scanned).sum::<u64>() >= BULK_ROWS;
        let was_bulk = self.bulk_batch.is_some();
        self.bulk_batch = match self.bulk_batch {
            _ if is_long && answers.len() < asked => Some(answers.len()),
            Some(lookups) if !is_long => Some(lookups.max(4 * asked)),
            same => same,
        };
        if self.bulk_batch.is_some() && (!was_bulk || self.lane(worker).queue.is_empty()) {
            self.ready.extend(self.lanes.values_mut().flat_map(|lane| lane.queue.drain(..)));
        }
    }

    /// Whether `worker` is a live replica for one of `tokens` that still has no page.
    fn waits_for(&self, worker: WorkerId, tokens: &[Token]) -> bool {
        let head = self.shared.stream.head();
        let placement = &head.state.placement;
        let items = tokens.iter().map(|token| &self.items[token.item]);
        items.filter(|item| !item.is_answered).any(|item| {
            let shard = item.lookup.target.shard(placement.shard_count());
            placement.live_replicas(shard).any(|replica| replica == worker)
        })
    }

    pub(super) fn accept(&mut self, number: usize, page: Page) {
        if self.unfinished > 1 {
            self.gathered_bytes += page.heap_size();
        }
        let item = &mut self.items[number];
        (item.answer, item.is_answered) = (page, true);
        self.unfinished -= 1;
    }
}
