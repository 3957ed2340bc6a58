//! The end of a migration: checking old rows, building and warming views, and publishing or aborting.
//!
//! Every write after the declaration has met the new constraints, and every write after a unique
//! index is complete has looked in all of it. So what holds on any one snapshot after the backfill
//! holds for good, and the check needs no lock and conflicts with nothing.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use weir_cluster::{ClusterState, Command, MigrationId};
use weir_exec::{Constraint, Page, Snapshot, Transaction};
use weir_plan::{Catalog, Edit, Found, Lookup, ObjectId};
use weir_store::Priority;
use weir_types::{Error, Position, Result, SequenceId, SqlState};

use super::Migrations;
use super::phases::predecessor;

impl Migrations {
    /// Sees through a migration whose backfill is done.
    pub(super) async fn conclude(&self, id: MigrationId) -> Result<()> {
        let step = self.0.stream.head();
        let Some(running) = step.state.migrations.get(&id) else { return Ok(()) };
        let shards = step.state.placement.shard_count();
        let snapshot = Arc::new(Background { migrations: self.clone(), at: step.position, shards });
        let room = self.0.hall.room();
        let transaction =
            Transaction::new(snapshot, step.state.catalog.clone(), room.budget().clone());
        for constraint in pending_constraints(&step.state, id) {
            let mut turn = room.turn_to_write();
            while let Err(error) = transaction.verify(&constraint, step.entry.time).await {
                match turn.wait_after(error).await {
                    Ok(()) => {}
                    Err(error) if passes(&error) => return Err(error),
                    Err(error) => return self.submit(Command::Abort(id, error)).await,
                }
            }
        }
        let catalog = &step.state.catalog;
        for edit in &running.migration.undo {
            let Edit::Remove(ObjectId::View(stand_in)) = edit else { continue };
            for reader in catalog.view(*stand_in).iter().flat_map(|view| &view.readers) {
                self.0.views.built(reader.id).await;
                if let Some(old) = predecessor(catalog, catalog, reader) {
                    self.0.views.warm(old, reader.id).await;
                }
            }
        }
        self.submit(Command::Publish(id)).await
    }
}

/// The constraints that a running migration has declared, and must check.
pub(super) fn pending_constraints(state: &ClusterState, id: MigrationId) -> Vec<Constraint> {
    let undo = &state.migrations[&id].migration.undo;
    if undo.is_empty() {
        return Vec::new();
    }
    let mut without = Catalog::clone(&state.catalog);
    without.apply(undo);
    Constraint::added(&without, &state.catalog)
}

/// Whether the error is about the moment, and not about the data.
fn passes(error: &Error) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::SNAPSHOT_TOO_OLD].contains(&error.code)
}

/// The store at one position, read when it has nothing better to do.
struct Background {
    migrations: Migrations,
    at: Position,
    shards: u16,
}

#[async_trait]
impl Snapshot for Background {
    fn shard_count(&self) -> u16 {
        self.shards
    }

    async fn lookup(&self, lookups: Vec<Lookup>) -> Result<Vec<Found>> {
        self.migrations.0.shards.lookup(self.at, lookups, Priority::Backfill).await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let pages = self.migrations.0.shards.pages(self.at, lookups, Priority::Backfill).await?;
        Ok(pages.into_iter().map(|page| Page { found: page.found, resume: page.resume }).collect())
    }

    async fn draw(&self, _: SequenceId, _: usize) -> Result<Vec<u64>> {
        Err(Error::unsupported("nextval in a constraint"))
    }

    fn random(&self) -> u64 {
        self.migrations.0.host.random()
    }
}
