//! What the committed entries add up to at a voter: Raft's state machine.
//!
//! It lives in memory, and is rebuilt after a restart from the log's base. The base is Raft's
//! snapshot too. It is not the newest state but an old checkpoint, so that a worker which has
//! fallen off the log can start over from exactly where the log now begins.

use std::collections::{BTreeMap, VecDeque};
use std::{io, sync::Arc, time::Duration};

use futures::{Stream, StreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, StoredMembershipOf};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::time::{Instant, timeout_at};
use weir_cluster::{Entry, Stamp};
use weir_commit::{History, Proposal};
use weir_net::Host;
use weir_planted::Bug;
use weir_types::Position;

use super::holders::Gate;
use super::storage::Storage;
use super::types::{Checkpoint, LeaderId, LogId, RaftEntry, Snapshot, Types, log_id, stamp};
use crate::encoded::{Encoded, process};
use crate::protocol::Fetched;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

/// The newest checkpoints never become the base. So the log reaches back further than a commit request
/// is retried in an outage, and a voter that restarts still knows every verdict that matters.
const CHECKPOINTS_KEPT: usize = 4;
const MAX_CHECKPOINTS: usize = 64;
/// The most entries that are read at once to be applied.
const APPLY_ENTRIES: usize = 1024;

/// Clones are the same ledger.
#[derive(Clone)]
pub struct Ledger(Arc<Shared>);

struct Shared {
    host: Host,
    storage: Storage,
    applied: watch::Sender<Checkpoint>,
    /// It takes in an entry just after that shows as applied, and before its leader is told so.
    gate: watch::Sender<Gate>,
    history: Arc<tokio::sync::Mutex<History>>,
    history_bytes: u64,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// The entries that stand in at positions with no proposal of their own.
    blanks: BTreeMap<Position, Encoded>,
    /// Candidates for the next base, oldest first.
    checkpoints: VecDeque<(Instant, Checkpoint)>,
    floor: Position,
    highest_floor: Position,
}

/// The proposal in `entry`, unless it is Raft's own blank or has slipped to another position.
pub fn proposal_of(entry: RaftEntry) -> Option<Proposal> {
    match entry.payload {
        EntryPayload::Normal(proposal) if proposal.position.0 == entry.log_id.index => {
            Some(proposal)
        }
        _ => None,
    }
}

impl Ledger {
    pub fn new(host: Host, storage: Storage, history_bytes: u64) -> Self {
        let base = storage.contents().base.clone().expect("a voter that has caught up has a base");
        storage.note_format(base.state.format);
        let history = Arc::new(History::new(base.position(), history_bytes).into());
        let gate = watch::Sender::new(Gate::new(base.position()));
        let (applied, notes) = (watch::Sender::new(base), Mutex::default());
        Self(Arc::new(Shared { host, storage, applied, gate, history, history_bytes, notes }))
    }

    pub fn applied(&self) -> Checkpoint {
        self.0.applied.borrow().clone()
    }

    /// Waits until an entry after `index` has been applied.
    pub async fn until_past(&self, index: u64) {
        let _ = self.0.applied.subscribe().wait_for(|applied| applied.id.index > index).await;
    }

    /// Nothing more is applied or held until this is dropped.
    pub fn gate(&self) -> watch::Ref<'_, Gate> {
        self.0.gate.borrow()
    }

    pub async fn until_gate(&self, passes: impl Fn(&Gate) -> bool) {
        let _ = self.0.gate.subscribe().wait_for(passes).await;
    }

    /// Takes in that a worker holds all up to `position`, which this log has.
    pub fn hold(&self, position: Position) {
        self.0.gate.send_if_modified(|gate| gate.hold(position));
    }

    /// The position for a proof of freshness by `leader`, which has found that nothing after `committed` was.
    pub fn proved(&self, committed: Position, leader: LeaderId) -> Position {
        let applied = self.0.applied.borrow().id;
        let end = self.gate().end_of_proofs(Position(applied.index));
        end.filter(|_| applied.leader_id == leader).map_or(committed, |end| end.min(committed))
    }

    /// The last position that has been dropped.
    pub fn truncated(&self) -> Position {
        Position(self.0.storage.contents().purged.map_or(0, |purged| purged.index))
    }

    /// The last position that any voter may have dropped.
    pub fn released(&self) -> Position {
        self.truncated().max(self.0.notes.lock().highest_floor)
    }

    /// While this is held, nothing more is applied.
    pub async fn history(&self) -> OwnedMutexGuard<History> {
        self.0.history.clone().lock_owned().await
    }

    /// Whether a worker whose head is `stamp` is known to be of this history. The log may reach back beyond the
    /// terms that the state remembers, and a worker that replays it from there must not be turned away.
    pub fn has(&self, stamp: Stamp) -> bool {
        let lineage = self.0.applied.borrow().state.lineage.clone();
        match lineage.stamp_at(stamp.position) {
            Some(ours) => ours == stamp,
            None => self.0.storage.contents().descends_from(log_id(stamp)),
        }
    }

    /// What to tell a worker that has everything up to `last`, by `deadline`. Also gives what it then has.
    pub async fn fetch(&self, last: Stamp, deadline: Instant) -> (Fetched, Stamp) {
        let (after, applied) = (last.position, &self.0.applied);
        let shown = |gate: &Gate| match Bug::ShowUnheldWrite.is_planted() {
            true => applied.borrow().position(),
            false => gate.shown(),
        };
        let _ = timeout_at(deadline, self.until_gate(|gate| shown(gate) > after)).await;
        let head = shown(&self.gate());
        let read = self.0.storage.read_to_send(after.0 + 1..head.0 + 1).await;
        let notes = self.0.notes.lock();
        let is_past = applied.borrow().position() >= after;
        if is_past && !self.has(last) {
            return (Fetched::Forgotten, last);
        }
        let contents = self.0.storage.contents();
        if let (Some(purged), Some(base)) = (contents.purged, &contents.base)
            && after.0 < purged.index
        {
            let (position, time, state) = (base.position(), base.time, base.state.clone());
            return (Fetched::Start { position, time, state }, last);
        }
        // It has not lost a race with truncation, so the disk is at fault. The workers will turn to the others.
        let read = read.unwrap_or_else(|error| panic!("the log's disk has failed: {error}"));
        let mut end = last;
        let entries = read.into_iter().map_while(|entry| {
            let id = entry.log_id;
            let blank = || notes.blanks.get(&Position(id.index)).cloned();
            proposal_of(entry).map(|it| it.entry).or_else(blank).inspect(|_| end = stamp(id))
        });
        (Fetched::Entries { after: last, entries: entries.collect(), head }, end)
    }

    /// The checkpoint that the log could now start from, if there is a newer one than its base.
    pub fn next_base(&self) -> Option<Checkpoint> {
        let notes = self.0.notes.lock();
        let old_enough = notes.checkpoints.iter().rev().skip(CHECKPOINTS_KEPT).map(|(_, c)| c);
        old_enough.into_iter().find(|checkpoint| checkpoint.position() <= notes.floor).cloned()
    }

    async fn apply_entry(&self, entry: RaftEntry) {
        let id = entry.log_id;
        let proposal = proposal_of(entry);
        let bytes = proposal.as_ref().map_or(0, |proposal| proposal.entry.size());
        let (ledger, mut history) = (self.clone(), self.history().await);
        process(&self.0.host, bytes, move || ledger.record(&mut history, id, proposal)).await;
    }

    fn record(&self, history: &mut History, id: LogId, proposal: Option<Proposal>) {
        let before = self.applied();
        assert_eq!(id.index, before.id.index + 1, "entries are applied in order");
        let begins_term = id.leader_id != before.id.leader_id;
        assert!(!begins_term || proposal.is_none(), "a leader's first entry is Raft's blank");
        let mut after = before.clone();
        let entry = after.advance(id, proposal.as_ref()).expect("a committed entry is intact");
        self.0.notes.lock().add(&after, &entry, proposal.as_ref());
        self.0.storage.note_committed(&after, entry.is_write());
        let state = after.state.clone();
        self.show_applied(after);
        self.0.gate.send_modify(|gate| {
            gate.apply(&entry, &state);
            gate.hold(proposal.as_ref().map_or(Position(0), |it| it.held));
        });
        if proposal.as_ref().is_some_and(|it| it.is_from_stream) {
            *history = History::new(Position(id.index), self.0.history_bytes);
            return;
        }
        let refused = proposal.as_ref().map_or(&[][..], |proposal| &proposal.refused);
        history.record(&entry, refused, entry.time - before.time, &before.state.catalog, &state);
        proposal.inspect(|it| history.note_locks(it.revokes_locks, it.lock_note.as_ref()));
    }

    /// Whoever sees a raise of the format applied may count on this voter's receipt.
    fn show_applied(&self, applied: Checkpoint) {
        self.0.storage.note_format(applied.state.format);
        self.0.applied.send_replace(applied);
    }

    async fn save_base(&self, base: &Checkpoint) {
        self.0.storage.save_base(base);
        self.0.storage.flush().await;
        let truncated = self.truncated();
        let mut notes = self.0.notes.lock();
        notes.checkpoints.retain(|(_, checkpoint)| checkpoint.id > base.id);
        notes.blanks.retain(|position, _| *position > truncated);
    }
}

impl Notes {
    fn add(&mut self, applied: &Checkpoint, entry: &Entry, proposal: Option<&Proposal>) {
        match proposal {
            Some(proposal) => self.floor = proposal.floor,
            None => _ = self.blanks.insert(applied.position(), Encoded::of(entry)),
        }
        self.highest_floor = self.highest_floor.max(self.floor);
        if self.checkpoints.back().is_none_or(|(at, _)| at.elapsed() >= CHECKPOINT_INTERVAL) {
            if self.checkpoints.len() == MAX_CHECKPOINTS {
                self.checkpoints.remove(MAX_CHECKPOINTS / 2);
            }
            self.checkpoints.push_back((Instant::now(), applied.clone()));
        }
    }
}

impl RaftStateMachine<Types> for Ledger {
    type SnapshotData = Checkpoint;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let applied = self.applied();
        Ok((Some(applied.id), applied.membership()))
    }

    async fn apply<S>(&mut self, outlines: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        // Raft has only their ids, so that a long log takes little memory to replay.
        let mut chunks = outlines.ready_chunks(APPLY_ENTRIES);
        while let Some(chunk) = chunks.next().await {
            let (count, mut read) = (chunk.len() as u64, VecDeque::new());
            for (left, outline) in (1..=count).rev().zip(chunk) {
                let (RaftEntry { log_id, .. }, responder) = outline?;
                if read.is_empty() {
                    read = self.0.storage.read(log_id.index..log_id.index + left).await?.into();
                }
                let entry = read.pop_front().filter(|entry| entry.log_id == log_id);
                self.apply_entry(entry.expect("an entry is kept until it is applied")).await;
                self.0.storage.note_applied(log_id.index);
                if let Some(responder) = responder {
                    responder.send(());
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        base: Checkpoint,
    ) -> io::Result<()> {
        self.save_base(&base).await;
        *self.history().await = History::new(base.position(), self.0.history_bytes);
        // Dropped before the base shows as applied, or a worker could be served the entries that it
        // replaces, which may never have been committed.
        self.0.storage.start_from(&base);
        let gate = Gate::new(base.position());
        self.show_applied(base);
        self.0.gate.send_replace(gate);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.storage.contents().base.clone().map(Checkpoint::into_snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for Ledger {
    type SnapshotData = Checkpoint;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        if let Some(base) = self.next_base() {
            self.save_base(&base).await;
        }
        Ok(self.get_current_snapshot().await?.expect("a ledger's log has a base"))
    }
}
