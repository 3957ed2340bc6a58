//! The cluster's state: a function of a prefix of the log, the same on every node.
//!
//! The leader calls [`ClusterState::check`] before it appends a command; applying a checked
//! command cannot fail.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_plan::{Catalog, Constraint, Edit, Object, ObjectId, Sequence, SequenceState, SharedMap};
use weir_types::{Error, IndexId, Result, SequenceId, SqlState, TableId};

use crate::{
    Absorption, Adjustment, Backfill, Command, Course, Entry, Lineage, Memberships, MigrationId,
    NewsQuorum, Placement, Roster, RunningMigration, Stamp, StrongLocks, Subscriptions, abridged,
};

/// The first format in which writes can [wait for a copy](ClusterState::requires_copies).
pub const FORMAT_OF_HOLDERS: Version = Version(5);

/// How many migrations keep their outcome, for the statements that wait on them.
const OUTCOMES_REMEMBERED: usize = 256;
/// How many dropped sequences keep their count of draws.
const DROPPED_SEQUENCES_REMEMBERED: usize = 256;

/// How many epochs are remembered after their terms have been forgotten.
const EPOCHS_REMEMBERED: usize = 4096;

/// About what a command copies of the state at the least, and what one edit copies of the catalog's maps.
const COMMAND_BYTES: usize = 1 << 10;
const EDIT_BYTES: usize = 12 << 10;
/// About what a change to one key copies of a map that versions share.
const PATH_BYTES: usize = 4 << 10;
/// About what an object takes in all of those maps. However many the edits, they copy no more than that.
const OBJECT_BYTES: usize = 256;
/// About what an entry takes in a map or a list that is copied whole.
const ITEM_BYTES: usize = 32;

/// Everything that the log says, except rows. The default is the state before the first entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ClusterState {
    /// Tells this cluster from any other. `None` until `weir init`.
    pub id: Option<u64>,
    /// The newest format that a node may write in.
    pub format: Version,
    /// Tables, indexes, views and sequences.
    pub catalog: Arc<Catalog>,
    /// The nodes that keep the log.
    pub voters: Arc<Roster>,
    /// The terms that the log was written in.
    pub lineage: Arc<Lineage>,
    /// Members and shards.
    pub placement: Arc<Placement>,
    /// Migrations in progress.
    pub migrations: BTreeMap<MigrationId, Arc<RunningMigration>>,
    /// The strong locks on relations.
    pub locks: Arc<StrongLocks>,
    /// Settings of the whole cluster.
    pub settings: Settings,
    /// The PostgreSQL servers that it follows.
    pub subscriptions: Arc<Subscriptions>,
    /// Of the migrations that ended last, newest first: why each was aborted, or that it was published.
    outcomes: Arc<VecDeque<(MigrationId, Option<Arc<Error>>)>>,
    /// The sequences that were dropped last, newest first.
    dropped_sequences: Arc<VecDeque<SequenceId>>,
    drawn: SharedMap<SequenceId, u64>,
    restarts: SharedMap<SequenceId, u64>,
    /// How often any sequence has been restarted, or altered.
    pub all_restarts: u64,
    courses: SharedMap<SequenceId, Course>,
    /// The tables whose indexes, constraints and cached views release 0.2 may have left wrong, until they have been verified.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub unverified_tables: Arc<BTreeSet<TableId>>,
    /// Who has been a member.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub memberships: Arc<Memberships>,
    /// The epochs of the terms that `lineage` has forgotten, newest first.
    #[serde(default, with = "weir_format::Since::<3>")]
    earlier_epochs: Arc<VecDeque<u64>>,
    /// Whether the views and defaults that release 0.2 made have yet to be bound again.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub has_outdated_plans: bool,
    #[serde(default, with = "weir_format::Since::<3>")]
    pub(crate) grants: crate::grants::LockGrants,
    /// The workers of which half must hear of a change of the schema. It changes only with the placement's version.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub news_quorum: Option<Arc<NewsQuorum>>,
    /// The storage of each index that [spreads its NULLs](Self::spreads_nulls).
    #[serde(default, with = "weir_format::Since::<5>")]
    pub spread_indexes: Arc<BTreeSet<IndexId>>,
    /// Whether a write is acknowledged, and enters the stream, only once a worker has synced it too.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub requires_copies: bool,
}

/// Settings of the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How stale a read may be, unless its connection says otherwise.
    pub max_staleness: Duration,
    /// How long a worker may stay down before its shards go to others.
    pub give_up_after: Duration,
    /// The most rows of its table that the backfill of an index may cover in a second.
    pub max_backfill_rate: Option<NonZeroU32>,
    /// Whether transactions are `READ COMMITTED`, unless they or their sessions say otherwise.
    pub is_read_committed: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_staleness: Duration::from_secs(1),
            give_up_after: Duration::from_secs(60),
            max_backfill_rate: None,
            is_read_committed: false,
        }
    }
}

/// A new value for one of the [`Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// See [`Settings::max_staleness`].
    MaxStaleness(Duration),
    /// See [`Settings::give_up_after`].
    GiveUpAfter(Duration),
    /// See [`Settings::max_backfill_rate`].
    MaxBackfillRate(Option<NonZeroU32>),
    /// See [`Settings::is_read_committed`].
    ReadCommitted(bool),
}

impl ClusterState {
    /// Whether it has left the format of release 0.2. Entries before that are applied as that release did.
    pub(crate) fn has_left_first_format(&self) -> bool {
        self.format > Version::FIRST
    }

    /// How many values of a sequence have been reserved.
    pub fn drawn(&self, sequence: SequenceId) -> u64 {
        self.drawn.get(&sequence).copied().unwrap_or(0)
    }

    /// The values of a sequence's latest draws.
    pub fn course(&self, sequence: SequenceId) -> Option<&Course> {
        self.courses.get(&sequence)
    }

    /// The state of a sequence, once all the draws that are reserved have been made.
    pub fn sequence_state(&self, sequence: SequenceId) -> Option<SequenceState> {
        Some(self.course(sequence)?.state_before(self.drawn(sequence)))
    }

    /// How often a sequence has been restarted. A reservation is good only until this changes.
    pub fn restarts(&self, sequence: SequenceId) -> u64 {
        self.restarts.get(&sequence).copied().unwrap_or(0)
    }

    /// Whether [`drawn`](Self::drawn) is true of a sequence. A transaction that began before one was
    /// dropped may go on drawing from it, for as long as this holds.
    pub fn knows_draws_of(&self, sequence: SequenceId) -> bool {
        self.catalog.sequence(sequence).is_some() || self.dropped_sequences.contains(&sequence)
    }

    /// Whether a migration was published, or else why it was aborted. `None` proves neither: it is
    /// still running, or ended long ago.
    pub fn outcome(&self, id: MigrationId) -> Option<Result<(), &Error>> {
        let (_, reason) = self.outcomes.iter().find(|(ended, _)| *ended == id)?;
        Some(reason.as_deref().map_or(Ok(()), Err))
    }

    /// Why a recent migration was aborted, if it was.
    pub fn abort_reason(&self, id: MigrationId) -> Option<&Error> {
        self.outcome(id)?.err()
    }

    /// Whether `command` may be appended now. One that lost a race gets `40001`.
    pub fn check(&self, command: &Command) -> Result<()> {
        match command {
            Command::Init { .. } if self.id.is_some() => {
                Err(Error::new(SqlState::DUPLICATE_OBJECT, "the cluster exists already"))
            }
            Command::Init { workers: 0, .. } => {
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "a cluster needs a worker"))
            }
            Command::Init { .. } => Ok(()),
            Command::Lead(_) => expect(false, "only an election begins a term"),
            _ if self.id.is_none() => Err(not_ready("the cluster has not been created")),
            Command::Adjust { base, adjustments } => {
                // Loads, backfills and checks of constraints keep count by shard.
                let is_in_the_way =
                    adjustments.contains(&Adjustment::Split) && self.has_migration_at_work();
                expect(!is_in_the_way, "a migration is running")?;
                expect(*base == self.placement.version, "the placement has changed")
            }
            Command::RaiseFormat { base, to } => {
                expect(*to > self.format, "the format has been raised")?;
                expect(*base == self.placement.version, "the placement has changed")
            }
            Command::RequireCopies => {
                expect(self.format >= FORMAT_OF_HOLDERS, "the format has yet to be raised")
            }
            Command::Drain(address) => self.placement.check_drain(address),
            Command::Shrink(address) => self.placement.check_shrink(address),
            Command::Vacate { heir, .. } if self.placement.worker_located_at(heir).is_some() => {
                Err(Error::new(SqlState::DUPLICATE_OBJECT, format!("{heir} is a worker")))
            }
            Command::Vacate { old, heir } => self.voters.check_vacate(old, heir),
            Command::Seat(heir) => expect(self.voters.heir() == Some(heir), "the seat is taken"),
            Command::Declare { .. } if !self.placement.is_placed() => {
                Err(not_ready("the cluster is waiting for its workers"))
            }
            Command::Declare { base, .. } => {
                expect(*base == self.catalog.version(), "the catalog has changed")
            }
            Command::Backfill(index, _) => {
                expect(self.is_backfilling(*index), "the backfill is over")
            }
            Command::Publish(id) => {
                expect(self.migration(*id)?.is_backfilled(), "the backfill is not complete")
            }
            Command::Abort(id, _) => self.migration(*id).map(|_| ()),
            Command::Reserve { sequence, from, to } => {
                expect(self.knows_draws_of(*sequence), "the sequence has been dropped")?;
                expect(*from == self.drawn(*sequence) && from < to, "the sequence has moved on")
            }
            Command::Restart { sequence, .. } => {
                expect(self.knows_draws_of(*sequence), "the sequence has been dropped")
            }
            Command::Set(_) | Command::Verified(_) | Command::Rebound => Ok(()),
            Command::Subscription(id, command) => {
                self.subscriptions.check(*id, command, &self.catalog)
            }
            Command::Lock(request) => expect(self.locks.admits(request), "the lock is taken"),
            Command::Unlock(owner) => {
                expect(self.locks.of(*owner).is_some(), "the transaction has lost its locks")
            }
            Command::Load(id, loaded) => {
                self.migration(*id)?;
                expect(
                    !loaded.closing || self.closing_rival(*id).is_none(),
                    "another load is being published",
                )
            }
            Command::Absorb(Absorption { id, placement, .. }) => {
                self.migration(*id)?;
                expect(*placement == self.placement.version, "the placement has changed")
            }
        }
    }

    /// Another load into the same table as `id` that is being checked for publication.
    pub fn closing_rival(&self, id: MigrationId) -> Option<MigrationId> {
        let table = self.migrations.get(&id).and_then(|running| running.migration.loads);
        let mut closing = self.migrations.iter().filter(|(_, running)| running.loaded.closing);
        closing.find(|(other, it)| **other != id && it.migration.loads == table).map(|it| *it.0)
    }

    /// Whether this log is known to have been through `epoch`. Of two that each have an epoch which the other
    /// lacks, only the clocks say which is the newer.
    pub fn has_epoch(&self, epoch: u64) -> bool {
        self.lineage.has_epoch(epoch) || self.earlier_epochs.contains(&epoch)
    }

    /// Whether a migration is waiting for open transactions or for loads.
    pub fn is_waiting(&self, id: MigrationId) -> bool {
        // Each waiting statement asks this at each entry, and must not look at all the others.
        let own = self.migrations.get(&id).map(|running| &running.migration);
        let mut waits = self.migrations.values().filter_map(|it| it.migration.waits.as_ref());
        own.is_some_and(|it| it.waits.is_some() && it.fills.is_empty())
            || waits.any(|it| it.publication == Some(id))
    }

    /// Whether a migration can keep its statements, its spare indexes and its filler in the log.
    pub fn can_resume_migrations(&self) -> bool {
        self.format >= Version(5)
    }

    /// The storage of the indexes that are kept for migrations which have stepped back.
    pub fn spare_indexes(&self) -> impl Iterator<Item = IndexId> {
        self.migrations.values().flat_map(|it| it.migration.spare_indexes.iter().copied())
    }

    /// The constraints that are being added, each with its migration.
    pub fn pending_constraints(&self) -> impl Iterator<Item = (MigrationId, &Constraint)> {
        let all = self.migrations.iter();
        all.flat_map(|(&id, running)| running.migration.constraints.iter().map(move |c| (id, c)))
    }

    /// The running bulk loads, each with its table.
    pub fn loads(&self) -> impl Iterator<Item = (MigrationId, TableId)> {
        self.migrations.iter().filter_map(|(&id, running)| Some((id, running.migration.loads?)))
    }

    /// The progress of `index`, until its migration ends.
    pub fn backfill(&self, index: IndexId) -> Option<Backfill> {
        self.migrations.values().find_map(|running| running.backfills.get(&index)).copied()
    }

    /// Whether any migration is doing more than wait for its turn.
    pub(crate) fn has_migration_at_work(&self) -> bool {
        let only_waits = |it: &crate::Migration| it.waits.is_some() && it.fills.is_empty();
        !self.migrations.values().all(|running| only_waits(&running.migration))
    }

    /// Whether `index` is declared, and reads cannot rely on it yet.
    pub fn is_backfilling(&self, index: IndexId) -> bool {
        self.backfill(index).is_some_and(|backfill| !backfill.done)
    }

    /// About how much memory this state, the one after `entry`, does not share with the one before.
    pub fn bytes_added_by(&self, entry: &Entry) -> usize {
        let copied = |command: &Command| match command {
            // What a migration will publish or undo is counted when it is declared.
            Command::Declare { edits, migration, .. } => {
                let later = migration.as_ref().map_or(0, |it| it.publish.len().max(it.undo.len()));
                let whole = EDIT_BYTES + self.catalog.object_count() * OBJECT_BYTES;
                (edits.len() * EDIT_BYTES).min(whole) + (later * EDIT_BYTES).min(whole)
            }
            Command::Abort(..) => EDIT_BYTES,
            Command::Lock(_) | Command::Unlock(_) => {
                let requests = self.locks.all().iter();
                requests
                    .map(|it| (1 + it.held.ids().chain(it.wanted.ids()).count()) * ITEM_BYTES)
                    .sum()
            }
            Command::Publish(_) => self.outcomes.len() * ITEM_BYTES,
            Command::Reserve { .. } => PATH_BYTES,
            Command::Restart { .. } => 3 * PATH_BYTES,
            Command::Adjust { .. } | Command::Drain(_) | Command::Shrink(_) => {
                let shards = usize::from(self.placement.shard_count());
                (self.placement.workers.len() + shards) * 4 * ITEM_BYTES
            }
            _ => 0,
        };
        entry.commands.iter().map(|command| COMMAND_BYTES + copied(command)).sum()
    }

    /// Moves to the state after `entry`.
    pub fn apply(&mut self, entry: &Entry) {
        entry.commands.iter().for_each(|command| self.apply_command(command));
    }

    /// Applies a command that has passed [`check`](Self::check).
    pub fn apply_command(&mut self, command: &Command) {
        match command {
            Command::Init { id, voters, workers } => {
                self.id = Some(*id);
                self.placement = Arc::new(Placement::new(*workers));
                self.voters = Arc::new(Roster::founding(voters));
            }
            Command::Adjust { adjustments, .. } => self.adjust(adjustments),
            Command::RaiseFormat { to, .. } => self.raise_format(*to),
            Command::RequireCopies => self.requires_copies = true,
            Command::Rebound => self.has_outdated_plans = false,
            Command::Verified(table) => {
                _ = Arc::make_mut(&mut self.unverified_tables).remove(table)
            }
            Command::Drain(address) => Arc::make_mut(&mut self.placement).drain(address),
            Command::Shrink(address) => Arc::make_mut(&mut self.placement).shrink(address),
            Command::Lead(start) => self.begin_term(*start),
            Command::Vacate { old, heir } => Arc::make_mut(&mut self.voters).vacate(old, heir),
            Command::Seat(_) => Arc::make_mut(&mut self.voters).seat_heir(),
            Command::Declare { base, edits, migration } => {
                self.edit(edits);
                migration.iter().for_each(|it| self.begin_migration(it.id(*base), it.clone()));
            }
            Command::Backfill(index, progress) => {
                let running =
                    self.migrations.values_mut().find(|m| m.backfills.contains_key(index));
                let running = Arc::make_mut(running.expect("the command was checked"));
                running.backfills.insert(*index, *progress);
            }
            Command::Publish(id) => {
                let running = self.migrations.remove(id).expect("the command was checked");
                self.edit(&running.migration.publish);
                self.remember_outcome(*id, None);
            }
            Command::Abort(id, reason) => {
                let running = self.migrations.remove(id).expect("the command was checked");
                self.edit(&running.migration.undo);
                self.remember_outcome(*id, Some(Arc::new(abridged(reason))));
            }
            Command::Reserve { sequence, to, .. } => {
                self.drawn.insert(*sequence, *to);
            }
            Command::Restart { sequence, state } => {
                self.begin_course(self.courses[sequence].sequence.clone(), *state);
            }
            Command::Load(id, loaded) => {
                let running = self.migrations.get_mut(id).expect("the command was checked");
                Arc::make_mut(running).loaded = *loaded;
            }
            Command::Absorb(Absorption { id, doubted, .. }) => {
                self.migrations.remove(id);
                if !doubted.is_empty() {
                    Arc::make_mut(&mut self.placement).doubt(doubted);
                }
            }
            Command::Subscription(id, command) => {
                Arc::make_mut(&mut self.subscriptions).apply(*id, command);
            }
            Command::Lock(request) => self.lock(request),
            Command::Unlock(owner) => Arc::make_mut(&mut self.locks).remove(*owner),
            Command::Set(Setting::MaxStaleness(value)) => self.settings.max_staleness = *value,
            Command::Set(Setting::GiveUpAfter(value)) => self.settings.give_up_after = *value,
            Command::Set(Setting::ReadCommitted(is)) => self.settings.is_read_committed = *is,
            Command::Set(Setting::MaxBackfillRate(rate)) => self.settings.max_backfill_rate = *rate,
        }
        let has_roll = self.has_left_first_format() && self.news_quorum.is_none();
        if has_roll && changes_members(command) {
            Arc::make_mut(&mut self.memberships).record(&self.placement);
        }
        self.settle_doubt();
    }

    fn adjust(&mut self, adjustments: &[Adjustment]) {
        let placement = Arc::make_mut(&mut self.placement);
        placement.adjust(adjustments, self.format);
        for adjustment in adjustments {
            if let Adjustment::NewsQuorum(quorum) = adjustment {
                self.news_quorum = Some(quorum.clone().into());
            }
        }
        self.news_quorum.as_ref().inspect(|_| placement.introduce_all());
    }

    fn raise_format(&mut self, to: Version) {
        if std::mem::replace(&mut self.format, to) == Version::FIRST {
            self.unverified_tables = Arc::new(self.tables_to_verify().collect());
            self.has_outdated_plans = self.catalog.object_count() > 0;
            Arc::make_mut(&mut self.catalog).raise_format();
            self.memberships = Arc::new(Memberships::inferred(self));
        }
    }

    fn begin_migration(&mut self, id: MigrationId, mut migration: crate::Migration) {
        if let Some(predecessor) = self.migrations.get(&id) {
            migration.inherit(&predecessor.migration);
        }
        self.migrations.insert(id, Arc::new(RunningMigration::new(migration)));
    }

    fn lock(&mut self, request: &crate::LockRequest) {
        if self.has_left_first_format() {
            self.grants.add(request, &self.locks, &self.catalog);
        }
        Arc::make_mut(&mut self.locks).set(request);
    }

    fn begin_term(&mut self, start: Stamp) {
        if start.term.epoch() != self.lineage.term().epoch() && self.placement.is_placed() {
            let placement = Arc::make_mut(&mut self.placement);
            placement.begin_epoch();
            if let Some(quorum) = &mut self.news_quorum {
                placement.introduce_all();
                Arc::make_mut(quorum).begin_epoch(placement.version);
            }
        }
        let forgotten = Arc::make_mut(&mut self.lineage).begin(start);
        if let Some(epoch) = forgotten.filter(|_| self.has_left_first_format()) {
            let epochs = Arc::make_mut(&mut self.earlier_epochs);
            epochs.truncate(EPOCHS_REMEMBERED - 1);
            epochs.push_front(epoch);
        }
    }

    fn remember_outcome(&mut self, id: MigrationId, reason: Option<Arc<Error>>) {
        let outcomes = Arc::make_mut(&mut self.outcomes);
        outcomes.truncate(OUTCOMES_REMEMBERED - 1);
        outcomes.push_front((id, reason));
    }

    fn begin_course(&mut self, sequence: Arc<Sequence>, state: SequenceState) {
        let id = sequence.id;
        if self.courses.contains_key(&id) {
            *self.restarts.entry(id).or_default() += 1;
            self.all_restarts += 1;
            // A reservation that is on its way must fail, or it would waste the first values.
            *self.drawn.entry(id).or_default() += 1;
        }
        let course = Course { first: self.drawn(id), state, sequence };
        self.courses.insert(id, course);
    }

    /// Has the draws of a sequence that has been made or altered go by its `new` definition.
    fn follow_sequence(&mut self, new: &Arc<Sequence>) {
        let state = match self.course(new.id).filter(|old| old.sequence.restart == new.restart) {
            None => new.first_state(),
            Some(old) if old.sequence.steps_like(new) => return,
            Some(old) if old.can_follow(new, self.drawn(new.id)) => {
                let course = Course { sequence: new.clone(), ..*old };
                return drop(self.courses.insert(new.id, course));
            }
            Some(old) => old.state_before(self.drawn(new.id)),
        };
        let last_value = state.last_value.clamp(new.min, new.max);
        self.begin_course(new.clone(), SequenceState { last_value, ..state });
    }

    fn edit(&mut self, edits: &[Edit]) {
        for edit in edits {
            match edit {
                Edit::Put(Object::Sequence(sequence)) => self.follow_sequence(sequence),
                // A rewrite takes the constraints of the old table on trust.
                Edit::Put(Object::Table(table))
                    if table.is_shadow && !self.unverified_tables.is_empty() =>
                {
                    Arc::make_mut(&mut self.unverified_tables).insert(table.id);
                }
                _ => {}
            }
        }
        let removed = edits.iter().filter_map(|edit| match edit {
            Edit::Remove(ObjectId::Sequence(id)) => self.catalog.sequence(*id).map(|_| *id),
            _ => None,
        });
        let removed = Vec::from_iter(removed);
        self.edit_catalog(edits);
        for id in removed.into_iter().filter(|&id| self.catalog.sequence(id).is_none()) {
            let dropped = Arc::make_mut(&mut self.dropped_sequences);
            dropped.push_front(id);
            if dropped.len() > DROPPED_SEQUENCES_REMEMBERED {
                let forgotten = dropped.pop_back().expect("there are many");
                self.drawn.remove(&forgotten);
                self.restarts.remove(&forgotten);
                self.courses.remove(&forgotten);
            }
        }
    }

    fn migration(&self, id: MigrationId) -> Result<&RunningMigration> {
        self.migrations.get(&id).map(Arc::as_ref).ok_or_else(|| lost_race("the migration is over"))
    }
}

fn changes_members(command: &Command) -> bool {
    use Adjustment::{Join, JoinDrained, Remove};
    match command {
        Command::Adjust { adjustments, .. } => {
            adjustments.iter().any(|it| matches!(it, Join(..) | JoinDrained(..) | Remove(_)))
        }
        Command::Drain(_) | Command::Shrink(_) | Command::RaiseFormat { .. } => true,
        _ => false,
    }
}

pub(crate) fn expect(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(lost_race(otherwise)) }
}

fn lost_race(message: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}

fn not_ready(message: &str) -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, message)
}
