//! A worker's open sessions: their pids, the signals that any worker can send them, and their end when it stops.
//!
//! A pid is the [slot](WorkerId::slot) of its worker, and a number that no other session there has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::WorkerId;
use weir_format::Version;
use weir_net::Request;
use weir_plan::{Role, RoleId};
use weir_types::{Error, Result, SqlState};

use crate::Gateway;
use crate::activity::{State, Status};
use crate::interrupt::{Ending, Guard};

/// How many pids each slot has. Those of slot 0 are for workers that are no members yet.
const PIDS_PER_SLOT: i32 = i32::MAX / (WorkerId::SLOTS as i32 + 1);
/// How long a new session waits for its worker to learn that it is a member.
const MEMBERSHIP_WAIT: Duration = Duration::from_millis(500);
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(3);
/// When a worker stops: how long statements and transactions may go on, and then commits that are at the log.
pub const DRAIN_GRACE: Duration = Duration::from_secs(5);
/// See [`DRAIN_GRACE`].
pub const DRAIN_SETTLING: Duration = Duration::from_secs(2);
const DRAIN_POLL: Duration = Duration::from_millis(5);

/// The sessions of one worker. Clones share everything.
#[derive(Clone, Default)]
pub struct Sessions(Arc<Shared>);

#[derive(Default)]
struct Shared {
    table: Mutex<Table>,
    is_draining: AtomicBool,
    drained: SetOnce<()>,
}

#[derive(Default)]
struct Table {
    /// By their pids, each with the secret that a cancel request must quote.
    open: BTreeMap<i32, (Guard, i32)>,
    /// It starts at random, so that the pid of an earlier life's session is unlikely to name another.
    last_number: Option<i32>,
}

/// Keeps a session among the open ones.
pub struct Registration {
    sessions: Sessions,
    /// Its pid.
    pub pid: i32,
    /// What a cancel request must quote besides.
    pub secret: i32,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.sessions.0.table.lock().open.remove(&self.pid);
    }
}

/// `pg_cancel_backend` or `pg_terminate_backend`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signal {
    /// The session that it is for.
    pub pid: i32,
    /// Whether it ends that session, and not only its statement.
    pub terminates: bool,
    /// Who sends it.
    pub sender: RoleId,
}

/// What became of a [`Signal`], from the least telling answer to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signalled {
    /// No session has the pid.
    Nobody,
    /// Its worker has not answered.
    Unreachable,
    /// The sender is no superuser, and the session is one's, or that of a role which the sender is no member of.
    Denied,
    /// The session has it.
    Delivered,
}

impl Request for Signal {
    const METHOD: &'static str = "worker.signal";
    type Reply = Signalled;
}

/// A driver's request to cancel a statement, which a load balancer has given to another worker than its session's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CancelRequest {
    pid: i32,
    secret: i32,
}

impl Request for CancelRequest {
    const METHOD: &'static str = "worker.cancel";
    type Reply = ();
}

impl Sessions {
    /// Cancels the statement of this worker's session with that pid and secret. Says whether there is one.
    pub fn cancel(&self, CancelRequest { pid, secret }: CancelRequest) -> bool {
        let table = self.0.table.lock();
        let session = table.open.get(&pid).filter(|(_, own)| *own == secret);
        session.inspect(|(guard, _)| guard.interrupt.cancel()).is_some()
    }

    /// What each is doing. Their statements are cut short, so as to take at most `text_bytes` in all.
    pub fn statuses(&self, text_bytes: usize) -> Vec<Status> {
        let guards = self.guards();
        let copy = |guard: &Guard| {
            let mut status = guard.activity.inspect(Status::clone);
            let shown = weir_sql::before_secrets(&status.query);
            status.query.truncate(shown.floor_char_boundary(text_bytes / guards.len()));
            status.query.shrink_to_fit();
            status
        };
        guards.iter().map(copy).collect()
    }

    /// Whether none is open.
    pub fn is_empty(&self) -> bool {
        self.0.table.lock().open.is_empty()
    }

    fn guards(&self) -> Vec<Guard> {
        self.0.table.lock().open.values().map(|(guard, _)| guard.clone()).collect()
    }

    /// Whether the worker is stopping, so that a session is to end as soon as it has no transaction.
    pub fn is_draining(&self) -> bool {
        self.0.is_draining.load(Relaxed)
    }

    /// Takes no more sessions, and ends those that are open: idle ones at once, and the rest when they
    /// have finished their transactions, or else after [`DRAIN_GRACE`].
    pub async fn drain(&self) {
        self.0.is_draining.store(true, Relaxed);
        let began = Instant::now();
        while began.elapsed() < DRAIN_GRACE + DRAIN_SETTLING {
            let (mut open, is_late) = (self.guards(), began.elapsed() >= DRAIN_GRACE);
            let runs_detached =
                |status: &Status| status.is_detached && status.state == State::Active;
            open.retain(|guard| !is_late || !guard.activity.inspect(runs_detached));
            if open.is_empty() {
                break;
            }
            for Guard { interrupt, activity, .. } in open {
                if is_late {
                    interrupt.end(Ending::Now);
                } else if activity.inspect(|status| status.state == State::Idle) {
                    interrupt.end(Ending::AfterReplies);
                }
            }
            sleep(DRAIN_POLL).await;
        }
        let _ = self.0.drained.set(());
    }

    /// Waits until a [drain](Self::drain) is over.
    pub async fn until_drained(&self) {
        self.0.drained.wait().await;
    }
}

impl Gateway {
    /// Gives a pid to the session that has `guard`, and shows it with `status`, unless `limit` are open.
    pub async fn register(
        &self,
        guard: &Guard,
        status: Status,
        limit: usize,
    ) -> Result<Registration> {
        let first_pid =
            timeout(MEMBERSHIP_WAIT, self.slot()).await.unwrap_or(0) as i32 * PIDS_PER_SLOT;
        // No migration would wait for its transactions, which would then fail for no rival.
        if self.stream().is_kept_out() {
            let message = "this worker is no member, since another address has its id";
            return Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Connect to another worker, or see `weir status`."));
        }
        let (sessions, random) = (self.sessions(), self.host().random());
        let Table { open, last_number } = &mut *sessions.0.table.lock();
        if sessions.is_draining() {
            return Err(Error::new(
                SqlState::CANNOT_CONNECT_NOW,
                "the database system is shutting down",
            )
            .with_hint("Connect to another worker."));
        } else if open.len() >= limit.min(PIDS_PER_SLOT as usize / 2) {
            return Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients already"));
        }
        let number = last_number.get_or_insert((random >> 33) as i32);
        let pid = loop {
            *number = *number % (PIDS_PER_SLOT - 1) + 1;
            if !open.contains_key(&(first_pid + *number)) {
                break first_pid + *number;
            }
        };
        guard.activity.open(Status { pid, backend_start: self.now(), ..status });
        open.insert(pid, (guard.clone(), random as i32));
        self.stream().report_sessions(true);
        Ok(Registration { sessions: sessions.clone(), pid, secret: random as i32 })
    }

    /// This worker's slot, once it is a member.
    async fn slot(&self) -> u32 {
        let mut head = self.stream().head();
        loop {
            match head.state.placement.worker_at(self.endpoint().address()) {
                Some(me) => return me.slot(),
                None => head = self.stream().wait_for(head.position.next()).await,
            }
        }
    }

    /// Sends `signal` to the worker of its session.
    pub async fn signal(&self, signal: Signal) -> Signalled {
        let here = self.deliver(signal);
        if here != Signalled::Nobody {
            return here;
        }
        let replies = self.ask_worker_of(signal.pid, signal).await.into_iter();
        replies.map(|reply| reply.unwrap_or(Signalled::Unreachable)).fold(here, Signalled::max)
    }

    /// Cancels the statement of the session with this pid and secret, on whichever worker it is.
    pub async fn cancel(&self, pid: i32, secret: i32) {
        let request = CancelRequest { pid, secret };
        if !self.sessions().cancel(request) && self.stream().head().state.format >= Version(5) {
            self.ask_worker_of(pid, request).await;
        }
    }

    /// Sends `request` to each worker that may have the session `pid`. Gives their replies, or `None` for a silent one.
    async fn ask_worker_of<R: Request + Copy>(
        &self,
        pid: i32,
        request: R,
    ) -> Vec<Option<R::Reply>> {
        let (slot, placement) = (pid / PIDS_PER_SLOT, self.stream().head().state.placement.clone());
        let members = placement
            .workers
            .iter()
            .filter(|(id, it)| pid > 0 && (id.slot() as i32 == slot || slot == 0 && it.up));
        let calls = members
            .map(|(_, member)| self.endpoint().call(&member.address, request, SIGNAL_TIMEOUT));
        join_all(Vec::from_iter(calls)).await.into_iter().map(Result::ok).collect()
    }

    /// Passes `signal` to a session of this worker.
    pub fn deliver(&self, Signal { pid, terminates, sender }: Signal) -> Signalled {
        let catalog = self.stream().head().state.catalog.clone();
        let table = self.sessions().0.table.lock();
        let Some((guard, _)) = table.open.get(&pid) else { return Signalled::Nobody };
        let (roles, owner) = (catalog.roles(), guard.activity.inspect(|status| status.role));
        let is_owner = |role: &&Role| Some(role.id) == owner && !role.superuser;
        if !roles
            .get(sender)
            .is_some_and(|it| it.superuser || roles.memberships(it).iter().any(is_owner))
        {
            return Signalled::Denied;
        }
        if terminates {
            guard.interrupt.end(Ending::Now)
        } else {
            guard.interrupt.cancel()
        }
        Signalled::Delivered
    }
}
