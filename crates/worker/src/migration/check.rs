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
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_cluster::{MigrationId, WorkerId};
use weir_exec::{Page, Snapshot, Transaction};
use weir_log::Step;
use weir_net::Request;
use weir_plan::{Constraint, Found, Lookup, Target};
use weir_store::Priority;
use weir_types::{Error, Position, Result, SequenceId, ShardId, SqlState, TableId};

use super::{Migrations, cut_off};

/// A check that yields to clients may take very long. One whose worker goes down is not waited for.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3600);
const POLL: Duration = Duration::from_millis(200);

/// Asks a worker to check one shard, at `since` or later.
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
    pub(super) fn serve_checks(&self) {
        let this = self.clone();
        self.0.endpoint.serve(move |check: Check| this.clone().check_shard(check));
    }

    /// Fails with the error of a row that breaks a constraint of a migration that is backfilled.
    /// Otherwise it goes on until every shard has been checked, or the migration is over.
    pub(super) async fn check(&self, id: MigrationId) -> Result<()> {
        let checked = Mutex::new(BTreeSet::new());
        loop {
            let step = self.0.stream.head();
            if !step.state.migrations.contains_key(&id) {
                return Ok(());
            }
            let placement = &step.state.placement;
            let mut left: BTreeMap<Option<WorkerId>, Vec<ShardId>> = BTreeMap::new();
            for (shard, _) in placement.shards().filter(|(s, _)| !checked.lock().contains(s)) {
                left.entry(placement.shard_home(shard)).or_default().push(shard);
            }
            let in_turn = async |(home, shards): (Option<WorkerId>, Vec<ShardId>)| {
                let Some(home) = home else { return Ok(()) };
                for shard in shards {
                    match self.ask(&step, home, Check { id, since: step.position, shard }).await {
                        Ok(()) => checked.lock().insert(shard),
                        Err(error) if passes(&error) => break,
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
        for constraint in &running.migration.constraints {
            let table = constraint.table();
            let is_reflexive = matches!(constraint, Constraint::ForeignKey(_, key)
                if catalog.index(key.references).is_some_and(|index| index.table == table));
            // Its scans for referents could not be told from those for references.
            if is_reflexive && shard != ShardId(0) {
                continue;
            }
            let part = (!is_reflexive).then_some((table, shard));
            let snapshot = Background { migrations: self.clone(), step: step.clone(), id, part };
            let room = self.0.hall.room();
            let transaction =
                Transaction::new(Arc::new(snapshot), catalog.clone(), room.budget().clone());
            let mut turn = room.turn_to_write();
            while let Err(error) = transaction.verify(constraint, step.entry.time).await {
                turn.wait_after(error).await?;
            }
        }
        Ok(())
    }
}

/// Whether the error is about the moment, and not about the data.
fn passes(error: &Error) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::SNAPSHOT_TOO_OLD].contains(&error.code)
}

/// The store at one position, read when it has nothing better to do, while a migration runs.
struct Background {
    migrations: Migrations,
    step: Arc<Step>,
    id: MigrationId,
    /// A table of which scans see only one shard.
    part: Option<(TableId, ShardId)>,
}

impl Background {
    fn is_hidden(&self, lookup: &Lookup) -> bool {
        let (Target::Shard(shard), Some((table, own))) = (&lookup.target, self.part) else {
            return false;
        };
        *shard != own
            && self.step.state.catalog.index(lookup.index).is_some_and(|i| i.table == table)
    }
}

#[async_trait]
impl Snapshot for Background {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    async fn lookup(&self, lookups: Vec<Lookup>) -> Result<Vec<Found>> {
        let shards = &self.migrations.0.shards;
        shards
            .backfills()
            .gently(shards.lookup(self.step.position, lookups, Priority::Backfill))
            .await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let Migrations(parts) = &self.migrations;
        if !parts.stream.head().state.migrations.contains_key(&self.id) {
            return Err(cut_off());
        }
        let mut pages = Vec::new();
        for (lookup, resume) in lookups {
            let page = match self.is_hidden(&lookup) {
                true => weir_store::Page::default(),
                false => {
                    let read =
                        parts.shards.page(self.step.position, lookup, resume, Priority::Backfill);
                    parts.shards.backfills().gently(read).await?
                }
            };
            pages.push(Page { found: page.found, resume: page.resume });
        }
        Ok(pages)
    }

    async fn draw(&self, _: SequenceId, _: usize) -> Result<Vec<u64>> {
        Err(Error::unsupported("nextval in a constraint"))
    }

    fn clock(&self) -> i64 {
        self.migrations.0.endpoint.host().wall_clock_micros()
    }

    fn random(&self) -> u64 {
        self.migrations.0.endpoint.host().random()
    }
}
