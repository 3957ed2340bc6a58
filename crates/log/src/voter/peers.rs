//! Raft's messages between voters.
//!
//! A voter that has not caught up answers none of them, so it neither votes nor counts. Heartbeats
//! and votes have a connection of their own, where no large entry can hold them up. Each message says
//! which voter it is for, and no other answers, so no voter counts twice however names resolve.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, sync::Arc, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use openraft::EntryPayload;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use weir_net::{Address, Endpoint, Request};

use super::Shared;
use super::followers::{Followers, Sent};
use super::storage::Storage;
use super::types::{Checkpoint, LogId, Snapshot, Types, Vote};
use crate::freshness::Moment;
use crate::protocol::BATCH_BYTES;

const CONTROL_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_PAUSE: Duration = Duration::from_millis(50);

/// Generous, for a very large entry or a slow disk. The network notices a dead peer sooner.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const APPENDS_IN_FLIGHT: usize = 8;
/// No more is read for a follower, or sent to it, while it has yet to store this much. Both hold it meanwhile.
const BYTES_IN_FLIGHT: usize = APPENDS_IN_FLIGHT * BATCH_BYTES;

/// Requests start in the order sent, so one waits only moments for the one before it.
const REORDER_TIMEOUT: Duration = Duration::from_secs(2);

type Appended = Result<Option<LogId>, StreamAppendError<Types>>;

#[derive(Serialize, Deserialize)]
struct Append {
    request: AppendEntriesRequest<Types>,
    /// It was sent without waiting for the reply to the one before it.
    pipelined: bool,
}

#[derive(Serialize, Deserialize)]
struct Heartbeat(AppendEntriesRequest<Types>);

#[derive(Serialize, Deserialize)]
struct Canvass {
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

#[derive(Serialize, Deserialize)]
struct Install(Vote, Checkpoint);

#[derive(Serialize, Deserialize)]
struct HandOver(TransferLeaderRequest<Types>);

/// Asks what a voter's wall clock shows. It also says how large a commit request it can hold.
#[derive(Serialize, Deserialize)]
pub struct TellTime;

/// Each reply is `None` from a voter that takes no part yet.
macro_rules! requests {
    ($($request:ty: $method:literal, control $control:literal -> $reply:ty;)*) => {$(
        impl Request for $request {
            const METHOD: &'static str = $method;
            const CONTROL: bool = $control;
            type Reply = Option<$reply>;
        }
    )*};
}

requests! {
    Append: "log.append", control false -> Appended;
    Heartbeat: "log.heartbeat", control true -> Appended;
    Canvass: "log.canvass", control true -> VoteResponse<Types>;
    Install: "log.install", control false -> SnapshotResponse<Types>;
    HandOver: "log.hand_over", control true -> TransferLeaderResponse<Types>;
    TellTime: "log.tell_time", control true -> (i64, u64);
}

fn bytes_of(request: &AppendEntriesRequest<Types>) -> usize {
    let bytes = request.entries.iter().map(|entry| match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.entry.size(),
        _ => 0,
    });
    bytes.sum()
}

impl Shared {
    pub(super) fn serve_raft(self: &Arc<Self>) {
        self.serve(|voter, Append { request, pipelined }| async move {
            if pipelined {
                timeout(REORDER_TIMEOUT, voter.storage.reached(request.prev_log_id)).await.ok()?;
            }
            voter.storage.can_take(bytes_of(&request) as u64).then_some(())?;
            voter.append(request).await
        });
        self.serve(|voter, Heartbeat(request)| async move { voter.append(request).await });
        self.serve(|voter, Canvass { request, is_pre_vote }| async move {
            let raft = &voter.member()?.raft;
            if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await }.ok()
        });
        self.serve(|voter, Install(vote, base)| async move {
            let member = voter.member_unless_diverged(vote, [base.id])?;
            member.raft.install_full_snapshot(vote, base.into_snapshot()).await.ok()
        });
        self.serve(|voter, HandOver(request)| async move {
            voter.member()?.raft.handle_transfer_leader(request).await.ok()
        });
        self.serve(|voter, TellTime| async move {
            Some((voter.host.wall_clock_micros(), voter.capacity_bytes))
        });
    }

    async fn append(&self, request: AppendEntriesRequest<Types>) -> Option<Appended> {
        let leader = request.vote.leader_id.node_id;
        let ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|e| e.log_id));
        let member = self.member_unless_diverged(request.vote, ids)?;
        let appended = member.raft.append_entries(request).await.ok()?;
        if appended.is_ok() {
            *self.leader_heard.lock() = Some((leader, Instant::now()));
        }
        Some(appended.map_err(Into::into))
    }
}

/// Makes the connections to the other voters.
pub struct Peers {
    endpoint: Endpoint,
    storage: Storage,
    followers: Arc<Followers>,
    candidacy: Arc<Candidacy>,
}

/// This voter's latest bid to lead, and when it first asked anyone for a vote.
#[derive(Default)]
struct Candidacy(Mutex<Option<(Vote, Moment)>>);

impl Candidacy {
    /// Notes a request for `vote`, and gives a test of whether its reply has come in time.
    fn ask(&self, vote: Vote, now: Moment) -> impl Fn(Moment) -> bool + use<> {
        let mut latest = self.0.lock();
        latest.take_if(|(earlier, _)| *earlier < vote);
        let began = latest.get_or_insert((vote, now)).1;
        move |replied| began.age(replied) <= CANDIDACY_LIFETIME
    }
}

/// No vote counts that comes later than this after a candidate's first request. Recovery relies on it,
/// and waits it out, so its length is a matter of time alone. It allows for two slow syncs at the voter.
pub const CANDIDACY_LIFETIME: Duration = Duration::from_secs(3);

impl Peers {
    pub fn new(endpoint: Endpoint, storage: Storage, followers: Arc<Followers>) -> Self {
        Self { endpoint, storage, followers, candidacy: Arc::default() }
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Peer {
        let (endpoint, storage) = (self.endpoint.clone(), self.storage.clone());
        let (seat, candidacy) = (target as usize, self.candidacy.clone());
        let (followers, has_missed_large) = (self.followers.clone(), AtomicBool::new(false));
        Peer { endpoint, storage, followers, seat, candidacy, has_missed_large }
    }
}

pub struct Peer {
    endpoint: Endpoint,
    storage: Storage,
    followers: Arc<Followers>,
    seat: usize,
    candidacy: Arc<Candidacy>,
    /// Whether a large entry failed to reach it, and it has not answered since.
    has_missed_large: AtomicBool,
}

fn unreachable(reason: impl ToString) -> Unreachable<Types> {
    Unreachable::new(&io::Error::other(reason.to_string()))
}

impl Peer {
    /// Who holds the seat by this voter's log. A voter that has itself lost its seat calls nobody.
    fn address(&self) -> Option<Address> {
        let contents = self.storage.contents();
        let voters = contents.voters()?;
        voters.seat_of(self.endpoint.address()).and(voters.holder(self.seat)).cloned()
    }

    async fn call<T, R>(&self, request: R, timeout: Duration) -> Result<T, Unreachable<Types>>
    where
        R: Request<Reply = Option<T>>,
    {
        let address = self.address().ok_or_else(|| unreachable("a seat is vacant"))?;
        let reply = self.endpoint.call(&address, request, timeout).await.map_err(unreachable)?;
        reply.ok_or_else(|| unreachable("it is catching up"))
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Checkpoint;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.followers.will_tell(request.leader_commit);
        Ok(self.call(Heartbeat(request), CONTROL_TIMEOUT).await?.map_err(Into::into))
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<
        's,
        Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>,
    >
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let peer = &*self;
        let state = (requests, watch::Sender::new(0), Sent::default());
        let requests =
            stream::unfold(state, move |(mut requests, in_flight, mut sent)| async move {
                let _ =
                    in_flight.subscribe().wait_for(|&bytes| bytes < BYTES_IN_FLIGHT).await.is_ok();
                peer.followers.until_due(peer.seat, sent).await;
                let request = requests.next().await?;
                request
                    .entries
                    .last()
                    .inspect(|last| peer.followers.note_sent(&mut sent, last.log_id));
                in_flight.send_modify(|bytes| *bytes += bytes_of(&request));
                Some(((request, in_flight.clone()), (requests, in_flight, sent)))
            });
        // Raft follows each commit with a request that only tells of it, which would double the messages of every
        // entry. A follower can wait for the next entry or heartbeat, and Raft needs no reply to each request.
        let requests = requests.enumerate().filter(|(earlier, (request, _))| {
            std::future::ready(*earlier == 0 || !request.entries.is_empty())
        });
        let calls = requests.map(move |(earlier, (request, in_flight))| async move {
            let (pipelined, size) = (earlier > 0, bytes_of(&request));
            let began = Instant::now();
            peer.followers.will_tell(request.leader_commit);
            let appended = if request.entries.is_empty() {
                peer.call(Heartbeat(request), CONTROL_TIMEOUT).await
            } else {
                let appended = peer.call(Append { request, pipelined }, TRANSFER_TIMEOUT).await;
                peer.followers.observe(peer.seat, appended.is_ok().then(|| began.elapsed()));
                appended
            };
            in_flight.send_modify(|bytes| *bytes -= size);
            peer.has_missed_large.fetch_or(appended.is_err() && size > BATCH_BYTES, Relaxed);
            Ok(appended?.map_err(Into::into))
        });
        let start = async move {
            // A large entry takes a turn that others wait for, so none is read for a voter that is away.
            if peer.has_missed_large.load(Relaxed) {
                sleep(PROBE_PAUSE).await;
                peer.call(TellTime, CONTROL_TIMEOUT).await?;
                peer.has_missed_large.store(false, Relaxed);
            }
            Ok(calls.buffered(APPENDS_IN_FLIGHT).boxed())
        };
        start.boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let now = || Moment::now(self.endpoint.host());
        let is_in_time = self.candidacy.ask(request.vote, now());
        let response =
            self.call(Canvass { request, is_pre_vote: false }, CANDIDACY_LIFETIME).await?;
        is_in_time(now())
            .then_some(response)
            .ok_or_else(|| unreachable("its vote came too late").into())
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if !self.storage.may_stand() {
            return Err(unreachable("the last election may still be under way").into());
        }
        Ok(self.call(Canvass { request, is_pre_vote: true }, CONTROL_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            response = self.call(Install(vote, snapshot.snapshot), TRANSFER_TIMEOUT) => Ok(response?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(HandOver(request), CONTROL_TIMEOUT).await?)
    }
}

#[test]
fn a_vote_does_not_count_for_a_candidate_whose_machine_was_stopped_meanwhile() {
    let is_in_time = Candidacy::default().ask(Vote::new(1, 0), Moment::ZERO);
    assert!(is_in_time(Moment::ZERO.plus(CANDIDACY_LIFETIME)));
    assert!(!is_in_time(Moment::ZERO.after_stop(2 * CANDIDACY_LIFETIME)));
}
