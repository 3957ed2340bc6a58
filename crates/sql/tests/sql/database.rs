//! The least database that can run a bound statement: a catalog and rows in memory.

use std::sync::Arc;

use bytes::BytesMut;
use futures::TryStreamExt;
use pg_query::{NodeEnum, ParserOptions};
use weir_exec::{MemorySnapshot, Written};
use weir_expr::Context;
use weir_plan::{Catalog, OutputColumn, SearchPath};
use weir_sql::{Bound, Environment, Statement, SystemTable};
use weir_types::{Notice, Result, Row};

/// What a client can see of a statement that succeeded.
#[derive(Debug, Default, PartialEq)]
pub struct Outcome {
    /// The oid of each parameter's type.
    pub params: Vec<u32>,
    /// Each column's name and the oid of its type.
    pub columns: Vec<(String, u32)>,
    pub rows: Vec<Vec<Option<String>>>,
    /// The number in the command tag.
    pub count: u64,
}

pub struct Database {
    snapshot: MemorySnapshot,
    pub notices: Vec<Notice>,
    pub path: SearchPath,
}

impl Default for Database {
    fn default() -> Database {
        let mut snapshot = MemorySnapshot::default();
        snapshot.materializations = Some(std::sync::Arc::new(weir_dataflow::Upqueries::default()));
        Database { snapshot, notices: Vec::new(), path: SearchPath::default() }
    }
}

impl Environment for Database {
    fn path(&self) -> SearchPath {
        self.path.clone()
    }

    fn setting(&self, name: &str) -> Option<String> {
        (name == "session_authorization").then(|| "weir".to_owned())
    }
}

impl Database {
    pub fn catalog(&self) -> &Catalog {
        self.snapshot.catalog()
    }

    pub fn set_catalog(&mut self, catalog: Catalog) {
        self.snapshot.set_catalog(Arc::new(catalog));
    }

    pub fn bind(&self, sql: &str) -> Result<Bound> {
        weir_sql::bind(&weir_sql::parse(sql)?.remove(0), self.catalog(), &[], self)
    }

    /// Runs a statement, or only describes it if it has parameters. Also says whether the order of
    /// its rows is meant.
    pub fn run(&mut self, sql: &str) -> Result<(Outcome, bool)> {
        let Bound { statement, params, .. } = self.bind(sql)?;
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let Written { count, rows } = match params.is_empty() {
            true => runtime.block_on(self.execute(&statement))?,
            false => Written::default(),
        };
        let columns = statement.columns().unwrap_or_default();
        let outcome = Outcome {
            params: params.iter().map(|ty| ty.oid()).collect(),
            columns: columns.iter().map(|column| (column.name.clone(), column.ty.oid())).collect(),
            rows: rows.iter().map(|row| as_text(row, columns)).collect(),
            count,
        };
        let parsed = pg_query::parse(sql, ParserOptions::DEFAULT)
            .ok()
            .and_then(|mut all| all.protobuf.stmts.remove(0).stmt?.node);
        let ordered =
            matches!(parsed, Some(NodeEnum::SelectStmt(select)) if !select.sort_clause.is_empty());
        Ok((outcome, ordered))
    }

    async fn execute(&mut self, statement: &Statement) -> Result<Written> {
        self.snapshot.system_rows = Some(|read, catalog| {
            SystemTable::with_id(read.table)
                .unwrap()
                .rows(read, catalog, &|_| None)
                .unwrap()
                .unwrap()
        });
        let (mut transaction, context) = (self.snapshot.begin(), Context::default());
        let written = match statement {
            Statement::Query { query, .. } => {
                let rows: Vec<Row> = transaction.query(query, &context).await?.try_concat().await?;
                Written { count: rows.len() as u64, rows }
            }
            Statement::Insert(insert) => transaction.insert(insert, &context).await?,
            Statement::Update(update) => transaction.update(update, &context).await?,
            Statement::Delete(delete) => transaction.delete(delete, &context).await?,
            Statement::Truncate(tables) => transaction.truncate(tables).await?,
            Statement::Ddl(ddl) => {
                let applied = ddl.apply(self.catalog(), 0, weir_exec::advise)?;
                self.notices = applied.notices;
                self.snapshot.set_catalog(Arc::new(applied.catalog));
                Written::default()
            }
            other => panic!("{other:?} needs a session"),
        };
        self.snapshot.apply(&transaction.finish().1);
        Ok(written)
    }
}

fn as_text(row: &Row, columns: &[OutputColumn]) -> Vec<Option<String>> {
    let fields = row.iter().zip(columns).map(|(value, column)| {
        (!value.is_null()).then(|| {
            let mut text = BytesMut::new();
            value.write_text(&column.ty, &mut text);
            String::from_utf8(text.to_vec()).unwrap()
        })
    });
    fields.collect()
}
