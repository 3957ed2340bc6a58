//! Cancel requests: they come on a connection of their own, and must quote a session's secret.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_session::Interrupt;
use weir_types::{Error, HashMap, Result, SqlState};

/// What names a session in a cancel request.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CancelKey {
    pub process: i32,
    pub secret: i32,
}

/// The sessions of one listener.
#[derive(Clone)]
pub(crate) struct Sessions {
    open: Arc<Mutex<HashMap<CancelKey, Interrupt>>>,
    limit: usize,
}

impl Sessions {
    pub(crate) fn new(limit: usize) -> Sessions {
        Sessions { open: Arc::default(), limit }
    }

    /// Makes a session cancellable until the registration is dropped.
    pub(crate) fn register(&self, key: CancelKey, interrupt: Interrupt) -> Result<Registration> {
        let mut sessions = self.open.lock();
        if sessions.len() >= self.limit {
            return Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients already"));
        }
        sessions.insert(key, interrupt);
        Ok(Registration { sessions: self.clone(), key })
    }

    /// Cancels the session's running statement, if there is such a session.
    pub(crate) fn cancel(&self, key: CancelKey) {
        if let Some(interrupt) = self.open.lock().get(&key) {
            interrupt.cancel();
        }
    }
}

pub(crate) struct Registration {
    sessions: Sessions,
    key: CancelKey,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.sessions.open.lock().remove(&self.key);
    }
}
