//! Schema changes that have been staged, and that nobody else sees yet.

use std::sync::Arc;

use weir_cluster::MigrationId;
use weir_exec::Constraint;
use weir_log::Step;
use weir_plan::{Catalog, Reader};
use weir_sql::ddl::{Compile, Ddl};
use weir_types::{Notice, Result};

const COMPILE: Compile = |plan, key, catalog, index_for| {
    weir_dataflow::compile(plan, key, catalog, index_for).map(|made| (made.flow, made.notices))
};

/// DDL statements, and the catalog that they lead to.
#[derive(Clone)]
pub(crate) struct Draft {
    origin: Arc<Step>,
    base: Arc<Catalog>,
    catalog: Arc<Catalog>,
    statements: Vec<Ddl>,
}

impl Draft {
    /// No changes yet to the catalog at `origin`.
    pub fn new(origin: &Arc<Step>) -> Draft {
        let mut base = origin.state.catalog.clone();
        for running in origin.state.migrations.values() {
            Arc::make_mut(&mut base).apply(&running.migration.undo);
        }
        Draft { origin: origin.clone(), catalog: base.clone(), base, statements: Vec::new() }
    }

    /// Adds a statement, unless it fails.
    pub fn stage(&mut self, ddl: &Ddl) -> Result<Vec<Notice>> {
        let (catalog, notices) = ddl.apply(&self.catalog, self.origin.entry.time, COMPILE)?;
        self.catalog = Arc::new(catalog);
        self.statements.push(ddl.clone());
        Ok(notices)
    }

    /// The catalog as it will be. Its version means nothing.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub(super) fn origin(&self) -> &Step {
        &self.origin
    }

    /// The catalog as it was, without what running migrations have declared.
    pub(super) fn base(&self) -> &Catalog {
        &self.base
    }

    pub(super) fn statements(&self) -> &[Ddl] {
        &self.statements
    }

    pub(super) fn migration_id(&self) -> MigrationId {
        MigrationId::declared_on(self.origin.state.catalog.version())
    }

    /// The constraints that it adds, apart from the primary keys of its new tables.
    pub(super) fn constraints(&self) -> Vec<Constraint> {
        let mut added = Constraint::added(&self.base, &self.catalog);
        added.retain(|constraint| match constraint {
            Constraint::Unique(index) => {
                self.catalog.tables().all(|table| table.primary != index.id)
            }
            _ => true,
        });
        added
    }

    pub(super) fn new_readers(&self) -> impl Iterator<Item = &Reader> {
        let readers = self.catalog.views().flat_map(|view| &view.readers);
        readers.filter(|reader| self.base.reader(reader.id).is_none())
    }
}
