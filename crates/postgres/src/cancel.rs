//! Cancel requests: they come on a connection of their own, and must quote a session's secret.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_types::HashMap;
use weir_worker::Interrupt;

/// What names a session in a cancel request.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CancelKey {
    pub process: i32,
    pub secret: i32,
}

/// The sessions of one listener.
#[derive(Clone, Default)]
pub(crate) struct Sessions(Arc<Mutex<HashMap<CancelKey, Interrupt>>>);

impl Sessions {
    /// Makes a session cancellable until the registration is dropped.
    pub(crate) fn register(&self, key: CancelKey, interrupt: Interrupt) -> Registration {
        self.0.lock().insert(key, interrupt);
        Registration { sessions: self.clone(), key }
    }

    /// Cancels the session's running statement, if there is such a session.
    pub(crate) fn cancel(&self, key: CancelKey) {
        if let Some(interrupt) = self.0.lock().get(&key) {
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
        self.sessions.0.lock().remove(&self.key);
    }
}
