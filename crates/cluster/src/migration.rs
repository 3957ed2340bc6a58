//! Migrations in progress. They live in the log, so they outlast whoever drives them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_plan::Edit;
use weir_types::IndexId;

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
    /// The edits that make the result visible.
    pub publish: Vec<Edit>,
    /// The edits that remove what was declared, should the migration fail.
    pub undo: Vec<Edit>,
    /// The worker whose open transaction will publish it, along with that transaction's writes.
    /// Without one, the cluster sees it through.
    pub holder: Option<Address>,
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
}

impl RunningMigration {
    pub(crate) fn new(migration: Migration) -> Self {
        let start = |&index| (index, Backfill::default());
        Self { backfills: migration.backfill.iter().map(start).collect(), migration }
    }

    /// Whether reads may rely on every index.
    pub fn is_backfilled(&self) -> bool {
        self.backfills.values().all(|backfill| backfill.done)
    }
}
