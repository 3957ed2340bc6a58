//! One run of some jobs on a snapshot, and the log's verdict on it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_cluster::CommitRequest;
use weir_log::{Refusal, Step};
use weir_plan::Catalog;
use weir_types::{Error, Position, Result, SqlState};

use super::{Job, Recency, RowId, Verdict, is_transient};
use crate::Gateway;
use crate::commit::{Committing, Readiness};
use crate::contention::{Contention, Retry};
use crate::interrupt::Guard;
use crate::outcome::Secured;
use crate::workspace::{Purpose, Workspace};

/// A statement that changes more rows than this neither claims them nor waits for them.
const MAX_CLAIMED_ROWS: usize = 16;
/// A transaction takes no more jobs once it has run this long.
const MAX_COMBINING_TIME: Duration = Duration::from_millis(20);
/// So many jobs have their first lookups made together, if that takes no longer than this.
const MAX_PREFETCHED: usize = 256;
const MAX_FORESIGHT: Duration = Duration::from_millis(200);
/// How long a write waits for a shard that does not answer, and how long between its tries.
const SHARD_PATIENCE: Duration = Duration::from_secs(10);
const SHARD_PAUSE: Duration = Duration::from_millis(20);
/// A store that is further behind the stream than this says nothing of where the others are.
const MAX_STORE_LAG_MICROS: i64 = 30_000;

/// Some jobs, run in order on one snapshot.
pub(super) struct Attempt {
    catalog: Arc<Catalog>,
    pub(super) commit_request: CommitRequest,
    /// How long it took.
    pub(super) run: Duration,
    /// For each job, its verdict if the log accepts the commit request, less the position.
    pub(super) verdicts: Vec<Verdict>,
}

impl Attempt {
    /// The rows that it changes, unless they are many.
    pub(super) fn rows(&self) -> Vec<RowId> {
        let changes = &self.commit_request.changes;
        let id = |change: &weir_types::Change| {
            let key = &self.catalog.primary_key(self.catalog.table(change.table)?).columns;
            Some((change.table, change.before.as_ref().or(change.after.as_ref())?.key(key)))
        };
        if changes.len() > MAX_CLAIMED_ROWS {
            Vec::new()
        } else {
            changes.iter().filter_map(id).collect()
        }
    }
}

impl Gateway {
    /// Runs the first job, and as many more as there is time for.
    pub(super) async fn attempt(&self, jobs: &[&Job], mut recency: Recency) -> Result<Attempt> {
        let started = Instant::now();
        loop {
            match self.try_attempt(jobs, self.step_to_write_on(&recency)).await {
                Err(_) if started.elapsed() < SHARD_PATIENCE && self.is_fresh() => {
                    sleep(self.jitter(SHARD_PAUSE)).await;
                    if let Recency::Bound(..) = recency {
                        recency = Recency::Newest;
                    }
                }
                Ok(attempt) if let Recency::Bound(_, binding) = recency => {
                    return Ok(Attempt { run: attempt.run + binding, ..attempt });
                }
                result => return result,
            }
        }
    }

    fn step_to_write_on(&self, recency: &Recency) -> Arc<Step> {
        let head = self.stream().head();
        let floor = match recency {
            Recency::Newest => return head,
            Recency::Bound(step, _) => return step.clone(),
            Recency::Stored(floor) => *floor,
        };
        let earlier = || {
            let position = self.shards().applied().max(floor);
            let step = self.stream().at(position).filter(|_| position < head.position)?;
            let is_recent = head.entry.time - step.entry.time < MAX_STORE_LAG_MICROS;
            (is_recent && Arc::ptr_eq(&step.state, &head.state)).then_some(step)
        };
        earlier().unwrap_or(head)
    }

    async fn try_attempt(&self, jobs: &[&Job], step: Arc<Step>) -> Result<Attempt> {
        let started = Instant::now();
        let catalog = step.state.catalog.clone();
        let restarts = step.state.all_restarts;
        let is_spread = step.state.placement.workers.len() > step.state.placement.replication();
        let mut workspace = Workspace::within(jobs[0].grant.clone(), self, step, Purpose::Writing);
        if is_spread && jobs.len() > 1 {
            // A shard that does not answer is for the jobs to wait for, since they can be cancelled.
            let prefetch = workspace.prefetch(&jobs[..jobs.len().min(MAX_PREFETCHED)], self.now());
            let _ = timeout(MAX_FORESIGHT, prefetch).await;
        }
        jobs.iter().for_each(|job| job.last_values.start_run(&job.values_before, restarts));
        let began_running = Instant::now();
        let mut verdicts = Vec::new();
        for job in jobs {
            if !Arc::ptr_eq(&job.binding.catalog, &catalog) {
                verdicts.push(Verdict::Outdated);
                continue;
            }
            let (before, drawn) = (workspace.transaction.savepoint(), job.last_values.save());
            workspace.transaction.draw_for(&job.last_values);
            workspace.transaction.limit_targets(job.max_rows);
            let result = job.guard.run(workspace.write(&job.binding, &job.input, self.now())).await;
            let columns = job.binding.statement.columns().unwrap_or_default();
            let result = result.and_then(|it| Secured::new(it, columns, job.grant.budget()));
            match &result {
                Err(error) if is_transient(error) => return Err(error.clone()),
                // It may fit once it is the first, and has a transaction and a turn of its own.
                Err(error) if error.code == SqlState::OUT_OF_MEMORY && !verdicts.is_empty() => {
                    workspace.transaction.roll_back(&before);
                    job.last_values.restore(&drawn);
                    break;
                }
                Err(_) => workspace.transaction.roll_back(&before),
                Ok(_) => {}
            }
            verdicts.push(Verdict::Settled { at: Position::default(), result });
            if began_running.elapsed() > MAX_COMBINING_TIME {
                break;
            }
        }
        let position = workspace.step().position;
        let prepared =
            match Committing::new(workspace, self.now(), Retry::Ours).prepare_alone().await {
                Ok(Readiness::Ready(commit_request)) => Ok(commit_request),
                Ok(Readiness::Awaits(id)) => Err(Verdict::Awaits(id)),
                Err(error) if error.code == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                    Err(Verdict::failed(error))
                }
                Err(error) => return Err(error),
            };
        let commit_request = match prepared {
            Ok(commit_request) => commit_request,
            // Only the job that breaks the constraint is to wait, or the limit to fail, so it is sought by halves.
            Err(_) if verdicts.len() > 1 => {
                let (half, head) = (&jobs[..verdicts.len() / 2], self.stream().head());
                return Box::pin(self.try_attempt(half, head)).await;
            }
            Err(verdict) => {
                verdicts = vec![verdict];
                CommitRequest::new(self.stream().next_id(), position)
            }
        };
        Ok(Attempt { catalog, commit_request, run: started.elapsed(), verdicts })
    }

    /// Takes an attempt to the log. Returns a verdict for each job, or `None` after a conflict.
    /// It is withdrawn if `stop` ends while it is held back.
    pub(super) async fn settle(
        &self,
        attempt: Attempt,
        contention: &mut Contention,
        (guard, stop): (&Guard, impl Future<Output = Error>),
    ) -> Option<Vec<Verdict>> {
        let Attempt { commit_request, run, verdicts, .. } = attempt;
        let is_moot = |verdict: &Verdict| match verdict {
            Verdict::Settled { result: Err(error), .. } => {
                matches!(error.code, SqlState::QUERY_CANCELED | SqlState::OUT_OF_MEMORY)
            }
            Verdict::Settled { .. } => false,
            Verdict::Outdated | Verdict::Awaits(_) | Verdict::Locked(..) => true,
        };
        let moot = verdicts.iter().all(is_moot);
        let outcome = if moot {
            Ok(Position::default())
        } else {
            let submit = |commit_request| self.submit_until(commit_request, stop);
            contention
                .submit(commit_request, (run, Retry::Ours), (self.stream(), guard), submit)
                .await
        };
        if let Err(Refusal::Conflict { .. }) = outcome {
            return None;
        }
        let is_alone = verdicts.len() == 1;
        let confirm = |verdict| match (verdict, &outcome) {
            (Verdict::Settled { .. }, Err(Refusal::Locked(locks))) => {
                Verdict::Locked(if is_alone { locks.clone() } else { Vec::new() }, run)
            }
            (Verdict::Settled { result, .. }, &Ok(at)) => {
                self.metrics().writes.inc_by(u64::from(result.is_ok()));
                Verdict::Settled { at, result }
            }
            // It changed nothing, whatever became of the others.
            (Verdict::Settled { result: Err(_), .. }, Err(Refusal::Unknown)) => {
                Verdict::failed(Refusal::Unavailable.into())
            }
            (Verdict::Settled { .. }, Err(refusal)) => Verdict::failed(refusal.clone().into()),
            (unsettled, _) => unsettled,
        };
        Some(verdicts.into_iter().map(confirm).collect())
    }
}
