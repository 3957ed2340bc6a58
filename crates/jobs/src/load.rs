//! A `COPY` whose rows go straight to their shards, and become the table's by one small entry. The changes of a large
//! `UPDATE` or `DELETE` go the same way, as an *edit*.
//!
//! It is a migration that its session holds: it can be watched and cancelled, it is undone if its
//! holder goes, and changes to its table wait for it. Any number run side by side, into one table or
//! many, while the tables are read and written. How the rows are kept, and why they are then exact,
//! is in the store's `staging`.

mod publish;
mod queue;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Absorption, Command, CommitRequest, Loaded, Migration, MigrationId};
use weir_exec::{LastValues, Lease, duplicate, orphan};
use weir_expr::Context;
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, CopyIn, Relations};
use weir_store::{Breach, Rule, Shipment};
use weir_txn::Gateway;
use weir_txn::contention::Contention;
use weir_txn::follow::{MAX_ATTEMPTS, concurrent_change, harmless};
use weir_txn::grant::{MemoryGrant, Turn};
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::reshapes;
use weir_txn::schema::phases::Phases;
use weir_txn::size::{check_changed_rows, check_staged};
use weir_txn::workspace::{Observed, Purpose, Workspace};
use weir_types::{Change, Error, Position, Result, Row, SqlState, TableId};

pub use self::queue::Ahead;
use crate::Migrations;
use crate::commit::{Hold, Race};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// With 200 workers, the largest flight gives each about 100 KB.
const FLIGHT_BYTES: (usize, usize) = (16 << 10, 8 << 20);
/// A flight is held as it is filled, in buffers that grow, and sent to three replicas.
const COPIES_OF_FLIGHT: usize = 6;

/// A `COPY` whose rows are staged at the shards as they come. Dropping it removes them.
pub struct Load {
    worker: Gateway,
    guard: Guard,
    grant: MemoryGrant,
    hold: Hold,
    observed: Observed,
    table: TableId,
    /// An edit has none.
    copy: Option<CopyIn>,
    shipment: Shipment,
    flights: Lease,
    now: i64,
    last_values: LastValues,
    /// When the log was last told of its progress, and of how many rows.
    reported: (Instant, u64),
}

impl Migrations {
    fn validation(&self, observed: &Observed) -> CommitRequest {
        let empty = self.empty_commit_request(observed.snapshot);
        CommitRequest { reads: observed.reads.clone(), reads_any_schema: true, ..empty }
    }

    /// Moves the snapshot up to the committed `position`, if the reads hold there and the relations are unchanged.
    async fn advance(&self, observed: &mut Observed, position: Position) -> Result<()> {
        let worker = &self.0.gateway;
        let latest = worker.stream().head().state.catalog.clone();
        if Relations::changed(&observed.catalog, &latest).conflicts_with(&observed.relations) {
            return Err(concurrent_change());
        }
        if !observed.reads.is_empty() {
            let verdict = worker.stream().submit(self.validation(observed)).await;
            if let Err(Refusal::Conflict { at }) = verdict {
                worker.catch_up(at).await;
            }
            verdict.map_err(harmless)?;
        }
        observed.snapshot = position;
        Ok(())
    }
}

impl Migrations {
    /// Declares a load into `table`, unless a migration is changing that.
    async fn declare_load(
        &self,
        (table, is_edit): (TableId, bool),
        observed: &mut Observed,
        guard: &Guard,
    ) -> Result<Option<(Hold, Position)>> {
        let (mut contention, pid) = (Contention::default(), guard.activity.pid());
        for _ in 0..MAX_ATTEMPTS {
            let race = Race::in_turn(self, &mut contention, guard).await?;
            let draft = Draft::new(&self.latest().await?);
            if Load::blocker(table, draft.origin()).is_some() {
                return Ok(None);
            }
            let (holder, loads) = (Some(self.0.endpoint.address().clone()), Some(table));
            let migration = Some(Migration { holder, loads, is_edit, pid, ..Migration::default() });
            let declaration = Phases { edits: Vec::new(), migration }.declaration(&draft);
            self.advance(observed, draft.origin().position).await?;
            let hold = Hold::new(self, draft.migration_id());
            if let Some(declared) = race.run(self, declaration, self.validation(observed)).await? {
                return Ok(Some((hold, declared)));
            }
        }
        Err(concurrent_change())
    }
}

/// Memory for flights as large as `grant` can spare, and their size. The smallest take their turn.
async fn lease_flights(grant: &MemoryGrant) -> Result<(Lease, usize)> {
    let (least, most) = FLIGHT_BYTES;
    let mut bytes = (grant.budget().available() / 4 / COPIES_OF_FLIGHT).clamp(least, most);
    let mut turn = grant.turn_to_write();
    loop {
        match grant.budget().charge(COPIES_OF_FLIGHT * bytes) {
            Ok(lease) => return Ok((lease, bytes)),
            Err(error) => turn.wait_after(error).await?,
        }
        bytes = least;
    }
}

impl Load {
    /// A running migration that must end before rows can be staged for `table`.
    pub fn blocker(table: TableId, step: &Step) -> Option<MigrationId> {
        let mut running = step.state.migrations.iter();
        let found =
            running.find(|(_, it)| reshapes(&it.migration.publish, &step.state.catalog, table));
        found.map(|(&id, _)| id)
    }

    /// Begins to stage the rows of `copy`, or else an edit of `table`, unless there is a [blocker](Self::blocker). It will commit only if what was
    /// `observed` still holds, which must include its own relations.
    pub async fn begin(
        migrations: &Migrations,
        (guard, grant): (Guard, MemoryGrant),
        (table, copy): (TableId, Option<&CopyIn>),
        mut observed: Observed,
        now: i64,
    ) -> Result<Option<Load>> {
        let worker = &migrations.0.gateway;
        // The snapshot of one that has read anything would grow too old.
        if copy.is_some() && observed.reads.is_empty() {
            migrations.make_way_for_split(&guard).await?;
        }
        let (flights, flight_bytes) = guard.run(lease_flights(&grant)).await?;
        let declaring = migrations.declare_load((table, copy.is_none()), &mut observed, &guard);
        let Some((hold, declared)) = guard.run(declaring).await.map_err(harmless)? else {
            return Ok(None);
        };
        let step = worker.reach(declared).await?;
        hold.check(&step)?;
        Ok(Some(Load {
            shipment: worker.shards().shipment(&step.state, hold.id, flight_bytes),
            flights,
            worker: worker.clone(),
            table,
            copy: copy.cloned(),
            reported: (Instant::now(), 0),
            guard,
            grant,
            hold,
            observed,
            now,
            last_values: LastValues::default(),
        }))
    }

    /// The same, with its defaults drawn for the session that has these `last_values`.
    pub fn drawing_for(self, last_values: &LastValues) -> Load {
        Load { last_values: last_values.clone(), ..self }
    }

    /// Stages some lines of the `COPY`.
    pub async fn add(&mut self, lines: &[Row]) -> Result<()> {
        let guard = self.guard.clone();
        guard.run(self.stage(lines)).await.map_err(harmless)
    }

    async fn stage(&mut self, lines: &[Row]) -> Result<()> {
        let head = self.worker.stream().head();
        self.hold.check(&head)?;
        let rows = self.rows_of(lines, head.clone()).await?;
        let table = head.state.catalog.table(self.table).ok_or_else(concurrent_change)?;
        let is_restored = self.copy.as_ref().is_some_and(|copy| copy.format.compact);
        rows.iter()
            .try_for_each(|row| check_staged(row, (table, is_restored), &head.state.placement))?;
        self.shipment.add(&rows).await?;
        self.pause().await
    }

    /// Stages some changes of an edit, which have met the table's constraints as it is at the transaction's snapshot.
    pub async fn edit(&mut self, changes: &[Change]) -> Result<()> {
        let (guard, head) = (self.guard.clone(), self.worker.stream().head());
        let stage = async {
            self.hold.check(&head)?;
            check_changed_rows(changes, &head.state.catalog, &head.state.placement)?;
            self.shipment.edit(changes).await?;
            self.pause().await
        };
        guard.run(stage).await.map_err(harmless)
    }

    /// A running migration that must end before `table` can be edited. An edit would not meet its constraints.
    pub fn blocker_of_edit(table: TableId, step: &Step) -> Option<MigrationId> {
        let mut pending = step.state.pending_constraints();
        let adding = pending.find(|(_, it)| it.tables(&step.state.catalog).any(|it| it == table));
        adding.map(|(id, _)| id).or_else(|| Load::blocker(table, step))
    }

    async fn pause(&mut self) -> Result<()> {
        if self.reported.0.elapsed() >= REPORT_INTERVAL {
            self.report(false).await?;
        }
        // The client may have sent much more already, and this thread serves others too.
        tokio::task::yield_now().await;
        Ok(())
    }

    async fn rows_of(&mut self, lines: &[Row], head: Arc<Step>) -> Result<Vec<Row>> {
        let Workspace { mut transaction, .. } =
            Workspace::within(self.grant.clone(), &self.worker, head, Purpose::Writing);
        transaction.draw_for(&self.last_values);
        let mut turn = self.grant.turn_to_write();
        loop {
            let copy = self.copy.as_ref().expect("only a COPY has lines");
            match transaction.rows_of_copy(copy, lines, &Context::at(self.now)).await {
                Err(error) => self.wait_after(error, &mut turn).await?,
                rows => return rows,
            }
        }
    }

    /// Has `lease`, which is of its session, cover `bytes` of its next lines. It waits its turn for them.
    pub async fn make_room(&mut self, lease: &mut Lease, bytes: usize) -> Result<()> {
        let (guard, mut turn) = (self.guard.clone(), self.grant.turn_to_write());
        while let Err(error) = lease.resize(bytes) {
            guard.run(self.wait_after(error, &mut turn)).await.map_err(harmless)?;
        }
        Ok(())
    }

    /// Returns when what failed with `error` should be tried again, or gives its last word.
    async fn wait_after(&mut self, error: Error, turn: &mut Turn) -> Result<()> {
        let least = COPIES_OF_FLIGHT * FLIGHT_BYTES.0;
        match turn.wait_after(error).await {
            // Flights are large only for speed. A row that a write had room for must be restored.
            Err(last) if last.code == SqlState::OUT_OF_MEMORY && self.flights.used() > least => {
                self.shipment.resize_flights(FLIGHT_BYTES.0).await?;
                self.flights.resize(least)
            }
            waited => waited,
        }
    }

    /// Tells the log how far it has come. That also keeps the transaction's reads within the log's
    /// memory. Says whether the log took it.
    async fn report(&mut self, closing: bool) -> Result<bool> {
        let (rows, migrations) = (self.shipment.rows(), &self.hold.migrations);
        let (then, before) = std::mem::replace(&mut self.reported, (Instant::now(), rows));
        let rate = (rows - before) as f64 / then.elapsed().as_secs_f64().max(0.001);
        let loaded = Loaded { rows, rows_per_second: rate as u64, closing };
        let head = self.worker.stream().head();
        self.hold.migrations.advance(&mut self.observed, head.position).await?;
        let report = Command::Load(self.hold.id, loaded);
        match migrations.race(report, migrations.validation(&self.observed)).await {
            Err(_) if !closing => Ok(false),
            taken => Ok(taken?.is_some()),
        }
    }

    /// Sends the last rows, and says how many there were in all.
    pub async fn end(&mut self) -> Result<u64> {
        self.guard.run(self.shipment.finish()).await?;
        Ok(self.shipment.rows())
    }

    /// Fails if the rows break a constraint, as the tables are now.
    pub async fn check(&mut self) -> Result<()> {
        let guard = self.guard.clone();
        self.worker.latest().await?;
        guard.run(self.inspect()).await?;
        guard.run(self.confirm_reads()).await
    }

    /// An inspection sees rows that are newer than the transaction's snapshot. The client may be told
    /// its outcome only if what the transaction has read is still true.
    async fn confirm_reads(&mut self) -> Result<()> {
        self.hold.migrations.advance(&mut self.observed, self.worker.stream().head().position).await
    }

    /// The tables to which a write could make the rows break a constraint.
    pub fn checked_against(&self, catalog: &Catalog) -> Vec<TableId> {
        // What an edit goes by is among its transaction's reads.
        let table = catalog.table(self.table).filter(|_| self.copy.is_some());
        let keys = table.into_iter().flat_map(|table| &table.foreign_keys);
        let parents = keys.filter_map(|key| Some(catalog.index(key.references)?.table));
        parents.chain([self.table]).collect()
    }

    async fn inspect(&mut self) -> Result<Absorption> {
        let Breach { rule, row } = match self.shipment.inspect().await? {
            Ok(absorption) => return Ok(absorption),
            Err(breach) => breach,
        };
        self.confirm_reads().await?;
        let head = self.worker.stream().head();
        self.hold.check(&head)?;
        let catalog = &head.state.catalog;
        let table = catalog.table(self.table).expect("a table outlasts its loads");
        let row = table.unpack(row.as_bytes());
        Err(match rule {
            Rule::Unique(storage) => {
                let index = catalog.indexes_of(table.id).iter().find(|i| i.storage() == storage);
                duplicate(table, index.expect("so do its indexes"), &row)
            }
            Rule::Reference(nth) => {
                let key = &table.foreign_keys[nth];
                let index = catalog.index(key.references).expect("a foreign key has a referent");
                let parent = catalog.table(index.table).expect("an index has a table");
                orphan(table, key, (parent, index), &row)
            }
        })
    }
}
