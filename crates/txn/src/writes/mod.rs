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

mod attempt;
mod lines;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_cluster::MigrationId;
use weir_log::Step;
use weir_log::locks::Lock;
use weir_plan::RoleId;
use weir_sql::Statement;
use weir_types::{Error, Key, Position, Result, SqlState, TableId};

pub(crate) use self::lines::Claims;
use self::lines::{Waiter, wait};
use crate::Gateway;
use crate::contention::Contention;
use crate::grant::MemoryGrant;
use crate::input::Input;
use crate::interrupt::Guard;
use crate::outcome::Secured;
use crate::statement::Binding;

/// A statement that the leader can redo joins a line only when that has failed it this often.
const LOSSES_BEFORE_A_LINE: u32 = 2;
/// The longest pause between turns, which a slow round trip would otherwise stretch without bound.
const MAX_PAUSE: Duration = Duration::from_millis(50);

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
