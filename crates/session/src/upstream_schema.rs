//! A strict statement is bound by its upstream's schema as that was when it was sent.
//!
//! A run waits for the upstream's barrier, and then binds again. But an error of binding and the description of a prepared
//! statement reach the client before any run, so they wait for that barrier too. The run then has it already.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_plan::{Catalog, LockMode, ObjectId};
use weir_txn::followed::FollowedTables;
use weir_txn::statement::Binding;
use weir_types::{Position, Result};
use weir_upstream::Freshness;

use crate::Session;

/// A description waits no longer than this. If it turns out to be old, its client is told to prepare the statement again.
const DESCRIPTION_PATIENCE: Duration = Duration::from_secs(1);

/// Whether `text`, which is in lower case, has `name` as a word.
fn mentions(text: &str, name: &str) -> bool {
    let (name, is_of_word) = (name.to_lowercase(), |c: char| c.is_alphanumeric() || c == '_');
    text.match_indices(&name).any(|(at, _)| {
        !text[..at].ends_with(is_of_word) && !text[at + name.len()..].starts_with(is_of_word)
    })
}

impl Session {
    /// Waits for the followed tables that `text` mentions, after it has failed to bind to `catalog`. Gives a position that has
    /// their schemas, if its catalog is another. Fails as a read of those tables would.
    pub(crate) async fn await_schemas_in(
        &mut self,
        text: &str,
        catalog: &Catalog,
    ) -> Result<Option<Position>> {
        let state = self.worker.stream().head().state.clone();
        let own = state
            .subscriptions
            .iter()
            .filter(|(_, it)| it.definition.database == self.path().database);
        let text = text.to_lowercase();
        let views = catalog.views().filter(|it| !it.materialized && mentions(&text, &it.name));
        let beneath = Vec::from_iter(
            views.flat_map(|it| catalog.views_from(it)).flat_map(|it| it.uses.iter().copied()),
        );
        let mut tables = FollowedTables::default();
        for (id, subscription) in own {
            let made = catalog.followed_by(id).filter(|(table, _)| {
                mentions(&text, &table.name) || beneath.contains(&ObjectId::Table(table.id))
            });
            let made = made.map(|(table, _)| (ObjectId::Table(table.id), LockMode::AccessShare));
            FollowedTables::of(&made.collect(), catalog).inspect(|it| tables.add(it));
            // Some may have stopped before they could be made.
            let is_unmade =
                |name: &&Arc<str>| catalog.followed_by(id).all(|(_, it)| it.name != **name);
            let own_name =
                |name: &str| name.rsplit('.').next().unwrap_or(name).trim_matches('"').to_owned();
            let listed = subscription.unreadable.keys().filter(|it| mentions(&text, &own_name(it)));
            tables.add(&FollowedTables::named(id, listed.filter(is_unmade).cloned()));
        }
        if tables.subscriptions().next().is_none() {
            return Ok(None);
        }
        self.await_schemas(&tables, catalog).await
    }

    /// Waits a moment for those of a statement that is about to be described. Says whether it should be bound again.
    pub(crate) async fn await_schemas_of(&mut self, binding: &Binding) -> bool {
        let head = self.worker.stream().head().outline();
        let is_live = |id| head.state.subscriptions.get(id).is_some_and(|it| !it.is_failing);
        let tables = binding.followed.as_ref().filter(|tables| tables.subscriptions().all(is_live));
        let Some(tables) = tables.filter(|_| !binding.reads_materialized_view) else {
            return false;
        };
        let schemas = self.await_schemas(tables, &binding.catalog);
        matches!(timeout(DESCRIPTION_PATIENCE, schemas).await, Ok(Ok(Some(_))))
    }

    async fn await_schemas(
        &mut self,
        tables: &FollowedTables,
        known: &Catalog,
    ) -> Result<Option<Position>> {
        let has_lsn = self.settings.current.after_lsn.is_some();
        if !self.are_tables_strict() && !has_lsn || self.past().is_some() {
            return Ok(None);
        }
        let (guard, mut floor) = (self.fresh_guard(), Position(0));
        for id in Vec::from_iter(tables.subscriptions()) {
            floor = guard.run(self.prove_lsn(id, floor)).await?;
            let (least, freshness) = match self.barrier(id) {
                Some(barrier) => (floor.max(barrier), Freshness::Proved),
                None if has_lsn => (floor, Freshness::Proved),
                None => (floor, Freshness::Latest),
            };
            // A table that is being copied again has its old columns until it is readable.
            floor = guard
                .run(self.worker.upstreams().await_readable((tables, id), least, freshness))
                .await?;
            if freshness == Freshness::Latest {
                self.proofs.add_barrier(id, floor);
            }
        }
        let head = self.worker.stream().head();
        Ok((head.state.catalog.version() != known.version()).then_some(head.position))
    }
}
