//! What a session shows of itself in `pg_stat_activity`, and the signals that it sends to others.

use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use weir_txn::activity::{State, Status};
use weir_txn::interrupt::Ending;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::sessions::{Registration, Signal, Signalled};
use weir_types::{Error, Notice, Result, SqlState};

use super::{Session, TransactionStatus};

/// How often `pg_terminate_backend` looks whether the session has gone, if it is to wait for that.
const TERMINATION_POLL: Duration = Duration::from_millis(10);

impl Session {
    /// Gives it a pid and shows it to others, unless the worker has `limit` sessions. Its client must have logged in.
    pub async fn register(
        &mut self,
        client: Option<SocketAddr>,
        limit: usize,
    ) -> Result<Registration> {
        let status = Status {
            role: Some(self.settings.initial().user()),
            database: Some(self.path().database),
            client,
            ..Status::default()
        };
        self.max_connections = limit as u32;
        let registration = self.worker.register(&self.guard, status, limit).await?;
        self.relation_locks = RelationLocks::new(&self.worker, self.guard.activity.pid());
        Ok(registration)
    }

    /// Shows it as running `text`.
    pub fn show_running(&self, text: &str) {
        self.guard.activity.begin(text, self.idle_state() != State::Idle);
    }

    /// Shows it as waiting for its client.
    pub fn show_idle(&self) {
        self.guard.activity.rest(self.idle_state());
    }

    fn idle_state(&self) -> State {
        match self.status() {
            TransactionStatus::Idle if self.batch.is_none() => State::Idle,
            TransactionStatus::Idle | TransactionStatus::Open => State::IdleInTransaction,
            TransactionStatus::Failed => State::IdleInFailedTransaction,
        }
    }

    /// Whether it is to end before its next batch, since it has been terminated or its worker is stopping.
    pub fn must_end(&self) -> bool {
        self.guard.interrupt.is_ending(Ending::Now)
            || self.worker.sessions().is_draining() && self.idle_state() == State::Idle
    }

    /// `pg_cancel_backend`, or with a time to wait, `pg_terminate_backend`. Says whether it has had its effect.
    pub(super) async fn signal(&mut self, pid: i64, wait_ms: Option<i64>) -> Result<bool> {
        let Ok(wait) = u64::try_from(wait_ms.unwrap_or(0)).map(Duration::from_millis) else {
            return Err(Error::new(
                SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                "\"timeout\" must not be negative",
            ));
        };
        let signal = Signal { pid: pid as i32, terminates: wait_ms.is_some(), sender: self.role() };
        let (began, worker, guard) = (Instant::now(), &self.worker, &self.guard);
        let send = || guard.run(worker.signal(signal).map(Ok));
        let warning = match send().await? {
            Signalled::Nobody => format!("PID {pid} is not a PostgreSQL backend process"),
            Signalled::Unreachable => {
                format!("could not send signal to process {pid}: its worker does not answer")
            }
            Signalled::Denied => {
                let act = if signal.terminates { "terminate process" } else { "cancel query" };
                return Err(Error::new(
                    SqlState::INSUFFICIENT_PRIVILEGE,
                    format!("permission denied to {act}"),
                )
                .with_detail("A session may be signalled by a superuser, or by a member of its role if that is no superuser."));
            }
            Signalled::Delivered => loop {
                // It may have signalled itself.
                guard.interrupt.check()?;
                if wait.is_zero() || send().await? == Signalled::Nobody {
                    return Ok(true);
                } else if began.elapsed() >= wait {
                    break format!(
                        "backend with PID {pid} did not terminate within {} milliseconds",
                        wait.as_millis()
                    );
                }
                sleep(TERMINATION_POLL).await;
            },
        };
        self.notices.push(Notice::warning(SqlState::WARNING, warning));
        Ok(false)
    }
}
