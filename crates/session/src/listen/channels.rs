//! Takes the stream's notifications to this worker's listeners, in the order of their commits.
//!
//! None is dropped in silence. A listener that would miss one, because it reads too slowly or this worker has skipped
//! entries, loses its connection.

use std::cmp::Reverse;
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

use super::limits::{
    ALL_UNREAD_SHARE, DISPATCH_PATIENCE, FREE_UNREAD_BYTES, LAST_UNREAD_BYTES, TUNING_BYTES,
    UNREAD_SHARE,
};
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
        let (mut at, unread) = (*done.borrow(), Budget::new(budget.limit() / ALL_UNREAD_SHARE));
        loop {
            match stream.after(at).await {
                Ok(steps) => {
                    for step in steps {
                        at = step.position;
                        for notification in &step.entry.notifications {
                            let listeners = self.post(notification, at, (&unread, &budget));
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
    fn post(
        &self,
        notification: &Notification,
        at: Position,
        (unread, budget): (&Budget, &Budget),
    ) -> usize {
        let name = (notification.database, notification.channel.clone());
        // The last copy of a tuning must not be dropped under the lock.
        let listeners = match self.listeners.lock().get(&name) {
            Some(listeners) => Vec::from_iter(listeners.values().filter_map(Weak::upgrade)),
            None => return 0,
        };
        let places = 2 * size_of::<super::Mail>() * listeners.len();
        let bytes = weight(notification) + places;
        let posted = self.make_room(bytes, (unread, budget)).map(|leases| {
            Arc::new(Posted { notification: notification.clone(), at, _leases: leases })
        });
        let max_bytes = budget.limit() / UNREAD_SHARE;
        for tuning in &listeners {
            if !posted.as_ref().is_some_and(|posted| tuning.mailbox.post(posted, max_bytes)) {
                cut_off(&tuning.mailbox, LAST_UNREAD_BYTES);
            }
        }
        listeners.len()
    }

    /// The leases for one more notification. If there is no room, those who have left the most unread pay for that.
    fn make_room(
        &self,
        bytes: usize,
        (unread, budget): (&Budget, &Budget),
    ) -> Option<(Lease, Option<Lease>)> {
        let charge = || {
            let (counted, charged) = (unread.charge(bytes).ok()?, budget.charge(bytes).ok());
            let is_free = unread.limit() - unread.available() <= FREE_UNREAD_BYTES;
            (charged.is_some() || is_free).then_some((counted, charged))
        };
        charge().or_else(|| {
            let mut listeners = self.all_listeners();
            listeners.sort_by_cached_key(|tuning| Reverse(tuning.mailbox.bytes()));
            listeners.iter().filter(|tuning| tuning.mailbox.bytes() > 0).find_map(|tuning| {
                cut_off(&tuning.mailbox, 0);
                charge()
            })
        })
    }

    fn all_listeners(&self) -> Vec<Arc<Tuning>> {
        self.listeners.lock().values().flatten().filter_map(|(_, it)| it.upgrade()).collect()
    }

    fn fail_all(&self) {
        let listeners = self.all_listeners();
        let message = "terminating connection because this worker may have missed notifications";
        let error = Error::new(SqlState::CANNOT_CONNECT_NOW, message)
            .with_hint("Connect and listen again, and then read what may have changed.");
        listeners.iter().for_each(|tuning| tuning.mailbox.fail(error.clone()));
    }
}

/// Has a listener lose its connection once it is out of its transaction, and frees all but `kept_bytes` of its mail now.
fn cut_off(mailbox: &Mailbox, kept_bytes: usize) {
    let message = "terminating connection because too many notifications are unread";
    let hint = "A listener must read from its connection, and end its transactions.";
    mailbox.fail(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(hint));
    mailbox.truncate(kept_bytes);
}
