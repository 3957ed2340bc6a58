//! An `UPDATE` that copies a column waits for the open writers that are older than the change which it completes.
//!
//! A column is replaced by adding another, copying the values and dropping the first. In PostgreSQL the first step
//! waits for the table's open writers, and so the copy has their rows. Here they are [carried over](super::carry)
//! that step, so it is the copy that waits, for those that know another definition of one of its columns.
//!
//! Nobody is stopped meanwhile. A writer that comes later, or whose worker does not answer, is like one that began
//! after the copy, which no database would have waited for.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use weir_cluster::{SubmissionId, Waiting, WorkerId};
use weir_net::Request;
use weir_plan::{Catalog, Column, Update};
use weir_sql::Statement;
use weir_types::{Result, TableId};

use super::wait::{OPEN_POLL, SEVERE_PATIENCE, Wait};
use super::{Migrations, Writer};
use crate::interrupt::Guard;
use crate::statement::Binding;

/// Columns by their tables and numbers.
type Columns = BTreeMap<(TableId, usize), Column>;

/// The published definitions of which this worker has outlasted all older writers. So an everyday `UPDATE` asks only once.
#[derive(Default)]
pub(super) struct Copied(Columns);

/// Asks a worker which of its transactions have written the table of one of `columns` by another definition of it.
#[derive(Clone, Serialize, Deserialize)]
struct FindOlderWriters {
    columns: Columns,
    /// Whose transaction would wait for them, unless it is a lone statement.
    session: Option<SubmissionId>,
}

impl Request for FindOlderWriters {
    const METHOD: &'static str = "migration.older_writers";
    type Reply = BTreeSet<u64>;
}

/// Whether a writer fills the two in the same way.
fn is_alike(a: &Column, b: &Column) -> bool {
    (&a.name, &a.ty, &a.default, a.dropped) == (&b.name, &b.ty, &b.default, b.dropped)
}

fn defines(catalog: &Catalog, (&(table, number), column): (&(TableId, usize), &Column)) -> bool {
    let own = catalog.table(table).and_then(|table| table.columns.get(number));
    own.is_some_and(|own| is_alike(own, column))
}

/// The columns that a statement copies, and copies to.
fn copied_by(binding: &Binding) -> impl Iterator<Item = ((TableId, usize), &Column)> {
    let steps = match &binding.statement {
        Statement::Chain { steps, .. } => &steps[..],
        statement => std::slice::from_ref(statement),
    };
    let updates = steps.iter().filter_map(|step| match step {
        Statement::Update(Update { table, copied, .. }) => Some((*table, copied)),
        _ => None,
    });
    updates.flat_map(move |(id, copied)| {
        // A binding that has let go of its catalog is renewed before it is run.
        let column = move |number: usize| binding.catalog.table(id)?.columns.get(number);
        copied.iter().filter_map(move |&number| Some(((id, number), column(number)?)))
    })
}

impl Migrations {
    /// Whether a statement must [outlast older writers](Self::outlast_older_writers) before it is run.
    pub fn may_leave_writers_behind(&self, binding: &Binding) -> bool {
        copied_by(binding).any(|(id, column)| {
            !self.0.copied.lock().0.get(&id).is_some_and(|known| is_alike(known, column))
        })
    }

    /// Waits for the end of the writers that a statement would leave behind, and says whether there were any.
    /// Its transaction, if it has one, is `own`.
    pub async fn outlast_older_writers(
        &self,
        binding: &Binding,
        own: Option<&Writer>,
        guard: &Guard,
    ) -> Result<bool> {
        let columns = Columns::from_iter(copied_by(binding).map(|(id, it)| (id, it.clone())));
        let request = FindOlderWriters { columns, session: own.map(Writer::session) };
        let waiting = || {
            let tables = BTreeSet::from_iter(request.columns.keys().map(|(table, _)| *table));
            let names = tables.into_iter().filter_map(|it| Some(&*binding.catalog.table(it)?.name));
            Waiting { objects: Vec::from_iter(names).join(", "), ..Waiting::default() }
        };
        // A definition that only its own transaction knows will go on having older writers.
        let head = self.0.stream.head();
        let mut published = request.columns.clone();
        published.retain(|id, column| defines(&head.state.catalog, (id, column)));

        let mut older = guard.run(async { Ok(self.find_older_writers(&request).await) }).await?;
        let must_wait = !older.is_empty();
        if must_wait {
            own.into_iter().for_each(Writer::may_wait);
            let mut wait = Wait::new(self, self.0.stream.next_id());
            let outlast = async {
                loop {
                    sleep(OPEN_POLL).await;
                    older = &older & &self.find_older_writers(&request).await;
                    if older.is_empty() {
                        return Ok(());
                    }
                    wait.show(waiting, false).await?;
                }
            };
            let outcome = guard.wait(Instant::now(), outlast).await;
            wait.end(None).await;
            outcome?;
        }
        let Copied(copied) = &mut *self.0.copied.lock();
        copied.retain(|(table, _), _| head.state.catalog.table(*table).is_some());
        copied.append(&mut published);
        Ok(must_wait)
    }

    pub(super) fn serve_older_writers(&self) {
        let writers = self.0.writers.clone();
        self.0.endpoint.serve(move |FindOlderWriters { columns, session }| {
            std::future::ready(writers.older(session, |written, known| {
                columns
                    .iter()
                    .any(|it @ ((table, _), _)| written.contains(table) && !defines(known, it))
            }))
        });
    }

    async fn find_older_writers(&self, request: &FindOlderWriters) -> BTreeSet<(WorkerId, u64)> {
        let found = self.ask_workers(request, SEVERE_PATIENCE).await;
        found.flat_map(|(at, numbers)| numbers.into_iter().map(move |it| (at, it))).collect()
    }
}
