//! Schema changes that have been staged, and that nobody else sees yet.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_cluster::MigrationId;
use weir_exec::Constraint;
use weir_log::Step;
use weir_plan::{Catalog, Edit, Index, Object, Reader};
use weir_sql::ddl::{Compile, Ddl, OldRows};
use weir_types::{Notice, Result, TableId};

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
        let undos = origin.state.migrations.values().map(|running| &running.migration.undo);
        for undo in undos.filter(|undo| !undo.is_empty()) {
            Arc::make_mut(&mut base).apply(undo);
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

    /// Gives `tables` new indexes. That is no statement, so the draft cannot be replayed.
    pub(super) fn renew(&mut self, tables: &[TableId], rows: OldRows) -> Result<()> {
        self.catalog = Arc::new(weir_sql::ddl::renew(&self.catalog, tables, rows, COMPILE)?);
        Ok(())
    }

    /// The catalog as it will be. Its version means nothing.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// What committing it would take, for `EXPLAIN`: the indexes to backfill and the new readers.
    pub fn work(&self) -> (Vec<&Index>, Vec<&Reader>) {
        let indexes = self.catalog.indexes().filter(|index| self.base.index(index.id).is_none());
        (indexes.map(Arc::as_ref).collect(), self.new_readers().collect())
    }

    /// The running migrations that are making something which `drop` would remove.
    pub(super) fn cancelled_by(&self, drop: &Ddl) -> Vec<MigrationId> {
        let cancels = |publish: &[Edit]| {
            let mut future = Catalog::clone(&self.base);
            future.apply(publish);
            let Ok((after, _)) = drop.apply(&future, 0, COMPILE) else { return false };
            let others: BTreeSet<&str> = names(&self.base).chain(names(&after)).collect();
            names(&future).any(|name| !others.contains(name))
        };
        let running = self.origin.state.migrations.iter();
        running.filter(|(_, m)| cancels(&m.migration.publish)).map(|(&id, _)| id).collect()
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

/// The name of every relation, indexes on views included.
fn names(catalog: &Catalog) -> impl Iterator<Item = &str> {
    let readers = catalog.views().flat_map(|view| &view.readers);
    catalog.objects().map(Object::name).chain(readers.filter_map(|reader| reader.name.as_deref()))
}
