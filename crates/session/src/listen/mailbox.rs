//! What waits to be sent to one session.
//!
//! Notifications queue, since each must be delivered. A watch is only marked, so however slow the client, its changes
//! take no more room than two answers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_cluster::Notification;
use weir_types::{Error, Lease, Position, Result};

/// A committed notification, which all its listeners at a worker share.
pub struct Posted {
    pub notification: Notification,
    pub at: Position,
    /// Of what may be unread, and of the memory for sessions.
    pub _leases: (Lease, Option<Lease>),
}

/// About what a notification takes while it waits.
pub fn weight(notification: &Notification) -> usize {
    super::limits::POSTED_BYTES + notification.payload.len()
}

pub enum Mail {
    Notification(Arc<Posted>),
    /// The answer of this watch may have changed.
    Watch(i64),
}

#[derive(Default)]
pub struct Mailbox {
    contents: Mutex<Contents>,
    filled: Notify,
}

#[derive(Default)]
struct Contents {
    queue: VecDeque<Mail>,
    /// What its notifications take.
    bytes: usize,
    /// The watches that are in it.
    marked: BTreeSet<i64>,
    /// Why it takes nothing more.
    failure: Option<Error>,
}

impl Mailbox {
    /// Adds a notification, unless it would then hold more than `max_bytes`. Says whether it has.
    pub fn post(&self, posted: &Arc<Posted>, max_bytes: usize) -> bool {
        let mut contents = self.contents.lock();
        let bytes = contents.bytes + weight(&posted.notification);
        let fits = bytes <= max_bytes && contents.failure.is_none();
        if fits {
            contents.bytes = bytes;
            contents.queue.push_back(Mail::Notification(posted.clone()));
            self.filled.notify_one();
        }
        fits
    }

    pub fn mark(&self, watch: i64) {
        let mut contents = self.contents.lock();
        if contents.failure.is_none() && contents.marked.insert(watch) {
            contents.queue.push_back(Mail::Watch(watch));
            self.filled.notify_one();
        }
    }

    /// Notes that a notification is lost. The client is sent those before it, and then this error.
    pub fn fail(&self, error: Error) {
        self.contents.lock().failure.get_or_insert(error);
        self.filled.notify_one();
    }

    /// What its notifications take.
    pub fn bytes(&self) -> usize {
        self.contents.lock().bytes
    }

    /// Drops the notifications after the first `max_bytes`. It must have failed.
    pub fn truncate(&self, max_bytes: usize) {
        let mut contents = self.contents.lock();
        while contents.bytes > max_bytes {
            if let Some(Mail::Notification(posted)) = contents.queue.pop_back() {
                contents.bytes -= weight(&posted.notification);
            }
        }
        contents.queue.shrink_to_fit();
    }

    /// Drops the notifications of the channels that are no longer wanted.
    pub fn keep_channels(&self, is_wanted: impl Fn(&str) -> bool) {
        let Contents { queue, bytes, .. } = &mut *self.contents.lock();
        queue.retain(|mail| match mail {
            Mail::Notification(posted) if !is_wanted(&posted.notification.channel) => {
                *bytes -= weight(&posted.notification);
                false
            }
            _ => true,
        });
    }

    pub fn take(&self) -> Result<Option<Mail>> {
        let mut contents = self.contents.lock();
        let mail = contents.queue.pop_front();
        match &mail {
            Some(Mail::Notification(posted)) => contents.bytes -= weight(&posted.notification),
            Some(Mail::Watch(id)) => _ = contents.marked.remove(id),
            None => {
                contents.queue.shrink_to(16);
                contents.failure.clone().map_or(Ok(()), Err)?;
            }
        }
        Ok(mail)
    }

    pub async fn until_filled(&self) {
        let is_empty =
            |contents: &Contents| contents.queue.is_empty() && contents.failure.is_none();
        while is_empty(&self.contents.lock()) {
            self.filled.notified().await;
        }
    }
}
