//! What a worker asks of the node above it in the tree, be that another worker or a voter.
//!
//! Every request may be repeated, to the same node or another, without harm.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use weir_cluster::{ClusterState, MigrationId, Progress, Report, Roster, Stamp, Term, WorkerId};
use weir_commit::Encoded;
use weir_commit::locks::{LockCall, LockReply};
pub use weir_commit::{Envelope, Refusal, Verdict};
use weir_net::{Address, Parts, Request};
use weir_types::{Position, ShardId};

use crate::log_copy::Extent;
use crate::voter::types::{Checkpoint, LogId, RaftEntry};

/// A message or an entry is closed once it holds this much.
pub const BATCH_BYTES: usize = 1 << 20;

/// The longest that a node holds a [`Confirm`] or a [`Fetch`] with nothing to say. The leader
/// speaks more often than this, so a longer silence means trouble.
pub const HOLD: Duration = Duration::from_millis(150);

/// Generous, because verdicts wait out an overload. A dead peer is noticed sooner.
pub const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The leader holds a call about locks for about this long, if that only waits for outcomes.
pub const LOCK_POLL_HOLD: Duration = Duration::from_millis(250);
const LOCK_POLL_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for the entries that follow one, waiting a little if there are none. This is the only way
/// into another epoch.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub after: Stamp,
    /// Whether later entries are wanted too, each batch as a [part](Parts) of the reply.
    pub follows: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Fetched {
    /// Consecutive entries, perhaps none, that follow `after`. `head` is the last position that the node has.
    Entries { after: Stamp, entries: Vec<Encoded>, head: Position },
    /// They have left this worker's window, or this node has another entry at that position.
    Forgotten,
    /// From a voter: they have left the log, which now starts here.
    Start { position: Position, time: i64, state: Arc<ClusterState> },
}

impl Request for Fetch {
    const METHOD: &'static str = "log.fetch";
    const ANY_NODE: bool = true;
    type Reply = Fetched;
}

impl Fetch {
    /// Answers it by `next`, which waits until a deadline for the entries after a stamp, and gives them with the last
    /// one's. All the parts together are about one batch, and end within [`HOLD`]. So a worker that has no room for more
    /// is sent no more, and one that keeps up asks only a few times a second.
    pub async fn answer<F: Future<Output = (Fetched, Stamp)>>(
        self,
        parts: Parts<Fetch>,
        next: impl Fn(Stamp, Instant) -> F,
    ) -> Fetched {
        let (mut after, mut bytes, deadline) = (self.after, 0, Instant::now() + HOLD);
        loop {
            let (fetched, last) = next(after, deadline).await;
            let Fetched::Entries { entries, .. } = &fetched else { return fetched };
            bytes += entries.iter().map(Encoded::size).sum::<usize>();
            let goes_on = self.follows && last != after && bytes < BATCH_BYTES;
            if !goes_on || Instant::now() >= deadline || !parts.send(&fetched) {
                return fetched;
            }
            after = last;
        }
    }
}

/// Asks for a proof of freshness that is begun after this request arrives.
#[derive(Serialize, Deserialize)]
pub struct Confirm {
    /// Whether someone is waiting, so that the next periodic proof would come too late.
    pub urgent: bool,
    /// The sender, once it is a member.
    pub from: Option<WorkerId>,
    /// Whether the tree has the sender ask this node, which then [refers](crate::fan_out) it to no other.
    pub is_to_parent: bool,
    /// News of the sender and the workers below it.
    pub beats: Vec<Beat>,
    /// Nodes that the sender has just failed to reach. If the leader is one, a follower relays.
    pub unreachable: Vec<Address>,
}

/// A worker's sign of life.
#[derive(Serialize, Deserialize)]
pub struct Beat {
    pub report: Report,
    /// The head of its stream.
    pub received: Stamp,
    /// The last position that both its store and its views have applied. Writers are paced by this.
    pub applied: Position,
    /// The share of the time that its threads have lately had work.
    pub busy: f32,
    /// Whether it has locks that a new leader should let it reclaim.
    pub has_locks: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Confirmed {
    /// Nothing after `position` was committed by `waited` after the request arrived. That means nothing
    /// to a worker in another epoch. The cluster's clock has shown `time` since then.
    Proof {
        epoch: u64,
        position: Position,
        waited: Duration,
        everywhere: Position,
        time: i64,
        /// Whether a later entry may yet commit a write whose outcome has been called unknown.
        #[serde(default, with = "weir_format::Since::<3>")]
        is_overdue: bool,
        /// All up to here is [complete](weir_cluster::NewsQuorum) as news.
        #[serde(default, with = "weir_format::Since::<4>")]
        complete: Position,
    },
    /// From a voter: this other one leads, and was heard from a moment ago.
    Redirect(Address),
    /// The node is alive, but no proof came.
    Pending,
    /// The node feeds enough workers, and this is one of them.
    Refer(Address),
}

impl Request for Confirm {
    const METHOD: &'static str = "log.confirm";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Confirmed;
}

/// Asks the leader of a term for its half of a proof. That counts only once enough followers to make a majority have
/// answered [`AskTerm`] with the same term.
#[derive(Serialize, Deserialize)]
pub struct ReadIndex {
    pub term: Term,
    /// The version of the roster by which the sender chooses those followers.
    pub roster: usize,
}

impl Request for ReadIndex {
    const METHOD: &'static str = "log.read_index";
    const CONTROL: bool = true;
    type Reply = Option<Confirmed>;
}

/// Asks a voter that takes part for the latest term that it has voted in or followed.
#[derive(Serialize, Deserialize)]
pub struct AskTerm;

impl Request for AskTerm {
    const METHOD: &'static str = "log.ask_term";
    const CONTROL: bool = true;
    type Reply = Option<Term>;
}

/// Tells a voter how far a worker has come that gets no proofs. A voter that is recovering learns from
/// these whether its log is short, and a leader says whether the worker has entries that the log has lost.
#[derive(Clone, Serialize, Deserialize)]
pub struct CompareHead {
    pub address: Address,
    pub head: Stamp,
    pub progress: Progress,
    /// How many members and shards there are at its head. Those that are forgotten do not count.
    pub members: usize,
    pub shards: usize,
    /// Whether it has been told so already.
    pub has_diverged: bool,
    /// The entries that it can give: those of its copy of the log, and those of its window. They come by [`OfferEntries`].
    #[serde(skip)]
    pub extents: Vec<Extent>,
}

impl CompareHead {
    /// The most up-to-date entry that it has. After a restart, its copy of the log is ahead of its head.
    pub fn furthest(&self) -> Stamp {
        self.extents.iter().map(Extent::end).fold(self.head, Stamp::max)
    }

    /// Likewise, of those that its store could replay. A copy that starts beyond the head does not tie the store to its history.
    pub fn furthest_replayable(&self) -> Stamp {
        let joined = self.extents.iter().filter(|it| it.start().position <= self.head.position);
        joined.map(Extent::end).fold(self.head, Stamp::max)
    }
}

/// How a worker's entries differ from the log's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// The worker's last position. The log has another entry there, or will have.
    pub head: Position,
    /// Whether other workers serve every shard, so that it may set its store aside and start empty.
    pub may_start_over: bool,
}

impl Request for CompareHead {
    const METHOD: &'static str = "log.compare_head";
    const CONTROL: bool = true;
    const ANY_NODE: bool = true;
    /// With the voters that it knows of. A worker learns of new ones only from entries, and may have none yet.
    type Reply = (Option<Parting>, Arc<Roster>);
}

/// A [`CompareHead`] with its extents. A voter of release 0.3 refuses this, and is then sent that alone.
#[derive(Serialize, Deserialize)]
pub struct OfferEntries(pub CompareHead, pub Vec<Extent>);

impl Request for OfferEntries {
    const METHOD: &'static str = "log.offer_entries";
    const CONTROL: bool = true;
    const ANY_NODE: bool = true;
    type Reply = <CompareHead as Request>::Reply;
}

/// Asks in which shards a store has all the rows of the load that is absorbed at `position`, staged or applied.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskLoadedShards {
    /// Where the load is absorbed.
    pub position: Position,
    /// The load.
    pub load: MigrationId,
    /// How many chunks were staged in each shard.
    pub chunks: Vec<u64>,
}

impl Request for AskLoadedShards {
    const METHOD: &'static str = "store.loaded_shards";
    type Reply = Vec<ShardId>;
}

/// Asks a voter for what follows an entry in its log, or a worker for what follows in one of its [extents](CompareHead::extents).
#[derive(Serialize, Deserialize)]
pub struct CopyLog {
    /// With none, a voter gives its base, and a worker its checkpoint at `target`.
    pub after: Option<LogId>,
    /// An entry that the asker wants to reach. A voter gives nothing unless it still has that.
    pub target: LogId,
}

#[derive(Serialize, Deserialize)]
pub enum Copied {
    Entries(Vec<RaftEntry>),
    /// It does not have that entry. This is the greatest that it has below it.
    Diverged(LogId),
    /// It has nothing that old.
    Base(Checkpoint),
}

impl Request for CopyLog {
    const METHOD: &'static str = "log.copy";
    type Reply = Option<Copied>;
}

/// Asks a voter for the entry at its base. The base itself has the whole catalog.
#[derive(Serialize, Deserialize)]
pub struct AskCut;

impl Request for AskCut {
    const METHOD: &'static str = "log.cut";
    type Reply = Option<Stamp>;
}

/// Asks a worker to sync its copy of the log up to an entry. The reply is whether it has.
#[derive(Serialize, Deserialize)]
pub struct AwaitCopy(pub Stamp);

impl Request for AwaitCopy {
    const METHOD: &'static str = "log.await_copy";
    const CONTROL: bool = true;
    type Reply = bool;
}

/// The longest that a worker, or a voter that passes it on, spends on a [`Keep`].
pub const KEEP_TIMEOUT: Duration = Duration::from_secs(60);

/// From the leader to a worker that is to hold its writes. A voter passes it on.
#[derive(Serialize, Deserialize)]
pub struct Keep {
    /// No other worker may answer. This one may be in an earlier epoch, since the stream that leads on waits for it.
    pub holder: Address,
    pub errand: Errand,
}

#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// Begin a copy of the log if there is none, and tell where it ends.
    Report,
    /// Sync these committed entries in it.
    Append { after: Stamp, entries: Vec<RaftEntry> },
    /// Record that all up to this entry may have been acknowledged.
    Note(Stamp),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeepReply {
    /// The head of its stream, which names its history.
    pub head: Stamp,
    /// The last entry that is synced in its copy, if it has one that can grow.
    pub end: Option<Stamp>,
}

impl Request for Keep {
    const METHOD: &'static str = "log.keep";
    const ANY_NODE: bool = true;
    /// There is none unless the errand has been run.
    type Reply = Option<KeepReply>;
}

/// From a voter that is recovering: asks a worker what may have been acknowledged on its word.
#[derive(Serialize, Deserialize)]
pub struct AskHeld;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Held {
    /// The last entry that it has copied or noted.
    pub last: Stamp,
    /// Whether it has lost none of that to damage, as far as its folder shows.
    pub is_unbroken: bool,
}

impl Request for AskHeld {
    const METHOD: &'static str = "log.held";
    const CONTROL: bool = true;
    const ANY_NODE: bool = true;
    type Reply = Held;
}

/// Asks a worker for its head, with the log's time and the cluster's state there.
#[derive(Serialize, Deserialize)]
pub struct CopyHead;

impl Request for CopyHead {
    const METHOD: &'static str = "log.copy_head";
    type Reply = (Stamp, i64, Arc<ClusterState>);
}

/// Asks a worker to call the roll, after this request arrives. The reply is a position that covers all
/// the news that is complete, if enough answered.
#[derive(Serialize, Deserialize)]
pub struct CallRoll;

impl Request for CallRoll {
    const METHOD: &'static str = "log.call_roll";
    const CONTROL: bool = true;
    type Reply = Option<Position>;
}

/// Asks a member what it knows. There is no reply if it may have forgotten any of that.
#[derive(Serialize, Deserialize)]
pub struct Roll;

#[derive(Serialize, Deserialize)]
pub struct Present {
    /// Its head, which covers all the news that it has ever received.
    pub position: Position,
    /// The version of its placement.
    pub placement: u64,
}

impl Request for Roll {
    const METHOD: &'static str = "log.roll";
    const CONTROL: bool = true;
    type Reply = Option<Present>;
}

/// Asks for the verdicts on some commit requests. For any that is missing, the caller must ask again.
#[derive(Serialize, Deserialize)]
pub struct Submit(pub Vec<Envelope>);

impl Request for Submit {
    const METHOD: &'static str = "log.submit";
    const ANY_NODE: bool = true;
    type Reply = Vec<Option<Verdict>>;
}

/// A call about locks. Any node passes it on toward the leader, which answers with its own address.
#[derive(Serialize, Deserialize)]
pub struct CallLocks(pub LockCall);

/// The reply to a [`CallLocks`]. If there is none, the caller must ask again.
pub type LockAnswer = Option<(Address, LockReply)>;

impl CallLocks {
    /// How long to wait for its answer.
    pub fn timeout(&self) -> Duration {
        if self.0.operations.is_empty() { LOCK_POLL_TIMEOUT } else { LOCK_CALL_TIMEOUT }
    }
}

impl Request for CallLocks {
    const METHOD: &'static str = "log.locks";
    const ANY_NODE: bool = true;
    type Reply = LockAnswer;
}

/// A commit request in a queue. Dropping it tells whoever sent it to ask again.
pub struct Ticket {
    pub envelope: Envelope,
    pub verdict: oneshot::Sender<Verdict>,
}

impl Ticket {
    /// Waits for room in `queue`, and gives what will bring the verdict.
    pub async fn take(
        envelope: Envelope,
        queue: &mpsc::Sender<Self>,
    ) -> oneshot::Receiver<Verdict> {
        let (verdict, receiver) = oneshot::channel();
        let _ = queue.send(Self { envelope, verdict }).await;
        receiver
    }

    /// Makes a batch of this ticket and those that are waiting behind it.
    pub fn gather(self, queue: &mut mpsc::Receiver<Self>) -> Vec<Self> {
        let mut bytes = self.envelope.commit_request.size();
        let mut batch = vec![self];
        while bytes < BATCH_BYTES
            && let Ok(ticket) = queue.try_recv()
        {
            bytes += ticket.envelope.commit_request.size();
            batch.push(ticket);
        }
        batch
    }
}

/// One thing for small writes and commands, and another for [bulk](Envelope::is_bulk) writes, which must not hold those up.
#[derive(Clone)]
pub struct Lanes<T> {
    pub small: T,
    pub bulk: T,
}

impl<T> Lanes<T> {
    pub fn of(&self, envelope: &Envelope) -> &T {
        if envelope.is_bulk() { &self.bulk } else { &self.small }
    }
}

impl Lanes<mpsc::Sender<Ticket>> {
    /// Two queues with room for so many tickets each.
    pub fn queues(room: usize) -> (Self, Lanes<mpsc::Receiver<Ticket>>) {
        let (small, bulk) = (mpsc::channel(room), mpsc::channel(room));
        (Lanes { small: small.0, bulk: bulk.0 }, Lanes { small: small.1, bulk: bulk.1 })
    }
}

impl Submit {
    /// Answers the request by putting each commit request in the queue chosen for it.
    pub async fn answer<'a>(
        self,
        queue_for: impl Fn(&Envelope) -> &'a mpsc::Sender<Ticket>,
    ) -> Vec<Option<Verdict>> {
        let mut receivers = Vec::with_capacity(self.0.len());
        for envelope in self.0 {
            let queue = queue_for(&envelope);
            receivers.push(Ticket::take(envelope, queue).await);
        }
        let mut verdicts = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            verdicts.push(receiver.await.ok());
        }
        verdicts
    }
}
