//! What a session is doing, as others may see it.

use std::sync::Arc;

use parking_lot::Mutex;

/// One session's pid and doings. Clones share their state. The default belongs to no session, and has the pid 0.
#[derive(Clone, Default)]
pub struct Activity(Arc<Mutex<Status>>);

#[derive(Default)]
struct Status {
    pid: i32,
    wait: Option<LockWait>,
}

/// The kinds of lock that a statement can wait for, by PostgreSQL's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockWait {
    /// That of a table or a view.
    Relation,
    /// That of a row or a unique key, which ends with its holder's transaction.
    TransactionId,
    /// An application's own.
    Advisory,
}

impl Activity {
    /// That of the session with this pid.
    pub fn new(pid: i32) -> Activity {
        Activity(Arc::new(Mutex::new(Status { pid, wait: None })))
    }

    /// What `pg_backend_pid()` gives.
    pub fn pid(&self) -> i32 {
        self.0.lock().pid
    }

    /// Shows the session as waiting for a lock, until the result is dropped.
    pub fn waiting(&self, wait: LockWait) -> Waiting {
        Waiting { earlier: self.0.lock().wait.replace(wait), activity: self.clone() }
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
        self.activity.0.lock().wait = self.earlier;
    }
}
