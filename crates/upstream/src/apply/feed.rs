//! The replication stream of one slot, as a queue of events.
//!
//! The server sends each transaction when it commits, and the same changes in the same order every time. So a change is
//! named by the position of its commit and by its number, and an applier can go on from the middle of a transaction.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::FutureExt;
use itertools::Itertools;
use pg_walstream::{LogicalReplicationMessage as Decoded, LogicalReplicationParser, message_types};
use postgres_protocol::message::frontend::CopyData;
use tokio::time::{Instant, timeout};
use weir_cluster::{Lsn, UpstreamCommit, UpstreamPosition};
use weir_types::{Error, HashMap, Result, SqlState};

use crate::catalog::{literal, quoted};
use crate::is_passing;
use crate::limits::{CHANGE_BYTES, CONFIRM_INTERVAL, PROBE_TIMEOUT, batch_bytes};
use crate::term::Term;
use crate::wire::{COPY_BOTH, COPY_DATA, Connection, Message, lost, malformed, too_long};

/// The code of an error which says that the slot cannot give its next change.
pub const UNDECODABLE: SqlState = SqlState::PROTOCOL_VIOLATION;

const DATA: u8 = b'w';
const KEEPALIVE: u8 = b'k';
const STATUS: u8 = b'r';
/// Two positions and a time, none of which is needed.
const DATA_HEADER_BYTES: usize = 24;

/// An upstream table or partition, as the stream last described it.
#[derive(Default)]
pub struct Relation {
    pub oid: u32,
    pub columns: Vec<SentColumn>,
}

pub struct SentColumn {
    pub name: Arc<str>,
    pub type_oid: u32,
    /// Whether it is in the replica identity.
    pub is_key: bool,
}

/// An insert, an update, a delete or a `TRUNCATE`.
pub struct Published {
    pub at: UpstreamPosition,
    /// When its transaction committed.
    time: i64,
    pub xid: u32,
    /// A `TRUNCATE` has none.
    pub relation: Option<Arc<Relation>>,
    /// The relation that was described just before it. That is the partition, if it is published as the root's.
    pub described: Option<u32>,
    message: Bytes,
    is_cut: bool,
}

pub enum Event {
    Change(Published),
    /// Every transaction that commits before this has been sent.
    Reached(Lsn),
}

/// Which of the transactions that have no change count as [commits](Feed::last_commit). The one that release 0.2
/// has recorded as its last may be followed by some, since it was sent none of them.
pub enum EmptyCommits {
    All,
    Only(Option<UpstreamCommit>),
}

/// A connection that streams a slot's changes.
pub struct Feed {
    connection: Connection,
    /// What has arrived and has not been applied. More is read only while that is within `max_bytes`.
    pub events: VecDeque<Event>,
    bytes: usize,
    max_bytes: usize,
    relations: HashMap<u32, Arc<Relation>>,
    described: Option<u32>,
    /// The open transaction, the time of its commit, and the position of its next change.
    transaction: Option<(u32, i64, UpstreamPosition)>,
    /// The open transaction, until it is among `commits`.
    opening: Option<UpstreamCommit>,
    pub empty_commits: EmptyCommits,
    /// The transactions that have begun to arrive, and that the log has yet to be told of.
    commits: VecDeque<UpstreamCommit>,
    /// Changes before this were applied in an earlier term.
    start: UpstreamPosition,
    /// That of the last [`Event::Reached`].
    pub reached: Lsn,
    heard: Instant,
    confirmed: Instant,
}

fn decode(message: Bytes) -> Result<Decoded> {
    let decoded =
        LogicalReplicationParser::with_protocol_version(1).parse_wal_message_bytes(message);
    let undecodable = |cause| format!("the upstream's stream cannot be decoded: {cause}");
    Ok(decoded.map_err(|cause| Error::new(UNDECODABLE, undecodable(cause)))?.message)
}

fn blame_slot(mut error: Error) -> Error {
    if !is_passing(&error) && error.code != SqlState::QUERY_CANCELED {
        error.code = UNDECODABLE;
    }
    error
}

impl Published {
    pub fn decode(&self) -> Result<Decoded> {
        if self.is_cut { Err(too_long()) } else { decode(self.message.clone()) }
    }
}

impl Event {
    pub fn bytes(&self) -> usize {
        match self {
            Event::Change(change) => CHANGE_BYTES + change.message.len(),
            Event::Reached(..) => size_of::<Event>(),
        }
    }
}

impl Feed {
    pub async fn start(
        term: &Term,
        mut connection: Connection,
        slot: &str,
        start: UpstreamPosition,
    ) -> Result<Feed> {
        let names = literal(&term.definition.publications.iter().map(|it| quoted(it)).join(","));
        let options = format!("proto_version '1', messages 'true', publication_names {names}");
        connection
            .start(&format!("START_REPLICATION SLOT {slot} LOGICAL {} ({options})", start.lsn))
            .await?;
        while connection.receive().await?.tag != COPY_BOTH {}
        Ok(Feed {
            connection,
            events: VecDeque::new(),
            bytes: 0,
            max_bytes: batch_bytes(&term.gateway),
            relations: HashMap::default(),
            described: None,
            transaction: None,
            opening: None,
            empty_commits: EmptyCommits::All,
            commits: VecDeque::new(),
            start,
            reached: start.lsn,
            heard: Instant::now(),
            confirmed: Instant::now(),
        })
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= self.max_bytes
    }

    pub fn has_changes(&self) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Change(_)))
    }

    /// Forgets the first `count` events.
    pub fn consume(&mut self, count: usize) {
        self.bytes -= self.events.drain(..count).map(|event| event.bytes()).sum::<usize>();
    }

    /// The transaction of the last change among the first `count` events.
    pub fn last_write(&self, count: usize) -> Option<UpstreamCommit> {
        self.events.range(..count).rev().find_map(|event| match event {
            Event::Change(it) => Some(UpstreamCommit { lsn: it.at.lsn, time: it.time }),
            Event::Reached(_) => None,
        })
    }

    /// Has the first `count` events lead no further than `end`, or than their own changes do.
    pub fn stop_short(&mut self, count: usize, end: Lsn) {
        let end = self.last_write(count).map_or(end, |it| end.max(Lsn(it.lsn.0 + 1)));
        if let Some(last) = count.checked_sub(1)
            && matches!(self.events[last], Event::Reached(lsn) if lsn > end)
        {
            self.events.insert(last, Event::Reached(end));
            self.bytes += self.events[last].bytes();
        }
    }

    /// The last transaction that has begun before `position`, unless it has been [forgotten](Self::forget_commits).
    pub fn last_commit(&self, position: UpstreamPosition) -> Option<UpstreamCommit> {
        Some(self.commits[self.begun_before(position).checked_sub(1)?])
    }

    pub fn forget_commits(&mut self, before: UpstreamPosition) {
        self.commits.drain(..self.begun_before(before));
    }

    fn begun_before(&self, position: UpstreamPosition) -> usize {
        self.commits.partition_point(|it| UpstreamPosition { lsn: it.lsn, changes: 0 } < position)
    }

    /// Reads up to `position`, and gives the last transaction that has begun by then. The slot stays where it is.
    pub async fn find_last_commit(
        mut self,
        position: UpstreamPosition,
    ) -> Result<Option<UpstreamCommit>> {
        let (mut last, is_past) = (None, |feed: &Feed| {
            UpstreamPosition { lsn: feed.reached, changes: 0 } >= position
                || feed.commits.back().is_some_and(|it| it.lsn >= position.lsn)
        });
        loop {
            timeout(CONFIRM_INTERVAL, self.read_until(is_past)).await.unwrap_or(Ok(()))?;
            self.read_arrived()?;
            last = self.last_commit(position).or(last);
            if is_past(&self) {
                return Ok(last);
            }
            self.forget_commits(position);
            self.consume(self.events.len());
            self.confirm(self.start.lsn).await?;
        }
    }

    /// Takes in what has arrived, without waiting.
    pub fn read_arrived(&mut self) -> Result<()> {
        tokio::task::unconstrained(self.read_until(|_| false)).now_or_never().unwrap_or(Ok(()))?;
        match self.is_full() || self.heard.elapsed() < PROBE_TIMEOUT {
            true => Ok(()),
            false => Err(lost("its replication stream is silent")),
        }
    }

    /// Takes in messages until it is `done` or full. Safe to cancel.
    pub async fn read_until(&mut self, done: impl Fn(&Feed) -> bool) -> Result<()> {
        let mut is_first = true;
        while !self.is_full() && !done(self) {
            let message = self.connection.receive().await.map_err(blame_slot)?;
            if std::mem::take(&mut is_first) {
                self.heard = Instant::now();
            }
            self.take(message)?;
        }
        Ok(())
    }

    fn take(&mut self, Message { tag, mut body, is_cut }: Message) -> Result<()> {
        match body.try_get_u8().ok().filter(|_| tag == COPY_DATA) {
            Some(KEEPALIVE) if self.transaction.is_none() => {
                self.reach(Lsn(body.try_get_u64().map_err(|_| malformed())?));
            }
            Some(KEEPALIVE) => {}
            Some(DATA) if body.len() > DATA_HEADER_BYTES => {
                body.advance(DATA_HEADER_BYTES);
                self.take_data(body, is_cut)?;
            }
            _ => return Err(lost("its replication stream has ended")),
        }
        Ok(())
    }

    /// Rows stay as they came until they are applied, since they take far less room that way.
    fn take_data(&mut self, message: Bytes, is_cut: bool) -> Result<()> {
        use message_types::{DELETE, INSERT, MESSAGE, TRUNCATE, UPDATE};
        let relation = match message[0] {
            INSERT | UPDATE | DELETE => {
                let oid = (&message[1..]).try_get_u32().map_err(|_| malformed())?;
                Some(self.relations.get(&oid).ok_or_else(malformed)?.clone())
            }
            TRUNCATE => None,
            // Only its transaction matters, as a witness of the history.
            MESSAGE => return Ok(()),
            _ => return decode(message).map(|decoded| self.take_frame(decoded)),
        };
        let (xid, time, next) = self.transaction.as_mut().ok_or_else(malformed)?;
        let change = Published {
            at: *next,
            time: *time,
            xid: *xid,
            relation,
            described: self.described.take(),
            message,
            is_cut,
        };
        next.changes += 1;
        self.commits.extend(self.opening.take());
        if change.at >= self.start {
            self.push(Event::Change(change));
        }
        Ok(())
    }

    fn take_frame(&mut self, decoded: Decoded) {
        match decoded {
            Decoded::Begin { final_lsn, xid, timestamp } => {
                self.opening = Some(UpstreamCommit { lsn: Lsn(final_lsn), time: timestamp });
                self.transaction =
                    Some((xid, timestamp, UpstreamPosition { lsn: Lsn(final_lsn), changes: 0 }));
            }
            Decoded::Commit { end_lsn, .. } => {
                self.commits.extend(self.opening.take().filter(|it| match self.empty_commits {
                    EmptyCommits::All => true,
                    EmptyCommits::Only(wanted) => wanted == Some(*it),
                }));
                self.transaction = None;
                self.reach(Lsn(end_lsn));
            }
            Decoded::Relation { relation_id: oid, columns, .. } => {
                let columns = columns
                    .into_iter()
                    .map(|it| SentColumn {
                        name: it.name,
                        type_oid: it.type_id,
                        is_key: it.flags & 1 == 1,
                    })
                    .collect();
                self.relations.insert(oid, Arc::new(Relation { oid, columns }));
                self.described = Some(oid);
            }
            _ => {}
        }
    }

    fn reach(&mut self, lsn: Lsn) {
        if lsn > self.reached {
            self.reached = lsn;
            match self.events.back_mut() {
                Some(Event::Reached(last)) => *last = lsn,
                _ => self.push(Event::Reached(lsn)),
            }
        }
    }

    fn push(&mut self, event: Event) {
        self.bytes += event.bytes();
        self.events.push_back(event);
    }

    /// Now and then lets the server forget what comes before `lsn`, and asks it how far it has read.
    ///
    /// A server waits only for standbys that have a flushed position. So that is taken back at once, and no commit
    /// waits for Weir even if the server's settings change while this worker is paused.
    pub async fn confirm(&mut self, lsn: Lsn) -> Result<()> {
        if self.confirmed.elapsed() < CONFIRM_INTERVAL {
            return Ok(());
        }
        self.confirmed = Instant::now();
        let write = |output: &mut BytesMut, flushed: u64, wants_reply: bool| {
            let mut status = vec![STATUS];
            // What has been written, flushed and applied, and no time.
            [lsn.0, flushed, flushed, 0].into_iter().for_each(|field| status.put_u64(field));
            status.put_u8(wants_reply.into());
            CopyData::new(&status[..]).map(|data| data.write(output))
        };
        self.connection.send(|it| write(it, lsn.0, false).and_then(|()| write(it, 0, true))).await
    }
}
