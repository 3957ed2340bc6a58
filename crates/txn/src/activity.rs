//! What a session is doing, as others may see it. Noting it takes a lock that only a reader of `pg_stat_activity` shares.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_plan::RoleId;

use crate::running::ReservedPlace;

/// As much of a statement, and of an application's name, as PostgreSQL shows.
pub const QUERY_BYTES: usize = 1023;
const NAME_BYTES: usize = 63;

/// One session's pid and doings. Clones share their state. The default belongs to no session, and has the pid 0.
#[derive(Clone, Default)]
pub struct Activity(Arc<Mutex<Tracked>>);

#[derive(Default)]
struct Tracked {
    status: Status,
    /// The moment of `backend_start`. Later times count from it, which spares a look at the cluster's clock.
    opened: Option<Instant>,
    reserved_place: Weak<ReservedPlace>,
}

/// A row of `pg_stat_activity`. Times are on the cluster's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// No other session of the cluster has it.
    pub pid: i32,
    /// The role that logged in.
    pub role: Option<RoleId>,
    /// The database that it is connected to.
    pub database: Option<weir_plan::NamespaceId>,
    /// Its `application_name`.
    pub application: String,
    /// Where its client is, on a real network.
    pub client: Option<SocketAddr>,
    /// When it began.
    pub backend_start: i64,
    /// When its transaction did, if one is open.
    pub xact_start: Option<i64>,
    /// When its latest statement did.
    pub query_start: Option<i64>,
    /// When `state` last changed.
    pub state_change: i64,
    /// Whether it is at work.
    pub state: State,
    /// The lock that it waits for.
    pub wait: Option<LockWait>,
    /// The start of its latest statement.
    pub query: String,
    /// Whether that is a migration, which other workers can finish.
    pub is_detached: bool,
}

/// Whether a session runs a statement, or how it waits for its client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It runs one.
    Active,
    /// With no transaction.
    #[default]
    Idle,
    /// With one open.
    IdleInTransaction,
    /// With one that has failed.
    IdleInFailedTransaction,
}

/// The kinds of lock that a statement can wait for, by PostgreSQL's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockWait {
    /// That of a table or a view.
    Relation,
    /// That of a row or a unique key, which ends with its holder's transaction.
    TransactionId,
    /// An application's own.
    Advisory,
}

/// Makes `kept` the first `bytes` of `text`, and takes no more memory than that.
fn keep_start(kept: &mut String, text: &str, bytes: usize) {
    let start = &text[..text.floor_char_boundary(bytes)];
    kept.clear();
    kept.reserve_exact(start.len());
    kept.push_str(start);
}

impl Tracked {
    fn enter(&mut self, state: State) -> &mut Status {
        let elapsed = self.opened.map_or(0, |opened| opened.elapsed().as_micros() as i64);
        (self.status.state, self.status.state_change) =
            (state, self.status.backend_start + elapsed);
        &mut self.status
    }
}

impl Activity {
    /// Makes it that of a session which begins at `status.backend_start`.
    pub(crate) fn open(&self, status: Status) {
        let status = Status { state_change: status.backend_start, ..status };
        *self.0.lock() =
            Tracked { status, opened: Some(Instant::now()), reserved_place: Weak::new() };
    }

    pub(crate) fn inspect<T>(&self, look: impl FnOnce(&Status) -> T) -> T {
        look(&self.0.lock().status)
    }

    /// Where [`begin`](Self::begin) will write.
    #[inline]
    pub(crate) fn addresses(&self) -> [usize; 2] {
        [Arc::as_ptr(&self.0).addr(), self.inspect(|status| status.query.as_ptr().addr())]
    }

    /// What `pg_backend_pid()` gives.
    pub fn pid(&self) -> i32 {
        self.inspect(|status| status.pid)
    }

    /// Notes the start of a statement, and with it that of a transaction unless it is `in_transaction` already.
    pub fn begin(&self, text: &str, in_transaction: bool) {
        let mut tracked = self.0.lock();
        let status = tracked.enter(State::Active);
        (status.query_start, status.is_detached) = (Some(status.state_change), false);
        status.xact_start = status.xact_start.filter(|_| in_transaction).or(status.query_start);
        keep_start(&mut status.query, text, QUERY_BYTES);
    }

    /// Notes that the session waits for its client.
    pub fn rest(&self, state: State) {
        let mut tracked = self.0.lock();
        if tracked.status.state != state {
            tracked.enter(state).xact_start.take_if(|_| state == State::Idle);
        }
    }

    /// Notes that the running statement goes on if this worker stops, and so is not to be cancelled for that.
    pub fn detach(&self) {
        self.0.lock().status.is_detached = true;
    }

    /// Notes its `application_name`.
    pub fn set_application(&self, name: &str) {
        keep_start(&mut self.0.lock().status.application, name, NAME_BYTES);
    }

    pub(crate) fn set_reserved_place(&self, place: Weak<ReservedPlace>) {
        self.0.lock().reserved_place = place;
    }

    /// The running statement's, if it has one.
    pub(crate) fn reserved_place(&self) -> Option<Arc<ReservedPlace>> {
        self.0.lock().reserved_place.upgrade()
    }

    /// Shows the session as waiting for a lock, until the result is dropped.
    pub fn waiting(&self, wait: LockWait) -> Waiting {
        Waiting { earlier: self.0.lock().status.wait.replace(wait), activity: self.clone() }
    }
}

/// A wait that others can see.
#[must_use]
pub struct Waiting {
    activity: Activity,
    earlier: Option<LockWait>,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.activity.0.lock().status.wait = self.earlier;
    }
}
