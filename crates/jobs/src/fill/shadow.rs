//! A table that is being filled where SQL cannot see it, and the commits that write it.
//!
//! It has its final ids, columns and indexes, so its keys are checked as its rows come and nothing is left to build
//! at the end. It has no foreign keys, since those would let its rows affect other tables' writers.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use weir_cluster::{Command, Loaded, Migration, MigrationId};
use weir_exec::Transaction;
use weir_expr::{Context, Expr};
use weir_log::Step;
use weir_plan::{
    Catalog, Column, Constraint, Edit, Fill, FillSource, Index, Object, ObjectId, Table,
};
use weir_txn::commit::Committing;
use weir_txn::contention::{Contention, Retry};
use weir_txn::follow::{MAX_ATTEMPTS, concurrent_change};
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::ShadowLease;
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::{Error, IndexId, Key, Result, Row, SqlState, TableId, Type, Value, fuel};

use super::Filling;
use crate::Migrations;
use crate::check::passes;
use crate::commit::{Hold, Race};

/// How often in a row a step may fail while the cluster recovers, and the pause after each failure.
pub(super) const MAX_FAILURES: usize = 100;
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Shadow {
    pub migrations: Migrations,
    hold: Hold,
    table: TableId,
    /// The catalog in which it has its real names.
    target: Arc<Catalog>,
    locator: Locator,
    /// All that has been declared for it.
    declared: Vec<ObjectId>,
    now: i64,
    began: Instant,
    reported: Instant,
    /// When the rows so far would have been copied at the cluster's greatest rate.
    paced: Instant,
    rows: u64,
}

/// How the copy of an old row is found.
enum Locator {
    /// Its key is computed from the old row.
    Computed(Vec<Expr>),
    /// Its key was drawn. This second shadow has it under the old key.
    Recorded(TableId),
}

/// What one commit does. Recorded keys go with their rows.
#[derive(Clone, Copy)]
enum Write<'a> {
    Add(&'a [Row], &'a [Row]),
    Remove(&'a [Key]),
}

impl Shadow {
    pub async fn declare(migrations: &Migrations, filling: &Filling<'_>) -> Result<Shadow> {
        let (target, fill) =
            (filling.after.catalog(), filling.after.fill().expect("it fills a table"));
        let (mut objects, mut fills) = (disguised(fill, target), vec![fill.table]);
        let locator = match computed_key(fill, target) {
            Some(key) => Locator::Computed(key),
            None => {
                let mut ids = migrations.reserve_ids(2).await?;
                let (id, primary) = (TableId(ids.allocate()), IndexId(ids.allocate()));
                let columns = ["old_key", "new_key"].map(|name| Column::new(name, Type::Bytea));
                let keys = Table { is_shadow: true, ..Table::new(id, "", columns.into(), primary) };
                objects.extend([
                    Object::Table(keys.into()),
                    disguised_index(&Index::new(primary, id, vec![0])),
                ]);
                Locator::Recorded(*fills.push_mut(id))
            }
        };
        let declared = objects.iter().map(Object::id).collect();
        let owner = |step: &Step| {
            let (fills, state) = (fills.clone(), &step.state);
            let Some(id) = filling.statement else {
                let holder = Some(migrations.0.endpoint.address().clone());
                let pid = filling.guard.activity.pid();
                return Ok(Migration { holder, fills, pid, ..Migration::default() });
            };
            let waiting = &state.migrations.get(&id).ok_or_else(concurrent_change)?.migration;
            // A worker that is catching up may have got this job from a state that is long past.
            if migrations.other_filler(id, state).is_some_and(|it| state.placement.is_up(it)) {
                return Err(concurrent_change());
            }
            let (waits, pid) = (waiting.waits.clone(), waiting.pid);
            let filler = state.placement.worker_at(migrations.0.endpoint.address());
            let filler = filler.filter(|_| state.can_resume_migrations());
            Ok(Migration { waits, succeeds: Some(id), fills, pid, filler, ..Migration::default() })
        };
        let hold = declare(migrations, filling.guard, |step| {
            owner(step).map(|it| (objects.clone(), Some(it)))
        });
        let (hold, began) = (hold.await?.expect("it has a migration"), Instant::now());
        Ok(Shadow {
            migrations: migrations.clone(),
            hold,
            table: fill.table,
            target: target.clone(),
            locator,
            declared,
            now: filling.context.now,
            began,
            reported: began,
            paced: began,
            rows: 0,
        })
    }

    /// Fails if its migration has been aborted by `step`, or has been begun again by another worker.
    pub fn check(&self, step: &Step) -> Result<()> {
        self.hold.check(step)?;
        let is_ours = step.state.migrations[&self.hold.id].migration.fills.contains(&self.table);
        if is_ours { Ok(()) } else { Err(concurrent_change()) }
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn declared(&self) -> &[ObjectId] {
        &self.declared
    }

    pub fn into_lease(self) -> ShadowLease {
        ShadowLease { migration: self.hold.id, objects: self.declared, hold: Arc::new(self.hold) }
    }

    /// Counts some more rows as copied, and now and then tells the log.
    pub async fn count(&mut self, rows: usize) {
        self.rows += rows as u64;
        if self.reported.elapsed() >= REPORT_INTERVAL || self.max_rate().is_some() {
            let rows_per_second = (self.rows as f64 / self.began.elapsed().as_secs_f64()) as u64;
            let loaded = Loaded { rows: self.rows, rows_per_second, closing: false };
            // It is only for people to watch.
            let _ = self.migrations.submit(Command::Load(self.hold.id, loaded)).await;
            self.reported = Instant::now();
        }
    }

    fn max_rate(&self) -> Option<NonZeroU32> {
        self.migrations.0.stream.head().state.settings.max_backfill_rate
    }

    /// Keeps to the cluster's greatest rate, after so many `rows`.
    pub async fn pace(&mut self, rows: usize) {
        // An operator may lift the limit meanwhile.
        while let Some(rate) = self.max_rate()
            && let due = self.paced + Duration::from_secs(rows as u64) / rate.get()
            && due > Instant::now()
        {
            sleep_until(due.min(Instant::now() + RETRY_AFTER)).await;
        }
        self.paced = Instant::now();
    }

    /// Adds `rows`, which were made from the old rows with these `keys`.
    pub async fn add(&self, rows: &[Row], keys: &[Key]) -> Result<()> {
        let mut recorded = Vec::new();
        if let Locator::Recorded(_) = self.locator {
            let primary =
                self.target.primary_key(self.target.table(self.table).expect("it is the target's"));
            let pair =
                |(old, row): (&Key, &Row)| [old, &row.key(&primary.columns)].map(as_value).into();
            recorded.extend(keys.iter().zip(rows).map(pair));
        }
        self.write(Write::Add(rows, &recorded)).await.map_err(|error| self.reworded(error))
    }

    /// Removes the copies of these rows of the old table.
    pub async fn remove(&self, old: &[(Key, Row)]) -> Result<()> {
        let mut keys = Vec::new();
        for (key, row) in old {
            keys.push(match &self.locator {
                Locator::Recorded(_) => Key::of([&as_value(key)]),
                Locator::Computed(exprs) => Key::of(
                    fuel::for_row(|| weir_expr::evaluate(exprs, row, &Context::at(self.now)))?
                        .iter(),
                ),
            });
            weir_txn::pace(0).await;
        }
        self.write(Write::Remove(&keys)).await
    }

    /// Commits `write`, in parts if it is too large, and returns once this worker has seen that.
    ///
    /// A part is sent again only after an error which says that it had no effect. An unknown outcome ends the fill,
    /// and its shadow is swept away with whatever it was given.
    async fn write(&self, write: Write<'_>) -> Result<()> {
        let (mut parts, mut failures) = (vec![write], 0..MAX_FAILURES);
        while let Some(part) = parts.pop_if(|part| part.len() > 0) {
            let Err(error) = self.commit(part).await else { continue };
            let is_too_large =
                [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED].contains(&error.code);
            let is_passing = passes(&error) || error.code == SqlState::SERIALIZATION_FAILURE;
            if is_too_large && part.len() > 1 {
                parts.extend(part.halves());
            } else if is_passing && failures.next().is_some() {
                self.check(&self.migrations.0.stream.head())?;
                sleep(RETRY_AFTER).await;
                parts.push(part);
            } else {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn commit(&self, write: Write<'_>) -> Result<()> {
        let (Migrations(parts), began) = (&self.migrations, Instant::now());
        let step = parts.stream.head();
        self.check(&step)?;
        let mut workspace =
            Workspace::within(parts.grants.grant(), &parts.gateway, step, Purpose::Writing);
        self.run(write, &mut workspace.transaction).await?;
        let (contention, locks) =
            (&mut Contention::default(), &mut RelationLocks::new(&parts.gateway, 0));
        let committing = Committing::new(workspace, self.now, Retry::Ours);
        let position =
            committing.commit((began.elapsed(), contention), locks, &Guard::default()).await?;
        // From here on nothing may fail, or the write would be made again.
        parts.stream.wait_for(position).await;
        Ok(())
    }

    async fn run(&self, write: Write<'_>, transaction: &mut Transaction) -> Result<()> {
        let context = &Context::at(self.now);
        let (keys, recorded) = match (write, &self.locator) {
            (Write::Add(rows, keys), locator) => {
                if let Locator::Recorded(table) = locator {
                    transaction.add_rows(*table, keys, context).await?;
                }
                return transaction.add_rows(self.table, rows, context).await;
            }
            (Write::Remove(keys), Locator::Computed(_)) => (keys, None),
            (Write::Remove(keys), Locator::Recorded(table)) => {
                let new_key = |pair: &Row| match &pair[1] {
                    Value::Bytes(key) => Key::from_bytes(key),
                    other => unreachable!("{other:?} is no key"),
                };
                (
                    keys,
                    Some(Vec::from_iter(
                        transaction.take_rows(*table, keys).await?.iter().map(new_key),
                    )),
                )
            }
        };
        let removed =
            transaction.take_rows(self.table, recorded.as_deref().unwrap_or(keys)).await?;
        if removed.len() != keys.len() {
            return Err(Error::new(
                SqlState::INTERNAL_ERROR,
                "a row is missing from the table's new copy",
            ));
        }
        Ok(())
    }

    /// The error of an insert into the shadow, as one about a row that was there before its constraint.
    fn reworded(&self, mut error: Error) -> Error {
        let [table, column, constraint] = [&error.table, &error.column, &error.constraint]
            .map(|it| it.clone().unwrap_or_default());
        let mut indexes = self.target.indexes_of(self.table).iter();
        error.message = match error.code {
            SqlState::UNIQUE_VIOLATION
                if let Some(index) = indexes.find(|it| index_name(it.id) == constraint) =>
            {
                error.detail = error.detail.as_ref().and_then(|it| {
                    Some(format!("{}is duplicated.", it.strip_suffix("already exists.")?))
                });
                error.constraint = Some(index.name.clone());
                format!("could not create unique index \"{}\"", index.name)
            }
            SqlState::NOT_NULL_VIOLATION => {
                format!("column \"{column}\" of relation \"{table}\" contains null values")
            }
            SqlState::CHECK_VIOLATION => {
                format!(
                    "check constraint \"{constraint}\" of relation \"{table}\" is violated by some row"
                )
            }
            _ => return error,
        };
        error
    }
}

impl Write<'_> {
    fn len(self) -> usize {
        match self {
            Write::Add(rows, _) => rows.len(),
            Write::Remove(keys) => keys.len(),
        }
    }

    fn halves(self) -> [Self; 2] {
        fn split<T>(all: &[T]) -> [&[T]; 2] {
            all.split_at(all.len() / 2).into()
        }
        match self {
            Write::Add(rows, keys) => {
                [0, 1].map(|half| Write::Add(split(rows)[half], split(keys)[half]))
            }
            Write::Remove(keys) => split(keys).map(Write::Remove),
        }
    }
}

/// Adds to the catalog what `each_try` gives for the latest step, and holds the migration if there is one.
async fn declare(
    migrations: &Migrations,
    guard: &Guard,
    mut each_try: impl FnMut(&Step) -> Result<(Vec<Object>, Option<Migration>)>,
) -> Result<Option<Hold>> {
    let mut contention = Contention::default();
    for _ in 0..MAX_ATTEMPTS {
        let race = Race::in_turn(migrations, &mut contention, guard).await?;
        let step = migrations.latest().await?;
        let (base, (objects, migration)) = (step.state.catalog.version(), each_try(&step)?);
        let id: Option<MigrationId> = migration.as_ref().map(|it| it.id(base));
        let hold = id.map(|id| Hold::new(migrations, id));
        let command = Command::Declare {
            base,
            edits: objects.into_iter().map(Edit::Put).collect(),
            migration,
        };
        if let Some(position) =
            race.run(migrations, command, migrations.empty_commit_request(step.position)).await?
        {
            return migrations.reach(position).await.map(|_| hold);
        }
    }
    Err(concurrent_change())
}

/// The table of `fill` and its indexes, as they are while SQL cannot see them.
pub(super) fn disguised(fill: &Fill, target: &Catalog) -> Vec<Object> {
    let mut table = Table::clone(target.table(fill.table).expect("the statement made it"));
    (table.is_shadow, table.foreign_keys) = (true, Vec::new());
    // A check that reads the clock may no longer hold of an old row.
    table.checks.retain(|it| {
        !it.not_valid && !fill.inherited.contains(&Constraint::Check(fill.table, it.clone()))
    });
    table.columns.iter_mut().for_each(|column| column.set_default(None));
    let indexes = target.indexes_of(fill.table).iter().map(|index| disguised_index(index));
    let mut objects = Vec::from_iter(indexes.chain([Object::Table(table.into())]));
    // Their computed indexes get each row as it comes.
    for projection in target.stored_tables().filter(|it| it.projects(fill.table)) {
        objects.push(Object::Table(projection.clone()));
        objects.extend(target.indexes_of(projection.id).iter().cloned().map(Object::Index));
    }
    objects
}

fn disguised_index(index: &Index) -> Object {
    Object::Index(Arc::new(Index {
        name: index_name(index.id),
        implicit: true,
        constraint: false,
        ..index.clone()
    }))
}

/// A key, as it is recorded.
fn as_value(key: &Key) -> Value {
    Value::Bytes(key.as_bytes().into())
}

fn index_name(id: IndexId) -> String {
    format!("weir_shadow_{id}")
}

/// The new key in terms of the old row, if it comes out the same each time.
fn computed_key(fill: &Fill, target: &Catalog) -> Option<Vec<Expr>> {
    // A query's rows are never looked for again.
    let FillSource::Table(_) = fill.source else { return Some(Vec::new()) };
    let values =
        target.primary_key(target.table(fill.table)?).columns.iter().map(|&it| &fill.row[it]);
    values
        .map(|value| (*value != Expr::NULL && !value.is_volatile()).then(|| value.clone()))
        .collect()
}
