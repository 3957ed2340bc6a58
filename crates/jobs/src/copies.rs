//! A statement that copies a column waits for the open writers that are older than the change which it completes.
//!
//! A column is replaced by adding another, or a table, copying the values and dropping the first. In PostgreSQL the
//! first step waits for the table's open writers, and so the copy has their rows. Here they are
//! [carried over](weir_txn::carry) that step, so it is the copy that waits, for those that do not know its [`Successor`].
//!
//! That step also waits there for those that have only read the table, and may write it next. So does a copy in bulk, but
//! not for long, since clients leave such transactions idle. What one writes after that is like the write of a newcomer.
//!
//! Nobody is stopped meanwhile. A writer that comes later is like one that began after the copy, which no database
//! would have waited for. An older one that is not waited for is refused by a [`Rival`]. If a worker is silent or marked down, the
//! copy logs that first. If the copy's own transaction makes the successor, or if the wait could have been a deadlock, the
//! rival comes with its commit. A worker that has been removed is not asked at all, and may yet come back with its
//! transactions. So once any has been, each copy has a rival that refuses only those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use weir_cluster::{Command, Rival, SubmissionId, Waiting, WorkerId};
use weir_net::Request;
use weir_plan::{
    Catalog, Column, Delete, Insert, Novelty, ObjectId, Plan, Premise, RowsRead, Table, Update,
};
use weir_sql::Statement;
use weir_txn::follow::harmless;
use weir_txn::interrupt::Guard;
use weir_txn::schema::writers::{Usage, Writer};
use weir_txn::statement::Binding;
use weir_types::{Result, TableId};

use crate::Migrations;
use crate::wait::{OPEN_POLL, SEVERE_PATIENCE, Wait};

/// How long a copy in bulk waits for the transactions that have read its table and have not written it.
const READER_PATIENCE: Duration = Duration::from_secs(3);

/// What a statement copies to, or by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Successor {
    /// A column that is filled. No statement that could run before it was added waits on its account.
    Column(TableId, usize),
    /// The definition of a column that is copied in bulk, or copied to.
    Definition(TableId, usize),
    /// A table that is filled from `source`. Unless it refers to that, its arrival did not wait in
    /// PostgreSQL, and so it counts only together with the `newest` column there.
    Table { source: TableId, destination: TableId, newest: Option<usize> },
}

/// Each with its definition, if it is one.
type Successors = BTreeMap<Successor, Option<Column>>;

/// The successors whose older writers have all ended, or will be refused. So an everyday statement asks only once.
#[derive(Default)]
pub struct Copied {
    by_lookup: Successors,
    /// Kept apart, since only such a copy waits for readers.
    in_bulk: Successors,
}

/// The successors for which a statement may have to wait, by the catalog that it is bound to.
pub struct ColumnCopy<'a> {
    successors: Vec<Successor>,
    catalog: &'a Catalog,
    /// Whether it goes through a table, rather than look rows up by a value as everyday statements do.
    is_bulk: bool,
}

/// What a copy's wait has come to.
pub struct Outlasted {
    pub has_waited: bool,
    /// The tables of which every open writer was older, because its own transaction makes the successor.
    pub tables: BTreeSet<TableId>,
    /// What those rely on that it has not waited for, and that its transaction must refuse with its commit.
    pub missed: BTreeSet<Premise>,
}

/// The lone writes that this worker is running, each as it was first bound.
#[derive(Default)]
pub(crate) struct LoneWrites {
    running: BTreeMap<u64, Arc<Binding>>,
    next: u64,
}

/// A place among those, until it is dropped.
pub struct LoneWrite(Migrations, u64);

impl Drop for LoneWrite {
    fn drop(&mut self) {
        self.0.0.lone_writes.lock().running.remove(&self.1);
    }
}

/// One that is older than a successor, by its number at its worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Older {
    Transaction(u64),
    LoneWrite(u64),
}

/// How a copy stands to one that is older.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Standing {
    Writer,
    /// It may yet write the table.
    Reader,
    /// It has written the table, and may be waiting for the copy's transaction in turn.
    Waiting,
    /// It has written the table, and is the copy's transaction.
    Own,
}

/// Asks a worker who there has used the source of one of `successors` without knowing it.
#[derive(Clone, Serialize, Deserialize)]
struct FindOlderWriters {
    successors: Successors,
    /// Whose transaction would wait for them, unless it is a lone statement.
    session: Option<SubmissionId>,
}

impl Request for FindOlderWriters {
    const METHOD: &'static str = "migration.older_writers";
    type Reply = BTreeMap<Older, Standing>;
}

impl Successor {
    /// The table whose rows are copied.
    fn source(self) -> TableId {
        let (Self::Column(source, _) | Self::Definition(source, _) | Self::Table { source, .. }) =
            self;
        source
    }

    fn novelty(self) -> Novelty {
        match self {
            Self::Column(_, number) => Novelty::Column(number),
            Self::Definition(_, number) => Novelty::Definition(number),
            Self::Table { destination, newest, .. } => {
                Novelty::Table(destination, newest.map(|number| number as u16))
            }
        }
    }

    /// What the writers that do not know it rely on.
    fn premise(self) -> Premise {
        Premise::Uncopied(self.source(), self.novelty())
    }

    fn definition(self, catalog: &Catalog) -> Option<&Column> {
        let Successor::Definition(table, number) = self else { return None };
        catalog.table(table)?.columns.get(number)
    }

    fn is_known(self, definition: Option<&Column>, catalog: &Catalog) -> bool {
        match self {
            Successor::Definition(..) => {
                self.definition(catalog).zip(definition).is_some_and(|(a, b)| a.is_filled_like(b))
            }
            _ => !self.novelty().is_missing_from(catalog, self.source()),
        }
    }
}

fn steps_of(binding: &Binding) -> &[Statement] {
    match &binding.statement {
        Statement::Chain { steps, .. } => steps,
        statement => std::slice::from_ref(statement),
    }
}

/// Whether a write chooses rows by a given value of a column.
fn looks_up(step: &Statement) -> bool {
    let (Statement::Insert(Insert { source, .. })
    | Statement::Update(Update { source, .. })
    | Statement::Delete(Delete { source, .. })) = step
    else {
        return false;
    };
    source.operators().any(|operator| {
        matches!(operator, Plan::Filter { predicate, .. } if predicate.conjuncts().iter().any(|test| {
            test.as_equality().is_some_and(|(a, b)| a.is_constant() != b.is_constant())
        }))
    })
}

/// The table that a write goes through, to update or delete its rows.
fn swept_by(step: &Statement) -> Option<TableId> {
    let (Statement::Update(Update { table, .. }) | Statement::Delete(Delete { table, .. })) = step
    else {
        return None;
    };
    (!looks_up(step)).then_some(*table)
}

/// What a statement copies to, or by. Its client may be sending back the rows of the tables that it has `scanned`.
fn successors_of(binding: &Binding, scanned: &[TableId]) -> Vec<Successor> {
    let steps = steps_of(binding);
    let last_assigned = |to: TableId| {
        let assigned = binding.premises.iter().filter_map(|premise| match *premise {
            Premise::Assigned(table, number) if table == to => Some(number),
            _ => None,
        });
        assigned.max().map(|number| Successor::Column(to, number))
    };
    let is_emptied = |table| {
        let deletes =
            |step: &&Statement| matches!(step, Statement::Delete(it) if it.table == table);
        steps.iter().filter(deletes).any(|step| !looks_up(step))
    };
    let mut successors = Vec::new();
    for step in steps {
        match step {
            Statement::Update(Update { table, filled, copied, .. }) => {
                successors.extend(filled.map(|number| Successor::Column(*table, number)));
                successors.extend(copied.iter().map(|&it| Successor::Definition(*table, it)));
                if scanned.contains(table) {
                    successors.extend(last_assigned(*table));
                }
            }
            Statement::Insert(insert @ Insert { table, source, on_conflict, .. }) => {
                let reads_itself = |it: &Plan| matches!(it, Plan::Table { id, .. } if id == table);
                let is_update = on_conflict.is_some()
                    && (scanned.contains(table) || source.operators().any(reads_itself));
                if is_update || is_emptied(*table) {
                    successors.extend(last_assigned(*table));
                }
                successors.extend(filled_by(insert, binding, scanned));
            }
            _ => {}
        }
    }
    // A binding that has let go of its catalog is renewed before it is run.
    successors.retain(|successor| binding.catalog.table(successor.source()).is_some());
    successors
}

/// The table that `insert`, which is in `binding`, fills: once for each other table that the rows may come from.
fn filled_by(
    insert: &Insert,
    binding: &Binding,
    scanned: &[TableId],
) -> impl Iterator<Item = Successor> {
    let (catalog, destination) = (&*binding.catalog, insert.table);
    let refers_to = move |source: TableId| {
        let keys = catalog.table(destination).into_iter().flat_map(|table| &table.foreign_keys);
        keys.filter_map(|key| catalog.index(key.references)).any(|it| it.table == source)
    };
    let used = binding.premises.iter().flat_map(|premise| match premise {
        Premise::View(id) => catalog.view(*id).map_or(&[][..], |view| &view.uses),
        Premise::Name(object) => std::slice::from_ref(object),
        _ => &[],
    });
    let named = used.filter_map(|object| match *object {
        ObjectId::Table(id) => Some(id),
        _ => None,
    });
    let sources = named.chain(scanned.iter().copied().filter(move |&it| refers_to(it)));
    sources.filter(move |&id| id != destination).filter_map(|id| catalog.table(id)).map(
        move |source| {
            let newest = newest_column(source).filter(|_| !refers_to(source.id));
            Successor::Table { source: source.id, destination, newest }
        },
    )
}

fn newest_column(table: &Table) -> Option<usize> {
    table.columns.iter().rposition(|column| !column.dropped)
}

impl ColumnCopy<'_> {
    /// The tables whose rows are copied.
    pub fn tables(&self) -> BTreeSet<TableId> {
        self.successors.iter().map(|it| it.source()).collect()
    }

    /// What the writers rely on that it would leave behind.
    pub fn premises(&self) -> impl Iterator<Item = Premise> {
        self.successors.iter().map(|it| it.premise())
    }

    /// What remains to be waited for after `copied`.
    pub fn after(mut self, copied: &Copied) -> Option<Self> {
        let copied = if self.is_bulk { &copied.in_bulk } else { &copied.by_lookup };
        self.successors.retain(|successor| {
            let is_same =
                |it: &Option<Column>| it.is_none() || successor.is_known(it.as_ref(), self.catalog);
            !copied.get(successor).is_some_and(is_same)
        });
        (!self.successors.is_empty()).then_some(self)
    }

    fn defined(&self) -> Successors {
        self.successors.iter().map(|&it| (it, it.definition(self.catalog).cloned())).collect()
    }
}

impl Copied {
    /// Records that `copy` has been made.
    pub fn add(&mut self, copy: &ColumnCopy) {
        self.like(copy).append(&mut copy.defined());
    }

    fn like(&mut self, copy: &ColumnCopy) -> &mut Successors {
        if copy.is_bulk { &mut self.in_bulk } else { &mut self.by_lookup }
    }
}

/// What the workers have said, in all the rounds of one wait.
struct Findings {
    /// Those of the last round.
    older: BTreeMap<(WorkerId, Older), Standing>,
    /// Whether every worker has been up, and has answered.
    is_complete: bool,
    has_former_members: bool,
    /// Whether anybody has waited for the copy's own transaction.
    may_deadlock: bool,
}

impl Findings {
    /// What the writers rely on that are older than `successor`, and that no worker may have told of.
    fn unheard(&self, successor: Successor) -> Option<Premise> {
        match self.is_complete {
            true => self
                .has_former_members
                .then(|| Premise::Uncopied(successor.source(), Novelty::Unasked)),
            false => Some(successor.premise()),
        }
    }

    fn has(&self, standing: Standing) -> bool {
        self.older.values().any(|it| *it == standing)
    }

    /// Whom to wait for.
    fn awaited(&self, with_readers: bool) -> BTreeSet<(WorkerId, Older)> {
        let is_awaited = |standing: Standing| match standing {
            Standing::Writer => true,
            Standing::Reader => with_readers,
            Standing::Waiting => !self.may_deadlock,
            Standing::Own => false,
        };
        self.older.iter().filter(|(_, it)| is_awaited(**it)).map(|(who, _)| *who).collect()
    }
}

impl Migrations {
    /// What a statement must [outlast the older writers](Self::outlast_older_writers) of before it is run, if
    /// anything. If its transaction has DDL, that made its catalog from a `base`, and its queries may have `scanned` some tables.
    pub fn copy_by<'a>(
        &self,
        binding: &'a Binding,
        migration: Option<(&Catalog, &[TableId])>,
    ) -> Option<ColumnCopy<'a>> {
        let (base, scanned) = migration.unzip();
        let (catalog, scanned) = (&*binding.catalog, scanned.unwrap_or_default());
        let (mut successors, steps) = (successors_of(binding, scanned), steps_of(binding));
        if successors.is_empty() && base.is_none() {
            return None;
        }
        let is_bulk = successors.iter().any(|it| scanned.contains(&it.source()))
            || !steps.iter().any(looks_up);
        // Once it has gone through a table, it would lose to whomever it waited for before a copy to a column that it has added.
        if let Some(base) = base.filter(|_| is_bulk) {
            let swept = steps.iter().filter_map(swept_by).filter(|&id| base.table(id).is_some());
            let sources = successors.iter().map(|it| it.source()).chain(swept);
            let newest = sources
                .filter_map(|id| Some(Successor::Column(id, newest_column(catalog.table(id)?)?)));
            successors.extend(Vec::from_iter(newest.filter(|it| !it.is_known(None, base))));
        }
        ColumnCopy { successors, catalog, is_bulk }.after(&self.0.copied.lock())
    }

    /// Has copies wait for a lone write. That must give its place up before it waits for a migration or a transaction.
    pub fn begin_lone_write(&self, binding: &Arc<Binding>) -> LoneWrite {
        let mut writes = self.0.lone_writes.lock();
        let number = writes.next;
        writes.next += 1;
        writes.running.insert(number, binding.clone());
        LoneWrite(self.clone(), number)
    }

    /// Waits for the end of the writers that `copy` would leave behind. Its transaction, if it has one, is `own`.
    pub async fn outlast_older_writers(
        &self,
        copy: &ColumnCopy<'_>,
        own: Option<&Writer>,
        guard: &Guard,
    ) -> Result<Outlasted> {
        let request =
            FindOlderWriters { successors: copy.defined(), session: own.map(Writer::session) };
        let waiting = || {
            let names =
                copy.tables().into_iter().filter_map(|it| Some(&*copy.catalog.table(it)?.name));
            Waiting { objects: Vec::from_iter(names).join(", "), ..Waiting::default() }
        };
        // A successor that only its own transaction knows will go on having older writers.
        let head = self.0.stream.head();
        let mut published = request.successors.clone();
        published.retain(|it, definition| it.is_known(definition.as_ref(), &head.state.catalog));

        let mut found = Findings {
            older: BTreeMap::new(),
            is_complete: true,
            has_former_members: false,
            may_deadlock: false,
        };
        guard.run(self.find_older_writers(&request, &mut found).map(Ok)).await?;
        let since = Instant::now();
        let first = found.awaited(copy.is_bulk);
        if !first.is_empty() {
            own.into_iter().for_each(Writer::may_wait);
            let mut wait = Wait::new(self, self.0.stream.next_id());
            let outlast = async {
                loop {
                    sleep(OPEN_POLL).await;
                    self.find_older_writers(&request, &mut found).await;
                    let with_readers = copy.is_bulk && since.elapsed() < READER_PATIENCE;
                    if first.is_disjoint(&found.awaited(with_readers)) {
                        return Ok(());
                    }
                    wait.show(waiting, false).await?;
                }
            };
            let outcome = guard.wait(since, outlast).await;
            own.into_iter().for_each(Writer::has_waited);
            wait.end(None).await;
            outcome?;
        }
        guard.run(self.refuse_unheard(&published, &found)).await?;
        let unpublished = copy.successors.iter().filter(|it| !published.contains_key(it));
        let tables = unpublished.clone().map(|it| it.source()).collect();
        let mut missed = BTreeSet::from_iter(unpublished.filter_map(|&it| found.unheard(it)));
        // One that is passed need not fail unless this transaction commits.
        if found.has(Standing::Waiting) {
            missed.extend(copy.premises());
        }

        let mut copied = self.0.copied.lock();
        let exists = |table| head.state.catalog.table(table).is_some();
        copied.like(copy).retain(|successor, _| match *successor {
            Successor::Table { source, destination, .. } => exists(source) && exists(destination),
            _ => exists(successor.source()),
        });
        // The next copy may be able to wait for those that this one could not.
        if found.older.values().all(|it| *it == Standing::Reader) {
            copied.like(copy).append(&mut published);
        }
        Ok(Outlasted { has_waited: !first.is_empty(), tables, missed })
    }

    async fn refuse_unheard(&self, successors: &Successors, found: &Findings) -> Result<()> {
        let altered = successors.keys().filter_map(|&it| found.unheard(it)).collect();
        let read = successors.keys().map(|it| RowsRead::all(it.source())).collect();
        let Some(rival) = Rival::new(altered, read, BTreeSet::new()) else { return Ok(()) };
        self.submit(Command::Rival(rival)).await.map_err(harmless)
    }

    pub(crate) fn serve_older_writers(&self) {
        let this = self.clone();
        self.0.endpoint.serve(move |request| std::future::ready(this.older_here(&request)));
    }

    fn older_here(&self, request: &FindOlderWriters) -> BTreeMap<Older, Standing> {
        let FindOlderWriters { successors, session: own } = request;
        let lacks = |known: Option<&Arc<Catalog>>, uses: &dyn Fn(TableId) -> bool| {
            successors.iter().any(|(it, definition)| {
                uses(it.source())
                    && known.is_some_and(|known| !it.is_known(definition.as_ref(), known))
            })
        };
        let has_written =
            |usage: &Usage| lacks(usage.written_by.as_ref(), &|it| usage.written.contains(&it));
        let mut older = BTreeMap::new();
        self.0.writers.for_each(|number, session, usage, may_wait| {
            let is_own = *own == Some(session);
            let may_deadlock = own.is_some() && may_wait;
            let may_write = |table| usage.touches(table) && usage.may_write(table);
            let standing = match has_written(usage) {
                true if is_own => Standing::Own,
                true if may_deadlock => Standing::Waiting,
                true => Standing::Writer,
                false if is_own || may_deadlock => return false,
                false if lacks(usage.began_by.as_ref(), &may_write) => Standing::Reader,
                false => return false,
            };
            older.insert(Older::Transaction(number), standing);
            matches!(standing, Standing::Writer | Standing::Waiting)
        });
        let running = self.0.lone_writes.lock().running.clone();
        let running = running.iter().filter(|(_, binding)| has_written(&Usage::of(binding)));
        older.extend(running.map(|(&number, _)| (Older::LoneWrite(number), Standing::Writer)));
        older
    }

    async fn find_older_writers(&self, request: &FindOlderWriters, found: &mut Findings) {
        let members = self.0.stream.head().state.placement.clone();
        let replies = BTreeMap::from_iter(self.ask_workers(request, SEVERE_PATIENCE).await);
        found.may_deadlock = request.session.is_some_and(|it| self.0.writers.is_awaited(it));
        found.has_former_members = members.has_former_members();
        // One that is marked down may have given up on a commit that is still on its way to the log.
        let has_told_all =
            |&worker: &WorkerId| members.is_up(worker) && replies.contains_key(&worker);
        found.is_complete &= members.workers.keys().all(has_told_all);
        let place = |(at, older): (WorkerId, BTreeMap<Older, Standing>)| {
            older.into_iter().map(move |(who, standing)| ((at, who), standing))
        };
        found.older = replies.into_iter().flat_map(place).collect();
    }
}
