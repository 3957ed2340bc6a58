//! Replacing all of a table's rows by one small entry: `TRUNCATE`, and a `COPY` too large for memory.
//!
//! Both give the table new indexes. `TRUNCATE` leaves them empty. A load first lends them to a *twin*
//! of the table, which SQL cannot see, and fills that with the old rows and the new by ordinary
//! transactions, so the usual code enforces every constraint. What others write to the table meanwhile
//! is copied too. The twin is a held migration: it is published only if it lacks none of those writes,
//! and is removed if its holder goes.

use std::sync::Arc;

use tokio::sync::MutexGuard;
use tokio::time::Instant;
use weir_cluster::{Command, Migration, Submission};
use weir_exec::Constraint;
use weir_expr::{Context, Expr};
use weir_log::{Refusal, Step};
use weir_plan::{
    Catalog, CopyIn, Edit, ForeignKey, Index, Lookup, Object, ObjectId, Read, ReferentialAction,
    Table, Target,
};
use weir_store::Priority;
use weir_types::{
    Change, Error, IndexId, PackedRow, Position, Result, Row, ShardId, SqlState, TableId,
};

use super::backlog::Backlog;
use super::commit::{Hold, MAX_ATTEMPTS, Proposal, harmless};
use super::footprint::Footprint;
use super::phases::{Phases, difference};
use super::{Draft, Migrations, concurrent_change, detached};
use crate::Worker;
use crate::interrupt::Guard;
use crate::losses::{Losses, Retry};
use crate::workspace::{Purpose, Workspace};
use crate::writes::is_transient;

/// How often one batch may conflict with writes to the tables that it refers to.
const MAX_BATCH_ATTEMPTS: usize = 100;
/// How many of the rows that others have written are copied in one transaction.
const CATCH_UP_ROWS: usize = 2048;

/// A `COPY` whose rows are staged in the cluster as they come. Dropping it removes them.
pub struct Load {
    worker: Worker,
    guard: Guard,
    hold: Hold,
    draft: Draft,
    proposal: Proposal,
    table: TableId,
    /// Without one, any write to the table dooms the load.
    backlog: Option<Backlog>,
    /// The statement, as if it were about the twin.
    copy: CopyIn,
    /// Gives the twin the table's names, for the sake of error messages.
    disguise: Vec<Edit>,
    /// What refers from the table to itself can be checked only once every row is there.
    deferred: Vec<Constraint>,
    now: i64,
    rows: u64,
}

impl Migrations {
    /// Empties `tables`, to which no other table may refer.
    pub async fn truncate(&self, tables: &[TableId], guard: &Guard) -> Result<Position> {
        for _ in 0..MAX_ATTEMPTS {
            let (draft, turn) = self.renewal(tables, guard).await?;
            let base = draft.base();
            let emptied = |index| base.index(index).is_some_and(|i| tables.contains(&i.table));
            if base
                .foreign_keys()
                .any(|(t, key)| emptied(key.references) && !tables.contains(&t.id))
            {
                return Err(concurrent_change());
            }
            let phases = Phases { edits: difference(base, draft.catalog()), migration: None };
            let proposal = Proposal::of_rows(&draft, Vec::new(), draft.origin().position);
            if let Some(at) =
                self.race(&proposal, vec![phases.declaration(&draft)], Vec::new()).await?
            {
                drop(turn);
                self.announce(&draft, at, guard).await;
                return Ok(at);
            }
        }
        Err(concurrent_change())
    }

    /// A draft that gives `tables` new indexes and meets no running migration, and the turn to declare it.
    async fn renewal(
        &self,
        tables: &[TableId],
        guard: &Guard,
    ) -> Result<(Draft, MutexGuard<'_, ()>)> {
        loop {
            let turn = self.0.turn.lock().await;
            let mut draft = Draft::new(&self.latest().await?);
            if tables.iter().any(|&table| draft.base().table(table).is_none()) {
                return Err(concurrent_change());
            }
            draft.renew(tables)?;
            let phases =
                Phases { edits: difference(draft.base(), draft.catalog()), migration: None };
            let Some(id) = Footprint::blocker(&draft, &phases) else { return Ok((draft, turn)) };
            drop(turn);
            guard.run(async { self.end_of(id).await.map_err(harmless) }).await?;
        }
    }
}

/// The edits that lend the new indexes of `table` to `twin`, under names that end in `suffix`.
fn twin_of(catalog: &Catalog, table: &Table, twin: TableId, suffix: &str) -> Vec<Edit> {
    let mut lent = Table { id: twin, name: format!("{}{suffix}", table.name), ..table.clone() };
    lent.foreign_keys
        .retain(|key| catalog.index(key.references).is_some_and(|i| i.table != table.id));
    let lend = |index: &Arc<Index>| {
        let name = format!("{}{suffix}", index.name);
        Index { table: twin, name, implicit: false, ..Index::clone(index) }.into()
    };
    catalog.indexes_of(table.id).iter().map(lend).chain([lent.into()]).collect()
}

impl Load {
    /// Declares the twin of `table`, as `copy` knows it, and gives it the old rows. The load will
    /// commit only if `reads` are still as they were at `snapshot`.
    pub(crate) async fn begin(
        worker: &Worker,
        guard: Guard,
        (copy, table): (&CopyIn, &Table),
        (reads, mut snapshot): (Vec<Read>, Position),
        now: i64,
    ) -> Result<Load> {
        let migrations = worker.migrations();
        for _ in 0..MAX_ATTEMPTS {
            let (draft, turn) = migrations.renewal(&[table.id], &guard).await?;
            let old = draft.base().table(table.id).expect("it was renewed");
            if old.columns != table.columns {
                return Err(concurrent_change());
            }
            let (old_primary, catalog) = (old.primary, draft.catalog());
            let renewed = catalog.table(table.id).expect("it was renewed");
            let mut ids = catalog.ids();
            let twin = TableId(ids.allocate());
            let mut edits = twin_of(catalog, renewed, twin, &format!(" (load {twin})"));
            let lent = catalog.indexes_of(table.id).iter().map(|index| ObjectId::Index(index.id));
            let gone = Edit::Remove(ObjectId::Table(twin));
            let migration = Migration {
                backfill: Vec::new(),
                undo: lent.map(Edit::Remove).chain([gone.clone()]).collect(),
                publish: [vec![gone], difference(draft.base(), catalog)].concat(),
                holder: Some(migrations.0.address.clone()),
            };
            edits.push(Edit::Take(ids));
            let declaration = Phases { edits, migration: Some(migration) }.declaration(&draft);

            let mut proposal = Proposal::of_rows(&draft, reads.clone(), snapshot);
            migrations.advance(&mut proposal, draft.origin().position).await?;
            snapshot = draft.origin().position;
            let hold = Hold::new(migrations, draft.migration_id());
            let declared = migrations.race(&proposal, vec![declaration], Vec::new()).await;
            let Some(declared) = declared.map_err(harmless)? else { continue };
            drop(turn);

            let to_itself = renewed.foreign_keys.iter().filter(|key| {
                catalog.index(key.references).is_some_and(|index| index.table == table.id)
            });
            let deferred: Vec<_> =
                to_itself.map(|key| Constraint::ForeignKey(twin, key.clone())).collect();
            // An action would change the twin's rows by itself, behind the backlog's back.
            let follows = deferred.is_empty() && !renewed.foreign_keys.iter().any(has_action);
            let reads =
                reads.into_iter().chain((!follows).then_some(Read::Table(table.id))).collect();
            let primary = draft.base().primary_key(old).clone();
            let load = Load {
                table: table.id,
                backlog: follows.then(|| Backlog::start(worker, primary, declared)),
                deferred,
                disguise: twin_of(catalog, renewed, twin, ""),
                proposal: Proposal::of_rows(&draft, reads, declared),
                copy: CopyIn { table: twin, ..copy.clone() },
                worker: worker.clone(),
                rows: 0,
                guard,
                hold,
                draft,
                now,
            };
            load.guard.run(load.carry_over(old_primary, declared)).await.map_err(harmless)?;
            return Ok(load);
        }
        Err(concurrent_change())
    }

    /// Stages some lines of the `COPY`.
    pub async fn add(&mut self, lines: &[Row]) -> Result<()> {
        let guard = self.guard.clone();
        guard.run(self.catch_up()).await.map_err(harmless)?;
        guard.run(self.stage(&self.copy, lines, &self.disguise)).await.map_err(harmless)?;
        self.rows += lines.len() as u64;
        Ok(())
    }

    /// Checks what had to wait for the last line, and says how many there were.
    pub(crate) async fn end(&self) -> Result<u64> {
        for constraint in &self.deferred {
            let workspace = self.workspace(self.worker.latest().await?, &self.disguise)?;
            self.guard.run(workspace.transaction.verify(constraint, self.now)).await?;
        }
        Ok(self.rows)
    }

    /// Makes the staged rows the table's.
    pub(crate) async fn commit(mut self, guard: Guard) -> Result<Position> {
        detached(async move {
            let position = self.publish(&guard).await?;
            self.worker.migrations().announce(&self.draft, position, &guard).await;
            Ok(position)
        })
        .await
    }

    async fn publish(&mut self, guard: &Guard) -> Result<Position> {
        let mut losses = Losses::default();
        for _ in 0..MAX_ATTEMPTS {
            let started = Instant::now();
            guard.run(self.catch_up()).await.map_err(harmless)?;
            let commands = vec![Command::Publish(self.hold.id)];
            let mut submission =
                self.worker.migrations().submission(&self.proposal, commands, Vec::new());
            submission.reads.push(Read::Table(self.table));
            match self.worker.contend(submission, started.elapsed(), Retry::Ours, &mut losses).await
            {
                Err(Refusal::Conflict { .. }) => {}
                verdict => return Ok(verdict?),
            }
        }
        Err(concurrent_change())
    }

    /// Moves the proposal to the present, and gives the twin all that the table has been given by then.
    async fn catch_up(&mut self) -> Result<()> {
        let step = self.worker.latest().await?;
        self.check_running(&step)?;
        let migrations = self.worker.migrations();
        migrations.advance(&mut self.proposal, step.position).await.map_err(explained)?;
        let Some(backlog) = &self.backlog else { return Ok(()) };
        let changes = backlog.take(step.position).await;
        let changes = changes.ok_or_else(|| explained(concurrent_change()))?;
        // All the old rows go first, since a new one may take over a unique key from any of them.
        for changes in changes.chunks(CATCH_UP_ROWS) {
            let delete =
                |change: &Change| Change { table: self.copy.table, after: None, ..change.clone() };
            let old = changes.iter().filter(|change| change.before.is_some());
            self.write_unchecked(old.map(delete).collect()).await?;
        }
        // Their references have been checked already, and their referents may have gone since.
        let mut disguise = self.disguise.clone();
        let mut width = 0;
        for edit in &mut disguise {
            if let Edit::Put(Object::Table(twin)) = edit {
                Arc::make_mut(twin).foreign_keys.clear();
                width = twin.columns.len();
            }
        }
        let verbatim = CopyIn { row: (0..width).map(Expr::Column).collect(), ..self.copy.clone() };
        for changes in changes.chunks(CATCH_UP_ROWS) {
            let new = changes.iter().filter_map(|change| change.after.as_ref());
            let rows: Vec<Row> = new.map(PackedRow::unpack).collect();
            self.stage(&verbatim, &rows, &disguise).await?;
        }
        Ok(())
    }

    async fn write_unchecked(&self, changes: Vec<Change>) -> Result<()> {
        if !changes.is_empty() {
            let stream = self.worker.stream();
            let empty = Submission::new(stream.next_id(), stream.head().position);
            stream.submit(Submission { changes, ..empty }).await?;
        }
        Ok(())
    }

    async fn carry_over(&self, primary: IndexId, at: Position) -> Result<()> {
        let table = self.copy.table;
        for shard in (0..self.worker.reach(at).await?.state.placement.shard_count()).map(ShardId) {
            let lookup =
                Lookup { index: primary, target: Target::Shard(shard), selection: Arc::default() };
            let mut resume = None;
            loop {
                let page =
                    self.worker.shards().page(at, lookup.clone(), resume, Priority::Scan).await?;
                let insert =
                    |row: &Row| Change { table, before: None, after: Some(PackedRow::pack(row)) };
                self.write_unchecked(page.found.rows.iter().map(insert).collect()).await?;
                resume = page.resume;
                if resume.is_none() {
                    break;
                }
            }
        }
        Ok(())
    }

    async fn stage(&self, copy: &CopyIn, lines: &[Row], disguise: &[Edit]) -> Result<()> {
        let mut failure = concurrent_change();
        for _ in 0..MAX_BATCH_ATTEMPTS {
            let mut workspace = self.workspace(self.worker.latest().await?, disguise)?;
            match workspace.transaction.copy(copy, lines, &Context::at(self.now)).await {
                Err(error) if is_transient(&error) => failure = error,
                Err(error) => return Err(error),
                Ok(_) => match self.worker.submit(workspace.submission()).await {
                    Err(conflict @ Refusal::Conflict { .. }) => failure = conflict.into(),
                    outcome => return Ok(outcome.map(drop)?),
                },
            }
        }
        Err(failure)
    }

    fn check_running(&self, step: &Step) -> Result<()> {
        if step.state.migrations.contains_key(&self.hold.id) {
            return Ok(());
        }
        Err(step.state.abort_reason(self.hold.id).cloned().unwrap_or_else(concurrent_change))
    }

    fn workspace(&self, step: Arc<Step>, disguise: &[Edit]) -> Result<Workspace> {
        self.check_running(&step)?;
        let mut catalog = Catalog::clone(&step.state.catalog);
        catalog.apply(disguise);
        let mut workspace = Workspace::new(&self.worker, step, Purpose::Loading);
        workspace.transaction.set_catalog(Arc::new(catalog));
        Ok(workspace)
    }
}

fn has_action(key: &ForeignKey) -> bool {
    let is_inert =
        |action| matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
    !(is_inert(key.on_delete) && is_inert(key.on_update))
}

fn explained(error: Error) -> Error {
    if error.code != SqlState::SERIALIZATION_FAILURE {
        return error;
    }
    error
        .with_detail("A COPY too large for memory could not keep up with other writes.")
        .with_hint("Stop other writes to the table, or send the rows in several smaller COPYs.")
}
