//! Checks a migration's constraints against the old rows: each shard where it is, at a backfill's pace.
//!
//! Every write after the declaration has met the new constraints, and every write after a unique
//! index is complete has looked in all of it. So what holds of a shard on any one snapshot after the
//! backfill holds for good, and the check needs no lock and conflicts with nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_cluster::{MigrationId, WorkerId, abridged};
use weir_exec::{Page, Snapshot, Transaction};
use weir_log::Step;
use weir_net::{Request, Work};
use weir_plan::{Catalog, Constraint, Index, Lookup, Prefix, Range, Target};
use weir_store::Priority;
use weir_txn::follow::cut_off;
use weir_types::{Error, IndexId, Position, Result, ShardId, SqlState, TableId};

use crate::Migrations;

/// A check that yields to clients may take very long. One whose worker goes down is not waited for.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3600);
const POLL: Duration = Duration::from_millis(200);

/// Asks a worker to check a migration's constraints for one shard, at `since` or later.
#[derive(Serialize, Deserialize)]
struct Check {
    id: MigrationId,
    since: Position,
    shard: ShardId,
}

impl Request for Check {
    const METHOD: &'static str = "migration.check";
    type Reply = Result<()>;
}

impl Migrations {
    pub(crate) fn serve_checks(&self) {
        let this = self.clone();
        let shorten = |error| abridged(&error);
        self.0.endpoint.serve(move |check: Check| this.clone().check_shard(check).map_err(shorten));
    }

    /// Has the constraints of a migration checked for every shard, unless it is called off. Fails with the error of a
    /// row that breaks one.
    pub(crate) async fn check_shards(&self, id: MigrationId) -> Result<()> {
        let checked = Mutex::new(BTreeSet::new());
        // A worker that is up may still be out of this one's reach, and then another replica must do.
        let failures = Mutex::new(BTreeMap::<WorkerId, u32>::new());
        loop {
            let step = self.0.stream.head();
            if !step.state.migrations.contains_key(&id) {
                return Ok(());
            }
            let placement = &step.state.placement;
            let mut left: BTreeMap<Option<WorkerId>, Vec<ShardId>> = BTreeMap::new();
            for (shard, _) in placement.shards().filter(|(s, _)| !checked.lock().contains(s)) {
                let replicas = placement.live_replicas(shard);
                let home = replicas.min_by_key(|worker| failures.lock().get(worker).copied());
                left.entry(home).or_default().push(shard);
            }
            let in_turn = async |(home, shards): (Option<WorkerId>, Vec<ShardId>)| {
                let Some(home) = home else { return Ok(()) };
                for shard in shards {
                    match self.ask(&step, home, Check { id, since: step.position, shard }).await {
                        Ok(()) => checked.lock().insert(shard),
                        Err(error) if passes(&error) => {
                            *failures.lock().entry(home).or_default() += 1;
                            break;
                        }
                        Err(error) => return Err(error),
                    };
                }
                Ok(())
            };
            try_join_all(left.into_iter().map(in_turn)).await?;
            if checked.lock().len() == usize::from(placement.shard_count()) {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn ask(&self, step: &Step, worker: WorkerId, check: Check) -> Result<()> {
        let address = step.state.placement.address(worker);
        let down = async {
            while self.0.stream.head().state.placement.is_up(worker) {
                sleep(POLL).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.0.endpoint.call(address, check, CHECK_TIMEOUT) => {
                reply.unwrap_or_else(|_| Err(cut_off()))
            }
            () = down => Err(cut_off()),
        }
    }

    async fn check_shard(self, Check { id, since, shard }: Check) -> Result<()> {
        let step = self.reach(since).await.map_err(|_| cut_off())?;
        let running = step.state.migrations.get(&id).ok_or_else(cut_off)?;
        let catalog = &step.state.catalog;
        let constraints = &running.migration.constraints;
        let plain = with_primary_keys_only(constraints.iter().map(Constraint::table), catalog);
        for constraint in constraints {
            let table = constraint.table();
            let is_reflexive = matches!(constraint, Constraint::ForeignKey(_, key)
                if catalog.index(key.references).is_some_and(|index| index.table == table));
            // Its scans for referents could not be told from those for references.
            if is_reflexive && shard != ShardId(0) {
                continue;
            }
            let (part, catalog) = match is_reflexive {
                true => (None, catalog.clone()),
                false => {
                    let (index, catalog) =
                        divide(constraint, catalog, &plain).ok_or_else(cut_off)?;
                    (Some((index, shard)), catalog)
                }
            };
            let snapshot =
                Background { migrations: self.clone(), step: step.clone(), id: Some(id), part };
            snapshot.verify(constraint, catalog).await?;
        }
        Ok(())
    }
}

/// The index by whose shards the check of `constraint` is divided, and the catalog to plan each part with.
///
/// A row is in another shard of each index, and the parts are planned at different positions, while other
/// indexes come and go. So the choice cannot be the planner's, and the others are kept from it.
/// Each edit goes through the whole catalog, so most constraints share `plain`, which hides those of all their tables.
fn divide(
    constraint: &Constraint,
    catalog: &Arc<Catalog>,
    plain: &Arc<Catalog>,
) -> Option<(IndexId, Arc<Catalog>)> {
    let table = catalog.table(constraint.table())?;
    Some(match constraint {
        Constraint::Unique(index) => (index.id, catalog.clone()),
        Constraint::ForeignKey(_, key)
            if plain.index(key.references) != catalog.index(key.references) =>
        {
            (table.primary, with_primary_keys_only([table.id], catalog))
        }
        _ => (table.primary, plain.clone()),
    })
}

/// `catalog`, in which no plan can use any other index of `tables`.
fn with_primary_keys_only(
    tables: impl IntoIterator<Item = TableId>,
    catalog: &Catalog,
) -> Arc<Catalog> {
    let tables = BTreeSet::from_iter(tables).into_iter().filter_map(|id| catalog.table(id));
    let others = tables.flat_map(|table| {
        catalog.indexes_of(table.id).iter().filter(|index| index.id != table.primary)
    });
    let unready = others.map(|index| Index { ready: false, ..Index::clone(index) }.into());
    let mut plain = catalog.clone();
    plain.apply(&Vec::from_iter(unready));
    Arc::new(plain)
}

/// Whether the error is about the moment, and not about the data.
pub(crate) fn passes(error: &Error) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::SNAPSHOT_TOO_OLD].contains(&error.code)
}

/// The store at one position, read when it has nothing better to do.
pub(crate) struct Background {
    pub migrations: Migrations,
    pub step: Arc<Step>,
    /// The migration whose end stops the reads.
    pub id: Option<MigrationId>,
    /// An index of which scans see only one shard. Those of any other index see every row.
    pub part: Option<(IndexId, ShardId)>,
}

impl Background {
    /// Fails if a row breaks `constraint`. The search is planned with `catalog`.
    pub async fn verify(self, constraint: &Constraint, catalog: Arc<Catalog>) -> Result<()> {
        let (grant, now) = (self.migrations.0.grants.grant(), self.step.entry.time);
        let bulk = self.migrations.bulk().clone();
        let transaction = Transaction::new(Arc::new(self), catalog, grant.budget().clone());
        let mut turn = grant.turn_without_locks();
        while let Err(error) = bulk.pay_for(Work::Lookup, transaction.verify(constraint, now)).await
        {
            turn.wait_after(error).await?;
        }
        Ok(())
    }

    fn is_hidden(&self, lookup: &Lookup) -> bool {
        let (Target::Shard(shard), Some((index, own))) = (&lookup.target, self.part) else {
            return false;
        };
        lookup.index == index && *shard != own
    }
}

#[async_trait]
impl Snapshot for Background {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.step.window_time()
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let (shards, Step { position, state, .. }) = (&self.migrations.0.shards, &*self.step);
        self.migrations.bulk().rest(Work::Lookup).await;
        shards.ranges((*position, state), &ranges, Priority::Backfill).await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let Migrations(parts) = &self.migrations;
        if self.id.is_some_and(|id| !parts.stream.head().state.migrations.contains_key(&id)) {
            return Err(cut_off());
        }
        let shown =
            Vec::from_iter(lookups.iter().filter(|(lookup, _)| !self.is_hidden(lookup)).cloned());
        self.migrations.bulk().rest(Work::Lookup).await;
        let at = (self.step.position, &*self.step.state);
        let read = parts.shards.pages(at, shown, Priority::Backfill);
        let mut pages = read.await?.into_iter();
        let page = |(lookup, _): &(Lookup, _)| {
            let page = if self.is_hidden(lookup) { None } else { pages.next() }.unwrap_or_default();
            Page { found: page.found, resume: page.resume, scanned: page.scanned }
        };
        Ok(lookups.iter().map(page).collect())
    }

    fn clock(&self) -> i64 {
        self.migrations.0.endpoint.host().wall_clock_micros()
    }

    fn random(&self) -> u64 {
        self.migrations.0.endpoint.host().random()
    }
}
