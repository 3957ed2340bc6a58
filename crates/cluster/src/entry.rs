//! What is submitted to the log, and what comes out of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_net::Address;
use weir_plan::{
    Catalog, Changes, Edit, LockStrength, NamespaceId, Read, Redo, Relations, SubscriptionId,
    Succession,
};
use weir_types::{Change, Error, IndexId, Key, PackedRow, Position, SequenceId, TableId};

use crate::{
    Absorption, Adjustment, ApplierCommand, Backfill, Loaded, LockRequest, Migration, MigrationId,
    Setting, Stamp, SubscriptionCommand,
};

/// Everything that happens at one position: first the commands, then the changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Microseconds since the Unix epoch. It decreases along the log only where the cluster's clock is set back.
    pub time: i64,
    /// Changes to the cluster's state. A commit request with any that [must come alone](Command::comes_alone) has an entry to itself.
    pub commands: Vec<Command>,
    /// The changes of the accepted transactions.
    pub changes: Changes,
    /// Their hints, one after another.
    #[serde(with = "weir_types::shared")]
    pub hints: Bytes,
    /// The commit requests that took effect here.
    pub ids: Vec<CommitRequestId>,
    /// What those have sent by `NOTIFY`, in order.
    pub notifications: Vec<Notification>,
    /// The rows that those have replaced, or given other primary keys.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub successions: Vec<Succession>,
}

/// A message to all sessions that listen to a channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notification {
    /// The database whose channel it is.
    pub database: NamespaceId,
    /// The session that sent it.
    pub pid: i32,
    /// The channel's name.
    pub channel: String,
    /// The message.
    pub payload: String,
}

impl Entry {
    /// Whether [`ClusterState::apply`](crate::ClusterState::apply) has anything to do. Most
    /// entries leave the state alone, so consecutive positions can share one copy of it.
    pub fn alters_state(&self) -> bool {
        !self.commands.is_empty()
    }

    /// Whether a client may have been told of it. Entries that only keep time, or say who the nodes are, go on without any.
    pub fn is_write(&self) -> bool {
        use Command::{
            Adjust, Drain, Init, Lead, RaiseFormat, RequireCopies, Seat, Shrink, Vacate,
        };
        let is_about_nodes = |command: &Command| {
            matches!(
                command,
                Init { .. }
                    | Adjust { .. }
                    | Drain(_)
                    | Shrink(_)
                    | Vacate { .. }
                    | Seat(_)
                    | RaiseFormat { .. }
                    | RequireCopies
                    | Lead(_)
            )
        };
        !self.changes.is_empty() || !self.commands.iter().all(is_about_nodes)
    }

    /// About what it takes to apply, as the bytes that one replica of every shard would write. Each index
    /// holds whole rows, and a key costs much the same however short its row. `catalog` is the one after it.
    pub fn work(&self, catalog: &Catalog) -> u64 {
        const KEY_BYTES: usize = 64;
        let tables = self.changes.by_table(catalog, |_| true).map(|rows| {
            let bytes: usize = rows.numbers().map(|row| rows.bytes(row).len() + KEY_BYTES).sum();
            bytes as u64 * catalog.indexes_fed_by(rows.table.id).count() as u64
        });
        tables.sum()
    }
}

/// Names a commit request, so that a retry takes effect once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitRequestId {
    /// Drawn at random by each life of each node.
    pub origin: u64,
    /// Counts the origin's commit requests.
    pub sequence: u64,
}

/// A session, or one of Weir's own jobs, as the lock table knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockOwner {
    /// The session's pid, or 0.
    pub pid: i32,
    /// No other owner has it.
    pub id: CommitRequestId,
}

impl LockOwner {
    /// One that sorts before all others.
    pub const MIN: LockOwner =
        LockOwner { pid: i32::MIN, id: CommitRequestId { origin: 0, sequence: 0 } };
}

/// The locks that a commit request comes with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockHolder {
    /// Whose they are. They are not in its way.
    pub owner: LockOwner,
    /// Counts that owner's transactions.
    pub transaction: u64,
    /// Whether it relies on any, and so must be refused if they have been lost.
    pub has_locks: bool,
    /// Whether the transaction's locks are released if it is accepted.
    pub ends: bool,
}

/// A request to append to the log. One with nothing but reads only validates them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitRequest {
    /// The same on every retry.
    pub id: CommitRequestId,
    /// The position at which the reads were made.
    pub snapshot: Position,
    /// What must not have changed since the snapshot.
    pub reads: Vec<Read>,
    /// For some tables, a later position at which the gateway found all that was read of them unchanged.
    pub confirmed: BTreeMap<TableId, Position>,
    /// Whether the definitions of the tables that it reads may have changed. Otherwise they must be as
    /// they were at the snapshot, like those of the tables that it writes.
    pub reads_any_schema: bool,
    /// The relations that its statements used. Each must still be defined as it was at the snapshot, as far as
    /// its mode can tell, and no other transaction may hold a lock that conflicts with that mode.
    pub relations: Relations,
    /// Changes to the cluster's state.
    pub commands: Vec<Command>,
    /// Changes to rows, in order.
    pub changes: Vec<Change>,
    /// What listeners are sent if it is accepted.
    pub notifications: Vec<Notification>,
    /// Notes of the far keys that those can reach, or a request for such notes. The leader only passes them on.
    #[serde(with = "weir_types::shared")]
    pub hints: Bytes,
    /// The rows whose changes the leader may redo, if they are all that has changed.
    pub redos: Vec<Redo>,
    /// What it read at earlier snapshots, each with its position. That must not have changed either.
    pub earlier_reads: Vec<(Position, Vec<Read>)>,
    /// The indexes that must still exist. A bulk load replaces those of its table, and takes no row locks.
    pub indexes: Vec<IndexId>,
    /// Rows that it has written or met without changing them, and may have no locks on. It waits for their holders
    /// as it would for a change.
    pub unchanged: Vec<(IndexId, Key, LockStrength)>,
    /// Its locks, if it may have any.
    pub holder: Option<LockHolder>,
    /// Where `SKIP LOCKED` has found no more rows. Others may have added some since, if it can be ordered before them.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub searches: Vec<Read>,
    /// Its weak locks on relations, which must not have lapsed.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub weak_locks: Option<crate::WeakLocks>,
    /// The rows that it has replaced, or given other primary keys. The leader only passes them on.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub successions: Vec<Succession>,
}

impl CommitRequest {
    /// A commit request that reads and does nothing yet.
    pub fn new(id: CommitRequestId, snapshot: Position) -> Self {
        Self {
            id,
            snapshot,
            reads: vec![],
            confirmed: BTreeMap::new(),
            reads_any_schema: false,
            relations: Relations::default(),
            commands: vec![],
            changes: vec![],
            notifications: vec![],
            hints: Bytes::new(),
            redos: vec![],
            earlier_reads: vec![],
            indexes: vec![],
            unchanged: vec![],
            holder: None,
            searches: vec![],
            weak_locks: None,
            successions: vec![],
        }
    }

    /// The latest position at which its reads of `table` are known to hold.
    pub fn read_at(&self, table: TableId) -> Position {
        self.confirmed.get(&table).copied().unwrap_or(self.snapshot)
    }

    /// The version of the catalog that it must find, if it declares a change to that.
    pub fn base(&self) -> Option<u64> {
        self.commands.iter().find_map(|command| match command {
            Command::Declare { base, .. } => Some(*base),
            _ => None,
        })
    }

    /// Whether it is only a step towards its transaction's commit: it declares a migration whose publication needs its locks.
    pub fn is_interim(&self) -> bool {
        self.commands.iter().any(|command| match command {
            Command::Declare { migration: Some(migration), .. } => {
                migration.holder.is_some() || migration.session_locks.is_some()
            }
            _ => false,
        })
    }

    /// Whether it writes rows, and does not take away more than it adds.
    pub fn needs_room(&self) -> bool {
        let changes = &self.changes;
        let size = |row: &Option<PackedRow>| row.as_ref().map_or(0, |row| row.as_bytes().len());
        let added: usize = changes.iter().map(|change| size(&change.after)).sum();
        added > 0 && added >= changes.iter().map(|change| size(&change.before)).sum()
    }

    /// Whether it leaves every row and the cluster's state as they are, whatever the leader makes of it.
    pub fn only_validates(&self) -> bool {
        // Every field is named, so that a new one cannot be overlooked here.
        let CommitRequest {
            id: _,
            snapshot: _,
            reads: _,
            searches: _,
            weak_locks: _,
            successions: _,
            confirmed: _,
            reads_any_schema: _,
            relations: _,
            commands,
            changes,
            notifications,
            hints: _,
            redos,
            earlier_reads: _,
            indexes: _,
            unchanged: _,
            holder: _,
        } = self;
        // An update that changed nothing at its snapshot may change the newer row that it is redone on.
        commands.is_empty() && changes.is_empty() && redos.is_empty() && notifications.is_empty()
    }
}

/// A change to the cluster's state.
///
/// Each names the state that it expects, so that the leader can refuse one that lost a race.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most entries have no command, and few have two")]
pub enum Command {
    /// Creates the cluster.
    Init {
        /// Tells this cluster from any other.
        id: u64,
        /// The nodes that keep the log.
        voters: Vec<Address>,
        /// How many workers to wait for before placing the shards.
        workers: u32,
    },
    /// Changes membership and placement. Only the [`Controller`](crate::Controller) makes these.
    Adjust {
        /// The version of the placement that the adjustments were worked out for.
        base: u64,
        /// Applied in order.
        adjustments: Vec<Adjustment>,
    },
    /// Moves every shard off a worker. It is refused if the others are too few to keep every replica.
    Drain(Address),
    /// Likewise, but if the others are too few, each shard is to have fewer replicas.
    Shrink(Address),
    /// Begins to replace a voter: see [`Roster`](crate::Roster).
    Vacate {
        /// The voter that is to count no more.
        old: Address,
        /// The node that is to have its seat.
        heir: Address,
    },
    /// Gives a vacant seat to its heir. The controller makes this once it sees the vacancy committed.
    Seat(Address),
    /// Edits the catalog, and perhaps starts a migration.
    Declare {
        /// The version of the catalog that the edits were bound against.
        base: u64,
        /// Take effect at once.
        edits: Vec<Edit>,
        /// What remains to be done. Its id is [`MigrationId::declared_on`] `base`.
        migration: Option<Migration>,
    },
    /// Records the progress of a backfill that is not done.
    Backfill(IndexId, Backfill),
    /// Completes a migration whose backfill is done.
    Publish(MigrationId),
    /// Undoes a migration, for the given reason.
    Abort(MigrationId, Error),
    /// Claims the draws `from..to` of a sequence, counted from zero.
    Reserve {
        /// The sequence drawn from.
        sequence: SequenceId,
        /// Must be [`ClusterState::drawn`](crate::ClusterState::drawn).
        from: u64,
        /// The first draw that is left for others.
        to: u64,
    },
    /// Sets the state of a sequence, and voids the draws that are reserved but unused.
    Restart {
        /// The sequence.
        sequence: SequenceId,
        /// What its next draw follows.
        state: weir_plan::SequenceState,
    },
    /// Lets nodes use what a newer format has. The leader makes this once every member can read that.
    RaiseFormat {
        /// The version of the placement whose members were asked.
        base: u64,
        /// The new format.
        to: Version,
    },
    /// Changes a cluster setting.
    Set(Setting),
    /// Records the progress of a bulk load.
    Load(MigrationId, Loaded),
    /// Completes a bulk load. It comes with a `Declare` that renews the table's indexes.
    Absorb(Absorption),
    /// Sets the strong locks that a transaction holds and waits for.
    Lock(LockRequest),
    /// Ends them. A commit that has this is refused if they have been taken from it.
    Unlock(CommitRequestId),
    /// Begins a term, with this entry. Nobody submits it: each voter puts it in a leader's first entry.
    Lead(Stamp),
    /// Changes a subscription to a PostgreSQL server.
    Subscription(SubscriptionId, SubscriptionCommand),
    /// Takes a table off the [unverified](crate::ClusterState::unverified_tables).
    Verified(weir_types::TableId),
    /// Says that no plan is [outdated](crate::ClusterState::has_outdated_plans) any more.
    Rebound,
    /// Has every later write wait for a worker's copy of the log: see [`ClusterState::requires_copies`](crate::ClusterState::requires_copies).
    RequireCopies,
}

impl Command {
    /// Whether its commit request needs an entry to itself, ahead of all writes. A subscription's advance does not: no
    /// other commit request can tell that it happened, and its rows must wait for slow workers as any others do.
    pub fn comes_alone(&self) -> bool {
        use SubscriptionCommand::InTerm;
        !matches!(self, Command::Subscription(_, InTerm(_, ApplierCommand::Advance { .. })))
    }
}
