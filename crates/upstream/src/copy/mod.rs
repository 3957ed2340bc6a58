//! Copies tables from the snapshot of a new slot, through several connections at once.
//!
//! Each table is read in ranges of its pages. A large one is staged at the shards and published by one entry. Every
//! copy begins by emptying its table, which the log allows only in the latest term, and which dooms any load that an
//! earlier applier has yet to publish.

mod compare;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use weir_cluster::{ApplierCommand, SubscriptionCommand, Unreadable, UnreadableTables, abridged};
use weir_jobs::Load;
use weir_log::Step;
use weir_plan::{LockMode, ObjectId, Relations, Table};
use weir_txn::follow::{self, concurrent_change, in_doubt};
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::size::check_changed_rows;
use weir_txn::workspace::Observed;
use weir_types::{Change, Error, Lease, Result, SqlState};

use crate::apply::check_confirmable;
use crate::catalog::{Dependents, Shape, check_names, literals, qualified, quoted};
use crate::editor::Editor;
use crate::limits::{
    BATCHES_HELD, CHANGE_BYTES, LOCK_WAIT, MIN_STAGED_BYTES, PROGRESS_INTERVAL, RANGE_PAGES,
    batch_bytes, copy_connections,
};
use crate::pairing::Pairing;
use crate::rows::{RowMaker, failed_index};
use crate::snapshot::{Reader, Snapshot};
use crate::term::{self, Haste, Term};
use crate::wire::{Connection, DATA_ROW, Message, READY, malformed, number};
use crate::{POSTPONED, altered, is_passing, mirror, unfit};

/// One table is read while another's rows are being sorted at the shards.
const TABLES_AT_ONCE: usize = 3;

/// What the copies of some tables share.
pub struct Copier {
    term: Term,
    snapshot: Snapshot,
    /// One for each connection that may be in use.
    turns: Semaphore,
    copied_rows: AtomicU64,
    _lease: Lease,
}

/// A table, and how to read its rows from the upstream.
struct Job {
    shape: Shape,
    table: Arc<Table>,
    /// A step of this term. A table that is to be copied was empty there.
    step: Arc<Step>,
    /// The table's column for each that the queries give.
    columns: Vec<usize>,
    source: Source,
}

/// The queries that give a table's rows, and their size.
#[derive(Default)]
struct Source {
    queries: Vec<Query>,
    bytes: u64,
    expected_rows: u64,
}

struct Query {
    sql: String,
    /// The table and the column that each of its names stands for in the snapshot. The upstream goes by today's names.
    origins: Arc<[(u32, i16)]>,
}

/// Copies those of a snapshot's `shapes` that are `listed` as unreadable. Says of each where it goes on from, or why it has stopped.
pub async fn copy(
    term: &Term,
    snapshot: Snapshot,
    mut shapes: Vec<Shape>,
    listed: &UnreadableTables,
) -> Result<UnreadableTables> {
    // A table that has been renamed waits until the applier has renamed Weir's.
    let moving = Pairing::new(term.editor().await?.catalog(), term.id, &shapes)?.moving();
    shapes.retain(|it| {
        listed.contains_key(&it.name()) && !moving.contains(&it.name()) && !it.is_unpublished
    });
    let end = snapshot.end;
    let copier = Arc::new(Copier::new(term, snapshot).await?);
    let mut outcomes = UnreadableTables::new();
    let mut note = |name: Arc<str>, outcome: Result<()>| {
        let state = match outcome {
            Ok(()) => Unreadable::CatchingUp { from: end, until: end, rewritten_by: None },
            Err(error) if is_passing(&error) => return Err(error),
            Err(error) if error.code == POSTPONED => {
                tracing::info!(table = %name, reason = error.message, "a table is left for the next copy");
                Unreadable::Copying
            }
            Err(error) => Unreadable::Stopped(abridged(&error)),
        };
        outcomes.insert(name, state);
        Ok(())
    };
    let (mut jobs, mut failed) = (Vec::new(), Vec::new());
    for shape in &shapes {
        match copier.prepare(shape, &[]).await {
            Ok(job) => jobs.push(Arc::new(job)),
            Err(error) => {
                failed.extend(
                    (error.code != POSTPONED && shape.obstacle().is_none()).then_some(shape),
                );
                note(shape.name(), Err(error))?
            }
        }
    }
    for shape in copier.rebuild_together(&failed).await? {
        match copier.prepare(shape, &[]).await {
            Ok(job) => jobs.push(Arc::new(job)),
            Err(error) => note(shape.name(), Err(error))?,
        }
    }
    jobs.sort_by_key(|job| job.source.bytes);
    let (expected, mut running) =
        (jobs.iter().map(|job| job.source.expected_rows).sum::<u64>(), JoinSet::new());
    loop {
        while running.len() < TABLES_AT_ONCE
            && let Some(job) = jobs.pop()
        {
            let copier = copier.clone();
            term.spawn(&mut running, async move {
                (job.shape.name(), copier.copy_past_indexes(job).await)
            });
        }
        tokio::select! {
            biased;
            ended = running.join_next() => match ended {
                Some(ended) => ended.map_err(|_| in_doubt()).and_then(|(name, outcome)| note(name, outcome))?,
                None => break,
            },
            () = sleep(PROGRESS_INTERVAL) => {}
        }
        let rows = copier.copied_rows.load(Relaxed);
        let is_done = running.is_empty() && jobs.is_empty();
        term.record(ApplierCommand::Copied(rows, if is_done { rows } else { expected.max(rows) }))
            .await?;
    }
    excuse_altered(term, &shapes, &mut outcomes).await.map(|()| outcomes)
}

/// A query finds a table as it is defined now, whatever its snapshot. So one that the upstream has altered meanwhile
/// has not stopped, and is only to be copied again.
async fn excuse_altered(
    term: &Term,
    shapes: &[Shape],
    outcomes: &mut UnreadableTables,
) -> Result<()> {
    let is_stopped =
        |shape: &&Shape| matches!(outcomes.get(&shape.name()), Some(Unreadable::Stopped(_)));
    let stopped = Vec::from_iter(shapes.iter().filter(is_stopped));
    if !stopped.is_empty() {
        let latest = Shape::fetch_all(&mut term.connect().await?, &term.definition).await?;
        let latest = Vec::from_iter(latest.iter().map(Shape::encode));
        let altered = stopped.into_iter().filter(|shape| !latest.contains(&shape.encode()));
        outcomes.extend(altered.map(|shape| (shape.name(), Unreadable::Copying)));
    }
    Ok(())
}

impl Copier {
    pub async fn new(term: &Term, snapshot: Snapshot) -> Result<Copier> {
        let grant = term.gateway.shares().migrations.grant();
        Ok(Copier {
            term: term.clone(),
            snapshot,
            turns: Semaphore::new(copy_connections(&term.gateway)),
            copied_rows: AtomicU64::new(0),
            _lease: grant.charge_in_turn(BATCHES_HELD * batch_bytes(&term.gateway)).await?,
        })
    }

    /// Gives those of the tables which have `failed` to be rebuilt alone that now have been, together.
    async fn rebuild_together<'a>(&self, failed: &[&'a Shape]) -> Result<Vec<&'a Shape>> {
        let (mut described, id) = (Vec::new(), self.term.id);
        for &shape in failed.iter().filter(|_| failed.len() > 1) {
            let mut reader = self.snapshot.reader().await?;
            described.extend(
                Dependents::fetch(&mut reader.connection, shape).await.map(|it| (shape, it)),
            );
            self.snapshot.put_back(reader).await;
        }
        let rebuild = |editor: &mut Editor| {
            let mut tables = Vec::from_iter(described.iter().map(|(shape, it)| (*shape, it)));
            loop {
                let mut trial = editor.clone();
                match mirror::rebuild_together(&mut trial, &tables, id) {
                    Ok(()) => break *editor = trial,
                    Err(nth) => drop(tables.remove(nth)),
                }
            }
            Ok(Vec::from_iter(tables.into_iter().map(|(shape, _)| shape)))
        };
        match self.term.alter(Haste::MayWait, rebuild).await {
            Err(error) if !is_passing(&error) => Ok(Vec::new()),
            outcome => outcome,
        }
    }

    /// Makes an empty table for `shape`, without the indexes that have `failed`.
    async fn prepare(&self, shape: &Shape, failed: &[String]) -> Result<Job> {
        shape.obstacle().map_or(Ok(()), Err)?;
        let (term, mut reader) = (&self.term, self.snapshot.reader().await?);
        let dependents = Dependents::fetch(&mut reader.connection, shape).await;
        let dependents = dependents.map_err(|error| reader.explain(error))?;
        let checked = check_confirmable(&mut reader.connection, shape, &dependents).await;
        checked.map_err(|error| reader.explain(error))?;
        let source = self.divide(shape, &mut reader.connection).await;
        let source = source.map_err(|error| reader.explain(error))?;
        self.snapshot.put_back(reader).await;
        let empty = |editor: &mut Editor| {
            mirror::check_name(editor, shape, term.id)?;
            editor.truncate(&Vec::from_iter(editor.table(shape).map(|table| table.id)));
            Ok(())
        };
        term.alter(Haste::MayWait, empty).await?;
        let rebuild = |editor: &mut Editor| {
            mirror::rebuild(editor, shape, &dependents, term.id)?;
            let mut failed = failed.iter().map(|index| qualified(&shape.schema, index));
            failed.try_for_each(|index| editor.run(&format!("DROP INDEX IF EXISTS {index}")))
        };
        term.alter(Haste::MayWait, rebuild).await?;

        let step = term.gateway.stream().head().outline();
        term.check(&step)?;
        self.job(shape, step, source)
    }

    fn job(&self, shape: &Shape, step: Arc<Step>, source: Source) -> Result<Job> {
        let table = Editor::new(&step, &self.term.definition).table(shape)?;
        let columns = shape
            .columns
            .iter()
            .map(|it| table.column_named(&it.name))
            .collect::<Option<_>>()
            .ok_or_else(concurrent_change)?;
        Ok(Job { shape: shape.clone(), table, step, columns, source })
    }

    async fn divide(&self, shape: &Shape, connection: &mut Connection) -> Result<Source> {
        let mut filter = "true".to_owned();
        if shape.is_filtered {
            let sql = format!(
                "SELECT string_agg(pg_get_expr(prqual, prrelid), ' OR ') FROM pg_publication_rel r \
                 JOIN pg_publication p ON p.oid = prpubid WHERE prrelid = {} AND pubname IN ({})",
                shape.oid,
                literals(&self.term.definition.publications)
            );
            [filter] = connection.values(&sql).await?;
            check_names(connection, shape).await?;
        }
        // With `ctid`, even a table that has no columns shows which it is.
        let names = Vec::from_iter(
            shape.columns.iter().map(|it| it.name.clone()).chain(["ctid".to_owned()]),
        );
        let (list, mut source) = (names.iter().map(|it| quoted(it)).join(", "), Source::default());
        let sql = format!(
            "SELECT oid, oid::regclass, coalesce(pg_relation_size(oid) / current_setting('block_size')::int, 0), \
             coalesce(pg_table_size(oid), 0), greatest(reltuples::int8, pg_stat_get_live_tuples(oid), 0), \
             (SELECT string_agg(attnum::text, ' ' ORDER BY place) FROM unnest(ARRAY[{}]::name[]) WITH ORDINALITY n (attname, place) \
              JOIN pg_attribute USING (attname) WHERE attrelid = c.oid) \
             FROM pg_class c WHERE relkind = 'r' AND oid IN ({})",
            literals(&names),
            shape.parts.iter().map(|part| part.oid).join(", ")
        );
        for part in connection.query(&sql).await? {
            let [oid, part, pages, bytes, rows, columns] = &part[..] else {
                return Err(malformed());
            };
            let origins = columns.split(' ').map(|column| Ok((number(oid)?, number(column)?)));
            let origins: Arc<[_]> = origins.collect::<Result<_>>()?;
            let pages = u64::from(number::<u32>(pages)?);
            let step = (pages / copy_connections(&self.term.gateway) as u64 + 1)
                .clamp(RANGE_PAGES.0, RANGE_PAGES.1);
            for first in (0..pages).step_by(step as usize) {
                let range =
                    format!("ctid >= '({first},0)' AND ctid < '({},0)'", pages.min(first + step));
                let sql = format!("SELECT {list} FROM ONLY {part} WHERE {range} AND ({filter})");
                source.queries.push(Query { sql, origins: origins.clone() });
            }
            source.bytes = source.bytes.saturating_add(number(bytes)?);
            source.expected_rows += number::<u64>(rows)?.min(source.bytes.min(1 << 40));
        }
        Ok(source)
    }

    /// An index changes no answer. So if its expression fails on some row, the copy begins again without it.
    async fn copy_past_indexes(&self, mut job: Arc<Job>) -> Result<()> {
        let mut failed = Vec::new();
        loop {
            let Err(mut error) = self.copy_table(job.clone()).await else { return Ok(()) };
            if error.code == SqlState::UNIQUE_VIOLATION && job.shape.may_confuse_keys() {
                return Err(unfit("two of its primary keys are equal by Weir's cases of citext")
                    .with_hint("Change or delete one of them at the upstream."));
            }
            let index = failed_index(&error).map(str::to_owned);
            let Some(index) = index.filter(|it| !failed.contains(it)) else { return Err(error) };
            tracing::warn!(table = %job.shape.name(), index, "an index is dropped: see weir_subscriptions");
            error.message = format!("index \"{index}\" was dropped: {}", error.message);
            failed.push(index);
            job = Arc::new(self.prepare(&job.shape, &failed).await?);
            term::submit(&self.term.gateway, self.term.id, SubscriptionCommand::Fail(error))
                .await?;
        }
    }

    async fn copy_table(&self, job: Arc<Job>) -> Result<()> {
        let ((batches, arriving), job) = (mpsc::channel(2), &job);
        let read = self.read_all(job, batches);
        // Only the shards would notice two rows with one key.
        if job.source.bytes < MIN_STAGED_BYTES && !job.shape.may_confuse_keys() {
            return tokio::try_join!(biased; read, self.write_to_log(job, arriving)).map(drop);
        }
        let ((), mut load) = tokio::try_join!(biased; read, self.stage(job, arriving))?;
        load.end().await?;
        load.commit(Guard::default(), job.observed(), RelationLocks::new(&self.term.gateway, 0))
            .await
            .map(drop)
    }

    async fn read_all(&self, job: &Arc<Job>, batches: mpsc::Sender<Vec<Change>>) -> Result<()> {
        let queries = futures::stream::iter(0..job.source.queries.len()).map(Ok);
        let most = copy_connections(&self.term.gateway);
        queries.try_for_each_concurrent(most, |nth| self.read(job, nth, &batches)).await
    }

    /// Sends the rows of one query of `job`.
    async fn read(
        &self,
        job: &Arc<Job>,
        nth: usize,
        batches: &mpsc::Sender<Vec<Change>>,
    ) -> Result<()> {
        let (_turn, gateway) = (self.turns.acquire().await, &self.term.gateway);
        let (mut reader, mut is_done) = (self.open(&job.source.queries[nth]).await?, false);
        while !is_done {
            let (mut rows, mut room) = (Vec::new(), batch_bytes(gateway) / 4);
            while !is_done && room > 0 {
                let message = reader.connection.receive().await.map_err(|it| reader.explain(it))?;
                is_done = message.tag == READY;
                room = room.saturating_sub(message.body.len() + CHANGE_BYTES);
                rows.extend((message.tag == DATA_ROW).then_some(message));
            }
            let (job, maker) =
                (job.clone(), RowMaker::new(&job.table, &job.step.state.catalog, gateway));
            let changes = gateway.host().blocking(move || job.decode(maker, &rows)).await?;
            self.copied_rows.fetch_add(changes.len() as u64, Relaxed);
            if !changes.is_empty() {
                batches.send(changes).await.map_err(|_| concurrent_change())?;
            }
        }
        self.snapshot.put_back(reader).await;
        Ok(())
    }

    /// A reader whose next messages are the rows of `query`.
    async fn open(&self, query: &Query) -> Result<Reader> {
        let began = Instant::now();
        loop {
            let mut reader = self.snapshot.reader().await?;
            reader.connection.start(&query.sql).await?;
            match reader.connection.receive().await.map_err(|error| reader.explain(error)) {
                Ok(description) if description.origins()? == *query.origins => return Ok(reader),
                Ok(_) => return Err(altered()),
                Err(error) if error.code == POSTPONED && began.elapsed() < LOCK_WAIT => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn write_to_log(
        &self,
        job: &Job,
        mut arriving: mpsc::Receiver<Vec<Change>>,
    ) -> Result<()> {
        while let Some(changes) = arriving.recv().await {
            let head = self.term.gateway.stream().head().outline();
            let table = head.state.catalog.table(job.table.id);
            table.filter(|it| it.columns == job.table.columns).ok_or_else(concurrent_change)?;
            let position = self.term.commit(ApplierCommand::Fence, changes, head.position).await?;
            self.term.gateway.reach(position).await?;
        }
        Ok(())
    }

    /// The rows go as an edit, whose keys are not looked for in the table. That is empty.
    async fn stage(
        &self,
        job: &Job,
        mut arriving: mpsc::Receiver<Vec<Change>>,
    ) -> Result<Load, Error> {
        let Term { gateway, migrations, .. } = &self.term;
        let mut load = loop {
            let bounds = (Guard::default(), gateway.shares().migrations.grant());
            match Load::begin(
                migrations,
                bounds,
                (job.table.id, None),
                job.observed(),
                gateway.now(),
            )
            .await?
            {
                Some(load) => break load,
                None if let Some(id) = Load::blocker(job.table.id, &gateway.stream().head()) => {
                    follow::outlast(gateway.stream(), id).await?;
                }
                None => {}
            }
        };
        while let Some(changes) = arriving.recv().await {
            load.edit(&changes).await?;
        }
        Ok(load)
    }
}

impl Job {
    /// Has its load refused if anybody has emptied or altered the table since.
    fn observed(&self) -> Observed {
        Observed {
            notifications: Vec::new(),
            reads: Vec::new(),
            locker: None,
            relations: Relations::from_iter([(
                ObjectId::Table(self.table.id),
                LockMode::RowExclusive,
            )]),
            catalog: self.step.state.catalog.clone(),
            snapshot: self.step.position,
        }
    }

    fn decode(&self, mut maker: RowMaker, messages: &[Message]) -> Result<Vec<Change>> {
        let (mut row, mut changes) = (maker.blank(), Vec::with_capacity(messages.len()));
        for message in messages {
            for (&column, text) in self.columns.iter().zip(message.fields()?) {
                row[column] = maker.read(column, text?)?;
            }
            let after = Some(maker.finish(&mut row, &self.columns, None)?);
            changes.push(Change { table: self.table.id, before: None, after });
        }
        check_changed_rows(&changes, &self.step.state.catalog, &self.step.state.placement)
            .map(|()| changes)
    }
}
