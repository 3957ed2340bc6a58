//! Write statements that are transactions of their own.
//!
//! A statement runs on a snapshot that the stores have already, however stale, and goes to the log with
//! what it read. It is run again, on the newest, until the log finds those reads current. Only then is
//! its result reported, even if that is an error or no rows.
//!
//! Writers of one row would nearly all lose that race. Simple updates are redone by the leader; the
//! others take turns. The first claims
//! the rows that it changes. Those that come while it is at the log join its line, and then run one
//! after another in a single transaction. A hot row thus takes a whole line's updates per round trip.
//!
//! None of this takes a lock. A job whose rows a transaction has locked leaves its line, and its session waits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{CommitRequest, MigrationId};
use weir_log::locks::Lock;
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, RoleId};
use weir_sql::Statement;
use weir_types::{Error, HashMap, Key, Position, Result, SqlState, TableId};

use crate::Gateway;
use crate::commit::{Committing, Readiness};
use crate::contention::{Contention, Retry};
use crate::grant::MemoryGrant;
use crate::input::Input;
use crate::interrupt::{Guard, canceled};
use crate::outcome::Secured;
use crate::statement::Binding;
use crate::workspace::{Purpose, Workspace};

/// A statement that changes more rows than this neither claims them nor waits for them.
const MAX_CLAIMED_ROWS: usize = 16;
/// A statement that the leader can redo joins a line only when that has failed it this often.
const LOSSES_BEFORE_A_LINE: u32 = 2;
/// A transaction takes no more of a line's statements once it has this many, or has run this long.
const MAX_COMBINED: usize = 1024;
const MAX_COMBINING_TIME: Duration = Duration::from_millis(20);
/// A statement that has taken this long goes through a line alone. Those behind it can leave meanwhile.
const SLOW_RUN: Duration = Duration::from_millis(500);
/// So many of them have their first lookups made together, if that takes no longer than this.
const MAX_PREFETCHED: usize = 256;
const MAX_FORESIGHT: Duration = Duration::from_millis(200);
/// How long a write waits for a shard that does not answer, and how long between its tries.
const SHARD_PATIENCE: Duration = Duration::from_secs(10);
const SHARD_PAUSE: Duration = Duration::from_millis(20);
/// The longest pause between turns, which a slow round trip would otherwise stretch without bound.
const MAX_PAUSE: Duration = Duration::from_millis(50);
/// A store that is further behind the stream than this says nothing of where the others are.
const MAX_STORE_LAG_MICROS: i64 = 30_000;

/// Which snapshot to run on.
#[derive(Clone)]
pub enum Recency {
    /// The stream's head, which the stores may take some milliseconds yet to reach.
    Newest,
    /// Where this worker's store is, unless that is before this position.
    Stored(Position),
    /// The step whose catalog the statement has just been bound to, and how long that took.
    Bound(Arc<Step>, Duration),
}

/// A write statement, with all that it takes to run it again.
pub struct Job {
    /// The statement.
    pub binding: Arc<Binding>,
    /// Its parameters or rows.
    pub input: Input,
    /// Who sent it.
    pub role: RoleId,
    /// Whether it must share its commit with no other.
    pub goes_alone: bool,
    /// It fails if it finds more rows than this, since its session has a better way to change so many.
    pub max_rows: Option<usize>,
    /// What can stop it.
    pub guard: Guard,
    /// What its rows are charged to.
    pub grant: MemoryGrant,
    /// The session's last draws of sequences.
    pub last_values: weir_exec::LastValues,
    /// What those were before the first attempt, and must be before each.
    pub values_before: weir_exec::SavedValues,
}

/// How a job ended.
pub enum Verdict {
    /// It has committed, or failed for good.
    Settled {
        /// The position at which that holds.
        at: Position,
        /// What the client is told.
        result: Result<Secured>,
    },
    /// With no effect, because the catalog has changed. It must be bound again.
    Outdated,
    /// With no effect, because it breaks a constraint that this migration is adding. It must be run
    /// again once the migration is over.
    Awaits(MigrationId),
    /// With no effect, because a transaction has locked its rows. It must wait for these locks, and its run took
    /// so long. If they are none, it may have been refused for another job's rows, and must be run by itself.
    Locked(Vec<Lock>, Duration),
}

impl Verdict {
    fn failed(error: Error) -> Verdict {
        Verdict::Settled { at: Position::default(), result: Err(error) }
    }

    fn error(&self) -> Option<&Error> {
        if let Verdict::Settled { result: Err(error), .. } = self { Some(error) } else { None }
    }

    fn position(&self) -> Position {
        match self {
            Verdict::Settled { at, .. } => *at,
            Verdict::Outdated | Verdict::Awaits(_) | Verdict::Locked(..) => Position::default(),
        }
    }
}

type RowId = (TableId, Key);

/// A job in a line.
struct Waiter {
    job: Job,
    /// See [`SLOW_RUN`].
    is_slow: bool,
    verdict: oneshot::Sender<Verdict>,
}

impl Waiter {
    /// For a job whose latest attempt took `run`.
    fn new(job: Job, run: Duration) -> (Waiter, oneshot::Receiver<Verdict>) {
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
    fn claim(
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
    async fn wait(&self, mut turn: oneshot::Receiver<Verdict>, guard: &Guard) -> Verdict {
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

/// Some jobs, run in order on one snapshot.
struct Attempt {
    catalog: Arc<Catalog>,
    commit_request: CommitRequest,
    /// How long it took.
    run: Duration,
    /// For each job, its verdict if the log accepts the commit request, less the position.
    verdicts: Vec<Verdict>,
}

impl Attempt {
    /// The rows that it changes, unless they are many.
    fn rows(&self) -> Vec<RowId> {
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
    /// Runs a job to its end. The future must not be dropped, since others may wait in its line.
    pub async fn write(
        &self,
        mut job: Job,
        mut recency: Recency,
        contention: &mut Contention,
    ) -> Verdict {
        loop {
            if let Err(error) = contention.check_hope() {
                return Verdict::failed(error);
            }
            let started = Instant::now();
            let attempt =
                match self.attempt(&[&job], std::mem::replace(&mut recency, Recency::Newest)).await
                {
                    Ok(attempt) => attempt,
                    Err(error) => return Verdict::failed(error),
                };
            let will_be_redone = !attempt.commit_request.redos.is_empty()
                && contention.count() < LOSSES_BEFORE_A_LINE;
            // A job with locks stays out of lines. To the log a line is a rival, and would be held back.
            let rows = if will_be_redone || job.goes_alone || contention.has_locks() {
                Vec::new()
            } else {
                attempt.rows()
            };
            let (guard, run) = (job.guard.clone(), attempt.run);
            if !rows.is_empty() {
                job = match self.claims().claim(&rows, job, run) {
                    Ok(job) => job,
                    Err(turn) => return self.claims().wait(turn, &guard).await,
                };
            }
            let verdicts = self.settle(attempt, contention, (&guard, guard.withdrawn())).await;
            let verdict = verdicts.and_then(|mut verdicts| verdicts.pop());
            if !rows.is_empty() {
                if verdict.is_none() && !contention.has_read_locks() {
                    let (waiter, mut turn) = Waiter::new(job, run);
                    self.pass_on(rows, [waiter].into(), Position::default());
                    return wait(&mut turn).await;
                }
                let committed = verdict.as_ref().map(Verdict::position).unwrap_or_default();
                self.pass_on(rows, VecDeque::new(), committed);
            }
            if let Some(verdict) = verdict {
                return verdict;
            } else if contention.needs_row_locks() {
                return Verdict::failed(weir_exec::needs_locks());
            }
            // With nothing to queue on, rivals are spread out by pauses that grow.
            if !contention.has_read_locks() {
                sleep(self.jitter((started.elapsed() * (contention.count() - 1)).min(MAX_PAUSE)))
                    .await;
            }
        }
    }

    /// Tries once to run jobs in order and commit them together. Returns verdicts for the first
    /// few, or for none; or `None` after a conflict. The others have had no effect.
    pub async fn write_together(&self, jobs: &[Job], recency: Recency) -> Option<Vec<Verdict>> {
        let jobs: Vec<&Job> = jobs.iter().collect();
        let Ok(attempt) = self.attempt(&jobs, recency).await else { return Some(Vec::new()) };
        // A job must not overtake one that is to be run again, nor fail for another's size.
        let must_wait = |verdict: &Verdict| match verdict {
            Verdict::Settled { result: Err(error), .. } => {
                // Alone, it would wait for memory, be staged as a large write, or be run with locks.
                [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED].contains(&error.code)
                    || error.message == weir_exec::needs_locks().message
            }
            Verdict::Settled { .. } => false,
            Verdict::Outdated | Verdict::Awaits(_) | Verdict::Locked(..) => true,
        };
        if attempt.verdicts.iter().any(must_wait) {
            return Some(Vec::new());
        }
        let stop = (&jobs[0].guard, jobs[0].guard.withdrawn());
        let mut verdicts = self.settle(attempt, &mut Contention::default(), stop).await?;
        let all_failed_with = |code| {
            verdicts.iter().all(|verdict| {
                matches!(verdict, Verdict::Settled { result: Err(error), .. } if error.code == code)
            })
        };
        if all_failed_with(SqlState::PROGRAM_LIMIT_EXCEEDED)
            || matches!(verdicts[..], [Verdict::Locked(..), ..])
        {
            verdicts.clear();
        } else if all_failed_with(SqlState::QUERY_CANCELED) {
            // They were withdrawn together, but a cancel or a timeout is for one statement.
            verdicts.truncate(1);
        }
        Some(verdicts)
    }

    /// Leaves a claim to a task of its own, so that no client waits for those behind it.
    fn pass_on(&self, rows: Vec<RowId>, mut line: VecDeque<Waiter>, committed: Position) {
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

    /// Runs the first job, and as many more as there is time for.
    async fn attempt(&self, jobs: &[&Job], mut recency: Recency) -> Result<Attempt> {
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
    async fn settle(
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

async fn wait(turn: &mut oneshot::Receiver<Verdict>) -> Verdict {
    turn.await.unwrap_or_else(|_| Verdict::failed(Refusal::Unknown.into()))
}

/// Whether an error comes from the store's condition, and says nothing about the statement.
pub fn is_transient(error: &Error) -> bool {
    matches!(error.code, SqlState::CANNOT_CONNECT_NOW | SqlState::SNAPSHOT_TOO_OLD)
}

/// A write statement's command tag, up to its count.
pub fn verb(statement: &Statement) -> &'static str {
    match statement {
        // The zero is where PostgreSQL once gave the new row's oid.
        Statement::Insert(_) => "INSERT 0",
        Statement::Update(_) => "UPDATE",
        Statement::Delete(_) => "DELETE",
        Statement::Chain { kind: weir_sql::ChainKind::Merge { .. }, .. } => "MERGE",
        Statement::Chain { steps, kind: weir_sql::ChainKind::Returning, .. } => {
            verb(steps.iter().find(|step| step.writes()).expect("it has a write"))
        }
        Statement::Chain { steps, main, .. } => verb(&steps[*main]),
        Statement::Query { .. } => "SELECT",
        Statement::Truncate(_) => "TRUNCATE TABLE",
        Statement::CopyIn(_) => "COPY",
        other => unreachable!("{other:?} is not a write"),
    }
}
