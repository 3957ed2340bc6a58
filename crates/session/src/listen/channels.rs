//! Takes the stream's notifications to this worker's listeners, in the order of their commits.
//!
//! None is dropped in silence. A listener that would miss one, because it reads too slowly or this worker has skipped
//! entries, loses its connection.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use weir_cluster::Notification;
use weir_log::Stream;
use weir_plan::NamespaceId;
use weir_txn::Gateway;
use weir_types::{Budget, Error, Lease, Position, Result, SqlState};

use super::limits::{DISPATCH_PATIENCE, TUNING_BYTES, UNREAD_SHARE};
use super::mailbox::{Mailbox, Posted, weight};

/// A channel of a database.
type Name = (NamespaceId, String);

#[derive(Default)]
pub struct Channels {
    /// The listeners of each, by the addresses of their mailboxes.
    listeners: Mutex<BTreeMap<Name, BTreeMap<usize, Weak<Tuning>>>>,
    /// How far the stream has been dispatched, from the first `LISTEN` on.
    dispatched: OnceLock<watch::Receiver<Position>>,
}

/// While this lasts, a channel's notifications are put in a mailbox.
pub struct Tuning {
    channels: Arc<Channels>,
    name: Name,
    mailbox: Arc<Mailbox>,
    _lease: Lease,
}

impl Drop for Tuning {
    fn drop(&mut self) {
        let mut all = self.channels.listeners.lock();
        let Some(listeners) = all.get_mut(&self.name) else { return };
        let address = Arc::as_ptr(&self.mailbox).addr();
        // The dispatcher may have kept this one until after its session had made another.
        if listeners.get(&address).is_some_and(|tuning| tuning.strong_count() == 0) {
            listeners.remove(&address);
        }
        if listeners.is_empty() {
            all.remove(&self.name);
        }
    }
}

impl Channels {
    /// Has `mailbox` get every notification of a channel that this worker has yet to receive.
    pub fn tune(
        self: &Arc<Self>,
        gateway: &Gateway,
        name: Name,
        mailbox: &Arc<Mailbox>,
    ) -> Result<Arc<Tuning>> {
        let (stream, budget) = (gateway.stream(), gateway.session_budget());
        self.dispatched.get_or_init(|| {
            let (sender, receiver) = watch::channel(stream.head().position);
            tokio::spawn(self.clone().dispatch(stream.clone(), budget.clone(), sender));
            receiver
        });
        let lease = budget.charge(TUNING_BYTES)?;
        let mut all = self.listeners.lock();
        let listeners = all.entry(name.clone()).or_default();
        let known = listeners.entry(Arc::as_ptr(mailbox).addr()).or_default();
        let (channels, mailbox) = (self.clone(), mailbox.clone());
        let tuning = known
            .upgrade()
            .unwrap_or_else(|| Arc::new(Tuning { channels, name, mailbox, _lease: lease }));
        *known = Arc::downgrade(&tuning);
        Ok(tuning)
    }

    /// Gives the notifications up to `position` a chance to reach their mailboxes.
    pub async fn await_dispatch(&self, position: Position) {
        let has_listeners = !self.listeners.lock().is_empty();
        if let Some(mut dispatched) = self.dispatched.get().filter(|_| has_listeners).cloned() {
            let _ = timeout(DISPATCH_PATIENCE, dispatched.wait_for(|&at| at >= position)).await;
        }
    }

    async fn dispatch(
        self: Arc<Self>,
        stream: Stream,
        budget: Budget,
        done: watch::Sender<Position>,
    ) {
        let mut at = *done.borrow();
        loop {
            match stream.after(at).await {
                Ok(steps) => {
                    for step in steps {
                        at = step.position;
                        for notification in &step.entry.notifications {
                            let listeners = self.post(notification, at, &budget);
                            crate::pace(64 * (1 + listeners as u64)).await;
                        }
                    }
                }
                Err(_) => {
                    // Whoever listens later has asked only for what follows this.
                    at = stream.head().position;
                    self.fail_all();
                }
            }
            done.send_replace(at);
        }
    }

    /// Says how many listeners it has.
    fn post(&self, notification: &Notification, at: Position, budget: &Budget) -> usize {
        let name = (notification.database, notification.channel.clone());
        // The last copy of a tuning must not be dropped under the lock.
        let listeners = match self.listeners.lock().get(&name) {
            Some(listeners) => Vec::from_iter(listeners.values().filter_map(Weak::upgrade)),
            None => return 0,
        };
        let places = 2 * size_of::<super::Mail>() * listeners.len();
        let bytes = weight(notification) + places;
        let lease = budget.charge(bytes).ok();
        let posted = lease.map(|lease| {
            Arc::new(Posted { notification: notification.clone(), at, _lease: lease })
        });
        let max_bytes = budget.limit() / UNREAD_SHARE;
        for tuning in &listeners {
            if !posted.as_ref().is_some_and(|posted| tuning.mailbox.post(posted, max_bytes)) {
                let message = "terminating connection because too many notifications are unread";
                let hint = "A listener must read from its connection, and end its transactions.";
                let error = Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(hint);
                tuning.mailbox.fail(error);
            }
        }
        listeners.len()
    }

    fn fail_all(&self) {
        let all = self.listeners.lock();
        let listeners = Vec::from_iter(all.values().flatten().filter_map(|(_, it)| it.upgrade()));
        drop(all);
        let message = "terminating connection because this worker may have missed notifications";
        let error = Error::new(SqlState::CANNOT_CONNECT_NOW, message)
            .with_hint("Connect and listen again, and then read what may have changed.");
        listeners.iter().for_each(|tuning| tuning.mailbox.fail(error.clone()));
    }
}
