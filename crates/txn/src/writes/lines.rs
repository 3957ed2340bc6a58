//! The lines in which one worker's writers of a hot row take turns. A line's jobs are run together, in one transaction.

use std::collections::VecDeque;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use weir_log::Refusal;
use weir_types::{HashMap, Position, Result, SqlState};

use super::attempt::Attempt;
use super::{Job, MAX_PAUSE, Recency, RowId, Verdict};
use crate::Gateway;
use crate::contention::Contention;
use crate::interrupt::{Guard, canceled};

/// A transaction takes no more of a line's statements than this.
const MAX_COMBINED: usize = 1024;
/// A statement that has taken this long goes through a line alone. Those behind it can leave meanwhile.
const SLOW_RUN: Duration = Duration::from_millis(500);

/// A job in a line.
pub(super) struct Waiter {
    job: Job,
    /// See [`SLOW_RUN`].
    is_slow: bool,
    verdict: oneshot::Sender<Verdict>,
}

impl Waiter {
    /// For a job whose latest attempt took `run`.
    pub(super) fn new(job: Job, run: Duration) -> (Waiter, oneshot::Receiver<Verdict>) {
        let (verdict, turn) = oneshot::channel();
        (Waiter { job, is_slow: run >= SLOW_RUN, verdict }, turn)
    }

    /// Gives it back, unless its guard has stopped it. It must not be at the log.
    fn unless_stopped(self) -> Option<Waiter> {
        let Err(stop) = self.job.guard.check() else { return Some(self) };
        let _ = self.verdict.send(Verdict::failed(stop));
        None
    }
}

/// The rows that this worker's statements are committing, and who waits for them.
#[derive(Default)]
pub(crate) struct Claims(Mutex<Lines>);

#[derive(Default)]
struct Lines {
    /// Each claimed row's line, which is named by the first row of the claim.
    claimed: HashMap<RowId, RowId>,
    waiting: HashMap<RowId, VecDeque<Waiter>>,
}

impl Claims {
    /// Claims `rows`, of which there is at least one, or puts `job` in the line for one of them.
    pub(super) fn claim(
        &self,
        rows: &[RowId],
        job: Job,
        run: Duration,
    ) -> Result<Job, oneshot::Receiver<Verdict>> {
        let Lines { claimed, waiting } = &mut *self.0.lock();
        if let Some(line) = rows.iter().find_map(|row| claimed.get(row)) {
            let (waiter, turn) = Waiter::new(job, run);
            waiting.entry(line.clone()).or_default().push_back(waiter);
            return Err(turn);
        }
        claimed.extend(rows.iter().map(|row| (row.clone(), rows[0].clone())));
        Ok(job)
    }

    /// Waits for the verdict on a job that has joined a line, and takes it out again if `guard` stops it
    /// before its turn. After that it may be at the log, and only whoever runs it can tell.
    pub(super) async fn wait(
        &self,
        mut turn: oneshot::Receiver<Verdict>,
        guard: &Guard,
    ) -> Verdict {
        let stop = match guard.run(wait(&mut turn).map(Ok)).await {
            Ok(verdict) => return verdict,
            Err(stop) => stop,
        };
        // A session has one job at a time.
        let is_own = |waiter: &Waiter| waiter.job.guard.interrupt.is_same(&guard.interrupt);
        let withdraw = |line: &mut VecDeque<Waiter>| line.remove(line.iter().position(is_own)?);
        if self.0.lock().waiting.values_mut().find_map(withdraw).is_some() {
            return Verdict::failed(stop);
        }
        guard.pass_on_stop();
        wait(&mut turn).await
    }

    /// Takes the jobs that have been stopped out of `line`, and adds those of the claim's line that can run with the
    /// rest. If that leaves it empty, gives the claim up.
    fn gather(&self, rows: &[RowId], line: &mut VecDeque<Waiter>) {
        *line = line.drain(..).filter_map(Waiter::unless_stopped).collect();
        let Lines { claimed, waiting } = &mut *self.0.lock();
        if let Some(mut behind) = waiting.remove(&rows[0]) {
            while let Some(next) = behind
                .pop_front_if(|next| line.front().is_none_or(|it| !it.is_slow && !next.is_slow))
            {
                line.push_back(next);
            }
            waiting.extend((!behind.is_empty()).then(|| (rows[0].clone(), behind)));
        }
        if line.is_empty() {
            rows.iter().for_each(|row| drop(claimed.remove(row)));
        }
    }
}

impl Gateway {
    /// Leaves a claim to a task of its own, so that no client waits for those behind it.
    pub(super) fn pass_on(
        &self,
        rows: Vec<RowId>,
        mut line: VecDeque<Waiter>,
        committed: Position,
    ) {
        if line.is_empty() && self.stream().head().position >= committed {
            self.claims().gather(&rows, &mut line);
            if line.is_empty() {
                return;
            }
        }
        let serve = Box::pin(self.clone().serve_line(rows, line, committed));
        tokio::spawn(self.blocking_pool().movable(None, serve));
    }

    async fn serve_line(
        self,
        rows: Vec<RowId>,
        mut line: VecDeque<Waiter>,
        mut committed: Position,
    ) {
        let (mut contention, mut contended) = (Contention::default(), false);
        loop {
            // The log's answer can outrun the stream, and an earlier snapshot is sure to lose.
            self.catch_up(committed).await;
            self.claims().gather(&rows, &mut line);
            if line.is_empty() {
                return contention.release();
            }
            let jobs: Vec<&Job> = line.iter().take(MAX_COMBINED).map(|it| &it.job).collect();
            // Only a slow job needs long read locks, and that is run alone.
            contention.role = Some(jobs[0].role);
            let attempt = self.attempt(&jobs, Recency::Newest).await;
            let submitted = Instant::now();
            let verdicts = match attempt {
                Ok(attempt) => self.settle_for_line(attempt, &mut contention, &line).await,
                Err(error) => Some(jobs.iter().map(|_| Verdict::failed(error.clone())).collect()),
            };
            // The first job is in every attempt, and a slow one is alone there.
            let hopeless = contention.check_hope().inspect_err(|_| contention.release()).err();
            let verdicts = verdicts.or(hopeless.map(|error| vec![Verdict::failed(error)]));
            let lost = contention.count();
            contended |= lost > 0 || line.len() > 1;
            for verdict in verdicts.into_iter().flatten() {
                let waiter = line.pop_front().expect("each verdict is a job's");
                committed = committed.max(verdict.position());
                self.metrics().combined_writes.inc();
                // Its session is gone only if the node is stopping.
                let _ = waiter.verdict.send(verdict);
            }
            // Lines for the same row on other workers set off from the same entry as this one, and
            // the nearest to the leader would always win. So the winner holds back the longest.
            if contended && lost < 2 {
                sleep(self.jitter((submitted.elapsed() * (2 - lost)).min(MAX_PAUSE))).await;
            }
        }
    }

    /// Settles an attempt of the first jobs of `line`. If it is held back, and any job of the line is stopped, it is
    /// withdrawn and gives no verdicts. That job then leaves, and the others are run again.
    async fn settle_for_line(
        &self,
        attempt: Attempt,
        contention: &mut Contention,
        line: &VecDeque<Waiter>,
    ) -> Option<Vec<Verdict>> {
        let (withdrawn, jobs) = (canceled("a withdrawal of its line"), attempt.verdicts.len());
        let stop = async {
            // Some job of a long line may have timed out at every attempt, which must not keep them all from being sent.
            if !line.iter().take(jobs).any(|waiter| waiter.job.guard.interrupt.end_if_abandoned()) {
                tokio::task::yield_now().await;
            }
            let stops = line.iter().map(|waiter| Box::pin(waiter.job.guard.withdrawn()));
            let (_, nth, _) = select_all(stops).await;
            line[nth].job.guard.pass_on_stop();
            withdrawn.clone()
        };
        let is_stopped = |verdict: &Verdict| {
            verdict.error().is_some_and(|error| error.code == SqlState::QUERY_CANCELED)
        };
        let stopped = Vec::from_iter(
            line.iter()
                .zip(&attempt.verdicts)
                .filter_map(|(waiter, verdict)| is_stopped(verdict).then_some(&waiter.job.guard)),
        );
        let mut verdicts = self.settle(attempt, contention, (&Guard::default(), stop)).await;
        if verdicts.iter().flatten().any(|verdict| verdict.error() == Some(&withdrawn)) {
            verdicts = Some(Vec::new());
        }
        if verdicts.as_ref().is_none_or(|it| matches!(it[..], [] | [Verdict::Locked(..), ..])) {
            // Those that were stopped as they ran have not been told.
            stopped.into_iter().for_each(Guard::pass_on_stop);
        }
        verdicts
    }
}

pub(super) async fn wait(turn: &mut oneshot::Receiver<Verdict>) -> Verdict {
    turn.await.unwrap_or_else(|_| Verdict::failed(Refusal::Unknown.into()))
}
