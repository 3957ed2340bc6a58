//! Our instance of openraft's types, and its timing.
//!
//! Raft's members are the seats of the [`Roster`], which never change. Only who holds them does.

use std::{collections::BTreeSet, sync::Arc};

use openraft::impls::{EmptyNode, TokioRuntime};
use openraft::type_config::alias;
use openraft::{Config, EntryPayload, Membership, SnapshotPolicy, StoredMembership};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, Command, Entry, Roster, Stamp, Term};
use weir_commit::Proposal;
use weir_types::Position;

/// Tokio, with election timeouts drawn from a seed.
pub type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub Types: D = Proposal, R = (), NodeId = u64, Node = EmptyNode, AsyncRuntime = Runtime
);

pub type Raft = openraft::Raft<Types, super::ledger::Ledger>;
pub type LogId = alias::LogIdOf<Types>;
pub type LeaderId = alias::CommittedLeaderIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type RaftEntry = alias::EntryOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Checkpoint>;

/// A follower stands for election after the leader's lease (the maximum) and then its own timeout:
/// 400 to 500 ms of silence, or eight missed heartbeats. With a proof up to 100 ms old when the
/// leader dies, that leaves 400 ms of the staleness bound for the vote and for finding the winner.
pub fn config() -> Arc<Config> {
    let config = Config {
        heartbeat_interval: 50,
        election_timeout_min: 150,
        election_timeout_max: 250,
        enable_pre_vote: Some(true),
        install_snapshot_timeout: 10_000,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 0,
        backoff: Some("50ms 50ms 50ms".into()),
        api_channel_size: Some(1024),
        notification_channel_size: Some(1024),
        // A voter that replays a long log must go on answering heartbeats.
        enable_unbounded_state_machine_buffer: Some(true),
        // What a voter lost it regains before it answers, but a false alarm must not stop the leader.
        allow_log_reversion: Some(true),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the timing is consistent"))
}

/// Raft's name for an entry, in the words that workers know.
pub fn stamp(id: LogId) -> Stamp {
    Stamp { term: term(id.leader_id), position: Position(id.index) }
}

pub fn term(LeaderId { term, node_id }: LeaderId) -> Term {
    Term { number: term, seat: node_id }
}

pub fn log_id(Stamp { term, position }: Stamp) -> LogId {
    LogId::new(LeaderId { term: term.number, node_id: term.seat }, position.0)
}

/// About how many bytes an entry has.
pub fn size_of(entry: &RaftEntry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.entry.size(),
        _ => 0,
    }
}

/// What the log adds up to at one position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Chosen by `weir init`, before the first entry.
    pub cluster: u64,
    /// Those of `state`, but known even before the first entry.
    pub voters: Arc<Roster>,
    pub id: LogId,
    pub time: i64,
    pub state: Arc<ClusterState>,
}

impl Checkpoint {
    /// Position zero of a new cluster.
    pub fn founding(cluster: u64, voters: Arc<Roster>) -> Self {
        let id = LogId::new(LeaderId { term: 0, node_id: 0 }, 0);
        Self { cluster, voters, id, time: 0, state: Arc::default() }
    }

    /// That of a worker whose stream is at `head`, unless it knows of no cluster.
    pub fn of(head: Stamp, time: i64, state: Arc<ClusterState>) -> Option<Self> {
        Some(Self {
            cluster: state.id?,
            voters: state.voters.clone(),
            id: log_id(head),
            time,
            state,
        })
    }

    pub fn position(&self) -> Position {
        Position(self.id.index)
    }

    /// Moves past the next entry, which has this `id` and `proposal`. Gives what that puts in the stream, unless it is damaged.
    pub fn advance(&mut self, id: LogId, proposal: Option<&Proposal>) -> Option<Entry> {
        let entry = match proposal {
            Some(proposal) => proposal.entry.decode()?,
            None => {
                let begins_term = id.leader_id != self.id.leader_id;
                let commands = Vec::from_iter(begins_term.then(|| Command::Lead(stamp(id))));
                Entry { time: self.time, commands, ..Entry::default() }
            }
        };
        (self.id, self.time) = (id, entry.time);
        if entry.alters_state() {
            Arc::make_mut(&mut self.state).apply(&entry);
        }
        if let Some(voters) = proposal.and_then(|proposal| proposal.voters.clone()) {
            self.voters = voters;
        }
        Some(entry)
    }

    /// Whether this has come past the position of `stamp`, by way of another entry.
    pub fn contradicts(&self, stamp: Stamp) -> bool {
        stamp.position <= self.position() && self.state.lineage.rules_out(stamp)
    }

    pub fn membership(&self) -> alias::StoredMembershipOf<Types> {
        let ids: BTreeSet<u64> = (0..self.voters.seats().len() as u64).collect();
        let founding = Self::founding(self.cluster, self.voters.clone()).id;
        StoredMembership::new(Some(founding), Membership::new_with_defaults(vec![ids], []))
    }

    pub fn into_snapshot(self) -> Snapshot {
        let (last_log_id, last_membership) = (Some(self.id), self.membership());
        let meta = alias::SnapshotMetaOf::<Types> { last_log_id, last_membership };
        Snapshot { meta, snapshot: self }
    }
}
