//! Stages a subscription's own changes of the schema. They are written as SQL, so that Weir's usual rules apply.

use std::sync::Arc;

use weir_cluster::{Migration, SubscriptionDefinition, WaitingStatement};
use weir_expr::quote_ident;
use weir_log::Step;
use weir_plan::{Catalog, Edit, Followed, Index, Object, RoleId, SearchPath, Table};
use weir_sql::ddl::{OldRows, check_size};
use weir_txn::Gateway;
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::schema::phases::{Phases, difference};
use weir_types::datetime::Zone;
use weir_types::{Result, TableId, panics};

use crate::catalog::{Defaults, Shape, qualified};
use crate::unfit;

/// A draft of the catalog, as the owner of a subscription sees it.
#[derive(Clone)]
pub struct Editor {
    draft: Draft,
    path: SearchPath,
    /// Tables that are known to have no rows, so that no change of them has anything to copy, index or check.
    pub empty_tables: Vec<TableId>,
    has_truncated: bool,
}

/// The database and the role that a subscription's statements run in.
pub fn path_of(definition: &SubscriptionDefinition, catalog: &Catalog) -> SearchPath {
    let owner = catalog.roles().get(definition.owner).filter(|role| role.superuser);
    SearchPath {
        database: definition.database,
        role: owner.map_or(RoleId::ROOT, |role| role.id),
        setting: "public".into(),
        ..SearchPath::default()
    }
}

/// `sql` as a statement that runs in `path`.
pub fn request(sql: &str, path: &SearchPath, catalog: &Catalog) -> Result<Request> {
    request_in(Zone::default(), sql, path, catalog)
}

fn request_in(zone: Zone, sql: &str, path: &SearchPath, catalog: &Catalog) -> Result<Request> {
    let statement = WaitingStatement { text: sql.to_owned(), zone, path: path.clone() };
    let request = Request::of(&statement, catalog)?;
    Ok(Request { statement: Some(statement), ..request })
}

impl Editor {
    pub fn new(step: &Arc<Step>, definition: &SubscriptionDefinition) -> Editor {
        let path = path_of(definition, &step.state.catalog);
        Editor { draft: Draft::new(step), path, empty_tables: Vec::new(), has_truncated: false }
    }

    pub fn draft(&self) -> &Draft {
        &self.draft
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        self.draft.catalog()
    }

    /// Stages one statement. If it fails, nothing has changed.
    pub fn run(&mut self, sql: &str) -> Result<()> {
        self.run_in(Zone::default(), sql)
    }

    /// The same in the time zone of the sessions at the upstream of `table`, for a check or a default that may depend on it.
    pub fn run_as_upstream(&mut self, table: &Table, sql: &str) -> Result<()> {
        let state = &self.draft.origin().state;
        let defaults = table.followed.as_ref().and_then(|it| Defaults::of(state, it.subscription));
        self.run_in(defaults.unwrap_or_default().zone(), sql)
    }

    fn run_in(&mut self, zone: Zone, sql: &str) -> Result<()> {
        let mut next = self.draft.clone();
        let staged = panics::contain(|| {
            let ddl = request_in(zone, sql, &self.path, self.catalog())?.ddl.by_subscription();
            next.stage(&ddl, self.draft.origin().entry.time)
        });
        if let Err(mut error) = staged {
            // Nobody who gets this has seen the statement.
            error.position = None;
            return Err(error);
        } else if next.fill().is_some() && self.empty_tables.is_empty() {
            return Err(unfit("it would have to be rewritten"));
        }
        self.draft = next;
        Ok(())
    }

    /// Stages all that `edit` does, or nothing if it fails.
    pub fn attempt<T>(&mut self, edit: impl FnOnce(&mut Editor) -> Result<T>) -> Result<T> {
        let mut next = self.clone();
        edit(&mut next).inspect(|_| *self = next)
    }

    /// Gives a table or a type, which is the `kind`, another schema and name. It may clash with nothing on its way.
    pub fn rename(&mut self, kind: &str, from: (&str, &str), to: (&str, &str)) -> Result<()> {
        const PASSING: &str = "weir_moving";
        let mut name = from.1;
        if from == to {
            return Ok(());
        } else if from.0 != to.0 {
            self.rename(kind, from, (from.0, PASSING))?;
            self.ensure_schema(to.0)?;
            self.run(&format!(
                "ALTER {kind} {} SET SCHEMA {}",
                qualified(from.0, PASSING),
                quote_ident(to.0)
            ))?;
            name = PASSING;
        }
        self.run(&format!("ALTER {kind} {} RENAME TO {}", qualified(to.0, name), quote_ident(to.1)))
    }

    /// Stages a change that SQL cannot express.
    pub fn put(&mut self, object: impl Into<Edit>) {
        self.draft.edit(&[object.into()]);
    }

    /// Says who writes `table`.
    pub fn mark(&mut self, table: &Table, mark: Option<Followed>) {
        let mut table = Table { followed: mark.map(Arc::new), ..table.clone() };
        // A new table's generated columns were bound before it was known to be followed.
        let shown = table.columns.iter_mut().filter(|column| !column.hidden);
        shown.flat_map(|column| &mut column.generated).for_each(|it| it.expr.use_host_math());
        self.put(table);
    }

    /// Gives a table other [marks](crate::marks), and binds its views again.
    pub fn remark(&mut self, table: Table) -> Result<()> {
        self.draft.remark(table)
    }

    /// Has the views of some columns of `table` read their `heirs` instead, as far as they can.
    pub fn pass_columns(&mut self, table: TableId, heirs: &[(usize, usize)]) -> Result<()> {
        self.draft.pass_columns(table, heirs)
    }

    /// Empties `tables`. Nothing else may be staged with that.
    pub fn truncate(&mut self, tables: &[TableId]) {
        self.draft.renew(tables, OldRows::Dropped);
        self.has_truncated = true;
    }

    pub fn ensure_schema(&mut self, schema: &str) -> Result<()> {
        match self.catalog().namespaces().named(Some(self.path.database), schema) {
            Some(_) => Ok(()),
            None => self.run(&format!("CREATE SCHEMA {}", quote_ident(schema))),
        }
    }

    pub fn named(&self, schema: &str, name: &str) -> Option<Object> {
        let schema = self.catalog().namespaces().named(Some(self.path.database), schema)?;
        self.catalog().named(schema.id, name).cloned()
    }

    /// The table that has the name of `shape`.
    pub fn table(&self, shape: &Shape) -> Result<Arc<Table>> {
        match self.named(&shape.schema, &shape.table) {
            Some(Object::Table(table)) => Ok(table),
            _ => Err(unfit(format!("table {} is missing", shape.name()))),
        }
    }

    /// The index of that table which has this `name`.
    pub fn index(&self, shape: &Shape, name: &str) -> Option<Arc<Index>> {
        match self.named(&shape.schema, name)? {
            Object::Index(index) if index.table == self.table(shape).ok()?.id => Some(index),
            _ => None,
        }
    }

    /// What the log is to be sent.
    pub fn phases(&self, gateway: &Gateway) -> Result<Phases> {
        let (base, running) = (self.draft.base(), self.draft.origin().state.migrations.values());
        if self.has_truncated {
            return Ok(Phases { edits: difference(base, self.catalog()), migration: None });
        }
        let pending = running.flat_map(|running| &running.migration.publish);
        check_size(base, self.catalog(), pending, gateway.shares().trees.capacity())?;
        let phases = Phases::of(&self.draft)?;
        // A migration would wait for the locks of the table's readers, which are waiting for its rows.
        let has_no_work = |migration: &Migration| {
            let empty = &self.empty_tables;
            let indexes = || empty.iter().flat_map(|&table| self.catalog().indexes_fed_by(table));
            !empty.is_empty()
                && migration.backfill.iter().all(|&id| indexes().any(|it| it.id == id))
                && migration.constraints.iter().all(|it| empty.contains(&it.table()))
        };
        Ok(match phases.migration {
            Some(migration) if has_no_work(&migration) => {
                Phases { edits: migration.publish, migration: None }
            }
            _ => phases,
        })
    }
}
