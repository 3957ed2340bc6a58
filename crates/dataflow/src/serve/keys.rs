//! An owner's side of [`GetKeys`]. At exactly the asker's position it gives keys from its cells, or by light upqueries.
//! The other purposes are for [heavy keys](crate::owners).
//!
//! It may decline any key, and the asker then computes that itself. It replays no changes: a cell has its version at that
//! position, or soon will, or is of no use.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::future::join_all;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use weir_log::Step;
use weir_plan::Range;
use weir_planted::Bug;
use weir_types::{Position, blocking};

use super::limits::{CELLS_PATIENCE, MAX_EXACT_REQUESTS, MAX_REPLY_BYTES};
use crate::asker::Asker;
use crate::cells::{CellId, Version};
use crate::fill::{Filler, Source};
use crate::owners::{GetKeys, Head, LEAST_MEDIUM_COST, Purpose, Reply, Seek};
use crate::tasks::on_own_task;
use crate::upquery::Outcome;

pub struct KeyServer {
    filler: Arc<Filler>,
    /// One for each request for an exact position that may be answered at once.
    places: Semaphore,
}

impl KeyServer {
    pub fn new(filler: Arc<Filler>) -> KeyServer {
        KeyServer { filler, places: Semaphore::new(MAX_EXACT_REQUESTS) }
    }

    pub async fn answer(self: Arc<Self>, GetKeys(seeks): GetKeys) -> Vec<Reply> {
        let Some(&Seek { at, purpose: Purpose::Exact, .. }) = seeks.first() else {
            let answer = |seek| self.filler.owners.owner.clone().answer(self.filler.clone(), seek);
            return join_all(Vec::from_iter(seeks.into_iter().map(answer))).await;
        };
        let Ok(_place) = self.places.try_acquire() else { return Vec::new() };
        let ranges = Vec::from_iter(seeks.into_iter().map(|seek| seek.range));
        let (mut replies, mut bytes) = (self.exactly_at(at, ranges).await.unwrap_or_default(), 0);
        let fits = |reply: &&Reply| {
            bytes += reply.head().map_or(0, |head| head.prefix.rows.heap_size());
            bytes <= MAX_REPLY_BYTES
        };
        replies.truncate(replies.iter().take_while(fits).count());
        replies
    }

    /// The same for a worker of release 0.3, which asks for one key at a time.
    pub async fn answer_one(self: Arc<Self>, seek: Seek) -> Reply {
        match self.answer(GetKeys(vec![seek])).await.pop() {
            Some(Reply::Computed(head)) => Reply::Head(head),
            Some(Reply::Heavy | Reply::Held) | None => Reply::Absent,
            Some(reply) => reply,
        }
    }

    /// Takes each key from its cell, or else computes it, and keeps it unless that was cheap.
    async fn exactly_at(self: &Arc<Self>, at: Position, ranges: Vec<Range>) -> Option<Vec<Reply>> {
        let (step, directory) =
            (self.filler.peers.step_for_peer(at).await?, &self.filler.owners.directory);
        ranges.iter().all(|range| directory.can_own(range, &step)).then_some(())?;
        let cost_of = |range| {
            let id = CellId::of(range).expect("it can be owned");
            self.filler.cells.cache.section(&id).peek(&id).map(|cell| cell.cost())
        };
        let costs = Vec::from_iter(ranges.iter().map(cost_of));
        // The asker may be an operator for which this worker's own are waiting.
        let has_any = costs.iter().any(Option::is_some);
        let reached = timeout(CELLS_PATIENCE[usize::from(has_any)], self.filler.cells.reach(at));
        // One that is so far behind takes on no work that its asker can do.
        (reached.await.is_ok() || !has_any).then_some(())?;
        let at = if Bug::RecallAtAnyPosition.is_planted() { self.filler.cells.now().0 } else { at };
        let versions = self.filler.recall_all(at, &ranges, Asker::Fill).await;
        let (mut replies, mut missing) = (Vec::with_capacity(ranges.len()), Vec::new());
        for ((range, version), cost) in ranges.iter().zip(versions).zip(costs) {
            replies.push(match version.zip(cost) {
                Some(((Version { prefix, .. }, _), cost)) => {
                    Reply::Head(Head { prefix, at, cost: cost.max(directory.known_cost(range)) })
                }
                None => {
                    missing.extend((!directory.is_known_heavy(range)).then_some(replies.len()));
                    Reply::Heavy
                }
            });
        }
        if !missing.is_empty() {
            let cold = Vec::from_iter(missing.iter().map(|&at| ranges[at].clone()));
            let computed =
                on_own_task(unless_it_blocks(self.clone().compute_and_keep(step, cold))).await?;
            missing.into_iter().zip(computed).for_each(|(at, reply)| replies[at] = reply);
        }
        Some(replies)
    }

    async fn compute_and_keep(
        self: Arc<Self>,
        step: Arc<Step>,
        ranges: Vec<Range>,
    ) -> Option<Vec<Reply>> {
        let source = Source::light(&self.filler, &step).asked_by(Asker::Fill);
        let tuning = self.filler.tuning;
        let outcomes =
            source.upquerier().heads(&ranges, Some(tuning.max_light_cost())).await.ok()?;
        let keep = |(range, outcome)| match outcome {
            Outcome::Done { value, cost } => {
                let is_kept = cost >= LEAST_MEDIUM_COST || tuning.is_churned;
                let prefix = if is_kept {
                    self.filler.keep(range, value, &step, cost).prefix
                } else {
                    value
                };
                Reply::Computed(Head { prefix, at: step.position, cost })
            }
            Outcome::Heavy => {
                self.filler.owners.directory.note_heavy(range);
                Reply::Heavy
            }
            Outcome::Failed => Reply::Failed,
        };
        Some(ranges.iter().zip(outcomes).map(keep).collect())
    }
}

/// Gives `work` up if it meets a costly row. That is left to the asker, whose view takes turns at the threads for those.
async fn unless_it_blocks<T>(work: impl Future<Output = Option<T>>) -> Option<T> {
    let (mut work, mut requests) = (Box::pin(work), blocking::Requests::default());
    poll_fn(|context| match requests.poll(|| work.as_mut().poll(context)) {
        Poll::Pending if !requests.is_empty() => Poll::Ready(None),
        poll => poll,
    })
    .await
}
