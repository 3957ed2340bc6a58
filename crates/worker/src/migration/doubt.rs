//! A write that breaks only a constraint which is not yet published waits to see whether it will be.
//!
//! So a migration that is aborted has failed no write, and one that is published has let none through.

use weir_cluster::{ClusterState, MigrationId};
use weir_exec::Constraint;
use weir_plan::Catalog;
use weir_types::{Error, Result};

use super::Migrations;
use super::commit::harmless;
use super::conclude::pending_constraints;

impl Migrations {
    /// Whether a write that met `error` under `catalog` might succeed once migrations have ended.
    pub fn casts_doubt_on(&self, error: &Error, catalog: &Catalog) -> bool {
        let state = &self.0.stream.head().state;
        is_violation(error)
            && (state.catalog.version() != catalog.version() || author(error, state).is_some())
    }

    /// Waits for the end of the migration, as of `state`, whose constraint `error` is about. Says
    /// whether there was one.
    pub async fn outlast(&self, error: &Error, state: &ClusterState) -> Result<bool> {
        let Some(id) = author(error, state) else { return Ok(false) };
        self.end_of(id).await.map(|_| true).map_err(harmless)
    }
}

fn is_violation(error: &Error) -> bool {
    error.code.as_str().starts_with("23")
}

fn author(error: &Error, state: &ClusterState) -> Option<MigrationId> {
    let table = state.catalog.table_named(error.table.as_ref()?)?;
    let is_broken = |constraint: &Constraint| {
        let (named, name) = match constraint {
            _ if constraint.table() != table.id => return false,
            Constraint::NotNull(_, column) => (&error.column, &table.columns[*column].name),
            Constraint::Check(_, check) => (&error.constraint, &check.name),
            Constraint::ForeignKey(_, key) => (&error.constraint, &key.name),
            Constraint::Unique(index) => (&error.constraint, &index.name),
        };
        named.as_ref() == Some(name)
    };
    state
        .migrations
        .keys()
        .copied()
        .find(|&id| pending_constraints(state, id).iter().any(is_broken))
}
