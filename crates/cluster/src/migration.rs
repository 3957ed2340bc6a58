//! Migrations in progress. They live in the log, so they outlast whoever drives them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_plan::{Constraint, Edit, SearchPath};
use weir_types::datetime::Zone;
use weir_types::{Error, IndexId, TableId};

use crate::{LockHolder, WorkerId};

/// The most that is kept of each text in the reason for an abort.
const MAX_REASON_BYTES: usize = 1 << 10;

/// `reason`, short enough for every node to keep. An error may quote a whole value, of any size.
pub fn abridged(reason: &Error) -> Error {
    let cut = |text: &String| match text.floor_char_boundary(MAX_REASON_BYTES) {
        end if end == text.len() => text.clone(),
        end => format!("{}...", &text[..end]),
    };
    let mut short = Error::new(reason.code, cut(&reason.message));
    (short.detail, short.hint) = (reason.detail.as_ref().map(cut), reason.hint.as_ref().map(cut));
    (short.table, short.column) = (reason.table.as_ref().map(cut), reason.column.as_ref().map(cut));
    short.constraint = reason.constraint.as_ref().map(cut);
    short
}

/// Names a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MigrationId(pub u64);

impl MigrationId {
    /// The id of a migration declared on that version of the catalog. Only one declaration can
    /// succeed on each version, so its author knows the id beforehand.
    pub fn declared_on(catalog_version: u64) -> Self {
        Self(catalog_version)
    }
}

/// The part of a schema change that cannot happen at once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// Indexes, declared but not ready, that need the rows older than they are.
    pub backfill: Vec<IndexId>,
    /// The constraints that old rows have yet to be checked against. No write that breaks one of them
    /// commits while the migration runs.
    pub constraints: Vec<Constraint>,
    /// The edits that make the result visible.
    pub publish: Vec<Edit>,
    /// The edits that remove what was declared, should the migration fail.
    pub undo: Vec<Edit>,
    /// The worker whose open transaction will publish it, along with that transaction's writes.
    /// Without one, the cluster sees it through.
    pub holder: Option<Address>,
    /// The table for which the holder is staging rows at the shards. Such a migration has no edits,
    /// and ends in an [`Absorption`].
    pub loads: Option<TableId>,
    /// Whether that load changes and removes rows, while the table's other writers are locked out. Any other only adds.
    pub is_edit: bool,
    /// The [shadows](weir_plan::Table::is_shadow) that are being filled, and are swept away unless they are named before
    /// it ends. Such a migration has no edits either.
    pub fills: Vec<TableId>,
    /// The change that cannot be made yet. Such a migration has no edits either, so that it is in nobody's way.
    pub waits: Option<Waiting>,
    /// The waiting migration whose place and id it takes.
    pub succeeds: Option<MigrationId>,
    /// The session that asked for it, in whose name the cluster takes its locks.
    pub pid: i32,
    /// The advisory locks of that session, if it has any and has left this to the cluster. It is published only while
    /// those are held. A successor inherits them.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub session_locks: Option<LockHolder>,
    /// What the cluster runs again if it has to step back for a transaction. A successor inherits them.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub statements: Vec<WaitingStatement>,
    /// The storage of the indexes that it had built when it stepped back. They are kept for its next try, so a successor
    /// inherits these too.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub spare_indexes: Vec<IndexId>,
    /// The worker that is filling its tables for the cluster. Another takes over only once that has been down for a lease.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub filler: Option<WorkerId>,
}

impl Migration {
    /// Its id, if it is declared on that version of the catalog.
    pub fn id(&self, catalog_version: u64) -> MigrationId {
        self.succeeds.unwrap_or(MigrationId::declared_on(catalog_version))
    }

    /// The statements that the cluster is to run for it, if it is waiting.
    pub fn statements_to_run(&self) -> Option<&[WaitingStatement]> {
        let lone = self.waits.as_ref()?.statement.as_deref();
        Some(lone.map_or(&self.statements[..], std::slice::from_ref)).filter(|it| !it.is_empty())
    }

    /// Whether it only waits, and nothing queues behind it.
    pub fn is_out_of_the_way(&self) -> bool {
        self.fills.is_empty() && self.waits.as_ref().is_some_and(|it| it.tables.is_empty())
    }

    /// Takes over what outlasts a try.
    pub(crate) fn inherit(&mut self, predecessor: &Migration) {
        self.session_locks = predecessor.session_locks;
        if self.statements.is_empty() {
            self.statements.clone_from(&predecessor.statements);
        }
        if self.spare_indexes.is_empty() {
            self.spare_indexes.clone_from(&predecessor.spare_indexes);
        }
    }
}

/// A change that is waiting for open transactions, or for loads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// The names of what it will make or change.
    pub objects: String,
    /// The tables that it will alter. If it has waited for a load, each new `COPY` into those queues behind it.
    pub tables: Vec<TableId>,
    /// The statement, if it is left to the cluster to run. Otherwise the holder aborts this when its wait is over.
    pub statement: Option<Box<WaitingStatement>>,
    /// The running migration whose publication it is that waits, if any.
    pub publication: Option<MigrationId>,
}

/// A DDL statement that the cluster runs. It is bound only when its turn has come, since those that it waits for may change the schema too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingStatement {
    /// As its client wrote it.
    pub text: String,
    /// The time zone of its session.
    pub zone: Zone,
    /// The role and the search path of its session.
    pub path: SearchPath,
}

/// How far a bulk load has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loaded {
    /// The rows staged.
    pub rows: u64,
    /// The recent rate.
    pub rows_per_second: u64,
    /// Whether it is being checked for publication. The loads of a table take turns at that, since
    /// each one's rows void the others' checks.
    pub closing: bool,
}

/// Adds the staged rows of a bulk load to its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absorption {
    /// The load.
    pub id: MigrationId,
    /// How many chunks of records were staged in each shard. A replica with fewer must copy the shard again.
    pub chunks: Vec<u64>,
    /// The version of the placement in which a majority of each shard's replicas have them durably.
    pub placement: u64,
    /// The workers that may lack some, so that what they have reported counts no more.
    pub doubted: Vec<WorkerId>,
    /// How many of each shard's chunks are of the primary key, if that is told. A replica that has all those lacks no row.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub table_chunks: Vec<u64>,
}

/// How far the backfill of one index has come. The counts are estimates, for people to watch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backfill {
    /// The rows of the table that the slowest worker has covered.
    pub rows: u64,
    /// All the rows of the table, once there is enough to go by.
    pub expected_rows: Option<u64>,
    /// The recent rate.
    pub rows_per_second: u64,
    /// Whether reads may rely on the index. A replica that still lacks rows declines them.
    pub done: bool,
}

/// A migration that is declared, and neither published nor aborted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunningMigration {
    /// What was declared.
    pub migration: Migration,
    /// The progress of each index being built.
    pub backfills: BTreeMap<IndexId, Backfill>,
    /// Its progress, if it is a load or fills a table.
    pub loaded: Loaded,
}

impl RunningMigration {
    pub(crate) fn new(migration: Migration) -> Self {
        let start = |&index| (index, Backfill::default());
        let backfills = migration.backfill.iter().map(start).collect();
        Self { backfills, migration, loaded: Loaded::default() }
    }

    /// Whether reads may rely on every index.
    pub fn is_backfilled(&self) -> bool {
        self.backfills.values().all(|backfill| backfill.done)
    }
}
