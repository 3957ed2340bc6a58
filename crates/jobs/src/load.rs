//! A `COPY` whose rows go straight to their shards, and become the table's by one small entry.
//!
//! It is a migration that its session holds: it can be watched and cancelled, it is undone if its
//! holder goes, and changes to its table wait for it. Any number run side by side, into one table or
//! many, while the tables are read and written. How the rows are kept, and why they are then exact,
//! is in the store's `staging`.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Absorption, Command, Loaded, Migration, Submission};
use weir_exec::{Lease, duplicate, orphan};
use weir_expr::Context;
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, CopyIn, Premise, Premises, Read, Table, renamed_destinations};
use weir_sql::ddl::OldRows;
use weir_store::{Breach, Rule, Shipment};
use weir_txn::Gateway;
use weir_txn::follow::{MAX_ATTEMPTS, harmless};
use weir_txn::follow::{concurrent_change, cut_off};
use weir_txn::grant::{MemoryGrant, Turn};
use weir_txn::interrupt::Guard;
use weir_txn::losses::{Losses, Retry};
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::reshapes;
use weir_txn::schema::older::is_missed_by_a_copy;
use weir_txn::schema::phases::Phases;
use weir_txn::schema::writers::Writer;
use weir_txn::size::check_staged;
use weir_txn::workspace::{Observed, Purpose, Workspace, check_remain};
use weir_types::{Error, Position, Result, Row, SqlState, TableId};

use crate::Migrations;
use crate::commit::Hold;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// With 200 workers, the largest flight gives each about 100 KB.
const FLIGHT_BYTES: (usize, usize) = (16 << 10, 8 << 20);
/// A flight is held as it is filled, sorted, and sent to three replicas.
const COPIES_OF_FLIGHT: usize = 6;

/// A `COPY` whose rows are staged at the shards as they come. Dropping it removes them.
pub struct Load {
    worker: Gateway,
    guard: Guard,
    grant: MemoryGrant,
    hold: Hold,
    observed: Observed,
    copy: CopyIn,
    /// What `copy` relies on, and by the commit what the rest of its transaction does.
    premises: Premises,
    /// The catalog by which the `COPY` began.
    began_by: Arc<Catalog>,
    shipment: Shipment,
    flights: Lease,
    now: i64,
    /// When the log was last told of its progress, and of how many rows.
    reported: (Instant, u64),
    /// Whether it has waited for a migration, which has then not waited for its transaction.
    pub has_queued: bool,
}

impl Migrations {
    fn validation(&self, observed: &Observed) -> Submission {
        let empty = self.empty_submission(observed.snapshot);
        let reads = observed
            .coarse_reads
            .as_ref()
            .filter(|_| observed.is_coarse)
            .unwrap_or(&observed.reads);
        Submission { reads: reads.clone(), reads_any_schema: true, ..empty }
    }

    /// Moves the snapshot up to the committed `position`, if the reads hold there.
    async fn advance(&self, observed: &mut Observed, position: Position) -> Result<()> {
        let worker = &self.0.gateway;
        while !observed.reads.is_empty() {
            let verdict = worker.stream().submit(self.validation(observed)).await;
            if let Err(Refusal::Conflict { at }) = verdict {
                worker.catch_up(at).await;
                check_remain(&observed.tables, worker)?;
                if observed.coarse_reads.is_some() && !observed.is_coarse {
                    observed.is_coarse = true;
                    continue;
                }
            }
            verdict.map_err(harmless)?;
            break;
        }
        observed.snapshot = position;
        Ok(())
    }
}

impl Migrations {
    /// Declares a load into `table`, once no migration is changing that, or is waiting to. Says whether one was.
    async fn declare_load(
        &self,
        table: &Table,
        observed: &mut Observed,
        (guard, writers): (&Guard, &[&Writer]),
    ) -> Result<(Hold, Position, bool)> {
        let (since, mut has_queued) = (Instant::now(), false);
        for _ in 0..MAX_ATTEMPTS {
            let turn = self.0.turn.lock().await;
            let draft = Draft::new(&self.latest().await?);
            let mut running = draft.origin().state.migrations.iter();
            let is_ahead = |migration: &Migration| {
                reshapes(&migration.publish, draft.base(), table.id)
                    || migration.waits.as_ref().is_some_and(|it| it.tables.contains(&table.id))
            };
            if let Some((&id, _)) = running.find(|(_, running)| is_ahead(&running.migration)) {
                drop(turn);
                // It comes second, and so must not be waited for.
                writers.iter().for_each(|writer| writer.withdraw());
                has_queued = true;
                guard.wait(since, self.end_of(id)).await?;
                continue;
            }
            if draft.base().table(table.id).is_none() {
                let message = format!("relation \"{}\" does not exist", table.name);
                return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
            let (holder, loads) = (Some(self.0.endpoint.address().clone()), Some(table.id));
            let migration = Some(Migration { holder, loads, ..Migration::default() });
            let declaration = Phases { edits: Vec::new(), migration }.declaration(&draft);
            self.advance(observed, draft.origin().position).await?;
            let hold = Hold::new(self, draft.migration_id());
            if let Some(declared) = self.race(declaration, self.validation(observed)).await? {
                return Ok((hold, declared, has_queued));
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
    /// Begins to stage the rows of `copy`. It will commit only if what was `observed` still holds.
    pub async fn begin(
        migrations: &Migrations,
        (guard, grant): (Guard, MemoryGrant),
        (copy, premises, began_by): (&CopyIn, Premises, Arc<Catalog>),
        mut observed: Observed,
        writers: &[&Writer],
        now: i64,
    ) -> Result<Load> {
        let worker = &migrations.0.gateway;
        let (flights, flight_bytes) = guard.run(lease_flights(&grant)).await?;
        let declaring = migrations.declare_load(&copy.bound, &mut observed, (&guard, writers));
        let (hold, declared, has_queued) = guard.run(declaring).await.map_err(harmless)?;
        let step = worker.reach(declared).await?;
        hold.check(&step)?;
        Ok(Load {
            shipment: worker.shards().shipment(&step.state, hold.id, flight_bytes),
            flights,
            worker: worker.clone(),
            copy: copy.clone(),
            premises,
            began_by,
            reported: (Instant::now(), 0),
            has_queued,
            guard,
            grant,
            hold,
            observed,
            now,
        })
    }

    /// Has `copy`, a newer binding of the same statement, make the rows.
    pub fn rebind(&mut self, copy: &CopyIn, premises: Premises) {
        assert_eq!(copy.table, self.copy.table);
        (self.copy, self.premises) = (copy.clone(), premises);
    }

    /// The parts of the schema that its statement relies on.
    pub fn premises(&self) -> impl Iterator<Item = Premise> {
        self.premises.used.iter().copied()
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
        let table = head.state.catalog.table(self.copy.table).ok_or_else(concurrent_change)?;
        let is_restored = self.copy.format.compact;
        rows.iter()
            .try_for_each(|row| check_staged(row, (table, is_restored), &head.state.placement))?;
        self.shipment.add(&rows).await?;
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
        let mut turn = self.grant.turn_to_write();
        loop {
            match transaction.rows_of_copy(&self.copy, lines, &Context::at(self.now)).await {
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

    /// Makes the staged rows the table's, if all that its transaction has read is as it was.
    pub async fn commit(
        mut self,
        guard: Guard,
        observed: Observed,
        (writer, known): (Writer, Arc<Catalog>),
    ) -> Result<Position> {
        self.premises.used.extend(&observed.premises);
        // A cursor reads as it is fetched from, and so may have gone on since the load began.
        if observed.reads != self.observed.reads {
            self.observed = observed;
        }
        let migrations = self.hold.migrations.clone();
        migrations
            .detached(async move {
                guard.run(self.take_turn(&writer)).await.map_err(harmless)?;
                let (draft, position) = self.publish(&writer, &known, &guard).await?;
                drop(writer);
                self.hold.migrations.announce(&draft, position, &guard).await?;
                Ok(position)
            })
            .await
    }

    /// Waits until no other load into the table is being published.
    async fn take_turn(&mut self, writer: &Writer) -> Result<()> {
        let (migrations, id) = (self.hold.migrations.clone(), self.hold.id);
        loop {
            // The other may be waiting for a migration.
            if !self.worker.stream().head().state.may_close(id) {
                writer.may_wait();
            }
            let free = migrations.until(|step| step.state.may_close(id)).await?;
            self.hold.check(&free)?;
            if self.report(true).await? {
                return Ok(());
            }
            migrations.latest().await?;
        }
    }

    async fn publish(
        &mut self,
        writer: &Writer,
        known: &Catalog,
        guard: &Guard,
    ) -> Result<(Draft, Position)> {
        let (migrations, tables) = (self.hold.migrations.clone(), [self.copy.table]);
        // The first inspection takes long, and its outcome is seldom new enough to be submitted.
        guard.run(self.inspect()).await?;
        let renew = async || {
            // A table can be dropped only once its loads have been aborted.
            migrations
                .renewal(&tables, OldRows::Kept, Some(writer), guard)
                .await?
                .ok_or_else(concurrent_change)
        };
        let (mut draft, mut edits) = renew().await?;
        let (mut losses, held) = (Losses::default(), writer.held());
        for _ in 0..MAX_ATTEMPTS {
            let (started, mut at) = (Instant::now(), self.worker.stream().head());
            if at.state.catalog.version() != draft.origin().state.catalog.version() {
                (draft, edits) = renew().await?;
                at = self.worker.stream().head();
            }
            self.hold.migrations.advance(&mut self.observed, at.position).await?;
            // The renewal is refused unless the catalog is still the one at the draft's origin.
            self.premises.used.extend(Premise::of_later_columns(&self.copy.bound, draft.base()));
            let state = &draft.origin().state;
            if !renamed_destinations(&self.copy.bound, draft.base())
                .is_disjoint(&self.premises.used)
                || held.iter().any(|it| it.is_superseded(known, draft.base()))
                || state.rivals.forbid(&self.premises, |rows| rows.table == tables[0])
                || is_missed_by_a_copy(tables[0], (&self.began_by, Some(writer)), state)
            {
                return Err(concurrent_change());
            }
            let absorption = Command::Absorb(guard.run(self.inspect()).await?);
            let renewal = Phases { edits: edits.clone(), migration: None }.declaration(&draft);
            let commands = vec![renewal, absorption];
            let mut submission = Submission { commands, ..migrations.validation(&self.observed) };
            submission
                .reads
                .extend(self.checked_against(draft.base()).into_iter().map(Read::Table));
            let run = started.elapsed();
            match self.worker.contend(submission, (run, Retry::Ours), &mut losses, guard).await {
                Ok(position) => return Ok((draft, position)),
                Err(Refusal::Conflict { .. }) => {}
                Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                    migrations.latest().await?;
                }
                Err(refusal) => return Err(refusal.into()),
            }
        }
        Err(cut_off())
    }

    /// The tables to which a write could make the rows break a constraint.
    pub fn checked_against(&self, catalog: &Catalog) -> Vec<TableId> {
        let keys = catalog.table(self.copy.table).into_iter().flat_map(|table| &table.foreign_keys);
        let parents = keys.filter_map(|key| Some(catalog.index(key.references)?.table));
        parents.chain([self.copy.table]).collect()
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
        let table = catalog.table(self.copy.table).expect("a table outlasts its loads");
        let row = table.unpack(row.as_bytes());
        Err(match rule {
            Rule::Unique(storage) => {
                let index = catalog.indexes_of(table.id).iter().find(|i| i.storage() == storage);
                duplicate(table, index.expect("so do its indexes"), &row)
            }
            Rule::Reference(nth) => {
                let key = &table.foreign_keys[nth];
                let parent = catalog.index(key.references).and_then(|i| catalog.table(i.table));
                orphan(table, key, parent.expect("a foreign key has a referent"), &row)
            }
        })
    }
}
