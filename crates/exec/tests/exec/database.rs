//! Just enough of a session to run SQL.

use std::sync::Arc;

use futures::TryStreamExt;
use itertools::Itertools;
use weir_exec::{Due, MemorySnapshot, Savepoint, Transaction, advise};
use weir_expr::Context;
use weir_plan::{Catalog, Constraint, Edit};
use weir_sql::ddl::unused;
use weir_sql::{Environment, Statement};
use weir_types::{Result, Row};

use crate::blocking::block_on;

struct NoSettings;

impl Environment for NoSettings {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }
}

pub fn bind(sql: &str, catalog: &Catalog) -> Result<Statement> {
    Ok(weir_sql::bind(&weir_sql::parse(sql)?[0], catalog, &[], &NoSettings)?.statement)
}

/// An open transaction.
pub struct Open {
    pub transaction: Transaction,
    pub catalog: Arc<Catalog>,
    savepoints: Vec<(String, Savepoint, Arc<Catalog>)>,
}

impl Open {
    /// A line for each row, and then the count of a write.
    pub fn run(&mut self, sql: &str) -> Result<Vec<String>> {
        let statement = bind(sql, &self.catalog)?;
        let (transaction, context) = (&mut self.transaction, Context::default());
        let written = match &statement {
            Statement::Query { query, .. } => {
                let rows = block_on(transaction.query(query, &context))?;
                return Ok(show(&statement, &block_on(rows.try_concat())?));
            }
            Statement::Insert(insert) => block_on(transaction.insert(insert, &context))?,
            Statement::Update(update) => block_on(transaction.update(update, &context))?,
            Statement::Delete(delete) => block_on(transaction.delete(delete, &context))?,
            Statement::Truncate(tables) => block_on(transaction.truncate(tables))?,
            other => return self.control(other).map(|()| Vec::new()),
        };
        let mut lines = show(&statement, &written.rows);
        lines.extend((written.count > 0).then(|| format!("({})", written.count)));
        Ok(lines)
    }

    fn control(&mut self, statement: &Statement) -> Result<()> {
        match statement {
            Statement::Ddl(ddl) => {
                let before = self.catalog.clone();
                self.catalog = Arc::new(
                    ddl.clone()
                        .in_format(weir_format::Version::NEWEST)
                        .apply(&before, 0, advise)?
                        .catalog,
                );
                self.transaction.set_catalog(self.catalog.clone());
                for constraint in Constraint::added(&before, &self.catalog) {
                    block_on(self.transaction.verify(&constraint, 0))?;
                }
            }
            Statement::SetConstraints { names, deferred } => {
                self.transaction.set_constraints(names, *deferred)?;
                block_on(self.transaction.check_references(Due::Now))?;
            }
            Statement::Savepoint(name) => {
                self.savepoints.push((
                    name.clone(),
                    self.transaction.savepoint(),
                    self.catalog.clone(),
                ));
            }
            Statement::RollbackTo(name) => {
                let (_, savepoint, catalog) =
                    self.savepoints.iter().rfind(|s| s.0 == *name).unwrap();
                self.transaction.roll_back(savepoint);
                self.catalog = catalog.clone();
            }
            other => panic!("the tests do not run {other:?}"),
        }
        Ok(())
    }
}

pub fn show(statement: &Statement, rows: &[Row]) -> Vec<String> {
    let columns = statement.columns().unwrap_or_default();
    let line =
        |row: &Row| row.iter().zip(columns).map(|(v, column)| v.to_text(&column.ty)).join("|");
    rows.iter().map(line).collect()
}

pub struct Database {
    pub snapshot: MemorySnapshot,
    open: Option<Open>,
}

impl Default for Database {
    fn default() -> Database {
        let mut snapshot = MemorySnapshot::default();
        snapshot.materializations = Some(Arc::new(weir_dataflow::Upqueries::default()));
        Database { snapshot, open: None }
    }
}

impl Database {
    /// A database that has run these statements.
    pub fn after(script: &str) -> Database {
        let mut database = Database::default();
        for statement in weir_sql::parse(script).unwrap() {
            let sql = statement.text();
            database.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
        }
        database
    }

    /// Another with the same rows, which changes apart from this.
    pub fn copy(&self) -> Database {
        Database { snapshot: self.snapshot.clone(), ..Database::default() }
    }

    pub fn begin(&self) -> Open {
        let catalog = self.snapshot.catalog().clone();
        Open { transaction: self.snapshot.begin(), catalog, savepoints: Vec::new() }
    }

    pub fn run(&mut self, sql: &str) -> Result<Vec<String>> {
        match (sql, &mut self.open) {
            ("BEGIN", _) => {
                let open = self.begin();
                self.open.insert(open).transaction.allow_deferral();
            }
            ("ROLLBACK", _) => self.open = None,
            ("COMMIT", open) => {
                let open = open.take().unwrap();
                block_on(open.transaction.check_references(Due::AtCommit))?;
                self.commit(open);
            }
            (_, Some(open)) => return open.run(sql),
            (_, None) => {
                let mut open = self.begin();
                if sql.starts_with("SELECT") {
                    open.transaction.will_not_write();
                }
                let lines = open.run(sql)?;
                self.commit(open);
                return Ok(lines);
            }
        }
        Ok(Vec::new())
    }

    pub fn commit(&mut self, Open { transaction, mut catalog, .. }: Open) {
        let unused = unused(&catalog, |_| false).into_iter().map(Edit::Remove).collect_vec();
        if !unused.is_empty() {
            Arc::make_mut(&mut catalog).apply(&unused);
        }
        self.snapshot.set_catalog(catalog);
        for (sequence, state) in transaction.private_draws() {
            self.snapshot.restart(sequence, state);
        }
        self.snapshot.apply(&transaction.finish().1);
    }
}
