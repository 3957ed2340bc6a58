//! A statement that copies a column waits for the open writers that are older than the change which it completes.
//!
//! A column is replaced by adding another, or a table, copying the values and dropping the first. In PostgreSQL the
//! first step waits for the table's open writers, and so the copy has their rows. Here they are
//! [carried over](super::carry) that step, so it is the copy that waits, for those that do not know its [`Successor`].
//!
//! Nobody is stopped meanwhile. A writer that comes later is like one that began after the copy, which no database
//! would have waited for. If some worker has not answered, the copy first logs a [`Rival`], which refuses those that it has missed.
//! If its own transaction makes the successor, the rival that it publishes does so.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use weir_cluster::{Command, Rival, SubmissionId, Waiting, WorkerId};
use weir_net::Request;
use weir_plan::{
    Catalog, Column, Insert, Novelty, ObjectId, Plan, Premise, RowsRead, Table, Update,
};
use weir_sql::Statement;
use weir_types::{Result, TableId};

use super::commit::harmless;
use super::wait::{OPEN_POLL, SEVERE_PATIENCE, Wait};
use super::{Migrations, Writer};
use crate::interrupt::Guard;
use crate::statement::Binding;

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

/// The published successors of which this worker has outlasted all older writers. So an everyday statement asks only once.
#[derive(Default)]
pub(super) struct Copied(Successors);

/// Asks a worker which of its transactions have written the source of one of `successors` without knowing it.
#[derive(Clone, Serialize, Deserialize)]
struct FindOlderWriters {
    successors: Successors,
    /// Whose transaction would wait for them, unless it is a lone statement.
    session: Option<SubmissionId>,
}

impl Request for FindOlderWriters {
    const METHOD: &'static str = "migration.older_writers";
    /// Those to wait for, and whether there are any at all, with those that this transaction must not wait for.
    type Reply = (BTreeSet<u64>, bool);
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

/// What a statement copies to, or by.
fn successors_of(binding: &Binding) -> Vec<Successor> {
    let steps = match &binding.statement {
        Statement::Chain { steps, .. } => &steps[..],
        statement => std::slice::from_ref(statement),
    };
    let mut successors = Vec::new();
    for step in steps {
        match step {
            Statement::Update(Update { table, filled, copied, .. }) => {
                successors.extend(filled.map(|number| Successor::Column(*table, number)));
                successors.extend(copied.iter().map(|&it| Successor::Definition(*table, it)));
            }
            Statement::Insert(insert) => successors.extend(filled_by(insert, binding)),
            _ => {}
        }
    }
    // A binding that has let go of its catalog is renewed before it is run.
    successors.retain(|successor| binding.catalog.table(successor.source()).is_some());
    successors
}

/// What `insert`, which is in `binding`, fills from tables.
fn filled_by(insert: &Insert, binding: &Binding) -> impl Iterator<Item = Successor> {
    let (catalog, destination) = (&*binding.catalog, insert.table);
    let reads_itself = |plan: &Plan| matches!(plan, Plan::Table { id, .. } if *id == destination);
    let is_update = insert.on_conflict.is_some() && insert.source.operators().any(reads_itself);
    let assigned = binding.premises.iter().filter_map(move |premise| match *premise {
        Premise::Assigned(table, number) if table == destination => Some(number),
        _ => None,
    });
    let column = is_update.then(|| assigned.max()).flatten();

    let used = binding.premises.iter().flat_map(|premise| match premise {
        Premise::View(id) => catalog.view(*id).map_or(&[][..], |view| &view.uses),
        Premise::Name(object) => std::slice::from_ref(object),
        _ => &[],
    });
    let sources = used.filter_map(move |object| match *object {
        ObjectId::Table(id) if id != destination => catalog.table(id),
        _ => None,
    });
    let tables = sources.map(move |source| {
        let keys = catalog.table(destination).into_iter().flat_map(|table| &table.foreign_keys);
        let refers =
            keys.filter_map(|key| catalog.index(key.references)).any(|it| it.table == source.id);
        let newest = newest_column(source).filter(|_| !refers);
        Successor::Table { source: source.id, destination, newest }
    });
    tables.chain(column.map(|number| Successor::Column(destination, number)))
}

fn newest_column(table: &Table) -> Option<usize> {
    table.columns.iter().rposition(|column| !column.dropped)
}

/// The tables whose rows a statement copies.
pub(crate) fn copied_tables(binding: &Binding) -> BTreeSet<TableId> {
    successors_of(binding).into_iter().map(Successor::source).collect()
}

impl Migrations {
    /// Whether a statement must [outlast older writers](Self::outlast_older_writers) before it is run.
    pub fn may_leave_writers_behind(&self, binding: &Binding) -> bool {
        successors_of(binding).into_iter().any(|successor| {
            let is_same = |it: &Option<Column>| {
                it.is_none() || successor.is_known(it.as_ref(), &binding.catalog)
            };
            !self.0.copied.lock().0.get(&successor).is_some_and(is_same)
        })
    }

    /// Waits for the end of the writers that a statement would leave behind, and says whether there were any.
    /// Its transaction, if it has one, is `own`. Also gives the premises by which that must refuse those it may have missed.
    pub async fn outlast_older_writers(
        &self,
        binding: &Binding,
        own: Option<&Writer>,
        guard: &Guard,
    ) -> Result<(bool, BTreeSet<Premise>)> {
        let defined = |it: Successor| (it, it.definition(&binding.catalog).cloned());
        let successors = successors_of(binding).into_iter().map(defined).collect();
        let request = FindOlderWriters { successors, session: own.map(Writer::session) };
        let waiting = || {
            let tables = copied_tables(binding).into_iter();
            let names = tables.filter_map(|it| Some(&*binding.catalog.table(it)?.name));
            Waiting { objects: Vec::from_iter(names).join(", "), ..Waiting::default() }
        };
        // A successor that only its own transaction knows will go on having older writers.
        let head = self.0.stream.head();
        let mut published = request.successors.clone();
        published.retain(|it, definition| it.is_known(definition.as_ref(), &head.state.catalog));

        let mut have_all_answered = true;
        let ask = async { Ok(self.find_older_writers(&request, &mut have_all_answered).await) };
        let (mut older, mut are_any_left) = guard.run(ask).await?;
        let must_wait = !older.is_empty();
        if must_wait {
            own.into_iter().for_each(Writer::may_wait);
            let mut wait = Wait::new(self, self.0.stream.next_id());
            let outlast = async {
                loop {
                    sleep(OPEN_POLL).await;
                    let (found, are_any) =
                        self.find_older_writers(&request, &mut have_all_answered).await;
                    (older, are_any_left) = (&older & &found, are_any);
                    if older.is_empty() {
                        return Ok(());
                    }
                    wait.show(waiting, false).await?;
                }
            };
            let outcome = guard.wait(Instant::now(), outlast).await;
            own.into_iter().for_each(Writer::has_waited);
            wait.end(None).await;
            outcome?;
        }
        if !have_all_answered {
            guard.run(self.refuse_older_writers(&published)).await?;
        }
        let own = request.successors.keys().filter(|it| !published.contains_key(it));
        let missed = own.filter(|_| !have_all_answered).map(|it| it.premise()).collect();
        let Copied(copied) = &mut *self.0.copied.lock();
        let exists = |table| head.state.catalog.table(table).is_some();
        copied.retain(|successor, _| match *successor {
            Successor::Table { source, destination, .. } => exists(source) && exists(destination),
            _ => exists(successor.source()),
        });
        // The next copy may be able to wait for those that this one could not.
        if !are_any_left {
            copied.append(&mut published);
        }
        Ok((must_wait, missed))
    }

    async fn refuse_older_writers(&self, successors: &Successors) -> Result<()> {
        let altered = successors.keys().map(|it| it.premise()).collect();
        let read = successors.keys().map(|it| RowsRead::all(it.source())).collect();
        let Some(rival) = Rival::new(altered, read, BTreeSet::new()) else { return Ok(()) };
        self.submit(Command::Rival(rival)).await.map_err(harmless)
    }

    pub(super) fn serve_older_writers(&self) {
        let writers = self.0.writers.clone();
        self.0.endpoint.serve(move |FindOlderWriters { successors, session }| {
            let is_older = |written: &BTreeSet<TableId>, known: &Catalog| {
                successors.iter().any(|(it, definition)| {
                    written.contains(&it.source()) && !it.is_known(definition.as_ref(), known)
                })
            };
            let are_any = !writers.older(None, is_older).is_empty();
            std::future::ready((writers.older(session, is_older), are_any))
        });
    }

    async fn find_older_writers(
        &self,
        request: &FindOlderWriters,
        have_all_answered: &mut bool,
    ) -> (BTreeSet<(WorkerId, u64)>, bool) {
        let (mut awaited, mut are_any) = (BTreeSet::new(), false);
        let members = self.0.stream.head().state.placement.clone();
        let replies = BTreeMap::from_iter(self.ask_workers(request, SEVERE_PATIENCE).await);
        *have_all_answered &= members.workers.keys().all(|worker| replies.contains_key(worker));
        for (at, (numbers, has_any)) in replies {
            awaited.extend(numbers.into_iter().map(|number| (at, number)));
            are_any |= has_any;
        }
        (awaited, are_any)
    }
}
