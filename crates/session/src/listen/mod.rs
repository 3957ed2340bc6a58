//! `LISTEN`, `NOTIFY` and `weir_watch`: all that a session is sent without asking.
//!
//! A transaction only records what it asks for, as [`Action`]s. Its notifications go through the log with its commit,
//! and the rest takes effect after that. The worker's [channels] and [topics] fill each session's [mailbox], which its
//! connection empties between transactions.

mod channels;
mod delta;
mod limits;
mod mailbox;
mod names;
mod shapes;
mod topics;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_cluster::Notification;
use weir_types::{Error, HashSet, Lease, Position, Result, SqlState};

pub(crate) use self::channels::Channels;
use self::channels::Tuning;
use self::limits::{ACTION_BYTES, MAX_CHANNEL_BYTES, MAX_PAYLOAD_BYTES};
use self::mailbox::{Mail, Mailbox};
pub(crate) use self::topics::Topics;
use self::watches::{Request, Watch};
use crate::{Session, TransactionStatus};

/// What a transaction has asked for.
enum Action {
    Listen(Arc<str>, Listen),
    /// Of one channel, or of all.
    Unlisten(Option<String>),
    Notify(Notification),
    Watch(i64, Request),
    Unwatch(i64),
}

/// The actions of a transaction.
#[derive(Default)]
pub(crate) struct Actions {
    /// In order, each with its memory.
    all: Vec<(Action, Lease)>,
    /// How many watches those make, and which they end.
    watches: i64,
    ended: BTreeSet<i64>,
}

impl Actions {
    fn push(&mut self, action: Action, lease: Lease) {
        match action {
            Action::Watch(..) => self.watches += 1,
            Action::Unwatch(id) => _ = self.ended.insert(id),
            _ => {}
        }
        self.all.push((action, lease));
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn mark(&self) -> usize {
        self.all.len()
    }

    pub fn roll_back_to(&mut self, mark: usize) {
        for (action, _) in self.all.drain(mark..) {
            match action {
                Action::Watch(..) => self.watches -= 1,
                Action::Unwatch(id) => _ = self.ended.remove(&id),
                _ => {}
            }
        }
    }

    /// As in PostgreSQL, one that is repeated is sent once.
    pub fn notifications(&self) -> Vec<Notification> {
        let mut seen = HashSet::default();
        let all = self.all.iter().filter_map(|(action, _)| match action {
            Action::Notify(notification) => Some(notification),
            _ => None,
        });
        all.filter(|&notification| seen.insert(notification)).cloned().collect()
    }
}

/// A channel that a session listens to.
struct Listen {
    /// Notifications up to here were committed before its `LISTEN` was.
    since: Position,
    _tuning: Arc<Tuning>,
}

/// The state of a session that has ever listened or watched.
#[derive(Default)]
pub(crate) struct Listening {
    mailbox: Arc<Mailbox>,
    channels: BTreeMap<Arc<str>, Listen>,
    watches: BTreeMap<i64, Watch>,
    last_watch: i64,
    /// The watches that have news for a channel which the session has yet to listen to.
    held: BTreeSet<i64>,
}

/// A `NotificationResponse`.
pub struct Delivery {
    /// The session that it is from.
    pub pid: i32,
    /// Its channel.
    pub channel: Arc<str>,
    /// Its text.
    pub payload: String,
}

fn check_channel(channel: Option<&str>) -> Result<&str> {
    let refuse = |message| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
    match channel.unwrap_or_default() {
        "" => refuse("channel name cannot be empty"),
        channel if channel.len() > MAX_CHANNEL_BYTES => refuse("channel name too long"),
        channel => Ok(channel),
    }
}

impl Session {
    fn record(&mut self, action: Action, bytes: usize) -> Result<()> {
        let lease = self.budget().charge(ACTION_BYTES + bytes)?;
        self.open_implicit().actions.push(action, lease);
        Ok(())
    }

    /// The mailbox is filled from now on, so that nothing is missed between the commit and its reply.
    pub(crate) async fn listen(&mut self, channel: &str) -> Result<()> {
        let mailbox = self.listening.get_or_insert_default().mailbox.clone();
        let name = (self.path().database, channel.to_owned());
        let tuning = self.worker.channels().tune(&self.worker, name, &mailbox)?;
        let since = self.guard.run(self.worker.stream().latest()).await?;
        self.record(Action::Listen(channel.into(), Listen { since, _tuning: tuning }), 0)
    }

    pub(crate) fn unlisten(&mut self, channel: Option<&str>) -> Result<()> {
        // Pools send this before each use of a connection.
        if self.listening.is_none() {
            return Ok(());
        }
        self.record(Action::Unlisten(channel.map(From::from)), 0)
    }

    pub(crate) fn notify(&mut self, channel: Option<&str>, payload: &str) -> Result<()> {
        let channel = check_channel(channel)?.to_owned();
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "payload string too long"));
        }
        let (database, pid) = (self.path().database, self.guard.activity.pid());
        let notification = Notification { database, pid, channel, payload: payload.to_owned() };
        // Its commit makes two more copies.
        self.record(Action::Notify(notification), 3 * payload.len())
    }

    /// Carries out the `actions` of a transaction that has committed, `at` some position if it went to the log.
    pub(crate) async fn carry_out(&mut self, actions: Actions, at: Option<Position>) {
        let (mut has_notified, mut committed) = (false, at.map(|at| Position(at.0 - 1)));
        if at.is_none() && actions.all.iter().any(|(it, _)| matches!(it, Action::Listen(..))) {
            // It is too late to fail, and an earlier position misses nothing.
            committed = self.guard.run(self.worker.stream().latest()).await.ok();
        }
        // All take effect together, so a channel that is left and joined again is listened to all along.
        let mut left = BTreeMap::new();
        for (action, _) in actions.all {
            match (action, self.listening.as_deref_mut()) {
                (Action::Notify(_), _) => has_notified = true,
                (_, None) => {}
                (Action::Listen(channel, listen), Some(own)) => {
                    let since = listen.since.max(committed.unwrap_or_default());
                    let listen = left.remove(&channel).unwrap_or(Listen { since, ..listen });
                    own.channels.entry(channel).or_insert(listen);
                    std::mem::take(&mut own.held).into_iter().for_each(|id| own.mailbox.mark(id));
                }
                (Action::Unlisten(channel), Some(own)) => {
                    let stays = |other: &str| channel.as_ref().is_some_and(|it| it != other);
                    left.extend(own.channels.extract_if(.., |other, _| !stays(other)));
                    own.watches.retain(|_, watch| stays(&watch.channel));
                    own.held.retain(|id| own.watches.contains_key(id));
                }
                (Action::Watch(id, request), Some(own)) => {
                    own.last_watch = id;
                    own.watches.insert(id, request.start(&own.mailbox, id, self.floor));
                }
                (Action::Unwatch(id), Some(own)) => {
                    own.watches.remove(&id);
                    own.held.remove(&id);
                }
            }
            crate::pace(limits::ACTION_FUEL).await;
        }
        if let Some(own) = self.listening.as_ref().filter(|_| !left.is_empty()) {
            drop(left);
            own.mailbox.keep_channels(|channel| own.channels.contains_key(channel));
        }
        // As in PostgreSQL, a session has its own notifications by the end of its commit.
        if let Some(at) = at.filter(|_| has_notified) {
            self.worker.channels().await_dispatch(at).await;
        }
    }

    /// Whether it has ever listened, and is between transactions.
    #[inline]
    pub fn takes_deliveries(&self) -> bool {
        self.listening.is_some() && self.status() == TransactionStatus::Idle && !self.in_batch()
    }

    /// Ends once [`next_delivery`](Self::next_delivery) may have something.
    pub fn await_delivery(&self) -> impl Future<Output = ()> + use<> {
        let mailbox = self.listening.as_ref().map(|own| own.mailbox.clone()).unwrap_or_default();
        async move { mailbox.until_filled().await }
    }

    /// The next notification for the client. An error means that some have been lost, and must end the session.
    pub fn next_delivery(&mut self) -> Result<Option<Delivery>> {
        let Some(own) = self.listening.as_deref_mut() else { return Ok(None) };
        while let Some(mail) = own.mailbox.take()? {
            let (position, delivery) = match mail {
                Mail::Notification(posted) => {
                    let Notification { pid, channel, payload, .. } = &posted.notification;
                    let listen = own.channels.get_key_value(&channel[..]);
                    let Some((channel, _)) = listen.filter(|(_, it)| it.since < posted.at) else {
                        continue;
                    };
                    let (channel, payload) = (channel.clone(), payload.clone());
                    (posted.at, Delivery { pid: *pid, channel, payload })
                }
                Mail::Watch(id) => {
                    let Some(watch) = own.watches.get_mut(&id) else { continue };
                    if !own.channels.contains_key(&watch.channel) {
                        own.held.insert(id);
                        continue;
                    }
                    let Some(news) = watch.take_news(id) else { continue };
                    let (pid, channel) = (self.guard.activity.pid(), watch.channel.clone());
                    if news.is_last {
                        own.watches.remove(&id);
                    }
                    (news.position, Delivery { pid, channel, payload: news.payload })
                }
            };
            // Whatever the client reads because of this must not be older.
            self.floor = self.floor.max(position);
            return Ok(Some(delivery));
        }
        Ok(None)
    }
}
