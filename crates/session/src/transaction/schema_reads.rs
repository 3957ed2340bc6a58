//! Keeps what a transaction learns of the schema in step with its rows, for a step such as "unless that table exists, update these".
//!
//! Such reads are not validated, or any migration would fail each writer whose driver has looked up a type. PostgreSQL does
//! not validate them either, but its snapshot never moves. So one that has moved on to another schema must find its rows as they were before.

use std::sync::Arc;

use weir_cluster::CommitRequest;
use weir_log::Step;
use weir_plan::{Catalog, Object};
use weir_txn::statement::{Binding, Outline, Source, query_of};
use weir_types::{Position, Result};

use super::expired;
use crate::Session;

/// Further looks count as one, of the whole schema.
const MAX_LOOKS: usize = 32;

/// The looks that a transaction has had at the schema, oldest first.
#[derive(Default)]
pub(super) struct SchemaReads {
    looks: Vec<Look>,
    /// Until it has a snapshot, where the log was when it last began to bind a statement. That can take long.
    bound_from: Option<Arc<Step>>,
}

#[derive(Clone)]
struct Look {
    position: Position,
    catalog: Arc<Catalog>,
    /// The query of no table that it has run there, if that was all.
    query: Option<(Arc<Source>, Arc<Binding>)>,
}

impl Look {
    /// Whether all that it may have read is the same in `catalog`.
    fn is_alike_in(&self, catalog: &Catalog) -> bool {
        let consulted = self.query.as_ref().map(|(_, binding)| &binding.consulted);
        self.catalog.version() == catalog.version()
            || consulted.is_some_and(|it| it.is_alike_in(&self.catalog, catalog))
            || look_alike(&self.catalog, catalog)
    }
}

/// Whether two catalogs differ only in what is temporary, unpublished or made by Weir for itself.
fn look_alike(one: &Catalog, other: &Catalog) -> bool {
    fn objects(catalog: &Catalog) -> impl Iterator<Item = &Object> {
        catalog.objects().filter(|object| {
            let schema = catalog.namespaces().get(catalog.belonging(object).schema);
            schema.is_none_or(|schema| !schema.is_temporary())
                && match object {
                    Object::Table(table) => table.is_visible(),
                    Object::Index(index) => {
                        index.ready
                            && !index.implicit
                            && catalog.table(index.table).is_some_and(|table| table.is_visible())
                    }
                    _ => true,
                }
        })
    }
    let [ours, theirs] =
        [one, other].map(|it| it.namespaces().all().filter(|schema| !schema.is_temporary()));
    one.roles() == other.roles() && ours.eq(theirs) && objects(one).eq(objects(other))
}

impl Session {
    /// To be called before the catalog is chosen for a binding.
    pub(crate) fn note_start_of_binding(&mut self) {
        if let Some(open) = self.transaction.as_mut().filter(|open| open.data.is_none()) {
            open.schema_reads.bound_from = Some(self.worker.stream().head().outline());
        }
    }

    /// Notes that the open transaction, if any, is looking at the schema: by a `query` of no table, or else at any of it.
    pub(crate) fn note_schema_read(&mut self, query: Option<(&Arc<Source>, &Arc<Binding>)>) {
        let Some(open) = &mut self.transaction else { return };
        let SchemaReads { looks, bound_from } = &mut open.schema_reads;
        let head = bound_from.clone().unwrap_or_else(|| self.worker.stream().head());
        let step = open.data.as_ref().map_or(&head, |data| data.workspace.step());
        match looks.get_mut(MAX_LOOKS) {
            Some(_) if query.is_some_and(|(_, it)| !it.needs.names_schema()) => {}
            Some(last) => last.query = None,
            None => looks.push(Look {
                position: step.position,
                catalog: step.state.catalog.clone(),
                query: query.map(|(source, binding)| (source.clone(), binding.clone())),
            }),
        }
    }

    /// The position of the first of `looks` that might have found something else in `catalog`.
    ///
    /// A binding consults far more than it shows, such as all roles and types. One that comes out the same has shown nothing else.
    async fn first_outdated(
        &mut self,
        looks: Vec<Look>,
        catalog: &Arc<Catalog>,
    ) -> Option<Position> {
        for Look { position, query, .. } in looks {
            let Some((source, old)) = query else { return Some(position) };
            let new = self.bind_source(&source, catalog).await.ok();
            let new = new.as_ref().and_then(|it| query_of(&it.statement));
            if new.is_none() || new != query_of(&old.statement) {
                return Some(position);
            }
        }
        None
    }

    /// Fails with `40001` if a serializable transaction has read an old schema, and rows that have changed since.
    pub(super) async fn confirm_schema_reads(&mut self) -> Result<()> {
        let open = self.transaction.as_ref().filter(|open| {
            (open.explicit && !open.read_only || self.has_written()) && !self.is_read_committed()
        });
        let Some((open, catalog)) = open.zip(self.snapshot_catalog().cloned()) else {
            return Ok(());
        };
        let looks = open.schema_reads.looks.iter().filter(|look| !look.is_alike_in(&catalog));
        let doubtful = Vec::from_iter(looks.cloned());
        if doubtful.is_empty() {
            return Ok(());
        }
        let Some(snapshot) = Box::pin(self.first_outdated(doubtful, &catalog)).await else {
            return Ok(());
        };
        let (guard, now) = (self.guard.clone(), self.now());
        guard.run(Box::pin(self.data().account_for_view_reads(now))).await.map_err(expired)?;
        // Its locks vouch for their rows only from their grants on.
        let mut validation =
            CommitRequest { snapshot, holder: None, ..self.data().workspace.validation() };
        // An unpublished table is its own, and it has filled that itself.
        validation.reads.retain(|read| {
            !read.table(&catalog).and_then(|id| catalog.table(id)).is_some_and(|it| it.is_shadow)
        });
        match Box::pin(self.worker.submit(validation)).await {
            Ok(_) => Ok(()),
            Err(refusal) => Err(self.refused(refusal).await),
        }
    }

    /// Gives a transaction's query of no table the schema that one of a table would get.
    pub(crate) async fn renew_schema(&mut self, binding: &Outline) -> Result<()> {
        let guard = self.guard.clone();
        let Some(known) = self.snapshot_catalog().map(|catalog| catalog.version()) else {
            // One that is read-only must not fail, so it stays where it has looked.
            if binding.reads_catalog && self.is_read_only() {
                return self.ensure_snapshot_to_read().await;
            }
            return guard.run(self.worker.reach(self.floor_of_locks())).await.map(drop);
        };
        // After a load it cannot move, but may still set a sequence or free a lock.
        if self.data().load.is_some() {
            return Ok(());
        }
        let latest = match self.is_read_committed() {
            true => guard.run(self.worker.latest()).await?,
            false if binding.reads_catalog => {
                guard.run(self.worker.reach(self.floor_of_locks())).await?
            }
            false => return Ok(()),
        };
        if latest.state.catalog.version() == known { Ok(()) } else { self.ensure_snapshot().await }
    }
}
