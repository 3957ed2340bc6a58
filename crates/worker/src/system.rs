//! The rows of the system tables, as of one step of the log.

use std::sync::Arc;

use weir_jobs::{MigrationFacts, Preparations, progress};
use weir_log::Step;
use weir_plan::{Catalog, SystemRead};
use weir_sql::SystemTable;
use weir_txn::Gateway;
use weir_types::{Result, Row, Value};

use crate::{backup, survey};

/// Every system table.
pub(crate) struct Tables(pub Preparations);

#[async_trait::async_trait]
impl weir_txn::SystemTables for Tables {
    async fn rows(
        &self,
        worker: &Gateway,
        read: &SystemRead,
        step: &Arc<Step>,
        catalog: &Catalog,
    ) -> Result<Vec<Row>> {
        let table = SystemTable::with_id(read.table).expect("the binder found the table");
        // A sequence is outside all transactions, so its value is not that of the snapshot.
        let latest = if table.shows_sequences() { worker.latest().await? } else { step.clone() };
        let states = match table.shows_sequences() {
            true => worker.sequence_states(&latest.state).await,
            false => Default::default(),
        };
        let value = |id| {
            let (before, now) = (&step.state.catalog, &latest.state.catalog);
            let is_shown = !SystemTable::has_lost_sequence(read, id, before, now);
            let own = read.own_sequences.iter().find(|(own, _)| *own == id).map(|(_, state)| state);
            let state =
                own.or(states.get(&id)).copied().or_else(|| latest.state.sequence_state(id));
            state.map(|it| (it.last_value, it.is_called && is_shown))
        };
        if let Some(rows) = weir_types::blocking::if_long(|| {
            weir_types::panics::contain(|| table.rows(read, catalog, &value))
        })
        .await?
        {
            return Ok(rows);
        }
        Ok(match table.name() {
            "pg_stat_activity" => survey::sessions(worker, table, catalog).await,
            "pg_stat_statements" => survey::statements(worker, table).await,
            "pg_locks" => crate::locks::rows(worker).await?,
            "weir_advice" => survey::advice(step),
            "weir_backup" => vec![backup::row(step)?],
            "weir_health" => survey::health(worker, step).await,
            "weir_homes" => homes(worker, step),
            "weir_hot_keys" => survey::hot_keys(worker, step).await,
            "weir_migrations" => progress(&step.state)
                .into_iter()
                .chain(self.0.progress())
                .map(MigrationFacts::row)
                .collect(),
            "weir_operators" => survey::operators(step),
            "weir_queries" => survey::queries(worker, catalog).await,
            "weir_sizes" => survey::sizes(worker, step, catalog).await,
            "weir_subscription_tables" => weir_upstream::status::tables(step),
            "weir_subscriptions" => weir_upstream::status::subscriptions(step, worker.now()),
            "weir_views" => survey::views(worker, step).await,
            "weir_worker_activity" => survey::worker_activity(worker, step).await,
            "weir_workers" => workers(step),
            name => unreachable!("no rows are made for {name}"),
        })
    }

    async fn reset_statements(
        &self,
        worker: &Gateway,
        which: weir_txn::queries::Reset,
    ) -> Result<()> {
        survey::reset_statements(worker, which).await
    }
}

/// All that a client needs to work out [`weir_cluster::Placement::home`] for itself.
fn homes(worker: &Gateway, step: &Step) -> Vec<Row> {
    let placement = &step.state.placement;
    let (me, shards) = (placement.worker_at(worker.endpoint().address()), placement.shard_count());
    let rows = placement.shards().flat_map(|(shard, _)| {
        placement.live_replicas(shard).map(move |id| {
            let is_home = placement.is_home(shard, id).into();
            let [shard, shards] = [shard.0, shards].map(|number| u32::from(number).into());
            [shard, shards, id.0.into(), (Some(id) == me).into(), is_home].into()
        })
    });
    rows.collect()
}

fn workers(step: &Step) -> Vec<Row> {
    let rows = step.state.placement.workers.iter().map(|(id, member)| {
        let (address, zone) = (member.address.to_string(), Value::text(&member.zone));
        [id.0.into(), address.into(), zone, member.up.into(), member.draining.into()].into()
    });
    rows.collect()
}
