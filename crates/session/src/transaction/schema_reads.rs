//! Keeps what a transaction learns of the schema in step with its rows, for a step such as "unless that table exists, update these".
//!
//! Such reads are not validated, or any migration would fail each writer whose driver has looked up a type. PostgreSQL does
//! not validate them either, but its snapshot never moves. So one that has moved on to another schema must find its rows as they were before.

use std::sync::Arc;

use weir_cluster::CommitRequest;
use weir_plan::{Catalog, Object};
use weir_txn::statement::Binding;
use weir_types::{Position, Result};

use crate::Session;

/// Where a transaction was when it looked at the schema.
#[derive(Clone)]
pub(super) struct SchemaRead {
    position: Position,
    catalog: Arc<Catalog>,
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
    one.version() == other.version() || ours.eq(theirs) && objects(one).eq(objects(other))
}

impl Session {
    /// Notes that the open transaction, if any, is looking at the schema.
    pub(crate) fn note_schema_read(&mut self) {
        let Some(open) = &mut self.transaction else { return };
        let head = self.worker.stream().head();
        let step = open.data.as_ref().map_or(&head, |data| data.workspace.step());
        let (position, catalog) = (step.position, step.state.catalog.clone());
        open.first_schema_read.get_or_insert(SchemaRead { position, catalog });
    }

    /// Fails with `40001` if a serializable transaction has read an old schema, and rows that have changed since.
    pub(super) async fn confirm_schema_read(&mut self) -> Result<()> {
        let first = self.transaction.as_ref().and_then(|open| open.first_schema_read.clone());
        let Some(first) = first.filter(|_| !self.is_read_committed()) else { return Ok(()) };
        let workspace = &self.data().workspace;
        if look_alike(&first.catalog, &workspace.step().state.catalog) {
            return Ok(());
        }
        // Its locks vouch for their rows only from their grants on.
        let validation =
            CommitRequest { snapshot: first.position, holder: None, ..workspace.validation() };
        match Box::pin(self.worker.submit(validation)).await {
            Ok(_) => Ok(()),
            Err(refusal) => Err(self.refused(refusal).await),
        }
    }

    /// Gives a transaction's query of no table the schema that one of a table would get.
    pub(crate) async fn renew_schema(&mut self, binding: &Binding) -> Result<()> {
        let guard = self.guard.clone();
        let Some(known) = self.snapshot_catalog().map(|catalog| catalog.version()) else {
            return guard.run(self.worker.reach(self.floor_of_locks())).await.map(drop);
        };
        // After a load it cannot move, but may still set a sequence or free a lock.
        if self.data().load.is_some() && !binding.reads_catalog {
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
